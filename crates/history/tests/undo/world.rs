//! A small fleet, and the rows that it must end with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use meshrow_core::control::{Admission, Candidate, Control, Decree};
use meshrow_core::ids::{FleetId, HlcTimestamp, MemberId, Micros};
use meshrow_core::rows::{Effect, Knew, Op, RowVersions, Value, oracle};
use meshrow_core::txn::Undo;
use meshrow_core::writer::Storage;
use meshrow_history::Entry;
use meshrow_history::undo::Cells;
use meshrow_model::LeftAlone;

use crate::node::{Node, Write, shown};

pub const NODES: usize = 4;

pub type Counts = BTreeMap<String, u64>;

pub struct World {
    pub nodes: Vec<Node>,
    /// Those that have not left.
    pub members: Vec<usize>,
    pub cut_off: BTreeSet<usize>,
    /// How often a member is asked.
    pub patience: u32,
    /// For each target, the stamp of its latest undo, and whether it stands since.
    pub asked: BTreeMap<HlcTimestamp, (HlcTimestamp, bool)>,
    /// The rows that the last, forced undos have left alone, since they would have lost a standing write.
    pub kept: BTreeSet<i64>,
    decrees: u64,
    pub counts: Counts,
}

impl World {
    /// Clocks differ by up to `skew`.
    pub fn new(rng: &mut Rng, skew: Micros) -> Self {
        let mut nodes =
            Vec::from_iter((1..=NODES as u64).map(|id| Node::new(MemberId(id), rng.fork())));
        nodes.iter_mut().for_each(|it| it.wall = 1000 + rng.u64(..=skew));
        let found = nodes[0].author.clone().found(1, FleetId(1), nodes[0].member, nodes[0].info());
        let Ok(()) = nodes[0].record(&found);
        let admission = |node: &Node| {
            let (member, member_info, origin) = (node.member, node.info(), node.origin());
            Admission {
                candidate: Candidate { member, member_info, origin, has_data: false },
                replaces: Vec::new(),
            }
        };
        let decree = Decree::Admit(nodes[1..].iter().map(admission).collect());
        let (cut_off, asked, kept, counts) = Default::default();
        let (members, patience) = ((0..NODES).collect(), rng.choice([1, 4]).unwrap());
        let mut world = Self { nodes, members, cut_off, patience, asked, kept, decrees: 0, counts };
        assert!(world.decree(0, decree));
        world.gossip();
        world.nodes[1..].iter_mut().for_each(Node::start);
        world.gossip();
        world
    }

    pub fn count(&mut self, what: &str) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    /// Stamps go on by so many microseconds, and the schedules by as many milliseconds.
    pub fn pass(&mut self, time: u64) {
        for node in &mut self.nodes {
            (node.wall, node.now) = (node.wall + time, node.now + Duration::from_millis(time));
        }
    }

    pub fn can_reach(&self, a: usize, b: usize) -> bool {
        self.members.contains(&b) && self.cut_off.contains(&a) == self.cut_off.contains(&b)
    }

    /// An entry of a history that the node can reach.
    pub fn entry(&self, at: usize, stamp: HlcTimestamp) -> Option<&Entry> {
        (0..NODES)
            .filter(|it| self.can_reach(at, *it))
            .find_map(|it| self.nodes[it].history.get(&stamp))
    }

    /// Offers a node up to so many of a peer's transactions.
    pub fn pull(&mut self, to: usize, from: usize, most: usize) {
        if self.can_reach(to, from)
            && let Ok([node, peer]) = self.nodes.get_disjoint_mut([to, from])
        {
            peer.held.iter().filter(|txn| node.offer(txn)).take(most).count();
        }
    }

    pub fn sync(&mut self, to: usize, from: usize) {
        self.pull(to, from, usize::MAX);
        self.nodes[to].work();
    }

    pub fn gossip(&mut self) {
        for to in self.members.repeat(2) {
            (0..NODES).for_each(|from| self.sync(to, from));
        }
    }

