//! Snapshots. The real transfer protocol decides who sends what; an image is a copy of a disk,
//! and its chunks are only tokens.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use bytes::Bytes;
use meshrow_core::engine::{Channel, Event, Site, State};
use meshrow_core::ids::{MemberId, Micros};
use meshrow_core::ledger::{Base, Install, Ledger};
use meshrow_core::transfer::{Budget, CHUNK_BYTES, ImageId, Manifest, Message, Output, Transfer};

use super::{Step, World, trace};
use crate::disk::Disk;
use crate::history::{End, holdings};
use crate::network::Host;

/// The model of a node's snapshot thread.
pub struct Snapshots {
    pub transfer: Transfer,
    outcast: bool,
    /// An image that waits for the node to stop answering.
    awaits_outcast: Option<ImageId>,
    tick_at: Micros,
    /// The image that is being fetched.
    offer: Option<Box<Manifest>>,
}

/// The end of some slow work of that thread.
pub enum Chore {
    Tick(Micros),
    Made(Box<Manifest>),
    Packed { image: ImageId, is_last: bool },
    Install { image: ImageId, outcast: bool },
}

impl Snapshots {
    pub fn new(member: MemberId, seed: u64) -> Self {
        let transfer = Transfer::new(member, Budget::default(), seed);
        Self { transfer, outcast: false, awaits_outcast: None, tick_at: Micros::MAX, offer: None }
    }
}

impl World {
    pub(super) fn begin_transfer(
        &mut self,
        host: Host,
        donors: Vec<SocketAddr>,
        outcast: bool,
        site: Site,
    ) {
        trace!(self, 1, host, "asks {donors:?} for a snapshot");
        self.run_mut(host).snapshots.outcast = outcast;
        self.with_transfer(host, |transfer, now, held| {
            transfer.start(now, donors, site, outcast, held)
        });
    }

    pub(super) fn on_transfer_frame(&mut self, host: Host, from: SocketAddr, payload: &[u8]) {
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
        let snapshots = &mut self.run_mut(host).snapshots;
        snapshots.transfer.set_state(state);
        if let Some(image) = snapshots.awaits_outcast.take() {
            self.begin_install(host, image);
        }
    }

    pub(super) fn on_chore(&mut self, host: Host, chore: Chore) {
        match chore {
            Chore::Tick(at) if at != self.run_mut(host).snapshots.tick_at => {}
            Chore::Tick(_) => {
                self.run_mut(host).snapshots.tick_at = Micros::MAX;
                self.with_transfer(host, |transfer, now, _| transfer.tick(now));
            }
            Chore::Made(manifest) => {
                self.with_transfer(host, |transfer, _, _| transfer.on_made(*manifest))
            }
            Chore::Packed { image, is_last } => self.with_transfer(host, |transfer, now, _| {
                if is_last {
                    transfer.on_last(image);
                }
                transfer.on_stored(now, image, CHUNK_BYTES)
            }),
            Chore::Install { image, outcast } => {
                self.with_transfer(host, |transfer, _, _| transfer.on_finished(image));
                if !self
                    .images
                    .get(&image)
                    .cloned()
                    .is_some_and(|copy| self.install(host, &copy, outcast))
                {
                    self.count("snapshot: overtaken before its install");
                    self.notify(host, Event::SnapshotFailed);
                }
            }
        }
    }

