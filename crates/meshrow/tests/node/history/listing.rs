//! Finding out who changed what.

use serde_json::json;

use super::{assert_prints, each, history, stamp, undo};
use crate::grants::{As, log_in, node_with_tokens};
use crate::harness::{TestFleet, eventually, numbers};

#[test]
fn any_node_lists_the_fleets_transactions_and_names_the_members_that_it_could_not_ask() {
    let fleet = TestFleet::up(3, 1);
    let ddl = "CREATE TABLE seen (id UUID, host TEXT COLLATE NOCASE, PRIMARY KEY (id, host))";
    fleet.n(0).migrate(ddl).ok();
    let id = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11";
    let fill = format!("{} INSERT INTO items SELECT i, i FROM n", numbers(9));
    let first =
        stamp(fleet.n(0).post(
            "/v1/transactions",
            json!([fill, format!("INSERT INTO seen VALUES ('{id}', 'a')")]),
        ));
    let second = stamp(
        fleet.n(1).write_with(&format!("after={first}"), "UPDATE items SET value = 0 WHERE id < 3"),
    );
    let third =
        stamp(fleet.n(2).write_with(&format!("after={second}"), "DELETE FROM items WHERE id = 2"));
    fleet.converge();

    let all = history(&fleet.n(1), "");
    let listed = &all["transactions"];
    assert_eq!(each(listed, "node"), json!(["n2", "n1", "n0"]));
    assert_eq!(
        listed[1]["tables"],
        json!([{"table": "items", "inserted": 0, "updated": 2, "deleted": 0}])
    );
    assert_eq!(json!([all["more"], all["unasked"], all["gaps"]]), json!([false, [], []]));
    for (params, tokens) in [
        ("table=items&key=2".to_owned(), json!([third, second, first])),
        ("table=ITEMS&key=1".into(), json!([second, first])),
        (format!("table=seen&key={id}"), json!([first])),
        (format!("table=seen&key={id}&key=A"), json!([first])),
        (format!("table=seen&key={id}&key=b"), json!([])),
        ("min_rows=2".into(), json!([second, first])),
        ("min_rows=2&table=seen".into(), json!([])),
        ("node=n1".into(), json!([second])),
        ("limit=1&since=1h".into(), json!([third])),
        (format!("since={0}&until={0}", listed[1]["time"]), json!([second])),
        ("client=nobody".into(), json!([])),
    ] {
        let found = history(&fleet.n(0), &params);
        assert_eq!(
            (each(&found["transactions"], "token"), &found["gaps"]),
            (tokens, &json!([])),
            "{params}"
        );
        assert_eq!(found["more"], params.contains("limit"));
    }
    let ask = |params| fleet.n(0).get(&format!("/v1/history?{params}"));
    ask("table=absent").refused(404, "not_found", "no table absent");
    ask("node=n9").refused(404, "not_found", "n9");
    ask("key=1").refused(400, "bad_request", "needs its table");
    ask("table=items&key=1&key=2").refused(400, "bad_request", "is (id)");
    ask("since=yesterday").refused(400, "bad_request", "an age such as");

    // A restart is no gap, also once the run before it is closed.
    fleet.stop("n1").and_then(|_| fleet.start("n1")).unwrap();
    fleet.n(1).await_health();
    fleet.n(1).write("DELETE FROM items WHERE id = 9").ok();
    crate::catch_up::await_seal(&fleet.n(1));
    for params in ["", "node=n0", "node=n1"] {
        assert_eq!(history(&fleet.n(1), params)["gaps"], json!([]), "{params}");
    }

    fleet.kill("n2").unwrap();
    assert_prints(
        &fleet.n(0),
        "history --table items --key 2",
        0,
        &[&second, "items: 9 inserted; seen: 1", "n2 could not be asked"],
    );
}

#[test]
fn history_that_is_damaged_removed_or_unwritable_stops_no_write_and_shows_as_a_gap() {
    let fleet = TestFleet::up(1, 1);
    let (node, folder) = (fleet.n(0), fleet.node("n0").unwrap().dir.join("history"));
    let write =
        |id: u32| stamp(node.write(&format!("INSERT INTO items VALUES ({id}, 'value {id}')")));
    let time = |token: &str| u64::from_str_radix(&token[17..], 16).unwrap();
    let found = || {
        let all = history(&node, "since=0");
        (each(&all["transactions"], "token"), all["gaps"].clone())
    };
    let tokens = [1, 2, 3].map(write);
    fleet.stop("n0").unwrap();
    let path = folder.join("0000000000000001.history");
    let mut bytes = std::fs::read(&path).unwrap();
    let at = bytes.windows(7).position(|it| it == b"value 2").unwrap();
    bytes[at] ^= 1;
    std::fs::write(path, bytes).unwrap();
    fleet.start("n0").unwrap();
    node.await_health();
    let gap = json!({"node": "n0", "after": time(&tokens[0]), "until": time(&tokens[2])});
    assert_eq!(found(), (json!([tokens[0]]), json!([gap])));
    undo(&node, &tokens[1]).refused(410, "token_expired", "purged or lost");

    eventually("a file has the folder's name", || {
        let _ = std::fs::remove_dir_all(&folder);
        std::fs::write(&folder, "").is_ok()
    });
    let unkept = write(4);
    assert_eq!(found().0, json!([]));
    std::fs::remove_file(&folder).unwrap();
    let kept = write(5);
    assert_eq!(
        found(),
        (json!([kept]), json!([{"node": "n0", "after": 0, "until": time(&unkept)}]))
    );
    assert_prints(&node, "history", 0, &["the history of n0 has a gap"]);
}

