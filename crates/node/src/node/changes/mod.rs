//! Streams the change feed. Each consumer reads the log at its own pace, and holds nothing up.

mod audience;
mod lines;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, FeedGap, FeedLine};
use meshrow_core::control::Control;
use meshrow_core::mapped;
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_history::feed::{Cursor, Gap, Goal};
use meshrow_schema::Names;
use meshrow_store::{Caller, Schema, SchemaHistory, budget};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use self::audience::{Audience, Share};
use self::lines::Lines;
use super::{Node, internal, unblock};
use crate::block_in_place;

const MAX_CONSUMERS: usize = 128;
/// How much of the log is read at once.
const PULL_BYTES: u64 = 128 << 10;
/// The memory that such a read may take. Its last record may have 1 MiB, and a longer one is mapped.
const PULL_MEMORY: usize = 2 << 20;
/// How long a consumer waits before it asks for that memory again.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(250);
/// A consumer gets its cursor at least this often, so that it can tell a node that is gone.
const HEARTBEAT: Duration = Duration::from_secs(5);
/// A large fleet's cursor is long, and follows the last only after this time for each of its bytes.
const TIME_FOR_CURSOR_BYTE: Duration = Duration::from_micros(10);

static CONSUMERS: Semaphore = Semaphore::const_new(MAX_CONSUMERS);
/// One commit wakes every consumer. Together their reads would reserve 256 MiB.
static PULLS: Semaphore = Semaphore::const_new(8);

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
    /// What the tables have been called up to that version of the schema, unless it follows all.
    names: Option<(u64, Names)>,
    cursor: Cursor,
    /// The version of the schema at the cursor, once that is known.
    schema_version: Option<u64>,
    lines: Lines,
    /// The earliest and the latest time at which it gets its cursor again.
    next_cursor: (Instant, Instant),
}

