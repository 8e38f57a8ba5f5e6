//! Translates a `FROM` clause, and brings its names into scope.

use meshrow_schema::{Table, TypeName, quote};
use meshrow_store::MEMBERS_TABLE;
use sqlparser::ast::{
    Expr, Ident, Join, JoinConstraint, JoinOperator, ObjectName, SelectItem,
    SelectItemQualifiedWildcardKind, TableFactor, TableFunctionArgs, TableWithJoins,
};

use super::expressions::{bare, deeper};
use super::functions::expressions_of;
use super::padding::Padding;
use super::scope::{Column, Relation, Scope, columns_of, find, renamed};
use super::sets::{Sets, set_call};
use super::spellings::Index;
use super::term::{Kind, Origin, Term};
use super::{
    MAX_COLUMNS, Result, Stop, Translator, clauses, folded, rejected, too_large, unqualified,
    unsupported,
};
use crate::names;
use crate::types::{Type, by_affinity};

/// Types of PostgreSQL's whose operators SQLite would get wrong.
const OPAQUE_TYPES: &str = "bit cidr citext daterange hstore inet int4range int8range interval ltree \
    macaddr macaddr8 money name numrange point time timetz tsquery tsrange tstzrange tsvector \
    varbit xml";

/// The type of a column that is declared so, and the numbers after the type's name.
pub(super) fn column_kind(declared: &str) -> (Kind, Vec<i64>) {
    let TypeName { name, sizes } = TypeName::parse(declared);
    let first = name.split(' ').next().unwrap_or_default();
    let is_opaque = name.contains('[') || OPAQUE_TYPES.split(' ').any(|it| it == first);
    let kind = match Type::called(&name).or_else(|| by_affinity(&name)) {
        _ if is_opaque => {
            let is_held = |it: &Type| it.is_opaque() && (*it == Type::Time || sizes.is_empty());
            Type::called_on_port(&name).filter(is_held).map_or(Kind::Opaque, Kind::Known)
        }
        Some(Type::Int8) if name.contains("big") || name.ends_with('8') => Type::Int8.into(),
        Some(kind) if kind.is_integer() => Type::WideInt4.into(),
        Some(Type::Float4) => Type::Float8.into(),
        Some(kind) => kind.into(),
        None => Kind::Any,
    };
    (kind, sizes)
}

/// The same for a column that was made in this dialect, and so has just PostgreSQL's type.
pub(super) fn marked_kind(declared: &str) -> (Kind, Vec<i64>) {
    let TypeName { name, sizes } = TypeName::parse(declared);
    Type::called_on_port(&name).map_or_else(|| column_kind(declared), |kind| (kind.into(), sizes))
}

/// Reads such a column. Other interfaces store a `real`, an address or an array as it is given.
pub(super) fn marked(sql: String, kind: Type, indexed: bool) -> Term {
    match kind.is_integer() {
        true => Term { origin: Origin::Column, ..Term::new(sql, kind) },
        false => Term {
            origin: Origin::Irregular { stored: sql.clone(), indexed, index: None },
            ..regular(&sql, kind)
        },
    }
}

/// Whether a column has this type only if it was made in this dialect.
pub(crate) fn needs_mark(kind: Type) -> bool {
    matches!(kind, Type::Int2 | Type::Int4 | Type::Float4)
}

fn regular(sql: &str, kind: Type) -> Term {
    Term::new(format!("pg_regular({sql}, {})", kind.oid()), kind)
}

/// The type in which a column that is declared so is sent, if it has one.
pub fn column_type(declared: &str) -> Option<Type> {
    column_kind(declared).0.known()
}

/// Whether a column that is declared so can only be stored and shown.
pub(crate) fn is_opaque(declared: &str) -> bool {
    column_kind(declared).0 == Kind::Opaque
}

