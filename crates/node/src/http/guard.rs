//! Decides whether a request may reach its route.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::header::{ACCEPT, AUTHORIZATION, HOST, ORIGIN, REFERER, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt};
use meshrow_api::{ApiError, Code};
use meshrow_store::budget;

use super::activity::ACTIVITY;
use super::leases;
use super::reply::{self, Failure};
use crate::{Access, Role, User};

const SIGN_IN: &str = "This page needs a valid access token. Reload it, and give one as the password, with any user name.";

/// The role that a request needs; `None` if anyone may make it.
fn required_role(method: &Method, path: &str) -> Option<Role> {
    let reads = ["/v1/queries", "/v1/subscriptions", "/v1/updates/", "/v1/changes"];
    match path {
        "/v1/health" => None,
        "/" | "/refresh.js" | "/metrics" | "/v1/status" | "/v1/members" => Some(Role::Metrics),
        "/v1/transactions" => Some(Role::Write),
        super::follow::FOLLOW => Some(Role::Read),
        _ if path.starts_with(ACTIVITY) => Some(Role::Read),
        _ if path.starts_with(leases::LEASES) => Some(Role::Write),
        "/v1/verify" => Some(Role::Admin),
        _ if ["/v1/stranded", "/v1/backup", "/v1/undo"].iter().any(|it| path.starts_with(it)) => {
            Some(Role::Admin)
        }
        _ if method.is_safe() || reads.iter().any(|read| path.starts_with(read)) => {
            Some(Role::Read)
        }
        _ => Some(Role::Admin),
    }
}

/// Whether anyone may make this request.
pub(super) fn is_public<B>(request: &Request<B>) -> bool {
    required_role(request.method(), request.uri().path()).is_none()
}

/// Whether it asks for data, and changes nothing.
pub(super) fn only_reads<B>(request: &Request<B>) -> bool {
    required_role(request.method(), request.uri().path()) == Some(Role::Read)
}

/// The user whose access token a request needs, if any, or else the reply to one that must not go on.
pub(super) fn admit<B>(
    access: &Access,
    request: &Request<B>,
    on_wrong_token: impl FnOnce(),
) -> Result<Option<Arc<User>>, Box<Response>> {
    let Some(needed) = required_role(request.method(), request.uri().path()) else {
        return Ok(None);
    };
    if let Some(reason) = foreign_site(access, request) {
        return Err(forbidden(reason));
    }
    if access.is_open() {
        return Ok(None);
    }
    let Some(user) =
        token(request.headers()).and_then(|token| access.user_with_access_token(&token))
    else {
        if request.headers().contains_key(AUTHORIZATION) {
            on_wrong_token();
        }
        let reason = "this node needs a valid access token: send `Authorization: Bearer TOKEN`. In a browser, \
                      give it as the password, with any user name";
        let accepted = request.headers().get(ACCEPT).map(HeaderValue::as_bytes);
        let is_browser = accepted.is_some_and(|it| it.starts_with(b"text/html"));
        let mut response = match is_browser && request.uri().path() == "/" {
            true => (StatusCode::UNAUTHORIZED, SIGN_IN).into_response(),
            false => Failure(ApiError::new(Code::Unauthorized, reason)).into_response(),
        };
        // A browser then asks for the access token as a password, which opens the status page.
        // Chromium reads only one challenge from each header.
        for challenge in ["Basic realm=\"meshrow\"", "Bearer"] {
            response.headers_mut().append(WWW_AUTHENTICATE, HeaderValue::from_static(challenge));
        }
        return Err(response.into());
    };
    user.caller.check_role(needed).map_err(|refusal| forbidden(refusal.error))?;
    Ok(Some(user.clone()))
}

fn token(headers: &HeaderMap) -> Option<String> {
    let bearer = headers.typed_get::<Authorization<Bearer>>().map(|it| it.token().to_owned());
    // A browser's dialog cannot say which of its two fields is meant.
    let basic = || headers.typed_get::<Authorization<Basic>>();
    bearer.or_else(|| {
        basic().map(|it| {
            if it.password().is_empty() { it.username() } else { it.password() }.to_owned()
        })
    })
}

/// The reply to a request that the node has no room for. `full` is the reason, if it has none for
/// the connection. Health is always answered, since the node itself is well.
pub(super) fn lack_of_room<B>(full: Option<&ApiError>, request: &Request<B>) -> Option<Response> {
    let error = full.cloned().or_else(|| budget::check(0).err())?;
    match request.uri().path() {
        "/v1/health" => None,
        // This is how an operator makes room.
        path if path.starts_with(ACTIVITY) => None,
        // Its timer runs on, so a refusal could end a live agent's lease.
        path if leases::is_renewal(path) => None,
        "/v1/transactions" => Some(reply::of_write(Err(error))),
        _ => Some(Failure(error).into_response()),
    }
}

/// Stops a page from another site that a browser on this machine has open. Such a page can send
/// requests to the node directly, or point its own DNS name there.
fn foreign_site<B>(access: &Access, request: &Request<B>) -> Option<String> {
    let headers = request.headers();
    let named = headers.get(HOST).map(|name| Authority::try_from(name.as_bytes()));
    let Ok(host) = request.uri().authority().cloned().map(Ok).or(named).transpose() else {
        return Some("the request's `Host` is not a host name".into());
    };
    let is_other = |page: &HeaderValue| {
        let page = Uri::try_from(page.as_bytes()).ok();
        host.is_none() || page.as_ref().and_then(Uri::authority) != host.as_ref()
    };
    // A browser sends no `Origin` with a link or an image, and `Sec-Fetch-Site` only over TLS or
    // to loopback.
    let is_linked = match headers.get("sec-fetch-site") {
        Some(site) => site != "same-origin" && site != "none",
        None => headers.get(REFERER).is_some_and(is_other),
    };
    let opens_status_page = request.uri().path() == "/"
        && headers.get("sec-fetch-dest").is_none_or(|kind| kind == "document");
    if headers.get(ORIGIN).is_some_and(is_other) || is_linked && !opens_status_page {
        return Some("a web page from another site may not use this node".into());
    }
    let host = host.filter(|_| access.is_open())?;
    let name = host.host().trim_matches(['[', ']']);
    // No site on the internet has a name without a dot.
    let is_local = name.parse::<IpAddr>().is_ok() || !name.contains('.');
    (!is_local && !access.allows_host(name)).then(|| {
        format!("a node without access tokens answers at the name {name:?} only if `allow-host` lists it")
    })
}

fn forbidden(reason: String) -> Box<Response> {
    (StatusCode::FORBIDDEN, Failure(ApiError::new(Code::Forbidden, reason))).into_response().into()
}
