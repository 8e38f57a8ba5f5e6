//! Builds a [`Position`], the compressed version vector in a token, and checks whether one is
//! reached.
//!
//! A position leaves out reports and other bookkeeping, since those may be lost with the node that
//! issued it. It truncates each origin's id, and carries a checksum of the full ids so that two
//! origins cannot be confused. The checksum also covers the schema's decree, because a decree
//! number is reused if every disk that had it is lost.

use serde::{Deserialize, Serialize};

use super::FleetState;
use super::landmarks::LANDMARKS;
use crate::ids::{HlcTimestamp, Micros, OriginId};
use crate::token::{Position, Token};

/// A shortened id keeps this many more bits than it takes to number the origins.
const SPARE_BITS: u32 = 12;
/// No node writes a position with more ways to match its shortened ids to origins. Two are already rare.
const MAX_READINGS: usize = 4096;

/// An origin's last transaction that changed rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastWrite {
    /// Zero if there is none.
    pub time: Micros,
    /// The origin has no transaction between this time and that one.
    pub(super) before: Micros,
}

impl LastWrite {
    /// For a write that is known only to be no later than `time`.
    pub(super) fn by(time: Micros) -> Self {
        Self { time, before: time.saturating_sub(1) }
    }
}

/// A token that somebody waits for. It remembers how far the fleet state had got, so that looking
/// again after each commit costs little.
#[derive(Debug)]
pub struct Awaited {
    token: Token,
    reached: usize,
}

impl Awaited {
    pub fn new(token: Token) -> Self {
        Self { token, reached: 0 }
    }

    pub fn is_held_by(&mut self, fleet_state: &FleetState) -> bool {
        if !self.token.write.is_none_or(|write| fleet_state.has_record_of(write)) {
            return false;
        }
        let Some(found) = &self.token.found else { return true };
        let is_reached =
            |entry: &&(u64, Micros)| fleet_state.reaching(found.shift, **entry).next().is_some();
        self.reached += found.entries[self.reached..].iter().take_while(is_reached).count();
        self.reached == found.entries.len() && fleet_state.resolve(found).is_some()
    }
}

impl FleetState {
    /// The last write of each origin that has one after the prune point, in the order of their ids.
    fn last_writes(&self) -> Vec<(OriginId, LastWrite)> {
        let open = self.origins.iter().map(|(id, origin)| (*id, origin.wrote));
        let closed = self.decreed.closed.iter().map(|(id, end)| (*id, LastWrite::by(end.time)));
        let mut writes: Vec<_> =
            open.chain(closed).filter(|(_, wrote)| wrote.time > self.prune_point()).collect();
        writes.sort_by_key(|(id, _)| *id);
        writes
    }

    /// The same without those that another of them follows. While a member is away no run is closed, and
    /// a token would otherwise grow with every restart in the fleet.
    fn telling_writes(&self) -> Vec<(OriginId, LastWrite)> {
        let mut writes = self.last_writes();
        // A few would not repay the search.
        if self.origins.len() <= self.members.len() + self.members.len() / 8 {
            return writes;
        }
        let followed = self.followed_in_lines(|line| {
            line.iter().rposition(|(_, run)| run.wrote.time > self.prune_point()).unwrap_or(0)
        });
        writes.retain(|(id, _)| followed.binary_search(id).is_err());
        writes
    }

    /// For each origin that is remembered, a time after which it has changed no row.
    pub fn write_times(&self) -> impl Iterator<Item = (OriginId, Micros)> {
        let closed = self.decreed.closed.iter().map(|(id, end)| (*id, end.time));
        self.origins.iter().map(|(id, origin)| (*id, origin.wrote.time)).chain(closed)
    }

    /// What a transaction must depend on in order to follow every row change that this node holds.
    pub fn frontier(&self) -> Vec<HlcTimestamp> {
        let stamp = |(origin, wrote): (_, LastWrite)| HlcTimestamp { time: wrote.time, origin };
        self.last_writes().into_iter().map(stamp).collect()
    }

    /// All the row changes that this node holds, and its schema.
    pub fn position(&self) -> Position {
        self.position_of(self.telling_writes())
    }

    /// The same without one origin's, for a token that names that origin's latest write anyway.
    pub fn position_without(&self, origin: OriginId) -> Position {
        let mut writes = self.telling_writes();
        writes.retain(|(id, _)| *id != origin);
        self.position_of(writes)
    }

