//! Keeps a few inserts under way, so that reading, parsing and writing overlap.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use meshrow_client::{Client, Statement};
use tokio::task::JoinHandle;

const UNDER_WAY: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const MAX_TRIES: u32 = 300;

pub struct Sender<'a> {
    client: &'a Client,
    /// Oldest first, each with its count of rows.
    under_way: VecDeque<(JoinHandle<Result<()>>, u64)>,
    /// How many have been committed.
    pub rows: u64,
}

impl<'a> Sender<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, under_way: VecDeque::new(), rows: 0 }
    }

    /// The error may be an earlier insert's.
    pub async fn send(&mut self, statement: Statement, rows: u64) -> Result<()> {
        // Very long values would take too much memory otherwise.
        let most = if statement.size() > 4 << 20 { 0 } else { UNDER_WAY };
        self.under_way.push_back((tokio::spawn(insert(self.client.clone(), statement)), rows));
        self.wait_until(most).await
    }

    /// Waits for all, even after an error, and gives the first.
    pub async fn finish(&mut self) -> Result<()> {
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

async fn insert(client: Client, statement: Statement) -> Result<()> {
    let statements = [statement];
    let mut tries = 0;
    loop {
        tries += 1;
        match client.execute(&statements).await {
            Err(error) if error.is_retryable() && tries < MAX_TRIES => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}
