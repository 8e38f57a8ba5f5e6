//! The UDP sockets, and system calls that move many datagrams at once.
#![allow(unsafe_code)]

use std::{
    io::{self, IoSlice},
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    time::Duration,
};

use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};
use socket2::{Domain, SockRef, Socket, Type};

use super::packet::{MAX_PACKET, PATIENT_BIT};
use crate::kernel::{self, Stamp};

/// Datagrams that one system call reads.
const BATCH: usize = 32;
/// The kernel gives less unless its own limits were raised.
const BUFFER_BYTES: usize = 4 << 20;

/// Two sockets on one port. The second gets the datagrams that need not wake a resting node.
pub(super) fn bind(addr: SocketAddr) -> io::Result<[UdpSocket; 2]> {
    let new = || {
        let socket = Socket::new(Domain::for_address(addr), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        // Without stamps, a wait in this socket counts as a queue on the path.
        let _ = kernel::have_stamped(&socket);
        io::Result::Ok(socket)
    };
    let (urgent, patient) = (new()?, new()?);
    // The port is shared only once it is known to be free.
    urgent.bind(&addr.into())?;
    urgent.set_reuse_port(true)?;
    patient.set_reuse_port(true)?;
    patient.bind(&urgent.local_addr()?)?;
    if let Err(error) = steer(SockRef::from(&urgent)) {
        tracing::debug!(%error, "the kernel will not sort datagrams, so all of them wake the node");
        let unused = new()?;
        return Ok([urgent.into(), unused.into()]);
    }
    Ok([urgent.into(), patient.into()])
}

/// Has the kernel choose between the port's sockets by one bit of each datagram.
fn steer(socket: SockRef<'_>) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_K, BPF_LD, BPF_RET, BPF_RSH};
    let steps = [
        (BPF_LD | BPF_B | BPF_ABS, 0),
        (BPF_ALU | BPF_RSH | BPF_K, PATIENT_BIT),
        (BPF_RET | BPF_A, 0),
    ];
    let mut steps = steps.map(|(code, k)| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k });
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    kernel::set_option(&*socket, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

/// Sends datagrams until the socket is full, and returns how many are dealt with. One that the
/// system refuses, as a firewall may, is lost.
pub(super) fn send(socket: &UdpSocket, datagrams: &[(SocketAddr, Vec<u8>)]) -> usize {
    let parts = datagrams.iter().map(|(to, packet)| {
        (SocketAddrAny::from(*to), [IoSlice::new(packet)], SendAncillaryBuffer::default())
    });
    let mut parts: Vec<_> = parts.collect();
    let messages =
        parts.iter_mut().map(|(to, packet, control)| MMsgHdr::new_with_addr(to, packet, control));
    let (mut messages, mut done) = (messages.collect::<Vec<_>>(), 0);
    while done < messages.len() {
        match sendmmsg(socket, &mut messages[done..], SendFlags::empty()) {
            Ok(sent) => done += sent.max(1),
            Err(rustix::io::Errno::AGAIN) => break,
            Err(_) => done += 1,
        }
    }
    done
}

/// Room for the datagrams of one system call.
pub(crate) struct Buffers(Vec<[u8; MAX_PACKET]>);

impl Default for Buffers {
    fn default() -> Self {
        Buffers(vec![[0; MAX_PACKET]; BATCH])
    }
}

impl Buffers {
    /// Reads once, and passes on each datagram with how long ago it came. Returns whether more may wait.
    pub(super) fn read(
        &mut self,
        socket: &UdpSocket,
        mut take: impl FnMut(&mut [u8], Duration),
    ) -> bool {
        // SAFETY: all are plain C structures, for which all zeros is valid.
        let (mut messages, mut parts, mut stamps): (
            [libc::mmsghdr; BATCH],
            [libc::iovec; BATCH],
            [Stamp; BATCH],
        ) = unsafe { std::mem::zeroed() };
        let slots = messages.iter_mut().zip(&mut parts).zip(&mut stamps).zip(&mut self.0);
        for (((message, part), stamp), buffer) in slots {
            *part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
            stamp.attach(&mut message.msg_hdr, part);
        }
        let (fd, no_timeout) = (socket.as_raw_fd(), std::ptr::null_mut());
        // SAFETY: each message points to a buffer and a stamp, with their sizes, and they outlive the call.
        let count = unsafe { libc::recvmmsg(fd, messages.as_mut_ptr(), BATCH as _, 0, no_timeout) };
        let count = usize::try_from(count).unwrap_or(0);
        for (index, buffer) in self.0[..count].iter_mut().enumerate() {
            take(&mut buffer[..messages[index].msg_len as usize], stamps[index].age());
        }
        count == BATCH
    }
}
