//! Remembers which queries are quick enough to run on a thread that serves other clients too.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const SLOTS: usize = 4096;
/// The low bits of a slot count the quick runs that its query still owes.
const OWED: u64 = 0xff;
/// Quick runs that a query must show after a slow one.
const PROBATION: u64 = 4;

/// A lossy table: a collision or a race only sends a query the slower way, or tries it the quick way.
pub(super) struct Pace(Box<[AtomicU64]>);

/// A query's text without its literals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Known {
    Quick,
    Slow,
    Unseen,
}

impl Shape {
    pub fn of(sql: &str) -> Self {
        let (mut hash, mut quoted, mut in_name) = (0xcbf2_9ce4_8422_2325_u64, false, false);
        for byte in sql.bytes() {
            quoted ^= byte == b'\'';
            let in_number = byte.is_ascii_digit() && !in_name;
            in_name = !in_number && (byte.is_ascii_alphanumeric() || byte == b'_');
            if !quoted && !in_number {
                hash = (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
            }
        }
        Self(hash & !OWED)
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Pace {
    fn slot(&self, shape: Shape) -> &AtomicU64 {
        &self.0[(shape.0 >> 32) as usize % SLOTS]
    }

    fn owed(&self, shape: Shape) -> Option<u64> {
        let entry = self.slot(shape).load(Relaxed);
        (entry & !OWED == shape.0).then_some(entry & OWED)
    }

    pub fn known(&self, shape: Shape) -> Known {
        match self.owed(shape) {
            Some(0) => Known::Quick,
            Some(_) => Known::Slow,
            None => Known::Unseen,
        }
    }

    pub fn record(&self, shape: Shape, quick: bool) {
        let before = self.owed(shape);
        let owed = if quick { before.unwrap_or(0).saturating_sub(1) } else { PROBATION };
        if before != Some(owed) {
            self.slot(shape).store(shape.0 | owed, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_that_differ_only_in_literals_share_a_shape() {
        let shape = Shape::of("SELECT * FROM t1 WHERE a = 'x' AND b = 1");
        assert_eq!(shape, Shape::of("SELECT * FROM t1 WHERE a = 'y z' AND b = 23"));
        assert_ne!(shape, Shape::of("SELECT * FROM t2 WHERE a = 'x' AND b = 1"));
    }

    #[test]
    fn a_slow_run_must_be_made_up_for_by_several_quick_ones() {
        let (pace, shape) = (Pace::default(), Shape::of("SELECT 1"));
        assert_eq!(pace.known(shape), Known::Unseen);
        pace.record(shape, true);
        assert_eq!(pace.known(shape), Known::Quick);
        pace.record(shape, false);
        for _ in 0..PROBATION {
            assert_eq!(pace.known(shape), Known::Slow);
            pace.record(shape, true);
        }
        assert_eq!(pace.known(shape), Known::Quick);
    }
}
