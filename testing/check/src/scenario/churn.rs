//! Keys come and go without end around a fixed live set, and disk use must level off.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use meshrow_fleet::{Fleet, Node};

use super::{Stage, series};
use crate::nemesis::disks::walk;

const BATCH: u64 = 1000;
/// Scatters the keys. It is odd, so no two of the first 2^32 collide.
const KEY: &str = "i * 2654435761 % 4294967296";
/// Parts of the run for which the peaks are shown.
const PARTS: u64 = 10;
/// Steady growth would make the end two thirds above the peak up to the sixth part.
const LEVEL: f64 = 1.2;

#[derive(Debug, Clone, clap::Args)]
pub struct Churn {
    /// Keys to insert and delete
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(10_000..1 << 31))]
    pub keys: u64,
    /// Rows that are live at any time
    #[arg(long, default_value_t = 100_000)]
    pub live: u64,
    /// Keys a second
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    /// Judge only the SQLite file, for a run too short to fill the log
    #[arg(long)]
    pub without_log: bool,
    /// In the last four tenths, hold writes back while there are more markers than ever before. For a
    /// machine whose speed varies, since the markers vary with it
    #[arg(long)]
    pub even_tombstones: bool,
}

#[derive(Clone, Copy, Default)]
struct Peak {
    directory: u64,
    file: u64,
    markers: u64,
}

impl Churn {
    pub fn run(&self, fleet: &Fleet) -> Result<()> {
        let stage = Stage::new(fleet, "CREATE TABLE t (k INTEGER PRIMARY KEY, v BLOB)")?;
        // A batch is deleted by the node that inserted it, which therefore holds it.
        let turn = BATCH * stage.nodes.len() as u64;
        let live = self.live.next_multiple_of(turn);
        let (batches, began) = (self.keys / BATCH, Instant::now());
        let mut peaks = vec![Peak::default(); PARTS as usize];
        // Writes are held back only for a fleet that has shown that it prunes while they go on.
        let (mut counts, mut prunes_under_load) = (vec![0; stage.nodes.len()], false);
        for batch in 0..batches {
            let first = batch * BATCH;
            sleep(
                Duration::from_secs_f64(first as f64 / self.rate as f64)
                    .saturating_sub(began.elapsed()),
            );
            let turn = batch as usize % stage.nodes.len();
            let node = &stage.nodes[turn];
            let mut statements = vec![format!(
                "{} INSERT INTO t SELECT {KEY}, randomblob(32) FROM s",
                series(first, first + BATCH)
            )];
            if let Some(old) = first.checked_sub(live) {
                statements.push(format!(
                    "{} DELETE FROM t WHERE k IN (SELECT {KEY} FROM s)",
                    series(old, old + BATCH)
                ));
            }
            let part = batch * PARTS / batches;
            let count = stage.status(node, "/markers")?;
            prunes_under_load |= count < std::mem::replace(&mut counts[turn], count);
            if self.even_tombstones && prunes_under_load && part >= 6 {
                let most = peaks[..6].iter().map(|peak| peak.markers).max().unwrap_or(0);
                stage.wait("markers are pruned", || Ok(stage.status(node, "/markers")? < most))?;
            }
            stage.write(node, &statements)?;
            let peak = &mut peaks[part as usize];
            peak.raise(&stage, node)?;
            if (batch + 1) * PARTS / batches > part {
                let (keys, directory, file) =
                    (first + BATCH, peak.directory >> 20, peak.file >> 20);
                stage.say(format_args!("{keys} keys: peaks of {directory} MiB in a directory, {file} MiB in data.db, {} markers", peak.markers));
            }
        }
        stage.wait_for_no_markers(&stage.nodes)?;
        stage.wait_until_identical()?;
        let rows = stage.number(&stage.nodes[0], "SELECT count(*) FROM t")?;
        ensure!(rows == Some(live.min(batches * BATCH)), "{rows:?} rows are live, not {live}");

        let size = |peak: &Peak| if self.without_log { peak.file } else { peak.directory };
        let highest = |parts: &[Peak]| parts.iter().map(size).max().unwrap_or(0) as f64;
        let growth = highest(&peaks[6..]) / highest(&peaks[..6]);
        stage.say(format_args!(
            "the peak of the last four tenths is {growth:.2} times the peak before"
        ));
        ensure!(growth <= LEVEL, "disk use did not level off");
        Ok(())
    }
}

impl Peak {
    fn raise(&mut self, stage: &Stage, node: &Node) -> Result<()> {
        // A file may go between the listing and the look at its size.
        let size = |path: &std::path::PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
        self.directory = self.directory.max(walk(&node.dir)?.iter().map(size).sum());
        self.file = self.file.max(size(&node.dir.join("data.db")));
        self.markers = self.markers.max(stage.status(node, "/markers")?);
        Ok(())
    }
}
