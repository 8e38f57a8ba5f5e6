//! What clients and operators ask of a node, and what they are told.

use meshrow_core::consensus::{FORCE_TIMEOUT, Refusal};
use meshrow_core::control::{Control, Decree, Migration, MigrationRows, Span};
use meshrow_core::engine::Event;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId, SECOND, TxnId};
use meshrow_core::rows::{self, ColumnId, Effect, Knew, Op, TableId, Value};
use meshrow_core::timeline::Doubt;
use meshrow_core::txn::Txn;

use super::writer::Job;
use super::{Trip, World, address, trace};
use crate::history::{End, Write, held_of, holdings, witness};
use crate::network::Host;
use crate::verdict::{Bug, Check};

const STRICT_TIMEOUT: Micros = 3 * SECOND;

pub type Outcome = Result<u64, Refusal>;

/// As in SQL, what a statement does depends on the rows that its node has.
#[derive(Clone, Debug)]
pub enum Statement {
    /// Inserts the row, or assigns all its columns.
    Upsert(TableId, i64),
    Update(TableId, i64, ColumnId),
    Delete(TableId, i64),
    /// Makes the transaction this many bytes longer.
    Pad(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Local,
    Strict { other_region: bool },
}

impl World {
    /// Sends a transaction to a host. It is dropped if the host does not answer.
    pub fn write(&mut self, host: Host, statements: Vec<Statement>, mode: Mode) {
        if self.answers(host) {
            self.submit(host, Job::Write(statements, mode));
        }
    }

    /// Runs statements and records their transaction, which the caller commits.
    pub(super) fn run_local(
        &mut self,
        host: Host,
        wall: Micros,
        statements: &[Statement],
    ) -> Option<Txn> {
        let value = Value::Integer(self.next_serial() as i64);
        let machine = &mut self.machines[host];
        let (run, disk) = (machine.run.as_mut()?, machine.disk.as_ref()?);
        if run.timeline.doubt == Doubt::Lost {
            return None;
        }
        let stamp = run.author.next_stamp(&disk.fleet_state, wall).ok()?;
        let serial = held_of(&disk.tables, run.origin) + 1;
        let mut effects = vec![witness(run.origin, End::First, serial)];
        let (mut sent, held) = (effects.clone(), holdings(&disk.tables, End::First));
        let (mut inserts, mut padding) = (Vec::new(), 0);
        for statement in statements {
            let (Statement::Upsert(table, key)
            | Statement::Update(table, key, _)
            | Statement::Delete(table, key)) = *statement
            else {
                padding += if let Statement::Pad(bytes) = statement { *bytes } else { 0 };
                continue;
            };
            let Some(columns) = disk.schema.tables.get(&table) else { continue };
            let row = (table, vec![Value::Integer(key)]);
            let earlier =
                effects.iter().rfind(|effect| effect.table == table && effect.key == row.1);
            let exists =
                earlier.map_or(disk.tables.rows.contains_key(&row), |e| e.op != Op::Delete);
            let (op, columns) = match statement {
                Statement::Upsert(..) => {
                    (if exists { Op::Update } else { Op::Insert }, Vec::from_iter(columns))
                }
                Statement::Update(.., column) if exists && columns.contains(column) => {
                    (Op::Update, vec![column])
                }
                Statement::Delete(..) if exists => (Op::Delete, Vec::new()),
                _ => continue,
            };
            inserts.extend(disk.tables.inserted_at(&row).filter(|_| op == Op::Update));
            let cells = columns.into_iter().map(|column| (*column, value.clone())).collect();
            let effect = Effect::new(table, op, row.1.clone(), cells);
            let (truly, said) = match self.history.knew(&held, &row, stamp, &effects) {
                _ if op == Op::Update || !disk.fleet_state.has_causal_deletes() => {
                    Default::default()
                }
                Knew::Own => (Knew::Own, Knew::Own),
                truly => (truly, disk.tables.knew(&row, stamp)),
            };
            sent.push(Effect { knew: said, ..effect.clone() });
            effects.push(Effect { knew: truly, ..effect });
        }
        let last = witness(run.origin, End::Last, serial);
        // No schema has this table, so every node skips it.
        let pad = (padding > 0).then(|| Effect {
            table: TableId::MAX,
            op: Op::Delete,
            key: vec![Value::Blob(vec![7; padding])],
            ..Effect::default()
        });
        let encoded = rows::encode(sent.into_iter().chain(pad).chain([last.clone()]));
        inserts.extend(run.author.seal_for(&disk.fleet_state, disk.tables.pruned));
        if serial.is_multiple_of(4) {
            inserts.extend(self.follow_token(host, stamp));
        }
        let machine = &mut self.machines[host];
        let (run, disk) = (machine.run.as_mut()?, machine.disk.as_ref()?);
        let txn = run.author.rows(&disk.fleet_state, stamp, &inserts, encoded.into());
        let lineage = disk.past.lineage;
        trace!(self, 2, host, "writes {stamp} v{} #{serial} {:?}", txn.id().version, &effects[1..]);
        effects.push(last);
        let (id, copies) = (txn.id(), Vec::new());
        let write = Write {
            id,
            stamp,
            serial,
            effects,
            lineage,
            acknowledged: false,
            copies,
            confirmed: None,
        };
        self.history.writes.insert(stamp, write);
        Some(txn)
    }

