//! One subscription's work in each of its lane's rounds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_api::{ApiError, ChangeKind, Code, QueryEvent, Statement};
use meshrow_core::rows::TableId;
use meshrow_store::bound;

use crate::changes::Changes;
use crate::error::{Result, Stop, start_over};
use crate::lines::{self, Lines, line};
use crate::plan::Plan;
use crate::query::Query;
use crate::stream::{Joiner, Stream};
use crate::unheard::Unheard;
use crate::view::{View, select_by_key};
use crate::watches::Watched;

/// A subscription keeps about as many bytes of changes as its result has, within these bounds. To
/// replay more would be slower than to start over.
const LEAST_KEPT: usize = 256 << 10;
const MOST_KEPT: usize = 16 << 20;

/// What a client asked to follow.
pub enum Topic {
    Query(Statement),
    /// The keys of this table's changed rows.
    Updates(String),
}

/// How much a subscription must do before it is up to date, besides following changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owed {
    Nothing,
    Rerun,
    /// Plan for the current schema, and then rerun.
    Replan,
}

pub struct Subscription {
    pub stream: Arc<Stream>,
    pub owed: Owed,
    pub joiners: Vec<Joiner>,
    /// Present while nobody listens.
    pub unheard: Option<Unheard>,
    /// How many rounds in a row have given way to a checkpoint.
    pub stops: u32,
    topic: Topic,
    query: Option<Query>,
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
            owed: Owed::Replan,
            joiners: Vec::new(),
            unheard: None,
            stops: 0,
            topic,
            query: None,
            table: None,
            started: false,
            unpublished: None,
        }
    }

    /// The CPU time of a full run, if it can share a lane with others at all.
    pub fn shared_cost(&self) -> Option<Duration> {
        match (&self.topic, &self.query) {
            (Topic::Updates(_), _) => None,
            (_, None) => Some(Duration::ZERO),
            (_, Some(query)) => (!query.rows.is_on_disk()).then_some(query.cost),
        }
    }

    /// About how much memory it takes.
    pub fn memory(&self) -> usize {
        match (&self.topic, &self.query) {
            (Topic::Query(statement), Some(query)) => 4 * statement.size() + query.rows.memory(),
            _ => 0,
        }
    }

    /// Whether running it again makes up for changes that it missed.
    pub fn is_query(&self) -> bool {
        matches!(self.topic, Topic::Query(_))
    }

    pub fn is_volatile(&self) -> bool {
        self.query.as_ref().is_some_and(|query| query.plan.inputs.volatile)
    }

    pub fn watched(&self) -> std::borrow::Cow<'_, Watched> {
        use std::borrow::Cow;
        match &self.query {
            Some(query) => Cow::Borrowed(&query.watched),
            None => Cow::Owned(Watched {
                tables: self.table.into_iter().collect(),
                wide: true,
                ..Watched::default()
            }),
        }
    }

    /// Brings listeners up to the view's snapshot, and says whether that took a full run.
    pub fn advance(&mut self, view: &View, changes: &Changes) -> Result<bool> {
        let started = Instant::now();
        self.joiners.retain(|joiner| !joiner.reply.is_closed());
        if self.owed == Owed::Replan {
            self.plan(view)?;
        }
        let wants_rows = self.joiners.iter().any(|joiner| joiner.wants_rows);
        let mut listing = wants_rows.then(|| Lines::new(view.readers.spool()));
        let reran = match self.table {
            Some(table) => self.notify(view, changes, table).map(|()| false)?,
            None => self.update(view, changes, listing.as_mut())?,
        };
        (self.owed, self.started) = (Owed::Nothing, true);
        if let Some(changes) = self.unpublished.take() {
            let result_bytes = self.query.as_ref().map_or(MOST_KEPT, |query| query.rows.bytes);
            self.stream.publish(changes, result_bytes.clamp(LEAST_KEPT, MOST_KEPT))?;
        }
        self.welcome(listing.map(|lines| lines.finish(&[])).transpose()?, started);
        Ok(reran)
    }

    fn plan(&mut self, view: &View) -> Result<()> {
        match &self.topic {
            Topic::Updates(name) => {
                let found = view.catalog.table(name).map(|table| table.id);
                if found.is_none() || self.table.is_some_and(|table| Some(table) != found) {
                    return Err(
                        ApiError::new(Code::NotFound, format!("no such table: {name}")).into()
                    );
                }
                self.table = found;
            }
            Topic::Query(statement) => {
                let plan = Plan::new(statement, view)?;
                match &mut self.query {
                    Some(query) if query.plan.columns == plan.columns => query.plan = plan,
                    Some(_) if self.started => {
                        return Err(
                            start_over("a schema change gave the query other columns").into()
                        );
                    }
                    _ => self.query = Some(Query::new(plan)),
                }
            }
        }
        Ok(())
    }

    fn update(
        &mut self,
        view: &View,
        changes: &Changes,
        listing: Option<&mut Lines>,
    ) -> Result<bool> {
        let Some(query) = &mut self.query else { return Ok(false) };
        let (last_id, started) = (self.stream.last_id(), self.started);
        let unpublished = &mut self.unpublished;
        let mut report = |kind, row, cells: &[u8]| match started {
            true => open(unpublished, view).change(kind, row, cells, last_id),
            false => Ok(()),
        };
        if self.owed == Owed::Nothing && (listing.is_none() || query.can_list()) {
            match query.follow(view, changes, &mut report) {
                Err(Stop::OverBudget) => {}
                followed => {
                    followed?;
                    if let Some(listing) = listing {
                        query.rows.each(|row| listing.row(row.id, row.cells))?;
                    }
                    return Ok(false);
                }
            }
        }
        query.rerun(view, &mut report, listing).map(|()| true)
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
        for Joiner { wants_rows, reply } in self.joiners.drain(..) {
            let (last_id, time) = (self.stream.last_id(), started.elapsed().as_secs_f64());
            let mut first = Vec::new();
            if let Some(query) = &self.query {
                first.push(line(&QueryEvent::Columns(query.plan.columns.clone())));
                first.extend(rows.clone().filter(|rows| wants_rows && !rows.is_empty()));
                first.push(line(&QueryEvent::EndOfQuery {
                    time,
                    change_id: Some(last_id),
                    token: None,
                }));
            }
            // The client may have gone.
            let _ = reply.send((first, last_id));
        }
    }
}

fn open<'a>(lines: &'a mut Option<Lines>, view: &View) -> &'a mut Lines {
    lines.get_or_insert_with(|| Lines::new(view.readers.spool()))
}
