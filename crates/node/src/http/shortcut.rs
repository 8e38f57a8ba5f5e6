//! Answers a run of small queries and transactions over HTTP/1.1, without hyper or the router.
//!
//! Those cost about as much as a lookup does. But a proxy sends the same head each time, except for
//! the body's length, so a head that has been let in once only needs comparing. A connection comes
//! here after hyper has answered one of those on it, and goes back at any other kind of request.
//! `journal/quick-reads.md` has the gain.

use std::cell::RefCell;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING, UPGRADE};
use axum::http::{Method, Request, Version};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use meshrow_store::budget::{self, LONG_REPLY_BYTES, Sending};
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::time::timeout;

use super::confirmed::take_piece;
use super::connection::Connection;
use super::reply::{self, Failure, JSON, NDJSON};
use super::routes::{Asking, QUERIES, TRANSACTIONS, transaction_options};
use super::wire::{Stream, Wire};
use super::{body, guard};
use crate::{Access, RequestKind, WriteOptions};

/// Of a request's head, of its body, and of a reply that is copied behind its own head.
const MOST_BYTES: usize = 16 << 10;
const MOST_HEADERS: usize = 32;
/// Some clients send a request in two parts. One that takes longer than this is left to hyper.
const PATIENCE: Duration = Duration::from_millis(100);

/// The length of the request's body, if it is one for the shortcut. Any doubt about where it ends, or
/// about what follows it, is left to hyper.
pub(super) fn body_bytes<B>(request: &Request<B>) -> Option<usize> {
    let suits = [QUERIES, TRANSACTIONS].contains(&request.uri().path())
        && request.method() == Method::POST
        && is_plain(request);
    let mut lengths = suits.then(|| request.headers().get_all(CONTENT_LENGTH))?.into_iter();
    let (length, rest) = take_length(lengths.next()?.as_bytes())?;
    (rest.is_empty() && lengths.next().is_none()).then_some(length)
}

/// Whether it is of HTTP/1.1, and asks for nothing that bears on its connection.
pub(super) fn is_plain<B>(request: &Request<B>) -> bool {
    let headers = request.headers();
    request.version() == Version::HTTP_11
        && ![TRANSFER_ENCODING, EXPECT, UPGRADE].iter().any(|name| headers.contains_key(name))
        && (headers.get_all(CONNECTION).iter())
            .all(|it| it.as_bytes().eq_ignore_ascii_case(b"keep-alive"))
}

/// The number that these bytes begin with, and the rest of them.
fn take_length(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let (digits, rest) = bytes.split_at(bytes.iter().take_while(|it| it.is_ascii_digit()).count());
    let length = str::from_utf8(digits).ok()?.parse().ok()?;
    (length <= MOST_BYTES).then_some((length, rest))
}

pub(super) struct Shortcut<'a> {
    connection: &'a Connection,
    reloads: watch::Receiver<Arc<Access>>,
    known: Option<Known>,
    out: Vec<u8>,
}

/// A head that was let in: its bytes on each side of the body's length, and what they ask.
struct Known {
    before: Box<[u8]>,
    after: Box<[u8]>,
    ask: Ask,
}

enum Ask {
    Query(Asking),
    Write(WriteOptions),
}

/// What the unread bytes begin with.
enum Next {
    /// A request with the known head, and these lengths.
    Known {
        head: usize,
        body: usize,
    },
    Partial,
    Other,
}

impl Known {
    fn find(&self, bytes: &[u8]) -> Option<Next> {
        let (body, rest) = take_length(bytes.strip_prefix(&*self.before)?)?;
        let rest = rest.strip_prefix(&*self.after)?;
        let head = bytes.len() - rest.len();
        Some(if rest.len() < body { Next::Partial } else { Next::Known { head, body } })
    }
}

