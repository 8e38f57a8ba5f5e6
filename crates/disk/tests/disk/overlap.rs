//! Batches that the writer has run while an earlier one's sync is under way.

use std::fs;
use std::path::Path;
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use meshrow_core::engine::Event;
use meshrow_disk::{Notice, Options, Written};
use meshrow_model::{ApiError, Code};
use rusqlite::{Connection, OpenFlags};
use tempfile::{TempDir, tempdir};

use crate::host::{Host, PATIENCE, block_on, copy, wait_until};

type Reply = Pin<Box<dyn Future<Output = Result<Written, ApiError>>>>;

/// Each builds on the one before it. The third is refused for what the first has done.
const WRITES: [&str; 4] = [
    "INSERT INTO t VALUES (1, 1)",
    "INSERT INTO t SELECT 2, v + 1 FROM t WHERE k = 1",
    "INSERT INTO t VALUES (1, 0)",
    "UPDATE t SET v = v * 10",
];
const SUM: &str = "SELECT ifnull(sum(v), 0) FROM t";

/// A node whose log is in the sync of the first write, with a batch for each other behind that.
struct Staged {
    host: Host,
    options: Options,
    replies: Vec<Reply>,
    dir: TempDir,
}

impl Staged {
    fn new() -> Self {
        // A chore that falls due makes the writer wait for the sync.
        std::iter::repeat_with(Self::attempt).flatten().next().unwrap()
    }

    fn attempt() -> Option<Self> {
        let options = Options { overlap_after: Duration::ZERO, ..Options::default() };
        let dir = tempdir().unwrap();
        let host = Host::found(dir.path(), options.clone());
        host.write("SELECT 1").unwrap();
        host.notices.try_iter().count();
        options.log.faults.permit_syncs(Some(0));
        let mut staged = Self { host, options, replies: Vec::new(), dir };
        for (at, sql) in WRITES.into_iter().enumerate() {
            let (disk, began) = (&staged.host.disk, Instant::now());
            let before = disk.stats().overlapped;
            staged.replies.push(Box::pin(disk.write(vec![sql.into()], Some(format!("k{at}")))));
            let has_ended = || disk.stats().overlapped > before;
            wait_until("its batch ends", || has_ended() || began.elapsed().as_secs() > 2);
            has_ended().then_some(())?;
            wait_until("the log is in a sync", || staged.options.log.faults.is_holding_sync());
        }
        Some(staged)
    }

    /// No client, reader, peer or engine has heard of any but the first `done` writes.
    fn assert_untold(&mut self, done: usize, sum: i64) {
        let mut context = Context::from_waker(Waker::noop());
        assert!(
            self.replies[done..].iter_mut().all(|it| it.as_mut().poll(&mut context).is_pending())
        );
        assert_eq!([self.host.number(SUM), outside_sum(self.dir.path())], [sum; 2]);
        let told = self.host.notices.try_iter().map(|notice| match notice {
            Notice::Event(Event::Committed(txns)) => txns.len(),
            other => panic!("unexpected {other:?}"),
        });
        assert_eq!(told.sum::<usize>(), done);
    }

    fn outcomes(&mut self) -> Vec<Option<Code>> {
        self.replies.drain(..).map(|it| block_on(it).err().map(|it| it.code)).collect()
    }

    /// Sends all again, which must leave what one run of each does.
    fn assert_retries_run_once(&self) {
        for (at, sql) in WRITES.into_iter().enumerate() {
            assert_eq!(self.host.write_keyed(&format!("k{at}"), sql).is_ok(), at != 2);
        }
        assert_eq!(self.host.number(SUM), 30);
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.options.log.faults.permit_syncs(None);
    }
}

/// Through SQLite's own file layer.
fn outside_sum(dir: &Path) -> i64 {
    let conn = Connection::open_with_flags(dir.join("data.db"), OpenFlags::SQLITE_OPEN_READ_ONLY);
    conn.unwrap().query_row(SUM, [], |row| row.get(0)).unwrap()
}

#[test]
fn nothing_is_told_before_its_sync_and_all_that_waited_share_the_next() {
    let mut staged = Staged::new();
    staged.assert_untold(0, 0);
    staged.options.log.faults.permit_syncs(Some(1));
    wait_until("the next sync begins", || staged.options.log.faults.is_holding_sync());
    staged.assert_untold(1, 1);
    staged.options.log.faults.permit_syncs(Some(1));
    assert_eq!(staged.outcomes(), [None, None, Some(Code::Constraint), None]);
    assert_eq!(staged.host.number(SUM), 30);
}

#[test]
fn a_failed_sync_or_write_discards_all_that_is_behind_it() {
    let [gone, unknown] = [Code::NotReady, Code::UnknownOutcome].map(Some);
    for (synced, failing_syncs, expected) in [
        (0, 1, [gone; 4]),
        // The second is that of cutting the batch off again.
        (0, 2, [unknown, gone, gone, gone]),
        (1, 1, [None, gone, gone, gone]),
        (1, 2, [None, unknown, unknown, unknown]),
        // The disk fills instead.
        (0, 0, [None, gone, gone, gone]),
    ] {
        let mut staged = Staged::new();
        let faults = staged.options.log.faults.clone();
        faults.permit_syncs(Some(synced));
        wait_until("a sync is held", || faults.is_holding_sync());
        faults.fail_syncs(failing_syncs);
        faults.fill_disk(failing_syncs == 0);
        faults.permit_syncs(None);
        assert_eq!(staged.outcomes(), expected);
        faults.fill_disk(false);
        let mut told = 0;
        while let Notice::Event(event) = staged.host.notices.recv_timeout(PATIENCE).unwrap() {
            told += if let Event::Committed(txns) = event { txns.len() } else { 0 };
        }
        staged.host.resume();
        let kept = i64::from(expected[0].is_none());
        assert_eq!((told as i64, staged.host.number(SUM)), (kept, kept));
        staged.assert_retries_run_once();
    }
}

#[test]
fn a_crash_or_a_power_cut_behind_a_sync_keeps_what_was_acknowledged_and_tears_nothing() {
    let mut staged = Staged::new();
    let (faults, dir) = (staged.options.log.faults.clone(), staged.dir.path().to_owned());
    let image = || {
        let image = tempdir().unwrap();
        crate::host::take_image(&dir, image.path());
        image
    };
    let first_written = image();
    faults.permit_syncs(Some(1));
    block_on(staged.replies.remove(0)).unwrap();
    wait_until("the next sync begins", || faults.is_holding_sync());
    let rest_written = image();
    faults.permit_syncs(None);
    staged.outcomes();
    // The file's pages hold the log's later batches too, which must not show without it.
    for (log, tables, shown, sum) in [
        (&first_written, &first_written, 0, 1),
        (&first_written, &rest_written, 1, 1),
        (&rest_written, &first_written, 0, 30),
        (&rest_written, &rest_written, 1, 30),
    ] {
        let wreck = tempdir().unwrap();
        copy(tables.path(), wreck.path());
        fs::remove_dir_all(wreck.path().join("log")).unwrap();
        copy(&log.path().join("log"), &wreck.path().join("log"));
        let store = meshrow_store::Database::open(&wreck.path().join("data.db")).unwrap();
        assert_eq!(store.connection().query_row(SUM, [], |row| row.get(0)), Ok(shown));
        drop(store);
        assert_eq!(Host::open(wreck.path(), Options::default()).number(SUM), sum);
    }
}
