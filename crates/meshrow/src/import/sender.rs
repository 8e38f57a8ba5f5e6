//! Keeps a few inserts under way, so that reading, parsing and writing overlap.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use meshrow_client::{Client, Code, Error, Statement, WriteOptions};
use tokio::task::JoinHandle;

const UNDER_WAY: usize = 6;
/// A transaction ends at either size. A node would run one of many more rows twice.
const TRANSACTION: (u64, usize) = (2000, 1 << 20);
/// The leader of the linearizable tables runs all claims in turn, and limits their time and size.
const FOR_LEADER: (u64, usize) = (500, meshrow_store::MAX_FORWARDED_BYTES / 4);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const MAX_TRIES: u32 = 300;

pub struct Sender<'a> {
    client: &'a Client,
    most_rows: u64,
    /// Only a transaction of one statement is larger.
    pub room: usize,
    /// The next transaction, with its rows and its size.
    gathered: (Vec<Statement>, u64, usize),
    /// Oldest first, each with its count of rows.
    under_way: VecDeque<(JoinHandle<Result<()>>, u64)>,
    /// How many have been committed.
    pub rows: u64,
}

impl<'a> Sender<'a> {
    pub fn new(client: &'a Client, is_linearizable: bool) -> Self {
        let (most_rows, room) =
            if is_linearizable { FOR_LEADER } else { (TRANSACTION.0, usize::MAX) };
        let (gathered, under_way) = Default::default();
        Self { client, most_rows, room, gathered, under_way, rows: 0 }
    }

    /// The error may be an earlier insert's.
    pub async fn send(&mut self, statement: Statement, rows: u64) -> Result<()> {
        if self.gathered.2 + statement.size() > self.room {
            self.start();
            self.wait_until(UNDER_WAY).await?;
        }
        let (statements, all_rows, size) = &mut self.gathered;
        (*all_rows, *size) = (*all_rows + rows, *size + statement.size());
        statements.push(statement);
        if *all_rows < self.most_rows && *size < TRANSACTION.1 {
            return Ok(());
        }
        // Very long values would take too much memory otherwise.
        let most = if *size > 4 * TRANSACTION.1 { 0 } else { UNDER_WAY };
        self.start();
        self.wait_until(most).await
    }

    fn start(&mut self) {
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
    let (mut tries, mut options) = (0, WriteOptions::default());
    loop {
        tries += 1;
        let outcome = client.execute_keyed(&statements, &mut options).await;
        let is_reply_lost = |error: &Error| {
            matches!(error, Error::Interrupted { .. }) || error.code() == Some(Code::UnknownOutcome)
        };
        let may_repeat = |error: &Error| {
            error.is_retryable() || options.idempotency_key.is_some() && is_reply_lost(error)
        };
        match outcome {
            Err(error) if may_repeat(&error) && tries < MAX_TRIES => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}
