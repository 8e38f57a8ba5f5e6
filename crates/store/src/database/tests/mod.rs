//! Tests of the lower layers' inner workings that need a whole database.

mod pager;

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use meshrow_model::{ApiError, ValueRef};

use crate::durable::drain::{Drain, MAX_WAL_BYTES};
use crate::file::mapped::Mapped;
use crate::{Column, Database, Readers, RowSink};

#[test]
fn a_checkpoint_cuts_off_no_page_of_a_direct_install() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("data.db");
    let mut db = Database::open(&path).unwrap();
    let mut direct_install = db.begin_direct_install().unwrap();
    direct_install.push(&vec![1; 1 << 20]).unwrap();
    db.begin().and_then(|()| db.put_meta("later", &[])).and_then(|()| db.commit()).unwrap();
    assert!(!db.cut_wal().unwrap());
    assert_eq!(path.metadata().unwrap().len(), 1 << 20);
}

#[test]
fn after_a_failed_sync_no_direct_install_begins_until_the_file_is_opened_again() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("data.db");
    let mut db = Database::open(&path).unwrap();
    let direct_install = db.begin_direct_install().unwrap();
    Mapped::open(&path).unwrap().synced(Err(std::io::Error::other("EIO"))).unwrap_err();
    drop(direct_install);
    assert!(db.begin_direct_install().is_err());
    drop(db);
    Database::open(&path).unwrap().begin_direct_install().unwrap().sync().unwrap();
}

#[test]
fn a_check_of_sound_free_pages_takes_no_lock_that_checkpoints_need() {
    let dir = tempfile::tempdir().unwrap();
    let mut db = Database::open(&dir.path().join("data.db")).unwrap();
    for len in [100_000, 0] {
        db.begin().and_then(|()| db.put_meta("filler", &vec![1; len])).unwrap();
        assert!(db.commit().and_then(|()| db.cut_wal()).unwrap());
    }
    let pages = db.still(dir.path()).unwrap().finish().unwrap();
    assert!((1..=(pages.bytes() / pages.page_bytes()) as u32).any(|it| pages.is_free(it)));
    let main = Mapped::open(&dir.path().join("data.db")).unwrap();
    let _writing = main.checksums().writing.lock();
    let (pages, (done, outcome)) = (pages.clone(), mpsc::channel());
    std::thread::spawn(move || done.send(pages.verify(|| true).is_ok()));
    assert_eq!(outcome.recv_timeout(Duration::from_secs(60)), Ok(true));
}

/// Brings the log to its limit at each row.
struct Filling(Arc<Drain>);

impl RowSink for Filling {
    fn columns(&mut self, _: &[Column<'_>]) -> Result<(), ApiError> {
        Ok(())
    }

    fn row(&mut self, _: &[ValueRef<'_>]) -> Result<(), ApiError> {
        assert!(self.0.close(MAX_WAL_BYTES));
        Ok(())
    }
}

#[test]
fn a_query_that_nobody_would_run_again_is_not_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().canonicalize().unwrap().join("data.db");
    let _db = Database::open(&path).unwrap();
    let sql = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20000) SELECT i FROM n";
    let deadline = Instant::now() + Duration::from_secs(600);
    let mut sink = Filling(Drain::of(&path));
    Readers::open(&path).query(&sql.into(), deadline, None, &mut sink).unwrap();
}
