//! Keys while a fleet is upgraded from the previous release.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use meshrow_client::new_key;

use super::{ADD, STRICT, assert_unjudged};
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{BINARY, TestFleet, eventually};

fn previous() -> PathBuf {
    fs::canonicalize(std::env::var("MESHROW_PREVIOUS").expect("MESHROW_PREVIOUS is not set"))
        .unwrap()
}

/// Each node that starts from now on runs `target`.
fn install(program: &Path, target: impl AsRef<Path>) {
    _ = fs::remove_file(program);
    symlink(target, program).unwrap();
}

fn fleet_of_previous(program: &Path, nodes: usize) -> TestFleet {
    install(program, previous());
    TestFleet::of_program(program.to_str().unwrap(), nodes, 1, &[])
}

#[test]
#[ignore = "needs the previous release's program"]
fn an_upgraded_node_takes_new_keys_at_once_though_a_member_is_away() {
    let temp = tempfile::tempdir().unwrap();
    let program = temp.path().join("meshrow");
    let fleet = fleet_of_previous(&program, 5);
    let first = Vec::from_iter(fleet.all().iter().map(|it| it.write_keyed("old", "", ADD).token()));
    fleet.kill("n4").unwrap();
    install(&program, BINARY);
    for (round, index) in [0, 1, 2, 3, 1].into_iter().enumerate() {
        let (name, node, early) = (&format!("n{index}"), fleet.n(index), new_key());
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
        for key in [format!("new-{round}"), early, new_key()] {
            node.write_keyed(&key, "", ADD).ok();
        }
        assert_eq!(node.write_keyed("old", "", ADD).token(), first[index]);
    }
}

#[test]
#[ignore = "needs the previous release's program"]
fn the_previous_release_gets_no_snapshot_for_a_new_disk_on_which_it_would_run_a_key_again() {
    let temp = tempfile::tempdir().unwrap();
    let program = temp.path().join("meshrow");
    let fleet = fleet_of_previous(&program, 3);
    install(&program, BINARY);
    for name in ["n0", "n1"] {
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
    }
    fleet.n(2).write_keyed("own", STRICT, ADD).ok();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    install(&program, previous());
    fleet.wipe("n2").unwrap();
    let has_refused = |name| {
        let log = fs::read_to_string(fleet.node(name).unwrap().log).unwrap();
        log.contains("Start it with this release")
    };
    eventually("both donors say why they refuse", || {
        assert_ne!(fleet.n(2).write_keyed("own", "", ADD).status, 200);
        ["n0", "n1"].into_iter().all(has_refused)
    });
    install(&program, BINARY);
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).await_health();
    assert_unjudged(&fleet.n(2), "own");
}
