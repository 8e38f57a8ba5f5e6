//! Types for the results of statements and views in SQLite's dialect. SQLite knows only the declared
//! types of plain columns.

mod parameters;

use meshrow_schema::lexer::{Kind, Token, closing, items, outermost, starts_with, tokenize};
use meshrow_schema::{Catalog, Table, View};
use meshrow_store::Description;

use super::dialect::{clause, parameter_number, type_name};
use crate::types::{Field, Type, by_affinity, in_sqlite};

/// Deeper expressions stay untyped.
const MAX_DEPTH: u32 = 16;
const COMPARISONS: &[&str] = &["=", "==", "<>", "!=", "<", "<=", ">", ">=", "IS", "BETWEEN"];
const ARITHMETIC: &[&str] = &["+", "-", "*", "/", "%"];
const TESTS: &[&str] = &["AND", "OR", "NOT", "IN", "LIKE", "GLOB", "ISNULL", "NOTNULL", "EXISTS"];
const ON_BITS: &[&str] = &["&", "|", "<<", ">>"];
/// Functions whose result has the type of their arguments.
const TRANSPARENT: &str = "abs coalesce ifnull max min nullif sum";
const FUNCTIONS: &[(Type, &str)] = &[
    (
        Type::Int8,
        "changes count dense_rank instr json_array_length json_error_position json_valid length \
         ntile octet_length random rank row_number sign unicode unixepoch",
    ),
    (Type::Float8, "avg cume_dist julianday percent_rank round total"),
    (Type::Bytes, "randomblob unhex zeroblob"),
    (
        Type::Text,
        "char concat concat_ws date datetime format group_concat hex lower ltrim printf quote \
         replace rtrim strftime string_agg time trim typeof upper",
    ),
];

type Tokens<'t> = &'t [Token<'t>];

pub(crate) struct Typer<'t> {
    tokens: Tokens<'t>,
    description: &'t Description,
    catalog: &'t Catalog,
    parameters: Vec<Option<Type>>,
}

/// The expressions after `SELECT` or `RETURNING`, with their aliases.
pub(crate) fn result_list<'t>(tokens: Tokens<'t>) -> Vec<Tokens<'t>> {
    let enders = ["FROM", "WHERE", "GROUP", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT"];
    let list = clause(tokens, "RETURNING", &[]).or_else(|| clause(tokens, "SELECT", &enders));
    list.map(items).unwrap_or_default()
}

impl<'t> Typer<'t> {
    /// `declared` are the parameters' types as the client gave them.
    pub fn new(
        tokens: Tokens<'t>,
        description: &'t Description,
        catalog: &'t Catalog,
        declared: &[u32],
    ) -> Self {
        let given = |at| declared.get(at).copied().and_then(in_sqlite);
        let parameters = (0..description.parameters).map(given).collect();
        Self { tokens, description, catalog, parameters }
    }

