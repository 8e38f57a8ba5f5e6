//! Other programs that a command runs for its user. Each runs below a [guard].

mod backstop;
pub mod descendants;
pub mod guard;

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, Lines};
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::Instant;

pub use self::guard::Extent;
use self::guard::{Job, Order, Report, line};
use crate::terminal::remark;

/// The status if the command had to be stopped. It is `EX_TEMPFAIL`, so a supervisor starts it again.
pub const LOST: i32 = 75;
pub const STOPPING: [Signal; 3] = [Signal::TERM, Signal::INT, Signal::QUIT];
const PASSED_ON: [Signal; 3] = [Signal::HUP, Signal::USR1, Signal::USR2];

/// The `TZ` that this process was started with, before it took UTC for SQLite's sake.
pub static USERS_ZONE: OnceLock<OsString> = OnceLock::new();

/// A command that runs. If it has a deadline and this is dropped, it is killed with all its descendants.
pub struct Supervised {
    /// The guard, or its backstop. Dropping it has its status collected.
    _child: Child,
    /// The guard's id, once it has reported that.
    guard: Option<Pid>,
    has_deadline: bool,
    /// The two are one socket, which never blocks.
    orders: UnixStream,
    reports: Lines<tokio::io::BufReader<tokio::net::UnixStream>>,
}

impl Supervised {
    /// The command has the user's own environment. `set_up` may add to that, and redirect its streams.
    pub async fn start(
        words: &[OsString],
        extent: Extent,
        deadline: Option<Instant>,
        set_up: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Self> {
        let (orders, theirs) = UnixStream::pair()?;
        orders.set_nonblocking(true).and(theirs.set_nonblocking(true))?;
        fcntl_setfd(&theirs, FdFlags::empty())?;
        // That path leads to this very program, even after an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        match USERS_ZONE.get() {
            Some(zone) => command.env("TZ", zone),
            None => command.env_remove("TZ"),
        };
        command.arg0(guard::NAME).arg(theirs.as_raw_fd().to_string());
        let guard =
            set_up(command.args((extent == Extent::Everything).then_some(guard::BACKED))).spawn();
        drop(theirs);
        let child = guard.context("cannot run /proc/self/exe, which guards the command")?;
        let mut socket = tokio::net::UnixStream::from_std(orders.try_clone()?)?;
        let job = Job { words: words.to_vec(), extent, deadline: deadline.map(Into::into) };
        socket.write_all(&line(&job)).await.context("the command's guard has died")?;
        let reports = tokio::io::BufReader::new(socket).lines();
        Ok(Self { _child: child, guard: None, has_deadline: deadline.is_some(), orders, reports })
    }

    /// A guard that does not get the order keeps its old deadline, or has ended already.
    fn order(&self, order: &Order) {
        let _ = (&self.orders).write_all(&line(order));
        // A guard that somebody has stopped would kill nothing.
        if let Some(guard) = self.guard {
            let _ = kill_process(guard, Signal::CONT);
        }
    }

    pub fn signal(&self, signal: Signal) {
        self.order(&Order::Signal(signal.as_raw()));
    }

    /// Moves the time at which all is killed.
    pub fn allow_until(&self, deadline: Instant) {
        self.order(&Order::Until(deadline.into()));
    }

    /// The command's status, or none if it was killed at its deadline and all its descendants are gone.
    /// It is safe to cancel this, but not to call it again once it has returned.
    pub async fn wait(&mut self) -> Result<Option<ExitStatus>> {
        loop {
            let report = self.reports.next_line().await.ok().flatten();
            match serde_json::from_str(&report.context("the command's guard has died")?)? {
                Report::Began(id) => self.guard = Pid::from_raw(id),
                Report::Remark(words) => remark(words),
                Report::Exited(status) => return Ok(Some(ExitStatus::from_raw(status))),
                Report::Killed | Report::Left => return Ok(None),
                Report::Failed(why) => bail!(why),
            }
        }
    }
}

impl Drop for Supervised {
    fn drop(&mut self) {
        if self.has_deadline {
            let _ = (&self.orders).write_all(&line(&Order::Until(Instant::now().into())));
        }
    }
}

/// Runs a line in the shell, with no input, for `limit` at most. It ends as [`Supervised::wait`] does.
pub async fn shell(
    line: &str,
    limit: Duration,
    output: fn() -> Stdio,
) -> Result<Option<ExitStatus>> {
    let (words, deadline) =
        (["/bin/sh", "-c", line].map(Into::into), Instant::now().checked_add(limit));
    let shell = Supervised::start(&words, Extent::Command, deadline, |it| {
        it.stdin(Stdio::null()).stdout(output()).stderr(output())
    });
    shell.await?.wait().await
}

/// What to say when `program` does not start. For a script with Windows' line endings, the system
/// only says that there is no such file.
fn cannot_run(program: &OsStr) -> String {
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

/// Catches a signal, unless it is ignored, as under `nohup`. The command then ignores it too.
pub fn catch(kind: Signal) -> Result<Option<tokio::signal::unix::Signal>> {
    let status = std::fs::read("/proc/self/status").context("cannot read /proc/self/status")?;
    let status = String::from_utf8_lossy(&status);
    let ignored = status.lines().find_map(|it| it.strip_prefix("SigIgn:")).unwrap_or("0");
    let is_ignored = u128::from_str_radix(ignored.trim(), 16)? >> (kind.as_raw() - 1) & 1 == 1;
    Ok((!is_ignored).then(|| signal(SignalKind::from_raw(kind.as_raw()))).transpose()?)
}

/// Catches the signals that are meant for the command.
pub fn signals() -> Result<mpsc::Receiver<Signal>> {
    let (sender, receiver) = mpsc::channel(1);
    for kind in STOPPING.into_iter().chain(PASSED_ON) {
        let (Some(mut caught), sender) = (catch(kind)?, sender.clone()) else { continue };
        tokio::spawn(async move {
            while caught.recv().await.is_some() && sender.send(kind).await.is_ok() {}
        });
    }
    Ok(receiver)
}
