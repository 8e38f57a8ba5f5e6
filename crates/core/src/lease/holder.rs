//! One member's leases: their timers, and when readers may see them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::RangeInclusive;

use super::{LeaseId, Outlook};
use crate::ids::{MILLI, MemberId, Micros, SECOND};

/// The seconds that a lease may last without a renewal.
pub const TTLS: RangeInclusive<u64> = 2..=60;
/// The most that one tick counts. The host must tick more often, on a thread that answers renewals.
pub const MAX_STEP: Micros = 250 * MILLI;
/// No janitor can prove a shorter silence.
const ABSENCE: Micros = 2 * SECOND;
/// For this long after an absence, a renewal may be an old one, from an agent that has since died.
const BACKLOG: Micros = 2 * SECOND;
/// Peers do not all seem to go at once. This long after a cut is noticed, those that are left share it.
const SETTLING: Micros = 2 * SECOND;
/// A member knows by then whether it was alone when it wrote a row.
const HINDSIGHT: Micros = 3 * SECOND;

/// A run's leases. Each start makes a new one, so timers are then full.
#[derive(Debug)]
pub struct Holder {
    member: MemberId,
    /// The time in which the node has answered. Timers go by this.
    answered: Micros,
    last_answer: Micros,
    /// Renewals show that an agent lives once `answered` has reached this.
    proves_from: Micros,
    /// By nonce.
    leases: BTreeMap<u64, Lease>,
    /// Each of those once, at or before its end. A renewal does not touch this.
    queue: BinaryHeap<Reverse<(Micros, u64)>>,
    /// The leases whose agents have not been heard since the last [fear](Self::fear).
    unheard: BTreeSet<u64>,
    /// The leases that have ended, and whose rows have yet to be deleted.
    ended: BTreeSet<u64>,
    /// Counts the reasons to fear that a janitor has deleted the presence row unseen, and how many
    /// of them the latest row came after.
    fears: (u64, u64),
    row: Row,
    had_voters: bool,
    is_alone: bool,
    /// When it will know whether it has peers on its side of the cut that it has noticed.
    settles_at: Option<Micros>,
    running_neighbours: usize,
}

/// Whether janitors can have hidden the member by its latest presence row.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Row {
    Seen,
    /// It was put back at this time, which is noted at the next look.
    New(Option<Micros>),
    /// It was put back while the member was alone, for its own readers' sake.
    Unseen,
}

#[derive(Debug)]
struct Lease {
    ttl: u64,
    ends: Micros,
    /// When it was granted or found, on the steady clock.
    since: Micros,
}

impl Holder {
    pub fn new(member: MemberId, now: Micros) -> Self {
        Self {
            member,
            answered: 0,
            last_answer: now,
            proves_from: 0,
            leases: BTreeMap::new(),
            queue: BinaryHeap::new(),
            unheard: BTreeSet::new(),
            ended: BTreeSet::new(),
            fears: (1, 0),
            row: Row::Seen,
            had_voters: false,
            is_alone: false,
            settles_at: None,
            running_neighbours: 0,
        }
    }

    pub fn member(&self) -> MemberId {
        self.member
    }

    /// How many leases have not ended.
    pub fn count(&self) -> usize {
        self.leases.len()
    }

    pub fn holds(&self, id: LeaseId) -> bool {
        id.holder == self.member && self.leases.contains_key(&id.nonce)
    }

    /// Whether it holds a lease, or has yet to delete it.
    pub fn has_rows_of(&self, id: LeaseId) -> bool {
        self.holds(id) || id.holder == self.member && self.ended.contains(&id.nonce)
    }

