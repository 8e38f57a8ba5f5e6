//! Finds the key by which an upsert meets rows, and makes it fail if it meets one that it has already
//! written, as PostgreSQL does.

use meshrow_schema::{Column, Table, UniqueKey, quote};
use sqlparser::ast::{Assignment, AssignmentTarget, ConflictTarget, Expr, Ident};

use super::expressions::bare;
use super::targets::Targets;
use super::{Result, Translator, refuse_any, unqualified, unsupported};
use crate::names;

/// What follows `ON CONFLICT`.
pub(super) struct Arbiter<'t> {
    /// In SQLite's words.
    pub target: String,
    /// The primary key stands in where the target names no key, or several.
    key: UniqueKey<'t>,
}

impl<'a> Translator<'a> {
    pub(super) fn arbiter(
        &self,
        all: &Targets<'a>,
        target: Option<&ConflictTarget>,
    ) -> Result<Arbiter<'a>> {
        let (table, catalog) = (all.table, &self.schema.catalog);
        let is_primary = |name: &str| {
            let named = name.strip_suffix("_pkey").and_then(|it| names::table_called(catalog, it));
            name == names::of_key(table) || named.is_some_and(|it| it.id == table.id)
        };
        let columns: Vec<_> = match target {
            Some(ConflictTarget::Columns { columns, predicate: None }) => {
                let column = |name: &Ident| all.named(&vec![name.clone()].into());
                columns.iter().map(|it| Ok(column(it)?.column)).collect::<Result<_>>()?
            }
            Some(ConflictTarget::OnConstraint(name)) if is_primary(&unqualified(name, "")?) => {
                table.key_columns().collect()
            }
            None => return Ok(Arbiter { target: String::new(), key: UniqueKey::primary(table) }),
            Some(_) => {
                return unsupported("ON CONFLICT on anything but columns or the primary key");
            }
        };
        let has_them = |key: &UniqueKey| {
            !(key.has_expression || key.is_partial)
                && key.columns.len() == columns.len()
                && key.columns.iter().all(|it| columns.contains(&it.0))
        };
        let mut keys = catalog.unique_keys(table).filter(has_them);
        let (key, has_twin) = (keys.next(), keys.next().is_some());
        let names = match &key {
            // SQLite would choose either, and they may compare otherwise.
            Some(key) if has_twin => Vec::from_iter(
                key.columns.iter().map(|it| format!("{} COLLATE {}", quote(&it.0.name), it.1)),
            ),
            _ => Vec::from_iter(columns.iter().map(|it| quote(&it.name))),
        };
        let key = key.unwrap_or_else(|| UniqueKey::primary(table));
        Ok(Arbiter { target: format!("({})", names.join(", ")), key })
    }
}

/// A key's value in the form in which equal ones are the same.
fn folded(value: &str, collation: &str) -> String {
    match collation {
        "NOCASE" => format!("iif(typeof({value}) = 'text', lower({value}), {value})"),
        "RTRIM" => format!("iif(typeof({value}) = 'text', rtrim({value}), {value})"),
        _ => value.to_owned(),
    }
}

impl Arbiter<'_> {
    /// Rows are told apart by the key that the statement gives them. So that must be known before a row is
    /// written, and must stay.
    pub fn check_for_several(&self, all: &Targets, assignments: &[Assignment]) -> Result<()> {
        let mut moves = false;
        for Assignment { target, value } in assignments {
            let (names, values) = match (target, value) {
                (AssignmentTarget::Tuple(names), Expr::Tuple(values)) => (&names[..], &values[..]),
                (AssignmentTarget::Tuple(_), _) => continue,
                (AssignmentTarget::ColumnName(name), _) => {
                    (std::slice::from_ref(name), std::slice::from_ref(value))
                }
            };
            for (name, value) in names.iter().zip(values) {
                let column = all.named(name)?.column;
                let keeps = matches!(bare(value), Expr::CompoundIdentifier(parts)
                    if parts.last().is_some_and(|it| it.value.eq_ignore_ascii_case(&column.name)));
                moves |= !keeps && self.key.columns.iter().any(|it| it.0.id == column.id);
            }
        }
        let is_generated = self.key.columns.iter().any(|it| it.0.generated.is_some());
        refuse_any(&[
            (moves, "an upsert of several rows that changes a column of its ON CONFLICT"),
            (is_generated, "an upsert of several rows with a generated column in its ON CONFLICT"),
        ])
    }

    /// The query `rows`, failing at a key that it has given before. Under a condition that counts only
    /// for a new key, since the first may have left a stored row alone. The query's columns are for
    /// `given`, and `name` names each by its place.
    pub fn without_repeats(
        &self,
        rows: String,
        name: fn(usize) -> String,
        (table, given): (&Table, &[&Column]),
        has_condition: bool,
    ) -> String {
        let (mut key, mut tests) = (String::new(), Vec::new());
        for (column, collation) in &self.key.columns {
            let default = column.default.as_deref().unwrap_or("NULL");
            let value = match given.iter().position(|it| it.id == column.id) {
                Some(at) => format!("\"#rows\".{}", name(at)),
                None if default.to_ascii_lowercase().contains("random") => return rows,
                None => format!("({default})"),
            };
            key += &format!(", {}", folded(&value, collation));
            tests.push(format!("\"#k\".{} = {value} COLLATE {collation}", quote(&column.name)));
        }
        let (table, tests) = (quote(&table.name), tests.join(" AND "));
        let writes = match has_condition {
            true => format!("NOT EXISTS (SELECT 1 FROM {table} AS \"#k\" WHERE {tests})"),
            false => "1".to_owned(),
        };
        // The limit keeps SQLite from computing a value again for the test.
        format!(
            "SELECT * FROM (SELECT * FROM ({rows}) LIMIT -1 OFFSET 0) AS \"#rows\" \
             WHERE pg_once(0, {writes}{key}) >= 0"
        )
    }

    /// The condition of `DO UPDATE`, failing at a row for which it has held before.
    pub fn holding_once(&self, condition: &str, table: &Table) -> String {
        let value = |(column, collation): &(&Column, String)| {
            folded(&format!("{}.{}", quote(&table.name), quote(&column.name)), collation)
        };
        let key = Vec::from_iter(self.key.columns.iter().map(value));
        format!("pg_once(0, {condition} IS TRUE, {})", key.join(", "))
    }
}
