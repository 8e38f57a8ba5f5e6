//! The protocol of linearizable tables, by itself.

use std::sync::Arc;

use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId, SECOND};
use meshrow_core::lane::FRAME_BYTES;
use meshrow_core::term::{
    Answer, Bundle, Custody, Ground, Holding, Input, Kept, MAX_BUNDLE_BYTES, Message, Output,
    Participant, Ran, Request, Run, Task, Term, keeping,
};
use meshrow_sim::terms::{self, Counts};

#[test]
fn every_history_is_linearizable() {
    let mut total = Counts::new();
    for seed in meshrow_seeds::range(0..1_000) {
        let counts = terms::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        counts.into_iter().for_each(|(what, count)| *total.entry(what).or_default() += count);
    }
    println!("{total:#?}");
    let is_short = meshrow_seeds::range(0..1_000).count() < 1_000;
    assert!(is_short || total.len() == 12, "some kind of event was never reached");
}

#[test]
fn claims_are_ordered_with_the_decrees_around_them() {
    let mut total = Counts::new();
    for seed in meshrow_seeds::range(0..600) {
        let counts = terms::run(terms::DECREES_FROM + seed);
        let counts = counts.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        counts.into_iter().for_each(|(what, count)| *total.entry(what).or_default() += count);
    }
    println!("{total:#?}");
    let is_short = meshrow_seeds::range(0..600).count() < 600;
    assert!(is_short || total.len() == 15, "some kind of event was never reached");
}

#[test]
fn a_leaders_crash_pauses_claims_for_under_three_seconds() {
    for seed in meshrow_seeds::seeds(0..300) {
        let pause = terms::pause_after_a_crash(seed).unwrap();
        assert!(pause < 3_000, "{pause} ms");
    }
}

const LEADER: Run = Run { member: MemberId(1), origin: OriginId(1) };
const ME: Run = Run { member: MemberId(2), origin: OriginId(2) };

/// A node that has applied five bundles of its term, and remembers no other. That may be broken. The number is
/// its schema's.
struct Fixed(Option<Term>, bool, u64);

fn in_term(id: u64) -> Fixed {
    Fixed(Some(Term { id: OriginId(id), leader: LEADER, acceptors: vec![LEADER] }), false, 0)
}

impl Ground for Fixed {
    fn term(&self) -> Option<&Term> {
        self.0.as_ref()
    }

    fn applied(&self) -> u64 {
        5
    }

    fn end_of(&self, _: OriginId) -> Option<u64> {
        None
    }

    fn is_broken(&self) -> bool {
        self.1
    }

    fn is_forced(&self) -> bool {
        self.1
    }

    fn is_unseating(&self) -> bool {
        false
    }

    fn schema(&self) -> (u64, HlcTimestamp) {
        (self.2, HlcTimestamp { time: self.2, origin: ME.origin })
    }

    fn holds(&self, _: &[HlcTimestamp]) -> bool {
        true
    }

    fn clock(&self) -> Micros {
        self.2
    }

    fn time(&self) -> Micros {
        0
    }

    fn voters(&self) -> Vec<Run> {
        vec![LEADER]
    }

    fn members(&self) -> Vec<MemberId> {
        vec![LEADER.member, ME.member]
    }

    fn is_gone(&self, _: MemberId) -> bool {
        false
    }

    fn rank(&self) -> u64 {
        0
    }
}

fn bundle(slot: u64) -> Arc<Bundle> {
    let stamp = HlcTimestamp { time: slot, origin: OriginId(7) };
    Arc::new(Bundle { stamp, slot, sealed: 0, deps: Vec::new(), rows: Default::default() })
}

fn handle(node: &mut Participant, now: Micros, ground: &Fixed, input: Input) -> Vec<Output> {
    let taken = node.take(now, ground, input);
    taken.into_iter().chain(node.poll(now, ground)).collect()
}

