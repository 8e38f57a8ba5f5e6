//! Reading many layers of versions as one, in key order.

use meshrow_core::ids::Micros;
use meshrow_core::rows::RowVersions;
use meshrow_core::threshold::{Path, Threshold};
use rusqlite::Connection;

use super::blocks::{Blocks, Cursor, Named, is_expired};
use super::recent::{Ordered, Place};
use super::{damaged, spilled};
use crate::Result;
use crate::rows::key;

const BLOCKS_PER_STRETCH: Threshold<u32> = Path::Spilling.at(128, 1);

/// Some runs, joined.
pub(super) struct Joined {
    layers: Vec<Layer>,
    /// The layers that have entries left, by their next key and then newest first. The least is last.
    /// A few large runs have most of the keys, so a layer seldom moves far.
    order: Vec<usize>,
    key: Vec<u8>,
    versions: Vec<u8>,
    /// Room for joining two layers.
    decoded: [RowVersions; 2],
    /// Whether a run that cannot move on just ends there.
    is_damaged: bool,
}

struct Layer {
    cursor: Cursor,
    /// Entries with nothing later than this count as gone.
    expired: Micros,
}

impl Joined {
    /// Stands before the first key at or after `from`. The runs come newest first.
    pub fn open(
        blocks: &mut Blocks,
        runs: impl Iterator<Item = (Named, Micros)>,
        from: &[u8],
    ) -> Result<Self> {
        let (layers, order, key, versions, decoded) = Default::default();
        let mut joined = Self { layers, order, key, versions, decoded, is_damaged: false };
        for (run, expired) in runs {
            let mut cursor = Cursor::new(run);
            cursor.seek(blocks, from)?;
            joined.order.push(joined.layers.len());
            joined.layers.push(Layer { cursor, expired });
            reorder(&mut joined.order, &joined.layers);
        }
        Ok(joined)
    }

    /// The next key and its encoded versions.
    pub fn next(&mut self, blocks: &mut Blocks) -> Result<Option<(&[u8], &[u8])>> {
        self.next_under(blocks, &mut Place::default(), None)
    }

    /// The same with one more layer on top. It stops before the key `end`.
    fn next_under(
        &mut self,
        blocks: &mut Blocks,
        top: &mut Place,
        end: Option<(u128, &[u8])>,
    ) -> Result<Option<(&[u8], &[u8])>> {
        loop {
            let of_runs = self.order.last().and_then(|at| self.layers[*at].cursor.place());
            let least = of_runs.into_iter().chain(top.place()).min();
            let Some((_, key)) = least.filter(|it| end.is_none_or(|end| *it < end)) else {
                return Ok(None);
            };
            key.clone_into(&mut self.key);
            self.gather(blocks, top)?;
            if !self.versions.is_empty() {
                return Ok(Some((&self.key, &self.versions)));
            }
        }
    }

    /// Joins what the layers have of `key` in `versions`, and moves past it. They stay empty if all has expired.
    fn gather(&mut self, blocks: &mut Blocks, top: &mut Place) -> Result<()> {
        let (place, [whole, older]) = ((key::prefix(&self.key), &self.key[..]), &mut self.decoded);
        self.versions.clear();
        if top.place() == Some(place) {
            self.versions.extend_from_slice(top.versions());
            top.advance();
        }
        let mut is_joined = false;
        while let Some(Layer { cursor, expired }) =
            self.order.last().map(|at| &mut self.layers[*at])
            && cursor.place() == Some(place)
        {
            match cursor.entry().filter(|(_, versions)| !is_expired(versions, *expired)) {
                Some((_, only)) if self.versions.is_empty() => {
                    self.versions.extend_from_slice(only)
                }
                Some((_, under)) => {
                    if !std::mem::replace(&mut is_joined, true) {
                        whole.decode_from(&self.versions).ok_or_else(damaged)?;
                    }
                    older.decode_from(under).ok_or_else(damaged)?;
                    whole.lay_over(older);
                }
                None => {}
            }
            match cursor.advance(blocks) {
                Ok(()) => reorder(&mut self.order, &self.layers),
                Err(_) if self.is_damaged => _ = self.order.pop(),
                Err(error) => return Err(error),
            }
        }
        if is_joined {
            self.versions.clear();
            whole.encode(&mut self.versions);
        }
        Ok(())
    }
}

