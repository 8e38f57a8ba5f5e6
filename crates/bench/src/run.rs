//! One run from start to report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::OptionFuture;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use crate::catch_up::{Gap, Sides};
use crate::check::{self, Check};
use crate::drive::faults::Injector;
use crate::drive::lag::Watch;
use crate::drive::{Run, drive, reads};
use crate::fleet::Fleet;
use crate::report::{CatchUp, Figures, Report};
use crate::target::Target;
use crate::{Options, Scenario, load, progress, usage};

/// More threads than this only take cores from the nodes.
const MOST_THREADS: usize = 8;

/// Runs a scenario. An error means that it could not be run; a run that breaks a promise gives a
/// report that is not valid. Faults are undone either way.
pub fn run(target: Target, options: &Options) -> Result<Report> {
    options.validate()?;
    // Where the limit cannot be raised, a large run fails later with "too many open files".
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let fleet = Arc::new(Fleet::connect(target).await?);
        let faults = Injector::new(fleet.clone(), options)?;
        let mut terminate = signal(SignalKind::terminate())?;
        let report = tokio::select! {
            report = scenario(&fleet, &faults, options) => report,
            _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow!("terminated")),
        };
        let undone = if options.only_gap { Ok(()) } else { faults.undo().await };
        report.and_then(|report| undone.map(|()| report))
    })
}

async fn scenario(fleet: &Arc<Fleet>, faults: &Injector, options: &Options) -> Result<Report> {
    let seed = options.seed.unwrap_or_else(|| fastrand::u32(..));
    let sides = Sides::of(fleet, options)?;
    let loaded = load::prepare(fleet, options, seed).await?;
    let (checks, figures) = match options.scenario {
        Scenario::Load => {
            let _bar = progress::stage("Comparing the nodes".into(), None);
            (
                vec![check::identical(fleet, options.digests, settle_deadline(options)).await.0],
                Figures::default(),
            )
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
                return Ok(Report::new(fleet, &loaded.data, options, seed, Vec::new(), figures));
            }
            let steady = sides.as_ref().map_or_else(|| fleet.all(), |sides| sides.home.clone());
            let run = Run::new(fleet.clone(), steady, data, options.clone(), stream_seed)?;
            workload(&Arc::new(run), faults, sides.as_ref(), &gap).await?
        }
    };
    let figures = Figures { load: loaded.figures, ..figures };
    Ok(Report::new(fleet, &loaded.data, options, seed, checks, figures))
}

async fn workload(
    run: &Arc<Run>,
    faults: &Injector,
    sides: Option<&Sides>,
    gap: &Gap,
) -> Result<(Vec<Check>, Figures)> {
    let watch = Watch::start(run);
    let reunion = OptionFuture::from(sides.map(|sides| sides.reunite(run, faults)));
    let (mut history, back) =
        tokio::try_join!(drive(run, &watch, faults), async { reunion.await.transpose() })?;

    let bar = progress::stage("Waiting for the fleet to settle".into(), None);
    let deadline = settle_deadline(&run.options);
    let settled = check::settled(run.fleet.fence(deadline).await);
    // Counted up to here, a node that fell behind is still charged for all of its work.
    history.usage.push(usage::sample(&run.fleet).await);
    drop(bar);

    let _bar = progress::stage("Checking the nodes' contents".into(), None);
    let (identical, since) = check::identical(&run.fleet, run.options.digests, deadline).await;
    let sightings = watch.finish().await?;
    let checks = vec![
        check::writes(run, &history),
        check::reads([&history.reads, &history.point_reads]),
        settled,
        check::arrived(run, &history, &sightings),
        identical,
        check::accounted(run, &history.writes, gap).await,
    ];
    let settle = since.saturating_duration_since(run.start + run.end());
    let catch_up = sides
        .zip(back)
        .map(|(sides, back)| CatchUp::new(run, sides, gap.took, &back, &history, &sightings));
    Ok((checks, Figures { catch_up, ..Figures::of_workload(run, history, &sightings, settle) }))
}

fn settle_deadline(options: &Options) -> Instant {
    Instant::now() + Duration::from_secs_f64(options.settle)
}
