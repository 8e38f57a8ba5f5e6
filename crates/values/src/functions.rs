//! The functions and collations that translated statements call. Types are passed as their OIDs.

use std::collections::HashSet;

use bigdecimal::{BigDecimal, RoundingMode, Signed};
use jiff::civil::DateTime;
use meshrow_model::Value;
use rusqlite::Connection;
use rusqlite::functions::{Aggregate, Context, FunctionFlags};
use rusqlite::types::{Value as SqlValue, ValueRef};

use crate::cast::{mismatch, real};
use crate::error::{BAD_ARGUMENT, MANY_ROWS, OUT_OF_RANGE, UNSUPPORTED};
use crate::json::{self, Jsonb};
use crate::sqlite::{from_sqlite, into_sqlite};
use crate::{Error, Interval, Result, Type, Zone, cast, normalise, numeric, parse};
use crate::{array, documents, once, opaque, spellings, text, time};

type Function = fn(&Arguments) -> Result<Value>;

/// Arguments up to this length need no room to be kept.
const SHORT_BYTES: usize = 4 << 10;
const INEXACT_KEY: &str = "a key that is given as a real from 2^53 on may have been rounded. Give it \
    as an integer, or use a table whose key is declared TEXT";
const NO_DOCUMENT: &str = "a parameter for a JSON column is a blob, as is any array of numbers from 0 \
    to 255, and is no JSON object or array of 8 bytes or more. Pass JSON as a string, such as \
    \"[19, 49]\". To store the bytes, write CAST(? AS BLOB)";

