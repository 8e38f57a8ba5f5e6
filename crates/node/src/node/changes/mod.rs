//! Streams the change feed. Each consumer reads the log at its own pace, and holds nothing up.

mod lines;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, FeedGap, FeedLine};
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_history::feed::{Cursor, Gap, Goal};
use meshrow_store::{Caller, Schema};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use self::lines::{Audience, Lines, put_line};
use super::{Node, internal, unblock};

const MAX_CONSUMERS: usize = 128;
/// How much of the log is read at once.
const PULL_BYTES: u64 = 512 << 10;
const CHUNK_BYTES: usize = 32 << 10;
/// A consumer gets its cursor at least this often, so that it can tell a node that is gone.
const HEARTBEAT: Duration = Duration::from_secs(5);
/// A large fleet's cursor is long, and follows the last only after this time for each of its bytes.
const TIME_FOR_CURSOR_BYTE: Duration = Duration::from_micros(10);

static CONSUMERS: Semaphore = Semaphore::const_new(MAX_CONSUMERS);

/// Why a stream ends.
enum End {
    Gap(Gap),
    Error(ApiError),
    Left,
}

impl From<ApiError> for End {
    fn from(error: ApiError) -> Self {
        Self::Error(error)
    }
}

struct Consumer {
    node: Node,
    audience: Audience,
    cursor: Cursor,
    chunks: mpsc::Sender<Bytes>,
    unsent: Vec<u8>,
    /// The earliest and the latest time at which it gets its cursor again.
    next_cursor: (Instant, Instant),
}

impl Node {
    /// Gives lines of [`FeedLine`] for all that follows `from`, or else for all that this node applies
    /// from now on. It keeps to `tables`, if any are given.
    pub async fn changes(
        &self,
        from: Option<Cursor>,
        tables: &[&str],
        caller: Caller,
    ) -> Result<mpsc::Receiver<Bytes>, ApiError> {
        let readers = self.readers()?;
        let schema = unblock(move || Ok(readers.schema()?)).await?;
        let id = |name: &&str| {
            caller.check_read(name)?;
            let absent = || ApiError::new(Code::NotFound, format!("there is no table {name}"));
            schema.catalog().table(name).map(|table| table.id).ok_or_else(absent)
        };
        let audience =
            Audience { tables: tables.iter().map(id).collect::<Result<_, _>>()?, caller };
        let place = CONSUMERS.try_acquire().map_err(|_| {
            ApiError::new(
                Code::Overloaded,
                format!("{MAX_CONSUMERS} clients follow this node's changes already"),
            )
        })?;
        let (latest, after) = self.present();
        let (after, cursor) = (from.is_none().then_some(after), from.unwrap_or(latest));
        let ((chunks, receiver), now) = (mpsc::channel(2), Instant::now());
        let mut consumer = Consumer {
            node: self.clone(),
            audience,
            cursor,
            chunks,
            unsent: Vec::new(),
            next_cursor: (now, now),
        };
        consumer.put_cursor(after);
        tokio::spawn(async move {
            consumer.run().await;
            drop(place);
        });
        Ok(receiver)
    }

    /// A cursor and a token for all that this node holds.
    fn present(&self) -> (Cursor, String) {
        let (cursor, position) = self.0.disk.with_fleet_state(|it| (Cursor::at(it), it.position()));
        (cursor, Token::from(position).to_string())
    }
}

impl Consumer {
    async fn run(mut self) {
        let Err(end) = self.follow().await;
        let last = match end {
            End::Left => return,
            End::Error(error) => FeedLine::Error(error.error),
            End::Gap(gap) => {
                let (from, after) = self.node.present();
                FeedLine::Gap(FeedGap {
                    reason: gap.reason().into(),
                    from: from.to_string(),
                    after,
                })
            }
        };
        put_line(&mut self.unsent, &last);
        let _ = self.flush().await;
    }

    async fn follow(&mut self) -> Result<std::convert::Infallible, End> {
        let (node, mut has_moved) = (self.node.clone(), false);
        loop {
            let committed = node.0.disk.next_commit();
            let goal = node.0.disk.with_fleet_state(|fleet_state| self.cursor.goal(fleet_state));
            // A node that is being rebuilt knows less than it did, which is no gap.
            node.readers()?;
            let goal = goal.map_err(End::Gap)?;
            has_moved |= !goal.wants.is_empty();
            let is_reached = goal.wants.is_empty() || self.send_some_of(&goal).await?;
            if is_reached {
                self.cursor.reach(&goal);
            }
            let due = |(earliest, latest), has_moved| if has_moved { earliest } else { latest };
            if Instant::now() >= due(self.next_cursor, has_moved) {
                self.put_cursor(None);
                has_moved = false;
            }
            self.flush().await?;
            if is_reached {
                tokio::select! {
                    () = committed => {}
                    () = sleep_until(due(self.next_cursor, has_moved)) => {}
                    () = self.chunks.closed() => return Err(End::Left),
                    () = node.stopping() => return Err(node.not_ready().into()),
                }
            }
        }
    }

    /// Says whether that was all that the goal wants.
    async fn send_some_of(&mut self, goal: &Goal) -> Result<bool, End> {
        let (readers, wants) = (self.node.readers()?, goal.wants.clone());
        let log = self.node.0.disk.log().ok_or_else(|| self.node.not_ready())?;
        let (pulled, schema) =
            unblock(move || Ok((log.pull(&wants, PULL_BYTES), readers.schema()?))).await?;
        let pulled = pulled.ok_or(End::Gap(Gap::NotLogged))?;
        for record in pulled.records {
            self.send(&Txn::decode(record.payload).map_err(internal)?, &schema).await?;
        }
        Ok(pulled.remaining == 0)
    }

    async fn send(&mut self, txn: &Txn, schema: &Arc<Schema>) -> Result<(), End> {
        let step = self.cursor.pass(txn);
        if let Some(version) = step.schema {
            put_line(&mut self.unsent, &FeedLine::Schema { version });
        }
        if step.rows.is_empty() {
            return Ok(());
        }
        let mut lines = Lines::new(&step, schema.catalog(), &self.audience);
        while !lines.fill(&mut self.unsent, CHUNK_BYTES)? {
            flush(&self.chunks, &mut self.unsent).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn put_cursor(&mut self, after: Option<String>) {
        let (from, now) = (self.cursor.to_string(), Instant::now());
        self.next_cursor = (now + TIME_FOR_CURSOR_BYTE * from.len() as u32, now + HEARTBEAT);
        put_line(&mut self.unsent, &FeedLine::Resume { from, after });
    }

    async fn flush(&mut self) -> Result<(), End> {
        flush(&self.chunks, &mut self.unsent).await
    }
}

async fn flush(chunks: &mpsc::Sender<Bytes>, unsent: &mut Vec<u8>) -> Result<(), End> {
    if unsent.is_empty() {
        return if chunks.is_closed() { Err(End::Left) } else { Ok(()) };
    }
    chunks.send(std::mem::take(unsent).into()).await.map_err(|_| End::Left)
}
