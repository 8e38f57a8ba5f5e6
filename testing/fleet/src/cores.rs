//! Sets of CPU cores, for pinning nodes.

use std::{collections::BTreeSet, fmt, io, str::FromStr};

use anyhow::{Context, Result};
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// It parses from a core, a range, or several joined by `+`, such as `0-1+16-17`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Cores(pub BTreeSet<usize>);

impl Cores {
    /// Those that the calling thread may use.
    pub fn allowed() -> io::Result<Cores> {
        Cores::of_process(0)
    }

    pub fn of_process(pid: u32) -> io::Result<Cores> {
        let set = sched_getaffinity(Pid::from_raw(pid.try_into().map_err(io::Error::other)?))?;
        Ok(Cores((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    /// Keeps the calling thread, and all that it starts, on these cores. It does not allocate.
    pub fn pin(&self) -> io::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Cores> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last && last < CpuSet::MAX_CPU).then_some(first..=last)
        };
        let ranges: Option<Vec<_>> = text.split('+').map(range).collect();
        let ranges = ranges.context("expected cores such as 3, 0-1 or 0-1+16-17")?;
        Ok(Cores(ranges.into_iter().flatten().collect()))
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cores = Vec::from_iter(self.0.iter().copied());
        let ranges = cores.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.write_str(&Vec::from_iter(ranges).join("+"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_read_and_written_as_ranges() {
        let cores: Cores = "4+0-2".parse().unwrap();
        assert_eq!((cores.0.len(), cores.to_string().as_str()), (4, "0-2+4"));
        for wrong in ["", "3-1", "a", "0-99999"] {
            assert!(wrong.parse::<Cores>().is_err(), "{wrong}");
        }
    }
}
