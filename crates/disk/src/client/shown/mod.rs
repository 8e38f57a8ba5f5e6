//! Tracks what readers may have seen. Their tokens are made from that.

pub mod mark;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use arc_swap::ArcSwapOption;
use meshrow_core::fleet_state::{Advance, FleetState};
use meshrow_core::ids::HlcTimestamp;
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
    /// Readers may still see rows that the fleet state has just given up.
    is_going_back: AtomicBool,
}

#[derive(Default)]
struct Latest {
    fleet_state: FleetState,
    /// Recovery may show readers more than the fleet state has.
    is_recovering: bool,
}

impl Latest {
    fn has_more_than(&self, other: &FleetState) -> bool {
        !self.fleet_state.is_empty() && !other.covers(&self.fleet_state.position().into())
    }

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
        if latest.has_more_than(fleet_state) {
            self.setbacks.fetch_add(1, SeqCst);
        }
        *latest = Latest { fleet_state: fleet_state.clone(), ..Latest::default() };
        self.token.store(None);
        self.mark.lock().advance(fleet_state);
    }

    /// Does the same as [`set`](Self::set) for a file that is known to have all that readers have seen.
    /// Its fleet state may still lack some of the last, which is set before its rows are shown.
    pub fn resume(&self, fleet_state: &FleetState) {
        let latest = &mut *self.latest.lock();
        *latest = Latest { fleet_state: fleet_state.clone(), ..Latest::default() };
        self.token.store(None);
    }

    /// Does the same as [`set`](Self::set) for a file that readers go on reading while `swap` replaces it.
    /// If that takes writes back, no token covers both its old rows and its new ones, so no read that
    /// overlaps it gets one.
    pub fn replace<E>(
        &self,
        fleet_state: &FleetState,
        swap: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let goes_back = self.latest.lock().has_more_than(fleet_state);
        self.is_going_back.store(goes_back, SeqCst);
        self.set(fleet_state);
        let swapped = swap();
        if goes_back {
            if swapped.is_err() {
                self.begin_recovery();
            }
            self.setbacks.fetch_add(1, SeqCst);
            self.is_going_back.store(false, SeqCst);
        }
        swapped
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

    /// Whether a read that began now would get no token, since the file is being [replaced](Self::replace).
    pub fn is_going_back(&self) -> bool {
        self.is_going_back.load(SeqCst)
    }

    pub fn frontier(&self) -> Vec<HlcTimestamp> {
        self.latest.lock().fleet_state.frontier()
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
        if self.is_going_back() || since.0 != self.setbacks.load(SeqCst) {
            let message = "this node has started again from a peer's copy, so no token covers \
                           what was read before that: read again";
            return Err(ApiError::new(Code::NotReady, message));
        }
        Ok(token.as_deref().cloned())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use meshrow_core::author::Author;
    use meshrow_core::control::MemberInfo;
    use meshrow_core::ids::{FleetId, MemberId, OriginId, TxnId};

    use super::*;

    #[test]
    fn a_read_gets_no_token_while_the_file_is_replaced_by_one_that_lacks_a_write() {
        let ((name, region, http), origin) = (Default::default(), OriginId(1));
        let member_info = MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http };
        let mut without = FleetState::default();
        without.apply(&Author::new(origin).found(1, FleetId(1), MemberId(1), member_info));
        let (mut with, id) = (without.clone(), TxnId { origin, version: 2 });
        with.apply(&Txn::of_rows(id, 100, Vec::new(), Bytes::from_static(b"rows")));

        let shown = Shown::default();
        let has_token = |since| shown.token(since).is_ok_and(|it| it.is_some());
        shown.set(&without);
        for (next, goes_back) in [(&with, false), (&without, true)] {
            let mut reads = vec![shown.begin_reading()];
            let swap = || {
                assert_eq!(has_token(shown.begin_reading()), !goes_back);
                reads.push(shown.begin_reading());
                Ok::<_, ()>(())
            };
            shown.replace(next, swap).unwrap();
            assert!(reads.into_iter().all(|it| has_token(it) != goes_back));
            assert!(has_token(shown.begin_reading()));
        }
    }
}
