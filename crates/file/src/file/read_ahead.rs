//! Notices that a connection is scanning the file, whose map reads nothing ahead by itself.

use std::ops::Range;

/// A scan's next page lies within this many bytes after its last.
const NEAR: usize = 128 << 10;
/// This many such pages in a row make a scan.
const STREAK: usize = 8;
/// For each page of the streak it is read this far ahead, up to the second distance.
const AHEAD: (usize, usize) = (8 << 10, 1 << 20);

/// A scan also visits the inner pages of its tree, so a few strays do not end a streak.
const STRAYS: usize = 16;

#[derive(Default)]
pub(super) struct ReadAhead {
    last: usize,
    streak: usize,
    strays: usize,
    asked_until: usize,
}

impl ReadAhead {
    /// Takes the offset of a page that is wanted, and gives the bytes that should be asked for now.
    pub fn after(&mut self, at: usize) -> Option<Range<usize>> {
        if !(1..=NEAR).contains(&at.wrapping_sub(self.last)) {
            self.strays += 1;
            if self.strays > STRAYS || self.streak < STREAK {
                *self = Self { last: at, ..Self::default() };
            }
            return None;
        }
        (self.last, self.streak, self.strays) = (at, self.streak + 1, 0);
        let ahead = AHEAD.1.min(AHEAD.0 * self.streak);
        (self.streak >= STREAK && self.asked_until < at + ahead / 2)
            .then(|| at.max(std::mem::replace(&mut self.asked_until, at + ahead))..at + ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_is_asked_for_ahead_in_large_parts_and_lookups_are_not() {
        let (mut ahead, mut rng) = (ReadAhead::default(), fastrand::Rng::with_seed(1));
        assert!((0..10_000).all(|_| ahead.after(rng.usize(..1 << 30)).is_none()));
        let (mut until, mut asks) = (0, 0);
        for page in 0..10_000 {
            assert!(page < 20 || until > page * 2048);
            if let Some(bytes) = ahead.after(page * 2048) {
                assert!(until == 0 || bytes.start == until);
                (until, asks) = (bytes.end, asks + 1);
            }
            if page > 20 && page % 50 == 0 {
                assert_eq!(ahead.after(1 << 31), None);
            }
        }
        assert!(asks < 60, "{asks}");
    }
}
