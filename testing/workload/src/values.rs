//! Column values with the variety of real ones, so that compression is not flattered.

use fastrand::Rng;

use crate::Value;

pub(crate) const CHECKS: [&str; 2] = ["http", "tcp"];
pub(crate) const CHAIN_BYTES: std::ops::RangeInclusive<usize> = 1024..=2048;

const WORDS: [&str; 32] = [
    "amber", "basil", "cedar", "delta", "ember", "fjord", "grove", "harbor", "indigo", "juniper",
    "kestrel", "lumen", "maple", "nimbus", "onyx", "pixel", "quartz", "raven", "summit", "tundra",
    "umber", "vertex", "willow", "xenon", "yarrow", "zephyr", "atlas", "birch", "coral", "dune",
    "echo", "flint",
];

pub(crate) fn pick<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

pub(crate) fn word(rng: &mut Rng) -> &'static str {
    pick(rng, &WORDS)
}

pub(crate) fn address(rng: &mut Rng) -> Value {
    format!("10.{}.{}.{}", rng.u8(..), rng.u8(..), rng.u8(1..255)).into()
}

pub(crate) fn port(rng: &mut Rng) -> Value {
    if rng.bool() { pick(rng, &[80, 443, 3000, 8080]) } else { rng.i64(20_000..32_768) }.into()
}

/// JSON of 40 to 200 bytes.
pub(crate) fn meta(rng: &mut Rng) -> Value {
    let (major, minor, patch) = (rng.u8(..9), rng.u8(..40), rng.u8(..20));
    let mut json = format!(r#"{{"version":"{major}.{minor}.{patch}","#);
    json += &format!(r#""commit":"{:010x}""#, rng.u64(..1 << 40));
    if rng.bool() {
        let (cpus, memory) = (1 << rng.u8(..4), 256 << rng.u8(..6));
        json += &format!(r#","cpus":{cpus},"memory_mb":{memory}"#);
    }
    if rng.u8(..3) == 0 {
        let digest = rng.u128(..);
        json += &format!(r#","image":"{}/{}@{digest:032x}""#, word(rng), word(rng));
    }
    if rng.u8(..3) == 0 {
        let stage = pick(rng, &["production", "staging", "canary"]);
        json += &format!(r#","tags":["{stage}","{}","{}"]"#, word(rng), word(rng));
    }
    (json + "}").into()
}

pub(crate) fn options(rng: &mut Rng) -> Value {
    let (timeout, retries, sticky) = (rng.u32(1..120) * 500, rng.u8(..5), rng.bool());
    format!(r#"{{"timeout_ms":{timeout},"retries":{retries},"sticky":{sticky}}}"#).into()
}

pub(crate) fn status(rng: &mut Rng) -> Value {
    match rng.u8(..100) {
        0..2 => "critical",
        2..7 => "warning",
        _ => "passing",
    }
    .into()
}

/// Mostly a few milliseconds with a long tail, to a hundredth.
pub(crate) fn latency(rng: &mut Rng) -> Value {
    let millis = 0.3 * (3.5 * (rng.f64() + rng.f64())).exp();
    Value::Real((millis * 100.0).round() / 100.0)
}

pub(crate) fn detail(rng: &mut Rng) -> Value {
    match rng.u8(..10) {
        0 => format!("GET /{}/healthz: 200 OK, {} bytes", word(rng), rng.u16(2..900)).into(),
        _ => Value::Null,
    }
}

/// `chain`, `issuer` and `not_after` of a certificate issued at `at`.
pub(crate) fn certificate(rng: &mut Rng, at: i64) -> [Value; 3] {
    let mut chain = vec![0; rng.usize(CHAIN_BYTES)];
    rng.fill(&mut chain);
    let issuer = pick(rng, &["Larkspan Edge R3", "Larkspan Edge E5", "Northgate TLS CA 2"]);
    [Value::Blob(chain), issuer.into(), (at / 1_000_000 + 90 * 86_400).into()]
}
