//! A statement's data flow: where each value comes from, and which form each use of it needs.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use meshrow_values::Type;

/// A place in [`Flow::values`].
pub(super) type Id = usize;

/// What is known of a value before the statement runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Nature {
    Null,
    /// It comes from a typed column, and is in that type's stored form.
    Typed(Type),
    /// It comes from a typed column on some rows, and may be in any form on others.
    Mixed(Type),
    /// It is computed in this type's stored form. Every number counts as a boolean.
    Shaped(Type),
    /// The client wrote it: a string, a parameter or a member of a JSON list.
    Given,
    /// It comes from a column that has no one form.
    Stored {
        is_numeric: bool,
    },
    Computed,
}

impl Nature {
    pub const NUMBER: Self = Self::Shaped(Type::Bool);

    /// The type that it gives to a comparison.
    pub fn kind(self) -> Option<Type> {
        if let Self::Typed(kind) | Self::Mixed(kind) = self { Some(kind) } else { None }
    }

    pub fn is_stored(self) -> bool {
        matches!(self, Self::Stored { .. })
    }

    /// Whether it is sure to be in the stored form of `kind`.
    pub fn fits(self, kind: Type) -> bool {
        let form = |kind| if kind == Type::Timestamptz { Type::Timestamp } else { kind };
        matches!(self, Self::Typed(own) | Self::Shaped(own) if form(own) == form(kind))
    }

    /// The nature of a value that is either this or `other`.
    pub fn or(self, other: Self) -> Self {
        match (self, other, self.kind().max(other.kind())) {
            (Self::Null, only, _) | (only, Self::Null, _) => only,
            (.., Some(kind)) if self.fits(kind) && other.fits(kind) => Self::Typed(kind),
            (.., Some(kind)) => Self::Mixed(kind),
            _ if self == other => self,
            (Self::Stored { .. }, Self::Stored { .. }, _) => Self::Stored { is_numeric: false },
            _ => Self::Computed,
        }
    }
}

/// How a value is made of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It has none.
    Whole,
    /// It is one of them, as with `coalesce`, `CASE` or the column of a `UNION`.
    Choice,
    /// It names a column. Its part, if any, is what a subquery gives that column.
    Name,
    /// It is its part or NULL, as `nullif` or a subquery decides by that part as it is written.
    Tested,
    /// It is all of them, as in `(a, b)`.
    Row,
}

/// What a comparison asks of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Comparison {
    pub kind: Type,
    /// It asks which is greater, so a value that is not of the type has no right answer.
    pub orders: bool,
}

/// How far a comparison's conversion goes, past the choices that it sees.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Reach {
    /// Subqueries must give the converted value, since the comparison has no text of its own.
    is_deep: bool,
    /// It only sorts or merges a result, and so must leave what the statement computes as it is.
    spares_computed: bool,
    /// It only sorts. A date sorts among timestamps as it is.
    spares_dates: bool,
}

/// What a column asks of a value that is written to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Storage {
    /// A value that is not of the type is left for the column's `CHECK`.
    Form(Type),
    /// For `UPDATE OR IGNORE`, where a failed `CHECK` would only skip the row.
    StrictForm(Type),
    Json,
    /// A part of the key, with numeric affinity.
    NumericKey,
}

/// How much of a second a timestamp column keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Precision {
    /// Decimal places. Any other column has none.
    pub places: u8,
    /// What meets the column here is put in its stored form.
    pub is_converted: bool,
}

pub(super) struct Value {
    pub nature: Nature,
    /// The most [places](Precision::places) of the columns that it may come from.
    pub places: u8,
    /// The most precise column that it is stored in, compared with or chosen beside.
    pub meets: Precision,
    pub role: Role,
    /// Its tokens. A column of a star or of a compound query has none.
    pub site: Range<u32>,
    parts: Range<u32>,
    pub compared: Option<Comparison>,
    /// Its parts are converted in its place.
    pub passes_on: bool,
    /// The type that it would get outside DDL too. DDL converts more values at their source.
    pub own_kind: Option<Type>,
    /// A view shows it.
    pub is_shown: bool,
    /// Another use, through a name, counts on its being a date.
    pub is_date_elsewhere: bool,
    /// On some rows it comes from a column that may hold any text.
    holds_text: bool,
    pub stored: Option<Storage>,
    /// It is also used as it is written, so a conversion would change that use.
    pub is_text: bool,
    /// A constant that stands for "none", as in `coalesce(at, 0)`.
    pub stands_in: bool,
    /// It is a result that its own query also uses, by its name or its number.
    pub is_reused: bool,
    /// How many expressions have its alias.
    pub alias_uses: u32,
    /// It is a result that its query compares with other rows', to merge, group or sort them.
    pub is_collated: bool,
    /// It is a result of one arm among several.
    pub is_in_compound: bool,
    /// It is a compound subquery, or names one. That has one arm's affinity, and may have another's value.
    pub belies_affinity: bool,
    /// It names a date, whose text a function or an operator reads.
    pub is_read_as_date: bool,
}

