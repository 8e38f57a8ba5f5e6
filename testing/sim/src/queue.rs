//! Virtual time: events come out in time order, and in the order they went in when times tie.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meshrow_core::ids::Micros;

/// The events still to happen, and the time of the last one that did.
#[derive(Debug)]
pub struct Queue<E> {
    now: Micros,
    pushed: u64,
    /// Time, sequence number and slot. Events stay out of the heap so that sifting is cheap.
    heap: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    slots: Vec<Option<E>>,
    free: Vec<usize>,
}

impl<E> Default for Queue<E> {
    fn default() -> Self {
        Self { now: 0, pushed: 0, heap: BinaryHeap::new(), slots: Vec::new(), free: Vec::new() }
    }
}

impl<E> Queue<E> {
    pub fn now(&self) -> Micros {
        self.now
    }

    /// Schedules `event` for `time`, or for now if that has passed.
    pub fn at(&mut self, time: Micros, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.pushed += 1;
        self.heap.push(Reverse((time.max(self.now), self.pushed, slot)));
    }

    pub fn after(&mut self, delay: Micros, event: E) {
        self.at(self.now + delay, event);
    }

    /// Advances to the next event that is due by `limit`, or to `limit` if there is none.
    pub fn next_until(&mut self, limit: Micros) -> Option<E> {
        let Some(&Reverse((time, _, slot))) = self.heap.peek().filter(|next| next.0.0 <= limit)
        else {
            self.now = self.now.max(limit);
            return None;
        };
        self.heap.pop();
        self.now = time;
        self.free.push(slot);
        self.slots[slot].take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_come_in_time_order_then_in_the_order_pushed() {
        let mut queue = Queue::default();
        for (time, name) in [(5, 'c'), (2, 'a'), (9, 'e'), (2, 'b'), (5, 'd')] {
            queue.at(time, name);
        }
        assert_eq!(std::iter::from_fn(|| queue.next_until(7)).collect::<String>(), "abcd");
        assert_eq!(queue.now(), 7);
        assert_eq!(queue.next_until(20), Some('e'));
    }
}
