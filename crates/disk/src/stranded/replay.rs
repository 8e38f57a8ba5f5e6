//! Writes stranded transactions again, each as one new transaction.

mod elsewhere;
pub(super) mod seen;

use std::collections::HashSet;
use std::io::{self, Write as _};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use meshrow_core::control::Span;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{self, EffectReader, EffectWriter};
use meshrow_core::txn::MAX_ROWS_BYTES;
use meshrow_history::undo::max_undo_bytes;
use meshrow_model::{ApiError, Code, SkippedTransaction, StrandedOutcome};
use meshrow_schema::{Catalog, Fit};
use meshrow_store::{Database, Local, Spool};
use parking_lot::Mutex;
use rusqlite::Row;

use self::elsewhere::Replayed;
use self::seen::Seen;
use super::bases::{self, Bases};
use super::basis::{Fitted, Fitter, Source};
use super::earlier::before_renames;
use super::rivals::Rivals;
use super::{LISTED, Stranded, columns, give_up, plain, stamp_of, stamps};
use crate::client::replies::{self, Key};
use crate::writer::queue::{Terms, Work};
use crate::{Error, Written};

/// How many transactions, and about how many bytes, may wait for the writer together.
const GROUP: (usize, usize) = (256, 4 << 20);
const DISCARDED: &str = "it is whole only with a transaction that was discarded on another node";
const JUST_DROPPED: &str = "a table or column that it changed was dropped during the replay";
const OUT_OF_TURN: &str = "it came to the writer before an earlier one";
const FOLLOWS: &str = "it changes a row of an earlier transaction that was skipped";

/// A stranded transaction on its way to the writer.
#[derive(Default)]
pub struct Replay {
    written: HlcTimestamp,
    /// If it stands for several transactions, those that other nodes need not replay.
    pub joined: Vec<Span>,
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
}

impl Replay {
    /// Applies it under `stamp`, or refuses it as a conflict. Both happen on the writer, so that no
    /// other write comes between the judgement and the change.
    pub fn run(
        mut self,
        db: &mut Database,
        stamp: HlcTimestamp,
    ) -> Result<meshrow_store::Result<Local>, Error> {
        if let Some((place, next)) = &self.turn
            && next.compare_exchange(*place, place + 1, SeqCst, SeqCst).is_err()
        {
            return Ok(Err(meshrow_store::Error::Client(ApiError::new(
                Code::Conflict,
                OUT_OF_TURN,
            ))));
        }
        let why = match self.objection(db)? {
            Some(why) => why,
            None => {
                let (rows, is_unchecked) = (self.rows, self.is_unchecked);
                match db.adopt_local(Local { rows, is_unchecked, ..Local::default() }, stamp) {
                    Err(meshrow_store::Error::Unappliable(why)) => {
                        format!("the fleet's table refuses it: {why}")
                    }
                    outcome => {
                        self.rivals.inspect(|it| it.lock().note_replay(stamp, self.written));
                        return Ok(outcome);
                    }
                }
            }
        };
        self.skipped.lock().extend(self.touched);
        Ok(Err(meshrow_store::Error::Client(ApiError::new(Code::Conflict, why))))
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
        }
        let of_rivals = match &self.rivals {
            Some(rivals) => {
                rivals.lock().objection(db, (self.written, &mut self.rows), &self.firsts)?
            }
            None => None,
        };
        let skipped = self.skipped.lock();
        let follows = self.touched.iter().any(|row| skipped.contains(row));
        Ok(of_rivals.or(follows.then_some(FOLLOWS)).map(String::from))
    }
}

