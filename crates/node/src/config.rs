//! A node's settings, from flags, the environment and one TOML file, in that order of priority.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::BoolishValueParser;
use meshrow_core::ids::Address;
use meshrow_core::transfer::Budget;
use meshrow_history::Bounds;
use serde::Deserialize;

use crate::access::{Access, AccessOptions};
use crate::follower::Follow;
use crate::seeds::Seed;
use crate::text_file::read_text;
use crate::ticket::Ticket;

const DEFAULT_DIR: &str = "meshrow-data";
const DEFAULT_HTTP: SocketAddr = loopback(7480);
const DEFAULT_PEER: SocketAddr = loopback(7481);
const MAX_DEFAULT_THREADS: usize = 32;
const MAX_LABEL_BYTES: usize = 128;

const fn loopback(port: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), port)
}

/// Settings as given, each one optional. The file's keys are the flags' names with underscores.
#[derive(Clone, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// A TOML file of these settings; flags and the environment win over it
    #[arg(long, env = "MESHROW_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,

    /// The data directory [default: ./meshrow-data]
    #[arg(long, env = "MESHROW_DIR")]
    pub dir: Option<PathBuf>,

    /// This node's name in status and logs [default: the host's name]
    #[arg(long, env = "MESHROW_NAME")]
    pub name: Option<String>,

    /// A name shared by nodes that are close to each other
    #[arg(long, env = "MESHROW_REGION")]
    pub region: Option<String>,

    /// Where to listen for HTTP clients [default: 127.0.0.1:7480]
    #[arg(long, env = "MESHROW_HTTP", value_name = "ADDR")]
    pub http: Option<SocketAddr>,

    /// Where to listen for PostgreSQL clients [default: nowhere]
    #[arg(long, env = "MESHROW_PG", value_name = "ADDR")]
    pub pg: Option<SocketAddr>,

    /// Where to answer DNS questions from `dns_records`, over UDP and TCP [default: nowhere]
    #[arg(long, env = "MESHROW_DNS", value_name = "ADDR")]
    pub dns: Option<SocketAddr>,

    /// Where to listen for peers [default: 127.0.0.1:7481]
    #[arg(long, env = "MESHROW_PEER", value_name = "ADDR")]
    pub peer: Option<SocketAddr>,

    /// The address or DNS name at which peers reach this node [default: that of --peer]
    #[arg(long, env = "MESHROW_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<Address>,

    /// The peer address or DNS name of any node of the fleet (repeatable)
    #[arg(long = "seed", env = "MESHROW_SEEDS", value_name = "HOST:PORT", value_delimiter = ',')]
    pub seeds: Vec<Seed>,

    /// The fleet's secret
    #[arg(long, env = "MESHROW_SECRET", hide_env_values = true)]
    pub secret: Option<String>,

    /// A file that holds the fleet's secret
    #[arg(long, env = "MESHROW_SECRET_FILE", value_name = "FILE")]
    pub secret_file: Option<PathBuf>,

    /// A ticket from `meshrow member ticket`, to join a fleet that has evicted a member
    #[arg(long, env = "MESHROW_TICKET", hide_env_values = true)]
    pub ticket: Option<String>,

    /// A file that holds such a ticket. It may be missing, so delete it once the node has joined
    #[arg(long, env = "MESHROW_TICKET_FILE", value_name = "FILE")]
    pub ticket_file: Option<PathBuf>,

    /// Be a read-only follower of the first of these nodes that answers, and no member
    #[arg(long, env = "MESHROW_FOLLOW", value_name = "URL", value_delimiter = ',')]
    pub follow: Vec<String>,

    /// A follower's access token, from its upstreams' tokens file. It copies the tables that this may read
    #[arg(long, env = "MESHROW_ACCESS_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    pub access_token: Option<String>,

    /// A file that holds that token
    #[arg(long, env = "MESHROW_ACCESS_TOKEN_FILE", value_name = "FILE")]
    pub access_token_file: Option<PathBuf>,

    /// A follower shows each change only after this long, such as 90s or 5m [default: at once]
    #[arg(long, env = "MESHROW_DELAY", value_name = "TIME")]
    pub delay: Option<String>,

    /// Make writes strict unless a request says otherwise
    #[arg(long, env = "MESHROW_STRICT", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub strict: Option<bool>,

    /// Retire the old disk of a node that started empty or as a copy after this long, and strand its unsent writes [default: never]
    #[arg(long, env = "MESHROW_REPLACED_GRACE_SECONDS", value_name = "SECONDS")]
    pub replaced_grace_seconds: Option<NonZeroU32>,

    /// Retire a member that has been silent for this long, and strand its unsent writes. No strict write is given up [default: never]
    #[arg(long, env = "MESHROW_RETIRE_SILENT_SECONDS", value_name = "SECONDS")]
    pub retire_silent_seconds: Option<NonZeroU32>,

    /// Leave the fleet for good at SIGTERM or SIGINT, as `meshrow member leave` does
    #[arg(long, env = "MESHROW_LEAVE_ON_STOP", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub leave_on_stop: Option<bool>,

    /// At every start, answer only after hearing from a majority of the voters, and after a boot only once proven
    #[arg(long, env = "MESHROW_WAIT_FOR_VOTERS", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub wait_for_voters: Option<bool>,

    /// This disk is never rolled back or cloned, so after a boot or a move the node is its member, and needs no peer to vouch for it
    #[arg(long, env = "MESHROW_TRUST_DISK", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub trust_disk: Option<bool>,

    /// This machine's clock is right at this start, though it is far from the last time that the node knew and no peer confirms it
    #[arg(long, env = "MESHROW_TRUST_CLOCK", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub trust_clock: Option<bool>,

    /// Write peers' rows straight into the file's pages. With false they go through SQL, which is slower [default: true]
    #[arg(long, env = "MESHROW_DIRECT_APPLY", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub direct_apply: Option<bool>,

    /// The most Mbit/s at which to send snapshots, or 0 for no limit [default: 800]
    #[arg(long, env = "MESHROW_SNAPSHOT_MBIT", value_name = "MBIT")]
    pub snapshot_mbit: Option<u32>,

    /// How much of that may go to other regions, or 0 for all of it [default: 240]
    #[arg(long, env = "MESHROW_SNAPSHOT_WAN_MBIT", value_name = "MBIT")]
    pub snapshot_wan_mbit: Option<u32>,

    /// Threads that serve clients [default: 2 for each core, from 6 to 32; 1 on one core]
    #[arg(long, env = "MESHROW_CLIENT_THREADS", value_name = "N")]
    pub client_threads: Option<NonZeroUsize>,

    /// The memory to stay within, in MiB [default: the machine's or its control group's, up to 4096]
    #[arg(long, env = "MESHROW_MEMORY_MB", value_name = "MIB")]
    pub memory_mb: Option<usize>,

    /// How long to keep this node's own transactions, with the values that they replaced [default: 86400]
    #[arg(long, env = "MESHROW_HISTORY_SECONDS", value_name = "SECONDS")]
    pub history_seconds: Option<u32>,

    /// The most disk that they may take, in MiB, or 0 to keep no history [default: 1024]
    #[arg(long, env = "MESHROW_HISTORY_MB", value_name = "MIB")]
    pub history_mb: Option<u32>,

    /// How to print logs [default: text]
    #[arg(long, env = "MESHROW_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,

    #[command(flatten)]
    pub clients: AccessOptions,

    /// For tests: delay, cap and cut this node's peer links as this file says
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub links: Option<PathBuf>,
}

