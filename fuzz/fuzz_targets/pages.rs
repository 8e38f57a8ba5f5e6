#![no_main]

#[allow(dead_code)]
#[path = "../../crates/pages/tests/pages/twins/mod.rs"]
mod twins;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((seed, script)) = input.split_first_chunk() else { return };
    let mut twins = twins::Twins::new(u64::from_le_bytes(*seed), script, 150);
    (0..5).for_each(|_| twins.round());
    (0..3).for_each(|_| twins.damage());
});
