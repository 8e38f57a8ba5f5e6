//! The leader's private copy of the tables, on which it runs linearizable writes one after another.
//!
//! It is a workspace on a recent commit, plus the bundles that this commit lacks. It moves to a newer commit often,
//! and then makes the effects of those bundles again. So the node's writer neither waits for it nor works for it.

mod bytes_and_text;
mod knowledge;
mod outcomes;
mod saved;

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, TxnId};
use meshrow_core::rows::{self, Effect, TableId};
use meshrow_core::term::{MAX_BUNDLE_BYTES, Ran, Request};
use meshrow_model::{ApiError, Code};
use meshrow_values::clock;

pub use self::knowledge::{Keys, Lives};
use self::outcomes::Outcomes;
pub use self::outcomes::{Claimed, claimed};
use super::Workspace;
use crate::rows::table::Table;
use crate::sql::caller::Rates;
use crate::sql::forwarded::{Json, Outcome, Sender};
use crate::sql::members::without_own_view;
use crate::sql::runner::Runner;
use crate::{
    Caller, Decision, Error, Forwarded, Limits, Local, MAX_FORWARDED_BYTES, Result, Route,
    TOO_LATE, refused,
};

/// How long one transaction may work, and how long that may take on a busy machine.
const WORK: Duration = Duration::from_millis(250);
const RUN_TIME: Duration = Duration::from_millis(750);
/// A bundle takes no further request after this long, or at this size.
const BUNDLE_TIME: Duration = Duration::from_millis(20);
const BUNDLE_BYTES: usize = 256 << 10;
/// What one transaction's changes and results may take once they are encoded. The rest of a bundle is for the
/// transactions before it, and for the upkeep of outcomes.
const TRANSACTION_BYTES: usize = MAX_BUNDLE_BYTES - 2 * BUNDLE_BYTES;
/// The most that a change to a plain row grows by when it says which delete it knew of.
const KNEW_BYTES: usize = 24;
/// An error may quote a value of any size, and is cut to this.
const ERROR_BYTES: usize = 4096;
/// While the copy stays on one commit, the write-ahead log cannot start over.
const MAX_AGE: Duration = Duration::from_millis(100);
const MAX_CALLERS: usize = 64;

/// What the sequencer needs of the node's writer. Each call may block.
pub trait Live {
    /// [Shows](crate::Database::show) the latest commit to the workspace. Gives it back unless its schema is outdated.
    fn show(&self, workspace: Box<Workspace>) -> Result<Option<Box<Workspace>>>;
    /// See [`Database::lives`](crate::Database::lives).
    fn lives(&self, keys: Keys) -> Result<Lives>;
    /// The number of the latest commit's schema, and its prune point.
    fn place(&self) -> (u64, Micros);
}

/// It serves one term. After an error it must be dropped.
pub struct Sequencer {
    /// These hold statements, so they come before the workspace and are dropped first.
    tables: HashMap<TableId, Table>,
    workspace: Option<Box<Workspace>>,
    /// When the workspace got its commit, if it has one.
    shown_at: Option<Instant>,
    /// The number of the workspace's schema.
    schema_number: u64,
    /// [`refused::changes`] before the workspace got its commit. Rows are mended while their table is refused.
    refusals: u64,
    path: PathBuf,
    limits: Limits,
    /// The bundles that the workspace's commit may lack, oldest first.
    pending: VecDeque<Pending>,
    outcomes: Outcomes,
    callers: Vec<(Sender, Caller)>,
    rates: Rates,
    /// The names of those whose transactions have changed rows in the last bundle.
    writers: BTreeSet<String>,
    /// How far the tables were pruned when a bundle last said so.
    pruned: Micros,
}

struct Pending {
    slot: u64,
    stamp: HlcTimestamp,
    /// Without those of saved outcomes.
    effects: Vec<Effect>,
}

