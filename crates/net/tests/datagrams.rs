//! Datagrams over real loopback sockets.

#[allow(dead_code, reason = "these tests use only some of it")]
mod peer;

use std::{collections::HashSet, fs, net::SocketAddr, time::Duration};

use meshrow_net::{Config, Event, Lane, Links, MAX_DATAGRAM_FRAME, Timeouts, shaping::REFRESH};
use peer::{PATIENCE, Peer, config, numbered};
use tempfile::TempDir;
use tokio::{
    net::UdpSocket,
    time::{Instant, sleep, timeout},
};

/// Lets the peers run for a moment. Returns the lane and number of each frame that `b` got.
async fn run(a: &mut Peer, b: &mut Peer) -> Vec<(Lane, u64)> {
    a.transport.flush();
    let mut frames = Vec::new();
    loop {
        tokio::select! {
            biased;
            _ = a.events.recv() => {}
            event = b.events.recv() => if let Some(Event::Frame { lane, bytes, .. }) = event {
                frames.push((lane, u64::from_le_bytes(*bytes.first_chunk().unwrap())));
            },
            () = sleep(Duration::from_millis(5)) => return frames,
        }
    }
}

/// Sends frames until one arrives in this lane.
async fn send_until(lane: Lane, a: &mut Peer, b: &mut Peer) {
    let give_up = Instant::now() + PATIENCE;
    while !run(a, b).await.contains(&(lane, u64::MAX)) {
        assert!(Instant::now() < give_up, "nothing came in {lane:?}");
        a.send(b, Lane::Datagram, numbered(u64::MAX, 100));
    }
}

/// Sends nothing, and waits until `a` has a session that is open.
async fn wait_for_session(a: &mut Peer, b: &mut Peer) {
    let give_up = Instant::now() + PATIENCE;
    while a.transport.counters().udp_peers == 0 {
        assert!(Instant::now() < give_up, "no session opened");
        run(a, b).await;
    }
}

/// The frames numbered below `count`, each of which must come once.
async fn receive(count: u64, a: &mut Peer, b: &mut Peer) -> Vec<(Lane, u64)> {
    let (mut frames, give_up) = (Vec::new(), Instant::now() + PATIENCE);
    while frames.len() < count as usize {
        assert!(Instant::now() < give_up, "only {} frames came", frames.len());
        frames.extend(run(a, b).await.into_iter().filter(|(_, number)| *number < count));
    }
    assert_eq!(frames.iter().map(|it| it.1).collect::<HashSet<_>>().len(), frames.len());
    frames
}

async fn pair(b_region: &str) -> (Peer, Peer) {
    let mut a = Peer::bind(config("a", "iad")).await;
    let mut b = Peer::bind(config("b", b_region)).await;
    a.transport.keep_open(&[b.addr]);
    wait_for_session(&mut a, &mut b).await;
    (a, b)
}

#[tokio::test]
async fn peers_that_go_by_names_exchange_datagrams() {
    let named = |port: u16| format!("localhost:{port}").parse().unwrap();
    let listen = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let advertise = Some(named(listen.port()));
    let mut a = Peer::bind(Config { listen, advertise, ..config("a", "iad") }).await;
    let mut b = Peer::bind(config("b", "fra")).await;
    (a.addr, b.addr) = (a.transport.advertised(), named(b.addr.port()));

    a.send(&b, Lane::Live, numbered(1, 8));
    assert!(matches!(b.next().await, Event::Frame { from, .. } if Some(from) == advertise));
    send_until(Lane::Datagram, &mut a, &mut b).await;
    send_until(Lane::Datagram, &mut b, &mut a).await;
}

struct Shaped(TempDir);

impl Shaped {
    async fn set(&self, text: &str) {
        fs::write(self.0.path().join("new"), text).unwrap();
        fs::rename(self.0.path().join("new"), self.0.path().join("links")).unwrap();
        sleep(REFRESH).await;
    }

