//! One of this node's own large transactions, once its statements have run in a workspace.
//!
//! A shadow merges its effects as a peer's would. They have no stamp until the writer shows the shadow, so
//! the node's other transactions never wait for one.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use meshrow_core::engine::Event;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::preview::{self, Recipe};
use meshrow_core::rows::{Knew, TableId, Value, put_knew};
use meshrow_core::threshold::{Path, Threshold};
use meshrow_core::txn::Txn;
use meshrow_log::Reader;
use meshrow_store::{Commit, Durability, Local, ShadowMaker, Spool};

use super::originals::Originals;
use super::peer::{Prepared, has_room, note_loss};
use super::preview::{PART_BYTES, pack};
use super::{Link, Ready, Staged, Unlogged};
use crate::Error;
use crate::threads::shared::Shared;
use crate::writer::replica::Replica;

/// The writer takes in fewer rows than this, and fewer bytes, sooner than a shadow could be made.
pub const LARGE: Threshold<(u64, usize)> = Path::Shadows.at((8000, 8 << 20), (3, 8 << 20));
const PREVIEW_BYTES: Threshold<usize> = Path::Previews.at(preview::LEAST_BYTES, 0);

#[allow(clippy::large_enum_variant, reason = "both are mostly one database")]
enum Shadow {
    Behind(Staged),
    Level(Ready),
}

pub struct Own {
    link: Link,
    log: Reader,
    cancel: Arc<AtomicBool>,
    /// Its statements have ended in time, so what is left has no time limit.
    pub has_begun: Arc<AtomicBool>,
    /// With what was so when it was made.
    shadow: Option<(Shadow, Unlogged)>,
    /// Present once it has had one.
    originals: Option<Originals>,
    preview: Option<Txn>,
}

impl Shadow {
    fn staged(&mut self) -> &mut Staged {
        let (Self::Behind(staged) | Self::Level(Ready { staged, .. })) = self;
        staged
    }
}

/// A shadow whose transaction has yet to get its stamp.
pub struct Undated(Prepared);

impl Undated {
    /// Like [`Prepared::level`], in a batch that has changed nothing.
    pub fn level(self, shared: &Shared, live: &Replica, stamp: HlcTimestamp) -> Option<Prepared> {
        let mut prepared = self.0.level(shared, live)?;
        let (ready, has_format_4) = (&mut prepared.ready, live.fleet_state.has_format_4());
        let dated = ready.staged.db.date(stamp, has_format_4).map_err(Error::from);
        dated.and_then(|()| ready.write_ahead()).inspect_err(note_loss).ok().map(|()| prepared)
    }
}

impl Own {
    pub fn new(link: Link, log: Reader, cancel: Arc<AtomicBool>) -> Self {
        Self {
            link,
            log,
            cancel,
            has_begun: Arc::default(),
            shadow: None,
            originals: None,
            preview: None,
        }
    }

    /// The shadow that holds the finished transaction, if there is one.
    pub fn finish(mut self, local: &mut Local) -> Option<Undated> {
        self.shadow.take_if(|(_, began)| *began != Unlogged::so_far(&self.link.shared));
        if self.has_lost_shadow() {
            // It has lost its shadow, perhaps to a schema change. Peers need no second preview.
            self.begin(local, true);
        }
        // Some writes are waiting by now, and the recipe is needed only once the log has the transaction.
        let rows = local.rows.clone();
        let recipe =
            self.preview.take().and_then(|it| beside(move || Recipe::new(&it, &rows)).ok());
        self.approach();
        let Some((Shadow::Level(ready), began)) = self.shadow.filter(|_| !local.rows.is_empty())
        else {
            return None;
        };
        let news = Commit { effects: vec![local.rows.clone()], ..Commit::default() };
        Some(Undated(Prepared { ready, news, row_count: local.row_count, recipe, began }))
    }

    pub fn has_lost_shadow(&self) -> bool {
        self.shadow.is_none() && self.originals.is_some()
    }

