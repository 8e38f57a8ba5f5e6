//! The *scrub*: reads the whole SQLite file in the background. That finds damage early, even in
//! pages that only other programs read. `journal/damage.md` has the costs.

pub(crate) mod removals;

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{panic, thread};

use meshrow_store::Alarm;
use meshrow_store::budget::STACK_BYTES;

use self::removals::Removals;
use crate::snapshot::Moment;
use crate::writer::Writer;
use crate::writer::command::NoteChecked;
use crate::{Error, Run};

type Work<'a> = &'a (dyn Fn() -> Result<(), Error> + Sync);

/// A check, how long the scrub rests between two for each GiB of file, and its shortest rest.
struct Pass {
    check: fn(&Run) -> Result<(), Error>,
    rest_per_gib: Duration,
    least_rest: Duration,
}

const PAGES: Pass = Pass {
    check: Run::check_pages,
    rest_per_gib: Duration::from_secs(2 * 60),
    least_rest: Duration::from_secs(10),
};
const STRUCTURE: Pass = Pass {
    check: |run| run.check_structure_by(|work| gently(work)),
    rest_per_gib: Duration::from_secs(6 * 3600),
    least_rest: Duration::from_secs(60),
};
/// Between two reads of the log and the patches it rests this many times as long as the last took.
const LOG_REST_TIMES: u32 = 200;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// `is_unchecked` if the start left pages unread, which then come first.
pub fn run(run: &Run, mut is_unchecked: bool) {
    let Ok(mut removals) = Removals::watch(run) else { return };
    let (mut alarm, began) = (Alarm::listen(), Instant::now());
    // Nodes that start together do not check together, and one that restarts often still checks.
    let mut passes = [PAGES, STRUCTURE].map(|pass| (pass, began, fastrand::f64()));
    let mut log_is_due = began + PAGES.least_rest;
    while run.is_current() {
        if is_unchecked {
            is_unchecked = run.check_unread_pages().is_err();
            passes[0].1 = Instant::now();
        }
        let is_alarmed = alarm.wait(LOOK_EVERY);
        if let Err(error) = removals.check() {
            return run.shared.fail(run.origin, error);
        }
        if let Some(since) = Some(Instant::now()).filter(|now| *now >= log_is_due) {
            if let Err(error) = gently(|| removals.read_log_and_patches()) {
                return run.shared.fail(run.origin, error);
            }
            log_is_due = Instant::now() + PAGES.least_rest.max(since.elapsed() * LOG_REST_TIMES);
        }
        let gib = run.shared.stats.lock().db_bytes as f64 / f64::from(1 << 30);
        for (pass, since, share) in &mut passes {
            let rest = pass.rest_per_gib.mul_f64(gib).max(pass.least_rest).mul_f64(*share);
            // An empty node's file must not be touched while a snapshot is written into it.
            if (is_alarmed || since.elapsed() >= rest) && run.shared.is_ready.load(Relaxed)
                || is_alarmed && !run.shared.committed.lock().fleet_state.is_empty()
            {
                if let Err(error) = (pass.check)(run) {
                    tracing::debug!("the scrub stopped: {error}");
                }
                (*since, *share) = (Instant::now(), 1.0);
            }
        }
    }
}

/// Runs `work` at a low priority, if it can get a thread. It may starve, so it must hold nothing that
/// others wait for, such as the read with which a [`Moment`] is taken.
fn gently<T: Send>(mut work: impl FnMut() -> T + Send) -> T {
    let done = thread::scope(|scope| {
        let thread = thread::Builder::new().name("scrub-read".into()).stack_size(STACK_BYTES);
        let run = || {
            // On Linux this concerns only the calling thread.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(10);
            work()
        };
        thread
            .spawn_scoped(scope, run)
            .map(|it| it.join().unwrap_or_else(|it| panic::resume_unwind(it)))
    });
    done.unwrap_or_else(|_| work())
}

impl Run {
    fn is_current(&self) -> bool {
        !self.is_over.load(Relaxed)
    }

    /// Damage that `outcome` names is in the live file, so the node stops using that.
    pub(crate) fn fail_if_damaged<T>(&self, outcome: Result<T, Error>) -> Result<T, Error> {
        if let Err(Error::Damaged(why)) = &outcome {
            self.shared.fail(self.origin, Error::Damaged(why.clone()));
        }
        outcome
    }

    fn check_pages(&self) -> Result<(), Error> {
        let check = || {
            let pages = Moment::take(self)?.pages;
            Ok(gently(|| pages.verify(|| self.is_current()))?)
        };
        self.fail_if_damaged(check())
    }

    /// Fails if it could not begin, as for lack of room.
    fn check_unread_pages(&self) -> Result<(), Error> {
        let (began, pages) = (Instant::now(), self.fail_if_damaged(Moment::take(self))?.pages);
        match gently(|| pages.verify(|| self.is_current())) {
            _ if !self.is_current() => {}
            Ok(()) => {
                self.ask(NoteChecked)?;
                tracing::info!(took = ?began.elapsed(), "checked every page of data.db");
            }
            // After any failure the whole file is read before it is used.
            Err(error) => self.shared.fail(self.origin, error.into()),
        }
        Ok(())
    }

    /// Checks the file's B-trees, indexes and catalog, while writes go on. This blocks. A fault that
    /// it finds also makes the node repair itself.
    pub fn check_structure(&self) -> Result<(), Error> {
        self.check_structure_by(|work| work())
    }

    fn check_structure_by(&self, perform: fn(Work) -> Result<(), Error>) -> Result<(), Error> {
        let pages = self.fail_if_damaged(Moment::take(self))?.pages;
        self.fail_if_damaged(perform(&|| {
            let mut conn = meshrow_store::shadow(pages.clone(), &self.shared.scratch())?;
            let run = self.clone();
            conn.progress_handler(100_000, Some(move || !run.is_current()))?;
            // SQLite also counts a page that it cannot get as a fault, as when the disk is full.
            let outcome = meshrow_store::check_structure(&conn);
            Ok(outcome.or_else(|fault| pages.verify(|| self.is_current()).and(Err(fault)))?)
        }))
    }
}

pub(crate) fn note_checked(writer: &mut Writer) -> Result<(), Error> {
    Ok(writer.replica.db.note_checked()?)
}
