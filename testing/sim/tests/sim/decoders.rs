//! Seeded runs of the fuzz targets.

use meshrow_sim::fuzz;

fn inputs(count: u64) -> impl Iterator<Item = (u64, Vec<u8>)> {
    (0..count).map(|seed| {
        let mut input = vec![0; 400];
        fastrand::Rng::with_seed(seed).fill(&mut input);
        (seed, input)
    })
}

#[test]
fn edited_frames_never_crash_or_spin_an_engine() {
    for (seed, input) in inputs(1_500) {
        assert_eq!(fuzz::frames(&input), Ok(()), "seed {seed}");
    }
}

#[test]
fn an_edited_transaction_is_refused_or_survives_the_wire() {
    inputs(50_000).for_each(|(_, input)| fuzz::transaction(&input));
}

#[test]
fn edited_effects_are_refused_or_merge() {
    inputs(100_000).for_each(|(_, input)| fuzz::effects(&input));
}
