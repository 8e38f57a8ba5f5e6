//! Counts the members on each side of a row that is proven to differ, and refuses its table if this
//! node's side is not the larger.
//!
//! It asks every member, since a sample could put a node on the wrong side.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use meshrow_core::ids::Address;
use meshrow_schema::Catalog;
use meshrow_store::Bound;

use super::message::{Key, MAX_KEYS, Message, Question, Subject};
use super::refusals::Refusal;
use super::shown::Shown;
use super::{Audit, REST, SHORT_REST};
use crate::Error;
use crate::stranded::describe::literal;
use crate::writer::command::ShowFile;

/// How long it waits for members whose word could change the outcome. They may only be restarting.
const GRACE: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_millis(300);
/// A large fleet is asked about fewer rows, but no fewer than this.
const LEAST_KEYS: usize = 4;
/// The first round asks all for hashes. Each later one asks this many of the rest for the rows too.
const ASKED_FOR_ROWS: usize = 32;
/// A node that refuses a table counts again after a rest, and this much more for each member.
const RECOUNT_FOR_MEMBER: Duration = Duration::from_millis(100);
/// Status shows this many characters of a row.
const SHOWN_CHARS: usize = 200;

/// The sides of one row, as one node sees them.
#[derive(Clone, Copy, Debug)]
struct Count {
    members: usize,
    /// Those that have its row, itself included.
    with: usize,
    /// Those that have another, from the same changes.
    against: usize,
    /// Those that answer, but are at other versions or another schema. The rest are silent.
    unknown: usize,
}

impl Count {
    /// No member that has yet to be heard could change this.
    fn is_majority(self) -> bool {
        2 * self.with > self.members
    }

    fn is_final(self) -> bool {
        self.is_majority() || 2 * self.against >= self.members
    }

    fn wins(self) -> bool {
        self.with > self.against + self.unknown
    }

    /// The silent do not count, or damage would be served for as long as a cut lasts.
    fn loses(self) -> bool {
        self.against >= self.with + self.unknown
    }
}

/// What the members have under one key.
#[derive(Default)]
struct Sides {
    key: Key,
    /// Whether each that could be compared has this node's row.
    agrees: HashMap<Address, bool>,
    /// This node's row and one other, in words.
    example: Option<String>,
}

pub(super) struct Census {
    members: usize,
    heard: HashSet<Address>,
    rows: Vec<Sides>,
}

impl Census {
    fn count(&self, row: &Sides) -> Count {
        let against = row.agrees.values().filter(|agrees| !**agrees).count();
        let (with, unknown) = (1 + row.agrees.len() - against, self.heard.len() - row.agrees.len());
        Count { members: self.members, with, against, unknown }
    }

    /// The row on which this node is outnumbered the most, if it loses on any.
    fn worst(&self) -> Option<(&Sides, Count)> {
        let counted = self.rows.iter().map(|row| (row, self.count(row)));
        counted.filter(|it| it.1.loses()).max_by_key(|it| it.1.against - it.1.with)
    }

    /// Those that differ from this node on a row on which no late answer could make it lose.
    pub(super) fn outnumbered(&self) -> impl Iterator<Item = Address> {
        let won = self.rows.iter().filter(|row| self.count(row).wins());
        won.flat_map(|row| &row.agrees).filter(|it| !*it.1).map(|it| *it.0)
    }

    fn note(&mut self, peer: Address, theirs: &[Shown], own: &[Shown]) {
        for ((row, theirs), own) in self.rows.iter_mut().zip(theirs).zip(own) {
            if theirs.history == own.history {
                row.agrees.insert(peer, theirs.hash == own.hash);
            }
            if theirs.contradicts(own) && (row.example.is_none() || theirs.is_whole()) {
                let (own, theirs) = (describe(own), describe(theirs));
                row.example = Some(format!("this node has {own}, and {peer} has {theirs}"));
            }
        }
    }
}

fn in_words(values: &[meshrow_core::rows::Value]) -> String {
    let text = Vec::from_iter(values.iter().map(literal)).join(", ");
    format!("({})", String::from_iter(text.chars().take(SHOWN_CHARS)))
}

fn describe(shown: &Shown) -> String {
    match (shown.hash, &shown.row) {
        (None, _) => "no row".into(),
        (Some(_), Some(row)) => in_words(row),
        (Some(_), None) => "a row of its own".into(),
    }
}

