//! Keeps stopped fleets, so that a load or a gap is written once and measured many times.
//!
//! Every run gets a copy, which its nodes must take for their own disks after a boot. So the copy
//! shares each `identity` file with the original, since a node knows its directory by that inode.
//! The nodes' marks in memory are removed, and they start with `--trust-disk`. That is true of
//! them all together: the whole fleet goes back to one moment, and nothing of its future is left.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meshrow_fleet::{Cut, Fleet, NodeState};
use serde::{Deserialize, Serialize};

use super::Launch;
use crate::options::spelt;
use crate::{Options, Report, Scenario, Target, progress};

const MARKS: &str = "/dev/shm";
const IDENTITY: &str = "identity";
const NOTE: &str = "kept.json";
const PAGE_BYTES: usize = 4096;

/// What a kept fleet's files do not say.
#[derive(Serialize, Deserialize)]
struct Note {
    /// What keeps the nodes that are away from catching up before the run.
    cuts: Vec<Cut>,
}

pub(super) fn run(launch: &Launch, keep: &Path, options: &Options) -> Result<Report> {
    let nodes = launch.nodes.unwrap_or_default();
    let regions = launch.regions.unwrap_or(nodes.min(meshrow_geo::regions().len()));
    let home = keep
        .join(format!("{}-{}-rows-{nodes}-nodes-{regions}-regions", options.shape, options.rows));
    let states = KeptFleet::open(&home)?;
    let unpinned = &Launch { pin: Vec::new(), node_cores: Vec::new(), ..launch.clone() };

    let mut kept = home.join("loaded");
    if !kept.exists() {
        let load = Options { scenario: Scenario::Load, ..options.for_staging() };
        states.stage(Fleet::up(unpinned.fleet_options(&states.work)?)?, &load, &kept)?;
    }
    let has_gap = options.scenario.has_gap();
    if has_gap {
        let loaded = std::mem::replace(&mut kept, home.join(gap_name(options)));
        if !kept.exists() {
            let gap = Options { skip_load: true, only_gap: true, ..options.for_staging() };
            states.stage(states.start_copy(unpinned, &loaded)?, &gap, &kept)?;
        }
    }
    let fleet = Arc::new(states.start_copy(launch, &kept)?);
    let report = launch
        .measure(&fleet, &Options { skip_load: true, skip_gap: has_gap, ..options.clone() })?;
    fleet.shut_down();
    // After a failure the nodes' files and logs stay until the next run.
    if report.is_valid() {
        states.clear()?;
    }
    Ok(report)
}

fn gap_name(options: &Options) -> String {
    let away = match (options.scenario, options.away_gap) {
        (Scenario::Behind, _) => format!("-{}-away", options.away),
        (_, Some(rows)) => format!("-{rows}-away"),
        (_, None) => String::new(),
    };
    format!("{}-{}-in-{}s{away}", spelt(&options.scenario), options.gap, options.gap_batch)
}

impl Options {
    fn for_staging(&self) -> Self {
        Self { phases: Vec::new(), beside_sqlite: false, digests: true, ..self.clone() }
    }
}

/// The kept states of one fleet. They have the same members, so only one may run at a time.
struct KeptFleet {
    /// Where the fleet runs.
    work: PathBuf,
    _lock: File,
}

impl KeptFleet {
    fn open(home: &Path) -> Result<Self> {
        let lock = fs::create_dir_all(home).and_then(|()| File::open(home));
        let lock = lock.with_context(|| format!("cannot use {}", home.display()))?;
        if lock.try_lock().is_err() {
            let title = format!("Waiting for another run to finish with {}", home.display());
            let _bar = progress::stage(title, None);
            lock.lock()?;
        }
        let states = Self { work: home.join("run"), _lock: lock };
        states.clear()?;
        Ok(states)
    }

    fn clear(&self) -> Result<()> {
        if self.work.exists() {
            remove_marks(&self.work)?;
            fs::remove_dir_all(&self.work)?;
        }
        Ok(())
    }

