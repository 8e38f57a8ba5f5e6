//! Linearizable writes and reads. Each write takes the next number from one counter, and changes a plain row too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use meshrow_core::control::Decree;
use meshrow_core::engine::Event;
use meshrow_core::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId, SECOND, TxnId};
use meshrow_core::rows::{self, Effect, Knew, Op, RowKey, TableId, Tables, Value};
use meshrow_core::term::{Answer, Bundle, Input, Kept, Ran, Request, Task};

use super::{Step, World, trace};
use crate::disk::Disk;
use crate::history::{End, Write, held_of, holdings, witness};
use crate::network::Host;
use crate::schema::WITNESSES;
use crate::verdict::{Check, Violation};

/// How many plain rows of each table the writes change.
const KEYS: i64 = 3;

#[derive(Debug, Default)]
pub struct Claims {
    /// No member's own disk is lost in this history, so a claim may be lost only if force has retired one of its acceptors.
    /// That is needed if most seats have passed to disks that stood in for unmounted ones.
    pub are_all_kept: bool,
    /// Makes each bundle that has rows this many bytes longer.
    pub padding: usize,
    /// For each request that has no answer: whether it writes, and the highest number given out before it was sent.
    waiting: BTreeMap<u64, (bool, i64)>,
    answers: BTreeMap<u64, Answer>,
    /// The highest number that a client has had, or has read.
    highest: i64,
    /// The writes that each bundle has run, with their numbers.
    ran: BTreeMap<HlcTimestamp, Vec<(u64, i64)>>,
    /// The acceptors of each term that has run a write.
    acceptors: BTreeMap<OriginId, Vec<MemberId>>,
    /// For each run, the earlier ones in whose names it can answer.
    custodies: BTreeMap<OriginId, Vec<OriginId>>,
}

/// What a run has in memory.
#[derive(Default)]
pub struct Leading {
    pub has_claimed: Arc<AtomicBool>,
    /// The effects of its term's bundles, which its tables may lack.
    pending: Vec<(u64, HlcTimestamp, Bytes)>,
    pruned: Micros,
    /// When its acceptor's file will have synced all that it was given.
    saved_at: Micros,
}

fn counter() -> RowKey {
    (WITNESSES, vec!["counter".into()])
}

fn number(tables: &Tables) -> i64 {
    match tables.rows.get(&counter()).and_then(|row| row.get(&0)) {
        Some(Value::Integer(number)) => *number,
        _ => 0,
    }
}

fn decoded(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes.try_into().expect("the model made it"))
}

impl World {
    /// Sends a write or a read, unless the host does not answer.
    pub fn claim(&mut self, host: Host, writes: bool) -> Option<u64> {
        let ticket = self.answers(host).then(|| self.next_serial())?;
        let Claims { waiting, highest, .. } = &mut self.history.claims;
        waiting.insert(ticket, (writes, *highest));
        let body =
            if writes { Bytes::copy_from_slice(&ticket.to_le_bytes()) } else { Bytes::new() };
        self.notify(host, Event::Term(Input::Submit(ticket, Request { after: Vec::new(), body })));
        Some(ticket)
    }

    /// The answer to a [claim](Self::claim), once there is one.
    pub fn answer_to(&self, ticket: u64) -> Option<&Answer> {
        self.history.claims.answers.get(&ticket)
    }

    pub(super) fn on_term_task(&mut self, host: Host, task: Task) {
        match task {
            Task::Answer(ticket, answer) => self.on_answer(host, ticket, answer),
            Task::Save(bundle) => {
                let (now, sync) = (self.now(), self.rng.u64(MILLI / 10..=self.settings.sync));
                let saved_at = &mut self.run_mut(host).leading.saved_at;
                *saved_at = (*saved_at + 1).max(now + sync);
                let delay = *saved_at - now;
                self.later(host, delay, Step::SaveBundle(bundle));
            }
            Task::Execute { stamp, slot, requests } => {
                let (ran, delay) =
                    (self.execute(host, stamp, slot, &requests), self.rng.u64(..2 * MILLI));
                self.later(host, delay, Step::Engine(Event::Term(Input::Ran(ran))));
            }
        }
    }

