//! Snapshots. The real transfer protocol decides who sends what; an image is a copy of a disk,
//! and its chunks are only tokens.

use bytes::Bytes;
use meshrow_core::engine::{Channel, Event, Site, State};
use meshrow_core::fleet_state::{Base, FleetState};
use meshrow_core::ids::{Address, MILLI, MemberId, Micros};
use meshrow_core::transfer::{Budget, CHUNK_BYTES, ImageId, Manifest, Message, Output, Transfer};
use meshrow_core::txn::Txn;

use super::install::Inbound;
use super::{Step, World, trace};
use crate::network::Host;

/// The model of a node's snapshot thread.
pub struct Snapshots {
    pub transfer: Transfer,
    tick_at: Micros,
    pub inbound: Option<Inbound>,
    /// The image whose draft waits for the engine's word.
    drafted: Option<ImageId>,
}

/// The end of some slow work of that thread.
pub enum Chore {
    Tick(Micros),
    Made(Box<Manifest>),
    Packed { image: ImageId, is_last: bool },
    Merged(ImageId),
    Sequel(Vec<Txn>),
    Publish,
}

impl Snapshots {
    pub fn new(member: MemberId, seed: u64) -> Self {
        let transfer = Transfer::new(member, Budget::default(), seed);
        Self { transfer, tick_at: Micros::MAX, inbound: None, drafted: None }
    }
}

impl World {
    pub(super) fn begin_transfer(
        &mut self,
        host: Host,
        donors: Vec<Address>,
        expelled: bool,
        site: Site,
    ) {
        trace!(self, 1, host, "asks {donors:?} for a snapshot");
        self.with_transfer(host, |transfer, now, held| {
            transfer.start(now, donors, site, expelled, held)
        });
    }

    pub(super) fn is_fetching(&self, host: Host) -> bool {
        let run = self.machines[host].run.as_ref();
        run.is_some_and(|it| it.snapshots.transfer.progress(self.now() - it.started).is_some())
    }

    pub(super) fn on_transfer_frame(&mut self, host: Host, from: Address, payload: &[u8]) {
        let Ok(message) = postcard::from_bytes::<Message>(payload) else { return };
        match message {
            Message::Elsewhere { .. } => self.count("snapshot: referred to another node"),
            Message::Leave(_) => self.count("snapshot: refused"),
            _ => {}
        }
        trace!(self, 2, host, "from {from}: {:.200}", format!("{message:?}"));
        self.with_transfer(host, |transfer, now, held| {
            transfer.on_message(now, from, message, held)
        });
    }

    pub(super) fn tell_transfer(&mut self, host: Host, state: State) {
        self.with_transfer(host, |transfer, _, _| transfer.set_state(state));
    }

    pub(super) fn on_chore(&mut self, host: Host, chore: Chore) {
        match chore {
            Chore::Tick(at) if at != self.run_mut(host).snapshots.tick_at => {}
            Chore::Tick(_) => {
                self.run_mut(host).snapshots.tick_at = Micros::MAX;
                self.with_transfer(host, |transfer, now, _| transfer.tick(now));
            }
            Chore::Made(manifest) => {
                self.with_transfer(host, |transfer, now, _| transfer.on_made(now, *manifest))
            }
            Chore::Packed { image, is_last } => self.with_transfer(host, |transfer, now, _| {
                if is_last {
                    transfer.on_last(image);
                }
                transfer.on_stored(now, image, CHUNK_BYTES)
            }),
            Chore::Merged(image) => {
                self.run_mut(host).snapshots.drafted = Some(image);
                if let Some(inbound) = &self.run_mut(host).snapshots.inbound {
                    let image = inbound.offer.fleet_state.clone();
                    self.notify(host, Event::Merged(image.into()));
                }
                self.notify(host, Event::Drafted);
            }
            Chore::Sequel(txns) => {
                if let Some(inbound) = &mut self.run_mut(host).snapshots.inbound {
                    inbound.add_sequel(txns);
                }
            }
            Chore::Publish => {
                let Some(image) = self.run_mut(host).snapshots.drafted.take() else { return };
                self.with_transfer(host, |transfer, _, _| transfer.on_finished(image, false));
                let inbound = self.run_mut(host).snapshots.inbound.take();
                if !inbound.is_some_and(|inbound| self.install(host, inbound)) {
                    self.count("snapshot: overtaken before its install");
                    self.notify(host, Event::SnapshotFailed);
                }
            }
        }
    }

