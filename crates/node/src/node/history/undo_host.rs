//! Does the IO of an undo: it asks the members, reads the tables and reaches the writer.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use meshrow_api::words::some_of;
use meshrow_api::{ApiError, Code, Unasked};
use meshrow_core::fleet_state::{FleetState, TERMS};
use meshrow_core::ids::{HlcTimestamp, MemberId, OriginId};
use meshrow_core::reservation::{Answer, marker_of};
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_core::writer::ANSWER_TIME;
use meshrow_disk::UndoWriter;
use meshrow_history::undo::{
    Absent, Commit, Found, Host, Recall, Recalled, Round, Rows, Search, Seen, Sieve, Stop, Tables,
    look_through,
};
use meshrow_history::{Held, Source, Spans, unreadable};
use meshrow_schema::Catalog;
use meshrow_store::{Readers, Spool};
use tokio::time::{sleep, timeout};

use super::CATCH_UP_TIME;
use super::questions::{Holder, Question};
use crate::Node;
use crate::node::status::by_name;
use crate::node::unblock;

/// A search can be a megabyte long, so only this many are sent at once.
const SEARCHES_AT_ONCE: usize = 16;
/// How often it looks whether the writer has got further.
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// After a reservation in vain, the node's writes go on for this long.
const REST: Duration = Duration::from_millis(400);

/// The leader counts as one more member, which may be absent.
const LEADER: &str = "the leader of the linearizable tables";
const UNDECIDED: &str = "it decided nothing in time";
/// A change of leader can cost one try.
const LEADER_TRIES: usize = 3;

/// A member's answer, with the origins that have run on it.
pub(super) type Met = (Answer, Vec<OriginId>);

/// It blocks, so it needs a thread of its own.
pub(super) struct UndoHost<'a> {
    node: &'a Node,
    readers: Readers,
    source: Source,
    /// The members that have answered, with the origins that have run on each.
    met: Vec<(Holder, Vec<OriginId>)>,
    absent: Vec<Absent>,
    writer: Option<UndoWriter<'a>>,
}

/// Says whether the condition came true in time.
async fn until(time: Duration, mut is_true: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !is_true() {
        if began.elapsed() > time {
            return false;
        }
        sleep(LOOK_EVERY.max(began.elapsed() / 16)).await;
    }
    true
}

impl Node {
    /// Answers an undo's node, once this one holds all that the token covers.
    pub(super) async fn answer_undo(&self, token: &str, wait: Duration) -> Result<Met, ApiError> {
        let (disk, token) = (&self.0.disk, token.parse::<Token>().map_err(unreadable)?);
        self.readers()?;
        self.wait_for(std::slice::from_ref(&token), Some(wait)).await?;
        // A marker's token has no position. A slow write need not know of that, since it is stamped at its commit.
        if token.found.is_some() {
            self.await_older_writes(&token, wait).await?;
        }
        let member = self.0.engine.inspect(|running| running.member).await;
        let (member, mut answer) = (member.ok_or_else(|| self.not_ready())?, None);
        until(wait, || {
            answer = disk.answer_reservation(member);
            answer.is_some()
        })
        .await;
        let error = || ApiError::new(Code::NotReady, "it waits for a vote on its schema change");
        Ok((answer.ok_or_else(error)?, disk.history().origins()))
    }

    /// Waits for the slow writes that do not see all that the token covers.
    async fn await_older_writes(&self, token: &Token, wait: Duration) -> Result<(), ApiError> {
        let began = Instant::now();
        while began.elapsed() <= wait {
            let (disk, token) = (self.0.disk.clone(), token.clone());
            if !unblock(move || disk.has_older_view(token)).await? {
                return Ok(());
            }
            sleep(LOOK_EVERY.max(began.elapsed() / 16)).await;
        }
        Err(ApiError::new(Code::NotReady, "it is still running a slow transaction"))
    }
}

impl<'a> UndoHost<'a> {
    pub fn new(node: &'a Node, source: Source) -> Result<Self, ApiError> {
        let (met, absent) = Default::default();
        Ok(Self { node, readers: node.readers()?, source, met, absent, writer: None })
    }

