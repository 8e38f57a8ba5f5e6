//! Histories that break simpler merge rules, each delivered in every order.

use crate::node::{Node, Txn, fleet};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b)";

fn permutations<'a>(txns: &[&'a Txn]) -> Vec<Vec<&'a Txn>> {
    let starting_with = |at: usize| {
        let rest = permutations(&[&txns[..at], &txns[at + 1..]].concat());
        rest.into_iter().map(move |rest| [vec![txns[at]], rest].concat())
    };
    if txns.is_empty() { vec![vec![]] } else { (0..txns.len()).flat_map(starting_with).collect() }
}

#[track_caller]
fn assert_every_order_gives(ddl: &str, txns: &[&Txn], expected: &[&str]) {
    for order in permutations(txns) {
        let [mut node] = fleet(ddl);
        node.apply(&order);
        assert_eq!(node.rows("t"), expected, "{order:?}");
        node.apply(&order);
        assert_eq!(node.rows("t"), expected, "twice: {order:?}");
    }
}

/// Nodes that all hold one first transaction.
fn starting_from<const N: usize>(ddl: &str, sql: &str) -> ([Node; N], Txn) {
    let mut nodes = fleet::<N>(ddl);
    let first = nodes[0].write(1, &[sql]);
    nodes[1..].iter_mut().for_each(|node| node.apply(&[&first]));
    (nodes, first)
}

#[test]
fn a_stale_node_s_upsert_does_not_revive_a_deleted_row() {
    for heartbeat in [
        "INSERT INTO t VALUES (1, 5, 5) ON CONFLICT DO UPDATE SET a = excluded.a",
        "INSERT OR REPLACE INTO t VALUES (1, 5, 5)",
        "INSERT OR REPLACE INTO t VALUES (1.0, 5, 5)",
    ] {
        let ([mut a, mut b], first) = starting_from(T, "INSERT INTO t VALUES (1, 0, 0)");
        let txns = [&first, &a.write(2, &["DELETE FROM t"]), &b.write(3, &[heartbeat])];
        assert_every_order_gives(T, &txns, &[]);
    }
}

#[test]
fn an_insert_that_knew_of_no_delete_loses_and_is_counted_on_both_nodes() {
    let [mut a, mut b] = fleet(T);
    let delete = a.write(1, &["INSERT INTO t VALUES (1, 0, 0)", "DELETE FROM t"]);
    let unaware = b.write(5, &["INSERT INTO t VALUES (1, 5, 5), (2, 5, 5)"]);
    assert_every_order_gives(T, &[&delete, &unaware], &["2 5 5"]);
    a.apply(&[&unaware]);
    b.apply(&[&delete]);
    assert_eq!([a.db.take_lost_inserts(), b.db.take_lost_inserts()], [1, 1]);
}

#[test]
fn an_update_that_a_skipped_insert_overwrote_shows_again() {
    let [mut a, mut b] = fleet(T);
    let again = a.write(
        1,
        &["INSERT INTO t VALUES (1, 0, 0)", "DELETE FROM t", "INSERT INTO t VALUES (1, 1, 1)"],
    );
    let update = a.write(2, &["UPDATE t SET a = 2"]);
    let unaware = b.write(3, &["INSERT INTO t VALUES (1, 3, 3)"]);
    assert_every_order_gives(T, &[&again, &update, &unaware], &["1 2 1"]);
}

#[test]
fn a_spilled_insert_that_lost_does_not_show_again_when_the_delete_is_pruned() {
    let [mut a, mut b] = fleet(T);
    let delete = a.write(1, &["INSERT INTO t VALUES (1, 0, 0)", "DELETE FROM t"]);
    b.db.set_recent_versions_limit(0);
    b.write(5, &["INSERT INTO t VALUES (1, 5, 5)"]);
    b.apply(&[&delete]);
    b.prune(3);
    meshrow_store::write_changes(b.db.connection(), |_| true, &mut Vec::new()).unwrap();
    assert!(b.db.inspect(delete.effects()[0].table, &[1.into()]).unwrap().1.is_tombstone());
}

