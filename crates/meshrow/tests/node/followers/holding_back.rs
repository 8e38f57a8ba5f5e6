//! Keeping a bad change from a follower.

use std::time::{Duration, Instant};

use serde_json::json;

use super::{Site, following};
use crate::harness::{BINARY, ITEMS, eventually};

const DELAY: Duration = Duration::from_secs(3);

#[test]
fn nothing_is_shown_before_its_delay_whether_it_is_streamed_or_compared() {
    let site = Site::with(tempfile::tempdir().unwrap(), (1, 1), "delay = '3s'", &[]);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    for (path, sql) in [
        ("migrations", ITEMS),
        ("transactions", "INSERT INTO items VALUES (1, 0)"),
        ("transactions", "UPDATE items SET value = 1"),
    ] {
        let sent = Instant::now();
        follower.rows_after(
            &member.post(&format!("/v1/{path}"), json!([sql])).token(),
            "SELECT * FROM items",
        );
        assert!(sent.elapsed() >= DELAY, "{sql}");
    }
    assert_eq!(follower.rows("SELECT value FROM items"), json!([[1]]));
    assert!(follower.status()["stale_seconds"].as_f64().unwrap() >= DELAY.as_secs_f64());
}

#[test]
fn a_pause_drops_what_waits_and_lasts_through_a_restart() {
    let site = Site::up(1, 1);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    let order = |word| {
        let status = std::process::Command::new(BINARY)
            .args(["follow", word, "--url", &follower.url])
            .status();
        assert!(status.unwrap().success());
    };
    site.await_followers(&member.write("INSERT INTO items VALUES (1, 'good')").token());
    site.configure("delay = '1h'");
    site.stop("f0").and_then(|_| site.start("f0")).unwrap();
    eventually("it streams", || member.status()["followers"] == 1);
    let bad = member.write("DELETE FROM items").token();
    order("pause");
    eventually("it has hung up", || member.status()["followers"] == 0);

    site.configure("");
    site.kill("f0").and_then(|_| site.start("f0")).unwrap();
    assert_eq!(
        (following(&follower)["paused"].clone(), follower.status()["reason"].clone()),
        (json!(true), json!("it is paused"))
    );
    assert_eq!(follower.query(&format!("after={bad}&timeout=1"), "SELECT 1").status, 504);

    // The upstream still has a moment at which the row was gone.
    let (_, events) = crate::live::open(
        &follower,
        "/v1/subscriptions?skip_rows=true",
        Some("SELECT * FROM items"),
    );
    member.write("INSERT INTO items VALUES (1, 'good'), (2, 'later')").ok();
    order("resume");
    let change = events.filter_map(|it| it.get("change").cloned()).next().unwrap();
    assert_eq!((&change[0], &change[2]), (&json!("insert"), &json!([2, "later"])));
    assert_eq!(following(&follower)["paused"], false);
}
