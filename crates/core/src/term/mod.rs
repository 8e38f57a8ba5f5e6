//! The protocol of linearizable tables. `journal/linearizable.md` gives the reasons for its design.
//!
//! A decree begins a *term*. It names one run of each voter as the *acceptors*, and one of those as
//! the *leader*. A restarted voter is another run, so it neither accepts nor leads in that term. A
//! rolled-back disk is therefore only a crash, with no votes to recover. A run that has kept [custody]
//! of the named one's bundles may still answer for it when the term is closed.
//!
//! 1. A client's node [forwards](forwarder) its request, once any large write before it has [spread].
//! 2. The [leader] runs requests on a private copy, and puts their effects in a *bundle*. Bundles are
//!    the transactions of the term's origin, and their versions are the *slots*.
//! 3. Each [acceptor] saves the bundle. Once most have, the leader publishes it.
//! 4. The client's node answers once it has applied that bundle. If it is an acceptor, it counts the others' answers
//!    itself, which spares their way through the leader and the broadcast.
//!
//! A voter [closes](closer) a silent term. It stops the acceptors, and proposes the next term with
//! the longest tail of bundles that they hold. A leader closes its own for one that is better [placed](placement).
//!
//! Other decrees are ordered with the bundles, as `docs/internals/terms.md` sets out. An acceptor that has voted for
//! other voters takes no more, and the leader [halts](halt) before one of its tables is changed.
//!
//! No published bundle is lost while fewer than half of the acceptors have been wiped, rolled back,
//! cloned or retired. Once most are retired, or after force, the term is *broken*: it keeps what the surviving members
//! have. Timers decide only how soon things happen.

mod acceptor;
mod closer;
mod custody;
mod desk;
mod forwarder;
mod halt;
mod io;
mod leader;
mod placement;
mod spread;
mod tally;

use std::sync::Arc;

use self::acceptor::Acceptor;
pub use self::closer::keeping;
use self::closer::{Closer, Turn, Wish};
pub use self::custody::{Custody, Kept};
use self::desk::{Desk, NO_SLOT};
use self::forwarder::Forwarder;
pub use self::halt::Halt;
use self::halt::Halter;
pub use self::io::{Answer, Ground, Holding, Input, Message, Output, Ran, Request, Task};
use self::leader::Leader;
use self::placement::Placement;
pub use self::placement::Remoteness;
use crate::bundle::WINDOW_BYTES;
pub use crate::bundle::{Bundle, Handover, MAX_BUNDLE_BYTES, Run, Term};
use crate::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId, SECOND};
use crate::lane;

/// A node that has applied no bundle for this long forwards nothing, and a voter closes the term.
const SILENCE: Micros = 1_500 * MILLI;
/// A request may wait this long to be sent, and as long again for its outcome.
const PATIENCE: Micros = 2 * SECOND;
/// What may have been lost is sent again after this long.
const RETRY: Micros = 200 * MILLI;
/// Timers are looked at this often.
const TICK: Micros = 100 * MILLI;
/// Requests or results that go together fill frames of about this size.
const FRAME_BYTES: usize = 256 << 10;
/// The most that a request's body, or its result, may take. Such a one gets a frame to itself.
pub const MAX_BODY_BYTES: usize = lane::FRAME_BYTES - lane::FRAME_SLACK;

/// One run's part in the protocol.
pub struct Participant {
    me: Run,
    /// The term and the slot that were last applied, and when.
    place: Option<(OriginId, u64)>,
    heard: Micros,
    /// When that term's leader last sent this node anything.
    contacted: Micros,
    forwarder: Forwarder,
    halter: Halter,
    acceptor: Acceptor,
    leader: Option<Leader>,
    /// That of the last term which this run has led.
    former: Option<Desk>,
    closer: Closer,
    placement: Placement,
    /// Messages that have overtaken the decree of their term, and their size.
    premature: (Vec<(Run, Message)>, usize),
}

/// What the parts share during one call.
struct Context<'a> {
    now: Micros,
    me: Run,
    ground: &'a dyn Ground,
    /// How long ago the node applied a bundle. For an acceptor it is at least the time since the leader's last message,
    /// since repair may bring a dead leader's last bundles a second late.
    silence: Micros,
    /// See [`Acceptor::slowness`].
    slowness: Micros,
    out: Vec<Output>,
}

impl Context<'_> {
    fn send(&mut self, to: MemberId, message: Message) {
        self.out.push(Output::Send(to, message));
    }

    fn ask(&mut self, task: Task) {
        self.out.push(Output::Task(task));
    }
}

