//! Finds the values of a file that the fleet's columns would not store as they are.

use anyhow::{Result, bail, ensure};
use meshrow_client::api::Value;
use meshrow_client::api::words::count;
use meshrow_schema::lexer::{calls, tokenize};
use meshrow_schema::{Affinity, quote};
use meshrow_store::{MAX_ROW_BYTES, max_value_bytes};
use meshrow_values::{Type, is_inexact_key, is_long_number, normalise, storable_json};
use meshrow_values::{as_sqlite, from_sqlite};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, params_from_iter};

use super::source::{Source, Table, unless_damaged};
use super::trial::Trial;
use super::unique::PutOff;
use super::wide;

/// The values of one column that change in one way.
pub struct Change {
    /// They say something else afterwards, or no longer match their copies in other columns.
    pub alters_meaning: bool,
    pub description: String,
}

/// A column of the file that the fleet declares another way, or holds to one form.
struct Column<'a> {
    name: &'a str,
    form: Option<Type>,
    /// The column of the scratch table that has its affinity, if the file's may have another.
    affinity: Option<&'static str>,
    /// The declared type of a `STRICT` column that may refuse the file's values.
    strict: Option<String>,
    /// It is a part of the key, and turns text into numbers.
    is_numeric_key: bool,
    is_json: bool,
    /// How many values change, and the first of them: harmlessly, and not.
    changed: [(u64, String); 2],
}

