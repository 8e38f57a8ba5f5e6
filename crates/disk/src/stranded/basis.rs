//! Maps the table and column ids in stranded effects to today's schema. A *basis* is the schema
//! under which they were stranded.
//!
//! An id keeps its meaning only along one sequence of decrees. The two sides of a fork give the
//! same ids to different things, and so do a fleet and its restored backup.

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::FleetId;
use meshrow_core::rows::{Effect, Op};
use meshrow_schema::{Catalog, Column, Fit, Table};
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
const NAMELESS: &str = "a table or column that it changed was dropped before it was stranded; \
                        --force replays the rest of it";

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

/// A stranded effect under today's schema.
#[derive(Default)]
pub struct Fitted {
    /// Absent if force has left all of it out.
    pub effect: Option<Effect>,
    /// Force has left out a part that was dropped, and that has no name to be created again under.
    pub is_partial: bool,
    /// It goes to the table and columns that it was written to, so it has met their constraints.
    pub is_checked: bool,
}

/// Fits stranded effects to the node's present schema.
pub struct Fitter<'a> {
    pub catalog: &'a Catalog,
    /// The same, under the names that an earlier release's descriptions use.
    pub as_described: &'a Catalog,
    pub fleet_state: &'a FleetState,
    pub force: bool,
    /// As the operator gave them.
    pub renames: &'a [String],
}

