//! The file as a run of pages, for snapshots and other large work.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;

use super::Database;
use crate::durable::{Admission, Checkpointer, Durability, Pages, Publication};
use crate::{
    Arrived, Commit, Companions, DirectInstall, Error, Exposure, Frozen, PageSnapshot, Result,
    ShownPages, pager, workspace,
};

impl Database {
    /// The pages as they are now, between batches. Those that change are kept in `scratch`.
    pub fn still(&mut self, scratch: &Path) -> Result<Exposure> {
        // Each still adds a frame to the log, and an idle node has no batches to checkpoint them.
        self.tend()?;
        self.live()?.stills.take(&self.conn, &self.path, scratch)
    }

    /// There may be only one at a time.
    pub fn keep_admission(&self) -> Result<Admission> {
        Ok(Admission::of(&self.live()?.lockout)?)
    }

    /// A way for other threads to read the last commit's pages.
    pub fn shown_pages(&self) -> Result<ShownPages> {
        Ok(self.checkpoints()?.shown_pages())
    }

    /// The number that the open batch's commit will have, if it changes anything. Numbers wrap.
    pub fn next_commit(&self) -> u32 {
        self.direct.version().wrapping_add(1)
    }

    pub fn companions(&mut self) -> Result<Companions> {
        let path = self.path.clone();
        Ok(self.live()?.companions(&path))
    }

    /// While the file is hidden, every read by another program fails, on open connections too. It
    /// stays so through restarts, and a new file begins so. Call it between batches.
    ///
    /// Other programs cannot be kept from just one table, so it is hidden while any is [refused](crate::refused).
    pub fn set_hidden(&mut self, is_hidden: bool) -> Result<()> {
        let is_hidden = is_hidden || crate::refused::is_any();
        if !is_hidden && self.live()?.checksums().is_hidden.load(Relaxed) {
            self.renew_schema_cookie()?;
        }
        self.live()?.set_hidden(&self.conn, is_hidden)
    }

