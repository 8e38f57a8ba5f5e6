//! Routes HAProxy from the tables, and deploys without failing a request.
//!
//! `feed` runs beside each HAProxy. It copies the `sites` table into HAProxy's map, and then writes
//! what it has applied. `deploy` points a site at a new backend, and returns once every proxy has
//! applied that. The old backend then gets no new request, and may be drained.
//!
//! ```sh
//! meshrow exec --file examples/haproxy/schema.sql
//! ADMIN_SOCKET=/tmp/haproxy.sock LISTEN=127.0.0.1:8080 haproxy -f examples/haproxy/haproxy.cfg &
//! cargo run --example haproxy -- feed p1 /tmp/haproxy.sock 127.0.0.1:7480 127.0.0.1:7483 &
//! cargo run --example haproxy -- deploy 127.0.0.1:7480 shop.example 127.0.0.1:9001
//! ```
//!
//! A deploy waits for every row of `proxies`, so delete a proxy's row when you take it out of
//! service. Restart a feeder together with its HAProxy.

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Parser;
use meshrow_client::api::ChangeKind;
use meshrow_client::{Client, Statement, Update, Value, WaitOptions, WriteOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

/// The map's name in `haproxy.cfg`.
const MAP: &str = "/dev/null";
const APPLIED: &str =
    "INSERT OR REPLACE INTO applied (host, proxy, generation, backend) VALUES (?, ?, ?, ?)";
const RETRY: Duration = Duration::from_millis(100);

/// A generation and a backend. Of two deploys of a site, the greater wins.
type Deploy = (i64, String);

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
    /// Point a site at a backend, or take it out, and return once no proxy uses the old one
    Deploy { node: String, host: String, backend: Option<SocketAddrV4> },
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
    let mut routed = HashMap::new();
    for node in nodes.iter().cycle() {
        if let Err(error) = follow(name, socket, node, &mut routed).await {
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
    routed: &mut HashMap<String, Deploy>,
) -> anyhow::Result<()> {
    let mut sites = node.subscribe("SELECT host, generation, backend FROM sites");
    loop {
        let rows: Vec<_> = match sites.next().await? {
            Update::Reset { rows, .. } => rows.into_iter().map(|row| row.1).collect(),
            // A row is deleted only once a later deploy has taken its place.
            Update::Changes(changes) => {
                let added = changes.into_iter().filter(|it| it.kind != ChangeKind::Delete);
                added.map(|it| it.cells).collect()
            }
            Update::Interrupted(cause) => return Err(cause.into()),
        };
        let mut applied = Vec::new();
        for cells in rows {
            let Some((host, new)) = site(&cells) else {
                eprintln!("{name}: skipping a site that is not valid: {cells:?}");
                continue;
            };
            let old = routed.entry(host.to_owned()).or_default();
            // Another node may be behind the last one, and a route must never go back.
            if *old < new {
                match (&*old.1, &*new.1) {
                    ("", "") => {}
                    ("", backend) => {
                        tell(socket, &format!("add map {MAP} {host} {backend}")).await?
                    }
                    (_, "") => tell(socket, &format!("del map {MAP} {host}")).await?,
                    (_, backend) => {
                        tell(socket, &format!("set map {MAP} {host} {backend}")).await?
                    }
                }
                *old = new;
            }
            let values = [host.into(), name.into(), old.0.into(), old.1.as_str().into()];
            applied.push(Statement::new(APPLIED, values));
        }
        if !applied.is_empty() {
            node.execute(&applied).await?;
        }
    }
}

/// The values go into a command, so they must be nothing but a host and an address.
fn site(cells: &[Value]) -> Option<(&str, Deploy)> {
    let [Value::Text(host), Value::Integer(generation), Value::Text(backend)] = cells else {
        return None;
    };
    let is_valid = is_host(host) && (backend.is_empty() || backend.parse::<SocketAddrV4>().is_ok());
    is_valid.then(|| (&**host, (*generation, backend.clone())))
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

/// It fails if another deploy of the site wins over this one. Then drain nothing.
pub async fn deploy(
    node: &Client,
    host: &str,
    backend: Option<SocketAddrV4>,
) -> anyhow::Result<()> {
    /// A stale node counts as it did for an earlier deploy. The random digits keep the proxies' answers
    /// to that one from passing for answers to this.
    const POINT: &str = "INSERT INTO sites (host, generation, backend)
        SELECT ?1, (coalesce(max(generation), 0) / 1000000000 + 1) * 1000000000
            + abs(random() % 1000000000), ?2
        FROM sites WHERE host = ?1
        RETURNING generation";
    const TIDY: &str = "DELETE FROM sites
        WHERE host = ?1 AND generation < (SELECT max(generation) FROM sites WHERE host = ?1)";
    /// How many proxies have not applied this deploy, and how many of those have a greater one.
    const OTHERS: &str = "SELECT count(*), count(*) FILTER (WHERE (generation, backend) > (?2, ?3))
        FROM proxies LEFT JOIN applied ON host = ?1 AND proxy = name
        WHERE (generation, backend) IS NOT (?2, ?3)";
    ensure!(is_host(host), "{host:?} is not a host name in lower case");
    let backend = Value::from(backend.map(|it| it.to_string()).unwrap_or_default());
    let statements = [
        Statement::new(POINT, [host.into(), backend.clone()]),
        Statement::new(TIDY, [host.into()]),
    ];
    let written = node.execute_with(&statements, &WriteOptions::strict()).await?;
    let generation = written.results[0].rows.iter().flatten().flatten().next().cloned();
    let values = [host.into(), generation.context("no generation came")?, backend];

    let mut others = node.subscribe(Statement::new(OTHERS, values));
    loop {
        let counts = match others.next().await? {
            Update::Reset { mut rows, .. } => rows.pop().map(|row| row.1),
            Update::Changes(changes) => {
                changes.into_iter().rfind(|it| it.kind != ChangeKind::Delete).map(|it| it.cells)
            }
            Update::Interrupted(cause) => {
                eprintln!("reconnecting: {cause}");
                continue;
            }
        };
        match counts.as_deref() {
            Some([Value::Integer(0), _]) => return Ok(()),
            Some([_, Value::Integer(1..)]) => {
                bail!("another deploy of {host} has overtaken this one")
            }
            _ => {}
        }
    }
}
