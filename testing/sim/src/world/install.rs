//! The node's own install, on a model of its storage.

use std::collections::BTreeSet;
use std::convert::Infallible;

use meshrow_core::control::Decree;
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId};
use meshrow_core::replica::install::{self, Draft, Handover};
use meshrow_core::replica::sequel::Sequel;
use meshrow_core::transfer::Manifest;
use meshrow_core::txn::Txn;

use super::{Step, World, trace};
use crate::disk::{Disk, Past};
use crate::history::{End, Holdings, holdings};
use crate::network::Host;

/// An image that is on its way to becoming a host's state.
pub struct Inbound {
    pub offer: Box<Manifest>,
    /// Whether the node is expelled.
    replaces: bool,
    /// Only its tables and schema count, and the decrees that its fleet state says they have had.
    draft: Disk,
    /// What the host has logged since the draft was begun.
    pub logged: Vec<Txn>,
    sequel: Sequel,
}

impl Inbound {
    pub fn add_sequel(&mut self, txns: Vec<Txn>) {
        for txn in self.sequel.take(txns).iter().filter(|txn| txn.control().is_none()) {
            self.draft.merge_rows(txn.stamp(), txn.rows());
        }
    }
}

struct Following<'a> {
    draft: &'a mut Disk,
    /// The latest decree that it has taken from the log, where each publisher's copy stands.
    decree: u64,
}

impl Draft for Following<'_> {
    type Error = Infallible;

    fn apply_rows(&mut self, txn: &Txn) -> Result<(), Infallible> {
        self.draft.merge_rows(txn.stamp(), txn.rows());
        Ok(())
    }

    fn apply_decree(&mut self, number: u64, decree: &Decree) -> Result<(), Infallible> {
        if number > self.decree {
            self.decree = number;
            self.draft.carry_out_decree(number, decree);
        }
        Ok(())
    }
}

struct Model<'a> {
    world: &'a mut World,
    host: Host,
    inbound: Inbound,
    stranded: BTreeSet<HlcTimestamp>,
    /// The disk as it was, once it belongs to a new member.
    former: Option<Disk>,
}

impl Handover for Model<'_> {
    type Error = Infallible;

    fn member(&self) -> MemberId {
        self.world.disk(self.host).member
    }

    fn fleet_state(&self) -> &FleetState {
        &self.world.disk(self.host).fleet_state
    }

    fn follow_log(&mut self) -> Result<(), Infallible> {
        let Inbound { offer, draft, logged, .. } = &mut self.inbound;
        if !logged.is_empty() {
            self.world.count("snapshot: followed the log");
        }
        let mut draft = Following { draft, decree: 0 };
        logged.iter().try_for_each(|txn| install::follow(&mut draft, &offer.fleet_state, txn))
    }

    fn keep_stranded(&mut self, donor: &FleetState) -> Result<(), Infallible> {
        let writes = self.world.history.writes.values();
        let left_out =
            writes.filter(|it| self.fleet_state().contains(it.id) && !donor.contains(it.id));
        self.stranded = left_out.map(|write| write.stamp).collect();
        Ok(())
    }

    fn label(&mut self, fleet_state: &FleetState) -> Result<(), Infallible> {
        self.inbound.draft.fleet_state = fleet_state.clone();
        Ok(())
    }

    fn become_new_member(&mut self) -> Result<(), Infallible> {
        let fresh = self.world.empty_disk();
        self.former = Some(std::mem::replace(self.world.disk_mut(self.host), fresh));
        Ok(())
    }

    fn swap(&mut self, _: FleetState) -> Result<(), Infallible> {
        let Disk { fleet_state, tables, schema, .. } = std::mem::take(&mut self.inbound.draft);
        let disk = self.world.disk_mut(self.host);
        (disk.fleet_state, disk.tables, disk.schema) = (fleet_state, tables, schema);
        disk.settle();
        Ok(())
    }

    fn resume_as(&mut self, member: MemberId) -> Result<(), Infallible> {
        let former = self.former.as_ref().expect("it has become a new member");
        self.world.count("snapshot: an outcast keeps its seat");
        let disk = self.world.disk_mut(self.host);
        (disk.member, disk.vote, disk.key) = (member, former.vote.clone(), former.key);
        let (lineage, shown) = (disk.past.lineage, Holdings::new());
        disk.past = Past { lineage, shown, tampered: true, is_image: true, ..former.past };
        Ok(())
    }
}

