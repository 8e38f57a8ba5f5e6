//! Works out how little of a query must run again after a change.

mod anchored;
mod graph;
mod keyed;
mod order;
mod parse;
mod rewrite;
mod route;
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
use self::route::Route;
use self::select::Shape;
use self::text::Inputs;
pub use self::totals::Totals;
use crate::error::Result;
use crate::view::View;

/// Planning takes time in the cube of the number of tables.
const MAX_KEYED_TABLES: usize = 8;
const MAX_TABLES: usize = 24;

const DEPENDS_ON_ORDER: &str = "its values depend on the order in which SQLite meets rows, \
    and a run for only some of them might meet those in another order";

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
    /// Why it runs as it was written, although its shape would allow less.
    pub doubt: Option<&'static str>,
    /// The [`Part::identity`] of the query as it was written.
    identity: Vec<usize>,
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
        let mut inputs = Inputs::of(&statement.sql, &params, view);
        // The `*` of a whole view reads only what the view does.
        inputs.columns = Inputs::of(&sql, &params, view).columns;
        let (identity, parts) = ((0..columns.len()).collect(), Vec::new());
        let (totals, keyed, doubt) = Default::default();
        let mut plan = Self { columns, sql, params, inputs, parts, totals, keyed, doubt, identity };
        plan.parts = vec![plan.whole()];
        let aggregates = aggregates(view)?;
        if let Some(parsed) = parse(&plan.sql, view, aggregates) {
            plan.refine(&parsed, view, aggregates);
        }
        plan.parts.shrink_to_fit();
        // The analysis takes any failure for a query that it does not understand.
        view.check_limits().map(|()| plan)
    }

    /// Whether it runs any statement but the query as it was written, to make the result.
    pub fn is_rewritten(&self) -> bool {
        self.totals.is_some() || self.parts.iter().any(|part| part.anchored.is_some())
    }

    /// Whether a [keyed](Keyed) plan can follow the changes to its few rows, and need not run again.
    pub fn follows_rows(&self) -> bool {
        self.parts.iter().all(|part| part.anchored.as_ref().is_some_and(Anchored::is_direct))
    }

    pub fn run_as_written(&mut self, reason: &'static str) {
        (self.parts, self.totals, self.doubt) = (vec![self.whole()], None, Some(reason));
    }

    fn whole(&self) -> Part {
        let whole =
            Part::unanchored(self.sql.clone(), self.columns.len(), self.inputs.tables.clone());
        Part { identity: self.identity.clone(), ..whole }
    }

    /// Whether the schema has changed in a way that bears on it.
    pub fn is_outdated(&self, statement: &Statement, view: &View) -> bool {
        Inputs::of(&statement.sql, &self.params, view).schema != self.inputs.schema
    }

    fn refine(&mut self, parsed: &Parsed, view: &View, aggregates: &HashSet<String>) {
        let Some(Cut { parts, doubt, keyed, tables }) = cut(parsed, self.columns.len(), self, view)
        else {
            return;
        };
        (self.keyed, self.doubt, self.inputs.tables) = (keyed, doubt, tables);
        if let [select] = &parsed.body.arms[..]
            && select.shape != Shape::Plain
            && select.items.len() == self.columns.len()
        {
            let sums =
                |at: &usize| aggregate_calls(&tokenize(&select.items[*at].expression), aggregates);
            self.identity.retain(|at| sums(at).is_empty());
        }
        // Rows that show the clock cannot be put in order by a second run, so one run must give it.
        let needs_one_run = self.inputs.ordered && self.inputs.volatile;
        let parts = parts.filter(|parts| parts.len() == 1 || !needs_one_run);
        self.parts = parts.unwrap_or_else(|| vec![self.whole()]);
        let is_fine = |it: &Anchored| it.is_fine && it.detached.is_empty();
        if !needs_one_run
            && !self.parts.iter().all(|part| part.anchored.as_ref().is_some_and(is_fine))
        {
            self.totals = Totals::plan(parsed, &self.params, view, aggregates).and_then(|totals| {
                let (input, width) = (
                    parse(&totals.input, view, aggregates)?,
                    totals.group_terms + totals.functions.len(),
                );
                let parts = cut(&input, width, self, view)?.parts?;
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
    pub fn scan(&self) -> Option<String> {
        let name = self.anchored.as_ref()?.wide_read.as_ref()?;
        Some(format!("each change may read all of {name}, which may need an index"))
    }
}

struct Cut {
    /// Unless that would gain nothing over the whole query, or might give other rows.
    parts: Option<Vec<Part>>,
    doubt: Option<&'static str>,
    keyed: Option<Vec<Keyed>>,
    tables: BTreeSet<TableId>,
}

/// Cuts a query with `width` columns into parts, each with an anchor if it can have one. The query is
/// that of `plan`, or the input of its totals.
fn cut(parsed: &Parsed, width: usize, plan: &Plan, view: &View) -> Option<Cut> {
    let (mut parts, mut keyed, mut all_tables) = (Vec::new(), Vec::new(), BTreeSet::new());
    let (params, mut doubt) = (&plan.params, None);
    let route = |sql: &str| Route::of(sql, params, &view.conn).ok();
    for (number, part) in parsed.body.parts(true)?.iter().enumerate() {
        let graph = Graph::of(part, params, &view.conn, aggregates(view).ok()?);
        let graph = Some(graph).filter(|it| it.tables.len() <= MAX_TABLES)?;
        let tables: BTreeSet<_> = graph.tables.iter().map(|table| table.id).collect();
        all_tables.extend(&tables);
        keyed.push(
            (graph.tables.len() <= MAX_KEYED_TABLES)
                .then(|| Keyed::plan(&graph, &view.catalog))
                .flatten(),
        );
        let anchor = Anchored::choose(&graph);
        let write = |extent, prefers_links| {
            let rewrite = Rewrite {
                part: number,
                anchor,
                lookups: &graph.lookups,
                params: params.len(),
                extent,
                prefers_links,
            };
            rewrite.statement(&parsed.with, part)
        };
        let mut checked = |extent, prefers_links| {
            let sql = write(extent, prefers_links).filter(|sql| {
                view.conn.prepare_cached(sql).is_ok_and(|it| it.column_count() == width + 1)
            })?;
            let keeps_order =
                graph.order.is_free() || graph.order.is_kept(&route(&plan.sql)?, &route(&sql)?);
            doubt = doubt.or((!keeps_order && anchor.is_some()).then_some(DEPENDS_ON_ORDER));
            keeps_order.then_some(sql)
        };
        let all_rows = checked(Extent::AllRows, false).filter(|_| !graph.is_plan_dependent);
        parts.push(all_rows.and_then(|sql| {
            let mut part = Part::unanchored(sql, width, tables);
            let Some(anchor) = anchor else { return Some(part) };
            let mut anchored = |prefers_links| {
                let sql = checked(Extent::OneAnchor, prefers_links)?;
                let to_explain = write(Extent::ToExplain, prefers_links)?;
                Anchored::plan(&graph, anchor, number, sql, &to_explain, route)
            };
            let plain = anchored(false)?;
            let better = plain.wide_read.as_ref().and_then(|_| anchored(true));
            part.anchored = Some(better.filter(|it| it.wide_read.is_none()).unwrap_or(plain));
            Some(part)
        }));
    }
    let parts = parts.into_iter().collect::<Option<Vec<_>>>();
    let parts = parts.filter(|parts| parts.iter().any(|part| part.anchored.is_some()));
    let doubt = doubt.filter(|_| parts.is_none());
    Some(Cut { parts, doubt, keyed: keyed.into_iter().collect(), tables: all_tables })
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
