//! Runs the protocol engine: feeds it frames, the disk's news and the time, and does what it asks.

mod expulsion;
mod hops;
mod link;
mod mail;
mod running;

use std::convert::Infallible;
use std::io;

use meshrow_core::control::MemberInfo;
use meshrow_core::engine::{
    Action, Boot, Channel, Engine, Event, FOREIGN, FORKED, Lane, REPLACED_GRACE, State, TOO_OLD,
    answer_roll_call, refuse_repeat,
};
use meshrow_core::ids::{Address, FleetId, MILLI, MemberId, Micros, NodeKey, SECOND};
use meshrow_core::lane::WIDE_FRAME_BYTES;
use meshrow_core::term::{self, Task};
use meshrow_core::wire::Envelope;
use meshrow_disk::{Exclusion, Notice, Opened};
use meshrow_net::shaping::FineTimer;
use meshrow_net::{Events, MAX_FRAME, Refusal, Transport};
use meshrow_store::refused;

pub(crate) use self::link::{Input, Link};
use self::mail::Mailbox;
pub(crate) use self::running::Running;
use crate::clock::{Clock, SavedDoubt};
use crate::gate::Gate;
use crate::node::Sighting;
use crate::ticket::ByAllowList;
use crate::{Node, Seed};

const _: () = assert!(WIDE_FRAME_BYTES == MAX_FRAME);

/// How many inputs are handled before the thread yields, so that the transport can send.
const BATCH: usize = 128;
const BATCH_BYTES: usize = 256 << 10;
const _: () = assert!(meshrow_core::engine::MAX_DATAGRAM_FRAME == meshrow_net::MAX_DATAGRAM_FRAME);
/// The longest that the notice of a commit is delayed. Its timer is reset at most once in half this
/// time.
const DOZE: Micros = 40 * MILLI;
const WARNING_GAP: Micros = 5 * SECOND;

pub(crate) struct Host {
    node: Node,
    transport: Transport,
    member_info: MemberInfo,
    clock: Clock,
    seeds: Vec<Address>,
    /// `None` while the directory is not open.
    running: Option<Running>,
    /// Whose directory this is, even while it is not open.
    member: Option<MemberId>,
    /// The member that the directory was, if it has had to join anew.
    former_member: Option<MemberId>,
    next_warning: Micros,
    /// The writer was given peers' transactions since the host last slept.
    has_applied: bool,
    doze_until: Micros,
    /// The sender whose envelope the transport was last told of.
    prefix: Option<(FleetId, MemberId)>,
    /// The check on peers' keys has changed, and the transport has yet to close connections that
    /// now fail it.
    has_new_judge: bool,
    /// The transport enforces that check, or none is needed. Until then frames are ignored, since
    /// anyone with the fleet's secret could send them.
    is_guarded: bool,
}

impl Host {
    pub fn new(
        node: Node,
        transport: Transport,
        (member, member_info): (Option<MemberId>, MemberInfo),
        clock: Clock,
    ) -> Self {
        let seeds = node.config().seeds.iter().filter_map(Seed::address).collect();
        transport.set_judge(Some(Box::<ByAllowList>::default()));
        Self {
            node,
            transport,
            member_info,
            clock,
            seeds,
            running: None,
            member,
            former_member: None,
            next_warning: 0,
            has_applied: false,
            doze_until: 0,
            prefix: None,
            has_new_judge: false,
            is_guarded: false,
        }
    }

