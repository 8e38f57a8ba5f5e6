//! A prepared statement that can be stored beside its connection.
//!
//! rusqlite's statements borrow their connection, and its one cache is keyed by SQL text. The store
//! needs neither: a client must never be handed a statement that was compiled outside the sandbox,
//! and the apply loop should not hash SQL for every row.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{self, NonNull};

use meshrow_core::rows::ValueRef;
use meshrow_model::Code;
use rusqlite::{Connection, ffi};

use crate::{Error, Result};

/// Must be dropped before its connection, and used only by the thread that is using that.
pub struct Prepared(NonNull<ffi::sqlite3_stmt>);

// SAFETY: every `Prepared` is a private field of the value that owns its connection, so the two
// move between threads together.
unsafe impl Send for Prepared {}

impl Prepared {
    /// Compiles one of the store's own statements.
    pub fn new(conn: &Connection, sql: &str) -> Result<Self> {
        let (prepared, _) = Self::first(conn, sql).map_err(Error::blame_storage)?;
        Ok(prepared)
    }

    /// Compiles the first statement in `sql`, and gives the text after it.
    pub fn first<'a>(conn: &Connection, sql: &'a str) -> Result<(Self, &'a str)> {
        let (mut stmt, mut tail) = (ptr::null_mut(), ptr::null());
        let (start, len) = (sql.as_ptr().cast(), c_int::try_from(sql.len()).unwrap_or(c_int::MAX));
        // This leaves the connection's few quick buffers to the statements that are running.
        let flags = ffi::SQLITE_PREPARE_PERSISTENT;
        // SAFETY: the connection is open, and SQLite reads at most `len` bytes from `start`.
        unsafe {
            let db = conn.handle();
            check(db, ffi::sqlite3_prepare_v3(db, start, len, flags, &mut stmt, &mut tail))?;
        }
        let empty = || Error::client(Code::BadSql, "the statement is empty");
        let prepared = Self(NonNull::new(stmt).ok_or_else(empty)?);
        Ok((prepared, sql.get(tail.addr() - start.addr()..).unwrap_or_default()))
    }

    /// Starts a run with `values` bound from the first parameter on. Extra values are ignored.
    pub fn run<'a>(
        &'a mut self,
        values: impl IntoIterator<Item = ValueRef<'a>>,
    ) -> Result<Run<'a>> {
        let count = self.parameter_count() as c_int;
        let run = Run(self);
        for (index, value) in (1..=count).zip(values) {
            run.bind(index, value)?;
        }
        Ok(run)
    }

    /// Runs a statement that returns no rows, and gives the number of rows that it changed.
    pub fn execute<'a>(
        &'a mut self,
        values: impl IntoIterator<Item = ValueRef<'a>>,
    ) -> Result<u64> {
        let mut run = self.run(values)?;
        run.step()?;
        Ok(run.changes())
    }

    pub fn parameter_count(&self) -> usize {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_bind_parameter_count(self.0.as_ptr()) as usize }
    }

    /// The name of a parameter, counted from 0, with its `:`, `@` or `$`.
    pub fn parameter_name(&self, index: usize) -> Option<&str> {
        // SAFETY: the name lasts until the statement is stepped or dropped, which need `&mut`.
        unsafe { text(ffi::sqlite3_bind_parameter_name(self.0.as_ptr(), index as c_int + 1)) }
    }

    pub fn is_read_only(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_stmt_readonly(self.0.as_ptr()) != 0 }
    }

    /// Whether its connection is between `BEGIN` and `COMMIT`.
    pub fn is_in_transaction(&self) -> bool {
        // SAFETY: the connection is live.
        unsafe { ffi::sqlite3_get_autocommit(self.db()) == 0 }
    }

    /// The bytes that it takes.
    pub fn memory(&self) -> usize {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_stmt_status(self.0.as_ptr(), ffi::SQLITE_STMTSTATUS_MEMUSED, 0) as _ }
    }

    fn db(&self) -> *mut ffi::sqlite3 {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_db_handle(self.0.as_ptr()) }
    }
}

impl Drop for Prepared {
    fn drop(&mut self) {
        // SAFETY: the statement is live, and is never used again.
        unsafe { ffi::sqlite3_finalize(self.0.as_ptr()) };
    }
}

/// One run of a statement. It borrows the bound values, so SQLite need not copy them.
pub struct Run<'a>(&'a mut Prepared);

