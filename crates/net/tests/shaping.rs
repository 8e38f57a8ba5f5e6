//! Link shaping over real loopback sockets. Only lower bounds on time are asserted: a busy machine is slower.

mod peer;

use std::{
    fs,
    time::{Duration, Instant, SystemTime},
};

use meshrow_net::{Config, Event, Lane, Links, Timeouts, shaping::REFRESH};
use peer::{PATIENCE, Peer, config, eventually, numbered};
use tempfile::TempDir;
use tokio::time::sleep;

const CUT_A: &str = "cuts = [{from = ['a']}]";

struct Network {
    dir: TempDir,
    timeouts: Timeouts,
}

impl Network {
    async fn new(text: &str) -> Network {
        let network = Network { dir: TempDir::new().unwrap(), timeouts: Timeouts::default() };
        network.set(text).await;
        network
    }

    async fn set(&self, text: &str) {
        fs::write(self.dir.path().join("new"), text).unwrap();
        fs::rename(self.dir.path().join("new"), self.dir.path().join("links.toml")).unwrap();
        sleep(REFRESH).await;
    }

    fn links(&self, name: &str, region: &str) -> Links {
        Links::open(self.dir.path().join("links.toml"), name, region).unwrap()
    }

    async fn peer(&self, name: &str, region: &str) -> Peer {
        Peer::bind_with(
            Config { links: Some(self.links(name, region)), ..config(name, region) },
            self.timeouts,
        )
        .await
    }

    /// Node a in iad and node b in fra, connected both ways.
    async fn pair(&self) -> (Peer, Peer) {
        let (mut a, mut b) = (self.peer("a", "iad").await, self.peer("b", "fra").await);
        a.reach(&mut b).await;
        b.reach(&mut a).await;
        (a, b)
    }
}

#[tokio::test]
async fn frames_take_the_regions_delay_and_connecting_takes_two_round_trips() {
    let network = Network::new("").await;
    let (a, mut b) = (network.peer("a", "iad").await, network.peer("b", "sin").await);
    let delay = meshrow_geo::delay("iad", "sin").unwrap();
    for trips in [5, 1, 1] {
        let started = Instant::now();
        a.reach(&mut b).await;
        assert!(
            started.elapsed() >= trips * delay,
            "{:?} for {trips} of {delay:?}",
            started.elapsed()
        );
    }
}

#[tokio::test]
async fn a_frame_that_is_read_late_is_not_delayed_again() {
    let network = Network::new("").await;
    let (a, mut b) = network.pair().await;
    network.set("delay_scale = 20").await;
    let writes = a.transport.counters().writes;
    a.send(&b, Lane::Live, numbered(1, 8));
    eventually(|| a.transport.counters().writes > writes).await;
    sleep(40 * meshrow_geo::delay("iad", "fra").unwrap()).await;
    assert!(b.events.try_recv().is_some());
}

#[tokio::test]
async fn jitter_and_loss_keep_every_frame_in_order() {
    let network = Network::new("delay_scale = 0.1\njitter_ms = 20\nloss_percent = 10").await;
    let (a, mut b) = network.pair().await;
    for number in 0..300 {
        a.send(&b, Lane::Live, numbered(number, 100));
        tokio::task::yield_now().await;
    }
    for number in 0..300 {
        assert_eq!(b.next_number().await, number);
    }
}

