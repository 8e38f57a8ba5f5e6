//! Decides whether a request may reach its route.

use std::net::IpAddr;

use axum::http::header::{HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt};
use meshrow_api::{ApiError, Code};

use super::reply::Failure;
use crate::access::{Access, Role};

/// The role that a request needs; `None` if anyone may make it.
fn required_role(method: &Method, path: &str) -> Option<Role> {
    let reads = ["/v1/queries", "/v1/subscriptions", "/v1/updates/"];
    match path {
        "/v1/health" => None,
        "/v1/transactions" => Some(Role::Write),
        "/v1/verify" => Some(Role::Admin),
        _ if path.starts_with("/v1/stranded") || path.starts_with("/v1/backup") => {
            Some(Role::Admin)
        }
        _ if method.is_safe() || reads.iter().any(|read| path.starts_with(read)) => {
            Some(Role::Read)
        }
        _ => Some(Role::Admin),
    }
}

/// The reply to a request that must not go on.
pub(super) fn refusal<B>(access: &Access, request: &Request<B>) -> Option<Response> {
    let needed = required_role(request.method(), request.uri().path())?;
    if let Some(reason) = foreign_site(access, request) {
        return Some(forbidden(reason));
    }
    if access.is_open() {
        return None;
    }
    let Some(user) = token(request.headers()).and_then(|token| access.user_with_token(&token))
    else {
        let reason = "this node needs a valid token: send `Authorization: Bearer TOKEN`";
        let mut response = Failure(ApiError::new(Code::Unauthorized, reason)).into_response();
        // A browser then asks for the token as a password, which opens the status page.
        let challenge = HeaderValue::from_static("Basic realm=\"meshrow\", Bearer");
        response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
        return Some(response);
    };
    let (name, has, needs) = (&user.name, user.role.name(), needed.name());
    (user.role < needed)
        .then(|| forbidden(format!("this needs the role `{needs}`, and {name} has `{has}`")))
}

fn token(headers: &HeaderMap) -> Option<String> {
    let bearer = headers.typed_get::<Authorization<Bearer>>().map(|it| it.token().to_owned());
    bearer.or_else(|| Some(headers.typed_get::<Authorization<Basic>>()?.password().to_owned()))
}

/// Stops a page from another site that a browser on this machine has open. Such a page can post
/// to loopback directly, or point its own DNS name there.
fn foreign_site<B>(access: &Access, request: &Request<B>) -> Option<String> {
    let headers = request.headers();
    let named = || Authority::try_from(headers.get(HOST)?.as_bytes()).ok();
    let host = request.uri().authority().cloned().or_else(named);
    if let Some(origin) = headers.get(ORIGIN) {
        let page = Uri::try_from(origin.as_bytes()).ok();
        if host.is_none() || page.as_ref().and_then(Uri::authority) != host.as_ref() {
            return Some("a web page from another site may not use this node".into());
        }
    }
    let host = host.filter(|_| access.is_open() && !access.is_insecure())?;
    let name = host.host().trim_matches(['[', ']']);
    let is_local = name.parse::<IpAddr>().is_ok() || name.eq_ignore_ascii_case("localhost");
    (!is_local).then(|| {
        format!("a node without tokens answers only at an IP address or `localhost`, not {name:?}")
    })
}

fn forbidden(reason: String) -> Response {
    (StatusCode::FORBIDDEN, Failure(ApiError::new(Code::Forbidden, reason))).into_response()
}
