//! `SELECT`, `VALUES`, their unions, and `WITH`.

use sqlparser::ast::{
    self, Cte, Distinct, Expr, GroupByExpr, LimitClause, LockClause, OrderByExpr, OrderByKind,
    OrderBySort, Query, SelectItem, SetExpr, SetOperator, SetQuantifier, With,
};

use super::casts::{Context, common_kind};
use super::comparisons::{check_comparable, check_sortable};
use super::expressions::{bare, deeper, written_number};
use super::grouping::{Uses, check_grouped};
use super::locks::check_locked;
use super::padding::Padding;
use super::planning::Results;
use super::scope::{Column, Scope, WithQuery, columns_of, renamed};
use super::sets::{Sets, set_call};
use super::term::{Kind, Origin, Term, list};
use super::untyped::Among;
use super::{Result, Translator, clauses, folded, refuse_any, rejected, unsupported};
use crate::error::state;
use crate::types::Type;

/// A translated query, whose list of columns is not yet text.
pub(super) struct Select {
    /// Through `SELECT`.
    head: String,
    pub columns: Vec<Column>,
    /// From `FROM` on.
    pub tail: String,
    /// It has no clause that depends on its columns or that a `UNION` would take for its own.
    is_open: bool,
    /// It gives one row at most.
    is_single: bool,
    /// The union that it only selects from.
    union: Option<String>,
}

impl Select {
    fn new(columns: Vec<Column>, tail: String) -> Self {
        Self {
            head: "SELECT".to_owned(),
            columns,
            tail,
            is_open: true,
            is_single: false,
            union: None,
        }
    }

    /// One whose `tail` sorts its rows.
    pub fn closed(columns: Vec<Column>, tail: String) -> Self {
        Self { is_open: false, ..Self::new(columns, tail) }
    }

    pub fn around(&self, list: &str) -> String {
        format!("{} {list}{}", self.head, self.tail)
    }

    /// Its columns are called `c0`, `c1` and so on.
    pub fn render(&self) -> String {
        let item = |(at, column): (usize, &Column)| format!("{} AS c{at}", column.term.collated());
        self.around(&self.columns.iter().enumerate().map(item).collect::<Vec<_>>().join(", "))
    }
}

/// SQLite would take an integer here for a column's place, and it folds some conditions to one.
pub(super) fn as_key(term: &Term) -> String {
    match term.origin {
        Origin::Constant(_) => format!("coalesce({}, NULL)", term.sql),
        Origin::Computed if term.is(Type::Bool) || !term.sql.contains('"') => {
            Term::new(format!("coalesce({}, NULL)", term.sql), term.kind).collated()
        }
        _ => term.collated(),
    }
}

/// SQLite would name a column of `VALUES` after a bare column in it, and not by its place.
fn nameless(term: &Term) -> String {
    match term.origin {
        Origin::Constant(_) => term.collated(),
        _ => format!("+({})", term.collated()),
    }
}

/// Which of the results a number or a bare name stands for.
fn place(key: &Expr, results: &[Column]) -> Result<Option<usize>> {
    if let Some(digits) = written_number(key).filter(|_| !results.is_empty()) {
        return match digits.parse::<usize>() {
            Ok(number) if (1..=results.len()).contains(&number) => Ok(Some(number - 1)),
            _ => rejected("42P10", format!("position {digits} is not in the select list")),
        };
    }
    let name = match bare(key) {
        Expr::Identifier(name) => folded(name)?,
        Expr::Value(it)
            if !results.is_empty() && !matches!(it.value, ast::Value::Placeholder(_)) =>
        {
            return rejected(state::SYNTAX, "non-integer constant in ORDER BY or GROUP BY");
        }
        _ => return Ok(None),
    };
    let mut found = (0..results.len()).filter(|&at| results[at].is_called(&name));
    let first = found.next();
    match first.is_some_and(|first| found.any(|at| results[at].term.sql != results[first].term.sql))
    {
        true => rejected("42702", format!("the result \"{name}\" is ambiguous")),
        false => Ok(first),
    }
}

/// What a query's clauses, such as `LIMIT`, leave of the planner's freedom.
fn limited(results: Results, query: &Query) -> Option<Results> {
    match &query.limit_clause {
        None if query.fetch.is_none() && query.with.is_none() && query.locks.is_empty() => {
            Some(results)
        }
        None | Some(ast::LimitClause::LimitOffset { offset: None, .. }) => Some(Results::Pruned),
        Some(_) => None,
    }
}

