//! The PostgreSQL wire protocol, and its dialect of SQL.
//!
//! `pgwire` does TLS, SCRAM and the messages' encoding. The session loop is ours, so that it can
//! look one message ahead and answer a whole exchange with one write. No client ever holds the
//! node's writer: `session::transaction` says how `BEGIN … COMMIT` works without it.
//!
//! A statement passes through these modules, in this order:
//!
//! | Module | Job |
//! |---|---|
//! | `startup`, `wire` | Authenticating the client, and reading its messages |
//! | `session` | The message loop, and transactions |
//! | `sql` | Splitting and classifying statements, and rewriting DDL |
//! | `translate` | Translating queries and writes to SQLite's dialect |
//! | `prepared`, `parameter` | Prepared statements and their parameters |
//! | `rows` | Encoding the result |
//!
//! `catalog` emulates `pg_catalog`, `copy` handles the data of `COPY`, and `export` writes dumps
//! for `psql`.

mod catalog;
mod copy;
mod error;
mod export;
mod names;
mod parameter;
mod prepared;
mod rows;
mod schema;
mod session;
mod settings;
mod sql;
mod startup;
mod translate;
mod types;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use meshrow_api::ApiError;
use meshrow_node::{Node, Vital};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

pub use crate::copy::{Csv, CsvField};
pub use crate::export::export;
use crate::schema::Schemas;
use crate::session::Session;
use crate::startup::Door;
pub use crate::translate::sources::column_type;

/// How long a stopping node waits for statements that are running.
const DRAIN_TIME: Duration = Duration::from_secs(5);

/// What all sessions share.
struct Server {
    node: Node,
    door: Door,
    schemas: Schemas,
}

/// Gives the task that serves PostgreSQL clients until the node stops.
pub fn serve(node: Node, listener: TcpListener) -> anyhow::Result<impl Future<Output = ()>> {
    let mut reloads = node.reloads();
    let door = Door::new(&node)?;
    let server = Arc::new(Server { node, door, schemas: Schemas::default() });
    Ok(async move {
        let _vital = Vital("the PostgreSQL listener");
        let mut sessions = JoinSet::new();
        loop {
            tokio::select! {
                () = server.node.stopping() => break,
                Ok(()) = reloads.changed() => server.door.close_removed(),
                Some(_) = sessions.join_next() => {}
                arrival = server.node.accept(&listener) => {
                    let own = server.clone();
                    let serve = |socket, refusal| attend(own, socket, refusal);
                    sessions.spawn(server.node.attend(arrival, serve));
                }
            }
        }
        drop(listener);
        server.door.close();
        let drained = async { while sessions.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(DRAIN_TIME, drained).await;
    })
}

async fn attend(server: Arc<Server>, socket: TcpStream, refusal: Option<ApiError>) {
    if let Some(client) = server.door.admit(&server.node, socket, refusal).await {
        meshrow_node::keep_place();
        Session::new(server, client).run().await;
    }
}
