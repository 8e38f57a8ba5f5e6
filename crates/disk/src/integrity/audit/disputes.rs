//! Rows that differ and could not be mended. They are judged again and again, until they no longer differ.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use meshrow_core::ids::Address;
use meshrow_core::rows::TableId;

use super::message::Key;
use crate::stranded::describe::literal;

/// Any others are found again once these have ended.
const MOST: usize = 16;
/// A doubt fails health once it has lasted this long. The witness that would end it may only be restarting.
const GRACE: Duration = Duration::from_secs(10);

pub struct Dispute {
    pub peer: Address,
    pub table: TableId,
    pub keys: Vec<Key>,
    /// What differs. It names no key, so the log may have it.
    pub found: String,
    /// Since when this node's own rows have been [in doubt](super::panel::is_in_doubt), if they are.
    pub doubted: Option<Instant>,
}

#[derive(Default)]
pub struct Disputes(VecDeque<Dispute>);

impl Disputes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// It takes the place of any other over the same rows.
    pub fn add(&mut self, mut new: Dispute) {
        let (table, keys) = (new.table, &new.keys);
        self.0.retain(|old| {
            let is_same = old.table == table && old.keys.iter().any(|key| keys.contains(key));
            if is_same && new.doubted.is_some() {
                new.doubted = old.doubted.or(new.doubted);
            }
            !is_same
        });
        self.0.push_back(new);
        if self.0.len() > MOST {
            self.0.remove(self.0.iter().position(|it| it.doubted.is_none()).unwrap_or(MOST));
        }
    }

    /// The one that was judged longest ago.
    pub fn take(&mut self) -> Option<Dispute> {
        self.0.pop_front()
    }

    pub fn warning(&self) -> Option<String> {
        let Dispute { found, keys, .. } = self.0.back()?;
        let key = Vec::from_iter(keys.first()?.iter().map(literal)).join(", ");
        Some(format!("{found}, first at ({key}), and cannot be mended; run `meshrow verify`"))
    }

    pub fn has_doubts(&self) -> bool {
        self.0.iter().any(|it| it.doubted.is_some())
    }

    /// Leaves only the warning.
    pub fn drop_doubts(&mut self) {
        self.0.iter_mut().for_each(|it| it.doubted = None);
    }

    pub fn fails_health(&self) -> bool {
        self.0.iter().any(|it| it.doubted.is_some_and(|since| since.elapsed() >= GRACE))
    }
}