    pub(super) fn acknowledge(&mut self, host: Host, txn: &Txn, mode: Mode) {
        self.count("write: acknowledged");
        let write = self.history.writes.get_mut(&txn.stamp()).expect("a recorded write");
        write.acknowledged = true;
        let (serial, position) = (write.serial, self.issue_token(host));
        if serial % 16 == 1 {
            self.ask_barrier(host);
        }
        let Mode::Strict { other_region } = mode else { return };
        let request = self.next_serial();
        self.run_mut(host).strict.insert(request, (txn.stamp(), other_region));
        let found = serial.is_multiple_of(2).then_some(position);
        if found.is_some() {
            self.need_copies(host, request);
        }
        if self.has_bug(Bug::ConfirmAtOnce) {
            return self.on_confirmed(host, request, true);
        }
        self.notify(
            host,
            Event::Confirm {
                request,
                txn: Some(txn.id()),
                found,
                other_region,
                timeout: STRICT_TIMEOUT,
            },
        );
    }

    pub(super) fn on_confirmed(&mut self, host: Host, request: u64, confirmed: bool) {
        let Some((stamp, other_region)) = self.run_mut(host).strict.remove(&request) else {
            return self.violate(Check::Strict, format!("n{host} answered a strict write twice"));
        };
        self.check_copies_of_found(host, request, confirmed);
        if !confirmed {
            return self.count("strict: unconfirmed");
        }
        self.count("strict: confirmed");
        self.check_copies(host, stamp, other_region);
        if self.machines[host].trip.take_if(|trip| *trip == Trip::DestroyAfterStrict).is_some() {
            self.count("strict: origin destroyed at once");
            self.destroy(host);
        }
    }

    /// Asks for a random schema change. The reply comes in [`World::outcomes`].
    pub fn change_schema(&mut self, host: Host) -> Option<u64> {
        let nonce = self.next_serial();
        let padding = if nonce.is_multiple_of(4) { 20_000 } else { 0 };
        self.migrate(host, nonce, nonce.is_multiple_of(3), padding)
    }

    /// The same, with rows in any case.
    pub fn change_schema_and_rows(&mut self, host: Host) -> Option<u64> {
        let nonce = self.next_serial();
        self.migrate(host, nonce, true, 0)
    }

    /// The same, in a decree of about so many bytes.
    pub fn change_schema_at_length(&mut self, host: Host, bytes: usize) -> Option<u64> {
        let nonce = self.next_serial();
        self.migrate(host, nonce, true, bytes)
    }

    fn migrate(&mut self, host: Host, nonce: u64, has_rows: bool, padding: usize) -> Option<u64> {
        let disk = self.machines[host].disk.as_ref()?;
        let mut change =
            postcard::to_stdvec(&(nonce, disk.schema.random_change(&mut self.rng))).ok()?;
        change.resize(change.len() + padding, 0);
        let (base, change) = (disk.fleet_state.schema_number(), change.into());
        let rows = has_rows.then(|| self.migration_rows(host));
        self.propose(
            host,
            Decree::Migration(Box::new(Migration { base, change, key: None, rows })),
            None,
        )
    }

    /// Rows to go with a schema change. They follow all that the host holds, spread or not.
    fn migration_rows(&mut self, host: Host) -> MigrationRows {
        self.count("write: beside a schema change");
        let origin = OriginId(self.rng.u64(..));
        let disk = self.disk(host);
        let (fleet_state, lineage) = (&disk.fleet_state, disk.past.lineage);
        let (stamp, deps) =
            (HlcTimestamp { time: fleet_state.clock() + 1, origin }, fleet_state.frontier());
        let settled = fleet_state.report().settled.max(fleet_state.prune_point());
        let effects = [End::First, End::Last].map(|end| witness(origin, end, 1)).to_vec();
        let encoded = rows::encode(effects.clone()).into();
        let (id, copies) = (TxnId { origin, version: 1 }, Vec::new());
        let write = Write {
            id,
            stamp,
            serial: 1,
            effects,
            lineage,
            acknowledged: false,
            copies,
            confirmed: None,
        };
        self.history.writes.insert(stamp, write);
        MigrationRows { stamp, settled, deps, effects: encoded }
    }

    pub fn retire(&mut self, host: Host, member: MemberId) -> Option<u64> {
        self.history.dismissed.insert(member);
        let disk = self.machines[host].disk.as_ref()?;
        let request =
            self.propose(host, disk.fleet_state.retirement(member, disk.member)?, None)?;
        self.forced_out.insert(request, member);
        Some(request)
    }

    /// What `--force` does once the member is retired. It matters only in a fork.
    pub fn overrule(&mut self, host: Host, member: MemberId) {
        let is_there = |it: &Host| self.disk(*it).member == member;
        if let Some(there) = self.living().into_iter().find(is_there) {
            let now = self.clocks(host);
            self.run_mut(host).engine.overrule(now, member, address(there));
        }
    }

