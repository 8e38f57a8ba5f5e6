//! Other programs that a command runs for its user.

use std::ffi::{OsStr, OsString};
use std::os::unix::process::ExitStatusExt;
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
