//! When bytes reached this machine, by the kernel's stamp, however late they are read.
#![allow(unsafe_code)]

use std::{
    io,
    net::TcpStream,
    os::fd::AsRawFd,
    time::{Duration, SystemTime},
};

/// The one control message that a socket with stamps gives.
#[repr(C)]
struct Stamp {
    header: libc::cmsghdr,
    time: libc::timespec,
}

pub fn have_stamped(socket: &TcpStream) -> io::Result<()> {
    let on: libc::c_int = 1;
    let (value, size) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: `value` points to `size` readable bytes.
    let outcome = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, value, size)
    };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Reads once. Returns the length, and how long ago the last byte came: zero without a stamp.
pub fn read(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Duration)> {
    let mut part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    // SAFETY: both are plain C structures, for which all zeros is valid.
    let (mut message, mut stamp): (libc::msghdr, Stamp) = unsafe { std::mem::zeroed() };
    (message.msg_iov, message.msg_iovlen) = (&raw mut part, 1);
    message.msg_control = (&raw mut stamp).cast();
    message.msg_controllen = size_of::<Stamp>() as _;
    // SAFETY: `message` points to `buffer` and `stamp`, with their sizes, and they outlive the call.
    let length = unsafe { libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0) };
    let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
    let came = (stamp.header.cmsg_type == libc::SCM_TIMESTAMPNS).then(|| {
        SystemTime::UNIX_EPOCH + Duration::new(stamp.time.tv_sec as u64, stamp.time.tv_nsec as u32)
    });
    Ok((length, came.and_then(|came| came.elapsed().ok()).unwrap_or_default()))
}
