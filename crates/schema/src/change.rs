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

impl Step {
    /// Whether it is an existing table's new `CREATE TABLE` statement, which changes no row.
    pub fn redefines(&self) -> bool {
        self.before.is_some() && self.sql.starts_with("CREATE TABLE")
    }
}

impl Change {
    /// Whether it changes a column or drops a check, which nodes can do from the fleet's format 4 on.
    pub fn redefines_tables(&self) -> bool {
        self.steps.iter().any(Step::redefines)
    }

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

    /// How many more bytes its decree has room for. A vote carries that in one frame of 8 MiB.
    pub fn room(&self) -> Result<usize, Error> {
        const MOST_BYTES: usize = 15 << 19;
        let size = |Step { sql, before, after }: &Step| {
            sql.len() + before.iter().chain(after).map(String::len).sum::<usize>()
        };
        MOST_BYTES.checked_sub(self.steps.iter().map(size).sum()).ok_or_else(|| {
            Error::TooLarge(
                "a schema change is limited to 7.5 MiB as it is sent to peers, and each change of a \
                 column repeats its table's whole definition. Send it in parts"
                    .into(),
            )
        })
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
    apply_lazily(conn, change, None)
}

/// Like [`apply`]. Given the names of the indexes that are suspended only until someone builds them, it
/// makes each new index of a large table another such, and keeps the list up to date.
///
/// A table that loses an index has all of its others built, since queries may need one in its place.
pub fn apply_lazily(
    conn: &Connection,
    change: &Change,
    mut unbuilt: Option<&mut Vec<String>>,
) -> Result<Catalog, Error> {
    let mut catalog = Catalog::load(conn)?;
    if catalog.version != change.base {
        return Err(Error::Stale { planned: change.base, current: catalog.version });
    }
    if change.is_empty() {
        return Ok(catalog);
    }
    guards::lower(conn, &catalog)?;
    let mut unindexed = Vec::new();
    for step in &change.steps {
        unindexed.extend(step.unindexed_table(conn)?.and_then(|it| Some(catalog.table(&it)?.id)));
        computed::run_step(conn, step, unbuilt.as_deref_mut())?;
        inspect::follow_step(conn, &mut catalog, step)?;
    }
    if let Some(unbuilt) = unbuilt {
        let names = std::mem::take(unbuilt);
        for index in
            computed::indexes(conn, true)?.into_iter().filter(|it| names.contains(&it.name))
        {
            match catalog.table(&index.table).is_some_and(|it| unindexed.contains(&it.id)) {
                true => computed::rebuild(conn, &index.name)?,
                false => unbuilt.push(index.name),
            }
        }
    }
    inspect::refresh_statements(conn, &mut catalog)?;
    catalog.version += 1;
    catalog.store(conn)?;
    Ok(catalog)
}
