//! Merges a lot of transactions on several threads, called *lanes*. The writer is one of them.
//!
//! Each table and index is [cut](meshrow_pages::Cut) into subtrees, and each subtree belongs to one task. The lanes
//! share the tasks of four rounds:
//!
//! 1. **Decode** the transactions.
//! 2. **Deal** each change to the task that has its key.
//! 3. **Rows:** sort, judge and edit, as the writer would. Deal out the changes of indexes that result.
//! 4. **Indexes:** sort and edit. One more task takes in the new versions.
//!
//! The writer then mends the subtrees that have grown or emptied, and does what is left: the few keys that lie
//! above the subtrees, and the rows that need SQL. `journal/lanes.md` has the figures.

mod pool;
mod route;
mod site;

use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::rows::{EffectReader, TableId};
use meshrow_core::threshold::{Path, Threshold};
use meshrow_pages::{Editor, Indexes, Table, Uneven};

use self::pool::Pool;
pub(crate) use self::route::Busy;
use self::route::{Cuts, Entry, Lists, Routes, sort_entries};
use self::site::{Stop, Subtrees};
use super::change::{self, Copier, Listed, Stamped};
use super::direct::failure_of_edit;
use super::judge::Judge;
use super::layout::Layouts;
use crate::Result;
use crate::pager::{Lane, Pager, failure};
use crate::versions::{Entries, Known, RunReader, Versions};

/// Lanes wake for effects of this size, about 300 narrow rows. Only a backlog or a long transaction has as many.
const LEAST_BYTES: Threshold<usize> = Path::Sorting.at(12 << 10, 1);
/// More would take too much memory at once.
const MOST_BYTES: usize = 2 << 20;
/// With fewer cores, the node's other threads need all but the writer's.
const LEAST_CORES: usize = 4;
/// The writer's own part of a lot leaves no work for more.
const MOST_LANES: usize = 7;
/// A lane has up to this many tasks in a round, so that the others can take some if it is slow.
const TASKS_PER_LANE: usize = 3;
const LEAST_CHANGES_PER_TASK: Threshold<usize> = Path::Sorting.at(16, 1);
/// A larger arena is not kept for the next lot.
const KEPT_BYTES: usize = 256 << 10;
/// A task writes out its pages after this many changes of indexes, if it has many.
const ENTRIES_PER_STEP: usize = 32;

static ROWS_IN_LANES: AtomicU64 = AtomicU64::new(0);

/// How many row changes this process has merged in lanes.
pub fn rows_in_lanes() -> u64 {
    ROWS_IN_LANES.load(Relaxed)
}

/// As many as suit this machine.
pub fn usual_lanes() -> usize {
    match std::thread::available_parallelism().map_or(1, NonZero::get) {
        ..LEAST_CORES => 0,
        cores => MOST_LANES.min(cores - 1),
    }
}

#[derive(Default)]
pub struct Lanes {
    pub crew: Crew,
    /// One for each task of decoding. They hold the lot's changes.
    pub arenas: Vec<Bump>,
}

#[derive(Default)]
pub struct Crew {
    pool: Pool,
    /// One for each lane.
    tools: Vec<Tools>,
    /// One for each task. They hold the changes of indexes.
    arenas: Vec<Bump>,
    cuts: Cuts,
}

#[derive(Default)]
#[repr(align(128))]
struct Tools {
    judge: Judge,
    editor: Editor,
    runs: RunReader,
    reader: EffectReader<'static>,
    key: Vec<u8>,
}

/// Some of a lot's transactions.
#[derive(Default)]
pub struct Decoded<'a> {
    pub changes: Vec<Listed<'a>>,
    /// The number of each one's effects.
    pub counts: Vec<u64>,
    /// The number of changes to each table.
    pub tables: HashMap<TableId, usize>,
}

/// What a task of the round of rows leaves.
struct Judged<'a, 'c> {
    versions: Entries,
    entries: Lists<Entry<'a>>,
    declined: Vec<Listed<'c>>,
}

