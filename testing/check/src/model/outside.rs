//! What somebody else did to the fleet, which the recorder could not see.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};

use crate::history::{Fault, FaultKind, SECOND, Time};

/// A listed fault took effect at most this long before its time, and after it.
const EARLY: Time = SECOND / 2;
const LATE: Time = 3 * SECOND;

#[derive(Debug, Clone, Default, clap::Args)]
pub struct Outside {
    /// Nodes that were destroyed and did not come back
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    pub destroyed: Vec<String>,
    /// Nodes that lost their disk or were retired, and came back as new members
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    pub replaced: Vec<String>,
    /// A kill, start, pause, resume, partition or heal that took effect within 3 s of this time.
    /// List all of them, or none (repeatable)
    #[arg(long, value_name = "UNIX_SECS:ACTION[:NAMES]")]
    pub fault: Vec<Listed>,
}

#[derive(Debug, Clone)]
pub struct Listed {
    unix_secs: u32,
    kind: FaultKind,
    names: Vec<String>,
}

impl Listed {
    /// It may name nodes that were not recorded.
    pub(super) fn in_history(&self, began_unix_ms: u64, recorded: &[String]) -> Fault {
        let at = (u64::from(self.unix_secs) * SECOND).saturating_sub(began_unix_ms * 1000);
        Fault {
            kind: self.kind,
            nodes: (0..recorded.len()).filter(|&it| self.names.contains(&recorded[it])).collect(),
            began: at.saturating_sub(EARLY),
            done: at + LATE,
            detail: String::new(),
        }
    }
}

impl FromStr for Listed {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.splitn(3, ':');
        let unix_secs = parts.next().and_then(|it| it.parse().ok());
        let unix_secs = unix_secs.context("expected a Unix time in whole seconds first")?;
        let kind = match parts.next().unwrap_or_default() {
            "kill" => FaultKind::Kill,
            "start" => FaultKind::Start,
            "pause" => FaultKind::Pause,
            "resume" => FaultKind::Resume,
            "partition" => FaultKind::Partition,
            "heal" => FaultKind::Heal,
            _ => bail!("expected kill, start, pause, resume, partition or heal after the time"),
        };
        let names = parts.next().into_iter().flat_map(|it| it.split(',')).map(Into::into);
        let names: Vec<_> = names.collect();
        ensure!(
            names.is_empty() == (kind == FaultKind::Heal),
            "heal takes no nodes, and every other action needs some"
        );
        Ok(Self { unix_secs, kind, names })
    }
}
