//! The writer's part in an undo.
//!
//! An undo brings ready effects, and not statements. It takes the place of the node's slow write while
//! it stages them, so that a large one is merged on a shadow while small writes go on.

use std::path::Path;
use std::sync::{Arc, Weak, mpsc};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::reservation::end_of_term;
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_history::undo::{Commit, Round, Stop};
use meshrow_history::{Source, unreadable};
use meshrow_log::Position;
use meshrow_model::{ApiError, Code};
use meshrow_schema::Catalog;
use meshrow_store::{Amended, Local, ShadowMaker};
use parking_lot::RwLockReadGuard;
use tokio::sync::oneshot;

use crate::client::aside::Loan;
use crate::large::Unlogged;
use crate::large::own::Own;
use crate::threads::shared::Shared;
use crate::writer::command::{Drain, Glance, Look};
use crate::writer::queue::{self, Terms, Work};
use crate::{Disk, Written};

/// How far the log has been read, and what the file had got besides.
type Read = (Position, Unlogged);

/// Its methods block. Dropping it ends its reservation, and gives up what it has staged.
pub struct UndoWriter<'a> {
    shared: &'a Arc<Shared>,
    source: Source,
    pub catalog: Arc<Catalog>,
    read: Read,
    staged: Option<Staged>,
    /// From when it first stages until its commit.
    _no_rearranging: Option<RwLockReadGuard<'a, ()>>,
    _no_trimming: RwLockReadGuard<'a, ()>,
}

struct Staged {
    loan: Loan,
    own: Own,
    local: Local,
    effects: Amended,
    answer: oneshot::Receiver<Result<Written, ApiError>>,
}

/// What the node holds between two batches.
fn look(shared: &Shared) -> Result<(FleetState, Arc<Catalog>, Read), ApiError> {
    let Glance { fleet_state, catalog, applied, unlogged, .. } = shared.ask(Look)?;
    Ok((fleet_state, catalog, (applied, unlogged)))
}

impl Disk {
    /// Whether some write that has yet to commit has run on tables that lack what the token covers. This blocks.
    pub fn has_older_view(&self, token: Token) -> Result<bool, ApiError> {
        let views = self.shared.queue.lock().views.clone();
        if views.iter().filter_map(Weak::upgrade).any(|seen| !seen.covers(&token)) {
            return Ok(true);
        }
        // One that has just gone may belong to a batch that is still open.
        self.shared.ask(Drain).map(|()| false)
    }
}

impl<'a> UndoWriter<'a> {
    /// Also gives what the node holds now.
    pub(crate) fn new(
        shared: &'a Arc<Shared>,
        source: Source,
    ) -> Result<(Self, FleetState), ApiError> {
        let _no_trimming = shared.trimming.read();
        let (fleet_state, catalog, read) = look(shared)?;
        Ok((
            Self {
                shared,
                source,
                catalog,
                read,
                staged: None,
                _no_rearranging: None,
                _no_trimming,
            },
            fleet_state,
        ))
    }

    /// As [`Host::news`](meshrow_history::undo::Host::news).
    pub fn news(
        &mut self,
        show: &mut dyn FnMut(&Txn) -> Result<(), Stop>,
    ) -> Result<FleetState, Stop> {
        let (fleet_state, _, (end, unlogged)) = look(self.shared)?;
        let log = self.shared.log.lock().clone().filter(|_| unlogged == self.read.1);
        let records = log.and_then(|it| it.replay(self.read.0).ok());
        for record in records.ok_or(Stop::Again("this node's file kept being replaced"))? {
            let (after, record) = record.map_err(unreadable)?;
            if after > end {
                break;
            }
            show(&Txn::decode(record.payload).map_err(unreadable)?)?;
        }
        self.read.0 = end;
        Ok(fleet_state)
    }

