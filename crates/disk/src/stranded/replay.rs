//! Writes stranded transactions again, each as one new transaction.

mod leases;
mod mending;
pub(super) mod record;
pub(crate) mod released;
pub(super) mod remains;
pub(super) mod seen;

use std::collections::HashSet;
use std::io::{self, Write as _};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use meshrow_core::control::Span;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{self, Effect, EffectReader, EffectWriter};
use meshrow_history::undo::MAX_UNDO_BYTES;
use meshrow_model::{ApiError, Code, SkippedTransaction, StrandedOutcome};
use meshrow_schema::{Catalog, Fit};
use meshrow_store::{Database, Local, Spool};
use parking_lot::Mutex;
use rusqlite::Row;

use self::leases::{Bearing, MAY_BE_A_SWEEP, Swept};
use self::mending::Mending;
use self::remains::{Left, Refusals};
use self::seen::Seen;
use super::bases::{self, Bases};
use super::basis::{Fitted, Fitter, Source};
use super::earlier::before_renames;
use super::retries::{MAY_BE_RETRIED, may_be_retried};
use super::rivals::{Rivals, for_each_row, row_in};
use super::{Fate, LISTED, Stranded, columns, plain, stamp_of, stamps};
use crate::writer::command::{Glance, Look};
use crate::writer::queue::{Terms, Work};
use crate::{Error, Written};

/// How many transactions, and about how many bytes, may wait for the writer together.
const GROUP: (usize, usize) = (256, 4 << 20);
const DISCARDED: &str = "it is whole only with a transaction that was discarded on another node";
const JUST_DROPPED: &str = "a table or column that it changed was dropped during the replay";
const OUT_OF_TURN: &str = "it came to the writer before an earlier one";
const REPLAYED: &str = "it has been replayed";
const PART_SETTLED: &str = "it replays writes of which some have since been replayed or discarded";
const REFUSED: &str = "the fleet's table refuses it";
const FOLLOWS: &str = "it changes a row of an earlier transaction that was skipped";

/// A stranded transaction on its way to the writer.
#[derive(Default)]
pub struct Replay {
    written: HlcTimestamp,
    /// All that it stands for.
    pub spans: Vec<Span>,
    /// Those that its transactions stood for, since they were replays themselves.
    carried: Vec<Span>,
    /// It stands for several transactions.
    is_joined: bool,
    rows: Bytes,
    /// Why it does not fit today's schema, if so.
    misfit: Option<String>,
    /// It may have been written under other constraints than today's.
    is_unchecked: bool,
    /// Force has left out some of it.
    is_partial: bool,
    /// The first of its transactions from each origin.
    firsts: Vec<HlcTimestamp>,
    /// Its rows, by [`Fitter::row_of`].
    touched: Vec<u64>,
    /// Those of the transactions that were skipped before it. Not even force takes it past them,
    /// since they would undo it when their turn came.
    skipped: Arc<Mutex<HashSet<u64>>>,
    /// Its place in its group, and the place whose turn it is. The writer may hold some back and not others.
    turn: Option<(usize, Arc<AtomicUsize>)>,
    /// `None` if it is forced.
    rivals: Option<Arc<Mutex<Rivals>>>,
    /// Only if it is forced, and a damaged copy of some of the list has been replayed.
    mending: Option<Arc<Mutex<Mending>>>,
    /// The rows to leave out. A joined list adds each that a table refuses.
    refusals: Arc<Mutex<Refusals>>,
    /// The effects that it lacks, since a table has refused their rows.
    left: Vec<Left>,
}

