//! What an undo writes, leaves alone and refuses.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use super::{assert_prints, each, history, repeat, stamp, undo};
use crate::catch_up::await_seal;
use crate::harness::{StopOnDrop, TestFleet, eventually, numbers};
use crate::process::Process;

#[test]
fn a_delete_of_a_whole_table_is_found_and_undone_under_load_and_no_reader_sees_a_part() {
    const ROWS: u64 = 30_000;
    let (fleet, stop) = (TestFleet::up(3, 1), AtomicBool::new(false));
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, 'old' FROM n", numbers(ROWS))).ok();
    fleet.converge();
    fleet.n(1).write("UPDATE items SET value = 'changed' WHERE id BETWEEN 201 AND 1700").ok();
    fleet.n(2).write("DELETE FROM items WHERE id <= 200").ok();
    fleet.converge();
    let (edited, added) = std::thread::scope(|scope| {
        let (stopper, nodes) = (StopOnDrop(&stop), fleet.all());
        let (stop, writing) = (&stop, fleet.n(1));
        let writer = scope.spawn(move || {
            let (mut edited, mut added) = (Vec::new(), 0);
            for id in (2000..ROWS).take_while(|_| !stop.load(Relaxed)) {
                let edit = format!("UPDATE items SET value = 'edited' WHERE id = {id}");
                let reply = writing
                    .post(
                        "/v1/transactions",
                        json!([edit, format!("INSERT INTO items VALUES (-{id}, 'added')")]),
                    )
                    .ok();
                edited.extend((reply["results"][0]["rows_affected"] == 1).then_some([id]));
                added += 1;
            }
            (edited, added)
        });
        for node in nodes {
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let count = node.rows("SELECT count(*) FROM items WHERE id > 0")[0][0].clone();
                    assert!(count == 0 || count == ROWS - 200, "{count}");
                }
            });
        }
        fleet.n(0).write("DELETE FROM items WHERE id > 0").ok();
        let found = history(&fleet.n(2), "table=items&min_rows=10000");
        let token = found["transactions"][0]["token"].as_str().unwrap();
        assert_prints(
            &fleet.n(2),
            &format!("undo {token}"),
            0,
            &["on n0: items: 29800 deleted", "would be: items: 29800 inserted"],
        );
        assert_eq!(fleet.n(0).rows("SELECT count(*) FROM items WHERE id > 0"), json!([[0]]));
        assert_prints(
            &fleet.n(2),
            &format!("undo {token} --yes"),
            0,
            &["undone by", "29800 inserted"],
        );
        assert_prints(&fleet.n(1), &format!("undo {token} --yes"), 0, &["has undone it already"]);
        drop(stopper);
        writer.join().unwrap()
    });
    fleet.converge();
    assert_eq!(fleet.n(2).rows("SELECT id FROM items WHERE value = 'edited'"), json!(edited));
    let counts = "SELECT sum(value = 'changed'), sum(id < 0), sum(id > 0), sum(id BETWEEN 1 AND 200) FROM items";
    assert_eq!(fleet.n(2).rows(counts), json!([[1500, added, ROWS - 200, 0]]));
}

#[test]
fn edits_that_another_region_makes_while_the_undo_runs_are_kept() {
    race_an_undo(|_, _| {});
}

#[test]
fn they_are_kept_too_if_the_undos_node_is_killed_just_after_its_commit_and_is_asked_again() {
    race_an_undo(|fleet, token| {
        let node = fleet.n(0);
        std::thread::scope(|scope| {
            let asking = scope.spawn(|| undo(&node, token));
            while node.rows("SELECT id FROM items WHERE id = 30000") == json!([])
                && !asking.is_finished()
            {}
            fleet.pause("n2").and_then(|_| fleet.kill("n0")).unwrap();
        });
        fleet.resume("n2").and_then(|_| fleet.start("n0")).unwrap();
        node.await_health();
        repeat(&node, token, 0);
    });
}

pub fn time_of(reply: &serde_json::Value) -> u64 {
    let token: meshrow_core::token::Token = reply["token"].as_str().unwrap().parse().unwrap();
    token.write.unwrap().time
}

