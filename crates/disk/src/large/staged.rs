//! A database on its way to becoming the live one.

use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::control::Decree;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::replica::install::{self, Draft};
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_store::{Commit, Database, Durability, Publication, StagedFile};

use super::Link;
use crate::Error;
use crate::client::replies;
use crate::writer::Writer;
use crate::writer::command::{BeginPublication, Glance, Look};
use crate::writer::replica::{Replica, carry_out_decree};

/// The writer takes over once the staged file is within this much log of the live one.
const HANDOVER: u64 = 32 << 10;
const MAX_ROUNDS: usize = 12;
/// It follows this much of the log in one batch.
const BATCH_BYTES: u64 = 4 << 20;
const PRUNE_STEP: usize = 100_000;
/// Between rounds in which it only waits.
const PAUSE: Duration = Duration::from_millis(5);
/// ...or this many times as long as the last took.
const REST: u32 = 8;
/// If a read has kept the WAL at this length, large work waits this long for it to end, and looks this often.
const LONG_WAL: u64 = 24 << 20;
const HELD_PATIENCE: Duration = Duration::from_secs(2);
const HELD_PAUSE: Duration = Duration::from_millis(50);

pub struct Staged {
    pub db: Database,
    /// A shadow of the live file has none.
    pub _file: Option<StagedFile>,
    pub donor: FleetState,
    /// It holds the donor's transactions and this node's log up to here.
    pub position: Position,
}

/// One that the writer can show in a few milliseconds. No checkpoint runs while it waits for that.
pub struct Ready {
    pub staged: Staged,
    publication: Publication,
}

impl Staged {
    /// Follows the log and writes its pages ahead, until little is left for the writer and `is_due`
    /// says so. This blocks.
    pub fn approach(
        self,
        link: &Link,
        durability: Durability,
        is_due: impl FnMut() -> bool,
    ) -> Result<Ready, Error> {
        self.approach_with(link, durability, None, is_due)
    }

    /// The same, for one whose publication may have `begun`.
    pub fn approach_with(
        self,
        link: &Link,
        durability: Durability,
        begun: Option<Publication>,
        is_due: impl FnMut() -> bool,
    ) -> Result<Ready, Error> {
        let Glance { log, pruned, .. } = link.ask(Look)?;
        let (mut staged, began) = (Self { db: self.db.into_shadow()?, ..self }, Instant::now());
        for _ in 0..MAX_ROUNDS {
            if !staged.is_level(&log) {
                staged.follow(&log)?;
            }
        }
        staged.prune(&log, pruned)?;
        let followed = began.elapsed();
        let ready = match begun {
            Some(publication) => Ready { staged, publication },
            None => staged.take_turn(link, Some(&log), durability)?,
        };
        let ready = ready.keep_level(&log, is_due)?;
        let written = began.elapsed() - followed;
        tracing::debug!("followed the log for {followed:.1?}, and wrote ahead for {written:.1?}");
        Ok(ready)
    }

    /// For a node that keeps nothing of its own.
    pub fn without_log(self, link: &Link) -> Result<Ready, Error> {
        let staged = Self { db: self.db.into_shadow()?, ..self };
        staged.take_turn(link, None, Durability::Synced)
    }

    fn is_level(&self, log: &Reader) -> bool {
        log.end() - self.position <= HANDOVER
    }

    /// Or the live file would have to forget the same versions again.
    fn prune(&mut self, log: &Reader, point: u64) -> Result<(), Error> {
        if point > self.db.pruned() {
            // What the live file took before it pruned must meet the same tombstones here.
            self.follow(log)?;
            self.db.begin()?;
            while self.db.prune_step(point, PRUNE_STEP)? {}
            self.db.commit()?;
        }
        Ok(())
    }

    /// Only one at a time can write ahead.
    fn take_turn(
        mut self,
        link: &Link,
        log: Option<&Reader>,
        how: Durability,
    ) -> Result<Ready, Error> {
        let (began, mut look_at) = (Instant::now(), Instant::now());
        loop {
            let is_patient = began.elapsed() < HELD_PATIENCE;
            let looks = Instant::now() >= look_at;
            look_at += HELD_PAUSE * u32::from(looks);
            let (publication, staged) =
                link.ask(BeginPublication(self, how, Patience { is_patient, looks }))??;
            if let Some(publication) = publication {
                return Ok(Ready { staged, publication });
            }
            thread::sleep(PAUSE);
            self = staged;
            log.map_or(Ok(()), |log| self.follow(log))?;
        }
    }

