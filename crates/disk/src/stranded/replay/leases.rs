//! What a replay does with leases. It must show no dead agent again, and delete the rows of no living one.

use std::collections::HashSet;

use meshrow_core::ids::MemberId;
use meshrow_core::lease::LeaseId;
use meshrow_core::rows::{Effect, Op, Value};
use meshrow_schema::leases::LEASES;

use crate::stranded::basis::Fitter;

pub const MAY_BE_A_SWEEP: &str = "it only deletes rows whose leases may be live, and may be the sweep \
    of a side that had retired their holder; --force deletes them";

/// What a fitted effect has to do with leases.
#[derive(PartialEq)]
pub enum Bearing {
    None,
    /// It is a node's own record, or ends or writes a row that went with its holder on either side.
    LeftOut,
    /// It deletes a row of a holder that lives. A client or a janitor may have done that.
    Deletes,
}

/// The holders whose leases the stranded transactions delete. Those that are still members were retired
/// only on the side that was given up, whose janitors then swept their rows.
#[derive(Default)]
pub struct Swept(HashSet<MemberId>);

impl Swept {
    pub fn note(&mut self, fitter: &Fitter, effect: &Effect) {
        let table = fitter.catalog.table_by_id(effect.table);
        if effect.op == Op::Delete && table.is_some_and(|it| it.name == LEASES) {
            self.0.extend(effect.key.first().and_then(holder_in));
        }
    }

    pub fn bearing(&self, fitter: &Fitter, effect: &Effect) -> Bearing {
        let Some(table) = fitter.catalog.table_by_id(effect.table) else { return Bearing::None };
        let lease = table.lease_column().map(|it| it.id);
        let mut key = table.key.iter().zip(&effect.key);
        let Some((_, lease)) = key.find(|(part, _)| Some(part.column) == lease) else {
            return if table.is_for_leases() { Bearing::LeftOut } else { Bearing::None };
        };
        match holder_in(lease).filter(|id| fitter.fleet_state.member(*id).is_some()) {
            Some(_) if effect.op != Op::Delete => Bearing::None,
            Some(holder) if !self.0.contains(&holder) => Bearing::Deletes,
            _ => Bearing::LeftOut,
        }
    }
}

fn holder_in(lease: &Value) -> Option<MemberId> {
    let Value::Text(text) = lease else { return None };
    Some(str::from_utf8(text).ok()?.parse::<LeaseId>().ok()?.holder)
}
