//! A client that reads one node, one query at a time, by each of the ways that there are.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rusqlite::{Connection, OpenFlags};
use tokio::time::sleep;

use super::{Node, Recorder, postgres::Postgres, tokens::Source};
use crate::{
    history::{Event, Failure, Id, Read, SECOND, Schema, Seen, Staleness, Status, Time, Via},
    http::malformed,
    workload::{Probe, Token},
};

const POSTGRES: [Via; 4] = [Via::Postgres, Via::Postgres, Via::Copy, Via::Repeated];
/// The members are listed at one status in this many.
const MEMBERS_EVERY: usize = 5;
/// A node that is staler than this is asked for its status more often.
const STALE_SECONDS: f64 = 3.0;

/// A probe's cell, and the reply's token.
type Answer = Result<(String, Option<String>), Failure>;

pub async fn run(recorder: Arc<Recorder>, node: Arc<Node>) {
    let mut rng = recorder.rng(("reader", node.id));
    let rate = recorder.load.read_rate / recorder.first_size as f64;
    let mut previous = Previous::default();
    let mut postgres = Postgres::default();
    let mut ways = recorder.rng(("way", node.id));
    let mut tokens = recorder.rng(("token", node.id));
    let (mut serving, mut got_token) = (false, false);
    while recorder.pace(rate, &mut rng).await {
        // The manual offers the file only while its node runs, so a file read follows an answer.
        let mut via = match rng.u8(..4) {
            0 if serving && node.target.file.is_some() => Via::File,
            1 if node.target.postgres.is_some() => POSTGRES[ways.usize(..POSTGRES.len())],
            _ => Via::Http,
        };
        // One that times out keeps the reader from other reads, so they come in runs that end there.
        let again = got_token && tokens.u8(..5) > 0;
        let after = match via == Via::Http
            && serving
            && (rng.u8(..20) < recorder.load.more_tokens || again)
        {
            true => recorder.tokens.any(&mut tokens),
            false => None,
        };
        if via == Via::Http
            && serving
            && after.is_none()
            && !node.is_follower()
            && tokens.u8(..12) == 0
        {
            let strict = tokens.f64() < 2.5 * recorder.load.strict_share;
            via = if strict { Via::StrictWrite } else { Via::Write };
        }
        let keys = recorder.hot_keys();
        let counted = rng.usize(..recorder.streams.load(Relaxed).max(1));
        let sql = recorder.workload.probe(keys, counted);
        let sent = recorder.log.now();
        let url = node.target.postgres.as_deref().unwrap_or_default();
        let answer = match via {
            Via::File => read_file(node.clone(), sql).await.map(|text| (text, None)),
            Via::Postgres | Via::Copy | Via::Repeated => {
                postgres.cell(url, &sql, via).await.map(|text| (text, None))
            }
            Via::Http => read_http(&recorder, &node, &sql, after.as_ref()).await,
            Via::Write | Via::StrictWrite => read_in_write(&recorder, &node, &sql, via).await,
        };
        let done = recorder.log.now();
        let has_session = POSTGRES.contains(&via) && answer.is_ok();
        let of_session = if has_session { postgres.read_token().await } else { None };
        let mut id = None;
        let reply = answer.and_then(|(text, token)| {
            let probe = Probe::parse(&text)?;
            if let Some(token) = token.or(of_session) {
                let source = match via {
                    Via::Write | Via::StrictWrite => Source::WriteOfNothing,
                    _ if has_session => Source::Session,
                    _ => Source::Query,
                };
                recorder.tokens.offer(source, (*id.insert(recorder.next_id()), token));
            }
            Ok(previous.compress(probe))
        });
        serving = reply.is_ok() && via != Via::File;
        got_token = if via == Via::Http { serving && after.is_some() } else { got_token };
        let after = after.map(|(id, _)| id);
        recorder.log.add(Event::Read(Read {
            node: node.id,
            via,
            sent,
            done,
            after,
            id,
            keys,
            counted,
            reply,
        }));
    }
}

async fn read_http(recorder: &Recorder, node: &Node, sql: &str, after: Option<&Token>) -> Answer {
    let params = after.map(|(_, token)| format!("?after={token}&timeout=0.5")).unwrap_or_default();
    let (cell, token) = recorder.http.cell_and_token(&node.target.url, &params, sql).await?;
    Ok((cell.as_str().unwrap_or_default().into(), token))
}

