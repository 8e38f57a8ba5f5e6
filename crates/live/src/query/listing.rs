//! Gives a new listener the kept rows, in the query's order.

use std::collections::HashMap;

use xxhash_rust::xxh3::xxh3_128;

use crate::error::{Result, internal};
use crate::lines::{self, Lines};
use crate::plan::Plan;
use crate::result::{Row, Rows};
use crate::view::View;

/// Writes the kept rows. If the query has an order, it runs to give that.
pub fn write(plan: &Plan, rows: &mut Rows, view: &View, listing: &mut Lines) -> Result<()> {
    if !plan.inputs.ordered {
        return rows.each(|row| listing.row(row.id, row.cells));
    }
    // Rows with equal cells are next to each other here, and those that are listed come first.
    let mut ids = Vec::with_capacity(rows.count);
    rows.each(|row| {
        ids.push((xxh3_128(row.cells), false, row.id));
        Ok(())
    })?;
    ids.sort_unstable_by_key(|it| (it.0, it.2));
    // Where the hashes with each value of their first bits begin, which leaves a few to search.
    let shift = 127 - (ids.len() / 2 + 1).ilog2();
    let mut starts = vec![0; (u128::MAX >> shift) as usize + 2];
    ids.iter().for_each(|it| starts[(it.0 >> shift) as usize + 1] += 1);
    (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
    let mut take = |cells: &[u8]| {
        let hash = xxh3_128(cells);
        let bucket = (hash >> shift) as usize;
        let near = &mut ids[starts[bucket]..starts[bucket + 1]];
        let at =
            near.partition_point(|(other, listed, _)| *other < hash || *other == hash && *listed);
        let (_, listed, id) = near.get_mut(at).filter(|it| it.0 == hash)?;
        *listed = true;
        Some(*id)
    };
    let (mut cells, mut alike) = (Vec::new(), None);
    view.each(&plan.sql, &plan.params, |row| {
        lines::cells(&mut cells, (0..plan.columns.len()).map(|at| row.get_ref_unwrap(at)));
        if let Some(id) = take(&cells) {
            return listing.row(id, &cells);
        }
        // A kept sum of reals may differ in its last digit.
        let alike = match &mut alike {
            Some(alike) => alike,
            None => alike.insert(by_rounded_cells(rows)?),
        };
        let mut kept = rounded(&cells)?.and_then(|it| alike.get(&it)).into_iter().flatten();
        let found = kept.find_map(|cells: &Vec<u8>| Some((take(cells)?, cells)));
        found.map_or(Ok(()), |(id, cells)| listing.row(id, cells))
    })?;
    if ids.iter().all(|it| it.1) {
        return Ok(());
    }
    rows.each(|Row { id, cells }| {
        match ids.binary_search_by_key(&(xxh3_128(cells), id), |it| (it.0, it.2)) {
            Ok(at) if ids[at].1 => Ok(()),
            _ => listing.row(id, cells),
        }
    })
}

fn by_rounded_cells(rows: &mut Rows) -> Result<HashMap<u128, Vec<Vec<u8>>>> {
    let mut alike = HashMap::<_, Vec<_>>::new();
    rows.each(|row| {
        if let Some(hash) = rounded(row.cells)? {
            meshrow_store::budget::check_to_keep()?;
            alike.entry(hash).or_default().push(row.cells.to_vec());
        }
        Ok(())
    })?;
    Ok(alike)
}

/// A hash of the cells with each real cut to ten digits, if there is a real among them.
fn rounded(cells: &[u8]) -> Result<Option<u128>> {
    let values: Vec<serde_json::Value> = serde_json::from_slice(cells).map_err(internal)?;
    let texts = values.iter().map(|value| match value.as_f64().filter(|_| value.is_f64()) {
        Some(real) => format!("{real:.9e},"),
        None => format!("{value},"),
    });
    let has_real = values.iter().any(serde_json::Value::is_f64);
    Ok(has_real.then(|| xxh3_128(texts.collect::<String>().as_bytes())))
}
