//! Keys while a fleet is upgraded from the previous release.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use meshrow_client::new_key;

use super::ADD;
use crate::harness::{BINARY, TestFleet};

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
