//! The model of a node's process: it feeds the engine and carries out its actions.

use std::collections::BTreeMap;

use bytes::Bytes;
use meshrow_core::author::Author;
use meshrow_core::control::{Control, Decree};
use meshrow_core::engine::{Action, Boot, Channel, Engine, Event, FORKED, Found, Lane, Now, State};
use meshrow_core::ids::{Address, HlcTimestamp, MILLI, Micros, OriginId, TxnId};
use meshrow_core::preview::Shelf;
use meshrow_core::timeline::{AGREEMENT, Timeline};
use meshrow_core::txn::{Fragment, Txn};
use meshrow_core::wire::{Envelope, Message, Standing};

use super::checks::Startup;
use super::claims::Leading;
use super::transfer::{Chore, Snapshots};
use super::writer::{Job, Jobs};
use super::{Happening, Step, World, address, host_at, trace};
use crate::network::{Fate, Host};
use crate::verdict::{Bug, Check, Violation};

/// How long a message takes from the writer's thread to the engine's.
const HANDOFF: Micros = 200;
/// An engine that is still due after this many ticks in a row is spinning.
const MAX_BUSY_TICKS: u32 = 200;

/// One run of a node, from a start to a crash.
pub struct Run {
    pub origin: OriginId,
    pub engine: Engine,
    pub author: Author,
    pub state: State,
    pub timeline: Timeline,
    pub jobs: Jobs,
    pub staged: BTreeMap<TxnId, BTreeMap<u32, Fragment>>,
    pub previews: Shelf,
    /// What has come due while the process is paused.
    pub frozen: Option<Vec<Happening>>,
    pub strict: BTreeMap<u64, (HlcTimestamp, bool)>,
    pub proposals: BTreeMap<u64, Decree>,
    /// An operator is using force here.
    pub forcing: bool,
    pub snapshots: Snapshots,
    pub startup: Startup,
    pub leading: Leading,
    pub started: Micros,
    tick_at: Micros,
    busy_ticks: u32,
}

impl World {
    /// Starts the node, unless it is running or destroyed.
    pub fn boot(&mut self, host: Host) {
        self.machines[host].is_trusted |= self.settings.trusts_disks;
        self.note_forgotten_decrees();
        self.note_fault_model();
        let machine = &mut self.machines[host];
        if let (Some(disk), None) = (&mut machine.disk, &machine.run)
            && let Err(why) = disk.recover()
        {
            self.violate(Check::Saved, format!("n{host} cannot recover: {why}"));
        }
        let key = self.key_at_start(host);
        let former_member = self.machines[host].former_member.take();
        let machine = &self.machines[host];
        let (Some(disk), None) = (&machine.disk, &machine.run) else { return };
        let origin = OriginId(self.rng.u64(..));
        trace!(
            self,
            1,
            host,
            "starts as member {} origin {origin}, {:?}",
            disk.member,
            self.assurance(host)
        );
        let boot = Boot {
            member: disk.member,
            origin,
            member_info: self.member_info(host),
            key,
            fleet_state: disk.fleet_state.clone(),
            vote: disk.vote.clone(),
            seeds: self.living().into_iter().take(self.settings.seeds).map(address).collect(),
            replaced_grace: self.settings.replaced_grace,
            silence_limit: self.settings.silence_limit,
            waits_for_voters: self.settings.waits_for_voters,
            assurance: self.assurance(host),
            shown_elsewhere: self.unreached_elsewhere(host),
            former_member,
            seed: self.rng.u64(..),
        };
        let member = disk.member;
        let author = Author::new(origin).after(boot.assurance.whole_run(&boot.fleet_state));
        let leading = Leading::default();
        let author = author.following(leading.has_claimed.clone());
        let mut engine = Engine::new(boot, Now { steady: 0, wall: self.wall(host) });
        engine.set_machine(self.machines[host].boot_id);
        engine.recall_bundles(self.kept_bundles(host, origin));
        engine.recall_doubt(0, self.machines[host].doubt);
        self.machines[host].run = Some(Run {
            origin,
            engine,
            author,
            state: State::Waiting,
            timeline: Timeline::default(),
            jobs: Jobs::default(),
            staged: BTreeMap::new(),
            previews: Shelf::default(),
            frozen: None,
            strict: BTreeMap::new(),
            proposals: BTreeMap::new(),
            forcing: false,
            snapshots: Snapshots::new(member, origin.0),
            startup: self.startup(host),
            leading,
            started: self.now(),
            tick_at: Micros::MAX,
            busy_ticks: 0,
        });
        self.check_mark(host);
        self.note_boot(host);
        self.later(host, 0, Step::Prune);
        self.drain(host);
    }

