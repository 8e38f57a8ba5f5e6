//! Breaks a stand-in fleet at random while the recorder's clients use it.
//!
//! A run is a series of rounds. In each, faults pile on one another; then everything heals and writes pause
//! until the nodes agree; then the load goes on in calm until the fleet prunes. Faults are dealt from shuffled
//! decks, so a long enough run reaches them all. The seed fixes the choices, and not the timing.

mod decrees;
pub(crate) mod disks;
mod faults;
mod followers;
mod gap;
mod losses;
mod power;
mod staged;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use meshrow_fleet::{Fleet, LinkSettings, Verb};
use tokio::runtime::Runtime;

pub use faults::Passing;
pub use followers::OfFollowers;
pub use losses::Lasting;
pub use power::volumes;
pub use staged::{GRACE, Staged};

use crate::{
    history::{Event, FIRST_FOLLOWER, Fault, FaultKind, NodeId},
    record::{Load, Node, Recorder, Target},
};

#[derive(Debug, Clone, clap::Args)]
pub struct Schedule {
    /// Seconds after which no new round starts
    #[arg(long, default_value_t = 120)]
    pub duration: u64,
    /// Faults that heal in each round
    #[arg(long, default_value_t = 8)]
    pub faults: usize,
    /// Deal only these faults that heal [default: all]
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    pub passing: Vec<Passing>,
    /// Deal only these faults that cost a disk or a membership [default: all]
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    pub lasting: Vec<Lasting>,
    /// Deal only these faults to followers [default: all]
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    pub of_followers: Vec<OfFollowers>,
    /// Start each round with a cut in which each side commits this many large transactions, and then break
    /// the snapshots that follow. With 20,000 rows in each, 15 need a snapshot and 40 make versions spill
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub gap: usize,
    /// Start each round with one of these histories, which random faults do not come upon
    #[arg(long, value_delimiter = ',', value_name = "HISTORIES")]
    pub staged: Vec<Staged>,
    /// End each round once the nodes agree, without waiting for the fleet to prune
    #[arg(long)]
    pub skip_pruning: bool,
}

struct Deck<T> {
    all: Vec<T>,
    left: Vec<T>,
}

impl<T: clap::ValueEnum> Deck<T> {
    fn new(only: &[T]) -> Deck<T> {
        Deck {
            all: if only.is_empty() { T::value_variants() } else { only }.to_vec(),
            left: Vec::new(),
        }
    }

    fn draw(&mut self, rng: &mut fastrand::Rng) -> T {
        if self.left.is_empty() {
            self.left = self.all.clone();
            rng.shuffle(&mut self.left);
        }
        self.left.pop().expect("a deck is never empty")
    }
}

struct Nemesis<'a> {
    fleet: &'a Fleet,
    runtime: &'a Runtime,
    recorder: Arc<Recorder>,
    rng: fastrand::Rng,
    stopped: BTreeSet<NodeId>,
    paused: BTreeSet<NodeId>,
    skewed: BTreeSet<NodeId>,
    cuts: usize,
    /// Nodes that lost a disk or a membership in this round.
    victims: BTreeSet<NodeId>,
    /// Retired nodes that stay stopped until the fleet has pruned without them.
    away: BTreeSet<NodeId>,
    /// Nodes that lost power in this round.
    booted: BTreeSet<NodeId>,
    /// Members whose retirement is not yet certain.
    retiring: Vec<String>,
    backups: BTreeMap<NodeId, disks::Image>,
    followers: followers::Followers,
}

/// Records `fleet` under faults into the history `out`.
pub fn run(fleet: &Fleet, schedule: &Schedule, load: Load, out: &Path) -> Result<()> {
    let runtime = Runtime::new()?;
    let _entered = runtime.enter();
    let targets = fleet.nodes()?.iter().map(Target::from).collect();
    let recorder = runtime.block_on(Recorder::start(targets, load, out, true))?;
    let followers = fleet.manifest()?.followers.iter().map(Target::from).collect();
    runtime.block_on(recorder.add_followers(followers))?;
    eprintln!("recording with seed {}", recorder.seed);
    let mut nemesis = Nemesis {
        fleet,
        runtime: &runtime,
        rng: fastrand::Rng::with_seed(recorder.seed),
        recorder: recorder.clone(),
        stopped: BTreeSet::new(),
        paused: BTreeSet::new(),
        skewed: BTreeSet::new(),
        cuts: 0,
        victims: BTreeSet::new(),
        away: BTreeSet::new(),
        booted: BTreeSet::new(),
        retiring: Vec::new(),
        backups: BTreeMap::new(),
        followers: followers::Followers::new(&schedule.of_followers, recorder.seed),
    };
    let outcome = nemesis.rounds(schedule);
    runtime.block_on(recorder.finish(&nemesis.present()))?;
    outcome
}

