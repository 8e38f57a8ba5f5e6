mod bases;
mod landmarks;
mod members;
mod migrations;
mod moves;
mod sequels;
mod terms;
mod tokens;

use bytes::Bytes;

use super::*;
use crate::author::Author;
use crate::control::{Candidate, Seal};

/// A member whose transactions the test passes around by hand.
#[derive(Clone)]
struct Node {
    id: MemberId,
    author: Author,
    fleet_state: FleetState,
    log: Vec<Txn>,
}

fn member_info(id: MemberId) -> MemberInfo {
    let address = ([127, 0, 0, 1], id.0 as u16).into();
    MemberInfo { name: format!("n{}", id.0), region: String::new(), address, http: String::new() }
}

impl Node {
    fn empty(id: u64) -> Self {
        let author = Author::new(OriginId(id * 100));
        Self { id: MemberId(id), author, fleet_state: FleetState::default(), log: Vec::new() }
    }

    fn commit(&mut self, txn: Txn) -> Txn {
        assert_eq!(self.fleet_state.check(&txn), Verdict::Ready);
        self.fleet_state.apply(&txn);
        self.log.push(txn.clone());
        txn
    }

    fn control(&mut self, control: Control) -> Txn {
        let txn = self.author.control(&self.fleet_state, 0, control).unwrap();
        self.commit(txn)
    }

    fn write(&mut self, inserts: &[HlcTimestamp]) -> Txn {
        let stamp = self.author.next_stamp(&self.fleet_state, 0).unwrap();
        let txn = self.author.rows(&self.fleet_state, stamp, inserts, Bytes::from_static(b"rows"));
        self.commit(txn)
    }

    fn candidate(&self) -> Candidate {
        let origin = OriginId(self.id.0 * 100);
        Candidate {
            member: self.id,
            member_info: member_info(self.id),
            origin,
            has_data: !self.fleet_state.is_empty(),
        }
    }

    fn start(&mut self) {
        self.control(Control::Start { member: self.id, member_info: member_info(self.id) });
    }

    fn restart(&mut self, origin: u64) {
        self.author = Author::new(OriginId(origin));
        self.start();
    }

    fn decree(&mut self, decree: Decree) {
        assert!(self.fleet_state.allows(&decree));
        self.control(Control::Decree { number: self.fleet_state.decree_number() + 1, decree });
    }

    fn learn(&mut self, log: &[Txn]) {
        for txn in log {
            if self.fleet_state.check(txn) == Verdict::Ready {
                self.commit(txn.clone());
            }
        }
    }
}

fn fleet<const N: usize>() -> [Node; N] {
    let mut nodes: [Node; N] = std::array::from_fn(|index| Node::empty(index as u64 + 1));
    let first = nodes[0].id;
    let found = nodes[0].author.clone().found(1, FleetId(9), first, member_info(first));
    nodes[0].commit(found);
    for index in 1..N {
        let admission = nodes[0].fleet_state.admission(&nodes[index].candidate()).unwrap();
        nodes[0].decree(Decree::Admit(vec![admission]));
        let log = nodes[0].log.clone();
        nodes[index].learn(&log);
        nodes[index].start();
    }
    share(&mut nodes);
    nodes
}

#[test]
fn a_format_is_decreed_only_once_the_latest_run_of_every_member_understands_it() {
    let mut nodes = fleet::<3>();
    assert_eq!(nodes[2].fleet_state.format(), FORMAT);
    assert!(!nodes[2].fleet_state.awaits_formats_of(OriginId(300)));
    nodes.iter_mut().for_each(|node| node.fleet_state.decreed.format = 1);

    for index in 0..3 {
        assert!(!nodes[0].fleet_state.allows(&Decree::Format(FORMAT)));
        nodes[index].control(Control::Understands(FORMAT));
        share(&mut nodes);
    }
    assert_eq!(nodes[0].fleet_state.next_format(), Some(FORMAT));
    // It may have gone back to the older program.
    nodes[2].restart(301);
    share(&mut nodes);
    assert_eq!(nodes[0].fleet_state.next_format(), None);

    nodes[2].control(Control::Understands(FORMAT + 1));
    share(&mut nodes);
    nodes[0].decree(Decree::Format(FORMAT));
    share(&mut nodes);
    assert!(nodes.iter().all(|node| node.fleet_state.format() == FORMAT));
    assert_eq!(nodes[0].fleet_state.next_format(), None);
}

