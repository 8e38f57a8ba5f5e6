//! The protocol of linearizable tables, by itself.

use std::sync::Arc;

use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId, SECOND};
use meshrow_core::term::{
    Answer, Bundle, Ground, Handover, Holding, Input, Message, Output, Participant, Request, Run,
    Term,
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
fn a_leaders_crash_pauses_claims_for_under_three_seconds() {
    for seed in meshrow_seeds::seeds(0..300) {
        let pause = terms::pause_after_a_crash(seed).unwrap();
        assert!(pause < 3_000, "{pause} ms");
    }
}

const LEADER: Run = Run { member: MemberId(1), origin: OriginId(1) };
const ME: Run = Run { member: MemberId(2), origin: OriginId(2) };

/// A node that has applied five bundles of its term, and remembers no other.
struct Fixed(Option<Term>);

fn in_term(id: u64) -> Fixed {
    Fixed(Some(Term { id: OriginId(id), leader: LEADER, acceptors: vec![LEADER] }))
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

    fn last_bundle(&self) -> Option<HlcTimestamp> {
        None
    }

    fn holds(&self, _: &[HlcTimestamp]) -> bool {
        true
    }

    fn clock(&self) -> Micros {
        0
    }

    fn time(&self) -> Micros {
        0
    }

    fn voters(&self) -> Vec<Run> {
        vec![LEADER]
    }

    fn is_gone(&self, _: MemberId) -> bool {
        false
    }

    fn rank(&self) -> u64 {
        0
    }
}

#[test]
fn a_tail_ends_at_its_first_gap() {
    let bundle = |slot| {
        let stamp = HlcTimestamp { time: slot, origin: OriginId(7) };
        Arc::new(Bundle { stamp, slot, deps: Vec::new(), rows: Default::default() })
    };
    let holding = Holding { applied: 5, tail: [6, 7, 9].map(bundle).into() };
    let handover = Handover::keeping(&[&holding], ME, &in_term(7)).unwrap();
    assert_eq!((handover.end, handover.tail), (7, [6, 7].map(bundle).into()));
}

#[test]
fn a_reply_from_a_forgotten_term_leaves_the_outcome_unknown() {
    let mut node = Participant::new(ME, Vec::new(), &in_term(7), 0);
    let request = Request { after: Vec::new(), body: "claim".into() };
    let sent = node.handle(0, &in_term(7), Input::Submit(9, request));
    let [Output::Send(_, Message::Forward { term, attempt, .. })] = sent[..] else {
        panic!("{sent:?}");
    };
    let reply = Message::Reply { to: ME.origin, attempt, term, slot: 3, result: "won".into() };
    let mut outputs = node.handle(1, &in_term(8), Input::Message(LEADER, reply));
    outputs.extend(node.handle(2 * SECOND, &in_term(8), Input::Wake));
    assert!(matches!(outputs[..], [Output::Answer(9, Answer::Unknown)]), "{outputs:?}");
}

#[test]
fn with_no_term_it_sends_nothing_and_sets_no_timer() {
    let mut node = Participant::new(LEADER, Vec::new(), &Fixed(None), 0);
    assert!(node.handle(60 * SECOND, &Fixed(None), Input::Wake).is_empty());
    assert_eq!(node.wake_at(60 * SECOND), None);
}
