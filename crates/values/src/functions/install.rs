//! Registers the functions with SQLite, and passes it their arguments and results.

use meshrow_model::Value;
use rusqlite::Connection;
use rusqlite::functions::{Aggregate, Context, FunctionFlags};
use rusqlite::types::{Value as SqlValue, ValueRef};

use super::{Arguments, FUNCTIONS, Function, add, add_reals, only};
use crate::error::BAD_ARGUMENT;
use crate::once;
use crate::sqlite::{from_sqlite, into_sqlite};
use crate::{Error, Interval, Result, Type, numeric};

/// Gives its argument, and fails if that comes fresh from one of SQLite's JSON functions.
pub const UNMARKED: &str = "pg_unmarked";
const LOST_MARK: &str = "this upsert puts a new value into a JSON document, and cannot tell there \
    whether that is JSON or text. Write json(excluded.c) to embed it, or excluded.c || '' to quote it";

/// Arguments up to this length need no room to be kept.
const SHORT_BYTES: usize = 4 << 10;

/// One of the functions whose result follows from its arguments alone.
#[derive(Clone, Copy)]
pub struct Scalar(Function);

impl Scalar {
    /// Those that may make a long result from short arguments are left out.
    pub fn named(name: &str, arguments: usize) -> Option<Self> {
        let is_it =
            |it: &&(&str, i32, _)| it.0.eq_ignore_ascii_case(name) && it.1 as usize == arguments;
        FUNCTIONS.iter().find(is_it).filter(|it| it.0 != "pg_series").map(|it| Self(it.2))
    }

    /// What a call in SQL gives. Gives nothing for an error, or for arguments that need room to be kept.
    pub fn call(self, arguments: &[ValueRef<'_>]) -> Option<Value> {
        let is_long = |it: &ValueRef<'_>| it.as_bytes().is_ok_and(|it| it.len() > SHORT_BYTES);
        (!arguments.iter().any(is_long)).then(|| self.apply(arguments.iter().copied()).ok())?
    }

    fn apply<'a>(self, arguments: impl Iterator<Item = ValueRef<'a>>) -> Result<Value> {
        let arguments = Arguments(arguments.map(from_sqlite).collect());
        if arguments.0.contains(&Value::Null) { Ok(Value::Null) } else { self.0(&arguments) }
    }
}

/// Asked before a function gets long arguments, with its name and their lengths. It refuses, or
/// gives room that is kept during the call.
pub type Admit<Room> = fn(&str, &[usize]) -> std::result::Result<Room, String>;

/// Gives the steps, of a nanosecond or two, that a call may take, and the refusal for more.
pub type Allowance = fn() -> (u64, &'static str);

/// Gives a connection PostgreSQL's operators.
pub fn install<Room: 'static>(
    conn: &mut Connection,
    admit: Admit<Room>,
    allowance: Allowance,
) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_DETERMINISTIC
        | FunctionFlags::SQLITE_DIRECTONLY;
    for &(name, count, function) in FUNCTIONS {
        let is_arithmetic = name == "pg_arithmetic";
        conn.create_scalar_function(name, count, flags, move |call| {
            if is_arithmetic && let Some(value) = integer_arithmetic(call) {
                return result(value);
            }
            let _room = room_for(call, name, admit)?;
            result(Scalar(function).apply((0..call.len()).map(|at| call.get_raw(at))))
        })?;
    }
    conn.create_scalar_function("pg_json_contains", 2, flags, move |call| {
        let _room = room_for(call, "pg_json_contains", admit)?;
        let it = Arguments(vec![argument(call, 0), argument(call, 1)]);
        if it.0.contains(&Value::Null) {
            return Ok(None);
        }
        let (whole, part) = (it.jsonb(0).map_err(failure)?, it.jsonb(1).map_err(failure)?);
        let (mut steps, refusal) = allowance();
        let answer = whole.contains(&part, true, &mut steps);
        answer.map(Some).ok_or_else(|| rusqlite::Error::UserFunctionError(refusal.into()))
    })?;
    let reads_mark = flags | FunctionFlags::SQLITE_SUBTYPE;
    conn.create_scalar_function(UNMARKED, 1, reads_mark, move |call| {
        let _room = room_for(call, UNMARKED, admit)?;
        result(match call.get_subtype(0) {
            0 => Ok(argument(call, 0)),
            _ => Err(Error::new(BAD_ARGUMENT, LOST_MARK)),
        })
    })?;
    conn.create_aggregate_function("pg_sum", 1, flags, Fold("pg_sum", admit, add))?;
    conn.create_aggregate_function("pg_real_sum", 1, flags, Fold("pg_sum", admit, add_reals))?;
    conn.create_aggregate_function("pg_only", 1, flags, Fold("pg_only", admit, only))?;
    once::install(conn)?;
    crate::clock::install(conn)?;
    conn.create_collation("pg_numeric", numeric::compare)?;
    conn.create_collation("pg_char", |left, right| {
        left.trim_end_matches(' ').cmp(right.trim_end_matches(' '))
    })?;
    conn.create_collation("pg_interval", |left, right| {
        let length = |text: &str| text.parse().map(Interval::length).ok();
        length(left).cmp(&length(right))
    })
}

