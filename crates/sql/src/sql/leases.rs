//! Who may write the rows of leases. Every client's row change is judged here as it is recorded.
//!
//! Only a lease's holder inserts its rows. So the holder has them all when it deletes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use meshrow_core::lease::LeaseId;
use meshrow_core::rows::{Effect, EffectReader, EffectWriter, Op};
use meshrow_model::{ApiError, Code};
use meshrow_schema::{Catalog, Table};
use rusqlite::types::ValueRef;

use crate::rows::layout::Layout;
use crate::rows::rules::Leasing;
use crate::{Caller, Error, Local, bound};

type Holds = Box<dyn Fn(LeaseId) -> Result<bool, ApiError> + Send + Sync>;

static HOLDS: OnceLock<Holds> = OnceLock::new();

/// Says how to tell whether this process holds a lease. Until then it holds none.
pub fn judge_leases_by(holds: impl Fn(LeaseId) -> Result<bool, ApiError> + Send + Sync + 'static) {
    let _ = HOLDS.set(Box::new(holds));
}

/// Judges a client's effects that no statement has made, as an undo's.
pub fn check_leases(catalog: &Catalog, effects: &[u8]) -> crate::Result<()> {
    let tables = catalog.tables.iter().filter(|it| Leasing::of(it).is_some());
    let layouts = tables.map(Layout::of).collect::<crate::Result<Vec<_>>>()?;
    let mut effects = EffectReader::new(if layouts.is_empty() { &[] } else { effects });
    while let Some(effect) = effects.read()? {
        let Some(layout) = layouts.iter().find(|it| it.id == effect.table) else { continue };
        let mut row = vec![ValueRef::Null; layout.columns.len()];
        layout.key.iter().zip(&effect.key).for_each(|(part, it)| row[part.position] = bound(it));
        let check = |it| check_row(it, layout, Caller::unlimited(), effect.op, &row);
        layout.leasing.map_or(Ok(()), check).map_err(Error::Client)?;
    }
    Ok(())
}

impl Local {
    /// One of its inserts for each lease that it gives rows. A slow write's leases may end while it runs, so
    /// its commit [checks](check_leases) these again.
    pub fn leased_inserts(&self, catalog: &Catalog) -> crate::Result<Vec<u8>> {
        let place = |table: &Table| {
            let lease = table.lease_column()?.id;
            Some((table.id, table.key.iter().position(|it| it.column == lease)?))
        };
        let places = BTreeMap::from_iter(catalog.tables.iter().filter_map(place));
        let mut effects = EffectReader::new(if places.is_empty() { &[] } else { &self.rows });
        let (mut seen, mut writer, mut inserts) =
            (BTreeSet::new(), EffectWriter::default(), Vec::new());
        while let Some(effect) = effects.read()? {
            let lease = places.get(&effect.table).filter(|_| effect.op == Op::Insert);
            let lease = lease.and_then(|at| bound(&effect.key[*at]).as_str().ok()?.parse().ok());
            if lease.is_some_and(|id: LeaseId| seen.insert(id)) {
                writer.write(Effect { cells: Vec::new(), ..effect.clone() }, &mut inserts);
            }
        }
        Ok(inserts)
    }
}

pub(crate) fn check_row(
    leasing: Leasing,
    layout: &Layout,
    caller: &Caller,
    op: Op,
    row: &[ValueRef<'_>],
) -> Result<(), ApiError> {
    match leasing {
        _ if caller.is_janitor() => Ok(()),
        Leasing::Records => {
            let table = &layout.name;
            let error = format!("only nodes write {table}. Take and end leases at /v1/leases");
            Err(ApiError::new(Code::Forbidden, error))
        }
        Leasing::Rows(at) if op == Op::Insert => {
            let id = row[at].as_str().ok().and_then(|it| it.parse().ok());
            if id.zip(HOLDS.get()).map_or(Ok(false), |(id, holds)| holds(id))? {
                return Ok(());
            }
            let error = format!(
                "FOREIGN KEY constraint failed: {}.{} must name a lease that this node has \
                     granted, and that has not ended",
                layout.name, layout.columns[at].name
            );
            Err(ApiError::new(Code::Constraint, error))
        }
        Leasing::Rows(_) => Ok(()),
    }
}
