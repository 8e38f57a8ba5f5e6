//! SIGHUP, and the record in the log.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::grants::{As, TAIL, log_in, node_with_tokens};
use crate::harness::{BINARY, ITEMS, StopOnDrop, converges, eventually};
use crate::process::Process;

fn hang_up(node: &Process) {
    kill_process(node.pid(), Signal::HUP).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_token_loses_its_connections_and_a_bad_file_changes_nothing() {
    let (node, dir) = node_with_tokens();
    let [ops, proxy, agent, new] = ["ops", "proxy", "agent", "new"].map(|it| As(&node.http, it));
    let (_, removed_lines) = proxy.subscribe("SELECT host FROM routes");
    let (_, mut kept_lines) = agent.subscribe("SELECT host FROM routes");
    let (removed, kept) =
        (log_in(&node, "proxy").await.unwrap(), log_in(&node, "agent").await.unwrap());

    let path = dir.path().join("tokens");
    let tokens = fs::read_to_string(&path).unwrap().replace("proxy", "new");
    fs::write(&path, format!("{tokens}\nhalf a")).unwrap();
    hang_up(&node);
    eventually("status warns", || ops.get("/v1/status").body.contains("line 8 is not"));
    assert_eq!([&proxy, &new].map(|who| who.query("SELECT 1").status), [200, 401]);

    fs::write(&path, tokens).unwrap();
    hang_up(&node);
    assert!(removed_lines.last().unwrap().contains("has been removed"));
    eventually("the session ends", || removed.is_closed());
    assert_eq!([&proxy, &new].map(|who| who.query("SELECT 1").status), [401, 200]);
    assert!(log_in(&node, "proxy").await.is_err() && log_in(&node, "new").await.is_ok());
    eventually("the warning ends", || !ops.get("/v1/status").body.contains("reload"));

    kept.batch_execute("SELECT 1").await.unwrap();
    ops.write("UPDATE routes SET host = 'b.example'").ok();
    assert!(kept_lines.next().unwrap().contains("b.example"));
}

#[test]
fn a_stream_whose_token_is_removed_within_a_line_breaks_off_and_does_not_pass_for_whole() {
    let (node, dir) = node_with_tokens();
    let [ops, proxy] = ["ops", "proxy"].map(|it| As(&node.http, it));
    let request = node.http.agent.get(format!("{}/v1/changes", node.http.url));
    let reply = request.header("Authorization", format!("Bearer proxy{TAIL}")).call().unwrap();
    let mut lines = BufReader::new(reply.into_body().into_reader());
    // No socket's buffers hold this row.
    ops.write("INSERT INTO routes (id, host) VALUES (9, hex(zeroblob(15000000)))").ok();
    while lines.fill_buf().unwrap().last_chunk() != Some(&[b'0'; 100]) {
        lines.consume(lines.buffer().len());
    }
    let path = dir.path().join("tokens");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("proxy", "new")).unwrap();
    hang_up(&node);
    eventually("the token is gone", || proxy.query("SELECT 1").status == 401);
    assert!(lines.lines().any(|line| line.is_err()), "part of a row came as a line");
}

