//! Moves a transaction that only a fork holds to another time.

use meshrow_core::ids::Micros;
use meshrow_core::rows::{RowVersions, ValueRef, put_varint};

use super::super::{Versions, damaged, decode};
use super::{Chunk, Recent, Slot, widen};
use crate::Result;

impl Versions {
    /// No other stamp may be as late as either time, and none with the first may have spilled.
    pub fn restamp(&mut self, from: Micros, to: Micros) -> Result<()> {
        self.flush()?;
        self.flushed = true;
        for at in 0..self.recent.chunks.queue.len() {
            if self.recent.chunks.queue[at].newest >= from {
                self.recent.restamp(at, from, to)?;
            }
        }
        Ok(())
    }
}

impl Recent {
    fn restamp(&mut self, at: usize, from: Micros, to: Micros) -> Result<()> {
        let (id, old) = (self.chunks.first_id + at as i64, self.chunks.queue[at].bytes.clone());
        let (mut new, mut encoded) = (Vec::with_capacity(old.len()), Vec::new());
        // Most neighbours have the same versions.
        let (mut offset, mut newest, mut last) = (0, 0, None);
        while (offset as usize) < old.len() {
            let (key, versions, next) = super::entry(&old, offset).ok_or_else(damaged)?;
            if last.replace(versions) != Some(versions) {
                let versions = moved(decode(versions)?, from, to);
                newest = versions.newest().max(newest);
                encoded.clear();
                versions.encode(&mut encoded);
            }
            if new.len() != offset as usize {
                let (shard, hash) = self.locate(key);
                let is_it = |it: &Slot| (it.hash, it.chunk, it.offset) == (hash, id as u32, offset);
                let slot = self.shards[shard].find_mut(widen(hash), is_it);
                slot.into_iter().for_each(|slot| slot.offset = new.len() as u32);
            }
            for part in [key, &encoded] {
                put_varint(&mut new, part.len() as u64);
                new.extend_from_slice(part);
            }
            offset = next;
        }
        let [id, time] = [id, newest.cast_signed()].map(ValueRef::Integer);
        self.direct.begin_sql()?;
        self.delete.execute([id])?;
        self.insert.execute([id, time, ValueRef::Blob(&new)])?;
        self.chunks.bytes = self.chunks.bytes - old.len() + new.len();
        self.chunks.queue[at] = Chunk::new(newest, &new);
        Ok(())
    }
}

fn moved(mut versions: RowVersions, from: Micros, to: Micros) -> RowVersions {
    let RowVersions { life, assigned, .. } = &mut versions;
    let of_life =
        [&mut life.since.time, &mut life.era.time, &mut life.deleted.time, &mut life.displaced];
    let times = assigned.iter_mut().map(|(_, stamp)| &mut stamp.time).chain(of_life);
    times.filter(|time| **time == from).for_each(|time| *time = to);
    versions
}
