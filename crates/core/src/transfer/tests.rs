//! Transfers on a virtual network, with images that are only sizes.

use std::collections::BTreeMap;

mod crowds;
mod joiners;
mod links;
mod sources;

use super::*;
use crate::author::Author;
use crate::control::MemberInfo;
use crate::ids::{FleetId, MILLI, OriginId, SECOND};

const CHUNKS: u64 = 3400;
/// Compressed, as for the reference workload's 4M rows.
const CHUNK: usize = 90_000;
/// How long a donor takes to copy its file, and to compress a chunk.
const COPY: Micros = SECOND;
const PACK: Micros = 1200;
const DONOR: MemberId = MemberId(1);

fn address(node: usize) -> Address {
    Address::from(([127, 0, 0, 1], node as u16))
}

fn good() -> Bytes {
    static CHUNK_DATA: [u8; CHUNK] = [0; CHUNK];
    Bytes::from_static(&CHUNK_DATA)
}

enum Happening {
    Start,
    Admitted,
    Ready,
    Message(usize, Message),
    Made(ImageId),
    Packed(ImageId),
    Tick,
}

struct Node {
    transfer: Transfer,
    region: usize,
    held: FleetState,
    dead: bool,
    tick_at: Option<Micros>,
    stored: u64,
    installed_at: Option<Micros>,
}

struct Net {
    nodes: Vec<Node>,
    /// The first this many nodes hold the fleet's data.
    donors: usize,
    agenda: BTreeMap<(Micros, u64), (usize, Happening)>,
    sequence: u64,
    now: Micros,
    rng: fastrand::Rng,
    /// The shares of frames that are lost, and of chunks that are mangled.
    loss: f64,
    mangling: f64,
    /// A node whose link is down.
    cut_off: Option<usize>,
    made: usize,
    /// The bytes of all fillers.
    sampled: u64,
    /// What an offer weighs on a narrow link.
    offer_bytes: u64,
    /// The donors that pack a chunk ten times as slowly.
    slow_packers: Vec<usize>,
    /// Whether the nodes have yet to hear of the other empty ones.
    strangers: bool,
    /// Whether they need to be admitted, which happens 50 ms after each has started.
    are_joining: bool,
    /// Whether they give images too, from a second after they have one.
    joiners_give: bool,
    /// Each chunk that was sent: from whom, to whom and when.
    sent: Vec<(usize, usize, Micros)>,
    /// For some nodes, the bytes a second of their link to other regions, and when it is free.
    narrow: BTreeMap<usize, (u64, Micros)>,
    /// The same for the link that brings them chunks, from any region.
    inlets: BTreeMap<usize, (u64, Micros)>,
    /// The first so many nodes share a machine, and the same for its link.
    machine: (usize, u64, Micros),
    /// The same for some connections, each by itself.
    paced: BTreeMap<(usize, usize), (u64, Micros)>,
    /// How many of the donors an asker knows of.
    known_donors: usize,
}

impl Net {
    /// The nodes after the donors are empty, and each asks for a snapshot within `spread`.
    fn new(regions: &[usize], donors: usize, spread: Micros, seed: u64) -> Self {
        let member_info = MemberInfo {
            name: "a".into(),
            region: "".into(),
            address: address(0),
            http: "".into(),
        };
        let mut fleet = FleetState::default();
        fleet.apply(&Author::new(OriginId(1)).found(1, FleetId(1), DONOR, member_info));
        let node = |(index, &region): (usize, &usize)| {
            let is_donor = index < donors;
            let me = if is_donor { DONOR } else { MemberId(index as u64 + 2) };
            let mut transfer = Transfer::new(me, Budget::default(), seed << 16 | index as u64);
            transfer.set_state(if is_donor { State::Ready } else { State::CatchingUp });
            let held = if is_donor { fleet.clone() } else { FleetState::default() };
            Node {
                transfer,
                region,
                held,
                dead: false,
                tick_at: None,
                stored: 0,
                installed_at: None,
            }
        };
        let mut net = Self {
            nodes: regions.iter().enumerate().map(node).collect(),
            donors,
            agenda: BTreeMap::new(),
            sequence: 0,
            now: 0,
            rng: fastrand::Rng::with_seed(seed),
            loss: 0.0,
            mangling: 0.0,
            cut_off: None,
            made: 0,
            sampled: 0,
            offer_bytes: 0,
            slow_packers: Vec::new(),
            strangers: false,
            are_joining: false,
            joiners_give: false,
            sent: Vec::new(),
            narrow: BTreeMap::new(),
            inlets: BTreeMap::new(),
            machine: (0, 0, 0),
            paced: BTreeMap::new(),
            known_donors: donors,
        };
        for node in donors..regions.len() {
            let delay = net.rng.u64(..=spread);
            net.plan(delay, node, Happening::Start);
        }
        net
    }