/// How log lines are printed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Checked settings, with defaults filled in.
#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    pub name: String,
    /// Empty if none was given.
    pub region: String,
    pub http: SocketAddr,
    pub pg: Option<SocketAddr>,
    pub dns: Option<SocketAddr>,
    pub peer: SocketAddr,
    pub advertise: Option<Address>,
    pub seeds: Vec<Seed>,
    /// The secret that was given. Without one, the node uses the secret in its directory.
    pub secret: Option<String>,
    pub(crate) ticket: Option<Ticket>,
    /// Present if the node is a follower.
    pub follow: Option<Follow>,
    pub strict: bool,
    pub replaced_grace: Option<Duration>,
    /// Lets pruning go on after a crash with no operator. It is off, because a member that was only cut
    /// off then has its plain writes stranded. Turn it on where machines vanish with their disks.
    /// See `journal/churn.md`.
    pub retire_silent: Option<Duration>,
    /// Spares an operator each retirement. It is off, because every restart would then be a join. Turn
    /// it on where a stop takes the disk with it. See `journal/churn.md`.
    pub leave_on_stop: bool,
    /// Asks more of a start than the default does. It is off, because a region that is cut off must
    /// still serve.
    pub wait_for_voters: bool,
    pub direct_apply: bool,
    /// The operator's word that the disk is no old image and no clone.
    pub trust_disk: bool,
    /// The operator's word that the clock is right at the start.
    pub trust_clock: bool,
    pub snapshot_budget: Budget,
    pub client_threads: usize,
    /// The memory budget, in bytes.
    pub memory: usize,
    pub history: Bounds,
    pub log_format: LogFormat,
    /// As at the start. [`Node::access`](crate::Node::access) follows reloads.
    pub(crate) access: Access,
    /// The flags and the environment, from which a reload begins again.
    pub(crate) given: Options,
    pub links: Option<PathBuf>,
}

