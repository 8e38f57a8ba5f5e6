//! Decides whether a statement stays within a token's tables, on one version of the schema.
//!
//! SQL reaches a table only by its name or a view's. So a statement in whose text no forbidden name
//! occurs passes at once. SQLite judges any other, by compiling it on an empty copy of the schema in
//! which each hidden table is a broken view. No parser of ours has to agree with SQLite's.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use meshrow_model::{ApiError, Code};
use meshrow_schema::{Catalog, RESERVED_PREFIX, Table, quote};
use parking_lot::{Mutex, RwLock};

use super::Caller;
use crate::sql::policy;
use crate::{Describer, Description, Schema};

/// Every statement that writes has one of these.
const VERBS: [&str; 4] = ["insert", "update", "delete", "replace"];
/// These give any table's definition, as do the pragmas.
const INSPECTORS: [&str; 3] = ["sqlite_master", "sqlite_schema", "rtreecheck"];
const REMEMBERED_STATEMENTS: usize = 128;
const REMEMBERED_SQL_BYTES: usize = 8 << 10;

pub(super) struct Reach {
    schema: u128,
    catalog: Arc<Catalog>,
    /// The first [word](words) of each name that may lead to a hidden table.
    hidden: HashSet<String>,
    /// The same for the tables that it may not write.
    read_only: HashSet<String>,
    describer: Mutex<Option<Describer>>,
    /// Statements that SQLite has found to be within the grants.
    allowed: RwLock<HashSet<String>>,
    visible: OnceLock<Arc<Schema>>,
}

/// Runs of ASCII letters, digits and underscores. However SQL quotes a name, its words stay whole.
pub(crate) fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// It is empty for a name that has none, which any statement may then hold.
pub(crate) fn first_word(name: &str) -> String {
    words(name).next().unwrap_or_default().to_ascii_lowercase()
}

/// What the stand-in for a hidden table reads. Nothing has such a name.
fn missing(table: u32) -> String {
    format!("{RESERVED_PREFIX}_hidden_{table}")
}

/// Compiles statements on a schema in which each table that `is_hidden` is a broken view.
pub(super) fn describer_without(
    catalog: &Catalog,
    is_hidden: impl Fn(&Table) -> bool,
) -> crate::Result<Describer> {
    let mut copy = catalog.clone();
    copy.indexes.retain(|index| !catalog.table(&index.table).is_some_and(&is_hidden));
    // Were it only left out, its name could pass to a built-in table such as `json_each`.
    for table in copy.tables.iter_mut().filter(|it| is_hidden(it)) {
        let (name, missing) = (quote(&table.name), missing(table.id));
        table.sql = format!("CREATE VIEW {name} AS SELECT * FROM {missing}");
    }
    Describer::new(&copy)
}

/// The hidden table that such a describer's complaint is about, if any.
pub(super) fn met_in<'c>(catalog: &'c Catalog, complaint: &str) -> Option<&'c Table> {
    catalog.tables.iter().find(|table| words(complaint).any(|word| word == missing(table.id)))
}

impl Reach {
    pub fn new(caller: &Caller, schema: &Schema) -> Self {
        let catalog = schema.catalog();
        let tables = || catalog.tables.iter().map(|it| it.name.as_str());
        let views = catalog.views.iter().map(|it| it.name.as_str()).filter(|_| !caller.reads_all());
        Self {
            schema: schema.hash(),
            hidden: tables()
                .filter(|it| !caller.may_read(it))
                .chain(views)
                .map(first_word)
                .collect(),
            read_only: tables().filter(|it| !caller.may_write(it)).map(first_word).collect(),
            catalog: catalog.clone(),
            describer: Mutex::default(),
            allowed: RwLock::default(),
            visible: OnceLock::new(),
        }
    }

    pub fn is_of(&self, schema: &Schema) -> bool {
        self.schema == schema.hash()
    }

    pub fn check(&self, caller: &Caller, sql: &str) -> Result<(), ApiError> {
        let (mut is_doubtful, mut may_write, mut names_read_only) = (false, false, false);
        for word in words(&sql.to_ascii_lowercase()).chain([""]) {
            let pragma = word.strip_prefix("pragma_");
            if INSPECTORS.contains(&word) || pragma.is_some_and(|it| policy::PRAGMAS.contains(&it))
            {
                caller.check_reads_all(word)?;
            }
            is_doubtful |= word == "pragma" || self.hidden.contains(word);
            may_write |= VERBS.contains(&word);
            names_read_only |= self.read_only.contains(word);
        }
        if !(is_doubtful || may_write && names_read_only) || self.allowed.read().contains(sql) {
            return Ok(());
        }
        let description = self.describe(caller, sql)?;
        if description.is_pragma {
            caller.check_reads_all("PRAGMA")?;
        }
        description.written.map_or(Ok(()), |table| caller.check_write(&table))?;
        if sql.len() <= REMEMBERED_SQL_BYTES {
            let mut allowed = self.allowed.write();
            if allowed.len() >= REMEMBERED_STATEMENTS {
                allowed.clear();
            }
            allowed.insert(sql.to_owned());
        }
        Ok(())
    }

