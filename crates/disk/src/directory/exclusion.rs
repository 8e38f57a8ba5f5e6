//! Keeps a peer's word that this member is out of the fleet. It gets no decree that says so, and after
//! a restart no peer may be able to tell it again.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use meshrow_core::ids::MemberId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exclusion {
    Evicted,
    Retired,
}

impl Exclusion {
    pub fn read(dir: &Path, member: MemberId) -> Option<Self> {
        [Self::Evicted, Self::Retired].into_iter().find(|it| it.path(dir, member).exists())
    }

    pub fn save(self, dir: &Path, member: MemberId) -> io::Result<()> {
        if Self::read(dir, member) != Some(self) {
            File::create(self.path(dir, member))?;
            File::open(dir)?.sync_all()?;
        }
        Ok(())
    }

    /// An empty file. It names the member, since a retired node joins again as another.
    fn path(self, dir: &Path, member: MemberId) -> PathBuf {
        let word = match self {
            Self::Evicted => "evicted",
            Self::Retired => "retired",
        };
        dir.join(format!("{word}-{member}"))
    }
}
