//! Writes log lines on a thread of their own, so that a reader that stalls costs only lines.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Lines are dropped while this much waits.
const QUEUED_BYTES: usize = 1 << 20;
/// How long a program that ends waits for its last lines to be taken.
const FLUSH_TIME: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// With the line that is being written.
    bytes: usize,
    dropped: u64,
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Takes a whole line at each write, and never waits.
pub struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = queue();
        if queue.bytes < QUEUED_BYTES {
            queue.bytes += line.len();
            queue.lines.push_back(line.to_vec());
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() -> io::Result<()> {
    std::thread::Builder::new().name("log lines".into()).spawn(write_lines).map(drop)
}

fn write_lines() {
    loop {
        let waited = CHANGED.wait_while(queue(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
        let line = line.unwrap_or_default();
        // A log on a full disk must not take the node down.
        let _ = io::stderr().write_all(&line);
        let mut queue = queue();
        queue.bytes -= line.len();
        let dropped = if queue.bytes == 0 { std::mem::take(&mut queue.dropped) } else { 0 };
        drop(queue);
        CHANGED.notify_all();
        if dropped > 0 {
            tracing::warn!(dropped, "log lines were lost, because standard error was not read");
        }
    }
}

/// Waits a moment for the lines so far to be written, and says whether they were.
pub fn flush() -> bool {
    let waited = CHANGED.wait_timeout_while(queue(), FLUSH_TIME, |queue| queue.bytes > 0);
    waited.is_ok_and(|(_, time)| !time.timed_out())
}
