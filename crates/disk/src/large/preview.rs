//! Peers' [previews](meshrow_core::preview): keeping them, and merging one on a shadow until its transaction comes.

use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::engine::Event;
use meshrow_core::ids::{Address, Micros, TxnId};
use meshrow_core::preview::{Arrival, LIFE, Rebuilt, Shelf};
use meshrow_core::txn::{MAX_ROWS_BYTES, Txn};
use meshrow_schema::Catalog;
use meshrow_store::{Amendments, Commit, Spool};

use super::Link;
use super::early::Early;
use super::originals::Originals;
use super::peer::{Applied, has_room};
use crate::Error;
use crate::writer::command::Look;
use crate::writer::queue;

/// How long a shadow waits for all that the preview's origin held, and how often it looks.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(10));
/// A spool takes long bytes in parts of this size.
pub(super) const PART_BYTES: usize = 1 << 20;

/// Those of one run.
pub struct Previews {
    link: Link,
    shelf: Shelf,
}

/// The one preview that a node merges at a time.
pub struct Merged {
    preview: Txn,
    /// Present once its transaction has been rebuilt.
    subject: Option<TxnId>,
    /// Once the shadow is made: the latest time in it, its schema, and what sets its rows right.
    base: Arc<OnceLock<(Micros, Arc<Catalog>, Originals)>>,
    early: Early,
    since: Instant,
}

fn now() -> Micros {
    queue::now().as_micros() as Micros
}

/// A preview as it travels. Sorted keys have much in common, and peers can begin only once they have them all.
pub(super) fn pack(preview: &Txn, mut spool: Spool) -> io::Result<Txn> {
    zstd::stream::copy_encode(&preview.rows()[..], &mut spool, 1)?;
    with_rows(preview, spool)
}

