//! Says why the process ends when a mapped page cannot be read.
//!
//! The kernel reports a bad sector under a memory map as `SIGBUS`, in the middle of whatever was
//! reading. There is nothing right to give that code in the page's place, so the node must stop.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

/// `EX_IOERR` of `sysexits.h`.
const EXIT_CODE: c_int = 74;

pub(crate) fn explain_bus_errors() {
    // SAFETY: a zeroed `sigaction` is valid, and the handler has the form that its flag asks for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESETHAND;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. A fault of this kind interrupts a read of a mapped
    // file, which the allocator never makes, so it is free to be called. Standard error's lock may
    // be held, and is not taken.
    unsafe {
        if (*info).si_code == libc::BUS_ADRERR {
            let message = explain((*info).si_addr() as usize);
            libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
            libc::_exit(EXIT_CODE);
        }
        libc::raise(signal);
    }
}

fn explain(address: usize) -> String {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let place = maps.lines().find_map(|line| locate(line, address));
    format!(
        "error: cannot read {}: the disk has failed there, or another program has cut the file \
         short. If this comes again, move the data directory away and start the node empty, on a \
         sound disk\n",
        place.as_deref().unwrap_or("a file in the data directory")
    )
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
