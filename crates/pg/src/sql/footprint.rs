//! Recognises writes that look only at the rows whose keys they name.

use meshrow_schema::Table;
use meshrow_schema::lexer::{Kind, Token, items, outermost};

/// Which stored rows a write's outcome can depend on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Footprint {
    /// Any rows.
    #[default]
    Wide,
    /// `INSERT … VALUES` of this many rows, which leaves rows that exist as they are.
    Insert(u64),
    /// The same, but it may update or replace them.
    Upsert(u64),
    /// `UPDATE` or `DELETE` of the row with one key, which does not change. With `filtered`, the
    /// row must meet other conditions too.
    Row { filtered: bool },
}

impl Footprint {
    pub fn of(tokens: &[Token], table: &Table) -> Self {
        let has = |words: &[&str]| tokens.iter().any(|token| token.is_any(words));
        let is_in_table = |pair: &[Token]| pair[0].is("IN") && !pair[1].is("(");
        if has(&["SELECT", "WITH"]) || tokens.windows(2).any(is_in_table) {
            return Self::Wide;
        }
        let is_key = |name: &Token| {
            let column = table.column(&name.unquoted()).filter(|_| name.is_name());
            column.filter(|column| table.is_key(column.id)).map(|column| column.id)
        };
        let keeps_key = clause(tokens, "SET", &["WHERE", "RETURNING"]).is_none_or(|assignments| {
            items(assignments).iter().all(|it| it[0].is_name() && is_key(&it[0]).is_none())
        });
        if !keeps_key {
            return Self::Wide;
        }
        if tokens[0].is_any(&["INSERT", "REPLACE"]) {
            let values = clause(tokens, "VALUES", &["ON", "RETURNING"]).unwrap_or_default();
            let rows = items(values).len() as u64;
            return if has(&["UPDATE", "REPLACE"]) {
                Self::Upsert(rows)
            } else {
                Self::Insert(rows)
            };
        }
        let joins = tokens[0].is("UPDATE") && has(&["FROM"]);
        let condition = clause(tokens, "WHERE", &["RETURNING"]).unwrap_or_default();
        if joins || condition.iter().any(|it| it.is_any(&["OR", "BETWEEN", "CASE", "("])) {
            return Self::Wide;
        }
        let key_of = |term: &[Token]| match term {
            [.., name, equals, value] if equals.is("=") && is_constant(value) => {
                is_key(name).filter(|_| term.len() == 3 || term.len() == 5 && term[1].is("."))
            }
            _ => None,
        };
        let keys: Vec<_> = condition.split(|token| token.is("AND")).map(key_of).collect();
        match table.key.iter().all(|part| keys.contains(&Some(part.column))) {
            true => Self::Row { filtered: keys.contains(&None) },
            false => Self::Wide,
        }
    }
}

fn is_constant(token: &Token) -> bool {
    matches!(token.kind, Kind::Parameter | Kind::String | Kind::Number | Kind::Blob)
}

/// What follows `keyword`, up to the first of `enders`, all outside parentheses.
pub(super) fn clause<'t, 'a>(
    tokens: &'t [Token<'a>],
    keyword: &str,
    enders: &[&str],
) -> Option<&'t [Token<'a>]> {
    let (at, _) = outermost(tokens).find(|(_, token)| token.is(keyword))?;
    let rest = &tokens[at + 1..];
    let end = outermost(rest).find(|(_, token)| token.is_any(enders));
    Some(&rest[..end.map_or(rest.len(), |(at, _)| at)])
}

#[cfg(test)]
mod tests {
    use meshrow_schema::Catalog;
    use meshrow_schema::lexer::tokenize;

    use super::Footprint::*;
    use super::*;

    #[test]
    fn only_statements_that_name_whole_keys_are_narrow() {
        let catalog = Catalog::from_ddl(&["CREATE TABLE t (a, b, v, PRIMARY KEY (a, b))"]).unwrap();
        for (sql, expected) in [
            ("INSERT INTO t VALUES (1, 2, 3), ($1, $2, abs(-1)) ON CONFLICT DO NOTHING", Insert(2)),
            ("INSERT INTO t VALUES (1, 2, 3) ON CONFLICT DO UPDATE SET v = v + 1", Upsert(1)),
            ("INSERT INTO t VALUES (1, 2, (SELECT count(*) FROM t))", Wide),
            ("UPDATE t SET v = v + 1 WHERE t.a = $1 AND b = 'x'", Row { filtered: false }),
            ("DELETE FROM t WHERE a = 1 AND b = 2 AND v > 0 RETURNING v", Row { filtered: true }),
            ("UPDATE t SET a = 2 WHERE a = 1 AND b = 2", Wide),
            ("UPDATE t SET v = 1 WHERE a = 1", Wide),
            ("UPDATE t SET v = 1 WHERE a = 1 AND b = v", Wide),
            ("UPDATE t SET v = 1 WHERE NOT a = 1 AND b = 2", Wide),
            ("UPDATE t SET v = 1 WHERE a = 1 AND b = 2 AND v OR v", Wide),
            ("UPDATE t SET v = 1 IN u WHERE a = 1 AND b = 2", Wide),
            ("UPDATE t SET v = u.v FROM u WHERE a = 1 AND b = 2", Wide),
            ("DELETE FROM t", Wide),
        ] {
            assert_eq!(Footprint::of(&tokenize(sql), &catalog.tables[0]), expected, "{sql}");
        }
    }
}
