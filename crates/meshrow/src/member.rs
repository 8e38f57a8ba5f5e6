//! `meshrow member`

use meshrow_client::Value;
use meshrow_client::api::words::ago;
use meshrow_client::api::{Evicted, Member, Retired};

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
    /// Have this node hand over its writes and its seat, and leave the fleet for good. Any number of
    /// nodes may do so at once. Then stop it, and delete its directory
    Leave,
    /// Remove a member that is gone for good, so that tombstones can be pruned
    Retire {
        /// Its name or id. Several are retired in turn, up to the first that is refused
        #[arg(required = true, value_name = "MEMBER")]
        members: Vec<String>,
        /// These members' disks are gone for good, so give up any strict write that only they held.
        /// It needs a majority of the voters, and retires them together
        #[arg(long, conflicts_with = "force")]
        disk_lost: bool,
        /// Go ahead even if it is running, or most voters are gone for good. That may lose writes, and
        /// fork the fleet. Name all the members that are gone
        #[arg(long)]
        force: bool,
    },
    /// Shut a machine out for good, running or not. From then on, joining needs a ticket
    Evict {
        /// Its name or id. Several are evicted in turn, up to the first that is refused
        #[arg(required = true, value_name = "MEMBER")]
        members: Vec<String>,
        /// These members' disks are gone for good, so give up any strict write that only they held
        #[arg(long, conflicts_with = "force")]
        disk_lost: bool,
        /// Go ahead even if most voters are gone for good. Name all the members that are gone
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
        Verb::Leave => {
            let left = client.leave().await?;
            if args.json {
                return print_json(&left);
            }
            Ok(say(format!(
                "{} ({}) has left; stop it, and delete its directory",
                left.name, left.id
            ))?)
        }
        Verb::Retire { members, disk_lost: true, .. } => {
            let retired = client.retire_lost(&members[0], &members[1..]).await?;
            if args.json || members.len() == 1 {
                return report_retired(&retired, args.json);
            }
            Ok(say(format!("retired {}", members.join(", ")))?)
        }
        Verb::Retire { members, force, .. } => {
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
                report_retired(&retired, args.json)?;
            }
            Ok(())
        }
        Verb::Evict { members, force, disk_lost } => {
            for member in &members {
                let evicted = match disk_lost {
                    true => client.evict_lost(member).await?,
                    false => client.evict(member, force.then_some(&members)).await?,
                };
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

fn report_retired(retired: &Retired, json: bool) -> anyhow::Result<()> {
    if json {
        print_json(retired)
    } else {
        Ok(say(format!("retired {} ({})", retired.name, retired.id))?)
    }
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
    state.extend(member.leaving.then_some("leaving"));
    state.extend(member.suspended.then_some("suspended"));
    state.extend(member.holds_pruning.then_some("holds pruning back"));
    let Member { name, region, address, id, last_report, .. } = member;
    [name, region, address, id, ago(last_report), state.join(", ")].map(Value::Text).into()
}
