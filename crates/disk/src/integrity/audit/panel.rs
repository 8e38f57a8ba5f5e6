//! Chooses the peers to ask about a row that differs, and decides whether they outvote this node.

use std::collections::HashMap;

use meshrow_core::ids::Address;

use super::message::Shown;

/// The most peers whose word is taken.
pub const SEATS: usize = 7;

/// Orders peers so that each region comes once before any comes twice. Nodes of one region often
/// took the same snapshot.
pub fn across_regions(peers: &[(Address, String)]) -> Vec<Address> {
    let mut seen = HashMap::<&str, usize>::new();
    let mut ranked: Vec<_> = (peers.iter())
        .map(|(peer, region)| (*seen.entry(region).and_modify(|n| *n += 1).or_default(), *peer))
        .collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, peer)| peer).collect()
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Take the row of the opinion with this index.
    Overruled(usize),
    /// Only one peer differs, and it will find that out itself.
    Upheld,
    Disputed,
}

/// Judges one row by the opinions of up to `seats` peers. Those whose row other changes made
/// abstain. It takes a majority of the whole panel, and twice as many as side with this node.
/// Only those who show the whole row count against it.
pub fn judge(own: &Shown, opinions: &[&Shown], seats: usize) -> Verdict {
    let side_of = |side: &Shown| {
        let hash = side.hash;
        opinions.iter().filter(move |it| it.history == own.history && it.hash == hash)
    };
    let rivals = opinions.iter().enumerate().filter(|(_, it)| it.contradicts(own));
    let rivals = rivals.map(|(at, it)| (at, side_of(it).filter(|it| it.is_whole()).count(), it));
    let Some((index, against, rival)) = rivals.max_by_key(|it| (it.1, it.2.is_whole())) else {
        return Verdict::Upheld;
    };
    let with = 1 + side_of(own).count();
    if against >= 2 * with && 2 * against > seats + 1 {
        Verdict::Overruled(index)
    } else if side_of(rival).count() == 1 && with > 1 {
        Verdict::Upheld
    } else {
        Verdict::Disputed
    }
}

/// Whether some other row has as good a claim as this node's: as many independent copies, or more of any kind.
/// It `is_copy` if its own file is [unchecked](super::copy).
pub fn is_in_doubt(own: &Shown, is_copy: bool, opinions: &[&Shown]) -> bool {
    let count = |side: &Shown| {
        let all = opinions.iter().filter(|it| it.history == own.history && it.hash == side.hash);
        (all.clone().filter(|it| it.is_whole()).count(), all.count())
    };
    let (independent, all) = count(own);
    let mut rivals = opinions.iter().filter(|it| it.contradicts(own)).map(|it| count(it));
    rivals.any(|rival| rival.0 >= independent + usize::from(!is_copy) || rival.1 > all + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This node holds row 0.
    fn verdict(rows: &[u64], seats: usize) -> Verdict {
        let shown =
            |hash| Shown { history: Default::default(), hash: Some(hash), row: Some(Vec::new()) };
        let opinions: Vec<_> = rows.iter().copied().map(shown).collect();
        judge(&shown(0), &Vec::from_iter(&opinions), seats)
    }

    #[test]
    fn a_node_that_stands_alone_is_overruled() {
        assert!(matches!(verdict(&[1, 1], 2), Verdict::Overruled(_)));
        assert!(matches!(verdict(&[1, 0, 1, 1, 1, 1, 1], 7), Verdict::Overruled(_)));
    }

    #[test]
    fn a_few_copies_of_one_fault_overrule_nobody() {
        assert_eq!(verdict(&[1, 1, 0, 0], 4), Verdict::Disputed);
        assert_eq!(verdict(&[1, 1, 1, 0], 4), Verdict::Disputed);
        assert_eq!(verdict(&[1, 1, 1, 1], 7), Verdict::Disputed, "the rest are silent");
        assert_eq!(verdict(&[1], 1), Verdict::Disputed);
        assert_eq!(verdict(&[1, 0], 2), Verdict::Upheld);
    }

    #[test]
    fn a_node_is_in_doubt_unless_its_side_is_the_larger() {
        // Each peer has a row, and says whether it is an independent copy.
        let doubts = |is_copy, peers: &[(u64, bool)]| {
            let shown = |&(hash, is_whole): &(u64, bool)| Shown {
                history: Default::default(),
                hash: Some(hash),
                row: is_whole.then(Vec::new),
            };
            let opinions = Vec::from_iter(peers.iter().map(shown));
            is_in_doubt(&shown(&(0, true)), is_copy, &Vec::from_iter(&opinions))
        };
        assert!(doubts(false, &[(1, true)]) && !doubts(false, &[(1, true), (0, true)]));
        assert!(doubts(false, &[(1, true), (0, false)]), "only its own copy sides with it");
        assert!(doubts(true, &[(1, true)]) && !doubts(false, &[(1, false)]));
        assert!(doubts(false, &[(1, false), (1, false)]), "their rows may be too long to show");
    }

    #[test]
    fn each_region_is_asked_before_any_is_asked_twice() {
        let peer = |(port, region): (u16, &str)| (([127, 0, 0, 1], port).into(), region.to_owned());
        let peers = [(1, "a"), (2, "a"), (3, "b"), (4, "b"), (5, "c")].map(peer);
        let ports = across_regions(&peers).into_iter().map(|peer| peer.port());
        assert_eq!(Vec::from_iter(ports), [1, 3, 5, 2, 4]);
    }
}
