//! Each subscription follows one tenant's 30 rows. A peer changes 6,000 rows a second, and now and then
//! edits 5,000 at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meshrow_client::Value;
use meshrow_client::api::{ChangeKind, QueryEvent};
use parking_lot::Mutex;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::http::Connection;
use crate::{Args, Stage, Times, numbers};

const SCHEMA: [&str; 2] = [
    "CREATE TABLE routes (id INTEGER PRIMARY KEY, tenant INTEGER NOT NULL, port INTEGER, at INTEGER)",
    "CREATE INDEX by_tenant ON routes (tenant)",
];
const QUERY: &str = "SELECT id, port, at FROM routes WHERE tenant = ?";
const TENANT_ROWS: u64 = 30;
const EDITED_ROWS: u64 = 5000;
const EDITS: u32 = 3;
/// Each sends 8 rows at a time, on average.
const WRITERS: (u32, Duration) = (3, Duration::from_millis(4));
const PATIENCE: Duration = Duration::from_secs(60);

/// What one subscription has shown.
#[derive(Default)]
struct Seen {
    rows: BTreeMap<u64, Vec<Value>>,
    /// When each change was sent to the peer, and when it came here.
    times: Vec<(Duration, Duration)>,
}

pub async fn run(args: &Args) -> Result<()> {
    let (stage, rows) = (Stage::new(args, 2, 1)?, TENANT_ROWS * args.clients);
    let (node, peer) = (&stage.clients[0], &stage.clients[1]);
    node.migrate(&SCHEMA).await?;
    let fill =
        format!("{} INSERT INTO routes SELECT i, i / {TENANT_ROWS}, 0, 0 FROM n", numbers(rows));
    node.wait(&node.execute(&[fill.into()]).await?.token).await?;

    let (epoch, mut readers, mut all) = (Instant::now(), JoinSet::new(), Vec::new());
    for tenant in 0..args.clients {
        let (mut stream, seen) = (Connection::to(&stage.nodes[0]).await?, Arc::default());
        stream.post("/v1/subscriptions?token=false", &json!([QUERY, [tenant]])).await?;
        readers.spawn(read(stream, Arc::clone(&seen), epoch));
        all.push(seen);
    }
    let (began, time, cpu) =
        (epoch.elapsed(), Duration::from_secs(args.seconds), stage.usage().await?.0);
    let mut writers = JoinSet::new();
    for _ in 0..WRITERS.0 {
        writers.spawn(write(Connection::to(&stage.nodes[1]).await?, rows, epoch, began + 2 * time));
    }
    sleep(time).await;
    let cores = (stage.usage().await?.0 - cpu).div_duration_f64(time);
    let (mut edits, mut megabytes, stride) = (Vec::new(), 0, rows.div_ceil(EDITED_ROWS));
    for edit in 0..EDITS {
        let sent = epoch.elapsed().as_micros();
        let sql =
            format!("UPDATE routes SET port = port + 1, at = {sent} WHERE id % {stride} = {edit}");
        peer.execute(&[sql.into()]).await?;
        edits.push((Duration::from_micros(sent as u64), epoch.elapsed()));
        sleep(time / EDITS).await;
        megabytes = megabytes.max(stage.usage().await?.1);
    }
    writers.join_all().await.into_iter().collect::<Result<()>>()?;

    let fresh =
        peer.query("SELECT id, port, at FROM routes ORDER BY tenant, id").await?.collect().await?;
    let deadline = Instant::now() + PATIENCE;
    for (seen, fresh) in all.iter().zip(fresh.chunks(TENANT_ROWS as usize)) {
        while !seen.lock().rows.values().eq(fresh) {
            ensure!(Instant::now() < deadline, "a stream differs: {:?}", readers.try_join_next());
            sleep(Duration::from_millis(10)).await;
        }
    }
    let times = Vec::from_iter(all.iter().flat_map(|it| std::mem::take(&mut it.lock().times)));
    let small = |is_calm: bool| {
        let small = times.iter().filter(|it| edits.iter().all(|edit| edit.0 != it.0));
        Times(small.filter(|it| (it.1 < edits[0].0) == is_calm).map(|it| it.1 - it.0).collect())
    };
    let last = |(sent, acknowledged): &(Duration, Duration)| {
        let last = times.iter().filter(|it| it.0 == *sent).map(|it| it.1).max();
        last.unwrap_or_default().saturating_sub(*acknowledged).as_millis()
    };
    println!(
        "{} subscriptions: began in {began:.1?}; calm {} on {cores:.2} cores; each edit reached \
         all {:?} ms after its acknowledgement; small writes meanwhile {}; {megabytes} MB",
        args.clients,
        small(true),
        Vec::from_iter(edits.iter().map(last)),
        small(false),
    );
    Ok(())
}

async fn read(mut stream: Connection, seen: Arc<Mutex<Seen>>, epoch: Instant) -> Result<()> {
    loop {
        let (lines, now) = (stream.chunk().await?, epoch.elapsed());
        let Seen { rows, times } = &mut *seen.lock();
        for event in serde_json::Deserializer::from_slice(&lines).into_iter() {
            match event? {
                QueryEvent::Row(row, cells) => drop(rows.insert(row, cells)),
                QueryEvent::Change(ChangeKind::Update, row, cells, _) => {
                    let Value::Integer(sent) = cells[2] else { bail!("a row has no time") };
                    times.push((Duration::from_micros(sent.try_into()?), now));
                    rows.insert(row, cells);
                }
                QueryEvent::Columns(_) | QueryEvent::EndOfQuery { .. } => {}
                other => bail!("a subscription got {other:?}"),
            }
        }
    }
}

async fn write(mut peer: Connection, rows: u64, epoch: Instant, until: Duration) -> Result<()> {
    let mut due = epoch.elapsed();
    while due < until {
        due += WRITERS.1.mul_f64(2.0 * fastrand::f64());
        sleep_until((epoch + due).into()).await;
        let sent = epoch.elapsed().as_micros() as u64;
        let updates = (0..fastrand::u8(1..=15)).map(|_| {
            let values = json!([fastrand::u16(..), sent, fastrand::u64(..rows)]);
            json!(["UPDATE routes SET port = ?, at = ? WHERE id = ?", values])
        });
        peer.post("/v1/transactions", &updates.collect()).await?;
    }
    Ok(())
}
