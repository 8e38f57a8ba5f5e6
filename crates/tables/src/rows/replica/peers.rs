//! Merges transactions that have their stamps: peers', and those that recovery reads from the log.

use std::collections::BTreeMap;
use std::path::Path;

use bumpalo::Bump;
use meshrow_core::rows::{Effect, TableId};
use meshrow_core::threshold::{self, Threshold};
use meshrow_core::writer::{LARGE_BYTES, SORTED_BYTES};
use rusqlite::Connection;

use super::Replica;
use crate::rows::change::{self, Copier, Listed, Stamped};
use crate::rows::lanes::{Busy, Lanes};
use crate::{Result, budget};

/// Effects of these sizes are merged in the order of their keys, and one transaction's in bulk.
const SORTED: Threshold<usize> = threshold::Path::Sorting.at(SORTED_BYTES, 16);
const IN_BULK: Threshold<usize> = threshold::Path::Sorting.at(LARGE_BYTES, 48);
/// About how much memory the changes that are sorted together may take. Scattered keys have most
/// pages of their table written once for each lot, so a large transaction needs few lots.
const LOT_BYTES: Threshold<usize> = threshold::Path::Spilling.at(32 << 20, 1 << 10);
/// What a lot may take while memory is short, and what is kept for the next.
const NARROW_BYTES: usize = 1 << 20;
/// Changed pages would in the end push every other out of SQLite's cache. They are written out after this many keys.
const FLUSH_KEYS: usize = 8192;
/// A larger change is merged where it stands, and not copied.
const CHANGE_BYTES: usize = 64 << 10;
/// A large transaction counts as unsorted once more than one effect in this many has an earlier key than the last.
const LEAST_STRETCH: u64 = 1024;

/// Which effects wait in a lot, to be sorted.
enum Gathering {
    None,
    All,
    /// Those that follow too many `descents` from the `last` key. Origins sort most large transactions.
    OnceUnsorted {
        descents: u64,
        last: Vec<u8>,
    },
}

impl Gathering {
    /// `count` effects have come before this one.
    fn takes(&mut self, key: &[u8], count: u64) -> bool {
        if let Self::OnceUnsorted { descents, last } = self {
            *descents += u64::from(*key < **last);
            key.clone_into(last);
            if *descents > 4 + count / LEAST_STRETCH {
                *self = Self::All;
            }
        }
        matches!(self, Self::All)
    }
}

impl Replica {
    /// Merges the transactions, and gives the number of each one's effects. A shadow passes the folder in which its
    /// changes to indexes may wait until the end, so that each page of an index is written once.
    pub fn apply(
        &mut self,
        conn: &Connection,
        txns: &[Stamped],
        scratch: Option<&Path>,
    ) -> Result<Vec<u64>> {
        match txns.iter().map(|(_, rows)| rows.len()).sum::<usize>() {
            bytes if bytes >= IN_BULK.get() && txns.len() == 1 => self.in_bulk(scratch, |it| {
                it.merge(conn, txns, Gathering::OnceUnsorted { descents: 0, last: Vec::new() })
            }),
            bytes if self.lanes.take(bytes) => {
                let mut lanes = std::mem::take(&mut self.lanes);
                let merged =
                    self.merge_in_lanes(conn, txns, &mut lanes).inspect_err(|_| lanes.reset());
                lanes.tidy();
                self.lanes = lanes;
                merged
            }
            // Keys that are gathered wait for the disk together.
            bytes if bytes < SORTED.get() && !crate::file::cold::is_cold() => {
                self.merge(conn, txns, Gathering::None)
            }
            _ => self.merge(conn, txns, Gathering::All),
        }
    }

