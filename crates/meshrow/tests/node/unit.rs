//! The systemd unit and the sample settings in `deploy/`, with their paths moved into a folder.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use meshrow_node::StoppedLast;

use crate::harness::{BINARY, ITEMS};
use crate::process::Process;

/// Installs the files as `docs/operating/deploy.md` says, and gives the unit's path.
fn install(root: &Path) -> PathBuf {
    let moved = |text: &str| {
        let folders = ["/usr/local/bin", "/etc/meshrow", "/var/lib/meshrow"];
        folders.iter().fold(text.to_owned(), |text, folder| {
            fs::create_dir_all(root.join(&folder[1..])).unwrap();
            text.replace(folder, &format!("{}{folder}", root.display()))
        })
    };
    let (unit, settings) = (root.join("meshrow.service"), root.join("etc/meshrow/meshrow.toml"));
    fs::write(&unit, moved(include_str!("../../../../deploy/meshrow.service"))).unwrap();
    let sample = moved(include_str!("../../../../deploy/meshrow.toml"))
        .replace("10.0.3.7:7481", "127.0.0.1:0")
        .replace("127.0.0.1:7480", "127.0.0.1:0")
        .replace("\"meshrow.internal:7481\"", "");
    fs::write(settings, sample).unwrap();
    fs::write(root.join("etc/meshrow/secret"), "0123456789abcdef".repeat(4)).unwrap();
    symlink(BINARY, root.join("usr/local/bin/meshrow")).unwrap();
    unit
}

#[test]
#[ignore = "needs systemd-analyze"]
fn systemd_finds_no_fault_in_the_unit() {
    let root = tempfile::tempdir().unwrap();
    let mut verify = Command::new("systemd-analyze");
    let output = verify.args(["verify", "--man=no"]).arg(install(root.path())).output().unwrap();
    // An unknown or malformed setting is only a warning, which names the file.
    let complaints = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !complaints.contains("meshrow.service"), "{complaints}");
}

#[test]
fn the_units_command_line_runs_a_node_that_stops_cleanly_and_keeps_its_rows() {
    let root = tempfile::tempdir().unwrap();
    let unit = fs::read_to_string(install(root.path())).unwrap();
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    let command = |line: &str| {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).env_clear().current_dir("/");
        command
    };
    assert!(command(&line.replace(" node ", " init ")).status().unwrap().success());
    for rows in 1..=2 {
        let mut node = Process::spawn(command(line));
        node.http.await_health();
        node.http.migrate(&ITEMS.replace("TABLE", "TABLE IF NOT EXISTS")).ok();
        node.http.write(&format!("INSERT INTO items VALUES ({rows}, 0)")).ok();
        assert_eq!(node.http.count(), rows);
        assert!(node.terminate().success());
    }
    assert!(root.path().join("var/lib/meshrow/data.db").exists());
}

#[test]
fn the_unit_never_gives_up_on_a_start_and_takes_the_last_nodes_stop_for_clean() {
    let unit = include_str!("../../../../deploy/meshrow.service");
    let (general, service) = unit.split_once("[Service]").unwrap();
    assert!(
        general.contains("\nStartLimitIntervalSec=0\n") && service.contains("\nRestart=always\n")
    );
    assert!(service.contains(&format!("\nSuccessExitStatus={}\n", StoppedLast::EXIT_STATUS)));
}
