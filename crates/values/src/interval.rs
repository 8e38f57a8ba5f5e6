//! Intervals. Months, days and microseconds are kept apart, since the first two vary in length.

use std::fmt;
use std::str::FromStr;

use crate::error::{BAD_TIME, TIME_OUT_OF_RANGE};
use crate::{Error, Result};

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;
pub(crate) const DAY: i64 = 24 * HOUR;

/// Each unit's names, and its months, days and microseconds.
const UNITS: [(&str, i64, i64, i64); 9] = [
    ("year years y yr yrs", 12, 0, 0),
    ("month months mon mons", 1, 0, 0),
    ("week weeks w", 0, 7, 0),
    ("day days d", 0, 1, 0),
    ("hour hours h hr hrs", 0, 0, HOUR),
    ("minute minutes m min mins", 0, 0, 60 * SECOND),
    ("second seconds s sec secs", 0, 0, SECOND),
    ("millisecond milliseconds ms msec msecs", 0, 0, 1000),
    ("microsecond microseconds us usec usecs", 0, 0, 1),
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

fn out_of_range() -> Error {
    Error::new(TIME_OUT_OF_RANGE, "interval out of range")
}

impl Interval {
    fn new(months: i128, days: i128, micros: i128) -> Result<Self> {
        let fitted = || {
            let (months, days) = (months.try_into().ok()?, days.try_into().ok()?);
            Some(Self { months, days, micros: micros.try_into().ok()? })
        };
        fitted().ok_or_else(out_of_range)
    }

    /// From PostgreSQL's binary format: microseconds, days, months.
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let bits = i128::from_be_bytes(bytes);
        Self { micros: (bits >> 64) as i64, days: (bits >> 32) as i32, months: bits as i32 }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.micros.to_be_bytes()[..], &self.days.to_be_bytes(), &self.months.to_be_bytes()]
            .concat()
    }

    /// Adds `other`, `times` times.
    pub(crate) fn plus(self, other: Self, times: i64) -> Result<Self> {
        let sum = |own: i64, other: i64| i128::from(own) + i128::from(other) * i128::from(times);
        Self::new(
            sum(self.months.into(), other.months.into()),
            sum(self.days.into(), other.days.into()),
            sum(self.micros, other.micros),
        )
    }

    /// Applies a multiplication or a division. What is left of a month becomes days, and what is
    /// left of a day becomes time.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_micro = |number: f64| (number * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spare_days = to_micro(months.fract() * 30.0);
        let seconds = to_micro((days.fract() + spare_days - spare_days.trunc()) * 86_400.0);
        let whole_days = (seconds / 86_400.0).trunc();
        let micros = scale(self.micros as f64) + (seconds - whole_days * 86_400.0) * 1e6;
        if !micros.is_finite() {
            return Err(out_of_range());
        }
        let days = days.trunc() + whole_days + spare_days.trunc();
        Self::new(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    /// The length by which intervals compare, in microseconds. A month counts as 30 days.
    pub(crate) fn length(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(DAY)
            + i128::from(self.micros)
    }

    /// `number` of the unit called `unit`.
    fn quantity(number: &str, unit: &str) -> Option<Self> {
        let named = |entry: &&(&str, _, _, _)| entry.0.split(' ').any(|name| name == unit);
        let &(_, months, days, micros) = UNITS.iter().find(named)?;
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let whole: i128 = whole.parse::<i64>().ok()?.into();
        let sign = if number.starts_with('-') { -1.0 } else { 1.0 };
        let fraction = sign * format!("0.{fraction}").parse::<f64>().ok()?;
        // A fraction of a year is rounded to months. Those of months and weeks give days and time.
        let spare_months = if months > 1 { (fraction * 12.0).round_ties_even() } else { 0.0 };
        let spare_days = fraction * if months == 1 { 30.0 } else { days as f64 };
        let spare_micros = spare_days.fract() * DAY as f64 + fraction * micros as f64;
        let part = |unit: i64, spare: f64| whole * i128::from(unit) + spare as i128;
        let micros = part(micros, spare_micros.round_ties_even());
        Self::new(part(months, spare_months), part(days, spare_days), micros).ok()
    }

    /// `-01:02` or `01:02:03.5`.
    fn clock(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let parts: Vec<_> = unsigned.split(':').collect();
        let mut sum = Self::default();
        for (at, part) in parts.iter().enumerate() {
            let is_in_range = at == 0 || part.parse::<f64>().is_ok_and(|number| number < 60.0);
            if !is_in_range || part.starts_with(['+', '-']) || part.contains('.') && at < 2 {
                return None;
            }
            let part = Self::quantity(part, ["h", "m", "s"].get(at)?)?;
            sum = sum.plus(part, if text.starts_with('-') { -1 } else { 1 }).ok()?;
        }
        Some(sum)
    }

    fn read(text: &str) -> Option<Self> {
        let text = text.to_ascii_lowercase();
        let mut words = text.split([' ', ',']).filter(|word| !word.is_empty()).peekable();
        let mut sum = Self::default();
        words.peek()?;
        while let Some(word) = words.next() {
            let (number, unit) =
                word.split_at(word.find(char::is_alphabetic).unwrap_or(word.len()));
            let part = match (number, unit) {
                ("", "ago") if words.peek().is_none() => return Self::default().plus(sum, -1).ok(),
                (_, "") if number.contains(':') => Self::clock(number)?,
                (_, "") if number == text.trim_ascii() => Self::quantity(number, "s")?,
                (_, "") => Self::quantity(number, words.next()?)?,
                _ => Self::quantity(number, unit)?,
            };
            sum = sum.plus(part, 1).ok()?;
        }
        Some(sum)
    }
}

impl FromStr for Interval {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::read(text).ok_or_else(|| match text.contains(|it: char| it.is_ascii_digit()) {
            true => Error::unsupported(format_args!(
                "the interval \"{text:.200}\", which is not written like \"1 day 02:03:04\","
            )),
            false => Error { state: BAD_TIME, ..Error::invalid("interval", text) },
        })
    }
}

/// In the style that PostgreSQL calls `postgres`.
impl fmt::Display for Interval {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut parts, mut after_negative) = (Vec::new(), false);
        let counts = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")];
        for (count, unit) in counts.into_iter().filter(|(count, _)| *count != 0) {
            let sign = if after_negative && count > 0 { "+" } else { "" };
            parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
            after_negative = count < 0;
        }
        if self.micros != 0 || parts.is_empty() {
            let sign = match self.micros < 0 {
                true => "-",
                false if after_negative => "+",
                false => "",
            };
            let micros = self.micros.unsigned_abs();
            let seconds = micros / 1_000_000;
            let fraction = format!(".{:06}", micros % 1_000_000);
            let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
            let (hours, minutes, seconds) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
            parts.push(format!("{sign}{hours:02}:{minutes:02}:{seconds:02}{fraction}"));
        }
        out.write_str(&parts.join(" "))
    }
}