impl World {
    /// Makes the draft at once, so that it has all of the transfer's time to follow.
    pub(super) fn begin_draft(
        &mut self,
        host: Host,
        offer: Box<Manifest>,
        replaces: bool,
    ) -> Result<Inbound, &'static str> {
        let (local, image) = (self.disk(host), self.images.get(&offer.id).ok_or("no such image")?);
        let mut sequel = Sequel::default();
        if !replaces {
            let merged = install::merged_fleet_state(&local.fleet_state, &offer, local.member)?;
            sequel = Sequel::new(&local.fleet_state, merged);
        }
        let (from, other) = match offer.base {
            Some(_) => (local, Some(&**image)),
            None => (
                &**image,
                (!replaces && install::has_own(&local.fleet_state, &offer)).then_some(local),
            ),
        };
        let Disk { fleet_state, tables, schema, .. } = from;
        let (fleet_state, tables, schema) = (fleet_state.clone(), tables.clone(), schema.clone());
        let mut draft = Disk { fleet_state, tables, schema, ..Disk::default() };
        if let Some(other) = other {
            if other.fleet_state.schema_number() > from.fleet_state.schema_number() {
                // So the log's copy of such a decree does nothing, as in a real file.
                draft.schema = other.schema.clone();
                draft.fleet_state = other.fleet_state.clone();
            }
            let is_left_out = |stamp| offer.base.as_ref().is_some_and(|base| base.holds(stamp));
            draft.tables.absorb(&other.tables, |it| is_left_out(it) || from.fleet_state.holds(it));
            draft.schema.trim(&mut draft.tables);
        }
        Ok(Inbound { offer, replaces, draft, logged: Vec::new(), sequel })
    }

    /// Says whether the snapshot was taken.
    pub(super) fn install(&mut self, host: Host, mut inbound: Inbound) -> bool {
        let sequel = std::mem::take(&mut inbound.sequel);
        let (offer, replaces) = (inbound.offer.clone(), inbound.replaces);
        let (image, disk) = (self.images[&offer.id].clone(), self.disk(host));
        let before = holdings(&disk.tables, End::First);
        let missed_a_seal = image.fleet_state.prune_point() < disk.fleet_state.prune_point();
        let has_own = disk.fleet_state.is_ahead_anywhere(&image.fleet_state);
        let mut model = Model { world: self, host, inbound, stranded: [].into(), former: None };
        let outcome = match replaces {
            false => install::finish_merge(&mut model, &offer, &sequel),
            true => install::replace(&mut model, &offer.fleet_state),
        };
        let Model { stranded, former, .. } = model;
        trace!(
            self,
            1, host, "installs {}'s snapshot, replacing: {replaces}: {outcome:?}", image.member
        );
        if outcome.is_err() {
            return false;
        }
        if replaces {
            self.note_replaced(host, former, &stranded);
        } else {
            self.count(match offer.base {
                Some(_) if missed_a_seal => "snapshot: changes of a donor that missed a seal",
                Some(_) => "snapshot: changes",
                None if has_own => "snapshot: merged with own changes",
                None => "snapshot: taken whole",
            });
            if !sequel.taken().is_empty() {
                self.count("snapshot: took later transactions along");
            }
            self.notify(host, Event::Installed(self.disk(host).fleet_state.clone().into()));
            self.later(host, 0, Step::Prune);
        }
        self.note_copies(host, &if replaces { Holdings::new() } else { before });
        if self.settings.log_travels_with_snapshot {
            let limit = self.settings.log_limit;
            let disk = self.disk_mut(host);
            let logged: BTreeSet<_> = disk.log.iter().map(|txn| txn.id()).collect();
            let brought = image.log.iter().chain(sequel.taken());
            disk.append(brought.filter(|txn| !logged.contains(&txn.id())).cloned(), limit);
        }
        self.check_contents(host);
        self.boot(host);
        true
    }

    fn note_replaced(
        &mut self,
        host: Host,
        former: Option<Disk>,
        stranded: &BTreeSet<HlcTimestamp>,
    ) {
        self.count("snapshot: replaced an outcast");
        self.machines[host].run = None;
        *self.counts.entry("writes stranded").or_default() += stranded.len() as u64;
        if let Some(former) = former {
            self.history.lost.insert(former.past.lineage);
            if self.must_strand_nothing() {
                self.history.cast_out_unasked.insert(former.past.lineage);
            }
            let is_for_silence = self.settings.silence_limit.is_some()
                && !self.history.dismissed.contains(&former.member);
            let is_given_up = self.history.retired.contains(&former.member) && !is_for_silence
                || !former.past.served
                || self.settings.trusts_images;
            self.history.refused_disks.extend((!is_given_up).then_some(former.past.lineage));
            self.disk_mut(host).stranded = &former.stranded | stranded;
            self.check_stranded(host, &former);
        }
    }
}
