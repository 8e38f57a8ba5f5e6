//! The engine of one run, with the callers that wait for its answers.

use std::collections::BTreeMap;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use meshrow_core::consensus::Refusal;
use meshrow_core::control::Control;
use meshrow_core::engine::{Arrears, Engine, Event, Holdup, Now, Reached};
use meshrow_core::ids::{Address, MILLI, MemberId, Micros, OriginId, SECOND};
use meshrow_core::lease::Outlook;
use meshrow_core::timeline::Timeline;
use meshrow_disk::Run;
use tokio::sync::oneshot;

use super::hops::Hops;
use crate::clock::{self, Clock, SavedDoubt};
use crate::lag::LagMeter;

/// How often callers that have gone are looked for.
const SWEEP_GAP: Micros = 100 * MILLI;
const ARREARS_GAP: Micros = 500 * MILLI;
const CLOCK_WARNING_GAP: Micros = 60 * SECOND;

/// One engine, from the opening of the directory until a storage error or the end.
pub(crate) struct Running {
    pub engine: Engine,
    pub member: MemberId,
    pub origin: OriginId,
    pub lag: LagMeter,
    pub report_lag: LagMeter,
    arrears: Arrears,
    arrears_reviewed_at: Micros,
    /// For how long it had then lacked a transaction, and why.
    pub holdup: Option<(Micros, Holdup)>,
    pub run: Run,
    pub(super) hops: Hops,
    pub(super) clock: Clock,
    /// What history and SQL were last told of the time.
    told_time: Option<Timeline>,
    saved_doubt: SavedDoubt,
    /// The machine's sleep that the engine knows of, or that came before it.
    slept: Micros,
    next_clock_warning: Micros,
    /// When to look again whether the disk was old, unless that has been logged.
    next_disk_check: Option<Micros>,
    next_sweep: Micros,
    pub(super) confirming: Waiting<(bool, usize)>,
    pub(super) reaching: Waiting<Reached>,
    pub(super) claiming: Waiting<meshrow_core::term::Answer>,
    pub(super) has_been_ready: bool,
    /// Whether the engine has been told that the node refuses some table.
    pub(super) is_refusing: bool,
    /// What the gate and the disk were last told of this member's notice to leave.
    pub(super) has_given_notice: Option<bool>,
    /// No earlier engine has had this member's id.
    pub(super) is_first_run: bool,
    /// The keys, the decrees or the ticket may have changed since the transport got its judge.
    pub is_judge_outdated: bool,
    pub(super) deciding: Waiting<Result<u64, Refusal>>,
}

impl Running {
    pub fn new(
        engine: Engine,
        member: MemberId,
        origin: OriginId,
        run: Run,
        (clock, saved_doubt): (Clock, SavedDoubt),
    ) -> Self {
        Self {
            engine,
            member,
            origin,
            lag: LagMeter::of_writes(),
            report_lag: LagMeter::of_reports(),
            arrears: Arrears::default(),
            arrears_reviewed_at: 0,
            holdup: None,
            run,
            hops: Hops::default(),
            clock,
            told_time: None,
            saved_doubt,
            slept: clock::slept(),
            next_clock_warning: 0,
            next_disk_check: Some(0),
            next_sweep: 0,
            confirming: Waiting::new(),
            reaching: Waiting::new(),
            claiming: Waiting::new(),
            has_been_ready: false,
            is_refusing: false,
            has_given_notice: None,
            is_first_run: false,
            is_judge_outdated: true,
            deciding: Waiting::new(),
        }
    }

    pub fn staleness(&self) -> Option<Duration> {
        self.engine.staleness(self.clock.now()).map(Duration::from_micros)
    }

    /// Whether each member is alive. One of which this node cannot tell is left out.
    pub fn liveness(&self) -> BTreeMap<MemberId, bool> {
        self.engine.liveness(self.clock.now())
    }

    pub fn has_judged_members(&self) -> bool {
        self.engine.has_judged_members(self.clock.now())
    }

    pub fn outlook(&mut self) -> Outlook {
        let now = self.now();
        self.engine.outlook(now)
    }

    pub fn ping(&mut self, peers: &[Address]) {
        peers.iter().for_each(|peer| self.engine.ping(self.clock.steady(), *peer));
    }

