//! Stopped fleets that earlier releases wrote, made by `fixtures/make`.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meshrow_core::ids::{FleetId, MemberId};
use meshrow_fleet::{Fleet, Options, Verb};
use serde_json::{Value, json};

use crate::harness::{BINARY, Http};
use crate::mixed::point;

/// Those of each fixture that is named `fleet-…`.
pub const VOTERS: &str = "n0,n1,n2,n3,n4,n5,n6";

/// Its machines have lost power since they last ran.
pub struct Released {
    dir: tempfile::TempDir,
    /// Its fleet and members, as the names of their marks have them.
    ids: Vec<String>,
    /// Each run of a fixture has the same ports and marks, so they take turns.
    _turn: File,
}

impl Released {
    pub fn unpack(name: &str) -> Self {
        let turn = File::create(format!("/dev/shm/meshrow-fixture-{name}")).unwrap();
        turn.lock().unwrap();
        let packed =
            format!("{}/tests/upgrade/fixtures/{name}.tar.zst", env!("CARGO_MANIFEST_DIR"));
        let (packed, dir) = (File::open(packed).unwrap(), tempfile::tempdir().unwrap());
        tar::Archive::new(zstd::Decoder::new(packed).unwrap()).unpack(&dir).unwrap();
        let mut this = Self { dir, ids: Vec::new(), _turn: turn };
        for node in this.directories() {
            let identity = pass_for_original(&node);
            let fleet: FleetId = serde_json::from_value(identity["fleet"].clone()).unwrap();
            let member: MemberId = serde_json::from_value(identity["member"].clone()).unwrap();
            this.ids.extend([fleet.to_string(), member.to_string()]);
        }
        this.remove_marks();
        this
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn has_member(&self, id: &Value) -> bool {
        self.ids.iter().any(|it| id == it)
    }

    fn directories(&self) -> Vec<PathBuf> {
        (0..).map(|at| self.path(&format!("n{at}"))).take_while(|it| it.exists()).collect()
    }

    /// Starts no node. The fleet has a place for a node with each directory.
    pub fn prepare(&self, node_args: &[&str]) -> (Fleet, Vec<Http>) {
        let mut options =
            Options::new(self.path("meshrow"), self.dir.path()).size(self.directories().len(), 1);
        options.port = Some(fs::read_to_string(self.path("port")).unwrap().trim().parse().unwrap());
        options.node_args = node_args.iter().map(|&arg| arg.into()).collect();
        point(&self.path("meshrow"), BINARY.as_ref());
        // A fleet takes directories only with a layout that names them.
        let empty = tempfile::tempdir().unwrap();
        drop(Fleet::prepare(Options { dir: empty.path().into(), ..options.clone() }).unwrap());
        fs::copy(empty.path().join("layout.json"), self.path("layout.json")).unwrap();
        let fleet = Fleet::prepare(options).unwrap();
        let nodes = fleet.nodes().unwrap().iter().map(|it| Http::new(&it.http)).collect();
        (fleet, nodes)
    }

    /// Does not wait for the nodes. Whatever is started later runs that program too.
    pub fn launch(&self, fleet: &Fleet, names: &str, program: impl AsRef<Path>) {
        point(&self.path("meshrow"), program.as_ref());
        fleet.run(Verb::Start { names: names.into(), wait: Duration::ZERO }).unwrap();
    }

    /// Starts every node on this release.
    pub fn start(&self) -> (Fleet, Vec<Http>) {
        let (fleet, nodes) = self.prepare(&[]);
        fleet.bring_up().unwrap();
        (fleet, nodes)
    }

    fn remove_marks(&self) {
        for file in fs::read_dir("/dev/shm").unwrap().flatten() {
            if self.ids.iter().any(|id| file.file_name().to_string_lossy().contains(id)) {
                fs::remove_file(file.path()).unwrap();
            }
        }
    }
}

impl Drop for Released {
    fn drop(&mut self) {
        self.remove_marks();
    }
}

/// An identity file names its own inode, so that a node knows a copy. This puts in the new one.
fn pass_for_original(node: &Path) -> Value {
    let path = node.join("identity");
    let mut identity: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    identity["files"]["identity"] = json!({"inode": path.metadata().unwrap().ino(), "born": null});
    let has_checksum = identity.as_object_mut().unwrap().remove("crc").is_some();
    let mut text = identity.to_string();
    if has_checksum {
        text.pop();
        text = format!(r#"{text},"crc":{}}}"#, crc32fast::hash(text.as_bytes()));
    }
    fs::write(path, text).unwrap();
    identity
}