    fn writer(&mut self) -> &mut UndoWriter<'a> {
        self.writer.as_mut().expect("an attempt has begun")
    }

    fn holds(&self, answer: &Answer) -> bool {
        self.look(|it| answer.ends.iter().all(|end| it.satisfies(*end)))
    }

    fn passes_leader(&self) -> bool {
        self.absent.iter().any(|it| it.0 == TERMS)
    }

    /// Step 1, for the leader's copy of the tables, which can be older than its node's.
    async fn meet_leader(&self, writes: Vec<HlcTimestamp>) -> bool {
        for _ in 0..LEADER_TRIES {
            if self.node.pass_leader(writes.clone()).await {
                return true;
            }
        }
        false
    }

    /// The members whose histories may have writes of these origins.
    fn holders_of(&self, origins: HashSet<OriginId>) -> impl Iterator<Item = &Holder> {
        let claimed = HashSet::from_iter(self.met.iter().flat_map(|it| &it.1).copied());
        // No member claims the origin of a migration's rows.
        let is_anyones = !origins.is_subset(&claimed);
        let may_have = move |own: &[_]| is_anyones || own.iter().any(|it| origins.contains(it));
        self.met.iter().filter(move |it| may_have(&it.1)).map(|it| &it.0)
    }

    async fn recall_from(&self, holder: &Holder, mut recall: Recall) -> Option<(Held, Bytes)> {
        let mut all = Spool::new(self.scratch());
        loop {
            let question = Question::Recall(recall.clone());
            let answer = self.node.ask_holder::<Option<Recalled>>(holder, &question).await;
            let Recalled { held, old, next } = answer.ok()??;
            all.append(|out| out.extend_from_slice(&old)).ok()?;
            match next {
                Some(from) => recall.from = from,
                None => return Some((held, all.finish().ok()?)),
            }
        }
    }

    pub fn unasked(&self, absent: &[Absent]) -> Vec<Unasked> {
        let name = |id: &MemberId| match *id {
            TERMS => LEADER.into(),
            id => self.look(|it| it.name_of(id).map_or(id.to_string(), Into::into)),
        };
        let unasked = |(id, reason): &Absent| Unasked { node: name(id), reason: reason.clone() };
        let mut all = Vec::from_iter(absent.iter().map(unasked));
        all.sort_by(|a, b| by_name(&a.node).cmp(&by_name(&b.node)));
        all
    }
}

