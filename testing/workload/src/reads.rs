//! The stream of reads, each with the answer's expected size.

use std::time::Duration;

use fastrand::Rng;

use crate::dataset::slot_routes;
use crate::random::{exponential, scatter, zipf};
use crate::values::{CHAIN_BYTES, CHECKS};
use crate::{Dataset, Statement, Table, Value};

/// Where a resolved hostname's rows have their service's id and status.
const SERVICE_COLUMN: usize = 4;
const STATUS_COLUMN: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadKind {
    /// A hostname's routes, joined to their service and its health.
    Resolve,
    Certificate,
    AppServices,
    /// One route by its key. It is not in the mix; see [`Reads::point`].
    Point,
}

impl ReadKind {
    /// The first column is always the key asked for.
    fn sql(self) -> &'static str {
        match self {
            Self::Resolve => {
                "SELECT r.hostname, r.path_prefix, r.priority, r.options, s.id, s.address, s.port, \
                 s.weight, h.check_name, h.status FROM routes r \
                 JOIN services s ON s.id = r.service_id JOIN health h ON h.service_id = s.id \
                 WHERE r.hostname = ?"
            }
            Self::Certificate => {
                "SELECT hostname, chain, issuer, not_after FROM certificates WHERE hostname = ?"
            }
            Self::AppServices => {
                "SELECT app, id, node, region, address, port, weight FROM services WHERE app = ?"
            }
            Self::Point => {
                "SELECT hostname, service_id, priority FROM routes \
                 WHERE hostname = ? AND path_prefix = '/'"
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Read {
    /// Time from the stream's start.
    pub due: Duration,
    pub kind: ReadKind,
    /// The hostname or app asked for, which is also the first cell of every row of the answer.
    pub key: String,
    /// The rows in the answer. No whole write changes this; part of a deploy does.
    pub rows: usize,
}

impl Read {
    pub fn statement(&self) -> Statement {
        Statement::new(self.kind.sql(), [self.key.as_str().into()])
    }

    /// No whole transaction changes an answer's size, so part of a deploy shows as a wrong one.
    pub(crate) fn check(&self, rows: &[Vec<Value>]) -> Result<(), String> {
        if rows.len() != self.rows {
            return Err(format!("{} rows in place of {}", rows.len(), self.rows));
        }
        for row in rows {
            let text = |column: usize| row.get(column).and_then(Value::as_str);
            if text(0) != Some(&self.key) {
                return Err("a row of another key".into());
            }
            let plausible = match self.kind {
                ReadKind::Resolve => {
                    row.get(SERVICE_COLUMN) == rows[0].get(SERVICE_COLUMN)
                        && matches!(text(STATUS_COLUMN), Some("passing" | "warning" | "critical"))
                }
                ReadKind::Certificate => {
                    matches!(row.get(1), Some(Value::Blob(chain)) if CHAIN_BYTES.contains(&chain.len()))
                }
                ReadKind::AppServices | ReadKind::Point => {
                    text(1).is_some_and(|id| id.starts_with("svc-"))
                }
            };
            if !plausible {
                return Err("a row that no whole write made".into());
            }
        }
        Ok(())
    }
}

/// Poisson arrivals in order of due time; none at a rate of zero.
pub struct Reads<'a> {
    data: &'a Dataset,
    rng: Rng,
    per_sec: f64,
    secs: f64,
}

impl<'a> Reads<'a> {
    pub fn new(data: &'a Dataset, seed: u64, per_sec: f64) -> Self {
        Self { data, rng: Rng::with_seed(scatter(!seed)), per_sec, secs: 0.0 }
    }

    /// A read of one row by its key, for closed-loop use.
    pub fn point(&mut self) -> Read {
        let key = self.data.hostname(zipf(&mut self.rng, self.data.count(Table::Services)));
        Read { due: Duration::ZERO, kind: ReadKind::Point, key, rows: 1 }
    }

    /// A number among `count` and true, or one time in ten a number past them and false.
    fn draw(&mut self, count: u32) -> (u32, bool) {
        match self.rng.u8(..10) {
            0 => (count + self.rng.u32(..count), false),
            _ => (zipf(&mut self.rng, count), true),
        }
    }
}

impl Iterator for Reads<'_> {
    type Item = Read;

    fn next(&mut self) -> Option<Read> {
        self.secs += exponential(&mut self.rng) / self.per_sec;
        let due = Duration::try_from_secs_f64(self.secs).ok()?;
        let data = self.data;
        let (kind, key, rows) = match self.rng.u8(..100) {
            0..80 => {
                let (slot, found) = self.draw(data.count(Table::Services));
                let rows = found.then(|| slot_routes(slot).len() * CHECKS.len());
                (ReadKind::Resolve, data.hostname(slot), rows)
            }
            80..95 => {
                let (certificate, found) = self.draw(data.count(Table::Certificates));
                (ReadKind::Certificate, data.certificate_hostname(certificate), found.then_some(1))
            }
            _ => {
                let (app, found) = self.draw(data.apps());
                (
                    ReadKind::AppServices,
                    data.app_name(app),
                    found.then(|| data.app_size(app) as usize),
                )
            }
        };
        Some(Read { due, kind, key, rows: rows.unwrap_or(0) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_a_deploy_is_a_wrong_answer() {
        let row = |service: &str| {
            let mut row = vec![Value::Null; 10];
            (row[0], row[SERVICE_COLUMN], row[STATUS_COLUMN]) =
                ("h".into(), service.into(), "passing".into());
            row
        };
        let read = Read { due: Duration::ZERO, kind: ReadKind::Resolve, key: "h".into(), rows: 2 };
        assert!(read.check(&[row("svc-1"), row("svc-1")]).is_ok());
        assert!(read.check(&[row("svc-1"), row("svc-2")]).is_err());
        assert!(read.check(&[row("svc-1")]).is_err());
        assert!(read.check(&[]).is_err());
    }
}
