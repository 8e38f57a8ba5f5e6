use std::time::Duration;

use meshrow_api::{
    ApiError, Compacted, Digest, Evicted, Health, IDEMPOTENCY_KEY_HEADER, IssuedTicket, Members,
    MigrationReply, Retired, SchemaReply, Statement, Status, Stranded, StrandedOutcome, Verify,
    Waited, WriteReply,
};
use reqwest::header::HeaderValue;
use reqwest::{RequestBuilder, Response, StatusCode, Url, header};
use serde::de::DeserializeOwned;

use crate::lines::Lines;
use crate::subscription::Queries;
use crate::{Backup, Error, Rows, Subscription, tls};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long to wait for what a node answers from memory, and beyond the node's own time limit.
pub(crate) const PROMPT: Duration = Duration::from_secs(15);
/// How long to wait for work whose time limit the node chooses.
pub(crate) const SLOW: Duration = Duration::from_secs(15 * 60);

/// A handle on one node. Clones share its connections. Only a subscription and the change
/// feed retry by themselves.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) http: reqwest::Client,
    pub(crate) base: Url,
    token: Option<HeaderValue>,
}

/// How a query runs.
#[derive(Clone, Debug, Default)]
pub struct QueryOptions {
    /// Wait until the node holds the write that returned this token.
    pub after: Option<String>,
    /// In place of the node's time limit.
    pub timeout: Option<Duration>,
}

/// How a transaction runs.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    /// Whether the reply waits for two other peers to save the write. `None` leaves it to the node.
    pub strict: Option<bool>,
    /// In strict mode, one of those peers must be in another region.
    pub other_region: bool,
    /// Wait until the node holds this token's write. No node then shows this write before that one.
    pub after: Option<String>,
    /// A repeat with the same key on the same node gets the first reply, and writes nothing.
    pub idempotency_key: Option<String>,
    /// In place of the node's time limit.
    pub timeout: Option<Duration>,
}

/// How a schema change runs.
#[derive(Clone, Debug, Default)]
pub struct MigrationOptions {
    /// A repeat with the same key, on any node, gets the first reply and changes nothing.
    pub idempotency_key: Option<String>,
    /// Refuse the change unless the agreed schema has this version.
    pub if_version: Option<u64>,
    /// In place of the node's time limit.
    pub timeout: Option<Duration>,
}

/// Which members a wait is for.
#[derive(Clone, Debug, Default)]
pub struct WaitOptions {
    /// The part of the members that is enough, above 0 and up to 1. By default all must have the write.
    pub share: Option<f64>,
    /// The names of members that do not count.
    pub except: Vec<String>,
    /// In place of the node's time limit.
    pub timeout: Option<Duration>,
}

impl QueryOptions {
    /// Options to read a write that was made on any node.
    pub fn after(token: impl Into<String>) -> Self {
        Self { after: Some(token.into()), ..Self::default() }
    }
}

impl WriteOptions {
    /// Options for a write that survives the loss of its node.
    pub fn strict() -> Self {
        Self { strict: Some(true), ..Self::default() }
    }
}

impl Client {
    /// A client of the node at `url`, or at `HOST:PORT`. It connects at the first call.
    ///
    /// For `https` it trusts the system's certificates, or those in the file `SSL_CERT_FILE`.
    pub fn new(url: &str) -> Result<Self, Error> {
        let whole = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let base = Url::parse(&whole).ok().filter(|base| matches!(base.scheme(), "http" | "https"));
        let base = base.ok_or_else(|| Error::Url(url.to_owned()))?;
        // A node is near its clients, and a proxy meant for the internet could not reach it.
        let http = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
        let http = http.tls_backend_preconfigured(tls::config(base.scheme() == "https")).build();
        Ok(Self { http: http.map_err(|error| Error::transport(&base, &error))?, base, token: None })
    }