fn unpack(packed: &Txn, mut spool: Spool) -> io::Result<Txn> {
    let rows = zstd::Decoder::with_buffer(&packed.rows()[..])?;
    io::copy(&mut rows.take(MAX_ROWS_BYTES as u64 + 1), &mut spool)?;
    if spool.len() > MAX_ROWS_BYTES {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    with_rows(packed, spool)
}

fn with_rows(txn: &Txn, rows: Spool) -> io::Result<Txn> {
    Ok(Txn::of_rows(txn.id(), txn.stamp().time, txn.deps().to_vec(), rows.finish()?))
}

impl Previews {
    pub fn new(link: Link) -> Self {
        Self { link, shelf: Shelf::default() }
    }

    /// Takes a preview or a recipe.
    pub fn add(&mut self, from: Address, txn: Txn) {
        let Link { shared, origin } = &self.link;
        let fits = |txn: &Txn| has_room(shared, txn.rows().len());
        let unpacked = |txn: Txn| match txn.id().is_preview() {
            true => unpack(&txn, Spool::new(shared.scratch())).ok(),
            false => Some(txn),
        };
        let Some(txn) = Some(txn).filter(fits).and_then(unpacked).filter(fits) else { return };
        match self.shelf.add(now(), txn) {
            Arrival::Nothing => {}
            Arrival::Preview(preview) => {
                self.tend();
                let start = || Merged::start(self.link.clone(), preview);
                self.link.shared.merged.lock().get_or_insert_with(start);
            }
            Arrival::Whole(rebuilt) => {
                let Some(txn) = self.join(rebuilt) else { return };
                if let Some(merged) = &mut *shared.merged.lock()
                    && merged.preview.id().origin == txn.id().origin
                {
                    merged.subject.get_or_insert(txn.id());
                }
                shared.emit(*origin, Event::Rebuilt { from, txn });
            }
        }
    }

    fn join(&self, rebuilt: Rebuilt) -> Option<Txn> {
        let mut spool = Spool::new(self.link.shared.scratch());
        let mut parts = rebuilt.parts.iter().flat_map(|it| it.chunks(PART_BYTES));
        parts.try_for_each(|part| spool.write_all(part)).ok()?;
        rebuilt.finish(spool.finish().ok()?)
    }

    /// Drops what has waited in vain, and all if the disk has run short. Call it now and then.
    pub fn tend(&mut self) {
        let shared = &self.link.shared;
        self.shelf.expire(if self.shelf.is_empty() || has_room(shared, 0) {
            now()
        } else {
            Micros::MAX
        });
        let is_stale = |it: &mut Merged| match it.subject {
            Some(id) => {
                let held = &shared.committed.lock().fleet_state;
                held.contains(id) || it.since.elapsed().as_micros() > (2 * LIFE).into()
            }
            None => !self.shelf.has(it.preview.id()),
        };
        let stale = shared.merged.lock().take_if(is_stale);
        drop(stale);
    }
}

impl Drop for Previews {
    fn drop(&mut self) {
        *self.link.shared.merged.lock() = None;
    }
}

impl Merged {
    fn start(link: Link, preview: Txn) -> Self {
        let base = Arc::<OnceLock<_>>::default();
        let (txn, wanted, until) =
            (preview.clone(), Arc::downgrade(&base), Instant::now() + PATIENCE.0);
        let early = Early::start(link, move |link| {
            let has_all = || {
                let held = &link.shared.committed.lock().fleet_state;
                txn.deps().iter().all(|dep| held.satisfies(*dep))
            };
            while !has_all() && Instant::now() < until {
                thread::sleep(PATIENCE.1);
            }
            if !has_all() {
                return Ok(None);
            }
            let (originals, mut staged) = (Originals::keep(link)?, link.shadow()?);
            let Some(base) = wanted.upgrade() else { return Ok(None) };
            base.get_or_init(|| (staged.donor.clock(), staged.db.catalog().clone(), originals));
            link.shared.stats.lock().previews += 1;
            staged.db.merge_preview(txn.id().origin, txn.rows())?;
            tracing::debug!("made a shadow, and merged a preview of {} bytes", txn.rows().len());
            // A row that the transaction lacks may be the cause.
            Ok(Some(staged).filter(|it| it.db.uncomputable().is_empty()))
        });
        Self { preview, subject: None, base, early, since: Instant::now() }
    }

    /// A shadow that has the transaction, if its preview has done most of the work.
    pub(super) fn take(link: &Link, txn: &Txn) -> Result<Option<Applied>, Error> {
        let is_its = |it: &mut Self| {
            it.preview.id().origin == txn.id().origin
                && it.subject.is_none_or(|id| id == txn.id())
                && txn.rows().len() >= it.preview.rows().len() / 2
        };
        let merged = link.shared.merged.lock().take_if(is_its);
        let Some(Self { preview, base, early, .. }) = merged else { return Ok(None) };
        // The preview has beaten all that the shadow had, and the transaction must do so too.
        let (stamp, catalog) = (txn.stamp(), link.ask(Look)?.catalog);
        let base = base.get().filter(|base| base.0 < stamp.time && base.1 == catalog);
        let Some((_, _, originals)) = base else { return Ok(None) };
        let Some(amendments) = Amendments::find(&catalog, preview.rows(), txn.rows())? else {
            return Ok(None);
        };
        let Some((mut staged, began)) = early.finish(link) else { return Ok(None) };
        staged.db.date_preview(stamp, &amendments)?;
        staged.db.begin()?;
        originals.restore(&mut staged.db, &amendments.keys())?;
        staged.db.commit()?;
        // Its real effects may depend on more than the shadow had.
        staged.follow(&link.log()?)?;
        staged.db.begin()?;
        staged.db.apply_rows(stamp, &amendments.effects)?;
        staged.db.commit()?;
        let news = Commit { effects: vec![txn.rows().clone()], ..Commit::default() };
        Ok(Some(Applied { staged, news, row_count: amendments.row_count, began }))
    }
}
