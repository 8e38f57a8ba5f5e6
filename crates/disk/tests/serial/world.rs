//! An episode: one slow write, with all that happens while it runs, and then the verdict.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use fastrand::Rng;
use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::txn::Txn;
use meshrow_disk::Written;
use meshrow_model::{ApiError, Code, Statement, StatementResult};
use meshrow_store::{Input, Line, Pin, Script, Step};

use crate::host::{Host, PATIENCE, block_on, member_info};
use crate::model::{Answer, Model, Transaction, contents};
use crate::site::{Signal, Site};
use crate::sql::{self, DDL, Drawer, FILL, SLOW};

/// How often each case came about.
#[derive(Debug, Default)]
pub struct Reached {
    passers: u64,
    waiters: u64,
    shadows: u64,
    previews: u64,
    prunings: u64,
    column_changes: u64,
    rehearsed: u64,
    /// A write passed after a peer's rows, or its schema change, and the slow write was judged as coming after both.
    peers_rows: u64,
    peers_columns: u64,
}

impl Reached {
    pub fn counts(&self) -> [(&'static str, u64); 9] {
        [
            ("passers", self.passers),
            ("waiters", self.waiters),
            ("shadows", self.shadows),
            ("previews", self.previews),
            ("prunings", self.prunings),
            ("column changes", self.column_changes),
            ("rehearsed", self.rehearsed),
            ("peers' rows", self.peers_rows),
            ("peers' columns", self.peers_columns),
        ]
    }
}

type Outcome = Result<Written, ApiError>;

/// A transaction that has been sent.
struct Sent {
    transaction: Transaction,
    /// The answers that its client had before the commit.
    told: Vec<StatementResult>,
    outcome: JoinHandle<Outcome>,
    /// The time of the last peer's commit that it surely comes after.
    floor: u64,
    role: Role,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Slow,
    Small,
    Peers,
}

/// What the peer has done in this episode that the slow write may use.
#[derive(Default)]
struct Heard {
    /// The time of the last of it.
    time: u64,
    has_rows: bool,
    /// Schema changes, with their times.
    ddl: Vec<(u64, String)>,
    /// A write that came after all of it was answered while the slow write was held up.
    is_passed: bool,
}

pub struct World<'a> {
    rng: Rng,
    drawer: Drawer,
    /// The first runs the slow write.
    sites: [Site; 2],
    model: Model,
    is_every_write_slow: bool,
    /// The columns that no statement names, and how many there have been.
    spares: (Vec<String>, u32),
    /// The episode's transactions so far, and its schema changes, which commute with them.
    sent: Vec<Sent>,
    ddl: Vec<String>,
    /// A peer has written beside another write than the slow one. No serial order need then fit, but the nodes must agree.
    has_rival: bool,
    is_crowded: bool,
    heard: Heard,
    reached: &'a mut Reached,
}

fn line(statement: Statement, input: Option<Box<dyn Input>>) -> Arc<Line> {
    let (made_for, caller, copies, memo) = Default::default();
    let pin = Pin::at(SystemTime::now());
    Arc::new(Line { statement, made_for, caller, pin, input, copies, memo })
}

impl<'a> World<'a> {
    pub fn new(mut rng: Rng, is_every_write_slow: bool, reached: &'a mut Reached) -> Self {
        let mut first = Site::new(Host::found);
        let mut second = Site::new(Host::open);
        let member = second.host.opened.member;
        first.author(Control::Join { member, member_info: member_info("b") });
        let log = first.host.disk.log().unwrap();
        second.take(log.intact().map(|record| Txn::decode(record.unwrap().payload).unwrap()));
        second.author(Control::Start { member, member_info: member_info("b") });
        first.author(first.host.decree(DDL));
        let mut world = Self {
            drawer: Drawer::new(&mut rng),
            rng,
            sites: [first, second],
            model: Model::new(),
            is_every_write_slow,
            spares: (["spare1", "spare2", "spare3"].map(String::from).into(), 3),
            sent: Vec::new(),
            ddl: Vec::new(),
            has_rival: false,
            is_crowded: false,
            heard: Heard::default(),
            reached,
        };
        world.exchange();
        world
    }