    fn plan(&mut self, delay: Micros, node: usize, happening: Happening) {
        self.sequence += 1;
        self.agenda.insert((self.now + delay, self.sequence), (node, happening));
    }

    fn is_far(&self, a: usize, b: usize) -> bool {
        self.nodes[a].region != self.nodes[b].region
    }

    fn send(&mut self, from: usize, to: Address, message: Message) {
        let to = usize::from(to.port());
        let is_chunk = matches!(message, Message::Chunk { .. });
        self.sent.extend(is_chunk.then_some((from, to, self.now)));
        let bytes = match &message {
            Message::Offer(_) => self.offer_bytes,
            Message::Filler(_) => FILLER_BYTES as u64,
            _ => u64::from(is_chunk) * CHUNK as u64,
        };
        self.sampled += u64::from(matches!(message, Message::Filler(_))) * bytes;
        if self.rng.f64() >= self.loss && self.cut_off.is_none_or(|it| it != from && it != to) {
            let (far, is_bulk) = (self.is_far(from, to), message.lane() == crate::lane::Lane::Bulk);
            let mut delay = if far { 130 * MILLI } else { MILLI / 4 };
            if let Some((rate, free_at)) = self.narrow.get_mut(&from)
                && far
                && is_bulk
            {
                *free_at = self.now.max(*free_at) + bytes * SECOND / *rate;
                delay += *free_at - self.now;
            }
            let links = [self.paced.get_mut(&(from, to)), self.inlets.get_mut(&to)];
            for (rate, free_at) in links.into_iter().flatten().filter(|_| is_bulk) {
                *free_at = self.now.max(*free_at) + bytes * SECOND / *rate;
                delay += *free_at - self.now;
            }
            let (sharers, rate, free_at) = &mut self.machine;
            if is_bulk && from < *sharers && to >= *sharers {
                *free_at = self.now.max(*free_at) + bytes * SECOND / *rate;
                delay += *free_at - self.now;
            }
            self.plan(delay, to, Happening::Message(from, message));
        }
    }

