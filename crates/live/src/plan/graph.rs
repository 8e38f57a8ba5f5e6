//! A query's join graph: the tables that one part of it reads, at any depth, and the equalities
//! that a row must satisfy to affect the result.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use meshrow_core::rows::Value;
use meshrow_schema::lexer::{Kind, items, tokenize};
use meshrow_schema::{Affinity, Column, Table};
use meshrow_store::{bound, owned};
use rusqlite::Connection;

use super::order::{self, Order};
use super::select::{Compound, Rows, Select, Shape, Tokens, conjuncts, enclosed, reference};

/// A column of one use of a table.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    /// An index into [`Graph::tables`].
    pub source: usize,
    pub column: &'a Column,
    /// A `LEFT JOIN` may give `NULL` for it.
    optional: bool,
}

/// A row of `place.source` matters only where its `place.column` equals `operand`. The two are
/// compared without conversion, under one collation.
pub struct Equality<'a> {
    pub place: Place<'a>,
    pub operand: Operand<'a>,
}

#[derive(Clone)]
pub enum Operand<'a> {
    /// Any one of these.
    Values(Vec<Value>),
    Column(Place<'a>),
}

/// Columns of one table such that each result row comes from one tuple of their values: the key of a
/// table that every row needs, or what the rows are grouped by.
pub struct Anchor<'a> {
    pub source: usize,
    pub columns: Vec<&'a Column>,
    pub collations: Vec<&'a str>,
    pub is_key: bool,
    /// The number of the `SELECT` that is narrowed to one tuple, and what it calls the columns.
    pub select: usize,
    pub terms: Vec<String>,
}

/// An `IN (SELECT …)` as an `EXISTS`, which SQLite can look up for one row and need not list.
pub struct Lookup {
    pub select: usize,
    /// The bytes of that `SELECT`'s filter that `sql` stands for.
    pub range: Range<usize>,
    pub sql: String,
}

pub struct Graph<'a> {
    pub tables: Vec<&'a Table>,
    pub equalities: Vec<Equality<'a>>,
    pub anchors: Vec<Anchor<'a>>,
    pub lookups: Vec<Lookup>,
    /// A compound in `FROM` has a column whose arms differ in affinity. How that compares depends on
    /// SQLite's plan, so only the query as it was written gives the rows that a fresh one does.
    pub is_plan_dependent: bool,
    pub order: Order,
    /// How many subqueries in expressions enclose what is being read.
    depth: usize,
    params: &'a [Value],
    conn: &'a Connection,
    aggregates: &'a HashSet<String>,
}

/// For each column of a source or a result, the table's column that it shows, if any.
type Shown<'a> = Vec<Option<Place<'a>>>;

/// What names mean in one `SELECT`.
struct Scope<'s, 'a> {
    select: &'s Select<'a>,
    sources: Vec<Shown<'a>>,
    outer: Option<&'s Scope<'s, 'a>>,
}

/// One side of a comparison, and the source that it is from if that is the `SELECT`'s own.
type Side<'a> = (Operand<'a>, Option<usize>);

impl<'a> Scope<'_, 'a> {
    fn column(&self, tokens: Tokens<'_>) -> Option<(Place<'a>, Option<usize>)> {
        let named = reference(tokens)?;
        if let Some((source, column)) = self.select.find(&named) {
            return Some(((*self.sources[source].get(column)?)?, Some(source)));
        }
        // A function's hidden columns and the aliases of result columns come before outer names.
        let is_alias = |item: &super::select::Item| {
            let tokens = tokenize(&item.expression);
            let unmarked = tokens.last().filter(|_| reference(&tokens).is_none());
            let alias = item.alias.clone().or(unmarked.map(|token| token.unquoted()));
            named.0.is_none() && alias.is_some_and(|alias| alias.eq_ignore_ascii_case(&named.1))
        };
        let may_hide = |source: &super::select::Source| {
            matches!(source.rows, Rows::Virtual)
                && named.0.as_ref().is_none_or(|alias| alias.eq_ignore_ascii_case(&source.alias))
        };
        if self.select.items.iter().any(is_alias) || self.select.sources.iter().any(may_hide) {
            return None;
        }
        Some((self.outer?.column(tokens)?.0, None))
    }

    fn own(&self, expression: &str) -> Option<Place<'a>> {
        self.column(&tokenize(expression)).and_then(|(place, source)| source.and(Some(place)))
    }
}

