//! Finds out whether a stopping node's directory could be deleted without losing a write.
//!
//! It can if one running peer confirms that it holds everything. One is enough, since that peer
//! must prove the same when it stops.
//!
//! A peer that is also stopping may be relying on this node, so it sends only its summary. Copies
//! on such peers make it safe only if most voters are among them, since the fault model keeps most
//! voters' disks. Otherwise nodes that are stopped together could vouch for each other, and all be
//! deleted. With fewer voters, its rows count as merely shared: if most members have them, or six
//! do and most voters have stayed reachable since they arrived.
//!
//! Only peers that answer during the stop count. Any other peer's directory may have been deleted.
//!
//! No summary shows a claim that a voter has only saved. So it first waits until that is applied or dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::freshness::claims::is_in_doubt;
use crate::consensus::majority;
use crate::engine::STRICT_COPIES;
use crate::engine::node::Node;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, MemberId, Micros, OriginId, SECOND, TxnId};
use crate::term::Bundle;
use crate::token::Position;
use crate::txn::Txn;
use crate::wire::{Hold, Message, Purpose, Reply, Standing, Tag, VersionVector};

/// How many peers a stopping node tells what it holds, nearest first.
const TOLD: usize = 32;
/// How many peers it asks in each round: the nearest, and others at random.
const ASKED: (usize, usize) = (6, 2);
/// This many copies on stopping peers are enough in any fleet. It equals the number of peers asked
/// in every round, since those delay their own stops.
const MANY_COPIES: usize = ASKED.0;
const ROUND: Micros = 200 * MILLI;
/// A stopping node stays up at least this long, and twice as long after another stopping node has
/// asked it. So when a whole fleet stops at once, all nodes get each other's last writes.
const LINGER: Micros = 250 * MILLI;
/// How long it waits for a second copy, once one has made it safe to stop.
const SPARE_COPY: Micros = 2 * SECOND;
/// How long it keeps waiting to become safe, once every reachable peer already has a copy.
const HOPE: Micros = 3 * SECOND;
/// The longest that the failure detector may take to notice that voters are cut off.
const UNNOTICED: Micros = 10 * SECOND;
/// How many peers' latest summaries are kept, besides the voters'.
const REMEMBERED: usize = 16;
/// How many non-members are remembered. Forgetting one is safe: it just counts as new again.
const OUTSIDERS: usize = 1024;

/// How far a node has got with giving its peers what it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HandedOver {
    /// Deleting its directory would lose nothing.
    pub is_safe: bool,
    /// Enough peers have had its rows, though they may all have stopped, and been deleted.
    pub was_shared: bool,
    /// There is nothing more to wait for.
    pub is_over: bool,
}

#[derive(Debug, Default)]
pub struct Handover {
    /// For origins that have written only bookkeeping since: their last write's time and version.
    last_writes: BTreeMap<OriginId, (Micros, u64)>,
    /// The schema's number, and the version of this run after which its writes depend on that.
    schema: (u64, u64),
    /// What members are known to hold, the latest to say so first.
    seen: VecDeque<(MemberId, VersionVector)>,
    /// The members whose directories are known to be intact: each was heard after the last sign
    /// that it might have been replaced or rolled back.
    intact: BTreeSet<MemberId>,
    /// The senders that are not started members.
    outsiders: BTreeSet<(Address, MemberId)>,
    /// The time of the newest rows that it held while most voters were in reach.
    in_touch_until: Micros,
    /// The next value of `in_touch_until`, and when it takes effect if the voters stay reachable.
    nearly_in_touch: Option<(Micros, Micros)>,
    stop: Option<Stop>,
}

#[derive(Debug, Default)]
struct Stop {
    /// What peers must hold. It is fixed once the node refuses writes, since anything later has
    /// come from a peer.
    owed: Option<Owed>,
    /// The last claim that the node had only saved by then, for as long as that is undecided.
    claim: Option<Arc<Bundle>>,
    ticket: u64,
    /// The running members that have said that they hold what is owed.
    takers: BTreeSet<MemberId>,
    /// The members that have answered a request for a summary which this stop made.
    present: BTreeSet<MemberId>,
    ask_at: Micros,
    /// What it held when it last told its peers, and when it may tell them again.
    told: (Option<Position>, Micros),
    /// Whether the fleet had other members when the stop began.
    had_peers: bool,
    stay_until: Micros,
    hope_until: Micros,
    safe_since: Option<Micros>,
    progress: HandedOver,
}

