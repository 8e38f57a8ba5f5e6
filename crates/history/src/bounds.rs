//! The limits on a history.

use std::time::Duration;

use crate::undo::MAX_UNDO_BYTES;

/// How much history a node keeps. It keeps none if either is zero.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub age: Duration,
    pub bytes: u64,
}

impl Default for Bounds {
    fn default() -> Self {
        Self { age: Duration::from_hours(24), bytes: 1 << 30 }
    }
}

impl Bounds {
    /// The most bytes of old values that are worth capturing for one transaction. No undo could
    /// write more again.
    pub fn before_bytes(&self) -> usize {
        if self.age.is_zero() { 0 } else { (self.bytes / 2).min(MAX_UNDO_BYTES as u64) as usize }
    }
}