    pub fn crowd(&mut self) {
        self.is_crowded = true;
    }

    pub fn episode(&mut self) {
        self.drawer.renew(&mut self.rng, self.is_crowded);
        // A text runs by key from its second time on.
        let again = self.drawer.transaction(&mut self.rng, 1..3, 20);
        self.sites.rotate_left(self.rng.usize(..2));
        for statements in [FILL.map(Statement::from).into(), again.clone(), again] {
            self.send(statements);
            self.judge();
        }
        self.sites.rotate_left(self.rng.usize(..2));
        if self.rng.u8(..8) == 0 {
            self.prune();
        }
        let (signal, signals) = mpsc::channel();
        let slow = self.send_slow(signal);
        let (mut pauses, mut has_waiter) = (0..3, false);
        while slow.is_some()
            && let Signal::Paused(go_on) = signals.recv_timeout(PATIENCE).unwrap()
        {
            if let Some(number) = pauses.next() {
                // After the first, it has most likely just made its shadow.
                if number > 0 && self.rng.u8(..4) > 0 {
                    self.change_column();
                    // A passer would now make it start again, and its rounds would never meet the change.
                    if self.is_crowded && self.rng.bool() {
                        continue;
                    }
                }
                if self.is_crowded && self.sent.iter().all(|it| it.outcome.is_finished()) {
                    match self.rng.u8(..4) {
                        0 => self.add_extra(),
                        count => (0..count).for_each(|_| self.write_on_peer(true)),
                    }
                }
                (0..self.rng.usize(1..5)).for_each(|_| self.meanwhile());
                self.heard.is_passed |= self.sent.iter().any(|it| {
                    it.role == Role::Small
                        && it.floor == self.heard.time
                        && it.outcome.is_finished()
                });
                let ended = self.sent.iter().filter(|it| it.outcome.is_finished()).count();
                self.reached.passers += ended as u64;
                has_waiter |= ended < self.sent.len();
                drop(go_on);
                // These race with its rounds and its commit.
                (0..self.rng.usize(..3)).for_each(|_| self.send_small());
            }
        }
        *self.sites[0].gate.0.lock() = None;
        drop(signals);
        self.reached.waiters += u64::from(has_waiter);
        self.sent.extend(slow);
        self.judge();
    }

    pub fn finish(self) {
        for site in &self.sites {
            let stats = site.host.disk.stats();
            assert_eq!(stats.stuck, None);
            site.host.opened.readers.with(meshrow_store::check_structure).unwrap();
            self.reached.shadows += stats.prepared;
            self.reached.previews += stats.begun_early;
            let pruned = site.host.opened.readers.with(meshrow_store::pruned_in).unwrap();
            self.reached.prunings += u64::from(pruned > 0);
        }
    }

    fn send(&mut self, statements: Vec<Statement>) {
        let write = self.sites[0].host.disk.write(statements.clone(), None);
        let (transaction, told) = (Transaction { statements, undone: 0 }, Vec::new());
        let (outcome, floor) = (thread::spawn(|| block_on(write)), self.heard.time);
        self.sent.push(Sent { transaction, told, outcome, floor, role: Role::Small });
    }

    fn send_small(&mut self) {
        let statements = self.drawer.transaction(&mut self.rng, 1..3, 20);
        self.send(statements);
    }

