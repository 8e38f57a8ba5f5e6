//! JSON replies and errors.

use axum::body::Body;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use meshrow_api::{ApiError, Value, WriteReply};
use serde::Serialize;

use crate::Caller;
use crate::node::{aside_if, is_large};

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
    let mut response = Response::new(super::confirmed::body(body.into()));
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

/// A write's reply. Corrosion's clients look for a failure's message in `results`.
pub(super) fn of_write(outcome: Result<WriteReply, ApiError>) -> Response {
    #[derive(Serialize)]
    struct Failed<'a> {
        #[serde(flatten)]
        error: &'a ApiError,
        results: [serde_json::Value; 1],
        time: f64,
    }
    match outcome {
        Ok(reply) => with_type(JSON, written(reply)),
        Err(error) => {
            let results = [serde_json::json!({ "error": error.error })];
            failure(&error, &Failed { error: &error, results, time: 0.0 })
        }
    }
}

/// The body of the reply to a write that has succeeded.
pub(super) fn written(reply: WriteReply) -> Vec<u8> {
    let cells = reply.results.iter().flat_map(|result| result.rows.iter().flatten().flatten());
    let sizes = reply.results.iter().map(size_of_val).chain(cells.map(Value::size));
    aside_if(is_large(sizes), move || to_json(&reply))
}