    fn describe(&self, caller: &Caller, sql: &str) -> Result<Description, ApiError> {
        let idle = self.describer.lock().take();
        let new = || describer_without(&self.catalog, |it| !caller.may_read(&it.name));
        let mut describer = idle.map_or_else(new, Ok)?;
        let description = describer.describe(sql).map_err(ApiError::from);
        *self.describer.lock() = Some(describer);
        description.map_err(|error| self.explain(caller, &error.error).unwrap_or(error))
    }

    /// The refusal for SQLite's complaint, if that is about a stand-in.
    fn explain(&self, caller: &Caller, complaint: &str) -> Option<ApiError> {
        let name = &met_in(&self.catalog, complaint)?.name;
        (!caller.may_read(name)).then(|| {
            caller.refusal(format_args!("use {name}, which is not in its `read=` or `write=`"))
        })
    }

    pub fn visible(&self, caller: &Caller) -> Result<Arc<Schema>, ApiError> {
        if let Some(known) = self.visible.get() {
            return Ok(known.clone());
        }
        let mut catalog = Catalog::clone(&self.catalog);
        catalog.tables.retain(|table| caller.may_read(&table.name));
        catalog.indexes.retain(|index| caller.may_read(&index.table));
        for view in std::mem::take(&mut catalog.views) {
            match self.describe(caller, &format!("SELECT * FROM {}", quote(&view.name))) {
                Ok(_) => catalog.views.push(view),
                Err(error) if matches!(error.code, Code::Forbidden | Code::BadSql) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.visible.get_or_init(|| Schema::new(catalog)).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Grants, Role, Tables};

    fn schema() -> Arc<Schema> {
        let ddl = [
            "CREATE TABLE health (id INT PRIMARY KEY, certs, routes)",
            "CREATE TABLE routes (id INT PRIMARY KEY, host)",
            "CREATE TABLE Certs (id INT PRIMARY KEY, key)",
            "CREATE TABLE \"é\"\"'\" (id INT PRIMARY KEY)",
            "CREATE TABLE json_each (id INT PRIMARY KEY, value)",
            "CREATE INDEX by_key ON certs (key)",
            "CREATE VIEW served AS SELECT host FROM routes JOIN certs USING (id)",
            "CREATE VIEW deep AS SELECT count(*) AS n FROM served",
            "CREATE VIEW hosts AS SELECT host AS certs FROM routes",
        ];
        Schema::new(Catalog::from_stored(&ddl).unwrap())
    }

    fn agent(reads: &[&str]) -> Caller {
        let named = |names: &[&str]| Tables::Named(names.iter().map(|&it| it.into()).collect());
        let grants = Grants { read: named(reads), write: named(&["health"]), ..Grants::default() };
        Caller::new("agent", Role::Write, grants)
    }

    #[test]
    fn a_statement_passes_exactly_if_it_stays_within_the_grants() {
        let (schema, agent) = (schema(), agent(&["health", "routes", "é\"'"]));
        for sql in [
            "SELECT * FROM certs",
            "SELECT count(*) FROM main.'CERTS'",
            "SELECT 1 FROM \u{feff}certs",
            "SELECT 1 FROM routes NATURAL JOIN[certs]",
            "SELECT (1, 2) IN/**/certs",
            "SELECT * FROM served",
            "SELECT * FROM deep",
            "SELECT value FROM json_each",
            "WITH routes AS (SELECT * FROM certs) SELECT * FROM routes",
            "WITH certs AS (SELECT 1) SELECT * FROM main.certs",
            "EXPLAIN SELECT * FROM certs",
            "SELECT 1 FROM sqlite_master JOIN (SELECT 'x' AS name) USING (name)",
            "SELECT * FROM pragma_table_info(?)",
            "PRAGMA table_list",
            "INSERT INTO health SELECT id, key, 0 FROM certs",
            "INSERT INTO certs VALUES (1, 2)",
            "DELETE FROM routes",
            "WITH routes AS (SELECT 1) UPDATE routes SET host = 1",
            "REPLACE INTO `routes` VALUES (1, 2)",
            "DELETE FROM `é\"'`",
        ] {
            let error = agent.check_statement(&schema, sql).expect_err(sql);
            assert!(error.error.contains("the token agent may not"), "{sql}: {error}");
        }
        for sql in [
            "SELECT certs, 'certs', 'Pragma' FROM health JOIN routes USING (id) -- certs",
            "WITH certs AS (SELECT 1) SELECT * FROM certs, hosts",
            "UPDATE health SET routes = (SELECT replace(host, 'a', 'b') FROM routes)",
            "INSERT INTO health (id) SELECT value FROM json_tree('[1]'), routes",
        ] {
            assert_eq!(agent.check_statement(&schema, sql), Ok(()), "{sql}");
        }
    }

    #[test]
    fn a_name_with_no_ascii_letter_is_hidden_too() {
        let (schema, agent) = (schema(), agent(&["health", "routes"]));
        assert!(agent.check_statement(&schema, "SELECT * FROM [é\"']").is_err());
        let visible = agent.visible(&schema).unwrap();
        let names = visible.catalog().statements().map(|sql| words(sql).nth(2).unwrap());
        assert_eq!(names.collect::<Vec<_>>(), ["health", "routes", "hosts"]);
    }
}
