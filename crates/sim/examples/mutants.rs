//! Plants one bug at a time in a copy of the protocol's source, and shows which check catches it.
//!
//! `cargo run -p meshrow-sim --example mutants [SEEDS [NAME…]]`

use std::error::Error;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use meshrow_sim::scenario::LATE_WRITES_FROM;

/// A name, a file under `crates/core/src`, text in it, and what to put there instead.
#[rustfmt::skip]
const MUTANTS: &[(&str, &str, &str, &str)] = &[
    ("one-strict-copy", "engine/strict.rs", "waiting.holders.len() >= STRICT_COPIES", "true"),
    ("confirm-before-sync", "engine/frames.rs", "if self.durable.contains(id) {", "if true {"),
    ("any-region", "engine/strict.rs", "needs_other_region: other_region", "needs_other_region: false"),
    ("skip-versions", "ledger/mod.rs", "id.version != held.map_or(0, |held| held.version) + 1", "held.is_none() && id.version != 1"),
    ("no-schema-dependency", "author.rs", "unsealed.chain([ledger.schema_stamp()])", "unsealed"),
    ("wall-clock-stamps", "author.rs", "wall.max(ledger.clock() + 1)", "wall.max(ledger.prune_point() + 1)"),
    ("old-update-wins", "rows/merge.rs", "filter(|(_, at)| *at > stamp).map", "filter(|_| false).map"),
    ("no-hidden-updates", "rows/merge.rs", "self.hidden = newer;", "self.assigned.clear();"),
    ("seal-one-round-early", "ledger/horizon.rs", "self.heard_by_all().min(heard)", "heard"),
    ("no-claims", "author.rs", "ledger.vouched(report.heard)", "ledger.vouched(report.heard).into_iter().take(0)"),
    ("count-old-reports", "ledger/horizon.rs", "r.decree >= self.decreed.epoch", "true"),
    ("break-promises", "engine/restraint.rs", "let late = could_be_late", "let late = false && could_be_late"),
    ("merge-against-a-promise", "ledger/install.rs", "self.is_late_in(donor, me)", "false && self.is_late_in(donor, me)"),
    ("anyone-vouches", "engine/restraint.rs", "late.is_empty()", "true || late.is_empty()"),
    ("seal-unannounced", "engine/upkeep.rs", "seal.ends.iter().any(is_own)", "false && seal.ends.iter().any(is_own)"),
    ("never-reopen", "engine/upkeep.rs", "now >= since + REOPEN_AFTER + turn", "now < since + turn && false"),
    ("take-ended-origins", "engine/inbox.rs", "is_ended(txn, &self.admitted) && !needed()", "false && needed()"),
    ("leave-short-origins-open", "ledger/horizon.rs", "held.time < point && self.is_ended(origin)", "false"),
    ("merge-what-is-left-out", "ledger/install.rs", "self.is_left_out_by(donor)", "false"),
    ("take-older-snapshots", "ledger/install.rs", "donor.prune_point() < self.prune_point()", "false"),
    ("seal-without-own-writes", "ledger/horizon.rs", "self.short_of(seal).next().is_none()", "true"),
    ("start-after-a-double", "engine/gate.rs", "!self.had_a_double(held)", "(true || self.had_a_double(held))"),
    ("open-gate", "engine/gate.rs", "self.goal.held.iter().all(reached)", "(true || self.goal.held.iter().all(reached))"),
    ("trust-old-summaries", "engine/frames.rs", "echo == Some(self.run_tag())", "true"),
    ("half-is-a-majority", "council/mod.rs", "voters / 2 + 1", "(voters / 2).max(1)"),
    ("ignore-accepted-values", "council/attempt.rs", "found.or_else(|| own.cloned())", "own.cloned().or(found)"),
    ("no-vote-recovery", "council/voter.rs", "trust: Trust::None,", "trust: Trust::All,"),
    ("refuse-what-may-pass", "council/mod.rs", "expired.then_some(Err(Refusal::Undecided))", "expired.then_some(Err(Refusal::Busy))"),
];

fn main() -> Result<(), Box<dyn Error>> {
    let seeds = env::args().nth(1).unwrap_or_else(|| "500".to_owned());
    let names: Vec<_> = env::args().skip(2).collect();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let copy = root.join("target/mutants");
    fs::create_dir_all(copy.join("crates"))?;
    fs::remove_dir_all(copy.join("crates"))?;
    Command::new("cp")
        .current_dir(&root)
        .args(["-R", "Cargo.toml", "Cargo.lock", "crates"])
        .arg(&copy)
        .status()?;
    for (name, file, from, to) in
        MUTANTS.iter().filter(|m| names.is_empty() || names.iter().any(|name| name == m.0))
    {
        let path = copy.join("crates/core/src").join(file);
        let source = fs::read_to_string(&path)?;
        if !source.contains(from) {
            println!("{name:26}its text is no longer in {file}");
            continue;
        }
        fs::write(&path, source.replacen(from, to, 1))?;
        let caught = catch(&copy, &seeds);
        fs::write(&path, source)?;
        println!("{name:26}{}", caught?);
    }
    Ok(())
}

/// Tries the random runs, then the fixed histories and the protocol's own tests.
fn catch(copy: &Path, seeds: &str) -> Result<String, Box<dyn Error>> {
    let cargo = |args: &str| {
        let output = Command::new("cargo").current_dir(copy).args(args.split(' ')).output()?;
        Ok::<_, Box<dyn Error>>(String::from_utf8(output.stdout)?)
    };
    for (from, kind) in [(0, ""), (LATE_WRITES_FROM, " with late writes")] {
        let report =
            cargo(&format!("run --release -p meshrow-sim -- --from {from} --seeds {seeds}"))?;
        if report.is_empty() {
            return Ok("did not build".to_owned());
        }
        let checks: Vec<_> =
            report.lines().filter_map(|line| Some(line.split_once("; see one")?.0)).collect();
        if !checks.is_empty() {
            return Ok(checks.join(", ") + kind);
        }
    }
    let tests = cargo(
        "test --no-fail-fast -p meshrow-core -p meshrow-sim --lib --test sim -- --skip seeds::",
    )?;
    let failed = tests.lines().find_map(|line| line.strip_suffix(" ... FAILED"));
    Ok(failed.unwrap_or("not caught").to_owned())
}
