//! `meshrow lock`, which is only SQL on a linearizable table.
//!
//! No clock decides who holds it. A waiter takes over once it has watched a whole TTL pass without a renewal. The
//! holder's command is killed two thirds of a TTL after the last confirmed renewal was sent, which is earlier.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshrow_client::{Client, Error, Retry, Statement, Value, WriteOptions, WriteReply, new_key};
use meshrow_schema::lexer::{Token, tokenize};
use rustix::process::{Signal, getpid, set_child_subreaper};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::child::{self, Extent, LOST, Supervised, descendants};
use crate::target::{Target, parse_seconds, parse_ttl};
use crate::terminal::remark;
use crate::trouble::Trouble;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS meshrow_locks (name TEXT PRIMARY KEY, holder TEXT, \
    fence INTEGER NOT NULL, ttl INTEGER NOT NULL, renewals INTEGER NOT NULL) \
    WITH (consistency = 'linearizable')";
/// The leader's time in microseconds, which the statements below call `NOW`. With it, `fence` and `renewals`
/// rise even if the row has been lost.
const NOW: &str = "CAST(unixepoch('subsec') * 1e6 AS INTEGER)";
const TAKE: &str = "INSERT INTO meshrow_locks (name, holder, fence, ttl, renewals) \
    VALUES (?1, ?2, NOW, ?3, NOW) ON CONFLICT (name) DO UPDATE \
    SET holder = ?2, fence = max(fence + 1, NOW), ttl = ?3, renewals = max(renewals + 1, NOW) \
    WHERE holder IS NULL OR holder = ?2 OR holder = ?4 AND renewals = ?5";
const LOOK: &str = "SELECT holder, holder = ?2, fence, ttl, renewals, abs(NOW - renewals) > ttl * 1e6 \
    FROM meshrow_locks WHERE name = ?1";
const RENEW: &str =
    "UPDATE meshrow_locks SET renewals = max(renewals + 1, NOW) WHERE name = ?1 AND holder = ?2";
const RELEASE: &str = "UPDATE meshrow_locks SET holder = NULL WHERE name = ?1 AND holder = ?2";

/// The time between two looks at a lock that is held.
const GAP: Duration = Duration::from_millis(200);
/// A node decides a write, or gives up on it, well within this.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same for the schema change that creates the table.
const SCHEMA_PATIENCE: Duration = Duration::from_secs(60);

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
        if !matches!(timeout(PATIENCE, lock.send_until_answered(RELEASE)).await, Ok(Ok(_))) {
            remark("warning: the lock may be free only after its TTL");
        }
        outcome.map(|code| status = code)
    })?;
    std::process::exit(status)
}

/// A schema change refuses the claims that it meets, and each of a fleet's first locks makes one.
fn may_pass(retry: &Retry, error: &Error) -> bool {
    retry.may_pass(error) || error.to_string().contains(meshrow_store::SCHEMA_CHANGED)
}

struct Lock<'a> {
    args: &'a Args,
    client: Client,
    /// No other run has the same.
    holder: String,
}

/// A lock's row, as one try to take it has left it.
struct Seen {
    /// The holder and its last renewal. No later holder or renewal repeats the pair.
    beat: [Value; 2],
    is_mine: bool,
    fence: i64,
    ttl: Duration,
    /// By the leader's clock, which may be wrong, the TTL has passed since that renewal.
    seems_overdue: bool,
}

impl Seen {
    fn of(reply: &WriteReply) -> Result<Self> {
        use Value::Integer;
        let row = reply.results[1].rows.iter().flatten().next().map(Vec::as_slice);
        let Some([holder, Integer(mine), Integer(fence), Integer(ttl), renewals, Integer(overdue)]) =
            row
        else {
            bail!("the table meshrow_locks is not as `meshrow lock` makes it");
        };
        Ok(Self {
            beat: [holder.clone(), renewals.clone()],
            is_mine: *mine == 1,
            fence: *fence,
            ttl: Duration::from_secs((*ttl).clamp(0, 3600) as u64),
            seems_overdue: *overdue == 1,
        })
    }
}

