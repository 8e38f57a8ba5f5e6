//! An array parameter reaches SQLite as JSON after `ANY`, and in PostgreSQL's notation elsewhere.

use std::collections::BTreeSet;

use super::{Result, unsupported};
use crate::parameter::Parameter;

/// Parameters, counted from 0.
#[derive(Default)]
pub(super) struct ArrayUses {
    /// Those after `ANY` or `ALL`.
    pub listed: BTreeSet<usize>,
    /// Those whose whole value is used.
    pub whole: BTreeSet<usize>,
}

impl ArrayUses {
    pub fn settle(&self, parameters: &mut [Parameter]) -> Result<()> {
        for &at in &self.whole {
            if self.listed.contains(&at) {
                return unsupported(format_args!(
                    "using ${} both after ANY and as a value",
                    at + 1
                ));
            }
            if let Parameter::List(_, oid) = parameters[at] {
                parameters[at] = Parameter::Declared(oid);
            }
        }
        Ok(())
    }
}
