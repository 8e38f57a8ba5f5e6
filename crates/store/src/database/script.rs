//! Running a [`Script`] on the writer.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use meshrow_api::{ApiError, Code, StatementResult};
use meshrow_core::ids::Stamp;
use meshrow_core::rows::{Effect, EffectReader, Value};
use meshrow_schema::Change;

use super::{Database, Local, run_statement};
use crate::script::{Witness, conflict};
use crate::{Collected, Ending, Error, Limits, Line, Result, Script};

/// A rehearsal that changes more rows than this does not list them.
const MAX_LISTED_ROWS: u64 = 100_000;

impl Database {
    /// Like [`run_local`](Self::run_local). A rehearsal leaves no trace, and gives no effects.
    pub fn run_script(&mut self, script: &Script, stamp: Stamp, limits: &Limits) -> Result<Local> {
        match &script.ending {
            Ending::Commit => self.run_client(stamp, limits, |db| db.run_lines(script, limits)),
            Ending::Rehearsal(change) => self.rehearse(script, change.as_ref(), limits),
        }
    }

    fn rehearse(
        &mut self,
        script: &Script,
        change: Option<&Change>,
        limits: &Limits,
    ) -> Result<Local> {
        self.own("SAVEPOINT client", &[])?;
        if let Some(change) = change
            && let Err(error) = self.change_schema(change)
        {
            // It was planned for a schema that another change has since replaced.
            let stale = Error::Client(conflict()).in_statement(0);
            return Err(self.undo(if matches!(error, Error::Unappliable(_)) {
                stale
            } else {
                error
            }));
        }
        self.capture.start(*limits, self.dir.clone());
        let results = self.run_lines(script, limits);
        let captured = self.capture.finish();
        match results {
            Err(error @ (Error::Storage(_) | Error::Damaged(_))) => return Err(error),
            _ if change.is_some() || self.conn.is_autocommit() => {
                self.redo().map_err(Error::blame_storage)?;
            }
            _ => self.take_back()?,
        }
        let (results, (rows, count)) = (results?, captured?);
        let touched = (count <= MAX_LISTED_ROWS).then(|| row_hashes(&rows)).flatten();
        Ok(Local { results, touched, ..Local::default() })
    }

    fn run_lines(&mut self, script: &Script, limits: &Limits) -> Result<Vec<StatementResult>> {
        let cancel = script.cancel.clone();
        let cancelled = move || {
            cancel
                .load(Relaxed)
                .then(|| ApiError::new(Code::Timeout, "the statement was cancelled"))
        };
        let deadline = Instant::now() + limits.run_time;
        let mut visit = self.sandbox.enter(&self.conn, deadline, Some(Box::new(cancelled)))?;
        let capture = &self.capture;
        for (index, (line, seen)) in script.seen.iter().enumerate() {
            let mut witness = Witness::new(None);
            let run = || visit.run(&line.statement, |it| capture.start_statement(it), &mut witness);
            match line.pin.during(run) {
                Ok(changed) if witness.finish(changed) == *seen => {}
                Ok(_) => return Err(Error::Client(conflict()).in_statement(index)),
                Err(error) => return Err(capture.failure().unwrap_or(error).in_statement(index)),
            }
        }
        let mut sink = Collected::with_limit(limits.result_bytes);
        let run = |(index, line): (usize, &Arc<Line>)| {
            let result =
                line.pin.during(|| run_statement(&mut visit, capture, &line.statement, &mut sink));
            result.map_err(|error| error.in_statement(script.seen.len() + index))
        };
        script.new.iter().enumerate().map(run).collect()
    }
}

/// A hash for each changed row. Keys that any collation finds equal get the same one.
fn row_hashes(rows: &[u8]) -> Option<Vec<u64>> {
    let hash = |effect: &Effect| {
        let mut hasher = DefaultHasher::new();
        effect.table.hash(&mut hasher);
        for part in &effect.key {
            match part {
                Value::Null => {}
                Value::Integer(number) => number.hash(&mut hasher),
                Value::Real(number) => (*number as i64).hash(&mut hasher),
                Value::Text(text) => text.trim_ascii_end().to_ascii_lowercase().hash(&mut hasher),
                Value::Blob(bytes) => bytes.hash(&mut hasher),
            }
        }
        hasher.finish()
    };
    let (mut reader, mut hashes) = (EffectReader::new(rows), Vec::new());
    while let Some(effect) = reader.read().ok()? {
        hashes.push(hash(effect));
    }
    Some(hashes)
}
