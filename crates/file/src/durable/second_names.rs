//! Keeps an open file from being read without its write-ahead log.
//!
//! SQLite looks for the log beside the name that it was given. Through a hard link, or a mount of the
//! file alone, it would find none, and show the old and torn pages that checkpoints have left.
//!
//! So the file's own header says that it cannot be read. Connections that have the log never see
//! that, since each commit ends with the first page, and the log's index never counts the last frame as
//! copied. [`parking`](super::parking) lets the log start over all the same.
//!
//! A closed file can be read by itself. Its header then tells SQLite to make no log where there is
//! none. Such a connection looks at the header before each read, and so fails once the file is open
//! again. `journal/second-names.md` has the designs that lost.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

use super::parking::Parked;
use crate::file::mapped::Mapped;
use crate::integrity::imprint;

/// The state of one database's guard against reads through a second name.
#[derive(Default)]
pub struct Guard {
    is_on: AtomicBool,
    /// The file is open for writing too, so its header must stay unreadable.
    is_live: AtomicBool,
    /// A checkpoint has copied all of the log, though the index does not say so.
    has_copied_all: AtomicBool,
    pub(super) parked: Mutex<Option<Parked>>,
}

impl Guard {
    pub fn is_on(&self) -> bool {
        self.is_on.load(SeqCst)
    }

    /// Call it as the file is opened, with what its header shows.
    pub fn resume(&self, was_on: bool) {
        self.is_on.store(was_on, SeqCst);
        self.on_close();
    }

    pub(super) fn is_live(&self) -> bool {
        self.is_live.load(SeqCst)
    }

    pub(super) fn on_close(&self) {
        self.is_live.store(false, SeqCst);
        *self.parked.lock() = None;
    }

    /// Whether a checkpoint has copied all of the log since the last call.
    pub(super) fn take_copied_all(&self) -> bool {
        self.has_copied_all.swap(false, SeqCst)
    }
}

/// A checkpoint has copied all of the log. Says whether reads may now do without that.
pub(crate) fn on_copied_all(main: &Mapped) -> io::Result<bool> {
    let guard = main.guard();
    if guard.is_live() {
        guard.has_copied_all.store(true, SeqCst);
    } else if guard.is_on() {
        // Or a power cut could leave a readable header before torn pages.
        main.sync()?;
        set_needs_wal(main, false)?;
    }
    Ok(!guard.is_live())
}

/// No other program may still need the file's own first page, and the log must begin with an empty commit.
pub(super) fn turn_on(main: &Mapped) -> io::Result<()> {
    main.guard().is_on.store(true, SeqCst);
    main.guard().is_live.store(true, SeqCst);
    let header = || main.bytes(0, imprint::HEADER_BYTES).map(|it| it.map(<[u8]>::to_vec));
    let found = header()?;
    set_needs_wal(main, true)?;
    // Or a power cut could leave the old header before torn pages.
    if header()? == found { Ok(()) } else { main.sync() }
}

/// Changes the header in the file, if it is guarded.
pub(crate) fn set_needs_wal(main: &Mapped, needs_wal: bool) -> io::Result<()> {
    if !main.guard().is_on() {
        return Ok(());
    }
    let (_writing, mut found) = (main.checksums().writing.lock(), [0; imprint::HEADER_BYTES]);
    main.file().read_exact_at(&mut found, 0)?;
    let mut header = found;
    if imprint::is_imprinted(&header) {
        imprint::set_needs_wal(&mut header, needs_wal);
    }
    if header == found { Ok(()) } else { main.file().write_all_at(&header, 0) }
}

/// What a guarded file gets in place of this page, if it is the first.
pub(crate) fn guarded_copy(main: &Mapped, page: &[u8]) -> Option<Vec<u8>> {
    (main.guard().is_on() && imprint::is_first_page(page) && imprint::is_imprinted(page)).then(
        || {
            let mut copy = page.to_vec();
            imprint::set_needs_wal(&mut copy, true);
            copy
        },
    )
}
