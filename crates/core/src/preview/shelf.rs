//! Where a host keeps peers' previews and recipes, which come in either order.

use std::collections::BTreeMap;

use super::{LIFE, Rebuilt, Recipe};
use crate::ids::{Micros, OriginId, TxnId};
use crate::txn::Txn;

/// How many previews are kept, and how many recipes.
const MOST_KEPT: usize = 4;

/// For recipes and then for previews: each origin's latest, with when it came.
#[derive(Debug, Default)]
pub struct Shelf([BTreeMap<OriginId, (Txn, Micros)>; 2]);

pub enum Arrival {
    Nothing,
    /// A preview whose transaction is yet to come.
    Preview(Txn),
    Whole(Rebuilt),
}

impl Shelf {
    /// Takes what an [`Action::Preview`](crate::engine::Action::Preview) has.
    pub fn add(&mut self, now: Micros, txn: Txn) -> Arrival {
        let (id, kept) = (txn.id(), &mut self.0[usize::from(txn.id().is_preview())]);
        if kept.get(&id.origin).map_or(kept.len() >= MOST_KEPT, |(other, _)| other.id() >= id) {
            return Arrival::Nothing;
        }
        kept.insert(id.origin, (txn.clone(), now));
        if let [Some((recipe, _)), Some((preview, _))] =
            self.0.each_ref().map(|it| it.get(&id.origin))
            && let Some(rebuilt) = Recipe::follow(recipe, preview)
        {
            self.0.iter_mut().for_each(|kept| _ = kept.remove(&id.origin));
            return Arrival::Whole(rebuilt);
        }
        if id.is_preview() { Arrival::Preview(txn) } else { Arrival::Nothing }
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(BTreeMap::is_empty)
    }

    pub fn has(&self, preview: TxnId) -> bool {
        self.0[1].get(&preview.origin).is_some_and(|(txn, _)| txn.id() == preview)
    }

    pub fn expire(&mut self, now: Micros) {
        self.0.iter_mut().for_each(|kept| kept.retain(|_, (_, came)| now < *came + LIFE));
    }
}
