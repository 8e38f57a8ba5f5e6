//! Stands in for a node: starts a disk, plays the engine's part, and queries the file.

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use meshrow_core::control::{Control, Decree, MemberInfo};
use meshrow_core::engine::{Action, Event};
use meshrow_core::txn::Txn;
use meshrow_disk::{Directory, Disk, Notice, Opened, Options, Written};
use meshrow_model::ApiError;
use meshrow_schema::Catalog;
use meshrow_store::Readers;

pub const PATIENCE: Duration = Duration::from_secs(60);

pub fn member_info(name: &str) -> MemberInfo {
    let address = "127.0.0.1:1".parse().unwrap();
    MemberInfo { name: name.into(), region: String::new(), address, http: String::new() }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    block_on_within(PATIENCE, future)
}

pub fn block_on_within<T>(patience: Duration, future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(patience, future).await.unwrap() })
}

pub fn wait_until(what: &str, done: impl FnMut() -> bool) {
    wait_within(PATIENCE, what, done);
}

pub fn wait_within(patience: Duration, what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + patience;
    while !done() {
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Copies files over those in `to`. `cp` does it, because closing a SQLite file in this process
/// would drop the disk's locks.
pub fn copy(from: &Path, to: &Path) {
    let from = if from.is_dir() { from.join(".") } else { from.to_owned() };
    assert!(
        std::process::Command::new("cp").arg("-a").args([&from, to]).status().unwrap().success()
    );
}

const IMAGED: [&str; 4] = ["log", "data.db", "data.db-wal", "data.db-patches"];

/// Copies the log and the tables of a disk that may be running. Its other files come and go, and
/// `cp` fails at one that has gone.
pub fn take_image(dir: &Path, image: &Path) {
    // One command, so that the WAL's second name stays a link to it.
    let mut cp = std::process::Command::new("cp");
    assert!(cp.current_dir(dir).arg("-a").args(IMAGED).arg(image).status().unwrap().success());
}

/// Puts the directory back as [`take_image`] found it, as a crash at that moment would have left
/// it. The files stay the same files.
pub fn crash_into(image: &Path, dir: &Path) {
    for segment in dir.join("log").read_dir().unwrap() {
        fs::remove_file(segment.unwrap().path()).unwrap();
    }
    for name in IMAGED {
        copy(&image.join(name), &dir.join(name));
    }
}

pub struct Host {
    pub disk: Disk,
    pub opened: Box<Opened>,
    pub notices: Receiver<Notice>,
}

impl Host {
    /// Founds a fleet with the table `t (k, v)`.
    pub fn found(dir: &Path, options: Options) -> Self {
        Directory::lock(dir).unwrap().found(member_info("a"), 1).unwrap();
        let host = Self::start(dir, options);
        host.change_schema("CREATE TABLE t (k INTEGER PRIMARY KEY, v)");
        host
    }

    /// Opens the directory without starting an origin.
    pub fn open(dir: &Path, options: Options) -> Self {
        let (notify, notices) = mpsc::channel();
        let notify = move |notice| drop(notify.send(notice));
        let disk = Disk::start(Directory::lock(dir).unwrap(), options, notify).unwrap();
        Self { disk, opened: next_opened(&notices), notices }
    }

    pub fn start(dir: &Path, options: Options) -> Self {
        let host = Self::open(dir, options);
        host.start_origin();
        host
    }

    pub fn start_origin(&self) {
        self.author(Control::Start { member: self.opened.member, member_info: member_info("a") });
    }

    /// Waits for the disk to open again after a failure, and starts its new origin.
    pub fn resume(&mut self) {
        self.opened = next_opened(&self.notices);
        self.start_origin();
    }

    pub fn act(&self, action: Action) {
        assert!(self.opened.run.perform(action).is_none());
    }

    pub fn author(&self, control: Control) -> Txn {
        self.act(Action::Author(control.clone()));
        self.expect(|event| match event {
            Event::Committed(txns) => txns.into_iter().find(|txn| txn.control() == Some(&control)),
            _ => None,
        })
    }

    pub fn change_schema(&self, ddl: &str) {
        self.author(self.decree(ddl));
    }

    pub fn decree(&self, ddl: &str) -> Control {
        let catalog = self.readers().with(|conn| Ok(Catalog::load(conn).unwrap())).unwrap();
        let change = meshrow_schema::plan(&catalog, &[ddl]).unwrap().encode().into();
        let (number, base) =
            self.disk.with_fleet_state(|l| (l.decree_number() + 1, l.schema_number()));
        Control::Decree { number, decree: Decree::Schema { base, change } }
    }

    /// Skips events until one is picked.
    pub fn expect<T>(&self, mut pick: impl FnMut(Event) -> Option<T>) -> T {
        loop {
            match self.notices.recv_timeout(PATIENCE).unwrap() {
                Notice::Event(event) => match pick(event) {
                    Some(picked) => return picked,
                    None => continue,
                },
                other => panic!("unexpected {other:?}"),
            }
        }
    }

    pub fn write(&self, sql: &str) -> Result<Written, ApiError> {
        block_on(self.disk.write(vec![sql.into()], None))
    }

    pub fn write_keyed(&self, key: &str, sql: &str) -> Result<Written, ApiError> {
        block_on(self.disk.write(vec![sql.into()], Some(key.into())))
    }

    pub fn readers(&self) -> Readers {
        Readers::open(self.disk.db_path())
    }

    pub fn number(&self, sql: &str) -> i64 {
        self.readers().with(|conn| Ok(conn.query_row(sql, [], |row| row.get(0))?)).unwrap()
    }

    pub fn rows(&self) -> i64 {
        self.number("SELECT count(*) FROM t")
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = self.disk.stop();
    }
}

fn next_opened(notices: &Receiver<Notice>) -> Box<Opened> {
    loop {
        if let Notice::Opened(opened) = notices.recv_timeout(PATIENCE).unwrap() {
            return opened;
        }
    }
}
