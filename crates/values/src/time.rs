//! Dates and timestamps, from the year 1 to 9999.
//!
//! A timestamp is kept as `2027-01-05 09:00:00.25`: like SQLite's `CURRENT_TIMESTAMP`, with no zero
//! at the end of the fraction. Equal times are then equal texts, and the texts sort by time.

use std::time::SystemTime;

use bigdecimal::BigDecimal;
use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::temporal::DateTimePrinter;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Span, Timestamp};
use meshrow_model::Value;

use crate::error::{BAD_TIME, TIME_OUT_OF_RANGE};
use crate::interval::DAY;
use crate::{Error, Interval, Result, Type, numeric, regular};

/// PostgreSQL counts binary dates and times from here.
const BINARY_EPOCH: DateTime = date(2000, 1, 1).at(0, 0, 0, 0);
const UNIX_EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);
const SPECIAL_WORDS: [&str; 6] = ["now", "today", "tomorrow", "yesterday", "infinity", "epoch"];

/// A time zone.
#[derive(Clone, Debug)]
pub struct Zone(TimeZone);

impl Default for Zone {
    fn default() -> Self {
        Self(TimeZone::UTC)
    }
}

impl Zone {
    /// Takes `UTC`, a name like `Europe/Paris`, or an offset like `GMT+3`, which as in POSIX is west
    /// of Greenwich. Abbreviations such as `CET` mean different things in different places.
    pub fn named(name: &str) -> Result<Self> {
        if name == "UTC" {
            return Ok(Self::default());
        }
        let offset = match name.get(..3).map(str::to_ascii_uppercase).as_deref() {
            Some("UTC" | "GMT") if name.len() == 3 => return Ok(Self::default()),
            Some("UTC" | "GMT") => &name[3..],
            _ => name.split_once('>').map_or(name, |(_, offset)| offset),
        };
        let fixed = parse_offset(offset).filter(|_| offset.len() <= 3 || offset.contains(':'));
        let listed = || TimeZone::get(name).ok().filter(|_| name.contains('/'));
        let zone = fixed.map(|west| TimeZone::fixed(-west)).or_else(listed);
        zone.map(Self).ok_or_else(|| {
            Error::unsupported(format_args!(
                "the time zone \"{name:.200}\", which is not UTC or a name like Europe/Paris,"
            ))
        })
    }

    /// Its name as the list of zones spells it.
    pub fn listed_name(&self) -> Option<&str> {
        self.0.iana_name()
    }

    fn offset_at(&self, utc: DateTime) -> Offset {
        self.0.to_offset(Offset::UTC.to_timestamp(utc).unwrap_or(Timestamp::MAX))
    }

    pub(crate) fn local(&self, utc: DateTime) -> Result<DateTime> {
        shifted(utc, self.offset_at(utc).seconds().into(), 0)
    }

    /// Where the clocks were changed, PostgreSQL takes the later of the two instants.
    pub(crate) fn utc(&self, local: DateTime) -> Result<DateTime> {
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.0.to_ambiguous_timestamp(local).offset();
        shifted(local, (-offset.seconds()).into(), 0)
    }

    /// A stored `timestamptz` as a client in this zone sees it.
    pub fn print(&self, stored: &str) -> Result<String> {
        if self.0 == TimeZone::UTC && regular::timestamp(stored).is_some() {
            return Ok([stored, "+00"].concat());
        }
        let utc = stored_time(stored)?;
        Ok(format!("{}{}", print(self.local(utc)?), self.offset_at(utc)))
    }
}

fn beyond_range() -> Error {
    Error::unsupported("a date outside the years 1 to 9999")
}

fn in_range<E>(time: Result<DateTime, E>) -> Result<DateTime> {
    time.ok().filter(|time| time.year() >= 1).ok_or_else(beyond_range)
}

pub(crate) fn shifted(time: DateTime, seconds: i64, micros: i64) -> Result<DateTime> {
    if (seconds, micros) == (0, 0) {
        return in_range::<()>(Ok(time));
    }
    let span = SignedDuration::from_secs(seconds).checked_add(SignedDuration::from_micros(micros));
    in_range(time.checked_add(span.ok_or_else(beyond_range)?))
}

pub(crate) fn print(time: DateTime) -> String {
    const PRINTER: DateTimePrinter = DateTimePrinter::new().separator(b' ');
    let mut text = String::with_capacity(32);
    PRINTER.print_datetime(&time, &mut text).expect("a string takes any text");
    text
}

pub(crate) fn store(time: DateTime, kind: Type) -> Value {
    if kind == Type::Date { time.date().to_string().into() } else { print(time).into() }
}

/// A time of the system's clock, as a stored timestamp.
pub fn timestamp_of(time: SystemTime) -> Value {
    let micros = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
    shifted(UNIX_EPOCH, 0, micros as i64).map_or(Value::Null, |time| print(time).into())
}

/// A date is read as its midnight.
pub(crate) fn stored_time(text: &str) -> Result<DateTime> {
    regular::timestamp(text).map_or_else(|| parse(text, Type::Timestamp, &Zone::default()), Ok)
}

