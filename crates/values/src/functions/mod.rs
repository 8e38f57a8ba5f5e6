//! The functions and collations that translated statements call. Types are passed as their OIDs.

mod install;
mod stored;

use std::collections::HashSet;

use bigdecimal::{BigDecimal, RoundingMode, Signed};
use jiff::civil::DateTime;
use meshrow_model::Value;

pub use self::install::{Scalar, UNMARKED, install};
pub use self::stored::{
    becomes_another_number, is_inexact_key, is_long_number, storable_json, time_bound,
};
use self::stored::{beside_date, given, is_document, storable_text, unconverted};
use crate::cast::{mismatch, real};
use crate::error::{BAD_ARGUMENT, MANY_ROWS, OUT_OF_RANGE, UNSUPPORTED};
use crate::json::{self, Jsonb};
use crate::{Error, Interval, Result, Type, Zone, cast, normalise, numeric, parse};
use crate::{array, documents, opaque, spellings, text, time};

type Function = fn(&Arguments) -> Result<Value>;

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
