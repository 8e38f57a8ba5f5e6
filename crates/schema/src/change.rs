//! A validated schema change, and running it on a database.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Error, computed, guards, inspect};

const FORMAT: u8 = 1;

/// DDL that [`plan`](crate::plan) found safe for one version of the schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The [`Catalog::version`] that it was planned for.
    pub base: u64,
    pub(crate) steps: Vec<Step>,
    /// Tells apart equal changes that two clients ask for at once, of which only one takes effect.
    pub nonce: u64,
    /// What the user should know about how the DDL will behave. Not part of the encoding.
    #[serde(skip)]
    pub notes: Vec<String>,
}

/// One statement, and the table whose catalog entry it affects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub sql: String,
    /// The table's name before the statement, unless the statement creates it.
    pub before: Option<String>,
    /// The table's name after the statement, unless the statement drops it.
    pub after: Option<String>,
}

impl Change {
    /// Whether it does nothing, as with `IF NOT EXISTS` on what exists. It then needs no decree.
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// The statements as every node runs them.
    pub fn statements(&self) -> impl Iterator<Item = &str> {
        self.steps.iter().map(|step| step.sql.as_str())
    }

    /// The existing tables that it alters or drops, by their names at that point.
    pub fn altered_tables(&self) -> impl Iterator<Item = &str> {
        self.steps.iter().filter_map(|step| step.before.as_deref())
    }

    /// The bytes that a decree carries.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![FORMAT]).expect("strings and integers always encode")
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        match bytes {
            [FORMAT, rest @ ..] => {
                postcard::from_bytes(rest).map_err(|error| Error::Format(error.to_string()))
            }
            [format, ..] => Err(Error::Format(format!(
                "the change has format {format}, and this Meshrow reads format {FORMAT}"
            ))),
            [] => Err(Error::Format("the change is empty".into())),
        }
    }
}

/// Runs `change` inside the caller's transaction, and stores and returns the new catalog.
///
/// It succeeds whatever rows the tables hold: see [`computed`]. It takes the guards for older
/// readers out of the file, and [`tidy`](crate::tidy) puts them back.
///
/// The connection must have no authorizer in force, and no triggers on users' tables, since
/// SQLite refuses to drop a column that a trigger names. After [`Error::Stale`] nothing has
/// changed; after any other error the caller must roll back.
pub fn apply(conn: &Connection, change: &Change) -> Result<Catalog, Error> {
    let mut catalog = Catalog::load(conn)?;
    if catalog.version != change.base {
        return Err(Error::Stale { planned: change.base, current: catalog.version });
    }
    if change.is_empty() {
        return Ok(catalog);
    }
    guards::lower(conn, &catalog)?;
    for step in &change.steps {
        computed::run_step(conn, step)?;
        inspect::follow_step(conn, &mut catalog, step)?;
    }
    inspect::refresh_statements(conn, &mut catalog)?;
    catalog.version += 1;
    catalog.store(conn)?;
    Ok(catalog)
}
