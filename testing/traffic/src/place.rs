//! The nodes of one place, and the events that happen to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use meshrow_core::engine::{Action, Event, Lane};
use meshrow_core::ids::{Address, MILLI, Micros, SECOND};
use meshrow_core::transfer;
use meshrow_core::wire::{Envelope, Message};
use meshrow_core::writer::Replication;

use super::World;
use super::bad_links::WRAPPING;
use super::gate::{Gate, Outcome, Passage};
use super::history::{address, node_at};
use super::links::{Fate, Wire};
use super::node::{Node, clocks};
use super::report::Histogram;
use super::scenario::Ailment;
use super::snapshots::Chore;
use super::writer::Write;
use meshrow_sim::queue::Queue;

/// What reading the log, or a staged transaction, takes.
const DISK_READ: Micros = 200;
/// How long a sleeping thread takes to start running.
const WAKING: Micros = 50;

pub enum Happening {
    Frame {
        from: usize,
        wire: Wire,
        frame: Bytes,
    },
    /// A message of the transfer, which is never encoded.
    Transfer {
        from: usize,
        wire: Wire,
        message: Box<transfer::Message>,
    },
    Engine(Event),
    Snapshots(Box<Chore>),
    Tick,
    Write(usize),
    Committed,
    Prepared,
    Restart,
    /// A frame reaches a thin link.
    AtGate(Side, Box<Passage<Onward>>),
    Pump(Side),
}

/// A direction of a thin link.
#[derive(Clone, Copy)]
pub enum Side {
    Out,
    In,
}

/// What happens so long after a frame has passed a thin link.
type Onward = (Micros, Happening);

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
    /// The same with all messages and their headers.
    pub wire_bytes_in: u64,
    /// Of the writes that had a bad link to cross.
    pub lag_over_bad_links: Histogram,
    /// Bytes of the writes that its nodes applied from beyond its thin link, once for each node, and
    /// when the last was.
    pub applied_over_thin_link: (usize, Micros),
    gates: Option<[Gate<Onward>; 2]>,
}

/// The span of each step of [`Place::timeline`].
pub const TIMELINE_STEP: Micros = SECOND / 4;

impl Place {
    pub fn new(place: usize, world: &World) -> Self {
        let World { script, history } = world;
        let here = (0..script.place_of.len()).filter(|node| script.place_of[*node] == place);
        let nodes: BTreeMap<_, _> = here
            .map(|id| (id, Node::new(id, history.apart[script.side_of(id)].clone(), 0, script)))
            .collect();
        let mut queue = Queue::default();
        for &node in nodes.keys() {
            queue.at(node as Micros * 7919 % (500 * MILLI), (node, Happening::Tick));
            let (ailment, during) = &script.ailments[node];
            if *ailment != Ailment::Stolen {
                queue.at(during.end, (node, Happening::Restart));
            }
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
            wire_bytes_in: 0,
            lag_over_bad_links: Histogram::default(),
            applied_over_thin_link: (0, 0),
            gates: script.link_mbit(place).map(|mbit| {
                mbit.map(|mbit| Gate::new(mbit, script.setup.bad_links.queue_millis * MILLI))
            }),
        }
    }

    pub fn run_until(&mut self, limit: Micros, world: &World) {
        let mut nodes = std::mem::take(&mut self.nodes);
        while let Some((id, happening)) = self.queue.next_until(limit) {
            match (happening, world.script.ails(id, self.queue.now())) {
                (Happening::AtGate(side, frame), _) => self.offer(side, *frame, world),
                (Happening::Pump(side), _) => self.pump(side, world),
                (_, Some(Ailment::Killed | Ailment::Frozen)) => {}
                (happening, _) => {
                    let node = nodes.get_mut(&id).expect("events are queued where their node is");
                    self.happen(node, happening, world);
                    self.follow_up(node, world);
                }
            }
        }
        self.nodes = nodes;
    }

    fn offer(&mut self, side: Side, frame: Passage<Onward>, world: &World) {
        let (now, to) = (self.queue.now(), frame.to);
        let gate = &mut self.gates.as_mut().expect("only a thin link is sent to")[side as usize];
        let outcome = gate.offer(now, frame);
        if gate.has_streams() && !std::mem::replace(&mut gate.is_pumping, true) {
            self.queue.at(now, (to, Happening::Pump(side)));
        }
        match outcome {
            Outcome::Passes(at, frame) => self.pass(side, at, frame, world),
            Outcome::Again(at, it) => self.queue.at(at, (to, Happening::AtGate(side, it.into()))),
            Outcome::Gone => {}
        }
    }

