//! `meshrow stranded`

use anyhow::ensure;
use meshrow_client::Value;
use meshrow_client::api::words::{ago, count};
use meshrow_client::api::{Stranded, StrandedOutcome, StrandedTransaction};

use crate::output::{Format, Printer, print_json};
use crate::target::Target;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    /// Print the node's reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// List the writes that this node held when it was retired, and the fleet lacks
    List,
    /// Write them again as new transactions, except those that might undo the fleet's writes
    Replay {
        /// Also replay those that might overwrite a newer value or revive a deleted row
        #[arg(long)]
        force: bool,
        /// The new name for writes that an earlier release stranded, or a damaged file held:
        /// OLD=NEW for a table, or TABLE.OLD=NEW for a column. Repeat it for each
        #[arg(long, value_name = "OLD=NEW")]
        renamed: Vec<String>,
    },
    /// Give them up for good, once the fleet knows that no member can still bring them
    Discard,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| {
        let (done, outcome) = match args.verb {
            Verb::List => return list(client.stranded().await?, args.json),
            Verb::Replay { force, renamed } => {
                ("replayed", client.replay_stranded_with(force, &renamed).await?)
            }
            Verb::Discard => ("discarded", client.discard_stranded().await?),
        };
        if args.json { print_json(&outcome) } else { report(done, &outcome) }?;
        let left = count(outcome.skipped, "transaction");
        ensure!(
            outcome.skipped == 0,
            "{left} left: see `stranded list`, then `replay --force` or `discard`"
        );
        Ok(())
    })
}

fn report(done: &str, outcome: &StrandedOutcome) -> anyhow::Result<()> {
    say(format!("{done} {}", count(outcome.transactions, "transaction")))?;
    if outcome.partial > 0 {
        let partial = count(outcome.partial, "transaction");
        say(format!("of {partial}, it left out the changes to dropped tables and columns"))?;
    }
    for skipped in &outcome.reasons {
        say(format!("skipped {}: {}", skipped.token, skipped.reason))?;
    }
    Ok(())
}

fn list(stranded: Stranded, json: bool) -> anyhow::Result<()> {
    if json {
        return print_json(&stranded);
    }
    if stranded.transactions.is_empty() {
        say("no stranded transactions")?;
        return Ok(());
    }
    let row = |it: StrandedTransaction| {
        let more = if it.rows > it.changes.len() as u64 { "; …" } else { "" };
        [it.token, ago(it.time), it.rows.to_string(), it.changes.join("; ") + more].map(Value::Text)
    };
    let printer = Printer::stdout(Format::Table, &["token", "written", "rows", "changes"])?;
    Ok(printer.finish(stranded.transactions.into_iter().map(row).map(Vec::from))?)
}
