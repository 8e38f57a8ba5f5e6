//! Linearizable tables on real processes.

mod mixed;
mod sizes;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::grants::{As, node_with_tokens};
use crate::harness::{BINARY, Http, ITEMS, Reply, TestFleet, eventually, numbers};

const HOSTS: &str = "CREATE TABLE hosts (name TEXT PRIMARY KEY, app TEXT NOT NULL, ip TEXT UNIQUE, \
                     n INTEGER NOT NULL DEFAULT 0) WITH (consistency = 'linearizable')";
pub const BUMP: &str = "INSERT INTO hosts (name, app, n) VALUES ('counter', '', 1) \
                    ON CONFLICT (name) DO UPDATE SET n = n + 1 RETURNING n";

pub fn fleet(nodes: usize) -> TestFleet {
    with_hosts(TestFleet::up(nodes, 1))
}

pub fn with_hosts(fleet: TestFleet) -> TestFleet {
    let token = fleet.n(0).migrate(HOSTS).token();
    fleet.all().iter().for_each(|node| _ = node.rows_after(&token, "SELECT * FROM hosts"));
    decided(&fleet.n(0), "first", "DELETE FROM hosts").ok();
    fleet
}

/// Asks until the write is decided, as a client does while a leader is being chosen.
pub fn decided(node: &Http, key: &str, sql: &str) -> Reply {
    let mut reply = None;
    eventually("the write is decided", || {
        let status = reply.insert(node.write_keyed(key, "", sql)).status;
        !matches!(status, 500 | 503)
    });
    reply.unwrap()
}

fn current(node: &Http, sql: &str) -> Value {
    let mut reply = None;
    eventually("the read is current", || {
        reply.insert(node.query("level=linearizable", sql)).status != 503
    });
    reply.unwrap().rows()
}

pub fn returned(reply: &Reply) -> u64 {
    reply.ok()["results"][0]["rows"][0][0].as_u64().unwrap()
}

pub fn leader(fleet: &TestFleet) -> usize {
    fleet.n(0).status()["leader"].as_str().unwrap()[1..].parse().unwrap()
}

fn on_each<T: Send>(fleet: &TestFleet, work: impl Fn(usize, &Http) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let spawn = |(index, node)| scope.spawn(move || work(index, &node));
        let threads = Vec::from_iter(fleet.all().into_iter().enumerate().map(spawn));
        threads.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn one_of_the_nodes_that_claim_a_name_or_a_unique_value_gets_it() {
    let fleet = fleet(3);
    for round in 0..20 {
        let replies = on_each(&fleet, |index, node| {
            let (name, ip) = if round % 2 == 0 { (0, index) } else { (index, 0) };
            let row = format!("('{round}.{name}', '{index}', '{round}.{ip}')");
            let sql = format!("INSERT INTO hosts (name, app, ip) VALUES {row}");
            decided(node, &format!("{round}.{index}"), &sql)
        });
        let winner = replies.iter().position(|it| it.status == 200).unwrap();
        for (index, reply) in replies.iter().enumerate().filter(|it| it.0 != winner) {
            reply.refused(409, "constraint", "UNIQUE");
            // Whoever is refused can see why at once.
            let owner = format!("SELECT app FROM hosts WHERE name LIKE '{round}.%'");
            assert_eq!(fleet.n(index).rows(&owner), json!([[winner.to_string()]]));
        }
    }
    fleet.converge();
}

#[test]
fn a_counter_gives_each_number_once_and_a_key_counts_once_on_any_node() {
    let fleet = fleet(3);
    let bump = |index, node: &Http| {
        Vec::from_iter((0..50).map(|at| returned(&decided(node, &format!("{index}.{at}"), BUMP))))
    };
    let numbers = on_each(&fleet, bump);
    assert_eq!(on_each(&fleet, |index, node| bump((index + 1) % 3, node))[0], numbers[1]);
    let mut numbers = numbers.concat();
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(1..=150));
    assert_eq!(current(&fleet.n(2), "SELECT n FROM hosts"), json!([[150]]));
    decided(&fleet.n(1), "0.0", "DELETE FROM hosts").refused(409, "conflict", "other statements");
    decided(&fleet.n(1), "forget", "DELETE FROM meshrow_outcomes").refused(
        400,
        "forbidden",
        "only nodes",
    );
}

