//! One client's connection: its state, and the message loop.

mod attempts;
mod blocks;
mod commands;
mod commit;
mod copy;
mod cursors;
mod ddl;
mod doom;
mod extended;
mod finish;
mod lease;
mod locks;
mod lookups;
mod names;
mod prepare;
mod route;
mod simple;
mod sources;
mod statements;
mod transaction;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use meshrow_api::ActivityState;
use meshrow_node::block_in_place;
use meshrow_node::{Caller, Reading};
use meshrow_schema::lexer::Token;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::ParameterStatus;
use tokio::time::sleep;

use self::extended::Extended;
use self::transaction::Transaction;
use crate::Server;
use crate::error::{Error, Result, fail, state};
use crate::rows::Rows;
use crate::schema::{QUICK_SQL_BYTES, Schema};
use crate::settings::{Dialect, Settings};
use crate::sql::tokenize;
use crate::startup::{Admitted, Seat};
use crate::wire::Wire;

/// Its tokens take ten times as much memory.
const MAX_TEXT_BYTES: usize = 16 << 20;

pub(crate) struct Session {
    server: Arc<Server>,
    link: Link,
    caller: Caller,
    settings: Settings,
    /// What `RESET` goes back to.
    initial: Settings,
    /// The settings when the client was last told of those that are reported.
    told: Settings,
    /// Of the last write that this session committed.
    token: String,
    /// From where `meshrow.read_token` counts.
    reading: Reading,
    has_committed: Committed,
    /// The client has been told that the session is ready, and has sent nothing since.
    is_ready: bool,
    /// The query string that is running also ends the transaction, so the client waits for all of it.
    commit_follows: bool,
    transaction: Option<Box<Transaction>>,
    /// The live schema when last looked at, with its decree's number.
    live: Option<(u64, Arc<Schema>)>,
    /// The part of it that the caller last saw in the catalog, if that was not all.
    visible: parking_lot::Mutex<Option<Arc<Schema>>>,
    extended: Extended,
    /// Those that have outlasted their transactions.
    cursors: cursors::Cursors,
    recent: prepare::Recent,
}

/// What the session has committed since it last told the client that it was ready.
#[derive(Clone, Copy, PartialEq)]
enum Committed {
    Nothing,
    InExchange,
    /// In the statement that is running, so its failure must not be taken for a rollback.
    InStatement,
}

/// The ways in which the client is heard.
struct Link {
    wire: Wire,
    seat: Seat,
}

/// What a statement gave.
#[derive(Default)]
struct Outcome {
    rows: Rows,
    tag: Tag,
}

/// The text of `CommandComplete`.
#[derive(Default)]
enum Tag {
    /// There was no statement.
    #[default]
    Empty,
    /// `SELECT`, and the number of rows sent.
    Select,
    Text(String),
}

impl Outcome {
    fn done(tag: impl Into<String>) -> Self {
        Self { rows: Rows::default(), tag: Tag::Text(tag.into()) }
    }
}

impl Link {
    /// Waits for `work`, and drops it if the client cancels it or goes away.
    async fn attend<T, E: Into<Error>>(
        &mut self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let cancelled = self.seat.signals.cancel.notified();
        tokio::select! {
            biased;
            outcome = work => outcome.map_err(Into::into),
            () = cancelled => Err(Error::cancelled()),
            error = self.wire.hung_up() => Err(error),
        }
    }

    /// Sends up to `limit` rows, and says whether that completed the statement.
    async fn deliver(&mut self, outcome: &mut Outcome, limit: u64) -> Result<bool> {
        let (messages, count) = outcome.rows.take(limit);
        self.wire.send_encoded(&messages).await?;
        match &outcome.tag {
            _ if outcome.rows.count > 0 => return Ok(false),
            Tag::Empty => self.wire.send(EmptyQueryResponse::new())?,
            Tag::Select => self.wire.send(CommandComplete::new(format!("SELECT {count}")))?,
            Tag::Text(text) => self.wire.send(CommandComplete::new(text.clone()))?,
        }
        Ok(true)
    }

    /// Sends a whole result of the simple protocol.
    async fn answer(&mut self, mut outcome: Outcome) -> Result<()> {
        if !outcome.rows.fields.is_empty() {
            self.wire.send_fields(&outcome.rows.fields, &[])?;
        }
        self.deliver(&mut outcome, u64::MAX).await.map(drop)
    }
}

impl Session {
    pub fn new(server: Arc<Server>, client: Admitted) -> Self {
        let Admitted { wire, settings, caller, seat } = client;
        Self {
            reading: server.node.begin_reading(),
            server,
            link: Link { wire, seat },
            caller,
            initial: settings.clone(),
            told: settings.clone(),
            settings,
            token: String::new(),
            has_committed: Committed::Nothing,
            is_ready: true,
            commit_follows: false,
            transaction: None,
            live: None,
            visible: None.into(),
            extended: Extended::default(),
            cursors: Default::default(),
            recent: Default::default(),
        }
    }

    /// Serves the client until it leaves or the node stops. An open transaction is then forgotten.
    pub async fn run(mut self) {
        let Err(error) = self.converse().await else { return };
        if error.state != state::CONNECTION_FAILURE && self.link.wire.send_error(&error).is_ok() {
            let _ = self.link.wire.flush().await;
        }
    }

