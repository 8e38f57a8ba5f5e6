//! `INSERT`, `UPDATE` and `DELETE`.

use meshrow_schema::{KeyPart, Table, quote};
use meshrow_store::CHECK_ONLY;
use sqlparser::ast::{
    Assignment, AssignmentTarget, Delete, Expr, FromTable, Insert, ObjectName, OnConflict,
    OnConflictAction, OnInsert, Query, SelectItem, SetExpr, Statement, TableFactor, TableObject,
    TableWithJoins, Update, UpdateTableFromKind,
};

use super::scope::{Relation, Scope};
use super::spellings::OldKey;
use super::targets::{Target, Targets, check_distinct, is_default};
use super::term::{Kind, Origin, Term};
use super::{
    Result, Stop, Translator, clauses, folded, parser, refuse_any, rejected, unqualified,
    unsupported,
};
use crate::error::state;
use crate::names;
use crate::types::Field;

/// The write in `WITH … INSERT` and its like.
pub(super) fn write_after_with(query: &Query) -> Option<&Statement> {
    match &*query.body {
        SetExpr::Insert(write) | SetExpr::Update(write) | SetExpr::Delete(write) => Some(write),
        _ => None,
    }
}

/// The rows of a query that is only `VALUES`.
fn plain_rows(query: &Query) -> Option<Vec<&[Expr]>> {
    let Query { with: None, body, order_by: None, limit_clause: None, fetch: None, .. } = query
    else {
        return None;
    };
    let SetExpr::Values(values) = &**body else { return None };
    Some(values.rows.iter().map(|row| &row.content[..]).collect())
}

impl<'a> Translator<'a> {
    /// The table that is written. SQLite allows no alias for it in `RETURNING`, so it gets none.
    fn written(&mut self, name: &ObjectName, alias: Option<String>) -> Result<(&'a Table, Scope)> {
        self.check_found(name)?;
        let name = unqualified(name, "public")?;
        let catalog = &self.schema.catalog;
        let Some(table) = names::table_called(catalog, &name) else {
            return match names::view_called(catalog, &name).is_some() {
                true => unsupported(format_args!("writing to the view {name}")),
                false if name == "only" => unsupported("ONLY"),
                false => Err(Stop::NotPostgres(names::no_table(catalog, &name))),
            };
        };
        self.writes = Some(table.name.clone());
        let columns = self.table_columns(table, &quote(&table.name));
        let (schema, name) = (alias.is_none().then_some("public"), alias.unwrap_or(name));
        Ok((table, Scope::of_relation(Relation { name, columns, schema, key: Vec::new() })))
    }

    fn written_source(&mut self, source: &TableWithJoins) -> Result<(&'a Table, Scope)> {
        clauses::check_source(&source.relation)?;
        match &source.relation {
            TableFactor::Table { name, alias, args: None, .. }
                if source.joins.is_empty() && alias.iter().all(|it| it.columns.is_empty()) =>
            {
                self.written(name, alias.as_ref().map(|alias| folded(&alias.name)).transpose()?)
            }
            _ => unsupported("a write to anything but one table"),
        }
    }

