//! Makes a follower's attempts on its upstreams, one after another.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meshrow_api::{ApiError, Code};
use meshrow_client::Client;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{
    self, Answer, Attempt, Batch, Ending, Fitness, Frame, Frames, Malformed, Offer, Place, Request,
    Scope, Step, Terms,
};
use meshrow_core::ids::{Micros, SECOND};
use meshrow_disk::follow::{Backlog, Draft, now};
use meshrow_schema::Catalog;
use meshrow_store::refused;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Follower, LACKS_TABLES, Members, PROCESS, Sources};
use crate::Node;
use crate::node::{shortfall, unblock};

/// An upstream that says nothing for this long has failed. It beats four times a second.
const SILENCE: Duration = Duration::from_secs(3);
/// The same while it freezes a moment, or reads rows for an answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// The upstream's word on who is alive counts for this long without a stream.
const MEMBERS_LAST: Micros = 5 * SECOND;
/// With a delay, batches are gathered for one part in this many of it.
const GATHERED_PART: u32 = 1000;
const GATHERED_BYTES: usize = 1 << 20;
/// These words come before the name of each table that an upstream refuses.
const REFUSES: &str = "refuses the table";
const NOT_FED: &str = "it has heard from no member since this follower began to refuse a table";

pub(crate) struct Link {
    node: Node,
    follower: Arc<Follower>,
    backlog: Backlog,
    members: Members,
    heard_at: Micros,
    /// That of the last comparison, if there has been one.
    scope: Option<Scope>,
    /// What a comparison that failed had fetched.
    unfinished: Option<Draft>,
    /// When it last heard that a table of its own is refused, or else when the process started.
    doubted_at: Micros,
}

struct Failure(Ending, String);

impl From<meshrow_client::Error> for Failure {
    fn from(error: meshrow_client::Error) -> Self {
        let is_gone = error.code() == Some(Code::StartOver);
        Self(if is_gone { Ending::Gone } else { Ending::Failed }, error.to_string())
    }
}

fn failed(why: impl ToString) -> Failure {
    Failure(Ending::Failed, why.to_string())
}

impl Link {
    pub fn new(node: Node, follower: Arc<Follower>) -> Self {
        let (backlog, members) = (follower.following.backlog(), Members::recall(node.clone()));
        Self {
            node,
            follower,
            backlog,
            members,
            heard_at: 0,
            scope: None,
            unfinished: None,
            doubted_at: now(),
        }
    }

    pub async fn run(mut self) -> Infallible {
        let following = self.follower.following.clone();
        let mut changes = following.changes();
        let mut is_to_look = self.follower.clients.lock().len() > 1;
        loop {
            changes.mark_unchanged();
            let step = following.with(|it| it.step(now()));
            let (Step::Compare(attempt, _) | Step::Stream(attempt, _)) = step else {
                let Step::Wait(until) = step else { unreachable!() };
                let wait = until.map_or(SECOND, |at| at.saturating_sub(now()));
                let _ = tokio::time::timeout(Duration::from_micros(wait), changes.changed()).await;
                self.review_members();
                continue;
            };
            if std::mem::take(&mut is_to_look) && self.leaves_at_start(attempt).await {
                continue;
            }
            let called_off = changes.wait_for(|()| !following.with(|it| it.is_current(attempt)));
            let (node, follower) = (self.node.clone(), self.follower.clone());
            let outcome = match step {
                Step::Stream(_, place) => tokio::select! {
                    Err(failure) = self.stream(attempt, place) => Err(failure),
                    _ = called_off => Ok(()),
                    () = await_return(&node, &follower, attempt) => Ok(()),
                },
                // It has a thread, which looks for that itself.
                Step::Compare(_, terms) => self.compare(attempt, terms).await,
                Step::Wait(_) => unreachable!(),
            };
            self.follower.progress.lock().upstream = None;
            if let Err(Failure(ending, why)) = outcome {
                following.with(|it| it.on_ended(attempt, now(), ending));
                self.heed_refusal(attempt.upstream, why.clone()).await;
                self.note_failure(attempt.upstream, ending, why);
            }
            self.review_members();
        }
    }

    /// Says whether it has turned from an upstream that may be cut off to a fresh one.
    async fn leaves_at_start(&mut self, attempt: Attempt) -> bool {
        let Some((_, own)) = probe(&self.follower, attempt.upstream).await else { return false };
        let rivals = self.follower.following.with(|it| it.rivals_at_start(own));
        self.leaves_soon(attempt, &rivals).await
    }