impl Value {
    pub fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    /// Its [site](Self::site), as places among the tokens.
    pub fn place(&self) -> Range<usize> {
        self.site.start as usize..self.site.end as usize
    }
}

#[derive(Default)]
pub(super) struct Flow {
    pub values: Vec<Value>,
    parts: Vec<u32>,
    /// What values have passed on to their parts, so that none does it twice.
    passed: BTreeSet<(Id, Comparison, Reach, bool)>,
    /// The text is DDL, where nothing can be converted as it runs.
    pub is_ddl: bool,
}

impl Flow {
    pub fn add(&mut self, nature: Nature, role: Role, site: Range<usize>, parts: &[Id]) -> Id {
        let first = self.parts.len() as u32;
        self.parts.extend(parts.iter().map(|&part| part as u32));
        let holds_text = nature == Nature::Stored { is_numeric: false }
            || parts.iter().any(|&part| self.values[part].holds_text);
        self.values.push(Value {
            nature,
            places: self.places(parts),
            meets: Precision::default(),
            role,
            site: site.start as u32..site.end as u32,
            parts: first..self.parts.len() as u32,
            compared: None,
            passes_on: false,
            own_kind: None,
            is_shown: false,
            is_date_elsewhere: false,
            holds_text,
            stored: None,
            is_text: false,
            stands_in: false,
            is_reused: false,
            alias_uses: 0,
            is_collated: false,
            is_in_compound: false,
            belies_affinity: (role == Role::Name || site.is_empty())
                && parts.iter().any(|&it| self.values[it].belies_affinity),
            is_read_as_date: false,
        });
        self.values.len() - 1
    }

    pub fn choice(&mut self, site: Range<usize>, parts: &[Id]) -> Id {
        let nature = parts.iter().map(|&part| self.nature(part)).fold(Nature::Null, Nature::or);
        let choice = self.add(nature, Role::Choice, site, parts);
        self.meet_timestamp(choice, Precision { places: self.places(parts), is_converted: false });
        choice
    }

    fn places(&self, values: &[Id]) -> u8 {
        values.iter().map(|&id| self.values[id].places).max().unwrap_or(0)
    }

    /// Notes that a value meets a column of this precision.
    pub fn meet_timestamp(&mut self, id: Id, precision: Precision) {
        self.walk(id, |value| {
            let is_new = precision.places > 0 && precision > value.meets;
            value.meets = value.meets.max(precision);
            is_new
        });
    }

    pub fn nature(&self, id: Id) -> Nature {
        self.values[id].nature
    }

    /// The values of a row. Any other value is a row of one.
    pub fn columns(&self, id: Id) -> Vec<Id> {
        if self.values[id].role == Role::Row { self.parts(id).collect() } else { vec![id] }
    }

    pub fn parts(&self, id: Id) -> impl Iterator<Item = Id> {
        let Range { start, end } = self.values[id].parts;
        self.parts[start as usize..end as usize].iter().map(|&part| part as usize)
    }

    /// What each arm or row gives for a result. A simple query's result is its own only arm.
    pub fn arms(&self, id: Id) -> impl Iterator<Item = Id> {
        let mut pending = vec![id];
        std::iter::from_fn(move || {
            loop {
                let id = pending.pop()?;
                if self.values[id].role != Role::Choice || !self.values[id].site.is_empty() {
                    return Some(id);
                }
                pending.extend(self.parts(id));
            }
        })
    }

    /// Whether a result's own query also uses it, in any arm.
    pub fn is_reused(&self, id: Id) -> bool {
        self.values[id].is_reused || self.arms(id).any(|arm| self.values[arm].is_reused)
    }

