//! Followers whose disks are short of room.

use serde_json::json;

use super::{Site, fill};
use crate::confined::SmallDisk;
use crate::harness::{eventually, numbers};

#[test]
#[ignore = "mounts a small disk"]
fn a_held_read_stops_it_before_its_disk_is_full_and_it_goes_on_once_that_ends() {
    let (site, disk) = (Site::up(1, 0), SmallDisk::of(200));
    let member = site.at("n0");
    let node = disk.start(&[&format!("--follow={}", member.url)]);
    let reader = disk.hold_read();
    let rewrite = format!("{} REPLACE INTO items SELECT i, randomblob(10000) FROM n", numbers(200));
    let mut token = String::new();
    eventually("it says why it waits", || {
        let health = node.http.get("/v1/health").body;
        assert!(!health.contains("storage failed"), "{health}");
        token = member.write(&rewrite).token();
        health.contains("held open")
    });
    drop(reader);
    node.http.rows_after(&token, "SELECT 1");
    node.http.await_health();
}

#[test]
#[ignore = "mounts a small disk"]
fn a_schema_change_that_does_not_fit_ends_no_live_query() {
    let (site, disk) = (Site::up(1, 0), SmallDisk::of(200));
    let member = site.at("n0");
    fill(&member, 50_000);
    let node = disk.start(&[&format!("--follow={}", member.url)]);
    let (_, mut events) = crate::live::open(
        &node.http,
        "/v1/subscriptions?boundaries=true",
        Some("SELECT count(*) FROM items"),
    );
    disk.leave(30);
    member.migrate("CREATE INDEX by_value ON items (value)").ok();
    let (mut was_failing, mut tries) = (false, 0);
    eventually("it has tried twice", || {
        assert_eq!(node.http.rows("SELECT count(value || '') FROM items"), json!([[50_000]]));
        let is_failing = node.http.status()["reason"].to_string().contains("storage failed");
        tries += u32::from(std::mem::replace(&mut was_failing, is_failing) && !is_failing);
        tries == 2
    });
    disk.clear();
    member.write("DELETE FROM items WHERE id = 1").ok();
    let next = events.find(|it| it.get("change").or(it.get("error")).is_some()).unwrap();
    assert!(next.get("change").is_some(), "{next}");
}

#[test]
#[ignore = "mounts a small disk"]
fn known_issue_a_renamed_column_needs_more_free_disk_than_its_file_takes() {
    let (site, disk) = (Site::up(1, 0), SmallDisk::of(200));
    let member = site.at("n0");
    fill(&member, 300_000);
    let node = disk.start(&[&format!("--follow={}", member.url)]);
    disk.leave(60);
    let token = member.migrate("ALTER TABLE items RENAME COLUMN value TO worth").token();
    eventually("it says why it stops", || node.http.status().to_string().contains("disk is "));
    disk.clear();
    node.http.rows_after(&token, "SELECT worth FROM items LIMIT 1");
}

#[test]
fn it_counts_a_setback_if_its_files_open_but_lack_what_it_has_shown() {
    let site = Site::up(1, 1);
    let (follower, dir) = (site.at("f0"), site.node("f0").unwrap().dir);
    let older = dir.with_extension("older");
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (1, 'first')").token());
    site.stop("f0").unwrap();
    assert!(
        std::process::Command::new("cp").arg("-a").args([&dir, &older]).status().unwrap().success()
    );
    site.start("f0").unwrap();
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (2, 'last')").token());
    assert_eq!(super::following(&follower)["setbacks"], 0);
    site.kill("f0").unwrap();
    let put_back = std::process::Command::new("sh")
        .args(["-c", r#"rm -r "$1"/* && cp -a "$0"/* "$1""#])
        .args([&older, &dir])
        .status();
    assert!(put_back.unwrap().success());
    site.start("f0").unwrap();
    assert_eq!((follower.count(), &super::following(&follower)["setbacks"]), (2, &1.into()));
    assert!(follower.status()["warnings"].to_string().contains("may have gone back"));
}

#[test]
fn a_new_copy_that_has_not_been_shown_counts_no_setback_at_a_restart() {
    let site = Site::up(3, 1);
    let (follower, dir) = (site.at("f0"), site.node("f0").unwrap().dir);
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (1, 'only')").token());
    site.stop("f0").and_then(|_| site.kill("n1,n2")).unwrap();
    eventually("it is stale", || site.at("n0").get("/v1/health?max_stale=1").status == 503);
    std::fs::remove_file(site.file("f0")).unwrap();
    site.launch("f0");
    eventually("it has a new copy", || {
        dir.join("outline").exists() && !super::following(&follower)["upstream"].is_null()
    });
    site.stop("f0").unwrap();
    site.launch("f0");
    site.start("n1,n2").unwrap();
    follower.await_health();
    assert_eq!(super::following(&follower)["setbacks"], 0);
}
