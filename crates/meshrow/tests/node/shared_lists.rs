//! Stranded writes that another node lists too, or that another member made.

mod damaged;
mod orders;
mod random;
mod released;

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{TestFleet, await_reports, eventually, numbers};
use crate::stranded::{assert_skipped, with_n2_cut_off};

const INSERT: &str = "INSERT INTO items VALUES (1, 'first'), (2, 'first')";

fn retire(fleet: &TestFleet, names: &[&str]) {
    for name in names {
        let retire = format!("/v1/members/{name}/retire");
        eventually("it is retired", || fleet.n(0).post(&retire, "").status == 200);
    }
    await_reports(&[0, 1, 4].map(|index| fleet.n(index)));
}

fn await_stranded(fleet: &TestFleet, index: usize, transactions: u64) {
    eventually("its writes are stranded", || fleet.n(index).status()["stranded"] == transactions);
    fleet.n(index).await_health();
}

/// Retires n2 and n3, which are cut off, and lets them return with this many writes.
fn strand(fleet: &TestFleet, [on_n2, on_n3]: [u64; 2]) {
    retire(fleet, &["n2", "n3"]);
    fleet.heal().unwrap();
    await_stranded(fleet, 2, on_n2);
    await_stranded(fleet, 3, on_n3);
    fleet.converge();
}

fn with_an_insert_of_n3_that_only_n2_has() -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    fleet.n(2).rows_after(&fleet.n(3).write_keyed("key", "", INSERT).token(), "SELECT 1");
    fleet
}

/// n2 forces out the members that it is cut off from, and replays. The fleet will never have that.
fn replay_on_a_fork(fleet: &TestFleet, gone: &str) {
    let node = fleet.n(2);
    let force = format!("/v1/members/n0/retire?force=true&gone={gone}");
    eventually("n2 has used force", || node.post(&force, "").status == 200);
    gone.split(',')
        .for_each(|name| _ = node.post(&format!("/v1/members/{name}/retire?force=true"), ""));
    node.post("/v1/stranded/replay?force=true", "").ok();
    assert_eq!(node.count(), 2);
}

/// The fleet wins the fork, and these nodes return with this many writes.
fn mend_fork(fleet: &TestFleet, losers: &[(usize, u64)]) {
    for (index, _) in losers {
        let retire = format!("/v1/members/n{index}/retire?force=true");
        eventually("it is retired", || fleet.n(0).post(&retire, "").status == 200);
    }
    fleet.heal().unwrap();
    for &(index, transactions) in losers {
        eventually("it has given way", || {
            let reply = fleet.n(index).get("/v1/members");
            reply.status == 200 && reply.body.contains("\"n0\"")
        });
        await_stranded(fleet, index, transactions);
    }
    fleet.converge();
}

#[test]
fn a_replay_that_never_reached_the_fleet_takes_nothing_off_another_list() {
    let fleet = with_an_insert_of_n3_that_only_n2_has();
    let (mate, author, dir) = (fleet.n(2), fleet.n(3), fleet.node("n2").unwrap().dir);
    strand(&fleet, [1, 1]);
    fleet.partition("n2").unwrap();
    replay_on_a_fork(&fleet, "n1,n3,n4");
    fleet.kill("n2").unwrap();
    retire(&fleet, &["n2"]);
    for name in ["data.db", "data.db-wal", "data.db-shm"] {
        _ = fs::remove_file(dir.join(name));
    }
    fs::remove_dir_all(dir.join("log")).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    mate.await_health();
    fleet.converge();
    assert_eq!(author.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 1);
    author.write_keyed("key", "", INSERT).ok();
    assert_eq!(author.count(), 2);
}

