//! The decrees other than terms: changes of voters, replaced disks and schema changes.
//!
//! Each passes at once, if most voters have all earlier decrees. A majority of those has then accepted it, and every
//! node applies it in its own time.

use std::collections::BTreeSet;

use meshrow_core::ids::{MILLI, OriginId};
use meshrow_core::term::{Halt, Input};

use super::{FAULTS_END, Place, World};

/// A dependency on this origin names a schema by its number.
pub(super) const SCHEMA: OriginId = OriginId(u64::MAX);
/// Tickets from here on are those of halts.
pub(super) const HALTS: u64 = 1 << 40;

/// What those decrees have left.
#[derive(Clone, Default)]
pub(super) struct Config {
    pub voters: Vec<usize>,
    /// The members whose disks are out.
    pub replaced: BTreeSet<usize>,
    pub schema: u64,
    /// No node applies it before this.
    follows: Place,
}

impl World {
    pub(super) fn config(&self) -> &Config {
        self.configs.last().expect("the first is made with the world")
    }

    /// The last of these decrees is in force before any later term.
    pub(super) fn decree(&mut self, change: impl FnOnce(&mut Config)) {
        let mut config = Config { follows: (self.last_term, 0), ..self.config().clone() };
        change(&mut config);
        self.voters.clone_from(&config.voters);
        self.configs.push(config);
    }

    /// Says whether it has passed.
    pub(super) fn vote(&mut self, proposer: usize, change: impl FnOnce(&mut Config)) -> bool {
        let (mut ayes, last) = (self.reached(proposer), self.configs.len() - 1);
        let disk = |it: &usize| &self.nodes[*it].disk;
        ayes.retain(|it| disk(it).config == last && disk(it).place().0 == self.last_term);
        if ayes.len() < self.majority() || self.now >= FAULTS_END {
            return false;
        }
        self.rng.shuffle(&mut ayes);
        for voter in &ayes[..self.majority()] {
            self.nodes[*voter].memory.accepted = last + 1;
        }
        self.decree(change);
        true
    }

    /// Applies those up to number `last`, unless the node lags. Says whether it then has them.
    pub(super) fn learn(&mut self, node: usize, last: usize) -> bool {
        let it = &mut self.nodes[node];
        while it.disk.config < last
            && self.now >= it.lags_until
            && self.configs[it.disk.config + 1].follows <= it.disk.place()
        {
            it.disk.config += 1;
            it.disk.schema = self.configs[it.disk.config].schema;
        }
        it.disk.config >= last
    }

    /// Force keeps those that a survivor has applied, and seats all survivors.
    pub(super) fn keep_known_decrees(&mut self) {
        let known = self.members.iter().map(|it| self.nodes[*it].disk.config).max();
        self.configs.truncate(known.unwrap_or(0) + 1);
        self.nodes.iter_mut().for_each(|it| it.memory.accepted = 0);
        let schema = self.config().schema;
        self.ops.iter_mut().for_each(|it| it.schema = it.schema.min(schema));
        let (members, follows) = (self.members.clone(), self.config().follows);
        self.decree(|it| (it.voters, it.follows) = (members, follows));
    }

    /// Begins a change of the linearizable table.
    pub(super) fn halt(&mut self, node: usize) {
        let disk = &self.nodes[node].disk;
        if let Some(decree) = disk.decree.as_ref().filter(|_| self.is_awake(node)) {
            let halt = Halt { term: decree.term.id, schema: disk.schema, time: 1_250 * MILLI };
            self.halts.push(halt);
            self.handle(node, Input::Halt(HALTS + self.halts.len() as u64 - 1, halt));
        }
    }

    /// Its vote may come very late.
    pub(super) fn on_halted(&mut self, node: usize, ticket: u64) {
        let Halt { term, schema, .. } = self.halts[(ticket - HALTS) as usize];
        let (follows, delay) = (self.nodes[node].disk.place(), self.pick(&[1, 100, 500, 3_000]));
        self.at(delay, move |world| {
            let holders =
                world.voters.iter().filter(|it| world.nodes[**it].disk.place() >= follows);
            if (term.0, schema) == (world.last_term, world.config().schema)
                && holders.count() >= world.majority()
                && world.vote(node, |it| (it.schema, it.follows) = (schema + 1, follows))
            {
                world.count("schema changes");
            }
        });
    }

    /// The node's disk is out for a while, and is taken to be replaced.
    pub(super) fn unmount(&mut self, node: usize) {
        if self.now >= FAULTS_END || self.config().replaced.contains(&node) {
            return;
        }
        self.kill(node);
        self.decree(|it| _ = it.replaced.insert(node));
        self.count("replaced disks");
        let time = self.rng.u64(2_000..9_000).min(FAULTS_END - self.now);
        self.at(time, move |world| {
            world.decree(|it| _ = it.replaced.remove(&node));
            world.boot(node, 1);
        });
    }
}
