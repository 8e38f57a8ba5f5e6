//! Gives etcd's members the delays that a stand-in fleet's nodes have.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// The member with each number is reached by this port plus that number,
pub const FRONT: u16 = 23_800;
/// and listens behind this one.
pub const BACK: u16 = 23_820;

pub fn relay(to: u16) -> Result<()> {
    let listener = TcpListener::bind(("127.0.0.1", FRONT + to))?;
    spawn(move || listener.incoming().flatten().for_each(|it| _ = spawn(move || join(it, to))));
    Ok(())
}

fn join(near: TcpStream, to: u16) -> Result<()> {
    let mut head = [0; 2048];
    let length = near.peek(&mut head)?;
    // Each request that carries Raft's messages names its sender.
    let head = String::from_utf8_lossy(&head[..length]).to_lowercase();
    let port = head.split_once("x-peerurls: http://127.0.0.1:").and_then(|it| it.1.get(..5));
    let from = port.map_or(Ok(FRONT + to), str::parse).context("its sender has no port")? - FRONT;
    let region = |member: u16| &meshrow_geo::regions()[usize::from(member)];
    let (far, delay) =
        (TcpStream::connect(("127.0.0.1", BACK + to))?, region(from).delay_to(region(to)));
    let back = (far.try_clone()?, near.try_clone()?);
    spawn(move || pass(back, delay));
    pass((near, far), delay)
}

fn pass((mut from, mut to): (TcpStream, TcpStream), delay: Duration) -> Result<()> {
    to.set_nodelay(true)?;
    let (sender, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
    spawn(move || {
        let _ = packets.iter().try_for_each(|(due, bytes)| {
            sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        to.shutdown(Shutdown::Both)
    });
    let mut buffer = vec![0; 256 << 10];
    while let length @ 1.. = from.read(&mut buffer)? {
        sender.send((Instant::now() + delay, buffer[..length].into()))?;
    }
    Ok(())
}
