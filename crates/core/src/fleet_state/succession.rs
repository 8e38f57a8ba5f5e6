//! Keeps late writes out, so that a seal never leaves out something that a member holds.
//!
//! Each start depends on its member's last transaction before it, so a member's runs form a line. A
//! disk that was rolled back or cloned lacks that transaction, and its run branches off the line.
//!
//! The start of a branch is *frozen*, and so is the rest of an ended run. A node takes a frozen
//! transaction only when a running origin depends on it. If some member took it before knowing
//! better, that member's next report depends on it, and so brings it to everyone before the next
//! seal. `docs/internals/pruning.md` has more.

use std::collections::{BTreeMap, BTreeSet};

use super::{FleetState, Origin, Verdict};
use crate::control::{Control, Report, digest};
use crate::ids::{Address, HlcTimestamp, MemberId, Micros, OriginId};
use crate::txn::Txn;

/// What keeps a peer from having all that a new member's directory came with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hindrance {
    /// It lacks only the rest of running origins, which it takes from anyone, or of retired members.
    /// It takes those once the new member's start depends on them, and that member's admission either
    /// comes before the seal that closes them or shows that they are left out.
    None,
    /// It has yet to fetch a start that is in line, and whatever comes before that.
    Backlog,
    /// A member has run twice from one point, and the peer has the other run.
    Branch,
}

impl Origin {
    pub(super) fn has_rows(&self) -> bool {
        self.wrote.time > 0
    }

    /// Whether the start of `next` may follow all that is held of this run.
    fn leads_to(&self, next: &Self) -> bool {
        self.time < next.started
            && self.time <= self.claimed
            && next.outset.is_none_or(|it| self.time <= it.follows)
    }
}

impl FleetState {
    /// Whether a transaction must wait until a running origin depends on it.
    pub fn is_frozen(&self, txn: &Txn) -> bool {
        let Some(Control::Start { member, .. }) = txn.control() else {
            return self.is_ended(txn.id().origin);
        };
        let follows = |last: HlcTimestamp| {
            txn.deps().iter().any(|dep| dep.origin == last.origin && dep.time >= last.time)
        };
        self.is_superseded(*member, txn.stamp()) || !self.last_of(*member).is_none_or(follows)
    }

    /// The last transaction held of a member's newest origin.
    fn last_of(&self, member: MemberId) -> Option<HlcTimestamp> {
        let origin = self.members.get(&member)?.started?.origin;
        Some(HlcTimestamp { time: self.origins.get(&origin)?.time, origin })
    }

    /// Whether this node's runs of a member follow `last`, the other's last transaction of that member.
    /// A node may hold the rest of a line beside a start that branched off it, so holding shows nothing.
    fn follows_line(&self, last: HlcTimestamp, other: &Self) -> bool {
        let run = self.origins.get(&last.origin);
        run.map_or_else(|| self.holds(last), |it| it.claimed >= last.time)
            && !self.branches_before(last, other)
    }

    /// Whether merging the fleet state of member `owner` would bring in what is frozen here, with
    /// no running member's word for it. A snapshot shows no single transaction that depends on it.
    pub fn is_frozen_in(&self, donor: &Self, owner: MemberId) -> bool {
        let is_in_line = |member: MemberId, origin: OriginId| match self.origins.get(&origin) {
            Some(_) => !self.is_ended(origin),
            None if self.is_closed(origin) || self.is_retired(member) => false,
            None => self.last_of(member).is_none_or(|last| {
                donor.follows_line(last, self) || self.can_take_branch_of(member, donor)
            }),
        };
        let word = donor.last_of(owner).filter(|last| is_in_line(owner, last.origin));
        // An owner that has not written since a branch began may be an image that has yet to start.
        let is_vouched = |origin: OriginId, held: &Origin| {
            let is_branch = self.version(origin) == 0 && !self.is_retired(held.member);
            word.is_some_and(|last| !is_branch || held.started <= last.time)
        };
        donor.origins.iter().any(|(&origin, held)| {
            held.version > self.version(origin)
                && !is_in_line(held.member, origin)
                && !is_vouched(origin, held)
        })
    }

    /// Whether merging the donor's fleet state would let a rolled-back disk of `me` pass for its
    /// other copy, with writes that only this one holds.
    pub fn would_mask_late(&self, donor: &Self, me: MemberId) -> bool {
        let is_lacked = |(origin, version): &(_, u64)| self.version(*origin) < *version;
        // The donor takes the rest of what it knows as this member's running origin.
        let running = donor.last_of(me).map(|last| last.origin);
        let held = self.origins.iter().filter(|(origin, _)| Some(**origin) != running);
        let held: Vec<_> = held.map(|(origin, held)| (*origin, held.version)).collect();
        // A disk that the donor takes for the member passes for no other, and seals wait for it.
        donor.holdings_of(me).iter().any(is_lacked)
            && donor.lacks_late(me, &held) > 0
            && !self.is_member_for(donor, me)
    }

