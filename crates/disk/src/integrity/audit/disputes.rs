//! The tables that other members refuse. Their rows may be right only on the nodes that still serve
//! them, so some of those must keep their directories.
//!
//! The voters do, so that the rest of a large fleet can still come and go. If all voters refuse, every node does.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Address, MemberId};
use meshrow_core::rows::TableId;

use super::message::Message;
use super::{ANSWER_TIME, Audit};

/// A member's word counts for this long after it was due again.
const GRACE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Disputes {
    /// This node's, as of the last word.
    member: Option<MemberId>,
    /// What each member last said that it refuses, and until when that counts.
    refused: HashMap<Address, (Vec<TableId>, Instant)>,
    /// When a choice last settled each table.
    chosen: HashMap<TableId, Instant>,
}

impl Disputes {
    fn note(&mut self, peer: Address, mut tables: Vec<TableId>, until: Instant) {
        // The members of a choice do not all accept it at the same moment.
        tables.retain(|it| self.chosen.get(it).is_none_or(|at| at.elapsed() > ANSWER_TIME));
        self.refused.retain(|_, it| Instant::now() < it.1);
        self.refused.insert(peer, (tables, until));
    }

    pub(super) fn note_choice(&mut self, table: TableId) {
        self.chosen.insert(table, Instant::now());
        self.refused.values_mut().for_each(|it| it.0.retain(|it| *it != table));
    }

    pub(super) fn is_refusing(&self, peer: Address) -> bool {
        self.refused.get(&peer).is_some_and(|it| !it.0.is_empty() && Instant::now() < it.1)
    }

    /// The name of a member that refuses a table, if this node must keep its rows for that.
    pub fn held_for(&self, fleet: &FleetState) -> Option<String> {
        let refuses = |id| fleet.member(id).filter(|it| self.is_refusing(it.member_info.address));
        let voters = fleet.voters();
        let is_needed =
            voters.contains(&self.member?) || voters.iter().all(|id| refuses(*id).is_some());
        let member = fleet.members().find_map(|(id, _)| refuses(id)).filter(|_| is_needed)?;
        Some(member.member_info.name.clone())
    }
}

impl Audit<'_> {
    /// Tells the others what this node refuses, whenever that changes and now and then while it lasts.
    pub(super) fn tell_refusals(&mut self) {
        let tables = self.run.shared.refusals.lock().tables();
        let is_due = !tables.is_empty() && self.told.1.elapsed() >= self.recount_time();
        if (is_due || tables != self.told.0)
            && self.is_active()
            && self.run.shared.committed.lock().fleet_state.has_format_7()
        {
            let message = Message::Refusing(tables.clone());
            self.other_members().into_iter().for_each(|peer| self.send(peer, &message));
            self.told = (tables, Instant::now());
        }
    }

    pub(super) fn on_refusing(&self, peer: Address, tables: Vec<TableId>) {
        let until = Instant::now() + self.recount_time() + GRACE;
        let mut disputes = self.run.shared.disputes.lock();
        let was_known = disputes.is_refusing(peer);
        disputes.member = Some(self.run.member);
        disputes.note(peer, tables, until);
        if disputes.is_refusing(peer) && !was_known {
            tracing::warn!("{peer} refuses a table: see its status");
        }
    }
}
