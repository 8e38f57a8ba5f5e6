//! One subscription's work in each of its lane's rounds.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_api::{ApiError, ChangeKind, Code, QueryEvent, Statement};
use meshrow_core::rows::TableId;
use meshrow_store::bound;

use crate::changes::Changes;
use crate::error::{Result, start_over};
use crate::lines::{self, Lines, line};
use crate::plan::Plan;
use crate::query::Query;
use crate::stream::{Joiner, Stream, Welcome};
use crate::unheard::Unheard;
use crate::view::{View, select_by_key};
use crate::watches::{Routed, Watched};

/// A subscription keeps about as many bytes of changes as its result has, within these bounds. To
/// replay more would be slower than to start over.
const LEAST_KEPT: usize = 256 << 10;
const MOST_KEPT: usize = 16 << 20;

/// The changes that may wait for a subscription's turn. Past this it runs in full.
const DEFERRED_BYTES: usize = 256 << 10;
/// The keys that may wait for its small queries: about twenty. For more, a full run is as quick.
const ROUTED_BYTES: usize = 4 << 10;

/// What a client asked to follow.
pub enum Topic {
    /// With `numbered`, each line says which query it belongs to.
    Queries { statements: Vec<Statement>, numbered: bool },
    /// The keys of this table's changed rows.
    Updates(String),
}

pub struct Subscription {
    pub stream: Arc<Stream>,
    /// It has missed changes, and must run its queries in full.
    pub missed: bool,
    /// The CPU time that it has taken of late.
    pub usage: Duration,
    pub joiners: Vec<Joiner>,
    /// Present while nobody listens.
    pub unheard: Option<Unheard>,
    /// How many rounds in a row have given way to a checkpoint.
    pub stops: u32,
    /// Until when it keeps off shared lanes, because its values were too long for them.
    pub apart_until: Option<Instant>,
    topic: Topic,
    /// The rounds since its last turn that changed a table which it watches whole, and their memory.
    rounds: (Vec<Arc<Changes>>, usize),
    /// The changes since its last turn to rows with its marks.
    routed: Changes,
    /// One for each statement, once they are planned.
    queries: Vec<Query>,
    /// Which of them must run in full.
    stale: BTreeSet<usize>,
    /// For [`Topic::Updates`], once it is known.
    table: Option<TableId>,
    /// Listeners have been given a result, so every difference from here on is a change.
    pub started: bool,
    /// Changes that wait for the round's end. An interrupted round leaves them to the next.
    unpublished: Option<Lines>,
}

impl Subscription {
    pub fn new(stream: Arc<Stream>, topic: Topic) -> Self {
        Self {
            stream,
            missed: true,
            usage: Duration::ZERO,
            joiners: Vec::new(),
            unheard: None,
            stops: 0,
            apart_until: None,
            topic,
            rounds: Default::default(),
            routed: Changes::default(),
            queries: Vec::new(),
            stale: BTreeSet::new(),
            table: None,
            started: false,
            unpublished: None,
        }
    }

    fn statements(&self) -> &[Statement] {
        match &self.topic {
            Topic::Queries { statements, .. } => statements,
            Topic::Updates(_) => &[],
        }
    }

    /// The CPU time of a full run, if it can share a lane with others at all.
    pub fn shared_cost(&self) -> Option<Duration> {
        let costs = self.queries.iter().map(|it| (!it.is_on_disk()).then_some(it.cost));
        let may_share = self.apart_until.is_none_or(|until| until < Instant::now());
        costs.sum::<Option<Duration>>().filter(|_| self.is_query() && may_share)
    }

