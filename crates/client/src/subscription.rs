//! A live query that outlasts broken connections and restarts of its node.

use std::time::Duration;

use meshrow_api::{ChangeKind, Code, QueryEvent, Statement, Value};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::client::{PROMPT, SLOW};
use crate::lines::{Lines, joined};
use crate::progress::{NodeClock, Place};
use crate::{Client, Error, Progress, Retry};

#[derive(Clone, Debug)]
pub(crate) enum Queries {
    One(Statement),
    Several(Vec<Statement>),
}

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
    queries: Queries,
    incremental: bool,
    after: Option<String>,
    open: Option<Open>,
    /// The attempt to connect, if one is under way. As a task, it outlasts a call that is cancelled.
    opening: JoinSet<Result<Open, Error>>,
    /// The last change that the caller has been given.
    position: Option<u64>,
    token: Option<String>,
    /// A refusal of the query by a node that may have been behind. The next node must hold that token.
    doubted: Option<Error>,
    /// The boundary of the last step, which counts as applied at the next call.
    given: Place,
    applied: watch::Sender<Place>,
    /// For each query, what has come since then.
    coming: Vec<Coming>,
    /// How long to wait before connecting. Zero until a connection fails.
    pause: Duration,
    retry: Retry,
    /// How long to wait for the head of the reply. A node is silent until it has the first result, so a
    /// slow query looks like a frozen node. The next try after a silence therefore waits longer.
    patience: Duration,
}

#[derive(Debug)]
struct Open {
    /// The subscription's id.
    stream: String,
    lines: Lines,
    clock: NodeClock,
}

#[derive(Clone, Debug, Default)]
struct Coming {
    columns: Vec<String>,
    rows: Vec<(u64, Vec<Value>)>,
    changes: Vec<Change>,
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
    pub(crate) fn new(client: Client, queries: Queries) -> Self {
        let count = match &queries {
            Queries::One(_) => 1,
            Queries::Several(statements) => statements.len(),
        };
        Self {
            client,
            queries,
            incremental: false,
            after: None,
            open: None,
            opening: JoinSet::new(),
            position: None,
            token: None,
            doubted: None,
            given: Place::default(),
            applied: watch::Sender::default(),
            coming: vec![Coming::default(); count],
            pause: Duration::ZERO,
            retry: Retry::default(),
            patience: PROMPT,
        }
    }

    /// Makes it fail, with the reason, if a change would make the node run a whole query again.
    #[must_use]
    pub fn incremental(self) -> Self {
        Self { incremental: true, ..self }
    }

    /// Makes the node first wait until it holds all that the token covers, after each reconnect too.
    #[must_use]
    pub fn after(self, token: impl Into<String>) -> Self {
        Self { after: Some(token.into()), ..self }
    }

    /// Covers all that the steps so far show. A write that is made `after` it is never seen before them.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// A handle by which other tasks learn how far this one has come.
    pub fn progress(&self) -> Progress {
        Progress { client: self.client.clone(), applied: self.applied.subscribe() }
    }

    /// Waits for the next step. It fails only if the node refuses the query itself, or if the
    /// address has never answered as a node does. It loses nothing if it is cancelled.
    ///
    /// # Panics
    /// If the subscription has several queries. Use [`next_all`](Self::next_all) for those.
    pub async fn next(&mut self) -> Result<Update, Error> {
        assert!(
            self.coming.len() <= 1,
            "a subscription to several queries is read with `next_all`"
        );
        Ok(self.next_all().await?.swap_remove(0))
    }

    /// Like [`next`](Self::next), with an update of the same kind for each query, in their order.
    /// Apply them together. An interruption comes alone.
    pub async fn next_all(&mut self) -> Result<Vec<Update>, Error> {
        self.applied.send_replace(self.given.clone());
        loop {
            let error = match self.step().await {
                Ok(update) => return Ok(update),
                Err(error) => error,
            };
            self.open = None;
            self.given.is_cut = true;
            self.applied.send_replace(self.given.clone());
            self.coming.fill_with(Coming::default);
            self.pause = self.retry.next_pause();
            if matches!(error, Error::Query(_)) || error.code() == Some(Code::StartOver) {
                self.position = None;
            } else if self.depends_on_schema(&error)
                && self.token.is_some()
                && self.doubted.is_none()
            {
                self.doubted = Some(error);
            } else if error.code() == Some(Code::TokenExpired)
                && self.has_begun()
                && self.after.is_some()
            {
                self.after = None;
            } else {
                // The token may cover a write that was lost with its node, so the next try goes without.
                let may_pass = error.may_pass(self.has_begun());
                let is_late = matches!(error.code(), Some(Code::TokenTimeout | Code::TokenExpired));
                let cause = self.doubted.take().filter(|_| is_late).unwrap_or(error);
                return if may_pass { Ok(vec![Update::Interrupted(cause)]) } else { Err(cause) };
            }
        }
    }

