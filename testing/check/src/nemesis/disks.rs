//! Old disks: a data directory as it once was, and the two ways in which it can come back.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Result;

pub struct Image {
    /// By relative path, parents first. `None` is a directory.
    entries: BTreeMap<PathBuf, Option<Vec<u8>>>,
    taken: Instant,
}

impl Image {
    pub fn take(dir: &Path) -> Result<Image> {
        let mut entries = BTreeMap::new();
        for path in walk(dir)? {
            let bytes = if path.is_dir() { None } else { Some(fs::read(&path)?) };
            entries.insert(path.strip_prefix(dir)?.to_owned(), bytes);
        }
        Ok(Image { entries, taken: Instant::now() })
    }

    pub fn age(&self) -> Duration {
        self.taken.elapsed()
    }

    /// As a restore from a backup does: every file is a new one.
    pub fn copy_to(&self, dir: &Path) -> Result<()> {
        // Made beside the old files, so that none can take over an old one's inode.
        let staged = dir.with_extension("restored");
        fs::create_dir(&staged)?;
        self.roll_back(&staged)?;
        fs::remove_dir_all(dir)?;
        Ok(fs::rename(staged, dir)?)
    }

    /// As a virtual machine's snapshot does: files keep their identity, and hold their old bytes.
    pub fn roll_back(&self, dir: &Path) -> Result<()> {
        for path in walk(dir)?.into_iter().rev() {
            if !self.entries.contains_key(path.strip_prefix(dir)?) {
                if path.is_dir() { fs::remove_dir(path)? } else { fs::remove_file(path)? }
            }
        }
        for (path, bytes) in &self.entries {
            match bytes {
                Some(bytes) => fs::write(dir.join(path), bytes)?,
                None => fs::create_dir_all(dir.join(path))?,
            }
        }
        Ok(())
    }
}

/// Everything under a directory, parents first.
pub fn walk(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        paths.push(path.clone());
        if path.is_dir() {
            paths.extend(walk(&path)?);
        }
    }
    Ok(paths)
}
