//! A frozen copy of how the previous release rewrote a statement before hashing it for an
//! idempotency key.
//!
//! Stored keys depend on it, so its output must never change. That output is only hashed.
//! [`crate::Normaliser`] rewrites the statements that run.

mod compared;

use std::collections::{HashMap, HashSet};

use meshrow_model::{Params, Statement, Value};
use meshrow_values::Type;

use self::compared::Shapes;
use crate::forms::regular_literal;
use crate::lexer::{self, Kind, Token, closing, items, outermost, tokenize};
use crate::syntax::Tokens;
use crate::{Catalog, Column, Table};

/// The function that converts a value, and leaves one that it cannot read as it is.
const LENIENT: &str = "pg_regular_if_valid";
/// The one that fails instead, for `UPDATE OR IGNORE`. A failed `CHECK` would only skip the row.
const STRICT: &str = "pg_storable";
const SET_ENDERS: &[&str] = &["FROM", "WHERE", "RETURNING", "ON", "ORDER", "LIMIT", ";"];

/// A value, the type that it should have, and the function that converts it.
type Found<'t> = (Tokens<'t>, Type, &'static str);

/// The columns of a schema that have one stored form.
pub struct ReleasedSpelling {
    catalog: Catalog,
    /// By the ids of table and column.
    forms: HashMap<(u32, u32), Type>,
    /// The tables that have any, and the views of those, each with whether that is only JSON.
    names: HashMap<String, bool>,
}

impl ReleasedSpelling {
    pub fn new(catalog: &Catalog) -> Self {
        let (mut forms, mut names) = (HashMap::new(), HashMap::new());
        for table in &catalog.tables {
            let is_json = |column: &&Column| {
                ["json", "jsonb"].contains(&&*column.declared_type.to_ascii_lowercase())
            };
            let json = table.columns.iter().filter(is_json).map(|column| (column, Type::Json));
            for (column, kind) in json.chain(table.regular_columns()) {
                forms.insert((table.id, column.id), kind);
                names.insert(table.name.to_ascii_lowercase(), kind == Type::Json);
            }
        }
        if names.values().any(|only_json| !only_json) {
            names.extend(catalog.views.iter().map(|view| (view.name.to_ascii_lowercase(), false)));
        }
        Self { catalog: catalog.clone(), forms, names }
    }

    pub fn of(&self, statement: &Statement) -> Statement {
        let mut spelled = statement.clone();
        if self.concerns(statement) {
            self.apply(&mut spelled);
        }
        spelled
    }

    fn concerns(&self, statement: &Statement) -> bool {
        let risks_json = risks_json(&statement.params);
        let counts = |only_json: &bool| risks_json || !only_json;
        let is_listed =
            |token: Token| token.is_name() && self.names.get(&lower(&token)).is_some_and(counts);
        self.names.values().any(counts) && lexer::tokens(&statement.sql).any(is_listed)
    }

    fn apply(&self, statement: &mut Statement) {
        let tokens = tokenize(&statement.sql);
        let (tables, views) = self.catalog.named_in(&tokens);
        let mut derived = derived_names(&tokens);
        derived.extend(views.iter().flat_map(|view| derived_names(&tokenize(&view.sql))));
        let shapes = Shapes::new(&tokens);
        let search = Search { forms: &self.forms, tokens: &tokens, shapes, tables, derived };
        let (mut found, risks_json) =
            (search.stored().unwrap_or_default(), risks_json(&statement.params));
        found.extend(search.compared(&found));
        found.sort_by_key(|(value, ..)| (value[0].offset, std::cmp::Reverse(value.len())));

        let places = sole_parameters(&tokens);
        let (mut sql, mut copied, mut closers) = (String::new(), 0, Vec::<(usize, Type)>::new());
        let mut copy_to = |sql: &mut String, closers: &mut Vec<(usize, Type)>, to: usize, skip| {
            while let Some((end, kind)) = closers.pop_if(|(end, _)| *end <= to) {
                *sql += &format!("{}, {})", &statement.sql[copied..end], kind.oid());
                copied = end;
            }
            *sql += &statement.sql[copied..to];
            copied = to + skip;
        };
        found.dedup_by_key(|(value, ..)| (value[0].offset, value.len()));
        for (value, kind, function) in found {
            let (first, end) = (value[0], value[value.len() - 1].end());
            let is_single = value.len() == 1;
            let given = match (&mut statement.params, places.get(&first.offset)) {
                (Params::Positional(values), Some(&at)) if is_single => values.get_mut(at),
                _ => None,
            };
            let function = if kind == Type::Json { "pg_json_given" } else { function };
            let is_done = if kind == Type::Json {
                !(risks_json && is_single && first.kind == Kind::Parameter)
            } else if let Some(given) = given {
                let normal = meshrow_values::normalise(given, kind).map(|normal| *given = normal);
                normal.is_ok() || function == LENIENT
            } else if let Some(text) = regular_literal(&first, kind).filter(|_| is_single) {
                copy_to(&mut sql, &mut closers, first.offset, first.text.len());
                sql += &format!(" {text} ");
                true
            } else {
                is_single && is_plain_constant(&first) && function == LENIENT
            };
            if !is_done {
                copy_to(&mut sql, &mut closers, first.offset, 0);
                sql += &format!(" {function}(");
                closers.push((end, kind));
            }
        }
        copy_to(&mut sql, &mut closers, statement.sql.len(), 0);
        statement.sql = sql;
    }
}

