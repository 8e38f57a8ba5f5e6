//! One machine's clock, as read from the others over UDP.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

/// Of this many readings, the one with the shortest round trip is believed.
const READINGS: usize = 50;
pub const READING_GAP: Duration = Duration::from_millis(20);

pub const SECOND: i64 = 1_000_000;

static OFFSET: AtomicI64 = AtomicI64::new(0);

fn own() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}

/// Unix microseconds on the machine that serves the time.
pub fn now() -> i64 {
    own() + OFFSET.load(Relaxed)
}

/// By how much this machine's own clock is ahead.
pub fn error() -> i64 {
    -OFFSET.load(Relaxed)
}

pub fn sleep_until(time: i64) {
    sleep(Duration::from_micros((time - now()).max(0) as u64));
}

/// Answers each datagram of eight bytes with those and the time.
pub fn serve(address: &str) -> Result<()> {
    let (socket, mut asked) = (UdpSocket::bind(address)?, [0; 8]);
    loop {
        let (_, from) = socket.recv_from(&mut asked)?;
        socket.send_to(&[asked, now().to_le_bytes()].concat(), from)?;
    }
}

/// Sets the clock, and keeps it set until the process ends.
pub fn follow(server: &str, gap: Duration) -> Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    socket.connect(server)?;
    socket.set_read_timeout(Some(gap))?;
    let set = move || {
        let (_, offset) = (0..READINGS).filter_map(|_| read(&socket, gap)).min()?;
        OFFSET.store(offset, Relaxed);
        Some(())
    };
    set().context("the clock's server does not answer")?;
    std::thread::spawn(move || {
        loop {
            set();
        }
    });
    Ok(())
}

/// A round trip, and the offset that it shows.
fn read(socket: &UdpSocket, gap: Duration) -> Option<(i64, i64)> {
    sleep(gap);
    let (sent, mut answer) = (own(), [0; 16]);
    socket.send(&sent.to_le_bytes()).ok()?;
    while answer[..8] != sent.to_le_bytes() {
        socket.recv(&mut answer).ok()?;
    }
    let (back, theirs) = (own(), i64::from_le_bytes(*answer.last_chunk()?));
    Some((back - sent, theirs - (sent + back) / 2))
}
