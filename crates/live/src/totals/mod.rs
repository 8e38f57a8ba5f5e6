//! Maintains each group's aggregates incrementally, from the changes to their input rows.

mod total;

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::rows::Value;
use meshrow_store::{budget, key_bytes_under, owned};

use self::total::Total;
use crate::changes::Changes;
use crate::error::{Result, Stop};
use crate::kept::{Differences, Kept};
use crate::plan::{Plan, Totals};
use crate::result::{Row, Rows};
use crate::view::View;
use crate::{identity, lines};

/// The memory for one query's groups.
const MAX_BYTES: usize = 16 << 20;
/// About what a group, and each of its totals, takes besides its values.
const OVERHEAD: usize = 128;
/// The values that one query keeps ready to become a group's least or greatest.
const CANDIDATES: usize = 16 << 10;
/// So few groups have so many candidates each that they seldom run out.
const FEW_GROUPS: usize = 16;

pub struct Groups {
    input: Kept,
    /// The input again, by group, so that new candidates for one are found without reading the others.
    /// Present once there are many groups, and one has more values than candidates.
    by_group: Option<Rows>,
    /// Why the totals cannot be kept, once that has turned out. The data decides it.
    pub failure: Option<&'static str>,
    sums: Sums,
}

#[derive(Default)]
struct Sums {
    /// By the identity of their result rows.
    groups: BTreeMap<Vec<u8>, Group>,
    /// Those whose result row is out of date.
    changed: BTreeSet<Vec<u8>>,
    bytes: usize,
}

struct Group {
    values: Vec<Value>,
    rows: i64,
    totals: Vec<Total>,
}

/// A group's identity. Its values are equal under `BINARY`.
fn identity_of(values: &[Value]) -> Vec<u8> {
    identity::closed(key_bytes_under(0, values, std::iter::repeat("BINARY")))
}

/// Where a row of the input goes among the rows by group.
fn place_of(plan: &Totals, id: u64, row: &[u8]) -> Vec<u8> {
    let values: Vec<_> = identity::unpack(row).take(plan.group_terms).map(owned).collect();
    identity::extended(identity_of(&values), &id.to_be_bytes())
}

/// Copies the input, in the order of its groups.
fn sort_by_group(plan: &Totals, input: &mut Kept, view: &View) -> Result<Rows> {
    let (mut sorted, ignore) =
        (Kept::packed(), &mut |_, _: Option<&[u8]>, _: Option<&[u8]>| Ok(()));
    let mut pass = sorted.pass(view, ignore, None);
    input.rows.each(|row| pass.add(&place_of(plan, row.id, row.cells), row.cells))?;
    pass.finish(&[])?;
    Ok(sorted.rows)
}

impl Groups {
    pub fn new() -> Self {
        Self { input: Kept::packed(), by_group: None, failure: None, sums: Sums::default() }
    }

    pub fn memory(&self) -> usize {
        self.input.memory() + self.by_group.as_ref().map_or(0, Rows::memory) + self.sums.bytes
    }

    pub fn is_on_disk(&self) -> bool {
        self.input.is_on_disk() || self.by_group.as_ref().is_some_and(Rows::is_on_disk)
    }

    /// Brings `result` up to the snapshot: by following `changes`, or else by a full run.
    pub fn advance(
        &mut self,
        plan: &Plan,
        view: &View,
        changes: Option<&Changes>,
        result: &mut Kept,
        differences: Differences,
    ) -> Result<()> {
        let (totals, parts) = plan.totals.as_ref().ok_or(Stop::OverBudget)?;
        let Self { input, by_group, failure, sums } = self;
        let mut fail = |reason| {
            *failure = Some(reason);
            Stop::OverBudget
        };
        let count = &mut |id, old: Option<&[u8]>, new: Option<&[u8]>| {
            if let Some(rows) = by_group {
                if let Some(old) = old {
                    rows.sweep(&place_of(totals, id, old), |_| false, |_| Ok(()))?;
                }
                if let Some(cells) = new {
                    let place = place_of(totals, id, cells);
                    rows.put(&place, None, Row { id, cells }, view.readers.dir())?;
                }
            }
            let rows =
                [(old, -1), (new, 1)].into_iter().filter_map(|(row, sign)| Some((row?, sign)));
            rows.into_iter()
                .try_for_each(|(row, sign)| sums.count(totals, row, sign))
                .map_err(&mut fail)
        };
        match changes {
            Some(changes) => input.follow(parts, &plan.params, view, changes, count)?,
            None => {
                input.rerun(parts, &plan.params, view, count, None)?;
                input.memorise(parts, view)?;
            }
        }
        if totals.group_terms == 0 {
            sums.group(totals, &[]);
        }
        if by_group.is_none() && sums.may_need_refills() {
            *by_group = Some(sort_by_group(totals, input, view)?);
        }
        sums.refill(totals, input, by_group.as_mut())?;

        let mut output = |pass: &mut crate::kept::Pass, identity: &[u8], group: &Group| {
            let values =
                group.totals.iter().map(Total::value).collect::<std::result::Result<Vec<_>, _>>();
            let (values, mut cells) = (values.map_err(&mut fail)?, Vec::new());
            view.each(
                &totals.output,
                plan.params.iter().chain(&group.values).chain(&values),
                |row| {
                    lines::cells(
                        &mut cells,
                        (0..plan.columns.len()).map(|at| row.get_ref_unwrap(at)),
                    );
                    pass.add(identity, &cells)
                },
            )
        };
        if changes.is_some() {
            for identity in &sums.changed {
                let mut pass = result.pass(view, differences, None);
                sums.groups
                    .get(identity)
                    .map_or(Ok(()), |group| output(&mut pass, identity, group))?;
                pass.finish(identity)?;
            }
        } else {
            let mut pass = result.pass(view, differences, None);
            sums.groups
                .iter()
                .try_for_each(|(identity, group)| output(&mut pass, identity, group))?;
            pass.finish(&[])?;
        }
        sums.changed.clear();
        Ok(())
    }
}

