//! The routes of leases.

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use meshrow_api::{ApiError, Code, LeaseRequest};

use super::body;
use super::reply::{Reply, json};
use super::routes::{App, Who};

pub(super) const LEASES: &str = "/v1/leases";

pub(super) fn is_renewal(path: &str) -> bool {
    path.starts_with(LEASES) && path.ends_with("/renew")
}

pub(super) async fn grant(State(app): State<App>, Extension(caller): Who, body: Body) -> Reply {
    let text = body::text(body).await?;
    let request = serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| {
        let expected = r#"the body must be like {"ttl":10}, in whole seconds"#;
        ApiError::new(Code::BadRequest, format!("{expected}: {error:.200}"))
    });
    let LeaseRequest { ttl } = request?;
    Ok(json(&app.node.grant_lease(ttl, &caller).await?))
}

pub(super) async fn renew(
    State(app): State<App>,
    Extension(caller): Who,
    id: Path<String>,
) -> Reply {
    Ok(json(&app.node.renew_lease(&id, &caller).await?))
}

pub(super) async fn end(State(app): State<App>, Extension(caller): Who, id: Path<String>) -> Reply {
    Ok(json(&app.node.end_lease(&id, &caller).await?))
}
