//! SQL statements with positional parameters.

use std::borrow::{Borrow, Cow};

use serde::{Serialize, Serializer};

/// A SQLite value. It serialises as the HTTP API's JSON parameter.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

impl Value {
    pub(crate) fn as_str(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl From<String> for Value {
    fn from(value: String) -> Self {
        Self::Text(value)
    }
}

impl From<&str> for Value {
    fn from(value: &str) -> Self {
        Self::Text(value.to_owned())
    }
}

/// One statement. It serialises as the HTTP API's `["sql", [params]]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Statement {
    pub sql: Cow<'static, str>,
    pub params: Vec<Value>,
}

impl Statement {
    pub fn new(sql: impl Into<Cow<'static, str>>, params: impl Into<Vec<Value>>) -> Self {
        Self { sql: sql.into(), params: params.into() }
    }

    /// One `INSERT` of whole rows.
    pub fn insert(
        table: &str,
        columns: &[impl Borrow<str>],
        rows: impl IntoIterator<Item = Vec<Value>>,
    ) -> Self {
        let params: Vec<Value> = rows.into_iter().flatten().collect();
        let rows = placeholders(params.len() / columns.len(), columns.len());
        Self::new(format!("INSERT INTO {table} ({}) VALUES {rows}", columns.join(", ")), params)
    }
}

/// The rows of a `VALUES` list.
pub(crate) fn placeholders(rows: usize, columns: usize) -> String {
    let row = format!("({})", vec!["?"; columns].join(","));
    vec![row.as_str(); rows].join(",")
}

impl Serialize for Statement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.sql, &self.params).serialize(serializer)
    }
}
