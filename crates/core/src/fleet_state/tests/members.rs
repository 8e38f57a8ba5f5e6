//! Admissions, and disks that were rolled back.

use super::*;
use crate::engine::Maintenance;
use crate::transfer::Manifest;

#[test]
fn a_start_that_branches_off_its_members_line_is_frozen_and_so_is_its_snapshot() {
    let [a, b, mut taker] = fleet();
    let mut backup = b.clone();
    let mut nodes = [a, b];
    backup.restart(201);
    let branch = backup.log.last().unwrap().clone();
    assert!(!nodes[0].fleet_state.is_frozen(&branch), "nothing shows yet that it is a copy");
    taker.learn(&backup.log);

    report(&mut nodes, 1);
    let [a, b] = &mut nodes;
    assert!(
        a.fleet_state.is_frozen(&branch) && a.fleet_state.is_frozen_in(&backup.fleet_state, b.id)
    );
    assert!(
        a.fleet_state.is_frozen_in(&taker.fleet_state, taker.id),
        "it may be an image that is starting"
    );
    taker.write(&[]);
    assert!(
        !a.fleet_state.is_frozen_in(&taker.fleet_state, taker.id),
        "a running member vouches for it"
    );
    assert!(taker.fleet_state.vouched().contains(&branch.stamp()));
    b.restart(202);
    assert!(!a.fleet_state.is_frozen(b.log.last().unwrap()));
}

/// A fleet whose second member has gone on, and a copy of that member which has started from before that.
fn fleet_and_branch() -> ([Node; 3], Node) {
    let mut nodes = fleet();
    let mut image = nodes[1].clone();
    report(&mut nodes, 1);
    image.learn(
        &nodes[2].log.iter().filter(|it| it.id().origin.0 != 200).cloned().collect::<Vec<_>>(),
    );
    image.restart(201);
    (nodes, image)
}

#[test]
fn a_branch_does_not_pass_for_a_restart_beside_the_rest_of_its_members_line() {
    let ([a, mut b, _], image) = fleet_and_branch();
    let mut newcomer = Node::empty(9);
    newcomer.learn(&image.log);
    newcomer.learn(&a.log);
    let theirs = |origin| Some(a.fleet_state.version(origin));
    assert!(a.fleet_state.is_frozen_in(&newcomer.fleet_state, newcomer.id));
    assert!(newcomer.fleet_state.holds_branch_unknown_to(&a.fleet_state));
    assert_eq!(newcomer.fleet_state.hindrance(theirs), Hindrance::Branch);

    b.restart(202);
    let mut newcomer = Node::empty(9);
    newcomer.learn(&b.log);
    assert!(!a.fleet_state.is_frozen_in(&newcomer.fleet_state, newcomer.id));
    assert!(!newcomer.fleet_state.holds_branch_unknown_to(&a.fleet_state));
    assert_eq!(newcomer.fleet_state.hindrance(theirs), Hindrance::Backlog);
}

#[test]
fn a_branch_does_not_pass_for_a_restart_once_reports_follow_its_members_line() {
    let ([a, ..], mut image) = fleet_and_branch();
    image.learn(&a.log);
    let line = image.fleet_state.origins.get_mut(&OriginId(200)).unwrap();
    line.claimed = line.time;
    assert!(image.fleet_state.holds_branch_unknown_to(&a.fleet_state));
}

#[test]
fn a_newcomer_gives_up_a_branch_that_its_donor_lacks() {
    let ([donor, ..], image) = fleet_and_branch();
    let mut newcomer = Node::empty(9);
    newcomer.learn(&image.log);
    let (held, theirs) = (&newcomer.fleet_state, donor.fleet_state);
    assert!(matches!(held.plan_install(&theirs, newcomer.id, false), Install::Merge(_)));
    let offer = Manifest { owner: donor.id, ..Manifest::of_pages(1, theirs, 1, 1) };
    assert_eq!(offer.plan(held, newcomer.id, false), Install::Replace);
}

