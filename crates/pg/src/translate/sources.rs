//! What a query reads from, and the names that this brings into view.

use meshrow_schema::{Table, TypeName, quote};
use sqlparser::ast::{
    Ident, Join, JoinConstraint, JoinOperator, ObjectName, SelectItem,
    SelectItemQualifiedWildcardKind, TableAlias, TableFactor, TableWithJoins,
};

use super::casts::rounded;
use super::expressions::deeper;
use super::padding::Padding;
use super::spellings::Index;
use super::term::{Kind, Origin, Term};
use super::{
    MAX_COLUMNS, Result, Stop, Translator, folded, rejected, too_large, unqualified, unsupported,
};
use crate::types::{Type, by_affinity};

/// Types of PostgreSQL's whose operators SQLite would get wrong.
const OPAQUE_TYPES: &str = "bit cidr citext daterange hstore inet int4range int8range interval ltree \
    macaddr macaddr8 money name numrange point time timetz tsquery tsrange tstzrange tsvector \
    varbit xml";
/// Names that mean something to PostgreSQL without being a column of the user's.
const SYSTEM_NAMES: &str = "cmax cmin ctid current_catalog current_role current_schema current_user \
    default session_user tableoid user xmax xmin";

#[derive(Clone, Debug)]
pub(super) struct Column {
    pub name: String,
    pub term: Term,
}

#[derive(Default)]
pub(super) struct Scope {
    /// What a qualified name can reach.
    pub tables: Vec<(String, Vec<Column>)>,
    /// What a bare name can reach, in the order of `*`.
    pub columns: Vec<Column>,
    /// In an audit they are in SQLite's order, and PostgreSQL has another.
    pub is_reordered: bool,
}

pub(super) struct WithQuery {
    pub name: String,
    pub alias: String,
    /// Absent until they are known.
    pub columns: Option<Vec<Column>>,
}

impl Scope {
    pub fn of(columns: Vec<Column>) -> Self {
        Self { columns, ..Self::default() }
    }

    pub fn named(name: String, columns: Vec<Column>) -> Self {
        Self { tables: vec![(name, columns.clone())], ..Self::of(columns) }
    }

    pub fn extend(&mut self, other: Self) {
        self.tables.extend(other.tables);
        self.columns.extend(other.columns);
        self.is_reordered |= other.is_reordered;
    }

    fn table(&self, name: &str) -> Option<&[Column]> {
        let exact = self.tables.iter().find(|(own, _)| own == name);
        let found = exact.or_else(|| self.tables.iter().find(|it| it.0.eq_ignore_ascii_case(name)));
        found.map(|(_, columns)| &columns[..])
    }

    fn allow_nulls(&mut self) {
        let qualified = self.tables.iter_mut().flat_map(|(_, columns)| columns);
        qualified.chain(&mut self.columns).for_each(|column| column.term.not_null = false);
    }
}

/// Case counts only where it tells two columns apart, since the schema's names ignore it.
fn find<'c>(columns: &'c [Column], name: &str) -> Result<Option<&'c Column>> {
    let has_exact = columns.iter().any(|column| column.name == name);
    let mut found = columns.iter().filter(|column| match has_exact {
        true => column.name == name,
        false => column.name.eq_ignore_ascii_case(name),
    });
    match (found.next(), found.next()) {
        (first, None) => Ok(first),
        _ => rejected("42702", format!("column reference \"{name}\" is ambiguous")),
    }
}

/// The columns of a rendered query, as seen from outside it.
pub(super) fn columns_of(alias: &str, inner: &[Column]) -> Vec<Column> {
    let outer = |(at, Column { name, term }): (usize, &Column)| {
        let sql = format!("{alias}.c{at}");
        let term = Term { sql, origin: Origin::Column, ..*term };
        Column { name: name.clone(), term }
    };
    inner.iter().enumerate().map(outer).collect()
}

pub(super) fn renamed(mut columns: Vec<Column>, alias: &TableAlias) -> Result<Vec<Column>> {
    for (column, new) in columns.iter_mut().zip(&alias.columns) {
        column.name = folded(&new.name)?;
    }
    Ok(columns)
}

