//! Parses a `SELECT`: its `WITH` clause, compounds and result columns.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use super::enclosure::{Enclosure, Shape};
use super::flow::{Id, Role, Value};
use super::reader::{Read, Reader, Unread};
use super::relations::{Column, Columns, Scope};
use super::trace::{Shown, Starred};
use crate::quote;

/// SQLite's limit on the columns of a result.
const MAX_COLUMNS: usize = 2_000;
/// The work of making a column, against that of looking at one.
pub(super) const COLUMN_WORK: usize = 500;
/// The work of copying one byte of a name.
pub(super) const BYTE_WORK: usize = 4;
/// What ends a list of results, or a join's condition. None can be a name.
const CLAUSES: &[&str] = &[
    ")",
    ";",
    "EXCEPT",
    "GROUP",
    "HAVING",
    "INTERSECT",
    "LIMIT",
    "ON",
    "ORDER",
    "RETURNING",
    "UNION",
    "WHERE",
];
pub(super) const JOINS: &[&str] = &["CROSS", "FULL", "INNER", "LEFT", "NATURAL", "OUTER", "RIGHT"];
const NO_ALIASES: &[&str] = &["FROM", "INDEXED", "JOIN", "NOT", "USING"];

/// A column of a query's result.
#[derive(Clone)]
pub(super) struct Output {
    pub value: Id,
    /// Its alias, or the column that it shows. Otherwise its text names it.
    pub name: Option<Arc<str>>,
    pub site: Range<usize>,
}

/// What stands for columns that the text does not list.
pub(super) enum Unlisted {
    Asterisk,
    /// The table after `IN`.
    Table,
    /// A query whose results are converted around it.
    Query(Box<Enclosure>),
    /// A view that is joined by `USING`. Without an alias, it needs its name as one.
    View {
        has_alias: bool,
    },
}

pub(super) struct Star {
    pub site: Range<usize>,
    pub form: Unlisted,
    pub columns: Vec<StarColumn>,
    /// None of its columns is unknown.
    pub is_complete: bool,
}

/// A value with its name, and a way to refer to it.
pub(super) type StarColumn = (Id, Arc<str>, String);

/// A place where a query reads a table or a view.
pub(super) struct Named {
    /// In lower case.
    pub name: String,
    pub site: Range<usize>,
    /// It is in a `FROM` clause, where its columns go by this name.
    pub lacks_alias: bool,
}

/// A query of a `WITH` clause. As in SQLite, it is read where it is first used.
pub(super) struct Cte {
    name: String,
    /// The place of its name.
    place: usize,
    names: Option<Vec<String>>,
    body: usize,
    /// How many such queries it can see.
    reach: usize,
    is_open: bool,
    is_recursive: bool,
    columns: Option<Columns>,
}

