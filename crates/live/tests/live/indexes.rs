//! An index can come into use, or go out of it, while the catalog stays the same.

use meshrow_live::Start;
use meshrow_schema::Change;

use crate::harness::{BOUNDARIES, Node, numbers};
use crate::incremental::settle;

#[tokio::test]
async fn queries_are_planned_again_once_a_background_index_is_built() {
    let tables =
        "CREATE TABLE t (id INT PRIMARY KEY, g INT, p); CREATE TABLE u (id INT PRIMARY KEY)";
    let mut node = Node::new(1, tables);
    let rows = "INSERT INTO t SELECT i, (30000 - i) / 3, zeroblob(200) FROM n";
    node.write(&format!("{} {rows}; INSERT INTO u VALUES (5)", numbers(30_000)));
    node.migrate("CREATE INDEX i ON t (g)");
    assert_eq!(node.db.unbuilt_indexes(), ["i"]);
    let top = "SELECT id FROM t WHERE g < 9 ORDER BY g DESC LIMIT 1";
    let join = "SELECT t.id FROM u JOIN t ON t.g = u.id";
    let (mut client, mut joined) = (node.subscribe(top).await, node.subscribe(join).await);
    let before = client.result();

    node.db.build_indexes().unwrap();
    // A node announces the build as a change of the schema.
    node.migrate("CREATE TABLE unrelated (id PRIMARY KEY)");
    settle(&node, &mut client, top).await;
    assert_ne!(client.result(), before);
    settle(&node, &mut joined, join).await;
    node.listen(join, Start { incremental: true, ..BOUNDARIES }).await.unwrap();
}

#[tokio::test]
async fn a_join_is_incremental_just_while_no_bad_row_suspends_its_index() {
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, g INT, meta TEXT);
        CREATE TABLE u (id INT PRIMARY KEY)";
    let (mut node, mut peer) = (Node::new(1, tables), Node::new(2, tables));
    let rows = "INSERT INTO t SELECT i, i, '{}' FROM n; INSERT INTO u VALUES (5)";
    node.write(&format!("{} {rows}", numbers(20_000)));
    let index = ["CREATE INDEX i ON t (g, meta ->> 'a')"];
    let change = meshrow_schema::plan_unjudged(node.db.catalog(), &index).unwrap();
    node.db.begin().unwrap();
    node.db.apply_schema(&change.encode()).unwrap();
    node.db.commit().unwrap();
    let join = "SELECT t.id FROM u JOIN t ON t.g = u.id";
    let required = Start { incremental: true, ..BOUNDARIES };
    let mut client = node.listen(join, required).await.unwrap();
    client.step().await.unwrap();

    peer.db.begin().unwrap();
    let (stamp, bad) = peer.run(&["INSERT INTO t VALUES (0, 5, 'oops')".into()]).unwrap();
    node.db.begin().unwrap();
    node.db.apply_rows(stamp, &bad).unwrap();
    node.db.commit().unwrap();
    settle(&node, &mut client, join).await;
    assert!(node.listen(join, required).await.is_err());

    node.write("UPDATE t SET meta = '{}' WHERE id = 0");
    settle(&node, &mut client, join).await;
    node.listen(join, required).await.unwrap();
}

#[test]
fn a_node_which_still_builds_an_index_meets_rows_in_the_same_order() {
    let mut nodes = [1, 2].map(|it| Node::new(it, "CREATE TABLE t (id INT PRIMARY KEY, g INT, p)"));
    for node in &mut nodes {
        node.write(&format!(
            "{} INSERT INTO t SELECT i, -i, zeroblob(200) FROM n",
            numbers(30_000)
        ));
    }
    let create = staged(&nodes[0], "CREATE INDEX i ON t (g)");
    nodes.iter_mut().for_each(|node| apply(node, &create));
    nodes[0].db.build_indexes().unwrap();
    let first = |it: &Node| it.query(&"SELECT id FROM t WHERE g < 0 LIMIT 1".into());
    let [built, building] = nodes.each_ref().map(first);
    assert_eq!(built, building, "the nodes differ");

    let show = Change::showing(nodes[0].db.catalog(), &["i".into()]);
    assert_eq!(nodes.each_ref().map(|it| it.db.is_heavy_change(&show.encode())), [false, true]);
    for node in &mut nodes {
        node.write("INSERT INTO t VALUES (40000, -40000, 0)");
        apply(node, &show);
        assert_eq!(first(node), node.query(&"SELECT 40000 AS id".into()));
    }
}

#[test]
fn an_index_that_is_small_at_its_origin_is_used_at_once_where_it_is_large() {
    let [small, mut large] =
        [1, 2].map(|it| Node::new(it, "CREATE TABLE t (id INT PRIMARY KEY, g INT, p)"));
    large.write(&format!("{} INSERT INTO t SELECT i, -i, zeroblob(200) FROM n", numbers(30_000)));
    let ddl = "ALTER TABLE t RENAME TO u; CREATE INDEX i ON U (g)";
    assert!(staged(&large, ddl).hides_indexes());
    let create = staged(&small, ddl);
    assert!(large.db.is_heavy_change(&create.encode()));
    apply(&mut large, &create);
    let first = large.query(&"SELECT id FROM u WHERE g < 0 LIMIT 1".into());
    assert_eq!(first, large.query(&"SELECT 30000 AS id".into()));
}

#[tokio::test]
async fn a_hidden_index_keeps_its_condition_through_renames_and_shows_when_another_is_dropped() {
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, g INT, p); CREATE INDEX old ON t (p)";
    let mut node = Node::new(1, tables);
    node.write(&format!("{} INSERT INTO t SELECT i, -i, zeroblob(200) FROM n", numbers(30_000)));
    let create = staged(&node, "CREATE INDEX i ON t (g) WHERE g < -5 OR g > 5");
    apply(&mut node, &create);
    node.migrate("ALTER TABLE t RENAME g TO f");
    node.db.build_indexes().unwrap();
    node.migrate("ALTER TABLE t RENAME f TO h");
    let declared = "CREATE INDEX i ON t (h) WHERE h < -5 OR h > 5";
    assert_eq!(node.db.catalog().indexes[1].sql, declared);
    let first = "SELECT id FROM t WHERE h < -5 LIMIT 1";
    let mut client = node.subscribe(first).await;
    let before = client.result();

    node.migrate("DROP INDEX old");
    assert_eq!(node.db.catalog().indexes[0].sql, declared);
    settle(&node, &mut client, first).await;
    assert_ne!(client.result(), before);
}

/// The change that this node would propose.
fn staged(node: &Node, ddl: &str) -> Change {
    let mut change = meshrow_schema::plan(node.db.catalog(), &[ddl]).unwrap();
    change.stage_indexes(node.db.connection()).unwrap();
    change
}

fn apply(node: &mut Node, change: &Change) {
    node.db.begin().unwrap();
    assert!(node.db.apply_schema(&change.encode()).unwrap());
    node.db.commit().unwrap();
}
