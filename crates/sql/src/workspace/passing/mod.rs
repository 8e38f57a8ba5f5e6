//! Lets a node's other writes overtake a slow one, while keeping them serialisable.
//!
//! The slow write runs in a workspace, and commits after the writes that overtake it, its
//! *passers*. Readers see transactions in the order of their commits, so that must be the serial order:
//! the slow write must do just what it would have done after its passers.
//!
//! The writer [judges](judge) each write. It passes if it changes nothing that the slow write reads. It
//! may also change what the slow write can cheaply redo: single rows, and [quick](quick) statements. The
//! slow write redoes those until none is left. Any other write waits.
//!
//! A passer rests on all that the node has applied. So it brings peers' transactions and schema changes
//! [with it](news), and passes only if those could too.
//!
//! A lease must end on time, whatever a slow write has read. So the node's own care for its leases never
//! waits. If it cannot pass, it counts as a peer's transaction, like that for any other holder's leases.

mod access;
mod holds;
mod judge;
mod news;
mod plan;
mod quick;
mod replaced;
mod restrict;
mod rounds;
mod scope;
mod slow;
mod splice;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use meshrow_core::rows::{TableId, Value};
use meshrow_model::Code;
use meshrow_schema::Catalog;
use parking_lot::Mutex;

pub(crate) use self::access::Access;
use self::access::Columns;
pub use self::holds::{Hold, Holds};
use self::judge::{Judge, Pass, is_care_of_leases};
use self::plan::Plan;
pub(crate) use self::restrict::replay;
pub use self::slow::{ShadowMaker, SlowWrite};
pub use self::splice::Amended;
pub(crate) use self::splice::key_hashes;
use crate::{Error, Result, SCHEMA_CHANGED, timed_out};

/// Past this many rows to do again, which take about 30 MB, passers wait.
const MAX_TO_REDO: usize = 100_000;

/// How often a slow write looks whether the claims before it have ended.
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Rows by their encoded keys.
type Keys = BTreeMap<Vec<u8>, (TableId, Vec<Value>)>;

/// What one slow write shares with the writer.
#[derive(Default)]
pub struct Passing(Mutex<Phase>, Mutex<Option<Hold>>);

#[derive(Default)]
enum Phase {
    /// It has no view yet, or must take another, and so will see whatever is written.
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
        self.1.lock().take();
    }

    fn is_heeded(&self) -> bool {
        self.1.lock().is_some()
    }

    /// Waits until no claim of this node's uses its tables, or the slow write has been given up.
    fn await_tables(&self, plan: &Plan) {
        if let Some(hold) = &*self.1.lock() {
            let written = plan.iter().filter(|it| it.1.written != Columns::NONE).map(|it| *it.0);
            hold.turn_to(plan.keys().copied().collect(), written.collect());
        }
        let must_wait =
            || self.1.lock().as_ref().is_some_and(|it| it.poll(Waker::noop()).is_pending());
        while must_wait() {
            std::thread::sleep(LOOK_EVERY);
        }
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

    /// It fails with [`SCHEMA_CHANGED`] if the slow write must start again.
    fn with<T>(&self, look: impl FnOnce(&mut Judge) -> T) -> Result<T> {
        match &mut *self.0.lock() {
            Phase::Planning => Err(Error::client(Code::Conflict, SCHEMA_CHANGED)),
            Phase::Running(judge) => Ok(look(judge)),
            Phase::Over => Err(Error::Client(timed_out())),
        }
    }
}

/// The slow writes that the writer heeds, and the claims.
#[derive(Default)]
pub struct Passings(Vec<Arc<Passing>>, pub Holds);

impl Passings {
    pub fn add(&mut self, passing: Arc<Passing>) {
        *passing.1.lock() = Some(self.1.for_slow_write());
        self.0.retain(|it| !it.is_over());
        self.0.push(passing);
    }

    fn is_empty(&self) -> bool {
        self.0.iter().all(|it| it.is_over())
    }

    /// Tells them of effects that have not been [admitted](Self::admit), before any view can hold those.
    /// Without any, every row may have changed.
    pub fn hear(&self, rows: Option<&Bytes>) {
        for passing in &self.0 {
            passing.0.lock().judge().into_iter().for_each(|judge| judge.hear(rows));
        }
    }

    /// Fails with [`Error::Blocked`] unless a write with these effects, on this schema, may pass them all.
    pub fn admit(&self, rows: &[u8], catalog: &Arc<Catalog>) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let (mut phases, mut passes) =
            (Vec::from_iter(self.0.iter().map(|it| it.0.lock())), vec![]);
        for phase in &mut phases {
            let Some(judge) = phase.judge() else { continue };
            match judge.consider(rows, catalog)? {
                None if !is_care_of_leases(rows, catalog)? => return Err(Error::Blocked),
                pass => passes.push((pass, phase)),
            }
        }
        for (pass, phase) in passes {
            match (pass, phase.judge()) {
                (Some(Pass::Rounds { needs, narrows }), Some(judge)) => judge.grant(needs, narrows),
                (None, Some(judge)) => judge.hear(Some(&Bytes::copy_from_slice(rows))),
                _ => **phase = Phase::Planning,
            }
        }
        Ok(())
    }
}
