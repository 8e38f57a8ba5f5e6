//! What a table makes of the values that it is given, and which rows it refuses.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::fast::FixedState;
use meshrow_core::rows::Value;
use meshrow_schema::lexer::{Kind, Token, closing, tokenize, tokens};
use meshrow_schema::{Affinity, Catalog, Column, Table, quote};
use meshrow_values::{Type, is_regular};
use rusqlite::Connection;
use rusqlite::limits::Limit;
use rusqlite::types::ValueRef;

use crate::owned;
use crate::rows::cells::borrowed;
use crate::rows::layout::Layout;
use crate::rows::prepared::Prepared;

/// Nothing can stop a function call, so the copy of a table takes no longer row.
const MAX_JUDGED_BYTES: i32 = 8 << 10;
/// So many lots of values that have passed are remembered, if they are no longer than this.
const REMEMBERED: (usize, usize) = (64, 64);
/// Up to here every integer is a real too.
const EXACT: u64 = 1 << 47;

pub struct Rules {
    pub layout: Arc<Layout>,
    /// Whether `=` finds the same keys equal as the table does.
    pub has_plain_key: bool,
    /// Whether any column, or the key, may name a collation.
    pub collates: bool,
    /// These have positions in the layout.
    not_null: Vec<usize>,
    forms: Vec<(usize, Form)>,
    /// The columns that any other constraint, a generated column or an index's expression reads.
    judged: Vec<usize>,
    copy: Option<Copy>,
    /// Values of those columns, at the place of their hash.
    passed: Vec<Option<Vec<Value>>>,
}

/// A constraint that holds a column to its type. SQLite takes microseconds for each.
enum Form {
    Text(Type),
    Integer(RangeInclusive<i64>),
}

impl Form {
    /// `check` is what a constraint has in its parentheses. Also gives the name of its column.
    fn of(regular: &[((&Column, Type), String)], check: &[Token]) -> Option<(String, Self)> {
        if let [name, between, minus, least, and, most] = check
            && name.text.starts_with('"')
            && between.is("BETWEEN")
            && minus.is("-")
            && and.is("AND")
        {
            let range = -least.text.parse::<i64>().ok()?..=most.text.parse().ok()?;
            return Some((name.unquoted(), Self::Integer(range)));
        }
        let texts = || check.iter().map(|it| it.text);
        let ((column, kind), _) =
            regular.iter().find(|it| tokens(&it.1).map(|it| it.text).eq(texts()))?;
        let form = if *kind == Type::Bool { Self::Integer(0..=1) } else { Self::Text(*kind) };
        Some((column.name.clone(), form))
    }

    fn surely_allows(&self, value: ValueRef<'_>) -> bool {
        match (self, value) {
            (_, ValueRef::Null) => true,
            (Self::Text(kind), _) => value.as_str().is_ok_and(|it| is_regular(it, *kind)),
            (Self::Integer(range), _) => value.as_i64().is_ok_and(|it| range.contains(&it)),
        }
    }
}

/// An empty copy of the table in memory, on which SQLite judges a row.
struct Copy {
    insert: Prepared,
    clear: Prepared,
    _conn: Connection,
}

impl Rules {
    pub fn of(catalog: &Catalog, table: &Table) -> Option<Self> {
        let (layout, tokens) = (Arc::new(Layout::of(table).ok()?), tokenize(&table.sql));
        tokens.windows(2).find(|pair| pair[0].is("WITHOUT") && pair[1].is("ROWID"))?;
        let indexes =
            catalog.indexes.iter().filter(|it| it.table.eq_ignore_ascii_case(&table.name));
        let indexes: Vec<_> =
            indexes.map(|it| it.sql.as_str()).filter(|sql| computes(sql)).collect();
        let mut read: Vec<_> = indexes.iter().flat_map(|sql| tokenize(sql)).collect();
        let checks = table.regular_checks().into_iter().map(|it| it.1.replace("NEW.\"", "\""));
        let regular = Vec::from_iter(table.regular_columns().into_iter().zip(checks));
        let mut forms = Vec::new();
        for at in (1..tokens.len()).filter(|at| tokens[at - 1].is_any(&["CHECK", "AS"])) {
            let whole = &tokens[at..=closing(&tokens, at)?];
            let place = |(name, form): (String, _)| {
                let at = layout.columns.iter().position(|it| it.name == name)?;
                (layout.columns[at].affinity == Affinity::Numeric).then_some((at, form))
            };
            let check = whole.get(1..whole.len() - 1).filter(|_| tokens[at - 1].is("CHECK"));
            match check.and_then(|it| Form::of(&regular, it)).and_then(place) {
                Some(form) => forms.push(form),
                None => read.extend(whole),
            }
        }
        let positions = |is_wanted: &dyn Fn(&str) -> bool| {
            Vec::from_iter(
                (0..layout.columns.len()).filter(|at| is_wanted(&layout.columns[*at].name)),
            )
        };
        let is_read = |name: &str| read.iter().any(|it| it.unquoted().eq_ignore_ascii_case(name));
        let copy = (table.strict || !read.is_empty()).then(|| Copy::new(table, &layout, &indexes));
        Some(Self {
            has_plain_key: !collates_key(table, &tokens)?,
            collates: tokens.iter().any(|it| it.is("COLLATE")),
            not_null: positions(&|name| table.column(name).is_none_or(|it| it.not_null)),
            forms,
            judged: positions(&|name| table.strict || is_read(name)),
            passed: vec![None; if copy.is_some() { REMEMBERED.0 } else { 0 }],
            copy: copy.transpose().ok()?,
            layout,
        })
    }

