//! Following every transaction.

use std::collections::{BTreeSet, HashMap};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use meshrow_client::{Changes, Client, FeedEvent, Transaction};
use meshrow_history::feed::Cursor;
use serde_json::{Value, json};

use super::{assert_prints, command, stamp};
use crate::catch_up::await_seal;
use crate::grants::{As, TAIL, node_with_tokens};
use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};
use crate::leaving::await_pruning;
use crate::linearizable::{decided, leader};

pub fn lines(node: &Http, params: &str) -> impl Iterator<Item = Value> + use<> {
    lines_for("", node, params)
}

/// The same for the holder of a token, unless its name is empty.
fn lines_for(client: &str, node: &Http, params: &str) -> impl Iterator<Item = Value> + use<> {
    let mut request = node.agent.get(format!("{}/v1/changes?{params}", node.url));
    if !client.is_empty() {
        request = request.header("Authorization", format!("Bearer {client}{TAIL}"));
    }
    let reply = request.call().unwrap();
    assert_eq!(reply.status(), 200);
    BufReader::new(reply.into_body().into_reader())
        .lines()
        .map(|line| line.unwrap().parse().unwrap())
}

pub fn cursor_of(node: &Http) -> String {
    lines(node, "").next().unwrap()["resume"]["from"].as_str().unwrap().into()
}

fn following<'a>(nodes: impl IntoIterator<Item = &'a Http>, cursor: &str) -> Changes {
    let mut clients = nodes.into_iter().map(|node| Client::new(&node.url).unwrap());
    let first = clients.next().unwrap().changes().from(cursor);
    clients.fold(first, Changes::or_on)
}

