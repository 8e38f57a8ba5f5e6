//! Effects that an earlier release kept, with no basis.

use meshrow_core::rows;

use super::basis::{Basis, Fitter, Source};
use super::{FILE, add_basis, is_sound, open, plain, stamps};
use crate::replica::Replica;
use crate::{Directory, Error};

/// Notes, before a new fleet is founded, that they are of another fleet.
pub fn disown(dir: &Directory) -> Result<(), Error> {
    let path = dir.path().join(FILE);
    if path.exists() && is_sound(&path)? {
        let disown = "PRAGMA synchronous = EXTRA; UPDATE effects SET basis = 0 WHERE basis IS NULL";
        let conn = open(&path)?;
        if !stamps(&conn, 1).map_err(plain)?.is_empty() {
            conn.execute_batch(disown).map_err(plain)?;
        }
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
    if !path.exists() {
        return Ok(());
    }
    let (mut conn, catalog, ledger) = (open(&path)?, replica.db.catalog(), &replica.ledger);
    if stamps(&conn, 1).map_err(plain)?.is_empty() {
        return Ok(());
    }
    let (txn, fitter) =
        (conn.transaction().map_err(plain)?, Fitter { catalog, ledger, force: false });
    let sql = "SELECT rowid, sql, effect FROM effects WHERE basis IS NULL";
    let (mut select, mut fitting) = (txn.prepare(sql).map_err(plain)?, Vec::new());
    for row in select.query_map([], |row| row.try_into()).map_err(plain)? {
        let (rowid, sql, bytes): (i64, String, Vec<u8>) = row.map_err(plain)?;
        let source = Source::Described { sql: &sql, is_of_this_fleet: true };
        let fits = |effect| matches!(fitter.fit(&source, &effect), Ok(Some(_)));
        fitting
            .extend(rows::decode(&bytes).is_ok_and(|it| it.into_iter().all(fits)).then_some(rowid));
    }
    drop(select);
    if fitting.is_empty() || !is_sound(&path)? {
        return Ok(());
    }
    let basis = Basis { is_inferred: true, ..Basis::new((**catalog).clone(), ledger) };
    let id = add_basis(&txn, &basis)?;
    for rowid in fitting {
        let update = txn.prepare_cached("UPDATE effects SET basis = ? WHERE rowid = ?");
        update.and_then(|mut it| it.execute([id, rowid])).map_err(plain)?;
    }
    txn.commit().map_err(plain)
}
