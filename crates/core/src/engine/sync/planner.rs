//! Decides whether a node goes on pulling or takes a snapshot, and whom it asks for one.
//!
//! The methods that return a `bool` say whether the search for a donor starts now. The engine then
//! asks its nearest peers for their summaries, and they have a moment to answer.

use std::cmp::Reverse;

use super::anti_entropy::{SHORT_GAP, Surroundings};
use super::forecast::{self, Forecast, Speed};
use super::views::{VIEW_LIFE, Views, by_distance};
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::wire::{Rest, Standing, VersionVector, Want};

/// When one log lacks something, other peers have this long to supply it before a snapshot.
const GONE_GRACE: Micros = SECOND;
/// When a snapshot is plainly needed, nearer peers have this long to offer themselves.
const DONOR_GRACE: Micros = 50 * MILLI;
/// How long pulls may bring a node no nearer to the fleet's prune point.
const TRAILING_PATIENCE: Micros = 3 * SECOND;
const SNAPSHOT_RETRY: Micros = SECOND;
/// For this long, the time that a snapshot took counts against taking another.
const SNAPSHOT_MEMORY: Micros = 60 * SECOND;

#[derive(Debug, Default)]
pub struct Planner {
    snapshot: Snapshot,
    /// No snapshot is asked for before this time.
    rests_until: Micros,
    forecast: Option<Forecast>,
    /// When the last snapshot began and ended.
    last_snapshot: (Micros, Micros),
    /// Until then, what a peer's log lacks is taken for another side of the partition just merged.
    merging_until: Micros,
    /// While behind the fleet's seals or decrees: how far it has got, and since when.
    trailing: Option<(Micros, Micros)>,
}

#[derive(Debug, Default)]
enum Snapshot {
    #[default]
    Unneeded,
    /// Unless all of `unless` make progress first.
    Due { at: Micros, ahead: Address, unless: Vec<Want> },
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
        is_sealed_off: bool,
        around: &Surroundings,
    ) -> bool {
        let is_needed = match standing {
            Standing::Ready => around.expelled || is_sealed_off,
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
        self.forecast.take_if(|forecast| forecast.is_over(now));
        if is_long {
            let forecast = self.forecast.get_or_insert(Forecast::new(now, from));
            forecast.on_answer(now, from, link, rest, around.inbox.unapplied_bytes());
        }
        let is_starting =
            views.get(&from).is_some_and(|view| view.summary.standing == Standing::Starting);
        match rest {
            Rest::Nothing => false,
            // Its snapshot would pass for its member's word, and it may yet prove to hold a branch.
            // But it may be waiting for this node to take a whole run, and its fleet state shows if
            // that is safe.
            Rest::Gone if around.ready && is_starting && wants.iter().all(|it| it.after > 0) => {
                false
            }
            Rest::Gone => {
                let is_long = wants.iter().any(|want| want.until - want.after > SHORT_GAP);
                let goes_on = around.ready && is_long && now < self.merging_until;
                self.plan(now, if goes_on { DONOR_GRACE } else { GONE_GRACE }, from, wants)
            }
            Rest::More(left) => {
                forecast::is_too_much(left, around.ready)
                    && around.may_save_time
                    && self.plan(now, DONOR_GRACE, from, Vec::new())
            }
        }
    }

    /// The writer has committed `bytes`: see [`Forecast::on_committed`].
    pub fn on_committed(&mut self, now: Micros, bytes: u64, has_oldest: bool) {
        self.forecast.iter_mut().for_each(|it| it.on_committed(now, bytes, has_oldest));
    }

    /// Gives a peer that is ahead, if a slow replay starts the search for a donor.
    pub fn review_replay(&mut self, now: Micros, around: &Surroundings) -> Option<Address> {
        let Surroundings { inbox, ready, may_save_time, .. } = *around;
        self.forecast.take_if(|forecast| forecast.is_over(now));
        let forecast = self.forecast.as_mut()?;
        forecast.set_loaded(now, inbox.is_writer_loaded());
        let (began, ended) = self.last_snapshot;
        let last_took = if now < ended + SNAPSHOT_MEMORY { ended - began } else { 0 };
        let donor = forecast.donor(now, if ready { inbox.live_at() } else { 0 }, last_took)?;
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
            self.snapshot = Snapshot::Due { at, ahead, unless };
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
        let Snapshot::Due { at, ahead, unless } = &self.snapshot else { return None };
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
        self.snapshot = Snapshot::Running(now);
        Some(donors)
    }

    /// After a partition of many sides one snapshot is not enough, so the next need not wait.
    pub fn on_installed(&mut self, now: Micros) {
        self.forecast = None;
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
            && stuck.iter().all(|want| summary.version(want.origin) > want.after)
    };
    let others = views.iter().filter(|(peer, view)| **peer != ahead && suits(&view.summary));
    let donors = others.map(|(peer, _)| *peer).chain([ahead]).collect();
    let mut donors = by_distance(donors, around.nearest);
    let gain = |peer: &_| views.get(peer).map_or(0, |it| it.summary.lacked_by(held));
    let most = donors.iter().map(gain).max().unwrap_or(0) / 10 * 9;
    donors.sort_by_cached_key(|peer| Reverse(gain(peer).min(most)));
    donors
}
