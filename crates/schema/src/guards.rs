//! Gives a program with an older SQLite an error where it would compute another value than the node.
//!
//! Planning puts a [`MARK`] in a new view or virtual column. The catalog has that text, and
//! [tidying](crate::tidy) adds [guards](crate::normalise::hazards) to the copy in `sqlite_schema`. They
//! stand between two comments, so they can be taken out again. To the node's SQLite they change nothing.

use rusqlite::Connection;

use crate::computed::{blames_row, set_stored_sql_of, stored_sql};
use crate::lexer::{Token, outermost, tokenize, tokens};
use crate::normalise::hazards::{self, Guards};
use crate::syntax::{TableSyntax, Tokens, clauses};
use crate::{Catalog, Error, Generated, Table, oldest};

const MARK: &str = "/* guarded */";
const OPEN: &str = "/* guard */";
const CLOSE: &str = "/* end */";
/// Starts a comment that holds text which [a dump](crate::loadable) keeps from its loader.
const HIDDEN: &str = "/* in Meshrow: ";
const ESCAPES: [(&str, &str); 4] = [("%", "%25"), ("*", "%2A"), ("\r", "%0D"), ("\n", "%0A")];

/// The guards that a format of the fleet has. Every node's file must have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarding {
    Format4,
    /// It adds those for rounding to a whole number, and for matching a blob, which needs no mark.
    Format5,
    /// It adds those for the text `Inf`, and guards every view and virtual column, marked or not.
    Format6,
}

impl Guarding {
    fn covers_unmarked(self, tokens: Tokens) -> bool {
        let matches = |name: String| ["like", "glob"].contains(&&*name.to_ascii_lowercase());
        self == Self::Format6
            || self == Self::Format5
                && tokens.iter().filter(|it| it.is_name()).map(Token::unquoted).any(matches)
    }

    fn covers(self, sql: &str) -> bool {
        sql.contains(MARK) || self.covers_unmarked(&tokenize(sql))
    }

    /// The tables that may have guards.
    fn tables(self, catalog: &Catalog) -> impl Iterator<Item = &Table> {
        catalog.tables.iter().filter(move |table| {
            let computes = table.columns.iter().any(|it| it.generated == Some(Generated::Virtual));
            table.sql.contains(MARK) || computes && self.covers(&table.sql)
        })
    }
}

/// `sql` with the mark before each of these tokens of it, which are in order.
pub(crate) fn marked<'t>(sql: &str, firsts: impl IntoIterator<Item = &'t Token<'t>>) -> String {
    let unmarked = firsts.into_iter().filter(|first| !is_marked(sql, first));
    with_insertions(sql, unmarked.map(|first| (first.offset, format!("{MARK} "))))
}

pub(crate) fn is_marked(sql: &str, first: &Token) -> bool {
    sql[..first.offset].trim_end().ends_with(MARK)
}

/// The first token of a view's query.
pub(crate) fn query_start<'t>(view: Tokens<'t>) -> Option<&'t Token<'t>> {
    view.get(outermost(view).find(|(_, it)| it.is("AS"))?.0 + 1)
}

/// The first token of a generated column's expression.
pub(crate) fn expression_start<'t>(definition: Tokens<'t>) -> Option<&'t Token<'t>> {
    clauses(definition, "AS").pop()?.first()
}

fn with_insertions(sql: &str, texts: impl IntoIterator<Item = (usize, String)>) -> String {
    let (mut all, mut copied) = (String::new(), 0);
    for (offset, text) in texts {
        all.extend([&sql[std::mem::replace(&mut copied, offset)..offset], &text]);
    }
    all + &sql[copied..]
}

pub(crate) fn with_guards(sql: &str, guards: Guards) -> String {
    with_insertions(sql, guards.into_iter().map(|(at, text)| (at, format!("{OPEN}{text}{CLOSE}"))))
}

/// Text that is `new` to SQLite, and `old` [without guards](without_guards).
pub(crate) fn replacement(old: &str, new: &str) -> String {
    let escaped = ESCAPES.iter().fold(old.to_owned(), |text, it| text.replace(it.0, it.1));
    let hidden = if old.is_empty() { escaped } else { format!("{HIDDEN}{escaped} */") };
    if new.is_empty() { hidden } else { format!("{hidden}{OPEN}{new}{CLOSE}") }
}

/// `sql`, which may have guards, with a [`replacement`] for some tokens.
pub(crate) fn with_replaced(sql: &str, new: impl Fn(&Token) -> Option<String>) -> String {
    let (mut all, mut end, mut is_inside) = (String::new(), 0, false);
    for token in tokens(sql) {
        let gap = &sql[std::mem::replace(&mut end, token.end())..token.offset];
        is_inside = gap.rfind(OPEN) > gap.rfind(CLOSE) || is_inside && !gap.contains(CLOSE);
        let new = new(&token).map(|it| if is_inside { it } else { replacement(token.text, &it) });
        all.extend([gap, new.as_deref().unwrap_or(token.text)]);
    }
    all + &sql[end..]
}

/// White space and comments, with the text that they hide in place of its comments.
fn revealed(mut gap: &str) -> String {
    let mut all = String::new();
    while let Some((before, rest)) = gap.split_once(HIDDEN)
        && let Some((hidden, after)) = rest.split_once(" */")
    {
        all += before;
        all += &ESCAPES.iter().rfold(hidden.to_owned(), |text, it| text.replace(it.1, it.0));
        gap = after;
    }
    all + gap
}