pub async fn next_transaction(changes: &mut Changes) -> Transaction {
    let next = async {
        loop {
            match changes.next().await.unwrap() {
                FeedEvent::Transaction(transaction) => return transaction,
                FeedEvent::Gap(gap) => panic!("{gap:?}"),
                _ => {}
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(180), next).await.unwrap()
}

/// The transaction with the token `missed` must be in that gap, and change the table `t`.
pub fn assert_only_the_first_has_a_gap(nodes: [&Http; 2], cursor: &str, missed: &str) {
    let sent = lines(nodes[0], &format!("table=t&from={cursor}"));
    let last = sent.inspect(|line| assert_ne!(line["begin"]["token"], missed)).last().unwrap();
    assert!(last["gap"]["reason"].as_str().unwrap().contains("snapshot"), "{last}");
    assert_prints(
        nodes[0],
        &format!("changes --table t --from {cursor}"),
        1,
        &["the feed has a gap", "--from feed."],
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut both = following(nodes, cursor).table("t");
        while next_transaction(&mut both).await.head.token != missed {}
        let mut alone = following([nodes[0]], cursor).table("t");
        let gap = loop {
            if let FeedEvent::Gap(gap) = alone.next().await.unwrap() {
                break gap;
            }
        };
        nodes[1].rows_after(&gap.after, "SELECT 1");
        let token = stamp(nodes[1].write("INSERT INTO t VALUES (0, 'past the gap')"));
        assert_eq!(next_transaction(&mut alone).await.head.token, token);
    });
}

#[test]
fn the_feed_gives_whole_transactions_and_schema_changes_and_resumes_on_any_node() {
    let fleet = TestFleet::up(3, 1);
    let (node, cursor) = (fleet.n(0), cursor_of(&fleet.n(1)));
    let news =
        |node: &Http, params: &str| lines(node, params).filter(|line| line.get("resume").is_none());
    let live = news(&fleet.n(1), "");
    let statements = [
        "INSERT INTO items VALUES (1, x'ff'), (2, 'a\nb')",
        "UPDATE items SET value = 0.5 WHERE id = 1",
        "DELETE FROM items WHERE id = 2",
    ];
    let reply = node.post("/v1/transactions", json!(statements));
    let (written, token) = (reply.ok(), stamp(reply));
    node.migrate("CREATE TABLE others (id INT PRIMARY KEY)").ok();
    let time = u64::from_str_radix(&token[17..], 16).unwrap();
    let row = |op, id, values| json!({"row": {"table": "items", "op": op, "key": {"id": id}, "values": values}});
    let expected = [
        json!({"begin": {"token": token, "origin": written["actor_id"], "version": written["version"], "time": time}}),
        row("insert", 1, json!({"value": [255]})),
        row("insert", 2, json!({"value": "a\nb"})),
        row("update", 1, json!({"value": 0.5})),
        row("delete", 2, json!({})),
        json!({"commit": {"rows": 4, "dropped": 0}}),
        json!({"schema": {"version": 2}}),
    ];
    assert_eq!(Vec::from_iter(live.take(7)), expected);

    // The cursor outlives the runs that it names, and the seal that closes them.
    node.write(&format!("{} INSERT INTO others SELECT i FROM n", numbers(20_000))).ok();
    fleet.converge();
    fleet.drop_pushes(&[0, 1]);
    node.write("DELETE FROM items").ok();
    fleet.converge();
    await_seal(&fleet.n(2));
    assert_eq!(Vec::from_iter(news(&fleet.n(2), &format!("from={cursor}")).take(7)), expected);
    let mut others = news(&fleet.n(2), &format!("from={cursor}&table=others"));
    assert_eq!(others.nth(20_002), Some(json!({"commit": {"rows": 20_000, "dropped": 0}})));

    node.migrate("DROP TABLE others").ok();
    let dropped = json!({"commit": {"rows": 0, "dropped": 20_000}});
    assert_eq!(news(&node, &format!("from={cursor}")).nth(8), Some(dropped));
    eventually("the command has printed it in its time", || {
        let (_, text) =
            command(&node, &format!("changes --from {cursor} --table items --timeout 1"));
        text.contains(&format!(
            "{token}\n+ items  id=1  value=x'ff'\n+ items  id=2  value=a\\nb\n~ items"
        )) && text.contains("to go on from here: --from feed.")
    });
    node.get(&format!("/v1/changes?from={token}")).refused(400, "bad_request", "not a cursor");
    node.post("/v1/changes", &cursor[..cursor.len() - 4]).refused(
        400,
        "bad_request",
        "not a cursor",
    );
    node.get("/v1/changes?table=others").refused(404, "not_found", "no table others");
    let foreign =
        news(&node, &format!("from={}", cursor_of(&TestFleet::up(1, 1).n(0)))).next().unwrap();
    assert!(foreign["gap"]["reason"].as_str().unwrap().contains("another fleet"));
}

/// The rows and the counts of dropped changes, up to a gap or the row with the id 0, and that gap.
fn story(lines: impl Iterator<Item = Value>) -> (Vec<String>, Option<Value>) {
    let mut told = Vec::new();
    for line in lines {
        let (row, dropped) = (&line["row"], &line["commit"]["dropped"]);
        if line["gap"].is_object() || row["key"]["id"] == 0 {
            return (told, line.get("gap").cloned());
        }
        told.extend(row["table"].as_str().map(|table| format!("{table} {}", row["key"]["id"])));
        told.extend(dropped.as_u64().filter(|it| *it > 0).map(|it| format!("{it} dropped")));
    }
    panic!("the feed ended after {told:?}");
}

#[test]
fn a_limited_feed_skips_nothing_when_a_name_passes_to_another_table() {
    let create = "CREATE TABLE routes (id INT PRIMARY KEY, host TEXT)";
    let (take, keep) = ("ALTER TABLE health RENAME TO routes", "ALTER TABLE routes RENAME TO old");
    // The statements, whether they leave a gap, and what a filter and a grant get of the old table.
    let cases = [
        (["DROP TABLE routes", take], true, ["1 dropped", "1 dropped"]),
        (["DROP TABLE routes", create], false, ["1 dropped", "1 dropped"]),
        ([keep, take], true, ["old 2", "1 dropped"]),
        ([keep, create], true, ["old 2", "1 dropped"]),
    ];
    for (statements, has_gap, old_rows) in cases {
        let (process, _dir) = node_with_tokens();
        let (node, ops) = (&process.http, As(&process.http, "ops"));
        ops.post("/v1/migrations", json!(["DROP VIEW hosts", "DROP VIEW served"])).ok();
        let first = lines_for("ops", node, "").next().unwrap();
        let cursor = first["resume"]["from"].as_str().unwrap();
        let consumers = [("ops", "table=routes&"), ("proxy", "")];
        let mut live = consumers.map(|(client, filter)| lines_for(client, node, filter));
        ops.write("INSERT INTO routes (id) VALUES (2)").ok();
        ops.write("INSERT INTO certs (id) VALUES (2)").ok();
        assert!(live.iter_mut().all(|it| it.any(|line| line["row"]["table"] == "routes")));
        ops.post("/v1/migrations", json!(statements)).ok();
        ops.post("/v1/migrations", json!(["DROP TABLE certs"])).ok();
        if statements[0] == keep {
            ops.write("INSERT INTO old (id) VALUES (4)").ok();
        }
        ops.write("INSERT INTO routes (id) VALUES (3), (0)").ok();

        for (((client, filter), live), old_row) in consumers.into_iter().zip(live).zip(old_rows) {
            let from = |cursor: &str| lines_for(client, node, &format!("{filter}from={cursor}"));
            for (lines, earlier) in [(live, None), (from(cursor), Some(old_row))] {
                let (mut told, gap) = story(lines);
                assert_eq!(gap.is_some(), has_gap, "{client}, {statements:?}: {told:?}");
                told.extend(
                    gap.into_iter().flat_map(|it| story(from(it["from"].as_str().unwrap())).0),
                );
                let expected = Vec::from_iter(earlier.into_iter().chain(["routes 3"]));
                assert_eq!(told, expected, "{client}, {statements:?}");
            }
        }
    }
}

#[test]
fn a_node_that_lacks_the_schema_of_a_cursor_sends_no_rows_until_it_has_it() {
    let fleet = TestFleet::up(3, 1);
    let (ahead, behind) = (fleet.n(0), fleet.n(2));
    ahead.migrate("CREATE TABLE next (id INT PRIMARY KEY)").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    behind.write("INSERT INTO next VALUES (1)").ok();
    behind.write("INSERT INTO items (id) VALUES (2)").ok();
    ahead.migrate("ALTER TABLE items RENAME TO old; ALTER TABLE next RENAME TO items").ok();
    let cursor = cursor_of(&ahead);
    let mut feeds =
        ["table=items&", "table=old&", ""].map(|it| lines(&behind, &format!("{it}from={cursor}")));
    for feed in &mut feeds {
        // The second is a heartbeat.
        feed.take(2).for_each(|line| assert!(line["resume"].is_object(), "{line}"));
    }
    fleet.heal().unwrap();
    fleet.converge();
    let last = ["INSERT INTO items VALUES (0)", "INSERT INTO old (id) VALUES (0)"];
    behind.post("/v1/transactions", json!(last)).ok();
    let told = feeds.map(|feed| story(feed).0.join(", "));
    assert_eq!(told, ["items 1", "old 2", "items 1, old 2"]);
}

#[test]
fn the_cursor_of_a_renames_gap_covers_no_more_than_its_token() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE next (id INT PRIMARY KEY)").ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    fleet.n(2).write("INSERT INTO next VALUES (1)").ok();
    let from = |cursor: &str| story(lines(&node, &format!("table=items&from={cursor}")));
    let cursor = cursor_of(&fleet.n(2));
    node.migrate("DROP TABLE items; ALTER TABLE next RENAME TO items").ok();
    let gap = from(&cursor).1.unwrap();
    assert_eq!(node.rows_after(gap["after"].as_str().unwrap(), "SELECT id FROM items"), json!([]));
    fleet.heal().unwrap();
    fleet.converge();
    fleet.n(2).write("INSERT INTO items VALUES (0)").ok();
    assert_eq!(from(gap["from"].as_str().unwrap()), (vec!["items 1".into()], None));
}

