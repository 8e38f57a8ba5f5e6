//! Read tokens, `wait` and `stale_seconds`.

use std::process::Command;
use std::time::Duration;

use meshrow_client::Update;
use meshrow_client::api::ChangeKind::{Delete, Insert};
use serde_json::{Value, json};

use crate::harness::{BINARY, Http, TestFleet, eventually};

fn read_token(node: &Http, params: &str, sql: &str) -> Value {
    let reply = node.query(params, sql);
    assert_eq!(reply.status, 200, "{}", reply.body);
    reply.body.lines().last().unwrap().parse::<Value>().unwrap()["eoq"]["token"].clone()
}

#[test]
fn the_token_of_a_query_covers_its_rows_and_those_that_were_absent() {
    let fleet = TestFleet::up(3, 1);
    let token = fleet.n(0).write("INSERT INTO items VALUES (1, 'a')").token();
    fleet.n(2).rows_after(&token, "SELECT 1");
    fleet.partition("n2").unwrap();
    let token = fleet.n(0).write("DELETE FROM items").token();
    let token = read_token(&fleet.n(1), &format!("after={token}"), "SELECT * FROM items");
    let after = format!("after={}&timeout=0.3", token.as_str().unwrap());
    fleet.n(2).query(&after, "SELECT * FROM items").refused(504, "token_timeout", "did not reach");
    fleet.n(2).write_with(&after, "DELETE FROM items").refused(
        504,
        "token_timeout",
        "did not reach",
    );
    assert_eq!(read_token(&fleet.n(1), "token=false", "SELECT 1"), Value::Null);

    fleet.kill("n1").unwrap();
    fleet.heal().unwrap();
    assert_eq!(fleet.n(2).rows_after(token.as_str().unwrap(), "SELECT * FROM items"), json!([]));
}

#[test]
fn a_wait_counts_every_member_and_names_those_that_lack_the_write() {
    let fleet = TestFleet::up(6, 3);
    let node = fleet.n(0);
    let wait = |token: &str, params: &str| node.get(&format!("/v1/wait?token={token}&{params}"));
    let token = node.write("INSERT INTO items VALUES (1, 'a')").token();
    assert_eq!(wait(&token, "timeout=60").ok()["missing"], json!([]));
    assert!(fleet.all().iter().all(|node| node.count() == 1));

    fleet.partition("n4").unwrap();
    let token = node.write("UPDATE items SET value = 'b'").token();
    assert_eq!(wait(&token, "except=n4&timeout=60").ok()["members"], 5);
    assert_eq!(wait(&token, "share=80%25&timeout=60").ok()["missing"], json!(["n4"]));
    let refusal = wait(&token, "timeout=4").refused(504, "token_timeout", "1 of 6 members");
    assert_eq!(refusal["missing"], json!(["n4"]));
    wait(&token, "except=n44").refused(400, "bad_request", "n44");
    wait(&token, "share=99").refused(400, "bad_request", "percentage");

    let cli = |args: &[&str]| {
        Command::new(BINARY).args(["wait", &token, "--url", &node.url]).args(args).output().unwrap()
    };
    let refused = cli(&["--timeout", "4"]);
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains(": n4"));
    fleet.heal().unwrap();
    assert!(
        String::from_utf8_lossy(&cli(&["--timeout", "60"]).stdout).starts_with("6 of 6 members")
    );
    assert_eq!(fleet.n(4).rows("SELECT value FROM items"), json!([["b"]]));
}

#[test]
fn a_node_that_is_cut_off_fails_max_stale_and_its_peers_do_not() {
    let fleet = TestFleet::up(3, 1);
    let is_fresh = |index| fleet.n(index).get("/v1/health?max_stale=3").status == 200;
    eventually("all are voters", || fleet.n(0).members().iter().all(|it| it["voter"] == true));
    eventually("all are fresh", || (0..3).all(is_fresh));
    fleet.partition("n2").unwrap();
    eventually("it is stale", || fleet.n(2).status()["stale_seconds"].as_f64() > Some(5.0));
    fleet.n(2).get("/v1/health?max_stale=5").refused(503, "not_ready", "stale");
    fleet.n(2).get("/v1/health").ok();
    eventually("the others are fresh", || (0..2).all(is_fresh));

    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    fleet.n(2).await_health();
    fleet.n(2).get("/v1/health?max_stale=3600").refused(503, "not_ready", "since it started");
    assert!(fleet.n(2).get("/metrics").body.to_lowercase().contains("meshrow_stale_seconds inf"));
    fleet.heal().unwrap();
    eventually("it is fresh again", || is_fresh(2));
}