impl Sequencer {
    pub fn new(path: &Path, limits: Limits) -> Self {
        let (bytes, result_bytes) = (MAX_FORWARDED_BYTES, MAX_FORWARDED_BYTES);
        let (run_time, work) = (RUN_TIME, Some(WORK));
        let limits = Limits {
            run_time,
            work,
            bytes,
            result_bytes,
            before_bytes: 0,
            is_linearizable: true,
            ..limits
        };
        Self {
            tables: HashMap::default(),
            workspace: None,
            shown_at: None,
            schema_number: 0,
            refusals: 0,
            path: path.to_owned(),
            limits,
            pending: VecDeque::new(),
            outcomes: Outcomes::default(),
            callers: Vec::new(),
            rates: Rates::default(),
            writers: BTreeSet::new(),
            pruned: 0,
        }
    }

    /// The names of the access tokens whose transactions have changed rows since the last call.
    pub fn take_writers(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.writers)
    }

    /// When to call [`let_go`](Self::let_go), unless more work comes first.
    pub fn lets_go_at(&self) -> Option<Instant> {
        self.shown_at.map(|at| at + MAX_AGE)
    }

    /// Lets go of its commit.
    pub fn let_go(&mut self) -> Result<()> {
        let Some(workspace) = self.shown_at.take().and(self.workspace.as_mut()) else {
            return Ok(());
        };
        workspace.seen = None;
        workspace.overlay.lock().clear()
    }

    /// Carries out [`Task::Execute`](meshrow_core::term::Task::Execute).
    pub fn run(
        &mut self,
        live: &dyn Live,
        (stamp, slot): (HlcTimestamp, u64),
        requests: &[Request],
    ) -> Result<Ran> {
        let (schema_number, sealed) = live.place();
        let is_stale = self.workspace.is_none() || schema_number != self.schema_number;
        // With an empty request, an undo makes sure that no later one runs without its causes.
        let is_ahead = |it: &Request| it.body.is_empty() && self.lacks(&it.after);
        if is_stale
            || self
                .lets_go_at()
                .is_some_and(|at| at <= Instant::now() || requests.iter().any(is_ahead))
        {
            self.let_go()?;
        }
        let has_work = self.outcomes.is_due(time_of_day(stamp))
            || requests.iter().any(|it| !it.body.is_empty());
        if !is_stale && !has_work {
            let sealed = self.shown_at.map_or(sealed, |_| self.seen().prune_point());
            let (results, is_needless) = (vec![Bytes::new(); requests.len()], self.is_needless());
            return Ok(Ran { stamp, sealed, results, is_needless, ..Ran::default() });
        }
        loop {
            let outcomes = self.outcomes.mark();
            if let Some(ran) = self.try_to_run(live, (stamp, slot), requests)? {
                return Ok(ran);
            }
            self.outcomes.go_back_to(outcomes, slot);
            self.let_go()?;
        }
    }

    /// Gives nothing if a snapshot has pruned tombstones that the copy lacks, or rows may have been mended since it was made.
    /// Likewise if a delete that it lacks takes the bundle's stamp past a request's deadline.
    fn try_to_run(
        &mut self,
        live: &dyn Live,
        (stamp, slot): (HlcTimestamp, u64),
        requests: &[Request],
    ) -> Result<Option<Ran>> {
        let decode = |it: &Request| (!it.body.is_empty()).then(|| Forwarded::decode(&it.body));
        let forwarded = Vec::from_iter(requests.iter().map(decode));
        let mixed =
            Vec::from_iter(forwarded.iter().map(|it| matches!(it, Some(Ok(it)) if it.is_mixed)));
        let lacks_causes = |(it, is_mixed): (&Request, &bool)| *is_mixed && self.lacks(&it.after);
        if self.shown_at.is_none() || requests.iter().zip(&mixed).any(lacks_causes) {
            self.renew(live, stamp)?;
        }
        let txn = TxnId { origin: stamp.origin, version: slot };
        let (began, mut bytes, mut decided) = (Instant::now(), 0, Vec::new());
        let stamp = HlcTimestamp { time: stamp.time.max(self.seen().clock() + 1), ..stamp };
        let deadlines = forwarded.iter().flatten().flatten().filter_map(|it| it.deadline);
        let deadline = deadlines.filter(|it| stamp.time <= *it).min();
        self.pending.push_back(Pending { slot, stamp, effects: Vec::new() });
        let setting = (time_of_day(stamp), self.seen().has_format_7());
        let workspace = self.workspace.as_mut().expect("it has been renewed");
        workspace.begin_for_clients()?;
        self.outcomes.begin_bundle(&workspace.conn, workspace.tables.catalog(), setting)?;
        for forwarded in forwarded {
            decided.push(forwarded.map(|it| self.decide(it, txn, &mut bytes)).transpose()?);
            if bytes >= BUNDLE_BYTES || began.elapsed() >= BUNDLE_TIME {
                break;
            }
        }
        let is_last = !self.has_tables();
        let workspace = self.workspace.as_mut().expect("it has been renewed");
        let saved =
            self.outcomes.finish_bundle(&workspace.conn, workspace.tables.catalog(), is_last)?;
        workspace.own("COMMIT")?;

        let mut last = self.pending.pop_back().expect("it has just been added");
        if refused::changes() != self.refusals {
            return Ok(None);
        }
        let Some(mut deps) = self.say_what_it_knew(live, &mut last)? else { return Ok(None) };
        deps.push(self.seen().schema_stamp());
        let latest = deps.iter().map(|it| it.time).fold(self.seen().clock(), Micros::max);
        last.stamp.time = stamp.time.max(latest + 1);
        if deadline.is_some_and(|it| it < last.stamp.time) {
            return Ok(None);
        }
        let (stamp, rows) =
            (last.stamp, rows::encode(last.effects.iter().cloned().chain(saved)).into());
        self.pending.push_back(last);
        let position = mixed.contains(&true).then(|| self.seen().position());
        let encode = |(it, is_mixed): (Option<(Outcome, u64)>, bool)| {
            let Some((outcome, row_count)) = it else { return Ok(Bytes::new()) };
            let found = position.as_ref().filter(|_| is_mixed).cloned();
            encoded(&Decision { stamp, found, row_count, outcome }).map(Bytes::from)
        };
        let results = decided.into_iter().zip(mixed).map(encode).collect::<Result<_>>()?;
        let (sealed, is_needless) = (self.seen().prune_point(), self.is_needless());
        Ok(Some(Ran { stamp, sealed, rows, deps, results, is_needless }))
    }

    /// Gives the outcome, and how many rows it has changed now.
    fn decide(
        &mut self,
        forwarded: Result<Forwarded, ApiError>,
        txn: TxnId,
        bytes: &mut usize,
    ) -> Result<(Outcome, u64)> {
        let refused = |mut error: ApiError| {
            error.error.truncate(error.error.floor_char_boundary(ERROR_BYTES));
            Outcome::refused(error)
        };
        let forwarded = match forwarded {
            Ok(forwarded) => forwarded,
            Err(error) => return Ok((refused(error), 0)),
        };
        let workspace = self.workspace.as_ref().expect("it has been renewed");
        let (key, secret, schema) = (forwarded.key, forwarded.secret, workspace.tables.clone());
        let key = key.as_ref().map(|key| (key, secret.as_ref()));
        if let Some(key) = key
            && let Some(earlier) = self.outcomes.find(&workspace.conn, schema.catalog(), key)?
        {
            return Ok((earlier, 0));
        }
        let time = self.pending.back().expect("one is open").stamp.time;
        if forwarded.deadline.is_some_and(|it| it < time) {
            return Ok((refused(ApiError::new(Code::NotReady, TOO_LATE)), 0));
        }
        // A node of 0.6.0 forwards some plain writes too.
        let needs_claim = key.is_some() && self.seen().has_format_7();
        let (caller, rate) = (self.caller(&forwarded.sender), forwarded.rate);
        if let Some(rate) = rate.filter(|it| self.rates.is_used_up(*it, Instant::now())) {
            return Ok((refused(rate.refusal(caller.name())), 0));
        }
        let request = forwarded.into_request(caller.clone(), &schema).map_err(Error::Client);
        let (outcome, row_count) = match request.and_then(|it| self.attempt(&it, needs_claim)) {
            Ok(local) => {
                *bytes += size_of_changes(&local);
                let Local { results, rows, row_count, .. } = local;
                self.pending.back_mut().expect("one is open").effects.extend(rows::decode(&rows)?);
                rate.into_iter().for_each(|it| self.rates.owe(it, row_count, Instant::now()));
                let txn = (row_count > 0).then_some(txn);
                if txn.is_some() && !self.writers.contains(caller.name()) {
                    self.writers.insert(caller.name().into());
                }
                (Outcome { txn, results: Ok(Json(results)) }, row_count)
            }
            Err(Error::Client(error)) if error.code == Code::NotReady && refused::is_any() => {
                let error = "nothing was written: the leader refuses a table, because its rows \
                             differ from its peers'. It hands over to any voter whose rows are sound";
                (refused(ApiError::new(Code::NotReady, error)), 0)
            }
            Err(Error::Client(error)) if error.code != Code::Timeout => (refused(error), 0),
            Err(Error::Client(_) | Error::Slow) => {
                let error =
                    format!("a write to a linearizable table may run for {WORK:?}: split it up");
                (refused(ApiError::new(Code::Timeout, error)), 0)
            }
            Err(error) => return Err(error),
        };
        if let Some(key) = key {
            *bytes += self.outcomes.save(key, &outcome, txn.version)?;
        }
        Ok((outcome, row_count))
    }

    /// Keeps all that the request does, or after an error nothing.
    fn attempt(&mut self, request: &crate::Request, needs_claim: bool) -> Result<Local> {
        let it = self.workspace.as_mut().expect("it has been renewed");
        it.own("SAVEPOINT client")?;
        it.capture.start(self.limits, it.dir.clone(), None);
        let tables = (&it.conn, &*it.tables);
        let runner =
            Runner::new(&mut it.sandbox, tables, &it.capture, &self.limits, None, None, None);
        let results = runner.and_then(|mut runner| without_own_view(|| runner.request(request)));
        let captured = it.capture.finish();
        let local = results.and_then(|results| Ok(Local { results, ..captured? }));
        let local = local.and_then(|local| refuse_leased_rows(it, &local).map(|()| local));
        let local = local.and_then(|local| bytes_and_text::check(it, &local).map(|()| local));
        let local = local.and_then(|local| match needs_claim {
            true => refuse_former_claim(it, request, &local).map(|()| local),
            false => Ok(local),
        });
        let local = local.and_then(|local| check_size(&local).map(|()| local));
        if it.conn.is_autocommit() {
            // An interrupt or `OR ROLLBACK` has taken the whole bundle with it.
            assert!(local.is_err(), "a client cannot end the transaction");
            it.own("BEGIN")?;
            self.replay(self.pending.len() - 1)?;
        } else {
            if local.is_err() {
                it.own("ROLLBACK TO client")?;
            }
            it.own("RELEASE client")?;
        }
        local
    }

    /// Moves to the latest commit.
    fn renew(&mut self, live: &dyn Live, stamp: HlcTimestamp) -> Result<()> {
        self.refusals = refused::changes();
        let tables = std::mem::take(&mut self.tables);
        // A workspace that the writer does not give back is closed, and so must have no statements.
        let is_reused = live.place().0 == self.schema_number && self.workspace.is_some();
        drop((tables, self.workspace.take_if(|_| !is_reused)));
        let workspace = loop {
            let open = || Workspace::open(&self.path).map(Box::new);
            let mut workspace = self.workspace.take().map_or_else(open, Ok)?;
            workspace.stand_by()?;
            if let Some(shown) = live.show(workspace)? {
                break self.workspace.insert(shown);
            }
        };
        self.shown_at = Some(Instant::now());
        workspace.enforce_unique()?;
        let (schema_number, held) =
            (self.seen().schema_number(), self.seen().version(stamp.origin));
        self.schema_number = schema_number;
        self.pending.retain(|it| it.slot > held);
        self.outcomes.forget_applied(held);
        self.workspace().own("BEGIN")?;
        self.replay(0)?;
        self.workspace().own("COMMIT")
    }

    /// Makes the effects of the pending bundles, from this one on.
    fn replay(&mut self, first: usize) -> Result<()> {
        let workspace = self.workspace.as_ref().expect("it has been renewed");
        for effect in self.pending.range(first..).flat_map(|it| &it.effects) {
            // Its table may have been dropped since.
            if let Some(layout) = workspace.layout(effect.table) {
                let table =
                    self.tables.entry(effect.table).or_insert_with(|| Table::new(layout.clone()));
                let written = table.write(&workspace.conn, effect.op, &effect.key, &effect.cells);
                written.map_err(Error::blame_storage)?;
            }
        }
        Ok(())
    }

    /// A caller remembers which statements its grants allow.
    fn caller(&mut self, sender: &Sender) -> Caller {
        if let Some((_, caller)) = self.callers.iter().find(|it| it.0 == *sender) {
            return caller.clone();
        }
        self.callers.drain(..self.callers.len().saturating_sub(MAX_CALLERS));
        self.callers.push((sender.clone(), sender.caller()));
        self.caller(sender)
    }

    /// It must have been shown a commit.
    fn lacks(&self, writes: &[HlcTimestamp]) -> bool {
        !writes.iter().all(|it| self.seen().satisfies(*it))
    }

    fn has_tables(&self) -> bool {
        self.workspace().tables.routing().has_any()
    }

    fn is_needless(&self) -> bool {
        !self.has_tables() && !self.outcomes.may_have_values()
    }

    fn workspace(&self) -> &Workspace {
        self.workspace.as_ref().expect("it has been renewed")
    }

    fn seen(&self) -> &Arc<FleetState> {
        self.workspace().seen.as_ref().expect("it has been shown a commit")
    }
}