    /// As [`Host::stage`](meshrow_history::undo::Host::stage).
    pub async fn stage(&mut self, Round { keys, effects, count }: Round) -> Result<(), Stop> {
        let mut new = Local { rows: effects, row_count: count, ..Local::default() };
        let staged = match &mut self.staged {
            Some(staged) => {
                staged.own.redo(&mut staged.local, &keys, &mut new);
                staged.effects.replace(&keys, &new).map_err(ApiError::from)?;
                staged
            }
            None => {
                let (lend, lent) = mpsc::channel();
                let terms = Terms { source: self.source.clone(), ..Terms::default() };
                let answer = self.shared.submit(Work::Undo(lend), terms)?;
                let Ok((loan, mut own)) = lent.recv() else {
                    let refusal = answer.await.ok().and_then(Result::err);
                    return Err(refusal
                        .unwrap_or_else(|| self.shared.queue.lock().refusal())
                        .into());
                };
                self._no_rearranging = Some(self.shared.rearranging.read());
                own.begin(&mut new, false);
                let effects = Amended::new(&self.catalog, &new).map_err(ApiError::from)?;
                self.staged.insert(Staged { loan, own, local: new, effects, answer })
            }
        };
        staged.own.approach();
        // To make another at the commit would keep the node's writes waiting.
        let is_lost = staged.own.has_lost_shadow();
        (!is_lost).then_some(()).ok_or(Stop::Again("its copy of the file kept being lost"))
    }

    /// As [`Schedule::reserve`](meshrow_core::writer::Schedule::reserve).
    pub fn reserve(&mut self) -> bool {
        self.staged.iter_mut().for_each(|it| it.own.approach());
        let has_begun = self.shared.queue.lock().schedule.reserve(queue::now());
        self.shared.wake.notify_one();
        has_begun
    }

    /// Nothing once the reservation has ended, and otherwise its stamp if that is known.
    pub fn reserved(&self) -> Option<Option<HlcTimestamp>> {
        let schedule = &self.shared.queue.lock().schedule;
        schedule.is_reserving().then(|| schedule.reserved())
    }

    /// As [`Schedule::complete_reservation`](meshrow_core::writer::Schedule::complete_reservation).
    pub fn complete(&self, ends: &[HlcTimestamp], awaits_term: bool) -> bool {
        let fleet_state = self.shared.committed.lock().fleet_state.clone();
        let ends = [ends, end_of_term(&fleet_state).filter(|_| awaits_term).as_slice()].concat();
        self.shared.queue.lock().schedule.complete_reservation(&fleet_state, &ends)
    }

    pub fn release(&self) {
        self.shared.queue.lock().schedule.end_reservation();
        self.shared.wake.notify_one();
    }

    /// As [`Host::commit`](meshrow_history::undo::Host::commit).
    pub async fn commit(&mut self, commit: Commit) -> Result<(), Stop> {
        let Staged { loan, own, mut local, effects, answer } =
            self.staged.take().expect("an undo is staged before its commit");
        let dir = Arc::<Path>::from(self.shared.scratch());
        effects.finish(&mut local, &dir).map_err(ApiError::from)?;
        let shadowed = own.finish(&mut local);
        loan.finish((local, shadowed), commit);
        self.shared.wake.notify_one();
        let lost = "the writer failed during the undo, which may or may not take effect";
        let answer = answer.await;
        self._no_rearranging = None;
        match answer.unwrap_or_else(|_| Err(ApiError::new(Code::UnknownOutcome, lost))) {
            Ok(_) => Ok(()),
            Err(error) if error.error == OVERTAKEN => Err(Stop::Again(OVERTAKEN)),
            Err(error) => Err(error.into()),
        }
    }
}

/// Why the writer refuses an undo whose basis no longer holds.
pub const OVERTAKEN: &str = "other writes kept coming first";

impl Drop for UndoWriter<'_> {
    fn drop(&mut self) {
        self.staged = None;
        self.release();
    }
}
