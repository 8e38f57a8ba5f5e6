//! Paths that drop large packets, and send no ICMP about it.
#![allow(unsafe_code)]

use std::path::Path;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::harness::{BINARY, ITEMS, converges, eventually};
use crate::process::{Process, meshrow};

const IPV4: &str = "127.0.0.1:0";
const IPV6: &str = "[::1]:0";

/// A network that only this thread and its nodes use.
struct Network {
    dir: TempDir,
    peer: &'static str,
}

fn sh(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

impl Network {
    fn new(peer: &'static str) -> Self {
        // SAFETY: the call takes no pointers.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0, "this test needs root");
        // Segments must reach the filter one by one, as they would a router.
        sh("ip link set dev lo mtu 1500 gso_max_segs 1 up");
        Self { dir: tempfile::tempdir().unwrap(), peer }
    }

    /// Drops the peers' packets that are longer than `mtu` and match `only`. Clients' packets pass.
    fn carry(&self, mtu: usize, only: &str) {
        let hook = "type filter hook input priority 0";
        let clients = "ip daddr 127.0.0.9 accept; ip saddr 127.0.0.9 accept";
        let rules = format!("{clients}; meta length > {mtu} {only} drop");
        sh(&format!("nft 'flush ruleset; table inet t {{ chain c {{ {hook}; {rules}; }}; }}'"));
    }

    fn command(&self, program: &Path, verb: &str, name: &str, more: &[&str]) -> Command {
        let args = ["--peer", self.peer, "--name", name, "--region", name];
        let usual = meshrow(verb, &self.dir.path().join(name), &args);
        let mut command = Command::new(program);
        command.args(usual.get_args().filter(|arg| *arg != "--http=127.0.0.1:0"));
        command.args(["--http=127.0.0.9:0", "--secret=0123456789abcdef"]).args(more);
        command
    }

    /// A fleet of one, with more rows than a few packets hold.
    fn found(&self, program: &Path) -> Process {
        assert!(self.command(program, "init", "a", &[]).status().unwrap().success());
        let node = Process::of(self.command(program, "node", "a", &[]));
        node.http.await_health();
        node.http.migrate(ITEMS).ok();
        node.http.write("INSERT INTO items VALUES (0, randomblob(300000))").ok();
        node
    }

    fn join(&self, program: &Path, seed: &Process) -> Process {
        Process::of(self.command(program, "node", "b", &["--seed", &seed.peer]))
    }
}

/// Each writes rows for one datagram, for several and for a stream, and the other must get them.
fn exchange_rows(nodes: [&Process; 2]) {
    for [writer, reader] in [nodes, [nodes[1], nodes[0]]] {
        for bytes in [1100, 4000, 8000, 400_000, 1] {
            let insert =
                format!("INSERT INTO items SELECT count(*), randomblob({bytes}) FROM items");
            let token = writer.http.write(&insert).token();
            let last = "SELECT length(value) FROM items ORDER BY id DESC LIMIT 1";
            assert_eq!(reader.http.rows_after(&token, last), json!([[bytes]]));
        }
    }
}

fn join_and_exchange_rows(peer: &'static str, founder: &Path, joiner: &Path) {
    let network = Network::new(peer);
    network.carry(1280, "");
    let a = network.found(founder);
    let b = network.join(joiner, &a);
    b.http.await_health();
    exchange_rows([&a, &b]);
}

fn warns(node: &Process, words: &str) -> bool {
    node.http.status()["warnings"].to_string().contains(words)
}

#[test]
#[ignore = "needs root"]
fn a_node_joins_and_rows_cross_where_a_path_carries_1280_bytes() {
    for peer in [IPV4, IPV6] {
        join_and_exchange_rows(peer, BINARY.as_ref(), BINARY.as_ref());
    }
}

#[test]
#[ignore = "needs root and an earlier release"]
fn one_end_of_such_a_path_may_run_the_previous_release() {
    let old = std::env::var_os("MESHROW_PREVIOUS").expect("MESHROW_PREVIOUS is not set");
    join_and_exchange_rows(IPV6, old.as_ref(), BINARY.as_ref());
}

#[test]
#[ignore = "needs root"]
fn open_connections_carry_on_when_their_path_shrinks_to_1280_bytes() {
    for peer in [IPV4, IPV6] {
        let network = Network::new(peer);
        let a = network.found(BINARY.as_ref());
        let b = network.join(BINARY.as_ref(), &a);
        b.http.await_health();
        exchange_rows([&a, &b]);
        network.carry(1280, "");
        exchange_rows([&a, &b]);
        // With no datagrams, the streams carry everything.
        network.carry(1280, "drop; meta l4proto udp");
        exchange_rows([&a, &b]);
    }
}

#[test]
#[ignore = "needs root"]
fn both_ends_of_a_narrower_path_name_it_until_it_is_mended() {
    let network = Network::new(IPV4);
    let a = network.found(BINARY.as_ref());
    // Only what the founder sends is lost.
    let port = a.peer.rsplit(':').next().unwrap();
    network.carry(1000, &format!("th dport != {port}"));
    let b = network.join(BINARY.as_ref(), &a);
    let (to, from) = (format!("path to {}", b.peer), format!("path from {}", a.peer));
    eventually("the joiner says why it waits", || b.http.get("/v1/health").body.contains(&from));
    eventually("both warn", || warns(&a, &to) && warns(&b, &from));
    assert!(!warns(&a, "path from") && !warns(&b, "path to"));

    network.carry(1280, "");
    b.http.await_health();
    converges("the warnings end", || !warns(&a, "MTU") && !warns(&b, "MTU"));
    exchange_rows([&a, &b]);
}