    /// The schema that this decree made.
    pub fn position_of_schema(&self, schema_number: u64) -> Position {
        let (decree, lineage) = (schema_number, self.decreed.forced.1);
        let check = self.check_of_schema(schema_number);
        Position { schema_number, decree, lineage, check, ..Position::default() }
    }

    /// It leaves out a decree so old that readers may soon forget it.
    fn check_of_schema(&self, number: u64) -> u64 {
        let is_recent = self.decree_number().saturating_sub(number) < LANDMARKS as u64 / 2;
        self.fleet.0 ^ self.landmark(number).filter(|_| is_recent).map_or(0, u64::from)
    }

    pub(super) fn position_of(&self, writes: Vec<(OriginId, LastWrite)>) -> Position {
        let floor = self.prune_point();
        let top = writes.iter().map(|(_, wrote)| wrote.time).fold(floor, Micros::max);
        let usual = u64::BITS - SPARE_BITS - (self.origins.len() + 1).ilog2();
        let telling_apart = writes.windows(2).map(|pair| (pair[0].0.0 ^ pair[1].0.0).ilog2());
        let shift = telling_apart.fold(usual, u32::min);
        let entry = |(id, wrote): &(OriginId, LastWrite)| {
            (id.0 >> shift, Position::roundest(top, wrote.before.max(floor), wrote.time))
        };
        Position {
            floor,
            schema_number: self.schema_number(),
            decree: self.schema_number().max(self.decreed.seal_number),
            lineage: self.decreed.forced.1,
            check: writes
                .iter()
                .fold(self.check_of_schema(self.schema_number()), |check, (id, _)| check ^ id.0),
            shift,
            top,
            entries: writes.iter().map(entry).collect(),
        }
    }

    /// Whether this node has applied all that the token covers.
    pub fn covers(&self, token: &Token) -> bool {
        token.write.is_none_or(|write| self.has_record_of(write))
            && token.found.as_ref().is_none_or(|found| self.resolve(found).is_some())
    }

    /// Whether the transaction is on record as applied. Unlike [`FleetState::holds`], this is false
    /// for an origin that was closed too long ago to be remembered, whose last writes may be lost.
    pub fn has_record_of(&self, stamp: HlcTimestamp) -> bool {
        self.end_of(stamp.origin).is_some_and(|end| stamp.time <= end.time)
    }

    /// No origin that [`write_times`](Self::write_times) leaves out wrote later than this.
    pub fn forgotten(&self) -> Micros {
        self.decreed.forgotten
    }

    /// Whether the token names a write or schema so old that nobody can tell if the fleet kept it.
    pub fn has_forgotten(&self, token: &Token) -> bool {
        let is_old = |time: Micros| time <= self.decreed.forgotten;
        let has_entry = |found: &Position| {
            (found.entries.iter().any(|entry| is_old(entry.1))
                || self.has_forgotten_landmark(found.schema_number))
                && found.top <= self.prune_point()
                && self.resolve(found).is_none()
        };
        token.write.is_some_and(|write| is_old(write.time) && self.end_of(write.origin).is_none())
            || token.found.as_ref().is_some_and(has_entry)
    }

    /// What a write must depend on so that no node shows it before the token's write, or before
    /// what the token found if it names no write. `None` if this node lacks some of that. It leaves
    /// out what is sealed, and what the write `follows` anyway.
    pub fn causes(
        &self,
        token: &Token,
        follows: impl Fn(HlcTimestamp) -> bool,
    ) -> Option<Vec<HlcTimestamp>> {
        match (token.write, &token.found) {
            (Some(write), _) => self.has_record_of(write).then(|| vec![write]),
            (None, Some(found)) => {
                // A position's times are rounded, and a dependency must be a transaction's own.
                let exact = |HlcTimestamp { origin, .. }| {
                    Some(HlcTimestamp { time: self.end_of(origin)?.time, origin })
                };
                let is_needed = |it: &HlcTimestamp| it.time > self.prune_point() && !follows(*it);
                self.resolve(found)?.into_iter().filter(is_needed).map(exact).collect()
            }
            (None, None) => Some(Vec::new()),
        }
    }