impl<'a> Run<'a> {
    fn bind(&self, index: c_int, value: ValueRef<'a>) -> Result<()> {
        let (stmt, keep) = (self.0.0.as_ptr(), ffi::SQLITE_STATIC());
        // SAFETY: the bytes outlive the run, whose drop clears the bindings. An empty slice's
        // pointer is not null, so it binds as empty rather than as NULL.
        unsafe {
            let code = match value {
                ValueRef::Null => ffi::sqlite3_bind_null(stmt, index),
                ValueRef::Integer(number) => ffi::sqlite3_bind_int64(stmt, index, number),
                ValueRef::Real(number) => ffi::sqlite3_bind_double(stmt, index, number),
                ValueRef::Text([]) => ffi::sqlite3_bind_text(stmt, index, c"".as_ptr(), 0, keep),
                ValueRef::Text(bytes) => {
                    let (len, utf8) = (bytes.len() as u64, ffi::SQLITE_UTF8 as u8);
                    ffi::sqlite3_bind_text64(stmt, index, bytes.as_ptr().cast(), len, keep, utf8)
                }
                ValueRef::Blob(bytes) => {
                    let len = bytes.len() as u64;
                    ffi::sqlite3_bind_blob64(stmt, index, bytes.as_ptr().cast(), len, keep)
                }
            };
            if code == ffi::SQLITE_OK { Ok(()) } else { check(self.0.db(), code) }
        }
    }

    /// Whether there is another row.
    pub fn step(&mut self) -> Result<bool> {
        // SAFETY: the statement and its connection are live.
        unsafe {
            match ffi::sqlite3_step(self.0.0.as_ptr()) {
                ffi::SQLITE_ROW => Ok(true),
                ffi::SQLITE_DONE => Ok(false),
                code => check(self.0.db(), code).map(|()| false),
            }
        }
    }

    /// The rows that a finished write changed.
    pub fn changes(&self) -> u64 {
        // SAFETY: the connection is live.
        unsafe { ffi::sqlite3_changes64(self.0.db()) as u64 }
    }

    pub fn column_count(&self) -> usize {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_column_count(self.0.0.as_ptr()) as usize }
    }

    /// A result column's name and declared type.
    pub fn column(&self, index: usize) -> (Option<&str>, Option<&str>) {
        let (stmt, index) = (self.0.0.as_ptr(), index as c_int);
        // SAFETY: both last until the statement is stepped or dropped, which need `&mut`.
        unsafe {
            (
                text(ffi::sqlite3_column_name(stmt, index)),
                text(ffi::sqlite3_column_decltype(stmt, index)),
            )
        }
    }

    /// The bytes of the current row's text and blobs. It allocates nothing, even for a `zeroblob`.
    pub fn row_bytes(&self) -> usize {
        // SAFETY: the statement is live, and neither kind of value is converted.
        let bytes = |index| unsafe {
            let value = ffi::sqlite3_column_value(self.0.0.as_ptr(), index as c_int);
            match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_TEXT | ffi::SQLITE_BLOB => ffi::sqlite3_value_bytes(value) as usize,
                _ => 0,
            }
        };
        (0..self.column_count()).map(bytes).sum()
    }

    /// A cell of the current row.
    pub fn get(&self, index: usize) -> ValueRef<'_> {
        // SAFETY: no conversion is asked for, so the bytes stay where they are until the next step,
        // which needs `&mut`. The value is used only on this connection's thread.
        unsafe {
            let value = ffi::sqlite3_column_value(self.0.0.as_ptr(), index as c_int);
            let bytes = || match ffi::sqlite3_value_blob(value).cast::<u8>() {
                start if start.is_null() => &[][..],
                start => {
                    std::slice::from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize)
                }
            };
            match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_INTEGER => ValueRef::Integer(ffi::sqlite3_value_int64(value)),
                ffi::SQLITE_FLOAT => ValueRef::Real(ffi::sqlite3_value_double(value)),
                ffi::SQLITE_TEXT => ValueRef::Text(text_bytes(value)),
                ffi::SQLITE_BLOB => ValueRef::Blob(bytes()),
                _ => ValueRef::Null,
            }
        }
    }
}

impl meshrow_core::follow::Row for Run<'_> {
    #[inline]
    fn get(&self, at: usize) -> ValueRef<'_> {
        Run::get(self, at)
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        // SAFETY: the statement is live.
        unsafe {
            ffi::sqlite3_reset(self.0.0.as_ptr());
            ffi::sqlite3_clear_bindings(self.0.0.as_ptr());
        }
    }
}

/// # Safety
/// `value` must be a live text value that stays unchanged for `'a`.
unsafe fn text_bytes<'a>(value: *mut ffi::sqlite3_value) -> &'a [u8] {
    // SAFETY: by the caller's promise. The length is asked for second, as SQLite requires.
    unsafe {
        match ffi::sqlite3_value_text(value) {
            start if start.is_null() => &[],
            start => std::slice::from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize),
        }
    }
}

/// # Safety
/// `start` must be null, or a C string that lasts for `'a`.
unsafe fn text<'a>(start: *const c_char) -> Option<&'a str> {
    // SAFETY: by the caller's promise.
    (!start.is_null()).then(|| unsafe { CStr::from_ptr(start) })?.to_str().ok()
}

/// # Safety
/// `db` must be the open connection that has just returned `code`.
unsafe fn check(db: *mut ffi::sqlite3, code: c_int) -> Result<()> {
    if code == ffi::SQLITE_OK {
        return Ok(());
    }
    // SAFETY: the message is never null, and is copied before the next call.
    let message = unsafe { CStr::from_ptr(ffi::sqlite3_errmsg(db)) }.to_string_lossy();
    Err(Error::sqlite(code, message.into_owned()))
}
