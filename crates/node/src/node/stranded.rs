//! Writes that this node held and the fleet lacks.

use std::time::{Duration, Instant};

use meshrow_api::words::{count, some_of};
use meshrow_api::{ApiError, Code, Stranded, StrandedOutcome, Unasked};
use meshrow_core::control::Decree;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, NodeKey};
use tokio::runtime::Handle;

use super::acknowledge::Saved;
use super::cancel::Cancel;
use super::decree::DECREE_TIME;
use super::history::claims::{Claim, Hearing};
use super::{Node, WriteOptions, unblock};
use crate::gate::Gate;
use crate::host::Running;

/// How long a replay waits to hold what others do, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a replay or a discard waits for a seal, and how long if a member that the seal needs seems to be down.
const SEAL_TIME: Duration = Duration::from_secs(40);
const ABSENCE_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Replay,
    Discard,
}

impl Purpose {
    fn done(self) -> &'static str {
        if self == Self::Replay { "replayed" } else { "discarded" }
    }
}

impl Node {
    pub async fn stranded(&self) -> Result<Stranded, ApiError> {
        let disk = self.0.disk.clone();
        Ok(Stranded { transactions: unblock(move || disk.stranded()).await? })
    }

    pub async fn replay_stranded(
        &self,
        force: bool,
        renames: Vec<String>,
    ) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        self.catch_up_with_voters().await?;
        let claim = self.take_turn(Purpose::Replay).await?;
        let (node, runtime) = (self.clone(), Handle::current());
        unblock(move || {
            let (_claim, options) = (claim, WriteOptions::default());
            let pending = node.pending(&options)?;
            let acknowledge = || {
                let mut cancel = Cancel::default();
                runtime
                    .block_on(pending.acknowledge(Saved::Everything(None), &mut cancel))
                    .map(drop)
            };
            node.0.disk.replay_stranded(force, &renames, acknowledge)
        })
        .await
    }

    /// Waits until this node holds all that a majority of the voters hold now. It would otherwise
    /// take a change that it has not received for one that was never made.
    async fn catch_up_with_voters(&self) -> Result<(), ApiError> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let waited = began.elapsed();
            let stale = self.0.engine.inspect(|running| running.staleness()).await.flatten();
            if stale.is_some_and(|stale| stale <= waited) {
                return Ok(());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let error = "nothing was replayed, because this node is cut off from the voters or behind \
                     them, and cannot tell what the fleet has changed since";
        Err(ApiError::new(Code::NoMajority, error))
    }

    /// Waits until this node has all that every member holds, and none of them is settling the same writes.
    async fn take_turn(&self, purpose: Purpose) -> Result<Claim, ApiError> {
        let disk = self.0.disk.clone();
        let stamps = unblock(move || disk.stranded_stakes()).await?;
        if stamps.is_empty() {
            return Ok(Claim::default());
        }
        let has_format = if purpose == Purpose::Replay {
            FleetState::has_format_6
        } else {
            FleetState::has_format_5
        };
        if !self.0.disk.with_fleet_state(has_format) {
            let error = format!("nothing was {}: first upgrade every member", purpose.done());
            return Err(ApiError::new(Code::Conflict, error));
        }
        // What this node had before a rebuild is in its list, and no seal comes until that is retired.
        let me = self.0.engine.inspect(|it| it.member).await.ok_or_else(|| self.not_ready())?;
        let key = NodeKey(self.transport().public_key().0);
        let disk = self.0.disk.clone();
        let set_aside = unblock(move || Ok(disk.set_aside_members())).await?;
        let earlier = self.0.disk.with_fleet_state(|it| earlier_selves(it, me, key, &set_aside));
        if earlier.is_empty() && purpose == Purpose::Replay {
            self.await_left_out(purpose).await?;
        }
        let (began, selves) = (Instant::now(), [&earlier[..], &[me]].concat());
        loop {
            let claim = self.claim(&stamps);
            let Hearing { busy, unasked, replayed } = self.hear_members(&stamps, &selves).await?;
            if busy.is_empty() && unasked.is_empty() {
                let disk = self.0.disk.clone();
                return unblock(move || disk.record_released(&replayed).map(|()| claim)).await;
            }
            drop(claim);
            if began.elapsed() >= PATIENCE && unasked.is_empty() {
                let error = format!(
                    "nothing was {}, because some of these writes are being replayed or discarded \
                     on {}. Try again when that is done",
                    purpose.done(),
                    some_of(busy)
                );
                return Err(ApiError::new(Code::Conflict, error));
            } else if began.elapsed() >= PATIENCE {
                return Err(unanswered(purpose, &unasked));
            }
            // Two that have heard of each other must not come back together.
            tokio::time::sleep(LOOK_EVERY * fastrand::u32(2..20)).await;
        }
    }

    /// Gives up all that is listed, here and on every other node that lists it.
    pub async fn discard_stranded(&self) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        let stamps = self.await_left_out(Purpose::Discard).await?;
        let claim = self.take_turn(Purpose::Discard).await?;
        let (node, runtime) = (self.clone(), Handle::current());
        let transactions = unblock(move || {
            let _claim = claim;
            node.0.disk.discard_stranded(&stamps, |spans| {
                let decree = Decree::Discard(spans);
                node.decided(runtime.block_on(node.0.engine.propose(decree, DECREE_TIME))).map(drop)
            })
        })
        .await?;
        Ok(StrandedOutcome { transactions, ..Default::default() })
    }

    /// Gives the stranded transactions, once a seal has shown that none of them can still arrive.
    async fn await_left_out(&self, purpose: Purpose) -> Result<Vec<HlcTimestamp>, ApiError> {
        let (began, disk) = (Instant::now(), self.0.disk.clone());
        let stamps = unblock(move || disk.stranded_stamps()).await?;
        let mut open = stamps.clone();
        loop {
            let seen = self.0.engine.inspect(|running| (running.member, absent_members(running)));
            let (me, absent) = seen.await.ok_or_else(|| self.not_ready())?;
            let fleet_state = self.0.disk.with_fleet_state(FleetState::clone);
            open.retain(|write| !fleet_state.has_left_out(*write, me));
            // One that has arrived leaves the list, and needs no replay.
            open.retain(|write| purpose == Purpose::Discard || !fleet_state.has_record_of(*write));
            if open.is_empty() {
                return Ok(stamps);
            }
            if open.iter().any(|write| fleet_state.has_record_of(*write)) {
                let error = "nothing was discarded: a member has just brought some of these writes, and \
                             they have taken effect. See `meshrow stranded list` for what is left";
                return Err(ApiError::new(Code::Conflict, error));
            }
            if began.elapsed() >= if absent.is_empty() { SEAL_TIME } else { ABSENCE_TIME } {
                return Err(may_arrive(purpose, open.len(), &absent));
            }
            let reopen = Decree::Reopen { after: fleet_state.decree_number() };
            if absent.is_empty() && fleet_state.allows(&reopen) {
                // If it fails, the next round asks again.
                let _ = self.0.engine.propose(reopen, DECREE_TIME).await;
            }
            tokio::time::sleep(4 * LOOK_EVERY).await;
        }
    }
}

