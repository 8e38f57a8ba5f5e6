//! Lets a node's other writes pass a slow one, with the results that some serial order gives.
//!
//! The slow write runs in a workspace, and commits after its *passers*. The writer judges each of
//! those before it keeps it:
//!
//! - It comes **before** the slow write if it changes nothing that this reads, or only rows that this
//!   can do again. The slow write does those again until none is left.
//! - Otherwise it comes **after** the slow write, if it neither reads nor writes what this writes.
//!   Later passers may depend on it, so they must all come after too.
//! - Otherwise it waits.

mod access;
mod later;
mod plan;
mod replaced;
mod restrict;
mod slow;
mod splice;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use meshrow_core::rows::{Effect, EffectReader, Op, TableId, Value};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::access::Access;
use self::access::{Columns, Manner};
use self::plan::Plan;
use self::replaced::Replaced;
pub use self::slow::{Forker, SlowWrite};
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

struct Judge {
    plan: Arc<Plan>,
    place: Place,
    /// The rows that it has yet to do again, while it takes any more.
    to_redo: Option<Keys>,
    inserted: Inserted,
    /// Whether the node keeps old values for an undo.
    keeps_old: bool,
    /// Present while it takes any more.
    replaced: Option<Replaced>,
}

/// The slow write's place in the serial order.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// After the passers so far, and before or after the next.
    Open,
    Last,
    /// Before all further passers.
    Passed,
}

/// The keys of the slow write's inserts and upserts, as hashes.
enum Inserted {
    /// It has to start again if they turn out to include any of these, which passers have written.
    Unknown(Vec<u64>),
    /// It has started again once, so any key counts as one of them.
    Any,
    /// Sorted.
    Known(Arc<[u64]>),
}

/// What the slow write must know of one passer.
#[derive(Default)]
struct Notes {
    to_redo: Keys,
    not_to_insert: Vec<u64>,
    replaced: Vec<Effect>,
}

impl Passing {
    /// Call it when the slow write has been given up, or is the writer's next.
    pub fn end(&self) {
        *self.0.lock() = Phase::Over;
    }

    /// Lets the slow write hear of the writer's commits.
    pub(crate) fn listen_to(&self, feed: &Feed) {
        self.1.get_or_init(|| feed.clone());
    }

    pub(crate) fn is_over(&self) -> bool {
        matches!(*self.0.lock(), Phase::Over)
    }

    /// Fails with [`Error::Blocked`] unless statements with these effects may pass.
    pub(crate) fn admit(&self, statements: &[Arc<Access>], rows: &[u8]) -> Result<()> {
        self.with(|judge| judge.admit(statements, rows)).unwrap_or(Ok(()))
    }

    /// Call it before the view is opened.
    fn begin(&self, judge: Judge) {
        let mut phase = self.0.lock();
        if !matches!(*phase, Phase::Over) {
            *phase = Phase::Running(Box::new(judge));
        }
    }

    fn with<T>(&self, look: impl FnOnce(&mut Judge) -> T) -> Option<T> {
        if let Phase::Running(judge) = &mut *self.0.lock() { Some(look(judge)) } else { None }
    }
}

impl Judge {
    fn admit(&mut self, statements: &[Arc<Access>], rows: &[u8]) -> Result<()> {
        if self.place != Place::Passed && self.notes(rows, false)?.is_some_and(|it| self.take(it)) {
            return Ok(());
        }
        if self.place != Place::Last
            && statements.iter().all(|access| self.is_hidden_from(access))
            && self.notes(rows, true)?.is_some_and(|it| self.take(it))
        {
            self.place = Place::Passed;
            return Ok(());
        }
        Err(Error::Blocked)
    }

    /// Whether a statement would do the same after the slow write, unless both write one key.
    fn is_hidden_from(&self, access: &Access) -> bool {
        let is_kept = |table, columns, is_keyed: bool| {
            (self.plan.get(&table))
                .is_none_or(|it| !it.written.meets(columns) || is_keyed && it.is_only_keyed)
        };
        access.scans.iter().all(|(table, columns)| is_kept(*table, *columns, false))
            && access
                .target
                .is_none_or(|it| is_kept(it.table, it.reads, it.manner == Manner::Keyed))
    }

    /// Gives nothing if these effects cannot come on that side of the slow write.
    fn notes(&self, rows: &[u8], is_after: bool) -> Result<Option<Notes>> {
        let (mut effects, mut notes, mut key) = (EffectReader::new(rows), Notes::default(), vec![]);
        while let Some(effect) = effects.read()? {
            let Some(table) = self.plan.get(&effect.table) else { continue };
            let changed = Columns::changed_by(effect);
            let (is_barred, needs_own_key) = match is_after {
                false => (changed.meets(table.scanned), changed.meets(table.read_by_key)),
                true if table.written == Columns::NONE => (false, false),
                true if table.is_only_keyed => (false, true),
                true => (effect.op != Op::Update || changed.meets(table.written), false),
            };
            if is_barred {
                return Ok(None);
            }
            table.layout.encode_key(&effect.key, &mut key);
            notes.not_to_insert.extend(needs_own_key.then(|| xxh3_64(&key)));
            let replaced = Some(table.written.replaced())
                .filter(|it| self.keeps_old && !is_after && *it != Columns::NONE);
            if replaced.is_some_and(|it| effect.op == Op::Insert || changed.meets(it)) {
                notes.replaced.push(effect.clone());
            }
            if !is_after && changed.meets(table.read_by_row) {
                notes.to_redo.insert(key.clone(), (effect.table, effect.key.clone()));
            }
        }
        Ok(Some(notes))
    }

    /// Says `false`, having noted nothing, if it is too late for that.
    fn take(&mut self, notes: Notes) -> bool {
        let is_free = |key: &u64| match &self.inserted {
            Inserted::Unknown(_) => true,
            Inserted::Any => false,
            Inserted::Known(own) => own.binary_search(key).is_err(),
        };
        let has_room = self.replaced.as_ref().is_some_and(Replaced::has_room)
            || notes.replaced.iter().all(|effect| effect.op == Op::Insert);
        if !has_room || !notes.not_to_insert.iter().all(is_free) {
            return false;
        }
        if !notes.to_redo.is_empty() {
            let Some(to_redo) = self.to_redo.as_mut().filter(|it| it.len() < MAX_TO_REDO) else {
                return false;
            };
            to_redo.extend(notes.to_redo);
            // Those rows are done on a later view, which must hold no write that comes after.
            self.place = Place::Last;
        }
        if let Inserted::Unknown(others) = &mut self.inserted {
            others.extend(notes.not_to_insert);
        }
        if let Some(replaced) = &mut self.replaced {
            notes
                .replaced
                .into_iter()
                .for_each(|it| replaced.note(&self.plan[&it.table].layout, it));
        }
        true
    }

    /// Says whether no passer has written any of the slow write's `own` keys, which are sorted.
    fn settle_inserted(&mut self, own: Arc<[u64]>) -> bool {
        let is_own = |key: &u64| own.binary_search(key).is_ok();
        let has_met =
            matches!(&self.inserted, Inserted::Unknown(others) if others.iter().any(is_own));
        self.inserted = Inserted::Known(own);
        !has_met
    }

    /// The rows to do again so far.
    fn take_some_to_redo(&mut self) -> Keys {
        self.to_redo.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// The rows to do again. No more can follow if there are none, or if this `is_last`.
    fn take_to_redo(&mut self, is_last: bool) -> Keys {
        let keys = self.to_redo.take().unwrap_or_default();
        self.to_redo = (!is_last && !keys.is_empty()).then(Keys::new);
        keys
    }
}
