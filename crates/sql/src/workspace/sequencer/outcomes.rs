//! The outcomes of writes with idempotency keys. Each is a row of the bundle that has its write, so any later leader
//! finds it.
//!
//! The rows are numbered in order. A large one skips some numbers, so that dropping by number bounds their size too.

use std::time::UNIX_EPOCH;

use foldhash::HashMap;
use meshrow_core::ids::Micros;
use meshrow_core::rows::{Effect, Op, TableId, Value};
use meshrow_core::timeline::AGREEMENT;
use meshrow_model::{ApiError, Code};
use meshrow_schema::{Catalog, OUTCOMES};
use meshrow_values::clock;
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::encoded;
use crate::Result;
use crate::sql::forwarded::{Key, Outcome};

/// How many numbers are kept.
const KEPT: i64 = 1_000_000;
/// An outcome takes one more number for each so many bytes.
const BYTES_FOR_NUMBER: usize = 512;

#[derive(Default)]
pub(super) struct Outcomes {
    /// Those that the workspace may lack, by key, each with its bundle's slot.
    pending: HashMap<[u8; 16], (u64, Vec<u8>)>,
    /// The keys of those in the bundle that is being made.
    new: Vec<[u8; 16]>,
    numbers: Numbers,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Numbers {
    table: TableId,
    last: i64,
    /// All up to this one have been dropped.
    dropped: i64,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    statements: [u8; 8],
    /// The leader's time of day when it ran. Its key may carry no time, or any.
    ran: Micros,
    outcome: Outcome,
}

fn conflict(message: &str) -> ApiError {
    ApiError::new(Code::Conflict, format!("this Idempotency-Key {message}"))
}

impl Outcomes {
    /// Gives nothing if the key is new, and an error inside if its write must not run.
    pub fn find(
        &self,
        conn: &Connection,
        catalog: &Catalog,
        key: &Key,
    ) -> Result<Option<Result<Outcome, ApiError>>> {
        if catalog.table(OUTCOMES).is_none_or(|it| it.columns.len() != 3) {
            // A node of 0.5.0 takes a linearizable table's stored form, and does not add this one.
            let is_needed = catalog.tables.iter().any(|it| it.is_linearizable());
            let why =
                format!("cannot be remembered without {OUTCOMES}, which any schema change adds");
            return Ok(is_needed.then(|| Err(conflict(&why))));
        }
        let select = "SELECT CAST(outcome AS BLOB) FROM meshrow_outcomes WHERE key = ?";
        let saved = match self.pending.get(&key.name) {
            Some((_, saved)) => Some(Some(saved.clone())),
            None => {
                conn.prepare_cached(select)?.query_row([key.name], |row| row.get(0)).optional()?
            }
        };
        Ok(match saved.map(|it| postcard::from_bytes::<Saved>(&it.unwrap_or_default())) {
            Some(Ok(it)) if it.statements == key.statements => Some(Ok(it.outcome)),
            Some(_) => Some(Err(conflict("was used for other statements"))),
            None => may_be_forgotten(conn, key)?.then(|| {
                Err(conflict("is older than all that are remembered, so its write was not run now"))
            }),
        })
    }

    /// Gives its size.
    pub fn save(&mut self, key: &Key, outcome: &Outcome, slot: u64) -> Result<usize> {
        let ran =
            clock::time().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros;
        let saved = encoded(&Saved { statements: key.statements, ran, outcome: outcome.clone() })?;
        let size = saved.len();
        self.new.push(key.name);
        self.pending.insert(key.name, (slot, saved));
        Ok(size)
    }

