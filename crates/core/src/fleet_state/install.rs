//! What a donor's snapshot means for the node that receives it.

use super::{Base, DIGESTS, Decreed, FleetState, Origin};
use crate::ids::{Address, HlcTimestamp, MemberId, OriginId, TxnId};

/// How to install a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Install {
    /// Take the donor's state, merge in the local cells and tombstones whose stamps the donor's
    /// fleet state does not hold, and carry on with this fleet state. The schema is that of the
    /// side with the higher schema number.
    Merge(Box<FleetState>),
    /// Take the donor's state and fleet state as they are, keep the local transactions that the
    /// donor lacks as stranded, and start again as a new member.
    Replace,
    /// Try another donor, or this one later.
    Refuse(&'static str),
}

impl Install {
    pub(crate) const FORKED: &str = "the donor passed other decrees than this node";
}

impl Decreed {
    /// Whether each decree that it names is one that it counts.
    fn is_well_formed(&self) -> bool {
        let latest = [self.schema_number, self.epoch, self.seal_number];
        self.digests.len() as u64 == self.number.min(DIGESTS as u64)
            && latest.iter().all(|number| *number <= self.number)
            && self.retired.values().all(|number| (1..=self.number).contains(number))
    }
}

impl FleetState {
    /// Decides how member `me`, with this fleet state, installs a snapshot. `expelled` is the
    /// engine's word that the local state must not be kept.
    pub fn plan_install(&self, donor: &Self, me: MemberId, expelled: bool) -> Install {
        self.plan(donor, me, expelled, false)
    }

    /// The fleet state after merging in a donor's changes, which leave out `base`. Unlike a whole
    /// image they may come from a donor that has missed a seal, since this node keeps its own file.
    pub fn plan_changes(&self, donor: &Self, base: &Base, me: MemberId) -> Install {
        if self.is_empty() || !donor.has_changes_for(&self.base(), base) {
            return Install::Refuse("the donor's changes leave out something that this node lacks");
        }
        self.plan(donor, me, false, true)
    }

    fn plan(&self, donor: &Self, me: MemberId, expelled: bool, changes: bool) -> Install {
        if donor.is_empty() || donor.closed_out {
            return Install::Refuse("the donor is not in step with the fleet");
        }
        if !donor.decreed.is_well_formed() {
            return Install::Refuse("the donor's ledger is damaged");
        }
        if self.is_empty() {
            return Install::Merge(Box::new(donor.clone()));
        }
        if donor.fleet != self.fleet {
            return Install::Refuse("the donor belongs to another fleet");
        }
        let forked = self.has_forked(donor);
        // A copy of a disk is on no side, nor is an original that has given way to its clone.
        let is_adrift = !self.has_started(me) || expelled && !self.closed_out;
        let is_retired_there = donor.is_retired(me) && !self.is_retired(me);
        if is_retired_there && (!forked || expelled) || forked && is_adrift {
            // Decrees and seals that only this side passed do not count.
            return Install::Replace;
        }
        if forked {
            return Install::Refuse(Install::FORKED);
        }
        if let Some(why) = self.contradiction_in(donor).filter(|_| !expelled) {
            return Install::Refuse(why);
        }
        if donor.exceeds_a_term_of(self) && !self.closed_out {
            return Install::Refuse("the donor holds claims that the fleet has given up");
        }
        let missed_a_seal = donor.prune_point() < self.prune_point();
        // An expelled node merges nothing, and may hold the only copy of that seal.
        let may_drop_seal = || expelled && self.has_sealed_only_writes_of(donor);
        if missed_a_seal && (!changes || donor.is_left_out_by(self)) && !may_drop_seal() {
            return Install::Refuse("the donor may lack deletes whose markers are gone here");
        }
        let expelled = expelled || self.exceeds_a_term_of(donor);
        if !(expelled || self.is_retired(me) || self.closed_out || self.is_left_out_by(donor)) {
            let merged = if missed_a_seal { donor.merged(self) } else { self.merged(donor) };
            return Install::Merge(Box::new(merged));
        }
        // A decree that only this node holds is still with the other voters, if there were any.
        // A donor that lacks several is stale, and writes that the fleet holds would be stranded.
        let was_sole_voter = donor.voters() == [me] && self.is_retired(me);
        let cast_out_by_decree = self.is_retired(me) || self.closed_out;
        let lacked = self.decree_number().saturating_sub(donor.decree_number());
        if cast_out_by_decree && lacked > u64::from(!was_sole_voter) {
            return Install::Refuse("the donor lacks decrees that this node knows");
        }
        Install::Replace
    }

    /// Whether the donor holds every row change that this node's seals cover.
    fn has_sealed_only_writes_of(&self, donor: &Self) -> bool {
        self.decreed.forgotten <= donor.prune_point()
            && donor.holds_writes_of(self, self.prune_point())
    }