#[test]
fn a_branch_merges_its_members_line_only_from_a_donor_that_has_run_since_it_began() {
    let ([_, _, mut donor], image) = fleet_and_branch();
    donor.learn(&image.log);
    let plan = |donor: &Node| {
        let offer =
            Manifest { owner: donor.id, ..Manifest::of_pages(1, donor.fleet_state.clone(), 1, 1) };
        offer.plan(&image.fleet_state, image.id, false)
    };
    assert!(matches!(plan(&donor), Install::Refuse(_)));
    donor.write(&[]);
    assert!(matches!(plan(&donor), Install::Merge(_)));
}

#[test]
fn a_disk_that_holds_rows_of_a_branch_merges_no_snapshot_that_is_sealed_past_it() {
    let mut nodes = fleet::<3>();
    let mut image = nodes[1].clone();
    nodes[0].write(&[]);
    report(&mut nodes, 6);
    // Its stamps are too late for the seal to show that it is left out.
    image.fleet_state.clock = 1000;
    image.restart(201);
    image.write(&[]);
    let mut holder = nodes[2].clone();
    holder.learn(&image.log);
    let seal = nodes[0].fleet_state.next_seal().unwrap();
    nodes[0].decree(Decree::Seal(seal));
    let donor = &nodes[0];
    let offer =
        Manifest { owner: donor.id, ..Manifest::of_pages(1, donor.fleet_state.clone(), 1, 1) };
    let saved: FleetState =
        postcard::from_bytes(&postcard::to_stdvec(&holder.fleet_state).unwrap()).unwrap();
    assert!(matches!(saved.plan_install(&donor.fleet_state, holder.id, false), Install::Merge(_)));
    assert_eq!(offer.plan(&saved, holder.id, false), Install::Replace);
}

#[test]
fn a_seal_rests_on_no_report_from_before_a_members_latest_start() {
    let mut nodes = fleet::<2>();
    nodes[0].write(&[]);
    report(&mut nodes, 4);
    assert!(nodes[0].fleet_state.next_seal().is_some());
    nodes[1].restart(201);
    share(&mut nodes);
    assert_eq!(nodes[0].fleet_state.next_seal(), None);
}

#[test]
fn one_decree_admits_a_successor_and_seats_it_and_the_predecessor_still_holds_pruning() {
    let [mut a, b, old] = fleet();
    a.decree(Decree::Voters(vec![a.id, b.id, old.id]));
    let mut new = Node::empty(9);
    let candidate = Candidate { member_info: member_info(old.id), ..new.candidate() };
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&candidate).unwrap()]));
    assert_eq!(a.fleet_state.voters(), [a.id, b.id, new.id]);
    assert_eq!(a.fleet_state.admission(&candidate), None);
    new.learn(&[old.log.clone(), a.log.clone()].concat());
    new.control(Control::Start { member: new.id, member_info: member_info(old.id) });

    let mut nodes = [a, b, new];
    nodes[0].write(&[]);
    report(&mut nodes, 5);
    let a = &mut nodes[0];
    assert_eq!((a.fleet_state.next_seal(), a.fleet_state.members().count()), (None, 3));
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&old.candidate()).unwrap()]));
    assert!(a.fleet_state.voters().contains(&old.id) && a.fleet_state.is_replaced(MemberId(9)));
}

#[test]
fn a_replaced_disk_keeps_no_fleet_from_a_newer_format() {
    let [mut a, old] = fleet();
    a.fleet_state.decreed.format = 2;
    let mut new = Node::empty(9);
    let candidate = Candidate { member_info: member_info(old.id), ..new.candidate() };
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&candidate).unwrap()]));
    a.control(Control::Understands(FORMAT));
    assert_eq!(a.fleet_state.next_format(), None, "the newcomer may run an older program");
    new.learn(&[a.log.clone(), old.log.clone(), a.log.clone()].concat());
    new.control(Control::Start { member: new.id, member_info: member_info(old.id) });
    new.control(Control::Understands(FORMAT));
    a.learn(&new.log);
    assert_eq!(a.fleet_state.next_format(), Some(FORMAT));
}

