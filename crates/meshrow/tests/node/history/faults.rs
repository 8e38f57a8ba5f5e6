//! Undo beside concurrent edits, partitions, pruning, restarts and snapshots.

use std::collections::BTreeMap;

use fastrand::Rng;
use serde_json::{Value, json};

use super::{assert_prints, each, force, history, repeat, stamp, undo};
use crate::catch_up::{await_seal, counter, leave_only_a_snapshot, write_much};
use crate::harness::{Http, TestFleet, converges, numbers};

/// Each round has a table's keys to itself. The first two thirds have rows when it begins.
const KEYS: u64 = 90;

type Rows = BTreeMap<u64, [u64; 2]>;

/// What is done to one key, besides the bad transaction.
#[derive(Clone, Copy, Debug)]
enum Edit {
    Set(usize),
    /// Gives a cell the value that it has.
    Touch(usize),
    Delete,
    Insert,
    InsertAndDelete,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum When {
    CutOffAndEarlier,
    CutOffAndLater,
    Afterwards,
}

fn rows(node: &Http, round: u64) -> Rows {
    let rows = node.rows(&format!("SELECT k, c0, c1 FROM t WHERE round = {round}"));
    serde_json::from_value::<Vec<[u64; 3]>>(rows)
        .unwrap()
        .into_iter()
        .map(|[k, a, b]| (k, [a, b]))
        .collect()
}

/// Makes the edit, and applies it to `row`, which is as if the bad transaction had never run.
fn edit(node: &Http, (round, k): (u64, u64), edit: Edit, row: &mut Option<[u64; 2]>) {
    let (found, now) = (format!("WHERE round = {round} AND k = {k}"), rows(node, round).remove(&k));
    let write = |sql: String| _ = node.write(&sql).ok();
    match (edit, now) {
        (Edit::Set(at) | Edit::Touch(at), Some(mut now)) => {
            now[at] = if matches!(edit, Edit::Set(_)) { 1000 + k } else { now[at] };
            write(format!("UPDATE t SET c{at} = {} {found}", now[at]));
            row.get_or_insert(now)[at] = now[at];
        }
        (Edit::Delete, Some(_)) => {
            write(format!("DELETE FROM t {found}"));
            *row = None;
        }
        (Edit::Insert | Edit::InsertAndDelete, None) => {
            write(format!("INSERT INTO t VALUES ({round}, {k}, 7, 7)"));
            *row = Some([7, 7]);
            if matches!(edit, Edit::InsertAndDelete) {
                self::edit(node, (round, k), Edit::Delete, row);
            }
        }
        _ => {}
    }
}

#[test]
fn undos_keep_every_other_edit_through_partitions_pruning_and_restarts() {
    let (fleet, mut rng) = (TestFleet::up(3, 1), Rng::with_seed(meshrow_seeds::seed(1)));
    fleet
        .n(0)
        .migrate("CREATE TABLE t (round INT, k INT, c0 INT, c1 INT, PRIMARY KEY (round, k))")
        .ok();
    let mut faults = [0, 1, 2, 3, 4, 7];
    rng.shuffle(&mut faults);
    for (round, faults) in (0..).zip(faults) {
        let mut order = [0, 1, 2];
        rng.shuffle(&mut order);
        let ([bad, cut, third], names) =
            (order.map(|at| fleet.n(at)), order.map(|at| format!("n{at}")));
        fleet
            .n(0)
            .write(&format!(
                "{} INSERT INTO t SELECT {round}, i, i, i FROM n",
                numbers(KEYS / 3 * 2)
            ))
            .ok();
        fleet.converge();
        let before = rows(&bad, round);
        let mut expected = BTreeMap::from_iter((1..=KEYS).map(|k| (k, before.get(&k).copied())));
        let mut draw = |k| {
            let at = rng.usize(..2);
            let edit = rng.choice([
                Edit::Set(at),
                Edit::Touch(at),
                Edit::Delete,
                Edit::Insert,
                Edit::InsertAndDelete,
            ]);
            (
                k,
                edit.unwrap(),
                rng.choice([When::CutOffAndEarlier, When::CutOffAndLater, When::Afterwards])
                    .unwrap(),
            )
        };
        let edits = Vec::from_iter((1..=KEYS).map(&mut draw));
        let mut edit_all = |node: &Http, now| {
            for &(k, what, _) in edits.iter().filter(|it| it.2 == now) {
                edit(node, (round, k), what, expected.get_mut(&k).unwrap());
            }
        };

        fleet.partition(&names[1]).unwrap();
        edit_all(&cut, When::CutOffAndEarlier);
        let statements = [
            format!("DELETE FROM t WHERE round = {round} AND k % 3 = 0"),
            format!("UPDATE t SET c0 = 666 WHERE round = {round}"),
            format!("UPDATE t SET c1 = 666 WHERE round = {round} AND k % 2 = 0"),
            format!(
                "{} INSERT OR IGNORE INTO t SELECT {round}, i, 7, 7 FROM n WHERE i > {}",
                numbers(KEYS),
                KEYS / 3 * 2
            ),
        ];
        let token = stamp(bad.post("/v1/transactions", json!(statements)));
        edit_all(&cut, When::CutOffAndLater);
        third.rows_after(&token, "SELECT 1");
        edit_all(&third, When::Afterwards);
        fleet.heal().unwrap();
        fleet.converge();

        if faults & 1 > 0 {
            // A list shows that the entries have reached the files.
            assert_eq!(history(&bad, "limit=10000")["gaps"], json!([]));
            fleet.drop_pushes(&order);
        }
        if faults & 2 > 0 {
            await_seal(&bad);
        }
        let is_cut = faults & 4 > 0;
        if is_cut {
            fleet.partition(&names[1]).unwrap();
        }
        let done = if is_cut { force(&third, &token).ok() } else { repeat(&third, &token, 0) };
        assert!(done["left_rows"].as_u64() > Some(0) && done["notes"] == json!([]), "{done}");
        fleet.heal().unwrap();
        fleet.converge();
        let after = rows(&cut, round);
        for (k, what, when) in edits {
            assert_eq!(
                after.get(&k),
                expected[&k].as_ref(),
                "round {round}, key {k}: {what:?} {when:?}"
            );
        }
    }
}

#[test]
fn a_delete_that_two_nodes_made_at_once_is_undone_by_undoing_both() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'old')").ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    let [first, second] = [0, 1].map(|at| stamp(fleet.n(at).write("DELETE FROM items")));
    fleet.heal().unwrap();
    fleet.converge();
    assert_prints(&fleet.n(2), &format!("undo {first} --yes"), 0, &[&second, "no row changes"]);
    assert_prints(&fleet.n(2), &format!("undo {second} --yes"), 0, &["1 inserted"]);
    fleet.converge();
    assert_eq!(fleet.n(1).rows("SELECT * FROM items"), json!([[1, "old"]]));
}

