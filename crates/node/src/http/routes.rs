//! The routes, each a thin layer over [`Node`].

use std::net::SocketAddr;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_SECURITY_POLICY};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::middleware::map_request;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use futures_util::StreamExt;
use meshrow_api::{
    ApiError, Code, IDEMPOTENCY_KEY_HEADER, Level, SchemaReply, Statement, TEXT_BYTES_HEADER,
};
use tokio_util::io::ReaderStream;

use super::body::{self, MAX_OTHER_BYTES, MAX_TRANSACTION_BYTES};
use super::ndjson::Lines;
use super::params::Params;
use super::queues::address_of;
use super::reply::{self, Failure, Reply, json};
use super::{activity, follow, history, leases, live};
use super::{metrics, page};
use crate::node::Word;
use crate::{Caller, Node, ReadOptions, WaitOptions, WriteOptions, record};

pub(super) const QUERIES: &str = "/v1/queries";
pub(super) const TRANSACTIONS: &str = "/v1/transactions";

/// Every request has one, but for those that anyone may make.
pub(super) type Who = Extension<Caller>;

#[derive(Clone)]
pub(super) struct App {
    pub node: Node,
}

pub(super) fn router(node: Node) -> Router {
    let without_params = Router::new()
        .route("/", get(status_page))
        .route("/refresh.js", get(async || reply::with_type("text/javascript", page::SCRIPT)))
        .route("/metrics", get(metrics))
        .route("/v1/history/purge", post(history::purge))
        .route(activity::ACTIVITY, get(activity::list))
        .route("/v1/activity/{id}/cancel", post(activity::cancel))
        .route("/v1/backup", get(backup))
        .route("/v1/compact", post(compact))
        .route("/v1/members/{who}/choose/{table}", post(choose))
        .route("/v1/digest", get(digest))
        .route("/v1/members", get(members))
        .route(leases::LEASES, post(leases::grant))
        .route("/v1/leases/{id}", delete(leases::end))
        .route("/v1/leases/{id}/renew", post(leases::renew))
        .route("/v1/leave", post(leave))
        .route("/v1/stranded", get(stranded))
        .route("/v1/stranded/discard", post(discard_stranded))
        .route(follow::FOLLOW, post(follow::serve))
        .route("/v1/follow/{order}", post(follow::obey))
        .route_layer(map_request(refuse_params));
    let routes = Router::new()
        .route(TRANSACTIONS, post(transact))
        .route(
            "/v1/migrations",
            post(async |app, who, r| reply::of_write(migrate(app, who, r).await)),
        )
        .route(QUERIES, post(query))
        .route("/v1/subscriptions", post(live::subscribe))
        .route("/v1/subscriptions/several", post(live::subscribe_all))
        .route("/v1/subscriptions/{id}", get(live::resume))
        .route("/v1/subscriptions/{id}/position", get(live::position))
        .route("/v1/updates/{table}", post(live::updates))
        .route("/v1/changes", get(history::changes).post(history::changes))
        .route("/v1/history", get(history::list))
        .route("/v1/undo/{token}", get(history::undo).post(history::undo))
        .route("/v1/schema", get(schema))
        .route("/v1/wait", get(wait))
        .route("/v1/health", get(health))
        .route("/v1/status", get(status))
        .route("/v1/verify", get(verify))
        .route("/v1/members/{who}/retire", post(retire))
        .route("/v1/members/{who}/evict", post(evict))
        .route("/v1/tickets", post(issue_ticket))
        .route("/v1/stranded/replay", post(replay_stranded))
        .merge(without_params);
    let refusal = map_request(follow::refuse_member_routes);
    if node.is_follower() { routes.route_layer(refusal) } else { routes }
        .fallback(unknown_path)
        .method_not_allowed_fallback(wrong_method)
        .with_state(App { node })
}

async fn refuse_params(request: Request) -> Result<Request, Failure> {
    Params::of(request.uri(), &[])?;
    Ok(request)
}

pub(super) async fn transact(app: State<App>, who: Who, request: Request) -> Response {
    reply::of_write(write(app, who, request).await)
}

