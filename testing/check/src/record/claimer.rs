//! Clients of a linearizable table: claims on names and unique values, a counter, transfers and locks.
//!
//! Rows come in groups, and no request uses two. The groups move on with time, so each has a short history.

use std::{sync::Arc, time::Duration};

use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Recorder, migrator, postgres::Postgres};
use crate::{
    history::{Answer, Ask, COUNTER, Claim, ClaimedRow, Event, Failure, Migration, SECOND},
    http::{self, malformed},
};

const CLIENTS: usize = 12;
/// How many groups are in use at any time.
const HOT_GROUPS: u32 = 3;
/// How often a write whose outcome is unknown is sent, each time to any node.
const TRIES: usize = 3;

pub async fn create_tables(recorder: &Recorder, url: &str) -> Result<(), Failure> {
    let (claims, tally) = tables(recorder);
    let schema = json!([
        format!(
            "CREATE TABLE IF NOT EXISTS {claims} (g INTEGER, k INTEGER, v INTEGER NOT NULL CHECK (v >= 0), \
             u INTEGER, PRIMARY KEY (g, k), UNIQUE (g, u)) WITH (consistency = 'linearizable')"
        ),
        format!("CREATE TABLE IF NOT EXISTS {tally} (g INTEGER, n INTEGER, PRIMARY KEY (g, n))"),
    ]);
    recorder.http.post(url, "/v1/migrations", &schema, None).await.map(drop)
}

/// The second is a plain table, with a row for each time that a group's counter has gone up.
fn tables(recorder: &Recorder) -> (String, String) {
    let prefix = &recorder.workload.prefix;
    (format!("claims_{prefix}"), format!("tally_{prefix}"))
}

pub fn start(recorder: &Arc<Recorder>) {
    (0..CLIENTS).for_each(|client| recorder.spawn(run(recorder.clone(), client)));
    if recorder.load.schema_rate > 0.0 {
        recorder.spawn(alter(recorder.clone()));
    }
}

fn newest_group(recorder: &Recorder) -> u32 {
    (recorder.log.now() / (SECOND / 2)) as u32 + HOT_GROUPS
}

async fn run(recorder: Arc<Recorder>, client: usize) {
    let (mut rng, mut postgres) = (recorder.rng(("claimer", client)), Postgres::default());
    let home = recorder.nodes()[client % recorder.first_size].clone();
    while recorder.pace(recorder.load.claim_rate / CLIENTS as f64, &mut rng).await {
        let _writing = recorder.gate.read().await;
        let newest = newest_group(&recorder);
        let group =
            if rng.u8(..20) == 0 { rng.u32(..=newest) } else { newest - rng.u32(..HOT_GROUPS) };
        let (row, other, value) = (rng.u8(..COUNTER), rng.u8(..COUNTER), recorder.next_id().into());
        let ask = match rng.u8(..10) {
            0 | 1 => Ask::Claim { row, value, unique: rng.u8(..COUNTER) },
            2 => Ask::Release { row },
            3 | 4 => Ask::Count,
            5 => Ask::Transfer { from: row, to: other, amount: rng.i64(1..=value) },
            6 => Ask::TakeIfEven { row, value },
            _ => Ask::Read,
        };
        let url = home.target.postgres.as_ref().filter(|_| rng.u8(..3) == 0);
        let sent = recorder.log.now();
        let reply = match url {
            Some(url) => over_postgres(&recorder, (&mut postgres, url), group, ask).await,
            None => over_http(&recorder, &mut rng, group, ask).await,
        };
        let (done, postgres) = (recorder.log.now(), url.is_some());
        recorder.log.add(Event::Claim(Claim { group, ask, sent, done, postgres, reply }));
    }
}