#[test]
fn after_a_snapshot_an_undo_asks_the_members_what_they_wrote_and_needs_force_if_one_cannot_say() {
    let fleet = TestFleet::up(3, 1).without_images();
    let (other, holder) = (fleet.n(0), fleet.n(2));
    holder.migrate("CREATE TABLE t (id INT PRIMARY KEY, value)").ok();
    holder.write("INSERT INTO t VALUES (-1, 'old'), (-2, 'old'), (-3, 'old')").ok();
    let token = stamp(holder.write("DELETE FROM t"));
    fleet.converge();
    let cursor = super::feed::cursor_of(&holder);
    fleet.stop("n2").unwrap();
    write_much(&other, 0, 40);
    let missed = stamp(other.write("INSERT INTO t VALUES (-1, 'new'), (-2, 'new')"));
    other.write("DELETE FROM t WHERE id = -1").ok();
    write_much(&other, 4000, 20);
    leave_only_a_snapshot(&fleet);
    fleet.start("n2").unwrap();
    fleet.converge();
    converges("n2 has taken a snapshot", || counter(&holder, "snapshots_installed") > 0);
    super::feed::assert_only_the_first_has_a_gap([&holder, &other], &cursor, &missed);

    let plan = holder.get(&format!("/v1/undo/{token}")).ok();
    assert_eq!((each(&plan["left"], "key"), &plan["notes"]), (json!([[-2], [-1]]), &json!([])));
    fleet.stop("n0").unwrap();
    std::fs::remove_dir_all(fleet.node("n0").unwrap().dir.join("history")).unwrap();
    fleet.start("n0").unwrap();
    other.await_health();
    undo(&holder, &token).refused(409, "conflict", "n0 has a gap in its history");
    let forced = undo(&holder, &format!("{token}?force")).ok();
    assert_eq!(each(&forced["left"], "key"), json!([[-2]]));
    assert_eq!(holder.rows("SELECT value FROM t WHERE id < 0"), json!([["old"], ["new"], ["old"]]));
}

