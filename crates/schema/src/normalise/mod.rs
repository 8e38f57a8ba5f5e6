//! Puts the values in a statement of SQLite's dialect into the stored forms of their columns.
//!
//! A [`Reader`] parses the whole statement, resolves its names as SQLite does, and notes every place
//! where a value is stored or compared. [`rewrite`] then converts each value where it is used. A
//! statement that cannot be read, or a value that would have to be in two forms at once, is refused.

pub(crate) mod bind;
mod clock;
pub(crate) mod ddl;
mod defaults;
mod enclosure;
mod expressions;
mod flow;
pub(crate) mod hazards;
mod marks;
mod ordering;
pub(crate) mod portable;
mod queries;
mod reader;
mod recipes;
mod relations;
mod rewrite;
mod sources;
mod trace;

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use meshrow_model::{Params, Statement, Value};
use meshrow_values::{Type, is_inexact_key};
use rusqlite::Connection;
use rusqlite::hooks::{AuthContext, Authorization};

pub use self::clock::with_plain_clock;
use self::flow::{Nature, Storage};
use self::reader::{Reader, target};
use self::recipes::Recipes;
pub use self::relations::MEMBERS_COLUMNS;
use self::relations::{Relations, Target};
use self::rewrite::{Conversions, constant, rewrite};
use crate::Catalog;
use crate::lexer::{self, Kind, Token, tokenize};

const UNREAD: &str = "the node cannot follow this statement's values to their columns' types. \
    Split it into simpler ones";

/// The columns of a schema that ask something of their values.
pub struct Normaliser {
    relations: Relations,
    /// The tables and views that have any, by their names in lower case.
    names: HashMap<String, Needs>,
    /// The names of the columns with [`Storage::NumericKey`], in lower case.
    keys: HashSet<String>,
    recipes: Recipes,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Needs {
    form: bool,
    json: bool,
    key: bool,
    /// It may put an upsert's new value into a JSON document.
    marks: bool,
}

impl Normaliser {
    pub fn new(catalog: &Catalog) -> Self {
        let relations = Relations::new(&catalog.tables, &catalog.views);
        let (mut names, mut keys) = (HashMap::<_, Needs>::new(), HashSet::new());
        for (name, columns) in &relations.columns {
            if columns.iter().any(|column| column.nature.kind().is_some() || column.places > 0)
                || relations.exact_views.contains_key(name)
            {
                names.entry(name.clone()).or_default().form = true;
            }
            for Target { name: column, storage, .. } in
                relations.targets.get(name).into_iter().flatten()
            {
                if *storage == Some(Storage::Json) {
                    names.entry(name.clone()).or_default().json = true;
                } else if *storage == Some(Storage::NumericKey) {
                    names.entry(name.clone()).or_default().key = true;
                    keys.insert(column.to_ascii_lowercase());
                }
            }
        }
        Self { relations, names, keys, recipes: Recipes::default() }
    }

    /// The type of a table's or a view's column, if all its values come from columns of that type,
    /// or from SQLite's functions for times.
    pub fn type_of(&self, relation: &str, at: usize) -> Option<Type> {
        let name = relation.to_ascii_lowercase();
        let nature = self.relations.columns.get(&name)?.get(at)?.nature;
        let has_word =
            |kind| self.relations.stand_ins.get(&name).is_some_and(|it| it.contains(&kind));
        match nature {
            Nature::Shaped(kind) if kind.is_time() => Some(kind),
            _ => nature.kind().filter(|&kind| nature.fits(kind) && !has_word(kind)),
        }
    }

    /// The type that some of a view's values in this column have, while others may be any text.
    pub fn type_among(&self, relation: &str, at: usize) -> Option<Type> {
        self.relations.columns.get(&relation.to_ascii_lowercase())?.get(at)?.nature.kind()
    }

    /// SQL for a timestamp column's default by the transaction's exact time, if it reads the clock.
    pub fn exact_default(&self, table: &str, column: &str) -> Option<&str> {
        let targets = self.relations.targets.get(&table.to_ascii_lowercase())?;
        target(targets, column)?.exact_default.as_deref()
    }

    /// A subquery to read in place of a view, if SQLite's clock meets a timestamp column there.
    pub fn exact_view(&self, name: &str) -> Option<&str> {
        self.relations.exact_views.get(&name.to_ascii_lowercase()).map(String::as_str)
    }

