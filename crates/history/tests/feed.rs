//! The change feed's cursor against a log, in random histories of runs, terms and seals.

use fastrand::Rng;
use meshrow_core::author::Author;
use meshrow_core::bundle::{Bundle, Handover, Run};
use meshrow_core::control::{Control, Decree, MemberInfo};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{FleetId, HlcTimestamp, MemberId, OriginId};
use meshrow_core::txn::Txn;
use meshrow_history::feed::Cursor;

const MEMBER: MemberId = MemberId(1);

/// The only member of its fleet.
struct Node {
    origin: OriginId,
    author: Author,
    held: FleetState,
    log: Vec<Txn>,
}

fn info() -> MemberInfo {
    let (name, region, http) = Default::default();
    MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http }
}

impl Node {
    fn new() -> Self {
        let (origin, held) = (OriginId(1), FleetState::default());
        let mut node = Self { origin, author: Author::new(origin), held, log: Vec::new() };
        node.commit(node.author.clone().found(1, FleetId(1), MEMBER, info()));
        node.hand_over();
        node
    }

    fn commit(&mut self, txn: Txn) {
        self.held.apply(&txn);
        self.log.push(txn);
    }

    fn control(&mut self, control: Control) {
        self.author.control(&self.held, 0, control).into_iter().for_each(|it| self.commit(it));
    }

    fn decree(&mut self, decree: Decree) {
        self.control(Control::Decree { number: self.held.decree_number() + 1, decree });
    }

    fn write(&mut self) {
        let stamp = self.author.next_stamp(&self.held, 0).unwrap();
        let txn = self.author.rows(&self.held, stamp, &[], "write".into());
        self.commit(txn);
    }

    fn bundle(&mut self, rows: &'static str) {
        let held = &self.held;
        let stamp = HlcTimestamp { time: held.clock() + 1, origin: held.term().unwrap().id };
        let (slot, sealed, deps) = (held.slot() + 1, held.prune_point(), Vec::new());
        self.commit(Txn::of_bundle(&Bundle { stamp, slot, sealed, deps, rows: rows.into() }));
    }

    fn hand_over(&mut self) {
        let leader = Run { member: MEMBER, origin: self.origin };
        let (closes, end) =
            (self.held.term().map(|it| it.id).unwrap_or_default(), self.held.slot());
        let (tail, acceptors) = (Vec::new(), vec![leader]);
        let handover = Handover { closes, end, tail, is_census: false, leader, acceptors };
        self.decree(Decree::Term(handover.into()));
    }

    fn restart(&mut self) {
        self.origin.0 += 1;
        self.author = Author::new(self.origin);
        self.control(Control::Start { member: MEMBER, member_info: info() });
    }

    fn seal(&mut self) {
        (0..3).for_each(|_| self.control(Control::Report(self.held.report())));
        self.held.next_seal().into_iter().for_each(|it| self.decree(Decree::Seal(it)));
    }

    /// Gives the stamps of the rows that follow the cursor, and moves that past them.
    fn feed(&self, text: &mut String) -> Vec<HlcTimestamp> {
        let mut cursor: Cursor = text.parse().unwrap();
        let goal = cursor.goal(&self.held).unwrap();
        let is_wanted = |txn: &&Txn| {
            let id = txn.id();
            goal.wants.iter().any(|it| it.origin == id.origin && it.after < id.version)
        };
        let steps = self.log.iter().filter(is_wanted).map(|txn| cursor.pass(txn));
        let sent = steps.filter(|it| !it.rows.is_empty()).map(|it| it.stamp).collect();
        cursor.reach(&goal);
        *text = cursor.to_string();
        sent
    }
}

#[test]
fn the_feed_has_every_write_once_however_many_terms_its_consumer_is_behind() {
    for seed in meshrow_seeds::seeds(0..60) {
        let (mut rng, mut node) = (Rng::with_seed(seed), Node::new());
        let (mut cursor, mut sent) = (Cursor::at(&node.held).to_string(), Vec::new());
        let pause = rng.choice([1, 10, 1000]).unwrap();
        for _ in 0..600 {
            match rng.u8(..12) {
                0..3 => node.hand_over(),
                3..7 => node.bundle("claim"),
                7 => node.bundle(""),
                8 => node.restart(),
                9 => node.seal(),
                _ => node.write(),
            }
            if rng.u32(..pause) == 0 {
                sent.extend(node.feed(&mut cursor));
            }
        }
        sent.extend(node.feed(&mut cursor));
        let written = node.log.iter().filter(|it| !it.rows().is_empty()).map(Txn::stamp);
        assert_eq!(sent, Vec::from_iter(written), "seed {seed}");
    }
}

#[test]
fn a_node_that_lacks_a_terms_only_bundle_doubts_a_cursor_that_covers_it() {
    let mut node = Node::new();
    let (behind, mut passed) = (node.held.clone(), Cursor::at(&node.held).to_string());
    node.bundle("claim");
    node.feed(&mut passed);
    for cursor in [passed, Cursor::at(&node.held).to_string()] {
        assert!(cursor.parse::<Cursor>().unwrap().names_unknown_run(&behind));
    }
}
