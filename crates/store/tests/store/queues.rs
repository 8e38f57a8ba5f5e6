//! The node's own queues hold the same rows, whether the page editor writes them or SQL does.

use meshrow_core::rows::Value;
use meshrow_store::{Database, OwnQueue};

const NAMED: OwnQueue = OwnQueue {
    table: "_meshrow_named",
    add: "INSERT OR REPLACE INTO _meshrow_named (name, note) VALUES (?, ?)",
};
const TABLES: &str = "
    CREATE TABLE _meshrow_named (n INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, note BLOB NOT NULL);
    INSERT INTO _meshrow_named VALUES (-40, 'restored', x'')";

/// Gives all the rows, and how often a name was ruled out.
fn fill(is_direct: bool, seed: u64) -> (String, usize) {
    let (temp, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
    let (mut db, mut ruled_out) = (Database::open(&temp.path().join("data.db")).unwrap(), 0);
    db.connection().execute_batch(TABLES).unwrap();
    db.set_direct(is_direct);
    for _ in 0..200 {
        db.begin().unwrap();
        for _ in 0..rng.usize(1..40) {
            let name = format!("{:0width$}", rng.u32(..1500), width = rng.usize(..2) * 250);
            let note = Value::Blob(vec![rng.u8(..); rng.usize(..6000) >> rng.usize(..12)]);
            if !db.may_have(&NAMED, &name).unwrap() {
                let find = "SELECT 1 FROM _meshrow_named WHERE name = ?";
                assert!(!db.connection().prepare_cached(find).unwrap().exists([&name]).unwrap());
                ruled_out += 1;
            }
            db.push(&NAMED, vec![name.into(), note]).unwrap();
            if rng.u8(..60) == 0 {
                db.retract(1).unwrap();
            }
        }
        if rng.u8(..10) == 0 { db.rollback() } else { db.commit() }.unwrap();
    }
    let text = |sql| db.connection().query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
    assert_eq!(text("PRAGMA integrity_check"), "ok");
    let named = text("SELECT group_concat(concat_ws(' ', n, name, hex(note))) FROM _meshrow_named");
    (named, ruled_out)
}

#[test]
fn the_editor_keeps_a_queue_as_its_statements_would() {
    for seed in 0..3 {
        let (direct, through_sql) = (fill(true, seed), fill(false, seed));
        assert!(direct.0 == through_sql.0, "seed {seed}");
        assert!(direct.1 > 300 && through_sql.1 == 0, "{} were ruled out", direct.1);
    }
}
