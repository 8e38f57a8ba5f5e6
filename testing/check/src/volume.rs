//! A private ext4 file system whose power can be cut. It needs root, and panics at any failure.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use fastrand::Rng;

pub struct Volume {
    image: PathBuf,
    pub path: PathBuf,
    is_lent: bool,
}

pub fn run(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Lazily, since a program that another thread has just forked may still share a descriptor.
pub fn unmount(path: &Path) {
    let _ = Command::new("umount").arg("--lazy").arg(path).output();
}

/// Gives this thread, and the threads and programs that it starts from now on, mounts of their own.
/// Otherwise another test's mount namespace could copy a mount, and keep its cache through a cut.
pub fn keep_mounts_private() {
    thread_local!(static IS_PRIVATE: Cell<bool> = const { Cell::new(false) });
    if !IS_PRIVATE.replace(true) {
        // SAFETY: the call takes no pointers, and leaves the descriptors shared.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0, "this test needs root");
        run(Command::new("mount").args(["--make-rprivate", "/"]));
    }
}

impl Volume {
    /// Its blocks take room in `dir` only once they are written.
    pub fn new(dir: &Path) -> Self {
        Self::made_with(dir, &[])
    }

    pub fn made_with(dir: &Path, options: &[&str]) -> Self {
        keep_mounts_private();
        let mut volume = Self::lent(dir);
        volume.is_lent = false;
        File::create(&volume.image).unwrap().set_len(1 << 30).unwrap();
        fs::create_dir(&volume.path).unwrap();
        run(Command::new("mkfs.ext4")
            .args(["-qF", "-J", "size=4"])
            .args(options)
            .arg(&volume.image));
        volume.mount();
        volume
    }

    /// One that was made in `dir`. Dropping this leaves it mounted.
    pub fn lent(dir: &Path) -> Self {
        Self { image: dir.join("image"), path: dir.join("volume"), is_lent: true }
    }

    fn mount(&self) {
        run(Command::new("mount").args(["-o", "loop"]).args([&self.image, &self.path]));
    }

    /// Empties the kernel's cache of it. Nothing may have its files open.
    pub fn remount(&self) {
        // After a cut this writes nothing.
        let _ = Command::new("sync").arg("-f").arg(&self.path).output();
        let began = Instant::now();
        while !Command::new("umount").arg(&self.path).output().unwrap().status.success() {
            assert!(began.elapsed() < Duration::from_secs(60), "it stays in use");
            std::thread::sleep(Duration::from_millis(20));
        }
        self.mount();
    }

    /// Loses all that has not been written to the disk. It fails from then on, until a remount.
    pub fn cut_power(&self) {
        const EXT4_IOC_SHUTDOWN: u32 = 0x8004_587d;
        const WITHOUT_FLUSH: u32 = 2;
        let root = File::open(&self.path).unwrap();
        // SAFETY: the request reads one integer, and the descriptor is open.
        let code = unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &WITHOUT_FLUSH) };
        assert_eq!(code, 0);
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        if !self.is_lent {
            unmount(&self.path);
        }
    }
}

/// Writes none, some or all of a file's changed pages to the disk, as the kernel might have.
pub fn write_back_some(file: &Path, rng: &mut Rng) {
    if file.exists() {
        write_back(file, [0.0, 0.1, 0.5, 0.99, 1.0][rng.usize(..5)], rng);
    }
}

pub fn write_back(file: &Path, share: f64, rng: &mut Rng) {
    const STEP: u64 = 16 << 10;
    let Ok(file) = File::open(file) else { return };
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    for at in (0..file.metadata().unwrap().len()).step_by(STEP as usize) {
        if rng.f64() < share {
            // SAFETY: the call takes no pointers, and the descriptor is open.
            unsafe { libc::sync_file_range(file.as_raw_fd(), at as i64, STEP as i64, flags) };
        }
    }
}
