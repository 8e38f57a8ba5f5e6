use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meshrow_core::engine::Want;
use meshrow_core::ids::{OriginId, TxnId};
use meshrow_log::{Error, Findings, Flight, Log, Options, Record};

fn id(origin: u64, version: u64) -> TxnId {
    TxnId { origin: OriginId(origin), version }
}

fn want(origin: u64, after: u64, until: u64) -> Want {
    Want { origin: OriginId(origin), after, until }
}

fn payload(id: TxnId) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(id.origin.0 << 32 | id.version);
    (0..rng.usize(1..400)).map(|_| rng.u8(1..)).collect()
}

fn small() -> Options {
    Options { segment_bytes: 4096, ..Options::default() }
}

fn write_batch(log: &mut Log, ids: impl IntoIterator<Item = TxnId>) -> Vec<u64> {
    let positions =
        ids.into_iter().map(|id| log.append(id, &[&payload(id)], b"").unwrap()).collect();
    log.sync().unwrap();
    positions
}

fn ids_of(records: &[Record]) -> Vec<TxnId> {
    records.iter().inspect(|r| assert_eq!(r.payload, payload(r.id))).map(|r| r.id).collect()
}

fn contents(log: &Log) -> Vec<TxnId> {
    let replay = log.reader().replay(log.reader().start()).unwrap();
    ids_of(&replay.map(|record| record.unwrap().1).collect::<Vec<_>>())
}

fn segments(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| !path.ends_with("synced"));
    paths.sort();
    paths
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

/// With it, a last batch that has lost only one block would be mended.
fn lose_parity(path: &Path, end: u64) {
    overwrite(path, end, &[0; 3 * 4096]);
}

fn reopen(dir: &Path) -> (Log, Findings) {
    Log::open(dir, Options::default()).unwrap().unwrap()
}

#[test]
fn records_and_notes_come_back_in_order_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    assert!(Log::open(dir.path(), small()).unwrap().is_none());
    let mut log = Log::create(dir.path(), 7, small()).unwrap();
    let ids: Vec<_> = (1..=200).map(|version| id(1, version)).collect();
    for batch in ids.chunks(7) {
        write_batch(&mut log, batch.iter().copied());
    }
    let noted = log.append(id(2, 1), &[&payload(id(2, 1))], b"note").unwrap();
    log.sync().unwrap();
    let end = log.end();

    let (log, findings) = reopen(dir.path());
    assert_eq!((findings, log.id(), log.end()), (Findings::default(), 7, end));
    assert_eq!(contents(&log)[..200], ids);
    assert_eq!(log.reader().read(noted).unwrap().note, b"note"[..]);
    assert!(segments(dir.path()).len() > 5);
}

#[test]
fn readers_see_nothing_before_the_sync() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = Log::create(dir.path(), 7, small()).unwrap();
    log.append(id(1, 1), &[&vec![1; 1 << 20]], b"").unwrap();
    assert!(log.reader().pull(&[want(1, 0, 1)], 1).is_none());
    log.sync().unwrap();
    assert_eq!(log.reader().pull(&[want(1, 0, 1)], 1).unwrap().records.len(), 1);
}

#[test]
fn a_record_of_300_megabytes_reads_back_and_outlives_its_segment() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = Log::create(dir.path(), 7, Options::default()).unwrap();
    let large = payload(id(1, 1))[..1].repeat(300 << 20);
    let at = log.append(id(1, 1), &[&large], b"").unwrap();
    log.sync().unwrap();
    let (mut log, _) = reopen(dir.path());
    let record = log.reader().read(at).unwrap();
    let closed = log.close_segment().unwrap();
    log.trim(closed).unwrap();
    assert!(record.payload == large);
    assert_eq!(segments(dir.path()).len(), 1);
}

