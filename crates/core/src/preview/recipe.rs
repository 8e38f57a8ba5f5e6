//! A transaction's effects as a delta: ranges of its preview, with new bytes between them.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::RECIPES;
use crate::ids::TxnId;
use crate::mapped::Watch;
use crate::txn::{MAX_ROWS_BYTES, Txn};

/// Stretches are found by samples of this length, which lie this far apart in the preview.
const SAMPLE: usize = 32;
const STRIDE: usize = 256;
/// With more new bytes than this, or than a quarter of all, the transaction is better sent whole.
const MOST_NEW_BYTES: usize = 4 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct Recipe {
    /// The preview's version.
    preview: u64,
    /// New bytes, and then the preview's in this range.
    parts: Vec<(Bytes, Range<usize>)>,
    /// The hash of the transaction's effects.
    hash: u128,
}

/// A transaction whose effects have yet to be joined.
pub struct Rebuilt {
    pub parts: Vec<Bytes>,
    hash: u128,
    recipe: Txn,
}

/// How many bytes both begin with.
fn common(a: &[u8], b: &[u8]) -> usize {
    let lots = a.chunks_exact(STRIDE).zip(b.chunks_exact(STRIDE));
    let whole = STRIDE * lots.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

impl Recipe {
    /// Gives nothing if the two have too little in common.
    pub fn new(preview: &Txn, rows: &Bytes) -> Option<Self> {
        let _watch = Watch::over(rows);
        let (old, mut parts) = (&preview.rows()[..], Vec::new());
        let samples = (0..old.len()).step_by(STRIDE).rev();
        let samples: HashMap<&[u8; SAMPLE], _> =
            samples.filter_map(|at| Some((old[at..].first_chunk()?, at))).collect();
        let (mut done, mut at, mut room) = (0, 0, MOST_NEW_BYTES.min(rows.len() / 4));
        while let Some(sample) = rows[at..].first_chunk().filter(|_| at - done <= room) {
            let Some(&from) = samples.get(sample) else {
                at += 1;
                continue;
            };
            let earlier = rows[done..at].iter().rev().zip(old[..from].iter().rev());
            let back = earlier.take_while(|(a, b)| a == b).count();
            let ahead = common(&rows[at..], &old[from..]);
            parts.push((rows.slice(done..at - back), from - back..from + ahead));
            room = room.checked_sub(at - back - done + size_of::<u64>())?;
            (done, at) = (at + ahead, at + ahead);
        }
        parts.push((rows.slice(done..), 0..0));
        let preview = preview.id().version;
        (rows.len() - done <= room).then(|| Self { preview, parts, hash: xxh3_128(rows) })
    }

    /// As it travels, for the transaction that has those effects.
    pub fn for_txn(&self, txn: &Txn) -> Txn {
        let id = TxnId { version: RECIPES + txn.id().version, ..txn.id() };
        let encoded = postcard::to_stdvec(self).expect("numbers and bytes always encode");
        Txn::of_rows(id, txn.stamp().time, txn.deps().to_vec(), encoded.into())
    }

    /// The transaction that one with this id is for.
    pub fn subject(id: TxnId) -> TxnId {
        TxnId { version: id.version % RECIPES, ..id }
    }

    /// Gives nothing unless the recipe is a sound one for this preview.
    pub(super) fn follow(recipe: &Txn, preview: &Txn) -> Option<Rebuilt> {
        let read = postcard::from_bytes::<Self>(recipe.rows()).ok();
        let Self { parts: steps, hash, .. } =
            read.filter(|it| it.preview == preview.id().version)?;
        let mut parts = Vec::new();
        for (new, old) in steps {
            parts.extend([new, preview.rows().slice_ref(preview.rows().get(old)?)]);
        }
        let is_sound = parts.iter().map(Bytes::len).sum::<usize>() <= MAX_ROWS_BYTES
            && Self::subject(recipe.id()).version > 0;
        is_sound.then(|| Rebuilt { parts, hash, recipe: recipe.clone() })
    }
}

impl Rebuilt {
    /// Takes the parts joined. Gives nothing unless they are what the origin has committed.
    pub fn finish(self, rows: Bytes) -> Option<Txn> {
        let (id, recipe) = (Recipe::subject(self.recipe.id()), self.recipe);
        (xxh3_128(&rows) == self.hash)
            .then(|| Txn::of_rows(id, recipe.stamp().time, recipe.deps().to_vec(), rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet_state::FleetState;
    use crate::ids::{HlcTimestamp, OriginId};

    #[test]
    fn a_short_recipe_gives_the_same_transaction_and_no_other_preview_gives_any() {
        let origin = OriginId(7);
        let preview_of = |rows: &[u8]| {
            super::super::of_rows(origin, &FleetState::default(), 5, rows.to_vec().into())
        };
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut old = Vec::from_iter((0..rng.usize(40_000..50_000)).map(|_| rng.u8(..4)));
            let mut rows = old.clone();
            for _ in 0..rng.usize(..12) {
                let at = rng.usize(..rows.len() + 9000).saturating_sub(4000).min(rows.len());
                let gone = at..rows.len().min(at + rng.usize(..60));
                rows.splice(gone, vec![9; rng.usize(..60)]);
            }
            let deps = vec![HlcTimestamp { time: 3, origin: OriginId(1) }];
            let txn = Txn::of_rows(TxnId { origin, version: 2 }, 9, deps, rows.into()).with_tag(4);
            let recipe = Recipe::new(&preview_of(&old), txn.rows()).unwrap().for_txn(&txn);
            let recipe = Txn::decode(recipe.encoded().concat().into()).unwrap();
            let rebuild = |old: &[u8]| {
                let rebuilt = Recipe::follow(&recipe, &preview_of(old))?;
                let rows = rebuilt.parts.concat();
                rebuilt.finish(rows.into())
            };
            assert!(recipe.encoded_len() < 3000 && rebuild(&old) == Some(txn.clone()));
            assert!(rebuild(&old[..9000]).is_none());
            old.reverse();
            assert!(
                rebuild(&old).is_none() && Recipe::new(&preview_of(&old), txn.rows()).is_none()
            );
        }
    }
}