    /// What the run `origin` finds at its start.
    pub(super) fn kept_bundles(&mut self, host: Host, origin: OriginId) -> Kept {
        let machine = &mut self.machines[host];
        let Disk { member, bundles, fleet_state: held, .. } =
            machine.disk.as_ref().expect("it starts");
        let bundles = bundles.iter().filter(|it| held.lacks_bundle(it)).cloned().collect();
        let custody = machine.custodies.entry(*member).or_default();
        let kept = custody.pass_to(origin, bundles, held.term(), |it| held.slot_of(it));
        self.history.claims.custodies.insert(origin, kept.runs.clone());
        kept
    }

    /// Leaves the host's marks as 0.6.0 writes them, with no word of saved bundles.
    pub fn forget_custody(&mut self, host: Host) {
        self.machines[host].custodies.clear();
    }

    /// The number that the last claim has taken, as this host's disk has it.
    pub fn last_claim_on(&self, host: Host) -> i64 {
        number(&self.disk(host).tables)
    }

    /// Whether a node's health would let an operator go on to the next.
    pub fn is_healthy(&self, host: Host) -> bool {
        let run = self.machines[host].run.as_ref();
        self.answers(host) && run.is_some_and(|it| !it.engine.is_resuming_seat())
    }

    /// Whether it waits for the end of a term, and that needs a disk which is in no machine: for its bundles, or
    /// for its vote on the next term.
    pub(super) fn awaits_a_lost_acceptor(&self, host: Host) -> bool {
        let held = &self.disk(host).fleet_state;
        let acceptors = held.term().map_or(&[][..], |it| &it.acceptors);
        let is_lost = |id| self.living().into_iter().all(|it| self.disk(it).member != id);
        let lost = Vec::from_iter(acceptors.iter().map(|it| it.member).filter(|id| is_lost(*id)));
        let mut runs =
            Vec::from_iter(self.machines.iter().filter_map(|it| Some(it.run.as_ref()?.origin)));
        let earlier = runs.iter().flat_map(|it| &self.history.claims.custodies[it]);
        runs.extend(Vec::from_iter(earlier));
        let named = acceptors.iter().filter(|it| runs.contains(&it.origin)).count();
        let lacks_bundles = 2 * named < acceptors.len()
            && (lost.iter().any(|id| !held.has_left(*id)) || 2 * lost.len() > acceptors.len());
        // A voter that has yet to start is no reason, since it is the one that must not wait for good.
        let may_vote = |id: &&MemberId| {
            self.living()
                .into_iter()
                .any(|it| self.disk(it).member == **id && !self.is_misplaced(it))
        };
        let lacks_votes = !self.can_decide()
            && held.voters().iter().any(|id| is_lost(*id))
            && 2 * held.voters().iter().filter(may_vote).count() <= held.voters().len();
        self.awaits_claims(host) && (lacks_bundles || lacks_votes)
    }

    /// The acceptors that this host says that it waits for.
    pub fn awaited_acceptors(&mut self, host: Host) -> Vec<MemberId> {
        self.run_mut(host).engine.status().awaited_acceptors
    }

    pub(super) fn save_bundle(&mut self, host: Host, bundle: Arc<Bundle>) {
        let saved = Input::Saved { term: bundle.term(), slot: bundle.slot };
        let member = self.disk(host).member;
        self.machines[host].custodies.entry(member).or_default().note_saved(&bundle);
        let Disk { bundles, fleet_state, .. } = self.disk_mut(host);
        bundles.retain(|it| fleet_state.lacks_bundle(it));
        bundles.push(bundle);
        self.notify(host, Event::Term(saved));
    }

