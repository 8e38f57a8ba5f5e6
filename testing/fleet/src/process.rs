//! Node processes that cannot outlive their supervisor.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};

use crate::Cores;

const LOG_TAIL_LINES: usize = 8;
const LOG_TAIL_BYTES: u64 = 4096;

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel kills a node when the *thread* that spawned it ends, so one long-lived thread spawns them all.
pub(crate) struct Spawner(mpsc::Sender<Order>);

impl Spawner {
    pub fn new() -> Spawner {
        let (orders, queue) = mpsc::channel::<Order>();
        thread::spawn(move || {
            queue.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        Spawner(orders)
    }

    /// Runs a command with its output appended to `log`.
    pub fn spawn(&self, mut command: Command, log: &Path) -> Result<Process> {
        let output = File::options().create(true).append(true).open(log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        // In a group of its own, so that Ctrl-C reaches only the supervisor.
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).process_group(0);
        die_with_parent(&mut command);
        let program = command.get_program().to_owned();
        let (reply, child) = mpsc::channel();
        self.0.send((command, reply)).ok().context("the spawning thread has ended")?;
        let child = child.recv()?.with_context(|| format!("cannot run {}", program.display()))?;
        Ok(Process { child, paused: false })
    }
}

#[allow(unsafe_code)]
fn die_with_parent(command: &mut Command) {
    let parent = process::getpid();
    let arm = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the signal was armed.
        if process::getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::Interrupted.into())
        }
    };
    // SAFETY: between fork and exec the closure makes two system calls; it neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}

/// Pins from before the program starts, since a node counts its cores at once.
#[allow(unsafe_code)]
pub(crate) fn pin(command: &mut Command, cores: Cores) {
    // SAFETY: between fork and exec the closure makes one system call; it neither allocates nor locks.
    unsafe { command.pre_exec(move || cores.pin()) };
}

/// A child that has not been reaped, so its pid cannot belong to anyone else. Dropping it kills it.
pub(crate) struct Process {
    child: Child,
    paused: bool,
}

impl Process {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    /// Returns once the process has really stopped.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
        let stopped_or_gone =
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let _ = process::waitid(WaitId::Pid(Pid::from_child(&self.child)), stopped_or_gone);
        self.paused = true;
    }

    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
        self.paused = false;
    }

    /// Reaps the process if it has ended. After `Some`, it must be dropped.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub fn wait(mut self) -> io::Result<ExitStatus> {
        self.child.wait()
    }

    fn signal(&self, signal: Signal) {
        let _ = process::kill_process(Pid::from_child(&self.child), signal);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Ends processes all at once: by SIGKILL, or with a grace period by SIGTERM and then SIGKILL.
/// Returns how many exited with 0.
pub(crate) fn end_all(mut processes: Vec<Process>, grace: Option<Duration>) -> usize {
    let mut clean = 0;
    if let Some(grace) = grace {
        for process in &mut processes {
            process.signal(Signal::TERM);
            process.resume();
        }
        let deadline = Instant::now() + grace;
        while !processes.is_empty() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
            processes.retain_mut(|process| {
                process.exit_status().inspect(|it| clean += usize::from(it.success())).is_none()
            });
        }
    }
    processes.iter().for_each(|process| process.signal(Signal::KILL));
    clean
}

/// Says how a node ended, with the last lines of its log.
pub(crate) fn describe_exit(name: &str, status: ExitStatus, log: &Path) -> String {
    let read_tail = || -> io::Result<Vec<u8>> {
        let (mut file, mut tail) = (File::open(log)?, Vec::new());
        file.seek(SeekFrom::Start(fs::metadata(log)?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        file.read_to_end(&mut tail).map(|_| tail)
    };
    let tail = String::from_utf8_lossy(&read_tail().unwrap_or_default()).into_owned();
    let lines: Vec<_> = tail.lines().collect();
    let last = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n    ");
    format!("{name} ended ({status}). The end of {}:\n    {last}", log.display())
}
