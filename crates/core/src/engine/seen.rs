//! Which small transactions have been pushed to this node before.
//!
//! This is apart from what the node holds. A relay must pass on the first push of a transaction
//! that it has pulled already, or that it has no room to keep.

use std::collections::BTreeMap;

use crate::ids::{OriginId, TxnId};
use crate::ledger::Ledger;

/// Peers can name origins that never turn out to exist.
const MAX_ORIGINS: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Seen(BTreeMap<OriginId, Window>);

/// Bit `n` of `bits` stands for version `highest - n`.
#[derive(Debug, Default)]
struct Window {
    highest: u64,
    bits: u128,
}

impl Seen {
    /// Records a push, and says whether it is the first. `None` if it is too old to tell.
    pub fn is_first(&mut self, id: TxnId) -> Option<bool> {
        if self.0.len() >= MAX_ORIGINS {
            self.0.clear();
        }
        let window = self.0.entry(id.origin).or_default();
        if id.version > window.highest {
            let ahead = u32::try_from(id.version - window.highest).unwrap_or(u32::MAX);
            *window = Window { highest: id.version, bits: window.bits.unbounded_shl(ahead) };
        }
        let bit = 1u128.checked_shl(u32::try_from(window.highest - id.version).ok()?)?;
        let first = window.bits & bit == 0;
        window.bits |= bit;
        Some(first)
    }

    pub fn forget_closed(&mut self, ledger: &Ledger) {
        self.0.retain(|origin, _| !ledger.is_closed(*origin));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_first_once_in_any_order_until_it_leaves_the_window() {
        let mut seen = Seen::default();
        let mut push = |version| seen.is_first(TxnId { origin: OriginId(1), version });
        assert_eq!([5, 3, 5, 3, 4].map(&mut push), [true, true, false, false, true].map(Some));
        assert_eq!([132, 5, 4].map(&mut push), [Some(true), Some(false), None]);
    }
}
