//! Checks that the final contents account for every acknowledged write.
//!
//! Each cell that the run assigned must hold the value of a write that no committed write
//! certainly followed. So a lost write is noticed unless all that it wrote was overwritten anyway.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::{Result, ensure};
use meshrow_api::ValueRef;
use meshrow_workload::{Assigned, TableInfo, Value, Workload};

use super::{Check, Problems};
use crate::catch_up::Gap;
use crate::drive::Run;
use crate::drive::writes::{Outcome, Record};
use crate::fleet::{System, find_marks};
use crate::http::Endpoint;
use crate::load::{count_rows, expected_counts};

/// Meshrow orders writes on different nodes by their clocks, which must agree this closely.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
const ROWS_PER_LOOKUP: usize = 2000;

/// One write's value for one cell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Assignment {
    table: u8,
    row: u32,
    column: u8,
    /// A position in the history.
    write: u32,
    value: u64,
    /// It certainly took effect. An edit may rightly be lost with a row that a deploy replaced.
    certain: bool,
}

/// The nodes are identical by now, so one stands for all.
pub(crate) async fn accounted(run: &Run, writes: &[Record], gap: &Gap) -> Check {
    let node = &run.fleet.members[0].http;
    let tolerance = (run.fleet.system == System::Meshrow).then_some(CLOCK_TOLERANCE);
    let problems = async {
        let (data, tables) = (&*run.data, run.data.tables());
        let (counts, expected) = (node.count(&count_rows(data).sql).await?, expected_counts(data));
        ensure!(counts == expected, "the tables hold {counts:?} rows in place of {expected:?}");
        let mut problems = check_marks(node, writes).await?;
        let assignments = assignments(data, writes, gap);
        for in_table in assignments.chunk_by(|a, b| a.table == b.table) {
            let rows: Vec<_> = in_table.chunk_by(|a, b| a.row == b.row).collect();
            for rows in rows.chunks(ROWS_PER_LOOKUP) {
                let number = usize::from(in_table[0].table);
                let table = &tables[number];
                let numbers: Vec<u32> = rows.iter().map(|row| row[0].row).collect();
                let found = node.query(&data.lookup(number, &numbers)).await?;
                ensure!(found.len() == rows.len(), "rows of {} are missing", table.name);
                for (assignments, found) in rows.iter().zip(found) {
                    problems.extend(check_row(table, assignments, &found[1..], writes, tolerance));
                }
            }
        }
        Ok(problems)
    };
    Check::new("accounted", problems.await)
}

/// A marked write is there if it was committed, and is not if it was refused.
async fn check_marks(node: &Endpoint, writes: &[Record]) -> Result<Problems> {
    let marked: Vec<_> = writes.iter().filter(|record| record.marked).collect();
    let mut problems = Problems::default();
    for records in marked.chunks(ROWS_PER_LOOKUP) {
        let ids: Vec<i64> = records.iter().map(|record| record.id()).collect();
        let found: HashSet<i64> = node.integers(&find_marks(&ids)).await?.into_iter().collect();
        for (Record { outcome, .. }, id) in records.iter().zip(ids) {
            problems.extend(match found.contains(&id) {
                false if outcome.is_committed() => Some(format!("write {id} was lost")),
                true if !outcome.may_be_committed() => Some(format!("refused write {id} is there")),
                _ => None,
            });
        }
    }
    Ok(problems)
}

/// Sorted by cell.
fn assignments(data: &dyn Workload, writes: &[Record], gap: &Gap) -> Vec<Assignment> {
    let (mut all, mut edits, mut replaced) = (Vec::new(), Vec::new(), HashSet::new());
    for (write, record) in (0..).zip(writes).filter(|(_, r)| r.outcome.may_be_committed()) {
        for Assigned { table, row, cells, replaces, may_vanish } in data.assigned(&record.write) {
            let (table, certain) = (table as u8, record.outcome.is_committed());
            let cells = cells.iter().map(|(column, value)| {
                let value = fingerprint(borrowed(value));
                Assignment { table, row, column: *column as u8, write, value, certain }
            });
            replaced.extend(replaces.then_some((table, row)));
            if may_vanish { edits.extend(cells) } else { all.extend(cells) }
        }
    }
    let doubt = |edit: Assignment| Assignment {
        certain: edit.certain
            && !replaced.contains(&(edit.table, edit.row))
            && !gap.replaced_unseen((edit.table, edit.row), writes[edit.write as usize].write.node),
        ..edit
    };
    all.extend(edits.into_iter().map(doubt));
    all.sort_unstable();
    all
}

fn check_row(
    table: &TableInfo,
    assignments: &[Assignment],
    found: &[meshrow_api::Value],
    writes: &[Record],
    tolerance: Option<Duration>,
) -> Option<String> {
    let wrong = assignments.chunk_by(|a, b| a.column == b.column).find(|cell| {
        let value = found.get(usize::from(cell[0].column)).map(|value| fingerprint(value.as_ref()));
        !is_explained(cell, value, writes, tolerance)
    })?;
    let column = usize::from(wrong[0].column);
    let last = wrong.iter().rfind(|assignment| assignment.certain)?;
    let key: Vec<_> = found.iter().take(table.key_len).map(ToString::to_string).collect();
    Some(format!(
        "{}.{} of ({}) does not reflect acknowledged write {}",
        table.name,
        table.columns[column],
        key.join(", "),
        writes[last.write as usize].id(),
    ))
}

