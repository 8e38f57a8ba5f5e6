//! Plans for a query in which each result row belongs to one *anchor*, such as one key of a table.
//! After a change, only the rows of the affected anchors are computed again.
//!
//! To find those, a changed row is traced back through the query's equalities, with both its old
//! and its new values. A commit lists only keys. So if a table is joined on other columns, a memo
//! keeps their old values.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::rows::{TableId, Value};
use meshrow_schema::{Column, Table, all_of, quote};
use meshrow_store::{key_bytes, owned};

use super::graph::{Anchor, Equality, Graph, Operand};
use super::route::Route;
use crate::changes::Changes;
use crate::error::{Result, Stop};
use crate::identity;
use crate::result::{Row, Rows};
use crate::view::{View, select_by_key, values};

/// Rows that changes may reach in one table, past which the whole query runs again.
const MOST: usize = 200_000;

pub struct Anchored {
    /// The part for the one anchor whose values follow the query's own parameters.
    pub sql: String,
    /// A table of which following a change may read far more than the rows that it reaches.
    pub wide_read: Option<String>,
    part: usize,
    collations: String,
    /// Each anchor has few rows, as far as the schema shows.
    pub is_fine: bool,
    /// The anchor's table, and then outwards.
    hops: Vec<Hop>,
    /// Tables that cannot be followed back to the anchor.
    pub detached: Vec<TableId>,
}

/// Leads from a row of a table towards the anchor.
struct Hop {
    table: TableId,
    /// The columns by which it does, quoted. In the anchor's table they are the anchor's.
    links: String,
    /// Where they are in the key, if the key tells them all.
    key_parts: Option<Vec<usize>>,
    /// The hop that it leads to, and a statement that gives that one's links for this one's.
    parent: Option<(usize, String)>,
}

/// A hop while the anchor is being chosen.
struct Step<'a> {
    source: usize,
    links: Vec<&'a Column>,
    /// The step that it leads to, and that one's columns which equal the links.
    parent: Option<(usize, Vec<&'a Column>)>,
}

/// For each hop that needs one, the links of every row of its table, by key.
pub type Memos = Vec<Rows>;

impl Anchored {
    /// Picks the anchor that the most tables lead back to, and with the fewest memos. Indexes have
    /// no say, so that a new one leaves every row its identity.
    pub fn choose<'g, 'a>(graph: &'g Graph<'a>) -> Option<&'g Anchor<'a>> {
        graph.anchors.iter().rev().max_by_key(|anchor| {
            let steps = steps(graph, anchor);
            let memos =
                steps.iter().filter(|it| key_parts(graph.tables[it.source], &it.links).is_none());
            (steps.len(), !anchor.is_key, Reverse(memos.count()))
        })
    }

    /// SQLite plans `to_explain` as it does `sql`.
    pub fn plan(
        graph: &Graph,
        anchor: &Anchor,
        part: usize,
        sql: String,
        to_explain: &str,
        route: impl Fn(&str) -> Option<Route>,
    ) -> Option<Self> {
        let steps = steps(graph, anchor);
        let hops = steps.iter().map(|step| {
            let table = graph.tables[step.source];
            let parent = step.parent.as_ref().map(|(at, columns)| {
                let Step { source, links, .. } = &steps[*at];
                let terms: Vec<_> = columns.iter().map(|it| quote(&it.name) + " = ?").collect();
                let table = quote(&graph.tables[*source].name);
                (*at, format!("SELECT {} FROM {table} WHERE {}", names(links), all_of(&terms)))
            });
            let key_parts = match parent {
                None if anchor.is_key => Some((0..table.key.len()).collect()),
                _ => key_parts(table, &step.links),
            };
            Hop { table: table.id, links: names(&step.links), key_parts, parent }
        });
        let detached = (0..graph.tables.len()).filter(|at| steps.iter().all(|it| it.source != *at));
        let first_key = graph.tables[anchor.source].key[0].column;
        let (hops, links): (Vec<_>, _) = (hops.collect(), links(graph, anchor));
        let statements = hops.iter().filter_map(|hop| Some(&*hop.parent.as_ref()?.1));
        let routes = statements.chain([to_explain]).map(route).collect::<Option<Vec<_>>>()?;
        Some(Self {
            sql,
            wide_read: routes.iter().find_map(|it| it.wide_read(&links)).map(str::to_owned),
            part,
            collations: anchor.collations.join(" "),
            is_fine: anchor.columns.iter().any(|column| column.id == first_key),
            hops,
            detached: detached.map(|at| graph.tables[at].id).collect(),
        })
    }

    /// Whether it reads one table, whose keys tell their anchors, and finds an anchor's rows at once.
    pub fn is_direct(&self) -> bool {
        matches!(&self.hops[..], [hop] if hop.key_parts.is_some())
            && self.detached.is_empty()
            && self.wide_read.is_none()
    }

    /// The memos as of this snapshot.
    pub fn memorise(&self, view: &View) -> Result<Memos> {
        let memos = self.hops.iter().filter(|hop| hop.key_parts.is_none()).map(|hop| {
            let table = view.catalog.table_by_id(hop.table).ok_or(Stop::OverBudget)?;
            let key = names(&table.key_columns().collect::<Vec<_>>());
            let sql =
                format!("SELECT {key}, {} FROM {} ORDER BY {key}", hop.links, quote(&table.name));
            let (mut memo, mut links) = (Rows::default(), Vec::new());
            view.each(&sql, [], |row| {
                let columns = table.key.len()..row.as_ref().column_count();
                identity::pack(&mut links, columns.map(|at| row.get_ref_unwrap(at)));
                let key = identity::closed(key_bytes(table, &values(row, 0..table.key.len())));
                memo.put(&key, None, Row { id: 0, cells: &links }, view.readers.dir())
            })?;
            Ok(memo)
        });
        memos.collect()
    }

