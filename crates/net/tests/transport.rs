//! The transport over real loopback sockets.

mod peer;

use std::time::Duration;

use bytes::Bytes;
use meshrow_net::{BindError, Config, Event, Lane, MAX_FRAME, Timeouts, Transport, WIRE_VERSION};
use peer::{PATIENCE, Peer, config, eventually, numbered, secrets};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::timeout,
};

async fn pair() -> (Peer, Peer) {
    (Peer::bind(config("a", "iad")).await, Peer::bind(config("b", "iad")).await)
}

async fn with_secrets(texts: &[&str]) -> Peer {
    Peer::bind(Config { secrets: secrets(texts), ..config("n", "iad") }).await
}

/// What a listener answers to these bytes before it closes.
async fn answer_to(peer: &Peer, bytes: &[u8]) -> Vec<u8> {
    let mut stream = TcpStream::connect(peer.transport.local_addr()).await.unwrap();
    let _ = stream.write_all(bytes).await;
    let mut answer = Vec::new();
    let _ = timeout(PATIENCE, stream.read_to_end(&mut answer)).await.expect("the listener closes");
    answer
}

#[tokio::test]
async fn frames_arrive_whole_and_in_order_from_the_advertised_address() {
    let (a, mut b) = pair().await;
    let frames: Vec<Bytes> =
        [0, 1, 300, 70_000, MAX_FRAME, 5].map(|size| vec![size as u8; size].into()).into();
    for lane in [Lane::Live, Lane::Bulk] {
        assert!(frames.iter().all(|frame| a.transport.send(b.addr, lane, frame.clone())));
        for frame in &frames {
            assert!(b.next().await == Event::Frame { from: a.addr, lane, bytes: frame.clone() });
        }
    }
    assert!(!a.transport.send(b.addr, Lane::Bulk, vec![0; MAX_FRAME + 1].into()));
    let (sent, received) = (a.transport.counters(), b.transport.counters());
    assert_eq!((sent.frames_out, received.frames_in, sent.frames_dropped), (12, 12, 1));
    assert_eq!((sent.bytes_out, sent.bytes_in), (received.bytes_in, received.bytes_out));
}

#[tokio::test]
async fn frames_queued_together_share_one_write_and_one_tag() {
    let (a, mut b) = pair().await;
    a.reach(&mut b).await;
    let before = a.transport.counters();
    (0..100).for_each(|number| a.send(&b, Lane::Live, numbered(number, 50)));
    for number in 0..100 {
        assert_eq!(b.next_number().await, number);
    }
    let after = a.transport.counters();
    assert_eq!(
        (after.writes - before.writes, after.bytes_out - before.bytes_out),
        (1, 100 * 51 + 18)
    );
}

#[tokio::test]
async fn an_unspecified_advertised_ip_becomes_the_connections_source() {
    let a =
        Peer::bind(Config { advertise: Some("0.0.0.0:9".parse().unwrap()), ..config("a", "iad") })
            .await;
    let mut b = Peer::bind(config("b", "iad")).await;
    a.send(&b, Lane::Live, Bytes::new());
    assert!(
        matches!(b.next().await, Event::Frame { from, .. } if from.to_string() == "127.0.0.1:9")
    );
}

#[tokio::test]
async fn a_peer_with_another_secret_gets_nothing_through_and_learns_why() {
    let (mut a, mut b) = (with_secrets(&["ours"]).await, with_secrets(&["theirs"]).await);
    a.send(&b, Lane::Live, numbered(1, 8));
    assert_eq!(a.next().await, Event::Unreachable(b.addr));
    assert!(a.transport.refusal().unwrap().contains("different fleet secret"));
    eventually(|| b.transport.counters().refused == 1).await;
    assert_eq!(b.events.try_recv(), None);
    assert_eq!(a.transport.counters().bytes_in, 7, "only the preamble and an empty message");
}

#[tokio::test]
async fn nodes_at_neighbouring_steps_of_a_secrets_rotation_reach_each_other() {
    for (first, second) in [(&["old"][..], &["new", "old"][..]), (&["new", "old"], &["new"])] {
        let (mut a, mut b) = (with_secrets(first).await, with_secrets(second).await);
        a.reach(&mut b).await;
        b.reach(&mut a).await;
        assert_eq!((a.transport.refusal(), b.transport.refusal()), (None, None));
    }
}

