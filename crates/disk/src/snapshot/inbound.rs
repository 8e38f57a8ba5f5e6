//! The snapshot thread's part in taking an image, from its offer to its install.

use std::sync::{Arc, mpsc};
use std::time::Instant;

use meshrow_core::engine::{Event, State};
use meshrow_core::transfer::{ImageId, Manifest, Output, Progress};

use super::changes::{ChunkReader, Incoming};
use super::chunk_spool::ChunkSpool;
use super::install::{self, Awaited};
use super::receive::{Pages, Received, Receiving};
use super::{Image, Input, Snapshots, adopt, leftover, memory};
use crate::Error;

impl<'scope> Snapshots<'scope, '_> {
    pub(super) fn receive(&mut self, manifest: Manifest) -> Result<(), Error> {
        self.stop_receiving();
        let (context, id) = (self.context, manifest.id);
        (self.phases.offered, self.offered) = (Instant::now(), manifest.fleet_state.clone());
        if manifest.base.is_some() {
            let image = self.add_image(id, ChunkSpool::new(&context.dir.scratch())?);
            return self.receive_changes(manifest, image);
        }
        let direct_install = if self.replaces { None } else { adopt::begin(context)? };
        let merges = !self.replaces && direct_install.is_none();
        memory::give_back();
        self.receiving = Some(Receiving::new(context, manifest.clone(), direct_install)?);
        let Some(Progress::Fetching { from, .. }) = self.transfer.progress(self.now()) else {
            return Ok(());
        };
        let image = self.add_image(id, leftover::chunk_spool(context.dir, id, from)?);
        if self.transfer.next_kept(id).is_some() {
            tracing::info!("resuming the snapshot that was on its way when this node stopped");
        }
        if merges {
            let (merge, whole) = mpsc::channel();
            self.merge = Some(merge);
            let arrived = self.receiving.as_ref().and_then(Receiving::arrived);
            self.spawn("snapshot-merge", move || {
                let awaited = Awaited { manifest, arrived, whole, cancel: &image.cancel };
                let outcome = install::merge_with(context, awaited);
                context.run.tell_snapshots(Input::Merged(id, outcome));
            });
        }
        Ok(())
    }

    fn receive_changes(&mut self, manifest: Manifest, image: Arc<Image>) -> Result<(), Error> {
        let (context, id) = (self.context, manifest.id);
        let (incoming, arrivals) = Incoming::new(id)?;
        self.incoming = Some(incoming);
        self.spawn("snapshot-merge", move || {
            let reader = ChunkReader::new(id, &image.chunk_spool, &image.cancel, arrivals);
            let merge = |reader| install::merge_changes(context, manifest, reader);
            let outcome = reader.map_err(Error::from).and_then(merge);
            context.run.tell_snapshots(Input::Merged(id, outcome));
        });
        Ok(())
    }

    pub(super) fn next_kept(&mut self) -> Option<Output> {
        self.receiving.as_ref()?;
        let mut leftover = self.leftover.take()?;
        let image = leftover.partial.image;
        let (index, data) = (self.transfer.next_kept(image)?, leftover.next_chunk().into());
        self.leftover = Some(leftover);
        Some(Output::Store { image, index, data })
    }

    pub(super) fn store(&mut self, image: ImageId, index: u64, chunk: &[u8]) -> Result<(), Error> {
        let Some(kept) = self.images.get(&image) else { return Ok(()) };
        let is_last = match (&mut self.receiving, &mut self.incoming) {
            (Some(pages), _) => pages
                .take(index, chunk)?
                .then(|| kept.chunk_spool.push(chunk))
                .transpose()?
                .map(|()| false),
            (_, Some(changes)) => changes.take(index, chunk, &kept.chunk_spool)?,
            (None, None) => return Ok(()),
        };
        if let Some(is_last) = is_last {
            if is_last {
                self.transfer.on_last(image);
            }
            self.transfer.on_stored(self.now(), image, chunk.len());
        } else {
            tracing::warn!("a snapshot's chunk failed its check, and is fetched again");
            self.transfer.on_bad_chunk(self.now(), image);
        }
        Ok(())
    }

    pub(super) fn install(&mut self, id: ImageId) {
        if self.incoming.take_if(|changes| changes.id == id).is_some() {
            // Its merge is under way.
            (self.installing, self.phases.whole) = (Some(id), Instant::now());
            return;
        }
        let Some(receiving) = self.receiving.take() else { return };
        let (context, donor) = (self.context, receiving.donor().clone());
        self.installing = Some(id);
        self.phases.whole = Instant::now();
        let (pages, mut recent) = receiving.finish();
        // A donor of 0.5.0 sends a joiner its log too, with any deleted values in it.
        if self.is_joining && donor.has_had_rows() {
            recent.clear();
        }
        let image = match pages {
            Pages::Staged(staged) => Received { staged, recent },
            Pages::Grafted(direct_install) => {
                return self.spawn("snapshot-merge", move || {
                    let outcome = adopt::finish(context, donor, *direct_install, recent);
                    context.run.tell_snapshots(Input::Merged(id, outcome));
                });
            }
        };
        let gives_way = self.gives_way;
        match self.merge.take() {
            // A merge that has failed says so itself.
            Some(merge) => drop(merge.send(image)),
            None => self.spawn("snapshot-merge", move || {
                let outcome = install::replace_with(context, donor, image, gives_way);
                context.run.tell_snapshots(Input::Merged(id, outcome));
            }),
        }
    }

    pub(super) fn on_merged(&mut self, image: ImageId, outcome: Result<(), Error>) {
        if self.installing.take_if(|installing| *installing == image).is_none() {
            // It failed before the image was whole, unless the image was dropped first.
            if let (Err(error), true) = (outcome, self.images.contains_key(&image)) {
                self.give_up(image, "merge", &error);
            }
            return;
        }
        let committed = &self.context.run.shared.committed;
        let has_failed = outcome.is_err()
            && (self.replaces || self.offered.is_ahead_anywhere(&committed.lock().fleet_state));
        self.transfer.on_finished(image, has_failed);
        leftover::forget(self.context.dir);
        memory::give_back();
        match outcome {
            Ok(()) => {
                tracing::info!("installed a snapshot in {}", self.phases);
                self.phases.installed = (self.state != State::Ready).then(Instant::now);
                self.context.run.shared.stats.lock().snapshot_error = None;
            }
            Err(error) => {
                if has_failed {
                    self.complain("install", &error);
                } else {
                    tracing::info!("dropped a snapshot, since pulls had brought all of it");
                }
                self.context.run.emit(Event::SnapshotFailed);
            }
        }
    }

    pub(super) fn stop_receiving(&mut self) {
        (self.receiving, self.incoming, self.merge) = (None, None, None);
    }
}