/// Reads a stored column. `is_regular` says that a constraint holds it to its type's one form.
pub(super) fn stored(sql: String, declared: &str, is_regular: bool, indexed: bool) -> Term {
    let (kind, sizes) = column_kind(declared);
    match kind.known() {
        Some(kind) if kind.is_json() => {
            let stored = format!("iif(typeof({sql}) = 'blob', json({sql}), {sql})");
            let term = regular(&stored, kind);
            Term { origin: Origin::Irregular { stored, indexed: false, index: None }, ..term }
        }
        Some(kind) if kind.is_opaque() => marked(sql, kind, indexed).padded(Padding::of(declared)),
        Some(kind @ Type::Numeric) if sizes.is_empty() => regular(&sql, kind),
        Some(kind @ Type::Numeric) => Term::new(
            format!("pg_round({}, {})", regular(&sql, kind).sql, sizes.get(1).unwrap_or(&0)),
            kind,
        ),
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
        self.counts.variables += 1;
        let is_quoted = parts[0].quote_style.is_some();
        let parts = parts.iter().map(folded).collect::<Result<Vec<_>>>()?;
        if !is_quoted
            && matches!(&parts[..], [it] if it == "current_schema" || it == "current_role")
        {
            return self.call(&parts[0], Vec::new());
        }
        if !is_quoted && names::is_reserved(&parts[0]) {
            return unsupported(format_args!("{} without quotes in this place", parts[0]));
        }
        let (name, qualifiers) = parts.split_last().expect("a name has a part");
        check_qualifiers(qualifiers)?;
        for (depth, scope) in self.scopes.iter_mut().enumerate().rev() {
            match scope.reached_by(qualifiers).map(|it| find(it, name)).transpose()? {
                Some(Some(column)) => {
                    let column = column.clone();
                    scope.uses.note_column(&column);
                    self.audit_column(qualifiers.last(), name, depth);
                    return Ok(self.planned_column(column));
                }
                Some(None) if !qualifiers.is_empty() => break,
                _ => {}
            }
        }
        if names::is_system_column(name) {
            return unsupported(format_args!("the system column {name}"));
        }
        if qualifiers.is_empty() && self.scopes.iter().any(|scope| scope.table(name).is_some()) {
            return unsupported(format_args!("the whole row {name} as a value"));
        }
        let mut tables = self.scopes.iter().flat_map(|it| &it.tables);
        if self.in_catalog && tables.next().is_some() {
            return unsupported(format_args!(
                "the column {}, if PostgreSQL's catalog has it,",
                parts.join(".")
            ));
        }
        let known = self.scopes.iter().flat_map(|it| &it.columns).map(|it| &it.name);
        let advice = names::advice(name, known);
        rejected("42703", format!("no such column: {}{advice}", parts.join(".")))
    }

    /// The columns of a `*` after these qualifiers.
    fn wildcard(&mut self, qualifiers: &[String]) -> Result<Vec<Column>> {
        check_qualifiers(qualifiers)?;
        self.has_wildcard = true;
        for scope in self.scopes.iter_mut().rev() {
            match scope.reached_by(qualifiers).map(<[_]>::to_vec) {
                Some(columns) if columns.is_empty() => {
                    return rejected("42601", "SELECT * needs a table");
                }
                Some(columns) => {
                    columns.iter().for_each(|it| scope.uses.note_column(it));
                    return Ok(columns);
                }
                None => {}
            }
        }
        rejected("42P01", format!("no such table: {}", qualifiers.join(".")))
    }

    pub(super) fn select_list(
        &mut self,
        items: &[SelectItem],
        mut sets: Option<&mut Sets>,
    ) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        let mut result = |own: &mut Self, expr| match sets
            .as_mut()
            .and_then(|sets| Some((set_call(expr)?, sets)))
        {
            Some((function, sets)) => own.set_result(expr, function, sets),
            None => own.term(expr),
        };
        for item in items {
            let mark = self.mark();
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    let term = result(self, expr)?;
                    let part = self.set_aside(mark, Some(&term));
                    let is_unnamed =
                        !matches!(bare(expr), Expr::Identifier(_) | Expr::CompoundIdentifier(_));
                    columns.push(Column {
                        is_unnamed,
                        part,
                        ..Column::new(self.label(expr), term)
                    });
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    let term = result(self, expr)?;
                    let part = self.set_aside(mark, Some(&term));
                    columns.push(Column { part, ..Column::new(folded(alias)?, term) });
                }
                SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                    if self.scopes.last().is_some_and(|scope| scope.is_reordered) {
                        self.differs(|| {
                            "* for a join whose shared columns are not the first".into()
                        });
                    }
                    columns.extend(self.wildcard(&[])?);
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if options.to_string().is_empty() => {
                    let parts = name.0.iter().filter_map(|it| it.as_ident()).map(folded);
                    columns.extend(self.wildcard(&parts.collect::<Result<Vec<_>>>()?)?);
                }
                other => return unsupported(format_args!("the result {:.80}", other.to_string())),
            }
            if columns.len() > MAX_COLUMNS {
                return too_large(format!("a result is limited to {MAX_COLUMNS} columns"));
            }
        }
        self.charge_columns(&columns).map(|()| columns)
    }

    pub(super) fn charge_columns(&mut self, columns: &[Column]) -> Result<()> {
        let size =
            |column: &Column| size_of::<Column>() + column.name.len() + column.term.sql.len();
        self.charge(2 * columns.iter().map(size).sum::<usize>())
    }

    /// The list after `FROM`.
    pub(super) fn from(&mut self, items: &[TableWithJoins]) -> Result<(String, Scope)> {
        let (mut list, mut all) = (Vec::new(), Scope::default());
        for item in items {
            let (sql, scope) = self.joined(item, &[&all])?;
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
            all.extend(scope)?;
        }
        Ok((list.join(", "), all))
    }

    fn joined(&mut self, item: &TableWithJoins, earlier: &[&Scope]) -> Result<(String, Scope)> {
        let (mut sql, mut scope) = self.source(&item.relation, earlier)?;
        for join in &item.joins {
            use JoinOperator::*;
            clauses::check_join(join)?;
            let (word, constraint) = match &join.join_operator {
                Join(on) | Inner(on) => ("JOIN", on),
                CrossJoin(on @ JoinConstraint::None) => ("CROSS JOIN", on),
                Left(on) | LeftOuter(on) => ("LEFT JOIN", on),
                Right(on) | RightOuter(on) => ("RIGHT JOIN", on),
                FullOuter(on) => ("FULL JOIN", on),
                _ => return unsupported("this kind of join"),
            };
            let (pads_left, pads_right) = outer_sides(join);
            let seen = [earlier, &[&scope]].concat();
            let (source, mut right) = self.source(&join.relation, &seen)?;
            if pads_left && right.is_lateral {
                let what = "a function or a LATERAL query after a RIGHT or FULL JOIN";
                return match earlier.iter().all(|it| it.columns.is_empty()) {
                    true => rejected("42703", format!("{what} cannot read the other side")),
                    false => unsupported(format_args!("{what} that reads an earlier table")),
                };
            }
            if pads_left {
                scope.allow_nulls();
            }
            if pads_right {
                right.allow_nulls();
            }
            let on = match constraint {
                JoinConstraint::On(condition) => {
                    scope.extend(right)?;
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
                    let names = scope.columns.iter().map(|it| names::fold(&it.name, !it.is_bare));
                    let is_shared = |name: &String| !matches!(find(&right.columns, name), Ok(None));
                    let names: Vec<_> = names.filter(is_shared).collect();
                    self.using(&names, word, &mut scope, right)?
                }
                JoinConstraint::None if word == "CROSS JOIN" => {
                    scope.extend(right)?;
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
        self.audit_shared(left, &right);
        let (mut tests, mut merged) = (Vec::new(), Vec::new());
        for (at, name) in names.iter().enumerate() {
            if names[..at].contains(name) {
                return rejected("42701", format!("column \"{name}\" appears twice in USING"));
            }
            let (Some(one), Some(other)) =
                (find(&left.columns, name)?, find(&right.columns, name)?)
            else {
                return rejected("42703", format!("no such column: {name}, on each side of USING"));
            };
            [one, other].iter().for_each(|it| _ = self.read_part(it.part));
            tests.push(
                self.as_filter(|it| it.compare(one.term.clone(), "=", other.term.clone()))?.sql,
            );
            let mut sides = self.unify(vec![one.term.clone(), other.term.clone()])?;
            let term = match word {
                "FULL JOIN" => self.call("coalesce", sides)?,
                _ => sides.remove(usize::from(word == "RIGHT JOIN")),
            };
            merged.push(Column { term, ..one.clone() });
        }
        self.charge_columns(&merged)?;
        let is_other = |it: &Column| !names.iter().any(|name| it.is_called(name));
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
        left.extend(right)?;
        // A natural join may find no shared column.
        Ok(format!(" ON {}", if tests.is_empty() { "1".to_owned() } else { tests.join(" AND ") }))
    }

    /// Only a function or a `LATERAL` query sees the `earlier` items of its `FROM`.
    fn source(&mut self, source: &TableFactor, earlier: &[&Scope]) -> Result<(String, Scope)> {
        clauses::check_source(source)?;
        let (own, mut is_lateral, first) = (self.alias(), false, self.sources.len());
        let (sql, mut relation, alias) = match source {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return deeper(|| self.joined(table_with_joins, earlier))
                    .map(|(sql, it)| (format!("({sql})"), it));
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                let select = self.table_query(subquery)?;
                let columns = columns_of(&own, &select.columns);
                let relation = Relation { columns, ..Relation::default() };
                (format!("({})", select.render()), relation, alias)
            }
            TableFactor::Derived { lateral: true, subquery, alias, sample: None } => {
                let (sql, columns);
                (sql, columns, is_lateral) = self.lateral(subquery, &own, earlier)?;
                (sql, Relation { columns, ..Relation::default() }, alias)
            }
            TableFactor::Table { name, alias, args, with_ordinality: false, .. }
                if args.as_ref().is_none_or(|it| it.args.is_empty() && is_table_too(name)) =>
            {
                let (sql, relation) = self.relation(name, &own)?;
                (sql, relation, alias)
            }
            TableFactor::Table {
                name,
                args: Some(TableFunctionArgs { args, .. }),
                alias,
                with_ordinality,
                ..
            }
            | TableFactor::Function { name, args, alias, with_ordinality, .. } => {
                return self.set_source(
                    (name, expressions_of(args)?),
                    *with_ordinality,
                    alias.as_ref(),
                    earlier,
                );
            }
            TableFactor::UNNEST { array_exprs, alias, with_ordinality, .. } => {
                let call = (&vec![Ident::new("unnest")].into(), array_exprs.iter().collect());
                return self.set_source(call, *with_ordinality, alias.as_ref(), earlier);
            }
            other => return unsupported(format_args!("reading from {:.80}", other.to_string())),
        };
        self.charge_columns(&relation.columns)?;
        if let Some(alias) = alias {
            (relation.name, relation.schema) = (folded(&alias.name)?, None);
            relation.columns = renamed(relation.columns, alias)?;
        }
        self.items.push((relation.name.clone(), first..self.sources.len()));
        Ok((format!("{sql} AS {own}"), Scope { is_lateral, ..Scope::of_relation(relation) }))
    }

    /// A query of `WITH`, a table or a view.
    pub(super) fn relation(
        &mut self,
        full: &ObjectName,
        alias: &str,
    ) -> Result<(String, Relation)> {
        let is_query = |name: String| self.with_queries.iter().any(|it| it.name == name);
        if !(full.0.len() == 1 && unqualified(full, "").is_ok_and(is_query))
            && let Some(found) = self.system_relation(full, alias)?
        {
            return Ok(found);
        }
        let (name, is_bare) = (unqualified(full, "public")?, full.0.len() == 1);
        if let Some(query) = self.with_queries.iter().rev().find(|it| is_bare && it.name == name) {
            let Some(mut columns) = query.columns.as_ref().map(|it| columns_of(alias, it)) else {
                return unsupported(format_args!("this use of {name} before it is defined"));
            };
            let (sql, part) = (query.alias.clone(), query.part);
            // One that is read twice is computed apart, and whole.
            if self.read_part(part) {
                self.plan_results(&mut columns, Some(super::planning::Results::Pruned));
                self.plan_results(&mut columns, None);
            }
            return Ok((sql, Relation { name, columns, ..Relation::default() }));
        }
        self.check_found(full)?;
        self.note_read(&name);
        let catalog = &self.schema.catalog;
        if self.in_catalog && (catalog.has_name(&name) || name == MEMBERS_TABLE) {
            return unsupported(format_args!(
                "reading {name} with the tables, functions or types of pg_catalog"
            ));
        }
        if let Some(table) = names::table_called(catalog, &name) {
            self.sources.push(&table.name);
            let columns = self.table_columns(table, alias);
            let key = (0..columns.len()).filter(|&at| table.is_key(table.columns[at].id)).collect();
            return Ok((
                quote(&table.name),
                Relation { name, columns, schema: Some("public"), key },
            ));
        }
        let view = names::view_called(catalog, &name);
        let stored = view.map(|it| &*it.name).or((name == MEMBERS_TABLE).then_some(MEMBERS_TABLE));
        let Some(stored) = stored else {
            return match name.starts_with("pg_") || name == "only" {
                true => unsupported(format_args!("reading {name} here")),
                false => Err(Stop::NotPostgres(names::no_table(catalog, &name))),
            };
        };
        let described = self.schema.view_columns(stored).map_err(Stop::Refused)?;
        self.check_scopes(stored)?;
        self.sources.push(stored);
        let (sql, mut columns) = self.view(stored, described.unwrap_or_default(), alias);
        for Column { name, is_bare, .. } in &mut columns {
            *is_bare = view.is_some_and(|view| names::is_bare_in_view(catalog, view, name));
        }
        Ok((sql, Relation { name, columns, schema: Some("public"), key: Vec::new() }))
    }

    pub(super) fn table_columns(&self, table: &Table, alias: &str) -> Vec<Column> {
        let (regular, own) = (table.regular_columns(), table.postgres_columns());
        let indexes = || self.schema.catalog.indexes.iter().filter(|it| it.table == table.name);
        let column = |column: &meshrow_schema::Column| {
            let is_key = table.is_key(column.id);
            let indexed = is_key || indexes().any(|index| index.sql.contains(&column.name));
            let is_regular = regular.iter().any(|(it, _)| it.id == column.id);
            let sql = format!("{alias}.{}", quote(&column.name));
            let kind = own
                .iter()
                .any(|it| it.id == column.id)
                .then(|| marked_kind(&column.declared_type).0);
            let mut term = match kind.and_then(Kind::known).filter(|&it| needs_mark(it)) {
                Some(kind) => marked(sql, kind, indexed),
                None => stored(sql, &column.declared_type, is_regular, indexed),
            };
            if let Origin::Irregular { indexed: true, index, .. } = &mut term.origin {
                *index = Index::starting_with(&self.schema.catalog, table, column);
            }
            Column {
                part: None,
                name: column.name.clone(),
                term: Term { not_null: is_key || column.not_null, ..term },
                is_bare: names::has_bare_column(table, &column.name),
                is_unnamed: false,
                is_padded: false,
            }
        };
        table.columns.iter().map(column).collect()
    }
}

/// Whether a function gives the rows of the catalog's table of the same name.
fn is_table_too(function: &ObjectName) -> bool {
    unqualified(function, "pg_catalog").is_ok_and(|it| it == "pg_available_extensions")
}

/// Before a column's name there may be its table's, and before that its schema's.
fn check_qualifiers(qualifiers: &[String]) -> Result<()> {
    match qualifiers {
        [] | [_] => Ok(()),
        [schema, _] if schema == "public" || crate::catalog::SCHEMAS.contains(&&**schema) => Ok(()),
        _ => unsupported(format_args!("the qualifier {}", qualifiers.join("."))),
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
