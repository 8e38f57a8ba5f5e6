//! The timed part of a run: writes, reads, faults and the watch for lag, all on one clock.

pub(crate) mod faults;
pub(crate) mod lag;
mod pace;
pub(crate) mod reads;
pub(crate) mod schema;
pub(crate) mod writes;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use meshrow_workload::Dataset;
use tokio::time::{Instant, sleep_until};

use crate::fleet::Fleet;
use crate::usage::{self, Usage};
use crate::{Options, progress};

/// Time to prepare the streams before the first request is due.
const LEAD_TIME: Duration = Duration::from_millis(500);
const USAGE_EVERY: Duration = Duration::from_secs(5);

/// What all parts of a run share.
pub(crate) struct Run {
    pub fleet: Arc<Fleet>,
    pub data: Arc<Dataset>,
    pub options: Options,
    pub seed: u64,
    pub observers: Vec<usize>,
    /// Every time in a record counts from here, the start of the warm-up.
    pub start: Instant,
}

impl Run {
    /// The observers are drawn from `steady`.
    pub fn new(
        fleet: Arc<Fleet>,
        steady: Vec<usize>,
        data: Arc<Dataset>,
        options: Options,
        seed: u64,
    ) -> Result<Self> {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let observers = match options.observe.is_empty() {
            true => fleet.draw_observers(steady, options.observers.into(), rng),
            false => fleet.all_named(&options.observe).context("--observe")?,
        };
        let lead = match options.start_at {
            None => LEAD_TIME,
            Some(at) => (SystemTime::UNIX_EPOCH + Duration::from_secs(at.into()))
                .duration_since(SystemTime::now() + options.offset(0.0))
                .context("--start-at is too soon: the warm-up should have begun")?,
        };
        Ok(Self { fleet, data, options, seed, observers, start: Instant::now() + lead })
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// When the warm-up ends.
    pub fn measured_from(&self) -> Duration {
        self.options.offset(0.0)
    }

    pub fn end(&self) -> Duration {
        self.options.offset(self.options.duration)
    }
}

/// What happened, as the clients saw it.
pub(crate) struct History {
    /// In order of due time.
    pub writes: Vec<writes::Record>,
    pub reads: reads::Log,
    pub point_reads: reads::Log,
    pub faults: Vec<faults::Done>,
    pub schema_changes: Vec<schema::Change>,
    /// From the end of the warm-up on.
    pub usage: Vec<Usage>,
}

/// Returns once every request has ended and every fault is undone.
pub(crate) async fn drive(
    run: &Arc<Run>,
    watch: &lag::Watch,
    faults: &faults::Injector,
) -> Result<History> {
    let (writes, reads, point_reads, faults, schema_changes, usage) = tokio::try_join!(
        writes::drive(run.clone(), watch.announcer()),
        reads::open_loop(run.clone()),
        reads::closed_loop(run.clone()),
        faults.follow(run),
        schema::drive(run),
        async { Ok(tokio::join!(sample_usage(run), show_progress(run)).0) },
    )?;
    Ok(History { writes, reads, point_reads, faults, schema_changes, usage })
}

async fn sample_usage(run: &Run) -> Vec<Usage> {
    let mut samples = Vec::new();
    let mut next = run.measured_from();
    while next < run.end() {
        sleep_until(run.start + next).await;
        samples.push(usage::sample(&run.fleet).await);
        next += USAGE_EVERY;
    }
    samples
}

async fn show_progress(run: &Run) {
    let Options { rate, duration, .. } = run.options;
    let title = format!("Driving {rate} row changes a second for {duration} s");
    let bar = progress::stage(title, Some(run.end().as_millis() as u64));
    while run.now() < run.end() {
        bar.set_position(run.now().as_millis() as u64);
        bar.set_message(if run.now() < run.measured_from() { "warming up" } else { "" });
        sleep_until(run.start + run.end().min(run.now() + Duration::from_millis(200))).await;
    }
}
