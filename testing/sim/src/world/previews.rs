//! Previews of long transactions. The model has no shadows, so only their way to the peers is played.

use meshrow_core::engine::Event;
use meshrow_core::ids::Address;
use meshrow_core::preview::{self, Arrival, Recipe};
use meshrow_core::txn::{FRAGMENT_BYTES, Txn};

use super::World;
use crate::network::Host;

impl World {
    /// Tells the engine of a preview and a recipe, just before it hears of the commit. So all three race, and
    /// now and then one is missing.
    pub(super) fn preview(&mut self, host: Host, txn: &Txn) {
        if !self.settings.previews || txn.rows().len() <= FRAGMENT_BYTES {
            return;
        }
        let mut rows = txn.rows().to_vec();
        for _ in 0..self.rng.usize(..3) {
            rows.insert(self.rng.usize(..rows.len()), self.rng.u8(..));
        }
        let (origin, held) = (txn.id().origin, &self.disk(host).fleet_state);
        let preview = preview::of_rows(origin, held, txn.stamp().time, rows.into());
        let recipe = Recipe::new(&preview, txn.rows()).map(|it| it.for_txn(txn));
        for part in [preview].into_iter().chain(recipe) {
            if self.rng.u8(..8) > 0 {
                self.notify(host, Event::Preview(part));
            }
        }
    }

    pub(super) fn on_preview(&mut self, host: Host, from: Address, txn: Txn) {
        let now = self.now();
        let shelf = &mut self.run_mut(host).previews;
        shelf.expire(now);
        let Arrival::Whole(rebuilt) = shelf.add(now, txn) else { return };
        let rows = rebuilt.parts.concat();
        if let Some(txn) = rebuilt.finish(rows.into()) {
            self.count("pieces: rebuilt from a preview");
            self.notify(host, Event::Rebuilt { from, txn });
        }
    }
}