impl Lanes {
    pub fn new(count: usize) -> Self {
        let tools = (0..count).map(|_| Tools::default()).collect();
        Self { crew: Crew { tools, ..Crew::default() }, arenas: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.crew.tools.len()
    }

    /// Whether they are to merge effects of this size.
    pub fn take(&self, bytes: usize) -> bool {
        !self.crew.tools.is_empty() && (LEAST_BYTES.get()..=MOST_BYTES).contains(&bytes)
    }

    /// Call it after each lot.
    pub fn tidy(&mut self) {
        self.crew.pool.rest();
        for arena in self.arenas.iter_mut().chain(&mut self.crew.arenas) {
            if arena.allocated_bytes() > KEPT_BYTES { *arena = Bump::new() } else { arena.reset() }
        }
    }

    /// Call it if the lot failed, since an edit may have stopped halfway.
    pub fn reset(&mut self) {
        self.crew.tools.fill_with(Tools::default);
    }
}

impl Crew {
    /// The first round. It gives the transactions in their order.
    pub fn decode<'a>(
        &mut self,
        arenas: &'a mut Vec<Bump>,
        layouts: &'a Layouts,
        mut txns: &[Stamped],
    ) -> Result<Vec<Decoded<'a>>> {
        arenas.resize_with(self.tools.len() * TASKS_PER_LANE, Bump::new);
        let share = txns.iter().map(|it| it.1.len()).sum::<usize>().div_ceil(arenas.len());
        let mut parts = Vec::from_iter((1..arenas.len()).map(|_| {
            let mut bytes = 0;
            let count = txns
                .iter()
                .take_while(|it| {
                    bytes += it.1.len();
                    bytes - it.1.len() < share
                })
                .count();
            txns.split_off(..count).unwrap_or_default()
        }));
        parts.push(txns);
        let tasks = arenas.iter_mut().zip(parts);
        let decode = |tools: &mut &mut Tools, (arena, txns): (&'a mut Bump, _)| {
            tools.decode(arena, layouts, txns)
        };
        self.pool.run(self.tools.iter_mut(), tasks, decode).into_iter().collect()
    }

    /// The other rounds, and the mending. Gives the changes that are left to the writer, each key's in their order.
    /// `runs` is the plan of the table of spilled versions. After a failure the batch must be rolled back.
    pub fn edit<'c>(
        &mut self,
        (pager, runs): (&mut Pager, &Table),
        (versions, judge): (&mut Versions, &mut Judge),
        (lot, tables): (&[Decoded<'c>], &[Busy]),
    ) -> Result<Vec<Listed<'c>>> {
        let Self { pool, tools, arenas, cuts } = self;
        let (count, changes) = (tools.len(), lot.iter().map(|it| it.changes.len()).sum::<usize>());
        let tasks =
            count * (changes / LEAST_CHANGES_PER_TASK.get() / count).clamp(1, TASKS_PER_LANE);
        cuts.renew(pager, tables, tasks).map_err(failure_of_edit)?;
        let routes = &Routes::new(cuts, tables, tasks);
        let dealt = pool.run(0..count, lot.iter(), |_, part| routes.deal(&part.changes));

        arenas.resize_with(arenas.len().max(tasks), Bump::new);
        let (known, pruned) = (versions.known(), versions.pruned());
        let judged = pager.in_lanes(count, |lanes| {
            let tasks = arenas.iter_mut().zip(0..tasks);
            pool.run(tools.iter_mut().zip(lanes), tasks, |(tools, pages), (arena, task)| {
                tools.judge.pruned = pruned;
                tools.rows(
                    pages,
                    (routes, known, runs),
                    Lists::gather(dealt.iter(), Some(task)),
                    arena,
                )
            })
        });
        let judged = judged.map_err(failure_of_edit)?.into_iter().collect::<Result<Vec<_>>>()?;

        let entries = |task| Lists::gather(judged.iter().map(|it| &it.entries), task);
        let of_batch = versions.of_batch();
        let edited = pager.in_lanes(count, |lanes| {
            let tasks = [Err(of_batch)].into_iter().chain((0..tasks).map(Ok));
            pool.run(tools.iter_mut().zip(lanes), tasks, |(tools, pages), task| match task {
                Ok(task) => tools.indexes(pages, entries(Some(task))),
                Err(of_batch) => {
                    judged.iter().for_each(|it| of_batch.put_all(&it.versions));
                    Ok(())
                }
            })
        });
        pool.rest();
        edited.map_err(failure_of_edit)?.into_iter().collect::<Result<()>>()?;

        let mut uneven = Vec::from_iter(tools.iter_mut().flat_map(|it| it.editor.take_uneven()));
        uneven.sort_by_key(|it| it.root);
        let editor = &mut tools[0].editor;
        for of_tree in uneven.chunk_by(|a: &Uneven, b| a.root == b.root) {
            editor.mend(pager, cuts.whole(of_tree[0].root), of_tree).map_err(failure_of_edit)?;
        }
        editor
            .change_indexes(pager, entries(None).iter().map(|it| it.change))
            .map_err(failure_of_edit)?;

        tools.iter_mut().for_each(|it| judge.take_counts(&mut it.judge));
        let mut left = Lists::gather(dealt.iter(), None);
        judged.iter().for_each(|it| left.extend(&it.declined));
        ROWS_IN_LANES.fetch_add((changes - left.len()) as u64, Relaxed);
        Ok(left)
    }
}

