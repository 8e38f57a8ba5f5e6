//! Real stores under real fleet states, whose transactions a test passes around by hand.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::author::Author;
use meshrow_core::control::{Candidate, Control, Decree, MemberInfo};
use meshrow_core::fleet_state::{FleetState, Install, Verdict};
use meshrow_core::ids::{FleetId, HlcTimestamp, MemberId, OriginId};
use meshrow_core::txn::Txn;
use meshrow_store::{Judge, Limits, Merge};

use super::judge::{Edit, Write};
use crate::node::{Node, fleet, statements};

pub struct Peer {
    pub node: Node,
    pub fleet_state: FleetState,
    author: Author,
    pub is_gone: bool,
}

/// Peer 0 passes all decrees.
pub struct Fleet {
    pub peers: Vec<Peer>,
    pub txns: Vec<Txn>,
    pub writes: BTreeMap<HlcTimestamp, Write>,
}

fn member(at: usize) -> MemberId {
    MemberId(at as u64 + 1)
}

fn origin(at: usize) -> OriginId {
    OriginId(at as u64 + 1)
}

fn member_info(at: usize) -> MemberInfo {
    let address = ([10, 0, 0, at as u8], 1).into();
    MemberInfo { name: format!("n{at}"), region: String::new(), address, http: String::new() }
}

impl Fleet {
    pub fn new(size: usize) -> Self {
        let mut this = Self { peers: Vec::new(), txns: Vec::new(), writes: BTreeMap::new() };
        this.add_peer();
        this.publish(0, Author::new(origin(0)).found(1, FleetId(9), member(0), member_info(0)));
        for at in 1..size {
            this.add_peer();
            assert!(this.admit(at));
            this.share();
            assert!(this.start(at));
        }
        this.share();
        this
    }

    /// Adds an empty node that is not yet a member.
    pub fn add_peer(&mut self) {
        let [node] = fleet("CREATE TABLE t (k PRIMARY KEY, a, b)");
        let author = Author::new(origin(self.peers.len()));
        self.peers.push(Peer { node, fleet_state: FleetState::default(), author, is_gone: false });
    }

    pub fn admit(&mut self, at: usize) -> bool {
        let candidate = Candidate {
            member: member(at),
            member_info: member_info(at),
            origin: origin(at),
            has_data: false,
        };
        let admission = self.peers[0].fleet_state.admission(&candidate);
        admission.is_some_and(|it| self.decree(Decree::Admit(vec![it])))
    }

    pub fn start(&mut self, at: usize) -> bool {
        !self.peers[at].fleet_state.origins().contains_key(&origin(at))
            && self.control(at, Control::Start { member: member(at), member_info: member_info(at) })
    }

    pub fn retire(&mut self, at: usize) -> bool {
        self.peers[at].is_gone =
            self.decree(Decree::Retire { member: member(at), heir: member(0) });
        self.peers[at].is_gone
    }

    pub fn report(&mut self, at: usize) -> bool {
        self.control(at, Control::Report(self.peers[at].fleet_state.report()))
    }

    pub fn seal(&mut self) -> bool {
        self.peers[0].fleet_state.next_seal().is_some_and(|seal| self.decree(Decree::Seal(seal)))
    }

    /// Adds a column, and drops the one that was added before.
    pub fn change_schema(&mut self) -> bool {
        let Peer { node, fleet_state, .. } = &self.peers[0];
        let base = fleet_state.schema_number();
        let drop = if base == 0 { "" } else { "ALTER TABLE t DROP c;" };
        let ddl = format!("{drop} ALTER TABLE t ADD c DEFAULT {base}");
        let change = meshrow_schema::plan(node.db.catalog(), &[&ddl]).unwrap().encode();
        self.decree(Decree::Schema { base, change: change.into() })
    }

    fn decree(&mut self, decree: Decree) -> bool {
        let fleet_state = &self.peers[0].fleet_state;
        fleet_state.allows(&decree)
            && self.control(0, Control::Decree { number: fleet_state.decree_number() + 1, decree })
    }

    fn control(&mut self, at: usize, control: Control) -> bool {
        let Peer { author, fleet_state, .. } = &mut self.peers[at];
        author.control(fleet_state, 0, control).map(|txn| self.publish(at, txn)).is_some()
    }

    fn publish(&mut self, at: usize, txn: Txn) {
        self.txns.push(txn);
        self.deliver(at, self.txns.len() - 1);
    }

    /// The writes that a peer holds.
    pub fn held(&self, at: usize) -> BTreeSet<HlcTimestamp> {
        self.writes
            .keys()
            .copied()
            .filter(|stamp| self.peers[at].fleet_state.holds(*stamp))
            .collect()
    }

