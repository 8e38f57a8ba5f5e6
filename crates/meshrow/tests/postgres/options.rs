//! A session's settings and cancel requests are honoured or refused, with DDL too.

use std::time::Duration;

use meshrow_fleet::Cut;
use tokio_postgres::{Client, NoTls};

use crate::{Cluster, catch_up, in_sqlite, send, state, text};

const CREATE: &str = "CREATE TABLE more (id INTEGER PRIMARY KEY)";

/// A request that comes before its statement does nothing, so this repeats it.
async fn cancelled(client: &Client, sql: &str) -> String {
    let cancel = async {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            client.cancel_token().cancel_query(NoTls).await.unwrap();
        }
    };
    tokio::select! {
        outcome = client.batch_execute(sql) => state(outcome),
        never = cancel => never,
    }
}

#[tokio::test]
async fn strict_mode_covers_ddl_and_outlasts_a_reset_before_the_commit() {
    let (_cluster, client) = Cluster::start(1).await;
    for setting in ["meshrow.strict", "meshrow.other_region"] {
        for change in [CREATE, "DELETE FROM accounts"] {
            let local = format!("SELECT set_config('{setting}', 'off', true)");
            for ending in ["", &format!("RESET {setting}"), &local] {
                let sql = format!("SET {setting} = on; {change}; {ending}");
                assert_eq!(state(client.batch_execute(&sql).await), "55000", "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn a_node_that_is_strict_by_default_gets_its_schema_before_its_peers() {
    let cluster = Cluster::empty(1, &["--strict"]);
    let client = cluster.connect("n0").await;
    send(&client, CREATE).await;
    let with_rows = "CREATE INDEX by_id ON more (id); INSERT INTO more VALUES (1)";
    assert_eq!(state(client.batch_execute(with_rows).await), "55000");
    let relaxed = "INSERT INTO more VALUES (1); SET meshrow.strict = off";
    assert_eq!(state(client.batch_execute(relaxed).await), "55000");
    client.batch_execute("SET meshrow.strict = off; INSERT INTO more VALUES (1)").await.unwrap();
    send(&client, "SET meshrow.strict = on").await;
    assert_eq!(state(client.batch_execute("DROP TABLE more").await), "55000");
}

#[tokio::test]
async fn strict_ddl_waits_for_its_copies_and_ddl_can_be_cancelled() {
    let cluster = Cluster::empty(3, &["--strict"]);
    let (client, far) = (cluster.connect("n0").await, cluster.connect("n2").await);
    send(&client, &format!("SET statement_timeout = '2min'; {CREATE}")).await;
    assert_eq!(text(&far, "SELECT count(*) FROM more").await, "0");
    let voters = "SELECT count(*) FROM meshrow_members WHERE voter";
    while text(&client, voters).await != "3" || text(&far, voters).await != "3" {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    cluster.fleet.partition("n2").unwrap();
    assert_eq!(cancelled(&far, "ALTER TABLE more ADD x TEXT").await, "57014");

    let watcher = cluster.connect("n0").await;
    let http = meshrow_client::Client::new(&cluster.fleet.node("n1").unwrap().http).unwrap();
    let drop = async {
        let has_table = "SELECT count(*) FROM pg_tables WHERE tablename = 'more'";
        while text(&watcher, has_table).await != "0" {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        loop {
            client.cancel_token().cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        outcome = client.batch_execute("DROP TABLE more") => assert_eq!(state(outcome), "08007"),
        never = drop => never,
    }
    let refusal = http.migrate(&[CREATE]).await.unwrap_err().to_string();
    assert!(refusal.contains("committed here but unconfirmed"), "{refusal}");
}

#[tokio::test]
async fn every_token_that_was_set_holds_back_the_next_write_or_ddl() {
    let (cluster, first) = Cluster::start(3).await;
    let (session, far) = (cluster.connect("n1").await, cluster.connect("n2").await);
    let old = text(&first, "SHOW meshrow.token").await;
    cluster
        .fleet
        .cut(Cut { from: vec!["n0".into()], to: vec!["n2".into()], one_way: false })
        .unwrap();
    for (round, change) in ["DELETE FROM accounts WHERE id = 1", CREATE].iter().enumerate() {
        // Nobody pushes so much, so n2 must fetch it from n1, and gets n1's small change at once.
        let large = format!(
            "WITH RECURSIVE c (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 20)
             INSERT INTO things (n, b) SELECT {round}, randomblob(1000000) FROM c"
        );
        first.batch_execute(&in_sqlite(&large)).await.unwrap();
        catch_up(&session, &first).await;
        send(&session, &format!("SET meshrow.after = '{old}'; {change}")).await;
        // Its token may cover all that its node held, so n2 is watched instead.
        let both = in_sqlite(&format!(
            "SELECT (SELECT count(*) FROM things WHERE n = {round}),
                    2 - (SELECT count(*) FROM accounts) + (SELECT count(*) FROM sqlite_schema WHERE name = 'more')"
        ));
        let shown = loop {
            if let Some(rows) = text(&far, &both).await.strip_suffix(&format!("|{}", round + 1)) {
                break rows.to_owned();
            }
        };
        assert_eq!(shown, "20", "{change}");
    }
}

#[tokio::test]
async fn a_change_of_a_reported_setting_is_reported_and_so_is_its_rollback() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    for (sql, name, value) in [
        ("SET TIME ZONE 'Asia/Tokyo'", "TimeZone", "Asia/Tokyo"),
        ("BEGIN; SET LOCAL TIME ZONE 'europe/paris'", "TimeZone", "Europe/Paris"),
        ("ROLLBACK", "TimeZone", "Asia/Tokyo"),
        ("SET TIME ZONE INTERVAL '9' HOUR", "TimeZone", "<+09>-09"),
        ("SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE", "TimeZone", "<-03:30>+03:30"),
        ("RESET ALL", "TimeZone", "UTC"),
        ("SET application_name = 'x'", "application_name", "x"),
        ("SET DateStyle = dmy", "DateStyle", "ISO, DMY"),
        ("SET DateStyle = iso", "DateStyle", "ISO, DMY"),
        ("SET default_transaction_read_only = on", "default_transaction_read_only", "on"),
    ] {
        client.simple(sql).unwrap();
        assert_eq!(client.1[name], value, "{sql}");
    }
    for zone in
        ["INTERVAL '9'", "INTERVAL '1 day'", "INTERVAL '1' DAY", "INTERVAL '9:30' HOUR", "0.001"]
    {
        assert!(client.simple(&format!("SET TIME ZONE {zone}")).is_err(), "{zone}");
    }
}

#[tokio::test]
async fn a_write_that_waits_for_the_writer_can_time_out_or_be_cancelled() {
    let (cluster, client) = Cluster::start(1).await;
    let (slow, hasty) = (cluster.connect("n0").await, cluster.connect("n0").await);
    send(&hasty, "SET statement_timeout = '300ms'").await;
    // No write to the balances can pass one that reads and writes them all.
    let endless = "UPDATE accounts SET balance = (WITH RECURSIVE n(i) AS
        (SELECT max(balance) FROM accounts UNION ALL SELECT i FROM n) SELECT max(i) FROM n)";
    let others = async {
        // A busy machine can hold up one write for as long, but not five in a row.
        let mut failures = 0;
        while failures < 5 {
            let probe = hasty.batch_execute("UPDATE accounts SET balance = balance").await;
            failures = if probe.is_ok() { 0 } else { failures + 1 };
        }
        assert_eq!(state(hasty.batch_execute("DELETE FROM accounts").await), "57014");
        assert_eq!(cancelled(&client, "DELETE FROM accounts").await, "57014");
    };
    tokio::select! {
        biased;
        outcome = slow.batch_execute(endless) => panic!("the others waited for {outcome:?}"),
        () = others => slow.cancel_token().cancel_query(NoTls).await.unwrap(),
    }
    let after = cluster.connect("n0").await;
    send(&after, "INSERT INTO accounts VALUES (3, 1)").await;
    assert_eq!(text(&after, "SELECT * FROM total").await, "201");
}

#[tokio::test]
async fn a_session_that_is_idle_in_a_transaction_for_too_long_is_ended() {
    let (_cluster, client) = Cluster::start(1).await;
    let sql = "SET idle_in_transaction_session_timeout = '50ms'; BEGIN; DELETE FROM accounts";
    client.batch_execute(sql).await.unwrap();
    let ended = async {
        while !client.is_closed() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), ended).await.unwrap();
}

#[tokio::test]
async fn a_settings_column_has_the_name_that_postgresql_gives_it() {
    let (_cluster, client) = Cluster::start(1).await;
    for (sql, name) in [
        ("SELECT set_config('application_name', 'web', false) AS v", "v"),
        ("SELECT set_config('application_name', $1, false) AS \"V\"", "V"),
        ("SHOW TIME ZONE", "TimeZone"),
        ("SHOW datestyle", "DateStyle"),
        ("SHOW \"SEARCH_PATH\"", "search_path"),
    ] {
        assert_eq!(client.prepare(sql).await.unwrap().columns()[0].name(), name, "{sql}");
    }
}
