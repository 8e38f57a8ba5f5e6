//! The one time that a transaction has, however its statements ask for it. That is the time which the
//! node goes by, and it may differ from the machine's.

use std::cell::Cell;
use std::marker::PhantomData;
use std::sync::RwLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use crate::time::{print, shifted, stored_time, timestamp_of};

/// `pg_clock(places, time, modifier…)` is SQLite's `datetime(time, modifier…)`, but for the time `'now'`
/// it keeps that many places of the second, and gives a timestamp's stored form.
pub const FUNCTION: &str = "pg_clock";

/// The error of SQL that asks for the time while the node cannot tell it. SQLite gives the same.
pub const UNKNOWN: &str = "the time is unknown";
/// The machine's clock serves while it is this close to the node's, whose corrections make it waver.
const CLOSE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
enum Source {
    Machine,
    /// The node's time at some moment.
    Node(SystemTime, Instant),
    Unknown,
}

static SOURCE: RwLock<Source> = RwLock::new(Source::Machine);

/// Tells the whole process what time it was at some moment, or that this is unknown.
pub fn set(known: Option<(SystemTime, Instant)>) {
    let source = known.map_or(Source::Unknown, |(time, at)| Source::Node(time, at));
    *SOURCE.write().expect("nothing panics under this lock") = source;
}

/// The time for a transaction that begins now. It is not [known](is_known) if the node cannot tell it.
pub fn time() -> SystemTime {
    let machine = SystemTime::now();
    match *SOURCE.read().expect("nothing panics under this lock") {
        Source::Machine => machine,
        Source::Node(then, at) => {
            let node = then + at.elapsed();
            if (node - CLOSE..node + CLOSE).contains(&machine) { machine } else { node }
        }
        Source::Unknown => UNIX_EPOCH,
    }
}

pub fn is_known(time: SystemTime) -> bool {
    time > UNIX_EPOCH
}

#[derive(Clone, Copy)]
enum State {
    Running,
    StopsWhenRead,
    Stopped(SystemTime),
}

thread_local! {
    static STATE: Cell<State> = const { Cell::new(State::Running) };
    static READINGS: Cell<u64> = const { Cell::new(0) };
    /// Where SQLite applies the modifiers.
    static CALENDAR: Cell<Option<Connection>> = const { Cell::new(None) };
}

/// Keeps this thread's clock still until it is dropped.
#[must_use]
pub struct Stopped {
    /// What to put back, unless an outer guard has the clock. A time that was read then stays.
    before: Option<State>,
    on_this_thread: PhantomData<*const ()>,
}

impl Drop for Stopped {
    fn drop(&mut self) {
        if let Some(before) = self.before {
            STATE.set(before);
        }
    }
}

/// Stops the clock at `time`. Without one, a clock that is still running stops when it is first read,
/// which is after every write that the reader can see.
pub fn stop(time: Option<SystemTime>) -> Stopped {
    let before = match (time, STATE.get()) {
        (Some(time), _) => Some(STATE.replace(State::Stopped(time))),
        (None, State::Running) => Some(STATE.replace(State::StopsWhenRead)),
        (None, _) => None,
    };
    Stopped { before, on_this_thread: PhantomData }
}

/// How often the SQL on this thread has asked for the time.
pub fn readings() -> u64 {
    READINGS.get()
}

/// The time for the SQL that runs on this thread.
pub fn now() -> SystemTime {
    READINGS.with(|readings| readings.update(|count| count + 1));
    match STATE.get() {
        State::Running => time(),
        State::Stopped(time) => time,
        State::StopsWhenRead => {
            let time = time();
            STATE.set(State::Stopped(time));
            time
        }
    }
}

/// Whether this modifier of SQLite's, such as `start of day`, drops the fraction of a second.
pub fn drops_fraction(modifier: &str) -> bool {
    modifier.get(..9).is_some_and(|start| start.eq_ignore_ascii_case("start of "))
}

pub(crate) fn install(conn: &mut Connection) -> rusqlite::Result<()> {
    // It is the same throughout a statement, and no schema can call it.
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_DETERMINISTIC
        | FunctionFlags::SQLITE_DIRECTONLY;
    conn.create_scalar_function(FUNCTION, -1, flags, |call| read(call))
}

fn read(call: &Context) -> rusqlite::Result<Option<String>> {
    if call.len() < 2 {
        return Err(rusqlite::Error::InvalidParameterCount(call.len(), 2));
    }
    let mut arguments: Vec<_> = (1..call.len()).map(|at| call.get_raw(at)).collect();
    if !arguments[0].as_str().is_ok_and(|time| time.eq_ignore_ascii_case("now")) {
        return datetime(&arguments);
    }
    let unknown = || rusqlite::Error::UserFunctionError(UNKNOWN.into());
    let now = Some(now()).filter(|it| is_known(*it)).ok_or_else(unknown)?;
    let since = now.duration_since(UNIX_EPOCH).unwrap_or_default();
    let unit = 10_u32.pow(6 - call.get::<u32>(0)?.min(6));
    let is_whole = arguments.iter().any(|it| it.as_str().is_ok_and(drops_fraction));
    let micros = if is_whole { 0 } else { since.subsec_micros() / unit * unit };
    let second = timestamp_of(UNIX_EPOCH + Duration::from_secs(since.as_secs()));
    let second = second.as_str().unwrap_or_default();
    let moved = if arguments.len() == 1 {
        Some(second.to_owned())
    } else {
        arguments[0] = second.into();
        arguments.push("subsec".into());
        datetime(&arguments)?
    };
    let exact = |moved: String| shifted(stored_time(&moved).ok()?, 0, micros.into()).ok();
    Ok(moved.clone().and_then(exact).map(print).or(moved))
}

fn datetime(arguments: &[ValueRef]) -> rusqlite::Result<Option<String>> {
    let conn = CALENDAR.take().map_or_else(Connection::open_in_memory, Ok)?;
    let sql = format!("SELECT datetime(?{})", ", ?".repeat(arguments.len() - 1));
    let time = conn.prepare_cached(&sql)?.query_row(params_from_iter(arguments), |row| row.get(0));
    CALENDAR.set(Some(conn));
    time
}