impl Sums {
    fn group(&mut self, plan: &Totals, values: &[Value]) -> &mut Group {
        self.groups.entry(identity_of(values)).or_insert_with_key(|identity| {
            self.bytes += size(identity, plan);
            Group {
                values: values.to_vec(),
                rows: 0,
                totals: plan.functions.iter().map(|it| Total::new(*it)).collect(),
            }
        })
    }

    fn candidates(&self) -> usize {
        (CANDIDATES / self.groups.len().max(1)).max(2)
    }

    /// Adds a row of the input, or with a `sign` of -1 takes it away.
    fn count(
        &mut self,
        plan: &Totals,
        row: &[u8],
        sign: i64,
    ) -> std::result::Result<(), &'static str> {
        let mut values: Vec<_> = identity::unpack(row).map(owned).collect();
        let (arguments, candidates) = (values.split_off(plan.group_terms), self.candidates());
        let group = self.group(plan, &values);
        if group.values != values {
            return Err("one of its groups has both an integer and a real for its value");
        }
        group.rows += sign;
        for (total, argument) in group.totals.iter_mut().zip(arguments) {
            total.count(argument, sign, candidates)?;
        }
        let (is_empty, identity) = (group.rows == 0, identity_of(&values));
        if is_empty {
            self.groups.remove(&identity);
            self.bytes -= size(&identity, plan);
        }
        self.changed.insert(identity);
        let has_room = self.bytes < MAX_BYTES / 16
            || self.bytes < MAX_BYTES && budget::check_to_keep().is_ok();
        if has_room { Ok(()) } else { Err("it has too many groups to keep their totals in memory") }
    }

    fn may_need_refills(&self) -> bool {
        let mut changed = self.changed.iter().filter_map(|identity| self.groups.get(identity));
        self.groups.len() > FEW_GROUPS && changed.any(|it| it.totals.iter().any(Total::is_cut))
    }

    /// Finds new candidates, in the kept input, for each least or greatest value that has run out.
    fn refill(
        &mut self,
        plan: &Totals,
        input: &mut Kept,
        by_group: Option<&mut Rows>,
    ) -> Result<()> {
        let mut emptied = BTreeMap::<_, Vec<_>>::new();
        for identity in &self.changed {
            let totals =
                self.groups.get_mut(identity).into_iter().flat_map(|group| &mut group.totals);
            for (at, total) in totals.enumerate().filter(|(_, total)| total.has_run_out()) {
                *total = Total::new(plan.functions[at]);
                emptied.entry(identity).or_default().push(at);
            }
        }
        if emptied.is_empty() {
            return Ok(());
        }
        let candidates = self.candidates();
        let mut count = |row: Row<&[u8]>| {
            let values: Vec<_> = identity::unpack(row.cells).map(owned).collect();
            let identity = identity_of(&values[..plan.group_terms]);
            if let Some((totals, group)) =
                emptied.get(&identity).zip(self.groups.get_mut(&identity))
            {
                for at in totals {
                    let argument = values[plan.group_terms + at].clone();
                    group.totals[*at]
                        .count(argument, 1, candidates)
                        .map_err(crate::error::internal)?;
                }
            }
            Ok(())
        };
        match by_group {
            Some(rows) => emptied.keys().try_for_each(|group| rows.each_under(group, &mut count)),
            None => input.rows.each(count),
        }
    }
}

fn size(identity: &[u8], plan: &Totals) -> usize {
    3 * identity.len() + OVERHEAD * (1 + plan.functions.len())
}
