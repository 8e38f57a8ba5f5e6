//! Remembers which queries are quick enough to run on a thread that serves other clients too.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meshrow_schema::lexer::without_literals;

const SLOTS: usize = 4096;
/// The low bits of a slot hold its query's credit, of which each quick run earns one.
const CREDIT: u64 = 0xff;
/// The credit that a query needs to run inline.
const ENOUGH: u64 = 4;
/// What a slow run costs. Any run may be slow because its pages were cold, and sending a busy
/// query to other threads for that would make the machine busier still.
const PENALTY: u64 = 32;
/// What a run costs that may have been slow. This many are then timed exactly.
const DOUBT: u64 = 8;
/// The texts whose shapes each thread remembers.
const TEXTS: usize = 16;

/// A lossy table: a collision or a race only sends a query the slower way, or tries it the quick way.
pub(super) struct Pace(Box<[AtomicU64]>);

/// A query's text without its literals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape(u64);

impl Shape {
    pub fn of(sql: &str) -> Self {
        thread_local! {
            static KNOWN: [Cell<(u64, Shape)>; TEXTS] =
                const { [const { Cell::new((0, Shape(0))) }; TEXTS] };
        }
        let text = foldhash::quality::FixedState::default().hash_one(sql);
        KNOWN.with(|known| {
            let slot = &known[text as usize % TEXTS];
            if slot.get().0 != text {
                slot.set((text, Self::read(sql)));
            }
            slot.get().1
        })
    }

    fn read(sql: &str) -> Self {
        let mix = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        Self(without_literals(sql).fold(0xcbf2_9ce4_8422_2325, mix) & !CREDIT)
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

    fn credit(&self, shape: Shape) -> Option<u64> {
        let entry = self.slot(shape).load(Relaxed);
        (entry & !CREDIT == shape.0).then_some(entry & CREDIT)
    }

    pub fn is_quick(&self, shape: Shape) -> bool {
        self.credit(shape) >= Some(ENOUGH)
    }

    /// Whether it has been quick for so long that its runs need not be timed exactly.
    pub fn is_trusted(&self, shape: Shape) -> bool {
        self.credit(shape) == Some(CREDIT)
    }

    /// Takes whether a run was quick, if that is known.
    pub fn record(&self, shape: Shape, quick: impl Into<Option<bool>>) {
        let before = self.credit(shape);
        let credit = match quick.into() {
            Some(true) => before.map_or(ENOUGH, |credit| CREDIT.min(credit + 1)),
            Some(false) => before.unwrap_or(0).saturating_sub(PENALTY),
            None => before.unwrap_or(0).min(CREDIT - DOUBT),
        };
        if before != Some(credit) {
            self.slot(shape).store(shape.0 | credit, Relaxed);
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
        assert!(!pace.is_quick(shape));
        pace.record(shape, true);
        assert!(pace.is_quick(shape));
        pace.record(shape, false);
        for _ in 0..ENOUGH {
            assert!(!pace.is_quick(shape));
            pace.record(shape, true);
        }
        assert!(pace.is_quick(shape));
    }

    #[test]
    fn a_query_that_has_long_been_quick_is_forgiven_one_slow_run_but_not_many() {
        let (pace, shape) = (Pace::default(), Shape::of("SELECT 1"));
        (0..1000).for_each(|_| pace.record(shape, true));
        pace.record(shape, false);
        assert!(pace.is_quick(shape));
        (0..7).for_each(|_| pace.record(shape, false));
        assert!(!pace.is_quick(shape));
    }

    #[test]
    fn runs_in_doubt_end_a_querys_trust_but_never_send_it_aside() {
        let (pace, shape) = (Pace::default(), Shape::of("SELECT 1"));
        (0..1000).for_each(|_| pace.record(shape, true));
        assert!(pace.is_trusted(shape));
        (0..1000).for_each(|_| pace.record(shape, None));
        assert!(pace.is_quick(shape) && !pace.is_trusted(shape));
    }
}
