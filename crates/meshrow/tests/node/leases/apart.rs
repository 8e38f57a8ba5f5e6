//! No table, lease or client holds up the rest of the node's own work.

use std::thread;

use serde_json::json;

use super::{
    Agent, HEALTHY, INSTANCES, STORED, await_rows, end, fleet_with, grant, insert, names, renew,
};
use crate::harness::{Http, TestFleet, eventually, numbers};

fn warnings(node: &Http) -> String {
    node.status()["warnings"].to_string()
}

#[test]
fn a_table_that_the_holder_refuses_is_named_and_holds_up_no_other() {
    // One comes before `instances`, and one after.
    let leased = |name| {
        format!(
            "CREATE TABLE {name} (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE,
            state TEXT)"
        )
    };
    let fleet = fleet_with(3, 1, &[leased("bad"), INSTANCES.into(), leased("worse")].join(";"));
    let (sound, node) = (fleet.n(0), fleet.n(2));
    let agent = Agent::start(&sound, "kept", 60);
    for table in ["bad", "worse"] {
        sound.write(&format!("INSERT INTO {table} VALUES ('{}', 'right')", agent.id)).ok();
    }
    fleet.converge();
    fleet.tamper("n2", "UPDATE bad SET state = ''; UPDATE worse SET state = ''");
    for table in ["bad", "worse"] {
        let query = format!("SELECT * FROM {table}");
        eventually("it refuses the table", || node.query("", &query).status == 503);
    }
    let dying = Agent::start(&node, "dying", 8);
    await_rows(&fleet.all(), HEALTHY, &["dying", "kept"]);
    drop(dying);
    await_rows(&fleet.all(), STORED, &["kept"]);
    eventually("status names the table", || warnings(&node).contains("ended leases from worse"));
}

#[test]
fn a_large_lease_goes_in_parts_and_whole_before_its_end_is_answered() {
    let fleet = fleet_with(1, 1, INSTANCES);
    let node = fleet.n(0);
    let fill = |id: &str| {
        let rows = format!("{} INSERT INTO instances SELECT i, '', '{id}' FROM n", numbers(30_000));
        node.write(&rows).ok();
    };
    let (asked, lapsing) = (grant(&node, 60), Agent::start(&node, "large", 8));
    fill(&asked);
    end(&node, &asked).ok();
    assert_eq!(node.rows(STORED), names(&["large"]));
    fill(&lapsing.id);
    let path = node.status()["db_path"].as_str().unwrap().to_owned();
    let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
    let file = rusqlite::Connection::open_with_flags(path, flags).unwrap();
    drop(lapsing);
    let counts = "SELECT (SELECT count(*) FROM instances), EXISTS (SELECT 1 FROM healthy)";
    eventually("all of its rows have gone", || {
        let (stored, is_shown): (i64, bool) =
            file.query_row(counts, [], |row| row.try_into()).unwrap();
        assert!(stored == 30_001 || !is_shown, "readers see a part of a lease");
        stored == 0
    });
    let history = node.get("/v1/history?table=instances").ok();
    assert!(history["transactions"].as_array().unwrap().len() > 6, "{history}");
}

#[test]
fn slow_queries_in_every_slot_keep_no_lease_from_ending() {
    let fleet = TestFleet::up_with(1, 1, &["--memory-mb", "256"]);
    let node = fleet.n(0);
    node.migrate(INSTANCES).ok();
    // A read of so many is too slow for a client's thread.
    thread::scope(|scope| {
        (0..16).for_each(|_| _ = scope.spawn(|| (0..300).for_each(|_| _ = grant(&node, 60))));
    });
    thread::scope(|scope| {
        let endless = format!("{} SELECT count(*) FROM n", numbers(1 << 60));
        let is_running = |it: &&serde_json::Value| it["kind"] == "query";
        let running = || {
            let all = node.get("/v1/activity").ok();
            Vec::from_iter(all["activity"].as_array().unwrap().iter().filter(is_running).cloned())
        };
        for _ in 0..8 {
            let (node, endless) = (node.clone(), endless.clone());
            scope.spawn(move || node.query("", &endless));
        }
        eventually("every slot is taken", || running().len() == 8);
        let id = grant(&node, 2);
        // The change makes it read its leases again.
        node.migrate("CREATE TABLE other (id INT PRIMARY KEY)").ok();
        let sql = format!("SELECT 1 FROM meshrow_leases WHERE id = '{id}'");
        await_rows(std::slice::from_ref(&node), &sql, &[]);
        assert_eq!((running().len(), warnings(&node)), (8, "[]".into()));
        fleet.kill("n0").unwrap();
    });
}

fn await_slow_write(fleet: &TestFleet) {
    let threads = format!("/proc/{}/task", fleet.node("n0").unwrap().pid.unwrap());
    eventually("it runs aside", || {
        let name = |it: std::fs::DirEntry| std::fs::read(it.path().join("comm")).ok();
        let mut names = std::fs::read_dir(&threads).unwrap().flatten().filter_map(name);
        names.any(|it| it == b"slow write\n")
    });
}

