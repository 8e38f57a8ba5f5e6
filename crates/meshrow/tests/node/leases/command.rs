//! `meshrow lease run`, and so the Rust client's leases.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::{HEALTHY, INSTANCES, STORED, await_rows, end, fleet_with, names};
use crate::harness::{BINARY, Http, eventually};

const REGISTER: [&str; 2] = ["--register", "INSERT INTO instances VALUES ('shop', 'here', ?)"];
/// It ends when its input does, so that no test leaves it behind.
const SERVICE: &str = "echo $MESHROW_LEASE; exec cat";

fn command(node: &Http, flags: &[&str], script: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["lease", "run", "--url", &node.url]).args(flags).args(["--", "sh", "-c", script]);
    command
}

/// Gives the first line that the script prints too.
fn spawn(node: &Http, flags: &[&str], script: &str) -> (Child, String) {
    let mut command = command(node, flags, script);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (child, line)
}

/// Unlike `wait`, it leaves the input open.
fn exit_code(child: &mut Child) -> Option<i32> {
    let _input = child.stdin.take();
    child.wait().unwrap().code()
}

#[test]
fn a_command_has_its_lease_and_its_own_environment_and_status() {
    let fleet = fleet_with(1, 1, INSTANCES);
    let node = fleet.n(0);
    let script = r#""$0" query "SELECT count(*) || ' $TZ' FROM healthy WHERE lease = '$MESHROW_LEASE'"; exit 7"#;
    let mut run = command(&node, &REGISTER, script);
    let output =
        run.arg(BINARY).env("TZ", "Asia/Tokyo").env("MESHROW_URL", &node.url).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 Asia/Tokyo"), "{output:?}");
    assert_eq!(output.status.code(), Some(7));

    let output = command(&node, &["--register", "INSERT INTO missing VALUES (?)"], "echo ran")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("no such table"), "{output:?}");
    assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));
    assert_eq!(node.rows("SELECT id FROM meshrow_leases"), names(&[]));
}

#[test]
fn a_lost_lease_stops_the_command_unless_it_can_be_registered_again() {
    let fleet = fleet_with(1, 1, INSTANCES);
    let node = fleet.n(0);
    let (mut child, id) = spawn(&node, &[], SERVICE);
    end(&node, &id).ok();
    assert_eq!(exit_code(&mut child), Some(75));

    let (mut child, id) = spawn(&node, &REGISTER, SERVICE);
    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    eventually("its lease has outlived the restart", || end(&node, &id).status == 200);
    await_rows(&fleet.all(), HEALTHY, &["shop"]);
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_eq!(exit_code(&mut child), Some(128 + 15));
    assert_eq!(node.rows(STORED), names(&[]));
}

#[test]
fn a_command_is_registered_only_while_its_check_passes() {
    let (fleet, dir) = (fleet_with(1, 1, INSTANCES), tempfile::tempdir().unwrap());
    let (node, flag) = (fleet.n(0), dir.path().join("well"));
    let check = format!("test -e '{}'", flag.display());
    let (mut child, _) = spawn(&node, &[&REGISTER[..], &["--check", &check]].concat(), SERVICE);
    assert_eq!(node.rows(STORED), names(&[]));
    for _ in 0..2 {
        std::fs::write(&flag, "").unwrap();
        await_rows(&fleet.all(), HEALTHY, &["shop"]);
        std::fs::remove_file(&flag).unwrap();
        await_rows(&fleet.all(), STORED, &[]);
    }
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_check_that_has_never_passed_says_why() {
    let fleet = fleet_with(1, 1, INSTANCES);
    let flags = [&REGISTER[..], &["--ttl", "1m", "--check", "./no-such-program"]].concat();
    let mut run = command(&fleet.n(0), &flags, "exec cat");
    let mut child = run.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let line = lines.next().unwrap().unwrap();
    assert!(line.contains("the check names a missing program"), "{line}");
    assert!(child.wait().unwrap().success());
}
