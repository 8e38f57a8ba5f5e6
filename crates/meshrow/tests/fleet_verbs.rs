//! `meshrow fleet`, driven as a user drives it: through the command line, against real nodes.

mod convergence;

use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use convergence::converges;
use meshrow_fleet::{Manifest, Node, NodeState};
use tempfile::TempDir;

const MESHROW: &str = env!("CARGO_BIN_EXE_meshrow");
const PATIENCE: Duration = Duration::from_secs(120);
/// Many times the delay between the test's regions.
const QUIET: Duration = Duration::from_secs(1);

/// A running `meshrow fleet up`.
struct Up {
    supervisor: Child,
    dir: PathBuf,
}

impl Up {
    fn spawn(dir: &Path, flags: &str) -> Up {
        let mut command = Command::new(MESHROW);
        command
            .args(["fleet", "up", "--port", "0", "--dir"])
            .arg(dir)
            .args(flags.split_whitespace());
        Up { supervisor: command.stdout(Stdio::piped()).spawn().unwrap(), dir: dir.into() }
    }

    fn ready(dir: &Path, flags: &str) -> Up {
        let mut up = Up::spawn(dir, flags);
        wait_until("fleet.json appears", || {
            assert_eq!(up.supervisor.try_wait().unwrap(), None);
            Manifest::read(dir).is_ok_and(|manifest| manifest.nodes.iter().all(is_alive))
        });
        up
    }

    /// A fleet in which every node has the table `t`, holding `a`.
    fn with_table(dir: &Path, flags: &str) -> Up {
        let up = Up::ready(dir, flags);
        up.exec(0, "CREATE TABLE t (id TEXT PRIMARY KEY)");
        up.insert(0, "a");
        up.wait_for_all("a");
        up
    }

    fn verb(&self, line: &str) -> String {
        succeeded(verb(&self.dir, line))
    }

    fn nodes(&self) -> Vec<Node> {
        Manifest::read(&self.dir).unwrap().nodes
    }

    fn exec(&self, node: usize, sql: &str) -> String {
        succeeded(meshrow(&["exec", "--url", &self.nodes()[node].http, "--format", "json", sql]))
    }

    fn insert(&self, node: usize, id: &str) -> String {
        self.exec(node, &format!("INSERT INTO t VALUES ('{id}')"))
    }

    /// The node's ids, run together; `None` if it gives no answer.
    fn ids(&self, node: usize) -> Option<String> {
        let output = meshrow(&[
            "query",
            "--url",
            &self.nodes()[node].http,
            "--format",
            "csv",
            "SELECT id FROM t",
        ]);
        output.status.success().then(|| succeeded(output).lines().skip(1).collect())
    }

    fn wait_for(&self, node: usize, ids: &str) {
        converges(&format!("n{node} holds {ids}"), || self.ids(node).as_deref() == Some(ids));
    }

    fn wait_for_all(&self, ids: &str) {
        (0..self.nodes().len()).for_each(|node| self.wait_for(node, ids));
    }

    /// Signals the supervisor, and returns whether it then exited cleanly.
    fn end(&mut self, signal: &str) -> bool {
        send(signal, self.supervisor.id());
        self.supervisor.wait().unwrap().success()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.supervisor.kill();
        let _ = self.supervisor.wait();
    }
}

fn meshrow(args: &[&str]) -> Output {
    Command::new(MESHROW).args(args).output().unwrap()
}

fn verb(dir: &Path, line: &str) -> Output {
    Command::new(MESHROW)
        .arg("fleet")
        .args(line.split_whitespace())
        .arg("--dir")
        .arg(dir)
        .output()
        .unwrap()
}

fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn assert_refused(dir: &Path, line: &str, cause: &str) {
    let output = verb(dir, line);
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains(cause), "`{line}` said: {error}");
}

fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "waited in vain until {what}");
        sleep(Duration::from_millis(50));
    }
}

fn send(signal: &str, pid: u32) {
    assert!(
        Command::new("sh")
            .arg("-c")
            .arg(format!("kill -{signal} {pid}"))
            .status()
            .unwrap()
            .success()
    );
}

/// The kernel's letter for the state of a node's process.
fn process_state(node: &Node) -> Option<char> {
    fs::read_to_string(format!("/proc/{}/stat", node.pid?))
        .ok()?
        .rsplit_once(") ")?
        .1
        .chars()
        .next()
}

/// A killed process shows as a zombie once its first thread has ended, but it holds its locks until the last one has.
fn is_alive(node: &Node) -> bool {
    let threads = |pid| fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
    process_state(node).is_some_and(|state| state != 'Z') || node.pid.map_or(0, threads) > 1
}

