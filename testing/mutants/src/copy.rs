//! The copy of the source that has the bugs in it.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::mutant::{self, Mutant, repository};

const FOLDERS: [&str; 2] = ["crates", "testing"];

pub struct Source {
    pub dir: PathBuf,
}

impl Source {
    /// Each file gets the time of the newest one that it is made from, so that Cargo rebuilds only
    /// what has changed since the last run.
    pub fn copy_with<C>(folder: &str, mutants: &[Mutant<C>]) -> Result<Self> {
        let (dir, planted) = (repository().join("target").join(folder), mutant::planted(mutants)?);
        for folder in FOLDERS {
            fs::create_dir_all(dir.join(folder))?;
            fs::remove_dir_all(dir.join(folder))?;
        }
        let mut cp = Command::new("cp");
        cp.current_dir(repository())
            .args(["-Rp", "Cargo.toml", "Cargo.lock"])
            .args(FOLDERS)
            .arg(&dir);
        ensure!(cp.status()?.success(), "cannot copy the source");
        let mut listed = SystemTime::UNIX_EPOCH;
        for list in mutant::lists(folder)? {
            listed = listed.max(list.metadata()?.modified()?);
        }
        for (path, text) in planted {
            let edited = repository().join(&path).metadata()?.modified()?;
            let mut file = File::create(dir.join(path))?;
            file.write_all(text.as_bytes())?;
            file.set_modified(edited.max(listed))?;
        }
        Ok(Self { dir })
    }

    /// Runs Cargo, and gives the programs with these names that it has built.
    pub fn build<const N: usize>(&self, command: &str, names: [&str; N]) -> Result<[PathBuf; N]> {
        let built = Command::new("cargo")
            .current_dir(&self.dir)
            .args(command.split(' '))
            .args(["--target-dir", "target", "--message-format=json-render-diagnostics"])
            .stderr(Stdio::inherit())
            .output()?;
        ensure!(built.status.success(), "the copy with the bugs in it does not build");
        let messages = serde_json::Deserializer::from_slice(&built.stdout).into_iter();
        let messages: Vec<Value> = messages.collect::<Result<_, _>>()?;
        Ok(names.map(|name| {
            let mut artifacts = messages.iter().filter(|it| it["target"]["name"] == name);
            artifacts.find_map(|it| it["executable"].as_str()).expect("Cargo built it").into()
        }))
    }
}
