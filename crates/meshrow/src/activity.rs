//! `meshrow activity`

use meshrow_client::api::Activity;
use meshrow_client::api::words::{seconds_since, span};

use crate::output::{Format, Printer, print_json};
use crate::target::Target;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// List a node's slow queries, streams and PostgreSQL sessions, oldest first
    List {
        /// Print the node's reply as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Stop a query or a stream, or the statement that a session is running
    Cancel {
        id: i32,
        #[command(flatten)]
        target: Target,
    },
}

pub fn run(Args { verb }: Args) -> anyhow::Result<()> {
    match verb {
        Verb::List { json, target } => target.run(async |client| {
            let reply = client.activity().await?;
            if json { print_json(&reply) } else { print(reply.activity) }
        }),
        Verb::Cancel { id, target } => target.run(async |client| {
            client.cancel(id).await?;
            Ok(say(format!("cancelled {id}"))?)
        }),
    }
}

fn print(all: Vec<Activity>) -> anyhow::Result<()> {
    let row = |it: Activity| {
        let address = it.address.map(|it| it.to_string()).unwrap_or_default();
        let (state, time) = (it.state.name().into(), span(seconds_since(it.sql_began)));
        let cells =
            [it.id.to_string(), it.kind.name().into(), it.client, address, state, time, it.sql];
        Vec::from_iter(cells.map(Into::into))
    };
    let columns = ["id", "kind", "client", "address", "state", "time", "sql"];
    Ok(Printer::stdout(Format::Table, &columns)?.finish(all.into_iter().map(row))?)
}
