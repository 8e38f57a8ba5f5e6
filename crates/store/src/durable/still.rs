//! The file's pages as they were at one commit, for as long as they are wanted, with no read open.
//!
//! An open read would make the write-ahead log grow, and every lookup slower with it. Instead a
//! page's old version is set aside just before a checkpoint first overwrites it. So a still costs
//! what changes while it lives, and nothing for the rest of the file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use rusqlite::Connection;

use super::keeper::committed_frames;
use super::wal::{Wal, beside};
use crate::mapped::Mapped;
use crate::{Error, Result};

const WRITE_BYTES: usize = 256 << 10;

/// Reading takes no lock, so a thread of the lowest priority cannot hold up a checkpoint.
pub struct Still {
    main: Mapped,
    page_size: usize,
    /// For each page, its place in `aside` from 1, or 0 while the file itself has it.
    places: Box<[AtomicU32]>,
    aside: File,
    /// The pages in `aside`. One thread adds to them at a time.
    count: AtomicU32,
    spoiled: OnceLock<String>,
}

impl Still {
    pub fn bytes(&self) -> u64 {
        (self.places.len() * self.page_size) as u64
    }

    /// How much has had to be set aside.
    pub fn bytes_aside(&self) -> u64 {
        u64::from(self.count.load(SeqCst)) * self.page_size as u64
    }

    /// Fills `out` with whole pages, from the one at `offset`.
    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        // The file comes first: a page that a checkpoint was writing meanwhile is aside by now.
        read_or_zero(self.main.file(), offset, out)?;
        let places = self.places.iter().skip(offset as usize / self.page_size);
        for (page, place) in out.chunks_exact_mut(self.page_size).zip(places) {
            if let Some(place) = place.load(SeqCst).checked_sub(1) {
                self.aside.read_exact_at(page, u64::from(place) * self.page_size as u64)?;
            }
        }
        self.spoiled.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))
    }

    /// Sets aside the first version that it is given of each page. `None` stands for the file's.
    fn keep<'a>(&self, pages: impl Iterator<Item = (u32, Option<&'a [u8]>)>) -> io::Result<()> {
        let (mut buffer, mut waiting) = (Vec::new(), Vec::new());
        for (page, bytes) in pages {
            let index = page.wrapping_sub(1) as usize;
            let Some(place) = self.places.get(index).filter(|it| it.load(SeqCst) == 0) else {
                continue;
            };
            let in_file = || self.main.bytes(index * self.page_size, self.page_size);
            let bytes = bytes.map_or_else(in_file, |bytes| Ok(Some(bytes)))?;
            waiting.push(place);
            buffer.extend_from_slice(bytes.unwrap_or_default());
            buffer.resize(waiting.len() * self.page_size, 0);
            if buffer.len() >= WRITE_BYTES {
                self.append(&mut buffer, &mut waiting)?;
            }
        }
        self.append(&mut buffer, &mut waiting)
    }

    fn append(&self, buffer: &mut Vec<u8>, waiting: &mut Vec<&AtomicU32>) -> io::Result<()> {
        self.aside.write_all_at(buffer, self.bytes_aside())?;
        buffer.clear();
        for place in waiting.drain(..) {
            let next = self.count.fetch_add(1, SeqCst) + 1;
            // A page that came twice keeps its first place.
            let _ = place.compare_exchange(0, next, SeqCst, SeqCst);
        }
        Ok(())
    }
}

/// Pages that only the log has may lie past the file's end.
fn read_or_zero(file: &File, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
    while !out.is_empty() {
        let len = file.read_at(out, offset)?;
        if len == 0 {
            break;
        }
        (offset, out) = (offset + len as u64, &mut out[len..]);
    }
    out.fill(0);
    Ok(())
}

/// The stills of one file.
#[derive(Clone, Default)]
pub(crate) struct Stills(Arc<Mutex<Vec<Weak<Still>>>>);

impl Stills {
    /// Call it on the writer's thread, between transactions.
    pub fn take(&self, writer: &Connection, path: &Path, scratch: &Path) -> Result<Arc<Still>> {
        let number = |pragma| writer.pragma_query_value(None, pragma, |row| row.get::<_, u32>(0));
        let still = Arc::new(Still {
            main: Mapped::open(path)?,
            page_size: number("page_size")? as usize,
            places: (0..number("page_count")?).map(|_| AtomicU32::new(0)).collect(),
            aside: tempfile::tempfile_in(scratch)?,
            count: AtomicU32::new(0),
            spoiled: OnceLock::new(),
        });
        let file = Mapped::open(&beside(path, "-wal"))?;
        if let Some(wal) = Wal::open(&file)? {
            let missing = || Error::Storage("the write-ahead log changed under a snapshot".into());
            let (mut seen, mut latest) = (foldhash::HashSet::default(), Vec::new());
            for number in (0..committed_frames(writer)?).rev() {
                let frame = wal.frame(number)?.ok_or_else(missing)?;
                latest.extend(seen.insert(frame.page).then_some((frame.page, Some(frame.bytes))));
            }
            still.keep(latest.into_iter())?;
        }
        self.0.lock().push(Arc::downgrade(&still));
        Ok(still)
    }

    /// Call it before a checkpoint may write these pages, or cut the file after `last`.
    pub fn before_change(&self, pages: impl Iterator<Item = u32> + Clone, last: u32) {
        for still in self.living() {
            let cut = (last..still.places.len() as u32).map(|page| page + 1);
            // A full disk costs the still, and not the checkpoint.
            if let Err(error) = still.keep(pages.clone().chain(cut).map(|page| (page, None))) {
                still.spoiled.get_or_init(|| error.to_string());
            }
        }
    }

    /// From now on the file changes unannounced.
    pub fn spoil(&self) {
        for still in self.living() {
            still.spoiled.get_or_init(|| "the file has been closed".into());
        }
    }

    fn living(&self) -> Vec<Arc<Still>> {
        let mut stills = self.0.lock();
        stills.retain(|still| still.upgrade().is_some_and(|it| it.spoiled.get().is_none()));
        stills.iter().filter_map(Weak::upgrade).collect()
    }
}
