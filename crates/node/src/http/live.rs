//! The routes of live queries.

use axum::Extension;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderValue, Uri};
use meshrow_api::{
    ActivityKind, ApiError, Code, INCREMENTAL_HEADER, QUERY_HASH_HEADER, QUERY_ID_HEADER,
    StreamPosition,
};
use meshrow_live::{Listener, Start};

use super::activity::listed_body;
use super::body;
use super::endless::Endless;
use super::params::Params;
use super::queues::Ends;
use super::reply::{self, Reply};
use super::routes::{App, Who};
use crate::{Caller, ReadOptions, Visitor};

/// The last two apply only to a request that has statements.
const SETTINGS: [&str; 7] =
    ["from", "skip_rows", "boundaries", "incremental", "token", "after", "timeout"];

pub(super) async fn subscribe(
    State(app): State<App>,
    Extension(caller): Who,
    ends: Option<Extension<Ends>>,
    request: Request,
) -> Reply {
    let (head, body) = request.into_parts();
    let (statement, _room) = body::statement(body).await?;
    let params = Params::of(&head.uri, &SETTINGS)?;
    let options = options(caller, &params)?;
    let about = (&options.caller, statement.sql.clone());
    let listening = app.node.subscribe(statement, start(&params)?, &options);
    stream((&app, ends), about, &params, listening).await
}

pub(super) async fn subscribe_all(
    State(app): State<App>,
    Extension(caller): Who,
    ends: Option<Extension<Ends>>,
    request: Request,
) -> Reply {
    let (head, body) = request.into_parts();
    let (statements, _room) = body::statements(body, body::MAX_OTHER_BYTES).await?;
    body::refuse_counts(&statements)?;
    let params = Params::of(&head.uri, &SETTINGS)?;
    let options = options(caller, &params)?;
    let about = (&options.caller, Vec::from_iter(statements.iter().map(|it| &*it.sql)).join("; "));
    let listening = app.node.subscribe_all(statements, start(&params)?, &options);
    stream((&app, ends), about, &params, listening).await
}

pub(super) async fn resume(
    State(app): State<App>,
    Extension(caller): Who,
    ends: Option<Extension<Ends>>,
    Path(id): Path<String>,
    uri: Uri,
) -> Reply {
    let params = Params::of(&uri, &SETTINGS[..5])?;
    let about = (&caller, format!("-- resumes subscription {id}"));
    stream((&app, ends), about, &params, app.node.resume(&caller, &id, start(&params)?)).await
}

pub(super) async fn position(
    State(app): State<App>,
    Extension(caller): Who,
    Path(id): Path<String>,
    uri: Uri,
) -> Reply {
    let options = options(caller, &Params::of(&uri, &SETTINGS[5..])?)?;
    Ok(reply::json(&StreamPosition { change_id: app.node.stream_position(&id, &options).await? }))
}

pub(super) async fn updates(
    State(app): State<App>,
    Extension(caller): Who,
    ends: Option<Extension<Ends>>,
    Path(table): Path<String>,
    uri: Uri,
) -> Reply {
    let params = Params::of(&uri, &["boundaries", "token"])?;
    let listening = app.node.updates(&caller, &table, start(&params)?.boundaries);
    stream((&app, ends), (&caller, format!("-- updates to {table}")), &params, listening).await
}

fn options(caller: Caller, params: &Params<'_>) -> Result<ReadOptions, ApiError> {
    let (after, timeout) = (params.after()?, params.timeout()?);
    Ok(ReadOptions { caller, after, timeout, ..ReadOptions::default() })
}

fn start(params: &Params<'_>) -> Result<Start, ApiError> {
    Ok(Start {
        // As in Corrosion, 0 asks for the whole result.
        from: params.number("from")?.filter(|from| *from > 0),
        skip_rows: params.flag("skip_rows")?.unwrap_or(false),
        boundaries: params.flag("boundaries")?.unwrap_or(false),
        incremental: params.flag("incremental")?.unwrap_or(false),
    })
}

async fn stream(
    (app, ends): (&App, Option<Extension<Ends>>),
    (caller, sql): (&Caller, String),
    params: &Params<'_>,
    listening: impl Future<Output = Result<Listener, ApiError>>,
) -> Reply {
    let wants_tokens = params.flag("token")?.unwrap_or(true);
    let reading = app.node.begin_reading();
    let (mut listener, node) = match listening.await {
        Err(error) if error.code == Code::Overloaded => return Ok(reply::last_failure(&error)),
        listener => (listener?, app.node.clone()),
    };
    if wants_tokens {
        listener.send_tokens(Box::new(move || node.read_token(reading)));
    }
    let visitor = Visitor { caller, address: ends.as_ref().map(|it| it.client) };
    if let Some(Extension(ends)) = ends {
        listener.watch_client(Box::new(move || ends.flow()));
    }
    let names = [
        (QUERY_ID_HEADER, listener.id().to_string()),
        (QUERY_HASH_HEADER, listener.hash()),
        (INCREMENTAL_HEADER, listener.is_incremental().to_string()),
    ];
    let lines = futures_util::stream::unfold(listener, async |mut listener| {
        Some((listener.next().await?, listener))
    });
    let body = listed_body((&app.node, visitor), (ActivityKind::Subscription, &sql), lines);
    let mut response = reply::with_type(reply::NDJSON, body);
    for (name, value) in names {
        let value = HeaderValue::try_from(value).expect("letters and digits fit a header");
        response.headers_mut().insert(name, value);
    }
    response.extensions_mut().insert(Endless);
    Ok(response)
}