#[test]
fn a_cursor_that_covers_a_run_which_the_fleet_never_heard_of_meets_a_gap() {
    assert_lost_run_is_a_gap(cursor_of);
}

/// It leaves out what that release's cursors lack.
fn cursor_of_0_4_0(node: &Http) -> String {
    let fields = postcard::to_stdvec(&cursor_of(node).parse::<Cursor>().unwrap()).unwrap();
    postcard::from_bytes::<Cursor>(&fields).unwrap().to_string()
}

#[test]
fn a_cursor_of_0_4_0_that_already_covers_that_run_is_refused_while_a_member_is_down_then_meets_a_gap()
 {
    let (fleet, from) = with_a_lost_run(4, cursor_of_0_4_0);
    let node = fleet.n(0);
    // As in an upgrade, the node starts after the last seal.
    fleet.kill("n3").and_then(|_| fleet.stop("n0")).and_then(|_| fleet.start("n0")).unwrap();
    node.await_health();
    node.write("REPLACE INTO items VALUES (0, random())").ok();
    let path = format!("/v1/changes?{from}");
    let first_line = || node.agent.get(format!("{}{path}", node.url)).call().unwrap().status();
    assert_eq!(first_line(), 503);
    node.get(&path).refused(503, "not_ready", "yet to hear of");
    fleet.start("n3").unwrap();
    // Each write brings another seal.
    eventually("the refusal ends", || {
        node.write("REPLACE INTO items VALUES (0, random())").ok();
        first_line() == 200
    });
    let gap = story(lines(&node, &from)).1.expect("the feed went on");
    assert!(gap["reason"].as_str().unwrap().contains("left out"), "{gap}");
}

