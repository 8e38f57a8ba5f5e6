//! The nodes of one place, and the events that happen to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use meshrow_core::engine::{Action, Event, Lane};
use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::wire::{Envelope, Message};

use super::World;
use super::history::{address, node_at};
use super::links::{Fate, Wire};
use super::node::{Job, Node};
use super::report::Histogram;
use super::scenario::Ailment;
use meshrow_sim::queue::Queue;

/// What reading the log, or a staged transaction, takes.
const DISK_READ: Micros = 200;
/// How long a sleeping thread takes to start running.
const WAKING: Micros = 50;

pub enum Happening {
    Frame { from: usize, wire: Wire, frame: Bytes },
    Engine(Event),
    Tick,
    Write(usize),
    Committed,
    Restart,
}

pub struct Place {
    pub nodes: BTreeMap<usize, Node>,
    pub queue: Queue<(usize, Happening)>,
    /// Frames for other places: when, for whom, and what.
    pub leaving: Vec<(Micros, usize, Happening)>,
    /// The lag of the writes that were due in each quarter of a second of the measurement.
    pub timeline: Vec<Histogram>,
    /// Lag less the pair's delay, for each band of distance.
    pub excess: BTreeMap<&'static str, Histogram>,
    /// Bytes of transactions that came from other places.
    pub imported: u64,
}

/// The span of each step of [`Place::timeline`].
pub const TIMELINE_STEP: Micros = SECOND / 4;

impl Place {
    pub fn new(place: usize, world: &World) -> Self {
        let World { script, history } = world;
        let here = (0..script.place_of.len()).filter(|node| script.place_of[*node] == place);
        let nodes: BTreeMap<_, _> =
            here.map(|id| (id, Node::new(id, history.founded.clone(), 0, script))).collect();
        let mut queue = Queue::default();
        for &node in nodes.keys() {
            queue.at(node as Micros * 7919 % (500 * MILLI), (node, Happening::Tick));
            queue.at(script.ailments[node].1.end, (node, Happening::Restart));
        }
        for (index, write) in script.writes.iter().enumerate() {
            if nodes.contains_key(&write.node) {
                queue.at(write.due, (write.node, Happening::Write(index)));
            }
        }
        let steps = (script.setup.seconds * SECOND / TIMELINE_STEP) as usize;
        let timeline = vec![Histogram::default(); steps];
        Self {
            nodes,
            queue,
            leaving: Vec::new(),
            timeline,
            excess: Default::default(),
            imported: 0,
        }
    }

    pub fn run_until(&mut self, limit: Micros, world: &World) {
        let mut nodes = std::mem::take(&mut self.nodes);
        while let Some((id, happening)) = self.queue.next_until(limit) {
            let stopped = world.script.ails(id, self.queue.now());
            if !matches!(stopped, Some(Ailment::Killed | Ailment::Frozen)) {
                let node = nodes.get_mut(&id).expect("events are queued where their node is");
                self.happen(node, happening, world);
                self.follow_up(node, world);
            }
        }
        self.nodes = nodes;
    }

    fn happen(&mut self, node: &mut Node, happening: Happening, world: &World) {
        let (now, script) = (self.queue.now(), &world.script);
        let is_tick = node.tick_at == now || node.tick_at == Micros::MAX;
        match happening {
            Happening::Frame { from, wire, frame } => {
                let abroad = script.place_of[from] != script.place_of[node.id];
                if script.measured().contains(&now) {
                    node.tally.frames_in += 1;
                    node.tally.bytes_in += wire.bytes as u64;
                    node.tally.header_bytes_in += wire.headers() as u64;
                    if script.setup.waits > 0 && is_for_wait(&frame) {
                        node.tally.wait_frames += 1;
                        node.tally.wait_bytes += (wire.bytes + wire.headers()) as u64;
                    }
                    self.imported += if abroad { payload(&frame) } else { 0 };
                }
                let through = node.links.receiving.book(now, wire.lane, wire.bytes, abroad);
                let event = Event::Frame { from: address(from), frame };
                node.unread.1 += wire.cost(script);
                if wire.lane == Lane::Bulk {
                    return self.queue.at(through, (node.id, Happening::Engine(event)));
                }
                node.unread.0.push(event);
                node.is_called |= script.label(from) == script.label(node.id);
            }
            Happening::Engine(event) => {
                node.unread.0.push(event);
                node.is_called = true;
            }
            Happening::Tick if is_tick => {
                node.tick_at = Micros::MAX;
                node.wake(now, script);
            }
            Happening::Tick => {}
            Happening::Write(index) => node.jobs.push(Job::Write(index)),
            Happening::Committed => {
                node.tally.commits += u64::from(script.measured().contains(&now));
                for index in node.commit(now, world) {
                    self.observe(node, index, world);
                }
                node.is_called = true;
            }
            Happening::Restart => {
                let fresh = Node::new(node.id, node.engine.fleet_state().clone(), now, script);
                node.tally = std::mem::replace(node, fresh).tally;
            }
        }
    }

