//! Watches, by queries on the observed nodes, for sampled writes to become readable.
//!
//! A sampled write also inserts a mark. Its own rows would not do: hot ones are overwritten within
//! milliseconds, and cold ones would leave the busiest nodes' writes out of the sample.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tokio::time::sleep_until;

use super::Run;
use super::writes::Record;
use crate::fleet::find_marks;

/// Timers round up to a whole millisecond, so this asks at every one.
const FASTEST_POLL: Duration = Duration::from_micros(500);
/// Nothing can arrive before the floor; asking now and then bounds the error of a wrong floor.
const POLL_BEFORE_FLOOR: Duration = Duration::from_millis(25);
/// An overdue mark is asked for less often, at a cost of 2% of the time past its floor.
const BACKOFF_DIVISOR: u32 = 50;
const MARKS_PER_QUERY: usize = 10_000;

/// When one observed node first returned each mark.
pub(crate) struct Sightings {
    pub node: usize,
    pub seen: HashMap<i64, Duration>,
}

#[derive(Clone, Copy)]
struct Sample {
    id: i64,
    origin: usize,
    due: Duration,
}

/// Tells the observers of a marked write.
#[derive(Clone)]
pub(super) struct Announcer(Arc<[UnboundedSender<Sample>]>);

impl Announcer {
    pub fn announce(&self, record: &Record) {
        let sample = Sample { id: record.id(), origin: record.write.node, due: record.write.due };
        for observer in self.0.iter() {
            let _ = observer.send(sample);
        }
    }
}

pub(crate) struct Watch {
    announcer: Announcer,
    observers: Vec<JoinHandle<Sightings>>,
}

impl Watch {
    pub fn start(run: &Arc<Run>) -> Self {
        let start = |&node: &usize| {
            let (sender, samples) = unbounded_channel();
            let observer = Observer {
                run: run.clone(),
                node,
                waiting: BinaryHeap::new(),
                seen: HashMap::new(),
            };
            (sender, tokio::spawn(observer.watch(samples)))
        };
        let (senders, observers): (Vec<_>, _) = run.observers.iter().map(start).unzip();
        Self { announcer: Announcer(senders.into()), observers }
    }

    pub(super) fn announcer(&self) -> Announcer {
        self.announcer.clone()
    }

    /// Asks a last time for every mark still missing.
    pub async fn finish(self) -> Result<Vec<Sightings>> {
        drop(self.announcer);
        Ok(try_join_all(self.observers).await?)
    }
}

/// The next to be asked for is the greatest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Waiting {
    ask_at: Reverse<Duration>,
    id: i64,
    /// The due time plus the floor.
    earliest: Duration,
}

fn next_poll(earliest: Duration, now: Duration) -> Duration {
    match now.checked_sub(earliest) {
        Some(overdue) => now + FASTEST_POLL.max(overdue / BACKOFF_DIVISOR),
        None => earliest.min(now + POLL_BEFORE_FLOOR),
    }
}

struct Observer {
    run: Arc<Run>,
    node: usize,
    waiting: BinaryHeap<Waiting>,
    seen: HashMap<i64, Duration>,
}

impl Observer {
    async fn watch(mut self, mut samples: UnboundedReceiver<Sample>) -> Sightings {
        let mut fresh = Vec::new();
        loop {
            let next = self.waiting.peek().map(|waiting| waiting.ask_at.0);
            tokio::select! {
                count = samples.recv_many(&mut fresh, usize::MAX) => match count {
                    0 => break,
                    _ => fresh.drain(..).for_each(|sample| self.expect(sample)),
                },
                () = sleep_until(self.run.start + next.unwrap_or_default()), if next.is_some() => {}
            }
            self.poll(self.run.now()).await;
        }
        self.poll(Duration::MAX).await;
        Sightings { node: self.node, seen: self.seen }
    }

    fn expect(&mut self, Sample { id, origin, due }: Sample) {
        if origin != self.node {
            let earliest = due + self.run.fleet.floor(origin, self.node).unwrap_or_default();
            self.waiting.push(Waiting { id, earliest, ask_at: Reverse(next_poll(earliest, due)) });
        }
    }

    /// Asks for the marks whose turn has come by `until`.
    async fn poll(&mut self, until: Duration) {
        let (now, mut asked) = (self.run.now(), Vec::new());
        while let Some(next) = self.waiting.peek_mut().filter(|next| next.ask_at.0 <= until) {
            asked.push(PeekMut::pop(next));
        }
        let member = &self.run.fleet.members[self.node];
        for marks in asked.chunks(MARKS_PER_QUERY).filter(|_| member.uptime().is_some()) {
            let ids: Vec<_> = marks.iter().map(|mark| mark.id).collect();
            // A node that does not answer has not shown the write, and is asked again.
            let found = member.http.integers(&find_marks(&ids)).await.unwrap_or_default();
            let answered = self.run.now();
            self.seen.extend(found.into_iter().map(|id| (id, answered)));
        }
        let missing = asked.into_iter().filter(|mark| !self.seen.contains_key(&mark.id));
        let again =
            |mark: Waiting| Waiting { ask_at: Reverse(next_poll(mark.earliest, now)), ..mark };
        self.waiting.extend(missing.map(again));
    }
}