    fn run_until(&mut self, end: Micros) {
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (node, happening)) = next.remove_entry();
            self.now = at;
            if !self.nodes[node].dead {
                self.happen(node, happening);
                self.drain(node);
            }
        }
    }

    fn surroundings(&self, at: usize) -> (Vec<Address>, Site) {
        let near = |node: &usize| *node != at && !self.is_far(at, *node);
        let known = if self.strangers { self.donors } else { self.nodes.len() };
        let neighbours = (0..known).filter(near).map(address).collect();
        let mut donors: Vec<_> = (0..self.known_donors).collect();
        donors.sort_by_key(|donor| (!near(donor), (donor + at) % self.donors));
        let site = Site {
            address: address(at),
            region: self.nodes[at].region.to_string(),
            neighbours,
            gives_way_to: None,
            is_joining: self.are_joining,
        };
        (donors.into_iter().map(address).collect(), site)
    }

    fn happen(&mut self, at: usize, happening: Happening) {
        if self.are_joining && matches!(happening, Happening::Start) {
            self.plan(50 * MILLI, at, Happening::Admitted);
        }
        let start = matches!(happening, Happening::Start).then(|| self.surroundings(at));
        let (now, Node { transfer, held, tick_at, .. }) = (self.now, &mut self.nodes[at]);
        match happening {
            Happening::Start => {
                let (donors, site) = start.unwrap();
                transfer.start(now, donors, site, false, held);
            }
            Happening::Message(from, message) => {
                transfer.on_message(now, address(from), message, held);
            }
            Happening::Made(id) => {
                let bytes = CHUNKS * CHUNK_BYTES as u64;
                let fleet_state = held.clone();
                transfer.on_made(
                    now,
                    Manifest {
                        owner: MemberId::default(),
                        id,
                        fleet_state,
                        db_bytes: bytes,
                        total_bytes: bytes,
                        base: None,
                    },
                );
            }
            Happening::Admitted => self.admit(at),
            Happening::Ready => {
                transfer.set_state(State::Ready);
                self.nodes[at].held = self.nodes[0].held.clone();
            }
            Happening::Packed(id) => transfer.on_stored(now, id, CHUNK),
            Happening::Tick => {
                tick_at.take_if(|at| *at <= now);
                transfer.tick(now);
            }
        }
    }

    fn drain(&mut self, at: usize) {
        while let Some(output) = self.nodes[at].transfer.poll() {
            let (now, node) = (self.now, &mut self.nodes[at]);
            match output {
                Output::Send(to, message) => self.send(at, to, message),
                Output::SendProbe { to, route, .. } => self.send(at, to, Message::Probe(route)),
                Output::SendChunk { to, image, index, route } => {
                    let data = if self.rng.f64() < self.mangling { "bad".into() } else { good() };
                    self.send(at, to, Message::Chunk { image, index, data, route });
                }
                Output::Make { image: id, with_log } => {
                    assert_eq!(with_log, !self.are_joining);
                    self.made += 1;
                    self.plan(COPY, at, Happening::Made(id));
                    let pack = if self.slow_packers.contains(&at) { 10 * PACK } else { PACK };
                    (1..=CHUNKS)
                        .for_each(|n| self.plan(COPY + n * pack, at, Happening::Packed(id)));
                }
                Output::MakeChanges { .. } => unreachable!("the askers are empty"),
                Output::Receive { manifest, .. } => {
                    assert!(
                        !self.are_joining || manifest.fleet_state.has_admitted(node.transfer.me)
                    );
                    node.stored = 0;
                }
                Output::Store { image, index, data } if data.len() == CHUNK => {
                    assert_eq!(index, node.stored);
                    node.stored += 1;
                    node.transfer.on_stored(now, image, CHUNK);
                }
                Output::Store { image, .. } => node.transfer.on_bad_chunk(now, image),
                Output::Install(image) => {
                    assert_eq!((node.stored, node.installed_at), (CHUNKS, None));
                    node.installed_at = Some(now);
                    node.transfer.on_finished(image, false);
                    if self.joiners_give {
                        self.plan(SECOND, at, Happening::Ready);
                    }
                }
                Output::Failed => self.plan(SECOND, at, Happening::Start),
                Output::Drop(_) => {}
                Output::LeftOut | Output::Rejoin => {
                    panic!("an empty node was left out")
                }
            }
        }
        let node = &mut self.nodes[at];
        let due = node.transfer.deadline().filter(|due| node.tick_at.is_none_or(|at| *due < at));
        if let Some(due) = due {
            node.tick_at = Some(due);
            self.plan(due.saturating_sub(self.now).max(1), at, Happening::Tick);
        }
    }

    /// Runs until all is quiet, and gives when the last live node had its image.
    fn finish(&mut self) -> Micros {
        self.run_until(300 * SECOND);
        assert!(self.agenda.is_empty(), "an image was never dropped");
        let askers = self.nodes[self.donors..].iter().filter(|node| !node.dead);
        askers.map(|node| node.installed_at.expect("a node got no image")).max().unwrap()
    }

    fn copies(&self, counts: impl Fn(usize, usize) -> bool) -> f64 {
        self.sent.iter().filter(|(from, to, _)| counts(*from, *to)).count() as f64 / CHUNKS as f64
    }

    /// Gives the most that a node sent to other regions in a tenth of a second.
    fn check_budgets(&self) -> u64 {
        let mut by_tenth = BTreeMap::<_, [u64; 2]>::new();
        for &(from, to, at) in &self.sent {
            let bytes = by_tenth.entry((from, at / (SECOND / 10))).or_default();
            bytes[usize::from(self.is_far(from, to))] += CHUNK as u64;
        }
        let Budget { total, far } = Budget::default();
        assert!(by_tenth.values().all(|sent| sent[1] < far / 9 && sent[0] + sent[1] < total / 9));
        by_tenth.values().map(|sent| sent[1]).max().unwrap()
    }

    fn source_of(&self, node: usize) -> usize {
        self.sent.iter().rfind(|(_, to, _)| *to == node).unwrap().0
    }
}

