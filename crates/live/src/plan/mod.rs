//! Works out how little of a query must run again after a change.

mod anchored;
mod equalities;
mod keyed;
mod select;
mod text;

use std::collections::HashSet;

use meshrow_api::Statement;
use meshrow_core::rows::Value;
use meshrow_schema::lexer::{self, Token, render};
use meshrow_schema::{Column, Table, quote};

pub use self::anchored::Anchored;
pub use self::keyed::Keyed;
use self::select::Select;
use self::text::{Inputs, Parameters};
use crate::error::Result;
use crate::view::View;

/// Planning takes time in the cube of the number of tables.
const MAX_SOURCES: usize = 8;

pub struct Plan {
    pub columns: Vec<String>,
    /// The whole query, perhaps with key columns after its own.
    pub sql: String,
    pub params: Vec<Value>,
    pub inputs: Inputs,
    pub identity: Identity,
    pub keyed: Option<Keyed>,
    /// Whether the query may say in which order its rows come.
    pub ordered: bool,
}

/// What makes a row of one result the same row in the next, so that it is updated and not replaced.
pub enum Identity {
    /// The keys of the rows that it was joined from, the anchor's first.
    Keys(Anchored),
    /// These of its cells, and its place among rows that share them.
    Cells(Vec<usize>),
}

impl Plan {
    pub fn new(statement: &Statement, view: &View) -> Result<Self> {
        let tokens = lexer::tokenize(&statement.sql);
        let tokens = lexer::statements(&tokens).next().unwrap_or_default();
        let sql = &statement.sql[..tokens.last().map_or(0, Token::end)];
        let columns: Vec<_> = view.conn.prepare(sql)?.column_names().map(str::to_owned).collect();
        let params = Parameters::of(tokens, &statement.params);
        let mut plan = Self {
            sql: sql.to_owned(),
            inputs: Inputs::of(sql, &params, &view.catalog),
            identity: Identity::Cells((0..columns.len()).collect()),
            keyed: None,
            ordered: true,
            params: params.values.clone(),
            columns,
        };
        let select = Select::parse(tokens, &view.catalog);
        if let Some(select) = select.filter(|select| select.sources.len() <= MAX_SOURCES) {
            plan.refine(&select, &params, view)?;
        }
        Ok(plan)
    }

    /// Whether the schema has changed in a way that bears on it.
    pub fn is_outdated(&self, statement: &Statement, catalog: &meshrow_schema::Catalog) -> bool {
        let tokens = lexer::tokenize(&statement.sql);
        let tokens = lexer::statements(&tokens).next().unwrap_or_default();
        let sql = &statement.sql[..tokens.last().map_or(0, Token::end)];
        Inputs::of(sql, &Parameters::of(tokens, &statement.params), catalog).schema
            != self.inputs.schema
    }

    fn refine(&mut self, select: &Select, params: &Parameters, view: &View) -> Result<()> {
        let equalities = equalities::find(select, params, &view.conn);
        self.inputs.tables = select.sources.iter().map(|source| source.table.id).collect();
        self.keyed = Keyed::plan(select, &equalities, &view.catalog);

        let (aggregates, items) = (aggregates(view)?, select.items());
        let sums = |tokens: &[Token]| {
            let called =
                |pair: &[Token]| pair[1].is("(").then(|| pair[0].unquoted().to_lowercase());
            tokens.windows(2).filter_map(called).any(|name| aggregates.contains(&name))
        };
        if select.has("GROUP") || sums(select.head) || sums(select.tail) {
            let starred = items.iter().any(|item| item.last().is_some_and(|token| token.is("*")));
            if !starred && items.len() == self.columns.len() {
                self.identity =
                    Identity::Cells((0..items.len()).filter(|at| !sums(items[*at])).collect());
            }
        } else if !select.head[1].is("DISTINCT") && !select.has("LIMIT") && !select.has("HAVING") {
            let anchor = Anchored::choose(select, &equalities);
            let others = (0..select.sources.len()).filter(|source| *source != anchor);
            let keys = [anchor].into_iter().chain(others).flat_map(|source| {
                let source = &select.sources[source];
                let qualified =
                    |key: &Column| format!(", {}.{}", quote(&source.alias), quote(&key.name));
                source.table.key_columns().map(qualified).collect::<Vec<_>>()
            });
            let head = render(select.head) + &keys.collect::<String>();
            self.sql = format!("{head} {}", &self.sql[select.from[0].offset..]);
            self.ordered = select.has("ORDER");
            let params = self.params.len();
            self.identity =
                Identity::Keys(Anchored::plan(select, &equalities, anchor, &head, params));
        }
        Ok(())
    }
}

/// The names of SQLite's aggregate and window functions.
fn aggregates(view: &View) -> Result<&'static HashSet<String>> {
    static NAMES: std::sync::OnceLock<HashSet<String>> = std::sync::OnceLock::new();
    if let Some(names) = NAMES.get() {
        return Ok(names);
    }
    let mut list = view.conn.prepare("SELECT name FROM pragma_function_list WHERE type <> 's'")?;
    let names = list.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    Ok(NAMES.get_or_init(|| names))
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