    /// Whether it needs a database of its own, which takes far more memory than all the rest.
    pub fn has_copy(&self) -> bool {
        self.copy.is_some()
    }

    pub fn takes_null(&self, column: usize) -> bool {
        !self.not_null.contains(&column)
    }

    /// Whether any other rule bears on this column.
    pub fn judges(&self, column: usize) -> bool {
        self.judged.contains(&column) || self.forms.iter().any(|it| it.0 == column)
    }

    /// Whether this column's value may decide if another's is allowed.
    pub fn weighs(&self, column: usize) -> bool {
        self.judged.contains(&column)
    }

    /// Whether SQLite would surely store this row.
    pub fn allow(&mut self, row: &[ValueRef<'_>]) -> bool {
        if self.not_null.iter().any(|at| row[*at] == ValueRef::Null)
            || !self.forms.iter().all(|(at, form)| form.surely_allows(row[*at]))
        {
            return false;
        }
        let Some(copy) = &mut self.copy else { return true };
        let judged = || self.judged.iter().map(|at| borrowed(row[*at]).identity());
        let is_short = judged().all(|value| value.2.len() <= REMEMBERED.1);
        let hash = |seed, value| FixedState::with_seed(seed).hash_one(value);
        let place =
            is_short.then(|| &mut self.passed[judged().fold(0, hash) as usize % REMEMBERED.0]);
        if let Some(Some(passed)) = &place
            && judged().eq(passed.iter().map(|it| it.as_ref().identity()))
        {
            return true;
        }
        let is_allowed = copy.clear.execute([]).is_ok()
            && matches!(copy.insert.execute(row.iter().copied().map(borrowed)), Ok(1));
        if let Some(place) = place.filter(|_| is_allowed) {
            *place = Some(self.judged.iter().map(|at| owned(row[*at])).collect());
        }
        is_allowed
    }
}

impl Copy {
    fn new(table: &Table, layout: &Layout, indexes: &[&str]) -> crate::Result<Self> {
        let (conn, name) = (Connection::open_in_memory()?, quote(&table.name));
        [&table.sql[..]].iter().chain(indexes).try_for_each(|sql| conn.execute_batch(sql))?;
        conn.execute_batch("BEGIN")?;
        let values = vec!["?"; layout.columns.len()].join(",");
        let insert = Prepared::new(&conn, &format!("INSERT INTO {name} VALUES ({values})"))?;
        let clear = Prepared::new(&conn, &format!("DELETE FROM {name}"))?;
        conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_JUDGED_BYTES)?;
        Ok(Self { insert, clear, _conn: conn })
    }
}

/// Whether an index has more than a list of columns.
fn computes(sql: &str) -> bool {
    let tokens = tokenize(sql);
    let list = tokens.splitn(2, |it| it.is("(")).nth(1).unwrap_or_default();
    let is_column = |item: &[Token]| match item {
        [name] | [name, _] => {
            name.is_name() && item[1..].iter().all(|it| it.is_any(&["ASC", "DESC"]))
        }
        _ => false,
    };
    !matches!(list, [items @ .., last] if last.is(")") && items.split(|it| it.is(",")).all(is_column))
}

/// Whether a key column, or the key itself, may name a collation.
fn collates_key(table: &Table, tokens: &[Token]) -> Option<bool> {
    let open = tokens.iter().position(|it| it.is("("))?;
    let items = meshrow_schema::lexer::items(&tokens[open + 1..closing(tokens, open)?]);
    let is_other_column = |item: &[Token]| {
        let is_constraint = item[0].is_any(&["PRIMARY", "CONSTRAINT"]);
        !is_constraint && table.column(&item[0].unquoted()).is_some_and(|it| !table.is_key(it.id))
    };
    Some(items.iter().any(|item| item.iter().any(|it| it.is("COLLATE")) && !is_other_column(item)))
}

/// The value as a column with this affinity stores it, if that is plain to see.
pub fn stored(value: ValueRef<'_>, affinity: Affinity) -> Option<ValueRef<'_>> {
    let is_kept = match (&value, affinity) {
        (ValueRef::Integer(number), Affinity::Real) => {
            return (number.unsigned_abs() < EXACT).then_some(ValueRef::Real(*number as f64));
        }
        (ValueRef::Null | ValueRef::Blob(_), _)
        | (ValueRef::Text(_), Affinity::Text | Affinity::None) => true,
        (ValueRef::Integer(_) | ValueRef::Real(_), Affinity::Text) => false,
        (ValueRef::Integer(_), _) => true,
        (ValueRef::Real(real), Affinity::Numeric) => real.is_finite() && real.fract() != 0.0,
        (ValueRef::Real(real), _) => real.is_finite() && real.to_bits() != (-0.0_f64).to_bits(),
        (ValueRef::Text(text), _) => is_no_number(text),
    };
    is_kept.then_some(value)
}

/// It holds for words, times, dates and UUIDs.
pub(super) fn is_no_number(text: &[u8]) -> bool {
    let is_foreign = |byte: &u8| *byte == b':' || byte.is_ascii_alphabetic() && byte | 32 != b'e';
    let has_inner_dash = |pair: &[u8]| pair[0].is_ascii_digit() && pair[1] == b'-';
    !text.contains(&0) && (text.iter().any(is_foreign) || text.windows(2).any(has_inner_dash))
}

/// The value of a literal, unless SQLite's own reading of it could differ from Rust's.
pub fn literal(token: &Token) -> Option<Value> {
    match token.kind {
        Kind::String => Some(Value::Text(token.unquoted().into_bytes())),
        Kind::Number => token.text.parse().ok().map(Value::Integer),
        _ => token.is("NULL").then_some(Value::Null),
    }
}
