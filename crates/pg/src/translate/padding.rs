//! The spaces at the end of a value that is compared with a `CHAR(n)`, which do not count.

use meshrow_schema::TypeName;

use super::term::{Kind, Origin, Term};
use super::{Result, Translator, unsupported};
use crate::parameter::Parameter;
use crate::types::{CHAR_OID, Type, VARCHAR_ARRAY_OID, in_sqlite};

/// Which of PostgreSQL's types a text has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Padding {
    /// `text`, whose spaces always count.
    None,
    /// `varchar`, whose spaces count except beside a `char`.
    Varying(Option<i64>),
    /// `char`.
    Fixed(i64),
    /// A `char` of no fixed length. The spaces at its end are shown, and otherwise do not count.
    Loose,
    /// `varchar[]`, which has no operator with a `text[]`.
    Varchars,
}

impl Padding {
    pub fn of(declared: &str) -> Self {
        let TypeName { name, sizes } = TypeName::parse(declared);
        let is_fixed = (name.starts_with("char") || name == "bpchar") && !name.contains("varying");
        match sizes[..] {
            _ if name.contains('[') && name.contains("var") => Self::Varchars,
            _ if !name.contains("char") || name.contains('[') => Self::None,
            [length] if is_fixed => Self::Fixed(length),
            [length] => Self::Varying(Some(length)),
            _ => Self::Varying(None),
        }
    }

    /// Whether PostgreSQL stores this text as it is in a column of this kind.
    pub fn keeps(self, text: &str) -> bool {
        let count = text.chars().count() as i64;
        match self {
            Self::Fixed(length) => count == length,
            Self::Varying(Some(length)) => count <= length,
            _ => true,
        }
    }

    /// That of a choice among these. Of the types of text, PostgreSQL keeps the first.
    pub fn common<'t>(terms: impl IntoIterator<Item = &'t Term>) -> Self {
        let first = terms.into_iter().find(|term| term.kind != Kind::Unknown);
        first.map_or(Self::None, |term| term.padding)
    }

    /// That of a value that may be any one of these.
    pub fn of_choice<'t>(terms: impl IntoIterator<Item = &'t Term> + Clone) -> Self {
        let common = Self::common(terms.clone());
        let is_other = |term: &Term| term.padding != common && term.sql != "NULL";
        match common {
            Self::Fixed(_) if terms.into_iter().any(is_other) => Self::Loose,
            _ => common,
        }
    }

    pub fn is_char(self) -> bool {
        matches!(self, Self::Fixed(_) | Self::Loose)
    }

    pub fn of_parameter(parameter: Parameter) -> Self {
        match parameter.oid() {
            CHAR_OID if matches!(parameter, Parameter::Exact(..)) => Self::Loose,
            VARCHAR_ARRAY_OID => Self::Varchars,
            _ => Self::None,
        }
    }

    /// That of the elements of such an array.
    pub fn of_element(self) -> Self {
        if self == Self::Varchars { Self::Varying(None) } else { Self::None }
    }

    /// That of an array of such values.
    pub fn of_array(self) -> Self {
        if matches!(self, Self::Varying(_)) { Self::Varchars } else { Self::None }
    }
}

impl Term {
    /// For the few places where the spaces of a `char` count: `LIKE`, `concat` and `octet_length`.
    pub(super) fn with_spaces(self) -> Self {
        self.padded(Padding::None)
    }

    /// Whether it may end in spaces that count, except beside a `char`.
    pub(super) fn yields_to_char(&self) -> bool {
        let is_open = self.kind == Kind::Unknown || matches!(self.padding, Padding::Varying(_));
        is_open && self.sql != "NULL" && self.text().is_none_or(|it| it.ends_with(' '))
    }

    /// A `char` loses its spaces when it becomes anything else.
    pub(super) fn without_spaces(self) -> Self {
        match self.padding {
            Padding::Loose => Self::new(format!("pg_unpadded({}, 0)", self.sql), self.kind),
            _ => self,
        }
    }
}

impl Translator<'_> {
    /// Refuses to compare a `varchar[]` with a `text[]`. A parameter that has no type takes either.
    pub(super) fn check_same_arrays(&self, one: &Term, other: &Term) -> Result<()> {
        let is_typed = |it: &Term| {
            let is_open = |at| self.declared.get(at).is_none_or(|&oid| in_sqlite(oid).is_none());
            it.is(Type::Array(&Type::Text))
                && !matches!(it.origin, Origin::Parameter(at) if is_open(at))
        };
        match is_typed(one) && is_typed(other) && one.padding != other.padding {
            true => unsupported(
                "comparing a varchar[] with a text[], without a cast of one to the other,",
            ),
            false => Ok(()),
        }
    }

    /// Makes `term` one of the values of a choice that has this kind and padding.
    pub(super) fn as_choice(&mut self, term: Term, kind: Kind, padding: Padding) -> Result<Term> {
        let may_end_in_space = match term.text() {
            Some(text) => text.ends_with(' '),
            None => {
                matches!(term.padding, Padding::None | Padding::Varying(_)) && term.sql != "NULL"
            }
        };
        if padding == Padding::Loose && may_end_in_space {
            self.differs(|| "choosing between a CHAR and text that may end in a space".into());
        }
        let term = if padding == Padding::Loose { term.with_spaces() } else { term };
        Ok(self.coerce_to_kind(term, kind)?.padded(padding))
    }

    /// Gives `term` the form in which a `char` stores it, if it is compared with one. The column
    /// stays as it is, so that its index serves.
    pub(super) fn beside_char(&mut self, other: Padding, term: Term) -> Term {
        let length = match other {
            Padding::Fixed(length) => length,
            Padding::Loose => 0,
            _ => return term,
        };
        let is_padded = match (term.kind, &term.origin) {
            (Kind::Unknown | Kind::Known(Type::Text), &Origin::Parameter(at)) => {
                if self.parameters[at] == Parameter::Unknown {
                    self.parameters[at] = Parameter::Exact(Type::Text, CHAR_OID);
                }
                matches!(self.parameters[at], Parameter::Exact(Type::Text, oid) if oid != Type::Text.oid())
            }
            (Kind::Unknown, _) => true,
            (kind, _) if kind != Type::Text.into() => false,
            _ => {
                matches!(term.padding, Padding::Varying(most) if most.is_none_or(|it| it > length))
            }
        };
        match term.text().map(|text| (text, meshrow_values::without_padding(text, length))) {
            _ if !is_padded => term,
            Some((text, kept)) if text == kept => term,
            Some((_, kept)) => {
                self.differs(|| "a space at the end of a value beside a CHAR".into());
                Term::constant(kept.into(), term.kind)
            }
            None if term.sql == "NULL" => term,
            None => {
                self.differs(|| "comparing a CHAR with a VARCHAR that may end in a space".into());
                Term::new(format!("pg_unpadded({}, {length})", term.sql), Type::Text)
            }
        }
    }
}
