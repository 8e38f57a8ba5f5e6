//! Puts a backup in a directory, in stages from each of which the same command can go on.
//!
//! The file `restoring` names the stage. No node starts while it is there.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use meshrow_log::Log;
use meshrow_store::Database;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::client::replies;
use crate::directory::backup::check_backup;
use crate::directory::{DB, LOG, identity, if_there};
use crate::recovery::set_aside::{self, Files};
use crate::writer::replica::Bookmarks;
use crate::{Directory, Error, recovery, stranded};

const FILE: &str = "restoring";

/// Its paths start at the directory, and each `backup` is a hash of that file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    /// The directory's own files are as they were.
    Copying,
    SettingAside {
        folder: PathBuf,
    },
    /// No SQLite file or log in the directory is worth keeping.
    Cleared,
    /// The backup is in place. The log in this folder continues it.
    Placed {
        backup: u64,
        log: Option<PathBuf>,
    },
    /// The tables are whole, and may have left their old fleet.
    Founding {
        backup: Option<u64>,
    },
}

impl Directory {
    /// Puts a backup in this empty directory. Like any copy, it joins its fleet as a new member.
    ///
    /// It may also be a directory whose SQLite file is damaged or lost. If its log continues the backup, that
    /// brings back the writes made since.
    pub fn restore(&self, backup: &Path) -> Result<(), Error> {
        self.put_in_place(backup)?;
        self.end_stages()
    }

    /// The same, but the directory is of no use until [it founds a fleet](Self::found_from_existing).
    pub fn restore_to_found(&self, backup: &Path) -> Result<(), Error> {
        match self.stage()? {
            Some(Stage::Founding { backup: Some(own) }) if own == hash(backup)? => Ok(()),
            _ => self.enter(&Stage::Founding { backup: Some(self.put_in_place(backup)?) }),
        }
    }

    /// Refuses a directory that holds half of a restore.
    pub(crate) fn check_finished(&self) -> Result<(), Error> {
        self.stage()?.map_or(Ok(()), |stage| Err(self.unfinished(&stage)))
    }

    /// Whether its tables were about to found a fleet. It refuses any other half of a restore.
    pub(crate) fn is_founding(&self) -> Result<bool, Error> {
        match self.stage()? {
            Some(Stage::Founding { .. }) => Ok(true),
            _ => self.check_finished().map(|()| false),
        }
    }

    pub(crate) fn begin_founding(&self) -> Result<(), Error> {
        self.enter(&Stage::Founding { backup: None })
    }

    pub(crate) fn end_stages(&self) -> Result<(), Error> {
        fs::remove_file(self.path().join(FILE))?;
        Ok(meshrow_log::sync_dir(self.path())?)
    }

    fn stage(&self) -> io::Result<Option<Stage>> {
        let path = self.path().join(FILE);
        let stage = if_there(fs::read(&path))?.map(|json| serde_json::from_slice(&json));
        stage.transpose().map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
    }

    fn enter(&self, stage: &Stage) -> Result<(), Error> {
        let json = serde_json::to_vec(stage).map_err(io::Error::other)?;
        Ok(meshrow_log::replace_file(&self.path().join(FILE), &json)?)
    }

    fn unfinished(&self, stage: &Stage) -> Error {
        let remedy = match stage {
            Stage::Founding { backup: None } => "`meshrow init --from-existing` again",
            Stage::Founding { .. } => "`meshrow restore --new-fleet` again, with the same backup",
            _ => "the same command again: `meshrow restore`, with `--new-fleet` if it had that",
        };
        Error::Unfinished { path: self.path().to_owned(), remedy }
    }

    /// Gives the backup's hash.
    fn put_in_place(&self, backup: &Path) -> Result<u64, Error> {
        let (backup, log) = match self.stage()? {
            Some(Stage::Placed { backup: own, log }) if own == hash(backup)? => (own, log),
            Some(stage @ (Stage::Placed { .. } | Stage::Founding { .. })) => {
                return Err(self.unfinished(&stage));
            }
            stage => self.put_tables(backup, stage)?,
        };
        if let Some(folder) = log.map(|it| self.path().join(it)) {
            tracing::info!("the log in {} has the writes since the backup", folder.display());
            set_aside::move_files(Files::Log, &folder, self.path())?;
        }
        Ok(backup)
    }