#[test]
fn a_newcomer_that_moved_replaces_its_unstarted_self_but_no_namesake_that_runs() {
    let [mut a, b] = fleet();
    let first = Node::empty(8).candidate();
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&first).unwrap()]));
    let moved = |name: &str, has_data| {
        let member_info = MemberInfo { name: name.into(), ..member_info(MemberId(9)) };
        Candidate { member_info, has_data, ..Node::empty(9).candidate() }
    };
    for other in [moved("n8", false), moved(&member_info(b.id).name, true), moved("n9", true)] {
        assert_eq!(a.fleet_state.admission(&other).unwrap().replaces, []);
    }
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&moved("n8", true)).unwrap()]));
    assert!(a.fleet_state.is_replaced(first.member));

    // If the first was a live namesake after all, it gets its place back and both keep theirs.
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&first).unwrap()]));
    assert_eq!(a.fleet_state.members().count(), 4);
    assert_eq!([&first, &moved("n8", true)].map(|it| a.fleet_state.admission(it)), [None, None]);
}

#[test]
fn an_heir_that_was_replaced_since_it_was_named_gets_no_seat_back() {
    let [mut a, b, old] = fleet();
    a.decree(Decree::Voters(vec![old.id, a.id, b.id]));
    let retirement = a.fleet_state.retirement(b.id, b.id).unwrap();
    assert_eq!(retirement, Decree::Retire { member: b.id, heir: old.id });
    let successor = Candidate { member_info: member_info(old.id), ..Node::empty(9).candidate() };
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&successor).unwrap()]));
    a.decree(retirement);
    assert_eq!(a.fleet_state.voters(), [a.id, successor.member]);
}

/// A backup from between a member's admission and its first start could otherwise start unnoticed.
#[test]
fn reports_name_the_first_start_of_a_member_that_was_admitted_twice() {
    let [mut a] = fleet();
    let mut b = Node::empty(2);
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&b.candidate()).unwrap()]));
    b.learn(&a.log);
    b.start();
    let backup = Candidate { origin: OriginId(201), ..b.candidate() };
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&backup).unwrap()]));
    a.learn(&b.log);
    assert_eq!(a.fleet_state.vouched(), [b.log.last().unwrap().stamp()]);
}

#[test]
fn nobody_is_settled_on_reports_from_before_a_retirement() {
    let mut nodes = fleet::<3>();
    nodes[0].write(&[]);
    report(&mut nodes, 3);
    assert!(nodes[0].fleet_state.report().settled > 0);
    let gone = nodes[2].id;
    retire(&mut nodes[..2], gone);
    assert_eq!(nodes[0].fleet_state.report().settled, 0);
}

#[test]
fn a_seal_waits_for_the_rest_of_an_origin_that_a_branching_start_has_ended() {
    let [a, b] = fleet();
    let mut backup = b.clone();
    let mut nodes = [a, b];
    nodes[1].write(&[]);
    let decree = Decree::Seal(seal(&mut nodes));
    let own = nodes[0].log.iter().filter(|txn| txn.id().origin == OriginId(100));
    let reports: Vec<_> =
        own.filter(|txn| matches!(txn.control(), Some(Control::Report(_)))).cloned().collect();
    backup.learn(&reports);
    backup.restart(201);
    assert!(!backup.fleet_state.is_due(2, &decree));
}

#[test]
fn a_disk_whose_backup_has_run_merges_no_snapshot_while_it_holds_an_unsent_write() {
    let [a, b] = fleet();
    let (mut original, older) = (b.clone(), b.clone());
    original.write(&[]);
    let mut nodes = [a, b];
    nodes[1].restart(201);
    share(&mut nodes);
    let plan = |disk: &Node, donor: &Node| {
        let image =
            Manifest { owner: donor.id, ..Manifest::of_pages(0, donor.fleet_state.clone(), 1, 1) };
        image.plan(&disk.fleet_state, disk.id, false)
    };
    assert!(matches!(plan(&older, &nodes[0]), Install::Merge(_)));
    assert!(matches!(plan(&original, &nodes[0]), Install::Refuse(_)));
    seal(&mut nodes);
    assert_eq!(plan(&original, &nodes[0]), Install::Replace);
}

/// The others may have reported on another copy of its disk, and hold more of that origin.
#[test]
fn a_voter_closes_its_own_earlier_origin_only_once_the_others_know_its_latest() {
    let mut nodes = fleet::<2>();
    let same_voters = Decree::Voters(nodes.iter().map(|it| it.id).collect());
    nodes[0].decree(same_voters.clone());
    nodes[0].restart(101);
    report(&mut nodes, 4);
    let Node { id, fleet_state, .. } = &nodes[0];
    let mut maintenance = Maintenance::new(*id, 0, None, fastrand::Rng::with_seed(0));
    assert!(fleet_state.next_seal().is_some());
    assert_eq!(maintenance.decree(0, &member_info(*id), fleet_state, |_| true), Some(same_voters));
}