/// Whether a cell may end with `value`. Without a certain write it may still hold what it had.
fn is_explained(
    cell: &[Assignment],
    value: Option<u64>,
    writes: &[Record],
    tolerance: Option<Duration>,
) -> bool {
    let record = |assignment: &Assignment| &writes[assignment.write as usize];
    let certain = || cell.iter().rev().filter(|assignment| assignment.certain).map(record);
    let mut candidates = cell.iter().rev().filter(|a| Some(a.value) == value).map(record);
    certain().next().is_none()
        || candidates.any(|winner| !certain().any(|other| follows(other, winner, tolerance)))
}

/// Whether `later` must win over `earlier`. Between nodes that takes a clock tolerance.
fn follows(later: &Record, earlier: &Record, tolerance: Option<Duration>) -> bool {
    let gap = if later.write.node == earlier.write.node { Some(Duration::ZERO) } else { tolerance };
    earlier.outcome != Outcome::Unknown
        && gap.is_some_and(|gap| later.started > earlier.ended + gap)
}

pub(super) fn borrowed(value: &Value) -> ValueRef<'_> {
    match value {
        Value::Null => ValueRef::Null,
        Value::Integer(integer) => ValueRef::Integer(*integer),
        Value::Real(real) => ValueRef::Real(*real),
        Value::Text(text) => ValueRef::Text(text),
        Value::Blob(blob) => ValueRef::Blob(blob),
    }
}

pub(super) fn fingerprint(value: ValueRef<'_>) -> u64 {
    let mut hasher = DefaultHasher::new();
    std::mem::discriminant(&value).hash(&mut hasher);
    match value {
        ValueRef::Null => {}
        ValueRef::Integer(integer) => integer.hash(&mut hasher),
        ValueRef::Real(real) => real.to_bits().hash(&mut hasher),
        ValueRef::Text(text) => text.hash(&mut hasher),
        ValueRef::Blob(blob) => blob.hash(&mut hasher),
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use meshrow_workload::{Dataset, Host, WriteConfig, Writes};

    use super::*;
    use crate::drive::stream::Source;
    use Outcome::{Acknowledged, Unknown};

    /// Which values a cell may end with after these writes (node, start and end in ms, outcome).
    /// Write `i` assigns `i`; 9 is the value from before the run.
    fn allowed(history: &[(usize, u64, u64, Outcome)]) -> Vec<u64> {
        let data = Dataset::new(1, 40, Host::numbered(2, &["iad"]));
        let (mut writes, mut cell) = (Vec::new(), Vec::new());
        for (&(node, started, ended, outcome), mut write) in
            history.iter().zip(Writes::new(&data, WriteConfig::new(1, 1.0)))
        {
            let (number, certain) = (writes.len() as u32, outcome.is_committed());
            let (table, value) = (1, number.into());
            cell.push(Assignment { table, row: 0, column: 3, write: number, value, certain });
            write.node = node;
            let [started, ended] = [started, ended].map(Duration::from_millis);
            let (source, marked, interrupted, problem) = (Source::Workload, false, false, None);
            writes.push(Record {
                source,
                write,
                marked,
                started,
                ended,
                outcome,
                interrupted,
                problem,
            });
        }
        let may_end =
            |&value: &u64| is_explained(&cell, Some(value), &writes, Some(CLOCK_TOLERANCE));
        (0..history.len() as u64).chain([9]).filter(may_end).collect()
    }

    #[test]
    fn a_write_sent_after_another_was_acknowledged_on_its_node_must_win() {
        assert_eq!(allowed(&[(0, 0, 5, Acknowledged), (0, 6, 9, Acknowledged)]), [1]);
    }

    #[test]
    fn either_of_two_overlapping_writes_may_win() {
        assert_eq!(allowed(&[(0, 0, 5, Acknowledged), (0, 4, 9, Acknowledged)]), [0, 1]);
    }

    #[test]
    fn between_nodes_only_a_write_later_by_the_clock_tolerance_must_win() {
        assert_eq!(allowed(&[(0, 0, 5, Acknowledged), (1, 500, 509, Acknowledged)]), [0, 1]);
        assert_eq!(allowed(&[(0, 0, 5, Acknowledged), (1, 1500, 1509, Acknowledged)]), [1]);
    }

    #[test]
    fn a_write_without_a_reply_may_win_or_vanish() {
        assert_eq!(allowed(&[(0, 0, 5, Unknown)]), [0, 9]);
        assert_eq!(allowed(&[(0, 0, 5, Acknowledged), (0, 6, 9, Unknown)]), [0, 1]);
    }
}
