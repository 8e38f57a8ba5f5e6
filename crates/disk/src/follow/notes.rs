//! What a follower must remember apart from its rows, each in a small file of its directory.

use std::io::{self, Write};
use std::path::Path;

use meshrow_core::follow;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Directory;
use crate::directory::if_there;

#[derive(Clone, Copy)]
pub(super) struct Note(&'static str);

/// The copy has never caught up, so `--trust-disk` has nothing to trust.
pub(super) const UNPROVEN: Note = Note("unproven");
/// The outline and the setbacks of a damaged copy, until another has taken its place.
pub(super) const DISCARDED: Note = Note("discarded");
/// A second copy of what the file saves of its outline, for when that no longer opens.
pub(super) const OUTLINE: Note = Note("outline");
/// The files may still have bytes of a table that it may no longer read.
pub(super) const NARROWED: Note = Note("narrowed");
/// The tables that it refuses, until it has compared them.
pub(super) const DOUBTED: Note = Note("doubted");
/// The URLs of the upstreams that its rows may have come from. The latest is last.
pub(super) const SOURCES: Note = Note("sources");
/// The node's latest [`Crossing`](follow::Crossing). A member has it too.
pub(super) const CROSSED: Note = Note("crossed");

impl Note {
    pub fn is_in(self, dir: &Directory) -> bool {
        dir.path().join(self.0).exists()
    }

    pub fn read<T: DeserializeOwned>(self, dir: &Directory) -> Option<T> {
        self.read_at(dir.path())
    }

    pub fn read_at<T: DeserializeOwned>(self, dir: &Path) -> Option<T> {
        follow::decode(&std::fs::read(dir.join(self.0)).ok()?).ok()
    }

    pub fn write(self, dir: &Directory, value: &impl Serialize) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir.path())?;
        file.write_all(&follow::encode(value))?;
        file.as_file().sync_all()?;
        file.persist(dir.path().join(self.0))?;
        meshrow_log::sync_dir(dir.path())
    }

    pub fn remove(self, dir: &Directory) -> io::Result<()> {
        if !self.is_in(dir) {
            return Ok(());
        }
        if_there(std::fs::remove_file(dir.path().join(self.0)))?;
        meshrow_log::sync_dir(dir.path())
    }
}