fn race_an_undo(first: fn(&TestFleet, &str)) {
    const ROWS: u64 = 30_000;
    let (fleet, stop) = (TestFleet::up(3, 3), AtomicBool::new(false));
    let (here, far) = (fleet.n(0), fleet.n(1));
    here.write(&format!("{} INSERT INTO items SELECT i, 'old' FROM n", numbers(ROWS))).ok();
    let bad = [
        "DELETE FROM items WHERE id % 3 < 2".into(),
        "UPDATE items SET value = 'bad'".into(),
        format!("{} INSERT INTO items SELECT -i, 'bad' FROM n WHERE i % 3 = 0", numbers(ROWS)),
    ];
    let token = stamp(here.post("/v1/transactions", json!(bad)));
    fleet.converge();
    let (done, (last, mut kept)) = std::thread::scope(|scope| {
        let stopper = StopOnDrop(&stop);
        let writer = scope.spawn(|| {
            let (mut last, mut kept) = (0, Vec::new());
            for id in (3..ROWS).step_by(3).take_while(|_| !stop.load(Relaxed)) {
                let edits = [
                    format!("UPDATE items SET value = 'edited' WHERE id = -{id}"),
                    format!("REPLACE INTO items VALUES ({id}, 'edited'), ({id} - 1, 'edited'), ({id} - 2, 0)"),
                    format!("DELETE FROM items WHERE id = {id} - 2"),
                ];
                let reply = far.post("/v1/transactions", json!(edits)).ok();
                kept.extend((reply["results"][0]["rows_affected"] == 1).then(|| (id, time_of(&reply))));
                last = id;
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
            (last, kept)
        });
        first(&fleet, &token);
        let done = undo(&here, &token).ok();
        drop(stopper);
        (done, writer.join().unwrap())
    });
    fleet.converge();
    assert_eq!(
        done["left_rows"].as_u64().unwrap().min(10_000),
        done["left"].as_array().unwrap().len() as u64
    );
    let counts = "SELECT value, count(*) FROM items WHERE id > 0 GROUP BY 1";
    assert_eq!(
        here.rows(counts),
        json!([["edited", last / 3 * 2], ["old", ROWS - last]]),
        "{}",
        done["notes"]
    );
    // An update that is stamped after the undo goes with its row, as with any delete.
    let undone_at = time_of(&history(&here, "node=n0&limit=1")["transactions"][0]);
    kept.retain(|it| it.1 < undone_at);
    let kept = Vec::from_iter(kept.into_iter().map(|it| (it.0, "edited")));
    assert!(!kept.is_empty());
    assert_eq!(here.rows("SELECT -id, value FROM items WHERE id < 0 ORDER BY 1"), json!(kept));
}

#[test]
fn an_undo_restores_every_value_exactly_whatever_the_statements_were() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let wide: String = (0..150).map(|at| format!(", c{at} DEFAULT {at}")).collect();
    node.migrate(&format!(
        "CREATE TABLE \"odd \"\"t\" (a, k TEXT COLLATE NOCASE, n INT, b TEXT COLLATE NOCASE, r REAL, at TIMESTAMPTZ, g AS (n + 1){wide}, PRIMARY KEY (n, k))"
    ))
    .ok();
    let values = [
        "NULL",
        "0",
        "-1",
        "1.0",
        "1",
        "-9223372036854775807",
        "9e999",
        "''",
        "x''",
        "'b'",
        "'B'",
        "x'00ff'",
        "CAST(x'ff00' AS TEXT)",
        "0.1 + 0.2",
    ];
    let all = || {
        node.rows(
            "SELECT k, n, typeof(a), hex(a), hex(b), hex(r), at, g, c0, c149 FROM \"odd \"\"t\"",
        )
    };
    let mut rng = fastrand::Rng::with_seed(meshrow_seeds::seed(1));
    let mut write = || {
        let statement = |_| {
            let [a, b] = [(); 2].map(|()| rng.choice(values).unwrap());
            let (k, n) =
                (rng.choice(["'k'", "'K'", "'l'", "CAST(x'fe' AS TEXT)"]).unwrap(), rng.u8(..3));
            let row = format!(
                "@ (k, n, a, b, r, at) VALUES ({k}, {n}, {a}, {b}, {a}, '2027-01-0{} 09:00+02')",
                n + 1
            );
            let sql = match rng.u8(..8) {
                0 | 1 => format!("INSERT OR REPLACE INTO {row}"),
                2 => format!("INSERT INTO {row} ON CONFLICT DO UPDATE SET c149 = {n}"),
                3 => format!("UPDATE @ SET a = {a} WHERE n = {n}"),
                4 => format!("UPDATE @ SET b = {b}, r = {a}, c0 = c0 + 1 WHERE k = {k}"),
                5 => format!("UPDATE OR REPLACE @ SET k = {k} WHERE n = {n}"),
                6 => format!("UPDATE OR IGNORE @ SET n = {n}, a = {a} WHERE k = {k}"),
                _ => format!("DELETE FROM @ WHERE n = {n}"),
            };
            sql.replace('@', "\"odd \"\"t\"")
        };
        node.post("/v1/transactions", json!(Vec::from_iter((0..4).map(statement))))
    };
    let mut undone = 0;
    for _ in 0..40 {
        let (before, reply, after) = (all(), write(), all());
        if before != after {
            let first = undo(&node, &reply.token());
            assert_eq!((all(), &first.ok()["left"]), (before, &json!([])));
            undo(&node, &first.token()).ok();
            assert_eq!(all(), after);
            undone += 1;
        }
    }
    assert!(undone > 30);
}

