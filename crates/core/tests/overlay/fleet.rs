//! Overlays alone, without engines or repair, on a virtual network.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use meshrow_core::overlay::{Message, Overlay};
use meshrow_core::txn::Txn;

pub struct Node {
    pub overlay: Overlay,
    pub region: usize,
    pub wall_at_zero: Micros,
    pub frozen: bool,
    /// How long its frames wait for its uplink.
    pub queue: Micros,
    /// When each write first arrived.
    pub got: BTreeMap<u64, Micros>,
    pub copies: usize,
    pub copies_sent: usize,
    pub frames_in: usize,
    /// The peers that it wants its links to kept open.
    pub open: Vec<usize>,
}

pub struct Fleet {
    pub nodes: Vec<Node>,
    pub now: Micros,
    /// Whether frames from one node to another vanish.
    pub cut: Box<dyn Fn(usize, usize) -> bool>,
    pub local_delay: Micros,
    /// When each write was made.
    pub writes: Vec<Micros>,
    /// The fragments that have been sent from one region to another.
    pub copies_abroad: usize,
    flying: BTreeMap<(Micros, u64), (usize, usize, Message)>,
    sent: u64,
}

pub const WAN_DELAY: Micros = 40 * MILLI;

pub fn addr(node: usize) -> Address {
    ([127, 0, 0, 1], 1000 + node as u16).into()
}

pub fn index(addr: Address) -> usize {
    usize::from(addr.port()) - 1000
}

impl Fleet {
    /// A settled fleet, dealt evenly over its regions.
    pub fn new(nodes: usize, regions: usize) -> Self {
        Self::with_regions((0..nodes).map(|node| node % regions))
    }

    pub fn with_regions(regions: impl IntoIterator<Item = usize>) -> Self {
        let (cut, flying) = (Box::new(|_, _| false), BTreeMap::new());
        let mut fleet = Self {
            nodes: vec![],
            now: 0,
            cut,
            local_delay: MILLI,
            writes: vec![],
            copies_abroad: 0,
            flying,
            sent: 0,
        };
        for region in regions {
            fleet.add(region);
        }
        fleet.publish_roster(|_| true);
        fleet.run(5 * SECOND);
        fleet
    }

    /// Starts a node that knows nobody.
    pub fn add(&mut self, region: usize) -> usize {
        let node = self.nodes.len();
        self.nodes.push(Node {
            overlay: Overlay::new(addr(node), &format!("r{region}"), node as u64, self.now),
            region,
            wall_at_zero: 1_000_000 * SECOND,
            frozen: false,
            queue: 0,
            got: BTreeMap::new(),
            copies: 0,
            copies_sent: 0,
            frames_in: 0,
            open: Vec::new(),
        });
        node
    }

    pub fn publish_roster(&mut self, member: impl Fn(usize) -> bool) {
        let members = self.nodes.iter().enumerate().filter(|(node, _)| member(*node));
        let roster: Vec<_> =
            members.map(|(i, node)| (addr(i), format!("r{}", node.region))).collect();
        for node in &mut self.nodes {
            node.overlay.set_roster(roster.clone());
        }
    }

    pub fn write(&mut self, node: usize) {
        self.write_bytes(node, 100);
    }

    pub fn write_bytes(&mut self, node: usize, bytes: usize) {
        let version = self.writes.len() as u64 + 1;
        self.writes.push(self.now);
        self.nodes[node].got.insert(version, self.now);
        let id = TxnId { origin: OriginId(node as u64), version };
        for fragment in Txn::of_rows(id, 1, Vec::new(), vec![7; bytes].into()).fragments(0) {
            self.nodes[node].overlay.broadcast(self.now, fragment);
        }
        self.flush(node);
    }

    /// Runs in steps of a millisecond.
    pub fn run(&mut self, span: Micros) {
        for _ in 0..span / MILLI {
            self.now += MILLI;
            let now = self.now;
            while let Some(due) = self.flying.first_entry().filter(|due| due.key().0 <= now) {
                let (from, to, message) = due.remove();
                self.deliver(from, to, message);
            }
            for i in 0..self.nodes.len() {
                let node = &mut self.nodes[i];
                if !node.frozen && node.overlay.deadline() <= now {
                    node.overlay.tick(now, node.wall_at_zero + now);
                    assert!(node.overlay.deadline() > now, "a tick leaves nothing due");
                    self.flush(i);
                }
            }
        }
    }

    /// The nodes that `start` reaches from neighbour to neighbour.
    pub fn reach(&self, start: usize) -> BTreeSet<usize> {
        let (mut seen, mut todo) = (BTreeSet::from([start]), vec![start]);
        while let Some(node) = todo.pop() {
            let neighbours = self.nodes[node].overlay.neighbours().into_iter().map(index);
            todo.extend(neighbours.filter(|next| seen.insert(*next)));
        }
        seen
    }

    fn deliver(&mut self, from: usize, to: usize, message: Message) {
        let (now, node) = (self.now, &mut self.nodes[to]);
        if node.frozen {
            return;
        }
        node.frames_in += 1;
        node.copies += message.fragments().len();
        node.overlay.on_message(now, node.wall_at_zero + now, addr(from), message);
        self.flush(to);
    }

    fn flush(&mut self, from: usize) {
        for (to, message) in self.nodes[from].overlay.take_outgoing() {
            let to = index(to);
            if to < self.nodes.len() && !(self.cut)(from, to) {
                let local = self.nodes[from].region == self.nodes[to].region;
                let due = self.now
                    + self.nodes[from].queue
                    + if local { self.local_delay } else { WAN_DELAY };
                self.sent += 1;
                self.copies_abroad += if local { 0 } else { message.fragments().len() };
                self.nodes[from].copies_sent += message.fragments().len();
                self.flying.insert((due, self.sent), (from, to, message));
            }
        }
        let node = &mut self.nodes[from];
        if let Some(open) = node.overlay.take_open() {
            node.open = open.into_iter().map(index).collect();
        }
        for (_, fragment) in node.overlay.take_arrivals() {
            node.got.entry(fragment.id.version).or_insert(self.now);
        }
    }
}
