//! Followers whose upstreams, links, disks and machines fail.

use std::fs;

use meshrow_fleet::Cut;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use super::{Site, fill, following, mark_of};
use crate::damage::flip_in;
use crate::harness::{Http, TestFleet, eventually, numbers};
use crate::process::Process;

fn warns(node: &Http, words: &str) {
    eventually("it warns", || node.status()["warnings"].to_string().contains(words));
}

fn copy(from: &std::path::Path, to: &std::path::Path) {
    let _ = fs::remove_dir_all(to);
    assert!(
        std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    );
}

#[test]
fn it_resumes_from_another_upstream_with_only_what_changed_though_the_fleet_has_pruned() {
    let site = Site::up(2, 1);
    let (member, token) = (site.at("n1"), fill(&site.at("n0"), 50_000));
    site.await_followers(&token);
    site.stop("f0").unwrap();
    member.write_with(&format!("after={token}"), "DELETE FROM items WHERE id % 2500 = 0").ok();
    let token = member.write("UPDATE items SET value = 0 WHERE id % 2500 = 7").token();
    eventually("the deletes are pruned", || member.status()["markers"] == 0);
    site.kill("n0").unwrap();
    site.start("f0").unwrap();
    site.assert_equal(&token, "n1", &["f0"]);
    let fetched = following(&site.at("f0"))["bytes_in"].as_u64().unwrap();
    assert!(fetched < 100_000, "{fetched} bytes for 40 rows of 50,000");
}

/// The follower has shown a row that only `n0` has, and that one is down.
fn site_with_a_lone_write() -> (Site, Http) {
    let site = Site::up(3, 1);
    let follower = site.at("f0");
    eventually("every seat is filled", || {
        site.at("n1").members().iter().all(|it| it["voter"] == true)
    });
    site.await_first_upstream("f0", "n0");
    site.partition("n0,f0").unwrap();
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (1, 'lone')").token());
    site.kill("n0").and_then(|_| site.heal()).unwrap();
    site.at("n1").write("INSERT INTO items VALUES (2, 'later')").ok();
    warns(&follower, "lacks writes that the follower has shown");
    assert_eq!(follower.rows("SELECT id FROM items"), json!([[1]]));
    (site, follower)
}

#[test]
fn it_stays_stale_rather_than_go_back_also_after_a_crash() {
    let (site, follower) = site_with_a_lone_write();
    site.kill("f0").and_then(|_| site.start("f0")).unwrap();
    warns(&follower, "lacks writes that the follower has shown");
    assert_eq!(follower.rows("SELECT id FROM items"), json!([[1]]));
    follower.get("/v1/health?max_stale=60").refused(503, "not_ready", "may lack recent writes");
    site.start("n0").unwrap();
    eventually("it has both", || follower.count() == 2);
    assert_eq!(following(&follower)["setbacks"], 0);
}

#[test]
fn it_goes_back_and_says_so_once_it_is_rewound_or_the_fleet_gives_the_write_up() {
    for (node, path) in
        [("f0", "/v1/follow/rewind"), ("n1", "/v1/members/n0/retire?disk_lost=true")]
    {
        let (site, follower) = site_with_a_lone_write();
        let (_, mut events) = crate::live::open(
            &follower,
            "/v1/subscriptions?token=false",
            Some("SELECT * FROM items"),
        );
        eventually("the order is taken", || site.at(node).post(path, "").status == 200);
        eventually("it has the fleet's rows", || {
            // A read that spans the step back is told to read again.
            let reply = follower.query("", "SELECT id FROM items");
            !reply.body.contains("started again from a peer's copy") && reply.rows() == json!([[2]])
        });
        warns(&follower, "has gone back");
        assert!(events.any(|it| it["error"].to_string().contains("gone back")));
        site.kill("f0").and_then(|_| site.start("f0")).unwrap();
        assert_eq!(following(&follower)["setbacks"], 1);
    }
}

#[test]
fn it_refuses_another_fleets_rows() {
    let site = Site::up(1, 1);
    let follower = site.at("f0");
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (1, 0)").token());
    site.wipe("n0").unwrap();
    let token = site.at("n0").migrate("CREATE TABLE others (name TEXT PRIMARY KEY)").token();
    warns(&follower, "another fleet");
    assert_eq!(follower.count(), 1);
    follower.post("/v1/follow/rewind", "").ok();
    site.assert_equal(&token, "n0", &["f0"]);
}

