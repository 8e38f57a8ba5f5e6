//! Finds the shape of a statement that has compiled. Anything unusual gives `None`.

use std::collections::HashSet;
use std::ops::Range;

use meshrow_schema::lexer::{Kind, Token, closing, items, outermost, render, tokenize};

use super::select::{Compound, Item, Rows, Select, Shape, Source, Tokens, enclosed};
use crate::view::View;

const JOIN_WORDS: &[&str] =
    &["INNER", "CROSS", "LEFT", "OUTER", "RIGHT", "FULL", "NATURAL", "JOIN"];
const CLAUSES: [&str; 6] = ["FROM", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT"];
/// Views that use each other can make a short statement very large, or endless.
const MAX_SELECTS: usize = 48;

/// A statement: its `WITH` clause, which may be empty, and the rest.
pub struct Parsed<'a> {
    pub with: String,
    pub body: Compound<'a>,
}

struct Parser<'a, 's> {
    view: &'a View,
    aggregates: &'s HashSet<String>,
    with: String,
    /// The names and bodies of the common table expressions.
    common: Vec<(String, String)>,
    selects: usize,
}

pub fn parse<'a>(sql: &str, view: &'a View, aggregates: &HashSet<String>) -> Option<Parsed<'a>> {
    let tokens = tokenize(sql);
    let start = outermost(&tokens).find(|(_, token)| token.is("SELECT"))?.0;
    let with = render(&tokens[..start]);
    let mut parser = Parser { view, aggregates, with, common: Vec::new(), selects: 0 };
    for definition in tokens.get(1..start).map(items).unwrap_or_default() {
        let name = definition.iter().find(|token| !token.is("RECURSIVE"))?.unquoted();
        // A view that is written out in the query must still mean its own tables.
        if view.catalog.has_name(&name) {
            return None;
        }
        let body = &definition[outermost(definition).last()?.0 + 1..];
        parser.common.push((name, render(enclosed(body)?)));
    }
    let body = parser.compound(&tokens[start..])?;
    Some(Parsed { with: parser.with, body })
}

/// Where aggregate functions are called, from the name to the `)`, outside each other.
pub fn aggregate_calls(tokens: Tokens<'_>, aggregates: &HashSet<String>) -> Vec<Range<usize>> {
    let (mut calls, mut at) = (Vec::new(), 0);
    while let [name, open, ..] = &tokens[at..] {
        at += 1;
        let name = name.unquoted().to_ascii_lowercase();
        if open.is("(")
            && aggregates.contains(&name)
            && let Some(end) = closing(tokens, at)
            && !(matches!(&*name, "min" | "max") && items(&tokens[at + 1..end]).len() > 1)
        {
            calls.push(at - 1..end + 1);
            at = end + 1;
        }
    }
    calls
}

/// Where subqueries are, with their parentheses, outside each other.
fn subqueries(tokens: Tokens<'_>) -> Vec<Range<usize>> {
    let (mut found, mut at) = (Vec::new(), 0);
    while let [open, word, ..] = &tokens[at..] {
        let end = (open.is("(") && word.is("SELECT")).then(|| closing(tokens, at)).flatten();
        found.extend(end.map(|end| at..end + 1));
        at = end.unwrap_or(at) + 1;
    }
    found
}

