//! The verbs, and the socket that carries them to the supervisor: one JSON request, one JSON reply.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    net::Shutdown,
    os::{
        fd::AsRawFd,
        unix::{
            fs::PermissionsExt,
            net::{UnixListener, UnixStream},
        },
    },
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use meshrow_net::shaping::{Bottleneck, Cut, LinksFile, REFRESH};
use serde::{Deserialize, Serialize};

use crate::{
    LinkSettings, Node,
    files::{Files, if_present},
    network, split_names, startup,
    supervisor::{GRACE, Roster, Supervisor},
};

const SOCKET: &str = "control.sock";
const MAX_REQUEST: u64 = 1 << 20;

/// Names are comma lists of nodes or regions. `wait` is how long to wait for started nodes to answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Verb {
    List,
    Cut(Cut),
    Bottleneck(Bottleneck),
    Heal,
    Links(LinkSettings),
    Skew {
        names: String,
        offset_ms: i64,
    },
    Kill(String),
    Stop(String),
    Pause(String),
    Resume(String),
    Start {
        names: String,
        wait: Duration,
    },
    /// Without a `wait`, the nodes stay stopped.
    Wipe {
        names: String,
        wait: Option<Duration>,
    },
    Add {
        count: usize,
        region: Option<String>,
        wait: Duration,
    },
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// The nodes that the verb named or added, as they are after it.
    pub nodes: Vec<Node>,
    /// Started nodes that do not answer yet, by name, each with its reason.
    pub waiting: BTreeMap<String, String>,
    /// How many of the nodes that it stopped exited with 0.
    pub clean_stops: usize,
}

pub(crate) fn ask(files: &Files, verb: &Verb) -> Result<Outcome> {
    let mut stream = at_socket(files, |path| UnixStream::connect(path)).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => {
            anyhow!("no fleet is running in {}; start one with `meshrow fleet up`, or give its --dir", files.dir.display())
        }
        _ => anyhow!("cannot reach the fleet in {}: {error}", files.dir.display()),
    })?;
    let mut exchange = || -> Result<Result<Outcome, String>> {
        stream.write_all(&serde_json::to_vec(verb)?)?;
        stream.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_str(&io::read_to_string(&stream)?)?)
    };
    exchange().context("the fleet stopped before it replied")?.map_err(anyhow::Error::msg)
}

/// Answers requests on background threads until the supervisor shuts down.
pub(crate) fn serve(supervisor: &Arc<Supervisor>) -> Result<()> {
    let listen = |path: &str| {
        if_present(fs::remove_file(path))?;
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(0o600)).map(|()| listener)
    };
    let files = &supervisor.files;
    let listener = at_socket(files, listen)
        .with_context(|| format!("cannot listen in {}", files.dir.display()))?;
    let supervisor = supervisor.clone();
    thread::spawn(move || {
        for stream in listener.incoming().flatten().take_while(|_| !supervisor.is_shut_down()) {
            let supervisor = supervisor.clone();
            thread::spawn(move || answer(&supervisor, stream));
        }
    });
    Ok(())
}

/// Wakes the listening thread so that it ends, and removes the socket.
pub(crate) fn close(files: &Files) {
    let _ = at_socket(files, |path| UnixStream::connect(path).and(fs::remove_file(path)));
}

/// A socket's path may have only 107 bytes, so it is reached through a descriptor of its directory.
fn at_socket<T>(files: &Files, work: impl FnOnce(&str) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(&files.dir)?;
    work(&format!("/proc/self/fd/{}/{SOCKET}", dir.as_raw_fd()))
}

fn answer(supervisor: &Supervisor, mut stream: UnixStream) -> io::Result<()> {
    let request = io::read_to_string((&stream).take(MAX_REQUEST))?;
    let outcome = serde_json::from_str(&request)
        .context("the running fleet does not understand this request")
        .and_then(|verb| carry_out(supervisor, verb));
    stream.write_all(&serde_json::to_vec(&outcome.map_err(|error| format!("{error:#}")))?)
}

