//! Live queries: streams of the changes to any `SELECT`'s result.
//!
//! 1. The writer tells the [`Feed`] which keys each commit changed.
//! 2. A worker thread, called a *lane*, takes a snapshot of the database and reads from the feed
//!    which keys changed since its last one.
//! 3. Each of the lane's subscriptions runs again the parts of its query that those keys may
//!    affect. It compares the rows with its last result, and appends the difference to a bounded
//!    log.
//! 4. Any number of listeners follow that log, each at its own pace.
//!
//! Quick subscriptions share a lane and light ones another, or several once they are many. A heavy one
//! gets its own.
//!
//! The `plan` module works out which changes cannot affect a query. Where it cannot tell, the whole
//! query runs again. SQLite evaluates every expression, except the aggregates that `totals`
//! maintains incrementally.

mod aggregate;
mod changes;
mod error;
mod identity;
mod kept;
mod lane;
mod lines;
mod listener;
mod members;
mod plan;
mod query;
mod queue;
mod result;
mod room;
mod stream;
mod subscription;
mod totals;
mod unheard;
mod unread;
mod view;
mod watches;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Statement, ValueRef};
use meshrow_schema::lexer;
use meshrow_store::{Caller, Column, Feed, Readers, RowSink, budget};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::lane::{Kind, Lanes};
pub use crate::listener::{Listener, Start, Tokens};
use crate::room::{Room, Share};
pub use crate::stream::Id;
use crate::stream::Stream;
use crate::subscription::{Subscription, Topic};
pub use crate::unread::{Flow, Gauge};

const MAX_SUBSCRIPTIONS: usize = 10_000;
/// The queries in one stream.
const MAX_QUERIES: usize = 64;
/// A subscription's statements and parameters, which stay in memory with it.
const MAX_STATEMENT_BYTES: usize = 256 << 10;

/// A node's subscriptions, as one caller may use them. Clones share them.
#[derive(Clone)]
pub struct Live(Arc<Shared>, Caller);

struct Shared {
    readers: Mutex<Readers>,
    feed: Feed,
    lanes: Lanes,
    streams: Mutex<Streams>,
}

#[derive(Default)]
struct Streams {
    by_id: HashMap<Id, Arc<Stream>>,
    /// Clients of one [audience](Caller::audience) that ask for the same thing share one subscription.
    by_topic: HashMap<(u64, u128), Arc<Stream>>,
    room: Arc<Room>,
}

impl Live {
    /// Follows the database that `readers` read. Its writer must report every commit to `feed`.
    pub fn new(readers: Readers, feed: Feed) -> Self {
        let readers = Mutex::new(readers);
        let shared = Shared { readers, feed, lanes: Lanes::default(), streams: Mutex::default() };
        Self(Arc::new(shared), Caller::default())
    }

    /// The same subscriptions, within this caller's grants.
    pub fn for_caller(&self, caller: &Caller) -> Self {
        Self(self.0.clone(), caller.clone())
    }

    /// Goes on with other readers. Subscriptions end if the ones that they follow are withdrawn.
    pub fn use_readers(&self, readers: Readers) {
        *self.0.readers.lock() = readers;
    }

    /// Listens to a query, and starts following it if nobody does yet.
    pub async fn subscribe(&self, query: Checked, start: Start) -> Result<Listener, ApiError> {
        self.listen(
            query.hash,
            Topic::Queries { statements: query.statements, numbered: query.numbered },
            start,
        )
        .await
    }

    /// Listens to the keys of a table's changed rows, from now on.
    pub async fn updates(&self, table: &str, boundaries: bool) -> Result<Listener, ApiError> {
        self.1.check_read(table)?;
        let start = Start { boundaries, skip_rows: true, ..Start::default() };
        let hash = !xxh3_128(table.to_ascii_lowercase().as_bytes());
        self.listen(hash, Topic::Updates(table.to_owned()), start).await
    }

    /// Listens to a subscription by its id.
    pub async fn resume(&self, id: &str, start: Start) -> Result<Listener, ApiError> {
        let listener = {
            let streams = self.0.streams.lock();
            let stream = id.parse().ok().and_then(|id| streams.by_id.get(&id));
            let stream =
                stream.filter(|it| self.1.reads_all() || it.caller.audience() == self.1.audience());
            let unknown = format!("start over: this node has no subscription {id:?}");
            Listener::new(stream.ok_or_else(|| ApiError::new(Code::NotFound, unknown))?, start)
        };
        listener.begin(&self.0.feed).await
    }

    /// A change from which a subscription includes all that was committed before this call.
    pub async fn position(&self, id: &str) -> Result<u64, ApiError> {
        Ok(self.resume(id, Start { skip_rows: true, ..Start::default() }).await?.last())
    }

    /// Updates the queries that read `meshrow_members`. Call it once readers see the change.
    pub fn members_changed(&self) {
        self.0.feed.call();
    }

    /// Ends every subscription, and tells its listeners to start over for this reason.
    pub fn end_all(&self, reason: &str) {
        let streams = std::mem::take(&mut *self.0.streams.lock());
        streams.by_id.values().for_each(|stream| stream.end(error::start_over(reason)));
        self.0.feed.call();
    }

    /// How many subscriptions are being followed.
    pub fn count(&self) -> usize {
        self.0.streams.lock().by_id.len()
    }

    /// How many times a subscription has run a query in full.
    pub fn count_full_runs(&self) -> u64 {
        self.0.lanes.full_runs.load(Relaxed)
    }

