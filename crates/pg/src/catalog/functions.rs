//! PostgreSQL's functions that catalog queries call.

use std::sync::Arc;

use meshrow_schema::lexer::{Token, tokens};
use meshrow_schema::quote;
use meshrow_store::budget;
use regex_lite::{Regex, RegexBuilder};
use rusqlite::functions::{Context as Call, FunctionFlags};
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, Result, ffi};

use super::Context;
use super::fill::{self, Object};
use crate::settings::SERVER_VERSION;
use crate::types::Type;

/// Those whose names do not start with `pg_`, and that by themselves mark a catalog query.
pub(super) const UNPREFIXED: &[&str] =
    &["version", "current_database", "current_schema", "current_setting", "to_regclass"];

const ALWAYS_TRUE: &[&str] = &[
    "pg_table_is_visible",
    "pg_type_is_visible",
    "has_table_privilege",
    "has_column_privilege",
    "has_schema_privilege",
    "has_database_privilege",
];
const ALWAYS_NULL: &[&str] = &[
    "obj_description",
    "col_description",
    "shobj_description",
    "array_to_string",
    "pg_advisory_unlock_all",
    "pg_table_size",
    "pg_relation_size",
    "pg_total_relation_size",
    "pg_size_pretty",
    "pg_get_serial_sequence",
    "to_regtype",
];

/// A pattern's text, and what it compiles to. Matching takes that times the length of the value.
const MAX_PATTERN_BYTES: (usize, usize) = (4 << 10, 256 << 10);

/// The type of a function that gives neither text nor what its arguments decide.
pub(crate) fn result_type(name: &Token) -> Option<Type> {
    match () {
        () if name.is_any(ALWAYS_TRUE) || name.is("pg_is_in_recovery") => Some(Type::Bool),
        () if name.is("pg_backend_pid") => Some(Type::Int4),
        () => None,
    }
}

pub(super) fn install(
    conn: &mut Connection,
    context: Context,
    objects: &Arc<Vec<Object>>,
) -> Result<()> {
    let Context { settings, pid, computed } = context;
    let version = format!("PostgreSQL {SERVER_VERSION} (Meshrow {})", env!("CARGO_PKG_VERSION"));
    let texts = [
        ("version", version),
        ("current_database", settings.database.clone()),
        ("current_catalog", settings.database.clone()),
        ("current_schema", "public".to_owned()),
        ("current_schemas", "{pg_catalog,public}".to_owned()),
        ("current_user", settings.user.clone()),
        ("session_user", settings.user.clone()),
        ("pg_get_userbyid", settings.user.clone()),
        ("pg_encoding_to_char", "UTF8".to_owned()),
    ];
    let constants = (texts.into_iter().map(|(name, text)| (name, Value::Text(text))))
        .chain([("pg_backend_pid", pid.into()), ("pg_is_in_recovery", false.into())])
        .chain(ALWAYS_TRUE.iter().map(|&name| (name, true.into())))
        .chain(ALWAYS_NULL.iter().map(|&name| (name, Value::Null)));
    for (name, value) in constants {
        conn.create_scalar_function(name, -1, FunctionFlags::SQLITE_UTF8, move |_| {
            Ok(value.clone())
        })?;
    }
    // A query cannot change the session, but asyncpg's sets `jit` to what it is.
    let current = settings.clone();
    conn.create_scalar_function("set_config", 3, FunctionFlags::SQLITE_UTF8, move |call| {
        let (name, value): (String, String) = (call.get(0)?, call.get(1)?);
        let refusal = "set_config can change a setting only in a SELECT of its own";
        let unchanged = current.get(&name).ok().filter(|it| *it == value && name == "jit");
        unchanged.ok_or_else(|| rusqlite::Error::UserFunctionError(refusal.into()))
    })?;
    define(conn, "pg_array_of", |call| Some(Type::of_oid(call.get(0).ok()?)?.array_oid().into()))?;
    define(conn, "current_setting", move |call| {
        let name = text(call)?;
        let own = computed.iter().find(|it| it.0.eq_ignore_ascii_case(name));
        own.map(|it| it.1.clone()).or_else(|| settings.get(name).ok()).map(Into::into)
    })?;
    define(conn, "pg_bool_text", |call| Some(call.get::<bool>(0).ok()?.to_string().into()))?;
    define(conn, "quote_ident", |call| Some(quote_if_needed(text(call)?).into()))?;
    define(conn, "pg_get_expr", |call| Some(text(call)?.to_owned().into()))?;
    define(conn, "format_type", |call| {
        Some(Type::of_oid(call.get(0).ok()?)?.name().to_owned().into())
    })?;
    define(conn, "pg_elements", |call| Some(elements(text(call)?).into()))?;
    conn.create_scalar_function("regexp", 2, FunctionFlags::SQLITE_UTF8, |call| {
        check_pattern(call.get_raw(0))?;
        let compile = |pattern: ValueRef| -> Result<_, Box<dyn std::error::Error + Send + Sync>> {
            // Each is kept until the statement ends.
            budget::check(0)?;
            Ok(compile(pattern.as_str()?)?)
        };
        let pattern = call.get_or_create_aux(0, compile)?;
        Ok(call.get_raw(1).as_str().ok().map(|text| pattern.is_match(text)))
    })?;
    // SQLite calls these for LIKE, and for MATCH, which stands for ILIKE.
    for (name, count) in [("like", 2), ("like", 3), ("match", 2)] {
        conn.create_scalar_function(name, count, FunctionFlags::SQLITE_UTF8, move |call| {
            check_pattern(call.get_raw(0))?;
            let text = |at| call.get_raw(at).as_str().ok();
            let escape = if count > 2 { text(2) } else { Some("\\") };
            let Some(((pattern, text), escape)) = text(0).zip(text(1)).zip(escape) else {
                return Ok(None);
            };
            let pattern = like_pattern(pattern, escape, name == "match");
            let pattern =
                pattern.map_err(|error| rusqlite::Error::UserFunctionError(error.into()))?;
            Ok(Some(pattern.is_match(text)))
        })?;
    }
    install_lookups(conn, objects)
}

