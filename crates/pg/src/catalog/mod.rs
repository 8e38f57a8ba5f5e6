//! The part of `pg_catalog` and `information_schema` that describes the users' tables.
//!
//! A query of it is translated like any other. It then runs on a small SQLite database in memory,
//! which has just the tables that it names.

mod cancelling;
mod definitions;
mod functions;
mod objects;
mod rows;
mod text;
mod types;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use meshrow_api::{ApiError, Code, Value, ValueRef};
use meshrow_node::{Activities, Caller};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token};
use meshrow_store::{Column, RowSink, budget};
use meshrow_values::into_sqlite;
use rusqlite::functions::{Context as Call, FunctionFlags};
use rusqlite::limits::Limit;
use rusqlite::{Connection, types as sqlite};

pub(crate) use self::definitions::{Definition, definition};
pub(crate) use self::functions::functions_called;
pub(crate) use self::objects::Objects;
pub(crate) use self::types::ARRAY_INPUT;
use crate::error::{Error, Result};
use crate::schema::Schema;
use crate::settings::Settings;
use crate::types::Type;

pub(crate) const SCHEMAS: [&str; 2] = ["pg_catalog", "information_schema"];
const NAMESPACES: [(i64, &str); 3] = [(11, SCHEMAS[0]), (2200, "public"), (13_000, SCHEMAS[1])];
/// The longest definition fits. The catalog's functions copy values outside SQLite, several times.
const MAX_VALUE_BYTES: i32 = 4 << 20;
/// Functions that PostgreSQL calls without parentheses.
const NILADIC: &[&str] =
    &["current_catalog", "current_role", "current_schema", "current_user", "session_user"];