    fn pump(&mut self, side: Side, world: &World) {
        let gate = &mut self.gates.as_mut().expect("only a thin link is pumped")[side as usize];
        let through = gate.pump(self.queue.now());
        gate.is_pumping = gate.has_streams();
        if gate.is_pumping {
            self.queue.after(2 * MILLI, (0, Happening::Pump(side)));
        }
        through.into_iter().for_each(|(at, frame)| self.pass(side, at, frame, world));
    }

    fn pass(&mut self, side: Side, at: Micros, mut frame: Passage<Onward>, world: &World) {
        let (to, at) = (frame.to, at + std::mem::take(&mut frame.load.0));
        match side {
            Side::In => self.queue.at(at, (to, frame.load.1)),
            Side::Out if world.script.is_thin(to, at) => {
                self.leaving.push((at, to, Happening::AtGate(Side::In, frame.into())))
            }
            Side::Out => self.leaving.push((at, to, frame.load.1)),
        }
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
                    if abroad {
                        self.imported += payload(&frame);
                        self.wire_bytes_in += (wire.bytes + wire.headers()) as u64;
                    }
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
            Happening::Transfer { from, wire, message } => {
                let abroad = script.place_of[from] != script.place_of[node.id];
                let through = node.links.receiving.book(now, wire.lane, wire.bytes, abroad);
                node.work(now, wire.cost(script), script);
                let chore = Chore::Message(address(from), *message);
                self.queue.at(through, (node.id, Happening::Snapshots(chore.into())));
            }
            Happening::Engine(event) => node.tell(event),
            Happening::Snapshots(chore) => self.on_chore(node, *chore, world),
            Happening::Tick if is_tick => {
                node.tick_at = Micros::MAX;
                node.wake(now, script);
            }
            Happening::Tick | Happening::AtGate(..) | Happening::Pump(_) => {}
            Happening::Write(index) => {
                // A write that is refused is never made, and so is owed to nobody.
                let _ = node.writer.schedule.push_write(Write { index, due: now });
            }
            Happening::Prepared => match node.writer.schedule.preparing() {
                Some(id) if node.writer.schedule.is_kept_back() => {
                    node.tell(Event::Prepared(id));
                    node.writer.prepared_at = Some(now + 5 * MILLI);
                }
                _ => node.writer.schedule.on_prepared(),
            },
            Happening::Committed => {
                node.tally.commits += u64::from(script.measured().contains(&now));
                for index in node.commit(now, world) {
                    self.observe(node, index, world);
                }
                node.note_progress(now, world);
                node.is_called = true;
            }
            Happening::Restart => {
                let fresh = Node::new(node.id, node.engine.fleet_state().clone(), now, script);
                node.tally = std::mem::replace(node, fresh).tally;
            }
        }
    }

    pub fn observe(&mut self, node: &mut Node, index: usize, world: &World) {
        let (script, write) = (&world.script, &world.script.writes[index]);
        if script.ails(node.id, write.due).is_some() {
            node.tally.lag_while_ill.add(self.queue.now() - write.due);
        }
        if script.is_thin(node.id, write.due) && script.crosses_bad_link(write, node.id) {
            let bytes = self.applied_over_thin_link.0 + write.effects.len() + WRAPPING;
            self.applied_over_thin_link = (bytes, self.queue.now());
        }
        if script.measured().contains(&write.due) && script.counts_at(node.id, write) {
            let lag = self.queue.now() - write.due;
            let step = (write.due - script.measured().start) / TIMELINE_STEP;
            self.timeline[step as usize].add(lag);
            if script.judged().contains(&write.due) {
                let delay = script.delay(write.node, node.id);
                node.tally.lag.add(lag);
                if script.crosses_bad_link(write, node.id) {
                    self.lag_over_bad_links.add(lag);
                }
                let band = meshrow_geo::distance_of(delay as f64 / MILLI as f64);
                self.excess.entry(band).or_default().add(lag - delay);
            }
        }
    }

    /// Carries out what the engine asks for, and queues its next tick and its writer's next commit.
    fn follow_up(&mut self, node: &mut Node, world: &World) {
        let (now, id) = (self.queue.now(), node.id);
        if let Some(event) = self.install(node, world) {
            node.engine.handle(clocks(now), event);
            node.note_progress(now, world);
        }
        while let Some(action) = node.engine.poll() {
            let answer = match action {
                Action::Send { to, lane, frame } => {
                    let sent = (node_at(to), lane, frame.len());
                    self.send(node, sent, world, |wire| Happening::Frame { from: id, wire, frame });
                    None
                }
                Action::KeepOpen(peers) => {
                    node.links.keep_open(now, peers.into_iter().map(node_at), &world.script);
                    None
                }
                Action::Apply(txn) => {
                    node.writer.schedule.push_replication(Replication::Apply(txn));
                    None
                }
                Action::Author(draft) => {
                    node.writer.schedule.push_replication(Replication::Author(draft));
                    None
                }
                Action::Serve { request, wants, budget_bytes } => {
                    let found = world.history.serve(node, &wants, budget_bytes, world);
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
                Action::Snapshot { donors, expelled, site } => {
                    let held = node.engine.fleet_state();
                    node.snapshots.transfer.start(now, donors, site, expelled, held);
                    None
                }
                Action::KeepBack(txns) => {
                    node.writer.schedule.keep_back(txns);
                    None
                }
                Action::Sequel(txns) => {
                    node.snapshots.sequel.take(txns);
                    None
                }
                Action::Publish => {
                    node.snapshots.publish();
                    None
                }
                Action::State(state) => {
                    node.snapshots.transfer.set_state(state);
                    None
                }
                Action::Stage(_)
                | Action::Discard(_)
                | Action::Preview { .. }
                | Action::JoinAnew
                | Action::GoOnAs(_)
                | Action::CatchingUp(_)
                | Action::MayPrune(_)
                | Action::Term(_)
                | Action::Hindered(_)
                | Action::SetClock(_)
                | Action::Confirmed { .. }
                | Action::Decided { .. }
                | Action::Deliver { .. }
                | Action::Left
                | Action::Rejected { .. } => None,
            };
            if let Some((at, event)) = answer {
                self.queue.at(at, (id, Happening::Engine(event)));
            }
        }
        self.follow_up_transfer(node, world);
        if let Some(end) = node.writer.begin(node.busy_until.max(now) + WAKING, world) {
            self.queue.at(end, (id, Happening::Committed));
        }
        if let Some(at) = node.writer.prepared_at.take() {
            self.queue.at(at, (id, Happening::Prepared));
        }
        let read_at = match node.is_called {
            true => now,
            false if node.unread.0.is_empty() => Micros::MAX,
            false => node.engine.rests_until(now).unwrap_or(now),
        };
        let due = node.engine.deadline().min(read_at).max(now);
        let tick_at = if due < node.busy_until { node.busy_until } else { due + WAKING };
        let tick_at = world.script.done_at(id, tick_at, 0);
        if tick_at < node.tick_at {
            node.tick_at = tick_at;
            self.queue.at(tick_at, (id, Happening::Tick));
        }
    }

    pub fn carry(
        &mut self,
        node: &mut Node,
        to: Address,
        message: transfer::Message,
        bytes: usize,
        world: &World,
    ) {
        let (from, sent) = (node.id, (node_at(to), message.lane(), bytes));
        self.send(node, sent, world, |wire| Happening::Transfer {
            from,
            wire,
            message: message.into(),
        });
    }

    /// Sends so many bytes, and queues their `arrival` or the news of their failure.
    fn send(
        &mut self,
        node: &mut Node,
        (to, lane, bytes): (usize, Lane, usize),
        world: &World,
        arrival: impl FnOnce(Wire) -> Happening,
    ) {
        let (now, script) = (self.queue.now(), &world.script);
        if lane != Lane::Bulk && script.measured().contains(&now) {
            node.tally.dials += u64::from(node.links.would_dial(now, to));
        }
        let (at, wire) = match node.links.send(node.busy_until.max(now), to, lane, bytes, script) {
            Fate::Arrives(at, wire) => (Some(at), wire),
            Fate::Lost(wire) => (None, wire),
            Fate::Fails(None) => return,
            Fate::Fails(Some(at)) => {
                let news = Happening::Engine(Event::Unreachable(address(to)));
                return self.queue.at(at, (node.id, news));
            }
        };
        node.work(now, wire.cost(script), script);
        if script.measured().contains(&now) {
            node.tally.bytes_out += (wire.bytes + wire.headers()) as u64;
        }
        let Some(at) = at else { return };
        if script.place_of[to] == script.place_of[node.id] {
            return self.queue.at(at, (to, arrival(wire)));
        }
        let (from, bytes) = (node.id, wire.bytes + wire.headers());
        let (round_trip, load) = (2 * script.delay(from, to), (at - now, arrival(wire)));
        let frame = Passage { from, to, lane: wire.lane, bytes, round_trip, since: now, load };
        if script.is_thin(from, now) {
            self.offer(Side::Out, frame, world);
        } else {
            self.pass(Side::Out, now, frame, world);
        }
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
        Ok(Message::Swapped(fragment)) => std::slice::from_ref(fragment),
        _ => &[],
    };
    fragments.iter().map(|fragment| fragment.data.len() as u64).sum()
}
