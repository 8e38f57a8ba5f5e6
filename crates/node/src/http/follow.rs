//! The routes for followers, and those that a follower has itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use meshrow_api::{ActivityKind, ApiError, Code};
use meshrow_core::follow;
use meshrow_disk::follow::Stream;

use super::activity::{ACTIVITY, listed_body};
use super::body;
use super::queues::Ends;
use super::reply::{self, Failure, Reply};
use super::routes::{App, Who};
use super::senders::{Handover, Takeover};
use crate::follower::{Order, PROCESS, refusal};
use crate::{Node, Visitor, record};

pub(super) const FOLLOW: &str = "/v1/follow";
const BINARY: &str = "application/octet-stream";

/// All other routes need a member.
const OF_FOLLOWERS: [&str; 11] = [
    ACTIVITY,
    "/v1/queries",
    "/v1/subscriptions",
    "/v1/updates",
    "/v1/schema",
    "/v1/health",
    "/v1/status",
    "/v1/digest",
    "/metrics",
    "/refresh.js",
    FOLLOW,
];

pub(super) async fn refuse_member_routes(request: Request) -> Result<Request, Failure> {
    let path = request.uri().path();
    let is_there = path == "/" || OF_FOLLOWERS.iter().any(|it| path.starts_with(it));
    if is_there { Ok(request) } else { Err(refusal().into()) }
}

pub(super) async fn serve(
    State(App { node }): State<App>,
    Extension(caller): Who,
    ends: Option<Extension<Ends>>,
    takeover: Option<Extension<Takeover>>,
    mut body: Body,
) -> Reply {
    let request = follow::Request::decode(&body::read(&mut body, body::MAX_OTHER_BYTES).await?);
    let body = match request.map_err(|error| ApiError::new(Code::BadRequest, error))? {
        follow::Request::Hello(hello) => node.greet_follower(&caller, hello).await?.into(),
        follow::Request::Ask { moment, table, ask } => {
            node.answer_follower(&caller, (moment, table), ask).await?.into()
        }
        follow::Request::Probe => follow::encode(&(node.fitness().await?, *PROCESS)).into(),
        follow::Request::Stream { place, scope } => {
            let batches = node.stream_to_follower(&caller, place, &scope)?;
            let visitor = Visitor { caller: &caller, address: ends.map(|it| it.client) };
            if let Some(Extension(takeover)) = takeover {
                return Ok(hand_over(&node, visitor, batches, takeover));
            }
            let runs =
                stream::unfold(batches, async |mut it| Some((stream::iter(it.next().await?), it)));
            listed_body((&node, visitor), (ActivityKind::Follower, ""), runs.flatten())
        }
    };
    Ok(reply::with_type(BINARY, body))
}

/// A reply of which hyper sends only the head.
fn hand_over(node: &Node, visitor: Visitor, stream: Stream, takeover: Takeover) -> Response {
    let (activities, caller) = (node.activities(), visitor.caller.clone());
    let (is_cancelled, id) = (Arc::<AtomicBool>::default(), activities.new_id());
    let flag = is_cancelled.clone();
    let _listed =
        activities.add((id, ActivityKind::Follower), visitor, move || flag.store(true, Relaxed));
    _listed.run("");
    let mut handover = Some(Handover { stream, caller, is_cancelled, _listed });
    // It is first polled once the head has been written.
    let body = stream::poll_fn(move |_| {
        handover.take().into_iter().for_each(|it| *takeover.0.lock() = Some(it));
        Poll::<Option<Result<Bytes, Infallible>>>::Pending
    });
    ([(CONNECTION, "close")], reply::with_type(BINARY, Body::from_stream(body))).into_response()
}

pub(super) async fn obey(
    State(app): State<App>,
    Extension(caller): Who,
    Path(word): Path<String>,
) -> Reply {
    let order = match &*word {
        "pause" => Order::Pause,
        "resume" => Order::Resume,
        "rewind" => Order::Rewind,
        _ => Err(ApiError::new(Code::NotFound, format!("there is no route {FOLLOW}/{word}")))?,
    };
    record::asked(&caller, &word, None);
    app.node.take_order(order).await?;
    Ok(reply::json(&app.node.status(&caller).await))
}
