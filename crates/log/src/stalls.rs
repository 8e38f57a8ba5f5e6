//! Notices that syncs of the log keep stalling, and names the likely cause.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const STALL: Duration = Duration::from_millis(100);
/// One writeback by the kernel causes many stalls. Those within this time count as one.
const EPISODE: Duration = Duration::from_secs(25);
/// It takes this many episodes within that time to make a pattern.
const PATTERN: (usize, Duration) = (5, Duration::from_secs(300));
const SETTING: &str = "/proc/sys/vm/dirty_expire_centisecs";
/// With less, the kernel writes `data.db` back before the node has, and all at once.
const PATIENT_CENTISECS: u64 = 30_000;

/// When each episode began, and its longest sync.
#[derive(Debug, Default)]
pub(crate) struct Stalls(VecDeque<(Instant, Duration)>);

impl Stalls {
    pub fn note(&mut self, began: Instant, took: Duration) {
        if took < STALL {
            return;
        }
        self.0.retain(|(at, _)| began < *at + PATTERN.1);
        match self.0.back_mut().filter(|(at, _)| began < *at + EPISODE) {
            Some((_, longest)) => *longest = took.max(*longest),
            None => self.0.push_back((began, took)),
        }
    }

    pub fn warning(&self) -> Option<String> {
        self.warning_at(Instant::now(), || {
            std::fs::read_to_string(SETTING).ok()?.trim().parse().ok()
        })
    }

    fn warning_at(&self, now: Instant, centisecs: impl FnOnce() -> Option<u64>) -> Option<String> {
        let recent = self.0.iter().filter(|(at, _)| now < *at + PATTERN.1).map(|(_, took)| *took);
        let count = Some(recent.clone().count()).filter(|count| *count >= PATTERN.0)?;
        let cause = match centisecs() {
            Some(centisecs) if centisecs < PATIENT_CENTISECS => format!(
                "Linux writes all of data.db's changes at once every {} s here, which fills a disk \
                 that has a cap on operations: set vm.dirty_expire_centisecs=60000",
                centisecs / 100
            ),
            _ => "The disk is too slow for this load, or another program keeps it busy".to_owned(),
        };
        Some(format!(
            "commits waited for the disk {count} times in the last {} minutes, for up to {} ms. {cause}",
            PATTERN.1.as_secs() / 60,
            recent.max()?.as_millis()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_stalls_that_keep_coming_are_reported_and_the_setting_only_if_it_is_low() {
        let (start, mut stalls) = (Instant::now(), Stalls::default());
        let at = |secs| start + Duration::from_secs(secs);
        (0..20).for_each(|secs| stalls.note(at(secs), Duration::from_millis(900)));
        (20..130).for_each(|secs| stalls.note(at(secs), Duration::from_millis(20)));
        assert_eq!(stalls.warning_at(at(130), || Some(3000)), None);

        (0..4).for_each(|turn| stalls.note(at(130 + 30 * turn), STALL));
        let warning = stalls.warning_at(at(230), || Some(3000)).unwrap();
        assert!(
            ["5 times", "900 ms", "every 30 s"].iter().all(|it| warning.contains(it)),
            "{warning}"
        );
        assert!(!stalls.warning_at(at(230), || Some(60_000)).unwrap().contains("dirty_expire"));
        assert_eq!(stalls.warning_at(at(301), || Some(3000)), None);
    }
}