#[test]
fn a_replay_that_was_stranded_too_does_not_confirm_a_discarded_write() {
    let fleet = with_an_insert_of_n3_that_only_n2_has();
    let author = fleet.n(3);
    strand(&fleet, [1, 1]);
    fleet.partition("n2,n3").unwrap();
    replay_on_a_fork(&fleet, "n1,n4");
    eventually("the author has the replay", || author.count() == 2);
    mend_fork(&fleet, &[(2, 1), (3, 2)]);
    assert_eq!(author.post("/v1/stranded/discard", "").ok()["transactions"], 2);
    author.write_keyed("key", "", INSERT).refused(409, "conflict", "not part of the fleet's");
}

#[test]
fn a_write_and_its_stranded_replay_take_effect_once_whichever_is_replayed_first() {
    for (first, second, is_whole) in [(2, 3, true), (3, 2, true), (3, 2, false)] {
        let fleet = with_an_insert_of_n3_that_only_n2_has();
        strand(&fleet, [1, 1]);
        fleet.partition("n2").unwrap();
        replay_on_a_fork(&fleet, "n1,n3,n4");
        mend_fork(&fleet, &[(2, 1)]);
        if !is_whole {
            // As if the log had lost the replay.
            let list =
                rusqlite::Connection::open(fleet.node("n2").unwrap().dir.join("stranded.db"));
            list.unwrap()
                .execute_batch(
                    "DELETE FROM whole; UPDATE OR REPLACE carried SET time = 0, origin = 0",
                )
                .unwrap();
        }
        let replay = |index| fleet.n(index).post("/v1/stranded/replay?force=true", "").ok();
        assert_eq!(replay(first)["transactions"], 1);
        fleet.n(first).write("DELETE FROM items").ok();
        assert_eq!(replay(second)["transactions"], 0, "it was replayed twice");
        fleet.n(3).write_keyed("key", "", INSERT).ok();
        assert_eq!(fleet.n(second).count(), 0);
    }
}

#[test]
fn another_nodes_replay_is_no_rival_of_the_authors_later_writes() {
    let fleet = with_an_insert_of_n3_that_only_n2_has();
    let author = fleet.n(3);
    fleet.partition("n3").unwrap();
    author.write("UPDATE items SET value = 'second' WHERE id = 1").ok();
    author.write("DELETE FROM items WHERE id = 2").ok();
    fleet.stop("n3").unwrap();
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().unwrap();
    await_stranded(&fleet, 2, 1);
    fleet.start("n3").unwrap();
    await_stranded(&fleet, 3, 3);
    fleet.converge();
    assert_eq!(fleet.n(2).post("/v1/stranded/replay", "").ok()["transactions"], 1);
    let outcome = author.post("/v1/stranded/replay", "").ok();
    assert_eq!(author.rows("SELECT * FROM items"), json!([[1, "second"]]), "{outcome}");
}

#[test]
fn a_copy_of_a_directory_does_not_vouch_for_what_the_original_wrote_later() {
    let fleet = TestFleet::up(5, 1);
    let (author, copy) = (fleet.n(2), fleet.n(3));
    author.write("INSERT INTO items VALUES (1, 0)").ok();
    fleet.converge();
    fleet.stop("n3").unwrap();
    retire(&fleet, &["n3"]);
    fleet.stop("n2").and_then(|_| fleet.start("n2")).unwrap();
    author.await_health();
    fleet.n(0).rows_after(&author.write("UPDATE items SET value = 1").token(), "SELECT 1");
    let dirs = ["n2", "n3"].map(|it| fleet.node(it).unwrap().dir);
    fs::remove_dir_all(&dirs[1]).unwrap();
    fleet.pause("n2").unwrap();
    assert!(Command::new("cp").arg("-a").args(&dirs).status().unwrap().success());
    fleet.resume("n2").and_then(|_| fleet.start("n3")).unwrap();
    copy.await_health();
    fleet.converge();
    fleet.partition("n2").unwrap();
    copy.rows_after(&fleet.n(0).write("UPDATE items SET value = 'unseen'").token(), "SELECT 1");
    let write = author.write("UPDATE items SET value = 'stranded'").token();
    // The write must reach the copy before anything with a later stamp does.
    fleet.pause("n2,n3").unwrap();
    fleet.heal().and_then(|_| fleet.partition("n2,n3")).unwrap();
    fleet.resume("n2,n3").unwrap();
    copy.rows_after(&write, "SELECT 1");
    strand(&fleet, [1, 1]);
    assert_skipped(&copy, false, "changed one of its rows");
}