/// A pattern is parsed whole before any limit of the compiler's applies.
fn check_pattern(pattern: ValueRef) -> Result<()> {
    match pattern.as_bytes().is_ok_and(|pattern| pattern.len() > MAX_PATTERN_BYTES.0) {
        true => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_TOOBIG), None)),
        false => Ok(()),
    }
}

fn compile(pattern: &str) -> Result<Regex, regex_lite::Error> {
    RegexBuilder::new(pattern).size_limit(MAX_PATTERN_BYTES.1).build()
}

fn like_pattern(
    pattern: &str,
    escape: &str,
    ignores_case: bool,
) -> Result<Regex, regex_lite::Error> {
    let (mut regex, mut chars) = (String::new(), pattern.chars());
    while let Some(next) = chars.next() {
        regex += &match next {
            _ if escape.starts_with(next) => regex_lite::escape(&String::from_iter(chars.next())),
            '%' => ".*".to_owned(),
            '_' => ".".to_owned(),
            _ => regex_lite::escape(&next.to_string()),
        };
    }
    compile(&format!("(?s{})^{regex}$", if ignores_case { "i" } else { "" }))
}

fn install_lookups(conn: &mut Connection, objects: &Arc<Vec<Object>>) -> Result<()> {
    type Lookup = fn(&[Object], &Call) -> Option<Value>;
    fn object<'a>(objects: &'a [Object], call: &Call) -> Option<&'a Object> {
        fill::find(objects, call.get(0).ok().or_else(|| text(call)?.parse().ok())?)
    }
    let definition: Lookup = |objects, call| {
        let object = object(objects, call)?;
        Some(match call.len() > 2 && call.get(1).is_ok_and(|column: i64| column > 0) {
            true => object.column_name(call.get::<u16>(1).ok()?.into())?.to_owned().into(),
            false => object.definition.clone().into(),
        })
    };
    fn oid(objects: &[Object], call: &Call) -> Option<i64> {
        // The text may be long, and no name has more tokens than this.
        let name = match Vec::from_iter(tokens(text(call)?).take(6))[..] {
            [name] => name,
            [schema, _, name] | [_, _, schema, _, name] => {
                schema.is_any(&["public", "\"public\""]).then_some(name)?
            }
            _ => return None,
        };
        fill::oid_of(objects, &name.unquoted())
    }
    let lookups: [(_, Lookup); 6] = [
        ("pg_get_indexdef", definition),
        ("pg_get_viewdef", definition),
        ("pg_get_constraintdef", |objects, call| {
            Some(object(objects, call)?.constraint.clone()?.into())
        }),
        ("to_regclass", |objects, call| Some(oid(objects, call)?.into())),
        // The same, where its result is shown.
        ("pg_regclass_name", |objects, call| {
            Some(quote_if_needed(&fill::find(objects, oid(objects, call)?)?.name).into())
        }),
        // A cast to regclass, which turns a name into an OID and an OID into a name.
        ("pg_regclass", |objects, call| match object(objects, call) {
            Some(object) => Some(quote_if_needed(&object.name).into()),
            None => Some(oid(objects, call)?.into()),
        }),
    ];
    for (name, lookup) in lookups {
        let objects = objects.clone();
        define(conn, name, move |call| lookup(&objects, call))?;
    }
    Ok(())
}

/// Defines a function of at least one argument that gives NULL where it has no answer.
fn define(
    conn: &mut Connection,
    name: &str,
    function: impl Fn(&Call) -> Option<Value> + Send + 'static,
) -> Result<()> {
    conn.create_scalar_function(name, -1, FunctionFlags::SQLITE_UTF8, move |call| {
        Ok((!call.is_empty()).then(|| function(call)).flatten())
    })
}

fn text<'a>(call: &'a Call) -> Option<&'a str> {
    call.get_raw(0).as_str().ok()
}

/// An array such as `{1,2}`, or a vector such as `1 2`, in JSON.
fn elements(array: &str) -> String {
    let element = |it: &str| match it.parse::<i64>() {
        Ok(number) => number.to_string(),
        Err(_) => format!("{:?}", it.trim_matches('"')),
    };
    let parts = array.split(['{', '}', ',', ' ']).filter(|it| !it.is_empty());
    let list: String = parts.map(|it| element(it) + ",").collect();
    format!("[{}]", list.trim_end_matches(','))
}

pub(super) fn quote_if_needed(name: &str) -> String {
    let plain = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_';
    match name.chars().all(plain) && name.starts_with(|it: char| !it.is_ascii_digit()) {
        true => name.to_owned(),
        false => quote(name),
    }
}
