//! The `meshrow` command. Each subcommand lives in a module with an `Args` type and a `run`.

mod activity;
mod backup;
mod bench;
mod cell;
mod changes;
mod child;
mod choose;
mod compact;
mod completions;
mod destination;
mod dump;
mod except;
mod exec;
mod fleet;
mod follow;
mod history;
mod import;
mod lease;
mod lock;
mod member;
mod node;
mod output;
mod query;
mod schema;
mod status;
mod stranded;
mod target;
mod template;
mod terminal;
mod trouble;
mod undo;
mod variables;
mod verify;
mod wait;
mod watch;

use std::process::ExitCode;

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use meshrow_node::StoppedLast;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a node
    Node(node::Args),
    /// Found a fleet in an empty directory, once
    Init(node::InitArgs),
    /// Run a stand-in fleet on this machine, and break it
    Fleet(fleet::Args),
    /// Run a read-only statement and print its rows
    Query(query::Args),
    /// Show a query's result, and then its changes as they happen
    Watch(watch::Args),
    /// Keep files current from templates with queries, and reload their programs
    Template(template::Args),
    /// Run statements as one transaction, or DDL as one schema change
    Exec(exec::Args),
    /// Print a new idempotency key, which carries its time
    Key,
    /// Wait until the fleet's members can read a write
    Wait(wait::Args),
    /// Keep rows in the fleet only while a command runs
    Lease(lease::Args),
    /// Run a command while holding a lock that no other in the fleet holds
    Lock(lock::Args),
    /// List recent transactions: who changed what, and when
    History(history::Args),
    /// Take a transaction back, and keep what others have written since
    Undo(undo::Args),
    /// Print every transaction as a node applies it
    Changes(changes::Args),
    /// Show the schema, or make it match a file
    Schema(schema::Args),
    /// Show a node's state
    Status(status::Args),
    /// List a node's queries, streams and sessions, or cancel one
    Activity(activity::Args),
    /// Scan every node's contents and name any that differ
    Verify(verify::Args),
    /// Settle a table whose rows differ between nodes, by choosing one node's
    Choose(choose::Args),
    /// List the members, or remove one from the fleet
    Member(member::Args),
    /// Pause, resume or rewind a follower
    Follow(follow::Args),
    /// List, replay or discard writes that the fleet can no longer merge
    Stranded(stranded::Args),
    /// Save a node's tables to one file, while it runs
    Backup(backup::Args),
    /// Write the tables as SQL, for SQLite, PostgreSQL or `import`
    Dump(dump::Args),
    /// Give back the space of deleted rows in a node's file, while it runs
    Compact(compact::Args),
    /// Put a backup in an empty directory
    Restore(node::RestoreArgs),
    /// Copy the tables of a SQLite file or dump into the fleet
    Import(import::Args),
    /// Print a completion script for a shell
    Completions(completions::Args),
    /// Drive the Larkspan workload against a fleet, check the answers and measure
    Bench(Box<bench::Args>),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Node(args) => node::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Query(args) => terminal::while_read(query::run(args)),
        Command::Watch(args) => terminal::while_read(watch::run(args)),
        Command::Template(args) => template::run(args),
        Command::Exec(args) => exec::run(args),
        Command::Key => Ok(terminal::say(meshrow_client::new_key())?),
        Command::Wait(args) => wait::run(args),
        Command::Lease(args) => lease::run(args),
        Command::Lock(args) => lock::run(args),
        Command::History(args) => history::run(args),
        Command::Undo(args) => undo::run(args),
        Command::Changes(args) => terminal::while_read(changes::run(args)),
        Command::Schema(args) => schema::run(args),
        Command::Status(args) => status::run(args),
        Command::Activity(args) => activity::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Choose(args) => choose::run(args),
        Command::Member(args) => member::run(args),
        Command::Follow(args) => follow::run(args),
        Command::Stranded(args) => stranded::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Dump(args) => dump::run(args),
        Command::Compact(args) => compact::run(args),
        Command::Restore(args) => node::restore(args),
        Command::Import(args) => import::run(args),
        Command::Completions(args) => completions::run(args),
        Command::Init(args) => node::init(args),
        Command::Bench(args) => bench::run(*args),
    }
}

/// Only a command's own `file` may be `-`. Any other path would be taken for a name.
fn refuse_dashes(matches: &ArgMatches) -> anyhow::Result<()> {
    for id in matches.ids().map(clap::Id::as_str).filter(|id| *id != "file") {
        let path = matches.try_get_one::<std::path::PathBuf>(id).ok().flatten();
        anyhow::ensure!(
            !path.is_some_and(|path| target::is_standard_stream(path)),
            "--{} needs a path, and cannot use a standard stream. For a path named -, write ./-",
            id.replace('_', "-")
        );
    }
    matches.subcommand().map_or(Ok(()), |(_, inner)| refuse_dashes(inner))
}

/// SQLite's `'localtime'` and `'utc'` follow the process's zone, and all nodes must give one answer.
#[allow(unsafe_code)]
fn keep_to_utc() {
    let _ = std::env::var_os("TZ").map(|zone| child::USERS_ZONE.set(zone));
    // SAFETY: no other thread has been started yet.
    unsafe { std::env::set_var("TZ", "UTC0") };
}

fn main() -> ExitCode {
    if std::env::args_os().next().is_some_and(|name| name == child::guard::NAME) {
        return child::guard::main();
    }
    keep_to_utc();
    meshrow_store::configure();
    let mut program = Cli::command();
    let matches = program.get_matches_mut();
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let outcome =
        variables::refuse_misspelt(&program, matches.subcommand_name().unwrap_or_default())
            .and_then(|()| refuse_dashes(&matches))
            .and_then(|()| run(cli.command));
    let is_heard = meshrow_node::log_queue::flush();
    let (remark, status) = match outcome {
        Ok(()) => return ExitCode::SUCCESS,
        Err(end) if end.is::<StoppedLast>() => (end.to_string(), StoppedLast::EXIT_STATUS.into()),
        Err(error) => (format!("error: {error:#}"), ExitCode::FAILURE),
    };
    // If standard error is not being read, writing to it would keep the process alive.
    if is_heard {
        terminal::remark(remark);
    }
    status
}