    async fn converse(&mut self) -> Result<()> {
        // After an error in the extended protocol, all is ignored up to the next Sync.
        let (mut failure, mut exchange_began) = (None, None);
        loop {
            let request = self.receive().await?;
            let began = *exchange_began.get_or_insert_with(std::time::Instant::now);
            self.begin_statement();
            self.commit_follows = false;
            let ends_exchange = matches!(request, Request::Sync(_) | Request::Query(_));
            let ahead = self.run_waiting_portal(&request).await;
            let outcome = match request {
                Request::Terminate(_) => return Ok(()),
                _ if ahead.is_err() => ahead,
                Request::Sync(_) => self.end_implicit_transaction().await,
                Request::Flush(_) => self.link.wire.flush().await,
                _ if failure.is_some() => continue,
                Request::Query(query) => self.query(&query.query).await,
                other => self.extended_request(other).await,
            };
            if let Err(mut error) = outcome {
                if self.has_committed == Committed::InStatement {
                    error = error.after_commit(&self.token);
                }
                if error.fatal {
                    return Err(error);
                }
                let error = Box::pin(self.note_failure(error)).await;
                let drafted = self.transaction.as_ref().and_then(|it| it.schema());
                let schema = drafted.or(self.live.as_ref().map(|(_, schema)| schema));
                let key = schema.and_then(|it| error.key_fields(&it.catalog));
                self.fail_transaction();
                self.link.wire.send_error_with(&error, key.into_iter().flatten())?;
                self.link.wire.flush().await?;
                failure = Some(error.state);
            }
            if ends_exchange {
                meshrow_node::RequestKind::Postgres.count(began, failure.take());
                exchange_began = None;
                self.send_ready().await?;
            }
            self.link.wire.make_room().await?;
        }
    }

    fn begin_statement(&mut self) {
        if self.has_committed == Committed::InStatement {
            self.has_committed = Committed::InExchange;
        }
    }

    async fn receive(&mut self) -> Result<Request> {
        let is_idle_in_block = std::mem::take(&mut self.is_ready) && self.transaction.is_some();
        let Link { wire, seat } = &mut self.link;
        // Drivers take an error anywhere in an exchange to mean that its write failed.
        if self.has_committed != Committed::Nothing {
            return wire.receive().await;
        }
        let stopping = || {
            let removal = seat.signals.check_user().err();
            removal.unwrap_or_else(|| Error::fatal(state::SHUTDOWN, "this node is shutting down"))
        };
        if seat.signals.closing.load(SeqCst) {
            return Err(stopping());
        }
        let patience = self.settings.idle_timeout.filter(|_| is_idle_in_block);
        tokio::select! {
            biased;
            request = wire.receive() => request,
            () = async { sleep(patience.unwrap_or_default()).await }, if patience.is_some() => {
                let why = "terminating connection due to idle-in-transaction timeout";
                Err(Error::fatal(state::IDLE_TOO_LONG, why))
            }
            () = seat.signals.close.notified() => Err(stopping()),
        }
    }

    async fn send_ready(&mut self) -> Result<()> {
        let status = match &self.transaction {
            None => TransactionStatus::Idle,
            Some(transaction) if transaction.failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
        };
        if self.transaction.is_none() {
            self.extended.close_portals();
        }
        self.link.seat.listed.set_state(match self.transaction {
            Some(_) => ActivityState::IdleInTransaction,
            None => ActivityState::Idle,
        });
        (self.has_committed, self.is_ready) = (Committed::Nothing, true);
        if self.settings.may_report_otherwise(&self.told) {
            self.link.seat.listed.set_application(self.settings.application());
            let told = std::mem::replace(&mut self.told, self.settings.clone()).reported();
            for (name, value) in self.settings.reported() {
                if told.get(&name) != Some(&value) {
                    self.link.wire.send(ParameterStatus::new(name, value))?;
                }
            }
        }
        self.link.wire.send(ReadyForQuery::new(status))?;
        self.link.wire.flush().await
    }

    /// The schema as this session sees it, with its own uncommitted changes.
    async fn schema(&mut self) -> Result<Arc<Schema>> {
        match self.transaction.as_deref().and_then(Transaction::schema) {
            Some(own) => Ok(own.clone()),
            None => self.live_schema().await.cloned(),
        }
    }

    /// The same, without what the caller may not read.
    async fn visible_schema(&mut self) -> Result<Arc<Schema>> {
        let whole = self.schema().await?;
        Ok(self.visible_part(&whole)?.unwrap_or(whole))
    }

    /// Nothing, if the caller may read all of it.
    fn visible_part(&self, whole: &Schema) -> Result<Option<Arc<Schema>>> {
        if self.caller.reads_all() {
            return Ok(None);
        }
        let part = block_in_place(|| self.caller.visible(&whole.stored))?;
        let mut visible = self.visible.lock();
        visible.take_if(|known| !Arc::ptr_eq(&known.stored, &part));
        Ok(Some(visible.get_or_insert_with(|| Schema::new(part)).clone()))
    }

    async fn live_schema(&mut self) -> Result<&Arc<Schema>> {
        let Server { node, schemas, .. } = &*self.server;
        let number = node.schema_edition();
        let current = match self.live.take().filter(|(loaded, _)| *loaded == number) {
            Some(current) => current,
            None => (number, schemas.live(node, number, false).await?),
        };
        Ok(&self.live.insert(current).1)
    }
}

fn tokens_of(text: &str, dialect: Dialect) -> Result<Vec<Token<'_>>> {
    if text.len() > MAX_TEXT_BYTES {
        fail!(
            TOO_LARGE,
            "a query string is limited to {} MiB: use parameters",
            MAX_TEXT_BYTES >> 20
        );
    }
    Ok(tokenize(text, dialect))
}

/// Runs `work` on `text`. If that is long, other sessions first move to another thread.
fn unhurried<T>(text: &str, work: impl FnOnce() -> T) -> T {
    if text.len() > QUICK_SQL_BYTES { block_in_place(work) } else { work() }
}
