//! Turns a member's commits into batches, on a thread of its own. The writer does nothing for it.
//!
//! Each round opens a read between two commits. That says how much of the log it has applied, the
//! log says which rows those transactions touched, and the same read gives their values.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{Batch, MAX_BATCH_BYTES, Place, Scope, Touched};
use meshrow_core::rows::TableId;
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_schema::Catalog;
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Commit, Follower, KeyedTable, Readers, Schema, read_meta};
use parking_lot::{Condvar, Mutex};
use rusqlite::Connection;

use super::moment::Moment;
use super::patches::Past;
use super::upstream::{BEAT, Hub};
use crate::coverage::row_changes;
use crate::large::Link;
use crate::threads::shared::Shared;
use crate::writer::queue::Status;
use crate::writer::replica::{APPLIED, Bookmarks};
use crate::{Error, snapshot};

/// It goes on for this long without followers, so that one can return to its place.
const LINGER: Duration = Duration::from_secs(60);
/// A round's transactions may have this many bytes of effects. Their keys take ten times as much memory.
const MOST_EFFECT_BYTES: usize = MAX_BATCH_BYTES / 2;
/// How often a moment is frozen again because its epoch has ended.
const TRIES: usize = 3;
/// A follower's place may lie this many batches back, and still spare it the reading of tables.
const PLACES_KEPT: usize = 1 << 16;

pub(super) struct Tail {
    shared: Arc<Shared>,
    hub: Arc<Hub>,
    rounds: Mutex<Rounds>,
    answered: Condvar,
    /// The ring's latest ends, since the first of which rows have changed only by the log's transactions.
    places: Mutex<VecDeque<Place>>,
    /// Each moment has a clone.
    interest: Arc<()>,
}

#[derive(Default)]
struct Rounds {
    is_running: bool,
    /// Counts the requests for a round. The last round that ended began after so many.
    asked: u64,
    answered: u64,
}

/// What the ring has reached.
struct Reached {
    log: Reader,
    position: Position,
    fleet_state: FleetState,
}

impl Tail {
    pub fn new(shared: Arc<Shared>, hub: Arc<Hub>) -> Arc<Self> {
        let (rounds, answered, places, interest) = Default::default();
        Arc::new(Self { shared, hub, rounds, answered, places, interest })
    }

    pub fn freeze(self: &Arc<Self>) -> Result<Moment, Error> {
        let interest = self.interest.clone();
        for _ in 0..TRIES {
            let Status::Running(origin) = self.shared.queue.lock().status else { break };
            let Some(Place { epoch, .. }) = self.await_round()? else { continue };
            let log = self.shared.log.lock().clone();
            let frozen = snapshot::Moment::through(&Link::new(&self.shared, origin))?;
            // So no commit before the moment has changed more than its batch says.
            if self.await_round()?.is_some_and(|end| end.epoch == epoch) {
                let place = Place { epoch, at: frozen.position };
                let state = (place, frozen.fleet_state.outline(), Scope::All);
                let mut moment =
                    Moment::new((frozen.pages, self.shared.scratch()), state, interest)?;
                let places = Vec::from_iter(self.places.lock().iter().copied());
                let log = log.filter(|_| places.iter().any(|it| it.epoch == epoch));
                moment.past = log.map(|log| Past::new(log, places));
                return Ok(moment);
            }
        }
        Err(Error::Storage("its tables are being replaced".into()))
    }

    /// Gives the ring's end, once the thread has seen every commit so far.
    fn await_round(self: &Arc<Self>) -> Result<Option<Place>, Error> {
        let mut rounds = self.rounds.lock();
        if !rounds.is_running {
            let (tail, builder) = (self.clone(), thread::Builder::new().name("followers".into()));
            builder.stack_size(STACK_BYTES).spawn(move || tail.run())?;
            rounds.is_running = true;
        }
        rounds.asked += 1;
        let asked = rounds.asked;
        self.shared.feed.call();
        self.answered.wait_while(&mut rounds, |it| it.is_running && it.answered < asked);
        Ok(self.hub.end())
    }

    fn answer(&self, asked: u64) {
        self.rounds.lock().answered = asked;
        self.answered.notify_all();
    }

