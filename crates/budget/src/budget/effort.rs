//! Limits the cost of one SQL function call, which cannot be interrupted.
//!
//! Some of SQLite's functions take time proportional to the product of two arguments' lengths. An
//! hour-long call would keep its thread and its snapshot long after its client had gone, so it is
//! refused before it starts.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::ptr;

use meshrow_model::{ApiError, Code};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi};

use super::statement::reserve_for_call;
use super::{Reservation, unconfined};

/// The steps, of a nanosecond or two, that one call may take on a thread of its own.
pub const STEPS_ALONE: u64 = 1 << 33;
/// The same on a thread that others need.
pub const STEPS_SHARED: u64 = 1 << 28;
/// A pattern of `LIKE` or `GLOB` may always have the first length, and never more than the second.
const PATTERN_BYTES: (u64, u64) = (512, 50_000);
/// A smaller value has no bearing on that.
pub(crate) const NOTED_BYTES: usize = 4 << 10;

const TOO_LONG: &CStr = c"one function call could outlast any time limit, so it was not begun: \
    it searches a long value for another, or for a long pattern";
const LONG_PATTERN: &str = "LIKE or GLOB pattern too complex";

/// A function of SQLite's that is called through [`call`].
struct Bounded {
    name: &'static CStr,
    arguments: c_int,
    sql: &'static CStr,
    /// How much of the product of its first two arguments' lengths one step covers.
    stride: u64,
}

static BOUNDED: [Bounded; 8] = [
    Bounded { name: c"instr", arguments: 2, sql: c"SELECT instr(?, ?)", stride: 16 },
    Bounded { name: c"replace", arguments: 3, sql: c"SELECT replace(?, ?, ?)", stride: 16 },
    Bounded { name: c"trim", arguments: 2, sql: c"SELECT trim(?, ?)", stride: 1 },
    Bounded { name: c"ltrim", arguments: 2, sql: c"SELECT ltrim(?, ?)", stride: 1 },
    Bounded { name: c"rtrim", arguments: 2, sql: c"SELECT rtrim(?, ?)", stride: 1 },
    Bounded { name: c"unhex", arguments: 2, sql: c"SELECT unhex(?, ?)", stride: 1 },
    Bounded { name: c"json_patch", arguments: 2, sql: c"SELECT json_patch(?, ?)", stride: 16 },
    Bounded { name: c"jsonb_patch", arguments: 2, sql: c"SELECT jsonb_patch(?, ?)", stride: 16 },
];

#[derive(Clone, Copy)]
struct Effort {
    conn: *mut ffi::sqlite3,
    steps: u64,
    /// No value of the statement is longer.
    longest: usize,
}

/// A connection on which those functions are still SQLite's own, with a statement for each.
struct Originals {
    statements: [*mut ffi::sqlite3_stmt; BOUNDED.len()],
    conn: Connection,
}

thread_local! {
    /// Present while a client's SQL runs. Peers' rows are never refused.
    static EFFORT: Cell<Option<Effort>> = const { Cell::new(None) };
    static ORIGINALS: RefCell<Option<Originals>> = const { RefCell::new(None) };
}

/// Lifts the bound, after a panic too.
struct Lift;

impl Drop for Lift {
    fn drop(&mut self) {
        if let Some(effort) = EFFORT.take().filter(|it| it.longest > NOTED_BYTES) {
            limit_patterns(effort.conn, PATTERN_BYTES.1);
        }
    }
}

/// Runs a client's SQL of `size` bytes, parameters included, with `steps` for each call.
pub fn bounded<T>(conn: &Connection, steps: u64, size: usize, work: impl FnOnce() -> T) -> T {
    // SAFETY: the handle is used only on this thread, and only until `_lift` is dropped.
    EFFORT.set(Some(Effort { conn: unsafe { conn.handle() }, steps, longest: NOTED_BYTES }));
    let _lift = Lift;
    note_value(size);
    work()
}

