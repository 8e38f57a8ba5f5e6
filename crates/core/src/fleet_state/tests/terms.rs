use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use super::*;
use crate::bundle::{Bundle, Handover, Run};
use crate::control::{Migration, MigrationRows};

impl Node {
    /// It ends the term at what this node holds, and makes this node the leader.
    fn handover(&self) -> Handover {
        let state = &self.fleet_state;
        let run = |&member: &MemberId| Run { member, origin: OriginId(member.0 * 100) };
        Handover {
            closes: state.term().map(|it| it.id).unwrap_or_default(),
            end: state.slot(),
            tail: Vec::new(),
            is_census: state.is_term_broken(),
            leader: run(&self.id),
            acceptors: state.voters().iter().map(run).collect(),
        }
    }

    fn begin_term(&mut self) {
        self.decree(Decree::Term(self.handover().into()));
    }

    fn draft_bundle(&self, rows: &'static [u8]) -> Bundle {
        let state = &self.fleet_state;
        let stamp = HlcTimestamp { time: state.clock() + 1, origin: state.term().unwrap().id };
        let (slot, sealed) = (state.slot() + 1, state.prune_point());
        Bundle { stamp, slot, sealed, deps: Vec::new(), rows: Bytes::from_static(rows) }
    }

    fn bundle(&mut self, rows: &'static [u8]) -> Txn {
        self.commit(Txn::of_bundle(&self.draft_bundle(rows)))
    }

    fn seal(&mut self) {
        self.decree(Decree::Seal(self.fleet_state.next_seal().unwrap()));
    }
}

/// Three voters, in a term that has one bundle.
fn in_term() -> [Node; 3] {
    let mut nodes = fleet::<3>();
    nodes[0].decree(Decree::Voters(nodes.iter().map(|it| it.id).collect()));
    nodes[0].begin_term();
    nodes[0].bundle(b"claim");
    share(&mut nodes);
    nodes
}

#[test]
fn a_bundle_waits_for_its_term_and_none_comes_after_the_end() {
    let [mut leader, mut other, mut behind] = in_term();
    let (kept, lagging) = (leader.bundle(b"kept"), behind.clone());
    let dropped = Txn::of_bundle(&leader.draft_bundle(b"dropped"));
    other.learn(&leader.log);
    other.begin_term();
    let (decree, next) = (other.log.last().unwrap().clone(), other.bundle(b"next"));

    assert_eq!(other.fleet_state.check(&dropped), Verdict::Refused);
    assert!(other.fleet_state.is_ended(kept.id().origin) && other.fleet_state.has_ended_origins());
    assert_eq!([&decree, &next].map(|it| behind.fleet_state.check(it)), [Verdict::Early; 2]);
    behind.learn(&[kept, decree, next]);
    assert_eq!(behind.fleet_state, other.fleet_state);
    let merged = lagging.fleet_state.plan_install(&other.fleet_state, lagging.id, false);
    assert_eq!(merged, Install::Merge(other.fleet_state.clone().into()));
    let saved = postcard::to_stdvec(&other.fleet_state).unwrap();
    assert_eq!(postcard::from_bytes(&saved), Ok(other.fleet_state));
}

#[test]
fn a_node_that_holds_more_than_the_end_of_a_term_must_give_up_its_state() {
    let [mut ahead, mut closer, _] = in_term();
    ahead.bundle(b"lost");
    let decree = Decree::Term(closer.handover().into());
    assert!(!ahead.fleet_state.can_publish(ahead.fleet_state.decree_number() + 1, &decree));
    closer.decree(decree);

    let plan =
        |to: &Node, from: &Node| to.fleet_state.plan_install(&from.fleet_state, to.id, false);
    assert_eq!(plan(&ahead, &closer), Install::Replace);
    assert!(matches!(plan(&closer, &ahead), Install::Refuse(_)));
    ahead.learn(&closer.log);
    assert!(ahead.fleet_state.is_closed_out());
}

#[test]
fn no_seal_passes_a_bundle_that_is_pending() {
    let mut nodes = in_term();
    let pending = Txn::of_bundle(&nodes[0].draft_bundle(b"pending"));
    report(&mut nodes, 6);
    nodes[0].seal();
    assert_eq!(nodes[0].fleet_state.check(&pending), Verdict::Ready);
}

#[test]
fn reports_from_before_the_first_term_allow_no_seal() {
    let mut nodes = fleet::<3>();
    nodes[0].write(&[]);
    report(&mut nodes, 4);
    nodes[0].begin_term();
    nodes[0].bundle(b"");
    assert_eq!(nodes[0].fleet_state.next_seal(), None);
}

#[test]
fn tombstones_stay_until_a_bundle_has_been_made_after_their_seal() {
    let mut nodes = in_term();
    report(&mut nodes, 4);
    let pending = Txn::of_bundle(&nodes[0].draft_bundle(b"lacks a delete"));
    nodes[0].seal();
    nodes[0].commit(pending);
    assert_eq!(nodes[0].fleet_state.prunable(), 0);
    nodes[0].bundle(b"");
    assert_eq!(nodes[0].fleet_state.prunable(), nodes[0].fleet_state.prune_point());
}

#[test]
fn a_seal_closes_ended_terms_and_empty_bundles_need_none() {
    let mut nodes = in_term();
    let first = nodes[0].fleet_state.term().unwrap().id;
    nodes[0].begin_term();
    nodes[0].bundle(b"");
    share(&mut nodes);
    report(&mut nodes, 4);
    nodes[0].seal();
    nodes[0].bundle(b"");
    assert!(nodes[0].fleet_state.is_closed(first) && !nodes[0].fleet_state.awaits_seal());
}

#[test]
fn force_or_the_loss_of_most_acceptors_breaks_a_term() {
    let [mut node, ..] = in_term();
    let (ordinary, mut forced) = (Decree::Term(node.handover().into()), node.clone());
    forced.decree(Decree::Voters(vec![forced.id]));
    node.decree(Decree::Retire { member: MemberId(2), heir: node.id });
    assert!(!node.fleet_state.is_term_broken());
    node.decree(Decree::Retire { member: MemberId(3), heir: node.id });
    for mut node in [node, forced] {
        let without_census = Handover { is_census: false, ..node.handover() };
        assert!(!node.fleet_state.allows(&Decree::Term(without_census.into())));
        assert!(!node.fleet_state.allows(&ordinary));
        node.begin_term();
        assert!(node.fleet_state.cut_term().is_some() && !node.fleet_state.is_term_broken());
    }
}

#[test]
fn a_halt_holds_only_in_its_term() {
    let [mut node, ..] = in_term();
    let bundle = node.fleet_state.last_bundle().unwrap();
    let rows =
        MigrationRows { stamp: bundle, settled: 0, deps: vec![bundle], effects: Bytes::new() };
    let change = Migration { base: 0, change: "DROP TABLE t".into(), key: None, rows: Some(rows) };
    let change = Decree::Migration(change.into());
    assert!(node.fleet_state.is_halted_for(&change));
    node.begin_term();
    assert!(!node.fleet_state.is_halted_for(&change));
}

#[test]
fn a_plain_write_follows_its_nodes_claims() {
    let ([mut node, ..], has_claimed) = (in_term(), Arc::<AtomicBool>::default());
    node.author = node.author.following(has_claimed.clone());
    let follows = |node: &mut Node| {
        let bundle = node.bundle(b"claim").stamp();
        node.write(&[]).deps().contains(&bundle)
    };
    assert!(follows(&mut node), "an earlier run may have acknowledged it");
    assert!(!follows(&mut node));
    has_claimed.store(true, SeqCst);
    assert!(follows(&mut node));
}