    /// Whether the donor has the line that `me` has branched off, and its member `owner` has not run
    /// since. With both in its fleet state, this node's reports would make the branch look in line.
    pub fn would_mask_branch(&self, donor: &Self, me: MemberId, owner: MemberId) -> bool {
        let Some(start) = self.members.get(&me).and_then(|it| it.started) else { return false };
        let is_left = |(origin, run): (&OriginId, &Origin)| {
            run.member == me && run.started < start.time && run.version > self.version(*origin)
        };
        donor.origins.iter().any(is_left) && donor.last_of(owner).is_none_or(|it| it < start)
    }

    /// Whether this node holds a start that the donor lacks, and that is not in line with the donor's
    /// last run of that member. The donor has pruned without waiting for that branch's writes, so
    /// they could revive its rows.
    pub fn holds_branch_unknown_to(&self, donor: &Self) -> bool {
        let mut unknown = self.origins.iter().filter(|(origin, _)| donor.version(**origin) == 0);
        self.has_ended_origins()
            && unknown.any(|(&origin, held)| {
                let (member, start) = (held.member, HlcTimestamp { time: held.started, origin });
                let is_apart =
                    donor.last_of(member).is_some_and(|last| !self.follows_line(last, donor));
                let is_overtaken =
                    donor.members.get(&member).is_some_and(|it| it.started > Some(start));
                // A retired member may simply have rebooted while it was cut off.
                let is_stale = donor.is_retired(member)
                    && (donor.is_sealed_away(member) || self.may_revive(held, donor.prune_point()));
                is_apart || is_overtaken || is_stale
            })
    }

    /// Whether so many voters are on branches that the donor lacks, `me` among them, that the rest could
    /// not admit them as new members. They must have passed no decree of their own.
    pub fn must_keep_seat(&self, donor: &Self, me: MemberId) -> bool {
        let has_branched = |voter: &&MemberId| {
            let Some((ours, theirs)) = self.last_of(**voter).zip(donor.last_of(**voter)) else {
                return false;
            };
            // It may have given that branch up already.
            let has_started_again = self.version(theirs.origin) == 0;
            donor.version(ours.origin) == 0
                && (has_started_again || self.branches_before(theirs, donor))
        };
        let home = |state: &Self| state.member(me).map(|it| it.member_info.address);
        let voters = donor.voters();
        voters.contains(&me)
            && has_branched(&&me)
            && 2 * voters.iter().filter(has_branched).count() >= voters.len()
            && home(self) == home(donor)
            && !self.has_moved(me)
            && donor.decree_digest(self.decree_number()) == Some(self.latest_digest())
    }

    /// Whether a run may have written rows without knowing of the deletes up to `point`, as one of a rolled-back
    /// disk may. Its own first report rules that out, and so does the last of its member.
    fn may_revive(&self, run: &Origin, point: Micros) -> bool {
        let heard = self.members.get(&run.member).map_or(0, |it| it.report().heard);
        run.has_rows() && !run.began_with(point) && heard < point
    }

    /// A start voids its member's reports, which may alone show that earlier runs' rows can revive nothing.
    /// So this one is synced with the start, and says no more than that.
    pub fn report_with_start(&self) -> Option<Report> {
        let is_needed = self.origins.iter().any(|(id, held)| held.has_rows() && self.is_ended(*id));
        is_needed.then(|| Report { heard: self.heard(), ..Report::default() })
    }

    /// Whether this is a start of `member` that is ready, and is synced only together with a report.
    pub fn comes_with_report(&self, member: MemberId, txn: &Txn) -> bool {
        matches!(txn.control(), Some(Control::Start { member: starter, .. }) if *starter == member)
            && self.check(txn) == Verdict::Ready
            && {
                let mut started = self.clone();
                started.apply(txn);
                started.report_with_start().is_some()
            }
    }

    /// What a report must follow: where each ended origin, or replaced or suspended member, stops,
    /// and the start of each member that others may know by another run.
    pub fn vouched(&self) -> Vec<HlcTimestamp> {
        let admitted_again = self.decreed.admitted.iter().filter(|(_, it)| it.again);
        let mut restarted: BTreeSet<_> = admitted_again.map(|(member, _)| *member).collect();
        let mut deps = Vec::new();
        for (&origin, held) in &self.origins {
            if !self.has_stopped(origin, held) {
                continue;
            }
            deps.push(HlcTimestamp { time: held.time, origin });
            restarted.insert(held.member);
        }
        deps.extend(restarted.into_iter().filter_map(|member| self.member(member)?.started));
        deps
    }