#[test]
fn pulls_give_exactly_the_wanted_records_in_log_order_within_the_budget() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = Log::create(dir.path(), 7, small()).unwrap();
    let (mut rng, mut last, mut order) = (fastrand::Rng::with_seed(1), [0; 5], Vec::new());
    for _ in 0..1000 {
        let origin = rng.usize(..5).min(rng.usize(..5));
        last[origin] += 1;
        order.push(id(origin as u64, last[origin]));
    }
    for batch in order.chunks(9) {
        write_batch(&mut log, batch.iter().copied());
    }
    for _ in 0..50 {
        let mut wants: Vec<_> =
            (0..5).map(|o| want(o as u64, rng.u64(..=last[o]), rng.u64(..=last[o]))).collect();
        let is_wanted = |id: &&TxnId| {
            let want = wants[id.origin.0 as usize];
            id.version > want.after && id.version <= want.until
        };
        let expected: Vec<_> = order.iter().filter(is_wanted).copied().collect();
        let mut got = Vec::new();
        loop {
            let pulled = log.reader().pull(&wants, 3000).unwrap();
            assert!(pulled.records.iter().map(|r| r.payload.len()).sum::<usize>() < 3400);
            pulled.records.iter().for_each(|r| wants[r.id.origin.0 as usize].after = r.id.version);
            got.extend(ids_of(&pulled.records));
            let left: usize = expected[got.len()..].iter().map(|&id| payload(id).len()).sum();
            assert!(pulled.remaining.abs_diff(left as u64) < 3000, "{pulled:?} against {left}");
            if pulled.remaining == 0 {
                break;
            }
        }
        assert_eq!(got, expected);
    }
}

#[test]
fn versions_that_were_trimmed_or_skipped_are_gone() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = Log::create(dir.path(), 7, small()).unwrap();
    for version in (1..=300).chain(400..=410) {
        write_batch(&mut log, [id(1, version)]);
    }
    assert!(log.excess(1 << 20).is_none());
    log.trim(log.excess(20_000).unwrap()).unwrap();
    assert!((20_000..26_000).contains(&(log.end() - log.reader().start())));

    let (log, _) = reopen(dir.path());
    let served = |after, until| log.reader().pull(&[want(1, after, until)], u64::MAX).is_some();
    assert!(served(280, 300) && served(399, 410));
    assert!(!served(0, 300) && !served(290, 405) && !served(405, 411) && !served(0, u64::MAX));
    assert!(matches!(log.reader().replay(32), Err(Error::OutOfRange(32))));
}

#[test]
fn a_last_batch_torn_anywhere_is_cut_back_to_whole_records() {
    for seed in meshrow_seeds::seeds(0..150) {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { segment_bytes: 16 << 10, ..Options::default() };
        let mut log = Log::create(dir.path(), seed, options).unwrap();
        write_batch(&mut log, (1..=5).map(|version| id(1, version)));
        // A batch that is torn was never synced, so the mark does not reach it.
        let mark = fs::read(dir.path().join("synced")).unwrap();
        let last = write_batch(&mut log, (6..=15).map(|version| id(1, version)));
        fs::write(dir.path().join("synced"), mark).unwrap();
        let (path, mut rng) = (&segments(dir.path())[0], fastrand::Rng::with_seed(seed));
        let tear = rng.u64(last[0]..log.end() - 40);
        lose_parity(path, log.end());
        match seed % 2 {
            0 => OpenOptions::new().write(true).open(path).unwrap().set_len(tear).unwrap(),
            _ => overwrite(path, tear, &[0; 40]),
        }

        let (mut log, findings) = reopen(dir.path());
        assert_eq!(findings.damage, []);
        let kept = contents(&log).len() as u64;
        assert_eq!(kept, 4 + last.iter().filter(|&&at| at <= tear).count() as u64, "seed {seed}");
        write_batch(&mut log, [id(2, 1)]);
        let (log, findings) = reopen(dir.path());
        assert_eq!((contents(&log).len() as u64, findings), (kept + 1, Findings::default()));
    }
}