    /// Runs requests as the node's sequencer does, on its tables with the bundles that those lack.
    fn execute(&mut self, host: Host, stamp: HlcTimestamp, slot: u64, requests: &[Request]) -> Ran {
        let machine = &mut self.machines[host];
        let (disk, run) = machine.disk.as_ref().zip(machine.run.as_mut()).expect("a running node");
        let (Disk { fleet_state, schema, .. }, leading, term) =
            (disk, &mut run.leading, stamp.origin);
        let sealed = fleet_state.prune_point();
        leading.pending.retain(|it| it.1.origin == term && it.0 > fleet_state.version(term));
        leading.pruned = if slot == 1 { 0 } else { leading.pruned };
        let mut results = vec![Bytes::new(); requests.len()];
        if requests.iter().all(|it| it.body.is_empty()) {
            return Ran { stamp, sealed, results, ..Ran::default() };
        }
        let acceptors = fleet_state.term().into_iter().flat_map(|it| &it.acceptors);
        let acceptors = acceptors.map(|it| it.member);
        self.history.claims.acceptors.entry(term).or_insert_with(|| acceptors.collect());
        let mut copy =
            Disk { tables: disk.tables.clone(), schema: schema.clone(), ..Disk::default() };
        leading.pending.iter().for_each(|(_, stamp, rows)| copy.merge_rows(*stamp, rows));
        let (tables, mut deps) = (&copy.tables, vec![fleet_state.schema_stamp()]);
        let stamp = HlcTimestamp { time: stamp.time.max(fleet_state.clock() + 1), origin: term };
        let mut ran = Vec::new();
        for (request, result) in
            requests.iter().zip(&mut results).filter(|it| !it.0.body.is_empty())
        {
            let taken = number(tables) + 1 + ran.len() as i64;
            *result = Bytes::copy_from_slice(&taken.to_le_bytes());
            ran.push((decoded(&request.body), taken));
        }
        let (serial, last) = (held_of(tables, term) + 1, Value::Integer(ran[ran.len() - 1].1));
        let mut effects = [End::First, End::Last].map(|end| witness(term, end, serial)).to_vec();
        effects.push(Effect::new(WITNESSES, Op::Insert, counter().1, vec![(0, last.clone())]));
        let mut sent = effects.clone();
        if let Some((&table, columns)) = self.rng.choice(&schema.tables) {
            let row = (table, vec![Value::Integer(self.rng.i64(0..KEYS))]);
            let op = match tables.rows.contains_key(&row) {
                true if self.rng.bool() => Op::Update,
                true => Op::Delete,
                false => Op::Insert,
            };
            let cells = columns.iter().filter(|_| op != Op::Delete).map(|it| (*it, last.clone()));
            let effect = Effect::new(table, op, row.1.clone(), cells.collect());
            let held = holdings(tables, End::First);
            let (truly, said): (Knew, Knew) = match op {
                Op::Update => Default::default(),
                _ => (self.history.knew(&held, &row, stamp, &[]), tables.knew(&row, stamp)),
            };
            deps.extend(
                tables.inserted_at(&row).filter(|it| op == Op::Update && it.origin != term),
            );
            sent.push(Effect { knew: said, ..effect.clone() });
            effects.push(Effect { knew: truly, ..effect });
        }
        if std::mem::replace(&mut leading.pruned, tables.pruned) < tables.pruned {
            deps.push(fleet_state.decree_stamp());
        }
        let padding = Some(self.history.claims.padding).filter(|it| *it > 0);
        let pad = |bytes| {
            Effect::new(TableId::MAX, Op::Delete, vec![Value::Blob(vec![7; bytes])], Vec::new())
        };
        sent.extend(padding.map(pad));
        let rows = Bytes::from(rows::encode(sent));
        leading.pending.push((slot, stamp, rows.clone()));
        let (id, lineage) = (TxnId { origin: term, version: slot }, disk.past.lineage);
        trace!(self, 2, host, "runs {stamp} v{slot} #{serial} {ran:?} {:?}", &effects[3..]);
        let (acknowledged, copies, confirmed) = (false, Vec::new(), None);
        let write = Write { id, stamp, serial, effects, lineage, acknowledged, copies, confirmed };
        self.history.writes.insert(stamp, write);
        self.history.claims.ran.insert(stamp, ran);
        Ran { stamp, sealed, rows, deps, results, is_needless: false }
    }