impl Host for UndoHost<'_> {
    fn look<T>(&self, look: impl FnOnce(&FleetState) -> T) -> T {
        self.node.0.disk.with_fleet_state(look)
    }

    async fn meet(&mut self, except: &[Absent]) -> Vec<Absent> {
        let (node, mut holders) = (self.node, self.node.holders());
        holders.retain(|holder| except.iter().all(|it| it.0 != holder.id));
        let writes = self.look(FleetState::frontier);
        let question = Question::Meet(node.position().to_string(), CATCH_UP_TIME);
        let answers: Vec<_> = node.ask_holders::<Met>(&holders, &question).collect().await;
        let all = || answers.iter().filter_map(|it| it.1.as_ref().ok());
        until(CATCH_UP_TIME, || all().all(|it| self.holds(&it.0))).await;
        (self.met, self.absent) = (Vec::new(), except.to_vec());
        for (holder, answer) in answers {
            match answer {
                Ok((answer, origins)) if self.holds(&answer) => {
                    self.met.push((holder.clone(), origins))
                }
                Ok(_) => self.absent.push((holder.id, "its writes do not arrive".into())),
                Err(failure) => self.absent.push((holder.id, holder.unasked(failure).reason)),
            }
        }
        if !self.passes_leader() && !self.meet_leader(writes).await {
            self.absent.push((TERMS, UNDECIDED.into()));
        }
        self.absent.clone()
    }

    fn begin(&mut self) -> Result<(FleetState, Arc<Catalog>), Stop> {
        let (writer, fleet_state) = self.node.0.disk.begin_undo(self.source.clone())?;
        Ok((fleet_state, self.writer.insert(writer).catalog.clone()))
    }

    fn news(&mut self, show: &mut dyn FnMut(&Txn) -> Result<(), Stop>) -> Result<FleetState, Stop> {
        self.writer().news(show)
    }

    fn scratch(&self) -> Arc<Path> {
        self.readers.dir().into()
    }

    fn with_rows(
        &self,
        read: &mut dyn FnMut(&mut dyn Rows) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        self.readers.with(|conn| Ok(read(&mut Tables::new(conn))))?
    }

    async fn look_up(
        &self,
        (mut wanted, rows): (Spans, &Sieve),
        log_will_do: bool,
        show: &mut dyn FnMut(&Seen) -> Result<(), ApiError>,
    ) -> Result<Spans, ApiError> {
        if let Some(log) = self.node.0.disk.log().filter(|_| log_will_do) {
            wanted = look_through(&log, wanted, show)?;
        }
        let holders = self.holders_of(wanted.iter().map(|it| it.origin).collect());
        let (mut pages, mut covered) =
            (Vec::from_iter(holders.map(|it| (it, Default::default()))), Spans::default());
        while !pages.is_empty() {
            let ask = |(holder, from)| {
                let search = Search { writes: wanted.clone(), rows: rows.clone(), from };
                async move { (self.node.ask_holder(holder, &Question::Search(search)).await, holder) }
            };
            let mut answers = stream::iter(std::mem::take(&mut pages))
                .map(ask)
                .buffer_unordered(SEARCHES_AT_ONCE);
            while let Some((answer, holder)) = answers.next().await {
                let Ok(Found { seen, covered: more, next }) = answer else { continue };
                seen.iter().try_for_each(&mut *show)?;
                covered.extend(more.iter());
                pages.extend(next.map(|from| (holder, from)));
            }
        }
        Ok(wanted.without(&covered))
    }

    async fn recall(&self, stamp: HlcTimestamp, rows: &Sieve) -> Option<(Held, Bytes)> {
        for holder in self.holders_of([stamp.origin].into()) {
            let recall = Recall { stamp, rows: rows.clone(), from: 0 };
            if let Some(found) = self.recall_from(holder, recall).await {
                return Some(found);
            }
        }
        None
    }

    fn explain(&self, unknown: &Spans) -> String {
        let mut origins = HashSet::<_>::from_iter(unknown.iter().map(|it| it.origin));
        let mut causes = Vec::new();
        for (holder, own) in &self.met {
            if own.iter().filter(|it| origins.remove(it)).count() > 0 {
                causes.push(format!("{} has a gap in its history", holder.name));
            }
        }
        if !origins.is_empty() {
            let unasked = self.unasked(&self.absent);
            causes.extend(unasked.iter().map(|it| format!("{} cannot be asked", it.node)));
            causes.extend(unasked.is_empty().then(|| "a former member's history is gone".into()));
        }
        format!("some writes since then are not known, since {}", some_of(causes))
    }

    fn name(&self, absent: &[Absent]) -> String {
        some_of(self.unasked(absent).iter().map(|it| format!("{} ({})", it.node, it.reason)))
    }

    async fn stage(&mut self, round: Round) -> Result<(), Stop> {
        self.writer().stage(round).await
    }

    async fn reserve(
        &mut self,
        members: &[MemberId],
    ) -> Result<Result<(HlcTimestamp, Vec<(MemberId, Answer)>), Vec<Absent>>, Stop> {
        let (node, mut holders) = (self.node, self.node.holders());
        holders.retain(|it| members.contains(&it.id));
        if !until(ANSWER_TIME, || self.writer().reserve()).await {
            return Err(Stop::Again("large transactions kept arriving"));
        }
        let awaits_term = !self.passes_leader();
        let (writer, mut answers) = (&*self.writer(), Vec::new());
        let gather = async {
            until(ANSWER_TIME, || writer.reserved() != Some(None)).await;
            let stamp = writer.reserved()??;
            if awaits_term {
                // The answer comes only after the reservation. This just spares waiting for the leader's next beat.
                let node = node.clone();
                tokio::spawn(async move { node.pass_leader(vec![marker_of(stamp)]).await });
            }
            let question = Question::Meet(Token::from(marker_of(stamp)).to_string(), ANSWER_TIME);
            let mut coming = node.ask_holders::<Met>(&holders, &question);
            while let Some((holder, answer)) = coming.next().await {
                answers.extend(answer.ok().map(|it| (holder.id, it.0)));
            }
            let ends = Vec::from_iter(answers.iter().flat_map(|it| &it.1.ends).copied());
            let has_all = answers.len() == members.len();
            let is_complete = || writer.complete(&ends, awaits_term);
            (has_all && until(ANSWER_TIME, is_complete).await).then_some(stamp)
        };
        if let Ok(Some(stamp)) = timeout(ANSWER_TIME, gather).await {
            return Ok(Ok((stamp, answers)));
        }
        writer.release();
        sleep(REST).await;
        // If this node's own answer is missing, the others are not to blame.
        let me = node.0.engine.inspect(|running| running.member).await;
        let has_answered = |id| answers.iter().any(|it| it.0 == id && self.holds(&it.1));
        let late = members.iter().filter(|id| me.is_some_and(has_answered) && !has_answered(**id));
        let reason = format!("it did not answer within {} ms", ANSWER_TIME.as_millis());
        let mut late = Vec::from_iter(late.map(|id| (*id, reason.clone())));
        if awaits_term
            && self.look(|it| it.term().is_some())
            && members.iter().all(|id| has_answered(*id))
        {
            late.push((TERMS, UNDECIDED.into()));
        }
        Ok(Err(late))
    }

    async fn commit(&mut self, commit: Commit) -> Result<(), Stop> {
        self.writer().commit(commit).await
    }

    fn end(&mut self) {
        self.writer = None;
    }
}
