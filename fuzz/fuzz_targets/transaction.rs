#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| meshrow_sim::fuzz::transaction(input));
