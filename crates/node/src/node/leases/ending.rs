//! Deletes the leases that have ended, and their rows.
//!
//! One small transaction usually takes both. What it cannot take is *drained* afterwards, table by table.
//! Readers no longer see those rows meanwhile, since their leases have gone.

use std::collections::{BTreeMap, VecDeque};

use meshrow_api::{ApiError, WriteReply};
use meshrow_core::lease::LeaseId;

use super::steps::Deleted;
use super::tables::{Swept, Tables, Turn};
use super::{Job, Node, Pause};

/// The most leases that one transaction ends.
const ENDED_TOGETHER: usize = 500;
/// The most rows of one table that go with them.
const ROWS_AT_THE_END: u64 = 5000;
/// The most rows that one transaction drains.
const DRAINED_TOGETHER: u64 = 10_000;

/// By table, the ended leases that may still have rows there. They take turns.
pub(super) type Leftovers = BTreeMap<u32, VecDeque<LeaseId>>;

impl Node {
    pub(super) async fn end_leases(&self, tables: &Tables) -> Pause {
        let ended = self.holding(|it| Vec::from_iter(it.holder.ended().take(ENDED_TOGETHER)));
        let Some(ended) = ended.ok().filter(|it| !it.is_empty()) else { return Pause::Idle };
        let (outcome, left) = self.delete_leases(tables, Turn::First, &ended).await;
        for table in left {
            let mut leftovers = self.0.leases.leftovers.lock();
            let queue = leftovers.entry(table.id).or_default();
            // A table that fails for good must not gather ids for good. A search finds the rest.
            if queue.len() < 20 * ENDED_TOGETHER {
                ended.iter().for_each(|id| queue.push_front(*id));
            }
            self.hurry(Job::Draining);
        }
        match outcome.and_then(|_| self.holding(|it| it.deleted(&ended))) {
            Ok(()) => Pause::None,
            Err(_) => Pause::Round,
        }
    }

    pub(super) async fn drain_leases(&self, tables: &Tables) -> Pause {
        let (leftovers, mut pause) = (&self.0.leases.leftovers, Pause::Idle);
        leftovers.lock().retain(|id, _| tables.leased.iter().any(|it| it.id == *id));
        for table in &tables.leased {
            let next =
                |it: &mut VecDeque<_>| Vec::from_iter(it.drain(..it.len().min(ENDED_TOGETHER)));
            let mut ids = leftovers.lock().get_mut(&table.id).map(next).unwrap_or_default();
            if ids.is_empty() {
                continue;
            }
            if let Ok(Deleted { has_more, .. }) = self.drain(tables, table, &ids).await {
                let mut has_more = has_more.into_iter();
                ids.retain(|_| has_more.next().unwrap_or(true));
                pause = Pause::None;
            }
            leftovers.lock().entry(table.id).or_default().extend(ids);
        }
        pause
    }

    /// Returns once the lease and all of its rows are deleted. If one table fails, the others are still done.
    pub(super) async fn end_whole_lease(
        &self,
        tables: &Tables,
        id: LeaseId,
    ) -> Result<WriteReply, ApiError> {
        let (mut outcome, left) = self.delete_leases(tables, Turn::Usual, &[id]).await;
        for table in left {
            let drained = loop {
                match self.drain(tables, table, &[id]).await {
                    Ok(deleted) if deleted.has_more[0] => {}
                    last => break last.map(|it| it.reply),
                }
            };
            outcome = outcome.and(drained);
        }
        outcome
    }

    /// Also gives the tables in which these leases may still have rows.
    async fn delete_leases<'a>(
        &self,
        tables: &'a Tables,
        turn: Turn,
        ids: &[LeaseId],
    ) -> (Result<WriteReply, ApiError>, Vec<&'a Swept>) {
        let whole = |batch| {
            let rows = tables.leased.iter().map(|it| it.end(ids, batch));
            (rows.chain([tables.leases.end(ids, ids.len() as u64)]).collect(), batch)
        };
        let what = "delete leases together with their rows";
        match self.delete(what, (tables, turn, ROWS_AT_THE_END), whole).await {
            Ok(Deleted { reply, has_more }) => {
                let left = tables.leased.iter().zip(has_more).filter(|it| it.1);
                (Ok(reply), left.map(|it| it.0).collect())
            }
            Err(_) => {
                let alone =
                    |_| self.tend((tables, turn), vec![tables.leases.end(ids, ids.len() as u64)]);
                (self.try_step("end its leases", 1, alone).await, tables.leased.iter().collect())
            }
        }
    }

    /// Gives each lease a share of the batch, so that a large one holds up no other.
    async fn drain(
        &self,
        tables: &Tables,
        table: &Swept,
        ids: &[LeaseId],
    ) -> Result<Deleted, ApiError> {
        let shares = |batch: u64| {
            let each = batch.div_ceil(ids.len() as u64);
            (ids.iter().take(batch as usize).map(|id| table.end(&[*id], each)).collect(), each)
        };
        let what = format!("delete the rows of ended leases from {}", table.name);
        self.delete(&what, (tables, Turn::Usual, DRAINED_TOGETHER), shares).await
    }
}
