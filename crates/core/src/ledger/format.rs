//! Which format the fleet writes. A fleet moves to a newer one by decree, once every member has
//! said that it understands it, so old and new programs can run side by side until then.

use super::{Ledger, Member};
use crate::ids::OriginId;

/// The newest format of transactions and messages that this program understands.
/// Format 1 is that of version 0.1.0.
pub const FORMAT: u32 = 2;

impl Ledger {
    /// The newest format that members may write; zero in an empty ledger.
    pub fn format(&self) -> u32 {
        self.decreed.format
    }

    /// Whether this program, running as `origin`, has yet to say that it understands a newer format.
    pub fn awaits_formats_of(&self, origin: OriginId) -> bool {
        self.format() < FORMAT
            && self.origins.get(&origin).is_some_and(|held| held.understands < FORMAT)
    }

    /// The newest format that every member understands, if the fleet does not write it yet.
    pub fn next_format(&self) -> Option<u32> {
        let understood = |member: &Member| {
            let latest = member.started.and_then(|start| self.origins.get(&start.origin));
            latest.map_or(0, |origin| origin.understands)
        };
        let common = self.unretired().map(|(_, member)| understood(member)).min()?;
        (common > self.format()).then_some(common)
    }
}
