//! Sends the write stream and records what became of each write.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hyper::StatusCode;
use meshrow_api::{ApiError, Code, WriteReply};
use meshrow_workload::{Burst, Write, WriteConfig, WriteKind, Writes};

use super::lag::Announcer;
use super::{Run, pace};
use crate::fleet::{System, mark, unix_micros};
use crate::http::{Reply, Route, json};

/// A strict write needs two other nodes.
const FEWEST_NODES_FOR_STRICT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Acknowledged,
    /// A strict write that its node committed, but too few peers confirmed in time.
    Unconfirmed,
    /// The node said that it wrote nothing.
    Refused,
    /// No reply came, so it may or may not have been committed.
    Unknown,
    /// Never sent, because a fault had its node down.
    Skipped,
}

impl Outcome {
    pub fn is_committed(self) -> bool {
        matches!(self, Self::Acknowledged | Self::Unconfirmed)
    }

    pub fn may_be_committed(self) -> bool {
        self.is_committed() || self == Self::Unknown
    }
}

pub(crate) struct Record {
    pub write: Write,
    /// It carries a mark, whose id is its `at_micros`.
    pub marked: bool,
    /// When the driver turned to it.
    pub started: Duration,
    pub ended: Duration,
    pub outcome: Outcome,
    /// A fault took its node down meanwhile.
    pub interrupted: bool,
    /// What was wrong with the reply, where no fault excuses it.
    pub problem: Option<String>,
}

impl Record {
    /// Row changes, the mark included.
    pub fn rows(&self) -> usize {
        self.write.rows() + usize::from(self.marked)
    }
}

struct Prepared {
    write: Write,
    marked: bool,
    body: Bytes,
}

impl Prepared {
    fn new(run: &Run, write: Write, marked: bool) -> Self {
        let mut statements = write.statements(&run.data);
        statements.extend(marked.then(|| mark(write.at_micros, write.node)));
        Self { write, marked, body: json(&statements) }
    }

    /// Any node can make a bulk edit, and there are too few to skip one because its node is down.
    fn placed(mut self, run: &Run) -> Self {
        let (members, drawn) = (&run.fleet.members, self.write.node);
        if self.write.kind() != WriteKind::Bulk {
            return self;
        }
        match (drawn..members.len()).chain(0..drawn).find(|&n| members[n].uptime().is_some()) {
            Some(node) if node != drawn => {
                self.write.node = node;
                Self::new(run, self.write, self.marked)
            }
            _ => self,
        }
    }
}

pub(super) async fn drive(run: Arc<Run>, announcer: Announcer) -> Result<Vec<Record>> {
    let generator = run.clone();
    let mut finished = pace::open_loop(
        run.start,
        move |schedule| generate(&generator, &schedule),
        move |prepared| send(run.clone(), announcer.clone(), prepared),
    );
    let mut records = Vec::new();
    while let Some(record) = finished.recv().await {
        records.push(record);
    }
    records.sort_by_key(|record| record.write.at_micros);
    Ok(records)
}

fn generate(run: &Run, schedule: &pace::Schedule<Prepared>) {
    let options = &run.options;
    let bursts = options.burst.iter().map(|burst| Burst {
        during: options.offset(burst.at)..options.offset(burst.at + burst.secs),
        rows_per_sec: burst.rate,
    });
    let config = WriteConfig {
        start_micros: unix_micros(),
        bursts: bursts.collect(),
        extra_bulk_edits: options.bulk_at.iter().map(|&at| options.offset(at)).collect(),
        ..WriteConfig::new(run.seed, options.rate)
    };
    let allows_strict = !options.no_strict
        && run.fleet.system == System::Meshrow
        && run.fleet.members.len() >= FEWEST_NODES_FOR_STRICT;
    let writes = Writes::new(&run.data, config).take_while(|write| write.due <= run.end());
    for (number, mut write) in writes.enumerate() {
        write.strict &= allows_strict;
        let every = options.sample_every;
        let marked = every > 0 && (number % every == 0 || write.kind() == WriteKind::Bulk);
        if schedule.send((write.due, Prepared::new(run, write, marked))).is_err() {
            return;
        }
    }
}

async fn send(run: Arc<Run>, announcer: Announcer, prepared: Prepared) -> Record {
    let Prepared { write, marked, body } = prepared.placed(&run);
    let member = &run.fleet.members[write.node];
    let (started, outcome) = (run.now(), Outcome::Skipped);
    let mut record = Record {
        write,
        marked,
        started,
        ended: started,
        outcome,
        interrupted: false,
        problem: None,
    };
    let Some(uptime) = member.uptime() else { return record };
    if marked {
        announcer.announce(&record.write);
    }
    let (route, slots) = match record.write.strict {
        true => (Route::StrictWrite, &member.strict_slots),
        false => (Route::Write, &member.plain_slots),
    };
    let _slot = slots.acquire().await;
    let reply = member.http.insist(route, body).await;
    record.ended = run.now();
    record.interrupted = member.uptime() != Some(uptime);
    (record.outcome, record.problem) = judge(reply, record.rows());
    if record.interrupted && !record.outcome.is_committed() {
        record.problem = None;
    }
    record
}

fn judge(reply: Result<Reply>, rows: usize) -> (Outcome, Option<String>) {
    let reply = match reply {
        Ok(reply) => reply,
        Err(error) => return (Outcome::Unknown, Some(format!("{error:#}"))),
    };
    if reply.status == StatusCode::OK {
        let results = serde_json::from_slice::<WriteReply>(&reply.body).map(|reply| reply.results);
        let changed = results.map(|results| results.iter().map(|r| r.rows_affected).sum::<u64>());
        let problem = match changed {
            Ok(changed) if changed == rows as u64 => None,
            Ok(changed) => Some(format!("changed {changed} rows in place of {rows}")),
            Err(_) => Some(format!("unreadable reply: {}", reply.describe())),
        };
        return (Outcome::Acknowledged, problem);
    }
    match serde_json::from_slice::<ApiError>(&reply.body).map(|error| error.code) {
        Ok(Code::Unconfirmed) => (Outcome::Unconfirmed, None),
        _ if reply.is_busy() || reply.status.is_client_error() => {
            (Outcome::Refused, Some(reply.describe()))
        }
        _ => (Outcome::Unknown, Some(reply.describe())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_acknowledgement_or_an_unconfirmed_commit_is_no_problem() {
        let three_rows = r#"{"results":[{"rows_affected":3,"time":0}],"time":0}"#;
        for (status, body, rows, outcome, is_problem) in [
            (200, three_rows, 3, Outcome::Acknowledged, false),
            (200, three_rows, 4, Outcome::Acknowledged, true),
            (504, r#"{"error":"","code":"unconfirmed"}"#, 3, Outcome::Unconfirmed, false),
            (409, r#"{"error":"","code":"constraint"}"#, 3, Outcome::Refused, true),
            (503, "", 3, Outcome::Refused, true),
            (500, "", 3, Outcome::Unknown, true),
        ] {
            let reply = Reply { status: StatusCode::from_u16(status).unwrap(), body: body.into() };
            let (judged, problem) = judge(Ok(reply), rows);
            assert_eq!((judged, problem.is_some()), (outcome, is_problem), "{status} {body}");
        }
    }
}
