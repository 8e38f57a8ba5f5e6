//! The edits of each contested key, and the rows that the manual's conflict rule makes of them.
//!
//! A token gives an edit's stamp, and the row that it found gives its effect. The rule also asks which
//! delete of the key its node knew of, which no reply says. Its node's reads just before and just after
//! bound that. They pin it down on a node that is cut off, and leave a choice only between edits that
//! were on their way at the time.

use std::collections::BTreeMap;

use super::{Fate, Holder, Model, Stamp, Txn, View};
use crate::history::{Edit, Id};

/// The ids of the transactions that wrote a row's two cells, if there is a row.
pub type Row = Option<(Id, Id)>;

#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    Insert,
    DeleteAndInsert,
    Update { a: bool, b: bool },
    Delete,
}

#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub txn: &'a Txn,
    pub effect: Effect,
    /// The newest delete that an insert or delete surely knew of, and that it may have known of.
    surely: Option<Stamp>,
    perhaps: Option<Stamp>,
}

#[derive(Default)]
pub struct Edits<'a> {
    /// In stamp order.
    pub known: Vec<Known<'a>>,
    /// Those whose stamp or effect is in doubt.
    pub unknown: Vec<&'a Txn>,
}

/// What the rule says of one key on one holder.
pub struct Ruling {
    /// The edits that decide it.
    pub edits: Vec<Id>,
    /// The rows that it may have.
    pub rows: Vec<Row>,
    /// The insert that stamp order alone would show, if the rule surely skips it.
    pub skipped: Option<Id>,
}

/// An insert is skipped if anything that is held has a higher rank.
type Rank = (Option<Stamp>, bool);

impl Known<'_> {
    fn inserts(&self) -> bool {
        matches!(self.effect, Effect::Insert | Effect::DeleteAndInsert)
    }

    fn rank(&self, knew: Option<Stamp>) -> Rank {
        (knew, self.effect == Effect::Delete)
    }

    /// The delete that a node knows of by holding this, given what this knew.
    fn tells(&self, knew: Option<Stamp>) -> Option<Stamp> {
        if self.effect == Effect::Delete { self.txn.stamp } else { knew }
    }
}

impl Model {
    pub fn contested(&self) -> BTreeMap<u32, Edits<'_>> {
        let mut keys: BTreeMap<u32, Edits> = BTreeMap::new();
        for txn in self.txns().filter(|txn| txn.fate != Fate::Refused && txn.edit != Edit::Nothing)
        {
            let edits = keys.entry(txn.key).or_default();
            match &txn.results {
                None => edits.unknown.push(txn),
                Some(results) => {
                    let known = |effect| Known { txn, effect, surely: None, perhaps: None };
                    edits.known.extend(effect(txn.edit, results.found.is_some()).map(known));
                }
            }
        }
        for edits in keys.values_mut() {
            edits.known.sort_by_key(|known| known.txn.stamp);
            (0..edits.known.len()).for_each(|at| self.bound_knowledge(edits, at));
        }
        keys
    }

    fn bound_knowledge(&self, edits: &mut Edits, at: usize) {
        let Known { txn, effect, .. } = edits.known[at];
        let (mut surely, mut perhaps) = (None, None);
        match effect {
            Effect::Update { .. } => {}
            Effect::DeleteAndInsert => (surely, perhaps) = (txn.stamp, txn.stamp),
            Effect::Insert | Effect::Delete => {
                let (views, done) =
                    (&self.views[txn.node], txn.attempts[txn.attempts.len() - 1].done);
                let same_run = |view: &&View| view.life.is_some() && view.life == txn.life;
                let before = views[..views.partition_point(|it| it.done < txn.sent)].last();
                let after = views.get(views.partition_point(|it| it.sent <= done));
                let (before, after) = (before.filter(same_run), after.filter(same_run));
                let found = txn.results.as_ref().and_then(|results| results.found);
                let origin = |txn: &Txn| txn.stamp.map(|stamp| stamp.origin);
                let held = |other: &Txn| {
                    origin(other) == origin(txn)
                        || before.is_some_and(|view| view.holds(other))
                        || found.is_some_and(|(a, b)| a == other.id || b == other.id)
                };
                let may_have_held =
                    |other: &Txn| other.sent < done && after.is_none_or(|view| view.holds(other));
                for earlier in edits.known[..at].iter().rev() {
                    if earlier.txn.stamp <= surely {
                        break;
                    }
                    if held(earlier.txn) {
                        surely = surely.max(earlier.tells(earlier.surely));
                    }
                    if held(earlier.txn) || may_have_held(earlier.txn) {
                        perhaps = perhaps.max(earlier.tells(earlier.perhaps));
                    }
                }
                let may_tell =
                    |it: &&&Txn| !matches!(it.edit, Edit::SetA | Edit::SetB | Edit::SetBoth);
                if edits.unknown.iter().filter(may_tell).any(|other| may_have_held(other)) {
                    perhaps = txn.stamp;
                }
            }
        }
        edits.known[at] = Known { txn, effect, surely, perhaps };
    }
}

