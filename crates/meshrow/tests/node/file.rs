//! The SQLite file, read by a stock `sqlite3` in another process.

use std::io::{BufRead, BufReader, Lines, Write};
use std::os::unix::fs::FileExt;
use std::process::{Child, ChildStdout, Command, Stdio};

use meshrow_fleet::Verb;

use crate::catch_up::{leave_only_a_snapshot, write_much};
use crate::harness::{TestFleet, converges, eventually, numbers};

/// One read-only connection, which is never opened again.
struct Shell {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Shell {
    fn open(path: &str) -> Self {
        let mut command = Command::new("sqlite3");
        command.args([
            "-readonly",
            "-batch",
            "-bail",
            "-init",
            "/dev/null",
            "-cmd",
            ".timeout 30000",
            path,
        ]);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.expect("this test needs the sqlite3 program");
        Self { output: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    /// The one line that a statement prints.
    #[track_caller]
    fn ask(&mut self, sql: &str) -> String {
        writeln!(self.child.stdin.as_mut().unwrap(), "{sql};").unwrap();
        self.output.next().expect("sqlite3 failed").unwrap()
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
fn one_stock_connection_stays_current_through_restarts_a_schema_change_and_a_snapshot() {
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let mut file = Shell::open(node.status()["db_path"].as_str().unwrap());
    let spread = |token: String| node.rows_after(&token, "SELECT 1");
    spread(peer.write("INSERT INTO items VALUES (0, 0)").token());
    assert_eq!(file.ask("SELECT * FROM items"), "0|0");

    for (before, kill) in [(0, true), (1, false)] {
        if kill { fleet.kill("n2") } else { fleet.stop("n2") }.unwrap();
        let token = peer.write("UPDATE items SET value = value + 1").token();
        assert_eq!(file.ask("SELECT value FROM items"), before.to_string());
        fleet.start("n2").unwrap();
        spread(token);
        assert_eq!(file.ask("SELECT value FROM items"), (before + 1).to_string());
    }

    spread(peer.migrate("ALTER TABLE items ADD COLUMN note DEFAULT 'new'").token());
    assert_eq!(file.ask("SELECT * FROM items"), "0|2|new");

    fleet.partition("n2").unwrap();
    write_much(&peer, 0, 75);
    leave_only_a_snapshot(&fleet);
    fleet.heal().unwrap();
    let mut seen = 0;
    converges("the file has every row", || {
        let rows = file.ask("SELECT count(*) - 1 FROM items").parse().unwrap();
        assert!(rows >= seen && rows % 100 == 0, "{rows} after {seen}");
        seen = rows;
        seen == 7500
    });
    eventually("it was a snapshot", || node.status()["counters"]["snapshots_installed"] != 0);
    spread(peer.write("UPDATE items SET note = 'last' WHERE id = 0").token());
    assert_eq!(file.ask("SELECT * FROM items WHERE id = 0"), "0|2|last");
    assert_eq!(file.ask("PRAGMA integrity_check"), "ok");
}

#[test]
fn an_open_connection_reads_the_right_tables_after_the_wal_is_repaired() {
    let fleet = TestFleet::up(3, 1);
    let (node, names) = (fleet.n(0), Vec::from_iter((0..40).map(|it| format!("t{it}"))));
    let path = node.status()["db_path"].as_str().unwrap().to_owned();
    node.write(&format!(
        "{} INSERT INTO items SELECT i, hex(randomblob(50)) FROM n",
        numbers(25_000)
    ))
    .ok();
    node.post("/v1/compact", "").ok();
    for id in (1..20_000).step_by(1000) {
        node.write(&format!("UPDATE items SET value = hex(randomblob(50)) WHERE id = {id}")).ok();
    }
    // This is built in the background, so a replay gives the later tables other pages.
    node.migrate("CREATE INDEX few ON items (value) WHERE id <= 100").ok();
    for name in &names {
        node.migrate(&format!("CREATE TABLE {name} (name TEXT PRIMARY KEY)")).ok();
        node.write(&format!("INSERT INTO {name} VALUES ('{name}')")).ok();
    }
    let mut file = Shell::open(&path);
    let cookie = file.ask("SELECT schema_version FROM t0, pragma_schema_version");

    fleet.kill("n0").unwrap();
    let wal = std::fs::File::options().write(true).open(format!("{path}-wal")).unwrap();
    wal.write_all_at(b"damage", 50_000).unwrap();
    fleet.start("n0").unwrap();
    let indexed = "SELECT value FROM items INDEXED BY few WHERE id <= 100";
    eventually("the index is built", || fleet.n(0).query("", indexed).status == 200);
    for name in &names {
        assert_eq!(&file.ask(&format!("SELECT name FROM {name}")), name);
    }
    assert_ne!(file.ask("PRAGMA schema_version"), cookie);
}

const SUM: &str = "SELECT count(*) || ' ' || sum(unicode(value)) FROM items";

/// Gives each of 4,000 rows this letter.
fn fill(fleet: &TestFleet, letter: char) {
    let rows = format!("SELECT i, printf('%.500c', '{letter}') FROM n");
    fleet.n(0).write(&format!("{} REPLACE INTO items {rows}", numbers(4000))).ok();
}

/// Starts `n0` under a read that has yet to look at the rows, which had the letter `b`.
fn assert_read_stays_whole_through_a_start(fleet: &TestFleet, mut file: Shell) {
    fleet.run(Verb::Start { names: "n0".into(), wait: Default::default() }).unwrap();
    let (node, mut is_up) = (fleet.n(0), false);
    eventually("it starts, or says why not", || {
        let health = node.get("/v1/health");
        is_up = health.status == 200;
        is_up || health.body.contains("another program")
    });
    if is_up {
        // The last of these are copied into the file itself.
        ('c'..='z').for_each(|letter| fill(fleet, letter));
    }
    assert_eq!(file.ask(&format!("{SUM}; COMMIT")), format!("4000 {}", 4000 * 'b' as u32));
    node.await_health();
}

fn begin_read(path: &str) -> Shell {
    let mut file = Shell::open(path);
    file.ask("BEGIN; SELECT min(id) FROM items");
    file
}

#[test]
fn a_read_stays_whole_while_the_node_repairs_the_wal() {
    let fleet = TestFleet::up(2, 1).without_images();
    let path = fleet.n(0).status()["db_path"].as_str().unwrap().to_owned();
    fill(&fleet, 'a');
    fleet.n(0).post("/v1/compact", "").ok();
    fill(&fleet, 'a');
    fill(&fleet, 'b');
    let file = begin_read(&path);
    fleet.kill("n0").unwrap();
    // The read needs only later frames.
    let wal = std::fs::File::options().write(true).open(format!("{path}-wal")).unwrap();
    wal.write_all_at(b"damage", 50_000).unwrap();
    assert_read_stays_whole_through_a_start(&fleet, file);
}

#[test]
fn a_read_stays_whole_after_a_stop_that_was_killed_as_it_emptied_the_wal() {
    let fleet = TestFleet::up(1, 1);
    let path = fleet.n(0).status()["db_path"].as_str().unwrap().to_owned();
    fill(&fleet, 'b');
    let mut idle = Shell::open(&path);
    idle.ask(SUM);
    fleet.stop("n0").unwrap();
    std::fs::write(format!("{path}-wal"), []).unwrap();
    assert_read_stays_whole_through_a_start(&fleet, begin_read(&path));
}

#[test]
fn a_read_through_a_hard_link_stays_whole_when_the_node_starts() {
    let fleet = TestFleet::up(1, 1);
    let path = fleet.n(0).status()["db_path"].as_str().unwrap().to_owned();
    fill(&fleet, 'b');
    fleet.stop("n0").unwrap();
    let link = fleet.dir().join("link.db");
    std::fs::hard_link(path, &link).unwrap();
    assert_read_stays_whole_through_a_start(&fleet, begin_read(link.to_str().unwrap()));
}

#[test]
fn a_program_that_holds_a_read_open_is_named_in_status_until_it_lets_go() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    let mut shell = Shell::open(node.status()["db_path"].as_str().unwrap());
    assert_eq!(shell.ask("BEGIN; SELECT count(*) FROM items"), "1");
    let is_reported = || {
        node.write("REPLACE INTO items VALUES (1, randomblob(500000))").ok();
        node.status()["warnings"].to_string().contains("a read of data.db")
    };
    eventually("it is reported", is_reported);
    assert_eq!(shell.ask("COMMIT; SELECT 1"), "1");
    eventually("the report goes", || !is_reported());
}

#[test]
fn a_node_that_is_cast_out_hides_its_file() {
    let fleet = TestFleet::up(5, 1);
    crate::members::await_voters(&fleet, 5);
    fleet.n(0).write("INSERT INTO items VALUES (1, 0)").ok();
    fleet.converge();
    let is_readable = |name: &str| {
        let path = fleet.node(name).unwrap().dir.join("data.db");
        let mut command = Command::new("sqlite3");
        command.args(["-readonly", "-cmd", ".timeout 30000"]).arg(path).arg("SELECT * FROM items");
        command.output().unwrap().status.success()
    };
    assert!(is_readable("n3") && is_readable("n4"));
    fleet.n(0).post("/v1/members/n4/evict", "").ok();
    eventually("the evicted node hides its file", || !is_readable("n4"));
    // It has no ticket, so it cannot join again.
    fleet.kill("n3").unwrap();
    eventually("it is retired", || fleet.n(0).post("/v1/members/n3/retire", "").status == 200);
    for _ in 0..2 {
        fleet.run(Verb::Start { names: "n3".into(), wait: std::time::Duration::ZERO }).unwrap();
        eventually("it knows", || fleet.n(3).get("/v1/health").body.contains("it was retired"));
        eventually("the retired node hides its file", || !is_readable("n3"));
        fleet.kill("n3").unwrap();
    }
}