#[test]
fn a_secret_and_a_certificate_are_rotated_under_load_and_no_request_fails() {
    const OLD: &str = "the old secret of the fleet";
    const NEW: &str = "the new secret of the fleet";
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name).display().to_string();
    let pairs = [(); 3].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    fs::write(path("all"), String::from_iter(pairs.iter().map(|it| it.cert.pem()))).unwrap();
    let install = |step: usize, secrets: &str| {
        fs::write(path("secret"), secrets).unwrap();
        fs::write(path("cert"), pairs[step].cert.pem()).unwrap();
        fs::write(path("key"), pairs[step].signing_key.serialize_pem()).unwrap();
    };
    let run = |node: &Process, trusted: &str, args: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args(args).args(["--url", &node.http.url]).env("SSL_CERT_FILE", path(trusted));
        let (output, text) = (command.output().unwrap(), |it| String::from_utf8(it).unwrap());
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    };
    install(0, OLD);
    let flags =
        ["--secret-file", &path("secret"), "--tls-cert", &path("cert"), "--tls-key", &path("key")];
    assert!(
        crate::process::meshrow("init", path("a").as_ref(), &flags).status().unwrap().success()
    );
    let start = |name, more: &[&str]| {
        let node =
            Process::start(path(name).as_ref(), &[&flags[..], &["--name", name], more].concat());
        eventually("it answers", || run(&node, "all", &["query", "SELECT 1"]).is_ok());
        node
    };
    let first = start("a", &[]);
    run(&first, "all", &["exec", ITEMS]).unwrap();
    let seed = format!("--seed={}", first.peer);
    let nodes = [first, start("b", &[&seed]), start("c", &[&seed])];

    let (stop, written) = (AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for node in &nodes {
            scope.spawn(|| {
                while !stop.load(Relaxed) {
                    run(
                        node,
                        "all",
                        &["exec", "--strict", "INSERT INTO items VALUES (random(), 0)"],
                    )
                    .unwrap();
                    written.fetch_add(1, Relaxed);
                }
            });
        }
        for (step, secrets) in [(1, &*format!("{OLD}\n{NEW}")), (2, NEW)] {
            install(step, secrets);
            for node in &nodes {
                hang_up(node);
                eventually("it has the new files", || {
                    run(node, "cert", &["query", "SELECT 1"]).is_ok()
                });
                let before = written.load(Relaxed);
                eventually("writes go on", || written.load(Relaxed) > before + 9);
            }
        }
    });
    let all =
        format!("SELECT iif(count(*) = {}, 'whole', '') AS it FROM items", written.into_inner());
    for node in &nodes {
        converges("it has every write", || {
            run(node, "cert", &["query", &all]).unwrap().contains("whole")
        });
    }
    let late = Process::start(path("d").as_ref(), &[&seed, "--secret", OLD]);
    eventually("the old secret is refused", || late.http.get("/v1/health").body.contains("secret"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_record_says_who_asked_and_holds_no_secret_and_no_forged_line() {
    let (mut node, _dir) = node_with_tokens();
    let forgery = "CREATE TABLE \"\n{\"\"message\"\":\"\"reloaded\"\"}\" (k INT PRIMARY KEY)";
    As(&node.http, "ops").post("/v1/migrations?timeout=60", json!([forgery]));
    As(&node.http, "ops").post("/v1/members/nobody/retire", json!(null));
    assert!(log_in(&node, "a-mistyped-password").await.is_err());
    for _ in 0..100 {
        assert_eq!(As(&node.http, "guess").query("SELECT 1").status, 401);
    }
    node.terminate();
    let log = node.log.take().unwrap().join().unwrap();
    assert!(["private", TAIL, "mistyped"].iter().all(|secret| !log.contains(secret)), "{log}");
    let lines = serde_json::Deserializer::from_str(&log).into_iter::<Value>();
    let lines = Vec::from_iter(lines.map(Result::unwrap));
    let count = |fields: Value| {
        let has_all =
            |line: &&Value| fields.as_object().unwrap().iter().all(|it| line[it.0] == *it.1);
        lines.iter().filter(has_all).count()
    };
    assert_eq!(count(json!({"by": "ops", "request": "schema change"})), 2);
    assert_eq!(count(json!({"by": "ops", "request": "retirement", "subject": "nobody"})), 1);
    assert!(count(json!({"message": "changed the schema"})) > 0);
    assert_eq!(count(json!({"message": "failed login", "interface": "postgres"})), 1);
    assert!(count(json!({"message": "failed login", "interface": "http"})) >= 9);
    assert_eq!(count(json!({"message": "reloaded"})), 0);
}

#[test]
fn the_log_holds_no_constant_however_it_is_quoted() {
    let (mut node, _dir) = node_with_tokens();
    for ddl in
        ["a TEXT DEFAULT \"hunter2\"", "b TEXT DEFAULT hunter2", "c CHECK (c <> \"hunter2\")"]
    {
        let ddl = format!("ALTER TABLE routes ADD COLUMN {ddl}");
        As(&node.http, "ops").post("/v1/migrations?timeout=60", json!([ddl]));
    }
    node.terminate();
    let log = node.log.take().unwrap().join().unwrap();
    assert!(log.contains("ADD COLUMN a TEXT") && !log.contains("hunter2"), "{log}");
}

#[test]
fn the_log_holds_no_constant_of_a_refused_statement() {
    let (mut node, _dir) = node_with_tokens();
    for ddl in [
        "CREATE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT $$x, hunter2$$)",
        r"CREATE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT E'it\'s, hunter2')",
        "CREATE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT 'it's, hunter2')",
        "ALTER TABLE t ADD a TEXT DEFALT hunter2",
        "CREATE USER x PASSWORD \"hunter2\"",
    ] {
        assert_ne!(As(&node.http, "ops").post("/v1/migrations", json!([ddl])).status, 200);
    }
    node.terminate();
    let log = node.log.take().unwrap().join().unwrap();
    assert!(log.contains("CREATE TABLE t") && !log.contains("hunter2"), "{log}");
}

/// As behind a proxy, the connection has carried another token too, and so it stays open.
#[test]
fn a_request_that_began_before_its_token_was_removed_does_not_run() {
    let (node, dir) = node_with_tokens();
    let ops = As(&node.http, "ops");
    let begin = |(path, body): (&str, Value)| {
        let mut socket = TcpStream::connect(node.http.url.trim_start_matches("http://")).unwrap();
        let head = |who| format!("HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {who}{TAIL}\r\n");
        let (body, expect) = (body.to_string(), "Expect: 100-continue\r\nContent-Length");
        write!(socket, "GET /v1/members {}\r\n", head("prom")).unwrap();
        write!(socket, "POST {path} {}{expect}: {}\r\n\r\n", head("ops"), body.len()).unwrap();
        let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line.contains("100 Continue")).unwrap();
        move || {
            socket.write_all(body.as_bytes()).unwrap();
            let status = lines.find(|line| line.starts_with("HTTP/1.1")).unwrap();
            assert!(status.contains("401"), "{body}: {status}");
        }
    };
    let requests = [
        ("/v1/transactions", json!(["DELETE FROM routes"])),
        ("/v1/migrations", json!(["DROP TABLE health"])),
        ("/v1/queries", json!("SELECT * FROM certs")),
        ("/v1/subscriptions", json!("SELECT * FROM certs")),
    ]
    .map(begin);

    let path = dir.path().join("tokens");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("ops", "new")).unwrap();
    hang_up(&node);
    eventually("the token is gone", || ops.query("SELECT 1").status == 401);
    requests.into_iter().for_each(|mut finish| finish());
    assert!(As(&node.http, "new").query("SELECT host FROM routes").body.contains("a.example"));
}