    /// What the fleet state of a donor that has not forked says that cannot be so. Only damage or a
    /// bug leads there, and neither may spread.
    fn contradiction_in(&self, donor: &Self) -> Option<&'static str> {
        if self.closed_out {
            return None;
        }
        let (ours, theirs) = (&self.decreed, &donor.decreed);
        let agree = ours.prune_point == theirs.prune_point
            && ours.voters == theirs.voters
            && ours.evictions == theirs.evictions
            && ours.departures == theirs.departures
            && ours.retired == theirs.retired
            && ours.schema_number == theirs.schema_number;
        if ours.number == theirs.number && !agree {
            return Some("the donor's ledger differs from this node's after the same decrees");
        }
        // A node that has applied a seal knows by itself whether that left anything out.
        let is_known = theirs.seal_number <= ours.number;
        let is_mutual = ours.seal_number <= theirs.number && donor.is_left_out_by(self);
        (is_known && self.is_left_out_by(donor) || is_mutual)
            .then_some("the donor's ledger contradicts a seal that both have applied")
    }

    /// Whether nothing but the donor's fleet state says that this node's state must go, and that
    /// cannot be right or some other member could say otherwise.
    pub fn needs_second_opinion(&self, donor: &Self, me: MemberId) -> bool {
        let is_decreed = self.is_retired(me) || self.closed_out;
        let has_others = self.members().filter(|(id, _)| *id != me).nth(1).is_some();
        !is_decreed && (has_others || self.is_member_for(donor, me))
    }

    /// Whether the donor counts `me` as a member, and this disk has all that it knows of that member's last run.
    /// Seals wait for such a member's reports, so none can have left out anything that it holds.
    pub fn is_member_for(&self, donor: &Self, me: MemberId) -> bool {
        let latest = donor.member(me).and_then(|member| member.started);
        latest.is_some_and(|HlcTimestamp { origin, .. }| {
            self.origins.contains_key(&origin) && self.version(origin) >= donor.version(origin)
        })
    }

    /// Whether this node holds any transaction that the other lacks.
    pub fn is_ahead_anywhere(&self, other: &Self) -> bool {
        self.decree_number() > other.decree_number()
            || self.origins.iter().any(|(origin, held)| held.version > other.version(*origin))
    }

    /// Of each other member's origin that the donor has yet to get more of, this node's last
    /// transaction and the member's address.
    pub fn awaited_by(&self, donor: &Self, me: MemberId) -> Vec<(TxnId, Address)> {
        let awaited = |(&origin, held): (&OriginId, &Origin)| {
            // A run that the donor has never seen may be a branch, and never come.
            let (has_no_rows, is_sealed) =
                (held.wrote.time == 0, held.started <= donor.prune_point());
            let is_over = donor.is_closed(origin)
                || !donor.origins.contains_key(&origin) && (has_no_rows || is_sealed)
                || donor.is_retired(held.member);
            let id = TxnId { origin, version: held.version };
            let author = donor.member(held.member).filter(|_| held.member != me)?;
            (!is_over && !donor.contains(id)).then_some((id, author.member_info.address))
        };
        self.origins.iter().filter_map(awaited).collect()
    }

    /// Whether this node holds something that the other's seals left out.
    fn is_left_out_by(&self, other: &Self) -> bool {
        self.origins.iter().any(|(&origin, held)| match other.decreed.closed.get(&origin) {
            Some(end) => held.version > end.version,
            None => {
                !other.origins.contains_key(&origin)
                    && (held.started <= other.prune_point() || other.is_sealed_away(held.member))
            }
        })
    }

    /// The fleet state of a node that had applied the transactions of both.
    fn merged(&self, donor: &Self) -> Self {
        let mut merged = donor.clone();
        if self.decree_number() > donor.decree_number() {
            merged.decreed = self.decreed.clone();
        }
        merged.clock = donor.clock.max(self.clock);
        merged.level = donor.level.max(self.level);
        merged.apart = donor.apart.max(self.apart);
        merged.last_rows = donor.last_rows.max(self.last_rows);
        for (&origin, held) in self.origins.iter().filter(|(origin, _)| !donor.is_closed(**origin))
        {
            let both = merged.origins.get_or_insert_with(origin, || *held);
            both.resigns = if held.version > both.version { held.resigns } else { both.resigns };
            (both.version, both.time) = (both.version, both.time).max((held.version, held.time));
            both.address = both.address.or(held.address);
            both.wrote = both.wrote.max(held.wrote);
            both.outset = both.outset.max(held.outset);
            both.claimed = both.claimed.max(held.claimed);
            both.understands = both.understands.max(held.understands);
        }
        for (&id, member) in self.members.iter().filter(|(id, _)| !donor.is_sealed_away(**id)) {
            let both = merged.members.get_or_insert_with(id, || member.clone());
            both.joined = both.joined.min(member.joined);
            if member.started > both.started {
                (both.started, both.member_info) = (member.started, member.member_info.clone());
                both.report = member.report;
            } else if member.started == both.started && member.report.0 > both.report.0 {
                both.report = member.report;
            }
        }
        self.keys.iter().for_each(|(member, named)| merged.note_key(*member, *named));
        self.notices.iter().for_each(|(member, notice)| merged.note_notice(*member, *notice));
        merged.merge_replayed(self);
        merged.merge_starts(self);
        merged.namers.merge(&self.namers);
        merged.note_sealed_for_bundles(self.since_6.sealed_for_bundles);
        merged.forget_keys();
        merged
    }
}