/// A node that has sent a request in term 7, and the leader's reply that names slot 3.
fn awaiting_reply() -> (Participant, Input) {
    let mut node = Participant::new(ME, Kept::default());
    let request = Request { after: Vec::new(), body: "claim".into() };
    let sent = handle(&mut node, 0, &in_term(7), Input::Submit(9, request));
    let [Output::Send(_, Message::Forward { term, requests, .. })] = &sent[..] else {
        panic!("{sent:?}");
    };
    let results = vec![(requests[0].0, "won".into())];
    (node, Input::Message(LEADER, Message::Reply { to: ME.origin, term: *term, slot: 3, results }))
}

fn is_unknown(outputs: &[Output]) -> bool {
    matches!(outputs, [Output::Task(Task::Answer(9, Answer::Unknown))])
}

#[test]
fn a_tail_ends_at_its_first_gap() {
    let holding = Holding { applied: 5, tail: [6, 7, 9].map(bundle).into(), is_final: false };
    let handover = keeping(&[&holding], ME, &in_term(7)).unwrap();
    assert_eq!((handover.end, handover.tail), (7, [6, 7].map(bundle).into()));
}

fn bundle_of(slot: u64, bytes: usize) -> Arc<Bundle> {
    Arc::new(Bundle { rows: vec![0; bytes].into(), ..Bundle::clone(&bundle(slot)) })
}

#[test]
fn a_closer_catches_up_rather_than_join_tails_that_no_frame_has_room_for() {
    let holding = |applied| {
        let tail = vec![bundle_of(applied + 1, MAX_BUNDLE_BYTES)];
        Holding { applied, tail, is_final: false }
    };
    assert!(keeping(&[&holding(5)], ME, &in_term(7)).is_some());
    assert!(keeping(&[&holding(5), &holding(6)], ME, &in_term(7)).is_none());
}

#[test]
fn a_saved_bundle_that_could_reach_no_other_acceptor_is_forgotten() {
    let is_kept = |acceptors: &[Run], bytes| {
        let term = Term { id: OriginId(7), leader: LEADER, acceptors: acceptors.into() };
        let mut node =
            Participant::new(ME, Kept { bundles: vec![bundle_of(6, bytes)], runs: Vec::new() });
        let stop = Input::Message(LEADER, Message::Stop { term: term.id });
        match &node.take(0, &Fixed(Some(term), false, 0), stop)[..] {
            [Output::Send(_, Message::Stopped { holding, .. })] => !holding.tail.is_empty(),
            other => panic!("{other:?}"),
        }
    };
    assert!(is_kept(&[LEADER, ME], FRAME_BYTES) && is_kept(&[ME], FRAME_BYTES + 1));
    assert!(!is_kept(&[LEADER, ME], FRAME_BYTES + 1));
}

#[test]
fn a_leader_offers_no_bundle_that_would_keep_its_term_from_closing() {
    let is_offered = |bytes| {
        let mut node = Participant::new(LEADER, Kept::default());
        node.poll(0, &in_term(7));
        let stamp = HlcTimestamp { time: 1, origin: OriginId(7) };
        let ran = Input::Ran(Ran { stamp, rows: vec![0; bytes].into(), ..Ran::default() });
        let outputs = handle(&mut node, 1, &in_term(7), ran);
        outputs.iter().any(|it| matches!(it, Output::Send(_, Message::Accept(..))))
    };
    assert!(is_offered(MAX_BUNDLE_BYTES) && !is_offered(MAX_BUNDLE_BYTES + 1));
}

#[test]
fn a_reply_from_a_forgotten_term_leaves_the_outcome_unknown() {
    let (mut node, reply) = awaiting_reply();
    let mut outputs = handle(&mut node, 1, &in_term(8), reply);
    outputs.extend(node.poll(2 * SECOND, &in_term(8)));
    assert!(is_unknown(&outputs), "{outputs:?}");
}

