//! Reads a SQLite file's own tables, leaving out the bookkeeping of Corrosion and Meshrow.

use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use meshrow_client::Statement;
use meshrow_client::api::Value;
use meshrow_schema::lexer::{Kind, tokenize};
use meshrow_schema::{Catalog, LOCKS, TableText, quote};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::integrity::Findings;
use super::records::Notation;
use super::wide;

const BATCH_BYTES: usize = 1 << 20;
/// With two for each of 2,000 columns in one more row, this stays under SQLite's limit on parameters.
const BATCH_VALUES: usize = 28_000;
/// A node remembers what it has made of a short statement's text.
const BATCH_ROWS: u64 = 100;
const CHECKERS: usize = 4;
/// JSON takes up to four bytes for a byte, so the longest row would not fit in a request. Past this
/// size, a batch sends half of each value as hexadecimal digits.
const CROWDED_BYTES: usize = meshrow_store::MAX_ROW_BYTES / 8 * 7;

/// The last column says whether the object is bookkeeping. Only a file that cr-sqlite has set up
/// has that extension's or Corrosion's.
const OBJECTS: &str = "
    SELECT type, tbl_name, sql, tbl_name GLOB '_meshrow_*'
        OR EXISTS (SELECT 1 FROM sqlite_schema WHERE name = 'crsql_master')
        AND (tbl_name GLOB '__corro_*'
            OR tbl_name IN ('crsql_master', 'crsql_site_id', 'crsql_tracked_peers', 'crsql_db_versions')
            OR tbl_name GLOB '*__crsql_clock' OR tbl_name GLOB '*__crsql_pks'
            OR type = 'trigger' AND name GLOB '*__crsql_*')
    FROM sqlite_schema WHERE sql IS NOT NULL AND name NOT GLOB 'sqlite_*'
    ORDER BY type != 'table', rowid";

/// What is known of a file's pages.
#[derive(Clone, Copy)]
pub enum State {
    Unknown,
    /// A row with a `NULL` key stands wherever rows were lost.
    HasGaps,
    /// This command has made it from a script.
    JustMade,
}

/// A file, with one read held open so that all tables are from the same moment.
pub struct Source {
    pub conn: Connection,
    /// That of the text from which it was made, unless that was a script.
    pub notation: Option<Notation>,
    pub objects: Vec<Object>,
    pub tables: Vec<Table>,
    /// The tables that were taken for bookkeeping.
    pub left_out: Vec<String>,
    /// The tables that are created without their rows, whose leases no node of this fleet has granted.
    pub leased: Vec<String>,
}

/// A table, index, view or trigger.
pub struct Object {
    /// The table that it belongs to, or a view's own name.
    pub table: String,
    pub sql: String,
}

pub struct Table {
    pub name: String,
    /// Without the generated ones, unless the fleet needs their values.
    pub columns: Vec<String>,
    /// Their declared types.
    pub types: Vec<String>,
    /// The names and declared types of the generated ones that no other list has.
    pub generated: Vec<(String, String)>,
    /// The columns that only the fleet generates. They are not sent, so it must give the same values.
    pub expected: Vec<String>,
    /// Those that both generate. The fleet may have another expression, other inputs or another SQLite.
    pub regenerated: Vec<String>,
    pub strict: bool,
    pub key: Vec<String>,
    pub rows: u64,
    pub findings: Findings,
    /// What follows `FROM` in a query of its rows, up to the end of a `WHERE` clause.
    from: String,
}

/// Rows for one `INSERT`.
#[derive(Default)]
pub struct Batch {
    /// What follows `VALUES`.
    pub tuples: String,
    pub params: Vec<Value>,
    pub rows: u64,
    /// If it is one [wide] row: the name of each column that it leaves for later, and the update.
    pub late: Vec<(String, Statement)>,
    bytes: usize,
}