    /// The expression of each result column, unless a `*` hides it.
    fn items(&self) -> Vec<Option<Tokens<'t>>> {
        let (list, count) = (result_list(self.tokens), self.description.columns.len());
        let is_star = |item: &Tokens| item.last().is_some_and(|it| it.is("*"));
        let before = list.iter().position(is_star).unwrap_or(list.len());
        let after = list.iter().rev().position(is_star).unwrap_or(0);
        let item = |at| match () {
            () if at < before => Some(without_alias(list[at])),
            () if count - at <= after => Some(without_alias(list[list.len() - (count - at)])),
            () => None,
        };
        (0..count).map(item).collect()
    }

    /// For each result column, whether it is a comparison or the like on every row.
    pub fn tests(&self) -> Vec<bool> {
        let has = |tokens, words: &[&str]| outermost(tokens).any(|(_, it)| it.is_any(words));
        let is_compound = has(self.tokens, &["UNION"]);
        let is_test = |item: Option<Tokens<'t>>| {
            let Some(mut item) = item.filter(|_| !is_compound) else { return false };
            while starts_with(item, &["("]) && closing(item, 0) == Some(item.len() - 1) {
                item = &item[1..item.len() - 1];
            }
            !has(item, &["CASE", "SELECT"]) && (has(item, COMPARISONS) || has(item, TESTS))
        };
        self.items().into_iter().map(is_test).collect()
    }

    /// Call [`parameters`](Self::parameters) first.
    pub fn fields(&self) -> Vec<Field> {
        let field = |(item, (name, declared)): (Option<Tokens>, &(String, Option<String>))| {
            let inferred = || match item {
                Some(item) => self.of(item, 0),
                None => self.column(None, name, 0),
            };
            let kind = declared.as_deref().map_or_else(inferred, by_affinity);
            Field { name: name.clone(), kind }
        };
        self.items().into_iter().zip(&self.description.columns).map(field).collect()
    }

    /// The type of an expression.
    fn of(&self, tokens: Tokens, depth: u32) -> Option<Type> {
        let depth = Some(depth + 1).filter(|&depth| depth < MAX_DEPTH)?;
        let (first, last) = (tokens.first()?, tokens.len() - 1);
        if first.is_any(&["DISTINCT", "ALL"]) {
            return self.of(&tokens[1..], depth);
        }
        if first.is("SELECT") {
            return self.of(without_alias(result_list(tokens).first()?), depth);
        }
        if first.is("CASE") && tokens[last].is("END") {
            let words = ["WHEN", "THEN", "ELSE", "END"];
            let marks: Vec<_> = outermost(tokens).filter(|(_, it)| it.is_any(&words)).collect();
            let arms = marks.windows(2).filter(|pair| pair[0].1.is_any(&["THEN", "ELSE"]));
            return self.common(arms.map(|pair| &tokens[pair[0].0 + 1..pair[1].0]), depth);
        }
        let find =
            |words: &[&str]| outermost(tokens).find(|(_, it)| it.is_any(words)).map(|it| it.0);
        if [COMPARISONS, TESTS, ON_BITS].into_iter().any(|words| find(words).is_some()) {
            return Some(Type::Int8);
        }
        if let Some(at) = find(ARITHMETIC) {
            let sides = [&tokens[..at], &tokens[at + 1..]];
            return self.common(sides.into_iter(), depth).map(|kind| match kind {
                Type::Int8 | Type::Bool => Type::Int8,
                _ => Type::Float8,
            });
        }
        if let Some(at) = find(&["||", "->", "->>"]) {
            return Some(Type::Text).filter(|_| !tokens[at].is("->>"));
        }
        if let Some((at, _)) = outermost(tokens).filter(|(_, token)| token.is("::")).last() {
            return by_affinity(&type_name(&tokens[at + 1..])?.0);
        }
        match tokens {
            [only] => self.of_token(only, depth),
            [.., table, dot, name] if dot.is(".") => {
                self.column(Some(table), &name.unquoted(), depth)
            }
            [open, inner @ .., _] if open.is("(") => self.of(inner, depth),
            [name, open, ..] if open.is("(") => {
                self.of_call(name, &tokens[2..closing(tokens, 1)?], depth)
            }
            _ => None,
        }
    }

    fn of_token(&self, token: &Token, depth: u32) -> Option<Type> {
        match token.kind {
            Kind::Number if token.text.parse::<i64>().is_ok() => Some(Type::Int8),
            Kind::Number => Some(Type::Float8),
            Kind::String => Some(Type::Text),
            Kind::Blob => Some(Type::Bytes),
            Kind::Parameter => *self.parameters.get(parameter_number(token)? - 1)?,
            _ if token.is_any(&["TRUE", "FALSE"]) => Some(Type::Bool),
            _ => self.column(None, &token.unquoted(), depth),
        }
    }

    fn of_call(&self, name: &Token, arguments: Tokens, depth: u32) -> Option<Type> {
        let among = |names: &str| names.split_whitespace().any(|it| name.is(it));
        if name.is("CAST") {
            return by_affinity(&type_name(clause(arguments, "AS", &[])?)?.0);
        }
        if among("iif if") {
            return self.common(items(arguments).into_iter().skip(1), depth);
        }
        if among("substr substring lag lead first_value last_value") {
            return self.of(items(arguments)[0], depth);
        }
        if among(TRANSPARENT) {
            let kind = self.common(items(arguments).into_iter(), depth)?;
            return Some(if name.is("sum") && kind == Type::Bool { Type::Int8 } else { kind });
        }
        FUNCTIONS.iter().find(|(_, names)| among(names)).map(|(kind, _)| *kind)
    }

    /// The type that holds all of `expressions`. NULL and untyped parameters have no say.
    fn common<'e>(
        &self,
        expressions: impl Iterator<Item = Tokens<'e>>,
        depth: u32,
    ) -> Option<Type> {
        let mut common = None;
        for expression in expressions {
            let abstains = match expression {
                [only] => only.is("NULL") || only.kind == Kind::Parameter,
                other => other.is_empty(),
            };
            common = Some(match (common, self.of(expression, depth)) {
                (_, None) if abstains => continue,
                (None, own) => own?,
                (Some(one), Some(other)) if one == other => one,
                (Some(Type::Int8 | Type::Bool), Some(Type::Int8 | Type::Bool)) => Type::Int8,
                (Some(Type::Int8 | Type::Float8), Some(Type::Int8 | Type::Float8)) => Type::Float8,
                _ => return None,
            });
        }
        common
    }

    /// The type of the column or alias called `name`, if all that have that name agree.
    fn column(&self, qualifier: Option<&Token>, name: &str, depth: u32) -> Option<Type> {
        let used = self.description.columns_used.iter();
        let mut tables: Vec<_> = (used.filter(|(_, column)| column.eq_ignore_ascii_case(name)))
            .filter_map(|(table, _)| self.catalog.table(table))
            .collect();
        if let Some(qualifier) = qualifier.filter(|_| tables.len() > 1).map(Token::unquoted) {
            let named = tables.iter().find(|table| self.is_called(table, &qualifier));
            tables = named.map_or(tables.clone(), |&table| vec![table]);
        }
        let mut types = tables.iter().map(|table| declared_type(table, name));
        match types.next() {
            Some(first) => first.filter(|_| types.all(|other| other == first)),
            None => match self.aliased(name) {
                Some(expression) => self.of(expression, depth),
                None => self.in_view(name, depth),
            },
        }
    }

    /// The type of a computed column of a view that the statement reads.
    fn in_view(&self, name: &str, depth: u32) -> Option<Type> {
        let used = &self.description.columns_used;
        let is_read = |view: &&View| {
            used.iter()
                .any(|(table, column)| *table == view.name && column.eq_ignore_ascii_case(name))
        };
        let tokens = tokenize(&self.catalog.views.iter().find(is_read)?.sql);
        let view = Typer::new(&tokens, self.description, self.catalog, &[]);
        view.of(view.aliased(name)?, depth)
    }

    fn is_called(&self, table: &Table, qualifier: &str) -> bool {
        let spells = |token: &Token, name: &str| token.unquoted().eq_ignore_ascii_case(name);
        let alias_follows = |at: usize| {
            let alias = self.tokens[at + 1..].iter().find(|token| !token.is("AS"));
            spells(&self.tokens[at], &table.name) && alias.is_some_and(|it| spells(it, qualifier))
        };
        table.name.eq_ignore_ascii_case(qualifier) || (0..self.tokens.len()).any(alias_follows)
    }

    /// The expression that some `SELECT` in the statement gives this name.
    fn aliased(&self, name: &str) -> Option<Tokens<'t>> {
        let selects = self.tokens.iter().enumerate().filter(|(_, token)| token.is("SELECT"));
        let mut list = selects.take(MAX_DEPTH as usize).flat_map(|(at, _)| {
            let nested = at > 0 && self.tokens[at - 1].is("(");
            let end = nested.then(|| closing(self.tokens, at - 1)).flatten();
            result_list(&self.tokens[at..end.unwrap_or(self.tokens.len())])
        });
        list.find_map(|item| {
            let expression = without_alias(item);
            let alias = item[expression.len()..].last()?;
            alias.unquoted().eq_ignore_ascii_case(name).then_some(expression)
        })
    }
}

