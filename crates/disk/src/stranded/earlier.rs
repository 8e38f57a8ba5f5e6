//! Transactions that an earlier release kept, with no basis.

use std::collections::BTreeMap;

use meshrow_core::rows;
use meshrow_model::{ApiError, Code};
use meshrow_schema::Catalog;

use super::basis::{Basis, Fitter, Source};
use super::{FILE, bases, is_sound, open, plain};
use crate::writer::replica::Replica;
use crate::{Directory, Error};

/// Notes, before a new fleet is founded, that they are of another fleet.
pub fn disown(dir: &Directory) -> Result<(), Error> {
    let path = dir.path().join(FILE);
    if path.exists() && is_sound(&path)? {
        let disown = "INSERT OR IGNORE INTO basis_of SELECT time, origin, 0 FROM effects";
        open(&path)?.execute_batch(disown).map_err(plain)?;
    }
    Ok(())
}

/// Makes the replica's schema the basis of those that fit it, so that they follow later renames.
pub fn infer_basis(dir: &Directory, replica: &Replica) {
    if let Err(error) = try_to_infer_basis(dir, replica) {
        tracing::warn!(%error, "stranded transactions of an earlier release may follow no rename");
    }
}

fn try_to_infer_basis(dir: &Directory, replica: &Replica) -> Result<(), Error> {
    let path = dir.path().join(FILE);
    if !path.exists() || !is_sound(&path)? {
        return Ok(());
    }
    let (mut conn, catalog, fleet_state) =
        (open(&path)?, replica.db.catalog(), &replica.fleet_state);
    let fitter = Fitter { catalog, as_described: catalog, fleet_state, force: false, renames: &[] };
    let txn = conn.transaction().map_err(plain)?;
    let sql = "SELECT time, origin, sql, effect
               FROM effects LEFT JOIN basis_of USING (time, origin) WHERE basis IS NULL";
    let (mut select, mut fitting) = (txn.prepare(sql).map_err(plain)?, BTreeMap::new());
    for row in select.query_map([], |row| row.try_into()).map_err(plain)? {
        let (time, origin, sql, bytes): (i64, i64, String, Vec<u8>) = row.map_err(plain)?;
        let source = Source::Described { sql: &sql, is_of_this_fleet: true };
        let fits = |effect| fitter.fit(&source, &effect).is_ok();
        *fitting.entry((time, origin)).or_insert(true) &=
            rows::decode(&bytes).is_ok_and(|it| it.into_iter().all(fits));
    }
    drop(select);
    fitting.retain(|_, fits| *fits);
    if fitting.is_empty() {
        return Ok(());
    }
    let basis = Basis { is_inferred: true, ..Basis::new((**catalog).clone(), fleet_state) };
    let checksum = bases::add(&txn, &basis)?;
    for (time, origin) in fitting.into_keys() {
        let assign = txn.prepare_cached(bases::ASSIGN);
        assign.and_then(|mut it| it.execute([time, origin, checksum])).map_err(plain)?;
    }
    txn.commit().map_err(plain)
}

/// Today's schema under its earlier names. An operator gives each rename as `OLD=NEW` for a table,
/// or as `TABLE.OLD=NEW` for a column of the table that is now called so.
pub fn before_renames(catalog: &Catalog, renames: &[String]) -> Result<Catalog, ApiError> {
    let mut before = catalog.clone();
    for rename in renames {
        let refuse = |why| ApiError::new(Code::BadRequest, format!("the rename {rename:?} {why}"));
        let table_at = |name: &str| {
            let at = catalog.tables.iter().position(|it| it.name.eq_ignore_ascii_case(name));
            at.ok_or_else(|| refuse(format!("needs a table {name}, and the fleet has none")))
        };
        let (old, new) = rename
            .split_once('=')
            .ok_or_else(|| refuse("must be OLD=NEW or TABLE.OLD=NEW".into()))?;
        let Some((table, old)) = old.split_once('.') else {
            before.tables[table_at(new)?].name = old.into();
            continue;
        };
        let at = table_at(table)?;
        let column =
            catalog.tables[at].columns.iter().position(|it| it.name.eq_ignore_ascii_case(new));
        let missing = || refuse(format!("needs a column {table}.{new}, and the fleet has none"));
        before.tables[at].columns[column.ok_or_else(missing)?].name = old.into();
    }
    Ok(before)
}
