//! A mistake on one node, which another node edits and then undoes.

use std::time::Duration;

use serde_json::json;

use super::{Node, Recorder};
use crate::history::{Event, Undone};

/// For each request. It is short, since the next fault waits for this client.
const PATIENCE: Duration = Duration::from_secs(5);

/// Records what both nodes hold after the undo, unless a request fails first.
pub async fn run(recorder: &Recorder, node: &Node, other: &Node) -> Option<()> {
    let (workload, http) = (&recorder.workload, recorder.http.with_patience(PATIENCE));
    let (batch, mut tokens) = (recorder.next_id(), Vec::new());
    let mut write = async |on: &Node, path: &str, statements: Vec<String>| {
        let reply = http.post(&on.target.url, path, &json!(statements), None).await.ok()?;
        tokens.push(reply["token"].as_str()?.to_owned());
        tokens.last().cloned()
    };
    write(node, "/v1/transactions", workload.fill_undone(batch)).await?;
    let mistake = write(node, "/v1/transactions", workload.mistake(batch)).await?;
    let edit = workload.edit_after_mistake(batch);
    write(other, &format!("/v1/transactions?after={mistake}"), edit).await?;
    write(other, &format!("/v1/undo/{mistake}"), Vec::new()).await?;
    let after = format!("?after={}", tokens.join(","));
    for node in [other, node] {
        let cell = http.cell(&node.target.url, &after, &workload.count_undone(batch)).await.ok()?;
        let (rows_found, sound) = serde_json::from_str(cell.as_str()?).ok()?;
        let (node, at) = (node.id, recorder.log.now());
        recorder.log.add(Event::Undone(Undone { node, at, rows_found, sound }));
    }
    Some(())
}
