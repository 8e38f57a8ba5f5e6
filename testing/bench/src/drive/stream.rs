//! Open-loop streams of writes, prepared ahead of their due times.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use meshrow_workload::{Burst, Traffic, Write, WriteConfig, WriteKind};

use super::Run;
use crate::fleet::{System, mark};
use crate::http::json;

/// A strict write needs two other nodes.
const FEWEST_NODES_FOR_STRICT: usize = 3;
const REPLY_IN_BURST: Duration = Duration::from_millis(100);

/// Which client made a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Workload,
    /// The bad hour's bystanders, every one of whose writes is followed.
    Small,
    /// The bad hour's floods and retries.
    Heavy,
}

impl Source {
    /// The id of a write's mark. Times are unique only within a source.
    pub fn mark_id(self, write: &Write) -> i64 {
        (self as i64) << 53 | write.at_micros
    }
}

#[derive(Clone)]
pub(crate) struct Stream {
    source: Source,
    /// Its own times count from the start of `during`.
    config: WriteConfig,
    during: Range<Duration>,
}

impl Stream {
    pub fn new(run: &Run, source: Source, during: Range<Duration>, config: WriteConfig) -> Self {
        let start_micros = run.start_micros + during.start.as_micros() as i64;
        Self { source, config: WriteConfig { start_micros, ..config }, during }
    }

    /// The stream that the options describe.
    pub fn workload(run: &Run) -> Self {
        let options = &run.options;
        let bursts = options.burst.iter().map(|burst| Burst {
            during: options.offset(burst.at)..options.offset(burst.at + burst.secs),
            rows_per_sec: burst.rate,
        });
        let config = WriteConfig {
            bursts: bursts.collect(),
            extra_bulk_edits: options.bulk_at.iter().map(|&at| options.offset(at)).collect(),
            traffic: if options.write_evenly { Traffic::Conflicts } else { Traffic::Usual },
            ..WriteConfig::new(run.seed, options.rate)
        };
        Self::new(run, Source::Workload, Duration::ZERO..Duration::MAX, config)
    }

    /// In row changes a second.
    pub fn highest_rate(&self) -> f64 {
        let bursts = self.config.bursts.iter().map(|burst| burst.rows_per_sec);
        bursts.fold(self.config.rows_per_sec, f64::max)
    }

    /// For each node, about how many of its writes are in flight in the highest burst.
    pub fn in_flight_in_burst(&self, run: &Run) -> Option<Vec<usize>> {
        self.config.bursts.first()?;
        let peak = WriteConfig { rows_per_sec: self.highest_rate(), ..self.config.clone() };
        let mut counts = vec![0; run.fleet.members.len()];
        for write in run.data.writes(peak).take_while(|write| write.due < REPLY_IN_BURST) {
            counts[run.writer_for(write.node)] += 1;
        }
        Some(counts)
    }

    /// One lane's writes, in order of due time.
    pub fn share<'a>(
        &'a self,
        run: &'a Run,
        lane: usize,
        lanes: usize,
    ) -> impl Iterator<Item = Prepared> + 'a {
        let allows_strict = !run.options.no_strict
            && self.config.traffic == Traffic::Usual
            && run.fleet.system == System::Meshrow
            && run.fleet.members.len() >= FEWEST_NODES_FOR_STRICT;
        let prepare = move |(number, mut write): (usize, Write)| {
            write.due += self.during.start;
            write.strict &= allows_strict;
            let (is_small, every) = (self.source == Source::Small, run.options.sample_every);
            if !is_small {
                write.node = run.writer_for(write.node);
            }
            let sampled = every > 0 && (number % every == 0 || write.kind() == WriteKind::Bulk);
            Prepared::new(run, self.source, write, is_small || sampled)
        };
        let last = self.during.end.min(run.end());
        let writes = run.data.writes(self.config.clone());
        let writes = writes.take_while(move |write| self.during.start + write.due <= last);
        let is_even = run.options.write_evenly && self.source == Source::Workload;
        let mut shares = is_even.then(|| vec![0; run.writers.len()]);
        let writes = writes.map(move |mut write| {
            shares.iter_mut().for_each(|shares| deal(&mut write, shares));
            write
        });
        writes.enumerate().skip(lane).step_by(lanes).map(prepare)
    }
}

/// Moves a write to the writer that has had the fewest rows. Two nodes' deploys of one service would leave both
/// new ones, so those stay.
fn deal(write: &mut Write, shares: &mut [usize]) {
    write.node = match write.kind() {
        WriteKind::Deploy => write.node % shares.len(),
        _ => (0..shares.len()).min_by_key(|at| shares[*at]).expect("some node writes"),
    };
    shares[write.node] += write.rows();
}

#[derive(Clone)]
pub(crate) struct Prepared {
    pub source: Source,
    pub write: Write,
    pub marked: bool,
    pub body: Bytes,
}

impl Prepared {
    pub fn new(run: &Run, source: Source, write: Write, marked: bool) -> Self {
        let mut statements = run.data.statements(&write);
        if marked {
            // A node tells clients apart by their first statement, and a bystander is another client.
            let place = if source == Source::Small { 0 } else { statements.len() };
            statements.insert(place, mark(source.mark_id(&write), write.node));
        }
        Self { source, write, marked, body: json(&statements) }
    }

    /// Any node can make a bulk edit, and there are too few to skip one because its node is down.
    pub fn placed(mut self, run: &Run) -> Self {
        let (members, drawn) = (&run.fleet.members, self.write.node);
        if self.write.kind() != WriteKind::Bulk {
            return self;
        }
        match (drawn..members.len()).chain(0..drawn).find(|&n| members[n].uptime().is_some()) {
            Some(node) if node != drawn => {
                self.write.node = node;
                Self::new(run, self.source, self.write, self.marked)
            }
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use meshrow_workload::{Dataset, Host};

    use super::*;

    #[test]
    fn dealing_evens_out_the_busy_node_and_moves_no_deploy() {
        let host = |n| Host { name: format!("n{n}"), region: "iad".into() };
        let data = Dataset::new(1, 100_000, (0..5).map(host).collect());
        let config = WriteConfig { traffic: Traffic::Conflicts, ..WriteConfig::new(1, 6000.0) };
        let (mut shares, mut rows) = ([0; 4], [0; 4]);
        for mut write in meshrow_workload::Writes::new(&data, config).take(50_000) {
            let owner = write.node % 4;
            deal(&mut write, &mut shares);
            assert!(write.kind() != WriteKind::Deploy || write.node == owner);
            rows[write.node] += write.rows();
        }
        assert!(rows.iter().all(|it| it.abs_diff(rows[0]) < rows[0] / 8), "{rows:?}");
    }
}
