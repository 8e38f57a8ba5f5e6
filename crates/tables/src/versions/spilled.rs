//! Versions that pruning did not reach while they were recent, in a few sorted runs.
//!
//! Filing each in one B-tree would dirty a page for each. A run is written in sequence, and runs
//! of about one size are joined a step at a time. A newer run's entry lies over an older run's.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Op, RowVersions, ValueRef};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::blocks::{Blocks, Builder, Cursor, Named, RunId, Source, after, is_expired};
use super::filter::{Filter, Sought};
use super::packing::Words;
use super::scan::Joined;
use super::{UNDATED, damaged, decode, join};
use crate::rows::direct::Direct;
use crate::rows::prepared::Prepared;
use crate::{Error, Result, file};

const RUNS: &str = "runs";
/// The newest runs are joined when there are this many, and the oldest of them has at most half
/// the bytes of the others.
const FEWEST_JOINED: usize = 4;
/// Pruning counts a block as this many entries, since it reads none of them.
const BLOCK_EFFORT: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Run {
    id: RunId,
    entries: u64,
    tombstones: u64,
    bytes: u64,
    /// No entry has a later time.
    newest: Micros,
    /// Entries with nothing later than this count as gone.
    expired: Micros,
    /// Set until it has taken in the runs just before it.
    joining: Option<Joining>,
    /// It is known to hold only bare inserts, as after a bulk load.
    #[serde(skip)]
    is_bare: bool,
    #[serde(skip)]
    filter: OnceLock<Option<Filter>>,
}

/// The runs, oldest first, as any thread may search them.
#[derive(Clone, Copy)]
pub(super) struct Runs<'a> {
    list: &'a [Run],
    edition: u64,
}

/// Where one thread's last lookup in each run ended.
#[derive(Default)]
pub(crate) struct Cursors {
    list: Vec<Cursor>,
    /// That of the runs.
    edition: u64,
}

/// No two states of any runs share one.
fn new_edition() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}

#[derive(Serialize, Deserialize)]
struct Joining {
    sources: Vec<RunId>,
    /// It has all of their keys before this one.
    next: Vec<u8>,
}

impl Run {
    pub fn named(&self) -> Named {
        (self.id, self.newest)
    }

    fn is_gone(&self) -> bool {
        self.newest <= self.expired
    }

    fn add(
        &mut self,
        blocks: &mut Blocks,
        builder: &mut Builder,
        (key, versions): (&[u8], &[u8]),
    ) -> Result<()> {
        self.bytes += builder.add(blocks, self.id, key, versions)? as u64;
        self.entries += 1;
        self.filter.get_mut().into_iter().flatten().for_each(|it| it.add(key, versions));
        self.is_bare &= RowVersions::encodes_bare_insert(versions);
        self.tombstones += u64::from(RowVersions::encodes_tombstone(versions));
        Ok(())
    }

    /// One that has yet to be built is given only if it `is_worth_building`.
    fn filter(&self, is_worth_building: impl FnOnce() -> bool) -> Option<&Filter> {
        match self.filter.get() {
            Some(Some(filter)) if filter.is_whole() => Some(filter),
            _ if self.joining.is_some() || !is_worth_building() => None,
            _ => self.filter.get_or_init(|| Filter::new(self.entries)).as_ref(),
        }
    }

    /// Keys that come in order share their blocks, and need no filter.
    fn get(
        &self,
        (blocks, cursor): (&mut impl Source, &mut Cursor),
        sought @ Sought { key, .. }: Sought,
        is_in_order: bool,
    ) -> Result<Option<RowVersions>> {
        if !is_in_order
            && let Some(filter) = self.filter(|| !cursor.is_near(key))
            && filter.rules_out(blocks, self.named(), sought)?
        {
            return Ok(None);
        }
        cursor.seek(blocks, key)?;
        let found = cursor.entry().filter(|it| it.0 == key && !is_expired(it.1, self.expired));
        found.map(|(_, versions)| decode(versions)).transpose()
    }
}