    /// The effects that save the new outcomes, and drop the oldest.
    pub fn finish_bundle(&mut self, conn: &Connection, catalog: &Catalog) -> Result<Vec<Effect>> {
        let (new, mut effects) = (std::mem::take(&mut self.new), Vec::new());
        let table = catalog.table(OUTCOMES).filter(|it| it.columns.len() == 3 && !new.is_empty());
        let Some(table) = table else { return Ok(effects) };
        if self.numbers.table != table.id {
            self.numbers = Numbers { table: table.id, ..Numbers::default() };
        }
        let Numbers { last, dropped, .. } = &mut self.numbers;
        let highest = "SELECT ifnull(max(n), 0) FROM meshrow_outcomes WHERE n < 1e18";
        *last = conn
            .prepare_cached(highest)?
            .query_row([], |row| row.get::<_, f64>(0))
            .map(|n| (n as i64).max(*last))?;
        let most = 2 * new.len() as i64;
        for name in new {
            let saved = self.pending[&name].1.clone();
            *last += 1 + (saved.len() / BYTES_FOR_NUMBER) as i64;
            let ids = table.columns[1..].iter().map(|it| it.id);
            let cells = ids.zip([name.to_vec(), saved].map(Value::Blob)).collect();
            effects.push(Effect::new(table.id, Op::Insert, vec![(*last).into()], cells));
        }
        let oldest = "SELECT n FROM meshrow_outcomes WHERE n > ? AND n <= ? AND typeof(n) = 'integer' \
                      ORDER BY n LIMIT ?";
        for n in conn
            .prepare_cached(oldest)?
            .query_map([*dropped, *last - KEPT, most], |row| row.get(0))?
        {
            *dropped = n?;
            effects.push(Effect::new(table.id, Op::Delete, vec![(*dropped).into()], Vec::new()));
        }
        Ok(effects)
    }

    /// The workspace holds the bundles up to this one.
    pub fn forget_applied(&mut self, slot: u64) {
        self.pending.retain(|_, it| it.0 > slot);
    }

    pub fn mark(&self) -> Numbers {
        self.numbers
    }

    /// The bundle of this slot was given up.
    pub fn go_back_to(&mut self, mark: Numbers, slot: u64) {
        self.pending.retain(|_, it| it.0 < slot);
        self.numbers = mark;
    }
}

/// Whether the key was made before the oldest that is kept ran, and some have been dropped.
fn may_be_forgotten(conn: &Connection, key: &Key) -> Result<bool> {
    let Some(made) = key.made else { return Ok(false) };
    let oldest = "SELECT CAST(outcome AS BLOB) FROM meshrow_outcomes \
                  WHERE (SELECT max(n) FROM meshrow_outcomes) > ? ORDER BY n LIMIT 1";
    let saved =
        conn.prepare_cached(oldest)?.query_row([KEPT], |row| row.get::<_, Option<Vec<u8>>>(0));
    let saved = saved.optional()?.flatten().unwrap_or_default();
    Ok(postcard::from_bytes::<Saved>(&saved).is_ok_and(|oldest| made <= oldest.ran + AGREEMENT))
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::SECOND;

    use super::*;
    use crate::sql::forwarded::Json;

    #[test]
    fn a_key_is_refused_while_there_is_no_table_to_remember_it_in() {
        let table = "CREATE TABLE t (k INT PRIMARY KEY) WITH (consistency = 'linearizable')";
        let mut catalog = Catalog::from_ddl(&[table]).unwrap();
        catalog.tables.retain(|it| it.name != OUTCOMES);
        let conn = Connection::open_in_memory().unwrap();
        let key = Key { name: [0; 16], statements: [0; 8], made: None };
        let found = Outcomes::default().find(&conn, &catalog, &key).unwrap();
        assert_eq!(found.unwrap().unwrap_err().code, Code::Conflict);
    }

    #[test]
    fn a_key_that_may_have_been_dropped_is_refused_whatever_the_oldest_kept_key_carries() {
        let now = clock::time().duration_since(UNIX_EPOCH).unwrap().as_micros() as Micros;
        let key = |name, made| Key { name: [name; 16], statements: [0; 8], made };
        let day = 86_400 * SECOND;
        for oldest in [None, Some(now - day), Some(now + day)] {
            let (conn, mut outcomes) = (Connection::open_in_memory().unwrap(), Outcomes::default());
            let outcome = Outcome { txn: None, results: Ok(Json(Vec::new())) };
            outcomes.save(&key(0, oldest), &outcome, 1).unwrap();
            conn.execute_batch("CREATE TABLE meshrow_outcomes (n PRIMARY KEY, outcome)").unwrap();
            let row = (KEPT + 1, &outcomes.pending[&[0; 16]].1);
            conn.execute("INSERT INTO meshrow_outcomes VALUES (?, ?)", row).unwrap();
            let is_refused = |made| may_be_forgotten(&conn, &key(1, Some(made))).unwrap();
            assert_eq!([now - SECOND, now + day / 2].map(is_refused), [true, false], "{oldest:?}");
        }
    }
}
