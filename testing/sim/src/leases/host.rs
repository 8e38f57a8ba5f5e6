//! What a node does for leases and expiry in one step, and what its agents ask of it.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::ids::{MemberId, Micros, OriginId, SECOND};
use meshrow_core::lease::{Duty, Holder, Janitor, LeaseId, Outlook, Presence, Sweep};

use super::{Broken, Change, Fleet, Key};
use crate::network::Host;
use crate::world::Mode;

/// The most bans that one transaction sweeps.
const BATCH: usize = 4;
/// A write that the node has not taken by then was refused.
const PATIENCE: Micros = 5 * SECOND;

/// What one run remembers.
pub(super) struct Process {
    origin: OriginId,
    holder: Holder,
    janitor: Janitor,
    sweep: Sweep<Key>,
    was_alone: bool,
    /// How many writes it has made.
    writes: usize,
    writing: Option<Writing>,
    /// What its next write is to do besides.
    pub asked: Change,
}

#[derive(Default)]
struct Writing {
    since: Micros,
    change: Change,
    /// Its place among all changes, once the writer has run it.
    place: Option<usize>,
    granted: Vec<(usize, LeaseId)>,
    ended: Vec<LeaseId>,
    fears: Option<u64>,
    had_row: bool,
    has_swept: bool,
}

impl Fleet {
    pub(super) fn work(&mut self, host: Host) -> Result<(), Broken> {
        let (now, origin) = (self.world.now(), self.world.origin(host).expect("it answers"));
        let outlook = self.world.outlook(host);
        let known = self.processes[host].take().filter(|it| it.origin == origin);
        let (began, answered) = &mut self.presence[host];
        let is_back = known.as_ref().is_none_or(|it| it.was_alone && !outlook.is_alone);
        if is_back || now - *answered >= 2 * SECOND {
            *began = now;
        }
        *answered = now;
        self.receive(host);
        let mut process = known.unwrap_or_else(|| self.start(host, origin, outlook.now));
        self.finish_write(host, &mut process, &outlook);
        // Timers go first, which is the worst order for a renewal that waits.
        if outlook.has_voice {
            process.holder.tick(outlook.now);
        }
        process.holder.observe(&outlook);
        process.was_alone = outlook.is_alone;
        self.renew(host, &mut process.holder)?;
        if process.writing.is_none() {
            let change = std::mem::take(&mut process.asked);
            let mut writing = Writing { since: now, change, ..Writing::default() };
            self.hold(host, &process.holder, &outlook, &mut writing);
            if let Some(duty) = &outlook.duty {
                self.judge(host, &mut process, (outlook.now, duty), &mut writing);
            }
            self.check_deletes(host, &writing.change.deletes)?;
            if writing.change.inserts.len() + writing.change.deletes.len() > 0 {
                self.world.write(host, Vec::new(), Mode::Local);
                process.writing = Some(writing);
            }
        }
        self.processes[host] = Some(process);
        Ok(())
    }

    fn start(&self, host: Host, origin: OriginId, now: Micros) -> Process {
        let mut holder = Holder::new(self.world.disk(host).member, now);
        holder.match_table(now, &self.leases_of(host, holder.member()));
        let (janitor, sweep, writing, asked) = Default::default();
        Process { origin, holder, janitor, sweep, was_alone: false, writes: 0, writing, asked }
    }

    /// A lease's nonce ends in its TTL.
    fn leases_of(&self, host: Host, member: MemberId) -> BTreeMap<u64, u64> {
        let own = self.tables[host].leases().filter(|it| it.holder == member);
        own.map(|it| (it.nonce, it.nonce % 100)).collect()
    }

    /// Gives each host's latest write its change, and this host the changes whose writes it holds.
    fn receive(&mut self, host: Host) {
        for process in self.processes.iter_mut().flatten() {
            let Some(writing) = process.writing.as_mut().filter(|it| it.place.is_none()) else {
                continue;
            };
            let mut own = self.world.history.writes.keys().filter(|it| it.origin == process.origin);
            if let Some(stamp) = own.nth(process.writes) {
                process.writes += 1;
                writing.place = Some(self.changes.len());
                self.tables.iter_mut().for_each(|it| it.awaited.push(self.changes.len()));
                self.changes.push((*stamp, writing.change.clone()));
            }
        }
        let (tables, held) = (&mut self.tables[host], &self.world.disk(host).fleet_state);
        for place in tables.awaited.extract_if(.., |at| held.holds(self.changes[*at].0)) {
            tables.deleted.extend(&self.changes[place].1.deletes);
            tables.rows.extend(&self.changes[place].1.inserts);
            tables.rows.retain(|key| !tables.deleted.contains(key));
        }
    }

