//! Chooses the peers to ask about a row that differs, and decides whether they outvote this node.

use std::collections::HashMap;

use meshrow_core::ids::Address;

use super::shown::Shown;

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
    let rivals = rivals.filter(|(_, it)| !it.is_plainly_lost());
    let rivals = rivals.map(|(at, it)| (at, side_of(it).filter(|it| it.is_whole()).count(), it));
    let best = rivals.max_by_key(|it| (it.1, it.2.is_whole(), it.2.versions.is_some()));
    let Some((index, against, rival)) = best else {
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

/// Whether there is proof against this node: it has plainly lost a row that a peer has, or more nodes have some
/// other row than can have its own. So of any nodes that hear each other, some are never in doubt.
pub fn is_in_doubt(own: &Shown, opinions: &[&Shown]) -> bool {
    let rivals = || opinions.iter().filter(|it| it.contradicts(own) && !it.is_plainly_lost());
    let may_agree = 1 + opinions.len() - rivals().count();
    rivals().any(|rival| {
        let side = || rivals().filter(|it| it.hash == rival.hash);
        // An unchecked copy that agrees with a checked node may only have that one's fault, so it breaks no tie.
        let may_echo = side().any(|it| it.is_whole() != rival.is_whole());
        own.is_plainly_lost() || side().count() - usize::from(may_echo) > may_agree
    })
}

#[cfg(test)]
mod tests {
    use meshrow_core::rows::RowVersions;

    use super::super::shown::History;
    use super::*;

    /// This node holds row 0.
    fn verdict(rows: &[u64], seats: usize) -> Verdict {
        let shown = |hash| Shown { hash: Some(hash), row: Some(Vec::new()), ..Shown::default() };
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

    /// Each peer has a row, and says whether it is checked.
    fn doubts(own: u64, peers: &[(u64, bool)]) -> bool {
        let shown = |&(hash, is_whole): &(u64, bool)| Shown {
            hash: Some(hash),
            row: is_whole.then(Vec::new),
            ..Shown::default()
        };
        let opinions = Vec::from_iter(peers.iter().map(shown));
        is_in_doubt(&shown(&(own, true)), &Vec::from_iter(&opinions))
    }

    #[test]
    fn a_node_is_in_doubt_only_if_another_side_is_the_larger() {
        assert!(!doubts(0, &[(1, true)]) && !doubts(0, &[(1, true), (0, false)]));
        assert!(doubts(0, &[(1, true), (1, true)]) && doubts(0, &[(1, false), (1, false)]));
        assert!(!doubts(0, &[(1, true), (1, false)]), "it may be a wrong row and its copy");
        assert!(doubts(0, &[(1, true), (1, false), (1, false)]));
    }

    #[test]
    fn no_fleet_is_in_doubt_as_a_whole() {
        for (nodes, case) in (2..=5).flat_map(|n| (0..6_u64.pow(n)).map(move |case| (n, case))) {
            let digits = (0..nodes).map(|at| case / 6_u64.pow(at) % 6);
            let fleet = Vec::from_iter(digits.map(|it| (it / 2, it % 2 == 0)));
            let is_in_doubt = |at| {
                let mut peers = fleet.clone();
                doubts(peers.remove(at).0, &peers)
            };
            assert!(!(0..fleet.len()).all(is_in_doubt), "{fleet:?}");
        }
    }

    #[test]
    fn an_insert_that_is_still_remembered_outweighs_any_number_that_lack_its_row() {
        let mut versions = RowVersions::default();
        versions.life.since.time = 1;
        let lost = Shown { history: History::new(&versions, 0), ..Shown::default() };
        let kept = Shown { hash: Some(1), row: Some(Vec::new()), ..lost.clone() };
        assert!(is_in_doubt(&lost, &[&kept]) && !is_in_doubt(&kept, &[&lost, &lost]));
        assert_eq!(judge(&kept, &[&lost, &lost], 2), Verdict::Upheld);
    }

    #[test]
    fn each_region_is_asked_before_any_is_asked_twice() {
        let peer = |(port, region): (u16, &str)| (([127, 0, 0, 1], port).into(), region.to_owned());
        let peers = [(1, "a"), (2, "a"), (3, "b"), (4, "b"), (5, "c")].map(peer);
        let ports = across_regions(&peers).into_iter().map(|peer| peer.port());
        assert_eq!(Vec::from_iter(ports), [1, 3, 5, 2, 4]);
    }
}
