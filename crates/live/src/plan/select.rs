//! Recognises a `SELECT` from joined tables, with no subquery, view or compound in it.
//!
//! The statement has compiled, so nothing here checks syntax. Anything unusual gives `None`.

use meshrow_schema::lexer::{Kind, Token, closing, items, outermost};
use meshrow_schema::{Catalog, Table};

pub type Tokens<'a> = &'a [Token<'a>];

const JOIN_WORDS: &[&str] =
    &["INNER", "CROSS", "LEFT", "OUTER", "RIGHT", "FULL", "NATURAL", "JOIN"];
const LATER_CLAUSES: &[&str] = &["GROUP", "HAVING", "ORDER", "LIMIT"];

pub struct Select<'a> {
    /// From `SELECT` to the end of the result columns.
    pub head: Tokens<'a>,
    /// From `FROM` to the end of the last join.
    pub from: Tokens<'a>,
    /// The condition of `WHERE`, or nothing.
    pub filter: Tokens<'a>,
    /// From `GROUP BY`, `HAVING`, `ORDER BY` or `LIMIT` to the end.
    pub tail: Tokens<'a>,
    pub sources: Vec<Source<'a>>,
}

/// One table in `FROM`.
pub struct Source<'a> {
    pub table: &'a Table,
    pub alias: String,
    /// It is on the right of a `LEFT JOIN`.
    pub optional: bool,
    pub on: Tokens<'a>,
    pub using: Vec<String>,
}

impl<'a> Select<'a> {
    pub fn parse(tokens: Tokens<'a>, catalog: &'a Catalog) -> Option<Self> {
        let nested = ["SELECT", "VALUES", "WITH", "WINDOW"];
        let in_table = |pair: &[Token]| pair[0].is("IN") && !pair[1].is("(");
        if !tokens.first()?.is("SELECT")
            || tokens[1..].iter().any(|token| token.is_any(&nested))
            || tokens.windows(2).any(in_table)
        {
            return None;
        }
        let clause = |words: &[&str]| {
            let mut outer = outermost(tokens).skip(1);
            // `IS DISTINCT FROM` is an operator.
            let found =
                outer.find(|(at, token)| token.is_any(words) && !tokens[at - 1].is("DISTINCT"));
            found.map(|(at, _)| at)
        };
        let from = clause(&["FROM"])?;
        let tail = clause(LATER_CLAUSES).unwrap_or(tokens.len());
        let filter = clause(&["WHERE"]);
        let joins = &tokens[from..filter.unwrap_or(tail)];
        Some(Self {
            head: &tokens[..from],
            from: joins,
            filter: filter.map_or(&[], |at| &tokens[at + 1..tail]),
            tail: &tokens[tail..],
            sources: sources(&joins[1..], catalog)?,
        })
    }

    /// The result columns.
    pub fn items(&self) -> Vec<Tokens<'a>> {
        items(&self.head[1..])
    }

    pub fn has(&self, clause: &str) -> bool {
        outermost(self.tail).any(|(_, token)| token.is(clause))
    }
}

fn sources<'a>(mut rest: Tokens<'a>, catalog: &'a Catalog) -> Option<Vec<Source<'a>>> {
    let (mut sources, mut optional) = (Vec::<Source>::new(), false);
    loop {
        let is_joint = |token: &Token| token.is(",") || token.is_any(JOIN_WORDS);
        let end = outermost(rest).find(|(_, token)| is_joint(token)).map_or(rest.len(), |at| at.0);
        let source = source(&rest[..end], optional, catalog)?;
        if sources.iter().any(|other| other.alias.eq_ignore_ascii_case(&source.alias)) {
            return None;
        }
        sources.push(source);
        let joint: Vec<_> = rest[end..].iter().take_while(|token| is_joint(token)).collect();
        let words: Vec<_> = joint.iter().map(|token| token.text.to_ascii_uppercase()).collect();
        optional = match words.join(" ").as_str() {
            "" => return Some(sources),
            "," | "JOIN" | "INNER JOIN" | "CROSS JOIN" => false,
            "LEFT JOIN" | "LEFT OUTER JOIN" => true,
            _ => return None,
        };
        rest = &rest[end + joint.len()..];
    }
}

fn source<'a>(tokens: Tokens<'a>, optional: bool, catalog: &'a Catalog) -> Option<Source<'a>> {
    let named = tokens.iter().position(|token| token.is_any(&["ON", "USING"]));
    let (names, constraint) = tokens.split_at(named.unwrap_or(tokens.len()));
    let (name, alias) = match names {
        [name] => (name, name),
        [name, alias] => (name, alias),
        [name, word, alias] if word.is("AS") => (name, alias),
        _ => return None,
    };
    let (on, using) = match constraint {
        [] => (constraint, Vec::new()),
        [word, on @ ..] if word.is("ON") => (on, Vec::new()),
        [_, list @ ..] => {
            let names = list.iter().filter(|token| token.kind != Kind::Symbol);
            (&[][..], names.map(Token::unquoted).collect())
        }
    };
    let table = catalog.table(&name.unquoted()).filter(|_| name.is_name() && alias.is_name())?;
    Some(Source { table, alias: alias.unquoted(), optional, on, using })
}

/// Terms that must each be true for `condition` to be. It may give fewer than there are.
pub fn conjuncts(condition: Tokens<'_>) -> Vec<Tokens<'_>> {
    if condition.first().is_some_and(|token| token.is("("))
        && closing(condition, 0) == Some(condition.len() - 1)
    {
        return conjuncts(&condition[1..condition.len() - 1]);
    }
    if outermost(condition).any(|(_, token)| token.is("OR")) {
        return Vec::new();
    }
    let (mut terms, mut start, mut betweens) = (Vec::new(), 0, 0);
    for (at, token) in outermost(condition) {
        if token.is("CASE") {
            // `END` can be a column's name, so there is no telling where the `CASE` ends.
            return terms;
        } else if token.is("BETWEEN") {
            betweens += 1;
        } else if token.is("AND") && betweens > 0 {
            betweens -= 1;
        } else if token.is("AND") {
            terms.extend(conjuncts(&condition[start..at]));
            start = at + 1;
        }
    }
    if start == 0 { vec![condition] } else { [terms, conjuncts(&condition[start..])].concat() }
}