    fn finish_write(&mut self, host: Host, process: &mut Process, outlook: &Outlook) {
        let now = self.world.now();
        process.writing.take_if(|it| it.place.is_none() && now > it.since + PATIENCE);
        let is_saved = |at: usize| !self.tables[host].awaited.contains(&at);
        let Some(done) = process.writing.take_if(|it| it.place.is_some_and(is_saved)) else {
            return;
        };
        process.holder.deleted(&done.ended);
        let note = if done.had_row { Holder::replaced } else { Holder::put_back };
        done.fears.into_iter().for_each(|fears| note(&mut process.holder, fears));
        for (agent, id) in done.granted {
            let agent = &mut self.agents[agent];
            process.holder.grant(outlook.now, id, agent.ttl);
            // One that died first never learned its id, and so has no rows.
            if agent.died.is_none() {
                (agent.lease, agent.renewed) = (Some(id), Some(now));
            }
        }
        if let Some(passed) =
            outlook.duty.as_ref().and_then(|it| it.passed).filter(|_| done.has_swept)
        {
            process.sweep.swept(self.tables[host].bans_until(passed).next());
        }
    }

    fn renew(&mut self, host: Host, holder: &mut Holder) -> Result<(), Broken> {
        let now = self.world.now();
        for agent in self.agents.iter_mut().filter(|it| it.host == host) {
            let Some((id, renewed)) = agent.lease.zip(agent.renewed) else { continue };
            let is_due = agent.died.is_none() && now + super::STEP > renewed + agent.pace;
            if std::mem::take(&mut agent.has_sent) || is_due {
                if holder.renew(id).is_none() && agent.died.is_none() {
                    return Err(format!("a renewal in time was refused: n{host} at {now}"));
                }
                agent.renewed = Some(now);
            }
        }
        Ok(())
    }

    fn hold(&mut self, host: Host, holder: &Holder, outlook: &Outlook, writing: &mut Writing) {
        let member = holder.member();
        for agent in 0..self.agents.len() {
            let it = &self.agents[agent];
            if it.host == host && it.lease.is_none() && it.died.is_none() {
                let id = LeaseId { holder: member, nonce: it.ttl + 100 * self.next_serial() };
                writing.granted.push((agent, id));
                writing.change.inserts.push(Key::Lease(id));
                self.count("lease: granted");
            }
        }
        writing.ended = holder.ended().collect();
        writing.change.deletes.extend(writing.ended.iter().map(|id| Key::Lease(*id)));
        let own = Vec::from_iter(self.tables[host].presences().filter(|it| it.member == member));
        writing.fears = holder.wants_presence(!own.is_empty()).filter(|_| outlook.has_voice);
        writing.had_row = !own.is_empty();
        if writing.fears.is_some() {
            let row = Presence { member, nonce: self.next_serial() };
            self.born.insert(row, self.presence[host].0);
            self.count(if own.is_empty() { "presence: put back" } else { "presence: replaced" });
            writing.change.deletes.extend(own.into_iter().map(Key::Presence));
            writing.change.inserts.push(Key::Presence(row));
        } else if holder.must_withdraw() && outlook.has_voice {
            writing.change.deletes.extend(own.into_iter().map(Key::Presence));
        }
    }

    fn judge(
        &mut self,
        host: Host,
        process: &mut Process,
        (now, duty): (Micros, &Duty),
        writing: &mut Writing,
    ) {
        let (tables, deletes) = (&self.tables[host], &mut writing.change.deletes);
        let verdicts = process.janitor.judge(now, duty, &Vec::from_iter(tables.presences()));
        deletes.extend(verdicts.hidden.iter().copied().map(Key::Presence));
        let holder = |key: &Key| match key {
            Key::Lease(id) => Some(id.holder),
            Key::Presence(row) => Some(row.member),
            Key::Ban(..) => None,
        };
        let holders = BTreeSet::from_iter(tables.rows.iter().filter_map(holder));
        let departed = process.janitor.departed(now, duty, &holders);
        deletes.extend(
            tables.rows.iter().filter(|it| holder(it).is_some_and(|id| departed.contains(&id))),
        );
        if let Some(passed) = duty.passed {
            writing.has_swept = process.sweep.is_due(now, duty, tables.bans_until(passed).next());
            deletes.extend(tables.bans_until(passed).take(BATCH).filter(|_| writing.has_swept));
        }
        self.world.doubt_deaths(host, &verdicts.doubted);
        let is_voter =
            self.world.disk(host).fleet_state.voters().contains(&process.holder.member());
        for (has_happened, what) in [
            (!verdicts.hidden.is_empty() && is_voter, "janitor: a voter hid a member"),
            (!verdicts.hidden.is_empty() && !is_voter, "janitor: a region hid a member"),
            (!verdicts.doubted.is_empty(), "janitor: doubted a death"),
            (!departed.is_empty(), "janitor: cleared a retired member"),
            (writing.has_swept && duty.turn == 0, "janitor: swept"),
            (writing.has_swept && duty.turn > 0, "janitor: swept in another's place"),
        ] {
            has_happened.then(|| self.count(what));
        }
    }
}
