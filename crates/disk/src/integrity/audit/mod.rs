//! The *audit*: compares this node's rows with its peers' in the background, and repairs its own.
//!
//! Replication cannot see a flipped bit, or another program's write to the file. So every few
//! seconds each node compares the hash of one range of rows with one peer. Rows often differ just
//! because changes are in flight. A row has diverged only if both nodes built it from the same
//! changes. If a *panel* of peers then outvotes this node, it takes their row and saves its own.
//! If too few agree, the node fails health only if there is proof against it. What the logs say
//! comes before any count of nodes.

pub mod copy;
mod disputes;
mod logged;
mod message;
mod panel;
mod place;
mod settle;
mod shown;
mod testimony;
pub mod undo;

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::engine::{Channel, Lane};
use meshrow_core::ids::Address;
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Readers};

use self::copy::Check;
use self::disputes::{Dispute, Disputes};
use self::logged::LOG_REST;
use self::message::{Answer, BUCKETS, Key, MAX_ROWS, Message, Question, Subject};
use self::panel::SEATS;
use self::place::Place;
use self::settle::Settled;
use self::testimony::Findings;
use crate::{Error, Run};

/// Frames that may wait for this thread.
pub const BACKLOG: usize = 64;
/// The rest between ranges. It is short while there is something to mend.
const REST: Duration = Duration::from_secs(2);
const SHORT_REST: Duration = Duration::from_millis(20);
/// In a hurry it rests this many times as long as the range took.
const QUICK_REST: u32 = 2;
/// The next pass is with another peer after this long, since two may share their damage.
const KEEP_PEER: Duration = Duration::from_secs(600);
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// A pass that would check a copy tries a range this many more times before it gives its peer up.
const RETRIES: u32 = 5;
/// After this many peers in a row do not answer, the list is drawn up again.
const MAX_SILENCES: u32 = 32;

pub enum Input {
    Frame(Address, Bytes),
    Stop,
}

struct Audit<'a> {
    run: &'a Run,
    inputs: Receiver<Input>,
    readers: Readers,
    /// Other members and their regions, this one's first. The first is kept while it answers.
    peers: Vec<(Address, String)>,
    kept_since: Instant,
    /// The last pass's peer, if the next needs another.
    spent: Option<Address>,
    /// See [`copy::elders`].
    elders: Vec<Address>,
    stopped: bool,
    place: Place,
    disputes: Disputes,
    /// What peers are told. It holds while a dispute is taken out for review.
    has_doubts: bool,
    reviewed: Instant,
    /// When the log may next be read, to break a tie.
    log_is_due: Instant,
    findings: Findings,
    /// The rows for which peers want the log read.
    requests: VecDeque<(Address, Subject, Vec<Key>)>,
    /// The writer's count when it was last heeded.
    missing_rows: u64,
    /// Whether this pass has asked one peer throughout, and found no row on which they may differ.
    agrees: bool,
    check: Option<Check>,
}

/// What came of comparing one range.
struct Compared {
    until: Bound,
    mended: u64,
}

pub fn run(run: &Run, inputs: Receiver<Input>) {
    let readers = Readers::open(&run.shared.db_path);
    let has_tables = run.shared.committed.lock().fleet_state.schema_number() > 0;
    let mut audit = Audit {
        run,
        inputs,
        readers,
        peers: Vec::new(),
        kept_since: Instant::now(),
        spent: None,
        elders: Vec::new(),
        stopped: false,
        place: Place::load(&run.shared.db_path, has_tables),
        disputes: Disputes::default(),
        has_doubts: false,
        reviewed: Instant::now(),
        log_is_due: Instant::now() + LOG_REST,
        findings: Findings::default(),
        requests: VecDeque::new(),
        missing_rows: 0,
        agrees: false,
        check: None,
    };
    while !audit.stopped {
        audit.rest(REST.mul_f64(0.5 + fastrand::f64()));
        if let Err(error) = audit.pass() {
            audit.on_error(error);
        }
    }
    if !audit.disputes.is_empty() {
        // The next run must find them again soon.
        audit.place.hurry();
    }
    audit.place.save();
}

