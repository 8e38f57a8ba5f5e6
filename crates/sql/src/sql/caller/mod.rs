//! Who a client is, and what its access token lets it do. `journal/grants.md` gives the reasons.

mod rate;
mod reach;
pub mod refused;

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use meshrow_model::{ApiError, Code};
use meshrow_schema::leases::is_lease_table;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use self::rate::Rate;
pub(crate) use self::rate::{RateTerms, Rates};
use self::reach::Reach;
pub(crate) use self::reach::{first_word, words};
use crate::Schema;

const DENIED: &str = "permission denied: ";

/// The second is urgent.
static JANITORS: LazyLock<[Caller; 2]> =
    LazyLock::new(|| [(); 2].map(|()| Caller::new("(janitor)", Role::Admin, Grants::default())));

/// What a client may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// See the node's state, but no rows and no schema.
    Metrics,
    /// Also query and subscribe.
    Read,
    /// Also write rows.
    Write,
    /// Also change the schema and the members.
    Admin,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Metrics, Self::Read, Self::Write, Self::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Self::Metrics => "metrics",
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// The tables that a grant covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tables {
    #[default]
    All,
    /// Whichever have these names at the time, given in lower case.
    Named(BTreeSet<String>),
}

impl Tables {
    fn contains(&self, table: &str) -> bool {
        match self {
            Self::All => true,
            Self::Named(names) => names.contains(&table.to_ascii_lowercase()),
        }
    }
}

/// What narrows a role. The default narrows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants {
    pub read: Tables,
    /// A table must be in `read` too, since a write's errors and counts tell of its rows.
    pub write: Tables,
    /// Row changes in one transaction.
    pub max_rows: Option<NonZeroU64>,
    /// Row changes on this node, over all of the access token's connections.
    pub rows_per_second: Option<NonZeroU64>,
}

/// The holder of an access token. Clones share its rate. The default is the client of a node that has no
/// access tokens, or the node itself, and may do anything.
#[derive(Clone, Default)]
pub struct Caller(Option<Arc<Holder>>);

struct Holder {
    name: String,
    serial: u64,
    role: Role,
    grants: Grants,
    rate: Option<Rate>,
    is_removed: AtomicBool,
    /// For the schema that it last used.
    reach: RwLock<Option<Arc<Reach>>>,
}

impl std::fmt::Debug for Caller {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Caller({:?})", self.name())
    }
}

impl Caller {
    pub fn new(name: &str, role: Role, grants: Grants) -> Self {
        static NEXT_SERIAL: AtomicU64 = AtomicU64::new(1);
        Self(Some(Arc::new(Holder {
            name: name.to_owned(),
            serial: NEXT_SERIAL.fetch_add(1, Relaxed),
            role,
            rate: grants.rows_per_second.map(|rows| Rate::new(rows, Instant::now())),
            grants,
            is_removed: false.into(),
            reach: RwLock::default(),
        })))
    }