    /// A connection keeps its tables' root pages for as long as SQLite's schema cookie is the same. A
    /// hidden file may have gone back, and counted up to the same cookie with other pages. Nothing says
    /// which cookies were shown before that, so the next is random.
    fn renew_schema_cookie(&mut self) -> Result<()> {
        self.sandbox.triggers.detach(&self.conn)?;
        self.conn.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, false)?;
        let set = self.conn.pragma_update(None, "schema_version", fastrand::i32(1 << 20..15 << 27));
        self.conn.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, true)?;
        set?;
        self.reload_schema()
    }

    /// From now on the file can be read without its write-ahead log only while it is closed. That lasts
    /// through restarts, and releases before the fleet's format 4 may not open such a file.
    pub fn guard_second_names(&mut self) -> Result<()> {
        self.checkpointer.as_mut().map_or(Ok(()), |it| it.guard_second_names(&self.conn))
    }

    /// Begins to take another file's pages. This one must never have been larger than it is, and
    /// must not be written to meanwhile.
    pub fn begin_direct_install(&mut self) -> Result<DirectInstall> {
        let end_in_use = self.live()?.end_in_use.clone();
        DirectInstall::begin(&self.conn, &self.path, end_in_use)
    }

    /// Says why [`commit_direct_install`](Self::commit_direct_install) must not be called, if so.
    pub fn check_direct_install(&self, direct_install: &DirectInstall) -> Result<()> {
        direct_install.check()
    }

    /// Like [`replace_with`](Self::replace_with), but it takes no longer for a larger file.
    pub fn commit_direct_install(&mut self, direct_install: DirectInstall) -> Result<()> {
        self.change_pages(false, Commit::of_anything(), |db| direct_install.commit(&db.path))?;
        self.replica.versions.reload(&self.conn)
    }

    /// A scratch database that begins as a still of another, with no copy made.
    pub fn shadow(still: Arc<PageSnapshot>, scratch: &Path) -> Result<Self> {
        Self::over(still, scratch)
    }

    /// A shadow's pages as they are now, for sending. Pages that it has freed keep their bytes, unless
    /// it had `secure_delete` on.
    pub fn into_blanked(self) -> Result<crate::Blanked> {
        Ok(crate::Blanked::over(self.pages()?)?)
    }

    /// Makes a scratch file into a shadow, which keeps track of the pages that it changes from now on.
    pub fn into_shadow(self) -> Result<Self> {
        if self.shadow.is_some() { Ok(self) } else { Ok(self.freeze()?.1) }
    }

    /// Gives a read of a scratch database as it is now, and a shadow in which to go on changing it.
    pub fn freeze(self) -> Result<(Frozen, Self)> {
        let (pages, dir, lost_inserts) = (self.pages()?, self.dir.clone(), self.lost_inserts);
        drop(self);
        let mut shadow = Self::over(pages.clone(), &dir)?;
        shadow.lost_inserts = lost_inserts;
        Ok((Frozen::over(pages, &dir)?, shadow))
    }

    pub(crate) fn over(base: Arc<dyn Pages>, scratch: &Path) -> Result<Self> {
        let ((pager, pages), path) =
            (workspace::shadow_with_pager(base, scratch)?, scratch.join("shadow"));
        let conn = pager::connect(&pager, &path)?;
        conn.execute_batch("PRAGMA cache_size = -4096")?;
        let mut db = Self::on(conn, (None, Some(pager)), &path)?;
        db.shadow = Some(pages);
        Ok(db)
    }

    /// What live queries are to be told of the open batch.
    pub fn news(&self) -> Commit {
        super::summarise(&self.batch)
    }

    /// Does work that the live file has done already, so that nothing is counted twice.
    pub fn repeat<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let (lost_inserts, outcome) = (self.lost_inserts, work(self));
        self.lost_inserts = lost_inserts;
        outcome
    }

    /// Begins to make a shadow the live file, between batches. Both may go on changing. It gives `None`
    /// while another publication is in the way, and must then be called again soon.
    pub fn begin_publication(
        &mut self,
        shadow: &Self,
        durability: Durability,
    ) -> Result<Option<Publication>> {
        assert!(shadow.shadow.is_some(), "only a shadow says which pages it changes");
        self.begin_publishing(shadow.pages()?, durability)
    }

    /// The same for a file that is still arriving. The publication must later
    /// [turn to](Publication::turn_to) a shadow of that.
    pub fn begin_early_publication(&mut self, file: Arrived) -> Result<Option<Publication>> {
        self.begin_publishing(Arc::new(file), Durability::Synced)
    }

    fn begin_publishing(
        &mut self,
        pages: Arc<dyn Pages>,
        durability: Durability,
    ) -> Result<Option<Publication>> {
        self.tend()?;
        if self.live()?.checksums().ahead.is_taken() || self.live()?.is_copying_large() {
            return Ok(None);
        }
        Publication::begin(&self.conn, &self.path, pages, durability).map(Some)
    }

    /// Takes over all of the shadow's pages, between batches. The time that this takes goes by what has
    /// changed since the publication last [wrote ahead](Publication::write_ahead). `news` says how the
    /// shadow's rows differ. Afterwards the shadow must be dropped.
    pub fn publish(
        &mut self,
        publication: Publication,
        shadow: &mut Self,
        news: Commit,
    ) -> Result<()> {
        let keeps_schema =
            self.catalog == shadow.catalog && objects(&self.conn)? == objects(&shadow.conn)?;
        self.change_pages(keeps_schema, news, |db| publication.commit(&db.conn, keeps_schema))?;
        self.replica.versions.swap(&mut shadow.replica.versions);
        self.lost_inserts += shadow.lost_inserts;
        self.replica.judge.missing_rows += shadow.replica.judge.missing_rows;
        Ok(())
    }

    /// The same in one call, for any other database. Readers see the new state only once it is durable.
    pub fn replace_with(&mut self, other: &Self) -> Result<()> {
        self.replace_and_tell(other, Commit::of_anything())
    }

    /// The same, where `news` says how the other's rows differ.
    pub fn replace_and_tell(&mut self, other: &Self, news: Commit) -> Result<()> {
        let mut shadow = Self::over(other.pages()?, &self.dir)?;
        shadow.lost_inserts = other.lost_inserts;
        let publication =
            Publication::begin(&self.conn, &self.path, shadow.pages()?, Durability::Synced)?;
        self.publish(publication, &mut shadow, news)
    }

    /// Its pages, as last committed.
    pub fn pages(&self) -> Result<Arc<dyn Pages>> {
        Ok(match (&self.shadow, &self.checkpointer) {
            (Some(shadow), _) => shadow.clone(),
            (_, Some(live)) => live.stills.take(&self.conn, &self.path, &self.dir)?.finish()?,
            _ => PageSnapshot::of_scratch(&self.conn, &self.path, &self.dir)?,
        })
    }

    fn change_pages(
        &mut self,
        keeps_schema: bool,
        news: Commit,
        commit: impl FnOnce(&Self) -> Result<u32>,
    ) -> Result<()> {
        if !keeps_schema {
            self.sandbox.triggers.detach(&self.conn)?;
        }
        news.effects.iter().for_each(|rows| self.passing.hear(Some(rows)));
        if news.anything {
            self.passing.hear(None);
        }
        let frames = self.feed.around(|| commit(self), || news)?;
        self.checkpointer.iter_mut().for_each(|it| it.on_raw_commit(frames));
        if keeps_schema { Ok(()) } else { self.reload_schema() }
    }

    /// The live file, once all batches that have ended show.
    pub(super) fn live(&self) -> Result<&Checkpointer> {
        self.checkpoints().and_then(|live| live.drain().map(|()| live))
    }

    /// The same at once.
    pub(super) fn checkpoints(&self) -> Result<&Checkpointer> {
        self.checkpointer.as_ref().ok_or_else(|| Error::Storage("this is a scratch file".into()))
    }
}

/// All that a connection remembers of a file's schema.
fn objects(conn: &Connection) -> Result<String> {
    let list = "SELECT (SELECT schema_version FROM pragma_schema_version)
                       || group_concat(concat_ws(' ', rowid, name, rootpage, sql), ';')
                FROM main.sqlite_schema";
    Ok(conn.query_row(list, [], |row| row.get(0))?)
}
