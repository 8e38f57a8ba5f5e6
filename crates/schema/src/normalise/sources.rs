//! Parses a `FROM` clause: its tables, subqueries and joins.

use std::ops::Range;

use meshrow_values::Type;

use super::flow::{Id, Nature};
use super::queries::{BYTE_WORK, COLUMN_WORK, JOINS, Unlisted};
use super::reader::{Read, Reader, Unread};
use super::relations::{Column, Scope, Source};

impl Reader<'_> {
    /// How many tokens the operator of a join has, if one comes next.
    pub(super) fn join_length(&self) -> Option<usize> {
        let words = (0..3).take_while(|&ahead| self.peek(ahead).is_any(JOINS)).count();
        (self.sees(&[","]) || self.peek(words).is("JOIN")).then_some(words + 1)
    }

    /// Adds sources to `scope`. The expressions among them are put in `later`.
    pub(super) fn joins(&mut self, scope: &mut Scope, later: &mut Vec<Range<usize>>) -> Read {
        let mut operator = &self.tokens[..0];
        loop {
            let (first, start) = (scope.sources.len(), self.at - operator.len());
            self.nested(|it| it.source(scope, later))?;
            let has = |word| operator.iter().any(|token| token.is(word));
            let mut names = Vec::new();
            if self.eat(&["ON"]) {
                let start = self.at;
                // The first word can only be a name.
                self.skip();
                while !self.sees_clause() && self.join_length().is_none() {
                    if self.eat(&["."]) || !self.sees(&[";"]) {
                        self.skip();
                    }
                }
                later.push(start..self.at);
            } else if self.eat(&["USING"]) {
                names = self.names()?.ok_or(Unread)?;
            } else if let Some(word) = operator.iter().position(|it| it.is("NATURAL")) {
                let right = scope.sources[first..].iter().flat_map(Source::visible);
                names = right.map(|column| column.name.to_string()).collect();
                let last = self.at - 1;
                self.note(|trace| {
                    let left = || scope.sources[..first].iter().flat_map(Source::visible);
                    let shared = names.iter().filter(|name| left().any(|it| it.is(name)));
                    trace.naturals.insert(start + word, (last, shared.cloned().collect()));
                });
            }
            for name in names {
                self.spend(scope.width() + BYTE_WORK * name.len())?;
                self.open_views(scope, &name)?;
                let keeps = |side| has(side) || has("FULL");
                self.merge(scope, first, &name, [keeps("LEFT"), keeps("RIGHT")]);
            }
            let Some(length) = self.join_length() else { return Ok(()) };
            operator = &self.tokens[self.at..self.at + length];
            self.at += length;
        }
    }

    fn source(&mut self, scope: &mut Scope, later: &mut Vec<Range<usize>>) -> Read {
        let (first, mut site) = (self.at, None);
        let (name, columns, place) = if !self.eat(&["("]) {
            let (name, columns) = self.relation()?;
            site = Some(first..self.at).filter(|_| self.relations.columns.contains_key(&name));
            let place = self.at - 1;
            if self.sees(&["("]) {
                // A function's arguments read as a row.
                let start = self.at;
                self.skip();
                later.extend(Some(start..self.at).filter(|it| it.len() > 2));
            }
            (Some(name), columns, place)
        } else if self.sees_query() {
            let outputs = self.subquery(true)?;
            (None, Some(self.columns(&outputs, None)?), self.at - 1)
        } else {
            let mut inner = Scope::default();
            self.joins(&mut inner, later)?;
            self.expect(")")?;
            let group = self.alias(true)?;
            self.spend(
                inner.sources.len() * (COLUMN_WORK + group.as_ref().map_or(0, String::len)),
            )?;
            let is_nested = group.is_some() || !scope.sources.is_empty();
            self.note(|trace| trace.has_nested_join |= is_nested && inner.sources.len() > 1);
            let grouped = |it: Source| match group {
                Some(_) => Source { group: group.clone(), place: self.at - 1, ..it },
                None => it,
            };
            scope.sources.extend(inner.sources.into_iter().map(grouped));
            scope.merged.extend(inner.merged);
            return Ok(());
        };
        let alias = self.alias(true)?;
        if let Some(named) = self.named.last_mut().filter(|it| it.site.start == first) {
            named.lacks_alias = alias.is_none();
        }
        let site = site.map(|site| (site, alias.is_some()));
        let place = if alias.is_some() { self.at - 1 } else { place };
        self.note(|trace| _ = trace.sources.insert(place));
        scope.sources.push(Source { site, place, ..Source::new(alias.or(name), columns) });
        self.index_hint();
        Ok(())
    }

    /// Takes each view that computes the column `name` for a subquery that selects all of it, so that
    /// a join by that column has a place to convert it.
    fn open_views(&mut self, scope: &mut Scope, name: &str) -> Read {
        let is_computed = |it: &Column| {
            let is_stored = matches!(it.nature, Nature::Typed(_) | Nature::Stored { .. });
            it.is(name) && it.origin.is_none() && !is_stored
        };
        for source in scope.sources.iter_mut().filter(|it| it.visible().any(is_computed)) {
            let Some((site, has_alias)) = source.site.take() else { continue };
            let view = Scope::of(Source::new(None, source.columns.clone()));
            let outputs = self.star(&view, None, site, Unlisted::View { has_alias })?;
            source.columns = Some(self.columns(&outputs, None)?);
        }
        Ok(())
    }

    /// Joins the sources from `first` on to the earlier ones by a column. `keeps` says whether the
    /// left and the right rows stay when they have no partner.
    fn merge(&mut self, scope: &mut Scope, first: usize, name: &str, keeps: [bool; 2]) {
        let (before, after) = scope.sources.split_at_mut(first);
        let Some(own) = before.iter().flat_map(Source::visible).find(|it| it.is(name)) else {
            return;
        };
        let left = scope.merged.iter().rfind(|it| it.is(name)).unwrap_or(own).clone();
        let place = |it: &Source| it.all().iter().position(|column| column.is(name));
        let Some((at, source)) = after.iter_mut().find_map(|it| Some((place(it)?, it))) else {
            return;
        };
        source.hidden.resize(source.all().len(), false);
        source.hidden[at] = true;
        let sides = [&left, &source.all()[at]].map(|column| self.mention(column, 0..0));
        let kind = self.flow.join(sides);
        let is_late = kind.is_some_and(|kind| kind > Type::Date);
        let is_stuck = |side: &Id| {
            let value = &self.flow.values[*side];
            value.nature.fits(Type::Date) && !value.has_parts()
        };
        self.joins_date_to_time |= is_late && sides.iter().any(is_stuck);
        let is_listed = |side: &Id| {
            let value = &self.flow.values[*side];
            value.nature == Nature::Given && !value.has_parts()
        };
        self.joins_function |= kind.is_some() && sides.iter().any(is_listed);
        let [a, b] = sides.map(|side| match (self.flow.nature(side), kind) {
            (nature @ (Nature::Typed(_) | Nature::Stored { .. }), _) | (nature, None) => nature,
            (_, Some(kind)) => Nature::Mixed(kind),
        });
        let nature = match keeps {
            [true, true] => a.or(b),
            [true, false] => a,
            [false, false] if !matches!(b, Nature::Typed(_)) => a,
            [false, _] => b,
        };
        let either = self.flow.choice(0..0, &sides);
        scope.merged.push(Column { nature, ..self.column_for(left.name, either) });
    }
}