impl Runs<'_> {
    /// Enough of a key's versions to merge an `op` at `time`.
    pub fn get(
        self,
        (blocks, cursors): (&mut impl Source, &mut Cursors),
        key: &[u8],
        time: Micros,
        op: Op,
        is_in_order: bool,
    ) -> Result<Option<RowVersions>> {
        let older = self.list.iter().take_while(|run| run.newest < time).count();
        if older == self.list.len() && op == Op::Update {
            return Ok(None);
        }
        self.renew(cursors);
        let sought = Sought::any(key);
        let mut look = |is_beaten: &dyn Fn(&Run) -> bool| -> Result<_> {
            let mut versions = None;
            for (at, (run, cursor)) in self.list.iter().zip(&mut cursors.list).enumerate().rev() {
                if !(at < older && is_beaten(run) || run.is_gone()) {
                    versions = join(versions, run.get((blocks, cursor), sought, is_in_order)?);
                }
            }
            Ok(versions)
        };
        match look(&|run| op == Op::Update || run.is_bare)? {
            // That a key is dead may be outdated by an insert in a run that was left out.
            Some(versions) if op != Op::Update && versions.is_tombstone() => look(&|_| false),
            versions => Ok(versions),
        }
    }

    /// The stamp of the insert or delete that all of a key's versions have, or else the default.
    fn since(
        self,
        (blocks, cursors): (&mut impl Source, &mut Cursors),
        key: &[u8],
        is_in_order: bool,
    ) -> Result<HlcTimestamp> {
        self.renew(cursors);
        let (sought, runs) = (Sought::life(key), self.list.iter().zip(&mut cursors.list));
        for (run, cursor) in runs.rev().filter(|it| !it.0.is_gone()) {
            let since = run.get((blocks, cursor), sought, is_in_order)?.map(|it| it.life.since);
            if let Some(since) = since.filter(|it| *it != HlcTimestamp::default()) {
                return Ok(since);
            }
        }
        Ok(HlcTimestamp::default())
    }

    fn renew(self, cursors: &mut Cursors) {
        if std::mem::replace(&mut cursors.edition, self.edition) != self.edition {
            cursors.list.clear();
            cursors.list.extend(self.list.iter().map(|run| Cursor::new(run.named())));
        }
    }
}

/// Oldest first.
pub(super) fn read_runs(conn: &Connection) -> Result<Vec<Run>> {
    let saved = file::read_meta(conn, RUNS)?.map(|bytes| postcard::from_bytes(&bytes));
    Ok(saved.transpose().map_err(|_| damaged())?.unwrap_or_default())
}

/// As [`Joined`] takes them.
pub(super) fn layers<'a>(
    runs: impl DoubleEndedIterator<Item = &'a Run>,
) -> impl Iterator<Item = (Named, Micros)> {
    runs.rev().filter(|run| !run.is_gone()).map(|run| (run.named(), run.expired))
}

pub(super) struct Spilled {
    /// Oldest first.
    runs: Vec<Run>,
    /// It changes whenever they do.
    edition: u64,
    cursors: Cursors,
    /// The run that is being written, which no lookup sees yet.
    open: Option<(Run, Builder)>,
    blocks: Blocks,
    save: Prepared,
}

impl Spilled {
    pub fn open(conn: &Connection) -> Result<Self> {
        let (blocks, save) = (Blocks::open(conn)?, Prepared::new(conn, file::PUT_META)?);
        let (edition, cursors) = (new_edition(), Cursors::default());
        Ok(Self { runs: read_runs(conn)?, edition, cursors, open: None, blocks, save })
    }

    /// For runs that are written in these batches.
    pub fn sharing(mut self, direct: &Direct) -> Self {
        self.blocks.direct = Some(direct.clone());
        self
    }

