//! Backup, restore and import.

use std::fs;
use std::path::Path;
use std::process::Command;

use rusqlite::Connection;
use serde_json::json;

use crate::harness::{BINARY, TestFleet, eventually, numbers};
use crate::process::{self, Process};

/// Runs a command in `dir`, and gives its remarks, or its error if it fails.
fn meshrow(dir: &Path, words: &str) -> Result<String, String> {
    let output = Command::new(BINARY).current_dir(dir).args(words.split(' ')).output().unwrap();
    let remarks = String::from_utf8(output.stderr).unwrap();
    if output.status.success() { Ok(remarks) } else { Err(remarks) }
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

/// n1 updates two rows that n0 has deleted. An insert by n2, which is older than that update, later brings one back.
#[test]
fn known_issue_a_backup_holds_a_late_update_of_a_deleted_row_which_counts_if_the_row_returns() {
    let (fleet, temp) = (TestFleet::up(3, 1), tempfile::tempdir().unwrap());
    let (node, dir) = (fleet.n(0), temp.path());
    node.write("INSERT INTO items VALUES (1, 'old'), (2, 'old')").ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    fleet.n(2).rows_after(&node.write("DELETE FROM items").token(), "SELECT 1");
    fleet.partition("n2").unwrap();
    fleet.n(2).write("INSERT INTO items VALUES (1, 'new')").ok();
    fleet.kill("n2").unwrap();
    let update = fleet.n(1).write("UPDATE items SET value = 'PRIVATE'").token();
    fleet.heal().unwrap();
    assert_eq!(node.rows_after(&update, "SELECT * FROM items"), json!([]));
    meshrow(dir, &format!("backup saved.db --url {}", node.url)).unwrap();
    assert!(fs::read(dir.join("saved.db")).unwrap().windows(7).any(|it| it == b"PRIVATE"));

    meshrow(dir, "restore saved.db --dir joiner").unwrap();
    let seed = fleet.node("n0").unwrap();
    let secret = format!("--secret-file={}", seed.dir.with_file_name("secret").display());
    let joiner = Process::start(&dir.join("joiner"), &[&secret, &format!("--seed={}", seed.peer)]);
    joiner.http.await_health();
    fleet.start("n2").unwrap();
    for node in [&node, &joiner.http] {
        eventually("the row is back", || {
            let reply = node.query("", "SELECT * FROM items");
            let is_back = reply.status == 200 && reply.rows() != json!([]);
            assert!(!is_back || reply.rows() == json!([[1, "PRIVATE"]]), "{}", reply.body);
            is_back
        });
    }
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

#[test]
fn import_brings_back_a_backups_rows_as_they_were_and_leaves_newer_columns() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let (node, dir) = (fleet.n(0), temp.path());
    node.migrate("CREATE TABLE routes (host TEXT PRIMARY KEY COLLATE NOCASE, config JSONB)").ok();
    node.write(r#"INSERT INTO routes VALUES ('api', jsonb('{"port": 81}')), ('web', x'1331')"#)
        .ok();
    let read = || node.rows("SELECT host, quote(config) FROM routes");
    let before = read();
    meshrow(dir, &format!("backup saved.db --url {}", node.url)).unwrap();
    node.migrate("ALTER TABLE routes ADD blocked INTEGER NOT NULL DEFAULT 0").ok();
    node.write("UPDATE routes SET host = 'API', config = '{}', blocked = 1 WHERE host = 'api'")
        .ok();
    node.write("DELETE FROM routes WHERE host = 'web'").ok();
    let live = node.status()["db_path"].as_str().unwrap().to_owned();
    let import = |words| {
        meshrow(dir, &format!("import {words} --table routes --replace --url {}", node.url))
    };

    let mut bytes = fs::read(dir.join("saved.db")).unwrap();
    let at = bytes.windows(4).position(|it| it == b"port").unwrap();
    bytes[at] ^= 1;
    fs::write(dir.join("damaged.db"), bytes).unwrap();
    assert!(import("damaged.db").unwrap_err().contains("does not match its checksum"));
    assert_eq!(read(), json!([["API", "'{}'"]]));
    import("damaged.db --ignore-checksum").unwrap();

    // A write cuts the checksum off. A copy by `VACUUM INTO` never had one.
    fs::copy(dir.join("saved.db"), dir.join("changed.db")).unwrap();
    let copy = format!("ANALYZE; VACUUM INTO '{}'", dir.join("copy.db").display());
    Connection::open(dir.join("changed.db")).unwrap().execute_batch(&copy).unwrap();
    assert!(import("changed.db").unwrap_err().contains("written to"));
    import("changed.db --ignore-checksum").and_then(|_| import("copy.db")).unwrap();
    import(&live).unwrap();

    // A node's own file has a WAL too.
    fs::copy(dir.join("saved.db"), dir.join("switched.db")).unwrap();
    let switch = "PRAGMA journal_mode = WAL; UPDATE routes SET config = 1; PRAGMA wal_checkpoint";
    let switched = Connection::open(dir.join("switched.db")).unwrap();
    switched.execute_batch(switch).unwrap();
    switched.execute_batch("UPDATE routes SET config = 2").unwrap();
    assert!(import("switched.db").unwrap_err().contains("written to"));
    import("switched.db --ignore-checksum").unwrap();
    assert_eq!(node.rows("SELECT count(*) FROM routes WHERE config = 2"), json!([[2]]));

    import("saved.db").unwrap();
    assert_eq!(read(), before);
    assert_eq!(node.rows("SELECT blocked FROM routes"), json!([[1], [0]]));
}

#[test]
fn import_changes_no_value_in_silence_and_merges_no_rows() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let node = fleet.n(0);
    node.migrate("CREATE TABLE zips (v INTEGER PRIMARY KEY); CREATE TABLE names (v TEXT PRIMARY KEY COLLATE NOCASE)").ok();
    node.migrate("CREATE TABLE tenants (name TEXT PRIMARY KEY DEFAULT 'all', v TEXT)").ok();
    let file = Connection::open(temp.path().join("old.db")).unwrap();
    let import = |table: &str, kind: &str, values: &str, flags: &str| {
        let fill = format!(
            "CREATE TABLE IF NOT EXISTS {table} (v {kind} PRIMARY KEY); REPLACE INTO {table} VALUES {values}"
        );
        file.execute_batch(&fill).unwrap();
        meshrow(temp.path(), &format!("import old.db --table {table} --url {}{flags}", node.url))
    };
    for (table, kind, values, stored) in [
        ("zoned", "TIMESTAMP", "('2027-01-05 09:00:00-08:00')", json!("2027-01-05 09:00:00")),
        (
            "fine",
            "TIMESTAMPTZ",
            "('2027-01-05 09:00:00.123456001')",
            json!("2027-01-05 09:00:00.123456"),
        ),
        ("days", "DATE", "('2026-10-07 23:30:00')", json!("2026-10-07")),
        (
            "ids",
            "UUID",
            "('A0EEBC999C0B4EF8BB6D6BB9BD380A11')",
            json!("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        ),
        ("zips", "TEXT", "('01234')", json!(1234)),
    ] {
        let (schema, column) = (node.get("/v1/schema").body, format!("{table}.v: 1 value"));
        let refusal = import(table, kind, values, "").unwrap_err();
        assert!(refusal.contains(&column) && refusal.contains("--convert"), "{refusal}");
        assert_eq!(node.get("/v1/schema").body, schema);
        assert!(import(table, kind, values, " --convert").unwrap().contains(&column));
        assert_eq!(node.rows(&format!("SELECT v FROM {table}")), json!([[stored]]));
    }
    let remarks = import("same", "TIMESTAMPTZ", "('2027-01-05T09:00:00-08:00')", "").unwrap();
    assert!(remarks.contains("2027-01-05 17:00:00"), "{remarks}");
    for (table, kind, values, words) in [
        (
            "twice",
            "TIMESTAMP",
            "('2026-11-01 01:30-07:00'), ('2026-11-01 01:30-08:00')",
            "two rows",
        ),
        ("names", "TEXT", "('a'), ('A')", "two rows"),
        ("nulls", "TEXT DEFAULT ''", "(NULL), ('')", "NULL"),
        ("tenants", "TEXT", "('a'), ('b')", "two rows"),
        ("odd", "DATE", "('2027-01-05'), ('soon')", "no date"),
    ] {
        let refusal = import(table, kind, values, " --replace --convert").unwrap_err();
        assert!(refusal.contains(words) && refusal.contains("nothing was imported"), "{refusal}");
    }
}

#[test]
fn import_fills_a_table_that_was_made_for_it_whole_and_once_or_writes_nothing() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let node = fleet.n(0);
    let file = "CREATE TABLE first (id PRIMARY KEY); INSERT INTO first VALUES (1);
        CREATE TABLE t (n, doc AS (json_array(n)) STORED, next AS (n + 1)); INSERT INTO t VALUES (1.5)";
    Connection::open(temp.path().join("old.db")).unwrap().execute_batch(file).unwrap();
    let import = || meshrow(temp.path(), &format!("import old.db --replace --url {}", node.url));
    let create = |definition: &str| {
        let ddl = json!(["DROP TABLE IF EXISTS t", format!("CREATE TABLE t {definition}")]);
        node.post("/v1/migrations", ddl).ok();
    };
    for (definition, words) in [
        ("(doc TEXT PRIMARY KEY, n INTEGER) STRICT", "no INTEGER"),
        ("(n REAL PRIMARY KEY, doc BLOB) STRICT", "no BLOB"),
        ("(n PRIMARY KEY, more NOT NULL)", "no column more"),
        ("(doc PRIMARY KEY, n AS (length(doc)))", "generates column n"),
    ] {
        create(definition);
        let refusal = import().unwrap_err();
        assert!(refusal.contains(words) && refusal.contains("nothing was imported"), "{refusal}");
    }
    for default in ["(lower(hex(randomblob(16))))", "CURRENT_TIMESTAMP"] {
        create(&format!(
            "(id TEXT PRIMARY KEY DEFAULT {default}, n REAL, doc TEXT, next ANY) STRICT"
        ));
        import().unwrap();
        assert!(import().unwrap_err().contains("stored twice"));
        assert_eq!(node.rows("SELECT n, doc, next FROM t"), json!([[1.5, "[1.5]", 2.5]]));
    }
}

#[test]
fn import_is_strict_on_a_strict_node() {
    let (fleet, temp) = (TestFleet::up_with(3, 1, &["--strict"]), tempfile::tempdir().unwrap());
    let file = "CREATE TABLE items (id INTEGER PRIMARY KEY); INSERT INTO items VALUES (1)";
    Connection::open(temp.path().join("old.db")).unwrap().execute_batch(file).unwrap();
    fleet.partition("n0").unwrap();
    let import = format!("import old.db --url {}", fleet.n(0).url);
    let error = meshrow(temp.path(), &import).unwrap_err();
    assert!(error.contains("committed here"), "{error}");
}

#[test]
fn import_fails_after_copying_what_it_can_if_damage_hides_rows() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    for (table, index) in [("counted", "CREATE INDEX by_n ON counted (n)"), ("plain", "")] {
        let path = temp.path().join(table);
        let fill = format!(
            "CREATE TABLE {table} (id INTEGER PRIMARY KEY, n, v); {index};
             {} INSERT INTO {table} SELECT i, i, 'row-' || i || hex(zeroblob(30)) FROM n",
            numbers(999)
        );
        Connection::open(&path).unwrap().execute_batch(&fill).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let page = bytes.windows(7).position(|it| it == b"row-555").unwrap() / 4096;
        // The low byte of the leaf's count of cells.
        bytes[page * 4096 + 4] -= 16;
        fs::write(&path, bytes).unwrap();
        let error = meshrow(temp.path(), &format!("import {table} --url {}", fleet.n(0).url));
        assert!(error.unwrap_err().contains(&format!("may be missing:\n  {table}")));
        assert_eq!(fleet.n(0).rows(&format!("SELECT count(*) FROM {table}")), json!([[983]]));
    }
}

#[test]
fn import_fails_if_the_keys_index_lacks_rows() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let path = temp.path().join("old.db");
    let file = Connection::open(&path).unwrap();
    file.execute_batch("CREATE TABLE t (k TEXT PRIMARY KEY, v); INSERT INTO t VALUES ('a', 0)")
        .unwrap();
    let before = fs::read(&path).unwrap();
    file.execute_batch("INSERT INTO t VALUES ('b', 0)").unwrap();
    // The index is the third page.
    fs::write(&path, [&fs::read(&path).unwrap()[..8192], &before[8192..]].concat()).unwrap();
    let error = meshrow(temp.path(), &format!("import old.db --url {}", fleet.n(0).url));
    assert!(error.unwrap_err().contains("may be missing:\n  t"));
}

