//! Checks every node's indexes against its tables, which the scans for `identical` never open.

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use meshrow_workload::{Index, TableInfo};

use super::Check;
use crate::fleet::{Fleet, Member};

/// Of the rows that the run did not write, one in this many is looked up.
const SAMPLE_EVERY: u32 = 8;

/// Each index has as many entries as it should, and finds every row written since that time.
pub(crate) async fn indexed(fleet: &Fleet, tables: &[TableInfo], since_micros: i64) -> Check {
    let on = async |member: &Member| -> Result<Vec<String>> {
        let (node, mut problems) = (&member.host.name, Vec::new());
        for table in tables {
            for index in &table.indexes {
                let (name, sql) = (index.name(&table.name), audit(table, index, since_micros));
                let counts = member
                    .http
                    .count(&sql)
                    .await
                    .and_then(|counts| Ok(<[i64; 3]>::try_from(&counts[..])?));
                let [entries, rows, missed] =
                    counts.with_context(|| format!("could not check {name} on {node}"))?;
                if entries != rows || missed != 0 {
                    problems.push(format!("{name} on {node} has {entries} entries for {rows} rows, and misses {missed}"));
                }
            }
        }
        Ok(problems)
    };
    let problems = try_join_all(fleet.members.iter().map(on)).await;
    Check::new("indexed", problems.map(|all| all.into_iter().flatten().collect()))
}

/// Counts an index's entries, the rows that it should hold, and those looked up in vain.
fn audit(table: &TableInfo, index: &Index, since_micros: i64) -> String {
    let (name, filter) = (&table.name, index.filter.as_deref().unwrap_or("1"));
    let entries = format!("{name} INDEXED BY {} WHERE {filter}", index.name(name));
    let (mut values, mut same) = (String::new(), String::new());
    for (n, term) in index.terms.iter().chain(table.key()).enumerate() {
        values += &format!(", {term} AS v{n}");
        same += &format!(" AND {term} IS v{n}");
    }
    // Naming every column keeps SQLite from scanning an index in the table's place.
    let (columns, times) = (table.columns.join(", "), table.times.join(", "));
    format!(
        "SELECT (SELECT count(1) FROM {entries}), count(first) FILTER (WHERE listed), \
         count(1) FILTER (WHERE listed AND sought AND NOT EXISTS (SELECT 1 FROM {entries}{same})) \
         FROM (SELECT coalesce({columns}) AS first, {filter} AS listed, \
         max(0, {times}) >= {since_micros} OR random() % {SAMPLE_EVERY} = 0 AS sought{values} \
         FROM {name})"
    )
}
