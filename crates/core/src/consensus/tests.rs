//! Consensus on a lossy virtual network, with disks that are slow and sometimes rolled back.

use bytes::Bytes;

use super::*;
use crate::control::{Control, MemberInfo, Seal};
use crate::fleet_state::FORMAT;
use crate::ids::{FleetId, OriginId, TxnId};
use crate::txn::Txn;

const TIMEOUT: Micros = 20 * SECOND;
const STEP: Micros = 10 * MILLI;

enum Event {
    Message(usize, Message),
    Saved(u64, Vote),
}

#[derive(Clone, Default)]
struct Disk {
    fleet_state: FleetState,
    applied: usize,
    vote: Option<Vote>,
}

struct Node {
    disk: Disk,
    consensus: Option<Consensus>,
    run: u64,
    busy_until: Micros,
    /// Decrees do not reach it, though consensus messages do.
    deaf: bool,
}

struct Fleet {
    rng: fastrand::Rng,
    now: Micros,
    nodes: Vec<Node>,
    events: Vec<(Micros, usize, Event)>,
    loss: f64,
    delay: Micros,
    /// The least time that saving a vote takes.
    save_time: Micros,
    /// Stands in for gossip: the founder's origin carries every decree.
    history: Vec<Txn>,
    decided: Vec<Decree>,
    requests: Vec<(Decree, Option<Result<u64, Refusal>>)>,
}

fn id(node: usize) -> MemberId {
    MemberId(node as u64)
}

impl Fleet {
    fn new(seed: u64, members: usize, voters: usize) -> Self {
        let (nodes, events, history, decided, requests) = Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        let mut fleet = Self {
            rng,
            now: 0,
            nodes,
            events,
            loss: 0.0,
            delay: 50 * MILLI,
            save_time: 0,
            history,
            decided,
            requests,
        };
        let (name, region, http) = Default::default();
        let member_info = MemberInfo { name, region, http, address: ([127, 0, 0, 1], 1).into() };
        fleet.record(Control::Found {
            fleet: FleetId(1),
            member: id(0),
            member_info: member_info.clone(),
            format: FORMAT,
        });
        for node in 1..members {
            fleet.record(Control::Join { member: id(node), member_info: member_info.clone() });
        }
        fleet.publish(1, Decree::Voters((0..voters).map(id).collect()));
        let mut disk = Disk { applied: fleet.history.len(), ..Disk::default() };
        for txn in &fleet.history {
            disk.fleet_state.apply(txn);
        }
        for node in 0..members {
            fleet.nodes.push(Node {
                disk: disk.clone(),
                consensus: None,
                run: 0,
                busy_until: 0,
                deaf: false,
            });
            fleet.start(node);
        }
        fleet.run(3 * SECOND);
        fleet
    }

    fn record(&mut self, control: Control) {
        let version = self.history.len() as u64 + 1;
        let id = TxnId { origin: OriginId(1), version };
        self.history.push(Txn::of_control(id, version, Vec::new(), control));
    }

    fn publish(&mut self, number: u64, decree: Decree) {
        if let Some(first) = self.decided.get(number as usize - 1) {
            return assert_eq!(*first, decree, "decree {number} was decided twice");
        }
        self.decided.push(decree.clone());
        self.record(Control::Decree { number, decree });
    }

    fn start(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.run = self.rng.u64(..);
        node.consensus = Some(Consensus::new(
            id(index),
            node.disk.vote.clone(),
            node.run,
            &node.disk.fleet_state,
        ));
    }

    fn stop(&mut self, node: usize) {
        self.nodes[node].consensus = None;
    }

    fn schema(&mut self, node: usize) -> Decree {
        let base = self.nodes[node].disk.fleet_state.schema_number();
        Decree::Schema { base, change: Bytes::from(self.rng.u64(..).to_string()) }
    }

