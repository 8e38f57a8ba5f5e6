//! The commands that run other programs, write files or read them: `lock`, `lease run`, `template` and `import`.

mod agents;
mod imports;
mod locks;
mod renderings;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::harness::{BINARY, Http, eventually};

/// A folder in which commands run against one node. What they say goes to its file `log`.
struct Desk {
    dir: TempDir,
    url: String,
}

impl Desk {
    fn at(node: &Http) -> Self {
        Self { dir: tempfile::tempdir().unwrap(), url: node.url.clone() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn put(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.path(name), bytes).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    #[track_caller]
    fn await_words(&self, name: &str, words: &str) {
        eventually(&format!("{name} has {words:?}"), || self.read(name).contains(words));
    }

    /// `meshrow` with these words, as the last argument of any `wrapper`. No signal is ignored in it,
    /// however the tests were started.
    fn command(&self, wrapper: &[&str], words: &[&str]) -> Command {
        let log = fs::File::options().append(true).create(true).open(self.path("log")).unwrap();
        let mut command = Command::new("env");
        command.arg("--default-signal").args(wrapper).arg(BINARY).args(words);
        command.env("MESHROW_URL", &self.url).current_dir(&self.dir);
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        command
    }

    fn start(&self, words: &[&str]) -> Running {
        Running(self.command(&[], words).spawn().unwrap())
    }

    /// Gives what it said, if it fails.
    fn run(&self, words: &[&str]) -> Result<(), String> {
        let before = self.read("log").len();
        if self.start(words).status() == 0 {
            Ok(())
        } else {
            Err(self.read("log")[before..].into())
        }
    }

    /// Whether any process still has the file open that a script has locked with `flock`.
    fn is_locked(&self, name: &str) -> bool {
        fs::File::open(self.path(name)).unwrap().try_lock().is_err()
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        eprintln!("{}", self.read("log"));
    }
}

struct Running(Child);

impl Running {
    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// It is -1 if a signal ended it.
    #[track_caller]
    fn status(&mut self) -> i32 {
        eventually("the command exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code().unwrap_or(-1)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
