//! Ends a slow statement as soon as its transaction can no longer commit.
//!
//! Otherwise the client learns of the conflict only when the statement is over, and pays for all
//! of it again on each retry. The slower the statement or the machine, the surer such a conflict is.

use std::sync::Arc;
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use meshrow_node::Node;
use meshrow_store::{Rehearsals, Step};
use tokio::time::{Instant, sleep};

/// A statement is watched once it has run this long, and this much longer for each earlier step.
const FIRST_LOOK: (Duration, Duration) = (Duration::from_millis(10), Duration::from_micros(200));
/// The wait after a look is this many times what the look took.
const REST: u32 = 3;

/// Resolves once `steps` give other results on the latest commit than their client saw.
pub(super) async fn conflict(
    node: &Node,
    rehearsals: Rehearsals,
    steps: Arc<Vec<Step>>,
) -> ApiError {
    let mut wait = FIRST_LOOK.0 + FIRST_LOOK.1 * steps.len() as u32;
    loop {
        sleep(wait).await;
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
