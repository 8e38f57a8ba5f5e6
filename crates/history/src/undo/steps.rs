//! The steps of an undo. Nothing is written before the fourth, so a failure until then is a refusal.
//!
//! 1. Every member confirms that it holds all that this node holds, and hands over its own writes.
//!    It first waits for its slow writes that began earlier. So no later write is made without knowing
//!    of the target.
//! 2. The node plans every row, while writes go on. It plans again the rows that those touch.
//! 3. It [reserves](meshrow_core::reservation) a stamp, and gets every write that is older.
//! 4. It plans the last few rows again, and commits under that stamp, even if no row changes.
//! 5. If it has deleted rows, it takes step 1 again, and lists the updates that came too late for them.
//!    So does a repeat that has nothing to write.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::reservation::{Answer, Basis};
use meshrow_core::rows::Op;
use meshrow_core::txn::{Txn, Undo};
use meshrow_model::{ApiError, Code, LeftAlone, TableChanges};
use meshrow_schema::Catalog;

use super::plan::{Hindrance, Plan};
use super::undoing::Undoing;
use super::{Round, Rows, Seen, Sieve, for_each_row};
use crate::{Entry, Held, Role, Span, Spans};

/// How often it begins, if something keeps spoiling its plan.
const MAX_ATTEMPTS: u32 = 10;
/// How often one plan reserves a stamp, if members are late with their answers.
const MAX_RESERVATIONS: u32 = 3;
/// It reserves a stamp after a round that had to plan fewer rows than this, or after so many rounds.
const FEW_ROWS: usize = 500;
const MAX_ROUNDS: u32 = 5;

pub struct Request {
    /// Of a client's transaction.
    pub target: Entry,
    /// Whether that is to count again.
    pub stands: bool,
    /// The origins that have run on this node, which alone can have undone it.
    pub origins: Vec<OriginId>,
    /// Whether to write the undo, or only to say what it is.
    pub apply: bool,
    pub force: bool,
    /// How many of the rows that are left alone to pass over in the list.
    pub skip: u64,
}

/// A member whose writes may be unknown, and why.
pub type Absent = (MemberId, String);

#[derive(Debug, Default)]
pub struct Outcome {
    pub written: Option<HlcTimestamp>,
    /// An earlier undo that did the same. If that was exact, there is nothing to do.
    pub earlier: Option<HlcTimestamp>,
    pub tables: Vec<TableChanges>,
    pub left_rows: u64,
    pub left: Vec<LeftAlone>,
    /// The members that it was forced past,
    pub absent: Vec<Absent>,
    /// and whatever else.
    pub notes: Vec<String>,
}

/// All that the writer needs, besides the staged effects.
#[derive(Clone, Debug)]
pub struct Commit {
    pub stamp: HlcTimestamp,
    pub basis: Basis,
    pub head: Undo,
}

/// Why an attempt has ended without writing.
#[derive(Debug)]
pub enum Stop {
    /// Another may succeed. This completes "the undo was not written, since".
    Again(&'static str),
    Refused(ApiError),
}

impl From<ApiError> for Stop {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

/// The node on which an undo runs. Any method may block.
#[allow(async_fn_in_trait, reason = "an undo stays on one thread")]
pub trait Host {
    fn look<T>(&self, look: impl FnOnce(&FleetState) -> T) -> T;
    /// Step 1, for all members but these. Gives them, and those with whom it failed.
    async fn meet(&mut self, except: &[Absent]) -> Vec<Absent>;
    /// Gives what the node holds now. [`news`](Self::news) go on from there.
    fn begin(&mut self) -> Result<(FleetState, Arc<Catalog>), Stop>;
    /// Shows what the node has applied since the last call, and gives what it then held.
    fn news(&mut self, show: &mut dyn FnMut(&Txn) -> Result<(), Stop>) -> Result<FleetState, Stop>;
    fn scratch(&self) -> Arc<Path>;
    /// Lets `read` see the rows as they are now.
    fn with_rows(
        &self,
        read: &mut dyn FnMut(&mut dyn Rows) -> Result<(), ApiError>,
    ) -> Result<(), ApiError>;

    /// Shows the undos among the `wanted` writes, and the others' effects on some rows. It looks in the
    /// members' histories, and first in the log if `log_will_do`. Gives those that it did not find.
    async fn look_up(
        &self,
        wanted: (Spans, &Sieve),
        log_will_do: bool,
        show: &mut dyn FnMut(&Seen) -> Result<(), ApiError>,
    ) -> Result<Spans, ApiError>;
    /// What a transaction saw and what it replaced in some rows, if its node can say.
    async fn recall(&self, stamp: HlcTimestamp, rows: &Sieve) -> Option<(Held, Bytes)>;
    /// Says why these writes were not found.
    fn explain(&self, unknown: &Spans) -> String;
    /// Lists members for a person.
    fn name(&self, absent: &[Absent]) -> String;

