//! Inserts into a table whose key has a UUID or a time that no constraint holds to one form.
//!
//! A key that is already stored in another spelling keeps it. Otherwise it would become a second row.

use meshrow_schema::{Column, Table, quote};

use super::comparisons::uuid_spellings;
use super::sources::column_type;
use super::{Result, Translator};
use crate::types::Type;

pub(super) struct OldKey {
    table: String,
    /// Each column's name, its place among a row's values, and its type if it has no constraint.
    parts: Vec<(String, usize, Option<Type>)>,
}

impl OldKey {
    /// Nothing, unless the key has such a column and all of it is among `given`.
    pub fn of(table: &Table, given: &[&Column]) -> Option<Self> {
        let regular = table.regular_columns();
        let part = |column: &Column| {
            let kind = column_type(&column.declared_type).filter(|kind| kind.has_one_form());
            let kind = kind.filter(|_| regular.iter().all(|(it, _)| it.id != column.id));
            Some((quote(&column.name), given.iter().position(|it| it.id == column.id)?, kind))
        };
        let parts = table.key_columns().map(part).collect::<Option<Vec<_>>>()?;
        parts.iter().any(|part| part.2.is_some()).then(|| Self { table: quote(&table.name), parts })
    }
}

/// The ways in which drivers write a value, each of which an index can find.
fn spellings(value: &str, kind: Type) -> String {
    match kind {
        Type::Uuid => uuid_spellings(value),
        Type::Bool => "0, 1, 't', 'f', 'true', 'false', 'TRUE', 'FALSE'".into(),
        _ => format!("SELECT value FROM json_each(pg_time_spellings({value}))"),
    }
}

impl Translator<'_> {
    pub(super) fn keep_spellings(&mut self, key: &OldKey, values: &mut [String]) -> Result<()> {
        // A random key is new, and cannot be computed twice.
        if key.parts.iter().any(|part| values[part.1].contains("random")) {
            return Ok(());
        }
        let test = |(name, at, kind): &(String, usize, Option<Type>)| match (&values[*at], *kind) {
            (value, None) => format!("k.{name} = ({value})"),
            (value, Some(kind)) => format!(
                "k.{name} IN ({}) AND pg_regular_if_valid(k.{name}, {}) = ({value})",
                spellings(value, kind),
                kind.oid()
            ),
        };
        let tests = key.parts.iter().map(test).collect::<Vec<_>>().join(" AND ");
        for (name, at, _) in key.parts.iter().filter(|part| part.2.is_some()) {
            self.charge(tests.len())?;
            let stored = format!("SELECT k.{name} FROM {} AS k WHERE {tests}", key.table);
            values[*at] = format!("coalesce(({stored}), {})", values[*at]);
        }
        Ok(())
    }
}