impl<'a> Shortcut<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, reloads: connection.node.reloads(), known: None, out: Vec::new() }
    }

    /// Returns at a request that is not for it, with that unread, or with `None` as the connection ends.
    pub async fn serve(&mut self, wire: &mut Wire<'_, impl Stream>) -> Option<()> {
        let connection = self.connection;
        loop {
            if wire.unread.is_empty() {
                connection.hear(wire).await?;
            }
            match self.next(&wire.unread) {
                Next::Known { head, body } => {
                    self.answer(wire, head, body).await?;
                    if !wire.unread.is_empty() {
                        // A client that sends many at once must not keep the thread.
                        tokio::task::yield_now().await;
                    }
                }
                Next::Partial => match timeout(PATIENCE, wire.read_more()).await {
                    Ok(is_there) => is_there.then_some(())?,
                    Err(_) => return Some(()),
                },
                Next::Other => return Some(()),
            }
        }
    }

    fn next(&mut self, bytes: &[u8]) -> Next {
        let is_current = self.reloads.has_changed().is_ok_and(|it| !it);
        let known = self.known.as_ref().filter(|_| is_current).and_then(|it| it.find(bytes));
        known.or_else(|| self.learn(bytes)).unwrap_or(Next::Other)
    }

    /// A request that must be refused is left to hyper too.
    fn learn(&mut self, bytes: &[u8]) -> Option<Next> {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut parsed = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(end) = parsed.parse(bytes).ok()? else {
            return (bytes.len() < MOST_BYTES).then_some(Next::Partial);
        };
        let may_suit = |it: &&str| it.starts_with(QUERIES) || it.starts_with(TRANSACTIONS);
        let target = parsed.path.filter(|it| may_suit(it) && end <= MOST_BYTES)?;
        let version = (parsed.version? == 1).then_some(Version::HTTP_11)?;
        let begun = Request::builder().method(parsed.method?).uri(target).version(version);
        let request = parsed.headers.iter().fold(begun, |all, it| all.header(it.name, it.value));
        let request = request.body(()).ok().filter(|it| body_bytes(it).is_some())?;
        self.known = None;
        let access = self.reloads.borrow_and_update().clone();
        let user = guard::admit(&access, &request, || {}).ok()?;
        let user = user.inspect(|user| self.connection.users.add(user));
        let caller = user.map(|it| it.caller.clone()).unwrap_or_default();
        let digits = parsed.headers.iter().find(|it| CONTENT_LENGTH == it.name)?.value;
        let at = digits.as_ptr().addr() - bytes.as_ptr().addr();
        let (before, after) = (bytes[..at].into(), bytes[at + digits.len()..end].into());
        let ask = match request.uri().path() {
            QUERIES => {
                Asking::new((caller, self.connection.address()), request.uri(), request.headers())
                    .map(Ask::Query)
            }
            _ => transaction_options(caller, request.uri(), request.headers()).map(Ask::Write),
        };
        self.known.insert(Known { before, after, ask: ask.ok()? }).find(bytes)
    }

    async fn answer(
        &mut self,
        wire: &mut Wire<'_, impl Stream>,
        head: usize,
        body: usize,
    ) -> Option<()> {
        let (began, node) = (Instant::now(), &self.connection.node);
        let ask = &self.known.as_ref()?.ask;
        let outcome = match ask {
            Ask::Query(asking) => {
                let parsed = body::statement_in(&wire.unread[head..][..body]);
                let work = pin!(async {
                    let (statement, _room) = parsed?;
                    let lines = asking.answer(node, statement).await?;
                    if lines.len() >= LONG_REPLY_BYTES {
                        budget::check_long_reply()?;
                    }
                    Ok(lines)
                });
                attend(wire, head + body, work).await?
            }
            Ask::Write(options) => {
                let parsed = body::statements_in(&wire.unread[head..][..body]);
                let work = pin!(async {
                    let (statements, _room) = parsed?;
                    node.write(statements, options).await.map(|it| reply::written(it, node))
                });
                attend(wire, head + body, work).await?
            }
        };
        let (kind, content_type, failure): (_, _, fn(_) -> _) = match ask {
            Ask::Query(_) => (RequestKind::HttpQuery, NDJSON, |it| Failure(it).into_response()),
            Ask::Write(_) => (RequestKind::HttpWrite, JSON, |it| reply::of_write(Err(it))),
        };
        self.out.clear();
        let body = match outcome {
            Ok(body) => {
                kind.count(began, None);
                self.put(&["HTTP/1.1 200 OK\r\ncontent-type: ", content_type, "\r\n"]);
                body
            }
            Err(error) => Box::pin(self.begin_failure(failure(error), kind, began)).await?,
        };
        self.send(&mut wire.stream, body).await
    }

    /// Gives the body.
    async fn begin_failure(
        &mut self,
        failure: Response,
        kind: RequestKind,
        began: Instant,
    ) -> Option<Bytes> {
        let (head, body) = failure.into_parts();
        kind.count(began, Some(head.status.as_str()));
        self.put(&["HTTP/1.1 ", &head.status.to_string(), "\r\n"]);
        for (name, value) in &head.headers {
            self.put(&[name.as_str(), ": ", value.to_str().ok()?, "\r\n"]);
        }
        Some(body.collect().await.ok()?.to_bytes())
    }

    fn put(&mut self, parts: &[&str]) {
        parts.iter().for_each(|part| self.out.extend_from_slice(part.as_bytes()));
    }

    /// Ends the head that has been begun, and sends the reply.
    async fn send(&mut self, stream: &mut impl Stream, mut body: Bytes) -> Option<()> {
        let is_last = self.connection.is_closing();
        if is_last {
            self.put(&["connection: close\r\n"]);
        }
        self.put(&["content-length: ", itoa::Buffer::new().format(body.len()), "\r\ndate: "]);
        with_date(|date| self.put(&[date, "\r\n\r\n"]));
        if body.len() <= MOST_BYTES {
            self.out.extend_from_slice(&take_piece(&mut body).ok()?);
        }
        stream.write_all(&self.out).await.ok()?;
        while !body.is_empty() {
            let _sending = Sending::begin();
            stream.write_all(&take_piece(&mut body).ok()?).await.ok()?;
        }
        stream.flush().await.ok()?;
        if is_last {
            return stream.shutdown().await.ok().and(None);
        }
        Some(())
    }
}

/// Passes over a request of this length, and waits for its `work`. That is given up if the client leaves.
async fn attend<T>(
    wire: &mut Wire<'_, impl Stream>,
    length: usize,
    work: Pin<&mut impl Future<Output = T>>,
) -> Option<T> {
    wire.unread.advance(length);
    let hang_up = async {
        if !wire.unread.is_empty() || wire.read_more().await {
            std::future::pending().await
        }
    };
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        () = hang_up => None,
    }
}

fn with_date(work: impl FnOnce(&str)) {
    thread_local!(static DATE: RefCell<(i64, String)> = const { RefCell::new((0, String::new())) });
    #[cfg(target_os = "linux")]
    let clock = rustix::time::ClockId::RealtimeCoarse;
    #[cfg(not(target_os = "linux"))]
    let clock = rustix::time::ClockId::Realtime;
    let now = rustix::time::clock_gettime(clock).tv_sec;
    DATE.with_borrow_mut(|(second, date)| {
        if *second != now || date.is_empty() {
            let time = std::time::UNIX_EPOCH + Duration::from_secs(now.max(0).cast_unsigned());
            (*second, *date) = (now, httpdate::fmt_http_date(time));
        }
        work(date);
    });
}