    /// Sends an access token, from the node's tokens file, with every call.
    pub fn with_access_token(self, token: &str) -> Result<Self, Error> {
        let mut token: HeaderValue =
            format!("Bearer {}", token.trim()).try_into().map_err(|_| Error::AccessToken)?;
        token.set_sensitive(true);
        Ok(Self { token: Some(token), ..self })
    }

    /// Runs one read-only statement.
    pub async fn query(&self, statement: impl Into<Statement>) -> Result<Rows, Error> {
        self.query_with(statement, &QueryOptions::default()).await
    }

    /// [`query`](Self::query), with a token or a time limit.
    pub async fn query_with(
        &self,
        statement: impl Into<Statement>,
        options: &QueryOptions,
    ) -> Result<Rows, Error> {
        let settings = [("after", options.after.clone()), timeout_setting(options.timeout)];
        let request = self.http.post(self.url(&["queries"], &settings)).json(&statement.into());
        let patience = patience(options.timeout);
        Rows::start(Lines::new(self.send(request, patience).await?, patience)).await
    }

    /// Follows a query's result. It connects at the first [`Subscription::next`].
    pub fn subscribe(&self, statement: impl Into<Statement>) -> Subscription {
        Subscription::new(self.clone(), Queries::One(statement.into()))
    }

    /// Follows several queries in one stream, so that each step shows all of them at one moment.
    pub fn subscribe_all(&self, statements: Vec<Statement>) -> Subscription {
        Subscription::new(self.clone(), Queries::Several(statements))
    }

    /// Opens a subscription's stream, and gives its id.
    pub(crate) async fn listen(
        &self,
        queries: &Queries,
        from: Option<u64>,
        incremental: bool,
        after: Option<&str>,
    ) -> Result<(String, Lines), Error> {
        let settings = [
            flag("boundaries", true),
            flag("incremental", incremental),
            ("from", from.map(|from| from.to_string())),
            ("after", after.map(str::to_owned)),
        ];
        let post = |path: &[&str]| self.http.post(self.url(path, &settings));
        let request = match queries {
            Queries::One(statement) => post(&["subscriptions"]).json(statement),
            Queries::Several(statements) => post(&["subscriptions", "several"]).json(statements),
        };
        let response = self.send(request, if from.is_some() { PROMPT } else { SLOW }).await?;
        let id =
            response.headers().get(meshrow_api::QUERY_ID_HEADER).and_then(|id| id.to_str().ok());
        // A node repeats its last boundary every few seconds, so a silent one is gone.
        Ok((id.unwrap_or_default().to_owned(), Lines::new(response, PROMPT)))
    }

    /// A change from which the subscription with this id includes all that a token covers.
    ///
    /// With `then_close`, the next call cannot use this connection, so a balancer chooses again.
    pub(crate) async fn stream_position(
        &self,
        id: &str,
        token: &str,
        then_close: bool,
    ) -> Result<u64, Error> {
        let url =
            self.url(&["subscriptions", id, "position"], &[("after", Some(token.to_owned()))]);
        let mut request = self.http.get(url);
        if then_close {
            request = request.header(reqwest::header::CONNECTION, "close");
        }
        Ok(self.call::<meshrow_api::StreamPosition>(request, SLOW).await?.change_id)
    }

    /// Runs statements as one transaction.
    pub async fn execute(&self, statements: &[Statement]) -> Result<WriteReply, Error> {
        self.execute_with(statements, &WriteOptions::default()).await
    }

    /// [`execute`](Self::execute), in strict mode, with an idempotency key or with a time limit.
    pub async fn execute_with(
        &self,
        statements: &[Statement],
        options: &WriteOptions,
    ) -> Result<WriteReply, Error> {
        self.write("transactions", statements, options).await
    }

    /// [`migrate`](Self::migrate), with the options of a write.
    pub async fn migrate_as_write(
        &self,
        ddl: &[impl AsRef<str>],
        options: &WriteOptions,
    ) -> Result<MigrationReply, Error> {
        let ddl: Vec<_> = ddl.iter().map(|sql| Statement::new(sql.as_ref(), [])).collect();
        self.write("migrations", &ddl, options).await
    }