/// The members that this directory has been. Another machine may have its name or address, and a copy
/// that runs elsewhere has its key. The fleet may not know the key of one whose files were `set_aside`.
fn earlier_selves(
    fleet_state: &FleetState,
    me: MemberId,
    key: NodeKey,
    set_aside: &[MemberId],
) -> Vec<MemberId> {
    let address_of = |id| fleet_state.member(id).map(|it| it.member_info.address);
    let was_here = |id: &MemberId| {
        let is_of_this_disk = fleet_state.key_of(*id) == Some(key) || set_aside.contains(id);
        *id != me && is_of_this_disk && address_of(*id) == address_of(me)
    };
    fleet_state.replaced().map(|(id, _)| id).filter(was_here).collect()
}

/// The names and ids of the members that a seal waits for, and that do not seem to run.
pub(super) fn absent_members(running: &Running) -> Vec<String> {
    let up = running.engine.running_members();
    let absent = running.engine.fleet_state().unretired().filter(|(id, _)| !up.contains(id));
    absent.map(|(id, member)| format!("{} ({id})", member.member_info.name)).collect()
}

fn unanswered(purpose: Purpose, unasked: &[Unasked]) -> ApiError {
    let error = format!(
        "nothing was {}, because members that do not answer may have replayed these writes, or \
         changed their rows. First start or retire {}",
        purpose.done(),
        some_of(unasked.iter().map(|it| format!("{} ({})", it.node, it.reason)))
    );
    ApiError::new(Code::Conflict, error)
}

fn may_arrive(purpose: Purpose, transactions: usize, absent: &[String]) -> ApiError {
    let remedy = match absent {
        [] => "The fleet has yet to hear from every member: try again in a few minutes".into(),
        _ => format!("First start or retire {}", absent.join(", ")),
    };
    let done = purpose.done();
    let error = format!(
        "nothing was {done}: {} would still take effect if another member has a copy. {remedy}",
        count(transactions as u64, "transaction")
    );
    ApiError::new(Code::Conflict, error)
}
