//! Programs open, read, checkpoint and close at random, while a node that takes writes and snapshots
//! is killed, stopped and cut from power at random.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::Duration;

use fastrand::Rng;
use serde_json::json;

use super::Program;
use super::volume::{Volume, write_back_some};
use crate::harness::{Http, StopOnDrop, converges, eventually, numbers};
use crate::process::Process;

const SCHEMA: &str = "CREATE TABLE writes (id INTEGER PRIMARY KEY, pad);
    CREATE TABLE hot (id INTEGER PRIMARY KEY, n, pad); CREATE INDEX by_n ON hot (n);
    CREATE TABLE bulk (id INTEGER PRIMARY KEY, pad)";
/// The last write, the donor's rows, and whether all transactions are whole and the pages sound.
const STATE: &str = "SELECT ifnull(max(id), 0), (SELECT count(*) FROM bulk),
    count(*) * 100 = (SELECT total(n) FROM hot NOT INDEXED) AND (SELECT count(*) % 100 = 0 FROM bulk)
        AND count(*) * 100 = (SELECT total(n) FROM hot INDEXED BY by_n),
    (SELECT * FROM pragma_quick_check('hot')) FROM writes";
const MEDDLING: [&str; 9] = [
    "PRAGMA wal_checkpoint(PASSIVE)",
    "PRAGMA wal_checkpoint(FULL)",
    "PRAGMA wal_checkpoint(RESTART)",
    "PRAGMA wal_checkpoint(TRUNCATE)",
    "PRAGMA optimize",
    "ANALYZE",
    "PRAGMA busy_timeout = 50",
    "PRAGMA mmap_size = 100000000",
    "PRAGMA journal_mode = WAL",
];
const CLEAN_ERRORS: [&str; 4] = ["disk I/O error", "is locked", "unable to open", "readonly"];

#[derive(Default)]
struct Record {
    /// The least that a read which begins now may show, of the first two columns of [`STATE`].
    shown: [AtomicU64; 2],
    last_tried: AtomicU64,
    acknowledged: Mutex<Vec<u64>>,
    /// The node, while it runs. It is locked during a write, which must never go to a port that the
    /// node has left: another test's node may have that by then.
    node: Mutex<Option<Http>>,
    /// From a power cut until the next boot no program runs.
    is_off: AtomicBool,
    /// The node joins a donor.
    joins: bool,
    answers: AtomicU64,
    errors: AtomicU64,
}

impl Record {
    fn read(&self, program: &mut Program) {
        let least = [0, 1].map(|at| self.shown[at].load(SeqCst));
        let answer = program.ask(STATE);
        if self.is_off.load(SeqCst) {
            return;
        }
        let Some(numbers) = answer.strip_suffix("|1|ok") else {
            let is_empty = least == [0, 0] && answer.contains("no such");
            let is_clean = answer.is_empty() || CLEAN_ERRORS.iter().any(|it| answer.contains(it));
            // A newcomer that moves before its first start replaces its tables, and hides them.
            let is_hidden = self.joins && least[0] == 0 && answer.contains("not a database");
            assert!(is_empty || is_clean || is_hidden, "{answer}");
            self.errors.fetch_add(1, SeqCst);
            return;
        };
        let numbers = numbers.lines().last().unwrap().split('|').map(|it| it.parse().unwrap());
        for ((number, least), shown) in numbers.zip(least).zip(&self.shown) {
            assert!(number >= least, "{answer}, after {least} was shown");
            shown.fetch_max(number, SeqCst);
        }
        self.answers.fetch_add(1, SeqCst);
    }

    fn meddle(&self, dir: &Path, mut rng: Rng) {
        while !self.is_off.load(SeqCst) {
            let mut program = Program::open_in_mode(dir, ["rw", "rw", "ro"][rng.usize(..3)]);
            let steps = [1, 5, 50, 500][rng.usize(..4)];
            for _ in (0..steps).take_while(|_| !self.is_off.load(SeqCst)) {
                self.read(&mut program);
                if rng.u8(..3) == 0 {
                    program.ask(MEDDLING[rng.usize(..MEDDLING.len())]);
                }
                sleep(Duration::from_millis(rng.u64(..20)));
            }
            if rng.u8(..4) > 0 {
                program.close();
            }
        }
    }

