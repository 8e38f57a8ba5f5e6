//! `meshrow exec`

use std::path::PathBuf;

use anyhow::{anyhow, bail, ensure};
use meshrow_client::api::words::count;
use meshrow_client::{Code, Error, WriteOptions, WriteReply};
use meshrow_schema::lexer::{self, Token, tokenize};

use crate::output::{Format, Printer, print_json};
use crate::target::{StatementFlags, Target, read_text};
use crate::terminal::{remark, say};

#[derive(clap::Args)]
pub struct Args {
    /// Statements to run as one transaction, or DDL to run as one schema change
    #[arg(required_unless_present = "file")]
    sql: Vec<String>,
    /// Read the statements from a file, or - for standard input
    #[arg(long, conflicts_with = "sql")]
    file: Option<PathBuf>,
    #[command(flatten)]
    flags: StatementFlags,
    /// Write nothing unless each statement changes this many rows, as in 1 or 1,any,0
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', value_parser = parse_count)]
    expect_rows: Vec<Count>,
    /// Wait until two other peers have saved the write
    #[arg(long)]
    strict: bool,
    /// Strict, with one of those peers in another region
    #[arg(long)]
    other_region: bool,
    /// Wait for the write with this token; no node then shows this write before that one
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Make it safe to run this command again: on the same node, or for DDL on any. `meshrow key` makes one
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// How to print the outcome; json gives the node's whole reply, with the token
    #[arg(long, short, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

/// The rows that one statement must change, if that matters.
#[derive(Clone, Copy)]
struct Count(Option<u64>);

fn parse_count(text: &str) -> Result<Count, &'static str> {
    match text.trim() {
        "any" => Ok(Count(None)),
        number => number.parse().map(|it| Count(Some(it))).map_err(|_| "give a number or `any`"),
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let texts = match &args.file {
        Some(path) => vec![read_text(path)?],
        None if args.sql == ["-"] => vec![read_text("-".as_ref())?],
        None => args.sql.clone(),
    };
    let texts: Vec<_> = texts.iter().map(|text| lexer::with_line_feeds(text)).collect();
    let script = Script::split(&texts)?;
    ensure!(!script.statements.is_empty(), "there is no statement to run");
    ensure!(
        !script.has_ddl || !script.statements.iter().any(|it| tokenize(it)[0].is("INSERT")),
        "nothing was run: one call cannot both change the schema and write rows. To load a dump, \
         use `meshrow import`"
    );
    if args.flags.has_params() && (script.statements.len() > 1 || script.has_ddl) {
        bail!("parameters need exactly one statement, and a schema change takes none");
    }
    if !args.expect_rows.is_empty() {
        ensure!(!script.has_ddl, "nothing was run: a schema change takes no --expect-rows");
        ensure!(
            args.expect_rows.len() == script.statements.len(),
            "nothing was run: --expect-rows needs a number or `any` for each of the {}",
            count(script.statements.len() as u64, "statement")
        );
    }
    let mut options = WriteOptions {
        after: args.after.clone(),
        strict: (args.strict || args.other_region).then_some(true),
        other_region: args.other_region,
        idempotency_key: args.idempotency_key.clone(),
        timeout: args.flags.timeout,
    };
    args.target.run(async |client| {
        let reply = if script.has_ddl {
            client.migrate_as_write(&script.statements, &options).await
        } else {
            let mut bound = Vec::from_iter(script.statements.iter().map(|it| args.flags.bind(it)));
            for (statement, Count(rows)) in bound.iter_mut().zip(&args.expect_rows) {
                statement.expect_rows = *rows;
            }
            client.execute_keyed(&bound, &mut options).await
        };
        let reply = reply.map_err(|it| explain(it, options.idempotency_key.as_deref()))?;
        report(reply, script.has_ddl, args.format)
    })
}

struct Script<'a> {
    statements: Vec<&'a str>,
    has_ddl: bool,
}

impl<'a> Script<'a> {
    fn split(texts: &'a [String]) -> anyhow::Result<Self> {
        let tokens: Vec<_> = texts.iter().map(|text| tokenize(text)).collect();
        let mut pieces: Vec<(&[Token], &str)> = Vec::new();
        for (text, tokens) in texts.iter().zip(&tokens) {
            let piece = |it: &[Token]| &text[it[0].offset..it[it.len() - 1].end()];
            pieces.extend(lexer::statements(tokens).map(|tokens| (tokens, piece(tokens))));
        }
        // The whole script is one transaction anyway.
        let inner = match &pieces[..] {
            [(first, _), inner @ .., (last, _)]
                if first[0].is("BEGIN") && last[0].is_any(&["COMMIT", "END"]) =>
            {
                check_bare(first)?;
                check_bare(last)?;
                inner
            }
            all => all,
        };
        Ok(Self {
            statements: inner.iter().map(|(_, sql)| *sql).collect(),
            has_ddl: inner.iter().any(|(it, _)| it[0].is_any(&["CREATE", "ALTER", "DROP"])),
        })
    }
}

/// `BEGIN` and `COMMIT` are not sent, so they must have no words that ask for anything.
fn check_bare(tokens: &[Token]) -> anyhow::Result<()> {
    let idle = ["TRANSACTION", "WORK", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"];
    let Some(word) = tokens[1..].iter().find(|it| !it.is_any(&idle)) else { return Ok(()) };
    let (verb, word) = (tokens[0].text, word.text);
    bail!("nothing was run: {verb} takes no options here, so it needs a semicolon before {word:?}")
}

/// Says whether the write is there, where the node's words may not.
fn explain(error: Error, key: Option<&str>) -> anyhow::Error {
    match &error {
        Error::Node { error: refusal, .. } if refusal.code == Code::Unconfirmed => {
            anyhow!("{error}\ntoken {}", refusal.token.as_deref().unwrap_or_default())
        }
        _ if error.may_have_committed() => {
            let advice = key.map_or("Check before you repeat it".into(), |key| {
                format!("To repeat it safely, use --idempotency-key {key}")
            });
            anyhow!("{error}\nIt may have been committed all the same. {advice}")
        }
        _ => error.into(),
    }
}

fn report(reply: WriteReply, is_ddl: bool, format: Format) -> anyhow::Result<()> {
    if format == Format::Json {
        return print_json(&reply);
    }
    let changed = count(reply.results.iter().map(|result| result.rows_affected).sum(), "row");
    reply.notes.iter().for_each(|note| remark(format!("note: {note}")));
    let mut returned_rows = false;
    for result in reply.results {
        if let Some(rows) = result.rows {
            Printer::stdout(format, &result.columns)?.finish(rows)?;
            returned_rows = true;
        }
    }
    let outcome = if is_ddl { "schema change done".to_owned() } else { changed + " changed" };
    let summary = format!("{outcome}, token {}", reply.token);
    // Rows that a program may read stay alone on standard output.
    match returned_rows || format.is_csv() {
        true => remark(summary),
        false => say(summary)?,
    }
    Ok(())
}
