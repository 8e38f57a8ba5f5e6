//! Keeps the tables in step with this node's [`Holder`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::{MemberId, Micros, OriginId};
use meshrow_core::lease::{Holder, MAX_STEP};
use tokio::time::{sleep, timeout};

use super::tables::{self, Tables, lease_in};
use super::{IDLE_ROUND, Job, Node};
use crate::gate::Gate;

const TICK: Duration = Duration::from_micros(MAX_STEP * 2 / 5);
/// How often all of the node's leases are read, to find those that a late write has brought.
const READING_GAP: Duration = Duration::from_secs(10);
/// The most leases that one transaction ends.
const ENDED_TOGETHER: usize = 500;

pub(super) struct Holding {
    pub holder: Holder,
    origin: OriginId,
    has_voice: bool,
    /// Whether the member had a presence row at the last look.
    pub is_present: bool,
}

impl Holding {
    /// Lets time count, if it should. The node must be answering.
    pub fn tick(&mut self, now: Micros) {
        if self.has_voice {
            self.holder.tick(now);
        }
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

    pub(in crate::node) fn lease_count(&self) -> u64 {
        self.holding(|it| it.holder.count() as u64).unwrap_or(0)
    }

    pub(super) async fn time_leases(&self) {
        loop {
            let has_read = self.0.leases.has_read.notified();
            let answers = self.admit(Gate::admits_writes).is_ok();
            match self.holding(|it| answers.then(|| it.tick(self.lease_time()))) {
                Ok(_) => sleep(TICK).await,
                Err(_) => _ = timeout(IDLE_ROUND, has_read).await,
            }
        }
    }

    pub(super) async fn hold_leases(&self) {
        let mut last_reading = None;
        loop {
            let pause = self.end_round(Job::Holder, self.hold(&mut last_reading).await);
            let _ = timeout(pause, self.0.leases.hurry.notified()).await;
        }
    }

    /// `last_reading` has the time and the schema's number.
    async fn hold(&self, last_reading: &mut Option<(Instant, u64)>) -> Result<bool, ApiError> {
        let (number, tables) = (self.schema_number(), self.swept_tables().await?);
        if !tables.has_leases {
            *self.0.leases.holding.lock() = None;
            return Ok(false);
        }
        let (outlook, member, origin) = self.outlook().await?;
        let is_new_run = {
            let mut holding = self.0.leases.holding.lock();
            holding.take_if(|it| it.origin != origin);
            holding.is_none()
        };
        let is_recent = |(at, of): (Instant, _)| of == number && at.elapsed() < READING_GAP;
        if is_new_run || !last_reading.is_some_and(is_recent) {
            self.read_leases(&tables, (member, origin), outlook.has_voice).await?;
            *last_reading = Some((Instant::now(), number));
        }
        self.holding(|it| {
            it.has_voice = outlook.has_voice;
            it.holder.observe(&outlook);
        })?;
        let ended = self.holding(|it| Vec::from_iter(it.holder.ended().take(ENDED_TOGETHER)))?;
        if !ended.is_empty() {
            self.tend(&tables, tables.end(&ended)).await?;
            self.holding(|it| it.holder.deleted(&ended))?;
            self.0.leases.hurry.notify_one();
        }
        let is_present = !self.look_up(tables::presence_of(member)).await?.is_empty();
        let wanted = self.holding(|it| {
            it.is_present = is_present;
            // A pause may have just ended.
            it.tick(self.lease_time());
            it.holder.wants_presence(is_present).filter(|_| it.has_voice)
        })?;
        if let Some(fears) = wanted {
            self.tend(&tables, vec![tables::absent(member), tables::present(member)]).await?;
            self.holding(|it| it.holder.replaced(fears))?;
        }
        Ok(true)
    }

    async fn read_leases(
        &self,
        tables: &Tables,
        (member, origin): (MemberId, OriginId),
        has_voice: bool,
    ) -> Result<(), ApiError> {
        let began = self.lease_time();
        let rows = self.look_up(tables::leases_of(member)).await?;
        let lease = |row: &Vec<_>| Some((lease_in(row)?.nonce, row[1].as_i64()?.unsigned_abs()));
        let leases: BTreeMap<_, _> = rows.iter().filter_map(lease).collect();
        {
            let mut holding = self.0.leases.holding.lock();
            let holder = || Holder::new(member, self.lease_time());
            let new = || Holding { holder: holder(), origin, has_voice, is_present: false };
            holding.get_or_insert_with(new).holder.match_table(began, &leases);
        }
        self.0.leases.has_read.notify_waiters();
        for table in &tables.leased {
            // A table that the node refuses, as damaged, holds up no other.
            let orphans = self.look_up(table.orphans(member)).await.unwrap_or_default();
            let orphans = orphans.iter().filter_map(|row| lease_in(row));
            self.holding(|it| orphans.for_each(|id| it.holder.end(id)))?;
        }
        Ok(())
    }
}