/// Puts the last layer in its place, now that it has moved on.
fn reorder(order: &mut Vec<usize>, layers: &[Layer]) {
    let Some(moved) = order.pop() else { return };
    let Some(place) = layers[moved].cursor.place() else { return };
    let mut at = order.len();
    order.push(moved);
    let is_less = |layer: usize| match layers[layer].cursor.place() {
        Some(other) if other.0 != place.0 => other.0 < place.0,
        other => (other, layer) < (Some(place), moved),
    };
    while at > 0 && is_less(order[at - 1]) {
        order.swap(at - 1, at);
        at -= 1;
    }
}

/// Every key of a file that has versions, in key order. It only reads, and must be dropped
/// before its connection.
pub(crate) struct Scan {
    blocks: Blocks,
    runs: Joined,
    recent: Place,
}

impl Scan {
    /// The file must not change meanwhile, as `conn` sees it.
    pub fn open(conn: &Connection) -> Result<Self> {
        Self::with_queue(conn, Ordered::read(conn)?)
    }

    /// The same, for a file whose queue has been read.
    pub fn with_queue(conn: &Connection, queue: Ordered) -> Result<Self> {
        let mut blocks = Blocks::open(conn)?;
        let runs = spilled::read_runs(conn)?;
        let runs = Joined::open(&mut blocks, spilled::layers(runs.iter()), &[])?;
        Ok(Self { blocks, runs, recent: queue.start() })
    }

    /// The same for a damaged file, without the runs and the recent entries that cannot be read.
    pub fn of_damaged(conn: &Connection) -> Result<Self> {
        let (mut blocks, runs) =
            (Blocks::open(conn)?, spilled::read_runs(conn).unwrap_or_default());
        let opens =
            |run: &&_| Joined::open(&mut blocks, spilled::layers([*run].into_iter()), &[]).is_ok();
        let sound = Vec::from_iter(runs.iter().filter(opens));
        let runs = Joined::open(&mut blocks, spilled::layers(sound.into_iter()), &[])?;
        Ok(Self {
            blocks,
            runs: Joined { is_damaged: true, ..runs },
            recent: Ordered::readable(conn)?.start(),
        })
    }

    /// Goes on after a failure, without the rest of the run that it was reading.
    pub fn step_over_fault(&mut self) {
        self.runs.order.pop();
    }

    /// The next key and its whole encoded versions.
    pub fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        self.next_before(None)
    }

    /// The same, unless that key is at or after `end`.
    pub fn next_before(&mut self, end: Option<&[u8]>) -> Result<Option<(&[u8], &[u8])>> {
        let end = end.map(|end| (key::prefix(end), end));
        self.runs.next_under(&mut self.blocks, &mut self.recent, end)
    }

    /// Moves on to the first key at or after this one. It joins none that it passes.
    pub fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        let place = (key::prefix(key), key);
        self.recent.skip_to(place);
        let Joined { layers, order, .. } = &mut self.runs;
        while let Some(Layer { cursor, .. }) = order.last().map(|at| &mut layers[*at])
            && cursor.place() < Some(place)
        {
            cursor.skip_to(&mut self.blocks, place)?;
            reorder(order, layers);
        }
        Ok(())
    }

    /// The whole encoded versions of a key that lies after all so far.
    pub fn find(&mut self, key: &[u8]) -> Result<Option<&[u8]>> {
        self.skip_to(key)?;
        key.clone_into(&mut self.runs.key);
        self.runs.gather(&mut self.blocks, &mut self.recent)?;
        Ok(Some(&self.runs.versions[..]).filter(|versions| !versions.is_empty()))
    }
}

/// Keys that divide a file's versions into stretches of about half a megabyte, in order.
pub fn dividers(conn: &Connection, queue: &Ordered) -> Result<Vec<Vec<u8>>> {
    let mut select = conn.prepare("SELECT last FROM _meshrow_runs WHERE rowid % ? = 0")?;
    let of_runs = select.query_map([BLOCKS_PER_STRETCH.get()], |row| row.get(0))?;
    let mut keys = of_runs.collect::<Result<Vec<Vec<u8>>, _>>()?;
    keys.extend(queue.dividers().map(<[u8]>::to_vec));
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
}