    pub(super) fn run_mut(&mut self, host: Host) -> &mut Run {
        self.machines[host].run.as_mut().expect("a running node")
    }

    /// Schedules a step of the host's current run.
    pub(super) fn later(&mut self, host: Host, delay: Micros, step: Step) {
        if let Some(run) = &self.machines[host].run {
            self.queue.after(delay, (host, Happening::InRun(run.origin, step)));
        }
    }

    pub(super) fn notify(&mut self, host: Host, event: Event) {
        self.later(host, HANDOFF, Step::Engine(event));
    }

    /// Hands a frame to a host as if a peer had sent it.
    pub fn inject(&mut self, from: Host, to: Host, frame: Bytes) {
        self.queue.after(0, (to, Happening::Frame { from, frame }));
    }

    pub(super) fn happen(&mut self, host: Host, happening: Happening) {
        let now = self.now();
        if matches!(happening, Happening::Frame { from, .. } if self.distrust(host, from).is_some())
        {
            return;
        }
        let Some(run) = &mut self.machines[host].run else {
            match happening {
                Happening::Boot => self.boot(host),
                Happening::Frame { from, .. } if self.machines[host].disk.is_some() => {
                    let refused = Step::Engine(Event::Unreachable(address(host)));
                    self.later(from, self.delay(host, from), refused);
                }
                _ => {}
            }
            return;
        };
        if let Some(waiting) = &mut run.frozen {
            return waiting.push(happening);
        }
        match happening {
            Happening::Frame { from, frame } => {
                run.startup.heard_at = now;
                if run.state != State::Ready
                    && let Ok(Envelope {
                        message: Message::VersionVector { summary, .. },
                        member,
                        ..
                    }) = Envelope::decode(&frame)
                {
                    let is_member =
                        summary.standing != Standing::Outsider && self.history.forks.is_empty();
                    run.startup.senders.insert((from, is_member.then_some(member)));
                }
                self.run_mut(host).startup.is_told_of_clone |= self.knows_of_clone(from, host);
                trace!(
                    self,
                    3,
                    host,
                    "from n{from}: {:.600}",
                    format!("{:?}", Envelope::decode(&frame).map(|e| e.message))
                );
                self.apply_on_arrival(host, &frame);
                self.handle(host, Event::Frame { from: address(from), frame });
            }
            Happening::InRun(origin, step) if origin == run.origin => self.step(host, step),
            _ => {}
        }
    }

    fn step(&mut self, host: Host, step: Step) {
        match step {
            Step::Engine(event) => self.handle(host, event),
            Step::Tick(at) if at == self.run_mut(host).tick_at => self.tick(host),
            Step::Tick(_) => {}
            Step::JoinAnew(member) => self.join_anew(host, member),
            Step::Prepared => self.on_prepared(host),
            Step::SaveBundle(bundle) => self.save_bundle(host, bundle),
            Step::Sync => self.sync(host),
            Step::Prune => self.prune(host),
            Step::Left => self.on_left(host),
            Step::Snapshots(chore) => self.on_chore(host, chore),
        }
    }

    /// Stops a host's process and its steady clock, as a hypervisor does. The wall clock stops too,
    /// unless it `keeps_time` as in a suspend.
    pub fn freeze(&mut self, host: Host, time: Micros, keeps_time: bool) -> Result<(), Violation> {
        self.pause(host);
        self.run(time)?;
        self.run_mut(host).started += time;
        self.machines[host].skew -= if keeps_time { 0 } else { time as i64 };
        self.resume(host);
        Ok(())
    }

    pub(super) fn clocks(&mut self, host: Host) -> Now {
        Now { steady: self.now() - self.run_mut(host).started, wall: self.wall(host) }
    }

