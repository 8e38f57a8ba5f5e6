//! Keyed writes, and queries and subscriptions over HTTP, across changes to the schema.

use std::fs;
use std::time::{Duration, Instant};

use meshrow_fleet::LinkSettings;
use serde_json::json;

use crate::budgets::begin;
use crate::harness::{Http, TestFleet, eventually, numbers};
use crate::live::open;

fn tiers(limit: u32) -> String {
    format!("CREATE VIEW tiers AS WITH t (most) AS (VALUES ({limit}), (0)) SELECT * FROM t")
}

#[test]
fn a_view_that_reads_no_table_is_replaced_and_dropped_for_queries_and_subscriptions() {
    let fleet = TestFleet::up(1, 1);
    let (node, sql) = (fleet.n(0), "SELECT max(most) FROM tiers");
    node.migrate(&tiers(1)).ok();
    let (_, mut events) = open(&node, "/v1/subscriptions", Some(sql));
    assert_eq!(events.nth(1).unwrap()["row"][1], json!([1]));
    for limit in 2..5 {
        (0..3).for_each(|_| assert_eq!(node.rows(sql), json!([[limit - 1]])));
        node.migrate(&format!("DROP VIEW tiers; {}", tiers(limit))).ok();
        assert_eq!(node.rows(sql), json!([[limit]]));
        assert!(events.any(|event| event["change"][2] == json!([limit])));
    }
    node.migrate("DROP VIEW tiers").ok();
    node.query("", sql).refused(400, "bad_sql", "no such table");
}

#[test]
fn every_pooled_reader_answers_from_the_new_schema() {
    let fleet = TestFleet::up(1, 1);
    let (node, slow) = (fleet.n(0), format!("{} SELECT count(*) FROM n", numbers(300_000)));
    let from_many = |sql: &str| {
        let sql = format!("SELECT ({slow}) > 0, count(*) FROM {sql}");
        std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(|| node.rows(&sql))).map(|it| it.join().unwrap())
        })
    };
    from_many("items");
    node.migrate("ALTER TABLE items ADD COLUMN added").ok();
    for rows in from_many("items a JOIN items b USING (added)") {
        assert_eq!(rows, json!([[1, 0]]));
    }
}

#[test]
fn a_subscription_is_converted_again_when_its_column_is_replaced() {
    let fleet = TestFleet::up(1, 1);
    let (node, time) = (fleet.n(0), "'2027-01-05T06:00:00Z'");
    node.migrate("ALTER TABLE items ADD COLUMN at TEXT").ok();
    let sql = format!("SELECT id FROM items WHERE at < {time}");
    let (_, mut events) = open(&node, "/v1/subscriptions", Some(&sql));
    assert!(events.nth(1).unwrap()["eoq"].is_object());
    node.migrate("ALTER TABLE items DROP COLUMN at; ALTER TABLE items ADD COLUMN at TIMESTAMPTZ")
        .ok();
    node.write("INSERT INTO items (id, at) VALUES (1, '2027-01-05 18:00:00')").ok();
    node.write("INSERT INTO items (id, at) VALUES (2, '2027-01-05 01:00:00')").ok();
    assert_eq!(events.next().unwrap()["change"][2], json!([2]));
}

#[test]
fn a_keyed_write_that_changes_no_row_has_no_version() {
    let fleet = TestFleet::up(1, 1);
    for _ in 0..2 {
        let reply = fleet.n(0).write_keyed("once", "", "DELETE FROM items").ok();
        assert!(reply["version"].is_null() && reply["actor_id"].is_null(), "{reply}");
    }
}

#[test]
fn a_keyed_write_is_known_again_after_a_migration() {
    let fleet = TestFleet::up(1, 1);
    let (node, sql) = (fleet.n(0), "INSERT INTO items (id, at) VALUES (1, '2027-01-05T06:00:00Z')");
    node.migrate("ALTER TABLE items ADD COLUMN at TIMESTAMPTZ").ok();
    let token = node.write_keyed("once", "", sql).token();
    node.migrate("ALTER TABLE items RENAME COLUMN at TO seen").ok();
    assert_eq!(node.write_keyed("once", "", sql).token(), token);
    node.write_keyed("once", "", "DELETE FROM items").refused(409, "conflict", "different");
}

/// Votes overtake a large write on a thin link, and a voter publishes a decree that is slow to come.
#[test]
fn no_peer_shows_a_schema_change_before_its_nodes_earlier_write() {
    let fleet = TestFleet::up(3, 3);
    fleet.set_links(LinkSettings { wan_mbit: Some(2.0), ..LinkSettings::default() }).unwrap();
    fleet.n(0).write("INSERT INTO items VALUES (1, randomblob(1500000))").ok();
    let ddl = json!(["ALTER TABLE items ADD COLUMN later"]);
    std::thread::scope(|scope| {
        scope.spawn(|| fleet.n(0).post("/v1/migrations?timeout=60", ddl).ok());
        for peer in [fleet.n(1), fleet.n(2)] {
            scope.spawn(move || {
                let count = || peer.query("", "SELECT count(*), count(later) FROM items");
                eventually("the peer has the column", || count().status == 200);
                assert_eq!(count().rows(), json!([[1, 0]]));
            });
        }
    });
}

