//! Keeps a node's transactions serial while one of them writes plain rows on the leader of the linearizable tables.
//!
//! Such a *claim* can redo nothing, so it holds its plain rows until its node shows it. The node's writes to those
//! wait meanwhile. A slow write's rows are not known in time, so a claim and a slow write that use one table go in the
//! order in which they came. A claim that only reads plain rows holds up just the writes that read its linearizable tables.
//!
//! A claim comes after any slow write that runs beside it and writes no plain table of the claim's. Its rows then reach
//! that write's judge as news, like a peer's.

use std::sync::Arc;
use std::task::{Poll, Waker};

use meshrow_core::rows::{EffectReader, TableId};
use parking_lot::Mutex;

use crate::{Error, NamedRows, Request, Result, Schema};

/// Clones share one line.
#[derive(Clone, Default)]
pub struct Holds(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    /// In order of arrival.
    places: Vec<Place>,
    count: u64,
}

struct Place {
    number: u64,
    tables: Vec<TableId>,
    /// A claim's rows in those.
    rows: NamedRows,
    /// Those that a slow write writes.
    written: Vec<TableId>,
    /// A slow write has had its turn.
    is_running: bool,
    /// It counts as using every table.
    uses_all: bool,
    state: State,
    waker: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    SlowWrite,
    /// The rest are a claim's.
    Waiting,
    Granted,
    /// It has made a write wait, so later claims wait too.
    Awaited,
    /// It is over, and later claims wait until those writes have had their turn.
    Yielding,
}

impl Place {
    fn shares_a_table(&self, other: &Self) -> bool {
        self.uses_all || other.uses_all || other.tables.iter().any(|it| self.tables.contains(it))
    }

    /// Whether this claim may miss rows that one of the slow writes will commit, and so come before that.
    fn may_precede(&self, places: &[Self]) -> bool {
        let is_read = |table| self.rows.read.contains(table);
        places.iter().any(|it| it.uses_all || it.written.iter().any(is_read))
    }

    fn waits_for(&self, other: &Self) -> bool {
        let is_earlier = other.number < self.number;
        let is_in_the_way = match (self.state, other.state) {
            (State::SlowWrite, State::SlowWrite | State::Yielding) => false,
            (State::SlowWrite, State::Granted | State::Awaited) => true,
            (State::SlowWrite, State::Waiting) => is_earlier,
            (_, State::SlowWrite) => is_earlier,
            // The write that waits may need other tables too.
            (_, State::Awaited | State::Yielding) => return is_earlier,
            (_, State::Waiting | State::Granted) => false,
        };
        is_in_the_way && self.shares_a_table(other)
    }
}

/// A place in the line. Dropping it gives that up.
pub struct Hold {
    holds: Holds,
    number: u64,
}

impl Holds {
    pub fn for_claim(&self, rows: NamedRows) -> Hold {
        self.join(rows, State::Waiting)
    }

    pub(crate) fn for_slow_write(&self) -> Hold {
        self.join(NamedRows::default(), State::SlowWrite)
    }

    /// For the rows of a schema change, which are made like a slow write's, and may be of any table.
    pub fn for_migration(&self) -> Hold {
        let hold = self.for_slow_write();
        hold.with(|places, at| places[at].uses_all = true);
        hold
    }

    fn join(&self, rows: NamedRows, state: State) -> Hold {
        let Line { places, count } = &mut *self.0.lock();
        *count += 1;
        let tables = rows.tables.clone();
        let (number, written, is_running, uses_all) = (*count, Vec::new(), false, false);
        places.push(Place {
            number,
            tables,
            rows,
            written,
            is_running,
            uses_all,
            state,
            waker: None,
        });
        Hold { holds: self.clone(), number: *count }
    }

    /// Fails with [`Error::Blocked`] if a claim holds a row that these effects change, or a table that their
    /// request reads.
    pub fn admit(&self, rows: &[u8], request: Option<&Request>, schema: &Schema) -> Result<()> {
        let holds = |it: &Place| matches!(it.state, State::Granted | State::Awaited);
        let places = &mut self.0.lock().places;
        if rows.is_empty() || !places.iter().any(holds) {
            return Ok(());
        }
        let (mut effects, mut outcome) = (EffectReader::new(rows), Ok(()));
        for place in places.iter_mut().filter(|it| holds(it) && it.rows.only_reads) {
            if request.is_some_and(|it| place.rows.is_read_by(it, schema)) {
                (place.state, outcome) = (State::Awaited, Err(Error::Blocked));
            }
        }
        while let Some(effect) = effects.read()? {
            let is_met = |it: &Place| it.tables.contains(&effect.table) && it.rows.meets(effect);
            for place in places.iter_mut().filter(|it| holds(it) && is_met(it)) {
                (place.state, outcome) = (State::Awaited, Err(Error::Blocked));
            }
        }
        outcome
    }
}

impl Hold {
    /// Is ready once its turn has come. A write that the writer has admitted before that may have yet to commit.
    pub fn poll(&self, waker: &Waker) -> Poll<()> {
        self.with(|places, at| {
            let own = &places[at];
            let follows = own.rows.only_reads && !own.may_precede(places);
            let in_the_way = || places.iter().filter(|other| own.waits_for(other));
            if in_the_way().any(|other| !(follows && other.is_running)) {
                places[at].waker = Some(waker.clone());
                return Poll::Pending;
            }
            let goes_beside = in_the_way().next().is_some();
            let own = &mut places[at];
            if goes_beside {
                // A write to those would come after the claim, and so could not pass the slow write.
                own.tables.extend(&own.rows.read);
                own.rows.name_all_that_is_read();
            }
            match own.state {
                State::Waiting => own.state = State::Granted,
                State::SlowWrite => {
                    own.is_running = true;
                    wake(places);
                }
                _ => {}
            }
            Poll::Ready(())
        })
    }

    /// Whether a claim that has its turn may come before a slow write, which it must then pass as any write does.
    pub fn may_precede_a_slow_write(&self) -> bool {
        self.with(|places, at| places[at].may_precede(places))
    }

    /// A slow write names its tables once it knows them. It keeps its place when it starts again.
    pub(crate) fn turn_to(&self, tables: Vec<TableId>, written: Vec<TableId>) {
        self.with(|places, at| {
            let own = &mut places[at];
            (own.tables, own.written, own.is_running) = (tables, written, false);
            wake(places);
        });
    }

    /// Lets writes change its rows again, and says whether any has waited for that.
    pub fn yield_to_writes(&self) -> bool {
        self.with(|places, at| {
            std::mem::replace(&mut places[at].state, State::Yielding) == State::Awaited
        })
    }

    fn with<T>(&self, look: impl FnOnce(&mut Vec<Place>, usize) -> T) -> T {
        let places = &mut self.holds.0.lock().places;
        let at = places.binary_search_by_key(&self.number, |it| it.number);
        look(places, at.expect("a hold has its place until it is dropped"))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.with(|places, at| {
            places.remove(at);
            wake(places);
        });
    }
}

fn wake(places: &mut [Place]) {
    places.iter_mut().filter_map(|it| it.waker.take()).for_each(Waker::wake);
}
