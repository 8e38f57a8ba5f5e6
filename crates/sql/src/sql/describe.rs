//! What a client's statement would read, write and return, found without running it.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use meshrow_core::rows::TableId;
use meshrow_model::Statement;
use meshrow_schema::Catalog;
use rusqlite::Connection;
use rusqlite::hooks::AuthAction;

use crate::sql::keyed::{Calculator, Rules, named};
use crate::sql::sandbox::Sandbox;
use crate::{Footprint, Result};

const COMPILE_TIME: Duration = Duration::from_secs(30);

/// What compiling a statement shows.
#[derive(Clone, Debug, Default)]
pub struct Description {
    pub parameters: usize,
    /// The result's columns, each with its declared type unless it is an expression.
    pub columns: Vec<(String, Option<String>)>,
    /// The tables and columns that it reads or assigns, through views too, sorted. A column's name
    /// is empty where only the table's rows are counted.
    pub columns_used: Vec<(String, String)>,
    /// The table that it changes.
    pub written: Option<String>,
    pub is_pragma: bool,
}

impl Description {
    pub(crate) fn note(&mut self, action: AuthAction) {
        use AuthAction::{Delete, Insert, Pragma, Read, Update};
        self.is_pragma |= matches!(action, Pragma { .. });
        if let Read { table_name, column_name } | Update { table_name, column_name } = action {
            self.columns_used.push((table_name.into(), column_name.into()));
        }
        if let Insert { table_name } | Update { table_name, .. } | Delete { table_name } = action
            && !table_name.starts_with("sqlite_")
        {
            self.written = Some(table_name.into());
        }
    }
}

/// An empty copy of a schema, in the same sandbox that statements run in.
pub struct Describer {
    sandbox: Sandbox,
    conn: Connection,
    /// The table of each b-tree, by its first page.
    owners: HashMap<i64, String>,
    rules: HashMap<TableId, Rules>,
}

impl Describer {
    pub fn new(catalog: &Catalog) -> Result<Self> {
        let mut conn = Connection::open_in_memory()?;
        catalog.statements().try_for_each(|sql| conn.execute_batch(sql))?;
        let owners = (conn
            .prepare("SELECT rootpage, tbl_name FROM sqlite_schema WHERE rootpage")?)
        .query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?
        .collect::<Result<_, _>>()?;
        Ok(Self {
            sandbox: Sandbox::install(&mut conn, false)?,
            conn,
            owners,
            rules: HashMap::default(),
        })
    }

    /// It goes by the compiled program. The authorizer would miss a table that is read only through `USING`.
    pub(crate) fn footprint(&mut self, sql: &str) -> Result<Footprint> {
        let mut visit = self.sandbox.enter(&self.conn, Instant::now() + COMPILE_TIME, None)?;
        let (pages, written) = visit.opened(sql)?;
        let read = pages.iter().filter_map(|page| self.owners.get(page));
        let mut tables = Vec::from_iter(read.chain(&written).cloned());
        tables.sort();
        tables.dedup();
        Ok(Footprint { tables, written })
    }

    /// See [`named::keys`].
    pub(crate) fn keys(
        &mut self,
        catalog: &Catalog,
        of: &Statement,
    ) -> Option<(TableId, Vec<u64>)> {
        let mut calculator = Calculator { sandbox: &mut self.sandbox, conn: &self.conn };
        named::keys(catalog, &mut self.rules, &mut calculator, of)
    }

    pub fn describe(&mut self, sql: &str) -> Result<Description> {
        self.sandbox.enter(&self.conn, Instant::now() + COMPILE_TIME, None)?.describe(sql)
    }

    /// Runs a query of constants, to see whether it fails.
    pub fn compute(&mut self, sql: &str) -> Result<()> {
        let mut visit = self.sandbox.enter(&self.conn, Instant::now() + COMPILE_TIME, None)?;
        visit.run(&sql.into(), |_| {}, &mut crate::Collected::with_limit(usize::MAX)).map(drop)
    }
}
