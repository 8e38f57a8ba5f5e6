//! Snapshots and stranded writes, on real processes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meshrow_fleet::{Cut, LinkSettings, Verb};
use rusqlite::{Connection, ErrorCode};
use serde_json::json;

use crate::damage::{write_until_both_logs_are_cut, write_until_the_log_is_cut};
use crate::harness::{Http, TestFleet, converges, eventually, numbers};
use crate::members::await_voters;

/// Inserts rows after `first`, in `parts` transactions of 100 rows and 1.1 MB. A peer takes a
/// snapshot rather than replay 28 of them.
pub fn write_much(node: &Http, first: u64, parts: u64) {
    let insert = format!("{} INSERT INTO items (id, value) SELECT", numbers(100));
    for first in (0..parts).map(|part| first + part * 100) {
        node.write(&format!("{insert} {first} + i, randomblob(11000) FROM n")).ok();
    }
}

/// Leaves n2, which has missed [`write_much`], no other way to catch up. A gap of few transactions is
/// pulled while a snapshot travels, and may close first.
pub fn leave_only_a_snapshot(fleet: &TestFleet) {
    let write = |value| fleet.n(0).write(&format!("UPDATE items SET value = {value} WHERE id = 1"));
    (0..100).for_each(|value| _ = write(value).ok());
    converges("n1 has the last", || {
        fleet.n(1).rows("SELECT value = 99 FROM items WHERE id = 1")[0][0] == 1
    });
    fleet.drop_pushes(&[0, 1]);
}

/// Pushes that wait on a cut link come in a flood if it heals in time. A node takes no snapshot during that,
/// and may afterwards lack too little for one.
pub fn await_dropped_pushes(fleet: &TestFleet) {
    eventually("the cut links' queues are dropped", || {
        fleet.all().iter().all(|node| counter(node, "peer_bytes_queued") < 100_000)
    });
}

pub fn counter(node: &Http, name: &str) -> u64 {
    node.status()["counters"][name].as_u64().unwrap()
}

fn db_path(fleet: &TestFleet, name: &str) -> PathBuf {
    fleet.node(name).unwrap().dir.join("data.db")
}

pub fn await_seal(node: &Http) {
    eventually("the markers are pruned", || {
        let status = node.status();
        status["markers"] == 0 && status["prune_point"] != 0
    });
}

#[test]
fn an_empty_node_joins_a_fleet_that_has_sealed_its_history() {
    let fleet = TestFleet::up(3, 1).without_images();
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(1000))).ok();
    fleet.n(0).write("DELETE FROM items WHERE id > 600").ok();
    await_seal(&fleet.n(0));
    fleet.wipe("n2").unwrap();
    fleet.n(2).await_health();
    assert_eq!((fleet.n(2).count(), counter(&fleet.n(2), "snapshots_installed")), (600, 1));
    let token = fleet.n(2).write("UPDATE items SET value = 'new' WHERE id = 1").token();
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT value FROM items LIMIT 1"), json!([["new"]]));
}

