//! Fuzzing of what a peer can send. libFuzzer and the seeded tests both call these functions.
//!
//! Random bytes rarely get past a decoder, so an input is read as a script of edits to sound
//! samples. It can still replace a sample entirely.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, MILLI, Micros, SECOND};
use meshrow_core::rows::{self, Effect, Knew, Op, RowVersions, Tables, Value};
use meshrow_core::txn::Txn;

use crate::network::Host;
use crate::verdict::Violation;
use crate::world::{Mode, Settings, Statement, World};

/// Frames that one input may send.
const MAX_FRAMES: usize = 12;
/// A frame starts with its fleet and member. The bytes after them say what kind it is.
const KIND: usize = 16;

/// A fuzzer's input, read from the front. It gives zeros once it is used up.
pub struct Script<'a>(pub &'a [u8]);

impl Script<'_> {
    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(u16::from_le_bytes([self.byte(), self.byte()])) % bound.max(1)
    }

    /// `sample` with up to four edits.
    pub fn edit(&mut self, sample: &[u8]) -> Vec<u8> {
        let mut bytes = sample.to_vec();
        for _ in 0..self.byte() % 5 {
            // What decoders branch on is near the front of a long sample.
            let reach = if self.byte() < 200 { 256 } else { usize::MAX };
            let at = self.below(bytes.len().min(reach));
            let (old, new) = (bytes.get(at).copied().unwrap_or(0), self.byte());
            let (removed, added) = match self.byte() % 16 {
                0..5 => (1, vec![new]),
                5..7 => (1, vec![old.wrapping_add(1)]),
                7 => (1, vec![old.wrapping_sub(1)]),
                8 => (0, vec![new]),
                9 => (usize::from(new % 16), Vec::new()),
                10 => (usize::MAX, (0..new).map(|_| self.byte()).collect()),
                // The largest varint of 32 or 64 bits, in place of the one that is there.
                kind => {
                    let rest = bytes.get(at..).unwrap_or_default();
                    let length = rest.iter().take_while(|byte| **byte >= 0x80).count() + 1;
                    let largest: &[u8] = if kind < 13 {
                        &[255, 255, 255, 255, 15]
                    } else {
                        &[255, 255, 255, 255, 255, 255, 255, 255, 255, 1]
                    };
                    (length, largest.to_vec())
                }
            };
            bytes.splice(at..bytes.len().min(at.saturating_add(removed)), added);
        }
        bytes
    }
}

/// The same running fleet every time, so that the samples name its members and origins.
fn fleet() -> World {
    let settings = Settings { hostile_peers: true, ..Settings::default() };
    let mut world = World::new(1, settings, [&meshrow_geo::regions()[0]; 3]);
    world.run(3 * SECOND).expect("a fleet starts");
    world
}

struct Samples {
    /// The frames of a busy fleet by kind, each with its sender.
    frames: Vec<Vec<(Host, Bytes)>>,
    txns: Vec<Vec<u8>>,
}

static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let mut world = fleet();
    world.tap = Some(Vec::new());
    let newcomer = world.add_machine(&meshrow_geo::regions()[1]);
    world.boot(newcomer);
    for round in 0..20 {
        let pad = Statement::Pad(if round == 1 { 70_000 } else { 0 });
        let statements =
            vec![Statement::Upsert(1, round % 2), pad, Statement::Delete(1, round % 3)];
        world.write(round as usize % 3, statements, Mode::Strict { other_region: false });
        match round {
            2 => drop(world.change_schema(1)),
            4 => world.crash(2),
            9 => world.boot(2),
            12 => drop(world.retire(0, world.disk(newcomer).member)),
            _ => {}
        }
        world.run(SECOND).expect("a sound fleet");
    }
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (from, frame) in world.tap.take().unwrap_or_default() {
        // The overlay's messages, and consensus's, have kinds of their own.
        let kind = (frame[KIND], frame[KIND + 1].min(8));
        kinds.entry(kind).or_default().push((from, frame));
    }
    let txns = world.disk(0).log.iter().map(|txn| txn.encoded().concat()).collect();
    Samples { frames: kinds.into_values().collect(), txns }
});

/// Sends edited frames to running engines, none of which may panic or spin.
pub fn frames(input: &[u8]) -> Result<(), Violation> {
    let (mut script, mut world) = (Script(input), fleet());
    if script.byte() < 64 {
        world.crash(0);
        world.boot(0);
    }
    for _ in 0..MAX_FRAMES {
        let kind = &SAMPLES.frames[script.below(SAMPLES.frames.len())];
        // Early samples are the ones that the fleet is ready for.
        let reach = if script.byte() < 128 { 8 } else { usize::MAX };
        let (from, sample) = &kind[script.below(kind.len().min(reach))];
        let frame = match script.byte() {
            0..16 => script.edit(sample),
            _ => [&sample[..KIND], &script.edit(&sample[KIND..])].concat(),
        };
        world.inject(from % 3, script.below(3), frame.into());
        world.run(Micros::from(script.byte()) * MILLI)?;
    }
    world.write(0, vec![Statement::Upsert(1, 0)], Mode::Local);
    world.change_schema(1);
    world.run(4 * SECOND)
}

/// Decodes an edited transaction. One that decodes must be cut into fragments that give it back.
pub fn transaction(input: &[u8]) {
    let mut script = Script(input);
    let sample = &SAMPLES.txns[script.below(SAMPLES.txns.len())];
    let bytes = script.edit(sample);
    if let Ok(txn) = Txn::decode(bytes.clone().into()) {
        assert!(txn.deps().iter().all(|dep| dep.time < txn.stamp().time));
        assert_eq!(txn.fragments(0).flat_map(|fragment| fragment.data).collect::<Vec<_>>(), bytes);
    }
}

/// Decodes edited row effects and row versions. What decodes must encode to the same, and merge.
pub fn effects(input: &[u8]) {
    let values = [
        Value::Null,
        (-7).into(),
        i64::MAX.into(),
        0.5.into(),
        "text".into(),
        Value::Blob(vec![1; 40]),
    ];
    let tombstone = HlcTimestamp { time: 3, ..HlcTimestamp::default() };
    let knew = [Knew::Nothing { pruned: 2 }, Knew::Own, Knew::Delete(tombstone)];
    let effect = |(index, op): (usize, Op)| {
        let cells = (0..).zip(values.iter().skip(index % 3).cloned()).filter(|_| op != Op::Delete);
        Effect {
            table: 1 + index as u32 / 4,
            op,
            key: vec![values[4].clone(), 3.into()],
            cells: cells.collect(),
            knew: if op == Op::Update { Knew::Own } else { knew[index % 3] },
        }
    };
    let ops = [Op::Insert, Op::Update, Op::Update, Op::Delete, Op::Update, Op::Insert];
    let mut script = Script(input);
    let Ok(effects) =
        rows::decode(&script.edit(&rows::encode(ops.into_iter().enumerate().map(effect))))
    else {
        return;
    };
    assert_eq!(rows::decode(&rows::encode(effects.clone())).ok().as_ref(), Some(&effects));
    let mut tables = Tables::default();
    for effect in &effects {
        tables.merge(
            HlcTimestamp { time: script.below(8) as Micros + 1, ..HlcTimestamp::default() },
            effect,
        );
    }
    for versions in tables.versions.values() {
        let mut encoded = Vec::new();
        versions.encode(&mut encoded);
        assert_eq!(RowVersions::decode(&encoded).as_ref(), Some(versions));
        RowVersions::decode(&script.edit(&encoded));
    }
}
