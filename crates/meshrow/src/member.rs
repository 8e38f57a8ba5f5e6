//! `meshrow member`

use meshrow_client::Value;
use meshrow_client::api::words::ago;
use meshrow_client::api::{Evicted, Member};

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
    /// List the fleet's members
    List,
    /// Remove a member that is gone for good, so that delete markers can be pruned
    Retire {
        /// Its name or id. Several are retired in turn, up to the first that is refused
        #[arg(required = true, value_name = "MEMBER")]
        members: Vec<String>,
        /// Go ahead even if that may lose writes: it is running, it may hold the last copy of a
        /// strict write, or most voters are gone for good. Then name all the members that are gone
        #[arg(long)]
        force: bool,
    },
    /// Shut a machine out for good, running or not. From then on, joining needs a ticket
    Evict {
        /// Its name or id. Several are evicted in turn, up to the first that is refused
        #[arg(required = true, value_name = "MEMBER")]
        members: Vec<String>,
        /// Go ahead even if it may hold the last copy of a strict write, or most voters are gone
        /// for good. Then name all the members that are gone
        #[arg(long)]
        force: bool,
    },
    /// Print a new ticket, which admits any number of nodes until the next eviction
    Ticket {
        /// Revoke all earlier tickets. Members that joined with them stay
        #[arg(long)]
        revoke_others: bool,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| match args.verb {
        Verb::List => {
            let list = client.members().await?;
            if args.json {
                return print_json(&list);
            }
            let header = ["name", "region", "address", "id", "last report", "state"];
            let printer = Printer::stdout(Format::Table, &header)?;
            Ok(printer.finish(list.members.into_iter().map(row))?)
        }
        Verb::Retire { members, force } => {
            // A retirement may admit a waiting node under one of the later names.
            let listed = if members.len() > 1 { client.members().await?.members } else { vec![] };
            let pinned = Vec::from_iter(members.iter().map(|who| id_of(who, &listed)));
            for at in 0..members.len() {
                // Only the node knows of replaced members, so it checks the names first.
                let all = if at == 0 { &members } else { &pinned };
                let member = &all[at];
                let retired = match force && members.len() > 1 {
                    true => client.retire_among(member, all).await?,
                    false => client.retire(member, force).await?,
                };
                match args.json {
                    true => print_json(&retired)?,
                    false => say(format!("retired {} ({})", retired.name, retired.id))?,
                }
            }
            Ok(())
        }
        Verb::Evict { members, force } => {
            for member in &members {
                let evicted = client.evict(member, force.then_some(&members)).await?;
                if args.json { print_json(&evicted)? } else { report(&evicted)? }
            }
            Ok(())
        }
        Verb::Ticket { revoke_others } => {
            let issued = client.issue_ticket(revoke_others).await?;
            if args.json { print_json(&issued) } else { Ok(say(issued.ticket)?) }
        }
    })
}

fn report(Evicted { name, id, need_tickets, .. }: &Evicted) -> anyhow::Result<()> {
    say(format!("evicted {name} ({id}); joining now needs a new `meshrow member ticket`"))?;
    if !need_tickets.is_empty() {
        say(format!(
            "these members have yet to name their keys, and may need one too: {}",
            need_tickets.join(", ")
        ))?;
    }
    Ok(())
}

/// Leaves `who` as it is, unless it names one member.
fn id_of(who: &str, members: &[Member]) -> String {
    match Vec::from_iter(members.iter().filter(|it| it.name == who))[..] {
        [member] => member.id.clone(),
        _ => who.into(),
    }
}

fn row(member: Member) -> Vec<Value> {
    let mut state = vec![if member.alive { "up" } else { "silent" }];
    state.extend(member.voter.then_some("voter"));
    state.extend(member.holds_pruning.then_some("holds pruning back"));
    let Member { name, region, address, id, last_report, .. } = member;
    [name, region, address, id, ago(last_report), state.join(", ")].map(Value::Text).into()
}
