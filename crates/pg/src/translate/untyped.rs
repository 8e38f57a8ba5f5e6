//! Compares a string with a column that has no type, and so has the type of each of its values.
//!
//! To SQLite no number equals a text, so the string is also read as a number where it meets one.

use super::term::{Kind, Origin, Term};
use super::{Result, Translator};
use crate::types::Type;

impl Translator<'_> {
    /// Where a `column` has times or UUIDs among other text, it reads as such whatever is spelt like one,
    /// both in that column and in the text that it is compared with.
    pub(super) fn read_alike<'t>(
        &mut self,
        column: &mut Term,
        values: impl IntoIterator<Item = &'t mut Term>,
    ) -> Result<()> {
        // The schema's own rules convert the constants of a view.
        let Some(kind) = column.among.filter(|_| !self.is_stored) else { return Ok(()) };
        let read = |it: &Term| format!("pg_regular_if_valid({}, {})", it.sql, kind.oid());
        let is_given = |it: &&mut Term| {
            matches!(it.kind, Kind::Unknown | Kind::Known(Type::Text))
                && it
                    .text()
                    .is_none_or(|text| meshrow_values::normalise(&text.into(), kind).is_ok())
                && it.sql != "NULL"
        };
        for value in values.into_iter().filter(is_given) {
            *value = self.coerce(value.clone(), Type::Text)?;
            value.sql = read(value);
            if value.text().is_some() {
                value.origin = Origin::Computed;
            }
            if column.among.take().is_some() {
                column.sql = read(column);
            }
        }
        Ok(())
    }

    pub(super) fn read_both_alike(&mut self, left: &mut Term, right: &mut Term) -> Result<()> {
        self.read_alike(left, [&mut *right])?;
        self.read_alike(right, [left])
    }
}

/// `value` as a number if it is one, and otherwise as it is. Nothing, unless it is a string or a
/// parameter of text, beside a `column` for which SQLite converts nothing.
pub(super) fn as_number(column: &Term, value: &Term) -> Option<String> {
    let is_text = matches!(value.kind, Kind::Unknown | Kind::Known(Type::Text));
    let may_be_number = matches!(value.origin, Origin::Parameter(_))
        || value.text().is_some_and(|text| text.trim_ascii().parse::<f64>().is_ok());
    (column.kind == Kind::Any && column.origin != Origin::Converting && is_text && may_be_number)
        .then(|| format!("pg_number({})", value.sql))
}

/// The comparison, in a form that an index on the column serves. Numbers sort before all text.
pub(super) fn comparison(column: &Term, sign: &str, value: &Term) -> Option<Term> {
    let (number, column, text) = (as_number(column, value)?, &column.sql, &value.sql);
    let sql = match sign {
        "=" => format!("({column} IN ({text}, {number}))"),
        "<>" => format!("({column} NOT IN ({text}, {number}))"),
        "IS" => format!("({column} IS {text} OR {column} IS {number})"),
        "IS NOT" => format!("({column} IS NOT {text} AND {column} IS NOT {number})"),
        ">" | ">=" => {
            format!("({column} {sign} {number} AND ({column} < '' OR {column} {sign} {text}))")
        }
        _ => format!("({column} {sign} {text} AND ({column} >= '' OR {column} {sign} {number}))"),
    };
    Some(Term::new(sql, Type::Bool))
}

/// `value` in the type that `column` has on each row, for a place that takes just one operand.
pub(super) fn beside(column: &Term, value: Term) -> Term {
    match as_number(column, &value) {
        Some(number) => {
            Term::new(format!("iif({} < '', {number}, {})", column.sql, value.sql), Kind::Any)
        }
        None => value,
    }
}
