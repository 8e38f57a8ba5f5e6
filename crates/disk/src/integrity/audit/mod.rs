//! The *audit*: compares this node's rows with its peers' in the background, and never changes one
//! by itself.
//!
//! Replication cannot see a flipped bit, or another program's write to the file. So every few
//! seconds each node compares the hash of one range of rows with one peer. Rows often differ just
//! because changes are in flight. A row has diverged only if both nodes built it from the same
//! changes. The node then counts the members on each side, and refuses the table unless its own is
//! the larger. A count does not say which row is right, so only an operator's [`Order`] replaces any.
//!
//! | Module | Job |
//! |---|---|
//! | `peers` | Whom it compares with |
//! | `compare`, `shown` | Proving that a row differs from a peer's |
//! | `census` | Counting the sides |
//! | `refusals`, `disputes` | The tables that this node refuses, and those that others do |
//! | `choice`, `displaced` | Taking the rows of the side that an operator has chosen |
//! | `message`, `place` | What peers say to each other, and how far a pass has come |

mod census;
pub(crate) mod choice;
pub(crate) mod compare;
pub(crate) mod displaced;
pub mod disputes;
pub(crate) mod message;
mod peers;
mod place;
pub mod refusals;
pub(crate) mod shown;

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::engine::{Channel, Lane};
use meshrow_core::ids::Address;
use meshrow_core::rows::TableId;
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Readers};

pub use self::choice::{Order, Outcome};
use self::message::{Answer, Key, MAX_KEYS, Message, Question, Subject};
use self::peers::Peers;
use self::place::Place;
use crate::{Error, Run};

/// Frames that may wait for this thread.
pub const BACKLOG: usize = 256;
/// The rest between ranges.
const REST: Duration = Duration::from_secs(2);
const SHORT_REST: Duration = Duration::from_millis(20);
/// In a hurry it rests this many times as long as the range took.
const QUICK_REST: u32 = 2;
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// After this many peers in a row do not answer, the list is drawn up again.
const MAX_SILENCES: u32 = 32;
/// Other questions have lower ids. This one asks whether a peer that was passed over is back.
const PROBE: u64 = 1 << 28;

pub enum Input {
    Frame(Address, Bytes),
    Order(Order, Sender<Result<Outcome, Error>>),
    Stop,
}

struct Audit<'a> {
    run: &'a Run,
    inputs: Receiver<Input>,
    readers: Readers,
    peers: Peers,
    stopped: bool,
    place: Place,
    /// When the sides were last counted again for the tables that it refuses.
    recounted: Instant,
    /// The tables that it last told the others that it refuses, and when.
    told: (Vec<TableId>, Instant),
    /// Rows on which a peer says that this node is not on the larger side, one lot for each table.
    warnings: Vec<(Subject, Vec<Key>)>,
    orders: VecDeque<(Order, Sender<Result<Outcome, Error>>)>,
    /// The writer's count when it was last heeded.
    missing_rows: u64,
}

pub fn run(run: &Run, inputs: Receiver<Input>) {
    let has_tables = run.shared.committed.lock().fleet_state.schema_number() > 0;
    let mut audit = Audit {
        run,
        inputs,
        readers: Readers::open(&run.shared.db_path),
        peers: Peers::default(),
        stopped: false,
        place: Place::load(&run.shared.db_path, has_tables),
        recounted: Instant::now(),
        told: (Vec::new(), Instant::now()),
        warnings: Vec::new(),
        orders: VecDeque::new(),
        missing_rows: 0,
    };
    while !audit.stopped {
        audit.rest(REST.mul_f64(0.5 + fastrand::f64()));
        if let Err(error) = audit.pass() {
            audit.on_error(error);
        }
    }
    audit.place.save();
}

