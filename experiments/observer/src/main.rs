//! Measures excess with no driver's round trip in it. A copy runs on each node's own machine.
//!
//! All copies draw one schedule of marks. Each writes its node's marks when they are due, and some
//! also ask their node for the others' marks. `../machines/lag` runs them beside the load.

mod clock;
mod probe;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use meshrow_workload::{Dataset, Host};
use serde::{Deserialize, Serialize};

const MARKS_A_SECOND: f64 = 125.0;
/// Microseconds between queries, or a fiftieth of the time that a mark is overdue.
const POLL: i64 = 200;
/// A mark that has not come this many microseconds after the last was due never has.
const PATIENCE: i64 = 3_000_000;

#[derive(Parser)]
enum Command {
    /// Serves the time, from a machine that no delay separates from the others
    Clock {
        address: String,
        /// Pass on this server's time, so that a machine's many copies need not all ask it
        #[arg(long)]
        follow: Option<String>,
    },
    /// Writes one node's marks, and prints what it saw as JSON
    Run(Run),
    /// Sends bare datagrams along a write's way, and watches the machine
    Probe(probe::Probe),
    /// Prints the figures of one run, from what every copy printed
    Summary {
        /// Nodes that a fault hit. Marks then count from `--from` on
        #[arg(long, value_delimiter = ',')]
        without: Vec<usize>,
        /// Seconds into the run
        #[arg(long, default_value_t = 0)]
        from: i64,
        #[arg(long, default_value_t = 86_400)]
        until: i64,
        /// Also give the lag's p99, its floor's, the worst node's, and the longest write
        #[arg(long)]
        long: bool,
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Run {
    #[arg(long)]
    clock: String,
    #[arg(long)]
    url: String,
    /// This node's number, from 1
    #[arg(long)]
    me: usize,
    /// Each node's region
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// The seed of the loaded data, which says which nodes make half of the writes
    #[arg(long)]
    seed: u64,
    /// In Unix seconds
    #[arg(long)]
    start: i64,
    #[arg(long)]
    secs: i64,
    /// Also ask for the other nodes' marks
    #[arg(long)]
    watch: bool,
    /// Nodes that make no marks, because a fault will hit them
    #[arg(long, value_delimiter = ',')]
    without: Vec<usize>,
}

/// Times are microseconds.
#[derive(Clone, Copy)]
struct Mark {
    /// Its Unix time, which is also its id.
    due: i64,
    origin: usize,
    floor: i64,
    /// Until it was acknowledged here, or first read here.
    took: Option<i64>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    node: usize,
    /// Each mark's second and origin, and its floor and excess in tenths of a millisecond.
    marks: Vec<(i64, usize, i64, Option<i64>)>,
}

/// Microseconds until the next of so many events a second.
fn poisson_gap(rng: &mut fastrand::Rng, rate: f64) -> i64 {
    1 + (-(1.0 - rng.f64()).ln() * 1e6 / rate) as i64
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Clock { address, follow } => {
            follow.map(|server| clock::follow(&server, 5 * clock::READING_GAP)).transpose()?;
            clock::serve(&address)
        }
        Command::Run(run) => Ok(println!("{}", serde_json::to_string(&run.play()?)?)),
        Command::Probe(probe) => probe.run(),
        Command::Summary { without, from, until, long, files } => {
            summarise(&without, from..until, long, &files)
        }
    }
}

impl Run {
    fn play(&self) -> Result<Record> {
        clock::follow(&self.clock, clock::READING_GAP)?;
        let (own, others): (Vec<_>, _) =
            self.draw()?.into_iter().partition(|it| it.origin == self.me);
        let agent = ureq::Agent::config_builder().max_idle_connections_per_host(10).build().into();
        self.post(&agent, "queries", r#""SELECT 1""#)?;
        let marks: Vec<_> = std::thread::scope(|scope| {
            let watcher = scope.spawn(|| if self.watch { self.watch(others) } else { Vec::new() });
            let start = |mark: Mark| {
                // Starting a thread takes time, so each is started early.
                clock::sleep_until(mark.due - 20_000);
                let agent = &agent;
                scope.spawn(move || self.write(agent, mark))
            };
            let writers: Vec<_> = own.into_iter().map(start).collect();
            let written = writers.into_iter().filter_map(|writer| writer.join().ok());
            written.chain(watcher.join().expect("the watcher does not panic")).collect()
        });
        let short = |Mark { due, origin, floor, took }| {
            let (second, floor) = (due / 1_000_000 - self.start, (floor + 50) / 100);
            (second, origin, floor, took.map(|took| (took + 50) / 100 - floor))
        };
        Ok(Record { node: self.me, marks: marks.into_iter().map(short).collect() })
    }

    fn draw(&self) -> Result<Vec<Mark>> {
        let host = |region: &String| Host { name: String::new(), region: region.clone() };
        let data = Dataset::new(self.seed, 40, self.regions.iter().map(host).collect());
        let (mut rng, mut marks) = (fastrand::Rng::with_seed(self.start as u64), Vec::new());
        let mut due = self.start * 1_000_000;
        while due < (self.start + self.secs) * 1_000_000 {
            let busy = rng.choice(data.busy_nodes()).copied().filter(|_| rng.bool());
            let node = busy.unwrap_or_else(|| rng.usize(..self.regions.len()));
            let floor = meshrow_geo::delay(&self.regions[node], &self.regions[self.me - 1]);
            let floor = floor.context("no such region")?.as_micros() as i64;
            marks.push(Mark { due, origin: node + 1, floor, took: None });
            due += poisson_gap(&mut rng, MARKS_A_SECOND);
        }
        marks.retain(|mark| !self.without.contains(&mark.origin));
        Ok(marks)
    }

    fn post(&self, agent: &ureq::Agent, route: &str, body: &str) -> Result<String> {
        let request =
            agent.post(format!("{}/v1/{route}", self.url)).content_type("application/json");
        Ok(request.send(body)?.body_mut().read_to_string()?)
    }

    fn write(&self, agent: &ureq::Agent, mark: Mark) -> Mark {
        let body = format!(r#"[["INSERT INTO observed VALUES (?)", [{}]]]"#, mark.due);
        clock::sleep_until(mark.due);
        let reply = self.post(agent, "transactions", &body);
        Mark { took: reply.ok().map(|_| clock::now() - mark.due), ..mark }
    }

    fn watch(&self, mut marks: Vec<Mark>) -> Vec<Mark> {
        const FIND: &str =
            "SELECT o.id FROM json_each(?) j CROSS JOIN observed o ON o.id = j.value";
        let (agent, mut turns) = (ureq::agent(), BinaryHeap::new());
        let give_up = (self.start + self.secs) * 1_000_000 + PATIENCE;
        turns.extend(marks.iter().map(|mark| Reverse(mark.due + mark.floor)).zip(0..));
        while let Some(&(Reverse(next), _)) = turns.peek().filter(|next| next.0.0 < give_up) {
            clock::sleep_until(next);
            let (asked, mut owed) = (clock::now(), Vec::new());
            while turns.peek().is_some_and(|next| next.0.0 <= asked) {
                owed.extend(turns.pop().map(|(_, place): (_, usize)| place));
            }
            let ids: Vec<_> = owed.iter().map(|&place| marks[place].due).collect();
            let reply = self.post(&agent, "queries", &format!(r#"["{FIND}", ["{ids:?}"]]"#));
            let (reply, answered) = (reply.unwrap_or_default(), clock::now());
            for place in owed {
                let mark = &mut marks[place];
                if reply.contains(&format!("[{}]", mark.due)) {
                    mark.took = Some(answered - mark.due);
                } else {
                    // Marks that are about as late share a query.
                    let gap = POLL.max((asked - mark.due - mark.floor) / 50);
                    let step = 1 << gap.ilog2();
                    let again = if gap > POLL { (asked / step + 1) * step } else { asked + gap };
                    turns.push((Reverse(again), place));
                }
            }
        }
        marks
    }
}

fn summarise(without: &[usize], during: Range<i64>, long: bool, files: &[PathBuf]) -> Result<()> {
    let (mut worst_node, mut floors) = (0.0, Vec::new());
    let mut times = BTreeMap::<&str, Vec<f64>>::new();
    for file in files {
        let record = serde_json::from_slice(&std::fs::read(file)?);
        let Record { node, marks } = record.with_context(|| file.display().to_string())?;
        let earlier = times.get("lag").map_or(0, Vec::len);
        for (second, origin, floor, excess) in marks {
            if [node, origin].iter().any(|it| without.contains(it)) || !during.contains(&second) {
                continue;
            }
            let took = excess.map_or(f64::INFINITY, |excess| (floor + excess) as f64 / 10.0);
            let (floor, mut add) =
                (floor as f64 / 10.0, |name, time| times.entry(name).or_default().push(time));
            if origin == node {
                add("write", took);
            } else {
                add("excess", took - floor);
                add("lag", took);
                floors.push(floor);
                (floor < 1.0).then(|| add("near", took));
            }
        }
        if let Some(own) = times.get_mut("lag").filter(|lags| lags.len() > earlier) {
            worst_node = percentile(&mut own[earlier..], 0.99).max(worst_node);
        }
    }
    ensure!(times.contains_key("excess"), "no node watched");
    for (name, mut times) in times {
        let mut at = |share| percentile(&mut times, share);
        match name {
            "lag" if long => print!(
                "lag {:.0} {:.0} {:.0} floor {:.0} worst-node {worst_node:.0} ",
                at(0.5),
                at(0.99),
                at(1.0),
                percentile(&mut floors, 0.99)
            ),
            "write" if long => print!("write {:.1} {:.1} {:.0} ", at(0.5), at(0.99), at(1.0)),
            "excess" => print!("excess {:.1} {:.1} {:.1} ", at(0.5), at(0.99), at(0.999)),
            "lag" => print!("longest {:.0} ", at(1.0)),
            _ => print!("{name} {:.1} {:.1} ", at(0.5), at(0.99)),
        }
    }
    Ok(())
}

fn percentile(times: &mut [f64], share: f64) -> f64 {
    times.sort_by(f64::total_cmp);
    times[(times.len() as f64 * share).ceil() as usize - 1]
}
