//! A node with 512 MiB of memory and 1,024 descriptors, and perhaps a small disk.

use std::fs::File;
use std::io::{Read, Write};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::JoinHandle;
use std::time::Duration;

use tempfile::TempDir;

use crate::harness::{Http, ITEMS};
use crate::process::{Process, meshrow};

const MEMORY_MIB: u64 = 512;

pub struct Confined {
    pub process: Process,
    /// Gives the most memory that the process took, in MiB, once it has ended.
    peak: JoinHandle<u64>,
    /// Its directory or its disk.
    _place: Box<dyn std::any::Any + Send + Sync>,
}

impl Confined {
    pub fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self::run(Self::command(dir.path()), Box::new(dir))
    }

    pub fn found_on_disk_of(mebibytes: u64, args: &[&str]) -> Self {
        let disk = SmallDisk::of(mebibytes);
        assert!(disk.enter(&meshrow("init", disk.dir.path(), args)).status().unwrap().success());
        Self::on(disk, args)
    }

    pub fn join_on_disk_of(mebibytes: u64, args: &[&str]) -> Self {
        Self::on(SmallDisk::of(mebibytes), args)
    }

    fn on(disk: SmallDisk, args: &[&str]) -> Self {
        Self::run(disk.enter(Self::command(disk.dir.path()).args(args)), Box::new(disk))
    }

    fn command(dir: &Path) -> Command {
        let memory = format!("--memory-mb={MEMORY_MIB}");
        let node = meshrow("node", dir, &[&memory, "--pg=127.0.0.1:0", "--client-threads=8"]);
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"ulimit -n 1024 && exec "$@""#, "sh"]);
        shell.arg(node.get_program()).args(node.get_args());
        shell
    }

    fn run(command: Command, place: Box<dyn std::any::Any + Send + Sync>) -> Self {
        let process = Process::of(command);
        let status = format!("/proc/{}/status", process.child.id());
        let peak = std::thread::spawn(move || {
            let samples = std::iter::from_fn(|| {
                std::thread::sleep(Duration::from_millis(2));
                let status = std::fs::read_to_string(&status).ok()?;
                status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse::<u64>().ok()
            });
            samples.max().unwrap() >> 10
        });
        process.http.await_health();
        process.http.migrate(&ITEMS.replace("TABLE", "TABLE IF NOT EXISTS")).ok();
        Self { process, peak, _place: place }
    }

    pub async fn connect(&self) -> Result<tokio_postgres::Client, tokio_postgres::Error> {
        let url = format!("postgres://me@{}", self.process.pg);
        let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Checks that the node still writes and reads, that its storage never failed, and that it
    /// stayed within its memory.
    #[track_caller]
    pub fn assert_unharmed(self) {
        self.assert_serves();
        self.assert_was_unharmed();
    }

    #[track_caller]
    pub fn assert_serves(&self) {
        self.write("REPLACE INTO items VALUES (-1, 'still')").ok();
        assert_eq!(self.rows("SELECT value FROM items WHERE id = -1")[0][0], "still");
    }

    /// Stops the node, and checks its log and its memory.
    #[track_caller]
    pub fn assert_was_unharmed(self) {
        self.assert_exits_unharmed(0);
    }

    #[track_caller]
    pub fn assert_exits_unharmed(mut self, code: i32) {
        let status = self.process.terminate();
        let log = self.process.log.take().unwrap().join().unwrap();
        assert_eq!(status.code(), Some(code), "{log}");
        assert!(!log.contains("storage") && !log.contains("panicked"), "{log}");
        let peak = self.peak.join().unwrap();
        eprintln!("the node took {peak} MiB");
        assert!(peak < MEMORY_MIB, "the node took {peak} MiB");
    }
}

impl Deref for Confined {
    type Target = Http;

    fn deref(&self) -> &Http {
        &self.process.http
    }
}

/// A small file system in memory, which lasts through a node's restarts and is seen by no other test.
pub struct SmallDisk {
    /// Keeps it mounted, until its input ends.
    holder: Child,
    dir: TempDir,
}

impl SmallDisk {
    pub fn of(mebibytes: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let script =
            format!(r#"mount -t tmpfs -o size={mebibytes}m none "$0" && echo && exec cat"#);
        let mut holder = Command::new("unshare");
        holder.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(dir.path());
        let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        holder.stdout.take().unwrap().read_exact(&mut [0]).expect("the disk is mounted");
        Self { holder, dir }
    }

    /// Where it is for other processes.
    fn root(&self) -> PathBuf {
        format!("/proc/{}/root{}", self.holder.id(), self.dir.path().display()).into()
    }

    /// Where it is for the commands that [enter](Self::enter).
    pub fn path(&self) -> &std::path::Path {
        self.dir.path()
    }

    /// Runs `command` where it sees the disk.
    pub fn enter(&self, command: &Command) -> Command {
        let mut inside = Command::new("nsenter");
        inside.args(["--user", "--mount", "--preserve-credentials", "--target"]);
        inside
            .arg(self.holder.id().to_string())
            .arg(command.get_program())
            .args(command.get_args());
        inside
    }

    pub fn spawn(&self, args: &[&str]) -> Process {
        Process::of(self.enter(&meshrow("node", &self.dir.path().join("node"), args)))
    }

    pub fn start(&self, args: &[&str]) -> Process {
        let node = self.spawn(args);
        node.http.await_health();
        node
    }

    /// The node's `data.db`.
    pub fn file(&self) -> PathBuf {
        self.root().join("node/data.db")
    }

    /// Opens a read of that file in another program, which keeps it open until its input ends.
    pub fn hold_read(&self) -> Reader {
        let mut sqlite = Command::new("sqlite3");
        sqlite.arg("-readonly").arg(self.dir.path().join("node/data.db"));
        let mut child =
            self.enter(&sqlite).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(child.stdin.as_ref().unwrap(), "BEGIN; SELECT count(*) FROM items;").unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        Reader(child)
    }

    pub fn free(&self) -> u64 {
        meshrow_store::budget::free_disk(&self.root())
    }

    /// Takes all of the room but this much, as another program would.
    pub fn leave(&self, mebibytes: u64) {
        let mut file =
            File::options().create(true).append(true).open(self.root().join("other")).unwrap();
        let bytes = self.free().saturating_sub(mebibytes << 20);
        // The node may take some meanwhile.
        let _ = std::io::copy(&mut std::io::repeat(1).take(bytes), &mut file);
    }

    /// Gives that room back.
    pub fn clear(&self) {
        std::fs::remove_file(self.root().join("other")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = self.holder.wait();
    }
}

pub struct Reader(Child);

impl Drop for Reader {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}
