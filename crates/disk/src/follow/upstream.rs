//! What a node keeps for all of its followers together.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use meshrow_core::follow::{Crossing, Cursor, Gone, Place, Ring, Scope};
use meshrow_core::ids::Micros;
use meshrow_core::rows::TableId;
use meshrow_store::{Schema, budget};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use super::following::Following;
use super::moment::Moment;
use super::notes::CROSSED;
use super::now;
use super::tail::Tail;
use crate::{Directory, Disk, Error};

/// How often streams are told how stale their upstream is.
pub(super) const BEAT: Duration = Duration::from_millis(250);
/// The ring takes one part in this many of the memory budget.
const RING_PART: usize = 32;

pub(super) struct Hub {
    state: RwLock<State>,
    news: watch::Sender<()>,
    pub streams: AtomicUsize,
    /// The node has held all that the fleet had acknowledged by this time.
    pub fresh_at: Mutex<Option<Micros>>,
}

struct State {
    ring: Ring,
    /// The schema and the scope of the ring's epoch.
    epoch: (Arc<Schema>, Scope),
    /// How often all streams have been ended.
    endings: u64,
}

impl Hub {
    pub fn new() -> Arc<Self> {
        let ring = Ring::new(budget::memory() / RING_PART);
        Arc::new(Self {
            state: RwLock::new(State { ring, epoch: Default::default(), endings: 0 }),
            news: watch::Sender::new(()),
            streams: AtomicUsize::new(0),
            fresh_at: Mutex::default(),
        })
    }

    pub fn end(&self) -> Option<Place> {
        self.state.read().ring.end()
    }

    /// Wakes every stream afterwards.
    pub fn change(&self, change: impl FnOnce(&mut Ring)) {
        change(&mut self.state.write().ring);
        self.news.send_replace(());
    }

    pub fn begin_epoch(&self, at: u64, schema: Arc<Schema>, scope: Scope) -> Result<u64, Error> {
        let (epoch, mut state) = (crate::random_id()?, self.state.write());
        state.ring.cut(Some(Place { epoch, at }));
        state.epoch = (schema, scope);
        self.news.send_replace(());
        Ok(epoch)
    }
}

#[derive(Clone)]
enum Source {
    Member(Arc<Tail>),
    Follower(Following),
}

/// Clones share it. A member does no work for it until a follower asks.
#[derive(Clone)]
pub struct Upstream {
    hub: Arc<Hub>,
    source: Source,
    dir: PathBuf,
}

/// Call it before the node's rows are replaced. It says nothing until they are.
pub(crate) fn note_crossing(dir: &Directory, crossing: Option<Crossing>) -> Result<(), Error> {
    Ok(crossing.map_or(Ok(()), |it| CROSSED.write(dir, &it))?)
}

impl Upstream {
    pub fn of_member(disk: &Disk) -> Self {
        let (hub, dir) = (Hub::new(), disk.shared.db_path.with_file_name(""));
        Self { source: Source::Member(Tail::new(disk.shared.clone(), hub.clone())), hub, dir }
    }

    pub fn of_follower(following: &Following) -> Self {
        let (hub, dir) = (following.hub().clone(), following.path().into());
        Self { hub, source: Source::Follower(following.clone()), dir }
    }

    /// How it last left a side of a fork. This blocks.
    pub fn crossing(&self) -> Option<Crossing> {
        CROSSED.read_at(&self.dir)
    }

    /// The tables as they are now. This blocks.
    pub fn freeze(&self) -> Result<Moment, Error> {
        match &self.source {
            Source::Member(tail) => tail.freeze(),
            Source::Follower(following) => following.freeze(),
        }
    }

    /// The schema and the scope under which a stream can begin there.
    pub fn epoch_of(&self, place: Place) -> Result<(Arc<Schema>, Scope), Gone> {
        let state = self.hub.state.read();
        state.ring.reaches(place).then(|| state.epoch.clone()).ok_or(Gone)
    }

    pub fn stream(&self, place: Place, tables: Vec<TableId>) -> Stream {
        let (hub, cursor) = (self.hub.clone(), Cursor::new(place, tables));
        let (news, endings) = (hub.news.subscribe(), hub.state.read().endings);
        hub.streams.fetch_add(1, Relaxed);
        Stream { hub, news, cursor, endings }
    }

    pub fn streams(&self) -> usize {
        self.hub.streams.load(Relaxed)
    }

    /// They can begin again where they were.
    pub fn end_streams(&self) {
        self.hub.state.write().endings += 1;
        self.hub.news.send_replace(());
    }

    /// A member says how stale it was at a time by [`now`].
    pub fn note_staleness(&self, at: Micros, stale: Duration) {
        *self.hub.fresh_at.lock() = at.checked_sub(stale.as_micros() as Micros);
    }

    pub fn staleness(&self) -> Option<Duration> {
        self.hub.fresh_at.lock().map(|at| Duration::from_micros(now().saturating_sub(at)))
    }

    /// Streams get these with the next batch or beat.
    pub fn set_members(&self, rows: BTreeSet<Bytes>) {
        self.hub.state.write().ring.set_members(rows);
    }
}

/// One follower's way through the batches. It holds none of them, so a stalled one costs nothing.
pub struct Stream {
    hub: Arc<Hub>,
    news: watch::Receiver<()>,
    cursor: Cursor,
    endings: u64,
}

impl Stream {
    /// What there is to send now, which may be nothing, or `None` at the end.
    pub fn take(&mut self) -> Option<Vec<Bytes>> {
        let state = self.hub.state.read();
        (state.endings == self.endings).then_some(())?;
        state.ring.read(&mut self.cursor, now()).ok()
    }

    /// Hears when any stream of this node may have more.
    pub fn news(&self) -> watch::Receiver<()> {
        self.news.clone()
    }

    /// Waits until there is something to send, or gives `None` at the end.
    pub async fn next(&mut self) -> Option<Vec<Bytes>> {
        loop {
            self.news.mark_unchanged();
            let pieces = self.take()?;
            if !pieces.is_empty() {
                return Some(pieces);
            }
            self.news.changed().await.ok()?;
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.hub.streams.fetch_sub(1, Relaxed);
    }
}
