//! A transport on a free loopback port, with waits that fail instead of hanging.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use meshrow_net::{Address, Config, Event, Events, Key, Lane, Secret, Timeouts, Transport};
use tokio::time::{sleep, timeout};

pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Peer {
    pub transport: Transport,
    pub events: Events,
    pub addr: Address,
}

pub fn secrets(texts: &[&str]) -> Vec<Secret> {
    texts.iter().map(|text| Secret::new(text).unwrap()).collect()
}

pub fn config(name: &str, region: &str) -> Config {
    static SECRETS: LazyLock<Vec<Secret>> = LazyLock::new(|| secrets(&["a secret for tests"]));
    let (listen, secrets) = ("127.0.0.1:0".parse().unwrap(), SECRETS.clone());
    Config {
        listen,
        advertise: None,
        name: name.into(),
        region: region.into(),
        secrets,
        key: Key::generate().unwrap(),
        links: None,
    }
}

/// A frame of `size` bytes that starts with `number`.
pub fn numbered(number: u64, size: usize) -> Bytes {
    let mut frame = vec![0; size];
    frame[..8].copy_from_slice(&number.to_le_bytes());
    frame.into()
}

pub async fn eventually(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, poll).await.expect("the condition comes true");
}

impl Peer {
    #[allow(dead_code, reason = "not every test file uses it")]
    pub async fn bind(config: Config) -> Peer {
        Peer::bind_with(config, Timeouts::default()).await
    }

    pub async fn bind_with(config: Config, timeouts: Timeouts) -> Peer {
        let (transport, events) = Transport::bind_with(config, timeouts).await.unwrap();
        Peer { addr: transport.local_addr().into(), transport, events }
    }

    pub fn send(&self, to: &Peer, lane: Lane, frame: Bytes) {
        assert!(self.transport.send(to.addr, lane, frame), "the queue is full");
    }

    /// Sends one frame and waits for it to arrive.
    pub async fn reach(&self, to: &mut Peer) {
        self.send(to, Lane::Live, numbered(u64::MAX, 8));
        assert_eq!(to.next_number().await, u64::MAX);
    }

    pub async fn next(&mut self) -> Event {
        timeout(PATIENCE, self.events.recv()).await.expect("an event comes").unwrap()
    }

    /// The number in the next frame. Reports of unreachable peers are skipped.
    pub async fn next_number(&mut self) -> u64 {
        loop {
            if let Event::Frame { bytes, .. } = self.next().await {
                return u64::from_le_bytes(*bytes.first_chunk().unwrap());
            }
        }
    }
}
