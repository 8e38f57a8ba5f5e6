//! The bad hour: small writes and reads go on through one kind of trouble after another.
//!
//! A phase ends only when the fleet has converged, so none is charged for the one before it.

mod floods;
mod large;
mod links;
mod staging;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshrow_workload::{Shape, TableInfo, Traffic, Workload, WriteConfig};
use tokio::time::{sleep, sleep_until};

use self::staging::Staged;
use crate::check::{Check, Problems};
use crate::drive::faults::Injector;
use crate::drive::lag::Watch;
use crate::drive::stream::{Source, Stream};
use crate::drive::writes::Record;
use crate::drive::{Run, writes};
use crate::fleet::Fleet;
use crate::load::Loaded;
use crate::options::{Phase, spelt};
use crate::{Options, Scenario, progress};

/// The node of the large work and of the client that retries.
const ORIGIN: usize = 0;
/// From a phase's start to its trouble, so that a cut or a kill catches no write of the last phase.
const LEAD: Duration = Duration::from_millis(500);
/// From convergence to the phase's end, for a checkpoint that the trouble leaves behind.
const AFTERMATH: Duration = Duration::from_secs(1);

pub(crate) struct BadHour {
    phases: Vec<Phase>,
    staged: Staged,
    peak_rate: f64,
}

pub(crate) struct Played {
    pub phases: Vec<PlayedPhase>,
    /// The small writes, the floods and the retries.
    pub writes: Vec<Record>,
}

pub(crate) struct PlayedPhase {
    pub phase: Phase,
    pub during: Range<Duration>,
    pub trouble: Trouble,
}

/// How one phase's trouble went.
#[derive(Default)]
pub(crate) struct Trouble {
    pub rows: u64,
    /// From its start until all of it was acknowledged.
    pub work: Duration,
    /// From when its last request was due, or the fleet was whole again, until every node held it.
    pub converge: Duration,
    pub in_sqlite: Option<Duration>,
    pub excuse: Option<Excuse>,
    writes: Vec<Record>,
    /// Reads that showed part of a large statement, or took it back.
    torn: Problems,
}

/// Which waits of a phase no design could avoid.
pub(crate) struct Excuse {
    cause: Cause,
    /// A wait that ends before this or begins after it has no excuse.
    during: Range<Duration>,
}

#[derive(PartialEq)]
enum Cause {
    /// This node's writes show only after its large transaction.
    Order(usize),
    /// This node's writes wait for the vote on its schema change.
    Vote(usize),
    /// This node is down, or catching up.
    Dead(usize),
    /// The nodes are on these sides of a cut.
    Cut(Vec<usize>),
}

impl Cause {
    fn during(self, during: Range<Duration>) -> Option<Excuse> {
        Some(Excuse { cause: self, during })
    }
}

impl Excuse {
    pub fn covers_lag(&self, origin: usize, observer: usize, wait: Range<Duration>) -> bool {
        self.overlaps(wait)
            && match &self.cause {
                Cause::Order(node) | Cause::Vote(node) => origin == *node,
                Cause::Dead(node) => [origin, observer].contains(node),
                Cause::Cut(sides) => sides[origin] != sides[observer],
            }
    }

    pub fn covers_acknowledgement(&self, origin: usize, wait: Range<Duration>) -> bool {
        self.overlaps(wait) && self.cause == Cause::Vote(origin)
    }

    fn overlaps(&self, wait: Range<Duration>) -> bool {
        wait.start < self.during.end && self.during.start < wait.end
    }
}

/// What one phase has to work with.
struct Scene<'a> {
    run: &'a Arc<Run>,
    watch: &'a Watch,
    faults: &'a Injector,
    /// When the trouble begins.
    at: Duration,
    seed: u64,
    peak_rate: f64,
}

impl BadHour {
    /// Refuses, before anything is loaded, what this fleet cannot play.
    pub fn validate(fleet: &Fleet, options: &Options) -> Result<()> {
        if options.scenario != Scenario::BadHour {
            return Ok(());
        }
        let (phases, nodes) = (options.chosen_phases(), fleet.members.len());
        let splits = phases.contains(&Phase::Split);
        ensure!(nodes > 1, "bad-hour needs at least two nodes");
        ensure!(
            fleet.stand_in.is_some()
                || !(splits || phases.contains(&Phase::Death) || options.beside_sqlite),
            "--beside-sqlite and the phases death and split need a stand-in fleet (--dir or --nodes)"
        );
        ensure!(
            fleet.stand_in.is_some() && fleet.regions().len() > 2
                || !phases.iter().any(|phase| phase.is_bad_link()),
            "the phases loss, thin, cut and flap need a stand-in fleet of at least three regions"
        );
        ensure!(
            !splits || nodes >= options.sides.into(),
            "--sides is {}, but there are only {nodes} nodes",
            options.sides
        );
        Ok(())
    }

