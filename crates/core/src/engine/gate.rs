//! Keeps a starting node from answering until it holds what its peers held when they first spoke.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::inbox::Inbox;
use crate::ids::{MILLI, MemberId, Micros, OriginId, SECOND};
use crate::ledger::Ledger;
use crate::wire::{Standing, Summary};

/// An intact member serves alone after this long without word from a running peer.
const ALONE: Micros = 4 * SECOND;
/// The same, for one that knows of no other member and has only its seeds to try.
const ONLY_SEEDS: Micros = SECOND;
/// After the first running peer answers, others have this long to show that they hold more.
const SECOND_OPINION: Micros = 300 * MILLI;
const ENOUGH_OPINIONS: usize = 3;
/// A starting node looks at its gate far more often than this.
const STALL: Micros = SECOND;
/// How long a copied disk waits for the fleet to take its transactions of ended origins.
const HANDOVER: Micros = 8 * SECOND;

#[derive(Debug, PartialEq, Eq)]
pub enum Passage {
    Waiting,
    CatchingUp,
    /// Caught up, but not a member. These running peers hold all that the disk came with.
    Sponsors(Vec<SocketAddr>),
    Open {
        alone: bool,
    },
    /// The disk holds transactions that the fleet no longer takes.
    Outcast,
}

#[derive(Debug)]
pub struct Gate {
    me: MemberId,
    origin: OriginId,
    /// How long it may wait for a peer before it serves alone. An intact member holds all that
    /// it ever showed. Any other disk must hear from a peer.
    patience: Option<Micros>,
    others: usize,
    /// What the disk came with.
    brought: Vec<(OriginId, u64)>,
    targets: BTreeMap<SocketAddr, Target>,
    shunned: BTreeMap<SocketAddr, Micros>,
    /// When it started, or last heard from a running peer.
    quiet_since: Micros,
    looked_at: Micros,
    refused_since: Option<Micros>,
    turned_away_since: Option<Micros>,
    started_early: bool,
}

#[derive(Debug)]
struct Target {
    /// The peer's first summary, less anything that it has since ceased to hold.
    goal: Summary,
    latest: Summary,
    first_at: Micros,
    latest_at: Micros,
}

impl Gate {
    pub fn new(
        now: Micros,
        me: MemberId,
        origin: OriginId,
        ledger: &Ledger,
        has_seeds: bool,
    ) -> Self {
        let others = ledger.members().filter(|(id, _)| *id != me).count();
        let intact = ledger.member(me).is_some_and(|member| member.started.is_some());
        let patience = match (others, has_seeds) {
            (0, false) => 0,
            (0, true) => ONLY_SEEDS,
            _ => ALONE,
        };
        Self {
            me,
            origin,
            patience: intact.then_some(patience),
            others,
            brought: Summary::of(ledger, Standing::Outsider).held,
            targets: BTreeMap::new(),
            shunned: BTreeMap::new(),
            quiet_since: now,
            looked_at: now,
            refused_since: None,
            turned_away_since: None,
            started_early: false,
        }
    }

    /// The peers whose summaries it is working towards.
    pub fn peers(&self) -> impl Iterator<Item = SocketAddr> {
        self.targets.keys().copied()
    }

    pub fn forget(&mut self, peer: SocketAddr) {
        self.targets.remove(&peer);
    }

    /// The peer has passed other decrees than this node, so its holdings cannot be reached.
    pub fn shun(&mut self, now: Micros, peer: SocketAddr) {
        self.forget(peer);
        self.shunned.retain(|_, until| now < *until);
        self.shunned.insert(peer, now + ALONE);
    }

    pub fn on_summary(&mut self, now: Micros, from: SocketAddr, summary: &Summary, held: &Ledger) {
        let shunned = self.shunned.get(&from).is_some_and(|until| now < *until);
        if summary.standing == Standing::Outsider || shunned {
            return self.forget(from);
        }
        if summary.standing == Standing::Ready {
            self.quiet_since = now;
        }
        let mut own = held.origins().iter().filter(|(_, origin)| origin.member == self.me);
        if own.any(|(id, origin)| summary.version(*id) > origin.version) {
            // The disk was rolled back, so it may lack writes that it once acknowledged.
            self.patience = self.patience.and(Some(Micros::MAX));
        }
        let is_full = self.running().count() >= ENOUGH_OPINIONS;
        match self.targets.get_mut(&from) {
            Some(target) if target.latest.standing == summary.standing => {
                for (origin, version) in &mut target.goal.held {
                    *version = summary.version(*origin).min(*version);
                }
                target.goal.decree = target.goal.decree.min(summary.decree);
                (target.latest, target.latest_at) = (summary.clone(), now);
            }
            None if is_full => {}
            _ => {
                let (goal, latest) = (summary.clone(), summary.clone());
                self.targets.insert(from, Target { goal, latest, first_at: now, latest_at: now });
            }
        }
    }

    fn running(&self) -> impl Iterator<Item = (&SocketAddr, &Target)> {
        self.targets.iter().filter(|(_, target)| target.latest.standing == Standing::Ready)
    }

