//! SQLite tells text from a blob of the same bytes, and the PostgreSQL port does not. So each could be claimed.

use meshrow_core::rows::{self, Effect, Op};
use meshrow_model::Code;
use meshrow_schema::{Column, Table, UniqueKey};
use rusqlite::params_from_iter;

use super::Workspace;
use crate::{Error, Local, Result, bound};

/// Refuses a transaction, which has run, if it has given some bytes a second owner.
pub(super) fn check(workspace: &Workspace, local: &Local) -> Result<()> {
    let catalog = workspace.tables.catalog();
    let has_bytes = |it: &&Table| it.is_linearizable() && it.columns.iter().any(Column::is_bytes);
    for table in catalog.tables.iter().filter(has_bytes) {
        let mut effects = rows::decode(&local.rows)?;
        effects.retain(|it| it.table == table.id && it.op != Op::Delete);
        if !effects.is_empty() {
            catalog
                .unique_keys(table)
                .try_for_each(|key| check_key(workspace, table, &key, &effects))?;
        }
    }
    Ok(())
}

fn check_key(
    workspace: &Workspace,
    table: &Table,
    key: &UniqueKey,
    effects: &[Effect],
) -> Result<()> {
    let Some(find_twin) = key.twin_query(table) else { return Ok(()) };
    let is_in_key = |id| key.columns.iter().any(|it| it.0.id == id);
    let may_claim = |it: &&Effect| {
        it.op == Op::Insert || key.is_partial || it.cells.iter().any(|it| is_in_key(it.0))
    };
    for effect in effects.iter().filter(may_claim) {
        let row = params_from_iter(effect.key.iter().map(bound));
        if workspace.conn.prepare_cached(&find_twin)?.exists(row)? {
            let names = key.columns.iter().map(|it| format!("{}.{}", table.name, it.0.name));
            let error = format!("UNIQUE constraint failed: {}", Vec::from_iter(names).join(", "));
            return Err(Error::client(Code::Constraint, error));
        }
    }
    Ok(())
}