impl<'a> Parser<'a, '_> {
    fn compound(&mut self, mut tokens: Tokens<'_>) -> Option<Compound<'a>> {
        let in_table = |pair: &[Token]| pair[0].is("IN") && !pair[1].is("(");
        let is_unusual = |token: &Token| {
            token.is_any(&["VALUES", "WITH", "WINDOW"])
                || token.unquoted().to_ascii_lowercase().starts_with("_meshrow_")
        };
        if tokens.iter().any(is_unusual) || tokens.windows(2).any(in_table) {
            return None;
        }
        let (mut arms, mut is_sum) = (Vec::new(), true);
        loop {
            let operator =
                outermost(tokens).find(|it| it.1.is_any(&["UNION", "INTERSECT", "EXCEPT"]));
            let end = operator.map_or(tokens.len(), |(at, _)| at);
            let arm = self.select(&tokens[..end])?;
            is_sum &= arm.limit.is_empty();
            arms.push(arm);
            let Some(next) = tokens.get(end + 1) else {
                return Some(Compound { arms, is_sum, chosen: None });
            };
            is_sum &= next.is("ALL");
            tokens = &tokens[end + 1 + usize::from(next.is("ALL"))..];
        }
    }

    fn select(&mut self, tokens: Tokens<'_>) -> Option<Select<'a>> {
        self.selects += 1;
        let number = self.selects;
        if !tokens.first()?.is("SELECT") || number > MAX_SELECTS {
            return None;
        }
        let starts = CLAUSES.map(|word| {
            // `IS DISTINCT FROM` is an operator.
            let is_start =
                |(at, token): &(usize, &Token)| token.is(word) && !tokens[at - 1].is("DISTINCT");
            outermost(tokens).skip(1).find(is_start).map(|(at, _)| at)
        });
        let end_after = |start: usize| {
            starts.into_iter().flatten().filter(|at| *at > start).min().unwrap_or(tokens.len())
        };
        let [from, filter, group, having, order, limit] = starts.map(|start| match start {
            Some(at) => {
                &tokens[at + 1 + usize::from(tokens[at].is_any(&["GROUP", "ORDER"]))..end_after(at)]
            }
            None => &[],
        });
        let quantifier = usize::from(tokens.get(1)?.is_any(&["DISTINCT", "ALL"]));
        let head = &tokens[1 + quantifier..end_after(0)];
        let sources = self.sources(from)?;
        let mut select = Select {
            number,
            shape: Shape::Plain,
            distinct: tokens[1].is("DISTINCT"),
            items: items(head).into_iter().flat_map(|item| spell_out(item, &sources)).collect(),
            sources,
            filter: render(filter),
            group: items(group).into_iter().filter(|it| !it.is_empty()).map(render).collect(),
            having: render(having),
            order: render(order),
            limit: render(limit),
            subqueries: Vec::new(),
        };

        let mut others = [head, group, having, order, limit].map(render).to_vec();
        for source in &select.sources {
            others.push(source.on.clone());
            others.extend(matches!(source.rows, Rows::Virtual).then(|| source.text.clone()));
        }
        for (text, is_filter) in [(&select.filter, true), (&others.join(" , "), false)] {
            let tokens = tokenize(text);
            for Range { start, end } in subqueries(&tokens) {
                let subquery = self.compound(&tokens[start + 1..end - 1])?;
                select.subqueries.push((is_filter.then_some(tokens[start].offset), subquery));
            }
        }
        select.shape = self.shape(&select, &[head, order].concat());
        Some(select)
    }

    /// `outputs` are its result columns and its `ORDER BY`.
    fn shape(&self, select: &Select, outputs: Tokens<'_>) -> Shape {
        if !select.limit.is_empty() || outputs.iter().any(|token| token.is("OVER")) {
            return Shape::Entangled;
        } else if !select.group.is_empty() {
            return Shape::Grouped;
        } else if select.having.is_empty() && aggregate_calls(outputs, self.aggregates).is_empty() {
            return Shape::Plain;
        }
        // An aggregate in a subquery may belong to the query around it. Only SQLite knows.
        let sql = format!("{} SELECT {}{} HAVING 1", self.with, select.head(), select.joins());
        match self.view.conn.prepare(&sql) {
            Ok(_) => Shape::Total,
            Err(error) if error.to_string().starts_with("HAVING clause on a non-aggregate") => {
                Shape::Plain
            }
            Err(_) => Shape::Entangled,
        }
    }

    fn sources(&mut self, mut rest: Tokens<'_>) -> Option<Vec<Source<'a>>> {
        let (mut sources, mut joint) = (Vec::<Source>::new(), "FROM");
        while !rest.is_empty() {
            let is_joint = |token: &Token| token.is(",") || token.is_any(JOIN_WORDS);
            let end = outermost(rest).find(|it| is_joint(it.1)).map_or(rest.len(), |at| at.0);
            let source = self.source(&rest[..end], joint)?;
            if sources.iter().any(|other| other.alias.eq_ignore_ascii_case(&source.alias)) {
                return None;
            }
            sources.push(source);
            let words = rest[end..].iter().take_while(|token| is_joint(token));
            let words: Vec<_> = words.map(|token| token.text.to_ascii_uppercase()).collect();
            joint = match words.join(" ").as_str() {
                "" => break,
                "," | "JOIN" | "INNER JOIN" => "JOIN",
                "CROSS JOIN" => "CROSS JOIN",
                "LEFT JOIN" | "LEFT OUTER JOIN" => "LEFT JOIN",
                _ => return None,
            };
            rest = Some(&rest[end + words.len()..]).filter(|rest| !rest.is_empty())?;
        }
        Some(sources)
    }

    fn source(&mut self, tokens: Tokens<'_>, joint: &'static str) -> Option<Source<'a>> {
        let named = outermost(tokens).find(|(_, token)| token.is_any(&["ON", "USING"]));
        let (names, constraint) = tokens.split_at(named.map_or(tokens.len(), |at| at.0));
        let open = names.iter().take(2).position(|token| token.is("("));
        let (text, alias) =
            names.split_at_checked(open.map_or(Some(0), |at| closing(names, at))? + 1)?;
        let (rows, columns) = self.rows(text)?;
        let alias = match alias {
            [] if text[0].is("(") => format!("subquery {}", self.selects),
            [] => text[0].unquoted(),
            [alias] if alias.is_name() => alias.unquoted(),
            [word, alias] if word.is("AS") => alias.unquoted(),
            _ => return None,
        };
        let (on, using) = match constraint {
            [] => (String::new(), Vec::new()),
            [word, on @ ..] if word.is("ON") => (render(on), Vec::new()),
            [_, list @ ..] => {
                let names = list.iter().filter(|token| token.kind != Kind::Symbol);
                (String::new(), names.map(Token::unquoted).collect())
            }
        };
        let optional = joint == "LEFT JOIN";
        Some(Source { rows, columns, joint, text: render(text), alias, optional, on, using })
    }

    /// What a source stands for, and its columns.
    fn rows(&mut self, text: Tokens<'_>) -> Option<(Rows<'a>, Vec<String>)> {
        let (catalog, name) = (&self.view.catalog, text[0].unquoted());
        let common = self.common.iter().find(|it| it.0.eq_ignore_ascii_case(&name));
        let rows = if let Some(subquery) = enclosed(text) {
            Rows::Nested(self.compound(subquery)?)
        } else if let Some(table) = catalog.table(&name) {
            return Some((
                Rows::Table(table),
                table.columns.iter().map(|it| it.name.clone()).collect(),
            ));
        } else if let Some((_, body)) = common.cloned() {
            Rows::Nested(self.compound(&tokenize(&body))?)
        } else if let Some(view) =
            catalog.views.iter().find(|it| it.name.eq_ignore_ascii_case(&name))
        {
            Rows::Nested(self.compound(view_body(&tokenize(&view.sql))?)?)
        } else {
            Rows::Virtual
        };
        // A function's arguments may name columns that are not here.
        let text = render(if let Rows::Virtual = rows { &text[..1] } else { text });
        let all = self.view.conn.prepare(&format!("{} SELECT * FROM {text}", self.with)).ok()?;
        Some((rows, all.column_names().map(str::to_owned).collect()))
    }
}

/// The query in a `CREATE VIEW`.
pub fn view_body<'t, 'a>(tokens: &'t [Token<'a>]) -> Option<&'t [Token<'a>]> {
    Some(&tokens[outermost(tokens).find(|(_, token)| token.is("AS"))?.0 + 1..])
}