#[test]
fn a_replay_does_not_wait_for_its_own_earlier_member_once_the_salvaged_files_are_gone() {
    let fleet = with_n2_cut_off();
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    eventually("the log has a second file", || {
        node.write("UPDATE items SET value = randomblob(9000000) WHERE id = 1").ok();
        let files = dir.join("log").read_dir().unwrap().flatten();
        files.filter(|it| it.path().extension().is_some_and(|it| it == "log")).count() > 1
    });
    node.write("INSERT INTO items VALUES (11, 0)").ok();
    fleet.stop("n2").unwrap();
    for name in ["data.db", "data.db-wal", "data.db-shm", "log/0000000000000000.log", "key"] {
        _ = fs::remove_file(dir.join(name));
    }
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    eventually("it has salvaged", || dir.join("set-aside/0001/salvaged").exists());
    eventually("it lists writes", || node.status()["stranded"].as_u64() > Some(0));
    fs::remove_dir_all(dir.join("set-aside")).unwrap();
    node.post("/v1/stranded/replay", "").ok();
}

#[test]
fn a_discard_does_not_claim_a_write_whose_joined_replay_only_the_log_shows() {
    discard_once_the_replayer_has_lost_its_list(|fleet| replay_joined_on_n2(fleet, 1));
}

#[test]
fn a_discard_does_not_claim_a_write_whose_replay_no_list_or_log_shows() {
    discard_once_the_replayer_has_lost_its_list(|fleet| {
        replay_while_n3_forgets(fleet, 1);
        return_n3_by_a_snapshot(fleet);
        fleet.n(3).write("DELETE FROM items WHERE id = 0").ok();
    });
}

fn discard_once_the_replayer_has_lost_its_list(replay: fn(&TestFleet)) {
    let fleet = with_an_insert_of_n3_that_only_n2_has();
    strand(&fleet, [1, 1]);
    replay(&fleet);
    fs::remove_file(fleet.node("n2").unwrap().dir.join("stranded.db")).unwrap();
    fleet.converge();
    let reply = fleet.n(3).post("/v1/stranded/discard", "");
    assert_eq!(fleet.n(3).count(), 2);
    assert!(reply.status != 200, "a write that is in effect was reported as discarded");
}

#[test]
fn a_snapshot_shows_that_another_node_has_replayed_a_long_list() {
    const WRITES: u64 = 10_100;
    let fleet = TestFleet::up(5, 1);
    let (mate, author) = (fleet.n(2), fleet.n(3));
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    std::thread::scope(|scope| {
        for first in 1..=50 {
            let node = fleet.n(3);
            let insert = move |id| node.write(&format!("INSERT INTO items VALUES ({id}, 0)")).ok();
            scope.spawn(move || (first..WRITES).step_by(50).for_each(|id| drop(insert(id))));
        }
    });
    mate.rows_after(&author.write("INSERT INTO items VALUES (-1, 0)").token(), "SELECT 1");
    strand(&fleet, [WRITES; 2]);
    replay_while_n3_forgets(&fleet, WRITES);
    mate.write("UPDATE items SET value = 'edited'").ok();
    return_n3_by_a_snapshot(&fleet);
    assert_eq!(author.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 0);
    assert_eq!(author.rows("SELECT count(*) FROM items WHERE value = 'edited'"), json!([[WRITES]]));
}

