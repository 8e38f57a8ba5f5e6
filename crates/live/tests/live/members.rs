//! Queries that read `meshrow_members`. A process has one such table, so they share one test.

use meshrow_live::Start;
use meshrow_store::{MemberRow, set_members};

use crate::harness::{BOUNDARIES, Node, numbers};
use crate::incremental::settle;

fn random_members(rng: &mut fastrand::Rng) -> Vec<MemberRow> {
    let member = |id: u8| MemberRow {
        // Two members may have one name.
        name: format!("n{}", rng.choice([id, id, id, 0]).unwrap()),
        region: format!("r{}", rng.u8(..3)),
        address: String::new(),
        id: id.to_string(),
        voter: id < 3,
        alive: rng.choice([Some(true), Some(true), Some(false), None]).unwrap(),
        is_self: id == 0,
        rtt_ms: rng.choice([Some(1), Some(1), Some(80), None]).unwrap(),
    };
    let mut members: Vec<_> = (0..6).map(member).collect();
    members.retain(|_| rng.u8(..8) > 0);
    members
}

#[tokio::test]
async fn a_change_of_members_is_followed_like_any_other() {
    let mut node = Node::new(
        1,
        "CREATE TABLE services (id INTEGER PRIMARY KEY, node TEXT NOT NULL, region TEXT);
        CREATE INDEX by_node ON services (node);
        CREATE INDEX by_region ON services (region);
        CREATE TABLE bare (id INTEGER PRIMARY KEY, node TEXT)",
    );
    let n = numbers(2000);
    node.write(&format!(
        "{n} INSERT INTO services SELECT i, 'n' || (i % 7), 'r' || (i % 4) FROM n;
        {n} INSERT INTO bare SELECT i, 'n' || (i % 7) FROM n"
    ));
    let required = Start { incremental: true, ..BOUNDARIES };
    let unindexed = "SELECT b.id FROM bare b JOIN meshrow_members ON name = node WHERE alive";
    let refusal = node.listen(unindexed, required).await.err().expect("a dead member costs a scan");
    assert!(refusal.error.contains("all of bare"), "{refusal}");

    let mut clients = vec![(unindexed, node.subscribe(unindexed).await)];
    for sql in [
        "SELECT s.* FROM services s JOIN meshrow_members m ON m.name = s.node WHERE m.alive IS NOT false",
        "SELECT s.id, alive FROM services s LEFT JOIN meshrow_members ON name = node",
        "SELECT s.id, alive FROM services s JOIN meshrow_members ON name = node WHERE s.id = 3",
        "SELECT id FROM services s WHERE EXISTS (SELECT 1 FROM meshrow_members m WHERE m.region = s.region AND alive)",
        "SELECT id FROM services WHERE node NOT IN (SELECT name FROM meshrow_members WHERE NOT alive)",
        "SELECT alive, count(*) FROM services JOIN meshrow_members ON name = node GROUP BY alive",
        "SELECT * FROM meshrow_members",
    ] {
        let mut client =
            node.listen(sql, required).await.unwrap_or_else(|it| panic!("{sql}: {it}"));
        client.step().await.unwrap();
        clients.push((sql, client));
    }
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..30 {
        // Changes that follow each other closely race the lanes.
        for _ in 0..rng.u8(1..4) {
            set_members(random_members(&mut rng));
            node.live.members_changed();
            let (id, to) = (rng.u8(..9), rng.u8(..7));
            node.write(&format!("UPDATE services SET node = 'n{to}' WHERE id = {id}"));
        }
        for (sql, client) in &mut clients {
            settle(&node, client, sql).await;
        }
    }
}
