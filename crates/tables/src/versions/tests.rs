use std::collections::BTreeMap;

use fastrand::Rng;
use meshrow_core::ids::OriginId;
use meshrow_core::rows::{Effect, Knew, Life, Op, Value};

use super::*;
use crate::file;

type Model = BTreeMap<Vec<u8>, RowVersions>;

fn encoded(versions: &RowVersions) -> Vec<u8> {
    let mut bytes = Vec::new();
    versions.encode(&mut bytes);
    bytes
}

fn scanned(conn: &Connection) -> Vec<(Vec<u8>, RowVersions)> {
    let (mut scan, mut entries) = (Scan::open(conn).unwrap(), Vec::new());
    while let Some((key, versions)) = scan.next().unwrap() {
        entries.push((key.to_vec(), decode(versions).unwrap()));
    }
    entries
}

/// What matters to changes later than `point`.
fn since(point: Micros, versions: Option<RowVersions>) -> Option<RowVersions> {
    let mut versions = versions.filter(|versions| versions.newest() > point)?;
    versions.assigned.retain(|(_, stamp)| stamp.time > point);
    versions.hidden.clear();
    if versions.life.since.time <= point {
        versions.life = Life { live: versions.life.live, ..Life::default() };
    }
    Some(versions)
}

fn change(
    rng: &mut Rng,
    stamp: HlcTimestamp,
    key: &[u8],
    versions: &mut Versions,
    model: &mut Model,
) {
    let op = [Op::Insert, Op::Update, Op::Update, Op::Delete][rng.usize(..4)];
    let effect = Effect { op, cells: vec![(rng.u32(..3), Value::Null)], ..Effect::default() };
    let whole = model.entry(key.to_vec()).or_insert(RowVersions::forgotten(true));
    let known = versions.get(key, stamp, op).unwrap();
    let mut known = known.unwrap_or(RowVersions::forgotten(whole.life.live));
    let pruned = versions.pruned();
    let unpruned = |stamp: HlcTimestamp| (stamp.time > pruned).then_some(stamp);
    assert_eq!(unpruned(versions.since(key, &known).unwrap()), unpruned(whole.life.since));
    for merged in [whole, &mut known] {
        merged.merge(stamp, &effect, 0, |_| Ok::<_, ()>(Some(Value::Null))).unwrap();
    }
    versions.put(key, known).unwrap();
}

fn has_packed_blocks(conn: &Connection) -> bool {
    let mut any = conn.prepare("SELECT 1 FROM _meshrow_runs WHERE entries >= x'01'").unwrap();
    any.exists([]).unwrap()
}

#[test]
fn any_versions_unpack_to_the_same_bytes_and_a_tombstone_takes_under_half_the_room() {
    let (rng, mut words) = (&mut Rng::with_seed(1), packing::Words::default());
    let (mut packed, mut unpacked) = (Vec::new(), Vec::new());
    let (now, week) = (1_800_000_000_000_000, 604_800_000_000);
    let mut sizes = |versions: &RowVersions| {
        words.pack(&encoded(versions), &mut packed);
        words.unpack(&packed, &mut RowVersions::default(), &mut unpacked).unwrap();
        assert_eq!(unpacked, encoded(versions), "{versions:?}");
        (packed.len(), unpacked.len())
    };
    let knew = Knew::Nothing { pruned: now };
    // Far more origins than the list has room for.
    for number in 0..100_000 {
        let mut versions = RowVersions::forgotten(true);
        let ops =
            if number < 900 { vec![Op::Delete] } else { vec![Op::Insert, Op::Update, Op::Delete] };
        for _ in 0..if number < 900 { 1 } else { rng.usize(1..5) } {
            let time = if number > 900 && rng.bool() {
                rng.u64(1..1 << 62)
            } else {
                now + rng.u64(week / 2..week)
            };
            let (op, cells) = (ops[rng.usize(..ops.len())], vec![(rng.u32(..3), Value::Null)]);
            let stamp = HlcTimestamp { time, origin: OriginId(rng.u64(..)) };
            let effect = Effect { op, cells, knew, ..Effect::default() };
            versions.merge(stamp, &effect, 0, |_| Ok::<_, ()>(Some(Value::Null))).unwrap();
        }
        let (packed, plain) = sizes(&versions);
        assert!(number >= 900 || 2 * packed < plain, "{packed} of {plain} bytes");
    }
}

