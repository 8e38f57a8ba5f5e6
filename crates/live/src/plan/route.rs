//! SQLite's query plan for a statement: which tables it reads, in which order, and by which
//! indexes.

use std::collections::{BTreeSet, HashSet};

use meshrow_core::rows::Value;
use meshrow_store::bound;
use rusqlite::Connection;

use crate::error::Result;

const SORTS_GROUPS: &str = "USE TEMP B-TREE FOR GROUP BY";

/// The steps of `EXPLAIN QUERY PLAN`.
pub struct Route {
    steps: Vec<String>,
    /// It reads something from its end to its start.
    goes_back: bool,
}

/// A step that reads a table, a subquery or a function.
struct Read<'a> {
    name: &'a str,
    /// Empty for the table's own order.
    index: &'a str,
    /// Such as `app=? AND seen>?`. Empty unless it seeks.
    terms: &'a str,
    is_scan: bool,
}

impl Route {
    pub fn of(sql: &str, params: &[Value], conn: &Connection) -> Result<Self> {
        let column = |prefix: &str, at: usize| -> Result<Vec<String>> {
            let mut statement = conn.prepare(&format!("{prefix} {sql}"))?;
            for (index, value) in (1..=statement.parameter_count()).zip(params) {
                statement.raw_bind_parameter(index, bound(value))?;
            }
            let rows = statement.raw_query().mapped(|row| row.get(at));
            Ok(rows.collect::<rusqlite::Result<_>>()?)
        };
        let goes_back = column("EXPLAIN", 1)?.iter().any(|opcode| opcode == "Prev");
        Ok(Self { steps: column("EXPLAIN QUERY PLAN", 3)?, goes_back })
    }

    fn reads(&self) -> impl Iterator<Item = Read<'_>> {
        self.steps.iter().filter_map(|step| {
            let (verb, rest) =
                step.split_once(' ').filter(|it| matches!(it.0, "SCAN" | "SEARCH"))?;
            let rest = rest.trim_end_matches(" LEFT-JOIN");
            let (name, way) = rest.split_once(" USING ").unwrap_or((rest, ""));
            let (way, terms) = way.split_once(" (").unwrap_or((way, ""));
            let index = if way.ends_with("PRIMARY KEY") { "" } else { way };
            Some(Read {
                name: name.trim_end_matches(" EXISTS"),
                index: index.trim_start_matches("COVERING "),
                terms: terms.trim_end_matches(')'),
                is_scan: verb == "SCAN" || way.starts_with("AUTOMATIC"),
            })
        })
    }

    /// Whether the two are known to meet the rows of the sources with these names in one order.
    pub fn agrees_with(&self, other: &Self, names: &BTreeSet<String>) -> bool {
        fn order<'a>(route: &'a Route, names: &BTreeSet<String>) -> Vec<(&'a str, &'a str)> {
            let reads = route.reads().filter(|it| names.contains(&it.name.to_ascii_lowercase()));
            let sorts = route.steps.iter().filter(|step| *step == SORTS_GROUPS);
            reads.map(|it| (it.name, it.index)).chain(sorts.map(|it| (&**it, ""))).collect()
        }
        !self.goes_back && !other.goes_back && order(self, names) == order(other, names)
    }

    /// Whether it makes an index for one of these sources, as it does only if it expects many lookups.
    pub fn makes_index(&self, names: &BTreeSet<String>) -> bool {
        let mut made = self.reads().filter(|read| read.index.starts_with("AUTOMATIC"));
        made.any(|read| names.contains(&read.name.to_ascii_lowercase()))
    }

    /// A table that it reads otherwise than by one of the `links`. To seek a constant, as in
    /// `status = 'up'`, may read as much as a scan does.
    pub fn wide_read(&self, links: &BTreeSet<String>) -> Option<&str> {
        let made = self.steps.iter().filter_map(|step| {
            step.strip_prefix("CO-ROUTINE ").or(step.strip_prefix("MATERIALIZE "))
        });
        let subqueries: HashSet<_> = made.chain(["CONSTANT ROW"]).collect();
        let is_link = |term: &str| {
            term.strip_suffix("=?").is_some_and(|name| name == "rowid" || links.contains(name))
        };
        let is_wide = |read: &Read| {
            read.is_scan || !read.terms.is_empty() && !read.terms.split(" AND ").any(is_link)
        };
        let is_table =
            |read: &Read| !subqueries.contains(read.name) && !read.name.contains(" VIRTUAL TABLE");
        Some(self.reads().filter(is_table).find(is_wide)?.name)
    }
}
