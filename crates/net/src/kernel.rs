//! What only the kernel knows or does, and no library here offers: when bytes reached this machine,
//! however late they are read, and how a connection is getting on.
#![allow(unsafe_code)]

use std::{
    io,
    net::TcpStream,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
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

/// A connection whose socket someone else owns, and must keep open while this is used.
#[derive(Clone, Copy)]
pub struct Connection(pub RawFd);

impl Connection {
    /// Holds it to so many bytes a second. A kernel that cannot leaves it unpaced.
    pub fn pace(self, limit: Option<f64>) {
        let limit = limit.map_or(u32::MAX, |limit| limit as u32);
        let _ = set_option(&self.0, libc::SO_MAX_PACING_RATE, &limit);
    }

    /// Has TCP search for the path's rate as on a new connection. BBR takes a pace for that rate, and
    /// would need half a minute to outgrow it.
    pub fn forget_rate(self) -> io::Result<()> {
        // SAFETY: its owner keeps it open.
        let socket = unsafe { BorrowedFd::borrow_raw(self.0) };
        let options = socket2::SockRef::from(&socket);
        let algorithm = options.tcp_congestion()?;
        options.set_tcp_congestion(b"reno")?;
        options.set_tcp_congestion(&algorithm)
    }

    /// How long its peer may take none of its bytes. This applies to a stall that has begun, too.
    pub fn set_patience(self, patience: Duration) {
        let millis = patience.as_millis() as libc::c_uint;
        let _ = set_option_at(&self.0, libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT, &millis);
    }

    /// The bytes that its peer has acknowledged, and whether any are still to be.
    pub fn progress(self) -> (u64, bool) {
        // SAFETY: it is a plain C structure, for which all zeros is valid.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (value, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: `value` points to `size` writable bytes. A failure leaves them zero.
        unsafe {
            libc::getsockopt(self.0, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size)
        };
        (info.tcpi_bytes_acked, info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0)
    }
}

/// Keeps TCP from doubling its wait after each loss, while only a few packets are on their way.
pub fn retry_steadily(socket: &impl AsRawFd) -> io::Result<()> {
    set_option_at::<libc::c_int>(socket, libc::IPPROTO_TCP, libc::TCP_THIN_LINEAR_TIMEOUTS, &1)
}

pub fn set_option<T>(socket: &impl AsRawFd, name: libc::c_int, value: &T) -> io::Result<()> {
    set_option_at(socket, libc::SOL_SOCKET, name, value)
}

fn set_option_at<T>(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let (value, size) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `value` points to `size` readable bytes.
    let outcome = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, size) };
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
