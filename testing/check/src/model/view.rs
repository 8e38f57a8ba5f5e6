//! What a node showed: in one answer, or at the end of the run.

use std::{collections::HashSet, sync::Arc};

use super::{Fate, Life, Model, Txn, seconds};
use crate::history::{Contents, ContestRow, Id, NEWEST, NodeId, Read, Schema, Seen, Time, Via};

pub trait Holder {
    fn holds(&self, txn: &Txn) -> bool;
    /// The contested keys that it covers, and the rows among them.
    fn contest(&self) -> ((u32, u32), &[ContestRow]);
    fn once(&self) -> &[Id];
    fn schema(&self) -> &Schema;
    /// Names it in a finding.
    fn describe(&self, model: &Model) -> String;
}

pub struct View {
    pub node: NodeId,
    pub via: Via,
    pub sent: Time,
    pub done: Time,
    pub life: Option<Life>,
    pub after: Option<Id>,
    pub id: Option<Id>,
    pub counted: usize,
    pub seen: Seen,
    /// Each stream's newest transactions, newest first, padded with 0.
    pub newest: Vec<[Id; NEWEST]>,
    keys: (u32, u32),
    schema: Arc<Schema>,
}

impl View {
    pub fn new(
        read: &Read,
        life: Option<Life>,
        newest: Vec<[Id; NEWEST]>,
        seen: Seen,
        schema: Arc<Schema>,
    ) -> View {
        let &Read { node, via, sent, done, after, id, counted, keys, .. } = read;
        View { node, via, sent, done, life, after, id, counted, seen, newest, keys, schema }
    }

    pub fn newest_of(&self, stream: usize) -> [Id; NEWEST] {
        self.newest.get(stream).copied().unwrap_or_default()
    }

    /// The transactions that the answer lists.
    pub fn listed(&self) -> impl Iterator<Item = Id> {
        self.newest.iter().flatten().copied().filter(|&id| id != 0)
    }
}

impl Holder for View {
    /// A transaction older than those listed is taken to be held. The check of order tests that by counting.
    fn holds(&self, txn: &Txn) -> bool {
        let newest = self.newest_of(txn.stream);
        newest.contains(&txn.id) || (txn.id < newest[NEWEST - 1] && txn.fate == Fate::Committed)
    }

    fn contest(&self) -> ((u32, u32), &[ContestRow]) {
        (self.keys, &self.seen.contest)
    }

    fn once(&self) -> &[Id] {
        &self.seen.once
    }

    fn schema(&self) -> &Schema {
        &self.schema
    }

    fn describe(&self, model: &Model) -> String {
        format!("{}'s {:?} read at {}", model.names[self.node], self.via, seconds(self.sent))
    }
}

pub struct Ending {
    pub contents: Contents,
    held: HashSet<Id>,
}

impl Ending {
    pub fn new(contents: Contents) -> Ending {
        Ending { held: contents.opened.iter().copied().collect(), contents }
    }
}

impl Holder for Ending {
    fn holds(&self, txn: &Txn) -> bool {
        self.held.contains(&txn.id)
    }

    fn contest(&self) -> ((u32, u32), &[ContestRow]) {
        ((0, u32::MAX), &self.contents.contest)
    }

    fn once(&self) -> &[Id] {
        &self.contents.once
    }

    fn schema(&self) -> &Schema {
        &self.contents.schema
    }

    fn describe(&self, model: &Model) -> String {
        format!("{}'s final scan", model.names[self.contents.node])
    }
}
