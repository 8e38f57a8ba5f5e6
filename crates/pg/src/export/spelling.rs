//! Gives tables and columns names that PostgreSQL takes, and writes expressions with those names.

use std::collections::{HashMap, HashSet};

use meshrow_schema::lexer::{Kind, Token, render_with, starts_with};
use meshrow_schema::quote;

use crate::names;

/// Words that PostgreSQL reserves, and that are no keywords of SQLite's.
const NAMES_TO_SQLITE: &str = "analyse any array asymmetric authorization both concurrently \
    current_catalog current_role current_schema current_user fetch freeze grant ilike lateral leading \
    localtime localtimestamp only overlaps placing session_user similar some symmetric tablesample \
    trailing user variadic verbose";

/// The names in one schema, or in one table.
pub(super) struct Names(HashSet<String>);

fn is_allowed(name: &str) -> bool {
    !name.is_empty() && names::fold(name, true) == name && !names::is_system_column(name)
}

impl Names {
    /// Those that will be asked for. One that PostgreSQL takes is not given to another.
    pub fn new<'n>(wanted: impl IntoIterator<Item = &'n String>) -> Self {
        Self(wanted.into_iter().map(|it| it.to_ascii_lowercase()).collect())
    }

    /// For one of the names that this was made with.
    pub fn of(&mut self, name: &str) -> String {
        if is_allowed(name) { name.to_owned() } else { self.like(name) }
    }

    /// A further name.
    pub fn like(&mut self, name: &str) -> String {
        let stem = &name[..name.floor_char_boundary(56)];
        let all = [name.to_owned()].into_iter().chain((1..).map(|at| format!("{stem}_{at}")));
        let mut free = all.filter(|it| is_allowed(it) && self.0.insert(it.to_ascii_lowercase()));
        free.next().expect("there is no end to them")
    }
}

/// What each name stands for in an expression, by its lower case. SQLite ignores case, and PostgreSQL
/// does not.
#[derive(Default)]
pub(super) struct Spellings {
    known: HashMap<String, Option<String>>,
    /// Those of tables and views.
    relations: HashSet<String>,
}

impl Spellings {
    /// Without a `new` name, or with two, an expression that has this one cannot be written.
    pub fn add(&mut self, old: &str, new: Option<&str>) {
        let known = self.known.entry(old.to_ascii_lowercase()).or_insert(new.map(str::to_owned));
        known.take_if(|known| Some(known.as_str()) != new);
    }

    /// PostgreSQL would look for a name like `pg_class` in its catalog first.
    pub fn add_relation(&mut self, old: &str, new: &str) {
        self.add(old, Some(new).filter(|it| !it.starts_with("pg_")));
        self.relations.insert(old.to_ascii_lowercase());
    }

    pub fn write(&self, tokens: &[Token]) -> Option<String> {
        // PostgreSQL's shifts wrap around at the width of the type.
        if tokens.iter().any(|it| it.is_any(&["<<", ">>"])) {
            return None;
        }
        let qualifiers = tokens.windows(2).filter(|it| it[1].is("."));
        let qualifiers: HashSet<_> = qualifiers.map(|it| it[0].text.to_ascii_lowercase()).collect();
        let mut replaced = HashMap::new();
        for (at, token) in tokens.iter().enumerate().filter(|(_, it)| it.is_name()) {
            let (is_word, lower) =
                (token.kind == Kind::Word, token.unquoted().to_ascii_lowercase());
            let name = match self.known.get(&lower) {
                _ if is_word && starts_with(&tokens[at + 1..], &["("]) => continue,
                Some(known) => known.as_ref()?,
                None => &lower,
            };
            // A word may also be a keyword here, so it is left alone where that gives the same name.
            let is_name = tokens[..at].last().is_some_and(|it| it.is("."))
                || self.relations.contains(&lower)
                || qualifiers.contains(&lower)
                || NAMES_TO_SQLITE.split_whitespace().any(|it| it == lower);
            if !is_word || *name != lower || is_name && names::is_reserved(&lower) {
                replaced.insert(token.offset, quote(name));
            }
        }
        Some(render_with(tokens, |token| replaced.get(&token.offset).cloned()))
    }
}
