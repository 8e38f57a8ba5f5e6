//! Makes a large transaction visible on all nodes at about the same time.
//!
//! An update waits for the insert of its row. Suppose one node showed the transaction early, and
//! then updated rows that its origin wrote afterwards. Its own writes would block on every peer
//! that was still applying it.
//!
//! So each node holds the transaction back until nine in ten nodes have prepared it. To estimate
//! that, neighbours gossip the progress of the few nodes with the lowest origin ids. The ids are
//! random, so this is a fair sample, and the same one everywhere.

use std::collections::BTreeMap;

use crate::engine::Action;
use crate::engine::node::Node;
use crate::ids::{MILLI, Micros, OriginId, SECOND, TxnId};
use crate::txn::Fragment;
use crate::wire::Message;

/// Nodes have a shorter one within about the time that they would take to agree.
const LEAST_BYTES: u32 = 4 << 20;
const MAX_WATCHED: usize = 4;
const SAMPLE: usize = 16;
/// Neighbours are told this often, or sooner when there is news.
const PERIOD: Micros = 250 * MILLI;
const NEWS_DELAY: Micros = 5 * MILLI;
/// A node waits for twice as long as it took itself, within these bounds.
const PATIENCE: (Micros, Micros) = (SECOND, 3 * SECOND);
/// By then it has heard of the other nodes, unless they are down.
const ROLL_CALL: Micros = 500 * MILLI;
/// It passes news on for this long after it has stopped waiting.
const LINGER: Micros = SECOND;
/// One that has not come in this time has met trouble, and nobody waits for it.
const LONGEST: Micros = 60 * SECOND;

#[derive(Debug, Default)]
pub struct Together(BTreeMap<TxnId, Watched>);

#[derive(Debug)]
struct Watched {
    /// Whether each node has prepared it.
    sample: BTreeMap<OriginId, bool>,
    /// How many the sample has if all are up.
    expected: usize,
    began: Micros,
    is_prepared: bool,
    is_kept_back: bool,
    /// When it is no longer kept back, or else forgotten.
    until: Micros,
    tell_at: Micros,
}

impl Watched {
    fn note(&mut self, now: Micros, news: impl IntoIterator<Item = (OriginId, bool)>) {
        let before = self.sample.clone();
        for (node, is_prepared) in news {
            *self.sample.entry(node).or_default() |= is_prepared;
        }
        while self.sample.len() > SAMPLE {
            self.sample.pop_last();
        }
        if self.sample != before {
            self.tell_at = self.tell_at.min(now + NEWS_DELAY);
        }
    }

    fn are_most_prepared(&self, now: Micros) -> bool {
        (self.sample.len() >= self.expected || now >= self.began + ROLL_CALL)
            && self.sample.values().filter(|is_prepared| !**is_prepared).count()
                <= self.sample.len() / 10
    }
}

impl Together {
    pub fn deadline(&self) -> Option<Micros> {
        self.0.values().map(|it| it.tell_at.min(it.until)).min()
    }

    pub fn on_preparing(&mut self, now: Micros, id: TxnId, sample: Vec<(OriginId, bool)>) {
        self.0.entry(id).and_modify(|it| it.note(now, sample.into_iter().take(SAMPLE)));
    }

    /// `own` is this node's origin.
    pub fn on_prepared(&mut self, now: Micros, id: TxnId, own: OriginId) {
        let Some(watched) = self.0.get_mut(&id).filter(|it| !it.is_prepared) else { return };
        watched.note(now, [(own, true)]);
        watched.is_prepared = true;
        watched.until = now + (2 * (now - watched.began)).clamp(PATIENCE.0, PATIENCE.1);
    }

    /// Takes a fragment that was just pushed. One that has to be pulled may have reached all others long ago.
    pub fn watch(&mut self, node: &mut Node, now: Micros, fragment: &Fragment) {
        if fragment.total >= LEAST_BYTES
            && self.0.len() < MAX_WATCHED
            && !self.0.contains_key(&fragment.id)
            && node.is_ready()
        {
            let (sample, until) = ([(node.origin, false)].into(), now + LONGEST);
            let watched = Watched {
                sample,
                expected: node.durable.members().skip(1).take(SAMPLE).count(),
                began: now,
                is_prepared: false,
                is_kept_back: true,
                until,
                tell_at: now,
            };
            self.0.insert(fragment.id, watched);
            self.keep_back(node);
        }
    }

    fn keep_back(&self, node: &mut Node) {
        let kept = self.0.iter().filter(|(_, it)| it.is_kept_back).map(|(id, _)| *id);
        node.out.act(Action::KeepBack(kept.collect()));
    }

    pub fn attend(&mut self, node: &mut Node, now: Micros) {
        for id in Vec::from_iter(self.0.keys().copied()) {
            let is_shown = node.durable.contains(id);
            if is_shown {
                self.on_prepared(now, id, node.origin);
            }
            let Some(watched) = self.0.get_mut(&id) else { continue };
            if now >= watched.tell_at {
                watched.tell_at = now + PERIOD;
                let sample = Vec::from_iter(watched.sample.clone());
                for neighbour in node.overlay.neighbours() {
                    node.out.send(neighbour, Message::Preparing { id, sample: sample.clone() });
                }
            }
            let is_due = is_shown || watched.are_most_prepared(now);
            if watched.is_kept_back && (watched.is_prepared && is_due || now >= watched.until) {
                (watched.is_kept_back, watched.until) = (false, now + LINGER);
                self.keep_back(node);
            } else if now >= watched.until {
                self.0.remove(&id);
            }
        }
    }
}
