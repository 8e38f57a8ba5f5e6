//! Finds out which queries the templates run, and gets all their results from one moment.
//!
//! A subscription's changes do not say where a row belongs in its query's order. So they serve only
//! as a signal, and each rendering begins a new subscription, whose first step has every result.
//!
//! Names and values come only from the query as it is written, since SQLite changes both in a subquery. What else must
//! be known comes from a [companion](Results::companion) beside it.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::select_all;
use meshrow_client::api::Code;
use meshrow_client::{Client, Error, Statement, Subscription, Update, Value as Cell};
use meshrow_schema::lexer::tokenize;
use minijinja::Value;

use super::render::{self, Attempt, Templates};
use crate::terminal::remark;

/// A node takes no more in one stream.
const MOST_QUERIES: usize = 64;
/// The same for their JSON.
const MOST_BYTES: usize = 256 << 10;
/// A rendering is given up once its parameters have changed under it this often, and for this long.
const MOST_OUTDATED: (u32, Duration) = (16, Duration::from_secs(3));
/// A failure that took this long was a silence, which a slow query causes too.
const SILENCE: Duration = Duration::from_secs(14);

/// A result's columns and rows.
type Whole = (Vec<String>, Vec<(u64, Vec<Cell>)>);

pub struct Results {
    client: Client,
    queries: Vec<Statement>,
    /// Whether anybody will wait for a change.
    follows: bool,
    /// The queries that have given text with U+FFFD, and how many columns each has.
    doubted: Vec<(Statement, usize)>,
    /// One, unless the queries and their companions are too much for a stream.
    subscriptions: Vec<Subscription>,
    /// A companion in another stream began with another order than its query, so it would not tell of a return to that.
    is_unsure: bool,
    /// The last results. Freeing them takes a while, so that waits until the files are written.
    spent: Vec<(Statement, Value)>,
    /// Covers the last results, so that another node behind the same address gives no older ones.
    token: Option<String>,
}

impl Results {
    pub fn new(client: Client, follows: bool) -> Self {
        let (queries, doubted, subscriptions, spent) = Default::default();
        Self {
            client,
            queries,
            follows,
            doubted,
            subscriptions,
            is_unsure: false,
            spent,
            token: None,
        }
    }

    /// Each template's text, as of now. A query's parameters may come from another's rows, so it can
    /// take several attempts to know them all.
    pub async fn render(&mut self, templates: &Templates) -> Result<Vec<String>> {
        let (mut newest, mut outdated, began) = (None::<Statement>, 0, Instant::now());
        loop {
            let known = match self.fetch().await {
                Ok(known) => known,
                Err(error) if is_outage(&error) => return Err(error),
                Err(error) => match (
                    std::mem::take(&mut self.queries),
                    std::mem::take(&mut self.doubted),
                    newest,
                ) {
                    (.., Some(it)) => {
                        return Err(error).context(format!("cannot run {:?}", it.sql));
                    }
                    // The templates may no longer reach the query that has begun to fail.
                    _ => {
                        newest = None;
                        continue;
                    }
                },
            };
            self.spent.clone_from(&known);
            let Attempt { used, texts } = templates.render(known);
            if let Some(texts) = texts? {
                self.queries = used;
                return Ok(texts);
            }
            ensure!(
                used.len() <= MOST_QUERIES,
                "the templates run over {MOST_QUERIES} different queries: join the tables in one, and \
                 loop over it with `groupby`"
            );
            if let Some(old) = newest.filter(|it| !used.contains(it)) {
                outdated += 1;
                ensure!(
                    outdated < MOST_OUTDATED.0 || began.elapsed() < MOST_OUTDATED.1,
                    "the parameters of {:?} keep changing before it has run: put the query that \
                     gives them into it, as a subquery",
                    old.sql
                );
                self.queries.retain(|it| *it != old);
            }
            newest = used.last().cloned();
            let others = self.queries.iter().filter(|it| !used.contains(it));
            self.queries = used.iter().chain(others).take(MOST_QUERIES).cloned().collect();
        }
    }