async fn write(
    State(app): State<App>,
    Extension(caller): Who,
    request: Request,
) -> Result<Bytes, ApiError> {
    let (head, body) = request.into_parts();
    let (statements, _room) = body::statements(body, MAX_TRANSACTION_BYTES).await?;
    let options = transaction_options(caller, &head.uri, &head.headers)?;
    Ok(reply::written(app.node.write(statements, &options).await?, &app.node))
}

/// All that a transaction's request says besides its statements.
pub(super) fn transaction_options(
    caller: Caller,
    uri: &Uri,
    headers: &HeaderMap,
) -> Result<WriteOptions, ApiError> {
    write_options(
        caller,
        &Params::of(uri, &["strict", "other_region", "after", "timeout"])?,
        headers,
    )
}

fn write_options(
    caller: Caller,
    params: &Params,
    headers: &HeaderMap,
) -> Result<WriteOptions, ApiError> {
    Ok(WriteOptions {
        caller,
        strict: params.flag("strict")?,
        other_region: params.flag("other_region")?.unwrap_or(false),
        after: params.after()?,
        timeout: params.timeout()?,
        idempotency_key: idempotency_key(headers)?,
    })
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, ApiError> {
    let key = headers.get(IDEMPOTENCY_KEY_HEADER).map(|key| str::from_utf8(key.as_bytes()));
    let key = key.transpose();
    let key = key.map_err(|_| ApiError::new(Code::BadRequest, "`Idempotency-Key` is not UTF-8"))?;
    Ok(key.map(str::to_owned))
}

async fn migrate(
    State(app): State<App>,
    Extension(caller): Who,
    request: Request,
) -> Result<Bytes, ApiError> {
    let (head, body) = request.into_parts();
    let (statements, _room) = body::statements(body, MAX_OTHER_BYTES).await?;
    body::refuse_counts(&statements)?;
    let known = ["strict", "other_region", "after", "timeout", "if_version"];
    let params = Params::of(&head.uri, &known)?;
    let options = write_options(caller, &params, &head.headers)?;
    if let Some(index) = statements.iter().position(|statement| !statement.params.is_empty()) {
        let error = ApiError::new(Code::BadRequest, "DDL cannot have parameters");
        return Err(ApiError { statement: Some(index), ..error });
    }
    let ddl = statements.into_iter().map(|statement| statement.sql).collect();
    let migrated = app.node.migrate(ddl, params.number("if_version")?, &options).await?;
    Ok(reply::written(migrated, &app.node))
}

async fn query(State(app): State<App>, Extension(caller): Who, request: Request) -> Reply {
    let (head, body) = request.into_parts();
    let (statement, _room) = body::statement(body).await?;
    let asking = Asking::new((caller, address_of(&head.extensions)), &head.uri, &head.headers)?;
    let lines = asking.answer(&app.node, statement).await?;
    Ok(reply::with_type(reply::NDJSON, lines))
}

/// All that a query's request says besides its statement.
pub(super) struct Asking {
    options: ReadOptions,
    is_linearizable: bool,
    wants_token: bool,
    wants_text_bytes: bool,
}

impl Asking {
    pub fn new(
        (caller, listed_from): (Caller, Option<SocketAddr>),
        uri: &Uri,
        headers: &HeaderMap,
    ) -> Result<Self, ApiError> {
        let params = Params::of(uri, &["after", "timeout", "token", "level"])?;
        let wants_token = params.flag("token")?.unwrap_or(true);
        let (after, timeout) = (params.after()?, params.timeout()?);
        let options = ReadOptions { caller, after, timeout, time: None, listed_from };
        let level = params.get("level", "local or linearizable", |it| it.parse::<Level>().ok())?;
        let is_linearizable = level == Some(Level::Linearizable);
        Ok(Self {
            options,
            is_linearizable,
            wants_token,
            wants_text_bytes: headers.contains_key(TEXT_BYTES_HEADER),
        })
    }

    pub async fn answer(&self, node: &Node, statement: Statement) -> Result<Bytes, ApiError> {
        node.wait_for(&self.options.after, self.options.timeout).await?;
        if self.is_linearizable {
            Box::pin(node.await_claims(self.options.timeout)).await?;
        }
        if self.wants_token {
            node.await_swap().await;
        }
        let reading = node.begin_reading();
        let new_sink = |spool| Lines::new(spool).with_text_bytes(self.wants_text_bytes);
        let lines = node.query(statement, None, &self.options, new_sink).await?;
        let token = if self.wants_token { node.read_token(reading)? } else { None };
        lines.finish(token.as_deref())
    }
}

async fn schema(State(app): State<App>, Extension(caller): Who, uri: Uri) -> Reply {
    let params = Params::of(&uri, &["agreed", "timeout"])?;
    if params.flag("agreed")? == Some(true) {
        app.node.agreed_catalog(params.timeout()?).await?;
    }
    let catalog = app.node.schema_for(caller).await?.catalog().clone();
    let statements = catalog.statements().map(str::to_owned).collect();
    Ok(json(&SchemaReply { statements, version: catalog.version }))
}

async fn health(State(app): State<App>, uri: Uri) -> Reply {
    // The others are Corrosion's thresholds, which are ignored.
    let known = ["max_stale", "gaps", "p99_lag", "queue_size", "max_queue", "failure_status"];
    Ok(json(&app.node.health(Params::of(&uri, &known)?.seconds("max_stale")?).await?))
}

async fn wait(State(app): State<App>, uri: Uri) -> Reply {
    let params = Params::of(&uri, &["token", "share", "except", "except_region", "timeout"])?;
    let options = WaitOptions {
        share: params.share()?.unwrap_or(1.0),
        except: params.except(),
        timeout: params.timeout()?,
    };
    let waited = app.node.wait(params.token()?, options).await?;
    let status = if waited.error.is_some() { StatusCode::GATEWAY_TIMEOUT } else { StatusCode::OK };
    Ok((status, json(&waited)).into_response())
}

async fn status(
    State(app): State<App>,
    Extension(caller): Who,
    uri: Uri,
) -> Result<Response, Failure> {
    let brief = Params::of(&uri, &["brief"])?.flag("brief")?.unwrap_or(false);
    let mut status = app.node.status(&caller).await;
    if brief {
        (status.peers, status.regions, status.lag) = Default::default();
    }
    Ok(json(&status))
}

async fn status_page(State(app): State<App>, Extension(caller): Who) -> impl IntoResponse {
    let (status, sizes) = tokio::join!(app.node.status(&caller), app.node.table_sizes(&caller));
    ([(CONTENT_SECURITY_POLICY, page::POLICY)], Html(page::render(&status, sizes.as_ref())))
}

async fn metrics(State(app): State<App>, Extension(caller): Who) -> Reply {
    let (status, written) = tokio::join!(app.node.status(&caller), app.node.rows_written(&caller));
    let text = metrics::render(&status, app.node.lag_histogram(), &written);
    let text = text.map_err(|error| ApiError::new(Code::Internal, error))?;
    Ok(reply::with_type(prometheus::TEXT_FORMAT, text))
}

async fn backup(State(app): State<App>, Extension(caller): Who) -> Reply {
    record::asked(&caller, "backup", None);
    let (file, turn) = app.node.backup().await?;
    let file = tokio::fs::File::from_std(file);
    let bytes = file.metadata().await.map_err(|error| ApiError::new(Code::Internal, error))?.len();
    let chunks = ReaderStream::with_capacity(file, 1 << 20);
    let body = Body::from_stream(chunks.inspect(move |_| {
        let _kept = &turn;
    }));
    Ok(([(CONTENT_LENGTH, bytes)], reply::with_type("application/vnd.sqlite3", body))
        .into_response())
}

async fn compact(State(app): State<App>) -> Reply {
    Ok(json(&app.node.compact().await?))
}

async fn digest(State(app): State<App>, Extension(caller): Who) -> Reply {
    caller.check_reads_all("the digest")?;
    Ok(json(&app.node.digest().await?))
}

async fn verify(State(app): State<App>, uri: Uri) -> Reply {
    let params = Params::of(&uri, &["except", "except_region", "timeout"])?;
    Ok(json(&app.node.verify(&params.except(), params.timeout()?).await?))
}

async fn choose(
    State(app): State<App>,
    Extension(caller): Who,
    Path((who, table)): Path<(String, String)>,
) -> Reply {
    caller.check_write(&table)?;
    record::asked(&caller, "choice of a side", Some(&format!("{who}/{table}")));
    Ok(json(&app.node.choose(&who, &table).await?))
}

async fn members(State(app): State<App>) -> Reply {
    Ok(json(&app.node.members().await?))
}

async fn retire(
    State(app): State<App>,
    Extension(caller): Who,
    Path(who): Path<String>,
    uri: Uri,
) -> Reply {
    let params = Params::of(&uri, REMOVAL)?;
    let gone = Vec::from_iter(params.list("gone"));
    let (word, how) = word_of(&params, &gone)?;
    let others = gone.iter().filter(|_| matches!(word, Word::DiskLost(_)));
    let subject = Vec::from_iter([&*who].into_iter().chain(others.copied())).join(",");
    record::asked(&caller, &format!("retirement{how}"), Some(&subject));
    Ok(json(&app.node.retire(&who, word).await?))
}

async fn evict(
    State(app): State<App>,
    Extension(caller): Who,
    Path(who): Path<String>,
    uri: Uri,
) -> Reply {
    let params = Params::of(&uri, REMOVAL)?;
    let gone = Vec::from_iter(params.list("gone"));
    let (word, how) = word_of(&params, &gone)?;
    record::asked(&caller, &format!("eviction{how}"), Some(&who));
    Ok(json(&app.node.evict(&who, word).await?))
}

const REMOVAL: &[&str] = &["force", "gone", "disk_lost"];

/// Also gives its words for the record.
fn word_of<'a>(params: &Params, gone: &'a [&str]) -> Result<(Word<'a>, &'static str), ApiError> {
    match (params.flag("force")?, params.flag("disk_lost")?) {
        (Some(true), Some(true)) => {
            Err(ApiError::new(Code::BadRequest, "give `force` or `disk_lost`, not both"))
        }
        (Some(true), _) => Ok((Word::Force(gone), " by force")),
        (_, Some(true)) => Ok((Word::DiskLost(gone), " of a lost disk")),
        _ => Ok((Word::None, "")),
    }
}