#[test]
fn the_command_waits_on_a_node_that_has_yet_to_hear_of_a_run_in_its_cursor() {
    let fleet = TestFleet::up(3, 1);
    fleet.partition("n2").unwrap();
    fleet.kill("n1").and_then(|_| fleet.start("n1")).unwrap();
    eventually("it writes", || fleet.n(1).write("REPLACE INTO items VALUES (1, 0)").status == 200);
    let mut command = Command::new(crate::harness::BINARY);
    command.args([
        "changes",
        "--timeout=90",
        "--url",
        &fleet.n(2).url,
        "--from",
        &cursor_of(&fleet.n(1)),
    ]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(child.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    fleet.n(1).write("INSERT INTO items VALUES (2, 0)").ok();
    fleet.heal().unwrap();
    let row = BufReader::new(child.stdout.take().unwrap()).lines().nth(1);
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(said.contains("reconnecting") && said.contains("yet to hear of"), "{said}");
    assert_eq!(row.unwrap().unwrap(), "+ items  id=2  value=0");
}

#[test]
fn a_cursor_that_began_on_0_4_0_meets_that_gap_too() {
    assert_lost_run_is_a_gap(|node| {
        let old = cursor_of_0_4_0(node);
        node.write("INSERT INTO items VALUES (2, 0)").ok();
        let mut cursors = lines(node, &format!("from={old}")).filter(|it| it["resume"].is_object());
        cursors.nth(1).unwrap()["resume"]["from"].as_str().unwrap().to_owned()
    });
}

fn with_a_lost_run(nodes: usize, cursor_of: fn(&Http) -> String) -> (TestFleet, String) {
    let fleet = TestFleet::up(nodes, 1);
    let node = fleet.n(0);
    fleet.partition("n2").unwrap();
    fleet.kill("n2").and_then(|_| fleet.start("n2")).unwrap();
    eventually("it writes", || fleet.n(2).write("REPLACE INTO items VALUES (1, 0)").status == 200);
    let from = format!("from={}", cursor_of(&fleet.n(2)));
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    let retire = || node.post("/v1/members/n2/retire?disk_lost=true", "").status == 200;
    eventually("it is retired", retire);
    await_pruning(&node);
    (fleet, from)
}

fn assert_lost_run_is_a_gap(cursor_of: fn(&Http) -> String) {
    let (fleet, from) = with_a_lost_run(3, cursor_of);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (0, 0)").ok();
    let gap = story(lines(&node, &from)).1.expect("the feed went on");
    assert!(gap["reason"].as_str().unwrap().contains("left out"), "{gap}");
}

#[test]
fn a_limited_feed_resumes_though_its_table_has_lost_its_name_since() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let cursor = cursor_of(&node);
    node.write("INSERT INTO items (id) VALUES (1)").ok();
    node.migrate("ALTER TABLE items RENAME TO old").ok();
    let (told, gap) = story(lines(&node, &format!("table=Items&from={cursor}")));
    let gap = gap.unwrap();
    assert_eq!((told, &gap["renamed"]), (vec!["old 1".into()], &json!(true)));
    for (table, from) in [("items", gap["from"].as_str().unwrap()), ("misspelt", &cursor)] {
        let reply = node.get(&format!("/v1/changes?table={table}&from={from}"));
        reply.refused(404, "not_found", "there is no table");
    }
}

#[test]
fn a_limited_feed_resumes_after_it_has_passed_the_drop_of_one_of_its_tables() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE old (id INTEGER PRIMARY KEY)").ok();
    node.migrate("DROP TABLE old").ok();
    let cursor = cursor_of(&node);
    node.write("INSERT INTO items (id) VALUES (1)").ok();
    node.write("INSERT INTO items (id) VALUES (0)").ok();
    let told = story(lines(&node, &format!("table=items&table=Old&from={cursor}")));
    assert_eq!(told, (vec!["items 1".into()], None));
    node.get("/v1/changes?table=old").refused(404, "not_found", "there is no table");
}

