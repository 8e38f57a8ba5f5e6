//! Finds a statement's parameters, and what it may read, from its tokens alone.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use meshrow_api::{self as api, Params};
use meshrow_core::rows::{TableId, Value};
use meshrow_schema::lexer::{Kind, Token, closing, items, render_with, tokenize};
use meshrow_schema::{Catalog, Table};

use crate::view::View;
use crate::watches::Columns;

/// The statement with a number on each parameter, so that its pieces can be moved about, and the values.
pub fn number_parameters(tokens: &[Token], params: &Params) -> (String, Vec<Value>) {
    let (mut names, mut indexes) = (Vec::<&str>::new(), HashMap::new());
    for token in tokens.iter().filter(|token| token.kind == Kind::Parameter) {
        let index = match token.text.strip_prefix('?') {
            Some(digits) => digits.parse().ok().and_then(|n: usize| n.checked_sub(1)),
            None => names.iter().position(|name| *name == token.text),
        };
        let index = index.unwrap_or(names.len());
        names.resize(names.len().max(index + 1), "");
        if names[index].is_empty() {
            names[index] = token.text;
        }
        indexes.insert(token.offset, index);
    }
    let given = names.iter().enumerate().map(|(index, name)| match params {
        Params::Positional(values) => values.get(index),
        Params::Named(values) => values.get(*name).or_else(|| values.get(name.get(1..)?)),
    });
    let sql = render_with(tokens, |token| Some(format!(" ?{} ", indexes.get(&token.offset)? + 1)));
    (sql, given.map(|value| value.map_or(Value::Null, stored)).collect())
}

fn stored(value: &api::Value) -> Value {
    match value {
        api::Value::Null => Value::Null,
        api::Value::Integer(number) => Value::Integer(*number),
        api::Value::Real(number) => Value::Real(*number),
        api::Value::Text(text) => Value::Text(text.clone().into()),
        api::Value::Blob(bytes) => Value::Blob(bytes.clone()),
    }
}

/// All that a result may depend on.
#[derive(Default)]
pub struct Inputs {
    /// Every table that is named anywhere.
    pub tables: BTreeSet<TableId>,
    /// The result may change by itself, with the clock or by chance.
    pub volatile: bool,
    /// The columns of those tables whose values may bear on the result.
    pub columns: Vec<Columns>,
    /// It may say in which order its rows come.
    pub ordered: bool,
    /// Differs after any schema change that may bear on the query, and when one of its indexes
    /// comes into use or goes out of it.
    pub schema: u64,
}

impl Inputs {
    pub fn of(sql: &str, params: &[Value], View { catalog, suspended, .. }: &View) -> Self {
        let now = |value: &Value| matches!(value, Value::Text(text) if means_now(text));
        let tokens = tokenize(sql);
        let (tables, views) = catalog.named_in(&tokens);
        let varies = |tokens: &[Token]| {
            let name = |at: usize| tokens[at].unquoted().to_ascii_lowercase();
            (0..tokens.len()).any(|at| is_volatile(tokens, at, &name(at)))
        };
        let volatile = params.iter().any(now)
            || varies(&tokens)
            || views.iter().any(|view| varies(&tokenize(&view.sql)));
        let mut texts: Vec<_> = views.iter().map(|view| view.sql.as_str()).collect();
        texts.sort_unstable();
        let words: Vec<_> = texts.iter().flat_map(|sql| tokenize(sql)).chain(tokens).collect();
        let names: Vec<_> =
            words.iter().map(|token| token.unquoted().to_ascii_lowercase()).collect();
        let reads_schema =
            |name: &String| ["sqlite_", "pragma_"].iter().any(|it| name.starts_with(it));

        let mut schema = DefaultHasher::new();
        let all = || (catalog.version, Vec::from_iter(suspended.iter().map(|it| &it.name)));
        (texts, names.iter().any(reads_schema).then(all)).hash(&mut schema);
        for table in &tables {
            (table.id, &table.sql, table.next_column_id).hash(&mut schema);
            let indexes =
                catalog.indexes.iter().filter(|it| it.table.eq_ignore_ascii_case(&table.name));
            indexes.for_each(|index| (&index.sql, suspended.contains(index)).hash(&mut schema));
        }
        Self {
            tables: tables.iter().map(|table| table.id).collect(),
            volatile,
            ordered: names.iter().any(|name| name == "order"),
            columns: tables.iter().flat_map(|it| columns_read(it, &words, catalog)).collect(),
            schema: schema.finish(),
        }
    }
}

/// The columns that the words name. Those of the key and of indexes count too, since they decide in
/// which order SQLite meets the rows.
fn columns_read(table: &Table, words: &[Token], catalog: &Catalog) -> Vec<Columns> {
    let takes_all = |pair: &[Token]| {
        pair[1].is("*") && pair[0].is_any(&["SELECT", "DISTINCT", "ALL", ",", "."])
            || pair[0].is("NATURAL")
            || pair[0].is("IN") && !pair[1].is("(")
    };
    if words.windows(2).any(takes_all) || table.columns.iter().any(|it| it.generated.is_some()) {
        return vec![(table.id, None)];
    }
    let indexes = catalog.indexes.iter().filter(|it| it.table.eq_ignore_ascii_case(&table.name));
    let indexed: Vec<_> = indexes.flat_map(|index| tokenize(&index.sql)).collect();
    let names = words.iter().chain(&indexed).map(|word| word.unquoted().to_ascii_lowercase());
    let names: HashSet<_> = names.collect();
    let read = table.columns.iter().filter(|column| {
        table.is_key(column.id) || names.contains(&column.name.to_ascii_lowercase())
    });
    read.map(|column| (table.id, Some(column.id))).collect()
}

fn means_now(text: &[u8]) -> bool {
    ["now", "subsec", "subsecond"].iter().any(|word| word.as_bytes().eq_ignore_ascii_case(text))
}

fn is_volatile(tokens: &[Token], at: usize, name: &str) -> bool {
    let arguments = || {
        tokens.get(at + 1).filter(|token| token.is("("))?;
        let list = &tokens[at + 2..closing(tokens, at + 1)?];
        Some(if list.is_empty() { 0 } else { items(list).len() })
    };
    match name {
        "current_date" | "current_time" | "current_timestamp" => true,
        "random" | "randomblob" => arguments().is_some(),
        "date" | "time" | "datetime" | "julianday" | "unixepoch" => arguments() == Some(0),
        "strftime" => arguments() == Some(1),
        _ => tokens[at].kind != Kind::Word && means_now(name.as_bytes()),
    }
}