#[test]
fn an_insert_that_lost_loses_again_if_it_is_repeated_after_the_delete_is_sealed() {
    let [mut a, mut b] = fleet(T);
    a.write(1, &["INSERT INTO t VALUES (1, 0, 0)", "DELETE FROM t"]);
    let unaware = b.write(5, &["INSERT INTO t VALUES (1, 5, 5)"]);
    a.apply(&[&unaware]);
    a.prune(3);
    a.apply(&[&unaware]);
    assert_eq!(a.rows("t"), [""; 0]);
}

#[test]
fn an_insert_that_lost_before_a_merge_of_files_loses_again_if_it_is_repeated() {
    for holds_the_delete in [false, true] {
        let [mut a, mut b, mut c] = fleet(T);
        let deleted = a.write(1, &["INSERT INTO t VALUES (1, 0, 0)", "DELETE FROM t"]);
        let unaware = b.write(5, &["INSERT INTO t VALUES (1, 5, 5)"]);
        a.apply(&[&unaware]);
        if holds_the_delete {
            c.apply(&[&deleted]);
        }
        c.absorb(&a, |stamp| stamp != deleted.stamp || !holds_the_delete);
        c.prune(3);
        c.apply(&[&unaware]);
        assert_eq!(c.rows("t"), [""; 0]);
        c.prune(5);
        assert_eq!(c.db.tombstones(), 0);
    }
}

#[test]
fn replacing_a_set_keeps_its_members_against_an_earlier_delete() {
    let ddl = "CREATE TABLE t (s, member, PRIMARY KEY (s, member))";
    let ([mut a, mut b], first) = starting_from(ddl, "INSERT INTO t VALUES (1, 'x'), (1, 'y')");
    let delete = a.write(2, &["DELETE FROM t WHERE member = 'x'"]);
    let replace = b.write(3, &["DELETE FROM t", "INSERT INTO t VALUES (1, 'x'), (1, 'z')"]);
    assert_every_order_gives(ddl, &[&first, &delete, &replace], &["1 'x'", "1 'z'"]);
}

#[test]
fn a_column_assigned_its_old_value_still_wins() {
    let ([mut a, mut b], first) = starting_from(T, "INSERT INTO t VALUES (1, 0, 0)");
    let early = a.write(2, &["UPDATE t SET a = 1, b = 1"]);
    let late = b.write(3, &["UPDATE t SET a = 0, b = 2"]);
    assert_every_order_gives(T, &[&first, &early, &late], &["1 0 2"]);
}

#[test]
fn an_update_hidden_in_a_tombstone_shows_when_an_insert_falls_between() {
    let ([mut a, mut b], first) = starting_from(T, "INSERT INTO t VALUES (1, 0, 0)");
    let delete = a.write(2, &["DELETE FROM t"]);
    let insert = a.write(3, &["INSERT INTO t VALUES (1, 'new', 'new')"]);
    let update = b.write(4, &["UPDATE t SET a = 'late'"]);
    assert_every_order_gives(T, &[&first, &delete, &insert, &update], &["1 'late' 'new'"]);

    // The tombstone is as old as the update inside it, not as the delete.
    b.apply(&[&delete]);
    b.prune(2);
    b.reopen();
    assert_eq!(b.db.tombstones(), 1);
    b.apply(&[&insert]);
    assert_eq!((b.rows("t"), b.db.tombstones()), (vec!["1 'late' 'new'".into()], 0));
}

#[test]
fn a_recreated_row_reaches_every_peer() {
    let ([mut a], first) = starting_from(T, "INSERT INTO t VALUES (1, 'old', 'old')");
    let delete = a.write(2, &["DELETE FROM t"]);
    let again = a.write(3, &["INSERT INTO t (k, a) VALUES (1, 'new')"]);
    assert_every_order_gives(T, &[&first, &delete, &again], &["1 'new' NULL"]);
}