/// Each gives NULL if any argument is NULL.
const FUNCTIONS: &[(&str, i32, Function)] = &[
    ("pg_cast", 4, |it| cast(&it.0[0], it.kind(1)?, it.kind(2)?, &it.zone(3)?)),
    ("pg_cast_any", 3, |it| {
        let from = Type::of_value(it.0[0].as_ref()).unwrap_or(Type::Text);
        cast(&it.0[0], from, it.kind(1)?, &it.zone(2)?)
    }),
    ("pg_regular", 2, |it| normalise(&it.0[0], it.kind(1)?)),
    ("pg_regular_if_valid", 2, |it| {
        Ok(normalise(&it.0[0], it.kind(1)?).unwrap_or_else(|_| it.0[0].clone()))
    }),
    ("pg_storable", 2, |it| given(&it.0[0], it.kind(1)?)),
    ("pg_time_bound", 2, |it| time_bound(&it.0[0], it.kind(1)?)),
    ("pg_beside_date", 2, |it| beside_date(&it.0[0], it.integer(1)? == 1)),
    ("pg_unconverted", 2, |it| unconverted(&it.0[0], it.kind(1)?)),
    ("pg_exact_key", 1, |it| match is_inexact_key(&it.0[0]) {
        true => Err(Error::new(OUT_OF_RANGE, INEXACT_KEY)),
        false => Ok(it.0[0].clone()),
    }),
    ("pg_refuse", 1, |it| Err(Error::new(UNSUPPORTED, it.text(0)?))),
    ("pg_next_spelling", 4, |it| match &it.0[3] {
        Value::Text(found) => {
            let value = it.0[0].as_str().unwrap_or_default();
            Ok(spellings::next(value, it.kind(1)?, it.integer(2)? == 1, found)?.into())
        }
        _ => Ok(Value::Null),
    }),
    ("pg_arithmetic", 4, |it| match (it.text(1)?, it.kind(3)?) {
        (operator, Type::Numeric) => numeric::on_numerics(operator, &it.exact(0)?, &it.exact(2)?),
        (operator, kind) if kind.is_float() => {
            numeric::on_floats(operator, real(&it.0[0])?, real(&it.0[2])?, kind)
        }
        (operator, kind) => numeric::on_integers(operator, it.integer(0)?, it.integer(2)?, kind),
    }),
    ("pg_round", 2, |it| numeric::print(&numeric::round(&it.exact(0)?, it.integer(1)?))),
    ("pg_math", 2, |it| math(it.text(0)?, &it.0[1])),
    ("pg_count", 1, |it| match it.integer(0)? {
        ..0 => Err(Error::new(BAD_ARGUMENT, "LIMIT and OFFSET must not be negative")),
        count => Ok(count.into()),
    }),
    ("pg_glob", 2, |it| text::like_to_glob(it.text(0)?, it.text(1)?).map(Value::Text)),
    ("pg_lower", 1, |it| Ok(text::lower(it.text(0)?).into())),
    ("pg_upper", 1, |it| Ok(text::upper(it.text(0)?).into())),
    ("pg_substring", 3, |it| {
        text::substring(it.text(0)?, it.integer(1)?, it.integer(2)?).map(Value::Text)
    }),
    ("pg_left", 2, |it| {
        let (whole, count) = (it.text(0)?, it.integer(1)?);
        Ok(whole.chars().take(text::kept(whole, count)).collect::<String>().into())
    }),
    ("pg_right", 2, |it| {
        let (whole, count) = (it.text(0)?, it.integer(1)?);
        let skipped = whole.chars().count() - text::kept(whole, count);
        Ok(whole.chars().skip(skipped).collect::<String>().into())
    }),
    ("pg_split_part", 3, |it| {
        Ok(text::split_part(it.text(0)?, it.text(1)?, it.integer(2)?)?.into())
    }),
    ("pg_starts_with", 2, |it| Ok(it.text(0)?.starts_with(it.text(1)?).into())),
    ("pg_add_days", 2, |it| {
        Ok(time::store(time::add_days(it.time(0)?, it.integer(1)?)?, Type::Date))
    }),
    ("pg_days_between", 2, |it| Ok(time::between(it.time(0)?, it.time(1)?).days.into())),
    ("pg_between", 2, |it| Ok(time::between(it.time(0)?, it.time(1)?).to_string().into())),
    ("pg_add_to_time", 4, |it| {
        let interval = Interval::default().plus(it.interval(1)?, it.integer(2)?)?;
        timestamp(time::add(it.time(0)?, interval, &it.zone(3)?))
    }),
    ("pg_add_to_interval", 3, |it| {
        Ok(it.interval(0)?.plus(it.interval(1)?, it.integer(2)?)?.to_string().into())
    }),
    ("pg_scale_interval", 3, |it| {
        let scaled = match (it.text(0)?, real(&it.0[2])?) {
            ("*", factor) => it.interval(1)?.scaled(|part| part * factor),
            (_, 0.0) => Err(Error::division_by_zero()),
            (_, divisor) => it.interval(1)?.scaled(|part| part / divisor),
        };
        Ok(scaled?.to_string().into())
    }),
    ("pg_round_time", 2, |it| timestamp(time::round(it.time(0)?, it.integer(1)?))),
    ("pg_to_timestamp", 1, |it| timestamp(time::from_unix(real(&it.0[0])?))),
    ("pg_date_trunc", 3, |it| timestamp(time::truncate(it.text(0)?, it.time(1)?, &it.zone(2)?))),
    ("pg_extract", 4, |it| time::extract(it.text(0)?, it.text(1)?, it.kind(2)?, &it.zone(3)?)),
    ("pg_random_uuid", 1, |it| match &it.0[0] {
        Value::Blob(bytes) if bytes.len() == 16 => {
            let mut bytes = bytes.clone();
            (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
            normalise(&bytes.into(), Type::Uuid)
        }
        other => Err(mismatch(other, "uuid")),
    }),
    ("pg_json_get", 3, |it| {
        Ok(json::get(it.text(0)?, &it.0[1], it.kind(2)? == Type::Jsonb)?
            .map_or(Value::Null, Into::into))
    }),
    ("pg_json_path", 2, |it| {
        Ok(json::follow(it.text(0)?, it.list(1)?)?.map_or(Value::Null, Into::into))
    }),
    ("pg_json_text", 1, |it| json::as_text(it.text(0)?)),
    ("pg_json_typeof", 1, |it| Ok(json::type_name(it.text(0)?)?.into())),
    ("pg_json_length", 1, |it| Ok((json::array_length(it.text(0)?)? as i64).into())),
    ("pg_json_equal", 2, |it| Ok((it.jsonb(0)? == it.jsonb(1)?).into())),
    ("pg_json_has", 2, |it| Ok(it.jsonb(0)?.has(it.text(1)?).into())),
    ("pg_json_has_keys", 3, |it| {
        let own: HashSet<_> = it.jsonb(0)?.into_keys().into_iter().collect();
        let mut found = it.list(1)?.into_iter().flatten().map(|it| own.contains(&it));
        Ok(if it.integer(2)? == 1 { found.all(|it| it) } else { found.any(|it| it) }.into())
    }),
    ("pg_json_of", 3, |it| {
        documents::json_of(&it.0[0], it.kind(1)?, &it.zone(2)?).map(Value::Text)
    }),
    ("pg_json_merge", 2, |it| Ok(it.jsonb(0)?.merged(it.jsonb(1)?).print().into())),
    ("pg_json_delete", 2, |it| Ok(it.jsonb(0)?.without(it.text(1)?)?.print().into())),
    ("pg_json_set", 4, |it| {
        Ok(it.jsonb(0)?.set(&it.list(1)?, it.jsonb(2)?, it.integer(3)? == 1)?.print().into())
    }),
    ("pg_json_storable", 1, |it| storable_json(it.text(0)?)),
    ("pg_json_given", 2, |it| match &it.0[0] {
        Value::Blob(bytes) if !is_document(bytes) => Err(Error::new(BAD_ARGUMENT, NO_DOCUMENT)),
        Value::Text(text) if is_long_number(text) => storable_json(text),
        other => Ok(other.clone()),
    }),
    ("pg_number", 1, |it| {
        let number = |kind| parse(it.0[0].as_str()?, kind, &Zone::default()).ok();
        Ok(number(Type::Int8).or_else(|| number(Type::Float8)).unwrap_or_else(|| it.0[0].clone()))
    }),
    ("pg_unpadded", 2, |it| match &it.0[0] {
        Value::Text(whole) => Ok(text::without_padding(whole, it.integer(1)?).into()),
        other => Ok(other.clone()),
    }),
    ("pg_fit", 3, |it| match &it.0[0] {
        Value::Text(whole) => Ok(text::fit(whole, it.integer(1)?, it.integer(2)? == 1)?.into()),
        other => Ok(other.clone()),
    }),
    ("pg_numeric_storable", 1, |it| {
        let number = it.exact(0)?.normalized();
        match number.digits() <= 15 || number.is_integer() && number.abs() < i64::MAX {
            // With a point, SQLite would take a long integer for a float.
            true => numeric::print(&number.with_scale(number.fractional_digit_count().max(0))),
            false => Err(Error::unsupported("storing a numeric of over 15 digits")),
        }
    }),
    ("pg_round_time_of_day", 2, |it| {
        let rounded = opaque::time_of_day(it.text(0)?, it.integer(1)?);
        rounded.map(Value::Text).ok_or_else(|| Error::unsupported("the time 24:00:00"))
    }),
    ("pg_numeric_fit", 3, |it| {
        let (places, whole) = (it.integer(2)?, it.integer(1)? - it.integer(2)?);
        match numeric::round(&it.exact(0)?, places) {
            number if number.abs() < BigDecimal::new(1.into(), -whole) => numeric::print(&number),
            _ => Err(Error::new(OUT_OF_RANGE, "numeric field overflow")),
        }
    }),
    ("pg_series", 3, |it| array::series(it.integer(0)?, it.integer(1)?, it.integer(2)?)),
    ("pg_json_of_array", 3, |it| {
        array::to_list(it.text(0)?, it.kind(1)?, it.integer(2)? == 1).map(array::write_list)
    }),
    ("pg_json_to_array", 2, |it| {
        array::from_list(it.list(0)?, it.kind(1)?.element().unwrap_or(Type::Text))
    }),
    ("pg_json_chain", 2, |it| {
        match [array::read_list(it.text(0)?)?, array::read_list(it.text(1)?)?] {
            [None, None] => Ok(Value::Null),
            lists => Ok(array::write_list(lists.into_iter().flatten().flatten().collect())),
        }
    }),
    ("pg_json_position", 2, |it| {
        let wanted = it.list(1)?.pop().flatten();
        Ok(it
            .list(0)?
            .iter()
            .position(|it| *it == wanted)
            .map_or(Value::Null, |at| (at as i64).into()))
    }),
    ("pg_json_among", 4, |it| {
        Ok(array::among(it.text(0)?, it.text(1)?, it.kind(2)?, it.integer(3)? == 1)?.into())
    }),
    ("pg_json_zip", -1, |it| {
        array::zip((0..it.0.len()).map(|at| it.list(at)).collect::<Result<_>>()?)
    }),
    ("pg_json_without", 2, |it| {
        let unwanted = it.list(1)?;
        Ok(array::write_list(it.list(0)?.into_iter().filter(|it| !unwanted.contains(it)).collect()))
    }),
    ("pg_json_join", 2, |it| match it.text(1)? {
        // The result stays within the room that is kept for the call.
        separator if separator.len() > 64 => {
            Err(Error::unsupported("a separator of over 64 bytes"))
        }
        separator => Ok(Vec::from_iter(it.list(0)?.into_iter().flatten()).join(separator).into()),
    }),
    ("pg_text_storable", 1, |it| storable_text(&it.0[0])),
];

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

struct Arguments(Vec<Value>);

impl Arguments {
    fn text(&self, at: usize) -> Result<&str> {
        self.0[at].as_str().ok_or_else(|| mismatch(&self.0[at], "text"))
    }

    fn integer(&self, at: usize) -> Result<i64> {
        self.0[at].as_i64().ok_or_else(|| mismatch(&self.0[at], "bigint"))
    }

    fn exact(&self, at: usize) -> Result<BigDecimal> {
        exact(&self.0[at])
    }

    fn kind(&self, at: usize) -> Result<Type> {
        Type::of_oid(self.integer(at)? as u32).ok_or_else(|| Error::unsupported("that type"))
    }

    fn zone(&self, at: usize) -> Result<Zone> {
        Zone::named(self.text(at)?)
    }

    fn time(&self, at: usize) -> Result<DateTime> {
        time::stored_time(self.text(at)?)
    }

    fn interval(&self, at: usize) -> Result<Interval> {
        self.text(at)?.parse()
    }

    fn list(&self, at: usize) -> Result<array::List> {
        array::read_list(self.text(at)?).map(Option::unwrap_or_default)
    }

    fn jsonb(&self, at: usize) -> Result<Jsonb<'_>> {
        Jsonb::parse(self.text(at)?)
    }
}

