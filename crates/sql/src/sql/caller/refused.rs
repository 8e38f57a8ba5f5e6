//! The tables that this process refuses to every client, because their rows may be wrong.
//!
//! Every client's statement is checked here as it is [fitted](crate::Schema) to the schema. SQLite
//! judges what it reaches, as for a token's grants.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use foldhash::HashSet;
use meshrow_core::rows::TableId;
use meshrow_model::{ApiError, Code};
use meshrow_schema::{Catalog, Table};
use parking_lot::Mutex;

use super::reach::{describer_without, first_word, met_in, words};
use crate::{Describer, Schema};

/// No table has this id, and it stands for all.
pub const EVERY_TABLE: TableId = 0;

/// All that a healthy node looks at.
static IS_ANY: AtomicBool = AtomicBool::new(false);
static CHANGES: AtomicU64 = AtomicU64::new(0);
static REFUSED: Mutex<Refused> = Mutex::new(Refused { tables: BTreeSet::new(), judge: None });

struct Refused {
    tables: BTreeSet<TableId>,
    /// For the schema that was last used.
    judge: Option<Arc<Judge>>,
}

impl Refused {
    fn has(&self, table: &Table) -> bool {
        self.tables.contains(&table.id) || self.tables.contains(&EVERY_TABLE)
    }

    fn judge_for(&mut self, schema: &Schema) -> crate::Result<Arc<Judge>> {
        if let Some(judge) = self.judge.as_ref().filter(|it| it.schema == schema.hash()) {
            return Ok(judge.clone());
        }
        let catalog = schema.catalog();
        let tables = catalog.tables.iter().filter(|it| self.has(it)).map(|it| &it.name);
        let names = tables.chain(catalog.views.iter().map(|it| &it.name));
        let doubtful = names.map(|name| first_word(name)).collect();
        let describer = describer_without(catalog, |it| self.has(it))?.into();
        Ok(self
            .judge
            .insert(Arc::new(Judge { schema: schema.hash(), doubtful, describer }))
            .clone())
    }
}

struct Judge {
    schema: u128,
    /// The first word of each name that may lead to a refused table.
    doubtful: HashSet<String>,
    describer: Mutex<Describer>,
}

/// These are refused from now on, and no others.
pub fn set(tables: BTreeSet<TableId>) {
    let mut refused = REFUSED.lock();
    if refused.tables != tables {
        IS_ANY.store(!tables.is_empty(), SeqCst);
        *refused = Refused { tables, judge: None };
        CHANGES.fetch_add(1, SeqCst);
    }
}

pub fn is_any() -> bool {
    IS_ANY.load(SeqCst)
}

/// A check still holds for as long as this is what it was before that.
pub fn changes() -> u64 {
    CHANGES.load(SeqCst)
}

/// Fails if any table whose name `is_wanted` is refused.
pub fn check_tables(catalog: &Catalog, is_wanted: impl Fn(&str) -> bool) -> Result<(), ApiError> {
    let refused = REFUSED.lock();
    let table = catalog.tables.iter().find(|it| refused.has(it) && is_wanted(&it.name));
    table.map_or(Ok(()), |table| Err(refusal(table)))
}

pub(super) fn check_statement(schema: &Schema, sql: &str) -> Result<(), ApiError> {
    if !is_any() {
        return Ok(());
    }
    let judge = REFUSED.lock().judge_for(schema)?;
    if !words(&sql.to_ascii_lowercase()).chain([""]).any(|word| judge.doubtful.contains(word)) {
        return Ok(());
    }
    let error = match judge.describer.lock().describe(sql) {
        Ok(_) => return Ok(()),
        Err(error) => ApiError::from(error),
    };
    Err(met_in(schema.catalog(), &error.error).map_or(error, refusal))
}

fn refusal(table: &Table) -> ApiError {
    let message = format!(
        "this node refuses the table {}, because its rows differ from its peers'. Use another \
         node, and see `meshrow status`",
        table.name
    );
    ApiError::new(Code::NotReady, message)
}