impl Lock<'_> {
    fn statement(&self, sql: &str, more: &[Value]) -> Statement {
        let values = [self.args.name.as_str().into(), self.holder.as_str().into()];
        Statement::new(sql.replace("NOW", NOW), values.into_iter().chain(more.iter().cloned()))
    }

    /// Most voters decide who holds a lock, so it does not wait for a strict node's further copy.
    async fn execute(&self, statements: &[Statement]) -> Result<WriteReply, Error> {
        let options = not_strict();
        self.client.within(PATIENCE, self.client.execute_with(statements, &options)).await
    }

    /// Gives the reply, and when its request was sent. It does no harm if `sql` runs twice.
    async fn send_until_answered(&self, sql: &str) -> Result<(WriteReply, Instant), Error> {
        let (mut retry, statements) =
            (Retry::at_most(GAP).after_answer(), [self.statement(sql, &[])]);
        loop {
            let sent = Instant::now();
            match self.execute(&statements).await {
                Ok(reply) => return Ok((reply, sent)),
                // Giving up would cost the lock, and the caller has a deadline.
                Err(error) if sql == RENEW || may_pass(&retry, &error) => retry.pause().await,
                Err(error) => return Err(error),
            }
        }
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
        Ok(self
            .client
            .within(PATIENCE, self.client.schema())
            .await?
            .statements
            .iter()
            .any(is_plain))
    }

    /// Gives the fence, and when the request that got it was sent.
    ///
    /// It does not give up on a holder that may have vanished, or else that one's lock would stay taken for all who
    /// wait for less than its TTL.
    async fn take(&self) -> Result<Option<(i64, Instant)>> {
        let (began, wait) = (Instant::now(), self.args.wait.unwrap_or_default());
        // A beat, and when it will have stood for a whole TTL.
        let mut watched = None::<([Value; 2], Instant)>;
        let (mut answered, mut is_checked, mut has_created) = (began, false, false);
        let (mut retry, mut trouble) = (Retry::at_most(GAP), Trouble::default());
        loop {
            let checked = if is_checked { Ok(false) } else { self.has_plain_table().await };
            if matches!(checked, Ok(true)) {
                bail!("the table meshrow_locks is not linearizable, and would lock nobody out");
            }
            is_checked = checked.is_ok();
            let sent = Instant::now();
            let expired = watched.clone().filter(|it| it.1 <= sent);
            let [holder, renewals] = expired.map_or([Value::Null, Value::Null], |it| it.0);
            let take = self.statement(TAKE, &[i64::from(self.args.ttl).into(), holder, renewals]);
            let statements = [take, self.statement(LOOK, &[])];
            let outcome = match checked {
                Ok(_) => self.execute(&statements).await,
                Err(error) => Err(error),
            };
            let error = match outcome {
                Ok(reply) => {
                    (answered, retry) = (Instant::now(), retry.after_answer());
                    trouble.clear();
                    let seen = Seen::of(&reply)?;
                    // After a slow reply there would be no time to renew.
                    if seen.is_mine && answered < sent + self.ttl() / 3 {
                        return Ok(Some((seen.fence, sent)));
                    }
                    let has_beaten = watched.as_ref().is_some_and(|it| it.0 != seen.beat);
                    let seems_alive = has_beaten || !wait.is_zero() && !seen.seems_overdue;
                    if !seen.is_mine && seems_alive && began.elapsed() >= wait {
                        remark(format!("{} is held by another command", self.args.name));
                        return Ok(None);
                    }
                    if has_beaten || watched.is_none() {
                        watched = Some((seen.beat, answered + seen.ttl));
                    }
                    sleep(GAP).await;
                    continue;
                }
                Err(error) if error.to_string().contains("no such table") && !has_created => {
                    let options = not_strict();
                    let create = self.client.migrate_as_write(&[CREATE], &options);
                    match self.client.within(SCHEMA_PATIENCE, create).await {
                        Err(error) if retry.may_pass(&error) => error,
                        outcome => {
                            outcome.context("cannot create meshrow_locks")?;
                            (has_created, answered) = (true, Instant::now());
                            continue;
                        }
                    }
                }
                Err(error) if may_pass(&retry, &error) => error,
                Err(error) => return Err(error.into()),
            };
            if began.elapsed() >= wait && answered.elapsed() >= PATIENCE {
                remark(format!("cannot get the lock: {error}"));
                return Ok(None);
            }
            trouble.if_lasting(format!("trying again: {error}"));
            retry.pause().await;
        }
    }

    /// When the command must die, if the last renewal that is confirmed was `sent` then.
    fn deadline(&self, sent: Instant) -> Instant {
        sent + self.ttl() * 2 / 3
    }

    /// Renews the lock until it is lost, and moves the deadline with it.
    async fn hold(&self, mut confirmed: Instant, deadline: watch::Sender<Instant>) {
        loop {
            sleep_until(confirmed + self.ttl() / 3).await;
            match timeout_at(self.deadline(confirmed), self.send_until_answered(RENEW)).await {
                Ok(Ok((reply, sent))) if reply.results[0].rows_affected == 1 => confirmed = sent,
                _ => return,
            }
            deadline.send_replace(self.deadline(confirmed));
        }
    }

    /// Runs the command. However this returns, none of its descendants is left.
    async fn supervise(&self, fence: i64, taken: Instant) -> Result<i32> {
        // If the guard is killed, what was below it comes to this process. So may a child of the
        // shell that this process has replaced.
        set_child_subreaper(Some(getpid()))?;
        let inherited = Vec::from_iter(descendants::all_but(&[]).iter().map(|it| it.id));
        let outcome = self.attend(fence, taken).await;
        while outcome.is_err()
            && descendants::are_visible()
            && descendants::kill_all_but(&inherited)
        {
            sleep(GAP).await;
        }
        outcome
    }

    async fn attend(&self, fence: i64, taken: Instant) -> Result<i32> {
        // Ctrl-Z would stop the renewals, and so cost the command its life.
        let (mut signals, _never_suspended) = (child::signals()?, child::catch(Signal::TSTP)?);
        let (sender, mut deadline) = watch::channel(self.deadline(taken));
        let (words, first) = (&self.args.command, Some(self.deadline(taken)));
        let command = Supervised::start(words, Extent::Everything, first, |it| {
            it.env("MESHROW_FENCE", fence.to_string())
        });
        let mut command = command.await?;
        let mut hold = std::pin::pin!(self.hold(taken, sender));
        let status = loop {
            tokio::select! {
                status = command.wait() => break status?,
                Some(signal) = signals.recv() => command.signal(signal),
                Ok(()) = deadline.changed() => command.allow_until(*deadline.borrow()),
                () = &mut hold => {
                    command.allow_until(Instant::now());
                    break command.wait().await?;
                }
            }
        };
        if status.is_none() {
            remark("error: the lock could not be renewed in time, so the command was killed");
        }
        Ok(status.map_or(LOST, child::exit_code))
    }
}

/// A lock needs only most voters, whatever its node's default is.
fn not_strict() -> WriteOptions {
    WriteOptions { strict: Some(false), ..WriteOptions::default() }
}