/// `LIKE` and `GLOB` cannot be replaced, or they would use no index. But SQLite allocates every long
/// value before it matches it, so the allocator calls this, and the limit on patterns follows.
pub(crate) fn note_value(bytes: usize) {
    if let Some(effort) = EFFORT.get().filter(|effort| bytes > effort.longest) {
        EFFORT.set(Some(Effort { longest: bytes, ..effort }));
        limit_patterns(effort.conn, effort.steps / bytes as u64);
        super::overtime::note_value(bytes);
    }
}

fn limit_patterns(conn: *mut ffi::sqlite3, bytes: u64) {
    let bytes = bytes.clamp(PATTERN_BYTES.0, PATTERN_BYTES.1) as c_int;
    // SAFETY: `bounded` still borrows the connection. This only stores a number, and allocates nothing.
    unsafe { ffi::sqlite3_limit(conn, ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, bytes) };
}

fn is_allowed(lengths: [usize; 2], stride: u64) -> bool {
    EFFORT.get().is_none_or(|it| lengths[0] as u64 * lengths[1] as u64 / stride <= it.steps)
}

/// Whether a search for `part` is quick after all, since few places in `whole` begin as it does.
/// Finding that out takes a small share of the call's steps.
fn is_quick_search(whole: ValueRef, part: ValueRef) -> bool {
    const SHARE: u64 = 32;
    let (Ok(whole), Ok(part)) = (whole.as_bytes(), part.as_bytes()) else { return false };
    let matched = |at: usize| whole[at..].iter().zip(part).take_while(|(a, b)| a == b).count();
    let mut starts = 0..(whole.len() + 1).saturating_sub(part.len());
    let steps = EFFORT.get().map_or(u64::MAX, |it| it.steps / SHARE);
    starts.try_fold(steps, |left, at| left.checked_sub(1 + matched(at) as u64)).is_some()
}

/// The client's error, if this one of SQLite's says that a call was not begun.
pub fn too_long(message: &str) -> Option<ApiError> {
    let own = TOO_LONG.to_string_lossy();
    (message == LONG_PATTERN || message == own).then(|| ApiError::new(Code::Timeout, own))
}

/// The steps that a call of one of [`meshrow_values`]' functions may take, and its error after them.
pub fn allowance() -> (u64, &'static str) {
    (EFFORT.get().map_or(u64::MAX, |it| it.steps), TOO_LONG.to_str().unwrap_or_default())
}

/// Decides on a call of one of [`meshrow_values`]' functions, which work in Rust's memory.
pub fn admit_call(name: &str, lengths: &[usize]) -> Result<Reservation, String> {
    /// The arguments, the result and what lies between.
    const COPIES: usize = 5;
    /// A document that is taken apart takes this much for each byte, up to the second number.
    const FOR_JSON: (usize, usize) = (50, 64 << 20);
    let may_parse = ["pg_json", "pg_cast"].iter().any(|start| name.starts_with(start));
    let parsed = |length: usize| if may_parse { FOR_JSON.1.min(FOR_JSON.0 * length) } else { 0 };
    let bytes = lengths.iter().map(|length| parsed(*length).max(COPIES * length)).sum();
    reserve_for_call(bytes).map_err(|error| error.error)
}

/// Makes the connection's calls of those functions obey [`bounded`].
pub fn bound_functions(conn: &mut Connection) -> rusqlite::Result<()> {
    for (index, function) in BOUNDED.iter().enumerate() {
        let gives_json = function.name == c"json_patch";
        let flags = ffi::SQLITE_UTF8
            | ffi::SQLITE_DETERMINISTIC
            | ffi::SQLITE_INNOCUOUS
            | if gives_json { ffi::SQLITE_RESULT_SUBTYPE } else { 0 };
        // SAFETY: the connection is open, and the function's data is a number that is never followed.
        let code = unsafe {
            ffi::sqlite3_create_function_v2(
                conn.handle(),
                function.name.as_ptr(),
                function.arguments,
                flags,
                ptr::without_provenance_mut(index),
                Some(call),
                None,
                None,
                None,
            )
        };
        if code != ffi::SQLITE_OK {
            return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None));
        }
    }
    Ok(())
}

