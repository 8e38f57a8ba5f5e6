//! Gives the queue's [undated](super::super::undated) entries their time.

use meshrow_core::ids::Micros;
use meshrow_core::mapped;
use meshrow_core::rows::{ValueRef, put_varint};

use super::super::undated::Dater;
use super::super::{UNDATED, damaged};
use super::{Chunk, Recent, Slot, widen};
use crate::Result;

impl Recent {
    pub fn undated_bytes(&self) -> usize {
        self.queue.chunks.queue.iter().filter(|it| it.newest == UNDATED).map(Chunk::len).sum()
    }

    pub fn date(&mut self, time: Micros) -> Result<()> {
        for at in 0..self.queue.chunks.queue.len() {
            if self.queue.chunks.queue[at].newest == UNDATED {
                self.date_chunk(at, time)?;
            }
        }
        Ok(())
    }

    fn date_chunk(&mut self, at: usize, time: Micros) -> Result<()> {
        let (id, old) =
            (self.queue.chunks.first_id + at as i64, self.queue.chunks.queue[at].bytes.clone());
        let (mut new, mut dater) = (Vec::with_capacity(old.len()), Dater::new(time));
        let (mut offset, mut moved) = (0, Vec::new());
        while (offset as usize) < old.len() {
            let (key, versions, next) = super::entry(&old, offset).ok_or_else(damaged)?;
            if new.len() != offset as usize {
                moved.push((self.queue.locate(key), offset, new.len() as u32));
            }
            for part in [key, dater.date(versions)?] {
                put_varint(&mut new, part.len() as u64);
                new.extend_from_slice(part);
            }
            offset = next;
        }
        mapped::confirm(&old);
        // Entries only shrink, so no slot moves to an offset that is yet to be sought.
        for ((shard, hash), from, to) in moved {
            let is_it = |it: &Slot| (it.hash, it.chunk, it.offset) == (hash, id as u32, from);
            let slot = self.queue.shards[shard].find_mut(widen(hash), is_it);
            slot.into_iter().for_each(|slot| slot.offset = to);
        }
        let [id, newest] = [id, dater.newest.cast_signed()].map(ValueRef::Integer);
        self.delete.execute([id])?;
        self.insert.execute([id, newest, ValueRef::Blob(&new)])?;
        self.queue.chunks.bytes = self.queue.chunks.bytes - old.len() + new.len();
        let chunk = &mut self.queue.chunks.queue[at];
        *chunk = Chunk { counts: chunk.counts, ..Chunk::new(dater.newest, &new) };
        Ok(())
    }
}
