//! `meshrow template`

mod files;
mod guards;
mod printing;
mod render;
mod results;
mod textless;

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep_until, timeout};

use self::files::{Draft, real_path};
use self::render::Templates;
use self::results::Results;
use crate::target::{Target, is_standard_stream, parse_seconds};
use crate::{child, terminal};

/// After a failure it tries again this soon, or at the next change.
const RETRY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// A template, the file to keep current, and a shell command to run after replacing it
    #[arg(required = true, value_name = "IN:OUT[:COMMAND]", value_parser = Job::parse)]
    jobs: Vec<Job>,
    /// Write the files and run the commands once, and exit
    #[arg(long)]
    once: bool,
    /// Let at least this many seconds pass between two reloads
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "0")]
    min_interval: Duration,
    /// End a command that has taken this many seconds, and count it as failed. 0 means no limit
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "60")]
    command_timeout: Duration,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone)]
struct Job {
    input: PathBuf,
    output: PathBuf,
    command: Option<String>,
}

impl Job {
    fn parse(text: &str) -> Result<Self> {
        let mut parts = text.splitn(3, ':').map(|it| Some(it).filter(|it| !it.trim().is_empty()));
        let (Some(input), Some(output)) = (parts.next().flatten(), parts.next().flatten()) else {
            bail!("name a template and a file, as in routes.j2:routes.conf");
        };
        ensure!(!is_standard_stream(output.as_ref()), "the output must be a file");
        let command = parts.next().flatten().map(str::to_owned);
        Ok(Self { input: input.into(), output: output.into(), command })
    }
}

pub fn run(args: Args) -> Result<()> {
    let templates = Templates::load(&args.jobs)?;
    let mut taken = Vec::from_iter(args.jobs.iter().filter_map(|it| it.input.canonicalize().ok()));
    for Job { output, .. } in &args.jobs {
        let path = real_path(output)?;
        ensure!(!taken.contains(&path), "{} is a template, or is written twice", output.display());
        taken.push(path);
    }
    args.target.run(async |client| {
        // The last run may have ended between replacing a file and its command.
        let owed = args.jobs.iter().map(|it| it.command.is_some()).collect();
        let mut files = Files { args: &args, owed, rests_until: Instant::now() };
        let (mut results, mut trouble) = (Results::new(client, !args.once), None);
        loop {
            let outcome = async { files.update(&results.render(&templates).await?).await }.await;
            if args.once {
                return outcome;
            }
            let error = outcome.err().map(|error| format!("{error:#}"));
            match &error {
                _ if error == trouble => {}
                Some(error) => terminal::remark(format!("trying again: {error}")),
                None => terminal::remark("the files are current"),
            }
            trouble = error;
            let _ =
                timeout(trouble.as_ref().map_or(Duration::MAX, |_| RETRY), results.changed()).await;
            sleep_until(files.rests_until).await;
        }
    })
}

struct Files<'a> {
    args: &'a Args,
    /// For each job, whether its command has yet to succeed on the present file.
    owed: Vec<bool>,
    rests_until: Instant,
}

impl Files<'_> {
    /// Replaces no file before all are written, and runs no command before all are replaced.
    async fn update(&mut self, texts: &[String]) -> Result<()> {
        let jobs = &self.args.jobs;
        let drafts =
            jobs.iter().zip(texts).map(|(job, text)| Draft::of(&job.output, text.as_bytes()));
        let drafts = drafts.collect::<Result<Vec<_>>>()?;
        if drafts.iter().all(Option::is_none) && !self.owed.contains(&true) {
            return Ok(());
        }
        let changed = Vec::from_iter(drafts.iter().map(Option::is_some));
        files::replace_all(drafts.into_iter().flatten())?;
        self.owed.iter_mut().zip(changed).for_each(|(owed, changed)| *owed |= changed);
        let mut outcome = Ok(());
        let mut pending = Vec::from_iter((0..jobs.len()).filter(|at| self.owed[*at]));
        while let Some(command) = pending.first().map(|at| &jobs[*at].command) {
            let ran = match command {
                Some(command) => execute(command, self.args.command_timeout).await,
                None => Ok(()),
            };
            pending
                .extract_if(.., |at| jobs[*at].command == *command)
                .for_each(|at| self.owed[at] = ran.is_err());
            outcome = outcome.and(ran);
        }
        let rest = self.args.min_interval.max(if outcome.is_ok() { Duration::ZERO } else { RETRY });
        self.rests_until =
            Instant::now().checked_add(rest).context("--min-interval is too long")?;
        outcome
    }
}

async fn execute(command: &str, limit: Duration) -> Result<()> {
    let limit = if limit.is_zero() { Duration::MAX } else { limit };
    let status = child::shell(command, limit, Stdio::inherit).await;
    let status = status.with_context(|| format!("cannot run `{command}`"))?;
    let status = status.with_context(|| format!("`{command}` took over {limit:?}"))?;
    ensure!(status.success(), "`{command}` failed with {status}");
    Ok(())
}