    /// Its first statements may be an open transaction's, whose client has seen their answers.
    fn send_slow(&mut self, signal: mpsc::Sender<Signal>) -> Option<Sent> {
        let (rng, site, cancel) = (&mut self.rng, &self.sites[0], Arc::default());
        let mut statements = self.drawer.transaction(rng, 1..7, 2);
        let rehearsed = if rng.u8(..4) == 0 { rng.usize(1..=statements.len()) } else { 0 };
        let undone = usize::from(rehearsed > 0 && rng.u8(..3) == 0);
        let (mut steps, mut told) = (Vec::new(), Vec::new());
        for (at, statement) in statements[..rehearsed].iter().enumerate() {
            let (line, deadline) = (line(statement.clone(), None), Instant::now() + PATIENCE);
            let rehearsal = site.host.disk.rehearsals().begin(None, &steps, deadline, &cancel);
            let (result, seen) = rehearsal.unwrap().run(&line, deadline, &cancel).ok()?;
            told.push(result);
            let step = Step::Line(line, seen);
            steps.extend(if at < undone { vec![Step::Mark, step, Step::Undo] } else { vec![step] });
        }
        if !self.is_every_write_slow {
            statements.insert(rehearsed, format!("SELECT {SLOW}").as_str().into());
        }
        let mut new =
            Vec::from_iter(statements[rehearsed..].iter().map(|it| line(it.clone(), None)));
        statements.push("SELECT 1 WHERE false".into());
        new.push(line(statements.last()?.clone(), Some(Box::new(site.gate.clone()))));
        *site.gate.0.lock() = Some(signal.clone());
        let script = Script { steps: Arc::new(steps), new, ..Script::default() };
        let write = site.host.disk.run_script(script, Duration::MAX, Vec::new());
        let outcome = thread::spawn(move || (block_on(write), signal.send(Signal::Ended)).0);
        let transaction = Transaction { statements, undone };
        Some(Sent { transaction, told, outcome, floor: 0, role: Role::Slow })
    }

    /// Does one thing while the slow write is held up.
    fn meanwhile(&mut self) {
        match self.rng.u8(..16) {
            0 => self.prune(),
            1 | 2 => self.change_column(),
            3 => {
                let may_be_read = self.rng.bool();
                self.write_on_peer(may_be_read);
            }
            _ => {
                self.send_small();
                // Nothing holds this back. So by its end the write has most likely passed, or been told to wait.
                self.sites[0].host.write("SELECT no_such_column").unwrap_err();
            }
        }
    }

    fn exchange(&mut self) {
        let [first, second] = &mut self.sites;
        first.tell(second);
        second.tell(first);
    }

    fn prune(&mut self) {
        for _ in 0..5 {
            for site in &mut self.sites {
                site.author(Control::Report(site.state(FleetState::report)));
            }
            self.exchange();
            let site = &mut self.sites[1];
            if let (number, Some(seal)) = site.state(|it| (it.decree_number() + 1, it.next_seal()))
            {
                site.author(Control::Decree { number, decree: Decree::Seal(seal) });
            }
        }
        self.exchange();
    }

    fn change_column(&mut self) {
        let ((spares, count), mut ddl) = (&mut self.spares, Vec::new());
        if !spares.is_empty() && self.rng.u8(..4) > 0 {
            ddl.push(format!("ALTER TABLE items DROP {}", spares.remove(0)));
        }
        if ddl.is_empty() || self.rng.bool() {
            *count += 1;
            spares.push(format!("spare{count}"));
            ddl.push(format!("ALTER TABLE items ADD spare{count} DEFAULT {count}"));
        }
        self.exchange();
        let peer = &mut self.sites[1];
        peer.author(peer.host.decree(&ddl.join(";")));
        self.exchange();
        self.ddl.append(&mut ddl);
        self.reached.column_changes += 1;
    }

    /// Unlike a spare column, this one is copied by a `*`, and written.
    fn add_extra(&mut self) {
        self.drawer.extra += 1;
        let add = |table| format!("ALTER TABLE {table} ADD extra{}", self.drawer.extra);
        let ddl = ["jobs", "done"].map(add).join(";");
        self.exchange();
        let peer = &mut self.sites[1];
        let time = peer.author(peer.host.decree(&ddl));
        self.exchange();
        self.heard.ddl.push((time, ddl));
        (self.heard.time, self.heard.is_passed) = (time, false);
    }

