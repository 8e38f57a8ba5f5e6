//! `meshrow dump`, and the programs that load what it writes.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rusqlite::Connection;

use crate::Cluster;
use crate::differential::wire::Postgres;

pub fn piped(command: &mut Command, input: &[u8]) -> Output {
    let pipes = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = pipes.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    })
}

#[track_caller]
pub fn printed(output: Output) -> Vec<u8> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

pub fn meshrow(cluster: &Cluster, args: &[&str], input: &[u8]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    piped(command.args(args).env("MESHROW_URL", cluster.fleet.node("n0").unwrap().http), input)
}

pub fn sqlite3(file: &Path, input: &[u8]) -> Vec<u8> {
    printed(piped(Command::new("sqlite3").arg("-bail").arg(file), input))
}

/// Reals of every magnitude, and as many of an everyday size.
fn reals() -> Vec<f64> {
    let mut rng = fastrand::Rng::with_seed(1);
    let real = |at| if at % 2 == 0 { f64::from_bits(rng.u64(..)) } else { rng.f64() * 1000.0 };
    (0..10_000).map(real).filter(|it| it.is_finite()).collect()
}

async fn filled() -> Cluster {
    let cluster = Cluster::empty(1, &[]);
    for part in include_str!("dumps.sql").split("-- Rows") {
        printed(meshrow(&cluster, &["exec", "-"], part.as_bytes()));
    }
    let insert =
        "INSERT INTO floats SELECT k, r FROM unnest($1::float8[]) WITH ORDINALITY u (r, k)";
    cluster.connect("n0").await.execute(insert, &[&reals()]).await.unwrap();
    cluster
}

/// The schema's names, and every value of every table and view with its type and its bits.
pub fn contents(file: &Path) -> Vec<String> {
    let conn = Connection::open(file).unwrap();
    let objects =
        "SELECT name, type FROM sqlite_schema WHERE tbl_name NOT GLOB '_meshrow_*' ORDER BY 1";
    let mut objects = conn.prepare(objects).unwrap();
    let mut all = Vec::new();
    for object in objects.query_map([], |row| row.try_into()).unwrap() {
        let (name, kind): (String, String) = object.unwrap();
        all.push(name.clone());
        if kind != "index" {
            let select = format!("SELECT * FROM {} ORDER BY 1", meshrow_schema::quote(&name));
            let mut select = conn.prepare(&select).unwrap();
            let width = select.column_count();
            let row = |row: &rusqlite::Row| {
                Ok(format!("{:?}", Vec::from_iter((0..width).map(|at| row.get_ref_unwrap(at)))))
            };
            all.extend(select.query_map([], row).unwrap().map(Result::unwrap));
        }
    }
    all
}

pub fn contents_of(cluster: &Cluster) -> Vec<String> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(&printed(meshrow(cluster, &["backup", "-"], b""))).unwrap();
    contents(file.path())
}

#[track_caller]
pub fn assert_same(found: &[String], expected: &[String]) {
    assert_eq!(found.iter().zip(expected).find(|(a, b)| a != b), None);
    assert_eq!(found.len(), expected.len());
}

