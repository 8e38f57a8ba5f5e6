//! Which tables `FOR UPDATE` and its like may name.

use sqlparser::ast::{BinaryOperator, Expr, LockClause};

use super::expressions::{bare, deeper};
use super::scope::{Relation, Scope, find};
use super::{Result, Translator, folded, refuse_any, rejected, unqualified};

impl Translator<'_> {
    /// Notes what these clauses take of the items of `FROM`, from the `first` on.
    pub(super) fn note_locks(&mut self, locks: &[LockClause], first: usize) -> Result<()> {
        for lock in locks {
            let of = lock.of.as_ref().map(|name| unqualified(name, "")).transpose()?;
            let items =
                self.items[first..].iter().filter(|it| of.as_ref().is_none_or(|of| it.0 == *of));
            let sources = items.flat_map(|it| &self.sources[it.1.clone()]);
            self.locked.extend(sources.map(|&it| it.into()));
        }
        Ok(())
    }
}

/// Refuses a locking clause that names no item of `FROM`, or whose rows may not exist.
pub(super) fn check_locked(lock: &LockClause, scope: &Scope, filter: Option<&Expr>) -> Result<()> {
    let name = lock.of.as_ref().map(|name| unqualified(name, "")).transpose()?;
    if let Some(name) = name.as_ref().filter(|name| scope.table(name).is_none()) {
        return rejected(
            "42P01",
            format!("FOR UPDATE or FOR SHARE names {name}, which is not in FROM"),
        );
    }
    let mut locked =
        scope.tables.iter().filter(|it| name.as_ref().is_none_or(|name| it.name == *name));
    let is_padded = |table: &Relation| {
        table.key.iter().any(|&at| table.columns[at].is_padded)
            && !filter.is_some_and(|it| needs_row(it, table, scope))
    };
    refuse_any(&[(locked.any(is_padded), "locking the nullable side of an outer join")])
}

/// Whether `filter` leaves out the rows in which `table` is missing. PostgreSQL then makes the join
/// an inner one.
fn needs_row(filter: &Expr, table: &Relation, scope: &Scope) -> bool {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let is_own = |expr: &Expr| {
        let (columns, name) = match bare(expr) {
            Expr::Identifier(name) => (&scope.columns, name),
            Expr::CompoundIdentifier(parts) => match &parts[..] {
                [owner, name] if folded(owner).is_ok_and(|it| it == table.name) => {
                    (&table.columns, name)
                }
                _ => return false,
            },
            _ => return false,
        };
        let found = folded(name).and_then(|name| find(columns, &name)).ok().flatten();
        found.is_some_and(|found| table.columns.iter().any(|it| it.term.sql == found.term.sql))
    };
    let side = |it: &Expr| deeper(|| needs_row(it, table, scope));
    match bare(filter) {
        Expr::BinaryOp { left, op: And, right } => side(left) || side(right),
        Expr::BinaryOp { left, op: Or, right } => side(left) && side(right),
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => {
            is_own(left) || is_own(right)
        }
        Expr::IsNotNull(expr)
        | Expr::Between { expr, .. }
        | Expr::Like { expr, .. }
        | Expr::ILike { expr, .. } => is_own(expr),
        other => is_own(other),
    }
}
