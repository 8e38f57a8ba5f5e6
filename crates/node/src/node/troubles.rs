//! Lets any node say which of its peers are in trouble, and why.
//!
//! Only a node itself can tell that it is behind, since to one that lags all others seem silent. So
//! a node that is behind or fails health tells the voters, each second. Status on another node asks
//! them. A fleet that is well and unwatched thus sends nothing.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use meshrow_api::{Behind, Cause, State, Trouble};
use meshrow_core::engine::{Channel, Holdup};
use meshrow_core::ids::{Address, FleetId, MemberId, SECOND};
use meshrow_core::wire::{self, Envelope};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::ask::{Message, encode};
use super::{Node, unblock};
use crate::host::Running;
use crate::writer_time;

const PERIOD: Duration = Duration::from_secs(1);
/// How long a node's word on itself counts, and a voter's list.
const LIFE: Duration = Duration::from_secs(8);
/// The longest that status waits for a list, if it has none.
const PATIENCE: Duration = Duration::from_millis(500);
/// A healthy node gets any small transaction in a fraction of this time.
const BEHIND_SECONDS: u64 = 3;
/// Status asks only this many voters, so that a watched fleet does not connect every node to all.
const ASKED: usize = 2;
/// So that a list stays short while a whole fleet is in trouble.
const MAX_REASON_CHARS: usize = 160;

/// What a node said of itself, and how long ago. `None` says that its trouble is over.
pub(super) type Word = (Address, Option<Trouble>, Duration);

#[derive(Default)]
pub(super) struct Troubles {
    words: Mutex<HashMap<Address, (Option<Trouble>, Instant)>>,
    /// It outlives the engine, so that a node whose disk has failed can say so.
    audience: Mutex<Option<Audience>>,
    asked_at: Mutex<Option<Instant>>,
    listed_at: watch::Sender<Option<Instant>>,
    /// Where the writer's time went in the last period, if it was holding the node up.
    writer: Mutex<Option<Cause>>,
    /// Since when each peer has been out of reach.
    down: Mutex<HashMap<String, Instant>>,
}

#[derive(Clone)]
struct Audience {
    sender: (FleetId, MemberId),
    /// Without this node. Those that seem to be up come first, in an order that differs among nodes.
    voters: Vec<Address>,
    is_voter: bool,
}

impl Audience {
    fn of(running: &Running, down: &[Address]) -> Option<Self> {
        let fleet_state = running.engine.fleet_state();
        let others = fleet_state.voters().iter().filter(|id| **id != running.member);
        let others = others.filter_map(|id| Some(fleet_state.member(*id)?.member_info.address));
        let mut voters = Vec::from_iter(others);
        let first = running.member.0.checked_rem(voters.len() as u64).unwrap_or(0);
        voters.rotate_left(first as usize);
        voters.sort_by_key(|it| down.contains(it));
        fleet_state.has_format_6().then(|| Self {
            sender: running.engine.sender(),
            voters,
            is_voter: fleet_state.voters().contains(&running.member),
        })
    }
}

/// How far behind the node is, if that is more than a healthy one ever is.
pub(super) fn behind(running: &Running) -> Option<Behind> {
    let (lasted, holdup) = running.holdup?;
    (lasted >= BEHIND_SECONDS * SECOND).then(|| Behind {
        seconds: lasted / SECOND,
        transactions: running.engine.behind(),
        waiting_bytes: running.engine.backlog_bytes() as u64,
        cause: match holdup {
            Holdup::Snapshot => Cause::Snapshot,
            Holdup::Writer => Cause::Writer,
            Holdup::LargeTransaction => Cause::LargeTransaction,
            Holdup::Dependency => Cause::Dependency,
            Holdup::Link => Cause::Link,
        },
    })
}

fn unreachable(running: &Running) -> Vec<Address> {
    running.engine.peers().into_iter().filter(|it| !it.alive).map(|it| it.addr).collect()
}

