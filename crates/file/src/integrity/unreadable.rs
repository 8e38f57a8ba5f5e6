//! Starts the program again when a mapped page cannot be read or has changed, or a mapped file is removed.
//!
//! The kernel reports a bad sector under a memory map as `SIGBUS`, in the middle of whatever was
//! reading. There is nothing right to give that code in the page's place, so the node must stop.
//! It then recovers as from a crash. If that recovery meets such a page too, the process ends.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, Thread};

use rustix::process::{parent_process_death_signal, set_parent_process_death_signal};

/// `EX_IOERR` of `sysexits.h`.
const EXIT_CODE: c_int = 74;
/// Is in the environment of a program that has started itself again.
const RESTARTED: &str = "_MESHROW_RESTARTED";

/// A new program takes its priority and its blocked signals from the thread that starts it. So that is
/// left to this one, and not to whichever met the fault.
static RESTARTER: OnceLock<Thread> = OnceLock::new();
static MAY_RESTART: AtomicBool = AtomicBool::new(false);
static HAS_FAULTED: AtomicBool = AtomicBool::new(false);

/// Gets ready to run this program again, with the same arguments and process id. Call it from `main`'s
/// thread, and then call [`allow_restart`].
pub fn prepare_restart() -> io::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env(RESTARTED, "1");
    let with_parent = parent_process_death_signal()?;
    let restart = move || {
        // Each thread has its own, and only this one's will last.
        let _ = set_parent_process_death_signal(with_parent);
        while !HAS_FAULTED.load(SeqCst) {
            thread::park();
        }
        say(&format!("error: cannot start again: {}\n", command.exec()));
        end();
    };
    let restarter = thread::Builder::new().name("restart".into()).spawn(restart)?;
    RESTARTER.get_or_init(|| restarter.thread().clone());
    Ok(())
}

/// Whether this program was started again in that way. It should then read all of its file first.
pub fn has_restarted() -> bool {
    std::env::var_os(RESTARTED).is_some()
}

/// Allow it only once the files have been read, and until the node is told to stop.
pub fn allow_restart(is_allowed: bool) {
    MAY_RESTART.store(is_allowed, SeqCst);
}

/// Standard error's lock may be held, and is not taken.
fn say(message: &str) {
    // SAFETY: the pointer and the length are the string's.
    unsafe { libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len()) };
}

fn end() -> ! {
    // SAFETY: it runs none of the process's code.
    unsafe { libc::_exit(EXIT_CODE) }
}

pub fn explain_bus_errors() {
    meshrow_core::mapped::on_damage(|address| {
        give_up(address, "it no longer matches its checksum, so the disk may be failing")
    });
    // SAFETY: a zeroed `sigaction` is valid, and the handler has the form that its flag asks for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and the two calls are safe in a handler.
    let address = unsafe {
        if (*info).si_code != libc::BUS_ADRERR {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
            return;
        }
        (*info).si_addr() as usize
    };
    // A fault of this kind interrupts a read of a mapped file, which the allocator never makes, so it
    // is free to be called.
    give_up(address, "the disk has failed there, or another program has cut the file short");
}

fn give_up(address: usize, why: &str) -> ! {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let place = maps.lines().find_map(|line| locate(line, address));
    let cause = format!(
        "error: cannot read {}: {why}",
        place.as_deref().unwrap_or("a file in the data directory")
    );
    restart(&cause, || {});
    say(&format!(
        "{cause}. If this comes again after a reboot, move the data directory away and start the \
         node empty, on a sound disk\n"
    ));
    end();
}

/// Runs `last` and starts the program again, as after a crash. It returns only if that is not allowed.
pub(crate) fn restart(cause: &str, last: impl FnOnce()) {
    let Some(restarter) = RESTARTER.get().filter(|_| MAY_RESTART.load(SeqCst)) else { return };
    say(&format!("{cause}. The node starts again, and repairs itself\n"));
    last();
    HAS_FAULTED.store(true, SeqCst);
    restarter.unpark();
    loop {
        thread::sleep(std::time::Duration::from_secs(1));
    }
}

/// The file and the offset of an address, if this line of `/proc/self/maps` covers it.
fn locate(line: &str, address: usize) -> Option<String> {
    let hex = |text| usize::from_str_radix(text, 16).ok();
    let mut fields = line.split(' ');
    let (start, end) = fields.next()?.split_once('-')?;
    let (range, offset) = (hex(start)?..hex(end)?, hex(fields.nth(1)?)?);
    let path = &line[line.find('/')?..];
    range.contains(&address).then(|| format!("{path} at byte {}", offset + address - range.start))
}
