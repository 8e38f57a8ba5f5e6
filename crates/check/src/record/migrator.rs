//! A client that changes the schema through any node. Two of them race.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use serde_json::json;

use super::Recorder;
use crate::history::{Event, Migration};

/// Each change adds a column to one table, and SQLite allows 2,000.
const MOST_CHANGES: usize = 900;

pub async fn run(recorder: Arc<Recorder>, client: usize) {
    let mut rng = recorder.rng(("migrator", client));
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
        let sent = recorder.log.now();
        let reply =
            recorder.http.post(url, "/v1/migrations?timeout=3", &json!(statements), None).await;
        let (done, reply) = (recorder.log.now(), reply.map(drop));
        recorder.log.add(Event::Migration(Migration {
            node: node.id,
            id,
            sent,
            done,
            statements,
            reply,
        }));
        made += 1;
    }
}
