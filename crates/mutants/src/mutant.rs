//! The list of bugs, and how they change the source.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::check::Check;

/// Appended to the protocol's `lib.rs`.
const SWITCH: &str = r#"
fn is_planted(name: &str) -> bool {
    static PLANTED: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    PLANTED.get_or_init(|| std::env::var("MESHROW_MUTANT").unwrap_or_default()) == name
}
"#;

/// One table of a file in `bugs/`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    /// The table's name.
    #[serde(skip)]
    pub name: String,
    /// The file's name, without `.toml`.
    #[serde(skip)]
    pub area: String,
    /// A file under `crates/core/src`.
    file: PathBuf,
    /// An expression. Its first occurrence in the file is replaced.
    replace: String,
    with: String,
    pub caught_by: Check,
}

impl Mutant {
    pub fn answers_to(&self, name: &str) -> bool {
        self.name == name || self.area == name
    }
}

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub fn lists() -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("bugs"))?;
    let mut paths = entries.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

pub fn all() -> Result<Vec<Mutant>> {
    let mut all: Vec<Mutant> = Vec::new();
    for path in lists()? {
        let area = path.file_stem().unwrap_or_default().to_string_lossy();
        let list: BTreeMap<String, Mutant> = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| format!("cannot read bugs/{area}.toml"))?;
        for (name, mutant) in list {
            ensure!(all.iter().all(|it| it.name != name), "two bugs are called {name}");
            all.push(Mutant { name, area: area.to_string(), ..mutant });
        }
    }
    Ok(all)
}

/// The text of each file that the mutants change, by its path in the repository.
pub fn planted(mutants: &[Mutant]) -> Result<BTreeMap<PathBuf, String>> {
    let core = Path::new("crates/core/src");
    let read = |path: &PathBuf| fs::read_to_string(repository().join(path)).unwrap_or_default();
    let (mut files, mut stale) = (BTreeMap::new(), Vec::new());
    for Mutant { name, area, file, replace, with, .. } in mutants {
        let source = files.entry(core.join(file)).or_insert_with_key(read);
        if !source.contains(replace) {
            stale.push(format!("{name} of bugs/{area}.toml: no `{replace}` in {}", file.display()));
        }
        let switched =
            format!("(if crate::is_planted({name:?}) {{ {with} }} else {{ {replace} }})");
        *source = source.replacen(replace, &switched, 1);
    }
    ensure!(stale.is_empty(), "these bugs no longer apply:\n{}", stale.join("\n"));
    let lib = files.entry(core.join("lib.rs")).or_insert_with_key(read);
    *lib = format!("#![allow(warnings)]\n{lib}{SWITCH}");
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_applies() -> Result<()> {
        planted(&all()?).map(drop)
    }
}
