//! Makes all nodes begin to use a new index at the same version of the schema.
//!
//! An index decides in which order a query meets rows, and each node builds a large one in its own
//! time. So one change creates it *hidden*, and a later one *shows* it. A hidden index has a
//! condition that every row meets, but that no query implies. SQLite therefore keeps it up to date,
//! and never uses it. The [`Catalog`] does not have that condition.
//!
//! Until a node has built it, a hidden index is also [suspended](crate::computed). That condition
//! encloses this one.

use rusqlite::Connection;

use crate::change::Step;
use crate::computed::{self, resumed, set_stored_sql, stored_sql, suspended};
use crate::lexer::tokenize;
use crate::syntax::IndexSyntax;
use crate::weight::is_large;
use crate::{Catalog, Change, Error, Index, quote};

/// As a condition, this text is false.
pub(crate) const HIDDEN: &str = "'_meshrow_hidden'";

fn hidden(index: &str) -> Result<String, Error> {
    let tokens = tokenize(index);
    Ok(match IndexSyntax::of(&tokens)?.condition.first() {
        Some(first) => {
            let (head, condition) = index.split_at(first.offset);
            format!("{head} NOT {HIDDEN} AND ({condition})")
        }
        None => format!("{index} WHERE NOT {HIDDEN}"),
    })
}

/// The inverse of [`hidden`]. It gives nothing for any other statement.
fn shown(index: &str) -> Option<String> {
    let tokens = index.contains(HIDDEN).then(|| tokenize(index))?;
    let mark = tokens.iter().find(|token| token.text == HIDDEN)?;
    let (head, rest) = (index[..mark.offset].strip_suffix(" NOT ")?, &index[mark.end()..]);
    match rest {
        "" => head.strip_suffix(" WHERE").map(str::to_owned),
        _ => Some(format!("{head}{}", rest.strip_prefix(" AND (")?.strip_suffix(')')?)),
    }
}

/// An index's statement from `sqlite_schema`, as the catalog has it.
pub fn declared(stored: String) -> String {
    let sql = resumed(&stored).unwrap_or(stored);
    shown(&sql).unwrap_or(sql)
}

/// The names of the hidden indexes, built or not.
pub fn names(conn: &Connection) -> Result<Vec<String>, Error> {
    let all = [computed::indexes(conn, false)?, computed::indexes(conn, true)?];
    Ok(all.into_iter().flatten().filter(|it| shown(&it.sql).is_some()).map(|it| it.name).collect())
}

/// The indexes that are hidden or suspended, as the catalog has them.
pub fn unused(conn: &Connection) -> Result<Vec<Index>, Error> {
    let mut all = computed::indexes(conn, false)?;
    all.retain(|it| shown(&it.sql).is_some());
    all.extend(computed::indexes(conn, true)?);
    all.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(all.into_iter().map(|it| Index { sql: declared(it.sql), ..it }).collect())
}

/// Hides an index, which must not be hidden yet. It touches no entry.
pub fn hide(conn: &Connection, name: &str) -> Result<(), Error> {
    restate(conn, name, |sql| hidden(sql).map(Some)).map(drop)
}

/// The inverse of [`hide`]. Says whether the index was hidden.
pub fn show(conn: &Connection, name: &str) -> Result<bool, Error> {
    restate(conn, name, |sql| Ok(shown(sql)))
}

/// Says whether `edit` gave another statement. A suspended index stays so.
fn restate(
    conn: &Connection,
    name: &str,
    edit: impl FnOnce(&str) -> Result<Option<String>, Error>,
) -> Result<bool, Error> {
    let stored = stored_sql(conn, name)?;
    let inner = resumed(&stored);
    let Some(sql) = edit(inner.as_deref().unwrap_or(&stored))? else { return Ok(false) };
    let sql = if inner.is_some() { suspended(&sql)? } else { sql };
    set_stored_sql(conn, name, &sql).map(|()| true)
}

impl Step {
    fn showing(index: &str) -> Self {
        Self { sql: format!("SHOW INDEX {}", quote(index)), before: None, after: None }
    }

    /// The index that it shows. A node that has yet to build it does so first.
    pub(crate) fn shown_index(&self) -> Option<String> {
        Some(tokenize(self.sql.strip_prefix("SHOW INDEX ")?).first()?.unquoted())
    }
}

impl Change {
    /// The change that shows these hidden indexes. It needs the fleet's format 5.
    pub fn showing(catalog: &Catalog, indexes: &[String]) -> Self {
        let steps = indexes.iter().map(|it| Step::showing(it)).collect();
        Self { base: catalog.version, steps, nonce: 0, notes: Vec::new() }
    }

    /// Whether it is one that [`showing`](Self::showing) gives.
    pub fn only_shows_indexes(&self) -> bool {
        self.steps.iter().all(|it| it.shown_index().is_some())
    }

    /// Whether it creates a hidden index.
    pub fn hides_indexes(&self) -> bool {
        self.steps.iter().any(|it| shown(&it.sql).is_some())
    }

    /// Decides for all nodes, by the rows in `conn`, when each new index comes into use. Those of
    /// large tables are hidden. It needs the fleet's format 5.
    pub fn stage_indexes(&mut self, conn: &Connection) -> Result<(), Error> {
        let mut steps = Vec::new();
        for (at, step) in self.steps.iter().enumerate() {
            match self.created_index(conn, at)? {
                Some((_, true)) => steps.push(Step { sql: hidden(&step.sql)?, ..step.clone() }),
                Some((name, false)) => steps.extend([step.clone(), Step::showing(&name)]),
                None => steps.push(step.clone()),
            }
        }
        self.steps = steps;
        Ok(())
    }

    /// The index that a step creates, if any, and whether its table is large before the change.
    pub(crate) fn created_index(
        &self,
        conn: &Connection,
        at: usize,
    ) -> Result<Option<(String, bool)>, Error> {
        if !self.steps[at].is_of_index("CREATE") {
            return Ok(None);
        }
        let tokens = tokenize(&self.steps[at].sql);
        let name = tokens.iter().take_while(|it| !it.is("ON")).last();
        let name = name.ok_or_else(|| Error::Format("an index has no name".into()))?;
        let table = IndexSyntax::of(&tokens)?.table;
        let first_name = self.steps[..at].iter().try_rfold(&table, |name, step| {
            let is_made = step.after.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(name));
            if is_made { step.before.as_ref() } else { Some(name) }
        });
        Ok(Some((name.unquoted(), first_name.map_or(Ok(false), |it| is_large(conn, it))?)))
    }
}
