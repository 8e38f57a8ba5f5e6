//! Makes TUN devices `wan0` to `wanN-1`, and brings each packet for 10.77.R.1 to `wanR` after the
//! delay between the two regions. TCP then sees real round trips, which its loss recovery needs.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

/// Where an IPv4 header has the third byte of its destination.
const DESTINATION_REGION: usize = 18;

fn open_tun(name: &str) -> io::Result<File> {
    let tun = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: all zeros is a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(slot, byte)| *slot = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: the descriptor is open, and `request` outlives the call.
    match unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, &mut request) } {
        0 => Ok(tun),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Carries one region's packets, on a thread for each destination.
fn carry(from: usize, tuns: &[File]) {
    thread::scope(|scope| {
        let line = |mut tun| {
            let (entrance, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
            scope.spawn(move || {
                for (due, packet) in packets {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    // A device that is down drops packets, as a network would.
                    let _ = <&File>::write(&mut tun, &packet);
                }
            });
            entrance
        };
        let lines: Vec<_> = tuns.iter().map(line).collect();
        let (regions, mut packet) = (meshrow_geo::regions(), [0; 2048]);
        while let Ok(len) = (&tuns[from]).read(&mut packet) {
            let to = usize::from(packet[DESTINATION_REGION]);
            if packet[0] >> 4 == 4 && to < lines.len() {
                let due = Instant::now() + regions[from].delay_to(&regions[to]);
                let _ = lines[to].send((due, packet[..len].to_vec()));
            }
        }
    });
}

fn main() -> io::Result<()> {
    let count: usize = std::env::args().nth(1).and_then(|n| n.parse().ok()).unwrap_or(10);
    let tuns: Vec<_> = (0..count).map(|i| open_tun(&format!("wan{i}"))).collect::<Result<_, _>>()?;
    thread::scope(|scope| {
        for from in 0..count {
            let tuns = &tuns;
            scope.spawn(move || carry(from, tuns));
        }
    });
    Ok(())
}
