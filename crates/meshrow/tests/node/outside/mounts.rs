//! Containers' mounts, overlays, and a disk for the log alone.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::process::Command;

use rustix::process::{Signal, kill_process};
use serde_json::json;
use tempfile::{TempDir, tempdir};

use super::Program;
use super::volume::{Volume, keep_mounts_private, run, unmount};
use super::wipes::{VALUE, is_error, start_with, with_value};
use crate::damage::write_until_the_log_is_cut;
use crate::harness::eventually;
use crate::process::Process;

/// A file system in memory. What is mounted inside it goes with it.
struct Memory(TempDir);

impl Memory {
    fn new() -> Self {
        keep_mounts_private();
        let memory = Self(tempdir().unwrap());
        mount("tmpfs", "size=2g", memory.0.path());
        memory
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        unmount(self.0.path());
    }
}

fn mount(kind: &str, options: &str, place: &Path) {
    fs::create_dir_all(place).unwrap();
    run(Command::new("mount").args(["-t", kind, "-o", options, kind]).arg(place));
}

/// A program with mounts of its own, which has `dir` at `place`.
fn open_in_container(dir: &Path, place: &Path, options: &str) -> Program {
    let (mut command, script) = (
        Command::new("unshare"),
        r#"mount --bind -o "$0" "$1" "$2" && shift 2 && exec sqlite3 "$@""#,
    );
    command.args(["--mount", "sh", "-c", script, options]).args([dir, place]);
    Program::open_with(&mut command, place, "ro")
}

#[test]
#[ignore = "needs root, to mount"]
fn a_wipe_disconnects_programs_in_containers() {
    for opens_after_stop in [false, true] {
        let (temp, other) = (tempdir().unwrap(), TempDir::with_prefix("a space").unwrap());
        let dir = temp.path();
        let mut node = start_with(dir, "old");
        assert!(!opens_after_stop || node.terminate().success());
        let mut programs = [(other.path(), "rw"), (other.path(), "ro"), (dir, "ro")]
            .map(|(place, options)| open_in_container(dir, place, options));
        programs.iter_mut().for_each(|program| assert_eq!(program.ask(VALUE), "old"));
        drop(node);
        run(Command::new("find").arg(dir).args(["-mindepth", "1", "-delete"]));

        let _node = start_with(dir, "new");
        for answer in programs.map(|mut program| program.ask(VALUE)) {
            assert!(is_error(&answer), "{answer}");
        }
        assert_eq!(open_in_container(dir, other.path(), "ro").ask(VALUE), "new");
    }
}

#[test]
#[ignore = "needs root, to mount"]
fn a_damaged_file_in_an_overlays_lower_layer_is_rebuilt_by_the_same_member() {
    for needs_peer in [false, true] {
        let memory = Memory::new();
        let [lower, upper, work, merged, other] =
            ["lower", "upper", "work", "merged", "peer"].map(|name| memory.0.path().join(name));
        let mut node = start_with(&lower, "a bit flips here");
        let secret = format!("--secret-file={}", lower.join("secret").display());
        let peer = needs_peer.then(|| {
            write_until_the_log_is_cut(&node.http, &lower);
            Process::start(&other, &["--name=peer", &secret, "--seed", &node.peer])
        });
        peer.iter().for_each(|peer| peer.http.await_health());
        let (member, address) = (node.http.status()["member"].clone(), node.peer.clone());
        let start = |dir: &Path| {
            let node = Process::start(dir, &["--peer", &address]);
            node.http.await_health();
            node
        };
        node.terminate();
        // An image of a running node has its folders.
        drop(start(&lower));
        super::setbacks::spoil(&lower.join("data.db"), b"a bit flips here", 0, b"A");
        [&upper, &work].into_iter().try_for_each(fs::create_dir).unwrap();
        let [lower, upper, work] = [&lower, &upper, &work].map(|it| it.display());
        let options = format!("lowerdir={lower},upperdir={upper},workdir={work},redirect_dir=off");
        mount("overlay", &options, &merged);

        let node = start(&merged);
        assert_eq!(node.http.rows(&format!("{VALUE} WHERE id = 1")), json!([["a bit flips here"]]));
        assert_eq!(node.http.status()["member"], member);
        assert!(merged.join("set-aside").exists());
    }
}

#[test]
#[ignore = "needs root, to mount"]
fn a_log_on_a_small_disk_of_its_own_keeps_to_that_disk() {
    let memory = Memory::new();
    let [first, dir] = ["first", "small"].map(|name| memory.0.path().join(name));
    let origin = start_with(&first, "first");
    mount("tmpfs", "size=60m", &dir.join("log"));
    let secret = format!("--secret-file={}", first.join("secret").display());
    let node = Process::start(&dir, &["--name=small", &secret, "--seed", &origin.peer]);
    let node = with_value(node, "second");
    let (http, run) = (&node.http, node.http.status()["origin"].clone());
    for _ in 0..100 {
        let token = origin.http.write("UPDATE items SET value = randomblob(1000000)").token();
        http.rows_after(&token, "SELECT 1");
    }
    http.write("UPDATE items SET value = randomblob(62000000)").refused(
        413,
        "too_large",
        "log's disk",
    );
    let token = origin.http.write("UPDATE items SET value = randomblob(62000000)").token();
    eventually("health says why", || http.get("/v1/health").body.contains("log's disk"));
    mount("tmpfs", "remount,size=120m", &dir.join("log"));
    http.rows_after(&token, "SELECT 1");
    assert_eq!(http.status()["origin"], run, "its storage has failed");

    // Another program takes the rest, so only cutting the log makes room.
    (0..15).for_each(|_| drop(http.write("UPDATE items SET value = randomblob(1000000)").ok()));
    fill_log_disk(&dir);
    for _ in 0..5 {
        eventually("it takes writes", || {
            http.write("UPDATE items SET value = randomblob(1000000)").status == 200
        });
    }
}

