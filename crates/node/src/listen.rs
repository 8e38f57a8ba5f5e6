//! The listening socket of a client interface.

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;

const BACKLOG: u32 = 4096;
/// A client that takes nothing of what waits for it for this long is cut off, which frees its reply.
#[cfg(target_os = "linux")]
const STALL_MILLIS: u32 = 15 * 60 * 1000;

/// Listens on `runtime`. Accepted connections inherit the options set here.
pub(crate) fn for_clients(address: SocketAddr, runtime: &Handle) -> io::Result<TcpListener> {
    let _inside = runtime.enter();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&socket, STALL_MILLIS)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
