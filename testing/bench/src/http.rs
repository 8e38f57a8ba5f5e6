//! A lean client for the routes that Meshrow and Corrosion share.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use meshrow_api::{QueryEvent, Status, Value};
use meshrow_workload::Statement;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::connect::{Connector, as_request};

/// How long a reply may take. A paused node holds its requests until it is resumed.
const REPLY_TIMEOUT: Duration = Duration::from_secs(120);
/// For the routes that scan or index whole tables.
const SLOW_TIMEOUT: Duration = Duration::from_secs(600);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a node may go on saying "busy, nothing written" before the client gives up.
const RETRY_FOR: Duration = Duration::from_secs(60);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Write,
    StrictWrite,
    Query,
    Scan,
    Migrate,
    SlowMigrate,
    Status,
    Health,
    Digest,
    Members,
}

/// In the order of [`Route`].
const PATHS: [&str; 10] = [
    "/v1/transactions",
    "/v1/transactions?strict=true",
    "/v1/queries",
    "/v1/queries?timeout=600",
    "/v1/migrations",
    "/v1/migrations?timeout=600",
    "/v1/status?brief",
    "/v1/health",
    "/v1/digest",
    "/v1/members",
];

pub(crate) struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
}

impl Reply {
    /// The node did nothing and asks to be tried later.
    pub fn is_busy(&self) -> bool {
        matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
    }

    pub fn describe(&self) -> String {
        let start = &self.body[..self.body.len().min(300)];
        format!("{}: {}", self.status, String::from_utf8_lossy(start).trim())
    }

    pub fn ok(self) -> Result<Bytes> {
        ensure!(self.status.is_success(), "{}", self.describe());
        Ok(self.body)
    }
}

/// One node's HTTP interface, over connections that are kept open.
pub(crate) struct Endpoint {
    client: Client<Connector, Full<Bytes>>,
    uris: Vec<Uri>,
}

impl Endpoint {
    pub fn new(url: &str) -> Result<Self> {
        ensure!(url.starts_with("http://"), "`{url}` is not an http:// URL");
        let uri = |path| format!("{}{path}", url.trim_end_matches('/')).parse();
        let uris = PATHS.into_iter().map(uri).collect::<Result<_, _>>();
        let uris = uris.with_context(|| format!("`{url}` is not a URL"))?;
        Ok(Self::at(uris))
    }

    /// The same node, over connections of its own.
    pub fn separate(&self) -> Self {
        Self::at(self.uris.clone())
    }

    fn at(uris: Vec<Uri>) -> Self {
        let client =
            Client::builder(TokioExecutor::new()).pool_idle_timeout(None).build(Connector::new());
        Self { client, uris }
    }

    /// Opens about this many connections. A node that does not answer is dialled when it is needed.
    pub async fn warm(&self, connections: usize) {
        join_all((0..connections).map(|_| self.is_healthy())).await;
    }

    /// Sends a request and returns as soon as the reply's head is in.
    pub async fn open(&self, route: Route, body: Bytes) -> Result<Response<Incoming>> {
        let mut request = Request::new(Full::new(body));
        *request.uri_mut() = self.uris[route as usize].clone();
        if !matches!(route, Route::Status | Route::Health | Route::Digest | Route::Members) {
            *request.method_mut() = Method::POST;
            request
                .headers_mut()
                .insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        Ok(as_request(self.client.request(request)).await?)
    }

    pub async fn send(&self, route: Route, body: Bytes) -> Result<Reply> {
        let exchange = async { collect(self.open(route, body).await?).await };
        let limit = match route {
            Route::Status | Route::Health => STATUS_TIMEOUT,
            Route::Scan | Route::SlowMigrate | Route::Digest => SLOW_TIMEOUT,
            _ => REPLY_TIMEOUT,
        };
        timeout(limit, exchange).await.context("no reply in time")?
    }

    /// Sends again for as long as the node is busy, as a patient client would.
    pub async fn insist(&self, route: Route, body: Bytes) -> Result<Reply> {
        let give_up = Instant::now() + RETRY_FOR;
        let mut pause = Duration::from_millis(5);
        loop {
            let reply = self.send(route, body.clone()).await?;
            if !reply.is_busy() || Instant::now() > give_up {
                return Ok(reply);
            }
            sleep(pause).await;
            pause = LONGEST_RETRY_PAUSE.min(pause * 2);
        }
    }

    pub async fn execute(&self, statements: &[Statement]) -> Result<()> {
        self.insist(Route::Write, json(&statements)).await?.ok().map(drop)
    }

    pub async fn migrate(&self, ddl: &[String]) -> Result<()> {
        self.insist(Route::SlowMigrate, json(&ddl)).await?.ok().map(drop)
    }

    /// A query that may read whole tables.
    pub async fn scan(&self, sql: &str) -> Result<Vec<Vec<Value>>> {
        rows(&self.insist(Route::Scan, json(&sql)).await?.ok()?)
    }

    /// The integers in the reply to such a query.
    pub async fn count(&self, sql: &str) -> Result<Vec<i64>> {
        Ok(integers(&self.scan(sql).await?))
    }

    pub async fn query(&self, statement: &Statement) -> Result<Vec<Vec<Value>>> {
        rows(&self.send(Route::Query, json(statement)).await?.ok()?)
    }

    /// The integers in a query's reply, row after row.
    pub async fn integers(&self, statement: &Statement) -> Result<Vec<i64>> {
        Ok(integers(&self.query(statement).await?))
    }

    /// `None` from a server that has no status route, as Corrosion has not.
    pub async fn status(&self) -> Result<Option<Status>> {
        let reply = self.send(Route::Status, Bytes::new()).await?;
        if reply.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        Ok(Some(serde_json::from_slice(&reply.ok()?)?))
    }

    pub async fn is_healthy(&self) -> bool {
        self.send(Route::Health, Bytes::new()).await.and_then(Reply::ok).is_ok()
    }
}

pub(crate) async fn collect(response: Response<Incoming>) -> Result<Reply> {
    let status = response.status();
    Ok(Reply { status, body: response.into_body().collect().await?.to_bytes() })
}

pub(crate) fn json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("statements are plain data").into()
}

fn integers(rows: &[Vec<Value>]) -> Vec<i64> {
    rows.iter().flatten().filter_map(Value::as_i64).collect()
}

/// The rows of a query's reply, which must be complete.
pub(crate) fn rows(body: &[u8]) -> Result<Vec<Vec<Value>>> {
    let mut rows = Vec::new();
    for event in serde_json::Deserializer::from_slice(body).into_iter() {
        match event.context("the reply is not a query's")? {
            QueryEvent::Row(_, cells) => rows.push(cells),
            QueryEvent::EndOfQuery { .. } => return Ok(rows),
            QueryEvent::Error(error) => bail!("{error}"),
            _ => {}
        }
    }
    bail!("the reply was cut short")
}