/// Statements from a file's `sqlite_schema` or from a dump, as the catalog has them.
pub fn without_guards(sql: &str) -> String {
    let (mut plain, mut end, mut is_inside) = (String::new(), 0, false);
    let texts = tokens(sql).map(|it| (it.offset, it.text)).chain([(sql.len(), "")]);
    for (offset, text) in texts {
        let mut gap = &sql[end..offset];
        while let Some((before, after)) = gap.split_once(if is_inside { CLOSE } else { OPEN }) {
            plain.extend((!is_inside).then(|| revealed(before)));
            (gap, is_inside) = (after, !is_inside);
        }
        // A tool may drop the comment that ends a statement.
        is_inside &= text != ";";
        plain.extend((!is_inside).then(|| revealed(gap) + text));
        end = offset + text.len();
    }
    plain
}

/// Puts the guards into the file.
pub(crate) fn raise(conn: &Connection, catalog: &Catalog, format: Guarding) -> Result<(), Error> {
    let tables = format.tables(catalog);
    let mut texts = tables
        .map(|it| Ok((&*it.name, guarded_table(it, format)?)))
        .collect::<Result<Vec<_>, Error>>()?;
    for view in catalog.views.iter().filter(|it| format.covers(&it.sql)) {
        texts.extend(
            guarded_view(conn, catalog, &view.sql, format)?.map(|it| (&*view.name, it.sql)),
        );
    }
    store(conn, texts)
}

/// Takes them out, so that a change meets just the schema on which it was rehearsed.
pub(crate) fn lower(conn: &Connection, catalog: &Catalog) -> Result<(), Error> {
    let tables = Guarding::Format6.tables(catalog).map(|it| (&*it.name, &it.sql));
    let all = tables.chain(catalog.views.iter().map(|it| (&*it.name, &it.sql)));
    store(conn, all.map(|it| (it.0, it.1.clone())).collect())
}

fn store(conn: &Connection, texts: Vec<(&str, String)>) -> Result<(), Error> {
    let mut changed = Vec::new();
    for (name, sql) in &texts {
        changed.extend((stored_sql(conn, name)? != *sql).then_some((*name, &**sql)));
    }
    if changed.is_empty() { Ok(()) } else { set_stored_sql_of(conn, &changed) }
}

fn guarded_table(table: &Table, format: Guarding) -> Result<String, Error> {
    let all = tokenize(&table.sql);
    let definitions = TableSyntax::parse(&all).map(|it| it.columns).unwrap_or_default();
    let mut guards = Guards::new();
    for (column, definition) in table.columns.iter().zip(definitions) {
        if let Some(expression) = clauses(definition, "AS").pop()
            && column.generated == Some(Generated::Virtual)
            && (is_marked(&table.sql, &expression[0]) || format.covers_unmarked(expression))
        {
            let fits = |it: &Guards| {
                it.is_empty()
                    || guards.iter().map(|it| it.1.len()).sum::<usize>() < hazards::MAX_BYTES
                        && is_shallow(&with_guards(&table.sql, it.clone()))
            };
            let exact = hazards::in_column(table, column, expression, format).filter(fits);
            guards
                .extend(exact.unwrap_or_else(|| hazards::around_column(table, expression, format)));
        }
    }
    let sql = with_guards(&table.sql, guards);
    // An expression may already be as deep as SQLite allows.
    match Connection::open_in_memory()?.execute_batch(&sql) {
        Err(error) if blames_row(&error) => Ok(table.sql.clone()),
        outcome => Ok(outcome.map(|()| sql)?),
    }
}

fn is_shallow(sql: &str) -> bool {
    oldest::check_depth(&tokenize(sql)).is_ok()
}

pub(crate) struct GuardedView {
    pub sql: String,
    /// It fails in an older SQLite whatever its values are.
    pub is_closed: bool,
}

/// Nothing if the view needs no guard, or has no room for one.
pub(crate) fn guarded_view(
    conn: &Connection,
    catalog: &Catalog,
    view: &str,
    format: Guarding,
) -> Result<Option<GuardedView>, Error> {
    let all = tokenize(view);
    let needs_guards = |first: &&Token| is_marked(view, first) || format.covers_unmarked(&all);
    let Some(first) = query_start(&all).filter(needs_guards) else { return Ok(None) };
    let names =
        |view: &str| match conn.prepare(&format!("SELECT * FROM ({})", &view[first.offset..])) {
            Ok(query) => Ok(Some(query.column_names().map(str::to_owned).collect::<Vec<_>>())),
            Err(error) if blames_row(&error) => Ok(None),
            Err(error) => Err(error),
        };
    let closed = hazards::around_query(first.offset..all[all.len() - 1].end(), format);
    let exact = hazards::in_view(catalog, view, format).map(|it| (it, false));
    for (guards, is_closed) in exact.into_iter().chain([(closed, true)]) {
        let sql = with_guards(view, guards);
        if sql == view || is_shallow(&sql) && names(&sql)? == names(view)? {
            return Ok(Some(GuardedView { sql, is_closed }));
        }
    }
    Ok(None)
}