#[test]
fn a_transaction_on_both_kinds_of_table_takes_effect_whole_or_not_at_all() {
    let fleet = fleet(3);
    let claim = |node: usize, id: u64| {
        let item = format!("INSERT INTO items VALUES ({id}, 'claimed')");
        let host = "INSERT INTO hosts (name, app) VALUES ('a', 'b')";
        fleet.n(node).post("/v1/transactions", json!([item, host]))
    };
    let token = claim(1, 1).token();
    claim(2, 2).refused(409, "constraint", "UNIQUE");
    let both = "SELECT id, name FROM items, hosts";
    assert_eq!(fleet.n(0).rows_after(&token, both), json!([[1, "a"]]));
    // The leader sees the plain writes that the sender had made.
    fleet.n(2).write("UPDATE items SET value = 'moved'").ok();
    fleet.n(2).write("UPDATE hosts SET app = (SELECT value FROM items)").ok();
    assert_eq!(current(&fleet.n(1), "SELECT app FROM hosts"), json!([["moved"]]));
    fleet.n(0).post(&format!("/v1/undo/{token}"), "").refused(400, "forbidden", "linearizable");
    fleet.converge();
}

#[test]
fn a_token_covers_the_plain_rows_that_its_transaction_read_on_the_leader() {
    let fleet = fleet(3);
    let (leading, other) = (fleet.n(leader(&fleet)), fleet.n((leader(&fleet) + 1) % 3));
    decided(&other, "0", BUMP).ok();
    let copy = "UPDATE hosts SET n = (SELECT count(*) FROM items) RETURNING n";
    for round in 1..=3 {
        let rows = format!("SELECT i + {round} * 1000000, randomblob(100) FROM n");
        leading.write(&format!("{} INSERT INTO items {rows}", numbers(50_000))).ok();
        let reply = decided(&other, &round.to_string(), copy);
        let shown = other.rows_after(&reply.token(), "SELECT count(*) FROM items");
        assert!(shown[0][0].as_u64().unwrap() >= returned(&reply), "{shown} after {reply:?}");
    }
}

#[test]
fn a_schema_file_a_live_query_and_the_feed_work_on_such_a_table() {
    let fleet = fleet(3);
    let (node, file) = (fleet.n(1), format!("{ITEMS}; {}", HOSTS.replace("0)", "0, note)")));
    crate::schema_files::apply(&node, &file).unwrap();
    let cursor = crate::history::cursor_of(&node);
    let (_, mut events) =
        crate::live::open(&node, "/v1/subscriptions", Some("SELECT name, note FROM hosts"));
    events.find(|it| it.get("eoq").is_some()).unwrap();
    decided(&node, "1", "INSERT INTO hosts (name, app, ip, note) VALUES ('a', '', 'x', 1)").ok();
    decided(&fleet.n(2), "2", "INSERT INTO hosts (name, app, ip) VALUES ('b', '', 'x')").refused(
        409,
        "constraint",
        "hosts.ip",
    );
    assert_eq!(events.next().unwrap()["change"][2], json!(["a", 1]));
    let mut lines = crate::history::feed_lines(&node, &format!("from={cursor}"));
    let row = lines.find(|it| it["row"]["table"] == "hosts").unwrap();
    assert_eq!(row["row"]["key"], json!({"name": "a"}));
}

#[test]
fn claims_outlive_their_leader_and_the_whole_fleet() {
    let fleet = fleet(3);
    assert_eq!(returned(&decided(&fleet.n(1), "1", BUMP)), 1);
    let leader = leader(&fleet);
    fleet.kill(&format!("n{leader}")).unwrap();
    let other = fleet.n((leader + 1) % 3);
    assert_eq!(returned(&decided(&other, "2", BUMP)), 2);
    for node in fleet.nodes().unwrap().iter().filter(|it| it.name != format!("n{leader}")) {
        fleet.kill(&node.name).unwrap();
    }
    (0..3).for_each(|index| _ = fleet.start(&format!("n{index}")).unwrap());
    fleet.all().iter().for_each(Http::await_health);
    assert_eq!(returned(&decided(&fleet.n(leader), "2", BUMP)), 2);
    assert_eq!(returned(&decided(&fleet.n(leader), "3", BUMP)), 3);
    fleet.converge();
}