#[test]
fn what_has_been_written_since_is_left_alone_and_listed_even_after_pruning() {
    let fleet = TestFleet::up(3, 1);
    let (here, there) = (fleet.n(0), fleet.n(1));
    here.migrate("CREATE TABLE t (k INT PRIMARY KEY, a, b)").ok();
    here.write(&format!("{} INSERT INTO t SELECT i, 'old', 'old' FROM n", numbers(7))).ok();
    let bad = [
        "DELETE FROM t WHERE k <= 3",
        "UPDATE t SET a = 'bad', b = 'bad'",
        "INSERT INTO t (k) VALUES (8), (9)",
    ];
    let token = stamp(here.post("/v1/transactions", json!(bad)));
    fleet.converge();
    let later = [
        "INSERT INTO t VALUES (1, 'new', 'new'), (2, 0, 0)",
        "DELETE FROM t WHERE k IN (2, 4)",
        "UPDATE t SET a = 'new' WHERE k IN (5, 8)",
        "UPDATE t SET b = 'bad' WHERE k = 6",
    ]
    .map(|sql| stamp(there.write(sql)));
    fleet.converge();
    await_seal(&here);

    let done = undo(&fleet.n(2), &token).ok();
    let rows = json!([
        [1, "new", "new"],
        [3, "old", "old"],
        [5, "new", "old"],
        [6, "old", "bad"],
        [7, "old", "old"],
        [8, "new", null]
    ]);
    assert_eq!(here.rows("SELECT * FROM t"), rows);
    assert_eq!(done["tables"], json!([{"table": "t", "inserted": 1, "updated": 3, "deleted": 1}]));
    assert_eq!(
        (&done["left_rows"], each(&done["left"], "key")),
        (&json!(6), json!([[1], [2], [4], [5], [6], [8]]))
    );
    assert_eq!(each(&done["left"], "columns"), json!([[], [], [], ["a"], ["b"], []]));
    assert_eq!(each(&done["left"], "written_by"), json!([0, 1, 1, 2, 3, 2].map(|at| &later[at])));

    here.write("DELETE FROM t WHERE k = 3").ok();
    let again = undo(&there, &format!("{token}?force")).ok();
    assert!(again["token"].is_null() && again["already_undone"].is_string(), "{again}");

    // Transactions on the same cells can be undone in turn, newest first, wherever they were made.
    let first = stamp(here.write("UPDATE t SET a = 1 WHERE k = 7"));
    let second =
        stamp(there.write_with(&format!("after={first}"), "UPDATE t SET a = 2 WHERE k = 7"));
    assert_prints(&here, &format!("undo {first}"), 0, &[&second, "no row changes"]);
    [second, first].iter().for_each(|token| _ = undo(&here, token).ok());
    assert_eq!(here.rows("SELECT a FROM t WHERE k = 7"), json!([["old"]]));
    fleet.converge();
}

