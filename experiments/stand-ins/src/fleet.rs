//! The stand-ins. Each has the real broadcast and a real transport, but no inbox, log or tables.
//!
//! Those of the real node's region know the whole fleet, and do all that members do. Of each far
//! region one sends that region's writes, and only to this one. The others just answer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, VecDeque};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use meshrow_core::fleet_state::{FORMAT, FleetState, Verdict};
use meshrow_core::ids::{Address, MILLI, MemberId, Micros, OriginId, SECOND, TxnId};
use meshrow_core::lane::Lane;
use meshrow_core::overlay::{self, Overlay};
use meshrow_core::txn::Txn;
use meshrow_core::wire::{
    Envelope, Message, Pulled, Purpose, Reply, Rest, Standing, VersionVector,
};
use meshrow_net::{Config, Event, Judge, Key, PublicKey, Refusal, Secret, Transport};

use crate::{Play, directory, workload};

/// Stand-ins say that they hold a write this long after it was made.
const SPREAD: Micros = 150 * MILLI;

pub fn wall() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros
}

struct Fleet {
    each: usize,
    roster: Vec<(Address, String)>,
    numbers: HashMap<Address, usize>,
    members: Vec<MemberId>,
    overlays: Vec<Overlay>,
    transports: Vec<Transport>,
    /// By when they arrive, with their senders and receivers.
    flying: BTreeMap<(Micros, u64), (usize, usize, Message)>,
    sent: u64,
    ticks: BinaryHeap<Reverse<(Micros, usize)>>,
    tick_at: Vec<Micros>,
    held: FleetState,
    log: HashMap<TxnId, Txn>,
    /// Frames to the real node and from it, and its pulls.
    counts: [u64; 3],
}

struct Trusting;

impl Judge for Trusting {
    /// No signature, no tags and no side, and then the format that it understands.
    fn credentials(&self) -> Vec<u8> {
        vec![0, 0, 0, FORMAT as u8]
    }

    fn judge(&self, _: PublicKey, _: &[u8]) -> Result<(), Refusal> {
        Ok(())
    }
}

/// Tries ports for the real node's neighbours until the ranking gives it this duty and no other.
fn roster_for(play: &Play) -> Vec<(Address, String)> {
    let roster = |salt: u16| -> Vec<(Address, String)> {
        let member = |node: usize| {
            let port = if node < play.each { 10_000 + salt } else { 9000 };
            let address = ([127, 1, (node / 256) as u8, node as u8], port).into();
            let address = if node == 0 { directory::real_node().address } else { address };
            (address, meshrow_geo::all_regions()[node / play.each].name.into())
        };
        (0..play.regions * play.each).map(member).collect()
    };
    let duties = |roster: &Vec<(Address, String)>| {
        let mut overlay = Overlay::new(roster[1].0, &roster[1].1, 0, 0);
        overlay.tick(0, wall());
        overlay.set_roster(roster.clone());
        let txn = Txn::of_rows(TxnId { origin: OriginId(1), version: 1 }, 1, vec![], "x".into());
        // A node that seldom writes may be its own exit, and a busy one never is.
        let mut duties = Vec::new();
        for now in (1..200).map(|it| it * MILLI / 4) {
            txn.fragments(0).for_each(|it| overlay.broadcast(now, it));
            overlay.tick(now, wall());
            let sent = overlay.take_outgoing().into_iter().filter(|it| it.0 == roster[0].0);
            duties.extend(
                sent.filter(|it| !it.1.fragments().is_empty()).filter_map(|it| it.1.duty_name()),
            );
        }
        duties.sort_unstable();
        duties.dedup();
        duties.retain(|it| *it != "apply");
        duties
    };
    let wanted = Vec::from_iter(Some(&*play.role).filter(|it| *it != "none"));
    (0..5000).map(roster).find(|it| duties(it) == wanted).expect("no ranking gives that duty")
}

