//! One statement as a query, and that query's rows as changes.
//!
//! ```text
//! UPDATE t SET c = x, … [WHERE test]    SELECT old values, x, … FROM t [WHERE test]
//! DELETE FROM t [WHERE test]            SELECT old values FROM t [WHERE test]
//! [WITH …] INSERT INTO t [(c, …)] rows  [WITH …] rows
//! ```

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use meshrow_core::rows::{Op, Value, ValueRef as Ours};
use meshrow_model as model;
use meshrow_schema::lexer::{Token, closing, items, outermost, starts_with, tokenize};
use meshrow_schema::{Table, quote};
use rusqlite::types::ValueRef;
use smallvec::SmallVec;

use crate::rows::layout::Layout;
use crate::sql::capture::{Change, Recorder};
use crate::sql::keyed::{Rules, literal, stored};
use crate::{Error, Result, bound};

/// Only SQLite knows whether a longer value leaves its row within the limit.
const MAX_VALUE_BYTES: usize = 1 << 20;

type Row<'a> = SmallVec<[ValueRef<'a>; 24]>;

/// Columns are given by their positions in the layout.
pub struct Query {
    pub sql: String,
    pub layout: Arc<Layout>,
    pub op: Op,
    rules: Rc<RefCell<Rules>>,
    /// The columns whose old values it gives, and those whose new values follow them.
    old: Vec<usize>,
    new: Vec<usize>,
    /// For each column, whether an update assigns it.
    assigned: Vec<bool>,
    /// What stands for each column that it does not give.
    blank: Vec<Value>,
    /// Whether the new row is whole, and must pass all of the table's constraints.
    is_judged: bool,
    /// If it only gives its parameters back in order: for each, whether it casts that to a blob.
    echoes: Option<Vec<bool>>,
}

const VALUE_WORDS: &[&str] =
    &["TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"];

/// The text from the first token to the last.
fn text<'a>(sql: &'a str, tokens: &[Token]) -> &'a str {
    tokens.first().zip(tokens.last()).map_or("", |(first, last)| &sql[first.offset..last.end()])
}

impl Query {
    /// An update or delete has one only if it `is_row_wise`.
    pub fn of(
        sql: &str,
        table: &Table,
        rules: Rc<RefCell<Rules>>,
        is_row_wise: bool,
    ) -> Option<Self> {
        let (tokens, layout) = (tokenize(sql), rules.borrow().layout.clone());
        let tokens = tokens.split(|it| it.is(";")).find(|it| !it.is_empty())?;
        let (assigned, blank) =
            (vec![false; layout.columns.len()], vec![Value::Null; layout.columns.len()]);
        let (old, new) = Default::default();
        let query = Self {
            sql: String::new(),
            layout,
            op: Op::Insert,
            rules,
            old,
            new,
            assigned,
            blank,
            is_judged: true,
            echoes: None,
        };
        match tokens {
            [_, rest @ ..] if is_row_wise && tokens[0].is("UPDATE") && !rest.first()?.is("OR") => {
                query.update(sql, rest)
            }
            [_, _, rest @ ..] if is_row_wise && starts_with(tokens, &["DELETE", "FROM"]) => {
                let old = Vec::from_iter(0..query.layout.columns.len());
                Some(Self { op: Op::Delete, old, ..query }.selecting(&[], text(sql, rest), ""))
            }
            _ => query.insert(sql, tokens, table),
        }
    }

    fn column(&self, name: &Token) -> Option<usize> {
        let name = name.unquoted();
        let at = self.layout.columns.iter().position(|it| it.name.eq_ignore_ascii_case(&name))?;
        (!self.new.contains(&at)).then_some(at)
    }

    /// Parameters keep their order.
    fn selecting(self, values: &[&str], table: &str, test: &str) -> Self {
        let old = self.old.iter().map(|at| quote(&self.layout.columns[*at].name));
        let list = Vec::from_iter(old.chain(values.iter().map(|it| format!("({it})")))).join(", ");
        Self { sql: format!("SELECT {list} FROM {table} {test}"), ..self }
    }

    fn update(mut self, sql: &str, tokens: &[Token]) -> Option<Self> {
        let find = |word| outermost(tokens).find(|(_, it)| it.is(word)).map(|(at, _)| at);
        let (set, test, mut values) = (find("SET")?, find("WHERE").unwrap_or(tokens.len()), vec![]);
        for item in items(tokens.get(set + 1..test)?) {
            let [name, sign, value @ ..] = item else { return None };
            let at =
                self.column(name).filter(|at| sign.is("=") && !self.layout.columns[*at].in_key)?;
            self.new.push(at);
            self.assigned[at] = true;
            values.push(text(sql, value));
        }
        let is_judged =
            self.layout.has_generated || self.new.iter().any(|at| self.rules.borrow().judges(*at));
        let is_needed =
            |at: &usize| is_judged || self.assigned[*at] || self.layout.columns[*at].in_key;
        let old = (0..self.assigned.len()).filter(is_needed).collect();
        let query = Self { op: Op::Update, old, is_judged, ..self };
        Some(query.selecting(&values, text(sql, &tokens[..set]), text(sql, &tokens[test..])))
    }