    pub(super) fn handle(&mut self, host: Host, event: Event) {
        let now = self.clocks(host);
        self.run_mut(host).engine.handle(now, event);
        self.drain(host);
    }

    fn tick(&mut self, host: Host) {
        let now = self.clocks(host);
        let run = self.run_mut(host);
        run.tick_at = Micros::MAX;
        run.engine.tick(now);
        run.busy_ticks = if run.engine.deadline() <= now.steady { run.busy_ticks + 1 } else { 0 };
        if run.busy_ticks > MAX_BUSY_TICKS {
            self.violate(Check::Health, format!("n{host} keeps asking for a tick at once"));
        }
        self.check_serves_alone(host);
        self.check_recovers(host);
        self.note_mended(host);
        self.note_wellness(host);
        self.drain(host);
    }

    /// Carries out the engine's actions and schedules its next tick.
    pub(super) fn drain(&mut self, host: Host) {
        while let Some(action) = self.machines[host].run.as_mut().and_then(|run| run.engine.poll())
        {
            self.perform(host, action);
        }
        self.note_wait_for_claims(host);
        let now = self.now();
        let Some(run) = &mut self.machines[host].run else { return };
        let due = run.started.saturating_add(run.engine.deadline()).max(now + 1);
        if due < run.tick_at {
            run.tick_at = due;
            self.later(host, due - now, Step::Tick(due));
        }
    }

    fn perform(&mut self, host: Host, action: Action) {
        match action {
            Action::Send { to, lane, frame } => self.send(host, to, lane, frame),
            Action::Apply(txn) => self.submit(host, Job::Apply(txn)),
            Action::Author(draft) => {
                if matches!(draft, Control::Start { .. }) {
                    self.check_at_home(host);
                    self.note_what_voters_held(host);
                }
                self.submit(host, Job::Author(draft))
            }
            Action::SaveVote(vote) => self.submit(host, Job::SaveVote(vote)),
            Action::Serve { request, wants, budget_bytes } => {
                let mut found = self.disk(host).serve(&wants, budget_bytes);
                if self.has_bug(Bug::NoRepair)
                    && self.network.cuts() == 0
                    && self.history.writes.len() > 20
                {
                    found = Found::Txns { txns: Vec::new(), remaining_bytes: 0, snapshot_bytes: 0 };
                }
                self.count(if matches!(found, Found::Gone) {
                    "pull: log is gone"
                } else {
                    "pull: served"
                });
                self.notify(host, Event::Served { request, found });
            }
            Action::Stage(fragment) => {
                self.run_mut(host)
                    .staged
                    .entry(fragment.id)
                    .or_default()
                    .insert(fragment.index, fragment);
            }
            Action::ServeStaged { request, id, indexes } => {
                self.count("pull: served from staged pieces");
                let staged = self.run_mut(host).staged.get(&id);
                let fragments = indexes.iter().filter_map(|index| staged?.get(index)).cloned();
                let found = Found::Fragments(fragments.collect());
                self.notify(host, Event::Served { request, found });
            }
            Action::Assemble(id) => self.assemble(host, id),
            Action::Preview { from, txn } => self.on_preview(host, from, txn),
            Action::Discard(id) => {
                self.count("pieces: discarded");
                self.run_mut(host).staged.remove(&id);
            }
            Action::Snapshot { donors, expelled, site } => {
                self.begin_transfer(host, donors, expelled, site)
            }
            Action::KeepBack(txns) => self.run_mut(host).jobs.keep_back(txns),
            Action::Term(task) => self.on_term_task(host, task),
            Action::MayPrune(may) => {
                self.run_mut(host).jobs.puts_off_pruning = !may;
                self.later(host, HANDOFF, Step::Prune);
            }
            Action::Sequel(txns) => self.later(host, HANDOFF, Step::Snapshots(Chore::Sequel(txns))),
            Action::Publish => self.later(host, HANDOFF, Step::Snapshots(Chore::Publish)),
            Action::Left => self.later(host, 0, Step::Left),
            Action::JoinAnew => self.later(host, HANDOFF, Step::JoinAnew(None)),
            Action::GoOnAs(member) => self.later(host, HANDOFF, Step::JoinAnew(Some(member))),
            Action::State(state) => {
                self.on_state(host, state);
                self.tell_transfer(host, state);
            }
            Action::Hindered(obstacle) => trace!(self, 1, host, "waits: {obstacle:?}"),
            Action::SetClock(timeline) => {
                let Now { steady, wall } = self.clocks(host);
                if timeline.time(steady).abs_diff(wall) > AGREEMENT {
                    self.count("clock: corrected");
                }
                if timeline.lead(steady) > 0 {
                    self.count("clock: stamps are ahead");
                }
                self.machines[host].doubt = timeline.doubt;
                self.run_mut(host).timeline = timeline;
            }
            Action::Confirmed { request, confirmed, .. } => {
                self.on_confirmed(host, request, confirmed)
            }
            Action::Reached { request, reached } => self.on_reached(host, request, &reached),
            Action::Decided { request, result } => self.on_decided(host, request, result),
            Action::Deliver { from, channel: Channel::Transfer, payload } => {
                self.on_transfer_frame(host, from, &payload)
            }
            Action::Deliver { .. } | Action::KeepOpen(_) | Action::CatchingUp(_) => {}
            Action::Rejected { reason: FORKED, .. } if !self.history.forks.is_empty() => {
                self.count("fork: peer ignored")
            }
            Action::Rejected { .. } if self.settings.hostile_peers => {}
            Action::Rejected { from, reason } => {
                self.violate(Check::Health, format!("n{host} rejected {from}: {reason}"));
            }
        }
    }

