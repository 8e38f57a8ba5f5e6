//! Changes to columns in the simulator, beside writers that are cut off.
//!
//! The simulator's own tables have no types, defaults or constraints. So each of its nodes has a real
//! store beside it, which takes real DDL and real rows in the order of that node's log.

use std::collections::{BTreeMap, HashMap};

use meshrow_core::control::Control;
use meshrow_core::ids::{HlcTimestamp, MILLI, SECOND};
use meshrow_sim::verdict::{Check, Violation};
use meshrow_sim::world::{Mode, Settings, Statement, World};

use crate::node::{Node, Txn, fleet, seeds};

const HOSTS: usize = 5;
const TABLE: &str = "CREATE TABLE t (id SMALLINT PRIMARY KEY,
    state VARCHAR(4) NOT NULL DEFAULT 'up' CHECK (state IN ('up', 'down')))";
/// Each change, and the columns and values of an insert that it makes valid.
const CHANGES: [(&str, &str, &str); 10] = [
    ("ADD weight INT NOT NULL DEFAULT 5", "weight", "6"),
    ("ALTER weight SET DEFAULT -7", "state", "'down'"),
    ("ADD zone TEXT DEFAULT 'east'", "zone", "'west'"),
    ("ALTER zone DROP DEFAULT", "state", "'down'"),
    ("DROP CONSTRAINT t_state_check", "state", "'gone'"),
    ("ALTER state TYPE VARCHAR(9)", "state", "'draining'"),
    ("ALTER state SET DEFAULT 'new'", "weight", "8"),
    ("ALTER state DROP NOT NULL", "state", "NULL"),
    ("ALTER weight TYPE BIGINT", "weight", "1 << 40"),
    ("ALTER id TYPE BIGINT", "zone", "NULL"),
];
/// What a row has in each column that its writer had not heard of.
const FIRST_DEFAULTS: [&str; 4] = ["", "", "5", "'east'"];

struct Shadow {
    node: Node,
    /// How much of the log it has taken.
    taken: usize,
    last_decree: u64,
    changes: usize,
}

struct Play {
    world: World,
    shadows: Vec<Shadow>,
    writes: HashMap<HlcTimestamp, Txn>,
    /// Each row as its writer saw it, with the number of changes that the writer had.
    told: BTreeMap<usize, (String, usize)>,
}

impl Play {
    /// Brings a store up to its node's log. Its own write there inserts the next row.
    fn follow(&mut self, host: usize, rng: &mut fastrand::Rng) {
        let shadow = &mut self.shadows[host];
        for txn in self.world.disk(host).log.iter().skip(shadow.taken) {
            let (stamp, id) = (txn.stamp(), self.told.len());
            match (txn.control(), self.writes.get(&stamp)) {
                (Some(Control::Decree { number, decree }), _) if *number > shadow.last_decree => {
                    shadow.last_decree = *number;
                    if decree.schema_change().is_some() {
                        shadow
                            .node
                            .migrate(&format!("ALTER TABLE t {}", CHANGES[shadow.changes].0));
                        shadow.changes += 1;
                    }
                }
                (Some(_), _) => {}
                (None, Some(write)) => shadow.node.apply(&[write]),
                (None, None) => {
                    let insert = match rng.choice(&CHANGES[..shadow.changes]).filter(|_| rng.bool())
                    {
                        Some((_, column, value)) => {
                            format!("INSERT INTO t (id, {column}) VALUES ({id}, {value})")
                        }
                        None => format!("INSERT INTO t (id) VALUES ({id})"),
                    };
                    shadow.node.origin = stamp.origin;
                    self.writes.insert(stamp, shadow.node.write(stamp.time, &[&insert]));
                    let row = shadow.node.rows(&format!("t WHERE id = {id}")).remove(0);
                    self.told.insert(id, (row, shadow.changes));
                }
            }
            shadow.taken += 1;
        }
    }

    fn write(&mut self, host: usize, rng: &mut fastrand::Rng) -> Result<(), Violation> {
        let before = self.world.history.writes.len();
        self.world.write(host, vec![Statement::Pad(0)], Mode::Local);
        self.world.await_that(Check::Local, 10 * SECOND, |world| {
            (world.history.writes.len() == before).then(|| format!("n{host} took no write"))
        })?;
        self.follow(host, rng);
        Ok(())
    }

    /// One or two nodes stay cut off through one change or several.
    fn run(&mut self, rng: &mut fastrand::Rng) -> Result<(), Violation> {
        self.world.run(6 * SECOND)?;
        let (mut hosts, mut apart) = (Vec::from_iter(0..HOSTS), 0);
        for change in 0..CHANGES.len() {
            if apart == 0 || rng.u8(..3) == 0 {
                self.world.heal();
                rng.shuffle(&mut hosts);
                self.await_changes(hosts[HOSTS - 1], change)?;
                self.world.run(rng.u64(..SECOND))?;
                apart = rng.usize(1..=2);
                self.world.isolate(&hosts[..apart]);
            }
            let request = self.world.change_schema(hosts[HOSTS - 1]);
            let reply = self.world.reply_to(request)?;
            assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
            for &host in &hosts {
                self.write(host, rng)?;
                self.world.run(rng.u64(..20 * MILLI))?;
            }
            assert!(self.told[&(change * HOSTS)].1 <= change, "the first writer was not cut off");
            self.shadows[rng.usize(..HOSTS)].node.reopen();
        }
        self.world.converge()?;
        (0..HOSTS).for_each(|host| self.follow(host, rng));
        self.world.settle().map(drop)
    }

    fn await_changes(&mut self, host: usize, count: usize) -> Result<(), Violation> {
        self.world.await_that(Check::Converges, 30 * SECOND, |world| {
            (changes_in(world, host) < count).then(|| format!("n{host} lacks a change"))
        })
    }
}

fn changes_in(world: &World, host: usize) -> usize {
    let number = |txn: &meshrow_core::txn::Txn| match txn.control()? {
        Control::Decree { number, decree } => decree.schema_change().map(|_| *number),
        _ => None,
    };
    std::collections::BTreeSet::from_iter(world.disk(host).log.iter().filter_map(number)).len()
}

#[test]
fn old_rows_and_late_writes_keep_their_values_through_each_change_in_the_simulator() {
    for seed in seeds(0..8) {
        let settings = Settings { log_limit: usize::MAX, ..Settings::default() };
        let shadow = |node| Shadow { node, taken: 0, last_decree: 0, changes: 0 };
        let mut play = Play {
            world: World::new(seed, settings, vec![&meshrow_geo::regions()[0]; HOSTS]),
            shadows: fleet::<HOSTS>(TABLE).map(shadow).into(),
            writes: HashMap::new(),
            told: BTreeMap::new(),
        };
        play.run(&mut fastrand::Rng::with_seed(seed))
            .unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        let whole = |(row, _): &(String, usize)| {
            let cells = Vec::from_iter(row.split(' '));
            [&cells[..], &FIRST_DEFAULTS[cells.len()..]].concat().join(" ")
        };
        let expected = Vec::from_iter(play.told.values().map(whole));
        assert_eq!(expected.len(), HOSTS * CHANGES.len());
        for Shadow { node, changes, .. } in &play.shadows {
            assert_eq!(
                (*changes, node.rows("t")),
                (CHANGES.len(), expected.clone()),
                "seed {seed}"
            );
        }
    }
}