#[test]
fn the_commands_that_up_prints_work() {
    let dir = TempDir::new().unwrap();
    // Longer than a socket's path may be, and in need of quoting.
    let mut up = Up::ready(&dir.path().join("it's long ".repeat(12)), "");
    let regions: Vec<_> =
        up.nodes().into_iter().map(|node| format!("{} {}", node.name, node.region)).collect();
    assert_eq!(regions, ["n0 iad", "n1 fra", "n2 sin"]);
    let lines =
        std::io::BufRead::lines(std::io::BufReader::new(up.supervisor.stdout.take().unwrap()));
    let commands: Vec<_> =
        lines.map(Result::unwrap).take_while(|line| !line.starts_with("Ctrl-C")).collect();
    let mut ran = 0;
    for command in commands.iter().filter(|line| line.starts_with("  ")) {
        let run = || Command::new("sh").args(["-c", command]).output().unwrap();
        if command.contains("SELECT") {
            converges("the write is read", || {
                String::from_utf8_lossy(&run().stdout).contains("hello")
            });
        }
        succeeded(run());
        ran += 1;
    }
    assert_eq!(ran, 8);
}

#[test]
fn a_partition_keeps_writes_on_their_sides_until_it_heals() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "--nodes 4 --regions 2");
    up.verb("partition fra");
    up.insert(0, "b");
    up.insert(1, "c");
    up.wait_for(2, "ab");
    up.wait_for(3, "ac");
    sleep(QUIET);
    assert_eq!([up.ids(0).unwrap(), up.ids(1).unwrap()], ["ab", "ac"]);
    assert!(up.verb("list").contains("between fra and the rest"));
    up.verb("heal");
    up.wait_for_all("abc");
}

#[test]
fn a_one_way_partition_silences_a_node_that_still_hears() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "--nodes 2");
    up.verb("partition n1 --one-way");
    up.insert(0, "b");
    up.insert(1, "c");
    up.wait_for(1, "abc");
    sleep(QUIET);
    assert_eq!(up.ids(0).unwrap(), "ab");
    up.verb("heal");
    up.wait_for_all("abc");
}

#[test]
fn two_nodes_cut_from_each_other_meet_through_a_third() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "");
    up.verb("partition n0 --from n1");
    up.insert(0, "b");
    up.wait_for_all("ab");
}

#[test]
fn killed_stopped_and_crashed_nodes_show_in_fleet_json_and_start_caught_up() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "--nodes 4 --regions 2");
    let before = up.nodes();
    up.verb("kill n1");
    up.verb("stop n2");
    assert!(!is_alive(&before[1]) && !is_alive(&before[2]));
    send("KILL", before[3].pid.unwrap());
    wait_until("the crash is noticed", || up.nodes()[3].pid.is_none());
    assert!(
        up.nodes()[1..].iter().all(|node| node.pid.is_none() && node.state == NodeState::Stopped)
    );
    assert_refused(dir.path(), "pause n1", "n1 is stopped");

    up.insert(0, "b");
    up.verb("start n0,n2 fra --wait 2m");
    assert!(up.nodes().iter().all(is_alive) && up.nodes()[0].pid == before[0].pid);
    assert!((1..4).all(|node| up.ids(node).is_some()));
    up.wait_for_all("ab");
}

#[test]
fn a_paused_node_is_frozen_and_catches_up_when_resumed() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "");
    up.verb("pause n1");
    assert_eq!(
        (up.nodes()[1].state, process_state(&up.nodes()[1])),
        (NodeState::Paused, Some('T'))
    );
    assert!(up.verb("list").contains("paused"));
    up.insert(0, "b");
    up.wait_for(2, "ab");
    up.verb("resume n1");
    assert_eq!(up.nodes()[1].state, NodeState::Running);
    up.wait_for(1, "ab");
}

#[test]
fn a_wiped_node_says_why_it_waits_and_gets_its_rows_from_its_peers() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "");
    let before = up.nodes().remove(0);
    up.verb("wipe n0 --no-start");
    assert_eq!((fs::read_dir(&before.dir).unwrap().count(), up.nodes()[0].pid), (0, None));
    up.verb("partition n0");
    assert!(up.verb("start n0 --wait 1s").contains("n0 runs but does not answer yet: "));
    assert_eq!(up.ids(0), None);
    up.verb("heal");
    up.verb("wipe n0 --wait 2m");
    assert_eq!((up.ids(0).unwrap().as_str(), &up.nodes()[0].http), ("a", &before.http));
    up.insert(0, "b");
    up.wait_for_all("ab");
}

#[test]
fn added_nodes_join_and_unlabelled_ones_are_still_cut_by_region() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "--nodes 1 --unlabelled");
    up.verb("add 2 --region ord --wait 2m");
    assert_eq!([up.ids(1).unwrap(), up.ids(2).unwrap()], ["a", "a"]);
    up.verb("partition ord");
    up.insert(1, "b");
    up.wait_for(2, "ab");
    sleep(QUIET);
    assert_eq!(up.ids(0).unwrap(), "a");
}