#[test]
fn a_changed_key_moves_the_whole_row_while_a_peer_edits_the_old_one() {
    let ([mut a, mut b], first) = starting_from(T, "INSERT INTO t VALUES (1, 'a', 'b')");
    let txns = [&first, &a.write(2, &["UPDATE t SET k = 2"]), &b.write(3, &["UPDATE t SET a = 0"])];
    assert_every_order_gives(T, &txns, &["2 'a' 'b'"]);
}

#[test]
fn equal_keys_with_different_bytes_are_one_row_with_the_latest_spelling() {
    for (key, one, other) in [
        ("k TEXT COLLATE NOCASE, a, PRIMARY KEY (k)", "'key'", "'KEY'"),
        ("k TEXT, a, PRIMARY KEY (k COLLATE RTRIM DESC)", "'key'", "'key  '"),
        ("k PRIMARY KEY, a", "1", "1.0"),
    ] {
        let ddl = &format!("CREATE TABLE t ({key})");
        let [mut a, mut b] = fleet(ddl);
        let first = a.write(1, &[&format!("INSERT INTO t VALUES ({one}, 1)")]);
        let second = b.write(2, &[&format!("INSERT INTO t VALUES ({other}, 2)")]);
        let update = a.write(3, &["UPDATE t SET a = 3"]);
        assert_every_order_gives(ddl, &[&first, &second, &update], &[&format!("{other} 3")]);
        let respell = b.write(4, &[&format!("UPDATE t SET k = {one}")]);
        assert_every_order_gives(ddl, &[&second, &update, &respell], &[&format!("{one} 3")]);
        assert_every_order_gives(ddl, &[&second, &respell, &a.write(5, &["DELETE FROM t"])], &[]);
    }
}

#[test]
fn generated_columns_and_indexes_follow_merged_cells() {
    let ddl = "CREATE TABLE t (k PRIMARY KEY, a NOT NULL, sum AS (a + b) STORED, b NOT NULL, \
               twice AS (2 * a)); CREATE INDEX by_sum ON t (sum)";
    let ([mut a, mut b], first) = starting_from(ddl, "INSERT INTO t VALUES (1, 0, 0)");
    let txns = [&first, &a.write(2, &["UPDATE t SET a = 1"]), &b.write(3, &["UPDATE t SET b = 2"])];
    assert_every_order_gives(ddl, &txns, &["1 1 3 2 2"]);
}

#[test]
fn a_write_from_before_a_schema_change_lands_as_if_it_had_come_first() {
    let ddl = "CREATE TABLE t (k PRIMARY KEY, a, b); CREATE TABLE u (k PRIMARY KEY)";
    let change = "ALTER TABLE t DROP a; ALTER TABLE t ADD a NOT NULL DEFAULT 'fresh'; \
                  ALTER TABLE t RENAME b TO c; ALTER TABLE t RENAME TO v; \
                  DROP TABLE u; CREATE TABLE u (k PRIMARY KEY); \
                  CREATE INDEX by_name ON v (json_extract(c, '$.name'))";
    let [mut a, mut b] = fleet(ddl);
    let insert = a.write(1, &["INSERT INTO t VALUES (1, 2, 3)", "INSERT INTO u VALUES (1)"]);
    let update = a.write(2, &["UPDATE t SET a = 4", "UPDATE t SET a = 5, b = '{not JSON'"]);
    a.migrate(change);
    b.migrate(change);
    b.apply(&[&update, &insert]);
    for node in [a, b] {
        assert_eq!(
            (node.rows("v"), node.rows("u")),
            (vec!["1 '{not JSON' 'fresh'".into()], vec![])
        );
    }
}

