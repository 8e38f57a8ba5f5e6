//! Finds transactions in one node's history.

use std::cmp::Reverse;
use std::sync::Arc;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::rows::{Effect, EffectReader, Value};
use meshrow_model::{ApiError, Code, HistoryEntry, Params, Statement, TableChanges};
use meshrow_schema::{Affinity, Catalog, Table, quote};
use meshrow_store::{Caller, Schema, key_bytes_under};
use serde::{Deserialize, Serialize};

use crate::tally::Tally;
use crate::terms::BETWEEN_NAMES;
use crate::{Entry, Held, History, Role, Spans, unreadable};

/// Which transactions to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filter {
    pub table: Option<String>,
    /// The first values of a key of that table, as people write them.
    pub key: Vec<String>,
    pub client: Option<String>,
    /// They are later than this,
    pub after: Micros,
    /// and no later than this.
    pub until: Micros,
    /// They change at least this many rows, of that table if one is given.
    pub min_rows: u64,
    /// This includes the transactions by which 0.5.0 finished its undos.
    pub only_undos: bool,
    /// Only this many of the newest.
    pub limit: usize,
    /// Version 0.4.0 does not know these, so they are sent apart.
    #[serde(skip)]
    pub ages: Ages,
}

/// Bounds on the time of day at which a transaction was made. Its stamp may be later than that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ages {
    pub since: Option<Micros>,
    /// It takes the place of [`Filter::until`].
    pub until: Option<Micros>,
}

impl Default for Filter {
    fn default() -> Self {
        let (table, key, client, ages) = Default::default();
        let (until, limit) = (Micros::MAX, Self::MAX_LIMIT);
        Self { table, key, client, after: 0, until, min_rows: 0, only_undos: false, limit, ages }
    }
}

/// What one node has found.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Listed {
    /// The newest come first, and there is one more than the limit if that was reached. None names its node.
    pub transactions: Vec<HistoryEntry>,
    /// What it has looked through.
    pub covered: Spans,
    /// Those that have run on it.
    pub origins: Vec<OriginId>,
    /// The latest write of each of those that is not closed.
    pub last_writes: Vec<HlcTimestamp>,
}

/// The rows that a filter asks about.
struct Rows<'a> {
    table: &'a Table,
    /// For each given part of the key, what it may stand for.
    key: Vec<Vec<Vec<u8>>>,
}

impl Filter {
    pub const MAX_LIMIT: usize = 10_000;

    /// Refuses a filter that names what is not there, or what the caller may not read.
    pub fn check(&self, schema: &Schema, caller: &Caller) -> Result<(), ApiError> {
        self.rows(schema, caller).map(drop)
    }

    fn has_time(&self, stamp: Micros, made_at: Micros) -> bool {
        self.after < stamp
            && self.ages.since.is_none_or(|since| since <= made_at)
            && self.ages.until.map_or(stamp <= self.until, |until| made_at <= until)
    }

    fn rows<'a>(&self, schema: &'a Schema, caller: &Caller) -> Result<Option<Rows<'a>>, ApiError> {
        let Some(name) = &self.table else {
            let error = || ApiError::new(Code::BadRequest, "a key needs its table");
            return self.key.is_empty().then_some(None).ok_or_else(error);
        };
        caller.check_read(name)?;
        let absent = || ApiError::new(Code::NotFound, format!("there is no table {name}"));
        let table = schema.catalog().table(name).ok_or_else(absent)?;
        if self.key.len() > table.key.len() {
            let names = Vec::from_iter(table.key_columns().map(|it| &*it.name)).join(", ");
            let error =
                format!("the key of {name} is ({names}), and {} values are given", self.key.len());
            return Err(ApiError::new(Code::BadRequest, error));
        }
        let part = |(at, text): (usize, &String)| {
            meanings(schema, table, at, text).map(|it| part_bytes(table, at, &it)).collect()
        };
        Ok(Some(Rows { table, key: self.key.iter().enumerate().map(part).collect() }))
    }
}

fn part_bytes(table: &Table, at: usize, value: &Value) -> Vec<u8> {
    key_bytes_under(0, std::slice::from_ref(value), [&*table.key[at].collation].into_iter())
}

/// The stored values that `text` may stand for, in one part of a table's key.
fn meanings(schema: &Schema, table: &Table, at: usize, text: &str) -> impl Iterator<Item = Value> {
    let column = table.key_columns().nth(at).expect("the key has that many parts");
    let sql = format!("SELECT 1 FROM {} WHERE {} = ?", quote(&table.name), quote(&column.name));
    let mut lookup = Statement::new(&sql, [text.into()]);
    schema.normaliser().apply(&mut lookup);
    let stored = match &lookup.params {
        Params::Positional(values) => values[0].to_string(),
        _ => text.to_owned(),
    };
    let number = stored.parse().map(Value::Integer).or_else(|_| stored.parse().map(Value::Real));
    let number = number.ok().filter(|_| table.affinity(column) != Affinity::Text);
    let digits = text.strip_prefix("x'").and_then(|it| it.strip_suffix('\''));
    let blob = digits.and_then(|digits| {
        let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
        (0..digits.len()).step_by(2).map(byte).collect::<Option<_>>().map(Value::Blob)
    });
    [text.into(), stored.into()].into_iter().chain(number).chain(blob)
}

