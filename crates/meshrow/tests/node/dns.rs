//! The DNS port of real nodes. `meshrow-dns` tests what the answers hold.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::process::Command;
use std::time::Duration;

use domain::base::iana::Rcode;
use domain::base::{Message, MessageBuilder, Name, Rtype};
use domain::rdata::A;
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{eventually, numbers};
use crate::process::{Process, any_peer_port, meshrow};

const SCHEMA: &str = "CREATE TABLE hosts (id INT PRIMARY KEY, service TEXT, ip TEXT);
    CREATE VIEW dns_records AS SELECT service || '.fleet' AS name, 'A' AS type, ip AS value, 5 AS ttl FROM hosts";

struct Server {
    node: Process,
    address: SocketAddr,
    dir: TempDir,
}

fn question(name: &str) -> Vec<u8> {
    let mut message = MessageBuilder::new_vec().question();
    message.push((Name::vec_from_str(name).unwrap(), Rtype::A)).unwrap();
    message.finish()
}

/// The code, whether it is cut, and the addresses in order.
fn read(reply: &[u8]) -> (Rcode, bool, Vec<String>) {
    let reply = Message::from_octets(reply).unwrap();
    let records = reply.answer().unwrap().limit_to::<A>();
    let mut addresses = Vec::from_iter(records.map(|it| it.unwrap().data().to_string()));
    addresses.sort();
    (reply.header().rcode(), reply.header().tc(), addresses)
}

impl Server {
    fn start() -> Self {
        Self::start_with(&[])
    }

    fn start_with(args: &[&str]) -> Self {
        let (dir, address) = (tempfile::tempdir().unwrap(), any_peer_port().replace(":0", ":5353"));
        let node = Process::start(dir.path(), &[&["--dns", &address], args].concat());
        node.http.await_health();
        Self { node, address: address.parse().unwrap(), dir }
    }

    fn ask(&self, name: &str) -> (Rcode, bool, Vec<String>) {
        let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 2000]);
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.connect(self.address).and_then(|()| socket.send(&question(name))).unwrap();
        let length = socket.recv(&mut reply).unwrap();
        read(&reply[..length])
    }

    fn await_addresses(&self, name: &str, addresses: &[&str]) {
        eventually(&format!("{name} has {addresses:?}"), || self.ask(name).2 == addresses);
    }

    fn await_warning(&self, words: &str) {
        eventually(words, || self.node.http.status()["warnings"].to_string().contains(words));
    }
}

#[test]
fn answers_follow_the_rows_and_the_schema_and_status_says_what_is_amiss() {
    let server = Server::start();
    let node = &server.node.http;
    server.await_warning("no such table: dns_records");
    assert_eq!(server.ask("web.fleet").0, Rcode::SERVFAIL);
    node.migrate(SCHEMA).ok();
    eventually("it reads the view", || server.ask("web.fleet").0 == Rcode::NXDOMAIN);
    node.write("INSERT INTO hosts VALUES (1, 'web', '10.0.0.1'), (2, 'web', 'ten')").ok();
    server.await_addresses("WEB.fleet", &["10.0.0.1"]);
    server.await_warning(r#"skips 1 of the rows of dns_records: \"web.fleet\" has a bad value"#);
    node.write("UPDATE hosts SET ip = '10.0.0.2' WHERE id = 2").ok();
    server.await_addresses("web.fleet", &["10.0.0.1", "10.0.0.2"]);
    assert_eq!(node.status()["warnings"], json!([]));
    node.write("DELETE FROM hosts WHERE id = 1").ok();
    server.await_addresses("web.fleet", &["10.0.0.2"]);
    node.migrate("DROP VIEW dns_records").ok();
    eventually("it fails again", || server.ask("web.fleet").0 == Rcode::SERVFAIL);
}

#[test]
fn no_answer_shows_part_of_a_transaction_and_tcp_carries_what_udp_cuts() {
    let server = Server::start();
    let node = &server.node.http;
    node.migrate(SCHEMA).ok();
    let ip = |net: u32| format!("printf('10.{net}.%d.%d', id / 256, id % 256)");
    let ids = "(SELECT i AS id FROM n)";
    node.write(&format!(
        "{} INSERT INTO hosts SELECT id, 'web', {} FROM {ids}",
        numbers(2000),
        ip(0)
    ))
    .ok();
    eventually("UDP is cut", || server.ask("web.fleet").1);
    let mut stream = TcpStream::connect(server.address).unwrap();
    let mut network = || {
        let (request, mut length) = (question("web.fleet"), [0; 2]);
        stream.write_all(&[&[0, request.len() as u8][..], &request].concat()).unwrap();
        stream.read_exact(&mut length).unwrap();
        let mut reply = vec![0; u16::from_be_bytes(length).into()];
        stream.read_exact(&mut reply).unwrap();
        let (_, is_cut, addresses) = read(&reply);
        let mut networks = Vec::from_iter(addresses.iter().map(|it| it.split('.').nth(1).unwrap()));
        networks.dedup();
        assert_eq!((is_cut, addresses.len(), networks.len()), (false, 2000, 1));
        networks[0].parse::<u32>().unwrap()
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (1..=40).for_each(|net| {
                drop(node.write(&format!("UPDATE hosts SET ip = {}", ip(net))).ok())
            })
        });
        let mut last = 0;
        while !writer.is_finished() {
            let now = network();
            assert!(std::mem::replace(&mut last, now) <= now);
        }
    });
    eventually("the last write shows", || network() == 40);
}