/// A lease's holder must have all its rows when it deletes them, and would lack those of a pending bundle.
fn refuse_leased_rows(workspace: &Workspace, local: &Local) -> Result<()> {
    let is_leased = |it: &Effect| {
        it.op == rows::Op::Insert
            && workspace.layout(it.table).is_some_and(|it| it.leasing.is_some())
    };
    if workspace.tables.catalog().has_leases() && rows::decode(&local.rows)?.iter().any(is_leased) {
        let error = "a transaction that writes a linearizable table cannot insert a lease's rows";
        return Err(Error::client(Code::Forbidden, error));
    }
    Ok(())
}

/// A table may have been replaced while the statements were on their way. If they are a plain write now, their node
/// runs a retry itself, under the same key. A script runs only on the schema that it was sent for.
fn refuse_former_claim(
    workspace: &Workspace,
    request: &crate::Request,
    local: &Local,
) -> Result<()> {
    // That spares nearly every claim a second compilation.
    let is_claim = |it: &Effect| workspace.layout(it.table).is_some_and(|it| it.is_linearizable);
    if matches!(request, crate::Request::Script(_))
        || local.row_count == 0
        || rows::decode(&local.rows)?.iter().any(is_claim)
        || request.route(&workspace.tables).map_err(Error::Client)? == Route::Leader
    {
        return Ok(());
    }
    let error =
        "nothing was written: a schema change has just made this a plain write. Send it again";
    Err(Error::client(Code::NotReady, error))
}

fn size_of_changes(local: &Local) -> usize {
    local.rows.len() + KNEW_BYTES * local.row_count as usize
}

/// The other limits count values, and JSON makes some text six times longer.
fn check_size(local: &Local) -> Result<()> {
    if size_of_changes(local) + encoded(&Json(&local.results))?.len() <= TRANSACTION_BYTES {
        return Ok(());
    }
    let error = format!(
        "the changes of a write to a linearizable table, and its results as JSON, may together \
         take {} MiB: split it up, or return less",
        TRANSACTION_BYTES >> 20
    );
    Err(Error::client(Code::TooLarge, error))
}

/// A leader that cannot tell it goes by its bundle's stamp.
fn time_of_day(stamp: HlcTimestamp) -> Micros {
    let time = Some(clock::time()).filter(|it| clock::is_known(*it));
    time.and_then(|it| it.duration_since(UNIX_EPOCH).ok())
        .map_or(stamp.time, |it| it.as_micros() as Micros)
}

fn encoded(value: &impl serde::Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(|error| Error::Storage(error.to_string()))
}
