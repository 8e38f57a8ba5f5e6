//! Judges rows that differ from a peer's, and mends those on which this node is overruled.

use std::path::Path;
use std::time::{Duration, Instant};

use meshrow_core::ids::Address;

use super::disputes::Dispute;
use super::message::{self, Answer, Key, Question, Shown, Subject};
use super::panel::{self, SEATS, Verdict};
use super::{Audit, copy, undo};
use crate::Error;
use crate::writer::replica::Replica;

/// How often it looks at rows that other changes have made on the peer, and how long it waits in between.
const LOOKS: usize = 3;
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// About the most that one mend adds to `mended.sql`.
const MAX_UNDO_BYTES: usize = 8 << 20;

/// A key, with what a peer and this node have there.
type Pair = (Key, (Shown, Shown));

#[derive(Default)]
pub(super) struct Settled {
    pub mended: u64,
    pub dispute: Option<Dispute>,
}

impl Audit<'_> {
    /// Gives `None` if these rows cannot be compared with the peer's now.
    pub(super) fn settle(
        &mut self,
        peer: Address,
        (subject, name): (Subject, &str),
        keys: Vec<Key>,
    ) -> Result<Option<Settled>, Error> {
        let Some(rows) = self.contradictions(peer, subject, keys)? else { return Ok(None) };
        let (keys, (theirs, own)): (Vec<_>, (Vec<_>, Vec<_>)) = rows.into_iter().unzip();
        if keys.is_empty() {
            return Ok(Some(Settled::default()));
        }
        self.agrees = false;
        let found = format!("{} rows of {name} differ from {peer}'s", keys.len());

        let seats = self.peers.len().min(SEATS);
        let others = panel::across_regions(&self.peers).into_iter().filter(|it| *it != peer);
        // Without the row, its word still keeps the difference from being overlooked.
        let theirs = self.ask_to_show(peer, subject, &keys, true).unwrap_or(theirs);
        let answers = others
            .take(2 * SEATS)
            .filter_map(|other| self.ask_to_show(other, subject, &keys, true));
        let answers: Vec<_> = [theirs].into_iter().chain(answers).take(seats).collect();
        let is_copy = self.run.on_writer(|it| copy::unchecked(&it.replica.db))?.is_some();
        let (mut overruled, mut disputed, mut is_in_doubt) = (Vec::new(), Vec::new(), false);
        for (at, (key, own)) in keys.into_iter().zip(&own).enumerate() {
            let opinions: Vec<_> = answers.iter().filter_map(|answer| answer.get(at)).collect();
            let doubts = panel::is_in_doubt(own, is_copy, &opinions);
            match panel::judge(own, &opinions, seats) {
                Verdict::Overruled(by) => overruled.push((key, opinions[by].clone())),
                Verdict::Upheld if !doubts => {}
                Verdict::Upheld | Verdict::Disputed => {
                    disputed.push(key);
                    is_in_doubt |= doubts;
                }
            }
        }
        let wrong = Vec::from_iter(overruled.iter().map(|(key, _)| key.clone()));
        let mended = if wrong.is_empty() { 0 } else { self.mend(subject, overruled)? };
        if mended > 0 {
            tracing::warn!("{found}, for no change that explains it; mended {mended} from peers");
            self.place.hurry();
        } else if !wrong.is_empty() {
            disputed.extend(wrong);
            is_in_doubt = true;
        }
        let (table, doubted) = (subject.table, is_in_doubt.then(Instant::now));
        let dispute = Dispute { peer, table, keys: disputed, found, doubted };
        Ok(Some(Settled { mended, dispute: Some(dispute).filter(|it| !it.keys.is_empty()) }))
    }

    /// The rows that differ though the same changes made them. Most differ only because changes are on their
    /// way, and those bring the rows themselves.
    fn contradictions(
        &mut self,
        peer: Address,
        subject: Subject,
        mut keys: Vec<Key>,
    ) -> Result<Option<Vec<Pair>>, Error> {
        let (mut found, mut is_fair) = (Vec::new(), true);
        for look in 0..LOOKS {
            if keys.is_empty() {
                break;
            } else if look > 0 {
                self.listen(LOOK_AGAIN, None);
            }
            let Some(theirs) = self.ask_to_show(peer, subject, &keys, false) else {
                return Ok(None);
            };
            let rows = self.run.on_writer(move |writer| {
                let own = message::show_beside(&mut writer.replica, subject, &keys, &theirs, false);
                Ok(own.map(|own| keys.into_iter().zip(theirs.into_iter().zip(own))))
            })?;
            let Some(rows) = rows else { return Ok(None) };
            let (contrary, open): (Vec<Pair>, Vec<Pair>) = rows
                .filter(|(_, (theirs, own))| theirs.hash != own.hash)
                .partition(|(_, (theirs, own))| theirs.contradicts(own));
            found.extend(contrary);
            is_fair = open.iter().all(|(_, (theirs, own))| theirs.is_pruned_like(own));
            keys = open.into_iter().map(|(key, _)| key).collect();
        }
        Ok(is_fair.then_some(found))
    }

    fn mend(&self, subject: Subject, rows: Vec<(Key, Shown)>) -> Result<u64, Error> {
        let undo = undo::path(&self.run.shared.db_path);
        self.run.on_writer(move |writer| {
            let mended = mend(&mut writer.replica, subject, rows, &undo)?;
            // Here, so that no fork that lacks them can be shown first.
            writer.shared.stats.lock().rows_mended += mended;
            Ok(mended)
        })
    }

    fn ask_to_show(
        &mut self,
        peer: Address,
        subject: Subject,
        keys: &[Key],
        with_rows: bool,
    ) -> Option<Vec<Shown>> {
        match self.ask(peer, subject, Question::Show { keys: keys.to_vec(), with_rows })? {
            Answer::Show(shown) => Some(shown),
            _ => None,
        }
    }
}

/// This node's row, if it contradicts `right`.
fn contrary(replica: &mut Replica, subject: Subject, key: &Key, right: &Shown) -> Option<Shown> {
    let (keys, theirs) = (std::slice::from_ref(key), std::slice::from_ref(right));
    let own = message::show_beside(replica, subject, keys, theirs, true)?.pop();
    own.filter(|own| own.contradicts(right))
}

/// Runs on the writer. A mend is not logged: if a power cut undoes it, it is found again.
fn mend(
    replica: &mut Replica,
    subject: Subject,
    rows: Vec<(Key, Shown)>,
    undo: &Path,
) -> Result<u64, Error> {
    let catalog = replica.db.catalog().clone();
    let Some(table) = catalog.table_by_id(subject.table) else { return Ok(0) };
    let (mut wrong, mut lines) = (Vec::new(), String::new());
    for (key, right) in rows {
        let Some(own) = contrary(replica, subject, &key, &right) else { continue };
        if own.is_whole() && right.is_whole() && lines.len() < MAX_UNDO_BYTES {
            undo::describe(&mut lines, table, &key, own.row.as_deref());
            wrong.push((key, right));
        }
    }
    if wrong.is_empty() {
        return Ok(0);
    }
    if let Err(error) = undo::keep(undo, &lines) {
        tracing::warn!("cannot keep rows in {}, so none is mended: {error}", undo.display());
        return Ok(0);
    }
    let mut mended = 0;
    replica.begin()?;
    for (key, right) in wrong {
        // Two spellings of a key can name one row.
        if contrary(replica, subject, &key, &right).is_some() {
            replica.db.mend(subject.table, &key, right.row)?;
            mended += 1;
        }
    }
    replica.commit()?;
    Ok(mended)
}
