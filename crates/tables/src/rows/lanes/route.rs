//! Which task gets each change of a row or of an index.

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::rows::TableId;
use meshrow_pages::{Cut, IndexChange, Pages, Rows, Table, Tree};

use crate::rows::cells::lent;
use crate::rows::change::Listed;
use crate::rows::key;

/// A tree that has all of a lot's work is cut into at least this many subtrees for each task.
const SUBTREES_PER_TASK: usize = 2;

/// By the roots of their trees. Making one takes longer than checking it, so they are kept for the next lot.
#[derive(Default)]
pub(super) struct Cuts(HashMap<u32, Cut>);

/// A table that the editor can write, with the number of a lot's changes to it.
pub struct Busy<'a> {
    pub id: TableId,
    pub plan: &'a Table,
    pub changes: usize,
}

impl Cuts {
    /// Leaves just those of these tables and their indexes, each as fine as its share of the work needs.
    pub fn renew(
        &mut self,
        pages: &mut impl Pages,
        tables: &[Busy],
        tasks: usize,
    ) -> meshrow_pages::Result<()> {
        let (mut old, all) =
            (std::mem::take(&mut self.0), tables.iter().map(|it| it.changes).sum());
        for Busy { plan, changes, .. } in tables {
            let least = (SUBTREES_PER_TASK * tasks * changes).div_ceil(all);
            let indexes =
                plan.index_trees().map(|it| (it, least.div_ceil(plan.index_trees().len())));
            for (tree, least) in indexes.chain([(plan.tree(), least)]) {
                let cut = match old.remove(&tree.root) {
                    Some(cut) if cut.serves(pages, tree, least)? => cut,
                    _ => Cut::new(pages, tree, least)?,
                };
                self.0.insert(tree.root, cut);
            }
        }
        Ok(())
    }

    pub fn whole(&self, root: u32) -> &Tree {
        self.0[&root].whole()
    }
}

/// Each subtree belongs to one task.
pub(super) struct Routes<'a> {
    pub tasks: usize,
    tables: Vec<(&'a Table, Share<'a>)>,
    numbers: HashMap<TableId, u32>,
    /// By their roots.
    indexes: HashMap<u32, Share<'a>>,
}

#[derive(Clone, Copy)]
struct Share<'a> {
    cut: &'a Cut,
    /// Subtrees are dealt out in turn. This is the number of its first, among those of all tables or all indexes.
    first: usize,
}

/// What one task hands to each task of the next round, and last what is left to the writer.
pub(super) struct Lists<T>(Vec<Vec<T>>);

/// A change of an index, whose tree is a subtree unless it is left to the writer.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    root: u32,
    prefix: u64,
    sort_key: &'a [u8],
    pub change: IndexChange<'a>,
}

impl<T: Copy> Lists<T> {
    pub fn new(tasks: usize, expected: usize) -> Self {
        Self(Vec::from_iter((0..=tasks).map(|_| Vec::with_capacity(2 * expected / tasks))))
    }

    /// All that these have for one task, or else for the writer, in their order.
    pub fn gather<'l>(all: impl Iterator<Item = &'l Self>, task: Option<usize>) -> Vec<T>
    where
        T: 'l,
    {
        Vec::from_iter(all.map(|it| &it.0[task.unwrap_or(it.0.len() - 1)][..])).concat()
    }
}

/// Changes of equal keys keep their order.
pub(super) fn sort_entries<'a>(entries: &mut [Entry<'a>]) {
    entries.sort_by(|a, b| {
        (a.root, a.prefix).cmp(&(b.root, b.prefix)).then_with(|| a.sort_key.cmp(b.sort_key))
    });
}

impl<'a> Routes<'a> {
    pub fn new(cuts: &'a Cuts, tables: &[Busy<'a>], tasks: usize) -> Self {
        let (mut rows, mut entries) = (0, 0);
        let share = |tree: &Tree, count: &mut usize| {
            let cut = &cuts.0[&tree.root];
            Share { cut, first: std::mem::replace(count, *count + cut.subtrees().len()) }
        };
        let indexes = tables.iter().flat_map(|it| it.plan.index_trees());
        Self {
            tasks,
            tables: tables.iter().map(|it| (it.plan, share(it.plan.tree(), &mut rows))).collect(),
            numbers: tables.iter().map(|it| it.id).zip(0..).collect(),
            indexes: indexes.map(|it| (it.root, share(it, &mut entries))).collect(),
        }
    }

    /// Leaves to the writer the keys that lie above the subtrees, and the tables that need SQL.
    pub fn deal<'c>(&self, changes: &[Listed<'c>]) -> Lists<Listed<'c>> {
        let (mut lists, mut sort_key) = (Lists::new(self.tasks, changes.len()), Vec::new());
        for mut change in changes.iter().copied() {
            let task = self.numbers.get(&change.layout.id).and_then(|&table| {
                let Share { cut, first } = self.tables[table as usize].1;
                sort_key.clear();
                cut.whole().sort_key_of(change.key.iter().copied().map(lent), &mut sort_key);
                let subtree = cut.locate(&sort_key)?;
                change.place = [table, subtree as u32];
                Some((first + subtree) % self.tasks)
            });
            lists.0[task.unwrap_or(self.tasks)].push(change);
        }
        lists
    }

    /// Where a change that was dealt to a task belongs.
    #[inline]
    pub fn rows_of(&self, change: &Listed) -> Rows<'a> {
        let (plan, share) = self.tables[change.place[0] as usize];
        plan.within(&share.cut.subtrees()[change.place[1] as usize])
    }

    /// `sort_key` is room to work in.
    pub fn deal_entry(
        &self,
        IndexChange { tree, record, adds }: IndexChange,
        (arena, sort_key): (&'a Bump, &mut Vec<u8>),
        lists: &mut Lists<Entry<'a>>,
    ) {
        let Share { cut, first } = self.indexes[&tree.root];
        sort_key.clear();
        tree.sort_key(record, sort_key);
        let (task, tree) = match cut.locate(sort_key) {
            Some(subtree) => ((first + subtree) % self.tasks, &cut.subtrees()[subtree]),
            None => (self.tasks, cut.whole()),
        };
        let (root, prefix) = (tree.root, (key::prefix(sort_key) >> 64) as u64);
        let change = IndexChange { tree, record: arena.alloc_slice_copy(record), adds };
        lists.0[task].push(Entry {
            root,
            prefix,
            sort_key: arena.alloc_slice_copy(sort_key),
            change,
        });
    }
}