    fn ask(&mut self, node: usize, decree: Decree, forced: bool) -> usize {
        let request = self.requests.len();
        self.requests.push((decree.clone(), None));
        let gone = self.nodes[node].disk.fleet_state.members().map(|(id, _)| id).collect();
        match &mut self.nodes[node].consensus {
            Some(consensus) if forced => {
                consensus.force(self.now, request as u64, decree, gone, TIMEOUT)
            }
            Some(consensus) => consensus.propose(self.now, request as u64, decree, TIMEOUT),
            None => {}
        }
        request
    }

    fn propose(&mut self, node: usize) -> usize {
        let decree = self.schema(node);
        self.ask(node, decree, false)
    }

    fn force_out(&mut self, node: usize, member: usize) -> usize {
        self.ask(node, Decree::Retire { member: id(member), heir: id(node) }, true)
    }

    fn outcome(&mut self, request: usize) -> Result<u64, Refusal> {
        self.run_until(|fleet| fleet.requests[request].1.is_some());
        self.requests[request].1.clone().unwrap()
    }

    fn run_until(&mut self, done: impl Fn(&Self) -> bool) {
        let limit = self.now + TIMEOUT + SECOND;
        while !done(self) {
            assert!(self.now < limit, "the condition never came true");
            self.run(STEP);
        }
    }

    fn run(&mut self, duration: Micros) {
        for _ in 0..duration / STEP {
            self.now += STEP;
            let now = self.now;
            for (_, to, event) in self.events.extract_if(.., |e| e.0 <= now).collect::<Vec<_>>() {
                let Node { disk, consensus: Some(consensus), run, .. } = &mut self.nodes[to] else {
                    continue;
                };
                match event {
                    Event::Message(from, message) => {
                        consensus.on_message(now, id(from), message, &disk.fleet_state)
                    }
                    Event::Saved(by, vote) if by == *run => {
                        disk.vote = Some(vote);
                        consensus.on_vote_saved(now);
                    }
                    Event::Saved(..) => {}
                }
            }
            (0..self.nodes.len()).for_each(|node| self.drive(node));
        }
    }

    fn drive(&mut self, index: usize) {
        let Node { disk, consensus: Some(consensus), deaf, .. } = &mut self.nodes[index] else {
            return;
        };
        let news = self.history.get(disk.applied).filter(|_| !*deaf && self.rng.u8(..30) == 0);
        if let Some(txn) = news {
            disk.fleet_state.apply(txn);
            disk.applied += 1;
        }
        if news.is_some() || consensus.deadline().is_some_and(|at| at <= self.now) {
            consensus.tick(self.now, &disk.fleet_state);
        }
        for output in std::iter::from_fn(|| consensus.poll()).collect::<Vec<_>>() {
            match output {
                Output::Send(to, _, message) => {
                    let copies = if self.rng.f64() < self.loss {
                        [0, 0, 0, 2][self.rng.usize(..4)]
                    } else {
                        1
                    };
                    for _ in 0..copies {
                        let at = self.now + (self.rng.f64().powi(4) * self.delay as f64) as Micros;
                        self.events.push((
                            at,
                            to.0 as usize,
                            Event::Message(index, message.clone()),
                        ));
                    }
                }
                Output::SaveVote(vote) => {
                    let node = &mut self.nodes[index];
                    node.busy_until =
                        node.busy_until.max(self.now) + self.save_time + self.rng.u64(..2 * STEP);
                    self.events.push((node.busy_until, index, Event::Saved(node.run, vote)));
                }
                Output::Publish { number, decree } => self.publish(number, decree),
                Output::Done { request, result } => {
                    assert!(
                        self.requests[request as usize].1.replace(result).is_none(),
                        "two replies"
                    );
                }
            }
        }
    }

    fn holders(&self) -> Vec<usize> {
        let holds = |node: &usize| {
            self.nodes[*node].disk.vote.as_ref().is_some_and(|vote| vote.accepted.is_some())
        };
        (0..self.nodes.len()).filter(holds).collect()
    }

    /// Has `proposer` get a value accepted, and stops it before it learns of that.
    fn orphan(&mut self, proposer: usize) -> Decree {
        let request = self.propose(proposer);
        self.run_until(|fleet| !fleet.holders().is_empty());
        self.stop(proposer);
        self.run(200 * MILLI);
        assert_eq!(self.decided.len(), 1);
        self.requests[request].0.clone()
    }

