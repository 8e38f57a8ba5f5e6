//! An interactive transaction, whose client sees each statement's result before it sends the next.
//!
//! The writer never waits for such a client, so concurrency control is optimistic. The statements
//! first run in a workspace (a *rehearsal*). At the commit the writer runs them again, and keeps
//! them only if they still give the results that the client saw.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use meshrow_core::ids::Micros;
use meshrow_core::rows::{self, Op};
use meshrow_model::{ApiError, Code, Statement, StatementResult, Value, ValueRef};
use meshrow_schema::Change;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::error::conflict;
use crate::rows::layout::Layout;
use crate::{CHECK_ONLY, Caller, Column, Memo, Pin, RowSink, Schema};

/// What the errors for one value or row that is too long have in common.
const ONE_VALUE: &str = "a value ";

/// A statement that gives the same result whenever it meets the same rows.
#[derive(Debug)]
pub struct Line {
    pub statement: Statement,
    /// The schema that it was translated for. Without one it is as its client wrote it.
    pub made_for: Option<Arc<Schema>>,
    pub caller: Caller,
    pub pin: Pin,
    /// With this, the statement runs once for each record. Its own parameters follow the record's.
    pub input: Option<Box<dyn Input>>,
    /// It stores values from other rows than those that it writes, so it must store the same again.
    pub copies: bool,
    pub memo: Memo,
}

/// Parameters, after the number of the line that they were read from.
pub type Record = (u64, Vec<Value>);

/// Records that can be read any number of times, and are too many to keep as values.
pub trait Input: std::fmt::Debug + Send + Sync {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_>;

    /// There are at least this many.
    fn known_len(&self) -> usize {
        0
    }

    /// Gives `take` each record's values, which can be done without copying them.
    fn lend(&self, take: &mut Borrower<'_>) -> crate::Result<()> {
        self.records().try_for_each(|record| {
            take(&Vec::from_iter(record.map_err(crate::Error::Client)?.1.iter().map(Value::as_ref)))
        })
    }
}

pub type Borrower<'a> = dyn FnMut(&[meshrow_model::ValueRef<'_>]) -> crate::Result<()> + 'a;

/// What a transaction has done so far.
#[derive(Clone, Debug)]
pub enum Step {
    Line(Arc<Line>, Seen),
    /// The start of statements that were rolled back, and whose results must still hold.
    Mark,
    /// Their end.
    Undo,
    /// The end of a *stage*: steps that left no row changed, and were followed by DDL. They ran on
    /// the schema that this change gave, and may make no sense on a later one.
    Stage(Option<Arc<Change>>),
}

/// A hash of a statement's result, and of which rows it changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Seen {
    hash: u128,
    /// How many row changes the hash covers.
    changes: u64,
}

/// A hash of the keys that a statement deleted, and of those that it wrote. Unless the statement
/// [copies](Line::copies), it leaves out the values, so that concurrent increments do not conflict.
#[derive(Clone, Copy, Debug, Default)]
pub struct Touched {
    hash: u128,
    changes: u64,
    with_values: bool,
}

impl Touched {
    pub fn by(line: &Line) -> Self {
        Self { with_values: line.copies, ..Self::default() }
    }

    pub fn add(&mut self, layout: &Layout, op: Op, key: &[rows::Value], cells: &[rows::Cell]) {
        let mut bytes = Vec::new();
        layout.encode_key(key, &mut bytes);
        bytes.extend(layout.id.to_le_bytes().into_iter().chain([u8::from(op == Op::Delete)]));
        let mut hash = xxh3_128(&bytes);
        if self.with_values {
            let mut witness = Witness::new(None);
            witness.hasher.update(&bytes);
            for (_, value) in cells {
                witness.add(match value {
                    rows::Value::Null => ValueRef::Null,
                    rows::Value::Integer(number) => ValueRef::Integer(*number),
                    rows::Value::Real(number) => ValueRef::Real(*number),
                    rows::Value::Text(bytes) | rows::Value::Blob(bytes) => ValueRef::Blob(bytes),
                });
            }
            hash = witness.hasher.digest128();
        }
        (self.hash, self.changes) = (self.hash.wrapping_add(hash), self.changes + 1);
    }
}

/// Statements for the writer to run as one transaction.
#[derive(Clone, Debug, Default)]
pub struct Script {
    /// Those of the [last stage](Step::last_stage) run first. If one gives another result, the
    /// script fails with [`Code::Conflict`].
    pub steps: Arc<Vec<Step>>,
    /// These run next, and their results are returned.
    pub new: Vec<Arc<Line>>,
    /// The runs of `new` that are rolled back as they end. None is empty, and they may nest.
    pub undone: Vec<Range<usize>>,
    /// Once set, it stops the statement that is running.
    pub cancel: Arc<AtomicBool>,
    /// Set by the writer as it takes the script up, or by its client to withdraw it, whichever is
    /// first. The writer clears it if the script must wait again.
    pub is_taken: Arc<AtomicBool>,
    /// The script also fails with [`Code::Conflict`] if another transaction has written, after this
    /// time, a row that it writes, or has locked rows of a table in which it updates or deletes.
    pub alone_since: Option<Micros>,
    /// The names of the tables in which it locks rows without writing them.
    pub locks: Vec<String>,
    /// Its client has seen results besides those of the steps, which its token must cover too.
    pub has_looked: bool,
    /// The schema change that its steps first ran after, whose indexes may not be the final ones.
    pub previewed: Option<Arc<Change>>,
    /// The rows that its runs so far have counted against its caller's rate.
    pub paid: Arc<AtomicU64>,
}