    /// Each write changes about 200 pages. Gives the reply's status.
    fn write(&self, node: &Http) -> u16 {
        let id = self.last_tried.fetch_add(1, SeqCst) + 1;
        let pad = "randomblob(abs(random() % 3000))";
        let insert = format!("INSERT INTO writes VALUES ({id}, {pad})");
        let update = format!("UPDATE hot SET n = n + 1, pad = {pad} WHERE id % 20 = {}", id % 20);
        let status = node.post("/v1/transactions?timeout=5", json!([insert, update])).status;
        if status == 200 {
            self.acknowledged.lock().unwrap().push(id);
            self.shown[0].fetch_max(id, SeqCst);
        }
        status
    }

    /// Runs `work` beside two programs and a writer, and ends them as a power cut would.
    fn while_on(&self, dir: &Path, rng: &mut Rng, work: impl FnOnce(&mut Rng)) {
        self.is_off.store(false, SeqCst);
        *self.node.lock().unwrap() = None;
        scope(|scope| {
            let _stopper = StopOnDrop(&self.is_off);
            for rng in [rng.fork(), rng.fork()] {
                scope.spawn(|| self.meddle(dir, rng));
            }
            scope.spawn(|| {
                while !self.is_off.load(SeqCst) {
                    let mut node = self.node.lock().unwrap();
                    match node.as_ref().map(|node| self.write(node)) {
                        Some(200) => continue,
                        // It has died.
                        Some(0) => *node = None,
                        _ => {}
                    }
                    drop(node);
                    sleep(Duration::from_millis(5));
                }
            });
            work(rng);
        });
    }
}

/// The node under test. It is alone, so that no peer can hide a loss, or else it joins a donor.
struct Stage {
    dir: PathBuf,
    args: Vec<String>,
    donor: Option<Process>,
    bulk_rows: u64,
    record: Record,
}

impl Stage {
    fn new(dir: PathBuf, donor_dir: Option<PathBuf>) -> Self {
        let mut first = Process::start(donor_dir.as_ref().unwrap_or(&dir), &[]);
        first.http.await_health();
        first.http.migrate(SCHEMA).ok();
        let rows = "SELECT i, 0, randomblob(1000) FROM n";
        first.http.write(&format!("{} INSERT INTO hot {rows}", numbers(2000))).ok();
        let args = donor_dir.iter().flat_map(|dir| {
            [format!("--seed={}", first.peer), format!("--secret-file={}/secret", dir.display())]
        });
        let args = args.collect();
        assert!(donor_dir.is_some() || first.terminate().success());
        let record = Record { joins: donor_dir.is_some(), ..Record::default() };
        Self { dir, args, donor: donor_dir.map(|_| first), bulk_rows: 0, record }
    }

    /// Puts the donor so far ahead that the node takes a snapshot.
    fn leave_behind(&mut self) {
        let Some(donor) = &self.donor else { return };
        for _ in 0..70 {
            let rows = format!("SELECT {} + i, zeroblob(4500) FROM n", self.bulk_rows);
            donor.http.write(&format!("{} INSERT INTO bulk {rows}", numbers(100))).ok();
            self.bulk_rows += 100;
        }
    }

    fn start(&self) -> Process {
        let node = Process::start(&self.dir, &self.args.iter().map(|it| &**it).collect::<Vec<_>>());
        *self.record.node.lock().unwrap() = Some(node.http.clone());
        node
    }

