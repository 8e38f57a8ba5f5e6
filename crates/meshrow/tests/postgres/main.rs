//! PostgreSQL clients against a running fleet.
//!
//! The ignored tests need programs that `.ci/run` installs.

mod catalog;
mod clauses;
mod clock;
mod commits;
#[path = "../convergence/mod.rs"]
mod convergence;
mod copy;
mod definitions;
mod dialect;
mod differential;
mod dump_cases;
mod dumps;
mod exact;
mod indexes;
mod linearizable;
mod lookups;
mod meanings;
mod migrations;
mod options;
mod portals;
mod programs;
mod protocol;
mod rejections;
mod routes;
mod schema_changes;
mod scripts;
mod shortcuts;
mod transactions;
mod typed;
mod views;

use convergence::CONVERGE_SECONDS;
use meshrow_fleet::{Fleet, Options};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

const SCHEMA: &str = "
    SET meshrow.dialect = sqlite;
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL CHECK (balance >= 0));
    CREATE TABLE things (
        id TEXT PRIMARY KEY DEFAULT (lower(hex(randomblob(16)))),
        n INTEGER, r REAL, b BLOB, ok BOOLEAN, doc JSON,
        at TEXT DEFAULT (strftime('%Y-%m-%d %H:%M:%f', 'now'))
    );
    CREATE INDEX things_by_n ON things (n);
    CREATE VIEW total AS SELECT sum(balance) AS total FROM accounts;
    RESET meshrow.dialect;
    INSERT INTO accounts VALUES (1, 100), (2, 100)";

struct Cluster {
    fleet: Fleet,
    _dir: tempfile::TempDir,
}

impl Cluster {
    fn empty(nodes: usize, node_args: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut options = Options::new(env!("CARGO_BIN_EXE_meshrow"), dir.path()).size(nodes, 1);
        options.links.delay_scale = Some(0.0);
        options.node_args = node_args.iter().map(ToString::to_string).collect();
        Self { fleet: Fleet::up(options).unwrap(), _dir: dir }
    }

    /// A fleet whose nodes all have [`SCHEMA`], and a client of n0.
    async fn start(nodes: usize) -> (Self, Client) {
        let cluster = Self::empty(nodes, &[]);
        let client = cluster.connect("n0").await;
        client.batch_execute(SCHEMA).await.unwrap();
        for node in 1..nodes {
            catch_up(&cluster.connect(&format!("n{node}")).await, &client).await;
        }
        (cluster, client)
    }

    fn url(&self, node: &str) -> String {
        self.fleet.node(node).unwrap().pg
    }

    fn raw(&self, node: &str) -> differential::wire::Client {
        differential::wire::Client::of_node(&self.url(node))
    }

    async fn connect(&self, node: &str) -> Client {
        connect(&self.url(node)).await.unwrap()
    }
}

async fn connect(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// These statements between two that change the dialect.
fn in_sqlite(statements: &str) -> String {
    format!("SET meshrow.dialect = sqlite; {statements}; RESET meshrow.dialect")
}

/// Sends each statement by itself.
async fn send(client: &Client, statements: &str) {
    for sql in statements.split(';') {
        client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }
}

/// Waits until `reader`'s node has `writer`'s last write.
async fn catch_up(reader: &Client, writer: &Client) {
    let token = text(writer, "SHOW meshrow.token").await;
    let wait =
        format!("SET statement_timeout = '{CONVERGE_SECONDS}s'; SET meshrow.after = '{token}'");
    reader.batch_execute(&wait).await.unwrap();
}

/// The rows of a simple query, as `a|b` with commas between them.
async fn text(client: &Client, sql: &str) -> String {
    let line = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(
            (0..row.len()).map(|at| row.get(at).unwrap_or("NULL")).collect::<Vec<_>>().join("|"),
        ),
        _ => None,
    };
    let messages =
        client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql:.300}: {error:?}"));
    messages.iter().filter_map(line).collect::<Vec<_>>().join(",")
}

/// The SQLSTATE of a failure.
#[track_caller]
fn state<T: std::fmt::Debug>(outcome: Result<T, tokio_postgres::Error>) -> String {
    let error = outcome.unwrap_err();
    error.code().unwrap_or_else(|| panic!("{error:?}")).code().to_owned()
}
