//! What a slow write does with each table, and so what may pass it.

use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::rows::TableId;

use super::access::{Access, Columns, Manner};
use crate::rows::layout::Layout;

/// Each of a table's statements is run again for every row that must be, so they must be few.
const MAX_REDONE_STATEMENTS: usize = 16;

/// One statement of the slow write.
#[derive(Clone, Default)]
pub(super) struct Part {
    pub access: Arc<Access>,
    /// Whether it can be run for some rows alone, if its SQL allows.
    pub may_be_redone: bool,
    /// Whether it can be run as a whole in each round.
    pub may_run_again: bool,
    /// Its client has been told which rows it changed.
    pub is_confirmed: bool,
    /// It may be rolled back to a savepoint, and then leaves no effects.
    pub may_be_undone: bool,
}

pub(super) struct TablePlan {
    pub layout: Arc<Layout>,
    /// No write that changes these can come before it.
    pub scanned: Columns,
    pub written: Columns,
    /// What it reads of the rows that it inserts or upserts. Its effects tell which those are.
    pub read_by_key: Columns,
    /// If these change in a row, the statements in `redone` run again for that row.
    pub read_by_row: Columns,
    pub redone: Vec<usize>,
}

pub type Plan = HashMap<TableId, TablePlan>;

/// Without `parts` it must be taken to do anything.
pub(super) fn plan(layouts: &[Arc<Layout>], parts: Option<&[Part]>) -> Plan {
    let all = if parts.is_some() { Columns::NONE } else { Columns::ALL };
    let blank = |layout: &Arc<Layout>| TablePlan {
        layout: layout.clone(),
        scanned: all,
        written: all,
        read_by_key: Columns::NONE,
        read_by_row: Columns::NONE,
        redone: Vec::new(),
    };
    let mut plan: Plan = layouts.iter().map(|layout| (layout.id, blank(layout))).collect();
    let parts = parts.unwrap_or_default();
    for (at, Part { access, may_be_undone, .. }) in parts.iter().enumerate() {
        for (table, columns) in &access.scans {
            plan.entry(*table).and_modify(|table| table.scanned |= *columns);
        }
        let Some(target) = access.target else { continue };
        let Some(table) = plan.get_mut(&target.table) else { continue };
        table.written |= target.writes;
        match target.manner {
            Manner::Keyed if *may_be_undone => table.scanned |= target.reads,
            Manner::Keyed => table.read_by_key |= target.reads,
            Manner::RowWise => {
                table.read_by_row |= target.reads;
                table.redone.push(at);
            }
            Manner::Scanning => {}
        }
    }
    plan.retain(|_, table| table.scanned | table.written != Columns::NONE);
    settle_redone(&mut plan, parts);
    plan
}

/// A row can be done again only if nothing else in the transaction bears on it, or depends on it.
fn settle_redone(plan: &mut Plan, parts: &[Part]) {
    let counts_changes = parts.iter().any(|part| part.access.reads_changes);
    let is_written = |(table, columns): &(TableId, Columns)| {
        plan.get(table).is_some_and(|it| it.written.meets(*columns))
    };
    let stands_alone = |at: &usize| {
        let Part { access, may_be_redone, .. } = &parts[*at];
        *may_be_redone && !access.reads_unreplicated && !access.scans.iter().any(is_written)
    };
    let can_be_redone = |table: &TablePlan| {
        !counts_changes
            && table.scanned | table.read_by_key == Columns::NONE
            && table.redone.len() <= MAX_REDONE_STATEMENTS
            && table.redone.iter().all(stands_alone)
    };
    let whole: Vec<_> = plan.iter().filter(|it| !can_be_redone(it.1)).map(|it| *it.0).collect();
    for (id, table) in plan {
        if whole.contains(id) {
            table.scanned |= std::mem::take(&mut table.read_by_row);
            table.redone.clear();
        } else if table.redone.iter().any(|at| parts[*at].is_confirmed) {
            // A row that came or went would most likely make it fail.
            table.scanned = Columns::ROWS;
        }
    }
}
