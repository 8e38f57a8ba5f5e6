//! Runs clients' statements on a connection that the store also uses for its own.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use meshrow_core::rows::ValueRef;
use meshrow_model::{self as model, ApiError, Code, Params, Statement};
use meshrow_schema::{Catalog, lexer};
use meshrow_values::clock;
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use smallvec::SmallVec;

use crate::budget::{self, Quota};
use crate::rows::layout::Layout;
use crate::rows::prepared::{Prepared, Run};
use crate::sql::capture::Triggers;
use crate::sql::turn::{self, Turn};
use crate::sql::{pitfalls, policy};
use crate::workspace::passing::Access;
use crate::{
    Column, Description, Error, Input, MAX_ROW_BYTES, MAX_STATEMENT_BYTES, Result, RowSink,
};

/// Statements in each of the cache's two generations.
const CACHED_STATEMENTS: usize = 64;
/// The memory that the statements of one generation may take.
const CACHED_BYTES: usize = 1 << 20;
/// Longer statements carry their data inline, and do not come again.
const CACHED_SQL_BYTES: usize = 16 << 10;
/// SQLite's instructions between ticks.
const TICK_STEPS: i32 = 25;
/// Ticks between looks at the clock, unless one function call can take long: some microseconds.
const TICKS: u64 = 16;
/// SQLite's own limit, which peers' rows and readers get: two writers' columns can merge into a row
/// that neither could write.
const MERGED_ROW_BYTES: i32 = 1_000_000_000;

/// A list for each column or parameter, which seldom needs the heap.
type Few<T> = SmallVec<[T; 16]>;

/// Polled while a statement runs. An error stops it.
pub(crate) type Interrupt = Box<dyn FnMut() -> Option<ApiError> + Send>;

/// What compiling a statement showed about it.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// It is an `INSERT`, so it deletes a row only to replace it.
    pub inserts: bool,
    /// It is an `INSERT OR IGNORE`.
    pub ignores: bool,
    /// The columns in its `SET` list.
    pub assigns: Vec<String>,
    /// The table that it changes.
    pub written: Option<String>,
    /// The tables and columns that it reads, if it was compiled to write. A column's name is empty
    /// where only rows are counted.
    pub reads: BTreeSet<(String, String)>,
    notes_reads: bool,
    /// It was compiled with capture's triggers.
    has_triggers: bool,
    access: OnceLock<Arc<Access>>,
    /// It may count a whole table in one instruction, which no deadline can cut short.
    counts_a_table: bool,
    /// Its calls of functions that are [quadratic](turn::is_quadratic).
    quadratic: u64,
    /// It calls any function, and one that [takes paths](turn::takes_paths).
    calls: bool,
    takes_paths: bool,
    /// It or a default that it meets calls `changes()`, or one of [`policy::OWN_FUNCTIONS`].
    pub may_read_connection: bool,
    /// Its own text calls `changes()`.
    reads_changes: bool,
    /// The parameters, counted from 0, that it reads as JSON.
    json_parameters: Vec<usize>,
}

impl Facts {
    /// `sql` is the statement that these are of.
    pub fn access(&self, catalog: &Catalog, sql: &str) -> Arc<Access> {
        let make = || budget::unconfined(|| Arc::new(Access::of(catalog, sql, self)));
        self.access.get_or_init(make).clone()
    }
}

/// What SQLite's callbacks share with the sandbox.
#[derive(Default)]
struct Watch {
    /// Set while a client's statement is compiled or run.
    deadline: Option<Instant>,
    interrupt: Option<Interrupt>,
    turn: Option<Turn>,
    quota: Option<Quota>,
    /// Whether nobody else needs the thread, though there is a quota.
    is_aside: bool,
    facts: Facts,
    /// Says more than the error that SQLite makes of it.
    failure: Option<Error>,
    /// Set while a statement is being described.
    description: Option<Description>,
    /// The rows that the request's last write changed. SQLite's own count may be someone else's.
    changes: Option<u64>,
}

struct Compiled {
    prepared: Prepared,
    facts: Facts,
    /// The table that it changes.
    table: Option<Arc<Layout>>,
}