#[test]
fn a_node_that_answers_no_query_answers_no_question() {
    let mut server = Server::start();
    server.node.http.migrate(SCHEMA).ok();
    server.node.http.write("INSERT INTO hosts VALUES (1, 'web', '10.0.0.1')").ok();
    let secret = server.dir.path().join("secret");
    let join = ["--seed", &server.node.peer, "--secret-file", secret.to_str().unwrap()];
    let (dir, address) = (tempfile::tempdir().unwrap(), any_peer_port().replace(":0", ":5354"));
    let args = [&join[..], &["--dns", &address, "--name=second"]].concat();
    rustix::process::kill_process(server.node.pid(), rustix::process::Signal::STOP).unwrap();
    let second = Process::start(dir.path(), &args);
    server.address = address.parse().unwrap();
    second.http.query("", "SELECT 1").refused(503, "not_ready", "");
    assert_eq!(server.ask("web.fleet").0, Rcode::SERVFAIL);
    rustix::process::kill_process(server.node.pid(), rustix::process::Signal::CONT).unwrap();
    server.await_addresses("web.fleet", &["10.0.0.1"]);
}

#[test]
fn a_port_that_is_taken_stops_the_start() {
    let (taken, dir) = (UdpSocket::bind(any_peer_port()).unwrap(), tempfile::tempdir().unwrap());
    let address = taken.local_addr().unwrap().to_string();
    let output = meshrow("node", dir.path(), &["--dns", &address]).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("cannot listen for DNS"), "{error}");
}