    async fn listen(&self, hash: u128, topic: Topic, start: Start) -> Result<Listener, ApiError> {
        let (listener, fresh) = {
            let mut streams = self.0.streams.lock();
            match streams.by_topic.get(&(self.1.audience(), hash)) {
                Some(stream) => (Listener::new(stream, start), None),
                None => {
                    let stream = streams.add(&self.1, hash, start)?;
                    (Listener::new(&stream, start), Some(Subscription::new(stream, topic)))
                }
            }
        };
        if let Some(subscription) = fresh {
            lane::admit(&self.0, subscription, Kind::Light);
        }
        listener.begin(&self.0.feed).await
    }
}

/// What a client may subscribe to.
pub struct Checked {
    statements: Vec<Statement>,
    /// Each line says which query it belongs to.
    numbered: bool,
    hash: u128,
}

impl Checked {
    /// Refuses what a client may not subscribe to. It blocks while the statement compiles.
    pub fn new(statement: Statement, readers: &Readers, caller: &Caller) -> Result<Self, ApiError> {
        let hash = Self::hash(&statement)?;
        Ok(Self {
            statements: vec![Self::check(statement, readers, caller)?],
            numbered: false,
            hash,
        })
    }

    /// The same for a stream of several queries, with boundaries in common.
    pub fn several(
        statements: Vec<Statement>,
        readers: &Readers,
        caller: &Caller,
    ) -> Result<Self, ApiError> {
        if !(1..=MAX_QUERIES).contains(&statements.len()) {
            let message = format!("a stream takes from 1 to {MAX_QUERIES} queries");
            return Err(ApiError::new(Code::BadRequest, message));
        }
        let hash = Self::hash(&("several", &statements))?;
        let checked = statements.into_iter().enumerate().map(|(index, statement)| {
            Self::check(statement, readers, caller)
                .map_err(|error| ApiError { statement: Some(index), ..error })
        });
        Ok(Self { statements: checked.collect::<Result<_, _>>()?, numbered: true, hash })
    }

    fn hash(statements: &impl serde::Serialize) -> Result<u128, ApiError> {
        let text = serde_json::to_vec(statements).map_err(error::internal)?;
        if text.len() > MAX_STATEMENT_BYTES {
            let limit = MAX_STATEMENT_BYTES >> 10;
            let message = format!("a subscription's statement is over the limit of {limit} KiB");
            return Err(ApiError::new(Code::TooLarge, message));
        }
        Ok(xxh3_128(&text))
    }

    fn check(
        statement: Statement,
        readers: &Readers,
        caller: &Caller,
    ) -> Result<Statement, ApiError> {
        let tokens = lexer::tokenize(&statement.sql);
        let first = tokens.iter().find(|token| !token.is(";"));
        let Some(first) = first.filter(|token| token.is_any(&["SELECT", "WITH", "VALUES"])) else {
            return Err(ApiError::new(Code::BadSql, "only a SELECT can be subscribed to"));
        };
        // The sandbox judges the statement and its parameters without running it.
        let sql = statement.sql[first.offset..].to_owned();
        let explain = Statement::with_params(format!("EXPLAIN {sql}"), statement.params);
        let deadline = Instant::now() + Duration::from_secs(60);
        // Its errors would tell of any table, so the grants come first.
        readers.schema()?.convert_for(&explain, caller)?;
        readers.query(&explain, deadline, None, &mut Discarded)?;
        Ok(Statement { sql, ..explain })
    }
}

struct Discarded;

impl RowSink for Discarded {
    fn columns(&mut self, _: &[Column<'_>]) -> Result<(), ApiError> {
        Ok(())
    }

    fn row(&mut self, _: &[ValueRef<'_>]) -> Result<(), ApiError> {
        Ok(())
    }
}

impl Streams {
    fn add(&mut self, caller: &Caller, hash: u128, start: Start) -> Result<Arc<Stream>, ApiError> {
        if start.from.is_some() {
            return Err(error::start_over("this node is not following that query"));
        }
        if self.by_id.len() >= MAX_SUBSCRIPTIONS
            && !self.make_room(|_| true)
            && !caller.is_janitor()
        {
            let message = format!("this node has {MAX_SUBSCRIPTIONS} subscriptions already");
            return Err(ApiError::new(Code::Overloaded, message));
        }
        budget::check_to_keep()?;
        let stream = Arc::new(Stream::new(caller.clone(), hash, Share::of(self.room.clone())));
        self.by_id.insert(stream.id, stream.clone());
        self.by_topic.insert((caller.audience(), hash), stream.clone());
        Ok(stream)
    }

    /// Ends the one of these that has had no listener for longest, and says whether there was any.
    fn make_room(&mut self, among: impl Fn(&Stream) -> bool) -> bool {
        let unheard = self.by_id.values().filter(|it| !it.has_listeners() && among(it));
        let oldest = unheard.min_by_key(|it| *it.left_at.lock()).cloned();
        oldest.inspect(|it| self.end(it, error::start_over("nobody was listening"))).is_some()
    }

    /// Forgets a stream, so that the next client to ask for its topic starts a new one.
    fn end(&mut self, stream: &Stream, error: ApiError) {
        if self.by_id.remove(&stream.id).is_some() {
            self.by_topic.remove(&(stream.caller.audience(), stream.hash));
        }
        stream.end(error);
    }
}
