//! Evicting members, and issuing the tickets that admit nodes afterwards.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Evicted, IssuedTicket};
use meshrow_core::control::Decree;
use meshrow_core::fleet_state::{Distrust, FleetState, MAX_TICKETS};
use meshrow_core::ids::{MemberId, NodeKey};

use super::decree::DECREE_TIME;
use super::retirement::{Word, find_member, may_hold_last_copy};
use super::{Node, internal};
use crate::gate::Gate;
use crate::host::Running;
use crate::ticket::{self, Ticket};

/// How long an eviction waits for running members to name their keys, as they do once they answer.
const KEY_TIME: Duration = Duration::from_secs(5);

impl Node {
    /// Retires the member with this name or id, running or not, and revokes its key. It may be retired already.
    pub async fn evict(&self, who: &str, word: Word<'_>) -> Result<Evicted, ApiError> {
        self.admit(Gate::admits_writes)?;
        let me = self.0.engine.inspect(|running| running.member).await;
        let me = me.ok_or_else(|| self.not_ready())?;
        self.check_unambiguous(word)?;
        if !self.0.disk.with_fleet_state(FleetState::has_format_4) {
            return Err(refusal(
                "evicting needs the fleet's format 4: first start every member on this release, or retire it",
            ));
        }
        self.await_keys(who).await;
        let mut members = self.0.disk.with_fleet_state(|it| of_one_machine(it, who))?;
        if members.iter().any(|(id, _)| *id == me) {
            return Err(refusal(
                "a node cannot evict itself, nor a member with its key: ask another node",
            ));
        }
        for (member, name) in &members {
            self.evict_member(*member, name, me, word).await?;
        }
        // Only now is this node sure to know of every admission that came before the eviction.
        self.await_keys(&members[0].1).await;
        while let Some((id, name)) = self.0.disk.with_fleet_state(|it| left_over(it, &members)) {
            self.evict_member(id, &name, me, word).await.map_err(|mut refusal| {
                refusal.error = format!(
                    "the key of {who} is revoked, but it had joined again as {id}, which you must \
                     evict too; for that, {}",
                    refusal.error
                );
                refusal
            })?;
            members.insert(0, (id, name));
        }
        let (id, name) = members[0].clone();
        Ok(self.0.disk.with_fleet_state(|it| {
            let keyless = it.members().filter(|(id, _)| it.key_of(*id).is_none());
            let need_tickets = keyless.map(|(_, it)| it.member_info.name.clone()).collect();
            Evicted { id: id.to_string(), name, token: it.decree_stamp().to_string(), need_tickets }
        }))
    }

    async fn evict_member(
        &self,
        member: MemberId,
        name: &str,
        heir: MemberId,
        word: Word<'_>,
    ) -> Result<(), ApiError> {
        let decree = Decree::Evict { member, heir };
        if let Word::Force(gone) = word {
            return self.retire_by_force(decree, gone).await;
        }
        let _turn = self.operators_turn().await?;
        if word == Word::None && !self.0.disk.with_fleet_state(|it| it.can_spare(member)) {
            return Err(may_hold_last_copy(name));
        }
        self.decided(self.0.engine.propose(decree, DECREE_TIME).await).map(drop)
    }

    /// Waits for the keys of the members that run, or have this name.
    async fn await_keys(&self, name: &str) {
        let name = name.to_owned();
        let lacks_any = move |Running { engine, .. }: &Running| {
            let held = engine.fleet_state();
            let lacks = |id: MemberId| held.key_of(id).is_none();
            engine.running_members().iter().any(|id| lacks(*id))
                || held.members().any(|(id, it)| it.member_info.name == name && lacks(id))
        };
        let deadline = Instant::now() + KEY_TIME;
        while self.0.engine.inspect(lacks_any.clone()).await == Some(true)
            && Instant::now() < deadline
        {
            tokio::time::sleep(KEY_TIME / 100).await;
        }
    }

    /// Makes a ticket, of which the fleet keeps only the public half.
    pub async fn issue_ticket(&self, revokes_others: bool) -> Result<IssuedTicket, ApiError> {
        let _turn = self.operators_turn().await?;
        self.catch_up_on_decrees(Instant::now() + DECREE_TIME, false).await?;
        let (fleet, valid) =
            self.0.disk.with_fleet_state(|it| (it.fleet(), it.tickets().map(<[_]>::len)));
        match valid {
            None => {
                return Err(refusal(
                    "this fleet has evicted nobody, so its secret admits a node and no ticket is needed",
                ));
            }
            Some(MAX_TICKETS..) if !revokes_others => {
                return Err(refusal(&format!(
                    "a fleet has at most {MAX_TICKETS} valid tickets: use one of those, or --revoke-others"
                )));
            }
            Some(_) => {}
        }
        let mut ticket = Ticket::generate(fleet).map_err(internal)?;
        let decree = Decree::Ticket { key: ticket.key(), revokes_others };
        ticket.decree = self.decided(self.0.engine.propose(decree, DECREE_TIME).await)?;
        Ok(IssuedTicket { ticket: ticket.to_string() })
    }

