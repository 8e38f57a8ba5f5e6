//! JSON replies and errors.

use std::io::{BufWriter, Write};

use axum::body::{Body, Bytes};
use axum::http::header::{CONNECTION, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use meshrow_api::{ApiError, Value, WriteReply};
use meshrow_store::Spool;
use serde::Serialize;

use crate::node::{aside_if, is_large};
use crate::{Caller, Node};

pub(super) const JSON: &str = "application/json";
pub(super) const NDJSON: &str = "application/x-ndjson";
/// Most replies to writes are shorter.
const USUAL_BYTES: usize = 1 << 10;

/// What a route returns.
pub(super) type Reply = Result<Response, Failure>;

/// An error on its way to the client.
pub(super) struct Failure(pub ApiError);

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        failure(&self.0, &self.0)
    }
}

pub(super) fn with_type(content_type: &'static str, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub(super) fn json(body: &impl Serialize) -> Response {
    with_type(JSON, to_json(body))
}

fn to_json(body: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    serde_json::to_writer(&mut bytes, body).expect("replies have only string keys");
    bytes.push(b'\n');
    bytes
}

/// Sends `body` with the status and headers that `error` calls for.
pub(super) fn failure(error: &ApiError, body: &impl Serialize) -> Response {
    let mut response = json(body);
    *response.status_mut() = StatusCode::from_u16(meshrow_api::http_status(error.code))
        .unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    if Caller::is_refusal(error) {
        *response.status_mut() = StatusCode::FORBIDDEN;
    }
    if error.code.is_retryable() {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

/// Also closes a connection of HTTP/1. Each stream comes with one, and refused ones must not use up the node's.
pub(super) fn last_failure(error: &ApiError) -> Response {
    let mut response = failure(error, error);
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

/// A write's reply. Corrosion's clients look for a failure's message in `results`.
pub(super) fn of_write(outcome: Result<Bytes, ApiError>) -> Response {
    #[derive(Serialize)]
    struct Failed<'a> {
        #[serde(flatten)]
        error: &'a ApiError,
        results: [serde_json::Value; 1],
        time: f64,
    }
    match outcome {
        Ok(body) => with_type(JSON, body),
        Err(error) => {
            let results = [serde_json::json!({ "error": error.error })];
            failure(&error, &Failed { error: &error, results, time: 0.0 })
        }
    }
}

/// The body of the reply to a write that has succeeded.
pub(super) fn written(reply: WriteReply, node: &Node) -> Bytes {
    let cells = reply.results.iter().flat_map(|result| result.rows.iter().flatten().flatten());
    let sizes = reply.results.iter().map(size_of_val).chain(cells.map(Value::size));
    let is_large = is_large(sizes);
    aside_if(is_large, move || {
        // It is too late to refuse, even if the disk is full.
        let spooled = is_large.then(|| spooled(&reply, node.spool()).ok()).flatten();
        spooled.unwrap_or_else(|| to_json(&reply).into())
    })
}

fn spooled(body: &impl Serialize, spool: Spool) -> std::io::Result<Bytes> {
    let mut out = BufWriter::new(spool);
    serde_json::to_writer(&mut out, body)?;
    out.write_all(b"\n")?;
    out.into_inner()?.finish()
}
