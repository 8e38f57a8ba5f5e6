//! A client that follows a live query on one node, and records its rows at each boundary.
//!
//! Now and then it hangs up after a change, even in the middle of a transaction, and resumes from there.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Node, Recorder, tokens::Source};
use crate::{
    history::{Boundary, Event, Failure, Id},
    http::malformed,
};

/// How long a subscription gets, after the nodes agree, to show the same as a query.
const LAST_WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);
/// It hangs up after one change in this many.
const RESUME_EVERY: u64 = 500;
const PATH: &str = "/v1/subscriptions?boundaries=true";

struct Subscriber {
    recorder: Arc<Recorder>,
    node: Arc<Node>,
    /// The rows at the last boundary, with whether each had its transaction's last row.
    shown: BTreeMap<Id, bool>,
    deadline: Option<Instant>,
}

pub async fn run(recorder: Arc<Recorder>, node: Arc<Node>) {
    let mut subscriber = Subscriber { recorder, node, shown: BTreeMap::new(), deadline: None };
    while subscriber.follow().await.is_err() && !subscriber.is_done().await {
        sleep(POLL).await;
    }
}

impl Subscriber {
    /// Fails when the stream ends before the run does.
    async fn follow(&mut self) -> Result<(), Failure> {
        let (recorder, url) = (self.recorder.clone(), &self.node.target.url.clone());
        let subscribed = recorder.log.now();
        let sql = json!(recorder.workload.live_query());
        let mut lines = recorder.http.lines(url, PATH, &sql).await?;
        let (mut rows, mut resumed) = (HashMap::new(), false);
        loop {
            let Ok(event) = timeout(POLL, lines.next()).await else {
                if self.is_done().await {
                    return Ok(());
                }
                continue;
            };
            let event = event?;
            let (kind, body) =
                event.as_object().and_then(|event| event.iter().next()).ok_or(malformed(&event))?;
            match kind.as_str() {
                "row" => _ = rows.insert(body[0].as_u64(), cells(&body[1])),
                "change" if body[0] == "delete" => _ = rows.remove(&body[1].as_u64()),
                "change" => _ = rows.insert(body[1].as_u64(), cells(&body[2])),
                "eoq" | "boundary" => {
                    let resumed = std::mem::take(&mut resumed);
                    // A row that a first result lacks may have gone with the node's disk.
                    let token = body["token"].as_str().filter(|_| kind == "boundary");
                    self.boundary(subscribed, resumed, rows.values().copied().collect(), token)
                }
                "error" => return Err(Failure::NoReply(body.to_string())),
                _ => {}
            }
            if let Some(id) = event["change"][3].as_u64().filter(|id| id % RESUME_EVERY == 0) {
                drop(lines);
                lines = recorder.http.lines(url, &format!("{PATH}&from={id}"), &sql).await?;
                resumed = true;
            }
        }
    }

    fn boundary(
        &mut self,
        subscribed: u64,
        resumed: bool,
        rows: BTreeMap<Id, bool>,
        token: Option<&str>,
    ) {
        if rows == self.shown {
            return;
        }
        let token = token.map(|token| (self.recorder.next_id(), token.to_owned()));
        let added = rows.iter().filter(|&(id, whole)| self.shown.get(id) != Some(whole));
        let boundary = Boundary {
            node: self.node.id,
            subscribed,
            resumed,
            at: self.recorder.log.now(),
            id: token.as_ref().map(|(id, _)| *id),
            added: added.map(|(&id, &whole)| (id, whole)).collect(),
            removed: self.shown.keys().filter(|id| !rows.contains_key(id)).copied().collect(),
        };
        self.recorder.log.add(Event::Boundary(boundary));
        token.into_iter().for_each(|token| self.recorder.tokens.offer(Source::Boundary, token));
        self.shown = rows;
    }

    async fn is_done(&mut self) -> bool {
        let recorder = &self.recorder;
        if !recorder.stopping.load(Relaxed) {
            return false;
        }
        let deadline = *self.deadline.get_or_insert(Instant::now() + LAST_WAIT);
        let sql = format!("SELECT coalesce(sum(id), 0) FROM {}once", recorder.workload.prefix);
        let sum = recorder.http.cell(&self.node.target.url, "", &sql).await;
        let shown: u64 = self.shown.keys().map(|&id| u64::from(id)).sum();
        Instant::now() > deadline || sum.ok().is_none_or(|sum| sum == shown)
    }
}

fn cells(row: &Value) -> (Id, bool) {
    (row[0].as_u64().unwrap_or(0) as Id, !row[1].is_null())
}
