//! A shell above a lock's guard, which kills the command if the guard dies.
//!
//! `kill -9 $(pidof meshrow)` and its like pick processes by their program, and so end the subcommand and its guard
//! together. Only another program outlasts that.

use std::io::{self, PipeWriter, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::process;

use crate::terminal::remark;

/// The shell is a subreaper, so the children of each process that it kills become its own. It is done once it finds
/// no child. Running a subshell makes it collect those that have ended.
const SCRIPT: &str = r#"trap '' HUP INT QUIT TERM USR1 USR2
exec 2> /dev/null
read -r _ && exit
again=yes
while [ "$again" ]; do
    again=
    for process in /proc/[0-9]*; do
        stat=
        while read -r line; do stat=$line; done < "$process/stat"
        stat=${stat##*) }
        case $stat in ?" $$ "*) kill -s KILL "${process#/proc/}" && again=yes;; esac
    done
    (:)
done"#;

pub struct Backstop(PipeWriter);

impl Backstop {
    /// Turns this process into the shell, and returns in a child of that. Call it before any thread is started.
    pub fn fork_from() -> Result<Self> {
        let (reader, writer) = io::pipe()?;
        process::set_child_subreaper(Some(process::getpid()))?;
        process::setsid()?;
        #[allow(unsafe_code)]
        // SAFETY: this is the only thread, so the child inherits no lock that is held.
        match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error()).context("cannot fork"),
            0 => return Ok(Self(writer)),
            _ => {}
        }
        let mut shell = Command::new("/bin/sh");
        let error =
            shell.args(["-c", SCRIPT]).env_clear().stdin(reader).stdout(Stdio::null()).exec();
        remark(format!("warning: cannot run /bin/sh, which backs up the command's guard: {error}"));
        std::process::exit(1)
    }

    /// Says that nothing is left to kill.
    pub fn dismiss(mut self) {
        let _ = self.0.write_all(b"\n");
    }
}
