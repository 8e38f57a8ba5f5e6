//! The process that stands between a subcommand and the user's command.
//!
//! It is a subreaper, so the command's descendants stay below it, whatever group or session they join. It kills them
//! all at the command's deadline, even if the subcommand is stopped, and a lock's at once if the subcommand is gone.

use std::ffi::OsString;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{self, Pid, Signal, WaitOptions};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, sleep_until};

use super::backstop::Backstop;
use super::{STOPPING, cannot_run, descendants};

/// The program acts as a guard if it is run under this name. `pkill meshrow` does not match it.
pub const NAME: &str = "command-guard";
/// With this as its second argument, it runs below a [`Backstop`].
pub const BACKED: &str = "backed";
/// After this long, the user is told what is being waited for.
const LONG: Duration = Duration::from_secs(2);

/// A time on the machine's monotonic clock, so that a message that waits on its way gains none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Deadline(Duration);

fn monotonic() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the clock starts at zero")
}

// The clocks are read in the order in which a pause between the two makes a deadline earlier.
impl From<Instant> for Deadline {
    fn from(instant: Instant) -> Self {
        Self(monotonic() + instant.saturating_duration_since(Instant::now()))
    }
}

impl From<Deadline> for Instant {
    fn from(deadline: Deadline) -> Self {
        Instant::now() + deadline.0.saturating_sub(monotonic())
    }
}

/// How much of what a command starts counts as a part of it. A deadline kills it all either way.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Extent {
    /// Every descendant gets each signal, and is waited for. They have a session of their own.
    Everything,
    /// Only the command gets signals, and it may leave a daemon behind. But if it was told to stop,
    /// what it leaves is told so too, and is waited for.
    Command,
}

/// The first line that a guard reads.
#[derive(Serialize, Deserialize)]
pub struct Job {
    pub words: Vec<OsString>,
    pub extent: Extent,
    pub deadline: Option<Deadline>,
}

/// Each later one.
#[derive(Serialize, Deserialize)]
pub enum Order {
    Until(Deadline),
    Signal(i32),
}

/// What a guard writes. All but the first two are its last line.
#[derive(Serialize, Deserialize)]
pub enum Report {
    /// With the guard's process id.
    Began(i32),
    Remark(String),
    /// With the status as `wait` gives it.
    Exited(i32),
    Killed,
    /// The subcommand is gone, and the command had no deadline, so it runs on.
    Left,
    Failed(String),
}

pub fn line(message: &impl Serialize) -> Vec<u8> {
    (serde_json::to_string(message).expect("it has no map") + "\n").into()
}

/// Its first argument is the number of an open socket that leads to the subcommand.
pub fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            crate::terminal::remark(format!("error: {NAME}: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn run() -> Result<()> {
    let number = std::env::args().nth(1).context("it needs a socket")?.parse::<u16>()?;
    #[allow(unsafe_code)]
    // SAFETY: `Supervised::start` left it open for this process, in which nothing else uses it.
    let socket = unsafe { OwnedFd::from_raw_fd(number.into()) };
    fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
    // Another namespace's numbers would name the wrong processes to kill.
    let is_backed =
        std::env::args().nth(2).is_some_and(|it| it == BACKED) && descendants::are_visible();
    let backstop = is_backed.then(Backstop::fork_from).transpose()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (orders, reports) = UnixStream::from_std(socket.into())?.into_split();
        let mut guard = Guard { orders: BufReader::new(orders).lines(), reports };
        guard.report(Report::Began(process::getpid().as_raw_pid())).await;
        let outcome = guard.attend().await;
        if !matches!(outcome, Ok(Report::Exited(_) | Report::Left)) {
            guard.kill_all().await;
        }
        backstop.into_iter().for_each(Backstop::dismiss);
        guard.report(outcome.unwrap_or_else(|error| Report::Failed(format!("{error:#}")))).await;
        Ok(())
    })
}

struct Guard {
    orders: Lines<BufReader<OwnedReadHalf>>,
    reports: OwnedWriteHalf,
}

impl Guard {
    async fn report(&mut self, report: Report) {
        let _ = self.reports.write_all(&line(&report)).await;
    }