/// The node dies once a voter has accepted its change, and returns cut off. The others finish the vote.
#[test]
fn no_peer_shows_a_schema_change_before_a_write_that_its_node_took_during_the_vote() {
    let fleet = TestFleet::up(3, 3);
    fleet.set_links(LinkSettings { delay_scale: Some(3.0), ..LinkSettings::default() }).unwrap();
    let (node, peer) = (fleet.n(0), fleet.n(1));
    let ddl = |name: &str| json!([format!("CREATE TABLE {name} (k INT PRIMARY KEY)")]);
    let has = |node: &Http, name: &str| node.query("", &format!("SELECT * FROM {name}")).status;
    let votes = ["n1", "n2"].map(|name| fleet.node(name).unwrap().dir.join("vote"));
    // An answer may reach the node before the kill does.
    for step in 0..10 {
        let name = format!("step_{step}");
        let is_accepted =
            |vote| std::fs::read(vote).is_ok_and(|it| String::from_utf8_lossy(&it).contains(&name));
        eventually("the node can decide", || node.migrate("DROP TABLE IF EXISTS no").status == 200);
        std::thread::scope(|scope| {
            let change = scope.spawn(|| node.post("/v1/migrations?timeout=60", ddl(&name)));
            while !votes.iter().any(is_accepted) && !change.is_finished() {
                std::thread::sleep(Duration::from_millis(1));
            }
            fleet.kill("n0").unwrap();
        });
        fleet.partition("n0").and_then(|_| fleet.start("n0")).unwrap();
        node.await_health();
        let write = node.write(&format!("INSERT INTO items (id) VALUES ({step})"));
        let other = ddl(&format!("after_{step}"));
        eventually("the others decide", || peer.post("/v1/migrations", &other).status == 200);
        if [&node, &peer].map(|it| has(it, &name) == 200) == [false, true] {
            write.refused(503, "no_majority", "schema change");
            fleet.heal().unwrap();
            return eventually("it writes again", || node.write("DELETE FROM items").status == 200);
        }
        fleet.heal().unwrap();
    }
    panic!("no kill fell between an offer and its answers");
}

/// A fleet in which `n1` is 0.7 s from the others and back. A vote takes several such trips.
fn slow_voters() -> TestFleet {
    let fleet = TestFleet::up(3, 2);
    fleet.set_links(LinkSettings { delay_scale: Some(8.0), ..LinkSettings::default() }).unwrap();
    fleet
}

/// None of the node's writes may be refused meanwhile.
fn longest_write_during_a_slow_vote() -> Duration {
    let fleet = slow_voters();
    let (node, ddl) = (fleet.n(1), json!(["CREATE TABLE other (k INT PRIMARY KEY)"]));
    std::thread::scope(|scope| {
        let change = scope.spawn(|| node.post("/v1/migrations?timeout=90", ddl));
        let mut longest = Duration::ZERO;
        while !change.is_finished() {
            let began = Instant::now();
            node.write("REPLACE INTO items VALUES (1, 0)").ok();
            longest = longest.max(began.elapsed());
            std::thread::sleep(Duration::from_millis(50));
        }
        change.join().unwrap().ok();
        longest
    })
}

#[test]
fn no_write_is_refused_for_a_vote_that_is_only_slow() {
    let longest = longest_write_during_a_slow_vote();
    assert!(longest > Duration::from_millis(2200), "the vote was too quick: {longest:?}");
}

#[test]
#[should_panic = "a write waited for the voters"]
fn known_issue_that_a_write_to_another_table_waits_for_its_nodes_schema_change() {
    let longest = longest_write_during_a_slow_vote();
    assert!(longest < Duration::from_millis(500), "a write waited for the voters");
}

