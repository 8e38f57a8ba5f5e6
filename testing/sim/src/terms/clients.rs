//! Clients' operations, and the stand-in for their SQL.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::term::{Answer, Input, Ran, Request};

use super::decrees::SCHEMA;
use super::{FAULTS_END, Place, World};

const REFUSED: u64 = u64::MAX;
/// Three bundles of this size fill the leader's window.
const LARGE_BYTES: usize = 900 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    Counter,
    /// Its value is a name, which must be unique.
    Host(u64),
    /// The outcome of the operation with this idempotency key.
    Outcome(usize),
}

pub(super) type Rows = BTreeMap<Key, u64>;
type Effect = (Key, Option<u64>);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Add,
    Claim,
    Release,
    Read,
}

pub(super) struct Op {
    pub kind: Kind,
    name: u64,
    host: u64,
    pub is_keyed: bool,
    pub began: u64,
    /// The latest that had been agreed then.
    pub schema: u64,
    pub ended: Option<Ended>,
    /// Whether some try has had an unknown outcome.
    pub is_unknown: bool,
    /// Whether it was refused for lack of a majority.
    pub is_turned_away: bool,
}

pub(super) struct Ended {
    pub at: u64,
    pub result: u64,
    /// The node's state at that moment. It has rows only for a read.
    pub place: Place,
    pub rows: Rows,
    pub node: usize,
    pub disk: u64,
}

/// What one bundle holds.
#[derive(Default)]
pub(super) struct Contents {
    /// The schema that it ran on, and the latest other decree that had passed by then.
    pub schema: u64,
    pub config: usize,
    pub effects: Vec<Effect>,
    /// Its operations, each with its node's last write before it.
    pub ran: Vec<(usize, Option<HlcTimestamp>)>,
}

impl Op {
    /// Changes the rows, and gives its result and its effect.
    pub fn run(&self, rows: &mut Rows) -> (u64, Option<Effect>) {
        let mut hosts = rows.range(Key::Host(0)..=Key::Host(u64::MAX));
        let owner = hosts.find(|(_, name)| **name == self.name).map(|(key, _)| *key);
        let (result, key, value) = match (self.kind, owner) {
            (Kind::Add, _) => {
                let next = rows.get(&Key::Counter).unwrap_or(&0) + 1;
                (next, Key::Counter, Some(next))
            }
            (Kind::Claim, None) => (0, Key::Host(self.host), Some(self.name)),
            (Kind::Release, Some(key @ Key::Host(host))) => (host, key, None),
            (Kind::Read, _) => return (0, None),
            _ => return (REFUSED, None),
        };
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
        (result, Some((key, value)))
    }
}

/// Without the outcomes.
pub(super) fn visible(mut rows: Rows) -> Rows {
    rows.split_off(&Key::Outcome(0));
    rows
}

fn padded(number: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    bytes.into()
}

pub(super) fn number_in(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("it begins with a number"))
}

impl World {
    pub(super) fn client(&mut self) {
        if self.now < FAULTS_END {
            let gap = self.pick(&[1, 20, 100, 400]);
            self.at(gap, Self::client);
        }
        let node = if self.chance(0.2) { self.leader() } else { self.any_member() };
        if self.is_awake(node) {
            if self.chance(0.25) {
                self.write_plainly(node);
            }
            let kind = self.pick(&[Kind::Add, Kind::Claim, Kind::Claim, Kind::Release, Kind::Read]);
            self.begin(node, kind);
        }
    }

    pub(super) fn begin(&mut self, node: usize, kind: Kind) {
        let is_keyed = kind != Kind::Read && self.chance(0.6);
        let (name, host, began) = (self.rng.u64(..2), self.rng.u64(..6), self.now);
        let (ended, is_unknown, is_turned_away) = Default::default();
        let schema = self.config().schema;
        self.ops.push(Op {
            kind,
            name,
            host,
            is_keyed,
            began,
            schema,
            ended,
            is_unknown,
            is_turned_away,
        });
        self.submit(node, self.ops.len() - 1);
    }

