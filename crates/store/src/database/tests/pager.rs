use std::collections::BTreeMap;
use std::path::Path;
use std::thread;

use fastrand::Rng;
use meshrow_pages::{Editor, Outcome, PagesMut, Table, ValueRef};
use rusqlite::Connection;

use crate::durable::{self, Checkpointer, PageScan, Purpose, Unshown};
use crate::pager::{Pager, Shared, connect, lane};
use crate::{Database, file, workspace};

const LANES: usize = 4;

type Rows = BTreeMap<i64, Vec<u8>>;

/// A pager over a file that has a table for each lane, or over a shadow of that.
struct Bench {
    conn: Connection,
    pager: Shared,
    live: Option<Checkpointer>,
}

impl Bench {
    fn open(path: &Path, is_shadow: bool) -> Self {
        let mut db = Database::open(path).unwrap();
        for lane in 0..LANES {
            let create = format!(
                "CREATE TABLE t{lane} (k INTEGER PRIMARY KEY, v BLOB) WITHOUT ROWID;
                 CREATE INDEX by_v{lane} ON t{lane} (v)"
            );
            db.connection().execute_batch(&create).unwrap();
        }
        let (pager, live) = if is_shadow {
            let dir = path.parent().unwrap();
            let still = db.still(dir).unwrap().finish().unwrap();
            // The still lasts only while its file is open.
            std::mem::forget(db);
            (workspace::shadow_with_pager(still, dir).unwrap().0, None)
        } else {
            drop(db);
            let repaired = durable::lock_and_repair(path, Purpose::Write, PageScan::All).unwrap();
            let file = file::open(path).unwrap().unwrap();
            let live = Checkpointer::start(file, path, repaired.unwrap()).unwrap();
            (Pager::new(live.base()), Some(live))
        };
        Self { conn: connect(&pager, path).unwrap(), pager, live }
    }

    fn assert_has(&self, model: &[Rows]) {
        let check = self.conn.query_row("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(check, Ok("ok".to_owned()));
        for (lane, rows) in model.iter().enumerate() {
            let mut select = self.conn.prepare(&format!("SELECT k, v FROM t{lane}")).unwrap();
            let found = select.query_map([], |row| row.try_into()).unwrap();
            assert!(found.map(Result::unwrap).collect::<Rows>() == *rows);
        }
    }
}

/// Splits and joins pages, and makes and frees chains of them.
fn churn(lane: &mut lane::Lane<'_>, table: &Table, rows: &mut Rows, mut rng: Rng) {
    let (mut editor, deletes) = (Editor::default(), rng.f64());
    for _ in 0..rng.usize(..300) {
        let key = rng.i64(0..1000);
        let outcome = if rng.f64() < deletes {
            rows.remove(&key);
            editor.delete(lane, table, [ValueRef::Integer(key)])
        } else {
            let value = vec![rng.u8(..); if rng.u8(..20) == 0 { 40_000 } else { rng.usize(..300) }];
            let cells = [(1, ValueRef::Blob(&value))];
            let outcome = editor.upsert(lane, table, [ValueRef::Integer(key)], cells);
            rows.insert(key, value);
            outcome
        };
        assert!(outcome.unwrap() != Outcome::Declined);
        lane.keep_small().unwrap();
    }
    if rng.bool() {
        lane.flush().unwrap();
    }
}

#[test]
fn lanes_edit_one_batch_beside_rollbacks_and_batches_that_do_not_show_yet() {
    for seed in meshrow_seeds::seeds(0..4) {
        let (dir, mut rng, is_shadow) =
            (tempfile::tempdir().unwrap(), Rng::with_seed(seed), seed % 4 == 3);
        let path = dir.path().join("data.db");
        let mut bench = Bench::open(&path, is_shadow);
        let load = |lane| Table::load(&bench.conn, &format!("t{lane}")).unwrap();
        let mut tables = Vec::from_iter((0..LANES).map(load));
        let (mut model, mut waiting) = (vec![Rows::new(); LANES], Vec::<Unshown>::new());
        for _ in 0..15 {
            if waiting.is_empty() {
                bench.live.iter_mut().for_each(|it| it.tend(&bench.conn).unwrap());
            }
            let (mut pager, mut next) = (bench.pager.lock(), model.clone());
            pager.begin().unwrap();
            assert!(pager.take_from_sql());
            for _ in 0..rng.usize(1..4) {
                let round = |lanes: &mut [lane::Lane<'_>]| {
                    thread::scope(|scope| {
                        for ((lane, table), rows) in
                            lanes.iter_mut().zip(&mut tables).zip(&mut next)
                        {
                            let rng = rng.fork();
                            scope.spawn(move || churn(lane, table, rows, rng));
                        }
                    })
                };
                pager.in_lanes(LANES, round).unwrap();
            }
            if !is_shadow && rng.u8(..4) == 0 {
                pager.roll_back();
            } else {
                waiting.extend(pager.end().unwrap());
                model = next;
            }
            drop(pager);
            waiting.drain(..rng.usize(..=waiting.len())).for_each(|it| it.show().unwrap());
            bench.assert_has(&model);
        }
        waiting.into_iter().for_each(|it| it.show().unwrap());
        if let Some(live) = bench.live.take() {
            drop((tables, bench));
            live.close().unwrap();
            // That checks every page against the imprint.
            Database::open(&path).unwrap();
        }
    }
}

#[test]
fn a_batch_in_which_two_lanes_have_written_one_page_is_never_committed() {
    for (is_shadow, has_frame) in [(false, false), (false, true), (true, false)] {
        let dir = tempfile::tempdir().unwrap();
        let bench = Bench::open(&dir.path().join("data.db"), is_shadow);
        let mut pager = bench.pager.lock();
        pager.begin().unwrap();
        if has_frame {
            pager.write(2).unwrap();
        }
        let round = pager.in_lanes(2, |lanes| lanes.iter_mut().for_each(|it| _ = it.write(2)));
        assert!(round.unwrap_err().to_string().contains("two lanes have written page 2"));
        assert!(pager.commit().is_err());
    }
}
