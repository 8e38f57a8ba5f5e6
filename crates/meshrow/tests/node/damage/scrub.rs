//! Damage that costs no row, on a node with no peer and a log that cannot rebuild its tables.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use meshrow_store::Database;
use serde_json::json;

use super::{dir_of, flip_in, last_segment, stock_read, write_until_the_log_is_cut};
use crate::harness::{TestFleet, converges, eventually, numbers};

/// Its file has free pages, and an index whose entries are in capitals.
fn stopped_alone() -> TestFleet {
    let fleet = TestFleet::up(1, 1).without_images();
    let node = fleet.n(0);
    node.write(&format!(
        "{} INSERT INTO items SELECT i, 'value-' || i || '.' FROM n",
        numbers(2000)
    ))
    .ok();
    node.migrate("CREATE INDEX loud ON items (upper(value)) WHERE id > 0").ok();
    write_until_the_log_is_cut(&node, &dir_of(&fleet, "n0"));
    fleet.stop("n0").unwrap();
    fleet
}

fn assert_whole(fleet: &TestFleet) {
    let sql = "SELECT id FROM items INDEXED BY loud WHERE id > 0 AND upper(value) = 'VALUE-700.'";
    for _ in 0..2 {
        fleet.n(0).await_health();
        assert_eq!((fleet.n(0).rows(sql), fleet.n(0).count()), (json!([[700]]), 2001));
        assert_eq!(stock_read(fleet, "n0", "PRAGMA integrity_check").unwrap(), "ok");
        fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    }
}

fn await_warning(fleet: &TestFleet, words: &str) {
    let log = fleet.node("n0").unwrap().log;
    eventually("it warns", || fs::read_to_string(&log).unwrap().contains(words));
}

#[test]
fn a_flip_in_a_free_page_is_found_and_costs_nothing() {
    let fleet = stopped_alone();
    let path = dir_of(&fleet, "n0").join("data.db");
    let bytes = fs::read(&path).unwrap();
    let word = |at: usize| u32::from_be_bytes(*bytes[at..].first_chunk().unwrap()) as usize;
    let place = |page: usize| (page - 1) * (word(16) >> 16);
    // The first page that lists free ones changes with the next write.
    let trunk = place(word(place(word(32))));
    let file = File::options().write(true).open(&path).unwrap();
    let flip = |at: usize| file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    fleet.start("n0").unwrap();
    flip(place(word(trunk + 8)) + 99);
    await_warning(&fleet, "held no rows");
    assert_whole(&fleet);
}

#[test]
fn a_flip_in_an_index_is_mended_whether_or_not_its_page_has_patches() {
    let fleet = stopped_alone();
    let path = dir_of(&fleet, "n0").join("data.db");
    flip_in(&path, b"VALUE-700.", 6, 1);
    assert!(Database::open(&path).is_err());
    fleet.start("n0").unwrap();
    assert_whole(&fleet);

    fleet.stop("n0").and_then(|_| fleet.start("n0")).unwrap();
    fleet.n(0).write("UPDATE items SET value = 'value-701!' WHERE id = 701").ok();
    for _ in 0..4 {
        fleet.n(0).write("REPLACE INTO items VALUES (0, randomblob(7000000))").ok();
    }
    fleet.kill("n0").unwrap();
    flip_in(&path, b"VALUE-700.", 6, 1);
    fleet.start("n0").unwrap();
    assert_whole(&fleet);
}

/// Opening the file reads the list of its versions and tombstones through that index.
#[test]
fn a_flip_in_the_index_of_the_files_own_records_is_mended_as_it_opens() {
    let fleet = stopped_alone();
    let path = dir_of(&fleet, "n0").join("data.db");
    let ask = |sql: &str| -> u32 {
        Database::open(&path).unwrap().connection().query_row(sql, [], |row| row.get(0)).unwrap()
    };
    let count = "SELECT count(*) FROM _meshrow_meta WHERE key > ''";
    let records = ask(count);
    let end = ask("SELECT rootpage * page_size FROM sqlite_schema, pragma_page_size
                   WHERE name = 'sqlite_autoindex__meshrow_meta_1'");
    let flipped = [fs::read(&path).unwrap()[end as usize - 1] ^ 1];
    File::options()
        .write(true)
        .open(&path)
        .unwrap()
        .write_all_at(&flipped, (end - 1).into())
        .unwrap();
    assert_eq!(meshrow_store::replace_spare_pages(&path).unwrap(), 1);
    assert_eq!(ask(count), records);
    fleet.start("n0").unwrap();
    assert_whole(&fleet);
}

#[test]
fn flips_in_the_log_and_the_patches_are_found_before_they_are_needed() {
    let fleet = TestFleet::up(1, 1).without_images();
    let dir = dir_of(&fleet, "n0");
    let patches = dir.join("data.db-patches/1");
    let earlier = std::fs::read(&patches).unwrap().len();
    fleet.n(0).write("INSERT INTO items VALUES (1, 'a sound value')").ok();
    let (added, value) = (std::fs::read(&patches).unwrap().split_off(earlier), b"a sound value");
    // After a slow sync, patches are compressed and need not spell the value.
    let is_spelt = added.windows(value.len()).any(|it| it == value);
    let (bytes, offset) = if is_spelt { (&value[..], 0) } else { (&added[..], added.len() / 2) };
    flip_in(&patches, bytes, offset, 1);
    await_warning(&fleet, "patches is damaged");
    let insert = "REPLACE INTO items VALUES (2, 'another value')";
    converges("it takes writes", || fleet.n(0).write(insert).status == 200);
    fleet.n(0).write("INSERT INTO items VALUES (3, 3)").ok();
    flip_in(&last_segment(&dir), b"another value", 0, 1);
    eventually("status warns", || fleet.n(0).get("/v1/status").body.contains("the log is damaged"));
    fleet.kill("n0").and_then(|_| fleet.start("n0")).unwrap();
    let values = json!([["a sound value"], ["another value"], [3]]);
    assert_eq!(fleet.n(0).rows("SELECT value FROM items"), values);
}
