//! Decides whether a node goes on pulling or takes a snapshot, and whom it asks for one.
//!
//! The methods that return a `bool` say whether the search for a donor starts now. The engine then
//! asks its nearest peers for their summaries, and they have a moment to answer.

use std::cmp::Reverse;

use super::anti_entropy::{SHORT_GAP, Surroundings};
use super::forecast::{Forecast, Meter, Speed, Standpoint};
use super::views::{VIEW_LIFE, View, Views, by_distance};
use crate::engine::delivery::inbox::MAX_ARREARS_BYTES;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, Micros, SECOND, TxnId};
use crate::wire::{Rest, Standing, VersionVector, Want};

/// When one log lacks something, other peers have this long to supply it before a snapshot.
const GONE_GRACE: Micros = SECOND;
/// Or this long, if all who are known to hold it have said the same. Others have answered by then.
const ALL_GONE_GRACE: Micros = 300 * MILLI;
/// An overrun node asks around for this long first. What it lacks is recent, so only the logs of peers that
/// have merged a snapshot lack it, and each that joined them would mislead the next.
const OVERRUN_GONE_GRACE: Micros = 3 * SECOND;
/// A node counts as overrun for this long after its inbox was swamped, or after the replay that followed.
const OVERRUN_LIFE: Micros = 3 * SECOND;
/// A log that has lost this many transactions was cut back, and the others will have been too.
const TRIMMED: u64 = 2000;
/// When a snapshot is plainly needed, nearer peers have this long to offer themselves.
const DONOR_GRACE: Micros = 50 * MILLI;
/// How long pulls may bring a node no nearer to the fleet's prune point.
const TRAILING_PATIENCE: Micros = 3 * SECOND;
/// How often a replay is weighed against a snapshot, besides after each answer.
const REVIEW: Micros = 100 * MILLI;
/// A new connection across the world takes about this long for a first answer.
const FIRST_ANSWER: Micros = 2500 * MILLI;
/// After that, it takes this long to learn how much all peers have left.
const SIZING: Micros = 1200 * MILLI;
const SNAPSHOT_RETRY: Micros = SECOND;
/// For this long, the time that a snapshot took counts against taking another.
const SNAPSHOT_MEMORY: Micros = 60 * SECOND;

#[derive(Debug, Default)]
pub struct Planner {
    snapshot: Snapshot,
    /// No snapshot is asked for before this time.
    rests_until: Micros,
    meter: Meter,
    forecast: Option<Forecast>,
    sizing_until: Micros,
    review_at: Micros,
    overrun_until: Micros,
    /// When a log first lacked what this node wanted, since it was overrun and since its last long answer.
    gone_since: Option<Micros>,
    /// When the catch-up began that the last snapshot was a part of.
    behind_since: Micros,
    /// About the time of the newest stamp then.
    began_with: Micros,
    /// When the last snapshot began and ended.
    last_snapshot: (Micros, Micros),
    /// Until then, what a peer's log lacks is taken for another side of the partition just merged.
    merging_until: Micros,
    /// The donor of nodes of this one's side that are merging, and until when that counts.
    followed: Option<(Address, Micros)>,
    /// While behind the fleet's seals or decrees: how far it has got, and since when.
    trailing: Option<(Micros, Micros)>,
}

#[derive(Debug, Default)]
enum Snapshot {
    #[default]
    Unneeded,
    /// Unless all of `unless` make progress first. The logs of the peers in `gone` lack those.
    Due { at: Micros, ahead: Address, unless: Vec<Want>, gone: Vec<Address> },
    /// Since this time.
    Running(Micros),
}

/// A pull whose answer has ended.
pub struct Answer {
    pub from: Address,
    pub wants: Vec<Want>,
    pub rest: Rest,
    pub link: Speed,
    pub is_long: bool,
}

impl Planner {
    pub fn deadline(&self) -> Option<Micros> {
        if let Snapshot::Due { at, .. } = self.snapshot { Some(at) } else { None }
    }

    pub fn is_snapshot_running(&self) -> bool {
        matches!(self.snapshot, Snapshot::Running(_))
    }

    /// Whether a snapshot is on its way, or may yet be called for by the first long answers. The oldest
    /// of those began at `answer_since`.
    pub fn may_skip_backlog(&self, now: Micros, answer_since: Option<Micros>) -> bool {
        match (&self.snapshot, &self.forecast) {
            (Snapshot::Due { .. } | Snapshot::Running(_), _) => true,
            (_, Some(_)) => now < self.sizing_until,
            (_, None) => answer_since.is_some_and(|since| now < since + FIRST_ANSWER),
        }
    }