#[test]
fn damage_in_the_middle_is_reported_and_never_served() {
    for (options, into_record) in [(Options::default(), 3), (Options::default(), 36), (small(), 9)]
    {
        let dir = tempfile::tempdir().unwrap();
        let mut log = Log::create(dir.path(), 7, options).unwrap();
        let at: Vec<_> = (1..=60).flat_map(|v| write_batch(&mut log, [id(1, v)])).collect();
        let path = &segments(dir.path())[0];
        let byte = fs::read(path).unwrap()[(at[2] + into_record) as usize];
        overwrite(path, at[2] + into_record, &[byte ^ 4]);
        assert!(log.reader().pull(&[want(1, 0, 60)], u64::MAX).is_none());

        let (log, findings) = reopen(dir.path());
        assert_eq!(findings, Findings { torn: false, damage: vec![at[2]] });
        assert!(log.reader().pull(&[want(1, 0, 60)], u64::MAX).is_none());
        assert_eq!(log.reader().pull(&[want(1, 3, 60)], u64::MAX).unwrap().records.len(), 57);
        let last = log.reader().replay(0).unwrap().last().unwrap();
        assert!(matches!(last, Err(Error::Damaged(position)) if position == at[2]));
    }
}

/// A log of two batches, where the last batch begins, and where it ends.
fn two_batches(dir: &Path) -> (u64, u64) {
    let mut log = Log::create(dir, 7, Options::default()).unwrap();
    write_batch(&mut log, [id(1, 1)]);
    (write_batch(&mut log, [id(1, 2), id(1, 3)])[0], log.end())
}

#[test]
fn a_last_batch_that_was_synced_and_then_zeroed_or_cut_off_is_damage() {
    for seed in meshrow_seeds::seeds(0..60) {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let (last, end) = two_batches(dir.path());
        let path = &segments(dir.path())[0];
        lose_parity(path, end);
        match seed % 2 {
            0 => {
                OpenOptions::new().write(true).open(path).unwrap().set_len(rng.u64(..end)).unwrap()
            }
            _ => overwrite(path, rng.u64(last..end), &[0; 512]),
        }
        for _ in 0..2 {
            let (log, findings) = reopen(dir.path());
            assert!(!findings.torn && !findings.damage.is_empty(), "seed {seed}: {findings:?}");
            assert_eq!(log.end(), end);
        }
    }
}

#[test]
fn a_flipped_bit_in_the_last_batch_is_damage_even_if_a_power_cut_lost_the_mark() {
    let dir = tempfile::tempdir().unwrap();
    let (last, end) = two_batches(dir.path());
    let path = &segments(dir.path())[0];
    let sound = fs::read(path).unwrap()[..end as usize].to_vec();
    for at in last as usize..end as usize {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(path, bytes).and_then(|()| fs::write(dir.path().join("synced"), "")).unwrap();
        let (log, findings) = reopen(dir.path());
        assert_eq!((findings.torn, findings.damage.len(), log.end()), (false, 1, end), "at {at}");
    }
}

#[test]
fn a_damaged_segment_header_costs_no_record_and_a_lost_last_segment_is_damage() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = Log::create(dir.path(), 7, small()).unwrap();
    (1..=60).for_each(|version| drop(write_batch(&mut log, [id(1, version)])));
    segments(dir.path()).iter().for_each(|path| overwrite(path, 12, &[0; 8]));
    assert_eq!(contents(&reopen(dir.path()).0).len(), 60);

    fs::remove_file(segments(dir.path()).pop().unwrap()).unwrap();
    let (reopened, findings) = reopen(dir.path());
    assert_eq!((findings.damage.len(), reopened.end()), (1, log.end()));
}

#[test]
fn a_failed_batch_is_surely_gone_only_if_cutting_it_was_synced() {
    for (full, failing_syncs, surely_gone) in [(true, 0, true), (false, 1, true), (false, 2, false)]
    {
        let (dir, options) = (tempfile::tempdir().unwrap(), small());
        let mut log = Log::create(dir.path(), 7, options.clone()).unwrap();
        write_batch(&mut log, [id(1, 1)]);
        options.faults.fill_disk(full);
        options.faults.fail_syncs(failing_syncs);
        log.append(id(1, 2), &[&payload(id(1, 2))], b"").unwrap();
        assert!(log.sync().is_err());
        assert!(log.reader().pull(&[want(1, 1, 2)], 1).is_none());
        assert_eq!(log.abandon(), surely_gone);
        assert!(matches!(log.append(id(1, 2), &[], b""), Err(Error::Abandoned)));
        assert_eq!(contents(&reopen(dir.path()).0), [id(1, 1)]);
    }
}

