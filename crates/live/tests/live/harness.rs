//! A database that can be subscribed to, and a client that folds a stream.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_api::{ApiError, ChangeKind, QueryEvent, Statement, Value};
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_live::{Checked, Listener, Live, Start};
use meshrow_store::{Collected, Database, Feed, Limits, Readers};

const PATIENCE: Duration = Duration::from_secs(60);
pub const BOUNDARIES: Start =
    Start { from: None, skip_rows: false, boundaries: true, incremental: false };

/// A result's rows, as sorted JSON.
pub type Rows = Vec<String>;

pub struct Node {
    pub live: Live,
    pub db: Database,
    pub readers: Readers,
    origin: OriginId,
    pub clock: u64,
    _dir: tempfile::TempDir,
}

impl Node {
    pub fn new(origin: u64, schema: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (path, feed) = (dir.path().join("data.db"), Feed::default());
        let (mut db, readers) = (Database::open(&path).unwrap(), Readers::open(&path));
        db.report_to(feed.clone());
        let live = Live::new(readers.clone(), feed);
        let mut node = Self { live, db, readers, origin: OriginId(origin), clock: 0, _dir: dir };
        node.migrate(schema);
        node
    }

    pub fn migrate(&mut self, ddl: &str) {
        let change = meshrow_schema::plan(self.db.catalog(), &[ddl]).unwrap();
        self.db.begin().unwrap();
        assert!(self.db.apply_schema(&change.encode()).unwrap());
        self.db.commit().unwrap();
    }

    /// Runs a transaction in the open batch, and gives its effects unless it was refused.
    pub fn run(&mut self, statements: &[Statement]) -> Option<(HlcTimestamp, Bytes)> {
        self.clock += 1;
        let stamp = HlcTimestamp { time: self.clock, origin: self.origin };
        Some((stamp, self.db.run_local(statements, stamp, &Limits::default()).ok()?.rows))
    }

    #[track_caller]
    pub fn write(&mut self, sql: &str) {
        self.db.begin().unwrap();
        self.run(&sql.split(';').map(Statement::from).collect::<Vec<_>>()).unwrap();
        self.db.commit().unwrap();
    }

    #[track_caller]
    pub fn query(&self, statement: &Statement) -> Rows {
        let mut sink = Collected::with_limit(usize::MAX);
        let ran = self.readers.query(statement, Instant::now() + PATIENCE, None, &mut sink);
        ran.unwrap_or_else(|error| panic!("{}: {error}", statement.sql));
        sorted(sink.rows.iter())
    }

    pub async fn listen(
        &self,
        query: impl Into<Statement>,
        start: Start,
    ) -> Result<Client, ApiError> {
        let checked =
            Checked::new(query.into(), &self.readers, meshrow_store::Caller::unlimited())?;
        self.live.subscribe(checked, start).await.map(Client::new)
    }

    /// Subscribes, and reads the first result.
    pub async fn subscribe(&self, query: impl Into<Statement>) -> Client {
        let mut client = self.listen(query, BOUNDARIES).await.unwrap();
        client.step().await.unwrap();
        client
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.live.end_all("the test is over");
    }
}

fn sorted<'a>(rows: impl Iterator<Item = &'a Vec<Value>>) -> Rows {
    let mut rows: Rows = rows.map(|row| serde_json::to_string(row).unwrap()).collect();
    rows.sort();
    rows
}

/// Folds a stream, and checks that each event fits what came before.
pub struct Client {
    pub listener: Listener,
    unread: std::collections::VecDeque<QueryEvent>,
    pub rows: BTreeMap<u64, Vec<Value>>,
    pub last_id: u64,
}

impl Client {
    pub fn new(listener: Listener) -> Self {
        Self { listener, unread: Default::default(), rows: BTreeMap::new(), last_id: 0 }
    }

    pub fn result(&self) -> Rows {
        sorted(self.rows.values())
    }

    pub async fn event(&mut self) -> QueryEvent {
        while self.unread.is_empty() {
            let lines = tokio::time::timeout(PATIENCE, self.listener.next()).await;
            let lines = lines.expect("the stream is silent").expect("the stream has ended");
            let events = serde_json::Deserializer::from_slice(&lines).into_iter();
            self.unread.extend(events.map(Result::<QueryEvent, _>::unwrap));
        }
        self.unread.pop_front().unwrap()
    }

    /// Reads to the end of the first result or to a boundary, and gives the changes on the way.
    pub async fn step(&mut self) -> Result<Vec<String>, String> {
        let mut changes = Vec::new();
        loop {
            match self.event().await {
                QueryEvent::Columns(_) => {}
                QueryEvent::Row(row, cells) => assert!(self.rows.insert(row, cells).is_none()),
                QueryEvent::EndOfQuery { change_id, .. } => {
                    self.last_id = change_id.unwrap();
                    return Ok(changes);
                }
                QueryEvent::Change(kind, row, cells, id) => {
                    changes.push(format!("{kind:?} {}", serde_json::to_string(&cells).unwrap()));
                    self.apply(kind, row, cells);
                    assert_eq!(id, std::mem::replace(&mut self.last_id, id) + 1);
                }
                QueryEvent::Notify(kind, key) => {
                    changes.push(format!("{kind:?} {}", serde_json::to_string(&key).unwrap()));
                }
                QueryEvent::Boundary { change_id, .. } => {
                    assert!(change_id == self.last_id || self.last_id == 0);
                    return Ok(changes);
                }
                QueryEvent::Of(..) => panic!("the stream has several queries"),
                QueryEvent::Error(error) => return Err(error),
            }
        }
    }

    /// The changes of the next step that has any.
    pub async fn changes(&mut self) -> Vec<String> {
        let started = Instant::now();
        loop {
            let changes = self.step().await.unwrap();
            if !changes.is_empty() {
                return changes;
            }
            assert!(started.elapsed() < PATIENCE, "no change came");
        }
    }

    fn apply(&mut self, kind: ChangeKind, row: u64, cells: Vec<Value>) {
        match kind {
            ChangeKind::Insert => assert!(self.rows.insert(row, cells).is_none()),
            ChangeKind::Update => assert!(self.rows.insert(row, cells).is_some()),
            ChangeKind::Delete => assert_eq!(self.rows.remove(&row), Some(cells)),
        }
    }
}

/// A table `n(i)` of the numbers from 1 to `count`, to put before a statement.
pub fn numbers(count: u64) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}