#[test]
fn the_members_table_can_be_joined_and_followed_and_knows_nothing_on_a_stale_node() {
    const SERVED: &str = "SELECT i.id FROM items i JOIN meshrow_members m ON m.name = i.value
        WHERE m.alive IS NOT false ORDER BY i.id";
    let (fleet, runtime) = (TestFleet::up(3, 1), tokio::runtime::Runtime::new().unwrap());
    let node = fleet.n(0);
    eventually("all are voters", || node.members().iter().all(|it| it["voter"] == true));
    node.write("INSERT INTO items VALUES (0, 'n0'), (1, 'n1'), (2, 'n2'), (3, 'n9')").ok();
    eventually("all are listed", || node.rows(SERVED) == json!([[0], [1], [2]]));
    assert_eq!(node.write("DELETE FROM meshrow_members").status, 400);
    let mut served = meshrow_client::Client::new(&node.url).unwrap().subscribe(SERVED);
    let mut next = || {
        let update = async { tokio::time::timeout(Duration::from_secs(90), served.next()).await };
        runtime.block_on(update).unwrap().unwrap()
    };
    assert!(matches!(next(), Update::Reset { rows, .. } if rows.len() == 3));

    fleet.partition("n2").unwrap();
    let Update::Changes(changes) = next() else { panic!("the subscription began again") };
    assert_eq!((changes.len(), changes[0].kind, &changes[0].cells), (1, Delete, &vec![2.into()]));
    let liveness = "SELECT name, alive FROM meshrow_members ORDER BY name";
    assert_eq!(node.rows(liveness), json!([["n0", 1], ["n1", 1], ["n2", 0]]));
    let unknown = json!([["n0", null], ["n1", null], ["n2", null]]);
    eventually("the cut-off node cannot tell", || fleet.n(2).rows(liveness) == unknown);

    fleet.heal().unwrap();
    assert!(matches!(next(), Update::Changes(changes) if changes[0].kind == Insert));
    fleet.converge();
}

#[test]
fn a_node_counts_a_suspend_and_does_not_trust_force_while_a_former_voter_may_run() {
    let fleet = TestFleet::up(3, 1);
    let stale = |index| fleet.n(index).status()["stale_seconds"].as_f64();
    let is_fresh = |index| stale(index).is_some_and(|it| it < 3.0);
    eventually("all are voters", || fleet.n(2).members().iter().all(|it| it["voter"] == true));
    eventually("all are fresh", || (0..3).all(is_fresh));
    fleet.partition("n2").unwrap();
    // A process sees a suspend as a leap of the wall clock past the monotonic one.
    fleet.skew("n2", 600_000).unwrap();
    eventually("the suspend counts", || stale(2) > Some(600.0));

    fleet.n(2).post("/v1/members/n0/retire?force=true&gone=n1", "").ok();
    assert!(stale(2) > Some(600.0));
    assert!(fleet.n(2).status()["warnings"].to_string().contains("member retire n1"));
    eventually("the majority is fresh", || (0..2).all(is_fresh));
    fleet.kill("n0,n1").unwrap();
    fleet.n(2).post("/v1/members/n1/retire?force=true", "").ok();
    eventually("the survivor is fresh", || is_fresh(2));
}

#[test]
fn the_command_line_gives_and_takes_the_tokens_of_reads() {
    let fleet = TestFleet::up(3, 1);
    let cli = |index: usize, args: &[&str]| {
        let url = fleet.n(index).url;
        let output = Command::new(BINARY).args(args).args(["--url", &url]).output().unwrap();
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap())
    };
    fleet.partition("n2").unwrap();
    fleet.n(0).write("INSERT INTO items VALUES (1, 'a')").ok();
    let [_, token] = cli(0, &["query", "--print-token", "SELECT * FROM items"]);
    let watch = ["watch", "SELECT id FROM items", "--json", "--after", token.trim(), "--timeout"];
    assert_eq!(cli(2, &[&watch[..], &["1"]].concat())[0], "");

    fleet.heal().unwrap();
    fleet.n(2).rows_after(token.trim(), "SELECT 1");
    let mut shown = String::new();
    eventually("it shows the result", || {
        [shown, _] = cli(2, &[&watch[..], &["1"]].concat());
        !shown.is_empty()
    });
    let shown: Value = shown.parse().unwrap();
    assert_eq!(shown["rows"][0][1], json!([1]));
    fleet.n(1).rows_after(shown["token"].as_str().unwrap(), "SELECT 1");
    let top = ["watch", "SELECT id FROM items ORDER BY value LIMIT 1", "--incremental"];
    assert!(cli(2, &top)[1].contains("not incremental"));
}