#[test]
fn a_newer_format_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    Log::create(dir.path(), 7, small()).unwrap();
    let path = &segments(dir.path())[0];
    overwrite(path, 8, &2u32.to_le_bytes());
    overwrite(path, 28, &crc32fast::hash(&fs::read(path).unwrap()[..28]).to_le_bytes());
    assert!(matches!(Log::open(dir.path(), small()), Err(Error::NewerFormat(2))));
}

#[test]
fn mangled_files_never_panic_and_never_yield_a_record_that_was_not_written() {
    for seed in meshrow_seeds::seeds(0..200) {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let mut log = Log::create(dir.path(), seed, small()).unwrap();
        for batch in 0..4 {
            write_batch(&mut log, (1..=12).map(|n| id(1, batch * 12 + n)));
        }
        for _ in 0..rng.usize(1..4) {
            let path = rng.choice(segments(dir.path())).unwrap();
            let mut bytes = fs::read(&path).unwrap();
            let (a, b) = (rng.usize(..=bytes.len()), rng.usize(..=bytes.len()));
            let (from, to) = (a.min(b), a.max(b));
            match rng.u8(..5) {
                0 => bytes.truncate(to),
                1 => rng.fill(&mut bytes[from..to]),
                2 => bytes.copy_within(from..to, rng.usize(..=from)),
                3 => drop(bytes.drain(from..to)),
                _ => bytes[from..to].iter_mut().take(1).for_each(|byte| *byte ^= 1 << rng.u8(..8)),
            }
            fs::write(path, bytes).unwrap();
        }
        let Ok(Some((log, _))) = Log::open(dir.path(), small()) else { continue };
        let replay = log.reader().replay(log.reader().start()).unwrap();
        let replayed = ids_of(&replay.flatten().map(|(_, record)| record).collect::<Vec<_>>());
        assert!(replayed.windows(2).all(|pair| pair[0].version + 1 == pair[1].version), "{seed}");
        for version in 1..=48 {
            if let Some(pulled) = log.reader().pull(&[want(1, version - 1, version)], 1) {
                assert_eq!(ids_of(&pulled.records), [id(1, version)]);
            }
        }
    }
}

#[test]
fn any_block_that_the_last_batch_loses_after_a_power_cut_is_made_again() {
    for seed in meshrow_seeds::seeds(0..40) {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let mut log = Log::create(dir.path(), 7, Options::default()).unwrap();
        let (before, count) = (rng.u64(1..60), rng.u64(1..[3, 30, 200, 1500][seed as usize % 4]));
        write_batch(&mut log, (1..=before).map(|version| id(1, version)));
        let start = write_batch(&mut log, (1..=count).map(|version| id(2, version)))[0];
        let (path, end) = (&segments(dir.path())[0], log.end());
        let sound = fs::read(path).unwrap();
        // The last of these has the parity.
        let blocks = start / 4096..=end.div_ceil(4096);
        for block in
            blocks.clone().take(2).chain([rng.u64(blocks.clone())]).chain(blocks.rev().take(2))
        {
            let mut lost = [0; 4096];
            if seed % 3 == 0 {
                rng.fill(&mut lost);
            }
            fs::write(path, &sound)
                .and_then(|()| fs::write(dir.path().join("synced"), ""))
                .unwrap();
            // Without the segment's header and the mark, nothing says whose log it is.
            let at = (block * 4096).max(32);
            overwrite(path, at, &lost[at as usize % 4096..]);
            let (log, findings) = reopen(dir.path());
            assert_eq!(log.end(), end, "seed {seed}, block {block}");
            let pulled = log.reader().pull(&[want(2, 0, count)], u64::MAX).unwrap();
            assert_eq!(ids_of(&pulled.records).len() as u64, count);
            // The block may also have held the end of the batch before.
            assert_eq!(findings.damage.is_empty(), at >= start, "seed {seed}, block {block}");
        }
    }
}

