//! `meshrow watch`

use std::io::{self, Write};

use meshrow_client::api::ChangeKind;
use meshrow_client::{Change, Update};

use crate::output::{Format, Printer, printable};
use crate::target::{StatementFlags, Target, read_text};

#[derive(clap::Args)]
#[command(mut_arg("timeout", |arg| arg.help("Stop after this many seconds")))]
pub struct Args {
    /// One SELECT, or - for standard input
    sql: String,
    #[command(flatten)]
    flags: StatementFlags,
    /// First wait until this node holds all that this token covers
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Fail if a change would make the node run the whole query again
    #[arg(long)]
    incremental: bool,
    /// Print one JSON object for the result, and one for each step after it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let sql = if args.sql == "-" { read_text("-".as_ref())? } else { args.sql };
    args.target.run(async |client| {
        let mut subscription = client.subscribe(args.flags.bind(&sql));
        if let Some(token) = args.after {
            subscription = subscription.after(token);
        }
        if args.incremental {
            subscription = subscription.incremental();
        }
        let (mut started, mut last_cause) = (false, None);
        let watching = async {
            loop {
                match subscription.next().await? {
                    Update::Interrupted(cause) if !started => return Err(cause.into()),
                    Update::Interrupted(cause) => {
                        let cause = cause.to_string();
                        if last_cause.replace(cause.clone()) != Some(cause.clone()) {
                            crate::terminal::remark(format!("reconnecting: {cause}"));
                        }
                        continue;
                    }
                    update if args.json => print_json(update, subscription.token())?,
                    update => print_text(update, started)?,
                }
                (started, last_cause) = (true, None);
            }
        };
        let limit = args.flags.timeout.unwrap_or(std::time::Duration::MAX);
        let outcome = tokio::time::timeout(limit, watching).await;
        outcome.unwrap_or_else(|_| {
            anyhow::ensure!(started, "the time ran out before the node sent a result");
            anyhow::ensure!(subscription.is_connected(), "the time ran out while reconnecting");
            Ok(())
        })
    })
}

fn print_text(update: Update, started: bool) -> io::Result<()> {
    let mut out = io::BufWriter::new(io::stdout());
    match update {
        Update::Reset { columns, rows } => {
            if started {
                writeln!(io::stdout(), "\nstarting over:")?;
            }
            Printer::new(&mut out, Format::Table, &columns)?
                .finish(rows.into_iter().map(|row| row.1))?;
        }
        Update::Changes(changes) => {
            writeln!(out)?;
            for Change { kind, cells, .. } in changes {
                let sign = match kind {
                    ChangeKind::Insert => '+',
                    ChangeKind::Update => '~',
                    ChangeKind::Delete => '-',
                };
                writeln!(
                    out,
                    "{sign} {}",
                    cells.iter().map(printable).collect::<Vec<_>>().join("  ")
                )?;
            }
        }
        Update::Interrupted(_) => {}
    }
    out.flush()
}

fn print_json(update: Update, token: Option<&str>) -> io::Result<()> {
    #[derive(serde::Serialize)]
    struct Reset<'a, R> {
        columns: Vec<String>,
        rows: R,
        token: Option<&'a str>,
    }
    #[derive(serde::Serialize)]
    struct Changes<'a, C> {
        changes: Vec<C>,
        token: Option<&'a str>,
    }
    let mut line = match update {
        Update::Reset { columns, rows } => serde_json::to_vec(&Reset { columns, rows, token }),
        Update::Changes(changes) => {
            let changes = changes.into_iter().map(|it| (it.kind, it.row, it.cells)).collect();
            serde_json::to_vec(&Changes { changes, token })
        }
        Update::Interrupted(_) => return Ok(()),
    }?;
    line.push(b'\n');
    io::stdout().write_all(&line)
}
