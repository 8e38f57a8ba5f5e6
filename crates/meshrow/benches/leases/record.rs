//! What agents and readers sent and got back, and the promises that it must bear out. Times are seconds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use meshrow_client::Value;

use crate::spread;

#[derive(Default)]
pub struct Record {
    /// By lease.
    pub agents: BTreeMap<String, Agent>,
    /// By node, in order.
    pub sights: BTreeMap<usize, Vec<Sight>>,
    pub faults: Vec<Fault>,
}

#[derive(Default, Debug)]
pub struct Agent {
    pub host: usize,
    pub ttl: f64,
    /// When its last renewal was answered, and when it last tried one.
    pub acknowledged: f64,
    pub last_tried: f64,
    pub was_refused: bool,
}

/// One answer of one node.
pub struct Sight {
    sent: f64,
    answered: f64,
    /// Each stored lease, and whether it was live.
    leases: BTreeMap<String, bool>,
    /// Each deadline in milliseconds, with its address.
    bans: BTreeSet<(u64, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Kill,
    Stop,
    Pause,
    Cut,
    CutRegion,
    /// It hears, and is not heard.
    Mute,
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::Kill, Self::Stop, Self::Pause, Self::Cut, Self::CutRegion, Self::Mute];
}

#[derive(Debug)]
pub struct Fault {
    pub kind: Kind,
    pub hosts: Vec<usize>,
    pub began: f64,
    /// When its repair began, and when that returned.
    pub ended: f64,
    pub over: f64,
}

impl Sight {
    pub fn new(sent: f64, answered: f64, rows: &[Vec<Value>]) -> Self {
        let name = |row: &[Value]| row[0].as_str().unwrap_or_default().to_owned();
        let leases = rows.iter().filter_map(|row| Some((name(row), row[1].as_i64()? == 1)));
        let bans = rows.iter().filter_map(|row| Some((row[2].as_i64()? as u64, name(row))));
        Self { sent, answered, leases: leases.collect(), bans: bans.collect() }
    }
}

impl Record {
    /// Whether a host failed, or was still catching up, at any time between these.
    fn is_troubled(&self, host: usize, from: f64, to: f64) -> bool {
        self.faults
            .iter()
            .any(|it| it.hosts.contains(&host) && it.began <= to && from <= it.over + 5.0)
    }

    pub fn check(&self) -> Result<()> {
        let mut broken = Vec::from_iter(
            self.agents
                .iter()
                .filter(|it| it.1.was_refused)
                .map(|it| format!("a live agent was refused: {it:?}")),
        );
        for (host, sights) in &self.sights {
            sights
                .windows(2)
                .for_each(|pair| self.check_step(*host, &pair[0], &pair[1], &mut broken));
        }
        let mut hidden = BTreeMap::<_, Vec<_>>::new();
        for fault in self.faults.iter().filter(|it| it.ended - it.began > 12.0) {
            hidden
                .entry(format!("{:?}: hidden after", fault.kind))
                .or_default()
                .extend(self.times_to_hide(fault));
        }
        let figures = hidden.into_iter().map(|(what, times)| (what, times, 10.0)).chain([
            ("dead agents' rows, after their TTL".into(), self.times_to_end(), 1.0),
            ("expired rows, after their deadline".into(), self.times_to_expire(), 2.0),
        ]);
        let sights: usize = self.sights.values().map(Vec::len).sum();
        println!("{} faults, {} agents, {sights} reads", self.faults.len(), self.agents.len());
        for (what, times, limit) in figures {
            broken.extend(times.iter().any(|it| *it > limit).then(|| format!("too slow: {what}")));
            println!("{what}: {}", spread(times));
        }
        broken.truncate(20);
        ensure!(broken.is_empty(), "{broken:#?}\nThe faults: {:?}", self.faults);
        println!("every promise held");
        Ok(())
    }

    fn check_step(&self, host: usize, before: &Sight, after: &Sight, broken: &mut Vec<String>) {
        let mut report = |what: &str, id: &str| {
            broken.push(format!("{what}: {id} on n{host} at {}", after.sent))
        };
        for (id, was_live) in &before.leases {
            let Some(agent) = self.agents.get(id) else { continue };
            let is_alive = after.answered < agent.acknowledged + agent.ttl - 0.1;
            let died_away = |it: &Fault| {
                let is_away = matches!(it.kind, Kind::Kill | Kind::Stop | Kind::Pause);
                is_away
                    && it.hosts == [agent.host]
                    && agent.last_tried < it.ended
                    && it.ended < after.sent
            };
            let saw_no_fault = !self
                .faults
                .iter()
                .any(|it| it.began < after.answered && after.sent < it.over + 5.0);
            match after.leases.get(id) {
                None if is_alive => report("a live agent's row was deleted", id),
                Some(true) if !was_live && self.faults.iter().any(died_away) => {
                    report("a dead agent came back", id)
                }
                Some(false) if is_alive && *was_live && saw_no_fault => {
                    report("a live agent was hidden", id)
                }
                _ => {}
            }
        }
        for (deadline, ip) in before.bans.difference(&after.bans) {
            if (after.answered * 1e3) as u64 + 1 < *deadline {
                report("a row expired early", ip);
            }
        }
    }

    /// For each node outside a fault, when it last showed a lease of one inside.
    fn times_to_hide(&self, fault: &Fault) -> Vec<f64> {
        let is_inside =
            |id: &String| self.agents.get(id).is_some_and(|it| fault.hosts.contains(&it.host));
        let last = |sights: &Vec<Sight>| {
            let mut during =
                sights.iter().filter(|it| fault.began < it.sent && it.answered < fault.ended);
            let shown =
                during.rfind(|it| it.leases.iter().any(|(id, is_live)| *is_live && is_inside(id)));
            shown.map(|it| it.sent - fault.began)
        };
        self.sights
            .iter()
            .filter(|it| !fault.hosts.contains(it.0))
            .filter_map(|it| last(it.1))
            .collect()
    }

    /// For each dead agent whose holder was well, when the last well node last had its row.
    fn times_to_end(&self) -> Vec<f64> {
        let late = |(id, agent): (&String, &Agent)| {
            let due = agent.acknowledged + agent.ttl;
            let is_well = |host| !self.is_troubled(host, agent.acknowledged, due + 2.0);
            let sights = self.sights.iter().filter(|it| is_well(*it.0)).flat_map(|it| it.1);
            let times = sights
                .filter(|it| it.sent > due && it.leases.contains_key(id))
                .map(|it| it.sent - due);
            times.reduce(f64::max).filter(|_| is_well(agent.host))
        };
        self.agents.iter().filter_map(late).collect()
    }

    /// For each ban on each well node, how long it stayed once it was both there and due.
    fn times_to_expire(&self) -> Vec<f64> {
        let mut spans = BTreeMap::new();
        for (host, sight) in
            self.sights.iter().flat_map(|it| it.1.iter().map(|sight| (*it.0, sight)))
        {
            for ban in sight.bans.iter().filter(|it| it.0 as f64 <= sight.sent * 1e3 + 300.0) {
                let due = sight.answered.max(ban.0 as f64 / 1e3);
                spans.entry((host, ban)).or_insert((due, due)).1 = sight.sent;
            }
        }
        let well = spans
            .into_iter()
            .filter(|((host, _), (from, to))| !self.is_troubled(*host, *from, *to));
        well.map(|(_, (from, to))| (to - from).max(0.0)).collect()
    }
}
