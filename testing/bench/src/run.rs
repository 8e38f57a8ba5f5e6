//! One run from start to report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::OptionFuture;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use crate::bad_hour::BadHour;
use crate::catch_up::{Gap, Sides};
use crate::check::{self, Check, Sample};
use crate::drive::faults::Injector;
use crate::drive::lag::Watch;
use crate::drive::{Run, drive, reads};
use crate::fleet::Fleet;
use crate::machine::Machine;
use crate::report::{BadHourFigures, CatchUp, Figures, Report};
use crate::target::Target;
use crate::{Options, Scenario, load, progress, usage};

/// More threads than this only take cores from the nodes.
const MOST_THREADS: usize = 8;

/// Runs a scenario. An error means that it could not be run; a run that breaks a promise gives a
/// report that is not valid. Faults are undone either way.
///
/// If the nodes are pinned and leave some cores free, the driver runs on those.
pub fn run(target: Target, options: &Options) -> Result<Report> {
    options.validate()?;
    // Where the limit cannot be raised, a large run fails later with "too many open files".
    grow_file_table(rlimit::increase_nofile_limit(u64::MAX).unwrap_or_default());
    let machine = Machine::share_with(&target.nodes)?;
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let fleet = Arc::new(Fleet::connect(target).await?);
        let faults = Injector::new(fleet.clone(), options)?;
        let report = until_signal(scenario(&fleet, &faults, &machine, options)).await;
        let undone = if options.only_gap { Ok(()) } else { faults.undo().await };
        report.and_then(|report| undone.map(|()| report))
    })
}

/// Each time that Linux grows the table, every thread that opens a connection stands still.
fn grow_file_table(limit: u64) {
    let highest = limit.min(u16::MAX.into()).saturating_sub(1) as i32;
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest);
}

/// Gives the work up at Ctrl-C or SIGTERM.
pub(crate) async fn until_signal<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        done = work => done,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    }
}

async fn scenario(
    fleet: &Arc<Fleet>,
    faults: &Injector,
    machine: &Machine,
    options: &Options,
) -> Result<Report> {
    let seed = options.seed.unwrap_or_else(|| fastrand::u32(..));
    let sides = Sides::of(fleet, options)?;
    BadHour::validate(fleet, options)?;
    let loaded = load::prepare(fleet, options, seed).await?;
    let (checks, figures) = match options.scenario {
        Scenario::Load => {
            let _bar = progress::stage("Comparing the nodes".into(), None);
            let (data, deadline) = (&*loaded.data, settle_deadline(options));
            let (identical, _) = check::identical(fleet, data, options.digests, deadline).await;
            let indexed = check::indexed(fleet, &data.tables(), i64::MAX).await;
            (vec![identical, indexed], Figures::default())
        }
        Scenario::Reads => {
            let run = Run::new(
                fleet.clone(),
                fleet.all(),
                loaded.data.clone(),
                options.clone(),
                seed.into(),
            )?;
            let run = Arc::new(run);
            let log = reads::open_loop(run.clone()).await?;
            (vec![check::reads([&log])], Figures::of_reads(&run, log))
        }
        _ => {
            // A stream that ran twice on the same data would deploy ids that are taken.
            let stream_seed = loaded.earlier_runs << 32 | u64::from(seed);
            let data = loaded.data.clone();
            let gap = match &sides {
                Some(sides) => sides.part(fleet, faults, &data, options, stream_seed).await?,
                None => Gap::default(),
            };
            if options.only_gap {
                let figures = Figures::default();
                return Ok(Report::new(fleet, &loaded, options, seed, Vec::new(), figures));
            }
            let apart = OptionFuture::from(sides.as_ref().map(|it| it.sample(fleet, &*data)));
            let apart = apart.await.transpose()?;
            let bad_hour = BadHour::stage(fleet, &loaded, options).await?;
            let steady = sides.as_ref().map_or_else(|| fleet.all(), |sides| sides.home.clone());
            let run = Run::new(fleet.clone(), steady, data, options.clone(), stream_seed)?;
            let events = Events { sides, gap, apart, bad_hour };
            workload(&Arc::new(run), faults, machine, &events).await?
        }
    };
    let figures = Figures { load: loaded.figures, ..figures };
    Ok(Report::new(fleet, &loaded, options, seed, checks, figures))
}

/// What a scenario adds to the workload.
struct Events {
    sides: Option<Sides>,
    gap: Gap,
    apart: Option<[Sample; 2]>,
    bad_hour: Option<BadHour>,
}

async fn workload(
    run: &Arc<Run>,
    faults: &Injector,
    machine: &Machine,
    Events { sides, gap, apart, bad_hour }: &Events,
) -> Result<(Vec<Check>, Figures)> {
    let (sides, bad_hour) = (sides.as_ref(), bad_hour.as_ref());
    let watch = Watch::start(run);
    let reunion = OptionFuture::from(sides.map(|sides| sides.reunite(run, faults)));
    let trouble = OptionFuture::from(bad_hour.map(|it| it.play(run, &watch, faults)));
    let (mut history, back, mut played) = tokio::try_join!(
        drive(run, &watch, faults, machine),
        async { reunion.await.transpose() },
        async { trouble.await.transpose() },
    )?;
    history.writes.extend(played.iter_mut().flat_map(|played| played.writes.drain(..)));
    history.writes.sort_by_key(|record| record.write.due);

    let bar = progress::stage("Waiting for the fleet to settle".into(), None);
    let deadline = settle_deadline(&run.options);
    let settled = check::settled(match history.absent {
        Some(node) => Err(anyhow!("{} did not come back", run.fleet.name(node))),
        None => run.fleet.settle(deadline).await,
    });
    // Counted up to here, a node that fell behind is still charged for all of its work.
    history.usage.push(usage::sample(&run.fleet).await);
    drop(bar);

    let _bar = progress::stage("Checking the nodes' contents".into(), None);
    let (identical, since) =
        check::identical(&run.fleet, &*run.data, run.options.digests, deadline).await;
    let sightings = watch.finish().await?;
    let tables = bad_hour.map_or_else(|| run.data.tables(), |it| it.tables(&*run.data));
    let mut checks = vec![
        check::writes(run, &history),
        check::reads([&history.reads, &history.point_reads]),
        settled,
        check::arrived(run, &history, &sightings),
        identical,
        check::accounted(run, &history.writes, gap).await,
        check::indexed(&run.fleet, &tables, run.start_micros).await,
    ];
    if let Some(apart) = apart {
        checks.push(check::merged(run, &history.writes, apart).await);
    }
    if let Some((bad_hour, played)) = bad_hour.zip(played.as_ref()) {
        checks.extend(bad_hour.checks(&run.fleet, played).await);
    }
    let bad_hour =
        played.map(|played| BadHourFigures::new(run, &played.phases, &history, &sightings));
    let settle = since.saturating_duration_since(run.start + run.end());
    let catch_up = sides
        .zip(back)
        .map(|(sides, back)| CatchUp::new(run, sides, gap.took, &back, &history, &sightings));
    Ok((
        checks,
        Figures { catch_up, bad_hour, ..Figures::of_workload(run, history, &sightings, settle) },
    ))
}

fn settle_deadline(options: &Options) -> Instant {
    Instant::now() + Duration::from_secs_f64(options.settle)
}
