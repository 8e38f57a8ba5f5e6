//! How decrees move the seats among the voters.

use super::Ledger;
use crate::control::Decree;
use crate::council::MAX_VOTERS;
use crate::ids::MemberId;

impl Ledger {
    /// Whether the fleet has members for more voters than it has. A fleet of two keeps one.
    pub fn has_empty_seats(&self) -> bool {
        let members = self.members().count();
        members > 2 && self.voters().len() < members.min(MAX_VOTERS)
    }

    /// The voters that there would be if this were the next decree.
    pub fn voters_after(&self, decree: &Decree) -> Vec<MemberId> {
        let mut voters = self.voters().to_vec();
        match decree {
            Decree::Voters(seated) => voters.clone_from(seated),
            // The heir may have been replaced since it was named, and its disk be gone.
            Decree::Retire { member, heir }
                if self.decreed.replaced.contains_key(heir) && voters != [*member] =>
            {
                voters.retain(|voter| voter != member);
            }
            Decree::Retire { member, heir } => hand_seat(&mut voters, *member, *heir),
            Decree::Admit(batch) => {
                for admission in batch {
                    for predecessor in &admission.replaces {
                        hand_seat(&mut voters, *predecessor, admission.candidate.member);
                    }
                }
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