#[test]
fn a_node_that_is_cut_off_during_its_vote_refuses_writes_and_then_fails_health() {
    let fleet = slow_voters();
    let (node, vote) = (fleet.n(1), fleet.node("n1").unwrap().dir.join("vote"));
    let cut_short = |step| {
        let (sender, name) = (node.clone(), format!("step_{step}"));
        let ddl = json!([format!("CREATE TABLE {name} (k INT PRIMARY KEY)")]);
        let change = std::thread::spawn(move || sender.post("/v1/migrations?timeout=90", ddl));
        // Its own voter accepts the change as the others are offered it.
        let saved = || String::from_utf8_lossy(&fs::read(&vote).unwrap_or_default()).into_owned();
        while !saved().contains(&name) && !change.is_finished() {
            std::thread::sleep(Duration::from_millis(1));
        }
        fleet.partition("n1").unwrap();
        let write = node.write("DELETE FROM items");
        if write.status != 200 {
            write.refused(503, "no_majority", "schema change");
            return Some(change);
        }
        fleet.heal().unwrap();
        None
    };
    let change = (0..10).find_map(cut_short).expect("every cut came after the answers");
    eventually("health gives the reason", || node.get("/v1/health").body.contains("schema change"));
    crate::verdict::assert_unhealthy(&node, "read_only", "schema change");
    assert!(node.status()["warnings"].to_string().contains("schema change"));
    assert_eq!(node.count(), 0);
    fleet.set_links(LinkSettings { delay_scale: Some(1.0), ..LinkSettings::default() }).unwrap();
    fleet.heal().unwrap();
    change.join().unwrap().ok();
    node.await_health();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
}

/// With one voter down, a change that only its own node had accepted would have to pass first.
#[test]
fn a_schema_change_that_waits_for_a_large_write_holds_up_no_write_and_no_other_change() {
    let fleet = TestFleet::up(3, 3);
    fleet.set_links(LinkSettings { wan_mbit: Some(1.0), ..LinkSettings::default() }).unwrap();
    let (node, peer) = (fleet.n(0), fleet.n(1));
    node.migrate("CREATE TABLE first (k INT PRIMARY KEY)").ok();
    fleet.kill("n2").unwrap();
    node.write("INSERT INTO items VALUES (0, randomblob(12000000))").ok();
    let ddl = json!(["ALTER TABLE items ADD COLUMN later"]);
    std::thread::scope(|scope| {
        let change = scope.spawn(|| node.post("/v1/migrations?timeout=4", ddl));
        while !change.is_finished() {
            node.write("REPLACE INTO first VALUES (1)").ok();
            std::thread::sleep(Duration::from_millis(50));
        }
        change.join().unwrap().refused(429, "overloaded", "too few voters hold");
    });
    peer.post("/v1/migrations?timeout=30", json!(["CREATE TABLE other (k INT PRIMARY KEY)"])).ok();
    assert_eq!(peer.count(), 0, "it waited for the large write");
}

/// No seal passes while a member is down, so a token names every origin that has written since.
#[test]
fn schema_changes_do_not_lengthen_tokens() {
    let fleet = TestFleet::up(4, 1);
    fleet.kill("n3").unwrap();
    let node = fleet.n(0);
    for step in 0..40 {
        node.write(&format!("INSERT INTO items (id) VALUES ({step})")).ok();
        node.migrate(&format!("ALTER TABLE items ADD COLUMN later_{step}")).ok();
    }
    let token = node.write("DELETE FROM items WHERE later_39 IS NOT NULL").token();
    assert!(token.len() < 100, "{token}");
    assert_eq!(fleet.n(1).rows_after(&token, "SELECT count(*) FROM items"), json!([[40]]));
}

#[test]
fn a_write_with_a_short_timeout_does_not_sit_out_a_slow_vote() {
    let fleet = slow_voters();
    let (node, ddl) = (fleet.n(1), json!(["CREATE TABLE other (k INT PRIMARY KEY)"]));
    let write = |id| node.write_with("timeout=1", &format!("INSERT INTO items VALUES ({id}, 0)"));
    std::thread::scope(|scope| {
        let change = scope.spawn(|| node.post("/v1/migrations?timeout=90", ddl));
        let mut replies = (0..).take_while(|_| !change.is_finished()).map(|id| (id, write(id)));
        let (id, reply) = replies.find(|it| it.1.status != 200).expect("every write sat it out");
        reply.refused(503, "no_majority", "nothing was written");
        change.join().unwrap().ok();
        assert_eq!(node.count(), id);
    });
}

#[test]
fn a_change_that_no_vote_could_carry_is_refused_and_the_largest_that_fits_passes() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(1);
    let columns = (0..20).map(|at| format!("c{at} NOT NULL DEFAULT '{}'", "x".repeat(25_000)));
    let columns = Vec::from_iter(columns).join(", ");
    node.migrate(&format!("CREATE TABLE wide (id INT PRIMARY KEY, {columns})")).ok();
    let relax = |count| {
        let ddl =
            (0..count).map(|at| format!("ALTER TABLE wide ALTER COLUMN c{at} DROP NOT NULL;"));
        node.migrate(&String::from_iter(ddl))
    };
    relax(18).refused(413, "too_large", "Send it in parts");
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    let sql = "SELECT sum(\"notnull\") FROM pragma_table_info('wide') WHERE name != 'id'";
    assert_eq!(fleet.n(2).rows_after(&relax(15).token(), sql), json!([[5]]));
}