impl Stranded<'_> {
    /// Writes each again, oldest first. An idempotency key keeps a crash from making any count
    /// twice. Without `force`, one that might undo what the fleet has done stays in the list.
    /// So does, even with it, one that does not fit the fleet's tables, and any that builds on that.
    pub fn replay(
        self,
        force: bool,
        renames: &[String],
        acknowledge: impl Fn() -> Result<(), ApiError>,
    ) -> Result<StrandedOutcome, ApiError> {
        let all = stamps(&self.conn, -1).map_err(plain)?;
        if all.is_empty() {
            return Ok(StrandedOutcome::default());
        }
        // What is left of a transaction that the log had lost is whole only with those that came later.
        let are_joined = self.count_whole().map_err(plain)? < all.len();
        let mut units = all.chunks(if are_joined { all.len() } else { 1 }).peekable();
        self.give_up_foreign()?;
        let span = self.span().map_err(plain)?;
        let (catalog, fleet_state) = self.shared.on_writer(|writer| {
            Ok((writer.replica.db.catalog().clone(), writer.replica.fleet_state.clone()))
        })?;
        let as_described = &before_renames(&catalog, renames)?;
        let fitter =
            Fitter { catalog: &catalog, as_described, fleet_state: &fleet_state, force, renames };
        let bases = bases::load(&self.conn).map_err(plain)?;
        let rivals = (!force).then(|| self.rivals(catalog.clone(), &fleet_state)).transpose()?;
        let rivals = rivals.map(|it| Arc::new(Mutex::new(it)));
        let (mut outcome, skipped) = (StrandedOutcome::default(), Arc::default());
        while units.peek().is_some() {
            if let Some(rivals) = &rivals {
                let (log, end, fleet_state) = self.shared.on_writer(|writer| {
                    let replica = &writer.replica;
                    Ok((
                        replica.log.reader().clone(),
                        replica.log.end(),
                        replica.fleet_state.clone(),
                    ))
                })?;
                rivals.lock().read(&log, end, &fleet_state)?;
            }
            let submit = |unit: &[HlcTimestamp], turn| {
                let (rivals, skipped) = (rivals.clone(), Arc::clone(&skipped));
                let joined = if are_joined { self.spans_of(unit, span.0)? } else { Vec::new() };
                let replay =
                    Replay { joined, rivals, skipped, turn, ..self.rows(unit, &fitter, &bases)? };
                let key = if are_joined {
                    Key::of_replays(all[0], span)
                } else {
                    Key::of_replay(unit[0])
                };
                Ok::<_, ApiError>((
                    replay.rows.len(),
                    replay.is_partial,
                    self.submit(replay, key?, None)?,
                ))
            };
            let (mut answers, mut bytes, next) = (Vec::new(), 0, Arc::default());
            while let Some(unit) = units.next_if(|_| answers.len() < GROUP.0 && bytes < GROUP.1) {
                let (len, is_partial, answer) =
                    submit(unit, Some((answers.len(), Arc::clone(&next))))?;
                bytes += len;
                answers.push((unit, is_partial, answer));
            }
            let mut done = Vec::new();
            for (unit, is_partial, answer) in answers {
                let answer = match answer() {
                    // So were all after it, which now go one at a time.
                    Err(error) if error.error == OUT_OF_TURN => submit(unit, None)?.2(),
                    answer => answer,
                };
                match answer {
                    Ok(replay) => {
                        done.extend(unit.iter().map(|it| (*it, Some(replay.token))));
                        outcome.partial += if is_partial { unit.len() as u64 } else { 0 };
                    }
                    Err(error) if error.code == Code::Conflict => {
                        note_skipped(&mut outcome, unit, &error)
                    }
                    Err(error) => return Err(error),
                }
            }
            if are_joined && let Some(&(_, Some(replay))) = done.first() {
                self.note_replayed_until(span.0, replay, &bases)?;
            }
            if units.peek().is_none() && outcome.skipped == 0 && !are_joined {
                let nothing = Replay { written: all[0], ..Replay::default() };
                self.submit(nothing, Key::of_replays(all[0], span)?, None)?()?;
            }
            if !done.is_empty() {
                acknowledge().map_err(|mut error| {
                    if units.peek().is_some() {
                        error.error += ". The replay stopped partway: run it again for the rest";
                    }
                    error
                })?;
            }
            self.forget_replayed(&done)?;
            outcome.transactions += done.len() as u64;
        }
        Ok(outcome)
    }

    /// Those that a replay has written, and left in the list because it was killed or unconfirmed.
    /// Each comes with the stamp of its replay, unless that is lost.
    pub(super) fn already_replayed(
        &self,
    ) -> Result<Vec<(HlcTimestamp, Option<HlcTimestamp>)>, ApiError> {
        let look_up = |keys: Vec<Key>| {
            self.shared.on_writer(move |writer| {
                let (db, fleet_state) = (&writer.replica.db, &writer.replica.fleet_state);
                let find = |key: &Key| {
                    let reply = key.earlier_reply(None, db, fleet_state)?.and_then(Result::ok);
                    Ok(key.has_taken_effect(db, fleet_state)?.then(|| reply.map(|it| it.token)))
                };
                keys.iter().map(find).collect::<Result<Vec<_>, Error>>()
            })
        };
        let all = self.stamps()?;
        let Some(&first) = all.first() else { return Ok(Vec::new()) };
        if self.count_whole().map_err(plain)? < all.len() {
            let joined = Key::of_replays(first, self.span().map_err(plain)?)?;
            if let Some(replay) = look_up(vec![joined])?[0] {
                return Ok(all.into_iter().map(|it| (it, replay)).collect());
            }
        }
        let mut replayed = Vec::new();
        for group in all.chunks(GROUP.0) {
            let keys = group.iter().map(|it| Key::of_replay(*it)).collect::<Result<_, _>>()?;
            replayed.extend(group.iter().zip(look_up(keys)?).filter_map(|it| Some((*it.0, it.1?))));
        }
        Ok(replayed)
    }

    /// A keyed write that the fleet lacks, of an origin that this file knows nothing of, was in an
    /// earlier file that has been deleted. No replay of this one brings it back.
    fn give_up_foreign(&self) -> Result<(), ApiError> {
        let sql = "SELECT origin FROM effects UNION SELECT origin FROM settled";
        let mut select = self.conn.prepare(sql).map_err(plain)?;
        let known = select.query_map([], |row| row.get(0)).and_then(Iterator::collect);
        let known: HashSet<i64> = known.map_err(plain)?;
        let lacked = self.shared.on_writer(|writer| {
            replies::lacked_by(&writer.replica.fleet_state, &writer.replica.db)
        })?;
        let foreign = lacked.into_iter().filter(|it| !known.contains(&columns(*it).1));
        Ok(foreign.map(|it| it.time).max().map_or(Ok(()), |time| give_up(&self.conn, time))?)
    }

    /// The key of a joined replay leaves out all up to `time`, so each of those gets its own. One that
    /// was read from a damaged file gets none, since a part of it may be missing.
    fn note_replayed_until(
        &self,
        time: Micros,
        replay: HlcTimestamp,
        bases: &Bases,
    ) -> Result<(), ApiError> {
        let sql = "SELECT DISTINCT time, origin, basis
                   FROM effects LEFT JOIN basis_of USING (time, origin) WHERE time <= ?";
        let mut select = self.conn.prepare(sql).map_err(plain)?;
        let read = |row: &Row| Ok((stamp_of(row)?, row.get::<_, Option<i64>>(2)?));
        let listed = select.query_map([time.cast_signed()], read).and_then(Iterator::collect);
        let mut listed: Vec<_> = listed.map_err(plain)?;
        listed.retain(|(_, id)| !id.and_then(|id| bases.get(&id)).is_some_and(|it| it.is_unproven));
        self.note_replayed(&Vec::from_iter(listed.iter().map(|it| (it.0, replay))))
    }

    /// Uses up the keys of their replays, so that their clients' retries succeed. No node gets such a
    /// note without the replay.
    fn note_replayed(&self, replayed: &[Replayed]) -> Result<(), ApiError> {
        for group in replayed.chunks(GROUP.0) {
            let note = |&(written, replay): &Replayed| {
                let nothing = Replay { written, ..Replay::default() };
                self.submit(nothing, Key::of_replay(written)?, Some(replay))
            };
            let answers = group.iter().map(note).collect::<Result<Vec<_>, _>>()?;
            let notes =
                answers.into_iter().zip(group).map(|(answer, it)| Ok((answer()?.token, it.1)));
            self.keep_notes(&notes.collect::<Result<Vec<_>, ApiError>>()?).map_err(plain)?;
        }
        Ok(())
    }

    /// Gives a call that waits for the outcome.
    fn submit(
        &self,
        replay: Replay,
        key: Key,
        after: Option<HlcTimestamp>,
    ) -> Result<impl FnOnce() -> Result<Written, ApiError> + use<>, ApiError> {
        let after = after.into_iter().map(Into::into).collect();
        let terms = Terms { key: Some(key), after, is_blind: true, ..Terms::default() };
        let answer = self.shared.submit(Work::Replay(replay), terms)?;
        let unknown = |_| ApiError::new(Code::UnknownOutcome, "the writer failed; replay again");
        Ok(move || answer.blocking_recv().map_err(unknown)?)
    }

    /// The times of the last transaction that was discarded, and of the last that was ever stranded.
    fn span(&self) -> rusqlite::Result<(Micros, Micros)> {
        let sql = "SELECT (SELECT coalesce(max(time), 0) FROM settled WHERE is_discarded),
                          coalesce(max(time), 0)
                   FROM (SELECT time FROM effects UNION ALL SELECT time FROM settled)";
        let (after, until): (i64, i64) = self.conn.query_row(sql, [], |row| row.try_into())?;
        Ok((after.cast_unsigned(), until.cast_unsigned()))
    }

    fn count_whole(&self) -> rusqlite::Result<usize> {
        let count: i64 = self.conn.query_row("SELECT count(*) FROM whole", [], |row| row.get(0))?;
        Ok(count as usize)
    }

    fn rivals(&self, catalog: Arc<Catalog>, fleet: &FleetState) -> Result<Rivals, ApiError> {
        let log = self.shared.on_writer(|writer| Ok(writer.replica.log.reader().clone()))?;
        let learn = |seen: &mut Seen| _ = seen.by_log(Some(&log), &self.shared.history, fleet);
        let seen = Seen::update(&self.conn, learn).map_err(plain)?;
        let mut rivals = Rivals::new(catalog, seen, self.replayed_by_tag()?);
        let sql = "SELECT time, origin, effect FROM effects ORDER BY time, origin, rowid";
        let mut select = self.conn.prepare(sql).map_err(plain)?;
        let read = |row: &Row| Ok((stamp_of(row)?, row.get::<_, Vec<u8>>(2)?));
        for row in select.query_map([], read).map_err(plain)? {
            let (written, effect) = row.map_err(plain)?;
            rivals.watch(written, &effect)?;
        }
        Ok(rivals)
    }

    /// The unit's effects for today's schema, and the first reason why one does not fit it.
    fn rows(
        &self,
        unit: &[HlcTimestamp],
        fitter: &Fitter,
        bases: &Bases,
    ) -> Result<Replay, ApiError> {
        let replay = self.spool(unit, fitter, bases)?;
        if replay.rows.len() > MAX_ROWS_BYTES.max(max_undo_bytes(fitter.fleet_state)) {
            let error = "the stranded transactions are whole only together, and are too large for \
                         one transaction: read them from stranded.db";
            return Err(ApiError::new(Code::TooLarge, error));
        }
        Ok(replay)
    }

    fn spool(
        &self,
        unit: &[HlcTimestamp],
        fitter: &Fitter,
        bases: &Bases,
    ) -> Result<Replay, Error> {
        let sql = "SELECT effect, sql, basis FROM effects LEFT JOIN basis_of USING (time, origin)
                   WHERE time = ? AND origin = ? ORDER BY rowid";
        let mut select = self.conn.prepare_cached(sql).map_err(plain)?;
        let mut spool = Spool::new(self.shared.scratch());
        let (mut writer, mut buffer) = (EffectWriter::default(), Vec::new());
        let mut replay = Replay { written: unit[0], ..Replay::default() };
        for &stamp in unit {
            if replay.firsts.iter().all(|it| it.origin != stamp.origin) {
                replay.firsts.push(stamp);
            }
            if fitter.fleet_state.is_discarded(stamp) && !fitter.force {
                replay.misfit.get_or_insert(DISCARDED.into());
            }
            for row in select.query_map(columns(stamp), |row| row.try_into()).map_err(plain)? {
                let (bytes, sql, basis): (Vec<u8>, String, Option<i64>) = row.map_err(plain)?;
                let described = Source::Described { sql: &sql, is_of_this_fleet: basis.is_none() };
                let source = basis.and_then(|id| bases.get(&id)).map_or(described, Source::Known);
                for effect in rows::decode(&bytes).map_err(io::Error::other)? {
                    replay.touched.push(fitter.row_of(&source, &effect));
                    match fitter.fit(&source, &effect) {
                        Ok(Fitted { effect, is_partial, is_checked }) => {
                            replay.is_partial |= is_partial;
                            replay.is_unchecked |= !is_checked;
                            effect.into_iter().for_each(|it| writer.write(it, &mut buffer));
                        }
                        Err(why) => _ = replay.misfit.get_or_insert(why),
                    }
                }
                spool.write_all(&buffer)?;
                buffer.clear();
            }
        }
        Ok(Replay { rows: spool.finish()?, ..replay })
    }
}

fn note_skipped(outcome: &mut StrandedOutcome, unit: &[HlcTimestamp], why: &ApiError) {
    outcome.skipped += unit.len() as u64;
    let room = LISTED as usize - outcome.reasons.len();
    let skipped = |stamp: &HlcTimestamp| SkippedTransaction {
        token: stamp.to_string(),
        reason: why.error.clone(),
    };
    outcome.reasons.extend(unit.iter().take(room).map(skipped));
}