#[test]
fn import_copies_the_rows_before_a_zeroed_page_and_the_other_tables() {
    for kind in ["", "WITHOUT ROWID"] {
        let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
        let path = temp.path().join("old.db");
        let fill = format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, v NOT NULL, day DATE) {kind};
             CREATE TABLE sound (id INTEGER PRIMARY KEY); INSERT INTO sound VALUES (1);
             {} INSERT INTO t SELECT i, 'row-' || i || hex(zeroblob(30)), NULL FROM n",
            numbers(999)
        );
        Connection::open(&path).unwrap().execute_batch(&fill).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let page = bytes.windows(7).position(|it| it == b"row-555").unwrap() / 4096;
        bytes[page * 4096..][..4096].fill(0);
        fs::write(&path, bytes).unwrap();
        let error = meshrow(temp.path(), &format!("import old.db --url {}", fleet.n(0).url));
        assert!(error.unwrap_err().contains("may be missing:\n  t"));
        let copied = "SELECT count(*) BETWEEN 490 AND 555, (SELECT count(*) FROM sound) FROM t";
        assert_eq!(fleet.n(0).rows(copied), json!([[1, 1]]));
    }
}

#[test]
fn import_refuses_a_changed_backup_that_has_the_name_and_the_mode_of_a_nodes_file() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let run = |verb| meshrow(temp.path(), &format!("{verb} data.db --url {}", fleet.n(0).url));
    run("backup").unwrap();
    let change = "PRAGMA journal_mode = WAL; INSERT INTO items VALUES (1, 1)";
    Connection::open(temp.path().join("data.db")).unwrap().execute_batch(change).unwrap();
    assert!(run("import").unwrap_err().contains("written to"));
}

