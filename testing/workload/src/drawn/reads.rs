//! The reads on drawn tables, and the check of every cell that they return.

use std::sync::Arc;

use fastrand::Rng;

use super::table::{DrawnTable, bucket_id};
use crate::random::zipf;
use crate::{Query, Statement, Value};

/// A pair by its keys or, one time in five, a bucket through its index. One in ten finds nothing.
pub(super) fn any(table: &Arc<DrawnTable>, rng: &mut Rng) -> Query {
    let by_bucket = !table.info.indexes.is_empty() && rng.u8(..5) == 0;
    let count = if by_bucket { table.buckets() } else { table.pairs() };
    let exists = rng.u8(..10) != 0;
    let number = if exists { zipf(rng, count) } else { count + rng.u32(..count.min(1 << 20)) };
    let rows_of = |pair: u32| [pair * 2, pair * 2 + 1];
    let statement = match by_bucket {
        true => Statement::new(table.sql.read_bucket.clone(), [bucket_id(number)]),
        false => {
            let addresses = rows_of(number).map(|row| table.address(row)).concat();
            Statement::new(table.sql.read_pair.clone(), addresses)
        }
    };
    let pairs = (number..table.pairs()).step_by(count as usize).filter(|_| exists);
    expecting(table, statement, pairs.flat_map(rows_of).collect())
}

pub(super) fn point(table: &Arc<DrawnTable>, rng: &mut Rng) -> Query {
    let row = zipf(rng, table.pairs()) * 2 + rng.u32(..2);
    expecting(table, Statement::new(table.sql.read_row.clone(), table.address(row)), vec![row])
}

fn expecting(table: &Arc<DrawnTable>, statement: Statement, rows: Vec<u32>) -> Query {
    let table = table.clone();
    Query::new(statement, move |answer| {
        check(&table, &rows, answer)
            .map_err(|wrong| format!("rows {rows:?} of {}: {wrong}", table.info.name))
    })
}

fn check(table: &DrawnTable, rows: &[u32], answer: &[Vec<Value>]) -> Result<(), String> {
    if answer.len() != rows.len() {
        return Err(format!("{} rows in place of {}", answer.len(), rows.len()));
    }
    for pair in rows.chunks(2) {
        let times = pair.iter().map(|&row| times_of(table, row, answer));
        if let [first, second] = times.collect::<Result<Vec<_>, _>>()?[..]
            && first != second
        {
            return Err(format!(
                "part of a transaction: a pair has the times {first:?} and {second:?}"
            ));
        }
    }
    Ok(())
}

/// When a row was inserted under its key, and its state and body written, if its cells bear that out.
fn times_of(table: &DrawnTable, row: u32, answer: &[Vec<Value>]) -> Result<[i64; 3], String> {
    let address = table.address(row);
    let found = answer.iter().find(|cells| cells.starts_with(&address));
    let found = found.ok_or_else(|| format!("row {row} is missing"))?;
    let time = |column: usize| match found.get(column) {
        Some(&Value::Integer(time)) => time,
        _ => 0,
    };
    let generation = if table.info.key_len > address.len() { time(address.len()) } else { 0 };
    let (touched, written) = (time(table.state.start), time(table.state.end));
    let (body, generated) = table.body(row, written);
    let expected = [table.fixed(row, generation), table.state(row, touched), body, generated];
    let names = table.info.columns.iter().chain(&table.info.generated);
    let mut cells = expected.iter().flatten().zip(names).enumerate();
    match cells.find(|(column, (cell, _))| found.get(*column) != Some(cell)) {
        Some((_, (_, name))) => Err(format!("no write gave row {row} that {name}")),
        None => Ok([generation, touched, written]),
    }
}
