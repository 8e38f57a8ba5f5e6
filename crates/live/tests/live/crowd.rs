//! Many small subscriptions, each of which gets only the changes to its own rows.

use std::collections::BTreeMap;

use meshrow_api::{ChangeKind, QueryEvent, Statement};
use meshrow_live::Checked;

use crate::harness::{BOUNDARIES, Client, Node, numbers};

const SCHEMA: &str = "CREATE TABLE routes (id INTEGER PRIMARY KEY, tenant INTEGER, port INTEGER, note TEXT);
    CREATE INDEX by_tenant ON routes (tenant);
    CREATE TABLE hosts (zone TEXT COLLATE NOCASE, name TEXT COLLATE NOCASE, up INTEGER, PRIMARY KEY (zone, name));
    CREATE TABLE checks (tenant INTEGER, id INTEGER, ok INTEGER, PRIMARY KEY (tenant, id))";
/// The first five follow their rows. The rest run again, but only when one of theirs changes.
const QUERIES: [&str; 9] = [
    "SELECT id, port FROM routes WHERE tenant = ?",
    "SELECT port FROM routes WHERE tenant IN (?1, ?1 + 1) AND port % 3 <> 0 ORDER BY port",
    "SELECT name, up FROM hosts WHERE zone IN ('z1', 'Z2') AND up <> ?",
    "SELECT tenant, sum(ok), count(*) FROM checks WHERE tenant = ? GROUP BY tenant",
    "SELECT id, port FROM routes WHERE tenant = ?1 UNION ALL SELECT id, ok FROM checks WHERE tenant = ?1",
    "SELECT count(*), max(port) FROM routes WHERE tenant = ?",
    "SELECT id FROM routes WHERE tenant = ? ORDER BY port, id LIMIT 2",
    "SELECT r.id, ok FROM routes r JOIN checks c ON c.tenant = r.tenant AND c.id = port WHERE r.tenant = ?",
    "SELECT DISTINCT port % 2 FROM routes WHERE tenant = ?",
];

fn node(tenants: u64) -> Node {
    let mut node = Node::new(1, SCHEMA);
    node.write(&format!(
        "{} INSERT INTO routes SELECT i, i / 10, i % 7, '' FROM n",
        numbers(10 * tenants)
    ));
    node
}

fn of_tenant(sql: &str, tenant: u64) -> Statement {
    Statement::new(sql, [tenant.cast_signed().into()])
}

fn random_write(rng: &mut fastrand::Rng, tenants: u64) -> String {
    // A few tenants get most of the changes, so that rows come back to results that they have left.
    let few = if rng.bool() { 4 } else { tenants };
    let (tenant, id, small) = (rng.u64(..few), rng.u64(..10 * few), rng.u64(..7));
    let host = format!("'{}{}', '{}'", rng.char('y'..='z'), rng.u8(..4), rng.char('a'..='d'));
    let host = if rng.bool() { host.to_uppercase() } else { host };
    match rng.u8(..13) {
        0 => format!("UPDATE routes SET port = {small} WHERE id = {id}"),
        1 | 2 => format!("UPDATE routes SET tenant = {tenant} WHERE id = {id}"),
        3 => format!("REPLACE INTO routes VALUES ({id}, {tenant}, {small}, '')"),
        4 => format!("DELETE FROM routes WHERE id = {id}"),
        5 => format!("UPDATE routes SET note = '{small}' WHERE tenant = {tenant}"),
        6 => format!("UPDATE routes SET port = port + 1 WHERE id % 7 = {small}"),
        7 => format!(
            "UPDATE routes SET tenant = {tenant} WHERE id BETWEEN {id} AND {id} + 9 * {small}"
        ),
        8 => format!("UPDATE OR REPLACE routes SET id = {id} WHERE id = {}", rng.u64(..10 * few)),
        9 => format!("REPLACE INTO hosts VALUES ({host}, {small})"),
        10 => format!("DELETE FROM hosts WHERE (zone, name) = ({host})"),
        11 => format!("REPLACE INTO checks VALUES ({tenant}, {small}, {id})"),
        _ => format!("DELETE FROM checks WHERE tenant = {tenant} AND id >= {small}"),
    }
}