#[test]
fn an_undo_follows_renames_and_refuses_what_it_cannot_do_right() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, a, b)").ok();
    node.write("INSERT INTO t VALUES (1, 'a', 'b'), (2, 'a', 'b')").ok();
    let [first, second] =
        [1, 2].map(|k| stamp(node.write(&format!("DELETE FROM t WHERE k = {k}"))));
    node.migrate(
        "ALTER TABLE t RENAME a TO z; ALTER TABLE t ADD c DEFAULT 7; ALTER TABLE t RENAME TO u",
    )
    .ok();
    undo(&node, &first).ok();
    assert_eq!(node.rows("SELECT k, z, b, c FROM u"), json!([[1, "a", "b", 7]]));
    node.migrate("ALTER TABLE u DROP b").ok();
    undo(&node, &second).refused(409, "conflict", "a column of u that it changed has been dropped");
    let forced = stamp(undo(&node, &format!("{second}?force")));
    assert_eq!(node.rows("SELECT * FROM u WHERE k = 2"), json!([[2, "a", 7]]));
    node.migrate("DROP TABLE u; CREATE TABLE u (k INT PRIMARY KEY)").ok();
    undo(&node, &forced).refused(409, "conflict", "a table that it changed has been dropped");

    undo(&node, "nonsense").refused(400, "bad_request", "is not a token");
    undo(&node, &node.write("DELETE FROM u").token()).refused(
        400,
        "bad_request",
        "names no transaction",
    );
    undo(&node, &format!("0123456789abcdef{}", &first[16..])).refused(
        404,
        "not_found",
        "has no transaction",
    );
    let token =
        stamp(fleet.n(2).write_with("strict=true&timeout=60", "INSERT INTO items VALUES (1, 1)"));
    fleet.stop("n2").unwrap();
    undo(&node, &token).refused(503, "not_ready", "out of reach: n2");
}

#[tokio::test]
async fn rows_that_came_with_a_schema_change_are_listed_followed_and_undone() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &["--pg=127.0.0.1:0"]);
    node.http.await_health();
    let pg = crate::grants::log_in(&node, "anyone").await.unwrap();
    let mut changes = meshrow_client::Client::new(&node.http.url).unwrap().changes();
    changes.next().await.unwrap();
    let first =
        "BEGIN; CREATE TABLE t (k INT PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, 'a'); COMMIT";
    pg.batch_execute(first).await.unwrap();
    assert_eq!(
        json!(super::feed::next_transaction(&mut changes).await.rows[0].values),
        json!({"a": "a"})
    );
    pg.batch_execute("BEGIN; ALTER TABLE t ADD b TEXT; UPDATE t SET b = a, a = NULL; COMMIT")
        .await
        .unwrap();
    let all = history(&node.http, "");
    assert_eq!(
        (each(&all["transactions"], "undoable"), &all["gaps"]),
        (json!([true, true]), &json!([]))
    );
    undo(&node.http, all["transactions"][0]["token"].as_str().unwrap()).ok();
    assert_eq!(node.http.rows("SELECT * FROM t"), json!([[1, "a", null]]));
}

