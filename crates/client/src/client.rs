//! The client itself: queries, writes and schema changes.

use std::time::Duration;

use meshrow_api::{
    ApiError, IDEMPOTENCY_KEY_HEADER, KEY_NOT_RUN, Level, MigrationReply, SchemaReply, Statement,
    TEXT_BYTES_HEADER, Waited, WriteReply,
};
use reqwest::header::HeaderValue;
use reqwest::{RequestBuilder, Response, StatusCode, Url, header};
use serde::de::DeserializeOwned;

use crate::lines::Lines;
use crate::subscription::Queries;
use crate::{Error, Rows, Subscription, tls};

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
    access_token: Option<HeaderValue>,
}

/// How a query runs.
#[derive(Clone, Debug, Default)]
pub struct QueryOptions {
    /// Wait until the node holds the write that returned this token.
    pub after: Option<String>,
    /// In place of the node's time limit.
    pub timeout: Option<Duration>,
    pub level: Level,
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
    /// [`new_key`] makes the best ones.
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
    /// The regions whose members do not count.
    pub except_regions: Vec<String>,
    /// In place of the node's time limit.
    pub timeout: Option<Duration>,
}

impl QueryOptions {
    /// Options to read a write that was made on any node.
    pub fn after(token: impl Into<String>) -> Self {
        Self { after: Some(token.into()), ..Self::default() }
    }

    /// Options to read every acknowledged write to a linearizable table.
    pub fn linearizable() -> Self {
        Self { level: Level::Linearizable, ..Self::default() }
    }
}

impl WriteOptions {
    /// Options for a write that survives the loss of its node.
    pub fn strict() -> Self {
        Self { strict: Some(true), ..Self::default() }
    }
}

/// A fresh idempotency key. It is a UUIDv7, which carries its time, so even a node that has just lost
/// its disk can tell that it is new.
pub fn new_key() -> String {
    uuid::Uuid::now_v7().to_string()
}

impl Client {
    /// A client of the node at `url`, or at `HOST:PORT`. It connects at the first call.
    ///
    /// For `https` it trusts the system's certificates, or those in the file `SSL_CERT_FILE`. It
    /// reads them again before it refuses a node's.
    pub fn new(url: &str) -> Result<Self, Error> {
        let whole = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let base = Url::parse(&whole).ok().filter(|base| matches!(base.scheme(), "http" | "https"));
        let base = base.ok_or_else(|| Error::Url(url.to_owned()))?;
        // A node is near its clients, and a proxy meant for the internet could not reach it.
        let http = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
        let http = http.tls_backend_preconfigured(tls::config()).build();
        Ok(Self {
            http: http.map_err(|error| Error::transport(&base, &error))?,
            base,
            access_token: None,
        })
    }

    /// Sends an access token, from the node's tokens file, with every call.
    pub fn with_access_token(self, token: &str) -> Result<Self, Error> {
        let mut token: HeaderValue =
            format!("Bearer {}", token.trim()).try_into().map_err(|_| Error::AccessToken)?;
        token.set_sensitive(true);
        Ok(Self { access_token: Some(token), ..self })
    }

    /// Gives up on one of this client's calls after `patience`, as if its connection had broken.
    pub async fn within<T>(
        &self,
        patience: Duration,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let silence = || Error::interrupted(&self.base, format!("nothing came in {patience:?}"));
        tokio::time::timeout(patience, call).await.unwrap_or_else(|_| Err(silence()))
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
        let level = (options.level != Level::Local).then(|| options.level.name().to_owned());
        let settings =
            [("after", options.after.clone()), ("level", level), timeout_setting(options.timeout)];
        let request = self.http.post(self.url(&["queries"], &settings)).json(&statement.into());
        let (request, patience) =
            (request.header(TEXT_BYTES_HEADER, "true"), patience(options.timeout));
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
        patience: Duration,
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
        let response = self.send(request, patience).await?;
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

    /// [`execute_with`](Self::execute_with), under a [new key](new_key) unless `options` have one. If
    /// the write [may have committed](Error::may_have_committed), its key is left in `options`, and the
    /// same call is then a safe retry.
    ///
    /// A node refuses a new key if its clock or this machine's is wrong. The write then goes without one.
    pub async fn execute_keyed(
        &self,
        statements: &[Statement],
        options: &mut WriteOptions,
    ) -> Result<WriteReply, Error> {
        if options.idempotency_key.is_some() {
            return self.execute_with(statements, options).await;
        }
        let key = new_key();
        let refusal = format!("{key:?} {KEY_NOT_RUN}");
        let keyed = WriteOptions { idempotency_key: Some(key), ..options.clone() };
        match self.execute_with(statements, &keyed).await {
            Err(Error::Node { error, .. }) if error.error.contains(&refusal) => {
                self.execute_with(statements, options).await
            }
            Err(error) if error.may_have_committed() => {
                *options = keyed;
                Err(error)
            }
            outcome => outcome,
        }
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
            list("except", &options.except),
            list("except_region", &options.except_regions),
            timeout_setting(options.timeout),
        ];
        let request = self.http.get(self.url(&["wait"], &settings));
        let patience = patience(options.timeout);
        let is_answer =
            |status: StatusCode| status.is_success() || status == StatusCode::GATEWAY_TIMEOUT;
        self.json(self.send_for(is_answer, request.timeout(patience), patience).await?).await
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

    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        patience: Duration,
    ) -> Result<T, Error> {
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
        let request = request.headers(
            self.access_token.iter().map(|it| (header::AUTHORIZATION, it.clone())).collect(),
        );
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
        self.within(patience, exchange).await
    }
}

fn keyed(request: RequestBuilder, key: Option<&str>) -> RequestBuilder {
    key.into_iter().fold(request, |request, key| request.header(IDEMPOTENCY_KEY_HEADER, key))
}

pub(crate) fn flag(name: &str, set: bool) -> (&str, Option<String>) {
    (name, set.then(|| "true".to_owned()))
}

pub(crate) fn list(name: &'static str, values: &[String]) -> (&'static str, Option<String>) {
    (name, (!values.is_empty()).then(|| values.join(",")))
}

pub(crate) fn timeout_setting(timeout: Option<Duration>) -> (&'static str, Option<String>) {
    ("timeout", timeout.map(|timeout| timeout.as_secs_f64().to_string()))
}

/// A node's limit applies to each of two phases: running, and waiting for a token or for peers.
pub(crate) fn patience(timeout: Option<Duration>) -> Duration {
    let limit = timeout.filter(|timeout| !timeout.is_zero());
    limit.map_or(SLOW, |limit| limit.saturating_mul(2).saturating_add(PROMPT))
}
