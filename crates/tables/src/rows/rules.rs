//! What a table asks of clients' rows, besides its own constraints.

use meshrow_schema::{Column, Table, all_of, quote};

/// The function that a [`guard`] calls with its message.
pub const REFUSE: &str = "_meshrow_refuse";

/// Nodes can each fill another column of one row, and SQLite stores no row over 1 GB. So a table's
/// columns share this equally.
const SHARED_ROW_BYTES: u64 = 900_000_000;

/// Each column's share of the longest row that SQLite stores.
pub fn max_value_bytes(table: &Table) -> u64 {
    SHARED_ROW_BYTES / table.row_growth().max(1)
}

/// The body of a trigger that refuses a row which breaks a constraint that Meshrow has added to the
/// table. `OR IGNORE` would skip it in silence, though the user asked for no such constraint.
pub(crate) fn guard(table: &Table) -> String {
    let refusal = |message: String, holds: String| {
        format!("SELECT {REFUSE}('{}') WHERE NOT ({holds});", message.replace('\'', "''"))
    };
    let (name, key) = (&table.name, table.key_columns());
    let mut body = refusal(
        format!(
            "NOT NULL constraint failed: a row for {name} has no value for its primary key. \
             Nothing numbers rows, so give each one a key"
        ),
        all_of(&key.map(|it| format!("NEW.{} NOT NULL", quote(&it.name))).collect::<Vec<_>>()),
    );
    for (Column { name: column, declared_type: kind, .. }, check) in table.regular_checks() {
        let message =
            format!("CHECK constraint failed: {name}.{column} takes a {kind} in its stored form");
        body += &refusal(message, check);
    }
    body
}

/// A table's part in leases.
#[derive(Clone, Copy)]
pub enum Leasing {
    /// Its column at this position names a lease.
    Rows(usize),
    /// It is one of the two that nodes keep.
    Records,
}

impl Leasing {
    pub fn of(table: &Table) -> Option<Self> {
        let position = |id| table.stored_columns().position(|it| it.id == id);
        let rows = table.lease_column().and_then(|it| position(it.id)).map(Self::Rows);
        rows.or_else(|| table.is_for_leases().then_some(Self::Records))
    }
}