#[test]
fn import_finds_a_flipped_bit_beside_an_index_that_only_the_files_program_can_compute() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    fleet.n(0).migrate("CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT, r REAL)").ok();
    fleet.n(0).migrate("CREATE INDEX i ON t (v)").ok();
    for (name, index) in [("a.db", "(v COLLATE own, r) WHERE r > 1"), ("b.db", "(own(v), v)")] {
        let file = temp.path().join(name);
        let conn = Connection::open(&file).unwrap();
        conn.create_collation("own", |a: &str, b: &str| b.cmp(a)).unwrap();
        let flags = rusqlite::functions::FunctionFlags::SQLITE_DETERMINISTIC;
        conn.create_scalar_function("own", 1, flags, |_| Ok(1)).unwrap();
        conn.execute_batch(&format!(
            "CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT, r REAL); CREATE INDEX i ON t {index};
             INSERT INTO t VALUES ('a', 'b', 1), ('m.key', 'm.val', 2), ('z', 'y', 2.5)"
        ))
        .unwrap();
        let import =
            || meshrow(temp.path(), &format!("import {name} --replace --url {}", fleet.n(0).url));
        import().unwrap();
        let sound = fs::read(&file).unwrap();
        for text in [b"m.key", b"m.val"] {
            let mut bytes = sound.clone();
            bytes[sound.windows(5).position(|it| it == text).unwrap()] ^= 1;
            fs::write(&file, bytes).unwrap();
            assert!(import().unwrap_err().contains("a value in t is wrong"), "{index}");
        }
    }
}

