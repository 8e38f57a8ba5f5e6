//! What a driver needs of a workload, whatever its tables are.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::drawn::Drawn;
use crate::{Batch, Dataset, Host, Statement, Value, Write, WriteConfig, Writes};

/// Tables with their initial rows, writes and reads. No write changes a table's number of rows.
pub trait Workload: Send + Sync {
    fn tables(&self) -> Vec<TableInfo>;

    /// A large table whose rows are edited and never deleted, so that large work on it can be checked.
    fn main_table(&self) -> TableInfo;

    /// The 5% of nodes that make half of the writes.
    fn busy_nodes(&self) -> &[usize];

    fn load_statements(&self, batch: Batch) -> Vec<Statement>;

    /// The cells that the load gives a row.
    fn loaded_row(&self, table: usize, row: u32) -> Vec<Value>;

    fn writes(&self, config: WriteConfig) -> Writes<'_>;

    /// Their `rows_affected` add up to [`Write::rows`].
    fn statements(&self, write: &Write) -> Vec<Statement>;

    /// The cells that those statements assign.
    fn assigned(&self, write: &Write) -> Vec<Assigned>;

    /// A query for the rows of a table that now have these numbers. Each result row is a position
    /// in `rows`, and then the table's columns.
    fn lookup(&self, table: usize, rows: &[u32]) -> Statement;

    /// Poisson arrivals in order of due time.
    fn reads(&self, seed: u64, per_sec: f64) -> Box<dyn Iterator<Item = (Duration, Query)> + '_>;

    /// Endless reads of one row by its key.
    fn point_reads(&self, seed: u64) -> Box<dyn Iterator<Item = Query> + Send + '_>;

    fn rows(&self) -> u64 {
        self.tables().iter().map(|table| u64::from(table.rows)).sum()
    }
}

#[derive(Clone, Debug)]
pub struct TableInfo {
    pub name: String,
    /// What follows the name in `CREATE TABLE`.
    pub definition: String,
    /// The columns that can be written, the key's first.
    pub columns: Vec<String>,
    pub key_len: usize,
    /// Those of them that hold blobs.
    pub blobs: Vec<String>,
    /// Those that writes set to their own time. Every write sets at least one.
    pub times: Vec<String>,
    pub generated: Vec<String>,
    pub indexes: Vec<Index>,
    pub rows: u32,
}

impl TableInfo {
    pub fn key(&self) -> &[String] {
        &self.columns[..self.key_len]
    }

    /// The statements that create the table and its indexes.
    pub fn create(&self) -> Vec<String> {
        let table = format!("CREATE TABLE {} {}", self.name, self.definition);
        [table].into_iter().chain(self.indexes.iter().map(|it| it.create(&self.name))).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Index {
    /// Its name, less its table's.
    pub suffix: String,
    /// Columns and expressions.
    pub terms: Vec<String>,
    /// The `WHERE` of a partial index.
    pub filter: Option<String>,
}

impl Index {
    pub fn new(suffix: &str, terms: &[&str], filter: Option<&str>) -> Self {
        let terms = terms.iter().map(|&term| term.to_owned()).collect();
        Self { suffix: suffix.to_owned(), terms, filter: filter.map(str::to_owned) }
    }

    pub fn name(&self, table: &str) -> String {
        format!("{table}_{}", self.suffix)
    }

    pub fn create(&self, table: &str) -> String {
        let filter = self.filter.as_ref().map_or(String::new(), |it| format!(" WHERE {it}"));
        format!("CREATE INDEX {} ON {table} ({}){filter}", self.name(table), self.terms.join(", "))
    }
}

/// What one write puts into one row.
#[derive(Clone, Debug)]
pub struct Assigned {
    /// A position in [`Workload::tables`].
    pub table: usize,
    pub row: u32,
    /// By position in [`TableInfo::columns`].
    pub cells: Vec<(usize, Value)>,
    /// The row takes the place of one with the same number and another key.
    pub replaces: bool,
    /// It is an edit that is rightly lost if another node has replaced the row meanwhile.
    pub may_vanish: bool,
}

/// A read, with the means to judge its answer.
pub struct Query {
    pub statement: Statement,
    judge: Box<Judge>,
}

type Judge = dyn Fn(&[Vec<Value>]) -> Result<(), String> + Send + Sync;

impl Query {
    pub(crate) fn new(
        statement: Statement,
        judge: impl Fn(&[Vec<Value>]) -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        Self { statement, judge: Box::new(judge) }
    }

    /// Says what is wrong with an answer that no whole writes can have made.
    pub fn check(&self, rows: &[Vec<Value>]) -> Result<(), String> {
        (self.judge)(rows)
    }
}

/// Which tables a workload has. It parses from `larkspan`, `SEED`, `wide` and `wide:SEED`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shape {
    #[default]
    Larkspan,
    /// Tables of all kinds, drawn from a seed.
    Mixed(u32),
    /// The same, but every row has about 1 KB and four to six indexes, and most writes change all of it.
    Wide(u32),
}

impl Shape {
    const MAX_SEED: u32 = 999_999_999;

    /// About `rows` rows of this shape, with values from `seed`.
    pub fn workload(self, seed: u64, rows: u64, hosts: Vec<Host>) -> Arc<dyn Workload> {
        match self {
            Self::Larkspan => Arc::new(Dataset::new(seed, rows, hosts)),
            Self::Mixed(shape) => Arc::new(Drawn::new(shape, false, seed, rows, hosts.len())),
            Self::Wide(shape) => Arc::new(Drawn::new(shape, true, seed, rows, hosts.len())),
        }
    }

    /// A number below 2^31 that stands for it. Larkspan's is 0.
    pub fn code(self) -> u32 {
        match self {
            Self::Larkspan => 0,
            Self::Mixed(seed) => seed * 2 + 1,
            Self::Wide(seed) => seed * 2 + 2,
        }
    }

    pub fn from_code(code: u32) -> Self {
        match code {
            0 => Self::Larkspan,
            _ if code % 2 == 1 => Self::Mixed(code / 2),
            _ => Self::Wide(code / 2 - 1),
        }
    }
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let seed = |text: &str| text.parse().ok().filter(|&seed| seed <= Self::MAX_SEED);
        let shape = match (text, text.strip_prefix("wide:")) {
            ("larkspan", _) => Some(Self::Larkspan),
            ("wide", _) => Some(Self::Wide(1)),
            (_, Some(text)) => seed(text).map(Self::Wide),
            (_, None) => seed(text).map(Self::Mixed),
        };
        shape.ok_or_else(|| {
            format!(
                "expected larkspan, SEED, wide or wide:SEED, with a seed of up to {}",
                Self::MAX_SEED
            )
        })
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Larkspan => f.write_str("larkspan"),
            Self::Mixed(seed) => write!(f, "{seed}"),
            Self::Wide(seed) => write!(f, "wide:{seed}"),
        }
    }
}

impl Serialize for Shape {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
