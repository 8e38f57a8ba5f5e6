//! The seeds of the random tests. Each test has fixed ones, and `TEST_SEEDS` gives it others:
//!
//! | `TEST_SEEDS` | A test runs |
//! |---|---|
//! | `100..5000` | Those seeds |
//! | `100..` | As many seeds as usual, from 100 |

use std::env;
use std::ops::Range;

/// A test's `own` seeds, or those that were asked for.
pub fn range(own: Range<u64>) -> Range<u64> {
    match env::var("TEST_SEEDS") {
        Ok(text) => parse(&text, own).expect("TEST_SEEDS must be FIRST..END or FIRST.."),
        Err(_) => own,
    }
}

/// The same, printing each seed as it is taken, so that a failure's output names its seed.
pub fn seeds(own: Range<u64>) -> impl Iterator<Item = u64> {
    range(own).inspect(|seed| println!("seed {seed}"))
}

/// For a test that runs only one seed.
pub fn seed(own: u64) -> u64 {
    seeds(own..own + 1).next().expect("the range is not empty")
}

fn parse(text: &str, own: Range<u64>) -> Option<Range<u64>> {
    let (first, end) = text.split_once("..")?;
    let first: u64 = first.parse().ok()?;
    let end = if end.is_empty() { first + (own.end - own.start) } else { end.parse().ok()? };
    (first < end).then_some(first..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_without_an_end_keeps_the_count_and_an_empty_one_is_refused() {
        assert_eq!(parse("7..9", 0..5), Some(7..9));
        assert_eq!(parse("7..", 1..5), Some(7..11));
        for text in ["7", "7..7", "..7", "a..b"] {
            assert_eq!(parse(text, 0..5), None);
        }
    }
}