#[test]
fn tombstones_are_counted_across_restarts_and_go_only_at_the_prune_point() {
    let ([mut a], _) =
        starting_from(T, "INSERT INTO t (k) SELECT value FROM json_each('[1,2,3,4,5,6,7,8]')");
    a.write(2, &["DELETE FROM t WHERE k <= 5"]);
    a.write(3, &["DELETE FROM t WHERE k = 6", "INSERT INTO t (k) VALUES (1)"]);
    a.reopen();
    for (point, tombstones) in [(0, 5), (1, 5), (2, 1), (3, 0)] {
        a.prune(point);
        assert_eq!(a.db.tombstones(), tombstones, "at {point}");
        assert!(!a.db.needs_pruning(point));
    }
    meshrow_store::for_each_remembered(
        a.db.connection(),
        |_| true,
        |stamp, _| panic!("{stamp} is remembered"),
    )
    .unwrap();
    assert_eq!(a.rows("t").len(), 3);
}

/// Other nodes may fill the other columns at once, and SQLite stores no row over 1 GB.
#[test]
fn a_value_may_take_only_its_columns_share_of_the_largest_row() {
    let columns: String = (0..897).map(|at| format!(", c{at}")).collect();
    let ddl = format!("CREATE TABLE t (k PRIMARY KEY{columns}, twice AS (c1 || c2) STORED)");
    let ([mut node], _) =
        starting_from(&ddl, "INSERT INTO t (k, c0) VALUES (1, zeroblob(1000000))");
    for write in [
        "UPDATE t SET c1 = zeroblob(1000001)",
        "INSERT INTO t (k, c9) VALUES (2, hex(zeroblob(500001)))",
    ] {
        let error = node.run(2, &[write.into()], Default::default()).expect_err(write);
        assert!(error.error.contains("is limited to 1000000 bytes"), "{error}");
    }
    // A value that is over a later, lower limit does not keep its row from changing.
    node.migrate("ALTER TABLE t ADD later");
    node.write(3, &["UPDATE t SET later = 1"]);
}

/// To merge such a row would take gigabytes, so this adds up the values that nodes accept.
#[test]
#[should_panic(expected = "values can merge into a row of")]
fn known_issue_that_added_columns_let_a_row_merge_past_1_gb() {
    let (first, added) = (299, 50);
    let columns: String = (0..first).map(|at| format!(", c{at}")).collect();
    let ddl = format!("CREATE TABLE t (k PRIMARY KEY{columns})");
    let ([mut node], _) = starting_from(&ddl, "INSERT INTO t (k) VALUES (1)");
    let accepted = |node: &mut Node, time, column: &str, bytes: u64| {
        let write = format!("UPDATE t SET {column} = zeroblob({bytes})");
        node.run(time, &[write.as_str().into()], Default::default()).map_or(0, |_| bytes)
    };
    let early = accepted(&mut node, 2, "c298", 3_000_000);
    node.migrate(&String::from_iter((0..added).map(|at| format!("ALTER TABLE t ADD d{at};"))));
    let row = first * early + added * accepted(&mut node, 3, "d49", 2_500_000);
    assert!(row <= 1_000_000_000, "values can merge into a row of {row} bytes");
}

/// Otherwise a peer takes longer over such a transaction than its origin may, and copies match too late.
#[test]
fn a_large_transaction_of_scattered_keys_writes_each_page_about_once() {
    let [mut origin, direct, mut through_sql] = fleet(T);
    through_sql.db.set_direct(false);
    let txn = origin.write(
        1,
        &["WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000)
           INSERT INTO t SELECT hex(randomblob(12)), hex(randomblob(24)), i FROM n"],
    );
    for mut peer in [direct, through_sql] {
        let before = peer.db.usage().unwrap().pages_written;
        peer.apply(&[&txn]);
        let written = peer.db.usage().unwrap().pages_written - before;
        let count = |row: &rusqlite::Row| row.get::<_, u32>(0).map(u64::from);
        let pages = peer.db.connection().pragma_query_value(None, "page_count", count).unwrap();
        // Nearly every page is new, so a lower count would be missing some.
        assert!(
            (pages * 9 / 10..2 * pages).contains(&written),
            "{written} writes of {pages} pages"
        );
        assert_eq!(peer.rows("t"), origin.rows("t"));
    }
}
