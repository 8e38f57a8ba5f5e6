//! How other threads reach the disk. Nothing here waits on IO, unless it says so.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use meshrow_core::fleet_state::{Awaited, FleetState, KeyMemory};
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::reservation::Answer;
use meshrow_core::token::Token;
use meshrow_core::writer::Backlog;
use meshrow_history::Source;
use meshrow_model::{ApiError, Code, Statement, StrandedOutcome, StrandedTransaction};
use meshrow_schema::Change;
use meshrow_store::{Rehearsals, Request, Script, Statements};
use parking_lot::Mutex;
use rusqlite::Connection;

use crate::client::barricade::{self, Barricade};
use crate::client::replies::{self, Key, Recalled};
use crate::client::shown::Reading;
use crate::client::undo::UndoWriter;
use crate::client::{aside, blind, migration};
use crate::large::Link;
use crate::large::early::EarlyChange;
use crate::stranded::Stranded;
use crate::threads::shared::Shared;
use crate::threads::supervisor;
use crate::writer::queue::{Status, Terms, Work};
use crate::{Directory, Draft, Error, Notice, Options, Stats, Written, recovery};

type WriterThread = JoinHandle<Result<(), Error>>;

/// A running data directory. Clones share it.
#[derive(Clone)]
pub struct Disk {
    pub(crate) shared: Arc<Shared>,
    pub(crate) writer: Arc<Mutex<Option<WriterThread>>>,
}

impl Disk {
    /// Starts the writer. `notify` is called on the disk's threads, and must neither block nor
    /// call back into the disk.
    ///
    /// Fails only if waiting cannot help. Other trouble comes as [`Notice::Failed`].
    pub fn start(
        dir: Directory,
        options: Options,
        notify: impl Fn(Notice) + Send + 'static,
    ) -> Result<Self, Error> {
        dir.check_finished()?;
        recovery::check_usable(&dir)?;
        let shared = Arc::new(Shared::new(dir.db_path(), options, Box::new(notify)));
        barricade::restore(&shared);
        let for_writer = shared.clone();
        let writer = thread::Builder::new()
            .name("writer".into())
            .stack_size(meshrow_store::budget::STACK_BYTES)
            .spawn(move || supervisor::run(&dir, &for_writer))?;
        Ok(Self { shared, writer: Arc::new(Mutex::new(Some(writer))) })
    }

    pub fn db_path(&self) -> &Path {
        &self.shared.db_path
    }

    /// News of every change to the SQLite file, through every reopening.
    pub fn feed(&self) -> &meshrow_store::Feed {
        &self.shared.feed
    }

    /// This node's own transactions.
    pub fn history(&self) -> &meshrow_history::History {
        &self.shared.history
    }

    /// The log, unless the directory is being opened. It may be ahead of what is committed.
    pub fn log(&self) -> Option<meshrow_log::Reader> {
        self.shared.log.lock().clone()
    }

    /// The time for a new stamp.
    pub fn now(&self) -> Micros {
        self.shared.wall()
    }

    /// Ages are counted by this, since one wrong clock can make the whole fleet's stamps leap ahead.
    pub fn time_of_day(&self) -> Micros {
        self.shared.time_of_day()
    }

    /// How long to wait before asking again about a key that was `made` then, if that may let it run.
    pub fn wait_for_key(&self, made: Micros) -> Option<Duration> {
        let Shared { key_clock, timeline, options, .. } = &*self.shared;
        key_clock.wait_for(made, *timeline.lock(), (options.clock)()).map(Duration::from_micros)
    }

    /// What the replies in this node's `file` say of a key.
    pub fn recall_key(&self, file: &Connection, key: &str) -> Result<Recalled, ApiError> {
        let time = self.shared.sure_time();
        let judge =
            |memory: &KeyMemory, made| self.with_fleet_state(|it| memory.judge(made, time, it));
        Ok(replies::recall(file, key, judge)?)
    }

    /// Resolves once the committed fleet state has changed after this call.
    pub fn next_commit(&self) -> impl Future<Output = ()> {
        self.shared.advanced.notified()
    }

    /// Fresh connections for open transactions. Ask again whenever the directory has been opened.
    pub fn rehearsals(&self) -> Rehearsals {
        Rehearsals::new(self.db_path(), self.feed().clone(), self.shared.options.limits)
    }

