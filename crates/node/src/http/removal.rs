//! Ends the connections and the streams of access tokens that a reload has removed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::reply::NDJSON;
use crate::{Node, User};

const LAST_LINE: &str =
    "{\"error\":\"start over: this access token has been removed or changed\"}\n";

/// Whose requests a connection has carried. Behind a proxy they may be several.
#[derive(Default)]
pub(super) struct Users(Mutex<Vec<Arc<User>>>);

impl Users {
    pub fn add(&self, user: &Arc<User>) {
        let mut users = self.0.lock();
        if !users.iter().any(|known| Arc::ptr_eq(known, user)) {
            users.retain(|known| !known.is_removed());
            users.push(user.clone());
        }
    }

    pub fn are_removed(&self) -> bool {
        let users = self.0.lock();
        !users.is_empty() && users.iter().all(|user| user.is_removed())
    }
}

/// If the reply is a stream, has it end with its user. Between two lines it ends with an error's line.
/// Anywhere else it breaks off, so that no client takes a part for the whole.
pub(super) fn bound(reply: Response, user: Option<(Node, Arc<User>)>) -> Response {
    let Some((node, user)) = user.filter(|_| reply.body().size_hint().exact().is_none()) else {
        return reply;
    };
    let has_lines = reply.headers().get(CONTENT_TYPE).is_some_and(|it| it == NDJSON);
    let (mut reloads, own) = (node.reloads(), user.clone());
    let removal = async move { drop(reloads.wait_for(|_| own.is_removed()).await) };
    let is_between_lines = Arc::new(AtomicBool::new(has_lines));
    let noted = is_between_lines.clone();
    let note = move |chunk: &Bytes| noted.store(has_lines && chunk.ends_with(b"\n"), Relaxed);
    let last = std::iter::once_with(move || {
        let line = is_between_lines.load(Relaxed).then_some(LAST_LINE.into());
        user.is_removed().then(|| line.ok_or_else(|| axum::Error::new("its token was removed")))
    });
    reply.map(|body| {
        let chunks = body.into_data_stream().inspect_ok(note).take_until(removal);
        Body::from_stream(chunks.chain(stream::iter(last.flatten())))
    })
}