impl Node {
    /// Runs for as long as the node does.
    pub(crate) async fn tell_troubles(self) {
        let (troubles, mut told_at) = (&self.0.troubles, None);
        let mut is_writer_late = false;
        loop {
            let pause = tokio::time::sleep(PERIOD);
            *troubles.writer.lock() = match is_writer_late {
                true => unblock(|| Ok(writer_time::watch(PERIOD))).await.ok().flatten(),
                false => None,
            };
            pause.await;
            let look = |running: &Running| {
                let down = unreachable(running);
                (Audience::of(running, &down), behind(running), down, running.holdup)
            };
            let (mut behind, seen) = (None, timeout(PERIOD, self.0.engine.inspect(look)).await);
            is_writer_late = false;
            if let Ok(Some((audience, lacked, down, holdup))) = seen {
                (*troubles.audience.lock(), behind) =
                    (audience, lacked.map(|it| troubles.explain(it)));
                is_writer_late = matches!(holdup, Some((SECOND.., Holdup::Writer)));
                troubles.note_down(&down);
            }
            let health = self.verdict().await;
            // The remedy follows a semicolon, and is for that node's own status to give.
            let cause = |it: String| {
                it.chars().take_while(|it| *it != ';').take(MAX_REASON_CHARS).collect()
            };
            let trouble = (behind.is_some() || !health.state.is_healthy()).then(|| Trouble {
                state: health.state,
                reason: health.reason.map(cause),
                behind,
            });
            told_at = trouble.as_ref().map(|_| Instant::now()).or(told_at);
            // The end of a trouble is told more than once, since a frame can be lost.
            if told_at.is_some_and(|at| at.elapsed() < 4 * PERIOD) {
                troubles.hear([(self.transport().advertised(), trouble.clone(), Duration::ZERO)]);
                self.send_to_voters(&Message::Trouble(trouble), usize::MAX);
            }
        }
    }

    fn send_to_voters(&self, message: &Message, most: usize) {
        let Some(Audience { sender: (fleet, member), voters, .. }) =
            self.0.troubles.audience.lock().clone()
        else {
            return;
        };
        let message = wire::Message::Host(Channel::Operator, encode(message));
        let frame = Envelope { fleet, member, message }.encode();
        for voter in voters.into_iter().take(most) {
            self.transport().send(voter, meshrow_net::Lane::Live, frame.clone());
        }
    }

    /// What peers have lately said of themselves, by address. `None` if this node cannot find out.
    /// `may_wait` is for a node that expects an answer.
    pub(super) async fn peers_troubles(&self, may_wait: bool) -> Option<HashMap<String, Trouble>> {
        let troubles = &self.0.troubles;
        let is_voter = troubles.audience.lock().as_ref()?.is_voter;
        if !is_voter {
            let is_due = {
                let mut asked_at = troubles.asked_at.lock();
                asked_at.take_if(|at| at.elapsed() >= PERIOD);
                asked_at.is_none() && asked_at.replace(Instant::now()).is_none()
            };
            if is_due {
                self.send_to_voters(&Message::AskTroubles, ASKED);
            }
            let patience = if may_wait { PATIENCE } else { Duration::ZERO };
            let mut listed_at = troubles.listed_at.subscribe();
            let listed = listed_at.wait_for(|at| at.is_some_and(|at| at.elapsed() < LIFE));
            timeout(patience, listed).await.ok()?.ok()?;
        }
        let words = troubles.list().into_iter();
        Some(words.filter_map(|(peer, trouble, _)| Some((peer.to_string(), trouble?))).collect())
    }
}

impl Troubles {
    pub fn hear(&self, words: impl IntoIterator<Item = Word>) {
        let mut known = self.words.lock();
        for (peer, trouble, age) in words {
            let Some(at) = Instant::now().checked_sub(age) else { continue };
            if known.get(&peer).is_none_or(|(_, earlier)| *earlier <= at) {
                known.insert(peer, (trouble, at));
            }
        }
    }

    /// Takes a voter's list.
    pub fn hear_list(&self, words: Vec<Word>) {
        self.hear(words);
        self.listed_at.send_replace(Some(Instant::now()));
    }

    pub fn list(&self) -> Vec<Word> {
        let mut words = self.words.lock();
        words.retain(|_, (_, at)| at.elapsed() < LIFE);
        words.iter().map(|(peer, (trouble, at))| (*peer, trouble.clone(), at.elapsed())).collect()
    }

    /// Says why the writer is slow, if that is the cause.
    pub fn explain(&self, behind: Behind) -> Behind {
        let closer = self.writer.lock().filter(|_| behind.cause == Cause::Writer);
        Behind { cause: closer.unwrap_or(behind.cause), ..behind }
    }

    fn note_down(&self, peers: &[Address]) {
        let mut down = self.down.lock();
        let since = |peer: &String| down.get(peer).copied().unwrap_or_else(Instant::now);
        *down = peers.iter().map(Address::to_string).map(|it| (it.clone(), since(&it))).collect();
    }

    pub fn down_seconds(&self, peer: &str) -> u64 {
        self.down.lock().get(peer).map_or(0, |since| since.elapsed().as_secs())
    }
}

/// A node that has yet to start as a member knows no voters, so it cannot speak for itself.
pub(super) fn of_joiner() -> Trouble {
    Trouble { state: State::Starting, reason: Some("it is joining".into()), behind: None }
}
