//! What a node's log says about its own copy of a row, and how that weighs against a count of nodes.
//!
//! Any number of nodes may share a fault, so a log outweighs them. But a write that was damaged on arrival
//! is wrong in the log too. So if both sides have a log for them, the count decides, and a peer's log
//! alone never replaces a row.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meshrow_core::rows::{TableId, Value};
use serde::{Deserialize, Serialize};

use super::message::{Key, Subject};
use super::shown::{Shown, hash};

/// Findings are forgotten beyond this many, and each once it has not been needed for this long.
const MOST: usize = 1 << 15;
const KEEP: Duration = Duration::from_secs(120);

/// The default is that of a log that says nothing about the row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// The log shows the node's own row to be wrong.
    pub is_refuted: bool,
    /// It shows that there is a row, or that there is none, as the node has it.
    proves_presence: bool,
    proves_all: bool,
    /// The place and the hash of each value that it bears out.
    cells: Vec<(usize, u64)>,
}

impl Testimony {
    /// `logged` has the values that the log proves, each in its place. It is `None` for a deleted row.
    pub fn new(
        own: Option<&[Value]>,
        logged: Option<&[Option<Value>]>,
        proves_presence: bool,
    ) -> Self {
        let cells = logged.into_iter().flatten().enumerate();
        let cells = Vec::from_iter(cells.filter_map(|(at, it)| Some((at, hash_of(it.as_ref()?)))));
        if own.is_some() != logged.is_some()
            || own.is_some_and(|row| !cells.iter().all(|cell| has(row, cell)))
        {
            return Self { is_refuted: true, ..Self::default() };
        }
        let proves_all = own.is_some_and(|row| row.len() == cells.len());
        Self { is_refuted: false, proves_presence, proves_all, cells }
    }

    /// Keeps what still holds of a row that updates have made into this one.
    pub fn narrow_to(&mut self, row: &[Value]) {
        self.cells.retain(|cell| has(row, cell));
        self.proves_all &= self.cells.len() == row.len() && !row.is_empty();
    }
}

fn hash_of(value: &Value) -> u64 {
    hash(std::slice::from_ref(value))
}

fn has(row: &[Value], &(at, hash): &(usize, u64)) -> bool {
    row.get(at).map(hash_of) == Some(hash)
}

/// Whether the log of the `witness` bears out its row just where the `other` differs.
fn refutes(witness: &Shown, other: &Shown) -> bool {
    let Some(said) = witness.testimony.as_ref().filter(|_| witness.contradicts(other)) else {
        return false;
    };
    if witness.hash.is_none() || other.hash.is_none() {
        return said.proves_presence;
    }
    said.proves_all || other.row.as_ref().is_some_and(|it| !said.cells.iter().all(|c| has(it, c)))
}

/// Whether the logs of `all` these nodes speak for the row of the `winner` and against the `loser`'s,
/// and none the other way.
pub fn prevails(winner: &Shown, loser: &Shown, all: &[&Shown]) -> bool {
    let is_like = |a: &Shown, b: &Shown| a.history == b.history && a.hash == b.hash;
    let is_backed = |row, against| {
        all.iter().any(|it| {
            is_like(it, row) && refutes(it, against) || is_like(it, against) && it.is_refuted()
        })
    };
    winner.contradicts(loser) && is_backed(winner, loser) && !is_backed(loser, winner)
}

/// What this node's log said when it was last read, with the hash that each row then had, and when
/// that was last needed.
#[derive(Default)]
pub struct Findings {
    schema: u64,
    rows: BTreeMap<(TableId, Key), (Option<u64>, Testimony, Instant)>,
}

impl Findings {
    pub fn note(&mut self, subject: Subject, key: Key, hash: Option<u64>, testimony: Testimony) {
        self.forget_unless_current(subject);
        self.rows.insert((subject.table, key), (hash, testimony, Instant::now()));
    }

    /// Gives each of this node's rows its testimony, if the log has been read for it.
    pub fn attach(&mut self, subject: Subject, keys: &[Key], rows: &mut [Shown]) {
        self.forget_unless_current(subject);
        for (key, own) in keys.iter().zip(rows) {
            let found = self.rows.get_mut(&(subject.table, key.clone()));
            let Some((hash, said, used)) = found.filter(|it| it.2.elapsed() < KEEP) else {
                continue;
            };
            let mut said = said.clone();
            match (hash.and(own.hash), &own.row) {
                _ if *hash == own.hash => {}
                (Some(_), Some(row)) if !said.is_refuted => said.narrow_to(row),
                (Some(_), Some(_)) => {}
                _ => continue,
            }
            (own.testimony, *used) = (Some(said), Instant::now());
        }
    }

    /// Call it for a row that has been mended.
    pub fn forget(&mut self, subject: Subject, key: Key) {
        self.rows.remove(&(subject.table, key));
    }

    fn forget_unless_current(&mut self, subject: Subject) {
        if self.schema != subject.schema || self.rows.len() > MOST {
            *self = Self { schema: subject.schema, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node with this row, whose log has these of its values.
    fn node(row: [i64; 2], logged: [Option<i64>; 2]) -> Shown {
        let (row, logged) = (row.map(Value::Integer), logged.map(|it| it.map(Value::Integer)));
        let testimony = Some(Testimony::new(Some(&row), Some(&logged), false));
        Shown { hash: Some(hash(&row)), row: Some(row.into()), testimony, ..Shown::default() }
    }

    fn winners(a: &Shown, b: &Shown) -> (bool, bool) {
        (prevails(a, b, &[a, b]), prevails(b, a, &[a, b]))
    }

    #[test]
    fn a_log_counts_only_for_the_values_that_it_has() {
        let silent = node([1, 9], [None, None]);
        assert_eq!(winners(&node([1, 2], [None, Some(2)]), &silent), (true, false));
        assert_eq!(winners(&node([1, 2], [Some(1), None]), &silent), (false, false));
        assert_eq!(winners(&node([1, 2], [None, Some(9)]), &silent), (false, true));
    }

    #[test]
    fn a_write_that_was_damaged_on_arrival_does_not_prevail_over_a_sound_log() {
        let (damaged, sound) = (node([1, 9], [None, Some(9)]), node([1, 2], [None, Some(2)]));
        assert_eq!(winners(&damaged, &sound), (false, false));
        let silent = node([1, 2], [None, None]);
        assert!(!prevails(&damaged, &silent, &[&damaged, &silent, &sound]));
    }
}