impl Source {
    /// With `only` empty it takes everything.
    pub fn open(path: &Path, only: &[String], state: State) -> Result<Self> {
        let conn = connect(path)?;
        let found: Vec<(String, String, String, bool)> = conn
            .prepare(OBJECTS)?
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let (mut objects, mut tables, mut left_out) = (Vec::new(), Vec::new(), Vec::new());
        let mut leased = Vec::new();
        let names_locks =
            |sql: &str| tokenize(sql).iter().any(|it| it.unquoted().eq_ignore_ascii_case(LOCKS));
        let has_view_of_locks = found.iter().any(|it| it.0 == "view" && names_locks(&it.2));
        for (kind, table, sql, is_bookkeeping) in found {
            if !only.is_empty() && !only.iter().any(|name| name.eq_ignore_ascii_case(&table)) {
                continue;
            }
            // Both are made when they are needed. Their rows are of no use in another fleet, and in
            // this one an old row would free a lock that is held.
            if table == meshrow_schema::OUTCOMES || table == LOCKS && !has_view_of_locks {
                continue;
            }
            if is_bookkeeping {
                left_out.extend((kind == "table").then_some(table));
                continue;
            }
            // A node may not have built an index yet.
            let sql = meshrow_schema::computed::resumed(&sql).unwrap_or(sql);
            let sql = meshrow_schema::without_guards(&meshrow_schema::declared_index(sql));
            // A view's results may be named by their text.
            let sql = if kind == "view" { sql } else { with_plain_numbers(&sql) };
            if kind == "table" && is_of_leases(&table, &sql) {
                leased.push(table.clone());
            } else if kind == "table" && table != LOCKS {
                tables.push(Table::describe(&conn, &table, &sql, state)?);
            }
            objects.push(Object { table, sql });
        }
        for name in only {
            let mut names = tables.iter().map(|it| &it.name).chain(&leased);
            let found = names.any(|it| it.eq_ignore_ascii_case(name));
            ensure!(found, "it has no table called {name}");
        }
        ensure!(!tables.is_empty() || !leased.is_empty() || has_view_of_locks, "it has no tables");
        if matches!(state, State::Unknown) {
            check(path, &mut tables)?;
        }
        Ok(Self { conn, notation: None, objects, tables, left_out, leased })
    }

    /// Sorts the columns by whether the fleet stores or generates their values.
    pub fn fit_to(&mut self, live: &Catalog) {
        for table in &mut self.tables {
            let target = live.table(&table.name);
            let generates = |name: &str| Some(target?.column(name)?.generated.is_some());
            let is_stored = |name: &str| generates(name) == Some(false);
            for (name, declared) in table.generated.extract_if(.., |(name, _)| is_stored(name)) {
                table.columns.push(name);
                table.types.push(declared);
            }
            let is_generated = |name: &String| generates(name) == Some(true);
            while let Some(at) = table.columns.iter().position(is_generated) {
                table.types.remove(at);
                table.expected.push(table.columns.remove(at));
            }
            // A virtual column that cannot be computed has no values to keep.
            let has_values = |name: &str| {
                let sql = format!("SELECT count({}) FROM {}", quote(name), table.from);
                unless_damaged(self.conn.query_row(&sql, [], |_| Ok(()))).is_ok()
            };
            let both = table.generated.extract_if(.., |(name, _)| {
                (target.is_none() || is_generated(name)) && has_values(name)
            });
            table.regenerated = both.map(|it| it.0).collect();
        }
    }

    pub fn has_null(&self, table: &Table, column: &str) -> Result<bool> {
        let sql = format!("SELECT 1 FROM {} AND {} IS NULL", table.from, quote(column));
        Ok(unless_damaged(self.conn.prepare(&sql)?.exists([]))?)
    }