    /// The position's entries with their whole ids, if this node has reached it.
    fn resolve(&self, position: &Position) -> Option<Vec<HlcTimestamp>> {
        let has_sealed_part = self.holds_all_until(position.floor);
        let (forced_at, lineage) = self.decreed.forced;
        let is_of_this_side = position.lineage == lineage || position.decree < forced_at;
        if self.schema_number() < position.schema_number || !has_sealed_part || !is_of_this_side {
            return None;
        }
        let (mut stamps, mut check) = (Vec::new(), self.fleet.0);
        // Each reading has one origin for each entry that several origins fit.
        let mut readings = vec![Vec::new()];
        for &(id, time) in &position.entries {
            let fitting = || self.reaching(position.shift, (id, time));
            let mut fit = fitting();
            match (fit.next(), fit.next()) {
                (None, _) => return None,
                (Some(origin), None) => {
                    check ^= origin.0;
                    stamps.push(HlcTimestamp { time, origin });
                }
                (Some(_), Some(_)) => {
                    let longer = readings.iter().flat_map(|reading: &Vec<HlcTimestamp>| {
                        fitting()
                            .map(|origin| [&reading[..], &[HlcTimestamp { time, origin }]].concat())
                    });
                    readings = longer.take(MAX_READINGS + 1).collect();
                    if readings.len() > MAX_READINGS {
                        return None;
                    }
                }
            }
        }
        let schema = self.landmark(position.schema_number).map_or(0, u64::from);
        let is_right = |reading: &Vec<HlcTimestamp>| {
            let rest = reading.iter().fold(check, |check, it| check ^ it.origin.0) ^ position.check;
            rest == 0 || rest == schema
        };
        stamps.extend(readings.into_iter().find(is_right)?);
        Some(stamps)
    }

    /// Whether this node holds what a seal at `point` covers, though it may lack the seal. Only that
    /// can say whether an origin which stops short of it has ended there: a disk that was rolled back
    /// and started again looks the same.
    fn holds_all_until(&self, point: Micros) -> bool {
        self.prune_point() >= point
            || self.origins.values().all(|it| it.time >= point) && self.report().settled >= point
    }

