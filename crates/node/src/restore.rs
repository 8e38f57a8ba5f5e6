//! Founding a fleet from a backup.

use std::path::Path;

use anyhow::Result;
use meshrow_disk::Directory;

use crate::{Config, init_from_existing, secret};

/// Puts a backup in an empty directory, and founds a new fleet with its tables.
pub fn restore_as_new_fleet(config: &Config, backup: &Path) -> Result<()> {
    Directory::lock(&config.dir)?.restore_to_found(backup)?;
    // The founding ends the restore, so all else comes before it.
    secret::provide(config)?;
    init_from_existing(config)
}
