//! `-` means a standard stream in every command, and never a file of that name.

use std::path::Path;
use std::process::Command;

use crate::harness::{BINARY, TestFleet, numbers};
use crate::process::Process;

/// Runs a pipeline in which `$0` is the program, and gives its error if any part fails.
fn shell(dir: &Path, url: &str, script: &str) -> Result<(), String> {
    let mut bash = Command::new("bash");
    bash.args(["-o", "pipefail", "-c", script, BINARY]).env("MESHROW_URL", url);
    let output = bash.current_dir(dir).output().unwrap();
    assert!(!dir.join("-").exists(), "{script} made a file named -");
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_backup_goes_through_a_pipe_into_restore_and_import() {
    let (old, new, temp) = (TestFleet::up(1, 1), TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    old.n(0)
        .write(&format!("{} INSERT INTO items SELECT i, randomblob(99) FROM n", numbers(5000)))
        .ok();
    let run = |script: &str| shell(temp.path(), &old.n(0).url, script);
    let import = format!("$0 import --url {}", new.n(0).url);
    for (script, words) in [
        ("$0 backup - | head -c 1", "cannot write the backup"),
        ("mkfifo pipe && $0 backup pipe --overwrite", "not an ordinary file"),
        ("$0 backup - | head -c 204800 | $0 restore - --dir cut", "not a usable backup"),
        (&format!("$0 backup - | head -c 204800 | {import} -"), "--ignore-checksum"),
        (&format!("true | {import} -"), "is empty"),
    ] {
        let error = run(script).unwrap_err();
        assert!(error.contains(words), "{script}: {error}");
    }
    run(&format!("$0 backup - | {import} -")).unwrap();
    run(&format!("{import} --replace <($0 backup -)")).unwrap();
    run("$0 backup - | $0 restore - --dir node --new-fleet").unwrap();
    let restored = Process::start(&temp.path().join("node"), &[]);
    restored.http.await_health();
    assert_eq!([new.n(0).count(), restored.http.count()], [5000; 2]);
}

#[test]
fn a_setting_that_cannot_be_a_stream_refuses_a_dash() {
    let temp = tempfile::tempdir().unwrap();
    for words in ["init --dir -", "init --config -", "init --secret-file -", "fleet status --dir -"]
    {
        let error = shell(temp.path(), "", &format!("$0 {words}")).unwrap_err();
        assert!(error.contains("cannot use a standard stream"), "{words}: {error}");
    }
}