fn declared_type(table: &Table, column: &str) -> Option<Type> {
    by_affinity(&table.column(column)?.declared_type)
}

pub(crate) fn without_alias<'t>(item: Tokens<'t>) -> Tokens<'t> {
    let not_aliases = ["END", "NULL", "ISNULL", "NOTNULL", "precision", "varying", "zone"];
    let operators = ["DISTINCT", "ALL", "COLLATE", "OVER"];
    match item {
        [expression @ .., keyword, _] if keyword.is("AS") => expression,
        [.., previous, alias]
            if alias.is_name()
                && !alias.is_any(&not_aliases)
                && (previous.is(")") || previous.kind != Kind::Symbol)
                && ![COMPARISONS, TESTS, ON_BITS, &operators]
                    .iter()
                    .any(|it| previous.is_any(it)) =>
        {
            &item[..item.len() - 1]
        }
        _ => item,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::prepared::{Prepared, Request};
    use crate::schema::Schema;
    use crate::settings::{Dialect, Reading};
    use crate::sql::Command;

    /// One letter for each parameter, then one for each column.
    fn types(sql: &str) -> String {
        let ddl = "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER, r REAL, b BLOB, ok BOOLEAN, x);
                   CREATE TABLE u (id INTEGER PRIMARY KEY)";
        let (schema, tokens) = (
            Schema::new(meshrow_store::Schema::new(Catalog::from_ddl(&[ddl]).unwrap())),
            tokenize(sql),
        );
        let reading =
            std::sync::Arc::new(Reading { dialect: Dialect::Sqlite, ..Default::default() });
        let request = Request {
            source: sql,
            tokens: &tokens,
            declared: &[],
            schema: &schema,
            reading: &reading,
        };
        let prepared =
            Prepared::new(Command::parse(&tokens, &schema.catalog).unwrap(), request).unwrap();
        let letter = |kind: Option<Type>| match kind {
            Some(Type::Bool) => 'o',
            Some(kind) => format!("{kind:?}").to_lowercase().remove(0),
            None => '?',
        };
        let parameters = prepared.parameters.iter().map(|parameter| match parameter {
            crate::parameter::Parameter::Inferred(kind) => letter(Some(*kind)),
            _ => '?',
        });
        let fields = &prepared.fields;
        parameters.chain([' ']).chain(fields.iter().map(|field| letter(field.kind))).collect()
    }

    #[test]
    fn parameters_and_columns_take_their_types_from_their_surroundings() {
        for (sql, expected) in [
            ("INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6) RETURNING n, r * 2", "tifbo? if"),
            ("INSERT INTO t (n, id) VALUES ($2, $1), (?, lower(?))", "tii? "),
            ("INSERT INTO u VALUES ($1) ON CONFLICT (id) DO UPDATE SET id = id + $2", "ii "),
            ("UPDATE t SET r = $1, n = coalesce($2, n) WHERE $3 = id AND b IS NOT $4", "fitb "),
            ("SELECT * FROM t WHERE n NOT IN ($1, $2) LIMIT $3 OFFSET $4", "iiii tifbo?"),
            ("SELECT n FROM t WHERE r BETWEEN $1 AND $2 AND id LIKE $3", "fft i"),
            ("SELECT count(*) c, sum(n), avg(n) FROM t GROUP BY id HAVING c > $1", "i iif"),
            ("SELECT id FROM t GROUP BY id HAVING sum(r) > $1 AND $2 < count(*)", "fi t"),
            (
                "SELECT 1 + max(a.id), b.id FROM u a JOIN t AS b WHERE a.id = $1 AND b.id = $2",
                "it it",
            ),
            ("SELECT $1::int8, CAST($2 AS REAL), $3, -1, 1.5, 'a', x'00'", "if? if?iftb"),
            ("SELECT n > 1, *, CASE WHEN n = 1 THEN 1 ELSE r END AS c FROM t", " itifbo?f"),
            ("SELECT total FROM (SELECT sum(n) AS total FROM t) WHERE total > $1", "i i"),
            (
                "SELECT (SELECT max(r) FROM t), x + 1, x ->> 'a' FROM t WHERE x ->> 'a' = $1",
                "? f??",
            ),
        ] {
            assert_eq!(types(sql), expected, "{sql}");
        }
    }
}
