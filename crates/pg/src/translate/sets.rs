//! Functions that give rows, after `FROM` or as results. SQLite reads each as a [`List`].

use sqlparser::ast::{AccessExpr, BinaryOperator, Expr, Function, ObjectName, TableAlias};

use super::arrays::List;
use super::expressions::bare;
use super::functions::{arguments_of, has_clauses, signature};
use super::operators::check_grouping;
use super::padding::Padding;
use super::scope::{Column, Scope, renamed};
use super::term::{Kind, Term};
use super::{Result, Translator, folded, refuse_any, rejected, unqualified, unsupported};
use crate::types::Type;

const NAMES: [&str; 4] =
    ["generate_series", "generate_subscripts", "pg_partition_ancestors", "unnest"];

fn expands_array(function: &Function) -> bool {
    function.name.0.len() == 2
        && unqualified(&function.name, "information_schema").is_ok_and(|it| it == "_pg_expandarray")
}

/// The call, if a result is just one of such a function, one with something added, or a field of one.
pub(super) fn set_call(result: &Expr) -> Option<&Function> {
    let call = match bare(result) {
        Expr::BinaryOp { left, op: BinaryOperator::Plus, .. } => left,
        Expr::CompoundFieldAccess { root, .. } => root,
        other => other,
    };
    let Expr::Function(function) = bare(call) else { return None };
    let is_listed = unqualified(&function.name, "pg_catalog").is_ok_and(|it| NAMES.contains(&&*it));
    ((is_listed || expands_array(function)) && !has_clauses(function)).then_some(function)
}

/// `.x` or `.n` of a row of `_pg_expandarray`.
pub(super) fn field(row: &Term, steps: &[AccessExpr]) -> Result<Term> {
    match (row.kind, steps) {
        (Kind::Numbered(element), [AccessExpr::Dot(Expr::Identifier(name))]) => {
            match &*folded(name)? {
                "x" => Ok(List { sql: String::new(), element, padding: Padding::None, first: 1 }
                    .read(&format!("{} ->> 0", row.sql))),
                "n" => Ok(Term::new(format!("({} ->> 1)", row.sql), Type::Int4)),
                other => rejected("42703", format!("no such column: {other}")),
            }
        }
        _ => unsupported("a slice of an array, or a field of a value,"),
    }
}

/// Those among a query's results. They advance together, until the longest ends.
pub(super) struct Sets {
    pub alias: String,
    /// How many there will be.
    pub count: usize,
    pub lists: Vec<String>,
}

impl Sets {
    /// What to add after `FROM`.
    pub fn source(&self) -> Option<String> {
        let length = |list: &String| format!("coalesce(json_array_length({list}), 0)");
        let steps = match &self.lists[..] {
            [] => return None,
            [only] => only.clone(),
            all => format!(
                "pg_series(1, max({}), 1)",
                Vec::from_iter(all.iter().map(length)).join(", ")
            ),
        };
        Some(format!("json_each({steps}) AS {}", self.alias))
    }
}