fn while_paused(node: &Process, work: impl FnOnce()) {
    kill_process(node.pid(), Signal::STOP).unwrap();
    work();
    kill_process(node.pid(), Signal::CONT).unwrap();
}

fn fill_log_disk(dir: &Path) {
    let mut ballast = File::create(dir.join("log/ballast")).unwrap();
    std::io::copy(&mut std::io::repeat(1).take(1 << 30), &mut ballast).unwrap_err();
}

#[test]
#[ignore = "needs root, to mount"]
fn a_log_of_one_segment_is_cut_when_its_disk_is_full() {
    for is_killed in [false, true] {
        let memory = Memory::new();
        let dir = memory.0.path().join("node");
        mount("tmpfs", "size=60m", &dir.join("log"));
        let mut node = start_with(&dir, "first");
        let write = "UPDATE items SET value = randomblob(1000000) WHERE id = 1";
        (0..6).for_each(|_| drop(node.http.write(write).ok()));
        node.http.write("INSERT INTO items VALUES (2, 'last')").ok();
        fs::remove_file(dir.join("log/reserve")).unwrap();
        if is_killed {
            drop(node);
            // This frees the log's padding, as a start would that came before the disk was quite full.
            meshrow_log::Log::open(&dir.join("log"), Default::default()).unwrap();
            fill_log_disk(&dir);
            node = Process::start(&dir, &[]);
        } else {
            while_paused(&node, || fill_log_disk(&dir));
        }
        for _ in 0..8 {
            eventually("it takes writes", || node.http.write(write).status == 200);
        }
        drop(node);
        let node = Process::start(&dir, &[]);
        node.http.await_health();
        assert_eq!(node.http.rows(&format!("{VALUE} WHERE id = 2")), json!([["last"]]));
    }
}

#[test]
#[ignore = "needs root, to mount"]
fn a_node_takes_writes_though_another_program_has_taken_all_that_its_log_gave_up() {
    let memory = Memory::new();
    let dir = memory.0.path().join("node");
    mount("tmpfs", "size=60m", &dir.join("log"));
    let node = start_with(&dir, "first");
    // Such a log has nothing more to give.
    fill_log_disk(&dir);
    for _ in 0..30 {
        eventually("it takes writes", || {
            node.http.write("UPDATE items SET value = randomblob(1000000)").status == 200
        });
    }
}

#[test]
#[ignore = "needs root, to mount"]
fn a_write_that_only_the_logs_disk_has_no_room_for_is_told_of_that_disk_alone() {
    let memory = Memory::new();
    let dir = memory.0.path().join("node");
    mount("tmpfs", "size=20m", &dir.join("log"));
    let node = start_with(&dir, "first");
    let reply = node.http.write("UPDATE items SET value = randomblob(30000000)");
    assert!(reply.body.contains("log's disk") && !reply.body.contains("pages"), "{reply:?}");
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn large_work_is_published_on_a_disk_that_cannot_allocate_ahead() {
    let temp = tempdir().unwrap();
    let volume = Volume::made_with(temp.path(), &["-O", "^extent,^64bit"]);
    let node = start_with(&volume.path.join("node"), "kept");
    node.http
        .write("INSERT INTO items VALUES (2, randomblob(5000000)), (3, randomblob(5000000))")
        .ok();
    node.http.write("DELETE FROM items WHERE id = 2").ok();
    node.http.post("/v1/compact", "").ok();
    assert_eq!(node.http.rows("SELECT id FROM items"), json!([[1], [3]]));
}

#[test]
#[ignore = "needs root, to mount"]
#[should_panic(expected = "it still reads the deleted file")]
fn known_issue_that_a_node_without_capabilities_leaves_a_wiped_file_to_a_read_only_mount() {
    let (temp, other) = (tempdir().unwrap(), tempdir().unwrap());
    assert!(start_with(temp.path(), "old").terminate().success());
    let mut program = open_in_container(temp.path(), other.path(), "ro");
    assert_eq!(program.ask(VALUE), "old");
    run(Command::new("find").arg(temp.path()).args(["-mindepth", "1", "-delete"]));
    let mut command = Command::new("setpriv");
    command.args(["--bounding-set=-dac_read_search", "--inh-caps=-all", crate::harness::BINARY]);
    command.args(crate::process::meshrow("node", temp.path(), &[]).get_args());
    let _node = with_value(Process::of(command), "new");
    assert_ne!(program.ask(VALUE), "old", "it still reads the deleted file");
}