/// Gives each stand-in a transport, and one queue of the frames that come to any of them.
fn listen(
    roster: Vec<(Address, String)>,
    prefixes: Vec<Vec<u8>>,
) -> (Vec<Transport>, mpsc::Receiver<(usize, bytes::Bytes)>) {
    let ((give, transports), (post, frames)) = (mpsc::channel(), mpsc::channel());
    let secret = Secret::new(&std::env::var("MESHROW_SECRET").unwrap()).unwrap();
    let serve = async move || {
        for (node, ((address, region), prefix)) in roster.into_iter().zip(prefixes).enumerate() {
            let listen = if node == 0 { "127.0.0.1:0".into() } else { address.to_string() };
            let config = Config {
                listen: listen.parse().unwrap(),
                advertise: None,
                name: format!("n{node}"),
                region,
                secrets: vec![secret.clone()],
                key: Key::generate().unwrap(),
                links: None,
            };
            let ((transport, mut events), post) =
                (Transport::bind(config).await.unwrap(), post.clone());
            transport.set_prefix(&prefix);
            transport.set_judge(Some(Box::new(Trusting)));
            give.send(transport).unwrap();
            tokio::task::spawn_local(async move {
                while let Some(event) = events.recv().await {
                    if let Event::Frame { bytes, .. } = event {
                        _ = post.send((node, bytes));
                    }
                }
            });
        }
        drop(give);
        std::future::pending::<()>().await
    };
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio::task::LocalSet::new().block_on(&runtime, serve());
    });
    (transports.iter().collect(), frames)
}

pub fn play(play: &Play) {
    let (roster, writes) = (roster_for(play), workload::draw(play));
    let (mut made, members) = directory::admit(&play.dir, &roster);
    let (members, mut authors): (Vec<_>, Vec<_>) = members.into_iter().unzip();
    let prefixes = members.iter().map(|it| Envelope::prefix((made.fleet(), *it))).collect();
    let (transports, frames) = listen(roster.clone(), prefixes);
    let overlay = |(node, me): (usize, &(Address, String))| {
        let mut overlay = Overlay::new(me.0, &me.1, node as u64, 0);
        overlay.tick(0, wall());
        overlay.set_roster(match node < play.each {
            true => roster.clone(),
            false => roster[..play.each].iter().chain([me]).cloned().collect(),
        });
        overlay
    };
    let mut fleet = Fleet {
        each: play.each,
        numbers: roster.iter().map(|it| it.0).zip(0..).collect(),
        overlays: roster.iter().enumerate().map(overlay).collect(),
        tick_at: vec![Micros::MAX; roster.len()],
        roster,
        members,
        transports,
        flying: BTreeMap::new(),
        sent: 0,
        ticks: BinaryHeap::new(),
        held: made.clone(),
        log: HashMap::new(),
        counts: [0; 3],
    };
    // The node counts lag in windows of five seconds.
    let (epoch, began) = (wall(), Instant::now());
    let start = (epoch / (5 * SECOND) + 3) * 5 * SECOND - epoch;
    println!("{}", (epoch + start + workload::CALM.as_micros() as Micros) / SECOND);
    let due = |write: &workload::Write| start + write.due.as_micros() as Micros;
    let (mut stamps, mut spreading, mut late) = (Vec::new(), VecDeque::new(), Vec::new());
    let end = due(&writes[writes.len() - 1]) + 7 * SECOND;
    (1..fleet.roster.len()).for_each(|node| fleet.follow_up(0, node));
    loop {
        let now = began.elapsed().as_micros() as Micros;
        while let Some(write) = writes.get(stamps.len()).filter(|it| due(it) <= now) {
            late.push(now - due(write));
            let author = &mut authors[write.node];
            let stamp = author.next_stamp(&made, epoch + due(write)).unwrap();
            let causes = Vec::from_iter(write.causes.iter().map(|it| stamps[*it]));
            let txn = author.rows(&made, stamp, &causes, write.rows.clone());
            made.apply(&txn);
            stamps.push(stamp);
            let sender =
                write.node - if write.node < play.each { 0 } else { write.node % play.each };
            txn.fragments(0).for_each(|it| fleet.overlays[sender].broadcast(now, it));
            fleet.follow_up(now, sender);
            fleet.log.insert(txn.id(), txn.clone());
            spreading.push_back((now + SPREAD, txn));
        }
        while let Some((_, txn)) = spreading.pop_front_if(|it| it.0 <= now) {
            fleet.held.apply(&txn);
        }
        for (to, frame) in frames.try_iter() {
            fleet.counts[1] += 1;
            fleet.send(now, 0, to, Envelope::decode(&frame).unwrap().message);
        }
        while let Some(entry) = fleet.flying.first_entry().filter(|it| it.key().0 <= now) {
            let (from, to, message) = entry.remove();
            fleet.deliver((now, epoch + now), from, to, message);
        }
        while let Some(&Reverse((at, node))) = fleet.ticks.peek().filter(|it| it.0.0 <= now) {
            fleet.ticks.pop();
            if fleet.tick_at[node] == at {
                fleet.tick_at[node] = Micros::MAX;
                fleet.overlays[node].tick(now, epoch + now);
                fleet.follow_up(now + 1, node);
            }
        }
        if now > end {
            break;
        }
        std::thread::sleep(Duration::from_micros(20));
    }
    late.sort_unstable();
    let ([to, from, pulls], p99) = (fleet.counts, late[late.len() / 100 * 99] / MILLI);
    println!(
        "{} writes, made {p99} ms late at p99; frames in {to}, out {from}; pulls {pulls}",
        late.len()
    );
    std::process::exit(0);
}

