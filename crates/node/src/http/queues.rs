//! Asks Linux how much of what was written to a connection its client has yet to read.
//!
//! That is what has not been sent, and what lies in the client's own socket. The second is known
//! only for a client in this network namespace. `ss` shows the same figures, from the same source.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Once};

use meshrow_live::Flow;
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{
    ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags,
};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage, TCP_LISTEN};
use parking_lot::Mutex;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use tokio::net::TcpStream;

/// Where `tcpi_bytes_acked` and `tcpi_notsent_bytes` are in `tcp_info`, which differs in length
/// from kernel to kernel.
const ACKED_AT: usize = 120;
const UNSENT_AT: usize = 144;
/// Matches a socket by its addresses alone.
const NO_COOKIE: [u8; 8] = [0xff; 8];

/// A line to the kernel, which all connections share.
pub(super) struct Queues {
    socket: Mutex<rustix::io::Result<OwnedFd>>,
    warning: Once,
}

/// The two sockets of one connection.
#[derive(Clone)]
pub(super) struct Ends {
    queues: Arc<Queues>,
    node: SocketAddr,
    pub client: SocketAddr,
}

/// The client's address, from its request's extensions.
pub(super) fn address_of(extensions: &axum::http::Extensions) -> Option<SocketAddr> {
    extensions.get::<Ends>().map(|it| it.client)
}

impl Queues {
    pub fn open() -> Arc<Self> {
        let (flags, protocol) = (SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG));
        let socket = net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, protocol);
        Arc::new(Self { socket: Mutex::new(socket), warning: Once::new() })
    }

    pub fn ends(self: &Arc<Self>, stream: &TcpStream) -> Option<Ends> {
        let (node, client) = (stream.local_addr().ok()?, stream.peer_addr().ok()?);
        Some(Ends { queues: self.clone(), node, client })
    }

    /// The socket at `from` that is connected to `to`, if it is here.
    fn find(&self, from: SocketAddr, to: SocketAddr) -> io::Result<Option<Box<InetResponse>>> {
        let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: if from.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::INFO,
            states: StateFlags::all(),
            socket_id: SocketId {
                source_port: from.port(),
                destination_port: to.port(),
                source_address: from.ip(),
                destination_address: to.ip(),
                interface_id: if let SocketAddr::V6(from) = from { from.scope_id() } else { 0 },
                cookie: NO_COOKIE,
            },
        }));
        request.header.flags = NLM_F_REQUEST;
        request.finalize();
        let (mut bytes, len) = ([0; 2048], request.buffer_len());
        request.serialize(&mut bytes[..len]);
        let (len, _) = {
            let socket = self.socket.lock();
            let socket = socket.as_ref().map_err(|error| *error)?;
            // The kernel has answered by the time that this returns.
            net::send(socket, &bytes[..len], SendFlags::DONTWAIT)?;
            net::recv(socket, &mut bytes, RecvFlags::DONTWAIT)?
        };
        Ok(match NetlinkMessage::deserialize(&bytes[..len]).map_err(io::Error::other)?.payload {
            // Without such a connection, the kernel gives whatever listens on that port.
            NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) => {
                Some(found).filter(|it| it.header.state != TCP_LISTEN)
            }
            _ => None,
        })
    }
}

impl Ends {
    pub fn flow(&self) -> Flow {
        let flow = self.ask().inspect_err(|error| {
            let warn = || tracing::warn!("cannot tell which subscribers read slowly: {error}");
            self.queues.warning.call_once(warn);
        });
        flow.ok().flatten().unwrap_or_default()
    }

    fn ask(&self) -> io::Result<Option<Flow>> {
        let own = self.queues.find(self.node, self.client)?;
        let theirs = self.queues.find(self.client, self.node)?;
        let unread = theirs.map_or(0, |it| u64::from(it.header.recv_queue));
        Ok(own.and_then(|own| unsent(&own)).map(|it| Flow { waiting: it.waiting + unread, ..it }))
    }
}

fn unsent(socket: &InetResponse) -> Option<Flow> {
    let info = socket.nlas.iter().find_map(|it| match it {
        Nla::TcpInfo(info) => Some(info),
        _ => None,
    })?;
    let acked = u64::from_ne_bytes(*info.get(ACKED_AT..)?.first_chunk()?);
    let unsent = u32::from_ne_bytes(*info.get(UNSENT_AT..)?.first_chunk()?);
    Some(Flow { written: acked + u64::from(socket.header.send_queue), waiting: unsent.into() })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn it_sees_what_a_client_on_this_machine_has_not_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut served, _) = listener.accept().await.unwrap();
        let ends = Queues::open().ends(&served).unwrap();
        served.write_all(&[0; 100]).await.unwrap();
        for left in [50, 0] {
            client.read_exact(&mut [0; 50]).await.unwrap();
            let Flow { written, waiting } = ends.flow();
            assert_eq!((written, waiting), (100, left));
        }
    }
}