impl Translator<'_> {
    fn set(&mut self, name: &str, arguments: Vec<&Expr>) -> Result<List> {
        let arguments = self.terms(arguments)?;
        let is_integer = |it: &Term| it.kind.known().is_some_and(Type::is_integer);
        let (sql, element) = match (name, &arguments[..]) {
            _ if self.is_stored => return unsupported(signature(name, &arguments)),
            ("unnest", [array]) => return self.list_of(array, true),
            ("generate_subscripts", [array, dimension]) => {
                let (list, dimension) =
                    (self.list_of(array, false)?, self.coerce(dimension.clone(), Type::Int4)?);
                let last = format!("iif({} = 1, {}, NULL)", dimension.sql, list.last());
                (format!("pg_series({}, {last}, 1)", list.first), Type::Int4)
            }
            ("generate_series", [_, _] | [_, _, _])
                if arguments.iter().all(|it| is_integer(it) || it.kind == Kind::Unknown)
                    && let Some(kind) = arguments.iter().filter_map(|it| it.kind.known()).max()
                    && kind > Type::Int2 =>
            {
                let bounds = arguments.into_iter().chain([Term::constant(1.into(), kind)]).take(3);
                let bounds =
                    bounds.map(|it| Ok(self.coerce(it, kind)?.sql)).collect::<Result<Vec<_>>>()?;
                (format!("pg_series({})", bounds.join(", ")), kind)
            }
            // No table is a partition.
            ("pg_partition_ancestors", [table]) => self
                .coerce(table.clone(), Type::RegClass)
                .map(|_| ("'[]'".to_owned(), Type::RegClass))?,
            // One such as `current_schema()` gives one row.
            (_, []) if let Some(value) = self.system_call(name, &[])? => {
                let kind = value.kind.known().expect("the catalog's functions have types");
                (format!("json_array({})", value.sql), kind)
            }
            _ => return unsupported(signature(name, &arguments)),
        };
        Ok(List { sql, element, padding: Padding::None, first: 1 })
    }

    pub(super) fn set_result(
        &mut self,
        result: &Expr,
        function: &Function,
        sets: &mut Sets,
    ) -> Result<Term> {
        super::clauses::check_call(function)?;
        let (expands, random_values) = (expands_array(function), self.counts.random_values);
        let name =
            if expands { "unnest".to_owned() } else { unqualified(&function.name, "pg_catalog")? };
        let list = self.set(&name, arguments_of(function)?.unwrap_or_default())?;
        refuse_any(&[
            (random_values != self.counts.random_values, "a set from random values"),
            (expands && !self.in_catalog, "_pg_expandarray outside the catalog"),
        ])?;
        sets.lists.push(list.sql.clone());
        let alias = &sets.alias;
        let text = match sets.count {
            1 => format!("{alias}.value"),
            _ => format!("{} ->> {alias}.key", list.sql),
        };
        let value = match expands {
            true => {
                let place = format!(
                    "iif({alias}.key < json_array_length({}), {alias}.key + 1, NULL)",
                    list.sql
                );
                Term::new(format!("json_array({text}, {place})"), Kind::Numbered(list.element))
            }
            false => list.read(&text),
        };
        match bare(result) {
            sum @ Expr::BinaryOp { right, .. } => {
                let right = check_grouping(sum).and_then(|()| self.term(right))?;
                self.operator(value, "+", right)
            }
            Expr::CompoundFieldAccess { access_chain, .. } => field(&value, access_chain),
            _ => Ok(value),
        }
    }

    /// A call after `FROM`, which sees the `earlier` items there.
    pub(super) fn set_source(
        &mut self,
        (name, arguments): (&ObjectName, Vec<&Expr>),
        is_numbered: bool,
        alias: Option<&TableAlias>,
        earlier: &[&Scope],
    ) -> Result<(String, Scope)> {
        let (name, random_values) = (unqualified(name, "pg_catalog")?, self.counts.random_values);
        // Several arrays are read side by side.
        let (lists, is_lateral) =
            self.seeing(earlier, |own| match name == "unnest" && arguments.len() > 1 {
                true => arguments.into_iter().map(|it| own.set(&name, vec![it])).collect(),
                false => Ok(vec![own.set(&name, arguments)?]),
            })?;
        // SQLite may call it again for each row of a join.
        refuse_any(&[(random_values != self.counts.random_values, "a set from random values")])?;
        let (own, label) = (self.alias(), name.clone());
        let name = alias.map_or(Ok(name), |it| folded(&it.name))?;
        let (rows, mut columns) = match &lists[..] {
            [list] => (
                list.sql.clone(),
                vec![Column::new(name.clone(), list.read(&format!("{own}.value")))],
            ),
            all => {
                let column = |(at, list): (usize, &List)| {
                    Column::new(label.clone(), list.read(&format!("{own}.value ->> {at}")))
                };
                let lists =
                    Vec::from_iter(all.iter().map(|it| format!("coalesce({}, '[]')", it.sql)));
                (
                    format!("pg_json_zip({})", lists.join(", ")),
                    all.iter().enumerate().map(column).collect(),
                )
            }
        };
        if is_numbered {
            let number = Term::new(format!("({own}.key + 1)"), Type::Int8);
            columns.push(Column::new("ordinality".to_owned(), number));
        }
        if let Some(alias) = alias {
            columns = renamed(columns, alias)?;
        }
        Ok((
            format!("json_each({rows}) AS {own}"),
            Scope { is_lateral, ..Scope::named(name, columns) },
        ))
    }
}
