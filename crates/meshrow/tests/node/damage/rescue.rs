//! `import` as the last resort of a fleet of one.

use std::fs;
use std::path::Path;
use std::process::Command;

use meshrow_fleet::Verb;
use serde_json::json;

use super::{dir_of, flip_in, write_until_the_log_is_cut};
use crate::harness::{BINARY, TestFleet, eventually, numbers};

const ROWS: u64 = 3000;
const WRONG_ROWS: &str = "SELECT count(*) FROM items WHERE ltrim(value) != 'value-' || id || '.'";

/// A fleet of one that has stopped. Its last row runs over several pages.
fn stopped() -> TestFleet {
    let fleet = TestFleet::up(1, 1);
    let rows = format!("SELECT i, printf('%*s', (i = {ROWS}) * 9000, 'value-' || i || '.') FROM n");
    fleet.n(0).write(&format!("{} INSERT INTO items {rows}", numbers(ROWS))).ok();
    fleet.n(0).migrate("CREATE TABLE sound (id INTEGER PRIMARY KEY)").ok();
    fleet.n(0).write("INSERT INTO sound VALUES (1)").ok();
    fleet.stop("n0").unwrap();
    fleet
}

/// Gives the new fleet, whether the command succeeded, and its remarks.
fn import(file: &Path, flags: &[&str]) -> (TestFleet, bool, String) {
    let (new, mut import) = (TestFleet::up(1, 1), Command::new(BINARY));
    let output =
        import.args(["import", "--url", &new.n(0).url]).arg(file).args(flags).output().unwrap();
    (new, output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn the_rescue_leaves_out_damaged_pages_and_takes_all_the_rest() {
    for is_killed in [false, true] {
        let old = stopped();
        let dir = dir_of(&old, "n0");
        if is_killed {
            old.start("n0").unwrap();
            write_until_the_log_is_cut(&old.n(0), &dir);
            old.n(0).write("DELETE FROM items WHERE id = 0").ok();
            old.n(0).write("INSERT INTO sound VALUES (2)").ok();
            old.kill("n0").unwrap();
        }
        for value in ["value-1000.", "value-3000."] {
            flip_in(&dir.join("data.db"), value.as_bytes(), 0, 2);
        }
        // A start moves the files aside.
        let folder = if is_killed { dir.join("set-aside/0001") } else { dir };
        if is_killed {
            old.run(Verb::Start { names: "n0".into(), wait: Default::default() }).unwrap();
            eventually("it says so", || old.n(0).get("/v1/health").body.contains("were damaged"));
        }
        let (new, succeeds, remarks) = import(&folder.join("data.db"), &[]);
        assert!(!succeeds && remarks.contains("items: some of its pages"), "{remarks}");
        assert!(!remarks.contains("sound:"), "{remarks}");
        assert_eq!(new.n(0).rows(WRONG_ROWS), json!([[0]]));
        assert!((ROWS - 150..ROWS - 1).contains(&new.n(0).count()), "{}", new.n(0).count());
        assert_eq!(new.n(0).rows("SELECT count(*) FROM sound"), json!([[1 + u8::from(is_killed)]]));
    }
}

#[test]
fn a_file_without_its_checksums_is_imported_only_if_it_is_whole_or_by_force() {
    let (old, temp) = (stopped(), tempfile::tempdir().unwrap());
    let file = temp.path().join("data.db");
    fs::copy(dir_of(&old, "n0").join("data.db"), &file).unwrap();
    let (new, succeeds, remarks) = import(&file, &[]);
    assert!(succeeds && new.n(0).count() == ROWS, "{remarks}");

    flip_in(&file, b"value-1000.", 0, 2);
    let (new, succeeds, remarks) = import(&file, &[]);
    assert!(
        !succeeds && remarks.contains("--ignore-checksum") && new.n(0).count() == 0,
        "{remarks}"
    );
    let (new, ..) = import(&file, &["--ignore-checksum"]);
    assert_eq!((new.n(0).count(), new.n(0).rows(WRONG_ROWS)), (ROWS, json!([[1]])));
}

#[test]
fn import_refuses_a_key_that_differs_between_a_table_and_its_index() {
    let temp = tempfile::tempdir().unwrap();
    let file = temp.path().join("data.db");
    let table = "PRAGMA journal_mode = WAL; CREATE TABLE hosts (name TEXT PRIMARY KEY, port);
                 INSERT INTO hosts VALUES ('a.example', 1), ('m.example', 2), ('z.example', 3)";
    rusqlite::Connection::open(&file).unwrap().execute_batch(table).unwrap();
    // The index has the last page, and the import reads through it.
    let mut bytes = fs::read(&file).unwrap();
    let at = bytes.windows(9).rposition(|it| it == b"m.example").unwrap();
    bytes[at] ^= 1;
    fs::write(&file, bytes).unwrap();
    let (new, succeeds, remarks) = import(&file, &[]);
    assert!(!succeeds && remarks.contains("a value in hosts is wrong"), "{remarks}");
    assert!(!new.n(0).get("/v1/schema").body.contains("hosts"));
}