pub struct Sandbox {
    watch: Arc<Mutex<Watch>>,
    /// Whether to look at the clock at every tick.
    careful: Arc<AtomicBool>,
    writing: bool,
    recent: HashMap<String, Compiled>,
    recent_bytes: usize,
    older: HashMap<String, Compiled>,
    pub triggers: Triggers,
}

/// One request's turn in the sandbox.
pub struct Visit<'a> {
    sandbox: &'a mut Sandbox,
    conn: &'a Connection,
    /// All of a request's statements have one time.
    _clock: clock::Stopped,
}

impl Sandbox {
    pub fn install(conn: &mut Connection, writing: bool) -> Result<Self> {
        let watch = Arc::new(Mutex::new(Watch::default()));
        let triggers = Triggers::new();
        conn.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
        crate::sql::pin::install_random(conn)?;
        policy::require_known_names(conn)?;
        meshrow_values::install(conn, budget::admit_call, budget::allowance)?;
        budget::bound_functions(conn)?;
        crate::sql::members::install(conn)?;
        replace_own_functions(conn, &watch)?;
        let (shared, prefix) = (watch.clone(), triggers.prefix.clone());
        conn.authorizer(Some(move |context: AuthContext<'_>| {
            shared.lock().authorize(&context, &prefix)
        }))?;
        let careful = Arc::new(AtomicBool::new(false));
        let (shared, always, mut ticks) = (watch.clone(), careful.clone(), 0_u64);
        let tick = move || {
            ticks += 1;
            (ticks.is_multiple_of(TICKS) || always.load(Relaxed)) && shared.lock().should_stop()
        };
        conn.progress_handler(TICK_STEPS, Some(tick))?;
        let (recent, recent_bytes, older) = Default::default();
        Ok(Self { watch, careful, writing, recent, recent_bytes, older, triggers })
    }

    /// Drops compiled statements, whose facts a schema change may outdate.
    pub fn forget(&mut self) {
        self.recent.clear();
        self.older.clear();
    }

    /// Takes the tables of a new schema, to which clients may write.
    pub fn adopt(&mut self, layouts: &[Arc<Layout>]) {
        self.triggers.adopt(layouts);
        self.forget();
    }

    /// Treats all SQL on `conn` as a client's until the visit is dropped.
    pub fn enter<'a>(
        &'a mut self,
        conn: &'a Connection,
        deadline: Instant,
        interrupt: Option<Interrupt>,
    ) -> Result<Visit<'a>> {
        *self.watch.lock() = Watch { deadline: Some(deadline), interrupt, ..Watch::default() };
        Ok(Visit { sandbox: self, conn, _clock: clock::stop(None) })
    }

    fn remember(&mut self, sql: &str, compiled: Compiled) {
        let bytes = compiled.prepared.memory();
        if sql.len() <= CACHED_SQL_BYTES && bytes <= CACHED_BYTES {
            self.recent_bytes += bytes;
            if self.recent.len() >= CACHED_STATEMENTS || self.recent_bytes > CACHED_BYTES {
                (self.older, self.recent_bytes) = (std::mem::take(&mut self.recent), bytes);
            }
            self.recent.insert(sql.to_owned(), compiled);
        }
    }
}

/// Makes the functions that tell of the connection fail when an old default or view calls them.
fn replace_own_functions(conn: &mut Connection, watch: &Arc<Mutex<Watch>>) -> Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    for (name, reason) in policy::OWN_FUNCTIONS.into_iter().chain([("changes", policy::NO_CHANGES)])
    {
        let watch = watch.clone();
        conn.create_scalar_function(name, 0, flags, move |_| {
            let mut watch = watch.lock();
            let count = watch.changes.filter(|_| name == "changes").map(u64::cast_signed);
            count.ok_or_else(|| {
                watch.failure = Some(Error::client(Code::Forbidden, reason));
                rusqlite::Error::UserFunctionError(reason.into())
            })
        })?;
    }
    Ok(())
}

