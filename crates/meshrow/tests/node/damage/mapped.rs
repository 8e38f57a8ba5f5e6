//! A bit flips in a file after the node has checked and mapped it.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::thread;

use serde_json::json;

use super::flip_in;
use crate::harness::{TestFleet, converges, numbers};
use crate::history::cursor_of;

/// It is too far into a reply for the sockets' buffers to reach.
const LATE: &str = "row-00399000.";
const FLIPPED: &str = "sow-00399000.";

fn insert() -> String {
    let value = "printf('row-%08d.%.60c', i, 'x')";
    format!("{} INSERT INTO items SELECT i, {value} FROM n", numbers(400_000))
}

/// Flips the late value in each file that `n0` has mapped, whose name has this end, and which has this
/// text. Says whether there was one.
fn flip_mapped(fleet: &TestFleet, (end, text): (&str, &str)) -> bool {
    let process = PathBuf::from(format!("/proc/{}", fleet.node("n0").unwrap().pid.unwrap()));
    let maps = fs::read_to_string(process.join("maps")).unwrap();
    let lines = maps.lines().filter(|line| line.contains(" r--s ") && line.ends_with(end));
    let paths = lines.map(|it| process.join("map_files").join(it.split(' ').next().unwrap()));
    let has_text =
        |path: &PathBuf| fs::read(path).is_ok_and(|it| String::from_utf8_lossy(&it).contains(text));
    paths.filter(has_text).inspect(|path| flip_in(path, LATE.as_bytes(), 0, 1)).count() > 0
}

fn connect(fleet: &TestFleet) -> TcpStream {
    TcpStream::connect(fleet.n(0).url.trim_start_matches("http://")).unwrap()
}

fn send(stream: &mut TcpStream, target: &str, body: &str) {
    let head = format!("{target} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json");
    let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).unwrap();
}

/// Flips the late value while a reply waits to be read, and then reads that.
fn assert_reply_lacks_a_flip(fleet: &TestFleet, mut stream: TcpStream, file: (&str, &str)) {
    let mut piece = vec![0; 1 << 20];
    stream.read_exact(&mut piece).unwrap();
    assert!(flip_mapped(fleet, file));
    let mut reply = String::new();
    while let Ok(len @ 1..) = stream.read(&mut piece) {
        reply = reply.split_off(reply.len().saturating_sub(LATE.len()));
        reply += &String::from_utf8_lossy(&piece[..len]);
        assert!(!reply.contains(FLIPPED), "the client got the flipped value");
        assert!(!reply.contains(LATE), "the flip came too late");
    }
}

#[test]
#[ignore = "needs root, to reach a file without a name"]
fn a_flip_in_a_long_reply_never_reaches_its_client() {
    let fleet = TestFleet::up(1, 1);
    fleet.n(0).write(&insert()).ok();
    // A connection's later requests take another path than its first.
    for earlier in [0, 3] {
        let mut stream = connect(&fleet);
        for _ in 0..earlier {
            send(&mut stream, "POST /v1/queries", r#""SELECT 1""#);
            assert!(BufReader::new(&stream).lines().any(|line| line.unwrap().contains("eoq")));
        }
        send(&mut stream, "POST /v1/queries", r#""SELECT value FROM items""#);
        assert_reply_lacks_a_flip(&fleet, stream, ("(deleted)", &format!("[\"{LATE}")));
    }
    fleet.n(0).await_health();
    assert_eq!(fleet.n(0).count(), 400_000);
}

#[test]
#[ignore = "needs root, to reach a file without a name"]
fn a_flip_in_a_long_record_of_the_log_never_reaches_the_feed() {
    let fleet = TestFleet::up(1, 1).without_images();
    let start = cursor_of(&fleet.n(0));
    fleet.n(0).write(&insert()).ok();
    let mut stream = connect(&fleet);
    send(&mut stream, &format!("GET /v1/changes?from={start}"), "");
    assert_reply_lacks_a_flip(&fleet, stream, (".log", LATE));
}

#[test]
#[ignore = "needs root, to reach a file without a name"]
fn a_flip_in_the_rows_of_a_large_write_reaches_no_node() {
    let fleet = TestFleet::up(2, 1).without_images();
    let node = fleet.n(0);
    let reply = thread::scope(|scope| {
        let write = scope.spawn(|| node.write(&insert()));
        let mut is_flipped = false;
        while !is_flipped {
            assert!(!write.is_finished(), "the write mapped no file");
            thread::sleep(std::time::Duration::from_millis(10));
            fleet.pause("n0").unwrap();
            is_flipped = flip_mapped(&fleet, ("(deleted)", LATE));
            fleet.resume("n0").unwrap();
        }
        write.join().unwrap()
    });
    converges("it takes writes", || node.write("REPLACE INTO items VALUES (0, 0)").status == 200);
    fleet.converge();
    for node in fleet.all() {
        let rows = node.rows("SELECT substr(value, 1, 13) FROM items WHERE id = 399000");
        assert!(rows == json!([[LATE]]) || rows == json!([]) && reply.status != 200, "{rows}");
    }
}
