//! A client that changes the schema through any node. Two of them race.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use serde_json::json;

use super::{Recorder, postgres::Postgres};
use crate::history::{Event, Failure, Migration};

/// Each change adds a column to one table, and SQLite allows 2,000.
const MOST_CHANGES: usize = 900;
const POSTGRES_SHARE: f64 = 0.4;

pub async fn run(recorder: Arc<Recorder>, client: usize) {
    let mut rng = recorder.rng(("migrator", client));
    let mut routes = recorder.rng(("migrator route", client));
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
        let note = |id, statements, reply| {
            let (node, done, postgres) = (node.id, recorder.log.now(), postgres.is_some());
            let change = Migration { node, id, sent, done, statements, postgres, reply };
            recorder.log.add(Event::Migration(change));
        };
        let reply = if let Some(url) = postgres {
            // A change that is rolled back is recorded as refused, and so must show nowhere.
            let undone = recorder.next_id();
            let detour =
                ["SAVEPOINT a".into(), recorder.workload.signature(undone), "ROLLBACK TO a".into()];
            let block = [&statements[..1], &detour, &statements[1..]].concat();
            let refusal =
                Failure::Error { code: "rolled_back".into(), message: String::new(), token: None };
            note(undone, detour.into(), Err(refusal));
            Postgres::default().migrate(url, &block).await
        } else {
            let body = json!(statements);
            recorder.http.post(url, "/v1/migrations?timeout=3", &body, None).await.map(drop)
        };
        note(id, statements, reply);
        made += 1;
    }
}
