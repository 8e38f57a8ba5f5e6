//! Marks that have outlived a boot, or could have.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use crate::harness::BINARY;
use crate::joining::await_reason;
use crate::process::{Process, any_peer_port, meshrow};

/// One of a pair restarts alone, in a machine that `mounts` sets up. Its second start has another
/// file `boot_id` than its first.
fn restart_alone(mounts: &str, check: impl Fn(&Process)) {
    let temp = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::create_dir(temp.path().join("shm")).unwrap();
    let secret = "--secret=0123456789abcdef";
    let (dir, options) = (temp.path().join("a"), ["--name=a", secret]);
    assert!(meshrow("init", &dir, &options).status().unwrap().success());
    let first = Process::start(&dir, &options);
    let peer = TcpListener::bind(any_peer_port()).unwrap().local_addr().unwrap();
    let options = [format!("--peer={peer}"), format!("--seed={}", first.peer)];
    let start = |boot: &str| {
        fs::write(temp.path().join("boot_id"), boot).unwrap();
        let (mut command, script) = (Command::new("unshare"), format!(r#"{mounts} && exec "$@""#));
        command.args(["--map-root-user", "--mount", "sh", "-c", &script, "sh", BINARY, "node"]);
        command.args(["--http=127.0.0.1:0", "--dir=b", "--name=b", secret]).args(&options);
        command.current_dir(&temp);
        Process::of(command)
    };
    let second = start("11111111-1111-4111-8111-111111111111\n");
    second.http.await_health();
    drop((first, second));
    check(&start("22222222-2222-4222-8222-222222222222\n"));
}

#[test]
#[ignore = "needs user namespaces"]
fn a_mark_vouches_for_a_disk_only_from_memory_and_only_in_its_own_boot() {
    restart_alone("true", |node| node.http.await_health());
    for mounts in
        ["mount --bind shm /dev/shm", "mount --bind boot_id /proc/sys/kernel/random/boot_id"]
    {
        restart_alone(mounts, |node| await_reason(&node.http, "could be an old image"));
    }
}