    pub(super) fn insert(&mut self, insert: &Insert) -> Result<(String, Vec<Field>)> {
        clauses::check_insert(insert)?;
        let TableObject::TableName(name) = &insert.table else {
            return unsupported("a write to anything but one table");
        };
        let alias = insert.table_alias.as_ref().map(|it| folded(&it.alias)).transpose()?;
        let (table, scope) = self.written(name, alias)?;
        let all = &Targets::of(table, self.schema);
        all.check_key(&all.all)?;
        let listed = insert.columns.iter().map(|name| all.named(name));
        let mut targets = listed.collect::<Result<Vec<_>>>()?;
        check_distinct(&targets, "42701")?;
        let listed_rows = insert.source.as_deref().and_then(plain_rows);
        let has_several =
            listed_rows.as_ref().is_none_or(|rows| rows.len() + self.more_rows.len() > 1);
        let rows = match insert.source.as_deref() {
            None => {
                self.add_local_defaults(&mut targets, all);
                let names: Vec<_> = targets.iter().map(|it| quote(&it.column.name)).collect();
                match self.inserted_rows(&[&[]], table, &targets)? {
                    _ if names.is_empty() => "DEFAULT VALUES".to_owned(),
                    rows => format!("({}) {rows}", names.join(", ")),
                }
            }
            Some(query) => {
                let (mut rows, name): (_, fn(usize) -> String) = match &listed_rows {
                    Some(rows) => {
                        fit(&mut targets, all, rows[0].len())?;
                        self.add_local_defaults(&mut targets, all);
                        let rows = self.inserted_rows(rows, table, &targets)?;
                        (rows, |at| format!("column{}", at + 1))
                    }
                    None => (self.inserted_query(query, all, &mut targets)?, |at| format!("c{at}")),
                };
                let given = stored_columns(&targets);
                if let Some(OnInsert::OnConflict(conflict)) = &insert.on
                    && let OnConflictAction::DoUpdate(update) = &conflict.action
                    && has_several
                {
                    let arbiter = self.arbiter(all, conflict.conflict_target.as_ref())?;
                    let has_condition = update.selection.is_some();
                    rows = arbiter.without_repeats(rows, name, (table, &given), has_condition);
                }
                let names: Vec<_> = given.iter().map(|column| quote(&column.name)).collect();
                // With no list, the statement outlasts a rename before its commit.
                let is_whole = insert.columns.is_empty() && targets.len() == table.columns.len();
                if is_whole { rows } else { format!("({}) {rows}", names.join(", ")) }
            }
        };
        // Otherwise the table would hide the row that a conflict leaves out.
        let hides = insert.on.is_some() && table.name.eq_ignore_ascii_case("excluded");
        let alias = if hides { format!(" AS {}", self.alias()) } else { String::new() };
        let mut sql = format!("INSERT INTO {}{alias} {rows}", quote(&table.name));
        self.scopes.push(scope);
        match &insert.on {
            None => {}
            Some(OnInsert::OnConflict(conflict)) if insert.source.is_some() => {
                sql += &self.on_conflict(all, conflict, has_several)?;
            }
            Some(_) => return unsupported("this form of ON CONFLICT"),
        }
        let checks = self.row_checks(all, None)?;
        self.returning(sql, insert.returning.as_deref(), &checks)
    }

    fn inserted_rows(
        &mut self,
        rows: &[&[Expr]],
        table: &Table,
        targets: &[Target],
    ) -> Result<String> {
        let (mut sql, key, width) = ("VALUES ".to_owned(), old_key(table, targets), rows[0].len());
        let (for_one, for_all) = match rows.len() + self.more_rows.len() {
            1 => (key, None),
            _ => (None, key),
        };
        let mark = self.mark();
        for row in rows {
            sql += &self.inserted_row(row, width, targets, for_one.as_ref())?;
        }
        for tokens in std::mem::take(&mut self.more_rows) {
            sql += &self.inserted_row(&parser::row(self.source, tokens)?, width, targets, None)?;
        }
        sql.pop();
        self.folding.forget_needed_since(mark);
        match for_all {
            Some(key) => self.keep_all_spellings(&key, &sql, stored_columns(targets).len()),
            None => Ok(sql),
        }
    }

    /// With a comma after it. The `targets` past its `width` get their defaults.
    fn inserted_row(
        &mut self,
        row: &[Expr],
        width: usize,
        targets: &[Target],
        key: Option<&OldKey>,
    ) -> Result<String> {
        if row.len() != width {
            return rejected(state::SYNTAX, "VALUES lists must all be the same length");
        }
        let mut values = Vec::new();
        for (expr, target) in row.iter().zip(targets) {
            match target.column.generated {
                None => values.push(self.stored_value(expr, target)?),
                Some(_) if is_default(expr) => {}
                Some(_) => return generated(target),
            }
        }
        for target in &targets[width..] {
            values.push(self.default_value(target)?);
        }
        key.map_or(Ok(()), |key| self.keep_spellings(key, &mut values))?;
        Ok(format!("({}),", values.join(",")))
    }

