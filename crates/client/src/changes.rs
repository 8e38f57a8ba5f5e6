//! Follows the change feed, through restarts and from one node to another.

use std::collections::HashMap;
use std::time::Duration;

use meshrow_api::{Code, FeedGap, FeedLine, RowChange, TransactionHead};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::client::PROMPT;
use crate::lines::{Lines, joined};
use crate::{Client, Error, Retry};

/// The next try may go to another node, so it does not wait long.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// Every transaction of the fleet, whole and in each origin's order. It reconnects by itself, and
/// gives no transaction twice unless a gap lies between.
#[derive(Debug)]
pub struct Changes {
    /// The first is in use. Each comes with whether it has met a gap after the cursor.
    nodes: Vec<(Client, bool)>,
    tables: Vec<String>,
    cursor: Option<String>,
    lines: Option<Lines>,
    /// The attempt to connect, if one is under way. As a task, it outlasts a call that is cancelled.
    opening: JoinSet<Result<Lines, Error>>,
    open: Option<Transaction>,
    /// What has been given, which may be more than the cursor covers.
    versions: HashMap<String, u64>,
    schema_version: u64,
    retry: Retry,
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
        let nodes = vec![(self.clone(), false)];
        Changes {
            nodes,
            tables,
            cursor,
            lines,
            open,
            versions,
            schema_version: 0,
            opening: JoinSet::new(),
            retry: Retry::at_most(LONGEST_PAUSE),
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

    /// Adds a node to turn to when another fails or has a gap. A gap is given only once every node has
    /// one, so the feed then waits for any that is down.
    pub fn or_on(mut self, node: Client) -> Self {
        self.nodes.push((node, false));
        self
    }

    /// Whether any node has answered so far.
    pub fn has_connected(&self) -> bool {
        self.has_connected
    }

    /// Whether a node is sending the feed now. One that has resumed gives no event until it has news.
    pub fn is_connected(&self) -> bool {
        self.lines.is_some()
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
                    self.advance_to(&from);
                    return Ok(FeedEvent::Resume { from, after });
                }
                Ok(FeedLine::Gap(gap)) => {
                    self.nodes[0].1 = true;
                    if !gap.renamed && self.nodes.iter().any(|(_, has_gap)| !has_gap) {
                        self.move_on();
                        continue;
                    }
                    self.advance_to(&gap.from);
                    // The tables that are read next may lack some of what has been given.
                    (self.lines, self.versions, self.schema_version) = Default::default();
                    return Ok(FeedEvent::Gap(gap));
                }
                Ok(FeedLine::Error(error)) => Error::interrupted(&self.nodes[0].0.base, error),
                Err(error) => error,
            };
            self.has_connected |= error.code() == Some(Code::NotReady);
            self.move_on();
            self.retry_at = Some(Instant::now() + self.retry.next_pause());
            let may_pass = error.may_pass(self.has_connected);
            return if may_pass { Ok(FeedEvent::Interrupted(error)) } else { Err(error) };
        }
    }

    fn advance_to(&mut self, cursor: &str) {
        (self.cursor, self.retry) = (Some(cursor.into()), self.retry.after_answer());
        self.nodes.iter_mut().for_each(|(_, has_gap)| *has_gap = false);
    }

    fn move_on(&mut self) {
        (self.lines, self.open) = (None, None);
        self.nodes.rotate_left(1);
    }

    async fn next_line(&mut self) -> Result<FeedLine, Error> {
        loop {
            if let Some(lines) = &mut self.lines {
                return lines.next().await.inspect(|_| self.has_connected = true);
            }
            match joined(&mut self.opening).await {
                Some(lines) => self.lines = Some(lines?),
                None => self.connect(),
            }
        }
    }

    fn connect(&mut self) {
        let tables = Vec::from_iter(self.tables.iter().map(|name| ("table", Some(name.clone()))));
        let (node, at) = (self.nodes[0].0.clone(), self.retry_at.unwrap_or_else(Instant::now));
        let url = node.url(&["changes"], &tables);
        let request = match &self.cursor {
            Some(cursor) => node.http.post(url).body(cursor.clone()),
            None => node.http.get(url),
        };
        self.opening.spawn(async move {
            tokio::time::sleep_until(at).await;
            Ok(Lines::new(node.send(request, PROMPT).await?, PROMPT))
        });
    }
}
