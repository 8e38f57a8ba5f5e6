//! The secret that a node keeps in its directory when none is given to it.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use meshrow_net::Secret;

use crate::config::{Config, read_text};

pub(crate) fn path(config: &Config) -> PathBuf {
    config.dir.join("secret")
}

/// The secrets that were given, or else the directory's.
pub(crate) fn load(config: &Config) -> Result<Vec<Secret>> {
    if let Some(text) = &config.secret {
        return Ok(Secret::list(text)?);
    }
    let path = path(config);
    ensure!(
        path.exists(),
        "this node needs its fleet's secret: give --secret-file or --secret \
         (a fleet founded without one has it in the file `secret` in its first node's directory)"
    );
    Secret::list(&read_text(&path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// Writes a new secret to the directory, unless the node has one.
pub(crate) fn provide(config: &Config) -> Result<()> {
    let path = path(config);
    if config.secret.is_some() || path.exists() {
        return Ok(());
    }
    let write = || {
        let draft = path.with_extension("new");
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        writeln!(file, "{}", Secret::generate_text()?)?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        File::open(&config.dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
