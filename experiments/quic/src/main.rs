//! A relay's traffic: one sender gives 15 receivers a small frame each, every few milliseconds.
//!
//! Usage: `quic-experiment tcp|quic FRAME_BYTES INTERVAL_MS`. Each node is a thread with its own runtime.
//! Bytes and packets are the loopback device's, so run it in a network namespace of its own:
//! `unshare -n sh -c 'ip link set lo up mtu 1500; quic-experiment tcp 200 5'`.

use std::{
    net::SocketAddr,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use meshrow_net::{Config, Event, Events, Lane, Secret, Transport};
use quinn::rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer};
use rustix::time::{ClockId, clock_gettime};

const RECEIVERS: usize = 15;
const WARM_UP: usize = 100;
const ROUNDS: usize = 1500;
const ANY_PORT: &str = "127.0.0.1:0";

#[derive(Clone)]
enum Kind {
    Tcp,
    Quic(quinn::ServerConfig, quinn::ClientConfig),
}

enum Sender {
    Tcp(Transport, Vec<SocketAddr>),
    Quic(Vec<quinn::SendStream>),
}

enum Receiver {
    Tcp { events: Events, _open: Transport },
    Quic(quinn::RecvStream),
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [name, size, interval] = &args[..] else {
        bail!("usage: quic-experiment tcp|quic FRAME_BYTES INTERVAL_MS")
    };
    let kind = if name == "tcp" { Kind::Tcp } else { quic()? };
    let (frame, interval) =
        (Bytes::from(vec![7; size.parse()?]), Duration::from_millis(interval.parse()?));
    let (announce, addresses) = mpsc::channel();
    let start = |_| {
        let (kind, announce, frame) = (kind.clone(), announce.clone(), frame.clone());
        thread::spawn(move || runtime()?.block_on(receive(kind, announce, frame)))
    };
    let receivers: Vec<_> = (0..RECEIVERS).map(start).collect();
    let runtime = runtime()?;
    let mut sender =
        runtime.block_on(Sender::connect(kind, addresses.iter().take(RECEIVERS).collect()))?;
    runtime.block_on(sender.rounds(&frame, interval, WARM_UP))?;
    let (cpu, before) = (thread_cpu(), loopback()?);
    runtime.block_on(sender.rounds(&frame, interval, ROUNDS))?;
    let (cpu, after) = (thread_cpu() - cpu, loopback()?);
    let received: Result<f64> =
        receivers.into_iter().map(|thread| thread.join().expect("no panic")).sum();
    let frames = (ROUNDS * RECEIVERS) as f64;
    println!(
        "{name} {size} B every {interval:?}: send {:.1} µs, receive {:.1} µs, {:.0} bytes, {:.2} packets a frame",
        cpu / frames,
        received? / frames,
        (after.0 - before.0) / frames,
        (after.1 - before.1) / frames
    );
    Ok(())
}

impl Sender {
    async fn connect(kind: Kind, addresses: Vec<SocketAddr>) -> Result<Sender> {
        let Kind::Quic(_, client) = kind else {
            return Ok(Sender::Tcp(bind_tcp().await?.0, addresses));
        };
        let (endpoint, mut streams) = (quinn::Endpoint::client(ANY_PORT.parse()?)?, Vec::new());
        for address in addresses {
            streams.push(
                endpoint.connect_with(client.clone(), address, "peer")?.await?.open_uni().await?,
            );
        }
        Ok(Sender::Quic(streams))
    }

    async fn rounds(&mut self, frame: &Bytes, interval: Duration, rounds: usize) -> Result<()> {
        let mut ticks = tokio::time::interval(interval);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        ticks.tick().await;
        for _ in 0..rounds {
            match self {
                Sender::Tcp(transport, to) => {
                    ensure!(to.iter().all(|to| transport.send(*to, Lane::Live, frame.clone())))
                }
                Sender::Quic(streams) => {
                    for stream in streams {
                        stream.write_chunk(frame.clone()).await?;
                    }
                }
            }
            ticks.tick().await;
        }
        Ok(())
    }
}

/// Checks every frame, and returns the CPU time spent on those after the warm-up.
async fn receive(kind: Kind, announce: mpsc::Sender<SocketAddr>, frame: Bytes) -> Result<f64> {
    let mut receiver = if let Kind::Quic(server, _) = kind {
        let endpoint = quinn::Endpoint::server(server, ANY_PORT.parse()?)?;
        announce.send(endpoint.local_addr()?)?;
        Receiver::Quic(endpoint.accept().await.context("closed")?.await?.accept_uni().await?)
    } else {
        let (transport, events) = bind_tcp().await?;
        announce.send(transport.local_addr())?;
        Receiver::Tcp { events, _open: transport }
    };
    let (mut cpu, mut buffer) = (0.0, vec![0; frame.len()]);
    for round in 0..WARM_UP + ROUNDS {
        if round == WARM_UP {
            cpu = thread_cpu();
        }
        match &mut receiver {
            Receiver::Tcp { events, .. } => {
                ensure!(
                    matches!(events.recv().await, Some(Event::Frame { bytes, .. }) if bytes == frame)
                );
            }
            Receiver::Quic(stream) => {
                ensure!(stream.read_exact(&mut buffer).await.is_ok() && buffer == frame)
            }
        }
    }
    Ok(thread_cpu() - cpu)
}

async fn bind_tcp() -> Result<(Transport, Events)> {
    let (listen, secrets) = (ANY_PORT.parse()?, vec![Secret::new("experiment")?]);
    Ok(Transport::bind(Config {
        listen,
        advertise: None,
        name: "n".into(),
        region: "r".into(),
        secrets,
        links: None,
    })
    .await?)
}

fn quic() -> Result<Kind> {
    let issued = rcgen::generate_simple_self_signed(["peer".into()])?;
    let (certificate, key) =
        (issued.cert.der().clone(), PrivatePkcs8KeyDer::from(issued.signing_key.serialize_der()));
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    let server = quinn::ServerConfig::with_single_cert(vec![certificate], key.into())?;
    Ok(Kind::Quic(server, quinn::ClientConfig::with_root_certificates(Arc::new(roots))?))
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// In microseconds.
fn thread_cpu() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Bytes and packets that the loopback device has carried.
fn loopback() -> Result<(f64, f64)> {
    let table = std::fs::read_to_string("/proc/net/dev")?;
    let line = table
        .lines()
        .find_map(|line| line.trim().strip_prefix("lo:"))
        .context("no loopback device")?;
    let numbers: Vec<f64> = line.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    Ok((numbers[0], numbers[1]))
}
