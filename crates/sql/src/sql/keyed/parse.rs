//! Reads the few forms of statement that need no engine. SQLite must accept the text too.
//!
//! ```text
//! INSERT [OR REPLACE | OR IGNORE] INTO t [(c, …)] VALUES (v, …), …
//!     [ON CONFLICT [(c, …)] DO NOTHING | DO UPDATE SET c = v, … [WHERE test AND …]]
//! UPDATE t SET c = v, … WHERE k = x AND … [AND test …]
//! DELETE FROM t WHERE k = x AND … [AND test …]
//! each of these [RETURNING * | v [AS name], …]
//! v: an x, or any expression without a subquery
//! test: a column or excluded.c, then one of = <> < <= > >=, and then x
//! x: a parameter, a literal, a column, excluded.c, x + x, x - x, (x), CAST(x AS BLOB), unhex(x), a call of
//!    one of PostgreSQL's functions, or (SELECT c FROM u WHERE k = x AND …)
//! ```

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::rows::{TableId, Value};
use meshrow_model::{self as model, Params};
use meshrow_schema::lexer::{Kind, Token, starts_with, tokenize};
use meshrow_schema::{Affinity, Catalog};
use meshrow_values::Scalar;

use super::footprint::Cells;
use super::formula::Calculator;
use super::rules::{Rules, literal};
use crate::rows::layout::Layout;
use crate::sql::pitfalls;

/// Bare, these are not names, or not always.
const WORDS: &[&str] = &[
    "ALL",
    "DISTINCT",
    "NOT",
    "NULL",
    "TRUE",
    "FALSE",
    "CURRENT_DATE",
    "CURRENT_TIME",
    "CURRENT_TIMESTAMP",
];

const SIGNS: &[(&str, &[Ordering])] = &[
    ("=", &[Equal]),
    ("==", &[Equal]),
    ("<>", &[Less, Greater]),
    ("!=", &[Less, Greater]),
    ("<", &[Less]),
    ("<=", &[Less, Equal]),
    (">", &[Greater]),
    (">=", &[Greater, Equal]),
];
/// Outside parentheses, these end an expression.
const ENDS: &[&str] = &[",", ")", ";", "AS", "FROM", "ON", "RETURNING", "WHERE"];
/// No statement with more is planned, which bounds the depth of its terms.
const MAX_NESTING: usize = 32;
/// More would push each other out of the cache of compiled statements.
const MAX_FORMULAS: usize = 16;
const MAX_FORMULA_TOKENS: usize = 400;

/// Columns are given by their positions in their table's layout.
pub struct Plan {
    pub(super) table: Arc<Layout>,
    /// The name of each, unless it is a question mark.
    pub(super) parameters: Vec<Option<String>>,
    /// Those that it reads as JSON.
    pub(super) json_parameters: Vec<usize>,
    pub(super) verb: Verb,
    /// What a row that it finds must pass, and what that row then gets.
    pub(super) tests: Vec<Test>,
    pub(super) sets: Vec<(usize, Term)>,
    /// For each column, whether it is among those.
    pub(super) assigned: Vec<bool>,
    /// The cells of a row that it finds on which its outcome may rest, and those that it assigns.
    pub(super) reads: Cells,
    pub(super) writes: Cells,
    /// What it returns of each changed row, and under which names.
    pub(super) results: Vec<Term>,
    pub(super) columns: Vec<String>,
    /// Whether one of its formulas draws random numbers.
    pub(super) draws: bool,
}

