//! The routes that list and cancel what a node is doing, and the streams that can be cancelled.

use std::sync::Arc;
use std::task::{Poll, Waker};

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt};
use meshrow_api::{Activities, ActivityKind, ApiError, Code};
use parking_lot::Mutex;

use super::reply::{Reply, json};
use super::routes::{App, Who};
use crate::{Listed, Node, Visitor};

pub(super) const ACTIVITY: &str = "/v1/activity";
const LAST_LINE: &str = "{\"error\":\"this stream was cancelled\"}\n";

pub(super) async fn list(State(app): State<App>, Extension(caller): Who) -> Reply {
    Ok(json(&Activities { activity: app.node.activities().list(&caller) }))
}

pub(super) async fn cancel(
    State(app): State<App>,
    Extension(caller): Who,
    Path(id): Path<String>,
) -> Reply {
    match id.parse().ok().filter(|id| app.node.activities().cancel(&caller, *id)) {
        Some(id) => Ok(json(&serde_json::json!({ "cancelled": id }))),
        None => Err(ApiError::new(Code::NotFound, format!("this token sees no activity {id:?}")))?,
    }
}

struct Open {
    source: BoxStream<'static, Bytes>,
    waker: Option<Waker>,
    _listed: Listed,
}

/// A body that is listed while it lasts. Cancelling drops its source at once, even if its client reads
/// nothing. Between two lines it then ends with an error's line, and anywhere else it breaks off.
pub(super) fn listed_body(
    (node, visitor): (&Node, Visitor),
    (kind, sql): (ActivityKind, &str),
    source: impl Stream<Item = Bytes> + Send + 'static,
) -> Body {
    let (activities, open) = (node.activities(), Arc::new(Mutex::new(None::<Open>)));
    let weak = Arc::downgrade(&open);
    let cancel = move || {
        let closed = weak.upgrade().and_then(|open| open.lock().take());
        closed.and_then(|it| it.waker).into_iter().for_each(Waker::wake);
    };
    {
        // A cancellation that comes at once waits for this.
        let mut open = open.lock();
        let listed = activities.add((activities.new_id(), kind), visitor, cancel);
        listed.run(sql);
        *open = Some(Open { source: source.boxed(), waker: None, _listed: listed });
    }
    let has_lines = kind != ActivityKind::Follower;
    let (mut is_between_lines, mut is_over) = (has_lines, false);
    Body::from_stream(stream::poll_fn(move |cx| match &mut *open.lock() {
        Some(Open { source, waker, .. }) => {
            waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
            let chunk = std::task::ready!(source.poll_next_unpin(cx));
            is_between_lines = has_lines && chunk.as_ref().is_some_and(|it| it.ends_with(b"\n"));
            Poll::Ready(chunk.map(Ok))
        }
        None if std::mem::replace(&mut is_over, true) => Poll::Ready(None),
        None if is_between_lines => Poll::Ready(Some(Ok(LAST_LINE.into()))),
        None => Poll::Ready(Some(Err(axum::Error::new("it was cancelled")))),
    }))
}
