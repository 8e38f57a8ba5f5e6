//! Reads the text files that an operator writes.

use std::path::Path;

use anyhow::{Context, Result};

/// Reads a text file without the byte order mark that some editors add.
pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
