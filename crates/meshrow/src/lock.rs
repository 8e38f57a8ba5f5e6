//! `meshrow lock`, which is only SQL on a linearizable table.
//!
//! No clocks are compared. A waiter takes over once it has watched a whole TTL pass without a renewal. The holder
//! kills its command two thirds of a TTL after it sent the last renewal that was confirmed, which is earlier.

use std::ffi::OsString;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshrow_client::{Client, Code, Error, Statement, Value, WriteReply, new_key};
use meshrow_schema::lexer::{Token, tokenize};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::child::{self, LOST};
use crate::target::{Target, parse_seconds, parse_ttl};
use crate::terminal::remark;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS meshrow_locks (name TEXT PRIMARY KEY, holder TEXT, \
    fence INTEGER NOT NULL, ttl INTEGER NOT NULL, renewals INTEGER NOT NULL) \
    WITH (consistency = 'linearizable')";
/// With the time in it, a fence rises even if the row has been lost.
const TAKE: &str = "INSERT INTO meshrow_locks (name, holder, fence, ttl, renewals) \
    VALUES (?1, ?2, CAST(unixepoch('subsec') * 1e6 AS INTEGER), ?3, 0) ON CONFLICT (name) DO UPDATE \
    SET holder = ?2, fence = max(fence + 1, excluded.fence), ttl = ?3, renewals = renewals + 1 \
    WHERE holder IS NULL OR holder = ?2 OR renewals = ?4";
const LOOK: &str = "SELECT holder = ?2, fence, ttl, renewals FROM meshrow_locks WHERE name = ?1";
const RENEW: &str =
    "UPDATE meshrow_locks SET renewals = renewals + 1 WHERE name = ?1 AND holder = ?2";
const RELEASE: &str = "UPDATE meshrow_locks SET holder = NULL WHERE name = ?1 AND holder = ?2";

/// Heads the command's process group, and kills it all once this process is gone.
const GUARD: &str = "trap '' HUP INT QUIT TERM USR1 USR2; read -r _; kill -s KILL 0";
/// The time between two tries.
const GAP: Duration = Duration::from_millis(200);
/// A node decides a write, or gives up on it, well within this.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Any text. Commands that give the same one take turns
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// How long the lock outlasts a holder that has vanished, from 3 to 3600
    #[arg(long, default_value_t = 15, value_name = "SECONDS")]
    #[arg(value_parser = parse_ttl::<3, 3600>)]
    ttl: u32,
    /// Wait this long for a holder to finish
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait: Option<Duration>,
    #[command(flatten)]
    target: Target,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub fn run(args: Args) -> Result<()> {
    let mut status = LOST;
    args.target.run(async |client| {
        let lock = Lock { args: &args, client, holder: new_key() };
        let outcome = match lock.take().await? {
            Some((fence, sent)) => lock.supervise(fence, sent).await,
            None => return Ok(()),
        };
        if !matches!(timeout(PATIENCE, lock.send(RELEASE)).await, Ok(Ok(_))) {
            remark("warning: the lock may be free only after its TTL");
        }
        outcome.map(|code| status = code)
    })?;
    std::process::exit(status)
}

struct Lock<'a> {
    args: &'a Args,
    client: Client,
    holder: String,
}

fn may_pass(error: &Error) -> bool {
    error.may_have_committed() || error.code().is_some_and(Code::is_retryable)
}