    /// Queues a client's transaction at once, and resolves when it is synced and committed.
    ///
    /// An error other than [`Code::UnknownOutcome`] means that nothing was written. If the future
    /// is dropped before the transaction's turn comes, it is not run.
    pub fn write(
        &self,
        statements: Vec<Statement>,
        idempotency_key: Option<String>,
    ) -> impl Future<Output = Result<Written, ApiError>> + Send + use<> {
        self.write_within(statements.into(), idempotency_key, Duration::MAX, Vec::new())
    }

    /// Like [`Disk::write`], with a shorter limit on how long the statements may run. No node
    /// shows the transaction before the writes of `after`, which this one must hold.
    pub fn write_within(
        &self,
        statements: Statements,
        idempotency_key: Option<String>,
        run_time: Duration,
        after: Vec<Token>,
    ) -> impl Future<Output = Result<Written, ApiError>> + Send + use<> {
        let key = idempotency_key.map(|key| Key::of_client(key, &statements)).transpose();
        self.submit(Request::Statements(statements), run_time, after, key)
    }

    /// Like [`Disk::write_within`], for a transaction that a client sends a statement at a time.
    pub fn run_script(
        &self,
        script: Script,
        run_time: Duration,
        after: Vec<Token>,
    ) -> impl Future<Output = Result<Written, ApiError>> + Send + use<> {
        self.submit(Request::Script(script), run_time, after, Ok(None))
    }

    /// Computes the effects that a script would have after a schema change, without committing
    /// either. This blocks.
    pub fn draft(
        &self,
        change: &Change,
        script: Script,
        run_time: Duration,
    ) -> Result<Draft, ApiError> {
        migration::draft(&self.shared, change, &Request::Script(script), run_time)
    }

    /// Prepares a slow schema change on a shadow. If its decree passes before the result is dropped,
    /// the node reuses that work. This blocks.
    pub fn begin_early(&self, change: &Change) -> Option<Arc<EarlyChange>> {
        let Status::Running(origin) = self.shared.queue.lock().status else { return None };
        EarlyChange::make(Link::new(&self.shared, origin), change.encode())
    }

    /// Begins an attempt at an undo, and gives what the node holds now. This blocks.
    pub fn begin_undo(&self, source: Source) -> Result<(UndoWriter<'_>, FleetState), ApiError> {
        UndoWriter::new(&self.shared, source)
    }

    /// This member's answer to a reservation whose marker it holds, unless it must wait for a vote.
    pub fn answer_reservation(&self, member: MemberId) -> Option<Answer> {
        let schema_number = self.schema_number();
        let is_barricaded = self.shared.queue.lock().barricades.hold_writes(schema_number);
        (!is_barricaded).then(|| self.with_fleet_state(|it| Answer::of(it, member)))
    }

    /// Resolves when the slow write that runs now, if any, is over.
    pub async fn after_slow_write(&self) {
        if self.shared.queue.lock().aside.is_some() {
            drop(self.write(Vec::new(), None).await);
        }
    }

    /// Holds this node's writes for a migration that has no rows. This blocks.
    pub fn barricade(&self) -> Result<Barricade, ApiError> {
        Barricade::raise(&self.shared).inspect(Barricade::note_drafted)
    }

    /// Waits for the barricade of a migration whose outcome is unknown, since its client gave up or the
    /// node was restarted. The caller must find that out, and [settle](Barricade::settle) it.
    pub async fn undecided(&self) -> Barricade {
        Barricade::undecided(&self.shared).await
    }

    /// Waits until a barricade has begun to hold writes for a vote. They are soon refused, unless the
    /// caller [keeps hearing the voters](Self::hear_voters).
    pub async fn vote_begun(&self) {
        self.shared.undecided.drafted.notified().await;
    }

    /// Tells the barricades how long ago all the voters last answered. Returns whether they need
    /// further calls.
    pub fn hear_voters(&self, ago: Option<Duration>) -> bool {
        self.shared.queue.lock().barricades.hear_voters(ago)
    }

    /// For how long a barricade has held writes for a vote that is not going well.
    pub fn barricaded_for(&self) -> Duration {
        let schema_number = self.schema_number();
        let since = self.shared.queue.lock().barricades.stalled_since(schema_number);
        since.map_or(Duration::ZERO, |since| crate::writer::queue::now().saturating_sub(since))
    }

