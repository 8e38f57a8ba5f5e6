//! How decrees change the set of voters.

use super::FleetState;
use crate::control::Decree;
use crate::ids::MemberId;

/// More voters make decrees slower and add little.
pub const MAX_VOTERS: usize = 7;

pub fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

impl FleetState {
    /// Whether the fleet has members for more voters than it has.
    pub fn has_empty_seats(&self) -> bool {
        let seats = self.members().count().min(MAX_VOTERS);
        self.may_seat(seats) && self.voters().len() < seats
    }

    /// Whether the fleet may choose this many voters. The rules of a pair came with format 4.
    pub fn may_seat(&self, voters: usize) -> bool {
        voters != 2 || self.has_format_4()
    }

    /// Whether this is the only voter, or the first of two. Without it, any decree takes force.
    pub fn is_indispensable(&self, voter: MemberId) -> bool {
        matches!(self.voters(), [first] | [first, _] if *first == voter)
    }

    /// The other voter of a pair, if `voter` is the first of the two. The first may unseat it without
    /// its vote, once an operator or an empty directory says that it is gone. The second never decides
    /// alone, so no partition lets both.
    pub fn second_to(&self, voter: MemberId) -> Option<MemberId> {
        let &[first, second] = self.voters() else { return None };
        // A disk that has moved may be a clone, whose original could decide alone too.
        (first == voter && self.has_format_4() && !self.has_moved(voter)).then_some(second)
    }

    /// The voters whose majority passes a decree that `proposer` asks for.
    pub fn deciders(&self, proposer: MemberId, decree: &Decree) -> Vec<MemberId> {
        match &decree.retirement() {
            Some((member, _)) if self.second_to(proposer) == Some(*member) => {
                vec![proposer]
            }
            _ => self.voters().to_vec(),
        }
    }

    /// The voters that there would be if this were the next decree.
    pub fn voters_after(&self, decree: &Decree) -> Vec<MemberId> {
        let mut voters = self.voters().to_vec();
        match decree {
            Decree::Voters(seated) => voters.clone_from(seated),
            Decree::Retire { heir, .. }
            | Decree::Evict { heir, .. }
            | Decree::Lost { heir, .. } => {
                for member in decree.retirees() {
                    // The heir may have been replaced since it was named, and its disk be gone.
                    if self.decreed.replaced.contains_key(heir) && voters != [member] {
                        voters.retain(|voter| *voter != member);
                    } else {
                        hand_seat(&mut voters, member, *heir);
                    }
                }
            }
            Decree::Admit(batch) => {
                for admission in batch {
                    for predecessor in &admission.replaces {
                        let is_back =
                            self.takes_place_back(admission.candidate.member, *predecessor);
                        if voters.len() == 2 && self.has_format_4() && !is_back {
                            // The other voter could decide nothing until the newcomer had started.
                            voters.retain(|voter| voter != predecessor);
                        } else {
                            hand_seat(&mut voters, *predecessor, admission.candidate.member);
                        }
                    }
                }
            }
            Decree::Move(batch) => {
                batch.iter().for_each(|it| hand_seat(&mut voters, it.from, it.member));
            }
            _ => {}
        }
        voters
    }
}

/// Takes `from` out of the voters. If it was one, `to` is one afterwards.
fn hand_seat(voters: &mut Vec<MemberId>, from: MemberId, to: MemberId) {
    let seats = voters.len();
    voters.retain(|voter| *voter != from);
    if voters.len() < seats && !voters.contains(&to) {
        voters.push(to);
    }
}