/// What a stopping node must see copied: its schema, and every write that is not sealed.
#[derive(Debug)]
struct Owed {
    versions: Vec<(OriginId, u64)>,
    schema_number: u64,
    position: Position,
    /// Whether some rows may have arrived while this node was cut off from the voters.
    may_be_apart: bool,
}

/// What peers hold of all that is owed.
struct Copies {
    /// The addresses that hold the least replicated part of it.
    places: BTreeSet<Address>,
    are_many: bool,
    /// They are enough even if no running peer has confirmed.
    are_proof: bool,
}

/// Whether a seal shows that enough members hold all the rows and the schema that a fleet state
/// does. It speaks only for those whose directories are known to be `intact`.
fn owes_nothing(fleet_state: &FleetState, intact: impl Fn(MemberId) -> bool) -> bool {
    // One that has yet to start came after the seal, and may still be fetching.
    let started = fleet_state.members().filter(|it| it.1.started.is_some() && intact(it.0)).count();
    let has_reported_schema =
        fleet_state.members().all(|it| it.1.report().decree >= fleet_state.schema_number());
    fleet_state.position().is_sealed()
        && started >= fleet_state.members().count().min(STRICT_COPIES + 1)
        && (has_reported_schema || fleet_state.schema_stamp().time <= fleet_state.prune_point())
}

/// Whether a member may run on an image from before the rows that a seal says it holds. Any other
/// that is behind the seal lacks only the decree.
fn may_lack_sealed(member: MemberId, summary: &VersionVector, fleet_state: &FleetState) -> bool {
    let is_lacked = |&(origin, version): &_| summary.version(origin) < version;
    summary.prune_point < fleet_state.prune_point()
        && (summary.standing == Standing::Starting
            || fleet_state.holdings_of(member).iter().any(is_lacked))
}

fn newest_rows(fleet_state: &FleetState) -> Micros {
    fleet_state.origins().values().map(|it| it.wrote.time).max().unwrap_or(0)
}

/// Tags the summaries that a stopping node asks for. Any other summary may be stale.
fn stop_tag(run: OriginId) -> Tag {
    Tag::new(OriginId(!run.0), Purpose::Exchange)
}

impl Hold {
    /// No transaction has version zero, so a `Hold` that names it says that its sender is stopping.
    pub(in crate::engine) fn is_handover(&self) -> bool {
        self.txn.is_some_and(|id| id.version == 0)
    }
}

impl Handover {
    /// Notes a control transaction that `fleet_state` has just applied. Peers need no copy of
    /// those.
    pub fn on_control(&mut self, txn: &Txn, fleet_state: &FleetState, own: OriginId) {
        let TxnId { origin, version } = txn.id();
        if let Some(held) = fleet_state.origins().get(&origin) {
            let noted = self.last_writes.entry(origin).or_default();
            if noted.0 != held.wrote.time {
                *noted = (held.wrote.time, version - 1);
            }
        }
        if self.last_writes.len() > 2 * fleet_state.origins().len() {
            self.last_writes.retain(|origin, _| fleet_state.origins().contains_key(origin));
        }
        if self.schema.0 != fleet_state.schema_number() {
            self.schema = (fleet_state.schema_number(), fleet_state.version(own));
        }
    }

    /// Starts the handover again after members have left. They may have relied on this node's copy
    /// of their writes.
    pub fn on_leavers(&mut self) {
        if let Some(stop) = &mut self.stop {
            (stop.owed, stop.takers, stop.safe_since, stop.progress) = Default::default();
        }
    }

    /// Forgets the members that ran where another directory may run now. Theirs may have been emptied.
    fn forget(&mut self, address: Address, fleet_state: &FleetState) {
        self.seen.retain(|(id, _)| {
            fleet_state.member(*id).is_none_or(|it| it.member_info.address != address)
        });
        for (id, _) in fleet_state.members().filter(|it| it.1.member_info.address == address) {
            self.intact.remove(&id);
        }
    }

    /// A peer's word that it holds what is owed counts only while its directory is known to be intact.
    fn doubt_takers(&mut self, is_doubted: impl Fn(MemberId) -> bool) {
        if let Some(stop) = &mut self.stop {
            stop.takers.retain(|id| !is_doubted(*id));
        }
    }

