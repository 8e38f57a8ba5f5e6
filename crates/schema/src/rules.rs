//! What a table, a column or an index must be like for every merge of rows to be storable.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_values::Type;
use rusqlite::Connection;

use crate::error::refuse;
use crate::expression::{self, leading_validity_test};
use crate::lexer::{Token, calls, closing, has_prefix, render, starts_with, tokenize};
use crate::scratch::{Scratch, Uses};
use crate::sizes::{MAX_GROWTH, Sizes};
use crate::syntax::{IndexSyntax, TableSyntax, Tokens, clauses, has_words};
use crate::{Column, Error, RESERVED_PREFIX, Table, UniqueKey, is_reserved, quote};

pub(crate) const NO_UNIQUE: &str = "UNIQUE cannot be kept, since two nodes may each accept the \
    same value. Create the table WITH (consistency = 'linearizable'), so that its writes wait for \
    the voters. Or make those columns the primary key, so that such rows merge into one";
/// PostgreSQL's limit is 32.
const MAX_KEY_COLUMNS: usize = 100;

/// Text to put in place of tokens, by their offsets.
pub(crate) type Rewrites = BTreeMap<usize, String>;

/// Refuses a name for a table, index or view that is not the user's to take.
pub(crate) fn check_name(name: &str) -> Result<(), Error> {
    match [RESERVED_PREFIX, "sqlite_", "pragma_"].iter().find(|it| has_prefix(name, it)) {
        Some(prefix) => refuse!("names that start with {prefix} are reserved. Choose another"),
        None => Ok(()),
    }
}

/// Refuses a column name that is reserved, or would change what existing expressions mean.
pub(crate) fn check_column_name(name: &str) -> Result<(), Error> {
    if is_reserved(name) || ["", "true", "false"].iter().any(|it| name.eq_ignore_ascii_case(it)) {
        refuse!("the column name {} is reserved. Choose another", quote(name));
    }
    Ok(())
}

/// Refuses a function that tells of the node's own connection.
pub(crate) fn check_function(name: &str) -> Result<(), Error> {
    let own = ["changes", "last_insert_rowid", "total_changes"];
    if own.iter().any(|it| it.eq_ignore_ascii_case(name)) {
        refuse!("{name}() would give a number of the node's own. Supply the value from the client");
    }
    Ok(())
}

/// Refuses the clauses of a column definition or table constraint that no merge can honour.
pub(crate) fn check_clauses(definition: Tokens) -> Result<(), Error> {
    if definition.iter().any(|token| token.is("AUTOINCREMENT")) {
        refuse!(
            "AUTOINCREMENT would give the same key to different rows on different nodes. Supply \
             keys from the client, or use TEXT PRIMARY KEY DEFAULT (lower(hex(randomblob(16))))"
        );
    }
    if has_words(definition, &["REFERENCES"]) {
        refuse!(
            "a foreign key cannot be enforced, since one node may delete a parent while another \
             adds its child. Remove REFERENCES, and join on the column. Only a new table's lease can \
             have it, as REFERENCES meshrow_leases ON DELETE CASCADE"
        );
    }
    for action in ["REPLACE", "IGNORE", "FAIL", "ROLLBACK"] {
        if has_words(definition, &["ON", "CONFLICT", action]) {
            refuse!(
                "ON CONFLICT {action} in a table would also act on peers' writes. Remove it, and \
                 use an upsert or INSERT OR IGNORE in the statements"
            );
        }
    }
    Ok(())
}

/// Refuses uniqueness besides the key's.
pub(crate) fn check_unique(conn: &Connection, table: &str) -> Result<(), Error> {
    let unique = r#"SELECT 1 FROM pragma_index_list(?1) WHERE "unique" AND origin <> 'pk'"#;
    if conn.prepare(unique)?.exists([table])? {
        refuse!("{NO_UNIQUE}");
    }
    Ok(())
}