    /// Runs a scenario, stops the fleet and keeps it as `kept`, which exists only once it is whole.
    fn stage(&self, fleet: Fleet, options: &Options, kept: &Path) -> Result<()> {
        let fleet = Arc::new(fleet);
        let report = crate::run(Target::stand_in(fleet.clone())?, options)?;
        ensure!(report.is_valid(), "the fleet to keep failed a check:\n{report}");
        let stopped = fleet.nodes()?.into_iter().filter(|node| node.state == NodeState::Stopped);
        let mut cuts = fleet.links()?.cuts;
        cuts.extend(stopped.map(|node| Cut { from: vec![node.name], ..Cut::default() }));
        fleet.shut_down();
        fs::write(self.work.join(NOTE), serde_json::to_vec(&Note { cuts })?)?;
        Ok(fs::rename(&self.work, kept)?)
    }

    fn start_copy(&self, launch: &Launch, kept: &Path) -> Result<Fleet> {
        let _bar = progress::stage(format!("Starting a copy of {}", kept.display()), None);
        let start = || {
            copy_tree(kept, &self.work)?;
            remove_marks(&self.work)?;
            let fleet = Fleet::prepare(meshrow_fleet::Options {
                first_node_args: vec!["--trust-disk".into()],
                ..launch.fleet_options(&self.work)?
            })?;
            let Note { cuts } = serde_json::from_slice(&fs::read(kept.join(NOTE))?)?;
            cuts.into_iter().try_for_each(|cut| fleet.cut(cut).map(drop))?;
            fleet.bring_up().map(|()| fleet)
        };
        start().with_context(|| {
            format!("cannot start a copy of {}; remove it to stage it anew", kept.display())
        })
    }
}

/// Each directory gets a thread, since a copy in memory is bound by one core.
fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    let copy = |entry: fs::DirEntry| {
        let (from, to, kind) = (entry.path(), to.join(entry.file_name()), entry.file_type()?);
        if kind.is_dir() {
            copy_tree(&from, &to)
        } else if entry.file_name() == IDENTITY {
            fs::hard_link(from, to)
        } else {
            copy_file(&from, &to)
        }
    };
    fs::create_dir(to)?;
    fs::set_permissions(to, from.metadata()?.permissions())?;
    let entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    let (dirs, files): (Vec<_>, Vec<_>) = entries.into_iter().partition(|it| it.path().is_dir());
    std::thread::scope(|scope| {
        let copies: Vec<_> = dirs.into_iter().map(|dir| scope.spawn(move || copy(dir))).collect();
        files.into_iter().try_for_each(copy)?;
        copies.into_iter().try_for_each(|copy| copy.join().expect("copying does not panic"))
    })
}

/// Syncs the copy, so that the run does not pay for it. It is written page by page, since Linux
/// caches a larger write as one piece, and later writes all of that whenever a node changes a part.
fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    let mut original = BufReader::with_capacity(256 * PAGE_BYTES, File::open(from)?);
    let mut copy = File::create(to)?;
    copy.set_permissions(from.metadata()?.permissions())?;
    while !original.fill_buf()?.is_empty() {
        original.buffer().chunks(PAGE_BYTES).try_for_each(|page| copy.write_all(page))?;
        original.consume(original.buffer().len());
    }
    copy.sync_all()
}

/// Does to the nodes of the stopped fleet in `dir` what a boot would.
fn remove_marks(dir: &Path) -> Result<()> {
    #[derive(Deserialize)]
    struct Identity {
        member: [u8; 8],
        fleet: [u8; 8],
    }
    let (user, mut prefixes) = (rustix::process::geteuid().as_raw(), Vec::new());
    for entry in fs::read_dir(dir)? {
        let Ok(text) = fs::read(entry?.path().join(IDENTITY)) else { continue };
        let Identity { member, fleet } = serde_json::from_slice(&text)?;
        prefixes.extend(
            [member, fleet].map(u64::from_le_bytes).map(|id| format!("meshrow-{user}-{id:016x}")),
        );
    }
    for entry in fs::read_dir(MARKS)? {
        let entry = entry?;
        if prefixes.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix)) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
