//! Damage that destroys the only copy of a write. The node must say so, and keep the rest.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::json;
use tempfile::{TempDir, tempdir};

use super::volume::Volume;
use crate::harness::{TestFleet, eventually};
use crate::joining::{await_reason, dir, launch, mark_of};

const BLOCK: usize = 4096;
const PAGE: usize = 2048;

/// Three nodes, of which `n2` is cut off and has a disk of its own.
struct Site {
    fleet: TestFleet,
    home: PathBuf,
    volume: Volume,
    _temp: TempDir,
}

impl Site {
    fn new() -> Self {
        let temp = tempdir().unwrap();
        let volume = Volume::new(temp.path());
        let (fleet, home) = (TestFleet::up(2, 1), volume.path.join("node"));
        fs::create_dir(&home).unwrap();
        std::os::unix::fs::symlink(&home, dir(&fleet, "n1").with_file_name("n2")).unwrap();
        fleet.add(1, None).unwrap();
        crate::members::await_voters(&fleet, 3);
        fleet.partition("n2").unwrap();
        Self { fleet, home, volume, _temp: temp }
    }

    /// Its value is `name`, and then so many dots.
    fn write(&self, name: &str, dots: usize) {
        let sql = format!("INSERT INTO items VALUES (random(), '{name}{}')", ".".repeat(dots));
        self.fleet.n(2).await_health();
        let key = meshrow_client::new_key();
        eventually("it is written", || self.fleet.n(2).write_keyed(&key, "", &sql).status == 200);
    }

    fn cut_power(&self) {
        let mark = mark_of(&self.fleet.n(2));
        self.volume.cut_power();
        self.fleet.kill("n2").unwrap();
        fs::remove_file(mark).unwrap();
        self.volume.remount();
    }

    fn first_segment(&self) -> PathBuf {
        self.home.join("log/0000000000000000.log")
    }

    /// The node comes back with this warning, and each of the `kept` writes is in effect or stranded.
    fn assert_outcome(&self, warning: &str, kept: &[&str]) {
        let node = self.fleet.n(2);
        self.fleet.heal().and_then(|_| self.fleet.start("n2")).unwrap();
        node.await_health();
        eventually("it warns", || node.status()["warnings"].to_string().contains(warning));
        for name in kept {
            eventually(&format!("{name} is kept"), || {
                node.query("", "SELECT substr(value, 1, 20) FROM items").body.contains(name)
                    || node.get("/v1/stranded").body.contains(name)
            });
        }
        self.fleet.kill("n2").and_then(|_| self.fleet.start("n2")).unwrap();
        let warnings = node.status()["warnings"].to_string();
        assert!(warnings.contains(warning), "{warnings}");
    }
}

