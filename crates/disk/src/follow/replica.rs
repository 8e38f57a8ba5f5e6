//! A follower's SQLite file and log.
//!
//! Each log record is the body of a [`Batch`], and is synced before its rows are shown. Now and then
//! the file saves an outline with its place in the log, as `following` in `_meshrow_meta`. Batches may
//! be applied again, so recovery replays all that follows that place, whichever commit the file has.

use std::time::{Duration, Instant};

use meshrow_core::fleet_state::{Advance, FleetState};
use meshrow_core::follow::{self, Batch, Place, Scope};
use meshrow_core::ids::{OriginId, TxnId};
use meshrow_log::{Log, Position};
use meshrow_store::{Commit, Database};
use serde::{Deserialize, Serialize};

use super::mark::{Count, Mark};
use super::notes::OUTLINE;
use crate::directory::if_there;
use crate::integrity::scrub::removals::OpenFiles;
use crate::{Directory, Error, random_id};

const SAVED: &str = "following";
/// A file that a clean stop leaves, with the copy's count and its place at an upstream.
const PLACE: &str = "place";
/// The outline is saved after this much log or time.
const SAVE_AFTER: (u64, Duration) = (8 << 20, Duration::from_secs(10));

#[derive(Serialize, Deserialize)]
struct Saved {
    log: u64,
    count: Count,
    position: Position,
    /// From an empty one.
    outline: Advance,
    scope: Scope,
    setbacks: u64,
}

pub(super) struct Replica {
    pub db: Database,
    log: Log,
    /// Within one life, a copy with a higher count has all that one with a lower count has.
    life: u64,
    pub outline: FleetState,
    pub scope: Scope,
    /// How often it has gone back to rows that lack a write which it had shown.
    pub setbacks: u64,
    /// How many batches and comparisons it has had, and how many of them it has synced.
    pub changes: u64,
    synced: u64,
    saved: (Position, Instant),
    /// Whether [`OUTLINE`] is as new as that.
    is_noted: bool,
}

/// What is known of a damaged copy.
#[derive(Default)]
pub(super) struct Remains {
    pub outline: FleetState,
    pub setbacks: u64,
    /// The outline is known to have every write that the copy has shown.
    pub is_whole: bool,
}

fn damaged(why: impl std::fmt::Display) -> Error {
    Error::Damaged(format!("the log does not continue data.db: {why}"))
}

impl Replica {
    /// It leaves the file hidden from other programs, or not, as it was.
    pub fn open(dir: &Directory, options: &meshrow_log::Options) -> Result<Self, Error> {
        dir.sync_files()?;
        let mut db = Database::open(&dir.db_path())?;
        db.fill_emptied_indexes()?;
        let Some(saved) = db.meta(SAVED)? else {
            if db.catalog().version > 0 {
                return Err(damaged("its tables are not a follower's"));
            }
            if OUTLINE.read(dir).is_some_and(|it: Saved| !it.outline.is_empty()) {
                return Err(Error::Damaged("data.db was removed".into()));
            }
            let log = Log::create(&dir.log_path(), random_id()?, options.clone())?;
            let (outline, scope) = Default::default();
            let saved = (log.end(), Instant::now());
            let (life, setbacks) = (random_id()?, 0);
            return Ok(Self {
                db,
                log,
                life,
                outline,
                scope,
                setbacks,
                changes: 0,
                synced: 0,
                saved,
                is_noted: false,
            });
        };
        let Saved { log: id, count: (life, mut changes), position, outline, scope, setbacks } =
            follow::decode(&saved).map_err(damaged)?;
        let log = Log::open(&dir.log_path(), options.clone())?.filter(|it| it.0.id() == id);
        let (log, _) = log.ok_or_else(|| damaged("it is missing"))?;
        let mut outline = FleetState::from(&outline);
        db.begin()?;
        for record in log.reader().replay(position)? {
            let batch = Batch::from_body(0, record?.1.payload).map_err(damaged)?;
            batch.effects().try_for_each(|effects| db.write_settled(&effects).map(drop))?;
            outline.advance(&batch.advance().map_err(damaged)?);
            changes += 1;
        }
        db.commit()?;
        let saved = (position, Instant::now());
        Ok(Self {
            db,
            log,
            life,
            outline,
            scope,
            setbacks,
            changes,
            synced: changes,
            saved,
            is_noted: false,
        })
    }

    /// What a copy that does not open has shown, as far as its other files tell.
    pub fn remains(dir: &Directory, options: &meshrow_log::Options, mark: &Mark) -> Remains {
        let Some(Saved { log: id, mut count, position, outline, setbacks, .. }) = OUTLINE.read(dir)
        else {
            return Remains::default();
        };
        let mut outline = FleetState::from(&outline);
        let mut replay_to_end = || {
            let log = Log::open(&dir.log_path(), options.clone()).ok()?;
            let (log, findings) = log.filter(|it| it.0.id() == id)?;
            for record in log.reader().replay(position).ok()? {
                let batch = Batch::from_body(0, record.ok()?.1.payload).ok()?;
                outline.advance(&batch.advance().ok()?);
                count.1 += 1;
            }
            (!findings.torn).then_some(())
        };
        let is_log_whole = replay_to_end().is_some();
        Remains { outline, setbacks, is_whole: mark.is_reached_by(count).unwrap_or(is_log_whole) }
    }

    /// Call it after each save, and before the log is trimmed. A failure costs only the second copy.
    pub fn note_outline(&mut self, dir: &Directory) {
        if !std::mem::replace(&mut self.is_noted, true) {
            let _ = OUTLINE.write(dir, &self.to_save());
        }
    }