#[test]
fn cut_off_it_serves_after_a_restart_and_after_a_boot_only_with_a_trusted_disk() {
    let site = Site::up(1, 1);
    let (member, follower, count) = (site.at("n0"), site.at("f0"), "SELECT count(*) FROM items");
    site.await_followers(&member.write("INSERT INTO items VALUES (1, 0)").token());
    let mark = mark_of(&follower);
    site.partition("f0").unwrap();
    member.write("INSERT INTO items VALUES (2, 0)").ok();
    eventually("it is stale", || follower.get("/v1/health?max_stale=1").status == 503);
    site.kill("f0").and_then(|_| site.start("f0")).unwrap();
    assert_eq!((follower.count(), site.read_file("f0", count)), (1, Ok(1)));
    assert_eq!(follower.rows("SELECT name, alive FROM meshrow_members"), json!([["n0", null]]));

    site.kill("f0").unwrap();
    fs::remove_file(&mark).unwrap();
    for _ in 0..2 {
        warns(&site.launch("f0"), "cannot follow");
        follower.query("", count).refused(503, "not_ready", "catch up");
        assert!(site.read_file("f0", count).is_err());
        site.kill("f0").unwrap();
    }
    site.configure("trust_disk = true");
    site.start("f0").unwrap();
    assert_eq!(follower.count(), 1);

    site.configure("");
    site.kill("f0").unwrap();
    fs::remove_file(&mark).unwrap();
    site.heal().and_then(|_| site.start("f0")).unwrap();
    assert_eq!((follower.count(), site.read_file("f0", count)), (2, Ok(2)));
}

#[test]
fn an_old_image_waits_until_it_has_caught_up_even_with_a_trusted_disk() {
    let site = Site::up(1, 1);
    let (member, dir, image) =
        (site.at("n0"), site.node("f0").unwrap().dir, site.dir.path().join("image"));
    site.await_followers(&member.write("INSERT INTO items VALUES (1, 0)").token());
    site.kill("f0").unwrap();
    copy(&dir, &image);
    site.start("f0").unwrap();
    site.await_followers(&member.write("DELETE FROM items").token());
    site.kill("f0").and_then(|_| site.kill("n0")).unwrap();
    copy(&image, &dir);
    site.configure("trust_disk = true");
    let follower = site.launch("f0");
    warns(&follower, "cannot follow");
    follower.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
    site.start("n0,f0").unwrap();
    assert_eq!(follower.count(), 0);
}

#[test]
fn a_second_image_waits_too_though_it_has_had_more_batches() {
    let site = Site::up(1, 1);
    let (member, dir) = (site.at("n0"), site.node("f0").unwrap().dir);
    let images = [(1, "early"), (40, "late")].map(|(writes, name)| {
        for _ in 0..writes {
            site.await_followers(&member.write("REPLACE INTO items VALUES (1, random())").token());
        }
        site.kill("f0").unwrap();
        copy(&dir, &site.dir.path().join(name));
        site.start("f0").unwrap();
        site.dir.path().join(name)
    });
    site.kill("f0").unwrap();
    copy(&images[0], &dir);
    site.start("f0").unwrap();
    site.await_followers(&member.write("DELETE FROM items").token());
    site.kill("f0").and_then(|_| site.kill("n0")).unwrap();
    copy(&images[1], &dir);
    let follower = site.launch("f0");
    warns(&follower, "cannot follow");
    follower.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
}

/// A power cut may take every commit that the file has not synced.
#[test]
fn its_log_brings_back_all_that_it_has_shown() {
    let site = Site::up(1, 1);
    let (member, dir, image) =
        (site.at("n0"), site.node("f0").unwrap().dir, site.dir.path().join("image"));
    site.await_followers(&fill(&member, 100));
    site.stop("f0").unwrap();
    copy(&dir, &image);
    site.start("f0").unwrap();
    for sql in [
        "UPDATE items SET value = 1",
        "DELETE FROM items WHERE id > 5",
        "UPDATE items SET value = id",
    ] {
        site.await_followers(&member.write(sql).token());
    }
    site.kill("f0").and_then(|_| site.kill("n0")).unwrap();
    copy(&dir.join("log"), &image.join("log"));
    copy(&image, &dir);
    site.start("f0").unwrap();
    assert_eq!(site.at("f0").rows("SELECT count(*), sum(value) FROM items"), json!([[5, 15]]));
}

