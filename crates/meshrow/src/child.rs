//! Other programs that a command runs for its user.

use std::ffi::{OsStr, OsString};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::OnceLock;

use tokio::process::Command;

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
