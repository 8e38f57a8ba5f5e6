//! Telling a copy from an intact directory, on real file systems.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::fs::{XattrFlags, setxattr};
use serde_json::{Value, json};

use super::volume::{Volume, run};
use crate::harness::{BINARY, ITEMS, converges, eventually};
use crate::process::{Process, any_peer_port, meshrow};

const SECRET: &str = "--secret=a secret of three voters on one disk";

fn member(node: &Process) -> Value {
    let id = || node.http.status()["member"].clone();
    eventually("it has an id", || id().as_str().is_some_and(|id| id.contains(|it| it != '0')));
    id()
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_backup_poured_into_the_files_is_a_copy_even_where_files_have_no_birth_time() {
    let scratch = tempfile::tempdir().unwrap();
    let volume = Volume::made_with(scratch.path(), &["-I", "128"]);
    let (dir, backup) = (volume.path.join("node"), scratch.path().join("backup"));
    let run_once = |sql: &str| {
        let mut node = Process::start(&dir, &[]);
        node.http.await_health();
        node.http.migrate(sql).ok();
        let (member, _) = (member(&node), node.terminate());
        (member, fs::metadata(dir.join("identity")).unwrap().ino())
    };
    let original = run_once(ITEMS);
    run(Command::new("cp").arg("-aT").args([&dir, &backup]));
    // A later identity file gets the original's inode number, which no other file may take meanwhile.
    let (identity, holder) = (dir.join("identity"), volume.path.join("holder"));
    fs::hard_link(&identity, &holder).unwrap();
    assert_eq!(run_once("ALTER TABLE items ADD COLUMN note").0, original.0);
    fs::remove_file(holder).unwrap();
    let copies = Vec::from_iter((0..100).map(|number| dir.join(format!("copy{number}"))));
    copies.iter().for_each(|copy| _ = fs::copy(&identity, copy).unwrap());
    let reused = copies.iter().find(|copy| copy.metadata().unwrap().ino() == original.1);
    fs::rename(reused.expect("ext4 gives out the lowest free inodes"), identity).unwrap();
    copies.iter().for_each(|copy| _ = fs::remove_file(copy));

    run(Command::new("cp").arg("-aT").args([&backup, &dir]));
    assert_ne!(member(&Process::start(&dir, &[])), original.0);
}

fn start(dir: &Path, index: usize, peer: &str, seed: Option<&str>) -> Process {
    let mut command = Command::new(BINARY);
    command.args(["node", "--http=127.0.0.1:0", SECRET]);
    command.args([format!("--name=n{index}"), format!("--peer={peer}")]);
    command.args(seed.map(|seed| format!("--seed={seed}")));
    command.arg("--dir").arg(dir.join(format!("n{index}")));
    Process::of(command)
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn all_voters_stay_members_through_power_cuts_under_load_and_new_labels() {
    let scratch = tempfile::tempdir().unwrap();
    let volume = Volume::new(scratch.path());
    run(&mut meshrow("init", &volume.path.join("n0"), &["--name=n0", SECRET]));
    let first = start(&volume.path, 0, &any_peer_port(), None);
    let others =
        [1, 2].map(|index| start(&volume.path, index, &any_peer_port(), Some(&first.peer)));
    let mut nodes: Vec<_> = [first].into_iter().chain(others).collect();
    nodes.iter().for_each(|node| node.http.await_health());
    let voters = || nodes[0].http.members().iter().filter(|it| it["voter"] == true).count();
    eventually("all vote", || voters() == 3);
    let token = nodes[0].http.migrate(ITEMS).token();
    nodes.iter().for_each(|node| drop(node.http.rows_after(&token, "SELECT 1")));
    let peers: Vec<_> = nodes.iter().map(|node| node.peer.clone()).collect();
    let members: Vec<_> = nodes.iter().map(member).collect();

    for (round, load) in [300, 5_200, 1_000].into_iter().enumerate() {
        let acknowledged: Vec<Value> = std::thread::scope(|scope| {
            let writers = nodes.iter().enumerate().map(|(index, node)| {
                let ids = ((3 * round + index) << 32)..;
                let write =
                    |id: &usize| node.http.write(&format!("INSERT INTO items VALUES ({id}, 0)"));
                scope
                    .spawn(move || ids.take_while(|id| write(id).status == 200).collect::<Vec<_>>())
            });
            let writers: Vec<_> = writers.collect();
            std::thread::sleep(Duration::from_millis(load));
            volume.cut_power();
            writers.into_iter().flat_map(|it| it.join().unwrap()).map(Value::from).collect()
        });
        drop(nodes);
        volume.remount();
        for dir in (0..3).map(|index| volume.path.join(format!("n{index}"))) {
            for file in fs::read_dir(&dir).unwrap() {
                let label = format!("label {round}");
                setxattr(file.unwrap().path(), "user.label", label.as_bytes(), XattrFlags::empty())
                    .unwrap();
            }
            run(Command::new("chown").args(["-R", &format!("{round}:{round}")]).arg(dir));
        }
        nodes = (0..3)
            .map(|at| start(&volume.path, at, &peers[at], Some(&peers[(at + 1) % 3])))
            .collect();
        nodes.iter().for_each(|node| node.http.await_health());
        assert_eq!(nodes.iter().map(member).collect::<Vec<_>>(), members);
        nodes[1].http.migrate(&format!("CREATE TABLE round{round} (id PRIMARY KEY)")).ok();
        let ids = json!(acknowledged);
        let kept = format!(
            "SELECT count(*) FROM items WHERE id IN (SELECT value FROM json_each('{ids}'))"
        );
        for node in &nodes {
            converges("it has every write", || {
                node.http.rows(&kept) == json!([[acknowledged.len()]])
            });
        }
    }
}