    fn assert_replies_were_true(&self) {
        for (decree, result) in &self.requests {
            let numbers: Vec<_> =
                (1..).zip(&self.decided).filter(|d| d.1 == decree).map(|d| d.0).collect();
            match (decree, result) {
                (_, Some(Ok(number))) => assert!(numbers.contains(number)),
                (Decree::Schema { .. }, Some(Err(refusal))) if *refusal != Refusal::Undecided => {
                    assert!(numbers.is_empty(), "refused as {refusal:?}, yet decided");
                }
                _ => {}
            }
        }
        let mut schema = 0;
        for (number, decree) in (1..).zip(&self.decided) {
            if let Decree::Schema { base, .. } = decree {
                assert_eq!(std::mem::replace(&mut schema, number), *base, "a stale change passed");
            }
        }
    }
}

#[test]
fn any_member_can_propose_to_a_consensus_of_any_size() {
    for voters in 1..=7 {
        let mut fleet = Fleet::new(1, voters + 1, voters);
        for (number, proposer) in [(2, voters), (3, 0)] {
            let request = fleet.propose(proposer);
            assert_eq!(fleet.outcome(request), Ok(number));
            fleet.run(3 * SECOND);
        }
    }
}

#[test]
fn a_minority_is_refused_and_told_who_is_silent() {
    let mut fleet = Fleet::new(2, 5, 5);
    [2, 3, 4].into_iter().for_each(|node| fleet.stop(node));
    let request = fleet.propose(0);
    let silent = vec![id(2), id(3), id(4)];
    assert_eq!(fleet.outcome(request), Err(Refusal::NoMajority { silent, recovering: Vec::new() }));
    [2, 3, 4].into_iter().for_each(|node| fleet.start(node));
    fleet.run(TIMEOUT);
    assert_eq!(fleet.decided.len(), 1);
}

#[test]
fn of_duelling_schema_changes_one_wins_and_the_rest_are_stale() {
    for seed in 0..50 {
        let mut fleet = Fleet::new(seed, 9, 7);
        let requests: Vec<_> = (0..9).map(|node| fleet.propose(node)).collect();
        let outcomes: Vec<_> = requests.into_iter().map(|request| fleet.outcome(request)).collect();
        assert_eq!(outcomes.iter().filter(|outcome| **outcome == Ok(2)).count(), 1);
        assert_eq!(outcomes.iter().filter(|outcome| **outcome == Err(Refusal::Stale)).count(), 8);
    }
}

#[test]
fn voters_finish_the_value_of_a_dead_proposer() {
    let mut fleet = Fleet::new(3, 4, 3);
    let decree = fleet.orphan(3);
    fleet.run_until(|fleet| fleet.decided.last() == Some(&decree));
}

#[test]
fn a_value_that_went_out_is_undecided_and_may_pass_later() {
    let mut fleet = Fleet::new(4, 4, 3);
    let request = fleet.propose(3);
    fleet.run_until(|fleet| !fleet.holders().is_empty());
    [0, 1, 2].into_iter().for_each(|node| fleet.stop(node));
    fleet.events.clear();
    assert_eq!(fleet.outcome(request), Err(Refusal::Undecided));
    [0, 1, 2].into_iter().for_each(|node| fleet.start(node));
    fleet.run_until(|fleet| fleet.decided.len() == 2);
}

#[test]
fn a_rolled_back_voter_does_not_count_until_it_has_recovered_its_vote() {
    let mut fleet = Fleet::new(5, 4, 3);
    fleet.stop(2);
    let chosen = fleet.orphan(3);
    assert_eq!(fleet.holders(), [0, 1]);
    fleet.stop(0);
    fleet.nodes[1].disk.vote = None;
    [1, 2].into_iter().for_each(|node| fleet.start(node));
    let request = fleet.propose(2);
    let refusal = Refusal::NoMajority { silent: vec![id(0)], recovering: vec![id(1), id(2)] };
    assert_eq!(fleet.outcome(request), Err(refusal));
    fleet.start(0);
    fleet.run_until(|fleet| fleet.decided.last() == Some(&chosen));
}

