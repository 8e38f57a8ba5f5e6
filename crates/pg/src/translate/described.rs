//! The types of a table's or a view's columns as the translator takes them, for the catalog to show.

use meshrow_schema::{Table, View};
use sqlparser::ast::Ident;

use super::Translator;
use super::padding::Padding;
use super::scope::Column;
use super::targets::Targets;
use super::term::Kind;
use crate::schema::Schema;
use crate::settings::Reading;
use crate::types::{CHAR_OID, Type, VARCHAR_ARRAY_OID, VARCHAR_OID};

/// PostgreSQL adds this to a length or a precision.
pub(crate) const MODIFIER_OFFSET: i64 = 4;

#[derive(Clone)]
pub(crate) struct Described {
    pub name: String,
    pub oid: u32,
    /// The numbers after the type's name, as `atttypmod` has them.
    pub modifier: i64,
}

impl Described {
    fn new(name: String, kind: Kind, padding: Padding, sizes: &[i64]) -> Self {
        let kind = kind.known().unwrap_or(Type::Text);
        let varchar = if kind == Type::Text { VARCHAR_OID } else { VARCHAR_ARRAY_OID };
        let (oid, modifier) = match (kind.element().unwrap_or(kind), padding, sizes) {
            (Type::Text, Padding::Varying(most), _) => {
                (varchar, most.map_or(-1, |it| it + MODIFIER_OFFSET))
            }
            (Type::Text, Padding::Fixed(length), _) => (CHAR_OID, length + MODIFIER_OFFSET),
            (Type::Text, Padding::Loose, _) => (CHAR_OID, -1),
            (Type::Numeric, _, &[digits @ 0..=1000, ref places @ ..]) => (
                kind.oid(),
                (digits << 16 | places.first().unwrap_or(&0) & 0x7ff) + MODIFIER_OFFSET,
            ),
            (Type::Time | Type::Timestamp | Type::Timestamptz, _, &[places]) => {
                (kind.oid(), places)
            }
            _ => (kind.oid(), -1),
        };
        Self { name, oid, modifier }
    }

    pub fn of_table(table: &Table, schema: &Schema) -> Vec<Self> {
        let columns = Targets::of(table, schema).all.into_iter().map(|it| {
            let element = it.column.declared_type.split('[').next().unwrap_or_default();
            let padding =
                if it.kind == Kind::Opaque { Padding::None } else { Padding::of(element) };
            Self::new(it.column.name.clone(), it.kind, padding, &it.sizes)
        });
        columns.collect()
    }

    /// Empty if the view cannot be read.
    pub fn of_view(view: &View, schema: &Schema) -> Vec<Self> {
        let (reading, name) = (Reading::default(), vec![Ident::with_quote('"', &view.name)].into());
        let mut translator = Translator::new("", schema, &reading);
        let columns = translator.relation(&name, "v").map(|(_, it)| it.columns).unwrap_or_default();
        let described = |it: Column| Self::new(it.name, it.term.kind, it.term.padding, &[]);
        columns.into_iter().map(described).collect()
    }
}