#[test]
fn a_minority_refuses_claims_and_current_reads_and_goes_on_with_the_rest() {
    let fleet = fleet(3);
    let node = fleet.n(leader(&fleet));
    for name in
        (0..3).filter(|it| *it != leader(&fleet)).map(|it| format!("n{it}")).collect::<Vec<_>>()
    {
        fleet.kill(&name).unwrap();
    }
    eventually("it knows that it is alone", || node.write(BUMP).status == 503);
    let began = Instant::now();
    node.write(BUMP).refused(503, "no_majority", "nothing was written");
    assert!(began.elapsed() < Duration::from_secs(10));
    node.query("level=linearizable", "SELECT * FROM hosts").refused(503, "no_majority", "");
    node.write("INSERT INTO items VALUES (1, 1)").ok();
    assert_eq!(node.rows("SELECT count(*) FROM hosts"), json!([[0]]));
}

#[test]
fn a_write_that_counts_the_rows_of_a_claim_needs_the_leader() {
    let fleet = fleet(3);
    let token = fleet.n(2).migrate("CREATE VIEW apps AS SELECT app FROM hosts").token();
    fleet.n(2).rows_after(&token, "SELECT 1");
    decided(&fleet.n(2), "1", "INSERT INTO hosts (name, app) VALUES ('a', 'mine')").ok();
    let guarded = |source: &str| {
        let guard = format!("SELECT 1 FROM {source} WHERE app = 'mine'");
        let sql = json!([{"query": guard, "expect_rows": 1}, "REPLACE INTO items VALUES (1, 1)"]);
        fleet.n(2).post("/v1/transactions", sql)
    };
    eventually("it passes", || guarded("hosts").status == 200);
    fleet.partition("n2").unwrap();
    decided(&fleet.n(0), "2", "UPDATE hosts SET app = 'theirs'").ok();
    assert!(["hosts", "apps"].iter().all(|it| matches!(guarded(it).status, 500 | 503)));
    fleet.heal().unwrap();
    eventually("it misses", || guarded("apps").status == 409);
}

#[test]
fn a_node_that_has_missed_the_first_such_table_gives_no_old_row_at_that_level() {
    let fleet = TestFleet::up(3, 1);
    let (node, read) = (fleet.n(0), "SELECT value FROM items");
    fleet.n(2).rows_after(&node.write("INSERT INTO items VALUES (1, 'old')").token(), read);
    assert_eq!(current(&fleet.n(2), read), json!([["old"]]));
    fleet.partition("n2").unwrap();
    let anew = "CREATE TABLE items (id INT PRIMARY KEY, value) WITH (consistency = 'linearizable')";
    node.migrate("DROP TABLE items").ok();
    node.migrate(anew).ok();
    decided(&node, "1", "INSERT INTO items VALUES (1, 'new')").ok();
    fleet.n(2).query("level=linearizable", read).refused(503, "no_majority", "");
    fleet.heal().unwrap();
    assert_eq!(current(&fleet.n(2), read), json!([["new"]]));
}

#[test]
fn a_lone_node_leads_until_the_last_such_table_is_dropped() {
    let fleet = fleet(1);
    let node = fleet.n(0);
    assert_eq!(returned(&decided(&node, "1", BUMP)), 1);
    node.migrate("ALTER TABLE hosts ADD note TEXT").ok();
    node.write("UPDATE hosts SET note = 'x', ip = 'x'").ok();
    node.write("INSERT INTO hosts (name, app, ip) VALUES ('b', '', 'x')").refused(
        409,
        "constraint",
        "hosts.ip",
    );
    node.migrate("DROP TABLE hosts").ok();
    node.write("INSERT INTO items VALUES (1, 1)").ok();
    eventually("the term ends", || node.status()["leader"].is_null());
    node.migrate(HOSTS).ok();
    assert_eq!(returned(&decided(&node, "2", BUMP)), 1);
}