impl Script {
    /// Whether a step is known to be too slow for the writer.
    pub fn has_slow_step(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Line(line, _) if line.memo.is_kept()))
    }

    /// All its statements, in order.
    pub fn lines(&self) -> impl Iterator<Item = &Arc<Line>> {
        let rehearsed = self.steps.iter().filter_map(|step| match step {
            Step::Line(line, _) => Some(line),
            Step::Mark | Step::Undo | Step::Stage(_) => None,
        });
        rehearsed.chain(&self.new)
    }
}

impl Step {
    /// A step that does nothing, but is a conflict on any other version of the schema.
    pub fn on_version(version: u64, caller: &Caller) -> Self {
        let line = Line {
            statement: Statement::new("SELECT 1 WHERE 0", []),
            made_for: Some(Schema::exactly(version)),
            caller: caller.clone(),
            pin: Pin::at(std::time::UNIX_EPOCH),
            input: None,
            copies: false,
            memo: Memo::default(),
        };
        Self::Line(Arc::new(line), Seen::of(&StatementResult::default()))
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        match self {
            Self::Line(line, _) => line.statement.size(),
            Self::Mark | Self::Undo | Self::Stage(_) => 0,
        }
    }

    /// The stages that DDL has followed, each with the change that it ran after.
    pub fn earlier_stages(steps: &[Self]) -> impl Iterator<Item = (Option<&Change>, &[Self])> {
        steps.split_inclusive(Self::ends_stage).filter_map(|stage| match stage {
            [steps @ .., Self::Stage(change)] => Some((change.as_deref(), steps)),
            _ => None,
        })
    }

    /// The steps that run once all of the transaction's DDL is made.
    pub fn last_stage(steps: &[Self]) -> &[Self] {
        steps.rsplit(Self::ends_stage).next().unwrap_or_default()
    }

    fn ends_stage(&self) -> bool {
        matches!(self, Self::Stage(_))
    }
}

impl Seen {
    pub fn of(result: &StatementResult) -> Self {
        let mut witness = Witness::new(None);
        for row in result.rows.iter().flatten() {
            row.iter().map(Value::as_ref).for_each(|cell| witness.add(cell));
        }
        witness.finish(result.rows_affected)
    }

    pub(crate) fn with(self, touched: Touched) -> Self {
        Self { hash: self.hash.wrapping_add(touched.hash), changes: touched.changes }
    }

    /// What to report if the statement that gave this fails when it runs again, after it has
    /// `touched` these rows. The client has had its answer, and would blame a later statement. So
    /// whatever the rows have caused is a conflict. A limit on the whole transaction, a refused token
    /// or a lack of time says nothing of the rows, and another try would meet it too.
    pub(crate) fn on_rerun(self, error: ApiError, touched: Touched) -> ApiError {
        let has_changed = Self::of_failure(&error).is_some()
            || touched.changes > self.changes
            || error.code == Code::TooLarge && error.error.contains(ONE_VALUE);
        if has_changed { conflict() } else { error }
    }

    /// A broken constraint, or a value that a function refuses, tells a client about the rows too.
    pub fn of_failure(error: &ApiError) -> Option<Self> {
        matches!(error.code, Code::Constraint | Code::BadSql)
            .then(|| Self { hash: xxh3_128(error.error.as_bytes()), changes: 0 })
    }
}

/// Hashes rows on their way to a sink, or to nowhere.
pub(crate) struct Witness<'a> {
    hasher: Xxh3Default,
    sink: Option<&'a mut dyn RowSink>,
    /// The rows are [`CHECK_ONLY`], which no result keeps.
    skips_rows: bool,
}

impl<'a> Witness<'a> {
    pub fn new(sink: Option<&'a mut dyn RowSink>) -> Self {
        Self { hasher: Xxh3Default::new(), sink, skips_rows: false }
    }

    pub fn finish(mut self, rows_affected: u64) -> Seen {
        self.hasher.update(&rows_affected.to_le_bytes());
        Seen { hash: self.hasher.digest128(), changes: 0 }
    }

    fn add(&mut self, cell: ValueRef) {
        let (kind, word, bytes) = match cell {
            ValueRef::Null => (0, 0, &[][..]),
            ValueRef::Integer(number) => (1, number as u64, &[][..]),
            ValueRef::Real(number) => (2, number.to_bits(), &[][..]),
            ValueRef::Text(text) => (3, text.len() as u64, text.as_bytes()),
            ValueRef::Blob(bytes) => (4, bytes.len() as u64, bytes),
        };
        for part in [&[kind], &word.to_le_bytes()[..], bytes] {
            self.hasher.update(part);
        }
    }
}

impl RowSink for Witness<'_> {
    fn columns(&mut self, columns: &[Column<'_>]) -> Result<(), ApiError> {
        self.skips_rows = matches!(columns, [only] if only.name == CHECK_ONLY);
        self.sink.as_mut().map_or(Ok(()), |sink| sink.columns(columns))
    }

    fn row(&mut self, cells: &[ValueRef<'_>]) -> Result<(), ApiError> {
        if !self.skips_rows {
            cells.iter().for_each(|&cell| self.add(cell));
        }
        self.sink.as_mut().map_or(Ok(()), |sink| sink.row(cells))
    }
}