    /// Tells the transport whom to talk to. Only the engine's thread may, so that no older word wins.
    /// Says whether the new judge asks for more than the fleet's secret.
    pub(crate) fn judge_peers_by(&self, fleet_state: &FleetState, me: MemberId) -> bool {
        let (transport, ticket) = (self.transport(), self.0.ticket.lock());
        let judge = ticket::judge(fleet_state, (me, transport.public_key()), ticket.as_ref());
        let is_new = judge.is_choosy();
        // A node that has set its damaged files aside still knows whom it trusted.
        if is_new || !fleet_state.is_empty() {
            transport.set_judge(Some(Box::new(judge)));
        }
        is_new
    }
}

fn refusal(why: &str) -> ApiError {
    ApiError::new(Code::Conflict, format!("nothing changed: {why}"))
}

/// The member that `who` names, and the others that its disk has been, the latest first. A name may
/// also have passed to another machine, so it must not stand for two keys.
fn of_one_machine(
    fleet_state: &FleetState,
    who: &str,
) -> Result<Vec<(MemberId, String)>, ApiError> {
    check_name_has_not_passed(fleet_state, who)?;
    let named = fleet_state
        .unretired()
        .filter(|(id, it)| it.member_info.name == who || id.to_string() == who);
    let keys = BTreeSet::from_iter(named.map(|(id, _)| fleet_state.key_of(id)));
    match Vec::from_iter(keys)[..] {
        [] => of_retired_machine(fleet_state, who),
        [Some(key)] => Ok(with_key(fleet_state, key)),
        _ => find_member(fleet_state, who, true).map(|member| vec![member]),
    }
}

/// Refuses a name that a retired machine, whose key is not revoked, shares with another machine.
fn check_name_has_not_passed(fleet_state: &FleetState, name: &str) -> Result<(), ApiError> {
    let list = fleet_state.allow_list(NodeKey([0; 32]), None);
    let is_revoked = |id| {
        let judged = list.as_ref().zip(fleet_state.key_of(id));
        judged.is_some_and(|(list, key)| list.judge(key, || false) == Err(Distrust::Evicted))
    };
    let mut retired = fleet_state.merely_retired();
    retired.retain(|(id, its)| *its == Some(name) && !is_revoked(*id));
    let current = fleet_state.unretired().filter(|(_, it)| it.member_info.name == name);
    let mut all = Vec::from_iter(current.map(|(id, _)| (id, "a member")));
    all.extend(retired.iter().map(|(id, _)| (*id, "retired")));
    let keys = BTreeSet::from_iter(all.iter().map(|(id, _)| fleet_state.key_of(*id)));
    if retired.is_empty() || keys.len() == 1 {
        return Ok(());
    }
    let ids = Vec::from_iter(all.iter().map(|(id, what)| format!("{id} ({what})"))).join(", ");
    let error = format!("several machines have had the name {name:?}: give one of {ids}");
    Err(ApiError::new(Code::Conflict, error))
}

/// The members that a retired machine has become, if it has joined again, and otherwise the last one
/// that it was.
fn of_retired_machine(
    fleet_state: &FleetState,
    who: &str,
) -> Result<Vec<(MemberId, String)>, ApiError> {
    let mut retired = fleet_state.merely_retired().into_iter();
    let Some((id, name)) = retired.find(|(id, name)| *name == Some(who) || id.to_string() == who)
    else {
        let error = format!(
            "no member has the name or id {who:?}, nor does a retired one that is not evicted. For \
             one that was retired before the fleet's format 5, give the id that the log has"
        );
        return Err(ApiError::new(Code::NotFound, error));
    };
    let rejoined = fleet_state.key_of(id).map(|key| with_key(fleet_state, key));
    Ok(rejoined
        .filter(|it| !it.is_empty())
        .unwrap_or_else(|| vec![(id, name.unwrap_or(who).into())]))
}

/// A member that has the key of one of the `evicted`, and is not among them.
fn left_over(
    fleet_state: &FleetState,
    evicted: &[(MemberId, String)],
) -> Option<(MemberId, String)> {
    let keys = evicted.iter().filter_map(|(id, _)| fleet_state.key_of(*id));
    keys.flat_map(|key| with_key(fleet_state, key)).find(|it| !evicted.contains(it))
}

fn with_key(fleet_state: &FleetState, key: NodeKey) -> Vec<(MemberId, String)> {
    let mut members =
        Vec::from_iter(fleet_state.unretired().filter(|it| fleet_state.key_of(it.0) == Some(key)));
    members.sort_by_key(|(_, it)| std::cmp::Reverse(it.started));
    members.into_iter().map(|(id, it)| (id, it.member_info.name.clone())).collect()
}