/// Reads a table as `target` would store it. It fails if a row would be refused or lost.
pub fn find(
    source: &Source,
    table: &Table,
    target: &meshrow_schema::Table,
    mut trial: Option<Trial>,
) -> Result<(Vec<Change>, PutOff)> {
    let forms = target.regular_columns();
    let is_required = |it: &&meshrow_schema::Column| {
        it.not_null
            && it.default.as_ref().is_none_or(|it| it.eq_ignore_ascii_case("NULL"))
            && it.generated.is_none()
            && table.rows > 0
    };
    if let Some(own) = target.columns.iter().filter(is_required).find(|it| !table.has(&it.name)) {
        bail!(
            "the file has no column {}, which cannot be NULL and has no default. Add it to the file",
            own.name
        )
    }
    let mut statement = source.select(table)?;
    let mut columns = Vec::new();
    for (name, declared) in table.columns.iter().zip(&table.types) {
        let Some(own) = target.column(name) else {
            bail!(
                "the fleet's table has no column {name}. Add it, or leave the table out with --table"
            )
        };
        if own.not_null && source.has_null(table, name)? {
            bail!(
                "column {name} holds NULL, which a key or a NOT NULL column cannot. Correct or \
                 delete those rows"
            )
        }
        let form = forms.iter().find(|it| it.0.id == own.id).map(|it| it.1);
        let is_alike =
            own.declared_type.eq_ignore_ascii_case(declared) && table.strict == target.strict;
        let affinity = match target.affinity(own) {
            _ if is_alike => None,
            Affinity::Numeric => Some("numeric"),
            Affinity::Real => Some("real"),
            Affinity::Text => Some("text"),
            Affinity::None => None,
        };
        let strict = (target.strict && !is_alike).then(|| own.declared_type.to_ascii_uppercase());
        let is_numeric_key = target.is_key(own.id) && target.affinity(own) == Affinity::Numeric;
        let is_json = ["json", "jsonb"].iter().any(|it| own.declared_type.eq_ignore_ascii_case(it));
        let changed = Default::default();
        columns.push(Column { name, form, affinity, strict, is_numeric_key, is_json, changed });
    }
    let converts = |column: &Column| column.form.is_some() || column.affinity.is_some();
    let place = |name: &str| columns.iter().position(|it| it.name.eq_ignore_ascii_case(name));
    // A part of the key that the file lacks gets its default, which only a random one varies.
    let part = |column: &meshrow_schema::Column| {
        let default = tokenize(column.default.as_deref().unwrap_or_default());
        let is_random = calls(&default).any(|it| it == "random" || it == "randomblob");
        Some(place(&column.name)).filter(|at| at.is_some() || !is_random)
    };
    let key: Option<Vec<_>> = target.key_columns().map(part).collect();
    // Rows that the file tells apart stay apart, if the fleet has the same key and takes it as it is.
    let key = key.filter(|key| {
        key.iter().flatten().any(|&at| converts(&columns[at]))
            || target.key.iter().any(|part| part.collation != "BINARY")
            || table.key.is_empty()
            || !key.iter().flatten().map(|&at| &table.columns[at]).eq(&table.key)
    });

    let (scratch, longest) = (scratch(target)?, max_value_bytes(target));
    let add_key = format!("INSERT INTO keys VALUES ({})", vec!["?"; target.key.len()].join(", "));
    let mut rows = statement.query([])?;
    while let Some(row) = unless_damaged(rows.next())? {
        let (mut converted, mut row_bytes) = (Vec::new(), 0);
        for (at, column) in columns.iter_mut().enumerate() {
            let cell = row.get_ref_unwrap(at);
            column.check_exact(cell)?;
            let stored = column.store(&scratch, cell)?;
            let value = stored.as_ref().map_or(cell, |it| as_sqlite(it.as_ref()));
            column.check_strict(value)?;
            let (name, bytes) = (column.name, value.as_bytes().map_or(8, <[u8]>::len));
            ensure!(
                bytes as u64 <= longest,
                "column {name} holds {bytes} bytes, and the limit is {longest}. Shorten that value"
            );
            row_bytes += bytes;
            converted.push(stored);
        }
        ensure!(
            row_bytes <= MAX_ROW_BYTES,
            "a row holds {row_bytes} bytes, and the limit is {MAX_ROW_BYTES}. Shorten or delete it"
        );
        let stored = |&at: &usize| {
            converted[at].as_ref().map_or(row.get_ref_unwrap(at), |it| as_sqlite(it.as_ref()))
        };
        if target.is_linearizable() {
            let given = Vec::from_iter((0..columns.len()).map(|at| row.get_ref_unwrap(at)));
            let late = wide::late_columns(table, target, &given)?;
            if let Some(trial) = trial.as_ref().filter(|_| !late.is_empty()) {
                let values = Vec::from_iter((0..columns.len()).map(|at| stored(&at)));
                trial.pass_through(&wide::first_form(table, target, &values, &late)?, &values)?;
            }
        }
        if let Some(trial) = &mut trial {
            let expected = (0..table.expected.len() + table.regenerated.len())
                .map(|at| row.get_ref_unwrap(columns.len() + at));
            trial.add(&Vec::from_iter((0..columns.len()).map(|at| stored(&at)).chain(expected)))?;
        }
        let Some(key) = &key else { continue };
        let values = key.iter().map(|at| at.as_ref().map_or(ValueRef::Integer(0), stored));
        match scratch.prepare_cached(&add_key)?.execute(params_from_iter(values)) {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => {
                let shown: Vec<_> =
                    key.iter().flatten().map(|at| show(&from_sqlite(stored(at)))).collect();
                bail!(
                    "two rows would have the one key ({}). Create the table yourself with a key \
                     that tells them apart, such as one declared TEXT",
                    shown.join(", ")
                )
            }
            outcome => outcome?,
        };
    }
    let (mut changes, put_off) = trial.map(Trial::finish).transpose()?.unwrap_or_default();
    for Column { name, changed, .. } in columns {
        for (alters_meaning, (values, first)) in [false, true].into_iter().zip(changed) {
            let description =
                format!("{}.{name}: {}, such as {first}", table.name, count(values, "value"));
            changes.extend((values > 0).then_some(Change { alters_meaning, description }));
        }
    }
    Ok((changes, put_off))
}

/// A temporary database in which SQLite itself converts values and compares keys.
fn scratch(target: &meshrow_schema::Table) -> Result<Connection> {
    let parts = target.key_columns().zip(&target.key);
    let parts =
        parts.map(|(column, part)| format!("{} COLLATE {}", quote(&column.name), part.collation));
    let (parts, conn) = (parts.collect::<Vec<_>>().join(", "), Connection::open("")?);
    conn.execute_batch(&format!(
        "BEGIN; CREATE TABLE keys ({parts}, UNIQUE ({parts}));
         CREATE TABLE cell (numeric NUMERIC, real REAL, text TEXT); INSERT INTO cell DEFAULT VALUES"
    ))?;
    Ok(conn)
}