/// Whether a JSON column would not keep one of these as the client meant it. In a request, an array
/// of small numbers is taken for a blob. And SQLite rounds a long number that is given as text.
fn risks_json(params: &Params) -> bool {
    let is_risky = |value: &Value| match value {
        Value::Blob(_) => true,
        Value::Text(text) => meshrow_values::is_long_number(text),
        _ => false,
    };
    match params {
        Params::Positional(values) => values.iter().any(is_risky),
        Params::Named(values) => values.values().any(is_risky),
    }
}

fn lower(name: &Token) -> String {
    name.unquoted().to_ascii_lowercase()
}

fn is_plain_constant(token: &Token) -> bool {
    matches!(token.kind, Kind::Number | Kind::String) || token.is_any(&["NULL", "TRUE", "FALSE"])
}

fn is_given(token: &Token) -> bool {
    matches!(token.kind, Kind::String | Kind::Parameter)
}

/// For each positional parameter that is used once: where it is in the text, and among the values.
fn sole_parameters(tokens: Tokens) -> HashMap<usize, usize> {
    let (mut uses, mut highest) = (HashMap::<usize, Vec<usize>>::new(), 0_usize);
    for token in tokens.iter().filter(|token| token.kind == Kind::Parameter) {
        let Some(digits) = token.text.strip_prefix('?') else { return HashMap::new() };
        let number = digits.parse().unwrap_or(highest.saturating_add(1));
        highest = highest.max(number);
        uses.entry(number.wrapping_sub(1)).or_default().push(token.offset);
    }
    uses.into_iter().filter(|(_, uses)| uses.len() == 1).map(|(at, uses)| (uses[0], at)).collect()
}

/// Names that the text gives to computed values, which then may not be the columns so called.
fn derived_names(tokens: Tokens) -> HashSet<String> {
    let mut names = HashSet::new();
    for (at, pair) in tokens.windows(2).enumerate() {
        let before = tokens[..at].last();
        if pair[1].is_name() && pair[0].is_any(&["AS", ")", "END"]) {
            names.extend(
                Some(lower(&pair[1])).filter(|it| before.is_none_or(|own| lower(own) != *it)),
            );
        }
        // The list of columns of a view or of a WITH query.
        let next = tokens.get(at + 2);
        if pair[0].is(")")
            && pair[1].is("AS")
            && next.is_some_and(|it| it.is_any(&["(", "SELECT", "WITH", "NOT", "MATERIALIZED"]))
        {
            let list = tokens[..at].iter().rev().take_while(|it| it.is_name() || it.is(","));
            names.extend(list.map(lower));
        }
    }
    names
}

/// Finds values, each with the type that it should have.
struct Search<'t> {
    forms: &'t HashMap<(u32, u32), Type>,
    tokens: Tokens<'t>,
    shapes: Shapes<'t>,
    tables: Vec<&'t Table>,
    derived: HashSet<String>,
}

impl<'t> Search<'t> {
    fn form(&self, table: &Table, column: &str) -> Option<Type> {
        self.forms.get(&(table.id, table.column(column)?.id)).copied()
    }

