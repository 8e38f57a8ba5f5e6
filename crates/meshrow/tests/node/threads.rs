//! Connections that move between the threads that serve clients.

use std::fs;

use serde_json::json;

use crate::harness::{Http, ITEMS};
use crate::process::Process;

#[tokio::test]
async fn connections_that_move_to_the_writers_threads_and_back_miss_no_request() {
    let dir = tempfile::tempdir().unwrap();
    let mut node = Process::start(dir.path(), &["--pg=127.0.0.1:0", "--client-threads=8"]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    let url = format!("postgres://me@{}", node.pg);
    let (session, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let http = Http::new(&node.http.url);
    let mut rows = 0_i64;
    for writes in [10, 20, 40, 80, 160] {
        for _ in 0..writes {
            session.execute("INSERT INTO items VALUES ($1, 0)", &[&rows]).await.unwrap();
            http.write(&format!("INSERT INTO items VALUES ({}, 0)", rows + 1)).ok();
            rows += 2;
        }
        let count = "SELECT count(*) FROM items";
        assert_eq!(session.query_one(count, &[]).await.unwrap().get::<_, i64>(0), rows);
        assert_eq!(http.rows(count), json!([[rows]]));
    }
    let threads = fs::read_dir(format!("/proc/{}/task", node.child.id())).unwrap().flatten();
    let mut names = threads.flat_map(|thread| fs::read_to_string(thread.path().join("comm")));
    assert!(names.any(|name| name == "writing clients\n"));
    assert!(node.terminate().success());
}