/// The type of a column that is declared so, and the numbers after the type's name.
pub(super) fn column_kind(declared: &str) -> (Kind, Vec<i64>) {
    let TypeName { name, sizes } = TypeName::parse(declared);
    let first = name.split(' ').next().unwrap_or_default();
    let is_opaque = name.contains('[') || OPAQUE_TYPES.split(' ').any(|it| it == first);
    let kind = match Type::called(&name).or_else(|| by_affinity(&name)) {
        _ if is_opaque => Kind::Opaque,
        Some(Type::Int8) if name.contains("big") || name.ends_with('8') => Type::Int8.into(),
        Some(kind) if kind.is_integer() => Type::WideInt4.into(),
        Some(Type::Float4) => Type::Float8.into(),
        Some(kind) => kind.into(),
        None => Kind::Any,
    };
    (kind, sizes)
}

/// The type in which a column that is declared so is sent, if it has one.
pub(crate) fn column_type(declared: &str) -> Option<Type> {
    column_kind(declared).0.known()
}

/// Whether a column that is declared so can only be stored and shown.
pub(crate) fn is_opaque(declared: &str) -> bool {
    column_kind(declared).0 == Kind::Opaque
}

/// Reads a stored column. `is_regular` says that a constraint holds it to its type's one form.
pub(super) fn stored(sql: String, declared: &str, is_regular: bool, indexed: bool) -> Term {
    let (kind, sizes) = column_kind(declared);
    let regular =
        |sql: &str, kind: Type| Term::new(format!("pg_regular({sql}, {})", kind.oid()), kind);
    match kind.known() {
        Some(kind) if kind.is_json() => {
            let stored = format!("iif(typeof({sql}) = 'blob', json({sql}), {sql})");
            let term = regular(&stored, kind);
            Term { origin: Origin::Irregular { stored, indexed: false, index: None }, ..term }
        }
        Some(Type::Numeric) => rounded(regular(&sql, Type::Numeric), &sizes),
        Some(kind) if !is_regular && kind.has_one_form() => Term {
            origin: Origin::Irregular { stored: sql.clone(), indexed, index: None },
            ..regular(&sql, kind)
        },
        None if kind == Kind::Any
            && !declared.is_empty()
            && !declared.eq_ignore_ascii_case("any") =>
        {
            Term { origin: Origin::Converting, ..Term::new(sql, kind) }
        }
        _ => Term { origin: Origin::Column, ..Term::new(sql, kind) }.padded(Padding::of(declared)),
    }
}