/// While it waited, a claim would hold its leased table, and so keep any lease from ending.
#[test]
fn a_claim_waits_for_no_slow_write_that_leaves_its_plain_tables_alone() {
    let releases = "CREATE TABLE releases (k INT PRIMARY KEY) WITH (consistency = 'linearizable')";
    let fleet = fleet_with(1, 1, &[INSTANCES, releases].join(";"));
    let node = fleet.n(0);
    let _kept = Agent::start(&node, "kept", 60);
    let endless =
        format!("{} INSERT INTO items SELECT count(*), 0 FROM releases, n", numbers(1 << 60));
    let claim = |statements: &[&str]| node.post("/v1/transactions", json!(statements)).ok();
    claim(&["INSERT INTO releases VALUES (0)"]);
    thread::scope(|scope| {
        let write = scope.spawn(|| node.write(&endless));
        await_slow_write(&fleet);
        // Once one has changed what the slow write has read, no plain write can pass that.
        for k in 1..=3 {
            claim(&[&format!("INSERT INTO releases SELECT {k} FROM instances")]);
            claim(&[
                "UPDATE instances SET lease = lease WHERE 0",
                "DELETE FROM releases WHERE k = 9",
            ]);
        }
        assert!(!write.is_finished());
        fleet.kill("n0").unwrap();
    });
}

#[test]
fn a_slow_write_that_reads_leases_and_members_keeps_no_lease_from_ending() {
    let fleet = fleet_with(1, 1, INSTANCES);
    let node = fleet.n(0);
    let (_kept, dying) = (Agent::start(&node, "kept", 60), Agent::start(&node, "dying", 8));
    let counts = "(SELECT count(*) FROM healthy), (SELECT count(*) FROM meshrow_members, n)";
    let endless = format!("{} INSERT INTO items SELECT {counts}", numbers(1 << 60));
    thread::scope(|scope| {
        let write = scope.spawn(|| node.write(&endless));
        await_slow_write(&fleet);
        drop(dying);
        await_rows(&fleet.all(), STORED, &["kept"]);
        assert!(!write.is_finished());
        fleet.kill("n0").unwrap();
    });
}

#[test]
fn a_slow_write_inserts_no_row_under_a_lease_that_has_ended_meanwhile() {
    let fleet = fleet_with(1, 1, INSTANCES);
    let node = fleet.n(0);
    let mut refusals = 0;
    for rows in [6, 12].map(|it| it * 1_000_000) {
        let id = grant(&node, 60);
        let slow = json!([
            format!("INSERT INTO instances VALUES ('late', '', '{id}')"),
            format!("{} SELECT count(*) FROM n", numbers(rows)),
        ]);
        let reply = thread::scope(|scope| {
            let write = scope.spawn(|| node.post("/v1/transactions", &slow));
            thread::sleep(std::time::Duration::from_millis(500));
            end(&node, &id).ok();
            write.join().unwrap()
        });
        assert_eq!(node.rows(STORED), names(&[]), "{}", reply.body);
        renew(&node, &id).refused(410, "lease_gone", "has ended");
        refusals += u32::from(reply.status == 409);
    }
    assert!(refusals > 0, "no write was slow enough");
    insert(&node, "next", &grant(&node, 60)).ok();
}

#[test]
fn rows_with_long_keys_expire_from_a_linearizable_table() {
    let tokens = "CREATE TABLE tokens (token TEXT PRIMARY KEY, until TIMESTAMPTZ)
        WITH (consistency = 'linearizable', ttl_expiration_expression = 'until')";
    let fleet = fleet_with(1, 1, tokens);
    let node = fleet.n(0);
    for part in 0..4 {
        let rows = format!("'{part}' || hex(randomblob(2000)), datetime('now', '+1 hour') FROM n");
        node.write(&format!("{} INSERT INTO tokens SELECT {rows}", numbers(100))).ok();
    }
    fleet.skew("n0", 7_200_000).unwrap();
    await_rows(&fleet.all(), "SELECT 'left' FROM tokens LIMIT 1", &[]);
    assert!(!warnings(&node).contains("cannot"), "{}", warnings(&node));
}

#[test]
fn a_sweep_tells_keys_apart_as_the_primary_key_does() {
    let tables = ["NOCASE", "RTRIM"].map(|collation| {
        format!(
            "CREATE TABLE by_{collation} (name TEXT COLLATE {collation}, until TIMESTAMPTZ,
                PRIMARY KEY (name COLLATE BINARY))
            WITH (consistency = 'linearizable', ttl_expiration_expression = 'until')"
        )
    });
    let fleet = fleet_with(1, 1, &tables.join(";"));
    for (table, kept) in [("by_nocase", "Shop"), ("by_rtrim", "shop ")] {
        let rows = format!("('shop', '2020-01-01'), ('{kept}', '2999-01-01')");
        fleet.n(0).write(&format!("INSERT INTO {table} VALUES {rows}")).ok();
        let all = || fleet.n(0).rows(&format!("SELECT name FROM {table}"));
        eventually("the sweep has run", || all().as_array().unwrap().len() < 2);
        assert_eq!(all(), names(&[kept]));
    }
}