impl Node {
    /// Gives lines of [`FeedLine`] for all that follows `from`, or else for all that this node applies
    /// from now on. It keeps to `tables`, if any are given.
    pub async fn changes(
        &self,
        mut from: Option<Cursor>,
        tables: &[&str],
        caller: Caller,
    ) -> Result<mpsc::Receiver<Bytes>, ApiError> {
        tables.iter().try_for_each(|name| caller.check_read(name))?;
        if let Some(cursor) = &mut from {
            cursor.complete(self.now().saturating_sub(self.0.started.elapsed().as_micros() as u64));
            // The stream tells of a gap.
            self.goal_of(cursor)?.ok();
        }
        self.check_followed(tables, from.as_ref()).await?;
        let audience = Audience::new(caller, tables);
        self.check_served(|name| audience.follows(name)).await?;
        budget::check_to_keep()?;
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
            names: None,
            cursor,
            schema_version: None,
            lines: Lines::new(chunks),
            next_cursor: (now, now),
        };
        consumer.put_cursor(after);
        tokio::spawn(async move {
            consumer.run().await;
            drop(place);
        });
        Ok(receiver)
    }

    /// It fails while this node cannot tell whether the cursor has a gap.
    fn goal_of(&self, cursor: &Cursor) -> Result<Result<Goal, Gap>, ApiError> {
        let (goal, is_in_doubt) =
            self.0.disk.with_fleet_state(|it| (cursor.goal(it), cursor.names_unknown_run(it)));
        // A node that is being rebuilt knows less than it did, which is no gap.
        self.readers()?;
        if goal.is_ok() && is_in_doubt {
            let error = "the cursor covers writes that this node has yet to hear of, and that may \
                         be lost: try again, here or on another node";
            return Err(ApiError::new(Code::NotReady, error));
        }
        Ok(goal)
    }

    /// Refuses a name that no table has, unless one may have had it at the cursor or since. A feed
    /// outlasts the drop of a table, so it may also resume with the last name of one.
    async fn check_followed(&self, tables: &[&str], from: Option<&Cursor>) -> Result<(), ApiError> {
        let number = || self.0.disk.with_fleet_state(|it| it.schema_number());
        let readers = self.readers()?;
        if tables.is_empty() || from.is_some_and(|it| it.schema_number() > number()) {
            return Ok(());
        }
        let (schema, names) =
            unblock(move || Ok((readers.schema()?, readers.with(SchemaHistory::names)?))).await?;
        let is_behind = from.is_some_and(|it| it.schema_number() < number());
        for name in tables {
            let mut former = names.tables.iter().flat_map(|it| it.names());
            let has_been = is_behind && former.any(|it| it.eq_ignore_ascii_case(name));
            let mut last = names.tables.iter().filter_map(|it| it.names().next());
            let was_last = from.is_some() && last.any(|it| it.eq_ignore_ascii_case(name));
            if !has_been && !was_last && schema.catalog().table(name).is_none() {
                return Err(ApiError::new(Code::NotFound, format!("there is no table {name}")));
            }
        }
        Ok(())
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
                // After a rename the feed can go on where it is, but it must give what `after` lacks.
                self.node.0.disk.with_fleet_state(|it| self.cursor.keep_within(it));
                let (latest, after) = self.node.present();
                let from = if gap == Gap::Renamed { &self.cursor } else { &latest };
                FeedLine::Gap(FeedGap {
                    reason: gap.reason().into(),
                    from: from.to_string(),
                    renamed: gap == Gap::Renamed,
                    after,
                })
            }
        };
        self.lines.put_line(&last);
        let _ = self.lines.flush().await;
    }

    async fn follow(&mut self) -> Result<std::convert::Infallible, End> {
        let (node, mut has_moved) = (self.node.clone(), false);
        loop {
            let committed = node.0.disk.next_commit();
            let (goal, audience) = (node.goal_of(&self.cursor)?, &self.audience);
            node.check_served(|name| audience.follows(name)).await?;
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
            self.lines.flush().await?;
            if is_reached {
                tokio::select! {
                    () = committed => {}
                    () = sleep_until(due(self.next_cursor, has_moved)) => {}
                    () = self.lines.closed() => return Err(End::Left),
                    () = node.stopping() => return Err(node.not_ready().into()),
                }
            }
        }
    }

    /// Says whether that was all that the goal wants.
    async fn send_some_of(&mut self, goal: &Goal) -> Result<bool, End> {
        let turn = PULLS.acquire().await;
        let Ok(room) = budget::reserve(PULL_MEMORY) else {
            drop(turn);
            sleep(SHORTAGE_PAUSE).await;
            return Ok(false);
        };
        let (txns, is_all, schema) = self.pull(goal).await?;
        drop((room, turn));
        if !self.audience.follows_all() {
            self.place_audience(schema.catalog().version).await?;
        }
        for txn in txns {
            self.send(&txn, &schema).await?;
        }
        Ok(is_all)
    }

    /// Some of what the goal wants, whether that is all, and a schema that is no older.
    async fn pull(&self, goal: &Goal) -> Result<(Vec<Txn>, bool, Arc<Schema>), End> {
        let (readers, wants) = (self.node.readers()?, goal.wants.clone());
        let log = self.node.0.disk.log().ok_or_else(|| self.node.not_ready())?;
        let (pulled, schema) =
            unblock(move || Ok((log.pull(&wants, PULL_BYTES), readers.schema()?))).await?;
        let pulled = pulled.ok_or(End::Gap(Gap::NotLogged))?;
        let payloads = pulled.records.into_iter().map(|it| match it.payload.len() {
            // It would keep the note too, for as long as the consumer stalls.
            len if len < it.note.len() && !mapped::is_mapped(&it.payload) => {
                it.payload.to_vec().into()
            }
            _ => it.payload,
        });
        let park = |payload: Bytes| match payload.len() >= budget::LONG_REPLY_BYTES {
            true => block_in_place(|| self.node.spool().park(payload)),
            false => payload,
        };
        let txns = payloads.map(|it| Txn::decode(park(it)).map_err(internal));
        Ok((txns.collect::<Result<_, _>>()?, pulled.remaining == 0, schema))
    }

    /// Tells the audience what the tables were called at the cursor. `latest` is this node's version
    /// of the schema.
    async fn place_audience(&mut self, latest: u64) -> Result<(), End> {
        let is_known = self.names.as_ref().is_some_and(|it| it.0 == latest);
        if is_known && self.schema_version.is_some() {
            return Ok(());
        }
        let version = match self.schema_version {
            Some(version) => version,
            None => self.find_schema_version().await?,
        };
        let readers = self.node.readers()?;
        let names = unblock(move || Ok(readers.with(SchemaHistory::names)?)).await?;
        if version < names.oldest {
            return Err(End::Gap(Gap::NamesForgotten));
        }
        self.audience.move_to(&names, version);
        self.names = Some((latest, names));
        Ok(())
    }

    /// The version that the next schema change starts from, or else this node's. It is noted as the
    /// cursor's, unless this node has yet to get that far.
    async fn find_schema_version(&mut self) -> Result<u64, End> {
        let (node, mut ahead) = (self.node.clone(), self.cursor.clone());
        let (disk, number) = (&node.0.disk, ahead.schema_number());
        let is_there = disk.with_fleet_state(|it| it.schema_number() >= number);
        let (reading, readers) = (node.begin_reading(), node.readers()?);
        let version = unblock(move || Ok(readers.schema()?)).await?.catalog().version;
        // Readers see a schema a moment before the fleet state has it.
        let seen = node.read_token(reading)?.ok_or_else(|| node.not_ready())?;
        node.wait_for(&[seen.parse().map_err(internal)?], None).await?;
        while disk.with_fleet_state(|it| it.schema_number() > ahead.schema_number()) {
            let goal = disk.with_fleet_state(|it| ahead.goal(it)).map_err(End::Gap)?;
            let (txns, ..) = self.pull(&goal).await?;
            if txns.is_empty() {
                return Err(End::Gap(Gap::NotLogged));
            }
            if let Some(next) = txns.iter().find_map(|txn| ahead.pass(txn).schema) {
                self.schema_version = Some(next - 1);
                return Ok(next - 1);
            }
        }
        self.schema_version = is_there.then_some(version);
        Ok(version)
    }

    async fn send(&mut self, txn: &Txn, schema: &Arc<Schema>) -> Result<(), End> {
        let (step, mut is_renamed) = (self.cursor.pass(txn), false);
        if let Some(version) = step.schema {
            self.lines.put_line(&FeedLine::Schema { version });
            self.schema_version = Some(version);
            if let Some((_, names)) = &self.names {
                is_renamed = self.audience.is_changed_by(names, version);
                self.audience.move_to(names, version);
            }
        }
        if let Some(&Control::Chosen(id)) = txn.control()
            && let Share::Row = self.audience.share(id, schema.catalog().table_by_id(id))
        {
            return Err(End::Gap(Gap::Chosen));
        }
        if !step.rows.is_empty() {
            self.lines.put_transaction(&step, schema.catalog(), &self.audience).await?;
        }
        if is_renamed { Err(End::Gap(Gap::Renamed)) } else { Ok(()) }
    }

    fn put_cursor(&mut self, after: Option<String>) {
        let (from, now) = (self.cursor.to_string(), Instant::now());
        self.next_cursor = (now + TIME_FOR_CURSOR_BYTE * from.len() as u32, now + HEARTBEAT);
        self.lines.put_line(&FeedLine::Resume { from, after });
    }
}