impl Options {
    /// Merges in the file, fills in defaults and checks the result.
    pub fn resolve(self) -> Result<Config> {
        let file = self.config.as_deref().map(Self::read).transpose()?.unwrap_or_default();
        let secret = match self.given_secret()? {
            None => file.given_secret()?,
            secret => secret,
        };
        let ticket = match self.given_ticket()? {
            None => file.given_ticket()?,
            ticket => ticket,
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let (budget, bytes) = (Budget::default(), |mbit| u64::from(mbit) * 125_000);
        let config = Config {
            given: self.clone(),
            follow: Follow::of(&self, &file)?,
            dir: std::path::absolute(self.dir.or(file.dir).unwrap_or_else(|| DEFAULT_DIR.into()))
                .context("`dir` is not a usable path")?,
            name: self.name.or(file.name).unwrap_or_else(host_name),
            region: self.region.or(file.region).unwrap_or_default(),
            http: self.http.or(file.http).unwrap_or(DEFAULT_HTTP),
            pg: self.pg.or(file.pg),
            dns: self.dns.or(file.dns),
            peer: self.peer.or(file.peer).unwrap_or(DEFAULT_PEER),
            advertise: self.advertise.or(file.advertise),
            seeds: if self.seeds.is_empty() { file.seeds } else { self.seeds },
            secret,
            ticket,
            strict: self.strict.or(file.strict).unwrap_or(false),
            replaced_grace: (self.replaced_grace_seconds.or(file.replaced_grace_seconds))
                .map(|it| Duration::from_secs(it.get().into())),
            retire_silent: (self.retire_silent_seconds.or(file.retire_silent_seconds))
                .map(|it| Duration::from_secs(it.get().into())),
            leave_on_stop: self.leave_on_stop.or(file.leave_on_stop).unwrap_or(false),
            direct_apply: self.direct_apply.or(file.direct_apply).unwrap_or(true),
            wait_for_voters: self.wait_for_voters.or(file.wait_for_voters).unwrap_or(false),
            trust_disk: self.trust_disk.or(file.trust_disk).unwrap_or(false),
            trust_clock: self.trust_clock.or(file.trust_clock).unwrap_or(false),
            snapshot_budget: Budget {
                total: self.snapshot_mbit.or(file.snapshot_mbit).map_or(budget.total, bytes),
                far: self.snapshot_wan_mbit.or(file.snapshot_wan_mbit).map_or(budget.far, bytes),
            },
            client_threads: (self.client_threads.or(file.client_threads))
                .map_or(default_threads(cores), NonZeroUsize::get),
            memory: crate::budget::memory(self.memory_mb.or(file.memory_mb))?,
            history: Bounds {
                age: (self.history_seconds.or(file.history_seconds))
                    .map_or(Bounds::default().age, |it| Duration::from_secs(it.into())),
                bytes: (self.history_mb.or(file.history_mb))
                    .map_or(Bounds::default().bytes, |it| u64::from(it) << 20),
            },
            log_format: self.log_format.or(file.log_format).unwrap_or_default(),
            access: self.clients.resolve(file.clients)?,
            links: self.links,
        };
        config.check()?;
        Ok(config)
    }

    /// Reads a TOML file. Its relative paths start at its own directory.
    fn read(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let mut file: Self =
            toml::from_str(&text)
                .map_err(|error| without_values(&error, &text))
                .with_context(|| format!("{} is not a valid configuration", path.display()))?;
        let base = path.parent().unwrap_or(Path::new(""));
        let paths = [
            &mut file.dir,
            &mut file.secret_file,
            &mut file.ticket_file,
            &mut file.access_token_file,
        ]
        .into_iter()
        .flatten();
        for relative in paths.chain(file.clients.paths()) {
            *relative = base.join(&relative);
        }
        Ok(file)
    }

    fn given_ticket(&self) -> Result<Option<Ticket>> {
        let text = match (&self.ticket, &self.ticket_file) {
            (Some(_), Some(_)) => bail!("give `ticket` or `ticket-file`, not both"),
            (None, Some(path)) if path.try_exists().unwrap_or(true) => Some(read_text(path)?),
            (ticket, _) => ticket.clone(),
        };
        text.filter(|it| !it.trim().is_empty()).map(|it| it.parse()).transpose()
    }

    fn given_secret(&self) -> Result<Option<String>> {
        match (&self.secret, &self.secret_file) {
            (Some(_), Some(_)) => bail!("give `secret` or `secret-file`, not both"),
            (None, Some(path)) => read_text(path).map(Some),
            (secret, None) => Ok(secret.clone()),
        }
    }
}

impl Config {
    fn check(&self) -> Result<()> {
        ensure!(!self.name.is_empty(), "`name` is empty");
        for (setting, label) in [("name", &self.name), ("region", &self.region)] {
            ensure!(
                label.len() <= MAX_LABEL_BYTES && !label.contains(char::is_control),
                "`{setting}` must be at most {MAX_LABEL_BYTES} bytes, without control characters"
            );
        }
        ensure!(
            self.http != self.peer || self.http.port() == 0 || self.follow.is_some(),
            "`http` and `peer` are both {}: give each its own port",
            self.http
        );
        self.access.check_listener("http", self.http)?;
        self.pg.map(|address| self.access.check_listener("pg", address)).transpose()?;
        let reachable = self.advertise.unwrap_or(self.peer.into());
        ensure!(
            !matches!(reachable, Address::Ip(socket) if socket.ip().is_unspecified()),
            "peers cannot dial {reachable}: set `advertise` to an address or name at which they reach this node"
        );
        ensure!(self.advertise.is_none_or(|addr| addr.port() != 0), "`advertise` needs a port");
        Ok(())
    }
}

fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Busy connections that share a thread wait for each other even while a core is idle. With more
/// threads than cores few do, and the kernel moves threads to where there is room. But when cores run
/// short each takes as much as the writer, so there are not many more.
fn default_threads(cores: usize) -> usize {
    if cores == 1 { 1 } else { (2 * cores).clamp(6, MAX_DEFAULT_THREADS) }
}

/// Says where a file is wrong, and why. The parser would quote the line, which may hold the secret.
fn without_values(error: &toml::de::Error, text: &str) -> anyhow::Error {
    let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
    let (number, line) = (1..).zip(before.split('\n')).last().unwrap_or_default();
    let is_name =
        |name: &&str| name.bytes().all(|it| it.is_ascii_lowercase() || b"_.".contains(&it));
    let setting = line.split_once('=').map(|(name, _)| name.trim()).filter(is_name);
    let setting = setting.map(|name| format!(", `{name}`")).unwrap_or_default();
    let why = match error.message().rsplit_once(", expected ") {
        Some((_, "a sequence")) => "expected a list, such as [\"a\"] or [\"a\", \"b\"]".into(),
        Some((found, expected)) if found.starts_with("invalid ") => format!("expected {expected}"),
        _ => error.message().into(),
    };
    anyhow::anyhow!("line {number}{setting}: {why}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_file(text: &str, options: Options) -> (tempfile::TempDir, Result<Config>) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("meshrow.toml");
        std::fs::write(&path, text).unwrap();
        (dir, Options { config: Some(path), ..options }.resolve())
    }

    #[test]
    fn flags_win_over_the_file_and_the_file_over_defaults() {
        let text = "\u{feff}# A node\r\nname = 'a'\r\nstrict = true\r\ndir = 'data'\r\n\
                    seeds = ['db.internal:7481']\r\nsecret_file = 'missing'";
        let flags =
            Options { name: Some("b".into()), secret: Some("s".into()), ..Options::default() };
        let (dir, config) = with_file(text, flags);
        let config = config.unwrap();
        assert_eq!((config.name.as_str(), config.strict, config.http), ("b", true, DEFAULT_HTTP));
        assert_eq!(config.dir, dir.path().join("data"));
        assert_eq!(config.seeds, ["db.internal:7481".parse().unwrap()]);
        assert_eq!(config.secret.as_deref(), Some("s"));
    }

    #[test]
    fn no_mistake_in_the_file_prints_the_secret() {
        for form in [
            "secret = @",
            "secret = '@",
            "secrets = '@'",
            "secret = ['@']",
            "strict = '@'",
            "secret = '@'\nsecret = '@'",
            "[clients]\nsecret = '@'",
        ] {
            let text = format!("name = 'a'\n{}", form.replace('@', "1234567890123456"));
            let error = format!("{:#}", with_file(&text, Options::default()).1.err().unwrap());
            assert!(error.contains("line ") && !error.contains("1234567890"), "{error}");
        }
    }

    #[test]
    fn a_bad_file_is_refused_with_the_cause() {
        for (text, cause) in [
            ("nmae = 'a'", "unknown field `nmae`"),
            ("links = 'links.json'", "unknown field `links`"),
            ("follow = 'http://a:7480'", "`follow`: expected a list"),
            ("http = '7480'", "line 1"),
            ("seeds = ['db.internal:port']", "HOST:PORT"),
            ("peer = '0.0.0.0:7481'", "set `advertise`"),
            ("peer = '127.0.0.1:7480'", "its own port"),
            ("secret = 'a'\nsecret_file = 'b'", "not both"),
            ("secret_file = 'missing'", "cannot read"),
            ("http = '0.0.0.0:7480'", "other machines can reach"),
            ("pg = '0.0.0.0:7482'", "other machines can reach"),
            ("clients.tls_cert = 'chain.pem'", "give both"),
        ] {
            let error = format!("{:#}", with_file(text, Options::default()).1.err().unwrap());
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
