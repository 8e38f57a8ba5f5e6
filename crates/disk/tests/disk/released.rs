//! Directories and a backup that earlier releases wrote, made by `tests/fixtures/make`.

use std::path::Path;

use meshrow_core::fleet_state::FORMAT;
use meshrow_disk::{Directory, Options};
use tempfile::TempDir;

use crate::host::{Host, member_info};
use crate::writes::everything;

const RELEASES: [&[u8]; 6] = [
    include_bytes!("../fixtures/first-release.tar.zst"),
    include_bytes!("../fixtures/second-release.tar.zst"),
    include_bytes!("../fixtures/third-release.tar.zst"),
    include_bytes!("../fixtures/fourth-release.tar.zst"),
    include_bytes!("../fixtures/fifth-release.tar.zst"),
    include_bytes!("../fixtures/sixth-release.tar.zst"),
];
const ENDS: [&str; 3] = ["stopped", "killed", "cut"];
const UNSENT: usize = 2500;
const TOMBSTONES: u64 = 30;

fn unpacked() -> impl Iterator<Item = TempDir> {
    RELEASES.into_iter().map(|packed| {
        let dir = tempfile::tempdir().unwrap();
        tar::Archive::new(zstd::Decoder::new(packed).unwrap()).unpack(&dir).unwrap();
        dir
    })
}

#[track_caller]
fn check_rows(host: &Host, fixtures: &Path) {
    let text = |sql| host.readers().with(|conn| Ok(conn.query_row(sql, [], |row| row.get(0))?));
    let expected = std::fs::read(fixtures.join("expected.json")).unwrap();
    let rows: String =
        text("SELECT group_concat(k || '=' || v) FROM (SELECT * FROM t ORDER BY k)").unwrap();
    assert!(rows == serde_json::from_slice::<String>(&expected).unwrap());
    assert_eq!(text("PRAGMA integrity_check").unwrap(), "ok");
}

#[test]
fn a_released_directory_opens_with_its_rows_tombstones_replies_and_unsent_writes() {
    for (fixtures, end) in ENDS.into_iter().flat_map(|end| unpacked().map(move |it| (it, end))) {
        let dir = fixtures.path().join(end);
        // The second time it is in today's format.
        for _ in 0..2 {
            let host = Host::open(&dir, Options::default());
            check_rows(&host, fixtures.path());
            assert_eq!(host.disk.stats().tombstones, TOMBSTONES, "{end}");
            assert_eq!(host.number("SELECT count(*) FROM _meshrow_replies"), 2, "{end}");
            assert_eq!(host.opened.fleet_state.members().count(), 2, "{end}");
            let with_rows = everything(&host).into_iter().filter(|txn| txn.control().is_none());
            assert_eq!(with_rows.count(), 1 + UNSENT, "{end}");
            assert!(!dir.join("set-aside").exists(), "{end}");
        }
    }
}

#[test]
fn a_released_directory_or_backup_founds_a_fleet_that_takes_writes() {
    for (fixtures, end) in
        ["backup"].into_iter().chain(ENDS).flat_map(|end| unpacked().map(move |it| (it, end)))
    {
        let path = fixtures.path().join(end);
        let dir = Directory::lock(&path).unwrap();
        if end == "backup" {
            dir.restore(&fixtures.path().join("backup.db")).unwrap();
        }
        dir.found_from_existing(member_info("a"), 1).unwrap();
        drop(dir);
        let host = Host::start(&path, Options::default());
        check_rows(&host, fixtures.path());
        assert_eq!(host.opened.fleet_state.format(), FORMAT, "{end}");
        assert!(host.write("UPDATE t SET v = 0 WHERE k = 1").unwrap().txn.is_some());
    }
}
