//! Carries out an operator's choice of a side. Nothing else replaces a row behind the log's back.
//!
//! The rows keep their versions, so a write that is on its way wins or loses as it would have.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use meshrow_core::ids::{Address, Micros};
use meshrow_core::rows::{RowVersions, TableId};
use meshrow_store::Bound;
use serde::{Deserialize, Serialize};

use super::message::{Key, MAX_KEYS, Subject};
use super::refusals::Refusal;
use super::shown::{Shown, show_beside};
use super::{Audit, Input, displaced};
use crate::writer::Writer;
use crate::writer::command::{ReplaceRows, Settle};
use crate::writer::replica::Replica;
use crate::{Error, Run};

/// It gives up once it has got no further for this long.
const PATIENCE: Duration = Duration::from_secs(30);
const TRY_AGAIN: Duration = Duration::from_millis(200);

/// One member's step in a choice. It passes between members, so its layout is fixed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Replace each row that is proven to differ from this peer's. `time` names the file that
    /// keeps them. If there is any, refuse the table.
    Take { table: TableId, from: Address, time: Micros },
    /// Serve the table again. It comes once all have taken their rows, since until then a count
    /// could go against those that have.
    Accept { table: TableId },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub rows: u64,
    /// The file that has what those rows held, if there were any.
    pub kept_in: Option<String>,
}

fn failure(why: &str) -> Error {
    Error::Storage(why.into())
}

impl Run {
    /// This blocks.
    pub fn obey(&self, order: Order) -> Result<Outcome, Error> {
        let (reply, outcome) = mpsc::channel();
        // If the audit has ended, the reply's sender is dropped.
        drop(self.audits.send(Input::Order(order, reply)));
        outcome.recv().unwrap_or_else(|_| Err(failure("it is stopping")))
    }
}

impl Audit<'_> {
    pub(super) fn obey(&mut self, order: Order) -> Result<Outcome, Error> {
        if !self.is_active() {
            return Err(failure("it is not ready, or the fleet has yet to switch to format 6"));
        }
        match order {
            Order::Accept { table } => {
                self.run.shared.disputes.lock().note_choice(table);
                self.accept(table).map(|()| Outcome::default())
            }
            Order::Take { table, from, time } => {
                let file = displaced::path(&self.run.shared.db_path, time);
                let rows = self.take_table(table, from, &file)?;
                // These changes are in no log, so a power cut must not take them.
                self.run.ask(Settle)?;
                Ok(Outcome { rows, kept_in: (rows > 0).then(|| file.display().to_string()) })
            }
        }
    }

    fn take_table(&mut self, table: TableId, from: Address, file: &Path) -> Result<u64, Error> {
        let (mut after, mut taken, mut advanced) = (Bound::new(), 0, Instant::now());
        while self.is_active() && advanced.elapsed() < PATIENCE {
            let (subject, before) = (Subject::of(&self.catalog()?, table), taken);
            match self.take_range((from, subject), &after, file, &mut taken)? {
                Some(until) if until.is_empty() => return Ok(taken),
                Some(until) => after = until,
                None if taken > before => {}
                None => {
                    self.listen(TRY_AGAIN);
                    continue;
                }
            }
            advanced = Instant::now();
        }
        Err(failure(&format!(
            "it took {taken} rows from {from}, and got no further. One of them is behind or out \
             of reach, or a very large row keeps changing"
        )))
    }

    /// Gives the range's end once a look at all of it has proven each row equal.
    fn take_range(
        &mut self,
        (from, subject): (Address, Subject),
        after: &Bound,
        file: &Path,
        taken: &mut u64,
    ) -> Result<Option<Bound>, Error> {
        let Some((until, keys)) = self.unequal_rows(from, subject, after)? else { return Ok(None) };
        let mut is_clean = true;
        for keys in keys.chunks(MAX_KEYS) {
            let Some(keys) = self.contradictions(from, subject, keys.into())? else {
                return Ok(None);
            };
            if keys.is_empty() {
                continue;
            }
            if std::mem::take(&mut is_clean) && *taken == 0 {
                let reason = "a choice of another node's rows has not finished".into();
                self.refuse(subject.table, Refusal { reason, witness: None, is_tentative: false })?;
            }
            let Some((_, mut answers)) = self.hear(from, subject, &keys)? else { return Ok(None) };
            // The first had all the room. Each other row that had none is first in a later look.
            let first = &mut answers[0][0];
            if !first.is_whole() || first.versions.is_none() {
                let Some(whole) = self.hear_in_pieces(from, subject, &keys[0]) else {
                    return Ok(None);
                };
                *first = whole;
            }
            let (rows, file) = (keys.into_iter().zip(answers.remove(0)).collect(), file.to_owned());
            *taken += self.run.ask(ReplaceRows(subject, rows, file))??;
        }
        Ok(is_clean.then_some(until))
    }

    /// Looks at these rows until some prove wrong, or each has proved equal. A node that took "not yet
    /// comparable" for equal would keep its wrong row, and then give it to others.
    pub(super) fn contradictions(
        &mut self,
        from: Address,
        subject: Subject,
        mut keys: Vec<Key>,
    ) -> Result<Option<Vec<Key>>, Error> {
        let began = Instant::now();
        while self.is_active() && began.elapsed() < PATIENCE {
            let Some(comparison) = self.compare(from, subject, keys)? else { break };
            if comparison.unsettled.is_empty() || !comparison.contradictions.is_empty() {
                return Ok(Some(comparison.contradictions));
            }
            keys = comparison.unsettled;
        }
        Ok(None)
    }
}

