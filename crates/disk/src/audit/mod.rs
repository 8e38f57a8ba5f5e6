//! Compares this node's rows with its peers' in the background, and mends its own.
//!
//! Replication cannot see a flipped bit or a direct write to the file. So each node walks through
//! its tables, a range every few seconds, comparing hashes with one peer. Rows differ all the time
//! because changes are on their way; a row has diverged only if the same changes made it. It is
//! mended when two peers agree against this node.

mod message;

use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::engine::{Channel, Lane};
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Readers};

use self::message::{Answer, BUCKETS, Key, MAX_ROWS, Message, Question, Shown, Subject};
use crate::replica::Replica;
use crate::stranded::describe::literal;
use crate::{Error, Run};

/// Frames that may wait for this thread.
pub const BACKLOG: usize = 64;
/// The rest between ranges. It is short while there is something to mend.
const REST: Duration = Duration::from_secs(2);
const SHORT_REST: Duration = Duration::from_millis(20);
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// After this many peers in a row do not answer, the list is drawn up again.
const MAX_SILENCES: u32 = 32;
/// How many peers may be asked for a second opinion.
const WITNESSES: usize = 3;

pub enum Input {
    Frame(SocketAddr, Bytes),
    Stop,
}

struct Audit<'a> {
    run: &'a Run,
    inputs: Receiver<Input>,
    readers: Readers,
    /// Other members, those of this region first. The first is kept for as long as it answers.
    peers: Vec<SocketAddr>,
    stopped: bool,
    /// What this pass has found and could not settle.
    unsettled: Option<String>,
}

/// What came of comparing one range.
struct Compared {
    until: Bound,
    mended: u64,
}