    /// The [default](Self::default), for whoever must lend one.
    pub fn unlimited() -> &'static Self {
        &Self(None)
    }

    /// The node itself, when it keeps leases or its DNS zone, and deletes rows that have ended.
    pub fn janitor() -> Self {
        JANITORS[0].clone()
    }

    /// The same, for writes that go before all clients'. No client may be able to ask for many of those.
    pub fn urgent_janitor() -> Self {
        JANITORS[1].clone()
    }

    pub fn is_janitor(&self) -> bool {
        JANITORS.iter().any(|it| self.is(it))
    }

    pub fn is_urgent(&self) -> bool {
        self.is(&JANITORS[1])
    }

    fn is(&self, other: &Self) -> bool {
        self.0.as_ref().zip(other.0.as_ref()).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
    }

    /// The access token's name, which is empty if there is no access token.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("", |it| &it.name)
    }

    pub fn role(&self) -> Role {
        self.0.as_ref().map_or(Role::Admin, |it| it.role)
    }

    pub fn grants(&self) -> &Grants {
        static ALL: Grants =
            Grants { read: Tables::All, write: Tables::All, max_rows: None, rows_per_second: None };
        self.0.as_ref().map_or(&ALL, |it| &it.grants)
    }

    /// Callers with the same number may see each other's results. It is 0 for clients who read all.
    pub fn audience(&self) -> u64 {
        self.0.as_ref().filter(|_| !self.reads_all() || self.is_janitor()).map_or(0, |it| it.serial)
    }

    pub fn reads_all(&self) -> bool {
        self.role() >= Role::Read && matches!(self.grants().read, Tables::All)
    }

    /// Every reader may see which leases are live.
    pub fn may_read(&self, table: &str) -> bool {
        self.role() >= Role::Read && (self.grants().read.contains(table) || is_lease_table(table))
    }

    pub fn may_write(&self, table: &str) -> bool {
        self.role() >= Role::Write && self.may_read(table) && self.grants().write.contains(table)
    }

    /// Whether a reload has removed or changed its access token's line.
    pub fn is_removed(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_removed.load(SeqCst))
    }

    pub fn remove(&self) {
        self.0.iter().for_each(|it| it.is_removed.store(true, SeqCst));
    }

    /// A request may begin its work long after it was let in.
    pub fn check_current(&self) -> Result<(), ApiError> {
        match self.is_removed() {
            true => Err(ApiError::new(
                Code::Unauthorized,
                "this access token has been removed or changed",
            )),
            false => Ok(()),
        }
    }

    pub fn check_role(&self, needed: Role) -> Result<(), ApiError> {
        if self.role() >= needed {
            return Ok(());
        }
        let (name, has, needs) = (self.name(), self.role().name(), needed.name());
        let message = format!("{DENIED}this needs the role `{needs}`, and {name} has `{has}`");
        Err(ApiError::new(Code::Forbidden, message))
    }

    pub fn check_read(&self, table: &str) -> Result<(), ApiError> {
        let refusal = || self.refusal(format_args!("read {table}, which is not in its `read=`"));
        self.may_read(table).then_some(()).ok_or_else(refusal)
    }

    pub fn check_write(&self, table: &str) -> Result<(), ApiError> {
        self.check_role(Role::Write)?;
        let refusal = || self.refusal(format_args!("write {table}, which is not in its `write=`"));
        self.may_write(table).then_some(()).ok_or_else(refusal)
    }

    /// For `what` tells of every table.
    pub fn check_reads_all(&self, what: &str) -> Result<(), ApiError> {
        let refusal = || self.refusal(format_args!("use {what}, which needs `read=*`"));
        self.reads_all().then_some(()).ok_or_else(refusal)
    }

    /// Whether another access token might have been allowed, unlike for SQL that nobody may run.
    pub fn is_refusal(error: &ApiError) -> bool {
        error.code == Code::Forbidden && error.error.starts_with(DENIED)
    }

    fn refusal(&self, deed: std::fmt::Arguments) -> ApiError {
        let message = format!("{DENIED}the token {} may not {deed}", self.name());
        ApiError::new(Code::Forbidden, message)
    }

    /// Refuses a statement that, on this schema, would reach a table outside the grants, or one that
    /// the node [refuses](refused) to all.
    pub fn check_statement(&self, schema: &Schema, sql: &str) -> Result<(), ApiError> {
        if !self.reads_all() || !matches!(self.grants().write, Tables::All) {
            self.reach(schema).check(self, sql)?;
        }
        refused::check_statement(schema, sql)
    }

    /// The schema without the tables that it may not read, their indexes, and the views over them.
    /// The first call for a schema blocks while the views compile.
    pub fn visible(&self, schema: &Arc<Schema>) -> Result<Arc<Schema>, ApiError> {
        if self.reads_all() { Ok(schema.clone()) } else { self.part_of(schema) }
    }

    /// The same, for a caller that may not read all.
    pub(crate) fn part_of(&self, schema: &Schema) -> Result<Arc<Schema>, ApiError> {
        self.reach(schema).visible(self)
    }

    fn reach(&self, schema: &Schema) -> Arc<Reach> {
        let latest = &self.0.as_ref().expect("only a token has limits").reach;
        let known = latest.read().clone().filter(|it| it.is_of(schema));
        known.unwrap_or_else(|| latest.write().insert(Arc::new(Reach::new(self, schema))).clone())
    }

    /// Refuses a transaction that has come to change too many rows. A rate alone allows a second's worth.
    pub fn check_size(&self, rows: u64) -> Result<(), ApiError> {
        let (limit, most) = match *self.grants() {
            Grants { max_rows: Some(most), .. } => ("max_rows", most),
            Grants { rows_per_second: Some(most), .. } => ("rows_per_second", most),
            _ => return Ok(()),
        };
        if rows <= most.get() {
            return Ok(());
        }
        let message = format!(
            "the token {} has {limit}={most}, and the transaction changes more rows: split it up",
            self.name()
        );
        Err(ApiError::new(Code::TooLarge, message))
    }

    /// Refuses a transaction before it runs, while the access token is ahead of its rate.
    pub fn check_rate(&self) -> Result<(), ApiError> {
        self.spend(0)
    }

    /// Counts a row that the node writes on its behalf.
    pub fn charge_one_row(&self) -> Result<(), ApiError> {
        self.spend(1)
    }

    /// Counts a transaction's rows against the rate, less what its earlier runs have `paid`. Every run ends
    /// here, perhaps long after it was let in, so the access token must still be good.
    pub fn charge(&self, rows: u64, paid: &AtomicU64) -> Result<(), ApiError> {
        self.check_current()?;
        match rows.saturating_sub(paid.load(Relaxed)) {
            0 => Ok(()),
            owed => self.spend(owed).map(|()| paid.store(rows, Relaxed)),
        }
    }

    /// Counts rows that the leader has changed for it.
    pub fn owe(&self, rows: u64) {
        self.0.iter().flat_map(|it| &it.rate).for_each(|rate| rate.owe(rows, Instant::now()));
    }

    pub(crate) fn rate_terms(&self) -> Option<RateTerms> {
        Some(self.0.as_ref()?.rate.as_ref()?.terms)
    }

    fn spend(&self, rows: u64) -> Result<(), ApiError> {
        match self.0.as_ref().and_then(|it| it.rate.as_ref()) {
            Some(rate) if !rate.spend(rows, Instant::now()) => Err(rate.terms.refusal(self.name())),
            _ => Ok(()),
        }
    }
}
