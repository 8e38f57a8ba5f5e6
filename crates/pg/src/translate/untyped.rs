//! Compares a string with a column that has no type, and so has the type of each of its values.
//!
//! To SQLite no number equals a text, so the string is also read as a number where it meets one.

use super::term::{Kind, Origin, Term};
use super::{Result, Translator, unsupported};
use crate::types::Type;

/// The times or UUIDs that a term has among other text.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Among {
    /// Whatever is spelt like a value of this type is one.
    Exactly(Type),
    /// Some values come from plain text, which must compare as it is spelt, and nothing tells which.
    Beside(Type),
}

impl Among {
    /// That of a term of this `kind` which has a value of any one of these.
    pub fn of_choice<'t>(
        terms: impl IntoIterator<Item = &'t Term> + Clone,
        kind: Kind,
    ) -> Option<Self> {
        let first = terms.clone().into_iter().find_map(|it| it.among)?;
        let fits = |it: &Term| it.among == Some(first) || is_fixed(it) || !may_be_text(it.kind);
        let is_exact = terms.into_iter().all(fits);
        may_be_text(kind).then_some(if is_exact { first } else { Self::Beside(first.kind()) })
    }

    fn kind(self) -> Type {
        let (Self::Exactly(kind) | Self::Beside(kind)) = self;
        kind
    }

    fn read(self, term: &Term) -> String {
        format!("pg_regular_if_valid({}, {})", term.sql, self.kind().oid())
    }

    /// Whether `value` is text that may be spelt like one of these.
    fn may_meet(self, value: &Term) -> bool {
        let is_valid = |text: &str| meshrow_values::normalise(&text.into(), self.kind()).is_ok();
        matches!(value.kind, Kind::Unknown | Kind::Known(Type::Text))
            && value.text().is_none_or(is_valid)
            && value.sql != "NULL"
    }
}

fn may_be_text(kind: Kind) -> bool {
    matches!(kind, Kind::Any | Kind::Unknown | Kind::Known(Type::Text))
}

fn is_fixed(term: &Term) -> bool {
    matches!(term.origin, Origin::Constant(_) | Origin::Parameter(_))
}

fn inexact<T>() -> Result<T> {
    unsupported("comparing a mix of plain text and a view's times or UUIDs, without a cast,")
}

impl Translator<'_> {
    /// Where a `column` has times or UUIDs among other text, it reads as such whatever is spelt like one,
    /// both in that column and in the text that it is compared with.
    fn read_alike<'t>(
        &mut self,
        column: &mut Term,
        values: impl IntoIterator<Item = &'t mut Term>,
    ) -> Result<()> {
        // The schema's own rules convert the constants of a view.
        let Some(among) = column.among.filter(|_| !self.is_stored) else { return Ok(()) };
        for value in values.into_iter().filter(|it| among.may_meet(it)) {
            if [Some(among), value.among].iter().any(|it| matches!(it, Some(Among::Beside(_)))) {
                return inexact();
            }
            *value = self.read_as(among, value.clone())?;
            if column.among.take().is_some() {
                column.sql = among.read(column);
            }
        }
        Ok(())
    }

    fn read_as(&mut self, among: Among, value: Term) -> Result<Term> {
        let mut value = self.coerce(value, Type::Text)?;
        value.sql = among.read(&value);
        if value.text().is_some() {
            value.origin = Origin::Computed;
        }
        Ok(value)
    }

    /// Spells a constant or a parameter as the other branches of its choice spell their times, so that the result
    /// also sorts and groups by them.
    pub(super) fn as_branch(&mut self, term: Term, among: Option<Among>) -> Result<Term> {
        match among.filter(|it| !self.is_stored && is_fixed(&term) && it.may_meet(&term)) {
            Some(among @ Among::Exactly(_)) => self.read_as(among, term),
            _ => Ok(term),
        }
    }

    /// For a `subject` that is compared with each of the `items`.
    pub(super) fn read_list_alike<'t>(
        &mut self,
        subject: &'t mut Term,
        mut items: Vec<&'t mut Term>,
    ) -> Result<()> {
        if subject.among.is_some() {
            return self.read_alike(subject, items);
        }
        items.push(subject);
        self.read_all_alike(items)
    }

    /// For terms that may all be compared with each other.
    pub(super) fn read_all_alike(&mut self, mut terms: Vec<&mut Term>) -> Result<()> {
        let among = Among::of_choice(terms.iter().map(|it| &**it), Kind::Any);
        let Some(at) = terms.iter().position(|it| it.among.is_some()) else { return Ok(()) };
        let column = terms.remove(at);
        column.among = among;
        self.read_alike(column, terms.iter_mut().map(|it| &mut **it))?;
        terms.into_iter().chain([column]).for_each(|it| it.among = among);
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