/// Passes the call on to SQLite's own function, so that every result stays exactly as it was.
unsafe extern "C" fn call(
    context: *mut ffi::sqlite3_context,
    count: c_int,
    values: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes a live context, with as many values as the function was registered for.
    unsafe {
        let index = ffi::sqlite3_user_data(context).addr();
        let values = std::slice::from_raw_parts(values, count as usize);
        let length = |value| match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_TEXT | ffi::SQLITE_BLOB => ffi::sqlite3_value_bytes(value) as usize,
            _ => 0,
        };
        let (function, first, second) = (&BOUNDED[index], length(values[0]), length(values[1]));
        // A patch is also sought in what it has added so far.
        let is_patch = function.name.to_bytes().ends_with(b"patch");
        let is_search = [c"instr", c"replace"].contains(&function.name);
        let is_short =
            is_allowed([first + if is_patch { second } else { 0 }, second], function.stride)
                || is_search && is_quick_search(contents(values[0]), contents(values[1]));
        ORIGINALS.with_borrow_mut(|originals| {
            if originals.is_none() {
                *originals = unconfined(Originals::open);
            }
            match originals {
                Some(originals) => {
                    if is_short || is_patch && originals.may_patch(first, contents(values[1])) {
                        originals.pass_on(index, context, values)
                    } else {
                        ffi::sqlite3_result_error(context, TOO_LONG.as_ptr(), -1)
                    }
                }
                None => ffi::sqlite3_result_error_nomem(context),
            }
        });
    }
}

/// # Safety
/// The value is text or a blob, and stays as it is while the result is used.
unsafe fn contents<'a>(value: *mut ffi::sqlite3_value) -> ValueRef<'a> {
    // SAFETY: by the caller's promise. A null pointer gives no bytes.
    unsafe {
        let is_text = ffi::sqlite3_value_type(value) == ffi::SQLITE_TEXT;
        let start = if is_text {
            ffi::sqlite3_value_text(value)
        } else {
            ffi::sqlite3_value_blob(value).cast()
        };
        let bytes = ptr::slice_from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize);
        let bytes = bytes.as_ref().unwrap_or_default();
        if is_text { ValueRef::Text(bytes) } else { ValueRef::Blob(bytes) }
    }
}

impl Originals {
    fn open() -> Option<Self> {
        let conn = Connection::open_in_memory().ok()?;
        let mut originals = Self { statements: Default::default(), conn };
        for (function, statement) in BOUNDED.iter().zip(&mut originals.statements) {
            // SAFETY: the connection is open, and the text ends with a NUL.
            unsafe {
                let (conn, sql) = (originals.conn.handle(), function.sql.as_ptr());
                ffi::sqlite3_prepare_v2(conn, sql, -1, statement, ptr::null_mut());
            }
        }
        originals.statements.iter().all(|it| !it.is_null()).then_some(originals)
    }