#[test]
fn it_leaves_an_upstream_that_is_cut_off_or_frozen() {
    let site = Site::up(3, 1);
    let follower = site.at("f0");
    eventually("every seat is filled", || {
        site.at("n1").members().iter().all(|it| it["voter"] == true)
    });
    site.cut(Cut { from: vec!["n0".into()], to: vec!["n1".into(), "n2".into()], one_way: false })
        .unwrap();
    site.await_followers(&site.at("n1").write("INSERT INTO items VALUES (1, 0)").token());
    eventually("it follows the second", || {
        following(&follower)["upstream"].to_string().contains("#n1")
    });
    site.heal().unwrap();
    site.await_followers(&site.at("n2").write("INSERT INTO items VALUES (2, 0)").token());
    eventually("the third has all", || site.at("n2").count() == 2);
    site.pause("n1").unwrap();
    site.await_followers(&site.at("n2").write("INSERT INTO items VALUES (3, 0)").token());
    assert_eq!(follower.count(), 3);
}

#[test]
fn a_write_of_a_cut_off_upstream_does_not_keep_it_from_a_fresh_one() {
    let fleet = TestFleet::up(5, 1);
    crate::members::await_voters(&fleet, 5);
    let (cut_off, fresh) = (fleet.n(0), fleet.n(4));
    let (dir, follow) =
        (tempfile::tempdir().unwrap(), format!("--follow={},{}", cut_off.url, fresh.url));
    fleet.converge();
    let node = Process::start(dir.path(), &[&follow]);
    node.http.await_health();
    fleet.partition("n0,n1").unwrap();
    eventually("it is stale", || cut_off.status()["stale_seconds"].as_f64() > Some(5.));
    // An outline does not tell this from what a holder of leases writes by itself.
    cut_off.write("INSERT INTO items VALUES (1, 'cut off')").ok();
    let token = fresh.write("INSERT INTO items VALUES (2, 'fresh')").token();
    assert_eq!(node.http.rows_after(&token, "SELECT id FROM items"), json!([[2]]));
    assert_eq!(following(&node.http)["setbacks"], 0);
}

#[test]
fn one_that_starts_beside_a_cut_off_upstream_takes_its_rows_from_a_fresh_one() {
    let fleet = TestFleet::up(3, 1);
    crate::members::await_voters(&fleet, 3);
    let (cut_off, fresh) = (fleet.n(0), fleet.n(2));
    fleet.converge();
    let stale = |node: &crate::harness::Http| node.status()["stale_seconds"].as_f64();
    eventually("both have been fresh", || stale(&cut_off).and(stale(&fresh)).is_some());
    fleet.partition("n0").unwrap();
    eventually("it is stale", || stale(&cut_off) > Some(5.));
    cut_off.write("INSERT INTO items VALUES (1, 'cut off')").ok();
    let token = fresh.write("INSERT INTO items VALUES (2, 'fresh')").token();
    let (dir, follow) =
        (tempfile::tempdir().unwrap(), format!("--follow={},{}", cut_off.url, fresh.url));
    let node = Process::start(dir.path(), &[&follow]);
    node.http.await_health();
    assert_eq!(node.http.rows_after(&token, "SELECT id FROM items"), json!([[2]]));
}

#[test]
fn a_stalled_follower_loses_its_place_and_holds_up_no_other() {
    let site = Site::with(tempfile::tempdir().unwrap(), (1, 2), "", &["--memory-mb=256"]);
    let member = site.at("n0");
    site.await_followers(&member.migrate(crate::harness::ITEMS).token());
    site.await_first_upstream("f1", "f0");
    let comparisons = |name| following(&site.at(name))["comparisons"].as_u64().unwrap();
    let before = ["f0", "f1"].map(comparisons);
    site.pause("f1").unwrap();
    // Several times what the ring and the sockets hold.
    let rewrite = format!("{} REPLACE INTO items SELECT i, randomblob(10000) FROM n", numbers(100));
    let mut token = String::new();
    for _ in 0..40 {
        token = member.write(&rewrite).token();
        site.at("f0").rows_after(&token, "SELECT 1");
    }
    site.resume("f1").unwrap();
    site.assert_equal(&token, "n0", &["f0", "f1"]);
    assert!(comparisons("f1") > before[1]);
    assert!(following(&site.at("f1"))["bytes_in"].as_u64().unwrap() < 30_000_000);
}

