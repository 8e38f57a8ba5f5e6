//! Leases.

use serde::{Deserialize, Serialize};

/// The body of `POST /v1/leases`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LeaseRequest {
    /// The seconds that the lease lasts without a renewal.
    pub ttl: u64,
}

/// The reply to a grant or a renewal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseReply {
    pub id: String,
    pub ttl: u64,
    /// That of the grant. A renewal writes nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}
