//! Rations the samples that a node gives. A whole fleet asks for them when its donors are slow.

use crate::ids::{Address, Micros, SECOND};

/// One node at a time gets samples, and keeps that right for this long after it last asked.
const TURN: Micros = SECOND;
/// The rest after a turn is at first none, then this long, and doubles up to the longest.
const FIRST_REST: Micros = SECOND;
const LONGEST_REST: Micros = 256 * SECOND;
/// The rests start afresh once nobody has asked for this long.
const CALM: Micros = 60 * SECOND;

#[derive(Default)]
pub struct Sampling {
    /// Who had the last turn, and until when.
    turn: Option<(Address, Micros)>,
    rest: Micros,
    asked_at: Micros,
}

impl Sampling {
    /// A turn begins only if the node `is_free`.
    pub fn allows(&mut self, now: Micros, asker: Address, is_free: bool) -> bool {
        if now >= std::mem::replace(&mut self.asked_at, now) + CALM {
            (self.turn, self.rest) = (None, 0);
        }
        match self.turn {
            Some((holder, until)) if holder == asker && now < until => {}
            Some((_, until)) if is_free && now >= until + self.rest => {
                self.rest = (2 * self.rest).clamp(FIRST_REST, LONGEST_REST);
            }
            None if is_free => {}
            _ => return false,
        }
        self.turn = Some((asker, now + TURN));
        true
    }
}