#[test]
fn an_empty_node_writes_a_snapshot_once_and_may_be_killed_at_any_point() {
    let fleet = TestFleet::up(2, 1).without_images();
    write_much(&fleet.n(0), 0, 28);
    fleet.converge();
    await_seal(&fleet.n(0));
    let (receiver, wal) = (fleet.n(1), db_path(&fleet, "n1").with_extension("db-wal"));
    fleet.wipe("n1").unwrap();
    assert_eq!(receiver.count(), 2800);
    assert!(wal.metadata().unwrap().len() < 5 << 20, "the pages went through the WAL");

    fleet.kill("n1").unwrap();
    std::fs::remove_dir_all(fleet.node("n1").unwrap().dir).unwrap();
    // The first transfer would take 25 s, so that kill is sure to land in it.
    let rounds = (0..).map(|round| (false, Duration::from_millis(round * round * 20)));
    for (is_slow, wait) in [(true, Duration::ZERO)].into_iter().chain(rounds) {
        let link_mbit = Some(if is_slow { 10.0 } else { meshrow_geo::LINK_MBIT });
        fleet.set_links(LinkSettings { link_mbit, ..LinkSettings::default() }).unwrap();
        fleet.run(Verb::Start { names: "n1".into(), wait: Duration::ZERO }).unwrap();
        eventually("it fetches", || {
            let health = receiver.get("/v1/health");
            let progress = if is_slow { " s left" } else { "a snapshot" };
            health.status == 200 || health.body.contains(progress)
        });
        // Only a connection from before the kill can read after it.
        let outside = Connection::open(db_path(&fleet, "n1")).unwrap();
        let count = || outside.query_row("SELECT count(*) FROM items", [], |row| row.get(0));
        let is_hidden =
            |error: rusqlite::Error| error.sqlite_error_code() == Some(ErrorCode::NotADatabase);
        assert!(count().map_or_else(is_hidden, |rows: u32| rows == 2800));
        std::thread::sleep(wait);
        fleet.kill("n1").unwrap();
        assert!(count().map_or_else(is_hidden, |rows| rows == 2800));

        // The file is hidden until its node answers, so a copy shows what the kill has left.
        let folder = tempfile::tempdir().unwrap();
        let copy = folder.path().join("data.db");
        std::fs::copy(db_path(&fleet, "n1"), &copy).unwrap();
        std::fs::copy(&wal, copy.with_extension("db-wal")).unwrap();
        meshrow_store::remove_imprint(&copy).unwrap();
        let file = Connection::open(copy).unwrap();
        let check = file.query_row("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(check, Ok("ok".to_owned()));
        if file.table_exists(None, "items").unwrap() {
            assert!(!is_slow, "no kill landed during the transfer");
            assert_eq!(
                file.query_row("SELECT count(*) FROM items", [], |row| row.get(0)),
                Ok(2800)
            );
            break;
        }
    }
    fleet.start("n1").unwrap();
    fleet.converge();
    assert!(!fleet.node("n1").unwrap().dir.join("set-aside").exists());
}

/// A donor offers an image again while it keeps it, however much has been written since.
#[test]
fn an_empty_node_that_is_offered_an_earlier_image_answers_only_with_every_row() {
    let fleet = TestFleet::up(2, 1);
    for round in 0..2 {
        write_much(&fleet.n(0), round * 2800, 28);
        fleet.wipe("n1").unwrap();
        assert_eq!(fleet.n(1).count(), (round + 1) * 2800);
    }
    fleet.converge();
}

#[test]
fn two_halves_that_both_wrote_merge_under_readers_and_writers() {
    heal_under_readers_and_writers(true);
}

#[test]
fn two_halves_that_both_wrote_match_under_readers_and_writers_and_a_flood_of_queued_pushes() {
    heal_under_readers_and_writers(false);
}

fn heal_under_readers_and_writers(needs_snapshots: bool) {
    let fleet = TestFleet::up(3, 1);
    let (major, minor) = (fleet.n(0), fleet.n(2));
    let token = major.write("INSERT INTO items VALUES (1, 0), (2, 0), (3, 0), (4, 0)").token();
    minor.rows_after(&token, "SELECT 1");
    fleet.partition("n2").unwrap();
    eventually("the schema changes", || {
        major.migrate("ALTER TABLE items ADD COLUMN note DEFAULT 'none'").status == 200
    });
    major.write("UPDATE items SET note = 'major' WHERE id IN (1, 2)").ok();
    major.write("DELETE FROM items WHERE id = 3").ok();
    minor.write("UPDATE items SET value = 'minor' WHERE id IN (1, 3)").ok();
    minor.write("DELETE FROM items WHERE id = 2").ok();
    let bump = "UPDATE items SET value = value + 1 WHERE id = 4";
    let keyed = minor.write_keyed("once", "", bump).token();
    // The cut links hold 15 of these, and a gap of up to 64 is pulled while a snapshot travels.
    write_much(&minor, 10_000, 100);
    write_much(&major, 20_000, 100);
    if needs_snapshots {
        await_dropped_pushes(&fleet);
    }

    let (healed, file) = (AtomicBool::new(false), Connection::open(db_path(&fleet, "n2")).unwrap());
    let bumps = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut bumps = 1;
            while !healed.load(Relaxed) {
                let reply = minor.write(bump);
                assert!(matches!(reply.status, 200 | 429), "{reply:?}");
                bumps += u64::from(reply.status == 200);
                assert_eq!(minor.rows("SELECT value FROM items WHERE id = 4"), json!([[bumps]]));
            }
            bumps
        });
        fleet.heal().unwrap();
        let mut seen = 0;
        let watch = std::panic::AssertUnwindSafe(|| {
            eventually("the halves merge", || {
                let sql = "SELECT count(*) FROM items WHERE id > 4";
                let rows: i64 = file.query_row(sql, [], |row| row.get(0)).unwrap();
                assert!(rows >= seen && rows % 100 == 0, "{rows} after {seen}");
                seen = rows;
                seen == 20_000 && major.count() == 20_002
            });
        });
        let watched = std::panic::catch_unwind(watch);
        healed.store(true, Relaxed);
        watched.map(|()| writer.join().unwrap()).unwrap()
    });
    fleet.converge();
    let expected = json!([[1, "minor", "major"], [4, bumps, "none"]]);
    assert_eq!(major.rows("SELECT * FROM items WHERE id <= 4"), expected);
    if needs_snapshots {
        eventually("each half has counted its snapshot", || {
            [&minor, &major].iter().all(|node| counter(node, "snapshots_installed") > 0)
        });
    }
    assert_eq!(file.query_row("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_owned()));

    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    minor.await_health();
    assert_eq!(minor.write_keyed("once", "", bump).token(), keyed);
    assert_eq!(minor.rows("SELECT * FROM items WHERE id <= 4"), expected);
}

#[test]
fn two_regions_that_both_wrote_swap_their_changes_and_outlive_a_donor() {
    let fleet = TestFleet::up_with(6, 2, &["--snapshot-wan-mbit", "100"]);
    let (west, east) = (fleet.n(0), fleet.n(1));
    let token = west.write("INSERT INTO items VALUES (1, 0), (2, 0), (3, 0)").token();
    fleet.all().iter().for_each(|node| drop(node.rows_after(&token, "SELECT 1")));
    fleet.partition("n1,n3,n5").unwrap();
    west.write("DELETE FROM items WHERE id = 1").ok();
    east.write("UPDATE items SET value = 'east' WHERE id IN (1, 2)").ok();
    east.write("DELETE FROM items WHERE id = 3").ok();
    let insert = format!("{} INSERT INTO items SELECT", numbers(10));
    // More than the cut links hold, and more transactions than are pulled beside a snapshot.
    for first in (1..=150).map(|part| part * 20) {
        west.write(&format!("{insert} {first} + i, randomblob(30000) FROM n")).ok();
        east.write(&format!("{insert} {first} + 10 + i, randomblob(30000) FROM n")).ok();
    }
    converges("each side is whole", || fleet.all().iter().all(|node| node.count() == 1502));
    // Pushes wait in their senders' queues until the connection times out, after 4 s, and a fast
    // machine gets here sooner. Healed then, the links would deliver most of them.
    eventually("the cut connections have closed, and their queues are dropped", || {
        fleet.all().iter().all(|node| {
            counter(node, "udp_peers") + counter(node, "tcp_only_peers") <= 2
                && counter(node, "peer_bytes_queued") < 100_000
        })
    });

    fleet.heal().unwrap();
    let mut donor = None;
    eventually("changes flow east", || {
        let progress = [1, 3, 5].map(|at| fleet.n(at).status()["snapshot"].to_string()).concat();
        let from = |name: &&str| format!("changes from {}", fleet.node(name).unwrap().peer);
        donor = ["n0", "n2", "n4"].into_iter().find(|name| progress.contains(&from(name)));
        donor.is_some()
    });
    fleet.kill(donor.unwrap()).unwrap();
    fleet.start(donor.unwrap()).unwrap();
    fleet.converge();
    for node in fleet.all() {
        assert_eq!(node.rows("SELECT * FROM items WHERE id <= 3"), json!([[2, "east"]]));
        assert_eq!(node.count(), 3001);
    }
}

#[test]
fn a_transfer_outlives_its_donor_and_its_receiver_and_shows_its_progress() {
    let fleet = TestFleet::up_with(3, 1, &["--snapshot-mbit", "60"]);
    fleet.kill("n2").unwrap();
    write_much(&fleet.n(0), 0, 28);
    converges("n1 has it all", || fleet.n(1).count() == 2800);
    fleet.drop_pushes(&[0, 1]);
    let receiver = fleet.n(2);
    let start_and_await_chunks = || {
        fleet.run(Verb::Start { names: "n2".into(), wait: Duration::ZERO }).unwrap();
        eventually("health tells of the transfer", || {
            let health = receiver.get("/v1/health");
            assert_ne!(health.status, 200);
            health.body.contains("fetching a snapshot") && health.body.contains(" s left")
        });
    };
    start_and_await_chunks();
    fleet.kill("n2").unwrap();
    start_and_await_chunks();
    let progress = receiver.status()["snapshot"]["progress"].as_str().unwrap().to_owned();
    let is_donor = |name: &&str| progress.contains(&fleet.node(name).unwrap().peer.to_string());
    fleet.kill(["n0", "n1"].into_iter().find(is_donor).unwrap()).unwrap();
    receiver.await_health();
    assert_eq!(receiver.count(), 2800);
}

#[test]
fn a_receiver_that_restarts_fetches_only_what_it_lacks_or_what_was_damaged() {
    const IMAGE: u64 = 2800 * 11_000;
    for damaged in [false, true] {
        let fleet = TestFleet::up_with(2, 1, &["--snapshot-mbit", "40"]);
        fleet.kill("n1").unwrap();
        write_much(&fleet.n(0), 0, 28);
        fleet.drop_pushes(&[0]);
        let (donor, receiver) = (fleet.n(0), fleet.n(1));
        let (made, sent) =
            (counter(&donor, "snapshots_made"), counter(&donor, "snapshot_bytes_out"));
        let incoming = db_path(&fleet, "n1").with_file_name("incoming");
        fleet.run(Verb::Start { names: "n1".into(), wait: Duration::ZERO }).unwrap();
        eventually("half has come", || incoming.metadata().is_ok_and(|it| it.len() > IMAGE / 2));
        fleet.kill("n1").unwrap();
        let mut bytes = std::fs::read(&incoming).unwrap();
        let (kept, at) = (bytes.len() as u64, bytes.len() * 3 / 4);
        bytes[at] ^= u8::from(damaged);
        std::fs::write(&incoming, bytes).unwrap();

        fleet.start("n1").unwrap();
        receiver.await_health();
        fleet.converge();
        assert_eq!((receiver.count(), counter(&donor, "snapshots_made") - made), (2800, 1));
        // The image also has up to 4 MiB of log.
        let again =
            (counter(&donor, "snapshot_bytes_out") - sent).saturating_sub(IMAGE + (4 << 20));
        assert!(again < kept * 2 / 3, "{again} of {kept} bytes were sent again");
        eventually("the chunks are deleted", || !incoming.exists());
    }
}

#[test]
fn a_region_of_empty_nodes_takes_one_copy_from_abroad() {
    let fleet = TestFleet::up_with(8, 2, &["--snapshot-wan-mbit", "60"]);
    write_much(&fleet.n(0), 0, 28);
    fleet.converge();
    // Either region may get four of the seven seats, and its loss would leave no majority to admit anyone.
    let voters =
        || Vec::from_iter(fleet.n(0).members().into_iter().filter(|it| it["voter"] == true));
    eventually("seven vote", || voters().len() == 7);
    let home = fleet.node("n0").unwrap().region;
    let seats_at_home = voters().iter().filter(|it| it["region"] == *home).count();
    let (even, odd) = ([0, 2, 4, 6], [1, 3, 5, 7]);
    let (abroad, wiped) = if seats_at_home >= 4 { (even, odd) } else { (odd, even) };
    let sent_from_abroad = || -> u64 {
        abroad.map(|index| counter(&fleet.n(index), "snapshot_bytes_out")).iter().sum()
    };
    let before = sent_from_abroad();
    fleet.wipe(&wiped.map(|index| format!("n{index}")).join(",")).unwrap();
    for index in wiped {
        fleet.n(index).await_health();
        assert_eq!(fleet.n(index).count(), 2800);
    }
    let copies = (sent_from_abroad() - before) as f64 / (2800.0 * 11000.0);
    assert!((1.0..1.9).contains(&copies), "{copies} copies");
}

#[test]
fn a_retired_node_revives_nothing_and_keeps_its_writes_until_they_are_replayed() {
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let token = peer.write("INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c')").token();
    node.rows_after(&token, "SELECT 1");
    fleet.partition("n2").unwrap();
    peer.write("DELETE FROM items WHERE id = 1").ok();
    let first = node.write("UPDATE items SET value = 'it''s mine' WHERE id < 3").token();
    node.write("INSERT INTO items VALUES (4, x'04')").ok();
    node.write("DELETE FROM items WHERE id = 3").ok();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire", "").status == 200);
    await_seal(&peer);
    fleet.heal().unwrap();

    eventually("its writes are stranded", || node.status()["stranded"] == 3);
    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    assert_eq!(node.status()["stranded"], 3);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[2, "b"], [3, "c"]]));
    let listed = &node.get("/v1/stranded").ok()["transactions"];
    assert_eq!(
        (&listed[0]["token"], &listed[0]["rows"]),
        (&json!(first.split('.').next()), &json!(2))
    );
    assert_eq!(listed[0]["changes"][0], "UPDATE items SET value = 'it''s mine' WHERE id = 1");
    assert_eq!(listed[1]["changes"], json!(["INSERT INTO items (id, value) VALUES (4, x'04')"]));

    // The first updates a row that the fleet has deleted, so only force takes the rest of it.
    assert_eq!(node.post("/v1/stranded/replay", "").ok()["transactions"], 2);
    assert_eq!(node.rows("SELECT * FROM items WHERE id < 4"), json!([[2, "b"]]));
    assert_eq!(node.post("/v1/stranded/replay?force=true", "").ok()["transactions"], 1);
    assert_eq!(node.post("/v1/stranded/replay", "").ok()["transactions"], 0);
    fleet.converge();
    assert_eq!(
        peer.rows("SELECT id, quote(value) FROM items"),
        json!([[2, "'it''s mine'"], [4, "X'04'"]])
    );
    assert_eq!(node.status()["stranded"], 0);
}

