//! Damage that destroys the only copy of a write. The node must say so, and keep the rest.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::{TempDir, tempdir};

use super::volume::Volume;
use crate::harness::{TestFleet, eventually};
use crate::joining::{dir, mark_of};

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
        eventually("it is written", || {
            self.fleet.n(2).write_keyed(&name[4..], "", &sql).status == 200
        });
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
    let path = site.home.join("data.db");
    let root = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let page: u32 = meshrow_store::open_to_read(&path)
        .unwrap()
        .query_row(root, [table], |it| it.get(0))
        .unwrap();
    edit(&path, |file| {
        let (pages, mut page) = (file.as_chunks_mut::<PAGE>().0, page as usize - 1);
        // An interior page names its last child there.
        while matches!(pages[page][0], 2 | 5) {
            page = u32::from_be_bytes(*pages[page][8..].first_chunk().unwrap()) as usize - 1;
        }
        pages[page].fill(0);
    });
    site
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
