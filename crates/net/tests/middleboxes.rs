//! Datagrams through a middlebox that passes TCP, and does something else to UDP.

#[allow(dead_code, reason = "these tests use only some of it")]
mod peer;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use meshrow_net::{Event, Lane, Timeouts};
use peer::{PATIENCE, Peer, config, numbered};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream, UdpSocket},
    time::{Instant, sleep},
};

const RUN: usize = 400;

/// How many copies of a datagram of this length get through.
type Rule = fn(usize) -> usize;

struct Path {
    sender: Peer,
    receiver: Peer,
    middlebox: SocketAddr,
    rule: Arc<Mutex<Rule>>,
    sent: u64,
}

impl Path {
    /// A path on which datagrams pass, until [`Self::rule`] changes.
    async fn open(ip: &str) -> Path {
        let timeouts = Timeouts { stall: PATIENCE, ..Timeouts::default() };
        let sender = Peer::bind_with(config("a", "iad"), timeouts).await;
        let receiver = Peer::bind(config("b", "iad")).await;
        let tcp = TcpListener::bind((ip, 0)).await.unwrap();
        let (middlebox, to) = (tcp.local_addr().unwrap(), receiver.transport.local_addr());
        let udp = UdpSocket::bind(middlebox).await.unwrap();
        tokio::spawn(async move {
            let mut near = tcp.accept().await.unwrap().0;
            let mut far = TcpStream::connect(to).await.unwrap();
            far.set_nodelay(true).unwrap();
            copy_bidirectional(&mut near, &mut far).await
        });
        let rule = Arc::new(Mutex::<Rule>::new(|_| 1));
        let current = rule.clone();
        tokio::spawn(async move {
            let mut packet = [0; 2000];
            while let Ok(length) = udp.recv(&mut packet).await {
                let copies = current.lock().unwrap()(length);
                for _ in 0..copies {
                    udp.send_to(&packet[..length], to).await.unwrap();
                }
            }
        });
        let mut path = Path { sender, receiver, middlebox, rule, sent: 0 };
        path.send_until(|frames| frames.iter().all(|it| it.0 == Lane::Datagram)).await;
        path
    }

    /// Sends a run of frames, large and small, until all of them arrive in a way that is wanted.
    async fn send_until(&mut self, is_wanted: impl Fn(&[(Lane, u64)]) -> bool) {
        let give_up = Instant::now() + PATIENCE;
        loop {
            let (numbers, mut frames) = (self.sent..self.sent + RUN as u64, Vec::new());
            self.sent = numbers.end;
            for number in numbers.clone() {
                let frame = numbered(number, if number % 4 == 0 { 1100 } else { 100 });
                self.sender.transport.send(self.middlebox.into(), Lane::Datagram, frame);
                self.sender.transport.flush();
                frames.extend(self.receive(Duration::from_millis(1)).await);
            }
            frames.extend(self.receive(Duration::from_millis(20)).await);
            frames.retain(|(_, number)| numbers.contains(number));
            let arrived: BTreeSet<_> = frames.iter().map(|(_, number)| *number).collect();
            if arrived.len() == RUN && is_wanted(&frames) {
                return;
            }
            assert!(Instant::now() < give_up, "{} of {RUN} frames arrive", arrived.len());
        }
    }

    async fn receive(&mut self, quiet: Duration) -> Vec<(Lane, u64)> {
        let mut frames = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = self.sender.events.recv() => {}
                event = self.receiver.events.recv() => if let Some(Event::Frame { lane, bytes, .. }) = event {
                    frames.push((lane, u64::from_le_bytes(*bytes.first_chunk().unwrap())));
                },
                () = sleep(quiet) => return frames,
            }
        }
    }

    /// Frames get through in spite of `rule`, and take only datagrams again when it is lifted.
    async fn outlast(mut self, rule: Rule) {
        *self.rule.lock().unwrap() = rule;
        self.send_until(|_| true).await;
        *self.rule.lock().unwrap() = |_| 1;
        self.send_until(|frames| frames.iter().all(|it| it.0 == Lane::Datagram)).await;
    }
}

#[tokio::test]
async fn frames_get_through_a_path_that_begins_to_drop_large_datagrams() {
    Path::open("127.0.0.81").await.outlast(|length| usize::from(length < 1000)).await;
}

#[tokio::test]
async fn frames_get_through_a_path_that_begins_to_drop_many_datagrams() {
    fastrand::seed(0);
    Path::open("127.0.0.82").await.outlast(|_| usize::from(fastrand::u8(..10) >= 3)).await;
}

#[tokio::test]
async fn live_frames_of_any_size_stay_in_order_as_they_leave_tcp_for_a_lossy_path_and_return() {
    let mut path = Path::open("127.0.0.84").await;
    let (mut sent, mut next, give_up) = (path.sent, path.sent, Instant::now() + PATIENCE);
    let rules: [Rule; 2] = [|_| usize::from(fastrand::u8(..10) >= 3), |_| 1];
    for (rule, takes_tcp) in rules.into_iter().zip([false, true]) {
        *path.rule.lock().unwrap() = rule;
        loop {
            let (to, transport) = (path.middlebox.into(), path.sender.transport.clone());
            let writes = transport.counters().writes;
            for size in [8, 1197, 1198, 1199, 300, 70_000, 8, 200_000, 8] {
                assert!(transport.send(to, Lane::Live, numbered(sent, size)));
                (0..8).for_each(|_| _ = transport.send(to, Lane::Datagram, numbered(u64::MAX, 8)));
                transport.flush();
                sent += 1;
            }
            while next < sent {
                assert!(Instant::now() < give_up, "frame {next} does not come");
                let frames = path.receive(Duration::from_millis(5)).await;
                for (_, number) in
                    frames.into_iter().filter(|(_, number)| (path.sent..u64::MAX).contains(number))
                {
                    assert_eq!(number, next);
                    next += 1;
                }
            }
            if takes_tcp == (transport.counters().writes > writes + 1) {
                break;
            }
        }
    }
    assert_eq!(path.sender.transport.counters().dials, 1);
}

#[tokio::test]
async fn a_datagram_that_the_network_repeats_is_delivered_once() {
    let mut path = Path::open("127.0.0.83").await;
    *path.rule.lock().unwrap() = |_| 3;
    path.send_until(|frames| frames.len() == RUN && frames.iter().all(|it| it.0 == Lane::Datagram))
        .await;
}
