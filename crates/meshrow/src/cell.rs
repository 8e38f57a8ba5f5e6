//! A value in a CSV or JSON file, and how those spell text that is not UTF-8.

use meshrow_client::Value;
use rusqlite::types::ValueRef;
use serde::{Deserialize, Serialize};

#[derive(PartialEq, Serialize)]
#[serde(untagged)]
pub enum Cell {
    Plain(Value),
    NotUtf8(NotUtf8),
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NotUtf8 {
    #[serde(rename = "text_not_utf8")]
    pub bytes: Vec<u8>,
}

impl Cell {
    pub fn as_sqlite(&self) -> ValueRef<'_> {
        match self {
            Self::Plain(value) => meshrow_values::as_sqlite(value.as_ref()),
            Self::NotUtf8(text) => ValueRef::Text(&text.bytes),
        }
    }
}

impl NotUtf8 {
    /// Other text that is spelt so gets quotes.
    pub fn to_csv(&self) -> String {
        format!("\\x{}::text", const_hex::display(&self.bytes))
    }

    pub fn of_csv(field: &str) -> Option<Self> {
        let digits = field.strip_prefix("\\x")?.strip_suffix("::text")?;
        let mut bytes = vec![0; digits.len() / 2];
        const_hex::decode_to_slice(digits, &mut bytes).ok()?;
        Self { bytes }.checked()
    }

    pub fn of_json(raw: &str) -> Option<Self> {
        raw.starts_with('{').then(|| serde_json::from_str(raw).ok())?.and_then(Self::checked)
    }

    fn checked(self) -> Option<Self> {
        str::from_utf8(&self.bytes).is_err().then_some(self)
    }
}