    /// Goes on until the backup is [placed](Stage::Placed), and gives that stage's fields.
    fn put_tables(
        &self,
        backup: &Path,
        stage: Option<Stage>,
    ) -> Result<(u64, Option<PathBuf>), Error> {
        let mut damage = None;
        if matches!(stage, None | Some(Stage::Copying)) {
            damage = self.check_free()?;
            self.enter(&Stage::Copying)?;
        } else if matches!(stage, Some(Stage::Cleared)) {
            // The disk may have room for only one copy.
            set_aside::discard_live_files(self)?;
        }
        self.drop_spare_log()?;
        let scratch = self.scratch_folder()?;
        let staged = scratch.path().join(DB);
        let (hash, bookmarks) = match copy_and_check(backup, &staged) {
            Err(error @ Error::BadBackup { .. }) if stage.is_none() => {
                return self.end_stages().and(Err(error));
            }
            other => other?,
        };
        let relative = |folder: &Path| folder.strip_prefix(self.path()).unwrap_or(folder).into();
        if let Some(why) = damage {
            stranded::given_up::by_identity(self, &Default::default())?;
            let folder = set_aside::prepare(self, &why)?;
            self.enter(&Stage::SettingAside { folder: relative(&folder) })?;
            set_aside::move_aside(self, Files::Both, &folder)?;
        } else if let Some(Stage::SettingAside { folder }) = stage {
            set_aside::move_aside(self, Files::Both, &self.path().join(folder))?;
        }
        self.enter(&Stage::Cleared)?;

        let last = set_aside::folders(self)?.pop();
        let log = last.filter(|it| continues(&it.join(LOG), &bookmarks)).map(|it| relative(&it));
        // This imprints it, so that no change goes unnoticed before the node starts.
        let mut db = Database::open(&staged)?;
        if log.is_none() {
            // They may be another node's. This directory's own come back from what it set aside.
            replies::create_table(&mut db)?;
            replies::forget_all(db.connection())?;
        }
        // It is older than what this node may have shown.
        db.set_hidden(true)?;
        db.close()?;
        File::open(&staged)?.sync_all()?;
        set_aside::discard_live_files(self)?;
        meshrow_log::move_path(&staged, &self.db_path())?;
        meshrow_log::sync_dir(self.path())?;
        self.enter(&Stage::Placed { backup: hash, log: log.clone() })?;
        Ok((hash, log))
    }

    /// Refuses a directory that a node can still use. Gives the reason to set its files aside, if any.
    fn check_free(&self) -> Result<Option<String>, Error> {
        recovery::check_usable(self)?;
        let has = |name| self.path().join(name).exists();
        if !has(DB) && !has(identity::FILE) && self.has_log()? {
            // It would bring back the very writes that the operator may want to be rid of.
            return Err(Error::StrayLog(self.log_path()));
        }
        let damage = self.why_tables_are_lost()?;
        let is_used = damage.is_none() && (has(DB) || self.has_log()?);
        if is_used && (set_aside::folders(self)?.is_empty() || !recovery::holds_nothing(self)?) {
            return Err(Error::Occupied(self.path().to_owned()));
        }
        Ok(damage)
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

fn hash(backup: &Path) -> Result<u64, Error> {
    let mut hash = Xxh3::new();
    let read = File::open(backup).and_then(|mut file| io::copy(&mut file, &mut hash));
    read.map(|_| hash.digest()).map_err(|error| unusable(backup, error))
}

fn unusable(backup: &Path, cause: impl ToString) -> Error {
    Error::BadBackup { path: backup.to_owned(), cause: cause.to_string() }
}

/// Also gives the backup's hash. The copy has the mode of any new file.
fn copy_and_check(backup: &Path, copy: &Path) -> Result<(u64, Bookmarks), Error> {
    let mut file = File::create_new(copy)?;
    let copied = File::open(backup).and_then(|mut original| io::copy(&mut original, &mut file));
    copied.map_err(|error| match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            Error::Storage(format!("the directory has no room for the backup: {error}"))
        }
        _ => unusable(backup, error),
    })?;
    Ok((hash(copy)?, check(file, copy).map_err(|error| unusable(backup, error))?))
}

/// Checks a copy of a backup, and cuts its checksum off.
fn check(file: File, path: &Path) -> Result<Bookmarks, Box<dyn std::error::Error>> {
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
