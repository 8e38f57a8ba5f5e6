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
        if !force {
            self.catch_up_with_voters().await?;
        }
        let claim = self.take_turn(Purpose::Replay, force).await?;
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

    /// Gets what every member has written, since a replay would beat an edit that comes late. It then
    /// waits until no member is settling the same writes, and forgets those that one has replayed.
    /// With `force`, it goes on without those that do not answer.
    async fn take_turn(&self, purpose: Purpose, force: bool) -> Result<Claim, ApiError> {
        let disk = self.0.disk.clone();
        let stamps = unblock(move || disk.stranded_stamps()).await?;
        // Until format 4 a discard holds only on its own node.
        let is_local =
            purpose == Purpose::Discard && !self.0.disk.with_fleet_state(FleetState::has_format_4);
        if stamps.is_empty() || is_local {
            return Ok(Claim::default());
        }
        // What this node had before a rebuild is in its list, and no seal comes until that is retired.
        let me = self.0.engine.inspect(|it| it.member).await.ok_or_else(|| self.not_ready())?;
        let key = NodeKey(self.0.transport.public_key().0);
        let disk = self.0.disk.clone();
        let set_aside = unblock(move || Ok(disk.set_aside_members())).await?;
        let earlier = self.0.disk.with_fleet_state(|it| earlier_selves(it, me, key, &set_aside));
        if earlier.is_empty() && purpose == Purpose::Replay && !force {
            self.await_left_out(purpose).await?;
        }
        let (began, selves) = (Instant::now(), [&earlier[..], &[me]].concat());
        loop {
            let mut hearing = Hearing::default();
            if !force {
                hearing.unasked = self.catch_up_with_members(&earlier).await?;
            }
            let claim = self.claim(&stamps);
            if hearing.unasked.is_empty() {
                self.hear_members(&stamps, &selves, force, &mut hearing).await?;
            }
            if force {
                hearing.unasked.clear();
            }
            let Hearing { busy, unasked, replayed } = hearing;
            if busy.is_empty() && unasked.is_empty() {
                let disk = self.0.disk.clone();
                return unblock(move || disk.follow_replays(&replayed).map(|()| claim)).await;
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
                let outdated = self.0.engine.inspect(outdated_members).await;
                return Err(unanswered(purpose, &unasked, &outdated.unwrap_or_default()));
            }
            // Two that have heard of each other must not come back together.
            tokio::time::sleep(LOOK_EVERY * fastrand::u32(2..20)).await;
        }
    }

    /// Gives up all that is listed, here and on every other node that lists it.
    pub async fn discard_stranded(&self) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        let stamps = self.await_left_out(Purpose::Discard).await?;
        let claim = self.take_turn(Purpose::Discard, false).await?;
        let transactions = stamps.len() as u64;
        let (node, runtime) = (self.clone(), Handle::current());
        unblock(move || {
            let _claim = claim;
            node.0.disk.discard_stranded(&stamps, |spans| {
                if transactions > 0 && node.0.disk.with_fleet_state(FleetState::has_format_4) {
                    let decree = Decree::Discard(spans);
                    node.decided(runtime.block_on(node.0.engine.propose(decree, DECREE_TIME)))?;
                }
                Ok(())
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

/// The names of the members that run a release which cannot say what it has written.
fn outdated_members(running: &Running) -> Vec<String> {
    let (up, fleet_state) = (running.engine.running_members(), running.engine.fleet_state());
    let outdated = fleet_state
        .unretired()
        .filter(|(id, it)| up.contains(id) && fleet_state.may_lack_format_4(it));
    outdated.map(|(_, member)| member.member_info.name.clone()).collect()
}

fn unanswered(purpose: Purpose, unasked: &[Unasked], outdated: &[String]) -> ApiError {
    let (old, silent): (Vec<_>, Vec<_>) =
        unasked.iter().partition(|it| outdated.contains(&it.node));
    let mut causes = Vec::new();
    if !old.is_empty() {
        let names = some_of(old.iter().map(|it| it.node.clone()));
        causes.push(format!(
            "run a release before 0.4.0, which cannot be asked for them. First upgrade {names}"
        ));
    }
    if !silent.is_empty() {
        let names = some_of(silent.iter().map(|it| format!("{} ({})", it.node, it.reason)));
        causes.push(format!("do not answer. First start or retire {names}"));
    }
    let risk = match purpose {
        Purpose::Replay => "it could overwrite the edits of",
        Purpose::Discard => "these writes may have been replayed by",
    };
    let error = format!(
        "nothing was {}, because {risk} members that {}",
        purpose.done(),
        causes.join(". Others ")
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
