//! The secret that a node keeps in its directory when none is given to it, and its own key.

use std::collections::HashSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use meshrow_net::{Key, Secret};

use crate::config::Config;
use crate::text_file::read_text;

/// Whoever records one handshake can test guesses at leisure.
const LEAST_CHARACTERS: usize = 16;
/// A line with fewer different ones is a rule or a placeholder.
const LEAST_LETTERS: usize = 5;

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

/// One secret on each line. A comment or a heading is none, since anybody could guess it.
pub(crate) fn parse(text: &str) -> Result<Vec<Secret>> {
    let lines = text.trim_start_matches('\u{feff}').split(['\n', '\r']).map(str::trim);
    let lines = (1..).zip(lines.filter(|line| !line.is_empty() && !line.starts_with('#')));
    let mut secrets = Vec::new();
    for (number, line) in lines {
        if let Some(flaw) = flaw(line) {
            bail!(
                "fleet secret {number} {flaw}: make one with `openssl rand -hex 32`, and start \
                 each comment with #"
            );
        }
        secrets.push(line);
    }
    ensure!(
        !secrets.is_empty(),
        "there is no fleet secret: a line that starts with # is a comment"
    );
    Ok(Secret::list(&secrets.join("\n"))?)
}

fn flaw(line: &str) -> Option<String> {
    let letters: HashSet<_> = line.chars().filter(|it| it.is_alphanumeric()).collect();
    let is_remark = !line.starts_with(char::is_alphanumeric) && line.contains(char::is_whitespace)
        || line.starts_with('[') && line.ends_with(']')
        || line.ends_with(':');
    if line.chars().count() < LEAST_CHARACTERS {
        Some(format!("needs at least {LEAST_CHARACTERS} characters"))
    } else if letters.len() < LEAST_LETTERS {
        Some(format!("needs at least {LEAST_LETTERS} different letters or digits"))
    } else {
        is_remark.then(|| "looks like a comment or a heading".into())
    }
}

/// A new secret, unless the node has one.
pub(crate) fn invent(config: &Config) -> Result<Option<String>> {
    let has_one = config.secret.is_some() || path(config).exists();
    Ok((!has_one).then(Secret::generate_text).transpose()?)
}

/// Writes an invented secret to the directory.
pub(crate) fn keep(config: &Config, secret: &str) -> Result<()> {
    let (path, text) = (path(config), format!("{secret}\n"));
    save(config, &path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a new secret to the directory, unless the node has one.
pub(crate) fn provide(config: &Config) -> Result<()> {
    invent(config)?.map_or(Ok(()), |secret| keep(config, &secret))
}

/// The directory's key, which is made at the first start. A full disk does not stop a start.
///
/// A directory that starts under another name and at another address is taken for a copy, and gets
/// a key of its own. Otherwise evicting one of the two would shut out both.
pub(crate) fn own_key(config: &Config) -> Result<Key> {
    let path = config.dir.join("key");
    let address = config.advertise.unwrap_or(config.peer.into());
    let saved = fs::read(&path).unwrap_or_default();
    let is_own = |owner: &[u8]| {
        let owner = str::from_utf8(owner).ok().and_then(|it| it.split_once('\n'));
        owner.is_some_and(|(name, at)| {
            name == config.name || at == address.to_string() && address.port() != 0
        })
    };
    let key = match saved.split_first_chunk() {
        Some((key, owner)) if is_own(owner) => Key(*key),
        _ => Key::generate()?,
    };
    let bytes = [&key.0[..], format!("{}\n{address}", config.name).as_bytes()].concat();
    if bytes != saved
        && let Err(error) = save(config, &path, &bytes)
    {
        tracing::warn!(%error, path = %path.display(), "cannot save this node's key");
    }
    Ok(key)
}

/// Writes a file whole, for its owner alone.
fn save(config: &Config, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(&config.dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_are_not_secrets_and_a_short_line_is_refused() {
        let file = "\u{feff}# The secret of the fleet\r\n#\r\n\r\n0123456789abcdef#\r\n";
        assert_eq!(parse(file).unwrap().len(), 1);
        for text in
            ["hunter2", "0123456789abcdef\nold", "# The secret of the fleet", "#0123456789abcdef"]
        {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn no_rule_heading_or_disabled_line_becomes_a_secret() {
        let count = |line: &str| parse(&format!("{line}\n0123456789abcdef")).map(|it| it.len());
        for comment in
            [&"#".repeat(40), "#fedcba9876543210", "## The fleet's secret", "#\tRotated in May"]
        {
            assert_eq!(count(comment).unwrap(), 1, "{comment}");
        }
        for line in [
            &"=".repeat(40),
            &"x".repeat(40),
            "// The fleet's secret",
            "; The fleet's secret",
            "-----BEGIN SECRET-----",
            "[production-fleet]",
            "The fleet's secret:",
        ] {
            assert!(count(line).is_err(), "{line}");
        }
        assert_eq!(count("//8+base64/may/start/so=").unwrap(), 2);
    }
}
