//! Decides whether a run kept its promises. One that did not has no figures.

mod accounting;
mod identical;
mod indexed;
mod merged;

use anyhow::Result;
use serde::Serialize;

pub(crate) use self::accounting::accounted;
pub(crate) use self::identical::identical;
pub(crate) use self::indexed::indexed;
pub(crate) use self::merged::{Sample, merged};
use crate::drive::lag::Sightings;
use crate::drive::reads::Log;
use crate::drive::{History, Run};

const EXAMPLES_KEPT: usize = 5;

/// A count of what went wrong, with the first few cases.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Problems {
    #[serde(rename = "problems")]
    pub count: u64,
    pub examples: Vec<String>,
}

impl Problems {
    pub fn absorb(&mut self, other: Self) {
        self.count += other.count - other.examples.len() as u64;
        self.extend(other.examples);
    }
}

impl Extend<String> for Problems {
    fn extend<I: IntoIterator<Item = String>>(&mut self, problems: I) {
        for problem in problems {
            self.count += 1;
            if self.examples.len() < EXAMPLES_KEPT {
                self.examples.push(problem);
            }
        }
    }
}

impl FromIterator<String> for Problems {
    fn from_iter<I: IntoIterator<Item = String>>(problems: I) -> Self {
        let mut all = Self::default();
        all.extend(problems);
        all
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Check {
    pub name: &'static str,
    pub passed: bool,
    #[serde(flatten)]
    pub problems: Problems,
}

impl Check {
    /// A check that could not be carried out has failed.
    pub fn new(name: &'static str, problems: Result<Problems>) -> Self {
        let problems =
            problems.unwrap_or_else(|error| [format!("{error:#}")].into_iter().collect());
        Self { name, passed: problems.count == 0, problems }
    }
}

/// Every write to a live node was committed, and changed the rows that it should. So was every
/// schema change.
pub(crate) fn writes(run: &Run, history: &History) -> Check {
    let problems = history.writes.iter().filter_map(|record| {
        let (write, problem) = (&record.write, record.problem.as_ref()?);
        Some(format!("{:?} on {}: {problem}", write.kind(), run.fleet.name(write.node)))
    });
    let refused = history.schema_changes.iter().filter_map(|change| change.problem.clone());
    Check::new("writes", Ok(problems.chain(refused).collect()))
}

/// Every read on a live node was answered, plausibly and whole.
pub(crate) fn reads<'a>(logs: impl IntoIterator<Item = &'a Log>) -> Check {
    let mut problems = Problems::default();
    logs.into_iter().for_each(|log| problems.absorb(log.problems.clone()));
    Check::new("reads", Ok(problems))
}

/// Every committed write in the sample reached every observed node.
pub(crate) fn arrived(run: &Run, history: &History, sightings: &[Sightings]) -> Check {
    let mut problems = Problems::default();
    for record in history.writes.iter().filter(|r| r.marked && r.outcome.is_committed()) {
        let (id, origin) = (record.id(), record.write.node);
        let missed = sightings.iter().filter(|s| s.node != origin && !s.seen.contains_key(&id));
        problems.extend(missed.map(|sightings| {
            let (from, to) = (run.fleet.name(origin), run.fleet.name(sightings.node));
            format!("write {id} of {from} never reached {to}")
        }));
    }
    Check::new("arrived", Ok(problems))
}

/// Every node's last write reached every node in time.
pub(crate) fn settled(outcome: Result<()>) -> Check {
    Check::new("settled", outcome.map(|()| Problems::default()))
}