#[test]
#[ignore = "needs dig"]
fn dig_reads_each_type() {
    let server = Server::start();
    let node = &server.node.http;
    node.migrate(
        "CREATE TABLE dns_records (name, type, value, ttl, PRIMARY KEY (name, type, value))",
    )
    .ok();
    let records = [
        ("A", "10.0.0.1"),
        ("AAAA", "fd00::1"),
        ("SRV", "1 2 80 web.fleet."),
        ("TXT", r#""a b" "c""#),
    ];
    for (kind, value) in records {
        node.write(&format!(
            "INSERT INTO dns_records VALUES ('web.fleet', '{kind}', '{value}', 5)"
        ))
        .ok();
        for way in ["+notcp", "+tcp"] {
            let at = format!("@{}", server.address.ip());
            eventually(&format!("dig {way} has {value}"), || {
                let output = Command::new("dig")
                    .args([&at, "-p5353", "+short", way, "web.fleet", kind])
                    .output();
                output.unwrap().stdout == format!("{value}\n").as_bytes()
            });
        }
    }
}

#[test]
fn a_follower_answers_from_its_upstreams_rows() {
    let dir = tempfile::tempdir().unwrap();
    let member = Process::start(dir.path(), &[]);
    member.http.await_health();
    let (dir, address) = (tempfile::tempdir().unwrap(), any_peer_port().replace(":0", ":5353"));
    let node = Process::start(dir.path(), &["--dns", &address, "--follow", &member.http.url]);
    let server = Server { node, address: address.parse().unwrap(), dir };
    member.http.migrate(SCHEMA).ok();
    member.http.write("INSERT INTO hosts VALUES (1, 'web', '10.0.0.1')").ok();
    server.await_addresses("web.fleet", &["10.0.0.1"]);
    member.http.write("UPDATE hosts SET ip = '10.0.0.2'").ok();
    server.await_addresses("web.fleet", &["10.0.0.2"]);
}

#[test]
fn a_zone_that_outgrows_the_memory_budget_is_given_up_until_it_has_shrunk() {
    let server = Server::start_with(&["--memory-mb", "256"]);
    let node = &server.node.http;
    node.migrate(
        &format!("{SCHEMA} UNION ALL SELECT id || '.large', 'TXT', text, 5 FROM texts").replace(
            "CREATE VIEW",
            "CREATE TABLE texts (id INT PRIMARY KEY, text TEXT); CREATE VIEW",
        ),
    )
    .ok();
    node.write("INSERT INTO hosts VALUES (1, 'web', '10.0.0.1')").ok();
    server.await_addresses("web.fleet", &["10.0.0.1"]);
    let text = vec!["x".repeat(250); 240].join(" ");
    for lot in 0..100 {
        let insert =
            format!("{} INSERT INTO texts SELECT {lot} * 20 + i, '{text}' FROM n", numbers(20));
        eventually("it takes the rows", || node.write(&insert).status == 200);
    }
    server.await_warning("40% of the memory budget");
    assert_eq!(server.ask("web.fleet").0, Rcode::SERVFAIL);
    for lot in 1..=100 {
        let delete = format!("DELETE FROM texts WHERE id <= {lot} * 20");
        eventually("it takes the delete", || node.write(&delete).status == 200);
    }
    server.await_addresses("web.fleet", &["10.0.0.1"]);
}

#[test]
fn a_zone_within_its_limit_answers_while_all_of_it_is_replaced() {
    let server = Server::start_with(&["--memory-mb", "256"]);
    let node = &server.node.http;
    // About 23% of the budget.
    let view = |ttl| {
        format!(
            "CREATE VIEW dns_records (name, type, value, ttl) AS SELECT id || '.large', 'TXT', text, {ttl} \
             FROM texts UNION ALL SELECT 'web.fleet', 'A', '10.0.0.{ttl}', 5 WHERE 1000 IN (SELECT id FROM texts)"
        )
    };
    node.migrate(&format!("CREATE TABLE texts (id INT PRIMARY KEY, text TEXT); {}", view(1))).ok();
    let text = vec!["x".repeat(250); 240].join(" ");
    for lot in 0..50 {
        let insert =
            format!("{} INSERT INTO texts SELECT {lot} * 20 + i, '{text}' FROM n", numbers(20));
        eventually("it takes the rows", || node.write(&insert).status == 200);
    }
    server.await_addresses("web.fleet", &["10.0.0.1"]);
    std::thread::scope(|scope| {
        scope.spawn(|| node.migrate(&format!("DROP VIEW dns_records; {}", view(2))).ok());
        eventually("the new zone answers", || {
            let (code, _, addresses) = server.ask("web.fleet");
            assert_eq!(code, Rcode::NOERROR);
            addresses == ["10.0.0.2"]
        });
    });
}

#[test]
fn clients_heavy_subscriptions_leave_room_for_the_zone() {
    let server = Server::start_with(&["--memory-mb", "256"]);
    let http = &server.node.http;
    http.migrate(&format!("{SCHEMA}; CREATE TABLE scores (id INT PRIMARY KEY, points INT)")).ok();
    http.write(&format!("{} INSERT INTO scores SELECT i, i % 999 FROM n", numbers(100_000))).ok();
    http.write("INSERT INTO hosts VALUES (0, 'old', '10.0.0.1')").ok();
    server.await_addresses("old.fleet", &["10.0.0.1"]);
    let follow = |limit| {
        let sql =
            format!("SELECT points, count(*) FROM scores GROUP BY 1 ORDER BY 2, 1 LIMIT {limit}");
        let request = http.agent.post(format!("{}/v1/subscriptions", http.url));
        Some(request.send(json!(sql).to_string()).unwrap()).filter(|it| it.status() == 200)
    };
    let clients = Vec::from_iter((1..100).map_while(follow));
    assert!(clients.len() < 99, "clients were never refused");
    http.write(&format!("{} INSERT INTO hosts SELECT i, i, '10.0.0.2' FROM n", numbers(20_000)))
        .ok();
    server.await_addresses("20000.fleet", &["10.0.0.2"]);
}
