//! A running member's chores: reporting, and proposing the decrees that nobody has to ask for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use crate::control::{Card, Decree, Report};
use crate::council::{Candidate, Presence, desired_voters};
use crate::ids::{MILLI, MemberId, Micros, SECOND, Stamp};
use crate::ledger::Ledger;

/// A voter that has been down for this long gives its seat to a member that is up.
const VOTER_GONE: Micros = 60 * SECOND;
/// Transactions of an ended origin spread only once a report vouches for them.
const CLAIM_WITHIN: Micros = 500 * MILLI;
/// A decree that is on its way has this long to free what is withheld.
pub const REOPEN_AFTER: Micros = SECOND;
/// How long a replacement waits for each that is ahead of it and passes no decree, and at most.
const TURN: Micros = 2 * SECOND;
const LONGEST_TURN: Micros = 30 * SECOND;

/// How often members report while something awaits a seal. A marker goes about four periods
/// after its delete. Up to 900 members, the fleet's reports stay near twenty a second.
pub fn report_period(ledger: &Ledger) -> Micros {
    (ledger.members().count() as Micros * 50 * MILLI).clamp(3 * SECOND, 45 * SECOND)
}

#[derive(Debug)]
pub struct Upkeep {
    me: MemberId,
    retire_after: Option<Micros>,
    report_at: Micros,
    claim_at: Option<Micros>,
    seal_at: Micros,
    /// The number of the first decree that this run published.
    pub first_published: Option<u64>,
    /// While this member has another to retire: the latest decree, and since when.
    replacing: Option<(u64, Micros)>,
    down_since: BTreeMap<MemberId, Micros>,
    rng: fastrand::Rng,
}

impl Upkeep {
    pub fn new(me: MemberId, retire_after: Option<Micros>, rng: fastrand::Rng) -> Self {
        Self {
            me,
            retire_after,
            report_at: Micros::MAX,
            claim_at: None,
            seal_at: 0,
            first_published: None,
            replacing: None,
            down_since: BTreeMap::new(),
            rng,
        }
    }

    /// This member's next report, if one is due. The writer must apply all of `ledger` first.
    pub fn report(
        &mut self,
        now: Micros,
        ledger: &Ledger,
        behind: impl FnOnce() -> u64,
    ) -> Option<Report> {
        let period = report_period(ledger);
        if !ledger.awaits_seal() {
            self.report_at = Micros::MAX;
            return None;
        }
        // The first report comes at a random moment, so that members do not report together.
        // So does a claim, since one member's usually serves for all.
        if self.report_at > now + period {
            self.report_at = now + self.rng.u64(..period);
        }
        let unclaimed = ledger.has_ended_origins()
            && ledger.origins().keys().any(|origin| ledger.is_unclaimed(*origin));
        let soon = || now + self.rng.u64(..CLAIM_WITHIN + period / 8);
        self.claim_at = unclaimed.then(|| self.claim_at.unwrap_or_else(soon));
        if now < self.report_at && self.claim_at.is_none_or(|at| now < at) {
            return None;
        }
        (self.report_at, self.claim_at) = (now + period, None);
        Some(Report { behind: behind(), ..ledger.report() })
    }

    /// The decree that frees what this member has withheld since `since`, once that is due. Most
    /// members withhold the same, so the voters go first and the others take turns.
    pub fn reopening(&self, now: Micros, since: Micros, ledger: &Ledger) -> Option<Decree> {
        let seat = ledger.voters().iter().position(|voter| *voter == self.me);
        let turn = match seat {
            Some(seat) => seat as Micros * REOPEN_AFTER / 2,
            None => REOPEN_AFTER + self.me.0 % (report_period(ledger) / 3),
        };
        let after = ledger.term();
        (now >= since + REOPEN_AFTER + turn).then_some(Decree::Reopen { after })
    }

