//! Which table, view, index or column a name stands for, by PostgreSQL's rules.
//!
//! SQLite ignores case, and PostgreSQL does not. A name that the schema holds in double quotes has
//! only that spelling. One that it holds bare, with capitals from SQLite's dialect, is shown with
//! them, and also answers to the lower case that PostgreSQL would have given it.

use meshrow_schema::lexer::{Kind, Token, closing, items, tokenize, tokens};
use meshrow_schema::{Catalog, Column, Index, Table, View, quote};

use crate::error::Error;

pub(crate) const MAX_NAME_BYTES: usize = 63;

/// Words that PostgreSQL takes for the name of a table or a column only in quotes.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization binary both \
    case cast check collate collation column concurrently constraint create cross current_catalog \
    current_date current_role current_schema current_time current_timestamp current_user default \
    deferrable desc distinct do else end except false fetch for foreign freeze from full grant group \
    having ilike in initially inner intersect into is isnull join lateral leading left like limit \
    localtime localtimestamp natural not notnull null offset on only or order outer overlaps placing \
    primary references returning right select session_user similar some symmetric table tablesample \
    then to trailing true union unique user using variadic verbose when where window with";

pub(crate) fn is_reserved(name: &str) -> bool {
    static WORDS: std::sync::LazyLock<Vec<&str>> =
        std::sync::LazyLock::new(|| RESERVED.split(' ').collect());
    WORDS.binary_search(&name).is_ok()
}

/// Further words that it puts in quotes when it prints a name.
const KEYWORDS: &str = "between bigint bit boolean char character coalesce dec decimal exists extract \
    float greatest grouping inout int integer interval least national nchar none normalize nullif \
    numeric out overlay position precision real row setof smallint substring time timestamp treat trim \
    values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi \
    xmlroot xmlserialize xmltable";

pub(crate) fn quote_if_needed(name: &str) -> String {
    let is_plain =
        name.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_')
            && name.starts_with(|it: char| !it.is_ascii_digit());
    match is_plain && !is_reserved(name) && !KEYWORDS.split(' ').any(|it| it == name) {
        true => name.to_owned(),
        false => quote(name),
    }
}

/// The name of a table's primary key, and of its index.
pub(crate) fn of_key(table: &Table) -> String {
    match tokenize(&table.sql).windows(3).find(|it| it[0].is("CONSTRAINT") && it[2].is("PRIMARY")) {
        Some(words) => of_token(&words[1]),
        None => of_unnamed_key(&table.name),
    }
}

pub(crate) fn of_unnamed_key(table: &str) -> String {
    const SUFFIX: &str = "_pkey";
    table[..table.floor_char_boundary(MAX_NAME_BYTES - SUFFIX.len())].to_owned() + SUFFIX
}

/// Whether every table has a column of this name in PostgreSQL.
pub(crate) fn is_system_column(name: &str) -> bool {
    ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"].contains(&name)
}

fn cut(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

/// PostgreSQL cuts a long name short, and puts it in lower case unless it is quoted.
pub(crate) fn fold(name: &str, is_quoted: bool) -> String {
    if is_quoted { cut(name).to_owned() } else { cut(name).to_ascii_lowercase() }
}

pub(crate) fn of_token(token: &Token) -> String {
    fold(&token.unquoted(), token.kind != Kind::Word)
}

/// Whether `name`, which is [folded](fold), stands for what the schema calls `stored`.
pub(crate) fn matches(stored: &str, name: &str, is_bare: impl FnOnce() -> bool) -> bool {
    let is_lower = || !name.contains(|it: char| it.is_ascii_uppercase());
    cut(stored) == name || cut(stored).eq_ignore_ascii_case(name) && is_lower() && is_bare()
}

fn is_quoted(token: &Token) -> bool {
    token.text.starts_with('"')
}

/// `sql` creates the object.
fn is_called(stored: &str, sql: &str, name: &str) -> bool {
    matches(stored, name, || tokens(sql).nth(2).is_some_and(|it| !is_quoted(&it)))
}

/// Long names may be the same once they are cut, and then the name stands for neither.
fn only<T>(mut found: impl Iterator<Item = T>) -> Option<T> {
    found.next().filter(|_| found.next().is_none())
}

pub(crate) fn table_called<'c>(catalog: &'c Catalog, name: &str) -> Option<&'c Table> {
    only(catalog.tables.iter().filter(|it| is_called(&it.name, &it.sql, name)))
}

pub(crate) fn view_called<'c>(catalog: &'c Catalog, name: &str) -> Option<&'c View> {
    only(catalog.views.iter().filter(|it| is_called(&it.name, &it.sql, name)))
}

fn index_called<'c>(catalog: &'c Catalog, name: &str) -> Option<&'c Index> {
    only(catalog.indexes.iter().filter(|it| is_called(&it.name, &it.sql, name)))
}

/// The stored name of the table, view or index.
pub(crate) fn relation_called<'c>(catalog: &'c Catalog, name: &str) -> Option<&'c str> {
    let table = table_called(catalog, name).map(|it| &*it.name);
    let view = || view_called(catalog, name).map(|it| &*it.name);
    table.or_else(view).or_else(|| index_called(catalog, name).map(|it| &*it.name))
}

pub(crate) fn column_called<'t>(table: &'t Table, name: &str) -> Option<&'t Column> {
    let is_called = |it: &&Column| matches(&it.name, name, || has_bare_column(table, &it.name));
    only(table.columns.iter().filter(is_called))
}

/// Whether the table defines a column with exactly this name, in capitals and without quotes.
pub(crate) fn has_bare_column(table: &Table, name: &str) -> bool {
    if !name.contains(|it: char| it.is_ascii_uppercase()) {
        return false;
    }
    let tokens = tokenize(&table.sql);
    let open = tokens.iter().position(|it| it.is("("));
    let list = open.and_then(|open| Some(items(&tokens[open + 1..closing(&tokens, open)?])));
    let mut names = list.into_iter().flatten().filter_map(<[_]>::first);
    names.any(|it| !is_quoted(it) && it.unquoted() == name)
}

/// The same for a column of a view, which has its name from a table or from an alias.
pub(crate) fn is_bare_in_view(catalog: &Catalog, view: &View, name: &str) -> bool {
    if !name.contains(|it: char| it.is_ascii_uppercase()) {
        return false;
    }
    let (tables, views) = catalog.named_in(&tokenize(&view.sql));
    let mut texts = tables.iter().map(|it| &it.sql).chain(views.iter().map(|it| &it.sql));
    tables.iter().any(|it| has_bare_column(it, name)) || !texts.any(|it| it.contains(&quote(name)))
}

/// What to add to the error for a name that differs from one of `stored` only in its case.
pub(crate) fn advice<'n>(name: &str, mut stored: impl Iterator<Item = &'n String>) -> String {
    let near = stored.find(|it| *it != name && it.eq_ignore_ascii_case(name));
    near.map_or(String::new(), |it| format!(". Case counts here: write {}", quote(it)))
}

pub(crate) fn no_table(catalog: &Catalog, name: &str) -> Error {
    let views = catalog.views.iter().map(|it| &it.name);
    let advice = advice(name, catalog.tables.iter().map(|it| &it.name).chain(views));
    Error::new("42P01", format!("no such table: {name}{advice}"))
}

pub(crate) fn no_column(table: &Table, name: &str) -> Error {
    let advice = advice(name, table.columns.iter().map(|it| &it.name));
    Error::new("42703", format!("table {} has no column named {name}{advice}", table.name))
}
