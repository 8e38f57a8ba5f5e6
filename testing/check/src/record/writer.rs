//! A client that writes to one node, one transaction at a time.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::sleep;

use super::{Node, Recorder, postgres::Postgres, tokens::Source};
use crate::{
    history::{Edit, Event, Failure, Route, Write, Written},
    workload::{Plan, Workload},
};

const EDITS: [Edit; 8] = [
    Edit::InsertIfAbsent,
    Edit::SetA,
    Edit::SetB,
    Edit::SetBoth,
    Edit::UpsertA,
    Edit::Replace,
    Edit::Delete,
    Edit::DeleteAndInsert,
];
const POSTGRES: [Route; 6] = [
    Route::Block,
    Route::Serializable,
    Route::Batch,
    Route::Statement,
    Route::Savepoints,
    Route::Copy,
];
const POSTGRES_SHARE: f64 = 0.3;
const SLOW_SHARE: f64 = 0.02;
/// The share of writes that are made after another's token.
const AFTER_SHARE: f64 = 0.08;
/// The share of strict writes that ask for a copy in another region.
const OTHER_REGION_SHARE: f64 = 0.3;
const BACK_OFF: Duration = Duration::from_millis(200);
/// With [`BACK_OFF`], long enough to outlast most restarts.
const RETRIES: usize = 50;

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Plain,
    Strict,
    OtherRegion,
}

struct Stream {
    number: usize,
    origin: Option<String>,
}

impl Stream {
    fn new(recorder: &Recorder) -> Stream {
        Stream { number: recorder.streams.fetch_add(1, Relaxed), origin: None }
    }

    /// Whether the stream is still certainly one origin's after this attempt.
    fn survives(&mut self, write: &Write) -> bool {
        match write.token().and_then(|token| token.split('-').next()) {
            Some(origin) => self.origin.get_or_insert_with(|| origin.into()) == origin,
            None => !write.reply.as_ref().is_err_and(Failure::may_have_committed),
        }
    }
}

pub async fn run(recorder: Arc<Recorder>, node: Arc<Node>, client: usize) {
    let mut rng = recorder.rng(("writer", node.id, client));
    let rate = recorder.load.rate / (recorder.first_size * recorder.writers_per_node()) as f64;
    let mut stream = Stream::new(&recorder);
    let (mut postgres, mut routes) =
        (Postgres::default(), recorder.rng(("route", node.id, client)));
    let mut tokens = recorder.rng(("token", node.id, client));
    let mut last_word = None;
    while recorder.pace(rate, &mut rng).await {
        let mut plan = plan(&recorder, &node, stream.number, &mut rng);
        if node.target.postgres.is_some() && routes.f64() < POSTGRES_SHARE {
            let choices = if plan.large { &[Route::Batch, Route::Copy][..] } else { &POSTGRES };
            plan.route = choices[routes.usize(..choices.len())];
        }
        if plan.route == Route::Statement {
            plan.edit = Edit::Nothing;
        }
        plan.slow = routes.f64() < SLOW_SHARE && plan.route != Route::Statement;
        let awaited = node.on_strict.lock().unwrap().clone();
        let strict = awaited.is_some() || rng.f64() < recorder.load.strict_share;
        let after_share = AFTER_SHARE * f64::from(recorder.load.more_tokens);
        if tokens.f64() < after_share && awaited.is_none() && !plan.large && !plan.slow {
            plan.after = recorder.tokens.latest(&mut tokens);
        }
        let mode = match strict {
            true if node.target.region.is_some() && routes.f64() < OTHER_REGION_SHARE => {
                Mode::OtherRegion
            }
            true => Mode::Strict,
            false => Mode::Plain,
        };
        let Some(first) = attempt(&recorder, &node, &plan, mode, &mut postgres).await else {
            return;
        };
        if let (Some(awaited), Ok(_)) = (awaited, &first.reply) {
            _ = awaited.send(());
        }
        let mut survives = stream.survives(&first);
        match &first.reply {
            Ok(written) => {
                let token = (plan.id, written.token.clone());
                recorder.tokens.offer(Source::Write, token.clone());
                last_word = if survives { Some(token) } else { last_word };
            }
            Err(failure) if failure.may_have_committed() && plan.route == Route::Http => {
                survives &= retry(&recorder, &node, &plan, &mut stream).await;
            }
            Err(_) => sleep(BACK_OFF).await,
        }
        if !survives {
            last_word.take().into_iter().for_each(|token| recorder.tokens.offer_last_word(token));
            stream = Stream::new(&recorder);
        }
    }
}