impl Tools {
    fn decode<'a>(
        &mut self,
        arena: &'a Bump,
        layouts: &'a Layouts,
        txns: &[Stamped],
    ) -> Result<Decoded<'a>> {
        let (mut decoded, mut copier) = (Decoded::default(), Copier::new(arena));
        let mut effects = std::mem::take(&mut self.reader).reused(&[]);
        for (stamp, rows) in txns {
            effects.restart(rows);
            let mut count = 0;
            while let Some(effect) = effects.read()? {
                count += 1;
                if let Some(layout) = layouts.admit(effect, &mut self.key)? {
                    decoded.changes.push(copier.copy((layout, &self.key), *stamp, effect));
                    *decoded.tables.entry(layout.id).or_default() += 1;
                }
            }
            decoded.counts.push(count);
        }
        if arena.allocated_bytes() <= KEPT_BYTES {
            self.reader = effects.reused(&[]);
        }
        Ok(decoded)
    }

    fn rows<'a, 'c>(
        &mut self,
        pages: &mut Lane,
        (routes, known, runs): (&Routes<'a>, Known, &Table),
        mut changes: Vec<Listed<'c>>,
        arena: &'a Bump,
    ) -> Result<Judged<'a, 'c>> {
        let Self { judge, editor, key, .. } = self;
        change::sort(&mut changes);
        editor.set_indexes(Indexes::Later);
        let (runs, versions, mut declined) =
            ((&mut self.runs, runs), Entries::default(), Vec::new());
        let mut site = Subtrees { routes, known, runs, editor, pages, versions };
        judge.settle_all(&mut site, &changes, |of_key, outcome| match outcome {
            Err(Stop::Failed(error)) => Err(error),
            Err(Stop::Declined) => {
                declined.extend_from_slice(of_key);
                Ok(())
            }
            Ok(()) => Ok(()),
        })?;
        let (versions, mut entries) = (site.versions, Lists::new(routes.tasks, changes.len()));
        editor.drain_index_changes(|change| routes.deal_entry(change, (arena, key), &mut entries));
        editor.shrink();
        pages.flush().map_err(failure)?;
        Ok(Judged { versions, entries, declined })
    }

    fn indexes(&mut self, pages: &mut Lane, mut entries: Vec<Entry>) -> Result<()> {
        sort_entries(&mut entries);
        entries.chunks(ENTRIES_PER_STEP).try_for_each(|step| {
            self.editor
                .change_indexes(pages, step.iter().map(|it| it.change))
                .map_err(failure_of_edit)?;
            pages.keep_small().map_err(failure)
        })?;
        pages.flush().map_err(failure)
    }
}