fn lock(node: &Http, args: &str, script: &str) -> Child {
    let mut command = Command::new(BINARY);
    command.args(["lock", "deploy", "--url", &node.url]).args(args.split_whitespace());
    command.args(["--", "sh", "-c", script]).stdout(Stdio::piped()).spawn().unwrap()
}

/// A holder whose command has a child of its own. Gives its fence too.
fn holder(node: &Http, ttl: u32) -> (Child, u64) {
    let mut holder =
        lock(node, &format!("--ttl {ttl} --wait 90"), "sleep 300 & echo $MESHROW_FENCE; wait");
    let mut fence = String::new();
    BufReader::new(holder.stdout.as_mut().unwrap()).read_line(&mut fence).unwrap();
    (holder, fence.trim().parse().unwrap())
}

#[test]
fn a_lock_needs_only_most_voters_on_strict_nodes_too() {
    let fleet = TestFleet::up_with(3, 1, &["--strict"]);
    let run = || lock(&fleet.n(0), "--wait 30", "true").wait().unwrap().code();
    crate::members::await_voters(&fleet, 3);
    fleet.kill("n2").unwrap();
    // The first creates the table. With no time to wait, it has only one try at that.
    assert_eq!(lock(&fleet.n(0), "", "true").wait().unwrap().code(), Some(0));
    assert_eq!(run(), Some(0));
}

#[test]
fn a_fleets_first_locks_can_start_together() {
    for _ in 0..3 {
        let fleet = TestFleet::up(3, 1);
        let all = Vec::from_iter((0..12).map(|at| lock(&fleet.n(at % 2), "--wait 90", "true")));
        all.into_iter().for_each(|mut it| assert_eq!(it.wait().unwrap().code(), Some(0)));
    }
}

#[test]
fn commands_under_one_lock_take_turns_with_rising_fences() {
    let (fleet, dir) = (TestFleet::up(3, 1), tempfile::tempdir().unwrap());
    let log = dir.path().join("log");
    let script = format!(
        "exec >> {}; echo $MESHROW_FENCE; sleep 0.3; echo $MESHROW_FENCE; exit 3",
        log.display()
    );
    let statuses =
        on_each(&fleet, |_, node| lock(node, "--ttl 60 --wait 90", &script).wait().unwrap().code());
    assert_eq!(statuses, [Some(3); 3]);
    let fences = std::fs::read_to_string(log).unwrap();
    let fences = Vec::from_iter(fences.lines().map(|it| it.parse::<u64>().unwrap()));
    assert!(
        fences.is_sorted() && fences.chunk_by(|a, b| a == b).map(<[_]>::len).eq([2; 3]),
        "{fences:?}"
    );
}

#[test]
fn a_killed_holder_takes_its_command_along_and_its_lock_runs_out() {
    let fleet = fleet(1);
    let (mut holder, fence) = holder(&fleet.n(0), 9);
    assert_eq!(lock(&fleet.n(0), "", "true").wait().unwrap().code(), Some(75));
    holder.kill().unwrap();
    // The output ends only when all that share it have gone.
    let killed = Instant::now();
    holder.wait_with_output().unwrap();
    assert!(killed.elapsed() < Duration::from_secs(200));
    let next = lock(&fleet.n(0), "", &format!("test $MESHROW_FENCE -gt {fence}"));
    assert_eq!(next.wait_with_output().unwrap().status.code(), Some(0));
    assert!(killed.elapsed() >= Duration::from_secs(9));
}

#[test]
fn ctrl_z_does_not_take_a_lock_from_its_running_command() {
    let fleet = fleet(1);
    let (mut holder, _) = holder(&fleet.n(0), 30);
    kill_process(Pid::from_child(&holder), Signal::TSTP).unwrap();
    let second = lock(&fleet.n(0), "", "true").wait().unwrap();
    holder.kill().and_then(|()| holder.wait()).unwrap();
    assert_eq!(second.code(), Some(75));
}