    fn inserted_query<'t>(
        &mut self,
        query: &Query,
        all: &Targets<'t>,
        targets: &mut Vec<Target<'t>>,
    ) -> Result<String> {
        let select = self.query(query)?;
        let mut select = self.wrap(select);
        fit(targets, all, select.columns.len())?;
        let mut values = Vec::new();
        for (column, target) in select.columns.iter().zip(&*targets) {
            if target.column.generated.is_some() {
                return generated(target);
            }
            let value = self.store(column.term.clone(), target)?;
            if matches!(column.term.origin, Origin::Constant(_)) {
                self.note_constant(self.mark(), &value);
            }
            values.push(value);
        }
        self.add_local_defaults(targets, all);
        for target in &targets[values.len()..] {
            values.push(self.default_value(target)?);
            select.columns.push(select.columns[0].clone());
        }
        old_key(all.table, targets).map_or(Ok(()), |key| self.keep_spellings(&key, &mut values))?;
        for (column, value) in select.columns.iter_mut().zip(values) {
            column.term = Term::new(value, Kind::Any);
        }
        // Without a WHERE, SQLite would take ON CONFLICT for a join's condition.
        Ok(select.render() + " WHERE 1")
    }

    fn on_conflict(
        &mut self,
        all: &Targets<'a>,
        conflict: &OnConflict,
        has_several: bool,
    ) -> Result<String> {
        let table = all.table;
        let arbiter = self.arbiter(all, conflict.conflict_target.as_ref())?;
        let target = &arbiter.target;
        // PostgreSQL computes a row before it finds the conflict, and `RETURNING` will not see this one.
        let is_seen = matches!(conflict.action, OnConflictAction::DoUpdate(_));
        let checks = self.generated_checks(all, None, "excluded", is_seen)?.join(", ");
        let OnConflictAction::DoUpdate(update) = &conflict.action else {
            let stored = all.all.iter().map(|it| it.column).filter(|it| it.generated.is_none());
            return Ok(match stored.min_by_key(|it| table.is_key(it.id)) {
                Some(any) if !checks.is_empty() => format!(
                    " ON CONFLICT {target} DO UPDATE SET {0} = {0} WHERE coalesce({checks}, 0)",
                    quote(&any.name)
                ),
                _ => format!(" ON CONFLICT {target} DO NOTHING"),
            });
        };
        if conflict.conflict_target.is_none() {
            return rejected(state::SYNTAX, "ON CONFLICT DO UPDATE needs the key's columns");
        }
        refuse_any(&[(table.name.eq_ignore_ascii_case("excluded"), "DO UPDATE of this table")])?;
        // A bare name could be either row's, so it is ambiguous.
        let mut both = Scope::named("excluded".to_owned(), self.table_columns(table, "excluded"));
        both.columns.extend_from_within(..);
        if self.scopes.iter().flat_map(|it| &it.tables).any(|it| it.name == "excluded") {
            return rejected("42712", "table name \"excluded\" specified more than once");
        }
        self.scopes.push(both);
        let queries = self.counts.queries;
        let (set, _) = self.assignments(all, &update.assignments)?;
        if has_several {
            arbiter.check_for_several(all, &update.assignments)?;
        }
        let condition = match update.selection.as_ref().filter(|_| has_several) {
            Some(it) => format!(" WHERE {}", arbiter.holding_once(&self.condition(it)?, table)),
            None => self.clause("WHERE", update.selection.as_ref())?,
        };
        let condition = match condition.strip_prefix(" WHERE ") {
            _ if checks.is_empty() => condition,
            own => format!(" WHERE coalesce({checks}, {})", own.unwrap_or("1")),
        };
        self.scopes.pop();
        // SQLite would let it see the rows that the statement has already written.
        refuse_any(&[(queries != self.counts.queries, "a subquery in DO UPDATE")])?;
        Ok(format!(" ON CONFLICT {target} DO UPDATE SET {set}{condition}"))
    }

    fn assignments<'t>(
        &mut self,
        all: &Targets<'t>,
        assignments: &[Assignment],
    ) -> Result<(String, Vec<Target<'t>>)> {
        let (mut list, mut targets) = (Vec::new(), Vec::new());
        for Assignment { target, value } in assignments {
            let (names, values) = match (target, value) {
                (AssignmentTarget::ColumnName(name), _) => {
                    (std::slice::from_ref(name), std::slice::from_ref(value))
                }
                (AssignmentTarget::Tuple(names), Expr::Tuple(values))
                    if names.len() == values.len() =>
                {
                    (&names[..], &values[..])
                }
                _ => return unsupported("setting several columns from one value"),
            };
            for (name, value) in names.iter().zip(values) {
                let target = all.named(name)?;
                if target.column.generated.is_some() && is_default(value) {
                    return unsupported("setting a generated column to DEFAULT");
                }
                list.push(format!(
                    "{} = {}",
                    quote(&target.column.name),
                    self.stored_value(value, &target)?
                ));
                self.note_assigned(value, &target)?;
                targets.push(target);
            }
        }
        all.check_key(&targets)?;
        check_distinct(&targets, state::SYNTAX).map(|()| (list.join(", "), targets))
    }

    pub(super) fn update(&mut self, update: &Update) -> Result<(String, Vec<Field>)> {
        clauses::check_update(update)?;
        let (table, scope) = self.written_source(&update.table)?;
        let others = match &update.from {
            Some(UpdateTableFromKind::AfterSet(list) | UpdateTableFromKind::BeforeSet(list)) => {
                &list[..]
            }
            None => &[],
        };
        let mut from = self.enter(scope, others)?;
        let queries = self.counts.queries;
        let all = &Targets::of(table, self.schema);
        let (set, assigned) = self.assignments(all, &update.assignments)?;
        // With a FROM, SQLite computes every new value before it changes a row, as PostgreSQL does.
        if from.is_empty() && queries != self.counts.queries {
            from = "(SELECT 1)".to_owned();
        }
        let from = if from.is_empty() { from } else { format!(" FROM {from}") };
        let condition = self.filter("WHERE", update.selection.as_ref())?;
        let sql = format!("UPDATE {} SET {set}{from}{condition}", quote(&table.name));
        let checks = self.row_checks(all, Some(&assigned))?;
        self.returning(sql, update.returning.as_deref(), &checks)
    }

    pub(super) fn delete(&mut self, delete: &Delete) -> Result<(String, Vec<Field>)> {
        clauses::check_delete(delete)?;
        let (table, scope) = match &delete.from {
            FromTable::WithFromKeyword(list) if list.len() == 1 => self.written_source(&list[0])?,
            _ => return unsupported("a write to anything but one table"),
        };
        let using = self.enter(scope, delete.using.as_deref().unwrap_or_default())?;
        let mut condition = self.filter("WHERE", delete.selection.as_ref())?;
        if !using.is_empty() {
            // One join finds the keys, so it can use any index, and the others are read just once.
            let key = |part: &KeyPart| {
                let column = table.columns.iter().find(|it| it.id == part.column);
                let name = quote(&column.expect("a key's column is never dropped").name);
                format!("{}.{name} COLLATE {}", quote(&table.name), part.collation)
            };
            let key = table.key.iter().map(key).collect::<Vec<_>>().join(", ");
            let from = format!("{using}, {}", quote(&table.name));
            condition = format!(" WHERE ({key}) IN (SELECT {key} FROM {from}{condition})");
        }
        let sql = format!("DELETE FROM {}{condition}", quote(&table.name));
        self.returning(sql, delete.returning.as_deref(), &[])
    }

    /// Brings the written table and the others into view, and gives the list of the others.
    fn enter(&mut self, mut scope: Scope, others: &[TableWithJoins]) -> Result<String> {
        let (list, more) = self.from(others)?;
        scope.extend(more)?;
        self.scopes.push(scope);
        Ok(list)
    }

    /// Each of the `checks` on a written row gives NULL, or fails.
    fn returning(
        &mut self,
        sql: String,
        items: Option<&[SelectItem]>,
        checks: &[String],
    ) -> Result<(String, Vec<Field>)> {
        let checked = |value: &str| format!("coalesce({}, {value})", checks.join(", "));
        let items = match items {
            Some(items) => items,
            None if checks.is_empty() => return Ok((sql, Vec::new())),
            None => {
                return Ok((
                    format!("{sql} RETURNING {} AS {CHECK_ONLY}", checked("NULL")),
                    Vec::new(),
                ));
            }
        };
        let queries = self.counts.queries;
        let mut columns = self.select_list(items, None)?;
        self.plan_results(&mut columns, None);
        refuse_any(&[
            (queries != self.counts.queries, "a subquery in RETURNING"),
            (columns.iter().any(|it| it.term.sql.contains("\"#")), "RETURNING from another table"),
        ])?;
        if !checks.is_empty() {
            let first = self.settle(columns[0].term.clone())?.into_result();
            columns[0].term = first.chosen_by(checked(&first.sql));
        }
        let (list, fields) = self.results(columns)?;
        Ok((format!("{sql} RETURNING {list}"), fields))
    }
}

/// Without a list of columns, values go to the table's first columns.
fn fit<'t>(targets: &mut Vec<Target<'t>>, all: &Targets<'t>, count: usize) -> Result<()> {
    if targets.is_empty() {
        targets.extend(all.all.iter().take(count).cloned());
    }
    match targets.len() == count {
        true => Ok(()),
        false => rejected(state::SYNTAX, format!("{count} values for {} columns", targets.len())),
    }
}

fn stored_columns<'t>(targets: &[Target<'t>]) -> Vec<&'t meshrow_schema::Column> {
    targets.iter().map(|it| it.column).filter(|it| it.generated.is_none()).collect()
}

fn old_key(table: &Table, targets: &[Target]) -> Option<OldKey> {
    OldKey::of(table, &stored_columns(targets))
}

fn generated<T>(target: &Target) -> Result<T> {
    rejected("428C9", format!("cannot insert into generated column \"{}\"", target.column.name))
}
