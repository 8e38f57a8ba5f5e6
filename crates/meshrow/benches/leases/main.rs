//! Measures leases and expiry on a stand-in fleet, and checks their promises while it fails.
//!
//! `cargo bench --bench leases -- renewals`, `expiry`, or `faults SEED SECONDS`

mod faults;
mod record;
mod scale;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshrow_client::{Client, Statement};
use meshrow_fleet::{Fleet, Options};
use tempfile::TempDir;

const SCHEMA: [&str; 4] = [
    "CREATE TABLE instances (service TEXT, address TEXT,
        lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE, PRIMARY KEY (service, lease))",
    "CREATE VIEW healthy AS SELECT i.* FROM instances i JOIN meshrow_live_leases l ON l.id = i.lease",
    "CREATE TABLE bans (ip TEXT, expires TIMESTAMPTZ, PRIMARY KEY (ip, expires))
        WITH (ttl_expiration_expression = 'expires')",
    "CREATE TABLE small (id INTEGER PRIMARY KEY, turn INTEGER)",
];
const REGISTER: &str = "INSERT INTO instances VALUES (?, '10.0.0.7:8080', ?)";
const BAN: &str = "INSERT INTO bans VALUES (?, strftime('%Y-%m-%d %H:%M:%f', ?, 'unixepoch'))";

struct Stage {
    fleet: Fleet,
    nodes: Vec<Client>,
    _dir: TempDir,
}

impl Stage {
    async fn up(nodes: usize, regions: usize) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let options = Options::new(env!("CARGO_BIN_EXE_meshrow"), dir.path()).size(nodes, regions);
        let fleet = Fleet::up(options)?;
        let clients = fleet.nodes()?.into_iter().map(|it| Client::new(&it.http));
        let clients = clients.collect::<Result<Vec<_>, _>>()?;
        while clients[0].members().await?.members.iter().filter(|it| it.voter).count()
            < nodes.min(7)
        {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        clients[0].wait(&clients[0].migrate(&SCHEMA).await?.token).await?;
        Ok(Self { fleet, nodes: clients, _dir: dir })
    }
}

async fn number(node: &Client, sql: &str) -> Result<i64> {
    node.query(sql).await?.collect().await?[0][0].as_i64().context("it is no number")
}

fn small_write(id: i64) -> [Statement; 1] {
    let sql = "INSERT INTO small VALUES (?, 0) ON CONFLICT DO UPDATE SET turn = turn + 1";
    [Statement::new(sql, [id.into()])]
}

/// Seconds since 1970, by the machine's true clock.
fn now() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// The median, p99 and largest of some seconds.
fn spread(mut times: Vec<f64>) -> String {
    times.sort_by(f64::total_cmp);
    let at = |share: f64| {
        times
            .get((times.len().saturating_sub(1) as f64 * share) as usize)
            .map_or(f64::NAN, |it| it * 1e3)
    };
    format!("p50 {:.0}, p99 {:.0}, max {:.0} ms (of {})", at(0.5), at(0.99), at(1.0), times.len())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    match Vec::from_iter(args.iter().map(String::as_str))[..] {
        ["renewals"] => scale::renewals().await,
        ["expiry"] => scale::expiry().await,
        ["faults", seed, seconds] => faults::run(seed.parse()?, seconds.parse()?).await,
        _ => bail!("give renewals, expiry, or faults SEED SECONDS"),
    }
}
