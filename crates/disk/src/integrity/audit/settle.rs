//! Judges rows that differ from a peer's, and mends those on which this node is overruled.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use meshrow_core::ids::Address;
use meshrow_core::rows::RowVersions;

use super::disputes::Dispute;
use super::message::{Key, Question, Subject};
use super::panel::{self, SEATS, Verdict};
use super::shown::{History, Shown, show_beside};
use super::{Audit, undo};
use crate::Error;
use crate::writer::replica::Replica;

/// How often it looks at rows that other changes have made on the peer, and how long it waits in between.
const LOOKS: usize = 3;
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// How often it waits that long for the changes that made a peer's rows.
const WAITS: usize = 10;
/// About the most that one mend adds to `mended.sql`.
const MAX_UNDO_BYTES: usize = 8 << 20;

/// What this node has under some keys, and what each of some peers has there.
type Heard = (Vec<Shown>, Vec<Vec<Shown>>);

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
        let Some(keys) = self.contradictions(peer, subject, keys)? else { return Ok(None) };
        if keys.is_empty() {
            return Ok(Some(Settled::default()));
        }
        self.agrees = false;
        let found = format!("{} rows of {name} differ from {peer}'s", keys.len());

        let seats = self.peers.len().min(SEATS);
        let Some((own, answers)) = self.hear(peer, seats, subject, &keys)? else { return Ok(None) };
        let (mut overruled, mut disputed, mut is_in_doubt) = (Vec::new(), Vec::new(), false);
        let mut ties = Vec::new();
        for (at, (key, own)) in keys.into_iter().zip(&own).enumerate() {
            let opinions: Vec<_> = answers.iter().filter_map(|answer| answer.get(at)).collect();
            let doubts = panel::is_in_doubt(own, &opinions);
            match panel::judge(own, &opinions, seats) {
                Verdict::Overruled(by) => overruled.push((key, opinions[by].clone())),
                Verdict::Upheld if !doubts => {}
                Verdict::Upheld | Verdict::Disputed => {
                    let rivals = opinions.iter().filter(|it| !doubts && it.contradicts(own));
                    ties.extend(rivals.map(|it| (key.clone(), own.clone(), (*it).clone())));
                    disputed.push(key);
                    is_in_doubt |= doubts;
                }
            }
        }
        let logged = BTreeMap::from_iter(self.break_ties(subject, ties)?);
        disputed.retain(|key| !logged.contains_key(key));
        let has_log_helped = !logged.is_empty();
        overruled.extend(logged);
        let wrong = Vec::from_iter(overruled.iter().map(|(key, _)| key.clone()));
        let mended = if wrong.is_empty() { 0 } else { self.mend(subject, overruled)? };
        if mended > 0 {
            tracing::warn!("{found}, for no change that explains it; mended {mended} from peers");
            self.place.hurry();
            if has_log_helped {
                // Damage seldom stops at the end of a range.
                self.log_is_due = Instant::now();
            }
        } else if !wrong.is_empty() {
            disputed.extend(wrong);
            is_in_doubt = true;
        }
        // Each node may be wrong in rows of its own. The last one goes on serving.
        if answers.iter().flatten().all(|it| it.has_doubts) {
            self.disputes.drop_doubts();
            is_in_doubt = false;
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
    ) -> Result<Option<Vec<Key>>, Error> {
        let (mut found, mut busy, mut is_fair) = (Vec::new(), Vec::new(), true);
        let mut first = BTreeMap::<Key, History>::new();
        for look in 0..LOOKS {
            if keys.is_empty() {
                break;
            } else if look > 0 {
                self.listen(LOOK_AGAIN, None);
            }
            let Some(given) = self.ask_to_show(peer, subject, &keys, false) else {
                return Ok(None);
            };
            let Some((own, answers)) = self.beside(subject, &keys, vec![given.clone()])? else {
                return Ok(None);
            };
            (busy, is_fair) = (Vec::new(), true);
            let rows = std::mem::take(&mut keys).into_iter().zip(given);
            for ((key, given), (theirs, own)) in rows.zip(answers[0].iter().zip(&own)) {
                if theirs.contradicts(own) {
                    found.push(key);
                } else if theirs.hash != own.hash {
                    is_fair &= theirs.is_pruned_like(own);
                    let first = first.entry(key.clone()).or_insert_with(|| given.history.clone());
                    busy.extend((*first != given.history).then(|| key.clone()));
                    keys.push(key);
                }
            }
        }
        // These may never be the same on both nodes at once, so it takes their values to compare them.
        if is_fair && !busy.is_empty() {
            let Some((own, answers)) = self.hear(peer, 1, subject, &busy)? else { return Ok(None) };
            let rows = busy.into_iter().zip(answers[0].iter().zip(&own));
            found.extend(rows.filter(|(_, (theirs, own))| theirs.contradicts(own)).map(|it| it.0));
        }
        Ok(is_fair.then_some(found))
    }

    /// Fetches these rows from `peer`, and from others until `seats` have answered. Gives `None` if they cannot be
    /// compared with that first one's now.
    fn hear(
        &mut self,
        peer: Address,
        seats: usize,
        subject: Subject,
        keys: &[Key],
    ) -> Result<Option<Heard>, Error> {
        let mut heard = None;
        for _ in 0..LOOKS {
            // Without the rows, its word still keeps the difference from being overlooked.
            let theirs = self.ask_to_show(peer, subject, keys, true);
            let Some(theirs) = theirs.or_else(|| self.ask_to_show(peer, subject, keys, false))
            else {
                return Ok(None);
            };
            let others = panel::across_regions(&self.peers).into_iter().filter(|it| *it != peer);
            let answers =
                others.take(2 * SEATS).filter_map(|it| self.ask_to_show(it, subject, keys, true));
            let answers = Vec::from_iter([theirs].into_iter().chain(answers).take(seats));
            self.await_changes(answers.iter().flatten().map(|it| it.history.clone()).collect())?;
            let Some((own, answers)) = self.beside(subject, keys, answers)? else {
                return Ok(None);
            };
            let is_fair = |answer: &Vec<Shown>| answer[0].is_pruned_like(&own[0]);
            let are_all_fair = answers.iter().all(is_fair);
            heard = is_fair(&answers[0]).then_some((own, answers)).or(heard);
            if are_all_fair {
                break;
            }
        }
        Ok(heard)
    }

    /// Waits a moment for any of these changes that are still on their way.
    fn await_changes(&mut self, mut histories: Vec<History>) -> Result<(), Error> {
        for _ in 0..WAITS {
            histories = self.run.on_writer(move |writer| {
                histories.retain(|it| !it.is_held_by(&writer.replica));
                Ok(histories)
            })?;
            if histories.is_empty() {
                break;
            }
            self.listen(LOOK_AGAIN, None);
        }
        Ok(())
    }

    fn beside(
        &self,
        subject: Subject,
        keys: &[Key],
        mut answers: Vec<Vec<Shown>>,
    ) -> Result<Option<Heard>, Error> {
        let keys = keys.to_vec();
        self.run.on_writer(move |writer| {
            let own = show_beside(&mut writer.replica, subject, &keys, &mut answers, false);
            Ok(own.map(|own| (own, answers)))
        })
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
        let answer = self.ask(peer, subject, Question::Show { keys: keys.to_vec(), with_rows })?;
        answer.into_shown().filter(|it| it.len() == keys.len())
    }
}

/// This node's row, and what `right` has become since, if the two contradict each other and this node can take
/// that. It has versions only if this node has lost some of its own, without which an older write would win.
fn contrary(
    replica: &mut Replica,
    subject: Subject,
    key: &Key,
    right: Shown,
) -> Option<(Shown, Shown)> {
    let mut answers = [vec![right]];
    let own =
        show_beside(replica, subject, std::slice::from_ref(key), &mut answers, true)?.pop()?;
    let mut right = answers[0].pop()?;
    let tells_all = |versions: &RowVersions| own.history.is_told_by(versions);
    right.versions = match own.versions.as_ref().is_some_and(tells_all) {
        true => None,
        false => Some(right.versions.filter(tells_all)?),
    };
    (own.contradicts(&right) && own.is_whole() && right.is_whole()).then_some((own, right))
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
        let Some((own, right)) = contrary(replica, subject, &key, right) else { continue };
        if lines.len() < MAX_UNDO_BYTES {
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
        if let Some((_, right)) = contrary(replica, subject, &key, right) {
            replica.db.mend(subject.table, &key, right.row, right.versions)?;
            mended += 1;
        }
    }
    replica.commit()?;
    Ok(mended)
}