#[test]
fn a_short_change_passes_however_large_the_schema_is() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let columns = Vec::from_iter((0..500).map(|at| format!("c{at} TIMESTAMP"))).join(", ");
    let table = |at| format!("CREATE TABLE t{at} (id INT PRIMARY KEY, {columns});");
    for first in [0, 6, 12] {
        node.migrate(&String::from_iter((first..first + 6).map(table))).ok();
    }
    node.migrate("DROP TABLE t0").ok();
    node.write("INSERT INTO t1 (id, c0) VALUES (1, '2027-01-01')").ok();
    assert_eq!(node.rows("SELECT count(*) FROM t1"), json!([[1]]));
}

#[test]
fn a_statement_that_names_an_unbuilt_index_is_no_mistake() {
    let fleet = TestFleet::up(2, 1);
    let (origin, peer) = (fleet.n(0), fleet.n(1));
    let rows = "INSERT INTO items SELECT i, hex(randomblob(20)) FROM n";
    origin.write(&format!("{} {rows}", numbers(200_000))).ok();
    fleet.converge();
    let first_reply = |ask: &dyn Fn() -> crate::harness::Reply| {
        let mut last = None;
        eventually("it has the index", || !last.insert(ask()).body.contains("no such index"));
        last.unwrap()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| origin.migrate("CREATE INDEX i ON items (value)").ok());
        scope.spawn(|| {
            let reply =
                first_reply(&|| peer.write("DELETE FROM items INDEXED BY i WHERE value = ''"));
            if reply.status != 200 {
                reply.refused(429, "overloaded", "still building index i");
            }
        });
        let count = "SELECT count(*) FROM items INDEXED BY i WHERE value > ''";
        assert_eq!(first_reply(&|| peer.query("", count)).rows(), json!([[200_000]]));
    });
}

#[test]
fn an_incremental_subscription_that_needs_an_unbuilt_index_may_try_again() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE uses (id INTEGER PRIMARY KEY, item INTEGER)").ok();
    node.write(&format!("{} INSERT INTO uses SELECT i, random() FROM n", numbers(400_000))).ok();
    let query = json!("SELECT uses.id FROM uses JOIN items ON uses.item = items.id");
    std::thread::scope(|scope| {
        scope.spawn(|| node.migrate("CREATE INDEX by_item ON uses (item)").ok());
        eventually("it has the index", || node.get("/v1/schema").body.contains("by_item"));
        eventually("it is taken", || {
            let status = begin(&node, "/v1/subscriptions?incremental=true", query.clone()).0;
            assert!(matches!(status, 200 | 429), "it got {status}");
            status == 200
        });
    });
}

/// Three nodes, with enough items that they build an index in the background.
fn with_large_table() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let rows = "INSERT INTO items SELECT i, hex(zeroblob(200)) FROM n";
    fleet.n(0).write(&format!("{} {rows}", numbers(15_000))).ok();
    fleet.converge();
    fleet
}

#[test]
fn a_returning_node_applies_later_writes_without_waiting_for_its_index() {
    let fleet = with_large_table();
    let (origin, away) = (fleet.n(0), fleet.n(2));
    fleet.partition("n2").unwrap();
    // This row would take minutes to index. Only the write after the index shortens it.
    away.write("UPDATE items SET value = hex(zeroblob(4000000)) WHERE id = 1").ok();
    let slow = vec![format!("(value GLOB '*{}x')", "0".repeat(900)); 10].join(", ");
    origin.migrate(&format!("CREATE INDEX i ON items ({slow}) WHERE id = 1")).ok();
    origin.write("UPDATE items SET value = 'short' WHERE id = 1").ok();
    fleet.heal().unwrap();
    let length = "SELECT length(value) FROM items WHERE id = 1";
    eventually("it has applied the later write", || away.rows(length) == json!([[5]]));
}

#[test]
fn a_node_that_is_cut_off_uses_an_index_that_it_has_built() {
    let fleet = with_large_table();
    let (origin, node) = (fleet.n(0), fleet.n(1));
    fleet.partition("n2").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| origin.migrate("CREATE INDEX i ON items (value, id DESC)"));
        let listed = "SELECT count(*) FROM sqlite_schema WHERE name = 'i'";
        eventually("it has heard of the index", || node.rows(listed) == json!([[1]]));
        fleet.partition("n1").unwrap();
        for hint in ["INDEXED BY i", ""] {
            let sql = format!("SELECT id FROM items {hint} WHERE value > '' LIMIT 1");
            assert_eq!(node.rows(&sql), json!([[15_000]]), "{sql}");
        }
    });
}