    async fn fetch(&mut self) -> Result<Vec<(Statement, Value)>> {
        loop {
            self.subscriptions.clear();
            self.doubted.retain(|it| self.queries.contains(&it.0));
            let companions = Vec::from_iter(self.queries.iter().map(|it| self.companion(it)));
            let mut all = self.queries.clone();
            all.extend(companions.iter().flatten().cloned());
            // Further streams have only companions. They begin first, so that they tell of what changes in between.
            let (mut results, mut subscriptions) = (Vec::new(), Vec::new());
            for statements in streams(&all, self.queries.len()).into_iter().rev() {
                let (subscription, first) = self.subscribe(statements.to_vec()).await?;
                subscriptions.push(subscription);
                results.splice(..0, first);
            }
            let is_one_moment = subscriptions.iter().all(|it| it.token() == self.token.as_deref());
            self.is_unsure = false;
            let mut beside = results.split_off(self.queries.len()).into_iter();
            let (mut known, mut is_complete) = (Vec::new(), true);
            for ((query, companion), (columns, mut rows)) in
                self.queries.iter().zip(companions).zip(results)
            {
                let beside = companion.and_then(|_| beside.next());
                self.is_unsure |= !is_one_moment
                    && beside.as_ref().is_some_and(|it| is_reordered(&rows, it, columns.len()));
                let cells = rows.iter_mut().flat_map(|row| &mut row.1);
                let doubted = Vec::from_iter(
                    cells.filter(|it| it.as_str().is_some_and(|it| it.contains('\u{fffd}'))),
                );
                if !doubted.is_empty() && self.doubted_columns(query) == Some(columns.len()) {
                    let (_, beside) = beside.context("only a SELECT can give text with U+FFFD")?;
                    mark_broken_text(
                        doubted,
                        beside.iter().flat_map(|row| row.1.iter().skip(1 + columns.len())),
                    );
                } else if !doubted.is_empty() {
                    self.doubted.retain(|it| it.0 != *query);
                    self.doubted.push((query.clone(), columns.len()));
                    is_complete = false;
                }
                known.push((query.clone(), render::rows(columns, rows)?));
            }
            if is_complete {
                self.subscriptions = subscriptions;
                return Ok(known);
            }
        }
    }

    fn doubted_columns(&self, query: &Statement) -> Option<usize> {
        self.doubted.iter().find(|it| it.0 == *query).map(|it| it.1)
    }

    /// The query with each row's place, since a subscription tells only of cells that change. If it is doubted, the
    /// bytes of each column's text follow, since a subscription shows those that are not UTF-8 as U+FFFD.
    fn companion(&self, query: &Statement) -> Option<Statement> {
        let tokens = tokenize(&query.sql);
        tokens.first().filter(|it| it.is_any(&["SELECT", "WITH", "VALUES"]))?;
        let inner = &query.sql[..tokens.iter().rfind(|it| !it.is(";"))?.end()];
        let mut companion = query.clone();
        companion.sql = match self.doubted_columns(query) {
            Some(count) => {
                let names = Vec::from_iter((0..count).map(|at| format!("c{at}")));
                let bytes = names
                    .iter()
                    .map(|it| format!(", iif(typeof({it}) = 'text', CAST({it} AS BLOB), NULL)"));
                let (bytes, names) = (String::from_iter(bytes), names.join(", "));
                format!(
                    "WITH [its rows] ({names}) AS ({inner}) SELECT row_number() OVER (), *{bytes} FROM [its rows]"
                )
            }
            None if self.follows => format!("SELECT row_number() OVER (), * FROM ({inner})"),
            None => return None,
        };
        Some(companion)
    }