#[test]
fn an_undo_leaves_each_row_as_if_the_transaction_had_never_run_whatever_lost_to_it() {
    const INSERT: &str = "INSERT OR IGNORE INTO @t VALUES (@k, @v, @v)";
    const UPDATE: &str = "UPDATE @t SET a = @v WHERE k = @k";
    const DELETE: &str = "DELETE FROM @t WHERE k = @k";
    // What both sides have, and then what only the side of the bad transaction does.
    let starts: [[&[&str]; 2]; 6] = [
        [&[], &[]],
        [&[INSERT], &[]],
        [&[INSERT], &[DELETE]],
        [&[], &[INSERT]],
        [&[], &[INSERT, DELETE]],
        [&[], &[INSERT, DELETE, INSERT]],
    ];
    let writes: [&[&str]; 7] = [
        &[INSERT],
        &[UPDATE],
        &[DELETE],
        &[DELETE, INSERT],
        &[INSERT, UPDATE],
        &[INSERT, DELETE],
        &[INSERT, DELETE, INSERT],
    ];
    // Each key has its own steps: the two of its start, an earlier rival, the bad one, and a later rival.
    let mut cases = Vec::new();
    for [both, own] in starts {
        for (bad, rival) in writes.iter().flat_map(|bad| writes.map(|rival| (*bad, rival))) {
            cases.extend([[both, own, rival, bad, &[]], [both, own, &[], bad, rival]]);
        }
    }
    let statements = |phase: usize, table: &str, at: usize| {
        let of_key = |(k, case): (usize, &[&[&str]; 5])| {
            let sql = case[phase].get(at)?.replace("@t", table).replace("@k", &k.to_string());
            Some(sql.replace("@v", &format!("{phase}{at}")))
        };
        Vec::from_iter(cases.iter().enumerate().filter_map(of_key))
    };
    for is_one_transaction in [false, true] {
        let fleet = TestFleet::up(3, 1);
        let (here, there) = (fleet.n(0), fleet.n(1));
        here.migrate(
            "CREATE TABLE t (k INT PRIMARY KEY, a, b); CREATE TABLE twin (k INT PRIMARY KEY, a, b)",
        )
        .ok();
        let run = |node: &Http, phase| {
            let step = |at| [statements(phase, "t", at), statements(phase, "twin", at)].concat();
            let steps = [0, 1, 2].map(step);
            let all = if is_one_transaction { vec![steps.concat()] } else { steps.into() };
            for statements in all.iter().filter(|it| !it.is_empty()) {
                node.post("/v1/transactions", json!(statements)).ok();
            }
        };
        run(&here, 0);
        fleet.converge();
        fleet.partition("n1").unwrap();
        run(&here, 1);
        run(&there, 2);
        let bad = [0, 1, 2].map(|at| statements(3, "t", at)).concat();
        let token = stamp(here.post("/v1/transactions", json!(bad)));
        run(&there, 4);
        fleet.heal().unwrap();
        fleet.converge();
        undo(&fleet.n(2), &token).ok();
        // An inserted row stays if a later update has been made to it.
        let differing = here.rows(
            "SELECT k, t.a, t.b, twin.a, twin.b FROM t FULL JOIN twin USING (k)
             WHERE (t.a, t.b) IS NOT (twin.a, twin.b)
               AND (twin.k ISNULL AND t.a >= 40 AND t.b / 10 = 3) IS NOT TRUE",
        );
        let describe =
            |row: &Value| format!("{row} {:?}", cases[row[0].as_u64().unwrap() as usize]);
        let differing = Vec::from_iter(differing.as_array().unwrap().iter().map(describe));
        assert!(differing.is_empty(), "{differing:#?}");
    }
}

#[test]
fn a_repeat_puts_back_what_two_forced_runs_overwrote_even_after_a_kill() {
    let fleet = TestFleet::up(3, 1);
    let (node, value) = (fleet.n(0), |value: &str| format!("UPDATE items SET value = '{value}'"));
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    let token = stamp(node.write(&value("bad")));
    fleet.converge();
    fleet.partition("n1").unwrap();
    let first = fleet.n(1).write(&value("first")).token();
    fleet.n(2).rows_after(&force(&node, &token).token(), "SELECT 1");
    fleet.heal().and_then(|_| fleet.partition("n2")).unwrap();
    fleet.n(2).write(&value("second")).ok();
    node.rows_after(&first, "SELECT 1");
    repeat(&node, &token, 1);
    assert_eq!(node.rows("SELECT value FROM items"), json!([["first"]]));
    fleet.kill("n0").and_then(|_| fleet.start("n0")).and_then(|_| fleet.heal()).unwrap();
    fleet.converge();
    repeat(&node, &token, 0);
    assert_eq!(node.rows("SELECT value FROM items"), json!([["second"]]));
    assert_eq!(node.get(&format!("/v1/undo/{token}")).ok()["notes"], json!([]));
    assert_eq!(each(&history(&node, "limit=1")["transactions"], "undoes"), json!([token]));
}

#[test]
fn a_copy_of_a_running_nodes_history_hides_none_of_its_transactions() {
    let fleet = TestFleet::up(3, 1);
    let (node, copy) = (fleet.n(0), fleet.n(2));
    node.write("INSERT INTO items VALUES (1, 'old')").ok();
    assert_eq!(each(&history(&node, "")["transactions"], "node"), json!(["n0"]));
    fleet.converge();
    fleet.stop("n2").unwrap();
    let [from, to] = ["n0", "n2"].map(|name| fleet.node(name).unwrap().dir.join("history"));
    for file in from.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
    fleet.start("n2").unwrap();
    let token = stamp(node.write("DELETE FROM items"));
    fleet.converge();
    assert_eq!(history(&copy, "node=n2")["transactions"], json!([]));
    for _ in 0..10 {
        copy.get(&format!("/v1/undo/{token}")).ok();
    }
}
