//! An index of rows that is small enough for the largest transaction, and the account of its memory.

use meshrow_model::ApiError;
use meshrow_store::budget;

use super::RowId;
use crate::unreadable;

/// A row's id, and where one of its records is.
type Place = ([u32; 4], u32);
/// About so many places are looked at to find a row.
const PER_BUCKET: usize = 8;

/// What an undo has taken. As that grows, the budget treats it as the large work that it is.
#[derive(Default)]
pub(super) struct Memory(usize);

impl Memory {
    /// Call it before allocating.
    pub fn take(&mut self, bytes: usize) -> Result<(), ApiError> {
        budget::check_rest(self.0 + bytes, self.0)?;
        self.0 += bytes;
        Ok(())
    }
}

/// Where each row's records are. Few rows have more than one.
pub(super) struct Places {
    sorted: Vec<Place>,
    /// Where each bucket begins. Ids are hashes, so they fill the buckets evenly.
    starts: Vec<u32>,
}

fn packed([high, low]: RowId) -> [u32; 4] {
    [high >> 32, high, low >> 32, low].map(|it| it as u32)
}

fn unpacked(id: [u32; 4]) -> RowId {
    [0, 2].map(|at| u64::from(id[at]) << 32 | u64::from(id[at + 1]))
}

fn bucket(id: [u32; 4], buckets: usize) -> usize {
    ((u64::from(id[0]) * buckets as u64) >> 32) as usize
}

impl Places {
    /// `fill` is given a function that adds a record, and adds at most `count`.
    pub fn new(
        (count, memory): (usize, &mut Memory),
        fill: impl FnOnce(&mut dyn FnMut(RowId, usize) -> Result<(), ApiError>) -> Result<(), ApiError>,
    ) -> Result<Self, ApiError> {
        let buckets = count / PER_BUCKET + 1;
        memory.take(count * size_of::<Place>() + buckets * size_of::<u32>())?;
        let (mut sorted, mut starts) = (Vec::with_capacity(count), Vec::with_capacity(buckets));
        fill(&mut |row, at| {
            sorted.push((packed(row), u32::try_from(at).map_err(unreadable)?));
            Ok(())
        })?;
        sorted.sort_unstable();
        for (at, place) in sorted.iter().enumerate() {
            starts.resize(bucket(place.0, buckets) + 1, at as u32);
        }
        starts.resize(buckets, sorted.len() as u32);
        Ok(Self { sorted, starts })
    }

    /// In rising order.
    pub fn of(&self, row: &RowId) -> impl Iterator<Item = usize> {
        let id = packed(*row);
        let rest = &self.sorted[self.starts[bucket(id, self.starts.len())] as usize..];
        let own = rest.iter().skip_while(move |it| it.0 < id).take_while(move |it| it.0 == id);
        own.map(|it| it.1 as usize)
    }

    /// Each record's.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = RowId> {
        self.sorted.iter().map(|it| unpacked(it.0))
    }

    /// Where each row's first record is.
    pub fn firsts(&self) -> impl Iterator<Item = u32> {
        self.sorted.chunk_by(|a, b| a.0 == b.0).map(|own| own[0].1)
    }
}
