//! Periodic maintenance: writing reports, and proposing seals, retirements and changes of voters.

use std::collections::{BTreeMap, BTreeSet};

use super::silence::Silence;
use crate::consensus::{Candidate, Presence, desired_voters};
use crate::control::{Decree, MemberInfo, Report};
use crate::fleet_state::{FleetState, MAX_VOTERS};
use crate::ids::{Address, HlcTimestamp, MILLI, MemberId, Micros, SECOND};

/// A voter that has been down for this long gives its seat to a member that is up.
const VOTER_GONE: Micros = 60 * SECOND;
/// Transactions of an ended origin spread only once a report vouches for them.
const CLAIM_WITHIN: Micros = 500 * MILLI;
/// When a member leaves, the others report, to show that they did not leave with it. In a fleet of up
/// to this many they do so at once, which is before its successor answers.
const AT_ONCE: usize = 60;
/// Each further member spreads those reports over this much longer.
const WORD_GAP: Micros = 5 * MILLI;
/// The time between two retirements at the end of a grace. Dozens in a row would keep outbidding
/// any schema change.
const RETIREMENT_GAP: Micros = 2 * SECOND;
/// How long a voter leaves a chore to each voter that is ahead of it, beyond the time between seals.
const TURN: Micros = 3 * SECOND;
/// How long a new format waits for a leaver of an older release, which can learn of its decree only
/// in the old format. It is longer than that leaver goes on asking.
const FAREWELL: Micros = 30 * SECOND;
/// A fleet that writes nothing still reports this often. A node that restarts with no peer in reach
/// has only its newest stamp to check its clock against.
const LONGEST_IDLE: Micros = 3600 * SECOND;
/// How long pruning waits for a member whose place another has taken, unless a setting says otherwise:
/// for ever, since silence is no proof that a disk is gone.
pub const REPLACED_GRACE: Micros = Micros::MAX;

/// How often members report while something awaits a seal. A tombstone goes about four periods
/// after its delete. Up to 900 members, the fleet's reports stay near twenty a second.
pub fn report_period(fleet_state: &FleetState) -> Micros {
    (fleet_state.members().count() as Micros * 50 * MILLI).clamp(3 * SECOND, 45 * SECOND)
}

/// Whether a chore may still pass after the decrees that have come since it was proposed.
pub fn is_still_due(fleet_state: &FleetState, decree: &Decree) -> bool {
    let Decree::Retire { member, .. } = *decree else { return true };
    fleet_state.is_replaced(member) && fleet_state.can_spare_unasked(member)
        || fleet_state.can_spare_silent(member)
}

/// All that chores change: the prune point, the voters, the format, and how many members are left
/// and suspended.
type Tended = (Micros, Vec<MemberId>, u32, [usize; 2]);

#[derive(Debug)]
pub struct Maintenance {
    me: MemberId,
    grace: Micros,
    report_at: Micros,
    /// How many reports are due at once.
    owed: u8,
    claim_at: Option<Micros>,
    /// When to report, now that another member has left.
    word_at: Option<Micros>,
    /// The newest time that this node holds, and since when.
    newest: (Micros, Micros),
    seal_at: Micros,
    retire_at: Micros,
    format_at: Micros,
    /// The number of the first decree that this run published.
    pub first_published: Option<u64>,
    /// Whether this run has recovered its votes.
    pub has_all_votes: bool,
    /// When this run first knew of each replacement, and of the replaced member's latest
    /// transaction. Wall clocks could cut a grace short.
    replaced_since: BTreeMap<(MemberId, u64, Micros), Micros>,
    down_since: BTreeMap<MemberId, Micros>,
    silence: Silence,
    /// Since when some chore has been due, and none has been done.
    untended: Option<(Tended, Micros)>,
    rng: fastrand::Rng,
}

impl Maintenance {
    pub fn new(
        me: MemberId,
        grace: Micros,
        silence_limit: Option<Micros>,
        rng: fastrand::Rng,
    ) -> Self {
        Self {
            me,
            grace,
            report_at: Micros::MAX,
            owed: 0,
            claim_at: None,
            word_at: None,
            newest: (0, 0),
            seal_at: 0,
            retire_at: 0,
            format_at: 0,
            first_published: None,
            has_all_votes: false,
            replaced_since: BTreeMap::new(),
            down_since: BTreeMap::new(),
            silence: Silence::new(silence_limit),
            untended: None,
            rng,
        }
    }

    /// No seal passes until a new run has reported twice. Were it to wait for its turn, nodes that
    /// join or restart one after another would hold pruning back for as long as they came.
    pub fn on_started(&mut self) {
        self.owed = 2;
    }