#[test]
fn a_transaction_that_one_node_cannot_apply_holds_up_no_other_origin() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(1);
    node.rows_after(
        &fleet.n(0).write("INSERT INTO items VALUES (1, 1), (2, 2)").token(),
        "SELECT 1",
    );
    fleet.tamper("n1", "CREATE UNIQUE INDEX in_the_way ON items (value)");
    let token = fleet.n(0).write("UPDATE items SET value = 1").token();
    eventually("health names it", || node.get("/v1/health").body.contains(&token));
    write_much(&fleet.n(2), 100, 8);
    eventually("the other origin's writes arrive", || node.count() == 802);

    fleet.n(2).write("DELETE FROM items WHERE id = 1").ok();
    assert_eq!(node.rows_after(&token, "SELECT value FROM items WHERE id = 2"), json!([[1]]));
    node.await_health();
}

#[test]
fn a_node_killed_while_it_installs_has_the_old_state_or_the_new() {
    let fleet = TestFleet::up(2, 1);
    fleet.kill("n1").unwrap();
    write_much(&fleet.n(0), 0, 28);
    fleet.drop_pushes(&[0]);
    let receiver = fleet.n(1);
    for wait in (0..).map(|round| Duration::from_millis(round * round * 5)) {
        fleet.run(Verb::Start { names: "n1".into(), wait: Duration::ZERO }).unwrap();
        eventually("it installs", || {
            let health = receiver.get("/v1/health");
            health.status == 200 || health.body.contains("installing")
        });
        // Only a connection from before the kill can read after it.
        let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
        let file = Connection::open_with_flags(db_path(&fleet, "n1"), flags).unwrap();
        file.execute_batch("PRAGMA schema_version").unwrap();
        std::thread::sleep(wait);
        fleet.kill("n1").unwrap();
        let sql = "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM items";
        let (rows, check): (i64, String) = file.query_row(sql, [], |row| row.try_into()).unwrap();
        // The pulls that show the need for a snapshot bring some whole transactions.
        assert!(rows % 100 == 0 && check == "ok", "{rows} rows: {check}");
        if rows == 2800 {
            break;
        }
    }
    fleet.start("n1").unwrap();
    fleet.converge();
    assert_eq!(receiver.members().len(), 2);
}

