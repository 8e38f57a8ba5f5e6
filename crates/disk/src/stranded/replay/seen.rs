//! What the node that made a stranded transaction is proven to have held when it made it.
//!
//! Any other change to its rows may be the later one, whatever the clocks said. The proofs come from
//! the log and the history, which do not last, so `stranded.db` keeps them. Those of an earlier
//! release's transactions are sought before each replay.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::txn::Txn;
use meshrow_history::{Bounds, History};
use meshrow_log::Reader;
use rusqlite::{Connection, Row};

use crate::stranded::{FILE, Stranded, open, plain, stamps};
use crate::threads::shared::HISTORY;
use crate::{Directory, Error};

/// From `time` on, the origin `author` held the writes of `source` up to `until`.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS seen (author INTEGER, source INTEGER, time INTEGER,
        until INTEGER NOT NULL, PRIMARY KEY (author, source, time)) WITHOUT ROWID";
/// As a source, it stands for every origin.
const ALL: OriginId = OriginId(0);

type Times = HashMap<OriginId, Micros>;

fn raise(times: &mut Times, HlcTimestamp { origin, time }: HlcTimestamp) {
    times.entry(origin).and_modify(|it| *it = time.max(*it)).or_insert(time);
}

pub(super) fn transactions(log: &Reader) -> impl Iterator<Item = Txn> {
    log.intact().flatten().filter_map(|record| Txn::decode(record.payload).ok())
}

impl Stranded<'_> {
    /// Saves the proofs for the transactions that have just been kept from this `log`, or from tables
    /// in the state `own`.
    pub fn note_seen(
        dir: &Directory,
        (log, own): (Option<&Reader>, Option<&FleetState>),
        fleet: &FleetState,
    ) -> Result<(), Error> {
        let history = History::open(dir.path().join(HISTORY), Bounds::default());
        let learn = |seen: &mut Seen| {
            // A seal that is in the log may have come after the writes.
            if !seen.by_log(log, &history, fleet) {
                own.inspect(|own| seen.by_seal(own, fleet));
            }
        };
        Seen::update(&open(&dir.path().join(FILE))?, learn).map(drop).map_err(plain)
    }
}

#[derive(Default)]
pub struct Seen {
    listed: HashSet<HlcTimestamp>,
    /// The rows of the table. For each author and source, `until` rises with the time.
    steps: BTreeMap<(OriginId, OriginId, Micros), Micros>,
}

impl Seen {
    /// Adds to the file what `learn` finds, and gives all that is then known.
    pub fn update(conn: &Connection, learn: impl FnOnce(&mut Self)) -> rusqlite::Result<Self> {
        conn.execute_batch(SCHEMA)?;
        let listed = stamps(conn, -1)?.into_iter().collect();
        let read = |row: &Row| {
            let word = |at| row.get(at).map(i64::cast_unsigned);
            Ok(((OriginId(word(0)?), OriginId(word(1)?), word(2)?), word(3)?))
        };
        let kept: BTreeMap<_, _> =
            conn.prepare("SELECT * FROM seen")?.query_map([], read)?.collect::<Result<_, _>>()?;
        let mut seen = Self { listed, steps: kept.clone() };
        if !seen.listed.is_empty() {
            learn(&mut seen);
        }
        if seen.steps != kept {
            let txn = conn.unchecked_transaction()?;
            txn.execute_batch("DELETE FROM seen")?;
            for (&(author, source, time), &until) in &seen.steps {
                let row = [author.0, source.0, time, until].map(u64::cast_signed);
                txn.prepare_cached("INSERT INTO seen VALUES (?, ?, ?, ?)")?.execute(row)?;
            }
            txn.commit()?;
        }
        Ok(seen)
    }

    /// Whether the transaction that was `written` came after its node had the one with this `stamp`.
    pub fn covers(&self, written: HlcTimestamp, stamp: HlcTimestamp) -> bool {
        let own = if stamp.origin == written.origin { written.time } else { 0 };
        stamp.time <= own.max(self.until(written, stamp.origin)).max(self.until(written, ALL))
    }

    fn until(&self, HlcTimestamp { origin, time }: HlcTimestamp, source: OriginId) -> Micros {
        let mut earlier = self.steps.range((origin, source, 0)..=(origin, source, time));
        earlier.next_back().map_or(0, |it| *it.1)
    }

