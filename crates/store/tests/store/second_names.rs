//! A read through a hard link, which stalls as it takes the file's length.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::{fs, ptr};

use rusqlite::{Connection, OpenFlags, ffi};

use crate::node::{Node, fleet};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a)";
const GROW: &str = "INSERT INTO t VALUES (1, randomblob(900000))";

#[repr(C)]
struct Methods<'a> {
    table: ffi::sqlite3_io_methods,
    length: &'a mut dyn FnMut() -> u64,
}

unsafe extern "C" fn file_size(file: *mut ffi::sqlite3_file, out: *mut i64) -> c_int {
    // SAFETY: the table is the first field of a `Methods`.
    unsafe { *out = ((*(*file).pMethods.cast::<Methods>().cast_mut()).length)() as i64 };
    ffi::SQLITE_OK
}

/// `length` stands in for SQLite's look at the file's length.
fn read(conn: &Connection, length: &mut dyn FnMut() -> u64) -> rusqlite::Result<i64> {
    let mut file = ptr::null_mut::<ffi::sqlite3_file>();
    let (op, out) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
    // SAFETY: the file lasts as long as the connection, and gets its own methods back.
    unsafe {
        ffi::sqlite3_file_control(conn.handle(), ptr::null(), op, out);
        let own = (*file).pMethods;
        let table = ffi::sqlite3_io_methods { xFileSize: Some(file_size), ..*own };
        let mut methods = Methods { table, length };
        (*file).pMethods = (&raw mut methods).cast();
        // Any query of a table would be two reads, the first for the schema.
        let count = conn.query_row("PRAGMA freelist_count", [], |row| row.get(0));
        (*file).pMethods = own;
        count
    }
}

/// It has tried one read, so it knows the page size and has the first page in its cache.
fn link(node: &Node) -> Connection {
    let path = node.path().with_file_name("link.db");
    fs::hard_link(node.path(), &path).unwrap();
    let conn = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    assert!(read(&conn, &mut || length(node)).is_err());
    conn
}

fn length(node: &Node) -> u64 {
    node.path().metadata().unwrap().len()
}

#[test]
fn it_is_refused_though_the_file_has_shrunk_by_the_time_it_reads_the_header() {
    let [mut node, small] = fleet(T);
    let conn = link(&node);
    node.write(1, &[GROW]);
    assert!(node.db.cut_wal().unwrap());
    let stalled = &mut || {
        let before = length(&node);
        node.db.replace_with(&small.db).unwrap();
        assert!(node.db.cut_wal().unwrap());
        before
    };
    assert!(read(&conn, stalled).is_err());
    assert!(length(&node) < 100_000);
}

#[test]
fn it_is_refused_though_the_file_has_grown_since_it_looked_at_the_header() {
    let [mut node] = fleet(T);
    assert!(node.db.cut_wal().unwrap());
    let conn = link(&node);
    let stalled = &mut || {
        node.write(1, &[GROW]);
        assert!(node.db.cut_wal().unwrap());
        length(&node)
    };
    assert!(read(&conn, stalled).is_err());
    assert!(length(&node) > 900_000);
}
