//! What the subcommands that talk to a node share: finding it, and the flags of a statement.

use std::fs::{File, Permissions};
use std::io::{IsTerminal, Read};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use meshrow_client::api::DEFAULT_URL;
use meshrow_client::{Client, Params, Statement};
use meshrow_node::decode_text;
use tempfile::TempDir;
use tokio::runtime::Builder;

#[derive(clap::Args)]
pub struct Target {
    /// The node to talk to
    #[arg(long, env = "MESHROW_URL", default_value = DEFAULT_URL, global = true)]
    url: String,
    /// An access token from the node's tokens file
    #[arg(long, env = "MESHROW_ACCESS_TOKEN", hide_env_values = true, global = true)]
    access_token: Option<String>,
}

impl Target {
    /// Runs `work` with a client of the node.
    pub fn run(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.run_on(&mut Builder::new_current_thread(), work)
    }

    /// The same, with these threads for its tasks.
    pub fn run_on(
        &self,
        threads: &mut Builder,
        work: impl AsyncFnOnce(Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let runtime = threads.enable_all().build()?;
        let client = Client::new(&self.url)?;
        let client = match &self.access_token {
            Some(token) => client.with_access_token(token)?,
            None => client,
        };
        let Err(error) = runtime.block_on(work(client)) else { return Ok(()) };
        if let Some(meshrow_client::Error::Unreachable { .. }) = error.downcast_ref() {
            anyhow::bail!("{error}\nStart one with `meshrow node`, or name one with --url");
        }
        Err(error)
    }
}

#[derive(clap::Args)]
pub struct StatementFlags {
    /// Bind text to the next `?`; a column's type converts it as usual
    #[arg(long, short, value_name = "TEXT", allow_hyphen_values = true)]
    param: Vec<String>,
    /// Bind typed values: a JSON array for `?`, or an object for `:name`
    #[arg(long, value_name = "JSON", conflicts_with = "param", value_parser = parse_params)]
    params: Option<Params>,
    /// Give up after this many seconds
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub timeout: Option<Duration>,
}

impl StatementFlags {
    pub fn has_params(&self) -> bool {
        self.params.is_some() || !self.param.is_empty()
    }

    pub fn bind(&self, sql: &str) -> Statement {
        let texts = || Params::Positional(self.param.iter().map(|it| it.as_str().into()).collect());
        Statement::with_params(
            meshrow_schema::lexer::with_line_feeds(sql),
            self.params.clone().unwrap_or_else(texts),
        )
    }
}

/// A file to read. For `-` or a pipe it is a copy of what that gives, and goes when this is dropped.
pub struct InputFile {
    pub path: PathBuf,
    _folder: Option<TempDir>,
}

impl InputFile {
    pub fn named(name: &Path) -> anyhow::Result<Self> {
        let mut input: Box<dyn Read> = if is_standard_stream(name) {
            let input = std::io::stdin().lock();
            anyhow::ensure!(!input.is_terminal(), "- means standard input, so pipe a file into it");
            Box::new(input)
        } else if name.metadata().is_ok_and(|it| it.file_type().is_fifo()) {
            Box::new(File::open(name)?)
        } else {
            return Ok(Self { path: name.to_owned(), _folder: None });
        };
        let folder = private_folder()?;
        let path = folder.path().join("input");
        let copied = File::create(&path).and_then(|mut copy| std::io::copy(&mut input, &mut copy));
        let bytes =
            copied.with_context(|| format!("cannot copy the input to {}", path.display()))?;
        anyhow::ensure!(bytes > 0, "the input is empty");
        Ok(Self { path, _folder: Some(folder) })
    }
}

/// A temporary folder that no other user can enter.
pub fn private_folder() -> anyhow::Result<TempDir> {
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
    folder.context("cannot make a temporary folder")
}

pub fn is_standard_stream(path: &Path) -> bool {
    path.as_os_str() == "-"
}

/// The text of a file, or of standard input for `-`.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    let read = match path.to_str() {
        Some("-") => std::io::stdin().read_to_end(&mut bytes),
        _ => File::open(path).and_then(|mut file| file.read_to_end(&mut bytes)),
    };
    let text = read.map_err(Into::into).and_then(|_| decode_text(bytes));
    text.with_context(|| format!("cannot read {}", path.display()))
}

fn parse_params(json: &str) -> Result<Params, serde_json::Error> {
    serde_json::from_str(json)
}

/// A time with its sign, in seconds. A bare number is seconds too.
pub fn parse_signed_seconds(text: &str) -> anyhow::Result<f64> {
    let units = [("ms", 1e-3), ("s", 1.0), ("m", 60.0), ("h", 3600.0), ("d", 86_400.0), ("", 1.0)];
    let seconds = units
        .iter()
        .find_map(|(unit, seconds)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * seconds));
    seconds.filter(|it| it.is_finite()).context("expected a time such as 250ms, 30s, 10m or 2h")
}

pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds = parse_signed_seconds(text)?;
    anyhow::ensure!(seconds >= 0.0, "it cannot be negative");
    Duration::try_from_secs_f64(seconds).ok().context("it is too long")
}

/// A whole number of seconds, from `LEAST` to `MOST`.
pub fn parse_ttl<const LEAST: u32, const MOST: u32>(text: &str) -> anyhow::Result<u32> {
    let seconds = parse_signed_seconds(text)?;
    anyhow::ensure!(
        seconds.fract() == 0.0 && (LEAST.into()..=MOST.into()).contains(&seconds),
        "it must be a whole number of seconds from {LEAST} to {MOST}"
    );
    Ok(seconds as u32)
}
