//! Random schemas and changes, against SQLite.

use std::path::Path;
use std::process::Command;

use meshrow_seeds::seeds;

use crate::twins::Twins;

/// What the `sqlite3` program says of a file. It is usually older than the library.
pub fn integrity_by_program(path: &Path) -> String {
    let output =
        Command::new("sqlite3").arg(path).arg("PRAGMA integrity_check(99999)").output().unwrap();
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().into()
}

fn without_row_numbers(report: &str) -> Vec<&str> {
    let lines =
        report.lines().map(|it| it.trim_start_matches("row ").trim_start_matches(char::is_numeric));
    let mut lines = Vec::from_iter(lines);
    lines.sort_unstable();
    lines
}

#[test]
fn the_editor_leaves_the_rows_that_sql_does_in_a_sound_file() {
    let (mut made, mut declined) = (0, 0);
    for seed in seeds(0..150) {
        let mut twins = Twins::new(seed, &[], 600);
        (0..8).for_each(|_| twins.round());
        let found = integrity_by_program(&twins.path());
        if found != "ok" {
            // Versions compute a few expressions differently, and then SQL's file is faulted alike.
            let expected = integrity_by_program(&twins.copy_of_sql_file());
            assert_eq!(without_row_numbers(&found), without_row_numbers(&expected));
        }
        (made, declined) = (made + twins.made, declined + twins.declined);
    }
    println!("{made} changes made, and {declined} declined");
    assert!(made > 5 * declined);
}

#[test]
fn damaged_pages_give_errors_and_never_a_panic() {
    for seed in seeds(0..100) {
        let mut twins = Twins::new(seed, &[], 300);
        (0..3).for_each(|_| twins.round());
        (0..20).for_each(|_| twins.damage());
    }
}