#[test]
fn an_edit_to_one_cell_while_the_undo_runs_does_not_keep_the_rows_other_cells_bad() {
    const ROWS: u64 = 10_000;
    let (fleet, stop) = (TestFleet::up(1, 1), AtomicBool::new(false));
    let node = fleet.n(0);
    node.migrate("ALTER TABLE items ADD COLUMN other TEXT").ok();
    node.write(&format!("{} INSERT INTO items SELECT i, 'old', 'old' FROM n", numbers(ROWS))).ok();
    let token = stamp(node.write("UPDATE items SET value = 'bad', other = 'bad'"));
    let (done, edited) = std::thread::scope(|scope| {
        let stopper = StopOnDrop(&stop);
        let writer = scope.spawn(|| {
            let edit = |id| node.write(&format!("UPDATE items SET value = 'new' WHERE id = {id}"));
            (1..ROWS).take_while(|_| !stop.load(Relaxed)).inspect(|id| _ = edit(*id).ok()).count()
                as u64
        });
        while node.rows("SELECT value FROM items WHERE id = 1") != json!([["new"]]) {}
        let done = undo(&node, &token).ok();
        drop(stopper);
        (done, writer.join().unwrap())
    });
    assert_eq!(
        node.rows("SELECT value, other, count(*) FROM items GROUP BY 1, 2"),
        json!([["new", "old", edited], ["old", "old", ROWS - edited]])
    );
    let mut left = done["left"].as_array().unwrap().iter();
    assert!(left.all(|it| it["columns"] == json!(["value"])), "{}", done["left"]);
}

#[test]
fn a_restored_row_gets_the_defaults_that_its_twin_got_from_later_columns() {
    let fleet = TestFleet::up(3, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    node.write("INSERT INTO items VALUES (1, 0), (2, 0), (3, 0), (4, 0)").ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    peer.write("REPLACE INTO items VALUES (2, 0), (3, 0)").ok();
    let early = stamp(node.write("DELETE FROM items WHERE id <= 2"));
    let columns = [
        ("a INTEGER NOT NULL DEFAULT '5'", "a DROP DEFAULT"),
        ("b TEXT", "b SET DEFAULT 'new'"),
        ("c TIMESTAMPTZ DEFAULT '2027-01-01 09:00+02'", "c SET DEFAULT CURRENT_TIMESTAMP"),
        ("d BOOLEAN DEFAULT TRUE", "d SET DEFAULT FALSE"),
    ];
    for (column, change) in columns {
        let sql = format!("ALTER TABLE items ADD {column}; ALTER TABLE items ALTER {change}");
        eventually("the schema has changed", || node.migrate(&sql).status == 200);
    }
    let late = stamp(node.write("REPLACE INTO items (id, value, a) VALUES (3, 1, 1)"));
    fleet.heal().unwrap();
    fleet.converge();
    [late, early].iter().for_each(|token| _ = undo(&node, token).ok());
    let alike = "SELECT count(*) FROM items GROUP BY value, a, b, c, d";
    assert_eq!(node.rows(alike), json!([[4]]), "{}", node.rows("SELECT * FROM items"));
}

/// Each restored row gets a long default.
#[test]
fn an_undo_that_would_not_fit_in_a_transaction_is_refused_by_its_preview() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", crate::harness::numbers(1700)))
        .ok();
    let token = stamp(node.write("DELETE FROM items"));
    node.migrate(&format!("ALTER TABLE items ADD note DEFAULT '{}'", "x".repeat(600_000))).ok();
    node.get(&format!("/v1/undo/{token}")).refused(413, "too_large", "may write 956 MiB");
}

/// Its undo is larger than any transaction that a client can make.
#[test]
fn a_delete_of_over_256_mib_is_undone_by_one_transaction_that_peers_take() {
    let fleet = TestFleet::up(2, 1);
    let node = fleet.n(0);
    for id in 0..12 {
        let sql = format!("INSERT INTO items VALUES ({id}, randomblob(30000000))");
        node.write_with("timeout=120", &sql).ok();
    }
    let sample = "SELECT id, length(value), hex(substr(value, -16)) FROM items";
    let rows = node.rows(sample);
    let token = stamp(node.write_with("timeout=120", "DELETE FROM items"));
    node.get(&format!("/v1/undo/{token}")).ok();
    let undone = undo(&node, &token).token();
    assert_eq!(history(&node, "limit=1")["transactions"][0]["tables"][0]["inserted"], 12);
    fleet.n(1).query(&format!("after={undone}&timeout=120"), "SELECT 1");
    assert_eq!(fleet.n(1).rows_after(&undone, sample), rows);
}
