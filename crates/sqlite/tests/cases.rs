//! Shows the fault behind each edit of `edits.toml`.

use std::collections::BTreeMap;

use meshrow_sqlite::types::ValueRef;
use meshrow_sqlite::{Connection, Result, Row};
use serde::Deserialize;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Case {
    schema: String,
    writes: String,
    ask: String,
    gives: Option<String>,
    fails: Option<String>,
}

fn cases() -> BTreeMap<String, Vec<Case>> {
    toml::from_str(include_str!("cases.toml")).unwrap()
}

fn answer(Case { schema, writes, ask, .. }: &Case) -> Result<String> {
    let conn = Connection::open_in_memory()?;
    conn.execute_batch(&format!("{schema}; {writes}"))?;
    let mut query = conn.prepare(ask)?;
    let width = query.column_count();
    let line = |row: &Row| (0..width).map(|at| row.get_ref(at).map(print)).collect();
    let rows: Vec<Vec<String>> = query.query_map([], line)?.collect::<Result<_>>()?;
    Ok(rows.iter().map(|cells| cells.join("|")).collect::<Vec<_>>().join(" "))
}

fn print(value: ValueRef) -> String {
    match value {
        ValueRef::Null => "NULL".to_owned(),
        ValueRef::Integer(number) => number.to_string(),
        ValueRef::Real(number) => format!("{number:?}"),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8_lossy(bytes).into(),
    }
}

#[test]
fn each_known_fault_of_sqlite_gives_the_right_answer_or_an_error() {
    let mut wrong = Vec::new();
    for (name, cases) in cases() {
        for case in cases {
            match answer(&case).map_err(|error| error.to_string()) {
                Ok(rows) if case.gives.as_ref() == Some(&rows) => {}
                Err(error) if case.fails.is_some_and(|it| error.contains(&it)) => {}
                answer => wrong.push(format!("{name}: {answer:?}")),
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn groups_stay_whole_in_a_sort_of_very_wide_records() {
    for width in 115..150 {
        let terms = Vec::from_iter((0..width).map(|it| format!("gap + {it}"))).join(", ");
        let case = Case {
            schema: format!("CREATE TABLE t (gap, side); CREATE INDEX wide ON t ({terms}, side)"),
            writes: "INSERT INTO t (side) VALUES (1), (0), (1), (0)".into(),
            ask: format!(
                "SELECT side, count(*), max(coalesce({terms})) FROM t INDEXED BY wide
                 WHERE gap + 0 IS NULL GROUP BY side"
            ),
            ..Case::default()
        };
        assert_eq!(answer(&case).unwrap(), "0|2|NULL 1|2|NULL", "{width} columns");
    }
}

#[test]
fn printf_rounds_reals_near_a_tie_as_exact_arithmetic_does() {
    let conn = Connection::open_in_memory().unwrap();
    let mut print = conn.prepare("SELECT printf('%.*f', ?1, ?2), printf('%.*e', ?1, ?2)").unwrap();
    for (digits, places) in (0..4000).flat_map(|it| (0..6).map(move |places| (it * 37, places))) {
        let tie: f64 = format!("{digits}5e-{}", places + 1).parse().unwrap();
        // Rust takes a true tie to the even digit, and SQLite takes it up.
        let is_true_tie = |real: &f64| format!("{real:.80}").trim_end_matches('0').len() < 16;
        for real in [tie.next_down(), tie, tie.next_up()].into_iter().filter(|it| !is_true_tie(it))
        {
            let (fixed, floating): (String, String) =
                print.query_row((places, real), |row| row.try_into()).unwrap();
            let places = places as usize;
            assert_eq!(fixed, format!("{real:.places$}"), "{real:?}");
            assert_eq!(floating.parse::<f64>(), format!("{real:.places$e}").parse(), "{real:?}");
        }
    }
}

#[test]
fn each_edit_has_a_case() {
    let edits: toml::Table = toml::from_str(include_str!("../edits.toml")).unwrap();
    let bare: Vec<_> = edits.keys().filter(|name| !cases().contains_key(*name)).collect();
    assert_eq!(bare, ["count-of-changed-answers", "notes", "unknown-time", "wide-sort"]);
}
