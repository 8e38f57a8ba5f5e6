//! Maps the table and column ids in stranded effects to today's schema. A *basis* is the schema
//! under which they were stranded.
//!
//! An id keeps its meaning only along one sequence of decrees. The two sides of a fork give the
//! same ids to different things, and so do a fleet and its restored backup.

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::FleetId;
use meshrow_core::rows::{Effect, Op};
use meshrow_schema::{Catalog, Column, Table};
use meshrow_store::key_bytes_under;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::describe;

const OTHER_FLEET: &str =
    "it was written in an earlier fleet, and this node does not know what has changed since";
const UNPROVEN: &str = "it was read from a damaged file, so a value in it may be wrong";
const UNKNOWN: &str = "this node cannot tell which table or columns it changed";
const OTHER_NAMES: &str = "an earlier release kept it, and its table or a column is missing or has \
                           another name now; name any rename with --renamed";
const DROPPED: &str =
    "an earlier release kept it, and its table or a column seems to have been dropped since";

/// The fleet and the schema under which effects were written.
#[derive(Serialize, Deserialize)]
pub struct Basis {
    pub fleet: FleetId,
    /// The number and digest of a decree that left this schema, if one is known.
    pub decree: Option<(u64, u64)>,
    /// See [`FleetState::lineage`].
    pub lineage: Option<(u64, u32)>,
    pub catalog: Catalog,
    /// The effects were read from a damaged file, so any value may be wrong.
    #[serde(default)]
    pub is_unproven: bool,
    /// The effects only fitted this schema. They may have been written under other constraints.
    #[serde(default)]
    pub is_inferred: bool,
}

impl Basis {
    /// For a `catalog` that the decrees of `fleet_state` have made.
    pub fn new(catalog: Catalog, fleet_state: &FleetState) -> Self {
        let decree = Some((fleet_state.decree_number(), fleet_state.latest_digest()));
        let (fleet, lineage) = (fleet_state.fleet(), Some(fleet_state.lineage()));
        Self { fleet, decree, lineage, catalog, is_unproven: false, is_inferred: false }
    }
}

/// Where a stranded effect came from.
pub enum Source<'a> {
    Known(&'a Basis),
    /// An earlier release kept no basis, but only the change as SQL.
    Described {
        sql: &'a str,
        is_of_this_fleet: bool,
    },
}

/// The effect for today's schema, `None` if what it changed has been dropped, or why it is skipped.
pub type Fit = Result<Option<Effect>, String>;

/// Fits stranded effects to the node's present schema.
pub struct Fitter<'a> {
    pub catalog: &'a Catalog,
    /// The same, under the names that an earlier release's descriptions use.
    pub as_described: &'a Catalog,
    pub fleet_state: &'a FleetState,
    pub force: bool,
}

