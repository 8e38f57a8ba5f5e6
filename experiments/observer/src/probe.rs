//! What the machines themselves allow, while a fleet runs on them. One copy runs on each.
//!
//! Bare datagrams take a write's way: a sync at the origin, three planes of exits and entries, the
//! modelled delay, and a sync on every machine. There is no database, no tick and no order, so
//! their excess is what no design of that shape could avoid.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::clock::{self, SECOND};

const WRITES_A_SECOND: f64 = 25.0;
const PLANES: usize = 3;
/// What each later plane's entry waits, as Meshrow's do.
const SPARE_WAIT: i64 = 5000;
const NAP: Duration = Duration::from_millis(2);

#[derive(clap::Args)]
pub struct Probe {
    #[arg(long)]
    clock: String,
    /// Each machine, as REGION=HOST:PORT
    #[arg(long, value_delimiter = ',')]
    machines: Vec<String>,
    /// This machine's place among them, from 0
    #[arg(long)]
    me: usize,
    /// In Unix seconds
    #[arg(long)]
    start: i64,
    #[arg(long)]
    secs: i64,
    /// A file to sync, on the nodes' disk
    #[arg(long)]
    file: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
struct Packet {
    origin: usize,
    plane: usize,
    duty: Duty,
    /// When it was due, and when each leg since has ended.
    times: Vec<i64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Duty {
    Exit,
    Entry,
    Sync,
}

struct Machine {
    me: usize,
    all: Vec<(String, SocketAddr)>,
    regions: BTreeMap<String, Vec<usize>>,
    socket: UdpSocket,
    file: File,
    start: i64,
    end: i64,
}

impl Probe {
    /// Prints a line for each write that arrives, and one on the machine for each second.
    pub fn run(self) -> Result<()> {
        clock::follow(&self.clock, clock::READING_GAP)?;
        let (mut all, mut regions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (place, machine) in self.machines.iter().enumerate() {
            let (region, address) = machine.split_once('=').context("expected REGION=HOST:PORT")?;
            all.push((region.into(), address.to_socket_addrs()?.next().context("no address")?));
            regions.entry(region.into()).or_default().push(place);
        }
        let (socket, file) = (UdpSocket::bind(all[self.me].1)?, File::create(&self.file)?);
        let (start, end) = (self.start * SECOND, (self.start + self.secs) * SECOND);
        let machine = Machine { me: self.me, all, regions, socket, file, start, end };
        let machine = &*Box::leak(Box::new(machine));
        machine.sync()?;
        let ((entered, held), (arrived, unsynced)) = (channel(), channel());
        thread::spawn(move || machine.receive(&entered, &arrived).expect("receiving failed"));
        thread::spawn(move || machine.serve_region(&held));
        thread::spawn(move || machine.commit(&unsynced).expect("a sync failed"));
        thread::spawn(move || machine.watch_host().expect("cannot read /proc"));
        machine.write()?;
        clock::sleep_until(end + 2 * SECOND);
        Ok(())
    }
}

impl Machine {
    fn home(&self) -> &[usize] {
        &self.regions[&self.all[self.me].0]
    }

    fn floor(&self, origin: usize) -> i64 {
        let delay = meshrow_geo::delay(&self.all[origin].0, &self.all[self.me].0);
        delay.unwrap_or_default().as_micros() as i64
    }

    fn sync(&self) -> Result<()> {
        self.file.write_all_at(&[1; 4096], 0)?;
        Ok(self.file.sync_data()?)
    }

    fn send(&self, packet: &Packet, to: impl IntoIterator<Item = usize>) {
        let bytes = serde_json::to_vec(packet).expect("it is plain data");
        // What the network refuses is lost, like any datagram.
        to.into_iter().for_each(|to| _ = self.socket.send_to(&bytes, self.all[to].1));
    }

    fn write(&self) -> Result<()> {
        let (mut rng, mut due) = (fastrand::Rng::with_seed(!self.start as u64), self.start);
        while due < self.end {
            if rng.usize(..self.all.len()) == self.me {
                clock::sleep_until(due);
                self.sync()?;
                let times = vec![due, clock::now()];
                for (plane, &exit) in self.home().iter().cycle().enumerate().take(PLANES) {
                    let (origin, times) = (self.me, times.clone());
                    self.send(&Packet { origin, plane, duty: Duty::Exit, times }, [exit]);
                }
                println!("wrote {}", (due - self.start) / SECOND);
            }
            due += crate::poisson_gap(&mut rng, WRITES_A_SECOND);
        }
        Ok(())
    }