    fn submit(
        &self,
        request: Request,
        run_time: Duration,
        after: Vec<Token>,
        key: Result<Option<Key>, ApiError>,
    ) -> impl Future<Output = Result<Written, ApiError>> + Send + use<> {
        let request = Arc::new(request);
        let as_work = match &*request {
            request if aside::is_too_large(request) => Work::Long,
            Request::Script(script) if script.has_slow_step() => Work::Slow,
            _ => Work::Client,
        };
        let work = as_work(request.clone(), run_time);
        // A client keeps only its last token, so that must cover those that it passed.
        let is_blind = after.is_empty() && blind::is_blind(&request);
        let source = self.shared.source_of(&request);
        let key = key.map(|key| key.map(|it| it.with_after(&after)));
        let Shared { evaluators, wants_evaluations, options, .. } = &*self.shared;
        let is_wanted = matches!(work, Work::Client(..)) && wants_evaluations.load(Relaxed);
        let evaluation = is_wanted.then(|| evaluators.evaluate(&request, &options.limits));
        let evaluation = evaluation.flatten().map(Box::new);
        let terms =
            key.map(|key| Terms { key, after, is_blind, source, evaluation, ..Terms::default() });
        let queued = terms.and_then(|terms| self.shared.submit(work, terms));
        async move {
            let (answer, _request) = (queued?, request);
            let lost = "the writer failed during this write, which may or may not take effect";
            answer.await.unwrap_or_else(|_| Err(ApiError::new(Code::UnknownOutcome, lost)))
        }
    }

    /// Whether a read that begins now sees the transaction with this stamp.
    pub fn holds(&self, stamp: HlcTimestamp) -> bool {
        self.with_fleet_state(|fleet_state| fleet_state.holds(stamp))
    }

    /// Resolves once a read that begins then sees all that the token covers.
    pub async fn wait_for(&self, token: impl Into<Token>) {
        let waiting = self.shared.committed.lock().wait_for(Awaited::new(token.into()));
        if let Some(waiting) = waiting {
            // The sender lives in `shared`, which outlives this borrow.
            let _ = waiting.await;
        }
    }

    /// Whether it is a follower's, and is just giving up writes that it has shown.
    pub fn is_going_back(&self) -> bool {
        self.shared.shown.is_going_back()
    }

    pub fn begin_reading(&self) -> Reading {
        self.shared.shown.begin_reading()
    }

    /// A token that covers all that reads may have seen since then. There is none while the storage
    /// has failed.
    pub fn read_token(&self, since: Reading) -> Result<Option<Arc<str>>, ApiError> {
        self.shared.shown.token(since)
    }

    /// What a transaction must depend on in order to follow every row change that a read may have seen.
    pub fn shown_frontier(&self) -> Vec<meshrow_core::ids::HlcTimestamp> {
        self.shared.shown.frontier()
    }

    /// That of what is committed.
    pub fn schema_number(&self) -> u64 {
        self.shared.schema_number.load(SeqCst)
    }

    /// It rises whenever the schema may have changed. The schema's own number can stay the same then: the two sides
    /// of a fork share numbers, and a follower's tables change with its grant.
    pub fn schema_edition(&self) -> u64 {
        self.shared.schema_edition.load(SeqCst)
    }

    /// Looks at the fleet state of what is committed. The writer waits meanwhile, so be brief.
    pub fn with_fleet_state<T>(&self, look: impl FnOnce(&FleetState) -> T) -> T {
        look(&self.shared.committed.lock().fleet_state)
    }

    pub fn stats(&self) -> Stats {
        let queued = self.shared.queue.lock().schedule.jobs() as u64;
        let stats = self.shared.stats.lock().clone();
        let busy = self.shared.busy_since.lock().map(|since| since.elapsed());
        let hung = busy.filter(|busy| *busy >= self.shared.options.stuck_after).map(|busy| {
            format!("the writer has been at one step for {} s: check the disk", busy.as_secs())
        });
        Stats {
            queued,
            stuck: hung
                .or(stats.stuck.clone())
                .or(stats.unstaged.clone())
                .or_else(|| self.shared.committed.lock().unappliable())
                .or(stats.index_error.clone()),
            refused: self.shared.refusals.lock().warnings(),
            ..stats
        }
    }

    /// The name of a member that refuses a table, if this node may have the only right rows of that.
    pub fn keeps_rows_for(&self) -> Option<String> {
        self.with_fleet_state(|fleet_state| self.shared.disputes.lock().held_for(fleet_state))
    }

