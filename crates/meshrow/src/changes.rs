//! `meshrow changes`

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{bail, ensure};
use meshrow_client::api::{ChangeKind, FeedLine};
use meshrow_client::{Changes, FeedEvent, Transaction};

use crate::history::time;
use crate::output::printable;
use crate::target::{Target, parse_seconds};
use crate::terminal::remark;

#[derive(clap::Args)]
pub struct Args {
    /// Start after this cursor, which any node may have given, and not from now
    #[arg(long, value_name = "CURSOR")]
    from: Option<String>,
    /// Only changes to this table (repeatable)
    #[arg(long)]
    table: Vec<String>,
    /// Stop after this many seconds
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    /// Print one JSON object for each transaction, schema change and cursor
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| {
        let changes = args.table.iter().fold(client.changes(), Changes::table);
        let (mut changes, mut cursor) = (args.from.iter().fold(changes, Changes::from), None);
        let limit = args.timeout.unwrap_or(Duration::MAX);
        let following = follow(&mut changes, args.json, &mut cursor);
        let outcome = tokio::select! {
            outcome = tokio::time::timeout(limit, following) => outcome,
            _ = tokio::signal::ctrl_c() => Ok(Ok(())),
        };
        let outcome = outcome.unwrap_or_else(|_| {
            ensure!(changes.has_connected(), "the time ran out before the node answered");
            ensure!(changes.is_connected(), "the time ran out while reconnecting");
            Ok(())
        });
        if let Some(cursor) = cursor.filter(|_| !args.json) {
            remark(format!("to go on from here: --from {cursor}"));
        }
        outcome
    })
}

async fn follow(
    changes: &mut Changes,
    json: bool,
    cursor: &mut Option<String>,
) -> anyhow::Result<()> {
    #[derive(serde::Serialize)]
    struct Whole {
        transaction: Transaction,
    }
    let (mut out, mut last_cause) = (BufWriter::new(io::stdout()), None);
    loop {
        match changes.next().await? {
            FeedEvent::Transaction(transaction) if json => {
                put_json(&mut out, &Whole { transaction })?
            }
            FeedEvent::Transaction(transaction) => put_text(&mut out, transaction)?,
            FeedEvent::Schema(version) if json => {
                put_json(&mut out, &FeedLine::Schema { version })?
            }
            FeedEvent::Schema(version) => {
                writeln!(out, "the schema has changed to version {version}")?
            }
            // One of these follows each burst of the others.
            FeedEvent::Resume { from, after } => {
                if json {
                    put_json(&mut out, &FeedLine::Resume { from: from.clone(), after })?;
                }
                out.flush()?;
                (*cursor, last_cause) = (Some(from), None);
            }
            FeedEvent::Gap(gap) => {
                if json {
                    put_json(&mut out, &FeedLine::Gap(gap.clone()))?;
                }
                bail!(
                    "the feed has a gap: {}\nTry another node, or skip the gap with --from {}",
                    gap.reason,
                    gap.from
                );
            }
            FeedEvent::Interrupted(cause) if !changes.has_connected() => return Err(cause.into()),
            FeedEvent::Interrupted(cause) => {
                let cause = cause.to_string();
                if last_cause.replace(cause.clone()) != Some(cause.clone()) {
                    remark(format!("reconnecting: {cause}"));
                }
            }
        }
    }
}

fn put_json(out: &mut impl Write, line: &impl serde::Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *out, line)?;
    writeln!(out)
}

fn put_text(
    out: &mut impl Write,
    Transaction { head, rows, mut dropped }: Transaction,
) -> io::Result<()> {
    writeln!(out, "{}  {}", time(head.time), head.token)?;
    for row in rows {
        let sign = match row.op {
            ChangeKind::Insert => '+',
            ChangeKind::Update => '~',
            ChangeKind::Delete => '-',
        };
        write!(out, "{sign} {}", printable(&row.table.into()))?;
        for (column, value) in row.key.into_iter().chain(row.values) {
            write!(out, "  {}={}", printable(&column.into()), printable(&value))?;
        }
        if let Some(columns) = row.dropped {
            write!(out, "  and {columns} in columns that have been dropped")?;
            dropped = dropped.saturating_sub(1);
        }
        writeln!(out)?;
    }
    if dropped > 0 {
        writeln!(out, "and {dropped} in tables that have been dropped")?;
    }
    Ok(())
}
