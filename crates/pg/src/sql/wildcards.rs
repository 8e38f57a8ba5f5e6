//! Writes out a new view's `*`, which SQLite would expand anew each time, taking in later columns.

use std::collections::HashSet;

use meshrow_schema::lexer::{Token, closing, outermost, render, starts_with, tokenize};
use meshrow_schema::{Catalog, View, quote};

use super::dialect::Rewrite;
use crate::schema::Schema;

const AFTER_FROM: &[&str] =
    &["WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "UNION", "INTERSECT", "EXCEPT"];
/// What can follow a table's name, and is no alias.
const AFTER_TABLE: &[&str] =
    &["CROSS", "FULL", "INNER", "JOIN", "LEFT", "NATURAL", "ON", "OUTER", "RIGHT", "USING"];

/// A `*` or a `table.*` among a query's results.
struct Wildcard<'t> {
    /// The places of its first token and of the `*`.
    first: usize,
    last: usize,
    table: Option<&'t Token<'t>>,
    from: &'t [Token<'t>],
}

/// An item of a `FROM` clause.
struct Source<'t> {
    /// Nothing for a subquery or a function.
    name: Option<String>,
    qualifier: Option<&'t Token<'t>>,
}

/// The query begins at the token `start`.
pub(super) fn expand_wildcards(rewrite: &mut Rewrite, start: usize, schema: &Schema) {
    let query = &rewrite.tokens[start..];
    let all = wildcards(query);
    let has_inner_with = query.iter().skip(1).any(|it| it.is("WITH"));
    let list = |it: &Wildcard| {
        it.by_source(query, schema)
            .or_else(|| (!has_inner_with).then(|| it.by_name(query, schema))?)
    };
    let lists: Vec<_> = all.iter().map(list).collect();
    let has_open = lists.iter().any(Option::is_none);
    let outer: HashSet<_> = outermost(query).map(|(at, _)| at).collect();
    for (wildcard, list) in all.iter().zip(lists) {
        // What an inner `*` may still take in must at least not be shown.
        let by_name = || wildcard.by_name(query, schema);
        let names = (has_open && outer.contains(&wildcard.last)).then(by_name).flatten();
        if let Some(list) = names.or(list).filter(|list| list != &wildcard.text(query)) {
            rewrite.replace(start + wildcard.first..start + wildcard.last + 1, format!(" {list} "));
        }
    }
}

/// Nothing if the query is wrong, which the planner of the change will say in its own words.
pub(super) fn column_names(query: &str, schema: &Schema) -> Option<Vec<String>> {
    Some(schema.describe(query).ok()?.columns.into_iter().map(|(name, _)| name).collect())
}

