//! What it costs a follower to go on after a break, and where it goes on.

use serde_json::json;

use super::{Site, fill, following};
use crate::harness::{Http, eventually, numbers};

fn tables_compared(follower: &Http) -> u64 {
    following(follower)["tables_compared"].as_u64().unwrap()
}

#[test]
fn after_a_schema_change_or_a_large_write_it_reads_only_the_table_concerned() {
    let site = Site::up(1, 1);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    member.migrate("CREATE TABLE other (k INTEGER PRIMARY KEY, v)").ok();
    site.await_followers(&fill(&member, 100));
    let large =
        format!("{} INSERT INTO other (k, v) SELECT i, randomblob(100) FROM n", numbers(60_000));
    for (round, (path, sql, tables)) in [
        ("migrations", "CREATE INDEX by_v ON other (v)", 0),
        ("migrations", "ALTER TABLE other ADD w DEFAULT 1", 1),
        ("transactions", &large, 1),
    ]
    .into_iter()
    .enumerate()
    {
        let (before, comparisons) =
            (tables_compared(&follower), following(&follower)["comparisons"].as_u64());
        // So that the writes on both sides of the break reach it through no stream.
        site.pause("f0").unwrap();
        member.write(&format!("UPDATE items SET value = {round} WHERE id % 7 = 0")).ok();
        member.post(&format!("/v1/{path}"), json!([sql])).ok();
        member.write(&format!("DELETE FROM items WHERE id % 10 = {round}")).ok();
        let token = member.write(&format!("INSERT INTO items VALUES (-{round} - 1, 0)")).token();
        site.resume("f0").unwrap();
        site.assert_equal(&token, "n0", &["f0"]);
        eventually("it has compared", || {
            following(&follower)["comparisons"].as_u64() > comparisons
        });
        assert_eq!(tables_compared(&follower) - before, tables, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_gets_the_rows_that_go_with_a_schema_change_of_another_table() {
    let site = Site::up(1, 1);
    let member = site.at("n0");
    site.await_followers(&fill(&member, 100));
    let url = site.node("n0").unwrap().pg;
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let both = "BEGIN; CREATE TABLE z (k int PRIMARY KEY); DELETE FROM items WHERE id > 3; COMMIT";
    client.batch_execute(both).await.unwrap();
    site.assert_equal(&member.write("INSERT INTO z VALUES (1)").token(), "n0", &["f0"]);
    assert_eq!(site.at("f0").count(), 3);
}

#[test]
fn a_cancelled_stream_is_asked_for_again() {
    let site = Site::up(1, 1);
    let member = site.at("n0");
    let stream = || member.get("/v1/activity").ok()["activity"][0].clone();
    let mut id = serde_json::Value::Null;
    eventually("it is cancelled", || {
        id = stream()["id"].clone();
        member.post(&format!("/v1/activity/{id}/cancel"), "").status == 200
    });
    eventually("there is another", || {
        let stream = stream();
        stream["kind"] == "follower" && stream["id"] != id
    });
    site.assert_equal(&fill(&member, 100), "n0", &["f0"]);
}

#[test]
fn after_a_clean_stop_it_goes_on_where_it_was_unless_it_was_paused_since() {
    let site = Site::up(1, 1);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    site.await_followers(&fill(&member, 100));
    site.stop("f0").unwrap();
    let token = member.write("DELETE FROM items WHERE id > 50").token();
    site.start("f0").unwrap();
    site.assert_equal(&token, "n0", &["f0"]);
    assert_eq!(tables_compared(&follower), 0);

    follower.post("/v1/follow/pause", "").ok();
    site.stop("f0").unwrap();
    assert!(!site.node("f0").unwrap().dir.join("place").exists());
}

#[test]
fn it_returns_to_its_first_upstream_and_misses_nothing() {
    let site = Site::up(2, 2);
    let (member, follower) = (site.at("n1"), site.at("f1"));
    site.await_first_upstream("f1", "n1");
    let is_with = |name: &str| following(&follower)["upstream"].to_string().contains(name);
    site.partition("n0,f1").unwrap();
    eventually("it has moved on", || is_with("#n0"));
    site.heal().unwrap();
    let mut token = String::new();
    eventually("it is back", || {
        token = member.write("INSERT INTO items VALUES (random(), 0)").token();
        is_with("#n1")
    });
    site.assert_equal(&token, "n1", &["f0", "f1"]);
}

#[test]
fn a_change_to_the_members_reaches_the_end_of_a_chain() {
    let site = Site::up(3, 4);
    let (last, members) = (site.at("f3"), "SELECT name, alive FROM meshrow_members");
    eventually("it has all", || last.rows(members) == json!([["n0", 1], ["n1", 1], ["n2", 1]]));
    site.kill("n1").unwrap();
    eventually("one is dead", || last.rows(members) == json!([["n0", 1], ["n1", 0], ["n2", 1]]));
}