#[test]
fn link_settings_slow_a_write_on_its_way() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "--nodes 2 --jitter 3");
    assert!(
        up.verb("links --delay-scale 20 --loss 1 --wan-mbit 5")
            .contains("5 Mbit/s, jitter 3 ms, loss 1%")
    );
    let started = Instant::now();
    up.insert(0, "b");
    up.wait_for(1, "ab");
    assert!(started.elapsed() > 20 * Duration::from_millis(47));
}

#[test]
fn a_node_whose_clock_is_behind_loses_a_concurrent_edit_that_it_made_later() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_table(dir.path(), "--nodes 2");
    up.verb("partition n1");
    assert!(up.verb("skew n1 -20s").contains("n1: -20 s"));
    sleep(QUIET);
    up.insert(0, "b");
    up.exec(0, "DELETE FROM t WHERE id = 'b'");
    up.insert(1, "b");
    up.insert(1, "c");
    assert!(up.verb("skew n1 0").contains("No clock"));
    up.verb("heal");
    up.wait_for_all("ac");
}

#[test]
fn nothing_outlives_the_supervisor_and_up_resumes_the_fleet() {
    let dir = TempDir::new().unwrap();
    let mut up = Up::with_table(dir.path(), "");
    for (signal, flags) in [("INT", ""), ("KILL", "--nodes 3"), ("TERM", "--nodes 4")] {
        up.verb("pause n1");
        up.verb("partition n2");
        let nodes = up.nodes();
        if up.end(signal) {
            assert!(!nodes.iter().any(is_alive) && Manifest::read(dir.path()).is_err());
        } else {
            assert_eq!(signal, "KILL");
            wait_until("the nodes are gone", || !nodes.iter().any(is_alive));
        }
        assert_refused(dir.path(), "heal", "no fleet is running");
        up = Up::ready(dir.path(), flags);
        assert!((0..up.nodes().len()).all(|node| up.ids(node).unwrap() == "a"));
    }
    up.insert(3, "b");
    up.wait_for_all("ab");
}

#[test]
fn an_interrupt_while_nodes_join_ends_cleanly_and_the_fleet_can_resume() {
    let dir = TempDir::new().unwrap();
    // With every packet lost, n1 can never join.
    let mut up = Up::spawn(dir.path(), "--nodes 2 --loss 100");
    let mut nodes = Vec::new();
    wait_until("both nodes run", || {
        let listed = serde_json::from_slice::<Manifest>(&verb(dir.path(), "list --json").stdout);
        nodes = listed.map(|manifest| manifest.nodes).unwrap_or_default();
        nodes.len() == 2 && nodes.iter().all(is_alive)
    });
    assert!(Manifest::read(dir.path()).is_err());
    assert!(up.end("INT") && !nodes.iter().any(is_alive));
    Up::with_table(dir.path(), "--loss 0");
}

#[test]
fn mistakes_are_refused_with_their_cause() {
    let (temp, busy) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (dir, port) = (temp.path(), busy.local_addr().unwrap().port());
    assert_refused(dir, "kill n0", "no fleet is running");
    assert_refused(dir, &format!("up --port {port}"), &format!("port {port} is in use"));
    assert_refused(dir, "up --nodes 0", "at least 1");
    assert_refused(dir, "up --regions 61", "from 1 to 60");
    let bad_flag = meshrow(&[
        "fleet",
        "up",
        "--port",
        "0",
        "--dir",
        &format!("{}/x", dir.display()),
        "--",
        "--bogus",
    ]);
    assert!(
        !bad_flag.status.success() && String::from_utf8_lossy(&bad_flag.stderr).contains("--bogus")
    );

    let mut up = Up::ready(dir, "--nodes 2");
    for (line, cause) in [
        ("up --port 0", "already running"),
        (
            "kill n0,n9",
            "no node or region is named `n9`; this fleet has nodes n0 to n1 in fra, iad",
        ),
        ("partition n0,fra", "every node"),
        ("partition n0 --from iad", "both sides"),
        ("partition ,", "no node or region"),
        ("add --region moon", "no region is named `moon`"),
        ("add 5000", "at most 2000"),
        ("links --loss 200", "from 0 to 100"),
        ("skew n0 soon", "expected a time"),
    ] {
        assert_refused(dir, line, cause);
    }
    assert!(up.nodes().iter().all(is_alive) && up.verb("list").contains("No partitions"));
    up.end("TERM");
    assert_refused(dir, "up --nodes 1", "holds a fleet with --nodes 2 --regions 2");
}
