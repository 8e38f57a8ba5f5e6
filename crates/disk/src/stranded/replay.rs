//! Writes stranded transactions again, each as one new transaction.

use std::collections::HashMap;
use std::io::{self, Write as _};
use std::sync::Arc;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, SkippedTransaction, StrandedOutcome};
use meshrow_core::ids::{Micros, Stamp};
use meshrow_core::rows::{self, EffectWriter};
use meshrow_core::txn::MAX_ROWS_BYTES;
use meshrow_schema::Catalog;
use meshrow_store::{Database, Local, Spool};
use parking_lot::Mutex;

use super::basis::{Basis, Fitter, Source};
use super::rivals::Rivals;
use super::{Fate, LISTED, Stranded, columns, is_sound, path, plain, stamps};
use crate::queue::{Terms, Work};
use crate::replies::Key;
use crate::{Error, Written};

/// How many transactions, and about how many bytes, may wait for the writer together.
const GROUP: (usize, usize) = (256, 4 << 20);

type Bases = HashMap<i64, Basis>;

/// A stranded transaction on its way to the writer.
pub struct Replay {
    written: Stamp,
    rows: Bytes,
    /// Why it does not fit today's schema, if so.
    misfit: Option<String>,
    /// `None` if it is forced.
    rivals: Option<Arc<Mutex<Rivals>>>,
}

impl Replay {
    /// Applies it under `stamp`, or refuses it as a conflict. Both happen on the writer, so that no
    /// other write comes between the judgement and the change.
    pub fn run(
        self,
        db: &mut Database,
        stamp: Stamp,
    ) -> Result<meshrow_store::Result<Local>, Error> {
        let objection = match (self.misfit, self.rivals) {
            (misfit, None) => misfit,
            (Some(why), Some(rivals)) => {
                rivals.lock().skip(db.catalog(), &self.rows)?;
                Some(why)
            }
            (None, Some(rivals)) => {
                rivals.lock().objection(db, (self.written, &self.rows), stamp)?.map(String::from)
            }
        };
        if let Some(why) = objection {
            return Ok(Err(meshrow_store::Error::Client(ApiError::new(Code::Conflict, why))));
        }
        Ok(db.adopt_local(Local { rows: self.rows, ..Local::default() }, stamp))
    }
}