/// As if its log had lost them, so that they are whole only together.
fn replay_joined_on_n2(fleet: &TestFleet, transactions: u64) {
    let list = fleet.node("n2").unwrap().dir.join("stranded.db");
    rusqlite::Connection::open(list).unwrap().execute_batch("DELETE FROM whole").unwrap();
    let outcome = fleet.n(2).post("/v1/stranded/replay?force=true", "").ok();
    assert_eq!(outcome["transactions"], transactions);
}

/// n3 must answer meanwhile. It is then stopped, on an image from before.
fn replay_while_n3_forgets(fleet: &TestFleet, transactions: u64) {
    let (home, image) = (fleet.node("n3").unwrap().dir, fleet.dir().join("image"));
    crate::joining::take_image(fleet, "n3", &image);
    replay_joined_on_n2(fleet, transactions);
    fleet.kill("n3").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
}

/// Its log then lacks what was written while it was stopped.
fn return_n3_by_a_snapshot(fleet: &TestFleet) {
    [[2, 0], [1, 4]].into_iter().for_each(|pair| write_until_both_logs_are_cut(fleet, pair));
    fleet.start("n3").unwrap();
    fleet.n(3).await_health();
    fleet.converge();
}

#[test]
fn a_discard_leaves_out_a_replayed_write_between_two_skipped_ones() {
    let fleet = TestFleet::up(5, 1);
    let (mate, author) = (fleet.n(2), fleet.n(3));
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    author.write("INSERT INTO items VALUES (8, 'stranded')").ok();
    author.write_keyed("key", "", INSERT).ok();
    mate.rows_after(&author.write("INSERT INTO items VALUES (9, 'stranded')").token(), "SELECT 1");
    fleet.n(0).write("INSERT INTO items VALUES (8, 'fleet'), (9, 'fleet')").ok();
    strand(&fleet, [3, 3]);
    assert_eq!(mate.post("/v1/stranded/replay", "").ok()["transactions"], 1);
    assert_eq!(mate.post("/v1/stranded/discard", "").ok()["transactions"], 2);
    author.post("/v1/stranded/replay", "").ok();
    author.write_keyed("key", "", INSERT).ok();
}

#[test]
fn a_discard_of_over_256_spans_leaves_out_the_replayed_writes_between_them() {
    let fleet = TestFleet::up(5, 1);
    let (mate, author) = (fleet.n(2), fleet.n(3));
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    let insert = |id| {
        author.write_keyed(&format!("key{id}"), "", &format!("INSERT INTO items VALUES ({id}, 0)"))
    };
    (1..513).for_each(|id| drop(insert(id).ok()));
    mate.rows_after(&insert(513).token(), "SELECT 1");
    fleet
        .n(0)
        .write(&format!("{} INSERT INTO items SELECT 2 * i - 1, 1 FROM n", numbers(257)))
        .ok();
    strand(&fleet, [513, 513]);
    eventually("it replays", || mate.post("/v1/stranded/replay", "").status == 200);
    assert_eq!(mate.post("/v1/stranded/discard", "").ok()["transactions"], 257);
    eventually("the author has the discard", || {
        author.get("/v1/stranded").ok()["transactions"].as_array().unwrap().len() <= 256
    });
    eventually("it replays", || author.post("/v1/stranded/replay", "").status == 200);
    let retry = insert(2);
    assert_eq!(retry.status, 200, "the replayed write counts as discarded: {}", retry.body);
}

#[test]
fn a_retry_succeeds_once_a_stranded_replay_of_its_write_is_replayed() {
    let fleet = with_an_insert_of_n3_that_only_n2_has();
    let author = fleet.n(3);
    let follow = || {
        eventually("the author has the replay", || author.count() == 2);
        assert_eq!(author.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 0);
    };
    strand(&fleet, [1, 1]);
    fleet.partition("n2,n3").unwrap();
    replay_on_a_fork(&fleet, "n1,n4");
    follow();
    mend_fork(&fleet, &[(2, 1), (3, 1)]);
    fleet.n(2).post("/v1/stranded/replay?force=true", "").ok();
    follow();
    author.write_keyed("key", "", INSERT).ok();
}
