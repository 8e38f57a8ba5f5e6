//! How large an expression can get. Generated columns can read each other, so a short statement can
//! double the work, or the length of a value, many times over.

use std::collections::HashMap;

use crate::error::refuse;
use crate::lexer::{Token, closing, items, starts_with, tokenize};
use crate::syntax::{TableSyntax, Tokens, clauses};
use crate::{Error, Generated, Table};

/// What the generated columns that one definition reads may add to it, once they are written out.
const MAX_ADDED_TOKENS: u64 = 20_000;
/// How many times longer than a column's value an expression's result may be, at worst.
pub(crate) const MAX_GROWTH: u64 = 256;

/// Upper bounds for one expression.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    /// Its length, with the generated columns that it reads written out.
    tokens: u64,
    /// How many times longer than the longest stored value its result is.
    pub growth: u64,
}

/// The sizes of a table's generated columns, by their names in lower case.
pub(crate) struct Sizes(HashMap<String, Size>);

impl Sizes {
    /// Takes a `CREATE TABLE` statement, which SQLite need not have accepted.
    pub fn new(table: Tokens) -> Self {
        let columns = TableSyntax::parse(table).map(|it| it.columns).unwrap_or_default();
        let generated = |it: Tokens<'_>| !clauses(it, "AS").is_empty();
        let mut waiting: HashMap<_, _> = (columns.into_iter().filter(|it| generated(it)))
            .map(|it| (lower_name(&it[0]), clauses(it, "AS")[0]))
            .collect();
        let mut sizes = Self(HashMap::new());
        // A column is measured after those that it reads, which a walk in depth finds.
        let mut path: Vec<_> = waiting.keys().cloned().map(|name| (name, None)).collect();
        path.sort_by(|a, b| a.0.cmp(&b.0));
        while let Some((name, entered)) = path.pop() {
            if let Some(expression) = entered {
                sizes.0.insert(name, sizes.of(expression));
            } else if let Some(expression) = waiting.remove(&name) {
                path.push((name, Some(expression)));
                path.extend(names(expression).map(|name| (name, None)));
            }
        }
        sizes
    }

    /// Refuses a definition that SQLite could not compile in reasonable time and memory.
    pub fn check(&self, definition: Tokens) -> Result<(), Error> {
        let read = names(definition).filter_map(|name| self.0.get(&name));
        if read.fold(0, |sum, it| it.tokens.saturating_add(sum)) > MAX_ADDED_TOKENS {
            refuse!("written out, its generated columns come to over {MAX_ADDED_TOKENS} tokens");
        }
        Ok(())
    }

    pub fn of(&self, expression: Tokens) -> Size {
        let read = names(expression).filter_map(|name| self.0.get(&name));
        let mut size = read.fold(Size { tokens: expression.len() as u64, growth: 1 }, |sum, it| {
            Size { tokens: sum.tokens.saturating_add(it.tokens), growth: sum.growth.max(it.growth) }
        });
        let (mut pieces, mut hex_ends, mut doublings) = (1, Vec::new(), 0);
        for (at, token) in expression.iter().enumerate() {
            pieces += u64::from(token.is("||"));
            let is_call = token.is_name() && starts_with(&expression[at + 1..], &["("]);
            let Some(close) = is_call.then(|| closing(expression, at + 1)).flatten() else {
                continue;
            };
            let arguments = || items(&expression[at + 2..close]).len() as u64;
            match lower_name(token).as_str() {
                "concat" => pieces += arguments(),
                "concat_ws" => pieces = pieces.saturating_mul(2 * arguments()),
                "hex" => {
                    hex_ends.retain(|end| *end > at);
                    hex_ends.push(close);
                    doublings = doublings.max(hex_ends.len() as u32);
                }
                _ => {}
            }
            pieces = pieces.min(u32::MAX.into());
        }
        let factor = pieces.saturating_mul(2_u64.saturating_pow(doublings));
        size.growth = size.growth.saturating_mul(factor);
        size
    }
}

fn names(expression: Tokens) -> impl Iterator<Item = String> {
    expression.iter().filter(|token| token.is_name()).map(lower_name)
}

fn lower_name(token: &Token) -> String {
    token.unquoted().to_ascii_lowercase()
}

impl Table {
    /// How many times longer than its longest written value a row can be, with its stored generated columns.
    pub fn row_growth(&self) -> u64 {
        let stored: Vec<_> =
            self.columns.iter().filter(|it| it.generated == Some(Generated::Stored)).collect();
        let tokens = if stored.is_empty() { Vec::new() } else { tokenize(&self.sql) };
        let sizes = Sizes::new(&tokens);
        let growths = stored.iter().filter_map(|it| sizes.0.get(&it.name.to_ascii_lowercase()));
        // One that may grow further reads a single value, and so is no longer than a row as it is written.
        self.stored_columns().count() as u64
            + growths.map(|it| it.growth.min(MAX_GROWTH)).sum::<u64>()
    }
}