    async fn pair(text: &str) -> (Shaped, Peer, Peer) {
        let shaped = Shaped(TempDir::new().unwrap());
        shaped.set(text).await;
        let links = |name, region| Links::open(shaped.0.path().join("links"), name, region).ok();
        let a = Peer::bind(Config { links: links("a", "iad"), ..config("a", "iad") }).await;
        let b = Peer::bind(Config { links: links("b", "fra"), ..config("b", "fra") }).await;
        (shaped, a, b)
    }
}

#[tokio::test]
async fn a_kept_peers_first_frames_are_datagrams_in_one_system_call_with_23_bytes_each() {
    for region in ["iad", "fra"] {
        let (mut a, mut b) = pair(region).await;
        let before = a.transport.counters();
        (0..40).for_each(|number| a.send(&b, Lane::Datagram, numbered(number, 100)));
        a.transport.flush();
        let after = a.transport.counters();
        assert_eq!(after.datagram_writes - before.datagram_writes, 1);
        assert_eq!(after.datagram_bytes_out - before.datagram_bytes_out, 40 * 123);
        assert!(receive(40, &mut a, &mut b).await.iter().all(|it| it.0 == Lane::Datagram));
    }
}

#[tokio::test]
async fn what_is_too_large_or_too_much_goes_by_tcp_and_nothing_is_lost() {
    let (mut a, mut b) = pair("iad").await;
    a.send(&b, Lane::Datagram, numbered(0, MAX_DATAGRAM_FRAME));
    assert_eq!(receive(1, &mut a, &mut b).await, [(Lane::Datagram, 0)]);
    a.send(&b, Lane::Datagram, numbered(0, MAX_DATAGRAM_FRAME + 1));
    assert_eq!(receive(1, &mut a, &mut b).await, [(Lane::Live, 0)]);
    (0..1000).for_each(|number| a.send(&b, Lane::Datagram, numbered(number, 1200)));
    let frames = receive(1000, &mut a, &mut b).await;
    assert!(frames.iter().filter(|it| it.0 == Lane::Datagram).count() <= 105);
    send_until(Lane::Datagram, &mut a, &mut b).await;
}

#[tokio::test]
async fn only_datagrams_from_the_same_region_wake_a_resting_reader() {
    for (region, wakes) in [("iad", true), ("fra", false)] {
        let (a, mut b) = pair(region).await;
        a.send(&b, Lane::Datagram, numbered(1, 8));
        a.transport.flush();
        let wait = if wakes { PATIENCE } else { Duration::from_millis(50) };
        assert_eq!(timeout(wait, b.events.recv_near()).await.is_ok(), wakes);
        assert!(wakes || b.next_number().await == 1);
    }
}

#[tokio::test]
async fn frames_take_tcp_while_udp_is_blocked_and_only_then() {
    let (shaped, mut a, mut b) = Shaped::pair("block_udp = true\ndelay_scale = 0").await;
    (0..100).for_each(|number| a.send(&b, Lane::Datagram, numbered(number, 100)));
    assert!(receive(100, &mut a, &mut b).await.iter().all(|it| it.0 == Lane::Live));
    shaped.set("delay_scale = 0").await;
    send_until(Lane::Datagram, &mut a, &mut b).await;
    shaped.set("block_udp = true\ndelay_scale = 0").await;
    send_until(Lane::Live, &mut a, &mut b).await;
    assert_eq!(a.transport.counters().dials, 1);
}

#[tokio::test]
async fn a_node_whose_udp_port_is_taken_starts_and_gets_its_frames_by_tcp() {
    let taken = UdpSocket::bind("127.0.0.77:0").await.unwrap();
    let listen = taken.local_addr().unwrap();
    let mut a = Peer::bind(config("a", "iad")).await;
    let mut b = Peer::bind(Config { listen, ..config("b", "iad") }).await;
    for _ in 0..20 {
        a.send(&b, Lane::Datagram, numbered(0, 8));
        assert_eq!(receive(1, &mut a, &mut b).await, [(Lane::Live, 0)]);
    }
}