#[test]
fn a_promise_forgotten_before_it_is_confirmed_does_not_count() {
    let mut fleet = Fleet::new(6, 4, 3);
    fleet.stop(2);
    fleet.propose(3);
    fleet.run_until(|fleet| fleet.nodes[3].consensus.as_ref().unwrap().heard.contains_key(&id(0)));
    let promised = fleet.nodes[0].disk.vote.take().unwrap().promised;
    fleet.start(0);
    fleet.nodes[0].consensus.as_mut().unwrap().mark_new_member();
    fleet.run_until(|fleet| !fleet.holders().is_empty());
    let vote = fleet.nodes[fleet.holders()[0]].disk.vote.clone().unwrap();
    assert!(vote.accepted.unwrap().0 > promised);
}

#[test]
fn a_restarted_sole_voter_asks_another_member_before_it_decides() {
    let mut fleet = Fleet::new(10, 2, 1);
    fleet.stop(1);
    fleet.start(0);
    let request = fleet.propose(0);
    let refusal = Refusal::NoMajority { silent: Vec::new(), recovering: vec![id(0)] };
    assert_eq!(fleet.outcome(request), Err(refusal));
    fleet.start(1);
    let request = fleet.propose(0);
    assert_eq!(fleet.outcome(request), Ok(2));
}

#[test]
fn the_consensus_does_not_hand_over_to_voters_that_are_mostly_silent() {
    let mut fleet = Fleet::new(11, 3, 1);
    [1, 2].into_iter().for_each(|node| fleet.stop(node));
    let all = Decree::Voters((0..3).map(id).collect());
    let request = fleet.ask(0, all.clone(), false);
    let behind_it = fleet.propose(0);
    assert_eq!(fleet.outcome(behind_it), Ok(2));
    assert_eq!(fleet.outcome(request), Err(Refusal::Busy));
    // Of three voters, one that has restarted needs both of the others to recover its votes.
    fleet.start(1);
    let request = fleet.ask(0, all.clone(), false);
    assert_eq!(fleet.outcome(request), Err(Refusal::Busy));
    fleet.start(2);
    let request = fleet.ask(0, all, false);
    assert_eq!(fleet.outcome(request), Ok(3));
}

#[test]
fn the_consensus_does_not_hand_over_to_restarted_members_that_could_not_recover_their_votes() {
    let mut fleet = Fleet::new(11, 7, 3);
    [2, 4, 5].into_iter().for_each(|node| fleet.stop(node));
    fleet.start(4);
    let seated = Decree::Voters([0, 2, 3, 4, 6].map(id).into());
    let request = fleet.ask(0, seated.clone(), false);
    assert_eq!(fleet.outcome(request), Err(Refusal::Busy));
    fleet.start(2);
    let request = fleet.ask(0, seated, false);
    assert_eq!(fleet.outcome(request), Ok(2));
}

#[test]
fn force_is_refused_while_a_majority_answers() {
    let mut fleet = Fleet::new(7, 3, 3);
    fleet.stop(2);
    let request = fleet.force_out(0, 2);
    assert_eq!(fleet.outcome(request), Err(Refusal::MajorityAnswers));
}

#[test]
fn force_first_finishes_a_survivors_value_and_ends_with_a_working_consensus() {
    let mut fleet = Fleet::new(8, 7, 5);
    let accepted = fleet.orphan(6);
    [0, 1, 2].into_iter().for_each(|node| fleet.stop(node));
    for (number, member) in [(3, 0), (4, 1)] {
        let request = fleet.force_out(5, member);
        assert_eq!(fleet.outcome(request), Ok(number));
    }
    assert_eq!(fleet.decided[1], accepted);
    let request = fleet.propose(5);
    assert_eq!(fleet.outcome(request), Ok(5));
}