    /// Reads a table in key order, which is how a node takes rows fastest. The
    /// [expected](Table::expected) columns come next, and the [regenerated](Table::regenerated) last.
    pub fn select(&self, table: &Table) -> Result<rusqlite::Statement<'_>> {
        let columns = list(&[&table.columns[..], &table.expected, &table.regenerated].concat());
        let order = if table.key.is_empty() { "NULL".into() } else { list(&table.key) };
        let sql = format!("SELECT {columns} FROM {} ORDER BY {order}", table.from);
        Ok(self.conn.prepare(&sql)?)
    }

    /// Gives the damage at which the reading ended, if any. A batch's parameters take at most `room`, unless it has
    /// only one row.
    pub async fn for_each_batch(
        &self,
        table: &Table,
        linearizable: Option<&meshrow_schema::Table>,
        room: usize,
        is_wanted: impl Fn(u64) -> bool,
        mut take: impl AsyncFnMut(Batch) -> Result<()>,
    ) -> Result<Option<String>> {
        let mut statement = self.select(table)?;
        let (mut rows, mut batch) = (statement.query([])?, Batch::default());
        let mut places = 0..;
        let damage = loop {
            let row = match rows.next() {
                Ok(Some(_)) if !places.next().is_some_and(&is_wanted) => continue,
                Ok(Some(row)) => row,
                Ok(None) => break None,
                Err(error) if is_damage(&error) => break Some(error.to_string()),
                Err(error) => return Err(error.into()),
            };
            let cells = || (0..table.columns.len()).map(|column| row.get_ref_unwrap(column));
            if batch.rows > 0 && batch.most_with(cells()) > room {
                take(std::mem::take(&mut batch)).await?;
            }
            if let Some(target) = linearizable
                && let Some(wide) = Batch::of_wide_row(table, target, &Vec::from_iter(cells()))?
            {
                take(wide).await?;
                continue;
            }
            batch.push(cells());
            if batch.bytes >= BATCH_BYTES
                || batch.params.len() >= BATCH_VALUES
                || batch.rows >= BATCH_ROWS
            {
                take(std::mem::take(&mut batch)).await?;
            }
        };
        if batch.rows > 0 {
            take(batch).await?;
        }
        Ok(damage)
    }
}

fn is_of_leases(name: &str, sql: &str) -> bool {
    let is_so = |it: &meshrow_schema::Table| it.is_for_leases() || it.lease_column().is_some();
    sql.contains("meshrow_")
        && Catalog::from_stored(&[sql]).is_ok_and(|it| it.table(name).is_some_and(is_so))
}

/// The fleet takes no `10_000` in a schema, since an older SQLite cannot parse it.
fn with_plain_numbers(sql: &str) -> String {
    let mut plain = sql.to_owned();
    for number in tokenize(sql).iter().rev().filter(|it| it.kind == Kind::Number) {
        plain.replace_range(number.offset..number.end(), &number.text.replace('_', ""));
    }
    plain
}

pub fn list(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|it| quote(it))).join(", ")
}

pub fn connect(path: &Path) -> rusqlite::Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    // Only a backup is no whole number of pages. Its checksum covers no WAL or journal beside it, which
    // SQLite ignores if it is told that the file cannot change.
    let conn = if path.metadata().is_ok_and(|it| it.len() % 512 != 0) {
        let escaped = path.as_os_str().as_encoded_bytes().iter().map(|it| format!("%{it:02x}"));
        let uri = format!("file:{}?immutable=1", String::from_iter(escaped));
        Connection::open_with_flags(uri, flags | OpenFlags::SQLITE_OPEN_URI)?
    } else {
        Connection::open_with_flags(path, flags)?
    };
    // Reading a table in key order may jump all over the file.
    conn.execute_batch("PRAGMA mmap_size = 2147418112; BEGIN").map(|()| conn)
}

/// Has SQLite check several tables at once.
fn check(path: &Path, tables: &mut [Table]) -> Result<()> {
    let (count, tables) = (tables.len().min(CHECKERS), Mutex::new(tables.iter_mut()));
    let next = || tables.lock().unwrap_or_else(PoisonError::into_inner).next();
    let conns = (0..count).map(|_| connect(path)).collect::<rusqlite::Result<Vec<_>>>()?;
    std::thread::scope(|scope| {
        for conn in conns {
            let tables = std::iter::from_fn(next);
            scope.spawn(move || {
                tables.for_each(|it| it.findings = Findings::of(&conn, path, &it.name))
            });
        }
    });
    Ok(())
}