    /// Notes that a result's query compares it with other rows', in every arm.
    pub fn collate(&mut self, id: Id) {
        self.walk(id, |it| {
            !std::mem::replace(&mut it.is_collated, true)
                && it.role == Role::Choice
                && it.site.is_empty()
        });
    }

    /// The names that are read as dates, though another use has given those dates a time.
    pub fn dates_to_restore(&self) -> Vec<&Value> {
        // A value comes after its parts.
        let (mut has_time, mut found) = (Vec::with_capacity(self.values.len()), Vec::new());
        for (id, value) in self.values.iter().enumerate() {
            let inherits = self.parts(id).any(|part| has_time[part]);
            has_time.push(inherits || value.compared.is_some_and(|it| it.kind > Type::Date));
            found.extend((inherits && value.is_read_as_date).then_some(value));
        }
        found
    }

    /// Visits a value, and the parts of each value for which `visit` says so.
    fn walk(&mut self, id: Id, mut visit: impl FnMut(&mut Value) -> bool) {
        let (mut next, mut pending) = (Some(id), Vec::new());
        while let Some(id) = next {
            if visit(&mut self.values[id]) {
                pending.extend(self.parts(id));
            }
            next = pending.pop();
        }
    }

    /// Notes that a value counts as it is written.
    pub fn keep_text(&mut self, id: Id) {
        self.walk(id, |value| !std::mem::replace(&mut value.is_text, true));
    }

    /// Notes that a function or an operator reads a value.
    pub fn consume(&mut self, id: Id) {
        if self.nature(id).kind().is_none() {
            self.keep_text(id);
        } else if self.nature(id).fits(Type::Date) && self.values[id].role == Role::Name {
            self.values[id].is_read_as_date = true;
        }
    }

    /// Notes that a use counts on the values behind this name being dates.
    fn keep_date(&mut self, name: Id) {
        for part in self.parts(name).collect::<Vec<_>>() {
            self.walk(part, |it| !std::mem::replace(&mut it.is_date_elsewhere, true));
        }
    }

    /// Notes that a view has this value as a column.
    pub fn show(&mut self, id: Id) {
        self.walk(id, |value| !std::mem::replace(&mut value.is_shown, true));
    }

    /// Every value that this one may be, which is not itself made of others.
    pub fn sources(&self, id: Id) -> impl Iterator<Item = &Value> {
        let (mut seen, mut pending) = (HashSet::from([id]), vec![id]);
        let all = std::iter::from_fn(move || {
            let id = pending.pop()?;
            pending.extend(self.parts(id).filter(|&part| seen.insert(part)));
            Some(&self.values[id])
        });
        all.filter(|value| !value.has_parts())
    }

    fn ask(&mut self, id: Id, comparison: Comparison, reach: Reach) {
        let (mut first, mut pending) = (Some((id, true)), Vec::new());
        while let Some((id, is_own)) = first.take().or_else(|| pending.pop()) {
            let value = &mut self.values[id];
            let nature = value.nature;
            let is_name = value.role == Role::Name && value.has_parts();
            let must_pass = is_name
                && (reach.is_deep || reach.spares_computed && matches!(nature, Nature::Mixed(_)));
            // DDL has words for these conversions, and can convert any other value only as a constant.
            let stays = matches!(nature, Nature::Typed(_) | Nature::Stored { .. })
                || matches!(nature, Nature::Shaped(kind) if kind.is_time());
            let passes =
                value.role == Role::Choice || must_pass || is_name && self.is_ddl && !stays;
            let is_spared = match nature {
                Nature::Given => false,
                Nature::Typed(_) => reach.spares_dates,
                _ => reach.spares_computed,
            };
            if is_spared && !passes {
                continue;
            }
            value.compared = value.compared.max(Some(comparison));
            value.own_kind = value.own_kind.max(is_own.then_some(comparison.kind));
            value.is_date_elsewhere |= !is_own && comparison.kind == Type::Date;
            value.passes_on |= passes;
            let is_own = is_own && (must_pass || !is_name);
            if passes && self.passed.insert((id, comparison, reach, is_own)) {
                pending.extend(self.parts(id).map(|part| (part, is_own)));
            } else if !passes && is_name && nature.fits(Type::Date) {
                self.keep_date(id);
            }
        }
    }