#[test]
fn a_restore_that_is_cut_short_starts_no_node_and_can_be_run_again() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(5000))).ok();
    meshrow(temp.path(), &format!("backup saved.db --url {}", fleet.n(0).url)).unwrap();
    // The first ends as it copies the backup, and the second as it founds the fleet.
    for (name, fault) in [("early", "ulimit -f 16"), ("late", "mkdir late; ln -s ../away late/log")]
    {
        let (words, dir) =
            (format!("restore saved.db --new-fleet --dir {name}"), temp.path().join(name));
        let script = ["-c", &format!("{fault}; exec \"$0\" {words}"), BINARY];
        assert!(!Command::new("sh").current_dir(&temp).args(script).status().unwrap().success());
        fs::create_dir_all(temp.path().join("away")).unwrap();

        assert_starts_no_node(&dir);
        meshrow(temp.path(), &words).unwrap();
        let node = Process::start(&dir, &[]);
        node.http.await_health();
        assert_eq!(node.http.count(), 5000);
        drop(node);
        fs::remove_dir_all(temp.path().join("away")).unwrap();
    }
}

/// Gives the outcome of importing a script with `--replace`.
fn import_script(fleet: &TestFleet, script: &str) -> Result<String, String> {
    let temp = tempfile::tempdir().unwrap();
    fs::write(temp.path().join("old.sql"), script).unwrap();
    meshrow(temp.path(), &format!("import old.sql --replace --url {}", fleet.n(0).url))
}

