//! The node's two clocks, and what it tells operators about wrong ones.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use meshrow_api::words::span;
use meshrow_core::engine::{Engine, Now};
use meshrow_core::ids::{Micros, SECOND};
use meshrow_core::overlay::ClockWarning;
use meshrow_core::timeline::{Doubt, Timeline};
use meshrow_net::Links;
use rustix::time::{ClockId, clock_gettime};

/// Stands for "never", and keeps sums with an `Instant` from overflowing.
const FAR: Micros = Micros::MAX >> 16;

#[derive(Clone)]
pub(crate) struct Clock {
    started: Instant,
    /// A stand-in fleet can skew the wall clock.
    links: Option<Links>,
}

impl Clock {
    pub fn new(links: Option<Links>) -> Self {
        Self { started: Instant::now(), links }
    }

    pub fn wall(&self) -> Micros {
        let now = self.links.as_ref().map_or_else(SystemTime::now, Links::now);
        now.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as Micros)
    }

    pub fn steady(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    pub fn now(&self) -> Now {
        Now { steady: self.steady(), wall: self.wall() }
    }

    /// Makes SQL go by this timeline.
    pub fn tell_sql(&self, timeline: Timeline, steady: Micros) {
        let time = SystemTime::UNIX_EPOCH + Duration::from_micros(timeline.time(steady));
        let is_known = timeline.doubt < Doubt::Leapt;
        meshrow_store::clock::set(is_known.then(|| (time, self.instant(steady))));
    }

    /// The moment at which the steady clock shows `steady`.
    pub fn instant(&self, steady: Micros) -> Instant {
        self.started + Duration::from_micros(steady.min(FAR))
    }
}

/// How long the machine has slept since its boot. A pause between the two readings only lessens it.
pub(crate) fn slept() -> Micros {
    let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic)).as_micros() as Micros
}

/// Keeps the node's doubt of its clock across restarts, as an empty file in the data directory.
pub(crate) struct SavedDoubt {
    dir: PathBuf,
    pub doubt: Doubt,
}

impl SavedDoubt {
    const FILES: [(Doubt, &str); 3] = [
        (Doubt::Lost, "clock-lost"),
        (Doubt::Leapt, "clock-leapt"),
        (Doubt::Booted, "clock-booted"),
    ];

    pub fn read(dir: &Path) -> Self {
        let found = Self::FILES.iter().find(|it| dir.join(it.1).exists());
        Self { dir: dir.into(), doubt: found.map_or(Doubt::None, |it| it.0) }
    }

    pub fn set(&mut self, doubt: Doubt) {
        let before = std::mem::replace(&mut self.doubt, doubt);
        if before != doubt
            && let Err(error) = self.write()
        {
            tracing::warn!(%error, "cannot note whether the clock is in doubt");
        }
    }

    fn write(&self) -> io::Result<()> {
        let paths = Self::FILES.map(|(doubt, name)| (doubt == self.doubt, self.dir.join(name)));
        paths.iter().filter(|it| it.0).try_for_each(|it| fs::write(&it.1, ""))?;
        paths
            .iter()
            .filter(|it| !it.0 && it.1.exists())
            .try_for_each(|it| fs::remove_file(&it.1))?;
        fs::File::open(&self.dir)?.sync_all()
    }
}

/// What is wrong with the clocks that the engine can see.
pub(crate) fn warnings(engine: &Engine, steady: Micros) -> Vec<String> {
    let about = |micros: u64| span((micros + SECOND / 2) / SECOND);
    let off = |error: i64| {
        format!("{} {}", about(error.unsigned_abs()), if error > 0 { "ahead of" } else { "behind" })
    };
    let describe = |warning| match warning {
        ClockWarning::Overruled(error) => {
            format!("this machine's clock is {} its peers', so the node goes by theirs", off(error))
        }
        ClockWarning::Unconfirmed(error) => format!(
            "this machine's clock is {} the last time that the node knew, and no peer confirms \
             it, so the node counts on from that time",
            off(error)
        ),
        ClockWarning::Peer(address, error) => {
            let member =
                engine.fleet_state().members().find(|(_, it)| it.member_info.address == address);
            let name = member.map_or(address.to_string(), |(_, it)| it.member_info.name.clone());
            format!("the clock of {name} is {} this node's", off(error))
        }
        ClockWarning::StampsAhead(lead) => format!(
            "stamps are {} ahead of this node's clock, because some clock is or was wrong; they \
             run at half speed until it has caught up",
            about(lead)
        ),
    };
    let refused = match engine.clocks().timeline().doubt {
        Doubt::None | Doubt::Booted => None,
        Doubt::Leapt => Some("SQL that reads the time"),
        Doubt::Lost => Some("writes, and SQL that reads the time"),
    };
    let refusal = refused.map(|what| {
        format!(
            "the node cannot believe its clock, so it refuses {what}. Let it reach a peer, set the \
             clock, or start it once with --trust-clock"
        )
    });
    engine.clocks().warnings(steady).into_iter().map(describe).chain(refusal).collect()
}