    /// The origins that fit a shortened id, and of which this node holds up to that time.
    fn reaching(&self, shift: u32, (id, time): (u64, Micros)) -> impl Iterator<Item = OriginId> {
        let ids = OriginId(id << shift)..=OriginId(id << shift | ((1 << shift) - 1));
        let open = self.origins.range(ids.clone()).map(|(id, origin)| (*id, origin.time));
        let closed = self.decreed.closed.range(ids).map(|(id, end)| (*id, end.time));
        open.chain(closed).filter(move |(_, held)| *held >= time).map(|(id, _)| id)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::fleet_state::Origin;
    use crate::ids::{FleetId, MemberId, SECOND, TxnId};
    use crate::txn::Txn;

    fn fleet_state_of(origins: impl IntoIterator<Item = u64>) -> FleetState {
        let mut fleet_state = FleetState { fleet: FleetId(9), ..FleetState::default() };
        for id in origins {
            let started = Origin {
                member: MemberId(id),
                started: 1,
                version: 1,
                time: 1,
                ..Origin::default()
            };
            fleet_state.origins.insert(OriginId(id), started);
        }
        fleet_state
    }

    fn write(fleet_state: &mut FleetState, origin: u64, time: Micros) -> Txn {
        let id =
            TxnId { origin: OriginId(origin), version: fleet_state.version(OriginId(origin)) + 1 };
        let txn = Txn::of_rows(id, time, Vec::new(), Bytes::from_static(b"rows"));
        fleet_state.apply(&txn);
        txn
    }

    fn token(fleet_state: &FleetState) -> Token {
        Token::from(fleet_state.position()).to_string().parse().unwrap()
    }

    /// A fleet in which all origins write, 1,500 times a second together. It gives their ids, and
    /// the fleet state as it was before each one's last write.
    fn busy(count: usize, rng: &mut fastrand::Rng) -> (FleetState, Vec<(u64, Origin)>) {
        let ids: Vec<_> = (0..count).map(|_| rng.u64(..)).collect();
        let (mut fleet_state, mut time) = (fleet_state_of(ids.clone()), 1_800_000_000 * SECOND);
        let mut before = std::collections::BTreeMap::new();
        for _ in 0..20 * count {
            let id = ids[rng.usize(..count)];
            time += rng.u64(1..2 * SECOND / 1500);
            before.insert(id, fleet_state.origins[&OriginId(id)]);
            write(&mut fleet_state, id, time);
        }
        (fleet_state, before.into_iter().collect())
    }

    #[test]
    fn a_position_of_900_busy_origins_fits_in_4_kib_and_needs_the_last_write_of_each() {
        let (fleet_state, before) = busy(900, &mut fastrand::Rng::with_seed(1));
        let token = token(&fleet_state);
        assert!(token.to_string().len() < 4096, "{}", token.to_string().len());
        assert!(fleet_state.covers(&token));
        assert_eq!(fleet_state.causes(&token, |_| false), Some(fleet_state.frontier()));
        assert_eq!(fleet_state.causes(&token, |_| true), Some(Vec::new()));
        for (id, earlier) in before {
            let mut behind = fleet_state.clone();
            behind.origins.insert(OriginId(id), earlier);
            let mut awaited = Awaited::new(token.clone());
            assert!(!behind.covers(&token) && !awaited.is_held_by(&behind));
            assert!(awaited.is_held_by(&fleet_state));
        }
    }

    #[test]
    fn an_origin_with_a_similar_id_or_another_fleet_cannot_stand_in() {
        let (meant, similar) = (7 << 60, (7 << 60) + 1);
        let (mut issuer, mut reader) = (fleet_state_of([meant]), fleet_state_of([meant, similar]));
        let txn = write(&mut issuer, meant, 100);
        write(&mut reader, similar, 200);
        assert!(!reader.covers(&token(&issuer)));
        reader.apply(&txn);
        assert_eq!(reader.causes(&token(&issuer), |_| false), Some(vec![txn.stamp()]));
        reader.fleet = FleetId(10);
        assert!(!reader.covers(&token(&issuer)));
    }

    #[test]
    fn a_position_that_no_node_would_write_costs_little() {
        let fleet_state = fleet_state_of((0..4096).map(|id| id << 52));
        let of = |shift, entries| Position { shift, top: 1, entries, ..Position::default() };
        assert_eq!(Position::decode(&of(63, vec![(0, 1); 1000]).encode()), None);

        // Two origins fit each entry, and the first of each pair make up the check.
        let mut pairs = of(53, (0..2048).map(|id| (id, 1)).collect());
        pairs.check = fleet_state.fleet.0;
        assert!(!fleet_state.covers(&Position::decode(&pairs.encode()).unwrap().into()));
    }

    #[test]
    fn a_damaged_token_is_refused_or_claims_nothing_that_a_node_lacks() {
        let mut rng = fastrand::Rng::with_seed(2);
        let (fleet_state, _) = busy(20, &mut rng);
        let (text, empty) = (token(&fleet_state).to_string(), fleet_state_of([]));
        for _ in 0..20_000 {
            let mut damaged = text.clone().into_bytes();
            damaged[rng.usize(..text.len())] = rng.alphanumeric() as u8;
            damaged.truncate(if rng.bool() { text.len() } else { rng.usize(..text.len()) });
            if let Ok(token) = String::from_utf8(damaged).unwrap().parse::<Token>() {
                fleet_state.covers(&token);
                assert!(!empty.covers(&token));
            }
        }
    }

    /// Prints the figures in `journal/acknowledgements.md`. Run it with `--release -- --ignored --nocapture`.
    #[test]
    #[ignore = "a measurement"]
    fn measure_positions() {
        for count in [3, 50, 900, 3000] {
            let (fleet_state, _) = busy(count, &mut fastrand::Rng::with_seed(1));
            let least = |work: &dyn Fn() -> bool| {
                let once =
                    |_| Some(std::time::Instant::now()).filter(|_| work()).unwrap().elapsed();
                (0..2000).map(once).min().unwrap()
            };
            let text = token(&fleet_state).to_string();
            let make = least(&|| !fleet_state.position().is_sealed());
            let print = least(&|| !Token::from(fleet_state.position()).to_string().is_empty());
            let check = least(&|| fleet_state.covers(&text.parse().unwrap()));
            println!(
                "{count}: {} bytes; make {make:?}, and print {print:?}; read and check {check:?}",
                text.len()
            );
            let saved = || postcard::to_stdvec(&fleet_state).unwrap().len();
            println!("  a save has {} bytes, and takes {:?}", saved(), least(&|| saved() > 0));
            assert!(text.len() < 80 + 4 * count);
        }
    }
}