    /// The values that the statement stores.
    fn stored(&self) -> Option<Vec<Found<'t>>> {
        let (at, verb) = outermost(self.tokens).find(|(_, it)| it.is_any(&["INTO", "UPDATE"]))?;
        let mut rest = &self.tokens[at + 1..];
        let ignores = verb.is("UPDATE") && lexer::starts_with(rest, &["OR", "IGNORE"]);
        rest = rest.get(if rest.first()?.is("OR") { 2 } else { 0 }..)?;
        rest = rest.get(if rest.get(1)?.is(".") { 2 } else { 0 }..)?;
        let name = rest.first()?.unquoted();
        let table = self.tables.iter().find(|table| table.name.eq_ignore_ascii_case(&name))?;
        let mut found = match verb.is("INTO") {
            true => self.inserted(table, rest).unwrap_or_default(),
            false => Vec::new(),
        };
        for (at, _) in outermost(rest).filter(|(_, token)| token.is("SET")) {
            let list = &rest[at + 1..];
            let ends = |&(at, token): &(usize, &Token)| {
                token.is_any(SET_ENDERS) && !list[..at].last().is_some_and(|it| it.is("DISTINCT"))
            };
            let end = outermost(list).find(ends).map_or(list.len(), |(at, _)| at);
            for assignment in items(&list[..end]) {
                let Some((at, _)) = outermost(assignment).find(|(_, it)| it.is("=")) else {
                    continue;
                };
                let names: Vec<_> = assignment[..at].iter().filter(|it| it.is_name()).collect();
                let value = &assignment[at + 1..];
                let values = if names.len() > 1 { self.shapes.row(value) } else { vec![value] };
                let typed =
                    |(name, value): (&Token, _)| Some((value, self.form(table, &name.unquoted())?));
                found.extend(names.into_iter().zip(values).filter_map(typed));
            }
        }
        found.retain(|(value, _)| !value.is_empty());
        let function = if ignores { STRICT } else { LENIENT };
        Some(found.into_iter().map(|(value, kind)| (value, kind, function)).collect())
    }

    /// `rest` starts at the table's name.
    fn inserted(&self, table: &Table, rest: Tokens<'t>) -> Option<Vec<(Tokens<'t>, Type)>> {
        let (at, word) =
            outermost(rest).find(|(_, it)| it.is_any(&["VALUES", "SELECT", "WITH"]))?;
        let kinds: Vec<_> = match rest[..at].iter().position(|token| token.is("(")) {
            Some(open) => {
                let names = rest[open..at].iter().filter(|token| token.kind != Kind::Symbol);
                names.map(|name| self.form(table, &name.unquoted())).collect()
            }
            None => {
                let stored = table.columns.iter().filter(|column| column.generated.is_none());
                stored.map(|column| self.form(table, &column.name)).collect()
            }
        };
        let typed = |row: Tokens<'t>| {
            items(row).into_iter().zip(&kinds).filter_map(|(value, kind)| Some((value, (*kind)?)))
        };
        let (mut rest, mut found) = (&rest[at + 1..], Vec::new());
        if word.is("SELECT") {
            let end = outermost(rest).find(|(_, it)| it.is_any(&["FROM", "WHERE", "UNION", ";"]));
            let list = &rest[..end.map_or(rest.len(), |(at, _)| at)];
            let has_star = outermost(list).any(|(_, token)| token.is("*"));
            found.extend(
                typed(list).filter(|(it, _)| !has_star && matches!(it, [it] if is_given(it))),
            );
        }
        while word.is("VALUES") && rest.first().is_some_and(|token| token.is("(")) {
            let close = closing(rest, 0)?;
            found.extend(typed(&rest[1..close]));
            let goes_on = rest.get(close + 1).is_some_and(|token| token.is(","));
            rest = if goes_on { &rest[close + 2..] } else { &[] };
        }
        Some(found)
    }

    /// The type of a column, if every column that the name could stand for has it.
    fn named(&self, qualifier: &Option<String>, name: &str) -> Option<Type> {
        let mut tables: Vec<_> =
            self.tables.iter().filter(|it| it.column(name).is_some()).collect();
        let is_called = |table: &Table, qualifier: &str| {
            let is_alias = |words: &[Token]| {
                words[0].unquoted().eq_ignore_ascii_case(&table.name)
                    && lower(&words[if words[1].is("AS") { 2 } else { 1 }]) == qualifier
            };
            table.name.eq_ignore_ascii_case(qualifier) || self.tokens.windows(3).any(is_alias)
        };
        match qualifier.as_deref().filter(|_| tables.len() > 1 || self.derived.contains(name)) {
            Some(qualifier) => tables.retain(|table| is_called(table, qualifier)),
            None if self.derived.contains(name) => return None,
            None => {}
        }
        let kind = self.form(tables.first()?, name);
        kind.filter(|_| tables.iter().all(|table| self.form(table, name) == kind))
    }
}