    /// Makes a round's effects ready for a quick commit.
    async fn stage(&mut self, round: Round) -> Result<(), Stop>;
    /// Reserves a stamp, and gets the answers of these members with all the older writes that they
    /// name. Or else it ends the reservation, and gives the members that were late.
    async fn reserve(
        &mut self,
        members: &[MemberId],
    ) -> Result<Result<(HlcTimestamp, Vec<(MemberId, Answer)>), Vec<Absent>>, Stop>;
    async fn commit(&mut self, commit: Commit) -> Result<(), Stop>;
    /// Ends any reservation, and drops what is staged.
    fn end(&mut self);
}

pub async fn run(host: &mut impl Host, request: &Request) -> Result<Outcome, ApiError> {
    let (mut late, mut why) = (Vec::new(), "");
    for _ in 0..MAX_ATTEMPTS {
        let passed = if request.force { late.clone() } else { Vec::new() };
        let spread = host.look(Spans::of_writes);
        let absent = host.meet(&passed).await;
        let schema_number = host.look(FleetState::schema_number);
        let outcome = attempt(host, request, (spread, absent), &mut late).await;
        host.end();
        why = match outcome {
            Ok(outcome) if outcome.written.is_some() => return Ok(outcome),
            Err(Stop::Refused(error)) if error.code == Code::UnknownOutcome => return Err(error),
            Err(Stop::Again(why)) => why,
            // The rows were read under one schema, and judged under another.
            _ if host.look(FleetState::schema_number) != schema_number => SCHEMA_CHANGED,
            Ok(outcome) => return Ok(outcome),
            Err(Stop::Refused(error)) => return Err(error),
        };
    }
    Err(ApiError::new(
        Code::Overloaded,
        format!("the undo was not written, since {why}: try again"),
    ))
}

const SCHEMA_CHANGED: &str = "the schema kept changing";
/// Step 1 must cover every undo, or a later insert could lose to a delete that was no client's.
const OTHER_UNDOS: &str = "other undos kept coming first";
const PASSES: &str = "goes on without them, and may overwrite their edits until it is run again";

/// All members but the `absent` hold the writes that have `spread`. `late` has the
/// members that an earlier attempt waited for in vain.
async fn attempt(
    host: &mut impl Host,
    request: &Request,
    (spread, mut absent): (Spans, Vec<Absent>),
    late: &mut Vec<Absent>,
) -> Result<Outcome, Stop> {
    let (fleet_state, catalog) = host.begin()?;
    let (target, began) = (request.target.stamp, Basis::of(&fleet_state));
    // A copy of such a member's disk may yet join, and bring its writes.
    let retired = fleet_state.origins().values().map(|it| it.member);
    for member in retired.filter(|it| fleet_state.is_retired(*it) && !fleet_state.has_left(*it)) {
        if absent.iter().all(|it| it.0 != member) {
            absent.push((member, "it has been retired, and no seal has passed since".into()));
        }
    }
    let mut undoing = Undoing::new(&request.target, request.stands, catalog, host.scratch())?;
    let mut search = Search::new(request, &fleet_state, &undoing);
    search.complete(&mut undoing, host).await?;

    let earlier = undoing.latest_undo(target).filter(|it| it.1.stands == request.stands);
    let mut outcome = Outcome { earlier: earlier.map(|it| it.0), absent, ..Outcome::default() };
    if let Some((stamp, Undo { is_exact: true, .. })) = earlier
        && !search.unknown.between(stamp.time, Micros::MAX).has_any_of(&request.origins)
    {
        // The client may not have got the first reply.
        let plan = Plan::after(stamp, &mut undoing, host, request.skip)?;
        let silent = std::mem::take(&mut outcome.absent);
        let has_gaps = !search.unknown.between(stamp.time, Micros::MAX).is_empty();
        let unheard = unheard(host, &silent, has_gaps).filter(|_| undoing.may_delete());
        outcome.notes.extend(late_updates(&plan, stamp).into_iter().chain(unheard));
        (outcome.tables, outcome.left_rows, outcome.left) = plan.summary(&undoing.catalog);
        return Ok(outcome);
    }
    let mut object = |what: String, remedy: &str| {
        request
            .force
            .then(|| outcome.notes.push(what.clone()))
            .ok_or_else(|| refusal(&what, remedy))
    };
    if !request.force && !outcome.absent.is_empty() {
        return Err(refusal(&cannot_ask(host, &outcome.absent), PASSES));
    }
    if let Some(misfit) = &undoing.misfit {
        object(format!("the schema no longer fits {target}: {misfit}"), "leaves that out")?;
    }
    let (mut plan, round) = loop {
        let (floor, has_gaps) = (undoing.floor(), !search.unknown.is_empty());
        if has_gaps && !request.force {
            return Err(refusal(&host.explain(&search.unknown), COMPARES));
        }
        let planned = Plan::new(&mut undoing, host, (request.skip, has_gaps))?;
        if undoing.floor() == floor {
            break planned;
        }
        search.complete(&mut undoing, host).await?;
    };
    if undoing.undos().any(|it| !spread.contains(it)) {
        return Err(Stop::Again(OTHER_UNDOS));
    }
    if let Some(undo) = undoing.early_undo {
        let what = format!("{undo} is an undo by an earlier release, and wrote some of its rows");
        object(what, "takes that for an edit")?;
    }
    outcome.notes.extend((!search.unknown.is_empty()).then(|| host.explain(&search.unknown)));
    let mut forced_rows = objections(&plan, request.force)?;

    if request.apply {
        host.stage(round).await?;
        undoing.touched = Some(Default::default());
        let members = began.runs.iter().map(|it| it.0);
        let members =
            Vec::from_iter(members.filter(|id| outcome.absent.iter().all(|it| it.0 != *id)));
        let mut reservations = 0;
        let (stamp, answers) = loop {
            for _ in 0..MAX_ROUNDS {
                if follow(host, &mut undoing, &mut plan, &began).await?.1 < FEW_ROWS {
                    break;
                }
            }
            reservations += 1;
            match host.reserve(&members).await? {
                Ok(reserved) => break reserved,
                Err(_) if reservations < MAX_RESERVATIONS => {}
                Err(again) if !request.force && !late.is_empty() && !again.is_empty() => {
                    return Err(refusal(&cannot_ask(host, &again), PASSES));
                }
                Err(first) => {
                    late.extend(first);
                    return Err(Stop::Again("members were late with their answers"));
                }
            }
        };
        let (basis, _) = follow(host, &mut undoing, &mut plan, &began).await?;
        if answers.iter().any(|it| it.1.schema_number != began.schema_number) {
            return Err(Stop::Again(SCHEMA_CHANGED));
        }
        // A run that began meanwhile may not have met step 1, and has ended another.
        let is_same_run = |(id, answer): &(_, Answer)| began.runs.contains(&(*id, answer.started));
        if basis.runs != began.runs || !answers.iter().all(is_same_run) {
            if !request.force {
                return Err(Stop::Again("members kept starting or leaving"));
            }
            outcome.notes.push("a member started or left while it ran: run it again".into());
        }
        forced_rows = objections(&plan, request.force)?;
        let is_exact = outcome.absent.is_empty()
            && forced_rows.is_empty()
            && search.unknown.is_empty()
            && basis.runs == began.runs
            && answers.iter().all(is_same_run);
        host.commit(Commit {
            stamp,
            basis,
            head: Undo { target, stands: request.stands, is_exact },
        })
        .await?;
        outcome.written = Some(stamp);
        if plan.has_deletes() {
            outcome
                .notes
                .extend(look_back(host, (&undoing, &mut plan), stamp, &outcome.absent).await);
        }
    }
    outcome.notes.extend(forced_rows);
    let ended = plan.hindered_by(Hindrance::EndedLease);
    outcome.notes.extend(ended.map(|rows| format!("left out, since the lease has ended: {rows}")));
    (outcome.tables, outcome.left_rows, outcome.left) = plan.summary(&undoing.catalog);
    Ok(outcome)
}

/// Refuses a plan that leaves rows alone which an exact undo would write. With `force`, it gives notes on them.
fn objections(plan: &Plan, force: bool) -> Result<Vec<String>, ApiError> {
    let kinds = [
        (Hindrance::Write, Code::Conflict, "an exact undo would lose what others have written to"),
        (
            Hindrance::OthersLease,
            Code::Constraint,
            "FOREIGN KEY constraint failed: only the node that holds the lease may insert",
        ),
    ];
    let mut notes = Vec::new();
    for (hindrance, code, what) in kinds {
        let Some(rows) = plan.hindered_by(hindrance) else { continue };
        if !force {
            let error = format!(
                "{what} {rows}. With force, the undo lists such rows, and leaves them alone"
            );
            return Err(ApiError::new(code, error));
        }
        notes.push(format!("{what} {rows}, so such rows are left alone"));
    }
    Ok(notes)
}

/// Step 5, for the members that the `undo` has not `passed`. Gives notes on what it finds.
async fn look_back(
    host: &mut impl Host,
    (undoing, plan): (&Undoing, &mut Plan),
    undo: HlcTimestamp,
    passed: &[Absent],
) -> Vec<String> {
    let mut silent = host.meet(passed).await;
    silent.retain(|it| !passed.contains(it));
    // Each row's latest update, until another transaction inserts or deletes that row.
    let mut late = HashMap::default();
    let read = host.news(&mut |txn| {
        for Seen { stamp, effects, .. } in Seen::of(txn).filter(|it| it.stamp != undo) {
            for_each_row(&undoing.catalog, &effects, |row, _, effect| {
                if plan.deletes(undoing, &row) {
                    let latest = late.entry(row).or_insert(Some(stamp));
                    *latest = latest.filter(|_| effect.op == Op::Update).map(|it| stamp.max(it));
                }
                Ok(())
            })?;
        }
        Ok(())
    });
    for (row, update) in late {
        update.into_iter().for_each(|by| plan.list_late(undoing, &row, by));
    }
    late_updates(plan, undo).into_iter().chain(unheard(host, &silent, read.is_err())).collect()
}

fn late_updates(plan: &Plan, undo: HlcTimestamp) -> Option<String> {
    plan.hindered_by(Hindrance::LateUpdate).map(|rows| {
        format!(
            "deleted, and updated by a node that had yet to hear of that: {rows}. To keep those \
             updates, undo {undo}, and then run this undo again"
        )
    })
}

/// Says whose late updates may be missing from the list.
fn unheard(host: &impl Host, silent: &[Absent], has_gaps: bool) -> Option<String> {
    (has_gaps || !silent.is_empty()).then(|| {
        let who = if has_gaps { "other nodes".into() } else { host.name(silent) };
        format!("it is not known whether {who} updated the deleted rows in the last moment")
    })
}

const COMPARES: &str =
    "compares values there, and so can bring back a row that was deleted again since";

fn refusal(what: &str, remedy: &str) -> Stop {
    ApiError::new(Code::Conflict, format!("{what}. With force, the undo {remedy}")).into()
}

fn cannot_ask(host: &impl Host, absent: &[Absent]) -> String {
    format!(
        "an exact undo needs the writes of every member, and lacks those of {}",
        host.name(absent)
    )
}

/// Brings the plan up to what the node holds now. Gives that, and how many rows it planned again.
async fn follow(
    host: &mut impl Host,
    undoing: &mut Undoing,
    plan: &mut Plan,
    began: &Basis,
) -> Result<(Basis, usize), Stop> {
    let floor = undoing.floor();
    let fleet_state = host.news(&mut |txn| match txn.undo() {
        Some(_) => Err(Stop::Again(OTHER_UNDOS)),
        None => Ok(Seen::of(txn).try_for_each(|seen| undoing.show(&seen))?),
    })?;
    if fleet_state.schema_number() != began.schema_number {
        return Err(Stop::Again(SCHEMA_CHANGED));
    }
    let round = plan.amend(undoing, host)?;
    if undoing.floor() != floor {
        return Err(Stop::Again("older writes kept arriving"));
    }
    let rows = round.keys.len();
    if rows > 0 {
        host.stage(round).await?;
    }
    Ok((Basis::of(&fleet_state), rows))
}

/// Finds what an [`Undoing`] needs, of the writes that the node held when it began.
struct Search {
    writes: Spans,
    rows: Sieve,
    /// Before format 6, only history says which transactions are undos.
    log_will_do: bool,
    sought: Spans,
    unknown: Spans,
    /// The transactions whose old values are not to be had.
    forgotten: Vec<HlcTimestamp>,
}

impl Search {
    fn new(request: &Request, fleet_state: &FleetState, undoing: &Undoing) -> Self {
        let (writes, rows) = (Spans::of_writes(fleet_state), undoing.sieve());
        let (sought, unknown, forgotten) = Default::default();
        let log_will_do = request.target.source.role == Role::Write;
        Self { writes, rows, log_will_do, sought, unknown, forgotten }
    }

    async fn complete(&mut self, undoing: &mut Undoing, host: &impl Host) -> Result<(), ApiError> {
        loop {
            let wanted = undoing.needs(&self.writes).without(&self.sought);
            let older = undoing.to_recall().find(|it| !self.forgotten.contains(it));
            if !wanted.is_empty() {
                self.sought.extend(wanted.iter());
                let show = &mut |seen: &Seen| undoing.show(seen);
                let unknown = host.look_up((wanted, &self.rows), self.log_will_do, show).await?;
                self.unknown.extend(unknown.iter());
            } else if let Some(stamp) = older {
                match host.recall(stamp, &self.rows).await {
                    Some((held, old)) => undoing.recall(stamp, held, old)?,
                    None => self.forgotten.push(stamp),
                }
            } else if undoing.start_afresh() {
                (self.sought, self.unknown) = Default::default();
            } else {
                self.unknown.extend(self.forgotten.iter().copied().map(Span::of));
                return Ok(());
            }
        }
    }
}
