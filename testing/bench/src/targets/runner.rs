//! Carries out a target's run as a command of its own, which it prints so that it can be repeated.

use std::fmt;
use std::path::Path;
use std::process::{Output, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde::Serialize;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use super::Targets;
use super::plan::{Need, Recipe, pick};
use super::search::Search;
use crate::launch::scratch;

const AGAINST_POSTGRES: &str = include_str!("../../../../crates/pg/bench/writes.sh");
/// The most tries of a search, in the full form and the short one.
const TRIES: [usize; 2] = [6, 2];

const MEMORY: &str = "/dev/shm";

/// A run's figures, which are `null` if it was left out, and what to know in reading them.
#[derive(Default)]
pub(super) struct Outcome {
    pub figures: Value,
    pub notes: Vec<String>,
}

impl Outcome {
    pub fn none(why: impl Into<String>) -> Self {
        Self { figures: Value::Null, notes: vec![why.into()] }
    }
}

/// One run of a search. The costs are those of a row on the first node.
#[derive(Serialize)]
struct Try {
    rate: f64,
    lag_ms: f64,
    cpu_us: Option<f64>,
    disk_bytes: Option<f64>,
}

impl fmt::Display for Try {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at {} rows/s, p99 lag was {:.0} ms", self.rate, self.lag_ms)?;
        let Some((cpu_us, disk_bytes)) = self.cpu_us.zip(self.disk_bytes) else { return Ok(()) };
        write!(
            f,
            ", and a row cost n0 {cpu_us:.1} µs of CPU and {disk_bytes:.0} bytes of disk writes"
        )
    }
}

pub(super) struct Runner<'a> {
    pub targets: &'a Targets,
    pub keep: &'a Path,
    pub cores: usize,
}

