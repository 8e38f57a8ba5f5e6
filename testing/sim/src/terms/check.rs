//! Replays the final order on one sequential database, and compares what clients saw.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::term::Bundle;

use super::World;
use super::clients::{Kind, Rows, number_in, visible};
use super::replication::Entry;

impl World {
    /// A bundle that is made after a change of voters must be saved by most of the new ones, if no vote was forgotten.
    pub(super) fn check_commit(&mut self, bundle: &Bundle) {
        let made_in = self.contents[number_in(&bundle.rows) as usize].config;
        let place = (bundle.term().0, bundle.slot);
        let has_it = |voter: &&usize| {
            let disk = &self.nodes[**voter].disk;
            disk.place() >= place || disk.file.iter().any(|it| **it == *bundle)
        };
        let is_saved_by = |it: &[usize]| 2 * it.iter().filter(has_it).count() > it.len();
        let since = &self.configs[made_in.min(self.configs.len() - 1)..];
        // Of later voters, only the term's own acceptors can have committed it, if they were seated again.
        let term = self.decrees.values().map(|it| &it.term).filter(|it| it.id == bundle.term());
        let acceptors = term.flat_map(|it| &it.acceptors).map(|it| it.member.0 as usize);
        let acceptors = BTreeSet::from_iter(acceptors);
        let are_acceptors = |it: &[usize]| BTreeSet::from_iter(it.iter().copied()) == acceptors;
        let is_safe = is_saved_by(&since[0].voters)
            || since[1..].iter().any(|it| are_acceptors(&it.voters) && is_saved_by(&it.voters));
        let is_excused = !self.has_decrees || self.faults.was_spoilt;
        self.require(is_safe || is_excused, "a minority of the voters has committed a bundle");
    }

    pub(super) fn check(&mut self) -> Result<(), &'static str> {
        let disks = Vec::from_iter(self.members.iter().map(|it| &self.nodes[*it].disk));
        let longest = disks.iter().max_by_key(|it| it.place()).expect("some member is left");
        // Writes take the even steps, and reads fall between them.
        let (mut rows, mut step) = (Rows::new(), 0);
        let (mut writes, mut states) = (BTreeMap::new(), BTreeMap::new());
        for entry in &longest.log {
            if let Entry::Bundle(bundle) = entry {
                let contents = &self.contents[number_in(&bundle.rows) as usize];
                for (op, _) in &contents.ran {
                    if !writes.contains_key(op) {
                        if contents.schema < self.ops[*op].schema {
                            return Err(
                                "a claim ran on a table that had been changed before it began",
                            );
                        }
                        step += 2;
                        writes.insert(*op, (step, self.ops[*op].run(&mut rows).0));
                    }
                }
            }
            states.insert(entry.place(), (step + 1, rows.clone()));
        }

        let (mut done, mut counted) = (Vec::new(), Vec::new());
        for (number, op) in self.ops.iter().enumerate() {
            if op.is_turned_away && writes.contains_key(&number) {
                return Err("a write that was told of no majority took effect");
            }
            counted.extend(op.is_turned_away.then_some("refusals without a majority"));
            let Some(ended) = &op.ended else { continue };
            let found = match op.kind {
                Kind::Read => states.get(&ended.place).map(|it| (it.0, it.1 == ended.rows)),
                _ => writes.get(&number).map(|it| (it.0, it.1 == ended.result)),
            };
            let has_its_disk =
                self.members.contains(&ended.node) && self.nodes[ended.node].disk.id == ended.disk;
            counted.push(match found {
                None if self.faults.will_force && !has_its_disk => "answers lost by force",
                None => return Err("an answer was given and then lost"),
                Some((_, false)) if op.kind == Kind::Read => return Err("a wrong read"),
                Some((_, false)) => return Err("two winners, or a wrong result"),
                Some((step, true)) => {
                    done.push((step, op.began, ended.at));
                    if op.is_unknown { "answers found by key" } else { "answers" }
                }
            });
        }

        done.sort_unstable();
        let mut last_begun = 0;
        for same_step in done.chunk_by(|a, b| a.0 == b.0) {
            if same_step.iter().any(|(_, _, ended)| *ended < last_begun) {
                return Err("a stale read, or answers out of real-time order");
            }
            last_begun = same_step.iter().map(|it| it.1).fold(last_begun, u64::max);
        }
        if disks.iter().any(|disk| visible(disk.rows()) != rows) {
            return Err("a node's table differs from the agreed order");
        }
        counted.into_iter().for_each(|what| self.count(what));
        Ok(())
    }
}
