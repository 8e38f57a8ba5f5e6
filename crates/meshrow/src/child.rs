//! Other programs that a command runs for its user.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::OnceLock;

use anyhow::Result;
use rustix::process::Signal;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

/// The status if the command had to be stopped. It is `EX_TEMPFAIL`, so a supervisor starts it again.
pub const LOST: i32 = 75;
pub const STOPPING: [Signal; 3] = [Signal::TERM, Signal::INT, Signal::QUIT];
const PASSED_ON: [Signal; 3] = [Signal::HUP, Signal::USR1, Signal::USR2];

/// The `TZ` that this process was started with, before it took UTC for SQLite's sake.
pub static USERS_ZONE: OnceLock<OsString> = OnceLock::new();

/// A command that has the user's own environment.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    match USERS_ZONE.get() {
        Some(zone) => command.env("TZ", zone),
        None => command.env_remove("TZ"),
    };
    command
}

/// What to say when `program` does not start. For a script with Windows' line endings, the system
/// only says that there is no such file.
pub fn cannot_run(program: &OsStr) -> String {
    let mut first = Vec::new();
    if Path::new(program).is_file() {
        let _ = File::open(program)
            .and_then(|file| BufReader::new(file.take(256)).read_until(b'\n', &mut first));
    }
    let hint = if first.starts_with(b"#!") && first.ends_with(b"\r\n") {
        ", whose lines end in CRLF and not in LF"
    } else if !Path::new(program).exists() && program.as_encoded_bytes().contains(&b' ') {
        ", which is taken as one name (for a shell's command, write sh -c before it)"
    } else {
        ""
    };
    format!("cannot run {program:?}{hint}")
}

/// The status as a shell reports it.
pub fn exit_code(status: ExitStatus) -> i32 {
    status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0))
}

/// Catches the signals that are meant for the command.
pub fn signals() -> Result<mpsc::Receiver<Signal>> {
    let (sender, receiver) = mpsc::channel(1);
    for kind in STOPPING.into_iter().chain(PASSED_ON) {
        let (mut caught, sender) = (signal(SignalKind::from_raw(kind.as_raw()))?, sender.clone());
        tokio::spawn(async move {
            while caught.recv().await.is_some() && sender.send(kind).await.is_ok() {}
        });
    }
    Ok(receiver)
}