impl Column<'_> {
    /// A node refuses these numbers, since it would round them.
    fn check_exact(&self, cell: ValueRef) -> Result<()> {
        let is_long_json = self.is_json
            && cell.as_str().is_ok_and(|it| is_long_number(it) && storable_json(it).is_err());
        if is_long_json || self.is_numeric_key && is_inexact_key(&from_sqlite(cell)) {
            bail!(
                "column {} holds {}, which it cannot keep exactly. Correct it, or create the table \
                 yourself with that column declared TEXT",
                self.name,
                show(&from_sqlite(cell))
            );
        }
        Ok(())
    }

    fn check_strict(&self, stored: ValueRef) -> Result<()> {
        match (self.strict.as_deref(), stored) {
            (None | Some("ANY"), _)
            | (_, ValueRef::Null)
            | (Some("INT" | "INTEGER"), ValueRef::Integer(_))
            | (Some("REAL"), ValueRef::Real(_))
            | (Some("TEXT"), ValueRef::Text(_))
            | (Some("BLOB"), ValueRef::Blob(_)) => Ok(()),
            (Some(declared), _) => bail!(
                "column {} holds {}, which a STRICT table takes for no {declared}. Correct it, or \
                 create the table yourself with that column declared ANY",
                self.name,
                show(&from_sqlite(stored))
            ),
        }
    }

    /// What the column would hold, if that is not the value itself.
    fn store(&mut self, scratch: &Connection, cell: ValueRef) -> Result<Option<Value>> {
        // A boolean column may hold -0.0, which is 0 to its constraint.
        if self.form == Some(Type::Bool)
            && cell.as_f64().is_ok_and(|it| it.total_cmp(&-0.0).is_eq())
        {
            return Ok(None);
        }
        let (old, new, is_same) = if let Some(kind) = self.form {
            let old = from_sqlite(cell);
            let Ok(new) = normalise(&old, kind) else {
                bail!(
                    "column {} holds {}, which is no {}. Correct it, or create the table yourself \
                     with that column declared TEXT",
                    self.name,
                    show(&old),
                    kind.name()
                )
            };
            let is_same = kind == Type::Bool || kind.is_time() && is_same_time(&old, &new);
            (old, new, is_same)
        } else if let Some(name) = self.affinity.filter(|name| !is_kept(cell, name)) {
            scratch.prepare_cached(&format!("UPDATE cell SET {name} = ?"))?.execute([cell])?;
            let mut read = scratch.prepare_cached(&format!("SELECT {name} FROM cell"))?;
            let (old, new) = (
                from_sqlite(cell),
                read.query_row([], |row| Ok(from_sqlite(row.get_ref_unwrap(0))))?,
            );
            let digits = |value: &Value| match value {
                Value::Real(real) if real.fract() == 0.0 => format!("{real:.0}"),
                other => other.to_string(),
            };
            let is_same = digits(&old) == digits(&new) || old.to_string() == new.to_string();
            (old, new, is_same)
        } else {
            return Ok(None);
        };
        if old == new {
            return Ok(None);
        }
        let (values, first) = &mut self.changed[usize::from(!is_same)];
        if *values == 0 {
            *first = format!("{} to {}", show(&old), show(&new));
        }
        *values += 1;
        Ok(Some(new))
    }
}

/// Whether a column with this affinity plainly stores the value as it is.
fn is_kept(cell: ValueRef, affinity: &str) -> bool {
    matches!(
        (cell, affinity),
        (ValueRef::Null | ValueRef::Blob(_) | ValueRef::Text([b'A'..=u8::MAX, ..]), _)
            | (ValueRef::Integer(_), "numeric")
            | (ValueRef::Real(_), "real")
            | (ValueRef::Text(_), "text")
    )
}

/// Whether two times are one instant to SQLite's functions, which heed a zone wherever it stands.
fn is_same_time(old: &Value, new: &Value) -> bool {
    let fraction = old.as_str().and_then(|text| text.split_once('.')).map_or("", |parts| parts.1);
    let mut beyond_micros = fraction.bytes().take_while(u8::is_ascii_digit).skip(6);
    beyond_micros.all(|digit| digit == b'0')
        && normalise(old, Type::Timestamptz) == normalise(new, Type::Timestamptz)
}

pub fn show(value: &Value) -> String {
    let text: String = value.to_string().chars().take(80).collect();
    if value.as_str().is_some() { format!("{text:?}") } else { text }
}
