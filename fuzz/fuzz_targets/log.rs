//! Edits a log's files. Opening it must not panic, nor give a record that was not written.

#![no_main]

use std::fs;

use meshrow_core::engine::Want;
use meshrow_core::ids::{OriginId, TxnId};
use meshrow_log::{Log, Options};
use meshrow_sim::fuzz::Script;

const RECORDS: u64 = 12;

fn options() -> Options {
    Options { segment_bytes: 256, ..Options::default() }
}

fn payload(id: TxnId) -> Vec<u8> {
    vec![id.version as u8; 7 * id.version as usize]
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut script, dir, origin) = (Script(input), tempfile::tempdir().unwrap(), OriginId(1));
    let mut log = Log::create(dir.path(), 1, options()).unwrap();
    for id in (1..=RECORDS).map(|version| TxnId { origin, version }) {
        log.append(id, &[&payload(id)], b"note").unwrap();
        if id.version % 3 == 0 {
            log.sync().unwrap();
        }
    }
    drop(log);

    let mut files: Vec<_> =
        fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    for file in files {
        fs::write(&file, script.edit(&fs::read(&file).unwrap())).unwrap();
    }

    let Ok(Some((log, _))) = Log::open(dir.path(), options()) else { return };
    let reader = log.reader();
    let replayed = reader.replay(reader.start()).unwrap().flatten().map(|(_, record)| record);
    let want = Want { origin, after: script.below(RECORDS as usize) as u64, until: RECORDS };
    for record in replayed.chain(reader.pull(&[want], u64::MAX).unwrap_or_default().records) {
        assert_eq!(record.payload, payload(record.id));
    }
});