fn plan(recorder: &Recorder, node: &Node, stream: usize, rng: &mut fastrand::Rng) -> Plan {
    let (first, last) = recorder.hot_keys();
    // An old key's versions may have been pruned since it was last written.
    let first = if rng.u8(..10) == 0 { 0 } else { first };
    Plan {
        stream,
        id: recorder.next_id(),
        idempotency_key: Default::default(),
        key: rng.u32(first..=last),
        edit: EDITS[rng.usize(..EDITS.len())],
        large: node.wants_large.swap(false, Relaxed) && recorder.load.large_rows > 0,
        slow: false,
        route: Route::Http,
        after: None,
    }
}

/// Repeats a write under its key to learn its results. Says whether the stream survives.
async fn retry(recorder: &Recorder, node: &Node, plan: &Plan, stream: &mut Stream) -> bool {
    let mut survives = true;
    for _ in 0..RETRIES {
        let Some(write) =
            attempt(recorder, node, plan, Mode::Plain, &mut Postgres::default()).await
        else {
            break;
        };
        survives &= stream.survives(&write);
        match &write.reply {
            Err(failure) if !matches!(failure.code(), "constraint" | "conflict") => {
                sleep(BACK_OFF).await
            }
            _ => break,
        }
    }
    survives
}

/// `None` once the run is over.
async fn attempt(
    recorder: &Recorder,
    node: &Node,
    plan: &Plan,
    mode: Mode,
    postgres: &mut Postgres,
) -> Option<Write> {
    let _writing = recorder.gate.read().await;
    if recorder.stopping.load(Relaxed) {
        return None;
    }
    let sent = recorder.log.now();
    let reply = match node.target.postgres.as_ref().filter(|_| plan.route != Route::Http) {
        Some(url) => postgres.write(url, &recorder.workload, plan, mode).await,
        None => post(recorder, node, plan, mode).await,
    };
    let conflicts = postgres.conflicts.drain(..).map(|at| recorder.log.time_of(at)).collect();
    let shown = reply.as_ref().err().and_then(|failure| postgres.shown(plan, failure));
    let write = Write {
        node: node.id,
        stream: plan.stream,
        id: plan.id,
        sent,
        done: recorder.log.now(),
        strict: mode != Mode::Plain,
        other_region: mode == Mode::OtherRegion,
        large: plan.large,
        slow: plan.slow,
        key: plan.key,
        edit: plan.edit,
        route: plan.route,
        after: plan.after.as_ref().map(|(id, _)| *id),
        conflicts,
        shown,
        reply,
    };
    recorder.log.add(Event::Write(write.clone()));
    Some(write)
}

async fn post(
    recorder: &Recorder,
    node: &Node,
    plan: &Plan,
    mode: Mode,
) -> Result<Written, Failure> {
    let params = match mode {
        Mode::Plain if plan.after.is_some() => "strict=false&timeout=1",
        Mode::Plain => "strict=false",
        Mode::Strict => "strict=true&timeout=3",
        Mode::OtherRegion => "other_region=true&timeout=3",
    };
    let after = plan.after.as_ref().map(|(_, token)| format!("&after={token}"));
    let path = format!("/v1/transactions?{params}{}", after.unwrap_or_default());
    let body = recorder.workload.transaction(plan);
    let key = Some(plan.idempotency_key.get_or_init(|| uuid::Uuid::now_v7().to_string()).as_str());
    Workload::written(&recorder.http.post(&node.target.url, &path, &body, key).await?)
}
