//! The HAProxy example: blue/green deploys under load fail no request.

#[allow(dead_code, reason = "the example's `main` is not called here")]
#[path = "../../../../examples/haproxy/main.rs"]
mod example;

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, SocketAddrV4, TcpListener};
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshrow_client::Client;
use meshrow_workload::{Dataset, Host, WriteConfig, Writes};
use tokio::runtime::Runtime;

use crate::harness::{Http, Reply, StopOnDrop, TestFleet, eventually};

const DEPLOYS: usize = 100;
const NODES: usize = 6;
const HOST: &str = "shop.example";
const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/haproxy");

/// Answers with its number. Once drained it finishes the connections that it has, and takes no more.
struct Backend {
    address: SocketAddrV4,
    is_draining: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Backend {
    fn start(number: usize) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let SocketAddr::V4(address) = listener.local_addr().unwrap() else { unreachable!() };
        listener.set_nonblocking(true).unwrap();
        let is_draining = Arc::new(AtomicBool::new(false));
        let draining = is_draining.clone();
        let thread = thread::spawn(move || {
            loop {
                let is_last_look = draining.load(Relaxed);
                match listener.accept() {
                    Ok((mut stream, _)) => {
                        let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                        lines.find(String::is_empty);
                        let _ = write!(
                            stream,
                            "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n{number:3}"
                        );
                    }
                    Err(error) if error.kind() != ErrorKind::WouldBlock => panic!("{error}"),
                    Err(_) if is_last_look => return,
                    Err(_) => thread::sleep(Duration::from_micros(500)),
                }
            }
        });
        Self { address, is_draining, thread }
    }

    fn drain(self) {
        self.is_draining.store(true, Relaxed);
        self.thread.join().unwrap();
    }
}

struct Haproxy {
    process: Child,
    http: Http,
}

impl Haproxy {
    fn start(admin_socket: &Path) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let http = Http::new(&format!("http://{}", listener.local_addr().unwrap()));
        let mut command = Command::new("haproxy");
        command.args(["-f", &format!("{EXAMPLE}/haproxy.cfg")]);
        // It inherits the listener as its standard input, so no other test can take the port.
        command.env("ADMIN_SOCKET", admin_socket).env("LISTEN", "fd@0");
        let process = command.stdin(std::os::fd::OwnedFd::from(listener)).spawn().unwrap();
        eventually("HAProxy has started", || admin_socket.exists());
        Self { process, http }
    }

    /// Sends requests until told to stop. Gives their number, and the failures.
    fn browse(&self, stop: &AtomicBool) -> (usize, Vec<String>) {
        let (mut count, mut failures) = (0, Vec::new());
        while !stop.load(Relaxed) {
            match self.http.agent.get(&self.http.url).header("Host", HOST).call() {
                Ok(mut reply) if reply.status() == 200 => drop(reply.body_mut().read_to_string()),
                other => failures.push(format!("{other:?}")),
            }
            count += 1;
            thread::sleep(Duration::from_millis(2));
        }
        (count, failures)
    }
}

impl Drop for Haproxy {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The benchmark's writes at its rate, for the nodes that are up.
fn write_workload(
    nodes: &[Http],
    data: &Dataset,
    (share, shares): (usize, usize),
    stop: &AtomicBool,
) {
    let (started, writes) = (Instant::now(), Writes::new(data, WriteConfig::new(8, 6000.0)));
    for write in writes.skip(share).step_by(shares).take_while(|_| !stop.load(Relaxed)) {
        thread::sleep(write.due.saturating_sub(started.elapsed()));
        let statements = serde_json::to_string(&write.statements(data)).unwrap();
        nodes[write.node].post("/v1/transactions", statements);
    }
}

#[test]
#[ignore = "needs HAProxy"]
fn deploys_fail_no_request_under_load_with_a_node_killed_and_a_schema_change() {
    let (fleet, runtime) = (TestFleet::up(NODES, 3), Runtime::new().unwrap());
    let (nodes, dir) = (fleet.all(), tempfile::tempdir().unwrap());
    let client = |index: usize| Client::new(&nodes[index].url).unwrap();
    let data = Dataset::new(7, 20_000, Host::numbered(NODES, &["iad", "fra", "sin"]));
    nodes[0].migrate(meshrow_workload::SCHEMA).ok();
    for batch in data.load(5000) {
        nodes[0].post("/v1/transactions", serde_json::json!(data.load_statements(batch))).ok();
    }
    let schema = std::fs::read_to_string(format!("{EXAMPLE}/schema.sql")).unwrap();
    runtime.block_on(client(0).wait(&nodes[0].migrate(&schema).token())).unwrap();
    fleet.converge();

    let start_proxy = |index: usize| {
        let (name, socket) = (format!("p{index}"), dir.path().join(index.to_string()));
        let (proxy, own) = (Haproxy::start(&socket), [client(index), client(index - 3)]);
        runtime.block_on(example::register(&own[0], &name)).unwrap();
        runtime.spawn(async move { example::feed(&name, &socket, &own).await });
        proxy
    };
    let (proxies, deployer) = ([3, 4, 5].map(start_proxy), client(0));
    let deploy = |number| {
        let backend = Backend::start(number);
        let deployed = example::deploy(&deployer, HOST, Some(backend.address));
        let in_time = async { tokio::time::timeout(Duration::from_secs(90), deployed).await };
        runtime.block_on(in_time).unwrap().unwrap();
        backend
    };

    let (mut serving, stop) = (deploy(0), &AtomicBool::new(false));
    thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        for share in 0..16 {
            let (nodes, data) = (&nodes, &data);
            scope.spawn(move || write_workload(nodes, data, (share, 16), stop));
        }
        let browsers: Vec<_> = proxies.iter().map(|it| scope.spawn(|| it.browse(stop))).collect();
        for number in 1..=DEPLOYS {
            match number {
                30 => drop(scope.spawn(|| fleet.kill("n4").unwrap())),
                60 => {
                    drop(scope.spawn(|| nodes[1].migrate("ALTER TABLE sites ADD note TEXT").ok()))
                }
                _ => {}
            }
            std::mem::replace(&mut serving, deploy(number)).drain();
        }
        drop(stopper);
        for (count, failures) in browsers.into_iter().map(|it| it.join().unwrap()) {
            println!("{count} requests, {} failed", failures.len());
            assert!(count > DEPLOYS && failures.is_empty(), "{:?}", failures.first());
        }
    });
    serving.drain();
}

