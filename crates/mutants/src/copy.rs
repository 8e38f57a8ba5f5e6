//! The copy of the source that has the bugs in it.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::check::Programs;
use crate::mutant::{self, Mutant, repository};

pub fn build(mutants: &[Mutant]) -> Result<Programs> {
    let copy = repository().join("target/mutants");
    write(&copy, mutants)?;
    let built = Command::new("cargo")
        .current_dir(&copy)
        .args(["test", "--no-run", "-p", "meshrow-core", "-p", "meshrow-sim"])
        .args(["--lib", "--test", "sim", "--target-dir", "target"])
        .arg("--message-format=json-render-diagnostics")
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(built.status.success(), "the copy with the bugs in it does not build");
    let messages = serde_json::Deserializer::from_slice(&built.stdout).into_iter();
    let messages: Vec<Value> = messages.collect::<Result<_, _>>()?;
    let program = |name: &str| {
        let mut artifacts = messages.iter().filter(|it| it["target"]["name"] == name);
        let path = artifacts.find_map(|it| it["executable"].as_str());
        path.map(PathBuf::from).with_context(|| format!("Cargo built no {name}"))
    };
    Ok(Programs {
        core: program("meshrow_core")?,
        sim: program("sim")?,
        sweep: program("meshrow-sim")?,
    })
}

/// Each file gets the time of the newest one that it is made from, so that Cargo rebuilds only
/// what has changed since the last run.
fn write(copy: &Path, mutants: &[Mutant]) -> Result<()> {
    let planted = mutant::planted(mutants)?;
    fs::create_dir_all(copy.join("crates"))?;
    fs::remove_dir_all(copy.join("crates"))?;
    let mut cp = Command::new("cp");
    cp.current_dir(repository()).args(["-Rp", "Cargo.toml", "Cargo.lock", "crates"]).arg(copy);
    ensure!(cp.status()?.success(), "cannot copy the source");
    let mut listed = SystemTime::UNIX_EPOCH;
    for list in mutant::lists()? {
        listed = listed.max(list.metadata()?.modified()?);
    }
    for (path, text) in planted {
        let edited = repository().join(&path).metadata()?.modified()?;
        let mut file = File::create(copy.join(path))?;
        file.write_all(text.as_bytes())?;
        file.set_modified(edited.max(listed))?;
    }
    Ok(())
}
