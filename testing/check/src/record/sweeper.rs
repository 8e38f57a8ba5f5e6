//! A *sweep*: one update of every row of a large table, beside small updates of its rows and changes to its columns.

use std::time::Duration;

use serde_json::json;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Node, Recorder, migrator};
use crate::history::{Event, Swept};

/// In this share of sweeps the client hangs up, at some time within so many milliseconds.
const ABANDONED: (f64, u64) = (0.25, 300);
/// Between two small updates, and at most between two schema changes.
const PAUSE_MS: (u64, u64) = (2, 100);
/// With `--keep-altering`, a further column is added after each of so many pauses. They begin at this
/// length and grow by half, so that one ends in any large part of the sweep, however slow the machine.
const GROWING_PAUSES: (usize, Duration) = (15, Duration::from_millis(20));

/// Sweeps on `node` while `other` alters the table, and then asks both what they hold. Any request may fail.
pub async fn run(recorder: &Recorder, node: &Node, other: &Node) {
    let (id, rows) = (recorder.next_id(), recorder.load.large_rows);
    if rows == 0 {
        return;
    }
    let (workload, url) = (&recorder.workload, &node.target.url);
    let [mut rng, mut keys, mut pauses] = [0, 1, 2].map(|it| recorder.rng(("sweep", id, it)));
    let post = async |sql| recorder.http.post(url, "/v1/transactions", &json!([sql]), None).await;
    _ = post(workload.fill_swept()).await;
    let hang_up = Duration::from_millis(rng.u64(..ABANDONED.1));
    let small = async {
        loop {
            _ = post(workload.bump_swept(keys.u32(..rows))).await;
            sleep(Duration::from_millis(PAUSE_MS.0)).await;
        }
    };
    let is_sweeping = watch::Sender::new(true);
    let large = async {
        tokio::select! {
            _ = post(workload.sweep(id)) => {}
            () = sleep(hang_up), if rng.f64() < ABANDONED.0 => {}
            () = small => {}
        }
        is_sweeping.send_replace(false);
    };
    // Each is recorded, so none may be cut short.
    let changes = async {
        let mut added = None;
        for _ in 0..3 {
            sleep(Duration::from_millis(pauses.u64(..PAUSE_MS.1))).await;
            let (id, dropped) = (recorder.next_id(), added.take_if(|_| pauses.bool()));
            if migrator::change(recorder, other, id, workload.alter_swept(id, dropped)).await {
                added = Some(id);
            }
        }
        let (mut is_sweeping, mut pause) = (is_sweeping.subscribe(), GROWING_PAUSES.1);
        for _ in (0..GROWING_PAUSES.0).filter(|_| recorder.load.keep_altering) {
            if timeout(pause, is_sweeping.wait_for(|it| !it)).await.is_ok() {
                break;
            }
            let id = recorder.next_id();
            migrator::change(recorder, other, id, workload.alter_swept(id, None)).await;
            pause += pause / 2;
        }
    };
    tokio::join!(large, changes);
    for node in [node, other] {
        let cell = recorder.http.cell(&node.target.url, "", &workload.count_swept()).await;
        let counts = cell.ok().and_then(|it| serde_json::from_str(it.as_str()?).ok());
        if let Some((rows_found, sound, sweeps)) = counts {
            let (node, at) = (node.id, recorder.log.now());
            recorder.log.add(Event::Swept(Swept { node, at, rows, rows_found, sound, sweeps }));
        }
    }
}
