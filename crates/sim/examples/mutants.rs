//! Plants bugs in a copy of the protocol's source, and fails unless some check catches each one.
//!
//! `cargo run -p meshrow-sim --example mutants [NAME…]`
//!
//! The copy is built once, with every bug behind a switch that an environment variable turns on.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::Mutex;
use std::{env, fs, thread};

use meshrow_sim::scenario::LATE_WRITES_FROM;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// A name, a file under `crates/core/src`, an expression in it, and what to use instead.
#[rustfmt::skip]
const MUTANTS: &[(&str, &str, &str, &str)] = &[
    ("one-strict-copy", "engine/strict.rs", "holders >= STRICT_COPIES", "true"),
    ("confirm-before-sync", "engine/strict.rs", "self.txn.is_none_or(|id| durable.contains(id))", "true"),
    ("show-before-sync", "writer/batch.rs", "storage.sync()", "Ok(())"),
    ("reply-before-commit", "writer/batch.rs", "storage.commit(&batch.txns)", "Ok(())"),
    ("newest-job-first", "writer/schedule.rs", "self.replication.pop_front_if(is_wanted)", "self.replication.pop_back_if(is_wanted)"),
    ("any-region", "engine/strict.rs", "waiting.holders.iter().any(|it| it.elsewhere)", "true"),
    ("skip-versions", "ledger/mod.rs", "id.version != held.map_or(0, |held| held.version) + 1", "held.is_none() && id.version != 1"),
    ("no-schema-dependency", "author.rs", "ledger.schema_stamp()", "Stamp::default()"),
    ("wall-clock-stamps", "author.rs", "wall.max(ledger.clock() + 1)", "wall.max(ledger.prune_point() + 1)"),
    ("inserts-by-stamp", "rows/merge.rs", "(era, stamp) >= (life.era, life.since)", "stamp >= life.since"),
    ("no-hidden-updates", "rows/merge.rs", "*at > life.deleted", "*at > stamp.max(life.deleted)"),
    ("seal-one-round-early", "ledger/horizon.rs", "self.heard_by_all().min(heard)", "heard"),
    ("no-claims", "author.rs", "ledger.vouched()", "Vec::new()"),
    ("count-old-reports", "ledger/horizon.rs", "r.decree >= self.decreed.epoch", "true"),
    ("take-frozen-origins", "engine/inbox.rs", "self.admitted.is_frozen(head)", "false"),
    ("take-branching-starts", "ledger/succession.rs", "self.last_of(*member).is_none_or(follows)", "true"),
    ("merge-a-branch", "transfer/message.rs", "held.is_frozen_in(&self.ledger, self.owner)", "false"),
    ("merge-the-other-copy", "transfer/message.rs", "held.would_mask_late(&self.ledger, me)", "false"),
    ("pull-the-other-copy", "engine/frames.rs", "self.double.bars(piece, self.inbox.admitted())", "false"),
    ("leave-short-origins-open", "ledger/horizon.rs", "held.time < point && self.is_ended(origin)", "false"),
    ("seal-without-own-writes", "ledger/horizon.rs", "self.short_of(seal).next().is_none()", "true"),
    ("seal-unannounced", "engine/upkeep.rs", "seal.ends.iter().any(is_own)", "false"),
    ("merge-what-is-left-out", "ledger/install.rs", "self.closed_out || self.is_left_out_by(donor)", "self.closed_out"),
    ("take-older-snapshots", "ledger/install.rs", "donor.prune_point() < self.prune_point()", "false"),
    ("install-without-own-rows", "replica/install.rs", "local.is_ahead_anywhere(donor)", "false"),
    ("install-without-later-rows", "replica/install.rs", "node.follow_log()", "Ok(())"),
    ("install-the-older-schema", "replica/install.rs", "lead(local, donor) > lead(donor, local)", "local.lead_over(donor) > donor.lead_over(local)"),
    ("replace-and-strand-nothing", "replica/install.rs", "node.keep_stranded(donor)", "Ok(())"),
    ("recover-only-the-ledger", "replica/recovery.rs", "replica.apply(&txn, &note)", "Ok::<(), R::Error>(())"),
    ("recover-one-record-late", "replica/recovery.rs", "end > applied", "end > applied + (128 << 10)"),
    ("open-gate", "engine/gate.rs", "self.goal.held.iter().all(reached)", "true"),
    ("trust-old-summaries", "engine/summaries.rs", "reply.tag.is_of(self.origin)", "true"),
    ("ask-no-voters", "engine/gate.rs", "heard.len() < self.voters_needed(held)", "false"),
    ("ask-no-neighbours", "engine/gate.rs", "is_awaited(id, member)", "false"),
    ("one-admission-for-any-run", "engine/gate.rs", "it.origin == self.me.origin", "true"),
    ("reorder-a-copys-writes", "author.rs", "is_copy || it.1.member == *member", "it.1.member == *member"),
    ("no-grace", "engine/upkeep.rs", "*left == 0", "true"),
    ("clone-takes-over", "engine/frames.rs", "self.double.former_address() == Some(from)", "false"),
    ("trust-every-disk", "engine/gate/doubt.rs", "assurance.covers(held)", "true"),
    ("one-witness", "engine/gate/doubt.rs", "2 * heard(group) >= group.len()", "heard(group) >= group.len().min(1)"),
    ("wait-for-vacant-seats", "engine/gate/doubt.rs", "self.is_taken(member.card.address, held)", "false"),
    ("forget-lost-decrees", "engine/gate/doubt.rs", "held.decree_number() < mark.decree()", "false"),
    ("sole-voter-never-listens", "engine/gate/doubt.rs", "now < since + ALONE", "false"),
    ("clone-starts-as-its-member", "engine/gate/doubt.rs", "self.fellows(held).next().is_some()", "false"),
    ("moved-voter-leaves-its-seat", "engine/heir.rs", "is_handover(&self.durable, &decree)", "false"),
    ("half-is-a-majority", "council/mod.rs", "voters / 2 + 1", "(voters / 2).max(1)"),
    ("ignore-accepted-values", "council/attempt.rs", "found.or_else(|| own.cloned())", "own.cloned().or(found)"),
    ("no-vote-recovery", "council/voter.rs", "self.trust == Trust::All", "true"),
    ("wait-for-wiped-voters", "council/voter.rs", "canvass.is_complete()", "false"),
    ("moved-voter-trusts-itself", "council/voter.rs", "ledger.has_moved(out.me)", "false"),
    ("recover-from-the-unrecovered", "council/voter.rs", "answer.recovered || !voters.contains(id)", "true"),
    ("count-original-and-clone", "council/canvass.rs", "answer.addresses == self.addresses", "true"),
    ("hand-over-to-anyone", "council/attempt.rs", "self.awaits_successors()", "false"),
    ("grace-ignores-a-return", "engine/upkeep.rs", "ledger.last_heard(ledger.member(id)?)", "0"),
    ("pass-for-a-twin", "engine/double.rs", "self.was_new && held.has_started(self.me)", "false"),
    ("outcast-keeps-its-side", "ledger/install.rs", "outcast && !self.closed_out", "false"),
    ("one-report-a-period", "engine/upkeep.rs", "self.owed == 0", "true"),
    ("any-peer-guarantees", "engine/gate.rs", "self.lacks_guarantor(held)", "false"),
    ("no-peer-guarantees", "engine/gate/image.rs", "takers().any(|it| it.is_proven)", "false"),
    ("trust-overrules-peers", "engine/gate.rs", "self.is_rolled_back || self.was_image", "self.is_rolled_back"),
    ("mask-a-branch", "transfer/message.rs", "held.would_mask_branch(&self.ledger, me, self.owner)", "false"),
    ("merge-with-a-branch", "transfer/message.rs", "held.holds_branch_unknown_to(&self.ledger)", "false"),
    ("start-as-another-run", "author.rs", "it.origin != self.origin", "false"),
    ("refuse-what-may-pass", "council/mod.rs", "expired.then_some(Err(Refusal::Undecided))", "expired.then_some(Err(Refusal::Busy))"),
];