impl Audit<'_> {
    fn is_active(&self) -> bool {
        !self.stopped && self.run.shared.is_ready.load(Relaxed)
    }

    /// A file whose structure is broken cannot be mended row by row.
    fn on_error(&self, error: Error) {
        match error {
            Error::Damaged(_) if !self.peers.is_empty() => {
                self.run.shared.fail(self.run.origin, error)
            }
            _ => tracing::debug!("cannot compare contents: {error}"),
        }
    }

    /// Goes on from its place to the end of the last table, unless something stops it.
    fn pass(&mut self) -> Result<(), Error> {
        self.choose_peers();
        if self.peers.is_empty() {
            self.disputes = Disputes::default();
            self.publish();
        }
        if !self.is_active() || self.peers.is_empty() {
            return Ok(());
        }
        self.begin_check()?;
        let (mut silences, mut has_begun) = (0, false);
        loop {
            let catalog = self.readers.with(|conn| Ok(Catalog::load(conn)?))?;
            self.heed_missing_rows();
            self.review_disputes(&catalog);
            let Some((table, after)) = self.place.next(&catalog) else { return self.end_pass() };
            let (subject, began) =
                (Subject { schema: catalog.version, table: table.id }, Instant::now());
            let compared = self.compare(subject, &table.name, &after);
            // A table that cannot be read must not keep the others waiting.
            let compared = compared.inspect_err(|_| self.place.advance(Bound::new()))?;
            silences = if compared.is_some() { 0 } else { silences + 1 };
            has_begun |= compared.is_some();
            let would_check = has_begun && self.agrees && self.check.is_some();
            let rest = match compared {
                None if would_check && silences <= RETRIES => REST,
                None => {
                    self.agrees &= !has_begun;
                    self.peers.rotate_left(1);
                    REST
                }
                // It may have more to mend than one answer could list.
                Some(Compared { mended: 1.., .. }) => SHORT_REST,
                Some(Compared { until, .. }) => {
                    self.place.advance(until);
                    let quick = (QUICK_REST * began.elapsed()).clamp(SHORT_REST, REST);
                    if self.place.is_quick() { quick } else { REST }
                }
            };
            self.rest(rest);
            if !self.is_active() || silences > MAX_SILENCES {
                return Ok(());
            }
        }
    }

    fn end_pass(&mut self) -> Result<(), Error> {
        let peer = self.peers[0].0;
        if self.place.is_quick() || self.kept_since.elapsed() >= KEEP_PEER {
            (self.spent, self.kept_since) = (Some(peer), Instant::now());
        }
        self.place.end_pass();
        if let Some(check) = self.check.as_mut().filter(|_| self.agrees) {
            check.agreed.insert(peer);
        }
        let Some(check) = self.check.take_if(|check| check.is_over(&self.peers, &self.elders))
        else {
            return Ok(());
        };
        self.run.on_writer(move |writer| check.finish(&mut writer.replica))
    }

    /// The writer can see some damage without any peer.
    fn heed_missing_rows(&mut self) {
        let count = self.run.shared.stats.lock().missing_rows;
        if count > std::mem::replace(&mut self.missing_rows, count) {
            tracing::warn!("a write found a row missing, so all rows are compared with peers' now");
            self.place.hurry();
        }
    }

    /// Judges disputes again if that is due, up to the first that has not ended.
    fn review_disputes(&mut self, catalog: &Catalog) {
        if self.reviewed.elapsed() < REST {
            return;
        }
        while let Some(old) = self.disputes.take() {
            let subject = Subject { schema: catalog.version, table: old.table };
            let settled = match catalog.table_by_id(old.table) {
                Some(table) => self.settle(old.peer, (subject, &table.name), old.keys.clone()),
                None => Ok(Some(Settled::default())),
            };
            let next = match settled {
                Ok(Some(Settled { dispute: None, .. })) => {
                    // There may have been more than it could keep.
                    self.place.hurry();
                    continue;
                }
                Ok(Some(Settled { dispute: Some(new), .. })) => {
                    Dispute { doubted: new.doubted.and(old.doubted).or(new.doubted), ..new }
                }
                Ok(None) | Err(_) => Dispute { peer: self.peers[0].0, ..old },
            };
            self.disputes.add(next);
            break;
        }
        self.reviewed = Instant::now();
        self.publish();
    }

    fn add_dispute(&mut self, dispute: Dispute) {
        if self.disputes.is_empty() {
            tracing::warn!("{}, and it cannot be mended; run `meshrow verify`", dispute.found);
            self.place.hurry();
        }
        self.disputes.add(dispute);
        self.publish();
    }

    fn publish(&mut self) {
        self.has_doubts = self.disputes.has_doubts();
        let mut stats = self.run.shared.stats.lock();
        (stats.divergence, stats.is_in_doubt) =
            (self.disputes.warning(), self.disputes.fails_health());
    }

    /// While the file is an unchecked copy, each pass is with a peer that has yet to agree with it.
    fn begin_check(&mut self) -> Result<(), Error> {
        let name = self.run.on_writer(|writer| copy::unchecked(&writer.replica.db))?;
        if self.check.as_ref().map(|check| &check.name) != name.as_ref() {
            self.check = name.map(|name| Check { name, agreed: HashSet::new() });
        }
        if let Some(check) = &self.check {
            fastrand::shuffle(&mut self.peers);
            let is_needed = |peer| check.agreed.len() < SEATS - 2 || self.elders.contains(&peer);
            self.peers.sort_by_key(|(peer, _)| (check.agreed.contains(peer), !is_needed(*peer)));
        }
        self.agrees = self.place.is_at_start();
        Ok(())
    }

    fn choose_peers(&mut self) {
        let fleet_state = &self.run.shared.committed.lock().fleet_state;
        self.elders = copy::elders(fleet_state, self.run.member);
        let me = fleet_state.member(self.run.member).map(|me| &me.member_info);
        let member_infos = fleet_state.members().map(|(_, member)| &member.member_info);
        let mut member_infos: Vec<_> =
            member_infos.filter(|c| me.is_some_and(|me| me.address != c.address)).collect();
        fastrand::shuffle(&mut member_infos);
        let kept = self.peers.first().map(|(peer, _)| peer);
        let spent = self.spent.take();
        member_infos.sort_by_key(|c| {
            (
                Some(c.address) == spent,
                me.is_some_and(|me| me.region != c.region),
                Some(&c.address) != kept,
            )
        });
        let mut seen = HashSet::new();
        member_infos.retain(|member_info| seen.insert(member_info.address));
        self.peers = member_infos
            .iter()
            .map(|member_info| (member_info.address, member_info.region.clone()))
            .collect();
    }

    /// Gives `None` if the peer did not answer or has another schema, or if this node is behind.
    fn compare(
        &mut self,
        subject: Subject,
        name: &str,
        after: &Bound,
    ) -> Result<Option<Compared>, Error> {
        let peer = self.peers[0].0;
        let question = Question::Sums { after: after.clone() };
        let Some(Answer::Sums { until, sums }) = self.ask(peer, subject, question) else {
            return Ok(None);
        };
        let Some((until, own)) = message::sums(&self.readers, subject, after, Some(until))? else {
            return Ok(None);
        };
        let buckets = (0..BUCKETS).map(|at| u64::from(sums.get(at) != own.get(at)) << at).sum();
        if buckets == 0 {
            return Ok(Some(Compared { until, mended: 0 }));
        }
        let mut list = |buckets| {
            let question = Question::List { after: after.clone(), until: until.clone(), buckets };
            match self.ask(peer, subject, question)? {
                Answer::List(rows) => Some((buckets, rows)),
                _ => None,
            }
        };
        let listed = match list(buckets) {
            // A row that has changed since is in another bucket, and a busy one would always escape.
            Some((_, rows)) if buckets != u64::MAX && !message::add_up(&rows, buckets, &sums) => {
                list(u64::MAX)
            }
            listed => listed,
        };
        let Some((buckets, theirs)) = listed else { return Ok(None) };
        let Some(own) = message::list(&self.readers, subject, (after, &until), buckets)? else {
            return Ok(None);
        };
        // A peer of an earlier release would show it the very rows that it is pulling.
        if self.run.shared.is_catching_up.load(Relaxed) {
            return Ok(None);
        }
        let (theirs, own) = (BTreeSet::from_iter(theirs), BTreeSet::from_iter(own));
        let keys: BTreeSet<_> =
            own.symmetric_difference(&theirs).map(|(_, key)| key.clone()).collect();
        let keys = keys.into_iter().take(MAX_ROWS / 8).collect();
        let Some(Settled { mended, dispute }) = self.settle(peer, (subject, name), keys)? else {
            return Ok(None);
        };
        dispute.into_iter().for_each(|it| self.add_dispute(it));
        Ok(Some(Compared { until, mended }))
    }

    fn ask(&mut self, peer: Address, subject: Subject, question: Question) -> Option<Answer> {
        let id = fastrand::u64(..1 << 28);
        self.send(peer, &Message::Question(id, subject, question));
        self.listen(ANSWER_TIME, Some((peer, id)))
    }

    fn send(&self, to: Address, message: &Message) {
        self.run.carry(to, Lane::Bulk, Channel::Audit, message);
    }

    /// Answers peers for at least `time`, and reads the log for them.
    fn rest(&mut self, time: Duration) {
        let deadline = Instant::now() + time;
        while !self.stopped && Instant::now() < deadline {
            if let Some((peer, subject, keys)) = self.requests.pop_front() {
                self.read_log_for(peer, subject, keys).unwrap_or_else(|error| self.on_error(error));
                continue;
            }
            self.receive(deadline, None);
        }
    }

    /// Answers peers for `time`, or until the awaited answer comes.
    fn listen(&mut self, time: Duration, awaited: Option<(Address, u64)>) -> Option<Answer> {
        let deadline = Instant::now() + time;
        while !self.stopped && Instant::now() < deadline {
            if let Some(answer) = self.receive(deadline, awaited) {
                return answer;
            }
        }
        None
    }

    /// Deals with the next frame, if one comes in time. Gives what it says if it is the awaited one.
    fn receive(
        &mut self,
        deadline: Instant,
        awaited: Option<(Address, u64)>,
    ) -> Option<Option<Answer>> {
        let left = deadline.saturating_duration_since(Instant::now());
        let (from, frame) = match self.inputs.recv_timeout(left) {
            Ok(Input::Frame(from, frame)) => (from, frame),
            Err(RecvTimeoutError::Timeout) => return None,
            Ok(Input::Stop) | Err(RecvTimeoutError::Disconnected) => {
                self.stopped = true;
                return None;
            }
        };
        match postcard::from_bytes(&frame).ok()? {
            Message::Answer(id, answer) => return (awaited == Some((from, id))).then_some(answer),
            Message::Question(id, subject, question) => {
                let answer = match self.is_active() {
                    true => message::answer(
                        self.run,
                        &self.readers,
                        subject,
                        question,
                        self.has_doubts,
                        &mut self.findings,
                    ),
                    false => Ok(None),
                };
                let answer = answer.map_err(|error| self.on_error(error)).unwrap_or_default();
                self.send(from, &Message::Answer(id, answer));
            }
            Message::ReadLog(subject, keys) => {
                // A peer asks again for as long as it needs to.
                self.requests.retain(|it| it.0 != from);
                self.requests.push_back((from, subject, keys));
                self.requests.truncate(SEATS);
            }
        }
        None
    }
}
