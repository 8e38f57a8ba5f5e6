//! One of the two nodes, whose slow writes can be held up.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use meshrow_core::control::Control;
use meshrow_core::engine::{Action, Event};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::txn::Txn;
use meshrow_disk::{Notice, Options};
use meshrow_model::{ApiError, Value};
use meshrow_store::{Input, Record};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::host::{Host, PATIENCE, member_info};
use crate::model::contents;

/// What the test hears while a slow write is under way.
pub enum Signal {
    /// A slow write waits until this is dropped.
    Paused(#[allow(dead_code, reason = "it is only dropped")] Sender<()>),
    Ended,
}

/// While it has a listener, it holds up whoever comes by.
#[derive(Clone, Debug, Default)]
pub struct Gate(pub Arc<Mutex<Option<Sender<Signal>>>>);

impl Gate {
    fn wait(&self) {
        let (listener, (go_on, wait)) = (self.0.lock().clone(), mpsc::channel());
        drop(listener.map(|it| it.send(Signal::Paused(go_on))));
        let _ = wait.recv();
    }
}

/// A statement that has this as its input stops there, on its view.
impl Input for Gate {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        self.wait();
        Box::new(std::iter::empty())
    }
}

pub struct Site {
    pub host: Host,
    pub gate: Gate,
    /// What it has told its engine, and the other has yet to get.
    outbox: Vec<Event>,
    _dir: TempDir,
}

impl Site {
    pub fn new(start: impl FnOnce(&std::path::Path, Options) -> Host) -> Self {
        let (_dir, gate) = (tempfile::tempdir().unwrap(), Gate::default());
        let (usual, at_clock) = (Options::default().clock, gate.clone());
        // A slow write asks the time for its preview, when its shadow is made and its rounds are yet to come.
        let clock = Arc::new(move || {
            if std::thread::current().name() == Some("slow write") {
                at_clock.wait();
            }
            usual()
        });
        let host = start(_dir.path(), Options { clock, ..Options::default() });
        Self { host, gate, outbox: Vec::new(), _dir }
    }

    pub fn state<T>(&self, look: impl FnOnce(&FleetState) -> T) -> T {
        self.host.disk.with_fleet_state(look)
    }

    pub fn contents(&self) -> Vec<Vec<Vec<Value>>> {
        self.host.opened.readers.with(|conn| Ok(contents(conn))).unwrap()
    }

    /// Gives the time of its stamp.
    pub fn author(&mut self, control: Control) -> u64 {
        let origin = self.host.opened.origin;
        let held = self.state(|it| it.version(origin));
        self.host.act(Action::Author(control));
        self.await_commit(|it| {
            it.id().origin == origin && it.id().version > held && it.control().is_some()
        });
        self.state(|it| it.origins()[&origin].time)
    }

    fn await_commit(&mut self, is_it: impl Fn(&Txn) -> bool) {
        loop {
            let event = event(self.host.notices.recv_timeout(PATIENCE).unwrap());
            let has_come = matches!(&event, Event::Committed(txns) if txns.iter().any(&is_it));
            self.outbox.push(event);
            if has_come {
                return;
            }
        }
    }

    /// Waits until it holds these, which must be in an order that it can take.
    pub fn take(&mut self, txns: impl IntoIterator<Item = Txn>) {
        for txn in txns {
            if !self.state(|it| it.contains(txn.id())) {
                self.host.opened.run.apply([txn.clone()]);
                self.await_commit(|it| it.id() == txn.id());
            }
        }
    }

    /// Gives the other all its transactions and previews so far.
    pub fn tell(&mut self, other: &mut Self) {
        self.outbox.extend(self.host.notices.try_iter().map(event));
        for event in self.outbox.drain(..) {
            match event {
                Event::Committed(txns) => other.take(txns),
                Event::Preview(txn) => other.preview(txn),
                _ => {}
            }
        }
    }

    /// Leaves a preview some time to get its shadow, unless an earlier one may still have that.
    fn preview(&self, txn: Txn) {
        let (before, since) = (self.host.disk.stats(), Instant::now());
        let may_shadow = txn.id().is_preview() && before.previews == before.begun_early;
        self.host.act(Action::Preview { from: member_info("b").address, txn });
        while may_shadow
            && self.host.disk.stats().previews == before.previews
            && since.elapsed().as_secs() < 2
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

fn event(notice: Notice) -> Event {
    let Notice::Event(event) = notice else { panic!("unexpected {notice:?}") };
    event
}