impl Stranded<'_> {
    /// Writes each again, oldest first. An idempotency key keeps a crash from making any count
    /// twice. Without `force`, one that might undo what the fleet has done stays in the list.
    /// So does, even with it, one whose table or columns the fleet lacks.
    pub fn replay(self, force: bool) -> Result<StrandedOutcome, ApiError> {
        if !is_sound(&path(self.shared))? {
            let error = "stranded.db is damaged, so nothing was replayed: read what you can from its \
                         column `sql`, and then delete it";
            return Err(ApiError::new(Code::Internal, error));
        }
        let all = stamps(&self.conn, -1).map_err(plain)?;
        // What is left of a transaction that the log had lost is whole only with those that came later.
        let are_joined = self.count_whole().map_err(plain)? < all.len();
        let mut units = all.chunks(if are_joined { all.len() } else { 1 }).peekable();
        let span = self.span().map_err(plain)?;
        let (catalog, ledger) = self.shared.on_writer(|writer| {
            Ok((writer.replica.db.catalog().clone(), writer.replica.ledger.clone()))
        })?;
        let (fitter, bases) = (Fitter { catalog: &catalog, ledger: &ledger, force }, self.bases()?);
        let rivals = (!force).then(|| self.rivals(catalog.clone())).transpose()?;
        let rivals = rivals.map(|it| Arc::new(Mutex::new(it)));
        let mut outcome = StrandedOutcome::default();
        while units.peek().is_some() {
            if let Some(rivals) = &rivals {
                let (log, end, ledger) = self.shared.on_writer(|writer| {
                    let replica = &writer.replica;
                    Ok((replica.log.reader().clone(), replica.log.end(), replica.ledger.clone()))
                })?;
                rivals.lock().read(&log, end, &ledger)?;
            }
            let (mut answers, mut bytes) = (Vec::new(), 0);
            while let Some(unit) = units.next_if(|_| answers.len() < GROUP.0 && bytes < GROUP.1) {
                let (rows, misfit) = self.rows(unit, &fitter, &bases)?;
                let replay = Replay { written: unit[0], rows, misfit, rivals: rivals.clone() };
                bytes += replay.rows.len();
                let key = if are_joined {
                    Key::of_replays(all[0], span)
                } else {
                    Key::of_replay(unit[0])
                };
                answers.push((unit, self.submit(replay, key?)?));
            }
            let mut done = Vec::new();
            for (unit, answer) in answers {
                match answer() {
                    Ok(_) => done.extend(unit),
                    Err(error) if error.code == Code::Conflict => {
                        note_skipped(&mut outcome, unit, &error)
                    }
                    Err(error) => return Err(error),
                }
            }
            if units.peek().is_none() && outcome.skipped == 0 && !are_joined {
                let nothing =
                    Replay { written: all[0], rows: Bytes::new(), misfit: None, rivals: None };
                self.submit(nothing, Key::of_replays(all[0], span)?)?()?;
            }
            self.forget(&done, Fate::Replayed).map_err(plain)?;
            outcome.transactions += done.len() as u64;
        }
        Ok(outcome)
    }

    /// Gives a call that waits for the outcome.
    fn submit(
        &self,
        replay: Replay,
        key: Key,
    ) -> Result<impl FnOnce() -> Result<Written, ApiError> + use<>, ApiError> {
        let terms = Terms { key: Some(key), is_blind: true, after: Vec::new() };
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

    /// Those that can be read.
    fn bases(&self) -> Result<Bases, Error> {
        let mut select = self.conn.prepare("SELECT id, basis FROM bases").map_err(plain)?;
        let mut bases = Bases::new();
        for row in select.query_map([], |row| row.try_into()).map_err(plain)? {
            let (id, json): (i64, String) = row.map_err(plain)?;
            bases.extend(serde_json::from_str(&json).ok().map(|basis| (id, basis)));
        }
        Ok(bases)
    }

    fn rivals(&self, catalog: Arc<Catalog>) -> Result<Rivals, ApiError> {
        let mut rivals = Rivals::new(catalog);
        let mut select = self.conn.prepare("SELECT effect FROM effects").map_err(plain)?;
        for effect in select.query_map([], |row| row.get::<_, Vec<u8>>(0)).map_err(plain)? {
            rivals.watch(&effect.map_err(plain)?)?;
        }
        Ok(rivals)
    }

    /// The unit's effects for today's schema, and the first reason why one does not fit it.
    fn rows(
        &self,
        unit: &[Stamp],
        fitter: &Fitter,
        bases: &Bases,
    ) -> Result<(Bytes, Option<String>), ApiError> {
        let (rows, misfit) = self.spool(unit, fitter, bases)?;
        if rows.len() > MAX_ROWS_BYTES {
            let error = "the stranded transactions are whole only together, and are too large for \
                         one transaction: read them from stranded.db";
            return Err(ApiError::new(Code::TooLarge, error));
        }
        Ok((rows, misfit))
    }

    fn spool(
        &self,
        unit: &[Stamp],
        fitter: &Fitter,
        bases: &Bases,
    ) -> Result<(Bytes, Option<String>), Error> {
        let sql =
            "SELECT effect, sql, basis FROM effects WHERE time = ? AND origin = ? ORDER BY rowid";
        let mut select = self.conn.prepare_cached(sql).map_err(plain)?;
        let mut spool = Spool::new(self.shared.scratch());
        let (mut writer, mut buffer, mut misfit) = (EffectWriter::default(), Vec::new(), None);
        for &stamp in unit {
            for row in select.query_map(columns(stamp), |row| row.try_into()).map_err(plain)? {
                let (bytes, sql, basis): (Vec<u8>, String, Option<i64>) = row.map_err(plain)?;
                let described = Source::Described { sql: &sql, is_of_this_fleet: basis.is_none() };
                let source = basis.and_then(|id| bases.get(&id)).map_or(described, Source::Known);
                for effect in rows::decode(&bytes).map_err(io::Error::other)? {
                    match fitter.fit(&source, &effect) {
                        Ok(Some(effect)) => writer.write(effect, &mut buffer),
                        Ok(None) => {}
                        Err(why) => _ = misfit.get_or_insert(why),
                    }
                }
                spool.write_all(&buffer)?;
                buffer.clear();
            }
        }
        Ok((spool.finish()?, misfit))
    }
}

fn note_skipped(outcome: &mut StrandedOutcome, unit: &[Stamp], why: &ApiError) {
    outcome.skipped += unit.len() as u64;
    let room = LISTED as usize - outcome.reasons.len();
    let skipped =
        |stamp: &Stamp| SkippedTransaction { token: stamp.to_string(), reason: why.error.clone() };
    outcome.reasons.extend(unit.iter().take(room).map(skipped));
}
