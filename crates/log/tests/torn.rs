//! Torn writes that lack only one bit, because the rest of what was lost is zeros.

use std::fs;
use std::ops::Range;

use meshrow_core::ids::{OriginId, TxnId};
use meshrow_log::{Findings, Log, Options};

const SECTOR: usize = 512;
const RECORD_HEADER: usize = 36;

/// Writes a record that ends at `start` and then `body`, and loses the part of that second record
/// which `lost` picks. Gives `None` unless exactly one bit is lost.
fn tear(log_id: u64, start: usize, body: &[u8], lost: Range<usize>) -> Option<(Findings, u64)> {
    let (dir, id) =
        (tempfile::tempdir().unwrap(), |version| TxnId { origin: OriginId(1), version });
    let options = Options { segment_bytes: 4096, ..Options::default() };
    let mut log = Log::create(dir.path(), log_id, options.clone()).unwrap();
    log.append(id(1), &[&vec![9; start - log.end() as usize - RECORD_HEADER]], b"").unwrap();
    log.sync().unwrap();
    let (mark, segment) = (dir.path().join("synced"), dir.path().join(format!("{:016x}.log", 0)));
    let before = fs::read(&mark).unwrap();
    log.append(id(2), &[body], b"").unwrap();
    log.sync().unwrap();

    let mut bytes = fs::read(&segment).unwrap();
    // The parity is lost too, or it would finish the write.
    bytes.truncate(log.end() as usize);
    let bits: u32 = bytes[lost].iter_mut().map(|byte| std::mem::take(byte).count_ones()).sum();
    fs::write(segment, bytes).and_then(|()| fs::write(mark, before)).unwrap();
    let (log, findings) = Log::open(dir.path(), options).unwrap().unwrap();
    (bits == 1).then(|| (findings, log.end()))
}

fn torn_at(start: usize) -> Option<(Findings, u64)> {
    Some((Findings { torn: true, damage: Vec::new() }, start as u64))
}

#[test]
fn a_lost_sector_of_a_sparse_value_is_a_torn_write() {
    let mut bitmap = vec![7; 3 * SECTOR];
    bitmap[100..2 * SECTOR].fill(0);
    bitmap[SECTOR] = 16;
    assert_eq!(tear(1, 100, &bitmap, SECTOR..2 * SECTOR), torn_at(100));
}

#[test]
fn a_lost_end_that_holds_a_one_and_then_zeros_is_a_torn_write() {
    let end = 100 + RECORD_HEADER + 6;
    assert_eq!(tear(1, 100, &[7, 7, 7, 1, 0, 0], end - 3..end), torn_at(100));
}

#[test]
fn a_lost_first_byte_of_a_header_is_a_torn_write() {
    let start = SECTOR - 1;
    let outcome = (1..).find_map(|log_id| tear(log_id, start, b"rows", start..SECTOR));
    assert_eq!(outcome, torn_at(start));
}

/// The files are then just those of a power cut before that batch, since `synced` is not synced with it.
#[test]
fn known_issue_a_disk_that_confirms_the_last_batch_and_then_drops_it_leaves_no_trace() {
    let (dir, id) =
        (tempfile::tempdir().unwrap(), |version| TxnId { origin: OriginId(1), version });
    let mut log = Log::create(dir.path(), 1, Options::default()).unwrap();
    log.append(id(1), &[b"kept"], b"").and_then(|_| log.sync()).unwrap();
    let files = ["synced".into(), format!("{:016x}.log", 0)].map(|name| dir.path().join(name));
    let (before, end) = (files.each_ref().map(|it| fs::read(it).unwrap()), log.end());
    log.append(id(2), &[b"confirmed"], b"").and_then(|_| log.sync()).unwrap();
    drop(log);
    files.iter().zip(before).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let (log, findings) = Log::open(dir.path(), Options::default()).unwrap().unwrap();
    assert_eq!((log.end(), findings), (end, Findings { torn: false, damage: Vec::new() }));
}

#[test]
fn zeros_without_a_parity_hide_nothing_in_a_log_of_the_first_release() {
    for is_first_release in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut log = Log::create(dir.path(), 1, Options::default()).unwrap();
        log.append(TxnId { origin: OriginId(1), version: 1 }, &[b"whole"], b"").unwrap();
        log.sync().unwrap();
        let segment = dir.path().join(format!("{:016x}.log", 0));
        let mut bytes = fs::read(&segment).unwrap();
        bytes[log.end() as usize..].fill(0);
        fs::write(segment, bytes).unwrap();
        if is_first_release {
            fs::remove_file(dir.path().join("synced")).unwrap();
        }
        let (_, findings) = Log::open(dir.path(), Options::default()).unwrap().unwrap();
        assert_eq!(findings.torn, !is_first_release);
    }
}