    /// Begins a stream, and gives the columns and rows of each statement.
    async fn subscribe(
        &mut self,
        statements: Vec<Statement>,
    ) -> Result<(Subscription, Vec<Whole>)> {
        let subscription = self.client.subscribe_all(statements);
        let mut subscription = self.token.iter().fold(subscription, Subscription::after);
        let began = Instant::now();
        let mut updates = subscription.next_all().await;
        if let Ok([Update::Interrupted(error @ Error::Interrupted { .. })]) = updates.as_deref()
            && began.elapsed() >= SILENCE
        {
            // The same subscription now waits for as long as a query may take.
            remark(format!("trying again: {error}"));
            updates = subscription.next_all().await;
        }
        let mut results = Vec::new();
        for update in updates.inspect_err(|error| self.doubt_token(error))? {
            match update {
                Update::Reset { columns, rows } => results.push((columns, rows)),
                Update::Interrupted(error) => {
                    self.doubt_token(&error);
                    return Err(error.into());
                }
                Update::Changes(_) => anyhow::bail!("the node sent changes before any result"),
            }
        }
        self.token = subscription.token().map(str::to_owned);
        Ok((subscription, results))
    }

    /// What the token covers may be lost for good, and then no node would ever answer.
    fn doubt_token(&mut self, error: &Error) {
        if matches!(error.code(), Some(Code::TokenTimeout | Code::TokenExpired | Code::BadRequest))
        {
            self.token = None;
        }
    }

    /// Resolves once a result may have changed, which includes losing sight of it.
    pub async fn changed(&mut self) {
        self.spent.clear();
        if std::mem::take(&mut self.is_unsure) {
            return;
        }
        if self.subscriptions.is_empty() {
            return std::future::pending().await;
        }
        drop(select_all(self.subscriptions.iter_mut().map(|it| Box::pin(it.next_all()))).await);
    }
}

/// Cuts statements into runs that each fit one stream. The first so many stay `together`, even if they do not fit.
fn streams(all: &[Statement], together: usize) -> Vec<&[Statement]> {
    let (mut streams, mut start, mut bytes) = (Vec::new(), 0, 1);
    for (at, statement) in all.iter().enumerate() {
        let more = serde_json::to_vec(statement).map_or(0, |it| it.len()) + 1;
        if at >= together && (at - start == MOST_QUERIES || bytes + more > MOST_BYTES) {
            streams.push(&all[start..at]);
            (start, bytes) = (at, 1);
        }
        bytes += more;
    }
    streams.extend(Some(&all[start..]).filter(|it| !it.is_empty()));
    streams
}

/// Whether a companion has the same rows in another order. If they differ otherwise, one of the two streams tells of it.
fn is_reordered(rows: &[(u64, Vec<Cell>)], companion: &Whole, width: usize) -> bool {
    // A subquery may convert numbers.
    let spell = |cell: &Cell| match cell {
        Cell::Integer(it) => Cell::Real(*it as f64).to_string(),
        other => other.to_string(),
    };
    let spelt = |rows: &[(u64, Vec<Cell>)], first| {
        let row =
            |it: &(u64, Vec<Cell>)| Vec::from_iter(it.1.iter().skip(first).take(width).map(spell));
        Vec::from_iter(rows.iter().map(row))
    };
    let mut both = [spelt(rows, 0), spelt(&companion.1, 1)];
    let differs = both[0] != both[1];
    both.iter_mut().for_each(|it| it.sort());
    differs && both[0] == both[1]
}

/// Gives each of the `doubted` cells that is not UTF-8 its real bytes, which are among the `texts`.
fn mark_broken_text<'a>(doubted: Vec<&mut Cell>, texts: impl Iterator<Item = &'a Cell>) {
    let (mut sound, mut broken) = (HashSet::new(), HashMap::new());
    for text in texts {
        let Cell::Blob(bytes) = text else { continue };
        match String::from_utf8_lossy(bytes) {
            Cow::Borrowed(text) => drop(sound.insert(text)),
            Cow::Owned(text) => drop(broken.insert(text, bytes)),
        }
    }
    for cell in doubted {
        let text = cell.as_str().unwrap_or_default();
        // With `random()` or the time in it, a text differs between the two queries. Any broken one may be it.
        let unmatched = broken.values().next().filter(|_| !sound.contains(text));
        if let Some(bytes) = broken.get(text).or(unmatched) {
            *cell = Cell::Blob(bytes.to_vec());
        }
    }
}

/// Whether the error has nothing to do with any one query.
fn is_outage(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<Error>()
        .is_some_and(|it| it.is_retryable() || matches!(it, Error::Interrupted { .. }))
}
