//! Tells where a statement must run, by what SQLite says that it touches.
//!
//! A column, an alias or a text may be spelt like a linearizable table. So a statement's words only show that it
//! cannot touch one. Any other is compiled on an empty copy of the schema.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_model::{ApiError, Code, Statement};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::tokenize;
use parking_lot::{Mutex, RwLock};

use crate::Describer;
use crate::sql::caller::{first_word, words};

const REMEMBERED_STATEMENTS: usize = 512;
const REMEMBERED_SQL_BYTES: usize = 8 << 10;
const IDLE_DESCRIBERS: usize = 4;

/// The most that a statement or a transaction does with linearizable tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    #[default]
    Nothing,
    Reads,
    /// It commits only if what it finds still holds: it locks rows, or expects a count of them.
    Relies,
    Writes,
}

/// How new the linearizable rows must be that a statement finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Those of its own node will do.
    Any,
    /// They must include every write that has been acknowledged, as between `BEGIN` and `COMMIT`.
    Current,
    /// The same at the level `linearizable`, where the node's own schema is no proof that a table is plain.
    CurrentSchema,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Local,
    /// On its own node, once that holds every linearizable write that has been acknowledged.
    AfterClaims,
    Leader,
}

impl Touch {
    /// Where it runs. Only a run that `commits` changes can go to the leader, and any other is a read or a rehearsal.
    pub fn route(self, need: Need, commits: bool) -> Route {
        match (self, need) {
            (Self::Relies | Self::Writes, _) if commits => Route::Leader,
            (Self::Relies | Self::Writes, _) | (Self::Reads, Need::Current) => Route::AfterClaims,
            (_, Need::CurrentSchema) => Route::AfterClaims,
            (_, Need::Any) | (Self::Nothing, Need::Current) => Route::Local,
        }
    }
}

/// The tables that a statement opens, through views too, under the catalog's names.
#[derive(Debug, Default)]
pub struct Footprint {
    /// They include the one that it writes.
    pub tables: Vec<String>,
    pub written: Option<String>,
}

/// The routes of one schema.
#[derive(Default)]
pub struct Routing {
    catalog: Arc<Catalog>,
    /// In lower case.
    linearizable: HashSet<String>,
    /// The first word of each name that may lead to such a table.
    doubtful: HashSet<String>,
    idle: Mutex<Vec<Describer>>,
    known: RwLock<HashMap<String, Arc<Footprint>>>,
}

impl Routing {
    pub(crate) fn new(catalog: &Arc<Catalog>) -> Self {
        let tables = catalog.tables.iter().filter(|it| it.is_linearizable());
        let linearizable: HashSet<_> = tables.map(|it| it.name.to_ascii_lowercase()).collect();
        let views = catalog.views.iter().filter(|view| {
            !linearizable.is_empty()
                && catalog.named_in(&tokenize(&view.sql)).0.iter().any(|it| it.is_linearizable())
        });
        let names = linearizable.iter().chain(views.map(|it| &it.name));
        let doubtful = names.map(|it| first_word(it)).collect();
        Self { catalog: catalog.clone(), linearizable, doubtful, ..Self::default() }
    }

    /// Whether the schema has any linearizable table, other than the outcomes that earlier ones have left.
    pub fn has_any(&self) -> bool {
        self.linearizable.iter().any(|it| it != meshrow_schema::OUTCOMES)
    }

    pub fn is_linearizable(&self, table: &str) -> bool {
        self.has_any() && self.linearizable.contains(&table.to_ascii_lowercase())
    }

    /// What a statement does with linearizable tables.
    pub fn touch(&self, statement: &Statement) -> Result<Touch, ApiError> {
        let is_doubtful = |sql: &str| {
            words(&sql.to_ascii_lowercase()).chain([""]).any(|it| self.doubtful.contains(it))
        };
        if !self.has_any() || !is_doubtful(&statement.sql) {
            return Ok(Touch::Nothing);
        }
        let Footprint { tables, written } = &*self.footprint(&statement.sql)?;
        let relied_on = if statement.expect_rows.is_some() { &tables[..] } else { &[] };
        Ok(self.touch_of(tables, relied_on, written.as_ref()))
    }

    /// The same for work that reads, relies on and writes these tables.
    pub fn touch_of(
        &self,
        read: &[String],
        relied_on: &[String],
        written: Option<&String>,
    ) -> Touch {
        let is_such = |table: &String| self.is_linearizable(table);
        match () {
            () if written.is_some_and(is_such) => Touch::Writes,
            () if relied_on.iter().any(is_such) => Touch::Relies,
            () if read.iter().any(is_such) => Touch::Reads,
            () => Touch::Nothing,
        }
    }

    /// Whether a statement may read or write an ordinary table.
    pub(crate) fn mixes(&self, sql: &str) -> Result<bool, ApiError> {
        Ok(self.footprint(sql)?.tables.iter().any(|it| !self.is_linearizable(it)))
    }

