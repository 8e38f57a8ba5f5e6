//! How far a write has spread, and how far behind the fleet this node may be.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::words::count;
use meshrow_api::{ApiError, Code, Waited};
use meshrow_core::engine::Goal;
use meshrow_core::token::Token;
use meshrow_disk::Reading;
use tokio::sync::Semaphore;

use super::status::by_name;
use super::{Except, Node, allowed};

const WAIT_TIME: Duration = Duration::from_secs(30);
const MAX_WAITS: usize = 1024;
/// How many members an error names.
const NAMED: usize = 20;

pub(super) struct Waits(Semaphore);

impl Default for Waits {
    fn default() -> Self {
        Self(Semaphore::new(MAX_WAITS))
    }
}

#[derive(Clone, Debug)]
pub struct WaitOptions {
    /// The part of the members that must hold the write, above 0 and up to 1.
    pub share: f64,
    pub except: Except,
    pub timeout: Option<Duration>,
}

impl Node {
    /// Waits until enough members can read all that the token covers.
    pub async fn wait(&self, token: Token, options: WaitOptions) -> Result<Waited, ApiError> {
        let (started, WaitOptions { share, except, timeout }) = (Instant::now(), options);
        self.readers()?;
        // A name also leaves out a member that takes it meanwhile.
        let ids = self.left_out(&except)?.into_iter().map(|id| id.to_string());
        let except = ids.chain(except.members).collect();
        let goal = Goal { token, millionths: ((share * 1e6).round() as u32).max(1), except };
        self.check_age(&goal.token)?;
        let _slot = self.0.waits.0.try_acquire().map_err(|_| {
            ApiError::new(Code::Overloaded, format!("{MAX_WAITS} waits are running already"))
        })?;
        let timeout = allowed(timeout, WAIT_TIME);
        let reached = self.0.engine.reach(goal, timeout).await.ok_or_else(|| self.not_ready())?;
        let mut missing: Vec<_> = self.0.disk.with_fleet_state(|fleet_state| {
            let name = |id| {
                fleet_state.member(id).map_or(id.to_string(), |it| it.member_info.name.clone())
            };
            reached.missing.into_iter().map(name).collect()
        });
        missing.sort_by(|a, b| by_name(a).cmp(&by_name(b)));
        let (members, time) = (reached.members as u64, started.elapsed().as_secs_f64());
        let error = (!reached.is_enough).then(|| {
            let more = missing.len().saturating_sub(NAMED);
            let names = missing[..missing.len() - more].join(", ");
            let more = if more > 0 { format!(" and {more} more") } else { String::new() };
            let (lacking, all) = (missing.len(), count(members, "member"));
            let message = match lacking {
                0 => format!(
                    "a member has joined that this node did not learn of within {timeout:?}"
                ),
                _ => format!(
                    "{lacking} of {all} did not confirm the write within {timeout:?}: {names}{more}"
                ),
            };
            ApiError::new(Code::TokenTimeout, message)
        });
        Ok(Waited { members, missing, time, error })
    }

    pub(super) fn check_age(&self, token: &Token) -> Result<(), ApiError> {
        if !self.0.disk.with_fleet_state(|fleet_state| fleet_state.has_forgotten(token)) {
            return Ok(());
        }
        let message = "the token is too old: nodes have restarted so often since that the fleet \
                       no longer knows whether it kept those writes. Read without it";
        Err(ApiError::new(Code::TokenExpired, message))
    }

    /// Waits while a follower swaps its file for one that lacks a write. A read gets no token meanwhile.
    pub async fn await_swap(&self) {
        while self.0.disk.is_going_back() {
            Box::pin(tokio::time::sleep(Duration::from_millis(1))).await;
        }
    }

    /// Call it before a client reads, for [`read_token`](Self::read_token).
    pub fn begin_reading(&self) -> Reading {
        self.0.disk.begin_reading()
    }

    /// A token that covers all that reads on this node may have seen since then. There is none
    /// while the node recovers from a storage error, and it fails if the node has lost some of that.
    pub fn read_token(&self, since: Reading) -> Result<Option<Arc<str>>, ApiError> {
        self.0.disk.read_token(since)
    }
}