/// Refuses a column of a key, if SQLite would take two of its values for one.
fn check_key_type(table: &Table, column: &Column) -> Result<(), Error> {
    if table.mistakes_for_numbers(column) {
        refuse!(
            "SQLite does not know the type {}, and would turn keys such as '007' or '1e3' into \
             numbers. Declare {} as TEXT or BLOB",
            column.declared_type,
            column.name
        );
    }
    Ok(())
}

/// The same for a unique index, and if it would take one value for two. JSON is text to SQLite's dialect.
pub(crate) fn check_unique_types(table: &Table, key: &UniqueKey) -> Result<(), Error> {
    let is_typed = |it: &&Column| !it.type_on_port().is_some_and(Type::is_json);
    if let Some(Column { name, declared_type, .. }) = key.loose_columns(table).find(is_typed) {
        refuse!(
            "UNIQUE is not supported on the {declared_type} in {name}, since one value can be spelt \
             in several ways. Use TEXT, or DOUBLE PRECISION for a REAL"
        );
    }
    key.columns.iter().map(|it| it.0).filter(is_typed).try_for_each(|it| check_key_type(table, it))
}

/// Judges the parts of a table that exists in the scratch database.
pub(crate) struct Judge<'a> {
    conn: &'a Scratch,
    pub table: &'a Table,
    /// The same change creates the table, so every write to it is made under these rules.
    fresh: bool,
    sizes: Sizes,
}

impl<'a> Judge<'a> {
    pub fn new(conn: &'a Scratch, table: &'a Table, fresh: bool) -> Self {
        Self { conn, table, fresh, sizes: Sizes::new(&tokenize(&table.sql)) }
    }

    /// Refuses uniqueness besides the key's, and a key that could not be kept as it is written.
    pub fn keys(&self) -> Result<(), Error> {
        check_unique(self.conn, &self.table.name)?;
        let columns: BTreeSet<_> = self.table.key.iter().map(|part| part.column).collect();
        if columns.len() < self.table.key.len() {
            refuse!("the primary key names a column twice. Name it once");
        }
        if columns.len() > MAX_KEY_COLUMNS {
            refuse!("a primary key is limited to {MAX_KEY_COLUMNS} columns");
        }
        self.table.key_columns().try_for_each(|column| check_key_type(self.table, column))
    }

    /// Refuses a `CHECK` in `definition` that could pass at the origin and fail on a peer.
    pub fn checks(&self, definition: Tokens) -> Result<(), Error> {
        for check in clauses(definition, "CHECK") {
            let uses = self.uses(&[check])?;
            if !self.written_as_one(&uses)? {
                refuse!(
                    "CHECK ({}) spans several columns, and concurrent updates of them can merge \
                     into a row that fails it. Check each column by itself, or keep the values \
                     together in one JSON column",
                    render(check)
                );
            }
            // 0x800 is SQLITE_DETERMINISTIC.
            let stable = "SELECT 1 FROM pragma_function_list WHERE name = ?1 AND flags & 0x800";
            for function in &uses.functions {
                if !self.conn.prepare(stable)?.exists([function])? {
                    refuse!(
                        "{function} in a CHECK can give each node a different answer. Check that \
                         in the client"
                    );
                }
            }
        }
        Ok(())
    }

    /// Checks a column, and gives the guards that its generated expression needs.
    pub fn column(&self, definition: Tokens) -> Result<Rewrites, Error> {
        let name = definition[0].unquoted();
        check_column_name(&name)?;
        for call in clauses(definition, "DEFAULT").into_iter().flat_map(|it| it.windows(2)) {
            if call[1].is("(") {
                check_function(&call[0].unquoted())?;
            }
        }
        let (Some(expression), Some(column)) =
            (clauses(definition, "AS").pop(), self.table.column(&name))
        else {
            return Ok(Rewrites::new());
        };
        let uses = self.uses(&[expression])?;
        if self.fresh && self.written_as_one(&uses)? {
            return Ok(Rewrites::new());
        }
        let why = self.why_unproven();
        if column.not_null || has_words(definition, &["CHECK"]) {
            refuse!("generated column {name} {why}, so it can have no NOT NULL or CHECK");
        }
        if self.table.strict && !always_has_type(column, expression) {
            refuse!(
                "generated column {name} {why}, so a value could fail its STRICT type. Declare it \
                 ANY, or wrap the expression in CAST(… AS {})",
                column.declared_type
            );
        }
        let documents =
            self.documents(&[expression], &uses, &format!("generated column {name}"))?;
        let guard = |(_, at): (_, Token)| (at.offset, expression::guard(at.text));
        Ok(documents.into_iter().map(guard).collect())
    }

