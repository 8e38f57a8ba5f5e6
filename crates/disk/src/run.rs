//! The engine's handle on the disk. It turns the engine's actions into jobs for the disk's threads.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use meshrow_core::engine::{Action, Channel, Event, Lane, State};
use meshrow_core::ids::{Address, FleetId, MemberId, OriginId};
use meshrow_core::replica::mark::{Assurance, Mark};
use meshrow_core::txn::Txn;
use meshrow_core::wire::{Envelope, Message};
use meshrow_core::writer::Replication;
use parking_lot::RwLock;
use serde::Serialize;

use crate::integrity::audit;
use crate::large::Link;
use crate::recovery::set_aside;
use crate::threads::server::Errand;
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::command::{AllowPruning, Ask, GoOnAs, HideFile, ReplaySetAside, ShowFile};
use crate::writer::queue::Queue;
use crate::{Error, random_id, snapshot};

/// Hands a frame to the transport's bulk lane, from any thread.
pub type SendBulk = Box<dyn Fn(Address, Bytes) + Send + Sync>;

/// The transport, and whom this run's envelopes name.
pub(crate) struct Direct {
    sender: (FleetId, MemberId),
    send: SendBulk,
}

/// Takes one engine's actions. It ignores them once the directory has been opened again.
#[derive(Clone)]
pub struct Run {
    pub(crate) shared: Arc<Shared>,
    pub(crate) member: MemberId,
    pub(crate) origin: OriginId,
    /// What the machine's memory said of the disk when this run began.
    pub assurance: Assurance,
    pub(crate) is_over: Arc<AtomicBool>,
    pub(crate) direct: Arc<RwLock<Option<Direct>>>,
    pub(crate) errands: mpsc::Sender<Errand>,
    pub(crate) snapshots: mpsc::Sender<snapshot::Input>,
    pub(crate) terms: crate::term::Threads,
    pub(crate) audits: mpsc::SyncSender<audit::Input>,
}

impl Run {
    /// The mark of what the node last showed on another directory, since its machine booted.
    pub fn shown_elsewhere(&self) -> Option<Mark> {
        self.shared.shown.mark.lock().elsewhere.clone()
    }

    /// Hides the file while this member's notice to leave stands.
    pub fn set_notice(&self, is_given: bool) {
        if is_given || self.shared.is_ready.load(Relaxed) {
            if is_given { self.order(HideFile) } else { self.order(ShowFile) }
        }
    }

    /// This node's own transactions.
    pub fn history(&self) -> &meshrow_history::History {
        &self.shared.history
    }

    /// Takes an action if it concerns only the disk, and otherwise hands it back. It never blocks.
    pub fn perform(&self, action: Action) -> Option<Action> {
        match action {
            Action::Apply(txn) => self.apply([txn]),
            Action::Author(draft) => {
                self.enqueue(|queue| queue.schedule.push_replication(Replication::Author(draft)))
            }
            Action::SetClock(timeline) => *self.shared.timeline.lock() = timeline,
            Action::Serve { request, wants, budget_bytes } => {
                self.send(Errand::Serve { request, wants, budget_bytes });
            }
            Action::Stage(fragment) => self.send(Errand::Stage(fragment)),
            Action::ServeStaged { request, id, indexes } => {
                self.send(Errand::ServeStaged { request, id, indexes });
            }
            Action::Assemble(id) => self.send(Errand::Assemble(id)),
            Action::Discard(id) => self.send(Errand::Discard(id)),
            Action::Preview { from, txn } => self.send(Errand::Preview(from, txn)),
            Action::SaveVote(vote) => self.send(Errand::SaveVote(self.member, vote)),
            Action::JoinAnew => self.order(GoOnAs(None)),
            Action::GoOnAs(member) => self.order(GoOnAs(Some(member))),
            Action::Snapshot { donors, expelled, site } => {
                self.tell_snapshots(snapshot::Input::Start { donors, expelled, site });
            }
            Action::Deliver { from, channel: Channel::Transfer, payload } => {
                self.tell_snapshots(snapshot::Input::Frame(from, payload));
            }
            // A question that finds no room goes unanswered, which its sender expects.
            Action::Deliver { from, channel: Channel::Audit, payload } => {
                let _ = self.audits.try_send(audit::Input::Frame(from, payload));
            }
            Action::KeepBack(txns) => self.enqueue(|queue| queue.schedule.keep_back(txns)),
            Action::MayPrune(may) => self.order(AllowPruning(may)),
            Action::Sequel(txns) => {
                drop(self.shared.sequel.lock().as_ref().map(|it| it.send(txns)))
            }
            Action::Publish => self.shared.may_publish.store(true, Relaxed),
            Action::CatchingUp(is_so) => self.shared.is_catching_up.store(is_so, Relaxed),
            Action::State(state) => {
                self.shared.is_ready.store(state == State::Ready, Relaxed);
                self.tell_snapshots(snapshot::Input::State(state));
                match state {
                    State::Joining => self.order(ReplaySetAside),
                    State::Ready => self.order(ShowFile),
                    State::Expelled => self.order(HideFile),
                    _ => {}
                }
                return Some(action);
            }
            Action::Term(task) => return self.terms.perform(task).map(Action::Term),
            Action::Left => {
                self.order(HideFile);
                return Some(action);
            }
            Action::Send { .. }
            | Action::KeepOpen(_)
            | Action::Hindered(_)
            | Action::Confirmed { .. }
            | Action::Reached { .. }
            | Action::Decided { .. }
            | Action::Deliver { channel: Channel::Operator, .. }
            | Action::Rejected { .. } => return Some(action),
        }
        None
    }