#[test]
fn no_client_hears_of_a_broken_term_before_its_end() {
    let ((mut node, reply), broken) = (awaiting_reply(), Fixed(in_term(7).0, true, 0));
    let mut outputs = handle(&mut node, 1, &broken, reply);
    outputs.extend(node.poll(2 * SECOND, &broken));
    assert!(is_unknown(&outputs), "{outputs:?}");
}

#[test]
fn a_broken_term_ends_without_a_tail_once_every_member_has_given_its_last_word() {
    let term = Term { id: OriginId(7), leader: ME, acceptors: vec![LEADER] };
    let (mut node, broken) =
        (Participant::new(LEADER, Kept::default()), Fixed(Some(term), true, 0));
    node.poll(0, &broken);
    let mut proposal_after = |from, is_final| {
        let holding = Holding { applied: 5, tail: vec![bundle(6)], is_final };
        let stopped = Input::Message(from, Message::Stopped { term: OriginId(7), holding });
        handle(&mut node, 2 * SECOND, &broken, stopped).into_iter().find_map(|it| match it {
            Output::Propose(it) => Some((it.end, it.tail.len(), it.is_census)),
            _ => None,
        })
    };
    assert_eq!(proposal_after(LEADER, true), None);
    assert_eq!(proposal_after(ME, false), None);
    assert_eq!(proposal_after(ME, true), Some((5, 0, true)));
}

#[test]
fn a_later_run_of_an_acceptor_saves_no_bundle() {
    let mut node = Participant::new(Run { origin: OriginId(9), ..LEADER }, Kept::default());
    let offer = Input::Message(LEADER, Message::Accept(bundle(6), Vec::new()));
    let outputs = handle(&mut node, 0, &in_term(7), offer);
    assert!(matches!(outputs[..], [Output::Send(_, Message::Declined { .. })]), "{outputs:?}");
}

#[test]
fn a_read_that_has_waited_for_a_halt_follows_the_new_schema() {
    let (mut node, term) = (Participant::new(LEADER, Kept::default()), OriginId(7));
    let read = Request { after: Vec::new(), body: Default::default() };
    for message in [
        Message::Halt { term, schema: 0, time: SECOND },
        Message::Forward { term, oldest: 1, requests: vec![(1, read)] },
    ] {
        node.take(0, &in_term(7), Input::Message(ME, message));
    }
    let changed = Fixed(in_term(7).0, false, 3);
    let outputs = node.poll(1, &changed);
    let [.., Output::Task(Task::Execute { stamp, .. })] = outputs[..] else {
        panic!("{outputs:?}")
    };
    let ran = Ran { stamp, results: vec![Default::default()], ..Ran::default() };
    let deps =
        handle(&mut node, 2, &changed, Input::Ran(ran)).into_iter().find_map(|it| match it {
            Output::Send(_, Message::Accept(bundle, _)) => Some(bundle.deps.clone()),
            _ => None,
        });
    assert_eq!(deps, Some(vec![changed.schema().1]));
}

#[test]
fn a_run_answers_for_earlier_ones_only_if_its_disk_has_all_that_they_saved() {
    let runs = |slots: &[u64], applied| {
        let mut custody = Custody::default();
        custody.pass_to(OriginId(1), Vec::new(), None, |_| None);
        custody.note_saved(&bundle(7));
        let bundles = slots.iter().copied().map(bundle).collect();
        custody.pass_to(OriginId(2), bundles, None, |_| applied).runs.len()
    };
    assert_eq!([runs(&[6, 7], Some(5)), runs(&[], Some(7)), runs(&[], Some(u64::MAX))], [1; 3]);
    assert_eq!([runs(&[6], Some(5)), runs(&[7], Some(5)), runs(&[6, 7], None)], [0; 3]);
}

#[test]
fn with_no_term_it_sends_nothing_and_sets_no_timer() {
    let mut node = Participant::new(LEADER, Kept::default());
    assert!(node.poll(60 * SECOND, &Fixed(None, false, 0)).is_empty());
    assert_eq!(node.wake_at(60 * SECOND), None);
}
