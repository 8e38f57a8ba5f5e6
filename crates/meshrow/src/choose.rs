//! `meshrow choose`

use anyhow::ensure;
use meshrow_client::api::ChosenNode;
use meshrow_client::api::words::count;

use crate::output::print_json;
use crate::target::Target;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    /// The name or id of the member whose rows are right
    member: String,
    /// The table. Each other member saves the rows that it gives up in its data directory
    table: String,
    /// Print each member's outcome as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { member, table, json, target } = args;
    target.run(async |client| {
        let chosen = client.choose(&member, &table).await?;
        if json {
            print_json(&chosen)?;
        } else {
            chosen.nodes.iter().map(describe).try_for_each(say)?;
        }
        let failed = chosen.nodes.iter().filter(|node| node.error.is_some()).count();
        ensure!(
            chosen.complete,
            "{} may still have other rows than {member}. Run this again once they answer",
            count(failed as u64, "node")
        );
        if !json {
            say(format!("every node serves {table} as {member} has it"))?;
        }
        Ok(())
    })
}

fn describe(ChosenNode { name, rows, kept_in, error }: &ChosenNode) -> String {
    match error {
        Some(error) => format!("{name} failed: {error}"),
        None => {
            let file = kept_in.as_deref().unwrap_or_default();
            format!("{name} replaced {}, and kept its own in {file}", count(*rows, "row"))
        }
    }
}
