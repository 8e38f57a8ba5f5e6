//! What SQLite's own check finds wrong with a table.

use rusqlite::Connection;

use super::source::is_damage;

/// Words of the findings that show two parts of the file to disagree on a value.
const WRONG_VALUE: [&str; 6] = [
    "missing from index",
    "non-unique entry",
    "values differ from index",
    "rowid not at end-of-record",
    "not in PRIMARY KEY order",
    "out of order",
];
const WRONG_COUNT: &str = "wrong # of entries in index ";
const OF_PAGES: &str = "*** in database main ***\n";

/// The first finding of each kind.
#[derive(Default)]
pub struct Findings {
    pub wrong_value: Option<String>,
    pub lost_rows: Option<String>,
}

impl Findings {
    pub fn of(conn: &Connection, table: &str) -> Self {
        let mut found: Vec<String> = Vec::new();
        let mut run =
            |check| conn.pragma(None, check, table, |row| row.get(0).map(|it| found.push(it)));
        let outcome = match run("integrity_check") {
            // An index may use a function or a collation that only the file's own program has.
            Err(error) if !is_damage(&error) => run("quick_check"),
            outcome => outcome,
        };
        // Other findings are about constraints, which the fleet checks for itself.
        let of_pages = found.iter().filter_map(|it| it.strip_prefix(OF_PAGES)?.lines().next());
        let of_counts = found.iter().map(String::as_str).filter(|it| it.starts_with(WRONG_COUNT));
        // An index that has lost entries lacks rows, and that says nothing against their values.
        let is_explained = |line: &str| {
            let index = line.split_once("missing from index ").map(|(_, index)| index);
            of_counts.clone().any(|it| it.strip_prefix(WRONG_COUNT) == index)
        };
        let is_wrong =
            |line: &&str| WRONG_VALUE.iter().any(|it| line.contains(it)) && !is_explained(line);
        let wrong_value = found.iter().flat_map(|it| it.lines()).find(is_wrong).map(Into::into);
        let failure = outcome.err().filter(is_damage).map(|error| error.to_string());
        Self {
            wrong_value,
            lost_rows: of_pages.chain(of_counts).next().map(Into::into).or(failure),
        }
    }
}