#[test]
#[ignore = "needs HAProxy"]
fn a_deploy_through_a_stale_node_fails_and_a_site_can_be_taken_out_and_brought_back() {
    let (fleet, runtime) = (TestFleet::up(6, 1), Runtime::new().unwrap());
    let (nodes, dir) = (fleet.all(), tempfile::tempdir().unwrap());
    let client = |index: usize| Client::new(&nodes[index].url).unwrap();
    let schema = std::fs::read_to_string(format!("{EXAMPLE}/schema.sql")).unwrap();
    runtime.block_on(client(0).wait(&nodes[0].migrate(&schema).token())).unwrap();
    let (socket, own) = (dir.path().join("admin"), [client(3)]);
    let proxy = Haproxy::start(&socket);
    runtime.block_on(example::register(&own[0], "p")).unwrap();
    runtime.spawn(async move { example::feed("p", &socket, &own).await });
    let deploy = |index: usize, backend: Option<&Backend>| {
        let (node, address) = (client(index), backend.map(|it| it.address));
        let deployed = async move { example::deploy(&node, HOST, address).await };
        runtime.spawn(async { tokio::time::timeout(Duration::from_secs(90), deployed).await })
    };
    let ended = |deploying| -> anyhow::Result<()> {
        let in_time: Result<_, tokio::time::error::Elapsed> =
            runtime.block_on::<tokio::task::JoinHandle<_>>(deploying).unwrap();
        in_time.unwrap()
    };
    let get = || Reply::of(proxy.http.agent.get(&proxy.http.url).header("Host", HOST).call());
    let backends = [0, 1, 2].map(Backend::start);

    fleet.partition("n0,n1,n2").unwrap();
    backends[..2].iter().for_each(|backend| ended(deploy(3, Some(backend))).unwrap());
    let stale = deploy(0, Some(&backends[2]));
    eventually("it is written", || nodes[0].rows("SELECT count(*) FROM sites")[0][0] == 1);
    fleet.heal().unwrap();
    assert!(ended(stale).unwrap_err().to_string().contains("overtaken"));
    assert_eq!(get().body.trim(), "1");

    ended(deploy(3, None)).unwrap();
    assert_eq!(get().status, 404);
    ended(deploy(3, Some(&backends[2]))).unwrap();
    assert_eq!(get().body.trim(), "2");
    backends.into_iter().for_each(Backend::drain);
}

#[test]
fn answers_to_an_earlier_deploy_of_the_same_backend_do_not_count() {
    let (fleet, runtime) = (TestFleet::up(3, 1), Runtime::new().unwrap());
    let node = &fleet.all()[0];
    let client = Client::new(&node.url).unwrap();
    node.migrate(&std::fs::read_to_string(format!("{EXAMPLE}/schema.sql")).unwrap()).ok();
    let write = |sql: &str| drop(runtime.block_on(client.execute(&[sql.into()])).unwrap());
    let (deployer, backend) = (client.clone(), Some("127.0.0.1:1".parse().unwrap()));
    runtime.block_on(example::deploy(&client, HOST, backend)).unwrap();
    // A node that missed this deploy meets the answers to it while it catches up.
    write("INSERT INTO applied SELECT host, 'p', generation, backend FROM sites");
    write("INSERT INTO proxies VALUES ('p')");
    write("DELETE FROM sites");
    let again = runtime.spawn(async move { example::deploy(&deployer, HOST, backend).await });
    eventually("it is written", || node.rows("SELECT count(*) FROM sites")[0][0] == 1);
    assert_eq!(node.rows("SELECT count(*) FROM sites NATURAL JOIN applied")[0][0], 0);
    write("UPDATE applied SET generation = 1 << 60");
    assert!(runtime.block_on(again).unwrap().unwrap_err().to_string().contains("overtaken"));
}