    /// Runs until it is dropped, or the kernel refuses it a timer.
    pub async fn run(mut self, mut frames: Events, mut inputs: Mailbox) -> io::Result<Infallible> {
        // Tokio's timers are a millisecond late, and one that is put off still wakes the thread.
        let timer = FineTimer::new()?;
        let (mut deadline, mut rest) = (Micros::MAX, None);
        loop {
            let wake = [rest, self.doze(&inputs)].into_iter().flatten().fold(deadline, Micros::min);
            let (input, event) = tokio::select! {
                biased;
                Some(input) = inputs.channel.recv() => (Some(input), None),
                Some(event) = frames_of(&mut frames, rest.is_some()) => (None, Some(event)),
                slept = timer.sleep_until(self.clock.instant(wake).into()) => slept.map(|()| (None, None))?,
            };
            inputs.rise().chain(input).for_each(|input| self.on_input(input));
            event.into_iter().for_each(|event| self.on_transport(event));
            let drained = self.drain(&mut frames, &mut inputs);
            (deadline, rest) = self.tick().unwrap_or((Micros::MAX, None));
            rest = rest.filter(|_| drained);
            let has_new_judge = std::mem::take(&mut self.has_new_judge);
            if self.transport.flush() || !drained || has_new_judge {
                tokio::task::yield_now().await;
            }
            if has_new_judge && !std::mem::replace(&mut self.is_guarded, true) {
                while frames.try_recv().is_some() {}
            }
        }
    }

    /// Lets notices of peers' commits wait, while those keep coming and nobody needs them. Returns
    /// when to collect them at the latest.
    fn doze(&mut self, inputs: &Mailbox) -> Option<Micros> {
        let running = self.running.as_ref().filter(|it| !it.engine.awaits_commits())?;
        let now = self.clock.steady();
        if std::mem::take(&mut self.has_applied) && self.doze_until < now + DOZE / 2 {
            self.doze_until = now + DOZE;
        }
        (now < self.doze_until).then(|| inputs.doze(running.origin)).map(|()| self.doze_until)
    }

    /// Handles what is waiting, up to a batch, and returns whether that was all.
    fn drain(&mut self, frames: &mut Events, inputs: &mut Mailbox) -> bool {
        let mut bytes = 0;
        for _ in 0..BATCH {
            let (input, event) = (inputs.channel.try_recv().ok(), frames.try_recv());
            if input.is_none() && event.is_none() {
                return true;
            }
            if let Some(meshrow_net::Event::Frame { bytes: frame, .. }) = &event {
                bytes += frame.len();
            }
            input.into_iter().for_each(|input| self.on_input(input));
            event.into_iter().for_each(|event| self.on_transport(event));
            if bytes > BATCH_BYTES {
                break;
            }
        }
        false
    }

    /// Ticks the engine if that is due, and returns when it is due next and until when it rests.
    fn tick(&mut self) -> Option<(Micros, Option<Micros>)> {
        let running = self.running.as_mut()?;
        let now = running.now();
        running.forget_gone_callers(now.steady);
        if std::mem::replace(&mut running.is_refusing, refused::is_any()) != running.is_refusing {
            running.handle(Event::Term(term::Input::Unfit(running.is_refusing)));
        }
        if running.engine.deadline() <= now.steady {
            running.engine.tick(now);
            for meter in [&mut running.lag, &mut running.report_lag] {
                meter.roll(running.engine.clocks().wall(now.steady), running.engine.fleet_state());
            }
            running.review_arrears(now.steady);
            running.log_clock_warnings(now.steady);
            running.log_old_disk(now.steady);
            self.perform_all();
        }
        let Running { engine, run, .. } = self.running.as_ref()?;
        if self.prefix.replace(engine.sender()) != Some(engine.sender()) {
            self.transport.set_prefix(&Envelope::prefix(engine.sender()));
            let transport = self.transport.clone();
            let send = move |to, frame| _ = transport.send(to, meshrow_net::Lane::Bulk, frame);
            run.connect(engine.sender(), Box::new(send));
        }
        self.node.set_conditions(engine);
        Some((engine.deadline(), engine.rests_until(now.steady)))
    }

