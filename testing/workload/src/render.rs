//! A write as row changes, and as the SQL that makes them.
//!
//! The SQL finds a service through its hostname's `/` route and never by an id that the client
//! remembers. So it changes the same number of rows however concurrent requests are ordered and
//! whichever of them fail, and an open-loop driver never holds one write back for another.

use fastrand::Rng;

use crate::dataset::{health, health_key, service_id, slot_routes};
use crate::writes::{Operation, ServiceRow};
use crate::{ChangeKind, Dataset, RowChange, Statement, Table, Value, Write, values};

macro_rules! with_service_of {
    ($before:literal, $after:literal) => {
        concat!(
            $before,
            "(SELECT service_id FROM routes WHERE hostname = ?1 AND path_prefix = '/')",
            $after
        )
    };
}

const UPDATE_HEALTH: &str = with_service_of!(
    "UPDATE health SET status = ?3, latency_ms = ?4, checked_at = ?5 WHERE service_id = ",
    " AND check_name = ?2"
);
const UPSERT_HEALTH: &str = with_service_of!(
    "INSERT INTO health (service_id, check_name, status, latency_ms, checked_at) VALUES (",
    ", ?2, ?3, ?4, ?5) ON CONFLICT (service_id, check_name) DO UPDATE SET \
     status = excluded.status, latency_ms = excluded.latency_ms, checked_at = excluded.checked_at"
);
const DELETE_HEALTH: &str = with_service_of!("DELETE FROM health WHERE service_id = ", "");
const DELETE_SERVICE: &str = with_service_of!("DELETE FROM services WHERE id = ", "");
const SET_WEIGHT: &str =
    with_service_of!("UPDATE services SET weight = ?2, updated_at = ?3 WHERE id = ", "");
const REPOINT: &str = "UPDATE routes SET service_id = ?2, updated_at = ?3 WHERE hostname = ?1";
const SET_PRIORITY: &str =
    "UPDATE routes SET priority = ?3, updated_at = ?4 WHERE hostname = ?1 AND path_prefix = ?2";
const SET_OPTIONS: &str =
    "UPDATE routes SET options = ?3, updated_at = ?4 WHERE hostname = ?1 AND path_prefix = ?2";
const RENEW: &str = "UPDATE certificates SET chain = ?2, issuer = ?3, not_after = ?4, \
                     updated_at = ?5 WHERE hostname = ?1";
const BULK: &str = "UPDATE routes SET priority = ?2, updated_at = ?3 WHERE (hostname, path_prefix) \
                    IN (SELECT value ->> 0, value ->> 1 FROM json_each(?1))";

/// Rows of one deployed service besides its routes: three inserted and three deleted.
const DEPLOY_ROWS: usize = 6;

impl Write {
    /// How many rows it changes.
    pub fn rows(&self) -> usize {
        match &self.operation {
            Operation::Health { rows, .. } | Operation::EditWeight { services: rows } => rows.len(),
            Operation::Deploy { old_and_new } => {
                old_and_new.iter().map(|(old, _)| DEPLOY_ROWS + slot_routes(old.row).len()).sum()
            }
            Operation::EditPriority { routes } | Operation::EditOptions { routes } => routes.len(),
            Operation::Renew { .. } => 1,
            Operation::Bulk { routes } => routes.len(),
            Operation::Drawn(change) => change.rows(),
        }
    }

    /// The row changes that [`Write::statements`] makes in Larkspan's tables.
    pub fn changes(&self, data: &Dataset) -> Vec<RowChange> {
        let rng = &mut Rng::with_seed(self.value_seed);
        let at = || Value::from(self.at_micros);
        let edit = |route, column, value| self.edit_route(data, route, column, value);
        match &self.operation {
            Operation::Health { rows, .. } => {
                let report = |&ServiceRow { row, id }| {
                    let (status, latency) = (values::status(rng), values::latency(rng));
                    let cells = [("status", status), ("latency_ms", latency), ("checked_at", at())];
                    RowChange::update(Table::Health, row, health_key(row, id), cells)
                };
                rows.iter().map(report).collect()
            }
            Operation::Deploy { old_and_new } => old_and_new
                .iter()
                .flat_map(|&(old, new)| self.deploy(data, rng, old, new))
                .collect(),
            Operation::EditWeight { services } => {
                let weigh = |&ServiceRow { row, id }| {
                    let cells = [("weight", rng.i64(0..256).into()), ("updated_at", at())];
                    RowChange::update(Table::Services, row, vec![service_id(id)], cells)
                };
                services.iter().map(weigh).collect()
            }
            Operation::EditPriority { routes } => routes
                .iter()
                .map(|&route| edit(route, "priority", rng.i64(0..100).into()))
                .collect(),
            Operation::EditOptions { routes } => {
                routes.iter().map(|&route| edit(route, "options", values::options(rng))).collect()
            }
            &Operation::Renew { certificate } => {
                let names = ["chain", "issuer", "not_after"].into_iter();
                let cells = names.zip(values::certificate(rng, self.at_micros));
                let key = vec![data.certificate_hostname(certificate).into()];
                let cells = cells.chain([("updated_at", at())]);
                vec![RowChange::update(Table::Certificates, certificate, key, cells)]
            }
            Operation::Bulk { routes } => {
                routes.clone().map(|route| edit(route, "priority", self.bulk_priority())).collect()
            }
            Operation::Drawn(_) => Vec::new(),
        }
    }

