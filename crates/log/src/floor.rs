//! The floor: records before it belong to a state that the node has given up, and are never replayed.
//!
//! It is the name of an empty file, which takes no room and has no contents to damage.

use std::fs::File;
use std::io;
use std::path::Path;

use crate::{Position, files};

pub const PREFIX: &str = "given-up-";

fn prefix(log_id: u64) -> String {
    format!("{PREFIX}{log_id:016x}-")
}

pub fn read(dir: &Path, log_id: u64) -> io::Result<Position> {
    let (prefix, mut floor) = (prefix(log_id), 0);
    for entry in dir.read_dir()? {
        let name = entry?.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix(&prefix));
        floor = floor.max(digits.and_then(|it| u64::from_str_radix(it, 16).ok()).unwrap_or(0));
    }
    Ok(floor)
}

pub fn write(dir: &Path, log_id: u64, floor: Position) -> io::Result<()> {
    File::create(dir.join(format!("{}{floor:016x}", prefix(log_id))))?.sync_all()?;
    files::sync_dir(dir)
}
