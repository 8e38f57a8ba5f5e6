//! Makes sure that a healthy node does not discard its state on the word of a single donor.

use super::{ImageId, Manifest};
use crate::fleet_state::FleetState;
use crate::ids::{Address, MemberId, Micros, SECOND};

/// A donor may be the only member left, so its word counts once no other has answered for this long.
/// That is never so against a node that the donor's own fleet state shows to be a sound member.
const PATIENCE: Micros = 10 * SECOND;

/// A donor's offer has said that decrees which this node lacks retire it, or leave out something
/// that it holds.
#[derive(Debug)]
pub struct Accusation {
    by: Address,
    image: ImageId,
    /// The donor's other members that have started. A newcomer may have its state from this node.
    witnesses: Vec<MemberId>,
    /// When it was made, or one of those last gave an offer that says no such thing.
    at: Micros,
    /// This node's, at the time. Once it has moved, the node has outlived the seal in question.
    prune_point: Micros,
    /// Whether its donor has been asked again since the wait ended.
    is_recalled: bool,
}

impl Accusation {
    /// Takes another such offer, and says whether to believe it.
    pub fn is_upheld(
        first: &mut Option<Self>,
        now: Micros,
        by: Address,
        offer: &Manifest,
        (held, me): (&FleetState, MemberId),
    ) -> bool {
        let (prune_point, image) = (held.prune_point(), offer.id);
        first.take_if(|first| first.prune_point != prune_point);
        let witnesses = Vec::new();
        let fresh = Self { by, image, witnesses, at: now, prune_point, is_recalled: false };
        let first = first.get_or_insert(fresh);
        let members =
            offer.fleet_state.members().filter(|it| it.1.started.is_some()).map(|(id, _)| id);
        first.witnesses = members.filter(|id| *id != offer.owner).collect();
        // One image may come through several relays.
        first.by != by && first.image != image
            || now >= first.at + PATIENCE && !held.is_member_for(&offer.fleet_state, me)
    }

    /// `member` has offered an image by which this node keeps its state.
    pub fn on_dissent(&mut self, now: Micros, member: MemberId) {
        if self.witnesses.contains(&member) {
            (self.at, self.is_recalled) = (now, false);
        }
    }

    /// Gives its donor once, as soon as that one's word may count alone.
    pub fn recall(&mut self, now: Micros) -> Option<Address> {
        let is_due = now >= self.at + PATIENCE && !std::mem::replace(&mut self.is_recalled, true);
        is_due.then_some(self.by)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::author::Author;
    use crate::control::{Control, MemberInfo};
    use crate::ids::{FleetId, OriginId};

    #[test]
    fn the_donor_is_recalled_once_when_the_wait_ends() {
        let (donor, fleet_state) = (Address::from(([127, 0, 0, 1], 1)), FleetState::default());
        let (mut first, offer) = (None, Manifest::of_pages(7, fleet_state.clone(), 1, 1));
        Accusation::is_upheld(&mut first, 0, donor, &offer, (&fleet_state, MemberId(9)));
        let recall = |now| first.as_mut().unwrap().recall(now);
        assert_eq!([PATIENCE - 1, PATIENCE, PATIENCE].map(recall), [None, Some(donor), None]);
    }

    #[test]
    fn it_takes_a_second_donor_with_an_image_of_its_own_or_a_long_wait_with_no_dissent() {
        let address = |port| Address::from(([127, 0, 0, 1], port));
        let member_info = MemberInfo {
            name: "a".into(),
            region: "".into(),
            address: address(1),
            http: "".into(),
        };
        let (witness, mut fleet_state) = (MemberId(1), FleetState::default());
        let mut author = Author::new(OriginId(1));
        fleet_state.apply(&author.clone().found(1, FleetId(1), witness, member_info.clone()));
        let newcomer = MemberId(2);
        let join = author.control(&fleet_state, 2, Control::Join { member: newcomer, member_info });
        fleet_state.apply(&join.unwrap());
        let upheld = |(me, dissenter), offers: &[(Micros, u16, ImageId)]| {
            let mut first = None;
            let offer = |&(now, port, image)| {
                let offer = Manifest::of_pages(image, fleet_state.clone(), 1, 1);
                let upheld = Accusation::is_upheld(
                    &mut first,
                    now,
                    address(port),
                    &offer,
                    (&fleet_state, me),
                );
                first.iter_mut().for_each(|it| it.on_dissent(now, dissenter));
                upheld
            };
            offers.iter().map(offer).collect::<Vec<_>>()
        };
        let outsider = MemberId(9);
        let relayed = [(0, 1, 7), (SECOND, 1, 8), (SECOND, 2, 7), (SECOND, 2, 9)];
        assert_eq!(upheld((outsider, witness), &relayed), [false, false, false, true]);
        let repeated = [0, 1, 2].map(|step| (step * PATIENCE / 2, 1, 7));
        assert_eq!(upheld((outsider, outsider), &repeated), [false, false, true]);
        assert_eq!(upheld((outsider, witness), &repeated), [false; 3]);
        assert_eq!(upheld((outsider, newcomer), &repeated), [false, false, true]);
        // Silence counts for nothing against a member in good standing.
        assert_eq!(upheld((witness, outsider), &repeated), [false; 3]);
    }
}
