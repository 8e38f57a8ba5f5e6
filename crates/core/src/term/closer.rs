//! Ends a term: stops its acceptors, and proposes the next with all that may have been published.

use std::collections::BTreeMap;

use super::{
    Context, Ground, Handover, Holding, MAX_BUNDLE_BYTES, Message, Output, PATIENCE, RETRY, Run,
    SILENCE, Term, WINDOW_BYTES,
};
use crate::ids::{MILLI, MemberId, Micros, OriginId, SECOND};

/// Each voter leaves this long to the one that is ranked before it.
const STAGGER: Micros = 300 * MILLI;
/// A close takes four round trips, and a second proposer would make both start over. So a voter that has obeyed
/// another leaves it this long.
const GIVE_WAY: Micros = 1_200 * MILLI;
/// A bundle takes up to this many syncs in a row until it is applied, and a decree the second number. If all disks are
/// slow, a new term would be no quicker, and closers that did not wait would outbid each other for good.
const SYNCS: (u64, u64) = (3, 4);
/// A proposal gets this long before the next.
const DECREE_TIME: Micros = SECOND;

/// A voter whose decree would wait behind a large write leaves the others this long.
const BURDEN: Micros = 3 * SECOND;
/// After this silence, the operator is told who is missing.
const STUCK: Micros = 5 * SECOND;

/// It concerns the node's term.
#[derive(Default)]
pub(super) struct Closer {
    /// Each with the time when it came.
    answers: BTreeMap<Run, (Holding, Micros)>,
    asks_at: Micros,
    proposes_at: Micros,
    /// When it first obeyed another closer, if it had not begun itself.
    gave_way_at: Option<Micros>,
    /// The acceptors without which it cannot close a term that is stuck.
    pub awaited: Vec<MemberId>,
}

/// What decides how soon a node closes its term.
pub(super) struct Turn {
    /// Its place among the leader's heirs.
    pub rank: Option<u64>,
    /// Whether a decree that it published would wait behind a large write.
    pub is_burdened: bool,
}

/// Why a leader closes its own term.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wish {
    Renew,
    End,
}

impl Closer {
    pub fn on_stopped(&mut self, cx: &mut Context, from: Run, term: OriginId, holding: Holding) {
        if cx.ground.term().is_some_and(|it| it.id == term) {
            if self.answers.is_empty() {
                self.asks_at = cx.now;
            }
            self.answers.insert(from, (holding, cx.now));
        }
    }

    pub fn on_obeyed(&mut self, cx: &Context, closer: Run) {
        if self.asks_at == 0 && closer != cx.me {
            self.gave_way_at.get_or_insert(cx.now);
        }
    }

    /// Asks for a term where there is none.
    pub fn open(&mut self, cx: &mut Context) {
        if cx.now >= self.proposes_at {
            self.propose(cx, keeping(&[], cx.me, cx.ground));
        }
    }