    fn on_transport(&mut self, event: meshrow_net::Event) {
        if let (meshrow_net::Event::Frame { from, bytes, .. }, None) = (&event, &self.running)
            && let Some(member) = self.member
            && let Some(answer) =
                answer_roll_call(member, bytes).or_else(|| refuse_repeat(member, bytes))
        {
            self.transport.send(*from, meshrow_net::Lane::Live, answer);
        }
        if !self.is_guarded {
            return;
        }
        if let (meshrow_net::Event::Unreachable(_), Some(running)) = (&event, &mut self.running) {
            // Such a peer sends no frame that could tell the engine.
            match self.transport.take_verdict() {
                Some((_, Refusal::Evicted)) => self.exclude(Exclusion::Evicted),
                Some((_, Refusal::Retired(member))) if member == running.member.0 => {
                    self.exclude(Exclusion::Retired);
                }
                Some((peer, refusal @ (Refusal::Outdated | Refusal::LeftBehind))) => {
                    self.node.note_estranged(peer, &refusal.explain("it", "this node"));
                }
                Some((peer, Refusal::Forked(member))) => {
                    running.handle(Event::Forked(peer, MemberId(member)));
                }
                _ => {}
            }
        }
        if let Some(running) = &mut self.running {
            for (peer, is_clear) in self.transport.take_soundness() {
                running.engine.set_clear(self.clock.steady(), peer, is_clear);
            }
        }
        self.feed(match event {
            meshrow_net::Event::Frame { from, bytes, .. } => Event::Frame { from, frame: bytes },
            meshrow_net::Event::Unreachable(peer) => Event::Unreachable(peer),
        });
    }

    fn on_input(&mut self, input: Input) {
        match input {
            Input::Disk(Notice::Event(event)) => self.feed(event),
            Input::Committed(at, txns) => {
                if let Some(running) = &mut self.running {
                    running.handle_late(Event::Committed(txns), at.elapsed().as_micros() as Micros);
                    self.perform_all();
                }
            }
            Input::Disk(Notice::Opened(_)) if self.node.has_left() => {}
            Input::Disk(Notice::Opened(opened)) => self.on_opened(*opened),
            Input::Disk(Notice::Failed(cause)) => {
                tracing::error!(cause, "storage failed; refusing writes until it works again");
                self.running = None;
                self.node.change_gate(|gate| gate.failed(cause));
            }
            Input::Disk(Notice::Refusing) => self.node.end_live_queries(),
            Input::Disk(Notice::AsFound(readers, fleet_state, member)) => {
                self.node.show_members(Sighting::by(&fleet_state, member, &Default::default()));
                self.node.use_readers(readers);
                if !self.node.config().wait_for_voters {
                    self.node.change_gate(Gate::found_intact);
                }
            }
            Input::Seeds(seeds) => {
                self.seeds.clone_from(&seeds);
                self.feed(Event::Seeds(seeds));
            }
            Input::Call(call) => {
                if let Some(running) = &mut self.running {
                    call(running);
                    self.perform_all();
                }
            }
        }
    }