fn exact(value: &Value) -> Result<BigDecimal> {
    match value {
        Value::Integer(number) => Ok(number.into()),
        Value::Text(text) => numeric::parse(text),
        other => Err(mismatch(other, "numeric")),
    }
}

fn timestamp(time: Result<DateTime>) -> Result<Value> {
    Ok(time::print(time?).into())
}

/// A function of one float, or of one `numeric`.
fn math(name: &str, value: &Value) -> Result<Value> {
    if let Value::Text(text) = value {
        let number = numeric::parse(text)?;
        return numeric::print(&match name {
            "abs" => number.abs(),
            "sign" => number.signum().with_scale(0),
            "floor" => number.with_scale_round(0, RoundingMode::Floor),
            "ceil" => number.with_scale_round(0, RoundingMode::Ceiling),
            "trunc" => number.with_scale_round(0, RoundingMode::Down),
            _ => numeric::round(&number, 0),
        });
    }
    let number = real(value)?;
    Ok(Value::Real(match name {
        "abs" => number.abs(),
        "floor" => number.floor(),
        "ceil" => number.ceil(),
        "trunc" => number.trunc(),
        "round" => number.round_ties_even(),
        "sign" if number == 0.0 => 0.0,
        "sign" => number.signum(),
        "exp" if number.exp() == 0.0 && number.is_finite() => {
            return Err(Error::out_of_range(Type::Float8.name()));
        }
        "exp" => return numeric::float(number.exp(), Type::Float8, number.is_finite()),
        "ln" | "log" | "log10" if number <= 0.0 => {
            return Err(Error::new(
                BAD_ARGUMENT,
                "cannot take logarithm of zero or a negative number",
            ));
        }
        "ln" => number.ln(),
        "log" | "log10" => number.log10(),
        _ if number < 0.0 => {
            return Err(Error::new(BAD_ARGUMENT, "cannot take square root of a negative number"));
        }
        _ => number.sqrt(),
    }))
}

