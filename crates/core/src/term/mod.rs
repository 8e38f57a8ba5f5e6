//! The protocol of linearizable tables. **The engine does not use it yet:** only the simulator's
//! `terms` module drives it. `journal/linearizable.md` has the design and the steps that remain.
//!
//! A decree begins a *term*. It names one run of each voter as the *acceptors*, and one of those as
//! the *leader*. A restarted voter is another run, so it neither accepts nor leads in that term. A
//! rolled-back disk is therefore only a crash, with no votes to recover.
//!
//! 1. A client's node [forwards](forwarder) its request.
//! 2. The [leader] runs requests on a private copy, and puts their effects in a *bundle*. Bundles are
//!    the transactions of the term's origin, and their versions are the *slots*.
//! 3. Each [acceptor] saves the bundle. Once most have, the leader publishes it.
//! 4. The client's node answers once it has applied that bundle.
//!
//! A voter [closes](closer) a silent term. It stops the acceptors, and proposes the next term with
//! the longest tail of bundles that they hold.
//!
//! No published bundle is lost while fewer than half of the acceptors have been wiped, rolled back,
//! cloned or retired. Timers decide only how soon things happen.

mod acceptor;
mod closer;
mod forwarder;
mod io;
mod leader;

use std::sync::Arc;

use self::acceptor::Acceptor;
use self::closer::Closer;
use self::forwarder::Forwarder;
pub use self::io::{
    Answer, Bundle, Ground, Handover, Holding, Input, Message, Output, Request, Run, Term,
};
use self::leader::Leader;
use crate::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId, SECOND};

/// A node that has applied no bundle for this long forwards nothing, and a voter closes the term.
const SILENCE: Micros = 1_500 * MILLI;
/// A request may wait this long to be sent, and as long again for its outcome.
const PATIENCE: Micros = 2 * SECOND;
/// What may have been lost is sent again after this long.
const RETRY: Micros = 200 * MILLI;
/// The leader makes no further bundle, and an acceptor takes none, with this much outstanding.
const WINDOW_BYTES: usize = 2 << 20;

/// One run's part in the protocol.
pub struct Participant {
    me: Run,
    /// The term and the slot that were last applied, and when.
    place: Option<(OriginId, u64)>,
    heard: Micros,
    forwarder: Forwarder,
    acceptor: Acceptor,
    leader: Option<Leader>,
    closer: Closer,
}

/// What the parts share during one call.
struct Context<'a> {
    now: Micros,
    me: Run,
    ground: &'a dyn Ground,
    /// How long ago the node applied a bundle.
    silence: Micros,
    out: Vec<Output>,
}

impl Context<'_> {
    fn send(&mut self, to: MemberId, message: Message) {
        self.out.push(Output::Send(to, message));
    }
}

impl Participant {
    /// `saved` is what earlier runs were asked to [save](Output::Save).
    pub fn new(me: Run, saved: Vec<Arc<Bundle>>, ground: &dyn Ground, now: Micros) -> Self {
        Self {
            me,
            place: None,
            heard: now,
            forwarder: Forwarder::new(ground),
            acceptor: Acceptor::new(saved),
            leader: None,
            closer: Closer::default(),
        }
    }

    /// `now` is on a steady clock. Carry the outputs out in order.
    pub fn handle(&mut self, now: Micros, ground: &dyn Ground, input: Input) -> Vec<Output> {
        let mut cx = Context { now, me: self.me, ground, silence: 0, out: Vec::new() };
        self.look(&mut cx);
        match input {
            Input::Wake => {}
            Input::Submit(ticket, request) => self.forwarder.submit(now, ticket, request),
            Input::Message(from, message) => self.receive(&mut cx, from, message),
            Input::Saved { term, slot } => self.acceptor.on_saved(&cx, term, slot),
            Input::Ran { term, rows, deps, results } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.on_ran(&mut cx, rows, deps, results);
                }
            }
        }
        self.forwarder.poll(&mut cx);
        if let Some(term) = ground.term() {
            self.acceptor.poll(&mut cx, term);
            let is_outdated = self.leader.as_mut().is_some_and(|leader| {
                leader.poll(&mut cx);
                leader.is_outdated(&cx)
            });
            self.closer.poll(&mut cx, term, is_outdated);
        }
        cx.out
    }

    /// When it next needs [`Input::Wake`]. With no term and no request, that is never.
    pub fn wake_at(&self, now: Micros) -> Option<Micros> {
        let tick = (self.place.is_some() || !self.forwarder.is_idle()).then_some(now + RETRY / 2);
        tick.into_iter().chain(self.leader.as_ref().and_then(Leader::wake_at)).min()
    }

    /// The node's next plain write must depend on this bundle, so that it never shows before a claim
    /// that the node has acknowledged.
    pub fn follows(&self) -> Option<HlcTimestamp> {
        self.forwarder.follows
    }

    /// Accepts nothing more in this term, and gives what it holds of it. Force asks this of every
    /// surviving member, for [`Handover::keeping`].
    pub fn stop(&mut self, ground: &dyn Ground, term: OriginId) -> Holding {
        self.acceptor.stop(ground, term)
    }

    /// Takes in what the node has applied since the last call.
    fn look(&mut self, cx: &mut Context) {
        let place = cx.ground.term().map(|term| (term.id, cx.ground.applied()));
        let old = std::mem::replace(&mut self.place, place);
        if old != place {
            self.heard = cx.now;
            self.acceptor.forget_applied(cx.ground);
        }
        cx.silence = cx.now - self.heard;
        if old.map(|it| it.0) != place.map(|it| it.0) {
            self.closer = Closer::default();
            self.acceptor.enter_term();
            let led = cx.ground.term().filter(|term| term.leader == self.me);
            self.leader = led.map(|term| Leader::new(cx, term));
        }
    }

    fn leader_of(&mut self, term: OriginId) -> Option<&mut Leader> {
        self.leader.as_mut().filter(|it| it.term.id == term)
    }

    fn receive(&mut self, cx: &mut Context, from: Run, message: Message) {
        match message {
            Message::Forward { term, attempt, request } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.on_forward(cx, from, attempt, request);
                }
            }
            Message::Reply { to, attempt, term, slot, result } => {
                if to == self.me.origin {
                    self.forwarder.on_reply(attempt, term, slot, result);
                }
            }
            Message::Accept(bundle) => self.acceptor.on_accept(cx, bundle),
            Message::Accepted { term, slot } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.on_accepted(cx, from.member, slot);
                }
            }
            Message::Declined { term } => {
                if let Some(leader) = self.leader_of(term) {
                    leader.is_declined = true;
                }
            }
            Message::Stop { term } => self.acceptor.on_stop(cx, from, term),
            Message::Stopped { term, holding } => self.closer.on_stopped(cx, from, term, holding),
        }
    }
}
