//! What replies say that a node had found, checked against the tables of every other node.
//!
//! Each write's reply carries a position. Some later writes are made after one, and some strict
//! writes need copies of one. Some replies also ask whether the node holds every agreed decree.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meshrow_core::engine::{Event, STRICT_COPIES};
use meshrow_core::ids::{HlcTimestamp, SECOND};
use meshrow_core::token::{Position, Token};

use super::World;
use super::clients::Outcome;
use crate::history::{End, Holdings, Passed, holdings, lacking};
use crate::network::Host;
use crate::verdict::Check;

/// How many of the latest tokens, and of the writes made after one, are checked again and again.
const WATCHED: usize = 6;

#[derive(Debug, Default)]
pub struct Tokens {
    issued: VecDeque<Issued>,
    /// Writes that were made after a token, with what that token's issuer held.
    following: VecDeque<(HlcTimestamp, Holdings)>,
    /// By request: what a strict write found.
    found: BTreeMap<u64, Holdings>,
    /// By request: the latest decree that any node held when it began.
    barriers: BTreeMap<u64, (u64, Vec<u64>)>,
}

impl Tokens {
    /// Keeps later writes from following any token so far.
    pub fn forget_issued(&mut self) {
        self.issued.clear();
    }
}

#[derive(Debug)]
struct Issued {
    token: Token,
    held: Holdings,
    decree: (u64, u64),
}

fn remember<T>(latest: &mut VecDeque<T>, item: T) {
    latest.truncate(WATCHED - 1);
    latest.push_front(item);
}

impl World {
    /// Gives a reply its position, and checks earlier ones on this host.
    pub(super) fn issue_token(&mut self, host: Host) -> Position {
        let (fleet_state, held) =
            (&self.disk(host).fleet_state, holdings(&self.disk(host).tables, End::First));
        let (position, decree) =
            (fleet_state.position(), (fleet_state.decree_number(), fleet_state.latest_digest()));
        let token = Token::from(position.clone()).to_string().parse().expect("a token parses");
        if let Some(detail) = self.untrue_token(host, &held) {
            self.violate(Check::Tokens, format!("n{host} {detail}"));
        }
        remember(&mut self.history.tokens.issued, Issued { token, held, decree });
        position
    }

    fn untrue_token(&self, host: Host, held: &Holdings) -> Option<String> {
        let (fleet_state, tokens) = (&self.disk(host).fleet_state, &self.history.tokens);
        let is_closed_out = fleet_state.is_closed_out() && self.may_be_cast_out(host);
        // A retirement, a rollback or force can leave out of history what a token's issuer held.
        let is_whole = |issued: &Holdings| {
            let mut kept = issued.clone();
            self.history.drop_sealed_off(&mut kept, fleet_state.latest_digest());
            kept == *issued && !is_closed_out
        };
        for Issued { token, held: issued, decree } in &tokens.issued {
            let has_decrees = fleet_state.decree_digest(decree.0) == Some(decree.1);
            match (fleet_state.covers(token), lacking(held, issued)) {
                (true, Some(lack)) if is_whole(issued) => {
                    return Some(format!("passes a token, though {lack}"));
                }
                (false, None) if has_decrees && !is_closed_out => {
                    return Some("holds all that a token covers, and does not pass it".into());
                }
                _ => {}
            }
        }
        tokens.following.iter().find_map(|(stamp, causes)| {
            let shows = self.history.writes.get(stamp).is_some_and(|write| write.is_in(held));
            let lack = lacking(held, causes).filter(|_| shows && is_whole(causes))?;
            Some(format!("shows {stamp} before its token: {lack}"))
        })
    }

    /// Makes the write with this stamp follow the latest token that its host holds, if any.
    pub(super) fn follow_token(&mut self, host: Host, stamp: HlcTimestamp) -> Vec<HlcTimestamp> {
        let fleet_state = &self.disk(host).fleet_state;
        let follows =
            |dep| self.machines[host].run.as_ref().is_some_and(|run| run.author.follows(dep));
        let mut issued = self.history.tokens.issued.iter();
        let held =
            issued.find_map(|it| Some((fleet_state.causes(&it.token, follows)?, it.held.clone())));
        let Some((causes, held)) = held else { return Vec::new() };
        self.count("write: made after a token");
        remember(&mut self.history.tokens.following, (stamp, held));
        causes
    }

    /// Notes that a strict write needs copies of all that its host holds.
    pub(super) fn need_copies(&mut self, host: Host, request: u64) {
        let held = holdings(&self.disk(host).tables, End::First);
        self.history.tokens.found.insert(request, held);
    }

    pub(super) fn check_copies_of_found(&mut self, host: Host, request: u64, confirmed: bool) {
        let Some(found) = self.history.tokens.found.remove(&request).filter(|_| confirmed) else {
            return;
        };
        self.count("strict: confirmed with what it found");
        let own = self.disk(host).past.lineage;
        let sealed = self.history.sealed_to(self.disk(host).fleet_state.latest_digest());
        let short = self.history.writes.values().find(|write| {
            // The history does not list the copies of a migration's rows.
            let is_last =
                found.get(&write.id.origin) == Some(&write.serial) && write.id.version > 1;
            is_last && {
                let disks = write.copies.iter().map(|copy| copy.lineage).chain([write.lineage]);
                write.stamp.time > sealed
                    && disks.filter(|it| *it != own).collect::<BTreeSet<_>>().len() < STRICT_COPIES
            }
        });
        if let Some(stamp) = short.map(|write| write.stamp) {
            self.violate(
                Check::Strict,
                format!("n{host} confirmed a write that found {stamp}, which lacks copies"),
            );
        }
    }

    /// Asks a host whether it holds every agreed decree, as a schema change of nothing does.
    pub(super) fn ask_barrier(&mut self, host: Host) {
        let request = self.next_serial();
        // Only force makes two decrees of one number, and then a barrier speaks for its own side.
        let digest = self.disk(host).fleet_state.latest_digest();
        let mut next = self.history.decrees.values().filter(|passed| passed.after == digest);
        let was_forced = |passed: &Passed| passed.forced && passed.voters.len() == 1;
        let is_behind = next.next().is_some_and(|passed| !was_forced(passed));
        let least = self.disk(host).fleet_state.decree_number() + u64::from(is_behind);
        let missing = self.history.decrees.iter().filter(|(_, passed)| passed.after == digest);
        let missing = missing.map(|(digest, _)| *digest).collect();
        self.history.tokens.barriers.insert(request, (least, missing));
        self.notify(host, Event::Barrier { request, timeout: 3 * SECOND });
    }

    /// Says whether the request was a barrier.
    pub(super) fn on_barrier(&mut self, host: Host, request: u64, result: &Outcome) -> bool {
        let Some((least, missing)) = self.history.tokens.barriers.remove(&request) else {
            return false;
        };
        self.count(if result.is_ok() { "barrier: passed" } else { "barrier: refused" });
        let is_forgotten =
            !missing.is_empty() && missing.iter().all(|it| self.history.decrees[it].forgotten);
        if result.as_ref().is_ok_and(|number| *number < least) && !is_forgotten {
            self.violate(
                Check::Decrees,
                format!("n{host} passed a barrier without decree {least}"),
            );
        }
        true
    }
}