impl Lock<'_> {
    fn statement(&self, sql: &str, more: &[Value]) -> Statement {
        let values = [self.args.name.as_str().into(), self.holder.as_str().into()];
        Statement::new(sql, values.into_iter().chain(more.iter().cloned()))
    }

    async fn send(&self, sql: &str) -> Result<WriteReply, Error> {
        self.client.execute(&[self.statement(sql, &[])]).await
    }

    fn ttl(&self) -> Duration {
        Duration::from_secs(self.args.ttl.into())
    }

    /// Whether somebody has made the table by hand, and left out its option.
    async fn has_plain_table(&self) -> Result<bool, Error> {
        let is_plain = |sql: &String| {
            let tokens = tokenize(sql);
            let is_named = |it: &Token, name| it.unquoted().eq_ignore_ascii_case(name);
            tokens.get(2).is_some_and(|it| is_named(it, meshrow_schema::LOCKS))
                && !tokens.iter().any(|it| is_named(it, "meshrow_linearizable"))
        };
        Ok(self.client.schema().await?.statements.iter().any(is_plain))
    }

    /// Gives the fence, and when the request that got it was sent. It gives up only on a holder that has shown itself
    /// alive, or else a lock whose holder had vanished would stay taken for all who do not wait.
    async fn take(&self) -> Result<Option<(i64, Instant)>> {
        let (began, wait) = (Instant::now(), self.args.wait.unwrap_or_default());
        // The count of renewals, and when it will have stood for a whole TTL.
        let (mut watched, mut answered, mut has_created) = (None::<(i64, Instant)>, began, false);
        let mut is_checked = false;
        loop {
            let checked = if is_checked { Ok(false) } else { self.has_plain_table().await };
            if matches!(checked, Ok(true)) {
                bail!("the table meshrow_locks is not linearizable, and would lock nobody out");
            }
            is_checked = checked.is_ok();
            let sent = Instant::now();
            let expired = watched.filter(|it| it.1 <= sent).map_or(Value::Null, |it| it.0.into());
            let take = self.statement(TAKE, &[i64::from(self.args.ttl).into(), expired]);
            let statements = [take, self.statement(LOOK, &[])];
            let outcome = match checked {
                Ok(_) => self.client.execute(&statements).await,
                Err(error) => Err(error),
            };
            match outcome {
                Ok(reply) => {
                    answered = Instant::now();
                    let row = reply.results[1].rows.iter().flatten().next().map(Vec::as_slice);
                    use Value::Integer;
                    let Some(&[Integer(is_mine), Integer(fence), Integer(ttl), Integer(renewals)]) =
                        row
                    else {
                        bail!("the table meshrow_locks is not as `meshrow lock` makes it");
                    };
                    // After a slow reply there would be no time to renew.
                    if is_mine == 1 && answered < sent + self.ttl() / 3 {
                        return Ok(Some((fence, sent)));
                    }
                    if watched.is_none_or(|it| it.0 != renewals) {
                        if watched.is_some() && is_mine == 0 && began.elapsed() >= wait {
                            remark(format!("{} is held by another command", self.args.name));
                            return Ok(None);
                        }
                        watched = Some((
                            renewals,
                            answered + Duration::from_secs(ttl.clamp(0, 3600) as u64),
                        ));
                    }
                }
                Err(error) if error.to_string().contains("no such table") && !has_created => {
                    has_created = true;
                    self.client.migrate(&[CREATE]).await.context("cannot create meshrow_locks")?;
                }
                Err(error) if !may_pass(&error) => return Err(error.into()),
                Err(error) if began.elapsed() >= wait && answered.elapsed() >= PATIENCE => {
                    remark(format!("cannot get the lock: {error}"));
                    return Ok(None);
                }
                Err(_) => {}
            }
            sleep(GAP).await;
        }
    }

    /// Renews the lock until it is lost.
    async fn hold(&self, mut confirmed: Instant) {
        let renew = async || loop {
            let sent = Instant::now();
            match timeout(PATIENCE, self.send(RENEW)).await {
                Ok(Ok(reply)) => break (reply.results[0].rows_affected == 1).then_some(sent),
                _ => sleep(GAP).await,
            }
        };
        loop {
            sleep_until(confirmed + self.ttl() / 3).await;
            match timeout_at(confirmed + self.ttl() * 2 / 3, renew()).await {
                Ok(Some(sent)) => confirmed = sent,
                _ => return,
            }
        }
    }

    async fn supervise(&self, fence: i64, taken: Instant) -> Result<i32> {
        let (mut signals, program) = (child::signals()?, &self.args.command[0]);
        // Ctrl-Z would stop the renewals, and not the command, which has a group of its own.
        let _never_suspended = signal(SignalKind::from_raw(Signal::TSTP.as_raw()))?;
        let mut guard = child::command("sh");
        guard.args(["-c", GUARD]).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        let mut guard = guard.spawn().context("cannot run sh")?;
        let group =
            guard.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been waited for");
        let mut command = child::command(program);
        command.args(&self.args.command[1..]).env("MESHROW_FENCE", fence.to_string());
        let command = command.process_group(group.as_raw_nonzero().get()).spawn();
        let mut command = command.with_context(|| child::cannot_run(program))?;
        let mut hold = std::pin::pin!(self.hold(taken));
        loop {
            tokio::select! {
                status = command.wait() => {
                    // What the command has left running is its own affair.
                    guard.start_kill()?;
                    return Ok(child::exit_code(status?));
                }
                Some(signal) = signals.recv() => kill_process_group(group, signal)?,
                () = &mut hold => {
                    kill_process_group(group, Signal::KILL)?;
                    command.kill().await?;
                    remark("error: the lock could not be renewed in time, so the command was killed");
                    return Ok(LOST);
                }
            }
        }
    }
}
