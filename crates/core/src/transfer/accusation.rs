//! Keeps one donor's offer from costing a sound node its state.

use std::net::SocketAddr;

use super::ImageId;
use crate::ids::{Micros, SECOND};
use crate::ledger::Ledger;

/// How long other members have to bring this node a later seal, when only one donor says that a
/// seal left it out. That donor may be the only member left, so its word must count in the end.
const PATIENCE: Micros = 5 * SECOND;

/// A donor's offer has said that a seal which this node lacks leaves out something that it holds.
#[derive(Debug)]
pub struct Accusation {
    by: SocketAddr,
    image: ImageId,
    at: Micros,
    /// This node's, at the time. Once it has moved, the node has outlived the seal in question.
    prune_point: Micros,
}

impl Accusation {
    /// Takes another such offer, and says whether to believe it.
    pub fn is_upheld(
        first: &mut Option<Self>,
        now: Micros,
        by: SocketAddr,
        image: ImageId,
        held: &Ledger,
    ) -> bool {
        let prune_point = held.prune_point();
        first.take_if(|first| first.prune_point != prune_point);
        let first = first.get_or_insert(Self { by, image, at: now, prune_point });
        // One image may come through several relays.
        first.by != by && first.image != image || now >= first.at + PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_a_second_donor_with_an_image_of_its_own_or_a_long_wait() {
        let upheld = |offers: &[(Micros, u16, ImageId)]| {
            let mut first = None;
            let offer = |&(now, port, image)| {
                let by = SocketAddr::from(([127, 0, 0, 1], port));
                Accusation::is_upheld(&mut first, now, by, image, &Ledger::default())
            };
            offers.iter().map(offer).collect::<Vec<_>>()
        };
        let relayed = [(0, 1, 7), (SECOND, 1, 8), (SECOND, 2, 7), (SECOND, 2, 9)];
        assert_eq!(upheld(&relayed), [false, false, false, true]);
        assert_eq!(upheld(&[(0, 1, 7), (PATIENCE, 1, 7)]), [false, true]);
    }
}