    pub(super) fn has_stopped(&self, origin: OriginId, held: &Origin) -> bool {
        let is_away = self.is_replaced(held.member) || self.is_suspended(held.member);
        self.is_ended(origin) || is_away
    }

    /// Where another copy of a member's disk may be running, if this one is at `address`: where the
    /// member last ran, leaving out runs at `address` during which it heard from no other member.
    pub fn former_address(&self, member: MemberId, address: Address) -> Option<Address> {
        let last = self.member(member).filter(|it| it.started.is_some())?.member_info.address;
        if last != address {
            return Some(last);
        }
        let (own, others): (Vec<&Origin>, Vec<_>) =
            self.origins.values().partition(|it| it.member == member);
        let elsewhere = own.iter().filter(|it| it.address.is_some_and(|at| at != address));
        let left = elsewhere.max_by_key(|it| it.started)?;
        let arrived = own.iter().map(|it| it.started).filter(|at| *at > left.started).min()?;
        left.address.filter(|_| others.iter().all(|it| it.time <= arrived))
    }

    /// Whether a member has run at another address since the last seal. The disk that ran there
    /// may be another copy, and still be running.
    pub fn has_moved(&self, member: MemberId) -> bool {
        let home = self.member(member).map(|it| it.member_info.address);
        let mut own = self.origins.values().filter(|it| it.member == member);
        own.any(|it| it.address.is_some() && it.address != home)
    }

    /// Names the addresses at which this node takes the voters to run.
    pub fn voters_digest(&self) -> u64 {
        let address = |voter: &MemberId| self.member(*voter).map(|it| it.member_info.address);
        digest(&self.voters().iter().map(address).collect::<Vec<_>>())
    }

    /// The highest version held of each of a member's origins that is not closed.
    pub fn holdings_of(&self, member: MemberId) -> Vec<(OriginId, u64)> {
        let own = self.origins.iter().filter(|(_, held)| held.member == member);
        own.map(|(origin, held)| (*origin, held.version)).collect()
    }

    /// The name of a member's node, even if it is retired.
    pub fn name_of(&self, member: MemberId) -> Option<&str> {
        Some(&self.members.get(&member)?.member_info.name)
    }

    /// What stands between a peer and the transactions that this directory holds and it lacks.
    /// `theirs` gives the peer's version of an origin, or `None` if it may have closed that.
    pub fn hindrance(&self, theirs: impl Fn(OriginId) -> Option<u64>) -> Hindrance {
        let mut lines = BTreeMap::<MemberId, Vec<_>>::new();
        for (&origin, held) in &self.origins {
            lines.entry(held.member).or_default().push((held, theirs(origin)));
        }
        let of_line = |(member, mut runs): (MemberId, Vec<(&Origin, Option<u64>)>)| {
            runs.sort_by_key(|(held, _)| held.started);
            let known = runs.iter().rposition(|(_, version)| *version > Some(0));
            let (earlier, line) = runs.split_at(known.unwrap_or(0));
            let (first, version) = (line[0].0, line[0].1.unwrap_or(0));
            let has_new_run = known.is_none() || line.len() > 1;
            let is_in_line =
                earlier.iter().all(|(held, it)| it.is_none_or(|it| it >= held.version))
                    && line.windows(2).all(|pair| pair[0].0.leads_to(pair[1].0))
                    && (!has_new_run || version <= first.version);
            let mut new_runs = line.iter().skip(usize::from(known.is_some()));
            let may_revive = new_runs.any(|(held, _)| self.may_revive(held, self.prune_point()));
            match (is_in_line, self.is_retired(member), has_new_run) {
                (false, ..) => Hindrance::Branch,
                (_, true, _) if may_revive => Hindrance::Branch,
                (_, true, _) => Hindrance::None,
                (.., true) => Hindrance::Backlog,
                _ => Hindrance::None,
            }
        };
        lines.into_iter().map(of_line).max().unwrap_or(Hindrance::None)
    }

    /// Whether this node has more of a retired member's line than a peer. The peer then takes its
    /// snapshot only once it has started, since nothing else vouches for that.
    pub fn has_more_of_retired(&self, theirs: impl Fn(OriginId) -> u64) -> bool {
        let mut retired = self.origins.iter().filter(|(_, held)| self.is_retired(held.member));
        retired.any(|(origin, held)| held.version > theirs(*origin))
    }

    /// How many of `member`'s holdings this node lacks, leaving out other members' running origins.
    pub fn lacks_late(&self, member: MemberId, holdings: &[(OriginId, u64)]) -> u64 {
        let is_running = |origin: &OriginId| {
            self.origins.get(origin).is_some_and(|it| it.member != member)
                && !self.is_ended(*origin)
        };
        let late = holdings.iter().filter(|(origin, _)| !is_running(origin));
        late.map(|(origin, version)| version.saturating_sub(self.version(*origin)))
            .fold(0, u64::saturating_add)
    }
}
