//! Sizes and times that choose between two paths with the same result.
//!
//! Most shortcuts begin at thousands of rows, where a test can try few cases. So a test may [`lower`] their
//! thresholds until ten rows reach them. A node never does.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// A bit for each [`Path`].
static LOWERED: AtomicU8 = AtomicU8::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// Effects are sorted, and merged in bulk.
    Sorting,
    /// A transaction is merged on a shadow.
    Shadows,
    /// Peers get its effects before it commits.
    Previews,
    /// Effects, pages and versions leave memory.
    Spilling,
    /// A write leaves the writer.
    Slow,
    /// An open transaction's commit takes a statement's effects from its first run.
    Memos,
    /// Versions and tombstones are forgotten after a seal.
    Pruning,
}

impl Path {
    pub const ALL: [Self; 7] = [
        Self::Sorting,
        Self::Shadows,
        Self::Previews,
        Self::Spilling,
        Self::Slow,
        Self::Memos,
        Self::Pruning,
    ];

    /// A threshold of this path.
    pub const fn at<T>(self, usual: T, lowered: T) -> Threshold<T> {
        Threshold { path: self, usual, lowered }
    }

    fn bit(self) -> u8 {
        1 << self as u8
    }
}

pub struct Threshold<T> {
    path: Path,
    usual: T,
    lowered: T,
}

impl<T: Copy> Threshold<T> {
    #[inline]
    pub fn get(&self) -> T {
        if LOWERED.load(Relaxed) & self.path.bit() == 0 { self.usual } else { self.lowered }
    }
}

/// For tests. It lowers the thresholds of just these paths, in the whole process.
pub fn lower(paths: &[Path]) {
    LOWERED.store(paths.iter().fold(0, |bits, path| bits | path.bit()), Relaxed);
}