/// Who asks, and of which schema.
pub(crate) struct Context {
    pub schema: Arc<Schema>,
    pub settings: Settings,
    pub caller: Caller,
    pub pid: i32,
    pub activities: Activities,
    /// The settings whose values the session works out, by name.
    pub computed: Vec<(&'static str, String)>,
    /// Why a function failed. SQLite keeps only the words.
    pub failure: OnceLock<Error>,
    /// The answer may depend on the schema.
    pub has_inspected: AtomicBool,
}

impl Context {
    /// The schema, for whatever tells the client of it.
    fn inspect(&self) -> &Schema {
        self.has_inspected.store(true, Relaxed);
        &self.schema
    }
}

/// Whether a query names something of the catalog's. If this is mistaken either way, the translator
/// refuses the query.
pub(crate) fn is_used_by(tokens: &[Token], schema: &Catalog) -> bool {
    let is_own = |name: &str| {
        schema.has_name(name) || schema.tables.iter().any(|it| it.column(name).is_some())
    };
    let is_catalogs = |(at, token): (usize, &Token)| {
        let next_is = |text| tokens.get(at + 1).is_some_and(|next| next.is(text));
        let name = token.text.trim_matches('"');
        let (before, is_qualified) = match &tokens[..at] {
            [before @ .., schema, dot]
                if dot.is(".") && schema.is_any(&["pg_catalog", "\"pg_catalog\""]) =>
            {
                (before, true)
            }
            before => (before, false),
        };
        let follows = |words: &[&str]| before.last().is_some_and(|it| it.is_any(words));
        match name.as_bytes() {
            _ if !token.is_name() => false,
            [b'p' | b'P', b'g' | b'G', b'_', ..] => {
                let is_table = || {
                    follows(&["FROM", "JOIN", ",", "("])
                        && definition(SCHEMAS[0], &name.to_ascii_lowercase()).is_some()
                };
                is_qualified || (next_is("(") || is_table()) && !is_own(name)
            }
            _ if next_is("(") => functions_called(&name.to_ascii_lowercase()).next().is_some(),
            _ if next_is(".") => name.eq_ignore_ascii_case(SCHEMAS[1]),
            _ if token.is_any(&["regclass", "regnamespace", "regtype"]) => {
                follows(&["::"])
                    || follows(&["AS"]) && next_is(")")
                    || tokens.get(at + 1).is_some_and(|it| it.kind == Kind::String)
            }
            _ => token.is_any(NILADIC) && !follows(&["AS", "."]) && !is_own(name),
        }
    };
    tokens.iter().enumerate().any(is_catalogs)
}

/// Runs a translated query, once its `references` are found.
pub(crate) fn query(
    context: &Arc<Context>,
    (references, sql): (&[String], &str),
    values: &[Value],
    deadline: Instant,
    cancel: Arc<AtomicBool>,
    sink: &mut dyn RowSink,
) -> Result<(), ApiError> {
    if let Err(error) = cancelling::check(sql) {
        return Err(ApiError::new(Code::BadSql, &context.failure.get_or_init(|| error).message));
    }
    // Reading the views takes SQLite, which is not for the middle of a statement.
    context.schema.objects();
    let mut conn = open(context, sql).map_err(refusal)?;
    let should_stop = move || cancel.load(Relaxed) || Instant::now() > deadline;
    conn.progress_handler(1000, Some(should_stop)).map_err(refusal)?;
    for reference in references {
        conn.query_row(&format!("SELECT {reference}"), [], |_| Ok(())).map_err(refusal)?;
    }
    budget::confine(|| {
        budget::bounded(&conn, budget::STEPS_ALONE, sql.len(), || run(&conn, sql, values, sink))
    })?
}

/// How a column's type is written.
pub(crate) fn type_name(column: &crate::translate::Described) -> Option<String> {
    types::format(column.oid, Some(column.modifier))
}

/// The value of a translated expression that names no column.
pub(crate) fn value_of(sql: &str) -> Result<Value, ApiError> {
    let value = |row: &rusqlite::Row| Ok(cell(row.get_ref(0)?).into());
    empty().and_then(|conn| conn.query_row(&format!("SELECT {sql}"), [], value)).map_err(refusal)
}

fn run(
    conn: &Connection,
    sql: &str,
    values: &[Value],
    sink: &mut dyn RowSink,
) -> Result<(), ApiError> {
    let mut statement = budget::compiling(sql.len(), || conn.prepare(sql)).map_err(refusal)?;
    let columns: Vec<_> = statement.columns().collect();
    let width = columns.len();
    let columns: Vec<_> =
        columns.iter().map(|it| Column { name: it.name(), declared_type: None }).collect();
    sink.columns(&columns)?;
    let values = rusqlite::params_from_iter(values.iter().cloned().map(into_sqlite));
    let mut rows = statement.query(values).map_err(refusal)?;
    while let Some(row) = rows.next().map_err(refusal)? {
        budget::unconfined(|| {
            let _room = budget::reserve_for_row(row, 1)?;
            sink.row(&(0..width).map(|at| cell(row.get_ref_unwrap(at))).collect::<Vec<_>>())
        })?;
    }
    Ok(())
}

fn empty() -> rusqlite::Result<Connection> {
    let mut conn = Connection::open_in_memory()?;
    conn.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    meshrow_values::install(&mut conn, budget::admit_call, budget::allowance)?;
    budget::bound_functions(&mut conn)?;
    conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
    Ok(conn)
}

fn open(context: &Arc<Context>, sql: &str) -> rusqlite::Result<Connection> {
    let conn = empty()?;
    for &(name, body) in CALLS {
        let context = context.clone();
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
        conn.create_scalar_function(name, -1, flags, move |call| {
            body(&context, call).map(into_sqlite).map_err(|error| {
                let words = context.failure.get_or_init(|| error).message.clone();
                rusqlite::Error::UserFunctionError(words.into())
            })
        })?;
    }
    conn.execute_batch("BEGIN")?;
    for table in definitions::TABLES.iter().filter(|it| sql.contains(it.name)) {
        conn.execute_batch(&table.create)?;
        rows::fill(&conn, table.name, context)?;
    }
    conn.execute_batch("COMMIT").map(|()| conn)
}

type Body = fn(&Context, &Call) -> Result<Value>;

/// What a translated query calls, besides the functions of [`meshrow_values`].
const CALLS: &[(&str, Body)] = &[
    ("pg_catalog_call", |context, call| {
        let given: Vec<_> = (1..call.len()).map(|at| argument(call, at)).collect();
        functions::call(context, argument(call, 0).as_i64().unwrap_or_default() as usize, &given)
    }),
    ("pg_oid_of", |context, call| match argument(call, 0) {
        Value::Null => Ok(Value::Null),
        name => context.oid_of(&name, reference(call)).map(Value::from),
    }),
    ("pg_name_of", |context, call| {
        Ok(match argument(call, 0).as_i64() {
            None => Value::Null,
            Some(0) => "-".into(),
            Some(oid) => {
                context.name_of(oid, reference(call)).unwrap_or_else(|| oid.to_string()).into()
            }
        })
    }),
    ("pg_format", |_, call| {
        let mut texts = (0..call.len()).map(|at| call.get_raw(at).as_str().ok());
        texts
            .next()
            .flatten()
            .map_or(Ok(Value::Null), |form| text::format(form, texts).map(Value::Text))
    }),
    ("pg_matches", |_, call| {
        let (Ok(pattern), Ok(value)) = (call.get_raw(0).as_str(), call.get_raw(1).as_str()) else {
            return Ok(Value::Null);
        };
        if let Ok(Some(known)) = call.get_aux::<regex_lite::Regex>(0) {
            return Ok(known.is_match(value).into());
        }
        // Each is kept until the statement ends.
        budget::check(0)?;
        let pattern = text::pattern(pattern, argument(call, 2) == true.into())?;
        let is_match = pattern.is_match(value);
        call.set_aux(0, pattern).map_err(refusal)?;
        Ok(is_match.into())
    }),
];

fn argument(call: &Call, at: usize) -> Value {
    cell(call.get_raw(at)).into()
}

/// The type whose OID is a call's second argument.
fn reference(call: &Call) -> Type {
    call.get(1).ok().and_then(Type::of_oid).unwrap_or(Type::RegClass)
}

fn refusal(error: rusqlite::Error) -> ApiError {
    match error {
        _ if error.sqlite_error_code() == Some(rusqlite::ErrorCode::OperationInterrupted) => {
            ApiError::new(Code::Timeout, "the statement ran past its time limit")
        }
        _ if error.sqlite_error_code() == Some(rusqlite::ErrorCode::TooBig) => ApiError::new(
            Code::TooLarge,
            "a value is too large for a default, or for a query of the catalog",
        ),
        rusqlite::Error::SqlInputError { msg, .. } => ApiError::new(Code::BadSql, msg),
        other => ApiError::new(Code::BadSql, other.to_string()),
    }
}

fn cell(value: sqlite::ValueRef) -> ValueRef {
    match value {
        sqlite::ValueRef::Null => ValueRef::Null,
        sqlite::ValueRef::Integer(number) => ValueRef::Integer(number),
        sqlite::ValueRef::Real(number) => ValueRef::Real(number),
        sqlite::ValueRef::Text(bytes) => {
            str::from_utf8(bytes).map_or(ValueRef::Blob(bytes), ValueRef::Text)
        }
        sqlite::ValueRef::Blob(bytes) => ValueRef::Blob(bytes),
    }
}