impl Audit<'_> {
    /// Before format 6 it neither asks nor answers. The switch rewrites some values under the same
    /// versions, and 0.5.0 would overwrite its rows on this node's word.
    fn is_active(&self) -> bool {
        let shared = &self.run.shared;
        !self.stopped
            && shared.is_ready.load(Relaxed)
            && shared.committed.lock().fleet_state.has_format_6()
    }

    /// A file whose structure is broken is rebuilt from a peer's.
    fn on_error(&self, error: Error) {
        match error {
            Error::Damaged(_) if !self.peers.is_empty() => {
                self.run.shared.fail(self.run.origin, error)
            }
            _ => tracing::debug!("cannot compare contents: {error}"),
        }
    }

    fn catalog(&self) -> Result<Catalog, Error> {
        Ok(self.readers.with(|conn| Ok(Catalog::load(conn)?))?)
    }

    /// Goes on from its place to the end of the last table, unless something stops it.
    fn pass(&mut self) -> Result<(), Error> {
        self.peers.begin_pass(self.other_members(), self.place.is_second_opinion());
        let mut silences = 0;
        while self.is_active() && silences <= MAX_SILENCES {
            let catalog = self.catalog()?;
            self.review_refusals(&catalog)?;
            if self.peers.is_empty() {
                break;
            }
            self.heed_missing_rows();
            let Some((table, after)) = self.place.next(&catalog) else {
                self.place.end_pass();
                break;
            };
            let (subject, began) = (Subject::of(&catalog, table.id), Instant::now());
            // A table that cannot be read must not keep the others waiting.
            let until = self.check_range(subject, &after);
            let rest = match until.inspect_err(|_| self.place.advance(Bound::new()))? {
                None => {
                    silences += 1;
                    self.peers.pass_over(subject.table);
                    REST
                }
                Some(until) => {
                    silences = 0;
                    self.place.advance(until);
                    self.probe(subject);
                    let quick = (QUICK_REST * began.elapsed()).clamp(SHORT_REST, REST);
                    if self.place.is_quick() { quick } else { REST }
                }
            };
            self.rest(rest);
        }
        Ok(())
    }

    /// It does not wait for the answers, so a peer that is down costs no time.
    fn probe(&mut self, subject: Subject) {
        let question = Question::Show { keys: Vec::new(), with_rows: false };
        let probe = Message::Question(PROBE, subject, question);
        self.peers.take_due_probes().into_iter().for_each(|peer| self.send(peer, &probe));
    }

    /// Gives the range's end, or `None` if it cannot be compared with this peer's now.
    fn check_range(&mut self, subject: Subject, after: &Bound) -> Result<Option<Bound>, Error> {
        let is_refused = self.run.shared.refusals.lock().has(subject.table);
        let Some(peer) = self.peers.next_for(subject.table).filter(|_| !is_refused) else {
            return Ok(Some(Bound::new()));
        };
        let Some((until, mut keys)) = self.unequal_rows(peer, subject, after)? else {
            return Ok(None);
        };
        fastrand::shuffle(&mut keys);
        keys.truncate(MAX_KEYS);
        // The next pass looks at unsettled rows again.
        let Some(comparison) = self.compare(peer, subject, keys)? else { return Ok(None) };
        let keys = comparison.contradictions;
        if keys.is_empty() {
            return Ok(Some(until));
        }
        tracing::warn!("{} rows differ from {peer}'s, for no change that explains it", keys.len());
        self.place.hurry();
        let Some(census) = self.judge(subject, keys)? else { return Ok(None) };
        self.warn_others(subject, &census);
        self.peers.leave_out(subject.table, census.outnumbered());
        Ok(Some(until))
    }

    /// The writer can see some damage without any peer.
    fn heed_missing_rows(&mut self) {
        let count = self.run.shared.stats.lock().missing_rows;
        if count > std::mem::replace(&mut self.missing_rows, count) {
            tracing::warn!("a write found a row missing, so all rows are compared with peers' now");
            self.place.hurry();
        }
    }

    fn other_members(&self) -> Vec<Address> {
        let fleet_state = &self.run.shared.committed.lock().fleet_state;
        let Some(me) = fleet_state.member(self.run.member) else { return Vec::new() };
        peers::ring_after(&me.member_info, fleet_state.members().map(|it| &it.1.member_info))
    }

    fn ask(&mut self, peer: Address, subject: Subject, question: Question) -> Option<Answer> {
        self.ask_all(&[peer], subject, question).remove(&peer)?
    }

    /// Has no entry for a peer that is silent, and `None` for one that has another schema.
    fn ask_all(
        &mut self,
        peers: &[Address],
        subject: Subject,
        question: Question,
    ) -> HashMap<Address, Option<Answer>> {
        let (id, deadline) = (fastrand::u64(..PROBE), Instant::now() + ANSWER_TIME);
        let question = Message::Question(id, subject, question);
        peers.iter().for_each(|peer| self.send(*peer, &question));
        let mut answers = HashMap::new();
        while answers.len() < peers.len() && !self.stopped && Instant::now() < deadline {
            let heard = self.receive(deadline).filter(|it| it.1 == id && peers.contains(&it.0));
            answers.extend(heard.map(|(peer, _, answer)| (peer, answer)));
        }
        answers
    }

    fn send(&self, to: Address, message: &Message) {
        self.run.carry(to, Lane::Bulk, Channel::Audit, message);
    }

    /// Answers peers for at least `time`, and does the work that has come from them or an operator.
    fn rest(&mut self, time: Duration) {
        let deadline = Instant::now() + time;
        while !self.stopped && Instant::now() < deadline {
            if let Some((order, reply)) = self.orders.pop_front() {
                // The operator may have stopped waiting.
                let _ = reply.send(self.obey(order));
            } else if let Some((subject, keys)) = self.warnings.pop() {
                self.judge(subject, keys).map_or_else(|error| self.on_error(error), drop);
            } else {
                self.receive(deadline);
            }
        }
    }

    /// Answers peers for `time`.
    fn listen(&mut self, time: Duration) {
        let deadline = Instant::now() + time;
        while !self.stopped && Instant::now() < deadline {
            self.receive(deadline);
        }
    }

    /// Deals with the next input, if one comes in time. Gives it back if it is an answer.
    fn receive(&mut self, deadline: Instant) -> Option<(Address, u64, Option<Answer>)> {
        self.tell_refusals();
        match self.inputs.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(Input::Frame(from, frame)) => return self.on_frame(from, &frame),
            Ok(Input::Order(order, reply)) => self.orders.push_back((order, reply)),
            Ok(Input::Stop) | Err(RecvTimeoutError::Disconnected) => self.stopped = true,
            Err(RecvTimeoutError::Timeout) => {}
        }
        None
    }

    fn on_frame(&mut self, from: Address, frame: &[u8]) -> Option<(Address, u64, Option<Answer>)> {
        match postcard::from_bytes(frame).ok()? {
            Message::Answer(PROBE, Some(_)) => self.peers.on_return(from),
            Message::Answer(id, answer) => return Some((from, id, answer)),
            Message::Refusing(tables) => self.on_refusing(from, tables),
            _ if !self.is_active() => {}
            Message::Question(id, subject, question) => {
                let answer = message::answer(self.run, &self.readers, subject, question);
                let answer = answer.map_err(|error| self.on_error(error)).unwrap_or_default();
                self.send(from, &Message::Answer(id, answer));
            }
            Message::Warning(subject, keys) => {
                self.warnings.retain(|it| it.0.table != subject.table);
                self.warnings.push((subject, keys));
            }
        }
        None
    }
}
