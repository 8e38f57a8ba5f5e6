//! Has SQLite compute a row's generated columns and index expressions.
//!
//! A query would not do. It would lack the columns' affinities and collations, and some functions raise
//! only in a schema, such as `date('now')`. So the values are offered to an empty table with the same
//! columns. Its first `CHECK`s hand over the results, and the next turns the row away.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_schema::{lexer, quote};
use parking_lot::Mutex;
use rusqlite::functions::FunctionFlags;
use rusqlite::limits::Limit;
use rusqlite::{Connection, params_from_iter};
use thread_local::ThreadLocal;

use super::Unsupported;
use crate::ValueRef;
use crate::record::{self, OwnedValues};

/// Conditions mostly read a column with few values, so a group remembers this many results, for
/// inputs up to this long.
const MOST_KNOWN: usize = 256;
const SHORT_BYTES: usize = 24;

/// A column as SQL declares it, without its default and its `CHECK`s.
pub(super) struct Declared {
    pub slot: usize,
    pub name: String,
    /// Its type, collation and `NOT NULL`.
    pub traits: String,
    pub generation: Option<String>,
    pub is_stored: bool,
}

/// The computed slots that depend on the same inputs. A change runs only the groups that it needs.
pub(crate) struct Group {
    /// Slots that records hold. Any that is generated is in an earlier group.
    pub inputs: Vec<usize>,
    pub outputs: Vec<usize>,
    number: usize,
    insert: String,
}

/// Each thread that uses it gets a connection of its own.
pub(super) struct Computer {
    /// Makes a table for each group.
    schema: String,
    /// The longest value that SQLite allows.
    limit: i32,
    groups: usize,
    desks: ThreadLocal<RefCell<Desk>>,
}

struct Desk {
    conn: Connection,
    kept: Arc<Mutex<OwnedValues>>,
    inputs: Vec<u8>,
    /// For each group, its results by a record of the inputs.
    known: Vec<HashMap<Vec<u8>, OwnedValues>>,
}

/// The columns that an expression may read, also through those that are `computed`.
fn columns_behind(
    columns: &[Declared],
    sql: &str,
    is_computed: impl Fn(&Declared) -> bool,
) -> Result<BTreeSet<usize>, Unsupported> {
    let (mut found, mut pending) = (BTreeSet::new(), lexer::tokenize(sql));
    while let Some(word) = pending.pop().map(|token| token.unquoted().to_ascii_lowercase()) {
        match columns.iter().position(|column| column.name.eq_ignore_ascii_case(&word)) {
            Some(at) if found.insert(at) && is_computed(&columns[at]) => {
                pending.extend(columns[at].generation.iter().flat_map(|it| lexer::tokens(it)));
            }
            None if ["rowid", "_rowid_", "oid"].contains(&&*word) => {
                return Err("an index's condition may read the rowid".into());
            }
            _ => {}
        }
    }
    Ok(found)
}

/// A group, before its table is made.
#[derive(Default)]
struct Draft {
    inputs: Vec<usize>,
    generated: BTreeSet<usize>,
    outputs: Vec<usize>,
    checks: String,
}

impl Computer {
    /// `wanted` has the slot and the expression of each generated column, and then those of indexes.
    pub fn new(
        limit: i32,
        columns: &[Declared],
        is_strict: bool,
        wanted: &[(usize, String)],
    ) -> Result<(Self, Vec<Group>), Unsupported> {
        let mut drafts = Vec::<Draft>::new();
        for (slot, sql) in wanted {
            let is_column = columns.iter().any(|column| column.slot == *slot);
            let is_computed =
                |it: &Declared| it.generation.is_some() && (is_column || !it.is_stored);
            let read = columns_behind(columns, sql, is_computed)?.into_iter();
            let (generated, inputs): (Vec<_>, _) = read.partition(|at| is_computed(&columns[*at]));
            let at = drafts.iter().position(|draft| draft.inputs == inputs).unwrap_or_else(|| {
                drafts.push(Draft { inputs, ..Draft::default() });
                drafts.len() - 1
            });
            drafts[at].generated.extend(generated);
            drafts[at].outputs.push(*slot);
            drafts[at].checks += &format!("CHECK (_meshrow_keep({sql}))");
        }

        let (mut groups, mut schema) = (Vec::new(), String::new());
        for (number, Draft { inputs, generated, outputs, checks }) in drafts.into_iter().enumerate()
        {
            let mut list = format!("_meshrow_first ANY {checks} CHECK (0)");
            for at in inputs.iter().chain(&generated) {
                let Declared { name, traits, generation, .. } = &columns[*at];
                list += &format!(", {} {traits}", quote(name));
                list.extend(
                    generation
                        .iter()
                        .filter(|_| generated.contains(at))
                        .map(|it| format!(" AS ({it})")),
                );
            }
            let strict = if is_strict { "STRICT" } else { "" };
            schema += &format!("CREATE TABLE t{number} ({list}) {strict};");
            let insert =
                format!("INSERT OR IGNORE INTO t{number} VALUES (0{})", ",?".repeat(inputs.len()));
            let inputs = inputs.iter().map(|at| columns[*at].slot).collect();
            groups.push(Group { inputs, outputs, number, insert });
        }
        let computer = Self { schema, limit, groups: groups.len(), desks: ThreadLocal::new() };
        for group in &groups {
            computer.desk()?.borrow().conn.prepare_cached(&group.insert)?;
        }
        Ok((computer, groups))
    }

    fn desk(&self) -> rusqlite::Result<&RefCell<Desk>> {
        self.desks.get_or_try(|| {
            let (conn, kept) =
                (Connection::open_in_memory()?, Arc::<Mutex<OwnedValues>>::default());
            conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, self.limit)?;
            let (shared, flags) =
                (kept.clone(), FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS);
            conn.create_scalar_function("_meshrow_keep", 1, flags, move |call| {
                shared.lock().push(call.get_raw(0));
                Ok(true)
            })?;
            conn.set_prepared_statement_cache_capacity(self.groups);
            conn.execute_batch(&self.schema)?;
            conn.execute_batch("BEGIN")?;
            let known = vec![HashMap::default(); self.groups];
            Ok(RefCell::new(Desk { conn, kept, inputs: Vec::new(), known }))
        })
    }

    /// Gives `None` if an expression raises an error. `out` is empty if a `NOT NULL` fails.
    pub fn run(&self, group: &Group, row: &[ValueRef<'_>], out: &mut OwnedValues) -> Option<()> {
        let Desk { conn, kept, inputs: key, known } = &mut *self.desk().ok()?.borrow_mut();
        let (inputs, known) =
            (group.inputs.iter().map(|slot| row[*slot]), &mut known[group.number]);
        key.clear();
        record::encode(inputs.clone(), key);
        let is_short = key.len() <= SHORT_BYTES;
        if is_short && let Some(results) = known.get(key) {
            out.copy_from(results);
            return Some(());
        }
        kept.lock().clear();
        conn.prepare_cached(&group.insert).ok()?.execute(params_from_iter(inputs)).ok()?;
        std::mem::swap(out, &mut kept.lock());
        if is_short && known.len() < MOST_KNOWN && out.bytes() <= 4 * SHORT_BYTES {
            known.insert(key.clone(), out.clone());
        }
        Some(())
    }
}