    /// This member's next report, if one is due. `time` is the time of day, if peers have confirmed it.
    pub fn report(
        &mut self,
        (now, time): (Micros, Option<Micros>),
        fleet_state: &FleetState,
        behind: impl FnOnce() -> u64,
    ) -> Option<Report> {
        let period = report_period(fleet_state);
        let is_awaited = fleet_state.awaits_word_from(self.me);
        if self.newest.0 != fleet_state.clock() {
            self.newest = (fleet_state.clock(), now);
        }
        let idle = time
            .map_or(0, |time| time.saturating_sub(fleet_state.clock()))
            .max(now - self.newest.1);
        if !fleet_state.awaits_seal() && !is_awaited && idle < LONGEST_IDLE {
            self.report_at = Micros::MAX;
            return None;
        }
        // The first report comes at a random moment, so that members do not report together.
        // So does a claim, since one member's usually serves for all.
        if self.report_at > now + period {
            self.report_at = now + self.rng.u64(..period);
        }
        let unclaimed = fleet_state.has_ended_origins()
            && fleet_state.origins().keys().any(|origin| fleet_state.is_unclaimed(*origin));
        let soon = || now + self.rng.u64(..CLAIM_WITHIN + period / 8);
        self.claim_at = unclaimed.then(|| self.claim_at.unwrap_or_else(soon));
        let spread = || (fleet_state.members().skip(AT_ONCE).count() as Micros) * WORD_GAP;
        let in_turn = || now + self.rng.u64(..=spread());
        self.word_at = is_awaited.then(|| self.word_at.unwrap_or_else(in_turn));
        let turns = [Some(self.report_at), self.claim_at, self.word_at];
        if self.owed == 0 && turns.iter().flatten().all(|at| now < *at) {
            return None;
        }
        self.owed = self.owed.saturating_sub(1);
        (self.report_at, self.claim_at, self.word_at) = (now + period, None, None);
        let report = fleet_state.report();
        // Another member's restart must not undo what was settled.
        let settled = report.settled.max(fleet_state.settled_by(self.me));
        Some(Report { behind: behind(), settled, ..report })
    }

    /// A replaced member may be back, and waiting for voters to readmit it. So its grace begins
    /// again whenever it is heard from.
    pub fn note_replaced(&mut self, now: Micros, fleet_state: &FleetState) {
        let since = |it| self.replaced_since.get(&it).copied().unwrap_or(now);
        let heard =
            |(id, number)| Some((id, number, fleet_state.last_heard(fleet_state.member(id)?)));
        self.replaced_since =
            fleet_state.replaced().filter_map(heard).map(|it| (it, since(it))).collect();
    }

    /// These members' silence so far proves nothing, so it is timed afresh.
    pub fn forget_silence(&mut self, of: impl Fn(MemberId) -> bool) {
        self.down_since.retain(|member, _| !of(*member));
        self.spare(of);
    }

    /// The same as far as retirement goes. Their processes run, but may be of no use as voters.
    pub fn spare(&mut self, of: impl Fn(MemberId) -> bool) {
        self.silence.forget(&of);
        self.replaced_since.retain(|(member, ..), _| !of(*member));
    }