    async fn write(
        &self,
        route: &str,
        statements: &[Statement],
        options: &WriteOptions,
    ) -> Result<WriteReply, Error> {
        let settings = [
            ("strict", options.strict.map(|strict| strict.to_string())),
            flag("other_region", options.other_region),
            ("after", options.after.clone()),
            timeout_setting(options.timeout),
        ];
        let request = self.http.post(self.url(&[route], &settings)).json(statements);
        self.call(keyed(request, options.idempotency_key.as_deref()), patience(options.timeout))
            .await
    }

    /// Applies DDL to the whole fleet, as one change.
    pub async fn migrate(&self, ddl: &[impl AsRef<str>]) -> Result<MigrationReply, Error> {
        self.migrate_with(ddl, &MigrationOptions::default()).await
    }

    /// [`migrate`](Self::migrate), but refused with a conflict unless the agreed schema has this version.
    pub async fn migrate_from(
        &self,
        version: u64,
        ddl: &[impl AsRef<str>],
    ) -> Result<MigrationReply, Error> {
        self.migrate_with(
            ddl,
            &MigrationOptions { if_version: Some(version), ..Default::default() },
        )
        .await
    }

    /// [`migrate`](Self::migrate), with an idempotency key, a condition or a time limit.
    pub async fn migrate_with(
        &self,
        ddl: &[impl AsRef<str>],
        options: &MigrationOptions,
    ) -> Result<MigrationReply, Error> {
        let ddl: Vec<&str> = ddl.iter().map(AsRef::as_ref).collect();
        let version = options.if_version.map(|version| version.to_string());
        let settings = [("if_version", version), timeout_setting(options.timeout)];
        let request = self.http.post(self.url(&["migrations"], &settings)).json(&ddl);
        self.call(keyed(request, options.idempotency_key.as_deref()), SLOW).await
    }

    /// The node's schema, which may be behind the fleet's.
    pub async fn schema(&self) -> Result<SchemaReply, Error> {
        self.get("schema", PROMPT).await
    }

    /// The schema that the voters have agreed. It takes a majority of them.
    pub async fn agreed_schema(&self) -> Result<SchemaReply, Error> {
        self.call(self.http.get(self.url(&["schema"], &[flag("agreed", true)])), SLOW).await
    }

    /// Succeeds once the node answers queries.
    pub async fn health(&self) -> Result<Health, Error> {
        self.get("health", PROMPT).await
    }

