//! Keeps the tables in step with this node's [`Holder`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::{MemberId, Micros, OriginId};
use meshrow_core::lease::{Holder, LeaseId, MAX_STEP};
use tokio::time::{sleep, timeout};

use super::tables::{self, Tables, Turn, lease_in};
use super::{IDLE_ROUND, Job, Node, Pause};
use crate::gate::Gate;

const TICK: Duration = Duration::from_micros(MAX_STEP * 2 / 5);
/// How often all of the node's leases are read, to find those that a late write has brought.
const READING_GAP: Duration = Duration::from_secs(10);

pub(super) struct Holding {
    pub holder: Holder,
    origin: OriginId,
    pub has_voice: bool,
    /// Whether the member had a presence row at the last look.
    pub is_present: bool,
    /// While the leases are being read, those that have been deleted since. The read may still have them.
    deleted_meanwhile: Option<Vec<LeaseId>>,
}

impl Holding {
    /// Lets time count, if it should. The node must be answering.
    pub fn tick(&mut self, now: Micros) {
        if self.has_voice {
            self.holder.tick(now);
        }
    }

    pub fn deleted(&mut self, ids: &[LeaseId]) {
        self.holder.deleted(ids);
        self.deleted_meanwhile.iter_mut().for_each(|it| it.extend(ids));
    }

    /// Whether a new presence row would do no harm.
    pub fn may_show(&self) -> bool {
        self.has_voice && self.holder.may_show()
    }
}

pub(super) fn not_read() -> ApiError {
    ApiError::new(Code::NotReady, "the node has yet to read its leases")
}

impl Node {
    pub(super) fn lease_time(&self) -> Micros {
        self.0.started.elapsed().as_micros() as Micros
    }

    pub(super) fn judge_leased_rows(&self) {
        let holding = self.0.leases.holding.clone();
        meshrow_store::judge_leases_by(move |id| {
            holding.lock().as_ref().map(|it| it.holder.holds(id)).ok_or_else(not_read)
        });
    }

    pub(super) fn holding<T>(&self, work: impl FnOnce(&mut Holding) -> T) -> Result<T, ApiError> {
        self.0.leases.holding.lock().as_mut().map(work).ok_or_else(not_read)
    }

    /// Call it as a run begins. The last one's leases may be another member's.
    pub(crate) fn forget_leases(&self) {
        *self.0.leases.holding.lock() = None;
    }

    pub(in crate::node) fn lease_count(&self) -> u64 {
        self.holding(|it| it.holder.count() as u64).unwrap_or(0)
    }

    pub(super) async fn time_leases(&self) {
        loop {
            let has_read = self.0.leases.has_read.notified();
            let answers = self.admit(Gate::admits_writes).is_ok();
            let tick = |it: &mut Holding| {
                it.tick(self.lease_time());
                if it.holder.ended().next().is_some() {
                    self.hurry(Job::Ending);
                }
            };
            match self.holding(|it| answers.then(|| tick(it))) {
                Ok(_) => sleep(TICK).await,
                Err(_) => _ = timeout(IDLE_ROUND, has_read).await,
            }
        }
    }

    /// `last_reading` has the time and the schema's number.
    pub(super) async fn keep_reading(
        &self,
        tables: &Tables,
        last_reading: &mut Option<(Instant, u64)>,
    ) -> Pause {
        if !tables.has_leases {
            self.forget_leases();
            return Pause::Idle;
        }
        let is_recent = |(at, of): (Instant, _)| of == tables.number && at.elapsed() < READING_GAP;
        if self.holding(|_| ()).is_ok() && last_reading.is_some_and(is_recent) {
            return Pause::Round;
        }
        let Some((outlook, member, origin)) = self.outlook().await else { return Pause::Round };
        let read = |_| self.read_leases((member, origin), outlook.has_voice);
        if self.try_step("read its leases", 1, read).await.is_ok() {
            *last_reading = Some((Instant::now(), tables.number));
            self.hurry(Job::Showing);
            for table in &tables.leased {
                let what = format!("search {} for the rows of ended leases", table.name);
                let orphans =
                    self.try_step(&what, 1, |_| self.look_up(table.orphans(member))).await;
                let orphans = orphans.iter().flatten().filter_map(|row| lease_in(row));
                let _ = self.holding(|it| orphans.for_each(|id| it.holder.end(id)));
            }
        }
        Pause::Round
    }

    async fn read_leases(
        &self,
        (member, origin): (MemberId, OriginId),
        has_voice: bool,
    ) -> Result<(), ApiError> {
        let began = self.lease_time();
        let _ = self.holding(|it| it.deleted_meanwhile = Some(Vec::new()));
        let rows = self.look_up(tables::leases_of(member)).await?;
        let lease = |row: &Vec<_>| Some((lease_in(row)?.nonce, row[1].as_i64()?.unsigned_abs()));
        let mut leases: BTreeMap<_, _> = rows.iter().filter_map(lease).collect();
        let mut holding = self.0.leases.holding.lock();
        holding.take_if(|it| it.origin != origin);
        let holding = holding.get_or_insert_with(|| Holding {
            holder: Holder::new(member, self.lease_time()),
            origin,
            has_voice,
            is_present: false,
            deleted_meanwhile: None,
        });
        for id in holding.deleted_meanwhile.take().unwrap_or_default() {
            leases.remove(&id.nonce);
        }
        holding.holder.match_table(began, &leases);
        self.0.leases.has_read.notify_waiters();
        Ok(())
    }

    pub(super) async fn keep_presence(&self, tables: &Tables) -> Pause {
        let Some((outlook, member, origin)) = self.outlook().await else { return Pause::Round };
        self.0.leases.holding.lock().take_if(|it| it.origin != origin);
        let observed = self.holding(|it| {
            it.has_voice = outlook.has_voice;
            it.holder.observe(&outlook);
        });
        if observed.is_ok() {
            let _ = self.try_step("show its leases", 1, |_| self.show_leases(tables, member)).await;
        }
        Pause::Round
    }

    async fn show_leases(&self, tables: &Tables, member: MemberId) -> Result<(), ApiError> {
        let is_present = !self.look_up(tables::presence_of(member)).await?.is_empty();
        let wishes = self.holding(|it| {
            it.is_present = is_present;
            // A pause may have just ended.
            it.tick(self.lease_time());
            let wishes = (it.holder.wants_presence(is_present), it.holder.must_withdraw());
            it.has_voice.then_some(wishes)
        });
        let tend = |statements| self.tend((tables, Turn::First), statements);
        match wishes.ok().flatten() {
            Some((Some(fears), _)) => {
                tend(vec![tables::absent(member), tables::present(member)]).await?;
                let note = if is_present { Holder::replaced } else { Holder::put_back };
                let _ = self.holding(|it| note(&mut it.holder, fears));
            }
            Some((None, true)) if is_present => _ = tend(vec![tables::absent(member)]).await?,
            _ => {}
        }
        Ok(())
    }
}