    /// What [`apply`](Self::apply) makes of a statement that it [concerns](Self::concerns). This is
    /// quick for a text that has come before. Any other is parsed only while `reserve`'s result is held.
    pub fn convert<'a, R, E>(
        &self,
        statement: &'a Statement,
        reserve: impl FnOnce() -> Result<R, E>,
    ) -> Result<Cow<'a, Statement>, E> {
        if let Some(converted) = self.recipes.follow(statement) {
            return Ok(converted);
        }
        let (needs, mut conversions) = (self.needs(&statement.sql), Conversions::default());
        let mut converted = Cow::Borrowed(statement);
        if self.has_work(statement, needs) {
            let _room = reserve()?;
            self.apply_noting(converted.to_mut(), &mut conversions);
        }
        self.recipes.learn(statement, needs, &converted.sql, conversions);
        Ok(if *converted == *statement { Cow::Borrowed(statement) } else { converted })
    }

    /// Whether [`apply`](Self::apply) may change the statement.
    pub fn concerns(&self, statement: &Statement) -> bool {
        self.has_work(statement, self.needs(&statement.sql))
    }

    /// Those of all that it names.
    fn needs(&self, sql: &str) -> Needs {
        let (mut needs, mut name) = (Needs::default(), String::new());
        let mut is_upsert = false;
        for token in lexer::tokens(sql).filter(|it| it.is_name() || it.kind == Kind::String) {
            lower(&token, &mut name);
            let own = self.names.get(&name).copied().unwrap_or_default();
            needs.form |= own.form || name == "meshrow_members";
            (needs.json, needs.key) = (needs.json || own.json, needs.key || own.key);
            is_upsert |= name == "conflict";
            needs.marks |= is_upsert && marks::embeds(&name);
        }
        needs
    }

    fn has_work(&self, statement: &Statement, needs: Needs) -> bool {
        needs.form
            || needs.marks
            || needs.json && risks_json(&statement.params)
            || needs.key && self.may_round_key(statement)
    }

    /// Whether the statement may write a key that is computed, or is a long real. Most do not, and
    /// this spares them the parser.
    fn may_round_key(&self, statement: &Statement) -> bool {
        let (mut depth, mut clause, mut name) = (0_i32, "", String::new());
        let risks_params = statement.params.is_empty() || risks_key(&statement.params);
        lexer::tokens(&statement.sql).any(|token| {
            depth += i32::from(token.is("(")) - i32::from(token.is(")"));
            let starts = ["INTO", "VALUES", "SET", "WHERE", "ON", "RETURNING"];
            if let Some(word) = starts.into_iter().find(|word| depth == 0 && token.is(word)) {
                clause = word;
                return false;
            }
            match (clause, token.kind) {
                ("INTO", _) => token.is_any(&["SELECT", "WITH"]),
                ("VALUES", Kind::Parameter) => risks_params,
                ("VALUES", Kind::Number | Kind::String) => {
                    constant(&token).is_some_and(|value| is_inexact_key(&value))
                }
                ("VALUES", Kind::Blob) => false,
                ("VALUES", _) => !token.is_any(&["(", ")", ",", ";", "NULL", "TRUE", "FALSE"]),
                ("SET", Kind::Word | Kind::Quoted | Kind::String) => {
                    lower(&token, &mut name);
                    self.keys.contains(&name)
                }
                _ => false,
            }
        })
    }

    /// Changes the statement's text, its parameters or both. It may lack its parameters. A statement
    /// that must be refused becomes one that fails with the reason.
    pub fn apply(&self, statement: &mut Statement) {
        self.apply_noting(statement, &mut Conversions::default());
    }

    fn apply_noting(&self, statement: &mut Statement, conversions: &mut Conversions) {
        let tokens = tokenize(&statement.sql);
        let mut reader = Reader::new(&self.relations, &tokens);
        let rewritten = match reader.statement() {
            Ok(()) => rewrite(&reader, &statement.sql, &mut statement.params, conversions),
            Err(_) if syntax_error(&statement.sql).is_some() => return,
            Err(_) => Err(crate::Error::refused(UNREAD)),
        };
        match rewritten {
            Ok(sql) => statement.sql = sql,
            Err(reason) => {
                conversions.has_failed = true;
                let reason = reason.to_string().replace('\'', "''");
                *statement = Statement::new(format!("SELECT pg_refuse('{reason}')"), []);
            }
        }
    }
}

/// The error of SQLite's parser, if that rejects the text.
pub fn syntax_error(sql: &str) -> Option<String> {
    const SIGNS: [&str; 4] = ["syntax error", "incomplete input", "unrecognized token", "too many"];
    let parse = || {
        let mut conn = Connection::open_in_memory()?;
        conn.authorizer(Some(|_: AuthContext<'_>| Authorization::Deny))?;
        conn.prepare(sql).map(drop)
    };
    let message = parse().err().map(|error| crate::error::sqlite_message(&error));
    message.filter(|it| !it.starts_with("no such") && SIGNS.iter().any(|sign| it.contains(sign)))
}

fn lower(name: &Token, into: &mut String) {
    into.clear();
    match name.kind {
        Kind::Word => into.push_str(name.text),
        _ => into.push_str(&name.unquoted()),
    }
    into.make_ascii_lowercase();
}

fn any_value(params: &Params, test: impl Fn(&Value) -> bool) -> bool {
    match params {
        Params::Positional(values) => values.iter().any(test),
        Params::Named(values) => values.values().any(test),
    }
}

/// Whether a JSON column might not keep one of these as the client meant it. In a request, an array
/// of small numbers is taken for a blob. And SQLite rounds a long number that is given as text.
fn risks_json(params: &Params) -> bool {
    any_value(params, |value| match value {
        Value::Blob(_) => true,
        Value::Text(text) => meshrow_values::is_long_number(text),
        _ => false,
    })
}

fn risks_key(params: &Params) -> bool {
    any_value(params, is_inexact_key)
}