#[test]
fn no_lock_is_taken_in_a_plain_table() {
    let fleet = TestFleet::up(1, 1);
    let columns = "name TEXT PRIMARY KEY, holder TEXT, fence INT, ttl INT, renewals INT";
    fleet.n(0).migrate(&format!("CREATE TABLE meshrow_locks ({columns})")).ok();
    let output = lock(&fleet.n(0), "", "echo ran").wait_with_output().unwrap();
    assert_eq!((output.status.code(), &*output.stdout), (Some(1), &b""[..]));
}

#[test]
fn an_import_replaces_no_row_that_only_shares_a_unique_value() {
    let (fleet, dir) = (fleet(1), tempfile::tempdir().unwrap());
    let (node, file) = (fleet.n(0), dir.path().join("hosts.csv"));
    decided(&node, "1", "INSERT INTO hosts (name, app, ip) VALUES ('a', 'mine', 'x')").ok();
    for (row, is_taken, app) in [("b,other,x", false, "mine"), ("a,new,x", true, "new")] {
        std::fs::write(&file, format!("name,app,ip\n{row}\n")).unwrap();
        let mut import = Command::new(BINARY);
        let output = import.args(["import", "--replace", "--url", &node.url]).arg(&file).output();
        assert_eq!(output.as_ref().unwrap().status.success(), is_taken, "{output:?}");
        assert_eq!(current(&node, "SELECT name, app FROM hosts"), json!([["a", app]]));
    }
}

#[test]
fn a_holder_that_is_cut_off_kills_its_command_before_the_next_one_starts() {
    let fleet = fleet(3);
    let (leader, dir) = (leader(&fleet), tempfile::tempdir().unwrap());
    let log = dir.path().join("log");
    let script = |text| {
        format!(
            "for i in $(seq {text}); do echo $MESHROW_FENCE >> {}; sleep 0.1; done",
            log.display()
        )
    };
    let mut first = lock(&fleet.n(leader), "--ttl 9 --wait 90", &script(3000));
    eventually("it runs", || log.exists());
    fleet.partition(&format!("n{leader}")).unwrap();
    let second =
        lock(&fleet.n((leader + 1) % 3), "--ttl 60 --wait 90", &script(10)).wait().unwrap();
    assert_eq!((first.wait().unwrap().code(), second.code()), (Some(75), Some(0)));
    let fences = std::fs::read_to_string(log).unwrap();
    assert!(
        fences.lines().is_sorted() && fences.lines().next() != fences.lines().last(),
        "{fences}"
    );
}

#[test]
fn the_manuals_examples_run() {
    let (fleet, dir) = (fleet(3), tempfile::tempdir().unwrap());
    let page = include_str!("../../../../docs/using/linearizable.md");
    let blocks = page.split("```sh\n").skip(1).map(|it| it.split("```").next().unwrap());
    let script = format!(
        "meshrow() {{ '{BINARY}' \"$@\"; }}; ln -s \"$(command -v env)\" renew-certificate\n{}",
        String::from_iter(blocks)
    );
    let mut shell = Command::new("sh");
    let output = shell
        .args(["-ec", &script])
        .env("MESHROW_URL", fleet.n(1).url)
        .current_dir(&dir)
        .output()
        .unwrap();
    assert!(
        output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains("MESHROW_FENCE="),
        "{output:?}"
    );
    assert_eq!(
        current(&fleet.n(2), "SELECT n, image FROM releases, targets"),
        json!([[1, "shop:1"]])
    );
}

#[test]
fn a_dump_or_a_backup_brings_its_unique_values_to_another_fleet() {
    let (source, dir) = (fleet(1), tempfile::tempdir().unwrap());
    decided(&source.n(0), "1", "INSERT INTO hosts (name, app, ip) VALUES ('a', '', 'x')").ok();
    for save in ["$0 dump --url $1 > file", "rm file; $0 backup --url $1 file"] {
        let (target, mut shell) = (TestFleet::up(1, 1), Command::new("sh"));
        let script = format!("{save}; $0 import --url $2 file");
        shell.args(["-ec", &script, BINARY, &source.n(0).url, &target.n(0).url]);
        let output = shell.current_dir(&dir).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let second = "INSERT INTO hosts (name, app, ip) VALUES ('b', '', 'x')";
        decided(&target.n(0), "1", second).refused(409, "constraint", "hosts.ip");
    }
}

