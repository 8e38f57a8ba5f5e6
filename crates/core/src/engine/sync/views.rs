//! Recent version vectors of a few peers.

use std::collections::BTreeMap;

use crate::ids::{Address, Micros, SECOND};
use crate::wire::VersionVector;

pub const MAX_VIEWS: usize = 16;
pub const VIEW_LIFE: Micros = 5 * SECOND;

pub type Views = BTreeMap<Address, View>;

/// A peer's recent summary.
#[derive(Debug)]
pub struct View {
    pub summary: VersionVector,
    pub seen_at: Micros,
    pub pull_at: Option<Micros>,
    /// Its last answer left more to pull.
    pub feeding: bool,
}

pub fn by_distance(mut peers: Vec<Address>, nearest: &[Address]) -> Vec<Address> {
    let rank = |peer: &Address| nearest.iter().position(|near| near == peer);
    peers.sort_by_cached_key(|peer| rank(peer).unwrap_or(usize::MAX));
    peers
}
