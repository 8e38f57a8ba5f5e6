//! Runs the same random histories under several merge rules. See `journal/merge-rule.md`.
//!
//!     cargo run --release -- [FIRST_SEED]

mod causal_length;

use std::collections::BTreeMap;

use fastrand::Rng;
use meshrow_core::ids::{OriginId, Stamp};
use meshrow_core::rows::{Effect, Op, Row, RowKey, Tables};

const HISTORIES: u64 = 50_000;
const NODES: usize = 3;
const KEYS: i64 = 2;
const SKEW: u64 = 6;
const MAX_AGE: u64 = 4;

type Rows = BTreeMap<RowKey, Row>;

trait Replica: Default {
    type Message;
    fn write(&mut self, stamp: Stamp, effects: &[Effect]) -> Self::Message;
    fn receive(&mut self, stamp: Stamp, message: &Self::Message);
    fn prune(&mut self, point: u64);
    fn rows(&self) -> Rows;
    fn remembered(&self) -> usize;
}

impl Replica for Tables {
    type Message = Vec<Effect>;

    fn write(&mut self, stamp: Stamp, effects: &[Effect]) -> Vec<Effect> {
        let message = effects.to_vec();
        self.receive(stamp, &message);
        message
    }

    fn receive(&mut self, stamp: Stamp, effects: &Vec<Effect>) {
        effects.iter().for_each(|effect| self.merge(stamp, effect));
    }

    fn prune(&mut self, point: u64) {
        Tables::prune(self, point);
    }

    fn rows(&self) -> Rows {
        self.rows.clone()
    }

    fn remembered(&self) -> usize {
        self.versions.len()
    }
}

#[derive(Clone, Copy)]
enum Pruning {
    Never,
    Horizon,
    Age,
}

struct Txn<M> {
    stamp: Stamp,
    effects: Vec<Effect>,
    message: M,
    /// The transactions that its node held, as bits.
    saw: u32,
}

/// One to three upserts and deletes. What they do depends on the rows, but the draws do not.
fn random_effects(rng: &mut Rng, mut rows: Rows) -> Vec<Effect> {
    let statement = |_| {
        let (key, delete, value) = (vec![rng.i64(0..KEYS).into()], rng.u8(..3) == 0, rng.i64(..));
        let assigned = [0..1, 1..2, 0..2][rng.usize(..3)].clone();
        let (op, columns) = match (rows.contains_key(&(1, key.clone())), delete) {
            (true, true) => (Op::Delete, 0..0),
            (true, false) => (Op::Update, assigned),
            (false, true) => return None,
            (false, false) => (Op::Insert, 0..2),
        };
        let cells = columns.map(|column| (column, value.into())).collect();
        let effect = Effect { table: 1, op, key, cells };
        Tables::replay(&mut rows, &effect);
        Some(effect)
    };
    (0..3).filter_map(statement).collect()
}

/// Whether running the transactions not yet `done` one at a time can give `wanted`. If `causal`,
/// each must follow those that it saw.
fn some_order_gives<M>(
    txns: &[Txn<M>],
    done: u32,
    rows: &Rows,
    wanted: &Rows,
    causal: bool,
) -> bool {
    let mut next = (0..txns.len()).filter(|index| done >> index & 1 == 0).peekable();
    if next.peek().is_none() {
        return rows == wanted;
    }
    next.filter(|index| !causal || txns[*index].saw & !done == 0).any(|index| {
        let mut rows = rows.clone();
        txns[index].effects.iter().for_each(|effect| Tables::replay(&mut rows, effect));
        some_order_gives(txns, done | 1 << index, &rows, wanted, causal)
    })
}

/// Diverged; matches no order; matches no causal order; the last write lost; keys remembered.
fn history<R: Replica>(seed: u64, pruning: Pruning) -> [usize; 5] {
    let rng = &mut Rng::with_seed(seed);
    let mut nodes: [R; NODES] = std::array::from_fn(|_| R::default());
    let skew = [(); NODES].map(|()| rng.u64(..SKEW));
    let (mut clocks, mut held) = ([0; NODES], [0u32; NODES]);
    let mut txns: Vec<Txn<R::Message>> = Vec::new();
    let (count, mut now) = (rng.usize(2..=6), 0);
    while txns.len() < count || held.iter().any(|held| held.count_ones() < count as u32) {
        now += 1;
        let at = rng.usize(..NODES);
        clocks[at] = (clocks[at] + 1).max(now + skew[at]);
        let ready = |index: &usize| held[at] >> index & 1 == 0 && txns[*index].saw & !held[at] == 0;
        let ready: Vec<_> = (0..txns.len()).filter(ready).collect();
        if txns.len() < count && rng.u8(..3) == 0 {
            let stamp = Stamp { time: clocks[at], origin: OriginId(at as u64) };
            let effects = random_effects(rng, nodes[at].rows());
            let message = nodes[at].write(stamp, &effects);
            txns.push(Txn { stamp, effects, message, saw: held[at] });
            held[at] |= 1 << (txns.len() - 1);
        } else if let Some(index) = rng.choice(ready) {
            nodes[at].receive(txns[index].stamp, &txns[index].message);
            clocks[at] = clocks[at].max(txns[index].stamp.time);
            held[at] |= 1 << index;
        }
        let everywhere = held.iter().fold(u32::MAX, |all, held| all & held);
        let unspread = txns.iter().enumerate().filter(|(index, _)| everywhere >> index & 1 == 0);
        let horizon = unspread.map(|(_, txn)| txn.stamp.time - 1).chain(clocks).min();
        match pruning {
            Pruning::Never => {}
            Pruning::Horizon => nodes[at].prune(horizon.unwrap_or_default()),
            Pruning::Age => nodes[at].prune(clocks[at].saturating_sub(MAX_AGE)),
        }
    }
    let rows = nodes[0].rows();
    let mut after_last = rows.clone();
    txns[count - 1].effects.iter().for_each(|effect| Tables::replay(&mut after_last, effect));
    if !matches!(pruning, Pruning::Never) {
        nodes[0].prune(u64::MAX);
    }
    [
        nodes.iter().any(|node| node.rows() != rows).into(),
        (!some_order_gives(&txns, 0, &Rows::new(), &rows, false)).into(),
        (!some_order_gives(&txns, 0, &Rows::new(), &rows, true)).into(),
        (after_last != rows).into(),
        nodes[0].remembered(),
    ]
}

fn report<R: Replica>(name: &str, pruning: Pruning, first_seed: u64) {
    let mut totals = [0; 5];
    for seed in first_seed..first_seed + HISTORIES {
        totals.iter_mut().zip(history::<R>(seed, pruning)).for_each(|(total, n)| *total += n);
    }
    println!("| {name} | {} |", totals.map(|total| total.to_string()).join(" | "));
}

fn main() {
    let first_seed = std::env::args().nth(1).map_or(0, |seed| seed.parse().expect("a number"));
    println!(
        "| Rule | Diverged | No order | No causal order | Last write lost | Keys remembered |"
    );
    report::<Tables>("Stamps, never pruned", Pruning::Never, first_seed);
    report::<Tables>("Stamps, pruned at the horizon", Pruning::Horizon, first_seed);
    report::<Tables>("Stamps, pruned by age", Pruning::Age, first_seed);
    report::<causal_length::CausalLength>("Causal length", Pruning::Never, first_seed);
}
