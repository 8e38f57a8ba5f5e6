//! The same work on a node with 10 tables, and on one with many.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_postgres::NoTls;

use crate::http::Connection;
use crate::{Args, Stage, Times, numbers};

const FEW: u64 = 10;
const ROWS: u64 = 20;
/// Of the first table, which slow updates scan.
const SCANNED_ROWS: u64 = 500_000;
const TRANSACTIONS: usize = 2000;
const SESSIONS: u64 = 16;
const BLOCKS: usize = 100;
/// Of the slow update, and of the schema change.
const REPEATS: u64 = 5;

pub async fn run(args: &Args) -> Result<()> {
    for tables in [FEW, args.tables] {
        let stage = Stage::new(args, 1, 1)?;
        let (node, mut connection) = (&stage.clients[0], Connection::to(&stage.nodes[0]).await?);
        let ddl = (0..tables).flat_map(|at| {
            let columns = "id INTEGER PRIMARY KEY, state INTEGER, count INTEGER, note TEXT";
            [
                format!("CREATE TABLE t{at} ({columns})"),
                format!("CREATE INDEX i{at} ON t{at} (state)"),
            ]
        });
        node.migrate(&Vec::from_iter(ddl)).await?;
        for at in 0..tables {
            let rows = numbers(if at == 0 { SCANNED_ROWS } else { ROWS });
            node.execute(&[format!("{rows} INSERT INTO t{at} SELECT i, 0, 0, '' FROM n").into()])
                .await?;
        }

        let mut counted = 0;
        let mut update = |among: u64, filter: &str| {
            let (table, values) =
                (fastrand::u64(1..among), [fastrand::u64(..1000), fastrand::u64(..ROWS)]);
            counted += 1;
            json!([
                format!("UPDATE t{table} SET state = ?, count = count + 1 WHERE {filter} = ?"),
                values
            ])
        };
        let mut by_key = || Value::from_iter((0..8).map(|_| update(tables, "id")));
        let mut requests = || Vec::from_iter((0..TRANSACTIONS).map(|_| by_key()));
        time(&stage, &mut connection, requests()).await?;
        let by_key = time(&stage, &mut connection, requests()).await?;
        let requests = (0..TRANSACTIONS).map(|_| json!([update(FEW, "id + 0")]));
        let by_sql = time(&stage, &mut connection, requests.collect()).await?;
        let scan = |at| json!([format!("UPDATE t0 SET state = {at} WHERE printf('%d', id) = '7'")]);
        let scans = (0..REPEATS).map(scan).collect();
        let (pg, (stop, stopped)) = (stage.nodes[0].pg.clone(), tokio::sync::watch::channel(false));
        // A write keeps the writer for longer while nobody else wants it.
        let rival = tokio::spawn(run_blocks(pg.clone(), 0, move |_| *stopped.borrow()));
        let slow = time(&stage, &mut connection, scans).await?;
        stop.send(true)?;
        counted += rival.await??.len();

        let sessions = || {
            JoinSet::from_iter(
                (0..SESSIONS).map(|at| run_blocks(pg.clone(), at, |it| it == BLOCKS)),
            )
        };
        let calm = sessions().join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let (running, mut changes) = (sessions(), Vec::new());
        for at in 0..REPEATS {
            sleep(Duration::from_millis(100)).await;
            let began = Instant::now();
            node.migrate(&[format!("CREATE TABLE other{at} (id INTEGER PRIMARY KEY)")]).await?;
            changes.push(began.elapsed());
        }
        let beside = running.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        counted += calm.len() + beside.len();

        let mut found = 0;
        for at in 1..tables {
            let sum = node.query(format!("SELECT sum(count) FROM t{at}")).await?.collect().await?;
            found += serde_json::from_value::<usize>(json!(sum[0][0]))?;
        }
        ensure!(found == counted, "{counted} updates were acknowledged, and the rows have {found}");
        let ([calm, beside, changes], megabytes) =
            ([calm, beside, changes].map(Times), stage.usage().await?.1);
        println!(
            "{tables} tables: by key {by_key}; by SQL {by_sql}; a scan {slow}; blocks {calm}, and \
             {beside} beside schema changes of {changes}; {megabytes} MB"
        );
    }
    Ok(())
}

/// Sends the transactions in turn, and tells their times and the node's CPU for each.
async fn time(stage: &Stage, node: &mut Connection, transactions: Vec<Value>) -> Result<String> {
    let (cpu, mut times) = (stage.usage().await?.0, Vec::new());
    for transaction in &transactions {
        let began = Instant::now();
        node.post("/v1/transactions", transaction).await?;
        times.push(began.elapsed());
    }
    let cpu = (stage.usage().await?.0 - cpu) / times.len().try_into()?;
    Ok(format!("{} ({cpu:.0?} of CPU)", Times(times)))
}

/// Runs PostgreSQL blocks on a row of its own, until it has done enough, and gives their times.
async fn run_blocks(
    address: String,
    session: u64,
    is_enough: impl Fn(usize) -> bool,
) -> Result<Vec<Duration>> {
    let (client, connection) = tokio_postgres::connect(&address, NoTls).await?;
    tokio::spawn(connection);
    let (table, mut times) = (1 + session % (FEW - 1), Vec::new());
    let update = format!("UPDATE t{table} SET count = count + 1 WHERE id = {session}");
    let read = format!("SELECT count(*) FROM t{table} WHERE id = {session}");
    while !is_enough(times.len()) {
        let began = Instant::now();
        for sql in ["BEGIN", &update, &read, "COMMIT"] {
            client.batch_execute(sql).await?;
        }
        times.push(began.elapsed());
        sleep(Duration::from_millis(10)).await;
    }
    Ok(times)
}
