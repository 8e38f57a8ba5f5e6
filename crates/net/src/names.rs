//! Looks up DNS names, so that one whose servers are silent holds up no other.
//!
//! The system's resolver blocks its caller. So each name that is being looked up has a thread of its
//! own, and all who ask meanwhile share its answer. A pool or a queue would let the names of a lost
//! region keep healthy peers apart.

use std::{
    collections::{HashMap, hash_map::Entry},
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex},
};

use tokio::sync::SetOnce;

use crate::lock;

type Answer = Arc<SetOnce<io::Result<Vec<SocketAddr>>>>;

pub struct Names {
    resolve: fn(&str) -> io::Result<Vec<SocketAddr>>,
    pending: Arc<Mutex<HashMap<String, Answer>>>,
}

impl Default for Names {
    fn default() -> Self {
        Self { resolve: |host| Ok((host, 0).to_socket_addrs()?.collect()), pending: Arc::default() }
    }
}

impl Names {
    pub async fn look_up(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        let mut sockets = match self.ask(host)?.wait().await {
            Ok(sockets) => sockets.clone(),
            Err(error) => return Err(io::Error::new(error.kind(), error.to_string())),
        };
        sockets.iter_mut().for_each(|socket| socket.set_port(port));
        Ok(sockets)
    }

    fn ask(&self, host: &str) -> io::Result<Answer> {
        match lock(&self.pending).entry(host.to_owned()) {
            Entry::Occupied(asked) => Ok(asked.get().clone()),
            Entry::Vacant(unasked) => {
                let (host, resolve, pending) =
                    (host.to_owned(), self.resolve, self.pending.clone());
                std::thread::Builder::new().name("lookup".into()).spawn(move || {
                    let sockets = resolve(&host);
                    lock(&pending).remove(&host).map(|answer| answer.set(sockets))
                })?;
                Ok(unasked.insert(Answer::default()).clone())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::time::Duration;

    use tokio::{net::TcpListener, time::timeout};

    use super::*;
    use crate::{Config, Event, Key, Lane, Secret, Transport};

    const PATIENCE: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn names_that_get_no_answer_hold_up_no_other_and_are_asked_once() {
        static SILENT: AtomicUsize = AtomicUsize::new(0);
        let resolve = |host: &str| {
            if host != "near" {
                SILENT.fetch_add(1, SeqCst);
                std::thread::sleep(2 * PATIENCE);
            }
            Ok(vec![([127, 0, 0, 1], 0).into()])
        };
        let names = Names { resolve, ..Names::default() };
        for far in (0..600).chain(0..600) {
            names.ask(&format!("far{far}")).unwrap();
        }
        let near = timeout(PATIENCE, names.look_up("near", 9)).await.unwrap().unwrap();
        assert_eq!(near, [([127, 0, 0, 1], 9).into()]);
        assert!(SILENT.load(SeqCst) <= 600);
    }

    #[tokio::test]
    async fn a_names_next_address_is_tried_after_a_failed_handshake() {
        let bind = async || {
            let (name, region) = Default::default();
            let (listen, key) = (([127, 0, 0, 1], 0).into(), Key::generate().unwrap());
            let secrets = vec![Secret::new("a secret for tests").unwrap()];
            let config =
                Config { listen, advertise: None, name, region, secrets, key, links: None };
            Transport::bind(config).await.unwrap()
        };
        let ((sender, _events), (receiver, mut events)) = (bind().await, bind().await);
        let port = receiver.local_addr().port();
        let stranger = TcpListener::bind(("127.0.0.2", port)).await.unwrap();
        let sockets = vec![stranger.local_addr().unwrap(), receiver.local_addr()];
        tokio::spawn(async move { while stranger.accept().await.is_ok() {} });
        lock(&sender.shared.names.pending).insert("both".into(), Arc::new(Ok(sockets).into()));
        assert!(sender.send(format!("both:{port}").parse().unwrap(), Lane::Live, "hello".into()));
        let event = timeout(PATIENCE, events.recv()).await.unwrap();
        assert!(matches!(event, Some(Event::Frame { .. })));
    }
}