pub(super) enum Verb {
    /// Whole rows.
    Insert(Vec<Vec<Term>>, OnConflict),
    /// Both have the first parts of a key.
    Update(Vec<Term>),
    Delete(Vec<Term>),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OnConflict {
    Fail,
    Replace,
    /// With no assignments, it does nothing.
    Update,
}

#[derive(Clone)]
pub(super) enum Term {
    Parameter(usize),
    Literal(Value),
    Column(usize),
    Excluded(usize),
    /// With the sign of the second.
    Sum(Box<[Term; 2]>, i64),
    AsBlob(Box<Term>),
    Unhex(Box<Term>),
    Call(Scalar, Vec<Term>),
    /// A query for the [`Calculator`], and its parameters.
    Formula(Arc<str>, Vec<Term>),
    /// A column whose value must have its affinity's own type, so that a cast changes nothing.
    Typed(Box<Term>, Affinity),
    /// A column of the row with a whole key.
    Lookup(Arc<Layout>, Vec<Term>, usize),
}

pub(super) struct Test {
    pub sides: [Term; 2],
    /// It holds if the first side compares with the second in one of these ways.
    pub orders: &'static [Ordering],
}

impl Plan {
    /// The value that is given for one of its parameters.
    #[inline]
    pub(super) fn parameter<'a>(&self, params: &'a Params, at: usize) -> Option<&'a model::Value> {
        match params {
            Params::Positional(given) if given.len() == self.parameters.len() => given.get(at),
            Params::Positional(_) => None,
            Params::Named(given) => {
                let name = self.parameters[at].as_deref()?;
                given.get(name).or_else(|| given.get(&name[1..]))
            }
        }
    }

    /// How many rows it names.
    pub fn rows(&self) -> usize {
        if let Verb::Insert(rows, _) = &self.verb { rows.len() } else { 1 }
    }

    /// Whether a formula may read another's result through a column. In SQLite that is more than a
    /// value: fresh JSON has a mark by which the next function embeds it, and a parameter has none.
    fn chains_formulas(&self) -> bool {
        let is_formula = |term: &Term| matches!(term, Term::Formula(..));
        let is_inserted = |at: usize| match &self.verb {
            Verb::Insert(rows, _) => rows.iter().any(|row| row[at].has(is_formula)),
            _ => false,
        };
        let is_excluded = |term: &Term| matches!(term, Term::Excluded(at) if is_inserted(*at));
        let is_assigned = |at: usize| {
            let mut terms = self.sets.iter().filter(|it| it.0 == at).map(|it| &it.1);
            terms.any(|term| term.has(is_formula) || term.has(is_excluded))
        };
        let is_new =
            |term: &Term| matches!(term, Term::Column(at) if is_inserted(*at) || is_assigned(*at));
        self.sets.iter().any(|it| it.1.computes_from(is_excluded))
            || self.results.iter().any(|it| it.computes_from(is_new))
    }
}

impl Term {
    /// Whether it or a part of it is as `is_wanted` asks.
    pub fn has(&self, is_wanted: impl Fn(&Self) -> bool + Copy) -> bool {
        let parts = match self {
            Self::Sum(parts, _) => &parts[..],
            Self::AsBlob(part) | Self::Unhex(part) | Self::Typed(part, _) => {
                std::slice::from_ref(&**part)
            }
            Self::Call(_, parts) | Self::Formula(_, parts) | Self::Lookup(_, parts, _) => parts,
            _ => &[],
        };
        is_wanted(self) || parts.iter().any(|part| part.has(is_wanted))
    }

    /// Whether it has a formula that reads such a term.
    pub fn computes_from(&self, is_wanted: impl Fn(&Self) -> bool + Copy) -> bool {
        self.has(|it| matches!(it, Self::Formula(..)) && it.has(is_wanted))
    }
}

struct Parser<'a> {
    catalog: &'a Catalog,
    tables: &'a mut HashMap<TableId, Rules>,
    rest: &'a [Token<'a>],
    parameters: Vec<Option<String>>,
    target: Option<TableId>,
    nesting: usize,
    formulas: Vec<Arc<str>>,
    /// How many of those draw random numbers.
    draws: usize,
}