impl Visit<'_> {
    /// From here on, statements that outlast `turn` fail with [`Error::Slow`].
    pub fn take_turn(&mut self, turn: Turn) {
        self.sandbox.watch.lock().turn = Some(turn);
    }

    /// From here on, statements time out once they have spent `quota`. As in a turn, they fail with
    /// [`Error::Slow`] at a value so large that one function call could hold the thread.
    pub fn limit_work(&mut self, quota: Quota) {
        self.sandbox.watch.lock().quota = Some(quota);
    }

    /// The same on a thread of its own, where values may have any size.
    pub fn limit_work_aside(&mut self, work: std::time::Duration) {
        self.limit_work(Quota::begin(work));
        self.sandbox.watch.lock().is_aside = true;
    }

    /// A statement can finish past its quota, since some steps cannot be cut short.
    pub fn has_kept_quota(&self) -> Option<bool> {
        self.sandbox.watch.lock().quota.as_mut()?.was_kept()
    }

    /// Whether SQLite has given up the whole transaction, as it does for `OR ROLLBACK`.
    pub fn is_rolled_back(&self) -> bool {
        self.conn.is_autocommit()
    }

    /// Sets what `changes()` gives.
    pub fn set_changes(&mut self, count: u64) {
        self.sandbox.watch.lock().changes = Some(count);
    }

    /// Runs one of the store's own statements.
    pub fn step_out(&mut self, sql: &str) -> Result<()> {
        let deadline = self.sandbox.watch.lock().deadline.take();
        let outcome = self.conn.prepare_cached(sql).and_then(|mut it| it.execute([]).map(drop));
        self.sandbox.watch.lock().deadline = deadline;
        Ok(outcome?)
    }

    /// Gives the table of an `INSERT OR IGNORE` its [guard](Triggers::guard).
    pub fn guard(&mut self, sql: &str) -> Result<()> {
        let guard = pitfalls::ignoring_insert(sql).and_then(|it| self.sandbox.triggers.guard(&it));
        guard.map_or(Ok(()), |guard| self.step_out(&guard))
    }

    /// Makes sure that the table has its triggers. A rollback may have removed them.
    fn attach(&mut self, table: &Layout) -> Result<()> {
        let Some(ddl) = self.sandbox.triggers.needed_by(table) else { return Ok(()) };
        budget::unconfined(|| ddl.iter().try_for_each(|sql| self.step_out(sql)))
    }

    /// Runs one statement to its end, and gives the number of rows that it changed. `starting` is
    /// called once it has compiled.
    pub fn run(
        &mut self,
        statement: &Statement,
        starting: impl FnOnce(&Facts),
        sink: &mut dyn RowSink,
    ) -> Result<u64> {
        let run = |it: &mut _, facts: &_| execute(it, facts, &statement.params, sink);
        let result = budget::confine(|| self.compile_and_run(statement, starting, run));
        result.map_err(Error::Client)?.map_err(|error| self.explain(error))
    }

    /// Runs a query, or else runs it for each record of `input`, whose values come before its own parameters.
    /// Gives `take` each row, and counts them. It need not run for a record that it `only_echoes`.
    pub fn scan(
        &mut self,
        statement: &Statement,
        input: Option<&dyn Input>,
        only_echoes: impl Fn(&[model::ValueRef]) -> bool,
        mut take: impl FnMut(&[ValueRef]) -> Result<()>,
    ) -> Result<u64> {
        let watch = self.sandbox.watch.clone();
        let scan = |prepared: &mut Prepared, facts: &Facts| {
            let mut count = 0_u64;
            let mut once = |prepared: &mut Prepared, values: &[model::ValueRef]| {
                pitfalls::check_json(&facts.json_parameters, values)?;
                let bound = values.iter().copied().map(parameter);
                if only_echoes(values) {
                    count += 1;
                    if count.is_multiple_of(TICKS) {
                        watch.lock().check(Duration::ZERO)?;
                    }
                    return take(&Few::from_iter(bound));
                }
                let mut run = prepared.run(bound)?;
                while run.step()? {
                    take(&Few::from_iter((0..run.column_count()).map(|at| run.get(at))))?;
                    count += 1;
                }
                Ok(())
            };
            let Some(input) = input else {
                let values = bindings(prepared, &statement.params)?;
                return once(prepared, &values).map(|()| count);
            };
            input.lend(&mut |record| {
                let mut values = Few::from_slice(record);
                if let Params::Positional(shared) = &statement.params {
                    values.extend(shared.iter().map(model::Value::as_ref));
                }
                check_count(prepared, values.len()).and_then(|()| once(prepared, &values))
            })?;
            Ok(count)
        };
        // After a refused allocation this fails, so a cell that read as empty is never kept.
        let result = budget::confine(|| self.compile_and_run(statement, |_| {}, scan));
        result.map_err(Error::Client)?.map_err(|error| self.explain(error))
    }

    fn compile_and_run(
        &mut self,
        statement: &Statement,
        starting: impl FnOnce(&Facts),
        execute: impl FnOnce(&mut Prepared, &Facts) -> Result<u64>,
    ) -> Result<u64> {
        let size = self.sandbox.watch.lock().admit(statement);
        let mut fresh = None;
        match self.sandbox.recent.get(&statement.sql).map(|it| it.table.clone()) {
            Some(table) => table.map_or(Ok(()), |table| self.attach(&table))?,
            None => fresh = Some(self.compile_to_run(&statement.sql)?),
        }
        let Sandbox { watch, careful, writing, recent, .. } = &mut *self.sandbox;
        let compiled = fresh.as_mut().or_else(|| recent.get_mut(&statement.sql));
        let Compiled { prepared, facts, .. } = compiled.expect("it is one or the other");
        let usual = if *writing { MAX_ROW_BYTES } else { MERGED_ROW_BYTES as usize };
        // A write's translation calls functions for most of its values, once for each.
        let repeats = if *writing { facts.takes_paths } else { facts.calls };
        let on_turn = |size| turn::value_bytes(&statement.sql, size, facts.quadratic > 0, repeats);
        let limit = size.map_or(usual, on_turn).min(usual);
        // Calls that follow each other have no look at the clock between them.
        let steps = budget::STEPS_ALONE / facts.quadratic.max(1);
        let run = || {
            watch.lock().check(Duration::from_millis(5) * u32::from(facts.counts_a_table))?;
            if !*writing && !prepared.is_read_only() {
                let message = "a query cannot write: send this statement to /v1/transactions";
                return Err(Error::client(Code::Forbidden, message));
            }
            if facts.reads_changes && watch.lock().changes.is_none() {
                return Err(Error::client(Code::Forbidden, policy::NO_CHANGES));
            }
            starting(facts);
            careful.store(facts.quadratic > 0, Relaxed);
            self.conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, limit as i32)?;
            let changed = execute(prepared, facts)?;
            if !prepared.is_read_only() {
                watch.lock().changes = Some(changed);
            }
            Ok(changed)
        };
        let size = size.unwrap_or_else(|| statement.size());
        let (stopped, was_due) = (OnceLock::new(), AtomicBool::new(false));
        let should_stop = || {
            let reason = watch.try_lock().and_then(|mut it| it.check_request(Instant::now()).err());
            // A refused allocation ends even a reader's transaction, so `tick` gets its chance first.
            let reason = reason.filter(|_| was_due.swap(true, Relaxed));
            reason.map(|reason| stopped.get_or_init(|| reason)).is_some()
        };
        let result = budget::watched(self.conn, &should_stop, || {
            budget::bounded(self.conn, steps, size, run)
        });
        let result = stopped.into_inner().map_or(result, Err);
        self.conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, MERGED_ROW_BYTES)?;
        if let Some(compiled) = fresh {
            self.sandbox.remember(&statement.sql, compiled);
        }
        result.map_err(|error| match error {
            Error::Client(it) if it.code == Code::TooLarge && limit < usual => Error::Slow,
            Error::Client(it) => Error::Client(budget::too_long(&it.error).unwrap_or(it)),
            error => error,
        })
    }

    /// Compiles a statement, and does not run it.
    pub fn describe(&mut self, sql: &str) -> Result<Description> {
        self.sandbox.watch.lock().description = Some(Description::default());
        let compiled = budget::confine(|| self.compile(sql)).map_err(Error::Client)?;
        let mut prepared = compiled.map_err(|error| self.explain(error))?.prepared;
        let mut description = self.sandbox.watch.lock().description.take().unwrap_or_default();
        description.columns_used.sort();
        description.columns_used.dedup();
        description.parameters = prepared.parameter_count();
        let run = prepared.run([])?;
        for (name, declared) in (0..run.column_count()).map(|index| run.column(index)) {
            description.columns.push((name.unwrap_or_default().into(), declared.map(Into::into)));
        }
        Ok(description)
    }

    /// The first pages of the b-trees that a statement would open to read, and the table that it would write.
    pub fn opened(&mut self, sql: &str) -> Result<(Vec<i64>, Option<String>)> {
        let sql = format!("EXPLAIN {}", policy::skip_trivia(sql));
        let compiled = budget::confine(|| self.compile(&sql)).map_err(Error::Client)?;
        let Compiled { mut prepared, facts, .. } = compiled.map_err(|error| self.explain(error))?;
        let (mut program, mut pages) = (prepared.run([])?, Vec::new());
        while program.step()? {
            if let ValueRef::Text(b"OpenRead" | b"ReopenIdx") = program.get(1)
                && let ValueRef::Integer(page) = program.get(3)
            {
                pages.push(page);
            }
        }
        // A cell that SQLite was denied the memory for reads as empty.
        budget::refusal().map_or(Ok((pages, facts.written)), |it| Err(Error::Client(it)))
    }

    /// What a statement would read and write.
    pub fn access(&mut self, catalog: &Catalog, sql: &str) -> Result<Arc<Access>> {
        if let Some(compiled) = self.sandbox.recent.get(sql) {
            return Ok(compiled.facts.access(catalog, sql));
        }
        let compiled = budget::confine(|| self.compile_to_run(sql)).map_err(Error::Client)?;
        let compiled = compiled.map_err(|error| self.explain(error))?;
        let access = compiled.facts.access(catalog, sql);
        self.sandbox.remember(sql, compiled);
        Ok(access)
    }

    fn explain(&self, error: Error) -> Error {
        match (error, self.sandbox.watch.lock().failure.take()) {
            (Error::Client(_), Some(failure)) => failure,
            (error, _) => error,
        }
    }

    /// Without triggers SQLite takes shortcuts that would leave reads out of the facts.
    fn compile_to_run(&mut self, sql: &str) -> Result<Compiled> {
        let compiled = self.compile(sql)?;
        let Some(table) = &compiled.table else { return Ok(compiled) };
        self.attach(table)?;
        if compiled.facts.has_triggers {
            return Ok(compiled);
        }
        drop(compiled);
        self.compile(sql)
    }

    fn compile(&mut self, sql: &str) -> Result<Compiled> {
        if let Some(compiled) = self.sandbox.older.remove(sql) {
            return Ok(compiled);
        }
        if sql.len() > MAX_STATEMENT_BYTES {
            let limit = MAX_STATEMENT_BYTES >> 20;
            let message = format!("the statement is over {limit} MiB: pass its data as parameters");
            return Err(Error::client(Code::TooLarge, message));
        }
        if sql.contains('\0') {
            let message = "the statement has a NUL character: pass such text as a parameter";
            return Err(Error::client(Code::BadSql, message));
        }
        if let Some(reason) = policy::keyword_refusal(sql, self.sandbox.writing) {
            return Err(Error::client(Code::Forbidden, reason));
        }
        if let Some(reason) = policy::parameter_refusal(sql) {
            return Err(Error::client(Code::BadSql, reason));
        }
        if let Some(reason) = policy::join_refusal(sql) {
            return Err(Error::client(Code::Forbidden, reason));
        }
        self.sandbox.watch.lock().facts =
            Facts { notes_reads: self.sandbox.writing, ..Facts::default() };
        let (prepared, tail) =
            budget::compiling(sql.len(), || Prepared::first(self.conn, policy::skip_trivia(sql)))?;
        if !policy::skip_trivia(tail).is_empty() {
            let message = "this is more than one statement: send each as a string of its own";
            return Err(Error::client(Code::BadSql, message));
        }
        let mut facts = std::mem::take(&mut self.sandbox.watch.lock().facts);
        if facts.may_read_connection {
            for name in lexer::calls(&lexer::tokenize(sql)) {
                facts.reads_changes |= name == "changes";
                if let Some((_, reason)) = policy::OWN_FUNCTIONS.iter().find(|it| it.0 == name) {
                    return Err(Error::client(Code::Forbidden, *reason));
                }
            }
        }
        facts.ignores = facts.inserts && pitfalls::ignoring_insert(sql).is_some();
        if prepared.parameter_count() > 0 {
            facts.json_parameters = pitfalls::json_parameters(sql);
        }
        let table = facts.written.as_ref().and_then(|it| self.sandbox.triggers.table(it)).cloned();
        Ok(Compiled { prepared, facts, table })
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        *self.sandbox.watch.lock() = Watch::default();
        self.sandbox.careful.store(false, Relaxed);
    }
}

