//! Keys while a node's name passes from one disk to another.

use std::fs;

use meshrow_client::new_key;

use super::{ADD, STRICT, assert_unjudged};
use crate::harness::{TestFleet, converges, eventually};
use crate::joining::{dir, secret};
use crate::process::Process;

#[test]
fn a_new_disk_runs_no_key_again_under_a_name_that_its_member_has_since_changed() {
    let fleet = TestFleet::up(3, 1);
    let (node, home) = (fleet.n(2), dir(&fleet, "n2"));
    let peer = fleet.node("n2").unwrap().peer.to_string();
    let run_renamed = || {
        fleet.stop("n2").unwrap();
        let mut renamed =
            Process::start(&home, &[&secret(&fleet), "--name=other", "--peer", &peer]);
        renamed.http.await_health();
        renamed.http.write_with(STRICT, ADD).ok();
        renamed.terminate();
    };
    run_renamed();
    fleet.start("n2").unwrap();
    // The same disk has lost nothing by that.
    node.write_keyed("own", STRICT, ADD).ok();
    run_renamed();
    fs::remove_dir_all(&home).unwrap();
    fleet.start("n2").unwrap();
    assert_unjudged(&node, "own");
    node.write_keyed(&new_key(), "", ADD).ok();
}

#[test]
fn known_issue_a_cut_off_node_runs_a_key_again_that_its_replacement_elsewhere_has_run() {
    let fleet = TestFleet::up(3, 1);
    fleet.kill("n2").unwrap();
    let seed = fleet.node("n0").unwrap().peer.to_string();
    let flags: [&str; 4] = [&secret(&fleet), "--name=n2", "--seed", &seed];
    let mut other = Process::start(&fleet.dir().join("empty"), &flags);
    other.http.await_health();
    let key = new_key();
    other.http.write_keyed(&key, STRICT, ADD).ok();
    other.terminate();
    fleet.partition("n2").and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).write_keyed(&key, "", ADD).ok();
    fleet.heal().unwrap();
    converges("both count", || fleet.n(0).count() == 2);
}

#[test]
fn a_retired_node_takes_bare_keys_as_soon_as_it_is_a_member_again() {
    for is_stopped in [false, true] {
        // With a member away nothing is sealed.
        let fleet = TestFleet::up(5, 1);
        let (node, old) = (fleet.n(2), fleet.n(2).status()["member"].clone());
        let first = node.write_keyed("own", STRICT, ADD).token();
        fleet.converge();
        fleet.kill("n4").and_then(|_| fleet.partition("n2")).unwrap();
        if is_stopped {
            fleet.stop("n2").unwrap();
        }
        eventually("n2 is retired", || fleet.n(0).post("/v1/members/n2/retire", "").status == 200);
        fleet.heal().unwrap();
        if is_stopped {
            fleet.start("n2").unwrap();
        }
        eventually("it is a new member", || {
            node.status()["member"] != old && node.get("/v1/health").status == 200
        });
        node.write_keyed("new", "", ADD).ok();
        assert_eq!(node.write_keyed("own", "", ADD).token(), first);
    }
}