/// The stored form of a value that a client gave.
fn given(value: &Value, kind: Type) -> Result<Value> {
    normalise(value, kind).map_err(|_| Error::invalid(kind.name(), &value.to_string()))
}

/// What a stored time or UUID can be sorted against: one of its type, or the start of one, such as
/// `2027-01`.
pub fn time_bound(value: &Value, kind: Type) -> Result<Value> {
    const SHAPE: &str = "0000-00-00 00:00:00.000000";
    given(value, kind).or_else(|error| {
        if kind == Type::Uuid {
            return value.as_str().map(|text| uuid_bound(text).into()).ok_or(error);
        }
        let text = value.as_str().ok_or_else(|| error.clone())?.replacen('T', " ", 1);
        match text.len() {
            _ if !SHAPE.starts_with(&text.replace(|it: char| it.is_ascii_digit(), "0")) => {
                Err(error)
            }
            // SQLite would take a bare year for a number.
            1..=4 => Ok(format!("{text}-").into()),
            _ => Ok(text.into()),
        }
    })
}

/// The start of a UUID in its stored form, or any other text, such that SQLite takes it for no number.
fn uuid_bound(text: &str) -> String {
    let mut bound = text.to_owned();
    if text.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-') {
        bound = text.replace('-', "").to_ascii_lowercase();
        for at in [8, 13, 18, 23] {
            if at < bound.len() {
                bound.insert(at, '-');
            }
        }
    }
    // This sorts before every character of a UUID.
    if bound.trim_ascii().parse::<f64>().is_ok() { bound + "!" } else { bound }
}

