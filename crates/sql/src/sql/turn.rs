//! The time slice for a client's statements, on a thread that others are waiting for.

use std::mem::replace;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_core::threshold::{Path, Threshold};
use meshrow_model::Statement;

/// Every node spends time on a changed row, so the origin may too, for this many.
const TIME_FOR_ROW: Duration = Duration::from_micros(25);
const MOST_ROWS: u64 = 6000;
/// Whatever it has earned, a turn ends after this many times its length.
const MOST_LENGTHS: u32 = 5;
/// Compiling and binding, for each byte of a statement.
const TIME_FOR_BYTE: Duration = Duration::from_nanos(50);
/// A statement of this size is likely to list rows, which SQLite finds before it changes any.
const LIST_BYTES: usize = 16 << 10;
const TIME_FOR_LISTED_BYTE: Duration = Duration::from_micros(1);

/// While no rival waits, a turn goes on for this much longer, which is about what moving it would cost.
const OVERTIME: Threshold<Duration> = Path::Slow.at(Duration::from_millis(100), Duration::ZERO);

/// Nothing can stop a function call, so during a turn values are kept this small.
const VALUE_BYTES: usize = 1 << 20;
/// The same, for functions whose time is the product of their arguments' lengths.
const QUADRATIC_VALUE_BYTES: usize = 8 << 10;
/// The product of a value's length and its statement's, where calls may go through it again and again.
const REPEATED_BYTES: usize = 1 << 27;
const QUADRATIC: &[&str] = &[
    "glob",
    "instr",
    "json_patch",
    "jsonb_patch",
    "like",
    "ltrim",
    "pg_json_contains",
    "replace",
    "rtrim",
    "trim",
    "unhex",
];

pub(crate) fn is_quadratic(function: &str) -> bool {
    QUADRATIC.iter().any(|name| name.eq_ignore_ascii_case(function))
}

/// Whether the function may go through a whole document for each of its arguments.
pub(crate) fn takes_paths(function: &str) -> bool {
    let function = function.to_ascii_lowercase();
    let verb = function.strip_prefix("json_").or_else(|| function.strip_prefix("jsonb_"));
    verb.is_some_and(|verb| {
        ["extract", "insert", "array_insert", "remove", "replace", "set"].contains(&verb)
    })
}

/// The largest value that a statement of `size` bytes may handle during a turn. If it `repeats`
/// work on a value, it may do so as often as its text has room for, with no look at the clock.
pub(crate) fn value_bytes(sql: &str, size: usize, quadratic: bool, repeats: bool) -> usize {
    match (quadratic, repeats) {
        (true, _) => QUADRATIC_VALUE_BYTES,
        (_, true) => (REPEATED_BYTES / sql.len().max(1)).clamp(QUADRATIC_VALUE_BYTES, VALUE_BYTES),
        _ => VALUE_BYTES + size,
    }
}

/// Whoever else wants the thread.
pub trait Rivals: Send + Sync {
    fn are_waiting(&self) -> bool;
}

/// Time that runs out unless rows are changed.
pub struct Turn {
    length: Duration,
    left: Duration,
    spent: Duration,
    last_look: Instant,
    rows: Box<dyn Fn() -> u64 + Send>,
    rows_counted: u64,
    /// With what is left of the overtime.
    rivals: Option<(Arc<dyn Rivals>, Duration)>,
}

impl Turn {
    /// `rows` tells how many have been changed so far.
    pub fn new(length: Duration, rows: Box<dyn Fn() -> u64 + Send>) -> Self {
        Self {
            length,
            left: length,
            spent: Duration::ZERO,
            last_look: Instant::now(),
            rows,
            rows_counted: 0,
            rivals: None,
        }
    }

    /// Lets it go into overtime while none of these waits.
    pub fn unless_alone(self, rivals: Option<Arc<dyn Rivals>>) -> Self {
        Self { rivals: rivals.map(|rivals| (rivals, OVERTIME.get())), ..self }
    }

    /// Allows for the size of a statement that is about to run, and gives that size.
    pub fn admit(&mut self, statement: &Statement) -> usize {
        let size = statement.size();
        self.left = self.left.min(self.length) + TIME_FOR_BYTE * size as u32;
        if size >= LIST_BYTES {
            self.left += TIME_FOR_LISTED_BYTE * size as u32;
        }
        size
    }

    pub fn is_over(&mut self, now: Instant) -> bool {
        let rows = (self.rows)().min(MOST_ROWS);
        let earned = TIME_FOR_ROW * (rows - replace(&mut self.rows_counted, rows)) as u32;
        // One long gap is more likely a busy machine, where running it again would only add work.
        let spent = (now - replace(&mut self.last_look, now)).min(self.length / 4);
        let most = self.left.max(self.length);
        self.left = (self.left + earned).saturating_sub(spent).min(most);
        self.spent += spent;
        (self.left.is_zero() || self.spent >= self.length * MOST_LENGTHS)
            && self.rivals.as_mut().is_none_or(|(rivals, overtime)| {
                *overtime = overtime.saturating_sub(spent);
                overtime.is_zero() || rivals.are_waiting()
            })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_turn_allows_for_finding_the_rows_that_a_statement_lists() {
        let step = Duration::from_millis(1);
        for (bytes, steps) in [(1000, 20..22), (50_000, 70..76), (2_000_000, 100..101)] {
            let mut turn = Turn::new(20 * step, Box::new(|| 0));
            turn.admit(&Statement::new("", ["k".repeat(bytes).into()]));
            let start = turn.last_look;
            assert!(steps.contains(&(1..).find(|n| turn.is_over(start + step * *n)).unwrap()));
        }
    }

    impl Rivals for AtomicU64 {
        fn are_waiting(&self) -> bool {
            self.load(Relaxed) > 0
        }
    }

    #[test]
    fn a_turn_goes_on_for_100_ms_more_unless_a_rival_comes() {
        let step = Duration::from_millis(1);
        for (rival_comes, ends) in [(5, 20), (60, 60), (9000, 119)] {
            let rivals = Arc::new(AtomicU64::new(0));
            let mut turn = Turn::new(20 * step, Box::new(|| 0)).unless_alone(Some(rivals.clone()));
            let start = turn.last_look;
            let is_over = |n: &u32| {
                rivals.store(u64::from(*n >= rival_comes), Relaxed);
                turn.is_over(start + step * *n)
            };
            assert_eq!((1..).find(is_over), Some(ends));
        }
    }

    #[test]
    fn a_turn_outlasts_thousands_of_rows_and_one_pause_but_neither_thinking_nor_more_rows() {
        for (first_steps, later_rows) in [(30, 0), (60, 100)] {
            let (rows, step) = (Arc::new(AtomicU64::new(0)), Duration::from_millis(1));
            let counted = rows.clone();
            let mut turn = Turn::new(20 * step, Box::new(move || counted.load(Relaxed)));
            let mut now = Instant::now();
            let mut after = |time, changed| {
                now += time;
                rows.fetch_add(changed, Relaxed);
                turn.is_over(now)
            };
            assert!(!after(1000 * step, 0));
            assert!((0..first_steps).all(|_| !after(step, 100)));
            assert_eq!((1..).find(|_| after(step, later_rows)), Some(20));
        }
    }
}
