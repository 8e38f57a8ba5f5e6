//! Measures the transport on loopback: `cargo run --release -p meshrow-net --example measure -- WHAT`.
//!
//! - `delay`: how much later than the model shaped frames arrive.
//! - `rate`: bulk throughput, unshaped and under the caps, and the delay of live frames meanwhile.
//! - `loss`: lateness with 1% modelled loss. `plain` is the same traffic unshaped, to run under `tc netem`.
//! - `memory`: heap for each connection.
//! - `heal`: time from the end of a cut to the first frame through.

use std::{
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use meshrow_net::{Config, Event, Events, Lane, Links, Secret, Transport};
use tokio::time::{interval, sleep};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let links = tempfile::NamedTempFile::new()?;
    let bench = Bench { secret: Secret::new("measure")?, links: links.path() };
    match std::env::args().nth(1).as_deref() {
        Some("delay") => bench.delay().await,
        Some("rate") => bench.rate().await,
        Some("loss") => bench.lossy("iad", "fra").await,
        Some("plain") => bench.lossy("", "").await,
        Some("memory") => bench.memory().await,
        Some("heal") => bench.heal().await,
        _ => Err("name a measure: delay, rate, loss, plain, memory or heal".into()),
    }
}

struct Bench<'a> {
    secret: Secret,
    links: &'a Path,
}

impl Bench<'_> {
    /// A node without a region is not shaped.
    async fn node(&self, region: &str) -> Result<(Transport, Events)> {
        let links =
            (!region.is_empty()).then(|| Links::open(self.links, "n", region)).transpose()?;
        let (listen, secrets) = ("127.0.0.1:0".parse()?, vec![self.secret.clone()]);
        Ok(Transport::bind(Config {
            listen,
            advertise: None,
            name: "n".into(),
            region: region.into(),
            secrets,
            key: meshrow_net::Key::generate()?,
            links,
        })
        .await?)
    }

    async fn delay(&self) -> Result<()> {
        for region in ["iad", "ord", "sin"] {
            let (late, _) = self.stream("iad", region, false, 5).await?;
            println!("iad to {region}: later than the model by {late}");
        }
        Ok(())
    }

    async fn rate(&self) -> Result<()> {
        for (what, from, to) in
            [("unshaped", "", ""), ("in a region", "iad", "iad"), ("iad to sin", "iad", "sin")]
        {
            let (late, mbit) = self.stream(from, to, true, 5).await?;
            println!("{what}: bulk {mbit:.0} Mbit/s; live later than the model by {late}");
        }
        Ok(())
    }

    async fn lossy(&self, from: &str, to: &str) -> Result<()> {
        std::fs::write(self.links, "loss_percent = 1")?;
        println!("later than the model by {}", self.stream(from, to, false, 40).await?.0);
        Ok(())
    }

    /// Sends a live frame every 5 ms, beside as much bulk as fits if asked. Returns their lateness and the bulk rate.
    async fn stream(
        &self,
        from: &str,
        to: &str,
        bulk: bool,
        seconds: u64,
    ) -> Result<(String, f64)> {
        let ((sender, _events), (receiver, mut events)) =
            (self.node(from).await?, self.node(to).await?);
        let (addr, chunk, epoch) =
            (receiver.advertised(), Bytes::from(vec![0; 64 << 10]), Instant::now());
        let model = meshrow_geo::delay(from, to)
            .filter(|_| !from.is_empty())
            .unwrap_or_default()
            .as_secs_f64();
        let (mut ticks, mut late, mut bulk_bytes) =
            (interval(Duration::from_millis(5)), Vec::new(), 0);
        while epoch.elapsed().as_secs() <= seconds {
            while bulk && sender.queued(addr, Lane::Bulk) < 2 << 20 {
                sender.send(addr, Lane::Bulk, chunk.clone());
            }
            tokio::select! {
                _ = ticks.tick() => {
                    sender.send(addr, Lane::Live, epoch.elapsed().as_secs_f64().to_le_bytes().to_vec().into());
                }
                Some(Event::Frame { lane, bytes, .. }) = events.recv() => match lane {
                    _ if epoch.elapsed().as_secs() < 1 => {}
                    Lane::Bulk => bulk_bytes += bytes.len(),
                    Lane::Live | Lane::Datagram | Lane::Spare => late.push(epoch.elapsed().as_secs_f64() - f64::from_le_bytes(bytes[..].try_into()?) - model),
                },
            }
        }
        late.sort_by(f64::total_cmp);
        let [min, p50, p90, p99] =
            [0, 50, 90, 99].map(|percent| late[late.len() * percent / 100] * 1e3);
        Ok((
            format!("min {min:.2}, p50 {p50:.2}, p90 {p90:.2}, p99 {p99:.2} ms"),
            bulk_bytes as f64 * 8.0 / 1e6 / seconds as f64,
        ))
    }

    async fn memory(&self) -> Result<()> {
        const NODES: usize = 60;
        let mut nodes = Vec::new();
        for _ in 0..NODES {
            nodes.push(self.node("").await?);
        }
        let before = anonymous_kib()?;
        for from in 0..NODES {
            for to in 0..NODES {
                nodes[from].0.send(
                    nodes[to].0.advertised(),
                    Lane::Live,
                    Bytes::from_static(b"hello"),
                );
                nodes[to].1.recv().await;
            }
        }
        println!(
            "{:.1} KiB a connection, both ends",
            (anonymous_kib()? - before) / (NODES * NODES) as f64
        );
        Ok(())
    }

    async fn heal(&self) -> Result<()> {
        let ((sender, _events), (receiver, mut events)) =
            (self.node("iad").await?, self.node("sin").await?);
        let addr = receiver.advertised();
        tokio::spawn(async move {
            while sender.send(addr, Lane::Live, Bytes::new()) {
                sleep(Duration::from_millis(50)).await;
            }
        });
        events.recv().await;
        for seconds in [1.0, 4.3, 5.0, 6.2, 9.0] {
            std::fs::write(self.links, "cuts = [{from = ['iad']}]")?;
            sleep(Duration::from_secs_f64(seconds)).await;
            while events.try_recv().is_some() {}
            std::fs::write(self.links, "")?;
            let healed = Instant::now();
            events.recv().await;
            println!("after a cut of {seconds} s: {:.0?}", healed.elapsed());
        }
        Ok(())
    }
}

fn anonymous_kib() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).ok_or("no RssAnon")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}