#[test]
fn fifty_nodes_in_four_regions_need_one_image_and_one_wan_copy_each_region() {
    for seed in 0..3 {
        let regions: Vec<_> = (0..=50).map(|node| node % 4).collect();
        let mut net = Net::new(&regions, 1, seed * SECOND, seed);
        let took = net.finish();
        assert!(took < 18 * SECOND, "seed {seed} took {took}");
        assert_eq!(net.made, 1);
        assert!((3.0..3.1).contains(&net.copies(|from, to| net.is_far(from, to))), "seed {seed}");
        assert!(net.copies(|from, _| from == 0) < 2.1, "the donor sent more than two copies");
    }
}

#[test]
fn hundreds_of_strangers_in_sixty_regions_join_a_few_donors_together() {
    for (donors, spread) in [(6, SECOND), (3, 20 * SECOND)] {
        let regions: Vec<_> = (0..900).map(|node| node % 60).collect();
        let mut net = Net::new(&regions, donors, spread, 1);
        net.strangers = true;
        let took = net.finish();
        assert!(took < spread + 30 * SECOND, "{donors} donors took {took}");
        assert_eq!(net.made, donors);
    }
}

#[test]
fn a_region_takes_one_wan_copy_though_its_nodes_prefer_different_donors() {
    for seed in 0..5 {
        let mut net = Net::new(&[0, 0, 1, 2, 2, 2, 2, 2, 2], 3, seed * SECOND / 2, seed);
        net.finish();
        assert!(net.made == 1 && net.copies(|from, to| net.is_far(from, to)) < 1.1, "seed {seed}");
    }
}

#[test]
fn a_region_takes_one_wan_copy_when_its_nodes_start_during_each_others_search() {
    for [first, second] in [[2, 3], [3, 2]] {
        // A silent neighbour draws the search out.
        let mut net = Net::new(&[0, 0, 1, 1, 1], 2, 0, 1);
        net.agenda.clear();
        net.nodes[4].dead = true;
        net.plan(0, first, Happening::Start);
        net.plan(10 * MILLI, second, Happening::Start);
        net.finish();
        assert!(net.copies(|from, to| net.is_far(from, to)) < 1.1, "node {first} first");
    }
}

#[test]
fn empty_nodes_take_one_image_from_their_least_busy_neighbour() {
    for seed in 0..4 {
        let mut net = Net::new(&[0; 6], 3, seed * 100 * MILLI, seed);
        for (donor, share) in [0.6, 0.3, 0.17].into_iter().enumerate() {
            net.nodes[donor].transfer.set_load(share);
        }
        net.finish();
        assert!(net.made == 1 && net.copies(|from, _| from < 2) == 0.0, "seed {seed}");
    }
}

#[test]
fn no_node_sends_faster_than_its_budget() {
    let mut net = Net::new(&[0, 0, 0, 1, 2], 1, 0, 1);
    net.finish();
    let most_far = net.check_budgets();
    assert!(most_far > Budget::default().far / 11, "a long link is never filled");
}

#[test]
fn lost_frames_and_mangled_chunks_are_made_up_for() {
    for seed in 0..4 {
        let mut net = Net::new(&[0, 0, 0, 0, 1, 1], 1, SECOND, seed);
        (net.loss, net.mangling) = (0.001, 0.001);
        net.finish();
    }
}

