//! The equalities that a row of each table must meet to have any effect on a query's result.

use meshrow_core::rows::Value;
use meshrow_schema::lexer::{Kind, Token, items};
use meshrow_schema::{Affinity, Column, Table};
use rusqlite::Connection;

use super::select::{Select, Tokens, conjuncts};
use super::text::Parameters;

/// A column of the source with this index.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub source: usize,
    pub column: &'a Column,
}

/// A row of `place.source` matters only where its `place.column` equals `operand`.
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

/// Finds the equalities whose two sides are compared without conversion, under one collation.
pub fn find<'a>(select: &Select<'a>, params: &Parameters, conn: &Connection) -> Vec<Equality<'a>> {
    let finder = Finder { select, params, conn };
    let mut found = finder.in_condition(select.filter);
    for (index, source) in select.sources.iter().enumerate() {
        let using = source.using.iter().filter_map(|name| {
            let own = Place { source: index, column: source.table.column(name)? };
            Some(finder.both_ways(Operand::Column(own), Operand::Column(finder.place(None, name)?)))
        });
        let all = finder.in_condition(source.on).into_iter().chain(using.flatten());
        found.extend(all.filter(|Equality { place, operand }| {
            let other = if let Operand::Column(other) = operand { other.source } else { 0 };
            // The condition of a `LEFT JOIN` removes no row from the tables on its left.
            place.source.max(other) <= index && (place.source == index || !source.optional)
        }));
    }
    found
}

struct Finder<'s, 'a> {
    select: &'s Select<'a>,
    params: &'s Parameters,
    conn: &'s Connection,
}

impl<'a> Finder<'_, 'a> {
    fn in_condition(&self, condition: Tokens<'_>) -> Vec<Equality<'a>> {
        conjuncts(condition).into_iter().filter_map(|term| self.in_term(term)).flatten().collect()
    }

    fn in_term(&self, term: Tokens<'_>) -> Option<Vec<Equality<'a>>> {
        let at = term.iter().position(|token| token.is_any(&["=", "==", "IN"]))?;
        let right = match &term[at..] {
            [word, _, list @ .., last] if word.is("IN") && last.is(")") => {
                let values = items(list).into_iter().map(|item| self.constant(item));
                Operand::Values(values.collect::<Option<_>>()?)
            }
            [word, ..] if word.is("IN") => return None,
            rest => self.operand(&rest[1..])?,
        };
        Some(self.both_ways(self.operand(&term[..at])?, right))
    }

    fn both_ways(&self, left: Operand<'a>, right: Operand<'a>) -> Vec<Equality<'a>> {
        let ways = [(left.clone(), right.clone()), (right, left)];
        let ways = ways.into_iter().filter_map(|way| match way {
            (Operand::Column(place), operand) => Some(Equality { place, operand }),
            _ => None,
        });
        ways.filter(|equality| self.is_plain(equality)).collect()
    }

    fn operand(&self, tokens: Tokens<'_>) -> Option<Operand<'a>> {
        let place = match tokens {
            // These are keywords even where a column has the name.
            [name]
                if name.is_any(&["NULL", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"]) =>
            {
                None
            }
            [name] if name.is_name() => self.place(None, &name.unquoted()),
            [alias, dot, name] if dot.is(".") => {
                self.place(Some(&alias.unquoted()), &name.unquoted())
            }
            _ => return Some(Operand::Values(vec![self.constant(tokens)?])),
        };
        place.map(Operand::Column)
    }

    fn constant(&self, tokens: Tokens<'_>) -> Option<Value> {
        let [token]: &[Token; 1] = tokens.try_into().ok()?;
        match token.kind {
            Kind::String => Some(Value::Text(token.unquoted().into())),
            Kind::Number => token.text.parse().ok().map(Value::Integer),
            Kind::Parameter => self.params.at(token).cloned(),
            _ => None,
        }
    }

    /// A bare name that several tables have is in a `USING`, where it means the first one's.
    fn place(&self, alias: Option<&str>, name: &str) -> Option<Place<'a>> {
        self.select.sources.iter().enumerate().find_map(|(source, candidate)| {
            let named = alias.is_none_or(|alias| alias.eq_ignore_ascii_case(&candidate.alias));
            Some(Place { source, column: candidate.table.column(name).filter(|_| named)? })
        })
    }

    fn is_plain(&self, Equality { place, operand }: &Equality<'a>) -> bool {
        let table = |place: &Place| self.select.sources[place.source].table;
        let own = affinity(table(place), place.column);
        match operand {
            Operand::Values(values) => values.iter().all(|value| keeps(own, value)),
            Operand::Column(other) => {
                let collation = |place: &Place| {
                    let (table, column) = (table(place).name.as_str(), place.column.name.as_str());
                    let name = self.conn.column_metadata(None, table, column).ok()?.1?;
                    Some(name.to_bytes().to_ascii_uppercase())
                };
                other.source != place.source
                    && own == affinity(table(other), other.column)
                    && collation(place).is_some_and(|own| Some(own) == collation(other))
            }
        }
    }
}

/// What SQLite converts a value to before it compares it with a column.
fn affinity(table: &Table, column: &Column) -> Affinity {
    match table.affinity(column) {
        Affinity::Real => Affinity::Numeric,
        other => other,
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
