//! A file that appears only once it is whole, or standard output.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use crate::target::is_standard_stream;

pub enum Destination {
    /// Unlike other output, this fails if its reader leaves early.
    Stream(io::Stdout),
    File {
        path: PathBuf,
        draft: NamedTempFile,
    },
}

fn folder_of(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.parent().unwrap_or(path).to_owned())
}

impl Destination {
    pub fn new(path: &Path, overwrite: bool) -> Result<Self> {
        if is_standard_stream(path) {
            ensure!(
                !io::stdout().is_terminal(),
                "- means standard output, so pipe it or redirect it"
            );
            return Ok(Self::Stream(io::stdout()));
        }
        // The file would take the place of a pipe, a device or a link such as /dev/stdout.
        ensure!(
            path.symlink_metadata().ok().is_none_or(|it| it.is_file()),
            "{} is not an ordinary file: name one, or - for standard output",
            path.display()
        );
        ensure!(overwrite || !path.exists(), "{} exists: pass --overwrite", path.display());
        let draft = folder_of(path).and_then(NamedTempFile::new_in);
        let draft = draft.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self::File { path: path.to_owned(), draft })
    }

    pub fn writer(&mut self) -> &mut dyn Write {
        match self {
            Self::Stream(out) => out,
            Self::File { draft, .. } => draft,
        }
    }

    pub fn finish(self) -> Result<()> {
        let Self::File { path, draft } = self else { return Ok(io::stdout().flush()?) };
        let saved = draft.as_file().sync_all().and_then(|()| Ok(draft.persist(&path)?));
        let saved = saved.and_then(|_| File::open(folder_of(&path)?)?.sync_all());
        saved.with_context(|| format!("cannot write {}", path.display()))
    }
}
