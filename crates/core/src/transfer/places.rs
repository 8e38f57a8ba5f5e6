//! Tells each region that wants a donor's image which other region will pass it on.
//!
//! Dozens of regions may ask within a second. If each looked for a free source by itself, that would
//! take a new connection across the world for every try. So the donor lays out a tree as they ask. Every
//! node of a region has a link of its own, so the tree is wide: sixty regions are three levels.

use std::collections::VecDeque;

use super::MAX_DETOURS;
use crate::ids::Address;

/// It forgets the oldest beyond this many.
const MOST_REGIONS: usize = 256;

#[derive(Default)]
pub struct Places {
    regions: VecDeque<Region>,
    /// Nodes that could each feed one more region, nearest the donor first.
    free: VecDeque<Place>,
}

/// A source, and the node that brings the image into its region. That is the next to ask.
pub type Place = [Address; 2];

struct Region {
    name: String,
    /// The node that asked first.
    head: Address,
    place: Option<Place>,
}

impl Places {
    /// Another node of this region that has asked before.
    pub fn head_for(&self, asker: Address, region: &str) -> Option<Address> {
        let known = self.regions.iter().find(|it| it.name == region);
        known.map(|it| it.head).filter(|head| *head != asker)
    }

    /// Gives the region a place, or the one that it has had.
    pub fn assign(&mut self, asker: Address, region: &str, helpers: &[Address]) -> Option<Place> {
        if let Some(known) = self.regions.iter().find(|it| it.name == region) {
            return known.place;
        }
        let place = self.free.pop_front();
        self.add(asker, region, helpers, place);
        place
    }

    /// Notes a region that the donor feeds itself.
    pub fn on_admitted(&mut self, client: Address, region: &str, helpers: &[Address]) {
        if self.regions.iter().all(|it| it.name != region) {
            self.add(client, region, helpers, None);
        }
    }

    fn add(&mut self, head: Address, name: &str, helpers: &[Address], place: Option<Place>) {
        let others = if helpers.is_empty() { &[head] } else { helpers };
        let sources = [head].into_iter().chain(others.iter().copied().take(MAX_DETOURS));
        self.free.extend(sources.map(|source| [source, head]));
        self.free.truncate(MOST_REGIONS);
        self.regions.push_back(Region { name: name.into(), head, place });
        if self.regions.len() > MOST_REGIONS {
            self.regions.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many levels sixty regions of so many nodes form, and the most regions that one node feeds.
    fn tree(nodes: u16) -> (usize, usize) {
        let address = |region: u16, node| Address::from(([127, 0, 0, region as u8], node));
        let helpers = |region| Vec::from_iter((1..nodes).map(|node| address(region, node)));
        let (mut places, mut levels, mut sources) = (Places::default(), vec![1, 1], Vec::new());
        (0..2).for_each(|at| places.on_admitted(address(at, 0), &at.to_string(), &helpers(at)));
        for region in 2..60 {
            let mut ask =
                || places.assign(address(region, 0), &region.to_string(), &helpers(region));
            let place @ [source, head] = ask().unwrap();
            assert_eq!(ask(), Some(place), "a repeated ask keeps its place");
            let parent = (0..region).position(|it| address(it, 0) == head).unwrap();
            levels.push(levels[parent] + 1);
            sources.push(source);
        }
        assert_eq!(places.head_for(address(9, 1), "9"), Some(address(9, 0)));
        assert_eq!(places.head_for(address(9, 0), "9"), None);
        let fed = |source| sources.iter().filter(|it| *it == source).count();
        (levels[59], sources.iter().map(fed).max().unwrap())
    }

    #[test]
    fn larger_regions_form_a_shallower_tree_and_no_link_carries_over_two_copies() {
        assert_eq!([1, 2, 4, 15].map(tree), [(5, 2), (5, 1), (4, 1), (3, 1)]);
    }
}