fn carry_out(supervisor: &Supervisor, verb: Verb) -> Result<Outcome> {
    let select =
        |names: &str| supervisor.with(|roster| roster.layout().select(&split_names(names)));
    let act = |names: &str, action: &dyn Fn(&mut Roster, &[usize]) -> Result<()>| {
        let indices = select(names)?;
        supervisor.change(|roster| action(roster, &indices)).map(|()| indices)
    };
    let clean_stops = std::cell::Cell::new(0);
    let end = |names: &str, grace| {
        act(names, &|roster, indices| {
            clean_stops.set(roster.end(indices, grace));
            Ok(())
        })
    };
    let (indices, wait) = match verb {
        Verb::List => (supervisor.with(|roster| Ok(roster.all()))?, None),
        Verb::Cut(cut) => (add_cut(supervisor, cut)?, None),
        Verb::Bottleneck(link) => (add_bottleneck(supervisor, link)?, None),
        Verb::Heal => {
            shape(supervisor, |links| (links.cuts, links.bottlenecks) = Default::default())?;
            (Vec::new(), None)
        }
        Verb::Links(settings) => {
            (shape(supervisor, |links| settings.apply(links)).map(|()| Vec::new())?, None)
        }
        Verb::Skew { names, offset_ms } => (skew(supervisor, select(&names)?, offset_ms)?, None),
        Verb::Kill(names) => (end(&names, None)?, None),
        Verb::Stop(names) => (end(&names, Some(GRACE))?, None),
        Verb::Pause(names) => {
            (act(&names, &|roster, indices| roster.set_paused(indices, true))?, None)
        }
        Verb::Resume(names) => {
            (act(&names, &|roster, indices| roster.set_paused(indices, false))?, None)
        }
        Verb::Start { names, wait } => (select(&names)?, Some(wait)),
        Verb::Wipe { names, wait } => {
            let wipe = |roster: &mut Roster, indices: &[usize]| {
                roster.end(indices, None);
                roster.nodes(indices).iter().try_for_each(|node| supervisor.files.empty(&node.name))
            };
            (act(&names, &wipe)?, wait)
        }
        Verb::Add { count, region, wait } => {
            ensure!(count > 0, "the number of nodes to add must be at least 1");
            (supervisor.change(|roster| roster.grow(count, region.as_deref()))?, Some(wait))
        }
    };
    let waiting = wait
        .map(|wait| startup::start(supervisor, &indices, wait))
        .transpose()?
        .unwrap_or_default();
    supervisor.with(|roster| {
        let waiting =
            waiting.into_iter().map(|(index, reason)| (roster.node(index).name, reason)).collect();
        Ok(Outcome { nodes: roster.nodes(&indices), waiting, clean_stops: clean_stops.get() })
    })
}

fn add_cut(supervisor: &Supervisor, cut: Cut) -> Result<Vec<usize>> {
    let named = supervisor.with(|roster| {
        let (layout, one_side) = (roster.layout(), cut.from.is_empty() || cut.to.is_empty());
        let named = layout.select(&[&cut.from[..], &cut.to].concat())?;
        if one_side {
            ensure!(
                named.len() < layout.seats.len(),
                "that names every node, so there is nothing to cut them from"
            );
        } else {
            let apart =
                layout.select(&cut.from)?.len() + layout.select(&cut.to)?.len() == named.len();
            ensure!(apart, "a node cannot be on both sides of a partition");
        }
        Ok(named)
    })?;
    shape(supervisor, |links| {
        links.cuts.retain(|other| *other != cut);
        links.cuts.push(cut);
    })?;
    Ok(named)
}

fn add_bottleneck(supervisor: &Supervisor, link: Bottleneck) -> Result<Vec<usize>> {
    let named = supervisor.with(|roster| roster.layout().select(std::slice::from_ref(&link.at)))?;
    // Each has its queue by its place in the list, so the others keep theirs.
    shape(supervisor, |links| match links.bottlenecks.iter_mut().find(|it| it.at == link.at) {
        Some(earlier) => *earlier = link,
        None => links.bottlenecks.push(link),
    })?;
    Ok(named)
}

fn skew(supervisor: &Supervisor, indices: Vec<usize>, offset_ms: i64) -> Result<Vec<usize>> {
    let nodes = supervisor.with(|roster| Ok(roster.nodes(&indices)))?;
    shape(supervisor, |links| {
        links.clock_offset_ms.extend(nodes.into_iter().map(|node| (node.name, offset_ms)));
        links.clock_offset_ms.retain(|_, offset| *offset != 0);
    })?;
    Ok(indices)
}

/// Edits the links file, and returns once no node can act on its old contents.
fn shape(supervisor: &Supervisor, change: impl FnOnce(&mut LinksFile)) -> Result<()> {
    supervisor.with(|_| network::edit(&supervisor.files, change))?;
    thread::sleep(REFRESH);
    Ok(())
}
