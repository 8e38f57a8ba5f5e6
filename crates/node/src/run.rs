//! Founding a fleet, and a node's life from start to shutdown.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meshrow_core::control::MemberInfo;
use meshrow_core::ids::Address;
use meshrow_disk::follow::{Following, Settings};
use meshrow_disk::{Directory, Disk};
use meshrow_net::{Links, Transport};
use rustix::process::Signal;
use tokio::net::TcpListener;
use tokio::runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinHandle;

use crate::clock::Clock;
use crate::follower::{self, Follow, Follower};
use crate::gate::Gate;
use crate::host::{Host, Input, Link};
use crate::node::Part;
use crate::threads::ClientThreads;
use crate::{Config, Node, http, listen, prompt, secret, seeds, vitals};

/// Founds a fleet in an empty directory, whose node is then its only member.
pub fn init(config: &Config) -> Result<()> {
    let directory = Directory::lock(&config.dir)?;
    ensure!(
        directory.is_empty()?,
        "{} already belongs to a fleet: start it with `meshrow node`",
        config.dir.display()
    );
    let member_info =
        member_info(config, config.advertise.unwrap_or(config.peer.into()), config.http);
    found(config, &directory, member_info, &Clock::new(None))
}

/// Founds a new fleet with the tables that the directory holds.
pub fn init_from_existing(config: &Config) -> Result<()> {
    let member_info =
        member_info(config, config.advertise.unwrap_or(config.peer.into()), config.http);
    let directory = Directory::lock(&config.dir)?;
    directory.found_from_existing(member_info, Clock::new(None).wall())?;
    secret::provide(config)?;
    tracing::info!(dir = %config.dir.display(), "founded a new fleet from the existing tables");
    Ok(())
}

/// Puts a backup in an empty directory.
pub fn restore(config: &Config, backup: &Path) -> Result<()> {
    Directory::lock(&config.dir)?.restore(backup)?;
    tracing::info!(dir = %config.dir.display(), "restored the backup");
    Ok(())
}

/// Runs a node until SIGTERM or SIGINT. `postgres` gives the task that serves that port, if it is open.
pub fn run<F: Future<Output = ()> + Send + 'static>(
    config: Config,
    postgres: fn(Node, TcpListener) -> Result<F>,
) -> Result<()> {
    meshrow_store::budget::set_memory(config.memory);
    meshrow_store::budget::keep_tidy()?;
    meshrow_store::prepare_restart()?;
    let clients = Arc::new(ClientThreads::start(config.client_threads)?);
    let engine = runtime::Builder::new_current_thread().enable_all().build()?;
    // Other nodes wait for what this thread forwards.
    prompt::set(true);
    let outcome = match config.follow.clone() {
        Some(settings) => engine.block_on(follow(config, &settings, &clients, postgres)),
        None => engine.block_on(live(config, &clients, postgres)),
    };
    // They end with the process. A connection keeps timers of the threads that it has left, and would panic
    // if it ran after one of those had stopped.
    std::mem::forget(clients);
    // A DNS lookup is not worth waiting for.
    engine.shutdown_background();
    outcome
}

