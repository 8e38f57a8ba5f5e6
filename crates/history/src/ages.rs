//! How long the node has run since each file's last entry.
//!
//! The time of day plays no part, so no wrong clock can delete history. The file `ages` has each
//! segment's number, size and age in postcard, after a CRC-32. Without it, ages start from zero.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

const FILE: &str = "ages";

/// An age that grows by the steady clock.
#[derive(Clone, Copy)]
pub(crate) struct Age(Duration, Instant);

impl Age {
    pub fn zero() -> Self {
        Self::from(Duration::ZERO)
    }

    pub fn get(self) -> Duration {
        self.0.saturating_add(self.1.elapsed())
    }
}

impl From<Duration> for Age {
    fn from(age: Duration) -> Self {
        Self(age, Instant::now())
    }
}

/// What an earlier run saved.
pub(crate) struct Ages(BTreeMap<u64, (u64, Duration)>);

impl Ages {
    pub fn read(dir: &Path) -> Self {
        let saved = fs::read(dir.join(FILE)).ok().and_then(|file| {
            let (sum, body) = file.split_first_chunk()?;
            postcard::from_bytes(body).ok().filter(|_| crc32fast::hash(body).to_le_bytes() == *sum)
        });
        Self(saved.unwrap_or_default())
    }

    pub fn write(dir: &Path, ages: impl Iterator<Item = (u64, u64, Age)>) -> io::Result<()> {
        let ages =
            BTreeMap::from_iter(ages.map(|(number, bytes, age)| (number, (bytes, age.get()))));
        let body = postcard::to_stdvec(&ages).map_err(io::Error::other)?;
        let file = [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat();
        meshrow_log::replace_file(&dir.join(FILE), &file)
    }

    /// A segment of another size has taken an entry since.
    pub fn of(&self, number: u64, bytes: u64) -> Age {
        self.0.get(&number).filter(|it| it.0 == bytes).map_or_else(Age::zero, |it| it.1.into())
    }

    /// No new segment may take a number up to this one.
    pub fn last_number(&self) -> u64 {
        self.0.keys().last().copied().unwrap_or(0)
    }
}
