//! Tells which statements must go to the leader of the linearizable tables.

use foldhash::HashSet;
use meshrow_model::{ApiError, Code};
use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, tokens};

/// The names of one schema, in lower case.
#[derive(Default)]
pub struct Routing {
    linearizable: HashSet<String>,
    /// Other tables, and views.
    others: HashSet<String>,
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
            let Self { linearizable, others } = &mut routing;
            let names = if table.is_linearizable() { linearizable } else { others };
            names.insert(table.name.to_ascii_lowercase());
        }
        routing.others.extend(catalog.views.iter().map(|it| it.name.to_ascii_lowercase()));
        routing
    }

    /// Whether the schema has any linearizable table.
    pub fn has_any(&self) -> bool {
        !self.linearizable.is_empty()
    }

    pub fn is_linearizable(&self, table: &str) -> bool {
        self.has_any() && self.linearizable.contains(&table.to_ascii_lowercase())
    }

    /// Whether a statement writes such a table. There are no triggers, so it writes only the one that it names first.
    pub fn writes(&self, sql: &str) -> bool {
        self.has_any() && target(sql).is_some_and(|it| self.linearizable.contains(&folded(it)))
    }

    /// Whether a statement may read or write such a table, by its own name.
    pub fn names(&self, sql: &str) -> bool {
        self.has_any() && has_name(sql, &self.linearizable)
    }

    /// Whether a statement may read or write an ordinary table.
    pub(crate) fn mixes(&self, sql: &str) -> bool {
        !self.others.is_empty() && has_name(sql, &self.others)
    }
}

fn has_name(sql: &str, names: &HashSet<String>) -> bool {
    tokens(sql).any(|it| (it.is_name() || it.kind == Kind::String) && names.contains(&folded(it)))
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
