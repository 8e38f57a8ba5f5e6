//! Retires members at an operator's request, with or without force.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Retired};
use meshrow_core::consensus::{FORCE_RISK, FORCE_TIMEOUT, Refusal};
use meshrow_core::control::Decree;
use meshrow_core::engine::MAX_CALLED;
use meshrow_core::fleet_state::{FleetState, Member};
use meshrow_core::ids::{Address, MemberId};
use tokio::task::JoinSet;

use super::Node;
use super::decree::DECREE_TIME;
use crate::gate::Gate;
use crate::host::Running;

/// Long enough to notice that a member has just stopped, or been cut off.
const SILENCE_TIME: Duration = Duration::from_secs(6);

/// What an operator vouches for, in asking to remove a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word<'a> {
    None,
    /// Its disk is gone for good, with any strict write that only lost disks held. So are those
    /// of the members with these names or ids, which a retirement takes with it.
    DiskLost(&'a [&'a str]),
    /// It is to go even if that loses writes. If no majority answers, this node first becomes the only
    /// voter. For that, every other silent member must have its name or id in this list.
    Force(&'a [&'a str]),
}

impl Node {
    /// Retires the member with this name or id.
    pub async fn retire(&self, who: &str, word: Word<'_>) -> Result<Retired, ApiError> {
        self.admit(Gate::admits_writes)?;
        let me = self.0.engine.inspect(|running| running.member).await;
        let me = me.ok_or_else(|| self.not_ready())?;
        self.check_unambiguous(word)?;
        if let Word::Force(_) = word
            && let Some(retired) = self.overrule_again(who).await?
        {
            return Ok(retired);
        }
        let (id, name) = self
            .0
            .disk
            .with_fleet_state(|fleet_state| find_member(fleet_state, who, word != Word::None))?;
        let mut members = BTreeMap::from([(id, name.clone())]);
        if let Word::DiskLost(others) = word {
            for other in others {
                members
                    .extend([self.0.disk.with_fleet_state(|it| find_member(it, other, true))?]);
            }
        }
        if members.contains_key(&me) {
            let message = "a node cannot retire itself: use `meshrow member leave`, or stop it and ask another node";
            return Err(ApiError::new(Code::Conflict, message));
        }
        if let Word::Force(gone) = word {
            let home =
                self.0.disk.with_fleet_state(|it| it.member(id).map(|it| it.member_info.address));
            self.retire_by_force(Decree::Retire { member: id, heir: me }, gone).await?;
            let address = self.other_side().await.get(&id).copied().or(home);
            address.into_iter().for_each(|address| self.0.engine.overrule(id, address));
        } else {
            for (id, name) in &members {
                self.await_silence(*id, name).await?;
            }
            self.retire_with_care(&members, me, word != Word::None).await?;
        }
        let token = self.0.disk.with_fleet_state(FleetState::decree_stamp).to_string();
        Ok(Retired { id: id.to_string(), name, token })
    }

    pub(super) fn check_unambiguous(&self, word: Word) -> Result<(), ApiError> {
        let Word::Force(gone) = word else { return Ok(()) };
        for other in gone {
            match self.0.disk.with_fleet_state(|fleet_state| find_member(fleet_state, other, true))
            {
                Err(ambiguous) if ambiguous.code == Code::Conflict => return Err(ambiguous),
                _ => {}
            }
        }
        Ok(())
    }

    /// The members that are known to run on the other side of a fork, with their addresses.
    pub(super) async fn other_side(&self) -> BTreeMap<MemberId, Address> {
        let look = |running: &Running| running.engine.other_side().collect();
        self.0.engine.inspect(look).await.unwrap_or_default()
    }

    /// The node on the other side of a fork that has this id, or a name that no member has here. Names
    /// are asked for, since a seal forgets those of retired members.
    async fn find_on_other_side(&self, who: &str) -> Option<(MemberId, Address)> {
        let mut names = JoinSet::new();
        let other_side = self.other_side().await;
        let by_id = other_side.iter().find(|(id, _)| id.to_string() == who);
        let is_taken = |held: &FleetState| {
            held.unretired().any(|(id, it)| it.member_info.name == who || id.to_string() == who)
        };
        if by_id.is_some() || self.0.disk.with_fleet_state(is_taken) {
            return by_id.map(|(id, address)| (*id, *address));
        }
        for peer in other_side {
            let node = self.clone();
            names.spawn(async move { (node.name_at(peer.1).await, peer) });
        }
        let mut named = names.join_all().await;
        named.retain(|(name, _)| name.as_deref() == Some(who));
        named.pop().filter(|_| named.is_empty()).map(|(_, peer)| peer)
    }

