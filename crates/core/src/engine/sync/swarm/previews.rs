//! Spreads [previews](crate::preview), and keeps a node from fetching a transaction that it is about to rebuild.

use std::collections::BTreeMap;

use super::Swarms;
use crate::engine::MAX_PUSHED_TXN_BYTES;
use crate::engine::delivery::inbox::{Inbox, Way};
use crate::engine::node::Node;
use crate::ids::{Micros, OriginId, SECOND, TxnId};
use crate::preview::{LEAST_BYTES, LIFE, Recipe};
use crate::txn::{Fragment, Txn};

/// A transaction is fetched after all, once its preview has not grown for this long and no recipe has worked.
const PATIENCE: Micros = SECOND;
const MOST_EXPECTED: usize = 8;

#[derive(Debug, Default)]
pub struct Previews {
    /// Of this node's next transaction.
    recipe: Option<Txn>,
    expected: BTreeMap<OriginId, Expected>,
}

/// A peer's transaction, of whose preview at least a part has come.
#[derive(Debug)]
struct Expected {
    heard_at: Micros,
    /// Once a part of the transaction itself has come: its id, and until when it is not fetched.
    txn: Option<(TxnId, Micros)>,
}

impl Previews {
    /// Takes a peer's fragment that is being kept, and says whether the rest of its transaction need not be
    /// fetched yet.
    pub fn expects_recipe(&mut self, inbox: &mut Inbox, now: Micros, fragment: &Fragment) -> bool {
        let (id, all) = (fragment.id, &mut self.expected);
        if !id.is_preview() && (fragment.total as usize) < LEAST_BYTES / 2 {
            return false;
        }
        all.retain(|_, it| now < it.heard_at + LIFE && it.txn.is_none_or(|(_, until)| now < until));
        if id.is_preview() && all.len() < MOST_EXPECTED {
            all.entry(id.origin).or_insert(Expected { heard_at: now, txn: None });
        }
        let Some(expected) = all.get_mut(&id.origin) else { return false };
        if id.is_preview() {
            expected.heard_at = now;
            expected.txn.iter_mut().for_each(|(_, until)| *until = now + PATIENCE);
        } else if !id.is_provisional() {
            expected.txn.get_or_insert((id, now + PATIENCE));
        }
        expected.txn.inspect(|(id, until)| inbox.expect(*id, *until)).is_some_and(|it| it.0 == id)
    }
}

impl Swarms {
    /// Takes this node's own preview or recipe.
    pub fn on_preview(&mut self, node: &mut Node, inbox: &mut Inbox, now: Micros, txn: Txn) {
        if !node.is_ready() {
            return;
        }
        if txn.id().is_preview() {
            self.push_own(node, inbox, now, &txn);
        } else {
            self.previews.recipe = Some(txn);
        }
    }

    /// Pushes one of this node's transactions, or its first fragment if peers can get the rest otherwise.
    pub fn push_own(&mut self, node: &mut Node, inbox: &mut Inbox, now: Micros, txn: &Txn) {
        if node.clone_detector.withholds_writes() {
            return;
        }
        let recipe = self.previews.recipe.take_if(|it| Recipe::subject(it.id()) == txn.id());
        let is_swapped = txn.encoded_len() > MAX_PUSHED_TXN_BYTES || txn.id().is_preview();
        let pushed =
            txn.fragments(0).take(if is_swapped || recipe.is_some() { 1 } else { usize::MAX });
        for fragment in pushed.chain(recipe.iter().flat_map(|it| it.fragments(0))) {
            node.overlay.broadcast(now, fragment);
        }
        if is_swapped {
            txn.fragments(0)
                .take(1)
                .for_each(|first| self.join(node, inbox, now, &first, Way::Pushed));
            self.on_whole(txn);
        }
    }

    pub fn on_rebuilt(&mut self, txn: &Txn) {
        self.previews.expected.remove(&txn.id().origin);
        self.on_whole(txn);
    }
}
