//! A state that the file could be brought to, and whether its imprint shows it to be one whole commit.

use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

use super::wal::Frame;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{self, Checksum, checksum};
use crate::integrity::imprint;

/// A scan of a smaller file is not worth a thread.
const PAGES_PER_THREAD: usize = 16_384;
const MAX_THREADS: usize = 4;
/// The most that the kernel is sure to read for one request.
const READ_BYTES: usize = 128 << 10;
const READ_AHEAD: usize = 4 << 20;

#[derive(Clone)]
pub(super) struct State {
    /// By page number.
    pub checksums: Vec<Checksum>,
    /// The first page, if it is known.
    pub first: Option<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    /// It is exactly the commit with this number.
    Whole(u32),
    /// It has no imprint, as in a backup or a file of an earlier release.
    NoImprint,
    Broken,
}

impl State {
    /// The file's own pages, without its log. It also lists, in order, the pages that cannot be read
    /// among those that `may_be_lost`. It does not read a page whose checksum is `assumed`.
    pub fn scan(
        main: &Mapped,
        page_size: usize,
        assumed: &[Checksum],
        may_be_lost: impl Fn(usize) -> bool + Sync,
    ) -> io::Result<(Self, Vec<u32>)> {
        let pages = main.file().metadata()?.len() as usize / page_size;
        let bytes = main.bytes(0, pages * page_size)?.unwrap_or_default();
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let each = pages.div_ceil(cores.min(MAX_THREADS)).max(PAGES_PER_THREAD);
        let (mut checksums, lost) = (vec![0; pages + 1], Mutex::new(Vec::new()));
        checksums.iter_mut().zip(assumed).for_each(|(sum, assumed)| *sum = *assumed);
        std::thread::scope(|scope| {
            for (sums, start) in
                checksums[1..].chunks_mut(each).zip((0..).step_by(each * page_size))
            {
                let part = &bytes[start..][..sums.len() * page_size];
                let (may_be_lost, lost) = (&may_be_lost, &lost);
                let work = move || {
                    let (mut asked, mut copy) = (0, vec![0; page_size]);
                    for at in (0..part.len()).step_by(page_size) {
                        while asked < part.len().min(at + READ_AHEAD) {
                            let lot = sums[asked / page_size..].iter().take(READ_BYTES / page_size);
                            let mut wanted = (asked..).step_by(page_size).zip(lot);
                            if let Some((first, _)) = wanted.find(|(_, sum)| **sum == 0) {
                                let last = wanted.filter(|(_, sum)| **sum == 0).last();
                                let end = last.map_or(first, |(last, _)| last) + page_size;
                                ask_for(main, start + first..start + end);
                            }
                            asked += READ_BYTES;
                        }
                        let sum = &mut sums[at / page_size];
                        if *sum != 0 {
                            continue;
                        }
                        let page = (start + at) / page_size + 1;
                        // The map would report a failure by a signal.
                        if !may_be_lost(page) {
                            *sum = checksum(&part[at..][..page_size]);
                        } else if main.file().read_exact_at(&mut copy, (start + at) as u64).is_ok()
                        {
                            *sum = checksum(&copy);
                        } else {
                            lost.lock().push(page as u32);
                        }
                    }
                };
                std::thread::Builder::new().name("scan".into()).spawn_scoped(scope, work)?;
            }
            io::Result::Ok(())
        })?;
        let mut lost = lost.into_inner();
        lost.sort_unstable();
        Ok((Self::of_file(checksums, bytes.get(..page_size).map(<[u8]>::to_vec)), lost))
    }

    /// An imprinted file may lack its last page, if that is all zeros.
    pub fn of_file(mut checksums: Vec<Checksum>, first: Option<Vec<u8>>) -> Self {
        let imprinted = first.as_ref().filter(|first| imprint::is_imprinted(first));
        checksums.extend(imprinted.map(|first| checksum(&vec![0; first.len()])));
        Self { checksums, first }
    }

    pub fn get(&self, page: u32) -> Checksum {
        self.checksums.get(page as usize).copied().unwrap_or(0)
    }

    pub fn set(&mut self, page: u32, checksum: Checksum) {
        self.checksums.resize(self.checksums.len().max(page as usize + 1), 0);
        self.checksums[page as usize] = checksum;
    }

    /// What SQLite would show with these frames in the log. Each comes with its checksum.
    pub fn with(&self, frames: &[Frame<'_>], checksums: &[Checksum]) -> Self {
        let mut state = self.clone();
        frames.iter().zip(checksums).for_each(|(frame, checksum)| state.set(frame.page, *checksum));
        let first = frames.iter().rfind(|frame| frame.page == 1);
        Self { first: first.map(|frame| frame.bytes.to_vec()).or(state.first), ..state }
    }

    pub fn verdict(&self) -> Verdict {
        let Some(first) = &self.first else { return Verdict::Broken };
        let len = imprint::pages(first);
        let total = || checksums::total(&self.checksums, len, first.len());
        match (len as usize) < self.checksums.len() {
            true if !imprint::is_imprinted(first) => Verdict::NoImprint,
            true if imprint::matches(first, total()) => Verdict::Whole(imprint::commits(first)),
            _ => Verdict::Broken,
        }
    }
}

/// Starts to read a part of the file. Left to read ahead by itself, the kernel would cache the file in
/// large units, count a whole unit as dirty when one page changes, and so write it back too often.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn ask_for(main: &Mapped, bytes: Range<usize>) {
    use std::os::fd::AsRawFd;

    let (fd, advice) = (main.file().as_raw_fd(), libc::POSIX_FADV_WILLNEED);
    for at in bytes.clone().step_by(READ_BYTES) {
        // SAFETY: the call takes no pointers, and is only advice.
        unsafe {
            libc::posix_fadvise(fd, at as i64, READ_BYTES.min(bytes.end - at) as i64, advice)
        };
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn ask_for(_: &Mapped, _: Range<usize>) {}
