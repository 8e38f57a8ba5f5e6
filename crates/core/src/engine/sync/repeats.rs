//! Repair over a link that works one way.
//!
//! No pull can cross such a link, and the sender cannot learn what was lost. So it sends its log
//! again unasked, in *rounds*, until the peer answers or the connection breaks. One kind of round
//! repeats the last seconds, which soon fills most gaps. The other repeats all since the peer fell
//! silent. Each kind serves one peer at a time, so the cost does not grow with the fleet.
//!
//! A node whose storage has failed is as silent, but has no use for repeats. It refuses them, and
//! then gets only empty ones, until it no longer refuses those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use crate::engine::node::Node;
use crate::engine::{Action, Found, Lane, Want};
use crate::ids::{Address, MemberId, Micros, OriginId, SECOND};
use crate::txn::{FRAGMENT_BYTES, Fragment, Txn};
use crate::wire::{Envelope, Message, Pulled, Rest};

/// A round begins at least this far back. A silence is noticed sooner.
const RECENT: Micros = 10 * SECOND;
/// The least time between the starts of two rounds of one kind.
const ROUND_GAP: Micros = 2 * SECOND;
/// No round begins once no row has changed for so long, since the peer may never answer.
const PATIENCE: Micros = 180 * SECOND;
/// The most that a round sends at each step.
const STEP_BYTES: usize = 256 << 10;
/// The link's speed is unknown. So each round that takes several steps halves the next one's pace,
/// until this many paces have been tried.
const PACES: u32 = 5;
/// The first of its requests to the host. Those for pulls count from zero.
const REQUESTS: u64 = 1 << 63;
/// The pull that a repeat passes for an answer to.
const UNASKED: u64 = u64::MAX;
/// A refusal counts for this long.
const REFUSAL_LIFE: Micros = 10 * SECOND;

type Versions = Arc<BTreeMap<OriginId, u64>>;

#[derive(Debug, Default)]
pub struct Repeats {
    /// What this node held at two moments, the earlier first, and when it next notes that.
    past: Option<([Versions; 2], Micros)>,
    /// What it held a while before each peer fell silent.
    silent: BTreeMap<Address, Versions>,
    /// When each peer last refused a repeat, and when it gets its next empty one.
    refusing: BTreeMap<Address, (Micros, Micros)>,
    /// The recent kind, and the whole.
    rounds: [Round; 2],
}

#[derive(Debug, Default)]
struct Round {
    peer: Option<Address>,
    next_at: Micros,
    slowdown: u32,
    steps: u32,
    unread: Vec<Want>,
    is_reading: bool,
    unsent: VecDeque<Txn>,
    /// The next fragment of the first of those.
    index: u32,
}

/// What a process that holds the directory of `member`, and has no engine, answers to a repeat.
pub fn refuse_repeat(member: MemberId, frame: &[u8]) -> Option<Bytes> {
    let Envelope { fleet, message, .. } = Envelope::decode(frame).ok()?;
    matches!(message, Message::Pulled(Pulled { request: UNASKED, rest: None, .. })).then(|| {
        Envelope { fleet, member, message: unasked(Vec::new(), Some(Rest::Gone)) }.encode()
    })
}

/// Every release takes the fragments of an answer to a pull, though it has made no such pull.
fn unasked(fragments: Vec<Fragment>, rest: Option<Rest>) -> Message {
    Message::Pulled(Pulled { request: UNASKED, fragments, is_long: false, rest })
}

impl Repeats {
    pub fn is_refusal(message: &Message) -> bool {
        matches!(message, Message::Pulled(Pulled { request: UNASKED, rest: Some(_), .. }))
    }

    pub fn on_refusal(&mut self, now: Micros, from: Address) {
        self.refusing.insert(from, (now, now + ROUND_GAP));
    }