/// A time in the form that compares rightly with stored dates: its date alone, if it is a midnight.
fn beside_date(value: &Value, is_bound: bool) -> Result<Value> {
    let time = match is_bound {
        true => time_bound(value, Type::Timestamp)?,
        false => normalise(value, Type::Timestamp).unwrap_or_else(|_| value.clone()),
    };
    Ok(time
        .as_str()
        .and_then(|text| text.strip_suffix(" 00:00:00"))
        .map_or(time.clone(), Into::into))
}

/// A value that a statement uses both as a value of `kind` and as it is written.
fn unconverted(value: &Value, kind: Type) -> Result<Value> {
    let Some(stored) = normalise(value, kind).ok().filter(|stored| stored != value) else {
        return Ok(value.clone());
    };
    let message = format!(
        "the statement uses \"{:.200}\" both as text and as a {}. Give it in its stored form, which \
         is {stored}. To compare text, CAST the column AS TEXT",
        value.to_string(),
        kind.name()
    );
    Err(Error::new(BAD_ARGUMENT, message))
}

/// Whether a numeric column would read this as a real so large that neighbouring integers share it.
pub fn is_inexact_key(value: &Value) -> bool {
    let is_long = |real: f64| real.abs() >= (1_u64 << 53) as f64;
    match value {
        Value::Real(real) => is_long(*real),
        Value::Text(text) if text.contains(|it: char| it.is_ascii_digit()) => {
            let text = text.trim_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
            text.parse::<i64>().is_err() && text.parse().is_ok_and(is_long)
        }
        _ => false,
    }
}

