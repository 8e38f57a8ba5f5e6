//! A backup is the SQLite file as it was at one moment, with its fleet state saved inside, and then
//! a checksum. SQLite ignores what follows a file's last page.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::Xxh3;

use crate::client::replies::leaving::without_rows;
use crate::snapshot::{Moment, check_room};
use crate::{Error, Run};

/// The trailer is this, and then the XXH3-128 of all before it.
const MAGIC: &[u8; 16] = b"Meshrow backup\n\0";
const READ_BYTES: usize = 256 << 10;
const TRAILER_BYTES: u64 = 32;
/// Fields of a SQLite file's header.
pub const JOURNAL_MODE: Range<usize> = 18..20;
const CHANGE_COUNTS: [Range<usize>; 2] = [24..28, 92..96];
const FORMAT_AT: usize = 60;
const APPLICATION_ID_AT: usize = 68;
/// The last format whose backups had no checksum.
const LAST_PLAIN_FORMAT: u32 = 3;

impl Run {
    /// Makes a backup in a file without a name, while writes go on. This blocks.
    pub fn backup(&self) -> Result<File, Error> {
        self.fail_if_damaged(self.write_backup())
    }

    fn write_backup(&self) -> Result<File, Error> {
        let scratch = self.shared.scratch();
        check_room(&scratch, self.shared.stats.lock().db_bytes)?;
        let (mut file, mut hash) = (tempfile::tempfile_in(&scratch)?, Xxh3::new());
        let (pages, mut bytes) = (Moment::take(self)?.pages, vec![0; READ_BYTES]);
        let blanked = without_rows(pages.clone(), &scratch)?;
        for offset in (0..blanked.bytes()).step_by(READ_BYTES) {
            bytes.truncate((blanked.bytes() - offset).min(READ_BYTES as u64) as usize);
            // Damage raises the alarm, on which the scrub acts.
            blanked.read(offset, &mut bytes)?;
            if offset == 0 {
                // Without a write-ahead log, reading a backup leaves no files beside it.
                bytes[JOURNAL_MODE].fill(1);
                // A shadow counts from 1, which `import` would take for a fresh copy that has no checksum.
                let mut first = vec![0; pages.page_bytes() as usize];
                pages.read(0, &mut first)?;
                CHANGE_COUNTS
                    .into_iter()
                    .for_each(|at| bytes[at.clone()].copy_from_slice(&first[at]));
            }
            hash.update(&bytes);
            file.write_all(&bytes)?;
        }
        meshrow_store::check_trees(&meshrow_store::shadow(pages, &scratch)?)?;
        file.write_all(trailer(&hash).as_flattened())?;
        file.rewind()?;
        Ok(file)
    }
}

fn trailer(hash: &Xxh3) -> [[u8; 16]; 2] {
    [*MAGIC, hash.digest128().to_le_bytes()]
}

/// Checks a backup against its checksum, and gives the length of its pages.
pub fn check_backup(file: &File) -> io::Result<u64> {
    let (len, mut header) = (file.metadata()?.len(), [0; 100]);
    let refuse = |why| Err(io::Error::new(io::ErrorKind::InvalidData, why));
    let word =
        |header: &[u8], at: usize| header[at..].first_chunk().copied().map(u32::from_be_bytes);
    if file.read_exact_at(&mut header, 0).is_err() {
        return refuse("it is too short to be a database");
    }
    let mut found = [[0; 16]; 2];
    file.read_exact_at(found.as_flattened_mut(), len - TRAILER_BYTES)?;
    if len % 512 != TRAILER_BYTES && found[0] != *MAGIC {
        let is_ours = header[APPLICATION_ID_AT..].starts_with(b"MROW");
        return match is_ours && word(&header, FORMAT_AT) > Some(LAST_PLAIN_FORMAT) {
            true => refuse(
                "it has no checksum: it was cut short or written to, or `meshrow backup` did not make it",
            ),
            false => Ok(len),
        };
    }
    let (mut hash, mut reader) = (Xxh3::new(), file);
    reader.rewind()?;
    io::copy(&mut reader.take(len - TRAILER_BYTES), &mut hash)?;
    if found != trailer(&hash) {
        return refuse("it does not match its checksum, so it has been damaged or changed");
    }
    Ok(len - TRAILER_BYTES)
}
