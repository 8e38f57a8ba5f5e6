//! The four tables, and changes to their rows.

use crate::{Statement, Value};

/// The schema as a file.
pub const SCHEMA: &str = include_str!("../schema.sql");

/// The schema as single DDL statements.
pub fn schema_statements() -> Vec<&'static str> {
    SCHEMA.split(';').map(str::trim).filter(|ddl| !ddl.is_empty()).collect()
}

/// Tables in the schema's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Table {
    Services,
    Routes,
    Certificates,
    Health,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Services, Self::Routes, Self::Certificates, Self::Health];

    pub fn name(self) -> &'static str {
        match self {
            Self::Services => "services",
            Self::Routes => "routes",
            Self::Certificates => "certificates",
            Self::Health => "health",
        }
    }

    /// Columns in declared order. The key's come first.
    pub fn columns(self) -> &'static [&'static str] {
        match self {
            Self::Services => {
                &["id", "app", "node", "region", "address", "port", "weight", "meta", "updated_at"]
            }
            Self::Routes => {
                &["hostname", "path_prefix", "service_id", "priority", "options", "updated_at"]
            }
            Self::Certificates => &["hostname", "chain", "issuer", "not_after", "updated_at"],
            Self::Health => {
                &["service_id", "check_name", "status", "latency_ms", "detail", "checked_at"]
            }
        }
    }

    pub fn key_columns(self) -> &'static [&'static str] {
        match self {
            Self::Services | Self::Certificates => &self.columns()[..1],
            Self::Routes | Self::Health => &self.columns()[..2],
        }
    }

    /// One `INSERT` of whole rows.
    pub(crate) fn insert(self, rows: impl IntoIterator<Item = Vec<Value>>) -> Statement {
        Statement::insert(self.name(), self.columns(), rows)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    Insert,
    Update,
    Delete,
}

/// What a write does to one row, were all writes to run on one database in the stream's order.
#[derive(Clone, Debug, PartialEq)]
pub struct RowChange {
    pub table: Table,
    pub kind: ChangeKind,
    /// The row's number in its table. A deploy's new rows take over the old rows' numbers.
    pub row: u32,
    pub key: Vec<Value>,
    /// The other columns assigned, by position in [`Table::columns`].
    pub cells: Vec<(usize, Value)>,
}

impl RowChange {
    pub(crate) fn insert(table: Table, row: u32, values: &[Value]) -> Self {
        let key_len = table.key_columns().len();
        let cells = values.iter().cloned().enumerate().skip(key_len).collect();
        Self { table, kind: ChangeKind::Insert, row, key: values[..key_len].to_vec(), cells }
    }

    pub(crate) fn update(
        table: Table,
        row: u32,
        key: Vec<Value>,
        cells: impl IntoIterator<Item = (&'static str, Value)>,
    ) -> Self {
        let position = |name| table.columns().iter().position(|column| *column == name);
        let cells = cells
            .into_iter()
            .map(|(name, value)| (position(name).expect("a column of this table"), value))
            .collect();
        Self { table, kind: ChangeKind::Update, row, key, cells }
    }

    pub(crate) fn delete(table: Table, row: u32, key: Vec<Value>) -> Self {
        Self { table, kind: ChangeKind::Delete, row, key, cells: Vec::new() }
    }
}
