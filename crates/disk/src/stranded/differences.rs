//! Finds the unsent writes of a damaged file whose versions are lost, by how its rows differ from the fleet's.
//!
//! If the file held every change that the fleet has made to a cell, a difference there is a change that the fleet lacks.
//! Nothing says which transaction made it, so each gets a stamp before those of all that are listed.

use std::collections::{HashMap, HashSet};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{self, Cell, ColumnId, Effect, Op, Value};
use meshrow_schema::lexer::all_of;
use meshrow_schema::{Catalog, Table, quote};
use meshrow_store::{bound, for_each_remembered, key_bytes, owned};
use rusqlite::{Connection, OptionalExtension, Row, params_from_iter};

use super::{Basis, FILE, keep, open, plain};
use crate::{Directory, Error};

/// A file, with what it holds.
pub type Holding<'a> = (&'a Connection, &'a FleetState);

/// The fleet's schema must follow from that of the `damaged` file, which `basis` has. The `live` one is in a read,
/// and has pruned up to that time.
pub fn keep_differences(
    dir: &Directory,
    (damaged, own): Holding,
    (live, fleet): Holding,
    (basis, pruned): (&Basis, Micros),
) -> Result<(), Error> {
    let Some(first) = first_lacking(own, fleet).filter(|_| own.holds_writes_of(fleet, pruned))
    else {
        return Ok(());
    };
    let catalog = Catalog::load(live).map_err(meshrow_store::Error::from)?;
    let row_of = |effect: &Effect| Some(key_bytes(catalog.table_by_id(effect.table)?, &effect.key));
    let (mut explained, before) = listed(dir, row_of, first.time)?;
    let note = |_, effect: &Effect| {
        row_of(effect).into_iter().for_each(|row| explained.entry(row).or_default().add(effect));
        Ok(())
    };
    for_each_remembered(live, |stamp| !own.has_record_of(stamp), note)?;
    let last = before.min(own.clock()).max(first.time + 1) - 1;
    let mut stamps = (first.time..).map(|time| HlcTimestamp { time: time.min(last), ..first });
    let is_alike = |it: &&Table| !it.is_linearizable() && catalog.table_by_id(it.id) == Some(it);
    keep(dir, basis, false, |add| {
        for table in basis.catalog.tables.iter().filter(is_alike) {
            Rows::of(table).compare(damaged, live, &mut |mut effect| {
                let explained = explained.get(&key_bytes(table, &effect.key));
                if let Some(explained) = explained.filter(|_| effect.op == Op::Update) {
                    effect.cells.retain(|cell| !explained.columns.contains(&cell.0));
                }
                if explained.is_some_and(|it| it.is_whole)
                    || effect.op == Op::Update && effect.cells.is_empty()
                {
                    Ok(())
                } else {
                    add(stamps.next().unwrap_or(first), &effect)
                }
            })?;
        }
        Ok(())
    })
}

/// The earliest stamp that a write which `own` holds and `fleet` lacks can have.
fn first_lacking(own: &FleetState, fleet: &FleetState) -> Option<HlcTimestamp> {
    let lacking = own.write_times().map(|(origin, time)| HlcTimestamp { time, origin });
    let first = |HlcTimestamp { origin, .. }| {
        let held = [fleet, own].map(|it| it.origins().get(&origin));
        let ended = fleet.write_times().find(|it| it.0 == origin).map(|it| it.1);
        let time = held[0].map(|it| it.time).or(ended).or(held[1].map(|it| it.started))?;
        Some(HlcTimestamp { time: time + 1, origin })
    };
    lacking.filter(|it| it.time > 0 && !fleet.has_record_of(*it)).filter_map(first).min()
}

/// The parts of a row that may differ for a known reason: a transaction that is stranded already, or one
/// of the fleet's that the file lacked.
#[derive(Default)]
struct Explained {
    /// One inserts or deletes it.
    is_whole: bool,
    columns: HashSet<ColumnId>,
}

impl Explained {
    fn add(&mut self, effect: &Effect) {
        self.is_whole |= effect.op != Op::Update;
        self.columns.extend(effect.columns());
    }
}