    fn write_on_peer(&mut self, may_be_read: bool) {
        // It has its place in the order, unless another small write is under way.
        self.has_rival |= self.sent.iter().any(|it| !it.outcome.is_finished());
        let may_be_read = may_be_read || self.has_rival;
        let statements = match may_be_read {
            true => self.drawer.transaction(&mut self.rng, 1..4, 10),
            false => {
                vec![sql::statement(&mut self.rng, "UPDATE items SET note = $ WHERE k < #", false)]
            }
        };
        self.exchange();
        let written = block_on(self.sites[1].host.disk.write(statements.clone(), None));
        self.exchange();
        // Otherwise its token tells nothing of its place among the other node's writes.
        if written.as_ref().is_ok_and(|it| !it.changed) {
            return;
        }
        if let Some(written) = written.as_ref().ok().filter(|_| may_be_read) {
            let Heard { time, has_rows, is_passed, .. } = &mut self.heard;
            (*time, *has_rows, *is_passed) = (written.token.time, true, false);
        }
        let (transaction, told) = (Transaction { statements, undone: 0 }, Vec::new());
        let outcome = thread::spawn(|| written);
        while !outcome.is_finished() {
            thread::yield_now();
        }
        self.sent.push(Sent { transaction, told, outcome, floor: 0, role: Role::Peers });
    }

    /// Waits for all that was sent. Plain SQLite must give the same answers and leave the same rows.
    fn judge(&mut self) {
        let (mut committed, mut refused) = (Vec::new(), Vec::new());
        let mut heard = std::mem::take(&mut self.heard);
        // The slow write's time if it commits, and that of the first small write after all of the peer's.
        let (mut slow, mut follower) = (None, u64::MAX);
        for Sent { transaction, told, outcome, floor, role } in self.sent.drain(..) {
            match outcome.join().unwrap() {
                Ok(written) => {
                    self.reached.rehearsed += u64::from(!told.is_empty());
                    let answer =
                        |it: StatementResult| (it.rows_affected, it.rows.unwrap_or_default());
                    let answers: Vec<Answer> =
                        told.into_iter().chain(written.results).map(answer).collect();
                    // One that changed nothing has the token of the last that did.
                    let mut time = written.token.time;
                    match role {
                        Role::Slow => (slow, time) = (Some(time), time.max(heard.time)),
                        Role::Small if time > heard.time && written.changed => {
                            follower = follower.min(time)
                        }
                        Role::Small | Role::Peers => time = time.max(floor),
                    }
                    committed.push(((time, !written.changed), transaction, answers));
                }
                Err(error) if error.code == Code::Conflict && !told.is_empty() => {}
                Err(error) => refused.push((transaction, error)),
            }
        }
        committed.sort_by_key(|it| it.0);
        self.exchange();
        self.ddl.drain(..).for_each(|ddl| self.model.0.execute_batch(&ddl).unwrap());
        let [found, peers] = self.sites.each_ref().map(Site::contents);
        let history = format!("{committed:?}").replace("), ((", "),\n((");
        let compare = |others: Vec<_>, who| {
            let differs = found.iter().zip(&others).find(|(ours, theirs)| ours != theirs);
            assert_eq!(differs, None, "{who} has other rows after\n{history}");
        };
        compare(peers, "the peer");
        // The slow write is concurrent with a peer's, unless a write of its own node has come between them.
        let is_ordered = heard.is_passed || slow.is_none_or(|slow| follower <= slow);
        let is_serial = !std::mem::take(&mut self.has_rival) && (is_ordered || heard.time == 0);
        let is_proof = is_serial && slow.is_some();
        self.reached.peers_rows += u64::from(is_proof && heard.has_rows);
        self.reached.peers_columns += u64::from(is_proof && !heard.ddl.is_empty());
        let mut migrate = |until: u64| {
            let due = heard.ddl.extract_if(.., |(time, _)| *time <= until);
            due.for_each(|(_, ddl)| self.model.0.execute_batch(&ddl).unwrap());
        };
        if !is_serial {
            migrate(u64::MAX);
            refused.retain(|it| it.1.code != Code::Constraint);
            self.model.load(&found);
            committed.clear();
        }
        // A refusal must be right at some point in the order.
        let mut excuse = || refused.retain(|it| self.model.run(&it.0, false).is_some());
        for ((time, _), transaction, answers) in committed {
            excuse();
            migrate(time);
            let plain = self.model.run(&transaction, true);
            assert_eq!(Some(answers), plain, "{transaction:?} in\n{history}");
        }
        migrate(u64::MAX);
        excuse();
        assert!(refused.is_empty(), "plain SQLite takes {refused:?} beside\n{history}");
        compare(contents(&self.model.0), "plain SQLite");
    }
}
