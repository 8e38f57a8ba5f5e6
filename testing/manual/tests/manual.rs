//! Whatever the repository's pages point to must exist.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

/// The folders with files of ours. The others hold what builds and runs leave behind.
const FOLDERS: [&str; 8] =
    [".ci", "crates", "deploy", "docs", "examples", "experiments", "journal", "testing"];

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let pages: HashMap<_, _> =
        all_files().filter(has_extension("md")).map(|it| (it.clone(), Page::read(&it))).collect();
    assert!(pages.contains_key(&root().join("docs/concepts.md")));
    let mut broken = Vec::new();
    for (path, page) in &pages {
        for link in &page.links {
            let is_sound = match (target(path, link), link.split_once('#')) {
                (Some(file), Some((_, anchor))) => {
                    pages.get(&file).is_some_and(|page| page.anchors.iter().any(|it| it == anchor))
                }
                (file, _) => file.is_some(),
            };
            if !is_sound {
                broken.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_that_a_comment_or_a_message_names_exists() {
    let mut missing = Vec::new();
    for path in all_files().filter(|it| !has_extension("md")(it) && !has_extension("patch")(it)) {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
        for word in text.split(|it: char| !it.is_alphanumeric() && !"/-_.".contains(it)) {
            let name = word.trim_start_matches("../").trim_end_matches('.');
            let is_ours = name.starts_with("docs/") || name.starts_with("journal/");
            if is_ours && name.ends_with(".md") && !root().join(name).exists() {
                missing.push(format!("{}: {name}", path.display()));
            }
        }
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_contents_list_every_page() {
    assert_lists("docs/README.md", files_in("docs", usize::MAX).filter(has_extension("md")));
}

#[test]
fn the_journals_index_lists_every_entry() {
    assert_lists("journal/README.md", files_in("journal", 1).filter(has_extension("md")));
}

#[test]
#[ignore = "needs git, and the repository's history"]
fn every_experiments_patch_applies_to_the_commit_that_the_index_names() {
    let folder = root().join("experiments");
    let index = fs::read_to_string(folder.join("README.md")).unwrap();
    let scratch = tempfile::tempdir().unwrap();
    let git = |args: &[&str]| {
        let mut git = Command::new("git");
        git.args(args).current_dir(root()).env("GIT_INDEX_FILE", scratch.path().join("index"));
        assert!(git.status().unwrap().success(), "git {}", args.join(" "));
    };
    let patches: Vec<_> =
        files_in("experiments", usize::MAX).filter(has_extension("patch")).collect();
    assert!(!patches.is_empty());
    for patch in patches {
        let name = patch.strip_prefix(&folder).unwrap().display();
        let Some((_, next_cell)) = index.split_once(&format!("]({name}) | ")) else {
            panic!("experiments/README.md needs a row with the commit that {name} applies to");
        };
        let commit = next_cell.split(' ').next().unwrap();
        git(&["merge-base", "--is-ancestor", commit, "HEAD"]);
        git(&["read-tree", commit]);
        git(&["apply", "--cached", "--check", patch.to_str().unwrap()]);
    }
}

#[derive(Default)]
struct Page {
    /// Those that stay inside the repository.
    links: Vec<String>,
    anchors: Vec<String>,
}

impl Page {
    fn read(path: &Path) -> Self {
        let text = fs::read_to_string(path).unwrap();
        let mut page = Self::default();
        let mut heading = String::new();
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. })
                    if !dest_url.contains("://") =>
                {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::Text(text) | Event::Code(text) => heading.push_str(&text),
                Event::End(TagEnd::Heading(_)) => page.anchors.push(anchor(&heading)),
                _ => {}
            }
        }
        page
    }
}

/// As GitHub spells it.
fn anchor(heading: &str) -> String {
    let mut anchor = heading.to_lowercase().replace(' ', "-");
    anchor.retain(|it| it.is_alphanumeric() || "-_".contains(it));
    anchor
}

/// The file that a link on `page` leads to, if that exists.
fn target(page: &Path, link: &str) -> Option<PathBuf> {
    match link.split('#').next()? {
        "" => Some(page.to_owned()),
        file => page.parent()?.join(file).canonicalize().ok(),
    }
}

fn assert_lists(index: &str, files: impl Iterator<Item = PathBuf>) {
    let path = root().join(index);
    let listed: Vec<_> =
        Page::read(&path).links.iter().filter_map(|it| target(&path, it)).collect();
    let missing: Vec<_> = files.filter(|it| *it != path && !listed.contains(it)).collect();
    assert!(missing.is_empty(), "{index} lacks {missing:#?}");
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

fn all_files() -> impl Iterator<Item = PathBuf> {
    files_in("", 1).chain(FOLDERS.into_iter().flat_map(|it| files_in(it, usize::MAX)))
}

fn files_in(folder: &str, depth: usize) -> impl Iterator<Item = PathBuf> {
    WalkDir::new(root().join(folder))
        .max_depth(depth)
        .into_iter()
        .filter_entry(|it| it.file_name() != "target" && it.file_name() != "node_modules")
        .map(Result::unwrap)
        .filter(|it| it.file_type().is_file())
        .map(walkdir::DirEntry::into_path)
}

fn has_extension(extension: &str) -> impl Fn(&PathBuf) -> bool {
    move |path| path.extension().is_some_and(|it| it == extension)
}