#[test]
fn a_damaged_file_is_copied_again_and_never_answered_from() {
    let site = Site::up(1, 1);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    fill(&member, 1000);
    let token = member.write("UPDATE items SET value = 'to be damaged' WHERE id = 500").token();
    site.await_followers(&token);
    site.stop("f0").unwrap();
    flip_in(&site.file("f0"), b"to be damaged", 0, 1);
    site.start("f0").unwrap();
    assert_eq!(follower.rows("SELECT value FROM items WHERE id = 500"), json!([["to be damaged"]]));

    site.stop("f0").and_then(|_| site.start("f0")).unwrap();
    flip_in(&site.file("f0"), b"to be damaged", 0, 1);
    eventually("it has copied the rows again", || {
        assert!(
            !follower.query("", "SELECT value FROM items WHERE id = 500").body.contains("uo be")
        );
        follower.status()["counters"]["snapshots_installed"] == 1
    });
    follower.await_health();
    site.assert_equal(&token, "n0", &["f0"]);
}

#[test]
fn with_a_full_disk_it_goes_on_answering_and_later_catches_up() {
    let site = Site::up(1, 1);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    site.await_followers(&member.write("INSERT INTO items VALUES (0, 0)").token());
    let pid = Pid::from_raw(site.node("f0").unwrap().pid.unwrap() as i32);
    let limit_files =
        |bytes| prlimit(pid, Resource::Fsize, Rlimit { current: bytes, maximum: None }).unwrap();
    limit_files(Some(0));
    let token = fill(&member, 100);
    eventually("it says why", || {
        follower.status()["reason"].to_string().contains("storage failed")
    });
    assert_eq!(follower.count(), 1);
    follower.get("/v1/health").refused(503, "not_ready", "storage failed");
    limit_files(None);
    follower.await_health();
    site.assert_equal(&token, "n0", &["f0"]);
}

#[test]
fn a_damaged_copy_is_not_replaced_by_one_that_lacks_a_write_unless_it_says_so() {
    let (site, follower) = site_with_a_lone_write();
    site.stop("f0").and_then(|_| site.start("f0")).unwrap();
    flip_in(&site.file("f0"), b"lone", 0, 1);
    eventually("it has dropped its copy", || follower.status()["state"] == "catching_up");
    site.kill("f0").unwrap();
    warns(&site.launch("f0"), "lacks writes that the follower has shown");
    follower.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
    follower.post("/v1/follow/rewind", "").ok();
    follower.await_health();
    assert_eq!(follower.rows("SELECT id FROM items"), json!([[2]]));
    assert_eq!(following(&follower)["setbacks"], 1);
}

#[test]
fn a_copy_that_no_longer_opens_still_tells_which_writes_it_has_shown() {
    let (site, follower) = site_with_a_lone_write();
    site.kill("f0").unwrap();
    let file = site.file("f0");
    fs::write(&file, vec![0xa5; file.metadata().unwrap().len() as usize]).unwrap();
    fs::write(file.with_extension("db-wal"), "").unwrap();
    warns(&site.launch("f0"), "lacks writes that the follower has shown");
    follower.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
    follower.post("/v1/follow/rewind", "").ok();
    follower.await_health();
    assert_eq!(follower.rows("SELECT id FROM items"), json!([[2]]));
    assert_eq!(following(&follower)["setbacks"], 1);
}

#[test]
fn a_copy_whose_file_is_removed_still_tells_which_writes_it_has_shown() {
    let (site, follower) = site_with_a_lone_write();
    site.stop("f0").unwrap();
    fs::remove_file(site.file("f0")).unwrap();
    warns(&site.launch("f0"), "lacks writes that the follower has shown");
    follower.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
}

