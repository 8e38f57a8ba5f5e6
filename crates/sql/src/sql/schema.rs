//! Makes sure that a statement runs on the schema that it was rewritten for.
//!
//! A statement is rewritten before it runs, and the schema may change in between. So the connection
//! that runs it checks it against the schema that it sees. A statement in SQLite's dialect is
//! rewritten again. One translated from PostgreSQL's runs only if every name in it still means the
//! same. Both must stay within their caller's grants.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use meshrow_model::{ApiError, Code, Statement};
use meshrow_schema::lexer::{self, Kind, Token};
use meshrow_schema::{Catalog, Column, Normaliser, ReleasedSpelling, Table, View};
use parking_lot::Mutex;
use rusqlite::Connection;
use xxhash_rust::xxh3::xxh3_128;

use crate::rows::layout::Layout;
use crate::sql::numbering;
use crate::{Caller, Routing, Touch, budget};

/// The memory for reading one byte of a statement, at worst.
const MEMORY_FOR_BYTE: usize = 40;
/// The error for a translation that no longer fits.
pub const SCHEMA_CHANGED: &str = "could not serialize access: the schema of a table or view has \
                                  changed under this transaction, so run it again";

/// One version of the schema.
#[derive(Default)]
pub struct Schema {
    catalog: Arc<Catalog>,
    /// If it has a transaction's own DDL, the schema without that.
    base: Option<Arc<Catalog>>,
    /// What was made for it fits no other version.
    is_exact: bool,
    /// What was made for it depends on every column of the tables that it names.
    spells_out_columns: bool,
    hash: OnceLock<u128>,
    normaliser: OnceLock<Normaliser>,
    routing: Arc<OnceLock<Routing>>,
    layouts: OnceLock<Vec<Arc<Layout>>>,
}

impl std::fmt::Debug for Schema {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Schema({})", self.catalog.version)
    }
}

/// Versions are not enough: two transactions' DDL may each make the next.
impl PartialEq for Schema {
    fn eq(&self, other: &Self) -> bool {
        self.hash() == other.hash()
    }
}

impl Schema {
    pub fn new(catalog: Catalog) -> Arc<Self> {
        Arc::new(Self { catalog: Arc::new(catalog), ..Self::default() })
    }

    /// The one that a connection sees. Connections share it, since a large one takes megabytes.
    pub(crate) fn load(conn: &Connection) -> crate::Result<Arc<Self>> {
        /// With the hash of its catalog's text.
        static LAST: Mutex<(u128, Weak<Schema>)> = Mutex::new((0, Weak::new()));
        let text = Catalog::load_text(conn)?;
        let hash = xxh3_128(text.as_bytes());
        let known = |last: &(u128, Weak<Self>)| last.1.upgrade().filter(|_| last.0 == hash);
        if let Some(schema) = known(&LAST.lock()) {
            return Ok(schema);
        }
        let (schema, mut last) = (Self::new(Catalog::from_text(&text)?), LAST.lock());
        Ok(known(&last).unwrap_or_else(|| {
            *last = (hash, Arc::downgrade(&schema));
            schema
        }))
    }

    /// The schema as a transaction's uncommitted DDL leaves this one.
    pub fn drafted(&self, catalog: Catalog) -> Arc<Self> {
        let (catalog, base) = (Arc::new(catalog), Some(self.catalog.clone()));
        Arc::new(Self { catalog, base, ..Self::default() })
    }

    /// The same schema, for a translation in which a `*` has become a list of columns.
    pub fn spelling_out_columns(&self) -> Arc<Self> {
        let (catalog, base) = (self.catalog.clone(), self.base.clone());
        let routing = self.routing.clone();
        Arc::new(Self { catalog, base, routing, spells_out_columns: true, ..Self::default() })
    }

