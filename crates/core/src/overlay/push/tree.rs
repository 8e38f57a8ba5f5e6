//! Splits the nodes of a region among a sender's few receivers.

use crate::ids::Address;

/// The most copies that one node sends inside its region.
pub const DEGREE: usize = 16;

/// Returns branches, each a head followed by the nodes that it is to serve.
///
/// As few heads as possible have work to do, since each is one more node whose failure delays
/// others. Doubted nodes go last behind a head, which may have a better link to them, and which
/// otherwise sends to them regardless: a node may hear though it cannot answer.
pub fn branches(trusted: &[Address], doubted: &[Address]) -> Vec<Vec<Address>> {
    let largest = trusted.len().div_ceil(DEGREE).max(DEGREE + 1);
    let (mut branches, mut rest) = (Vec::new(), trusted);
    while !rest.is_empty() {
        let later = DEGREE - branches.len() - 1;
        let size = rest.len().saturating_sub(later * largest).max(1);
        branches.push(rest[..size].to_vec());
        rest = &rest[size..];
    }
    match branches.last_mut() {
        Some(last) => last.extend(doubted),
        None => branches.extend(doubted.iter().map(|addr| vec![*addr])),
    }
    branches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_is_in_one_branch_and_a_region_of_200_is_two_deep() {
        fn depth(nodes: &[Address]) -> usize {
            let branches = branches(nodes, &[]);
            assert!(branches.len() <= DEGREE && branches.concat() == nodes);
            branches.iter().map(|branch| 1 + depth(&branch[1..])).max().unwrap_or(0)
        }
        let nodes: Vec<_> = (0..200).map(|port| Address::from(([127, 0, 0, 1], port))).collect();
        let depths: Vec<_> = (0..200).map(|count| depth(&nodes[..count])).collect();
        assert_eq!((depths[16], depths[17], depths[199]), (1, 2, 2));
    }
}
