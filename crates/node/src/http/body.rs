//! Reads a request's JSON within the limits on size and memory.

use std::fmt;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming, SizeHint};
use meshrow_api::{ApiError, Code, PlainStatement, Statement};
use meshrow_store::budget::{self, Reservation};
use serde::de::{self, Deserialize, DeserializeOwned, Deserializer as _, SeqAccess, Visitor};
use serde_json::Deserializer;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::unheeded::Tally;

pub(super) const MAX_TRANSACTION_BYTES: usize = 256 << 20;
pub(super) const MAX_OTHER_BYTES: usize = 16 << 20;
/// A request up to this size is parsed on the thread that read it.
const SMALL_BYTES: usize = 64 << 10;
/// A body is in memory this many times: as it came, as it is being parsed, and as values.
const COPIES: usize = 3;
/// About what a statement's result takes, in memory and then as JSON.
const RESULT_BYTES: usize = 256;
const STALL_TIME: Duration = Duration::from_secs(30);
/// A refused body is still read, so that its sender sees the reply and not a reset. That ends after a
/// silence of this length, or after so many bytes.
const LINGER_SILENCE: Duration = Duration::from_secs(10);
const LINGER_BYTES: u64 = 16 << 30;

/// Also gives room to work on it. Keep that until the request is done.
pub(super) async fn statement(body: Body) -> Result<(Statement, Reservation), ApiError> {
    read_with(body, MAX_OTHER_BYTES, parse_statement).await
}

/// The same for a small body that has arrived whole.
pub(super) fn statement_in(bytes: &[u8]) -> Result<(Statement, Reservation), ApiError> {
    parse_within_budget(bytes, parse_statement)
}

fn parse_statement(json: &[u8]) -> Result<(Statement, Reservation), ApiError> {
    let mut parser = Deserializer::from_slice(json);
    let statement = Statement::deserialize(&mut parser).and_then(|it| parser.end().map(|()| it));
    let statement = statement.map_err(|error| malformed("one statement", error))?;
    refuse_counts(std::slice::from_ref(&statement))?;
    room_for(std::slice::from_ref(&statement)).map(|room| (statement, room))
}

/// For every request but a transaction, which alone would heed them.
pub(super) fn refuse_counts(statements: &[Statement]) -> Result<(), ApiError> {
    let Some(at) = statements.iter().position(|it| it.expect_rows.is_some()) else { return Ok(()) };
    let error = ApiError::new(Code::BadRequest, "only a transaction takes `expect_rows`");
    Err(ApiError { statement: Some(at), ..error })
}

/// Like [`statement`], for an array of them.
pub(super) async fn statements(
    body: Body,
    limit: usize,
) -> Result<(Vec<Statement>, Reservation), ApiError> {
    read_with(body, limit, parse_statements).await
}

/// The same for a small body that has arrived whole.
pub(super) fn statements_in(bytes: &[u8]) -> Result<(Vec<Statement>, Reservation), ApiError> {
    parse_within_budget(bytes, parse_statements)
}

fn parse_statements(json: &[u8]) -> Result<(Vec<Statement>, Reservation), ApiError> {
    const EXPECTED: &str = "an array of statements";
    // The parser would check each string by itself.
    let json = str::from_utf8(json).map_err(|error| malformed(EXPECTED, error))?;
    let mut shortage = None;
    let statements = match Statements::<PlainStatement>::parse(json, &mut shortage) {
        Err(_) if shortage.is_none() => Statements::<Statement>::parse(json, &mut shortage),
        outcome => outcome,
    };
    let statements = statements.map_err(|error| shortage.unwrap_or(malformed(EXPECTED, error)))?;
    room_for(&statements).map(|room| (statements, room))
}

/// A short body that is not JSON.
pub(super) async fn text(body: Body) -> Result<String, ApiError> {
    read_with(body, 1 << 20, |text| Ok(String::from_utf8_lossy(text).into())).await
}

/// Statements are looked at one by one, and their results are kept together.
fn room_for(statements: &[Statement]) -> Result<Reservation, ApiError> {
    let tokens = statements.iter().map(|it| budget::token_bytes(&it.sql)).max();
    budget::reserve(tokens.unwrap_or(0) + RESULT_BYTES * statements.len())
}

async fn read_with<T: Send + 'static>(
    mut body: Body,
    limit: usize,
    parse: fn(&[u8]) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let bytes = read(&mut body, limit).await?;
    let is_small = bytes.len() <= SMALL_BYTES;
    let parse = move || parse_within_budget(&bytes, parse);
    if is_small { parse() } else { crate::node::unblock(parse).await }
}

fn parse_within_budget<T>(
    bytes: &[u8],
    parse: fn(&[u8]) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let _room = budget::reserve((COPIES - 1) * bytes.len())?;
    parse(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes))
}