    /// Call it while the node answers renewals and speaks for its member, and only then.
    pub fn tick(&mut self, now: Micros) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_answer, now));
        self.answered += gap.min(MAX_STEP);
        if gap >= ABSENCE {
            self.proves_from = self.answered + BACKLOG;
            self.fear();
        }
        while let Some(&Reverse((at, nonce))) = self.queue.peek()
            && at <= self.answered
        {
            self.queue.pop();
            match self.leases.get(&nonce).map(|it| it.ends) {
                Some(ends) if ends > self.answered => self.queue.push(Reverse((ends, nonce))),
                Some(_) => self.end(LeaseId { holder: self.member, nonce }),
                None => {}
            }
        }
    }

    /// The member may be hidden. A new presence row would show every lease, so each agent must be heard first.
    fn fear(&mut self) {
        self.unheard = self.leases.keys().copied().collect();
        self.fears.0 += 1;
    }

    /// The next tick may count time from before this moment, so the timer gets that too.
    fn end_of(&self, ttl: u64) -> Micros {
        self.answered + ttl * SECOND + MAX_STEP
    }

    /// Begins to time a lease whose row has been committed.
    pub fn grant(&mut self, now: Micros, id: LeaseId, ttl: u64) {
        if id.holder == self.member {
            self.adopt(now, id.nonce, ttl);
            self.renew(id).inspect(|_| _ = self.unheard.remove(&id.nonce));
        }
    }

    fn adopt(&mut self, now: Micros, nonce: u64, ttl: u64) {
        if !self.leases.contains_key(&nonce) && !self.ended.contains(&nonce) {
            let ends = self.end_of(ttl);
            self.leases.insert(nonce, Lease { ttl, ends, since: now });
            self.queue.push(Reverse((ends, nonce)));
            self.unheard.insert(nonce);
        }
    }

    /// Gives the lease's TTL, unless it has ended or is another member's.
    pub fn renew(&mut self, id: LeaseId) -> Option<u64> {
        let ttl = self.leases.get(&id.nonce).filter(|_| id.holder == self.member)?.ttl;
        self.leases.get_mut(&id.nonce)?.ends = self.end_of(ttl);
        if self.answered >= self.proves_from {
            self.unheard.remove(&id.nonce);
        }
        Some(ttl)
    }

    /// Ends one of this member's leases. No renewal succeeds from now on.
    pub fn end(&mut self, id: LeaseId) {
        if id.holder == self.member {
            self.leases.remove(&id.nonce);
            self.ended.insert(id.nonce);
        }
    }

    /// The leases to delete, each together with its rows.
    pub fn ended(&self) -> impl Iterator<Item = LeaseId> {
        self.ended.iter().map(|nonce| LeaseId { holder: self.member, nonce: *nonce })
    }

    /// Says that those deletes are committed. No read for [`Self::match_table`] may be under way.
    pub fn deleted(&mut self, ids: &[LeaseId]) {
        for id in ids {
            self.ended.remove(&id.nonce);
            self.unheard.remove(&id.nonce);
        }
    }

    /// Takes in this member's leases and their TTLs, from a read of the table that `began` then. The
    /// table may have more, after a start or a late write, or fewer, if it was dropped.
    pub fn match_table(&mut self, began: Micros, rows: &BTreeMap<u64, u64>) {
        let missing =
            self.leases.iter().filter(|it| it.1.since < began && !rows.contains_key(it.0));
        for nonce in Vec::from_iter(missing.map(|it| *it.0)) {
            self.end(LeaseId { holder: self.member, nonce });
        }
        rows.iter().for_each(|(nonce, ttl)| self.adopt(began, *nonce, *ttl));
    }

    /// Notices a cut whose far side could hide this member. That side's delete will arrive at the heal,
    /// and must find that its row has been replaced, or this side would lose sight of its leases.
    ///
    /// A member that is alone has no side. It replaces its row only once it is back and has heard each agent.
    pub fn observe(&mut self, outlook: &Outlook) {
        let (running, all) = outlook.region;
        let has_lost_region = running < self.running_neighbours && 2 * running <= all;
        let has_lost_voters = self.had_voters && !outlook.has_voters;
        let has_lost_touch = has_lost_region || has_lost_voters;
        let was_alone = std::mem::replace(&mut self.is_alone, outlook.is_alone);
        if has_lost_touch {
            self.settles_at.get_or_insert(outlook.now + SETTLING);
        }
        let is_cut_off = self.settles_at.take_if(|at| *at <= outlook.now).is_some();
        if is_cut_off && self.is_alone || was_alone && !self.is_alone {
            self.fear();
        } else if is_cut_off {
            // It awaits no agent, or one that is dead would hide the rest from this side at the heal.
            self.fears.0 += 1;
        }
        self.row = match self.row {
            Row::New(_) if self.is_alone || was_alone => Row::Unseen,
            Row::New(Some(at)) if outlook.now >= at + HINDSIGHT => Row::Seen,
            Row::New(None) => Row::New(Some(outlook.now)),
            row => row,
        };
        (self.had_voters, self.running_neighbours) = (outlook.has_voters, running);
    }

    /// Whether to delete the presence row that it has. The member is back, and no janitor has done that.
    pub fn must_withdraw(&self) -> bool {
        self.row == Row::Unseen && !self.is_alone && !self.may_show()
    }

    /// Whether a new presence row would show no agent that died while the node was away.
    pub fn may_show(&self) -> bool {
        self.unheard.is_empty()
    }

    /// Says whether to replace the member's presence rows with a new one. Once that is committed,
    /// pass the result to [`Self::replaced`], or to [`Self::put_back`] if it had none.
    pub fn wants_presence(&self, has_row: bool) -> Option<u64> {
        let is_wanted = !has_row || self.fears.0 > self.fears.1 && !self.is_alone;
        (is_wanted && self.may_show() && !self.leases.is_empty()).then_some(self.fears.0)
    }

    /// What to pass to [`Self::replaced`], for a first row that is written with a lease.
    pub fn fears(&self) -> u64 {
        self.fears.0
    }

    pub fn replaced(&mut self, fears: u64) {
        (self.fears.1, self.row) = (fears, Row::Seen);
    }

    pub fn put_back(&mut self, fears: u64) {
        (self.fears.1, self.row) = (fears, Row::New(None));
    }
}