    /// Stands for whichever schema has this version, for a statement that names nothing.
    pub(crate) fn exactly(version: u64) -> Arc<Self> {
        let catalog = Arc::new(Catalog { version, ..Catalog::default() });
        Arc::new(Self { catalog, is_exact: true, ..Self::default() })
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub fn normaliser(&self) -> &Normaliser {
        self.normaliser.get_or_init(|| Normaliser::new(&self.catalog))
    }

    pub(crate) fn layouts(&self) -> crate::Result<&[Arc<Layout>]> {
        match self.layouts.get() {
            Some(layouts) => Ok(layouts),
            None => Layout::all(&self.catalog).map(|all| &**self.layouts.get_or_init(|| all)),
        }
    }

    pub fn routing(&self) -> &Routing {
        self.routing.get_or_init(|| Routing::new(&self.catalog))
    }

    pub(crate) fn hash(&self) -> u128 {
        let bytes = || postcard::to_stdvec(&*self.catalog).expect("a catalog is plain data");
        *self.hash.get_or_init(|| xxh3_128(&bytes()))
    }

    /// Gives the times, UUIDs and booleans in a client's statement the forms in which they are stored,
    /// and its numbered parameters their numbers.
    pub fn convert<'a>(&self, statement: &'a Statement) -> Result<Cow<'a, Statement>, ApiError> {
        let room = || budget::reserve(statement.sql.len() * MEMORY_FOR_BYTE + statement.size());
        let Some(numbered) = numbering::renumbered(statement)? else {
            return self.normaliser().convert(statement, room);
        };
        Ok(Cow::Owned(self.normaliser().convert(&numbered, room)?.into_owned()))
    }

    /// Converts a statement as its client wrote it, unless that reaches beyond the client's grants.
    pub fn convert_for<'a>(
        &self,
        statement: &'a Statement,
        caller: &Caller,
    ) -> Result<Cow<'a, Statement>, ApiError> {
        let converted = match self.convert(statement) {
            // The error may tell of a hidden table's columns.
            Err(_) if !caller.reads_all() => caller.part_of(self)?.convert(statement)?,
            converted => converted?,
        };
        caller.check_statement(self, &converted.sql).map(|()| converted)
    }

    /// What to run on this schema for a statement that was translated for `made_for`, or else is
    /// as its client wrote it.
    pub(crate) fn fit<'a>(
        &self,
        statement: &'a Statement,
        made_for: Option<&Self>,
        caller: &Caller,
    ) -> Result<Cow<'a, Statement>, ApiError> {
        match made_for {
            None => self.convert_for(statement, caller),
            Some(old) if old.is_exact && old.catalog.version != self.catalog.version => {
                Err(changed())
            }
            Some(old) if old == self || old.agrees_with(&self.catalog, &statement.sql) => {
                caller.check_statement(self, &statement.sql).map(|()| Cow::Borrowed(statement))
            }
            Some(_) => Err(changed()),
        }
    }

    /// Refuses DDL that a transaction ran on this schema, if on `new` it would reach something else.
    pub fn check_ddl(&self, new: &Catalog, ddl: &[String]) -> Result<(), ApiError> {
        let old = &*self.catalog;
        let holder = |catalog: &Catalog, name: &str| {
            let index = catalog.indexes.iter().find(|it| it.name.eq_ignore_ascii_case(name));
            let table = index.and_then(|it| catalog.table(&it.table)).map(|it| it.id);
            (catalog.has_name(name), index.map(|it| it.sql.clone()), table)
        };
        // `agrees_with` knows no index, and no name that was free, as `IF EXISTS` may have found it.
        let keeps_target = |sql: &String| {
            meshrow_schema::target_of(sql).is_none_or(|it| holder(old, &it) == holder(new, &it))
        };
        // One statement may name a table, and a later one its column under the table's new name.
        let holds = old.version == new.version
            || self.agrees_with(new, &ddl.join("\n;")) && ddl.iter().all(keeps_target);
        holds.then_some(()).ok_or_else(changed)
    }

    /// Whether `sql` means under `new` what it means under this schema.
    fn agrees_with(&self, new: &Catalog, sql: &str) -> bool {
        let mut words = Words { has_wildcard: self.spells_out_columns, ..Words::default() };
        words.read(sql);
        let (tables, views) = self.catalog.named_in(&words.tokens);
        views.iter().for_each(|view| words.read(&view.sql));
        let is_kept = |old: &&Table| {
            new.table(&old.name).is_some_and(|new| self.is_same_table(old, new, &words))
        };
        views.iter().all(|view: &&View| new.views.contains(view)) && tables.iter().all(is_kept)
    }

    fn is_same_table(&self, old: &Table, new: &Table, words: &Words) -> bool {
        // What the transaction makes itself gets its id only at the commit.
        let committed = self.base.as_ref().unwrap_or(&self.catalog).table_by_id(old.id);
        let is_one = |old: &Column, new: &Column| {
            let is_own = committed.is_none_or(|table| table.column_by_id(old.id).is_none());
            is_own && old.name == new.name || !is_own && old.id == new.id
        };
        let is_same = |old: &Column, new: &Column| {
            is_one(old, new)
                && (&old.declared_type, &old.default, old.generated, old.not_null)
                    == (&new.declared_type, &new.default, new.generated, new.not_null)
        };
        let keeps_meaning = |column: &Column| {
            let is_used = words.has_wildcard || words.has(&column.name);
            let pair = old.column(&column.name).zip(new.column(&column.name));
            !is_used || pair.is_some_and(|(old, new)| is_same(old, new))
        };
        let is_target = words.target.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(&old.name));
        let goes_by_place = words.has_wildcard || is_target && !words.lists_columns;
        // A statement's random values are one stream, so one draw more or fewer shifts the rest.
        let may_draw = |column: &Column| column.default.as_ref().is_some_and(|it| it.contains('('));
        let keeps_default = |old: &Column| match new.columns.iter().find(|new| is_one(old, new)) {
            Some(new) => old.default == new.default,
            None => !may_draw(old),
        };
        let keeps_defaults = || {
            let is_added = |new: &&Column| !old.columns.iter().any(|old| is_one(old, new));
            old.columns.iter().all(keeps_default)
                && !new.columns.iter().filter(is_added).any(may_draw)
        };
        let keeps_places = || {
            old.columns.len() == new.columns.len()
                && old.columns.iter().zip(&new.columns).all(|(old, new)| is_same(old, new))
        };
        (committed.is_none() || old.id == new.id)
            && old.columns.iter().chain(&new.columns).all(keeps_meaning)
            && (!goes_by_place || keeps_places())
            && (!is_target || keeps_defaults())
    }
}

