//! Enough of `pg_catalog` and `information_schema` for tools to list tables and columns.
//!
//! Each query gets a small SQLite database in memory, filled from the schema.

pub(crate) mod array_types;
mod fill;
mod functions;
mod rewrite;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use meshrow_api::{ApiError, Code, Value, ValueRef};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::Token;
use meshrow_store::{Column, Description, RowSink, budget};
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::{Connection, types};

pub(crate) use self::functions::result_type;
pub(crate) use self::rewrite::{check_format, translate};
use crate::settings::Settings;

const TABLES: &str = include_str!("tables.sql");
/// The longest definition fits. The catalog's functions copy values outside SQLite, several times.
const MAX_VALUE_BYTES: i32 = 4 << 20;

/// Who asks.
#[derive(Default)]
pub(crate) struct Context {
    pub settings: Settings,
    pub pid: i32,
    /// The settings whose values the session works out, by name.
    pub computed: Vec<(&'static str, String)>,
}

/// Whether a query names something of PostgreSQL's, and not one of the user's own tables.
pub(crate) fn is_used_by(tokens: &[Token], schema: &Catalog) -> bool {
    let is_own = |name: &str| {
        let is_view = schema.views.iter().any(|view| view.name.eq_ignore_ascii_case(name));
        is_view
            || schema
                .tables
                .iter()
                .any(|table| table.name.eq_ignore_ascii_case(name) || table.column(name).is_some())
    };
    let is_postgres = |(at, token): (usize, &Token)| {
        let next_is = |text| tokens.get(at + 1).is_some_and(|next| next.is(text));
        let is_table = || tokens[..at].last().is_some_and(|it| it.is_any(&["FROM", "JOIN"]));
        let name = token.text.trim_matches('"');
        match name.as_bytes() {
            _ if !token.is_name() => false,
            [b'p' | b'P', b'g' | b'G', b'_', ..] => {
                (next_is(".") && name.eq_ignore_ascii_case("pg_catalog")
                    || next_is("(")
                    || is_table())
                    && !is_own(name)
            }
            _ if next_is("(") => token.is_any(functions::UNPREFIXED),
            _ if next_is(".") => name.eq_ignore_ascii_case("information_schema"),
            _ => token.is_any(rewrite::NILADIC) && !is_own(name),
        }
    };
    tokens.iter().enumerate().any(is_postgres)
}

/// The columns and parameters of a query that [`translate`] gave.
pub(crate) fn describe(sql: &str) -> Result<Description, ApiError> {
    let describe = || {
        let conn = open(&Catalog::default(), Context::default())?;
        let statement = budget::compiling(sql.len(), || conn.prepare(sql))?;
        let column = |it: rusqlite::Column| (it.name().into(), it.decl_type().map(Into::into));
        let columns = statement.columns().map(column).collect();
        Ok(Description { parameters: statement.parameter_count(), columns, ..Default::default() })
    };
    meshrow_node::block_in_place(|| budget::confine(describe))?.map_err(refusal)
}

/// Runs a query that [`translate`] gave.
pub(crate) fn query(
    schema: &Catalog,
    context: Context,
    sql: &str,
    values: &[Value],
    deadline: Instant,
    cancel: Arc<AtomicBool>,
    sink: &mut dyn RowSink,
) -> Result<(), ApiError> {
    let mut conn = open(schema, context).map_err(refusal)?;
    let should_stop = move || cancel.load(Relaxed) || Instant::now() > deadline;
    conn.progress_handler(1000, Some(should_stop)).map_err(refusal)?;
    budget::confine(|| {
        budget::bounded(&conn, budget::STEPS_ALONE, sql.len(), || run(&conn, sql, values, sink))
    })?
}

/// The value of a translated expression that names no column.
pub(crate) fn value_of(sql: &str) -> Result<Value, ApiError> {
    let value = || {
        let mut conn = Connection::open_in_memory()?;
        meshrow_values::install(&mut conn, budget::admit_call, budget::allowance)?;
        budget::bound_functions(&mut conn)?;
        conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
        conn.query_row(&format!("SELECT {sql}"), [], |row| Ok(cell(row.get_ref(0)?).into()))
    };
    value().map_err(|error: rusqlite::Error| ApiError::new(Code::BadSql, error.to_string()))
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
    let columns: Vec<_> = columns
        .iter()
        .map(|it| Column { name: it.name(), declared_type: it.decl_type() })
        .collect();
    sink.columns(&columns)?;
    let mut rows =
        statement.query(rusqlite::params_from_iter(values.iter().map(bound))).map_err(refusal)?;
    while let Some(row) = rows.next().map_err(refusal)? {
        budget::unconfined(|| {
            let _room = budget::reserve_for_row(row, 1)?;
            sink.row(&(0..width).map(|at| cell(row.get_ref_unwrap(at))).collect::<Vec<_>>())
        })?;
    }
    Ok(())
}

fn open(schema: &Catalog, context: Context) -> rusqlite::Result<Connection> {
    let mut conn = Connection::open_in_memory()?;
    conn.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    let objects = Arc::new(fill::objects(schema));
    functions::install(&mut conn, context, &objects)?;
    budget::bound_functions(&mut conn)?;
    conn.execute_batch(TABLES)?;
    fill::fill(&conn, &objects)?;
    conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
    conn.pragma_update(None, "query_only", true)?;
    conn.authorizer(Some(|context: AuthContext<'_>| match context.action {
        AuthAction::Function { function_name: "load_extension" | "fts3_tokenizer" }
        | AuthAction::Pragma { .. }
        | AuthAction::Attach { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    }))?;
    Ok(conn)
}

fn refusal(error: rusqlite::Error) -> ApiError {
    match error {
        _ if error.sqlite_error_code() == Some(rusqlite::ErrorCode::OperationInterrupted) => {
            ApiError::new(Code::Timeout, "the statement ran past its time limit")
        }
        _ if error.sqlite_error_code() == Some(rusqlite::ErrorCode::TooBig) => ApiError::new(
            Code::TooLarge,
            "a value or pattern is too large for a query of PostgreSQL's catalog",
        ),
        rusqlite::Error::SqlInputError { msg, .. } => {
            ApiError::new(Code::BadSql, format!("{msg} (in a query of PostgreSQL's catalog)"))
        }
        other => {
            ApiError::new(Code::BadSql, format!("{other} (in a query of PostgreSQL's catalog)"))
        }
    }
}

fn bound(value: &Value) -> types::Value {
    match value.clone() {
        Value::Null => types::Value::Null,
        Value::Integer(number) => number.into(),
        Value::Real(number) => number.into(),
        Value::Text(text) => text.into(),
        Value::Blob(bytes) => bytes.into(),
    }
}

fn cell(value: types::ValueRef) -> ValueRef {
    match value {
        types::ValueRef::Null => ValueRef::Null,
        types::ValueRef::Integer(number) => ValueRef::Integer(number),
        types::ValueRef::Real(number) => ValueRef::Real(number),
        types::ValueRef::Text(bytes) => {
            str::from_utf8(bytes).map_or(ValueRef::Blob(bytes), ValueRef::Text)
        }
        types::ValueRef::Blob(bytes) => ValueRef::Blob(bytes),
    }
}
