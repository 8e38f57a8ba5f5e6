//! Finds and holds the ports of a fleet's nodes.

use std::{
    io,
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket},
    ops::Range,
    os::fd::OwnedFd,
};

use anyhow::{Context, Result, anyhow};

/// HTTP, peers and PostgreSQL.
pub(crate) const PER_NODE: u16 = 3;
/// Below the ports that the kernel gives to outgoing connections, which could take a stopped node's port.
const FREE_RANGE: Range<u16> = 22_002..29_997;

/// One node's ports. A UDP socket on the first marks them as taken, even while the node is stopped, so that
/// fleets started side by side never pick the same ones.
pub(crate) struct Claim {
    pub first: u16,
    _mark: UdpSocket,
}

pub(crate) fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// A process that another thread has just forked has a copy of the socket, which would go on listening.
fn release(listener: TcpListener) {
    let _ = TcpStream::from(OwnedFd::from(listener)).shutdown(Shutdown::Both);
}

impl Claim {
    pub fn at(first: usize) -> Result<Claim> {
        let last = u16::try_from(first + usize::from(PER_NODE) - 1)
            .map_err(|_| anyhow!("its ports would be above 65535; give a lower --port"))?;
        let first = last - (PER_NODE - 1);
        let taken = |port: u16, error: io::Error| match error.kind() {
            io::ErrorKind::AddrInUse => {
                anyhow!(
                    "port {port} is in use; give another --port, or --port 0 to pick free ports"
                )
            }
            _ => anyhow!("cannot listen on port {port}: {error}"),
        };
        let mark = UdpSocket::bind(loopback(first)).map_err(|error| taken(first, error))?;
        for port in first..=last {
            release(TcpListener::bind(loopback(port)).map_err(|error| taken(port, error))?);
        }
        Ok(Claim { first, _mark: mark })
    }

    pub fn any() -> Result<Claim> {
        let firsts = FREE_RANGE.step_by(PER_NODE.into());
        let count = firsts.len();
        let mut firsts = firsts.cycle().skip(fastrand::usize(..count)).take(count);
        firsts
            .find_map(|first| Claim::at(first.into()).ok())
            .context("no free ports are left; give a --port")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_released_port_is_free_though_a_copy_of_its_socket_is_open() {
        let claim = Claim::any().unwrap();
        let listener = TcpListener::bind(loopback(claim.first)).unwrap();
        let _copy = listener.try_clone().unwrap();
        release(listener);
        TcpListener::bind(loopback(claim.first)).unwrap();
    }

    #[test]
    fn claimed_and_busy_ports_are_refused_by_number() {
        let refusal = |first: u16| Claim::at(first.into()).err().unwrap().to_string();
        let claim = Claim::any().unwrap();
        assert!(refusal(claim.first).contains(&format!("port {} is in use", claim.first)));
        let _busy = TcpListener::bind(loopback(claim.first + 2)).unwrap();
        assert!(refusal(claim.first + 1).contains(&format!("port {} is in use", claim.first + 2)));
        assert!(refusal(65_534).contains("above 65535"));
    }
}