async fn live<F: Future<Output = ()> + Send + 'static>(
    config: Config,
    clients: &Arc<ClientThreads>,
    postgres: fn(Node, TcpListener) -> Result<F>,
) -> Result<()> {
    let interrupted = interruption()?;
    let hang_ups = signal(SignalKind::hangup())?;
    let mut directory = Directory::lock(&config.dir)?;
    meshrow_store::keep_temporary_files_in(&directory.scratch())?;
    // Only a node that knows nothing of any fleet founds one.
    let founding_secret = match secret::invent(&config)? {
        Some(secret) if config.seeds.is_empty() && directory.is_empty()? => Some(secret),
        _ => None,
    };
    let links = config.links.as_ref().map(|path| Links::open(path, &config.name, &config.region));
    let links = links.transpose()?;
    let clock = Clock::new(links.clone());
    let (transport, frames) = Transport::bind(meshrow_net::Config {
        listen: config.peer,
        advertise: config.advertise,
        name: config.name.clone(),
        region: config.region.clone(),
        secrets: founding_secret.as_deref().map_or_else(|| secret::load(&config), secret::parse)?,
        key: secret::own_key(&config)?,
        links,
    })
    .await?;
    let (listener, pg_listener) = open_ports(&config, clients)?;
    let member_info = member_info(&config, transport.advertised(), listener.local_addr()?);
    directory.assign_to(member_info.clone());
    if let Some(secret) = founding_secret {
        secret::keep(&config, &secret)?;
        found(&config, &directory, member_info.clone(), &clock)?;
    }
    let pg =
        pg_listener.as_ref().map(TcpListener::local_addr).transpose()?.map(|it| it.to_string());
    tracing::info!(name = member_info.name, http = member_info.http, pg, peer = %member_info.address, "listening");

    let (link, inputs) = Link::channel();
    let member = directory.member();
    let disk = start_disk(&config, directory, clock.clone(), link.clone())?;
    let node = Node::new(
        config.clone(),
        disk.clone(),
        link.clone(),
        Part::Member(transport.clone()),
        clients.clone(),
    );
    tokio::spawn(vitals::take_pulse(link.clone()));
    tokio::spawn(seeds::follow(config.seeds, move |seeds| link.send(Input::Seeds(seeds))));
    clients.first.spawn(node.clone().tend_leases());
    clients.first.spawn(node.clone().tell_troubles());
    tokio::spawn(node.clone().follow_members());
    tokio::spawn(node.clone().settle_votes());
    tokio::spawn(node.clone().renew_schema());
    let ports = serve(&node, clients, (listener, pg_listener), hang_ups, postgres);
    let ports = ports.inspect_err(|_| drop(disk.stop()))?;
    let shutdown = async {
        interrupted.await;
        // A second signal is for an operator who will not wait.
        let hurried = interruption()?;
        meshrow_store::allow_restart(false);
        node.change_gate(Gate::stop);
        for port in ports {
            node.announce_stop_during(port).await?;
        }
        node.hand_over(hurried).await
    };
    let outcome = tokio::select! {
        Err(error) = Host::new(node.clone(), transport, (member, member_info), clock).run(frames, inputs) => Err(error).context("the engine has no timer"),
        outcome = shutdown => outcome,
    };
    disk.stop().context("the data directory could not be synced, and is left as by a crash")?;
    tracing::info!("stopped");
    outcome
}

/// A follower's life, which has no engine and no peers.
async fn follow<F: Future<Output = ()> + Send + 'static>(
    config: Config,
    settings: &Follow,
    clients: &Arc<ClientThreads>,
    postgres: fn(Node, TcpListener) -> Result<F>,
) -> Result<()> {
    let (interrupted, hang_ups) = (interruption()?, signal(SignalKind::hangup())?);
    let directory = Directory::lock_for_follower(&config.dir)?;
    meshrow_store::keep_temporary_files_in(&directory.scratch())?;
    let (listener, pg_listener) = open_ports(&config, clients)?;
    let pg =
        pg_listener.as_ref().map(TcpListener::local_addr).transpose()?.map(|it| it.to_string());
    let scheme = if config.access.tls().is_some() { "https" } else { "http" };
    tracing::info!(
        name = config.name,
        http = format!("{scheme}://{}", listener.local_addr()?),
        pg,
        "listening"
    );

    meshrow_store::set_direct_apply(config.direct_apply);
    let history = meshrow_history::Bounds { bytes: 0, ..config.history };
    let (upstreams, delay) = (settings.upstreams.len(), settings.delay);
    let lag = Arc::new(follower::Lag::new(delay));
    let meter = lag.clone();
    let (disk, following) = Following::start(
        directory,
        meshrow_disk::Options { history, ..Default::default() },
        Settings { upstreams, delay, trusts_disk: config.trust_disk },
        Box::new(move |times| meter.record(times)),
    )?;
    let follower = Arc::new(Follower::new(following, settings, lag)?);
    // Whatever asks the engine is told that there is none.
    let (engine, _) = Link::channel();
    let node = Node::new(
        config,
        disk.clone(),
        engine.clone(),
        Part::Follower(follower.clone()),
        clients.clone(),
    );
    node.change_gate(|gate| gate.follow(false));
    let link = follower::Link::new(node.clone(), follower.clone());
    tokio::spawn(vitals::take_pulse(engine));
    let ports = serve(&node, clients, (listener, pg_listener), hang_ups, postgres);
    let ports = ports.inspect_err(|_| drop(disk.stop()))?;
    let shutdown = async {
        interrupted.await;
        meshrow_store::allow_restart(false);
        node.change_gate(Gate::stop);
        futures_util::future::try_join_all(ports).await
    };
    let outcome = tokio::select! {
        never = link.run() => match never {},
        never = node.mind_copy(&follower) => match never {},
        outcome = shutdown => outcome,
    };
    disk.stop().context("the data directory could not be synced, and is left as by a crash")?;
    tracing::info!("stopped");
    Ok(outcome.map(drop)?)
}