    /// Asks those rivals again and again for a moment, since a cut makes the other side stale at first too.
    async fn leaves_soon(&mut self, attempt: Attempt, rivals: &[usize]) -> bool {
        let (node, follower) = (&self.node, &*self.follower);
        let leaving = async {
            while !leaves_for_any(node, follower, attempt, rivals).await {
                tokio::time::sleep(SILENCE / 6).await;
            }
        };
        !rivals.is_empty() && tokio::time::timeout(SILENCE, leaving).await.is_ok()
    }

    /// Rows that came from an upstream are no better than that one's own.
    async fn heed_refusal(&mut self, upstream: usize, why: String) {
        if !self.follower.sources.lock().has(upstream) || !why.contains(REFUSES) {
            return;
        }
        let following = self.follower.following.clone();
        let is_named = move |name: &str| why.contains(&format!("{REFUSES} {name}, because"));
        if !matches!(unblock(move || Ok(following.doubt(is_named))).await, Ok(Ok(false))) {
            self.node.end_live_queries();
            (self.unfinished, self.doubted_at) = (None, now());
        }
    }

    async fn change_sources(&self, change: impl FnOnce(&mut Sources) + Send + 'static) {
        let follower = self.follower.clone();
        drop(tokio::task::spawn_blocking(move || change(&mut follower.sources.lock())).await);
    }

    /// Whether it is to drop the tables that this upstream lacks. That is so once no other offers them,
    /// if they came from this one or if all lack them.
    fn may_narrow(&self, upstream: usize) -> bool {
        let is_source = self.follower.sources.lock().is_last(upstream);
        let failures = &self.follower.progress.lock().failures;
        let lacks = |why: &Option<String>| why.as_ref().is_some_and(|it| it.contains(LACKS_TABLES));
        failures.iter().all(Option::is_some)
            && lacks(&failures[upstream])
            && (is_source || failures.iter().all(lacks))
    }

    fn review_members(&self) {
        if now() > self.heard_at + MEMBERS_LAST {
            self.members.forget_the_living();
        }
    }

    fn url(&self, upstream: usize) -> &str {
        self.node.config().follow.as_ref().map_or("", |it| &it.upstreams[upstream])
    }

    fn note_failure(&self, upstream: usize, ending: Ending, why: String) {
        let known = &mut self.follower.progress.lock().failures[upstream];
        if ending != Ending::Failed {
            tracing::debug!(upstream = self.url(upstream), why, "following was interrupted");
        } else if known.replace(why.clone()).as_ref() != Some(&why) {
            tracing::warn!(upstream = self.url(upstream), why, "cannot follow");
        }
    }

    async fn compare(&mut self, attempt: Attempt, terms: Terms) -> Result<(), Failure> {
        let (follower, runtime) = (self.follower.clone(), Handle::current());
        let client = follower.clients.lock()[attempt.upstream].clone();
        let may_narrow = self.may_narrow(attempt.upstream);
        let comparison = Comparison {
            follower,
            client,
            runtime,
            attempt,
            may_narrow,
            doubted_at: refused::is_any().then_some(self.doubted_at),
            failure: Mutex::default(),
        };
        let mut draft = self.unfinished.take();
        let outcome = unblock(move || Ok((comparison.run(terms, &mut draft), draft))).await;
        let scope;
        (scope, self.unfinished) = outcome.map_err(failed)?;
        self.scope = Some(scope?);
        Ok(())
    }