    fn observe(&mut self, node: &mut Node, index: usize, world: &World) {
        let (script, write) = (&world.script, &world.script.writes[index]);
        if script.measured().contains(&write.due) && script.counts_at(node.id, write) {
            let lag = self.queue.now() - write.due;
            let step = (write.due - script.measured().start) / TIMELINE_STEP;
            self.timeline[step as usize].add(lag);
            if script.judged().contains(&write.due) {
                let delay = script.delay(write.node, node.id);
                node.tally.lag.add(lag);
                let band = meshrow_geo::distance_of(delay as f64 / MILLI as f64);
                self.excess.entry(band).or_default().add(lag - delay);
            }
        }
    }

    /// Carries out what the engine asks for, and queues its next tick and its writer's next commit.
    fn follow_up(&mut self, node: &mut Node, world: &World) {
        let (now, id) = (self.queue.now(), node.id);
        while let Some(action) = node.engine.poll() {
            let answer = match action {
                Action::Send { to, lane, frame } => {
                    self.send(node, node_at(to), lane, frame, world)
                }
                Action::KeepOpen(peers) => {
                    node.links.keep_open(now, peers.into_iter().map(node_at), &world.script);
                    None
                }
                Action::Apply(txn) => {
                    let write = world.history.write(txn.id());
                    node.jobs.push(Job::Apply(txn, write));
                    None
                }
                Action::Author(draft) => {
                    node.jobs.push(Job::Author(draft));
                    None
                }
                Action::Serve { request, wants, budget_bytes } => {
                    let found = world.history.serve(&wants, budget_bytes);
                    node.tally.pulls_served += u64::from(world.script.measured().contains(&now));
                    Some((now + DISK_READ, Event::Served { request, found }))
                }
                Action::ServeStaged { request, id, indexes } => {
                    let txn = world.history.txn(id);
                    let fragments =
                        indexes.into_iter().filter_map(|index| txn.fragments(index).next());
                    let found = meshrow_core::engine::Found::Fragments(fragments.collect());
                    Some((now + DISK_READ, Event::Served { request, found }))
                }
                Action::Assemble(id) => {
                    let txn = Some(world.history.txn(id));
                    Some((now + DISK_READ, Event::Assembled { id, txn }))
                }
                Action::Reached { request, reached } => {
                    node.tally.add_wait(now, request as usize, reached.is_enough, &world.script);
                    None
                }
                Action::SaveVote(_) => Some((now + MILLI, Event::VoteSaved)),
                Action::Snapshot { .. } => Some((now + MILLI, Event::SnapshotFailed)),
                Action::Stage(_)
                | Action::Discard(_)
                | Action::JoinAnew
                | Action::GoOnAs(_)
                | Action::State(_)
                | Action::CatchingUp(_)
                | Action::Hindered(_)
                | Action::SetClock(_)
                | Action::Confirmed { .. }
                | Action::Decided { .. }
                | Action::Deliver { .. }
                | Action::Rejected { .. } => None,
            };
            if let Some((at, event)) = answer {
                self.queue.at(at, (id, Happening::Engine(event)));
            }
        }
        if let Some(takes) = node.begin(now, &world.script) {
            self.queue.at(node.busy_until.max(now) + WAKING + takes, (id, Happening::Committed));
        }
        let read_at = match node.is_called {
            true => now,
            false if node.unread.0.is_empty() => Micros::MAX,
            false => node.engine.rests_until(now).unwrap_or(now),
        };
        let due = node.engine.deadline().min(read_at).max(now);
        let tick_at = if due < node.busy_until { node.busy_until } else { due + WAKING };
        if tick_at < node.tick_at {
            node.tick_at = tick_at;
            self.queue.at(tick_at, (id, Happening::Tick));
        }
    }

    /// Returns the news of a failure, and when the sender gets it.
    fn send(
        &mut self,
        node: &mut Node,
        to: usize,
        lane: Lane,
        frame: Bytes,
        world: &World,
    ) -> Option<(Micros, Event)> {
        let (now, script) = (self.queue.now(), &world.script);
        let (at, wire) =
            match node.links.send(node.busy_until.max(now), to, lane, frame.len(), script) {
                Fate::Arrives(at, wire) => (Some(at), wire),
                Fate::Lost(wire) => (None, wire),
                Fate::Fails(news) => return Some((news?, Event::Unreachable(address(to)))),
            };
        node.work(now, wire.cost(script), script);
        if script.measured().contains(&now) {
            node.tally.bytes_out += (wire.bytes + wire.headers()) as u64;
        }
        let (at, happening) = (at?, Happening::Frame { from: node.id, wire, frame });
        if script.place_of[to] == script.place_of[node.id] {
            self.queue.at(at, (to, happening));
        } else {
            self.leaving.push((at, to, happening));
        }
        None
    }
}

fn is_for_wait(frame: &[u8]) -> bool {
    Envelope::decode(frame).is_ok_and(|envelope| matches!(envelope.message, Message::Reach(_)))
}

/// The bytes of transactions in a frame.
fn payload(frame: &[u8]) -> u64 {
    let message = Envelope::decode(frame).map(|envelope| envelope.message);
    let fragments = match &message {
        Ok(Message::Overlay(message)) => message.fragments(),
        Ok(Message::Pulled(part)) => &part.fragments,
        _ => &[],
    };
    fragments.iter().map(|fragment| fragment.data.len() as u64).sum()
}