impl Fitter<'_> {
    /// Whether today's schema is known to follow from the one that its effects were written under.
    fn follows(&self, source: &Source) -> bool {
        let is_agreed = |(number, digest)| self.fleet_state.decree_digest(number) == Some(digest);
        matches!(source, Source::Known(basis)
            if basis.fleet == self.fleet_state.fleet() && basis.decree.is_some_and(is_agreed))
    }

    /// A hash of the row that an effect was written to, whether or not it fits.
    pub fn row_of(&self, source: &Source, effect: &Effect) -> u64 {
        let catalog = if let Source::Known(basis) = source { &basis.catalog } else { self.catalog };
        let key = catalog.table_by_id(effect.table).into_iter().flat_map(|table| &table.key);
        let collations = key.map(|part| &*part.collation).chain(std::iter::repeat("BINARY"));
        xxh3_64(&key_bytes_under(effect.table, &effect.key, collations))
    }

    /// Fails with the reason why its transaction must be skipped.
    pub fn fit(&self, source: &Source, effect: &Effect) -> Result<Fitted, String> {
        let is_of_this_fleet = match source {
            Source::Known(basis) => basis.fleet == self.fleet_state.fleet(),
            Source::Described { is_of_this_fleet, .. } => *is_of_this_fleet,
        };
        if !is_of_this_fleet && !self.force {
            return Err(OTHER_FLEET.into());
        }
        match source {
            Source::Known(basis) if basis.is_unproven && !self.force => Err(UNPROVEN.into()),
            Source::Known(basis) => self.by_basis(basis, effect, self.follows(source)),
            Source::Described { sql, .. } => self.by_description(sql, effect),
        }
    }

    /// Today's ids mean what the basis's did only if today's schema `follows` from it.
    fn by_basis(&self, basis: &Basis, effect: &Effect, follows: bool) -> Result<Fitted, String> {
        // A basis may be a little older than the writes, if it was saved before a crash.
        let is_older = basis.catalog.fit(effect.table, effect.columns()) == Fit::Unknown;
        let then = if follows && is_older { self.catalog } else { &basis.catalog };
        let (old, is_partial) = self.rest_of(then, effect, NAMELESS)?;
        let Some(old) = old else { return Ok(Fitted { is_partial, ..Fitted::default() }) };
        let same = self.catalog.table_by_id(old.id).filter(|_| follows);
        let namesake = self.catalog.table(&old.name).map(|it| (it, it.id == old.id));
        let new = self.successor(("table", &old.name), same, namesake)?;
        let is_same_table = same.is_some();
        let is_same_key = || {
            old.key.iter().map(|it| &it.collation).eq(new.key.iter().map(|it| &it.collation))
                && old.key_columns().zip(new.key_columns()).all(|(old, new)| are_alike(old, new))
        };
        if !is_same_table && !is_same_key() {
            return Err(format!("the fleet's table {} has another primary key", old.name));
        }
        if new.id != old.id {
            self.confirm(basis, format!("the table {}", old.name), format!("{0}={0}", new.name))?;
        }
        let (mut cells, mut is_checked) =
            (Vec::new(), is_same_table && !basis.is_inferred && !basis.is_unproven);
        for (id, value) in &effect.cells {
            let Some(column) = old.column_by_id(*id) else { continue };
            let same = new.column_by_id(*id).filter(|_| is_same_table);
            is_checked &= same.is_some();
            let now = self.column_for((old, column), new, same)?;
            if new.id == old.id && now != *id {
                let name = format!("{}.{}", new.name, column.name);
                self.confirm(
                    basis,
                    format!("the column {name}"),
                    format!("{name}={}", column.name),
                )?;
            }
            cells.push((now, value.clone()));
        }
        cells.sort_by_key(|(id, _)| *id);
        if let Some(pair) = cells.windows(2).find(|it| it[0].0 == it[1].0) {
            let name = &new.column_by_id(pair[0].0).expect("it was just found").name;
            return Err(format!("two of its columns are now the fleet's {}.{name}", new.name));
        }
        let is_void = effect.op == Op::Update && cells.is_empty();
        let (op, knew, key) = (effect.op, effect.knew, effect.key.clone());
        let effect = (!is_void).then_some(Effect { table: new.id, op, key, cells, knew });
        Ok(Fitted { effect, is_partial, is_checked })
    }

    /// Every replay from a damaged file is forced, so there force does not show that the operator knows
    /// of a new table or column with an old name. It takes this `rename` too.
    fn confirm(&self, basis: &Basis, what: String, rename: String) -> Result<(), String> {
        if !basis.is_unproven || self.renames.iter().any(|it| it.eq_ignore_ascii_case(&rename)) {
            return Ok(());
        }
        Err(format!(
            "{what} may have been created anew since; to write to the new one, add --renamed {rename}"
        ))
    }

    /// The effect's table in `catalog`, and whether a part of the effect has been dropped from that.
    /// Only force allows such a loss, and `why` is the refusal.
    fn rest_of<'c>(
        &self,
        catalog: &'c Catalog,
        effect: &Effect,
        why: &str,
    ) -> Result<(Option<&'c Table>, bool), String> {
        match catalog.fit(effect.table, effect.columns()) {
            Fit::Whole(table) => Ok((Some(table), false)),
            Fit::Unknown => Err(UNKNOWN.into()),
            _ if !self.force => Err(why.into()),
            Fit::Part(table, _) => Ok((Some(table), true)),
            Fit::Dropped => Ok((None, true)),
        }
    }

    /// Chooses what takes the writes to a table or column of this name. `same` is that very one, if
    /// it is known to exist. Its `namesake` comes with whether it has the old id.
    fn successor<T>(
        &self,
        (kind, name): (&str, &str),
        same: Option<T>,
        namesake: Option<(T, bool)>,
    ) -> Result<T, String> {
        match (same, namesake) {
            (None, None) => Err(format!("the fleet has no {kind} {name}")),
            (None, Some((_, false))) if !self.force => {
                Err(format!("the {kind} {name} may have been created anew since"))
            }
            (Some(_), Some((_, false))) if !self.force => Err(format!(
                "the {kind} {name} has been renamed, and another has its name; --force writes to the \
                 renamed one"
            )),
            (Some(it), _) | (None, Some((it, _))) => Ok(it),
        }
    }

    /// The id in `new` for a column of the table `old`.
    fn column_for(
        &self,
        (old, column): (&Table, &Column),
        new: &Table,
        same: Option<&Column>,
    ) -> Result<u32, String> {
        let namesake = new.column(&column.name).map(|it| (it, it.id == column.id));
        let name = format!("{}.{}", old.name, column.name);
        let now = self.successor(("column", &name), same, namesake)?;
        match same.is_some() || are_alike(column, now) {
            true => Ok(now.id),
            false => Err(format!("the fleet's column {name} has another type")),
        }
    }

    /// Today's description must say what the old one did, though it lacks dropped columns. Nothing
    /// says whether the fleet has forked since, so only force leaves out what the old one shows.
    fn by_description(&self, sql: &str, effect: &Effect) -> Result<Fitted, String> {
        let (mut then, now) = (words(sql), describe::effect(self.as_described, effect));
        let is_same = match self.catalog.fit(effect.table, effect.columns()) {
            Fit::Dropped => true,
            Fit::Unknown => false,
            _ => words(&now).all(|word| then.any(|old| old == word)),
        };
        if !is_same {
            return Err(OTHER_NAMES.into());
        }
        let (table, is_partial) = self.rest_of(self.catalog, effect, DROPPED)?;
        if now != sql && !self.force {
            return Err(DROPPED.into());
        }
        let effect = table.map(|table| {
            let mut effect = effect.clone();
            effect.cells.retain(|(id, _)| table.column_by_id(*id).is_some());
            effect
        });
        let effect = effect.filter(|it| it.op != Op::Update || !it.cells.is_empty());
        Ok(Fitted { effect, is_partial, is_checked: false })
    }
}

fn are_alike(old: &Column, new: &Column) -> bool {
    old.name.eq_ignore_ascii_case(&new.name)
        && old.declared_type.eq_ignore_ascii_case(&new.declared_type)
        && new.generated.is_none()
}

fn words(sql: &str) -> impl Iterator<Item = &str> {
    sql.split([' ', ',', '(', ')']).filter(|word| !word.is_empty())
}