#[test]
fn an_expired_certificate_gets_a_warning_and_no_reload_takes_one() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name).display().to_string();
    let install = |first_year, last_year| {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        [params.not_before, params.not_after] =
            [first_year, last_year].map(|it| rcgen::date_time_ymd(it, 1, 1));
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(path("cert"), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(path("key"), key.serialize_pem()).unwrap();
    };
    let status = |node: &Process| {
        let mut command = Command::new(BINARY);
        command.args(["status", "--json", "--url", &node.http.url]);
        String::from_utf8(command.env("SSL_CERT_FILE", path("good")).output().unwrap().stdout)
            .unwrap()
    };
    install(2000, 2001);
    let mut node = Process::start(
        path("a").as_ref(),
        &["--tls-cert", &path("cert"), "--tls-key", &path("key")],
    );
    install(2000, 4000);
    fs::copy(path("cert"), path("good")).unwrap();
    hang_up(&node);
    eventually("it has the good one", || status(&node).contains("ready"));
    assert!(!status(&node).contains("certificate"));
    for (years, words) in
        [((2000, 2002), "expired at 2002"), ((3000, 4000), "not valid before 3000")]
    {
        install(years.0, years.1);
        hang_up(&node);
        eventually("it keeps the good one, and says why", || status(&node).contains(words));
    }
    node.terminate();
    assert!(node.log.take().unwrap().join().unwrap().contains("`tls-cert` expired at 2001"));
}
