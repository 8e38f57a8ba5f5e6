//! Replaces several files together, each with its access rights.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{self as system, AtFlags, CWD, StatxAttributes, StatxFlags, XattrFlags};
use rustix::io::Errno;
use tempfile::NamedTempFile;

const NEW_FILES_MODE: u32 = 0o644;
/// The extended attributes that say who may use a file.
const ACCESS_ATTRIBUTES: [&str; 4] =
    ["system.posix_acl_access", "system.nfs4_acl", "security.selinux", "security.SMACK64"];
/// Linux has no longer attribute.
const ATTRIBUTE_BYTES: usize = 64 << 10;

/// Follows links, so that the file is replaced and not the link.
pub fn real_path(path: &Path) -> Result<PathBuf> {
    let in_folder = || {
        let path = std::path::absolute(path)?;
        Ok::<_, io::Error>(
            folder_of(&path).canonicalize()?.join(path.file_name().unwrap_or_default()),
        )
    };
    path.canonicalize().or_else(|_| in_folder()).with_context(|| cannot_write(path))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// A file's successor, whole and on disk.
pub struct Draft {
    path: PathBuf,
    file: NamedTempFile,
    /// What the file holds now.
    old: io::Result<Vec<u8>>,
}

impl Draft {
    /// Nothing if the file has these bytes already.
    pub fn of(path: &Path, bytes: &[u8]) -> Result<Option<Self>> {
        let path = real_path(path)?;
        let present = fs::metadata(&path).ok().filter(fs::Metadata::is_file);
        ensure!(
            present.is_some() || path.symlink_metadata().is_err(),
            "{}: it is neither an ordinary file nor a link to one",
            cannot_write(&path)
        );
        let old = fs::read(&path);
        if old.as_ref().is_ok_and(|it| it == bytes) {
            return Ok(None);
        }
        check_replaceable(&path).with_context(|| cannot_write(&path))?;
        let mut file =
            NamedTempFile::new_in(folder_of(&path)).with_context(|| cannot_write(&path))?;
        file.write_all(bytes).with_context(|| cannot_write(&path))?;
        let rights = match &present {
            Some(present) => copy_rights(&path, present, file.as_file()),
            None => file.as_file().set_permissions(Permissions::from_mode(NEW_FILES_MODE)),
        };
        rights
            .with_context(|| cannot_write(&path) + " with its present owner and access rights")?;
        file.as_file().sync_all().with_context(|| cannot_write(&path))?;
        Ok(Some(Self { path, file, old }))
    }
}

/// Refuses a file that no rename can replace, so that the others need not be put back.
fn check_replaceable(path: &Path) -> Result<()> {
    let found = system::statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
    let has = |attributes| found.is_ok_and(|it| it.stx_attributes.intersects(attributes));
    ensure!(
        !has(StatxAttributes::MOUNT_ROOT),
        "it is a mount of its own, so mount its folder instead"
    );
    ensure!(!has(StatxAttributes::IMMUTABLE | StatxAttributes::APPEND), "chattr has protected it");
    Ok(())
}

/// The mode comes last. With an access list, its bits for the group are the list's mask, and would
/// open a draft that lacks the list to the whole group.
fn copy_rights(path: &Path, present: &fs::Metadata, draft: &File) -> io::Result<()> {
    fchown(draft, Some(present.uid()), Some(present.gid()))?;
    for name in ACCESS_ATTRIBUTES {
        let wanted = attribute(|buffer| system::getxattr(path, name, buffer))?;
        // A draft may have inherited a list from its folder.
        if wanted != attribute(|buffer| system::fgetxattr(draft, name, buffer))? {
            match wanted {
                Some(value) => system::fsetxattr(draft, name, &value, XattrFlags::empty())?,
                None => system::fremovexattr(draft, name)?,
            }
        }
    }
    draft.set_permissions(present.permissions())
}

fn attribute(get: impl FnOnce(&mut [u8]) -> Result<usize, Errno>) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = vec![0; ATTRIBUTE_BYTES];
    match get(&mut buffer) {
        Ok(length) => Ok(Some(buffer[..length].to_vec())),
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Puts all the drafts in place, or leaves every file with the bytes that it had.
pub fn replace_all(drafts: impl IntoIterator<Item = Draft>) -> Result<()> {
    let mut replaced = Vec::new();
    let renamed = drafts.into_iter().try_for_each(|Draft { path, file, old }| {
        file.persist(&path).map_err(io::Error::from).with_context(|| cannot_write(&path))?;
        replaced.push((path, old));
        Ok(())
    });
    let sync = |path: &Path| {
        File::open(folder_of(path)).and_then(|it| it.sync_all()).with_context(|| cannot_write(path))
    };
    let Err(mut error) = renamed.and_then(|()| replaced.iter().try_for_each(|it| sync(&it.0)))
    else {
        return Ok(());
    };
    for (path, old) in replaced {
        if let Err(cause) = put_back(&path, old) {
            error = error
                .context(format!("{} is new, and cannot be put back ({cause:#})", path.display()));
        }
    }
    Err(error)
}

fn put_back(path: &Path, old: io::Result<Vec<u8>>) -> Result<()> {
    match old {
        Err(error) if error.kind() == io::ErrorKind::NotFound => fs::remove_file(path)?,
        old => drop(Draft::of(path, &old?)?.map(|it| it.file.persist(path)).transpose()?),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rename_that_fails_takes_the_earlier_ones_back() {
        let dir = tempfile::tempdir().unwrap();
        let [changed, added, blocked] = ["a", "b", "c"].map(|it| dir.path().join(it));
        fs::write(&changed, "old").unwrap();
        let drafts = [&changed, &added, &blocked].map(|it| Draft::of(it, b"new").unwrap().unwrap());
        fs::create_dir(&blocked).unwrap();
        replace_all(drafts).unwrap_err();
        assert_eq!(fs::read(&changed).unwrap(), b"old");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 2);
    }
}
