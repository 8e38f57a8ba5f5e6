//! Lets a node's other writes overtake a slow one, while keeping them serialisable.
//!
//! The slow write runs in a workspace, and commits after the writes that overtake it, its
//! *passers*. Readers see transactions in the order of their commits, so that must be the serial order:
//! the slow write must do just what it would have done after its passers.
//!
//! The writer [judges](judge) each write. It passes if it changes nothing that the slow write reads. It
//! may also change what the slow write can cheaply redo: single rows, and [quick](quick) statements. The
//! slow write redoes those until none is left. Any other write waits.

mod access;
mod judge;
mod later;
mod plan;
mod quick;
mod replaced;
mod restrict;
mod rounds;
mod slow;
mod splice;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use meshrow_core::rows::{TableId, Value};
use parking_lot::Mutex;

pub(crate) use self::access::Access;
use self::judge::Judge;
pub(crate) use self::restrict::replay;
pub use self::slow::{ShadowMaker, SlowWrite};
pub use self::splice::Amended;
pub(crate) use self::splice::key_hashes;
use crate::{Error, Feed, Result};

/// Past this many rows to do again, which take about 30 MB, passers wait.
const MAX_TO_REDO: usize = 100_000;

/// Rows by their encoded keys.
type Keys = BTreeMap<Vec<u8>, (TableId, Vec<Value>)>;

/// What one slow write shares with the writer.
#[derive(Default)]
pub struct Passing(Mutex<Phase>, OnceLock<Feed>);

#[derive(Default)]
enum Phase {
    /// It has no view yet, and will see whatever is written.
    #[default]
    Planning,
    Running(Box<Judge>),
    Over,
}

impl Phase {
    fn judge(&mut self) -> Option<&mut Judge> {
        if let Self::Running(judge) = self { Some(judge) } else { None }
    }
}

impl Passing {
    /// Call it when the slow write has been given up, or is the writer's next.
    pub fn end(&self) {
        *self.0.lock() = Phase::Over;
    }

    fn is_over(&self) -> bool {
        matches!(*self.0.lock(), Phase::Over)
    }

    /// Call it before the view is opened.
    fn begin(&self, judge: Judge) {
        let mut phase = self.0.lock();
        if !matches!(*phase, Phase::Over) {
            *phase = Phase::Running(Box::new(judge));
        }
    }

    fn with<T>(&self, look: impl FnOnce(&mut Judge) -> T) -> Option<T> {
        self.0.lock().judge().map(look)
    }
}

/// The slow writes that the writer heeds.
#[derive(Default)]
pub struct Passings(Vec<Arc<Passing>>);

impl Passings {
    /// It will hear of the commits on `feed`.
    pub fn add(&mut self, passing: Arc<Passing>, feed: &Feed) {
        passing.1.get_or_init(|| feed.clone());
        self.0.retain(|it| !it.is_over());
        self.0.push(passing);
    }

    fn is_empty(&self) -> bool {
        self.0.iter().all(|it| it.is_over())
    }

    /// Fails with [`Error::Blocked`] unless a write with these effects may pass them all.
    pub fn admit(&self, rows: &[u8]) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let (mut phases, mut passes) =
            (Vec::from_iter(self.0.iter().map(|it| it.0.lock())), vec![]);
        for judge in phases.iter_mut().filter_map(|phase| phase.judge()) {
            passes.push((judge.consider(rows)?.ok_or(Error::Blocked)?, judge));
        }
        passes.into_iter().for_each(|(pass, judge)| judge.grant(pass));
        Ok(())
    }
}