    /// Whether the peer has sealed history that pulls do not bring. Origins that it has closed are
    /// not in its summary. Pulls get a chance all the same, since the fleet goes on sealing while a
    /// snapshot travels, and the next would arrive just as late.
    pub fn is_sealed_off(
        &mut self,
        now: Micros,
        summary: &VersionVector,
        held: &FleetState,
    ) -> bool {
        let heard = held.heard();
        // A decree may lie in an origin that only this node knows to be over, so nobody vouches for it.
        let frozen = |(origin, version): &(_, u64)| {
            held.is_ended(*origin) && held.version(*origin) < *version
        };
        let progress = if summary.prune_point > heard {
            heard
        } else if summary.decree > held.decree_number() && summary.held.iter().any(frozen) {
            held.decree_number()
        } else {
            return false;
        };
        let since =
            self.trailing.filter(|(then, _)| *then == progress).map_or(now, |(_, since)| since);
        self.trailing = Some((progress, since));
        held.is_empty() || now >= since + TRAILING_PATIENCE
    }

    pub fn on_summary(
        &mut self,
        now: Micros,
        (from, standing): (Address, Standing),
        (is_sealed_off, is_followed): (bool, bool),
        around: &Surroundings,
    ) -> bool {
        let is_needed = match standing {
            Standing::Ready => around.expelled || is_sealed_off || is_followed,
            // It may be waiting for this node's transactions, when a whole fleet starts.
            Standing::Starting => is_sealed_off && !around.expelled,
            Standing::Outsider => false,
        };
        is_needed && self.plan(now, DONOR_GRACE, from, Vec::new())
    }

    pub fn on_answer(
        &mut self,
        now: Micros,
        answer: Answer,
        views: &Views,
        around: &Surroundings,
    ) -> bool {
        let Answer { from, wants, rest, link, is_long } = answer;
        // One answer may cover few of the origins, and summaries show the rest.
        let mut is_first = false;
        if is_long || matches!(rest, Rest::More(_)) {
            let began = if now < self.merging_until { self.behind_since } else { now };
            is_first = self.forecast.is_none() && matches!(rest, Rest::More(_)) && around.ready;
            if is_first {
                self.sizing_until = now + SIZING;
            }
            self.forecast.get_or_insert_with(|| {
                self.meter.on_replay_begun(now);
                Forecast::new(began)
            });
            (self.review_at, self.gone_since) = (0, None);
        }
        if let Some(forecast) = &mut self.forecast {
            // An empty answer that leaves nothing may only mean that the peer is busy.
            if link.bytes > 0 || rest != Rest::Nothing {
                forecast.on_answer(now, from, &wants, rest);
            }
            if is_long {
                forecast.time_link(now, link);
            }
        }
        is_first || rest == Rest::Gone && self.on_gone(now, (from, wants), views, around)
    }

    /// A peer holds what was wanted, but its log does not.
    fn on_gone(
        &mut self,
        now: Micros,
        (from, wants): (Address, Vec<Want>),
        views: &Views,
        around: &Surroundings,
    ) -> bool {
        let starting = views.get(&from).filter(|view| view.summary.standing == Standing::Starting);
        // Its snapshot would pass for its member's word, and it may yet prove to hold a branch.
        // But it may be waiting for this node to take a whole run, and its fleet state shows if
        // that is safe.
        if let Some(view) = starting.filter(|_| around.ready && wants.iter().all(|it| it.after > 0))
        {
            // It may have started since, which a new summary would show.
            return now >= view.seen_at + REVIEW;
        }
        if self.is_overrun(now) && now < *self.gone_since.get_or_insert(now) + OVERRUN_GONE_GRACE {
            return false;
        }
        if let Snapshot::Due { at, unless, gone, .. } = &mut self.snapshot
            && unless
                .iter()
                .any(|old| wants.iter().any(|it| (it.origin, it.after) == (old.origin, old.after)))
        {
            gone.push(from);
            let may_serve = |(peer, view): (&Address, &View)| {
                !gone.contains(peer)
                    && unless.iter().any(|it| view.summary.version(it.origin) > it.after)
            };
            if now + GONE_GRACE >= *at + ALL_GONE_GRACE && !views.iter().any(may_serve) {
                *at = now;
            }
        }
        // What was written since the catch-up began is in its author's log, if not in those of others
        // who have merged it.
        let origins = around.inbox.admitted().origins();
        let is_new = |want: &Want| {
            now < self.merging_until
                && origins.get(&want.origin).is_some_and(|it| it.time >= self.began_with)
        };
        // A pull may ask for far more than the peer has.
        let held_there =
            |want: &Want| views.get(&from).map_or(0, |it| it.summary.version(want.origin));
        let counts = wants
            .iter()
            .filter(|it| !is_new(it))
            .map(|it| held_there(it).min(it.until).saturating_sub(it.after));
        let count = counts.fold(0, u64::saturating_add);
        let is_trimmed = around.may_save_time && count >= TRIMMED;
        let goes_on = around.ready && count > SHORT_GAP && now < self.merging_until;
        self.plan(now, if is_trimmed || goes_on { DONOR_GRACE } else { GONE_GRACE }, from, wants)
    }