    async fn stream(&mut self, attempt: Attempt, place: Place) -> Result<Infallible, Failure> {
        let client = self.follower.clients.lock()[attempt.upstream].clone();
        let following = self.follower.following.clone();
        let scope = match self.scope.clone() {
            Some(scope) => scope,
            None => {
                unblock(move || Ok(following.holdings())).await.map_err(failed)?.map_err(failed)?.1
            }
        };
        let request = follow::encode(&Request::Stream { place, scope });
        let mut reply = client.ask_upstream(request, SILENCE).await?;
        self.unfinished = None;
        self.change_sources(move |it| it.add(attempt.upstream)).await;
        {
            let mut progress = self.follower.progress.lock();
            progress.upstream = Some((attempt.upstream, false));
            progress.failures.fill(None);
            progress.is_stuck = false;
        }
        tracing::info!(upstream = self.url(attempt.upstream), "following");
        let delay = self.node.config().follow.as_ref().map_or(Duration::ZERO, |it| it.delay);
        let gathering = (delay / GATHERED_PART).as_micros() as Micros;
        let (mut frames, mut batches, mut bytes, mut since) =
            (Frames::default(), Vec::new(), 0, now());
        loop {
            let part = reply
                .next()
                .await?
                .ok_or_else(|| Failure(Ending::Closed, "it ended the stream".into()))?;
            self.follower.progress.lock().bytes_in += part.len() as u64;
            self.heard_at = now();
            frames.add(&part);
            bytes += part.len();
            while let Some(frame) = frames.take().map_err(failed)? {
                match frame {
                    Frame::Batch(batch) => batches.push(batch),
                    Frame::Members(change) => self.members.show(change).map_err(failed)?,
                    Frame::Beat(beat) => {
                        if self.follower.sources.lock().has_outgrown_earlier() {
                            self.change_sources(Sources::forget_earlier).await;
                        }
                        self.hand_on(attempt, std::mem::take(&mut batches)).await?;
                        if !self.follower.following.with(|it| it.on_beat(attempt, now(), beat)) {
                            return Err(Failure(Ending::Closed, "it is stale".into()));
                        }
                    }
                }
            }
            if self.heard_at >= since + gathering || bytes >= GATHERED_BYTES {
                let has_batches = !batches.is_empty();
                self.hand_on(attempt, std::mem::take(&mut batches)).await?;
                if has_batches && !self.follower.following.with(|it| it.may_go_on(now())) {
                    return Err(Failure(Ending::Closed, "it is stale".into()));
                }
                (bytes, since) = (0, self.heard_at);
            }
        }
    }

    async fn hand_on(&mut self, attempt: Attempt, batches: Vec<Batch>) -> Result<(), Failure> {
        if let Some(to) = batches.last().map(|it| it.to) {
            let rivals = self.follower.following.with(|it| it.rivals_before(&batches));
            if self.leaves_soon(attempt, &rivals).await {
                return Err(Failure(Ending::Closed, "it may be cut off".into()));
            }
            let item = self.backlog.hold(batches).await.map_err(failed)?;
            self.follower.following.with(|it| it.on_batches(attempt, now(), to, item));
        }
        Ok(())
    }
}

/// Resolves once the follower has decided to leave its stream for a rival upstream.
async fn await_return(node: &Node, follower: &Follower, attempt: Attempt) {
    while let Some(stay) = follower.following.with(|it| it.stay(now())) {
        tokio::time::sleep(Duration::from_micros(stay)).await;
        for upstream in follower.following.with(|it| it.rivals(now())) {
            if leaves_for_any(node, follower, attempt, &[upstream]).await {
                return;
            }
        }
    }
    std::future::pending().await
}

/// Asks those rivals at once, and says whether the follower has decided to leave its stream for one.
async fn leaves_for_any(
    node: &Node,
    follower: &Follower,
    attempt: Attempt,
    rivals: &[usize],
) -> bool {
    let mut answers = FuturesUnordered::from_iter(rivals.iter().map(|it| probe(follower, *it)));
    while let Some(answer) = answers.next().await {
        let (Some(answer), is_followed) = (answer, node.is_followed()) else { continue };
        if follower.following.with(|it| it.on_fitness((attempt, now()), answer, is_followed)) {
            return true;
        }
    }
    false
}

async fn probe(follower: &Follower, upstream: usize) -> Option<(usize, Fitness)> {
    let client = follower.clients.lock()[upstream].clone();
    let reply = client.ask_upstream(follow::encode(&Request::Probe), SILENCE).await.ok()?;
    let reply = reply.whole().await.ok()?;
    let is_itself = follow::decode::<(Fitness, u64)>(&reply).is_ok_and(|it| it.1 == *PROCESS);
    Some((upstream, follow::decode(&reply).ok().filter(|_| !is_itself)?))
}

/// It runs on a thread of its own.
struct Comparison {
    follower: Arc<Follower>,
    client: Client,
    runtime: Handle,
    attempt: Attempt,
    may_narrow: bool,
    /// Present while it refuses a table.
    doubted_at: Option<Micros>,
    /// Why a question got no answer.
    failure: Mutex<Option<Failure>>,
}