fn number<T: std::str::FromStr>(digits: &str, least: usize, most: usize) -> Option<T> {
    let fits =
        (least..=most).contains(&digits.len()) && digits.bytes().all(|it| it.is_ascii_digit());
    digits.parse().ok().filter(|_| fits)
}

/// `+09`, `-0330` or `+05:45`.
fn parse_offset(text: &str) -> Option<Offset> {
    let digits = text.strip_prefix(['+', '-'])?;
    let parts: Vec<_> = match digits.len() {
        4 if !digits.contains(':') => vec![digits.get(..2)?, digits.get(2..)?],
        _ => digits.split(':').collect(),
    };
    let mut seconds = 0;
    for (at, part) in parts.iter().enumerate() {
        let (unit, limit) = *[(3600, 16), (60, 60), (1, 60)].get(at)?;
        seconds += unit * number::<i32>(part, 1, 2).filter(|&count| count < limit)?;
    }
    Offset::from_seconds(if text.starts_with('-') { -seconds } else { seconds }).ok()
}

/// The parts of a time in ISO 8601's order, not yet checked against the calendar.
struct Written {
    date: (i16, i8, i8),
    clock: [i64; 3],
    micros: i64,
    zone: Option<Zone>,
}

impl Written {
    fn read(text: &str) -> Option<Self> {
        let separator = text.chars().nth(4).filter(|it| matches!(it, '-' | '/' | '.'))?;
        let mut fields = text.splitn(3, separator);
        let (year, month, rest) = (fields.next()?, fields.next()?, fields.next()?);
        let (day, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
        let date = (number(year, 4, 4)?, number(month, 1, 2)?, number(day, 1, 2)?);
        let rest = match rest.as_bytes() {
            [] | [b' ' | b'+' | b'Z', ..] => rest.trim_ascii_start(),
            [b'T' | b't', b'0'..=b'9', ..] => &rest[1..],
            _ => return None,
        };
        let length = rest.bytes().take_while(|it| matches!(it, b'0'..=b'9' | b':' | b'.')).count();
        let (clock, zone) = rest.split_at(length);
        let (clock, fraction) = clock.split_at(clock.find('.').unwrap_or(clock.len()));
        let mut parts = clock.split(':').map(|part| number(part, 1, 2));
        let clock = match (length, parts.next()?, parts.next(), parts.next(), parts.next()) {
            (0, ..) => [0; 3],
            (_, hour, Some(minute), None, None) if fraction.is_empty() => [hour?, minute?, 0],
            (_, hour, Some(minute), Some(second), None) => [hour?, minute?, second?],
            _ => return None,
        };
        let fraction: f64 = if fraction.is_empty() { 0.0 } else { fraction.parse().ok()? };
        let zone = match zone.trim_ascii() {
            "" => None,
            "Z" | "z" => Some(Zone::default()),
            name if name.starts_with(['+', '-']) => {
                Some(Zone(TimeZone::fixed(parse_offset(name)?)))
            }
            name => Some(Zone::named(name).ok()?),
        };
        Some(Self { date, clock, micros: (fraction * 1e6).round_ties_even() as i64, zone })
    }
}

/// Only a `timestamptz` heeds a zone, its own or else `zone`. It comes back in UTC.
pub(crate) fn parse(text: &str, kind: Type, zone: &Zone) -> Result<DateTime> {
    let Some(written) = Written::read(text.trim_ascii()) else {
        let lower = text.to_ascii_lowercase();
        let may_be_time = text.contains(|it: char| it.is_ascii_digit())
            || SPECIAL_WORDS.iter().any(|word| lower.contains(word));
        return Err(match may_be_time {
            true => Error::unsupported(format_args!(
                "the {} \"{text:.200}\", which is not written like \"2027-01-05 09:00:00+09\",",
                kind.short_name()
            )),
            false => Error { state: BAD_TIME, ..Error::invalid(kind.name(), text) },
        });
    };
    let Written { date: (year, month, day), clock: [hour, minute, second], micros, .. } = written;
    let seconds = hour * 3600 + minute * 60 + second;
    let is_time = minute < 60 && second <= 60 && seconds * 1_000_000 + micros <= DAY;
    let Some(date) = Date::new(year, month, day).ok().filter(|_| year > 0 && is_time) else {
        let message = format!("date/time field value out of range: \"{text:.200}\"");
        return Err(Error::new(TIME_OUT_OF_RANGE, message));
    };
    match kind {
        Type::Date => Ok(date.into()),
        Type::Timestamp => shifted(date.into(), seconds, micros),
        _ => written.zone.as_ref().unwrap_or(zone).utc(shifted(date.into(), seconds, micros)?),
    }
}

/// Months and days are added on the calendar of `zone`, one after the other.
pub(crate) fn add(mut time: DateTime, interval: Interval, zone: &Zone) -> Result<DateTime> {
    for span in [Span::new().try_months(interval.months), Span::new().try_days(interval.days)] {
        let span = span.map_err(|_| beyond_range())?;
        if !span.is_zero() {
            time = zone.utc(in_range(zone.local(time)?.checked_add(span))?)?;
        }
    }
    shifted(time, 0, interval.micros)
}

pub(crate) fn add_days(time: DateTime, days: i64) -> Result<DateTime> {
    shifted(time, days.saturating_mul(86_400), 0)
}

fn micros_since(time: DateTime, earlier: DateTime) -> i64 {
    time.duration_since(earlier).as_micros() as i64
}

pub(crate) fn between(time: DateTime, earlier: DateTime) -> Interval {
    let micros = micros_since(time, earlier);
    Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }
}

