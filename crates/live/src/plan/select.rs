//! The shape of a `SELECT`: its joins, and the views, subqueries and compounds in it.

use meshrow_schema::lexer::{Kind, Token, closing, outermost, render, tokenize};
use meshrow_schema::{Table, quote};

pub type Tokens<'a> = &'a [Token<'a>];

/// One `SELECT`, or several that `UNION`, `INTERSECT` or `EXCEPT` join.
#[derive(Clone)]
pub struct Compound<'a> {
    pub arms: Vec<Select<'a>>,
    /// Its rows are those of all its arms, as with `UNION ALL` and no `LIMIT`.
    pub is_sum: bool,
    /// The arm that one [part](Self::parts) of the query takes its rows from.
    pub chosen: Option<usize>,
}

/// Its clauses are SQL on one line, and empty if absent.
#[derive(Clone)]
pub struct Select<'a> {
    /// Tells it from the statement's other `SELECT`s.
    pub number: usize,
    pub shape: Shape,
    pub distinct: bool,
    /// With each `*` spelt out.
    pub items: Vec<Item>,
    pub sources: Vec<Source<'a>>,
    pub filter: String,
    pub group: Vec<String>,
    pub having: String,
    pub order: String,
    pub limit: String,
    /// Those in expressions. One that is in `filter` has the offset of its `(` there.
    pub subqueries: Vec<(Option<usize>, Compound<'a>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// Each row comes from one combination of the sources' rows.
    Plain,
    /// Each row comes from one group of those.
    Grouped,
    /// One row sums up all of those.
    Total,
    /// Rows depend on each other, through `LIMIT` or a window.
    Entangled,
}

/// A result column.
#[derive(Clone)]
pub struct Item {
    /// An alias without `AS` may be left on it.
    pub expression: String,
    pub alias: Option<String>,
}

/// One thing in `FROM`.
#[derive(Clone)]
pub struct Source<'a> {
    pub rows: Rows<'a>,
    pub columns: Vec<String>,
    /// `FROM`, or the words that join it to those before it.
    pub joint: &'static str,
    /// As the query names it.
    pub text: String,
    pub alias: String,
    /// It is on the right of a `LEFT JOIN`.
    pub optional: bool,
    pub on: String,
    pub using: Vec<String>,
}

#[derive(Clone)]
pub enum Rows<'a> {
    Table(&'a Table),
    /// A view, a subquery or a common table expression.
    Nested(Compound<'a>),
    /// A function such as `json_each`, or another table that no commit changes.
    Virtual,
}

/// The parts that a query may be cut into.
const MAX_PARTS: usize = 16;

impl<'a> Compound<'a> {
    /// Copies of it with one arm chosen in each `UNION ALL`, whose rows together are its rows. That
    /// holds for a `UNION ALL` in a join too, as long as no aggregate or `LEFT JOIN` lies above it.
    pub fn parts(&self, is_outermost: bool) -> Option<Vec<Self>> {
        // An inner arm is turned off by `WHERE 0`, after which a total would still give its row.
        let can_be_off = |arm: &Select| matches!(arm.shape, Shape::Plain | Shape::Grouped);
        if self.arms.len() > 1
            && !(self.is_sum && (is_outermost || self.arms.iter().all(can_be_off)))
        {
            return Some(vec![self.clone()]);
        }
        let mut parts = Vec::new();
        for (chosen, arm) in self.arms.iter().enumerate() {
            for arm in arm.parts()? {
                let mut part = Self { chosen: Some(chosen), ..self.clone() };
                part.arms[chosen] = arm;
                parts.push(part);
            }
        }
        (parts.len() <= MAX_PARTS).then_some(parts)
    }
}

impl Select<'_> {
    fn parts(&self) -> Option<Vec<Self>> {
        let mut parts = vec![self.clone()];
        for (at, source) in self.sources.iter().enumerate() {
            let Rows::Nested(nested) = &source.rows else { continue };
            if source.optional || self.shape != Shape::Plain || self.distinct {
                continue;
            }
            let choices = nested.parts(false).filter(|it| it.len() * parts.len() <= MAX_PARTS)?;
            let combined = parts.iter().flat_map(|part| {
                choices.iter().map(|choice| {
                    let mut part = part.clone();
                    part.sources[at].rows = Rows::Nested(choice.clone());
                    part
                })
            });
            parts = combined.collect();
        }
        Some(parts)
    }

    /// The result columns, as SQL.
    pub fn head(&self) -> String {
        self.items.iter().map(Item::sql).collect::<Vec<_>>().join(", ")
    }

    /// From `FROM` to the end of the last join, as it was written.
    pub fn joins(&self) -> String {
        self.sources.iter().map(|source| source.sql(&source.text)).collect()
    }

    /// The condition of `WHERE`, which may be followed by `AND`.
    pub fn condition(&self) -> String {
        if self.filter.is_empty() { "1".into() } else { format!("({})", self.filter) }
    }

    /// The source and the column that a name means, if it is one of this `SELECT`'s own. A bare name
    /// that several sources have is in a `USING`, where it means the first one's.
    pub fn find(&self, (alias, name): &Reference) -> Option<(usize, usize)> {
        self.sources.iter().enumerate().find_map(|(at, source)| {
            let named = alias.as_ref().is_none_or(|it| it.eq_ignore_ascii_case(&source.alias));
            let column = source.columns.iter().position(|it| it.eq_ignore_ascii_case(name));
            Some((at, column.filter(|_| named)?))
        })
    }

    /// Its own columns that an expression names, as they are written there.
    pub fn columns_in(&self, tokens: Tokens<'_>) -> Vec<String> {
        let is = |at: usize, symbol: &str| tokens.get(at).is_some_and(|token| token.is(symbol));
        let ends = (0..tokens.len()).filter(|at| !is(at + 1, "(") && !is(at + 1, "."));
        let names =
            ends.map(|at| &tokens[if at > 1 && is(at - 1, ".") { at - 2 } else { at }..=at]);
        let is_own = |name: &Tokens<'_>| reference(name).is_some_and(|it| self.find(&it).is_some());
        names.filter(is_own).map(render).collect()
    }

    pub fn is_grouped_by(&self, expression: &str) -> bool {
        self.group_terms().iter().any(|term| is_same(self, term, expression))
    }

    /// The expressions of `GROUP BY`, where it gives an item's number or alias too.
    pub fn group_terms(&self) -> Vec<&str> {
        let item = |term: &str| match reference(&tokenize(term)) {
            Some(named @ (None, _)) if self.find(&named).is_none() => {
                let is_named = |alias: &String| alias.eq_ignore_ascii_case(&named.1);
                self.items.iter().find(|item| item.alias.as_ref().is_some_and(is_named))
            }
            _ => self.items.get(term.parse::<usize>().ok()?.checked_sub(1)?),
        };
        self.group.iter().map(|term| &**item(term).map_or(term, |it| &it.expression)).collect()
    }
}

