//! Limits the rate at which a node sends snapshots, including chunks that it forwards.

use std::collections::VecDeque;

use super::stream::MAX_WINDOW;
use super::{Budget, Message, Output, Outputs};
use crate::ids::{Address, MILLI, Micros, SECOND};

/// How far a late tick may catch up with the budget.
const BURST: Micros = 3 * MILLI;

pub struct Pacer {
    budget: Budget,
    free_at: Micros,
    far_free_at: Micros,
    /// Fillers, and what this node forwards as part of a detour, within its region and to others.
    waiting: [VecDeque<(Address, Message)>; 2],
    waiting_bytes: u64,
}

fn after(now: Micros, free_at: Micros, bytes: u64, rate: u64) -> Micros {
    free_at.max(now.saturating_sub(BURST)) + (bytes * SECOND).checked_div(rate).unwrap_or(0)
}

/// Even a probe counts for something, so that no number of them can fill the memory.
fn size(message: &Message) -> u64 {
    match message {
        Message::Chunk { data, .. } | Message::Filler(data) => 128 + data.len() as u64,
        _ => 128,
    }
}

impl Pacer {
    pub fn new(budget: Budget) -> Self {
        Self { budget, free_at: 0, far_free_at: 0, waiting: Default::default(), waiting_bytes: 0 }
    }

    /// The bytes a second that one client could get. One abroad has so many `detours`.
    pub fn rate(&self, detours: Option<usize>) -> u64 {
        let or_usual = |set: u64, usual: u64| if set == 0 { usual } else { set };
        let total = or_usual(self.budget.total, Budget::default().total);
        let far = or_usual(self.budget.far, total);
        detours.map_or(total, |count| total.min(far.saturating_mul(1 + count as u64)))
    }

    pub fn free_at(&self, far: bool) -> Micros {
        self.free_at.max(if far { self.far_free_at } else { 0 })
    }

    pub fn spend(&mut self, now: Micros, far: bool, bytes: u64) {
        self.free_at = after(now, self.free_at, bytes, self.budget.total);
        if far {
            self.far_free_at = self.after_far(now, self.far_free_at, bytes);
        }
    }

    /// When a link to other regions, free at `free_at`, is free again after `bytes`.
    pub fn after_far(&self, now: Micros, free_at: Micros, bytes: u64) -> Micros {
        after(now, free_at, bytes, self.budget.far)
    }

    /// Queues a chunk or a probe for its next hop, or drops it if too much waits.
    pub fn forward(&mut self, from: Address, mut message: Message) {
        let Some(route) = message.route_mut().filter(|route| !route.ahead.is_empty()) else {
            return;
        };
        let (to, far) = (route.ahead.remove(0), route.source.is_none());
        route.source.get_or_insert(from);
        self.queue(to, far, message);
    }

    /// Says whether there was room.
    pub fn queue(&mut self, to: Address, far: bool, message: Message) -> bool {
        let has_room = self.waiting_bytes + size(&message) <= MAX_WINDOW;
        if has_room {
            self.waiting_bytes += size(&message);
            self.waiting[usize::from(far)].push_back((to, message));
        }
        has_room
    }

    pub fn tick(&mut self, now: Micros, out: &mut Outputs) {
        for far in [true, false] {
            while self.free_at(far) <= now
                && let Some((to, message)) = self.waiting[usize::from(far)].pop_front()
            {
                self.waiting_bytes -= size(&message);
                self.spend(now, far, size(&message));
                out.push_back(Output::Send(to, message));
            }
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        let is_waiting = |far: &bool| !self.waiting[usize::from(*far)].is_empty();
        [false, true].into_iter().filter(is_waiting).map(|far| self.free_at(far)).min()
    }
}
