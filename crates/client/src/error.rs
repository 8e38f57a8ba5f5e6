//! Why a request failed.

use std::time::Duration;

use meshrow_api::{ApiError, Code};

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0:?} is not a node's URL, such as http://127.0.0.1:7480")]
    Url(String),
    #[error("an access token has only printable ASCII characters")]
    AccessToken,
    /// The request was never sent.
    #[error("cannot reach a node at {url}: {cause}")]
    Unreachable { url: String, cause: String },
    /// The request was never sent, and trying again helps only once a certificate has changed.
    #[error("no secure connection to {url}: {cause}")]
    Tls { url: String, cause: String },
    /// The request may have been carried out, but its reply did not arrive whole.
    #[error("no complete reply from {url}: {cause}")]
    Interrupted { url: String, cause: String },
    /// The node refused the request, or could not finish it.
    #[error("{error}")]
    Node { error: ApiError, retry_after: Option<Duration> },
    /// A query failed after its first rows were sent.
    #[error("{0}")]
    Query(String),
    #[error("{url} does not reply like a Meshrow node: {cause}")]
    Reply { url: String, cause: String },
}

impl Error {
    /// The node's own code for the failure.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Node { error, .. } => Some(error.code),
            _ => None,
        }
    }

    /// Whether nothing was written, and the same request may succeed shortly.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unreachable { .. }) || self.code().is_some_and(Code::is_retryable)
    }

    /// Whether a write that failed so may have been committed all the same. Retry it only with
    /// the same idempotency key, on the same node.
    pub fn may_have_committed(&self) -> bool {
        matches!(self, Self::Interrupted { .. } | Self::Reply { .. })
            || matches!(
                self.code(),
                Some(Code::Unconfirmed | Code::UnknownOutcome | Code::Internal)
            )
    }

    /// Whether another try may succeed, given whether a node has ever answered at this address.
    pub(crate) fn may_pass(&self, has_answered: bool) -> bool {
        match self {
            // Where a node has answered before, these come from what stands in for it.
            Self::Reply { .. } | Self::Tls { .. } => has_answered,
            _ if self.code() == Some(Code::TokenTimeout) => has_answered,
            _ => self.is_retryable() || self.may_have_committed(),
        }
    }

    pub(crate) fn transport(url: &reqwest::Url, error: &reqwest::Error) -> Self {
        if let Some(cause) = crate::tls::complaint(error).filter(|_| error.is_connect()) {
            return Self::Tls { url: origin(url), cause };
        }
        let root = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
        let cause = root.last().map(ToString::to_string).unwrap_or_default();
        // hyper takes a TLS alert for the first line of a reply.
        if url.scheme() == "http" && cause.contains("invalid HTTP version") {
            return Self::reply(
                url,
                "give the HTTP port, and not the one for peers. If the node has TLS, start its URL with https://",
            );
        }
        match error.is_connect() || error.is_builder() {
            true => Self::Unreachable { url: origin(url), cause },
            false => Self::Interrupted { url: origin(url), cause },
        }
    }

    pub(crate) fn interrupted(url: &reqwest::Url, cause: impl ToString) -> Self {
        Self::Interrupted { url: origin(url), cause: cause.to_string() }
    }

    pub(crate) fn reply(url: &reqwest::Url, cause: impl ToString) -> Self {
        Self::Reply { url: origin(url), cause: cause.to_string() }
    }
}

fn origin(url: &reqwest::Url) -> String {
    url.origin().ascii_serialization()
}