#[test]
fn a_subscription_that_has_lost_its_node_does_not_look_current() {
    let (fleet, runtime) = (TestFleet::up(1, 1), tokio::runtime::Runtime::new().unwrap());
    let mut items = meshrow_client::Client::new(&fleet.n(0).url).unwrap().subscribe("SELECT 1");
    let progress = items.progress();
    assert!(progress.behind().is_some());
    runtime.block_on(items.next()).unwrap();
    eventually("it is current", || {
        let next = async { tokio::time::timeout(Duration::from_millis(50), items.next()).await };
        runtime.block_on(next).is_err() && progress.behind().is_none()
    });
    fleet.kill("n0").unwrap();
    assert!(matches!(runtime.block_on(items.next()).unwrap(), Update::Interrupted(_)));
    assert!(progress.behind().is_some());
}

#[test]
fn a_node_that_is_cut_off_never_calls_its_peers_dead() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    let tally = || node.rows("SELECT count(alive), sum(alive IS false) FROM meshrow_members");
    eventually("all are voters", || node.members().iter().all(|it| it["voter"] == true));
    eventually("all are alive", || tally() == json!([[3, 0]]));
    fleet.partition("n2").unwrap();
    eventually("it cannot tell", || {
        let tally = tally();
        assert_eq!(tally[0][1], 0);
        tally[0][0] == 0
    });
}

#[test]
fn every_route_refuses_a_parameter_that_it_does_not_know() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let manual = include_str!("../../../../docs/reference/http.md");
    let routes = manual.split('`').filter_map(|code| code.split_once(" /"));
    let routes = Vec::from_iter(routes.filter(|(method, _)| ["GET", "POST"].contains(method)));
    assert!(routes.len() > 25, "{routes:?}");
    for (method, path) in routes {
        let path = path.split('?').next().unwrap();
        let body = match path {
            "v1/transactions" | "v1/migrations" | "v1/subscriptions/several" => r#"["SELECT 1"]"#,
            "v1/queries" | "v1/subscriptions" => r#""SELECT 1""#,
            _ => "",
        };
        let path = format!("/{}?dry_run=true", path.replace(['{', '}', ' '], ""));
        let reply = if method == "GET" { node.get(&path) } else { node.post(&path, body) };
        assert!(reply.status == 400 && reply.body.contains("`dry_run`"), "{path}: {reply:?}");
    }
    node.get("/v1/health?max-stale=2").refused(400, "bad_request", "max_stale");
    node.get("/v1/health?gaps=10&max_queue=100").ok();
}

#[test]
fn wait_and_verify_leave_out_a_region_that_is_away() {
    let fleet = TestFleet::up(4, 2);
    let (node, region) = (fleet.n(0), fleet.node("n1").unwrap().region);
    eventually("it knows all", || node.members().len() == 4);
    fleet.kill("n1,n3").unwrap();
    let token = node.write("INSERT INTO items VALUES (1, 0)").token();
    let run = |args: &[&str]| {
        let mut command = std::process::Command::new(crate::harness::BINARY);
        let flags = ["--url", &node.url, "--except-region", &region];
        let output = command.args(args).args(flags).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let waited = run(&["wait", &token, "--timeout", "90"]);
    assert!(waited.starts_with("2 of 2 members can read it"), "{waited}");
    let verified = run(&["verify"]);
    assert!(verified.starts_with("identical on 2 nodes (2 members left out)"), "{verified}");
    let reply = node.get(&format!("/v1/verify?except_region={region}&except=n2")).ok();
    assert_eq!(reply["left_out"], serde_json::json!(["n1", "n2", "n3"]));
    node.get("/v1/verify?except_region=mars").refused(400, "bad_request", "not a member's region");
    assert!(run(&["verify", "--except", "n0,n2"]).contains("leaves out every member"));
}
