//! Bounded queues of frames that wait to be sent.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::{Arc, Mutex},
};

use bytes::{Buf, Bytes};
use tokio::{sync::Notify, time::Instant};

use crate::{
    Address, Lane, MAX_FRAME, lock,
    record::{MAX_LENGTH_BYTES, MAX_PLAIN, put_length},
};

/// What a queued frame costs besides its bytes, so that empty frames are bounded too.
pub(crate) const FRAME_OVERHEAD: usize = 64;
/// The most that one peer's lane may hold.
const ROUTE_LIMIT: usize = (16 << 20) + 2 * FRAME_OVERHEAD;
const _: () = assert!(ROUTE_LIMIT >= MAX_FRAME + FRAME_OVERHEAD);
/// The most that one lane may hold over all peers.
const LANE_LIMIT: usize = 64 << 20;
/// What a peer may hold even when the lane is full, so that frozen peers cannot crowd out healthy ones.
const ROUTE_RESERVE: usize = 96 << 10;
/// Slots that an empty queue keeps.
const IDLE_CAPACITY: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Route {
    pub to: Address,
    pub lane: Lane,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Dropped {
    #[error("it has {0} bytes, and the limit is {MAX_FRAME}")]
    TooLarge(usize),
    #[error("the peer's queue is full")]
    RouteFull,
    #[error("the queues of all peers together are full")]
    LaneFull,
}

/// The plain text of one record, and the number of frames that end in it.
#[derive(Default)]
pub(crate) struct Batch {
    pub plain: Vec<u8>,
    pub frames: usize,
    /// The last frame goes on in the next record.
    pub is_unfinished: bool,
    /// Frames that had waited too long, and were left out.
    pub dropped: usize,
}

#[derive(Default)]
pub(crate) struct Outbox(Mutex<Queues>);

#[derive(Default)]
struct Queues {
    routes: HashMap<Route, Queue>,
    lane_bytes: [usize; 2],
}

#[derive(Default)]
struct Queue {
    /// Each with when it is no longer worth sending.
    frames: VecDeque<(Bytes, Option<Instant>)>,
    bytes: usize,
    /// Whether the first frame's length, and part of its bytes, have been taken.
    head_started: bool,
    /// The connection stays open even when nothing is sent.
    is_kept: bool,
    /// It is to be opened once, though nothing is sent.
    is_wanted: bool,
    wake: Arc<Notify>,
}

impl Outbox {
    /// Queues a frame. For a new route, returns the signal that its sending task must wait on.
    pub fn push(
        &self,
        route: Route,
        frame: Bytes,
        stale_at: Option<Instant>,
    ) -> Result<Option<Arc<Notify>>, Dropped> {
        if frame.len() > MAX_FRAME {
            return Err(Dropped::TooLarge(frame.len()));
        }
        let Queues { routes, lane_bytes } = &mut *lock(&self.0);
        let (cost, lane_bytes) =
            (frame.len() + FRAME_OVERHEAD, &mut lane_bytes[route.lane as usize]);
        let held = routes.get(&route).map(|queue| queue.bytes);
        let route_bytes = held.unwrap_or(0) + cost;
        if route_bytes > ROUTE_LIMIT {
            return Err(Dropped::RouteFull);
        }
        if *lane_bytes + cost > LANE_LIMIT && route_bytes > ROUTE_RESERVE {
            return Err(Dropped::LaneFull);
        }
        let queue = routes.entry(route).or_default();
        if queue.frames.is_empty() {
            queue.wake.notify_one();
        }
        queue.frames.push_back((frame, stale_at));
        queue.bytes = route_bytes;
        *lane_bytes += cost;
        Ok(held.is_none().then(|| queue.wake.clone()))
    }

    /// Keeps the live routes to these peers and no others. Returns the new ones, as [`Self::push`] does.
    pub fn keep(&self, peers: &[Address]) -> Vec<(Route, Arc<Notify>)> {
        let routes = &mut lock(&self.0).routes;
        let mut wanted: HashSet<_> =
            peers.iter().map(|&to| Route { to, lane: Lane::Live }).collect();
        for (route, queue) in routes.iter_mut() {
            let was_kept = std::mem::replace(&mut queue.is_kept, wanted.remove(route));
            if queue.is_kept && !was_kept {
                queue.wake.notify_one();
            }
        }
        let add = |route| {
            let queue = routes.entry(route).or_insert(Queue { is_kept: true, ..Queue::default() });
            (route, queue.wake.clone())
        };
        wanted.into_iter().map(add).collect()
    }

    /// Has a route's connection opened. Returns as [`Self::push`] does.
    pub fn want(&self, route: Route) -> Option<Arc<Notify>> {
        let routes = &mut lock(&self.0).routes;
        let is_new = !routes.contains_key(&route);
        let queue = routes.entry(route).or_default();
        queue.is_wanted = true;
        queue.wake.notify_one();
        is_new.then(|| queue.wake.clone())
    }

    /// Whether there is a reason to dial now.
    pub fn take_need(&self, route: Route) -> bool {
        let is_needed = |queue: &mut Queue| std::mem::take(&mut queue.is_wanted) || queue.bytes > 0;
        lock(&self.0).routes.get_mut(&route).is_some_and(is_needed)
    }

    pub fn is_kept(&self, route: Route) -> bool {
        lock(&self.0).routes.get(&route).is_some_and(|queue| queue.is_kept)
    }

    /// Takes as much as fits in one record, or `None` if nothing waits.
    pub fn take(&self, route: Route) -> Option<Batch> {
        let Queues { routes, lane_bytes } = &mut *lock(&self.0);
        let queue = routes.get_mut(&route).filter(|queue| !queue.frames.is_empty())?;
        let before = queue.bytes;
        let batch = queue.take();
        lane_bytes[route.lane as usize] -= before - queue.bytes;
        Some(batch)
    }

    /// Discards a route's frames, and returns how many there were.
    pub fn clear(&self, route: Route) -> usize {
        let Queues { routes, lane_bytes } = &mut *lock(&self.0);
        let Some(queue) = routes.get_mut(&route) else { return 0 };
        lane_bytes[route.lane as usize] -= std::mem::take(&mut queue.bytes);
        queue.head_started = false;
        std::mem::take(&mut queue.frames).len()
    }

    /// Forgets a route unless it is kept or frames wait on it. After `true`, its task must end.
    pub fn remove_if_empty(&self, route: Route) -> bool {
        let routes = &mut lock(&self.0).routes;
        let empty =
            routes.get(&route).is_none_or(|queue| queue.frames.is_empty() && !queue.is_kept);
        if empty {
            routes.remove(&route);
        }
        empty
    }

    pub fn queued(&self, route: Route) -> usize {
        lock(&self.0).routes.get(&route).map_or(0, |queue| queue.bytes)
    }

    pub fn queued_total(&self, lane: Lane) -> usize {
        lock(&self.0).lane_bytes[lane.connection() as usize]
    }
}

impl Queue {
    fn take(&mut self) -> Batch {
        let mut batch =
            Batch { plain: Vec::with_capacity(self.bytes.min(MAX_PLAIN)), ..Batch::default() };
        while let Some((head, stale_at)) = self.frames.front_mut() {
            if !self.head_started {
                if stale_at.is_some_and(|at| at <= Instant::now()) {
                    self.bytes -= head.len() + FRAME_OVERHEAD;
                    self.frames.pop_front();
                    batch.dropped += 1;
                    continue;
                }
                if batch.plain.len() + MAX_LENGTH_BYTES > MAX_PLAIN {
                    break;
                }
                put_length(&mut batch.plain, head.len());
            }
            let part = head.len().min(MAX_PLAIN - batch.plain.len());
            batch.plain.extend_from_slice(&head[..part]);
            head.advance(part);
            self.bytes -= part;
            self.head_started = !head.is_empty();
            if self.head_started {
                break;
            }
            self.frames.pop_front();
            self.bytes -= FRAME_OVERHEAD;
            batch.frames += 1;
        }
        batch.is_unfinished = self.head_started;
        if self.frames.is_empty() {
            self.frames.shrink_to(IDLE_CAPACITY);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(port: u16) -> Route {
        Route { to: ([127, 0, 0, 1], port).into(), lane: Lane::Live }
    }

    #[test]
    fn stuck_peers_fill_a_bounded_space_and_leave_room_for_the_others() {
        let (outbox, frame) = (Outbox::default(), Bytes::from(vec![0; 1 << 20]));
        for port in 1..=20 {
            while outbox.push(route(port), frame.clone(), None).is_ok() {}
            assert!(outbox.queued(route(port)) <= ROUTE_LIMIT);
        }
        assert!(outbox.queued_total(Lane::Live) <= LANE_LIMIT);
        while outbox.push(route(4), Bytes::new(), None).is_ok() {}
        while outbox.push(route(5), Bytes::new(), None).is_ok() {}
        assert!(outbox.push(route(99), frame.slice(..64 << 10), None).is_ok());
        assert!(outbox.push(Route { lane: Lane::Bulk, ..route(1) }, frame, None).is_ok());
    }

    #[test]
    fn taking_and_clearing_give_all_the_room_back() {
        let outbox = Outbox::default();
        for (port, size) in [(1, 0), (1, 200_000), (1, 7), (2, 200_000)] {
            outbox.push(route(port), vec![0; size].into(), None).unwrap();
        }
        assert_eq!(
            std::iter::from_fn(|| outbox.take(route(1))).map(|batch| batch.frames).sum::<usize>(),
            3
        );
        outbox.take(route(2)).unwrap();
        assert!(!outbox.remove_if_empty(route(2)));
        assert_eq!(outbox.clear(route(2)), 1);
        assert_eq!(outbox.queued_total(Lane::Live), 0);
    }

    #[test]
    fn a_frame_that_has_waited_too_long_is_left_out_unless_part_of_it_has_gone() {
        let (outbox, now) = (Outbox::default(), Instant::now());
        outbox.push(route(1), vec![1; 100_000].into(), None).unwrap();
        outbox.take(route(1)).unwrap();
        lock(&outbox.0).routes.get_mut(&route(1)).unwrap().frames[0].1 = Some(now);
        for stale_at in [Some(now), None, Some(now + 3600 * crate::FRAME_LIFE)] {
            outbox.push(route(1), vec![2; 10].into(), stale_at).unwrap();
        }
        let batch = outbox.take(route(1)).unwrap();
        assert_eq!((batch.frames, batch.dropped, outbox.queued_total(Lane::Live)), (3, 1, 0));
    }
}