    fn assemble(&mut self, host: Host, id: TxnId) {
        let fragments = self.run_mut(host).staged.remove(&id).unwrap_or_default();
        let so_far = self.counts.get("pieces: staging failed").copied().unwrap_or(0);
        let by_chance = self.rng.u8(..50) == 0;
        let failed = self.settings.staging_failures.map_or(by_chance, |count| so_far < count);
        self.count(if failed { "pieces: staging failed" } else { "pieces: assembled" });
        let whole =
            fragments.into_values().map(|fragment| fragment.data).collect::<Vec<_>>().concat();
        let txn = Txn::decode(whole.into()).ok().filter(|_| !failed);
        self.notify(host, Event::Assembled { id, txn });
    }

    fn send(&mut self, from: Host, to: Address, lane: Lane, frame: Bytes) {
        let Some(target) = host_at(to).filter(|host| *host < self.machines.len()) else { return };
        let is_lost = |loses: fn(&Message) -> bool| {
            Envelope::decode(&frame).is_ok_and(|it| loses(&it.message))
        };
        if self.loses.is_some_and(is_lost) || self.refuses_connection(from, target) {
            return;
        }
        self.note_voucher(from, target);
        if let Some(tap) = &mut self.tap {
            tap.push((from, frame.clone()));
        }
        let (now, is_cut) = (self.now(), self.network.is_cut(from, target));
        self.network.sent_into_cuts += if is_cut { frame.len() } else { 0 };
        let stays = is_cut || self.machines[from].region.name == self.machines[target].region.name;
        let left =
            if stays { Some(now) } else { self.network.depart(from, lane, frame.len(), now) };
        let Some(left) = left else { return self.count("frame: dropped at a thin link") };
        // About 300 Mbit/s.
        let due = left + self.delay(from, target) + self.rng.u64(..MILLI) + frame.len() as u64 / 40;
        let due = if is_cut {
            Some(due)
        } else {
            self.network.queue((from, target), lane, frame.len(), due)
        };
        let Some(due) = due else { return self.count("frame: dropped at a thin link") };
        let deliver = |world: &mut Self, at| {
            world.queue.at(at, (target, Happening::Frame { from, frame: frame.clone() }));
        };
        match self.network.route(from, target, lane as u8, due) {
            Fate::Arrives(at) => deliver(self, at),
            Fate::Late(at) => {
                self.count("frame: reordered");
                deliver(self, at);
            }
            Fate::Twice(first, second) => {
                self.count("frame: duplicated");
                deliver(self, first);
                deliver(self, second);
            }
            Fate::Lost => self.count("frame: lost"),
            // Now and then a connection across the cut times out.
            Fate::Cut if self.rng.u8(..20) == 0 => self.notify(from, Event::Unreachable(to)),
            Fate::Cut => {}
        }
    }
}
