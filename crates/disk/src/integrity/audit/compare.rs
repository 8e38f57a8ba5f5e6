//! Finds the rows that differ from one peer's though the same changes made them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meshrow_core::ids::Address;
use meshrow_store::Bound;

use super::Audit;
use super::message::{self, Answer, BUCKETS, Key, MAX_BYTES, Question, Subject};
use super::shown::{History, Shown, show_beside};
use crate::Error;
use crate::writer::Writer;
use crate::writer::command::ShowBeside;

/// How often it looks at rows that other changes have made on the peer, and how long it waits in between.
const LOOKS: usize = 3;
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// How often it waits that long for the changes that made a peer's rows.
const WAITS: usize = 10;

/// What this node has under some keys, and what each of some peers has there.
pub type Heard = (Vec<Shown>, Vec<Vec<Shown>>);

/// What some looks have shown of rows that were not a peer's. The others have proved equal.
pub struct Comparison {
    /// They differ, though the same changes made them.
    pub contradictions: Vec<Key>,
    /// They differed at each look, but other changes had made them.
    pub unsettled: Vec<Key>,
}

impl Audit<'_> {
    /// The end of the next range, and the keys in it whose rows are not the peer's, for whatever
    /// reason. Gives `None` if the peer did not answer or has another schema, or if this node is behind.
    pub(super) fn unequal_rows(
        &mut self,
        peer: Address,
        subject: Subject,
        after: &Bound,
    ) -> Result<Option<(Bound, Vec<Key>)>, Error> {
        let question = Question::Sums { after: after.clone() };
        let Some(Answer::Sums { until, sums }) = self.ask(peer, subject, question) else {
            return Ok(None);
        };
        let Some((until, own)) = message::sums(&self.readers, subject, after, Some(until))? else {
            return Ok(None);
        };
        let buckets = (0..BUCKETS).map(|at| u64::from(sums.get(at) != own.get(at)) << at).sum();
        let (mut lots, mut keys, mut is_first) = (vec![buckets], BTreeSet::new(), true);
        while let Some(buckets) = lots.pop().filter(|it| *it != 0) {
            if self.run.shared.is_catching_up.load(Relaxed) {
                return Ok(None);
            }
            let question = Question::List { after: after.clone(), until: until.clone(), buckets };
            let Some(Answer::List(theirs)) = self.ask(peer, subject, question) else {
                return Ok(None);
            };
            let Some(own) = message::list(&self.readers, subject, (after, &until), buckets)? else {
                return Ok(None);
            };
            if message::is_full(&theirs) || message::is_full(&own) {
                let each = (0..BUCKETS).map(|at| buckets & 1 << at);
                lots.extend(each.filter(|it| *it != 0 && *it != buckets));
            } else if is_first && buckets != u64::MAX && !message::add_up(&theirs, buckets, &sums) {
                // A row that has changed since is in another bucket, and a busy one would always escape.
                lots.push(u64::MAX);
            }
            is_first = false;
            let (theirs, own) = (BTreeSet::from_iter(theirs), BTreeSet::from_iter(own));
            keys.extend(own.symmetric_difference(&theirs).map(|(_, key)| key.clone()));
        }
        Ok(Some((until, keys.into_iter().collect())))
    }

    /// Most of these rows differ only because changes are on their way, and those bring the rows
    /// themselves. Gives `None` if they cannot be compared now.
    pub(super) fn compare(
        &mut self,
        peer: Address,
        subject: Subject,
        mut keys: Vec<Key>,
    ) -> Result<Option<Comparison>, Error> {
        let (mut found, mut busy, mut is_fair) = (Vec::new(), Vec::new(), true);
        let mut first = BTreeMap::<Key, History>::new();
        for look in 0..LOOKS {
            if keys.is_empty() {
                break;
            } else if look > 0 {
                self.listen(LOOK_AGAIN);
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
            let Some((own, answers)) = self.hear(peer, subject, &busy)? else { return Ok(None) };
            for (key, (theirs, own)) in busy.into_iter().zip(answers[0].iter().zip(&own)) {
                if theirs.history == own.history || theirs.hash == own.hash {
                    keys.retain(|it| *it != key);
                    found.extend(theirs.contradicts(own).then_some(key));
                }
            }
        }
        Ok(is_fair.then_some(Comparison { contradictions: found, unsettled: keys }))
    }

    /// Fetches these rows from `peer`. Gives `None` if they cannot be compared with this node's now.
    pub(super) fn hear(
        &mut self,
        peer: Address,
        subject: Subject,
        keys: &[Key],
    ) -> Result<Option<Heard>, Error> {
        let Some(theirs) = self.ask_to_show(peer, subject, keys, true) else { return Ok(None) };
        let heard = self.once_level(subject, keys, vec![theirs])?;
        Ok(heard.filter(|(own, answers)| answers[0][0].is_pruned_like(&own[0])))
    }

    /// Fetches a row that no answer has room for. Gives `None` if it changes meanwhile.
    pub(super) fn hear_in_pieces(
        &mut self,
        peer: Address,
        subject: Subject,
        key: &Key,
    ) -> Option<Shown> {
        let (mut all, mut first) = (Vec::new(), None);
        while first.is_none_or(|(len, _)| all.len() < len) {
            let question = Question::Piece { key: key.clone(), offset: all.len() };
            let Answer::Piece { whole, bytes } = self.ask(peer, subject, question)? else {
                return None;
            };
            if *first.get_or_insert(whole) != whole || bytes.is_empty() {
                return None;
            }
            all.extend_from_slice(&bytes);
        }
        postcard::from_bytes::<Answer>(&all).ok()?.into_shown(1)?.pop()
    }

    /// Waits a moment for any changes that made these peers' rows and are still on their way, and
    /// then sets this node's rows beside them.
    pub(super) fn once_level(
        &mut self,
        subject: Subject,
        keys: &[Key],
        answers: Vec<Vec<Shown>>,
    ) -> Result<Option<Heard>, Error> {
        for _ in 0..WAITS {
            let committed = self.run.shared.committed.lock();
            if answers.iter().flatten().all(|it| it.history.is_held_by(&committed.fleet_state)) {
                break;
            }
            drop(committed);
            self.listen(LOOK_AGAIN);
        }
        self.beside(subject, keys, answers)
    }

    fn beside(
        &self,
        subject: Subject,
        keys: &[Key],
        answers: Vec<Vec<Shown>>,
    ) -> Result<Option<Heard>, Error> {
        self.run.ask(ShowBeside(subject, keys.to_vec(), answers))
    }

    fn ask_to_show(
        &mut self,
        peer: Address,
        subject: Subject,
        keys: &[Key],
        with_rows: bool,
    ) -> Option<Vec<Shown>> {
        let question = Question::Show { keys: keys.to_vec(), with_rows };
        self.ask(peer, subject, question)?.into_shown(keys.len())
    }
}

pub fn beside(
    writer: &mut Writer,
    subject: Subject,
    keys: Vec<Key>,
    mut answers: Vec<Vec<Shown>>,
) -> Result<Option<Heard>, Error> {
    let own = show_beside(&mut writer.replica, subject, &keys, &mut answers, MAX_BYTES);
    Ok(own.map(|own| (own, answers)))
}