    /// The decree that this member should propose now, if any.
    pub fn decree(
        &mut self,
        now: Micros,
        card: &Card,
        ledger: &Ledger,
        is_alive: impl Fn(SocketAddr) -> bool,
    ) -> Option<Decree> {
        let replaced = ledger.members().find(|(id, member)| {
            member.card.address == card.address && member.card.name == card.name && *id != self.me
        });
        if let Some((id, _)) = replaced {
            return ledger.retirement(id, self.me).filter(|_| self.has_turn(now, ledger));
        }
        self.replacing = None;
        if !ledger.voters().contains(&self.me) {
            self.down_since.clear();
            return None;
        }
        // Whoever answers at an address is the member that started there last.
        let mut latest = BTreeMap::new();
        for (_, member) in ledger.members() {
            let start = latest.entry(member.card.address).or_default();
            *start = member.started.max(*start);
        }
        let down = ledger.members().filter(|(id, member)| {
            let address = member.card.address;
            let elsewhere =
                address != card.address && latest[&address] == member.started && is_alive(address);
            *id != self.me && !(member.started.is_some() && elsewhere)
        });
        let since = |id| self.down_since.get(&id).copied().unwrap_or(now);
        self.down_since = down.map(|(id, _)| (id, since(id))).collect();

        // Any voter may propose. Leaving it to the first that is up only avoids duels.
        let first_up = ledger.voters().iter().find(|voter| !self.down_since.contains_key(voter));
        if first_up != Some(&self.me) {
            return None;
        }
        self.overdue_retirement(now, ledger)
            .or_else(|| self.better_voters(now, ledger))
            .or_else(|| ledger.next_format().map(Decree::Format))
            .or_else(|| self.seal(now, ledger))
    }

    /// Whether it is this member's turn to retire the one that it replaces. Dozens that proposed at
    /// once would outbid each other and any schema change, so the earliest to start goes first.
    fn has_turn(&mut self, now: Micros, ledger: &Ledger) -> bool {
        let mut latest = BTreeMap::new();
        let mut replacements = BTreeMap::new();
        for (_, member) in ledger.members() {
            let place = (member.card.address, &member.card.name);
            if let Some(other) = latest.insert(place, member.started) {
                replacements.insert(place, member.started.max(other));
            }
        }
        let started = ledger.member(self.me).and_then(|me| me.started);
        let ahead = replacements.values().filter(|start| **start < started).count() as Micros;
        let current = self.replacing.filter(|(number, _)| *number == ledger.decree_number());
        let (_, since) = *self.replacing.insert(current.unwrap_or((ledger.decree_number(), now)));
        now >= since + LONGEST_TURN.min(ahead * TURN)
    }

    fn overdue_retirement(&self, now: Micros, ledger: &Ledger) -> Option<Decree> {
        let limit = self.retire_after?;
        let (id, _) = self.down_since.iter().find(|(_, since)| **since + limit <= now)?;
        ledger.retirement(*id, self.me)
    }

    fn better_voters(&self, now: Micros, ledger: &Ledger) -> Option<Decree> {
        let presence = |id| match self.down_since.get(&id) {
            None => Presence::Up,
            Some(since) if now < since + VOTER_GONE => Presence::Away,
            Some(_) => Presence::Gone,
        };
        let members: Vec<_> = ledger
            .members()
            .map(|(id, m)| Candidate { id, region: &m.card.region, presence: presence(id) })
            .collect();
        let current: BTreeSet<_> = ledger.voters().iter().copied().collect();
        let desired = desired_voters(&current, &members);
        (desired != current).then(|| Decree::Voters(desired.into_iter().collect()))
    }

    fn seal(&mut self, now: Micros, ledger: &Ledger) -> Option<Decree> {
        if now < self.seal_at || !ledger.awaits_seal() {
            return None;
        }
        let seal = ledger.next_seal()?;
        // If this disk was rolled back, the members may have reported on another copy's origin
        // without knowing of this one. They know of it once they have applied a decree from it.
        let is_own = |end: &Stamp| ledger.origins()[&end.origin].member == self.me;
        if seal.ends.iter().any(is_own) && ledger.members().nth(1).is_some() {
            let Some(first) = self.first_published else {
                return Some(Decree::Voters(ledger.voters().to_vec()));
            };
            if ledger.members().any(|(_, member)| member.report().decree < first) {
                return None;
            }
        }
        self.seal_at = now + report_period(ledger);
        Some(Decree::Seal(seal))
    }
}
