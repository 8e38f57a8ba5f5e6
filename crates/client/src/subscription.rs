//! A live query that outlasts broken connections and restarts of its node.

use std::time::Duration;

use meshrow_api::{ChangeKind, Code, QueryEvent, Statement, Value};

use crate::lines::Lines;
use crate::{Client, Error};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Follows a query's result, in steps that each end between whole transactions.
///
/// ```no_run
/// # use meshrow_client::{Client, Update};
/// # async fn example(client: Client) -> Result<(), meshrow_client::Error> {
/// let mut notes = client.subscribe("SELECT id, body FROM notes");
/// loop {
///     match notes.next().await? {
///         Update::Reset { rows, .. } => println!("now {} rows", rows.len()),
///         Update::Changes(changes) => println!("{changes:?}"),
///         Update::Interrupted(cause) => eprintln!("reconnecting: {cause}"),
///     }
/// }
/// # }
/// ```
#[derive(Debug)]
pub struct Subscription {
    client: Client,
    statement: Statement,
    lines: Option<Lines>,
    /// The last change that the caller has been given.
    position: Option<u64>,
    /// What has come since then.
    columns: Vec<String>,
    rows: Vec<(u64, Vec<Value>)>,
    changes: Vec<Change>,
    /// How long to wait before connecting. Zero until a connection fails.
    pause: Duration,
}

/// One step of a [`Subscription`].
#[derive(Debug)]
pub enum Update {
    /// The whole result, with each row's id. It replaces all that came before.
    Reset { columns: Vec<String>, rows: Vec<(u64, Vec<Value>)> },
    /// What one or more whole transactions did to the result. Apply them in order, and together.
    Changes(Vec<Change>),
    /// The result may grow stale for now. The next call resumes exactly, or gives a `Reset`.
    Interrupted(Error),
}

/// A change to one row of a result.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub kind: ChangeKind,
    pub row: u64,
    /// The row as it is now, or as it was if it is deleted.
    pub cells: Vec<Value>,
}

impl Subscription {
    pub(crate) fn new(client: Client, statement: Statement) -> Self {
        Self {
            client,
            statement,
            lines: None,
            position: None,
            columns: Vec::new(),
            rows: Vec::new(),
            changes: Vec::new(),
            pause: Duration::ZERO,
        }
    }

    /// Waits for the next step. It fails only if the node refuses the query itself, and loses
    /// nothing if it is cancelled.
    pub async fn next(&mut self) -> Result<Update, Error> {
        loop {
            let error = match self.step().await {
                Ok(update) => return Ok(update),
                Err(error) => error,
            };
            (self.lines, self.rows, self.changes) = (None, Vec::new(), Vec::new());
            self.pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
            if matches!(error, Error::Query(_)) || error.code() == Some(Code::StartOver) {
                self.position = None;
            } else if error.is_retryable() || matches!(error, Error::Interrupted { .. }) {
                return Ok(Update::Interrupted(error));
            } else {
                return Err(error);
            }
        }
    }

    async fn step(&mut self) -> Result<Update, Error> {
        let lines = match &mut self.lines {
            Some(lines) => lines,
            None => {
                tokio::time::sleep(self.pause).await;
                self.lines.insert(self.client.listen(&self.statement, self.position).await?)
            }
        };
        let (update, position) = loop {
            match lines.next().await? {
                QueryEvent::Columns(columns) => self.columns = columns,
                QueryEvent::Row(id, cells) => self.rows.push((id, cells)),
                QueryEvent::EndOfQuery { change_id, .. } => {
                    let (columns, rows) = (self.columns.clone(), std::mem::take(&mut self.rows));
                    break (Update::Reset { columns, rows }, change_id);
                }
                QueryEvent::Change(kind, row, cells, _) => {
                    self.changes.push(Change { kind, row, cells });
                }
                QueryEvent::Boundary { change_id } if !self.changes.is_empty() => {
                    break (Update::Changes(std::mem::take(&mut self.changes)), Some(change_id));
                }
                QueryEvent::Error(error) => return Err(Error::Query(error)),
                QueryEvent::Boundary { .. } | QueryEvent::Notify(..) => {}
            }
        };
        (self.position, self.pause) = (position, Duration::ZERO);
        Ok(update)
    }
}
