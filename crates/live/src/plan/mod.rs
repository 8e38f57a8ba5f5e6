//! Works out how little of a query must run again after a change.

mod anchored;
mod graph;
mod keyed;
mod parse;
mod rewrite;
mod select;
mod text;
mod totals;

use std::collections::{BTreeSet, HashSet};

use meshrow_api::Statement;
use meshrow_core::rows::{TableId, Value};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::{self, Token, render, tokenize};

pub use self::anchored::{Anchored, Memos};
use self::graph::Graph;
pub use self::keyed::Keyed;
use self::parse::{Parsed, aggregate_calls, parse};
use self::rewrite::{Extent, Rewrite};
use self::select::Shape;
use self::text::Inputs;
pub use self::totals::Totals;
use crate::error::Result;
use crate::view::View;

/// Planning takes time in the cube of the number of tables.
const MAX_KEYED_TABLES: usize = 8;
const MAX_TABLES: usize = 24;

pub struct Plan {
    pub columns: Vec<String>,
    /// The query, with its parameters numbered.
    pub sql: String,
    pub params: Vec<Value>,
    pub inputs: Inputs,
    /// Their rows together are the result.
    pub parts: Vec<Part>,
    /// Another way to the result, and the parts of its input.
    pub totals: Option<(Totals, Vec<Part>)>,
    /// One for each part, if they all may depend on few rows.
    pub keyed: Option<Vec<Keyed>>,
}

pub struct Part {
    pub sql: String,
    /// How many of its columns are cells. With an anchor, the next is the row's identity.
    pub width: usize,
    pub anchored: Option<Anchored>,
    /// Without an anchor, the cells that make a row of one result the same row in the next, so that it
    /// is updated and not replaced.
    pub identity: Vec<usize>,
    /// The tables that it reads.
    pub tables: BTreeSet<TableId>,
}

impl Plan {
    pub fn new(statement: &Statement, view: &View) -> Result<Self> {
        let tokens = tokenize(&statement.sql);
        let tokens = lexer::statements(&tokens).next().unwrap_or_default();
        let written = &statement.sql[..tokens.last().map_or(0, Token::end)];
        let columns: Vec<_> =
            view.conn.prepare(written)?.column_names().map(str::to_owned).collect();
        let (sql, params) = text::number_parameters(tokens, &statement.params);
        let sql = whole_view(&sql, &view.catalog).unwrap_or(sql);
        let mut inputs = Inputs::of(&statement.sql, &params, &view.catalog);
        // The `*` of a whole view reads only what the view does.
        inputs.columns = Inputs::of(&sql, &params, &view.catalog).columns;
        let whole = Part::unanchored(sql.clone(), columns.len(), inputs.tables.clone());
        let mut plan =
            Self { columns, sql, params, inputs, parts: vec![whole], totals: None, keyed: None };
        let aggregates = aggregates(view)?;
        if let Some(parsed) = parse(&plan.sql, view, aggregates) {
            plan.refine(&parsed, view, aggregates);
        }
        // The analysis takes any failure for a query that it does not understand.
        view.check_limits().map(|()| plan)
    }

    /// Whether the schema has changed in a way that bears on it.
    pub fn is_outdated(&self, statement: &Statement, catalog: &Catalog) -> bool {
        Inputs::of(&statement.sql, &self.params, catalog).schema != self.inputs.schema
    }

    fn refine(&mut self, parsed: &Parsed, view: &View, aggregates: &HashSet<String>) {
        let Some(Cut { parts, keyed, tables }) =
            cut(parsed, self.columns.len(), &self.params, view)
        else {
            return;
        };
        self.parts[0].tables.clone_from(&tables);
        (self.keyed, self.inputs.tables) = (keyed, tables);
        if let [select] = &parsed.body.arms[..]
            && select.shape != Shape::Plain
            && select.items.len() == self.columns.len()
        {
            let sums =
                |at: &usize| aggregate_calls(&tokenize(&select.items[*at].expression), aggregates);
            self.parts[0].identity.retain(|at| sums(at).is_empty());
        }
        if let Some(parts) = parts {
            self.parts = parts;
        }
        let is_fine = |it: &Anchored| it.is_fine && it.detached.is_empty();
        if !self.parts.iter().all(|part| part.anchored.as_ref().is_some_and(is_fine)) {
            self.totals = Totals::plan(parsed, &self.params, view, aggregates).and_then(|totals| {
                let (input, width) = (
                    parse(&totals.input, view, aggregates)?,
                    totals.group_terms + totals.functions.len(),
                );
                let parts = cut(&input, width, &self.params, view)?.parts?;
                parts.iter().all(|part| part.obstacle(view).is_none()).then_some((totals, parts))
            });
        }
    }
}

impl Part {
    fn unanchored(sql: String, width: usize, tables: BTreeSet<TableId>) -> Self {
        Self { sql, width, anchored: None, identity: (0..width).collect(), tables }
    }