pub(super) fn plan(
    catalog: &Catalog,
    tables: &mut HashMap<TableId, Rules>,
    calculator: &mut Calculator,
    sql: &str,
) -> Option<Plan> {
    let tokens = tokenize(sql);
    let mut parser = Parser::new(catalog, tables, &tokens);
    let (table, verb, sets, tests) = parser.statement()?;
    let results = parser.take(&["RETURNING"]).map_or(Some(Vec::new()), |it| it.results(&table))?;
    let Parser { rest, parameters, mut formulas, draws, .. } = parser;
    // A transaction's statements must draw the same numbers on either path, so their order cannot matter.
    (rest.iter().all(|token| token.is(";")) && draws <= 1).then_some(())?;
    formulas.sort();
    formulas.dedup();
    (formulas.len() <= MAX_FORMULAS).then_some(())?;
    formulas.iter().try_for_each(|sql| calculator.columns(sql).map(drop))?;
    let columns = calculator.columns(sql).filter(|it| it.len() == results.len())?;
    let assigned =
        Vec::from_iter((0..table.columns.len()).map(|at| sets.iter().any(|it| it.0 == at)));
    let rules = tables.get(&table.id)?;
    let is_read = |at: usize| {
        let names = |term: &Term| term.has(|it| matches!(it, Term::Column(read) if *read == at));
        tests.iter().flat_map(|it| &it.sides).chain(sets.iter().map(|it| &it.1)).any(names)
            || !assigned[at] && (results.iter().any(names) || rules.weighs(at))
    };
    let cells = |is_among: &dyn Fn(usize) -> bool| {
        Cells::of((0..assigned.len()).filter(|at| is_among(*at)).map(|at| table.columns[at].id))
    };
    let plan = Plan {
        reads: cells(&|at| !table.columns[at].in_key && is_read(at)),
        writes: cells(&|at| assigned[at]),
        table,
        parameters,
        json_parameters: pitfalls::json_parameters(sql),
        verb,
        tests,
        sets,
        assigned,
        results,
        columns,
        draws: draws > 0,
    };
    // In `RETURNING`, SQLite may hold a whole real as an integer, which `+r` or `max(r, 0)` then gives.
    let is_real = |it: &Term| matches!(it, Term::Column(at) if plan.table.columns[*at].affinity == Affinity::Real);
    let returns_real = plan.results.iter().any(|it| it.computes_from(is_real));
    (!returns_real && !plan.chains_formulas()).then_some(plan)
}

type Sets = Vec<(usize, Term)>;
type Parts = (Arc<Layout>, Verb, Sets, Vec<Test>);