#[test]
fn an_imported_script_has_its_pragmas_and_savepoints_heeded() {
    let fleet = TestFleet::up(1, 1);
    let script = "PRAGMA Foreign_Keys = ON; PRAGMA case_sensitive_like = ON;
        CREATE TABLE owners (name PRIMARY KEY); INSERT INTO owners VALUES ('a'), ('A');
        CREATE TABLE items (id INTEGER PRIMARY KEY, value REFERENCES owners ON DELETE CASCADE);
        INSERT INTO items VALUES (1, 'a'), (2, 'A'); DELETE FROM owners WHERE name LIKE 'a';";
    for end in ["", "SAVEPOINT s; DELETE FROM items; ROLLBACK TO s; RELEASE s"] {
        import_script(&fleet, &format!("{script}{end}")).unwrap();
        assert_eq!(fleet.n(0).rows("SELECT * FROM items"), json!([[2, "A"]]));
    }
}

#[test]
fn an_imported_script_overwrites_a_table_named_excluded() {
    let fleet = TestFleet::up(1, 1);
    for value in [1, 2] {
        let table = "CREATE TABLE Excluded (k PRIMARY KEY, v)";
        import_script(&fleet, &format!("{table}; INSERT INTO excluded VALUES (0, {value})"))
            .unwrap();
        assert_eq!(fleet.n(0).rows("SELECT v FROM excluded"), json!([[value]]));
    }
}

#[test]
fn an_imported_script_writes_nothing_if_a_later_table_cannot_take_its_rows() {
    let fleet = TestFleet::up(1, 1);
    fleet.n(0).migrate("CREATE VIEW seen AS SELECT 1 AS k").ok();
    fleet.n(0).migrate("CREATE TABLE wider (k PRIMARY KEY, v NOT NULL DEFAULT NULL)").ok();
    for name in ["seen", "wider"] {
        let script = format!(
            "CREATE TABLE items (id INTEGER PRIMARY KEY); INSERT INTO items VALUES (1);
             CREATE TABLE {name} (k PRIMARY KEY); INSERT INTO {name} VALUES (1)"
        );
        assert!(import_script(&fleet, &script).unwrap_err().contains("nothing was imported"));
        assert_eq!(fleet.n(0).count(), 0);
    }
}

#[test]
fn a_long_text_of_control_characters_is_imported() {
    let fleet = TestFleet::up(1, 1);
    let text = "('é' || char(0) || printf('%.45000000c', char(1)))";
    let script =
        format!("CREATE TABLE long (k PRIMARY KEY, v); INSERT INTO long VALUES (1, {text})");
    import_script(&fleet, &script).unwrap();
    let sql = format!("SELECT typeof(v), octet_length(v), v = {text} FROM long");
    assert_eq!(fleet.n(0).rows(&sql), json!([["text", 45_000_003, 1]]));
}