fn in_frames<T>(items: impl IntoIterator<Item = T>, size: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut frames, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        bytes += size(&item);
        match frames.last_mut().filter(|_| bytes <= FRAME_BYTES) {
            Some(frame) => frame.push(item),
            None => {
                bytes = size(&item);
                frames.push(vec![item]);
            }
        }
    }
    frames
}

impl Participant {
    pub fn new(me: Run, kept: Kept) -> Self {
        Self {
            me,
            place: None,
            heard: 0,
            contacted: 0,
            forwarder: Forwarder::default(),
            halter: Halter::default(),
            acceptor: Acceptor::new(kept),
            leader: None,
            former: None,
            closer: Closer::default(),
            placement: Placement::default(),
            premature: Default::default(),
        }
    }

    /// The node has applied a write that may take long to reach its peers.
    pub fn note_large(&mut self, stamp: HlcTimestamp) {
        self.forwarder.spread.note_large(stamp);
    }

    /// The node has made a write with these dependencies.
    pub fn note_followed(&mut self, deps: &[HlcTimestamp]) {
        self.forwarder.spread.note_followed(deps);
    }

    /// `now` is on a steady clock. Carry the outputs out in order, and [`poll`](Self::poll) soon. Inputs that come
    /// between two polls share their messages.
    pub fn take(&mut self, now: Micros, ground: &dyn Ground, input: Input) -> Vec<Output> {
        if let Input::Message(from, _) = &input
            && ground.term().is_some_and(|it| it.leader == *from)
        {
            self.contacted = now;
        }
        let mut cx = self.look(now, ground);
        match input {
            Input::Submit(ticket, request) => self.forwarder.submit(now, ticket, request),
            Input::Halt(ticket, halt) => self.halter.ask(now, ticket, halt),
            Input::Message(from, message) => self.receive(&mut cx, from, message),
            Input::Saved { term, slot } => self.acceptor.on_saved(&cx, term, slot),
            Input::Ran(ran) => match self.leader_of(ran.stamp.origin) {
                // Once saved, it would be in every message that could close the term.
                Some(leader) if ran.rows.len() > MAX_BUNDLE_BYTES => leader.is_declined = true,
                Some(leader) => leader.on_ran(&mut cx, ran),
                None => {}
            },
            Input::Unfit(is_unfit) => self.placement.is_unfit = is_unfit,
            Input::Survey => self.placement.survey(&mut cx),
        }
        cx.out
    }

    /// Call it after inputs, once the [`Ground`] has changed, and at [`wake_at`](Self::wake_at).
    pub fn poll(&mut self, now: Micros, ground: &dyn Ground) -> Vec<Output> {
        let mut cx = self.look(now, ground);
        self.forwarder.poll(&mut cx);
        self.halter.poll(&mut cx);
        if let Some(term) = ground.term() {
            self.acceptor.poll(&mut cx, term);
            let better = self.placement.better(&term.acceptors);
            let wish = self.leader.as_mut().and_then(|leader| {
                leader.poll(&mut cx);
                let wish = if leader.is_needless { Wish::End } else { Wish::Renew };
                leader.is_moving |= better.is_some();
                leader.is_outdated(&cx).then_some(wish)
            });
            let (rank, is_burdened) =
                (self.placement.rank(self.me.member), self.forwarder.spread.is_pending());
            self.closer.poll(&mut cx, term, wish, better, Turn { rank, is_burdened });
        } else if self.forwarder.has_unsent() {
            self.closer.open(&mut cx);
        }
        cx.out
    }

    /// With no term and no request, that is never.
    pub fn wake_at(&self, now: Micros) -> Option<Micros> {
        let tick = (self.place.is_some() || !self.forwarder.is_idle()).then_some(now + TICK);
        tick.into_iter().chain(self.leader.as_ref().and_then(Leader::wake_at)).min()
    }

    /// Whether no client waits for anything that it does.
    pub fn is_idle(&self) -> bool {
        self.forwarder.is_idle()
            && self.halter.is_idle()
            && self.acceptor.is_idle()
            && self.leader.as_ref().is_none_or(Leader::is_idle)
    }

    /// The last bundle with rows that it has accepted, and not yet applied.
    pub fn last_claim(&self) -> Option<&Arc<Bundle>> {
        self.acceptor.last_claim()
    }

    /// The acceptors for whose answers this node has long waited, to close its term.
    pub fn awaited(&self) -> &[MemberId] {
        &self.closer.awaited
    }