fn changed() -> ApiError {
    ApiError { statement: Some(0), ..ApiError::new(Code::Conflict, SCHEMA_CHANGED) }
}

/// How a statement may refer to tables and columns.
#[derive(Default)]
struct Words<'a> {
    /// All that may be names, in lower case.
    names: HashSet<String>,
    /// A token for each of those.
    tokens: Vec<Token<'a>>,
    /// It may use columns without naming them: through `*`, `NATURAL` or `IN table`.
    has_wildcard: bool,
    /// The table that it inserts into.
    target: Option<String>,
    /// It says which of that table's columns it fills.
    lists_columns: bool,
}

impl<'a> Words<'a> {
    fn read(&mut self, sql: &'a str) {
        let blank = Token { kind: Kind::Symbol, text: "", offset: 0 };
        let (mut last, mut is_in_target) = (blank, false);
        for token in lexer::tokens(sql) {
            let may_be_name = token.is_name() || token.kind == Kind::String;
            self.has_wildcard |= token.is("NATURAL")
                || token.is("*")
                    && last.is_any(&["SELECT", "DISTINCT", "ALL", "RETURNING", ",", "."])
                || may_be_name && last.is("IN");
            // `INTO [schema .] table [AS alias]` is followed by the list, if there is one.
            if last.is("INTO") || is_in_target && last.is(".") {
                (self.target, is_in_target) = (Some(token.unquoted()), true);
            } else if is_in_target && !last.is("AS") && !token.is_any(&[".", "AS"]) {
                (self.lists_columns, is_in_target) = (token.is("("), false);
            }
            if may_be_name && self.names.insert(token.unquoted().to_ascii_lowercase()) {
                self.tokens.push(token);
            }
            last = token;
        }
    }

    fn has(&self, name: &str) -> bool {
        self.names.contains(&name.to_ascii_lowercase())
    }
}