    /// The manual lets a term's claims be lost only with most of the voters, or by force.
    fn may_lose_claims(&self, term: OriginId) -> bool {
        let is_cut = |it: &Decree| matches!(it, Decree::Term(it) if it.is_census);
        let acceptors = &self.history.claims.acceptors[&term];
        let mut forced = self.history.decrees.values().filter(|it| it.forced);
        let retires_one = |it: &Decree| matches!(it, Decree::Retire { member, .. } | Decree::Evict { member, .. } if acceptors.contains(member));
        (!self.history.claims.are_all_kept || forced.any(|it| retires_one(&it.decree)))
            && (self.history.is_beyond_model
                || !self.history.forks.is_empty()
                || self.history.decrees.values().any(|it| is_cut(&it.decree)))
    }

    fn on_answer(&mut self, host: Host, ticket: u64, answer: Answer) {
        let Some((writes, before)) = self.history.claims.waiting.remove(&ticket) else {
            return self.violate(Check::Linearizable, format!("n{host} answered {ticket} twice"));
        };
        trace!(self, 2, host, "answers {ticket} with {answer:?}");
        self.run_mut(host).leading.has_claimed.store(true, SeqCst);
        self.history.claims.answers.insert(ticket, answer.clone());
        let Answer::Decided(result) = answer else {
            return self.count(if answer == Answer::Unknown {
                "claim: in doubt"
            } else {
                "claim: refused"
            });
        };
        let shown = number(&self.disk(host).tables);
        let got = if writes { decoded(&result) as i64 } else { shown };
        self.history.claims.highest = self.history.claims.highest.max(got);
        if self.history.claims.acceptors.keys().any(|term| self.may_lose_claims(*term)) {
            return self.count("claim: decided, after some may have been lost");
        }
        self.count(if writes { "claim: decided" } else { "claim: read" });
        if got < before + i64::from(writes) || shown < got {
            let detail =
                format!("n{host} gave {got} for {ticket} after {before}, and shows {shown}");
            self.violate(Check::Linearizable, detail);
        }
    }

    /// A healed fleet must decide a claim, and must have just the claims that its clients were told of.
    pub(crate) fn check_claims(&mut self) -> Result<(), Violation> {
        if self.history.claims.answers.is_empty() {
            return Ok(());
        }
        let (host, until) = (self.living()[0], self.now() + 15 * SECOND);
        loop {
            let ticket = self.claim(host, true);
            self.run(3 * SECOND)?;
            match ticket.and_then(|it| self.history.claims.answers.get(&it)) {
                Some(Answer::Decided(_)) => break,
                other if self.now() >= until => {
                    self.violate(Check::Linearizable, format!("a healed fleet gives {other:?}"))
                }
                _ => {}
            }
        }
        if let Some(detail) = self.wrong_claim(host) {
            self.violate(Check::Linearizable, detail);
        }
        self.run(0)
    }

    fn wrong_claim(&self, host: Host) -> Option<String> {
        let (held, Claims { ran, answers, .. }) = (self.held(host), &self.history.claims);
        let kept =
            ran.iter().filter(|it| self.history.writes[it.0].is_in(&held)).flat_map(|it| it.1);
        let mut numbers = BTreeMap::new();
        for (&(ticket, number), due) in kept.zip(1..) {
            if numbers.insert(ticket, number).is_some()
                || answers.get(&ticket) == Some(&Answer::NoMajority)
            {
                return Some(format!("{ticket} has run twice, or though it was refused"));
            } else if number != due && self.history.forks.is_empty() {
                return Some(format!("{ticket} took {number} in place of {due}"));
            }
        }
        let excused = ran.iter().filter(|it| self.may_lose_claims(it.0.origin)).flat_map(|it| it.1);
        let excused = BTreeSet::from_iter(excused.map(|it| it.0));
        answers.iter().find_map(|(ticket, answer)| match answer {
            Answer::Decided(result) if !result.is_empty() && !excused.contains(ticket) => {
                let (told, kept) = (decoded(result) as i64, numbers.get(ticket));
                (kept != Some(&told)).then(|| format!("{ticket} was told {told}, and has {kept:?}"))
            }
            _ => None,
        })
    }
}
