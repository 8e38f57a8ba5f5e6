//! Which members should be voters.

use std::collections::{BTreeMap, BTreeSet};

use crate::fleet_state::MAX_VOTERS;
use crate::ids::MemberId;

/// How a member looks from the node that chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    Up,
    /// Not heard from lately. It keeps a seat that it has, and gets no new one.
    Away,
    /// Silent for so long that its seat should go to a member that is up.
    Gone,
}

/// A member that is not retired.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub id: MemberId,
    pub region: &'a str,
    pub presence: Presence,
}

/// The voters that the fleet should have: up to [`MAX_VOTERS`], spread over
/// regions. Given its own result it returns that result, so voters change only for a reason.
///
/// A voter that is gone keeps its seat until another member can take it. Shrinking consensus
/// instead would leave a fleet of three with one voter, and that one's disk as its only memory.
pub fn desired_voters(current: &BTreeSet<MemberId>, members: &[Candidate]) -> BTreeSet<MemberId> {
    let mut pool: Vec<_> =
        members.iter().filter(|m| m.presence == Presence::Up || current.contains(&m.id)).collect();
    if pool.is_empty() {
        return current.clone();
    }
    // Four voters survive one loss, like three, but can also recover a restarted voter meanwhile.
    // Two survive none. But neither can decide without the other, so an old image of one cannot either.
    let seats = pool.len().min(MAX_VOTERS);
    let mut taken = BTreeMap::<&str, usize>::new();
    let mut voters = BTreeSet::new();
    while voters.len() < seats {
        let rank = |m: &Candidate| {
            let crowding = taken.get(m.region).copied().unwrap_or(0);
            (m.presence == Presence::Gone, crowding, !current.contains(&m.id), m.presence, m.id)
        };
        let Some(best) = (0..pool.len()).min_by_key(|at| rank(pool[*at])) else { break };
        let best = pool.swap_remove(best);
        *taken.entry(best.region).or_default() += 1;
        voters.insert(best.id);
    }
    voters
}

#[cfg(test)]
mod tests {
    use super::*;

    const REGIONS: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

    fn fleet(size: u64, regions: u64) -> Vec<Candidate<'static>> {
        let member = |i| Candidate {
            id: MemberId(i),
            region: REGIONS[(i * regions / size) as usize],
            presence: Presence::Up,
        };
        (0..size).map(member).collect()
    }

    fn ids(ids: &[u64]) -> BTreeSet<MemberId> {
        ids.iter().copied().map(MemberId).collect()
    }

    #[test]
    fn up_to_seven_members_all_vote() {
        let counts: Vec<_> =
            (1..=9).map(|n| desired_voters(&ids(&[0]), &fleet(n, 1)).len()).collect();
        assert_eq!(counts, [1, 2, 3, 4, 5, 6, 7, 7, 7]);
    }

    #[test]
    fn voters_move_out_of_a_crowded_region() {
        let voters = desired_voters(&ids(&[0, 1, 2, 3, 4, 5, 6]), &fleet(30, 3));
        assert_eq!(voters, ids(&[0, 1, 2, 10, 11, 20, 21]));
    }

    #[test]
    fn a_voter_keeps_its_seat_while_away_and_loses_it_when_gone_or_retired() {
        let (current, mut members) = (ids(&[1, 2, 3, 4, 5, 6, 7]), fleet(8, 1));
        members[2].presence = Presence::Away;
        assert_eq!(desired_voters(&current, &members), current);
        members[2].presence = Presence::Gone;
        assert_eq!(desired_voters(&current, &members), ids(&[0, 1, 3, 4, 5, 6, 7]));
        members.remove(2);
        assert_eq!(desired_voters(&current, &members), ids(&[0, 1, 3, 4, 5, 6, 7]));
    }

    #[test]
    fn a_gone_voter_stays_when_nobody_can_replace_it() {
        let mut members = fleet(3, 1);
        members[0].presence = Presence::Gone;
        assert_eq!(desired_voters(&ids(&[0, 1, 2]), &members), ids(&[0, 1, 2]));
    }

    #[test]
    fn the_choice_settles_at_once() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..5_000 {
            let mut members = fleet(rng.u64(1..20), rng.u64(1..9));
            for member in &mut members {
                member.presence =
                    [Presence::Up, Presence::Up, Presence::Away, Presence::Gone][rng.usize(..4)];
            }
            let current = (0..7).map(|_| MemberId(rng.u64(..20))).collect();
            let once = desired_voters(&current, &members);
            assert_eq!(desired_voters(&once, &members), once, "{current:?} {members:?}");
        }
    }
}