    /// A `better` run leads the next term in this one's place.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        term: &Term,
        wish: Option<Wish>,
        better: Option<Run>,
        Turn { rank, is_burdened }: Turn,
    ) {
        // Once it has stopped the acceptors, it must go on.
        let is_burdened = is_burdened && cx.now > self.asks_at + RETRY;
        let wish = wish.filter(|_| !is_burdened);
        self.awaited.clear();
        // An answer stays true, but its node may since have lost what this one would have to fetch.
        self.answers.retain(|_, (it, came)| cx.now < *came + PATIENCE + 2 * it.copy_time());
        let has_waited = |turn| {
            cx.silence > SILENCE + SYNCS.0 * cx.slowness + turn
                && self
                    .gave_way_at
                    .is_none_or(|at| cx.now > at + GIVE_WAY + SYNCS.1 * cx.slowness + turn)
        };
        let turn = || rank.unwrap_or_else(|| cx.ground.rank()) * (STAGGER + cx.slowness);
        let is_silent = has_waited(0) && has_waited(turn() + if is_burdened { BURDEN } else { 0 });
        if !(wish.is_some() || is_silent && cx.ground.voters().contains(&cx.me)) {
            return;
        }
        if cx.now >= self.asks_at {
            self.asks_at = cx.now + RETRY;
            let is_broken = cx.ground.is_broken();
            let acceptors = || term.acceptors.iter().map(|it| it.member).collect();
            let asked = if is_broken { cx.ground.members() } else { acceptors() };
            // A voter that is only cut off stays an acceptor, so it stops itself last.
            let has_support = wish.is_some() || !self.answers.is_empty() || asked.len() == 1;
            for member in asked {
                if has_support || member != cx.me.member {
                    cx.send(member, Message::Stop { term: term.id });
                }
            }
        }
        if cx.silence > STUCK && !cx.ground.is_broken() && self.handover(cx, term).is_none() {
            let is_silent = |id: &MemberId| self.answers.keys().all(|it| it.member != *id);
            self.awaited.extend(term.acceptors.iter().map(|it| it.member).filter(is_silent));
            self.awaited.retain(|it| *it != cx.me.member);
        }
        if cx.now >= self.proposes_at {
            let mut handover =
                if cx.ground.is_broken() { self.census(cx) } else { self.handover(cx, term) };
            if let Some(Handover { leader, acceptors, .. }) = &mut handover {
                // It may have crashed with the leader.
                let is_up = |it: &Run| wish.is_some() || self.answers.contains_key(it);
                *leader =
                    better.filter(|it| acceptors.contains(it) && is_up(it)).unwrap_or(*leader);
                if wish == Some(Wish::End) {
                    acceptors.clear();
                }
            }
            self.propose(cx, handover);
        }
    }

    fn propose(&mut self, cx: &mut Context, handover: Option<Handover>) {
        if let Some(handover) = handover {
            self.proposes_at = cx.now + DECREE_TIME;
            cx.out.push(Output::Propose(handover));
        }
    }

    /// Half of the named runs share one with each majority that has accepted a bundle, and
    /// let no other form. Another run may have an older disk, so it counts only if every member has
    /// answered or is gone: then some holder of each such bundle has answered, with its disk whole.
    /// That is not so if most are gone, and the term then waits for their disks or for an operator.
    fn handover(&self, cx: &Context, term: &Term) -> Option<Handover> {
        let is_usable = |it: &Holding| it.tail.iter().all(|it| cx.ground.holds(&it.deps));
        let usable = self.answers.iter().filter(|(_, (holding, _))| is_usable(holding));
        let (runs, holdings): (Vec<Run>, Vec<_>) = usable.map(|(run, it)| (*run, &it.0)).unzip();
        let has_answered = |named: &&Run| runs.iter().any(|it| it.member == named.member);
        let named = term.acceptors.iter().filter(|it| runs.contains(it)).count();
        let silent = Vec::from_iter(term.acceptors.iter().filter(|it| !has_answered(it)));
        let may_be_left = 2 * silent.len() <= term.acceptors.len()
            && silent.iter().all(|named| cx.ground.is_gone(named.member));
        (2 * named >= term.acceptors.len() || may_be_left).then_some(())?;
        keeping(&holdings, cx.me, cx.ground)
    }

    /// Keeps all that any member has of a broken term, which includes all that its clients were told of.
    /// After force, the lost voters may have closed the term already, and told clients that its last bundles were
    /// dropped. So only what some member has applied is kept then, since every decree keeps that.
    fn census(&self, cx: &Context) -> Option<Handover> {
        let answers = self.answers.iter().filter(|(_, (holding, _))| holding.is_final);
        let answers = BTreeMap::from_iter(answers.map(|(run, it)| (run.member, &it.0)));
        cx.ground.members().iter().all(|it| answers.contains_key(it)).then_some(())?;
        let bare = |it: &Holding| Holding { tail: Vec::new(), ..*it };
        let kept = |it| if cx.ground.is_forced() { bare(it) } else { it.clone() };
        let holdings = Vec::from_iter(answers.into_values().map(kept));
        keeping(&Vec::from_iter(&holdings), cx.me, cx.ground)
    }
}

/// Keeps all that any of these holds of the node's term. Gives nothing while this node lacks a
/// bundle that they have applied, or a dependency.
pub fn keeping(holdings: &[&Holding], me: Run, ground: &dyn Ground) -> Option<Handover> {
    let bundles = holdings.iter().flat_map(|it| &it.tail);
    let known = BTreeMap::from_iter(bundles.map(|it| (it.slot, it)));
    let applied = holdings.iter().map(|it| it.applied).fold(ground.applied(), u64::max);
    // Only a damaged file leaves a gap, and nothing after one can have been published.
    let end = applied + (applied + 1..).take_while(|it| known.contains_key(it)).count() as u64;
    let usable = |slot| known.get(&slot).filter(|it| ground.holds(&it.deps));
    let tail = (ground.applied() + 1..=end).map(|slot| usable(slot).copied().cloned());
    let (tail, acceptors) = (tail.collect::<Option<_>>()?, ground.voters());
    let leader = if acceptors.contains(&me) { me } else { *acceptors.first()? };
    let closes = ground.term().map(|it| it.id).unwrap_or_default();
    let handover = Handover { closes, end, tail, is_census: ground.is_broken(), leader, acceptors };
    // Several acceptors' tails may not fit a frame. What is left once this node has caught up is within one of them.
    let fits = handover.size() <= WINDOW_BYTES + MAX_BUNDLE_BYTES;
    (fits || ground.applied() == applied).then_some(handover)
}