    /// If `who` is a node on the other side of a fork that is no member here, tells it to give way.
    async fn overrule_again(&self, who: &str) -> Result<Option<Retired>, ApiError> {
        let Some((id, address)) = self.find_on_other_side(who).await else { return Ok(None) };
        let (is_member, is_retired, stamp) = (self.0.disk)
            .with_fleet_state(|it| (it.member(id).is_some(), it.is_retired(id), it.decree_stamp()));
        if is_member {
            return Ok(None);
        }
        if !is_retired {
            let message = format!(
                "nothing changed: {id} joined the other side after the fork. Stop the node at {address}, \
                 and start it with an empty directory"
            );
            return Err(ApiError::new(Code::Conflict, message));
        }
        self.0.engine.overrule(id, address);
        Ok(Some(Retired { id: id.to_string(), name: who.into(), token: stamp.to_string() }))
    }

    /// Gives a member that has just stopped the time to seem so. The engine then asks others for it.
    async fn await_silence(&self, id: MemberId, name: &str) -> Result<(), ApiError> {
        let deadline = Instant::now() + SILENCE_TIME;
        while self.0.engine.is_running(id).await == Some(true) {
            if deadline <= Instant::now() {
                return Err(still_running(name));
            }
            tokio::time::sleep(SILENCE_TIME / 100).await;
        }
        Ok(())
    }

    /// The decree must retire a member, with this one as its heir.
    pub(super) async fn retire_by_force(
        &self,
        decree: Decree,
        gone: &[&str],
    ) -> Result<(), ApiError> {
        let (member, me) = decree.retirement().expect("it retires a member");
        let _turn = self.operators_turn().await?;
        let timeout = DECREE_TIME + Duration::from_micros(FORCE_TIMEOUT);
        let is_gone = |(id, it): &(MemberId, &Member)| {
            *id == member
                || gone.contains(&&*it.member_info.name)
                || gone.contains(&&*id.to_string())
        };
        let gone: Vec<_> = self
            .0
            .disk
            .with_fleet_state(|it| it.members().filter(is_gone).map(|it| it.0).collect());
        match self.0.engine.force(Decree::Voters(vec![me]), gone.clone(), timeout).await {
            Err(Refusal::MajorityAnswers) => {}
            Err(Refusal::Unheard(silent)) => {
                return Err(self
                    .0
                    .disk
                    .with_fleet_state(|fleet_state| unheard(fleet_state, &gone, &silent)));
            }
            outcome => _ = self.decided(outcome)?,
        }
        self.decided(self.0.engine.propose(decree, DECREE_TIME).await).map(drop)
    }

    /// Retires silent members in as few decrees as it can, since each takes three round trips and has
    /// every member report. Only lost disks come several at a time.
    async fn retire_with_care(
        &self,
        members: &BTreeMap<MemberId, String>,
        heir: MemberId,
        is_disk_lost: bool,
    ) -> Result<(), ApiError> {
        let _turn = self.operators_turn().await?;
        // The first voter of a pair can retire the second alone, but only by a decree of its own.
        let is_batched =
            self.0.disk.with_fleet_state(|it| it.has_format_4() && it.voters().len() > 2);
        let (all, size) = (Vec::from_iter(members), if is_batched { MAX_CALLED } else { 1 });
        for (done, some) in (0..).step_by(size).zip(all.chunks(size)) {
            let some = some.iter().map(|(id, name)| (**id, name.as_str())).collect();
            self.retire_at_once(some, heir, is_disk_lost).await.map_err(|mut refusal| {
                if done > 0 {
                    let names =
                        Vec::from_iter(all[..done].iter().map(|it| it.1.as_str())).join(", ");
                    refusal.error = format!("retired {names}; for the rest, {}", refusal.error);
                }
                refusal
            })?;
        }
        Ok(())
    }

