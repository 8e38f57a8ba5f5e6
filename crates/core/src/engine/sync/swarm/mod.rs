//! Spreads a transaction that is too large to push: each node fetches different fragments from several
//! partners at once, and passes them on.
//!
//! In a tree the leaves' uplinks are idle, and all go at the pace of the slowest above them. Here every
//! uplink works. Each node of a region brings one stripe of the fragments from abroad, so each crosses
//! into the region about once. It is best effort, like a push: when it brings nothing, pulls take over.

mod previews;
mod session;
mod set;

use std::collections::BTreeMap;

use self::previews::Previews;
use self::session::{MAX_WINDOW, Session};
use self::set::FragmentSet;
use crate::engine::delivery::inbox::Inbox;
use crate::engine::delivery::inbox::Way;
use crate::engine::node::Node;
use crate::engine::sync::serve::Server;
use crate::engine::{Lane, MAX_PUSHED_TXN_BYTES};
use crate::ids::{Address, MILLI, Micros, SECOND, TxnId};
use crate::txn::{Fragment, Txn};
use crate::wire::{Message, Swap};

const MAX_SWARMS: usize = 8;
/// How many partners a node chooses in its own region, and in others. About as many choose it.
const PARTNERS: [usize; 2] = [3, 4];
const TURN: Micros = 20 * MILLI;
/// Partners are told again this often, in case they missed it or had yet to hear of the transaction.
const REPEAT: Micros = 250 * MILLI;
/// Pulls leave the transaction alone for this long after a partner has given a fragment.
const FLOWING: Micros = 2 * SECOND;
/// A node leaves a swarm in which it has neither given nor got anything for this long.
const IDLE: Micros = 8 * SECOND;
/// The writer counts on the room of a larger one's staged copy, once it has committed that.
const MOST_KEPT_BYTES: usize = 16 << 20;
/// The log's copy may be in the way too, so it is kept only until no partner has asked for any of it for this long.
const UNWANTED: Micros = SECOND;
/// A node that pulls a transaction of this size tells its neighbours, this often.
const HERALDED: (u32, Micros) = (4 << 20, 500 * MILLI);

#[derive(Debug, Default)]
pub struct Swarms {
    by_txn: BTreeMap<TxnId, Swarm>,
    turn_at: Micros,
    herald_at: Micros,
    previews: Previews,
}

#[derive(Debug)]
struct Swarm {
    session: Session,
    count: u32,
    whole: Option<Txn>,
    /// What partners have asked for and not yet been sent.
    orders: Vec<(Address, Vec<u32>)>,
    active_at: Micros,
    repeat_at: Micros,
    wanted_until: Micros,
    is_in_the_way: bool,
}

impl Swarm {
    fn is_over(&self, now: Micros) -> bool {
        now >= if self.is_in_the_way { self.wanted_until } else { self.active_at + IDLE }
    }
}

impl Swarms {
    pub fn deadline(&self) -> Option<Micros> {
        (!self.by_txn.is_empty()).then_some(self.turn_at)
    }

    /// Takes a peer's transaction.
    pub fn on_committed(&mut self, now: Micros, txn: &Txn) {
        if txn.encoded_len() > MOST_KEPT_BYTES {
            // The host has read this one from its log, so the staged copy can go.
            self.on_whole(txn);
            self.by_txn.entry(txn.id()).and_modify(|swarm| swarm.is_in_the_way = true);
            self.by_txn.retain(|_, swarm| !swarm.is_over(now));
        }
    }

    /// From now on its fragments are cut from this, and the host no longer has them.
    pub fn on_whole(&mut self, txn: &Txn) {
        if let Some(swarm) = self.by_txn.get_mut(&txn.id()) {
            swarm.session.set_has(FragmentSet::of(swarm.count, |_| true));
            swarm.whole = Some(txn.clone());
        }
    }

    /// Joins the swarm of a transaction of which a fragment has just come, if it needs one.
    pub fn join(
        &mut self,
        node: &mut Node,
        inbox: &mut Inbox,
        now: Micros,
        fragment: &Fragment,
        way: Way,
    ) {
        let swarms = &self.by_txn;
        if fragment.id.origin != node.origin && self.previews.expects_recipe(inbox, now, fragment)
            || fragment.count() == 1
            || fragment.total as usize <= MAX_PUSHED_TXN_BYTES && !fragment.id.is_preview()
            || !node.is_ready()
            || swarms.len() >= MAX_SWARMS
            || swarms.contains_key(&fragment.id)
        {
            return;
        }
        node.refresh_nearest(now);
        let peers = |is_far| node.circle.iter().filter(move |it| it.1 == is_far).map(|it| it.0);
        let rank = peers(false).filter(|peer| *peer < node.member_info.address).count();
        let mut session =
            Session::new(now, fragment.count(), (rank as u32, peers(false).count() as u32 + 1));
        for is_far in [false, true] {
            for peer in node.rng.choose_multiple(peers(is_far), PARTNERS[usize::from(is_far)]) {
                session.add_partner(peer, is_far);
            }
        }
        let (count, orders) = (fragment.count(), Vec::new());
        let swarm = Swarm {
            session,
            count,
            whole: None,
            orders,
            active_at: now,
            repeat_at: now,
            wanted_until: 0,
            is_in_the_way: false,
        };
        self.by_txn.insert(fragment.id, swarm);
        // One that had to be pulled may have reached everyone else long ago.
        if way == Way::Pushed {
            inbox.expect(fragment.id, now + FLOWING);
        }
    }