#[test]
fn a_starting_node_takes_the_changes_of_peers_that_missed_a_seal_and_wrote_past_their_logs() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (sealed, apart) = (fleet.n(0), [fleet.n(3), fleet.n(4)]);
    let point = |node: &Http| node.status()["prune_point"].as_u64().unwrap();
    // Two nodes go deaf while their reports still get out, so the others can pass one more seal.
    let names = |list: &str| list.split(',').map(String::from).collect();
    let deaf = Cut { from: names("n0,n1,n2"), to: names("n3,n4"), one_way: true };
    let churn = || {
        sealed.write("INSERT INTO items VALUES (0, 0)").ok();
        sealed.write("DELETE FROM items").ok();
    };
    let before = point(&sealed);
    eventually("seals are passing", || {
        churn();
        apart.iter().all(|it| point(it) > before)
    });
    fleet.cut(deaf).unwrap();
    eventually("two have missed a seal", || {
        churn();
        apart.iter().all(|it| point(&sealed) > point(it))
    });
    fleet.partition("n3,n4").unwrap();
    let dir = |name| fleet.node(name).unwrap().dir;
    write_much(&sealed, 1000, 1);
    write_until_the_log_is_cut(&sealed, &dir("n0"));
    fleet.kill("n0,n1,n2").unwrap();
    write_much(&apart[0], 2000, 1);
    write_until_both_logs_are_cut(&fleet, [3, 4]);
    assert!(apart.iter().all(|it| it.rows("SELECT 1 FROM items WHERE id = 1001") == json!([])));

    fleet.heal().unwrap();
    fleet.run(Verb::Start { names: "n0".into(), wait: Duration::ZERO }).unwrap();
    for node in [&sealed, &apart[0], &apart[1]] {
        converges("it has both sides' rows", || {
            let reply = node.query("", "SELECT count(*) FROM items WHERE id > 1000");
            reply.status == 200 && reply.rows()[0][0] == 200
        });
    }
    fleet.start("n1,n2").unwrap();
    fleet.converge();
}

/// An image of changes cannot carry that many, and this one is so small that it has arrived before its merge fails.
#[test]
fn a_node_that_has_missed_more_schema_changes_than_peers_keep_catches_up() {
    let fleet = TestFleet::up(3, 1).without_images();
    await_voters(&fleet, 3);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (0, zeroblob(30000000)), (1, 0), (2, 0)").ok();
    node.write("DELETE FROM items WHERE id = 2").ok();
    fleet.converge();
    fleet.all().iter().for_each(await_seal);
    fleet.stop("n2").unwrap();
    // They keep 4 MiB of them.
    for letter in 'a'..='l' {
        let default = letter.to_string().repeat(500_000);
        node.migrate(&format!("ALTER TABLE items ALTER value SET DEFAULT '{default}'")).ok();
    }
    for _ in 0..130 {
        node.write("REPLACE INTO items VALUES (1, zeroblob(1000000))").ok();
    }
    leave_only_a_snapshot(&fleet);
    fleet.run(Verb::Start { names: "n2".into(), wait: Duration::ZERO }).unwrap();
    fleet.n(2).await_health();
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 1"), json!([[99]]));
    assert!(counter(&fleet.n(2), "snapshots_installed") > 0);
}