    /// Notes that the first of `values` is compared with each of the others.
    pub fn compare(&mut self, values: &[Id], orders: bool) {
        if self.values[values[0]].role != Role::Row {
            self.compare_single(values, orders);
            return;
        }
        let mut columns = vec![Vec::new(); self.parts(values[0]).count()];
        for &row in values {
            columns.iter_mut().zip(self.columns(row)).for_each(|(all, one)| all.push(one));
        }
        for column in columns {
            self.compare_single(&column, orders);
        }
    }

    /// Gives the type in which the values are compared, if they have one.
    pub fn compare_single(&mut self, values: &[Id], orders: bool) -> Option<Type> {
        self.meet(values, orders, Reach::default())
    }

    /// The same for the two columns of a `USING`.
    pub fn join(&mut self, sides: [Id; 2]) -> Option<Type> {
        self.meet(&sides, false, Reach { is_deep: true, ..Reach::default() })
    }

    fn meet(&mut self, values: &[Id], orders: bool, reach: Reach) -> Option<Type> {
        let kind = values.iter().filter_map(|&id| self.nature(id).kind()).max();
        let precision = Precision { places: self.places(values), is_converted: kind.is_some() };
        values.iter().for_each(|&id| self.meet_timestamp(id, precision));
        // An equality takes a column as it is stored, so that its index serves.
        let is_raw = |id: &Id| !orders && self.nature(*id).is_stored();
        let Some(kind) = kind.filter(|_| !is_raw(&values[0])) else {
            values.iter().for_each(|&id| self.keep_text(id));
            return None;
        };
        let may_be_raw = |id: &Id| {
            let value = &self.values[*id];
            let is_open = value.role == Role::Choice || reach.is_deep || self.is_ddl;
            is_raw(id) || !orders && is_open && value.holds_text
        };
        let (first_is_raw, meets_raw) =
            (may_be_raw(&values[0]), values[1..].iter().any(may_be_raw));
        for (at, &id) in values.iter().enumerate() {
            if if at == 0 { meets_raw } else { first_is_raw } {
                self.keep_text(id);
            }
            self.ask(id, Comparison { kind, orders }, reach);
        }
        Some(kind)
    }

    /// Notes that rows are sorted, grouped or told apart by a value, which the query may also give.
    pub fn sort_by(&mut self, id: Id, is_result: bool) {
        self.sort(id, is_result, false);
    }

    /// Notes that rows are only sorted by a result.
    pub fn order_by_result(&mut self, id: Id) {
        self.sort(id, true, true);
    }

    fn sort(&mut self, id: Id, is_result: bool, spares_dates: bool) {
        if let Nature::Mixed(kind) = self.nature(id) {
            let spares_computed = is_result || kind == Type::Bool;
            let reach = Reach { spares_computed, spares_dates, ..Reach::default() };
            self.ask(id, Comparison { kind, orders: false }, reach);
            // In `GROUP BY coalesce(pinned, 'no')`, the word is as likely a label as a boolean.
            if kind == Type::Bool {
                self.keep_text(id);
            }
        }
    }

    /// A `min` or `max` beside a date compares dates, unless it is a choice for a timestamp of `kind`.
    fn keep_hours(&mut self, choice: Id, kind: Type) {
        let mut pending = vec![choice];
        while let Some(id) = pending.pop() {
            if self.values[id].compared == Some(Comparison { kind: Type::Date, orders: true }) {
                self.ask(id, Comparison { kind, orders: true }, Reach::default());
            } else {
                pending
                    .extend(self.parts(id).filter(|&part| self.values[part].role == Role::Choice));
            }
        }
    }

    /// Notes that a value is written to a column. What a query gives in the stored form is left alone.
    pub fn store(&mut self, id: Id, storage: Option<Storage>, is_copied: bool) {
        if matches!(storage, None | Some(Storage::Json | Storage::NumericKey)) {
            self.keep_text(id);
        }
        let Some(storage) = storage else { return };
        if let Storage::Form(kind) | Storage::StrictForm(kind) = storage
            && kind > Type::Date
            && self.values[id].role == Role::Choice
        {
            self.keep_hours(id, kind);
        }
        self.walk(id, |value| {
            let is_choice = matches!(value.role, Role::Choice | Role::Tested);
            if is_choice && (value.site.is_empty() || storage == Storage::Json) {
                return true;
            }
            if !matches!(storage, Storage::Form(kind) if is_copied && value.nature.fits(kind)) {
                value.stored = Some(storage);
            }
            false
        });
    }
}