    fn merge_in_lanes(
        &mut self,
        conn: &Connection,
        txns: &[Stamped],
        Lanes { crew, arenas }: &mut Lanes,
    ) -> Result<Vec<u64>> {
        let layouts = self.layouts.clone();
        let (lot, mut changes) =
            (crew.decode(arenas, &layouts, txns)?, BTreeMap::<TableId, usize>::new());
        for (id, count) in lot.iter().flat_map(|it| &it.tables) {
            *changes.entry(*id).or_default() += count;
        }
        for id in changes.keys() {
            let table = self.tables.get_mut(id).expect("its effects were admitted");
            self.direct.renew((conn, &table.layout.name), &mut table.plan)?;
        }
        let Self { direct, tables, versions, judge, .. } = self;
        let left = direct.with_pages(|pager, runs| {
            let busy = |(&id, &changes)| {
                Some(Busy { id, plan: tables[&id].plan.at(pager.schema_changes())?, changes })
            };
            let tables = Vec::from_iter(changes.iter().filter_map(busy));
            crew.edit((pager, runs), (versions, judge), (&lot, &tables))
        })?;
        self.versions.bound()?;
        let all = || lot.iter().flat_map(|it| &it.changes).copied().collect();
        self.settle_lot(conn, &mut left.unwrap_or_else(all))?;
        Ok(lot.iter().flat_map(|it| &it.counts).copied().collect())
    }

    /// Does `work`, which merges one transaction.
    pub(super) fn in_bulk<T>(
        &mut self,
        scratch: Option<&Path>,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.versions.begin_bulk(scratch.is_some())?;
        let done = self.direct.clone().in_bulk(scratch, || work(self));
        let ended = self.versions.end_bulk();
        done.and_then(|done| ended.map(|()| done))
    }

    fn merge(
        &mut self,
        conn: &Connection,
        txns: &[Stamped],
        mut gathering: Gathering,
    ) -> Result<Vec<u64>> {
        let (layouts, mut counts) = (self.layouts.clone(), vec![0; txns.len()]);
        let (mut key, mut arena) = (std::mem::take(&mut self.key), std::mem::take(&mut self.arena));
        let first = txns.first().map_or(&[][..], |it| it.1);
        let (mut effects, mut at) = (std::mem::take(&mut self.reader).reused(first), 0);
        while at < txns.len() {
            arena.reset();
            let (mut copier, mut lot) = (Copier::new(&arena), Vec::new());
            while let Some(&(stamp, _)) = txns.get(at).filter(|_| !is_full(&arena, lot.len())) {
                let Some(effect) = effects.read()? else {
                    at += 1;
                    txns.get(at).inspect(|next| effects.restart(next.1));
                    continue;
                };
                counts[at] += 1;
                let Some(layout) = layouts.admit(effect, &mut key)? else { continue };
                if gathering.takes(&key, counts[at]) && size(effect) <= CHANGE_BYTES {
                    lot.push(copier.copy((layout, &key), stamp, effect));
                    continue;
                }
                self.settle_lot(conn, &mut lot)?;
                let (judge, site) = &mut self.site(conn);
                Listed::lend((layout, &key), stamp, effect, |it| judge.settle(site, &[it]))?;
            }
            self.settle_lot(conn, &mut lot)?;
            if at < txns.len() {
                conn.cache_flush()?;
            }
            drop(lot);
            if arena.allocated_bytes() > NARROW_BYTES || at < txns.len() {
                arena = Bump::new();
            }
        }
        if txns.iter().all(|it| it.1.len() < CHANGE_BYTES) {
            self.reader = effects.reused(&[]);
        }
        (self.key, self.arena) = (key, arena);
        Ok(counts)
    }

    /// Leaves it empty.
    pub(super) fn settle_lot(&mut self, conn: &Connection, lot: &mut Vec<Listed>) -> Result<()> {
        if lot.is_empty() {
            return Ok(());
        }
        change::sort(lot);
        let (direct, mut keys) = (self.direct.clone(), 0);
        let (judge, site) = &mut self.site(conn);
        direct.with_indexes_last(|| {
            judge.settle_all(site, lot, |_, outcome| {
                keys += 1;
                outcome.and_then(|()| {
                    if keys % FLUSH_KEYS == 0 { Ok(conn.cache_flush()?) } else { Ok(()) }
                })
            })
        })?;
        lot.clear();
        Ok(())
    }
}

fn is_full(arena: &Bump, changes: usize) -> bool {
    let size = arena.allocated_bytes() - arena.chunk_capacity() + changes * size_of::<Listed>();
    changes > 0 && (size > LOT_BYTES.get() || size > NARROW_BYTES && budget::check(size).is_err())
}

fn size(effect: &Effect) -> usize {
    let values = effect.key.iter().chain(effect.cells.iter().map(|cell| &cell.1));
    values.map(|value| value.as_ref().identity().2.len()).sum()
}
