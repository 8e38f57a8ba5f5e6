//! The subscriptions that wait for their turn on a lane.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashSet;

use crate::watches::Slot;

/// Those that have taken least CPU time of late go first. A round pays only for those that it adds or
/// serves, however many wait.
#[derive(Default)]
pub struct Queue {
    order: BTreeSet<(Duration, Slot)>,
    slots: HashSet<Slot>,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.slots.contains(&slot)
    }

    /// One that is waiting keeps its place.
    pub fn add(&mut self, slot: Slot, usage: Duration) {
        if self.slots.insert(slot) {
            self.order.insert((usage, slot));
        }
    }

    pub fn pop(&mut self) -> Option<Slot> {
        let (_, slot) = self.order.pop_first()?;
        self.slots.take(&slot)
    }

    /// Halves each one's usage, so that all get their turn in the end.
    pub fn age(&mut self) {
        self.order = self.order.iter().map(|(usage, slot)| (*usage / 2, *slot)).collect();
    }
}