#[test]
fn the_longest_blob_is_imported() {
    let fleet = TestFleet::up(1, 1);
    let length = (64 << 20) - 20;
    let filler = format!("printf('%.{}c', 'z')", length - 4);
    let script = format!(
        "CREATE TABLE long (k PRIMARY KEY, v);
         INSERT INTO long VALUES (1, zeroblob(5000)), (2, CAST(x'00ff' || {filler} || x'00fe' AS BLOB))"
    );
    import_script(&fleet, &script).unwrap();
    let sql = "SELECT typeof(v), length(v), hex(substr(v, 1, 3)), hex(substr(v, -3))
        FROM long WHERE k = 2";
    assert_eq!(fleet.n(0).rows(sql), json!([["blob", length, "00FF7A", "7A00FE"]]));
}

#[test]
fn an_import_writes_nothing_if_a_later_row_is_too_long() {
    let fleet = TestFleet::up(1, 1);
    let wide = String::from_iter((0..200).map(|at| format!(", c{at}")));
    for (more, v, w) in [("", 68_000_000, 0), ("", 34_000_000, 34_000_000), (&wide, 0, 5_000_000)] {
        let script = format!(
            "CREATE TABLE items (id INTEGER PRIMARY KEY); INSERT INTO items VALUES (1);
             CREATE TABLE long (k PRIMARY KEY, v, w{more});
             INSERT INTO long (k, v, w) VALUES (1, zeroblob({v}), zeroblob({w}))"
        );
        let error = import_script(&fleet, &script).unwrap_err();
        assert_eq!(fleet.n(0).count(), 0, "it stopped halfway");
        assert!(error.contains("table long") && error.contains("the limit is"), "{error}");
    }
}

#[test]
fn an_interrupted_founding_does_not_rejoin_its_old_fleet() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, again) = (temp.path().join("node"), "init --from-existing --dir node");
    meshrow(temp.path(), "init --dir node").unwrap();
    // The new log begins as a file of this name, once the versions have been forgotten.
    let obstacle = dir.join("log/0000000000000000.tmp");
    fs::create_dir(&obstacle).unwrap();
    meshrow(temp.path(), again).unwrap_err();
    fs::remove_dir(obstacle).unwrap();
    assert_starts_no_node(&dir);
    meshrow(temp.path(), again).unwrap();
    Process::start(&dir, &[]).http.await_health();
}

fn assert_starts_no_node(dir: &Path) {
    let node = process::meshrow("node", dir, &[]);
    let log = Command::new("timeout").args(["60", BINARY]).args(node.get_args()).output();
    let log = String::from_utf8(log.unwrap().stderr).unwrap();
    assert!(log.contains("half restored"), "{log}");
}

#[test]
fn import_changes_a_generated_value_only_with_convert() {
    let (fleet, temp) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let node = fleet.n(0);
    node.migrate("CREATE TABLE c (k PRIMARY KEY, at TIMESTAMP, g AS (k - 1) STORED)").ok();
    for (name, how) in
        [("a", "(at > '2020-01-02') STORED"), ("b", "(at > '2020-01-02')"), ("c", "(k) STORED")]
    {
        let file = format!(
            "CREATE TABLE {name} (k PRIMARY KEY, at TIMESTAMP, g AS {how});
             INSERT INTO {name} VALUES (1, '2020-01-02 00:00:00')"
        );
        Connection::open(temp.path().join(name)).unwrap().execute_batch(&file).unwrap();
        let import = format!("import {name} --url {}", node.url);
        let refusal = meshrow(temp.path(), &import).unwrap_err();
        assert!(refusal.contains("1 to 0") && refusal.contains("nothing was"), "{refusal}");
        assert!(meshrow(temp.path(), &format!("{import} --convert")).unwrap().contains("1 to 0"));
        assert_eq!(node.rows(&format!("SELECT g FROM {name}")), json!([[0]]));
    }
}