    /// The node's state, peers and counters.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("status", PROMPT).await
    }

    /// Scans this node's contents.
    pub async fn digest(&self) -> Result<Digest, Error> {
        self.get("digest", SLOW).await
    }

    /// Waits until every member can read the write with this token, and fails if one cannot in time.
    pub async fn wait(&self, token: &str) -> Result<(), Error> {
        let waited = self.wait_with(token, &WaitOptions::default()).await?;
        waited.error.map_or(Ok(()), |error| Err(Error::Node { error, retry_after: None }))
    }

    /// [`wait`](Self::wait), for some of the members. Running out of time is no failure here: the
    /// reply then has an `error`, beside the names of the members that are missing.
    pub async fn wait_with(&self, token: &str, options: &WaitOptions) -> Result<Waited, Error> {
        let settings = [
            ("token", Some(token.to_owned())),
            ("share", options.share.map(|share| share.to_string())),
            ("except", (!options.except.is_empty()).then(|| options.except.join(","))),
            timeout_setting(options.timeout),
        ];
        let request = self.http.get(self.url(&["wait"], &settings));
        let patience = patience(options.timeout);
        let is_answer =
            |status: StatusCode| status.is_success() || status == StatusCode::GATEWAY_TIMEOUT;
        self.json(self.send_for(is_answer, request.timeout(patience), patience).await?).await
    }

    /// Scans and compares every member's contents.
    pub async fn verify(&self) -> Result<Verify, Error> {
        self.get("verify", SLOW).await
    }

    /// Makes a backup of the node, and starts to download it.
    pub async fn backup(&self) -> Result<Backup, Error> {
        Backup::new(self.send(self.http.get(self.url(&["backup"], &[])), SLOW).await?)
    }

    /// The fleet's members, as this node knows them.
    pub async fn members(&self) -> Result<Members, Error> {
        self.get("members", PROMPT).await
    }

    /// Retires a member, by name or id. `force` is for when most voters are gone for good.
    pub async fn retire(&self, member: &str, force: bool) -> Result<Retired, Error> {
        let url = self.url(&["members", member, "retire"], &[flag("force", force)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// Retires a member and any `others` whose disks are gone for good, even if a strict write may have
    /// gone with them. Unlike force, this needs a majority of the voters, and is refused while one runs.
    pub async fn retire_lost(&self, member: &str, others: &[String]) -> Result<Retired, Error> {
        let gone = (!others.is_empty()).then(|| others.join(","));
        let settings = [flag("disk_lost", true), ("gone", gone)];
        self.call(self.http.post(self.url(&["members", member, "retire"], &settings)), SLOW).await
    }

    /// Has this node hand its writes and its seat to the others, and leave the fleet for good.
    pub async fn leave(&self) -> Result<Retired, Error> {
        self.call(self.http.post(self.url(&["leave"], &[])), SLOW).await
    }

    /// Retires a member with force, and says which others are gone for good too. Without a majority,
    /// force is refused while any member is silent that is neither a voter nor one of those.
    pub async fn retire_among(&self, member: &str, gone: &[String]) -> Result<Retired, Error> {
        let settings = [flag("force", true), ("gone", Some(gone.join(",")))];
        self.call(self.http.post(self.url(&["members", member, "retire"], &settings)), SLOW).await
    }

    /// Retires a member, running or not, and revokes its key. With `gone` it uses force, as
    /// [`retire_among`](Self::retire_among) does.
    pub async fn evict(&self, member: &str, gone: Option<&[String]>) -> Result<Evicted, Error> {
        let settings = [flag("force", gone.is_some()), ("gone", gone.map(|it| it.join(",")))];
        self.call(self.http.post(self.url(&["members", member, "evict"], &settings)), SLOW).await
    }

    /// Evicts a member whose disk is gone for good, as [`retire_lost`](Self::retire_lost) retires one.
    pub async fn evict_lost(&self, member: &str) -> Result<Evicted, Error> {
        let url = self.url(&["members", member, "evict"], &[flag("disk_lost", true)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// Makes a ticket, with which nodes can join a fleet that has evicted a member.
    pub async fn issue_ticket(&self, revoke_others: bool) -> Result<IssuedTicket, Error> {
        let url = self.url(&["tickets"], &[flag("revoke_others", revoke_others)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// The writes that this node held and the fleet closed out.
    pub async fn stranded(&self) -> Result<Stranded, Error> {
        self.get("stranded", SLOW).await
    }

    /// Writes the stranded transactions again, as new ones. It skips those that might overwrite a
    /// newer value or revive a row.
    pub async fn replay_stranded(&self) -> Result<StrandedOutcome, Error> {
        self.replay_stranded_with(false, &[]).await
    }

    /// Writes all the stranded transactions again, whatever the fleet has done since.
    pub async fn force_stranded(&self) -> Result<StrandedOutcome, Error> {
        self.replay_stranded_with(true, &[]).await
    }

    /// Replays them after `renames`, which those that an earlier release stranded cannot follow
    /// unaided. Each is `OLD=NEW` for a table, or `TABLE.OLD=NEW` for a column.
    pub async fn replay_stranded_with(
        &self,
        force: bool,
        renames: &[String],
    ) -> Result<StrandedOutcome, Error> {
        let renamed = (!renames.is_empty()).then(|| renames.join(","));
        let url = self.url(&["stranded", "replay"], &[flag("force", force), ("renamed", renamed)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// Gives back the space of deleted rows in the node's file.
    pub async fn compact(&self) -> Result<Compacted, Error> {
        self.call(self.http.post(self.url(&["compact"], &[])), SLOW).await
    }

    /// Forgets the stranded transactions for good.
    pub async fn discard_stranded(&self) -> Result<StrandedOutcome, Error> {
        self.call(self.http.post(self.url(&["stranded", "discard"], &[])), SLOW).await
    }

    pub(crate) fn url(&self, path: &[&str], settings: &[(&str, Option<String>)]) -> Url {
        let mut url = self.base.clone();
        if let Ok(mut segments) = url.path_segments_mut() {
            segments.pop_if_empty().push("v1").extend(path);
        }
        for (name, value) in settings {
            if let Some(value) = value {
                url.query_pairs_mut().append_pair(name, value);
            }
        }
        url
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, patience: Duration) -> Result<T, Error> {
        self.call(self.http.get(self.url(&[path], &[])), patience).await
    }

    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        patience: Duration,
    ) -> Result<T, Error> {
        self.json(self.send(request.timeout(patience), patience).await?).await
    }

    async fn json<T: DeserializeOwned>(&self, response: Response) -> Result<T, Error> {
        let body = response.bytes().await.map_err(|error| Error::transport(&self.base, &error))?;
        serde_json::from_slice(&body).map_err(|error| Error::reply(&self.base, error))
    }

    /// Gives the response if its status is a success.
    pub(crate) async fn send(
        &self,
        request: RequestBuilder,
        patience: Duration,
    ) -> Result<Response, Error> {
        self.send_for(|status| status.is_success(), request, patience).await
    }

    async fn send_for(
        &self,
        is_wanted: impl FnOnce(StatusCode) -> bool,
        request: RequestBuilder,
        patience: Duration,
    ) -> Result<Response, Error> {
        let transport = |error| Error::transport(&self.base, &error);
        let request = request
            .headers(self.token.iter().map(|it| (header::AUTHORIZATION, it.clone())).collect());
        let exchange = async {
            let response = request.send().await.map_err(transport)?;
            let status = response.status();
            if is_wanted(status) {
                return Ok(response);
            }
            let retry_after = response.headers().get(header::RETRY_AFTER);
            let retry_after = retry_after.and_then(|it| it.to_str().ok()?.parse().ok());
            match serde_json::from_slice::<ApiError>(&response.bytes().await.map_err(transport)?) {
                Ok(error) => {
                    Err(Error::Node { error, retry_after: retry_after.map(Duration::from_secs) })
                }
                // A proxy says so while the node behind it is down, slow or busy.
                Err(_) if status.is_server_error() || matches!(status.as_u16(), 408 | 429) => {
                    Err(Error::interrupted(&self.base, format!("HTTP status {status}")))
                }
                Err(_) => Err(Error::reply(&self.base, format!("HTTP status {status}"))),
            }
        };
        let silence = || Error::interrupted(&self.base, format!("nothing came in {patience:?}"));
        tokio::time::timeout(patience, exchange).await.unwrap_or_else(|_| Err(silence()))
    }
}

fn keyed(request: RequestBuilder, key: Option<&str>) -> RequestBuilder {
    key.into_iter().fold(request, |request, key| request.header(IDEMPOTENCY_KEY_HEADER, key))
}

pub(crate) fn flag(name: &str, set: bool) -> (&str, Option<String>) {
    (name, set.then(|| "true".to_owned()))
}

fn timeout_setting(timeout: Option<Duration>) -> (&'static str, Option<String>) {
    ("timeout", timeout.map(|timeout| timeout.as_secs_f64().to_string()))
}

/// A node's limit applies to each of two phases: running, and waiting for a token or for peers.
fn patience(timeout: Option<Duration>) -> Duration {
    let limit = timeout.filter(|timeout| !timeout.is_zero());
    limit.map_or(SLOW, |limit| limit.saturating_mul(2).saturating_add(PROMPT))
}
