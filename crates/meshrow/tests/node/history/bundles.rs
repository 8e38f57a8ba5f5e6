//! History and undo beside linearizable tables.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use serde_json::json;

use super::undo::time_of;
use super::{cursor_of, each, feed_lines, force, history, repeat, stamp, undo};
use crate::grants::{As, node_with_tokens};
use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};
use crate::linearizable::{BUMP, decided, fleet, leader, with_hosts};

/// An undo deletes the rows that its target inserted, but for those that were updated before its own stamp.
#[test]
fn an_undo_sees_the_edits_that_the_leader_has_stamped_and_not_yet_committed() {
    const ROWS: u64 = 900;
    let (fleet, stop, next) =
        (with_hosts(TestFleet::up(2, 2)), AtomicBool::new(false), AtomicU64::new(1));
    let (leading, far) = (fleet.n(leader(&fleet)), fleet.n(1 - leader(&fleet)));
    let token =
        stamp(far.write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(ROWS))));
    leading.rows_after(&token, "SELECT 1");
    let edit = || {
        let mut edits = Vec::new();
        while !stop.load(Relaxed) {
            // Otherwise all would come to share one bundle in each round trip.
            std::thread::sleep(std::time::Duration::from_millis(fastrand::u64(..100)));
            let id = next.fetch_add(1, Relaxed);
            let sql = json!([BUMP, format!("UPDATE items SET value = 1 WHERE id = {id}")]);
            let reply = leading.post("/v1/transactions", sql);
            if reply.status == 200 && reply.ok()["results"][1]["rows_affected"] == 1 {
                edits.push((id, time_of(&reply.ok())));
            }
        }
        edits
    };
    let (undone_at, edits) = std::thread::scope(|scope| {
        let stopper = StopOnDrop(&stop);
        let editors = Vec::from_iter((0..16).map(|_| scope.spawn(edit)));
        eventually("the edits flow", || far.rows("SELECT sum(value) > 16 FROM items")[0][0] == 1);
        let undone_at = time_of(&repeat(&far, &token, 0));
        drop(stopper);
        (undone_at, Vec::from_iter(editors.into_iter().flat_map(|it| it.join().unwrap())))
    });
    fleet.converge();
    let kept = far.rows("SELECT id FROM items");
    let is_lost = |it: &&(u64, u64)| !kept.as_array().unwrap().contains(&json!([it.0]));
    let lost = Vec::from_iter(edits.iter().filter(|it| it.1 < undone_at).filter(is_lost));
    assert!(lost.is_empty(), "{lost:?} came before {undone_at}");
}

#[test]
fn without_a_leader_an_undo_needs_force_and_says_so() {
    let fleet = fleet(2);
    let (node, token) = (fleet.n(0), stamp(fleet.n(0).write("INSERT INTO items VALUES (1, 1)")));
    fleet.kill("n1").unwrap();
    undo(&node, &token).refused(409, "conflict", "the leader of the linearizable tables");
    let passed = each(&force(&node, &token).ok()["unasked"], "node");
    assert_eq!((passed.as_array().unwrap().len(), node.count()), (2, 0), "{passed}");
}

#[test]
fn the_leaders_list_their_bundles_among_other_writes_with_no_gap() {
    let (fleet, mut tokens) = (fleet(3), Vec::new());
    for term in 0..2 {
        let name = format!("n{}", leader(&fleet));
        for node in 0..3 {
            tokens.push(stamp(decided(&fleet.n(node), &format!("{term}.{node}"), BUMP)));
            tokens.push(stamp(fleet.n(node).write("REPLACE INTO items VALUES (1, random())")));
            fleet.all().iter().for_each(|it| _ = it.rows_after(tokens.last().unwrap(), "SELECT 1"));
        }
        fleet.stop(&name).and_then(|_| fleet.start(&name)).unwrap();
        fleet.all().iter().for_each(Http::await_health);
    }
    tokens.reverse();
    let listed = |params: &str| {
        let mut found = json!({});
        eventually("all have answered", || {
            found = history(&fleet.n(1), params);
            found["unasked"] == json!([])
        });
        assert_eq!(found["gaps"], json!([]), "{params}");
        each(&found["transactions"], "token")
    };
    // A claim that is asked again is answered by a later bundle than its own.
    let (claims, all) = (listed("table=hosts&key=counter"), listed("limit=100"));
    assert_eq!(claims.as_array().unwrap().len(), 6);
    assert_eq!(listed("table=items"), json!(Vec::from_iter(tokens.iter().step_by(2))));
    assert_eq!(listed("limit=3"), json!(all.as_array().unwrap()[..3]));
    listed("node=n2");
    undo(&fleet.n(2), claims[5].as_str().unwrap()).refused(400, "forbidden", "linearizable");
}

#[test]
fn a_bundle_names_the_tokens_that_wrote_in_it() {
    let (node, _dir) = node_with_tokens();
    let ops = As(&node.http, "ops");
    let names = "CREATE TABLE names (name TEXT PRIMARY KEY) WITH (consistency = 'linearizable')";
    ops.post("/v1/migrations?timeout=60", json!([names])).ok();
    eventually("there is a leader", || ops.write("REPLACE INTO names VALUES ('a')").status == 200);
    let found = ops.get("/v1/history?table=names&client=ops&limit=1").ok();
    assert_eq!(each(&found["transactions"], "client"), json!(["ops"]));
    assert_eq!(each(&found["transactions"], "undoable"), json!([false]));
}

/// Claims wait for each new leader, so its first bundle may have rows.
#[test]
fn the_feed_adds_up_to_the_tables_through_changes_of_leader() {
    let (fleet, stop) = (with_hosts(TestFleet::up(3, 3)), AtomicBool::new(false));
    let (cursor, next) = (cursor_of(&fleet.n(0)), AtomicU64::new(0));
    let claim = |node: &Http, name: &str| {
        decided(node, name, &format!("INSERT INTO hosts (name, app) VALUES ('{name}', '')")).ok()
    };
    for term in 0..4 {
        let old = leader(&fleet);
        let others = [1, 2].map(|step| fleet.n((old + step) % 3));
        stop.store(false, Relaxed);
        std::thread::scope(|scope| {
            let _stopper = StopOnDrop(&stop);
            for node in others.iter().cycle().take(8) {
                scope.spawn(|| {
                    while !stop.load(Relaxed) {
                        claim(node, &next.fetch_add(1, Relaxed).to_string());
                    }
                });
            }
            fleet.pause(&format!("n{old}")).unwrap();
            claim(&others[0], &format!("term {term}"));
        });
        fleet.resume(&format!("n{old}")).unwrap();
        // Every node then knows the new leader.
        (0..3).for_each(|at| _ = claim(&fleet.n(at), &format!("after {term} on {at}")));
    }
    claim(&fleet.n(0), "last");
    fleet.converge();
    for node in fleet.all() {
        let names = feed_lines(&node, &format!("table=hosts&from={cursor}"))
            .inspect(|line| assert!(line.get("gap").is_none(), "{line}"))
            .filter_map(|line| Some(line["row"]["key"]["name"].as_str()?.to_owned()));
        let fed = BTreeSet::from_iter(names.take_while(|it| it != "last"));
        let held = node.rows("SELECT name FROM hosts WHERE name <> 'last' ORDER BY 1");
        assert_eq!(json!(Vec::from_iter(fed.iter().map(|it| [it]))), held);
    }
}