#[test]
fn it_counts_a_setback_once_damage_has_left_no_record_of_its_last_writes() {
    let ruin = |file: &std::path::Path| {
        fs::write(file, vec![0xa5; file.metadata().unwrap().len() as usize]).unwrap();
    };
    for (ruins_file, ruins_outline, boots) in
        [(true, false, false), (true, true, true), (false, false, true)]
    {
        let site = Site::up(1, 1);
        let (follower, dir) = (site.at("f0"), site.node("f0").unwrap().dir);
        let (mark, member) = (mark_of(&follower), site.at("n0"));
        eventually("it has noted an outline", || dir.join("outline").exists());
        let outline = fs::read(dir.join("outline")).unwrap();
        site.await_followers(&member.write("INSERT INTO items VALUES (1, 'last')").token());
        site.kill("f0").unwrap();
        // On a slow machine it has noted that write too.
        fs::write(dir.join("outline"), outline).unwrap();
        fs::read_dir(dir.join("log")).unwrap().for_each(|it| ruin(&it.unwrap().path()));
        if ruins_file {
            ruin(&site.file("f0"));
            fs::write(dir.join("data.db-wal"), "").unwrap();
        }
        if ruins_outline {
            ruin(&dir.join("outline"));
        }
        if boots {
            fs::remove_file(mark).unwrap();
        }
        site.start("f0").unwrap();
        assert_eq!((follower.count(), &following(&follower)["setbacks"]), (1, &json!(1)));
        warns(&follower, "may have gone back");
    }
}

#[test]
fn a_log_that_is_lost_after_a_clean_stop_is_no_setback() {
    let site = Site::up(1, 1);
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (1, 'last')").token());
    site.stop("f0").unwrap();
    fs::remove_dir_all(site.node("f0").unwrap().dir.join("log")).unwrap();
    site.start("f0").unwrap();
    assert_eq!((site.at("f0").count(), &following(&site.at("f0"))["setbacks"]), (1, &json!(0)));
}

#[test]
fn a_trusted_disk_that_has_never_caught_up_still_waits_after_a_restart() {
    let fleet = TestFleet::up(3, 1);
    crate::members::await_voters(&fleet, 3);
    fleet.kill("n1,n2").unwrap();
    eventually("it is stale", || fleet.n(0).get("/v1/health?max_stale=1").status == 503);
    let (dir, follow) = (tempfile::tempdir().unwrap(), format!("--follow={}", fleet.n(0).url));
    for _ in 0..2 {
        let mut node = Process::start(dir.path(), &[&follow, "--trust-disk"]);
        eventually("it has the rows", || {
            let status = node.http.status();
            status["decree"].as_u64() > Some(0) && status["following"]["upstream"].is_string()
        });
        node.http.query("", "SELECT * FROM items").refused(503, "not_ready", "catch up");
        node.terminate();
    }
}

#[test]
fn it_puts_its_mark_back_if_a_cleaner_removes_that() {
    let site = Site::up(1, 1);
    let (follower, mark) = (site.at("f0"), mark_of(&site.at("f0")));
    fs::remove_file(&mark).unwrap();
    eventually("the mark is back", || mark.metadata().is_ok_and(|it| it.len() > 0));
    site.kill("n0,f0").and_then(|_| site.start("f0")).unwrap();
    assert_eq!(follower.count(), 0);
}

#[test]
fn it_refuses_a_table_that_its_upstream_refuses_until_it_has_compared_that_again() {
    let fleet = TestFleet::up(3, 1);
    crate::members::await_voters(&fleet, 3);
    fleet.n(0).migrate("CREATE TABLE other (k INT PRIMARY KEY)").ok();
    let token = fleet.n(0).write("INSERT INTO items VALUES (1, 'right')").token();
    let (dir, follow) = (tempfile::tempdir().unwrap(), format!("--follow={}", fleet.n(2).url));
    let mut node = Process::start(dir.path(), &[&follow]);
    node.http.await_health();
    node.http.rows_after(&token, "SELECT 1");
    fleet.tamper("n2", "UPDATE items SET value = 'wrong'");
    let is_refused = |node: &Process| {
        node.http.query("", "SELECT * FROM items").body.contains("refuses the table items")
    };
    eventually("it refuses the table", || is_refused(&node));
    node.http.get("/v1/health").refused(503, "not_ready", "refuses");
    assert_eq!(node.http.rows("SELECT * FROM other"), json!([]));

    node.terminate();
    fleet.kill("n2").unwrap();
    let mut node = Process::start(dir.path(), &[&follow]);
    eventually("it still does", || is_refused(&node));
    node.terminate();
    let node = Process::start(dir.path(), &[&format!("--follow={}", fleet.n(0).url)]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT value FROM items"), json!([["right"]]));
}
