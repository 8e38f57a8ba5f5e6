//! Tracks what readers may have seen. Their tokens are made from that.

pub mod mark;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use arc_swap::ArcSwapOption;
use meshrow_core::fleet_state::{Advance, FleetState};
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_model::{ApiError, Code};
use parking_lot::Mutex;

use self::mark::MarkFile;

/// Taken before a client reads, and given back for a token that covers all that it has read since.
#[derive(Clone, Copy, Debug)]
pub struct Reading(u64);

/// The writer tells it what is durable, before readers can see that.
#[derive(Default)]
pub struct Shown {
    latest: Mutex<Latest>,
    /// That one's token, if it has been printed. It changes only under that lock, and reads take none.
    token: ArcSwapOption<Arc<str>>,
    /// Whether a read has asked for a token since the last commit.
    is_wanted: AtomicBool,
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
}

impl Latest {
    fn print(&self) -> Option<Arc<Arc<str>>> {
        let has_token = !self.is_recovering && !self.fleet_state.is_empty();
        has_token.then(|| Arc::new(Token::from(self.fleet_state.position()).to_string().into()))
    }
}

impl Shown {
    pub fn add(&self, txns: &[Txn]) {
        let latest = &mut *self.latest.lock();
        txns.iter().for_each(|txn| _ = latest.fleet_state.apply(txn));
        self.mark.lock().advance_by(&latest.fleet_state, txns);
        // If a read printed it, all others would wait whenever that one lost its core.
        self.token.store(self.is_wanted.swap(false, Relaxed).then(|| latest.print()).flatten());
    }

    pub fn set(&self, fleet_state: &FleetState) {
        let latest = &mut *self.latest.lock();
        if !latest.fleet_state.is_empty()
            && !fleet_state.covers(&latest.fleet_state.position().into())
        {
            self.setbacks.fetch_add(1, SeqCst);
        }
        *latest = Latest { fleet_state: fleet_state.clone(), ..Latest::default() };
        self.token.store(None);
        self.mark.lock().advance(fleet_state);
    }

    /// Does the same as [`add`](Self::add) for a follower, whose fleet state is an outline.
    pub fn advance(&self, advances: &[Advance]) {
        let latest = &mut *self.latest.lock();
        advances.iter().for_each(|advance| latest.fleet_state.advance(advance));
        self.token.store(self.is_wanted.swap(false, Relaxed).then(|| latest.print()).flatten());
    }

    /// There are no tokens until the next [`set`](Self::set).
    pub fn begin_recovery(&self) {
        let latest = &mut *self.latest.lock();
        latest.is_recovering = true;
        self.token.store(None);
    }

    pub fn begin_reading(&self) -> Reading {
        Reading(self.setbacks.load(SeqCst))
    }

    pub fn token(&self, since: Reading) -> Result<Option<Arc<str>>, ApiError> {
        if !self.is_wanted.load(Relaxed) {
            self.is_wanted.store(true, Relaxed);
        }
        let token = self.token.load_full().or_else(|| {
            let latest = self.latest.lock();
            let token = self.token.load_full().or_else(|| latest.print());
            self.token.store(token.clone());
            token
        });
        // After that, since a setback is counted before its token can be had.
        if since.0 != self.setbacks.load(SeqCst) {
            let message = "this node has started again from a peer's copy, so no token covers \
                           what was read before that: read again";
            return Err(ApiError::new(Code::NotReady, message));
        }
        Ok(token.as_deref().cloned())
    }
}
