//! Ends a term: stops its acceptors, and proposes the next with all that may have been published.

use std::collections::BTreeMap;

use super::{Context, Handover, Holding, Message, Output, PATIENCE, RETRY, Run, SILENCE, Term};
use crate::ids::{MILLI, Micros, OriginId, SECOND};

/// Each voter leaves this long to the one that is ranked before it.
const STAGGER: Micros = 300 * MILLI;
/// A proposal gets this long before the next.
const DECREE_TIME: Micros = SECOND;

/// It concerns the node's term.
#[derive(Default)]
pub(super) struct Closer {
    /// Each with the time when it came.
    answers: BTreeMap<Run, (Holding, Micros)>,
    asks_at: Micros,
    proposes_at: Micros,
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

    pub fn poll(&mut self, cx: &mut Context, term: &Term, is_outdated: bool) {
        // An answer stays true, but its node may since have lost what this one would have to fetch.
        self.answers.retain(|_, (_, came)| cx.now < *came + PATIENCE);
        let is_silent = cx.silence > SILENCE + cx.ground.rank() * STAGGER;
        if !(is_outdated || is_silent && cx.ground.voters().contains(&cx.me)) {
            return;
        }
        if cx.now >= self.asks_at {
            self.asks_at = cx.now + RETRY;
            // A voter that is only cut off stays an acceptor, so it stops itself last.
            let has_support = is_outdated || !self.answers.is_empty() || term.acceptors.len() == 1;
            for Run { member, .. } in &term.acceptors {
                if has_support || *member != cx.me.member {
                    cx.send(*member, Message::Stop { term: term.id });
                }
            }
        }
        if cx.now >= self.proposes_at
            && let Some(handover) = self.handover(cx, term)
        {
            self.proposes_at = cx.now + DECREE_TIME;
            cx.out.push(Output::Propose(handover));
        }
    }

    /// A majority of the named runs shares one with each majority that has accepted a bundle, and
    /// lets no other form. Another run may have an older disk, so it counts only if every member has
    /// answered or is gone: then some holder of each such bundle has answered, with its disk whole.
    fn handover(&self, cx: &Context, term: &Term) -> Option<Handover> {
        let is_usable = |it: &Holding| it.tail.iter().all(|it| cx.ground.holds(&it.deps));
        let usable = self.answers.iter().filter(|(_, (holding, _))| is_usable(holding));
        let (runs, holdings): (Vec<Run>, Vec<_>) = usable.map(|(run, it)| (*run, &it.0)).unzip();
        let has_answered = |named: &&Run| {
            cx.ground.is_gone(named.member) || runs.iter().any(|it| it.member == named.member)
        };
        let named = term.acceptors.iter().filter(|it| runs.contains(it)).count();
        let members = term.acceptors.iter().filter(has_answered).count();
        (2 * named > term.acceptors.len() || members == term.acceptors.len()).then_some(())?;
        Handover::keeping(&holdings, cx.me, cx.ground)
    }
}