    /// Whether a node is sending its changes now. One that has resumed gives no update until it has news.
    pub fn is_connected(&self) -> bool {
        self.open.is_some()
    }

    /// A query needs its tables, and an incremental one its indexes too.
    fn depends_on_schema(&self, error: &Error) -> bool {
        error.code() == Some(Code::BadSql)
            || self.incremental && error.code() == Some(Code::BadRequest)
    }

    fn has_begun(&self) -> bool {
        !self.given.stream.is_empty()
    }

    async fn connect(&mut self) -> Result<Open, Error> {
        loop {
            if let Some(open) = joined(&mut self.opening).await {
                let was_silent = matches!(open, Err(Error::Interrupted { .. }));
                let longer = (self.patience * 5).min(SLOW);
                self.patience = if was_silent && self.position.is_none() { longer } else { PROMPT };
                return open;
            }
            // The address may lead to another node each time.
            let seen = self.token.iter().filter(|_| self.doubted.is_some());
            let after = self.after.iter().chain(seen).cloned().reduce(|a, b| format!("{a},{b}"));
            let (client, queries) = (self.client.clone(), self.queries.clone());
            let Self { pause, position, incremental, patience, .. } = *self;
            self.opening.spawn(async move {
                tokio::time::sleep(pause).await;
                let open =
                    client.listen(&queries, position, incremental, after.as_deref(), patience);
                let (stream, lines) = open.await?;
                Ok(Open { stream, lines, clock: NodeClock::start() })
            });
        }
    }

    async fn step(&mut self) -> Result<Vec<Update>, Error> {
        let Open { stream, lines, clock } = match &mut self.open {
            Some(open) => open,
            None => {
                let open = self.connect().await?;
                self.open.insert(open)
            }
        };
        loop {
            let (query, event) = match lines.next().await? {
                QueryEvent::Of(query, event) => (query, *event),
                event => (0, event),
            };
            let unknown = || Error::reply(lines.url(), "a line belongs to no query");
            let coming = self.coming.get_mut(query).ok_or_else(unknown)?;
            let (is_reset, change_id, token, behind, sent) = match event {
                QueryEvent::EndOfQuery { change_id, token, behind, sent, .. } => {
                    (true, change_id, token, behind, sent)
                }
                QueryEvent::Boundary { change_id, token, behind, sent } => {
                    (false, Some(change_id), token, behind, sent)
                }
                QueryEvent::Error(error) => return Err(Error::Query(error)),
                event => {
                    coming.add(event);
                    continue;
                }
            };
            self.doubted = None;
            let [behind, sent] = [behind, sent].map(|it| Duration::try_from_secs_f64(it?).ok());
            let delay = sent.map(|sent| clock.delay(sent)).unwrap_or_default();
            self.given = Place::new(stream.clone(), change_id.unwrap_or(0), behind, delay);
            if is_reset || self.coming.iter().any(|coming| !coming.changes.is_empty()) {
                self.applied.send_modify(|applied| applied.note_next(delay));
                (self.position, self.token, self.pause) = (change_id, token, Duration::ZERO);
                self.retry = self.retry.after_answer();
                return Ok(self.coming.iter_mut().map(|coming| coming.take(is_reset)).collect());
            }
            self.applied.send_replace(self.given.clone());
        }
    }
}

impl Coming {
    fn add(&mut self, event: QueryEvent) {
        match event {
            QueryEvent::Columns(columns) => self.columns = columns,
            QueryEvent::Row(id, cells) => self.rows.push((id, cells)),
            QueryEvent::Change(kind, row, cells, _) => {
                self.changes.push(Change { kind, row, cells })
            }
            _ => {}
        }
    }

    fn take(&mut self, is_reset: bool) -> Update {
        let Self { columns, rows, changes } = std::mem::take(self);
        if is_reset { Update::Reset { columns, rows } } else { Update::Changes(changes) }
    }
}
