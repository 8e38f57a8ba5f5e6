//! Damages one file of a node at random, and watches what clients see while the fleet takes writes.
//!
//! `TEST_SEEDS=0..2000` runs more seeds than the default, ten to a fleet.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use fastrand::Rng;
use meshrow_fleet::{Cut, NodeState, Verb};
use serde_json::{Value, json};

use crate::harness::{Http, TestFleet, converges, eventually, numbers};

const SEEDS_PER_FLEET: u64 = 10;
const ROWS: u64 = 1500;
/// Reads every table, and one of them through its index as well.
const READ: &str = "SELECT
    (SELECT count(*) FROM items WHERE value = printf('%.*c', 20 + id % 7 * 400, 'v') || id),
    (SELECT count(*) FROM items), (SELECT count(*) FROM pairs), (SELECT total(amount) FROM pairs),
    (SELECT count(*) FROM pairs INDEXED BY by_amount WHERE amount > 0),
    (SELECT count(*) FROM pairs WHERE name = printf('%d %d', abs(amount), amount > 0)),
    (SELECT count(*) FROM unsent)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Stopped,
    Killed,
    Running,
}

struct Sweep {
    fleet: TestFleet,
    /// The node that is never damaged.
    peer: Http,
    /// The node to damage, and the one that then joins through it. They swap after each seed.
    roles: [usize; 2],
    /// How many pairs have been written, and how many the damaged node has shown.
    written: u64,
    shown: u64,
    unsent: u64,
}

fn files_in(dir: &Path, found: &mut Vec<PathBuf>) {
    for entry in dir.read_dir().into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => files_in(&entry.path(), found),
            Ok(metadata) if metadata.len() > 0 => found.push(entry.path()),
            _ => {}
        }
    }
}

/// Gives the file that it damaged, from `dir`, and how.
fn damage(dir: &Path, rng: &mut Rng) -> (String, &'static str) {
    let mut files = Vec::new();
    files_in(dir, &mut files);
    files.retain(|path| !path.starts_with(dir.join("set-aside")));
    files.sort();
    let path = rng.choice(files).unwrap();
    let Ok((bytes, file)) =
        fs::read(&path).and_then(|it| Ok((it, File::options().write(true).open(&path)?)))
    else {
        // A running node has just removed it.
        return damage(dir, rng);
    };
    // Half of the damage falls near the end of what is in use, where it could pass for a torn write.
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 1;
    let from = if rng.bool() { used.saturating_sub(600) } else { 0 };
    let at = rng.usize(from..used);
    let how = match rng.u8(..3) {
        0 => {
            let byte = bytes.get(at).unwrap_or(&0) ^ 1 << rng.u8(..8);
            file.write_all_at(&[byte], at as u64).map(|()| "flipped")
        }
        1 => {
            let size = if rng.bool() { 512 } else { 4096 };
            let start = at / size * size;
            let zeros = vec![0; size.min(bytes.len().saturating_sub(start))];
            file.write_all_at(&zeros, start as u64).map(|()| "zeroed")
        }
        _ => file.set_len(at as u64).map(|()| "truncated"),
    };
    (path.strip_prefix(dir).unwrap().display().to_string(), how.unwrap())
}

impl Sweep {
    fn up() -> Self {
        let fleet = TestFleet::up_with(3, 1, &["--replaced-grace-seconds=1"]);
        let node = fleet.n(0);
        node.migrate("CREATE TABLE pairs (name TEXT PRIMARY KEY, amount INT) WITHOUT ROWID").ok();
        node.migrate("CREATE INDEX by_amount ON pairs (amount)").ok();
        node.migrate("CREATE TABLE unsent (id INTEGER PRIMARY KEY)").ok();
        // Over 4 MiB of log, so that a snapshot does not bring all of it along.
        let value = "printf('%.*c', 20 + i % 7 * 400, 'v') || i";
        node.write(&format!("{} INSERT INTO items SELECT i, {value} FROM n", numbers(ROWS))).ok();
        node.write("INSERT INTO items VALUES (0, randomblob(4200000))").ok();
        node.write("DELETE FROM items WHERE id = 0").ok();
        fleet.converge();
        let peer = fleet.n(2);
        Self { fleet, peer, roles: [0, 1], written: 0, shown: 0, unsent: 0 }
    }

    /// Gives the status of a write of one more pair. Writing it again changes nothing.
    fn write_pair(&mut self, node: &Http, params: &str) -> u16 {
        let n = self.written + 1;
        let sql = format!("INSERT OR IGNORE INTO pairs VALUES ('{n} 1', {n}), ('{n} 0', -{n})");
        self.written = n;
        let status = node.write_with(params, &sql).status;
        if status != 200 {
            self.peer.write(&sql).ok();
        }
        status
    }

    /// Checks whatever the node answers, and says whether it answered.
    fn read(&mut self, node: &Http) -> bool {
        let reply = node.query("", READ);
        if reply.status != 200 || !reply.body.contains("eoq") {
            assert!(matches!(reply.status, 0 | 200 | 503), "{reply:?}");
            return false;
        }
        let row = reply.rows()[0].clone();
        let (pairs, unsent) = (row[4].as_u64().unwrap(), row[6].as_u64().unwrap());
        assert_eq!(row, json!([ROWS, ROWS, 2 * pairs, 0.0, pairs, 2 * pairs, unsent]));
        assert!((self.shown..=self.written).contains(&pairs), "{pairs} after {}", self.shown);
        assert_eq!(unsent, self.unsent, "{row}");
        self.shown = pairs;
        true
    }