fn edit(path: &Path, change: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn find(bytes: &[u8], text: &str) -> usize {
    bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap()
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_last_batch_that_has_lost_two_blocks_in_a_power_cut_is_reported() {
    let site = Site::new();
    site.write("the first", 0);
    site.write("the last", 5 * BLOCK);
    site.cut_power();
    edit(&site.first_segment(), |log| {
        let at = find(log, "the last").next_multiple_of(BLOCK);
        log[at..][..2 * BLOCK].fill(0);
    });
    site.assert_outcome("may be lost", &["the first"]);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_last_batch_that_is_erased_with_its_parity_in_a_power_cut_is_reported() {
    let site = Site::new();
    site.write("the first", 0);
    site.write("the last", 5 * BLOCK);
    site.cut_power();
    let (_, log) = meshrow_log::Log::peek(&site.home.join("log")).unwrap().unwrap();
    let (end, _) =
        log.readable().take_while(|(_, it)| it.payload.len() < 5 * BLOCK).last().unwrap();
    edit(&site.first_segment(), |log| log[end as usize..].fill(0));
    site.assert_outcome("may be lost", &["the first"]);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_damaged_record_that_a_power_cut_left_as_the_only_copy_is_reported_and_the_rest_are_kept() {
    let site = Site::new();
    ["the first", "the second", "the third"].iter().for_each(|name| site.write(name, 3 * BLOCK));
    site.cut_power();
    edit(&site.first_segment(), |log| {
        let at = find(log, "the second").next_multiple_of(BLOCK);
        log[at..][..BLOCK].fill(0);
    });
    site.assert_outcome("set-aside/ may hold writes", &["the first", "the third"]);
}

/// Damages the last page of a table, once the log has had to give up an unsent write for lack of room.
fn outgrow_the_log_and_damage(table: &str) -> Site {
    let site = Site::new();
    let ballast = site.volume.path.join("ballast");
    let bytes = meshrow_store::budget::free_disk(&site.home) - (100 << 20);
    let flags = rustix::fs::FallocateFlags::empty();
    rustix::fs::fallocate(fs::File::create(&ballast).unwrap(), flags, 0, bytes).unwrap();
    site.write("the first", 0);
    (0..200).for_each(|_| drop(site.fleet.n(2).write("REPLACE INTO items VALUES (0, random())")));
    eventually("the log is cut", || {
        site.fleet.n(2).write("REPLACE INTO items VALUES (0, zeroblob(500000))");
        !site.first_segment().exists()
    });
    site.write("the last", 0);
    site.fleet.stop("n2").ok();
    fs::remove_file(ballast).unwrap();
    damage_last_page(&site.home.join("data.db"), table);
    site
}

fn damage_last_page(path: &Path, table: &str) {
    let root = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let page: u32 = meshrow_store::open_to_read(path)
        .unwrap()
        .query_row(root, [table], |it| it.get(0))
        .unwrap();
    edit(path, |file| {
        let (pages, mut page) = (file.as_chunks_mut::<PAGE>().0, page as usize - 1);
        // An interior page names its last child there.
        while matches!(pages[page][0], 2 | 5) {
            page = u32::from_be_bytes(*pages[page][8..].first_chunk().unwrap()) as usize - 1;
        }
        pages[page].fill(0);
    });
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn unsent_writes_that_outgrew_the_log_are_stranded_though_the_catalog_is_damaged() {
    let site = outgrow_the_log_and_damage("_meshrow_schema");
    site.assert_outcome("set-aside/ may hold writes", &["the last", "the first"]);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn unsent_writes_that_outgrew_the_log_are_stranded_though_other_rows_versions_are_damaged() {
    let site = outgrow_the_log_and_damage("_meshrow_recent");
    site.assert_outcome("set-aside/ may hold writes", &["the last", "the first"]);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_fresh_copy_of_a_killed_nodes_file_is_whole_after_a_start_and_a_power_cut() {
    let (temp, fleet) = (tempdir().unwrap(), TestFleet::up(3, 1));
    fleet.n(2).write("INSERT INTO items VALUES (1, randomblob(3000000))").ok();
    fleet.stop("n2").and_then(|_| fleet.start("n2")).unwrap();
    fleet.kill("n0,n1,n2").unwrap();
    let volume = Volume::new(temp.path());
    let copy = &volume.path.join("node");
    crate::joining::run("cp", "-aT", &dir(&fleet, "n2"), copy);
    let copied = fs::read(copy.join("identity")).unwrap();
    let node = crate::process::Process::start(copy, &[&crate::joining::secret(&fleet)]);
    eventually("it has opened the copy", || fs::read(copy.join("identity")).unwrap() != copied);
    volume.cut_power();
    drop(node);
    volume.remount();
    let db = meshrow_store::Database::open(&copy.join("data.db")).unwrap();
    let length = "SELECT length(hex(value)) FROM items";
    assert_eq!(db.connection().query_row(length, [], |row| row.get(0)), Ok(6_000_000));
}

/// A fleet whose n2 has salvaged one write without its catalog, after these changes to the table.
fn salvaged_after(steps: &[&str]) -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let (node, home) = (fleet.n(2), dir(&fleet, "n2"));
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, gone TEXT, a TEXT, b TEXT)").ok();
    node.migrate("ALTER TABLE t DROP COLUMN gone").ok();
    crate::members::await_voters(&fleet, 3);
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO t VALUES (1, 'first', 'second')").ok();
    for step in steps {
        fleet.n(0).migrate(&format!("ALTER TABLE t {step}")).ok();
    }
    fleet.stop("n2").ok();
    fs::remove_dir_all(home.join("log")).unwrap();
    damage_last_page(&home.join("data.db"), "_meshrow_schema");
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    eventually("it has salvaged", || home.join("set-aside/0001/salvaged").exists());
    fleet
}

/// The table has five rows. While n2 is cut off, each node runs its statement in turn. Then n2 loses its
/// log and its versions, and returns.
fn with_damaged_versions(writes: &[(usize, &str)]) -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let (node, home) = (fleet.n(2), dir(&fleet, "n2"));
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, a, b)").ok();
    node.write("INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4), (5, 5, 5)").ok();
    eventually("it has spread", || {
        (0..2).all(|at| {
            fleet
                .n(at)
                .query("", "SELECT 'rows: ' || count(*) AS n FROM t")
                .body
                .contains("rows: 5")
        })
    });
    crate::members::await_voters(&fleet, 3);
    fleet.partition("n2").unwrap();
    for (at, sql) in writes {
        fleet.n(*at).write(sql).ok();
    }
    fleet.stop("n2").ok();
    fs::remove_dir_all(home.join("log")).unwrap();
    damage_last_page(&home.join("data.db"), "_meshrow_recent");
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    eventually("it has salvaged", || home.join("set-aside/0001/salvaged").exists());
    fleet
}

fn assert_only_force_replays(fleet: &TestFleet, transactions: u64, rows: serde_json::Value) {
    let node = fleet.n(2);
    let replay = |options| node.post(&format!("/v1/stranded/replay{options}"), "").ok();
    assert_eq!(
        [replay("")["transactions"].clone(), replay("?force=true")["transactions"].clone()],
        [0, transactions]
    );
    eventually("it has both sides' writes", || node.rows("SELECT * FROM t ORDER BY k") == rows);
}

#[test]
fn unsent_writes_whose_own_versions_are_damaged_are_stranded_by_how_their_rows_differ() {
    let fleet = with_damaged_versions(&[
        (2, "INSERT INTO t VALUES (6, 6, 6)"),
        (2, "UPDATE t SET a = 0 WHERE k = 1"),
        (2, "DELETE FROM t WHERE k = 2"),
        // These rows differ too, but by no write of n2's.
        (0, "INSERT INTO t VALUES (7, 7, 7)"),
        (0, "UPDATE t SET b = 0 WHERE k = 3"),
        (0, "DELETE FROM t WHERE k = 4"),
    ]);
    let rows = json!([[1, 0, 1], [3, 3, 0], [5, 5, 5], [6, 6, 6], [7, 7, 7]]);
    assert_only_force_replays(&fleet, 3, rows);
}

#[test]
fn an_unsent_write_with_damaged_versions_is_stranded_though_the_fleet_has_updated_its_row() {
    let fleet = with_damaged_versions(&[
        (2, "UPDATE t SET a = 0 WHERE k = 1"),
        (2, "DELETE FROM t WHERE k = 2"),
        (0, "UPDATE t SET b = 9"),
        (0, "REPLACE INTO t VALUES (4, 8, 8)"),
    ]);
    assert_only_force_replays(&fleet, 2, json!([[1, 0, 9], [3, 3, 9], [4, 8, 8], [5, 5, 9]]));
}

#[test]
fn known_issue_an_unsent_write_with_damaged_versions_is_not_listed_if_the_fleet_wrote_its_cell() {
    let fleet = with_damaged_versions(&[
        (0, "UPDATE t SET a = 'earlier' WHERE k = 1"),
        (2, "UPDATE t SET a = 'later' WHERE k = 1"),
    ]);
    assert_eq!(fleet.n(2).status()["stranded"], 0);
    assert_eq!(fleet.n(2).rows("SELECT a FROM t WHERE k = 1"), json!([["earlier"]]));
}

#[test]
fn a_file_without_its_catalog_is_salvaged_by_the_schema_that_it_had() {
    let fleet = salvaged_after(&["RENAME a TO x", "RENAME b TO a", "RENAME x TO b", "ADD d"]);
    let node = fleet.n(2);
    let replayed = node.post("/v1/stranded/replay?force=true", "").ok();
    assert_eq!(replayed["transactions"], 1, "{replayed} {}", node.get("/v1/stranded").body);
    assert_eq!(node.rows("SELECT * FROM t"), json!([[1, "first", "second", null]]));
}

#[test]
fn a_salvaged_value_goes_into_a_new_column_of_its_old_name_only_if_that_is_asked_for() {
    let fleet = salvaged_after(&["DROP COLUMN b", "ADD b TEXT"]);
    let node = fleet.n(2);
    crate::stranded::assert_skipped(&node, true, "--renamed t.b=b");
    assert_eq!(node.rows("SELECT * FROM t"), json!([]));
    node.post("/v1/stranded/replay?force=true&renamed=t.b%3Db", "").ok();
    assert_eq!(node.rows("SELECT * FROM t"), json!([[1, "first", "second"]]));
}

/// Starts a node on a full disk after a power cut, and gives it room once it has waited.
fn start_on_a_full_disk(before: fn(&Site), meanwhile: fn(&Site)) {
    let site = Site::new();
    let (node, ballast) = (site.fleet.n(2), site.volume.path.join("ballast"));
    let member = node.status()["member"].clone();
    site.write("the unsent", 0);
    site.cut_power();
    before(&site);
    let fill = "fallocate -l 3G ballast; mkdir $(seq 300)";
    Command::new("sh").args(["-c", fill]).current_dir(&site.volume.path).output().unwrap();
    launch(&site.fleet, "n2");
    await_reason(&node, "the disk does not take");
    meanwhile(&site);
    fs::remove_file(ballast).unwrap();
    site.fleet.heal().unwrap();
    node.await_health();
    assert_eq!(node.rows("SELECT value FROM items"), json!([["the unsent"]]));
    assert_eq!(node.status()["member"], member);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_log_that_is_removed_while_a_start_waits_for_room_is_put_back() {
    start_on_a_full_disk(|_| (), |site| fs::remove_file(site.first_segment()).unwrap());
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_start_waits_for_room_though_the_logs_folder_is_removed() {
    start_on_a_full_disk(|site| fs::remove_dir_all(site.home.join("log")).unwrap(), |_| ());
}

/// No hard link reaches another file system.
#[test]
#[ignore = "needs root, to mount a disk"]
fn a_write_outlives_a_power_cut_though_a_log_on_its_own_disk_is_removed() {
    // The tables may happen to be synced in time.
    for _ in 0..10 {
        let site = Site::new();
        let (node, log) = (site.fleet.n(2), site.home.join("log"));
        let elsewhere = site.fleet.dir().join("other-disk");
        site.fleet.heal().and_then(|_| site.fleet.stop("n2")).unwrap();
        crate::joining::run("mv", "-T", &log, &elsewhere);
        std::os::unix::fs::symlink(&elsewhere, &log).unwrap();
        site.fleet.start("n2").and_then(|_| site.fleet.partition("n2")).unwrap();
        site.write("the unsent", 0);
        site.cut_power();
        log.read_dir().unwrap().try_for_each(|it| fs::remove_file(it?.path())).unwrap();
        site.fleet.heal().and_then(|_| site.fleet.start("n2")).unwrap();
        node.await_health();
        let is_kept = node.count() == 1 || node.get("/v1/stranded").body.contains("the unsent");
        assert!(is_kept, "the write is lost");
    }
}

#[test]
fn a_salvage_leaves_out_no_row_as_it_goes_past_a_damaged_run() {
    let fleet = TestFleet::up(3, 1);
    let (node, home) = (fleet.n(2), dir(&fleet, "n2"));
    node.migrate("CREATE TABLE t (k TEXT PRIMARY KEY, a INT, b INT)").ok();
    let fill = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 60000)
                INSERT INTO t SELECT hex(randomblob(20)), i, 0 FROM n";
    node.rows_after(&fleet.n(0).write(fill).token(), "SELECT 1");
    crate::members::await_voters(&fleet, 3);
    fleet.partition("n2").unwrap();
    (0..200)
        .for_each(|it| drop(node.write(&format!("UPDATE t SET b = 1 WHERE a % 200 = {it}")).ok()));
    fleet.stop("n2").ok();
    fs::remove_dir_all(home.join("log")).unwrap();
    let (path, sql) = (
        home.join("data.db"),
        "SELECT pageno FROM dbstat WHERE name = '_meshrow_runs' AND pagetype = 'leaf'",
    );
    let pages = |file: rusqlite::Connection| -> rusqlite::Result<Vec<u32>> {
        file.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
    };
    let pages = pages(meshrow_store::open_to_read(&path).unwrap()).unwrap();
    edit(&path, |file| file[(pages[pages.len() / 2] as usize - 1) * PAGE..][..PAGE].fill(0));
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    node.await_health();
    eventually("it has salvaged", || home.join("set-aside/0001/salvaged").exists());
    node.post("/v1/stranded/replay?force=true", "").ok();
    assert_eq!(node.rows("SELECT count(*) FROM t WHERE b = 0"), json!([[0]]));
}