async fn leave(State(app): State<App>, Extension(caller): Who) -> Reply {
    record::asked(&caller, "leave", None);
    Ok(json(&app.node.leave().await?))
}

async fn issue_ticket(State(app): State<App>, Extension(caller): Who, uri: Uri) -> Reply {
    let revokes_others = Params::of(&uri, &["revoke_others"])?.flag("revoke_others")?;
    record::asked(&caller, "ticket", None);
    Ok(json(&app.node.issue_ticket(revokes_others.unwrap_or(false)).await?))
}

async fn stranded(State(app): State<App>) -> Reply {
    Ok(json(&app.node.stranded().await?))
}

async fn replay_stranded(State(app): State<App>, uri: Uri) -> Reply {
    let params = Params::of(&uri, &["force", "renamed"])?;
    let force = params.flag("force")?.unwrap_or(false);
    let renames = params.list("renamed").map(String::from).collect();
    Ok(json(&app.node.replay_stranded(force, renames).await?))
}

async fn discard_stranded(State(app): State<App>) -> Reply {
    Ok(json(&app.node.discard_stranded().await?))
}

async fn unknown_path(uri: Uri) -> Failure {
    Failure(ApiError::new(Code::NotFound, format!("there is no route {}", uri.path())))
}

async fn wrong_method(method: Method, uri: Uri) -> Response {
    let error = ApiError::new(Code::BadRequest, format!("{} does not take {method}", uri.path()));
    (StatusCode::METHOD_NOT_ALLOWED, json(&error)).into_response()
}
