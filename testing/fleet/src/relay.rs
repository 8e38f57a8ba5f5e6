//! Carries a follower's connections to one of its upstreams, and holds their bytes while the links
//! file cuts the two apart. It adds no delay and loses nothing.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};

use meshrow_net::shaping::REFRESH;
use rustix::net::sockopt::set_socket_recv_buffer_size;

use crate::{files::Files, layout::Seat, network, ports::loopback};

/// Left to itself, Linux lets a busy socket take in 32 MB, which would hide a stalled follower from
/// its upstream. A real link holds little.
const RECEIVE_BYTES: usize = 1 << 20;

pub(crate) struct Relay {
    address: SocketAddr,
    way: Arc<Way>,
}

struct Way {
    files: Files,
    /// The follower and the upstream.
    ends: [Seat; 2],
    /// When the links file was last read, and whether it then cut the way in either direction.
    known: Mutex<Option<(Instant, bool)>>,
    is_closed: AtomicBool,
}

impl Relay {
    pub fn open(files: &Files, follower: &Seat, upstream: &Seat) -> io::Result<Relay> {
        let (listener, ends) =
            (TcpListener::bind(loopback(0))?, [follower.clone(), upstream.clone()]);
        let way = Arc::new(Way {
            files: files.clone(),
            ends,
            known: Mutex::default(),
            is_closed: false.into(),
        });
        let relay = Relay { address: listener.local_addr()?, way: way.clone() };
        thread::spawn(move || {
            for near in listener.incoming().flatten().take_while(|_| !way.is_closed.load(Relaxed)) {
                let way = way.clone();
                thread::spawn(move || way.carry(&near));
            }
        });
        Ok(relay)
    }

    /// It ends with the upstream's name, for whoever reads the follower's status.
    pub fn url(&self) -> String {
        format!("http://{}#{}", self.address, self.way.ends[1].name)
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.way.is_closed.store(true, Relaxed);
        let _ = TcpStream::connect(self.address);
    }
}

impl Way {
    fn carry(&self, near: &TcpStream) -> io::Result<()> {
        self.wait_while_cut();
        let far = &TcpStream::connect(loopback(self.ends[1].port))?;
        set_socket_recv_buffer_size(far, RECEIVE_BYTES)?;
        thread::scope(|scope| {
            for (from, to) in [(near, far), (far, near)] {
                scope.spawn(move || {
                    let _ = self.copy(from, to);
                    let _ = to.shutdown(Shutdown::Both);
                });
            }
        });
        Ok(())
    }

    fn copy(&self, mut from: &TcpStream, mut to: &TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        to.set_nodelay(true)?;
        loop {
            let read = from.read(&mut buffer);
            self.wait_while_cut();
            match read? {
                0 => return Ok(()),
                len => to.write_all(&buffer[..len])?,
            }
        }
    }

    fn wait_while_cut(&self) {
        while self.is_cut() && !self.is_closed.load(Relaxed) {
            thread::sleep(REFRESH);
        }
    }

    /// TCP needs both directions.
    fn is_cut(&self) -> bool {
        let mut known = self.known.lock().unwrap();
        let read = || {
            let [one, other] = self.ends.each_ref().map(|it| (&*it.name, &*it.region));
            let (now, links) = (Instant::now(), network::read(&self.files).unwrap_or_default());
            (now, links.cuts_off(one, other) || links.cuts_off(other, one))
        };
        known.take_if(|(at, _)| at.elapsed() >= REFRESH);
        known.get_or_insert_with(read).1
    }
}