#[test]
fn runs_give_what_a_map_would_through_joins_pruning_and_restarts() {
    for seed in 0..6 {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let conn = file::open(&dir.path().join("data.db")).unwrap().unwrap();
        conn.execute_batch("BEGIN").unwrap();
        let may_pack = seed % 2 == 1;
        let mut versions =
            Versions { recent_limit: 6000, may_pack, ..Versions::open(&conn).unwrap() };
        let (mut model, mut point, mut joined, mut packed) = (Model::new(), 0, false, false);
        let random_key = |rng: &mut Rng| format!("key-{}", rng.u32(..6000)).into_bytes();
        for now in 1..1500 {
            for origin in (0..rng.u64(..40)).map(|number| OriginId(now * 100 + number)) {
                let time = if rng.u8(..5) == 0 { rng.u64(point + 1..=now) } else { now };
                let key = random_key(rng);
                change(rng, HlcTimestamp { time, origin }, &key, &mut versions, &mut model);
            }
            versions.flush().unwrap();
            match rng.u16(..300) {
                0 => point = rng.u64(point..now),
                1..4 => versions.reload(&conn).unwrap(),
                4..100 => versions.prune(point, rng.usize(1..50)).unwrap(),
                _ => {}
            }
            let key = random_key(rng);
            let found = versions.get(&key, HlcTimestamp::default(), Op::Update).unwrap();
            assert_eq!(since(point, found), since(point, model.get(&key).cloned()), "seed {seed}");
            let fresh = (now % 50 == 0).then(|| Versions::open(&conn).unwrap().tombstones());
            assert!(fresh.is_none_or(|it| it == versions.tombstones()), "seed {seed}");
            joined |= spilled::read_runs(&conn).unwrap().len() > 8;
            assert!(spilled::read_runs(&conn).unwrap().len() < 40);
            packed = packed || now % 100 == 0 && has_packed_blocks(&conn);
        }
        assert_eq!(packed, may_pack, "seed {seed}");
        let kept = |entries: Vec<(_, _)>| {
            let entries = entries.into_iter();
            entries.filter_map(|(key, it)| Some((key, since(point, Some(it))?))).collect::<Vec<_>>()
        };
        assert!(joined && kept(scanned(&conn)) == kept(model.into_iter().collect()), "seed {seed}");
        while versions.needs_pruning(Micros::MAX) {
            versions.prune(Micros::MAX, 100).unwrap();
        }
        let blocks = conn.query_row("SELECT count(*) FROM _meshrow_runs", [], |row| row.get(0));
        assert_eq!((blocks, versions.tombstones()), (Ok(0), 0));
    }
}

fn tombstone(time: Micros) -> RowVersions {
    let since = HlcTimestamp { time, origin: OriginId(1) };
    let life = Life { since, era: since, deleted: since, ..Life::default() };
    RowVersions { life, ..RowVersions::default() }
}

#[test]
fn appended_versions_lie_over_recent_ones_and_outlast_an_earlier_pruning_of_everything() {
    let dir = tempfile::tempdir().unwrap();
    let conn = file::open(&dir.path().join("data.db")).unwrap().unwrap();
    let mut versions = Versions::open(&conn).unwrap();
    versions.append(b"a", &encoded(&tombstone(1))).unwrap();
    versions.flush().unwrap();
    versions.prune(Micros::MAX, 1000).unwrap();

    [b"b", b"c"].iter().for_each(|key| versions.put(*key, tombstone(2)).unwrap());
    versions.append(b"c", &encoded(&tombstone(3))).unwrap();
    assert!(versions.append(b"b", &encoded(&tombstone(3))).is_err());
    versions.flush().unwrap();
    assert_eq!(scanned(&conn), [(b"b".into(), tombstone(2)), (b"c".into(), tombstone(3))]);
}

#[test]
fn a_file_of_format_2_keeps_the_spilled_versions_that_had_not_expired() {
    let dir = tempfile::tempdir().unwrap();
    let conn = file::open(&dir.path().join("data.db")).unwrap().unwrap();
    conn.execute_batch(
        "DROP TABLE _meshrow_runs;
         CREATE TABLE _meshrow_spilled
             (key BLOB NOT NULL PRIMARY KEY, versions BLOB NOT NULL) WITHOUT ROWID;
         -- Expired up to time 100.
         INSERT INTO _meshrow_meta VALUES ('spilled', x'e807e807e8076400');
         PRAGMA user_version = 2;
         BEGIN",
    )
    .unwrap();
    let entries: Vec<_> =
        (1..=1000_u64).map(|at| (at.to_be_bytes().into(), tombstone(at))).collect();
    for (key, versions) in &entries {
        let row: (&Vec<u8>, _) = (key, encoded(versions));
        conn.execute("INSERT INTO _meshrow_spilled VALUES (?, ?)", row).unwrap();
    }
    conn.execute_batch("COMMIT").unwrap();
    drop(conn);
    for _ in 0..2 {
        let conn = file::open(&dir.path().join("data.db")).unwrap().unwrap();
        upgrade(&conn).unwrap();
        let tombstones = Versions::open(&conn).unwrap().tombstones();
        assert_eq!((tombstones, &scanned(&conn)[..]), (900, &entries[100..]));
    }
}