    fn submit(&mut self, node: usize, op: usize) {
        let after = self.nodes[node].disk.last_write;
        let body = match self.ops[op].kind {
            Kind::Read => Bytes::new(),
            _ => postcard::to_allocvec(&(op, after)).expect("it has a size").into(),
        };
        self.nodes[node].memory.open.insert(op);
        let request = Request { after: Vec::from_iter(after), body };
        self.handle(node, Input::Submit(op as u64, request));
    }

    pub(super) fn on_answer(&mut self, node: usize, op: usize, answer: Answer) {
        let was_open = self.nodes[node].memory.open.remove(&op);
        self.require(was_open, "a request was answered twice");
        let disk = &mut self.nodes[node].disk;
        let result = match answer {
            Answer::Decided(result) => result,
            Answer::NoMajority if !self.ops[op].is_unknown => {
                return self.ops[op].is_turned_away = true;
            }
            Answer::NoMajority | Answer::Unknown => return self.give_up(op),
        };
        let last = disk.bundles().next_back().map(|it| (it.term().0, it.slot));
        disk.acknowledged = last.unwrap_or_default();
        let rows = if self.ops[op].kind == Kind::Read { visible(disk.rows()) } else { Rows::new() };
        let is_stale = self.ops[op].kind == Kind::Read && disk.schema < self.ops[op].schema;
        let (at, result, place, disk) = (self.now, number_in(&result), disk.place(), disk.id);
        self.require(!is_stale, "a read of a table that had been changed before it began");
        self.nodes[node].memory.has_claimed = true;
        self.ops[op].ended = Some(Ended { at, result, place, rows, node, disk });
    }

    pub(super) fn give_up(&mut self, op: usize) {
        self.ops[op].is_unknown = true;
        if self.ops[op].is_keyed {
            let delay = self.rng.u64(..300);
            self.at(delay, move |world| world.retry(op));
        }
    }

    fn retry(&mut self, op: usize) {
        match self.any_member() {
            node if self.is_awake(node) => self.submit(node, op),
            _ => self.at(200, move |world| world.retry(op)),
        }
    }

    /// The leader's SQL. Sometimes it has time for only some of the requests.
    pub(super) fn execute(&mut self, node: usize, stamp: HlcTimestamp, batch: &[Request]) -> Input {
        let bodies = Vec::from_iter(batch.iter().map(|it| &it.body));
        let count = if self.chance(0.1) { bodies.len().div_ceil(2) } else { bodies.len() };
        let (schema, config) = (self.nodes[node].disk.schema, self.configs.len() - 1);
        let (mut contents, mut results) =
            (Contents { schema, config, ..Contents::default() }, Vec::new());
        let mut rows = std::mem::take(&mut self.nodes[node].memory.copy);
        for body in &bodies[..count] {
            if body.is_empty() {
                results.push(padded(0, 8));
                continue;
            }
            let (number, after) = postcard::from_bytes(body).expect("a client encoded it");
            let (op, key) = (&self.ops[number], Key::Outcome(number));
            let result = rows.get(&key).copied().unwrap_or_else(|| {
                let (result, effect) = op.run(&mut rows);
                contents.effects.extend(effect);
                if op.is_keyed {
                    rows.insert(key, result);
                    contents.effects.push((key, Some(result)));
                }
                result
            });
            contents.ran.push((number, after));
            results.push(padded(result, 8));
        }
        self.nodes[node].memory.copy = rows;
        let has_run = !contents.ran.is_empty();
        self.contents.push(Rc::new(contents));
        let length = if self.chance(self.faults.large) { LARGE_BYTES } else { 8 };
        let rows = padded(self.contents.len() as u64 - 1, length);
        let deps = Vec::from_iter(has_run.then_some(HlcTimestamp { time: schema, origin: SCHEMA }));
        Input::Ran(Ran { stamp, rows, results, deps, ..Ran::default() })
    }
}