/// Keeps `places` decimal places of the seconds. Halves go away from the year 2000.
pub(crate) fn round(time: DateTime, places: i64) -> Result<DateTime> {
    let unit = 10_i64.pow(6 - places.clamp(0, 6) as u32);
    let micros = micros_since(time, BINARY_EPOCH);
    shifted(BINARY_EPOCH, 0, (micros + micros.signum() * (unit / 2)) / unit * unit)
}

pub(crate) fn from_unix(seconds: f64) -> Result<DateTime> {
    let since_2000 = seconds - BINARY_EPOCH.duration_since(UNIX_EPOCH).as_secs_f64();
    shifted(BINARY_EPOCH, 0, (since_2000 * 1e6).round_ties_even() as i64)
}

pub(crate) fn truncate(unit: &str, utc: DateTime, zone: &Zone) -> Result<DateTime> {
    let local = zone.local(utc)?;
    let back_to = |hour, minute, second| {
        let start = local.date().to_datetime(Time::constant(hour, minute, second, 0));
        shifted(utc, 0, micros_since(start, local))
    };
    let day = match unit.to_ascii_lowercase().as_str() {
        "second" => return back_to(local.hour(), local.minute(), local.second()),
        "minute" => return back_to(local.hour(), local.minute(), 0),
        "hour" => return back_to(local.hour(), 0, 0),
        "day" => local.date(),
        "week" => add_days(local, (-local.weekday().to_monday_zero_offset()).into())?.date(),
        "month" => local.date().first_of_month(),
        "quarter" => date(local.year(), (local.month() - 1) / 3 * 3 + 1, 1),
        "year" => local.date().first_of_year(),
        _ => return Err(Error::unsupported(format_args!("date_trunc to \"{unit:.200}\""))),
    };
    zone.utc(day.into())
}

/// A field of a date, a timestamp or an interval, as a `numeric`.
pub(crate) fn extract(field: &str, text: &str, kind: Type, zone: &Zone) -> Result<Value> {
    let field = field.to_ascii_lowercase();
    let unknown = || Error::unsupported(format_args!("the field {field:.200} of {}", kind.name()));
    let seconds = |micros: i128| numeric::print(&BigDecimal::new(micros.into(), 6));
    if kind == Type::Interval {
        let Interval { months, days, micros } = text.parse()?;
        // A year has 365.25 days here.
        let quarter_days = 1461 * i128::from(months / 12) + 4 * i128::from(months % 12 * 30);
        let whole = (quarter_days + 4 * i128::from(days)) * i128::from(DAY / 4);
        let count = match field.as_str() {
            "epoch" => return seconds(whole + i128::from(micros)),
            "second" => return seconds((micros % 60_000_000).into()),
            "minute" => micros / 60_000_000 % 60,
            "hour" => micros / 3_600_000_000,
            "day" => days.into(),
            "month" => (months % 12).into(),
            "year" => (months / 12).into(),
            _ => return Err(unknown()),
        };
        return Ok(count.to_string().into());
    }
    let utc = stored_time(text)?;
    let local = zone.local(utc)?;
    let count: i64 = match field.as_str() {
        "epoch" if kind == Type::Date => utc.duration_since(UNIX_EPOCH).as_secs(),
        "epoch" => return seconds(micros_since(utc, UNIX_EPOCH).into()),
        "second" => {
            let nanos = i128::from(local.subsec_nanosecond());
            return seconds(i128::from(local.second()) * 1_000_000 + nanos / 1000);
        }
        "minute" => local.minute().into(),
        "hour" => local.hour().into(),
        "day" => local.day().into(),
        "dow" => local.weekday().to_sunday_zero_offset().into(),
        "isodow" => local.weekday().to_monday_one_offset().into(),
        "doy" => local.day_of_year().into(),
        "week" => local.iso_week_date().week().into(),
        "month" => local.month().into(),
        "quarter" => ((local.month() + 2) / 3).into(),
        "year" => local.year().into(),
        _ => return Err(unknown()),
    };
    Ok(count.to_string().into())
}

/// `count` is days for a date, and microseconds for a timestamp.
pub fn time_from_binary(count: i64, kind: Type) -> Result<Value> {
    let time = match kind {
        Type::Date => add_days(BINARY_EPOCH, count)?,
        _ => shifted(BINARY_EPOCH, 0, count)?,
    };
    Ok(store(time, kind))
}

pub fn time_to_binary(stored: &str, kind: Type) -> Option<Vec<u8>> {
    let micros = micros_since(stored_time(stored).ok()?, BINARY_EPOCH);
    Some(match kind {
        Type::Date => ((micros / DAY) as i32).to_be_bytes().into(),
        _ => micros.to_be_bytes().into(),
    })
}