#[test]
fn a_consumer_that_is_behind_a_dropped_column_is_told_what_it_lacks() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.migrate("ALTER TABLE items ADD COLUMN owner").ok();
    let cursor = cursor_of(&node);
    let both = ["INSERT INTO items VALUES (1, 1, 'alice')", "UPDATE items SET value = 2"];
    node.post("/v1/transactions", json!(both)).ok();
    node.migrate("ALTER TABLE items DROP COLUMN owner; ALTER TABLE items ADD COLUMN owner").ok();
    let sent = Vec::from_iter(lines(&node, &format!("from={cursor}")).skip(2).take(3));
    let row = |at: usize| (&sent[at]["row"]["values"], sent[at]["row"].get("dropped"));
    assert_eq!(row(0), (&json!({"value": 1}), Some(&json!(1))));
    assert_eq!(row(1), (&json!({"value": 2}), None));
    assert_eq!(sent[2], json!({"commit": {"rows": 2, "dropped": 1}}));
}

#[test]
fn a_consumer_that_moves_among_nodes_as_they_are_killed_gets_each_transaction_once() {
    let (fleet, stop, received) =
        (TestFleet::up(3, 1), AtomicBool::new(false), AtomicUsize::new(0));
    let (nodes, stop) = (fleet.all(), &stop);
    let cursor = cursor_of(&nodes[0]);
    let consume = || {
        let (mut changes, mut ids, mut versions) =
            (following(&nodes, &cursor), BTreeSet::new(), HashMap::new());
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            loop {
                let Transaction { head, rows, .. } = next_transaction(&mut changes).await;
                assert!(versions.insert(head.origin, head.version) < Some(head.version));
                if rows.len() == 1 {
                    return ids;
                }
                assert_eq!(rows.len(), 10);
                assert!(rows.iter().all(|row| ids.insert([row.key["id"].as_i64().unwrap()])));
                received.fetch_add(10, Relaxed);
            }
        })
    };
    let ids = std::thread::scope(|scope| {
        let (stopper, consumer) = (StopOnDrop(stop), scope.spawn(consume));
        let writers = Vec::from_iter(nodes.iter().enumerate().map(|(at, node)| {
            scope.spawn(move || {
                for first in (10 * at..).step_by(30).take_while(|_| !stop.load(Relaxed)) {
                    node.write(&format!(
                        "{} INSERT INTO items SELECT {first} + i, 0 FROM n",
                        numbers(10)
                    ));
                    std::thread::sleep(Duration::from_millis(2));
                }
            })
        }));
        for at in [0, 1, 2, 0, 1, 2] {
            let goal = received.load(Relaxed) + 1000;
            eventually("the consumer goes on", || received.load(Relaxed) > goal);
            fleet.drop_pushes(&[at]);
        }
        drop(stopper);
        writers.into_iter().for_each(|writer| writer.join().unwrap());
        fleet.converge();
        nodes[0].write("INSERT INTO items VALUES (0, 'the end')").ok();
        consumer.join().unwrap()
    });
    assert_eq!(json!(ids), nodes[1].rows("SELECT id FROM items WHERE id > 0"));
}