impl Comparison {
    /// It leaves the draft in `unfinished` if that can be used again.
    fn run(&self, terms: Terms, unfinished: &mut Option<Draft>) -> Result<Scope, Failure> {
        let (following, upstream) = (&self.follower.following, self.attempt.upstream);
        let (own, scope) = following.holdings().map_err(failed)?;
        self.doubted_at.map(|at| self.check_fed_since(at)).transpose()?;
        let scope = if self.may_narrow { Scope::default() } else { scope };
        let mut offer: Offer = self.ask(&Request::Hello(terms.hello(&own, scope)))?;
        let patches = std::mem::take(&mut offer.patches);
        let (offered_at, outline) = (now(), FleetState::from(&offer.outline));
        let goes_back =
            terms.judge(&own, &outline).map_err(|it| failed(shortfall(it).unwrap_or_default()))?;
        let catalog: Catalog =
            serde_json::from_slice(&offer.catalog).map_err(|_| failed(Malformed))?;
        self.follower.progress.lock().upstream = Some((upstream, true));
        let failed_here = |error: &dyn std::fmt::Display| {
            self.follower.progress.lock().is_stuck = true;
            self.give_back(&offer);
            failed(format!("the comparison failed here: {error}"))
        };
        let draft = following.draft(&offer.scope, unfinished.take());
        let mut draft = draft.map_err(|error| failed_here(&error))?;
        let ask = |table, ask| {
            self.ask::<Answer>(&Request::Ask { moment: offer.moment, table, ask }).map_err(
                |failure| {
                    *self.failure.lock() = Some(failure);
                    meshrow_store::Error::Client(ApiError::new(Code::NotReady, "no answer"))
                },
            )
        };
        let outcome = draft.compare(&catalog, patches, &ask);
        self.follower.progress.lock().tables_read += std::mem::take(&mut draft.tables_read);
        if let Err(error) = outcome {
            let failure = self.failure.lock().take();
            *unfinished = failure.is_some().then_some(draft);
            return Err(failure.unwrap_or_else(|| failed_here(&error)));
        }
        following.note_crossing(terms.crossing(&own, &outline)).map_err(|it| failed_here(&it))?;
        let item = draft.finish(outline, goes_back);
        let mut sources = self.follower.sources.lock();
        sources.add(upstream);
        if own.is_empty() || self.doubted_at.is_some() {
            sources.forget_earlier();
        }
        drop(sources);
        following.with(|it| it.on_compared(self.attempt, offered_at, offer.place, item));
        self.follower.progress.lock().comparisons += 1;
        tracing::info!("compared its rows in {:.1?}", Duration::from_micros(now() - offered_at));
        Ok(offer.scope)
    }

    /// A follower that no member has fed since then may have the same wrong rows, and not know yet.
    fn check_fed_since(&self, doubted_at: Micros) -> Result<(), Failure> {
        let asked_at = now();
        let Fitness { is_member, stale } = self.ask(&Request::Probe)?;
        let is_fed = is_member || stale.is_some_and(|it| doubted_at + it <= asked_at);
        is_fed.then_some(()).ok_or_else(|| failed(NOT_FED))
    }

    /// An upstream keeps a moment for each follower that has yet to ask for the stream after it.
    fn give_back(&self, Offer { place, scope, .. }: &Offer) {
        let request = follow::encode(&Request::Stream { place: *place, scope: scope.clone() });
        drop(self.runtime.block_on(self.client.ask_upstream(request, SILENCE)));
    }

    fn ask<T: serde::de::DeserializeOwned>(&self, request: &Request) -> Result<T, Failure> {
        let (following, is_hello) =
            (&self.follower.following, matches!(request, Request::Hello(_)));
        let mut changes = following.changes();
        let called_off = changes.wait_for(|()| !following.with(|it| it.is_current(self.attempt)));
        let answer = async {
            loop {
                match self.client.ask_upstream(follow::encode(request), PATIENCE).await {
                    Err(error) if error.code() == Some(Code::Overloaded) && !is_hello => {
                        tokio::time::sleep(Duration::from_millis(fastrand::u64(20..100))).await;
                    }
                    reply => return reply?.whole().await,
                }
            }
        };
        let bytes = self.runtime.block_on(async {
            tokio::select! {
                _ = called_off => Err(Failure(Ending::Closed, "it was called off".into())),
                bytes = answer => Ok(bytes?),
            }
        })?;
        self.follower.progress.lock().bytes_in += bytes.len() as u64;
        follow::decode(&bytes).map_err(failed)
    }
}