    /// Neither may have an open run.
    pub fn swap(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.runs, &mut other.runs);
        std::mem::swap(&mut self.edition, &mut other.edition);
        std::mem::swap(&mut self.blocks.words, &mut other.blocks.words);
    }

    fn save(&mut self) -> Result<()> {
        self.edition = new_edition();
        if self.runs.is_empty() {
            self.blocks.words.clear();
        }
        self.blocks.words.save(&mut self.save)?;
        let runs = postcard::to_stdvec(&self.runs).expect("integers and bytes always encode");
        self.save.execute([ValueRef::Text(RUNS.as_bytes()), ValueRef::Blob(&runs)]).map(drop)
    }

    /// It will have up to so many keys, if that is known.
    fn new_run(&self, keys: Option<u64>) -> Run {
        let is_searched = self.runs.iter().any(|run| run.filter.get().is_some());
        let filter = keys.filter(|_| is_searched).and_then(Filter::for_new_run);
        let filter = filter.map_or_else(OnceLock::new, |it| Some(it).into());
        let ids = self.runs.iter().flat_map(|run| run.joining.iter().flat_map(|it| &it.sources));
        let last = ids.chain(self.runs.iter().map(|run| &run.id)).max();
        Run { id: last.map_or(1, |id| id + 1), is_bare: true, filter, ..Run::default() }
    }

    /// A tombstone counts in each run that has it, until they are joined or gone.
    pub fn tombstones(&self) -> u64 {
        self.runs.iter().filter(|run| run.joining.is_none()).map(|run| run.tombstones).sum()
    }

    pub fn runs(&self) -> Runs<'_> {
        Runs { list: &self.runs, edition: self.edition }
    }

    pub fn words(&self) -> &Words {
        &self.blocks.words
    }

    /// See [`Runs::get`].
    pub fn get(
        &mut self,
        key: &[u8],
        time: Micros,
        op: Op,
        is_in_order: bool,
    ) -> Result<Option<RowVersions>> {
        let runs = Runs { list: &self.runs, edition: self.edition };
        runs.get((&mut self.blocks, &mut self.cursors), key, time, op, is_in_order)
    }

    /// See [`Runs::since`].
    pub fn since(&mut self, key: &[u8], is_in_order: bool) -> Result<HlcTimestamp> {
        if self.runs.is_empty() {
            return Ok(HlcTimestamp::default());
        }
        let runs = Runs { list: &self.runs, edition: self.edition };
        runs.since((&mut self.blocks, &mut self.cursors), key, is_in_order)
    }

    /// Gives the undated entries a time, and if it `rewrites` them stores that in each.
    pub fn date(&mut self, time: Micros, rewrites: bool) -> Result<()> {
        for run in self.runs.iter_mut().filter(|run| run.newest == UNDATED) {
            run.newest = time;
            let mut cursor = Cursor::new(run.named());
            cursor.load(&mut self.blocks, &[])?;
            while rewrites && cursor.entry().is_some() {
                self.blocks.rewrite(&mut cursor, |_| true)?;
            }
        }
        self.save()
    }

    /// Removes a key from each run that may have undated entries.
    pub fn remove_undated(&mut self, key: &[u8]) -> Result<()> {
        for run in self.runs.iter_mut().filter(|run| run.newest == UNDATED) {
            let mut cursor = Cursor::new(run.named());
            cursor.seek(&mut self.blocks, key)?;
            let Some((_, versions)) = cursor.entry().filter(|it| it.0 == key) else { continue };
            run.tombstones -= u64::from(RowVersions::encodes_tombstone(versions));
            (run.entries, self.edition) = (run.entries - 1, new_edition());
            cursor.load(&mut self.blocks, key)?;
            self.blocks.rewrite(&mut cursor, |other| other != key)?;
        }
        Ok(())
    }

    pub fn has_open_run(&self) -> bool {
        self.open.is_some()
    }

    /// Starts a run, unless one is open or it would have no keys.
    pub fn open_run(&mut self, keys: usize) {
        if self.open.is_none() && keys > 0 {
            self.open = Some((self.new_run(Some(keys as u64)), Builder::new(false)));
        }
    }

    /// Adds an entry to the open run, or starts one. Keys must come in order.
    pub fn add(&mut self, key: &[u8], versions: &[u8]) -> Result<()> {
        let (run, builder) = match &mut self.open {
            Some(open) => open,
            None => self.open.insert((self.new_run(None), Builder::new(false))),
        };
        if key <= builder.key() {
            return Err(Error::Storage("versions came out of order".into()));
        }
        run.newest = run.newest.max(RowVersions::newest_encoded(versions).ok_or_else(damaged)?);
        run.add(&mut self.blocks, builder, (key, versions))
    }

    /// Lays the open run over the others.
    pub fn close_run(&mut self) -> Result<()> {
        let Some((run, mut builder)) = self.open.take() else { return Ok(()) };
        builder.finish(&mut self.blocks, run.id)?;
        self.runs.push(run);
        self.plan_join();
        self.save()
    }

    fn plan_join(&mut self) {
        let is_free = |run: &&Run| run.joining.is_none() && !run.is_gone();
        let (mut newer_bytes, mut count) = (0, 0);
        for (run, number) in self.runs.iter().rev().take_while(is_free).zip(1..) {
            if number >= FEWEST_JOINED && 2 * run.bytes <= newer_bytes {
                count = number;
            }
            newer_bytes += run.bytes;
        }
        let sources = &self.runs[self.runs.len() - count..];
        if let Some(newest) = sources.iter().map(|run| run.newest).max() {
            let keys = sources.iter().map(|run| run.entries).sum();
            let sources = sources.iter().map(|run| run.id).collect();
            let joining = Some(Joining { sources, next: Vec::new() });
            self.runs.push(Run { newest, joining, ..self.new_run(Some(keys)) });
        }
    }

    pub fn is_joining(&self) -> bool {
        self.runs.iter().any(|run| run.joining.is_some())
    }

    /// Moves about `bytes` into the newest run that is being joined, which is the smallest. They are
    /// packed if its sources have `packed_from` bytes.
    pub fn join_step(&mut self, bytes: usize, packed_from: Option<usize>) -> Result<()> {
        let Some(at) = self.runs.iter().rposition(|run| run.joining.is_some()) else {
            return Ok(());
        };
        let (older, [run, ..]) = self.runs.split_at_mut(at) else { return Ok(()) };
        let Some(Joining { sources, next }) = run.joining.take() else { return Ok(()) };
        let joins = || older.iter().filter(|run| sources.contains(&run.id));
        let size: u64 = joins().map(|run| run.bytes).sum();
        // Entries get their dates as they are read, which a packed block does not allow for.
        let packs = run.newest != UNDATED && packed_from.is_some_and(|least| size >= least as u64);
        let mut builder = Builder::new(packs);
        let blocks = &mut self.blocks;
        let mut joined = Joined::open(blocks, layers(joins()), &next)?;
        let (enough, mut is_done) = (run.bytes + bytes as u64, true);
        while let Some(entry) = joined.next(blocks)? {
            run.add(blocks, &mut builder, entry)?;
            if run.bytes >= enough {
                is_done = false;
                break;
            }
        }
        builder.finish(blocks, run.id)?;
        if is_done {
            sources.iter().try_for_each(|id| blocks.delete_some(*id, u32::MAX).map(drop))?;
            self.runs.retain(|run| !sources.contains(&run.id));
            self.plan_join();
        } else {
            sources.iter().try_for_each(|id| blocks.delete_through(*id, builder.key()))?;
            run.joining = Some(Joining { sources, next: after(builder.key()) });
        }
        self.save()
    }

    pub fn needs_pruning(&self, point: Micros) -> bool {
        self.runs.iter().any(|run| run.newest <= point)
    }

    /// Makes entries with nothing newer than `point` count as gone. They leave the file when their
    /// run is joined, or when all of it has expired.
    pub fn expire(&mut self, point: Micros) -> Result<()> {
        if self.runs.iter().all(|run| run.expired >= point) {
            return Ok(());
        }
        self.runs.iter_mut().for_each(|run| run.expired = run.expired.max(point));
        self.save()
    }

    /// Deletes some of a run that has expired, with about the effort of `budget` entries.
    pub fn sweep(&mut self, budget: usize) -> Result<()> {
        let Some(at) = self.runs.iter().position(Run::is_gone).filter(|_| budget > 0) else {
            return Ok(());
        };
        let count = budget.div_ceil(BLOCK_EFFORT).try_into().unwrap_or(u32::MAX);
        if self.blocks.delete_some(self.runs[at].id, count)? {
            self.runs.remove(at);
            self.save()?;
        }
        Ok(())
    }
}
