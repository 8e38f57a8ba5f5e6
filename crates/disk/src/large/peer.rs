//! A peer's large transaction, or a heavy schema change. [`meshrow_core::writer`] decides what may pass it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::JoinHandle;
use std::time::Instant;

use meshrow_core::engine::Event;
use meshrow_core::preview::Recipe;
use meshrow_core::rows::EffectReader;
use meshrow_core::txn::Txn;
use meshrow_core::writer::LARGE_BYTES;
use meshrow_store::budget::free_disk;
use meshrow_store::{Commit, Durability};

use super::early::EarlyChange;
use super::own::LARGE;
use super::preview::Merged;
use super::{Link, Ready, Staged, Unlogged};
use crate::Error;
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::command::TakePrepared;
use crate::writer::replica::{Replica, carry_out};

/// How often it starts again because of a change that its shadow has missed.
const TRIES: usize = 3;

/// A shadow that holds the live file's transactions and one more.
pub struct Prepared {
    pub ready: Ready,
    pub news: Commit,
    pub row_count: u64,
    /// Present if it is this node's, and peers have its preview.
    pub recipe: Option<JoinHandle<Option<Recipe>>>,
    pub(super) began: Unlogged,
}

impl Prepared {
    /// Brings it level with the live file, between batches. Without a result the transaction must be
    /// applied like any other. With one, commit nothing else before it.
    pub fn level(mut self, shared: &Shared, live: &Replica) -> Option<Self> {
        (self.began == Unlogged::so_far(shared)).then_some(())?;
        self.ready.rejoin(live, self.news.schema.into()).inspect_err(note_loss).ok().map(|()| self)
    }
}

pub(super) fn note_loss(error: &Error) {
    tracing::info!("a large transaction cannot be applied beside other writes: {error}");
}

/// Whether the writer would take too long over these effects. Each may be as short as three bytes.
pub fn are_many(rows: &[u8]) -> bool {
    let mut effects = EffectReader::new(rows);
    rows.len() >= LARGE_BYTES
        || rows.len() as u64 >= 3 * LARGE.get().0
            && (0..LARGE.get().0).all(|_| matches!(effects.read(), Ok(Some(_))))
}

/// At the worst each page is set aside, changed in the shadow, and then written to the WAL. Of a very
/// large file that seldom comes near all, and a shadow that does run out of room only fails.
pub fn has_room(shared: &Shared, effect_bytes: usize) -> bool {
    let free = free_disk(&shared.scratch()).min(free_disk(&shared.db_path));
    let touched = shared.stats.lock().db_bytes.min((1 << 30) + 16 * effect_bytes as u64);
    free / 4 >= touched + 4 * effect_bytes as u64
}

/// Begins to apply it to a shadow, and says whether it did. The outcome then becomes
/// [`Replica::prepared`], and the schedule is told.
pub fn start(link: Link, txn: Txn) -> bool {
    let has_room = has_room(&link.shared, txn.rows().len());
    let work = move |link: &Link| {
        let outcome = catch_unwind(AssertUnwindSafe(|| prepare(link, &txn)));
        let prepared = outcome.ok().and_then(|it| it.inspect_err(note_loss).ok());
        let _ = link.ask(TakePrepared(prepared));
    };
    has_room && link.spawn(work).is_ok()
}

pub(crate) fn take_prepared(writer: &mut Writer, prepared: Option<Prepared>) -> Result<(), Error> {
    writer.replica.prepared = prepared;
    writer.shared.queue.lock().schedule.on_prepared();
    Ok(())
}

/// A shadow that has the transaction, and has yet to follow the log.
pub(super) struct Applied {
    pub staged: Staged,
    pub news: Commit,
    pub row_count: u64,
    pub began: Unlogged,
}

fn apply(link: &Link, txn: &Txn) -> Result<Applied, Error> {
    let take_early = if txn.control().is_some() { EarlyChange::take } else { Merged::take };
    if let Ok(Some(applied)) = take_early(link, txn).inspect_err(note_loss) {
        link.shared.stats.lock().begun_early += 1;
        return Ok(applied);
    }
    let (began, mut staged) = (Unlogged::so_far(&link.shared), link.shadow()?);
    staged.db.begin()?;
    let row_count = carry_out(&mut staged.db, &staged.donor, txn)?;
    let news = staged.db.news();
    staged.db.commit()?;
    Ok(Applied { staged, news, row_count, began })
}

fn prepare(link: &Link, txn: &Txn) -> Result<Prepared, Error> {
    // It must not queue behind an index that waits for a slow write.
    let _no_rearranging = link.shared.rearranging.read_recursive();
    let _no_trimming = link.shared.trimming.read();
    for _ in 0..TRIES {
        let since = Instant::now();
        let Applied { staged, news, row_count, began } = apply(link, txn)?;
        tracing::debug!("made a shadow, and merged {row_count} rows, in {:.1?}", since.elapsed());
        let mut event = Some(Event::Prepared(txn.id()));
        let is_due = || {
            event.take().into_iter().for_each(|event| link.shared.emit(link.origin, event));
            !link.shared.queue.lock().schedule.is_kept_back()
        };
        let ready = staged.approach(link, Durability::Repeatable, is_due)?;
        if began == Unlogged::so_far(&link.shared) {
            return Ok(Prepared { ready, news, row_count, recipe: None, began });
        }
    }
    Err(Error::Storage("the file kept changing in ways that the log does not have".into()))
}