    fn on_opened(&mut self, opened: Opened) {
        let Opened {
            run,
            readers,
            member,
            origin,
            fleet_state,
            vote,
            bundles,
            warning,
            new_member,
            rebuilding,
        } = opened;
        if new_member {
            self.node.change_gate(Gate::start_over);
        }
        if let Some(warning) = warning {
            tracing::warn!(warning, "recovered the data directory");
        }
        tracing::info!(%member, %origin, "opened the data directory");
        self.node.use_readers(readers);
        self.node.change_gate(|gate| {
            gate.opened();
            gate.set_joining(!fleet_state.has_started(member));
            gate.set_damage(rebuilding.as_ref().map(|it| it.reason.clone()));
        });
        let boot = Boot {
            member,
            origin,
            member_info: self.member_info.clone(),
            key: Some(NodeKey(self.transport.public_key().0)),
            fleet_state,
            vote,
            seeds: self.seeds.clone(),
            replaced_grace: (self.node.config().replaced_grace)
                .map_or(REPLACED_GRACE, |it| it.as_micros() as Micros),
            silence_limit: self.node.config().retire_silent.map(|it| it.as_micros() as Micros),
            waits_for_voters: self.node.config().wait_for_voters,
            assurance: if self.node.config().trust_disk {
                run.assurance.trusted()
            } else {
                run.assurance.clone()
            },
            shown_elsewhere: run.shown_elsewhere(),
            former_member: self.former_member,
            seed: fastrand::u64(..),
        };
        let mut engine = Engine::new(boot, self.clock.now());
        engine.recall_bundles(bundles);
        engine.recall_dead(self.node.saved_deaths());
        engine.set_machine(meshrow_disk::machine());
        if let Some(fleet) = expulsion::read(&self.node.config().dir) {
            engine.recall_expulsion(fleet);
        }
        let saved = SavedDoubt::read(&self.node.config().dir);
        engine.recall_doubt(self.clock.steady(), saved.doubt);
        if self.node.config().trust_clock {
            engine.trust_clock(self.clock.steady());
        }
        if let Some(rebuilding) = rebuilding {
            engine.postpone_joining(rebuilding.fleet);
        }
        (self.prefix, self.member) = (None, Some(member));
        self.node.forget_leases();
        let mut running = Running::new(engine, member, origin, run, (self.clock.clone(), saved));
        running.tell_the_time(self.clock.steady());
        self.running.insert(running).is_first_run = new_member;
        if let Some(exclusion) = Exclusion::read(&self.node.config().dir, member) {
            self.exclude(exclusion);
        }
        self.perform_all();
    }

    fn exclude(&mut self, exclusion: Exclusion) {
        let Some(running) = &mut self.running else { return };
        if let Err(error) = exclusion.save(&self.node.config().dir, running.member) {
            tracing::warn!(%error, "cannot note that the fleet has left this member out");
        }
        if exclusion == Exclusion::Evicted {
            self.node.change_gate(Gate::evicted);
        }
        running.handle(Event::LeftOut);
    }

    fn feed(&mut self, event: Event) {
        if let Some(running) = &mut self.running {
            running.handle(event);
            self.perform_all();
        }
    }

