//! What a column does to a value on its way into a record, and on its way out.

use meshrow_schema::{Affinity, lexer};
use rusqlite::Connection;

use crate::ValueRef::{self, Blob, Integer, Null, Real, Text};
use crate::record::OwnedValues;

/// A `REAL` column stores a whole number in this range as an integer.
const SHORT_REALS: std::ops::Range<i64> = -(1 << 47)..1 << 47;

pub(crate) struct Column {
    affinity: Affinity,
    /// Whether it refuses the types that its affinity does not stand for.
    is_strict: bool,
    not_null: bool,
    /// What a record that ends before it shows, and what an `INSERT` without it stores. Empty unless
    /// its default is a constant.
    defaults: OwnedValues,
}

impl Column {
    pub fn new(declared: &str, in_strict_table: bool, not_null: bool) -> Self {
        let is_any = in_strict_table && declared.eq_ignore_ascii_case("ANY");
        let affinity = if is_any { Affinity::None } else { Affinity::of(declared) };
        let mut defaults = OwnedValues::default();
        [Null; 2].into_iter().for_each(|value| defaults.push(value));
        Self { affinity, is_strict: in_strict_table && !is_any, not_null, defaults }
    }

    /// A type that gives its affinity, in a table that is not strict.
    pub fn plain_type(&self) -> &'static str {
        match self.affinity {
            Affinity::Numeric => "NUMERIC",
            Affinity::Real => "REAL",
            Affinity::Text => "TEXT",
            Affinity::None => "BLOB",
        }
    }

    /// Has SQLite work out the default's values, in an empty database.
    pub fn set_default(&mut self, scratch: &Connection, sql: &str) -> rusqlite::Result<()> {
        // A bare word is text, unless it is in parentheses.
        let sql = if lexer::tokens(sql).count() == 1 { sql.into() } else { format!("({sql}\n)") };
        scratch.execute_batch("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS a")?;
        let add = format!("ALTER TABLE t ADD b {} DEFAULT {sql}", self.plain_type());
        self.defaults.clear();
        if scratch.execute_batch(&format!("{add}\n; INSERT INTO t DEFAULT VALUES")).is_ok() {
            let mut select = scratch.prepare("SELECT b FROM t ORDER BY rowid")?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                self.defaults.push(row.get_ref(0)?);
            }
        }
        Ok(())
    }

    pub fn in_older_rows(&self) -> Option<ValueRef<'_>> {
        self.defaults.get(0).map(|value| self.admit(value).unwrap_or(value))
    }

    pub fn default(&self) -> Option<ValueRef<'_>> {
        self.defaults.get(1)
    }

    /// The value as a record has it. Gives `None` if SQLite might convert it, or would refuse it.
    #[inline]
    pub fn admit<'a>(&self, value: ValueRef<'a>) -> Option<ValueRef<'a>> {
        let is_whole = |number: f64| number as i64 as f64 == number;
        let is_kept = match (value, self.affinity) {
            (Null, _) => !self.not_null,
            (Text(_), Affinity::Text) | (Integer(_), Affinity::Numeric) => true,
            (Blob(_), Affinity::None) => true,
            (Integer(_) | Real(_), Affinity::Text) => false,
            (Integer(number), Affinity::Real) => SHORT_REALS.contains(&number),
            (Real(number), _) if number.is_nan() => false,
            (Real(number), Affinity::Real) if number == 0.0 && number.is_sign_negative() => false,
            (Real(number), Affinity::Real) => {
                let is_short = is_whole(number) && SHORT_REALS.contains(&(number as i64));
                return Some(if is_short { Integer(number as i64) } else { value });
            }
            _ if self.is_strict => false,
            (Real(number), Affinity::Numeric) => !is_whole(number),
            (Text(text), Affinity::Numeric | Affinity::Real) => !may_be_number(text),
            (Blob(_), _) | (_, Affinity::None) => true,
        };
        is_kept.then_some(value)
    }

    /// A record's value as a query gives it.
    #[inline]
    pub fn shown<'a>(&self, value: ValueRef<'a>) -> ValueRef<'a> {
        match (value, self.affinity) {
            (Integer(number), Affinity::Real) => Real(number as f64),
            _ => value,
        }
    }
}

/// It errs towards yes, but not for a date, a time or a UUID, which numeric columns often hold.
fn may_be_number(text: &[u8]) -> bool {
    let mut follows_digit = false;
    text.iter().take_while(|byte| **byte != 0).all(|byte| {
        match (byte, std::mem::replace(&mut follows_digit, byte.is_ascii_digit())) {
            (b'+' | b'-', follows_digit) => !follows_digit,
            _ => matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b' ' | b'\t'..=b'\r'),
        }
    })
}