    /// Checks an index, and gives the tests that must come before its own condition.
    pub fn index(&self, index: &IndexSyntax) -> Result<Vec<String>, Error> {
        let mut expressions = index.terms.clone();
        expressions.extend(Some(index.condition).filter(|condition| !condition.is_empty()));
        let uses = self.uses(&expressions)?;
        // SQLite takes a lone string in an index for a column's name, and a query would not.
        let named_by_string = index.terms.iter().any(|term| term[0].text.starts_with('\''));
        if self.fresh && !named_by_string && self.written_as_one(&uses)? {
            return Ok(Vec::new());
        }
        let (mut tested, _) = split_validity_tests(index.condition);
        let mut tests = Vec::new();
        for (column, at) in self.documents(&expressions, &uses, "the index")? {
            if !tested.iter().any(|name| name.eq_ignore_ascii_case(&column.name)) {
                tested.push(column.name.clone());
                tests.push(expression::validity_test(at.text));
            }
        }
        Ok(tests)
    }

    fn why_unproven(&self) -> &'static str {
        match self.fresh {
            true => "combines columns that different nodes may write",
            false => "must accept whatever rows any node already holds",
        }
    }

    /// The references to JSON columns that may hold anything.
    fn documents<'t>(
        &self,
        expressions: &[Tokens<'t>],
        uses: &Uses,
        subject: &str,
    ) -> Result<Vec<(&Column, Token<'t>)>, Error> {
        let mut unchecked = Vec::new();
        for expression in expressions {
            let found = expression::documents(self.table, expression, &uses.functions);
            let found = found.and_then(|found| self.check_results(expression, found));
            for at in found.map_err(|reason| {
                Error::refused(format!(
                    "{subject} {}, and {reason}. Compute the value in a view, or store it in an \
                     ordinary column",
                    self.why_unproven()
                ))
            })? {
                let column = self.table.column(&at.unquoted());
                if let Some(column) = column.filter(|column| !is_checked_json(self.table, column)) {
                    unchecked.push((column, at));
                }
            }
        }
        Ok(unchecked)
    }

    /// Refuses an expression that could outgrow SQLite's limit on a value, or that reads binary JSON.
    fn check_results<'t>(
        &self,
        expression: Tokens,
        documents: Vec<Token<'t>>,
    ) -> Result<Vec<Token<'t>>, Error> {
        if self.sizes.of(expression).growth > MAX_GROWTH {
            refuse!(
                "its result can be over {MAX_GROWTH} times as long as the values that it reads"
            );
        }
        let columns = documents.iter().filter_map(|at| self.table.column(&at.unquoted()));
        let is_blob = |it: &&Column| it.declared_type.to_ascii_uppercase().contains("BLOB");
        if let Some(column) = columns.filter(is_blob).find(|it| !is_checked_json(self.table, it)) {
            refuse!("a lookup can raise an error on the binary JSON in {}", column.name);
        }
        Ok(documents)
    }

    fn uses(&self, expressions: &[Tokens]) -> Result<Uses, Error> {
        let list: Vec<_> = expressions.iter().map(|it| format!("({})", render(it))).collect();
        let query = format!("SELECT {} FROM {}", list.join(", "), quote(&self.table.name));
        let mut uses = self.conn.uses(&query)?;
        let called: BTreeSet<_> = expressions.iter().flat_map(|it| calls(it)).collect();
        uses.functions.retain(|name| called.contains(name));
        // 0x100000 is SQLITE_SUBTYPE. A value that is being written still has its subtype, and the
        // same value from a peer or from the file has none.
        let sniffs = "SELECT 1 FROM pragma_function_list WHERE name = ?1 AND flags & 0x100000";
        for function in &uses.functions {
            if self.conn.prepare(sniffs)?.exists([function])? {
                refuse!(
                    "{function}() treats text that came from a JSON function differently from the \
                     same text once stored, so nodes would disagree. Build the JSON in a view"
                );
            }
        }
        Ok(uses)
    }

    /// Whether all the values read come from one write, whose origin saw them together: they
    /// stem from one column, or from the key alone.
    fn written_as_one(&self, uses: &Uses) -> Result<bool, Error> {
        let tokens = tokenize(&self.table.sql);
        let syntax = TableSyntax::of(&tokens)?;
        let mut pending: Vec<String> = uses.columns.iter().cloned().collect();
        let (mut seen, mut sources) = (BTreeSet::new(), BTreeSet::new());
        while let Some(name) = pending.pop() {
            let Some(column) = self.table.column(&name).filter(|it| seen.insert(it.id)) else {
                continue;
            };
            match syntax.column(&name).and_then(|definition| clauses(definition, "AS").pop()) {
                Some(expression) => pending.extend(self.uses(&[expression])?.columns),
                None => drop(sources.insert((!self.never_changes(column)).then_some(column.id))),
            }
        }
        Ok(sources.len() <= 1)
    }

    /// Whether a column is in the key, and equal keys have equal bytes there. Otherwise an update
    /// can turn `a` into `A`, or 1 into 1.0, and that merges like any other column's.
    fn never_changes(&self, column: &Column) -> bool {
        let declared = column.declared_type.to_ascii_uppercase();
        let exact = ["INT", "CHAR", "CLOB", "TEXT"].iter().any(|kind| declared.contains(kind))
            || self.table.strict && declared == "BLOB";
        exact && self.table.key.iter().any(|it| it.column == column.id && it.collation == "BINARY")
    }
}

