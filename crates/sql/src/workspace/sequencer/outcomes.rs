//! The outcomes of writes with idempotency keys. Each is a row of the bundle that has its write, so any later leader
//! finds it.
//!
//! The rows are numbered in order. A large one skips some numbers, so that dropping by number bounds their size too.
//! Dropping a row raises the table's [`Marks`] in the same bundle, so a key that is not found is known to be new.

#[cfg(test)]
mod tests;

use foldhash::HashMap;
use meshrow_core::fleet_state::BARE_KEY_LIFE;
use meshrow_core::ids::Micros;
use meshrow_core::rows::{Effect, Op, TableId, Value};
use meshrow_core::timeline::AGREEMENT;
use meshrow_model::{ApiError, Code, KEY_NOT_RUN};
use meshrow_schema::{Catalog, OUTCOMES, Table};
use rusqlite::{Connection, OptionalExtension, Params, Row};

use super::saved::{Marks, Saved, VALUES_LIFE, is_verdict};
use crate::Result;
use crate::sql::forwarded::{Key, Outcome, Secret};

/// How many numbers are kept.
const KEPT: i64 = 1_000_000;
/// An outcome takes one more number for each so many bytes.
const BYTES_FOR_NUMBER: usize = 512;
/// What an outcome's row, and the deletes that it allows, take in a bundle besides the outcome.
const ROW_BYTES: usize = 128;
/// One bundle looks at rows with this many numbers for values to erase.
const ERASED_AT_ONCE: i64 = 1024;

#[derive(Default)]
pub(super) struct Outcomes {
    /// Those that the workspace may lack, by key, each with its bundle's slot.
    pending: HashMap<[u8; 16], (u64, Saved)>,
    /// The keys of those in the bundle that is being made.
    new: Vec<[u8; 16]>,
    numbers: Numbers,
    /// The time of day, for that bundle.
    now: Micros,
    /// Whether every member reads the form that hides values.
    hides: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Numbers {
    table: TableId,
    last: i64,
    /// All up to this one have been dropped.
    dropped: i64,
    marks: Marks,
    /// When the next values may be due to be erased.
    erases_at: Micros,
}

/// What the outcomes that a node has applied say of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claimed {
    Committed,
    Refused,
    /// Its outcome may have been dropped.
    Perhaps,
    Never,
}

/// `made` is the time that the key carries.
pub fn claimed(
    conn: &Connection,
    catalog: &Catalog,
    key: &str,
    made: Option<Micros>,
) -> Result<Claimed> {
    if table_of(catalog).is_none() {
        return Ok(Claimed::Never);
    }
    Ok(match (row_of(conn, Key::name_of(key))?, made) {
        (Some(saved), _) if saved.has_committed() => Claimed::Committed,
        (Some(saved), _) if saved.uses_up_its_key() => Claimed::Refused,
        (_, Some(made)) if made < marks_of(conn)?.timed => Claimed::Perhaps,
        _ => Claimed::Never,
    })
}

impl Outcomes {
    pub fn begin_bundle(
        &mut self,
        conn: &Connection,
        catalog: &Catalog,
        (now, hides): (Micros, bool),
    ) -> Result<()> {
        (self.now, self.hides) = (now, hides);
        match table_of(catalog) {
            Some(table) if table.id != self.numbers.table => {
                let (last, marks) = (highest(conn)?, marks_of(conn)?);
                self.numbers = Numbers { table: table.id, last, marks, ..Numbers::default() };
            }
            Some(_) => {}
            None => self.numbers = Numbers::default(),
        }
        Ok(())
    }

