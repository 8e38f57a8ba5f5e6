//! Aborts a slow statement as soon as its transaction can no longer commit.
//!
//! Otherwise the client would learn of the conflict only at the statement's end, and would wait
//! that long on every retry. The slower the statement, the likelier such a conflict is.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use meshrow_node::Node;
use meshrow_store::{Rehearsals, Step};
use tokio::time::{Instant, sleep};

const POLL: Duration = Duration::from_millis(10);
/// The work that a statement must do before each look, in the units of its progress: some
/// milliseconds' worth. A quick statement on a busy machine never gets that far.
const WORK: u64 = 1000;
/// The wait after a look is this many times what the look took.
const REST: u32 = 3;

/// Resolves once `steps` give other results on the latest commit than their client saw.
pub(super) async fn conflict(
    node: &Node,
    rehearsals: Rehearsals,
    steps: Arc<Vec<Step>>,
    progress: Arc<AtomicU64>,
) -> ApiError {
    let mut wait = POLL;
    loop {
        sleep(wait).await;
        if progress.load(Relaxed) < WORK + steps.len() as u64 {
            continue;
        }
        progress.store(0, Relaxed);
        let (rehearsals, steps, began) = (rehearsals.clone(), steps.clone(), Instant::now());
        let look = node.read_aside(None, move |_, deadline, cancel| {
            Ok(rehearsals.begin(None, &steps, deadline, &cancel).map(drop)?)
        });
        match look.await {
            Err(error) if error.code == Code::Conflict => return error,
            _ => wait = wait.max(REST * began.elapsed()),
        }
    }
}