const SWITCH: &str = r#"
fn is_planted(name: &str) -> bool {
    static PLANTED: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    PLANTED.get_or_init(|| std::env::var("MESHROW_MUTANT").unwrap_or_default()) == name
}
"#;

/// How many threads each check runs on.
const THREADS: usize = 4;

/// A name, a program, and its arguments.
type Check = (&'static str, PathBuf, String);

fn main() -> Result<ExitCode> {
    let names: Vec<_> = env::args().skip(1).collect();
    if let Some(name) = names.iter().find(|name| MUTANTS.iter().all(|it| it.0 != *name)) {
        return Err(format!("no bug is called {name}").into());
    }
    let checks = build(&plant()?)?;
    if let Some(check) = first_failure(&checks, "") {
        return Err(format!("{check} fail with no bug planted").into());
    }
    let chosen = MUTANTS.iter().filter(|it| names.is_empty() || names.iter().any(|n| n == it.0));
    let (queue, missed) = (Mutex::new(chosen), Mutex::new(0));
    let next = || queue.lock().expect("no panic under the lock").next();
    let workers = thread::available_parallelism()?.get().div_ceil(THREADS);
    thread::scope(|scope| {
        for _ in 0..workers {
            scope.spawn(|| {
                while let Some((name, ..)) = next() {
                    let check = first_failure(&checks, name);
                    println!("{name:28}{}", check.unwrap_or("NOT CAUGHT"));
                    *missed.lock().expect("no panic under the lock") +=
                        usize::from(check.is_none());
                }
            });
        }
    });
    Ok(if missed.into_inner()? == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Makes the copy, and gives its directory.
fn plant() -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let copy = root.join("target/mutants");
    fs::create_dir_all(copy.join("crates"))?;
    fs::remove_dir_all(copy.join("crates"))?;
    let mut cp = Command::new("cp");
    cp.current_dir(&root).args(["-R", "Cargo.toml", "Cargo.lock", "crates"]).arg(&copy);
    if !cp.status()?.success() {
        return Err("cannot copy the source".into());
    }
    let core = copy.join("crates/core/src");
    for (name, file, from, to) in MUTANTS {
        let source = fs::read_to_string(core.join(file))?;
        if !source.contains(from) {
            return Err(format!("the text of {name} is no longer in {file}").into());
        }
        let switched = format!("(if crate::is_planted({name:?}) {{ {to} }} else {{ {from} }})");
        fs::write(core.join(file), source.replacen(from, &switched, 1))?;
    }
    let lib = fs::read_to_string(core.join("lib.rs"))?;
    fs::write(core.join("lib.rs"), format!("#![allow(warnings)]\n{lib}{SWITCH}"))?;
    Ok(copy)
}

/// Builds the copy, and gives its checks, quickest first.
fn build(copy: &Path) -> Result<Vec<Check>> {
    let mut cargo = Command::new("cargo");
    cargo.current_dir(copy).env("CARGO_TARGET_DIR", "target").env("CARGO_TERM_COLOR", "never");
    let args = "test --no-run -p meshrow-core -p meshrow-sim --lib --test sim";
    let log = String::from_utf8(cargo.args(args.split(' ')).output()?.stderr)?;
    let tests = |name: &str| {
        let mut paths = log.lines().filter_map(|line| line.rsplit_once('(')?.1.strip_suffix(')'));
        let path = paths.find(|path| path.contains(&format!("/deps/{name}-")));
        path.map(|path| copy.join(path)).ok_or_else(|| format!("the copy does not build:\n{log}"))
    };
    let (sweep, threads) =
        (copy.join("target/debug/meshrow-sim"), format!("--test-threads {THREADS}"));
    let seeds = |from| format!("--from {from} --seeds 200 --threads {THREADS}");
    Ok(vec![
        ("scripted histories", tests("sim")?, format!("--skip seeds:: {threads}")),
        ("the protocol's tests", tests("meshrow_core")?, threads),
        ("random faults", sweep.clone(), seeds(0)),
        ("random faults with late writes", sweep, seeds(LATE_WRITES_FROM)),
    ])
}

fn first_failure(checks: &[Check], mutant: &str) -> Option<&'static str> {
    let fails = |(_, program, args): &&Check| {
        let mut command = Command::new(program);
        command.args(args.split(' ')).env("MESHROW_MUTANT", mutant).env("RUST_BACKTRACE", "0");
        let status = command.stdout(Stdio::null()).stderr(Stdio::null()).status();
        !status.expect("the check was just built").success()
    };
    checks.iter().find(fails).map(|check| check.0)
}