    /// Lets the log give up each origin's transactions up to a version that some peer holds. Call it
    /// as often as is convenient.
    pub fn note_on_peers(&self, find: impl FnOnce() -> BTreeMap<OriginId, u64>) {
        self.shared.on_peers.lock().note(find);
    }

    /// Takes what [`Engine::backlog`](meshrow_core::engine::Engine::backlog) gives. Call it as often
    /// as is convenient.
    pub fn note_backlog(&self, (found_at, backlog): (Micros, Backlog)) {
        if self.shared.backlog_at.swap(found_at, Relaxed) != found_at {
            tracing::trace!(?backlog, "peers are behind");
            self.shared.queue.lock().schedule.on_backlog(crate::writer::queue::now(), backlog);
        }
    }

    /// The oldest stranded transactions. This blocks.
    pub fn stranded(&self) -> Result<Vec<StrandedTransaction>, ApiError> {
        self.with_stranded(|stranded| Ok(stranded.list()?))
    }

    /// Writes the stranded transactions again. Without `force` it skips those that might undo what
    /// the fleet has done. They leave the list only once `acknowledge` has passed. This blocks.
    pub fn replay_stranded(
        &self,
        force: bool,
        renames: &[String],
        acknowledge: impl Fn() -> Result<(), ApiError>,
    ) -> Result<StrandedOutcome, ApiError> {
        self.with_stranded(|stranded| stranded.replay(force, renames, acknowledge))
    }

    /// The stamps of all stranded transactions. This blocks.
    pub fn stranded_stamps(&self) -> Result<Vec<HlcTimestamp>, ApiError> {
        self.with_stranded(|stranded| Ok(stranded.stamps()?))
    }

    /// The members whose files this node has set aside. This blocks.
    pub fn set_aside_members(&self) -> Vec<MemberId> {
        crate::recovery::set_aside::members(&self.shared.db_path.with_file_name(""))
    }

    /// Those of these stranded transactions that an earlier release replayed here, each with its replay. A
    /// `stranded.db` that cannot be read knows of none, like one that was deleted. This blocks.
    pub fn replayed_here(&self, stamps: &[HlcTimestamp]) -> Vec<(HlcTimestamp, HlcTimestamp)> {
        Stranded::replayed_here(&self.shared, stamps).unwrap_or_default()
    }

    /// The stranded transactions, and writes that those have replayed. This blocks.
    pub fn stranded_stakes(&self) -> Result<Vec<HlcTimestamp>, ApiError> {
        self.with_stranded(|stranded| Ok(stranded.stakes()?))
    }

    /// Tells the fleet of an earlier release's replays, which include those that members have `told` of.
    /// This blocks.
    pub fn record_released(&self, told: &[(HlcTimestamp, HlcTimestamp)]) -> Result<(), ApiError> {
        self.with_stranded(|stranded| stranded.record_released(told))
    }

    /// Forgets these stranded transactions once `announce` has passed, unless one has taken effect. No
    /// replay runs meanwhile. It counts those that no other node discarded first. This blocks.
    pub fn discard_stranded(
        &self,
        stamps: &[HlcTimestamp],
        announce: impl FnMut(Vec<meshrow_core::control::Span>) -> Result<(), ApiError>,
    ) -> Result<u64, ApiError> {
        self.with_stranded(|stranded| stranded.discard(stamps, announce))
    }

    fn with_stranded<'a, T: Default>(
        &'a self,
        work: impl FnOnce(Stranded<'a>) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        Stranded::open(&self.shared)?.map_or_else(|| Ok(T::default()), work)
    }

    /// Takes no more clients' writes, and resolves once the engine has been sent the last of them.
    pub async fn end_writes(&self) {
        let ended = self.shared.queue.lock().end_writes();
        self.shared.wake.notify_one();
        // Nothing is ever sent on it.
        let _ = ended.await;
    }

    /// Refuses waiting writes, finishes the open batch, closes the files and unlocks them. After
    /// a failure nothing is lost, and the next start recovers as from a crash.
    pub fn stop(&self) -> Result<(), Error> {
        self.shared.queue.lock().close(Status::Stopping);
        self.shared.wake.notify_one();
        let Some(writer) = self.writer.lock().take() else { return Ok(()) };
        let outcome = writer.join();
        self.shared.history.stop();
        outcome.unwrap_or_else(|_| Err(Error::Storage("the writer met a bug".into())))
    }
}