    /// The anchors whose rows may have changed, by the start of those rows' identities. It gives
    /// [`Stop::OverBudget`] if that may be any, and the memos are then of no more use.
    pub fn reached(
        &self,
        view: &View,
        changes: &Changes,
        memos: &mut Memos,
    ) -> Result<BTreeMap<Vec<u8>, Vec<Value>>> {
        if self.detached.iter().any(|table| changes.tables.contains_key(table)) {
            return Err(Stop::OverBudget);
        }
        let mut memos = memos.iter_mut();
        let changed = self.hops.iter().map(|hop| hop.changed(view, changes, &mut memos));
        let mut reached = changed.collect::<Result<Vec<_>>>()?;
        for (parent, sql) in self.hops.iter().rev().filter_map(|hop| hop.parent.as_ref()) {
            for links in reached.pop().unwrap_or_default() {
                let found = &mut reached[*parent];
                found.extend(view.rows(sql, &links, MOST.saturating_sub(found.len()))?);
            }
        }
        let anchors = reached.pop().unwrap_or_default().into_iter();
        Ok(anchors.map(|it| (identity::of_anchor(self.part, &self.collations, &it), it)).collect())
    }
}

impl Hop {
    /// The links that changed rows had and have. It takes the next memo if it has one.
    fn changed<'m>(
        &self,
        view: &View,
        changes: &Changes,
        memos: &mut impl Iterator<Item = &'m mut Rows>,
    ) -> Result<BTreeSet<Vec<Value>>> {
        let memo = if self.key_parts.is_none() { memos.next() } else { None };
        let Some(keys) = changes.tables.get(&self.table) else { return Ok(BTreeSet::new()) };
        let keys = keys.as_ref().ok_or(Stop::OverBudget)?;
        if let Some(parts) = &self.key_parts {
            let links = keys.values().map(|key| parts.iter().map(|at| key[*at].clone()).collect());
            return Ok(links.collect());
        }
        let (memo, table) =
            memo.zip(view.catalog.table_by_id(self.table)).ok_or(Stop::OverBudget)?;
        let (sql, mut found, mut new) =
            (select_by_key(table, &self.links), BTreeSet::new(), Vec::new());
        for (spelling, key) in keys {
            let identity = identity::closed(spelling.clone());
            let old = memo.get(&identity)?;
            found.extend(old.iter().map(|old| identity::unpack(&old.cells).map(owned).collect()));
            let Some(links) = view.rows(&sql, key, 1)?.pop() else {
                memo.sweep(&identity, |_| false, |_| Ok(()))?;
                continue;
            };
            identity::pack(&mut new, links.iter().map(meshrow_store::bound));
            if old.as_ref().is_none_or(|old| old.cells != new) {
                memo.put(&identity, old.as_ref(), Row { id: 0, cells: &new }, view.readers.dir())?;
                found.insert(links);
            }
        }
        Ok(found)
    }
}

/// The names of the columns by which a search finds few rows: those of the anchor, those that lead from
/// one table to another, and those that end a key.
fn links(graph: &Graph, anchor: &Anchor) -> BTreeSet<String> {
    let joined = graph.equalities.iter().filter_map(|Equality { place, operand }| {
        let Operand::Column(other) = operand else { return None };
        Some([place.column, other.column])
    });
    let keys = graph.tables.iter().filter_map(|table| table.key_columns().last());
    let columns = joined.flatten().chain(keys).chain(anchor.columns.iter().copied());
    columns.map(|column| column.name.clone()).collect()
}

fn names(columns: &[&Column]) -> String {
    columns.iter().map(|column| quote(&column.name)).collect::<Vec<_>>().join(", ")
}

/// Under another collation than `BINARY`, a commit may spell a key otherwise than its row does.
fn key_parts(table: &Table, columns: &[&Column]) -> Option<Vec<usize>> {
    let part = |id| table.key.iter().position(|it| it.column == id && it.collation == "BINARY");
    columns.iter().map(|column| part(column.id)).collect()
}

fn steps<'a>(graph: &Graph<'a>, anchor: &Anchor<'a>) -> Vec<Step<'a>> {
    let mut steps =
        vec![Step { source: anchor.source, links: anchor.columns.clone(), parent: None }];
    let mut parent = 0;
    while let Some(from) = steps.get(parent).map(|step| step.source) {
        for (source, table) in graph.tables.iter().enumerate() {
            let pairs = graph.equalities.iter().filter_map(|Equality { place, operand }| {
                let Operand::Column(other) = operand else { return None };
                (place.source == source && other.source == from)
                    .then_some((place.column, other.column))
            });
            let mut pairs: Vec<_> = pairs.collect();
            // Links in the key need no memo.
            let is_in_key = |(link, _): &(&Column, &Column)| key_parts(table, &[link]).is_some();
            if pairs.iter().any(|pair| is_in_key(pair) && pair.0.id == table.key[0].column) {
                pairs.retain(is_in_key);
            }
            if !pairs.is_empty() && steps.iter().all(|step| step.source != source) {
                let (links, columns) = pairs.into_iter().unzip();
                steps.push(Step { source, links, parent: Some((parent, columns)) });
            }
        }
        parent += 1;
    }
    steps
}
