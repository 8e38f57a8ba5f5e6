//! The model of a snapshot: a copy of a donor's disk that arrives late.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use meshrow_core::engine::Event;
use meshrow_core::ids::{MILLI, Micros};
use meshrow_core::ledger::Install;

use super::{Step, World, host_at, trace};
use crate::disk::Disk;
use crate::history::{End, holdings};
use crate::network::Host;

/// How long a donor that does not answer is waited for.
const DONOR_TIMEOUT: Micros = 1_000 * MILLI;

pub struct Transfer {
    donors: VecDeque<Host>,
    outcast: bool,
    /// The first donor's disk, once it has been copied.
    copy: Option<Box<Disk>>,
}

impl World {
    pub(super) fn begin_transfer(&mut self, host: Host, donors: &[SocketAddr], outcast: bool) {
        let donors = donors
            .iter()
            .filter_map(|donor| host_at(*donor))
            .filter(|donor| *donor < self.machines.len())
            .collect();
        trace!(self, 1, host, "asks {donors:?} for a snapshot");
        self.later(host, MILLI, Step::Transfer(Transfer { donors, outcast, copy: None }));
    }

    pub(super) fn continue_transfer(&mut self, host: Host, mut transfer: Transfer) {
        let Some(&donor) = transfer.donors.front() else {
            self.count("snapshot: failed");
            return self.notify(host, Event::SnapshotFailed);
        };
        let awake = self.machines[donor].run.as_ref().is_some_and(|run| run.frozen.is_none());
        let reachable =
            awake && !self.network.is_cut(host, donor) && !self.network.is_cut(donor, host);
        let delay = match transfer.copy.take() {
            _ if !reachable => DONOR_TIMEOUT,
            None => {
                transfer.copy = Some(Box::new(self.disk(donor).clone()));
                self.rng.u64(..=self.settings.transfer)
            }
            Some(copy) if self.install(host, donor, &copy, transfer.outcast) => return,
            Some(_) => MILLI,
        };
        if transfer.copy.is_none() {
            transfer.donors.pop_front();
        }
        self.later(host, delay, Step::Transfer(transfer));
    }

    /// Says whether the snapshot was taken.
    fn install(&mut self, host: Host, donor: Host, copy: &Disk, outcast: bool) -> bool {
        let disk = self.disk(host);
        let before = holdings(&disk.tables, End::First);
        match disk.ledger.plan_install(&copy.ledger, disk.member, outcast) {
            Install::Refuse(reason) => {
                trace!(self, 1, host, "refuses the snapshot of n{donor}: {reason}");
                self.count("snapshot: refused");
                return false;
            }
            Install::Merge(ledger) => {
                trace!(self, 1, host, "merges the snapshot of n{donor}");
                let ours = disk
                    .ledger
                    .origins()
                    .iter()
                    .any(|(id, held)| copy.ledger.version(*id) < held.version);
                self.count(if ours {
                    "snapshot: merged with own changes"
                } else {
                    "snapshot: taken whole"
                });
                self.disk_mut(host).merge(copy, *ledger.clone());
                self.notify(host, Event::Installed(ledger));
                self.later(host, 0, Step::Prune);
            }
            Install::Replace => {
                trace!(self, 1, host, "is replaced by the snapshot of n{donor}");
                self.replace(host, copy);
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
        self.check_cast_out(host);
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
