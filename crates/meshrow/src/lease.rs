//! `meshrow lease`

use std::convert::Infallible;
use std::ffi::OsString;
use std::future::pending;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use meshrow_client::{Client, Error, Lease, Retry, Statement, WriteOptions};
use rustix::process::Signal;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::child::{self, Extent, LOST, STOPPING, Supervised};
use crate::target::{Target, parse_ttl};
use crate::terminal::remark;
use crate::trouble::Trouble;

/// The time between two checks, and the longest between two tries to end or take a lease.
const GAP: Duration = Duration::from_millis(500);
/// How long a command that is told to stop is waited for, and a registration.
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
    fn ttl(&self) -> Duration {
        Duration::from_secs(self.ttl.into())
    }

    async fn supervise(&self, client: &Client) -> Result<i32> {
        let mut lease = self.first_lease(client).await?;
        let started = async {
            let signals = child::signals()?;
            let command = Supervised::start(&self.command, Extent::Command, None, |it| {
                it.env("MESHROW_LEASE", lease.id())
            });
            anyhow::Ok((command.await?, signals))
        };
        let (mut command, mut signals) = match started.await {
            Ok(started) => started,
            Err(error) => {
                self.end_at_exit(&lease).await;
                return Err(error);
            }
        };
        let next = tokio::select! {
            next = attend(&mut command, &mut signals) => next,
            why = self.hold(client, &mut lease) => {
                remark(format!("error: {why:#}, so the command is stopped"));
                command.signal(Signal::TERM);
                command.allow_until(Instant::now() + PATIENCE);
                return command.wait().await.map(|_| LOST);
            }
        };
        // Its rows go first, so that it gets no more work while it finishes. It is not kept
        // waiting for a node that is away.
        let has_ended = lease.end().await.is_ok();
        let finish = async {
            let mut next = next;
            loop {
                match next {
                    Next::Stop(signal) => command.signal(signal),
                    Next::Exited(status) => break status,
                }
                next = attend(&mut command, &mut signals).await;
            }
        };
        let end = async {
            if !has_ended {
                self.end_at_exit(&lease).await;
            }
        };
        Ok(tokio::join!(finish, end).0?.map_or(LOST, child::exit_code))
    }

    /// Waits for the node. The lease has its rows, unless a check must pass first.
    async fn first_lease(&self, client: &Client) -> Result<Lease> {
        let (mut retry, mut trouble) = (Retry::at_most(GAP), Trouble::default());
        loop {
            let lease = match client.lease(self.ttl.into()).await {
                Err(error) if retry.may_pass(&error) => {
                    trouble.if_lasting(format!("the command waits for its lease: {error}"));
                    retry.pause().await;
                    continue;
                }
                lease => lease?,
            };
            retry = retry.after_answer();
            if self.check.is_some() {
                return Ok(lease);
            }
            let registration = self.register(client, &lease, Error::is_retryable, &mut trouble);
            match while_renewed(&lease, registration).await {
                Ok(Ok(())) => return Ok(lease),
                Ok(Err(error)) if !retry.may_pass(&error) => {
                    self.end_at_exit(&lease).await;
                    return Err(error).context("cannot register");
                }
                _ => end(&lease).await,
            }
            sleep(GAP).await;
        }
    }

    /// Inserts the rows once the check passes. A try that has written nothing keeps the lease, since
    /// a new one would use up more of a token's allowance.
    async fn register(
        &self,
        client: &Client,
        lease: &Lease,
        tries_again: fn(&Error) -> bool,
        trouble: &mut Trouble,
    ) -> Result<(), Error> {
        let statement = |sql| Statement::new(sql, [lease.id().into()]);
        let statements = Vec::from_iter(self.register.iter().map(statement));
        // The rows end with their node, so a copy on its peers would save nothing.
        let options = WriteOptions { strict: Some(false), ..WriteOptions::default() };
        let mut retry = Retry::default();
        while !statements.is_empty() {
            self.await_check(true).await;
            match client.within(PATIENCE, client.execute_with(&statements, &options)).await {
                Ok(_) => break,
                Err(error) if tries_again(&error) => {
                    trouble.tell(format!("warning: cannot register yet: {error}"));
                    retry.pause().await;
                }
                Err(error) => return Err(error),
            }
        }
        trouble.clear();
        Ok(())
    }

    /// Keeps a lease, and its rows. It returns only if the command's own is lost.
    async fn hold(&self, client: &Client, lease: &mut Lease) -> anyhow::Error {
        if self.register.is_empty() {
            let Err(why) = while_renewed(lease, pending::<Infallible>()).await;
            return why;
        }
        let (mut is_registered, mut trouble) = (self.check.is_none(), Trouble::default());
        loop {
            let registration = async {
                if !std::mem::take(&mut is_registered) {
                    let wrote_nothing = |error: &Error| !error.may_have_committed();
                    let registered =
                        self.register(client, lease, wrote_nothing, &mut trouble).await;
                    if let Err(error) = registered {
                        return anyhow!(error).context("cannot register");
                    }
                }
                self.await_check(false).await;
                anyhow!("the check has failed")
            };
            let (Ok(why) | Err(why)) = while_renewed(lease, registration).await;
            trouble.tell(format!(
                "warning: {why:#}. The command goes on, and will be registered again"
            ));
            end(lease).await;
            sleep(GAP).await;
            let mut retry = Retry::at_most(GAP);
            *lease = loop {
                match client.lease(self.ttl.into()).await {
                    Ok(new) => break new,
                    Err(error) => {
                        trouble
                            .if_lasting(format!("warning: cannot take a new lease yet: {error}"));
                        retry.pause().await;
                    }
                }
            };
        }
    }

    /// Waits until the check passes, or fails. Without one, the command always passes.
    async fn await_check(&self, passes: bool) {
        let Some(check) = &self.check else {
            return if passes {
            } else {
                pending().await
            };
        };
        let mut has_told = false;
        loop {
            let status = child::shell(check, self.ttl(), Stdio::null).await;
            if matches!(status, Ok(Some(status)) if status.success()) == passes {
                return;
            }
            if passes && !std::mem::replace(&mut has_told, true) {
                let why = match status {
                    Ok(Some(status)) if status.code() == Some(127) => {
                        "names a missing program".into()
                    }
                    Ok(Some(status)) => format!("ends with {status}"),
                    Ok(None) => "takes a whole TTL".into(),
                    Err(error) => format!("cannot run: {error:#}"),
                };
                remark(format!("not registered yet, since the check {why}"));
            }
            sleep(GAP).await;
        }
    }

    /// Tries for one TTL, since a node that restarts gives each lease its whole time again.
    async fn end_at_exit(&self, lease: &Lease) {
        if timeout(self.ttl(), end(lease)).await.is_err() {
            remark("warning: the lease will end only by its TTL, since its node is away");
        }
    }
}

