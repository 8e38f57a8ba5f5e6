//! The default of an added column. Rows from before the column store nothing for it, so every SQLite
//! that reads the file works their value out from the default's text.

use rusqlite::Connection;
use rusqlite::types::Value;

use crate::error::{refuse, sqlite_message};
use crate::lexer::{Kind, Token, render, tokenize};
use crate::quote_text;
use crate::syntax::Tokens;
use crate::{Affinity, Column, Error, OLDEST_SQLITE, Table, quote};

/// Refuses the table's last column if its value in existing rows is invalid, or is not the same
/// everywhere. SQLite would object only on nodes that hold rows.
pub(crate) fn check_added(table: &Table, definition: Tokens) -> Result<(), Error> {
    let Some(column) = table.columns.last() else { return Ok(()) };
    let advice = match value_of(table, &column.name, &render(definition)) {
        Ok(Some(value)) if !oldest_misreads(table, column, &value) => return Ok(()),
        Ok(Some(Value::Integer(number))) => format!("Write DEFAULT {number}"),
        Ok(Some(Value::Text(text))) => format!("Write DEFAULT '{text}'"),
        Ok(Some(Value::Real(real))) => {
            format!("Declare the column REAL, with DEFAULT {}", literal(real + 0.0))
        }
        Ok(Some(_)) => "Write it as a literal of the column's type".to_owned(),
        Ok(None) => refuse!(
            "SQLite would give old and new rows different forms of this default. Write it as a \
             literal of the column's type"
        ),
        Err(error) => refuse!(
            "the column cannot be added on a node that holds rows ({}). Give it a constant \
             DEFAULT that meets its constraints, and make no CHECK on other columns",
            sqlite_message(&error)
        ),
    };
    refuse!(
        "programs with SQLite {OLDEST_SQLITE} would read another value for this default in \
         existing rows of data.db. {advice}"
    )
}

/// A default with the same value that every SQLite reads alike, if the column's own is not one.
pub(crate) fn plain(table: &Table, column: &Column) -> Option<String> {
    let default = column.default.as_deref()?;
    if matches!(tokenize(default)[..], [Token { kind: Kind::String, .. }])
        || default.parse::<i32>().is_ok()
    {
        return None;
    }
    let definition = format!("c {} DEFAULT ({default})", column.declared_type);
    let value = value_of(table, "c", &definition).ok()??;
    let plain = match &value {
        Value::Null => return None,
        Value::Integer(number) => number.to_string(),
        Value::Text(text) => quote_text(text),
        Value::Blob(bytes) => format!("x'{}'", const_hex::display(bytes)),
        // The oldest SQLite makes an integer of `1.0`.
        Value::Real(real) if *real == *real as i64 as f64 => {
            format!("(CAST({} AS REAL))", *real as i64)
        }
        Value::Real(real) => literal(*real),
    };
    let is_same = || {
        let definition = format!("c {} DEFAULT {plain}", column.declared_type);
        value_of(table, "c", &definition)
            .is_ok_and(|it| it.is_some_and(|it| is_identical(&it, &value)))
    };
    (oldest_misreads(table, column, &value)
        && plain != format!("({default})")
        && plain != default
        && is_same())
    .then_some(plain)
}

/// The literal for infinity. No default is [`plain`] with it before format 6.
pub(crate) const INFINITY: &str = "9e999";

fn literal(real: f64) -> String {
    format!("{real:?}").replace("inf", INFINITY)
}

/// Whether it is a string that only the node reads as a number.
pub(crate) fn says_inf(token: &Token) -> bool {
    token.unquoted().trim_start().trim_start_matches(['+', '-']).eq_ignore_ascii_case("inf")
}

/// A column's default as an expression. It is the same before and after [`tidy`](crate::tidy).
pub(crate) fn as_expression(table: &Table, column: &Column) -> String {
    // SQLite reports a default without its outer parentheses.
    let bare =
        |it: String| it.strip_prefix('(').map_or(&*it, |rest| &rest[..rest.len() - 1]).to_owned();
    let own = column.default.as_deref().filter(|it| !it.eq_ignore_ascii_case("NULL"));
    plain(table, column).map(bare).or(own.map(name_as_string)).unwrap_or_else(|| "NULL".into())
}