impl Fleet {
    fn send(&mut self, now: Micros, from: usize, to: usize, message: Message) {
        let place = |node: usize| &meshrow_geo::all_regions()[node / self.each];
        let at = now + place(from).delay_to(place(to)).as_micros() as Micros;
        self.sent += 1;
        self.flying.insert((at, self.sent), (from, to, message));
    }

    fn follow_up(&mut self, now: Micros, node: usize) {
        for (to, message) in self.overlays[node].take_outgoing() {
            self.send(now, node, self.numbers[&to], Message::Overlay(message));
        }
        for (_, fragment) in self.overlays[node].take_arrivals() {
            // The real node's own transactions, so that summaries agree.
            if node == 1 && !self.log.contains_key(&fragment.id) {
                let txn = Txn::decode(fragment.data).ok();
                let txn = txn.filter(|it| self.held.check(it) == Verdict::Ready);
                txn.inspect(|it| _ = self.held.apply(it));
            }
        }
        let due = self.overlays[node].deadline().max(now);
        if (node < self.each || node.is_multiple_of(self.each)) && due < self.tick_at[node] {
            self.tick_at[node] = due;
            self.ticks.push(Reverse((due, node)));
        }
    }

    fn deliver(&mut self, (now, wall): (Micros, Micros), from: usize, to: usize, message: Message) {
        let summary = || VersionVector::of(&self.held, Standing::Ready);
        let answer = match message {
            message if to == 0 => return self.transmit(from, message),
            Message::Overlay(message) => {
                self.overlays[to].on_message(now, wall, self.roster[from].0, message);
                return self.follow_up(now, to);
            }
            Message::VersionVector { ask: Some(tag), .. }
            | Message::Abridged { ask: Some(tag), .. } => {
                let (ask, reply) = (None, Some(Reply::bare(tag)));
                match tag.purpose {
                    Purpose::Routine => Message::Abridged { summary: summary().into(), ask, reply },
                    _ => Message::VersionVector { summary: summary(), ask, reply },
                }
            }
            Message::AskInFull => {
                Message::VersionVector { summary: summary(), ask: None, reply: None }
            }
            Message::Pull(pull) => {
                self.counts[2] += 1;
                let ids = pull.wants.iter().flat_map(|want| {
                    (want.after + 1..=want.until)
                        .map(|version| TxnId { origin: want.origin, version })
                });
                let mut txns = Vec::from_iter(ids.filter_map(|id| self.log.get(&id)));
                txns.sort_by_key(|it| it.stamp());
                let fragments = txns.iter().take(2000).flat_map(|it| it.fragments(0)).collect();
                let (request, rest) = (pull.request, Some(Rest::Nothing));
                Message::Pulled(Pulled { request, fragments, is_long: false, rest })
            }
            _ => return,
        };
        self.send(now, to, from, answer);
    }

    fn transmit(&mut self, from: usize, message: Message) {
        let pushed = if let Message::Overlay(it) = &message { Some(it) } else { None };
        let lane = match pushed.map_or(Lane::Live, overlay::Message::lane) {
            Lane::Live => meshrow_net::Lane::Live,
            Lane::Bulk => meshrow_net::Lane::Bulk,
            Lane::Datagram => meshrow_net::Lane::Datagram,
            Lane::Spare => meshrow_net::Lane::Spare,
        };
        let frame = Envelope { fleet: self.held.fleet(), member: self.members[from], message };
        self.counts[0] += 1;
        self.transports[from].send(self.roster[0].0, lane, frame.encode());
        self.transports[from].flush();
    }
}