pub fn take(
    writer: &mut Writer,
    subject: Subject,
    rows: Vec<(Key, Shown)>,
    displaced: PathBuf,
) -> Result<Result<u64, Error>, Error> {
    let taken = replace(&mut writer.replica, subject, rows, &displaced)?;
    // Here, so that no shadow that lacks them can be shown first.
    writer.shared.stats.lock().rows_mended += taken.as_ref().unwrap_or(&0);
    Ok(taken)
}

/// This node's row, and what `chosen` has become since, if the two contradict each other and this node can take
/// that. It has versions only if this node has lost some of its own, without which an older write would win.
fn contrary(
    replica: &mut Replica,
    subject: Subject,
    key: &Key,
    chosen: Shown,
) -> Option<(Shown, Shown)> {
    let mut answers = [vec![chosen]];
    let own = show_beside(replica, subject, std::slice::from_ref(key), &mut answers, usize::MAX);
    let (own, mut chosen) = (own?.pop()?, answers[0].pop()?);
    let tells_all = |versions: &RowVersions| own.history.is_told_by(versions);
    chosen.versions = match own.versions.as_ref().is_some_and(tells_all) {
        true => None,
        false => Some(chosen.versions.filter(tells_all)?),
    };
    (own.contradicts(&chosen) && chosen.is_whole()).then_some((own, chosen))
}

/// Runs on the writer. The outer error is the live file's, and the inner only that of `file`.
fn replace(
    replica: &mut Replica,
    subject: Subject,
    rows: Vec<(Key, Shown)>,
    file: &Path,
) -> Result<Result<u64, Error>, Error> {
    let catalog = replica.db.catalog().clone();
    let Some(table) = catalog.table_by_id(subject.table) else { return Ok(Ok(0)) };
    let (mut wrong, mut lines) = (Vec::new(), String::new());
    for (key, chosen) in rows {
        if lines.len() < displaced::LOT_BYTES
            && let Some((own, chosen)) = contrary(replica, subject, &key, chosen)
        {
            displaced::describe(&mut lines, table, &key, own.row.as_deref());
            wrong.push((key, chosen));
        }
    }
    if wrong.is_empty() {
        return Ok(Ok(0));
    }
    if let Err(error) = displaced::keep(file, &lines) {
        return Ok(Err(failure(&format!(
            "it cannot keep its rows in {}: {error}",
            file.display()
        ))));
    }
    let mut replaced = 0;
    replica.begin()?;
    for (key, chosen) in wrong {
        // Two spellings of a key can name one row.
        if let Some((_, chosen)) = contrary(replica, subject, &key, chosen) {
            replica.db.mend(subject.table, &key, chosen.row, chosen.versions)?;
            replaced += 1;
        }
    }
    replica.commit()?;
    Ok(Ok(replaced))
}