#[test]
fn a_dump_has_no_saved_result_of_a_row_that_is_gone() {
    let fleet = fleet(1);
    let insert = "INSERT INTO hosts (name, app, ip) VALUES ('a', 'secret', 'x') RETURNING app";
    decided(&fleet.n(0), "1", insert).ok();
    decided(&fleet.n(0), "2", "DELETE FROM hosts").ok();
    for format in ["sqlite", "postgres"] {
        let words = ["dump", "--format", format, "--url", &fleet.n(0).url];
        let dump = Command::new(BINARY).args(words).output().unwrap().stdout;
        let dump = String::from_utf8(dump).unwrap().to_lowercase();
        assert!(dump.contains("hosts") && !dump.contains("meshrow_outcomes"), "{dump}");
        assert!(!dump.contains("736563726574"), "{dump}");
    }
}

#[test]
fn an_import_of_wide_rows_keeps_within_the_leaders_limit() {
    let (fleet, dir) = (fleet(1), tempfile::tempdir().unwrap());
    let path = dir.path().join("wide.db");
    let rows = "SELECT i, printf('%.*c', iif(i % 100, 10000, 900000), 'x') FROM n";
    let fill = format!("{} INSERT INTO hosts {rows}", numbers(300));
    let file = rusqlite::Connection::open(&path).unwrap();
    file.execute_batch(&format!("CREATE TABLE hosts (name TEXT PRIMARY KEY, app TEXT); {fill}"))
        .unwrap();
    let mut import = Command::new(BINARY);
    let output = import.args(["import", "--url", &fleet.n(0).url]).arg(&path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let sizes = current(&fleet.n(0), "SELECT count(*), sum(length(app)) FROM hosts");
    assert_eq!(sizes, json!([[300, 297 * 10_000 + 3 * 900_000]]));
}

#[test]
fn the_leader_keeps_to_the_senders_grants_and_inserts_no_row_of_a_lease() {
    let (node, _dir) = node_with_tokens();
    let (ops, agent) = (As(&node.http, "ops"), As(&node.http, "agent"));
    let health =
        "CREATE TABLE health (id INT PRIMARY KEY, state) WITH (consistency = 'linearizable')";
    let leased =
        "CREATE TABLE up (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)";
    ops.post(
        "/v1/migrations?timeout=60",
        json!(["DROP VIEW hosts", "DROP TABLE health", health, HOSTS, leased]),
    )
    .ok();
    eventually("there is a leader", || {
        agent.write("REPLACE INTO health VALUES (1, 'up')").status == 200
    });
    agent.write(BUMP).refused(403, "forbidden", "hosts");
    agent.write("UPDATE health SET state = (SELECT key FROM certs)").refused(
        403,
        "forbidden",
        "certs",
    );
    let four = "INSERT INTO health (id) VALUES (2), (3), (4), (5)";
    assert_ne!(agent.write(four).status, 200);
    agent.query("SELECT * FROM meshrow_outcomes").refused(403, "forbidden", "");

    let lease = ops.post("/v1/leases", json!({"ttl": 60})).ok()["id"].clone();
    let both = json!([["INSERT INTO up VALUES (?)", [lease]], BUMP]);
    ops.post("/v1/transactions", both).refused(400, "forbidden", "a lease's rows");
    let counts =
        "SELECT (SELECT count(*) FROM up), (SELECT count(*) FROM hosts), count(*) FROM health";
    assert_eq!(ops.query(counts).rows(), json!([[0, 0, 1]]));
}

#[test]
fn known_issue_two_spellings_of_one_json_value_are_both_claimed() {
    let fleet = fleet(1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE docs (id INT PRIMARY KEY, body JSON UNIQUE) WITH (consistency = 'linearizable')").ok();
    for (id, body) in [(1, "[1,2]"), (2, "[1, 2]")] {
        decided(&node, body, &format!("INSERT INTO docs VALUES ({id}, '{body}')")).ok();
    }
    assert_eq!(node.rows("SELECT count(*), count(DISTINCT json(body)) FROM docs"), json!([[2, 1]]));
}
