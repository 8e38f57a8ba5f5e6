//! The nodes under test.

use std::sync::atomic::{AtomicI64, AtomicU32, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use meshrow_workload::{Host, Statement};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use crate::http::Endpoint;
use crate::target::{Node, StandIn, Target};

/// Requests in flight on one node, for reads and for each stream's plain and strict writes. Each has
/// its own allowance, so neither a flood nor strict writes in a partition hold up anything else.
const IN_FLIGHT: usize = 512;
/// Corrosion refuses requests past 128 on a route, and reads share theirs with the watch for lag.
const IN_FLIGHT_ON_CORROSION: usize = 120;
const SHORTEST_POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum System {
    Meshrow,
    Corrosion,
}

impl System {
    pub fn in_flight(self) -> usize {
        if self == Self::Meshrow { IN_FLIGHT } else { IN_FLIGHT_ON_CORROSION }
    }
}

pub(crate) struct Member {
    pub host: Host,
    pub pid: Option<u32>,
    pub http: Endpoint,
    pub read_slots: Semaphore,
    /// Counts each going down and each coming back, so it is odd while the node is down.
    outages: AtomicU32,
}

/// A stretch of time in which a node was never taken down.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Uptime(u32);

impl Member {
    /// `None` while a fault has the node killed or paused.
    pub fn uptime(&self) -> Option<Uptime> {
        Some(self.outages.load(Ordering::SeqCst)).filter(|count| count % 2 == 0).map(Uptime)
    }

    pub fn was_ever_down(&self) -> bool {
        self.uptime() != Some(Uptime(0))
    }

    pub fn mark_down(&self) {
        self.outages.fetch_or(1, Ordering::SeqCst);
    }

    pub fn mark_up(&self) {
        let up = |count: u32| Some(count.next_multiple_of(2));
        let _ = self.outages.fetch_update(Ordering::SeqCst, Ordering::SeqCst, up);
    }
}

pub(crate) struct Fleet {
    pub members: Vec<Member>,
    pub system: System,
    pub stand_in: Option<StandIn>,
    /// What the workload's delays are multiplied by on these links, where that is known.
    delay_scale: Option<f64>,
    last_mark: AtomicI64,
}

impl Fleet {
    pub async fn connect(target: Target) -> Result<Self> {
        ensure!(!target.nodes.is_empty(), "the fleet has no nodes");
        let delay_scale = target.delay_scale()?;
        let found = try_join_all(target.nodes.into_iter().enumerate().map(connect)).await?;
        let system = found[0].1;
        ensure!(found.iter().all(|(_, other)| *other == system), "the URLs mix different systems");
        let members = found.into_iter().map(|(member, _)| member).collect();
        let last_mark = AtomicI64::new(-unix_micros());
        Ok(Self { members, system, stand_in: target.stand_in, delay_scale, last_mark })
    }

    pub fn hosts(&self) -> Vec<Host> {
        self.members.iter().map(|member| member.host.clone()).collect()
    }

    pub fn name(&self, node: usize) -> &str {
        &self.members[node].host.name
    }

    /// The node of this name, or the nodes of this region.
    pub fn named(&self, name: &str) -> Result<Vec<usize>> {
        let hosts = self.members.iter().map(|member| &member.host).enumerate();
        let found = hosts.filter(|(_, host)| host.name == name || host.region == name);
        let found: Vec<_> = found.map(|(node, _)| node).collect();
        ensure!(!found.is_empty(), "no node or region is called `{name}`");
        Ok(found)
    }

    pub fn all_named(&self, names: &[String]) -> Result<Vec<usize>> {
        Ok(names.iter().map(|name| self.named(name)).collect::<Result<Vec<_>>>()?.concat())
    }

    /// The nodes that no fault has down.
    pub fn running(&self) -> Vec<usize> {
        (0..self.members.len()).filter(|&node| self.members[node].uptime().is_some()).collect()
    }

    /// Regions in the order of their first nodes.
    pub fn regions(&self) -> Vec<&str> {
        let mut regions = Vec::new();
        for member in &self.members {
            if !regions.contains(&member.host.region.as_str()) {
                regions.push(&member.host.region);
            }
        }
        regions
    }

    /// The network's one-way delay, where it is known.
    pub fn floor(&self, from: usize, to: usize) -> Option<Duration> {
        let region = |node: usize| self.members[node].host.region.as_str();
        Some(meshrow_geo::delay(region(from), region(to))?.mul_f64(self.delay_scale?))
    }

    /// Draws `count` of the nodes, one from each region in turn.
    pub fn draw_observers(
        &self,
        mut nodes: Vec<usize>,
        count: usize,
        rng: &mut fastrand::Rng,
    ) -> Vec<usize> {
        rng.shuffle(&mut nodes);
        let mut turns = Vec::new();
        for (place, region) in self.regions().into_iter().enumerate() {
            let here = nodes.iter().filter(|&&node| self.members[node].host.region == region);
            turns.extend(here.enumerate().map(|(turn, &node)| (turn, place, node)));
        }
        turns.sort_unstable();
        turns.into_iter().take(count).map(|(_, _, node)| node).collect()
    }

    /// Polls until every node answers `statement` with these integers.
    pub async fn until_all(
        &self,
        statement: &Statement,
        expected: &[i64],
        deadline: Instant,
    ) -> Result<()> {
        self.until_each(&self.all(), statement, expected, deadline).await
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.members.len()).collect()
    }

    pub async fn until_each(
        &self,
        nodes: &[usize],
        statement: &Statement,
        expected: &[i64],
        deadline: Instant,
    ) -> Result<()> {
        let wait = async |member: &Member| {
            let mut last = "no reply".to_owned();
            loop {
                let asked = Instant::now();
                let patience = deadline.max(asked + Duration::from_secs(5));
                match timeout_at(patience, member.http.integers(statement)).await {
                    Ok(Ok(answer)) if answer == expected => return None,
                    Ok(Ok(answer)) => last = format!("{answer:?} in place of {expected:?}"),
                    Ok(Err(error)) => last = format!("{error:#}"),
                    Err(_) => {}
                }
                if asked > deadline {
                    return Some(format!("{}: {last}", member.host.name));
                }
                sleep(SHORTEST_POLL.max(asked.elapsed() * 2)).await;
            }
        };
        let late: Vec<_> = join_all(nodes.iter().map(|&node| wait(&self.members[node])))
            .await
            .into_iter()
            .flatten()
            .collect();
        ensure!(late.is_empty(), "{} nodes are behind, such as {}", late.len(), late[0]);
        Ok(())
    }

    /// Writes a last mark on every node and waits until all hold all of them. Each origin's writes
    /// apply in order, so the nodes then hold what was acknowledged before.
    pub async fn settle(&self, deadline: Instant) -> Result<()> {
        let marks = self.mark_all(&self.all()).await?;
        self.until_all(&marks.query, &[marks.count], deadline).await
    }

    /// How long after `since` each of `nodes` first holds all of `marks`.
    pub async fn time_until_held(
        &self,
        nodes: &[usize],
        marks: &Marks,
        since: Instant,
        patience: Duration,
    ) -> Result<Vec<Duration>> {
        let time = async |&node: &usize| {
            self.until_each(&[node], &marks.query, &[marks.count], since + patience).await?;
            Ok(since.elapsed())
        };
        try_join_all(nodes.iter().map(time)).await
    }

    /// Writes a mark on each of these nodes.
    pub async fn mark_all(&self, nodes: &[usize]) -> Result<Marks> {
        let (first, marks) = self.reserve_marks(nodes.len());
        let write = async |&node: &usize| {
            let member = &self.members[node];
            let written = member.http.execute(&[mark(first + node as i64, node)]).await;
            written.with_context(|| format!("{} takes no writes", member.host.name))
        };
        try_join_all(nodes.iter().map(write)).await?;
        Ok(marks)
    }

    /// A mark for the caller to write on a node.
    pub fn new_mark(&self, node: usize) -> (Statement, Marks) {
        let (id, marks) = self.reserve_marks(1);
        (mark(id, node), marks)
    }

    /// The first of a new range of ids, one for each node, of which `count` will be written.
    fn reserve_marks(&self, count: usize) -> (i64, Marks) {
        // Negative, to stay apart from the marks of sampled writes.
        let ids = self.members.len() as i64;
        let first = self.last_mark.fetch_sub(ids, Ordering::Relaxed) - ids;
        let sql = "SELECT count(*) FROM bench_marks WHERE id >= ? AND id < ?";
        let query = Statement::new(sql, [first.into(), (first + ids).into()]);
        (first, Marks { query, count: count as i64 })
    }
}

