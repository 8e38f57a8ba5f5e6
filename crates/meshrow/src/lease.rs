//! `meshrow lease`

use std::ffi::OsString;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use meshrow_client::{Client, Code, Lease, Statement, WriteOptions};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::child::{self, LOST, STOPPING, signals};
use crate::target::{Target, parse_ttl};
use crate::terminal::remark;

/// The time between two checks, or two tries to register.
const GAP: Duration = Duration::from_millis(500);
/// How long a node that is starting is waited for, and a command that is told to stop.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Hold a lease while a command runs. The command gets its id as MESHROW_LEASE
    Run(Run),
}

#[derive(clap::Args)]
struct Run {
    /// How long the lease outlasts its last renewal, from 2 to 60
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = parse_ttl::<2, 60>)]
    ttl: u32,
    /// Insert the lease's rows with this statement, in which ? is its id. It may be repeated. If the
    /// lease is lost, a new one is registered, and the command goes on
    #[arg(long, value_name = "SQL")]
    register: Vec<String>,
    /// Stay registered only while this shell command succeeds. It runs twice a second
    #[arg(long, value_name = "COMMAND", requires = "register")]
    check: Option<String>,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub fn run(Args { verb: Verb::Run(run), target }: Args) -> Result<()> {
    let mut status = 0;
    target.run(async |client| run.supervise(&client).await.map(|code| status = code))?;
    std::process::exit(status)
}

impl Run {
    async fn supervise(&self, client: &Client) -> Result<i32> {
        let mut lease = self.first_lease(client).await?;
        let started = async {
            if self.check.is_none() {
                self.register(client, &lease).await?;
            }
            let signals = signals()?;
            let mut command = child::command(&self.command[0]);
            let child = command.args(&self.command[1..]).env("MESHROW_LEASE", lease.id()).spawn();
            Ok((child.with_context(|| child::cannot_run(&self.command[0]))?, signals))
        };
        let (mut child, mut signals) = match started.await {
            Ok(started) => started,
            Err(error) => return Err(end(&lease, error).await),
        };
        let stop = tokio::select! {
            outcome = attend(&mut child, &mut signals) => outcome?,
            why = self.hold(client, &mut lease) => {
                remark(format!("error: {why:#}, so the command is stopped"));
                send(&child, Signal::TERM);
                if timeout(PATIENCE, child.wait()).await.is_err() {
                    child.kill().await?;
                }
                return Ok(LOST);
            }
        };
        // Its rows go first, so that it gets no more work while it finishes.
        let mut stop = end(&lease, stop).await;
        while let Some(signal) = stop {
            send(&child, signal);
            stop = attend(&mut child, &mut signals).await?;
        }
        Ok(child::exit_code(child.wait().await?))
    }

    async fn first_lease(&self, client: &Client) -> Result<Lease> {
        let began = Instant::now();
        loop {
            match client.lease(self.ttl.into()).await {
                Err(error)
                    if error.code().is_some_and(Code::is_retryable)
                        && began.elapsed() < PATIENCE =>
                {
                    sleep(GAP).await
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn register(&self, client: &Client, lease: &Lease) -> Result<()> {
        let statement = |sql| Statement::new(sql, [lease.id().into()]);
        let statements = Vec::from_iter(self.register.iter().map(statement));
        // The rows end with their node, so a copy on its peers would save nothing.
        let options = WriteOptions { strict: Some(false), ..WriteOptions::default() };
        if !statements.is_empty() {
            let registered = while_renewed(lease, client.execute_with(&statements, &options));
            registered.await?.context("cannot register")?;
        }
        Ok(())
    }

    /// Keeps a lease, and its rows. It returns only if the command's own is lost.
    async fn hold(&self, client: &Client, lease: &mut Lease) -> anyhow::Error {
        if self.register.is_empty() {
            let Err(why) =
                while_renewed(lease, std::future::pending::<std::convert::Infallible>()).await;
            return why;
        }
        let (mut is_registered, mut last_trouble) = (self.check.is_none(), String::new());
        loop {
            let registration = async {
                if !std::mem::take(&mut is_registered) {
                    while_renewed(lease, self.await_check(true)).await?;
                    self.register(client, lease).await?;
                    last_trouble.clear();
                }
                while_renewed(lease, self.await_check(false)).await
            };
            let why = registration.await.err().unwrap_or_else(|| anyhow!("the check has failed"));
            let trouble =
                format!("warning: {why:#}. The command goes on, and will be registered again");
            if trouble != last_trouble {
                remark(&trouble);
                last_trouble = trouble;
            }
            end(lease, ()).await;
            loop {
                sleep(GAP).await;
                if let Ok(new) = client.lease(self.ttl.into()).await {
                    break *lease = new;
                }
            }
        }
    }

    /// Waits until the check passes, or fails. Without one, the command always passes.
    async fn await_check(&self, passes: bool) {
        let Some(check) = &self.check else {
            return if passes {
            } else {
                std::future::pending().await
            };
        };
        let mut has_told = false;
        loop {
            let mut shell = child::command("sh");
            shell
                .args(["-c", check])
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(Stdio::null());
            let status =
                timeout(Duration::from_secs(self.ttl.into()), shell.kill_on_drop(true).status())
                    .await;
            if matches!(status, Ok(Ok(status)) if status.success()) == passes {
                return;
            }
            if passes && !std::mem::replace(&mut has_told, true) {
                let why = match status {
                    Ok(Ok(status)) if status.code() == Some(127) => {
                        "names a missing program".into()
                    }
                    Ok(Ok(status)) => format!("ends with {status}"),
                    Ok(Err(error)) => format!("cannot run: {error}"),
                    Err(_) => "takes a whole TTL".into(),
                };
                remark(format!("not registered yet, since the check {why}"));
            }
            sleep(GAP).await;
        }
    }
}

/// Does `work`, unless the lease is lost first.
async fn while_renewed<T>(lease: &Lease, work: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        outcome = work => Ok(outcome),
        lost = lease.keep_alive() => {
            lost.context("cannot renew the lease")?;
            Err(anyhow!("the lease has ended"))
        }
    }
}

/// Ends the lease, and passes `outcome` on.
async fn end<T>(lease: &Lease, outcome: T) -> T {
    if let Err(error) = lease.end().await {
        remark(format!("warning: the lease will end only by its TTL: {error}"));
    }
    outcome
}

/// Passes signals on until the command exits, or until one comes that asks it to. Gives that one.
async fn attend(child: &mut Child, signals: &mut mpsc::Receiver<Signal>) -> Result<Option<Signal>> {
    loop {
        tokio::select! {
            status = child.wait() => return Ok(status.map(|_| None)?),
            Some(signal) = signals.recv() => match STOPPING.contains(&signal) {
                true => return Ok(Some(signal)),
                false => send(child, signal),
            },
        }
    }
}

/// A command that has been waited for has no id, so no other process can get the signal.
fn send(child: &Child, signal: Signal) {
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        let _ = kill_process(pid, signal);
    }
}