impl<'a> Parser<'a> {
    fn new(
        catalog: &'a Catalog,
        tables: &'a mut HashMap<TableId, Rules>,
        rest: &'a [Token<'a>],
    ) -> Self {
        let (parameters, target, nesting, formulas, draws) = Default::default();
        Self { catalog, tables, rest, parameters, target, nesting, formulas, draws }
    }

    fn statement(&mut self) -> Option<Parts> {
        for (words, on_conflict) in [
            (&["INSERT", "INTO"][..], OnConflict::Fail),
            (&["INSERT", "OR", "IGNORE", "INTO"], OnConflict::Update),
            (&["INSERT", "OR", "REPLACE", "INTO"], OnConflict::Replace),
            (&["REPLACE", "INTO"], OnConflict::Replace),
        ] {
            if self.take(words).is_some() {
                return self.insert(on_conflict);
            }
        }
        let deletes = self.take(&["DELETE", "FROM"]).is_some();
        let table = if deletes { self.table()? } else { self.take(&["UPDATE"])?.table()? };
        let sets = if deletes { Vec::new() } else { self.sets(&table)? };
        let (key, tests) = self.key(&table)?;
        Some((table, if deletes { Verb::Delete(key) } else { Verb::Update(key) }, sets, tests))
    }

    fn insert(&mut self, mut on_conflict: OnConflict) -> Option<Parts> {
        let table = self.table()?;
        let listed = match self.rest.first()?.is("(") {
            true => self.enclosed(|it| it.column(&table))?,
            false => (0..table.columns.len()).collect(),
        };
        let default = |at: usize| {
            let column = self.catalog.table_by_id(table.id)?.column_by_id(table.columns[at].id)?;
            let Some(text) = column.default.as_deref().filter(|_| !listed.contains(&at)) else {
                return Some(Term::Literal(Value::Null));
            };
            let tokens = tokenize(text);
            let mut parser = Parser::new(self.catalog, self.tables, &tokens);
            let term = parser.value(None).filter(|_| parser.rest.is_empty());
            self.formulas.extend(parser.formulas);
            self.draws += parser.draws;
            term
        };
        let defaults = (0..table.columns.len()).map(default).collect::<Option<Vec<_>>>()?;
        let rows = self.take(&["VALUES"])?.list(",", |it| {
            let mut row = defaults.clone();
            // Of a column that is listed twice, the first value counts.
            let given = listed.iter().zip(it.enclosed(|it| it.value(None))?).rev();
            given.for_each(|(at, term)| row[*at] = term);
            Some(row)
        })?;
        let (mut sets, mut tests) = Default::default();
        if on_conflict == OnConflict::Fail && self.take(&["ON", "CONFLICT"]).is_some() {
            on_conflict = OnConflict::Update;
            // The key is the only constraint that it could name.
            if self.rest.first()?.is("(") {
                self.enclosed(|it| it.column(&table))?;
            }
            if self.take(&["DO", "NOTHING"]).is_none() {
                sets = self.take(&["DO", "UPDATE"])?.sets(&table)?;
                tests = self.take(&["WHERE"]).map_or(Some(Vec::new()), |it| it.tests(&table))?;
            }
        }
        Some((table, Verb::Insert(rows, on_conflict), sets, tests))
    }

    fn sets(&mut self, table: &Layout) -> Option<Sets> {
        self.take(&["SET"])?.list(",", |it| {
            let at = it.column(table).filter(|at| !table.columns[*at].in_key)?;
            Some((at, it.take(&["="])?.value(Some(table))?))
        })
    }

    /// A `WHERE` clause that gives the first parts of the key, and its tests of other columns.
    fn key(&mut self, table: &Layout) -> Option<(Vec<Term>, Vec<Test>)> {
        let (mut given, mut others) = (Vec::new(), Vec::new());
        for test in self.take(&["WHERE"])?.tests(table)? {
            match test.sides {
                [Term::Column(at), term] if table.columns[at].in_key => {
                    // Otherwise SQLite might convert the key, and not the value.
                    let is_alike = !matches!(&term, Term::Lookup(other, _, column)
                        if other.columns[*column].affinity != table.columns[at].affinity);
                    let reads_row = term.has(|it| matches!(it, Term::Column(_)));
                    (test.orders == [Equal] && is_alike && !reads_row).then_some(())?;
                    given.push((at, term));
                }
                sides => others.push(Test { sides, orders: test.orders }),
            }
        }
        let term_for = |position| given.iter().find(|it| it.0 == position).map(|it| it.1.clone());
        let parts = table.key.get(..given.len()).filter(|parts| !parts.is_empty())?;
        Some((parts.iter().map(|part| term_for(part.position)).collect::<Option<_>>()?, others))
    }

    fn tests(&mut self, table: &Layout) -> Option<Vec<Test>> {
        let lists = self.list("AND", |it| {
            if it.rest.first()?.is("(") {
                return it.within(|it| it.tests(table));
            }
            let left = it.column_of_either_row(table)?;
            let sign = it.rest.split_off_first()?;
            let (_, orders) = SIGNS.iter().find(|(text, _)| sign.is(text))?;
            Some(vec![Test { sides: [left, it.term(Some(table))?], orders }])
        })?;
        Some(lists.into_iter().flatten().collect())
    }

    fn results(&mut self, table: &Layout) -> Option<Vec<Term>> {
        let lists = self.list(",", |it| {
            if it.take(&["*"]).is_some() {
                return Some((0..table.columns.len()).map(Term::Column).collect());
            }
            let term = it.value(Some(table))?;
            it.take(&["AS"]).map_or(Some(()), |it| it.name().map(drop)).map(|()| vec![term])
        })?;
        Some(lists.concat())
    }

    /// A whole expression that is stored or returned, and so is compared with nothing.
    fn value(&mut self, row: Option<&Layout>) -> Option<Term> {
        let (rest, parameters, nesting) = (self.rest, self.parameters.len(), self.nesting);
        let term = self.term(row).filter(|_| self.rest.first().is_none_or(|it| it.is_any(ENDS)));
        term.or_else(|| {
            (self.rest, self.nesting) = (rest, nesting);
            self.parameters.truncate(parameters);
            self.formula(row)
        })
    }

    /// Columns become parameters, which have no collation, and an affinity only through a cast.
    fn formula(&mut self, row: Option<&Layout>) -> Option<Term> {
        let (all, mut depth) = (self.rest, 0);
        let end = all.iter().position(|it| {
            let is_end = depth == 0 && it.is_any(ENDS);
            depth += i32::from(it.is("(")) - i32::from(it.is(")"));
            is_end
        });
        let (tokens, after) = all.split_at(end.unwrap_or(all.len()));
        (tokens.len() <= MAX_FORMULA_TOKENS).then_some(())?;
        let reads_table = |pair: &[Token]| pair[0].is("IN") && !pair[1].is("(");
        let is_foreign = |it: &Token| {
            it.is_any(&["SELECT", "VALUES"])
                || it.is_name() && it.unquoted().eq_ignore_ascii_case("changes")
        };
        (!tokens.iter().any(is_foreign) && !tokens.windows(2).any(reads_table)).then_some(())?;
        let draws = |it: &Token| it.unquoted().to_ascii_lowercase().starts_with("random");
        self.draws += usize::from(tokens.windows(2).any(|it| draws(&it[0]) && it[1].is("(")));
        let (compares, mut follows_as) = (compares(tokens), false);
        let (mut sql, mut terms) = (String::from("SELECT ("), Vec::new());
        while self.rest.len() > after.len() {
            let (rest, token) = (self.rest, self.rest[0]);
            let is_call = rest.get(1).is_some_and(|it| it.is("("));
            let table =
                row.filter(|_| !is_call && !std::mem::replace(&mut follows_as, token.is("AS")));
            if token.kind == Kind::Parameter {
                terms.push(self.operand(None)?);
                sql += "? ";
            } else if let Some(table) = table
                && let Some(term) = self.column_of_either_row(table)
            {
                (!self.tables.get(&table.id)?.collates).then_some(())?;
                let is_argument = is_argument(&all[..all.len() - rest.len()], self.rest);
                let (text, term) =
                    if compares && !is_argument { cast(table, term)? } else { ("? ", term) };
                terms.push(term);
                sql += text;
            } else {
                // SQLite takes `TRUE` for a column, if there is one.
                let mut columns = table.iter().flat_map(|it| &it.columns);
                columns.all(|it| !token.is(&it.name)).then_some(())?;
                self.rest = &rest[1..];
                let is_joined = self.rest.first().is_some_and(|it| it.offset == token.end());
                sql.extend([
                    token.text,
                    if is_joined && token.kind == Kind::Symbol { "" } else { " " },
                ]);
            }
        }
        let sql = Arc::<str>::from(sql + ")");
        self.formulas.push(sql.clone());
        Some(Term::Formula(sql, terms))
    }

    /// It may read the columns of `row`'s table.
    fn term(&mut self, row: Option<&Layout>) -> Option<Term> {
        let mut term = self.operand(row)?;
        while let Some(sign) = self.rest.first().filter(|it| it.is_any(&["+", "-"])) {
            let second = self.take(&[sign.text])?.operand(row)?;
            term = Term::Sum(Box::new([term, second]), if sign.is("+") { 1 } else { -1 });
        }
        Some(term)
    }

    fn operand(&mut self, row: Option<&Layout>) -> Option<Term> {
        let token = *self.rest.first()?;
        if token.kind == Kind::Parameter {
            return self.take(&[token.text])?.parameter(token.text).map(Term::Parameter);
        }
        if let Some(value) = literal(&token) {
            return self.take(&[token.text]).map(|_| Term::Literal(value));
        }
        if token.is("(") {
            return self.within(|it| match it.take(&["SELECT"]) {
                Some(it) => it.lookup(),
                None => it.term(row),
            });
        }
        if token.kind != Kind::Word || !self.rest.get(1).is_some_and(|next| next.is("(")) {
            return self.column_of_either_row(row?);
        }
        self.take(&[token.text])?.within(|it| {
            let mut arguments = it.list(",", |it| it.term(row))?;
            if token.is("CAST") && it.take(&["AS", "BLOB"]).is_some() {
                return arguments.pop().map(|it| Term::AsBlob(it.into()));
            }
            if token.is("unhex") && arguments.len() == 1 {
                return arguments.pop().map(|it| Term::Unhex(it.into()));
            }
            Scalar::named(token.text, arguments.len()).map(|it| Term::Call(it, arguments))
        })
    }

    /// Numbers it as SQLite does, but from 0.
    fn parameter(&mut self, text: &str) -> Option<usize> {
        let (count, name) = (self.parameters.len(), Some(text.to_owned()));
        let at = match text.strip_prefix('?') {
            Some("") => count,
            Some(digits) => digits.parse::<u16>().ok()?.checked_sub(1)?.into(),
            None => self.parameters.iter().position(|it| *it == name).unwrap_or(count),
        };
        self.parameters.resize(count.max(at + 1), name.filter(|_| !text.starts_with('?')));
        Some(at)
    }

    fn lookup(&mut self) -> Option<Term> {
        let (name, table) = (self.name()?, self.take(&["FROM"])?.table()?);
        let column = table.columns.iter().position(|it| it.name.eq_ignore_ascii_case(&name))?;
        let (key, tests) = self.key(&table)?;
        let reads_outer_row = key.iter().any(|it| it.has(|it| matches!(it, Term::Excluded(_))));
        (key.len() == table.key.len() && tests.is_empty() && !reads_outer_row)
            .then_some(Term::Lookup(table, key, column))
    }

    fn column_of_either_row(&mut self, table: &Layout) -> Option<Term> {
        match self.take(&["excluded", "."]) {
            Some(it) => it.column(table).map(Term::Excluded),
            None => self.column(table).map(Term::Column),
        }
    }

    fn table(&mut self) -> Option<Arc<Layout>> {
        let name = self.name().filter(|name| !name.eq_ignore_ascii_case("excluded"))?;
        let table = self.catalog.table(&name)?;
        // A subquery on the statement's own table may or may not see its earlier rows.
        if self.target == Some(table.id) {
            return None;
        }
        self.target.get_or_insert(table.id);
        let rules = match self.tables.entry(table.id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Rules::of(self.catalog, table)?),
        };
        rules.has_plain_key.then(|| rules.layout.clone())
    }

    fn column(&mut self, table: &Layout) -> Option<usize> {
        let mut name = self.name()?;
        if name.eq_ignore_ascii_case(&table.name) && self.take(&["."]).is_some() {
            name = self.name()?;
        }
        table.columns.iter().position(|it| it.name.eq_ignore_ascii_case(&name))
    }

    fn name(&mut self) -> Option<String> {
        let token = self.rest.split_off_first()?;
        (token.is_name() && !token.is_any(WORDS)).then(|| token.unquoted())
    }

    fn enclosed<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        self.within(|it| it.list(",", item))
    }

    /// Reads what is in parentheses.
    fn within<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        self.nesting = Some(self.nesting + 1).filter(|it| *it <= MAX_NESTING)?;
        let inner = read(self.take(&["("])?)?;
        self.nesting -= 1;
        self.take(&[")"]).map(|_| inner)
    }

    fn list<T>(&mut self, between: &str, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take(&[between]).is_some() {
            items.push(item(self)?);
        }
        Some(items)
    }

    /// Passes over these words, if they are next.
    fn take(&mut self, words: &[&str]) -> Option<&mut Self> {
        self.rest = starts_with(self.rest, words).then(|| &self.rest[words.len()..])?;
        Some(self)
    }
}