    /// The members that a chore retires, suspends or unseats because this node has not heard from them.
    pub fn taken_for_gone(
        &self,
        now: Micros,
        chore: &Decree,
        fleet_state: &FleetState,
    ) -> Vec<MemberId> {
        match chore {
            Decree::Retire { member, .. } => vec![*member],
            Decree::Suspend(silent) => silent.clone(),
            Decree::Voters(seated) => {
                let unseated = fleet_state.voters().iter().filter(|id| !seated.contains(id));
                unseated.copied().filter(|id| self.presence(now, *id) == Presence::Gone).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The replaced members, each with what is left of its grace.
    pub fn graces(&self, now: Micros) -> impl Iterator<Item = (MemberId, Micros)> {
        let left = move |since: Micros| since.saturating_add(self.grace).saturating_sub(now);
        self.replaced_since.iter().map(move |((member, ..), since)| (*member, left(*since)))
    }

    /// The decree that this member should propose now, if any.
    pub fn decree(
        &mut self,
        now: Micros,
        member_info: &MemberInfo,
        fleet_state: &FleetState,
        is_alive: impl Fn(Address) -> bool,
    ) -> Option<Decree> {
        if fleet_state.has_older_leaver() {
            self.format_at = now + FAREWELL;
        }
        if !fleet_state.voters().contains(&self.me) {
            self.down_since.clear();
            self.silence.forget(|_| true);
            self.untended = None;
            return None;
        }
        // Whoever answers at an address is the member that started there last.
        let mut latest = BTreeMap::new();
        for (_, member) in fleet_state.unretired() {
            let start = latest.entry(member.member_info.address).or_default();
            *start = member.started.max(*start);
        }
        let down = fleet_state.unretired().filter(|(id, member)| {
            let address = member.member_info.address;
            let elsewhere = address != member_info.address
                && latest[&address] == member.started
                && is_alive(address);
            *id != self.me
                && (fleet_state.is_replaced(*id) || !(member.started.is_some() && elsewhere))
        });
        let since = |id| self.down_since.get(&id).copied().unwrap_or(now);
        self.down_since = down.map(|(id, _)| (id, since(id))).collect();
        // A newcomer is down until it has started, but not silent while it fetches its snapshot.
        let is_joining = |id: &MemberId| {
            let newcomer = fleet_state.member(*id).filter(|it| it.started.is_none());
            !fleet_state.is_replaced(*id)
                && newcomer.is_some_and(|it| is_alive(it.member_info.address))
        };
        let silent = self.down_since.keys().copied().filter(|id| !is_joining(id));
        self.silence.note(now, silent, fleet_state);

        let chore = (fleet_state.departure().or_else(|| fleet_state.resumption()))
            .or_else(|| self.silence.suspension(now, fleet_state))
            .or_else(|| self.overdue_retirement(now, fleet_state))
            .or_else(|| self.better_voters(now, fleet_state))
            .or_else(|| {
                fleet_state.next_format().filter(|_| now >= self.format_at).map(Decree::Format)
            })
            .or_else(|| self.seal(now, fleet_state));
        self.untended.take_if(|_| chore.is_none());
        let is_awaited = |it: &Decree| {
            matches!(it, Decree::Suspend(_) | Decree::Resume(_)) || fleet_state.has_leavers()
        };
        let chore = chore.filter(|it| {
            matches!(it, Decree::Voters(seated) if *seated == [self.me])
                || self.has_turn(now, fleet_state, is_awaited(it))
        })?;
        match chore {
            Decree::Retire { .. } => self.retire_at = now + RETIREMENT_GAP,
            Decree::Seal(_) => self.seal_at = now + report_period(fleet_state),
            _ => {}
        }
        Some(chore)
    }

    /// Any voter may propose, and taking turns only avoids duels. One that is up may still lack a
    /// majority, so the turn passes on while nothing gets done: sooner, if the chore `is_awaited`.
    fn has_turn(&mut self, now: Micros, fleet_state: &FleetState, is_awaited: bool) -> bool {
        let voters = fleet_state.voters();
        let tended = (
            fleet_state.prune_point(),
            voters.to_vec(),
            fleet_state.format(),
            [fleet_state.unretired().count(), fleet_state.suspended().count()],
        );
        self.untended.take_if(|(then, _)| *then != tended);
        let (_, since) = self.untended.get_or_insert((tended, now));
        let before = voters.iter().take_while(|voter| **voter != self.me);
        let ahead = before.filter(|voter| !self.down_since.contains_key(voter)).count() as Micros;
        now >= *since + ahead * (TURN + if is_awaited { 0 } else { report_period(fleet_state) })
    }

    fn overdue_retirement(&self, now: Micros, fleet_state: &FleetState) -> Option<Decree> {
        if now < self.retire_at {
            return None;
        }
        let mut overdue = self.graces(now).filter(|(_, left)| *left == 0).map(|(member, _)| member);
        let is_safe = |it: &MemberId| {
            fleet_state.is_outlived_by_all(*it) && fleet_state.can_spare_unasked(*it)
        };
        let member = overdue.find(is_safe).or_else(|| self.silence.overdue(now, fleet_state))?;
        fleet_state.retirement(member, self.me)
    }

    fn presence(&self, now: Micros, member: MemberId) -> Presence {
        match self.down_since.get(&member) {
            None => Presence::Up,
            Some(since) if now < since + VOTER_GONE => Presence::Away,
            Some(_) => Presence::Gone,
        }
    }

    fn better_voters(&self, now: Micros, fleet_state: &FleetState) -> Option<Decree> {
        let presence = |id| self.presence(now, id);
        let members: Vec<_> = fleet_state
            .members()
            .filter(|(id, _)| !fleet_state.wants_no_seat(*id))
            .map(|(id, m)| Candidate { id, region: &m.member_info.region, presence: presence(id) })
            .collect();
        let current: BTreeSet<_> = fleet_state.voters().iter().copied().collect();
        let desired = desired_voters(&current, &members);
        if desired == current || !fleet_state.may_seat(desired.len()) {
            return None;
        }
        let mut seated = Vec::from_iter(desired);
        // A sole voter may need every member to recover its votes. So it first sits beside those who are
        // leaving, and unseats them itself once it has recovered.
        match seated[..] {
            [sole] if !current.contains(&sole) => {
                seated.extend(current.iter().take(MAX_VOTERS - 1));
            }
            [sole] if sole != self.me || !self.has_all_votes => return None,
            _ => {}
        }
        if let [_, _] = seated[..] {
            // A sole voter stays the first of its pair.
            seated.sort_by_key(|id| !current.contains(id));
        }
        Some(Decree::Voters(seated))
    }

    fn seal(&self, now: Micros, fleet_state: &FleetState) -> Option<Decree> {
        if now < self.seal_at || !fleet_state.awaits_seal() {
            return None;
        }
        let seal = fleet_state.next_seal()?;
        // If this disk was rolled back, the members may have reported on another copy's origin
        // without knowing of this one. They know of it once they have applied a decree from it.
        let is_own = |end: &HlcTimestamp| fleet_state.origins()[&end.origin].member == self.me;
        if seal.ends.iter().any(is_own) && fleet_state.members().nth(1).is_some() {
            let Some(first) = self.first_published else {
                return Some(Decree::Voters(fleet_state.voters().to_vec()));
            };
            if fleet_state.members().any(|(_, member)| member.report().decree < first) {
                return None;
            }
        }
        Some(Decree::Seal(seal))
    }
}
