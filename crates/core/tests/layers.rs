//! Keeps import cycles out of this crate: a module may import only those that are listed before it.

use std::fs;
use std::path::{Path, PathBuf};

const CORE: &str = "ids lane lease mapped state sorted_map threshold timeline token bundle control rows txn overlay \
                    fleet_state follow reservation author preview writer transfer replica consensus term wire engine";
const ENGINE: &str = "io node timers delivery sync acks admin term_relay terms startup summaries frames \
                      commits settle chores lifecycle calls";

#[test]
fn no_module_imports_one_above_it() {
    check(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), "crate::", CORE);
}

#[test]
fn no_part_of_the_engine_imports_one_above_it() {
    check(&engine(), "crate::engine::", ENGINE);
}

#[test]
fn no_folder_of_the_engine_reaches_the_whole_engine() {
    for file in entries(&engine()).iter().filter(|it| it.is_dir()).flat_map(|it| files(it)) {
        assert!(!words(&code(&file)).any(|it| it == "Engine"), "{} uses Engine", file.display());
    }
}

fn engine() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src/engine")
}

/// `prefix` is the path by which code names the modules of `folder`.
fn check(folder: &Path, prefix: &str, layers: &str) {
    for entry in entries(folder) {
        let name = entry.file_stem().unwrap().to_str().unwrap();
        if ["lib", "mod"].contains(&name) {
            continue;
        }
        let from_here = Vec::from_iter(layers.split(' ').skip_while(|it| *it != name));
        assert!(!from_here.is_empty(), "give {name} its place in the list");
        for file in files(&entry) {
            let depth = file.strip_prefix(folder).unwrap().iter().count();
            let upwards = "super::".repeat(depth - usize::from(file.ends_with("mod.rs")));
            let code = code(&file).replace(&upwards, prefix);
            for path in code.split(prefix).skip(1) {
                let count = if path.starts_with('{') { usize::MAX } else { 1 };
                for used in words(path.split(';').next().unwrap()).take(count) {
                    assert!(!from_here[1..].contains(&used), "{} imports {used}", file.display());
                }
            }
        }
    }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect()
}

/// The source files at or under `path`, without those of tests.
fn files(path: &Path) -> Vec<PathBuf> {
    if path.file_stem().is_some_and(|it| it == "tests") {
        Vec::new()
    } else if path.is_dir() {
        entries(path).iter().flat_map(|it| files(it)).collect()
    } else {
        vec![path.to_owned()]
    }
}

/// A file's text, without its comments and its tests.
fn code(file: &Path) -> String {
    let text = fs::read_to_string(file).unwrap();
    let lines = text.lines().take_while(|it| *it != "mod tests {");
    Vec::from_iter(lines.filter(|it| !it.trim_start().starts_with("//"))).join("\n")
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|it: char| !it.is_alphanumeric() && it != '_')
}