pub fn run(run: &Run, inputs: Receiver<Input>) {
    let readers = Readers::open(&run.shared.db_path);
    let mut audit =
        Audit { run, inputs, readers, peers: Vec::new(), stopped: false, unsettled: None };
    // A node that restarts often must not check the same tables each time.
    let mut first_table = fastrand::usize(..);
    while !audit.stopped {
        audit.listen(REST.mul_f64(0.5 + fastrand::f64()), None);
        if let Err(error) = audit.pass(std::mem::take(&mut first_table)) {
            audit.on_error(error);
        }
    }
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

    fn pass(&mut self, first_table: usize) -> Result<(), Error> {
        self.choose_peers();
        if !self.is_active() || self.peers.is_empty() {
            return Ok(());
        }
        let mut catalog = self.readers.with(|conn| Ok(Catalog::load(conn)?))?;
        let count = catalog.tables.len();
        catalog.tables.rotate_left(first_table.checked_rem(count).unwrap_or(0));
        let mut silences = 0;
        for table in &catalog.tables {
            let (subject, mut after) =
                (Subject { schema: catalog.version, table: table.id }, Bound::new());
            loop {
                let compared = self.compare(subject, &table.name, &after)?;
                let mended = compared.as_ref().is_some_and(|compared| compared.mended > 0);
                self.listen(if mended { SHORT_REST } else { REST }, None);
                let schema = self.readers.with(|conn| Ok(Catalog::load(conn)?.version))?;
                silences = if compared.is_some() { 0 } else { silences };
                match compared {
                    _ if !self.is_active() || schema != catalog.version => return Ok(()),
                    None if silences == MAX_SILENCES => return Ok(()),
                    None => {
                        silences += 1;
                        self.peers.rotate_left(1);
                    }
                    // It may have more to mend than one answer could list.
                    Some(_) if mended => {}
                    Some(Compared { until, .. }) if until.is_empty() => break,
                    Some(Compared { until, .. }) => after = until,
                }
            }
        }
        self.run.shared.stats.lock().divergence = self.unsettled.take();
        Ok(())
    }

    fn choose_peers(&mut self) {
        let ledger = &self.run.shared.committed.lock().ledger;
        let me = ledger.member(self.run.member).map(|me| &me.card);
        let cards = ledger.members().map(|(_, member)| &member.card);
        let mut cards: Vec<_> =
            cards.filter(|c| me.is_some_and(|me| me.address != c.address)).collect();
        fastrand::shuffle(&mut cards);
        let kept = self.peers.first();
        cards.sort_by_key(|c| {
            (me.is_some_and(|me| me.region != c.region), Some(&c.address) != kept)
        });
        let mut seen = HashSet::new();
        self.peers = cards.iter().map(|card| card.address).filter(|at| seen.insert(*at)).collect();
    }

    /// Gives `None` if the peer did not answer, or has another schema.
    fn compare(
        &mut self,
        subject: Subject,
        name: &str,
        after: &Bound,
    ) -> Result<Option<Compared>, Error> {
        let peer = self.peers[0];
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
        let question = Question::List { after: after.clone(), until: until.clone(), buckets };
        let (Some(Answer::List(theirs)), Some(own)) = (
            self.ask(peer, subject, question),
            message::list(&self.readers, subject, (after, &until), buckets)?,
        ) else {
            return Ok(None);
        };
        let (theirs, own) = (BTreeSet::from_iter(theirs), BTreeSet::from_iter(own));
        let keys: BTreeSet<_> =
            own.symmetric_difference(&theirs).map(|(_, key)| key.clone()).collect();
        let mended = self.settle(subject, name, keys.into_iter().take(MAX_ROWS / 8).collect())?;
        Ok(Some(Compared { until, mended }))
    }

    /// Mends those of these rows on which two peers agree against this node, and gives their count.
    fn settle(&mut self, subject: Subject, name: &str, keys: Vec<Key>) -> Result<u64, Error> {
        let peer = self.peers[0];
        let Some(theirs) = self.ask_to_show(peer, subject, &keys) else { return Ok(0) };
        let (keys, own) = self
            .run
            .on_writer(move |w| Ok((message::show(&mut w.replica, subject, &keys), keys)))
            .map(|(own, keys)| (keys, own.unwrap_or_default()))?;
        let rows = keys.into_iter().zip(theirs).zip(own);
        let (keys, theirs): (Vec<_>, Vec<_>) =
            rows.filter(|((_, theirs), own)| contradicts(theirs, own)).map(|row| row.0).unzip();
        let Some(first) = keys.first() else { return Ok(0) };
        let key = first.iter().map(literal).collect::<Vec<_>>().join(", ");
        let found = format!("{} rows of {name} differ from {peer}'s, first at ({key})", keys.len());

        let witnesses: Vec<_> = self.peers.iter().skip(1).take(WITNESSES).copied().collect();
        let third = witnesses.into_iter().find_map(|other| self.ask_to_show(other, subject, &keys));
        let Some(third) = third else {
            self.report(found);
            return Ok(0);
        };
        let agreed = keys.into_iter().zip(theirs).zip(third).filter(|((_, theirs), third)| {
            theirs.history == third.history && theirs.hash == third.hash
        });
        let agreed: Vec<_> = agreed.map(|row| row.0).collect();
        let outvoted = !agreed.is_empty();
        let mended =
            self.run.on_writer(move |writer| mend(&mut writer.replica, subject, agreed))?;
        if mended > 0 {
            tracing::warn!(
                "{found}, for no change that explains it; mended {mended} from two peers"
            );
            self.run.shared.stats.lock().rows_mended += mended;
        } else if outvoted {
            self.report(found);
        }
        Ok(mended)
    }

    fn report(&mut self, found: String) {
        let mut stats = self.run.shared.stats.lock();
        if stats.divergence.is_none() {
            tracing::warn!("{found}, and it cannot be mended; run `meshrow verify`");
        }
        stats.divergence = Some(found.clone());
        self.unsettled = Some(found);
    }

    fn ask_to_show(
        &mut self,
        peer: SocketAddr,
        subject: Subject,
        keys: &[Key],
    ) -> Option<Vec<Shown>> {
        match self.ask(peer, subject, Question::Show(keys.to_vec()))? {
            Answer::Show(shown) => Some(shown),
            _ => None,
        }
    }

    fn ask(&mut self, peer: SocketAddr, subject: Subject, question: Question) -> Option<Answer> {
        let id = fastrand::u64(..1 << 28);
        self.send(peer, &Message::Question(id, subject, question));
        self.listen(ANSWER_TIME, Some((peer, id)))
    }

    fn send(&self, to: SocketAddr, message: &Message) {
        self.run.carry(to, Lane::Bulk, Channel::Audit, message);
    }

    /// Answers peers for `time`, or until the awaited answer comes.
    fn listen(&mut self, time: Duration, awaited: Option<(SocketAddr, u64)>) -> Option<Answer> {
        let deadline = Some(Instant::now() + time).filter(|_| !self.stopped)?;
        loop {
            let left = deadline.checked_duration_since(Instant::now())?;
            let (from, frame) = match self.inputs.recv_timeout(left) {
                Ok(Input::Frame(from, frame)) => (from, frame),
                Err(RecvTimeoutError::Timeout) => return None,
                Ok(Input::Stop) | Err(RecvTimeoutError::Disconnected) => break,
            };
            match postcard::from_bytes(&frame) {
                Ok(Message::Answer(id, answer)) if awaited == Some((from, id)) => return answer,
                Ok(Message::Question(id, subject, question)) => {
                    let answer = match self.is_active() {
                        true => message::answer(self.run, &self.readers, subject, question),
                        false => Ok(None),
                    };
                    let answer = answer.map_err(|error| self.on_error(error)).unwrap_or_default();
                    self.send(from, &Message::Answer(id, answer));
                }
                Ok(Message::Answer(..)) | Err(_) => {}
            }
        }
        self.stopped = true;
        None
    }
}

fn contradicts(a: &Shown, b: &Shown) -> bool {
    a.history == b.history && a.hash != b.hash
}

/// Runs on the writer. A mend is not logged: if a power cut undoes it, it is found again.
fn mend(replica: &mut Replica, subject: Subject, rows: Vec<(Key, Shown)>) -> Result<u64, Error> {
    let mut mended = 0;
    replica.begin()?;
    for (key, right) in rows {
        let own = message::show(replica, subject, std::slice::from_ref(&key)).unwrap_or_default();
        let is_whole = right.hash.is_some() == right.row.is_some();
        if is_whole && own.first().is_some_and(|own| contradicts(own, &right)) {
            replica.db.mend(subject.table, &key, right.row)?;
            mended += 1;
        }
    }
    replica.commit()?;
    Ok(mended)
}