#[test]
fn import_names_what_it_leaves_out() {
    let fleet = TestFleet::up(1, 1);
    fleet.n(0).migrate("CREATE TABLE t (k PRIMARY KEY, v); CREATE VIEW own AS SELECT 1 AS n").ok();
    let script = "CREATE TABLE t (k PRIMARY KEY, v, g AS (k) STORED); CREATE INDEX by_v ON t (v);
        CREATE VIEW items AS SELECT k FROM t; CREATE VIEW own AS SELECT 2 AS n";
    let remarks = import_script(&fleet, script).unwrap();
    for words in ["VIEW items", "VIEW own", "INDEX by_v", "column t.g"] {
        assert!(remarks.contains(words), "{words}: {remarks}");
    }
}

#[test]
fn import_takes_a_table_whose_numbers_have_separators() {
    let fleet = TestFleet::up(1, 1);
    import_script(&fleet, "CREATE TABLE t (k PRIMARY KEY DEFAULT '1_0', n DEFAULT 10_000)")
        .unwrap();
    fleet.n(0).write("INSERT INTO t DEFAULT VALUES").ok();
    assert_eq!(fleet.n(0).rows("SELECT * FROM t"), json!([["1_0", 10_000]]));
}

#[test]
#[should_panic = "the dump is refused"]
fn known_issue_that_a_dump_with_a_type_of_the_first_release_is_refused() {
    let dump = "-- A dump by Meshrow.
        BEGIN; CREATE TABLE t (k INT PRIMARY KEY, price DECIMAL(10,2)) WITHOUT ROWID;
        INSERT INTO t VALUES (1, 1.5); COMMIT;";
    import_script(&TestFleet::up(1, 1), dump).expect("the dump is refused");
}

#[test]
fn restore_takes_a_node_that_was_killed_just_after_it_set_its_files_aside() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, folder) = (temp.path().join("node"), temp.path().join("node/set-aside/0001"));
    meshrow(temp.path(), "init --dir node").unwrap();
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    node.http.migrate("CREATE TABLE t (k PRIMARY KEY)").ok();
    meshrow(temp.path(), &format!("backup saved.db --url {}", node.http.url)).unwrap();
    node.http.write("INSERT INTO t VALUES ('later')").ok();
    drop(node);
    let _ = fs::remove_dir_all(dir.join("log.spare"));
    fs::create_dir_all(&folder).unwrap();
    for name in Vec::from_iter(dir.read_dir().unwrap().map(|it| it.unwrap().file_name())) {
        if name == "log" || name.to_string_lossy().starts_with("data.db") {
            fs::rename(dir.join(&name), folder.join(&name)).unwrap();
        }
    }
    fs::hard_link(dir.join("identity"), folder.join("identity")).unwrap();
    fs::write(folder.join("data.db"), [b'U'; 8192]).unwrap();
    drop(meshrow_store::Database::open(&dir.join("data.db")).unwrap());

    meshrow(temp.path(), "restore saved.db --dir node --new-fleet").unwrap();
    let node = Process::start(&dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT k FROM t"), json!([["later"]]));
}

#[test]
#[should_panic = "which the fleet generates anew"]
fn known_issue_that_import_refuses_a_generated_time_whose_spelling_changes() {
    let script = "CREATE TABLE t (k INT PRIMARY KEY, x TIMESTAMP, g TIMESTAMP AS (x));
        INSERT INTO t VALUES (1, '2020-01-02T03:04:05')";
    import_script(&TestFleet::up(1, 1), script).unwrap();
}

#[test]
#[should_panic = "Left out, since the fleet has its own t"]
fn known_issue_that_import_calls_an_index_left_out_which_the_fleet_has() {
    let fleet = TestFleet::up(1, 1);
    let script = "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMP);
        CREATE INDEX recent ON t (at) WHERE at > '2020-01-02'";
    fleet.n(0).migrate(script).ok();
    let remarks = import_script(&fleet, script).unwrap();
    assert!(!remarks.contains("Left out"), "{remarks}");
}