    pub fn files(&mut self, dir: &Directory) -> Result<OpenFiles, Error> {
        Ok(OpenFiles::new(dir.db_path(), self.log.reader().clone(), self.db.companions()?))
    }

    pub fn count(&self) -> Count {
        (self.life, self.synced)
    }

    /// For a copy that may have been an old image. Another image may have counted further, with older rows.
    pub fn begin_life(&mut self) -> Result<(), Error> {
        self.life = random_id()?;
        self.save()
    }

    /// Fails unless the disk has room to go on after a failure.
    pub fn probe(&mut self) -> Result<(), Error> {
        Ok(self.log.probe(crate::threads::supervisor::ROOM)?)
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.end() - self.log.reader().start()
    }

    /// Makes the batches durable, and gives the number of their row changes. If there are any,
    /// the caller must then commit.
    pub fn prepare(
        &mut self,
        batches: &[Batch],
        advances: &[Advance],
    ) -> Result<Option<u64>, Error> {
        for batch in batches {
            self.changes += 1;
            self.log.append(
                TxnId { origin: OriginId(1), version: self.changes },
                &[batch.body()],
                &[],
            )?;
        }
        advances.iter().for_each(|advance| self.outline.advance(advance));
        if batches.iter().all(|batch| batch.effects().len() == 0) {
            // Tokens will cover these too.
            self.log.sync()?;
            self.synced = self.changes;
            return Ok(None);
        }
        let (db, mut rows) = (&mut self.db, 0);
        self.log.sync_with(|| {
            db.begin()?;
            for effects in batches.iter().flat_map(Batch::effects) {
                rows += db.write_settled(&effects)?;
            }
            Ok::<_, Error>(db.write_ahead()?)
        })?;
        self.synced = self.changes;
        Ok(Some(rows))
    }

    /// Makes `draft` the file. Readers see it only once it is durable.
    pub fn replace(
        &mut self,
        draft: &mut Database,
        news: Commit,
        outline: FleetState,
        scope: Scope,
    ) -> Result<(), Error> {
        self.log.sync()?;
        (self.outline, self.scope, self.changes) = (outline, scope, self.changes + 1);
        put(draft, &self.to_save())?;
        self.db.replace_and_tell(draft, news)?;
        self.note_saved();
        Ok(())
    }

    pub fn save_if_due(&mut self) -> Result<(), Error> {
        let (bytes, time) = (self.log.end() - self.saved.0, self.saved.1.elapsed());
        if bytes >= SAVE_AFTER.0 || bytes > 0 && time >= SAVE_AFTER.1 {
            self.save()?;
        }
        Ok(())
    }

    fn save(&mut self) -> Result<(), Error> {
        self.log.sync()?;
        let saved = self.to_save();
        put(&mut self.db, &saved)?;
        self.note_saved();
        Ok(())
    }

    fn to_save(&self) -> Saved {
        Saved {
            log: self.log.id(),
            count: (self.life, self.changes),
            position: self.log.end(),
            outline: self.outline.advance_since(&FleetState::default()),
            scope: self.scope.clone(),
            setbacks: self.setbacks,
        }
    }

    fn note_saved(&mut self) {
        (self.synced, self.saved) = (self.changes, (self.log.end(), Instant::now()));
        self.is_noted = false;
    }

    /// Gives work for another thread, which removes the log that the file no longer needs.
    pub fn trim_later(&self) -> Result<Option<impl FnOnce() -> Result<(), Error> + use<>>, Error> {
        if self.log.excess(2 * SAVE_AFTER.0).is_none() {
            return Ok(None);
        }
        let (sync, trim) = (self.db.make_durable_later()?, self.log.trim_later(self.saved.0));
        Ok(Some(|| Ok(sync().map(|()| trim())??)))
    }

    /// Leaves no byte of any earlier commit in the log or the WAL, and says whether reads let it.
    pub fn forget_the_past(&mut self) -> Result<bool, Error> {
        let end = self.log.close_segment()?;
        self.save()?;
        self.db.make_durable()?;
        self.log.trim(end)?;
        Ok(self.db.cut_wal()?)
    }

    /// The place with which it was closed, if it is still that copy. A pause may come next, so this works once.
    pub fn take_place(&self, dir: &Directory) -> Result<Option<(usize, Place)>, Error> {
        let path = dir.path().join(PLACE);
        let Ok(bytes) = std::fs::read(&path) else { return Ok(None) };
        if_there(std::fs::remove_file(path))?;
        meshrow_log::sync_dir(dir.path())?;
        let sound = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        let left = sound.and_then(|(body, _)| follow::decode::<(Count, _)>(body).ok());
        Ok(left.filter(|(count, _)| *count == self.count()).map(|(_, place)| place))
    }

    pub fn close(mut self, dir: &Directory, place: Option<(usize, Place)>) -> Result<(), Error> {
        if self.log.end() != self.saved.0 {
            self.save()?;
        }
        self.note_outline(dir);
        if let Some(place) = place {
            let body = follow::encode(&(self.count(), place));
            // Without it, the next start compares.
            let _ = std::fs::write(dir.path().join(PLACE), [&body[..], &checksum(&body)].concat());
        }
        Ok(self.db.close()?)
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

fn put(db: &mut Database, saved: &Saved) -> Result<(), Error> {
    db.begin()?;
    db.put_meta(SAVED, &follow::encode(saved))?;
    Ok(db.commit()?)
}
