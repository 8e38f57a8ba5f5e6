//! Tells each part of the engine what the writer has committed.

use crate::control::{Control, Decree};
use crate::engine::admin::admissions::welcome;
use crate::engine::{Engine, MAX_PUSHED_TXN_BYTES, Now};
use crate::txn::Txn;

impl Engine {
    pub(super) fn on_committed(&mut self, now: Now, txns: &[Txn]) {
        let (mut members_changed, mut admitted) = (false, Vec::new());
        for txn in txns {
            let own = txn.id().origin == self.node.origin;
            let decree = self.node.durable.apply(txn);
            if own && decree.is_some() {
                self.maintenance.first_published.get_or_insert(self.node.durable.decree_number());
            }
            if let Some(Decree::Admit(batch)) = decree {
                admitted.extend(batch.iter().cloned());
            }
            if let Some(Decree::Leave(batch)) = decree {
                self.handover.on_leavers();
                self.leaving.on_leavers(&mut self.node, batch);
            }
            if let Some(Decree::Retire { .. } | Decree::Evict { .. } | Decree::Lost { .. }) = decree
            {
                members_changed = true;
                self.fork.on_retirement(now.steady, txn.stamp().time);
            }
            members_changed |=
                matches!(
                    decree,
                    Some(Decree::Seal(_) | Decree::Move(_) | Decree::Leave(_) | Decree::Suspend(_))
                ) || matches!(txn.control(), Some(Control::Found { .. } | Control::Start { .. }));
            if let Some(Control::Resigns(true)) = txn.control() {
                self.timers.chores_at = self.timers.chores_at.min(now.steady);
            }
            if txn.control().is_some() {
                self.leaving.on_control(&mut self.node, txn);
                self.handover.on_control(txn, &self.node.durable, self.node.origin);
            }
            if decree.is_some() {
                self.spreading.put_off_pruning(
                    &mut self.node,
                    &self.anti_entropy,
                    now.steady,
                    txn.id(),
                );
            }
            self.spreading.on_committed(now.steady, txn);
            if own {
                self.backpressure.on_written(now.steady, txn.id().version, txn.encoded_len());
            } else {
                self.swarms.on_committed(now.steady, txn);
            }
            if own {
                self.swarms.push_own(&mut self.node, &mut self.inbox, now.steady, txn);
            }
        }
        if txns.iter().any(|txn| txn.encoded_len() > MAX_PUSHED_TXN_BYTES) {
            for neighbour in self.node.overlay.neighbours() {
                self.node.send_summary(neighbour, None, None);
            }
        }
        self.timers.on_commit(now.steady);
        self.terms.on_progress(&mut self.node, txns);
        self.reach.answer(&mut self.node, now.steady);
        let has_oldest = self.inbox.on_committed(txns, &self.node.durable);
        self.inbox.time_writer(now.steady);
        let bytes = txns.iter().map(|txn| txn.encoded_len() as u64).sum();
        self.anti_entropy.on_committed(now.steady, bytes, has_oldest);
        if members_changed || !admitted.is_empty() {
            self.on_members_changed();
            welcome(&mut self.node, &admitted);
            if self.node.durable.awaits_word_from(self.node.member) {
                self.timers.chores_at = self.timers.chores_at.min(now.steady);
            }
        }
        if self.node.is_ready() && txns.iter().all(|txn| txn.control().is_none()) {
            self.strict.answer_holds(&mut self.node, now.steady);
        } else {
            self.on_progress(now);
        }
    }

    /// Reviews start-up, strict writes and consensus, after a change that was more than rows.
    pub(super) fn on_progress(&mut self, now: Now) {
        self.review_state(now);
        self.terms.wake(&mut self.node);
        if self.node.is_ready() {
            self.strict.answer_holds(&mut self.node, now.steady);
        }
        if self.node.has_voice() {
            self.hear_newcomers(now.steady);
            self.consensus.tick(now.steady, &self.node.durable);
        }
    }

    pub(super) fn on_members_changed(&mut self) {
        self.admissions.drop_requests_before_eviction(&self.node, &mut self.consensus);
        // A newcomer cannot pass pushes on until it has started.
        let started = self.node.durable.members().filter(|(_, member)| member.started.is_some());
        let member_infos = started.map(|(_, member)| &member.member_info);
        self.node.overlay.set_roster(
            member_infos
                .map(|member_info| (member_info.address, member_info.region.clone()))
                .collect(),
        );
        if !self.node.durable.is_empty() {
            self.node.out.fleet = self.node.durable.fleet();
        }
        self.node.nearest_until = 0;
        if self.node.durable.is_indispensable(self.node.member) {
            self.timers.chores_at = 0;
        }
    }
}