#[tokio::test]
async fn a_newer_wire_version_is_refused_on_both_sides() {
    let mut a = Peer::bind(config("a", "iad")).await;
    let newer = [b'M', b'R', b'O', b'W', WIRE_VERSION + 1, 0, 0];
    assert_eq!(answer_to(&a, &newer).await, [b'M', b'R', b'O', b'W', WIRE_VERSION, 0, 0]);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = listener.local_addr().unwrap();
    a.transport.send(addr.into(), Lane::Live, numbered(1, 8));
    let (mut stream, _) = listener.accept().await.unwrap();
    stream.write_all(&newer).await.unwrap();
    assert_eq!(a.next().await, Event::Unreachable(addr.into()));
    assert!(a.transport.refusal().unwrap().contains(&format!("wire version {}", WIRE_VERSION + 1)));
}

#[tokio::test]
async fn garbage_and_silence_are_turned_away_and_peers_still_get_in() {
    let a = Peer::bind(config("a", "iad")).await;
    let timeouts = Timeouts { handshake: Duration::from_secs(1), ..Timeouts::default() };
    let mut b = Peer::bind_with(config("b", "iad"), timeouts).await;
    assert_eq!(answer_to(&b, b"").await, b"");
    assert!(answer_to(&b, b"GET / HTTP/1.1\r\n\r\n").await.len() <= 7);
    let mut rng = fastrand::Rng::with_seed(1);
    for length in [0u16, 1, 31, 32, 47, 48, 49, 1024, 1025, u16::MAX] {
        let mut bytes = [&b"MROW"[..], &[WIRE_VERSION], &length.to_be_bytes()].concat();
        bytes.extend((0..length).map(|_| rng.u8(..)));
        assert!(answer_to(&b, &bytes).await.len() <= 7);
    }
    assert_eq!(b.events.try_recv(), None);
    a.reach(&mut b).await;
}

#[tokio::test]
async fn past_the_limit_on_handshakes_the_oldest_gives_way() {
    let a = Peer::bind(config("a", "iad")).await;
    let mut b = Peer::bind_with(
        config("b", "iad"),
        Timeouts { handshake: 10 * PATIENCE, ..Timeouts::default() },
    )
    .await;
    let mut silent = Vec::new();
    for _ in 0..1100 {
        silent.push(TcpStream::connect(b.transport.local_addr()).await.unwrap());
    }
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap();
    eventually(|| b.transport.counters().refused == 1100 - (files / 8).min(1024)).await;
    a.reach(&mut b).await;
}

#[tokio::test]
async fn a_stopped_peer_is_reported_and_reached_again_after_its_restart() {
    let (mut a, mut b) = pair().await;
    a.reach(&mut b).await;
    let (addr, listen) = (b.addr, b.transport.local_addr());
    drop(b);
    assert_eq!(a.next().await, Event::Unreachable(addr));
    a.transport.send(addr, Lane::Live, numbered(1, 8));
    assert_eq!(a.next().await, Event::Unreachable(addr));
    assert_eq!(a.transport.queued_total(Lane::Live), 0);

    let mut b = Peer::bind(Config { listen, ..config("b", "iad") }).await;
    a.send(&b, Lane::Live, numbered(2, 8));
    assert_eq!(b.next_number().await, 2);
}