impl Watch {
    /// Gives the size of a statement that is about to run, if others need its thread.
    fn admit(&mut self, statement: &Statement) -> Option<usize> {
        let on_turn = self.turn.as_mut().map(|turn| turn.admit(statement));
        on_turn.or_else(|| (self.quota.is_some() && !self.is_aside).then(|| statement.size()))
    }

    fn authorize(&mut self, context: &AuthContext<'_>, trigger_prefix: &str) -> Authorization {
        let in_trigger = context.accessor.is_some_and(|name| name.starts_with(trigger_prefix));
        if self.deadline.is_none() {
            // The store's own statements compile with empty triggers, so nothing captures them.
            let skip = in_trigger && context.action == AuthAction::Select;
            return if skip { Authorization::Ignore } else { Authorization::Allow };
        }
        self.facts.has_triggers |= in_trigger;
        if in_trigger || crate::file::cache::is_widening(context.action) {
            return Authorization::Allow;
        }
        if let Some(reason) = policy::refusal(context) {
            self.failure.get_or_insert(Error::client(Code::Forbidden, reason));
            return Authorization::Deny;
        }
        if let Some(description) = &mut self.description {
            description.note(context.action);
        }
        use AuthAction::{Delete, Insert, Read, Update};
        match context.action {
            Read { table_name, column_name } if self.facts.notes_reads => {
                self.facts.reads.insert((table_name.into(), column_name.into()));
            }
            Insert { table_name } | Update { table_name, .. } | Delete { table_name }
                if !table_name.starts_with("sqlite_") =>
            {
                self.facts.written.get_or_insert_with(|| table_name.into());
            }
            _ => {}
        }
        match context.action {
            // SQLite claims to write its catalog when a table-valued function is first used.
            AuthAction::Insert { table_name } | AuthAction::Update { table_name, .. }
                if table_name.starts_with("sqlite_") => {}
            AuthAction::Insert { .. } => self.facts.inserts = true,
            AuthAction::Read { column_name: "", .. } => self.facts.counts_a_table = true,
            AuthAction::Function { function_name } => {
                self.facts.quadratic += u64::from(turn::is_quadratic(function_name));
                self.facts.takes_paths |= turn::takes_paths(function_name);
                self.facts.calls = true;
                let mut own = policy::OWN_FUNCTIONS.iter().map(|it| it.0).chain(["changes"]);
                self.facts.may_read_connection |=
                    own.any(|it| it.eq_ignore_ascii_case(function_name));
            }
            AuthAction::Update { column_name, .. } => {
                self.facts.assigns.push(column_name.to_owned());
            }
            _ => {}
        }
        Authorization::Allow
    }