/// Versions, and two maps of them: with a large transaction undated, and with its stamp all along.
struct Trio(Versions, [Model; 2]);

impl Trio {
    const STAMPED: Micros = 9000;

    fn merge(&mut self, rng: &mut Rng, number: u32, time: Micros) {
        let (key, op) = (Self::key(number), [Op::Insert, Op::Update, Op::Delete][rng.usize(..3)]);
        let (cells, knew) = (vec![(1, Value::Null)], Knew::Nothing { pruned: 0 });
        let effect = Effect { op, cells, knew, ..Effect::default() };
        let stamp = |time| HlcTimestamp { time, origin: OriginId(7) };
        let [undated, dated] = self
            .1
            .each_mut()
            .map(|it| it.entry(key.clone()).or_insert(RowVersions::forgotten(true)));
        let known = self.0.get(&key, stamp(time), op).unwrap();
        let mut known = known.unwrap_or(RowVersions::forgotten(undated.life.live));
        let at_last = if time == UNDATED { Self::STAMPED } else { time };
        for (versions, time) in [(&mut known, time), (undated, time), (dated, at_last)] {
            versions.merge(stamp(time), &effect, 0, |_| Ok::<_, ()>(Some(Value::Null))).unwrap();
        }
        self.0.put(&key, known).unwrap();
    }

    fn merge_others(&mut self, rng: &mut Rng, times: std::ops::Range<Micros>) {
        for time in times {
            let number = rng.u32(..20_000);
            self.merge(rng, number, time);
            if time % 100 == 99 {
                self.0.flush().unwrap();
            }
        }
    }

    fn key(number: u32) -> Vec<u8> {
        format!("key-{number:05}").into_bytes()
    }
}

#[test]
fn undated_versions_in_bulk_end_as_if_they_had_had_their_stamp_all_along() {
    for seed in 0..12 {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let conn = file::open(&dir.path().join("data.db")).unwrap().unwrap();
        conn.execute_batch("BEGIN").unwrap();
        let recent_limit = [20_000, 200_000, RECENT_BYTES.get()][seed as usize % 3];
        let versions = Versions { recent_limit, ..Versions::open(&conn).unwrap() };
        let (mut trio, has_format_4) = (Trio(versions, Default::default()), seed < 6);
        trio.merge_others(rng, 1..3000);
        let before = trio.1[0].clone();
        trio.0.begin_bulk(seed % 2 == 0).unwrap();
        (0..20_000).chain(15_000..19_000).for_each(|number| trio.merge(rng, number, UNDATED));
        trio.0.end_bulk().unwrap();
        assert!(spilled::read_runs(&conn).unwrap().iter().any(|it| it.named().1 == UNDATED));
        for key in (0..20_000).step_by(97).chain(9000..9400).map(Trio::key) {
            let whole = before.get(&key).cloned().unwrap_or(RowVersions::forgotten(true));
            trio.1.iter_mut().for_each(|model| _ = model.insert(key.clone(), whole.clone()));
            trio.0.restore(&key, whole).unwrap();
        }
        trio.merge_others(rng, 3000..5000);
        trio.0.date(Trio::STAMPED, has_format_4).unwrap();
        trio.1[0] = trio.1[1].clone();
        let mut select = conn.prepare("SELECT entries FROM _meshrow_runs").unwrap();
        let blocks = select.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap();
        let is_undated = |block: Vec<u8>| {
            let mut dated = Vec::new();
            blocks::copy_dated(&block, 1, &mut dated).unwrap();
            dated != block
        };
        assert_eq!(blocks.map(Result::unwrap).any(is_undated), has_format_4);
        for times in [5000..6000, Trio::STAMPED + 1..12_000] {
            trio.merge_others(rng, times);
            let found = scanned(&conn);
            assert_eq!(found.len(), trio.1[1].len());
            for (key, versions) in found {
                assert_eq!(
                    since(0, Some(versions)),
                    since(0, trio.1[1].get(&key).cloned()),
                    "seed {seed}"
                );
            }
            trio.0.reload(&conn).unwrap();
        }
    }
}
