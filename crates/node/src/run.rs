//! Founding a fleet, and a node's life from start to shutdown.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meshrow_core::control::MemberInfo;
use meshrow_core::ids::Address;
use meshrow_disk::{Directory, Disk};
use meshrow_net::{Links, Transport};
use rustix::process::Signal;
use tokio::net::TcpListener;
use tokio::runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::clock::Clock;
use crate::gate::Gate;
use crate::host::{Host, Input, Link};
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
    let outcome = engine.block_on(live(config, &clients, postgres));
    clients.stop();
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
    let listener = listen::for_clients(config.http, &clients.first)
        .with_context(|| format!("cannot listen for HTTP on {}", config.http))?;
    let pg_listener = config.pg.map(|address| {
        listen::for_clients(address, &clients.first)
            .with_context(|| format!("cannot listen for PostgreSQL clients on {address}"))
    });
    let pg_listener = pg_listener.transpose()?;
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
    let node =
        Node::new(config.clone(), disk.clone(), link.clone(), transport.clone(), clients.clone());
    tokio::spawn(vitals::take_pulse(link.clone()));
    tokio::spawn(seeds::follow(config.seeds, move |seeds| link.send(Input::Seeds(seeds))));
    clients.first.spawn(node.clone().sample_rate());
    tokio::spawn(node.clone().follow_members());
    tokio::spawn(node.clone().settle_votes());
    tokio::spawn(node.clone().renew_schema());
    tokio::spawn(node.clone().watch_certificate());
    tokio::spawn(node.clone().reload_at_each(hang_ups));
    let serving = clients.first.spawn(http::serve(listener, node.clone()));
    let pg = pg_listener.map(|listener| postgres(node.clone(), listener)).transpose();
    let pg = pg.inspect_err(|_| drop(disk.stop()))?.map(|task| clients.first.spawn(task));
    let shutdown = async {
        interrupted.await;
        // A second signal is for an operator who will not wait.
        let hurried = interruption()?;
        meshrow_store::allow_restart(false);
        node.change_gate(Gate::stop);
        for port in [Some(serving), pg].into_iter().flatten() {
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