/// Takes memory only as the bytes arrive, so a client that sends nothing holds none.
pub(super) async fn read(body: &mut Body, limit: usize) -> Result<Bytes, ApiError> {
    let mut whole = Vec::new();
    loop {
        let least = whole.len().saturating_add(body.size_hint().lower() as usize);
        if least > limit {
            let message = format!("the request is over the limit of {} MiB", limit >> 20);
            return Err(ApiError::new(Code::TooLarge, message));
        }
        budget::check_rest(COPIES * least, whole.capacity())?;
        let Some(chunk) = next_chunk(body).await? else { return Ok(whole.into()) };
        if whole.is_empty() && chunk.len() <= SMALL_BYTES && body.is_end_stream() {
            return Ok(chunk);
        }
        if whole.capacity() - whole.len() < chunk.len() {
            let rest = body.size_hint().upper().map_or(usize::MAX, |rest| rest as usize);
            let more = chunk.len() + rest.min(whole.len());
            let _room = budget::reserve(whole.len() + more)?;
            whole.reserve_exact(more);
        }
        whole.extend_from_slice(&chunk);
    }
}

/// Parses statements for as long as there is memory for them, and otherwise notes why not. Each is read
/// as an `S`.
struct Statements<'a, S> {
    shortage: &'a mut Option<ApiError>,
    /// What the request takes besides its values. Without it, one that can never fit would be told to retry.
    text_bytes: usize,
    form: PhantomData<S>,
}

impl<'a, S: DeserializeOwned + Into<Statement>> Statements<'a, S> {
    fn parse(json: &str, shortage: &'a mut Option<ApiError>) -> serde_json::Result<Vec<Statement>> {
        let mut parser = Deserializer::from_str(json);
        let visitor = Self { shortage, text_bytes: (COPIES - 1) * json.len(), form: PhantomData };
        parser.deserialize_seq(visitor).and_then(|it| parser.end().map(|()| it))
    }
}

impl<'de, S: DeserializeOwned + Into<Statement>> Visitor<'de> for Statements<'_, S> {
    type Value = Vec<Statement>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut seq: A) -> Result<Self::Value, A::Error> {
        let (mut statements, mut size) = (Vec::new(), self.text_bytes);
        while let Some(statement) = seq.next_element::<S>()?.map(S::into) {
            size += statement.size();
            statements.push(statement);
            if let Err(error) = budget::check_rest(size + RESULT_BYTES * statements.len(), size) {
                return Err(de::Error::custom(self.shortage.insert(error)));
            }
        }
        Ok(statements)
    }
}

async fn next_chunk(body: &mut Body) -> Result<Option<Bytes>, ApiError> {
    match timeout(STALL_TIME, body.frame()).await {
        Ok(None) => Ok(None),
        Ok(Some(Ok(frame))) => Ok(Some(frame.into_data().unwrap_or_default())),
        Ok(Some(Err(error))) => {
            Err(ApiError::new(Code::BadRequest, format!("the request was cut short: {error}")))
        }
        Err(_) => Err(ApiError::new(Code::Timeout, "the request's body stopped arriving")),
    }
}

/// A request's body, of which the rest is still read once it is dropped. Otherwise the connection would
/// close without notice, under a client that is still sending or that will use it again.
pub(super) struct Lingering {
    rest: Option<(Incoming, Option<Arc<Tally>>)>,
    /// Its client sends it only once it is asked to, which the first read does.
    is_withheld: Option<Arc<AtomicBool>>,
}

impl Lingering {
    /// Keeps the tally until the body has ended.
    pub fn new(
        body: Incoming,
        tally: Option<Arc<Tally>>,
        is_withheld: Option<Arc<AtomicBool>>,
    ) -> Self {
        Self { rest: Some((body, tally)), is_withheld }
    }
}

impl HttpBody for Lingering {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.is_withheld.take().inspect(|it| it.store(false, Relaxed));
        self.rest.as_mut().map_or(Poll::Ready(None), |(body, _)| Pin::new(body).poll_frame(cx))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.as_ref().is_none_or(|(body, _)| body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map(|(body, _)| body.size_hint()).unwrap_or_default()
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        let Some((mut body, tally)) =
            self.rest.take_if(|(body, _)| self.is_withheld.is_none() && !body.is_end_stream())
        else {
            return;
        };
        let Ok(runtime) = Handle::try_current() else { return };
        runtime.spawn(async move {
            let (_tally, mut bytes) = (tally, 0);
            while bytes < LINGER_BYTES
                && let Ok(Some(Ok(frame))) = timeout(LINGER_SILENCE, body.frame()).await
            {
                bytes += frame.data_ref().map_or(0, Bytes::len) as u64;
            }
        });
    }
}

fn malformed(expected: &str, error: impl fmt::Display) -> ApiError {
    ApiError::new(Code::BadRequest, format!("the body must be {expected} in JSON: {error}"))
}