/// All but those of `EXISTS (SELECT *`, whose columns make no difference outside a `UNION` or its like.
fn wildcards<'t>(query: &'t [Token<'t>]) -> Vec<Wildcard<'t>> {
    let wildcard = |last: usize| {
        let before = &query[..last];
        let previous = before.last().filter(|_| query[last].is("*"))?;
        let is_alone = || {
            let words = &query[last..closing(query, last - 2).unwrap_or(last)];
            !outermost(words).any(|(_, it)| it.is_any(&["UNION", "INTERSECT", "EXCEPT"]))
        };
        let is_unused = starts_with(&before[last.saturating_sub(3)..], &["EXISTS", "(", "SELECT"])
            && is_alone();
        if is_unused || !previous.is_any(&["SELECT", "DISTINCT", "ALL", ",", "."]) {
            return None;
        }
        let first = if previous.is(".") { last.checked_sub(2)? } else { last };
        let table = (first < last).then(|| &query[first]);
        Some(Wildcard { first, last, table, from: from_clause(&query[last..])? })
    };
    (0..query.len()).filter_map(wildcard).collect()
}

/// `rest` starts among a query's results.
fn from_clause<'t>(rest: &'t [Token<'t>]) -> Option<&'t [Token<'t>]> {
    let (mut depth, mut start) = (0, None);
    for (at, token) in rest.iter().enumerate().skip(1) {
        depth += i32::from(token.is("(")) - i32::from(token.is(")"));
        let is_window = token.is("WINDOW") && rest.get(at + 2).is_some_and(|it| it.is("AS"));
        if depth < 0 || depth == 0 && (is_window || token.is_any(AFTER_FROM)) {
            return Some(&rest[start?..at]);
        }
        if depth == 0 && token.is("FROM") && !rest[at - 1].is("DISTINCT") {
            start = Some(at + 1);
        }
    }
    Some(&rest[start?..])
}

/// `rest` starts at it. Nothing for a join in parentheses, or a name with a schema.
fn source<'t>(rest: &'t [Token<'t>]) -> Option<Source<'t>> {
    let name = Some(rest.first()?).filter(|it| it.is_name());
    let end = match (name, rest.get(1)) {
        (None, next) if next?.is_any(&["SELECT", "WITH", "VALUES"]) => closing(rest, 0)?,
        (None, _) => return None,
        (_, Some(next)) if next.is(".") => return None,
        (_, Some(next)) if next.is("(") => closing(rest, 1)?,
        _ => 0,
    };
    let alias = match &rest[end + 1..] {
        [word, alias, ..] if word.is("AS") => Some(alias),
        other => other.first().filter(|it| it.is_name() && !it.is_any(AFTER_TABLE)),
    };
    Some(Source { name: name.filter(|_| end == 0).map(Token::unquoted), qualifier: alias.or(name) })
}

/// The names that the query's `WITH` clauses define, in lower case.
pub(super) fn with_names(query: &[Token]) -> HashSet<String> {
    let defines = |at: usize| {
        let has_columns = starts_with(&query[at + 1..], &["("]);
        let end = if has_columns { closing(query, at + 1) } else { Some(at) };
        let rest = end.map_or(&[][..], |end| &query[end + 1..]);
        query[at - 1].is_any(&["WITH", "RECURSIVE", ","])
            && matches!(rest, [word, body, ..] if word.is("AS") && body.is_any(&["(", "NOT", "MATERIALIZED"]))
    };
    (1..query.len())
        .filter(|&at| defines(at))
        .map(|at| query[at].unquoted().to_ascii_lowercase())
        .collect()
}

/// Whether a later column can appear in this table or view.
fn may_widen(name: &str, catalog: &Catalog) -> bool {
    let shows_table = |view: &&View| {
        let is_table = |it: &Source| it.name.as_ref().is_some_and(|it| catalog.table(it).is_some());
        let tokens = tokenize(&view.sql);
        wildcards(&tokens).iter().any(|it| it.sources().is_none_or(|all| all.iter().any(is_table)))
    };
    catalog.table(name).is_some()
        || catalog.named_in(&tokenize(&quote(name))).1.iter().any(shows_table)
}

impl<'t> Wildcard<'t> {
    fn text(&self, query: &[Token]) -> String {
        render(&query[self.first..=self.last])
    }

    /// Those whose columns it stands for.
    fn sources(&self) -> Option<Vec<Source<'t>>> {
        let later = outermost(self.from).filter(|(_, it)| it.is_any(&[",", "JOIN"]));
        let starts = [0].into_iter().chain(later.map(|(at, _)| at + 1));
        let mut all: Vec<_> = starts.map(|at| source(&self.from[at..])).collect::<Option<_>>()?;
        if let Some(table) = self.table.map(Token::unquoted) {
            all.retain(|it| {
                it.qualifier.is_some_and(|it| it.unquoted().eq_ignore_ascii_case(&table))
            });
        }
        Some(all).filter(|all| !all.is_empty())
    }

    /// A list that no later column can join or make ambiguous. A source whose own columns are
    /// settled keeps its `*`, so that it does not stand in the way of a rename.
    fn by_source(&self, query: &[Token], schema: &Schema) -> Option<String> {
        let sources = self.sources()?;
        let is_open = |name: &&String| may_widen(name, &schema.catalog);
        let open: Vec<_> = sources.iter().map(|it| it.name.as_ref().filter(is_open)).collect();
        if open.iter().all(Option::is_none) {
            return Some(self.text(query));
        }
        let merges = outermost(self.from).any(|(_, it)| it.is_any(&["USING", "NATURAL"]));
        let defined = with_names(query);
        if merges || open.iter().flatten().any(|name| defined.contains(&name.to_ascii_lowercase()))
        {
            return None;
        }
        let list = |(source, open): (&Source, Option<&String>)| {
            let prefix = format!("{}.", source.qualifier?.text);
            let Some(name) = open else { return Some(prefix + "*") };
            Some(listed(&prefix, &column_names(&format!("SELECT * FROM {}", quote(name)), schema)?))
        };
        Some(sources.iter().zip(open).map(list).collect::<Option<Vec<_>>>()?.join(", "))
    }

    /// A list of the names that it has now. No `WITH` but the first of `query` may be in its view.
    fn by_name(&self, query: &[Token], schema: &Schema) -> Option<String> {
        let with = render(&query[..outermost(query).find(|(_, it)| it.is("SELECT"))?.0]);
        let names_of = |item: &str| {
            column_names(&format!("{with} SELECT {item} FROM {}", render(self.from)), schema)
        };
        let names = names_of(&self.text(query))?;
        // Two tables' columns of one name cannot be told apart by it.
        let distinct: HashSet<_> = names.iter().map(|it| it.to_ascii_lowercase()).collect();
        let prefix = render(&query[self.first..self.last]);
        let shown_by = |source: &Source| {
            let prefix = format!("{}.", source.qualifier?.text);
            Some((names_of(&format!("{prefix}*"))?, prefix))
        };
        let sources: Option<Vec<_>> =
            self.sources().and_then(|all| all.iter().map(shown_by).collect());
        // Only a column that a join merges goes without its table, since a later one may get its name.
        let item = |name: &String| {
            let mut owners = sources
                .iter()
                .flatten()
                .filter(|it| it.0.iter().any(|it| it.eq_ignore_ascii_case(name)));
            let owner = owners.next().filter(|_| owners.next().is_none());
            listed(owner.map_or(&prefix, |it| &it.1), std::slice::from_ref(name))
        };
        (distinct.len() == names.len())
            .then(|| names.iter().map(item).collect::<Vec<_>>().join(", "))
    }
}

/// With `AS`, a result keeps its name when its column is renamed.
fn listed(prefix: &str, names: &[String]) -> String {
    let items: Vec<_> = names.iter().map(|it| format!("{prefix}{0} AS {0}", quote(it))).collect();
    items.join(", ")
}