/// What the stranded transactions explain, by row, with the earliest of their times from `since` on.
fn listed(
    dir: &Directory,
    row_of: impl Fn(&Effect) -> Option<Vec<u8>>,
    since: Micros,
) -> Result<(HashMap<Vec<u8>, Explained>, Micros), Error> {
    let (conn, mut all) = (open(&dir.path().join(FILE))?, HashMap::<_, Explained>::new());
    let mut select = conn.prepare("SELECT effect FROM effects").map_err(plain)?;
    for bytes in select.query_map([], |row| row.get::<_, Vec<u8>>(0)).map_err(plain)? {
        for effect in rows::decode(&bytes.map_err(plain)?).into_iter().flatten() {
            row_of(&effect).into_iter().for_each(|row| all.entry(row).or_default().add(&effect));
        }
    }
    let earliest = "SELECT min(time) FROM effects WHERE time >= ?";
    let earliest: Option<i64> =
        conn.query_row(earliest, [since.cast_signed()], |row| row.get(0)).map_err(plain)?;
    Ok((all, earliest.map_or(Micros::MAX, i64::cast_unsigned)))
}

/// Reads one table in either file.
struct Rows<'a> {
    table: &'a Table,
    /// The stored columns that are not of the key.
    others: Vec<ColumnId>,
    scan: String,
    look_up: String,
}

impl<'a> Rows<'a> {
    fn of(table: &'a Table) -> Self {
        let others = || table.stored_columns().filter(|it| !table.is_key(it.id));
        let names = Vec::from_iter(table.key_columns().chain(others()).map(|it| quote(&it.name)));
        let key = names.iter().zip(&table.key);
        let key = Vec::from_iter(
            key.map(|(name, part)| format!("{name} = ? COLLATE {}", part.collation)),
        );
        let scan = format!("SELECT {} FROM {} NOT INDEXED", names.join(", "), quote(&table.name));
        let look_up = format!("{scan} WHERE {}", all_of(&key));
        Self { table, others: others().map(|it| it.id).collect(), scan, look_up }
    }

    /// Gives the effects that would make the live rows those of the damaged file, as far as that can be read.
    fn compare(
        &self,
        damaged: &Connection,
        live: &Connection,
        add: &mut dyn FnMut(Effect) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let id = self.table.id;
        for row in live.prepare(&self.scan)?.query_map([], |row| self.read(row))? {
            let (key, cells) = row?;
            match self.find(damaged, &key) {
                Ok(None) => add(Effect::new(id, Op::Delete, key, Vec::new()))?,
                Ok(Some(mut own)) => {
                    let is_same = |a: &Cell, b: &Cell| {
                        a.0 == b.0 && a.1.as_ref().identity() == b.1.as_ref().identity()
                    };
                    own.retain(|own| !cells.iter().any(|it| is_same(it, own)));
                    add(Effect::new(id, Op::Update, key, own))?;
                }
                Err(_) => {}
            }
        }
        let Ok(mut scan) = damaged.prepare(&self.scan) else { return Ok(()) };
        let rows = scan.query_map([], |row| self.read(row)).into_iter().flatten();
        for (key, cells) in rows.map_while(Result::ok) {
            if self.find(live, &key)?.is_none() {
                add(Effect::new(id, Op::Insert, key, cells))?;
            }
        }
        Ok(())
    }

    fn find(&self, conn: &Connection, key: &[Value]) -> rusqlite::Result<Option<Vec<Cell>>> {
        let key = params_from_iter(key.iter().map(bound));
        conn.prepare_cached(&self.look_up)?.query_row(key, |row| Ok(self.read(row)?.1)).optional()
    }

    fn read(&self, row: &Row) -> rusqlite::Result<(Vec<Value>, Vec<Cell>)> {
        let values =
            (0..self.table.key.len() + self.others.len()).map(|at| row.get_ref(at).map(owned));
        let mut key = values.collect::<Result<Vec<_>, _>>()?;
        let cells = self.others.iter().copied().zip(key.split_off(self.table.key.len())).collect();
        Ok((key, cells))
    }
}