impl Replay {
    /// Applies it under `stamp`, or refuses it as a conflict. Both happen on the writer, so that no
    /// other write comes between the judgement and the change.
    pub fn run(
        mut self,
        db: &mut Database,
        stamp: HlcTimestamp,
        fleet: &FleetState,
    ) -> Result<meshrow_store::Result<Local>, Error> {
        if let Some((place, next)) = &self.turn
            && next.compare_exchange(*place, place + 1, SeqCst, SeqCst).is_err()
        {
            return Ok(Err(meshrow_store::Error::Client(ApiError::new(
                Code::Conflict,
                OUT_OF_TURN,
            ))));
        }
        if !self.is_joined
            && (fleet.is_replayed(self.written) || record::are_replayed(&self.carried, fleet))
        {
            return Ok(Err(meshrow_store::Error::Client(ApiError::new(Code::Conflict, REPLAYED))));
        }
        if self.carried.iter().any(|it| fleet.is_any_replayed(*it) || fleet.is_discarded(it.end()))
        {
            self.misfit = Some(PART_SETTLED.into());
        }
        let why = match self.objection(db)? {
            Some(why) => why,
            None => {
                let (rows, is_unchecked) = (self.rows.clone(), self.is_unchecked);
                match db.adopt_local(Local { rows, is_unchecked, ..Local::default() }, stamp) {
                    Err(meshrow_store::Error::Unappliable(why)) => {
                        if self.is_joined {
                            self.note_refusal(db, &why)?;
                        }
                        format!("{REFUSED}: {why}")
                    }
                    outcome => {
                        self.rivals.inspect(|it| it.lock().note_replay(stamp, self.written));
                        self.mending.inspect(|it| it.lock().note_replay(stamp));
                        return Ok(outcome);
                    }
                }
            }
        };
        self.skipped.lock().extend(self.touched);
        Ok(Err(meshrow_store::Error::Client(ApiError::new(Code::Conflict, why))))
    }

    fn note_refusal(&self, db: &mut Database, why: &str) -> Result<(), Error> {
        let (refused, mut at) = (db.take_refused_effect(), 0);
        for_each_row(db.catalog(), &self.rows, |row, _| {
            if refused == Some(at) {
                self.refusals.lock().insert(row, format!("{REFUSED}: {why}"));
            }
            at += 1;
            Ok(())
        })
    }

    fn objection(&mut self, db: &mut Database) -> Result<Option<String>, Error> {
        if self.misfit.is_some() {
            return Ok(self.misfit.clone());
        }
        // The schema may have changed since it was fitted.
        let mut effects = EffectReader::new(&self.rows);
        while let Some(effect) = effects.read().map_err(io::Error::other)? {
            if !matches!(db.catalog().fit(effect.table, effect.columns()), Fit::Whole(_)) {
                return Ok(Some(JUST_DROPPED.into()));
            }
            if let Some(it) =
                db.catalog().table_by_id(effect.table).filter(|it| it.is_linearizable())
            {
                return Ok(Some(meshrow_store::only_the_leader_writes(&it.name).error));
            }
        }
        let of_rivals = match (&self.rivals, &self.mending) {
            (Some(rivals), _) => {
                rivals.lock().objection(db, (self.written, &mut self.rows), &self.firsts)?
            }
            (None, Some(mending)) => mending.lock().trim(db, (self.written, &mut self.rows))?,
            (None, None) => None,
        };
        let skipped = self.skipped.lock();
        let follows = self.touched.iter().any(|row| skipped.contains(row));
        Ok(of_rivals.or(follows.then_some(FOLLOWS)).map(String::from))
    }
}