    fn insert(mut self, sql: &str, tokens: &[Token], table: &Table) -> Option<Self> {
        let find =
            |words: &[&str]| outermost(tokens).find(|(_, it)| it.is_any(words)).map(|(at, _)| at);
        let verb = find(&["INSERT"]).filter(|_| find(&["DO", "RETURNING", "DEFAULT"]).is_none())?;
        let mut rest = match &tokens[verb + 1..] {
            [into, _, dot, _, rest @ ..] if into.is("INTO") && dot.is(".") => rest,
            [into, _, rest @ ..] if into.is("INTO") => rest,
            _ => return None,
        };
        rest = if rest.first()?.is("AS") { rest.get(2..)? } else { rest };
        if rest.first()?.is("(") {
            let end = closing(rest, 0)?;
            for name in items(&rest[1..end]) {
                self.new.push(self.column(name.first()?)?);
            }
            rest = &rest[end + 1..];
        } else {
            self.new.extend(0..self.blank.len());
        }
        let (mut computed, layout) = (String::new(), self.layout.clone());
        for (at, column) in layout.columns.iter().enumerate() {
            let default = table.column_by_id(column.id)?.default.as_ref();
            let Some(default) = default.filter(|_| !self.new.contains(&at)) else { continue };
            match tokenize(default)[..] {
                [token] if let Some(value) = literal(&token) => {
                    self.blank[at] = crate::owned(stored(bound(&value), column.affinity)?);
                }
                // A default takes any other word for text.
                [token] if token.is_name() && !token.is_any(VALUE_WORDS) => return None,
                _ => {
                    self.new.push(at);
                    computed += &format!(", ({default})");
                }
            }
        }
        let (with, rows) = (text(sql, &tokens[..verb]), text(sql, rest));
        if computed.is_empty() && (verb == 0 || !rest.first()?.is("WITH")) {
            self.echoes = echoes(rest).filter(|_| verb == 0);
            return Some(Self { sql: format!("{with} {rows}"), ..self });
        }
        // As a subquery, a compound or a list of rows may give one row's affinity to another's value.
        let is_compound = rest.first()?.is("VALUES") && outermost(rest).any(|(_, it)| it.is(","))
            || rest[1..].iter().any(|it| it.is("VALUES"))
            || tokens.iter().any(|it| it.is_any(&["UNION", "INTERSECT", "EXCEPT"]));
        // A transaction's statement must draw its random numbers in the same order each time.
        let draws = |sql: &str| sql.to_ascii_lowercase().contains("random");
        let drawing = table.columns.iter().filter(|it| it.default.as_deref().is_some_and(draws));
        let may_draw =
            drawing.count() > 1 || draws(sql) || rest.iter().any(|it| it.is_any(&["FROM", "IN"]));
        (!(is_compound || draws(&computed) && may_draw))
            .then(|| Self { sql: format!("{with} SELECT *{computed} FROM ({rows})"), ..self })
    }

    /// Whether its one row for these parameters has just those.
    pub fn only_echoes(&self, values: &[model::ValueRef]) -> bool {
        let is_kept = |(casts, value): (&bool, &model::ValueRef)| match *value {
            model::ValueRef::Null | model::ValueRef::Blob(_) => true,
            model::ValueRef::Real(real) if real.is_nan() => false,
            _ => !casts,
        };
        let echoes = self.echoes.as_ref().filter(|it| it.len() == values.len());
        echoes.is_some_and(|it| it.iter().zip(values).all(is_kept))
    }

    /// Records the change that one of its rows stands for, or fails with [`Error::Slow`] if only SQLite can
    /// tell what that is.
    pub fn record(&self, given: &[Ours], recorder: &mut Recorder) -> Result<()> {
        let (change, mut old) = (Change::new(&self.layout, self.op, &self.assigned), Row::new());
        old.extend(self.blank.iter().map(bound));
        (0..).zip(&self.old).for_each(|(index, at)| old[*at] = cell(given, index));
        let (mut new, mut rules) = (old.clone(), self.rules.borrow_mut());
        for (index, at) in (self.old.len()..).zip(&self.new) {
            let value = stored(cell(given, index), self.layout.columns[*at].affinity);
            let is_short =
                |it: &ValueRef| it.as_bytes().unwrap_or_default().len() <= MAX_VALUE_BYTES;
            let value =
                value.filter(|it| is_short(it) && (*it != ValueRef::Null || rules.takes_null(*at)));
            new[*at] = value.ok_or(Error::Slow)?;
        }
        match self.op {
            Op::Delete => new.clear(),
            _ if self.is_judged && !rules.allow(&new) => return Err(Error::Slow),
            Op::Insert => old.clear(),
            Op::Update => {}
        }
        recorder.keep_old_row(change, &old);
        recorder.add(change, &new, &old)
    }
}

/// See [`Query::echoes`].
fn echoes(rows: &[Token]) -> Option<Vec<bool>> {
    (starts_with(rows, &["VALUES", "("]) && closing(rows, 1)? == rows.len() - 1).then_some(())?;
    let casts = |(item, number): (&[Token], usize)| {
        let (name, is) =
            (format!("?{number}"), |it: &[&str]| item.len() == it.len() && starts_with(item, it));
        (is(&[&name]) || is(&["CAST", "(", &name, "AS", "BLOB", ")"])).then_some(item.len() > 1)
    };
    items(&rows[2..rows.len() - 1]).into_iter().zip(1..).map(casts).collect()
}

#[inline]
fn cell<'a>(row: &[Ours<'a>], index: usize) -> ValueRef<'a> {
    match row.get(index).copied().unwrap_or(Ours::Null) {
        Ours::Null => ValueRef::Null,
        Ours::Integer(number) => ValueRef::Integer(number),
        Ours::Real(number) => ValueRef::Real(number),
        Ours::Text(bytes) => ValueRef::Text(bytes),
        Ours::Blob(bytes) => ValueRef::Blob(bytes),
    }
}