/// The lost voters may have chosen another end, and told clients so.
#[test]
fn force_drops_the_end_of_a_term_that_only_a_survivor_has_accepted() {
    let mut fleet = Fleet::new(8, 7, 5);
    let run = |node| crate::bundle::Run { member: id(node), origin: OriginId(1) };
    let (closes, end, tail, is_census) = Default::default();
    let (leader, acceptors) = (run(0), (0..5).map(run).collect());
    let handover = crate::bundle::Handover { closes, end, tail, is_census, leader, acceptors };
    fleet.ask(6, Decree::Term(handover.into()), false);
    fleet.run_until(|fleet| fleet.holders().iter().any(|node| *node > 2));
    [0, 1, 2, 6].into_iter().for_each(|node| fleet.stop(node));
    let request = fleet.force_out(5, 0);
    assert_eq!(fleet.outcome(request), Ok(2));
}

#[test]
fn force_ends_though_the_lost_voters_answered_just_before_it_began() {
    let mut fleet = Fleet::new(8, 3, 3);
    fleet.propose(0);
    fleet.run_until(|fleet| !fleet.holders().is_empty());
    [1, 2].into_iter().for_each(|node| fleet.stop(node));
    let request = fleet.ask(0, Decree::Voters(vec![id(0)]), true);
    assert_eq!(fleet.outcome(request), Ok(3));
}

#[test]
fn force_waits_for_a_decree_that_only_a_bystander_holds() {
    let mut fleet = Fleet::new(9, 3, 1);
    fleet.nodes[2].deaf = true;
    let request = fleet.propose(1);
    assert_eq!(fleet.outcome(request), Ok(2));
    fleet.stop(0);
    let request = fleet.force_out(2, 0);
    fleet.run(8 * SECOND);
    fleet.nodes[2].deaf = false;
    assert_eq!(fleet.outcome(request), Ok(3));
}

#[test]
fn two_operators_who_force_at_once_do_not_fork_the_decrees() {
    for seed in 0..50 {
        let mut fleet = Fleet::new(seed, 6, 3);
        [0, 1, 2].into_iter().for_each(|node| fleet.stop(node));
        for request in [fleet.force_out(4, 0), fleet.force_out(5, 1)] {
            assert!(fleet.outcome(request).is_ok(), "seed {seed}");
        }
    }
}

/// One voter's disk may be rolled back again and again. The rest only crash.
#[test]
fn decrees_agree_and_replies_are_true_under_loss_crashes_and_rollbacks() {
    let mut decided = 0;
    for seed in 0..600 {
        let members = 4 + seed as usize % 5;
        let mut fleet = Fleet::new(seed, members, (members - 1) | 1);
        (fleet.loss, fleet.delay) = (fleet.rng.f64() * 0.3, fleet.rng.u64(10 * MILLI..SECOND));
        let mut backups = vec![fleet.nodes[0].disk.clone()];
        for _ in 0..200 {
            let node = fleet.rng.usize(..members);
            match fleet.rng.u8(..20) {
                0 => fleet.stop(node),
                1..4 if fleet.nodes[node].consensus.is_none() => fleet.start(node),
                4 => backups.push(fleet.nodes[0].disk.clone()),
                5 => {
                    fleet.nodes[0].disk = backups[fleet.rng.usize(..backups.len())].clone();
                    fleet.start(0);
                }
                6 => {
                    let mut voters: Vec<_> = (0..members).map(id).collect();
                    fleet.rng.shuffle(&mut voters);
                    voters.truncate(fleet.rng.usize(3..=members));
                    fleet.ask(node, Decree::Voters(voters), false);
                }
                7..10 => drop(fleet.propose(node)),
                _ => {}
            }
            fleet.run(200 * MILLI);
        }
        (fleet.loss, fleet.delay) = (0.0, 50 * MILLI);
        (0..members).for_each(|node| fleet.start(node));
        fleet.run(TIMEOUT);
        let request = fleet.propose(1);
        assert!(fleet.outcome(request).is_ok(), "seed {seed}");
        fleet.assert_replies_were_true();
        decided += fleet.decided.len();
    }
    assert!(decided > 3_000, "only {decided} decrees passed");
}

