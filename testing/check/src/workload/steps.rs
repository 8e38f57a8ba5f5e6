//! A transaction as the messages of a `BEGIN … COMMIT` block.

use super::{Plan, Workload};
use crate::history::{Id, Route};

/// No transaction has this id, so every check objects to a row that carries it.
const NOBODY: Id = 2_000_000_000;

pub enum Step {
    Sql(String),
    /// It must fail on a key that exists.
    Collide(String),
    Copy {
        sql: String,
        csv: String,
    },
}

impl Workload {
    pub fn steps(&self, plan: &Plan) -> Vec<Step> {
        let statements = self.statements(plan);
        match plan.route {
            Route::Savepoints => self.with_savepoints(plan, statements),
            Route::Copy => self.with_copies(plan, statements),
            _ => statements.into_iter().map(Step::Sql).collect(),
        }
    }

    /// At one place, does harm and takes it back. The statements after that are in a released savepoint.
    fn with_savepoints(&self, plan: &Plan, statements: Vec<String>) -> Vec<Step> {
        let (p, Plan { stream, id, key, .. }) = (&self.prefix, plan);
        let stray = format!("INSERT INTO {p}opened VALUES ({stream}, {NOBODY})");
        let into = format!("INTO {p}contest (k, a, b) VALUES ({key}, {NOBODY}, 0)");
        let replace = match plan.is_translated() {
            true => format!("INSERT {into} ON CONFLICT (k) DO UPDATE SET a = {NOBODY}, b = 0"),
            false => format!("REPLACE {into}"),
        };
        let detour = [
            Step::Sql("SAVEPOINT a".into()),
            Step::Sql(format!("DELETE FROM {p}opened WHERE stream = {stream} AND id = {id}")),
            Step::Sql(format!("SAVEPOINT b; {stray}; RELEASE b")),
            Step::Sql(replace),
            Step::Collide(stray),
            Step::Sql("ROLLBACK TO a".into()),
        ];
        let place = 1 + *id as usize % statements.len();
        let mut steps: Vec<_> = statements.into_iter().map(Step::Sql).collect();
        steps.splice(place..place, detour);
        steps.push(Step::Sql("RELEASE a".into()));
        steps
    }

    /// `COPY` stands in for each insert that it can.
    fn with_copies(&self, plan: &Plan, statements: Vec<String>) -> Vec<Step> {
        let (p, Plan { stream, id, .. }) = (&self.prefix, plan);
        let mut rng = fastrand::Rng::with_seed(u64::from(*id));
        let mut step = |sql: String| {
            let inserts = |table: &&str| sql.contains(&format!("INSERT INTO {p}{table} "));
            let Some(table) = ["opened", "closed", "large"].into_iter().find(inserts) else {
                return Step::Sql(sql);
            };
            let csv = match table {
                "opened" => format!("{stream},{id}\n"),
                "closed" => format!("{stream},{id},{id}\n"),
                _ => (0..self.large_rows)
                    .map(|i| format!("{id},{i},\\x{:032x}\n", rng.u128(..)))
                    .collect(),
            };
            Step::Copy { sql: format!("COPY {p}{table} FROM STDIN (FORMAT csv)"), csv }
        };
        statements.into_iter().map(&mut step).collect()
    }
}
