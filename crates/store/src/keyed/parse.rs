//! Reads the few forms of statement that need no engine. SQLite has accepted the text already.
//!
//! ```text
//! INSERT INTO t [(c, …)] VALUES (x, …), … [ON CONFLICT [(c, …)] DO NOTHING | DO UPDATE SET c = x, …]
//! UPDATE t SET c = x, … WHERE k = x AND …
//! DELETE FROM t WHERE k = x AND …
//! x: a parameter, a literal, a column, excluded.c, x + x, x - x, or (SELECT c FROM u WHERE k = x AND …)
//! ```

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::rows::{TableId, Value};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, starts_with, tokenize};

use super::rules::{Rules, literal};
use crate::layout::Layout;
use crate::sandbox::Facts;

/// Bare, these are not names, or not always.
const WORDS: &[&str] =
    &["NULL", "TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"];

/// Columns are given by their positions in their table's layout.
pub(crate) struct Plan {
    pub(super) table: Arc<Layout>,
    pub(super) parameters: usize,
    pub(super) verb: Verb,
    /// For each row that it finds.
    pub(super) sets: Vec<(usize, Term)>,
    pub(super) facts: Facts,
}

pub(super) enum Verb {
    /// Whole rows, and whether it is an upsert.
    Insert(Vec<Vec<Term>>, bool),
    /// Both have the first parts of a key.
    Update(Vec<Term>),
    Delete(Vec<Term>),
}

#[derive(Clone)]
pub(super) enum Term {
    Parameter(usize),
    Literal(Value),
    Column(usize),
    Excluded(usize),
    /// With the sign of the second.
    Sum(Box<[Term; 2]>, i64),
    /// A column of the row with a whole key.
    Lookup(Arc<Layout>, Vec<Term>, usize),
}

struct Parser<'a> {
    catalog: &'a Catalog,
    tables: &'a mut HashMap<TableId, Rules>,
    rest: &'a [Token<'a>],
    parameters: usize,
    target: Option<TableId>,
}

pub(super) fn plan(
    catalog: &Catalog,
    tables: &mut HashMap<TableId, Rules>,
    sql: &str,
) -> Option<Plan> {
    let tokens = tokenize(sql);
    let mut parser = Parser { catalog, tables, rest: &tokens, parameters: 0, target: None };
    let (table, verb, sets) = parser.statement()?;
    let mut facts = Facts::default();
    facts.assigns = sets.iter().map(|(at, _)| table.columns[*at].name.clone()).collect();
    let is_all = parser.rest.iter().all(|token| token.is(";"));
    is_all.then_some(Plan { table, parameters: parser.parameters, verb, sets, facts })
}

type Sets = Vec<(usize, Term)>;

impl Parser<'_> {
    fn statement(&mut self) -> Option<(Arc<Layout>, Verb, Sets)> {
        if self.take(&["INSERT", "INTO"]).is_some() {
            return self.insert();
        }
        let deletes = self.take(&["DELETE", "FROM"]).is_some();
        let table = if deletes { self.table()? } else { self.take(&["UPDATE"])?.table()? };
        let sets = if deletes { Vec::new() } else { self.sets(&table)? };
        let key = self.key(&table)?;
        Some((table, if deletes { Verb::Delete(key) } else { Verb::Update(key) }, sets))
    }

    fn insert(&mut self) -> Option<(Arc<Layout>, Verb, Sets)> {
        let table = self.table()?;
        let listed = match self.rest.first()?.is("(") {
            true => self.enclosed(|it| it.column(&table))?,
            false => (0..table.columns.len()).collect(),
        };
        let default = |at: usize| {
            let column = self.catalog.table_by_id(table.id)?.column_by_id(table.columns[at].id)?;
            match column
                .default
                .as_deref()
                .filter(|_| !listed.contains(&at))
                .map(tokenize)
                .as_deref()
            {
                None => Some(Term::Literal(Value::Null)),
                Some([token]) => literal(token).map(Term::Literal),
                Some(_) => None,
            }
        };
        let defaults = (0..table.columns.len()).map(default).collect::<Option<Vec<_>>>()?;
        let rows = self.take(&["VALUES"])?.list(",", |it| {
            let mut row = defaults.clone();
            // Of a column that is listed twice, the first value counts.
            let given = listed.iter().zip(it.enclosed(|it| it.term(None))?).rev();
            given.for_each(|(at, term)| row[*at] = term);
            Some(row)
        })?;
        let (is_upsert, mut sets) = (self.take(&["ON", "CONFLICT"]).is_some(), Vec::new());
        // The key is the only constraint that it could name.
        if is_upsert && self.rest.first()?.is("(") {
            self.enclosed(|it| it.column(&table))?;
        }
        if is_upsert && self.take(&["DO", "NOTHING"]).is_none() {
            sets = self.take(&["DO", "UPDATE"])?.sets(&table)?;
        }
        Some((table, Verb::Insert(rows, is_upsert), sets))
    }

    fn sets(&mut self, table: &Layout) -> Option<Sets> {
        self.take(&["SET"])?.list(",", |it| {
            let at = it.column(table).filter(|at| !table.columns[*at].in_key)?;
            Some((at, it.take(&["="])?.term(Some(table))?))
        })
    }

    /// A `WHERE` clause that gives the first parts of the key, and nothing else.
    fn key(&mut self, table: &Layout) -> Option<Vec<Term>> {
        let given = self.take(&["WHERE"])?.list("AND", |it| {
            let (at, term) = (it.column(table)?, it.take(&["="])?.term(None)?);
            // Otherwise SQLite might convert the key, and not the value.
            let is_alike = !matches!(&term, Term::Lookup(other, _, column)
                if other.columns[*column].affinity != table.columns[at].affinity);
            is_alike.then_some((at, term))
        })?;
        let term_for = |position| given.iter().find(|it| it.0 == position).map(|it| it.1.clone());
        table.key.get(..given.len())?.iter().map(|part| term_for(part.position)).collect()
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
            let digits = token.text.strip_prefix('?')?;
            let number =
                if digits.is_empty() { self.parameters + 1 } else { digits.parse().ok()? };
            (self.parameters, self.rest) = (self.parameters.max(number), &self.rest[1..]);
            return number.checked_sub(1).map(Term::Parameter);
        }
        if let Some(value) = literal(&token) {
            return self.take(&[token.text]).map(|_| Term::Literal(value));
        }
        if self.take(&["excluded", "."]).is_some() {
            return self.column(row?).map(Term::Excluded);
        }
        if self.take(&["(", "SELECT"]).is_none() {
            return self.column(row?).map(Term::Column);
        }
        let (name, table) = (self.name()?, self.take(&["FROM"])?.table()?);
        let column = table.columns.iter().position(|it| it.name.eq_ignore_ascii_case(&name))?;
        let key = self.key(&table).filter(|key| key.len() == table.key.len())?;
        self.take(&[")"]).map(|_| Term::Lookup(table, key, column))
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
        let items = self.take(&["("])?.list(",", item)?;
        self.take(&[")"]).map(|_| items)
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
