//! The list of bugs, and how they change the source.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// Appended to the `lib.rs` of each crate that has a bug.
const SWITCH: &str = r#"
fn is_planted(name: &str) -> bool {
    static PLANTED: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    PLANTED.get_or_init(|| std::env::var("MESHROW_MUTANT").unwrap_or_default()) == name
}
"#;

/// One table of a list of bugs.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant<C> {
    /// The table's name.
    #[serde(skip)]
    pub name: String,
    /// The file's name, without `.toml`.
    #[serde(skip)]
    pub area: String,
    #[serde(flatten)]
    edit: Edit,
    /// Further edits, such as those that take out a second guard.
    #[serde(default)]
    also: Vec<Edit>,
    pub caught_by: C,
    /// Whether the checker often misses it on a busy machine, and so may try more seeds.
    #[serde(default)]
    pub is_elusive: bool,
}

#[derive(Deserialize)]
struct Edit {
    /// The default is `core`.
    #[serde(rename = "crate")]
    krate: Option<String>,
    /// A file under the crate's `src`.
    file: PathBuf,
    /// An expression. Its first occurrence in the file is replaced.
    replace: String,
    with: String,
}

impl<C> Mutant<C> {
    pub fn answers_to(&self, name: &str) -> bool {
        self.name == name || self.area == name
    }
}

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub fn lists(folder: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(folder))?;
    let mut paths = entries.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

pub fn all<C: DeserializeOwned>(folder: &str) -> Result<Vec<Mutant<C>>> {
    let mut all: Vec<Mutant<C>> = Vec::new();
    for path in lists(folder)? {
        let area = path.file_stem().unwrap_or_default().to_string_lossy();
        let list: BTreeMap<String, Mutant<C>> = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| format!("cannot read {folder}/{area}.toml"))?;
        for (name, mutant) in list {
            ensure!(all.iter().all(|it| it.name != name), "two bugs are called {name}");
            all.push(Mutant { name, area: area.to_string(), ..mutant });
        }
    }
    Ok(all)
}

/// The text of each file that the mutants change, by its path in the repository.
pub fn planted<C>(mutants: &[Mutant<C>]) -> Result<BTreeMap<PathBuf, String>> {
    let read = |path: &PathBuf| fs::read_to_string(repository().join(path)).unwrap_or_default();
    let with_switch = |lib: &PathBuf| format!("#![allow(warnings)]\n{}{SWITCH}", read(lib));
    let (mut files, mut stale) = (BTreeMap::new(), Vec::new());
    let edits =
        mutants.iter().flat_map(|it| it.also.iter().chain([&it.edit]).map(move |edit| (it, edit)));
    let edits = edits.enumerate();
    for (number, (Mutant { name, area, .. }, Edit { krate, file, replace, .. })) in edits.clone() {
        let src = PathBuf::from_iter(["crates", krate.as_deref().unwrap_or("core"), "src"]);
        files.entry(src.join("lib.rs")).or_insert_with_key(with_switch);
        let source = files.entry(src.join(file)).or_insert_with_key(read);
        if !source.contains(replace) {
            stale.push(format!("{name} of {area}.toml: no `{replace}` in {}", file.display()));
        }
        let switched =
            format!("(if crate::is_planted({name:?}) {{ «{number}» }} else {{ {replace} }})");
        *source = source.replacen(replace, &switched, 1);
    }
    ensure!(stale.is_empty(), "these bugs no longer apply:\n{}", stale.join("\n"));
    // Only now, so that no bug is planted inside another.
    for source in files.values_mut() {
        for (number, (_, Edit { with, .. })) in edits.clone() {
            *source = source.replace(&format!("«{number}»"), with);
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Catcher;
    use crate::check::Programs;
    use crate::checker::Checker;

    fn still_apply<C: Catcher>() -> Result<()> {
        planted(&all::<C::Check>(C::FOLDER)?).map(drop)
    }

    #[test]
    fn every_mutant_still_applies() -> Result<()> {
        still_apply::<Programs>().and(still_apply::<Checker>())
    }
}
