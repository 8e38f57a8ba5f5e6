//! The secret that a node keeps in its directory when none is given to it.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use meshrow_net::Secret;

use crate::config::{Config, read_text};

/// Whoever records one handshake can test guesses at leisure.
const LEAST_CHARACTERS: usize = 16;

pub(crate) fn path(config: &Config) -> PathBuf {
    config.dir.join("secret")
}

/// The secrets that were given, or else the directory's.
pub(crate) fn load(config: &Config) -> Result<Vec<Secret>> {
    if let Some(text) = &config.secret {
        return parse(text);
    }
    let path = path(config);
    ensure!(
        path.exists(),
        "this node needs its fleet's secret: give --secret-file or --secret \
         (a fleet founded without one has it in the file `secret` in its first node's directory)"
    );
    parse(&read_text(&path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// One secret on each line. A comment is none, since anybody could guess it.
fn parse(text: &str) -> Result<Vec<Secret>> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let is_comment = |line: &str| line == "#" || line.starts_with("# ");
    let lines: Vec<_> = lines.filter(|line| !line.is_empty() && !is_comment(line)).collect();
    ensure!(
        lines.iter().all(|line| line.chars().count() >= LEAST_CHARACTERS),
        "a fleet secret needs at least {LEAST_CHARACTERS} characters: \
         make one with `openssl rand -hex 32`"
    );
    Ok(Secret::list(&lines.join("\n"))?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_are_not_secrets_and_a_short_line_is_refused() {
        let file = "\u{feff}# The secret of the fleet\r\n#\r\n\r\n#0123456789abcdef\r\n";
        assert_eq!(parse(file).unwrap().len(), 1);
        for text in ["hunter2", "0123456789abcdef\nold", "# The secret of the fleet"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