impl Item {
    pub fn sql(&self) -> String {
        match &self.alias {
            Some(alias) => format!("{} AS {}", self.expression, quote(alias)),
            None => self.expression.clone(),
        }
    }
}

impl Source<'_> {
    /// Its piece of `FROM`, with `rows` for its text.
    pub fn sql(&self, rows: &str) -> String {
        let using: Vec<_> = self.using.iter().map(|name| quote(name)).collect();
        let constraint = match (&*self.on, using.join(", ")) {
            ("", using) if using.is_empty() => using,
            ("", using) => format!(" USING ({using})"),
            (on, _) => format!(" ON {on}"),
        };
        format!(" {} {rows} AS {}{constraint}", self.joint, quote(&self.alias))
    }

    pub fn qualified(&self, column: &str) -> String {
        format!("{}.{}", quote(&self.alias), quote(column))
    }
}

/// A column's name, perhaps after its source's.
pub type Reference = (Option<String>, String);

/// The column that an expression names, if that is all it does.
pub fn reference(tokens: Tokens<'_>) -> Option<Reference> {
    match tokens {
        // These are keywords even where a column has the name.
        [name] if name.is_any(&["NULL", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"]) => {
            None
        }
        [name] if name.is_name() => Some((None, name.unquoted())),
        [alias, dot, name] if dot.is(".") => Some((Some(alias.unquoted()), name.unquoted())),
        _ => None,
    }
}

pub fn is_same(select: &Select, one: &str, other: &str) -> bool {
    let (one, other) = (tokenize(one), tokenize(other));
    let column = |tokens: &[Token]| select.find(&reference(tokens)?);
    let same = |(a, b): (&Token, &Token)| {
        a.text == b.text || a.kind == Kind::Word && a.text.eq_ignore_ascii_case(b.text)
    };
    column(&one).is_some_and(|found| Some(found) == column(&other))
        || one.len() == other.len() && one.iter().zip(&other).all(same)
}

/// What is inside the parentheses, if they enclose all of `tokens`.
pub fn enclosed<'t, 'a>(tokens: &'t [Token<'a>]) -> Option<&'t [Token<'a>]> {
    let is_enclosed = tokens.first()?.is("(") && closing(tokens, 0)? == tokens.len() - 1;
    is_enclosed.then(|| &tokens[1..tokens.len() - 1])
}

/// Terms that must each be true for `condition` to be. It may give fewer than there are.
pub fn conjuncts(condition: Tokens<'_>) -> Vec<Tokens<'_>> {
    if let Some(inner) = enclosed(condition) {
        // What a subquery's own conditions say is not true of the row outside it.
        let is_subquery = inner.first().is_some_and(|token| token.is("SELECT"));
        return if is_subquery { Vec::new() } else { conjuncts(inner) };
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