/// The commonest call, without copying its arguments.
fn integer_arithmetic(call: &Context) -> Option<Result<Value>> {
    use ValueRef::{Integer, Text};
    let [Integer(left), Text(operator), Integer(right), Integer(oid)] =
        [0, 1, 2, 3].map(|at| call.get_raw(at))
    else {
        return None;
    };
    let kind = [Type::Int4, Type::Int8].into_iter().find(|it| i64::from(it.oid()) == oid)?;
    Some(numeric::on_integers(str::from_utf8(operator).ok()?, left, right, kind))
}

/// The functions that keep each element of an array by itself.
const ON_ARRAYS: [&str; 9] = [
    "pg_json_of",
    "pg_json_of_array",
    "pg_json_to_array",
    "pg_json_chain",
    "pg_json_position",
    "pg_json_among",
    "pg_json_zip",
    "pg_json_without",
    "pg_json_join",
];
/// There an element takes as much memory as so many bytes of text do.
const ELEMENT_BYTES: usize = 32;

fn room_for<Room>(
    call: &Context,
    name: &str,
    admit: Admit<Room>,
) -> rusqlite::Result<Option<Room>> {
    let length = |at| match call.get_raw(at) {
        // Each bad byte becomes a character of three.
        ValueRef::Text(bytes) if bytes.len() > SHORT_BYTES && str::from_utf8(bytes).is_err() => {
            3 * bytes.len()
        }
        ValueRef::Text(bytes) if bytes.len() > SHORT_BYTES && ON_ARRAYS.contains(&name) => {
            bytes.len() + ELEMENT_BYTES * bytes.iter().filter(|&&it| it == b',').count()
        }
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.len(),
        _ => 0,
    };
    let lengths = || (0..call.len()).map(length);
    let room =
        lengths().any(|it| it > SHORT_BYTES).then(|| admit(name, &lengths().collect::<Vec<_>>()));
    room.transpose().map_err(|refusal| rusqlite::Error::UserFunctionError(refusal.into()))
}

fn argument(call: &Context, at: usize) -> Value {
    from_sqlite(call.get_raw(at))
}

fn failure(error: Error) -> rusqlite::Error {
    rusqlite::Error::UserFunctionError(error.into())
}

fn result(value: Result<Value>) -> rusqlite::Result<SqlValue> {
    value.map(into_sqlite).map_err(failure)
}

/// An aggregate that keeps one value. The function takes the value so far, if any, and the next.
struct Fold<Room>(&'static str, Admit<Room>, fn(Option<Value>, Value) -> Result<Option<Value>>);

impl<Room> Aggregate<Option<Value>, SqlValue> for Fold<Room> {
    fn init(&self, _: &mut Context<'_>) -> rusqlite::Result<Option<Value>> {
        Ok(None)
    }

    fn step(&self, call: &mut Context<'_>, kept: &mut Option<Value>) -> rusqlite::Result<()> {
        let _room = room_for(call, self.0, self.1)?;
        *kept = self.2(kept.take(), argument(call, 0)).map_err(failure)?;
        Ok(())
    }

    fn finalize(
        &self,
        _: &mut Context<'_>,
        kept: Option<Option<Value>>,
    ) -> rusqlite::Result<SqlValue> {
        result(Ok(kept.flatten().unwrap_or_default()))
    }
}