    /// Runs the job until it has ended, or must be killed.
    async fn attend(&mut self) -> Result<Report> {
        // These may come to the whole group. They are caught, since a command inherits what is ignored.
        let _caught = (super::signals()?, super::catch(Signal::TSTP)?);
        let mut ended = signal(SignalKind::child())?;
        let Some(job) = self.orders.next_line().await? else { return Ok(Report::Killed) };
        let Job { words, extent, deadline } = serde_json::from_str(&job)?;
        rustix::thread::set_name(&std::ffi::CString::new(NAME)?)?;
        process::set_child_subreaper(Some(process::getpid()))?;
        if extent == Extent::Everything {
            // In the terminal's session, a read in the background would stop the command for good.
            process::setsid()?;
        }
        let mut deadline = deadline.map(Instant::from);
        if deadline.is_some_and(|it| it <= Instant::now()) {
            return Ok(Report::Killed);
        }
        ensure!(descendants::are_visible(), "/proc is another PID namespace's: mount this one's");
        let mut command = Command::new(&words[0]);
        if extent == Extent::Everything {
            // A job that signals its own group must not hit the guard.
            command.process_group(0);
        }
        let command = command.args(&words[1..]).spawn();
        let command = Pid::from_child(&command.with_context(|| cannot_run(&words[0]))?);
        // The command has inherited the mask as it was.
        unblock_child_signal();
        let (mut status, mut stop, mut tell_at, mut is_alone) = (None, None, None, false);
        loop {
            tokio::select! {
                biased;
                _ = ended.recv() => {
                    let was_running = status.is_none();
                    let is_any_left = reap(|id, it| status = status.or((id == command).then_some(it)));
                    let Some(status) = status else { continue };
                    if !is_any_left || extent == Extent::Command && stop.is_none() {
                        return Ok(Report::Exited(status));
                    }
                    if was_running {
                        tell_at = Some(Instant::now() + LONG);
                        stop.filter(|_| extent == Extent::Command).into_iter().for_each(signal_each);
                    }
                }
                order = self.orders.next_line(), if !is_alone => {
                    let Some(order) = order.ok().flatten() else {
                        match (extent, deadline) {
                            (Extent::Everything, _) => return Ok(Report::Killed),
                            (Extent::Command, None) => return Ok(Report::Left),
                            // A reload that is cut short may leave its service down.
                            (Extent::Command, Some(_)) => is_alone = true,
                        }
                        continue;
                    };
                    let number = match serde_json::from_str(&order)? {
                        Order::Until(new) => {
                            deadline = Some(new.into());
                            continue;
                        }
                        Order::Signal(number) => number,
                    };
                    let signal = Signal::from_named_raw(number).context("no such signal")?;
                    let is_stop = STOPPING.contains(&signal);
                    stop = is_stop.then_some(signal).or(stop);
                    // A process that is stopped acts on a signal only once it runs again.
                    for signal in [signal].into_iter().chain(is_stop.then_some(Signal::CONT)) {
                        match (extent, status) {
                            (Extent::Everything, _) => signal_groups(signal),
                            (Extent::Command, None) => drop(process::kill_process(command, signal)),
                            (Extent::Command, Some(_)) => signal_each(signal),
                        }
                    }
                }
                () = at(deadline) => return Ok(Report::Killed),
                () = at(tell_at) => {
                    tell_at = None;
                    self.name_the_rest("the command has ended, so waiting for what it started").await;
                }
            }
        }
    }

    /// Returns once the kernel says that this process has no child, and so no descendant.
    async fn kill_all(&mut self) {
        let (began, mut has_told) = (Instant::now(), false);
        while reap(|_, _| ()) {
            descendants::kill_all_but(&[]);
            if began.elapsed() > LONG && !std::mem::replace(&mut has_told, true) {
                self.name_the_rest("warning: waiting for what could not be killed").await;
            }
            sleep((began.elapsed() / 8).min(LONG)).await;
        }
    }

    async fn name_the_rest(&mut self, words: &str) {
        let ids =
            Vec::from_iter(descendants::all_but(&[]).iter().take(8).map(|it| it.id.to_string()));
        self.report(Report::Remark(format!("{words}: process {}", ids.join(", ")))).await;
    }
}

/// A parent that waits with `signalfd` passes SIGCHLD on blocked.
#[allow(unsafe_code)]
fn unblock_child_signal() {
    let mut set = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initialises the set, and the old mask is not asked for.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        libc::sigaddset(set.as_mut_ptr(), libc::SIGCHLD);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, set.as_ptr(), std::ptr::null_mut());
    }
}

async fn at(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}

/// Collects the status of each child that has ended, and says whether any other is left.
fn reap(mut note: impl FnMut(Pid, i32)) -> bool {
    loop {
        match process::wait(WaitOptions::NOHANG) {
            Ok(Some((id, status))) => note(id, status.as_raw()),
            outcome => return !matches!(outcome, Err(Errno::CHILD)),
        }
    }
}

/// The descendants but those below another guard, whose own subcommand passes each signal on.
fn to_signal() -> Vec<descendants::Process> {
    let guards = descendants::all_but(&[]).into_iter().filter(|it| it.is_guard);
    descendants::all_but(&Vec::from_iter(guards.map(|it| it.id)))
}

fn signal_each(signal: Signal) {
    for it in to_signal() {
        let _ = process::kill_process(it.id, signal);
    }
}

/// Unlike [`signal_each`], it misses no process that is forked meanwhile. In a session of the guard's
/// own, these groups hold no stranger. One that has another guard holds that one's
/// command too, and so cannot be signalled as a whole.
fn signal_groups(signal: Signal) {
    let guards = descendants::all_but(&[]).into_iter().filter(|it| it.is_guard);
    let (shared, mut done) = (Vec::from_iter(guards.map(|it| it.group)), Vec::new());
    for it in to_signal() {
        if shared.contains(&it.group) {
            let _ = process::kill_process(it.id, signal);
        } else if let Some(group) = it.group.filter(|group| !done.contains(group)) {
            done.push(group);
            let _ = process::kill_process_group(group, signal);
        }
    }
}
