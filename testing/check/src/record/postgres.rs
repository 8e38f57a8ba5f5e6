//! A client of the PostgreSQL wire, on a connection that is kept for as long as it lasts.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures_util::{SinkExt, TryStreamExt};
use hyper::body::Bytes;
use tokio::{
    task::AbortHandle,
    time::{error::Elapsed, sleep, timeout},
};
use tokio_postgres::{
    Client, Error, NoTls, SimpleQueryMessage,
    error::{Severity, SqlState},
};

use super::{PATIENCE, writer::Mode};
use crate::{
    history::{BLOCK_TRIES, Failure, Id, Route, Via, Written},
    http::malformed,
    workload::{Plan, Step, Workload},
};

/// A transaction's results all come from its first few statements.
const STATEMENTS_WITH_RESULTS: usize = 3;

#[derive(Default)]
pub struct Postgres {
    session: Option<Session>,
    /// When the last write got each `40001`.
    pub conflicts: Vec<Instant>,
    /// Whether a message that can commit is unanswered. Until then a broken connection writes nothing.
    committing: bool,
    /// Whether the last run's own `DELETE` of the contested row found none.
    deleted_nothing: bool,
    /// The results of the last run of the last write.
    messages: Vec<SimpleQueryMessage>,
}

struct Session {
    client: Client,
    /// `meshrow.token`, as the node last sent it unasked.
    token: Arc<Mutex<Option<String>>>,
    driver: AbortHandle,
}

impl Session {
    async fn open(url: &str) -> Result<Session, Error> {
        let (client, mut connection) = tokio_postgres::connect(url, NoTls).await?;
        let token = Arc::new(Mutex::new(None));
        let latest = token.clone();
        let driver = tokio::spawn(poll_fn(move |cx| {
            // Held throughout, so a client that this poll answers reads the new token.
            let mut latest = latest.lock().unwrap();
            let poll = Pin::new(&mut connection).poll(cx);
            *latest = connection.parameter("meshrow.token").map(String::from);
            poll
        }));
        let session = Session { client, token, driver: driver.abort_handle() };
        // Reads are in this dialect. A write or a schema change sets its own.
        session.client.batch_execute("SET meshrow.dialect = sqlite").await?;
        Ok(session)
    }

    fn token(&self) -> Option<String> {
        self.token.lock().unwrap().clone()
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

pub struct Block<'a> {
    client: &'a Client,
    committing: &'a mut bool,
}

impl Block<'_> {
    /// Gives the first cell, if there is a row.
    pub async fn run(&self, sql: &str) -> Result<Option<String>, Error> {
        Ok(first_cell(self.client, sql).await?.ok())
    }

    pub async fn commit(&mut self, sql: &str) -> Result<Option<String>, Error> {
        *self.committing = true;
        self.run(sql).await
    }
}

impl Postgres {
    /// The first cell of a query's first row.
    pub async fn cell(&mut self, url: &str, sql: &str, via: Via) -> Result<String, Failure> {
        let query = async {
            let session = self.session(url).await?;
            let cell = match via {
                Via::Copy => copy_out(&session.client, sql).await?,
                Via::Repeated => repeat(&session.client, sql).await?,
                _ => first_cell(&session.client, sql).await?,
            };
            self.session = Some(session);
            Ok(cell)
        };
        timeout(PATIENCE, query).await.map_err(gave_up)?.map_err(failure)?
    }

    /// The token of all that the session has read. A failure ends the session.
    pub async fn read_token(&mut self) -> Option<String> {
        let session = self.session.take()?;
        let shown = timeout(PATIENCE, first_cell(&session.client, "SHOW meshrow.read_token")).await;
        let token = shown.ok()?.ok()?.ok()?;
        self.session = Some(session);
        Some(token)
    }

    /// Commits a block with DDL, sent one statement at a time.
    pub async fn migrate(&mut self, url: &str, statements: &[String]) -> Result<(), Failure> {
        self.committing = false;
        let block = async {
            let session = self.session(url).await?;
            session
                .client
                .batch_execute("RESET meshrow.dialect; SET statement_timeout = 3000")
                .await?;
            session.client.batch_execute("BEGIN").await?;
            for sql in statements {
                session.client.batch_execute(sql).await?;
            }
            self.committing = true;
            session.client.batch_execute("COMMIT").await
        };
        let reply = timeout(PATIENCE, block).await;
        self.outcome(reply)
    }

    /// Gives `work` a session, which ends with it unless it succeeds.
    pub async fn transact<T>(
        &mut self,
        url: &str,
        work: impl AsyncFnOnce(&mut Block) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        self.committing = false;
        let run = async {
            let session = self.session(url).await?;
            let done =
                work(&mut Block { client: &session.client, committing: &mut self.committing })
                    .await?;
            self.session = Some(session);
            Ok(done)
        };
        let reply = timeout(PATIENCE, run).await;
        self.outcome(reply)
    }

