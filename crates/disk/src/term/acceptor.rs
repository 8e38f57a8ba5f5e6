//! The `bundles` file: what this node has accepted, and may not have applied yet.
//!
//! Each record is its length and its CRC-32 as little-endian 32-bit words, and a bundle in postcard. Zeros follow, so
//! that adding a record changes no metadata. Once they are used up, the file is written anew.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::term::{Bundle, Input};

use crate::directory::if_there;
use crate::{Directory, Error, Run};

const FILE: &str = "bundles";
const ZEROS: usize = 2 << 20;

/// Reads on past damage. A record that is lost counts like a rollback of this one disk, which the mark shows.
pub fn load(dir: &Directory, held: &FleetState) -> Result<Vec<Arc<Bundle>>, Error> {
    let Some(term) = held.term() else { return Ok(Vec::new()) };
    let path = dir.path().join(FILE);
    let (mut bundles, is_damaged) = read(&if_there(fs::read(&path))?.unwrap_or_default(), term.id);
    if is_damaged {
        tracing::warn!("{} is damaged, and only its sound records are kept", path.display());
    }
    bundles.retain(|it| held.lacks_bundle(it));
    Ok(bundles)
}

/// Gives the sound records, and says whether any follows damage. A power cut may have torn the last.
fn read(mut rest: &[u8], term: OriginId) -> (Vec<Arc<Bundle>>, bool) {
    let (mut bundles, mut has_skipped, mut is_damaged) = (Vec::new(), false, false);
    while !rest.is_empty() {
        match record(rest, has_skipped.then_some(term)) {
            Some((bundle, after)) => {
                bundles.push(bundle);
                is_damaged |= std::mem::take(&mut has_skipped);
                rest = after;
            }
            None => (has_skipped, rest) = (true, &rest[1..]),
        }
    }
    (bundles, is_damaged)
}

/// The record that these bytes begin with, and what follows it. A search names a `term`, to spare most checksums.
fn record(mut rest: &[u8], term: Option<OriginId>) -> Option<(Arc<Bundle>, &[u8])> {
    let mut word = || rest.split_off(..4)?.first_chunk().copied().map(u32::from_le_bytes);
    let (length, crc) = (word()?, word()?);
    let body = rest.split_off(..length as usize)?;
    let (stamp, _) = postcard::take_from_bytes::<HlcTimestamp>(body).ok()?;
    (term.is_none_or(|it| it == stamp.origin) && crc32fast::hash(body) == crc).then_some(())?;
    Some((postcard::from_bytes(body).ok()?, rest))
}

fn records(bundles: &[Arc<Bundle>]) -> Result<Vec<u8>, Error> {
    let mut all = Vec::new();
    for bundle in bundles {
        let body = postcard::to_stdvec(bundle)?;
        all.extend(
            [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes).as_flattened(),
        );
        all.extend(body);
    }
    Ok(all)
}

struct Saved {
    path: PathBuf,
    /// With where its zeros begin and end.
    file: Option<(File, u64, u64)>,
}

impl Saved {
    /// Syncs the `new` bundles, or else `all`. After a failure the next call writes `all`.
    fn add(&mut self, new: &[Arc<Bundle>], all: &[Arc<Bundle>]) -> Result<(), Error> {
        let bytes = records(new)?;
        self.file = Some(match self.file.take() {
            Some((file, at, end)) if at + bytes.len() as u64 <= end => {
                file.write_all_at(&bytes, at)?;
                file.sync_data()?;
                (file, at + bytes.len() as u64, end)
            }
            _ => {
                let mut bytes = records(all)?;
                let at = bytes.len();
                bytes.resize(at + ZEROS, 0);
                meshrow_log::replace_file(&self.path, &bytes)?;
                (File::options().write(true).open(&self.path)?, at as u64, bytes.len() as u64)
            }
        });
        Ok(())
    }
}

/// `kept` is what [`load`] gave. While saving fails, the other acceptors must do without this one.
pub fn run(
    dir: &Directory,
    run: &Run,
    mut kept: Vec<Arc<Bundle>>,
    saves: &mpsc::Receiver<Option<Arc<Bundle>>>,
) {
    let (mut saved, mut has_failed) = (Saved { path: dir.path().join(FILE), file: None }, false);
    while let Some(new) = saves.recv().ok().and_then(|first| {
        std::iter::once(first).chain(saves.try_iter()).collect::<Option<Vec<_>>>()
    }) {
        let committed = run.shared.committed.lock();
        kept.retain(|it| committed.fleet_state.lacks_bundle(it));
        drop(committed);
        kept.extend_from_slice(&new);
        let (outcome, last) = (saved.add(&new, &kept), &new[new.len() - 1]);
        match (&outcome, std::mem::replace(&mut has_failed, outcome.is_err())) {
            (Ok(()), _) => {
                run.shared.shown.mark.lock().note_bundle(last);
                run.emit(Event::Term(Input::Saved { term: last.term(), slot: last.slot }))
            }
            (Err(error), false) => tracing::warn!(%error, "cannot save the leader's bundles"),
            (Err(_), true) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_anywhere_in_one_record_costs_no_other() {
        let bundle = |slot| {
            let stamp = HlcTimestamp { time: slot, origin: OriginId(u64::MAX / 3) };
            Arc::new(Bundle { stamp, slot, sealed: 0, deps: Vec::new(), rows: "claim".into() })
        };
        let (all, term) = ([1, 2, 3].map(bundle), bundle(1).term());
        let sound = [records(&all).unwrap(), vec![0; 100]].concat();
        assert_eq!(read(&sound, term), (all.to_vec(), false));
        let length = records(&all[..1]).unwrap().len();
        for bit in 0..3 * length * 8 {
            let (mut bytes, hit) = (sound.clone(), bit / 8 / length);
            bytes[bit / 8] ^= 1 << (bit % 8);
            let mut others = all.to_vec();
            others.remove(hit);
            assert_eq!(read(&bytes, term), (others, hit < 2), "bit {bit}");
        }
    }
}