impl Reader<'_> {
    pub fn sees_query(&self) -> bool {
        self.peek(0).is_any(&["SELECT", "VALUES", "WITH"])
    }

    pub fn with(&mut self) -> Read {
        if !self.eat(&["WITH"]) {
            return Ok(());
        }
        let sees_all = self.eat(&["RECURSIVE"]) || !self.is_postgres();
        let ctes = self.list(|it| {
            let (place, name, names) = (it.at, it.name()?.to_ascii_lowercase(), it.names()?);
            it.expect("AS")?;
            let _ = (it.eat(&["NOT"]), it.eat(&["MATERIALIZED"]));
            let body = it.sees(&["("]).then_some(it.at + 1).ok_or(Unread)?;
            it.skip();
            let (reach, is_open, is_recursive, columns) = Default::default();
            it.note(|trace| _ = trace.relations.insert(place, Some(place)));
            Ok(Cte { name, place, names, body, reach, is_open, is_recursive, columns })
        })?;
        let new = self.ctes.len()..self.ctes.len() + ctes.len();
        let placed = |(at, cte)| Cte { reach: if sees_all { new.end } else { at }, ..cte };
        self.ctes.extend(new.clone().zip(ctes).map(placed));
        // PostgreSQL reads each where it stands, also if nothing uses it.
        let is_postgres = self.is_postgres();
        new.filter(|_| is_postgres).try_for_each(|at| self.cte_columns(at).map(drop))
    }

    fn is_postgres(&self) -> bool {
        self.trace.as_ref().is_some_and(|trace| trace.is_postgres)
    }

    /// The columns of the table, view or `WITH` query whose name comes next, and that name.
    pub fn relation(&mut self) -> Read<(String, Option<Columns>)> {
        let (start, (name, is_qualified)) = (self.at, self.table_name()?);
        self.spend(self.ctes.len())?;
        let last = self.at - 1;
        let is_spelt = |it: &Cte| {
            !self.is_postgres() || self.tokens[it.place].folded() == self.tokens[last].folded()
        };
        let found =
            self.ctes.iter().rposition(|it| !is_qualified && it.name == name && is_spelt(it));
        let definition = found.map(|at| self.ctes[at].place);
        self.note(|trace| _ = trace.relations.insert(last, definition));
        let Some(at) = found else {
            let columns = self.relations.find(&name);
            if self.relations.columns.contains_key(&name) {
                self.named.push(Named {
                    name: name.clone(),
                    site: start..self.at,
                    lacks_alias: false,
                });
            }
            return Ok((name, columns));
        };
        Ok((name, self.cte_columns(at)?))
    }

    fn cte_columns(&mut self, at: usize) -> Read<Option<Columns>> {
        self.ctes[at].is_recursive |= self.ctes[at].is_open;
        if !self.ctes[at].is_open && self.ctes[at].columns.is_none() {
            self.ctes[at].is_open = true;
            self.read_cte(at)?;
            self.ctes[at].is_open = false;
        }
        Ok(self.ctes[at].columns.clone())
    }

    /// A recursive query is read again until it has seen the natures of its own columns.
    fn read_cte(&mut self, at: usize) -> Read {
        let natures = |it: &Columns| it.iter().map(|column| column.nature).collect::<Vec<_>>();
        loop {
            let Cte { body, reach, .. } = self.ctes[at];
            let unseen = self.ctes.split_off(reach);
            self.spend(unseen.len())?;
            let outputs = self.elsewhere(body, |it| it.subquery(true))?;
            self.ctes.extend(unseen);
            let columns = self.columns(&outputs, self.ctes[at].names.clone().as_deref())?;
            let before = self.ctes[at].columns.replace(columns.clone());
            if !self.ctes[at].is_recursive
                || before.as_ref().map(natures) == Some(natures(&columns))
            {
                return Ok(());
            }
            self.spend(self.tokens.len())?;
        }
    }

    /// A query's results as the columns of a table, with the names that SQLite gives those.
    pub fn columns(&mut self, outputs: &[Output], names: Option<&[String]>) -> Read<Columns> {
        let (mut taken, mut columns) = (HashSet::new(), Vec::new());
        for (at, output) in outputs.iter().enumerate() {
            let text = || crate::lexer::render(&self.tokens[output.site.clone()]).into();
            let listed = names.and_then(|names| names.get(at)).map(|name| name.as_str().into());
            let own: Arc<str> = listed.or(output.name.clone()).unwrap_or_else(text);
            let mut name = own.clone();
            for copy in 1.. {
                self.spend(COLUMN_WORK + BYTE_WORK * name.len())?;
                if taken.insert(name.to_ascii_lowercase()) {
                    break;
                }
                name = format!("{own}:{copy}").into();
            }
            columns.push(self.column_for(name, output.value));
        }
        Ok(columns.into())
    }

    /// A query and the parenthesis that closes it.
    pub fn subquery(&mut self, shows_names: bool) -> Read<Vec<Output>> {
        let outputs = self.query(shows_names)?;
        self.expect(")").map(|()| outputs)
    }

    /// With `shows_names`, something may go by the names of its columns.
    pub fn query(&mut self, shows_names: bool) -> Read<Vec<Output>> {
        self.nested(|it| {
            let (outer, start, mut shape) = (it.ctes.len(), it.at, Shape::default());
            it.with()?;
            let (mut arms, mut compares) = (vec![it.arm(shows_names, &mut shape)?], false);
            while it.eat_any(&["UNION", "INTERSECT", "EXCEPT"]) {
                compares |= !it.tokens[it.at - 1].is("UNION");
                shape.merges |= !it.eat(&["ALL"]);
                shape.ends_with_union = it.tokens[it.at - 1].is("UNION");
                it.scopes.pop();
                arms.push(it.arm(false, &mut shape)?);
            }
            (shape.arms_end, shape.is_compound) = (it.at, arms.len() > 1);
            it.spend(arms.len() * arms[0].len())?;
            let mut outputs = arms[0].clone();
            for (at, output) in outputs.iter_mut().enumerate().filter(|_| arms.len() > 1) {
                let values: Vec<_> = arms.iter().filter_map(|it| Some(it.get(at)?.value)).collect();
                output.value = it.flow.choice(0..0, &values);
                it.flow.values[output.value].is_reused = it.sees(&["ORDER", "BY"]);
                for arm in Vec::from_iter(it.flow.arms(output.value)) {
                    it.flow.values[arm].is_in_compound = true;
                }
                if shape.merges || it.sees(&["ORDER", "BY"]) {
                    it.flow.collate(output.value);
                }
                if shape.merges {
                    it.flow.sort_by(output.value, !compares);
                }
            }
            it.order_and_limit(&outputs, if arms.len() > 1 { &arms } else { &[] })?;
            it.scopes.pop();
            it.ctes.truncate(outer);
            it.shape = Shape { site: start..it.at, ..shape };
            Ok(outputs)
        })
    }

    /// One `SELECT` or `VALUES`. It leaves its scope open.
    fn arm(&mut self, shows_names: bool, shape: &mut Shape) -> Read<Vec<Output>> {
        self.scopes.push(Scope::default());
        if self.eat(&["VALUES"]) {
            return self.rows(shape);
        }
        let start = self.at;
        self.expect("SELECT")?;
        let is_distinct = self.sees(&["DISTINCT"]);
        self.eat_any(&["DISTINCT", "ALL"]);
        shape.is_distinct |= is_distinct;
        let outputs = self.list_and_from(|it| {
            it.outputs(shows_names).inspect(|_| shape.lists.push(start..it.at))
        })?;
        for output in outputs.iter().filter(|_| is_distinct) {
            self.flow.sort_by(output.value, true);
            self.flow.collate(output.value);
        }
        self.clause("WHERE")?;
        if self.eat(&["GROUP", "BY"]) {
            self.sort_terms(&outputs, false)?;
        }
        self.clause("HAVING")?;
        if self.eat(&["WINDOW"]) {
            self.list(|it| it.name().and_then(|_| it.expect("AS")).and_then(|()| it.window()))?;
        }
        Ok(outputs)
    }

    fn rows(&mut self, shape: &mut Shape) -> Read<Vec<Output>> {
        let mut columns: Vec<Vec<Id>> = Vec::new();
        self.list(|it| {
            let start = it.at;
            it.expect("(")?;
            let row = it.list(Self::expression)?;
            shape.lists.push(start..it.at);
            columns.resize(columns.len().max(row.len().min(MAX_COLUMNS + 1)), Vec::new());
            columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
            it.expect(")")
        })?;
        let output = |(at, values): (usize, &Vec<Id>)| {
            let name = Some(format!("column{}", at + 1).into());
            Output { value: self.flow.choice(0..0, values), name, site: 0..0 }
        };
        Ok(columns.iter().enumerate().map(output).collect())
    }

    /// Reads a list of results or assignments after the `FROM` clause that follows it, if any.
    pub fn list_and_from<T>(&mut self, list: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        let start = self.at;
        while !self.sees_clause() && !self.sees(&["FROM"]) {
            if !self.eat(&["DISTINCT", "FROM"]) {
                self.skip();
            }
        }
        let (end, mut conditions) = (self.at, Vec::new());
        if self.eat(&["FROM"]) {
            // Its subqueries cannot see their neighbours.
            let mut scope = self.scopes.pop().unwrap_or_default();
            self.joins(&mut scope, &mut conditions)?;
            self.scopes.push(scope);
        }
        let whole = |it: &Self, end| if it.at == end { Ok(()) } else { Err(Unread) };
        let listed =
            self.elsewhere(start, |it| list(it).and_then(|x| whole(it, end).map(|()| x)))?;
        for Range { start, end } in conditions {
            let is_condition = self.tokens[start - 1].is("ON");
            let read = if is_condition { Self::condition } else { Self::operand };
            self.elsewhere(start, |it| read(it).and_then(|_| whole(it, end)))?;
        }
        Ok(listed)
    }

    pub fn sees_clause(&self) -> bool {
        self.peek(0).is_any(CLAUSES)
            || self.sees(&["WINDOW"]) && self.sees_name(1) && self.peek(2).is("AS")
    }

    pub(super) fn alias(&mut self, is_table: bool) -> Read<Option<String>> {
        let next = self.peek(0);
        let is_other = next.is_any(NO_ALIASES) || is_table && next.is_any(JOINS);
        let is_bare = self.sees_name(0) && !is_other && !self.sees_clause();
        (self.eat(&["AS"]) || is_bare).then(|| self.name()).transpose()
    }

    pub(super) fn column_for(&self, name: Arc<str>, origin: Id) -> Column {
        let Value { nature, places, .. } = self.flow.values[origin];
        Column { name, nature, places, origin: Some(origin) }
    }

    /// A use of a column at these tokens.
    pub fn mention(&mut self, column: &Column, site: Range<usize>) -> Id {
        let value = self.flow.add(column.nature, Role::Name, site, column.origin.as_slice());
        self.flow.values[value].places = column.places;
        value
    }

    /// A list of results. Their aliases join the scope.
    pub fn outputs(&mut self, shows_names: bool) -> Read<Vec<Output>> {
        let (mut outputs, mut aliases) = (Vec::new(), Vec::new());
        self.list(|it| {
            let start = it.at;
            let has_table = it.sees_name(0) && it.peek(1).is(".") && it.peek(2).is("*");
            if has_table || it.sees(&["*"]) {
                let table = has_table.then(|| it.peek(0).unquoted());
                it.at += if has_table { 3 } else { 1 };
                let scope = it.scopes.pop().unwrap_or_default();
                outputs.extend(it.star(
                    &scope,
                    table.as_deref(),
                    start..it.at,
                    Unlisted::Asterisk,
                )?);
                it.scopes.push(scope);
                return if outputs.len() > MAX_COLUMNS { Err(Unread) } else { Ok(()) };
            }
            let value = it.expression()?;
            let mut output =
                Output { value, name: it.shown_column(value, start), site: start..it.at };
            if let Some(alias) = it.alias(false)? {
                let name = Arc::<str>::from(alias);
                aliases.push(it.column_for(name.clone(), value));
                output.name = Some(name);
            } else if shows_names || output.name.is_some() {
                it.unnamed.push(output.clone());
            }
            let alias = (it.at > output.site.end).then(|| it.at - 1);
            let shown = Shown { site: output.site.clone(), alias, is_named: shows_names };
            it.note(|trace| _ = trace.results.insert(value, shown));
            outputs.push(output);
            Ok(())
        })?;
        self.scope().aliases = aliases;
        Ok(outputs)
    }

    /// The name of the column that the result from `start` on is, if it is no more than that.
    fn shown_column(&self, value: Id, start: usize) -> Option<Arc<str>> {
        let value = Some(&self.flow.values[value]).filter(|it| it.role == Role::Name)?;
        let is_bare = self.tokens[start..value.site.start as usize].iter().all(|it| it.is("("));
        is_bare.then(|| self.tokens[value.site.end as usize - 1].unquoted().into())
    }

    pub fn star(
        &mut self,
        scope: &Scope,
        table: Option<&str>,
        site: Range<usize>,
        form: Unlisted,
    ) -> Read<Vec<Output>> {
        self.spend(scope.width() * (COLUMN_WORK + scope.merged.len()))?;
        let (is_traced, mut starred) =
            (self.trace.is_some() && matches!(form, Unlisted::Asterisk), Vec::new());
        let mut star = Star { site, form, columns: Vec::new(), is_complete: true };
        for source in scope.sources.iter().filter(|it| table.is_none_or(|table| it.is(table))) {
            star.is_complete &= source.columns.is_some();
            let columns: Vec<_> = if table.is_some() {
                source.all().iter().collect()
            } else {
                source.visible().collect()
            };
            for own in columns {
                let merged = scope.merged.iter().rfind(|it| table.is_none() && it.is(&own.name));
                let prefix = source.name.as_ref().filter(|_| merged.is_none());
                let prefix = prefix.map_or(String::new(), |name| quote(name) + ".");
                self.spend(BYTE_WORK * (prefix.len() + own.name.len()))?;
                let value = self.mention(merged.unwrap_or(own), 0..0);
                star.columns.push((value, own.name.clone(), prefix + &quote(&own.name)));
                let source = merged.is_none().then_some(source.place);
                starred.extend(is_traced.then(|| Starred { source, name: own.name.clone() }));
            }
        }
        self.note(|trace| _ = trace.stars.insert(star.site.end - 1, starred));
        let output =
            |it: &(Id, Arc<str>, _)| Output { value: it.0, name: Some(it.1.clone()), site: 0..0 };
        let outputs = star.columns.iter().map(output).collect();
        self.stars.push(star);
        Ok(outputs)
    }
}
