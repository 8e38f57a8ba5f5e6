//! Plans for a query whose equalities limit every table to a few rows.
//!
//! The result depends on those rows alone, whatever the query does with them. It can change only
//! when one of them does, or when another row starts to match. If it reads one table, and each result
//! row has its anchor, only the anchors of those rows are computed again.

use meshrow_core::rows::{ColumnId, TableId, Value};
use meshrow_schema::lexer::tokenize;
use meshrow_schema::{Catalog, Column, Table, quote};
use meshrow_store::key_bytes;
use rusqlite::StatementStatus;

use super::graph::{Equality, Graph, Operand};
use crate::error::{Result, Stop};
use crate::view::View;
use crate::watches::{Watched, key_mark, value_mark};

/// Rows and lookups in one table, past which watching them one by one is not worth it.
const MOST: usize = 256;
/// SQLite's instructions for finding them all. Lookups that take more lack a fitting index. Unlike a
/// time, this is the same on any machine and under any load.
const MOST_STEPS: i32 = 250_000;

/// One lookup for each table, each after the one that gives it its values.
pub struct Keyed(Vec<Lookup>);

struct Lookup {
    source: usize,
    table: TableId,
    columns: Vec<ColumnId>,
    inputs: Vec<Input>,
    /// The earlier lookup whose rows give the values of [`Input::Cell`].
    parent: Option<usize>,
    /// Gives the key and then the `outputs` of the rows whose `columns` equal its parameters.
    sql: String,
    outputs: Vec<ColumnId>,
}

enum Input {
    Values(Vec<Value>),
    Cell(usize),
}

impl Keyed {
    pub fn plan(graph: &Graph, catalog: &Catalog) -> Option<Self> {
        let mut lookups: Vec<Lookup> = Vec::with_capacity(graph.tables.len());
        while lookups.len() < graph.tables.len() {
            let open = (0..graph.tables.len()).rev();
            let open = open.filter(|source| lookups.iter().all(|done| done.source != *source));
            let parents = || (0..lookups.len()).map(Some).chain([None]);
            let candidates = open.flat_map(|source| parents().map(move |parent| (source, parent)));
            let candidates = candidates.filter_map(|(source, parent)| {
                Lookup::plan(graph, source, parent.map(|at| (at, &lookups[at])))
            });
            let best = candidates.max_by_key(|lookup| {
                let table = graph.tables[lookup.source];
                let columns = lookup.columns.iter().filter_map(|id| table.column_by_id(*id));
                (
                    columns.map(|column| is_indexed(catalog, table, column)).max(),
                    lookup.columns.len(),
                )
            })?;
            lookups.push(best);
        }
        Some(Self(lookups))
    }

    /// What to watch for, as of this snapshot. Too much gives [`Stop::OverBudget`].
    pub fn watch(&self, view: &View, watched: &mut Watched) -> Result<()> {
        let mut found: Vec<Vec<Vec<Value>>> = Vec::new();
        let mut steps = 0_i32;
        for lookup in &self.0 {
            let take_steps = || {
                let statement = view.conn.prepare_cached(&lookup.sql);
                statement.map(|it| it.reset_status(StatementStatus::VmStep))
            };
            take_steps()?;
            let table = view.catalog.table_by_id(lookup.table).ok_or(Stop::OverBudget)?;
            let mut rows = Vec::new();
            let parents = lookup.parent.map_or(&[Vec::new()][..], |at| &found[at]).to_vec();
            for values in lookup.tuples(&parents)? {
                watched.marks.extend([value_mark(table.id, &values)]);
                rows.extend(view.rows(&lookup.sql, &values, MOST - rows.len())?);
                steps = steps.saturating_add(take_steps()?);
                if steps > MOST_STEPS {
                    return Err(Stop::OverBudget);
                }
            }
            let keys = rows.iter().map(|row| key_bytes(table, &row[..table.key.len()]));
            watched.marks.extend(keys.map(|key| key_mark(&key)));
            watched.probes.push((table.id, lookup.columns.clone()));
            found.push(rows);
        }
        Ok(())
    }
}

impl Lookup {
    fn plan(graph: &Graph, source: usize, parent: Option<(usize, &Lookup)>) -> Option<Self> {
        let table = graph.tables[source];
        let mut terms: Vec<(&Column, Input)> = Vec::new();
        let mut outputs = Vec::new();
        for Equality { place, operand } in &graph.equalities {
            match operand {
                Operand::Column(other) if other.source == source => outputs.push(other.column),
                _ if place.source != source => {}
                Operand::Values(values) => {
                    terms.push((place.column, Input::Values(values.clone())))
                }
                Operand::Column(other) => {
                    if let Some((_, parent)) = parent.filter(|(_, it)| it.source == other.source) {
                        let output = parent.outputs.iter().position(|id| *id == other.column.id)?;
                        let cell = graph.tables[parent.source].key.len() + output;
                        terms.push((place.column, Input::Cell(cell)));
                    }
                }
            }
        }
        let linked = terms.iter().any(|(_, input)| matches!(input, Input::Cell(_)));
        if terms.is_empty() || linked != parent.is_some() {
            return None;
        }
        terms.sort_by_key(|(column, _)| column.id);
        let (columns, inputs): (Vec<_>, _) = terms.into_iter().unzip();
        Some(Self {
            source,
            table: table.id,
            sql: select_matching(table, &outputs, &columns),
            columns: columns.iter().map(|column| column.id).collect(),
            outputs: outputs.iter().map(|column| column.id).collect(),
            inputs,
            parent: parent.map(|(at, _)| at),
        })
    }

    /// Every combination of values to look up.
    fn tuples(&self, parents: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        let mut all = Vec::new();
        for parent in parents {
            let mut tuples = vec![Vec::new()];
            for input in &self.inputs {
                let choices = match input {
                    Input::Values(values) => &values[..],
                    Input::Cell(at) => &parent[*at..=*at],
                };
                if all.len() + tuples.len() * choices.len() > MOST {
                    return Err(Stop::OverBudget);
                }
                let longer = tuples.iter().flat_map(|tuple: &Vec<Value>| {
                    choices.iter().map(|value| tuple.iter().chain([value]).cloned().collect())
                });
                tuples = longer.collect();
            }
            all.extend(tuples);
        }
        all.sort();
        all.dedup();
        Ok(all)
    }
}

/// Whether the key or an index starts with the column.
fn is_indexed(catalog: &Catalog, table: &Table, column: &Column) -> bool {
    let mut indexes =
        catalog.indexes.iter().filter(|it| it.table.eq_ignore_ascii_case(&table.name));
    table.key[0].column == column.id
        || indexes.any(|index| {
            let first = tokenize(&index.sql).into_iter().skip_while(|token| !token.is("(")).nth(1);
            first.is_some_and(|token| token.unquoted().eq_ignore_ascii_case(&column.name))
        })
}

/// A statement that gives the key and `outputs` of the rows whose `columns` equal its parameters.
fn select_matching(table: &Table, outputs: &[&Column], columns: &[&Column]) -> String {
    let outputs = table.key_columns().chain(outputs.iter().copied()).map(|it| quote(&it.name));
    let terms = columns.iter().map(|column| format!("{} = ?", quote(&column.name)));
    let (outputs, terms): (Vec<_>, Vec<_>) = (outputs.collect(), terms.collect());
    format!(
        "SELECT {} FROM {} WHERE {}",
        outputs.join(", "),
        quote(&table.name),
        terms.join(" AND ")
    )
}
