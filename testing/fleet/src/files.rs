//! What lies in a fleet's directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use meshrow_net::Secret;

#[derive(Debug, Clone)]
pub(crate) struct Files {
    pub dir: PathBuf,
}

impl Files {
    pub fn new(dir: &Path) -> Result<Files> {
        Ok(Files {
            dir: std::path::absolute(dir).context("the fleet's directory is not a usable path")?,
        })
    }

    pub fn manifest(&self) -> PathBuf {
        self.dir.join("fleet.json")
    }

    pub fn layout(&self) -> PathBuf {
        self.dir.join("layout.json")
    }

    pub fn links(&self) -> PathBuf {
        self.dir.join("links.toml")
    }

    pub fn secret(&self) -> PathBuf {
        self.dir.join("secret")
    }

    pub fn data(&self, node: &str) -> PathBuf {
        let (_, mount) = own_disk(&self.dir, node);
        if mount.exists() { mount.join(node) } else { self.dir.join(node) }
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.dir.join("logs").join(format!("{node}.log"))
    }

    /// Creates the directory and locks it for as long as the returned file is open.
    pub fn claim(&self) -> Result<File> {
        let cannot = || format!("cannot use {} as a fleet's directory", self.dir.display());
        fs::create_dir_all(self.dir.join("logs")).with_context(cannot)?;
        let lock = File::open(&self.dir).with_context(cannot)?;
        // A supervisor that was just killed takes a moment to let go.
        for _ in 0..20 {
            match lock.try_lock() {
                Ok(()) => return Ok(lock),
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(25)),
                Err(TryLockError::Error(error)) => return Err(error).with_context(cannot),
            }
        }
        bail!(
            "a fleet is already running in {}; stop it, or give another --dir",
            self.dir.display()
        )
    }

    pub fn ensure_secret(&self) -> Result<()> {
        if self.secret().exists() {
            Ok(())
        } else {
            replace(&self.secret(), &(Secret::generate_text()? + "\n"))
        }
    }

    pub fn has_data(&self, node: &str) -> bool {
        fs::read_dir(self.data(node)).is_ok_and(|mut entries| entries.next().is_some())
    }

    pub fn empty(&self, node: &str) -> Result<()> {
        let data = self.data(node);
        if_present(fs::remove_dir_all(&data))
            .and_then(|_| fs::create_dir(&data))
            .with_context(|| format!("cannot empty {}", data.display()))
    }
}

/// A folder for a node's own disk, and where in it to mount that. If the second exists, the node's data go there.
pub fn own_disk(fleet: &Path, node: &str) -> (PathBuf, PathBuf) {
    let dir = fleet.join("disks").join(node);
    (dir.clone(), dir.join("volume"))
}

/// Replaces a file in one step, so that no reader sees part of it. Only the owner can read it.
pub(crate) fn replace(path: &Path, text: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        file.write_all(text.as_bytes())?;
        file.persist(path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read_if_present(path: &Path) -> Result<Option<String>> {
    if_present(fs::read_to_string(path)).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
