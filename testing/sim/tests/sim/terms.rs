//! The protocol of linearizable tables, by itself.

use meshrow_sim::terms::{self, Counts};

#[test]
fn every_history_is_linearizable() {
    let mut total = Counts::new();
    for seed in meshrow_seeds::range(0..1_000) {
        let counts = terms::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        counts.into_iter().for_each(|(what, count)| *total.entry(what).or_default() += count);
    }
    println!("{total:#?}");
    let is_short = meshrow_seeds::range(0..1_000).count() < 1_000;
    assert!(is_short || total.len() == 12, "some kind of event was never reached");
}

#[test]
fn a_leaders_crash_pauses_claims_for_under_three_seconds() {
    for seed in meshrow_seeds::seeds(0..300) {
        let pause = terms::pause_after_a_crash(seed).unwrap();
        assert!(pause < 3_000, "{pause} ms");
    }
}
