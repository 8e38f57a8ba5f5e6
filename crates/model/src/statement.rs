//! One SQL statement with its parameters, in any of its four JSON forms.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::value::Plain;
use crate::{ApiError, Code, StatementResult, Value};

/// SQLite's own limit.
const MAX_PARAMETERS: usize = 32_766;

/// Reads from `"sql"`, `["sql", [values]]`, `["sql", {named}]` or
/// `{"query": "sql", "params": [values]}` (or `"named_params": {named}`). The last may add
/// `"expect_rows"`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Statement {
    pub sql: String,
    pub params: Params,
    /// See [`Statement::expecting`].
    pub expect_rows: Option<u64>,
}

/// The values bound to a statement.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Params {
    Positional(Vec<Value>),
    Named(BTreeMap<String, Value>),
}

impl Default for Params {
    fn default() -> Self {
        Self::Positional(Vec::new())
    }
}

impl Params {
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Positional(values) => values.is_empty(),
            Self::Named(values) => values.is_empty(),
        }
    }
}

impl Statement {
    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        let params: usize = match &self.params {
            Params::Positional(values) => values.iter().map(Value::size).sum(),
            Params::Named(values) => values.values().map(Value::size).sum(),
        };
        size_of::<Self>() + self.sql.len() + params
    }

    pub fn new(sql: impl Into<String>, params: impl IntoIterator<Item = Value>) -> Self {
        Self::with_params(sql, Params::Positional(params.into_iter().collect()))
    }

    pub fn with_params(sql: impl Into<String>, params: Params) -> Self {
        Self { sql: sql.into(), params, expect_rows: None }
    }

    /// Makes its transaction fail with [`Code::Conflict`], and write nothing, unless it changes this
    /// many rows. For a `SELECT`, the rows that it returns count. Only one node's copy is judged.
    #[must_use]
    pub fn expecting(self, rows: u64) -> Self {
        Self { expect_rows: Some(rows), ..self }
    }

    /// Fails if this result of it is not what it [expects](Self::expecting).
    pub fn check(&self, result: &StatementResult) -> Result<(), ApiError> {
        let Some(expected) = self.expect_rows else { return Ok(()) };
        let found = match (result.rows_affected, &result.rows) {
            (0, Some(returned)) => returned.len() as u64,
            (changed, _) => changed,
        };
        if found == expected {
            return Ok(());
        }
        let error =
            format!("nothing was written: `expect_rows` is {expected}, but the count was {found}");
        Err(ApiError::new(Code::Conflict, error))
    }
}

impl From<&str> for Statement {
    fn from(sql: &str) -> Self {
        Self::new(sql, [])
    }
}

impl From<String> for Statement {
    fn from(sql: String) -> Self {
        Self::new(sql, [])
    }
}

impl Serialize for Statement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(rows) = self.expect_rows {
            let is_named = matches!(self.params, Params::Named(_));
            let mut map = serializer.serialize_map(Some(3))?;
            map.serialize_entry("query", &self.sql)?;
            map.serialize_entry(if is_named { "named_params" } else { "params" }, &self.params)?;
            map.serialize_entry("expect_rows", &rows)?;
            map.end()
        } else if self.params.is_empty() {
            self.sql.serialize(serializer)
        } else {
            (&self.sql, &self.params).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Statement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(StatementVisitor::<Value>(PhantomData))
    }
}

/// Reads a statement more quickly, but fails on a few values, such as objects. Then read a [`Statement`].
pub struct PlainStatement(Statement);

impl From<PlainStatement> for Statement {
    fn from(statement: PlainStatement) -> Self {
        statement.0
    }
}

impl<'de> Deserialize<'de> for PlainStatement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(StatementVisitor::<Plain>(PhantomData)).map(Self)
    }
}

impl<'de> Deserialize<'de> for Params {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ParamsOf::<Value>::deserialize(deserializer).map(|it| it.0)
    }
}

/// Parameters whose values are read as `V`.
struct ParamsOf<V>(Params, PhantomData<V>);

impl<'de, V: Deserialize<'de> + Into<Value>> Deserialize<'de> for ParamsOf<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer
            .deserialize_any(ParamsVisitor::<V>(PhantomData))
            .map(|it| Self(it, PhantomData))
    }
}

/// The form with named fields. A misspelt field would otherwise drop its parameters unseen.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Verbose {
    query: String,
    params: Option<Params>,
    named_params: Option<Params>,
    expect_rows: Option<u64>,
}