    /// The bytes of its longest statement's text, and of its largest with the parameters.
    pub fn sizes(&self) -> (usize, usize) {
        let sizes = self.statements().iter().map(|it| (it.sql.len(), it.size()));
        sizes.fold((0, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)))
    }

    /// About how much memory it takes.
    pub fn memory(&self) -> usize {
        let queries = self.statements().iter().zip(&self.queries);
        queries.map(|(statement, query)| 4 * statement.size() + query.memory()).sum()
    }

    /// Whether running it again makes up for changes that it missed.
    pub fn is_query(&self) -> bool {
        matches!(self.topic, Topic::Queries { .. })
    }

    /// Whether it has work to do besides following changes.
    pub fn is_due(&self) -> bool {
        self.missed || !self.stale.is_empty() || !self.joiners.is_empty()
    }

    /// Whether its next round is likely to touch only the rows that changes reach.
    pub fn will_follow(&self) -> bool {
        !self.is_due() && self.queries.iter().all(|query| query.reruns().is_none())
    }

    /// Keeps its part of a round's `changes` for its next turn.
    pub fn take(&mut self, routed: Routed, changes: &Arc<Changes>) {
        let (rounds, bytes) = &mut self.rounds;
        match routed {
            Routed::Wide if rounds.last().is_some_and(|last| Arc::ptr_eq(last, changes)) => {}
            Routed::Wide => {
                rounds.push(changes.clone());
                *bytes += changes.bytes();
            }
            // Only a full run can show that it is light enough to share a lane.
            Routed::Row(table, ..) if self.stream.has_own_lane.load(Relaxed) => {
                self.take(Routed::Table(table), changes)
            }
            Routed::Row(table, spelling, key) => {
                self.routed.add_spelt(table, (spelling, key), ROUTED_BYTES)
            }
            Routed::Table(table) => _ = self.routed.tables.insert(table, None),
        }
    }

    /// A round has ended without its turn.
    pub fn defer(&mut self) {
        self.missed |= self.rounds.1 > DEFERRED_BYTES;
        if self.missed {
            self.rounds = Default::default();
        }
    }

    /// Has the queries run again whose plan is `chosen`.
    pub fn rerun_if(&mut self, chosen: impl Fn(&Plan) -> bool) {
        self.stale.extend((0..self.queries.len()).filter(|at| chosen(&self.queries[*at].plan)));
    }

    /// Has the queries planned again that a schema change bears on.
    pub fn notice_schema(&mut self, view: &View) {
        self.missed |= !self.is_query();
        self.stale.extend(self.outdated(view));
    }

    fn outdated(&self, view: &View) -> Vec<usize> {
        let statements = self.statements();
        let is_outdated = |at: &usize| {
            self.queries.get(*at).is_none_or(|it| it.plan.is_outdated(&statements[*at], view))
        };
        (0..statements.len()).filter(is_outdated).collect()
    }

    pub fn watched(&self) -> Watched {
        let mut watched = Watched::whole(self.table.into_iter().collect());
        watched.columns.extend(self.table.map(|table| (table, None)));
        for query in &self.queries {
            watched.add(&query.watched);
            watched.columns.extend(&query.plan.inputs.columns);
        }
        watched
    }

    /// Brings listeners up to the view's snapshot, and says whether that took a full run. A new
    /// subscription that costs less than `moves_under` lets them wait for the lane that it moves to.
    pub fn advance(
        &mut self,
        view: &View,
        latest: &Changes,
        moves_under: Duration,
    ) -> Result<bool> {
        let (started, mut all) = (Instant::now(), Changes::default());
        let ((rounds, _), routed) = (take(&mut self.rounds), take(&mut self.routed));
        let changes = match &rounds[..] {
            [] => latest,
            [only] if std::ptr::eq(&**only, latest) => latest,
            rounds => {
                rounds.iter().for_each(|round| all.include(round));
                all.anything = latest.anything;
                &all
            }
        };
        self.joiners.retain(|joiner| !joiner.reply.is_closed());
        if self.missed || !self.stale.is_empty() {
            self.plan(view)?;
        }
        let wants_rows = self.joiners.iter().any(|joiner| joiner.wants_rows);
        let mut listing = wants_rows.then(|| Lines::new(view.readers.spool()));
        let reran = match self.table {
            Some(table) => self.notify(view, changes, table).map(|()| false)?,
            None => self.update(view, (changes, &routed), listing.as_mut())?,
        };
        // SQLite gives up the snapshot at a refused allocation, and planning goes on after an error.
        if view.conn.is_autocommit() {
            return Err(start_over("the query lost its snapshot").into());
        }
        if !self.started && self.shared_cost().is_some_and(|cost| cost < moves_under) {
            return Ok(reran);
        }
        (self.missed, self.started) = (false, true);
        self.stale.clear();
        if let Some(changes) = self.unpublished.take() {
            let bytes = self.queries.iter().map(Query::result_bytes).sum::<usize>();
            let keep = if self.is_query() { bytes.clamp(LEAST_KEPT, MOST_KEPT) } else { MOST_KEPT };
            self.stream.publish(changes, view.moment, keep)?;
        }
        self.stream.set_current(view.moment);
        self.stream.set_reruns(self.queries.iter().find_map(Query::reruns));
        self.welcome(listing.map(Lines::finish).transpose()?, started);
        Ok(reran)
    }

    fn plan(&mut self, view: &View) -> Result<()> {
        if let Topic::Updates(name) = &self.topic {
            let found = view.catalog.table(name).map(|table| table.id);
            if found.is_none() || self.table.is_some_and(|table| Some(table) != found) {
                return Err(ApiError::new(Code::NotFound, format!("no such table: {name}")).into());
            }
            self.table = found;
        }
        self.queries.reserve_exact(self.statements().len() - self.queries.len());
        for at in self.outdated(view) {
            let statement = view.schema.convert_for(&self.statements()[at], &self.stream.caller)?;
            let plan = Plan::new(&statement, view)?;
            match self.queries.get_mut(at) {
                Some(query) if query.plan.columns == plan.columns => query.replan(plan),
                Some(_) if self.started => {
                    return Err(start_over("a schema change gave the query other columns").into());
                }
                Some(query) => *query = Query::new(plan),
                None => self.queries.push(Query::new(plan)),
            }
            self.stale.insert(at);
        }
        Ok(())
    }

    /// The number by which lines name the query at this index, if they do.
    fn number(&self, at: usize) -> Option<usize> {
        matches!(self.topic, Topic::Queries { numbered: true, .. }).then_some(at)
    }

    fn update(
        &mut self,
        view: &View,
        (changes, routed): (&Changes, &Changes),
        mut listing: Option<&mut Lines>,
    ) -> Result<bool> {
        let (last_id, started, mut reran) = (self.stream.last_id(), self.started, false);
        for at in 0..self.queries.len() {
            let (number, unpublished) = (self.number(at), &mut self.unpublished);
            let mut report = |kind, row, cells: &[u8]| {
                if !started {
                    return Ok(());
                }
                let lines = open(unpublished, view);
                lines.query = number;
                lines.change(kind, row, cells, last_id)
            };
            if let Some(listing) = &mut listing {
                listing.query = number;
            }
            let changes = if self.queries[at].is_wide() { changes } else { routed };
            let changes = (!self.missed && !self.stale.contains(&at)).then_some(changes);
            reran |=
                self.queries[at].advance(view, changes, &mut report, listing.as_deref_mut())?;
        }
        Ok(reran)
    }

    fn notify(&mut self, view: &View, changes: &Changes, table: TableId) -> Result<()> {
        let keys = match changes.tables.get(&table) {
            _ if !self.started => return Ok(()),
            Some(Some(keys)) if !changes.anything => keys,
            None if !changes.anything => return Ok(()),
            _ => return Err(start_over("too many rows changed at once to name them").into()),
        };
        let Some(table) = view.catalog.table_by_id(table) else { return Ok(()) };
        let (sql, mut json) = (select_by_key(table, "1"), Vec::new());
        for key in keys.values() {
            let gone = view.rows(&sql, key, 1)?.is_empty();
            lines::cells(&mut json, key.iter().map(bound));
            let kind = if gone { ChangeKind::Delete } else { ChangeKind::Update };
            open(&mut self.unpublished, view).notify(kind, &json)?;
        }
        Ok(())
    }

    /// Gives waiting listeners their first lines.
    fn welcome(&mut self, rows: Option<Bytes>, started: Instant) {
        for Joiner { wants_rows, reply } in take(&mut self.joiners) {
            let columns = self.queries.iter().enumerate().map(|(at, query)| {
                let columns = QueryEvent::Columns(query.plan.columns.clone());
                line(&match self.number(at) {
                    Some(number) => QueryEvent::Of(number, Box::new(columns)),
                    None => columns,
                })
            });
            let result = columns.chain(rows.clone().filter(|rows| wants_rows && !rows.is_empty()));
            let (last, seconds) = (self.stream.last_id(), started.elapsed().as_secs_f64());
            // The client may have gone.
            let _ = reply.send(Welcome { result: result.collect(), seconds, last });
        }
    }
}

fn open<'a>(lines: &'a mut Option<Lines>, view: &View) -> &'a mut Lines {
    lines.get_or_insert_with(|| Lines::new(view.readers.spool().shared()))
}