    /// Prepares the large work. `None` for another scenario.
    pub async fn stage(fleet: &Fleet, loaded: &Loaded, options: &Options) -> Result<Option<Self>> {
        if options.scenario != Scenario::BadHour {
            return Ok(None);
        }
        let staged = Staged::new(fleet, loaded.data.main_table(), options).await;
        let staged = staged.context("could not prepare the large work")?;
        let usual_peak = if loaded.shape == Shape::Larkspan { 60e3 } else { 30e3 };
        let peak_rate = options.peak_rate.unwrap_or(usual_peak);
        Ok(Some(Self { phases: options.chosen_phases(), staged, peak_rate }))
    }

    /// Plays the phases beside the small writes, and then ends the run.
    pub async fn play(&self, run: &Arc<Run>, watch: &Watch, faults: &Injector) -> Result<Played> {
        let rate = run.options.small_rate * run.fleet.members.len() as f64;
        let config =
            WriteConfig { traffic: Traffic::Edits(1), ..WriteConfig::new(!run.seed, rate) };
        let small = Stream::new(run, Source::Small, Duration::ZERO..Duration::MAX, config);
        let (mut writes, mut phases) = tokio::try_join!(
            writes::drive(run, watch, small),
            self.play_phases(run, watch, faults)
        )?;
        writes.extend(phases.iter_mut().flat_map(|it| std::mem::take(&mut it.trouble.writes)));
        Ok(Played { phases, writes })
    }

    async fn play_phases(
        &self,
        run: &Arc<Run>,
        watch: &Watch,
        faults: &Injector,
    ) -> Result<Vec<PlayedPhase>> {
        let (mut played, mut began) = (Vec::new(), run.measured_from());
        sleep_until(run.start + began).await;
        for &phase in &self.phases {
            let _bar = progress::stage(format!("Phase {}", spelt(&phase)), None);
            let seed = run.seed ^ (phase as u64 + 1) << 56;
            let scene =
                Scene { run, watch, faults, at: began + LEAD, seed, peak_rate: self.peak_rate };
            let trouble = match phase {
                Phase::Calm => scene.calm().await,
                Phase::Burst => scene.burst().await,
                Phase::Retries => scene.retries().await,
                Phase::Death => scene.death().await,
                Phase::Split => scene.split().await,
                Phase::Loss => scene.loss().await,
                Phase::Thin => scene.thin().await,
                Phase::Cut => scene.cut().await,
                Phase::Flap => scene.flap().await,
                Phase::Index => scene.index(&self.staged.main).await,
                Phase::Backfill | Phase::Delete => {
                    scene.large(&self.staged.statements[&phase]).await
                }
            };
            let trouble = trouble.with_context(|| format!("the phase {} failed", spelt(&phase)))?;
            sleep(AFTERMATH).await;
            let ended = run.now();
            played.push(PlayedPhase { phase, during: began..ended, trouble });
            began = ended;
        }
        run.end_now();
        Ok(played)
    }

    /// The tables, with the indexes that they have after the phases.
    pub fn tables(&self, data: &dyn Workload) -> Vec<TableInfo> {
        let indexed = TableInfo {
            indexes: vec![large::new_index(&self.staged.main)],
            ..self.staged.main.clone()
        };
        let indexed = self.phases.contains(&Phase::Index).then_some(indexed);
        data.tables().into_iter().chain(indexed).chain(self.staged.expired.clone()).collect()
    }

    pub async fn checks(&self, fleet: &Fleet, played: &Played) -> [Check; 2] {
        let mut torn = Problems::default();
        played.phases.iter().for_each(|it| torn.absorb(it.trouble.torn.clone()));
        let lasted = large::lasted(fleet, self.staged.statements.values()).await;
        [Check::new("whole", Ok(torn)), Check::new("large", lasted)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_waits_that_the_promises_need_are_excused() {
        let secs = |from, to| Duration::from_secs(from)..Duration::from_secs(to);
        let [order, vote, dead, cut] =
            [Cause::Order(0), Cause::Vote(0), Cause::Dead(0), Cause::Cut(vec![0, 1, 0])]
                .map(|cause| cause.during(secs(3, 6)).unwrap());
        assert!(order.covers_lag(0, 1, secs(2, 7)) && !order.covers_lag(1, 0, secs(4, 5)));
        assert!(!order.covers_lag(0, 1, secs(1, 2)) && !order.covers_lag(0, 1, secs(7, 9)));
        assert!(!order.covers_acknowledgement(0, secs(4, 5)));
        assert!(vote.covers_acknowledgement(0, secs(4, 5)));
        assert!(!vote.covers_acknowledgement(1, secs(4, 5)));
        assert!(dead.covers_lag(1, 0, secs(4, 5)) && !dead.covers_lag(1, 2, secs(4, 5)));
        assert!(cut.covers_lag(0, 1, secs(4, 5)) && !cut.covers_lag(0, 2, secs(4, 5)));
    }
}
