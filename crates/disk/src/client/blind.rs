//! Recognises blind writes, whose results reveal nothing about other writes. Their tokens need only
//! a stamp.

use meshrow_schema::lexer::{Kind, tokens};
use meshrow_store::{Request, Step};

/// Longer SQL is not worth reading for this.
const MAX_SQL_BYTES: usize = 16 << 10;
/// With any of these, an insert reads rows or may pass over one.
const READING: &[&str] = &["SELECT", "IN", "IGNORE", "CONFLICT", "RETURNING"];

/// Whether the request only inserts whole rows that it spells out.
pub fn is_blind(request: &Request) -> bool {
    let mut room = MAX_SQL_BYTES;
    let mut inserts = |sql: &str| {
        room.checked_sub(sql.len()).map(|left| room = left).is_some() && is_plain_insert(sql)
    };
    match request {
        Request::Statements(statements) => {
            let given = statements.given();
            given.iter().all(|it| is_insert(&it.sql))
                && given.iter().map(|it| it.sql.len()).sum::<usize>() <= MAX_SQL_BYTES
                && given.chunk_by(|a, b| a.sql == b.sql).all(|same| inserts(&same[0].sql))
        }
        Request::Script(script) => {
            let is_insert =
                |step: &Step| matches!(step, Step::Line(line, _) if inserts(&line.statement.sql));
            !script.has_looked
                && script.steps.iter().all(is_insert)
                && script.new.iter().all(|it| inserts(&it.statement.sql))
        }
    }
}

fn is_insert(sql: &str) -> bool {
    sql.trim_start().get(..6).is_some_and(|verb| verb.eq_ignore_ascii_case("INSERT"))
}

fn is_plain_insert(sql: &str) -> bool {
    let mut words = tokens(sql).filter(|token| token.kind == Kind::Word);
    is_insert(sql)
        && !words.any(|token| token.is_any(READING) || token.is("REPLACE"))
        && !sql.trim_end().trim_end_matches(';').contains(';')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_inserts_that_read_nothing_are_blind() {
        let blind = |sql: &[&str]| {
            is_blind(&Request::Statements(Vec::from_iter(sql.iter().map(|&it| it.into())).into()))
        };
        assert!(blind(&["INSERT INTO t VALUES (1, 'select')", " insert into u (a) values (?);"]));
        for sql in [
            "INSERT OR IGNORE INTO t VALUES (1)",
            "INSERT OR REPLACE INTO t VALUES (1)",
            "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
            "INSERT INTO t VALUES ((SELECT max(a) FROM u))",
            "INSERT INTO t VALUES (1, 2 IN u)",
            "INSERT INTO t VALUES (1); DELETE FROM u",
            "DELETE FROM t WHERE a = 1",
        ] {
            assert!(!blind(&["INSERT INTO t VALUES (0)", sql]), "{sql}");
        }
    }
}