/// A transaction's statements as its client sent them, converted and checked ahead to spare the writer
/// that work.
#[derive(Debug)]
pub struct Statements {
    given: Vec<Statement>,
    /// The schema that they were converted for, and each one that this changed.
    converted: Option<(Arc<Schema>, Vec<Option<Statement>>)>,
    pub(crate) caller: Caller,
    /// See [`Script::paid`](crate::Script::paid).
    pub(crate) paid: AtomicU64,
}

/// They are converted as they run.
impl From<Vec<Statement>> for Statements {
    fn from(given: Vec<Statement>) -> Self {
        Self { given, converted: None, caller: Caller::default(), paid: 0.into() }
    }
}

impl Statements {
    /// `schema` is the one that they are likely to run on.
    pub fn new(
        given: Vec<Statement>,
        schema: Arc<Schema>,
        caller: Caller,
    ) -> Result<Self, ApiError> {
        let changed = |(at, statement)| match schema.fit(statement, None, &caller) {
            Ok(Cow::Borrowed(_)) => Ok(None),
            Ok(Cow::Owned(converted)) => Ok(Some(converted)),
            Err(error) => Err(ApiError { statement: Some(at), ..error }),
        };
        let changed = given.iter().enumerate().map(changed).collect::<Result<_, _>>()?;
        Ok(Self { converted: Some((schema, changed)), caller, ..given.into() })
    }

    pub fn given(&self) -> &[Statement] {
        &self.given
    }

    /// As they were converted.
    pub(crate) fn converted(&self) -> impl Iterator<Item = &Statement> {
        let changed = |at: usize| self.converted.as_ref().and_then(|it| it.1[at].as_ref());
        self.given.iter().enumerate().map(move |(at, given)| changed(at).unwrap_or(given))
    }

    /// As the previous release spelled them for the hash of an idempotency key.
    pub fn as_released(&self, catalog: &Catalog) -> Result<Vec<Statement>, ApiError> {
        let longest = self.given.iter().map(|it| it.sql.len()).max().unwrap_or(0);
        let _room = budget::reserve(longest * MEMORY_FOR_BYTE + self.size())?;
        let spelling = ReleasedSpelling::new(catalog);
        Ok(self.given.iter().map(|statement| spelling.of(statement)).collect())
    }

    /// About how much memory they take.
    pub fn size(&self) -> usize {
        let changed = self.converted.iter().flat_map(|(_, changed)| changed).flatten();
        self.given.iter().chain(changed).map(Statement::size).sum()
    }