    /// Its statements on Larkspan's tables. Their `rows_affected` add up to [`Write::rows`].
    pub fn statements(&self, data: &Dataset) -> Vec<Statement> {
        let sql = match &self.operation {
            Operation::Health { upsert: true, .. } => UPSERT_HEALTH,
            Operation::Health { upsert: false, .. } => UPDATE_HEALTH,
            Operation::EditWeight { .. } => SET_WEIGHT,
            Operation::EditPriority { .. } => SET_PRIORITY,
            Operation::EditOptions { .. } => SET_OPTIONS,
            Operation::Renew { .. } => RENEW,
            Operation::Drawn(_) => return Vec::new(),
            Operation::Deploy { old_and_new } => return self.deploy_statements(data, old_and_new),
            Operation::Bulk { routes } => {
                let keys = data.lookup_keys(Table::Routes, routes.clone());
                let params = [keys, self.bulk_priority(), self.at_micros.into()];
                return vec![Statement::new(BULK, params)];
            }
        };
        let statement = |mut change: RowChange| {
            match change.table {
                Table::Services => change.key[0] = data.hostname(change.row).into(),
                Table::Health => change.key[0] = data.hostname(change.row / 2).into(),
                Table::Routes | Table::Certificates => {}
            }
            Statement::new(sql, key_then_cells(change))
        };
        self.changes(data).into_iter().map(statement).collect()
    }

    fn bulk_priority(&self) -> Value {
        Value::Integer((self.value_seed % 100) as i64)
    }

    fn edit_route(
        &self,
        data: &Dataset,
        route: u32,
        column: &'static str,
        value: Value,
    ) -> RowChange {
        let cells = [(column, value), ("updated_at", self.at_micros.into())];
        RowChange::update(Table::Routes, route, data.route_key(route), cells)
    }

    fn deploy(&self, data: &Dataset, rng: &mut Rng, old: ServiceRow, new: u64) -> Vec<RowChange> {
        let (slot, at) = (old.row, self.at_micros);
        let checks = [slot * 2, slot * 2 + 1];
        let service = data.service(rng, slot, new, at);
        let mut changes = vec![RowChange::insert(Table::Services, slot, &service)];
        changes.extend(
            checks.map(|row| RowChange::insert(Table::Health, row, &health(rng, row, new, at))),
        );
        changes.extend(
            checks.map(|row| RowChange::delete(Table::Health, row, health_key(row, old.id))),
        );
        changes.push(RowChange::delete(Table::Services, slot, vec![service_id(old.id)]));
        let repoint = |route| self.edit_route(data, route, "service_id", service_id(new));
        changes.extend(slot_routes(slot).map(repoint));
        changes
    }

    fn deploy_statements(&self, data: &Dataset, services: &[(ServiceRow, u64)]) -> Vec<Statement> {
        let changes = self.changes(data);
        let insert = |table: Table| {
            let rows = changes.iter().filter(|c| c.table == table && c.kind == ChangeKind::Insert);
            table.insert(rows.cloned().map(key_then_cells))
        };
        let mut statements = vec![insert(Table::Services), insert(Table::Health)];
        for &(old, new) in services {
            let hostname = Value::from(data.hostname(old.row));
            statements.extend([
                Statement::new(DELETE_HEALTH, [hostname.clone()]),
                Statement::new(DELETE_SERVICE, [hostname.clone()]),
                Statement::new(REPOINT, [hostname, service_id(new), self.at_micros.into()]),
            ]);
        }
        statements
    }
}

fn key_then_cells(change: RowChange) -> Vec<Value> {
    change.key.into_iter().chain(change.cells.into_iter().map(|(_, value)| value)).collect()
}