#[test]
fn a_node_whose_relay_dies_resumes_further_up_the_chain() {
    let mut net = Net::new(&[0; 6], 1, 0, 1);
    net.run_until(3 * SECOND);
    let relay = (1..6).map(|node| net.source_of(node)).find(|source| *source != 0).unwrap();
    net.nodes[relay].dead = true;
    assert!(net.finish() < 12 * SECOND);
    assert_eq!(net.made, 1);
    assert!((1..6).all(|node| net.copies(|_, to| to == node) < 1.1));
}

#[test]
fn a_chain_whose_donor_dies_starts_again_from_another() {
    for seed in 0..5 {
        let mut net = Net::new(&[0, 1, 2, 2, 2, 2, 2], 2, seed * 100 * MILLI, seed);
        net.run_until(5 * SECOND);
        let donor = (2..7).map(|node| net.source_of(node)).find(|source| *source < 2).unwrap();
        net.nodes[donor].dead = true;
        let took = net.finish();
        assert!(took < 30 * SECOND, "seed {seed} took {took}");
        assert!(net.copies(|from, _| from == 1 - donor) < 1.1, "seed {seed}");
    }
}

#[test]
fn stray_messages_from_a_confused_peer_spoil_no_transfer() {
    for seed in 0..4 {
        let mut net = Net::new(&[0, 0, 0, 1, 1], 1, SECOND, seed);
        let (stranger, mut rng) = (net.nodes.len() - 1, fastrand::Rng::with_seed(seed));
        net.nodes[stranger].dead = true;
        for at in (0..10 * SECOND).step_by(5 * MILLI as usize) {
            net.run_until(at);
            let image = net.nodes[0].transfer.own.as_ref().map_or(0, |own| own.id);
            let number = rng.u64(..) >> rng.u32(..64);
            let (far, relay, insist, region) = (rng.bool(), rng.bool(), rng.bool(), "9".into());
            let resume = rng.bool().then_some((image, number));
            let message = match rng.u8(..6) {
                0 => Message::Ask(Ask {
                    region,
                    far,
                    relay,
                    insist,
                    avoid: None,
                    resume,
                    held: None,
                    helpers: vec![address(3)],
                    joiner: None,
                }),
                1 => Message::Fetch { image, have: number, got: vec![rng.u64(..)] },
                2 => Message::Chunk { image, index: number, data: good(), route: Route::default() },
                3 => Message::Elsewhere { near: vec![address(1)], far: vec![address(2)] },
                4 => Message::Leave(image),
                _ => Message::No,
            };
            net.plan(0, rng.usize(..stranger), Happening::Message(stranger, message));
        }
        net.finish();
    }
}

#[test]
fn an_expelled_node_takes_no_image_that_lacks_writes_which_their_author_may_yet_send() {
    for end in ["the donor has them", "the author is an outcast", "the author is silent"] {
        let mut net = Net::new(&[0, 0], 1, 0, 0);
        let (old, (donors, site)) = (net.nodes[0].held.clone(), net.surroundings(1));
        let [author, Node { transfer, held, .. }] = &mut net.nodes[..] else { unreachable!() };
        held.clone_from(&old);
        let next = crate::ids::TxnId { origin: OriginId(1), version: 2 };
        held.apply(&crate::txn::Txn::of_rows(next, 9, vec![], vec![1].into()));
        let mut takes = |id: u64, fleet_state: &FleetState, author: Option<&mut Transfer>| {
            let (now, fleet_state, owner) = (id * 3 * SECOND, fleet_state.clone(), DONOR);
            transfer.start(now, donors.clone(), site.clone(), true, held);
            transfer.tick(now);
            let offer =
                Manifest { id, owner, fleet_state, db_bytes: 1, total_bytes: 1, base: None };
            transfer.on_message(now, address(0), Message::Offer(Box::new(offer)), held);
            let outputs: Vec<_> = std::iter::from_fn(|| transfer.poll()).collect();
            let is_taken = outputs.iter().any(|output| matches!(output, Output::Receive { .. }));
            let Some(author) = author else { return is_taken };
            for output in &outputs {
                if let Output::Send(_, question @ Message::WillYouSend(_)) = output {
                    author.on_message(now, address(1), question.clone(), held);
                }
            }
            while let Some(Output::Send(_, answer)) = author.poll() {
                transfer.on_message(now, address(0), answer, held);
            }
            is_taken
        };
        // The last two offers come long after the author's answer.
        assert!((1..10).chain([14, 19]).all(|id| !takes(id, &old, Some(&mut author.transfer))));
        let (id, image) = match end {
            "the donor has them" => (20, &*held),
            "the author is silent" => {
                assert!((20..24).all(|id| !takes(id, &old, None)));
                (24, &old)
            }
            _ => {
                author.transfer.set_state(State::Expelled);
                assert!(!takes(20, &old, Some(&mut author.transfer)));
                (21, &old)
            }
        };
        assert!(takes(id, image, None), "{end}");
    }
}

