//! How far a snapshot has come, in an operator's words.

use std::fmt;
use std::mem::discriminant;
use std::time::{Duration, Instant};

use meshrow_core::consensus::FORCE_RISK;
use meshrow_core::transfer::Progress;

#[derive(Clone, Copy, Debug)]
pub struct CatchUp {
    pub progress: Progress,
    pub(super) is_joining: bool,
}

impl CatchUp {
    pub(super) fn is_new_stage(&self, before: Option<Self>) -> bool {
        before.is_none_or(|before| discriminant(&before.progress) != discriminant(&self.progress))
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.progress != Progress::Looking
    }

    /// An estimate of the time until all of the snapshot has come. The install is left out, since it
    /// takes an instant or minutes by how much there is to merge.
    pub fn time_left(&self) -> Option<Duration> {
        match self.progress {
            Progress::Fetching { left, .. } => left.map(Duration::from_micros),
            Progress::Looking | Progress::Installing { .. } => None,
        }
    }
}

impl fmt::Display for CatchUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let megabytes = |bytes: u64| bytes.div_ceil(1_000_000);
        match self.progress {
            Progress::Looking if self.is_joining => write!(
                f,
                "waiting for a snapshot, which peers give once a majority of the voters has admitted \
                 it; first check the network and their load. If most of them are gone for good, run \
                 `meshrow member retire LOST_VOTER --force` on a member. {FORCE_RISK}"
            )?,
            Progress::Looking => write!(f, "waiting for a peer to give a snapshot")?,
            Progress::Fetching { from, done, total: 0, .. } => {
                write!(f, "merging changes from {from}: {} MB so far", megabytes(done))?;
            }
            Progress::Fetching { from, done, total, .. } => {
                let percent = done.saturating_mul(100) / total.max(1);
                write!(
                    f,
                    "fetching a snapshot from {from}: {percent}% of {} MB",
                    megabytes(total)
                )?;
            }
            Progress::Installing { total } => {
                write!(f, "merging and installing a snapshot of {} MB", megabytes(total))?;
            }
        }
        match self.time_left() {
            Some(left) => write!(f, ", about {} s left to fetch", left.as_secs() + 1),
            None => Ok(()),
        }
    }
}

/// When a receiver passed from one phase to the next.
pub(super) struct Phases {
    began: Instant,
    pub offered: Instant,
    pub whole: Instant,
    /// Until the node answers clients.
    pub installed: Option<Instant>,
}

impl Phases {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { began: now, offered: now, whole: now, installed: None }
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (find, fetch) = (self.offered - self.began, self.whole - self.offered);
        let (all, install) = (self.began.elapsed(), self.whole.elapsed());
        write!(f, "{all:.1?}: {find:.1?} to find, {fetch:.1?} to fetch, {install:.1?} to install")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_holds_no_guess_at_the_install() {
        let (from, total) = ("127.0.0.1:7481".parse().unwrap(), 8_000_000_000);
        let progress = Progress::Fetching { from, done: total - 1, total, left: Some(100_000) };
        assert!(
            CatchUp { progress, is_joining: false }
                .to_string()
                .ends_with("about 1 s left to fetch")
        );
        assert_eq!(
            CatchUp { progress: Progress::Installing { total }, is_joining: false }.time_left(),
            None
        );
    }
}
