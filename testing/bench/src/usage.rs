//! What each node has spent: from its own counters, or from `/proc` where it has none.

use std::fs;

use futures_util::future::join_all;
use meshrow_api::Counters;
use meshrow_workload::Statement;
use tokio::time::Instant;

use crate::fleet::{Fleet, Member, System};

/// Linux reports CPU time in hundredths of a second on every architecture.
const MICROS_PER_TICK: u64 = 10_000;

/// Every node's counters at one moment; `None` for a node that gave none.
pub(crate) struct Usage {
    pub at: Instant,
    pub nodes: Vec<Option<Counters>>,
    pub driver: Option<Counters>,
}

pub(crate) async fn sample(fleet: &Fleet) -> Usage {
    let at = Instant::now();
    let nodes = join_all(fleet.members.iter().map(|member| counters(fleet.system, member))).await;
    Usage { at, nodes, driver: of_process(std::process::id()) }
}

async fn counters(system: System, member: &Member) -> Option<Counters> {
    if member.was_ever_down() {
        return None;
    }
    match system {
        System::Meshrow => Some(member.http.status().await.ok()??.counters),
        System::Corrosion => {
            let counters = of_process(member.pid?)?;
            let sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
            let size = member.http.integers(&Statement::new(sql, [])).await.ok()?;
            Some(Counters { db_bytes: *size.first()? as u64, ..counters })
        }
    }
}

fn of_process(pid: u32) -> Option<Counters> {
    let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
    let field = |file, name| -> Option<u64> {
        let text = read(file)?;
        text.lines()
            .find_map(|line| line.strip_prefix(name))?
            .split_whitespace()
            .next()?
            .parse()
            .ok()
    };
    let stat = read("stat")?;
    // The command's name may hold spaces, so count from its closing bracket to utime and stime.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Counters {
        cpu_micros: ticks * MICROS_PER_TICK,
        rss_anon_bytes: field("status", "RssAnon:")? * 1024,
        disk_write_bytes: field("io", "write_bytes:").unwrap_or(0),
        ..Counters::default()
    })
}