#[test]
fn an_expelled_node_does_not_take_its_own_image_back_from_a_relay() {
    let mut net = Net::new(&[0, 0], 1, 0, 0);
    let (_, site) = net.surroundings(0);
    let Node { transfer, held, .. } = &mut net.nodes[0];
    let (region, avoid, resume, helpers) = Default::default();
    let ask = Ask {
        region,
        far: false,
        relay: false,
        insist: false,
        avoid,
        resume,
        held: None,
        helpers,
        joiner: None,
    };
    transfer.on_message(0, address(1), Message::Ask(ask), held);
    let Some(Output::Make { image: own, .. }) = transfer.poll() else { panic!("it made no image") };
    transfer.set_state(State::Expelled);
    for (now, id) in [(0, own), (SECOND, !own)] {
        transfer.start(now, vec![address(1)], site.clone(), true, held);
        transfer.tick(now + SECOND);
        let offer = Manifest { owner: DONOR, ..Manifest::of_pages(id, held.clone(), 1, 1) };
        transfer.on_message(now + SECOND, address(1), Message::Offer(Box::new(offer)), held);
        let outputs: Vec<_> = std::iter::from_fn(|| transfer.poll()).collect();
        assert_eq!(outputs.iter().any(|it| matches!(it, Output::Receive { .. })), id != own);
    }
}

#[test]
fn an_ask_that_crosses_its_offer_does_not_end_the_image_of_a_donor_that_has_just_installed() {
    let Node { mut transfer, held, .. } = Net::new(&[0], 1, 0, 0).nodes.remove(0);
    let (region, avoid, resume, helpers) = Default::default();
    let (far, relay, insist) = (true, false, false);
    let ask = Message::Ask(Ask {
        region,
        far,
        relay,
        insist,
        avoid,
        resume,
        held: None,
        helpers,
        joiner: None,
    });
    transfer.on_message(0, address(1), ask.clone(), &held);
    let Some(Output::Make { image, .. }) = transfer.poll() else { panic!("it makes no image") };
    transfer.on_made(MILLI, Manifest::of_pages(image, held.clone(), 1, 1));
    transfer.on_finished(image + 1, false);
    transfer.on_message(2 * MILLI, address(1), ask, &held);
    assert!(std::iter::from_fn(|| transfer.poll()).all(|it| matches!(it, Output::Send(..))));
}

#[test]
fn a_fetch_that_starts_before_the_last_install_is_reported_goes_on() {
    let mut net = Net::new(&[0, 0], 1, 0, 0);
    let (donors, site) = net.surroundings(1);
    let Node { transfer, held, .. } = &mut net.nodes[1];
    transfer.start(0, donors, site, false, held);
    transfer.on_finished(7, false);
    // Nobody answers, so it must end by telling the engine, which would otherwise wait for ever.
    let mut outputs = (1..600).flat_map(|second| {
        transfer.tick(second * SECOND);
        Vec::from_iter(std::iter::from_fn(|| transfer.poll()))
    });
    assert!(outputs.any(|it| matches!(it, Output::Failed)));
}
