//! The routes of live queries.

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderValue, Uri};
use axum::response::Response;
use meshrow_api::{ApiError, QUERY_HASH_HEADER, QUERY_ID_HEADER};
use meshrow_live::{Listener, Start};

use super::body;
use super::params::Params;
use super::reply::{self, Reply};
use super::routes::App;
use crate::ReadOptions;

pub(super) async fn subscribe(State(app): State<App>, request: Request) -> Reply {
    let (head, body) = request.into_parts();
    let (mut statement, _room) = body::statement(body).await?;
    let params = Params::of(&head.uri, &["from", "skip_rows", "boundaries", "after", "timeout"])?;
    let options = ReadOptions { after: params.after()?, timeout: params.timeout()? };
    app.node.normalise(std::slice::from_mut(&mut statement), &options).await?;
    Ok(stream(app.node.subscribe(statement, start(&params)?, &options).await?))
}

pub(super) async fn resume(State(app): State<App>, Path(id): Path<String>, uri: Uri) -> Reply {
    let start = start(&Params::of(&uri, &["from", "skip_rows", "boundaries"])?)?;
    Ok(stream(app.node.resume(&id, start).await?))
}

pub(super) async fn updates(State(app): State<App>, Path(table): Path<String>, uri: Uri) -> Reply {
    let boundaries = start(&Params::of(&uri, &["boundaries"])?)?.boundaries;
    Ok(stream(app.node.updates(&table, boundaries).await?))
}

fn start(params: &Params<'_>) -> Result<Start, ApiError> {
    Ok(Start {
        // As in Corrosion, 0 asks for the whole result.
        from: params.number("from")?.filter(|from| *from > 0),
        skip_rows: params.flag("skip_rows")?.unwrap_or(false),
        boundaries: params.flag("boundaries")?.unwrap_or(false),
    })
}

fn stream(listener: Listener) -> Response {
    let names =
        [(QUERY_ID_HEADER, listener.id().to_string()), (QUERY_HASH_HEADER, listener.hash())];
    let lines = futures_util::stream::unfold(listener, async |mut listener| {
        Some((Ok::<_, Infallible>(listener.next().await?), listener))
    });
    let mut response = reply::with_type(reply::NDJSON, Body::from_stream(lines));
    for (name, value) in names {
        let value = HeaderValue::try_from(value).expect("hexadecimal digits fit a header");
        response.headers_mut().insert(name, value);
    }
    response
}
