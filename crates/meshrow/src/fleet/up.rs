//! `meshrow fleet up`: the supervisor, in the foreground.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result};
use meshrow_fleet::{Cores, Fleet, Manifest, Node, Options};
use tokio::signal::unix::{SignalKind, signal};

use super::{DEFAULT_DIR, LinkFlags, report};

/// A larger fleet's table would push the commands to try off the screen.
const MOST_NODES_SHOWN: usize = 12;

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// How many read-only followers, named f0, f1 and so on [default: 0]
    #[arg(long, value_name = "N")]
    followers: Option<usize>,
    /// How many regions to deal them out over [default: one for each node, up to 60]
    #[arg(long, value_name = "R")]
    regions: Option<usize>,
    /// Node i takes three ports from FIRST + 3i, HTTP first; 0 picks free ports [default: 7480]
    #[arg(long, value_name = "FIRST")]
    port: Option<u16>,
    /// Keep the regions' delays, but do not tell the nodes their regions
    #[arg(long)]
    unlabelled: bool,
    /// Pin the nodes to these cores in turn, such as 0-1,2-3,4-5
    #[arg(long, value_name = "CORES", value_delimiter = ',')]
    pin: Vec<Cores>,
    #[command(flatten)]
    links: LinkFlags,
    /// Flags for every `meshrow node`, such as `-- --strict`
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_args: Vec<String>,
}

pub fn run(dir: PathBuf, args: Args) -> Result<()> {
    let Args { nodes, followers, regions, port, unlabelled, pin, links, node_args } = args;
    let binary = std::env::current_exe().context("cannot find this program's own path")?;
    let (links, notify) = (links.settings(), |line: &str| drop(writeln!(io::stderr(), "{line}")));
    let options = Options {
        nodes,
        followers,
        regions,
        port,
        unlabelled,
        pin,
        links,
        node_args,
        notify,
        ..Options::new(binary, &dir)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let fleet = Arc::new(Fleet::prepare(options)?);
        let result = tokio::select! {
            result = serve(fleet.clone(), &dir) => result,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        fleet.shut_down();
        result.map(|()| {
            notify(&format!("The fleet has stopped. Its data stays in {}.", dir.display()))
        })
    })
}

/// Returns only if the fleet fails to come up.
async fn serve(fleet: Arc<Fleet>, dir: &Path) -> Result<()> {
    let started = Instant::now();
    let bring_up = move || fleet.bring_up().and_then(|()| fleet.manifest());
    let Manifest { nodes, followers } = tokio::task::spawn_blocking(bring_up).await??;
    let all =
        nodes.iter().map(|node| (node, "")).chain(followers.iter().map(|it| (it, "follower")));
    let table = report::table(all.take(MOST_NODES_SHOWN));
    let more = match (nodes.len() + followers.len()).saturating_sub(MOST_NODES_SHOWN) {
        0 => String::new(),
        more => format!("and {more} more in {}\n", dir.join("fleet.json").display()),
    };
    let (seconds, tips) = (started.elapsed().as_secs_f64(), commands_to_try(&nodes, dir));
    // A closed output is no reason to stop the fleet.
    let _ = writeln!(
        io::stdout(),
        "The fleet is up ({seconds:.1} s).\n\n{table}{more}\n{tips}\nCtrl-C stops the fleet."
    );
    std::future::pending().await
}

fn commands_to_try(nodes: &[Node], dir: &Path) -> String {
    let (first, last) = (&nodes[0], &nodes[nodes.len() - 1]);
    let program = shell_word(&std::env::args_os().next().unwrap_or_default().to_string_lossy());
    let dir_flag = if dir == Path::new(DEFAULT_DIR) {
        String::new()
    } else {
        format!(" --dir {}", shell_word(&dir.to_string_lossy()))
    };
    let (write, read, pg, name) = (&first.http, &last.http, &last.pg, &last.name);
    let mut text = format!(
        "In another terminal, write on one node and read on another:\n\n  \
         {program} exec --url {write} \"CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT)\"\n  \
         {program} exec --url {write} \"INSERT INTO notes VALUES ('a', 'hello')\"\n  \
         {program} query --url {read} \"SELECT * FROM notes\"\n\n\
         PostgreSQL clients such as psql reach {name} at {pg}\n\n\
         Then break things:\n\n"
    );
    let mut verbs = vec![format!("kill {name}"), format!("start {name}"), "list".into()];
    if nodes.len() > 1 {
        verbs.splice(..0, [format!("partition {name}"), "heal".into()]);
    }
    text.extend(verbs.iter().map(|verb| format!("  {program} fleet {verb}{dir_flag}\n")));
    text
}

fn shell_word(text: &str) -> String {
    let plain = text.chars().all(|c| c.is_alphanumeric() || "/._-+".contains(c));
    if plain { text.into() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