/// Whether a blob is plainly a JSON object or array, as text or in SQLite's binary form. A short
/// list of numbers is one by chance: `[12]` is the binary form of `{}`.
fn is_document(bytes: &[u8]) -> bool {
    const LEAST_BYTES: usize = 8;
    let test = "SELECT CASE WHEN json_valid(?1, 8) THEN json_type(?1)
                WHEN json_valid(CAST(?1 AS TEXT)) THEN json_type(CAST(?1 AS TEXT)) END
                IN ('object', 'array')";
    let ask = || Connection::open_in_memory()?.query_row(test, [bytes], |row| row.get(0));
    bytes.len() >= LEAST_BYTES && ask().unwrap_or(false)
}

/// Whether this is a number with more digits than a float is sure to keep.
pub fn is_long_number(text: &str) -> bool {
    text.len() > 15 && text.trim_ascii().parse::<f64>().is_ok()
}

/// Under a type that it does not know, SQLite makes a number of text that looks like one.
fn storable_text(value: &Value) -> Result<Value> {
    match value.as_str().filter(|text| becomes_another_number(text)) {
        None => Ok(value.clone()),
        Some(text) => Err(Error::unsupported(format_args!(
            "storing {text:.200} in a column that is not declared TEXT, where SQLite would make \
             another number of it,"
        ))),
    }
}

/// Whether a column that converts digits would give this text back otherwise, as `1` for `001`.
pub fn becomes_another_number(text: &str) -> bool {
    let is_number = text.trim_ascii().parse::<f64>().is_ok() && text.contains(char::is_numeric);
    is_number && !text.parse::<i64>().is_ok_and(|integer| integer.to_string() == text)
}

/// A column declared `JSON` turns a bare number into one of SQLite's, which must print the same.
pub fn storable_json(text: &str) -> Result<Value> {
    let reads_back = match (text.parse::<i64>(), text.trim_ascii().parse::<f64>()) {
        (Ok(integer), _) => integer.to_string() == text,
        (_, Ok(real)) => {
            let stored = normalise(&real.into(), Type::Json);
            real.fract() != 0.0 && stored == parse(text, Type::Json, &Zone::default())
        }
        _ => true,
    };
    if reads_back {
        return Ok(text.into());
    }
    Err(Error::unsupported(format_args!(
        "storing the bare number {text:.200} as JSON, where SQLite would change its digits,"
    )))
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

/// Floats add as floats. Integers add as integers while they fit, and then like `numeric`.
fn add(sum: Option<Value>, next: Value) -> Result<Option<Value>> {
    let sum = match (sum, next) {
        (sum, Value::Null) => return Ok(sum),
        (None, next) => next,
        (Some(Value::Real(sum)), next) => numeric::on_floats("+", sum, real(&next)?, Type::Float8)?,
        (Some(Value::Integer(sum)), Value::Integer(next)) if sum.checked_add(next).is_some() => {
            (sum + next).into()
        }
        (Some(sum), next) => numeric::on_numerics("+", &exact(&sum)?, &exact(&next)?)?,
    };
    Ok(Some(sum))
}

fn add_reals(sum: Option<Value>, next: Value) -> Result<Option<Value>> {
    add(sum, next)?.map(|sum| normalise(&sum, Type::Float4)).transpose()
}

/// The value of a subquery that must give one row at most.
fn only(earlier: Option<Value>, next: Value) -> Result<Option<Value>> {
    let message = "more than one row returned by a subquery used as an expression";
    earlier.map_or(Ok(Some(next)), |_| Err(Error::new(MANY_ROWS, message)))
}