#[test]
fn a_run_whose_admission_has_passed_to_another_writes_no_first_start() {
    let ([mut a], mut new) = (fleet(), Node::empty(9));
    let earlier_run = Candidate { origin: OriginId(1), ..new.candidate() };
    for candidate in [new.candidate(), earlier_run] {
        a.decree(Decree::Admit(vec![a.fleet_state.admission(&candidate).unwrap()]));
    }
    new.learn(&a.log);
    let start = Control::Start { member: new.id, member_info: member_info(new.id) };
    assert!(new.author.control(&new.fleet_state, 0, start).is_none());
}

#[test]
fn a_node_that_steps_down_during_a_fetch_takes_the_next_offer() {
    use crate::state::State;
    use crate::transfer::Site;
    use crate::transfer::{Budget, Message, Output, Transfer};

    let [donor, node, _] = fleet();
    let (from, address) = (member_info(donor.id).address, member_info(node.id).address);
    let mut transfer = Transfer::new(node.id, Budget::default(), 0);
    let site = Site {
        address,
        region: String::new(),
        neighbours: vec![from],
        gives_way_to: None,
        is_joining: false,
    };
    transfer.start(0, vec![from], site, false, &node.fleet_state);
    transfer.tick(0);
    transfer.set_state(State::Expelled);
    let image = Manifest { owner: donor.id, ..Manifest::of_pages(0, donor.fleet_state, 1, 1) };
    transfer.on_message(0, from, Message::Offer(Box::new(image)), &node.fleet_state);
    assert!(
        std::iter::from_fn(|| transfer.poll())
            .any(|it| matches!(it, Output::Receive { replaces: true, .. }))
    );
}

#[test]
fn a_seal_does_not_hide_an_admission_from_a_member_that_reported_before_it() {
    let (mut nodes, mut new) = (fleet::<2>(), Node::empty(9));
    nodes[0].write(&[]);
    report(&mut nodes, 3);
    let [mut a, cut_off] = nodes;
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&new.candidate()).unwrap()]));
    new.learn(&a.log);
    new.control(Control::Start { member: new.id, member_info: member_info(new.id) });
    let mut rest = [a, new];
    seal(&mut rest);
    assert!(rest[0].fleet_state.last_admission() > cut_off.fleet_state.decree_number());
}

#[test]
fn the_grace_of_a_replaced_member_begins_again_whenever_it_is_heard_from() {
    let [mut a, _, mut old] = fleet();
    let successor = Candidate { member_info: member_info(old.id), ..Node::empty(9).candidate() };
    a.decree(Decree::Admit(vec![a.fleet_state.admission(&successor).unwrap()]));
    let mut maintenance = Maintenance::new(a.id, 100, None, fastrand::Rng::with_seed(0));
    let mut left_at = |now, fleet_state: &FleetState| {
        maintenance.note_replaced(now, fleet_state);
        Vec::from_iter(maintenance.graces(now).map(|(_, left)| left))
    };
    assert_eq!([left_at(0, &a.fleet_state), left_at(60, &a.fleet_state)], [[100], [40]]);
    a.commit(old.write(&[]));
    assert_eq!([left_at(70, &a.fleet_state), left_at(90, &a.fleet_state)], [[100], [80]]);
}

#[test]
fn two_members_that_were_silent_while_a_third_booted_are_not_both_spared() {
    for (has_mark, they_report) in [(true, false), (false, false), (false, true)] {
        let mut nodes = fleet::<4>();
        let [.., b, c] = nodes.each_ref().map(|node| node.id);
        nodes[1].author = Author::new(OriginId(201)).after(has_mark.then_some(OriginId(200)));
        nodes[1].start();
        report(&mut nodes[..if they_report { 4 } else { 2 }], 3);
        assert!(nodes[0].fleet_state.can_spare(b));
        retire(&mut nodes[..2], b);
        report(&mut nodes[..2], 2);
        assert_eq!(nodes[0].fleet_state.can_spare(c), has_mark || they_report);
    }
}
