//! A fleet that runs two releases.

use std::path::{Path, PathBuf};
use std::time::Duration;

use meshrow_core::fleet_state::FORMAT;
use meshrow_fleet::{Fleet, Options, Verb};

use crate::harness::{BINARY, Http, ITEMS, eventually};

pub fn previous() -> PathBuf {
    std::env::var_os("MESHROW_PREVIOUS").expect("MESHROW_PREVIOUS is not set").into()
}

/// The format of a fleet that the previous release has founded.
pub const PREVIOUS_FORMAT: u32 = FORMAT - 1;

pub fn point(link: &Path, program: &Path) {
    let _ = std::fs::remove_file(link);
    std::os::unix::fs::symlink(program.canonicalize().unwrap(), link).unwrap();
}

/// A fleet whose nodes can each be started with another program.
pub struct Mixed {
    pub fleet: Fleet,
    pub nodes: Vec<Http>,
    program: PathBuf,
    _dir: tempfile::TempDir,
}

impl Mixed {
    /// It runs the previous release. It has the table `items`, and all the voters that it can have.
    pub fn up(size: usize, regions: usize) -> Self {
        Self::of_program(&previous(), size, regions)
    }

    pub fn of_program(release: &Path, size: usize, regions: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("meshrow");
        point(&program, release);
        let options = Options::new(&program, dir.path().join("fleet")).size(size, regions);
        let fleet = Fleet::up(options).unwrap();
        let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|it| Http::new(&it.http)).collect();
        let token = nodes[0].migrate(ITEMS).token();
        for node in &nodes {
            node.rows_after(&token, "SELECT * FROM items");
            await_voters(node, size.min(7));
        }
        Self { fleet, nodes, program, _dir: dir }
    }

    pub fn restart(&self, index: usize, binary: impl AsRef<Path>) {
        point(&self.program, binary.as_ref());
        let name = format!("n{index}");
        self.fleet.stop(&name).and_then(|_| self.fleet.start(&name)).unwrap();
        self.nodes[index].await_health();
    }

    /// Does not wait for the node.
    pub fn launch(&self, index: usize, binary: impl AsRef<Path>) {
        point(&self.program, binary.as_ref());
        self.fleet.run(Verb::Start { names: format!("n{index}"), wait: Duration::ZERO }).unwrap();
    }

    pub fn kill_and_upgrade(&self, indexes: &[usize]) {
        for index in indexes {
            self.fleet.kill(&format!("n{index}")).unwrap();
            self.launch(*index, BINARY);
        }
        indexes.iter().for_each(|index| self.nodes[*index].await_health());
    }

    /// Kills these nodes, and removes their marks as a boot does.
    pub fn cut_power(&self, indexes: &[usize]) {
        let members = Vec::from_iter(indexes.iter().map(|it| self.nodes[*it].status()));
        let names = Vec::from_iter(indexes.iter().map(|index| format!("n{index}")));
        self.fleet.kill(&names.join(",")).unwrap();
        let user = rustix::process::geteuid().as_raw();
        for member in members.iter().map(|it| it["member"].as_str().unwrap()) {
            std::fs::remove_file(format!("/dev/shm/meshrow-{user}-{member}")).unwrap();
        }
    }

    /// Does not wait for the node.
    pub fn wipe(&self, index: usize, binary: impl AsRef<Path>) {
        point(&self.program, binary.as_ref());
        let (names, wait) = (format!("n{index}"), Some(Duration::ZERO));
        self.fleet.run(Verb::Wipe { names, wait }).unwrap();
    }
}

pub fn await_voters(node: &Http, count: usize) {
    eventually("all seats are taken", || {
        node.members().iter().filter(|it| it["voter"] == true).count() == count
    });
}

pub fn await_new_format(nodes: &[Http]) {
    for node in nodes {
        eventually("the fleet writes the new format", || node.status()["format"] == FORMAT);
    }
}

pub fn await_warning(node: &Http, words: &str) {
    eventually("it warns", || node.status()["warnings"].to_string().contains(words));
}
