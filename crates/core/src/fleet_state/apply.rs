//! What each transaction and each decree does to the fleet state.

use super::{DIGESTS, FleetState, LastWrite, Member, Origin, Verdict};
use crate::control::{Control, Decree, MemberInfo};
use crate::ids::{HlcTimestamp, MemberId, Micros};
use crate::txn::Txn;

impl FleetState {
    /// Records a transaction that [`FleetState::check`] found ready. Returns the decree that it
    /// brings into force, if any: the caller must carry out a schema change.
    pub fn apply<'t>(&mut self, txn: &'t Txn) -> Option<&'t Decree> {
        let stamp = txn.stamp();
        debug_assert_eq!(self.check(txn), Verdict::Ready, "applying {:?}", txn.id());
        // Whoever holds a marker stamps beyond the time that it reserves.
        let reserves = matches!(txn.control(), Some(Control::Reservation));
        self.clock = self.clock.max(stamp.time + Micros::from(reserves));
        match txn.control() {
            Some(Control::Found { fleet, member, member_info, format }) => {
                self.fleet = *fleet;
                self.decreed.format = *format;
                self.decreed.voters = vec![*member];
                self.join(*member, member_info, stamp);
                self.start(*member, member_info, stamp);
            }
            Some(Control::Start { member, member_info }) => self.start(*member, member_info, stamp),
            _ => self.note_bundle(txn),
        }
        self.note_namer(txn);
        let origin =
            self.origins.get_mut(&stamp.origin).expect("a ready transaction's origin is open");
        assert!(
            txn.id().version == origin.version + 1 && stamp.time > origin.time,
            "{:?} breaks its origin's order",
            txn.id()
        );
        if !txn.rows().is_empty() || txn.undo().is_some() {
            origin.wrote = LastWrite { time: stamp.time, before: origin.time };
        }
        (origin.version, origin.time) = (txn.id().version, stamp.time);
        let author = origin.member;
        match txn.control() {
            // An idle term's bundles leave nothing to prune.
            None if !txn.has_rows() => {}
            None => {
                self.last_rows = self.last_rows.max(stamp.time);
                // One with a key is from before format 6, which some nodes may have and others not.
                if txn.tag().is_none() {
                    self.note_replayed(stamp.origin, txn.replayed());
                }
            }
            Some(Control::Found { .. } | Control::FoundInFormat1 { .. } | Control::Reservation) => {
            }
            Some(Control::Chosen(_)) => {}
            Some(Control::Understands(format)) => origin.understands = *format,
            Some(Control::Resigns(resigns)) => origin.resigns = *resigns,
            Some(Control::Key(key)) => self.note_key(author, (stamp, *key)),
            Some(Control::Notice { decree }) => self.note_notice(author, (stamp, *decree)),
            Some(Control::Apart(other)) => self.apart = self.apart.max((stamp, [author, *other])),
            Some(Control::Level(at)) => self.level = self.level.max((stamp, *at)),
            Some(Control::Start { .. }) => {
                self.claim(txn.deps());
                self.note_outset(txn);
            }
            Some(Control::Join { member, member_info }) => self.join(*member, member_info, stamp),
            Some(Control::Report(report)) => {
                origin.note_heard(report.heard);
                self.claim(txn.deps());
                if let Some(member) = self.members.get_mut(&author)
                    && member.started.is_some_and(|start| start.origin == stamp.origin)
                {
                    member.report = (stamp, *report);
                }
            }
            Some(Control::Decree { number, decree }) => {
                if *number > self.decree_number() {
                    self.enact(*number, decree, stamp);
                    return Some(decree);
                }
            }
        }
        None
    }

    pub(super) fn join(&mut self, id: MemberId, member_info: &MemberInfo, joined: HlcTimestamp) {
        if let Some(member) = self.members.get_mut(&id) {
            member.joined = member.joined.min(joined);
        } else if !self.is_sealed_away(id) {
            let report = Default::default();
            self.members.insert(
                id,
                Member { member_info: member_info.clone(), joined, started: None, report },
            );
        }
    }

    fn start(&mut self, id: MemberId, member_info: &MemberInfo, stamp: HlcTimestamp) {
        let origin = Origin {
            member: id,
            address: Some(member_info.address),
            started: stamp.time,
            version: 0,
            time: 0,
            wrote: LastWrite::default(),
            claimed: 0,
            understands: 0,
            outset: None,
            resigns: false,
        };
        self.origins.insert(stamp.origin, origin);
        self.note_renamed(id, &member_info.name, stamp);
        if let Some(member) = self.members.get_mut(&id).filter(|m| m.started < Some(stamp)) {
            // An earlier run's reports may be another copy's, and say nothing of this disk.
            (member.started, member.report) = (Some(stamp), Default::default());
            member.member_info = member_info.clone();
        }
    }

    fn claim(&mut self, deps: &[HlcTimestamp]) {
        for dep in deps {
            if let Some(origin) = self.origins.get_mut(&dep.origin) {
                let is_whole = deps[0] == HlcTimestamp { time: 0, ..*dep };
                origin.claimed = origin.claimed.max(dep.time + Micros::from(is_whole));
            }
        }
    }

    fn enact(&mut self, number: u64, decree: &Decree, stamp: HlcTimestamp) {
        assert_eq!(number, self.decree_number() + 1, "decrees leave no gaps");
        let (digest, point) = (decree.digest_after(self.latest_digest()), self.prune_point());
        let voters = self.voters_after(decree);
        self.follow_acceptors(decree);
        let decreed = &mut self.decreed;
        (decreed.number, decreed.stamp) = (number, stamp);
        if decreed.digests.len() == DIGESTS {
            decreed.digests.pop_front();
        }
        decreed.digests.push_back(digest);
        match decree {
            Decree::Schema { .. } => {
                (decreed.schema_number, decreed.schema_stamp) = (number, stamp)
            }
            Decree::Migration(migration) => self.migrate(number, migration, stamp),
            Decree::Voters(seated) => decreed.note_unseated(seated),
            Decree::Retire { .. } | Decree::Evict { .. } | Decree::Lost { .. } => {
                decreed.epoch = number;
                for member in decree.retirees() {
                    decreed.retired.entry(member).or_insert(number);
                }
                if let Decree::Evict { member, .. } = decree {
                    self.evict(*member);
                }
            }
            Decree::Ticket { key, revokes_others } => self.issue_ticket(*key, *revokes_others),
            Decree::Leave(batch) => self.let_leave(batch),
            Decree::Stay { .. } => decreed.departures.called_off = number,
            Decree::Suspend(silent) => {
                decreed.departures.suspended.extend(silent.iter().map(|id| (*id, number)))
            }
            Decree::Resume(back) => decreed.departures.suspended.retain(|id, _| !back.contains(id)),
            Decree::Seal(seal) => self.seal(seal),
            Decree::Reopen { .. } => decreed.epoch = number,
            Decree::Admit(batch) => batch.iter().for_each(|it| self.admit(it, stamp)),
            Decree::Discard(spans) => self.discard(spans),
            Decree::Move(batch) => batch.iter().for_each(|it| self.enact_move(it, stamp)),
            Decree::Term(handover) => self.hand_over(handover),
            Decree::Format(format) => decreed.format = decreed.format.max(*format),
        }
        self.decreed.voters = voters;
        self.review_term();
        self.note_landmark(decree);
        assert!(self.prune_point() >= point, "the prune point never falls");
    }
}
