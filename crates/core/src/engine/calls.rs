//! What the host may ask of the engine at any time, besides giving it events.

use std::collections::{BTreeMap, BTreeSet};

use crate::consensus::Condition;
use crate::engine::acks::reach::duty;
use crate::engine::terms::Terms;
use crate::engine::{Arrears, Engine, Goal, HandedOver, Holdup, Now, State, Status, report_period};
use crate::fleet_state::FleetState;
use crate::ids::{Address, FleetId, HlcTimestamp, MemberId, Micros, OriginId, TxnId};
use crate::lease::Outlook;
use crate::overlay::{Clocks, Peer};
use crate::replica::trust::DiskTrust;
use crate::term::Kept;
use crate::timeline::Doubt;
use crate::token::Token;
use crate::writer::Backlog;

impl Engine {
    /// What this node has synced and committed.
    pub fn fleet_state(&self) -> &FleetState {
        &self.node.durable
    }

    pub fn state(&self) -> State {
        self.startup.shown_state()
    }

    /// Whether it would answer clients, but for claims that the voters have saved and not applied.
    pub fn awaits_claims(&self) -> bool {
        self.startup.awaits_claims(&self.node)
    }

    /// Whether a claim that follows these, and this node's own writes, would wait for large writes to spread.
    pub fn would_keep_claim_back(&self, after: Vec<HlcTimestamp>) -> bool {
        self.terms.would_keep_back(&self.node, after)
    }

    /// Bytes of peers' transactions that are here and not yet committed.
    pub fn backlog_bytes(&self) -> usize {
        self.inbox.backlog_bytes()
    }

    /// Whether it serves clients although it has heard from no peer since it started.
    pub fn is_alone(&self) -> bool {
        self.startup.alone
    }

    /// It takes time in proportion to the fleet.
    pub fn status(&self) -> Status {
        Status {
            state: self.state(),
            alone: self.startup.alone,
            behind: self.behind(),
            backlog_bytes: self.backlog_bytes(),
            snapshot_running: self.anti_entropy.is_snapshot_running(),
            pushes: self.pushes,
            duplicate_pushes: self.duplicate_pushes,
            holding_back: self.node.durable.holding_back(3 * report_period(&self.node.durable)),
            replaced: self.maintenance.graces(self.timers.chores_at).collect(),
            missing_voters: self.missing_voters(),
            awaited_acceptors: self.terms.awaited(&self.node),
            doubted_voters: self.freshness.doubted_voters(&self.node),
            overloaded_links: self.anti_entropy.fetchers.overloaded(self.timers.chores_at),
            relay: self.node.overlay.relay(),
            peers: self.node.overlay.peers(),
        }
    }

    /// The most transactions that any peer lately showed and this node has yet to commit.
    pub fn behind(&self) -> u64 {
        self.anti_entropy.behind(&self.inbox)
    }

    /// Brings `arrears` up to date with what peers have shown `since` the last call. Returns for how
    /// long this node has lacked a transaction, and why.
    pub fn review_arrears(
        &self,
        arrears: &mut Arrears,
        since: Micros,
        now: Micros,
    ) -> Option<(Micros, Holdup)> {
        let (durable, inbox) = (&self.node.durable, &self.inbox);
        // A late write of an ended origin may be left out for good.
        let is_lacked = |id: TxnId| !durable.contains(id) && !durable.is_ended(id.origin);
        let lacked = self.anti_entropy.shown_since(since).filter(|id| is_lacked(*id));
        lacked.for_each(|id| arrears.note(now, id));
        arrears.settle(now, is_lacked);
        let (lacked_since, origins) = arrears.oldest()?;
        let holdups = origins.map(|origin| {
            let next = TxnId { origin, version: durable.version(origin) + 1 };
            match inbox.staged(next) {
                _ if self.anti_entropy.is_snapshot_running() => Holdup::Snapshot,
                _ if inbox.admitted().contains(next) => Holdup::Writer,
                Some(_) => Holdup::LargeTransaction,
                None if inbox.uncommitted(next).is_none() => Holdup::Link,
                None if inbox.is_writer_loaded() => Holdup::Writer,
                None => Holdup::Dependency,
            }
        });
        Some((now.saturating_sub(lacked_since), holdups.min()?))
    }

    /// Whether its votes count. After a start, they do not until it has recovered them.
    pub fn has_recovered_votes(&self) -> bool {
        self.consensus.recovered()
    }

