//! Rows on which an index or a generated column raises an error.
//!
//! [`meshrow_schema::computed`] says what gives way. An index stays suspended for just as long as
//! its table holds such a row, so nodes with the same rows end up alike without asking each other.

use std::collections::{BTreeSet, HashMap};

use meshrow_core::rows::{Cell, Value};
use meshrow_schema::computed::{self, blames_row};
use meshrow_schema::{Catalog, Column, Generated, Index, Table, all_of, quote};
use rusqlite::{Connection, params_from_iter};

use crate::prepared::Prepared;
use crate::{Error, Result, bound, file, owned};

/// With a table's id, the key in `_meshrow_meta` that says that its generated columns have failed.
const FAILING: &str = "uncomputable/";

/// What raises an error on one row.
pub(crate) struct Failing<'a> {
    table: &'a Table,
    columns: Vec<&'a Column>,
    indexes: Vec<Index>,
}

impl<'a> Failing<'a> {
    /// Finds out on a copy of the table that holds only this row.
    pub fn on(conn: &Connection, table: &'a Table, row: &[Cell]) -> Result<Self> {
        let mut columns: Vec<_> =
            table.columns.iter().filter(|it| it.generated.is_some()).collect();
        // Each is tried after those that it reads, so that the blame falls on the right one.
        columns.sort_by_cached_key(|it| table.columns_behind(&quote(&it.name)).len());
        for column in columns.clone() {
            let others: Vec<_> = columns.iter().copied().filter(|it| *it != column).collect();
            if copy_of(table, &others, row)?.is_some() {
                columns = others;
            }
        }
        let mut indexes = Vec::new();
        let Some(copy) = copy_of(table, &columns, row)? else {
            return Ok(Self { table, columns: Vec::new(), indexes });
        };
        // A stored column will be NULL in this row, but a virtual one has no value at all.
        let is_valueless =
            |it: &&Column| it.generated == Some(Generated::Virtual) && columns.contains(it);
        for index in computed::indexes(conn, false)?.into_iter().filter(|it| it.table == table.name)
        {
            let lacks_a_value = table.columns_behind(&index.sql).iter().any(is_valueless);
            if lacks_a_value || !succeeds(copy.execute_batch(&index.sql))? {
                indexes.push(index);
            }
        }
        Ok(Self { table, columns, indexes })
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.indexes.is_empty()
    }

    /// Runs `write`, which inserts or deletes the row, without all that.
    pub fn give_way<T>(self, conn: &Connection, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.indexes.iter().try_for_each(|index| computed::suspend(conn, index))?;
        if !self.columns.is_empty() {
            conn.execute(file::PUT_META, (format!("{FAILING}{}", self.table.id), b""))?;
        }
        computed::without_columns(conn, self.table, &self.columns, write)?
    }
}

/// A database in memory with only this table and this row, unless the row cannot be stored.
fn copy_of(table: &Table, without: &[&Column], row: &[Cell]) -> Result<Option<Connection>> {
    let copy = Connection::open_in_memory()?;
    copy.execute_batch("PRAGMA ignore_check_constraints = ON")?;
    copy.execute_batch(&table.sql_without(without)?)?;
    let cells = row.iter().filter_map(|(id, value)| Some((table.column_by_id(*id)?, value)));
    let (names, values): (Vec<_>, Vec<_>) =
        cells.map(|(it, v)| (quote(&it.name), bound(v))).unzip();
    let (marks, name) = (vec!["?"; names.len()].join(", "), quote(&table.name));
    let insert = format!("INSERT INTO {name} ({}) VALUES ({marks})", names.join(", "));
    Ok(succeeds(copy.execute(&insert, params_from_iter(values)))?.then_some(copy))
}

fn succeeds<T>(outcome: rusqlite::Result<T>) -> Result<bool> {
    match outcome {
        Err(error) if blames_row(&error) => Ok(false),
        outcome => Ok(outcome.map(|_| true).map_err(meshrow_schema::Error::from)?),
    }
}

/// A row on which some expressions raise.
struct Witness {
    key: Vec<Value>,
    error: String,
}

/// Brings indexes back once they can be built, and says what is still amiss.
#[derive(Default)]
pub(crate) struct Review {
    /// SQLite's number for the schema at the last look. [`Failing::give_way`] changes it.
    schema: Option<i64>,
    read_schema: Option<Prepared>,
    /// The last known for each table and list of expressions, so that most looks need no scan.
    witnesses: HashMap<(u32, String), Witness>,
    /// Indexes that could not be built, though no row was found to blame.
    hopeless: BTreeSet<String>,
    pub warnings: Vec<String>,
}