/// Whether the table has `CHECK (json_valid(column))`, perhaps after `column IS NULL OR`. One
/// that is written on another column does not count, since it goes when that column is dropped.
pub(crate) fn is_checked_json(table: &Table, column: &Column) -> bool {
    let tokens = tokenize(&table.sql);
    let Some(syntax) = TableSyntax::parse(&tokens) else { return false };
    let is_column = |name: &str| name.eq_ignore_ascii_case(&column.name);
    let lasting = syntax.column(&column.name).into_iter().chain(syntax.constraints.clone());
    lasting.flat_map(|it| clauses(it, "CHECK")).any(|mut check| {
        if is_column(&check[0].unquoted())
            && check[0].is_name()
            && starts_with(&check[1..], &["IS", "NULL", "OR"])
        {
            check = &check[4..];
        }
        check.len() == 4 && leading_validity_test(check).is_some_and(|it| is_column(&it.0))
    })
}

/// Splits `json_valid(a) AND json_valid(b) AND (rest)` into the columns tested and the rest.
pub(crate) fn split_validity_tests<'t>(condition: Tokens<'t>) -> (Vec<String>, Tokens<'t>) {
    let (mut tested, mut rest) = (Vec::new(), condition);
    while let Some((name, length)) = leading_validity_test(rest) {
        tested.push(name);
        match &rest[length..] {
            [] => return (tested, &[]),
            [and, more @ ..] if and.is("AND") => rest = more,
            _ => return (Vec::new(), condition),
        }
    }
    match starts_with(rest, &["("]) && closing(rest, 0) == Some(rest.len() - 1) {
        true => (tested, &rest[1..rest.len() - 1]),
        false if has_words(rest, &["OR"]) => (Vec::new(), condition),
        false => (tested, rest),
    }
}

fn always_has_type(column: &Column, expression: Tokens) -> bool {
    let last = expression.len() - 1;
    column.declared_type.eq_ignore_ascii_case("ANY")
        || starts_with(expression, &["CAST", "("])
            && closing(expression, 1) == Some(last)
            && starts_with(&expression[last - 2..], &["AS", &column.declared_type])
}