impl<'a> Graph<'a> {
    pub fn of(
        part: &Compound<'a>,
        params: &'a [Value],
        conn: &'a Connection,
        aggregates: &'a HashSet<String>,
    ) -> Self {
        let mut graph = Self::empty(params, conn, aggregates);
        graph.compound(part, None, false);
        graph
    }

    fn empty(params: &'a [Value], conn: &'a Connection, aggregates: &'a HashSet<String>) -> Self {
        Self {
            tables: vec![],
            equalities: vec![],
            anchors: vec![],
            lookups: vec![],
            is_plan_dependent: false,
            order: Order::default(),
            depth: 0,
            params,
            conn,
            aggregates,
        }
    }

    fn compound(
        &mut self,
        compound: &Compound<'a>,
        outer: Option<&Scope<'_, 'a>>,
        is_source: bool,
    ) -> Shown<'a> {
        // For each column, the rules of the tables' columns that the arms show there.
        let (mut shown, mut rules) = (Vec::new(), BTreeMap::<usize, Vec<_>>::new());
        for (at, arm) in compound.arms.iter().enumerate() {
            let mut aside = Self::empty(self.params, self.conn, self.aggregates);
            let (graph, outer) = match compound.chosen {
                Some(chosen) if chosen != at => (&mut aside, None),
                _ => (&mut *self, outer),
            };
            let places = graph.select(arm, outer, compound.chosen == Some(at));
            // `UNION` and its kin keep one of the rows that are equal.
            let chooses = compound.arms.len() > 1 && !compound.is_sum;
            if chooses && !places.iter().all(|place| place.is_some_and(|it| graph.is_exact(it))) {
                graph.order.note(arm, graph.depth > 0);
            }
            for (column, place) in places.iter().enumerate() {
                rules.entry(column).or_default().extend(place.and_then(|it| graph.rules(it)));
            }
            if compound.chosen == Some(at) || compound.arms.len() == 1 {
                shown = places;
            }
        }
        for (column, rules) in rules {
            self.is_plan_dependent |= is_source && rules.iter().any(|it| it.0 != rules[0].0);
            // A compound's column compares as one arm's does only if all the arms agree.
            let agree =
                rules.len() == compound.arms.len() && rules.iter().all(|it| *it == rules[0]);
            if let Some(place) = shown.get_mut(column).filter(|_| !agree) {
                *place = None;
            }
        }
        shown
    }

    /// With `is_part`, each of the part's rows comes from one row of this `SELECT`.
    fn select(
        &mut self,
        select: &Select<'a>,
        outer: Option<&Scope<'_, 'a>>,
        is_part: bool,
    ) -> Shown<'a> {
        let mut scope = Scope { select, sources: Vec::new(), outer };
        for source in &select.sources {
            let mut shown = match &source.rows {
                Rows::Table(table) => {
                    let at = self.tables.len();
                    self.tables.push(table);
                    if is_part
                        && select.shape == Shape::Plain
                        && !select.distinct
                        && !source.optional
                    {
                        self.anchors.push(Anchor {
                            source: at,
                            columns: table.key_columns().collect(),
                            collations: table.key.iter().map(|part| &*part.collation).collect(),
                            is_key: true,
                            select: select.number,
                            terms: table
                                .key_columns()
                                .map(|it| source.qualified(&it.name))
                                .collect(),
                        });
                    }
                    let place = |column| Some(Place { source: at, column, optional: false });
                    table.columns.iter().map(place).collect()
                }
                Rows::Nested(nested) => self.compound(nested, outer, true),
                Rows::Virtual => Vec::new(),
            };
            shown.iter_mut().flatten().for_each(|place| place.optional |= source.optional);
            scope.sources.push(shown);
        }
        self.conditions(&scope);
        for (offset, subquery) in &select.subqueries {
            self.depth += 1;
            let shown = self.compound(subquery, Some(&scope), false);
            self.depth -= 1;
            if let (Some(offset), [Some(listed)]) = (offset, &shown[..]) {
                self.membership(&scope, *offset, &subquery.arms[0], *listed);
            }
        }
        let is_exact = |term: &str| scope.own(term).is_some_and(|place| self.is_exact(place));
        if order::matters(select, self.aggregates, is_exact) {
            self.order.note(select, self.depth > 0);
        }

        let groups = select.group_terms().into_iter().filter_map(|it| Some((scope.own(it)?, it)));
        let groups: Vec<_> = groups.collect();
        if is_part && select.shape == Shape::Grouped && !select.distinct {
            self.anchor_groups(select, &groups);
        }
        let passes = |place: &Place| match select.shape {
            Shape::Plain => true,
            Shape::Grouped => groups
                .iter()
                .any(|(it, _)| (it.source, it.column.id) == (place.source, place.column.id)),
            Shape::Total | Shape::Entangled => false,
        };
        select.items.iter().map(|item| scope.own(&item.expression).filter(passes)).collect()
    }

    fn anchor_groups(&mut self, select: &Select, groups: &[(Place<'a>, &str)]) {
        for source in 0..self.tables.len() {
            let is_exact = |place: Place<'a>| self.rules(place).is_some_and(|it| it.1 == "BINARY");
            let own = groups
                .iter()
                .filter(|(it, _)| it.source == source && !it.optional && is_exact(*it));
            let (columns, terms): (Vec<_>, Vec<_>) =
                own.map(|(it, term)| (it.column, (*term).to_owned())).unzip();
            if !columns.is_empty() {
                let (collations, select) = (vec!["BINARY"; columns.len()], select.number);
                self.anchors.push(Anchor {
                    source,
                    columns,
                    collations,
                    is_key: false,
                    select,
                    terms,
                });
            }
        }
    }

    fn conditions(&mut self, scope: &Scope<'_, 'a>) {
        self.condition(scope, &scope.select.filter, |_, _| true);
        for (index, source) in scope.select.sources.iter().enumerate() {
            // The condition of a `LEFT JOIN` removes no row from the tables on its left.
            let holds = |own: usize, other: Option<usize>| {
                own.max(other.unwrap_or(0)) <= index && (own == index || !source.optional)
            };
            self.condition(scope, &source.on, holds);
            for name in &source.using {
                let term = format!("{} = {}", source.qualified(name), meshrow_schema::quote(name));
                self.condition(scope, &term, holds);
            }
        }
    }

    /// Notes the equalities for which `holds` accepts the sources of the two sides.
    fn condition(
        &mut self,
        scope: &Scope<'_, 'a>,
        sql: &str,
        holds: impl Fn(usize, Option<usize>) -> bool,
    ) {
        for term in conjuncts(&tokenize(sql)) {
            let Some((left, right)) = self.sides(scope, term) else { continue };
            for (one, (operand, other)) in [(left.clone(), right.clone()), (right, left)] {
                if let (Operand::Column(place), Some(own)) = one
                    && holds(own, other)
                {
                    self.add(place, operand);
                }
            }
        }
    }

    fn sides(&self, scope: &Scope<'_, 'a>, term: Tokens<'_>) -> Option<(Side<'a>, Side<'a>)> {
        let side = |tokens: Tokens<'_>| match scope.column(tokens) {
            Some((place, source)) => Some((Operand::Column(place), source)),
            None => Some((Operand::Values(vec![self.constant(tokens)?]), None)),
        };
        let at = term.iter().position(|token| token.is_any(&["=", "==", "IN"]))?;
        let right = if term[at].is("IN") {
            let values = items(enclosed(&term[at + 1..])?).into_iter().map(|it| self.constant(it));
            (Operand::Values(values.collect::<Option<_>>()?), None)
        } else {
            side(&term[at + 1..])?
        };
        Some((side(&term[..at])?, right))
    }

    fn constant(&self, tokens: Tokens<'_>) -> Option<Value> {
        // So a statement is given a value in the stored form of a time, a UUID or a boolean.
        if let [function, open, value, _, kind, _] = tokens
            && function.is_any(&["pg_regular_if_valid", "pg_time_bound"])
            && open.is("(")
        {
            let (value, sql) =
                (self.constant(&[*value])?, format!("SELECT {}(?, {})", function.text, kind.text));
            let converted = |row: &rusqlite::Row| row.get_ref(0).map(owned);
            return self.conn.query_row(&sql, [bound(&value)], converted).ok();
        }
        let [token] = tokens else { return None };
        match token.kind {
            Kind::String => Some(Value::Text(token.unquoted().into())),
            Kind::Number => token.text.parse().ok().map(Value::Integer),
            Kind::Parameter => self.params.get(token.text[1..].parse::<usize>().ok()? - 1).cloned(),
            _ => None,
        }
    }

    /// Takes in `column [NOT] IN (subquery)`, if that is a term of the filter. The subquery starts at
    /// `offset`, and gives the column `listed`.
    fn membership(
        &mut self,
        scope: &Scope<'_, 'a>,
        offset: usize,
        inner: &Select,
        listed: Place<'a>,
    ) -> Option<()> {
        let tokens = tokenize(&scope.select.filter);
        let (term, open) = conjuncts(&tokens)
            .into_iter()
            .find_map(|term| Some((term, term.iter().position(|token| token.offset == offset)?)))?;
        enclosed(&term[open..])?;
        let (name, not) = match &term[..open] {
            [name @ .., not, word] if not.is("NOT") && word.is("IN") => (name, "NOT "),
            [name @ .., word] if word.is("IN") => (name, ""),
            _ => return None,
        };
        let (place, source) = scope.column(name)?;
        // Under `NOT IN`, a `NULL` on either side meets every row of the other.
        let is_never_null = |it: Place| {
            let declared = it.column.not_null && it.column.generated.is_none();
            !it.optional && (declared || self.tables[it.source].is_key(it.column.id))
        };
        let is_exact = not.is_empty() || is_never_null(place) && is_never_null(listed);
        if !is_exact || !self.add(listed, Operand::Column(place)) {
            return None;
        }
        let source = &scope.select.sources[source?];
        let is_hidden = inner.sources.iter().any(|it| it.alias.eq_ignore_ascii_case(&source.alias));
        let (head, joins, condition) = (inner.head(), inner.joins(), inner.condition());
        let equal = format!(
            "{} = {}",
            inner.items[0].expression,
            source.qualified(&name.last()?.unquoted())
        );
        self.lookups.extend((!is_hidden && inner.shape == Shape::Plain).then_some(Lookup {
            select: scope.select.number,
            range: term[0].offset..term.last()?.end(),
            sql: format!(" {not}EXISTS (SELECT {head}{joins} WHERE {condition} AND {equal}) "),
        }));
        Some(())
    }

    /// Notes an equality, unless comparing would convert one of its sides.
    fn add(&mut self, place: Place<'a>, operand: Operand<'a>) -> bool {
        let is_plain = self.rules(place).is_some_and(|own| match &operand {
            Operand::Values(values) => values.iter().all(|value| keeps(own.0, value)),
            Operand::Column(other) => {
                other.source != place.source && Some(own) == self.rules(*other)
            }
        });
        self.equalities.extend(is_plain.then_some(Equality { place, operand }));
        is_plain
    }

    /// Whether values of the column that are equal are the same, unlike `1` and `1.0`.
    fn is_exact(&self, place: Place<'a>) -> bool {
        self.rules(place).is_some_and(|it| it.0 != Affinity::None && it.1 == "BINARY")
    }

    /// What SQLite converts a value to before it compares it with a column, and the collation.
    fn rules(&self, Place { source, column, .. }: Place<'a>) -> Option<(Affinity, &'static str)> {
        let table = self.tables[source];
        let name = match table.id {
            crate::members::MEMBERS => c"BINARY".into(),
            _ => self.conn.column_metadata(None, &*table.name, &*column.name).ok()?.1?,
        };
        let known = ["BINARY", "NOCASE", "RTRIM"];
        let collation =
            known.into_iter().find(|it| it.as_bytes().eq_ignore_ascii_case(name.to_bytes()))?;
        match table.affinity(column) {
            Affinity::Real => Some((Affinity::Numeric, collation)),
            other => Some((other, collation)),
        }
    }
}

fn keeps(affinity: Affinity, value: &Value) -> bool {
    match (affinity, value) {
        (Affinity::Text, Value::Integer(_) | Value::Real(_)) => false,
        // Text with any other letter in it is not a number.
        (Affinity::Numeric, Value::Text(text)) => {
            let mut before_nul = text.iter().take_while(|byte| **byte != 0);
            before_nul.any(|byte| byte.is_ascii_alphabetic() && !b"eE".contains(byte))
        }
        _ => true,
    }
}