fn share(nodes: &mut [Node]) {
    let all: Vec<_> = nodes.iter().flat_map(|node| node.log.clone()).collect();
    nodes.iter_mut().for_each(|node| node.learn(&all));
}

fn report(nodes: &mut [Node], rounds: usize) {
    for _ in 0..rounds {
        for node in nodes.iter_mut() {
            node.control(Control::Report(node.fleet_state.report()));
        }
        share(nodes);
    }
}

fn seal(nodes: &mut [Node]) -> Seal {
    report(nodes, 3);
    let seal = nodes[0].fleet_state.next_seal().unwrap();
    nodes[0].decree(Decree::Seal(seal.clone()));
    share(nodes);
    seal
}

fn retire(nodes: &mut [Node], member: MemberId) {
    let decree = nodes[0].fleet_state.retirement(member, nodes[0].id).unwrap();
    nodes[0].decree(decree);
    share(nodes);
}

#[test]
fn a_transaction_waits_for_its_origins_last_one_and_for_the_inserts_it_updates() {
    let [mut a, mut b, mut c] = fleet();
    let (insert, second) = (a.write(&[]), a.write(&[]));
    b.learn(&a.log);
    let update = b.write(&[insert.stamp()]);
    assert_eq!([&second, &update].map(|txn| c.fleet_state.check(txn)), [Verdict::Early; 2]);
    c.commit(insert.clone());
    assert_eq!([&second, &update].map(|txn| c.fleet_state.check(txn)), [Verdict::Ready; 2]);
    assert_eq!(c.fleet_state.check(&insert), Verdict::Held);
    assert!(b.write(&[insert.stamp()]).deps().is_empty(), "the origin's order implies it");
}

#[test]
fn a_seal_takes_three_rounds_of_reports_and_then_reports_stop() {
    let mut nodes = fleet::<3>();
    let write = nodes[1].write(&[]);
    share(&mut nodes);
    report(&mut nodes, 2);
    assert!(nodes[0].fleet_state.next_seal().is_none_or(|seal| seal.point < write.stamp().time));
    assert!(seal(&mut nodes).point > write.stamp().time);
    assert!(nodes.iter().all(|node| node.fleet_state == nodes[0].fleet_state && !node.fleet_state.awaits_seal()));
}

#[test]
fn an_absent_member_holds_the_seal_back_until_it_is_retired() {
    let [a, b, away] = fleet();
    let mut nodes = [a, b];
    nodes[0].write(&[]);
    report(&mut nodes, 5);
    assert_eq!(nodes[0].fleet_state.next_seal(), None);
    assert_eq!(nodes[0].fleet_state.holding_back(3)[0].0, away.id);
    retire(&mut nodes, away.id);
    seal(&mut nodes);
    assert_eq!(
        (nodes[1].fleet_state.origins().len(), nodes[1].fleet_state.members().count()),
        (2, 2)
    );
}

#[test]
fn a_restart_closes_the_last_origin_and_its_writes_stay_held() {
    let mut nodes = fleet::<2>();
    let write = nodes[1].write(&[]);
    nodes[1].restart(201);
    share(&mut nodes);
    assert_eq!(seal(&mut nodes).ends, [write.stamp()]);
    let fleet_state = &nodes[0].fleet_state;
    assert!(fleet_state.is_closed(write.id().origin) && fleet_state.holds(write.stamp()));
    assert_eq!(fleet_state.check(&write), Verdict::Held);
}

#[test]
fn a_retired_members_write_survives_if_any_member_holds_it_and_is_left_out_otherwise() {
    let [a, mut b, mut gone] = fleet();
    let spread = gone.write(&[]);
    b.learn(&gone.log);
    let unsent = gone.write(&[]);
    let mut nodes = [a, b];
    retire(&mut nodes, gone.id);
    assert_eq!(seal(&mut nodes).ends, [spread.stamp()]);

    let fleet = &nodes[0].fleet_state;
    assert!(fleet.holds(spread.stamp()) && !fleet.holds(unsent.stamp()));
    assert_eq!(fleet.check(&unsent), Verdict::Refused);
    assert_eq!(gone.fleet_state.plan_install(fleet, gone.id, false), Install::Replace);
    assert!(matches!(
        fleet.plan_install(&gone.fleet_state, nodes[0].id, false),
        Install::Refuse(_)
    ));
    gone.learn(&nodes[0].log);
    assert!(gone.fleet_state.is_closed_out());
}