    /// A joiner has dropped rows that were pushed, or that a peer of 0.5.0 has served. It needs no snapshot
    /// if it starts in time to pull them.
    pub fn on_barred(&mut self, now: Micros, from: Address, id: TxnId) -> bool {
        let want = Want { origin: id.origin, after: id.version - 1, until: id.version };
        self.plan(now, GONE_GRACE, from, vec![want])
    }

    /// Others of this node's side have begun to merge a snapshot of this donor. Nodes judge a gap a
    /// little differently and at different times, but one that replayed it would be out of step.
    pub fn follow(&mut self, now: Micros, donor: Address) {
        self.followed = Some((donor, now + FIRST_ANSWER));
    }

    /// Whether to take a snapshot of this peer, should its summary show that it was cut off.
    pub fn follows(&self, now: Micros, peer: Address) -> bool {
        self.followed.is_some_and(|(donor, until)| donor == peer && now < until)
            && !self.meter.is_strained(now)
    }

    /// Whether this node is behind because live writes came faster than it could apply them.
    pub fn is_overrun(&self, now: Micros) -> bool {
        now < self.overrun_until
    }

    pub fn meter(&mut self) -> &mut Meter {
        &mut self.meter
    }

    /// Gives a peer that is ahead, if a slow replay starts the search for a donor.
    pub fn review_replay(&mut self, now: Micros, around: &Surroundings) -> Option<Address> {
        let Surroundings { inbox, may_save_time, takes_changes, .. } = *around;
        self.meter.set_loaded(now, inbox.is_writer_loaded());
        let goes_on = self.is_overrun(now) && self.forecast.is_some();
        if goes_on || self.meter.is_strained(now) && inbox.is_swamped() {
            self.overrun_until = now + OVERRUN_LIFE;
        } else if !self.is_overrun(now) {
            self.gone_since = None;
        }
        if self.forecast.is_none() || now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW;
        let waiting = inbox.waiting_len();
        let is_digested = waiting < MAX_ARREARS_BYTES as u64;
        self.forecast.take_if(|forecast| forecast.is_over(now, &self.meter, is_digested));
        let (began, ended) = self.last_snapshot;
        let last_took = if now < ended + SNAPSHOT_MEMORY { ended - began } else { 0 };
        let forecast = self.forecast.as_ref()?;
        let lacks_old = forecast.lacked().any(|origin| inbox.may_be_backlog(origin));
        let bytes = inbox.paced_bytes_per_second(now, lacks_old).unwrap_or(0);
        let pace = Speed { bytes, time: SECOND };
        let (is_serving, is_overrun) = (around.ready, self.is_overrun(now));
        let node = Standpoint {
            waiting,
            pace,
            is_serving,
            is_overrun,
            lacks_old,
            takes_changes,
            last_took,
        };
        let donor = forecast.donor(now, &self.meter, node)?;
        (may_save_time && self.plan(now, DONOR_GRACE, donor, Vec::new())).then_some(donor)
    }

    /// Asks for this peer's snapshot, unless another is on its way.
    pub fn demand(&mut self, now: Micros, donor: Address) {
        self.plan(now, 0, donor, Vec::new());
    }

    fn plan(&mut self, now: Micros, grace: Micros, ahead: Address, unless: Vec<Want>) -> bool {
        let at = now + grace;
        let is_sooner = match self.snapshot {
            Snapshot::Unneeded => self.rests_until <= now,
            Snapshot::Due { at: planned, .. } => at < planned,
            Snapshot::Running(_) => false,
        };
        if is_sooner {
            self.snapshot = Snapshot::Due { at, ahead, unless, gone: vec![ahead] };
        }
        is_sooner
    }

    /// Starts a snapshot that is due, and gives its donors, the best first.
    pub fn start(
        &mut self,
        now: Micros,
        views: &Views,
        around: &Surroundings,
    ) -> Option<Vec<Address>> {
        let Snapshot::Due { at, ahead, unless, .. } = &self.snapshot else { return None };
        if now < *at {
            return None;
        }
        let held = around.inbox.admitted();
        let stuck: Vec<_> =
            unless.iter().filter(|it| held.version(it.origin) == it.after).collect();
        if !unless.is_empty() && stuck.is_empty() {
            self.snapshot = Snapshot::Unneeded;
            return None;
        }
        let donors = rank_donors(*ahead, &stuck, views, around);
        if now >= self.merging_until {
            self.behind_since = self.forecast.as_ref().map_or(now, Forecast::began);
            self.began_with = held.clock().saturating_sub(SECOND);
        }
        self.snapshot = Snapshot::Running(now);
        Some(donors)
    }

