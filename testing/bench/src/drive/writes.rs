//! Sends a stream of writes, each when it is due, and records what became of it.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use hyper::StatusCode;
use meshrow_api::{ApiError, Code};
use meshrow_net::shaping::FineTimer;
use meshrow_workload::Write;
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::lag::{Announcer, Watch};
use super::stream::{Prepared, Source, Stream};
use super::{Run, pace};
use crate::fleet::Member;
use crate::http::{Endpoint, Reply, Route};

/// Row changes a second that keep one thread about a quarter busy.
const LANE_RATE: f64 = 40_000.0;
/// Writes are prepared in lots, this many lots ahead, so that a large one makes no other late.
const LOT: usize = 32;
const LOTS_AHEAD: usize = 64;
/// Before a burst, a lane opens up to so many connections to each node, to so many nodes at a time.
const MOST_WARMED: usize = 48;
const WARMED_AT_ONCE: usize = 4;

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
    pub source: Source,
    pub write: Write,
    /// It carries a mark.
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
    pub fn id(&self) -> i64 {
        self.source.mark_id(&self.write)
    }

    /// Row changes, the mark included.
    pub fn rows(&self) -> usize {
        self.write.rows() + usize::from(self.marked)
    }
}

/// Returns once every write has ended.
pub(crate) async fn drive(run: &Arc<Run>, watch: &Watch, stream: Stream) -> Result<Vec<Record>> {
    let lanes = pace::lanes(stream.highest_rate(), LANE_RATE)?.max(1);
    let lane = |number| {
        let (client, stream) = (Client::new(run, watch, lanes), stream.clone());
        pace::on_own_thread(move || lane(client, stream, number, lanes))
    };
    Ok(try_join_all((0..lanes).map(lane)).await?.into_iter().flatten().collect())
}

async fn lane(
    client: Arc<Client>,
    stream: Stream,
    number: usize,
    lanes: usize,
) -> Result<Vec<Record>> {
    let ((ready, mut lots), run) = (mpsc::channel::<Vec<_>>(LOTS_AHEAD), client.run.clone());
    if let Some(in_flight) = stream.in_flight_in_burst(&run) {
        tokio::spawn(client.clone().warm(in_flight, lanes));
    }
    let preparing = thread::Builder::new().name("prepare".into()).spawn(move || {
        let mut writes = stream.share(&run, number, lanes).peekable();
        while writes.peek().is_some()
            && ready.blocking_send(writes.by_ref().take(LOT).collect()).is_ok()
        {}
    })?;
    let (run, timer) = (&client.run, FineTimer::new()?);
    let (mut records, mut sent) = (Vec::new(), JoinSet::new());
    'stream: while let Some(lot) = lots.recv().await {
        for prepared in lot {
            timer.sleep_until(run.start + prepared.write.due).await?;
            if prepared.write.due > run.end() {
                break 'stream;
            }
            let client = client.clone();
            sent.spawn(async move { client.send(prepared, Manner::Patient).await });
            while let Some(record) = sent.try_join_next() {
                records.push(record?);
            }
        }
    }
    drop(lots);
    records.extend(sent.join_all().await);
    preparing.join().map_err(|_| anyhow!("the stream of writes broke off"))?;
    Ok(records)
}

/// What a client does when its node says that it is busy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Manner {
    /// It pauses and sends the write again.
    Patient,
    /// It takes that as the end of this try.
    Hasty,
}

/// One lane's connections to every node.
pub(crate) struct Client {
    run: Arc<Run>,
    announcer: Announcer,
    nodes: Vec<Connections>,
}

struct Connections {
    http: Endpoint,
    plain_slots: Semaphore,
    strict_slots: Semaphore,
}

impl Client {
    /// The lanes of a stream divide its allowance of requests in flight.
    pub fn new(run: &Arc<Run>, watch: &Watch, lanes: usize) -> Arc<Self> {
        let slots = || Semaphore::new(run.fleet.system.in_flight() / lanes);
        let connections = |member: &Member| Connections {
            http: member.http.separate(),
            plain_slots: slots(),
            strict_slots: slots(),
        };
        let nodes = run.fleet.members.iter().map(connections).collect();
        Arc::new(Self { run: run.clone(), announcer: watch.announcer(), nodes })
    }

    /// Opens the connections for a burst. To dial hundreds of nodes as it began would take seconds.
    async fn warm(self: Arc<Self>, in_flight: Vec<usize>, lanes: usize) {
        let warm = async |(node, count): (usize, usize)| {
            self.nodes[node].http.warm((2 + count / lanes).min(MOST_WARMED)).await;
        };
        stream::iter(in_flight.into_iter().enumerate())
            .for_each_concurrent(WARMED_AT_ONCE, warm)
            .await;
    }

    pub async fn send(&self, prepared: Prepared, manner: Manner) -> Record {
        let run = &self.run;
        let Prepared { source, write, marked, body } = prepared.placed(run);
        let (member, node) = (&run.fleet.members[write.node], &self.nodes[write.node]);
        let (started, outcome) = (run.now(), Outcome::Skipped);
        let mut record = Record {
            source,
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
            self.announcer.announce(&record);
        }
        let (route, slots) = match record.write.strict {
            true => (Route::StrictWrite, &node.strict_slots),
            false => (Route::Write, &node.plain_slots),
        };
        let _slot = slots.acquire().await;
        // Boxed, so that the many writes that wait for a slot in an overload stay small.
        let reply = match manner {
            Manner::Patient => Box::pin(node.http.insist(route, body)).await,
            Manner::Hasty => Box::pin(node.http.send(route, body)).await,
        };
        record.ended = run.now();
        record.interrupted = member.uptime() != Some(uptime);
        let turned_away = manner == Manner::Hasty && reply.as_ref().is_ok_and(Reply::is_busy);
        (record.outcome, record.problem) = judge(reply, record.rows());
        if turned_away || (record.interrupted && !record.outcome.is_committed()) {
            record.problem = None;
        }
        record
    }
}

/// All that is checked of a write's reply.
#[derive(Deserialize)]
struct WriteReply {
    results: Vec<Changed>,
}

#[derive(Deserialize)]
struct Changed {
    rows_affected: u64,
}

pub(crate) fn judge(reply: Result<Reply>, rows: usize) -> (Outcome, Option<String>) {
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
