//! Writes one part of a query as SQL, with each row's identity in a last column.

use std::ops::Range;

use meshrow_schema::lexer::{Kind, Token, render, tokenize};
use meshrow_schema::{all_of, quote};

use super::graph::{Anchor, Lookup};
use super::select::{Compound, Rows, Select, Shape, Source, Tokens, conjuncts, reference};
use crate::identity::{ANCHOR_FUNCTION, EXTEND_FUNCTION};

const IDENTITY: &str = "_meshrow_identity";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    AllRows,
    /// The rows of the anchor whose values follow the query's own parameters.
    OneAnchor,
    /// The same without the arms that are turned off, whose scans SQLite would list but never runs.
    ToExplain,
}

pub struct Rewrite<'s> {
    pub part: usize,
    pub anchor: Option<&'s Anchor<'s>>,
    pub lookups: &'s [Lookup],
    /// How many parameters the query has.
    pub params: usize,
    pub extent: Extent,
    /// Tells SQLite that comparisons with constants leave most rows. It knows nothing of the data, and
    /// may else take an index on a status for as good as one on a link.
    pub prefers_links: bool,
}

impl Rewrite<'_> {
    pub fn statement(&self, with: &str, part: &Compound) -> Option<String> {
        Some(format!("{with} {}", self.select(&part.arms[part.chosen?], part.arms.len() == 1).0))
    }

    /// Also says whether the anchor is in it. The `ORDER BY` after a compound is not the last arm's.
    fn select(&self, select: &Select, is_alone: bool) -> (String, bool) {
        let (mut joins, mut identity, mut others) = (String::new(), None, Vec::new());
        for source in &select.sources {
            let mut rows = source.text.clone();
            match &source.rows {
                Rows::Nested(nested) if let Some(chosen) = nested.chosen => {
                    let has_anchor;
                    (rows, has_anchor) = self.nested(source, nested, chosen);
                    identity = identity.or(has_anchor.then(|| source.qualified(IDENTITY)));
                }
                Rows::Table(table) => {
                    others.extend(table.key_columns().map(|it| source.qualified(&it.name)))
                }
                _ => {}
            }
            joins += &Source { on: self.hinted(&source.on), ..source.clone() }.sql(&rows);
        }
        if select.shape == Shape::Grouped {
            others = select.group_terms().into_iter().map(str::to_owned).collect();
            others.retain(|term| reference(&tokenize(term)).is_some());
        }
        let mut terms = vec![self.condition(select)];
        if let Some(anchor) = self.anchor.filter(|anchor| anchor.select == select.number) {
            let (part, collations, values) =
                (self.part, anchor.collations.join(" "), anchor.terms.join(", "));
            identity = Some(format!("{ANCHOR_FUNCTION}({part}, '{collations}', {values})"));
            others.retain(|other| !anchor.terms.contains(other));
            let equals = if anchor.is_key { "=" } else { "IS" };
            let values = anchor.terms.iter().zip(&anchor.collations).zip(self.params + 1..);
            let values = values.map(|((term, collation), number)| {
                format!("{term} {equals} ?{number} COLLATE {collation}")
            });
            terms.extend(values.filter(|_| self.extent != Extent::AllRows));
        }
        let column = match &identity {
            Some(inner) if others.is_empty() => inner.clone(),
            Some(inner) => format!("{EXTEND_FUNCTION}({inner}, {})", others.join(", ")),
            None => "NULL".into(),
        };
        // A column more would not change what is distinct, since such a `SELECT` has no anchor.
        (assemble(select, &column, &joins, &all_of(&terms), is_alone), identity.is_some())
    }

    fn nested(&self, source: &Source, nested: &Compound, chosen: usize) -> (String, bool) {
        let (sql, has_anchor) = self.select(&nested.arms[chosen], nested.arms.len() == 1);
        // The other arms stay, since they have a say in the columns' affinities and collations.
        let arms = nested.arms.iter().enumerate().filter_map(|(at, arm)| match self.extent {
            _ if at == chosen => Some(sql.clone()),
            Extent::ToExplain => None,
            _ => Some(assemble(arm, "NULL", &arm.joins(), "0", false)),
        });
        let arms = arms.collect::<Vec<_>>().join(" UNION ALL ");
        let names: String = source.columns.iter().map(|name| quote(name) + ", ").collect();
        let name = format!("_meshrow_{}", nested.arms[chosen].number);
        (format!("(WITH {name} ({names}{IDENTITY}) AS ({arms}) SELECT * FROM {name})"), has_anchor)
    }

    fn condition(&self, select: &Select) -> String {
        let mut select = select.clone();
        let lookups = self.lookups.iter().rev().filter(|it| it.select == select.number);
        for Lookup { range, sql, .. } in lookups.filter(|_| self.extent != Extent::AllRows) {
            select.filter.replace_range(range.clone(), sql);
        }
        if self.extent != Extent::AllRows {
            select.filter = self.hinted(&guarded(&select.filter));
        }
        select.condition()
    }

    fn hinted(&self, condition: &str) -> String {
        let (tokens, mut sql) = (tokenize(condition), condition.to_owned());
        for term in conjuncts(&tokens).into_iter().rev() {
            if self.prefers_links && is_comparison(term) && !is_join(term) {
                sql.replace_range(bytes_of(term), &format!(" likely({}) ", render(term)));
            }
        }
        sql
    }
}

/// The condition with its comparisons first, if it has terms that can fail. The query as written may
/// rely on an index to keep those from some rows, as in `meta ->> 'port' = 80 AND kind = 'http'`.
fn guarded(condition: &str) -> String {
    let (tokens, mut sql, mut guards) = (tokenize(condition), condition.to_owned(), String::new());
    let late = conjuncts(&tokens).into_iter().skip_while(|term| is_comparison(term));
    for term in late.filter(|term| is_comparison(term)).collect::<Vec<_>>().into_iter().rev() {
        guards.insert_str(0, &(render(term) + " AND "));
        sql.replace_range(bytes_of(term), " 1 ");
    }
    guards + &sql
}

fn bytes_of(term: Tokens<'_>) -> Range<usize> {
    term[0].offset..term[term.len() - 1].end()
}

/// Whether a term calls no function and has no subquery, and so cannot fail.
fn is_comparison(term: Tokens<'_>) -> bool {
    let calls = |pair: &[Token]| pair[1].is("(") && pair[0].is_name() && !pair[0].is("IN");
    let may_fail = |token: &Token| token.is_any(&["SELECT", "->", "->>", "ESCAPE", "MATCH"]);
    !term.is_empty() && !term.windows(2).any(calls) && !term.iter().any(may_fail)
}

fn is_join(term: Tokens<'_>) -> bool {
    let at = term.iter().position(|token| token.kind == Kind::Symbol && token.is_any(&["=", "=="]));
    at.is_some_and(|at| reference(&term[..at]).and(reference(&term[at + 1..])).is_some())
}

fn assemble(
    select: &Select,
    identity: &str,
    joins: &str,
    condition: &str,
    is_alone: bool,
) -> String {
    let distinct = if select.distinct { "DISTINCT " } else { "" };
    let mut sql =
        format!("SELECT {distinct}{}, {identity}{joins} WHERE {condition}", select.head());
    let (group, order) = (select.group.join(", "), if is_alone { &*select.order } else { "" });
    for (word, clause) in [
        ("GROUP BY", &*group),
        ("HAVING", &select.having),
        ("ORDER BY", order),
        ("LIMIT", &select.limit),
    ] {
        if !clause.is_empty() {
            sql += &format!(" {word} {clause}");
        }
    }
    sql
}
