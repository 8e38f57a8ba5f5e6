//! The file that names the fleet which has expelled this directory's member, until it has joined anew.
//!
//! A newcomer joins no fleet but that of its seeds. This one needs none, since it has been a member.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use meshrow_core::ids::FleetId;

const FILE: &str = "rejoining";

pub fn note(dir: &Path, fleet: FleetId) {
    let write = || {
        let mut file = File::create(dir.join(FILE))?;
        writeln!(file, "{:016x}", fleet.0).and_then(|()| file.sync_all())
    };
    if let Err(error) = write() {
        tracing::warn!(%error, "cannot write `{FILE}`, so this node needs a seed to join again");
    }
}

pub fn read(dir: &Path) -> Option<FleetId> {
    let text = fs::read_to_string(dir.join(FILE)).ok()?;
    u64::from_str_radix(text.trim(), 16).ok().map(FleetId)
}

pub fn forget(dir: &Path) {
    let _ = fs::remove_file(dir.join(FILE));
}
