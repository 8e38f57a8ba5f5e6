//! Tracks which peers have answered a probe without a break. Only then does another's silence
//! count.

use std::collections::BTreeMap;

use crate::consensus::majority;
use crate::ids::{MILLI, MemberId, Micros};

/// Long enough for a witness to dial across the world, with a loss.
const SILENCE: Micros = 2500 * MILLI;
/// A witness that gives no answer for this long may have missed the member's too.
const LAPSE: Micros = 1500 * MILLI;

/// Each witness's first and latest answer, with no lapse between them.
#[derive(Debug, Default)]
pub struct Witnesses(BTreeMap<MemberId, (Micros, Micros)>);

impl Witnesses {
    pub fn note(&mut self, now: Micros, witness: MemberId) {
        let unbroken = self.0.get(&witness).filter(|(_, latest)| now < latest + LAPSE);
        self.0.insert(witness, (unbroken.map_or(now, |(first, _)| *first), now));
    }

    pub fn hears_majority(&self, now: Micros, voters: &[MemberId]) -> bool {
        let is_heard = |id: &&MemberId| self.0.get(id).is_some_and(|(_, at)| now < at + LAPSE);
        voters.iter().filter(is_heard).count() >= majority(voters.len())
    }

    /// Whether a majority of the voters has answered for long enough to prove a silence. The error
    /// lists the voters that have not.
    pub fn prove_silence(&self, now: Micros, voters: &[MemberId]) -> Result<(), Vec<MemberId>> {
        let is_witness = |id: &MemberId| {
            let span = self.0.get(id);
            span.is_some_and(|(first, latest)| first + SILENCE <= *latest && now < latest + LAPSE)
        };
        let absent: Vec<_> = voters.iter().copied().filter(|id| !is_witness(id)).collect();
        if voters.len() - absent.len() >= majority(voters.len()) { Ok(()) } else { Err(absent) }
    }
}
