//! Checks that a reunion keeps what each side wrote while they were apart.
//!
//! Nodes that all drop one side's rows are still identical. So a sample of rows is read on each
//! side before the return, and compared at the end with what the fleet has made of them.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use meshrow_workload::Workload;

use super::accounting::{borrowed, fingerprint};
use super::{Check, Problems};
use crate::drive::Run;
use crate::drive::writes::Record;
use crate::fleet::Member;

/// For each table. Row numbers are ranks of heat, and the sample is even over their logarithm.
const SAMPLES: u32 = 4000;

/// A fingerprint of each cell.
type Row = Vec<u64>;

/// What one node held of each table's sampled rows.
pub(crate) struct Sample(Vec<Vec<Row>>);

impl Sample {
    pub async fn take(member: &Member, data: &dyn Workload) -> Result<Self> {
        let (node, mut tables) = (&member.host.name, Vec::new());
        for (number, table) in data.tables().iter().enumerate() {
            let numbers = sampled(table.rows);
            let found = member.http.query(&data.lookup(number, &numbers)).await;
            let found =
                found.with_context(|| format!("could not read {} on {node}", table.name))?;
            ensure!(found.len() == numbers.len(), "rows of {} are missing on {node}", table.name);
            let row = |cells: &Vec<meshrow_api::Value>| {
                let cells = cells.iter().skip(1).take(table.columns.len());
                cells.map(|cell| fingerprint(cell.as_ref())).collect()
            };
            tables.push(found.iter().map(row).collect());
        }
        Ok(Self(tables))
    }
}

fn sampled(rows: u32) -> Vec<u32> {
    let rank = |step| f64::from(rows).powf(f64::from(step) / f64::from(SAMPLES)) as u32 - 1;
    Vec::from_iter((0..SAMPLES).map(rank).collect::<BTreeSet<_>>())
}

/// Rows that the run itself wrote are left to `accounted`.
pub(crate) async fn merged(run: &Run, writes: &[Record], [home, away]: &[Sample; 2]) -> Check {
    let problems = async {
        let (data, mut problems) = (&*run.data, Problems::default());
        let end = Sample::take(&run.fleet.members[0], data).await?;
        let assigned = writes.iter().flat_map(|record| data.assigned(&record.write));
        let rewritten: HashSet<_> = assigned.map(|it| (it.table, it.row)).collect();
        for (number, table) in data.tables().iter().enumerate() {
            for (place, row) in sampled(table.rows).into_iter().enumerate() {
                let [home, away, end] = [home, away, &end].map(|it| &it.0[number][place][..]);
                let loaded = data.loaded_row(number, row);
                let loaded: Row = loaded.iter().map(|cell| fingerprint(borrowed(cell))).collect();
                let is_right = rewritten.contains(&(number, row))
                    || is_merge(end, [home, away], &loaded, table.key_len);
                problems.extend((!is_right).then(|| {
                    format!("row {row} of {} is not what was written during the gap", table.name)
                }));
            }
        }
        Ok(problems)
    };
    Check::new("merged", problems.await)
}

fn is_merge(end: &[u64], [a, b]: [&[u64]; 2], loaded: &[u64], key_len: usize) -> bool {
    // A row that was replaced under a new key takes the other side's edits with it.
    let is_replaced = a[..key_len] != b[..key_len];
    let is_old =
        |row: &[u64]| row == loaded || (is_replaced && row[..key_len] == loaded[..key_len]);
    match (is_old(a), is_old(b)) {
        (true, _) => end == b,
        (_, true) => end == a,
        _ if is_replaced => end == a || end == b,
        _ => (0..a.len()).all(|column| [a.get(column), b.get(column)].contains(&end.get(column))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_loses_no_side_revives_no_row_and_invents_no_value() {
        let (loaded, edited, other, replaced) = ([1, 0, 0], [1, 5, 6], [1, 7, 8], [2, 3, 4]);
        let allows = |end: [u64; 3], a: [u64; 3], b: [u64; 3]| {
            let verdict = is_merge(&end, [&a, &b], &loaded, 1);
            assert_eq!(verdict, is_merge(&end, [&b, &a], &loaded, 1));
            verdict
        };
        assert!(allows(edited, edited, loaded) && !allows(loaded, edited, loaded));
        assert!(!allows([1, 5, 0], edited, loaded));
        assert!(allows([1, 5, 8], edited, other) && !allows([1, 5, 0], edited, other));
        assert!(allows(replaced, edited, replaced) && !allows(edited, edited, replaced));
        assert!(!allows([2, 5, 4], edited, replaced));
    }
}