    pub fn step(&mut self, node: &mut Node, now: Micros) {
        let recent = self.recent(node, now);
        let unanswered = node.overlay.unanswered(now);
        let since = |peer: &Address| (*peer, self.silent.get(peer).unwrap_or(&recent).clone());
        self.silent = unanswered.keys().map(since).collect();
        let may_send = node.has_voice() && !node.clone_detector.withholds_writes();
        let one_way = unanswered.iter().filter(|it| may_send && *it.1).map(|it| *it.0);
        self.refusing.retain(|_, (at, _)| now < *at + REFUSAL_LIFE);
        for peer in one_way.clone() {
            if let Some((_, due)) = self.refusing.get_mut(&peer).filter(|(_, due)| now >= *due) {
                *due = now + ROUND_GAP;
                node.out.send(peer, unasked(Vec::new(), None));
            }
        }
        let one_way = one_way.filter(|peer| !self.refusing.contains_key(peer));
        for (kind, round) in self.rounds.iter_mut().enumerate() {
            if !one_way.clone().any(|peer| round.peer == Some(peer)) {
                round.end();
            }
            let next = one_way.clone().find(|peer| Some(*peer) > round.peer);
            let is_due = |_: &_| round.is_over(now) && has_recent_rows(node);
            if let Some(peer) = next.or(one_way.clone().next()).filter(is_due) {
                round.begin(node, now, peer, [&recent, &self.silent[&peer]][kind]);
            }
            round.step(node, REQUESTS + kind as u64);
        }
    }

    fn recent(&mut self, node: &Node, now: Micros) -> Versions {
        let held =
            || Arc::new(node.durable.origins().iter().map(|(id, it)| (*id, it.version)).collect());
        let ([earlier, later], due) = self.past.get_or_insert_with(|| ([held(), held()], now));
        if now >= *due {
            (*earlier, *due) = (std::mem::replace(later, held()), now + RECENT);
        }
        earlier.clone()
    }

    pub fn has_asked(request: u64) -> bool {
        request >= REQUESTS
    }

    pub fn on_served(&mut self, node: &mut Node, request: u64, found: Found) {
        let round = &mut self.rounds[(request - REQUESTS) as usize];
        round.is_reading = false;
        match found {
            Found::Txns { txns, .. } if !txns.is_empty() && !round.unread.is_empty() => {
                let read: BTreeMap<_, _> =
                    txns.iter().map(|txn| (txn.id().origin, txn.id().version)).collect();
                round.unread.retain_mut(|want| {
                    want.after = read.get(&want.origin).copied().unwrap_or(want.after);
                    want.after < want.until
                });
                round.unsent = txns.into();
                round.send(node);
            }
            _ => round.end(),
        }
    }
}

fn has_recent_rows(node: &Node) -> bool {
    let since = node.durable.clock().saturating_sub(PATIENCE);
    node.durable.write_times().any(|(_, time)| time > since)
}

impl Round {
    fn is_over(&self, now: Micros) -> bool {
        self.unread.is_empty() && self.unsent.is_empty() && !self.is_reading && now >= self.next_at
    }

    fn begin(&mut self, node: &Node, now: Micros, peer: Address, since: &Versions) {
        let wants = node.durable.origins().iter().map(|(&origin, held)| Want {
            origin,
            after: since.get(&origin).copied().unwrap_or(0),
            until: held.version,
        });
        *self = Self {
            peer: Some(peer),
            next_at: now + ROUND_GAP,
            slowdown: if self.steps > 1 { (self.slowdown + 1) % PACES } else { 0 },
            unread: wants.filter(|want| want.after < want.until).collect(),
            ..Self::default()
        };
    }

    fn end(&mut self) {
        self.unread.clear();
        self.unsent.clear();
    }

    fn step(&mut self, node: &mut Node, request: u64) {
        if !self.unsent.is_empty() {
            self.send(node);
        } else if !self.unread.is_empty() && !std::mem::replace(&mut self.is_reading, true) {
            let (wants, budget_bytes) = (self.unread.clone(), STEP_BYTES >> self.slowdown);
            node.out.act(Action::Serve { request, wants, budget_bytes });
        }
    }

    fn send(&mut self, node: &mut Node) {
        let Some(peer) = self.peer else { return };
        let mut send = |fragments| node.out.send_on(Lane::Bulk, peer, unasked(fragments, None));
        let (mut part, mut part_bytes, mut bytes) = (Vec::new(), 0, 0);
        while bytes < STEP_BYTES >> self.slowdown
            && let Some(fragment) = self.next_fragment()
        {
            if part_bytes + fragment.data.len() > FRAGMENT_BYTES {
                send(std::mem::take(&mut part));
                part_bytes = 0;
            }
            part_bytes += fragment.data.len();
            bytes += fragment.data.len();
            part.push(fragment);
        }
        send(part);
        self.steps += 1;
    }

    fn next_fragment(&mut self) -> Option<Fragment> {
        let fragment = self.unsent.front()?.fragments(self.index).next()?;
        self.index = (self.index + 1) % fragment.count();
        self.unsent.pop_front_if(|_| self.index == 0);
        Some(fragment)
    }
}