impl Translator<'_> {
    pub(super) fn is_local(&self, name: &str) -> bool {
        self.scopes.last().is_some_and(|scope| !matches!(find(&scope.columns, name), Ok(None)))
    }

    pub(super) fn column(&mut self, parts: &[Ident]) -> Result<Term> {
        let parts = parts.iter().map(folded).collect::<Result<Vec<_>>>()?;
        let (table, name) = match &parts[..] {
            [name] => (None, name),
            [table, name] => (Some(table), name),
            [schema, table, name] if schema == "public" || schema == "main" => (Some(table), name),
            _ => return unsupported(format_args!("the qualified name {}", parts.join("."))),
        };
        for scope in self.scopes.iter().rev() {
            let columns = table.map_or(Some(&scope.columns[..]), |table| scope.table(table));
            match columns.map(|columns| find(columns, name)).transpose()? {
                Some(Some(column)) => return Ok(column.term.clone()),
                Some(None) if table.is_some() => break,
                _ => {}
            }
        }
        if SYSTEM_NAMES.split(' ').any(|it| it == name) {
            return unsupported(format_args!("{name} in this place"));
        }
        if table.is_none() && self.scopes.iter().any(|scope| scope.table(name).is_some()) {
            return unsupported(format_args!("the whole row {name} as a value"));
        }
        rejected("42703", format!("no such column: {}", parts.join(".")))
    }

    pub(super) fn select_list(&mut self, items: &[SelectItem]) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    let term = self.term(expr)?;
                    columns.push(Column { name: self.label(expr), term });
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push(Column { term: self.term(expr)?, name: folded(alias)? });
                }
                SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                    if self.scopes.last().is_some_and(|scope| scope.is_reordered) {
                        self.differs(|| {
                            "* for a join whose shared columns are not the first".into()
                        });
                    }
                    match self.scopes.last().filter(|scope| !scope.columns.is_empty()) {
                        Some(scope) => columns.extend_from_slice(&scope.columns),
                        None => return rejected("42601", "SELECT * needs a table"),
                    }
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => {
                    let name = unqualified(name, "public")?;
                    match self.scopes.iter().rev().find_map(|scope| scope.table(&name)) {
                        Some(table) => columns.extend_from_slice(table),
                        None => return rejected("42P01", format!("no such table: {name}")),
                    }
                }
                other => return unsupported(format_args!("the result {:.80}", other.to_string())),
            }
            if columns.len() > MAX_COLUMNS {
                return too_large(format!("a result is limited to {MAX_COLUMNS} columns"));
            }
        }
        self.charge_columns(&columns).map(|()| columns)
    }

    fn charge_columns(&mut self, columns: &[Column]) -> Result<()> {
        let size =
            |column: &Column| size_of::<Column>() + column.name.len() + column.term.sql.len();
        self.charge(2 * columns.iter().map(size).sum::<usize>())
    }

    /// The list after `FROM`.
    pub(super) fn from(&mut self, items: &[TableWithJoins]) -> Result<(String, Scope)> {
        let (mut list, mut all) = (Vec::new(), Scope::default());
        for item in items {
            let (sql, scope) = self.joined(item)?;
            // To SQLite a comma binds as tightly as a JOIN.
            let is_apart = !list.is_empty() && item.joins.iter().any(|join| outer_sides(join).0);
            let has_using = |join: &Join| {
                let sql = join.to_string();
                sql.contains(" USING") || sql.contains("NATURAL ")
            };
            if self.audit.is_some()
                && (is_apart || !list.is_empty() && item.joins.iter().any(has_using))
            {
                self.differs(|| {
                    "a comma before a RIGHT JOIN, a FULL JOIN, NATURAL or USING".into()
                });
            }
            list.push(if is_apart { format!("({sql})") } else { sql });
            all.extend(scope);
        }
        Ok((list.join(", "), all))
    }

    fn joined(&mut self, item: &TableWithJoins) -> Result<(String, Scope)> {
        let (mut sql, mut scope) = self.source(&item.relation)?;
        for join in &item.joins {
            use JoinOperator::*;
            let (word, constraint) = match &join.join_operator {
                Join(on) | Inner(on) => ("JOIN", on),
                CrossJoin(on) => ("CROSS JOIN", on),
                Left(on) | LeftOuter(on) => ("LEFT JOIN", on),
                Right(on) | RightOuter(on) => ("RIGHT JOIN", on),
                FullOuter(on) => ("FULL JOIN", on),
                _ => return unsupported("this kind of join"),
            };
            let (source, mut right) = self.source(&join.relation)?;
            let (pads_left, pads_right) = outer_sides(join);
            if pads_left {
                scope.allow_nulls();
            }
            if pads_right {
                right.allow_nulls();
            }
            let on = match constraint {
                JoinConstraint::On(condition) => {
                    scope.extend(right);
                    self.scopes.push(scope);
                    let on = self.filter("ON", Some(condition));
                    scope = self.scopes.pop().unwrap_or_default();
                    on?
                }
                JoinConstraint::Using(names) => {
                    let names = names.iter().map(|name| unqualified(name, ""));
                    self.using(&names.collect::<Result<Vec<_>>>()?, word, &mut scope, right)?
                }
                JoinConstraint::Natural if self.is_stored => {
                    let names = scope.columns.iter().map(|column| column.name.clone());
                    let is_shared = |name: &String| !matches!(find(&right.columns, name), Ok(None));
                    let names: Vec<_> = names.filter(is_shared).collect();
                    self.using(&names, word, &mut scope, right)?
                }
                JoinConstraint::None if word == "CROSS JOIN" => {
                    scope.extend(right);
                    String::new()
                }
                JoinConstraint::None if item.joins.len() == 1 => {
                    return rejected("42601", "syntax error: JOIN needs ON or USING");
                }
                _ => return unsupported("a join without its own ON or USING"),
            };
            sql += &format!(" {word} {source}{on}");
        }
        Ok((sql, scope))
    }

    /// Gives the condition. Each of the named columns is left once, before all others. To SQLite,
    /// and so in an audit, it keeps its place on the left.
    fn using(
        &mut self,
        names: &[String],
        word: &str,
        left: &mut Scope,
        mut right: Scope,
    ) -> Result<String> {
        let (mut tests, mut merged) = (Vec::new(), Vec::new());
        for name in names {
            let (Some(one), Some(other)) =
                (find(&left.columns, name)?, find(&right.columns, name)?)
            else {
                return rejected("42703", format!("no such column: {name}, on each side of USING"));
            };
            tests.push(
                self.as_filter(|it| it.compare(one.term.clone(), "=", other.term.clone()))?.sql,
            );
            let mut sides = self.unify(vec![one.term.clone(), other.term.clone()])?;
            let term = match word {
                "FULL JOIN" => self.call("coalesce", sides)?,
                _ => sides.remove(usize::from(word == "RIGHT JOIN")),
            };
            merged.push(Column { name: one.name.clone(), term });
        }
        self.charge_columns(&merged)?;
        let is_other = |it: &Column| !names.iter().any(|name| name.eq_ignore_ascii_case(&it.name));
        if self.audit.is_some() {
            for (at, column) in merged.into_iter().enumerate() {
                let place = left.columns.iter().position(|it| it.name == column.name);
                let place = place.expect("it was found there");
                left.is_reordered |= place != at;
                left.columns[place] = column;
            }
        } else {
            left.columns.retain(is_other);
            left.columns.splice(..0, merged);
        }
        right.columns.retain(is_other);
        left.extend(right);
        // A natural join may find no shared column.
        Ok(format!(" ON {}", if tests.is_empty() { "1".to_owned() } else { tests.join(" AND ") }))
    }

    fn source(&mut self, source: &TableFactor) -> Result<(String, Scope)> {
        let own = self.alias();
        let (sql, name, columns, alias) = match source {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return deeper(|| self.joined(table_with_joins))
                    .map(|(sql, it)| (format!("({sql})"), it));
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                let select = self.table_query(subquery)?;
                let columns = columns_of(&own, &select.columns);
                (format!("({})", select.render()), String::new(), columns, alias)
            }
            TableFactor::Table { name: full, alias, args: None, sample: None, .. } => {
                let name = unqualified(full, "public")?;
                let (sql, columns) = self.relation(&name, full, &own)?;
                (sql, name, columns, alias)
            }
            TableFactor::Table { name, args: Some(_), .. }
                if unqualified(name, "pg_catalog")? == "json_each" =>
            {
                // PostgreSQL rejects it on an array, and SQLite's dialect gets to see only arrays.
                return rejected("0A000", "json_each is supported only in SQLite's dialect");
            }
            other => return unsupported(format_args!("reading from {:.80}", other.to_string())),
        };
        self.charge_columns(&columns)?;
        let scope = match alias {
            Some(alias) => Scope::named(folded(&alias.name)?, renamed(columns, alias)?),
            None => Scope::named(name, columns),
        };
        Ok((format!("{sql} AS {own}"), scope))
    }

    /// A query of `WITH`, a table or a view.
    fn relation(
        &mut self,
        name: &str,
        full: &ObjectName,
        alias: &str,
    ) -> Result<(String, Vec<Column>)> {
        let is_bare = full.0.len() == 1;
        if let Some(query) = self.with_queries.iter().rev().find(|it| is_bare && it.name == name) {
            return match &query.columns {
                Some(columns) => Ok((query.alias.clone(), columns_of(alias, columns))),
                None => unsupported(format_args!("this use of {name} before it is defined")),
            };
        }
        self.check_found(full)?;
        if let Some(table) = self.schema.catalog.table(name) {
            return Ok((quote(&table.name), self.table_columns(table, alias)));
        }
        match self.schema.view_columns(name).map_err(Stop::Refused)? {
            Some(columns) => Ok(self.view(name, columns, alias)),
            None if name.starts_with("pg_") || name == "only" => {
                unsupported(format_args!("reading {name} here"))
            }
            None => rejected("42P01", format!("no such table: {name}")),
        }
    }

    pub(super) fn table_columns(&self, table: &Table, alias: &str) -> Vec<Column> {
        let regular = table.regular_columns();
        let indexes = || self.schema.catalog.indexes.iter().filter(|it| it.table == table.name);
        let column = |column: &meshrow_schema::Column| {
            let is_key = table.is_key(column.id);
            let indexed = is_key || indexes().any(|index| index.sql.contains(&column.name));
            let is_regular = regular.iter().any(|(it, _)| it.id == column.id);
            let sql = format!("{alias}.{}", quote(&column.name));
            let mut term = stored(sql, &column.declared_type, is_regular, indexed);
            if let Origin::Irregular { indexed: true, index, .. } = &mut term.origin {
                *index = Index::starting_with(&self.schema.catalog, table, column);
            }
            Column {
                name: column.name.clone(),
                term: Term { not_null: is_key || column.not_null, ..term },
            }
        };
        table.columns.iter().map(column).collect()
    }
}

/// Whether a join may fill its left side with NULLs, and whether its right.
fn outer_sides(join: &Join) -> (bool, bool) {
    match join.join_operator {
        JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => (false, true),
        JoinOperator::Right(_) | JoinOperator::RightOuter(_) => (true, false),
        JoinOperator::FullOuter(_) => (true, true),
        _ => (false, false),
    }
}
