//! Building one index again from its table.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use meshrow_pages::{Outcome, Pages, PagesMut, Sorting, build_index};
use meshrow_schema::{computed, quote};
use rusqlite::Connection;

use super::Database;
use crate::budget::free_disk;
use crate::pager::Pager;
use crate::rows::direct::Plan;
use crate::{Error, Result, file};

const SORTED_BYTES: usize = 32 << 20;
/// The disk is looked at after this many pages, or this many of SQLite's steps.
const PAGES: u32 = 1024;
const STEPS: i32 = 100_000;

/// The indexes with no entries, of the tables whose names match a pattern.
fn empty_indexes(conn: &Connection, tables: &str) -> Result<Vec<String>> {
    let list = "SELECT name FROM main.sqlite_schema AS it WHERE type = 'index' AND tbl_name GLOB ?
                AND (SELECT ncell FROM temp.dbstat('main') WHERE name = it.name) = 0";
    Ok(conn.prepare(list)?.query_map([tables], |row| row.get(0))?.collect::<Result<_, _>>()?)
}

/// The part of [`Database::fill_emptied_indexes`] that cannot wait, since opening a file reads these tables.
pub(super) fn fill_own_indexes(conn: &Connection) -> Result<()> {
    let fill = |name: &String| Ok(conn.execute_batch(&format!("REINDEX main.{}", quote(name)))?);
    empty_indexes(conn, "_meshrow_*")?.iter().try_for_each(fill)
}

impl Database {
    /// Finishes what [`replace_spare_pages`](crate::replace_spare_pages) may have begun. Call it
    /// before any other use of a file.
    pub fn fill_emptied_indexes(&mut self) -> Result<()> {
        if !self.live()?.checksums().is_hidden.load(Relaxed) {
            return Ok(());
        }
        for name in empty_indexes(&self.conn, "*")? {
            self.begin()?;
            self.connection().execute_batch(&format!("REINDEX main.{}", quote(&name)))?;
            self.commit()?;
        }
        Ok(())
    }

    /// Does so in the open batch, or suspends the index if a row makes it raise. It stops once its sort has
    /// taken half of the free disk.
    pub(super) fn rebuild_index(&mut self, name: &str) -> Result<()> {
        let (dir, least) = (self.dir.clone(), free_disk(&self.dir) / 2);
        let too_large = || {
            Error::Storage(format!(
                "it needs more of the disk than the {} MiB that it may take",
                least >> 20
            ))
        };
        self.direct.begin_sql()?;
        let table = computed::resume(&self.conn, name)?;
        let mut is_short = false;
        let built =
            self.direct.edit((&self.conn, &table), &mut Plan::default(), |_, pager, table| {
                if table.computes_for(name) {
                    // The editor would run a statement for each row, which takes longer in all.
                    return Ok(Outcome::Declined);
                }
                let sorting =
                    Sorting { memory: file::run_bytes(SORTED_BYTES, &dir), dir: dir.to_path_buf() };
                build_index(
                    &mut Passing { pager, dir: &dir, least, count: 0, is_short: &mut is_short },
                    table,
                    name,
                    sorting,
                )
            });
        if built.map_err(|error| if is_short { too_large() } else { error })?.is_some() {
            return Ok(());
        }
        self.direct.begin_sql()?;
        self.conn.progress_handler(STEPS, Some(move || free_disk(&dir) < least))?;
        let built = file::with_room_to_sort(&self.conn, || computed::rebuild(&self.conn, name));
        self.conn.progress_handler(0, None::<fn() -> bool>)?;
        built?.map_err(|error| match &error {
            meshrow_schema::Error::Sqlite(cause)
                if cause.sqlite_error_code() == Some(rusqlite::ErrorCode::OperationInterrupted) =>
            {
                too_large()
            }
            _ => error.into(),
        })
    }
}

/// The pager, for a pass over more pages than memory holds.
struct Passing<'a> {
    pager: &'a mut Pager,
    dir: &'a Path,
    /// The free disk that must be left.
    least: u64,
    is_short: &'a mut bool,
    count: u32,
}

impl Passing<'_> {
    fn pager(&mut self) -> io::Result<&mut Pager> {
        self.count = self.count.wrapping_add(1);
        if self.count.is_multiple_of(PAGES) && free_disk(self.dir) < self.least {
            *self.is_short = true;
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.pager.keep_small().map(|()| &mut *self.pager)
    }
}

impl Pages for Passing<'_> {
    fn page_size(&self) -> usize {
        self.pager.page_size()
    }

    fn read(&mut self, page: u32) -> meshrow_pages::Result<&[u8]> {
        self.pager()?.read(page)
    }
}

impl PagesMut for Passing<'_> {
    fn write(&mut self, page: u32) -> meshrow_pages::Result<&mut [u8]> {
        self.pager()?.write(page)
    }

    fn fresh(&mut self, page: u32) -> meshrow_pages::Result<&mut [u8]> {
        self.pager()?.fresh(page)
    }
}