impl Nemesis<'_> {
    fn rounds(&mut self, schedule: &Schedule) -> Result<()> {
        let end = Instant::now() + Duration::from_secs(schedule.duration);
        let (mut passing, mut lasting) =
            (Deck::new(&schedule.passing), Deck::new(&schedule.lasting));
        let mut staged = schedule.staged.iter().cycle();
        sleep(Duration::from_secs(1));
        loop {
            self.back_up()?;
            if let Some(&history) = staged.next() {
                self.stage(history)?;
                if !self.recover(schedule)? {
                    return Ok(());
                }
            }
            if schedule.gap > 0 {
                self.long_gap(schedule.gap)?;
                // Otherwise the storm falls on nodes that are still catching up.
                if self.rng.bool() && !self.runtime.block_on(self.recorder.settle(&self.present()))
                {
                    return Ok(());
                }
            }
            self.storm(schedule.faults, &mut passing, &mut lasting)?;
            if !self.recover(schedule)? {
                return Ok(());
            }
            if Instant::now() > end {
                return self.restore_all();
            }
        }
    }

    /// Heals the fleet, and waits until it agrees and has pruned. If it never agrees the run must end: more
    /// faults could destroy a strict write's last copy, and would bury the evidence.
    fn recover(&mut self, schedule: &Schedule) -> Result<bool> {
        self.restore_all()?;
        self.finish_retirements()?;
        if !self.runtime.block_on(self.recorder.settle(&self.present())) {
            return Ok(false);
        }
        if !schedule.skip_pruning {
            self.calm()?;
        }
        self.victims.clear();
        self.away.clear();
        self.booted.clear();
        Ok(true)
    }

    fn storm(
        &mut self,
        faults: usize,
        passing: &mut Deck<Passing>,
        lasting: &mut Deck<Lasting>,
    ) -> Result<()> {
        // Two lost disks leave a copy of each strict write. In a small fleet they could be most of the voters.
        let losses = if self.recorder.nodes().len() < 9 { 1 } else { 2 };
        let mut steps: Vec<bool> = (0..faults + losses).map(|step| step < losses).collect();
        self.rng.shuffle(&mut steps);
        for lasts in steps {
            if lasts {
                let fault = lasting.draw(&mut self.rng);
                self.lose(fault)?;
            } else {
                let fault = passing.draw(&mut self.rng);
                self.inflict(fault)?;
            }
            self.trouble_a_follower()?;
            self.linger(500..3000);
            match self.rng.u8(..6) {
                0 => self.heal()?,
                1..=3 => self.revive()?,
                _ => {}
            }
        }
        Ok(())
    }

    fn restore_all(&mut self) -> Result<()> {
        self.heal()?;
        self.fleet.set_links(LinkSettings {
            loss_percent: Some(0.0),
            jitter_ms: Some(0.0),
            ..LinkSettings::default()
        })?;
        for node in std::mem::take(&mut self.skewed) {
            self.fleet.skew(&self.names(&[node]), 0)?;
        }
        self.revive_followers()?;
        self.revive()
    }

    fn heal(&mut self) -> Result<()> {
        if std::mem::take(&mut self.cuts) > 0 {
            self.apply(FaultKind::Heal, &[], Verb::Heal)?;
        }
        Ok(())
    }

    /// Resumes and starts every node that is not away.
    fn revive(&mut self) -> Result<()> {
        let paused: Vec<_> = std::mem::take(&mut self.paused).into_iter().collect();
        if !paused.is_empty() {
            self.apply(FaultKind::Resume, &paused, Verb::Resume(self.names(&paused)))?;
        }
        let stopped: Vec<_> = self.stopped.difference(&self.away).copied().collect();
        self.start(&stopped, Duration::ZERO)
    }

    fn start(&mut self, nodes: &[NodeId], wait: Duration) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        self.stopped.retain(|node| !nodes.contains(node));
        self.apply(FaultKind::Start, nodes, Verb::Start { names: self.names(nodes), wait })
    }

    fn kill(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.stopped.extend(nodes);
        self.paused.retain(|node| !nodes.contains(node));
        self.apply(FaultKind::Kill, nodes, Verb::Kill(self.names(nodes)))
    }

    fn apply(&self, kind: FaultKind, nodes: &[NodeId], verb: Verb) -> Result<()> {
        self.record(kind, nodes, String::new(), || self.fleet.run(verb).map(drop))
    }

    /// Puts a fault in the history, even if making it failed part way.
    fn record(
        &self,
        kind: FaultKind,
        nodes: &[NodeId],
        detail: String,
        make: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let began = self.recorder.log.now();
        let outcome = make();
        self.note(kind, nodes, began, detail);
        outcome
    }

    fn note(&self, kind: FaultKind, nodes: &[NodeId], began: u64, detail: String) {
        let done = self.recorder.log.now();
        eprintln!("{:>10}  {kind:?} {} {detail}", crate::model::seconds(began), self.names(nodes));
        self.recorder.log.add(Event::Fault(Fault {
            kind,
            nodes: nodes.to_vec(),
            began,
            done,
            detail,
        }));
    }

    fn linger(&mut self, millis: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.u64(millis)));
    }

    fn node(&self, node: NodeId) -> Arc<Node> {
        match node.checked_sub(FIRST_FOLLOWER) {
            Some(follower) => self.recorder.followers()[follower].clone(),
            None => self.recorder.nodes()[node].clone(),
        }
    }

    fn names(&self, nodes: &[NodeId]) -> String {
        nodes.iter().map(|&node| self.node(node).target.name.clone()).collect::<Vec<_>>().join(",")
    }

    fn present(&self) -> Vec<Arc<Node>> {
        self.recorder.nodes().into_iter().filter(|node| !self.away.contains(&node.id)).collect()
    }

    /// The nodes whose processes run, in a random order. There are always at least three.
    fn running(&mut self) -> Result<Vec<NodeId>> {
        if self.recorder.nodes().len() < self.stopped.len() + self.paused.len() + 3 {
            self.revive()?;
        }
        let mut nodes: Vec<_> = (0..self.recorder.nodes().len()).collect();
        self.rng.shuffle(&mut nodes);
        nodes.retain(|node| !self.stopped.contains(node) && !self.paused.contains(node));
        Ok(nodes)
    }
}