    fn receive(&self, entered: &Sender<(i64, Packet)>, arrived: &Sender<Packet>) -> Result<()> {
        let (mut buffer, mut had) = ([0; 512], std::collections::HashSet::new());
        loop {
            let length = self.socket.recv(&mut buffer)?;
            let mut packet: Packet = serde_json::from_slice(&buffer[..length])?;
            let now = clock::now();
            match packet.duty {
                Duty::Exit => {
                    packet.times.push(now);
                    let entries = self.regions.values().map(|it| it[packet.plane % it.len()]);
                    self.send(&Packet { duty: Duty::Entry, ..packet.clone() }, entries);
                }
                Duty::Entry => {
                    packet.times.push(now);
                    let wait = self.floor(packet.origin) + SPARE_WAIT * packet.plane as i64;
                    entered.send((now + wait, packet))?;
                }
                Duty::Sync if had.insert(packet.times[0]) => {
                    packet.times.push(now);
                    arrived.send(packet)?;
                }
                Duty::Sync => {}
            }
        }
    }

    fn serve_region(&self, entered: &Receiver<(i64, Packet)>) {
        let mut held = BTreeMap::<(i64, i64), Packet>::new();
        loop {
            let wait = held.keys().next().map_or(SECOND, |(due, _)| (due - clock::now()).max(0));
            if let Ok((due, packet)) = entered.recv_timeout(Duration::from_micros(wait as u64)) {
                held.insert((due, packet.times[0]), packet);
            }
            while let Some(first) = held.first_entry().filter(|it| it.key().0 <= clock::now()) {
                let mut packet = Packet { duty: Duty::Sync, ..first.remove() };
                packet.times.push(clock::now());
                self.send(&packet, self.home().iter().copied());
            }
        }
    }

    /// Prints `way SECOND ORIGIN PLANE`, and each leg in tenths of a millisecond.
    fn commit(&self, arrived: &Receiver<Packet>) -> Result<()> {
        const WAIT_AT_ENTRY: usize = 3;
        loop {
            let batch: Vec<_> = [arrived.recv()?].into_iter().chain(arrived.try_iter()).collect();
            self.sync()?;
            for Packet { origin, plane, mut times, .. } in batch {
                times.push(clock::now());
                let mut legs: Vec<_> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
                legs[WAIT_AT_ENTRY] -= self.floor(origin);
                let legs: Vec<_> = legs.iter().map(|it| ((it + 50) / 100).to_string()).collect();
                let second = (times[0] - self.start) / SECOND;
                println!("way {second} {origin} {plane} {}", legs.join(" "));
            }
        }
    }

    /// After each second, prints `host SECOND`, the clock's error and the longest oversleep in
    /// microseconds, and the percentages of CPU time that were busy and that the host took.
    fn watch_host(&self) -> Result<()> {
        clock::sleep_until(self.start);
        let mut before = cpu_ticks()?;
        for second in 0.. {
            let mut longest = Duration::ZERO;
            while clock::now() < self.start + (second + 1) * SECOND {
                let began = Instant::now();
                sleep(NAP);
                longest = longest.max(began.elapsed().saturating_sub(NAP));
            }
            let after = cpu_ticks()?;
            let [all, busy, stolen] = [0, 1, 2].map(|it| after[it] - before[it]);
            let [busy, stolen] = [busy, stolen].map(|it| (100 * it + all / 2) / all.max(1));
            println!("host {second} {} {} {busy} {stolen}", clock::error(), longest.as_micros());
            before = after;
        }
        Ok(())
    }
}

/// All, busy and stolen.
fn cpu_ticks() -> Result<[i64; 3]> {
    let stat = fs::read_to_string("/proc/stat")?;
    let ticks = stat.split_whitespace().skip(1).take(8).map(str::parse);
    let ticks = ticks.collect::<Result<Vec<i64>, _>>()?;
    let (all, idle, stolen) = (ticks.iter().sum(), ticks[3] + ticks[4], ticks[7]);
    Ok([all, all - idle - stolen, stolen])
}
