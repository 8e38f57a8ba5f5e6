//! Backup, restore and import.

use std::fs;
use std::path::Path;
use std::process::Command;

use rusqlite::Connection;
use serde_json::json;

use crate::harness::{BINARY, TestFleet, numbers};
use crate::process::Process;

/// Runs a command in `dir`, and gives its error if it fails.
fn meshrow(dir: &Path, words: &str) -> Result<(), String> {
    let output = Command::new(BINARY).current_dir(dir).args(words.split(' ')).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn a_backup_founds_a_new_fleet_or_gives_a_new_node_a_head_start() {
    let (fleet, temp) = (TestFleet::up(3, 1), tempfile::tempdir().unwrap());
    let (node, dir) = (fleet.n(0), temp.path());
    node.write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(5000))).ok();
    let backup = format!("backup saved.db --url {}", node.url);
    meshrow(dir, &backup).unwrap();
    assert!(meshrow(dir, &backup).unwrap_err().contains("--overwrite"));
    node.write("DELETE FROM items WHERE id > 1000").ok();

    meshrow(dir, "restore saved.db --dir alone --new-fleet").unwrap();
    let alone = Process::start(&dir.join("alone"), &[]);
    alone.http.await_health();
    alone.http.write("INSERT INTO items VALUES (0, 0)").ok();
    assert_eq!(alone.http.count(), 5001);

    meshrow(dir, "restore saved.db --dir joiner").unwrap();
    let seed = fleet.node("n0").unwrap();
    let secret = format!("--secret-file={}", seed.dir.with_file_name("secret").display());
    let joiner = Process::start(&dir.join("joiner"), &[&secret, &format!("--seed={}", seed.peer)]);
    joiner.http.await_health();
    assert_eq!(joiner.http.count(), 1000);
    assert_eq!(joiner.http.members().len(), 4);
}

#[test]
fn restore_refuses_a_used_directory_and_anything_but_a_whole_backup() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let dir = temp.path();
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(5000))).ok();
    meshrow(dir, &format!("backup saved.db --url {}", fleet.n(0).url)).unwrap();
    let whole = fs::read(dir.join("saved.db")).unwrap();
    fs::write(dir.join("cut.db"), &whole[..whole.len() / 2]).unwrap();
    Connection::open(dir.join("plain.db")).unwrap().execute_batch("CREATE TABLE t (a)").unwrap();
    for file in ["cut.db", "plain.db", "missing.db"] {
        let error = meshrow(dir, &format!("restore {file} --dir node")).unwrap_err();
        assert!(error.contains("not a usable backup"), "{error}");
    }
    meshrow(dir, "restore saved.db --dir node").unwrap();
    assert!(meshrow(dir, "restore saved.db --dir node").unwrap_err().contains("empty directory"));
}

#[test]
fn import_copies_every_value_exactly_and_leaves_out_corrosions_bookkeeping() {
    let (fleet, temp) = (TestFleet::up(2, 1), tempfile::tempdir().unwrap());
    let file = format!(
        r#"CREATE TABLE "odd one" (id INTEGER PRIMARY KEY, v, twice AS (id * 2));
           CREATE INDEX by_v ON "odd one" (v);
           CREATE VIEW kinds AS SELECT typeof(v), hex(v) FROM "odd one" WHERE id < 0 ORDER BY id;
           {} INSERT INTO "odd one" SELECT i, i FROM n;
           INSERT INTO "odd one" VALUES (-5, NULL), (-4, 1.0), (-3, x''), (-2, '[1]'), (-1, CAST(x'ff00' AS TEXT));
           CREATE TABLE "odd one__crsql_clock" (key); CREATE TABLE __corro_state (key);
           CREATE TABLE crsql_master (key);
           CREATE TRIGGER "odd one__crsql_itrig" AFTER INSERT ON "odd one" BEGIN SELECT 1; END;
           CREATE TABLE crsql_notes (id PRIMARY KEY); INSERT INTO crsql_notes VALUES ('mine');
           CREATE TABLE keyless (a);"#,
        numbers(40_000)
    );
    Connection::open(temp.path().join("old.db")).unwrap().execute_batch(&file).unwrap();
    let import =
        |flags| meshrow(temp.path(), &format!("import old.db --url {}{flags}", fleet.n(0).url));

    let refusal = import("").unwrap_err();
    assert!(refusal.contains("nothing was imported") && refusal.contains("keyless"), "{refusal}");
    assert!(import(" --table nope").unwrap_err().contains("no table called nope"));
    fleet.n(0).migrate("CREATE TABLE keyless (a PRIMARY KEY)").ok();
    import("").unwrap();
    assert!(import("").unwrap_err().contains("--replace"));
    import(" --replace").unwrap();

    fleet.converge();
    let other = fleet.n(1);
    assert_eq!(
        other.rows(r#"SELECT count(*), max(twice) FROM "odd one""#),
        json!([[40_005, 80_000]])
    );
    let kinds = json!([
        ["null", ""],
        ["real", "312E30"],
        ["blob", ""],
        ["text", "5B315D"],
        ["text", "FF00"]
    ]);
    assert_eq!(other.rows("SELECT * FROM kinds"), kinds);
    assert_eq!(other.rows("SELECT * FROM crsql_notes"), json!([["mine"]]));
    assert!(!other.get("/v1/schema").body.replace("crsql_notes", "").contains("crsql"));
}
