//! A backup is the SQLite file as it was at one moment, with its fleet state saved inside, and then
//! a checksum. SQLite ignores what follows a file's last page.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use meshrow_log::Log;
use meshrow_store::{Blanked, Database};
use xxhash_rust::xxh3::Xxh3;

use crate::client::replies;
use crate::directory::{DB, LOG, identity};
use crate::recovery::set_aside::{self, Files};
use crate::snapshot::{Moment, check_room};
use crate::writer::replica::Bookmarks;
use crate::{Directory, Error, Run, recovery, stranded};

/// The trailer is this, and then the XXH3-128 of all before it.
const MAGIC: &[u8; 16] = b"Meshrow backup\n\0";
const READ_BYTES: usize = 256 << 10;
const TRAILER_BYTES: u64 = 32;
/// Fields of a SQLite file's header.
const JOURNAL_MODE: Range<usize> = 18..20;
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
        let blanked = Blanked::new(pages.clone())?;
        for offset in (0..pages.bytes()).step_by(READ_BYTES) {
            bytes.truncate((pages.bytes() - offset).min(READ_BYTES as u64) as usize);
            // Damage raises the alarm, on which the scrub acts.
            blanked.read(offset, &mut bytes)?;
            if offset == 0 {
                // Without a write-ahead log, reading a backup leaves no files beside it.
                bytes[JOURNAL_MODE].fill(1);
            }
            hash.update(&bytes);
            file.write_all(&bytes)?;
        }
        meshrow_store::check_trees(&meshrow_store::fork(pages, &scratch)?)?;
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

impl Directory {
    /// Puts a backup in this empty directory. Like any copy, it joins its fleet as a new member.
    ///
    /// It may also be a directory whose SQLite file is damaged or lost. If its log continues the backup, that
    /// brings back the writes made since.
    pub fn restore(&self, backup: &Path) -> Result<(), Error> {
        recovery::check_usable(self)?;
        let folder = self.scratch_folder()?;
        let staged = folder.path().join(DB);
        let bookmarks = copy_and_check(backup, &staged).map_err(|error| Error::BadBackup {
            path: backup.to_owned(),
            cause: error.to_string(),
        })?;
        let has = |name| self.path().join(name).exists();
        if !has(DB) && !has(identity::FILE) && self.has_log()? {
            // It would bring back the very writes that the operator may want to be rid of.
            return Err(Error::StrayLog(self.log_path()));
        }
        if let Some(why) = self.why_tables_are_lost()? {
            stranded::given_up::by_identity(self, &Default::default())?;
            set_aside::put(self, Files::Both, &why)?;
        }
        let damaged = set_aside::folders(self)?.pop();
        let is_used = self.db_path().exists() || self.has_log()?;
        if is_used && !(damaged.is_some() && recovery::holds_nothing(self)?) {
            return Err(Error::Occupied(self.path().to_owned()));
        }
        let continued = damaged.filter(|folder| continues(&folder.join(LOG), &bookmarks));
        // This seals it, so that no change goes unnoticed before the node starts.
        let mut db = Database::open(&staged)?;
        if continued.is_none() {
            // They may be another node's. This directory's own come back from what it set aside.
            replies::create_table(&mut db)?;
            replies::forget_all(db.connection())?;
        }
        // It is older than what this node may have shown.
        db.set_hidden(true)?;
        db.close()?;
        set_aside::discard_live_files(self)?;
        if let Some(folder) = continued {
            tracing::info!("the log in {} has the writes since the backup", folder.display());
            set_aside::move_files(Files::Log, &folder, self.path())?;
        }
        meshrow_log::move_path(&staged, &self.db_path())?;
        Ok(meshrow_log::sync_dir(self.path())?)
    }

    /// Why the SQLite file is of no use, if it is damaged, or is missing or blank beside a log.
    fn why_tables_are_lost(&self) -> Result<Option<String>, Error> {
        let has_tables = || -> Result<bool, Error> {
            let mut db = Database::open(&self.db_path())?;
            db.check_and_reindex()?;
            Ok(Bookmarks::read(&db)?.is_some())
        };
        match self.db_path().exists().then(has_tables).transpose() {
            Err(Error::Damaged(why)) => Ok(Some(why)),
            Err(error) => Err(error),
            Ok(Some(true)) => Ok(None),
            Ok(_) => Ok(self.has_log()?.then(|| "data.db is missing or empty".into())),
        }
    }

    fn has_log(&self) -> Result<bool, Error> {
        match Log::peek(&self.log_path()).map_err(Error::from) {
            Err(Error::Damaged(_)) => Ok(true),
            log => Ok(log?.is_some()),
        }
    }
}

fn continues(log: &Path, backup: &Bookmarks) -> bool {
    let log = Log::open(log, meshrow_log::Options::default()).ok().flatten();
    log.is_some_and(|(log, _)| {
        log.id() == backup.saved.log_id && log.reader().replay(backup.applied).is_ok()
    })
}

/// Checks a copy of a backup, and cuts its checksum off. The copy has the mode of any new file.
fn copy_and_check(backup: &Path, path: &Path) -> Result<Bookmarks, Box<dyn std::error::Error>> {
    let mut file = File::create_new(path)?;
    io::copy(&mut File::open(backup)?, &mut file)?;
    file.set_len(check_backup(&file)?)?;
    drop(file);
    let db = Database::open_scratch(path)?;
    let bookmarks = Bookmarks::read(&db)?.ok_or("for another SQLite file, use `meshrow import`")?;
    if bookmarks.applied != bookmarks.saved.position {
        return Err("it was copied from a running node, and not made by `meshrow backup`".into());
    }
    meshrow_store::check_trees(db.connection())?;
    Ok(bookmarks)
}
