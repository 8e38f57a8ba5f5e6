//! Where an open file lies in its file system, whatever path and mounts a process has reached it by.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

#[derive(Debug, PartialEq)]
pub(super) struct Place {
    device: String,
    /// From the file system's own root, with the escapes of `mountinfo`. A deleted file has its last.
    path: PathBuf,
}

impl Place {
    pub fn join(&self, name: &str) -> Self {
        Self { device: self.device.clone(), path: self.path.join(escaped(name)) }
    }

    pub fn of(file: &File) -> Option<Self> {
        let own = Mounts::of(Path::new("/proc/thread-self"))?;
        own.place(&file.as_raw_fd().to_string(), &own)
    }

    /// Whether the process has a mount of just this place. Every user may see that.
    pub fn is_mounted_by(&self, pid: u32) -> bool {
        let table = fs::read(format!("/proc/{pid}/mountinfo")).unwrap_or_default();
        String::from_utf8_lossy(&table).lines().any(|line| {
            let mut fields = line.split(' ').skip(2);
            fields.next() == Some(&self.device) && fields.next().map(Path::new) == Some(&self.path)
        })
    }
}

/// What one process sees, by its folder in `/proc`.
pub(super) struct Mounts {
    process: PathBuf,
    root: String,
    table: String,
}

impl Mounts {
    pub fn of(process: &Path) -> Option<Self> {
        Some(Self {
            process: process.to_owned(),
            root: escaped(&fs::read_link(process.join("root")).ok()?.to_string_lossy()),
            table: String::from_utf8_lossy(&fs::read(process.join("mountinfo")).ok()?).into(),
        })
    }

    /// The place of one of its descriptors. A process in a `chroot` may have it on a mount that only
    /// `outer` lists.
    pub fn place(&self, descriptor: &str, outer: &Self) -> Option<Place> {
        let info = fs::read_to_string(self.process.join("fdinfo").join(descriptor)).ok()?;
        let mount = info.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
        let name = fs::read_link(self.process.join("fd").join(descriptor)).ok()?;
        let name = name.to_string_lossy();
        let name = escaped(name.strip_suffix(" (deleted)").unwrap_or(&name));
        [self, outer].into_iter().find_map(|mounts| mounts.resolve(mount, &name))
    }

    fn resolve(&self, mount: &str, name: &str) -> Option<Place> {
        let line = self.table.lines().find(|line| line.split(' ').next() == Some(mount))?;
        let mut fields = line.split(' ').skip(2);
        let (device, source, point) = (fields.next()?, fields.next()?, fields.next()?);
        let point = Path::new(&self.root).join(point.trim_start_matches('/'));
        let source = Path::new(source.strip_suffix("//deleted").unwrap_or(source));
        let path = source.join(Path::new(name).strip_prefix(point).ok()?);
        Some(Place { device: device.into(), path })
    }
}

fn escaped(path: &str) -> String {
    let escape = |path: String, it: char| path.replace(it, &format!("\\{:03o}", it as u8));
    ['\\', ' ', '\t', '\n'].into_iter().fold(path.into(), escape)
}
