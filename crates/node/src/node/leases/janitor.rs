//! A janitor's rounds: it hides dead members' leases, clears away retired members', and deletes
//! expired rows. Every node runs them, and most find that they are no janitor.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use meshrow_api::Value;
use meshrow_api::words::span;
use meshrow_core::ids::{MemberId, Micros};
use meshrow_core::lease::{Duty, Janitor, Presence, Sweep, Verdicts};
use meshrow_store::clock;
use meshrow_values::timestamp_of;

use super::steps::Deleted;
use super::tables::{self, BATCH, Swept, Tables, Turn, lease_in, presence_in};
use super::{Job, Node, Pause};

/// How often the tables are searched for the rows of members that have gone.
const SEARCH_GAP: Duration = Duration::from_secs(2);
/// Rows that are this many seconds overdue draw a warning.
const LONG_OVERDUE: u64 = 300;

/// What a job remembers between its rounds.
#[derive(Default)]
pub(super) struct Rounds {
    janitor: Janitor,
    /// By table.
    sweeps: HashMap<u32, Sweep<Vec<Value>>>,
    is_on_duty: bool,
    searched: Option<Instant>,
}

impl Node {
    /// How long ago the earliest deadline of any row passed.
    pub(in crate::node) fn overdue_seconds(&self) -> u64 {
        self.0.leases.overdue_seconds.iter().map(|it| it.load(Relaxed)).max().unwrap_or(0)
    }

    pub(super) fn overdue_warning(&self) -> Option<String> {
        let overdue = Some(self.overdue_seconds()).filter(|it| *it >= LONG_OVERDUE)?;
        Some(format!(
            "a row is still here {} after its deadline. Rows expire only once two clocks, and most \
             that a voter hears, have passed it",
            span(overdue)
        ))
    }

    /// Read the rows first, so that the outlook is no older than they are.
    async fn duty(&self, rounds: &mut Rounds) -> Option<(Micros, Duty)> {
        let duty = self.outlook().await.and_then(|(it, ..)| Some((it.now, it.duty?)));
        rounds.is_on_duty = duty.is_some();
        duty
    }

    async fn presences(&self) -> Option<Vec<Presence>> {
        let read = |_| self.look_up(tables::presences());
        let rows = self.try_step("read which members show their leases", 1, read).await.ok()?;
        Some(rows.iter().filter_map(|it| presence_in(it)).collect())
    }

    pub(super) async fn hide_the_dead(&self, tables: &Tables, rounds: &mut Rounds) -> Pause {
        let rows = if rounds.is_on_duty { self.presences().await } else { None };
        if let Some(((now, duty), rows)) = self.duty(rounds).await.zip(rows) {
            let Verdicts { hidden, doubted } = rounds.janitor.judge(now, &duty, &rows);
            if !doubted.is_empty() {
                self.0.engine.call(move |it| it.engine.doubt_deaths(&doubted)).await;
            }
            if !hidden.is_empty() {
                let hide = |_| {
                    self.tend(
                        (tables, Turn::First),
                        hidden.iter().copied().map(tables::hide).collect(),
                    )
                };
                let _ = self.try_step("hide the leases of dead members", 1, hide).await;
            }
        }
        Pause::Round
    }

    pub(super) async fn clear_the_departed(&self, tables: &Tables, rounds: &mut Rounds) -> Pause {
        if !rounds.is_on_duty {
            return self.duty(rounds).await.map_or(Pause::Idle, |_| Pause::None);
        }
        if rounds.searched.is_some_and(|at| at.elapsed() < SEARCH_GAP) {
            return Pause::Idle;
        }
        rounds.searched = Some(Instant::now());
        let presences = self.presences().await.into_iter().flatten();
        let mut holders = BTreeSet::from_iter(presences.map(|it| it.member));
        for table in tables.with_leases() {
            let what = format!("search {} for the rows of retired members", table.name);
            let leases = self.try_step(&what, 1, |_| self.look_up(table.holders())).await;
            holders.extend(leases.iter().flatten().filter_map(|row| Some(lease_in(row)?.holder)));
        }
        let Some((now, duty)) = self.duty(rounds).await else { return Pause::Idle };
        for member in rounds.janitor.departed(now, &duty, &holders) {
            if self.clear(tables, member).await {
                rounds.searched = None;
            }
        }
        rounds.searched.map_or(Pause::Breath, |_| Pause::Idle)
    }