struct StatementVisitor<V>(PhantomData<V>);

impl<'de, V: Deserialize<'de> + Into<Value>> Visitor<'de> for StatementVisitor<V> {
    type Value = Statement;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#"a statement: "sql", ["sql", parameters] or {"query": "sql", ...}"#)
    }

    fn visit_str<E: de::Error>(self, sql: &str) -> Result<Statement, E> {
        Ok(sql.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Statement, A::Error> {
        let sql: String = seq.next_element()?.ok_or_else(|| de::Error::invalid_length(0, &self))?;
        let params = seq.next_element::<Option<ParamsOf<V>>>()?.flatten();
        let params = params.map(|it| it.0).unwrap_or_default();
        if seq.next_element::<IgnoredAny>()?.is_some() {
            return Err(de::Error::custom(r#"parameters go in one array: ["sql", [a, b]]"#));
        }
        Ok(Statement::with_params(sql, params))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Statement, A::Error> {
        let verbose = Verbose::deserialize(MapAccessDeserializer::new(map))?;
        let named = verbose.named_params.filter(|named| !named.is_empty());
        let params = match (verbose.params.unwrap_or_default(), named) {
            (values, None) => values,
            (values, Some(named)) if values.is_empty() => named,
            _ => return Err(de::Error::custom("give `params` or `named_params`, not both")),
        };
        Ok(Statement { sql: verbose.query, params, expect_rows: verbose.expect_rows })
    }
}

struct ParamsVisitor<V>(PhantomData<V>);

impl<'de, V: Deserialize<'de> + Into<Value>> Visitor<'de> for ParamsVisitor<V> {
    type Value = Params;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("parameters: an array of values, or an object of values by name")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Params, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = seq.next_element::<V>()? {
            values.push(value.into());
            check_count(values.len())?;
        }
        Ok(Params::Positional(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Params, A::Error> {
        let mut values = BTreeMap::new();
        while let Some((name, value)) = map.next_entry::<_, V>()? {
            values.insert(name, value.into());
            check_count(values.len())?;
        }
        Ok(Params::Named(values))
    }
}

/// Stops early, since a value in memory is many times the size of its JSON.
fn check_count<E: de::Error>(count: usize) -> Result<(), E> {
    if count > MAX_PARAMETERS {
        return Err(E::custom(format!("a statement takes at most {MAX_PARAMETERS} parameters")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(json: &str) -> Result<Statement, String> {
        let statement = serde_json::from_str(json).map_err(|error| error.to_string());
        let quick = serde_json::from_str::<PlainStatement>(json);
        assert_eq!(quick.map(|it| it.0).map_err(|error| error.to_string()), statement);
        statement
    }

    #[test]
    fn all_four_forms_are_read_and_written_back() {
        let positional = Statement::new("s", [1.into(), "x".into()]);
        let named = Statement::with_params("s", Params::Named([(":a".into(), 1.into())].into()));
        for (json, expected) in [
            (r#""s""#, &"s".into()),
            (r#"["s", [1, "x"]]"#, &positional),
            (r#"["s", {":a": 1}]"#, &named),
            (r#"{"query": "s", "params": [1, "x"], "named_params": null}"#, &positional),
            (r#"{"query": "s", "params": [], "named_params": {":a": 1}}"#, &named),
            (r#"{"query": "s", "expect_rows": 0}"#, &Statement::from("s").expecting(0)),
            (
                r#"{"query": "s", "params": {":a": 1}, "expect_rows": 2}"#,
                &named.clone().expecting(2),
            ),
        ] {
            assert_eq!(&read(json).unwrap(), expected);
            assert_eq!(&read(&serde_json::to_string(expected).unwrap()).unwrap(), expected);
        }
    }

    #[test]
    fn a_misshapen_statement_is_told_what_is_expected() {
        for (json, hint) in [
            ("7", "a statement"),
            (r#"["s", 1]"#, "an array of values"),
            (r#"["s", [1], [2]]"#, "one array"),
            (r#"{"query": "s", "parms": []}"#, "unknown field `parms`"),
            (r#"{"query": "s", "params": [1], "named_params": {"a": 1}}"#, "not both"),
            (r#"{"query": "s", "expect_rows": -1}"#, "expected u64"),
        ] {
            let error = read(json).unwrap_err();
            assert!(error.contains(hint), "{json}: {error}");
        }
    }
}