    async fn retire_at_once(
        &self,
        members: BTreeMap<MemberId, &str>,
        heir: MemberId,
        is_disk_lost: bool,
    ) -> Result<(), ApiError> {
        let decree = match &Vec::from_iter(members.keys().copied())[..] {
            &[member] => Decree::Retire { member, heir },
            several => Decree::Lost { members: several.into(), heir },
        };
        let outcome = self.0.engine.retire(decree, is_disk_lost, DECREE_TIME).await;
        let find = |is_it: fn(&FleetState, MemberId) -> bool| {
            let found = |held: &FleetState| {
                members.iter().find(|(id, _)| !held.is_retired(**id) && is_it(held, **id))
            };
            self.0.disk.with_fleet_state(found).map(|(_, name)| *name)
        };
        let cause = match &outcome {
            Err(Refusal::Running(member)) => Some(still_running(members[member])),
            // It is also stale if another decree has retired one of them, or this member.
            Err(Refusal::Stale) => find(FleetState::is_in_transit).map(in_transit).or_else(|| {
                find(|held, id| !held.can_spare(id))
                    .filter(|_| !is_disk_lost)
                    .map(may_hold_last_copy)
            }),
            _ => None,
        };
        cause.map_or_else(|| self.decided(outcome).map(drop), Err)
    }
}

pub(super) fn may_hold_last_copy(name: &str) -> ApiError {
    let message = format!(
        "nothing changed: {name} fell silent together with two members that were retired or replaced, \
         or with one while a third booted. They may be the only holders of an acknowledged \
         strict write. Start {name} again from its directory. \
         If that is gone for good, use --disk-lost"
    );
    ApiError::new(Code::Conflict, message)
}

fn in_transit(name: &str) -> ApiError {
    let message = format!(
        "nothing changed: the disk of {name} is in the middle of a move. If it has been lost since, first \
         retire the member that it was to become"
    );
    ApiError::new(Code::Conflict, message)
}

/// A running member may acknowledge a write at any moment, and a retirement would strand it.
fn still_running(name: &str) -> ApiError {
    let message = format!(
        "nothing changed: {name} is running, and would lose its last writes. Stop it first"
    );
    ApiError::new(Code::Conflict, message)
}

/// A member that is only down may hold decrees that the lost voters passed, and writes that follow them.
fn unheard(fleet_state: &FleetState, gone: &[MemberId], silent: &[MemberId]) -> ApiError {
    let names: Vec<_> =
        silent.iter().filter_map(|id| Some(&*fleet_state.member(*id)?.member_info.name)).collect();
    let ids: Vec<_> = gone.iter().chain(silent).map(MemberId::to_string).collect();
    let message = format!(
        "nothing changed: these members were not named, and are silent: {}. They may hold the only copies of \
         a schema change and of the writes after it. Start those that still exist, and try again. If all \
         have been destroyed, run `meshrow member retire {} --force`. {FORCE_RISK}",
        names.join(", "),
        ids.join(" ")
    );
    ApiError::new(Code::Conflict, message)
}

/// A name usually means the member that has it now. But it may have passed to a replacement since the
/// operator looked, and force would retire that one while it runs.
pub(super) fn find_member(
    fleet_state: &FleetState,
    who: &str,
    force: bool,
) -> Result<(MemberId, String), ApiError> {
    let matching: Vec<_> = fleet_state
        .unretired()
        .filter(|(id, member)| {
            member.member_info.name == who && (force || !fleet_state.is_replaced(*id))
                || id.to_string() == who
        })
        .collect();
    match matching[..] {
        [(id, member)] => Ok((id, member.member_info.name.clone())),
        [] => Err(ApiError::new(Code::NotFound, format!("no member has the name or id {who:?}"))),
        _ => {
            let describe = |id: MemberId| match fleet_state.is_replaced(id) {
                true => format!("{id} (an old directory, which was replaced)"),
                false => id.to_string(),
            };
            let ids: Vec<_> = matching.iter().map(|(id, _)| describe(*id)).collect();
            let message =
                format!("several members are named {who:?}: give one of {}", ids.join(", "));
            Err(ApiError::new(Code::Conflict, message))
        }
    }
}