    /// Makes one call, carries out what follows from it, and schedules the next tick.
    fn with_transfer(&mut self, host: Host, call: impl FnOnce(&mut Transfer, Micros, &Ledger)) {
        let steady = self.clocks(host).steady;
        let machine = &mut self.machines[host];
        let (Some(run), Some(disk)) = (&mut machine.run, &machine.disk) else { return };
        call(&mut run.snapshots.transfer, steady, &disk.ledger);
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
            Output::SendChunk { to, image, index, route } => {
                let damaged = self.rng.u8(..100) == 0;
                let data = if damaged { Bytes::new() } else { chunk(image, index) };
                self.carry(host, to, &Message::Chunk { image, index, data, route });
            }
            Output::Make(image) => self.make_image(host, image, None),
            Output::MakeChanges(image, base) => self.make_image(host, image, Some(base)),
            Output::Receive(offer) => self.run_mut(host).snapshots.offer = Some(offer),
            Output::Store { image, index, data } if data == chunk(image, index) => {
                let Snapshots { transfer, offer, .. } = &mut self.run_mut(host).snapshots;
                if offer.as_ref().is_some_and(|it| it.base.is_some()) && index + 1 == chunks(image)
                {
                    transfer.on_last(image);
                }
                transfer.on_stored(now, image, CHUNK_BYTES);
            }
            Output::Store { image, .. } => {
                self.count("snapshot: damaged chunk");
                self.run_mut(host).snapshots.transfer.on_bad_chunk(now, image);
            }
            Output::LeftOut => {
                self.run_mut(host).snapshots.outcast = true;
                self.notify(host, Event::LeftOut);
            }
            Output::Install(image) => self.begin_install(host, image),
            Output::Failed => {
                trace!(self, 1, host, "got no snapshot");
                self.count("snapshot: failed");
                self.notify(host, Event::SnapshotFailed);
            }
            Output::Drop(_) => {}
        }
    }

    fn carry(&mut self, host: Host, to: SocketAddr, message: &Message) {
        let lane = message.lane();
        let payload = postcard::to_stdvec(message).expect("a message always encodes").into();
        self.notify(host, Event::Carry { to, lane, channel: Channel::Transfer, payload });
    }

    /// Copying takes up to a third of the time set for a snapshot, and so does packing.
    fn make_image(&mut self, host: Host, id: ImageId, base: Option<Base>) {
        trace!(self, 1, host, "makes image {id:016x}");
        let (copy, chunks) = (self.disk(host).clone(), chunks(id));
        let bytes = chunks * CHUNK_BYTES as u64;
        let (ledger, is_open) = (copy.ledger.clone(), base.is_some());
        let manifest = match base {
            Some(base) => Manifest::of_changes(id, ledger, base),
            None => Manifest::of_pages(id, ledger, bytes, bytes),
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

    fn begin_install(&mut self, host: Host, image: ImageId) {
        let run = self.run_mut(host);
        let outcast = run.state == State::Outcast;
        if run.snapshots.outcast && !outcast {
            run.snapshots.awaits_outcast = Some(image);
            return;
        }
        let delay = self.rng.u64(..=self.settings.transfer / 3);
        self.later(host, delay, Step::Snapshots(Chore::Install { image, outcast }));
    }

    /// Says whether the snapshot was taken.
    fn install(&mut self, host: Host, copy: &Disk, outcast: bool) -> bool {
        let Some(offer) = self.run_mut(host).snapshots.offer.take() else { return false };
        let disk = self.disk(host);
        let before = holdings(&disk.tables, End::First);
        match offer.plan(&disk.ledger, disk.member, outcast) {
            Install::Merge(ledger) => {
                trace!(self, 1, host, "merges the snapshot of {}", copy.member);
                let ours = disk.ledger.is_ahead_anywhere(&copy.ledger);
                let missed_a_seal = copy.ledger.prune_point() < disk.ledger.prune_point();
                self.count(match offer.base {
                    Some(_) if missed_a_seal => "snapshot: changes of a donor that missed a seal",
                    Some(_) => "snapshot: changes",
                    None if ours => "snapshot: merged with own changes",
                    None => "snapshot: taken whole",
                });
                match &offer.base {
                    Some(base) => self.disk_mut(host).merge_changes(copy, base, *ledger.clone()),
                    None => self.disk_mut(host).merge(copy, *ledger.clone()),
                }
                self.notify(host, Event::Installed(ledger));
                self.later(host, 0, Step::Prune);
            }
            Install::Replace if outcast => {
                trace!(self, 1, host, "is replaced by the snapshot of {}", copy.member);
                self.replace(host, copy);
            }
            refusal => {
                trace!(
                    self,
                    1, host, "cannot install the snapshot of {}: {refusal:?}", copy.member
                );
                return false;
            }
        }
        self.note_copies(host, &before);
        if self.settings.log_travels_with_snapshot {
            let limit = self.settings.log_limit;
            let disk = self.disk_mut(host);
            let logged: BTreeSet<_> = disk.log.iter().map(|txn| txn.id()).collect();
            disk.append(copy.log.iter().filter(|txn| !logged.contains(&txn.id())).cloned(), limit);
        }
        self.check_contents(host);
        self.boot(host);
        true
    }

    /// Makes the host a new member with the donor's state, keeping what the donor lacks as stranded.
    fn replace(&mut self, host: Host, copy: &Disk) {
        self.count("snapshot: replaced an outcast");
        self.machines[host].run = None;
        let fresh = self.empty_disk();
        let Disk { ledger, tables, schema, .. } = copy.clone();
        let old = std::mem::replace(self.disk_mut(host), Disk { ledger, tables, schema, ..fresh });
        self.history.lost.insert(old.past.lineage);
        let left_out = self
            .history
            .writes
            .values()
            .filter(|w| old.ledger.contains(w.id) && !copy.ledger.contains(w.id));
        let left_out: BTreeSet<_> = left_out.map(|write| write.stamp).collect();
        *self.counts.entry("writes stranded").or_default() += left_out.len() as u64;
        self.disk_mut(host).stranded = &old.stranded | &left_out;
        self.check_stranded(host, &old);
    }
}

fn chunks(image: ImageId) -> u64 {
    1 + image % 5
}

fn chunk(image: ImageId, index: u64) -> Bytes {
    (image ^ index).to_le_bytes().to_vec().into()
}
