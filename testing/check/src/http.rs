//! A plain HTTP client that never retries, and tells a request that was not sent from one without a reply.

use std::time::Duration;

use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, http::request::Builder};
use hyper_util::{
    client::legacy::{Client, Error, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde_json::{Value, json};

use crate::history::Failure;

#[derive(Clone)]
pub struct Http {
    client: Client<HttpConnector, String>,
    patience: Duration,
}

impl Http {
    pub fn new(patience: Duration) -> Http {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        // A machine that loses power closes nothing, so only a probe ends a stream from it. A node
        // that is up and has stalled its stream still answers probes, and so is still caught.
        connector.set_keepalive(Some(Duration::from_secs(2)));
        connector.set_keepalive_interval(Some(Duration::from_secs(2)));
        connector.set_connect_timeout(Some(Duration::from_secs(2)));
        Http { client: Client::builder(TokioExecutor::new()).build(connector), patience }
    }

    pub fn with_patience(&self, patience: Duration) -> Http {
        Http { patience, ..self.clone() }
    }

    pub async fn get(&self, url: &str, path: &str) -> Result<Value, Failure> {
        parse(&self.send(Request::get(format!("{url}{path}")), String::new()).await?)
    }

    /// The reply's JSON, whatever its status.
    pub async fn get_any(&self, url: &str, path: &str) -> Result<Value, Failure> {
        let response = self.request(Request::get(format!("{url}{path}")), String::new());
        parse(&self.patiently(async { text(response.await?).await }).await?)
    }

    pub async fn post(
        &self,
        url: &str,
        path: &str,
        body: &Value,
        key: Option<&str>,
    ) -> Result<Value, Failure> {
        let mut request = Request::post(format!("{url}{path}"));
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        let text = self.send(request, body.to_string()).await?;
        if text.is_empty() { Ok(Value::Null) } else { parse(&text) }
    }

    /// The reply's bytes, without the last line, which holds the time taken.
    pub async fn query_text(&self, url: &str, params: &str, sql: &str) -> Result<String, Failure> {
        Ok(self.query(url, params, sql).await?.0)
    }

    /// The same, and the token in that line.
    async fn query(
        &self,
        url: &str,
        params: &str,
        sql: &str,
    ) -> Result<(String, Option<String>), Failure> {
        let request = Request::post(format!("{url}/v1/queries{params}"));
        let mut text = self.send(request, json!(sql).to_string()).await?;
        let end = text.rfind("{\"eoq\"").ok_or_else(|| malformed("a result has no end"))?;
        let end = parse(&text.split_off(end))?;
        Ok((text, end["eoq"]["token"].as_str().map(String::from)))
    }

    /// The first cell of a query's first row.
    pub async fn cell(&self, url: &str, params: &str, sql: &str) -> Result<Value, Failure> {
        Ok(self.cell_and_token(url, params, sql).await?.0)
    }

    pub async fn cell_and_token(
        &self,
        url: &str,
        params: &str,
        sql: &str,
    ) -> Result<(Value, Option<String>), Failure> {
        let (text, token) = self.query(url, params, sql).await?;
        let cell = rows(&text)?.first().map(|row| row[0].clone());
        Ok((cell.ok_or_else(|| malformed("a result has no row"))?, token))
    }

    /// Opens a reply that streams one JSON value on each line.
    pub async fn lines(&self, url: &str, path: &str, body: &Value) -> Result<Lines, Failure> {
        let response =
            self.patiently(self.open(Request::post(format!("{url}{path}")), body.to_string()));
        Ok(Lines { body: response.await?.into_body(), buffer: Vec::new() })
    }

    async fn send(&self, request: Builder, body: String) -> Result<String, Failure> {
        self.patiently(async { text(self.open(request, body).await?).await }).await
    }

    async fn patiently<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let outcome = tokio::time::timeout(self.patience, work).await;
        outcome.map_err(|_| Failure::NoReply("the client gave up".into()))?
    }

    async fn request(&self, request: Builder, body: String) -> Result<Response<Incoming>, Failure> {
        let request = request.body(body).map_err(|_| Failure::Unreachable)?;
        let unanswered =
            |error: Error| if error.is_connect() { Failure::Unreachable } else { broke(error) };
        self.client.request(request).await.map_err(unanswered)
    }

    async fn open(&self, request: Builder, body: String) -> Result<Response<Incoming>, Failure> {
        let response = self.request(request, body).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let text = text(response).await?;
        let error = parse(&text)?;
        let field = |name: &str| error[name].as_str().map(String::from);
        Err(Failure::Error {
            code: field("code").unwrap_or_default(),
            message: field("error").unwrap_or(text),
            token: field("token"),
        })
    }
}

pub struct Lines {
    body: Incoming,
    buffer: Vec<u8>,
}

impl Lines {
    /// Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Result<Value, Failure> {
        loop {
            if let Some(end) = self.buffer.iter().position(|&byte| byte == b'\n') {
                return serde_json::from_slice(self.buffer.drain(..=end).as_slice())
                    .map_err(malformed);
            }
            let frame =
                self.body.frame().await.ok_or(Failure::NoReply("the stream ended".into()))?;
            self.buffer.extend(frame.map_err(broke)?.into_data().unwrap_or_default());
        }
    }
}

async fn text(response: Response<Incoming>) -> Result<String, Failure> {
    let body = response.into_body().collect().await.map_err(broke)?;
    String::from_utf8(body.to_bytes().into()).map_err(malformed)
}

fn broke(error: impl Into<anyhow::Error>) -> Failure {
    Failure::NoReply(format!("{:#}", error.into()))
}

/// The rows in the text of a query's reply, each an array.
pub fn rows(text: &str) -> Result<Vec<Value>, Failure> {
    text.lines().skip(1).map(|line| Ok(parse(line)?["row"][1].take())).collect()
}

fn parse(text: &str) -> Result<Value, Failure> {
    serde_json::from_str(text).map_err(malformed)
}

pub fn malformed(why: impl std::fmt::Display) -> Failure {
    Failure::Malformed(why.to_string())
}