/// Reads on until each shows what its query gives now. Unlike a new listener, that wakes no subscription.
async fn catch_up(node: &Node, crowd: &mut [(Statement, Client)], context: &str) {
    for (query, client) in crowd {
        let (fresh, mut silences) = (node.query(query), 0);
        while client.result() != fresh {
            silences += usize::from(client.step().await.unwrap().is_empty());
            assert!(
                silences < 20,
                "{context}: {query:?} shows {:?}, not {fresh:?}",
                client.result()
            );
        }
    }
}

#[tokio::test]
async fn a_crowd_on_several_lanes_shows_what_fresh_queries_give() {
    const TENANTS: u64 = 130;
    let (mut node, mut crowd) = (node(TENANTS), Vec::new());
    for query in (0..TENANTS).flat_map(|tenant| QUERIES.map(|sql| of_tenant(sql, tenant))) {
        crowd.push((query.clone(), node.subscribe(query).await));
    }
    for seed in meshrow_seeds::range(0..60) {
        let mut rng = fastrand::Rng::with_seed(seed);
        // Commits that follow each other at once meet subscriptions that have yet to have their turn.
        for _ in 0..rng.u8(1..20) {
            let writes = Vec::from_iter((0..rng.u8(1..4)).map(|_| random_write(&mut rng, TENANTS)));
            node.write(&writes.join(";"));
        }
        catch_up(&node, &mut crowd, &format!("seed {seed}")).await;
    }
}

#[tokio::test]
async fn an_edit_of_a_row_of_each_does_not_run_their_queries_again() {
    const TENANTS: u64 = 300;
    const EDITS: u64 = 40;
    let (mut node, mut crowd) = (node(TENANTS), Vec::new());
    for query in (0..TENANTS).map(|tenant| of_tenant(QUERIES[0], tenant)) {
        crowd.push((query.clone(), node.subscribe(query).await));
    }
    let before = node.live.count_full_runs();
    for edit in 0..EDITS {
        node.write(&format!("UPDATE routes SET port = port + 1 WHERE id % 10 = {}", edit % 10));
        catch_up(&node, &mut crowd, "an edit").await;
    }
    // One that moves to another lane runs in full there.
    let full_runs = node.live.count_full_runs() - before;
    assert!(full_runs < TENANTS * EDITS / 4, "{full_runs} ran in full");
}

#[tokio::test]
async fn small_and_wide_queries_of_one_stream_each_get_their_own_changes() {
    const TENANTS: u64 = 6;
    let mut node = node(TENANTS);
    let wide = ["SELECT id, tenant FROM routes", "SELECT * FROM checks"].map(Statement::from);
    let small = [(0, 1), (0, 2), (3, 1), (5, 3)].map(|(at, tenant)| of_tenant(QUERIES[at], tenant));
    let queries = [&small[..], &wide].concat();
    let anyone = meshrow_store::Caller::unlimited();
    let checked = Checked::several(queries.clone(), &node.readers, anyone).unwrap();
    let mut client = Client::new(node.live.subscribe(checked, BOUNDARIES).await.unwrap());
    let (mut rng, mut shown) = (fastrand::Rng::with_seed(0), BTreeMap::new());
    for _ in 0..300 {
        node.write(&random_write(&mut rng, TENANTS));
        let fresh = queries.iter().enumerate();
        let fresh = fresh.flat_map(|(at, it)| node.query(it).into_iter().map(move |row| (at, row)));
        let (fresh, mut silences) = (Vec::from_iter(fresh), 0);
        let is_fresh = |shown: &BTreeMap<(usize, u64), String>| {
            let mut rows = Vec::from_iter(shown.iter().map(|((at, _), row)| (*at, row.clone())));
            rows.sort();
            rows == fresh
        };
        while !is_fresh(&shown) {
            assert!(silences < 20, "the stream shows {shown:?}, not {fresh:?}");
            silences += 1;
            while let QueryEvent::Of(at, event) = client.event().await {
                match *event {
                    QueryEvent::Change(ChangeKind::Delete, row, ..) => shown.remove(&(at, row)),
                    QueryEvent::Row(row, cells) | QueryEvent::Change(_, row, cells, _) => {
                        shown.insert((at, row), serde_json::to_string(&cells).unwrap())
                    }
                    _ => None,
                };
            }
        }
    }
}