pub fn is_damage(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

/// Takes damage for the end of a table's rows. The copying reports it.
pub fn unless_damaged<T: Default>(read: rusqlite::Result<T>) -> rusqlite::Result<T> {
    read.or_else(|error| if is_damage(&error) { Ok(T::default()) } else { Err(error) })
}

/// Of a damaged table, it counts the rows that come before the damage.
fn count_rows(conn: &Connection, table: &str) -> rusqlite::Result<u64> {
    let select = |what| format!("SELECT {what} FROM {}", quote(table));
    match conn.query_row(&select("count(*)"), [], |row| row.get::<_, i64>(0)) {
        Err(error) if is_damage(&error) => {
            let mut all = conn.prepare(&(select("1") + " NOT INDEXED"))?;
            Ok(all.query_map([], |_| Ok(()))?.map_while(Result::ok).count() as u64)
        }
        count => count.map(i64::cast_unsigned),
    }
}

impl Table {
    pub fn has(&self, column: &str) -> bool {
        self.columns.iter().any(|it| it.eq_ignore_ascii_case(column))
    }

    /// Why the `read` rows may not be all of it. SQLite steps over some damage in silence.
    pub fn fault(&self, read: u64) -> Option<String> {
        if read != self.rows {
            return Some(format!("{read} rows could be read, of {} by its count", self.rows));
        }
        self.findings.lost_rows.clone()
    }

    /// Leaves out the rows that stand for lost ones, and counts the others.
    fn skip_gaps(&mut self, conn: &Connection) -> Result<()> {
        let key = self.key.first().with_context(|| format!("{} has no key", self.name))?;
        let own_index = "SELECT name FROM pragma_index_list(?) WHERE origin = 'pk'";
        let index: String = conn.query_row(own_index, [&self.name], |row| row.get(0))?;
        let all = format!("{} INDEXED BY {}", quote(&self.name), quote(&index));
        // SQLite would not even look whether a key IS NULL.
        let is_real = format!("typeof({}) != 'null'", quote(key));
        let counts = format!("SELECT count(*) FILTER (WHERE {is_real}), count(*) FROM {all}");
        let (real, found): (i64, i64) = conn.query_row(&counts, [], |row| row.try_into())?;
        (self.from, self.rows) = (format!("{all} WHERE {is_real}"), real.cast_unsigned());
        self.findings.lost_rows =
            (found > real).then(|| "some of its pages do not match their checksums".into());
        Ok(())
    }

    fn describe(conn: &Connection, name: &str, sql: &str, state: State) -> Result<Self> {
        let list = |what: &str, filter: &str| -> rusqlite::Result<Vec<String>> {
            let sql = format!("SELECT {what} FROM pragma_table_xinfo(?) WHERE {filter}");
            conn.prepare(&sql)?.query_map([name], |row| row.get(0))?.collect()
        };
        let generated = |what| list(what, "hidden > 1 ORDER BY cid");
        let mut table = Self {
            generated: generated("name")?.into_iter().zip(generated("type")?).collect(),
            expected: Vec::new(),
            regenerated: Vec::new(),
            name: name.to_owned(),
            columns: list("name", "NOT hidden ORDER BY cid")?,
            types: list("type", "NOT hidden ORDER BY cid")?,
            strict: conn
                .query_row("SELECT strict FROM pragma_table_list(?)", [name], |row| row.get(0))?,
            key: list("name", "pk ORDER BY pk")?,
            rows: count_rows(conn, name)?,
            findings: Findings::default(),
            from: format!("{} WHERE 1", quote(name)),
        };
        // A dump gives some generated columns to its loader as ordinary ones.
        let texts = TableText::of(sql).map(|it| it.columns).unwrap_or_default();
        for (name, text) in list("name", "1 ORDER BY cid")?.iter().zip(texts) {
            if let Some(at) = text.generation.and(table.columns.iter().position(|it| it == name)) {
                table.generated.push((table.columns.remove(at), table.types.remove(at)));
            }
        }
        if matches!(state, State::HasGaps) {
            table.skip_gaps(conn)?;
        }
        Ok(table)
    }
}

impl Batch {
    /// Nothing if the row fits in one write.
    fn of_wide_row(
        table: &Table,
        target: &meshrow_schema::Table,
        row: &[ValueRef],
    ) -> Result<Option<Self>> {
        let late = wide::late_columns(table, target, row)?;
        if late.is_empty() {
            return Ok(None);
        }
        let (mut batch, key) = (Self::default(), wide::key_places(table, target)?);
        batch.push(wide::first_form(table, target, row, &late)?.into_iter());
        for at in late {
            let mut update = Self::default();
            let mut equate =
                |at: &usize| format!("{} = {}", quote(&table.columns[*at]), update.bind(row[*at]));
            let (set, key) = (equate(&at), Vec::from_iter(key.iter().map(equate)).join(" AND "));
            let sql = format!("UPDATE {} SET {set} WHERE {key}", quote(&table.name));
            batch
                .late
                .push((table.columns[at].clone(), Statement::new(sql, update.params).expecting(1)));
        }
        Ok(Some(batch))
    }

    /// What a row adds to a statement's size.
    pub fn size_of_row(row: &[ValueRef]) -> usize {
        let mut own = Self::default();
        own.push(row.iter().copied());
        own.tuples.len() + own.params.iter().map(Value::size).sum::<usize>()
    }

    /// Deletes the row that has these values in these columns.
    pub fn delete(table: &str, key: &[(&str, ValueRef)]) -> Statement {
        let mut own = Self::default();
        let tests =
            Vec::from_iter(key.iter().map(|it| format!("{} = {}", quote(it.0), own.bind(it.1))));
        Statement::new(
            format!("DELETE FROM {} WHERE {}", quote(table), tests.join(" AND ")),
            own.params,
        )
    }

    /// The most that its parameters would take with one more row. A byte may be sent as two digits.
    fn most_with<'a>(&self, cells: impl ExactSizeIterator<Item = ValueRef<'a>>) -> usize {
        let values = self.params.len() + cells.len();
        2 * (self.bytes + cells.map(size_of_cell).sum::<usize>()) + values * size_of::<Value>()
    }

    fn push<'a>(&mut self, cells: impl Iterator<Item = ValueRef<'a>>) {
        self.tuples += if self.rows == 0 { "(" } else { ",(" };
        for (at, cell) in cells.enumerate() {
            let mark = self.bind(cell);
            self.tuples.extend([if at == 0 { "" } else { "," }, mark]);
        }
        self.tuples += ")";
        self.rows += 1;
    }

    /// Adds a parameter, and gives the SQL that stands for it.
    fn bind(&mut self, cell: ValueRef) -> &'static str {
        self.bytes += size_of_cell(cell);
        let is_crowded = self.bytes > CROWDED_BYTES;
        let mut as_bytes = |bytes: &[u8], [whole, split]: [&'static str; 2]| {
            if !is_crowded {
                return (bytes.into(), whole);
            }
            // The digits of all of it could be too long for a parameter.
            let (start, rest) = bytes.split_at(bytes.len() / 2);
            self.params.push(hex(start).into());
            (rest.into(), split)
        };
        let (value, mark) = match cell {
            ValueRef::Null => (Value::Null, "?"),
            ValueRef::Integer(integer) => (integer.into(), "?"),
            ValueRef::Real(real) => (real.into(), "?"),
            // As JSON's numbers, bytes take several times as long to read. But a node would treat a long
            // value for this function as slow.
            ValueRef::Blob(blob) if blob.len() < 4 << 10 => (hex(blob).into(), "unhex(?)"),
            // Without the cast, a JSON column would doubt that a blob is meant.
            ValueRef::Blob(blob) => {
                as_bytes(blob, ["CAST(? AS BLOB)", "CAST(unhex(?) || ? AS BLOB)"])
            }
            // JSON cannot carry text that is not UTF-8.
            ValueRef::Text(text) => match str::from_utf8(text) {
                Ok(text) if !swells_in_json(text) => (text.into(), "?"),
                _ => as_bytes(text, ["CAST(? AS TEXT)", "CAST(unhex(?) || ? AS TEXT)"]),
            },
        };
        self.params.push(value);
        mark
    }
}

fn size_of_cell(cell: ValueRef) -> usize {
    cell.as_bytes().map_or(8, <[u8]>::len)
}

/// JSON spells a control character with six bytes, so a long row of them would not fit in a request.
fn swells_in_json(text: &str) -> bool {
    text.len() > 1 << 10 && text.bytes().filter(|it| *it < b' ').count() > text.len() / 3
}

fn hex(bytes: &[u8]) -> String {
    let mut digits = vec![0; 2 * bytes.len()];
    const_hex::encode_to_slice(bytes, &mut digits).expect("a byte has two digits");
    String::from_utf8(digits).expect("digits are text")
}
