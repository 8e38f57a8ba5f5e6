//! Finds out which queries the templates run, and gets all their results from one moment.
//!
//! A subscription's changes do not say where a row belongs in its query's order. So they serve only
//! as a signal, and each rendering begins a new subscription, whose first step has every result.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshrow_client::api::Code;
use meshrow_client::{Client, Error, QueryOptions, Statement, Subscription, Update, Value as Cell};
use meshrow_schema::lexer::tokenize;
use minijinja::Value;

use super::render::{self, Attempt, Templates};
use crate::terminal::remark;

/// A node takes no more in one stream.
const MOST_QUERIES: usize = 64;
/// A rendering is given up once its parameters have changed under it this often, and for this long.
const MOST_OUTDATED: (u32, Duration) = (16, Duration::from_secs(3));
/// The name of the column that [`numbered`] adds.
const PLACE: &str = "meshrow_place";
/// A failure that took this long was a silence, which a slow query causes too.
const SILENCE: Duration = Duration::from_secs(14);

pub struct Results {
    client: Client,
    queries: Vec<Statement>,
    subscription: Option<Subscription>,
    /// The last results. Freeing them takes a while, so that waits until the files are written.
    spent: Vec<(Statement, Value)>,
    /// Covers the last results, so that another node behind the same address gives no older ones.
    token: Option<String>,
}

impl Results {
    pub fn new(client: Client) -> Self {
        Self { client, queries: Vec::new(), subscription: None, spent: Vec::new(), token: None }
    }

    /// Each template's text, as of now. A query's parameters may come from another's rows, so it can
    /// take several attempts to know them all.
    pub async fn render(&mut self, templates: &Templates) -> Result<Vec<String>> {
        let (mut newest, mut outdated, began) = (None::<Statement>, 0, Instant::now());
        loop {
            let known = match self.fetch().await {
                Ok(known) => known,
                Err(error) if is_outage(&error) => return Err(error),
                Err(error) => match (std::mem::take(&mut self.queries), newest) {
                    (_, Some(it)) => return Err(error).context(format!("cannot run {:?}", it.sql)),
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
        self.subscription = None;
        if self.queries.is_empty() {
            return Ok(Vec::new());
        }
        let subscription = self.client.subscribe_all(self.queries.iter().map(numbered).collect());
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
        let updates = updates.inspect_err(|error| self.doubt_token(error))?;
        let mut known = Vec::new();
        for (query, update) in self.queries.clone().into_iter().zip(updates) {
            match update {
                Update::Reset { mut columns, mut rows } => {
                    columns.pop_if(|it| it == PLACE);
                    rows.iter_mut().for_each(|row| row.1.truncate(columns.len()));
                    let cells = rows.iter_mut().flat_map(|row| &mut row.1);
                    self.mark_broken_text(&query, cells, subscription.token()).await?;
                    known.push((query, render::rows(columns, rows)?))
                }
                Update::Interrupted(error) => {
                    self.doubt_token(&error);
                    return Err(error.into());
                }
                Update::Changes(_) => anyhow::bail!("the node sent changes before any result"),
            }
        }
        self.token = subscription.token().map(str::to_owned);
        self.subscription = Some(subscription);
        Ok(known)
    }

    /// A subscription shows text that is not UTF-8 with U+FFFD, and only a query tells that from the
    /// character itself. Such a cell gets its real bytes here.
    async fn mark_broken_text(
        &self,
        query: &Statement,
        cells: impl Iterator<Item = &mut Cell>,
        after: Option<&str>,
    ) -> Result<()> {
        let is_doubted = |cell: &Cell| cell.as_str().is_some_and(|it| it.contains('\u{fffd}'));
        let doubted = Vec::from_iter(cells.filter(|it| is_doubted(it)));
        if doubted.is_empty() {
            return Ok(());
        }
        let (after, timeout) = (after.map(Into::into), Some(Duration::from_secs(60)));
        let options = QueryOptions { after, timeout, ..QueryOptions::default() };
        let mut rows = self.client.query_with(query.clone(), &options).await?;
        let (mut sound, mut broken) = (HashSet::new(), HashMap::new());
        while let Some(row) = rows.next().await? {
            broken
                .extend(rows.text_bytes().map(|(at, bytes)| (row[at].to_string(), bytes.to_vec())));
            sound.extend(row.iter().filter(|it| is_doubted(it)).map(Cell::to_string));
        }
        for cell in doubted {
            let text = cell.to_string();
            ensure!(
                sound.contains(&text),
                "a text with U+FFFD has changed while it was being read"
            );
            if let Some(bytes) = broken.get(&text) {
                *cell = Cell::Blob(bytes.clone());
            }
        }
        Ok(())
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
        match &mut self.subscription {
            Some(subscription) => drop(subscription.next_all().await),
            None => std::future::pending().await,
        }
    }
}

/// The query with each row's place as its last column, since a subscription tells only of cells that change.
fn numbered(query: &Statement) -> Statement {
    let tokens = tokenize(&query.sql);
    let is_select = tokens.first().is_some_and(|it| it.is_any(&["SELECT", "WITH"]));
    let last = tokens.iter().rfind(|it| !it.is(";")).filter(|_| is_select);
    let mut numbered = query.clone();
    if let Some(last) = last {
        let inner = &query.sql[..last.end()];
        numbered.sql = format!("SELECT *, row_number() OVER () AS {PLACE} FROM ({inner})");
    }
    numbered
}

/// Whether the error has nothing to do with any one query.
fn is_outage(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<Error>()
        .is_some_and(|it| it.is_retryable() || matches!(it, Error::Interrupted { .. }))
}