impl Stranded<'_> {
    /// Writes each again, oldest first. The fleet state keeps a crash from making any count
    /// twice. Without `force`, one that might undo what the fleet has done stays in the list.
    /// So does, even with it, one that does not fit the fleet's tables, and any that builds on that.
    /// Of what was read from a damaged file, only the rows that a table refuses stay, and those that
    /// another copy has given other values.
    pub fn replay(
        self,
        force: bool,
        renames: &[String],
        acknowledge: impl Fn() -> Result<(), ApiError>,
    ) -> Result<StrandedOutcome, ApiError> {
        let earlier = self.already_replayed()?;
        if !earlier.is_empty() {
            acknowledge()?;
            self.forget(&earlier, Fate::Replayed).map_err(plain)?;
        }
        let all = stamps(&self.conn, -1).map_err(plain)?;
        if all.is_empty() {
            return Ok(StrandedOutcome::default());
        }
        // What is left of a transaction that the log had lost is whole only with those that came later.
        let are_joined = self.count_whole().map_err(plain)? < all.len();
        let mut units = all.chunks(if are_joined { all.len() } else { 1 }).peekable();
        let given_up = record::given_up(&self.conn).map_err(plain)?;
        let Glance { catalog, fleet_state, .. } = self.shared.ask(Look)?;
        let as_described = &before_renames(&catalog, renames)?;
        let fitter =
            Fitter { catalog: &catalog, as_described, fleet_state: &fleet_state, force, renames };
        let bases = bases::load(&self.conn).map_err(plain)?;
        let swept = self.swept(&all, &fitter, &bases)?;
        let rivals = (!force).then(|| self.rivals(catalog.clone(), &fleet_state)).transpose()?;
        let rivals = rivals.map(|it| Arc::new(Mutex::new(it)));
        let mending = self.mending(&all, (&fitter, &catalog), &bases)?;
        let mending = mending.map(|it| Arc::new(Mutex::new(it)));
        let (mut outcome, skipped) = (StrandedOutcome::default(), Arc::default());
        let refusals = Arc::<Mutex<Refusals>>::default();
        while units.peek().is_some() {
            if rivals.is_some() || mending.is_some() {
                let Glance { log, end, fleet_state, .. } = self.shared.ask(Look)?;
                rivals.iter().try_for_each(|it| it.lock().read(&log, end, &fleet_state))?;
                if let Some(mut mending) = mending.as_ref().map(|it| it.lock()) {
                    mending.read(&log, end, &fleet_state)?;
                    refusals.lock().extend(mending.disputes());
                }
            }
            let submit = |unit: &[HlcTimestamp], turn| {
                let mut replay = Replay {
                    is_joined: are_joined,
                    rivals: rivals.clone(),
                    mending: mending.clone(),
                    refusals: Arc::clone(&refusals),
                    turn,
                    ..Replay::default()
                };
                // A joined list is the only unit, and may be tried again.
                if !are_joined {
                    replay.skipped = Arc::clone(&skipped);
                }
                let mut replay = self.with_rows(replay, unit, &fitter, &bases, &swept)?;
                let left = std::mem::take(&mut replay.left);
                if are_joined {
                    remains::note(&self.conn, &left).map_err(plain)?;
                }
                (replay.spans, replay.carried) =
                    self.names_of(unit, are_joined, given_up).map_err(plain)?;
                let (len, is_partial) = (replay.rows.len(), replay.is_partial);
                Ok::<_, ApiError>((len, (is_partial, left), self.submit(replay)?))
            };
            let (mut answers, mut bytes, next) = (Vec::new(), 0, Arc::default());
            while let Some(unit) = units.next_if(|_| answers.len() < GROUP.0 && bytes < GROUP.1) {
                let (len, lacks, answer) = submit(unit, Some((answers.len(), Arc::clone(&next))))?;
                bytes += len;
                answers.push((unit, lacks, answer));
            }
            let (mut done, mut remains) = (Vec::new(), Vec::new());
            for (unit, (is_partial, mut left), answer) in answers {
                let mut answer = match answer() {
                    // So were all after it, which now go one at a time.
                    Err(error) if error.error == OUT_OF_TURN => submit(unit, None)?.2(),
                    answer => answer,
                };
                let mut known = 0;
                while are_joined && answer.is_err() && refusals.lock().len() > known {
                    known = refusals.lock().len();
                    let (_, lacks, again) = submit(unit, None)?;
                    (left, answer) = (lacks.1, again());
                }
                match answer {
                    Ok(_) => {
                        done.extend(unit);
                        left.dedup_by_key(|it| it.written);
                        outcome.transactions += (unit.len() - left.len()) as u64;
                        remains.append(&mut left);
                        outcome.partial += if is_partial { unit.len() as u64 } else { 0 };
                    }
                    Err(error) if error.error == REPLAYED => done.extend(unit),
                    Err(error) if error.code == Code::Conflict => {
                        note_skipped(&mut outcome, unit, &error.error)
                    }
                    Err(error) => return Err(error),
                }
            }
            if units.peek().is_none() && outcome.skipped == 0 {
                if !are_joined {
                    self.note(record::spans_of_all(&self.conn, &all).map_err(plain)?)?;
                }
                record::forget_unlogged(&self.conn).map_err(plain)?;
            }
            for Left { written, reason, .. } in remains {
                let why = format!(
                    "{reason}. Only such rows are still listed, and the rest has been replayed"
                );
                note_skipped(&mut outcome, &[written], &why);
            }
            if !done.is_empty() {
                acknowledge().map_err(|mut error| {
                    if units.peek().is_some() {
                        error.error += ". The replay stopped partway: run it again for the rest";
                    }
                    error
                })?;
            }
            self.forget(&done, Fate::Replayed).map_err(plain)?;
        }
        Ok(outcome)
    }

    /// What a unit's replay names, and what the unit has carried. What it leaves out must be noted first.
    fn names_of(
        &self,
        unit: &[HlcTimestamp],
        is_joined: bool,
        given_up: u64,
    ) -> rusqlite::Result<(Vec<Span>, Vec<Span>)> {
        let (own, carried) = match is_joined {
            true => {
                let all = record::spans_of_all(&self.conn, unit)?;
                let mark = record::mark_of(&self.conn, unit)?;
                let damaged = record::spans_of_damaged(&self.conn, unit, mark)?;
                ([vec![mark], all, damaged].concat(), record::all_carried(&self.conn)?)
            }
            false => {
                let carried = record::carried_by(&self.conn, unit[0])?;
                (
                    [vec![record::span_of(&self.conn, unit[0], given_up)?], carried.clone()]
                        .concat(),
                    carried,
                )
            }
        };
        Ok((own, carried))
    }

    /// The listed transactions that any node has replayed.
    pub(super) fn already_replayed(&self) -> Result<Vec<HlcTimestamp>, Error> {
        let (all, fleet) = (self.stamps()?, self.shared.committed.lock().fleet_state.clone());
        if record::is_list_replayed(&self.conn, &all, &fleet).map_err(plain)? {
            return Ok(all);
        }
        let mut replayed = Vec::new();
        for write in all {
            replayed.extend(
                record::is_replayed(&self.conn, write, &fleet).map_err(plain)?.then_some(write),
            );
        }
        Ok(replayed)
    }

    /// The listed transactions, and a write of each span that those have carried.
    pub fn stakes(&self) -> Result<Vec<HlcTimestamp>, Error> {
        let carried = record::all_carried(&self.conn).map_err(plain)?;
        Ok(self.stamps()?.into_iter().chain(carried.iter().map(Span::end)).collect())
    }

    /// Tells the fleet of the replays that an earlier release made, which include those that members have
    /// `told` of.
    pub fn record_released(&self, told: &[released::Replayed]) -> Result<(), ApiError> {
        let given_up = record::given_up(&self.conn).map_err(plain)?;
        for some in self.replayed_by_release(told)?.chunks(GROUP.0) {
            if !self.shared.committed.lock().fleet_state.has_format_6() {
                let error = "some of these writes have been replayed: first upgrade every member";
                return Err(ApiError::new(Code::Conflict, error));
            }
            let spans = some.iter().map(|it| record::span_of(&self.conn, *it, given_up));
            self.note(spans.collect::<Result<_, _>>().map_err(plain)?)?;
        }
        Ok(())
    }

    /// Names writes whose rows need no replay.
    fn note(&self, spans: Vec<Span>) -> Result<(), ApiError> {
        self.submit(Replay { spans, ..Replay::default() })?().map(drop)
    }

    /// Gives a call that waits for the outcome.
    fn submit(
        &self,
        replay: Replay,
    ) -> Result<impl FnOnce() -> Result<Written, ApiError> + use<>, ApiError> {
        let terms = Terms { is_blind: true, ..Terms::default() };
        let answer = self.shared.submit(Work::Replay(replay), terms)?;
        let unknown = |_| ApiError::new(Code::UnknownOutcome, "the writer failed; replay again");
        Ok(move || answer.blocking_recv().map_err(unknown)?)
    }

    fn count_whole(&self) -> rusqlite::Result<usize> {
        let count: i64 = self.conn.query_row("SELECT count(*) FROM whole", [], |row| row.get(0))?;
        Ok(count as usize)
    }

    fn rivals(&self, catalog: Arc<Catalog>, fleet: &FleetState) -> Result<Rivals, ApiError> {
        let log = self.shared.ask(Look)?.log;
        let learn = |seen: &mut Seen| _ = seen.by_log(Some(&log), &self.shared.history, fleet);
        let seen = Seen::update(&self.conn, learn).map_err(plain)?;
        let mut rivals = Rivals::new(catalog, seen, &self.replayed().map_err(plain)?);
        let sql = "SELECT time, origin, effect FROM effects ORDER BY time, origin, rowid";
        let mut select = self.conn.prepare(sql).map_err(plain)?;
        let read = |row: &Row| Ok((stamp_of(row)?, row.get::<_, Vec<u8>>(2)?));
        for row in select.query_map([], read).map_err(plain)? {
            let (written, effect) = row.map_err(plain)?;
            rivals.watch(written, &effect)?;
        }
        Ok(rivals)
    }

    /// What a forced replay must watch, if a damaged copy of any of these writes has been replayed.
    fn mending(
        &self,
        all: &[HlcTimestamp],
        (fitter, catalog): (&Fitter, &Arc<Catalog>),
        bases: &Bases,
    ) -> Result<Option<Mending>, Error> {
        let is_second = |it: &&HlcTimestamp| {
            fitter.force && fitter.fleet_state.is_replayed(record::as_damaged(**it))
        };
        let mut seconds = all.iter().filter(is_second).peekable();
        if seconds.peek().is_none() {
            return Ok(None);
        }
        let own = self.replayed().map_err(plain)?.into_iter().chain(all.iter().copied());
        let mut mending = Mending::new(catalog.clone(), own.collect());
        for &stamp in seconds {
            let is_sound = record::is_sound(&self.conn, stamp).map_err(plain)?;
            self.each_effect(stamp, bases, |_, source, effect| {
                let fitted = fitter.fit(source, &effect).ok().and_then(|it| it.effect);
                fitted.inspect(|it| mending.watch((stamp, is_sound), it));
                Ok(())
            })?;
        }
        Ok(Some(mending))
    }

    /// The transactions that have left the list as replayed.
    pub(super) fn replayed(&self) -> rusqlite::Result<Vec<HlcTimestamp>> {
        let sql = "SELECT time, origin FROM settled WHERE NOT is_discarded";
        self.conn.prepare(sql)?.query_map([], stamp_of)?.collect()
    }

    /// Adds the unit's effects for today's schema, and the first reason why one does not fit it.
    fn with_rows(
        &self,
        replay: Replay,
        unit: &[HlcTimestamp],
        fitter: &Fitter,
        bases: &Bases,
        swept: &Swept,
    ) -> Result<Replay, ApiError> {
        let replay = self.spool(replay, unit, fitter, bases, swept)?;
        if replay.rows.len() > MAX_UNDO_BYTES {
            let error = "the stranded transactions are whole only together, and are too large for \
                         one transaction: read them from stranded.db";
            return Err(ApiError::new(Code::TooLarge, error));
        }
        Ok(replay)
    }

    fn each_effect(
        &self,
        stamp: HlcTimestamp,
        bases: &Bases,
        mut take: impl FnMut(i64, &Source, Effect) -> io::Result<()>,
    ) -> Result<(), Error> {
        let sql = "SELECT effects.rowid, effect, sql, basis
                   FROM effects LEFT JOIN basis_of USING (time, origin)
                   WHERE time = ? AND origin = ? ORDER BY 1";
        let mut select = self.conn.prepare_cached(sql).map_err(plain)?;
        for row in select.query_map(columns(stamp), |row| row.try_into()).map_err(plain)? {
            let (rowid, bytes, sql, basis): (i64, Vec<u8>, String, Option<i64>) =
                row.map_err(plain)?;
            let described = Source::Described { sql: &sql, is_of_this_fleet: basis.is_none() };
            let source = basis.and_then(|id| bases.get(&id)).map_or(described, Source::Known);
            for effect in rows::decode(&bytes).map_err(io::Error::other)? {
                take(rowid, &source, effect)?;
            }
        }
        Ok(())
    }

    fn swept(&self, all: &[HlcTimestamp], fitter: &Fitter, bases: &Bases) -> Result<Swept, Error> {
        let mut swept = Swept::default();
        for &stamp in if fitter.catalog.has_leases() { all } else { &[] } {
            self.each_effect(stamp, bases, |_, source, effect| {
                let fitted = fitter.fit(source, &effect).ok().and_then(|it| it.effect);
                fitted.inspect(|it| swept.note(fitter, it));
                Ok(())
            })?;
        }
        Ok(swept)
    }

    fn spool(
        &self,
        mut replay: Replay,
        unit: &[HlcTimestamp],
        fitter: &Fitter,
        bases: &Bases,
        swept: &Swept,
    ) -> Result<Replay, Error> {
        let mut spool = Spool::new(self.shared.scratch());
        let (mut writer, mut buffer) = (EffectWriter::default(), Vec::new());
        let refusals = Arc::clone(&replay.refusals);
        replay.written = unit[0];
        for &stamp in unit {
            if replay.firsts.iter().all(|it| it.origin != stamp.origin) {
                replay.firsts.push(stamp);
            }
            if fitter.fleet_state.is_discarded(stamp) && !fitter.force {
                replay.misfit.get_or_insert(DISCARDED.into());
            }
            if !fitter.force
                && may_be_retried(&self.conn, stamp, fitter.fleet_state).map_err(plain)?
            {
                replay.misfit.get_or_insert(MAY_BE_RETRIED.into());
            }
            let (mut deletes_leased, mut is_a_clients) = (false, false);
            self.each_effect(stamp, bases, |rowid, source, effect| {
                replay.touched.push(fitter.row_of(source, &effect));
                match fitter.fit(source, &effect) {
                    Ok(Fitted { effect, is_partial, is_checked }) => {
                        replay.is_partial |= is_partial;
                        replay.is_unchecked |= !is_checked;
                        let Some(effect) = effect else { return Ok(()) };
                        match swept.bearing(fitter, &effect) {
                            Bearing::None => is_a_clients = true,
                            Bearing::Deletes => deletes_leased = true,
                            Bearing::LeftOut => return Ok(()),
                        }
                        let row = row_in(fitter.catalog, &effect);
                        match (row.and_then(|it| refusals.lock().get(&it).cloned()), source) {
                            (None, _) => writer.write(effect, &mut buffer),
                            (Some(reason), Source::Known(basis))
                                if basis.is_unproven && replay.is_joined =>
                            {
                                replay.left.push(Left { written: stamp, rowid, reason });
                            }
                            // A sound transaction stays whole.
                            (Some(why), _) => _ = replay.misfit.get_or_insert(why),
                        }
                    }
                    Err(why) => _ = replay.misfit.get_or_insert(why),
                }
                spool.write_all(&buffer).map(|()| buffer.clear())
            })?;
            if deletes_leased && !is_a_clients && !fitter.force {
                replay.misfit.get_or_insert(MAY_BE_A_SWEEP.into());
            }
        }
        replay.rows = spool.finish()?;
        if let Some(left) = replay.left.first().filter(|_| replay.rows.is_empty()) {
            replay.misfit.get_or_insert(left.reason.clone());
        }
        Ok(replay)
    }
}

fn note_skipped(outcome: &mut StrandedOutcome, unit: &[HlcTimestamp], why: &str) {
    outcome.skipped += unit.len() as u64;
    let room = LISTED as usize - outcome.reasons.len();
    let skipped =
        |stamp: &HlcTimestamp| SkippedTransaction { token: stamp.to_string(), reason: why.into() };
    outcome.reasons.extend(unit.iter().take(room).map(skipped));
}