    /// Until when the host may leave frames from other regions unread, to read them in one batch.
    /// It must pass on all that have arrived before it ticks the engine.
    pub fn rests_until(&self, now: Micros) -> Option<Micros> {
        self.node.overlay.rests_until(now).filter(|_| self.terms.may_rest(now))
    }

    /// Whether anything waits to hear that peers' rows are committed. If not, the host may delay
    /// telling it.
    pub fn awaits_commits(&self) -> bool {
        let is_asked = self.strict.is_watching() || self.reach.is_asked() || !self.terms.is_idle();
        is_asked || !self.node.is_ready() || !self.inbox.is_empty() || self.inbox.is_writer_busy()
    }

    /// The fleet and member ids that this node's frames carry.
    pub fn sender(&self) -> (FleetId, MemberId) {
        (self.node.out.fleet, self.node.member)
    }

    /// Whether it is a voter whose votes do not count yet.
    pub fn is_recovering_votes(&self) -> bool {
        self.node.durable.voters().contains(&self.node.member) && !self.consensus.recovered()
    }

    /// Whether it is a voter that will not vote until an operator vouches for its disk.
    pub fn needs_operator(&self) -> bool {
        self.consensus.needs_operator()
    }

    /// How long ago the voters had last all answered this node's questions about decrees.
    pub fn voters_heard_ago(&self, now: Micros) -> Option<Micros> {
        self.consensus.all_heard_at(&self.node.durable).map(|at| now.saturating_sub(at))
    }

    /// How long ago it last held all that a majority of the voters had applied or saved. `None` if it has not since
    /// it started.
    pub fn staleness(&self, now: Now) -> Option<Micros> {
        self.freshness.staleness_with_claims(&self.node, &self.consensus, now)
    }

    /// The same without saved claims, which may be stuck though it is in touch with the voters.
    fn behind_voters(&self, now: Now) -> Option<Micros> {
        self.freshness.staleness(&self.node, &self.consensus, now)
    }

    /// As of the latest [`Event::Stopping`](crate::engine::Event::Stopping).
    pub fn handed_over(&self) -> HandedOver {
        self.handover.handed_over()
    }

    /// For each origin, the latest version that a peer has lately said that it holds.
    pub fn held_by_peers(&self) -> BTreeMap<OriginId, u64> {
        self.handover.held_by_peers(&self.node)
    }

    /// Whether each member is alive. One of which it cannot tell is left out.
    pub fn liveness(&self, now: Now) -> BTreeMap<MemberId, bool> {
        self.liveness.verdicts(&self.node, self.behind_voters(now))
    }

    /// Whether that has caught up with every member since this node started or was cut off.
    pub fn has_judged_members(&self, now: Now) -> bool {
        self.liveness.has_judged_all(self.behind_voters(now))
    }

    /// What holders of leases and janitors go by. Ask several times a second while there are any.
    pub fn outlook(&mut self, now: Now) -> Outlook {
        let staleness = self.behind_voters(now);
        let predecessors = |node: &_| self.admissions.predecessors(node, now.steady);
        let outlook = duty::outlook(&mut self.node, &self.liveness, predecessors, now, staleness);
        self.settle(now.steady);
        outlook
    }

    /// Asks again for these members, which were found dead.
    pub fn doubt_deaths(&mut self, members: &[MemberId]) {
        members.iter().for_each(|id| self.liveness.doubt(*id));
    }

    /// Every other node that this one knows of.
    pub fn peers(&self) -> Vec<Peer> {
        self.node.overlay.peers()
    }

    /// Measures the round trip to a peer, for [`Engine::peers`].
    pub fn ping(&mut self, now: Micros, peer: Address) {
        self.node.overlay.probe(now, peer);
        self.settle(now);
    }

    /// Tells a new engine whom the last one knew to be dead. They stay so until they answer.
    pub fn recall_dead(&mut self, dead: BTreeSet<MemberId>) {
        self.liveness.recall(dead);
    }

    /// Gives a new engine the bundles that earlier ones had [saved](crate::term::Task::Save), before any event.
    pub fn recall_bundles(&mut self, kept: Kept) {
        self.terms = Terms::new(&self.node, kept);
    }

    /// Takes an operator's word that the machine's clock is right.
    pub fn trust_clock(&mut self, now: Micros) {
        self.node.overlay.clocks_mut().trust_own();
        self.node.set_clock(now);
    }

    /// Says that the machine has slept for this long, before any event that follows the sleep.
    pub fn note_sleep(&mut self, slept: Micros) {
        self.node.overlay.clocks_mut().note_sleep(slept);
    }