    /// What to run on `schema` for the statement at this index.
    pub(crate) fn fit(&self, at: usize, schema: &Schema) -> Result<Cow<'_, Statement>, ApiError> {
        match &self.converted {
            Some((made_for, changed)) if **made_for == *schema => {
                Ok(Cow::Borrowed(changed[at].as_ref().unwrap_or(&self.given[at])))
            }
            _ => {
                let statement = schema.fit(&self.given[at], None, &self.caller)?;
                // It would have gone to the leader. Here it could find no row, and so pass the capture.
                let is_local = schema.routing().touch(&statement)? < Touch::Relies;
                is_local.then_some(statement).ok_or_else(changed)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DDL: &str = "CREATE TABLE t (k INT PRIMARY KEY, a, b); CREATE TABLE u (k INT PRIMARY KEY, c); \
                       CREATE VIEW v AS SELECT * FROM u";

    /// The schema after `DDL` and then each of `changes`.
    fn after(changes: &[&str]) -> Catalog {
        let conn = Connection::open_in_memory().unwrap();
        let changes = [DDL].into_iter().chain(changes.iter().copied());
        changes.fold(Catalog::default(), |catalog, ddl| {
            let ddl: Vec<_> = ddl.split("; ").collect();
            meshrow_schema::apply(&conn, &meshrow_schema::plan(&catalog, &ddl).unwrap()).unwrap()
        })
    }

    #[test]
    fn a_translation_fits_exactly_while_its_names_and_places_mean_the_same() {
        let (add, rename) = ("ALTER TABLE t ADD z", "ALTER TABLE t RENAME a TO z");
        let shift = "ALTER TABLE t DROP a; ALTER TABLE t ADD z";
        let replace = "ALTER TABLE t RENAME a TO z; ALTER TABLE t ADD a";
        for (sql, change, fits) in [
            (
                "INSERT INTO t VALUES (1, 2, 3)",
                "CREATE INDEX i ON t (a); ALTER TABLE u ADD z",
                true,
            ),
            ("INSERT INTO t VALUES (1, 2, 3)", rename, true),
            ("INSERT INTO t VALUES (1, 2, 3)", shift, false),
            ("REPLACE INTO main.\"T\" AS x SELECT 1, 2, 3", shift, false),
            ("INSERT INTO main.t AS x (k, b) VALUES (1, 2 * 3)", shift, true),
            ("INSERT INTO u SELECT k, count(*) FROM t", shift, true),
            ("INSERT INTO t (k, a) VALUES (1, 2)", add, true),
            ("UPDATE t SET a = 1", replace, false),
            ("UPDATE t SET a = 1", rename, false),
            ("UPDATE t SET b = 1", replace, true),
            ("SELECT (SELECT c FROM t) FROM u", "ALTER TABLE t ADD c", false),
            ("SELECT t.* FROM t", add, false),
            ("SELECT 1 FROM t NATURAL JOIN u", "ALTER TABLE t RENAME a TO c", false),
            ("SELECT (1, 2, 3) IN t", shift, false),
            ("SELECT k FROM v", "DROP VIEW v; CREATE VIEW v AS SELECT k FROM t", false),
            ("SELECT k FROM v", add, true),
            ("DELETE FROM t", "DROP TABLE t; CREATE TABLE t (k INT PRIMARY KEY, a, b)", false),
        ] {
            let (old, new) = (Schema::new(after(&[])), Schema::new(after(&[change])));
            assert_eq!(
                new.fit(&sql.into(), Some(&old), Caller::unlimited()).is_ok(),
                fits,
                "{sql}, after {change}"
            );
        }
    }

    #[test]
    fn an_insert_fits_only_while_the_columns_that_it_leaves_out_get_the_same_values() {
        let ddl = "CREATE TABLE w (k INT PRIMARY KEY, old DEFAULT (random()), \
                   token DEFAULT (random()), n DEFAULT 1, plain)";
        for (change, fits) in [
            ("DROP old", false),
            ("ALTER token DROP DEFAULT", false),
            ("ALTER n SET DEFAULT 9", false),
            ("ALTER plain SET DEFAULT 9", false),
            ("ADD z; ALTER TABLE w ALTER z SET DEFAULT (random())", false),
            ("ADD z DEFAULT 5", true),
            ("DROP plain", true),
            ("DROP n", true),
            ("RENAME token TO secret", true),
        ] {
            let old = Schema::new(after(&[ddl]));
            let new = Schema::new(after(&[ddl, &format!("ALTER TABLE w {change}")]));
            let fit = |sql: &str| new.fit(&sql.into(), Some(&old), Caller::unlimited()).is_ok();
            assert_eq!(fit("INSERT INTO w (k) VALUES (1), (2)"), fits, "{change}");
            assert!(fit("DELETE FROM w") && fit("INSERT INTO t (k) SELECT k FROM w"), "{change}");
        }
    }

    #[test]
    fn what_a_transaction_makes_itself_may_get_other_ids_at_its_commit() {
        let own = "CREATE TABLE w (k INT PRIMARY KEY, d); ALTER TABLE t ADD e";
        let draft = Schema::new(after(&[])).drafted(after(&[own]));
        let other = "CREATE TABLE x (k INT PRIMARY KEY); ALTER TABLE t ADD z";
        let committed = Schema::new(after(&[other, own]));
        let fits =
            |sql: &str| committed.fit(&sql.into(), Some(&draft), Caller::unlimited()).is_ok();
        assert!(fits("INSERT INTO w VALUES (1, 2)") && fits("UPDATE t SET e = 1"));
        assert!(!fits("INSERT INTO t VALUES (1, 2, 3, 4)"));
    }
}
