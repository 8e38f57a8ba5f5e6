//! Serialises this node's writes with its schema changes, by a lock called the *barricade*.
//!
//! A migration is prepared before the vote and applied after it, perhaps from another node's log. A
//! write in between could be overwritten, or appear on peers after the migration. So writes wait
//! while the barricade is up, and are refused if a voter stops answering.
//!
//! A proposed decree may still pass after its client has given up, or after a restart. So the barricade
//! is kept in a file until the outcome is known.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::{Duration, Instant};
use std::{fs, io};

use meshrow_model::{ApiError, Code};
use meshrow_schema::lexer::tokens;
use meshrow_store::{Hold, Request, timed_out};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Error;
use crate::directory::if_there;
use crate::directory::vote;
use crate::threads::shared::Shared;
use crate::writer::queue::{self, Queue, Terms, Work, Write};

const FILE: &str = "undecided";
/// How long a write waits once a voter has fallen silent.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often the writer looks whether a write has waited that long.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How often a new barricade looks whether the claims before it have ended.
const LOOK_FOR_CLAIMS: Duration = Duration::from_millis(1);
/// How often a claim looks whether the barricades before it are down.
const LOOK_FOR_OUTCOME: Duration = Duration::from_millis(10);

/// How a barricade's wait for other nodes stands.
#[derive(Clone, Copy)]
struct Wait {
    /// When it began, or the voters had last all answered.
    since: Duration,
    /// After a fault the outcome may be far off even if they answer again, so that no longer counts.
    is_smooth: bool,
}

#[derive(Default)]
pub struct State {
    /// `None` until its migration is made.
    wait: Mutex<Option<Wait>>,
    /// Once it may have been offered to the voters: the number of the schema that it changes.
    base: OnceLock<u64>,
}

impl State {
    fn is_passed_by(&self, schema_number: u64) -> bool {
        self.base.get().is_some_and(|base| *base < schema_number)
    }
}

/// The barricades that are up.
#[derive(Default)]
pub struct Barricades {
    up: Vec<Arc<State>>,
    /// When the writes that wait for a vote are looked at again.
    pub look_at: Option<Instant>,
}

impl Barricades {
    pub(crate) fn raise(&mut self, state: &Arc<State>) {
        if !self.up.iter().any(|it| Arc::ptr_eq(it, state)) {
            self.up.push(state.clone());
        }
    }

    /// Those that still hold writes on the schema of this number.
    fn open(&self, schema_number: u64) -> impl Iterator<Item = &Arc<State>> {
        self.up.iter().filter(move |state| !state.is_passed_by(schema_number))
    }

    pub(crate) fn hold_writes(&self, schema_number: u64) -> bool {
        self.open(schema_number).next().is_some()
    }

    /// Since when writes have waited for the voters with no sign that all is well.
    pub(crate) fn stalled_since(&self, schema_number: u64) -> Option<Duration> {
        self.open(schema_number).filter_map(|state| Some((*state.wait.lock())?.since)).min()
    }

    /// Takes note of how long ago the voters had last all answered. Says whether any barricade still cares.
    pub(crate) fn hear_voters(&self, ago: Option<Duration>) -> bool {
        let (now, mut cares) = (queue::now(), false);
        for state in &self.up {
            let Some(wait) = &mut *state.wait.lock() else { continue };
            wait.is_smooth &= now < wait.since + PATIENCE;
            if let Some(ago) = ago.filter(|_| wait.is_smooth) {
                wait.since = wait.since.max(now.saturating_sub(ago));
            }
            cares |= wait.is_smooth;
        }
        cares
    }
}

/// The barricades whose votes nobody awaits any more.
#[derive(Default)]
pub struct Undecided {
    waiting: Mutex<Vec<Arc<State>>>,
    added: Notify,
    /// Any barricade has begun to wait for other nodes.
    pub(crate) drafted: Notify,
    /// Held while the file is written.
    saving: Mutex<()>,
}

/// While it lives, this node's writes wait. One that is dropped after
/// its [offer](Self::offer) stays up, for [`Disk::undecided`](crate::Disk::undecided).
pub struct Barricade {
    shared: Arc<Shared>,
    state: Arc<State>,
    /// Keeps back this node's claims that write plain rows.
    hold: Option<Hold>,
}

impl Barricade {
    /// It blocks until every write that has begun is committed. Small ones pass a slow one until then.
    pub(crate) fn raise(shared: &Arc<Shared>) -> Result<Self, ApiError> {
        let state = Arc::<State>::default();
        let terms = Terms { barricade: Some(state.clone()), ..Terms::default() };
        let barricade = Self { shared: shared.clone(), state, hold: None };
        // An empty write does not pass a slow one, so its turn comes after that.
        let empty = Work::Client(Arc::new(Request::Statements(Vec::new().into())), Duration::MAX);
        let answer = shared.submit(empty, terms)?.blocking_recv();
        answer.map_err(|_| shared.queue.lock().refusal())?.map(|_| barricade)
    }

    /// Blocks until this node's claims that write plain rows are answered, and keeps later ones back.
    pub(crate) fn hold_claims(&mut self, most: Duration) -> Result<(), ApiError> {
        let (hold, began) = (self.hold.insert(self.shared.holds.for_migration()), Instant::now());
        while hold.poll(Waker::noop()).is_pending() {
            if began.elapsed() > most {
                return Err(timed_out());
            }
            std::thread::sleep(LOOK_FOR_CLAIMS);
        }
        Ok(())
    }

    /// From here on writes wait for other nodes, and so only while those answer.
    pub(crate) fn note_drafted(&self) {
        *self.state.wait.lock() = Some(Wait { since: queue::now(), is_smooth: true });
        self.shared.queue.lock().schedule.release();
        self.shared.wake.notify_one();
        self.shared.undecided.drafted.notify_one();
    }