#[test]
fn an_expelled_node_gives_up_a_seal_only_for_a_donor_that_holds_all_the_writes_under_it() {
    let mut nodes = fleet::<3>();
    let stale = nodes[1].fleet_state.clone();
    nodes[2].write(&[]);
    report(&mut nodes, 4);
    let unsealed = nodes[1].fleet_state.clone();
    seal(&mut nodes);
    let plan = |donor, expelled| nodes[0].fleet_state.plan_install(donor, nodes[0].id, expelled);
    assert_eq!(plan(&unsealed, true), Install::Replace);
    assert!(matches!(plan(&unsealed, false), Install::Refuse(_)));
    assert!(matches!(plan(&stale, true), Install::Refuse(_)));
}

#[test]
fn a_node_does_not_publish_a_seal_that_would_close_it_out() {
    let [a, b] = fleet();
    let mut original = b.clone();
    original.write(&[]);
    let mut nodes = [a, b];
    nodes[1].restart(201);
    report(&mut nodes, 4);
    let decree = Decree::Seal(nodes[0].fleet_state.next_seal().unwrap());
    original.learn(&nodes[0].log);
    assert!(nodes[0].fleet_state.can_publish(2, &decree));
    assert!(
        original.fleet_state.is_due(2, &decree) && !original.fleet_state.can_publish(2, &decree)
    );
    let draft = Control::Decree { number: 2, decree };
    assert!(original.author.control(&original.fleet_state, 0, draft).is_none());
}

#[test]
fn merging_two_halves_gives_the_fleet_state_of_applying_both() {
    let mut nodes = fleet::<3>();
    nodes[0].write(&[]);
    nodes[0].decree(Decree::Schema { base: 0, change: Bytes::new() });
    nodes[1].write(&[]);
    nodes[1].restart(201);
    report(&mut nodes[1..], 1);
    let (left, right) = (nodes[0].fleet_state.clone(), nodes[1].fleet_state.clone());
    share(&mut nodes);
    let both = Install::Merge(Box::new(nodes[0].fleet_state.clone()));
    assert_eq!(left.plan_install(&right, nodes[0].id, false), both);
    assert_eq!(right.plan_install(&left, nodes[1].id, false), both);
}

#[test]
fn no_flipped_bit_in_a_lone_donors_fleet_state_evicts_a_member_that_has_missed_a_seal() {
    let mut nodes = fleet::<2>();
    nodes[0].restart(101);
    nodes[1].write(&[]);
    share(&mut nodes);
    seal(&mut nodes);
    nodes[1].restart(201);
    share(&mut nodes);
    let mut sound = nodes[1].clone();
    seal(&mut nodes);
    let is_seal = |txn: &&Txn| matches!(txn.control(), Some(Control::Decree { .. }));
    let reports: Vec<_> = nodes[1].log.iter().filter(|txn| !is_seal(txn)).cloned().collect();
    sound.learn(&reports);
    let (donor, mut accused) = (postcard::to_stdvec(&nodes[0].fleet_state).unwrap(), 0);
    for bit in 0..donor.len() * 8 {
        let mut bytes = donor.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let Ok(damaged) = postcard::from_bytes::<FleetState>(&bytes) else { continue };
        if sound.fleet_state.plan_install(&damaged, sound.id, false) == Install::Replace {
            assert!(sound.fleet_state.needs_second_opinion(&damaged, sound.id), "bit {bit}");
            assert!(sound.fleet_state.is_member_for(&damaged, sound.id), "bit {bit}");
            accused += 1;
        }
    }
    assert!(accused > 50, "{accused}");
}

#[test]
fn no_flipped_bit_in_a_donors_fleet_state_evicts_a_node_that_is_in_step() {
    let mut nodes = fleet::<3>();
    nodes[2].restart(301);
    nodes[1].write(&[]);
    share(&mut nodes);
    seal(&mut nodes);
    nodes[1].write(&[]);
    let (sound, donor) = (&nodes[0], postcard::to_stdvec(&nodes[1].fleet_state).unwrap());
    let mut refused = 0;
    for bit in 0..donor.len() * 8 {
        let mut bytes = donor.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let Ok(damaged) = postcard::from_bytes::<FleetState>(&bytes) else { continue };
        match sound.fleet_state.plan_install(&damaged, sound.id, false) {
            Install::Replace => panic!("bit {bit} evicts it"),
            Install::Refuse(_) => refused += 1,
            Install::Merge(merged) => {
                assert_eq!(merged.prune_point(), sound.fleet_state.prune_point())
            }
        }
    }
    assert!(refused > 100, "{refused}");
}