    /// Fails if the statement must stop, or would be past its deadline after `stall`.
    fn check(&mut self, stall: Duration) -> Result<()> {
        if self.deadline.is_none() {
            return Ok(());
        }
        if let Some(refusal) = budget::refusal() {
            return Err(Error::Client(refusal));
        }
        let now = Instant::now();
        self.check_request(now + stall)?;
        if self.quota.as_mut().is_some_and(|it| it.is_spent(now, stall)) {
            return Err(Error::Client(timed_out()));
        }
        let is_slow = self.turn.as_mut().is_some_and(|turn| turn.is_over(now));
        if is_slow { Err(Error::Slow) } else { Ok(()) }
    }

    /// The part of [`check`](Self::check) that any thread can do.
    fn check_request(&mut self, time: Instant) -> Result<()> {
        if self.deadline.is_some_and(|deadline| time > deadline) {
            return Err(Error::Client(timed_out()));
        }
        let interrupted = self.interrupt.as_mut().and_then(|interrupt| interrupt());
        interrupted.map_or(Ok(()), |error| Err(Error::Client(error)))
    }

    fn should_stop(&mut self) -> bool {
        self.failure = self.check(Duration::ZERO).err();
        self.failure.is_some()
    }
}

/// The error for a statement that is past its deadline.
pub fn timed_out() -> ApiError {
    ApiError::new(Code::Timeout, "the statement ran past the request's time limit")
}

