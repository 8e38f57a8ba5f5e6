//! A running follower's directory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::{Advance, FleetState};
use meshrow_core::follow::{Crossing, Follower, Place, Scope};
use meshrow_core::ids::{MemberId, Micros};
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Database, Readers, refused};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::backlog::{Backlog, Item};
use super::draft::Draft;
use super::mark;
use super::moment::Moment;
use super::notes::{DISCARDED, DOUBTED, SOURCES};
use super::now;
use super::replica::Replica;
use super::upstream::{Hub, note_crossing};
use super::writer::Writer;
use crate::directory::if_there;
use crate::recovery;
use crate::threads::shared::Shared;
use crate::{Directory, Disk, Error, Options};

const PAUSED: &str = "paused";

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub upstreams: usize,
    pub delay: Duration,
    /// After a boot, it answers from its disk before it has caught up.
    pub trusts_disk: bool,
}

/// What a follower's node must know of its directory.
#[derive(Clone, Debug, Default)]
pub struct Condition {
    /// With a number that changes whenever they do.
    pub readers: Option<(u64, Readers)>,
    pub may_answer: bool,
    /// The storage error that it has yet to recover from.
    pub failure: Option<String>,
    /// How often it has gone back to a state that lacks something that it had shown.
    pub setbacks: u64,
    /// When this process last did.
    pub went_back_at: Option<Instant>,
    /// It only may have: damage had left no record of what it had last shown.
    pub is_unsure: bool,
}

/// Clones share it.
#[derive(Clone)]
pub struct Following(Arc<Inner>);

type OnWrites = Box<dyn Fn(&[Micros]) + Send + Sync>;

pub(super) struct Inner {
    pub dir: Directory,
    pub shared: Arc<Shared>,
    pub settings: Settings,
    pub on_writes: OnWrites,
    pub hub: Arc<Hub>,
    /// The outline and the setbacks of a damaged copy, until another has taken its place.
    pub discarded: Mutex<Option<(Advance, u64)>>,
    /// Present while the directory is open. Lock it before `follower`.
    pub replica: Mutex<Option<Replica>>,
    pub follower: Mutex<Follower<Item>>,
    /// Tell the writer and the link that `follower` has changed.
    pub wake: Condvar,
    pub changes: watch::Sender<()>,
    pub condition: watch::Sender<Condition>,
}

impl Following {
    /// Like [`Disk::start`]. The disk takes no writes. `on_writes` gets the times of stamps that
    /// it has just shown: the last of each origin in each batch.
    pub fn start(
        dir: Directory,
        options: Options,
        settings: Settings,
        on_writes: OnWrites,
    ) -> Result<(Disk, Self), Error> {
        recovery::check_usable(&dir)?;
        let shared = Arc::new(Shared::new(dir.db_path(), options, Box::new(drop)));
        let (delay, is_paused) =
            (settings.delay.as_micros() as Micros, dir.path().join(PAUSED).try_exists()?);
        let follower = Follower::new(settings.upstreams, delay, is_paused, fastrand::u64(..));
        refused::set(DOUBTED.read(&dir).unwrap_or_default());
        let following = Self(Arc::new(Inner {
            discarded: Mutex::new(DISCARDED.read(&dir)),
            dir,
            shared: shared.clone(),
            settings,
            on_writes,
            hub: Hub::new(),
            replica: Mutex::default(),
            follower: Mutex::new(follower),
            wake: Condvar::new(),
            changes: watch::Sender::default(),
            condition: watch::Sender::default(),
        }));
        let (inner, builder) = (following.0.clone(), thread::Builder::new().name("writer".into()));
        let writer = builder.stack_size(STACK_BYTES).spawn(move || Writer::new(&inner).run())?;
        Ok((Disk { shared, writer: Arc::new(Mutex::new(Some(writer))) }, following))
    }

    pub(super) fn hub(&self) -> &Arc<Hub> {
        &self.0.hub
    }

    pub(super) fn path(&self) -> &std::path::Path {
        self.0.dir.path()
    }

    /// For its own followers' sake. This blocks.
    pub fn note_crossing(&self, crossing: Option<Crossing>) -> Result<(), Error> {
        note_crossing(&self.0.dir, crossing)
    }

    pub fn id(&self) -> MemberId {
        mark::id(&self.0.dir)
    }

    pub fn conditions(&self) -> watch::Receiver<Condition> {
        self.0.condition.subscribe()
    }

    /// Hears when another thread has given the link something else to do.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    /// Be brief.
    pub fn with<T>(&self, act: impl FnOnce(&mut Follower<Item>) -> T) -> T {
        let mut follower = self.0.follower.lock();
        let (due, outcome) = (follower.next_due(), act(&mut follower));
        if follower.next_due() != due {
            self.0.wake.notify_one();
        }
        outcome
    }