    pub fn clock_warnings(&self) -> Vec<String> {
        clock::warnings(&self.engine, self.clock.steady())
    }

    pub(super) fn review_arrears(&mut self, now: Micros) {
        if now >= self.arrears_reviewed_at + ARREARS_GAP {
            let since = std::mem::replace(&mut self.arrears_reviewed_at, now);
            self.holdup = self.engine.review_arrears(&mut self.arrears, since, now);
        }
    }

    pub(super) fn log_clock_warnings(&mut self, now: Micros) {
        self.tell_the_time(now);
        if now >= self.next_clock_warning {
            let warnings = self.clock_warnings();
            warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
            let gap = if warnings.is_empty() { SECOND / 2 } else { CLOCK_WARNING_GAP };
            self.next_clock_warning = now + gap;
        }
    }

    pub(super) fn log_old_disk(&mut self, now: Micros) {
        if self.next_disk_check.take_if(|at| now >= *at).is_none() {
            return;
        }
        match self.engine.has_found_its_disk_old() {
            true => tracing::warn!(
                "peers hold transactions of this member that its disk lacked, so that disk was \
                 rolled back, cloned or damaged; if the node answered before this, it may have \
                 shown old rows"
            ),
            false => self.next_disk_check = Some(now + SECOND),
        }
    }

    /// Waits can be long, and a client that hangs up frees its place, so the engine must forget it.
    pub(super) fn forget_gone_callers(&mut self, now: Micros) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_GAP;
            let gone = self.confirming.take_gone();
            if !gone.is_empty() {
                self.engine.stop_confirming(|request| gone.contains(&request));
            }
            for request in self.reaching.take_gone() {
                self.handle(Event::StopAwaiting(request));
            }
        }
    }

    /// The time for the engine, which first learns of any sleep.
    pub(super) fn now(&mut self) -> Now {
        let slept = clock::slept().saturating_sub(self.slept);
        if slept > SECOND {
            self.slept += slept;
            self.engine.note_sleep(slept);
        }
        self.clock.now()
    }

    pub(super) fn handle(&mut self, event: Event) {
        self.handle_late(event, 0);
    }

    /// Handles what happened a while ago.
    pub(super) fn handle_late(&mut self, event: Event, age: Micros) {
        let now = self.now();
        self.hops.on_event(&event, age);
        if let Event::Committed(txns) = &event {
            crate::record::decreed(self.engine.fleet_state(), txns);
            let at = now.steady.saturating_sub(age);
            self.engine.time_commit(at, txns);
            let timeline = self.engine.clocks().timeline();
            for meter in [&mut self.lag, &mut self.report_lag] {
                meter.record(timeline, at, txns, self.origin, self.engine.fleet_state());
            }
            self.is_judge_outdated |= txns
                .iter()
                .any(|it| matches!(it.control(), Some(Control::Key(_) | Control::Decree { .. })));
        }
        self.is_judge_outdated |= matches!(event, Event::Installed(_));
        self.engine.handle(now, event);
        self.tell_the_time(now.steady);
    }

    pub(super) fn tell_the_time(&mut self, now: Micros) {
        let timeline = self.engine.clocks().timeline();
        if self.told_time.replace(timeline) != Some(timeline) {
            self.run.history().set_clock(timeline.time(now), timeline.level_at);
            self.clock.tell_sql(timeline, now);
            self.saved_doubt.set(timeline.doubt);
        }
    }
}

/// Callers that wait for the engine's answer, by request number.
pub(super) struct Waiting<T> {
    last: u64,
    replies: HashMap<u64, oneshot::Sender<T>>,
}

impl<T> Waiting<T> {
    fn new() -> Self {
        Self { last: 0, replies: HashMap::new() }
    }

    pub(super) fn add(&mut self, reply: oneshot::Sender<T>) -> u64 {
        self.last += 1;
        self.replies.insert(self.last, reply);
        self.last
    }

    fn take_gone(&mut self) -> BTreeSet<u64> {
        self.replies.extract_if(|_, reply| reply.is_closed()).map(|(request, _)| request).collect()
    }

    pub(super) fn answer(&mut self, request: u64, answer: T) {
        if let Some(reply) = self.replies.remove(&request) {
            // The client may have gone.
            let _ = reply.send(answer);
        }
    }
}
