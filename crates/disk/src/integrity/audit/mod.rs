//! The *audit*: compares this node's rows with its peers' in the background, and repairs its own.
//!
//! Replication cannot see a flipped bit, or another program's write to the file. So every few
//! seconds each node compares the hash of one range of rows with one peer. Rows often differ just
//! because changes are in flight. A row has diverged only if both nodes built it from the same
//! changes. If a *panel* of peers then outvotes this node, it takes their row and saves its own.

pub mod copy;
mod message;
mod panel;
pub mod undo;

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::engine::{Channel, Lane};
use meshrow_core::ids::Address;
use meshrow_schema::Catalog;
use meshrow_store::{Bound, Readers};

use self::copy::Check;
use self::message::{Answer, BUCKETS, Key, MAX_ROWS, Message, Question, Shown, Subject};
use self::panel::{SEATS, Verdict};
use crate::stranded::describe::literal;
use crate::writer::replica::Replica;
use crate::{Error, Run};

/// Frames that may wait for this thread.
pub const BACKLOG: usize = 64;
/// The rest between ranges. It is short while there is something to mend.
const REST: Duration = Duration::from_secs(2);
const SHORT_REST: Duration = Duration::from_millis(20);
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// After this many peers in a row do not answer, the list is drawn up again.
const MAX_SILENCES: u32 = 32;
/// About the most that one mend adds to `mended.sql`.
const MAX_UNDO_BYTES: usize = 8 << 20;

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
    /// See [`copy::elders`].
    elders: Vec<Address>,
    stopped: bool,
    /// What this pass has found and could not settle.
    unsettled: Option<String>,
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
    let mut audit = Audit {
        run,
        inputs,
        readers,
        peers: Vec::new(),
        elders: Vec::new(),
        stopped: false,
        unsettled: None,
        agrees: false,
        check: None,
    };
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
        self.begin_check()?;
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
                        (silences, self.agrees) = (silences + 1, false);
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
        if let Some(check) = self.check.as_mut().filter(|_| self.agrees) {
            check.agreed.insert(self.peers[0].0);
        }
        let Some(check) = self.check.take_if(|check| check.is_over(&self.peers, &self.elders))
        else {
            return Ok(());
        };
        self.run.on_writer(move |writer| check.finish(&mut writer.replica))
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
        self.agrees = true;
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
        member_infos.sort_by_key(|c| {
            (me.is_some_and(|me| me.region != c.region), Some(&c.address) != kept)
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
        let question = Question::List { after: after.clone(), until: until.clone(), buckets };
        let (Some(Answer::List(theirs)), Some(own)) = (
            self.ask(peer, subject, question),
            message::list(&self.readers, subject, (after, &until), buckets)?,
        ) else {
            return Ok(None);
        };
        // A peer of an earlier release would show it the very rows that it is pulling.
        if self.run.shared.is_catching_up.load(Relaxed) {
            return Ok(None);
        }
        let (theirs, own) = (BTreeSet::from_iter(theirs), BTreeSet::from_iter(own));
        let keys: BTreeSet<_> =
            own.symmetric_difference(&theirs).map(|(_, key)| key.clone()).collect();
        let mended = self.settle(subject, name, keys.into_iter().take(MAX_ROWS / 8).collect())?;
        Ok(Some(Compared { until, mended }))
    }

    /// Mends those of these rows on which the peers overrule this node, and gives their count.
    fn settle(&mut self, subject: Subject, name: &str, keys: Vec<Key>) -> Result<u64, Error> {
        let peer = self.peers[0].0;
        // Most differ only because changes are on their way, and those bring the rows themselves.
        let Some(theirs) = self.ask_to_show(peer, subject, &keys, false) else {
            self.agrees = false;
            return Ok(0);
        };
        let (keys, own) = self
            .run
            .on_writer(move |w| Ok((message::show(&mut w.replica, subject, &keys, false), keys)))
            .map(|(own, keys)| (keys, own.unwrap_or_default()))?;
        let rows = keys.into_iter().zip(theirs.into_iter().zip(own));
        let (keys, (theirs, own)): (Vec<_>, (Vec<_>, Vec<_>)) =
            rows.filter(|(_, (theirs, own))| theirs.contradicts(own)).unzip();
        let Some(first) = keys.first() else { return Ok(0) };
        self.agrees = false;
        let key = first.iter().map(literal).collect::<Vec<_>>().join(", ");
        let found = format!("{} rows of {name} differ from {peer}'s, first at ({key})", keys.len());

        let seats = self.peers.len().min(SEATS);
        let witnesses = panel::across_regions(&self.peers).into_iter().skip(1).take(2 * SEATS);
        // Without the row, its word still keeps the difference from being overlooked.
        let theirs = self.ask_to_show(peer, subject, &keys, true).unwrap_or(theirs);
        let answers = witnesses.filter_map(|other| self.ask_to_show(other, subject, &keys, true));
        let answers: Vec<_> = [theirs].into_iter().chain(answers).take(seats).collect();
        let (mut overruled, mut disputed) = (Vec::new(), false);
        for (at, (key, own)) in keys.into_iter().zip(&own).enumerate() {
            let opinions: Vec<_> = answers.iter().filter_map(|answer| answer.get(at)).collect();
            match panel::judge(own, &opinions, seats) {
                Verdict::Overruled(by) => overruled.push((key, opinions[by].clone())),
                Verdict::Disputed => disputed = true,
                Verdict::Upheld => {}
            }
        }
        let mended = if overruled.is_empty() { None } else { Some(self.mend(subject, overruled)?) };
        if disputed || mended == Some(0) {
            self.report(found.clone());
        }
        if let Some(mended @ 1..) = mended {
            tracing::warn!("{found}, for no change that explains it; mended {mended} from peers");
        }
        Ok(mended.unwrap_or(0))
    }

    fn mend(&self, subject: Subject, rows: Vec<(Key, Shown)>) -> Result<u64, Error> {
        let undo = undo::path(&self.run.shared.db_path);
        self.run.on_writer(move |writer| {
            let mended = mend(&mut writer.replica, subject, rows, &undo)?;
            // Here, so that no fork that lacks them can be shown first.
            writer.shared.stats.lock().rows_mended += mended;
            Ok(mended)
        })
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
        peer: Address,
        subject: Subject,
        keys: &[Key],
        with_rows: bool,
    ) -> Option<Vec<Shown>> {
        match self.ask(peer, subject, Question::Show { keys: keys.to_vec(), with_rows })? {
            Answer::Show(shown) => Some(shown),
            _ => None,
        }
    }

    fn ask(&mut self, peer: Address, subject: Subject, question: Question) -> Option<Answer> {
        let id = fastrand::u64(..1 << 28);
        self.send(peer, &Message::Question(id, subject, question));
        self.listen(ANSWER_TIME, Some((peer, id)))
    }

    fn send(&self, to: Address, message: &Message) {
        self.run.carry(to, Lane::Bulk, Channel::Audit, message);
    }

    /// Answers peers for `time`, or until the awaited answer comes.
    fn listen(&mut self, time: Duration, awaited: Option<(Address, u64)>) -> Option<Answer> {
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

/// This node's row, if it contradicts `right`.
fn contrary(replica: &mut Replica, subject: Subject, key: &Key, right: &Shown) -> Option<Shown> {
    let own = message::show(replica, subject, std::slice::from_ref(key), true)?.pop();
    own.filter(|own| own.contradicts(right))
}

/// Runs on the writer. A mend is not logged: if a power cut undoes it, it is found again.
fn mend(
    replica: &mut Replica,
    subject: Subject,
    rows: Vec<(Key, Shown)>,
    undo: &Path,
) -> Result<u64, Error> {
    let catalog = replica.db.catalog().clone();
    let Some(table) = catalog.table_by_id(subject.table) else { return Ok(0) };
    let (mut wrong, mut lines) = (Vec::new(), String::new());
    for (key, right) in rows {
        let Some(own) = contrary(replica, subject, &key, &right) else { continue };
        if own.is_whole() && right.is_whole() && lines.len() < MAX_UNDO_BYTES {
            undo::describe(&mut lines, table, &key, own.row.as_deref());
            wrong.push((key, right));
        }
    }
    if wrong.is_empty() {
        return Ok(0);
    }
    if let Err(error) = undo::keep(undo, &lines) {
        tracing::warn!("cannot keep rows in {}, so none is mended: {error}", undo.display());
        return Ok(0);
    }
    let mut mended = 0;
    replica.begin()?;
    for (key, right) in wrong {
        // Two spellings of a key can name one row.
        if contrary(replica, subject, &key, &right).is_some() {
            replica.db.mend(subject.table, &key, right.row)?;
            mended += 1;
        }
    }
    replica.commit()?;
    Ok(mended)
}
