//! The rule that no plan may break: an undo keeps every value that a standing transaction wrote.
//!
//! This compares a row before and after with the standing writes. It knows nothing of the conflict rule or
//! of rewinding, so that a fault in those leads to a refusal, and not to a loss.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{ColumnId, Effect, Op, Value};

use super::Cells;
use super::trail::Writes;

/// What the undo's target did to one row.
pub(super) struct Own<'a> {
    pub stamp: HlcTimestamp,
    pub effects: &'a [Effect],
    /// Whether it is to count again.
    pub stands: bool,
}

impl Own<'_> {
    /// Whether it replaced what a column had got at that stamp.
    fn replaces(&self, column: ColumnId, written: HlcTimestamp) -> bool {
        let assigns = |it: &Effect| self.stands && it.columns().any(|id| id == column);
        self.stamp > written && self.effects.iter().any(|it| it.op != Op::Update || assigns(it))
    }
}

/// A standing write that shows in the row as it is `now`, and would not in the `aim`.
pub(super) fn endangered(
    standing: &Writes,
    own: Own,
    (now, aim): (&Cells, Option<&Cells>),
) -> Option<HlcTimestamp> {
    let is_lost = |column: ColumnId, value: &Value, written| {
        now.get(&column) == Some(value)
            && aim.and_then(|it| it.get(&column)) != Some(value)
            && !own.replaces(column, written)
    };
    let last = standing.events.last();
    let updates = standing.shown(last.map(|it| it.stamp).unwrap_or_default());
    let update = updates.filter(|it| is_lost(it.0, &it.2, it.1)).map(|it| it.1).max();
    update.or_else(|| {
        // A delete has no cells.
        let (insert, row) = last.map(|it| (it.stamp, standing.after(it)))?;
        let is_shown = row.iter().all(|(column, value)| now.get(column) == Some(value));
        (is_shown && row.iter().any(|(column, value)| is_lost(*column, value, insert)))
            .then_some(insert)
    })
}
