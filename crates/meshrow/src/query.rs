//! `meshrow query`

use anyhow::Context;
use meshrow_client::{Level, QueryOptions};

use crate::output::{Format, Printer};
use crate::target::{StatementFlags, Target, read_text};

#[derive(clap::Args)]
pub struct Args {
    /// One read-only statement, or - for standard input
    sql: String,
    #[command(flatten)]
    flags: StatementFlags,
    /// First wait until this node holds the write that printed this token
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// With `linearizable`, first wait until this node holds every acknowledged write to such tables
    #[arg(long, default_value = "local")]
    level: Level,
    /// Also print a token for what it read, on standard error
    #[arg(long)]
    print_token: bool,
    /// How to print the rows
    #[arg(long, short, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let sql = if args.sql == "-" { read_text("-".as_ref())? } else { args.sql };
    let options =
        QueryOptions { after: args.after, timeout: args.flags.timeout, level: args.level };
    args.target.run(async |client| {
        let mut rows = client.query_with(args.flags.bind(&sql), &options).await?;
        let out = std::io::BufWriter::new(std::io::stdout().lock());
        let mut printer = Printer::new(out, args.format, rows.columns())?;
        while let Some(row) = rows.next().await? {
            printer.exact_row(row, rows.text_bytes())?;
        }
        printer.finish([])?;
        if args.print_token {
            let token =
                rows.token().context("the node has no token while its storage has failed")?;
            crate::terminal::remark(token);
        }
        Ok(())
    })
}
