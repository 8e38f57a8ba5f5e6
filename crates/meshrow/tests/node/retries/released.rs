//! Keys while a fleet is upgraded from the previous release.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use meshrow_client::new_key;

use super::ADD;
use crate::harness::{BINARY, TestFleet, eventually};
use crate::linearizable::{BUMP, decided, leader, returned, with_hosts};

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
fn a_claim_is_repeated_by_either_release_and_its_rows_are_erased_after_the_upgrade() {
    let temp = tempfile::tempdir().unwrap();
    let program = temp.path().join("meshrow");
    let (fleet, mut keys) = (with_hosts(fleet_of_previous(&program, 3)), Vec::new());
    install(&program, BINARY);
    for name in ["n0", "n1", "n2"] {
        for node in fleet.all() {
            keys.push(new_key());
            assert_eq!(returned(&decided(&node, &keys[keys.len() - 1], BUMP)), keys.len() as u64);
        }
        fleet.stop(name).and_then(|_| fleet.start(name)).unwrap();
        for (node, (key, number)) in fleet.all().iter().cycle().skip(1).zip(keys.iter().zip(1..)) {
            assert_eq!(returned(&decided(node, key, BUMP)), number);
        }
    }
    eventually("the format rises", || {
        fleet.n(0).status()["format"] == meshrow_core::fleet_state::FORMAT
    });
    fleet.skew("n0,n1,n2", 601_000).unwrap();
    let shown =
        "SELECT count(*) FROM meshrow_outcomes WHERE instr(outcome, CAST('columns' AS BLOB))";
    eventually("they are erased", || fleet.n(0).rows(shown)[0][0] == 0);
    decided(&fleet.n(1), &keys[0], BUMP).refused(409, "conflict", "committed already");
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_fleet_whose_last_bundles_fit_no_frame_of_the_previous_release_goes_on_once_upgraded() {
    let escapes = |count| format!("printf('%.*c', {count}, char(1))");
    let alone = vec!["UPDATE hosts SET n = json_extract('{}', hex(zeroblob(5000000)))".into()];
    let pair = vec![
        format!(
            "INSERT INTO hosts (name, app) VALUES ('a', '') RETURNING {} AS a",
            escapes(310_000)
        ),
        format!("INSERT INTO hosts (name, app) VALUES ('b', {}) RETURNING app", escapes(1_000_000)),
    ];
    for writes in [alone, pair] {
        let temp = tempfile::tempdir().unwrap();
        let program = temp.path().join("meshrow");
        let fleet = with_hosts(fleet_of_previous(&program, 2));
        let (leading, other) = (leader(&fleet), format!("n{}", 1 - leader(&fleet)));
        assert_eq!(returned(&decided(&fleet.n(leading), "before", BUMP)), 1);
        fleet.kill(&other).unwrap();
        let file = fleet.node(&format!("n{leading}")).unwrap().dir.join("bundles");
        let saved = || fs::read(&file).unwrap().iter().filter(|it| **it != 0).count();
        std::thread::scope(|scope| {
            for (at, sql) in writes.iter().enumerate() {
                let node = fleet.n(leading);
                let write = scope.spawn(move || node.write_keyed(&at.to_string(), "", sql));
                eventually("the leader has saved it", || saved() > 1 << 20 || write.is_finished());
            }
        });
        fleet.kill(&format!("n{leading}")).unwrap();
        install(&program, BINARY);
        fleet.start("n0,n1").unwrap();
        assert_eq!(returned(&decided(&fleet.n(0), "after", BUMP)), 2);
        fleet.n(1).migrate("CREATE TABLE later (id INT PRIMARY KEY)").ok();
    }
}