fn execute(
    prepared: &mut Prepared,
    facts: &Facts,
    params: &Params,
    sink: &mut dyn RowSink,
) -> Result<u64> {
    let read_only = prepared.is_read_only();
    let values = bindings(prepared, params)?;
    pitfalls::check_json(&facts.json_parameters, &values)?;
    let mut run = prepared.run(values.into_iter().map(parameter))?;
    // The first step recompiles after a schema change, and only then are the columns known.
    let mut has_row = run.step()?;
    let column = |index| {
        let (name, declared_type) = run.column(index);
        Column { name: name.unwrap_or_default(), declared_type }
    };
    sink.columns(&Few::from_iter((0..run.column_count()).map(column))).map_err(Error::Client)?;
    while has_row {
        send_row(&run, sink).map_err(Error::Client)?;
        has_row = run.step()?;
    }
    Ok(if read_only { 0 } else { run.changes() })
}

fn send_row(run: &Run<'_>, sink: &mut dyn RowSink) -> Result<(), ApiError> {
    let _copies = budget::reserve_to_encode(run.row_bytes())?;
    let (mut cells, mut mended) = (Few::new(), Vec::new());
    for index in 0..run.column_count() {
        cells.push(match run.get(index) {
            ValueRef::Null => model::ValueRef::Null,
            ValueRef::Integer(number) => model::ValueRef::Integer(number),
            ValueRef::Real(number) => model::ValueRef::Real(number),
            ValueRef::Text(bytes) => {
                model::ValueRef::Text(str::from_utf8(bytes).unwrap_or_else(|_| {
                    mended.push((index, String::from_utf8_lossy(bytes), bytes));
                    ""
                }))
            }
            ValueRef::Blob(bytes) => model::ValueRef::Blob(bytes),
        });
    }
    // A cell that SQLite was denied the memory for reads as empty.
    budget::refusal().map_or(Ok(()), Err)?;
    if mended.is_empty() {
        return sink.row(&cells);
    }
    let mut cells = cells.to_vec();
    for (index, text, bytes) in &mended {
        cells[*index] = model::ValueRef::Text(text);
        if sink.wants_text_bytes() {
            cells.extend([model::ValueRef::Integer(*index as i64), model::ValueRef::Blob(bytes)]);
        }
    }
    sink.row(&cells)
}

