//! The timed part of a run: writes, reads, faults and the watch for lag, all on one clock.

pub(crate) mod faults;
pub(crate) mod lag;
pub(crate) mod pace;
pub(crate) mod reads;
pub(crate) mod schema;
pub(crate) mod stream;
pub(crate) mod writes;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use meshrow_workload::Workload;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::stream::Stream;
use crate::fleet::{Fleet, unix_micros};
use crate::machine::{Machine, Reading};
use crate::options::LONGEST_SECS;
use crate::usage::{self, Usage};
use crate::{Options, Scenario, progress};

/// Time to prepare the streams before the first request is due.
const LEAD_TIME: Duration = Duration::from_millis(500);
const MACHINE_EVERY: Duration = Duration::from_secs(1);
const USAGE_EVERY: Duration = Duration::from_secs(5);

/// What all parts of a run share.
pub(crate) struct Run {
    pub fleet: Arc<Fleet>,
    pub data: Arc<dyn Workload>,
    pub options: Options,
    pub seed: u64,
    pub observers: Vec<usize>,
    /// Every time in a record counts from here, the start of the warm-up.
    pub start: Instant,
    /// The Unix time that a write due at the start gives its rows.
    pub start_micros: i64,
    /// The nodes that make the workload's writes, each in the place of several if they are few.
    writers: Vec<usize>,
    /// The bad hour learns its end only when its last phase is over.
    end: watch::Sender<Duration>,
}

impl Run {
    /// The observers are drawn from `steady`.
    pub fn new(
        fleet: Arc<Fleet>,
        steady: Vec<usize>,
        data: Arc<dyn Workload>,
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
        let writers = match options.write_on.is_empty() {
            true => fleet.all(),
            false => fleet.all_named(&options.write_on).context("--write-on")?,
        };
        let is_open = options.scenario == Scenario::BadHour;
        let end = watch::Sender::new(options.offset(if is_open {
            LONGEST_SECS
        } else {
            options.duration
        }));
        let (start, start_micros) = (Instant::now() + lead, unix_micros());
        Ok(Self { fleet, data, options, seed, observers, start, start_micros, writers, end })
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// The observed nodes that get reads.
    pub fn readers(&self) -> &[usize] {
        &self.observers[..self.options.read_nodes.unwrap_or(usize::MAX).min(self.observers.len())]
    }

    /// The node that makes the writes drawn for `node`.
    pub fn writer_for(&self, node: usize) -> usize {
        self.writers[node % self.writers.len()]
    }

    /// When the warm-up ends.
    pub fn measured_from(&self) -> Duration {
        self.options.offset(0.0)
    }

    pub fn end(&self) -> Duration {
        *self.end.borrow()
    }

    pub fn measured_secs(&self) -> f64 {
        self.end().saturating_sub(self.measured_from()).as_secs_f64()
    }

    pub fn end_now(&self) {
        self.end.send_replace(self.now());
    }

    pub async fn ended(&self) {
        let mut end = self.end.subscribe();
        tokio::select! {
            () = sleep_until(self.start + self.end()) => {}
            _ = end.changed() => {}
        }
    }

    /// Takes a sample at the end of the warm-up, and then at each interval until the run ends.
    async fn every<T>(&self, interval: Duration, sample: impl AsyncFn() -> T) -> Vec<T> {
        let (mut samples, mut next) = (Vec::new(), self.measured_from());
        while next < self.end() {
            tokio::select! {
                biased;
                () = sleep_until(self.start + next) => samples.push(sample().await),
                () = self.ended() => {}
            }
            next += interval;
        }
        samples
    }
}

/// What happened, as the clients saw it.
pub(crate) struct History {
    pub writes: Vec<writes::Record>,
    pub reads: reads::Log,
    pub point_reads: reads::Log,
    pub faults: Vec<faults::Done>,
    /// A node that a fault took down, and that did not come back in time.
    pub absent: Option<usize>,
    pub schema_changes: Vec<schema::Change>,
    /// From the end of the warm-up on.
    pub usage: Vec<Usage>,
    pub machine: Vec<Reading>,
}

/// Returns once every request has ended and every fault is undone.
pub(crate) async fn drive(
    run: &Arc<Run>,
    watch: &lag::Watch,
    faults: &faults::Injector,
    machine: &Machine,
) -> Result<History> {
    let usage = run.every(USAGE_EVERY, async || usage::sample(&run.fleet).await);
    let machine = run.every(MACHINE_EVERY, async || machine.read(run.now()));
    let (writes, reads, point_reads, (faults, absent), schema_changes, (usage, machine, ())) = tokio::try_join!(
        writes::drive(run, watch, Stream::workload(run)),
        reads::open_loop(run.clone()),
        reads::closed_loop(run.clone()),
        faults.follow(run),
        async { Ok(schema::drive(run).await) },
        async { Ok(tokio::join!(usage, machine, show_progress(run))) },
    )?;
    Ok(History { writes, reads, point_reads, faults, absent, schema_changes, usage, machine })
}

async fn show_progress(run: &Run) {
    if run.options.scenario == Scenario::BadHour {
        return;
    }
    let Options { rate, duration, .. } = run.options;
    let title = format!("Driving {rate} row changes a second for {duration} s");
    let bar = progress::stage(title, Some(run.end().as_millis() as u64));
    while run.now() < run.end() {
        bar.set_position(run.now().as_millis() as u64);
        bar.set_message(if run.now() < run.measured_from() { "warming up" } else { "" });
        sleep_until(run.start + run.end().min(run.now() + Duration::from_millis(200))).await;
    }
}