impl Fitter<'_> {
    /// Whether today's schema is known to follow from the one that its effects were written under.
    fn follows(&self, source: &Source) -> bool {
        let is_agreed = |(number, digest)| self.fleet_state.decree_digest(number) == Some(digest);
        matches!(source, Source::Known(basis)
            if basis.fleet == self.fleet_state.fleet() && basis.decree.is_some_and(is_agreed))
    }

    /// Whether its effects are known to have met the constraints that today's schema follows from.
    pub fn is_checked(&self, source: &Source) -> bool {
        self.follows(source) && matches!(source, Source::Known(basis) if !basis.is_inferred)
    }

    /// A hash of the row that an effect was written to, whether or not it fits.
    pub fn row_of(&self, source: &Source, effect: &Effect) -> u64 {
        let catalog = if let Source::Known(basis) = source { &basis.catalog } else { self.catalog };
        let key = catalog.table_by_id(effect.table).into_iter().flat_map(|table| &table.key);
        let collations = key.map(|part| &*part.collation).chain(std::iter::repeat("BINARY"));
        xxh3_64(&key_bytes_under(effect.table, &effect.key, collations))
    }

    pub fn fit(&self, source: &Source, effect: &Effect) -> Fit {
        let is_of_this_fleet = match source {
            Source::Known(basis) => basis.fleet == self.fleet_state.fleet(),
            Source::Described { is_of_this_fleet, .. } => *is_of_this_fleet,
        };
        if !is_of_this_fleet && !self.force {
            return Err(OTHER_FLEET.into());
        }
        match source {
            Source::Known(basis) if basis.is_unproven && !self.force => Err(UNPROVEN.into()),
            Source::Known(_) if self.follows(source) => Ok(Some(effect.clone())),
            Source::Known(basis) => {
                let is_unforked =
                    is_of_this_fleet && basis.lineage == Some(self.fleet_state.lineage());
                self.by_name(&basis.catalog, effect, is_unforked)
            }
            Source::Described { sql, .. } => self.by_description(sql, effect),
        }
    }

    /// Unless the schema `is_unforked`, what the fleet has dropped may only have had the same id.
    fn by_name(&self, then: &Catalog, effect: &Effect, is_unforked: bool) -> Fit {
        let Some(old) = then.table_by_id(effect.table) else {
            return if has_dropped(then, effect.table) { Ok(None) } else { Err(UNKNOWN.into()) };
        };
        let name = &old.name;
        let new = match self.catalog.table(name) {
            None if is_unforked && has_dropped(self.catalog, old.id) => return Ok(None),
            None => return Err(format!("the fleet has no table {name}")),
            Some(new) if new.id != old.id && !self.force => {
                return Err(format!("the table {name} may have been created anew since"));
            }
            Some(new) => new,
        };
        let is_same_key =
            old.key.iter().map(|it| &it.collation).eq(new.key.iter().map(|it| &it.collation))
                && old.key_columns().zip(new.key_columns()).all(|(old, new)| are_alike(old, new));
        if !is_same_key {
            return Err(format!("the fleet's table {name} has another primary key"));
        }
        let mut cells = Vec::new();
        for (id, value) in &effect.cells {
            cells
                .extend(self.column_for(old, new, *id, is_unforked)?.map(|id| (id, value.clone())));
        }
        cells.sort_by_key(|(id, _)| *id);
        let is_void = effect.op == Op::Update && cells.is_empty();
        Ok((!is_void).then(|| Effect { table: new.id, cells, ..effect.clone() }))
    }

    /// The id in `new` of the column that had `id` in `old`.
    fn column_for(
        &self,
        old: &Table,
        new: &Table,
        id: u32,
        is_unforked: bool,
    ) -> Result<Option<u32>, String> {
        let Some(column) = old.column_by_id(id) else {
            return if id < old.next_column_id { Ok(None) } else { Err(UNKNOWN.into()) };
        };
        let name = format!("{}.{}", old.name, column.name);
        let is_dropped =
            old.id == new.id && id < new.next_column_id && new.column_by_id(id).is_none();
        match new.column(&column.name) {
            None if is_unforked && is_dropped => Ok(None),
            None => Err(format!("the fleet has no column {name}")),
            Some(now) if !are_alike(column, now) => {
                Err(format!("the fleet's column {name} has another type"))
            }
            Some(now) if now.id != id && !self.force => {
                Err(format!("the column {name} may have been created anew since"))
            }
            Some(now) => Ok(Some(now.id)),
        }
    }

    /// Today's description must say what the old one did, though it lacks dropped columns. Nothing
    /// says whether the fleet has forked since, so only force leaves out what the old one shows.
    fn by_description(&self, sql: &str, effect: &Effect) -> Fit {
        if has_dropped(self.catalog, effect.table) {
            return if self.force || sql.starts_with("--") {
                Ok(None)
            } else {
                Err(DROPPED.into())
            };
        }
        let table = self.catalog.table_by_id(effect.table).ok_or(OTHER_NAMES)?;
        let (mut then, now) = (words(sql), describe::effect(self.as_described, effect));
        let is_same = effect.cells.iter().all(|(id, _)| *id < table.next_column_id)
            && words(&now).all(|word| then.any(|old| old == word));
        match is_same {
            false => Err(OTHER_NAMES.into()),
            true if now != sql && !self.force => Err(DROPPED.into()),
            true => Ok(Some(effect.clone())),
        }
    }
}

fn has_dropped(catalog: &Catalog, table: u32) -> bool {
    table <= catalog.last_table_id && catalog.table_by_id(table).is_none()
}

fn are_alike(old: &Column, new: &Column) -> bool {
    old.name.eq_ignore_ascii_case(&new.name)
        && old.declared_type.eq_ignore_ascii_case(&new.declared_type)
        && new.generated.is_none()
}

fn words(sql: &str) -> impl Iterator<Item = &str> {
    sql.split([' ', ',', '(', ')']).filter(|word| !word.is_empty())
}
