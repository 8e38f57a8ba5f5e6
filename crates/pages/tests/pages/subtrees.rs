//! Trees that are cut, edited a subtree at a time, and mended.

use std::collections::BTreeMap;
use std::fs;

use fastrand::Rng;
use meshrow_pages::ValueRef::{Blob, Integer};
use meshrow_pages::{Cut, Editor, Memory, Outcome, Table};
use rusqlite::Connection;

/// Gives the keys a new value each, or else deletes them. Says how many subtrees needed mending.
fn edit(pages: &mut Memory, table: &Table, cut: &Cut, changes: &[(Vec<u8>, Option<i64>)]) -> usize {
    let (mut editor, mut above) = (Editor::default(), Vec::new());
    let change =
        |editor: &mut Editor, pages: &mut Memory, tree, (key, value): &(Vec<u8>, Option<i64>)| {
            let outcome = match *value {
                Some(value) => {
                    editor.upsert(pages, table.within(tree), [Blob(key)], [(1, Integer(value))])
                }
                None => editor.delete(pages, table.within(tree), [Blob(key)]),
            };
            assert_ne!(outcome.unwrap(), Outcome::Declined);
        };
    for it in changes {
        let mut sort_key = Vec::new();
        table.tree().sort_key_of([Blob(&it.0)].into_iter(), &mut sort_key);
        match cut.locate(&sort_key) {
            Some(subtree) => change(&mut editor, pages, &cut.subtrees()[subtree], it),
            None => above.push(it),
        }
    }
    let uneven = editor.take_uneven();
    editor.mend(pages, table.tree(), &uneven).unwrap();
    above.into_iter().for_each(|it| change(&mut editor, pages, table.tree(), it));
    uneven.len()
}

#[test]
fn subtrees_that_grow_by_levels_or_lose_every_row_are_mended() {
    let (mut mended, mut kept) = (0, 0);
    for seed in meshrow_seeds::seeds(0..60) {
        let (rng, dir) = (&mut Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let (path, mut model) = (dir.path().join("data.db"), BTreeMap::new());
        let conn = Connection::open(&path).unwrap();
        let ddl = "PRAGMA page_size = 512; CREATE TABLE t (k PRIMARY KEY, v) WITHOUT ROWID";
        conn.execute_batch(ddl).unwrap();
        let table = Table::load(&conn, "t").unwrap();
        drop(conn);
        let mut pages = Memory::new(fs::read(&path).unwrap()).unwrap();
        // After a long prefix, keys differ only in their overflow pages.
        let (prefix, spread) = (vec![7; [0, 0, 40, 150][rng.usize(..4)]], rng.usize(1..100));
        let key =
            |id: u32| [&prefix[..], &id.to_be_bytes(), &vec![0; id as usize % spread]].concat();
        let mut cut = Cut::new(&mut pages, table.tree(), 1).unwrap();
        for _ in 0..16 {
            let least = rng.usize(2..20);
            match cut.serves(&mut pages, table.tree(), least).unwrap() {
                true => kept += 1,
                false => cut = Cut::new(&mut pages, table.tree(), least).unwrap(),
            }
            let mut changes = Vec::new();
            for _ in 0..rng.u8(1..4) {
                let (first, count) = (rng.u32(..2000), rng.u32(1..3000) >> rng.u8(..8));
                let (step, value) =
                    ([1, 1, 2, 40][rng.usize(..4)], rng.bool().then(|| rng.i64(..)));
                let ids = first.saturating_sub(count / 2)..first + count;
                changes.extend(ids.step_by(step).map(|id| (key(id), value)));
            }
            if rng.bool() {
                rng.shuffle(&mut changes);
            }
            mended += edit(&mut pages, &table, &cut, &changes);
            for (key, value) in changes {
                model.remove(&key);
                model.extend(value.map(|value| (key, value)));
            }
            fs::write(&path, pages.bytes()).unwrap();
            let conn = Connection::open(&path).unwrap();
            let verdict: String =
                conn.query_row("PRAGMA integrity_check", [], |it| it.get(0)).unwrap();
            assert_eq!(verdict, "ok");
            let mut select = conn.prepare("SELECT * FROM t").unwrap();
            let rows = select.query_map([], |row| <(Vec<u8>, i64)>::try_from(row)).unwrap();
            assert!(rows.map(Result::unwrap).eq(model.clone()));
        }
    }
    assert!(mended > 0 && kept > 0);
}
