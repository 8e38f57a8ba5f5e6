//! The memory that all subscriptions' recent changes share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const ROOM_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Room {
    used: AtomicUsize,
    wanted: AtomicUsize,
}

/// One subscription's part of it, until this is dropped.
pub struct Share {
    room: Arc<Room>,
    used: usize,
    wanted: usize,
}

impl Share {
    pub fn of(room: Arc<Room>) -> Self {
        Self { room, used: 0, wanted: 0 }
    }

    /// Sets the most that it will use.
    pub fn want(&mut self, bytes: usize) {
        self.room.wanted.fetch_add(bytes, Relaxed);
        self.room.wanted.fetch_sub(std::mem::replace(&mut self.wanted, bytes), Relaxed);
    }

    pub fn take(&mut self, bytes: usize) {
        self.used += bytes;
        self.room.used.fetch_add(bytes, Relaxed);
    }

    pub fn give_back(&mut self, bytes: usize) {
        self.used -= bytes;
        self.room.used.fetch_sub(bytes, Relaxed);
    }

    /// While the room is full, everyone gets the same fraction of what they want.
    pub fn is_exceeded(&self) -> bool {
        let fair = || self.wanted * ROOM_BYTES / self.room.wanted.load(Relaxed).max(1);
        self.used > self.wanted || self.room.used.load(Relaxed) > ROOM_BYTES && self.used > fair()
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.want(0);
        self.give_back(self.used);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_busy_subscriptions_share_the_room_and_a_large_one_gets_more() {
        let room = Arc::new(Room::default());
        let mut shares: Vec<_> = (0..=1000).map(|_| Share::of(room.clone())).collect();
        for _ in 0..300 {
            for (at, share) in shares.iter_mut().enumerate() {
                let scale = if at == 0 { 64 } else { 1 };
                share.want(scale * (256 << 10));
                share.take(scale << 10);
                while share.is_exceeded() {
                    share.give_back(scale << 10);
                }
            }
            assert!(room.used.load(Relaxed) <= 2 * ROOM_BYTES);
        }
        assert!(shares[0].used > 1 << 20 && shares.iter().all(|share| share.used > 16 << 10));
        drop(shares);
        assert_eq!((room.used.load(Relaxed), room.wanted.load(Relaxed)), (0, 0));
    }
}
