//! Follows the change feed, through restarts and from one node to another.

use std::collections::HashMap;
use std::time::Duration;

use meshrow_api::{FeedGap, FeedLine, RowChange, TransactionHead};
use tokio::time::Instant;

use crate::client::PROMPT;
use crate::lines::Lines;
use crate::{Client, Error};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Every transaction of the fleet, whole and in each origin's order. It reconnects by itself, and
/// gives no transaction twice.
#[derive(Debug)]
pub struct Changes {
    /// The first is in use.
    nodes: Vec<Client>,
    tables: Vec<String>,
    cursor: Option<String>,
    lines: Option<Lines>,
    open: Option<Transaction>,
    /// What has been given, which may be more than the cursor covers.
    versions: HashMap<String, u64>,
    schema_version: u64,
    /// How many nodes have failed to go on from the cursor.
    failures: usize,
    retry_at: Option<Instant>,
    has_connected: bool,
}

#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Transaction {
    #[serde(flatten)]
    pub head: TransactionHead,
    /// What it wrote, including what has lost to a concurrent write.
    pub rows: Vec<RowChange>,
    /// How many of its row changes are missing in whole or in part, because their table or a column
    /// has been dropped since.
    pub dropped: u64,
}

#[derive(Debug)]
pub enum FeedEvent {
    Transaction(Transaction),
    /// The schema has changed to this version.
    Schema(u64),
    /// Save `from`, to [resume](Changes::from) after all events so far. A feed that starts afresh
    /// first gives this with `after`: a query with that token sees all that came before the feed.
    Resume {
        from: String,
        after: Option<String>,
    },
    /// No node could send some transactions. The feed goes on after them, so read the tables again.
    Gap(FeedGap),
    /// The next call tries again, and nothing is missed.
    Interrupted(Error),
}

impl Client {
    /// Follows every transaction from the first [`Changes::next`] on.
    pub fn changes(&self) -> Changes {
        let (tables, cursor, lines, open, versions, retry_at) = Default::default();
        let nodes = vec![self.clone()];
        Changes {
            nodes,
            tables,
            cursor,
            lines,
            open,
            versions,
            schema_version: 0,
            failures: 0,
            retry_at,
            has_connected: false,
        }
    }
}

impl Changes {
    /// Starts after a cursor that any node has given.
    pub fn from(self, cursor: impl Into<String>) -> Self {
        Self { cursor: Some(cursor.into()), ..self }
    }

    /// Keeps to this table, and any others that are named so.
    pub fn table(mut self, name: impl Into<String>) -> Self {
        self.tables.push(name.into());
        self
    }

    /// Adds a node to turn to when another fails or has a gap.
    pub fn or_on(mut self, node: Client) -> Self {
        self.nodes.push(node);
        self
    }

    /// Whether any node has answered so far.
    pub fn has_connected(&self) -> bool {
        self.has_connected
    }

    /// It is safe to cancel this. An error means that trying again will not help.
    pub async fn next(&mut self) -> Result<FeedEvent, Error> {
        loop {
            let error = match self.next_line().await {
                Ok(FeedLine::Begin(head)) => {
                    self.open = Some(Transaction { head, rows: Vec::new(), dropped: 0 });
                    continue;
                }
                Ok(FeedLine::Row(row)) => {
                    self.open.iter_mut().zip([row]).for_each(|(open, row)| open.rows.push(row));
                    continue;
                }
                Ok(FeedLine::Commit { dropped, .. }) => {
                    let Some(whole) = self.open.take() else { continue };
                    let last = self.versions.entry(whole.head.origin.clone()).or_default();
                    if whole.head.version <= *last {
                        continue;
                    }
                    *last = whole.head.version;
                    return Ok(FeedEvent::Transaction(Transaction { dropped, ..whole }));
                }
                Ok(FeedLine::Schema { version }) if version <= self.schema_version => continue,
                Ok(FeedLine::Schema { version }) => {
                    self.schema_version = version;
                    return Ok(FeedEvent::Schema(version));
                }
                Ok(FeedLine::Resume { from, .. }) if self.cursor.as_ref() == Some(&from) => {
                    continue;
                }
                Ok(FeedLine::Resume { from, after }) => {
                    (self.cursor, self.failures) = (Some(from.clone()), 0);
                    return Ok(FeedEvent::Resume { from, after });
                }
                Ok(FeedLine::Gap(_)) if self.failures + 1 < self.nodes.len() => {
                    self.move_on();
                    continue;
                }
                Ok(FeedLine::Gap(gap)) => {
                    (self.lines, self.cursor) = (None, Some(gap.from.clone()));
                    (self.failures, self.schema_version) = (0, 0);
                    return Ok(FeedEvent::Gap(gap));
                }
                Ok(FeedLine::Error(error)) => Error::interrupted(&self.nodes[0].base, error),
                Err(error) => error,
            };
            self.move_on();
            self.retry_at = Some(Instant::now() + RETRY_PAUSE);
            let may_pass = error.is_retryable() || matches!(error, Error::Interrupted { .. });
            return if may_pass { Ok(FeedEvent::Interrupted(error)) } else { Err(error) };
        }
    }

    fn move_on(&mut self) {
        (self.lines, self.open, self.failures) = (None, None, self.failures + 1);
        self.nodes.rotate_left(1);
    }

    async fn next_line(&mut self) -> Result<FeedLine, Error> {
        let lines = match &mut self.lines {
            Some(lines) => lines,
            closed => {
                tokio::time::sleep_until(self.retry_at.unwrap_or_else(Instant::now)).await;
                let tables =
                    Vec::from_iter(self.tables.iter().map(|name| ("table", Some(name.clone()))));
                let node = &self.nodes[0];
                let url = node.url(&["changes"], &tables);
                let request = match &self.cursor {
                    Some(cursor) => node.http.post(url).body(cursor.clone()),
                    None => node.http.get(url),
                };
                closed.insert(Lines::new(node.send(request, PROMPT).await?, PROMPT))
            }
        };
        self.has_connected = true;
        lines.next().await
    }
}