impl Rows<'_> {
    fn contain(&self, effect: &Effect) -> bool {
        let mut parts = self.key.iter().zip(&effect.key).enumerate();
        effect.table == self.table.id
            && parts
                .all(|(at, (wanted, value))| wanted.contains(&part_bytes(self.table, at, value)))
    }
}

impl Entry {
    fn is_by(&self, client: &str) -> bool {
        match self.source.role {
            Role::Bundle(_) => self.source.client.split(BETWEEN_NAMES).any(|it| it == client),
            _ => self.source.client == client,
        }
    }

    /// The transaction that it undoes. One by which 0.5.0 finished an undo names no origin.
    fn undoes(&self) -> Option<HlcTimestamp> {
        self.source.undoes.filter(|it| it.origin != OriginId(0))
    }

    /// What a caller may know of it. `watch` is shown each of its effects.
    pub fn describe(
        &self,
        catalog: &Catalog,
        caller: &Caller,
        mut watch: impl FnMut(&Effect),
    ) -> Result<HistoryEntry, ApiError> {
        let (mut effects, mut tally) = (EffectReader::new(&self.rows), Tally::default());
        while let Some(effect) = effects.read().map_err(unreadable)? {
            tally.add(effect.table, effect.op, 1);
            watch(effect);
        }
        Ok(HistoryEntry {
            token: self.stamp.to_string(),
            time: self.stamp.time,
            node: String::new(),
            client: self.source.client.clone(),
            tables: tally.named(catalog, caller),
            undoable: self.before.is_some() || matches!(self.source.role, Role::Undo(_)),
            undoes: self.undoes().map(|it| it.to_string()),
        })
    }
}

impl History {
    /// Lists the transactions that pass the filter and that `fleet_state` holds. This blocks.
    pub fn list(
        &self,
        (filter, caller): (&Filter, &Caller),
        (fleet_state, schema): (&FleetState, &Schema),
        now: Micros,
    ) -> Result<Listed, ApiError> {
        let rows = filter.rows(schema, caller)?;
        let (covered, origins, leads) = {
            let runs = self.runs.lock();
            (runs.silences().collect(), runs.origins(), runs.leads.clone())
        };
        let last_write = |&origin: &OriginId| {
            Some(HlcTimestamp { origin, time: fleet_state.origins().get(&origin)?.wrote.time })
        };
        let last_writes = origins.iter().filter_map(last_write).filter(|it| it.time > 0).collect();
        let mut listed = Listed { transactions: Vec::new(), covered, origins, last_writes };
        // Once there are enough, only a later one could take the place of one of them.
        let mut oldest = None;
        for entry in self.newest_first(filter.after, now) {
            if oldest.is_some_and(|time| entry.ends_by(time)) {
                break;
            }
            listed.covered.add(entry.span());
            let undoes = if filter.only_undos { entry.source.undoes } else { entry.undoes() };
            let is_candidate = filter.has_time(entry.stamp.time, leads.time_of(entry.stamp.time))
                && entry.rows.len() as u64 >= filter.min_rows
                && filter.client.as_ref().is_none_or(|it| entry.is_by(it))
                && (!filter.only_undos || undoes.is_some())
                && fleet_state.has_record_of(entry.stamp);
            if !is_candidate {
                continue;
            }
            let mut matches = 0;
            let count = |it: &Effect| {
                matches += u64::from(rows.as_ref().is_some_and(|rows| rows.contain(it)))
            };
            let found = entry.describe(schema.catalog(), caller, count)?;
            let found = HistoryEntry { undoes: undoes.map(|it| it.to_string()), ..found };
            if rows.is_none() {
                matches = found.tables.iter().map(TableChanges::rows).sum();
            }
            // An undo may change no row.
            let least = filter.min_rows.max((rows.is_some() || !entry.rows.is_empty()).into());
            listed.transactions.extend((matches >= least).then_some(found));
            if listed.transactions.len() > filter.limit && oldest.is_none() {
                oldest = listed.transactions.iter().map(|it| it.time).min();
            }
        }
        listed.transactions.sort_by_key(|it| Reverse(it.time));
        listed.transactions.truncate(filter.limit + 1);
        Ok(listed)
    }

    /// The entry with this stamp. This blocks.
    pub fn find(&self, stamp: HlcTimestamp, now: Micros) -> Option<Entry> {
        let all = self.newest_first(stamp.time.saturating_sub(1), now);
        all.filter(|entry| entry.stamp == stamp).max_by_key(|entry| entry.before.is_some())
    }

    /// The origins that have run on this directory.
    pub fn origins(&self) -> Vec<OriginId> {
        self.runs.lock().origins()
    }

    /// The same, each with the time up to which its transactions were made on this directory.
    pub fn ran_here(&self) -> Vec<(OriginId, Micros)> {
        self.runs.lock().ran_here()
    }

    /// What the node held before each of its transactions since `after`, even if that entry is due to
    /// go. The newest comes first. This blocks.
    pub fn held_since(&self, after: Micros) -> impl Iterator<Item = (HlcTimestamp, Arc<Held>)> {
        self.newest_first(after, 0).map(|it| (it.stamp, it.source.held))
    }

    /// All entries later than `after`, and some others.
    pub(crate) fn newest_first(&self, after: Micros, now: Micros) -> impl Iterator<Item = Entry> {
        let segments = self.segments().into_iter().rev();
        let all = segments.flat_map(move |number| self.read(number, now).into_iter().rev());
        all.take_while(move |entry| !entry.ends_by(after))
    }
}