    pub fn backlog(&self) -> Backlog {
        Backlog::new((!self.0.settings.delay.is_zero()).then(|| self.0.dir.scratch()))
    }

    /// Once it has paused, the copy changes no more, even after a boot. This blocks.
    pub fn set_paused(&self, is_paused: bool) -> Result<(), Error> {
        let (_not_showing, dir) = (self.0.replica.lock(), self.0.dir.path());
        if is_paused {
            // It holds even if the disk fails.
            self.with(Follower::pause);
            std::fs::File::create(dir.join(PAUSED))?;
        } else {
            if_there(std::fs::remove_file(dir.join(PAUSED)))?;
            self.with(Follower::resume);
        }
        self.0.changes.send_replace(());
        Ok(meshrow_log::sync_dir(dir)?)
    }

    /// See [`Follower::rewind`]. This blocks.
    pub fn rewind(&self) {
        let _not_showing = self.0.replica.lock();
        self.with(Follower::rewind);
        *self.0.hub.fresh_at.lock() = None;
        self.0.changes.send_replace(());
    }

    /// Refuses the tables whose names `is_doubted`, until it has compared its rows again. Says whether
    /// any of them is new. This blocks.
    pub fn doubt(&self, is_doubted: impl Fn(&str) -> bool) -> Result<bool, Error> {
        self.0.with_replica(|replica| {
            let (catalog, mut ids) = (replica.db.catalog(), BTreeSet::new());
            let is_refused = |name: &str| refused::check_tables(catalog, |it| it == name).is_err();
            if !catalog.tables.iter().any(|it| is_doubted(&it.name) && !is_refused(&it.name)) {
                return Ok(false);
            }
            let tables = catalog.tables.iter();
            ids.extend(
                tables.filter(|it| is_doubted(&it.name) || is_refused(&it.name)).map(|it| it.id),
            );
            // It holds even if the disk fails.
            refused::set(ids.clone());
            self.with(Follower::doubt);
            replica.db.set_hidden(true)?;
            DOUBTED.write(&self.0.dir, &ids)?;
            Ok(true)
        })
    }

    /// What was last [set](Self::set_sources), if that could be saved.
    pub fn sources(&self) -> Option<Vec<String>> {
        SOURCES.read(&self.0.dir)
    }

    /// This blocks.
    pub fn set_sources(&self, urls: Vec<String>) {
        // No list is safe, and an older one is not.
        let _ = SOURCES.write(&self.0.dir, &urls).or_else(|_| SOURCES.remove(&self.0.dir));
    }

    /// What the copy holds, or else what a damaged one held before it. This blocks.
    pub fn holdings(&self) -> Result<(FleetState, Scope), Error> {
        self.0.with_replica(|it| {
            let discarded = self.0.discarded.lock().as_ref().map(|it| FleetState::from(&it.0));
            Ok((discarded.unwrap_or_else(|| it.outline.clone()), it.scope.clone()))
        })
    }

    /// A draft for a copy of that scope. It goes on with an `earlier` one if it can. This blocks.
    pub fn draft(&self, scope: &Scope, earlier: Option<Draft>) -> Result<Draft, Error> {
        let scratch = self.0.dir.scratch();
        let base = self.0.with_replica(|it| {
            Ok(((it.count().0, it.changes), it.outline.clone(), it.scope.clone()))
        })?;
        match earlier.filter(|it| it.base.0 == base.0 && it.scope == *scope) {
            Some(earlier) => Ok(earlier),
            // A table that it may no longer read must leave nothing behind, even in a free page.
            None if !scope.includes(&base.2) => Draft::blank(scratch, base, scope.clone()),
            None => {
                let pages = self.0.with_replica(|it| Ok(it.db.still(&scratch)?))?.finish()?;
                Ok(Draft::new(Database::shadow(pages, &scratch)?, base, scope.clone()))
            }
        }
    }

    pub(super) fn freeze(&self) -> Result<Moment, Error> {
        let scratch = self.0.dir.scratch();
        let (pages, state) = self.0.with_replica(|it| {
            let place = self.0.hub.end().expect("an open copy has an epoch");
            Ok((it.db.still(&scratch)?, (place, it.outline.clone(), it.scope.clone())))
        })?;
        Moment::new((pages.finish()?, scratch), state, Arc::default())
    }
}

impl Inner {
    pub fn follower_opened(&self, is_latest: bool, place: Option<(usize, Place)>) {
        let mut follower = self.follower.lock();
        follower.on_opened(now(), is_latest);
        place.into_iter().for_each(|it| follower.go_on_from(it));
    }

    pub fn with_replica<T>(
        &self,
        act: impl FnOnce(&mut Replica) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let closed = || Error::Storage("the data directory is not open".into());
        act(self.replica.lock().as_mut().ok_or_else(closed)?)
    }
}
