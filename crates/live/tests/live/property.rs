//! For random queries, and random writes on several nodes, the folded stream equals a fresh query
//! at every boundary.

use std::collections::VecDeque;

use bytes::Bytes;
use meshrow_api::Statement;
use meshrow_core::ids::HlcTimestamp;

use crate::harness::{Client, Node, Rows};
use crate::nested::{self, Nested};
use crate::random::{Random, SCHEMA};

const NODES: usize = 3;
const QUERIES: usize = 25;
const STEPS: usize = 150;

struct Watched {
    query: Statement,
    client: Client,
    /// The query's results after each commit, from the one that the client last showed.
    results: VecDeque<Rows>,
}

impl Watched {
    /// Checks each boundary until the client shows the latest result, and counts them.
    async fn catch_up(&mut self, seed: u64) -> usize {
        let (mut boundaries, mut silences) = (0, 0);
        while Some(&self.client.result()) != self.results.back() {
            let changes = self.client.step().await.unwrap();
            silences += usize::from(changes.is_empty());
            let shown = self.client.result();
            let at = self.results.iter().position(|result| *result == shown);
            let (query, results) = (&self.query, &self.results);
            assert!(
                at.is_some() && silences < 6,
                "seed {seed}: {query:?} shows {shown:?}, not {results:?}"
            );
            self.results.drain(..at.unwrap_or(0));
            boundaries += 1;
        }
        boundaries
    }
}

/// Commits a few transactions on one node, its own and others' in any order.
fn commit(random: &mut Random, node: &mut Node, sent: &mut Vec<(HlcTimestamp, Bytes)>) {
    node.db.begin().unwrap();
    for _ in 0..random.0.usize(1..=2) {
        if sent.is_empty() || random.0.bool() {
            let statements: Vec<_> = (0..random.0.usize(1..=2)).map(|_| random.write()).collect();
            sent.extend(node.run(&statements).filter(|(_, effects)| !effects.is_empty()));
        } else {
            let (stamp, effects) = &sent[random.0.usize(sent.len().saturating_sub(12)..sent.len())];
            node.db.apply_rows(*stamp, effects).unwrap();
            node.clock = node.clock.max(stamp.time);
        }
    }
    node.db.commit().unwrap();
}

async fn run(seed: u64) -> usize {
    let mut random = Random(fastrand::Rng::with_seed(seed));
    let mut nodes: Vec<_> = (1..=NODES).map(|origin| Node::new(origin as u64, SCHEMA)).collect();
    let (mut watched, mut sent, mut boundaries) = (Vec::<Watched>::new(), Vec::new(), 0);
    for step in 0..STEPS {
        if watched.len() < QUERIES {
            let query = random.query();
            let (client, results) =
                (nodes[0].subscribe(query.clone()).await, [nodes[0].query(&query)]);
            assert_eq!(client.result(), results[0], "seed {seed}: {query:?}");
            watched.push(Watched { query, client, results: results.into() });
        }
        commit(&mut random, &mut nodes[1 + step % (NODES - 1)], &mut sent);
        commit(&mut random, &mut nodes[0], &mut sent);
        // Waiting shows a change that was missed, and not waiting lets commits race the lane.
        let waits = random.0.u8(..3) > 0 || step == STEPS - 1;
        for one in &mut watched {
            one.results.push_back(nodes[0].query(&one.query));
            if waits {
                boundaries += one.catch_up(seed).await;
            }
        }
    }
    boundaries
}

fn seeds() -> std::ops::Range<u64> {
    meshrow_seeds::range(0..40)
}

#[tokio::test]
async fn so_do_views_subqueries_unions_and_totals() {
    let (queries, incremental) = follow_nested(Nested::query).await;
    assert!(incremental > queries / 5);
}

#[tokio::test]
async fn so_do_values_that_depend_on_the_order_of_rows() {
    follow_nested(Nested::order_dependent_query).await;
}

/// Gives the number of queries that it checked, and of the incremental ones among them.
async fn follow_nested(make_query: fn(&mut Random) -> Statement) -> (usize, usize) {
    let (mut queries, mut incremental, mut boundaries) = (0, 0, 0);
    for seed in seeds() {
        let (mut random, mut sent) = (Random(fastrand::Rng::with_seed(seed)), Vec::new());
        let mut node = Node::new(1, &format!("{SCHEMA}; {}", nested::SCHEMA));
        for _ in 0..4 {
            let mut watched = Vec::new();
            for step in 0..60 {
                if watched.len() < 15 {
                    let query = make_query(&mut random);
                    let results = [node.query(&query)];
                    let client = node.subscribe(query.clone()).await;
                    assert_eq!(client.result(), results[0], "seed {seed}: {query:?}");
                    queries += 1;
                    incremental += usize::from(client.listener.is_incremental());
                    watched.push(Watched { query, client, results: results.into() });
                }
                commit(&mut random, &mut node, &mut sent);
                let waits = random.0.u8(..3) > 0 || step == 59;
                for one in &mut watched {
                    one.results.push_back(node.query(&one.query));
                    if waits {
                        boundaries += one.catch_up(seed).await;
                    }
                }
            }
            node.live.end_all("the next queries are due");
        }
    }
    println!("checked {boundaries} boundaries of {queries} queries, {incremental} incremental");
    assert!(boundaries > 2 * queries);
    (queries, incremental)
}

#[tokio::test]
async fn the_folded_stream_equals_a_fresh_query_at_every_boundary() {
    let (seeds, mut boundaries) = (seeds(), 0);
    for seed in seeds.clone() {
        boundaries += run(seed).await;
    }
    println!("checked {boundaries} boundaries");
    assert!(boundaries > 100 * seeds.count(), "only {boundaries} boundaries were checked");
}