    /// Notes a frame from a node that is not a started member. It could be any peer, wiped and
    /// restarted at another address. So no peer counts as a copy until it has been heard again.
    pub fn on_outsider(&mut self, sender: (Address, MemberId), fleet_state: &FleetState) {
        if self.outsiders.insert(sender) {
            self.intact.clear();
            self.doubt_takers(|_| true);
        }
        self.doubt_takers(|id| {
            fleet_state.member(id).is_none_or(|it| it.member_info.address == sender.0)
        });
        if self.outsiders.len() > OUTSIDERS {
            self.outsiders.clear();
        }
        self.forget(sender.0, fleet_state);
    }

    pub fn on_summary(
        &mut self,
        (from, member): (Address, MemberId),
        summary: &VersionVector,
        fleet_state: &FleetState,
    ) {
        self.seen.retain(|(other, _)| *other != member);
        if summary.standing == Standing::Outsider {
            self.on_outsider((from, member), fleet_state);
        } else {
            self.forget(from, fleet_state);
            self.outsiders.remove(&(from, member));
            // It has started again, perhaps from an image.
            self.doubt_takers(|id| id == member && summary.standing == Standing::Starting);
            if may_lack_sealed(member, summary, fleet_state) {
                self.intact.remove(&member);
            } else {
                self.intact.insert(member);
            }
            self.seen.push_front((member, summary.clone()));
            let mut rank = 0;
            self.seen.retain(|(id, _)| {
                rank += 1;
                rank <= REMEMBERED || fleet_state.voters().contains(id)
            });
        }
    }

    /// A summary of a member has come, perhaps as a reply to the run `own`.
    pub fn on_reply(&mut self, member: MemberId, reply: Option<&Reply>, own: OriginId) {
        if let Some(stop) = &mut self.stop
            && reply.is_some_and(|it| it.tag == stop_tag(own))
        {
            stop.present.insert(member);
        }
    }

    /// A member has confirmed a strict write of the run `own`.
    pub fn on_held(&mut self, member: MemberId, id: TxnId, own: OriginId) {
        let Some((_, known)) = self.seen.iter_mut().find(|it| it.0 == member) else { return };
        match known.held.binary_search_by_key(&id.origin, |(origin, _)| *origin) {
            Ok(at) => known.held[at].1 = known.held[at].1.max(id.version),
            Err(at) => known.held.insert(at, (id.origin, id.version)),
        }
        if id.origin == own && id.version > self.schema.1 {
            known.decree = known.decree.max(self.schema.0);
        }
    }

    pub fn on_holding(&mut self, member: MemberId, ticket: u64) {
        if let Some(stop) = self.stop.as_mut().filter(|it| it.owed.is_some() && it.ticket == ticket)
        {
            stop.takers.insert(member);
        }
    }

    fn owed(&self, fleet_state: &FleetState) -> Owed {
        let unsealed =
            fleet_state.origins().iter().filter(|it| it.1.wrote.time > fleet_state.prune_point());
        let versions = unsealed.map(|(origin, held)| {
            let noted = self.last_writes.get(origin).filter(|it| it.0 == held.wrote.time);
            (*origin, noted.map_or(held.version, |it| it.1))
        });
        let (schema_number, position) = (fleet_state.schema_number(), fleet_state.position());
        let may_be_apart = newest_rows(fleet_state) > self.in_touch_until;
        Owed { versions: versions.collect(), schema_number, position, may_be_apart }
    }

