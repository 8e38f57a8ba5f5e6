//! Tells which statements must go to the leader of the linearizable tables.

use foldhash::HashSet;
use meshrow_model::{ApiError, Code, Statement};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, tokens};

/// The names of one schema, in lower case.
#[derive(Default)]
pub struct Routing {
    linearizable: HashSet<String>,
    /// Other tables, and views.
    others: HashSet<String>,
    /// The views that read a linearizable table.
    views: HashSet<String>,
}

fn folded(name: Token) -> String {
    let mut name = name.unquoted();
    name.make_ascii_lowercase();
    name
}

impl Routing {
    pub(crate) fn new(catalog: &Catalog) -> Self {
        let mut routing = Self::default();
        for table in &catalog.tables {
            let Self { linearizable, others, .. } = &mut routing;
            let names = if table.is_linearizable() { linearizable } else { others };
            names.insert(table.name.to_ascii_lowercase());
        }
        routing.others.extend(catalog.views.iter().map(|it| it.name.to_ascii_lowercase()));
        let mut views = Vec::from_iter(catalog.views.iter().filter(|_| routing.has_any()));
        while let Some(at) = views.iter().position(|it| routing.reads(&it.sql)) {
            routing.views.insert(views.swap_remove(at).name.to_ascii_lowercase());
        }
        routing
    }

    /// Whether the schema has any linearizable table, other than the outcomes that earlier ones have left.
    pub fn has_any(&self) -> bool {
        self.linearizable.iter().any(|it| it != meshrow_schema::OUTCOMES)
    }

    pub fn is_linearizable(&self, table: &str) -> bool {
        self.has_any() && self.linearizable.contains(&table.to_ascii_lowercase())
    }

    /// Whether a statement writes such a table. There are no triggers, so it writes only the one that it names first.
    pub fn writes(&self, sql: &str) -> bool {
        self.has_any() && target(sql).is_some_and(|it| self.linearizable.contains(&folded(it)))
    }

    /// Whether a statement writes such a table, or makes its transaction depend on what it finds in one.
    pub fn needs_leader(&self, statement: &Statement) -> bool {
        self.writes(&statement.sql) || statement.expect_rows.is_some() && self.reads(&statement.sql)
    }

    fn reads(&self, sql: &str) -> bool {
        let is_such =
            |name: String| self.linearizable.contains(&name) || self.views.contains(&name);
        self.has_any() && sources(sql).map(folded).any(is_such)
    }

    /// Whether a statement may read or write an ordinary table.
    pub(crate) fn mixes(&self, sql: &str) -> bool {
        !self.others.is_empty() && has_name(sql, &self.others)
    }
}

fn has_name(sql: &str, names: &HashSet<String>) -> bool {
    tokens(sql).any(|it| (it.is_name() || it.kind == Kind::String) && names.contains(&folded(it)))
}

/// The names that stand where a table may be read. A column or a text of the same name must not count, or a plain
/// write would wait for the leader.
fn sources(sql: &str) -> impl Iterator<Item = Token<'_>> {
    const ENDS: [&str; 9] =
        ["WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "SELECT", "VALUES", "SET", "RETURNING"];
    // Whether it is in a `FROM` clause, at this depth of parentheses and at the outer ones.
    let (mut is_in_from, mut outer) = (false, Vec::new());
    let (mut may_be_next, mut was_source, mut previous) = (false, false, None::<Token>);
    tokens(sql).filter(move |&token| {
        let follows = |word| previous.is_some_and(|it| it.is(word));
        let is_source = std::mem::take(&mut may_be_next);
        if token.is("(") {
            may_be_next = is_source && !follows("IN");
            outer.push(std::mem::replace(&mut is_in_from, may_be_next));
        } else if token.is(")") {
            is_in_from = outer.pop().unwrap_or_default();
        } else if token.is("JOIN") || token.is("FROM") && !follows("DISTINCT") {
            (is_in_from, may_be_next) = (true, true);
        } else if token.is_any(&ENDS) {
            is_in_from = false;
        } else {
            may_be_next =
                token.is("IN") || token.is(",") && is_in_from || token.is(".") && was_source;
        }
        (was_source, previous) = (is_source, Some(token));
        is_source && (token.is_name() || token.kind == Kind::String)
    })
}

/// These three words are reserved, and no `WITH` clause before them can write.
fn target(sql: &str) -> Option<Token<'_>> {
    let mut rest = tokens(sql).skip_while(|it| !it.is_any(&["INTO", "UPDATE", "DELETE"]));
    let (verb, mut name) = (rest.next()?, rest.next()?);
    if verb.is("DELETE") {
        name = rest.next()?;
    } else if verb.is("UPDATE") && name.is("OR") {
        name = rest.nth(1)?;
    }
    if rest.next().is_some_and(|it| it.is(".")) { rest.next() } else { Some(name) }
}

/// For a change that came by any other way than through the leader.
pub fn only_the_leader_writes(table: &str) -> ApiError {
    let message = format!(
        "{table} is linearizable, so it cannot be written together with a schema change, or by a \
         replay. Write it in a transaction of its own"
    );
    ApiError::new(Code::Forbidden, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_goes_to_the_leader_exactly_if_it_reads_a_linearizable_table() {
        let [linearizable, views] = ["t", "v"].map(|it| HashSet::from_iter([it.into()]));
        let routing = Routing { linearizable, views, ..Routing::default() };
        let is_sent = |sql: &str| routing.needs_leader(&Statement::from(sql).expecting(1));
        for sql in [
            "SELECT 1 FROM T",
            "SELECT 1 FROM u JOIN w ON f(a, b), main.\"v\"",
            "SELECT 1 FROM (u, (SELECT 1), ('t'))",
            "UPDATE u SET a = 1 FROM w LEFT JOIN t USING (k)",
            "DELETE FROM u WHERE k NOT IN t",
            "WITH c AS (SELECT * FROM t) INSERT INTO u SELECT * FROM c",
        ] {
            assert!(is_sent(sql) && !routing.needs_leader(&sql.into()), "{sql}");
        }
        for sql in [
            "UPDATE u SET t = 't', v = u.t WHERE a IN (t, 't') AND a IS DISTINCT FROM t",
            "SELECT a, t FROM u AS t JOIN (SELECT a, v FROM w) USING (a, t) ORDER BY a, t",
            "INSERT INTO u (a, t) VALUES (1, 't') RETURNING a, t",
        ] {
            assert!(!is_sent(sql), "{sql}");
        }
    }

    #[test]
    fn a_statement_goes_to_the_leader_exactly_if_its_target_is_linearizable() {
        let routing =
            Routing { linearizable: HashSet::from_iter(["t".into()]), ..Routing::default() };
        for sql in [
            "insert into T values (1)",
            "REPLACE/**/INTO main.\"t\"(k) VALUES (1)",
            "WITH replace AS (SELECT 'update u') UPDATE OR IGNORE [t] SET v = 1",
            "UPDATE 'main' . 't' SET v = 1",
            "DELETE FROM t",
        ] {
            assert!(routing.writes(sql), "{sql}");
        }
        for sql in [
            "INSERT INTO u SELECT * FROM t WHERE 1 ON CONFLICT DO UPDATE SET t = 1",
            "UPDATE u SET v = 1 FROM t",
            "SELECT 'into' FROM t -- DELETE FROM t",
            "DELETE",
        ] {
            assert!(!routing.writes(sql), "{sql}");
        }
    }
}
