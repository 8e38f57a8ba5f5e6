//! Routes HAProxy from the tables, and deploys without failing a request.
//!
//! `feed` runs beside each HAProxy. It copies the `sites` table into HAProxy's map, and then writes
//! what it has applied. `deploy` points a site at a new backend, and returns once every proxy has
//! applied that. The old backend then gets no new request, and may be drained.
//!
//! `docs/proxies.md` has the commands.

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use meshrow_client::api::ChangeKind;
use meshrow_client::{Client, Statement, Update, Value, WaitOptions, WriteOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

/// The map's name in `haproxy.cfg`.
const MAP: &str = "/dev/null";
const APPLIED: &str = "INSERT OR REPLACE INTO applied (host, proxy, generation) VALUES (?, ?, ?)";
const RETRY: Duration = Duration::from_millis(100);

#[derive(Parser)]
enum Command {
    /// Keep one HAProxy's routes current
    Feed {
        name: String,
        admin_socket: PathBuf,
        /// The proxy's own node, and then others to use while that is down
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Point a site at a backend, and return once no proxy uses the old one
    Deploy { node: String, host: String, backend: SocketAddrV4 },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Feed { name, admin_socket, nodes } => {
            let nodes = nodes.iter().map(|url| Client::new(url)).collect::<Result<Vec<_>, _>>()?;
            register(&nodes[0], &name).await?;
            feed(&name, &admin_socket, &nodes).await
        }
        Command::Deploy { node, host, backend } => {
            deploy(&Client::new(&node)?, &host, backend).await
        }
    }
}

/// Makes every deploy from now on wait for this proxy. It must come before the proxy has any route.
pub async fn register(node: &Client, name: &str) -> anyhow::Result<()> {
    let insert = Statement::new("INSERT OR REPLACE INTO proxies (name) VALUES (?)", [name.into()]);
    let written = node.execute(&[insert]).await?;
    let down = node.query("SELECT name FROM meshrow_members WHERE NOT alive").await?;
    let except = down.collect().await?.iter().map(|row| row[0].to_string()).collect();
    let waited =
        node.wait_with(&written.token, &WaitOptions { except, ..Default::default() }).await?;
    waited.error.map_or(Ok(()), |error| Err(error.into()))
}

/// Follows the first node, and moves on to the next whenever one fails.
pub async fn feed(name: &str, socket: &Path, nodes: &[Client]) -> anyhow::Result<()> {
    let mut generations = HashMap::new();
    for node in nodes.iter().cycle() {
        if let Err(error) = follow(name, socket, node, &mut generations).await {
            eprintln!("{name}: {error:#}");
            tokio::time::sleep(RETRY).await;
        }
    }
    Ok(())
}

async fn follow(
    name: &str,
    socket: &Path,
    node: &Client,
    generations: &mut HashMap<String, i64>,
) -> anyhow::Result<()> {
    let mut sites = node.subscribe("SELECT host, backend, generation FROM sites");
    loop {
        let rows: Vec<_> = match sites.next().await? {
            Update::Reset { rows, .. } => rows.into_iter().map(|row| (false, row.1)).collect(),
            Update::Changes(changes) => {
                changes.into_iter().map(|it| (it.kind == ChangeKind::Delete, it.cells)).collect()
            }
            Update::Interrupted(cause) => return Err(cause.into()),
        };
        let mut applied = Vec::new();
        for (is_deleted, cells) in rows {
            let Some((host, backend, generation)) = site(&cells) else {
                eprintln!("{name}: skipping a site that is not valid: {cells:?}");
                continue;
            };
            let before = generations.get(host).copied();
            if is_deleted {
                if generations.remove(host).is_some() {
                    tell(socket, &format!("del map {MAP} {host}")).await?;
                }
                continue;
            }
            // Another node may be behind the last one, and a route must never go back.
            if before < Some(generation) {
                let verb = if before.is_some() { "set" } else { "add" };
                tell(socket, &format!("{verb} map {MAP} {host} {backend}")).await?;
                generations.insert(host.to_owned(), generation);
            }
            let values = [host.into(), name.into(), generations[host].into()];
            applied.push(Statement::new(APPLIED, values));
        }
        if !applied.is_empty() {
            node.execute(&applied).await?;
        }
    }
}

/// The values go into a command, so they must be nothing but a host and an address.
fn site(cells: &[Value]) -> Option<(&str, SocketAddrV4, i64)> {
    let [Value::Text(host), Value::Text(backend), Value::Integer(generation)] = cells else {
        return None;
    };
    is_host(host).then_some((host, backend.parse().ok()?, *generation))
}

fn is_host(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '.' | '-'))
}

/// HAProxy answers once the command has taken effect.
async fn tell(socket: &Path, command: &str) -> anyhow::Result<()> {
    let (mut stream, mut answer) = (UnixStream::connect(socket).await?, String::new());
    stream.write_all(format!("{command}\n").as_bytes()).await?;
    stream.read_to_string(&mut answer).await?;
    ensure!(answer.trim().is_empty(), "HAProxy refused `{command}`: {}", answer.trim());
    Ok(())
}

pub async fn deploy(node: &Client, host: &str, backend: SocketAddrV4) -> anyhow::Result<()> {
    const POINT: &str = "INSERT INTO sites (host, backend, generation) VALUES (?, ?, 1)
        ON CONFLICT (host)
        DO UPDATE SET backend = excluded.backend, generation = generation + 1 RETURNING generation";
    const BEHIND: &str = "SELECT name FROM proxies WHERE NOT EXISTS
        (SELECT 1 FROM applied WHERE host = ? AND proxy = name AND generation >= ?)";
    ensure!(is_host(host), "{host:?} is not a host name in lower case");
    let point = Statement::new(POINT, [host.into(), backend.to_string().as_str().into()]);
    let written = node.execute_with(&[point], &WriteOptions::strict()).await?;
    let generation = written.results[0].rows.iter().flatten().flatten().next().cloned();
    let behind = Statement::new(BEHIND, [host.into(), generation.context("no generation came")?]);

    let (mut behind, mut count) = (node.subscribe(behind), None);
    while count != Some(0) {
        match behind.next().await? {
            Update::Reset { rows, .. } => count = Some(rows.len() as i64),
            Update::Changes(changes) => {
                let of = |kind| changes.iter().filter(|it| it.kind == kind).count() as i64;
                count = count.map(|count| count + of(ChangeKind::Insert) - of(ChangeKind::Delete));
            }
            Update::Interrupted(cause) => eprintln!("reconnecting: {cause}"),
        }
    }
    Ok(())
}