    /// A statement that cannot compile touches nothing, and its run will say why.
    pub fn footprint(&self, sql: &str) -> Result<Arc<Footprint>, ApiError> {
        if let Some(known) = self.known.read().get(sql) {
            return Ok(known.clone());
        }
        let footprint = self.with_describer(|it| it.footprint(sql))?.map_err(ApiError::from);
        let footprint = Arc::new(match footprint {
            Err(it) if matches!(it.code, Code::BadSql | Code::Forbidden) => Footprint::default(),
            footprint => footprint?,
        });
        if sql.len() <= REMEMBERED_SQL_BYTES {
            let mut known = self.known.write();
            if known.len() >= REMEMBERED_STATEMENTS {
                known.clear();
            }
            known.insert(sql.to_owned(), footprint.clone());
        }
        Ok(footprint)
    }

    pub(crate) fn with_describer<T>(
        &self,
        ask: impl FnOnce(&mut Describer) -> T,
    ) -> Result<T, ApiError> {
        let idle = self.idle.lock().pop();
        let mut describer = idle.map_or_else(|| Describer::new(&self.catalog), Ok)?;
        let answer = ask(&mut describer);
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_DESCRIBERS {
            idle.push(describer);
        }
        Ok(answer)
    }
}

/// For a change that came by any other way than through the leader.
pub fn only_the_leader_writes(table: &str) -> ApiError {
    let message = format!(
        "{table} is linearizable, so it cannot be written or locked together with a schema change, \
         or written by a replay. Do that in a transaction of its own"
    );
    ApiError::new(Code::Forbidden, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The table `t` is linearizable, and the view `v` reads it. Other tables have columns of those names.
    fn routing() -> Routing {
        let ddl = [
            "CREATE TABLE t (k INT PRIMARY KEY, n UNIQUE) WITH (consistency = 'linearizable')",
            "CREATE TABLE u (k INT PRIMARY KEY, a, t, v)",
            "CREATE TABLE w (k INT PRIMARY KEY, b)",
            "CREATE VIEW v AS SELECT k FROM t",
            "CREATE VIEW plain AS SELECT t FROM u",
        ];
        let change = meshrow_schema::plan(&Catalog::default(), &ddl).unwrap();
        let conn = rusqlite::Connection::open_in_memory().unwrap();
        Routing::new(&Arc::new(meshrow_schema::apply(&conn, &change).unwrap()))
    }

    #[track_caller]
    fn assert_touch(touch: Touch, counted: Touch, statements: &[&str]) {
        let routing = routing();
        for &sql in statements {
            assert!(!routing.footprint(sql).unwrap().tables.is_empty(), "{sql}");
            assert_eq!(routing.touch(&sql.into()), Ok(touch), "{sql}");
            assert_eq!(routing.touch(&Statement::from(sql).expecting(1)), Ok(counted), "{sql}");
        }
    }

    #[test]
    fn a_count_goes_to_the_leader_exactly_if_it_reads_a_linearizable_table() {
        let reading = [
            "SELECT 1 FROM T",
            "SELECT count(*) FROM t WHERE n = ?",
            "SELECT 1 FROM u JOIN w ON a = b, main.\"v\"",
            "SELECT 1 FROM (u, (SELECT 1), ('t'))",
            "SELECT a FROM u JOIN t USING (k)",
            "UPDATE u SET a = 1 FROM w JOIN t USING (k)",
            "UPDATE u SET v = 1 FROM t",
            "DELETE FROM u WHERE (k, a) NOT IN t",
            "WITH c AS (SELECT * FROM t) INSERT INTO w SELECT * FROM c",
            "INSERT INTO w SELECT * FROM t",
            "INSERT INTO w SELECT * FROM t WHERE 1 ON CONFLICT DO UPDATE SET b = 1",
            "SELECT 'into' FROM t -- DELETE FROM t",
        ];
        assert_touch(Touch::Reads, Touch::Relies, &reading);
        let naming = [
            "UPDATE u SET t = 't', v = u.t WHERE a IN (t, 't') AND a IS DISTINCT FROM t",
            "SELECT a, t FROM u AS t JOIN (SELECT k, b AS v FROM w) USING (k, v) ORDER BY a, t",
            "INSERT INTO u (k, t) VALUES (1, 't') RETURNING a, t",
            "WITH t AS (SELECT 1) UPDATE u SET a = (SELECT count(*) FROM t)",
            "SELECT t FROM plain",
        ];
        assert_touch(Touch::Nothing, Touch::Nothing, &naming);
    }

    #[test]
    fn a_statement_goes_to_the_leader_exactly_if_its_target_is_linearizable() {
        let writing = [
            "insert into T values (1, 2)",
            "REPLACE/**/INTO main.\"t\"(k) VALUES (1)",
            "WITH replace AS (SELECT 'update u') UPDATE OR IGNORE [t] SET n = 1",
            "UPDATE 'main' . 't' SET n = 1",
            "; DELETE FROM t",
            "DELETE FROM t WHERE 0",
        ];
        assert_touch(Touch::Writes, Touch::Writes, &writing);
        for sql in ["DELETE", "DELETE t", "EXPLAIN DELETE FROM t", "DROP TABLE t"] {
            assert_eq!(routing().touch(&sql.into()), Ok(Touch::Nothing), "{sql}");
        }
    }

    #[test]
    fn a_statement_mixes_only_if_it_opens_an_ordinary_table() {
        let mixes = |sql| routing().mixes(sql).unwrap();
        assert!(mixes("DELETE FROM t WHERE k IN plain") && mixes("DELETE FROM u"));
        assert!(!mixes("UPDATE t AS u SET n = 'w' WHERE k IN v"));
    }
}