/// Does `work`, unless the lease is lost first.
async fn while_renewed<T>(lease: &Lease, work: impl Future<Output = T>) -> Result<T> {
    let mut trouble = Trouble::default();
    let tell = |renewal: Result<(), &Error>| match renewal {
        Ok(()) => trouble.clear(),
        Err(error) => trouble.if_lasting(format!("warning: cannot renew the lease yet: {error}")),
    };
    tokio::select! {
        outcome = work => Ok(outcome),
        lost = lease.keep_alive_and(tell) => {
            lost.context("cannot renew the lease")?;
            Err(anyhow!("the lease has ended"))
        }
    }
}

/// Ends the lease, through any outage of its node.
async fn end(lease: &Lease) {
    let (mut retry, mut trouble) = (Retry::at_most(GAP).after_answer(), Trouble::default());
    while let Err(error) = lease.end().await {
        if !retry.may_pass(&error) {
            return remark(format!("warning: the lease will end only by its TTL: {error}"));
        }
        trouble.if_lasting(format!("warning: cannot end the lease yet: {error}"));
        retry.pause().await;
    }
}

enum Next {
    Exited(Result<Option<ExitStatus>>),
    /// This signal has come, which asks the command to exit.
    Stop(Signal),
}

/// Passes the other signals on meanwhile.
async fn attend(command: &mut Supervised, signals: &mut mpsc::Receiver<Signal>) -> Next {
    loop {
        tokio::select! {
            status = command.wait() => return Next::Exited(status),
            Some(signal) = signals.recv() => match STOPPING.contains(&signal) {
                true => return Next::Stop(signal),
                false => command.signal(signal),
            },
        }
    }
}
