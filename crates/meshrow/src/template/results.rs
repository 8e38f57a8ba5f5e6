//! Finds out which queries the templates run, and gets all their results from one moment.
//!
//! A subscription's changes do not say where a row belongs in its query's order. So they serve only
//! as a signal, and each rendering begins a new subscription, whose first step has every result.

use anyhow::{Context, Result, ensure};
use meshrow_client::api::Code;
use meshrow_client::{Client, Statement, Subscription, Update};
use minijinja::Value;

use super::render::{self, Attempt, Templates};

/// A node takes no more in one stream.
const MOST_QUERIES: usize = 64;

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
        let mut newest = None;
        loop {
            let known = match self.fetch().await {
                Ok(known) => known,
                Err(error) if is_outage(&error) => return Err(error),
                Err(error) => match (std::mem::take(&mut self.queries), newest) {
                    (_, Some(sql)) => return Err(error).context(format!("cannot run {sql:?}")),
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
            newest = used.last().map(|it| it.sql.clone());
            let others = self.queries.iter().filter(|it| !used.contains(it));
            self.queries = used.iter().chain(others).take(MOST_QUERIES).cloned().collect();
        }
    }

    async fn fetch(&mut self) -> Result<Vec<(Statement, Value)>> {
        self.subscription = None;
        if self.queries.is_empty() {
            return Ok(Vec::new());
        }
        let subscription = self.client.subscribe_all(self.queries.clone());
        let mut subscription = self.token.iter().fold(subscription, Subscription::after);
        let updates = subscription.next_all().await.inspect_err(|error| self.doubt_token(error))?;
        let mut known = Vec::new();
        for (query, update) in self.queries.clone().into_iter().zip(updates) {
            match update {
                Update::Reset { columns, rows } => {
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

    /// What the token covers may be lost for good, and then no node would ever answer.
    fn doubt_token(&mut self, error: &meshrow_client::Error) {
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

/// Whether the error has nothing to do with any one query.
fn is_outage(error: &anyhow::Error) -> bool {
    error.downcast_ref::<meshrow_client::Error>().is_some_and(|it| it.is_retryable())
}