    /// Writes on a peer and reads on the damaged node until `done`. Its process must not end.
    #[track_caller]
    fn under_load(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) {
        let (victim, name) = (self.fleet.n(self.roles[0]), format!("n{}", self.roles[0]));
        eventually(what, || {
            let peer = self.peer.clone();
            assert_eq!(self.write_pair(&peer, ""), 200);
            assert_ne!(self.fleet.node(&name).unwrap().state, NodeState::Stopped);
            self.read(&victim) && done(self)
        });
    }

    fn start(&self, name: &str) {
        self.fleet.run(Verb::Start { names: name.into(), wait: Duration::ZERO }).unwrap();
    }

    fn run(&mut self, seed: u64) {
        let (rng, began) = (&mut Rng::with_seed(seed), Instant::now());
        let [victim, joiner] = self.roles.map(|index| self.fleet.n(index));
        let [name, joiner_name] = self.roles.map(|index| format!("n{index}"));
        let (dir, member) =
            (self.fleet.node(&name).unwrap().dir, victim.status()["member"].clone());
        self.shown = 0;
        let others = [self.standing("n2"), self.standing(&joiner_name)];
        for _ in 0..rng.u8(1..6) {
            assert_eq!(self.write_pair(&victim, "strict=true&timeout=60"), 200);
        }
        assert!(self.read(&victim));
        let state = rng.choice([State::Stopped, State::Killed, State::Running]).unwrap();
        // A node that is told to stop waits for its peers to have its writes.
        let has_unsent = state != State::Stopped && rng.bool();
        if has_unsent {
            self.fleet.partition(&name).unwrap();
            self.unsent += 1;
            victim.write(&format!("INSERT INTO unsent VALUES ({})", self.unsent)).ok();
        }
        match state {
            State::Stopped => drop(self.fleet.stop(&name).unwrap()),
            State::Killed => drop(self.fleet.kill(&name).unwrap()),
            State::Running => {}
        }
        let (file, how) = damage(&dir, rng);
        println!("seed {seed}: {name} is {state:?}, unsent: {has_unsent}, {file} {how}");
        self.fleet.heal().unwrap();
        if state != State::Running {
            self.start(&name);
        }

        let takes_writes = |this: &mut Self| {
            this.write_pair(&victim, "strict=true&timeout=5") == 200
                && victim.get("/v1/health").status == 200
        };
        self.under_load("it takes writes", takes_writes);
        assert_eq!(self.standing(&joiner_name), others[1]);
        self.fleet.kill(&joiner_name).unwrap();
        self.fleet
            .cut(Cut { from: vec![joiner_name.clone()], to: vec!["n2".into()], one_way: false })
            .unwrap();
        self.fleet.run(Verb::Wipe { names: joiner_name, wait: Some(Duration::ZERO) }).unwrap();
        self.under_load("the joiner has its rows from it", |_| {
            let status = joiner.get("/v1/status");
            status.status == 200 && status.json()["counters"]["db_bytes"].as_u64() > Some(1 << 20)
        });
        self.fleet.heal().unwrap();
        self.under_load("the joiner is a member", |_| joiner.get("/v1/health").status == 200);
        if state == State::Running {
            // Some files are read only at a start.
            self.fleet.kill(&name).unwrap();
            self.start(&name);
            self.under_load("it takes writes after a restart", takes_writes);
        }
        self.under_load("the unsent write is everywhere", |this| {
            this.peer.rows("SELECT count(*) FROM unsent") == json!([[this.unsent]])
        });
        self.check_the_fleet();
        assert_eq!(self.standing("n2"), others[0]);
        let (status, took) = (victim.status(), began.elapsed());
        assert_eq!(status["stranded"], 0);
        println!(
            "passed {seed} {state:?} {file} {how} same={} {took:.1?}",
            status["member"] == member
        );
        self.roles.reverse();
    }

    fn check_the_fleet(&mut self) {
        let (peer, all) = (self.peer.clone(), self.fleet.all());
        let whole = json!([[
            ROWS,
            ROWS,
            2 * self.written,
            0.0,
            self.written,
            2 * self.written,
            self.unsent
        ]]);
        converges("every node has every write", || {
            let has_all = |node: &Http| {
                let reply = node.query("", READ);
                reply.status == 200 && reply.rows() == whole && node.get("/v1/health").status == 200
            };
            all.iter().all(has_all) && peer.get("/v1/verify").json()["identical"] == true
        });
    }

    /// What a sound node must keep through another's damage: its member id, and its own files.
    fn standing(&self, name: &str) -> (Value, Value, bool) {
        let node = self.fleet.node(name).unwrap();
        let status = Http::new(&node.http).status();
        let has_repaired = node.dir.join("set-aside").exists() || status["diverged"] == true;
        (status["member"].clone(), status["stranded"].clone(), has_repaired)
    }
}

#[test]
fn a_node_with_one_damaged_file_gives_no_wrong_answer_harms_no_peer_and_recovers() {
    let seeds: Vec<u64> = meshrow_seeds::range(0..6).collect();
    for seeds in seeds.chunks(SEEDS_PER_FLEET as usize) {
        let mut sweep = Sweep::up();
        seeds.iter().for_each(|seed| sweep.run(*seed));
    }
}
