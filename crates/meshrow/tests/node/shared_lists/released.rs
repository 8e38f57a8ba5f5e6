//! What 0.5.0 did with keys and stranded writes still counts after the upgrade.

use std::fs;
use std::os::unix::fs::symlink;

use meshrow_client::new_key;
use meshrow_core::fleet_state::FORMAT;

use super::{INSERT, strand};
use crate::harness::{BINARY, TestFleet, eventually};

#[test]
#[ignore = "needs the program of 0.5.0"]
fn a_write_that_0_5_0_replayed_is_not_replayed_again() {
    let previous = std::env::var("MESHROW_FIFTH").expect("MESHROW_FIFTH is not set");
    let temp = tempfile::tempdir().unwrap();
    let program = temp.path().join("meshrow");
    symlink(fs::canonicalize(previous).unwrap(), &program).unwrap();
    let fleet = TestFleet::of_program(program.to_str().unwrap(), 5, 1, &[]);
    let (peer, mate, author) = (fleet.n(0), fleet.n(2), fleet.n(3));
    let (keys, add) = (["bare".into(), new_key()], "INSERT INTO items VALUES (-abs(random()), 0)");
    let tokens = keys.each_ref().map(|key| peer.write_keyed(key, "", add).token());
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    let own = "INSERT INTO items VALUES (3, 0)";
    author.rows_after(&mate.write_keyed("own", "", own).token(), "SELECT 1");
    mate.rows_after(&author.write_keyed("key", "", INSERT).token(), "SELECT 1");
    strand(&fleet, [2, 2]);
    assert_eq!(mate.post("/v1/stranded/replay", "").ok()["transactions"], 2);
    mate.write("DELETE FROM items WHERE id > 0").ok();

    fleet.stop("n0,n1,n2,n3,n4").unwrap();
    fs::remove_file(&program).and_then(|()| symlink(BINARY, &program)).unwrap();
    // The last member holds the format back, and may have replayed them too.
    fleet.start("n0,n1,n2,n3").unwrap();
    for (verb, why) in [("replay?force=true", "upgrade"), ("discard", "n4")] {
        author.post(&format!("/v1/stranded/{verb}"), "").refused(409, "conflict", why);
    }
    let assert_replies_are_kept = || {
        assert_eq!(keys.each_ref().map(|key| peer.write_keyed(key, "", add).token()), tokens);
    };
    assert_replies_are_kept();
    fleet.start("n4").unwrap();
    eventually("the upgrade is complete", || author.status()["format"] == FORMAT);
    assert_replies_are_kept();
    assert_eq!(author.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 0);
    author.write_keyed("key", "", INSERT).ok();
    mate.write_keyed("own", "", own).ok();
    peer.write_keyed("new", "", add).ok();
    fleet.converge();
    assert_eq!((peer.count(), &author.status()["stranded"]), (3, &0.into()));
}
