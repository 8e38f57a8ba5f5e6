//! Counts a transaction's row changes.

use std::collections::BTreeMap;

use meshrow_core::rows::{Op, TableId};
use meshrow_model::TableChanges;
use meshrow_schema::Catalog;
use meshrow_store::Caller;

/// Counts of row changes, by table.
#[derive(Clone, Default)]
pub(crate) struct Tally(BTreeMap<TableId, TableChanges>);

impl Tally {
    pub fn add(&mut self, table: TableId, op: Op, rows: u64) {
        let counts = self.0.entry(table).or_default();
        *match op {
            Op::Insert => &mut counts.inserted,
            Op::Update => &mut counts.updated,
            Op::Delete => &mut counts.deleted,
        } += rows;
    }

    /// Those of the tables that the caller may read.
    pub fn named(self, catalog: &Catalog, caller: &Caller) -> Vec<TableChanges> {
        let name = |id| catalog.table_by_id(id).map(|table| table.name.clone());
        let named =
            self.0.into_iter().map(|(id, counts)| TableChanges { table: name(id), ..counts });
        let may_read = |it: &TableChanges| {
            it.table.as_ref().map_or(caller.reads_all(), |it| caller.may_read(it))
        };
        named.filter(may_read).collect()
    }
}
