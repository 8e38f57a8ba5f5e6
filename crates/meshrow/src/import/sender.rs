//! Keeps a few inserts under way, so that reading, parsing and writing overlap.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use meshrow_client::{Client, Retry, Statement, WriteOptions};
use tokio::task::JoinHandle;

const UNDER_WAY: usize = 6;
/// A transaction ends at either size. A node would run one of many more rows twice.
const TRANSACTION: (u64, usize) = (2000, 1 << 20);
/// The leader of the linearizable tables runs all claims in turn, and limits their time and size.
const FOR_LEADER: (u64, usize) = (500, meshrow_store::MAX_FORWARDED_BYTES / 4);
/// How long an insert is tried again after its first failure.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Sender<'a> {
    client: &'a Client,
    most_rows: u64,
    most_under_way: usize,
    /// Only a transaction of one statement is larger.
    pub room: usize,
    /// The next transaction, with its rows and its size.
    gathered: (Vec<Statement>, u64, usize),
    /// It is sent only once it has this many rows, whatever its size.
    least_rows: u64,
    /// Oldest first, each with its count of rows.
    under_way: VecDeque<(JoinHandle<Result<()>>, u64)>,
    /// How many have been committed.
    pub rows: u64,
}

impl<'a> Sender<'a> {
    pub fn new(client: &'a Client, is_linearizable: bool) -> Self {
        let (most_rows, room) =
            if is_linearizable { FOR_LEADER } else { (TRANSACTION.0, usize::MAX) };
        let (gathered, least_rows, under_way, rows) = Default::default();
        Self {
            client,
            most_rows,
            most_under_way: UNDER_WAY,
            room,
            gathered,
            least_rows,
            under_way,
            rows,
        }
    }

    /// Makes each transaction wait for the one before it.
    pub fn keep_order(&mut self) {
        self.most_under_way = 0;
    }

    /// Puts all statements into one transaction, until they have this many `rows`. With fewer, none is sent.
    pub async fn join(&mut self, rows: u64) -> Result<()> {
        self.finish().await.inspect(|()| self.least_rows = rows)
    }

    /// The error may be an earlier insert's.
    pub async fn send(&mut self, statement: Statement, rows: u64) -> Result<()> {
        if self.gathered.2 + statement.size() > self.room {
            self.start();
            self.wait_until(self.most_under_way).await?;
        }
        let (statements, all_rows, size) = &mut self.gathered;
        (*all_rows, *size) = (*all_rows + rows, *size + statement.size());
        statements.push(statement);
        if *all_rows < self.most_rows && *size < TRANSACTION.1 {
            return Ok(());
        }
        // Very long values would take too much memory otherwise.
        let most = if *size > 4 * TRANSACTION.1 { 0 } else { self.most_under_way };
        self.start();
        self.wait_until(most).await
    }

    fn start(&mut self) {
        if self.gathered.1 < self.least_rows {
            return;
        }
        self.least_rows = 0;
        let (statements, rows, _) = std::mem::take(&mut self.gathered);
        if !statements.is_empty() {
            self.under_way.push_back((tokio::spawn(insert(self.client.clone(), statements)), rows));
        }
    }

    /// Waits for all, even after an error, and gives the first.
    pub async fn finish(&mut self) -> Result<()> {
        self.start();
        self.wait_until(0).await
    }

    async fn wait_until(&mut self, most: usize) -> Result<()> {
        let mut outcome = Ok(());
        for (task, rows) in self.under_way.drain(..self.under_way.len().saturating_sub(most)) {
            outcome = outcome.and(task.await?.inspect(|()| self.rows += rows));
        }
        outcome
    }
}

async fn insert(client: Client, statements: Vec<Statement>) -> Result<()> {
    let (mut retry, mut options) = (Retry::default().after_answer(), WriteOptions::default());
    let mut first_failure = None;
    while let Err(error) = client.execute_keyed(&statements, &mut options).await {
        let is_safe = !error.may_have_committed() || options.idempotency_key.is_some();
        let is_late = first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE;
        if !is_safe || is_late || !retry.may_pass(&error) {
            return Err(error.into());
        }
        retry.pause().await;
    }
    Ok(())
}