/// Whether affinities may bear on an expression's value.
fn compares(tokens: &[Token]) -> bool {
    (0..tokens.len()).map(|at| &tokens[at..]).any(|rest| {
        let harmless = [&["IS", "NULL"][..], &["IS", "NOT", "NULL"], &["CASE", "WHEN"]];
        SIGNS.iter().any(|(sign, _)| rest[0].is(sign))
            || rest[0].is_any(&["IS", "IN", "BETWEEN", "CASE"])
                && !harmless.iter().any(|words| starts_with(rest, words))
    })
}

/// Whether what lies between these is a whole argument of a function that passes no affinity on.
fn is_argument(before: &[Token], after: &[Token]) -> bool {
    const PLAIN: &[&str] = &["abs", "coalesce", "ifnull", "iif", "json", "length", "typeof"];
    let mut depth = 0;
    let open = before.iter().rposition(|it| {
        depth += i32::from(it.is("(")) - i32::from(it.is(")"));
        depth > 0
    });
    let function = open.and_then(|at| before[..at].last());
    function.is_some_and(|it| it.is_any(PLAIN) || it.text.starts_with("pg_"))
        && before.last().is_some_and(|it| it.is_any(&["(", ","]))
        && after.first().is_some_and(|it| it.is_any(&[")", ","]))
}

/// A parameter that compares as this column does.
fn cast(table: &Layout, column: Term) -> Option<(&'static str, Term)> {
    let Term::Column(at) = column else { return None };
    let affinity = table.columns[at].affinity;
    let text = match affinity {
        Affinity::Text => "CAST(? AS TEXT) ",
        Affinity::Numeric => "CAST(? AS INTEGER) ",
        Affinity::Real => "CAST(? AS REAL) ",
        Affinity::None => return None,
    };
    Some((text, Term::Typed(column.into(), affinity)))
}
