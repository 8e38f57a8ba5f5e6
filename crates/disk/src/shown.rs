//! What readers may have seen, from which their tokens are made.

pub mod mark;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use meshrow_api::{ApiError, Code};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use parking_lot::Mutex;

use self::mark::MarkFile;

/// Taken before a client reads, and given back for a token that covers all that it has read since.
#[derive(Clone, Copy, Debug)]
pub struct Reading(u64);

/// The writer tells it what is durable, before readers can see that.
#[derive(Default)]
pub struct Shown {
    latest: Mutex<Latest>,
    /// The mark of the member that is running, or ran last.
    pub mark: Mutex<MarkFile>,
    /// How often the fleet state has given way to one that lacked some of it.
    setbacks: AtomicU64,
}

#[derive(Default)]
struct Latest {
    fleet_state: FleetState,
    /// Recovery may show readers more than the fleet state has.
    is_recovering: bool,
    /// The fleet state's token, once someone has asked for that.
    token: Option<Arc<str>>,
}

impl Shown {
    /// `fleet_state` has these transactions already.
    pub fn add(&self, txns: &[Txn], fleet_state: &FleetState) {
        self.mark.lock().advance_by(fleet_state, txns);
        let latest = &mut *self.latest.lock();
        txns.iter().for_each(|txn| _ = latest.fleet_state.apply(txn));
        latest.token = None;
    }

    pub fn set(&self, fleet_state: &FleetState) {
        let latest = &mut *self.latest.lock();
        if !latest.fleet_state.is_empty()
            && !fleet_state.covers(&latest.fleet_state.position().into())
        {
            self.setbacks.fetch_add(1, SeqCst);
        }
        *latest = Latest { fleet_state: fleet_state.clone(), ..Latest::default() };
        self.mark.lock().advance(fleet_state);
    }

    /// There are no tokens until the next [`set`](Self::set).
    pub fn begin_recovery(&self) {
        self.latest.lock().is_recovering = true;
    }

    pub fn begin_reading(&self) -> Reading {
        Reading(self.setbacks.load(SeqCst))
    }

    pub fn token(&self, since: Reading) -> Result<Option<Arc<str>>, ApiError> {
        let Latest { fleet_state, is_recovering, token } = &mut *self.latest.lock();
        if since.0 != self.setbacks.load(SeqCst) {
            let message = "this node has started again from a peer's copy, so no token covers \
                           what was read before that: read again";
            return Err(ApiError::new(Code::NotReady, message));
        }
        let print = || Token::from(fleet_state.position()).to_string().into();
        Ok((!*is_recovering && !fleet_state.is_empty())
            .then(|| token.get_or_insert_with(print).clone()))
    }
}
