//! SQLite tells text from a blob of the same bytes, and the PostgreSQL port does not. So each could be claimed.

use meshrow_core::rows::{self, Effect, Op};
use meshrow_model::Code;
use meshrow_schema::lexer::quote_text;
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
    let inputs = key.inputs(table);
    let is_input = |id| inputs.iter().any(|it| it.id == id);
    let may_claim = |it: &&Effect| it.op == Op::Insert || it.columns().any(is_input);
    for effect in effects.iter().filter(may_claim) {
        let row = params_from_iter(effect.key.iter().map(bound));
        if workspace.conn.prepare_cached(&find_twin)?.exists(row)? {
            let names = key.columns.iter().map(|it| format!("{}.{}", table.name, it.0.name));
            // These are SQLite's words, from which the PostgreSQL port takes the constraint's name.
            let names = match key.index.filter(|_| key.has_expression) {
                Some(index) => format!("index {}", quote_text(&index.name)),
                None => Vec::from_iter(names).join(", "),
            };
            let error = format!("UNIQUE constraint failed: {names}");
            return Err(Error::client(Code::Constraint, error));
        }
    }
    Ok(())
}
