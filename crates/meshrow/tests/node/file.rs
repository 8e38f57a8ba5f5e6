//! The SQLite file, read by a stock `sqlite3` in another process.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use crate::catch_up::{leave_only_a_snapshot, write_much};
use crate::harness::{TestFleet, converges, eventually};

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
