//! A session's settings, for `SET` and `SHOW`.

mod values;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use meshrow_api::Level;
use meshrow_core::token::Token;
use meshrow_node::{Config, Node, WriteOptions};
use meshrow_values::Zone;

use self::values::{date_style, duration, number, passes_as_utf8, shown_duration, zone_name};
use crate::error::{Error, Result, fail, state};
use crate::types::parse_bool;

/// The oldest version whose clients' catalog queries are all answered.
pub(crate) const SERVER_VERSION: &str = "14.0";
pub(crate) const TOKEN: &str = "meshrow.token";
const MAX_UNFOLLOWED: usize = 16;
/// A setting's value, and that of `meshrow.after`. Each savepoint keeps copies.
const MAX_VALUE_BYTES: (usize, usize) = (8 << 10, 1 << 20);
/// PostgreSQL cuts an application's name to this.
const NAME_BYTES: usize = 63;

/// Facts about the server. Setting one is fine only to the value that it has.
const FIXED: &[(&str, &str)] = &[
    ("server_version", SERVER_VERSION),
    ("server_version_num", "140000"),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("bytea_output", "hex"),
    ("in_hot_standby", "off"),
    ("is_superuser", "off"),
    ("default_table_access_method", "heap"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
];

/// Drivers set these unasked. They are kept and shown, and only [`Reading`] and notices depend on any.
const INERT: &[(&str, &str)] = &[
    ("application_name", ""),
    ("client_min_messages", "notice"),
    ("DateStyle", "ISO, MDY"),
    ("extra_float_digits", "1"),
    ("IntervalStyle", "postgres"),
    ("jit", "off"),
    ("lock_timeout", "0"),
    ("search_path", "\"$user\", public"),
    ("synchronous_commit", "on"),
    ("TimeZone", "UTC"),
];

const MESSAGE_LEVELS: &str = "debug5 debug4 debug3 debug2 debug1 log info notice warning error";
const INTERVAL_STYLES: &str = "postgres postgres_verbose sql_standard iso_8601";
/// What `synchronous_commit` takes besides a boolean. Each means `on` to a server with no standbys.
const COMMIT_LEVELS: [&str; 3] = ["local", "remote_write", "remote_apply"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Isolation {
    ReadUncommitted,
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Isolation {
    pub fn named(name: &str) -> Option<Self> {
        [Self::ReadUncommitted, Self::ReadCommitted, Self::RepeatableRead, Self::Serializable]
            .into_iter()
            .find(|level| level.name().eq_ignore_ascii_case(name))
    }

    /// Each level is given as itself or as a stricter one: serializable, or else read committed.
    pub fn is_serializable(self) -> bool {
        matches!(self, Self::RepeatableRead | Self::Serializable)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::ReadUncommitted => "read uncommitted",
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dialect {
    Postgres,
    Sqlite,
}

/// The settings on which a statement's meaning depends.
#[derive(Clone, Debug)]
pub(crate) struct Reading {
    pub dialect: Dialect,
    pub zone: Zone,
    /// It holds no quote.
    pub zone_name: String,
    /// The client expects dates and intervals in the one style in which each is printed.
    pub prints_times: bool,
    pub prints_intervals: bool,
    /// It expects floats with all their digits.
    pub prints_floats: bool,
    /// Its `search_path` has the schema `public`.
    pub sees_public: bool,
}

impl Default for Reading {
    fn default() -> Self {
        let (zone, zone_name) = (Zone::default(), "UTC".to_owned());
        Self {
            dialect: Dialect::Postgres,
            zone,
            zone_name,
            prints_times: true,
            prints_intervals: true,
            prints_floats: true,
            sees_public: true,
        }
    }
}

impl PartialEq for Reading {
    fn eq(&self, other: &Self) -> bool {
        let parts = |it: &Self| {
            (it.dialect, it.prints_times, it.prints_intervals, it.prints_floats, it.sees_public)
        };
        parts(self) == parts(other) && self.zone_name == other.zone_name
    }
}

/// Each transaction takes two copies.
#[derive(Clone, Debug, Default)]
pub(crate) struct Settings {
    pub reading: Arc<Reading>,
    /// `None` takes the node's setting.
    strict: Option<bool>,
    node_is_strict: bool,
    /// It is to clients what a standby of PostgreSQL is.
    pub node_is_follower: bool,
    other_region: bool,
    pub level: Level,
    /// Writes that the session has waited for.
    pub after: Vec<Token>,
    /// Earlier values of that, which no write of the session has followed yet.
    unfollowed: Option<Arc<[Token]>>,
    /// A write has followed `after`.
    is_followed: bool,
    pub timeout: Option<Duration>,
    pub idle_timeout: Option<Duration>,
    pub isolation: Isolation,
    pub read_only: bool,
    pub user: Arc<str>,
    pub database: Arc<str>,
    inert: Arc<BTreeMap<&'static str, String>>,
}

impl Settings {
    pub fn application(&self) -> String {
        self.get("application_name").unwrap_or_default()
    }

    /// The node's defaults, then the start-up message's `-c name=value` options, then its parameters.
    pub fn at_startup(node: &Config, parameters: &BTreeMap<String, String>) -> Result<Self> {
        let given = |name| parameters.get(name).filter(|it| !it.is_empty()).cloned();
        let Some(user) = given("user") else {
            fail!(NOT_AUTHORIZED, "no user name is specified in the start-up message");
        };
        let database = given("database").unwrap_or_else(|| user.clone());
        let (user, database) = (user.into(), database.into());
        let mut settings = Self {
            node_is_strict: node.strict,
            node_is_follower: node.follow.is_some(),
            user,
            database,
            ..Self::default()
        };
        settings.set_options(&given("options").unwrap_or_default())?;
        for (name, value) in parameters {
            match name.as_str() {
                "user" | "database" | "options" => {}
                "replication" if parse_bool(value) == Some(false) => {}
                "replication" => return Err(Error::unsupported("a replication connection")),
                _ if name.starts_with("_pq_.") => {}
                _ => settings.set(name, value)?,
            }
        }
        Ok(settings)
    }

    fn set_options(&mut self, options: &str) -> Result<()> {
        let (mut words, mut chars) = (vec![String::new()], options.chars());
        while let Some(next) = chars.next() {
            let word = words.last_mut().expect("there is always one");
            match next {
                '\\' => word.extend(chars.next()),
                _ if next.is_ascii_whitespace() => words.push(String::new()),
                _ => word.push(next),
            }
        }
        for option in words.iter().filter(|&option| !option.is_empty() && option != "-c") {
            let setting = option.strip_prefix("-c").or_else(|| option.strip_prefix("--"));
            let Some((name, value)) = setting.unwrap_or(option).split_once('=') else {
                fail!(BAD_SETTING, "the option {option} should look like -c name=value");
            };
            self.set(&name.replace('-', "_"), value)?;
        }
        Ok(())
    }

    /// Whether the client wants notices of this severity.
    pub fn hears(&self, severity: &str) -> bool {
        let least = self.inert.get("client_min_messages").map_or("notice", String::as_str);
        MESSAGE_LEVELS
            .split(' ')
            .skip_while(|it| *it != least)
            .any(|it| it.eq_ignore_ascii_case(severity))
    }

    /// What a commit takes from the settings.
    pub fn write_options(&self) -> WriteOptions {
        let after = self.unfollowed.iter().flat_map(|it| it.iter()).chain(&self.after);
        let Self { strict, other_region, timeout, .. } = *self;
        let after = after.cloned().collect();
        WriteOptions { strict, other_region, after, timeout, ..WriteOptions::default() }
    }

    /// Tokens add up until a write has followed them. Setting none drops them all.
    fn follow(&mut self, tokens: Vec<Token>) {
        let mut earlier = self.write_options().after;
        earlier.retain(|token| !tokens.is_empty() && !self.is_followed && !tokens.contains(token));
        self.unfollowed = (!earlier.is_empty()).then(|| earlier.into());
        (self.after, self.is_followed) = (tokens, false);
    }

    /// A session that only reads may set tokens for ever. The node holds all of those, so its own
    /// position can stand for them.
    pub fn bound_unfollowed(&mut self, node: &Node) {
        if self.unfollowed.as_ref().is_some_and(|tokens| tokens.len() > MAX_UNFOLLOWED) {
            self.unfollowed = Some([node.position()].into());
        }
    }

    /// Call it after a write, which every later write of the node follows anyway.
    pub fn forget_followed(&mut self) {
        (self.unfollowed, self.is_followed) = (None, true);
    }

    /// A quick test, which is true whenever what is [reported](Self::reported) differs.
    pub fn may_report_otherwise(&self, other: &Self) -> bool {
        !Arc::ptr_eq(&self.reading, &other.reading) || self.read_only != other.read_only
    }

    /// What a client is told without asking, and again when it changes.
    pub fn reported(&self) -> HashMap<String, String> {
        let fixed = FIXED.iter().map(|(name, _)| *name);
        let others = ["application_name", "DateStyle", "IntervalStyle", "TimeZone"];
        let names = fixed.chain(others).chain(["default_transaction_read_only"]);
        names.filter_map(|name| Some((name.to_owned(), self.get(name).ok()?))).collect()
    }

    /// The rows of `pg_settings`, where a duration is a number of milliseconds.
    pub fn listed(&self) -> impl Iterator<Item = (&'static str, String)> {
        let own = "default_transaction_isolation default_transaction_read_only statement_timeout \
            idle_in_transaction_session_timeout meshrow.after meshrow.dialect meshrow.level \
            meshrow.other_region meshrow.strict";
        let names = FIXED.iter().chain(INERT).map(|(name, _)| *name).chain(own.split(' '));
        names.filter_map(|name| {
            let shown = self.get(name).ok()?;
            let time = duration(&shown).filter(|_| name.ends_with("_timeout"));
            Some((name, time.map_or(shown, |it| it.as_millis().to_string())))
        })
    }

    pub fn get(&self, name: &str) -> Result<String> {
        let on = |flag: bool| if flag { "on" } else { "off" }.to_owned();
        Ok(match name.to_ascii_lowercase().as_str() {
            "meshrow.strict" => on(self.strict.unwrap_or(self.node_is_strict)),
            "meshrow.dialect" => format!("{:?}", self.reading.dialect).to_ascii_lowercase(),
            "meshrow.level" => self.level.name().to_owned(),
            "meshrow.other_region" => on(self.other_region),
            "meshrow.after" => {
                self.after.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
            }
            "statement_timeout" => shown_duration(self.timeout),
            "idle_in_transaction_session_timeout" => shown_duration(self.idle_timeout),
            "default_transaction_isolation" => self.isolation.name().to_owned(),
            "default_transaction_read_only" => on(self.read_only),
            "in_hot_standby" => on(self.node_is_follower),
            _ => {
                let (name, default) =
                    find(FIXED, name).or(find(INERT, name)).ok_or(unknown(name))?;
                self.inert.get(name).map_or(default, String::as_str).to_owned()
            }
        })
    }

    pub fn reset(&mut self, name: &str, initial: &Self) -> Result<()> {
        self.set(name, &initial.get(name)?)?;
        if name.eq_ignore_ascii_case("meshrow.strict") {
            self.strict = initial.strict;
        }
        Ok(())
    }

    pub fn set(&mut self, name: &str, mut value: &str) -> Result<()> {
        if name.eq_ignore_ascii_case("application_name") {
            value = &value[..value.floor_char_boundary(NAME_BYTES)];
        }
        let is_tokens = name.eq_ignore_ascii_case("meshrow.after");
        let most = if is_tokens { MAX_VALUE_BYTES.1 } else { MAX_VALUE_BYTES.0 };
        if value.len() > most {
            fail!(TOO_LARGE, "the value of {name:.63} is limited to {} KiB", most >> 10);
        }
        let invalid =
            || Error::new(state::BAD_SETTING, format!("invalid value for \"{name}\": \"{value}\""));
        let flag = || parse_bool(value).ok_or_else(invalid);
        let limit = || duration(value).ok_or_else(invalid).map(|it| (!it.is_zero()).then_some(it));
        let lower = value.to_ascii_lowercase();
        let among = |all: &str| all.split(' ').find(|it| *it == lower).map(str::to_owned);
        match name.to_ascii_lowercase().as_str() {
            "meshrow.dialect" => {
                Arc::make_mut(&mut self.reading).dialect = match lower.as_str() {
                    "postgres" | "postgresql" => Dialect::Postgres,
                    "sqlite" => Dialect::Sqlite,
                    _ => return Err(invalid()),
                };
            }
            "timezone" => {
                let zone_name = zone_name(value).ok_or_else(invalid)?;
                let reading = Arc::make_mut(&mut self.reading);
                reading.zone = Zone::named(&zone_name)?;
                let listed = reading.zone.listed_name().filter(|_| zone_name.contains('/'));
                let shown = listed.map_or(zone_name, str::to_owned);
                let is_utc = ["Etc/UTC", "<+00>-00"].contains(&&*shown);
                reading.zone_name = if is_utc { "UTC" } else { &shown }.to_owned();
                Arc::make_mut(&mut self.inert).insert("TimeZone", shown);
            }
            "meshrow.strict" => self.strict = Some(flag()?),
            "meshrow.level" => self.level = lower.parse().map_err(|_| invalid())?,
            "meshrow.other_region" => self.other_region = flag()?,
            "meshrow.after" => {
                let tokens = value.split(',').map(str::trim).filter(|token| !token.is_empty());
                self.follow(
                    tokens.map(str::parse).collect::<Result<_, _>>().map_err(|_| invalid())?,
                );
            }
            "statement_timeout" => self.timeout = limit()?,
            "idle_in_transaction_session_timeout" => self.idle_timeout = limit()?,
            "default_transaction_isolation" => {
                self.isolation = Isolation::named(value).ok_or_else(invalid)?;
            }
            "default_transaction_read_only" => self.read_only = flag()?,
            "client_encoding" if passes_as_utf8(value) => {}
            TOKEN => fail!(BAD_SETTING, "{TOKEN} can only be shown: set meshrow.after to wait"),
            _ => match (find(FIXED, name), find(INERT, name)) {
                (Some((_, fixed)), _) if fixed.eq_ignore_ascii_case(value) => {}
                (Some((_, fixed @ ("on" | "off"))), _) if flag()? == (fixed == "on") => {}
                (Some((name, fixed)), _) => fail!(NOT_SUPPORTED, "{name} can only be {fixed}"),
                (_, Some((name, _))) => {
                    let value = match name {
                        "DateStyle" => date_style(&self.get(name)?, value).ok_or_else(invalid)?,
                        "IntervalStyle" => among(INTERVAL_STYLES).ok_or_else(invalid)?,
                        "client_min_messages" if lower == "debug" => "debug2".to_owned(),
                        "client_min_messages" => among(MESSAGE_LEVELS).ok_or_else(invalid)?,
                        "extra_float_digits" => {
                            let digits = number(value).map(|it| it.round_ties_even() as i64);
                            digits
                                .filter(|it| (-15..=3).contains(it))
                                .ok_or_else(invalid)?
                                .to_string()
                        }
                        "lock_timeout" => shown_duration(limit()?),
                        "synchronous_commit" if COMMIT_LEVELS.contains(&&*lower) => lower.clone(),
                        "synchronous_commit" | "jit" => {
                            if flag()? { "on" } else { "off" }.to_owned()
                        }
                        "application_name" => {
                            let shown =
                                |it| if matches!(it, b' '..=b'~') { it as char } else { '?' };
                            value.bytes().map(shown).collect()
                        }
                        _ => value.to_owned(),
                    };
                    let reading = Arc::make_mut(&mut self.reading);
                    match name {
                        "IntervalStyle" => reading.prints_intervals = lower == "postgres",
                        "search_path" => reading.sees_public = crate::sql::has_public(&value),
                        "extra_float_digits" => {
                            reading.prints_floats = value.parse().unwrap_or(1) > 0;
                        }
                        "DateStyle" => reading.prints_times = value.starts_with("ISO"),
                        _ => {}
                    }
                    Arc::make_mut(&mut self.inert).insert(name, value);
                }
                (None, None) => return Err(unknown(name)),
            },
        }
        Ok(())
    }
}

/// A setting's name as PostgreSQL spells it.
pub(crate) fn spelt(name: &str) -> String {
    find(INERT, name).map_or_else(|| name.to_ascii_lowercase(), |(name, _)| name.to_owned())
}

type Entry = (&'static str, &'static str);

fn find(table: &[Entry], name: &str) -> Option<Entry> {
    table.iter().copied().find(|(known, _)| known.eq_ignore_ascii_case(name))
}

fn unknown(name: &str) -> Error {
    Error::new(state::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
}
