//! Counts clients' requests for the metrics.

use std::sync::LazyLock;
use std::time::Instant;

use prometheus::{Histogram, HistogramVec, IntCounterVec, Registry, histogram_opts, opts};

/// The upper bounds of the histogram, in seconds.
const BUCKETS: [f64; 14] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1., 5., 30.];

/// A kind of request.
#[derive(Clone, Copy, Debug)]
pub enum RequestKind {
    HttpQuery,
    HttpWrite,
    HttpOther,
    /// All of an exchange, up to `ReadyForQuery`.
    Postgres,
}

struct Meters {
    seconds: HistogramVec,
    /// That for each kind, so that a request needs no lookup.
    by_kind: [Histogram; 4],
    errors: IntCounterVec,
}

static METERS: LazyLock<Meters> = LazyLock::new(|| {
    use RequestKind::*;
    let help = "Time until a request's reply begins, or on the PostgreSQL port until it ends";
    let seconds = histogram_opts!("meshrow_request_seconds", help, BUCKETS.to_vec());
    let seconds =
        HistogramVec::new(seconds, &["interface", "kind"]).expect("the options are valid");
    let errors =
        opts!("meshrow_request_errors_total", "Failed requests, by HTTP status or SQLSTATE");
    Meters {
        by_kind: [HttpQuery, HttpWrite, HttpOther, Postgres]
            .map(|it| seconds.with_label_values(&it.labels())),
        seconds,
        errors: IntCounterVec::new(errors, &["interface", "kind", "code"])
            .expect("the options are valid"),
    }
});

impl RequestKind {
    /// Nothing for a request that only watches the node.
    pub(crate) fn of_path(path: &str) -> Option<Self> {
        match path {
            "/v1/queries" => Some(Self::HttpQuery),
            "/v1/transactions" => Some(Self::HttpWrite),
            "/" | "/refresh.js" | "/metrics" | "/v1/health" | "/v1/status" => None,
            _ => Some(Self::HttpOther),
        }
    }

    /// Notes that a request has ended, with the code of its `error` if it failed.
    pub fn count(self, began: Instant, error: Option<&str>) {
        METERS.by_kind[self as usize].observe(began.elapsed().as_secs_f64());
        let [interface, kind] = self.labels();
        error.inspect(|code| METERS.errors.with_label_values(&[interface, kind, code]).inc());
    }

    fn labels(self) -> [&'static str; 2] {
        match self {
            Self::HttpQuery => ["http", "query"],
            Self::HttpWrite => ["http", "write"],
            Self::HttpOther => ["http", "other"],
            Self::Postgres => ["postgres", "sql"],
        }
    }
}

pub(crate) fn register(registry: &Registry) -> prometheus::Result<()> {
    registry.register(Box::new(METERS.seconds.clone()))?;
    registry.register(Box::new(METERS.errors.clone()))
}