    /// Tells neighbours of a large transaction that this node has had to pull. No push may have reached them
    /// either, and summaries would show it only once it is whole, so each hop would wait for the last.
    pub fn herald(&mut self, node: &mut Node, now: Micros, pulled: &Fragment) {
        if node.is_ready() && pulled.total >= HERALDED.0 && now >= self.herald_at {
            self.herald_at = now + HERALDED.1;
            for neighbour in node.overlay.neighbours() {
                let news = Swap { id: pulled.id, has: Default::default(), asks: Vec::new() };
                node.out.send(neighbour, Message::Swap(news));
            }
        }
    }

    pub fn on_swap(
        &mut self,
        node: &mut Node,
        inbox: &Inbox,
        server: &mut Server,
        now: Micros,
        from: Address,
        mut swap: Swap,
    ) {
        let Some(swarm) = self.by_txn.get_mut(&swap.id) else { return };
        let is_far = !node.circle.iter().take_while(|it| !it.1).any(|it| it.0 == from);
        if swarm.session.add_partner(from, is_far) {
            swarm.session.on_listed(from, &swap.has);
            swap.asks.truncate(MAX_WINDOW);
            if !swap.asks.is_empty() {
                swarm.orders.push((from, swap.asks));
                (swarm.active_at, swarm.wanted_until) = (now, now + UNWANTED);
                self.fill_orders(node, inbox, server, swap.id);
            }
        }
    }

    pub fn on_swapped(
        &mut self,
        node: &mut Node,
        inbox: &mut Inbox,
        now: Micros,
        from: Address,
        fragment: &Fragment,
    ) {
        let is_staging =
            node.takes(inbox.admitted(), fragment) && inbox.staged(fragment.id).is_some();
        let Some(swarm) = self.by_txn.get_mut(&fragment.id).filter(|_| is_staging) else {
            return;
        };
        swarm.session.on_fragment(now, from, fragment.index);
        swarm.active_at = now;
        inbox.offer(now, from, fragment, Way::Pushed, &mut node.out);
        self.previews.expects_recipe(inbox, now, fragment);
        inbox.expect(fragment.id, now + FLOWING);
    }

    fn fill_orders(&mut self, node: &mut Node, inbox: &Inbox, server: &mut Server, id: TxnId) {
        let Some(Swarm { whole, orders, .. }) = self.by_txn.get_mut(&id) else { return };
        if let Some(txn) = whole {
            for (to, asks) in orders.drain(..) {
                for fragment in asks.into_iter().filter_map(|index| txn.fragments(index).next()) {
                    node.out.send_on(Lane::Bulk, to, Message::Swapped(fragment));
                }
            }
        // The host gives none back while it joins them.
        } else if inbox.staged(id).is_some_and(|(staged, _)| staged.contains(&false)) {
            orders.drain(..).for_each(|(to, asks)| server.swap(to, id, asks, &mut node.out));
        }
    }

    pub fn tick(&mut self, node: &mut Node, inbox: &Inbox, server: &mut Server, now: Micros) {
        self.turn_at = now + TURN;
        let is_kept = |id, swarm: &Swarm| swarm.whole.is_some() || inbox.staged(id).is_some();
        self.by_txn.retain(|id, swarm| !swarm.is_over(now) && is_kept(*id, swarm));
        for (&id, swarm) in &mut self.by_txn {
            if now >= swarm.repeat_at {
                swarm.repeat_at = now + REPEAT;
                swarm.session.tell_again();
                // Pulls may have brought some too.
                if let Some((staged, _)) = inbox.staged(id).filter(|_| swarm.whole.is_none()) {
                    swarm.session.set_has(FragmentSet::of(swarm.count, |it| {
                        staged.get(it as usize) == Some(&true)
                    }));
                }
            }
            for (to, asks) in swarm.session.turn(now, &mut node.rng) {
                let has = swarm.session.has().to_bytes().into();
                node.out.send(to, Message::Swap(Swap { id, has, asks }));
            }
        }
        Vec::from_iter(self.by_txn.keys().copied())
            .into_iter()
            .for_each(|id| self.fill_orders(node, inbox, server, id));
    }
}
