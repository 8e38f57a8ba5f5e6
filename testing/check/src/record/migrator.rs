//! A client that changes the schema through any node. Two of them race.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use serde_json::json;

use super::{Node, Recorder, postgres::Postgres};
use crate::{
    history::{Echo, Event, Failure, Id, Migration},
    http::malformed,
    workload::Token,
};

/// Each change adds a column to one table, and SQLite allows 2,000.
const MOST_CHANGES: usize = 900;
const POSTGRES_SHARE: f64 = 0.4;
/// On the larger side of a cut, and on the smaller. On a busy machine a request can run out of time.
const TRIES: (usize, usize) = (20, 2);

pub async fn run(recorder: Arc<Recorder>, client: usize) {
    let mut rng = recorder.rng(("migrator", client));
    let mut routes = recorder.rng(("migrator route", client));
    let mut extras = recorder.rng(("migrator extras", client));
    let mut made = 0;
    while made < MOST_CHANGES && recorder.pace(recorder.load.schema_rate / 2.0, &mut rng).await {
        let nodes = recorder.nodes();
        let node = &nodes[rng.usize(..nodes.len())];
        let url = &node.target.url;
        let Ok(cell) = recorder.http.cell(url, "", &recorder.workload.objects()).await else {
            continue;
        };
        let objects: Vec<_> =
            serde_json::from_str(cell.as_str().unwrap_or_default()).unwrap_or_default();

        let _writing = recorder.gate.read().await;
        if recorder.stopping.load(Relaxed) {
            return;
        }
        let id = recorder.next_id();
        let statements = recorder.workload.migration(id, &objects, &mut rng);
        let postgres = node.target.postgres.as_ref().filter(|_| routes.f64() < POSTGRES_SHARE);
        let sent = recorder.log.now();
        let with_row = postgres.is_some() && extras.u8(..4) > 0;
        let note = |id, statements, reply| {
            let (node, done, postgres) = (node.id, recorder.log.now(), postgres.is_some());
            let change = Migration { node, id, sent, done, statements, postgres, with_row, reply };
            recorder.log.add(Event::Migration(change));
        };
        let mut token = None;
        let reply = if let Some(url) = postgres {
            // A change that is rolled back is recorded as refused, and so must show nowhere.
            let undone = recorder.next_id();
            let detour =
                ["SAVEPOINT a".into(), recorder.workload.signature(undone), "ROLLBACK TO a".into()];
            let mut block = [&statements[..1], &detour, &statements[1..]].concat();
            block.extend(with_row.then(|| recorder.workload.migrated_row(id)));
            let refusal =
                Failure::Error { code: "rolled_back".into(), message: String::new(), token: None };
            note(undone, detour.into(), Err(refusal));
            Postgres::default().migrate(url, &block).await
        } else {
            post(&recorder, node, &statements, Some(id))
                .await
                .map(|given| token = Some((id, given)))
        };
        note(id, statements.clone(), reply);
        made += 1;

        let other = &nodes[extras.usize(..nodes.len())];
        match extras.u8(..4) {
            0 if token.is_some() => echo(&recorder, other, &statements, token).await,
            1 => echo(&recorder, other, &recorder.workload.schema(), None).await,
            _ => {}
        }
    }
}

/// Asks a node that was just cut off for a change that does nothing, and does not wait for the reply.
/// The clients that choose their nodes at random seldom do that within a cut.
pub fn ask_for_nothing(recorder: &Arc<Recorder>, node: Arc<Node>) {
    if recorder.load.schema_rate > 0.0 {
        let shared = recorder.clone();
        recorder.spawn(async move { echo(&shared, &node, &shared.workload.schema(), None).await });
    }
}

/// Has one side of a cut change the schema. Then asks the other for changes, and for some that do nothing.
pub async fn ask_both_sides(recorder: &Recorder, larger: &Node, smaller: &Node) {
    if recorder.load.schema_rate == 0.0 {
        return;
    }
    for _ in 0..TRIES.0 {
        if add_column(recorder, larger).await {
            break;
        }
    }
    let nothing = recorder.workload.schema();
    for _ in 0..TRIES.1 {
        echo(recorder, smaller, &nothing, None).await;
        add_column(recorder, smaller).await;
    }
}

/// Says whether the node acknowledged it.
async fn add_column(recorder: &Recorder, node: &Node) -> bool {
    change(recorder, node, recorder.next_id(), Vec::new()).await
}

/// The same for a change that does `more` than sign.
pub async fn change(recorder: &Recorder, node: &Node, id: Id, more: Vec<String>) -> bool {
    let sent = recorder.log.now();
    let statements = [vec![recorder.workload.signature(id)], more].concat();
    let reply = post(recorder, node, &statements, Some(id)).await.map(drop);
    let (node, done, is_made) = (node.id, recorder.log.now(), reply.is_ok());
    let change =
        Migration { node, id, sent, done, statements, postgres: false, with_row: false, reply };
    recorder.log.add(Event::Migration(change));
    is_made
}

async fn echo(recorder: &Recorder, node: &Node, statements: &[String], repeats: Option<Token>) {
    let sent = recorder.log.now();
    let reply = post(recorder, node, statements, repeats.as_ref().map(|(id, _)| *id)).await;
    let done = recorder.log.now();
    recorder.log.add(Event::Echo(Echo { node: node.id, sent, done, repeats, reply }));
}

/// Sends the statements under the key of change `id`, and gives the reply's token.
pub async fn post(
    recorder: &Recorder,
    node: &Node,
    statements: &[String],
    id: Option<Id>,
) -> Result<String, Failure> {
    let key = id.map(|id| format!("{}{id}", recorder.workload.prefix));
    let (url, body) = (&node.target.url, json!(statements));
    let reply = recorder.http.post(url, "/v1/migrations?timeout=3", &body, key.as_deref()).await?;
    reply["token"].as_str().map(String::from).ok_or_else(|| malformed("no token"))
}