    /// Why no change to one of its tables can be followed, if there is such a table.
    pub fn obstacle(&self, view: &View) -> Option<String> {
        let name = |id: &TableId| Some(&view.catalog.table_by_id(*id)?.name);
        Some(match &self.anchored {
            Some(anchored) => format!(
                "no plain equality leads from {} to the rest of the query",
                name(anchored.detached.first()?)?
            ),
            None => format!(
                "any row of the result may depend on any row of {}",
                name(self.tables.first()?)?
            ),
        })
    }

    /// What following a change would read in full, if anything.
    pub fn scan(&self, view: &View) -> Result<Option<String>> {
        let mut found = None;
        for sql in self.anchored.iter().flat_map(Anchored::statements) {
            let mut subqueries = HashSet::from(["CONSTANT ROW".to_owned()]);
            view.each_once(&format!("EXPLAIN QUERY PLAN {sql}"), |row| {
                let step: String = row.get(3)?;
                let made = step.strip_prefix("CO-ROUTINE ").or(step.strip_prefix("MATERIALIZE "));
                subqueries.extend(made.map(str::to_owned));
                let read = step.strip_prefix("SCAN ").or_else(|| {
                    step.strip_prefix("SEARCH ")?.split_once(" USING AUTOMATIC").map(|it| it.0)
                });
                let is_table =
                    |name: &&str| !subqueries.contains(*name) && !name.contains(" VIRTUAL TABLE");
                if let Some(name) = read.filter(is_table).and_then(|it| it.split(" USING ").next())
                {
                    found.get_or_insert(format!(
                        "each change reads all of {name}, which may need an index"
                    ));
                }
                Ok(())
            })?;
        }
        Ok(found)
    }
}

struct Cut {
    /// Unless that would gain nothing over the whole query.
    parts: Option<Vec<Part>>,
    keyed: Option<Vec<Keyed>>,
    tables: BTreeSet<TableId>,
}

/// Cuts a query with `width` columns into parts, each with an anchor if it can have one.
fn cut(parsed: &Parsed, width: usize, params: &[Value], view: &View) -> Option<Cut> {
    let (mut parts, mut keyed, mut all_tables) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (number, part) in parsed.body.parts(true)?.iter().enumerate() {
        let graph =
            Some(Graph::of(part, params, &view.conn)).filter(|it| it.tables.len() <= MAX_TABLES)?;
        let tables: BTreeSet<_> = graph.tables.iter().map(|table| table.id).collect();
        all_tables.extend(&tables);
        keyed.push(
            (graph.tables.len() <= MAX_KEYED_TABLES)
                .then(|| Keyed::plan(&graph, &view.catalog))
                .flatten(),
        );
        let anchor = Anchored::choose(&graph);
        let write = |extent| {
            let rewrite = Rewrite {
                part: number,
                anchor,
                lookups: &graph.lookups,
                params: params.len(),
                extent,
            };
            rewrite.statement(&parsed.with, part)
        };
        let checked = |extent| {
            write(extent).filter(|sql| {
                view.conn.prepare_cached(sql).is_ok_and(|it| it.column_count() == width + 1)
            })
        };
        parts.push(checked(Extent::AllRows).filter(|_| !graph.is_plan_dependent).and_then(|sql| {
            let mut part = Part::unanchored(sql, width, tables);
            if let Some(anchor) = anchor {
                let (sql, to_explain) = (checked(Extent::OneAnchor)?, write(Extent::ToExplain)?);
                part.anchored = Some(Anchored::plan(&graph, anchor, number, sql, to_explain));
            }
            Some(part)
        }));
    }
    let parts = parts.into_iter().collect::<Option<Vec<_>>>();
    let parts = parts.filter(|parts| parts.iter().any(|part| part.anchored.is_some()));
    Some(Cut { parts, keyed: keyed.into_iter().collect(), tables: all_tables })
}

/// The query of the view, if `sql` is `SELECT * FROM` a view.
fn whole_view(sql: &str, catalog: &Catalog) -> Option<String> {
    let tokens = tokenize(sql);
    let [_, _, _, name] = &tokens[..] else { return None };
    let view = catalog.views.iter().find(|view| view.name.eq_ignore_ascii_case(&name.unquoted()));
    let view = view.filter(|_| lexer::starts_with(&tokens, &["SELECT", "*", "FROM"]))?;
    let tokens = tokenize(&view.sql);
    let body = parse::view_body(&tokens)?;
    // Reading a compound as a view may convert its values.
    (!body.iter().any(|token| token.is_any(&["UNION", "INTERSECT", "EXCEPT"])))
        .then(|| render(body))
}

/// The names of the aggregate and window functions.
fn aggregates(view: &View) -> Result<&'static HashSet<String>> {
    static NAMES: std::sync::OnceLock<HashSet<String>> = std::sync::OnceLock::new();
    if let Some(names) = NAMES.get() {
        return Ok(names);
    }
    let mut list = view.conn.prepare("SELECT name FROM pragma_function_list WHERE type <> 's'")?;
    let names = list.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    Ok(NAMES.get_or_init(|| names))
}