/// A sector that is not saved keeps what it had, which may be the parity of the batch before.
#[test]
fn any_sectors_of_a_batch_and_its_parity_may_be_unsaved_which_is_damage_only_after_its_sync() {
    for seed in meshrow_seeds::seeds(0..200) {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let options = Options { segment_bytes: 64 << 10, ..Options::default() };
        let mut log = Log::create(dir.path(), 7, options).unwrap();
        let (before, count) = (rng.u64(1..60), rng.u64(1..[3, 30, 200][seed as usize % 3]));
        write_batch(&mut log, (1..=before).map(|version| id(1, version)));
        let (path, mark) = (&segments(dir.path())[0], dir.path().join("synced"));
        let (mut old, old_mark) = (fs::read(path).unwrap(), fs::read(&mark).unwrap());
        write_batch(&mut log, (1..=count).map(|version| id(2, version)));
        let (mut bytes, was_synced) = (fs::read(path).unwrap(), rng.bool());
        old.resize(bytes.len(), 0);
        let (unit, share) = ([512, 4096][rng.usize(..2)], rng.f64());
        let sectors = bytes.chunks_mut(unit).zip(old.chunks(unit));
        sectors.filter(|_| rng.f64() < share).for_each(|(new, old)| new.copy_from_slice(old));
        fs::write(path, bytes).unwrap();
        if !was_synced {
            fs::write(mark, old_mark).unwrap();
        }

        let (log, findings) = reopen(dir.path());
        let held = ids_of(&log.reader().intact().flatten().collect::<Vec<_>>());
        let all = (1..=before).map(|it| id(1, it)).chain((1..=count).map(|it| id(2, it)));
        let all: Vec<_> = all.collect();
        assert!(held.starts_with(&all[..before as usize]), "seed {seed}");
        assert!(was_synced || all.starts_with(&held), "seed {seed}");
        assert_eq!(findings.damage.is_empty(), !was_synced || held == all, "seed {seed}");
    }
}

#[test]
fn a_segment_that_a_full_disk_left_empty_continues_the_log_and_gets_its_header() {
    for is_trimmed in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut log = Log::create(dir.path(), 7, small()).unwrap();
        write_batch(&mut log, [id(1, 1)]);
        let (closed, end) = (log.close_segment().unwrap(), log.end());
        log.trim(if is_trimmed { closed } else { 0 }).unwrap();
        fs::write(segments(dir.path()).pop().unwrap(), []).unwrap();

        let (mut log, findings) = reopen(dir.path());
        assert_eq!((findings, log.id(), log.end()), (Findings::default(), 7, end));
        write_batch(&mut log, [id(1, 2)]);
        log.trim(closed).unwrap();
        fs::remove_file(dir.path().join("synced")).unwrap();
        assert_eq!(contents(&reopen(dir.path()).0), [id(1, 2)]);
    }
}

#[test]
fn batches_that_another_thread_syncs_show_only_then_and_lie_where_they_were_said_to() {
    for seed in meshrow_seeds::seeds(0..20) {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let mut log = Log::create(dir.path(), 7, small()).unwrap();
        let (mut ids, mut flights, mut synced) = (Vec::new(), VecDeque::new(), 0);
        for _ in 0..40 {
            for _ in 0..rng.usize(..8) {
                ids.push(id(1, ids.len() as u64 + 1));
                let id = ids[ids.len() - 1];
                log.append(id, &[&payload(id)], b"note").unwrap();
            }
            if flights.is_empty() && rng.bool() {
                log.sync().unwrap();
                synced = ids.len();
            } else {
                flights.push_back((log.hand_over(), ids.len(), log.end()));
            }
            while let Some(first) = flights.pop_front_if(|_| rng.bool()) {
                let later = std::iter::from_fn(|| flights.pop_front_if(|it| it.0.may_join()));
                let group = Vec::from_iter([first].into_iter().chain(later));
                let (_, count, end) = group[group.len() - 1];
                Flight::sync(group.into_iter().map(|it| it.0).collect()).unwrap();
                assert_eq!(log.reader().end(), end);
                synced = count;
            }
            assert_eq!(contents(&log), ids[..synced]);
        }
        let is_dropped = !std::mem::take(&mut flights).is_empty();
        assert_eq!(log.sync().is_err(), is_dropped);
        drop(log);
        assert_eq!(contents(&reopen(dir.path()).0), ids[..synced]);
    }
}