#[test]
fn old_values_leave_the_disk_by_age_by_size_and_by_a_purge() {
    let contents = |fleet: &TestFleet, name| {
        let files = fleet.node(name).unwrap().dir.join("history").read_dir().unwrap();
        files
            .flat_map(|it| std::fs::read(it.unwrap().path()).unwrap_or_default())
            .collect::<Vec<u8>>()
    };
    let has_secret =
        |fleet: &TestFleet, name| contents(fleet, name).windows(6).any(|it| it == b"secret");
    let leak = |fleet: &TestFleet, index| {
        fleet.n(index).write("INSERT INTO items VALUES (0, 'secret')").ok();
        stamp(fleet.n(index).write("DELETE FROM items WHERE id = 0"))
    };

    let fleet = TestFleet::up_with(2, 1, &["--history-mb=1"]);
    let token = leak(&fleet, 1);
    fleet.n(0).rows_after(&token, "SELECT 1");
    eventually("it is saved", || has_secret(&fleet, "n1"));
    assert_prints(&fleet.n(0), "history --table items purge", 1, &["takes no filter"]);
    assert_prints(&fleet.n(0), "history purge", 0, &["from 2 nodes"]);
    assert!(!has_secret(&fleet, "n1"));
    undo(&fleet.n(0), &token).refused(410, "token_expired", "purged");

    leak(&fleet, 1);
    for id in 1..=30 {
        fleet.n(1).write(&format!("INSERT INTO items VALUES ({id}, randomblob(50000))")).ok();
    }
    let token = stamp(fleet.n(1).write("DELETE FROM items"));
    let all = history(&fleet.n(1), "");
    assert_eq!(
        (&all["transactions"][0]["undoable"], each(&all["gaps"], "node")),
        (&json!(false), json!(["n1"]))
    );
    assert!(
        !has_secret(&fleet, "n1") && (800_000..1 << 20).contains(&contents(&fleet, "n1").len())
    );
    undo(&fleet.n(0), &token).refused(410, "token_expired", "too large");

    let fleet = TestFleet::up_with(1, 1, &["--history-seconds=2"]);
    let mut token = String::new();
    eventually("it is saved", || {
        token = leak(&fleet, 0);
        has_secret(&fleet, "n0")
    });
    eventually("it has expired", || {
        history(&fleet.n(0), "")["transactions"] == json!([]) && !has_secret(&fleet, "n0")
    });
    undo(&fleet.n(0), &token).refused(410, "token_expired", "expired");
    assert_eq!(history(&fleet.n(0), "")["gaps"], json!([]));
    assert_eq!(each(&history(&fleet.n(0), "since=1h")["gaps"], "node"), json!(["n0"]));
}

#[tokio::test]
async fn history_names_the_client_on_both_interfaces_and_grants_apply() {
    let (node, _dir) = node_with_tokens();
    let [ops, prom, proxy, agent] =
        ["ops", "prom", "proxy", "agent"].map(|name| As(&node.http, name));
    let by_agent = stamp(agent.write("INSERT INTO health VALUES (1, 'up')"));
    let sql = "BEGIN; DELETE FROM certs; UPDATE routes SET host = 'b'; COMMIT";
    log_in(&node, "bulk").await.unwrap().batch_execute(sql).await.unwrap();

    let listed =
        |who: &As, params| who.get(&format!("/v1/history?{params}")).ok()["transactions"].clone();
    assert_eq!(each(&listed(&ops, ""), "client"), json!(["bulk", "agent", "ops", "ops"]));
    assert_eq!(each(&listed(&ops, "client=agent"), "token"), json!([by_agent]));
    let seen = listed(&proxy, "");
    assert_eq!(
        (each(&seen, "client"), each(&seen[0]["tables"], "table")),
        (json!(["bulk", "ops"]), json!(["routes"]))
    );
    assert_eq!(listed(&proxy, "min_rows=2"), json!([]));
    let undo = format!("/v1/undo/{by_agent}");
    for refused in [
        proxy.get("/v1/history?table=certs&key=1"),
        proxy.get("/v1/changes?table=certs"),
        prom.get("/v1/history"),
        prom.get("/v1/changes"),
        agent.get(&undo),
        agent.post(&undo, json!(null)),
        agent.post("/v1/history/purge", json!(null)),
    ] {
        assert_eq!(refused.json()["code"], "forbidden", "{refused:?}");
    }
    ops.post(&undo, json!(null)).ok();
    let latest = &listed(&ops, "")[0];
    assert_eq!(json!([latest["client"], latest["undoes"]]), json!(["ops", by_agent]));

    let client = meshrow_client::Client::new(&node.http.url).unwrap();
    let mut changes =
        client.with_access_token(&format!("proxy{}", crate::grants::TAIL)).unwrap().changes();
    changes.next().await.unwrap();
    ops.write("INSERT INTO certs (id) VALUES (2)").ok();
    ops.post("/v1/transactions", json!(["DELETE FROM certs", "DELETE FROM routes"])).ok();
    let rows = super::feed::next_transaction(&mut changes).await.rows;
    assert_eq!(
        json!(rows),
        json!([{"table": "routes", "op": "delete", "key": {"id": 1}, "values": {}}])
    );
}