    /// Edits a key on a peer whose clock is `ahead` of its newest stamp.
    pub fn write(&mut self, at: usize, key: i64, edit: Edit, ahead: u64) -> Option<usize> {
        let (held, value) = (self.held(at), self.txns.len() as i64);
        let Peer { node, fleet_state, author, .. } = &mut self.peers[at];
        let stamp = author.next_stamp(fleet_state, fleet_state.clock() + ahead).ok()?;
        let sql = edit.sql(key, value);
        let sql = statements(&sql.iter().map(String::as_str).collect::<Vec<_>>());
        let mut local = node.batch(|db| db.run_local(&sql, stamp, &Limits::default())).unwrap();
        local.deps.extend(author.seal_for(fleet_state, node.db.pruned()));
        let write = Write::new(&self.writes, &held, stamp, key, value, &local.rows);
        let txn = author.rows(fleet_state, stamp, &local.deps, local.rows);
        fleet_state.apply(&txn);
        self.writes.insert(stamp, write);
        self.txns.push(txn);
        Some(self.txns.len() - 1)
    }

    /// The transactions that a peer could take now from those that are left. As in the engine, a
    /// retired member's are taken only when another's depends on them.
    pub fn ready(&self, at: usize) -> Vec<usize> {
        let fleet_state = &self.peers[at].fleet_state;
        let is_held = |txn: &Txn| {
            self.peers.iter().any(|it| !it.is_gone && it.fleet_state.contains(txn.id()))
        };
        let is_needed = |stamp: HlcTimestamp| {
            let deps = self
                .txns
                .iter()
                .filter(|it| !fleet_state.is_ended(it.id().origin))
                .flat_map(Txn::deps);
            deps.into_iter().any(|dep| dep.origin == stamp.origin && dep.time >= stamp.time)
        };
        let is_ready = |txn: &Txn| {
            fleet_state.check(txn) == Verdict::Ready
                && is_held(txn)
                && (!fleet_state.is_ended(txn.id().origin) || is_needed(txn.stamp()))
        };
        (0..self.txns.len()).filter(|index| is_ready(&self.txns[*index])).collect()
    }

    pub fn deliver(&mut self, at: usize, index: usize) {
        let (Peer { node, fleet_state, .. }, txn) = (&mut self.peers[at], &self.txns[index]);
        assert_eq!(fleet_state.check(txn), Verdict::Ready);
        if let Some(Decree::Schema { change, .. }) = fleet_state.apply(txn) {
            assert!(node.batch(|db| db.apply_schema(change)).unwrap());
        } else if txn.control().is_none() {
            node.batch(|db| db.apply_rows(txn.stamp(), txn.rows())).unwrap();
        }
        assert!(!fleet_state.is_closed_out());
    }

    /// Delivers all that is ready and that `wanted` allows, by its index.
    pub fn deliver_all(&mut self, at: usize, wanted: impl Fn(usize) -> bool) {
        while let Some(index) = self.ready(at).into_iter().find(|index| wanted(*index)) {
            self.deliver(at, index);
        }
    }

    pub fn living(&self) -> Vec<usize> {
        (0..self.peers.len()).filter(|at| !self.peers[*at].is_gone).collect()
    }

    pub fn share(&mut self) {
        self.living().into_iter().for_each(|at| self.deliver_all(at, |_| true));
    }

    pub fn prune(&mut self, at: usize, budget: usize) {
        let Peer { node, fleet_state, .. } = &mut self.peers[at];
        node.batch(|db| db.prune_step(fleet_state.prunable(), budget)).unwrap();
    }

    /// Merges a snapshot of another peer's changes, if the fleet states allow it.
    pub fn absorb(&mut self, at: usize, from: usize) -> bool {
        let Ok([ours, theirs]) = self.peers.get_disjoint_mut([at, from]) else { return false };
        let base = ours.fleet_state.base();
        let plan = ours.fleet_state.plan_changes(&theirs.fleet_state, &base, member(at));
        let Install::Merge(merged) = plan else { return false };
        let (mut stream, db) = (Vec::new(), &mut ours.node.db);
        let wanted = |stamp| !base.holds(stamp);
        meshrow_store::write_changes(theirs.node.db.connection(), wanted, &mut stream).unwrap();
        let schema = meshrow_store::SchemaHistory::of(theirs.node.db.connection()).unwrap();
        db.follow_schema(&schema).unwrap();
        let (mut merge, mut stream) = (Merge::begin(db).unwrap(), &stream[..]);
        let (mut judge, lacks) =
            (Judge::new(db.connection()).unwrap(), |it| !ours.fleet_state.holds(it));
        while let Some(verdicts) = judge.next(db.connection(), &mut stream, lacks).unwrap() {
            merge.carry_out(db, &verdicts).unwrap();
        }
        drop(judge);
        merge.finish(db).unwrap();
        ours.fleet_state = *merged;
        true
    }

    pub fn row(&self, at: usize, key: i64) -> Option<[i64; 2]> {
        let conn = self.peers[at].node.db.connection();
        let mut select = conn.prepare_cached("SELECT a, b FROM t WHERE k = ?").unwrap();
        let mut rows = select.query([key]).unwrap();
        rows.next().unwrap().map(|row| [row.get_unwrap(0), row.get_unwrap(1)])
    }
}