    /// Takes in what the node has applied since the last call.
    fn look<'a>(&mut self, now: Micros, ground: &'a dyn Ground) -> Context<'a> {
        let place = ground.term().map(|term| (term.id, ground.applied()));
        let old = std::mem::replace(&mut self.place, place);
        if old != place {
            self.heard = now;
            self.acceptor.forget_applied(ground);
        }
        let is_new = old.map(|it| it.0) != place.map(|it| it.0);
        if is_new || !ground.term().is_some_and(|it| it.acceptors.contains(&self.me)) {
            self.contacted = now;
        }
        let silence = now - self.heard.min(self.contacted);
        let slowness = self.acceptor.slowness(now);
        let mut cx = Context { now, me: self.me, ground, silence, slowness, out: Vec::new() };
        if is_new {
            self.closer = Closer::default();
            self.forwarder.on_term_ended(&cx);
            self.acceptor.enter_term();
            self.placement.enter_term(now, ground.term().map(|it| it.leader.member));
            if let Some(leader) = self.leader.take() {
                self.former = Some(leader.resign(&mut cx));
            }
            let led = ground.term().filter(|term| term.leader == self.me);
            self.leader = led.map(|term| Leader::new(&cx, term));
            for (from, message) in std::mem::take(&mut self.premature).0 {
                self.dispatch(&mut cx, from, message);
            }
        }
        cx
    }

    fn leader_of(&mut self, term: OriginId) -> Option<&mut Leader> {
        self.leader.as_mut().filter(|it| it.term.id == term)
    }

    /// Keeps what a new term has sent too soon, which would otherwise have to be sent again.
    fn receive(&mut self, cx: &mut Context, from: Run, message: Message) {
        let (term, size) = match &message {
            Message::Accept(bundle, _) => (bundle.term(), bundle.size()),
            Message::Forward { term, requests, .. } => {
                (*term, requests.iter().map(|it| it.1.size()).sum())
            }
            _ => return self.dispatch(cx, from, message),
        };
        if self.place.is_some_and(|it| it.0 == term) || cx.ground.end_of(term).is_some() {
            self.dispatch(cx, from, message);
        } else if self.premature.1 < WINDOW_BYTES {
            self.premature.0.push((from, message));
            self.premature.1 += size_of::<(Run, Message)>() + size;
        }
    }

    fn dispatch(&mut self, cx: &mut Context, from: Run, message: Message) {
        match message {
            Message::Forward { term, oldest, requests } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.on_forward(cx, from, oldest, requests);
                } else if let Some(desk) = self.former.as_mut().filter(|it| it.term == term) {
                    let mut late = Vec::from_iter(requests.iter().map(|it| it.0));
                    late.retain(|attempt| desk.admit(cx, from, *attempt));
                    desk.reply(cx, NO_SLOT, late.iter().map(|it| (from, *it, Default::default())));
                }
            }
            Message::Reply { to, term, slot, results } => {
                if to == self.me.origin {
                    self.forwarder.on_reply(cx.now, term, slot, results);
                }
            }
            Message::Accept(bundle, waiting) => self.acceptor.on_accept(cx, bundle, &waiting),
            Message::Accepted { term, slot } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.on_accepted(cx, from.member, slot);
                } else if self.place.is_some_and(|it| it.0 == term) {
                    self.acceptor.on_accepted(from.member, slot);
                }
            }
            Message::Declined { term } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.is_declined = true;
                }
            }
            Message::Stop { term } => {
                if self.acceptor.on_stop(cx, from, term)
                    && self.place.is_some_and(|it| it.0 == term)
                {
                    self.closer.on_obeyed(cx, from);
                }
            }
            Message::Stopped { term, holding } => self.closer.on_stopped(cx, from, term, holding),
            Message::Seek(stamps) => {
                if cx.ground.holds(&stamps) {
                    cx.send(from.member, Message::Holds(stamps));
                }
            }
            Message::Holds(stamps) => self.forwarder.spread.on_holds(from.member, &stamps),
            Message::Ping { sent, remoteness, heirs } => {
                self.placement.on_ping(cx.now, from, remoteness, heirs);
                cx.send(from.member, Message::Pong { to: from.origin, sent });
            }
            Message::Pong { to, sent } if to == cx.me.origin => {
                self.placement.on_pong(cx.now, from.member, sent)
            }
            Message::Pong { .. } => {}
            Message::Halt { term, schema, time } => {
                if let Some(leader) = self.leader_of(term) {
                    let slot = leader.halt(schema, cx.now + time);
                    cx.send(from.member, Message::Halted { term, schema, slot });
                }
            }
            Message::Halted { term, schema, slot } => self.halter.on_halted(term, schema, slot),
        }
    }
}