/// Each gives at most one row, of one cell.
fn statements(recorder: &Recorder, g: u32, ask: Ask) -> Vec<String> {
    let (claims, tally) = tables(recorder);
    let change = |row, set: String, and: &str| {
        format!("UPDATE {claims} SET v = {set} WHERE g = {g} AND k = {row} {and} RETURNING v")
    };
    match ask {
        Ask::Claim { row, value, unique } => {
            vec![format!(
                "INSERT INTO {claims} (g, k, v, u) VALUES ({g}, {row}, {value}, {unique})"
            )]
        }
        Ask::Release { row } => {
            vec![format!("DELETE FROM {claims} WHERE g = {g} AND k = {row} RETURNING v")]
        }
        Ask::Count => vec![
            format!(
                "INSERT INTO {claims} (g, k, v) VALUES ({g}, {COUNTER}, 1) \
                 ON CONFLICT (g, k) DO UPDATE SET v = {claims}.v + 1 RETURNING v"
            ),
            format!(
                "INSERT INTO {tally} SELECT g, v FROM {claims} WHERE g = {g} AND k = {COUNTER}"
            ),
        ],
        Ask::Transfer { from, to, amount } => {
            vec![change(to, format!("v + {amount}"), ""), change(from, format!("v - {amount}"), "")]
        }
        Ask::TakeIfEven { row, value } => vec![change(row, value.to_string(), "AND v % 2 = 0")],
        Ask::Read => vec![format!(
            "SELECT json_array((SELECT count(*) FROM {tally} WHERE g = {g}), json_group_array(json_array(k, v, u))) \
             FROM {claims} WHERE g = {g}"
        )],
    }
}

fn rows_in(cell: &str) -> Result<Answer, Failure> {
    let (tally, mut rows): (i64, Vec<ClaimedRow>) =
        serde_json::from_str(cell).map_err(malformed)?;
    rows.sort();
    Ok(Answer::Rows { tally, rows })
}

fn unless_refused(reply: Result<Answer, Failure>) -> Result<Answer, Failure> {
    match reply {
        Err(failure) if matches!(failure.code(), "constraint" | "23505" | "23514") => {
            Ok(Answer::Refused)
        }
        reply => reply,
    }
}

async fn over_http(
    recorder: &Recorder,
    rng: &mut fastrand::Rng,
    group: u32,
    ask: Ask,
) -> Result<Answer, Failure> {
    let (nodes, statements) = (recorder.nodes(), statements(recorder, group, ask));
    let http = recorder.http.with_patience(Duration::from_secs(4));
    let mut any_node = || &nodes[rng.usize(..nodes.len())].target.url;
    if ask == Ask::Read {
        let cell = http.cell(any_node(), "?level=linearizable", &statements[0]).await?;
        return rows_in(cell.as_str().unwrap_or_default());
    }
    let (key, mut doubt) = (uuid::Uuid::now_v7().to_string(), None);
    let values = |reply: Value| {
        let results = reply["results"].as_array().into_iter().flatten();
        Answer::Returned(results.filter_map(|it| it["rows"][0][0].as_i64()).collect())
    };
    for _ in 0..TRIES {
        let reply = http.post(any_node(), "/v1/transactions", &json!(statements), Some(&key)).await;
        match unless_refused(reply.map(values)) {
            Err(failure) if failure.may_have_committed() => doubt = Some(failure),
            Err(_) if doubt.is_some() => {}
            reply => return reply,
        }
    }
    Err(doubt.expect("only a doubt leads to another try"))
}