impl Audit<'_> {
    /// Takes a census, and refuses the table if this node loses. Gives `None` if the schema changes
    /// meanwhile, or the node refuses the table already.
    pub(super) fn judge(
        &mut self,
        subject: Subject,
        keys: Vec<Key>,
    ) -> Result<Option<Census>, Error> {
        if self.run.shared.refusals.lock().has(subject.table) {
            return Ok(None);
        }
        self.count_sides(subject, keys)
    }

    fn count_sides(&mut self, subject: Subject, keys: Vec<Key>) -> Result<Option<Census>, Error> {
        let Some(census) = self.take_census(subject, keys)? else { return Ok(None) };
        if let Some((row, count @ Count { members, with, against, .. })) = census.worst() {
            let (key, example) = (in_words(&row.key), row.example.as_deref().unwrap_or_default());
            let reason = format!(
                "of {members} members, {with} have its row at the key {key} and {against} have \
                 another: {example}"
            );
            let (witness, is_tentative) = (Some(row.key.clone()), !count.is_final());
            self.refuse(subject.table, Refusal { reason, witness, is_tentative })?;
        }
        Ok(Some(census))
    }

    /// Tells those that are not on the larger side either, or they would need a whole pass to find out.
    pub(super) fn warn_others(&self, subject: Subject, census: &Census) {
        let mut warnings = HashMap::<Address, Vec<Key>>::new();
        for row in &census.rows {
            let Count { with, against, .. } = census.count(row);
            let may_lose = |agrees: bool| if agrees { with <= against } else { against <= with };
            for (peer, _) in row.agrees.iter().filter(|it| may_lose(*it.1)) {
                warnings.entry(*peer).or_default().push(row.key.clone());
            }
        }
        for (peer, keys) in warnings {
            self.send(peer, &Message::Warning(subject, keys));
        }
    }

    /// Serves a table again once a majority has the row that was counted, and every row has proved equal to
    /// one of those members'. One row says nothing of the others. A node that had lost against most members,
    /// and whose difference has merely ended, waits for the operator.
    pub(super) fn review_refusals(&mut self, catalog: &Catalog) -> Result<(), Error> {
        if self.run.shared.refusals.lock().fit_to(catalog) {
            self.run.ask(ShowFile)?;
        }
        if self.recounted.elapsed() < self.recount_time() {
            return Ok(());
        }
        let witnesses = self.run.shared.refusals.lock().witnesses();
        for (table, key, is_tentative) in witnesses {
            let subject = Subject::of(catalog, table);
            let Some(census) = self.take_census(subject, vec![key])? else { continue };
            self.warn_others(subject, &census);
            let count = census.count(&census.rows[0]);
            if count.is_majority()
                && (count.against > 0 || is_tentative)
                && self.has_rows_of_one(subject, &census)?
            {
                self.place.hurry();
                self.accept(table)?;
            }
        }
        self.recounted = Instant::now();
        Ok(())
    }

    pub(super) fn recount_time(&self) -> Duration {
        REST + RECOUNT_FOR_MEMBER * self.peers.len() as u32
    }

    /// Compares the whole table with a member on this node's side, which serves it if any does. A row that
    /// differs is counted, and may become the witness.
    fn has_rows_of_one(&mut self, subject: Subject, census: &Census) -> Result<bool, Error> {
        let disputes = self.run.shared.disputes.lock();
        let side = census.rows[0].agrees.iter().filter(|it| *it.1).map(|it| *it.0);
        let peer = side.min_by_key(|it| (disputes.is_refusing(*it), fastrand::u64(..)));
        let mut after = Bound::new();
        drop(disputes);
        while let Some(peer) = peer.filter(|_| self.is_active() && self.orders.is_empty()) {
            let Some((until, keys)) = self.unequal_rows(peer, subject, &after)? else { break };
            for keys in keys.chunks(MAX_KEYS) {
                match self.contradictions(peer, subject, keys.into())? {
                    Some(keys) if keys.is_empty() => {}
                    Some(keys) => return self.count_sides(subject, keys).map(|_| false),
                    None => return Ok(false),
                }
            }
            if until.is_empty() {
                return Ok(true);
            }
            after = until;
            self.listen(SHORT_REST);
        }
        Ok(false)
    }

    fn take_census(
        &mut self,
        subject: Subject,
        mut keys: Vec<Key>,
    ) -> Result<Option<Census>, Error> {
        let mut open = self.other_members();
        fastrand::shuffle(&mut open);
        let (members, began) = (open.len() + 1, Instant::now());
        keys.truncate(LEAST_KEYS.max(MAX_KEYS / members));
        let rows = keys.iter().map(|key| Sides { key: key.clone(), ..Sides::default() }).collect();
        let mut census = Census { members, heard: HashSet::new(), rows };
        let mut with_rows = members <= ASKED_FOR_ROWS;
        while self.is_active() && self.orders.is_empty() {
            let asked = &open[..open.len().min(if with_rows { ASKED_FOR_ROWS } else { members })];
            let question = Question::Show { keys: keys.clone(), with_rows };
            let answers = self.ask_all(asked, subject, question);
            census.heard.extend(answers.keys());
            let shown = |(peer, answer): (_, Option<super::Answer>)| {
                Some((peer, answer?.into_shown(keys.len())?))
            };
            let (peers, answers): (Vec<_>, _) = answers.into_iter().filter_map(shown).unzip();
            let Some((own, answers)) = self.once_level(subject, &keys, answers)? else { break };
            peers.into_iter().zip(answers).for_each(|(peer, it)| census.note(peer, &it, &own));
            open.retain(|peer| census.rows.iter().any(|row| !row.agrees.contains_key(peer)));
            let are_final = census.rows.iter().all(|row| census.count(row).is_final());
            if are_final || open.is_empty() || began.elapsed() >= GRACE {
                return Ok(Some(census));
            }
            fastrand::shuffle(&mut open);
            with_rows = true;
            self.listen(ASK_AGAIN);
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(members: usize, with: usize, against: usize, unknown: usize) -> Count {
        Count { members, with, against, unknown }
    }

    #[test]
    fn the_smaller_side_loses_and_both_lose_a_tie() {
        for (members, side) in (1..=900).flat_map(|all| (1..=all).map(move |side| (all, side))) {
            let count = count(members, side, members - side, 0);
            assert!(count.is_final() && count.loses() == (2 * side <= members), "{count:?}");
            assert_eq!(count.is_majority(), !count.loses());
        }
    }

    #[test]
    fn only_members_that_differ_count_against_a_node() {
        assert!(!count(900, 1, 0, 0).loses(), "it is cut off");
        assert!(!count(900, 1, 1, 898).loses(), "the others are in a column change");
        assert!(!count(900, 14, 1, 0).loses() && count(900, 1, 14, 0).loses(), "in one region");
        let tie = count(3, 1, 1, 0);
        assert!(tie.loses() && !tie.is_final(), "the third may be restarting");
    }
}