    fn outcome<T>(&self, reply: Result<Result<T, Error>, Elapsed>) -> Result<T, Failure> {
        match reply.map_err(gave_up).and_then(|reply| reply.map_err(write_failure)) {
            Err(Failure::NoReply(message)) if !self.committing => {
                Err(Failure::Error { code: "broke_before_commit".into(), message, token: None })
            }
            reply => reply,
        }
    }

    /// Runs a transaction, and runs it again after each `40001`. If one of those did write, the next
    /// collides with it, and the history has a refused write that shows.
    pub async fn write(
        &mut self,
        url: &str,
        workload: &Workload,
        plan: &Plan,
        mode: Mode,
    ) -> Result<Written, Failure> {
        (self.conflicts, self.committing) = (Vec::new(), false);
        let reply = timeout(PATIENCE, self.commit(url, workload, plan, mode)).await;
        self.outcome(reply).and_then(|token| written(token, &self.messages))
    }

    /// The results of the last write, if it committed unconfirmed after giving them.
    pub fn shown(&self, plan: &Plan, failure: &Failure) -> Option<Written> {
        let Failure::Error { token, .. } = failure else { return None };
        let ends = self
            .messages
            .iter()
            .filter(|message| matches!(message, SimpleQueryMessage::CommandComplete(_)));
        let given = match plan.route {
            Route::Http => false,
            Route::Statement => true,
            _ => ends.count() >= STATEMENTS_WITH_RESULTS,
        };
        written(token.clone(), &self.messages).ok().filter(|_| given)
    }

    /// The commit's token, if the node sent a new one.
    async fn commit(
        &mut self,
        url: &str,
        workload: &Workload,
        plan: &Plan,
        mode: Mode,
    ) -> Result<Option<String>, Error> {
        let session = self.session(url).await?;
        if let Some((_, token)) = &plan.after {
            session.client.batch_execute("SET statement_timeout = 1000").await?;
            session.client.batch_execute(&format!("SET meshrow.after = '{token}'")).await?;
        }
        let (strict, other_region, millis) = match mode {
            Mode::Plain => ("off", "off", 0),
            Mode::Strict => ("on", "off", 3000),
            Mode::OtherRegion => ("off", "on", 3000),
        };
        let dialect = if plan.is_translated() { "postgres" } else { "sqlite" };
        let settings = format!(
            "SET meshrow.strict = {strict}; SET meshrow.other_region = {other_region}; \
             SET statement_timeout = {millis}; SET meshrow.dialect = {dialect}"
        );
        session.client.batch_execute(&settings).await?;
        let earlier = session.token();
        loop {
            match self.run(&session.client, workload, plan).await {
                Err(error) if self.was_overtaken(&error, plan) => {
                    self.conflicts.push(Instant::now());
                    self.committing = false;
                    session.client.batch_execute("ROLLBACK").await?;
                }
                reply => break reply?,
            }
        }
        let token = session.token().filter(|token| Some(token) != earlier.as_ref());
        // `meshrow.after` would bind the session's later writes too.
        self.session = Some(session).filter(|_| plan.after.is_none());
        Ok(token)
    }

    /// At `READ COMMITTED`, as in PostgreSQL, another's row may come between a `DELETE` that found none
    /// and the `INSERT` after it. No other collision is excused.
    fn was_overtaken(&self, error: &Error, plan: &Plan) -> bool {
        let Some(error) = error.as_db_error() else { return false };
        let may_collide =
            self.deleted_nothing && !self.committing && plan.route != Route::Serializable;
        *error.code() == SqlState::T_R_SERIALIZATION_FAILURE
            || may_collide
                && *error.code() == SqlState::UNIQUE_VIOLATION
                && error.message().ends_with("contest.k")
    }

    async fn run(
        &mut self,
        client: &Client,
        workload: &Workload,
        plan: &Plan,
    ) -> Result<(), Error> {
        self.messages.clear();
        self.deleted_nothing = false;
        if plan.route == Route::Statement {
            let (sql, values) = workload.lone_statement(plan);
            let statement = client.prepare(&sql).await?;
            self.committing = true;
            client.execute_raw(&statement, values).await?;
        } else if plan.route == Route::Batch || self.conflicts.len() >= BLOCK_TRIES {
            self.committing = true;
            self.send(client, &workload.statements(plan).join("; ")).await?;
        } else {
            let serializable = plan.route == Route::Serializable;
            let begin = if serializable { "BEGIN ISOLATION LEVEL SERIALIZABLE" } else { "BEGIN" };
            client.batch_execute(begin).await?;
            for step in workload.steps(plan) {
                self.step(client, step).await?;
            }
            self.committing = true;
            client.batch_execute("COMMIT").await?;
        }
        Ok(())
    }