async fn read_in_write(recorder: &Recorder, node: &Node, sql: &str, via: Via) -> Answer {
    let params = if via == Via::StrictWrite { "strict=true&timeout=0.5" } else { "strict=false" };
    let (path, body) =
        (format!("/v1/transactions?{params}"), recorder.workload.changing_nothing(sql));
    let reply = recorder.http.post(&node.target.url, &path, &body, None).await?;
    match (reply["results"][1]["rows"][0][0].as_str(), reply["token"].as_str()) {
        (Some(text), Some(token)) => Ok((text.into(), Some(token.into()))),
        _ => Err(malformed("a write's reply lacks its rows or its token")),
    }
}

async fn read_file(node: Arc<Node>, sql: String) -> Result<String, Failure> {
    let read = move || {
        let _open = node.files.lock().unwrap();
        let path = node.target.file.as_ref().expect("only a node with a file is read this way");
        let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.busy_timeout(Duration::from_secs(1))?;
        connection.query_row(&sql, [], |row| row.get(0))
    };
    let text = tokio::task::spawn_blocking(read).await.expect("reading a file does not panic");
    text.map_err(|error| Failure::Error {
        code: "sqlite".into(),
        message: error.to_string(),
        token: None,
    })
}

/// The node's last answer, which the next is recorded against.
#[derive(Default)]
struct Previous {
    opened: Vec<Vec<Id>>,
    schema: Option<Schema>,
}

impl Previous {
    fn compress(&mut self, probe: Probe) -> Seen {
        let schema = Some(probe.schema());
        let seen = Seen {
            opened: differences(&self.opened, &probe.opened),
            closed: differences(&probe.opened, &probe.closed),
            count: probe.count,
            contest: probe.contest,
            once: probe.once,
            large: probe.large,
            schema: schema.clone().filter(|_| schema != self.schema),
        };
        *self = Previous { opened: probe.opened, schema };
        seen
    }
}

fn differences(old: &[Vec<Id>], new: &[Vec<Id>]) -> Vec<(usize, Vec<Id>)> {
    let none = Vec::new();
    (0..old.len().max(new.len()))
        .map(|stream| (stream, old.get(stream).unwrap_or(&none), new.get(stream).unwrap_or(&none)))
        .filter(|(_, old, new)| old != new)
        .map(|(stream, _, new)| (stream, new.clone()))
        .collect()
}

pub async fn watch_status(recorder: Arc<Recorder>, node: Arc<Node>) {
    let (mut since, mut voters, mut unseen_voters) = (0, 0, 0);
    for round in (0..).take_while(|_| !recorder.stopping.load(Relaxed)) {
        if round % MEMBERS_EVERY == 0
            && let Ok(reply) = recorder.http.get(&node.target.url, "/v1/members").await
        {
            let members = reply["members"].as_array().into_iter().flatten();
            let seated: Vec<_> = members.filter(|member| member["voter"] == true).collect();
            voters = seated.len();
            unseen_voters = seated.iter().filter(|it| !recorder.covers(it["id"].as_str())).count();
        }
        let sent = recorder.log.now();
        let reply = recorder.http.get(&node.target.url, "/v1/status").await;
        let stale = reply.as_ref().ok().and_then(|it| it["stale_seconds"].as_f64());
        if let Some(stale) = stale {
            let (done, stale) = (recorder.log.now(), (stale * SECOND as f64) as Time);
            recorder.log.add(Event::Staleness(Staleness { node: node.id, sent, done, stale }));
        }
        if let Some(status) =
            reply.ok().and_then(|reply| serde_json::from_value::<Status>(reply).ok())
        {
            let status = Status { voters, unseen_voters, ..status };
            if matches!(status.state.as_str(), "ready" | "alone") {
                node.admitted.lock().unwrap().clone_from(&status.member);
            }
            let mut last = node.status.lock().unwrap();
            if *last != status {
                let at = recorder.log.now();
                recorder.log.add(Event::Status(Status {
                    node: node.id,
                    since,
                    at,
                    ..status.clone()
                }));
            }
            *last = status;
            since = sent;
        }
        // A node that calls itself fresh too early is wrong only until it has caught up.
        let is_stale = stale.is_some_and(|it| it > STALE_SECONDS);
        sleep(Duration::from_millis(if is_stale { 20 } else { 300 })).await;
    }
}