    /// What a request with this key gets, unless it is new and so may run.
    pub fn find(
        &self,
        conn: &Connection,
        catalog: &Catalog,
        (key, secret): (&Key, Option<&Secret>),
    ) -> Result<Option<Outcome>> {
        let conflict = |why: &str| {
            Outcome::refused(ApiError::new(Code::Conflict, format!("this Idempotency-Key {why}")))
        };
        if table_of(catalog).is_none() {
            // A node of 0.5.0 takes a linearizable table's stored form, and does not add this one.
            let is_needed = catalog.tables.iter().any(|it| it.is_linearizable());
            let why =
                format!("cannot be remembered without {OUTCOMES}, which any schema change adds");
            return Ok(is_needed.then(|| conflict(&why)));
        }
        let pending = self.pending.get(&key.name).map(|it| &it.1);
        let mut applied = if pending.is_none() { row_of(conn, key.name)? } else { None };
        // The workspace may lack the bundle that has erased it.
        if let Some(old) = applied.as_mut().filter(|it| self.hides && !it.is_fresh(self.now)) {
            old.erase();
        }
        let Marks { timed, bare, .. } = self.numbers.marks;
        Ok(match (pending.or(applied.as_ref()).filter(|it| it.uses_up_its_key()), key.made) {
            (Some(saved), _) if saved.is_for(key) => Some(saved.outcome(secret)),
            (Some(_), _) => Some(conflict("was used for other statements")),
            (None, Some(made)) if made < timed => Some(conflict(&format!(
                "is older than all that are remembered, so its write {KEY_NOT_RUN}"
            ))),
            (None, None) if bare > 0 && self.now < bare + BARE_KEY_LIFE => {
                Some(conflict(&format!(
                    "carries no time, and such keys of the last 24 hours have been forgotten, so its \
                 write {KEY_NOT_RUN}. If the write is not there, send it with a UUIDv7 as its key"
                )))
            }
            (None, _) => None,
        })
    }

    /// Gives what that adds to the bundle.
    pub fn save(
        &mut self,
        (key, secret): (&Key, Option<&Secret>),
        outcome: &Outcome,
        slot: u64,
    ) -> Result<usize> {
        if !is_verdict(outcome) {
            return Ok(0);
        }
        // A request from before the fleet's last upgrade brings none.
        let secret = self.hides.then(|| secret.copied().unwrap_or_else(unknown_secret));
        let saved = Saved::new(key, outcome, self.now, secret.as_ref())?;
        let size = ROW_BYTES + saved.encode()?.len();
        self.new.push(key.name);
        self.pending.insert(key.name, (slot, saved));
        Ok(size)
    }

    /// The effects that save the new outcomes, drop the oldest, and erase old values. With `is_last`, no linearizable
    /// table is left, so all values go now.
    pub fn finish_bundle(
        &mut self,
        conn: &Connection,
        catalog: &Catalog,
        is_last: bool,
    ) -> Result<Vec<Effect>> {
        let (new, mut effects) = (std::mem::take(&mut self.new), Vec::new());
        let is_due = is_last || self.is_due(self.now);
        if is_due {
            self.numbers.erases_at = self.now + VALUES_LIFE;
        }
        let Some(table) = table_of(catalog) else { return Ok(effects) };
        if !new.is_empty() {
            self.drop_oldest(conn, 2 * new.len() as i64, &mut effects)?;
        }
        if is_due && self.hides {
            self.erase(conn, table, is_last, &mut effects)?;
        }
        let Numbers { last, marks, .. } = &mut self.numbers;
        for name in new {
            let saved = &mut self.pending.get_mut(&name).expect("it has been saved").1;
            saved.rest.marks = Some(*marks);
            let saved = saved.encode()?;
            *last += 1 + (saved.len() / BYTES_FOR_NUMBER) as i64;
            let ids = table.columns[1..].iter().map(|it| it.id);
            let cells = ids.zip([name.to_vec(), saved].map(Value::Blob)).collect();
            effects.push(Effect::new(table.id, Op::Insert, vec![(*last).into()], cells));
        }
        Ok(effects)
    }

    fn drop_oldest(&mut self, conn: &Connection, most: i64, out: &mut Vec<Effect>) -> Result<()> {
        let Numbers { table, last, dropped, marks, .. } = &mut self.numbers;
        each_row(conn, [*dropped, *last - KEPT, most], |n, saved| {
            match saved.map(|it| (it.rest.made, it.ran())) {
                Some((Some(made), _)) => marks.timed = marks.timed.max(made + 1),
                Some((None, ran)) => marks.bare = marks.bare.max(ran),
                None => {}
            }
            *dropped = n;
            out.push(Effect::new(*table, Op::Delete, vec![n.into()], Vec::new()));
            Ok(true)
        })
    }

