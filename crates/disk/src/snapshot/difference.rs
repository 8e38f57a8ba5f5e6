//! The cells and markers that one file has and another lacks.
//!
//! One thread reads them into a scratch file while another merges them. The reading can begin
//! while the other file is still on its way, and takes about as long as the merging.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::{io, mem};

use meshrow_core::ids::Stamp;
use meshrow_core::ledger::Ledger;
use meshrow_core::rows::{EffectReader, EffectWriter};
use meshrow_store::Database;
use rusqlite::Connection;

use super::shelf::Shelf;
use crate::{Directory, Error};

const PART_BYTES: usize = 256 << 10;

pub struct Difference<'scope> {
    shelf: Arc<Shelf>,
    /// Gets a message for each part on the shelf.
    parts: Receiver<()>,
    reader: Option<ScopedJoinHandle<'scope, meshrow_store::Result<()>>>,
    cancel: &'scope AtomicBool,
}

/// On the shelf, the effects' stamps and then the effects.
#[derive(Default)]
struct Part {
    stamps: Vec<Stamp>,
    effects: Vec<u8>,
    writer: EffectWriter,
}

impl Part {
    fn shelve(self, shelf: &Shelf, done: &Sender<()>) -> io::Result<()> {
        let stamps = postcard::to_stdvec(&self.stamps).map_err(io::Error::other)?;
        shelf.push(&[stamps, self.effects].concat())?;
        done.send(()).map_err(|_| io::Error::other("the merge was given up"))
    }
}

impl<'scope> Difference<'scope> {
    /// Begins to read what `file`, which holds `held`, has and `other` lacks.
    pub fn read(
        scope: &'scope Scope<'scope, '_>,
        dir: &Directory,
        file: Connection,
        held: &Ledger,
        other: &'scope Ledger,
        cancel: &'scope AtomicBool,
    ) -> io::Result<Self> {
        let (shelf, (done, parts)) = (Arc::new(Shelf::new(&dir.scratch())?), mpsc::channel());
        let for_reader = shelf.clone();
        let read = move || {
            let mut part = Part::default();
            let lacking = |stamp| !other.holds(stamp);
            meshrow_store::for_each_remembered(&file, lacking, |stamp, effect| {
                part.stamps.push(stamp);
                part.writer.write(effect.clone(), &mut part.effects);
                if part.effects.len() >= PART_BYTES {
                    mem::take(&mut part).shelve(&for_reader, &done)?;
                }
                Ok(())
            })?;
            super::memory::give_back();
            Ok(part.shelve(&for_reader, &done)?)
        };
        let spawn =
            || thread::Builder::new().name("snapshot-read".into()).spawn_scoped(scope, read);
        let reader = held.is_ahead_anywhere(other).then(spawn).transpose()?;
        Ok(Self { shelf, parts, reader, cancel })
    }

    pub fn merge_into(self, db: &mut Database) -> Result<(), Error> {
        let Some(reader) = self.reader else { return Ok(()) };
        let broken = |why: &str| Error::Storage(format!("the merge {why}"));
        db.begin()?;
        for (index, ()) in self.parts.into_iter().enumerate() {
            if self.cancel.load(Relaxed) {
                return Err(broken("was given up"));
            }
            let part = self.shelf.get(index)?;
            let (stamps, effects) = postcard::take_from_bytes::<Vec<Stamp>>(&part)?;
            let mut effects = EffectReader::new(effects);
            for stamp in stamps {
                let effect = effects.read().ok().flatten();
                db.apply_effect(stamp, effect.ok_or_else(|| broken("read back wrongly"))?)?;
            }
        }
        reader.join().map_err(|_| broken("met a bug"))??;
        Ok(db.commit()?)
    }
}