impl Translator<'_> {
    pub(super) fn query(&mut self, query: &Query) -> Result<Select> {
        clauses::check_query(query)?;
        self.counts.queries += 1;
        let results = self.expected_results().and_then(|it| limited(it, query));
        let (known, aggregates) = (self.with_queries.len(), self.counts.aggregates);
        let with = self.with(query.with.as_ref())?;
        let keys = match query.order_by.as_ref().map(|order| &order.kind) {
            None => &[][..],
            Some(OrderByKind::Expressions(keys)) => keys,
            Some(OrderByKind::All(_)) => return unsupported("ORDER BY ALL"),
        };
        let has_clauses = query.limit_clause.is_some() || query.fetch.is_some() || !with.is_empty();
        let first = self.items.len();
        let mut select = match &*query.body {
            SetExpr::Select(select) => deeper(|| self.select(select, keys, &query.locks, results))?,
            body if keys.is_empty() && !has_clauses => self.planned_body(body, results)?,
            body => {
                let select = self.body(body)?;
                let mut select = self.wrap(select);
                self.scopes.push(Scope::of(select.columns.clone()));
                // Any other name would be looked for inside the parentheses, or is an error.
                for key in keys.iter().filter(|_| !matches!(body, SetExpr::Values(_))) {
                    if place(&key.expr, &select.columns)?.is_none() {
                        return unsupported("sorting such a query by anything but its results");
                    }
                }
                select.tail += &self.order(keys, &select.columns)?;
                self.scopes.pop();
                select
            }
        };
        if !matches!(*query.body, SetExpr::Select(_)) {
            self.note_locks(&query.locks, first)?;
        }
        self.limit(query, &mut select)?;
        select.is_open &= keys.is_empty() && !has_clauses;
        select.head.insert_str(0, &with);
        self.with_queries.truncate(known);
        self.counts.aggregates = aggregates;
        self.charge(select.head.len() + select.tail.len()).map(|()| select)
    }

    fn body(&mut self, body: &SetExpr) -> Result<Select> {
        self.planned_body(body, None)
    }

    fn planned_body(&mut self, body: &SetExpr, results: Option<Results>) -> Result<Select> {
        deeper(|| match body {
            SetExpr::Select(select) => self.select(select, &[], &[], results),
            SetExpr::Query(query) => {
                self.expect_results(results);
                self.query(query)
            }
            SetExpr::Values(values) => self.values_query(values, results),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                if matches!(**right, SetExpr::SetOperation { .. }) {
                    self.differs(|| "INTERSECT after UNION or EXCEPT".into());
                }
                let (left, right) = (self.body(left)?, self.body(right)?);
                let (sql, columns) = self.combine(left, (op, set_quantifier), right)?;
                let alias = self.alias();
                let select =
                    Select::new(columns_of(&alias, &columns), format!(" FROM ({sql}) AS {alias}"));
                Ok(Select { union: Some(sql), ..select })
            }
            SetExpr::Table(_) => unsupported("TABLE as a query"),
            _ => unsupported("a write inside WITH"),
        })
    }

    /// PostgreSQL plans a lone row as it does a `SELECT` of those values.
    fn values_query(&mut self, values: &ast::Values, results: Option<Results>) -> Result<Select> {
        clauses::check_values(values)?;
        let mut parts = Vec::new();
        let rows = match &values.rows[..] {
            [row] => {
                let mut terms = Vec::new();
                for expr in &row.content {
                    let (mark, cell) = (self.mark(), std::slice::from_ref(expr));
                    terms.extend(self.unified_rows([cell].into_iter(), false)?.concat());
                    parts.push(self.set_aside(mark, terms.last()));
                }
                vec![terms]
            }
            rows => self.unified_rows(rows.iter().map(|row| &row.content[..]), false)?,
        };
        let alias = self.alias();
        let column = |(at, term): (usize, &Term)| {
            let name = format!("column{}", at + 1);
            let value = Term::new(format!("{alias}.{name}"), term.kind).padded(term.padding);
            Column { part: parts.get(at).copied().flatten(), ..Column::new(name, value) }
        };
        let mut columns: Vec<_> = rows[0].iter().enumerate().map(column).collect();
        self.plan_results(&mut columns, results);
        let rows: Vec<_> = rows.iter().map(|row| list(row, nameless)).collect();
        Ok(Select::new(columns, format!(" FROM (VALUES ({})) AS {alias}", rows.join("), ("))))
    }

    fn combine(
        &mut self,
        left: Select,
        operator: (&SetOperator, &SetQuantifier),
        right: Select,
    ) -> Result<(String, Vec<Column>)> {
        let word = match operator {
            (SetOperator::Union, SetQuantifier::All) => "UNION ALL".to_owned(),
            (SetOperator::Minus, _) => return unsupported("MINUS"),
            (operator, SetQuantifier::None | SetQuantifier::Distinct) => operator.to_string(),
            (operator, quantifier) => return unsupported(format_args!("{operator} {quantifier}")),
        };
        let (mut left, mut right) = (self.open(left), self.open(right));
        if left.columns.len() != right.columns.len() {
            return rejected(
                state::SYNTAX,
                format!("each side of {word} must have the same columns"),
            );
        }
        for (one, other) in left.columns.iter_mut().zip(&mut right.columns) {
            let kind = common_kind([one.term.kind, other.term.kind])?;
            let padding = Padding::of_choice([&one.term, &other.term]);
            let among = Among::of_choice([&one.term, &other.term], kind);
            for side in [&mut one.term, &mut other.term] {
                let branch = self.as_branch(side.clone(), among)?;
                *side = Term { among, ..self.as_choice(branch, kind, padding)? };
            }
            one.term.not_null &= other.term.not_null;
            one.term.is_whole &= other.term.is_whole;
            if word != "UNION ALL" {
                check_comparable(&one.term)?;
            }
        }
        // A chain of unions stays flat, unless a cast comes between.
        let is_uncast = left.columns.iter().all(|column| column.term.origin == Origin::Column);
        let first = left.union.take().filter(|_| is_uncast).unwrap_or_else(|| left.render());
        let sql = format!("{first} {word} {}", right.render());
        self.charge(sql.len()).map(|()| (sql, left.columns))
    }

    /// The same rows, from a query whose columns may still be changed.
    pub(super) fn open(&mut self, select: Select) -> Select {
        if select.is_open { select } else { self.wrap(select) }
    }

    /// `SELECT … FROM (select)`. A constant without a type stays outside, where it can yet get one.
    pub(super) fn wrap(&mut self, select: Select) -> Select {
        let alias = self.alias();
        let mut columns = columns_of(&alias, &select.columns);
        for (outer, inner) in columns.iter_mut().zip(&select.columns) {
            if inner.term.kind == Kind::Unknown {
                outer.term = inner.term.clone();
            }
        }
        Select::new(columns, format!(" FROM ({}) AS {alias}", select.render()))
    }

    /// A query for `FROM` or `WITH`, with a type for every column.
    pub(super) fn table_query(&mut self, query: &Query) -> Result<Select> {
        let random_values = self.counts.random_values;
        let constants = self.folding.constant_results;
        self.expect_results(Some(Results::Inlined));
        let select = self.optional(|it| it.query(query))?;
        self.folding.has_constant_column |= constants != self.folding.constant_results;
        let mut select = self.settled(select)?;
        // This stops SQLite from computing a column again at each use.
        if random_values != self.counts.random_values {
            select = self.open(select);
            select.tail += " LIMIT -1 OFFSET 0";
        }
        Ok(select)
    }

    pub(super) fn settled(&mut self, mut select: Select) -> Result<Select> {
        for column in &mut select.columns {
            column.term = self.settle(column.term.clone())?;
        }
        Ok(select)
    }

    pub(super) fn scalar_subquery(&mut self, query: &Query) -> Result<Term> {
        let select = self.query(query)?;
        let select = self.settled(select)?;
        let [Column { name, term, .. }] = &select.columns[..] else {
            return rejected(state::SYNTAX, "subquery must return only one column");
        };
        self.subquery_label.clone_from(name);
        let sql = match select.is_single {
            true => format!("({})", select.render()),
            false => format!("(SELECT pg_only(c0) FROM ({}))", select.render()),
        };
        Ok(term.chosen_by(sql))
    }

    fn select(
        &mut self,
        select: &ast::Select,
        keys: &[OrderByExpr],
        locks: &[LockClause],
        results: Option<Results>,
    ) -> Result<Select> {
        clauses::check_select(select)?;
        let groups = match &select.group_by {
            GroupByExpr::Expressions(groups, modifiers) if modifiers.is_empty() => groups,
            _ => return unsupported("this form of GROUP BY"),
        };
        refuse_any(&[
            (matches!(select.distinct, Some(Distinct::On(_))) && self.is_stored, "DISTINCT ON"),
            (!select.named_window.is_empty() && !self.is_stored, "a named window"),
        ])?;
        let (depth, aliases) =
            (self.scopes.len(), self.audit.as_ref().map_or(0, |it| it.aliases.len()));
        if let Some(audit) = &mut self.audit {
            audit.aliases.extend(select.projection.iter().filter_map(|item| match item {
                SelectItem::ExprWithAlias { alias, .. } => Some((depth, alias.value.clone())),
                _ => None,
            }));
        }
        let first = self.items.len();
        let (from, scope) = self.from(&select.from)?;
        self.note_locks(locks, first)?;
        locks.iter().try_for_each(|lock| check_locked(lock, &scope, select.selection.as_ref()))?;
        self.scopes.push(Scope { uses: Uses::new(!groups.is_empty()), ..scope });
        let aggregates = self.counts.aggregates;
        let is_set = |item: &&SelectItem| {
            matches!(item, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
                if set_call(expr).is_some())
        };
        let count = select.projection.iter().filter(is_set).count();
        let mut sets = (count > 0).then(|| Sets { alias: self.alias(), count, lists: Vec::new() });
        let mut columns = self.select_list(&select.projection, sets.as_mut())?;
        let from = match sets.as_ref().and_then(Sets::source) {
            Some(set) if from.is_empty() => set,
            Some(set) => format!("{from} CROSS JOIN {set}"),
            None => from,
        };
        let is_aggregate = aggregates != self.counts.aggregates;
        let is_plain = !is_aggregate && count == 0 && groups.is_empty() && keys.is_empty();
        let results = if is_plain && select.distinct.is_none() {
            results
        } else {
            self.results_apart(results)
        };
        self.plan_results(&mut columns, results);
        let mut tail = if from.is_empty() { from } else { format!(" FROM {from}") };
        let uses = self.own_uses().count();
        tail += &self.filter("WHERE", select.selection.as_ref())?;
        let group = |key| self.group_key(key, &columns);
        let (group_keys, grouped): (Vec<_>, Vec<_>) =
            groups.iter().map(group).collect::<Result<_>>()?;
        self.own_uses().excuse(uses);
        if !groups.is_empty() {
            tail += &format!(" GROUP BY {}", group_keys.join(", "));
        }
        tail += &self.clause("HAVING", select.having.as_ref())?;
        for (at, ast::NamedWindowDefinition(name, window)) in select.named_window.iter().enumerate()
        {
            let ast::NamedWindowExpr::WindowSpec(spec) = window else {
                return unsupported("this named window");
            };
            tail += &format!(
                "{} {name} AS {}",
                if at == 0 { " WINDOW" } else { "," },
                self.over(spec)?
            );
        }
        let firsts = match &select.distinct {
            Some(Distinct::On(on)) => Some(self.firsts(on, keys, &columns)?),
            _ => None,
        };
        tail += &self.order(if firsts.is_some() { &[] } else { keys }, &columns)?;
        let is_distinct = select.distinct == Some(Distinct::Distinct);
        for key in keys.iter().filter(|_| is_distinct) {
            self.check_is_result(&key.expr, &select.projection, &columns)?;
        }
        let scope = self.scopes.pop().unwrap_or_default();
        if let Some(audit) = &mut self.audit {
            audit.aliases.truncate(aliases);
        }
        let is_whole = select.having.is_some() || aggregates != self.counts.aggregates;
        // PostgreSQL makes the sets after the groups and the windows.
        let has_window =
            || columns.iter().map(|it| &it.term.sql).chain([&tail]).any(|it| it.contains(" OVER "));
        if count > 0 && (is_whole || firsts.is_some() || !groups.is_empty() || has_window()) {
            return unsupported("a function that gives rows, beside groups or windows,");
        }
        if is_whole || !groups.is_empty() {
            check_grouped(scope, &grouped)?;
        }
        if is_whole && !is_aggregate && groups.is_empty() {
            return unsupported("an aggregate query with no aggregate in its results");
        }
        if is_distinct {
            columns.iter().try_for_each(|column| check_comparable(&column.term))?;
        }
        let select = Select {
            head: if is_distinct { "SELECT DISTINCT" } else { "SELECT" }.to_owned(),
            is_open: !is_distinct && groups.is_empty(),
            is_single: select.from.is_empty() && count == 0 || is_aggregate && groups.is_empty(),
            ..Select::new(columns, tail)
        };
        match firsts {
            Some(firsts) => self.keep_firsts(select, firsts),
            None => Ok(select),
        }
    }

    fn own_uses(&mut self) -> &mut Uses {
        &mut self.scopes.last_mut().expect("the query has put its scope there").uses
    }

    /// Under `DISTINCT`, a row has no other value to be sorted by.
    fn check_is_result(
        &mut self,
        key: &Expr,
        items: &[SelectItem],
        results: &[Column],
    ) -> Result<()> {
        let is_written = items.iter().any(|item| {
            matches!(item, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
                if bare(expr) == bare(key))
        });
        if is_written || place(key, results)?.is_some() {
            return Ok(());
        }
        let key = self.term(key)?;
        match results.iter().any(|it| it.term.sql == key.sql) {
            true => Ok(()),
            false => rejected("42P10", "SELECT DISTINCT can be sorted only by its results"),
        }
    }

    /// Here a bare name is first a column of the input, and only then one of the results.
    fn group_key(&mut self, key: &Expr, results: &[Column]) -> Result<(String, Term)> {
        let is_input = match bare(key) {
            Expr::Identifier(name) => self.is_local(&folded(name)?),
            _ => false,
        };
        let (sql, term) = match if is_input { None } else { place(key, results)? } {
            Some(at) => ((at + 1).to_string(), results[at].term.clone()),
            None => self.term(key).map(|term| (as_key(&term), term))?,
        };
        self.audit_key(key, &term, results)?;
        check_comparable(&term).map(|()| (sql, term))
    }

    pub(super) fn order(&mut self, keys: &[OrderByExpr], results: &[Column]) -> Result<String> {
        let mut sql = String::new();
        for key in keys {
            let (text, term) = self.sort_key(&key.expr, results)?;
            sql += if sql.is_empty() { " ORDER BY " } else { ", " };
            sql += &(text + &self.direction(key, &term, results)?);
        }
        Ok(sql)
    }

    /// Its text after `ORDER BY`, and its value.
    pub(super) fn sort_key(&mut self, key: &Expr, results: &[Column]) -> Result<(String, Term)> {
        match place(key, results)? {
            Some(at) => Ok(((at + 1).to_string(), results[at].term.clone())),
            None => self.term(key).map(|term| (as_key(&term), term)),
        }
    }

    /// What follows a key. PostgreSQL sorts NULL as the greatest value, and SQLite as the least.
    pub(super) fn direction(
        &mut self,
        key: &OrderByExpr,
        term: &Term,
        results: &[Column],
    ) -> Result<String> {
        clauses::check_key(key)?;
        check_sortable(term)?;
        self.audit_key(&key.expr, term, results)?;
        let descends = match key.options.sort {
            Some(OrderBySort::Using(_)) => return unsupported("ORDER BY … USING"),
            ref sort => *sort == Some(OrderBySort::Desc),
        };
        let nulls = match key.options.nulls_first.unwrap_or(descends) {
            _ if term.not_null => "",
            true => " NULLS FIRST",
            false => " NULLS LAST",
        };
        Ok(format!("{}{nulls}", if descends { " DESC" } else { "" }))
    }

    fn limit(&mut self, query: &Query, select: &mut Select) -> Result<()> {
        let one = Expr::value(ast::Value::Number("1".to_owned(), false));
        let (mut limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by: _ }) => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => return rejected(state::SYNTAX, "LIMIT #,# syntax is not supported"),
        };
        if let Some(fetch) = &query.fetch {
            refuse_any(&[(fetch.with_ties || fetch.percent, "FETCH … WITH TIES")])?;
            limit = Some(fetch.quantity.as_ref().unwrap_or(&one));
        }
        let mut count = |expr: Option<&Expr>, is_limit: bool| {
            let (if_null, state, message) = match is_limit {
                true => {
                    ("-1", "2201W", "LIMIT must not be negative: for no limit, write LIMIT ALL")
                }
                false => ("0", "2201X", "OFFSET must not be negative"),
            };
            let Some(expr) = expr else { return Ok(if_null.to_owned()) };
            let term = self.term(expr)?;
            let term = self.convert(term, Type::Int8, Context::Assignment)?;
            match term.origin {
                Origin::Constant(meshrow_api::Value::Integer(..0)) => rejected(state, message),
                Origin::Constant(meshrow_api::Value::Integer(_)) => Ok(term.sql),
                _ => {
                    self.differs(|| "a LIMIT or an OFFSET that is no plain number".into());
                    Ok(format!("coalesce(pg_count({}), {if_null})", term.sql))
                }
            }
        };
        if limit.is_some() || offset.is_some() {
            let limit = count(limit, true)?;
            select.is_single |= limit == "1";
            select.tail += &format!(" LIMIT {limit}");
        }
        if offset.is_some() {
            select.tail += &format!(" OFFSET {}", count(offset, false)?);
        }
        Ok(())
    }

    /// The clause, with a space after it. Its names stay in view for the caller to remove.
    pub(super) fn with(&mut self, with: Option<&With>) -> Result<String> {
        let Some(with) = with else { return Ok(String::new()) };
        let (mut definitions, outer) = (Vec::new(), self.with_queries.len());
        for (at, cte) in with.cte_tables.iter().enumerate() {
            clauses::check_with_query(cte)?;
            let name = folded(&cte.alias.name)?;
            if self.with_queries[outer..].iter().any(|it| it.name == name) {
                return rejected(
                    "42712",
                    format!("WITH query \"{name}\" specified more than once"),
                );
            }
            let (known, alias) = (self.with_queries.len(), self.alias());
            // Under RECURSIVE, these names hide tables before their queries are translated.
            for later in with.cte_tables[at..].iter().rev().filter(|_| with.recursive) {
                let name = folded(&later.alias.name)?;
                self.with_queries.push(WithQuery {
                    name,
                    alias: alias.clone(),
                    columns: None,
                    part: None,
                });
            }
            let random_values = self.counts.random_values;
            let mark = self.mark();
            let (sql, mut columns) = self.optional(|it| it.with_query(cte, with.recursive))?;
            if cte.materialized == Some(ast::CteAsMaterialized::Materialized) {
                self.optional(|it| it.plan_results(&mut columns, None));
            }
            let part = self.set_aside(mark, None);
            // Otherwise SQLite runs it again for each row of a query that a subquery depends on.
            let once =
                if random_values == self.counts.random_values { "" } else { "MATERIALIZED " };
            self.with_queries.truncate(known);
            let columns = Some(renamed(columns, &cte.alias)?);
            definitions.push(format!("{alias} AS {once}({sql})"));
            self.with_queries.push(WithQuery { name, alias, columns, part });
        }
        Ok(format!("WITH {} ", definitions.join(", ")))
    }

    fn with_query(&mut self, cte: &Cte, may_recur: bool) -> Result<(String, Vec<Column>)> {
        let Query { with, body, order_by, limit_clause, fetch, .. } = &*cte.query;
        let is_bare =
            with.is_none() && order_by.is_none() && limit_clause.is_none() && fetch.is_none();
        match &**body {
            SetExpr::SetOperation { left, op: op @ SetOperator::Union, set_quantifier, right }
                if may_recur && is_bare =>
            {
                let first = self.body(left)?;
                let mut first = self.settled(first)?;
                for Column { term, .. } in &mut first.columns {
                    (term.not_null, term.is_whole) = (false, false);
                }
                let own = self.with_queries.last_mut().expect("the caller put its name there");
                own.columns = Some(renamed(first.columns.clone(), &cte.alias)?);
                let kinds: Vec<_> = first.columns.iter().map(|column| column.term.kind).collect();
                let next = self.body(right)?;
                let is_open = next.is_open;
                let (sql, columns) = self.combine(first, (op, set_quantifier), next)?;
                let stays = |(column, kind): (&Column, &Kind)| {
                    let is_integer = |kind: Kind| kind.known().is_some_and(Type::is_integer);
                    let is_wide = [column.term.kind, *kind].contains(&Type::WideInt4.into());
                    column.term.kind == *kind
                        || is_wide && is_integer(column.term.kind) && is_integer(*kind)
                };
                match is_open && columns.iter().zip(&kinds).all(stays) {
                    true => Ok((sql, columns)),
                    false => {
                        unsupported("a recursive query that groups, sorts or changes its types")
                    }
                }
            }
            SetExpr::SetOperation { .. }
                if may_recur && with.is_none() && limit_clause.is_some() =>
            {
                match self.table_query(&cte.query) {
                    Ok(select) => Ok((select.render(), select.columns)),
                    Err(_) => rejected(state::NOT_SUPPORTED, "LIMIT in a recursive query"),
                }
            }
            _ => self.table_query(&cte.query).map(|select| (select.render(), select.columns)),
        }
    }
}