/// For HTTP, and for PostgreSQL if that is on.
fn open_ports(
    config: &Config,
    clients: &ClientThreads,
) -> Result<(TcpListener, Option<TcpListener>)> {
    let listener = listen::for_clients(config.http, &clients.first)
        .with_context(|| format!("cannot listen for HTTP on {}", config.http))?;
    let pg_listener = config.pg.map(|address| {
        listen::for_clients(address, &clients.first)
            .with_context(|| format!("cannot listen for PostgreSQL clients on {address}"))
    });
    Ok((listener, pg_listener.transpose()?))
}

/// Starts what members and followers both do for clients. Gives the tasks of the ports.
fn serve<F: Future<Output = ()> + Send + 'static>(
    node: &Node,
    clients: &ClientThreads,
    (listener, pg_listener): (TcpListener, Option<TcpListener>),
    hang_ups: tokio::signal::unix::Signal,
    postgres: fn(Node, TcpListener) -> Result<F>,
) -> Result<Vec<JoinHandle<()>>> {
    node.config().dns.iter().try_for_each(|it| crate::dns::serve(node, *it, &clients.first))?;
    clients.first.spawn(node.clone().sample_rate());
    clients.first.spawn(node.clone().tend_followers());
    tokio::spawn(node.clone().watch_certificate());
    tokio::spawn(node.clone().reload_at_each(hang_ups));
    let serving = clients.first.spawn(http::serve(listener, node.clone()));
    let pg = pg_listener.map(|listener| postgres(node.clone(), listener)).transpose()?;
    Ok([serving].into_iter().chain(pg.map(|task| clients.first.spawn(task))).collect())
}

fn found(
    config: &Config,
    directory: &Directory,
    member_info: MemberInfo,
    clock: &Clock,
) -> Result<()> {
    secret::provide(config)?;
    secret::load(config)?;
    directory.found(member_info, clock.wall())?;
    let secret_file = config.secret.is_none().then(|| secret::path(config).display().to_string());
    tracing::info!(dir = %config.dir.display(), secret_file, "founded a fleet");
    Ok(())
}

fn member_info(config: &Config, address: Address, http: SocketAddr) -> MemberInfo {
    let http = match address {
        _ if !http.ip().is_unspecified() => Address::Ip(http),
        Address::Ip(peer) => (peer.ip(), http.port()).into(),
        Address::Name(name, _) => Address::Name(name, http.port()),
    };
    let (name, region) = (config.name.clone(), config.region.clone());
    let scheme = if config.access.tls().is_some() { "https" } else { "http" };
    MemberInfo { name, region, address, http: format!("{scheme}://{http}") }
}

fn start_disk(config: &Config, directory: Directory, clock: Clock, link: Link) -> Result<Disk> {
    meshrow_store::set_direct_apply(config.direct_apply);
    let options = meshrow_disk::Options {
        clock: Arc::new(move || clock.steady()),
        history: config.history,
        transfer: config.snapshot_budget,
        ..Default::default()
    };
    Ok(Disk::start(directory, options, move |notice| link.send(Input::Disk(notice)))?)
}

/// Catches SIGTERM and SIGINT from now on, and resolves at the first.
fn interruption() -> Result<impl Future<Output = ()>> {
    // Once they are caught, these kill nothing. A limit on file size then fails a write as a full disk
    // does.
    for ignored in [Signal::XFSZ, Signal::USR1, Signal::USR2] {
        drop(signal(SignalKind::from_raw(ignored.as_raw()))?);
    }
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