#[tokio::test]
async fn the_wan_cap_is_shared_by_all_peers_and_live_frames_pass_bulk() {
    let network = Network::new("wan_mbit = 16\ndelay_scale = 0").await;
    let (a, mut b) = network.pair().await;
    let mut c = network.peer("c", "sin").await;
    let started = Instant::now();
    a.send(&b, Lane::Bulk, numbered(1, 1_000_000));
    a.send(&c, Lane::Bulk, numbered(1, 1_000_000));
    eventually(|| a.transport.queued(b.addr, Lane::Bulk) < 1_000_000).await;
    a.send(&b, Lane::Live, numbered(2, 100));
    assert_eq!([b.next_number().await, b.next_number().await, c.next_number().await], [2, 1, 1]);
    assert!(started.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_receivers_link_is_shared_by_all_senders() {
    let network = Network::new("link_mbit = 16").await;
    let (a, b, mut c) = (
        network.peer("a", "iad").await,
        network.peer("b", "iad").await,
        network.peer("c", "iad").await,
    );
    let started = Instant::now();
    [&a, &b].iter().for_each(|sender| sender.send(&c, Lane::Bulk, numbered(1, 1_000_000)));
    assert_eq!([c.next_number().await, c.next_number().await], [1, 1]);
    assert!(started.elapsed() >= Duration::from_millis(990));
}

#[tokio::test]
async fn a_regions_bottleneck_is_shared_by_all_who_send_into_it() {
    let network = Network::new("bottlenecks = [{at = 'fra', mbit = 16}]").await;
    let (a, b) = (network.peer("a", "iad").await, network.peer("b", "sin").await);
    let (mut c, mut d) = (network.peer("c", "fra").await, network.peer("d", "fra").await);
    let started = Instant::now();
    a.send(&c, Lane::Bulk, numbered(1, 2_000_000));
    b.send(&d, Lane::Live, numbered(2, 2_000_000));
    assert_eq!([c.next_number().await, d.next_number().await], [1, 2]);
    assert!(started.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn little_of_a_burst_waits_for_a_link_that_was_cut_just_before() {
    let mut network = Network::new("").await;
    network.timeouts.stall = PATIENCE;
    let (a, mut b) = network.pair().await;
    network.set(CUT_A).await;
    for number in 0..1500 {
        a.send(&b, Lane::Datagram, numbered(number, 1200));
        tokio::task::yield_now().await;
    }
    sleep(Duration::from_secs(1)).await;
    network.set("").await;
    a.send(&b, Lane::Live, numbered(u64::MAX, 8));
    let mut late = 0;
    while b.next_number().await != u64::MAX {
        late += 1200;
    }
    assert!(late < 512 << 10, "{late} bytes came");
}

#[tokio::test]
async fn a_short_cut_only_delays_frames() {
    let mut network = Network::new("").await;
    network.timeouts.stall = PATIENCE;
    let (mut a, mut b) = network.pair().await;
    network.set(CUT_A).await;
    a.send(&b, Lane::Live, numbered(1, 8));
    b.send(&a, Lane::Live, numbered(2, 8));
    sleep(Duration::from_millis(300)).await;
    assert_eq!((a.events.try_recv(), b.events.try_recv()), (None, None));
    network.set("").await;
    assert_eq!((b.next_number().await, a.next_number().await), (1, 2));
}

#[tokio::test]
async fn a_long_cut_times_out_refuses_new_connections_and_heals() {
    let mut network = Network::new("").await;
    network.timeouts.stall = Duration::from_secs(1);
    let (mut a, mut b) = network.pair().await;
    network.set(CUT_A).await;
    for lane in [Lane::Live, Lane::Live, Lane::Bulk] {
        let started = Instant::now();
        a.send(&b, lane, numbered(1, 8));
        assert_eq!(a.next().await, Event::Unreachable(b.addr));
        assert!(started.elapsed() >= Duration::from_secs(1), "a cut is silent");
    }
    network.set("").await;
    a.send(&b, Lane::Live, numbered(2, 8));
    assert_eq!(b.next_number().await, 2);
}

/// A full link makes all of its connections stuck, and would then have to carry those too.
#[tokio::test]
async fn stuck_connections_send_few_datagrams() {
    const PEERS: usize = 20;
    let network = Network::new("").await;
    let (mut a, mut peers) = (network.peer("a", "iad").await, Vec::new());
    for number in 0..PEERS {
        peers.push(network.peer(&format!("b{number}"), "syd").await);
    }
    a.transport.keep_open(&Vec::from_iter(peers.iter().map(|peer| peer.addr)));
    eventually(|| {
        for peer in peers.iter_mut().chain([&mut a]) {
            while peer.events.try_recv().is_some() {}
        }
        a.transport.counters().udp_peers == PEERS as u64
    })
    .await;

    network.set(CUT_A).await;
    let (began, before) = (Instant::now(), a.transport.counters().datagrams_out);
    peers.iter().for_each(|peer| a.send(peer, Lane::Live, numbered(1, 8)));
    while !matches!(a.next().await, Event::Unreachable(_)) {}
    let each = (a.transport.counters().datagrams_out - before) as f64 / PEERS as f64;
    assert!(each <= 10.0 * began.elapsed().as_secs_f64() + 2.0, "{each} on each path");
}

#[tokio::test]
async fn a_one_way_cut_leaves_the_other_way_open_and_a_bad_edit_changes_nothing() {
    let network = Network::new("cuts = [{from = ['iad'], one_way = true}]").await;
    let (mut a, mut b) = (network.peer("a", "iad").await, network.peer("b", "fra").await);
    network.set("cuts = [{").await;
    b.reach(&mut a).await;
    a.send(&b, Lane::Live, numbered(1, 8));
    assert_eq!(a.next().await, Event::Unreachable(b.addr));
    assert_eq!(b.events.try_recv(), None);
}

#[tokio::test]
async fn a_clock_offset_moves_only_its_node() {
    let network = Network::new("").await;
    let (a, b) = (network.links("a", "iad"), network.links("b", "iad"));
    network.set("clock_offset_ms.a = -3_600_000").await;
    let (before, skewed, plain, after) = (SystemTime::now(), a.now(), b.now(), SystemTime::now());
    assert!(
        (before..=after).contains(&(skewed + Duration::from_secs(3600)))
            && (before..=after).contains(&plain)
    );
}

#[test]
fn a_missing_links_file_is_named_in_the_error() {
    let error = Links::open("no-such-links.toml", "a", "iad").unwrap_err();
    assert!(error.to_string().contains("no-such-links.toml"));
}