    fn run(&self) {
        let mut used_at = Instant::now();
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            let mut feed = self.shared.feed.follow();
            while self.is_wanted(&mut used_at) {
                self.run_epoch(&mut feed, &mut used_at)?;
            }
            Ok::<_, Error>(())
        }));
        if let Ok(Err(error)) = outcome {
            tracing::info!("followers must compare their rows again: {error}");
        }
        let mut rounds = self.rounds.lock();
        self.hub.change(|ring| ring.cut(None));
        self.places.lock().clear();
        rounds.is_running = false;
        self.answered.notify_all();
    }

    fn is_wanted(&self, used_at: &mut Instant) -> bool {
        if self.hub.streams.load(Relaxed) > 0 || Arc::strong_count(&self.interest) > 1 {
            *used_at = Instant::now();
        }
        used_at.elapsed() < LINGER && self.shared.log.lock().is_some()
    }

    fn reach(&self, place: Place) {
        let mut places = self.places.lock();
        if places.len() == PLACES_KEPT {
            places.pop_front();
        }
        places.push_back(place);
    }

    /// Says whether the log tells of all that these commits did to rows.
    fn note(&self, commits: &[Arc<Commit>]) -> bool {
        let is_logged = !commits.iter().any(|it| it.anything);
        if !is_logged {
            self.places.lock().clear();
        }
        is_logged
    }

    /// Ends at a commit that no batch can describe.
    fn run_epoch(&self, feed: &mut Follower, used_at: &mut Instant) -> Result<(), Error> {
        let asked = self.rounds.lock().asked;
        let closed = || Error::Storage("the data directory is not open".into());
        let log = self.shared.log.lock().clone().ok_or_else(closed)?;
        let conn = Readers::open(&self.shared.db_path).connect()?;
        self.note(&feed.between_commits(|| begin(&conn).map(drop))?);
        let Bookmarks { applied, saved } =
            Bookmarks::from_meta(|key| read_meta(&conn, key))?.ok_or_else(closed)?;
        let schema = Schema::new(catalog(&conn)?);
        end(&conn)?;
        let mut reached = Reached { log, position: saved.position, fleet_state: saved.fleet_state };
        reached.move_to(applied, |_| ())?;
        let (mut outline, mut tables) = (reached.fleet_state.outline(), HashMap::new());
        let epoch = self.hub.begin_epoch(applied, schema.clone(), Scope::All)?;
        self.reach(Place { epoch, at: applied });
        self.answer(asked);

        let mut beat_at = Instant::now();
        while self.is_wanted(used_at) {
            let mut commits = feed.wait_for_any(beat_at.saturating_duration_since(Instant::now()));
            let (began, asked) = (Instant::now(), self.rounds.lock().asked);
            let (fresh_at, mut applied) = (*self.hub.fresh_at.lock(), 0);
            commits.extend(feed.between_commits(|| begin(&conn).map(|it| applied = it))?);
            if !self.note(&commits) || has_new_schema(&commits, &conn, schema.catalog())? {
                break;
            }
            let mut batch = None;
            if applied != reached.position {
                let Some(touched) = reached.touched_until(applied)? else { break };
                let sections = sections(&touched, (&conn, schema.catalog()), &mut tables)?;
                if sections.iter().map(|it| it.1.len()).sum::<usize>() > MAX_BATCH_BYTES {
                    break;
                }
                let advance = reached.fleet_state.advance_since(&outline);
                outline.advance(&advance);
                self.reach(Place { epoch, at: applied });
                batch = Some(Batch::new(applied, &sections, &advance));
            }
            end(&conn)?;
            if batch.is_some() || began >= beat_at {
                self.hub.change(|ring| {
                    batch.into_iter().for_each(|batch| ring.push(batch));
                    if began >= beat_at {
                        ring.beat(fresh_at);
                        beat_at = began + BEAT;
                    }
                });
            }
            self.answer(asked);
        }
        Ok(())
    }
}

impl Reached {
    fn move_to(&mut self, applied: Position, mut note: impl FnMut(&Txn)) -> Result<(), Error> {
        let mut records = self.log.history(self.position)?;
        while self.position < applied
            && let Some(record) = records.next()
        {
            let (end, record) = record?;
            if end > applied {
                break;
            }
            let txn = Txn::decode(record.payload).map_err(|it| Error::Storage(it.to_string()))?;
            // A snapshot's transactions are logged after it.
            if !self.fleet_state.contains(txn.id()) {
                self.fleet_state.apply(&txn);
                note(&txn);
            }
            self.position = end;
        }
        if !(self.position..=self.log.end()).contains(&applied) {
            return Err(Error::Storage("the log does not continue data.db".into()));
        }
        self.position = applied;
        Ok(())
    }

    /// `None` if that is too much for a batch.
    fn touched_until(&mut self, applied: Position) -> Result<Option<Touched>, Error> {
        let (mut touched, mut bytes) = (Some(Touched::default()), 0);
        self.move_to(applied, |txn| {
            bytes += row_changes(txn).len();
            touched.take_if(|it| bytes > MOST_EFFECT_BYTES || it.add(row_changes(txn)).is_err());
        })?;
        Ok(touched)
    }
}

/// Opens a read, and says how much of the log it has.
fn begin(conn: &Connection) -> Result<Position, Error> {
    end(conn)?;
    conn.prepare_cached("BEGIN")?.execute([])?;
    Ok(postcard::from_bytes(&read_meta(conn, APPLIED)?.unwrap_or_default())?)
}

fn end(conn: &Connection) -> Result<(), Error> {
    if !conn.is_autocommit() {
        conn.prepare_cached("COMMIT")?.execute([])?;
    }
    Ok(())
}

fn catalog(conn: &Connection) -> meshrow_store::Result<Catalog> {
    Ok(Catalog::load(conn)?)
}

fn has_new_schema(
    commits: &[Arc<Commit>],
    conn: &Connection,
    known: &Catalog,
) -> Result<bool, Error> {
    // A built index and a compaction count as changes of the schema too.
    Ok(commits.iter().any(|it| it.schema) && catalog(conn)? != *known)
}

fn sections<'c>(
    touched: &Touched,
    (conn, catalog): (&'c Connection, &Catalog),
    tables: &mut HashMap<TableId, KeyedTable<&'c Connection>>,
) -> Result<Vec<(TableId, Vec<u8>)>, Error> {
    let (mut sections, mut bytes) = (Vec::new(), 0);
    for table in touched.tables().filter_map(|id| catalog.table_by_id(id)) {
        let reader = tables.entry(table.id).or_insert_with(|| KeyedTable::new(conn, table));
        let effects = touched.section(reader)?;
        bytes += effects.len();
        sections.extend((!effects.is_empty()).then_some((table.id, effects)));
        if bytes > MAX_BATCH_BYTES {
            break;
        }
    }
    Ok(sections)
}
