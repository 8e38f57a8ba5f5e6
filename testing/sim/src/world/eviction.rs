//! Keys, tickets, and the model of the handshake that judges them.

use meshrow_core::control::Decree;
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::{AllowList, Distrust, HeldTicket};
use meshrow_core::ids::{MemberId, NodeKey, TicketKey};

use super::{Step, World, address};
use crate::network::Host;
use crate::verdict::Violation;

impl World {
    /// As on a real node, a disk gets a new one if both its name and its address are new.
    pub(super) fn key_at_start(&mut self, host: Host) -> Option<NodeKey> {
        self.settings.has_keys.then_some(())?;
        let (new, name) = (NodeKey(self.new_key()), self.machines[host].name);
        let saved = &mut self.machines[host].disk.as_mut()?.key;
        let key = saved.filter(|it| it.1 == name || it.2 == host).map_or(new, |it| it.0);
        Some(saved.insert((key, name, host)).0)
    }

    fn new_key(&mut self) -> [u8; 32] {
        let serial = self.next_serial().to_le_bytes();
        std::array::from_fn(|at| serial[at % serial.len()])
    }

    pub fn key(&self, host: Host) -> Option<NodeKey> {
        Some(self.machines.get(host)?.disk.as_ref()?.key?.0)
    }

    fn allow_list(&self, host: Host) -> Option<AllowList> {
        let machine = &self.machines[host];
        machine.run.as_ref()?.engine.fleet_state().allow_list(self.key(host)?, machine.ticket)
    }

    /// Why a running node would not talk to a peer.
    pub(super) fn distrust(&self, host: Host, peer: Host) -> Option<Distrust> {
        let list = self.allow_list(host)?;
        let valid = |holder: Host| {
            self.machines[holder].ticket.map(|it| it.key).filter(|it| list.tickets().contains(it))
        };
        let is_known = |key| self.allow_list(peer).is_some_and(|its| its.tickets().contains(&key));
        let is_vouched = || valid(peer).is_some() || valid(host).is_some_and(is_known);
        self.key(peer).map_or(Err(Distrust::Unknown), |key| list.judge(key, is_vouched)).err()
    }

    /// Says whether either side refuses the other, and tells the dialler what its transport would.
    pub(super) fn refuses_connection(&mut self, from: Host, to: Host) -> bool {
        let (own, its) = (self.distrust(from, to), self.distrust(to, from));
        let is_cut = self.network.is_cut(from, to) || self.network.is_cut(to, from);
        if own.or(its).is_none() || is_cut {
            return own.or(its).is_some();
        }
        self.count("connection: refused");
        let (member, delay) = (self.disk(from).member, 4 * self.delay(from, to));
        let is_out = [Some(Distrust::Evicted), Some(Distrust::Retired(member))].contains(&its);
        let is_told_of_fork = is_out
            && own.is_none()
            && its != Some(Distrust::Evicted)
            && self.is_across_fork(from, to);
        let sees_fork = matches!(own, Some(Distrust::Retired(_)))
            && self.machines[to].run.is_some()
            && self.is_across_fork(to, from);
        if is_told_of_fork || sees_fork {
            let forked = Event::Forked(address(to), self.disk(to).member);
            self.later(from, delay, Step::Engine(forked));
        } else if is_out && own.is_none() {
            self.count("connection: tells a node that it is out");
            self.later(from, delay, Step::Engine(Event::LeftOut));
        }
        let is_retired = matches!(its, Some(Distrust::Retired(_)));
        if (own.is_none() || sees_fork) && is_retired && self.is_across_fork(from, to) {
            self.later(to, delay, Step::Engine(Event::Forked(address(from), member)));
        }
        self.later(from, delay, Step::Engine(Event::Unreachable(address(to))));
        if self.needs_ticket(from) {
            self.count("ticket: handed out");
            self.machines[from].ticket = self.ticket;
        }
        true
    }

    fn is_across_fork(&self, retired: Host, judge: Host) -> bool {
        let side = self.disk(retired).fleet_state.side_of(self.disk(retired).member);
        side.is_some_and(|it| self.disk(judge).fleet_state.is_retired_across_fork(it))
    }

    /// The operator gives one only where the manual calls for it: to a node that is empty, or whose key is
    /// no member's, as far as any other knows that has the latest decrees.
    fn needs_ticket(&self, host: Host) -> bool {
        let Some(ticket) = self.ticket.filter(|_| !self.machines[host].is_outlaw) else {
            return false;
        };
        let others = self.living().into_iter().filter(|other| *other != host);
        let mut states = others.map(|other| &self.disk(other).fleet_state);
        let is_members = states.any(|state| {
            let mut members = state.unretired().filter(|it| !self.history.retired.contains(&it.0));
            state.decree_number() >= ticket.decree
                && members.any(|it| state.key_of(it.0) == self.key(host))
        });
        (!is_members || self.disk(host).fleet_state.is_empty())
            && self.machines[host].ticket.is_none_or(|held| held.key != ticket.key)
    }

    pub fn evict(&mut self, host: Host, member: MemberId) -> Option<u64> {
        self.history.dismissed.insert(member);
        let heir = Some(self.disk(host).member).filter(|heir| *heir != member)?;
        self.propose(host, Decree::Evict { member, heir }, None)
    }

    /// From now on, the operator hands this one out.
    pub fn issue_ticket(&mut self) -> Result<(), Violation> {
        let ask = |world: &mut Self, host| {
            let key = TicketKey(world.new_key());
            world.propose(host, Decree::Ticket { key, revokes_others: true }, None)
        };
        self.insist("a ticket", ask, |_| false)?;
        let fleet = self.living().into_iter().map(|it| self.disk(it).fleet_state.fleet()).max();
        let issued = self.history.decrees.values().filter_map(|passed| match passed.decree {
            Decree::Ticket { key, .. } => {
                Some(HeldTicket { fleet: fleet?, decree: passed.number, key })
            }
            _ => None,
        });
        self.ticket = issued.max_by_key(|it| it.decree);
        Ok(())
    }
}