    /// Judges a long patch by its members. Each is sought in the target, of `target` bytes, and among
    /// the earlier members of its own object.
    fn may_patch(&self, target: usize, patch: ValueRef) -> bool {
        /// What a member takes beside its label, and how many bytes of search a step covers.
        const MEMBER_BYTES: usize = 4;
        const MEMBERS: &str =
            "SELECT parent, octet_length(key) FROM json_tree(?) WHERE typeof(key) = 'text'";
        let judge = || -> rusqlite::Result<bool> {
            let mut members = self.conn.prepare(MEMBERS)?;
            let mut members = members.query([patch])?;
            // Objects that may have further members, outermost first, with the bytes of those so far.
            let (mut open, mut searched) = (Vec::<(u32, usize)>::new(), 0);
            while let Some(member) = members.next()? {
                let (object, label): (u32, u32) = (member.get(0)?, member.get(1)?);
                while open.pop_if(|it| it.0 > object).is_some() {}
                let earlier = open.pop_if(|it| it.0 == object).map_or(0, |it| it.1);
                open.push((object, earlier + label as usize + MEMBER_BYTES));
                searched += target + earlier;
                if !is_allowed([searched, 1], MEMBER_BYTES as u64) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        // A patch that is not JSON fails in the call, with SQLite's own words.
        judge().unwrap_or_else(|error| error.to_string() == "malformed JSON")
    }

    /// # Safety
    /// The context and the values are those of a call that is under way.
    unsafe fn pass_on(
        &mut self,
        index: usize,
        context: *mut ffi::sqlite3_context,
        values: &[*mut ffi::sqlite3_value],
    ) {
        // SAFETY: by the caller's promise. The statement is live, and its result is copied before the reset.
        unsafe {
            let (conn, statement) = (self.conn.handle(), self.statements[index]);
            let caller = ffi::sqlite3_context_db_handle(context);
            let longest = ffi::sqlite3_limit(caller, ffi::SQLITE_LIMIT_LENGTH, -1);
            ffi::sqlite3_limit(conn, ffi::SQLITE_LIMIT_LENGTH, longest);
            let bind = |(at, value): (c_int, *mut _)| ffi::sqlite3_bind_value(statement, at, value);
            let failure =
                (1..).zip(values.iter().copied()).map(bind).find(|code| *code != ffi::SQLITE_OK);
            match failure.unwrap_or_else(|| ffi::sqlite3_step(statement)) {
                // The copy has the subtype that marks JSON.
                ffi::SQLITE_ROW => {
                    ffi::sqlite3_result_value(context, ffi::sqlite3_column_value(statement, 0));
                }
                ffi::SQLITE_NOMEM => ffi::sqlite3_result_error_nomem(context),
                ffi::SQLITE_TOOBIG => ffi::sqlite3_result_error_toobig(context),
                _ => ffi::sqlite3_result_error(context, ffi::sqlite3_errmsg(conn), -1),
            }
            ffi::sqlite3_reset(statement);
            ffi::sqlite3_clear_bindings(statement);
        }
    }
}

impl Drop for Originals {
    fn drop(&mut self) {
        for statement in self.statements {
            // SAFETY: each is live or null, and is not used again.
            unsafe { ffi::sqlite3_finalize(statement) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounded_functions_give_just_what_sqlites_own_do() {
        let own = Connection::open_in_memory().unwrap();
        let mut conn = Connection::open_in_memory().unwrap();
        bound_functions(&mut conn).unwrap();
        let values = "NULL|''|x''|12|1.0|'1'|'aé1é'|'é'|x'61ff0031'|CAST(x'a961ff' AS TEXT)|zeroblob(2)|\
                      '41 42'|' '|'{\"a\":{\"b\":1}}'|json('{\"a\":{\"b\":null}}')|jsonb('{\"c\":[]}')";
        for function in &BOUNDED {
            let call = function.sql.to_str().unwrap().trim_start_matches("SELECT ");
            for (a, b) in values.split('|').flat_map(|a| values.split('|').map(move |b| (a, b))) {
                let call = call.replacen('?', a, 1).replacen('?', b, 1).replace('?', a);
                let is_json = function.name.to_bytes().starts_with(b"json");
                let nested = if is_json { format!("json_array({call})") } else { "''".into() };
                let sql = format!("SELECT typeof({call}) || hex({call}) || hex({nested})");
                let ask = |conn: &Connection| {
                    conn.query_row(&sql, [], |row| row.get::<_, String>(0))
                        .map_err(|it| it.to_string())
                };
                assert_eq!(ask(&conn), ask(&own), "{sql}");
            }
        }
    }
}
