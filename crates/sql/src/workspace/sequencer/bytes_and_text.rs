//! SQLite tells text from a blob of the same bytes, and the PostgreSQL port does not. So each could be claimed.

use meshrow_core::rows::{self, Effect, Op, Value};
use meshrow_model::Code;
use meshrow_schema::{Column, Table, UniqueKey};
use rusqlite::params_from_iter;

use super::Workspace;
use crate::{Error, Local, Result, bound};

/// Refuses a transaction, which has run, if it has given some bytes a second owner.
pub(super) fn check(workspace: &Workspace, local: &Local) -> Result<()> {
    let catalog = workspace.tables.catalog();
    let tables = catalog.tables.iter().filter(|it| it.is_linearizable());
    for table in tables.filter(|it| it.columns.iter().any(Column::is_bytes)) {
        let mut effects = None;
        for key in catalog.unique_keys(table) {
            if key.columns.iter().any(|it| it.0.is_bytes()) {
                let effects = match &mut effects {
                    Some(effects) => effects,
                    none => none.insert(rows::decode(&local.rows)?),
                };
                check_key(workspace, (table, &key), effects)?;
            }
        }
    }
    Ok(())
}

fn check_key(
    workspace: &Workspace,
    (table, key): (&Table, &UniqueKey),
    effects: &[Effect],
) -> Result<()> {
    let is_in_key = |column: &Column| key.columns.iter().any(|it| it.0.id == column.id);
    let find_twin = key.twin_query(table);
    for effect in effects.iter().filter(|it| it.table == table.id) {
        let new_key = table.key_columns().zip(&effect.key).filter(|_| effect.op == Op::Insert);
        let cells = effect.cells.iter().filter_map(|it| Some((table.column_by_id(it.0)?, &it.1)));
        let claimed = Vec::from_iter(new_key.chain(cells).filter(|it| is_in_key(it.0)));
        if let Some((column, _)) = claimed.iter().find(|(column, value)| {
            column.declared_type.eq_ignore_ascii_case("BYTEA")
                && !matches!(value, Value::Blob(_) | Value::Null)
        }) {
            let error = format!(
                "{}.{} is a unique BYTEA, and takes only blobs. Send one, or use CAST(… AS BLOB)",
                table.name, column.name
            );
            return Err(Error::client(Code::Constraint, error));
        }
        let Some(sql) = find_twin.as_ref().filter(|_| key.is_partial || !claimed.is_empty()) else {
            continue;
        };
        let row = params_from_iter(effect.key.iter().map(bound));
        if workspace.conn.prepare_cached(sql)?.exists(row)? {
            let names = key.columns.iter().map(|it| format!("{}.{}", table.name, it.0.name));
            let error = format!("UNIQUE constraint failed: {}", Vec::from_iter(names).join(", "));
            return Err(Error::client(Code::Constraint, error));
        }
    }
    Ok(())
}
