//! An index can come into use, or go out of it, while the catalog stays the same.

use meshrow_live::Start;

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
#[should_panic = "the nodes differ"]
fn known_issue_that_a_node_which_still_builds_an_index_meets_rows_in_another_order() {
    let mut nodes = [1, 2].map(|it| Node::new(it, "CREATE TABLE t (id INT PRIMARY KEY, g INT, p)"));
    for node in &mut nodes {
        node.write(&format!(
            "{} INSERT INTO t SELECT i, -i, zeroblob(200) FROM n",
            numbers(30_000)
        ));
        node.migrate("CREATE INDEX i ON t (g)");
    }
    nodes[0].db.build_indexes().unwrap();
    let [built, building] =
        nodes.map(|it| it.query(&"SELECT id FROM t WHERE g < 0 LIMIT 1".into()));
    assert_eq!(built, building, "the nodes differ");
}