/// SQLite takes a default that is a name for a string, so its case counts.
fn name_as_string(default: &str) -> String {
    let keywords = ["TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"];
    match tokenize(default)[..] {
        [name] if name.is_name() && !name.is_any(&keywords) => quote_text(&name.unquoted()),
        _ => default.to_owned(),
    }
}

/// Here 0.0 and -0.0 differ.
fn is_identical(one: &Value, other: &Value) -> bool {
    format!("{one:?}") == format!("{other:?}")
}

/// What existing rows show for a column that is added so. Nothing if an insert or an update that leaves
/// it out would store another value.
pub(crate) fn value_of(
    table: &Table,
    column: &str,
    definition: &str,
) -> rusqlite::Result<Option<Value>> {
    let (name, column) = (quote(&table.name), quote(column));
    let strict = if table.strict { "STRICT" } else { "" };
    let conn = Connection::open_in_memory()?;
    conn.execute_batch(&format!(
        "CREATE TABLE {name} (_meshrow_row INTEGER PRIMARY KEY) {strict};
         INSERT INTO {name} VALUES (1)"
    ))?;
    conn.execute(&format!("ALTER TABLE {name} ADD COLUMN {definition}"), [])?;
    conn.execute(&format!("INSERT INTO {name} (_meshrow_row) VALUES (2)"), [])?;
    let read = format!("SELECT {column} FROM {name} WHERE _meshrow_row = ?1");
    let value = |row: i32| conn.query_row(&read, [row], |found| found.get(0));
    let (old, new) = (value(1)?, value(2)?);
    // An update of any column writes the default out, and so converts it once more.
    conn.execute_batch(&format!("UPDATE {name} SET {column} = {column}"))?;
    Ok([new, value(1)?].iter().all(|it| is_identical(it, &old)).then_some(old))
}

/// Whether the oldest SQLite takes the default for another value than `value`. It converts a constant's
/// text where the node converts its number.
fn oldest_misreads(table: &Table, column: &Column, value: &Value) -> bool {
    let default = tokenize(column.default.as_deref().unwrap_or_default());
    let [is_cast, is_negative] = ["CAST", "-"].map(|word| default.iter().any(|it| it.is(word)));
    let is_cast_to_number = default.split(|it| it.is("AS")).skip(1).any(|rest| {
        let declared = rest.split(|it| it.is(")")).next().unwrap_or_default();
        matches!(Affinity::of(&render(declared)), Affinity::Numeric | Affinity::Real)
    });
    let is_converted = is_cast || default.iter().filter(|it| it.is("-")).count() > 1;
    // The versions also cast, negate and print a fraction or an exponent by different rules.
    let converts_otherwise = |token: &Token| {
        let text = match token.kind {
            Kind::String if is_cast_to_number || is_negative => token.unquoted(),
            Kind::Number if is_converted => token.text.into(),
            _ => return false,
        };
        let text = text.trim();
        let stays = matches!(value, Value::Real(real) if real.fract() != 0.0 && text.parse() == Ok(real.abs()));
        let is_numeric = text.starts_with(|it: char| it.is_ascii_digit() || "+-.".contains(it));
        is_numeric && text.parse::<f64>().is_ok() && text.parse::<i64>().is_err() && !stays
    };
    let differs = |token: &Token| {
        let hex = token.text.strip_prefix("0x").or_else(|| token.text.strip_prefix("0X"));
        let is_small = hex.map_or(token.text.parse(), |it| i32::from_str_radix(it, 16)).is_ok();
        let is_untyped = table.affinity(column) == Affinity::None;
        match value {
            Value::Text(_) | Value::Blob(_) if token.is_any(&["TRUE", "FALSE"]) => true,
            _ if token.kind != Kind::Number || is_small => false,
            _ if hex.is_some() || is_negative && token.text.parse() == Ok(0.0) => true,
            Value::Text(text) => text.trim_start_matches('-') != token.text,
            Value::Blob(_) => true,
            Value::Real(real) => is_untyped && !is_cast && real.fract() == 0.0,
            _ => false,
        }
    };
    let is_infinite = matches!(value, Value::Real(real) if real.is_infinite());
    default.iter().any(|it| differs(it) || converts_otherwise(it) || is_infinite && says_inf(it))
}
