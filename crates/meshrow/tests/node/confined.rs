//! A node with 512 MiB of memory and 1,024 descriptors, and perhaps a small disk.

use std::ops::Deref;
use std::process::Command;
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
    _dir: TempDir,
}

impl Confined {
    pub fn start() -> Self {
        Self::run(Command::new("sh"), "", &[])
    }

    /// The disk is a file system in memory that only this process sees.
    pub fn on_disk_of(mebibytes: u64, args: &[&str]) -> Self {
        let mut shell = Command::new("unshare");
        shell.args(["--map-root-user", "--mount", "sh"]);
        Self::run(shell, &format!(r#"mount -t tmpfs -o size={mebibytes}m none "$0" &&"#), args)
    }

    fn run(mut shell: Command, first: &str, args: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let memory = format!("--memory-mb={MEMORY_MIB}");
        let node =
            meshrow("node", dir.path(), &[&memory, "--pg=127.0.0.1:0", "--client-threads=8"]);
        shell.args(["-c", &format!(r#"{first} ulimit -n 1024 && exec "$@""#)]).arg(dir.path());
        shell.arg(node.get_program()).args(node.get_args()).args(args);
        let process = Process::of(shell);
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
        Self { process, peak, _dir: dir }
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
    pub fn assert_unharmed(mut self) {
        self.write("REPLACE INTO items VALUES (-1, 'still')").ok();
        assert_eq!(self.rows("SELECT value FROM items WHERE id = -1")[0][0], "still");
        assert!(self.process.terminate().success());
        let log = self.process.log.take().unwrap().join().unwrap();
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
