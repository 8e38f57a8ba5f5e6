//! Clean stops, and the check on what they claim.

use meshrow_core::engine::Event;
use meshrow_core::ids::{MILLI, Micros, SECOND};

use super::{World, trace};
use crate::history::Holdings;
use crate::network::Host;
use crate::verdict::{Check, Violation};

const STEP: Micros = 20 * MILLI;
const STOP_TIME: Micros = 45 * SECOND;

impl World {
    /// Stops these nodes together, each after its own time for clients, who write through `meanwhile`.
    /// Gives those that said that nothing would be lost with their disks.
    pub fn stop(
        &mut self,
        hosts: &[(Host, Micros)],
        mut meanwhile: impl FnMut(&mut Self, Host),
    ) -> Result<Vec<Host>, Violation> {
        let (began, mut spared) = (self.now(), Vec::new());
        let mut stopping: Vec<_> = hosts.iter().map(|it| (it.0, began + it.1, None)).collect();
        while !stopping.is_empty() {
            stopping.retain_mut(|(host, writes_until, owed)| {
                let (host, now) = (*host, self.now());
                let Some(run) = &self.machines[host].run else { return false };
                let (progress, is_synced) = (run.engine.handed_over(), run.jobs.count() == 0);
                self.history.restarted.insert(self.disk(host).member);
                if progress.is_over || now >= began + STOP_TIME {
                    trace!(self, 1, host, "stops, {progress:?}");
                    self.count(if progress.is_safe { "stop: spared" } else { "stop: not spared" });
                    if let Some(owed) = owed.take().filter(|_| progress.is_safe) {
                        self.check_spared(host, &owed);
                        spared.push(host);
                    } else if progress.was_shared {
                        self.count("stop: after its peers");
                    }
                    self.disk_mut(host).past.has_stopped = progress.is_over && is_synced;
                    self.crash(host);
                    return false;
                }
                if now < *writes_until {
                    meanwhile(self, host);
                } else {
                    owed.get_or_insert_with(|| self.held(host));
                }
                self.notify(host, Event::Stopping { takes_writes: owed.is_none() });
                true
            });
            self.run(STEP)?;
        }
        Ok(spared)
    }

    fn check_spared(&mut self, host: Host, owed: &Holdings) {
        let disk = self.disk(host);
        let has_peers = disk.fleet_state.members().any(|(id, _)| id != disk.member);
        let only_here = self.history.writes.values().find(|write| {
            let is_own = write.acknowledged && write.lineage == disk.past.lineage;
            is_own && write.is_in(owed) && write.copies.iter().all(|it| it.host == host)
        });
        if let Some(write) = only_here.filter(|_| has_peers) {
            let detail = format!("n{host} stops as if peers had {}, and none has", write.stamp);
            self.violate(Check::Saved, detail);
        }
    }
}