    async fn step(&mut self, client: &Client, step: Step) -> Result<(), Error> {
        match step {
            Step::Sql(sql) => {
                self.send(client, &sql).await?;
                if sql.starts_with("DELETE") && sql.contains("contest") {
                    self.deleted_nothing = matches!(
                        self.messages.last(),
                        Some(SimpleQueryMessage::CommandComplete(0))
                    );
                }
                Ok(())
            }
            Step::Collide(sql) => match client.batch_execute(&sql).await {
                Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => Ok(()),
                Err(error) => Err(error),
                // The transaction did not see its own write. This fails it, with the reason.
                Ok(()) => client.batch_execute("SELECT a_second_insert_of_one_key_passed").await,
            },
            Step::Copy { sql, csv } => {
                let mut sink = pin!(client.copy_in(&sql).await?);
                sink.send(Bytes::from(csv)).await?;
                sink.finish().await.map(drop)
            }
        }
    }

    /// Keeps the results that come before an error too.
    async fn send(&mut self, client: &Client, sql: &str) -> Result<(), Error> {
        let mut messages = pin!(client.simple_query_raw(sql).await?);
        while let Some(message) = messages.try_next().await? {
            self.messages.push(message);
        }
        Ok(())
    }

    /// The caller puts it back after a success, so no error leaves a transaction open.
    async fn session(&mut self, url: &str) -> Result<Session, Error> {
        match self.session.take().filter(|session| !session.client.is_closed()) {
            Some(session) => Ok(session),
            None => Session::open(url).await,
        }
    }
}

type Cell = Result<String, Failure>;

async fn first_cell(client: &Client, sql: &str) -> Result<Cell, Error> {
    let messages = client.simple_query(sql).await?;
    let cell = messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    Ok(cell.map(String::from).ok_or_else(|| malformed("a result has no row")))
}

async fn copy_out(client: &Client, sql: &str) -> Result<Cell, Error> {
    let copy = client.copy_out(&format!("COPY ({sql}) TO STDOUT (FORMAT csv)")).await?;
    let csv = String::from_utf8(copy.try_collect::<Vec<_>>().await?.concat()).unwrap_or_default();
    let cell = csv.strip_prefix('"').and_then(|csv| csv.strip_suffix("\"\n"));
    Ok(cell.map(|cell| cell.replace("\"\"", "\"")).ok_or_else(|| malformed("not one quoted cell")))
}

/// The manual lets a transaction lose its moment, if it says so with `40001`.
async fn repeat(client: &Client, sql: &str) -> Result<Cell, Error> {
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let first = first_cell(client, sql).await?;
    sleep(Duration::from_millis(20)).await;
    let second = first_cell(client, sql).await;
    client.batch_execute("ROLLBACK").await?;
    match second {
        Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => Ok(first),
        Ok(second) if second != first => Ok(Err(malformed("a repeated read changed"))),
        second => second,
    }
}

/// Only the contested row has two cells, and only the deleted rows have one.
fn written(token: Option<String>, messages: &[SimpleQueryMessage]) -> Result<Written, Failure> {
    let token = token.ok_or_else(|| malformed("a commit sent no new token"))?;
    let mut written = Written { token, found: None, deleted: Vec::new() };
    for message in messages {
        let SimpleQueryMessage::Row(row) = message else { continue };
        let id = |cell| row.get(cell).unwrap_or_default().parse::<Id>().map_err(malformed);
        match row.len() {
            2 => written.found = Some((id(0)?, id(1)?)),
            _ => written.deleted.push(id(0)?),
        }
    }
    Ok(written)
}

fn gave_up<T>(_: T) -> Failure {
    Failure::NoReply("the client gave up".into())
}

/// Gives an error the code that HTTP has for it.
fn failure(error: Error) -> Failure {
    let Some(error) = error.as_db_error() else { return Failure::NoReply(error.to_string()) };
    let code = match error.code() {
        &SqlState::CANNOT_CONNECT_NOW => "not_ready",
        &SqlState::UNDEFINED_TABLE => "bad_sql",
        other => other.code(),
    };
    Failure::Error { code: code.into(), message: error.message().into(), token: None }
}

/// The manual: `08007` is written, `40003` and a broken connection perhaps, and nothing else is.
fn write_failure(error: Error) -> Failure {
    let Some(reply) = error.as_db_error() else { return failure(error) };
    let (code, token) = match reply.code().code() {
        "08007" => match reply.detail().and_then(token_in) {
            Some(token) => ("unconfirmed", Some(token.into())),
            None => return malformed(format!("08007 has no token: {reply}")),
        },
        "40003" => ("unknown_outcome", None),
        "53000" => ("overloaded", None),
        code if code != "57P03" && reply.parsed_severity() == Some(Severity::Fatal) => {
            return Failure::NoReply(reply.to_string());
        }
        _ => return failure(error),
    };
    Failure::Error { code: code.into(), message: reply.message().into(), token }
}

fn token_in(detail: &str) -> Option<&str> {
    let mut words = detail.split(|c: char| !c.is_ascii_hexdigit() && c != '-');
    words.find(|word| word.split_once('-').is_some_and(|(a, b)| a.len() > 8 && b.len() > 8))
}