/// A query that gives `count` on a node that holds all of some marks.
pub(crate) struct Marks {
    pub query: Statement,
    pub count: i64,
}

/// A row that no other write touches, so that a query can tell whether its transaction is in.
pub(crate) fn mark(id: i64, node: usize) -> Statement {
    let sql = "INSERT INTO bench_marks (id, node) VALUES (?, ?)";
    Statement::new(sql, [id.into(), (node as i64).into()])
}

/// Asks which of these marks a node holds.
pub(crate) fn find_marks(ids: &[i64]) -> Statement {
    let sql = "SELECT m.id FROM json_each(?) j CROSS JOIN bench_marks m ON m.id = j.value";
    Statement::new(sql, [format!("{ids:?}").into()])
}

pub(crate) fn unix_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

async fn connect((number, node): (usize, Node)) -> Result<(Member, System)> {
    let http = Endpoint::new(&node.url)?;
    let status = http.status().await.with_context(|| format!("{} does not answer", node.url))?;
    let system = if status.is_some() { System::Meshrow } else { System::Corrosion };
    let (name, region) = status.map(|status| (status.name, status.region)).unzip();
    let host = Host {
        name: node.name.or(name).unwrap_or_else(|| format!("n{number}")),
        region: node.region.or(region).unwrap_or_else(|| "local".to_owned()),
    };
    let (read_slots, outages) = (Semaphore::new(system.in_flight()), AtomicU32::new(0));
    Ok((Member { host, pid: node.pid, http, read_slots, outages }, system))
}
