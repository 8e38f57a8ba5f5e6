//! Whether this node's own links to other regions work. If they do not, the silence of a far peer
//! says nothing about that peer, and an accusation would only make others check it.

use super::rumours::Rumours;
use crate::ids::{Address, MILLI, Micros, SECOND};

/// An answer that took longer shows that one of the two nodes is short of time.
const PROMPT: Micros = 1500 * MILLI;
const CHECK_GAP: Micros = 800 * MILLI;
/// So many landmarks must fail before this node blames itself.
const FAILURES: usize = 2;
/// A node accuses nobody far away while so many of its recent accusations have been denied.
const MISTAKES: usize = 2;
const RECENT: Micros = 20 * SECOND;

#[derive(Default)]
pub struct FarLinks {
    /// Far peers that should answer.
    landmarks: Vec<Address>,
    is_in_touch: bool,
    /// When the latest ping was sent that a far peer answered promptly.
    worked_at: Option<Micros>,
    is_stranded: bool,
    check_at: Micros,
    /// The far peers that it was lately the first to accuse.
    accused: Vec<(Address, Micros)>,
    is_mistaken: bool,
}

impl FarLinks {
    pub fn set_bearings(&mut self, landmarks: Vec<Address>, is_in_touch: bool) {
        self.is_stranded &= !landmarks.is_empty();
        (self.landmarks, self.is_in_touch) = (landmarks, is_in_touch);
    }

    /// Whether nothing from another region reaches this node, even through its neighbours.
    pub fn is_cut_off(&self) -> bool {
        self.is_stranded && !self.is_in_touch
    }

    /// A far peer has answered a ping. Says whether the links had been taken for broken.
    pub fn on_answer(&mut self, sent: Micros, now: Micros) -> bool {
        if now < sent + PROMPT {
            self.worked_at = self.worked_at.max(Some(sent));
        }
        std::mem::take(&mut self.is_stranded)
    }

    /// Whom to ping, now that a far peer has been silent since this time.
    pub fn check(
        &mut self,
        now: Micros,
        silent_since: Micros,
        has_failed: impl Fn(Address) -> bool,
        rng: &mut fastrand::Rng,
    ) -> Option<Address> {
        if self.has_worked_since(silent_since) || now < self.check_at {
            return None;
        }
        self.check_at = now + CHECK_GAP;
        let (failed, others): (Vec<_>, Vec<_>) =
            self.landmarks.iter().partition(|it| has_failed(**it));
        self.is_stranded |= failed.len() >= FAILURES.min(self.landmarks.len());
        rng.choice(if others.is_empty() { failed } else { others })
    }

    pub fn may_accuse(&self, silent_since: Micros) -> bool {
        self.has_worked_since(silent_since) && !self.is_mistaken
    }

    pub fn on_accusation(&mut self, now: Micros, addr: Address) {
        self.accused.push((addr, now));
    }

    pub fn review(&mut self, now: Micros, rumours: &Rumours) {
        self.accused.retain(|(_, at)| now < at + RECENT);
        let denied = self.accused.iter().filter(|(addr, _)| !rumours.is_down(*addr));
        self.is_mistaken = !self.landmarks.is_empty() && denied.count() >= MISTAKES;
    }

    fn has_worked_since(&self, time: Micros) -> bool {
        self.landmarks.is_empty() || self.worked_at.is_some_and(|at| at > time)
    }
}