    pub fn passage(&mut self, now: Micros, held: &Ledger, inbox: &Inbox) -> Passage {
        if std::mem::replace(&mut self.looked_at, now) + STALL < now {
            // The process was paused, so the silence was its own.
            self.quiet_since = now;
        }
        self.targets.retain(|_, target| now < target.latest_at + ALONE);
        if self.is_turned_away(now, held) {
            return Passage::Outcast;
        }
        if !self.targets.values().all(|target| target.is_reached(held, inbox)) {
            return Passage::CatchingUp;
        }
        let Some(first_at) = self.running().map(|(_, target)| target.first_at).min() else {
            return self.without_running_peers(now);
        };
        let enough = self.running().count() >= ENOUGH_OPINIONS.min(self.others.max(1));
        if !enough && now < first_at + SECOND_OPINION {
            return Passage::CatchingUp;
        }
        let is_member = held.member(self.me).is_some();
        if is_member && !self.had_a_double(held) {
            return Passage::Open { alone: false };
        }
        match self.sponsors(now, held) {
            Passage::Sponsors(peers) if is_member && peers.is_empty() => Passage::CatchingUp,
            Passage::Sponsors(_) if is_member => Passage::Open { alone: false },
            passage => passage,
        }
    }

    /// Whether a newcomer holds what the running peers have long since promised not to take.
    fn is_turned_away(&mut self, now: Micros, held: &Ledger) -> bool {
        // A peer with a later seal leaves what that closed out of its summary.
        let in_step = |(_, target): (_, &Target)| target.latest.prune_point <= held.prune_point();
        let lacked =
            |(origin, version)| self.running().all(|it| it.1.latest.version(origin) < version);
        let refused = held.member(self.me).is_none()
            && self.running().next().is_some()
            && self.running().all(in_step)
            && held.fixed_holdings().any(lacked);
        self.turned_away_since = refused.then(|| self.turned_away_since.unwrap_or(now));
        self.turned_away_since.is_some_and(|since| since + HANDOVER <= now)
    }

    /// Whether another copy of this disk has run as this member. That copy's reports may already
    /// allow a seal that leaves out what only this one holds, so this disk is held to the same
    /// rule as one that is not a member.
    fn had_a_double(&self, held: &Ledger) -> bool {
        let mut own = held.origins().iter().filter(|(_, origin)| origin.member == self.me);
        own.any(|(id, _)| *id != self.origin && self.brought.iter().all(|brought| brought.0 != *id))
    }

    /// Whether the node may start its origin and vote before it answers. It must hold every decree
    /// that its peers do. From then on its origin's start no longer opens the gate.
    pub fn lets_start_early(&mut self, held: &Ledger) -> bool {
        let has_decrees = |target: &Target| target.latest.decree <= held.decree_number();
        let may = !self.targets.is_empty() && self.targets.values().all(has_decrees);
        self.started_early |= may;
        may
    }

    pub fn started_early(&self) -> bool {
        self.started_early
    }

    /// Whether no running peer has answered for a long while.
    pub fn is_friendless(&self, now: Micros) -> bool {
        now >= self.quiet_since + ALONE
    }

    /// No peer answers, or all that do are starting too.
    fn without_running_peers(&self, now: Micros) -> Passage {
        let alone = self.targets.is_empty();
        let all_here = !alone && self.targets.len() >= self.others;
        let open = self.patience.is_some_and(|patience| {
            let patience = if alone { patience } else { patience.min(ALONE) };
            all_here || now - self.quiet_since >= patience
        });
        if open { Passage::Open { alone } } else { Passage::Waiting }
    }

    fn sponsors(&mut self, now: Micros, held: &Ledger) -> Passage {
        self.brought.retain(|(origin, _)| !held.is_closed(*origin));
        let lacks = |target: &Target, (origin, version): &(OriginId, u64)| {
            target.latest.version(*origin) < *version
        };
        let is_newcomer = held.member(self.me).is_none();
        let fixed: Vec<_> = held.fixed_holdings().filter(|_| is_newcomer).collect();
        let sponsors: Vec<_> = self
            .running()
            .filter(|(_, target)| !self.brought.iter().chain(&fixed).any(|it| lacks(target, it)))
            .map(|(peer, _)| *peer)
            .collect();
        let mut ended = self.brought.iter().filter(|brought| held.is_ended(brought.0));
        let refused = ended.any(|it| self.running().all(|(_, target)| lacks(target, it)));
        self.refused_since = refused.then(|| self.refused_since.unwrap_or(now));
        if self.refused_since.is_some_and(|since| since + HANDOVER <= now) {
            return Passage::Outcast;
        }
        Passage::Sponsors(sponsors)
    }
}

impl Target {
    fn is_reached(&self, held: &Ledger, inbox: &Inbox) -> bool {
        // The rest of an ended origin comes when a report vouches for it. A running peer soon
        // writes one, but a starting peer may be waiting for this node.
        let starting = self.latest.standing == Standing::Starting;
        let reached = |(origin, version): &(OriginId, u64)| {
            held.version(*origin) >= *version
                || held.is_closed(*origin)
                || (starting && inbox.is_ended(*origin))
        };
        held.decree_number() >= self.goal.decree && self.goal.held.iter().all(reached)
    }
}
