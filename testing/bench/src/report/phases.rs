//! How the nodes that no fault touched fared, before the first event and after each.

use std::collections::HashSet;
use std::fmt::{Display, Formatter, Result};
use std::time::Duration;

use serde::Serialize;

use super::lag::{AFTER_FAULT, Pairs, excess_of};
use super::resources::Resources;
use super::stats::{Percentiles, Spread, millis};
use super::table::times;
use crate::drive::lag::Sightings;
use crate::drive::writes::Record;
use crate::drive::{History, Run};

#[derive(Debug, Serialize)]
pub(crate) struct Untouched {
    phases: Vec<Phase>,
    /// Lag, by the second in which the write was due.
    seconds: Vec<Option<Percentiles>>,
}

#[derive(Debug, Serialize)]
struct Phase {
    event: String,
    at: f64,
    secs: f64,
    /// Until each node that came back had caught up, or a schema change was acknowledged.
    took_secs: Option<Spread>,
    lag_ms: Option<Percentiles>,
    floor_ms: Option<Percentiles>,
    above_floor_ms: Option<Percentiles>,
    worst_node_p99_ms: Option<f32>,
    read_ms: Option<Percentiles>,
    plain_ack_ms: Option<Percentiles>,
    strict_ack_ms: Option<Percentiles>,
    resources: Option<Resources>,
}

struct Event {
    name: String,
    at: Duration,
    took: Vec<Duration>,
}

/// In order of time.
fn events(history: &History) -> Vec<Event> {
    let faults = history.faults.iter().map(|fault| Event {
        name: format!("{} {}", fault.action, fault.nodes.len()),
        at: fault.at,
        took: fault.caught_up.clone().unwrap_or_default(),
    });
    let changes = history.schema_changes.iter().map(|change| Event {
        name: change.sql.clone(),
        at: change.at,
        took: vec![change.acknowledged],
    });
    let mut events: Vec<_> = faults.chain(changes).collect();
    events.sort_by_key(|event| event.at);
    events
}

impl Untouched {
    /// `None` for a run without events.
    pub fn new(run: &Run, history: &History, sightings: &[Sightings]) -> Option<Self> {
        let events = events(history);
        let steady = Event { name: "steady".into(), at: run.measured_from(), took: Vec::new() };
        let touched: HashSet<_> = history.faults.iter().flat_map(|f| f.nodes.clone()).collect();
        let pairs = Pairs::new(run, &history.writes, sightings).without(&touched);
        let phase = |event: &Event, end: Duration| {
            let during = event.at..end.min(run.end()).max(event.at);
            let committed = |record: &&Record| record.outcome.is_committed();
            let writes = || history.writes.iter().filter(committed);
            let acks = |strict| {
                let timed = writes().filter(|Record { write, .. }| {
                    write.strict == strict
                        && during.contains(&write.due)
                        && !touched.contains(&write.node)
                });
                Percentiles::of(timed.map(|r| millis(r.ended.saturating_sub(r.write.due))))
            };
            let sampled = |time| history.usage.partition_point(|u| u.at < run.start + time);
            let usage = &history.usage[sampled(during.start)..sampled(during.end)];
            let resources = usage.first().zip(usage.last()).and_then(|(first, last)| {
                let between = first.at - run.start..last.at - run.start;
                let rows = writes().filter(|r| between.contains(&r.write.due)).map(Record::rows);
                Resources::new(run, usage, rows.sum(), 0)
            });
            Phase {
                event: event.name.clone(),
                at: event.at.saturating_sub(run.measured_from()).as_secs_f64(),
                secs: (during.end - during.start).as_secs_f64(),
                took_secs: Spread::of(event.took.iter().map(Duration::as_secs_f64)),
                lag_ms: pairs.lag(during.clone()),
                floor_ms: pairs.floor(during.clone()),
                above_floor_ms: excess_of(pairs.due_in(during.clone())),
                worst_node_p99_ms: pairs.worst_node(run, during.clone()),
                read_ms: history.reads.latency_in(&during),
                plain_ack_ms: acks(false),
                strict_ack_ms: acks(true),
                resources,
            }
        };
        let first = phase(&steady, events.first()?.at);
        let rest = events.iter().map(|event| {
            phase(event, event.at + event.took.iter().copied().fold(AFTER_FAULT, Duration::max))
        });
        Some(Self {
            phases: [first].into_iter().chain(rest).collect(),
            seconds: pairs.seconds(run),
        })
    }
}

impl Display for Untouched {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "\nAmong the nodes that no fault touched, ms")?;
        for phase in &self.phases {
            write!(f, "At {:.0} s, for {:.0} s: {}", phase.at, phase.secs, phase.event)?;
            match phase.took_secs {
                Some(Spread { max, .. }) => writeln!(f, ", which took {max:.1} s")?,
                None => writeln!(f)?,
            }
            times(f, "  lag", phase.lag_ms)?;
            times(f, "  acknowledgement", phase.plain_ack_ms)?;
            times(f, "  read", phase.read_ms)?;
        }
        Ok(())
    }
}
