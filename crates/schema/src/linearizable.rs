//! What linearizable tables have beyond others: unique indexes, and a table of saved outcomes.
//!
//! Merges go by key, and pass through duplicates before they commit. So a node's file has each unique index as a plain
//! one with a mark, and only private copies [enforce](enforce_unique) it. The catalog shows it as it was declared.

use rusqlite::Connection;

use crate::computed::{edit_schema, resumed, stored_sql};
use crate::lexer::{closing, items, outermost, render, starts_with, tokenize, tokens};
use crate::syntax::{TableSyntax, Tokens};
use crate::unique::free_name;
use crate::{Catalog, Error, Index, quote};

/// Has the outcome of each linearizable write that came with an idempotency key.
pub const OUTCOMES: &str = "meshrow_outcomes";
/// The table that `meshrow lock` creates for itself.
pub const LOCKS: &str = "meshrow_locks";
pub(crate) const OUTCOMES_TABLE: &str = "CREATE TABLE meshrow_outcomes (n INTEGER PRIMARY KEY, key BLOB, \
    outcome BLOB, CONSTRAINT meshrow_linearizable CHECK (1)) WITHOUT ROWID";
pub(crate) const OUTCOMES_INDEX: (&str, &str) =
    ("meshrow_outcomes_by_key", "CREATE INDEX meshrow_outcomes_by_key ON meshrow_outcomes (key)");

/// It stands before the `ON` of an index in the file. SQLite's planner knows it, by `plan-beside-unique` in its edits.
const MARK: &str = "/* unique */ ";
const UNIQUE: &str = "CREATE UNIQUE INDEX";
const PLAIN: &str = "CREATE INDEX";

impl Index {
    pub fn is_unique(&self) -> bool {
        self.sql.starts_with(UNIQUE)
    }
}

/// What a node's file gets for a statement, if that creates a unique index.
pub(crate) fn stored(sql: &str) -> Option<String> {
    let mut all = tokens(sql);
    all.next().filter(|it| it.is("CREATE")).and(all.next().filter(|it| it.is("UNIQUE")))?;
    let (name, on) = (all.next()?.end(), all.find(|it| it.is("ON"))?.offset);
    Some(format!("{PLAIN}{}{MARK}{}", &sql[name..on], &sql[on..]))
}

/// The statement that declared an index of a node's file.
pub fn declared_index(sql: String) -> String {
    let unique = |rest: &str| {
        let (name, rest) = rest.split_at(tokens(rest).find(|it| it.is("ON"))?.offset);
        Some(format!("{UNIQUE}{}{rest}", name.strip_suffix(MARK)?))
    };
    sql.strip_prefix(PLAIN).filter(|it| it.contains(MARK)).and_then(unique).unwrap_or(sql)
}

/// Makes the unique indexes of a private copy of a node's file so. The number of its schema stays.
pub fn enforce_unique(conn: &Connection, catalog: &Catalog) -> Result<(), Error> {
    let unique = Vec::from_iter(catalog.indexes.iter().filter(|it| it.is_unique()));
    let is_enforced = || {
        let select = r#"SELECT "unique" FROM pragma_index_list(?, 'main') WHERE name = ?"#;
        let mut select = conn.prepare_cached(select)?;
        let mut is =
            |it: &Index| select.query_row([&it.table, &it.name], |row| row.get::<_, bool>(0));
        unique.iter().try_fold(true, |all, it| Ok::<_, rusqlite::Error>(all && is(it)?))
    };
    if unique.is_empty() {
        return Ok(());
    }
    for Index { name, .. } in &unique {
        if resumed(&stored_sql(conn, name)?).is_some() {
            return Err(Error::Format(format!("the unique index {name} is not built")));
        }
    }
    edit_schema(conn, || {
        let update = "UPDATE main.sqlite_schema SET sql = ?2 WHERE name = ?1";
        unique.iter().try_for_each(|it| conn.execute(update, [&it.name, &it.sql]).map(drop))?;
        // The connection may still have the schema of an earlier copy.
        if is_enforced()? { Ok(()) } else { conn.execute_batch("PRAGMA writable_schema = RESET") }
    })?;
    is_enforced()?.then_some(()).ok_or(Error::Format("a unique index is not in force".into()))
}

/// Splits a `CREATE TABLE` statement that says `UNIQUE` into one that does not, and its indexes. They get the names
/// that PostgreSQL would give them beside those of the `catalog`.
pub(crate) fn apart(statement: Tokens, table: &str, catalog: &Catalog) -> Option<Vec<String>> {
    let syntax = TableSyntax::parse(statement)?;
    let (mut definitions, mut indexes) = (Vec::new(), Vec::<(String, String)>::new());
    for (place, mut rest) in syntax.definitions().enumerate() {
        let (column, mut kept) =
            (rest.get(..1).filter(|_| place < syntax.columns.len()), Vec::new());
        while let Some((at, _)) = outermost(rest).find(|(_, it)| it.is("UNIQUE")) {
            let (terms, mut end) = match column {
                Some(column) => (column, at + 1),
                None => closing(rest, at + 1).map(|close| (&rest[at + 2..close], close + 1))?,
            };
            end += 3 * usize::from(starts_with(&rest[end..], &["ON", "CONFLICT", "ABORT"]));
            let named = at.checked_sub(2).filter(|it| rest[*it].is("CONSTRAINT"));
            let columns = items(terms).into_iter().filter_map(|it| Some(it.first()?.unquoted()));
            let terms = render(terms);
            let is_taken = |name: &str| {
                let is_others = |it: &(String, String)| it.0 == name && it.1 != terms;
                catalog.has_name(name) || indexes.iter().any(is_others)
            };
            let name = named
                .map_or_else(|| free_name(table, columns, is_taken), |it| rest[it + 1].unquoted());
            indexes.extend(Some((name, terms)).filter(|it| !indexes.contains(it)));
            kept.push(render(&rest[..named.unwrap_or(at)]));
            rest = &rest[end..];
        }
        let kept = kept.into_iter().chain([render(rest)]).filter(|it| !it.is_empty());
        definitions.extend(Some(Vec::from_iter(kept).join(" ")).filter(|it| !it.is_empty()));
    }
    let (head, options) = (render(syntax.head), render(syntax.options));
    let plain = format!("{head} ({}) {options}", definitions.join(", "));
    let create = |(name, terms): &(String, String)| {
        format!("{UNIQUE} {} ON {} ({terms})", quote(name), quote(table))
    };
    let all = [plain.trim_end().to_owned()].into_iter().chain(indexes.iter().map(create));
    (!indexes.is_empty()).then(|| all.collect())
}

/// Whether two `CREATE TABLE` statements differ only in case, quoting and layout.
pub(crate) fn is_same_table(one: &str, other: &str) -> bool {
    crate::syntax::canonical(&tokenize(one)) == crate::syntax::canonical(&tokenize(other))
}
