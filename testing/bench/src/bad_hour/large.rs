//! The phases whose trouble is one large statement.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use meshrow_workload::{Index, Statement, TableInfo};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Cause, ORIGIN, Scene, Trouble};
use crate::catch_up::PATIENCE;
use crate::check::Problems;
use crate::drive::writes::judge;
use crate::fleet::{Fleet, Member};
use crate::http::{Route, json};

const WITNESS_EVERY: Duration = Duration::from_millis(5);

/// A statement that changes many rows, and the queries that tell what became of it.
pub(super) struct Large {
    pub name: String,
    pub sql: String,
    pub rows: u64,
    /// Counts those of three keys, at the start, middle and end of its range, that it has changed.
    pub witness: String,
    /// Counts the rows that it has changed and those that it has left, which must give `expected`.
    pub census: String,
    pub expected: [i64; 2],
    pub in_sqlite: Option<Duration>,
}

impl Large {
    pub const WITNESSES: i64 = 3;

    /// Reads the witnesses until a read that began after the statement was known to be everywhere.
    /// Gives the first wrong answer, if any came.
    async fn follow(
        &self,
        member: &Member,
        everywhere: &watch::Receiver<bool>,
    ) -> Result<Option<String>> {
        let (witness, mut most) = (Statement::new(self.witness.clone(), []), 0);
        let (node, name) = (&member.host.name, &self.name);
        loop {
            let is_last = *everywhere.borrow();
            let answer = member.http.integers(&witness).await;
            let shown = answer.with_context(|| format!("a read on {node} failed"))?.iter().sum();
            if shown != 0 && shown != Self::WITNESSES {
                return Ok(Some(format!("{node} showed part of the {name}")));
            } else if shown < most {
                return Ok(Some(format!("{node} showed the {name}, and then no longer")));
            } else if is_last {
                return Ok((shown == 0)
                    .then(|| format!("{node} showed the mark of the {name} without its rows")));
            }
            most = shown;
            sleep(WITNESS_EVERY).await;
        }
    }
}

/// On a column that the small writes change, so that they meet the build.
pub(super) fn new_index(table: &TableInfo) -> Index {
    Index::new("bench_index", &[&table.times[0], &table.columns[table.key_len]], None)
}

impl Scene<'_> {
    pub async fn large(&self, large: &Large) -> Result<Trouble> {
        let (run, fleet) = (self.run, &self.run.fleet);
        let (announce, everywhere) = watch::channel(false);
        let send = async {
            sleep_until(run.start + self.at).await;
            let (mark, marks) = fleet.new_mark(ORIGIN);
            let body = json(&[Statement::new(large.sql.clone(), []), mark]);
            let reply = fleet.members[ORIGIN].http.insist(Route::Write, body).await;
            if let (_, Some(problem)) = judge(reply, large.rows as usize + 1) {
                bail!("`{}`: {problem}", large.sql);
            }
            let work = run.now() - self.at;
            let held =
                fleet.time_until_held(&fleet.all(), &marks, run.start + self.at, PATIENCE).await?;
            announce.send_replace(true);
            Ok((work, held.into_iter().fold(work, Duration::max)))
        };
        let follow =
            try_join_all(fleet.members.iter().map(|member| large.follow(member, &everywhere)));
        let ((work, converge), torn) = tokio::try_join!(send, follow)?;
        Ok(Trouble {
            rows: large.rows,
            work,
            converge,
            in_sqlite: large.in_sqlite,
            excuse: Cause::Order(ORIGIN).during(self.at + work..self.at + converge),
            writes: Vec::new(),
            torn: torn.into_iter().flatten().collect(),
        })
    }

    /// It has converged when a query on every node can use the index.
    pub async fn index(&self, table: &TableInfo) -> Result<Trouble> {
        let (run, index, name) = (self.run, new_index(table), &table.name);
        sleep_until(run.start + self.at).await;
        run.fleet.members[ORIGIN].http.migrate(&[index.create(name)]).await?;
        let work = run.now() - self.at;
        let probe = Statement::new(
            format!("SELECT 1 FROM {name} INDEXED BY {} LIMIT 1", index.name(name)),
            [],
        );
        run.fleet.until_all(&probe, &[1], Instant::now() + PATIENCE).await?;
        let (rows, converge) = (table.rows.into(), run.now() - self.at);
        let excuse = Cause::Vote(ORIGIN).during(self.at..self.at + work);
        Ok(Trouble { rows, work, converge, excuse, ..Trouble::default() })
    }
}

/// At the end, each statement has changed all of its rows and no others, on every node.
pub(super) async fn lasted(
    fleet: &Fleet,
    statements: impl Iterator<Item = &Large>,
) -> Result<Problems> {
    let mut problems = Problems::default();
    for Large { name, census, expected, .. } in statements {
        let on = async |member: &Member| {
            let found = member.http.count(census).await?;
            ensure!(
                found == expected,
                "{} counts {found:?} rows in and outside the {name}, in place of {expected:?}",
                member.host.name
            );
            Ok(())
        };
        let verdicts = futures_util::future::join_all(fleet.members.iter().map(on)).await;
        problems.extend(verdicts.into_iter().filter_map(|it| Some(format!("{:#}", it.err()?))));
    }
    Ok(problems)
}