impl Runner<'_> {
    pub async fn run(&self, recipe: &Recipe) -> Result<Outcome> {
        let Some(mut flags) = recipe.flags(self.targets.short) else {
            return Ok(Outcome::none("the short form leaves it out"));
        };
        match (recipe.needs, recipe.search, &self.targets.slow_disk) {
            (Some(Need::Postgres), ..) => self.against_postgres(&flags).await,
            (Some(Need::SlowDisk), _, None) => Ok(Outcome::none("it needs --slow-disk")),
            (Some(Need::SlowDisk), _, Some(disk)) => {
                let data = tempfile::tempdir_in(disk).context("--slow-disk")?;
                let fleet = SplitFleet::new(data, scratch()?)?;
                flags.push(fleet.flag());
                self.bench(recipe, &flags, false).await
            }
            (None, Some(rate), _) => self.search(recipe, flags, rate).await,
            (None, None, _) => self.bench(recipe, &flags, false).await,
        }
    }

    async fn bench(&self, recipe: &Recipe, flags: &[String], is_loaded: bool) -> Result<Outcome> {
        let nodes = recipe.nodes_on(self.cores);
        let (mut args, mut notes) = (flags.to_vec(), Vec::from_iter(recipe.smaller.clone()));
        let regions = recipe.regions.min(nodes);
        args.extend([
            format!("--nodes={nodes}"),
            format!("--regions={regions}"),
            "--digests".into(),
        ]);
        let is_pinned = !recipe.cores.is_empty() && recipe.cores_for(nodes) <= self.cores;
        if is_pinned {
            let cores = Vec::from_iter(recipe.cores.iter().map(u16::to_string));
            args.push(format!("--node-cores={}", cores.join(",")));
        }
        let wanted = recipe.cores_for(recipe.nodes);
        if wanted > self.cores {
            let how = if is_pinned { "" } else { " that shared their cores" };
            notes.push(format!(
                "it had {nodes} nodes{how}, since the whole run takes {wanted} cores"
            ));
        }
        args.extend(recipe.keep.then(|| format!("--keep={}", self.keep.display())));
        args.extend(self.targets.binary.iter().map(|it| format!("--binary={}", it.display())));
        args.extend(self.targets.flags.iter().cloned());
        if is_loaded {
            args = without_load(&args);
        }
        eprintln!("\n$ meshrow bench {}", args.join(" "));

        let output =
            output(Command::new(std::env::current_exe()?).args(["bench", "--json"]).args(args))
                .await?;
        let mut report: Value =
            serde_json::from_slice(&output.stdout).ok().context("it ended with the error above")?;
        if !output.status.success() {
            let mut checks = report["checks"].as_array().into_iter().flatten();
            let failed = checks.find(|check| check["passed"] == false).unwrap_or(&Value::Null);
            bail!("the check {} found {}", failed["name"], failed["examples"][0]);
        }
        let mut figures = report["figures"].take();
        // Nodes in memory write nothing to a disk, which meets no target.
        if figures["resources"]["disk_bytes_per_row"]["median"] == 0.0 {
            figures["resources"]["disk_bytes_per_row"].take();
        }
        let phases = figures["bad_hour"]
            .as_object()
            .into_iter()
            .flatten()
            .map(|(name, it)| (format!("in {name}, "), it));
        for (place, part) in
            phases.chain(figures["bad_hour"].is_null().then(|| (String::new(), &figures)))
        {
            let found = part["bottlenecks"].as_array().into_iter().flatten();
            notes.extend(found.filter_map(|it| Some(format!("{place}{}", it["detail"].as_str()?))));
        }
        if figures["catch_up"]["under_load"] == false {
            notes.push("the workload ended before the nodes had caught up".into());
        }
        Ok(Outcome { figures, notes })
    }

    async fn search(&self, recipe: &Recipe, mut flags: Vec<String>, first: f64) -> Result<Outcome> {
        // Real nodes have a disk each. Here one disk would have to take every node's writes.
        let rest = tempfile::Builder::new().prefix("meshrow-bench-").tempdir_in(MEMORY);
        let fleet = SplitFleet::new(scratch()?, rest.context(MEMORY)?)?;
        flags.push(fleet.flag());
        let mut search = Search::from(self.targets.at.unwrap_or(first));
        let (mut tries, mut notes) = (Vec::new(), Vec::new());
        // Even the short form goes on until some rate has passed.
        let most = |search: &Search| match self.targets.at {
            Some(_) => 1,
            None => TRIES[usize::from(self.targets.short && search.passed.is_some())],
        };
        while !search.is_over() && tries.len() < most(&search) {
            let rate = search.next;
            let given = [&flags[..], &[format!("--rate={rate}")]].concat();
            let tried = self.bench(recipe, &given, !tries.is_empty()).await?;
            let lag_ms = pick(&tried.figures, "lag/ms/p99").context("the run measured no lag")?;
            search.record(
                lag_ms,
                tried.figures["lag"]["seconds"].as_array().map_or(0, Vec::len) as f64,
            );
            let [cpu_us, disk_bytes] = ["cpu_us_per_row", "disk_bytes_per_row"]
                .map(|name| pick(&tried.figures, &format!("resources/first_node/{name}")));
            tries.push(Try { rate, lag_ms, cpu_us, disk_bytes });
            // What held back the lowest rate that failed is what bounds the figure.
            if search.failed.is_none_or(|failed| failed == rate) {
                notes = tried.notes;
            }
        }
        notes.extend(tries.iter().map(Try::to_string));
        notes.extend(
            search
                .failed
                .is_none()
                .then(|| "no rate failed, so the highest is above this one".into()),
        );
        Ok(Outcome {
            figures: json!({ "rate": search.passed.unwrap_or(0.0), "tries": tries }),
            notes,
        })
    }

    async fn against_postgres(&self, seconds: &[String]) -> Result<Outcome> {
        if Command::new("pgbench").arg("--version").output().await.is_err() {
            return Ok(Outcome::none("it needs PostgreSQL's server and pgbench"));
        }
        let binary =
            self.targets.binary.as_ref().map_or_else(std::env::current_exe, std::path::absolute)?;
        eprintln!("\n$ crates/pg/bench/writes.sh {} {}", binary.display(), seconds.join(" "));
        let output = output(
            Command::new("bash")
                .args(["-c", AGAINST_POSTGRES, "writes.sh"])
                .arg(binary)
                .args(seconds),
        )
        .await?;
        ensure!(output.status.success(), "it ended with the error above");
        let text = String::from_utf8_lossy(&output.stdout);
        let rate =
            |line: &str| line.split_once(": ")?.1.strip_suffix(" a second")?.parse::<f64>().ok();
        let rates: Vec<_> = text.lines().filter_map(rate).collect();
        let ratios: Vec<_> =
            rates.as_chunks().0.iter().map(|[ours, theirs]| ours / theirs).collect();
        let [one, some, many] = ratios[..] else { bail!("it printed {text}") };
        Ok(Outcome {
            figures: json!({ "one": one, "many": some.min(many), "rates": rates }),
            notes: Vec::new(),
        })
    }
}

/// A fleet's directory, whose first node has its data elsewhere.
struct SplitFleet {
    rest: TempDir,
    _first: TempDir,
}

impl SplitFleet {
    fn new(first: TempDir, rest: TempDir) -> Result<Self> {
        std::os::unix::fs::symlink(first.path(), rest.path().join("n0"))?;
        Ok(Self { rest, _first: first })
    }

    fn flag(&self) -> String {
        format!("--dir={}", self.rest.path().display())
    }
}

/// The same flags, for a fleet that has its data already.
fn without_load(flags: &[String]) -> Vec<String> {
    let is_of_load = |flag: &str| matches!(flag.split('=').next(), Some("--rows" | "--shape"));
    let each = flags.chunk_by(|_, next| !next.starts_with("--"));
    let kept = each.filter(|flag| !is_of_load(&flag[0])).flatten().cloned();
    ["--skip-load".to_owned()].into_iter().chain(kept).collect()
}

/// Takes standard output, and lets progress through. Dropping the future asks the command to end,
/// and waits until it has.
async fn output(command: &mut Command) -> Result<Output> {
    let child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let running = Running(
        child.id().and_then(|id| Pid::from_raw(id as i32)).context("the command has no id")?,
    );
    let output = child.wait_with_output().await;
    std::mem::forget(running);
    Ok(output?)
}

struct Running(Pid);

impl Drop for Running {
    fn drop(&mut self) {
        if kill_process(self.0, Signal::TERM).is_ok() {
            let _ = waitpid(Some(self.0), WaitOptions::empty());
        }
    }
}
