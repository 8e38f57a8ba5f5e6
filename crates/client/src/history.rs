//! History and undo.

use meshrow_api::{History, Purged, Undo};
use reqwest::Method;

use crate::client::{SLOW, flag};
use crate::{Client, Error};

/// Which transactions to list.
#[derive(Clone, Debug, Default)]
pub struct HistoryFilter {
    pub table: Option<String>,
    /// The values of a key of that table, or the first of them, as text.
    pub key: Vec<String>,
    /// The name of the access token that made them.
    pub client: Option<String>,
    /// The node that took them.
    pub node: Option<String>,
    /// A time such as `2027-01-05T09:00:00Z`, an age such as `10m`, or microseconds since 1970.
    pub since: Option<String>,
    pub until: Option<String>,
    pub min_rows: Option<u64>,
    /// How many of the newest. The node's default is 50.
    pub limit: Option<usize>,
}

/// How an undo runs.
#[derive(Clone, Debug, Default)]
pub struct UndoOptions {
    /// Pass absent members and gaps in history, and leave out what the schema no longer has.
    pub force: bool,
    /// How many of the rows that are left alone to pass over in the list.
    pub skip: u64,
}

impl Client {
    /// Lists the fleet's recent transactions. Look at `unasked` and `gaps` for what may be missing.
    pub async fn history(&self, filter: &HistoryFilter) -> Result<History, Error> {
        let HistoryFilter { table, key, client, node, since, until, min_rows, limit } =
            filter.clone();
        let mut settings = vec![
            ("table", table),
            ("client", client),
            ("node", node),
            ("since", since),
            ("until", until),
            ("min_rows", min_rows.map(|it| it.to_string())),
            ("limit", limit.map(|it| it.to_string())),
        ];
        settings.extend(key.into_iter().map(|part| ("key", Some(part))));
        self.call(self.http.get(self.url(&["history"], &settings)), SLOW).await
    }

    /// Has every member remove its history, with all the old values in it.
    pub async fn purge_history(&self) -> Result<Purged, Error> {
        self.call(self.http.post(self.url(&["history", "purge"], &[])), SLOW).await
    }

    /// Says what [`undo`](Self::undo) would do, and writes nothing.
    pub async fn plan_undo(&self, token: &str, options: &UndoOptions) -> Result<Undo, Error> {
        self.ask_undo(Method::GET, token, options).await
    }

    /// Makes the rows what they would be had a transaction never run. It is safe to repeat.
    pub async fn undo(&self, token: &str, options: &UndoOptions) -> Result<Undo, Error> {
        self.ask_undo(Method::POST, token, options).await
    }

    async fn ask_undo(
        &self,
        method: Method,
        token: &str,
        options: &UndoOptions,
    ) -> Result<Undo, Error> {
        let settings = [flag("force", options.force), ("skip", Some(options.skip.to_string()))];
        self.call(self.http.request(method, self.url(&["undo", token], &settings)), SLOW).await
    }
}