    pub fn write(&mut self, at: usize, steps: Vec<(i64, &'static str)>) {
        let node = &mut self.nodes[at];
        node.work();
        // It is refused if others of its kind have waited ten seconds for an undo that hangs.
        let is_taken = node.schedule.push_write(Write { steps, since: node.now }).is_ok();
        assert!(is_taken || node.schedule.is_reserving());
        node.work();
    }

    /// Passes it without a vote, if the node has all earlier ones.
    pub fn decree(&mut self, at: usize, decree: Decree) -> bool {
        let (node, number) = (&mut self.nodes[at], self.decrees + 1);
        node.work();
        let has_passed = node.fleet_state.decree_number() == self.decrees
            && !node.schedule.is_reserving()
            && node.fleet_state.allows(&decree)
            && node.publish(Control::Decree { number, decree });
        self.decrees += u64::from(has_passed);
        has_passed
    }

    pub fn report(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        node.publish(Control::Report(node.fleet_state.report()));
    }

    pub fn seal(&mut self, at: usize, rng: &mut Rng) {
        for _ in 0..3 {
            self.members.clone().into_iter().for_each(|it| self.report(it));
            self.gossip();
        }
        self.nodes[at].fleet_state.next_seal().map(|seal| self.decree(at, Decree::Seal(seal)));
        self.gossip();
        for at in self.members.clone().into_iter().filter(|_| rng.f32() < 0.7) {
            let node = &mut self.nodes[at];
            if node.tables.prune(node.fleet_state.prunable()) > 0 {
                self.count("tombstones pruned");
            }
        }
    }

    /// The specification. It never looks at what an undo wrote.
    fn specified(&self, key: &[Value]) -> Option<Cells> {
        let mut all = BTreeMap::<_, Vec<&Effect>>::new();
        for (stamp, effects) in self.nodes.iter().flat_map(|it| &it.told) {
            all.insert(*stamp, effects.iter().filter(|it| it.key == key).collect());
        }
        let undone_at = |stamp| self.asked.get(stamp).filter(|it| !it.1).map(|it| it.0);
        let is_edited_within = |after, before| {
            let mut within = all.range(after..before).filter(|it| undone_at(it.0).is_none());
            within.any(|it| it.1.iter().any(|it| it.op == Op::Update))
        };
        // The row of an undone insert may be there until every undone transaction that found it is undone.
        let stays_until = |insert: HlcTimestamp, mut until: HlcTimestamp| loop {
            let writers = all.range(insert..until).filter(|it| !it.1.is_empty());
            match writers.filter_map(|it| undone_at(it.0)).max() {
                Some(later) if later > until => until = later,
                _ => break until,
            }
        };
        let mut standing = RowVersions::default();
        for (stamp, effects) in all.iter().filter(|it| undone_at(it.0).is_none()) {
            for &&Effect { op, knew, .. } in effects.iter().filter(|it| it.op != Op::Update) {
                let effect = Effect { op, knew, ..Effect::default() };
                standing.merge(*stamp, &effect, 0, |_| Ok::<_, ()>(None)).unwrap();
            }
        }
        // Whether the row stands anyway, by an insert that this one did not know of.
        let has_rival = |insert: &Effect| match insert.knew {
            _ if !standing.life.live => false,
            Knew::Own => false,
            Knew::Delete(known) => standing.life.since.time >= known.time,
            Knew::Nothing { pruned } => standing.life.since.time > pruned,
        };
        let counting = all.iter().filter(|(stamp, effects)| {
            let last = effects.iter().rfind(|it| it.op != Op::Update);
            let adds_row =
                [effects.first(), last].iter().all(|it| it.is_some_and(|it| it.op == Op::Insert));
            undone_at(stamp).is_none_or(|undo| {
                adds_row
                    && !has_rival(effects[0])
                    && is_edited_within(**stamp, stays_until(**stamp, undo))
            })
        });
        let history =
            Vec::from_iter(counting.flat_map(|(at, all)| all.iter().map(|it| (*at, *it))));
        let table = self.nodes[self.members[0]].table();
        oracle::rows(history.into_iter()).into_values().next().map(|it| shown(table, &key[0], &it))
    }

    /// The rule above the specification, for an effect that a node is about to commit in an undo. It goes by that
    /// node's own record of whose value each cell has.
    pub fn assert_keeps_standing_writes(&self, at: usize, undo: Undo, effect: &Effect) {
        let (node, key) = (&self.nodes[at], (effect.table, effect.key.clone()));
        let Some(versions) = node.tables.versions.get(&key).filter(|it| it.life.live) else {
            return;
        };
        let undos = BTreeMap::from_iter(node.held.iter().map(|it| (it.stamp(), it.undo())));
        let mut standing = BTreeMap::from_iter(self.nodes.iter().flat_map(|it| &it.told));
        standing.retain(|stamp, _| {
            let latest = undos.values().flatten().chain([&undo]).rfind(|it| it.target == **stamp);
            undos.contains_key(stamp) && latest.is_none_or(|it| it.stands)
        });
        for column in node.table().columns.iter().map(|it| it.id) {
            let update = versions.assigned.iter().find(|it| it.0 == column).map(|it| it.1);
            let written = versions.life.since.max(update.unwrap_or_default());
            let writes = |it: &Effect| {
                it.key == effect.key && (it.op != Op::Update || it.columns().any(|id| id == column))
            };
            let last = standing.iter().rfind(|it| it.1.iter().any(writes));
            let is_lost = writes(effect) && last.is_some_and(|it| **it.0 == written);
            assert!(!is_lost, "{effect:?} loses {written}:\n{}", self.story(&effect.key));
        }
    }

    /// A repeat of the undo of `target` may list only a row that is gone, with a client's update of it that came
    /// after that undo.
    pub fn assert_is_late(&self, target: HlcTimestamp, listed: &LeftAlone) {
        let key = [listed.key[0].as_i64().unwrap().into()];
        let told = self.nodes.iter().flat_map(|it| &it.told);
        let mut later = told.filter(|it| *it.0 > self.asked[&target].0);
        let is_updated = later.any(|(stamp, effects)| {
            listed.written_by == Some(stamp.to_string())
                && effects.iter().any(|it| it.key == key && it.op == Op::Update)
        });
        let at = self.nodes.iter().position(|it| it.told.contains_key(&target)).unwrap();
        let is_gone = self.nodes[at].row(&key).is_none();
        assert!(
            is_updated && is_gone,
            "{listed:?} is not late for {target}:\n{}",
            self.story(&key)
        );
    }

    fn story(&self, key: &[Value]) -> String {
        let told = BTreeMap::from_iter(self.nodes.iter().flat_map(|it| &it.history));
        let lines = told.values().map(|it| {
            let effects = meshrow_core::rows::decode(&it.rows).unwrap();
            let effects = effects.iter().filter(|it| it.key == key);
            let effects = Vec::from_iter(effects.map(|it| (it.op, it.knew, &it.cells)));
            format!("{} {:?} {effects:?}\n", it.stamp, it.source.role)
        });
        lines.collect()
    }

    /// Call it once all is delivered.
    pub fn check(&self) -> Result<(), String> {
        for (id, at) in (0..2).flat_map(|id| self.members.iter().map(move |at| (id, at))) {
            let key = [id.into()];
            let right = match self.kept.contains(&id) {
                true => self.nodes[self.members[0]].row(&key),
                false => self.specified(&key),
            };
            let row = self.nodes[*at].row(&key);
            if row != right {
                return Err(format!(
                    "node {at} has {row:?}, and not {right:?}:\n{}",
                    self.story(&key)
                ));
            }
        }
        Ok(())
    }
}