    /// Makes one call, carries out what follows from it, and schedules the next tick.
    fn with_transfer(&mut self, host: Host, call: impl FnOnce(&mut Transfer, Micros, &FleetState)) {
        let steady = self.clocks(host).steady;
        let machine = &mut self.machines[host];
        let (Some(run), Some(disk)) = (&mut machine.run, &machine.disk) else { return };
        call(&mut run.snapshots.transfer, steady, &disk.fleet_state);
        while let Some(output) = self.run_mut(host).snapshots.transfer.poll() {
            self.carry_out(host, steady, output);
        }
        let snapshots = &mut self.run_mut(host).snapshots;
        let due = snapshots.transfer.deadline().map(|due| due.max(steady + 1));
        if let Some(due) = due.filter(|due| *due < snapshots.tick_at) {
            snapshots.tick_at = due;
            self.later(host, due - steady, Step::Snapshots(Chore::Tick(due)));
        }
    }

    fn carry_out(&mut self, host: Host, now: Micros, output: Output) {
        match output {
            Output::Send(to, message) => self.carry(host, to, &message),
            Output::SendProbe { to, route, .. } => self.carry(host, to, &Message::Probe(route)),
            Output::SendChunk { to, image, index, route } => {
                let damaged = self.rng.u8(..100) == 0;
                let data = if damaged { Bytes::new() } else { chunk(image, index) };
                self.carry(host, to, &Message::Chunk { image, index, data, route });
            }
            Output::Make { image, .. } => self.make_image(host, image, None),
            Output::MakeChanges { image, or_pages: Some(_), .. } if image % 2 == 0 => {
                self.run_mut(host).snapshots.transfer.make_pages(image)
            }
            Output::MakeChanges { image, base, .. } => self.make_image(host, image, Some(base)),
            Output::Receive { manifest, replaces } => {
                self.count("snapshot: begun");
                let image = manifest.id;
                let begun = self.begin_draft(host, manifest, replaces).ok();
                let Snapshots { transfer, inbound, .. } = &mut self.run_mut(host).snapshots;
                *inbound = begun;
                if inbound.is_none() {
                    transfer.on_broken(image);
                }
            }
            Output::Store { image, index, data } if data == chunk(image, index) => {
                let Snapshots { transfer, inbound, .. } = &mut self.run_mut(host).snapshots;
                let is_open = inbound.as_ref().is_some_and(|it| it.offer.base.is_some());
                if is_open && index + 1 == chunks(image) {
                    transfer.on_last(image);
                }
                transfer.on_stored(now, image, CHUNK_BYTES);
            }
            Output::Store { image, .. } => {
                self.count("snapshot: damaged chunk");
                self.run_mut(host).snapshots.transfer.on_bad_chunk(now, image);
            }
            Output::LeftOut => self.notify(host, Event::LeftOut),
            Output::Rejoin => {
                self.count("node: retired, and rejoins with its writes");
                self.later(host, MILLI, Step::JoinAnew(None));
            }
            Output::Install(image) => {
                let delay = self.rng.u64(..=self.settings.transfer / 3);
                self.later(host, delay, Step::Snapshots(Chore::Merged(image)));
            }
            Output::Failed => {
                trace!(self, 1, host, "got no snapshot");
                self.count("snapshot: failed");
                self.run_mut(host).snapshots.inbound = None;
                self.notify(host, Event::SnapshotFailed);
            }
            Output::Drop(_) => {}
        }
    }

    fn carry(&mut self, host: Host, to: Address, message: &Message) {
        if self.network.loses_snapshots {
            return;
        }
        let lane = message.lane();
        let payload = postcard::to_stdvec(message).expect("a message always encodes").into();
        self.notify(host, Event::Carry { to, lane, channel: Channel::Transfer, payload });
    }

    /// Copying takes up to a third of the time set for a snapshot, and so does packing.
    fn make_image(&mut self, host: Host, id: ImageId, base: Option<Base>) {
        trace!(self, 1, host, "makes image {id:016x}");
        let (copy, chunks) = (self.disk(host).clone(), chunks(id));
        let bytes = chunks * CHUNK_BYTES as u64;
        let (fleet_state, is_open) = (copy.fleet_state.clone(), base.is_some());
        let manifest = match base {
            Some(base) => Manifest::of_changes(id, fleet_state, base),
            None => Manifest::of_pages(id, fleet_state, bytes, bytes),
        };
        self.images.insert(id, copy.into());
        let third = self.settings.transfer / 3;
        let mut delay = self.rng.u64(..=third);
        self.later(host, delay, Step::Snapshots(Chore::Made(manifest.into())));
        for count in 1..=chunks {
            delay += self.rng.u64(..=third / chunks);
            let packed = Chore::Packed { image: id, is_last: is_open && count == chunks };
            self.later(host, delay, Step::Snapshots(packed));
        }
    }
}

fn chunks(image: ImageId) -> u64 {
    1 + image % 5
}

fn chunk(image: ImageId, index: u64) -> Bytes {
    (image ^ index).to_le_bytes().to_vec().into()
}