#[tokio::test]
async fn sqlite_and_another_fleet_load_a_dump_with_every_value_intact() {
    let (cluster, folder) = (filled().await, tempfile::tempdir().unwrap());
    let (dump, expected) = (printed(meshrow(&cluster, &["dump"], b"")), contents_of(&cluster));
    assert!(expected.len() > 9000);
    let file = folder.path().join("loaded.db");
    sqlite3(&file, &dump);
    assert_same(&contents(&file), &expected);

    // As PowerShell would save it.
    let text = format!("\u{feff}{}", String::from_utf8(dump).unwrap().replace(";\n", ";\r\n"));
    let other = Cluster::empty(1, &[]);
    printed(meshrow(
        &other,
        &["import", "-"],
        &Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)),
    ));
    assert_same(&contents_of(&other), &expected);
    let schema = printed(meshrow(&cluster, &["schema", "show"], b""));
    let plan = printed(meshrow(&other, &["schema", "apply", "-"], &schema));
    assert_eq!(plan, b"-- The schema already matches -.\n");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn postgresql_loads_every_value_and_only_the_expressions_that_it_reads_alike() {
    let (cluster, postgres) = (filled().await, Postgres::start());
    let output = meshrow(&cluster, &["dump", "--format", "postgres"], b"");
    let notes = String::from_utf8_lossy(&output.stderr).into_owned();
    let psql = |input: &[u8]| {
        let output = piped(Command::new("psql").args([&postgres.url(), "-XAtq"]), input);
        String::from_utf8(printed(output)).unwrap()
    };
    psql(&printed(output));
    let reals = Vec::from_iter(reals().iter().map(|it| format!("\\x{:016x}", it.to_bits())));
    let found = psql(b"SELECT float8send(r) FROM floats WHERE k > 0 ORDER BY k");
    assert_same(&Vec::from_iter(found.lines().map(String::from)), &reals);
    for (query, expected) in [
        (
            "SELECT r FROM floats WHERE k < 0 ORDER BY -k",
            "Infinity\n-Infinity\n0.1\n5e-324\n1.7976931348623157e+308\n2",
        ),
        (
            "SELECT plain, raw FROM texts ORDER BY k",
            "|\\x610062\nit's\n\\n|\\xff\n\t\r\n\x1b\\N|\\xc3a9\n;\n.quit\n|",
        ),
        (
            "SELECT encode(v, 'escape') FROM loose ORDER BY k",
            "\n-9223372036854775808\n1.0\n1\n\\000\\377\n-0.0\n",
        ),
        ("SELECT * FROM \"odd \"\"name\"\"; --\n\\q\"", "\\.|\\x5c2e0a|1.5|e|1|one|two"),
        (
            "SET TimeZone = UTC; SELECT * FROM \"Hosts\" ORDER BY id",
            "a|Web|web|5|t|2027-01-05 00:00:00.25+00|2027-01-05|95988287-2436-4587-8564-51e415501559|\
             10.0.0.1|{a,\"b\\\\c\"}|{\"port\": 80, \"s\": \"\\n\"}|10|80\n\
             b|too long||4000000000|t||||||[1]|8000000000|",
        ),
        ("SELECT * FROM heavy_names ORDER BY 1", "Web\ntoo long"),
        ("SELECT \"count(*)\" FROM heavy", "1\n1"),
        (
            "SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1",
            "heavy\nheavy_names\nof_any",
        ),
        (
            "SELECT indexname FROM pg_indexes WHERE tablename = 'Hosts' ORDER BY 1",
            "Hosts_pkey_1\nby_name\nby_weight",
        ),
        (
            "INSERT INTO \"Hosts\" DEFAULT VALUES RETURNING length(id), \"Name\", twice, up, seen = now()",
            "32|it's|-2|t|t",
        ),
        ("SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND connamespace = 2200", "2"),
    ] {
        assert_eq!(psql(query.as_bytes()), format!("{expected}\n"), "{query}\n{notes}");
    }
    for words in [
        "texts.raw is bytea",
        "Hosts.Name is text",
        "xmin is named xmin_1",
        "Hosts.port has its values",
        "loses CHECK (json_valid(meta))",
        "any loses its key",
        "bans.ip is text",
        "by_hex",
        "by_alias",
        "alike_again",
        "half",
    ] {
        assert!(notes.contains(words), "{words}: {notes}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_shows_one_moment_while_writes_go_on() {
    let (cluster, client) = Cluster::start(1).await;
    let done = std::sync::Arc::new(AtomicBool::new(false));
    let is_done = done.clone();
    let writer = tokio::spawn(async move {
        while !is_done.load(Relaxed) {
            let both =
                "INSERT INTO things (n) VALUES (1); UPDATE accounts SET balance = balance + 1";
            client.batch_execute(both).await.unwrap();
        }
    });
    let mut counts = std::collections::HashSet::new();
    while counts.len() < 5 && !writer.is_finished() {
        let conn = Connection::open_in_memory().unwrap();
        conn.execute_batch(str::from_utf8(&printed(meshrow(&cluster, &["dump"], b""))).unwrap())
            .unwrap();
        let both = "SELECT total, (SELECT count(*) FROM things) FROM total";
        let (total, count): (i64, i64) = conn.query_row(both, [], |row| row.try_into()).unwrap();
        assert_eq!(total, 200 + 2 * count);
        counts.insert(count);
    }
    done.store(true, Relaxed);
    writer.await.unwrap();
}

#[test]
fn a_dump_by_sqlite3_is_imported_whole_or_not_at_all() {
    let (cluster, folder) = (Cluster::empty(1, &[]), tempfile::tempdir().unwrap());
    let (file, outside) = (folder.path().join("old.db"), folder.path().join("outside.db"));
    let script = b"CREATE TABLE t (k INTEGER PRIMARY KEY, v, g AS (k + 1));
        CREATE INDEX i ON t (v); CREATE VIEW w AS SELECT v FROM t;
        INSERT INTO t VALUES (1, 'a;' || char(13, 10) || 'b'), (2, x'00'), (3, 9e999), (4, 0.1);
        CREATE TABLE log (k INTEGER PRIMARY KEY AUTOINCREMENT);
        CREATE TRIGGER r AFTER INSERT ON log BEGIN SELECT CASE WHEN 1 THEN 2 END; DELETE FROM t; END;
        ANALYZE;\n.dump\n";
    let dump = String::from_utf8(sqlite3(&file, script)).unwrap();
    let import = |text: &[u8]| meshrow(&cluster, &["import", "-", "--table", "t"], text);
    for (bad, words) in [
        (dump.replace("COMMIT;", "").into_bytes(), "cut short"),
        (dump.as_bytes()[..dump.find("a;").unwrap()].to_vec(), "line 6: "),
        (dump.replace("INSERT", "\0INSERT").into_bytes(), "has a NUL"),
        (dump.replace("COMMIT;", "ROLLBACK; -- due to errors").into_bytes(), "has failed"),
        ([b"BEGIN;\nSELECT '\xe9';", dump.as_bytes()].concat(), "line 2 is not UTF-8"),
        (format!("{dump}ATTACH '{}' AS o", outside.display()).into_bytes(), "attached"),
        (format!("{dump}VACUUM INTO '{}'", outside.display()).into_bytes(), "attached"),
        (b"-- PostgreSQL database dump\nSET lock_timeout = 0;".to_vec(), "another database"),
    ] {
        let output = import(&bad);
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains(words), "{words}: {complaint}");
    }
    assert!(!outside.exists() && contents_of(&cluster).is_empty());
    let refusal = meshrow(&cluster, &["exec", "-"], dump.as_bytes()).stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("`meshrow import`"));
    printed(import(dump.as_bytes()));
    sqlite3(&file, b"DROP TABLE log; DROP VIEW w; DROP TABLE sqlite_stat1;");
    let mut expected = contents(&file);
    expected.retain(|name| name != "sqlite_sequence");
    assert_same(&contents_of(&cluster), &expected);
}