#[tokio::test]
async fn live_frames_pass_a_jammed_bulk_lane_whose_queue_stays_bounded() {
    let a = Peer::bind_with(
        config("a", "iad"),
        Timeouts { stall: 10 * PATIENCE, ..Timeouts::default() },
    )
    .await;
    let mut b = Peer::bind(config("b", "iad")).await;
    let mut accepted = 0;
    for _ in 0..200 {
        accepted += u64::from(a.transport.send(b.addr, Lane::Bulk, numbered(accepted, 1 << 20)));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    assert!(accepted < 100, "{accepted} MiB were taken for a peer that reads nothing");
    assert!((1 << 20..=2 * MAX_FRAME + 128).contains(&a.transport.queued(b.addr, Lane::Bulk)));

    a.send(&b, Lane::Live, numbered(777, 8));
    let live = timeout(PATIENCE, b.events.recv_live()).await.unwrap();
    assert_eq!(
        live,
        Some(Event::Frame { from: a.addr, lane: Lane::Live, bytes: numbered(777, 8) })
    );
    for number in 0..accepted {
        assert_eq!(b.next_number().await, number);
    }
}

#[tokio::test]
async fn a_peer_that_takes_no_bytes_is_given_up_on() {
    let timeouts = Timeouts { stall: Duration::from_millis(500), ..Timeouts::default() };
    let mut a = Peer::bind_with(config("a", "iad"), timeouts).await;
    let b = Peer::bind(config("b", "iad")).await;
    eventually(|| {
        a.transport.send(b.addr, Lane::Live, numbered(0, 1 << 20));
        a.events.try_recv() == Some(Event::Unreachable(b.addr))
    })
    .await;
}

#[tokio::test]
async fn an_idle_connection_closes_quietly_and_reopens_on_demand() {
    let timeouts = Timeouts { idle: Duration::from_millis(200), ..Timeouts::default() };
    let mut a = Peer::bind_with(config("a", "iad"), timeouts).await;
    let mut b = Peer::bind(config("b", "iad")).await;
    for dials in 1..=2 {
        a.reach(&mut b).await;
        eventually(|| a.transport.counters().connections + b.transport.counters().connections == 0)
            .await;
        assert_eq!((a.transport.counters().dials, a.events.try_recv()), (dials, None));
    }
}

#[tokio::test]
async fn a_busy_port_is_named_in_the_error() {
    let a = Peer::bind(config("a", "iad")).await;
    let error = Transport::bind(Config { listen: a.transport.local_addr(), ..config("b", "iad") })
        .await
        .err()
        .unwrap();
    assert!(
        matches!(error, BindError::Listen { .. })
            && error.to_string().contains(&a.addr.to_string())
    );
}

#[tokio::test]
async fn frames_from_another_region_wait_until_they_are_asked_for() {
    let timeouts = Timeouts { idle: Duration::from_millis(200), ..Timeouts::default() };
    let (a, mut b) = pair().await;
    let far = Peer::bind_with(config("far", "sin"), timeouts).await;
    let sizes = [8, 300_000, 100];
    (0..).zip(sizes).for_each(|(number, size)| far.send(&b, Lane::Live, numbered(number, size)));
    eventually(|| far.transport.counters().writes > 0).await;
    a.send(&b, Lane::Live, numbered(777, 8));
    let near = timeout(PATIENCE, b.events.recv_near()).await.unwrap();
    assert!(matches!(near, Some(Event::Frame { from, .. }) if from == a.addr));

    for (number, size) in (0..).zip(sizes) {
        let bytes = numbered(number, size);
        assert_eq!(b.next().await, Event::Frame { from: far.addr, lane: Lane::Live, bytes });
    }
    eventually(|| b.events.try_recv().is_none() && b.transport.counters().connections == 1).await;
    far.reach(&mut b).await;
}

#[tokio::test]
async fn frames_left_in_a_replaced_connection_never_arrive_after_newer_ones() {
    for region in ["iad", "sin"] {
        replace_connections_from(region).await;
    }
}

async fn replace_connections_from(region: &str) {
    let timeouts = Timeouts { stall: Duration::from_millis(300), ..Timeouts::default() };
    let a = Peer::bind_with(config("a", region), timeouts).await;
    let mut b = Peer::bind(config("b", "iad")).await;
    let mut sent = 0;
    // b reads nothing, so each connection stalls with frames inside it and a dials another.
    eventually(|| {
        for _ in 0..200 {
            sent += u64::from(a.transport.send(b.addr, Lane::Live, numbered(sent, 2000)));
        }
        a.transport.counters().dials >= 3
    })
    .await;

    let (mut received, mut next) = (Vec::new(), sent);
    eventually(|| {
        a.transport.send(b.addr, Lane::Live, numbered(next, 8));
        next += 1;
        while let Some(Event::Frame { bytes, .. }) = b.events.try_recv() {
            received.push(u64::from_le_bytes(*bytes.first_chunk().unwrap()));
        }
        received.iter().filter(|number| **number >= sent).count() >= 20
    })
    .await;
    assert!(received.is_sorted_by(|earlier, later| earlier < later));
    assert!(received.len() < next as usize - 200, "the stalls lost frames");
}