    fn erase(
        &mut self,
        conn: &Connection,
        table: &Table,
        is_last: bool,
        out: &mut Vec<Effect>,
    ) -> Result<()> {
        let (now, Numbers { last, dropped, marks, erases_at, .. }) = (self.now, &mut self.numbers);
        let first = marks.erased.max(*dropped);
        let (mut looked_at, mut fresh) = (None, None);
        each_row(conn, [first, *last, ERASED_AT_ONCE], |n, saved| {
            fresh = saved.as_ref().filter(|it| it.is_fresh(now) && !is_last).map(Saved::ran);
            if fresh.is_some() {
                return Ok(false);
            }
            if let Some(mut saved) = saved
                && saved.erase()
            {
                let cells = vec![(table.columns[2].id, Value::Blob(saved.encode()?))];
                out.push(Effect::new(table.id, Op::Update, vec![n.into()], cells));
            }
            marks.erased = n;
            Ok(n < *looked_at.get_or_insert(n) + ERASED_AT_ONCE)
        })?;
        match fresh {
            Some(ran) => *erases_at = ran.min(now) + VALUES_LIFE,
            None if marks.erased < *last => *erases_at = now,
            None => {}
        }
        Ok(())
    }

    /// Whether even a bundle without requests should look for values to erase.
    pub fn is_due(&self, now: Micros) -> bool {
        !(now + 1..=now + VALUES_LIFE).contains(&self.numbers.erases_at)
    }

    /// Whether a later bundle may have values to erase.
    pub fn may_have_values(&self) -> bool {
        self.hides && self.numbers.marks.erased < self.numbers.last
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

fn unknown_secret() -> Secret {
    let mut secret = Secret::default();
    aws_lc_rs::rand::fill(&mut secret).expect("the system has randomness");
    secret
}

/// A table of that name that a user made before there were linearizable ones has no outcomes.
fn table_of(catalog: &Catalog) -> Option<&Table> {
    catalog.table(OUTCOMES).filter(|it| it.is_linearizable() && it.columns.len() == 3)
}

fn saved_in(row: &Row) -> rusqlite::Result<Option<Saved>> {
    Ok(row.get_ref(0)?.as_blob().ok().and_then(Saved::decode))
}

fn one_row(conn: &Connection, select: &str, params: impl Params) -> Result<Option<Saved>> {
    Ok(conn.prepare_cached(select)?.query_row(params, saved_in).optional()?.flatten())
}

/// The latest, since a key that 0.6.0 saved without a verdict gets a second row.
fn row_of(conn: &Connection, name: [u8; 16]) -> Result<Option<Saved>> {
    one_row(conn, "SELECT outcome FROM meshrow_outcomes WHERE key = ? ORDER BY n DESC", [name])
}

/// Visits at most so many of the rows after one number and up to another, while `visit` says to go on.
fn each_row(
    conn: &Connection,
    after_last_and_most: [i64; 3],
    mut visit: impl FnMut(i64, Option<Saved>) -> Result<bool>,
) -> Result<()> {
    let mut select = conn.prepare_cached(
        "SELECT outcome, n FROM meshrow_outcomes WHERE n > ? AND n <= ? AND typeof(n) = 'integer' \
         ORDER BY n LIMIT ?",
    )?;
    let mut rows = select.query(after_last_and_most)?;
    while let Some(row) = rows.next()?
        && visit(row.get(1)?, saved_in(row)?)?
    {}
    Ok(())
}

fn highest(conn: &Connection) -> Result<i64> {
    let select = "SELECT ifnull(max(n), 0) FROM meshrow_outcomes WHERE n < 1e18";
    Ok(conn.prepare_cached(select)?.query_row([], |row| row.get::<_, f64>(0))? as i64)
}

fn marks_of(conn: &Connection) -> Result<Marks> {
    let newest = one_row(conn, "SELECT outcome FROM meshrow_outcomes ORDER BY n DESC", [])?;
    if let Some(marks) = newest.and_then(|it| it.rest.marks) {
        return Ok(marks);
    }
    // 0.6.0 wrote none. What it has dropped ran before the oldest row that is left.
    let oldest = one_row(conn, "SELECT outcome FROM meshrow_outcomes ORDER BY n", [])?;
    let has_dropped = highest(conn)? > KEPT;
    let timed = oldest.filter(|_| has_dropped).map(|it| it.ran() + AGREEMENT + 1);
    Ok(Marks { timed: timed.unwrap_or(0), ..Marks::default() })
}