impl Review {
    /// Call it just before each commit.
    pub fn run(&mut self, conn: &Connection, catalog: &Catalog) -> Result<()> {
        let schema = self.schema_number(conn)?;
        if schema != self.schema {
            self.hopeless.clear();
        } else if self.warnings.is_empty() {
            return Ok(());
        }
        let (mut warnings, mut old) = (Vec::new(), std::mem::take(&mut self.witnesses));
        let mut look = |table: &Table, expressions: String| {
            let subject = (table.id, expressions);
            let witness = find_witness(conn, table, &subject.1, old.remove(&subject))?;
            let cause = witness.as_ref().map(|it| it.describe(table));
            self.witnesses.extend(witness.map(|it| (subject, it)));
            Ok::<_, Error>(cause)
        };
        for index in computed::indexes(conn, true)? {
            let Some(table) = catalog.table(&index.table) else { continue };
            let cause = match self.hopeless.contains(&index.name) {
                true => None,
                false => look(table, index.expressions()?)?,
            };
            if cause.is_none() && self.hopeless.insert(index.name.clone()) {
                let rebuild = || computed::rebuild(conn, &index.name);
                if file::with_room_to_sort(conn, rebuild)?? {
                    tracing::info!("index {} is in use again", index.name);
                    continue;
                }
            }
            warnings.push(format!(
                "index {} is not in use, since it cannot be computed for {}. It comes back once \
                 all such rows are corrected or deleted; or drop the index",
                index.name,
                cause.unwrap_or_else(|| format!("a row of {}", table.name))
            ));
        }
        for (key, table) in failing_tables(conn, catalog)? {
            let before = warnings.len();
            for (table, column) in table.iter().flat_map(|t| t.columns.iter().map(move |c| (t, c)))
            {
                let Some(expression) = table.generation(&column.name) else { continue };
                let Some(cause) = look(table, expression)? else { continue };
                warnings.push(format!(
                    "generated column {} cannot be computed for {cause}. Correct or delete all such \
                     rows, or drop the column",
                    column.name
                ));
            }
            if warnings.len() == before {
                conn.execute("DELETE FROM _meshrow_meta WHERE key = ?", [key])?;
            }
        }
        for warning in warnings.iter().filter(|it| !self.warnings.contains(it)) {
            tracing::warn!("{warning}");
        }
        (self.warnings, self.schema) = (warnings, self.schema_number(conn)?);
        Ok(())
    }

    fn schema_number(&mut self, conn: &Connection) -> Result<Option<i64>> {
        let read = match &mut self.read_schema {
            Some(read) => read,
            None => self.read_schema.insert(Prepared::new(conn, "PRAGMA main.schema_version")?),
        };
        let mut run = read.run([])?;
        Ok(run.step()?.then(|| run.get(0).identity().1.cast_signed()))
    }
}

/// Each with its key in `_meshrow_meta`. A table may have been dropped since.
fn failing_tables<'a>(
    conn: &Connection,
    catalog: &'a Catalog,
) -> Result<Vec<(String, Option<&'a Table>)>> {
    let list = "SELECT key FROM _meshrow_meta WHERE key GLOB ? || '*' ORDER BY key";
    let mut list = conn.prepare_cached(list)?;
    let keys = list.query_map([FAILING], |row| row.get::<_, String>(0))?;
    let table = |key: &str| catalog.table_by_id(key[FAILING.len()..].parse().ok()?);
    keys.map(|key| Ok(key.map(|key| (key.clone(), table(&key)))?)).collect()
}

/// Tries the last witness first, and then every row in the order of the key.
fn find_witness(
    conn: &Connection,
    table: &Table,
    expressions: &str,
    last: Option<Witness>,
) -> Result<Option<Witness>> {
    let own_order = "SELECT name FROM pragma_index_list(?, 'main') WHERE origin = 'pk'";
    let own_order: String = conn.query_row(own_order, [&table.name], |row| row.get(0))?;
    let from = format!("FROM main.{} INDEXED BY {}", quote(&table.name), quote(&own_order));
    let names: Vec<_> = table.key_columns().map(|column| quote(&column.name)).collect();
    let select = format!("SELECT {expressions} {from}");
    if let Some(Witness { key, .. }) = last {
        let parts = names.iter().zip(&table.key);
        let equal: Vec<_> =
            parts.map(|(it, k)| format!("{it} = ? COLLATE {}", k.collation)).collect();
        let one = format!("{select} WHERE {}", all_of(&equal));
        if let Some((_, error)) = first_failure(conn, &one, &key)? {
            return Ok(Some(Witness { key, error }));
        }
    }
    let Some((passed, error)) = first_failure(conn, &select, &[])? else { return Ok(None) };
    let key = format!("SELECT {} {from} LIMIT 1 OFFSET {passed}", names.join(", "));
    let read =
        |row: &rusqlite::Row| (0..names.len()).map(|at| row.get_ref(at).map(owned)).collect();
    Ok(Some(Witness { key: conn.query_row(&key, [], read)?, error }))
}

/// How many rows a query gives before it raises an error, and that error.
fn first_failure(conn: &Connection, sql: &str, values: &[Value]) -> Result<Option<(u64, String)>> {
    let mut query = Prepared::new(conn, sql)?;
    let (mut run, mut passed) = (query.run(values.iter().map(Value::as_ref))?, 0);
    loop {
        match run.step() {
            Ok(true) => passed += 1,
            Ok(false) => return Ok(None),
            Err(Error::Client(error)) => return Ok(Some((passed, error.error))),
            Err(error) => return Err(error),
        }
    }
}

impl Witness {
    fn describe(&self, table: &Table) -> String {
        const SHOWN_BYTES: usize = 100;
        let show = |value: &Value| match value {
            Value::Null => "NULL".to_owned(),
            Value::Integer(number) => number.to_string(),
            Value::Real(number) => format!("{number:?}"),
            Value::Text(text) => {
                format!("{:?}", String::from_utf8_lossy(&text[..text.len().min(SHOWN_BYTES)]))
            }
            Value::Blob(blob) => {
                let digits = blob.iter().take(SHOWN_BYTES).map(|byte| format!("{byte:02x}"));
                format!("x'{}'", digits.collect::<String>())
            }
        };
        let key: Vec<_> = self.key.iter().map(show).collect();
        format!("the row of {} with the key {} ({})", table.name, key.join(", "), self.error)
    }
}
