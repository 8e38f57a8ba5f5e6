//! `meshrow_members`, a virtual table of the fleet's members as this node sees them.
//!
//! It is in no file, so it is never replicated, compared or backed up. A process is one node, and
//! so has one such table.
#![allow(unsafe_code)]

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use parking_lot::RwLock;
use rusqlite::vtab::{
    Context, Filters, IndexConstraintOp, IndexInfo, Module, VTab, VTabConnection, VTabCursor,
};
use rusqlite::{Connection, Error, Result, ffi};

pub const MEMBERS_TABLE: &str = "meshrow_members";
const COLUMNS: &CStr = meshrow_schema::MEMBERS_COLUMNS;

/// Why a statement fails [`without_own_view`].
pub(crate) const OWN_VIEW: &str = "a write to a linearizable table runs on the leader, so it cannot \
    read self, alive or rtt_ms of meshrow_members: query them first, with no other table, and pass \
    the values";

/// In the order of their names.
static ROWS: LazyLock<RwLock<Arc<[MemberRow]>>> = LazyLock::new(RwLock::default);

thread_local! {
    static PINNED: RefCell<Option<Arc<[MemberRow]>>> = const { RefCell::new(None) };
    static IS_FOR_ANOTHER_NODE: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemberRow {
    pub name: String,
    pub region: String,
    pub address: String,
    pub id: String,
    pub voter: bool,
    /// `None` while this node cannot tell.
    pub alive: Option<bool>,
    pub is_self: bool,
    /// The round trip to its region, once that has been measured.
    pub rtt_ms: Option<u32>,
}

/// Replaces the table's rows, and says whether they changed.
pub fn set_members(mut rows: Vec<MemberRow>) -> bool {
    rows.sort_unstable();
    let is_new = **ROWS.read() != *rows;
    if is_new {
        *ROWS.write() = rows.into();
    }
    is_new
}

/// The table's rows as they are now.
pub fn members() -> Arc<[MemberRow]> {
    ROWS.read().clone()
}

/// Makes this thread's statements see these rows from now on, so that several of them agree.
pub fn pin_members(rows: Arc<[MemberRow]>) {
    PINNED.set(Some(rows));
}

/// Runs statements that another node may have been sent. They fail if they read how this node sees a member.
pub(crate) fn without_own_view<T>(run: impl FnOnce() -> T) -> T {
    IS_FOR_ANOTHER_NODE.set(true);
    let outcome = run();
    IS_FOR_ANOTHER_NODE.set(false);
    outcome
}

pub(crate) fn install(conn: &Connection) -> Result<()> {
    const MODULE: Module<Table> = Module::eponymous_only_module();
    conn.create_module(MEMBERS_TABLE, &MODULE, None::<()>)
}

#[repr(C)]
struct Table(ffi::sqlite3_vtab);

// SAFETY: its pointers are SQLite's, and only the thread that has the connection follows them.
unsafe impl Send for Table {}

/// It keeps the rows that it was opened on, so a join sees one state of the table.
#[repr(C)]
struct Cursor {
    base: ffi::sqlite3_vtab_cursor,
    rows: Arc<[MemberRow]>,
    left: Range<usize>,
}

// SAFETY: `Table` is `repr(C)` and begins with SQLite's own structure.
unsafe impl VTab for Table {
    type Aux = ();
    type Cursor<'a> = Cursor;

    fn connect(
        _: &mut VTabConnection,
        _: Option<&()>,
        _module: &str,
        _database: &str,
        _table: &str,
        _arguments: &[&str],
    ) -> Result<(Cow<'static, CStr>, Self)> {
        Ok((Cow::Borrowed(COLUMNS), Self(ffi::sqlite3_vtab::default())))
    }

    /// Offers a lookup by name. SQLite still tests each row that it gets.
    fn best_index(&self, info: &mut IndexInfo) -> Result<bool> {
        let by_name = info.constraints().enumerate().position(|(at, it)| {
            it.is_usable()
                && it.column() == 0
                && it.operator() == IndexConstraintOp::SQLITE_INDEX_CONSTRAINT_EQ
                && info.collation(at).is_ok_and(|name| name.eq_ignore_ascii_case("BINARY"))
        });
        by_name.inspect(|at| info.constraint_usage(*at).set_argv_index(1));
        // The same on every node, so that all plan a query alike.
        let rows = if by_name.is_some() { 1 } else { 1000 };
        info.set_estimated_rows(rows);
        info.set_estimated_cost(rows as f64);
        Ok(true)
    }

    fn open(&self) -> Result<Cursor> {
        let rows = PINNED.with_borrow(Clone::clone).unwrap_or_else(members);
        Ok(Cursor { base: Default::default(), rows, left: 0..0 })
    }
}

// SAFETY: `Cursor` is `repr(C)` and begins with SQLite's own structure.
unsafe impl VTabCursor for Cursor {
    fn filter(&mut self, _: c_int, _: Option<&CStr>, arguments: &Filters<'_>) -> Result<()> {
        // SQLite may convert a value that is not text, so every row is tried against one.
        self.left = match arguments.iter().next().and_then(|name| name.as_str().ok()) {
            Some(name) => {
                let first = self.rows.partition_point(|row| *row.name < *name);
                first..self.rows.partition_point(|row| *row.name <= *name)
            }
            None => 0..self.rows.len(),
        };
        Ok(())
    }

    fn next(&mut self) -> Result<()> {
        self.left.start += 1;
        Ok(())
    }

    fn eof(&self) -> bool {
        self.left.is_empty()
    }

    fn column(&self, context: &mut Context, column: c_int) -> Result<()> {
        let MemberRow { name, region, address, id, voter, alive, is_self, rtt_ms } =
            &self.rows[self.left.start];
        match column {
            0..4 => context.set_result([name, region, address, id][column as usize].as_str()),
            4 => context.set_result(*voter),
            _ if IS_FOR_ANOTHER_NODE.get() => Err(Error::ModuleError(OWN_VIEW.into())),
            5 => context.set_result(*alive),
            6 => context.set_result(*is_self),
            _ => context.set_result(*rtt_ms),
        }
    }

    fn rowid(&self) -> Result<i64> {
        Ok(self.left.start as i64)
    }
}