    /// Deletes some of what a member has left behind, and says whether there may be more.
    async fn clear(&self, tables: &Tables, member: MemberId) -> bool {
        let has_more = |it: Deleted| it.has_more.contains(&true);
        let whole = |batch| {
            let rows = tables.with_leases().map(|it| it.clear(member, batch));
            ([tables::absent(member)].into_iter().chain(rows).collect(), batch)
        };
        let what = "delete all that a retired member has left";
        if let Ok(deleted) = self.delete(what, (tables, Turn::Usual, BATCH), whole).await {
            return has_more(deleted);
        }
        let hide = |_| self.tend((tables, Turn::Usual), vec![tables::absent(member)]);
        let _ = self.try_step("hide the leases of retired members", 1, hide).await;
        let mut any_has_more = false;
        for table in tables.with_leases() {
            let what = format!("delete the rows of retired members from {}", table.name);
            let part = |batch| (vec![table.clear(member, batch)], batch);
            any_has_more |=
                self.delete(&what, (tables, Turn::Usual, BATCH), part).await.is_ok_and(has_more);
        }
        any_has_more
    }

    pub(super) async fn sweep_all(&self, tables: &Tables, job: Job, rounds: &mut Rounds) -> Pause {
        let is_mine = |it: &&Swept| it.is_linearizable == (job == Job::ByLeader);
        let expiring = Vec::from_iter(tables.expiring.iter().filter(is_mine));
        rounds.sweeps.retain(|id, _| expiring.iter().any(|it| it.id == *id));
        let (mut overdue, mut pause, mut duty) = (0, Pause::Idle, None);
        if !expiring.is_empty() {
            (pause, duty) = (Pause::Round, self.duty(rounds).await.map(|it| it.1));
        }
        for table in expiring {
            let sweep = rounds.sweeps.entry(table.id).or_default();
            if let Some((seconds, has_more)) = self.sweep(sweep, tables, table, &duty).await {
                overdue = overdue.max(seconds);
                pause = if has_more { Pause::Breath } else { pause };
            }
        }
        self.0.leases.overdue_seconds[job as usize].store(overdue, Relaxed);
        pause
    }

    /// Gives the seconds by which the table's oldest row is then overdue, and whether to go on soon.
    async fn sweep(
        &self,
        sweep: &mut Sweep<Vec<Value>>,
        tables: &Tables,
        table: &Swept,
        duty: &Option<Duty>,
    ) -> Option<(u64, bool)> {
        let search = format!("search {} for rows that have expired", table.name);
        let search = || self.try_step(&search, 1, |_| self.look_up(table.oldest()));
        let (mut oldest, mut has_more) = (search().await.ok()?.pop(), false);
        if let Some((duty, passed)) = duty.as_ref().and_then(|it| Some((it, it.passed?))) {
            let passed = timestamp_of(SystemTime::UNIX_EPOCH + Duration::from_micros(passed));
            let expired = |row: &Option<Vec<Value>>| {
                row.clone().filter(|row| row[0].as_str() <= passed.as_str())
            };
            let what = format!("delete the expired rows of {}", table.name);
            let expire = |batch| (vec![table.expire(passed.clone(), batch)], batch);
            if sweep.is_due(self.lease_time(), duty, expired(&oldest))
                && self.delete(&what, (tables, Turn::Usual, BATCH), expire).await.is_ok()
            {
                oldest = search().await.ok()?.pop();
                sweep.swept(expired(&oldest));
                has_more = expired(&oldest).is_some();
            }
        }
        let now = clock::time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let deadline = oldest.and_then(|row| row[1].as_i64()).unwrap_or(i64::MAX);
        Some(((now.as_secs() as i64).saturating_sub(deadline).max(0) as u64, has_more))
    }
}
