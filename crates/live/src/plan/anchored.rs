//! For a query whose every row comes from one row of one table, its anchor: which anchors a change
//! reaches. Only their rows need to be computed again.
//!
//! A changed row of another table is followed back along the join. That needs the join to use that
//! table's key columns, because only those are known for a row as it was before the change.

use meshrow_core::rows::{TableId, Value};
use meshrow_schema::lexer::render;
use meshrow_schema::quote;
use meshrow_store::key_bytes;

use super::equalities::{Equality, Operand};
use super::select::Select;
use super::select_matching;
use crate::changes::{Changes, Keys};
use crate::error::{Result, Stop};
use crate::view::{View, key_condition};

/// Rows that changes may reach in one table, past which the whole query runs again.
const MOST: usize = 200_000;

pub struct Anchored {
    pub table: TableId,
    /// The query for the one anchor whose key follows its own parameters.
    pub sql: String,
    /// From the anchor outwards.
    hops: Vec<Hop>,
    /// Tables that cannot be followed back to the anchor.
    pub detached: Vec<TableId>,
}

/// Leads from a row of a table to the rows of its parent that it joins.
struct Hop {
    source: usize,
    table: TableId,
    /// An index into the anchor and the hops before this one.
    parent: usize,
    /// Which parts of the row's key are the parameters of `sql`.
    key_parts: Vec<usize>,
    /// Gives the parent's keys.
    sql: String,
}

impl Anchored {
    /// Picks the anchor that the most tables lead back to.
    pub fn choose(select: &Select, equalities: &[Equality]) -> usize {
        let required = (0..select.sources.len()).rev().filter(|at| !select.sources[*at].optional);
        required.max_by_key(|anchor| hops(select, equalities, *anchor).len()).unwrap_or(0)
    }

    /// `head` is the query up to `FROM`, and it has `params` parameters.
    pub fn plan(
        select: &Select,
        equalities: &[Equality],
        source: usize,
        head: &str,
        params: usize,
    ) -> Self {
        let (anchor, hops) = (&select.sources[source], hops(select, equalities, source));
        let detached = select.sources.iter().enumerate();
        let detached =
            detached.filter(|(at, _)| *at != source && hops.iter().all(|hop| hop.source != *at));
        let filter = if select.filter.is_empty() { "1".into() } else { render(select.filter) };
        let key = key_condition(anchor.table, &quote(&anchor.alias), params);
        Self {
            table: anchor.table.id,
            sql: format!("{head} {} WHERE ({filter}) AND {key}", render(select.from)),
            detached: detached.map(|(_, source)| source.table.id).collect(),
            hops,
        }
    }

    /// The anchors whose rows may have changed, or [`Stop::OverBudget`] if that may be any.
    pub fn reached(&self, view: &View, changes: &Changes) -> Result<Keys> {
        if self.detached.iter().any(|table| changes.tables.contains_key(table)) {
            return Err(Stop::OverBudget);
        }
        let tables: Vec<_> =
            [self.table].into_iter().chain(self.hops.iter().map(|h| h.table)).collect();
        let changed = tables.iter().map(|table| match changes.tables.get(table) {
            Some(keys) => keys.clone().ok_or(Stop::OverBudget),
            None => Ok(Keys::new()),
        });
        let mut reached = changed.collect::<Result<Vec<_>>>()?;
        for hop in self.hops.iter().rev() {
            let parent = view.catalog.table_by_id(tables[hop.parent]).ok_or(Stop::OverBudget)?;
            for key in reached.pop().unwrap_or_default().into_values() {
                let values: Vec<Value> = hop.key_parts.iter().map(|at| key[*at].clone()).collect();
                let keys = &mut reached[hop.parent];
                let found = view.rows(&hop.sql, &values, MOST.saturating_sub(keys.len()))?;
                keys.extend(found.into_iter().map(|key| (key_bytes(parent, &key), key)));
            }
        }
        Ok(reached.pop().unwrap_or_default())
    }
}

fn hops(select: &Select, equalities: &[Equality], anchor: usize) -> Vec<Hop> {
    let (mut hops, mut reached) = (Vec::new(), vec![anchor]);
    let mut parent = 0;
    while let Some(&from) = reached.get(parent) {
        for (source, candidate) in select.sources.iter().enumerate() {
            let links = equalities.iter().filter_map(|Equality { place, operand }| {
                let Operand::Column(other) = operand else { return None };
                let part =
                    candidate.table.key.iter().position(|it| it.column == place.column.id)?;
                // Rows with one key may spell it differently, and the join must not tell them apart.
                let exact = candidate.table.key[part].collation == "BINARY";
                (place.source == source && other.source == from && exact)
                    .then_some((part, other.column))
            });
            let (key_parts, columns): (Vec<_>, Vec<_>) = links.unzip();
            if !key_parts.is_empty() && !reached.contains(&source) {
                let sql = select_matching(select.sources[from].table, &[], &columns);
                hops.push(Hop { source, table: candidate.table.id, parent, key_parts, sql });
                reached.push(source);
            }
        }
        parent += 1;
    }
    hops
}