#[tokio::test]
async fn shaped_datagrams_take_the_regions_delay_and_are_lost_and_overtaken() {
    let (shaped, mut a, mut b) = Shaped::pair("").await;
    send_until(Lane::Datagram, &mut a, &mut b).await;
    shaped.set("loss_percent = 10\njitter_ms = 5").await;
    let (began, mut numbers) = (Instant::now(), Vec::new());
    (0..500).for_each(|number| a.send(&b, Lane::Datagram, numbered(number, 8)));
    a.transport.flush();
    while numbers.len() < 400 {
        numbers.extend(Some(b.next_number().await).filter(|number| *number < 500));
        assert!(numbers.is_empty() || began.elapsed() >= meshrow_geo::delay("iad", "fra").unwrap());
    }
    assert!(!numbers.is_sorted());
    sleep(Duration::from_millis(100)).await;
    assert!(run(&mut a, &mut b).await.iter().filter(|it| it.1 < 500).count() < 90);
}

#[tokio::test]
async fn a_kept_session_outlasts_the_idle_time_and_comes_back_after_a_restart() {
    let timeouts = Timeouts { idle: Duration::from_millis(300), ..Timeouts::default() };
    let listen: SocketAddr = "127.0.0.78:0".parse().unwrap();
    let mut a = Peer::bind_with(config("a", "iad"), timeouts).await;
    let mut b = Peer::bind_with(Config { listen, ..config("b", "iad") }, timeouts).await;
    a.transport.keep_open(&[b.addr]);
    wait_for_session(&mut a, &mut b).await;
    sleep(4 * timeouts.idle).await;
    assert_eq!(a.transport.counters().dials, 1);

    let listen = b.transport.local_addr();
    drop(b);
    assert_eq!(a.next().await, Event::Unreachable(listen.into()));
    assert_eq!(a.transport.counters().udp_peers, 0);
    let mut b = Peer::bind_with(Config { listen, ..config("b", "iad") }, timeouts).await;
    wait_for_session(&mut a, &mut b).await;

    a.transport.keep_open(&[]);
    peer::eventually(|| a.transport.counters().connections == 0).await;
}

#[tokio::test]
async fn a_connection_that_is_kept_again_and_again_does_not_fall_silent() {
    let timeouts = Timeouts { idle: Duration::from_millis(500), ..Timeouts::default() };
    let mut a = Peer::bind_with(config("a", "iad"), timeouts).await;
    let mut b = Peer::bind_with(config("b", "iad"), timeouts).await;
    let began = Instant::now();
    while began.elapsed() < 4 * timeouts.idle {
        a.transport.keep_open(&[]);
        a.transport.keep_open(&[b.addr]);
        run(&mut a, &mut b).await;
    }
    assert_eq!(a.transport.counters().dials, 1);
}

#[tokio::test]
async fn a_listener_learns_each_diallers_own_key() {
    let mut listener = Peer::bind(config("listener", "iad")).await;
    for name in ["a", "b"] {
        let config = config(name, "fra");
        let (key, dialler) = (config.key.public(), Peer::bind(config).await);
        assert_eq!(listener.transport.key_of(dialler.addr), None);
        dialler.reach(&mut listener).await;
        assert_eq!(listener.transport.key_of(dialler.addr), Some(key));
    }
}

#[tokio::test]
async fn stray_datagrams_are_counted_and_change_nothing() {
    let (mut a, mut b) = pair("iad").await;
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut rng = fastrand::Rng::with_seed(0);
    for length in [0, 1, 4, 5, 20, 21, 22, 1232, 1233, 9000] {
        let noise: Vec<_> = (0..length).map(|_| rng.u8(..)).collect();
        stranger.send_to(&noise, b.transport.local_addr()).await.unwrap();
    }
    while b.transport.counters().datagrams_refused < 10 {
        assert_eq!(run(&mut a, &mut b).await, []);
    }
    send_until(Lane::Datagram, &mut a, &mut b).await;
}