    /// For the schema and for each origin, the members whose summaries show what is owed of it.
    fn holders<'a>(
        &'a self,
        owed: &'a Owed,
        fleet_state: &'a FleetState,
    ) -> impl Iterator<Item = Vec<MemberId>> {
        let those = |holds: &dyn Fn(&VersionVector) -> bool| {
            let copies = self.seen.iter().filter(|it| self.intact.contains(&it.0));
            copies.filter(|it| holds(&it.1)).map(|it| it.0).collect()
        };
        let schema = those(&|known| known.decree >= owed.schema_number);
        // A summary leaves out the origins that a seal has closed, and its author holds them whole.
        let is_closed = |known: &VersionVector, origin| {
            fleet_state.is_closed(origin) && known.prune_point >= fleet_state.prune_point()
        };
        let writes = move |&(origin, version)| {
            those(&|known| known.version(origin) >= version || is_closed(known, origin))
        };
        owed.versions.iter().map(writes).chain([schema])
    }

    pub fn handed_over(&self) -> HandedOver {
        self.stop.as_ref().map(|stop| stop.progress).unwrap_or_default()
    }

    pub fn is_held_by(&self, member: MemberId, txn: TxnId) -> bool {
        self.seen
            .iter()
            .any(|(id, known)| *id == member && known.version(txn.origin) >= txn.version)
    }

    pub fn held_by_peers(&self, node: &Node) -> BTreeMap<OriginId, u64> {
        let seen = &self.seen;
        let latest = |origin| seen.iter().map(|(_, known)| known.version(origin)).max();
        node.durable.origins().keys().filter_map(|it| Some((*it, latest(*it)?))).collect()
    }

    /// Notes whether most voters are in reach. Once it stops, they may be stopping with it.
    pub fn note_reach_of_writes(
        &mut self,
        node: &Node,
        now: Micros,
        is_up: impl Fn(MemberId) -> bool,
    ) {
        if self.stop.is_some() {
            return;
        }
        let voters = node.durable.voters();
        let in_reach = voters.iter().filter(|id| is_up(**id)).count() >= majority(voters.len());
        let Handover { in_touch_until, nearly_in_touch, .. } = self;
        if in_reach {
            if let Some((time, _)) = nearly_in_touch.take_if(|(_, due)| *due <= now) {
                *in_touch_until = time;
            }
            nearly_in_touch.get_or_insert((newest_rows(&node.durable), now + UNNOTICED));
        } else {
            *nearly_in_touch = None;
        }
    }

    pub fn on_stopping(&mut self, node: &mut Node, now: Micros, takes_writes: bool) {
        node.refresh_nearest(now);
        let mut stop = self.stop.take().unwrap_or_else(|| {
            let had_peers = node.durable.members().nth(1).is_some();
            Stop {
                had_peers,
                stay_until: now + LINGER,
                ticket: node.rng.u64(..),
                ..Stop::default()
            }
        });
        let is_open = |claim: &Arc<Bundle>| is_in_doubt(claim, &node.durable);
        let is_decided = stop.claim.take_if(|it| !is_open(it)).is_some();
        if !takes_writes && stop.owed.is_none() || is_decided {
            stop.claim = node.saved_claim.clone().filter(|it| !is_decided && is_open(it));
            (stop.takers, stop.safe_since) = Default::default();
            stop.owed = Some(self.owed(&node.durable));
            (stop.ticket, stop.ask_at, stop.hope_until) = (node.rng.u64(..), now, now + HOPE);
            // An empty directory answers too, if one has taken the place of a copy.
            let copies = self.seen.iter().filter_map(|it| node.durable.member(it.0));
            for peer in Vec::from_iter(copies.map(|it| it.member_info.address)) {
                stop.stay_until = stop.stay_until.max(now + LINGER);
                call_on(node, peer);
            }
        }
        if stop.owed.is_some() {
            self.tell_holdings(node, now, &mut stop);
        }
        let is_done = self.review_handover(node, now, &mut stop);
        let is_alone = node.circle.is_empty() && self.seen.is_empty();
        stop.progress.is_over = is_done && (is_alone || now >= stop.stay_until);
        if !is_done && now >= stop.ask_at {
            stop.ask_at = now + ROUND;
            let found = stop.owed.as_ref().map(|owed| owed.position.clone());
            let txn = Some(TxnId { origin: node.origin, version: 0 });
            let (near, far) = node.circle.split_at(ASKED.0.min(node.circle.len()));
            let mut asked = self.voters_to_ask(node, &stop);
            asked.extend(near.iter().chain(node.rng.choose_multiple(far, ASKED.1)).map(|it| it.0));
            for peer in asked {
                let hold = Hold { ticket: stop.ticket, txn, found: found.clone() };
                node.out.send(peer, Message::Hold(hold));
                call_on(node, peer);
            }
        }
        self.stop = Some(stop);
    }

    /// The voters whose copies it may need, and has yet to see. They stay for as long as it asks.
    fn voters_to_ask(&self, node: &Node, stop: &Stop) -> BTreeSet<Address> {
        let fleet_state = &node.durable;
        let mut voters = fleet_state.voters().to_vec();
        voters.retain(|id| *id != node.member && stop.takers.is_empty());
        if let Some(owed) = &stop.owed {
            let holders = Vec::from_iter(self.holders(owed, fleet_state));
            voters.retain(|id| {
                !stop.present.contains(id) || !holders.iter().all(|it| it.contains(id))
            });
        }
        voters
            .into_iter()
            .filter_map(|id| Some(fleet_state.member(id)?.member_info.address))
            .collect()
    }

    /// Peers that stop later cannot ask this node what it holds, so it says so now, and again as
    /// their last writes come in.
    fn tell_holdings(&mut self, node: &mut Node, now: Micros, stop: &mut Stop) {
        let position = Some(node.durable.position());
        if now >= stop.told.1 && position != stop.told.0 {
            stop.told = (position, now + ROUND);
            for (peer, _) in node.circle.iter().take(TOLD).copied().collect::<Vec<_>>() {
                call_on(node, peer);
            }
        }
    }

    /// Says whether the node has got all that it can from its peers.
    fn review_handover(&self, node: &Node, now: Micros, stop: &mut Stop) -> bool {
        let Some(owed) = &stop.owed else { return false };
        let Copies { places, are_proof, .. } =
            self.copies(node, stop, owed, |id| stop.present.contains(&id));
        let was_shared = stop.claim.is_none() && self.copies(node, stop, owed, |_| true).are_many;
        // Those who have left meanwhile were told that their directories can go.
        let is_last = stop.had_peers && node.durable.members().nth(1).is_none();
        stop.progress.is_safe =
            !is_last && stop.claim.is_none() && (are_proof || has_taker(node, stop));
        stop.progress.was_shared = was_shared;
        let has_prospects = node.circle.iter().any(|(peer, _)| !places.contains(peer));
        if has_prospects {
            stop.hope_until = now + HOPE;
        }
        if stop.progress.is_safe {
            was_shared || !has_prospects || now >= *stop.safe_since.get_or_insert(now) + SPARE_COPY
        } else {
            now >= stop.hope_until
        }
    }

    /// It uses a member's summary only if `counts` allows.
    fn copies(
        &self,
        node: &Node,
        stop: &Stop,
        owed: &Owed,
        counts: impl Fn(MemberId) -> bool,
    ) -> Copies {
        let fleet_state = &node.durable;
        let others: BTreeMap<_, _> =
            fleet_state.members().filter(|it| it.0 != node.member).collect();
        let mut holders = Vec::from_iter(self.holders(owed, fleet_state));
        let counts = |id| counts(id) && !fleet_state.is_leaving(id);
        holders.iter_mut().for_each(|it| it.retain(|id| counts(*id)));
        // Two members at one address are two directories of one node.
        let places_of = |holders: &Vec<MemberId>| -> BTreeSet<_> {
            let all = holders.iter().chain(&stop.takers);
            all.filter_map(|id| Some(others.get(id)?.member_info.address)).collect()
        };
        let places = holders.iter().map(places_of).min_by_key(BTreeSet::len).unwrap_or_default();
        let voters = fleet_state.voters();
        let has_most_voters = |holders: &Vec<MemberId>| {
            let holding = voters.iter().filter(|id| **id == node.member || holders.contains(id));
            holding.count() >= majority(voters.len())
        };
        let are_on_voters = holders.iter().all(has_most_voters);
        let most_needed = match () {
            () if has_taker(node, stop) => 0,
            () if !owed.may_be_apart || are_on_voters => MANY_COPIES,
            () => usize::MAX,
        };
        let needed = others.len().div_ceil(2).min(most_needed).max(STRICT_COPIES.min(others.len()));
        let is_intact = |id| id == node.member || self.intact.contains(&id) && counts(id);
        let (is_spread, is_sealed) = (places.len() >= needed, owes_nothing(fleet_state, is_intact));
        let are_proof = is_spread && are_on_voters || is_sealed;
        Copies { places, are_many: is_spread || is_sealed, are_proof }
    }

    /// Takes a stopping peer's question, if this node is stopping too.
    pub fn answers_as_stopping(&mut self, node: &mut Node, now: Micros, peer: Address) -> bool {
        let Some(stop) = &mut self.stop else { return false };
        stop.stay_until = now + 2 * LINGER;
        call_on(node, peer);
        true
    }
}

fn has_taker(node: &Node, stop: &Stop) -> bool {
    node.durable.members().any(|(id, _)| id != node.member && stop.takers.contains(&id))
}

/// Tells a peer what this node holds, and asks it to show that it is still there.
fn call_on(node: &mut Node, peer: Address) {
    let (summary, ask) = (node.summary(node.has_voice()), Some(stop_tag(node.origin)));
    node.out.send(peer, Message::VersionVector { summary, ask, reply: None });
}