fn parameter(value: model::ValueRef<'_>) -> ValueRef<'_> {
    match value {
        model::ValueRef::Null => ValueRef::Null,
        model::ValueRef::Integer(number) => ValueRef::Integer(number),
        model::ValueRef::Real(number) => ValueRef::Real(number),
        model::ValueRef::Text(text) => ValueRef::Text(text.as_bytes()),
        model::ValueRef::Blob(bytes) => ValueRef::Blob(bytes),
    }
}

fn check_count(prepared: &Prepared, given: usize) -> Result<()> {
    let count = prepared.parameter_count();
    let mistake = || format!("the statement takes {count} parameters, and got {given}");
    (given == count).then_some(()).ok_or_else(|| Error::client(Code::BadRequest, mistake()))
}

/// A value for each parameter, in order. SQLite would take a missing one as NULL.
fn bindings<'a>(prepared: &Prepared, params: &'a Params) -> Result<Few<model::ValueRef<'a>>> {
    let count = prepared.parameter_count();
    let mistake = |message| Err(Error::client(Code::BadRequest, message));
    let named = match params {
        Params::Positional(values) => {
            check_count(prepared, values.len())?;
            return Ok(values.iter().map(model::Value::as_ref).collect());
        }
        Params::Named(named) => named,
    };
    let mut values = Few::with_capacity(count);
    for index in 0..count {
        let Some(name) = prepared.parameter_name(index) else {
            return mistake(format!("parameter {} has no name: pass an array", index + 1));
        };
        match named.get(name).or_else(|| named.get(&name[1..])) {
            Some(value) => values.push(value.as_ref()),
            None => return mistake(format!("no value was given for the parameter {name}")),
        }
    }
    Ok(values)
}