    /// Starts the node, and waits until it is at some point of recovering, catching up or working.
    fn run_a_while(&self, rng: &mut Rng) -> Process {
        let node = self.start();
        match rng.u8(..3) {
            0 => {}
            1 => eventually("it is healthy or takes a snapshot", || {
                let health = node.http.get("/v1/health");
                health.status == 200 || health.body.contains("a snapshot")
            }),
            _ => node.http.await_health(),
        }
        let most = [10, 100, 600][rng.usize(..3)];
        sleep(Duration::from_millis(rng.u64(..most)));
        node
    }

    fn crash_or_stop(&self, rng: &mut Rng) {
        let mut node = self.run_a_while(rng);
        if rng.u8(..4) == 0 {
            // A node that is catching up may stop before any peer has confirmed its writes.
            let is_clean = node.terminate().success();
            let log = node.log.take().unwrap().join().unwrap();
            assert!(is_clean || self.donor.is_some() && log.contains("no peer confirmed"));
        }
        drop(node);
        sleep(Duration::from_millis(rng.u64(..150)));
    }

    fn check(&self, rng: &mut Rng) {
        let mut node = None;
        self.record.while_on(&self.dir, rng, |_| {
            let node = node.insert(self.start());
            node.http.await_health();
            converges("it has the donor's rows", || {
                node.http.rows("SELECT count(*) FROM bulk") == json!([[self.bulk_rows]])
            });
        });
        let (node, mut program) = (node.unwrap(), Program::open(&self.dir));
        let acknowledged = json!(*self.record.acknowledged.lock().unwrap());
        let lost =
            format!("SELECT value FROM json_each('{acknowledged}') EXCEPT SELECT id FROM writes");
        assert_eq!(program.ask(&lost), "", "acknowledged writes are lost");
        assert_eq!(program.ask("PRAGMA integrity_check"), "ok");
        assert!(program.ask(STATE).ends_with("|1|ok"));
        assert_eq!(node.http.status()["stranded"], 0);
        assert!(!self.dir.join("set-aside").exists());
    }
}

fn run(seed: u64, cuts_power: bool) {
    println!("seed {seed}");
    let (rng, temp) = (&mut Rng::with_seed(seed), tempfile::tempdir().unwrap());
    let volume = cuts_power.then(|| Volume::new(temp.path()));
    let dir = volume.as_ref().map_or(temp.path(), |volume| &volume.path).join("node");
    let mut stage = Stage::new(dir, seed.is_multiple_of(3).then(|| temp.path().join("donor")));
    for boot in 0..3 {
        if boot < 2 {
            stage.leave_behind();
        }
        let (Stage { dir, record, .. }, stage) = (&stage, &stage);
        record.while_on(dir, rng, |rng| {
            (0..rng.usize(..2)).for_each(|_| stage.crash_or_stop(rng));
            let Some(volume) = &volume else { return stage.crash_or_stop(rng) };
            let node = stage.run_a_while(rng);
            for name in ["data.db", "data.db-wal"] {
                write_back_some(&dir.join(name), rng);
            }
            // Sometimes the node dies first, and the programs have the file to themselves.
            let mut node = (rng.u8(..4) > 0).then_some(node);
            sleep(Duration::from_millis(rng.u64(..if node.is_some() { 10 } else { 150 })));
            println!("the power fails; the node runs: {}", node.is_some());
            record.is_off.store(true, SeqCst);
            // The processor stops too. A sync that ext4's shutdown interrupts may report success.
            node.iter_mut().for_each(|node| node.child.kill().unwrap());
            volume.cut_power();
        });
        volume.iter().for_each(Volume::remount);
    }
    stage.check(rng);
    let Record { answers, errors, acknowledged, .. } = &stage.record;
    let writes = acknowledged.lock().unwrap().len();
    println!("passed: {writes} writes, {answers:?} answers, {errors:?} clean errors");
}

#[test]
fn programs_see_whole_states_and_do_no_harm_around_kills() {
    meshrow_seeds::seeds(0..3).for_each(|seed| run(seed, false));
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn programs_see_whole_states_and_do_no_harm_around_power_cuts() {
    meshrow_seeds::seeds(0..3).for_each(|seed| run(seed, true));
}