    fn add(&mut self, at: HlcTimestamp, held: impl IntoIterator<Item = (OriginId, Micros)>) {
        for (source, until) in held {
            if source != at.origin && until > self.until(at, source) {
                let [from, to] = [at.time, Micros::MAX].map(|time| (at.origin, source, time));
                self.steps.insert(from, until);
                self.steps.range_mut(from..=to).for_each(|(_, it)| *it = until.max(*it));
            }
        }
    }

    /// A state that had them, `own`, has a seal. Each of its members had reported
    /// that it held all that this covers, and did so before any write that the `fleet` lacks. But the seals of a
    /// fork say nothing of the other side's writes.
    fn by_seal(&mut self, own: &FleetState, fleet: &FleetState) {
        if fleet.decree_digest(own.decree_number()) == Some(own.latest_digest()) {
            for (&origin, _) in own.origins().iter().filter(|it| !own.is_retired(it.1.member)) {
                self.add(HlcTimestamp { origin, time: 0 }, [(ALL, own.prune_point())]);
            }
        }
    }

    /// Gives the origins that have run on this node, each with the time up to which it did.
    fn by_history(&mut self, history: &History, fleet: &FleetState) -> Times {
        let oldest = self.listed.iter().map(|it| it.time).min().unwrap_or(Micros::MAX);
        let entries = history.held_since(oldest.saturating_sub(1));
        let mut entries = Vec::from_iter(entries.filter(|it| self.listed.contains(&it.0)));
        entries.reverse();
        entries.dedup_by(|a, b| a.0.origin == b.0.origin && Arc::ptr_eq(&a.1, &b.1));
        for (stamp, held) in &entries {
            // The fleet sealed this only if it has heard from the author since.
            let is_agreed = fleet.has_record_of(HlcTimestamp { time: held.sealed(), ..*stamp });
            self.add(*stamp, held.unsealed().chain(is_agreed.then_some((ALL, held.sealed()))));
        }
        let mut local = Times::from_iter(history.ran_here());
        entries.iter().for_each(|it| raise(&mut local, it.0));
        local
    }

    /// This node's own transactions saw all that precedes them in its log. Of another node's, only
    /// what that node has said is known. Says whether the log has a seal.
    pub fn by_log(&mut self, log: Option<&Reader>, history: &History, fleet: &FleetState) -> bool {
        let mut local = self.by_history(history, fleet);
        // For each author, what has yet to be added.
        let mut news =
            HashMap::<_, _>::from_iter(self.listed.iter().map(|it| (it.origin, Times::new())));
        let (mut has_seal, mut latest) = (false, 0);
        for txn in log.into_iter().flat_map(transactions) {
            has_seal |=
                matches!(txn.control(), Some(Control::Decree { decree: Decree::Seal(_), .. }));
            let stamp = txn.stamp();
            // A node stamps a write later than all that it holds. So this one came back to it, as
            // after a rebuild, and its place says nothing. Nor does that of one which was made after
            // this directory was copied from its author's.
            let until = local.get(&stamp.origin).copied();
            if until.is_some_and(|until| stamp.time <= latest || stamp.time > until) {
                local.remove(&stamp.origin);
                news.entry(stamp.origin).and_modify(Times::clear);
            }
            latest = stamp.time.max(latest);
            let all_until = |time| HlcTimestamp { origin: ALL, time };
            for (author, news) in &mut news {
                if local.contains_key(author) {
                    stamps_in(&txn).for_each(|it| raise(news, it));
                }
                match txn.control().filter(|_| fleet.has_record_of(stamp)) {
                    Some(Control::Decree { decree: Decree::Seal(seal), .. }) => {
                        raise(news, all_until(seal.point));
                    }
                    Some(Control::Report(report)) if *author == stamp.origin => {
                        raise(news, all_until(report.settled));
                    }
                    _ => {}
                }
                if *author == stamp.origin {
                    txn.deps().iter().filter(|it| it.time > 0).for_each(|it| raise(news, *it));
                    if self.listed.contains(&stamp) || until == Some(stamp.time) {
                        self.add(stamp, news.drain());
                    }
                }
            }
        }
        has_seal
    }
}

/// Its own, and that of a migration's rows.
fn stamps_in(txn: &Txn) -> impl Iterator<Item = HlcTimestamp> {
    let of_rows = match txn.control() {
        Some(Control::Decree { decree, .. }) => decree.schema_change().and_then(|it| it.1),
        _ => None,
    };
    of_rows.map(|it| it.stamp).into_iter().chain([txn.stamp()])
}