    fn perform_all(&mut self) {
        let Some(running) = &mut self.running else { return };
        if std::mem::take(&mut running.is_judge_outdated) {
            self.has_new_judge |=
                self.node.judge_peers_by(running.engine.fleet_state(), running.member);
            if running.engine.fleet_state().is_evicted(running.member) {
                self.node.change_gate(Gate::evicted);
            }
            self.is_guarded |= !self.has_new_judge;
        }
        // The members table is filled before the first client is let in.
        if !running.has_been_ready && running.engine.state() == State::Ready {
            running.has_been_ready = true;
            self.node.show_members(Sighting::of(running));
            expulsion::forget(&self.node.config().dir);
        }
        // Reads end before any peer is sent the notice. A retirement ends that too, but lets none in again.
        let is_given = running.engine.has_given_notice();
        if running.has_given_notice != Some(is_given) && running.engine.state() != State::Expelled {
            self.node.change_gate(|gate| gate.set_notice(is_given));
            if running.has_given_notice.replace(is_given).is_some() || is_given {
                running.run.set_notice(is_given);
            }
        }
        let (mut has_left, is_leaving) = (false, running.engine.expects_retirement());
        let fleet = running.engine.fleet_state().fleet();
        let actions = std::iter::from_fn(|| running.engine.poll());
        let mut actions = actions.inspect(|action| running.hops.on_action(action)).peekable();
        while let Some(action) = actions.next() {
            if let Action::Apply(first) = action {
                let more = std::iter::from_fn(|| {
                    match actions.next_if(|next| matches!(next, Action::Apply(_)))? {
                        Action::Apply(txn) => Some(txn),
                        _ => None,
                    }
                });
                running.run.apply([first].into_iter().chain(more));
                self.has_applied = true;
                continue;
            }
            if let Action::JoinAnew | Action::GoOnAs(_) = action {
                let former = self.former_member.insert(running.member);
                tracing::warn!(
                    "this disk last ran at another address and could be a clone, so it joins as a new \
                     member; if the original is gone for good, run `meshrow member retire {former}`"
                );
            }
            if matches!(action, Action::State(State::Expelled)) && !is_leaving {
                tracing::warn!(
                    "the fleet does not take this run, because its member was retired, or its disk \
                     rolled back or cloned"
                );
                expulsion::note(&self.node.config().dir, fleet);
            }
            match running.run.perform(action) {
                None => {}
                Some(Action::Send { to, lane, frame }) => {
                    let lane = match lane {
                        Lane::Live => meshrow_net::Lane::Live,
                        Lane::Datagram => meshrow_net::Lane::Datagram,
                        Lane::Spare => meshrow_net::Lane::Spare,
                        Lane::Bulk => meshrow_net::Lane::Bulk,
                    };
                    self.transport.send(to, lane, frame);
                }
                Some(Action::Left) => has_left = true,
                Some(Action::KeepOpen(peers)) => self.transport.keep_open(&peers),
                // The gate must first know why, or it would report a fault.
                Some(Action::State(State::Expelled)) if has_left => {}
                Some(Action::State(state)) => self.node.change_gate(|gate| gate.moved(state)),
                Some(Action::Hindered(obstacle)) => {
                    self.node.change_gate(|gate| gate.hindered(obstacle));
                }
                Some(Action::Confirmed { request, confirmed, holders }) => {
                    running.confirming.answer(request, (confirmed, holders));
                }
                Some(Action::Reached { request, reached }) => {
                    running.reaching.answer(request, reached)
                }
                Some(Action::Term(Task::Answer(ticket, answer))) => {
                    running.claiming.answer(ticket, answer)
                }
                Some(Action::Decided { request, result }) => {
                    running.deciding.answer(request, result)
                }
                Some(Action::Deliver { from, channel: Channel::Operator, payload }) => {
                    self.node.on_operator_message(from, &payload);
                }
                Some(Action::Rejected { from, reason }) => {
                    if [FORKED, FOREIGN, TOO_OLD].contains(&reason) {
                        self.node.note_estranged(from, reason);
                    }
                    let now = self.clock.now().steady;
                    if now >= self.next_warning {
                        self.next_warning = now + WARNING_GAP;
                        tracing::warn!(peer = %from, reason, "dropped a peer's frame");
                    }
                }
                Some(
                    action @ (Action::Apply(_)
                    | Action::Author(_)
                    | Action::SetClock(_)
                    | Action::Serve { .. }
                    | Action::Stage(_)
                    | Action::ServeStaged { .. }
                    | Action::Assemble(_)
                    | Action::Discard(_)
                    | Action::Preview { .. }
                    | Action::SaveVote(_)
                    | Action::JoinAnew
                    | Action::GoOnAs(_)
                    | Action::Snapshot { .. }
                    | Action::Sequel(_)
                    | Action::Publish
                    | Action::KeepBack(_)
                    | Action::MayPrune(_)
                    | Action::Term(_)
                    | Action::Deliver {
                        channel: Channel::Transfer | Channel::Audit, ..
                    }
                    | Action::CatchingUp(_)),
                ) => unreachable!("the disk performs {action:?}"),
            }
        }
        if has_left {
            // A process that ended would be started again, and join as a new member.
            self.node.note_left(running);
            self.node.change_gate(|gate| gate.moved(State::Expelled));
            self.transport.keep_open(&[]);
            self.running = None;
        }
    }
}

async fn frames_of(frames: &mut Events, resting: bool) -> Option<meshrow_net::Event> {
    if resting { frames.recv_near().await } else { frames.recv().await }
}
