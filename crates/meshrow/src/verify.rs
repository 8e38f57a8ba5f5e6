//! `meshrow verify`

use std::time::{Duration, Instant};

use anyhow::ensure;
use meshrow_client::api::words::count;
use meshrow_client::api::{VerifiedNode, Verify};

use crate::except::Except;
use crate::output::{Format, Printer, print_json};
use crate::target::{Target, parse_seconds};
use crate::terminal::say;

const PAUSE_BETWEEN_SCANS: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Scan again for up to this long while nodes differ or do not answer
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = parse_seconds)]
    wait: Duration,
    #[command(flatten)]
    except: Except,
    /// Print every node's row counts and hashes as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    args.target.run(async |client| {
        let verify = || client.verify_except(&args.except.members, &args.except.regions);
        let mut verdict = verify().await?;
        while !verdict.identical && began.elapsed() < args.wait {
            tokio::time::sleep(PAUSE_BETWEEN_SCANS).await;
            verdict = verify().await?;
        }
        let printed = if args.json { print_json(&verdict) } else { print(&verdict) };
        // The verdict decides the exit code even if nobody read the output.
        ensure!(
            verdict.identical,
            "{} of {} differ, are damaged or did not answer. Nodes also differ while writes are \
             on their way: pause writes, and use --wait",
            verdict.nodes.iter().filter_map(fault).count(),
            count(verdict.nodes.len() as u64, "node")
        );
        printed
    })
}

fn fault(node: &VerifiedNode) -> Option<String> {
    if node.digest.is_none() {
        let error = node.error.as_deref().unwrap_or("no reply");
        let is_known =
            ["it is damaged", "it is on the other side"].iter().any(|it| error.starts_with(it));
        return Some(if is_known { error.into() } else { format!("did not answer: {error}") });
    }
    (!node.differs.is_empty()).then(|| format!("differs in {}", node.differs.join(", ")))
}

fn print(verdict: &Verify) -> anyhow::Result<()> {
    if !verdict.identical {
        let row = |node: &VerifiedNode| Some(vec![node.name.as_str().into(), fault(node)?.into()]);
        let printer = Printer::stdout(Format::Table, &["node", "problem"])?;
        return Ok(printer.finish(verdict.nodes.iter().filter_map(row))?);
    }
    let digest = verdict.nodes.iter().find_map(|node| node.digest.clone()).unwrap_or_default();
    let left_out = match verdict.left_out.len() as u64 {
        0 => String::new(),
        members => format!(" ({} left out)", count(members, "member")),
    };
    say(format!(
        "identical on {}{left_out}: {}, {}",
        count(verdict.nodes.len() as u64, "node"),
        count(digest.tables.len() as u64, "table"),
        count(digest.tables.values().map(|table| table.rows).sum(), "row")
    ))?;
    Ok(())
}