    /// Gives a new engine the doubt that the last one's timeline had. A host must save that before it
    /// carries out any later action.
    pub fn recall_doubt(&mut self, now: Micros, doubt: Doubt) {
        self.node.overlay.clocks_mut().recall_doubt(doubt);
        self.node.set_clock(now);
    }

    /// The members that are known to run on the other side of a fork.
    pub fn other_side(&self) -> impl Iterator<Item = (MemberId, Address)> {
        self.fork.reported_side(&self.node)
    }

    /// When peers' lag behind this node's writes was last measured, and the result. Pass each new
    /// one to the writer's [schedule](crate::writer::Schedule::on_backlog).
    pub fn backlog(&self) -> (Micros, Backlog) {
        self.backpressure.backlog()
    }

    pub fn clocks(&self) -> &Clocks {
        self.node.clocks()
    }

    /// Whether a member seems to be running. Of those at one address, only the last to start can be.
    /// A replacement that has yet to start is told apart only by asking, so call this repeatedly.
    pub fn is_running(&mut self, now: Micros, id: MemberId) -> bool {
        self.node.is_running(id) && !self.admissions.has_lost_address(&mut self.node, now, id)
    }

    /// Whether its notice to leave stands. The fleet may then have stopped counting it, unknown to it.
    pub fn has_given_notice(&self) -> bool {
        self.leaving.has_given_notice(&self.node)
    }

    /// Whether it has asked to be retired, or has left.
    pub fn expects_retirement(&self) -> bool {
        self.leaving.expects_retirement()
    }

    /// The members that the overlay takes to be running. Of those that have had one address, only
    /// the last to start can be.
    pub fn running_members(&self) -> BTreeSet<MemberId> {
        self.node.running_members()
    }

    /// Whether it has served clients for a long time without being proven. Until it is, it cannot
    /// confirm strict writes.
    pub fn awaits_proof(&self) -> bool {
        self.startup.awaits_proof(&self.node)
    }

    /// Whether peers have shown it transactions of its own member that its disk lacked.
    pub fn has_found_its_disk_old(&self) -> bool {
        let detector = &self.node.clone_detector;
        detector.is_doubted() || detector.has_other_copy(self.fleet_state())
    }

    pub fn disk_trust(&self) -> DiskTrust {
        self.node.trust
    }

    /// Learns when a majority of the voters holds `token`; answered by `Action::Reached`.
    pub fn await_voters(&mut self, now: Micros, request: u64, token: Token, timeout: Micros) {
        let goal = Goal { token, millionths: 500_001, except: BTreeSet::new() };
        self.reach.begin_wait(&self.node, now, request, goal, true, timeout);
        self.tick_reach(now);
    }

    /// Gives up on a proposal at `deadline`, unless the voters may already have accepted it.
    pub fn offer_by(&mut self, request: u64, deadline: Micros) {
        self.consensus.offer_by(request, deadline);
    }

    /// Refuses a proposal as stale, unless the decrees before it leave `condition` true.
    pub fn set_condition(&mut self, request: u64, condition: Condition) {
        self.consensus.set_condition(request, condition);
    }

    /// Lets a proposal run past its timeout while voters are still saving votes, for up to a minute.
    pub fn outwait_slow_voters(&mut self, request: u64) {
        self.consensus.outwait_slow_voters(request);
    }

    /// Stops asking peers about the strict writes whose requests nobody waits for any more.
    pub fn stop_confirming(&mut self, is_abandoned: impl Fn(u64) -> bool) {
        self.strict.stop_confirming(is_abandoned);
    }

    /// Gives up a request for the leader. True if it will never take effect.
    pub fn withdraw_claim(&mut self, ticket: u64) -> bool {
        self.terms.withdraw(ticket)
    }

    /// Tells a member that an operator has retired it by force. If that is a choice between the
    /// sides of a fork, the member must give way.
    pub fn overrule(&mut self, now: Now, member: MemberId, address: Address) {
        self.fork.overrule(&mut self.node, now, member, address);
    }

    /// Sees to it that this run never asks to be admitted, and says whether it is in time for that. An
    /// empty directory learns of its admission only with its snapshot.
    pub fn give_up_joining(&mut self) -> bool {
        self.node.durable.member(self.node.member).is_none() && self.startup.give_up_joining()
    }

    /// Makes a node that is not a member catch up as far as [`State::Joining`], and never ask to join.
    /// If it knows its `fleet`, it needs no seed to name that.
    pub fn postpone_joining(&mut self, fleet: Option<FleetId>) {
        self.startup.postpone_joining(fleet);
    }
}