    /// Performs several [`Action::Apply`] at once. Woken by the first alone, the writer may take
    /// the caller's core and spend a whole commit on it.
    pub fn apply(&self, txns: impl IntoIterator<Item = Txn>) {
        self.enqueue(|queue| {
            txns.into_iter()
                .for_each(|txn| queue.schedule.push_replication(Replication::Apply(txn)))
        });
    }

    /// Lets snapshots' chunks go straight to the transport. Call it again if `sender` changes.
    pub fn connect(&self, sender: (FleetId, MemberId), send: SendBulk) {
        *self.direct.write() = Some(Direct { sender, send });
    }

    fn enqueue(&self, push: impl FnOnce(&mut Queue)) {
        let mut queue = self.shared.queue.lock();
        if queue.is_running(self.origin) {
            push(&mut queue);
            drop(queue);
            self.shared.wake.notify_one();
        }
    }

    // A receiver is gone only when this run is over.
    fn send(&self, errand: Errand) {
        let _ = self.errands.send(errand);
    }

    pub(crate) fn tell_snapshots(&self, input: snapshot::Input) {
        let _ = self.snapshots.send(input);
    }

    /// Ends the threads that serve this run.
    pub(crate) fn stop(&self) {
        self.is_over.store(true, Relaxed);
        meshrow_store::Alarm::wake_all();
        self.send(Errand::Stop);
        self.terms.stop();
        self.tell_snapshots(snapshot::Input::Stop);
        let _ = self.audits.send(audit::Input::Stop);
    }

    /// See [`Link::ask`].
    pub(crate) fn ask<C: Ask>(&self, command: C) -> Result<C::Answer, Error> {
        self.link().ask(command)
    }

    /// The same, without waiting.
    fn order(&self, command: impl Ask) {
        self.enqueue(|queue| queue.commands.push_back(command.unanswered()));
    }

    pub(crate) fn link(&self) -> Link {
        Link::new(&self.shared, self.origin)
    }

    pub(crate) fn emit(&self, event: Event) {
        self.shared.emit(self.origin, event);
    }

    /// Sends a message to the same channel of a peer.
    pub(crate) fn carry(&self, to: Address, lane: Lane, channel: Channel, what: &impl Serialize) {
        let Ok(payload) = postcard::to_stdvec(what).map(Bytes::from) else { return };
        match &*self.direct.read() {
            Some(Direct { sender: (fleet, member), send }) if lane == Lane::Bulk => {
                let message = Message::Host(channel, payload);
                send(to, Envelope { fleet: *fleet, member: *member, message }.encode());
            }
            _ => self.emit(Event::Carry { to, lane, channel, payload }),
        }
    }
}

/// Ends the run, so that the next engine starts as from a disk that came with all of this.
pub(crate) fn replay_set_aside(writer: &mut Writer) -> Result<(), Error> {
    if set_aside::awaits_replay(writer.dir)?.is_some() {
        let former = set_aside::replay(writer.dir, &mut writer.replica)?;
        writer.member = former.unwrap_or(writer.member);
        writer.restart = true;
        return Ok(());
    }
    Ok(())
}

/// Ends the run. The identity is saved with the new id, and the next engine starts as from a copy.
pub(crate) fn go_on_as(writer: &mut Writer, member: Option<MemberId>) -> Result<(), Error> {
    let member = member.map_or_else(|| random_id().map(MemberId), Ok)?;
    (writer.member, writer.restart) = (member, true);
    Ok(())
}

/// A node that answers lets other programs read a file that it had hidden, unless it refuses a table.
pub(crate) fn show_file(writer: &mut Writer) -> Result<(), Error> {
    let is_leaving = writer.replica.fleet_state.is_leaving(writer.member);
    Ok(writer.replica.db.set_hidden(is_leaving || !writer.shared.is_ready.load(Relaxed))?)
}

/// The file of a node that has left or is expelled gets no more writes, and a reader could not tell.
pub(crate) fn hide_file(writer: &mut Writer) -> Result<(), Error> {
    Ok(writer.replica.db.set_hidden(true)?)
}

impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Run({})", self.origin)
    }
}