    /// From here on writes wait only briefly, even if all the voters answer.
    pub fn note_trouble(&self) {
        self.state.wait.lock().iter_mut().for_each(|wait| wait.is_smooth = false);
    }

    /// Call it before the voters hear of a migration, whose base this is. It blocks.
    pub fn offer(self, base: u64) -> Result<Self, ApiError> {
        self.state.base.get_or_init(|| base);
        let Err(error) = save(&self.shared) else { return Ok(self) };
        self.settle();
        let error = format!("this node's disk failed ({error}); nothing changed");
        Err(ApiError::new(Code::NotReady, error))
    }

    /// Whether a node whose schema has this number knows the outcome from that alone.
    pub fn is_passed_by(&self, schema_number: u64) -> bool {
        self.state.base.get().is_none() || self.state.is_passed_by(schema_number)
    }

    /// Takes it down, once this node has applied its migration or that can no longer pass. It blocks.
    pub fn settle(self) {
        self.take_down();
        // A barricade that is left in the file costs the next start one vote.
        save(&self.shared).unwrap_or_else(|error| tracing::warn!("cannot update {FILE}: {error}"));
    }

    fn take_down(&self) {
        let mut queue = self.shared.queue.lock();
        queue.barricades.up.retain(|state| !Arc::ptr_eq(state, &self.state));
        queue.schedule.release();
        drop(queue);
        self.shared.wake.notify_one();
    }

    /// Waits for a barricade whose vote has an unknown outcome.
    pub(crate) async fn undecided(shared: &Arc<Shared>) -> Self {
        loop {
            if let Some(state) = shared.undecided.waiting.lock().pop() {
                return Self { shared: shared.clone(), state, hold: None };
            }
            shared.undecided.added.notified().await;
        }
    }
}

impl Drop for Barricade {
    fn drop(&mut self) {
        if self.state.base.get().is_none() {
            return self.take_down();
        }
        if self.shared.queue.lock().barricades.up.iter().any(|it| Arc::ptr_eq(it, &self.state)) {
            self.shared.undecided.waiting.lock().push(self.state.clone());
            self.shared.undecided.added.notify_one();
        }
    }
}

fn path(db_path: &Path) -> PathBuf {
    db_path.with_file_name(FILE)
}

fn save(shared: &Shared) -> Result<(), Error> {
    let (_saving, path) = (shared.undecided.saving.lock(), path(&shared.db_path));
    let up = shared.queue.lock().barricades.up.clone();
    let offered: Vec<_> = up.iter().filter_map(|it| it.base.get()).collect();
    match offered.is_empty() {
        true => Ok(if_there(fs::remove_file(path)).map(drop)?),
        false => vote::write_checked(&path, &offered),
    }
}

/// Raises the barricades that an earlier run left. If their file cannot be read, one is raised for any schema.
pub fn restore(shared: &Shared) {
    let saved = match fs::read(path(&shared.db_path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return,
        bytes => bytes.ok().and_then(|bytes| vote::read_checked::<Vec<u64>>(&bytes)),
    };
    for base in saved.unwrap_or_else(|| vec![u64::MAX]) {
        let wait = Some(Wait { since: queue::now(), is_smooth: false });
        let state = Arc::new(State { wait: wait.into(), base: base.into() });
        shared.queue.lock().barricades.up.push(state.clone());
        shared.undecided.waiting.lock().push(state);
    }
}

/// Gives the write back, unless a barricade makes it wait or refuses it. One that the writer's schema has
/// passed does neither: the write may have waited only for the migration to be applied.
pub fn admit(shared: &Shared, schema_number: u64, write: Write) -> Option<Write> {
    if shared.queue.lock().barricades.up.is_empty() {
        return Some(write);
    }
    let timeout = match &write.work {
        Work::Client(request, limit) | Work::Slow(request, limit) | Work::Long(request, limit)
            if request.sql().any(may_write) =>
        {
            *limit
        }
        Work::Replay(_) | Work::Undo(_) => Duration::MAX,
        _ => return Some(write),
    };
    let Queue { barricades, schedule, .. } = &mut *shared.queue.lock();
    if !barricades.hold_writes(schema_number) {
        return Some(write);
    }
    if let Some(since) = barricades.stalled_since(schema_number) {
        let waited_since = |time| queue::now().saturating_sub(time);
        if waited_since(write.since.max(since)) >= PATIENCE
            || waited_since(write.since) >= timeout.max(PATIENCE)
        {
            let _ = write.reply.send(Err(refusal()));
            return None;
        }
        barricades.look_at.get_or_insert_with(|| Instant::now() + LOOK_EVERY);
    }
    schedule.hold(write);
    None
}

/// Does the same for a claim that holds plain rows. It passes a barricade whose migration has yet to be made, since
/// that waits for the claim.
pub async fn admit_claim(shared: &Shared) -> Result<(), ApiError> {
    let came = queue::now();
    loop {
        let schema_number = shared.schema_number.load(SeqCst);
        let stalled_since = shared.queue.lock().barricades.stalled_since(schema_number);
        match stalled_since {
            None => return Ok(()),
            Some(since) if queue::now() >= came.max(since) + PATIENCE => return Err(refusal()),
            Some(_) => tokio::time::sleep(LOOK_FOR_OUTCOME).await,
        }
    }
}

fn refusal() -> ApiError {
    let error = "this node waits for the voters to decide on its schema change; \
                 nothing was written, so try again";
    ApiError::new(Code::NoMajority, error)
}

/// A statement that only reads takes its place before the migration, and so need not wait.
fn may_write(sql: &str) -> bool {
    tokens(sql).any(|token| token.is_any(&["INSERT", "REPLACE", "UPDATE", "DELETE"]))
}
