//! Judges rows that differ from a peer's, and mends those on which this node is overruled.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use meshrow_core::ids::Address;
use meshrow_core::rows::RowVersions;

use super::disputes::Dispute;
use super::logged::{LOG_REST, REST_FACTOR, Reading};
use super::message::{Key, Message, Question, Subject};
use super::panel::{self, SEATS, Verdict};
use super::shown::{History, Shown, show_beside};
use super::testimony::prevails;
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

/// What the panel and the logs make of one row.
struct Case<'a> {
    /// The peers' rows that contradict this node's.
    rivals: Vec<&'a Shown>,
    /// The one that outvotes it.
    winner: Option<&'a Shown>,
    /// No log that has yet to be read could speak for this node's row.
    is_ripe: bool,
    /// Any other is for the peer that differs to settle.
    is_contested: bool,
    is_in_doubt: bool,
    /// More peers might not settle it, since it is a tie or others have the same row.
    needs_log: bool,
}

impl<'a> Case<'a> {
    fn all((own, answers): &'a Heard, seats: usize) -> impl Iterator<Item = Self> {
        own.iter().enumerate().map(move |(at, own)| {
            Self::new(own, answers.iter().filter_map(|answer| answer.get(at)).collect(), seats)
        })
    }

    fn new(own: &'a Shown, mut opinions: Vec<&'a Shown>, seats: usize) -> Self {
        let all = Vec::from_iter(opinions.iter().copied().chain([own]));
        let rivals = Vec::from_iter(opinions.iter().copied().filter(|it| it.contradicts(own)));
        let is_upheld = panel::judge(own, &opinions, seats) == Verdict::Upheld;
        opinions.retain(|it| !prevails(own, it, &all));
        let winner = match panel::judge(own, &opinions, seats) {
            Verdict::Overruled(by) => Some(opinions[by]),
            Verdict::Upheld | Verdict::Disputed => None,
        };
        let is_outnumbered = panel::is_in_doubt(own, &opinions);
        let prevailing = rivals.iter().filter(|it| prevails(it, own, &all)).count();
        // One damaged log must not fail a larger side.
        let is_in_doubt = is_outnumbered || 2 * prevailing >= all.len();
        let has_ally = opinions.iter().any(|it| it.history == own.history && it.hash == own.hash);
        let are_read = own.testimony.is_some() && rivals.iter().all(|it| it.testimony.is_some());
        Self {
            is_ripe: are_read || own.is_refuted() || own.is_plainly_lost(),
            is_contested: !is_upheld || is_in_doubt || prevailing > 0,
            needs_log: !is_outnumbered || has_ally,
            rivals,
            winner,
            is_in_doubt,
        }
    }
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
        let Some(mut heard) = self.hear(peer, seats, subject, &keys)? else { return Ok(None) };
        let readings = self.consult_logs(subject, &keys, &mut heard, seats)?;
        for _ in 0..WAITS {
            if Case::all(&heard, seats).all(|case| case.winner.is_none() || case.is_ripe) {
                break;
            }
            self.listen(LOOK_AGAIN, None);
            let Some(again) = self.hear(peer, seats, subject, &keys)? else { break };
            heard = again;
        }
        let (mut overruled, mut disputed) = (Vec::new(), Vec::new());
        let (mut is_in_doubt, mut has_log_helped) = (false, false);
        for ((key, own), case) in keys.into_iter().zip(&heard.0).zip(Case::all(&heard, seats)) {
            if let Some(winner) = case.winner.filter(|_| case.is_ripe) {
                overruled.push((key, winner.clone()));
            } else if let Some(reading) = readings.get(&key).filter(|_| case.needs_log)
                && let Some(right) = case.rivals.iter().find_map(|it| reading.bears_out(own, it))
            {
                overruled.push((key, right));
                has_log_helped = true;
            } else if case.is_contested {
                disputed.push(key);
                is_in_doubt |= case.is_in_doubt;
            }
        }
        let wrong = Vec::from_iter(overruled.iter().map(|(key, _)| key.clone()));
        let mended = if wrong.is_empty() { 0 } else { self.mend(subject, overruled)? };
        if mended > 0 {
            tracing::warn!("{found}, for no change that explains it; mended {mended} from peers");
            self.place.hurry();
            wrong.into_iter().for_each(|key| self.findings.forget(subject, key));
            if has_log_helped {
                // Damage seldom stops at the end of a range.
                self.log_is_due = Instant::now();
            }
        } else if !wrong.is_empty() {
            disputed.extend(wrong);
            is_in_doubt = true;
        }
        // Each node may be wrong in rows of its own. The last one goes on serving.
        if heard.1.iter().flatten().all(|it| it.has_doubts) {
            self.disputes.drop_doubts();
            is_in_doubt = false;
        }
        let (table, doubted) = (subject.table, is_in_doubt.then(Instant::now));
        let dispute = Dispute { peer, table, keys: disputed, found, doubted };
        Ok(Some(Settled { mended, dispute: Some(dispute).filter(|it| !it.keys.is_empty()) }))
    }

    /// Asks peers to read their logs for the contested rows. It reads its own if a verdict waits for that,
    /// or if it is time to break ties. Only then does it give the readings.
    fn consult_logs(
        &mut self,
        subject: Subject,
        keys: &[Key],
        heard: &mut Heard,
        seats: usize,
    ) -> Result<BTreeMap<Key, Reading>, Error> {
        let (mut open, mut unread) = (Vec::new(), BTreeSet::new());
        let (mut is_awaited, mut needs_log) = (false, false);
        for (at, case) in Case::all(heard, seats).enumerate() {
            if case.is_contested && !(case.winner.is_some() && case.is_ripe) {
                open.push(keys[at].clone());
                let opinions = heard.1.iter().filter_map(|answer| answer.get(at));
                unread.extend(opinions.filter(|it| it.testimony.is_none()).filter_map(|it| it.by));
                is_awaited |=
                    (case.is_in_doubt || case.winner.is_some()) && heard.0[at].testimony.is_none();
                needs_log |= case.needs_log;
            }
        }
        let request = Message::ReadLog(subject, open.clone());
        unread.into_iter().for_each(|peer| self.send(peer, &request));
        let began = Instant::now();
        let is_due = needs_log && began >= self.log_is_due;
        if !is_due && !is_awaited {
            return Ok(BTreeMap::new());
        }
        let readings = self.read_log(subject, &open);
        if is_due {
            self.log_is_due = Instant::now() + LOG_REST.max(REST_FACTOR * began.elapsed());
        }
        self.findings.attach(subject, keys, &mut heard.0);
        readings.map(|it| if is_due { it } else { BTreeMap::new() })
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

    pub(super) fn beside(
        &mut self,
        subject: Subject,
        keys: &[Key],
        mut answers: Vec<Vec<Shown>>,
    ) -> Result<Option<Heard>, Error> {
        let asked = keys.to_vec();
        let mut heard = self.run.on_writer(move |writer| {
            let own = show_beside(&mut writer.replica, subject, &asked, &mut answers, true);
            Ok(own.map(|own| (own, answers)))
        })?;
        heard.iter_mut().for_each(|(own, _)| self.findings.attach(subject, keys, own));
        Ok(heard)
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
        let shown = answer.into_shown().filter(|it| it.len() == keys.len())?;
        Some(shown.into_iter().map(|it| Shown { by: Some(peer), ..it }).collect())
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