    /// After a partition of many sides one snapshot is not enough, so the next need not wait.
    pub fn on_installed(&mut self, now: Micros) {
        (self.forecast, self.followed) = (None, None);
        self.on_failed(now);
        (self.rests_until, self.merging_until) = (now, now + VIEW_LIFE);
    }

    pub fn on_failed(&mut self, now: Micros) {
        if let Snapshot::Running(began) = std::mem::take(&mut self.snapshot) {
            self.last_snapshot = (began, now);
        }
        (self.rests_until, self.trailing) = (now + SNAPSHOT_RETRY, None);
        self.forecast.iter_mut().for_each(|it| it.postpone(now));
    }
}

/// A donor is as far ahead as the peer that showed the need, give or take live changes. Those with
/// the most to give come first, since each further snapshot costs as much again, and then the nearest.
fn rank_donors(
    ahead: Address,
    stuck: &[&Want],
    views: &Views,
    around: &Surroundings,
) -> Vec<Address> {
    let held = around.inbox.admitted();
    let model = views.get(&ahead).map(|view| &view.summary);
    let enough = model.map_or(u64::MAX, |summary| summary.lacked_by(held) / 10 * 9);
    let sealed = model.is_some_and(|summary| summary.prune_point > held.heard());
    let suits = |summary: &VersionVector| {
        summary.standing == Standing::Ready
            && summary.prune_point >= held.prune_point()
            && (!sealed || summary.prune_point > held.heard())
            && summary.lacked_by(held) >= enough
            && (stuck.is_empty() || stuck.iter().any(|it| summary.version(it.origin) > it.after))
    };
    let others = views.iter().filter(|(peer, view)| **peer != ahead && suits(&view.summary));
    let donors = others.map(|(peer, _)| *peer).chain([ahead]).collect();
    let mut donors = by_distance(donors, around.nearest);
    let gain = |peer: &_| views.get(peer).map_or(0, |it| it.summary.lacked_by(held));
    let most = donors.iter().map(gain).max().unwrap_or(0) / 10 * 9;
    donors.sort_by_cached_key(|peer| Reverse(gain(peer).min(most)));
    donors
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::delivery::inbox::Inbox;
    use crate::ids::OriginId;
    use crate::wire::Left;

    #[test]
    fn an_overrun_node_turns_to_a_snapshot_only_once_no_log_has_served_it_for_a_while() {
        let (from, inbox) = (Address::from(([127, 0, 0, 1], 1)), Inbox::new(FleetState::default()));
        let around = Surroundings {
            inbox: &inbox,
            nearest: &[],
            ready: true,
            expelled: false,
            may_save_time: true,
            takes_changes: true,
            is_bare: false,
        };
        let turns_at = |overrun_until, served_at| {
            let mut planner = Planner { overrun_until, ..Planner::default() };
            (0..10).find(|second| {
                let is_long = *second == served_at;
                let rest = if is_long { Rest::Nothing } else { Rest::Gone };
                let wants = vec![Want { origin: OriginId(1), after: 0, until: 9 }];
                let answer = Answer { from, wants, rest, link: Speed::default(), is_long };
                planner.on_answer(second * SECOND, answer, &Views::new(), &around)
            })
        };
        assert_eq!(turns_at(0, 2), Some(0));
        assert_eq!([9, 2].map(|served_at| turns_at(Micros::MAX, served_at)), [Some(3), Some(6)]);
    }

    #[test]
    fn a_long_replay_turns_to_a_snapshot_again_after_a_failure_with_no_further_answer() {
        let (peer, mut forecast) = (Address::from(([127, 0, 0, 1], 1)), Forecast::new(0));
        let rest = Rest::More(Left { log_bytes: 1 << 30, file_bytes: 1 << 20 });
        forecast.on_answer(0, peer, &[Want { origin: OriginId(1), after: 0, until: 9 }], rest);
        let mut planner = Planner { forecast: Some(forecast), ..Planner::default() };
        planner.on_failed(SECOND);
        let (pace, is_serving, takes_changes) = (Speed::default(), true, true);
        let node = Standpoint {
            waiting: 0,
            pace,
            is_serving,
            is_overrun: false,
            lacks_old: true,
            takes_changes,
            last_took: 0,
        };
        let donor = |now| planner.forecast.as_ref()?.donor(now, &planner.meter, node);
        assert_eq!([2 * SECOND, 10 * SECOND].map(donor), [None, Some(peer)]);
    }
}
