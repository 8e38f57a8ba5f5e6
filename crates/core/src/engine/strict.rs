//! Strict writes: finding two other members that have synced a transaction, and being one.
//!
//! A member applies a transaction only after all that it depends on, so holding it is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::Action;
use super::outbox::Outbox;
use crate::ids::{MILLI, Micros, SECOND, TxnId};
use crate::ledger::Ledger;
use crate::wire::Message;

/// How many other members must hold a strict write.
pub const STRICT_COPIES: usize = 2;
/// One more is asked at first, so that one slow peer costs nothing.
const FIRST_ASKED: usize = STRICT_COPIES + 1;
const MAX_ASKED: usize = 24;
/// The circle doubles after this long, then after twice as long, up to a second.
const FIRST_RETRY: Micros = 100 * MILLI;
const MAX_WATCHED: usize = 4096;
/// An asker that still cares has asked again by then.
const WATCH_LIFE: Micros = 5 * SECOND;

/// Live members, nearest first, and whether each is in another region.
pub type Circle<'a> = &'a [(SocketAddr, bool)];

#[derive(Debug, Default)]
pub struct Strict {
    confirming: BTreeMap<(TxnId, u64), Confirmation>,
    watched: BTreeMap<(TxnId, SocketAddr), Micros>,
}

#[derive(Debug)]
struct Confirmation {
    /// By address: a machine that comes back as a new member is still one copy.
    holders: BTreeSet<SocketAddr>,
    needs_other_region: bool,
    rounds: u32,
    ask_at: Micros,
    expires: Micros,
}

impl Strict {
    pub fn confirm(&mut self, request: u64, id: TxnId, other_region: bool, expires: Micros) {
        let confirmation = Confirmation {
            holders: BTreeSet::new(),
            needs_other_region: other_region,
            rounds: 0,
            ask_at: 0,
            expires,
        };
        self.confirming.insert((id, request), confirmation);
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.confirming.values().map(|waiting| waiting.ask_at.min(waiting.expires)).min()
    }

    pub fn tick(&mut self, now: Micros, circle: Circle, out: &mut Outbox) {
        self.confirming.retain(|&(id, request), waiting| {
            if waiting.expires <= now {
                let holders = waiting.holders.len();
                out.act(Action::Confirmed { request, confirmed: false, holders });
                return false;
            }
            if waiting.ask_at <= now {
                waiting.ask(now, id, circle, out);
            }
            true
        });
    }

    pub fn on_holding(&mut self, id: TxnId, holder: SocketAddr, elsewhere: bool, out: &mut Outbox) {
        let confirmed = self.confirming.extract_if((id, 0)..=(id, u64::MAX), |_, waiting| {
            waiting.holders.insert(holder);
            waiting.needs_other_region &= !elsewhere;
            waiting.holders.len() >= STRICT_COPIES && !waiting.needs_other_region
        });
        for ((_, request), waiting) in confirmed {
            out.act(Action::Confirmed { request, confirmed: true, holders: waiting.holders.len() });
        }
    }

    /// Remembers to tell `asker` once the transaction is synced here.
    pub fn watch(&mut self, now: Micros, id: TxnId, asker: SocketAddr) {
        if self.watched.len() < MAX_WATCHED {
            self.watched.insert((id, asker), now + WATCH_LIFE);
        }
    }

    /// Tells the askers whose transactions are now synced.
    pub fn tell(&mut self, now: Micros, durable: &Ledger, out: &mut Outbox) {
        self.watched.retain(|&(id, asker), expires| {
            let held = durable.contains(id);
            if held {
                out.send(asker, Message::Holding(id));
            }
            !held && now < *expires
        });
    }
}

impl Confirmation {
    fn ask(&mut self, now: Micros, id: TxnId, circle: Circle, out: &mut Outbox) {
        let width = MAX_ASKED.min(FIRST_ASKED << self.rounds.min(4));
        // Later rounds also try other regions, in case this one is failing as a whole.
        let far = if self.needs_other_region || self.rounds > 1 { width - 1 } else { 0 };
        let far = circle.iter().filter(|peer| peer.1).take(far);
        let asked: BTreeSet<_> = circle.iter().take(width).chain(far).map(|peer| peer.0).collect();
        for peer in asked {
            out.send(peer, Message::Hold(id));
        }
        self.ask_at = now + SECOND.min(FIRST_RETRY << self.rounds.min(4));
        self.rounds += 1;
    }
}
