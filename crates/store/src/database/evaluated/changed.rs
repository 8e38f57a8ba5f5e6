//! When each row's cells last changed, as far back as a small table can tell.
//!
//! It may take a row for changed that was not, and never the reverse.

use meshrow_core::threshold::{Path, Threshold};

use crate::sql::keyed::footprint::{CLASSES, Cells, KeyHash, Use};

/// A read is refused in vain if two other rows have come to its place since. With 5,000 rows since its
/// commit, that is one read in 400.
const PLACES: Threshold<usize> = Path::Spilling.at(1 << 16, 16);

/// A commit's number, less [`Changed::base`].
type Tick = u16;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Place {
    /// Of the hash that has the place.
    tag: u32,
    /// The last change of any other hash that has had it.
    others: Tick,
    /// When one of its rows came or went, or may have changed in any way.
    moved: Tick,
    cells: [Tick; CLASSES],
}

#[derive(Default)]
pub(super) struct Changed {
    /// Empty until it is first needed.
    places: Vec<Place>,
    base: u32,
    /// That of the open batch.
    now: Tick,
    /// It knows of every change after this one.
    floor: Tick,
}

/// A commit after which [`Changed`] knows of every change.
#[derive(Clone, Copy)]
pub(super) struct Since(Tick);

impl Changed {
    /// The changes that follow are of the commit with this number.
    pub fn begin(&mut self, commit: u32) {
        match Tick::try_from(commit.wrapping_sub(self.base)) {
            Ok(now) if now >= self.now.max(1) => self.now = now,
            _ => *self = Self { base: commit.wrapping_sub(1), now: 1, ..Self::default() },
        }
    }

    /// Anything may have changed before the open batch.
    pub fn forget_earlier(&mut self) {
        self.floor = self.floor.max(self.now - 1);
    }

    /// Anything may have changed in it too.
    pub fn forget_all(&mut self) {
        self.floor = self.now;
    }

    pub fn since(&self, commit: u32) -> Option<Since> {
        let tick = Tick::try_from(commit.wrapping_sub(self.base)).ok()?;
        (self.floor..self.now).contains(&tick).then_some(Since(tick))
    }

    /// Whether rows with this hash may have come or gone, or had these cells changed.
    #[inline]
    pub fn has(&self, hash: KeyHash, cells: Cells, Since(since): Since) -> bool {
        let Some(place) = self.places.get(self.place_of(hash)) else { return false };
        if place.tag != tag_of(hash) {
            return place.others > since;
        }
        let is_later = |(class, tick): (usize, &Tick)| cells.has_class(class) & (*tick > since);
        place.cells.iter().enumerate().fold(place.moved > since, |any, it| any | is_later(it))
    }

    #[inline]
    pub fn note(&mut self, of: Use) {
        let (Use::Wrote(hash, _) | Use::Moved(hash)) = of else { return };
        if self.places.is_empty() {
            self.places = vec![Place::default(); PLACES.get()];
        }
        let (at, now) = (self.place_of(hash), self.now);
        let place = &mut self.places[at];
        if place.tag != tag_of(hash) {
            // This hash may have had the place before.
            let last = place.cells.into_iter().fold(place.others.max(place.moved), Tick::max);
            *place =
                Place { tag: tag_of(hash), others: last, moved: place.others, ..Place::default() };
        }
        match of {
            Use::Wrote(_, cells) => {
                let ticks = place.cells.iter_mut().enumerate();
                ticks.for_each(|(class, tick)| {
                    *tick = if cells.has_class(class) { now } else { *tick }
                });
            }
            _ => place.moved = now,
        }
    }

    fn place_of(&self, hash: KeyHash) -> usize {
        hash.0 as usize & self.places.len().wrapping_sub(1)
    }
}

fn tag_of(hash: KeyHash) -> u32 {
    (hash.0 >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight hashes share two places, and the commits' numbers wrap and outgrow a tick.
    #[test]
    fn it_misses_no_change_and_tells_cells_apart() {
        let (mut changed, mut rng) = (Changed::default(), fastrand::Rng::with_seed(1));
        let (mut all, mut commit, mut passed) = (Vec::new(), u32::MAX - 100_000, 0);
        for step in 0..100_000_u64 {
            commit = commit.wrapping_add(rng.u32(..5));
            changed.begin(commit);
            let mut draw = || (KeyHash(rng.u64(..4) << 32 | rng.u64(..2)), rng.u32(..4));
            let ((hash, column), (read, read_column)) = (draw(), draw());
            changed.note(if column == 0 {
                Use::Moved(hash)
            } else {
                Use::Wrote(hash, Cells::of([column]))
            });
            all.push((commit, hash, column));
            let back = 1 + (step % 9) as u32;
            let Some(since) = changed.since(commit.wrapping_sub(back)) else { continue };
            let later = || all.iter().rev().take_while(|it| commit.wrapping_sub(it.0) < back);
            let has = changed.has(read, Cells::of([read_column]), since);
            assert!(has || !later().any(|it| it.1 == read && [0, read_column].contains(&it.2)));
            passed += u32::from(!has && later().any(|it| it.1 == read));
        }
        assert!(passed > 1000, "{passed}");
    }
}
