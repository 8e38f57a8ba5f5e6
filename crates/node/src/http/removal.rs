//! Ends the connections and the streams of tokens that a reload has removed.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;

use super::reply::NDJSON;
use crate::{Node, User};

const LAST_LINE: &str = "{\"error\":\"start over: this token has been removed or changed\"}\n";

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

/// If the reply is a stream, has it end with its user.
pub(super) fn bound(reply: Response, user: Option<(Node, Arc<User>)>) -> Response {
    let Some((node, user)) = user.filter(|_| reply.body().size_hint().exact().is_none()) else {
        return reply;
    };
    let has_lines = reply.headers().get(CONTENT_TYPE).is_some_and(|it| it == NDJSON);
    let (mut reloads, own) = (node.reloads(), user.clone());
    let removal = async move { drop(reloads.wait_for(|_| own.is_removed()).await) };
    let last = std::iter::once_with(move || (has_lines && user.is_removed()).then_some(LAST_LINE));
    let last = stream::iter(last.flatten().map(|line| Ok(line.into())));
    reply.map(|body| Body::from_stream(body.into_data_stream().take_until(removal).chain(last)))
}