#[test]
fn a_feed_whose_calls_are_cancelled_still_leaves_a_frozen_node() {
    let fleet = TestFleet::up(3, 1);
    let cursor = cursor_of(&fleet.n(0));
    let token = stamp(fleet.n(0).write("INSERT INTO items VALUES (1, 0)"));
    fleet.pause("n1").unwrap();
    let mut changes = following([&fleet.n(1), &fleet.n(0)], &cursor);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("it has turned to the other node", || {
        let next = async { tokio::time::timeout(Duration::from_millis(200), changes.next()).await };
        matches!(runtime.block_on(next), Ok(Ok(FeedEvent::Transaction(it))) if it.head.token == token)
    });
    fleet.resume("n1").unwrap();
}

#[test]
fn a_node_that_is_down_is_not_taken_to_have_a_gap() {
    let (fleet, other) = (TestFleet::up(1, 1), TestFleet::up(1, 1));
    let (node, stranger) = (fleet.n(0), other.n(0));
    let mut changes = following([&stranger, &node], &cursor_of(&node));
    let token = stamp(node.write("INSERT INTO items VALUES (1, 0)"));
    fleet.stop("n0").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for _ in 0..3 {
        let event = runtime.block_on(changes.next()).unwrap();
        assert!(matches!(event, FeedEvent::Interrupted(_)), "{event:?}");
    }
    fleet.start("n0").unwrap();
    assert_eq!(runtime.block_on(next_transaction(&mut changes)).head.token, token);
}

#[test]
fn a_cursor_that_covers_lost_claims_meets_its_gap_before_any_new_claim() {
    let fleet = crate::linearizable::fleet(3);
    crate::members::await_voters(&fleet, 3);
    decided(&fleet.n(0), "kept", "INSERT INTO hosts (name, app) VALUES ('kept', '')").ok();
    // The survivor must know the term in which the others go on.
    let last = (leader(&fleet) + 1) % 3;
    let (node, others) = (fleet.n(last), [(last + 1) % 3, (last + 2) % 3]);
    eventually("it has the claim", || node.query("level=linearizable", "SELECT 1").status == 200);
    fleet.partition(&format!("n{last}")).unwrap();
    let claim = |app| format!("INSERT INTO hosts (name, app) VALUES ('a', '{app}')");
    decided(&fleet.n(others[0]), "lost", &claim("lost")).ok();
    let from = cursor_of(&fleet.n(others[0]));
    let [a, b] = others.map(|it| format!("n{it}"));
    fleet.kill(&format!("{a},{b}")).unwrap();
    let force = format!("/v1/members/{a}/retire?force=true&gone={b}");
    eventually("it is forced", || node.post(&force, "").status == 200);
    let retire = format!("/v1/members/{b}/retire?disk_lost=true");
    eventually("both are retired", || node.post(&retire, "").status == 200);
    decided(&node, "again", &claim("again")).ok();
    let mut told = Vec::new();
    eventually("it can tell", || {
        let url = format!("{}/v1/changes?from={from}", node.url);
        let reply = node.agent.get(url).call().unwrap();
        let is_open = reply.status() == 200;
        let lines = BufReader::new(reply.into_body().into_reader()).lines();
        let lines = lines.map(|line| line.unwrap().parse::<Value>().unwrap());
        told = Vec::from_iter(lines.filter(|it| it.get("resume").is_none()).take(1));
        is_open
    });
    assert!(told[0]["gap"]["reason"].to_string().contains("left out"), "{told:?}");
}