#[test]
fn a_node_that_a_decided_seal_would_close_out_says_that_it_is_blocked() {
    let mut fleet = Fleet::new(0, 3, 3);
    fleet.nodes.iter_mut().for_each(|node| node.deaf = true);
    // The seal leaves out the founder's origin, which every node holds.
    let seal = Decree::Seal(Seal { point: 1, born: Vec::new(), ends: Vec::new() });
    for node in 0..3 {
        let ballot = Ballot { round: 9, draw: 9 };
        let vote = Vote {
            slot: 2,
            promised: ballot,
            accepted: Some((ballot, seal.clone())),
            ..Vote::default()
        };
        fleet.nodes[node].disk.vote = Some(vote);
        fleet.start(node);
    }
    let request = fleet.propose(0);
    assert_eq!(fleet.outcome(request), Err(Refusal::Blocked));
}

#[test]
fn a_decree_passes_though_each_vote_takes_seconds_to_save() {
    for seed in 0..20 {
        let mut fleet = Fleet::new(seed, 8, 7);
        fleet.save_time = 4 * SECOND;
        let request = fleet.propose(seed as usize % 8);
        assert_eq!(fleet.outcome(request), Ok(2), "seed {seed}");
    }
}

/// The outcome of force on the last voter of three.
fn force_with_saves_of(save_time: Micros) -> Result<u64, Refusal> {
    let mut fleet = Fleet::new(1, 3, 3);
    [1, 2].into_iter().for_each(|node| fleet.stop(node));
    fleet.run(10 * SECOND);
    fleet.save_time = save_time;
    let request = fleet.ask(0, Decree::Voters(vec![id(0)]), true);
    fleet.outcome(request)
}

/// A forced attempt gives each phase 3 s, even while its own vote is being saved.
#[test]
#[should_panic(expected = "force gave up on its own disk")]
fn known_issue_that_force_fails_on_a_node_whose_votes_take_seconds_to_save() {
    assert_eq!(force_with_saves_of(2 * SECOND), Ok(2));
    let outcomes = [3200 * MILLI, 7 * SECOND].map(force_with_saves_of);
    assert_eq!(outcomes, [Ok(2), Ok(2)], "force gave up on its own disk");
}

#[test]
fn a_request_outwaits_slow_voters_but_not_missing_ones() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.save_time = 12 * SECOND;
    let request = fleet.propose(0);
    fleet.nodes[0].consensus.as_mut().unwrap().outwait_slow_voters(request as u64);
    fleet.run(TIMEOUT + SECOND);
    assert_eq!(fleet.requests[request].1, None);
    assert_eq!(fleet.outcome(request), Ok(2));

    let mut fleet = Fleet::new(1, 3, 3);
    [1, 2].into_iter().for_each(|node| fleet.stop(node));
    let request = fleet.propose(0);
    fleet.nodes[0].consensus.as_mut().unwrap().outwait_slow_voters(request as u64);
    assert!(matches!(fleet.outcome(request), Err(Refusal::NoMajority { .. })));
}

#[test]
fn a_saved_value_that_could_reach_no_other_voter_is_forgotten() {
    use crate::bundle::{Bundle, Handover, Run};
    let is_kept = |voters, sizes: &[usize]| {
        let bundle = |size: &usize| {
            let (stamp, deps) = Default::default();
            Bundle { stamp, slot: 1, sealed: 0, deps, rows: vec![0; *size << 20].into() }.into()
        };
        let (closes, acceptors) = Default::default();
        let (tail, leader) =
            (sizes.iter().map(bundle).collect(), Run { member: id(0), origin: closes });
        let handover = Handover { closes, end: 1, tail, is_census: false, leader, acceptors };
        let accepted = Some((Ballot::default(), Decree::Term(handover.into())));
        let fleet = Fleet::new(1, voters, voters);
        let vote = Vote { slot: 2, accepted, ..Vote::default() };
        let consensus = Consensus::new(id(0), Some(vote), 1, &fleet.nodes[0].disk.fleet_state);
        consensus.voter.vote.accepted.is_some()
    };
    assert!(is_kept(3, &[1, 8]) && is_kept(1, &[9]));
    assert!(!is_kept(3, &[9]) && !is_kept(3, &[7, 7]));
}
