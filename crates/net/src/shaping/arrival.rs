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
pub struct Stamp {
    header: libc::cmsghdr,
    time: libc::timespec,
}

impl Stamp {
    /// Makes `message` receive its bytes in `part`, and its stamp here.
    pub fn attach(&mut self, message: &mut libc::msghdr, part: &mut libc::iovec) {
        (message.msg_iov, message.msg_iovlen) = (part, 1);
        message.msg_control = std::ptr::from_mut(self).cast();
        message.msg_controllen = size_of::<Stamp>() as _;
    }

    /// How long ago the last byte came: zero without a stamp.
    pub fn age(&self) -> Duration {
        let came = (self.header.cmsg_type == libc::SCM_TIMESTAMPNS).then(|| {
            SystemTime::UNIX_EPOCH
                + Duration::new(self.time.tv_sec as u64, self.time.tv_nsec as u32)
        });
        came.and_then(|came| came.elapsed().ok()).unwrap_or_default()
    }
}

pub fn have_stamped(socket: &impl AsRawFd) -> io::Result<()> {
    set_option::<libc::c_int>(socket, libc::SO_TIMESTAMPNS, &1)
}

/// Sets a socket option that no library here offers.
pub fn set_option<T>(socket: &impl AsRawFd, name: libc::c_int, value: &T) -> io::Result<()> {
    let (value, size) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `value` points to `size` readable bytes.
    let outcome =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, name, value, size) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Reads once. Returns the length and the age.
pub fn read(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Duration)> {
    let mut part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    // SAFETY: both are plain C structures, for which all zeros is valid.
    let (mut message, mut stamp): (libc::msghdr, Stamp) = unsafe { std::mem::zeroed() };
    stamp.attach(&mut message, &mut part);
    // SAFETY: `message` points to `buffer` and `stamp`, with their sizes, and they outlive the call.
    let length = unsafe { libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0) };
    let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
    Ok((length, stamp.age()))
}