impl Edits<'_> {
    /// Whether an insert may have given way to the older cell that `reader` found. That takes a delete
    /// which the insert may have missed, and which the cell is no older than.
    pub fn may_give_way(&self, insert: &Known, cell: &Txn, reader: &Txn) -> bool {
        let missed = |it: &&Known| insert.surely < it.txn.stamp && it.txn.stamp <= cell.stamp;
        let done = reader.attempts[reader.attempts.len() - 1].done;
        let deletes = |it: &Known| matches!(it.effect, Effect::Delete | Effect::DeleteAndInsert);
        let may_delete = |txn: &&Txn| {
            matches!(txn.edit, Edit::Delete | Edit::DeleteAndInsert)
                && txn.sent < done
                && txn.stamp.is_none_or(|it| insert.surely < Some(it) && Some(it) <= cell.stamp)
        };
        self.known.iter().filter(missed).any(deletes) || self.unknown.iter().any(may_delete)
    }

    /// Gives `None` if the holder has an edit that is in doubt.
    pub fn ruling(&self, holder: &dyn Holder) -> Option<Ruling> {
        if self.unknown.iter().any(|txn| holder.holds(txn)) {
            return None;
        }
        // Newest first. Nothing from before a delete that some edit knew of matters.
        let (mut held, mut bar) = (Vec::new(), Rank::default());
        for known in self.known.iter().rev().filter(|known| holder.holds(known.txn)) {
            if known.txn.stamp < bar.0 {
                break;
            }
            bar = bar.max(known.rank(known.surely));
            held.push(known);
        }
        let (mut rows, mut skipped) = (Vec::new(), None);
        let (mut last_a, mut last_b, mut deleted, mut later_insert) = (None, None, false, None);
        for known in &held {
            let (id, best) = (known.txn.id, known.rank(known.perhaps));
            match known.effect {
                Effect::Update { a, b } => {
                    (last_a, last_b) = (last_a.or(a.then_some(id)), last_b.or(b.then_some(id)));
                }
                Effect::Delete => {
                    deleted = true;
                    rows.extend((best >= bar).then_some(None));
                }
                _ if best < bar && !deleted && later_insert.is_none() => skipped = Some(id),
                _ if best < bar || later_insert >= Some(best) => {}
                _ => rows.push((!deleted).then(|| (last_a.unwrap_or(id), last_b.unwrap_or(id)))),
            }
            if known.inserts() {
                later_insert = later_insert.max(Some(known.rank(known.surely)));
            }
        }
        rows.sort_unstable();
        rows.dedup();
        if rows.is_empty() {
            rows.push(None);
        }
        Some(Ruling { edits: held.iter().map(|known| known.txn.id).collect(), rows, skipped })
    }
}

/// What other nodes get, by the manual's page on SQL.
fn effect(edit: Edit, found: bool) -> Option<Effect> {
    match (edit, found) {
        (Edit::DeleteAndInsert, true) => Some(Effect::DeleteAndInsert),
        (Edit::DeleteAndInsert | Edit::InsertIfAbsent | Edit::UpsertA | Edit::Replace, false) => {
            Some(Effect::Insert)
        }
        (Edit::SetA | Edit::UpsertA, true) => Some(Effect::Update { a: true, b: false }),
        (Edit::SetB, true) => Some(Effect::Update { a: false, b: true }),
        (Edit::SetBoth | Edit::Replace, true) => Some(Effect::Update { a: true, b: true }),
        (Edit::Delete, true) => Some(Effect::Delete),
        (Edit::Nothing, _)
        | (Edit::InsertIfAbsent, true)
        | (Edit::SetA | Edit::SetB | Edit::SetBoth | Edit::Delete, false) => None,
    }
}