fn ends_expression(token: &Token) -> bool {
    const WANT_MORE: &[&str] = &[
        "AND", "OR", "NOT", "IS", "IN", "FROM", "LIKE", "GLOB", "MATCH", "REGEXP", "ESCAPE",
        "COLLATE", "OVER",
    ];
    token.is(")") || token.kind != Kind::Symbol && !token.is_any(WANT_MORE)
}

fn may_be_alias(token: &Token) -> bool {
    (token.is_name() || token.kind == Kind::String) && !token.is_any(&["END", "ISNULL", "NOTNULL"])
}

/// The columns that one item of a `SELECT` gives.
fn spell_out(item: Tokens<'_>, sources: &[Source]) -> Vec<Item> {
    let aliased = |expression: Tokens<'_>, alias: &Token| {
        vec![Item { expression: render(expression), alias: Some(alias.unquoted()) }]
    };
    let only = match item {
        [star] if star.is("*") => None,
        [alias, _, star] if star.is("*") => Some(alias.unquoted()),
        [expression @ .., word, alias] if word.is("AS") => return aliased(expression, alias),
        [.., last, alias] if ends_expression(last) && may_be_alias(alias) => {
            return aliased(&item[..item.len() - 1], alias);
        }
        _ => return vec![Item { expression: render(item), alias: None }],
    };
    let mut items = Vec::new();
    for source in sources {
        for name in &source.columns {
            let is_shown = match &only {
                Some(alias) => alias.eq_ignore_ascii_case(&source.alias),
                None => !source.using.iter().any(|used| used.eq_ignore_ascii_case(name)),
            };
            if is_shown {
                items.push(Item { expression: source.qualified(name), alias: Some(name.clone()) });
            }
        }
    }
    items
}
