//! `LATERAL` subqueries and `DISTINCT ON`, neither of which SQLite has.

use sqlparser::ast::{Expr, OrderByExpr, Query};

use super::comparisons::check_comparable;
use super::queries::Select;
use super::scope::{Column, Scope, columns_of};
use super::term::{Origin, Term, list};
use super::{Result, Translator, refuse_any, rejected, unsupported};

/// The values of a `DISTINCT ON` and of its `ORDER BY`, which the query computes after its results.
pub(super) struct Firsts {
    groups: Vec<Term>,
    /// Each with its direction.
    order: Vec<(Term, String)>,
}

impl Translator<'_> {
    /// A subquery may read other tables of its `FROM` only in SQLite's functions, so its rows pass
    /// through JSON. Also says whether it reads any of the `earlier` ones.
    pub(super) fn lateral(
        &mut self,
        query: &Query,
        own: &str,
        earlier: &[&Scope],
    ) -> Result<(String, Vec<Column>, bool)> {
        refuse_any(&[(self.is_stored, "LATERAL")])?;
        let random_values = self.counts.random_values;
        let (select, is_lateral) = self.seeing(earlier, |it| it.table_query(query))?;
        refuse_any(&[(random_values != self.counts.random_values, "LATERAL with random values")])?;
        let (inner, mut texts) = (self.alias(), Vec::new());
        let mut columns = columns_of(&inner, &select.columns);
        for (at, Column { term, .. }) in columns.iter_mut().enumerate() {
            let Some(oid) = term.kind.known().filter(|it| !it.is_reference()).map(|it| it.oid())
            else {
                return unsupported("LATERAL with a column of this type");
            };
            texts.push(format!("pg_cast({}, {oid}, 25, 'UTC')", term.sql));
            let sql = format!("pg_cast_any({own}.value ->> {at}, {oid}, 'UTC')");
            *term = Term { sql, origin: Origin::Computed, ..*term };
        }
        let rows = format!(
            "SELECT json_group_array(json_array({})) FROM ({}) AS {inner}",
            texts.join(", "),
            select.render()
        );
        Ok((format!("json_each(({rows}))"), columns, is_lateral))
    }

    /// Runs `work` with these items of a `FROM` in view, and says whether it read any.
    pub(super) fn seeing<T>(
        &mut self,
        earlier: &[&Scope],
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, bool)> {
        let seen = Scope {
            tables: earlier.iter().flat_map(|it| it.tables.clone()).collect(),
            ..Scope::of(earlier.iter().flat_map(|it| it.columns.clone()).collect())
        };
        self.charge_columns(&seen.columns)?;
        self.scopes.push(seen);
        let result = work(self)?;
        Ok((result, self.scopes.pop().is_some_and(|seen| seen.uses.count() > 0)))
    }

    pub(super) fn firsts(
        &mut self,
        on: &[Expr],
        keys: &[OrderByExpr],
        results: &[Column],
    ) -> Result<Firsts> {
        let random_values = self.counts.random_values;
        let groups =
            on.iter().map(|it| Ok(self.sort_key(it, results)?.1)).collect::<Result<Vec<_>>>()?;
        groups.iter().try_for_each(check_comparable)?;
        let key = |key: &OrderByExpr| {
            let (_, term) = self.sort_key(&key.expr, results)?;
            self.direction(key, &term, results).map(|direction| (term, direction))
        };
        let order = keys.iter().map(key).collect::<Result<Vec<_>>>()?;
        let is_random = random_values != self.counts.random_values
            || groups
                .iter()
                .chain(order.iter().map(|it| &it.0))
                .any(|it| it.sql.contains("random"));
        refuse_any(&[(is_random, "DISTINCT ON with random values")])?;
        let leading =
            order.iter().take_while(|it| groups.iter().any(|group| group.sql == it.0.sql)).count();
        let leads = |group: &Term| order[..leading].iter().any(|it| it.0.sql == group.sql);
        match leading == order.len() || groups.iter().all(leads) {
            true => Ok(Firsts { groups, order }),
            false => rejected(
                "42P10",
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
            ),
        }
    }

    /// Keeps the first row of each group.
    pub(super) fn keep_firsts(
        &mut self,
        mut select: Select,
        Firsts { groups, order }: Firsts,
    ) -> Result<Select> {
        let width = select.columns.len();
        let hidden = groups.iter().chain(order.iter().map(|it| &it.0));
        select.columns.extend(hidden.map(|it| Column::new(String::new(), it.clone())));
        let select = self.settled(select)?;
        let alias = self.alias();
        let mut columns = columns_of(&alias, &select.columns);
        let hidden = Vec::from_iter(columns.split_off(width).into_iter().map(|it| it.term));
        let (groups, keys) = hidden.split_at(groups.len());
        let keys = Vec::from_iter(keys.iter().zip(&order).map(|(key, it)| key.collated() + &it.1));
        let order =
            if keys.is_empty() { String::new() } else { format!(" ORDER BY {}", keys.join(", ")) };
        let numbered = format!(
            "SELECT *, row_number() OVER (PARTITION BY {}{order}) AS n FROM ({}) AS {alias}",
            list(groups, Term::collated),
            select.render()
        );
        Ok(Select::closed(
            columns,
            format!(" FROM ({numbered}) AS {alias} WHERE {alias}.n = 1{order}"),
        ))
    }
}