/// A lock is taken by reading its row and then writing it, as a client that decides for itself does.
async fn over_postgres(
    recorder: &Recorder,
    (postgres, url): (&mut Postgres, &str),
    group: u32,
    ask: Ask,
) -> Result<Answer, Failure> {
    let (claims, statements) = (tables(recorder).0, statements(recorder, group, ask));
    let reply = postgres.transact(url, async |block| {
        let mut cells = Vec::new();
        match ask {
            Ask::Read => {
                block.run("SET meshrow.level = linearizable").await?;
                cells.extend(block.run(&statements[0]).await?);
            }
            Ask::TakeIfEven { row, value } => {
                let row = format!("g = {group} AND k = {row}");
                block.run("BEGIN").await?;
                let found = block.run(&format!("SELECT v % 2 FROM {claims} WHERE {row}")).await?;
                if found.is_some_and(|it| it == "0") {
                    block.run(&format!("UPDATE {claims} SET v = {value} WHERE {row}")).await?;
                    cells.push(value.to_string());
                }
                block.commit("COMMIT").await?;
            }
            Ask::Release { .. } => cells.extend(block.commit(&statements[0]).await?),
            _ => {
                block.run("BEGIN").await?;
                for sql in &statements {
                    cells.extend(block.run(sql).await?);
                }
                block.commit("COMMIT").await?;
            }
        }
        Ok(cells)
    });
    unless_refused(reply.await.and_then(|cells| {
        match ask {
            Ask::Read => rows_in(&cells.concat()),
            _ => cells
                .iter()
                .map(|it| it.parse().map_err(malformed))
                .collect::<Result<_, _>>()
                .map(Answer::Returned),
        }
    }))
}

/// Adds a column that no client uses, and drops it again.
async fn alter(recorder: Arc<Recorder>) {
    let (mut rng, claims) = (recorder.rng("claims' schema"), tables(&recorder).0);
    while recorder.pace(recorder.load.schema_rate / 2.0, &mut rng).await {
        let (_writing, nodes) = (recorder.gate.read().await, recorder.nodes());
        let change = if rng.bool() { "ADD spare INTEGER DEFAULT 7" } else { "DROP spare" };
        let (node, sent) = (&nodes[rng.usize(..nodes.len())], recorder.log.now());
        let statements = vec![format!("ALTER TABLE {claims} {change}")];
        let reply = migrator::post(&recorder, node, &statements, None).await.map(drop);
        let (node, done, postgres, with_row) = (node.id, recorder.log.now(), false, false);
        let change = Migration { node, id: 0, sent, done, statements, postgres, with_row, reply };
        recorder.log.add(Event::ClaimsAltered(change));
    }
}

/// Reads every group on each of these nodes, with writes paused. A healed node must come to answer.
pub async fn read_all(recorder: &Recorder, nodes: &[Arc<super::Node>]) {
    let (claims, tally) = tables(recorder);
    let sql = format!(
        "WITH RECURSIVE s(g) AS (SELECT 0 UNION ALL SELECT g + 1 FROM s WHERE g < {}) \
         SELECT json_array((SELECT count(*) FROM {tally} WHERE g = s.g), \
         json((SELECT json_group_array(json_array(k, v, u)) FROM {claims} WHERE g = s.g))) FROM s",
        newest_group(recorder)
    );
    // One stuck node fails the run, so the others are then asked only once.
    let mut patience = 30 * SECOND;
    for node in nodes {
        let sent = recorder.log.now();
        let rows = loop {
            let text =
                recorder.http.query_text(&node.target.url, "?level=linearizable", &sql).await;
            match text.and_then(|it| http::rows(&it)) {
                Err(_) if recorder.log.now() < sent + patience => {
                    sleep(Duration::from_millis(250)).await
                }
                rows => break rows,
            }
        };
        let done = recorder.log.now();
        patience *= u64::from(rows.is_ok());
        let answer = |row: &Value| rows_in(row[0].as_str().unwrap_or_default());
        let stuck =
            |failure| vec![Err(malformed(format!("{} is stuck: {failure:?}", node.target.name)))];
        for (group, reply) in
            (0..).zip(rows.map_or_else(stuck, |it| it.iter().map(answer).collect()))
        {
            recorder.log.add(Event::Claim(Claim {
                group,
                ask: Ask::Read,
                sent,
                done,
                postgres: false,
                reply,
            }));
        }
    }
}