    /// Asks as an operator does who gives no `--force`.
    pub fn retire_with_care(&mut self, host: Host, member: MemberId) -> Option<u64> {
        self.retire_if_silent(host, &[member], false)
    }

    /// Asks as one does who gives `--disk-lost`.
    pub fn retire_lost(&mut self, host: Host, members: &[MemberId]) -> Option<u64> {
        self.retire_if_silent(host, members, true)
    }

    fn retire_if_silent(
        &mut self,
        host: Host,
        members: &[MemberId],
        is_disk_lost: bool,
    ) -> Option<u64> {
        let heir = self
            .answers(host)
            .then(|| self.disk(host).member)
            .filter(|it| !members.contains(it))?;
        trace!(self, 1, host, "is asked to retire {members:?}, without force");
        let decree = match *members {
            [] => return None,
            [member] => Decree::Retire { member, heir },
            _ => Decree::Lost { members: members.into(), heir },
        };
        self.history.dismissed.extend(members);
        let (request, timeout) = (self.next_serial(), self.settings.decree_timeout);
        self.run_mut(host).proposals.insert(request, decree.clone());
        self.notify(host, Event::Retire { request, decree, is_disk_lost, timeout });
        Some(request)
    }

    pub fn discard(&mut self, host: Host, write: HlcTimestamp) -> Option<u64> {
        self.propose(host, Decree::Discard(Span::around(&[write])), None)
    }

    /// Makes the host the only voter, without a majority, and whoever else is silent.
    pub fn force(&mut self, host: Host) -> Option<u64> {
        self.force_without(host, self.disk(host).fleet_state.members().map(|(id, _)| id).collect())
    }

    /// The same, if no member is silent but the `gone`.
    pub fn force_without(&mut self, host: Host, gone: Vec<MemberId>) -> Option<u64> {
        self.propose(host, Decree::Voters(vec![self.disk(host).member]), Some(gone))
    }

    /// With `gone`, it uses force.
    pub(super) fn propose(
        &mut self,
        host: Host,
        decree: Decree,
        gone: Option<Vec<MemberId>>,
    ) -> Option<u64> {
        let forced = gone.is_some();
        if !self.answers(host) {
            return None;
        }
        trace!(self, 1, host, "is asked for {decree:?}, forced: {forced}");
        if self.has_bug(Bug::DecideAlone) && decree.schema_change().is_some() {
            let number = self.disk(host).fleet_state.decree_number() + 1;
            self.submit(host, Job::Author(Control::Decree { number, decree }));
            return None;
        }
        let request = self.next_serial();
        self.run_mut(host).proposals.insert(request, decree.clone());
        self.run_mut(host).forcing |= forced;
        let event = if let Some(gone) = gone {
            Event::Force { request, decree, gone, timeout: FORCE_TIMEOUT }
        } else {
            Event::Propose { request, decree, timeout: self.settings.decree_timeout }
        };
        self.notify(host, event);
        Some(request)
    }

    pub(super) fn on_decided(&mut self, host: Host, request: u64, result: Outcome) {
        if self.on_barrier(host, request, &result) || self.on_leave_reply(host, request, &result) {
            return;
        }
        trace!(self, 1, host, "replies {result:?}");
        let run = self.run_mut(host);
        run.forcing &= run.proposals.len() > 1;
        let Some(decree) = self.run_mut(host).proposals.remove(&request) else {
            return self.violate(Check::Decrees, format!("n{host} answered a proposal twice"));
        };
        self.count(match &result {
            Ok(_) => "reply: decided",
            Err(Refusal::NoMajority { .. }) => "reply: no majority",
            Err(Refusal::Busy) => "reply: busy",
            Err(Refusal::Blocked) => "reply: blocked by a seal",
            Err(Refusal::TooFewLeft) => "reply: too few voters would be left",
            Err(Refusal::NobodyStays) => "reply: nobody stays",
            Err(Refusal::Stale) => "reply: stale",
            Err(Refusal::Running(_)) => "reply: the member is running",
            Err(Refusal::MajorityAnswers) => "reply: force refused",
            Err(Refusal::Unheard(_)) => "reply: members unheard",
            Err(Refusal::Behind(_)) => "reply: a peer has later decrees",
            Err(Refusal::Voiceless(_)) => "reply: a running voter has no voice",
            Err(Refusal::Alive(_)) => "reply: a named member shows signs of life",
            Err(Refusal::Undecided) => "reply: undecided",
        });
        match &result {
            Ok(number) => {
                let digest = self.disk(host).fleet_state.latest_digest();
                if !self
                    .history
                    .decrees_to(digest)
                    .any(|it| it.number == *number && it.decree == decree)
                {
                    self.violate(
                        Check::Decrees,
                        format!("n{host} said that {decree:?} is decree {number}"),
                    );
                }
                if let Some(member) = self.forced_out.remove(&request) {
                    self.overrule(host, member);
                }
            }
            Err(Refusal::Undecided) => {}
            Err(_) if decree.schema_change().is_some() => self.history.refused.push(decree),
            Err(_) => {}
        }
        self.outcomes.insert(request, result);
    }
}