    /// Takes the shadow a step further. After a failure there is none.
    fn step(&mut self, step: impl FnOnce(&Self, Shadow) -> Result<Shadow, Error>) {
        self.shadow =
            self.shadow.take().filter(|_| !self.cancel.load(Relaxed)).and_then(|shadow| {
                step(self, shadow.0).inspect_err(note_loss).ok().map(|next| (next, shadow.1))
            });
    }

    /// Merges effects in place of any earlier ones on the rows with these keys.
    fn take_in(&mut self, keys: &[(TableId, Vec<Value>)], local: &mut Local) {
        self.step(|own, mut shadow| {
            let Staged { db, donor, .. } = shadow.staged();
            db.set_causal_deletes(donor.has_causal_deletes());
            db.begin()?;
            own.originals.as_ref().expect("they came with the shadow").restore(db, keys)?;
            db.take_in(local, own.link.origin)?;
            db.commit()?;
            Ok(shadow)
        });
    }

    /// Lets peers merge the effects while this node does. They get the most likely word on what each knew.
    fn send_preview(&mut self, rows: &[u8]) -> io::Result<()> {
        let Some((Shadow::Behind(Staged { db, donor, .. }), _)) = &self.shadow else {
            return Ok(());
        };
        let Link { shared, origin } = &self.link;
        if rows.len() >= PREVIEW_BYTES.get() && donor.members().nth(1).is_some() {
            let mut spool = Spool::new(shared.scratch());
            spool.append(|out| put_knew(out, Knew::Nothing { pruned: db.pruned() }))?;
            rows.chunks(PART_BYTES).try_for_each(|part| spool.write_all(part))?;
            let preview = preview::of_rows(*origin, donor, shared.wall(), spool.finish()?);
            let (preview, link) = (self.preview.insert(preview).clone(), self.link.clone());
            beside(move || {
                let packed = pack(&preview, Spool::new(link.shared.scratch()));
                packed.map(|it| link.shared.emit(link.origin, Event::Preview(it)))
            })?;
        }
        Ok(())
    }
}

fn beside<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name("slow write".into()).spawn(work)
}

impl ShadowMaker for Own {
    fn begin(&mut self, local: &mut Local, repeats_keys: bool) {
        let (shared, since) = (&self.link.shared, Instant::now());
        if local.row_count < LARGE.get().0 && local.rows.len() < LARGE.get().1
            || !has_room(shared, local.rows.len())
        {
            return;
        }
        self.has_begun.store(true, Relaxed);
        let began = Unlogged::so_far(shared);
        let shadow = |originals| Ok((originals, (Shadow::Behind(self.link.shadow()?), began)));
        (self.originals, self.shadow) =
            Originals::keep(&self.link).and_then(shadow).inspect_err(note_loss).ok().unzip();
        // An insert that follows a delete of its key knew of that, which peers would have to put right.
        if !repeats_keys && let Err(error) = self.send_preview(&local.rows) {
            tracing::debug!("peers get no preview of a large transaction: {error}");
        }
        let shadowed = since.elapsed();
        self.take_in(&[], local);
        let (merged, queried) = (since.elapsed() - shadowed, local.queried);
        tracing::debug!(queried, "made a shadow in {shadowed:.1?}, and merged for {merged:.1?}");
    }

    fn redo(&mut self, local: &mut Local, keys: &[(TableId, Vec<Value>)], new: &mut Local) {
        self.take_in(keys, new);
        local.deps.append(&mut new.deps);
    }

    fn approach(&mut self) {
        self.step(|own, mut shadow| {
            loop {
                shadow = Shadow::Level(match shadow {
                    Shadow::Behind(mut staged) => {
                        staged.db.prepare_to_date()?;
                        staged.approach(&own.link, Durability::Repeatable, || true)?
                    }
                    Shadow::Level(ready) => ready.keep_level(&own.log, || true)?,
                });
                if !shadow.staged().db.prepare_to_date()? {
                    return Ok(shadow);
                }
            }
        });
    }

    fn forget(&mut self) {
        self.shadow = None;
    }
}