    /// Applies what the node has logged since.
    pub(super) fn follow(&mut self, log: &Reader) -> Result<(), Error> {
        let mut records = log.replay(self.position)?.peekable();
        while records.peek().is_some() {
            let until = self.position + BATCH_BYTES;
            self.db.repeat(|db| {
                db.begin()?;
                let mut tables = Tables { db, gathered: Vec::new() };
                while self.position < until
                    && let Some(record) = records.next()
                {
                    let (end, record) = record?;
                    let txn =
                        Txn::decode(record.payload).map_err(|e| Error::Storage(e.to_string()))?;
                    install::follow(&mut tables, &self.donor, &txn)?;
                    replies::save(tables.db, &record.note)?;
                    self.position = end;
                }
                tables.apply_gathered()?;
                Ok::<_, Error>(db.commit()?)
            })?;
        }
        Ok(())
    }
}

impl Ready {
    /// Makes rounds until little is left for the writer and `is_due` says so.
    pub fn keep_level(
        mut self,
        log: &Reader,
        mut is_due: impl FnMut() -> bool,
    ) -> Result<Self, Error> {
        for round in 1.. {
            let began = Instant::now();
            self.staged.follow(log)?;
            self.write_ahead()?;
            if self.staged.is_level(log) || round >= MAX_ROUNDS {
                if is_due() {
                    break;
                }
                thread::sleep(PAUSE.max(REST * began.elapsed()).min(8 * PAUSE));
            }
        }
        Ok(self)
    }

    /// Takes the last of what the live file has, while the writer waits.
    pub fn follow_to_end(&mut self, live: &Replica) -> Result<(), Error> {
        self.staged.follow(live.log.reader())?;
        self.write_ahead()
    }

    /// The same for a shadow of the live file, which has made so many schema `changes` that the log lacks.
    /// It fails if the shadow turns out to have another schema, or to have lost a row.
    pub fn rejoin(&mut self, live: &Replica, changes: u64) -> Result<(), Error> {
        self.follow_to_end(live)?;
        let shadow = &self.staged.db;
        if shadow.catalog().version != live.db.catalog().version + changes {
            return Err(Error::Storage("the copy has missed a schema change".into()));
        }
        match shadow.missing_rows() {
            0 => Ok(()),
            count => {
                Err(Error::Storage(format!("the copy lacks {count} rows that it should have")))
            }
        }
    }

    /// This is the last step whose failure costs only the work.
    pub fn write_ahead(&mut self) -> Result<(), Error> {
        Ok(self.publication.write_ahead().map(drop)?)
    }

    /// Makes it the live file. `news` says how its rows differ.
    pub fn show(self, live: &mut Database, news: Commit) -> Result<(), Error> {
        let Self { mut staged, publication } = self;
        let began = Instant::now();
        live.publish(publication, &mut staged.db, news)?;
        tracing::debug!("showed large work in {:.1?}", began.elapsed());
        // Freeing its memory and its files takes a while. Without a thread that happens here.
        let _ = thread::Builder::new().name("large work".into()).spawn(move || drop(staged));
        Ok(())
    }
}

struct Tables<'a> {
    db: &'a mut Database,
    /// Rows that are yet to be applied, which is quicker for many at once.
    gathered: Vec<Txn>,
}

impl Tables<'_> {
    fn apply_gathered(&mut self) -> meshrow_store::Result<()> {
        let txns = std::mem::take(&mut self.gathered);
        let rows: Vec<_> = txns.iter().map(|txn| (txn.stamp(), txn.rows())).collect();
        self.db.apply_together(&rows).map(drop)
    }
}

impl Draft for Tables<'_> {
    type Error = meshrow_store::Error;

    fn apply_rows(&mut self, txn: &Txn) -> Result<(), Self::Error> {
        self.gathered.push(txn.clone());
        Ok(())
    }

    fn apply_decree(&mut self, _: u64, decree: &Decree) -> Result<(), Self::Error> {
        self.apply_gathered()?;
        carry_out_decree(self.db, decree).map(drop)
    }
}

/// How a publication waits for a read that holds the WAL.
pub struct Patience {
    is_patient: bool,
    /// Whether to look if that read has ended.
    looks: bool,
}

/// Gives the shadow back, with no publication if it must be asked for again.
pub(crate) fn begin(
    writer: &mut Writer,
    staged: Staged,
    how: Durability,
    Patience { is_patient, looks }: Patience,
) -> Result<Result<(Option<Publication>, Staged), Error>, Error> {
    let live = &mut writer.replica.db;
    // Another program's read may never end, so all large work together waits only once for it.
    let is_patient = is_patient && live.wal_held_from_outside_for() < Some(HELD_PATIENCE);
    // The read may have been this work's own. If each kept the WAL from starting over, it would only grow.
    let is_held = is_patient && live.wal_held_for().is_some() && live.usage()?.wal > LONG_WAL;
    if is_held && looks {
        live.look_at_held_read()?;
    }
    Ok(match writer.room.is_waiting() {
        true => Err(Error::Storage("the node is waiting for room on its disk".into())),
        false if is_held || live.is_wal_ending() => Ok((None, staged)),
        false => Ok((live.begin_publication(&staged.db, how)?, staged)),
    })
}
