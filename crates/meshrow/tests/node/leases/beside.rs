//! Leases and expiry beside the other features.

use std::process::Command;

use futures_util::SinkExt;
use serde_json::json;

use super::expiry::BANS;
use super::{Agent, HEALTHY, INSTANCES, STORED, await_rows, fleet_with, grant, insert, names};
use crate::grants::{As, TAIL, log_in, node_with_tokens};
use crate::harness::{BINARY, Http, Reply, eventually, numbers};
use crate::process::{Process, any_peer_port, meshrow};
use crate::{joining, live};

/// Gives what the command says on standard error.
fn run(node: &Http, args: &[&str]) -> String {
    let output = Command::new(BINARY).args(args).args(["--url", &node.url]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_subscription_follows_a_machine_incrementally_and_a_newcomer_hides_it_too() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let _agent = Agent::start(&fleet.n(2), "shop", 60);
    await_rows(&fleet.all(), HEALTHY, &["shop"]);
    let path = "/v1/subscriptions?incremental=true";
    let (_, events) = live::open(&fleet.n(0), path, Some("SELECT service FROM healthy"));
    let mut changes = events.filter_map(|it| Some(it.get("change")?[0].clone()));
    fleet.kill("n2").unwrap();
    assert_eq!(changes.next().unwrap(), "delete");
    fleet.add(1, None).unwrap();
    fleet.n(3).await_health();
    assert_eq!([HEALTHY, STORED].map(|sql| fleet.n(3).rows(sql)), [names(&[]), names(&["shop"])]);
    fleet.start("n2").unwrap();
    assert_eq!(changes.next().unwrap(), "insert");
    await_rows(&[fleet.n(3)], HEALTHY, &["shop"]);
}

#[test]
fn a_token_ends_no_lease_whose_rows_it_may_not_write() {
    let (node, _dir) = node_with_tokens();
    let [ops, agent, proxy, viewer] =
        ["ops", "agent", "proxy", "viewer"].map(|it| As(&node.http, it));
    let leased = |name| {
        format!(
            "DROP TABLE {name}; CREATE TABLE {name} (id INT, host TEXT,
            lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE, PRIMARY KEY (id, lease))"
        )
    };
    let ddl = ["DROP VIEW hosts; DROP VIEW served".into(), leased("routes"), leased("health")];
    ops.post("/v1/migrations?timeout=60", json!(ddl)).ok();
    let grant = |who: &As| who.post("/v1/leases", json!({ "ttl": 60 }));
    grant(&proxy).refused(403, "forbidden", "role `write`");
    grant(&viewer).refused(403, "forbidden", "may not write");
    let [own, others] = [&agent, &ops].map(|it| grant(it).ok()["id"].as_str().unwrap().to_owned());
    (0..2).for_each(|_| {
        _ = agent
            .write(&format!(
                "INSERT INTO health VALUES (random(), 'a', '{own}'), (random(), 'b', '{own}')"
            ))
            .ok()
    });
    ops.write(&format!("INSERT INTO routes VALUES (1, 'a', '{others}')")).ok();
    let live = "SELECT host FROM routes r JOIN meshrow_live_leases l ON l.id = r.lease";
    assert_eq!(proxy.query(live).rows(), names(&["a"]));
    let end = |id| {
        let request = node.http.agent.delete(format!("{}/v1/leases/{id}", node.http.url));
        Reply::of(request.header("Authorization", format!("Bearer agent{TAIL}")).call())
    };
    end(&others).refused(403, "forbidden", "may not write routes");
    end(&own).refused(413, "too_large", "max_rows=3");
    agent.write("DELETE FROM health WHERE host = 'a'").ok();
    end(&own).ok();
    assert_eq!(
        ops.query("SELECT host FROM routes UNION ALL SELECT host FROM health").rows(),
        names(&["a"])
    );
}

#[test]
fn a_token_that_has_used_up_its_rate_still_ends_a_lease() {
    let (node, _dir) = node_with_tokens();
    let [ops, slow] = ["ops", "slow"].map(|it| As(&node.http, it));
    let ddl =
        "CREATE TABLE held (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)";
    ops.post("/v1/migrations?timeout=60", json!([ddl])).ok();
    let id = ops.post("/v1/leases", json!({ "ttl": 60 })).ok()["id"].as_str().unwrap().to_owned();
    ops.write(&format!("INSERT INTO held VALUES ('{id}')")).ok();
    slow.write(&format!("{} INSERT INTO health (id) SELECT i FROM n", numbers(900))).ok();
    slow.write("DELETE FROM held").refused(429, "overloaded", "token slow");
    let request = node.http.agent.delete(format!("{}/v1/leases/{id}", node.http.url));
    Reply::of(request.header("Authorization", format!("Bearer slow{TAIL}")).call()).ok();
    assert_eq!(ops.query("SELECT lease FROM held").rows(), names(&[]));
}

#[tokio::test]
async fn the_postgres_port_takes_both_options_and_checks_leases() {
    let (node, _dir) = node_with_tokens();
    let client = log_in(&node, "ops").await.unwrap();
    client.batch_execute(&format!("BEGIN; {INSTANCES}; {BANS}; COMMIT")).await.unwrap();
    let granted = As(&node.http, "ops").post("/v1/leases", json!({ "ttl": 60 })).ok();
    let id = granted["id"].as_str().unwrap();
    let state = |error: tokio_postgres::Error| error.code().unwrap().code().to_owned();
    let insert = "INSERT INTO instances VALUES ('a', '', $1)";
    assert_eq!(client.execute(insert, &[&"mine"]).await.map_err(state), Err("23503".into()));
    client.execute(insert, &[&id]).await.unwrap();
    for (lease, outcome) in [("mine", Err("23503".to_owned())), (id, Ok(1))] {
        let mut sink = std::pin::pin!(client.copy_in("COPY instances FROM STDIN").await.unwrap());
        sink.send(std::io::Cursor::new(format!("b\there\t{lease}\n"))).await.unwrap();
        assert_eq!(sink.finish().await.map_err(state), outcome);
    }
    assert_eq!(client.query(HEALTHY, &[]).await.unwrap().len(), 2);
    let bans = "INSERT INTO bans VALUES ('old', now()), ('new', now() + interval '1 hour')";
    client.batch_execute(bans).await.unwrap();
    let banned = || As(&node.http, "ops").query("SELECT ip FROM bans").rows();
    eventually("one has expired", || banned() == names(&["new"]));
}

#[test]
fn dumps_and_backups_keep_the_options_and_give_another_fleet_no_lease() {
    let (fleet, dir) =
        (fleet_with(1, 1, &format!("{INSTANCES}; {BANS}")), tempfile::tempdir().unwrap());
    let [dump, backup, postgres] =
        ["d.sql", "b.db", "p.sql"].map(|it| dir.path().join(it).display().to_string());
    let node = fleet.n(0);
    let _agent = Agent::start(&node, "shop", 60);
    node.write("INSERT INTO bans VALUES ('long', '2999-01-01')").ok();
    for args in [&["dump", &dump][..], &["backup", &backup], &["dump", "-f", "postgres", &postgres]]
    {
        run(&node, args);
    }
    let works = |copy: &Http| {
        await_rows(std::slice::from_ref(copy), STORED, &[]);
        let _agent = Agent::start(copy, "new", 60);
        assert_eq!(copy.rows(HEALTHY), names(&["new"]));
        copy.write("INSERT INTO bans VALUES ('old', '2020-01-01')").ok();
        await_rows(std::slice::from_ref(copy), "SELECT ip FROM bans", &["long"]);
    };
    for file in [&dump, &backup] {
        let other = Process::start(&dir.path().join(format!("{file}.node")), &[]);
        other.http.await_health();
        assert!(run(&other.http, &["import", file]).contains("rows that belong to leases"));
        works(&other.http);
    }
    let restored = dir.path().join("restored");
    assert!(
        Command::new(BINARY)
            .args(["restore", &backup, "--dir"])
            .arg(&restored)
            .status()
            .unwrap()
            .success()
    );
    assert!(meshrow("init", &restored, &["--from-existing"]).status().unwrap().success());
    let founded = Process::start(&restored, &[]);
    founded.http.await_health();
    let leased = "SELECT lease FROM instances UNION ALL SELECT id FROM meshrow_live_leases";
    assert_eq!(founded.http.rows(leased), names(&[]));
    works(&founded.http);
}

#[test]
fn a_replay_brings_back_no_lease_of_a_retired_member() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let node = fleet.n(2);
    fleet.partition("n2").unwrap();
    let id = grant(&node, 60);
    let both = json!([
        format!("INSERT INTO instances VALUES ('a', '', '{id}')"),
        "INSERT INTO items VALUES (1, 1)"
    ]);
    node.post("/v1/transactions", both).ok();
    insert(&node, "b", &id).ok();
    let before = fleet.n(0).status()["prune_point"].clone();
    eventually("it is retired", || fleet.n(0).post("/v1/members/n2/retire", "").status == 200);
    fleet.n(0).write("INSERT INTO items VALUES (2, 2)").ok();
    eventually("the fleet has pruned", || {
        (0..2).all(|at| fleet.n(at).status()["prune_point"] != before)
    });
    fleet.heal().unwrap();
    eventually("its writes are stranded", || node.status()["stranded"].as_u64() >= Some(3));
    node.await_health();
    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert_eq!((&outcome["skipped"], node.count()), (&json!(0), 2), "{outcome}");
    let all = "SELECT lease FROM instances UNION ALL SELECT id FROM meshrow_leases
        UNION ALL SELECT member FROM meshrow_presence";
    assert_eq!(node.rows(all), names(&[]));
    super::renew(&node, &id).refused(410, "lease_gone", "has ended");
}

#[test]
fn a_replay_deletes_no_row_of_a_holder_that_only_the_losing_side_retired() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let agent = Agent::start(&peer, "shop", 60);
    // So many take several sweeps, of which only the first deletes the lease too.
    let rows = format!("INSERT INTO instances SELECT i, '', '{}' FROM n", agent.id);
    peer.write(&format!("{} {rows}", numbers(2500))).ok();
    fleet.converge();
    fleet.partition("n2").unwrap();
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    eventually("n1 is retired too", || node.post("/v1/members/n1/retire", "").status == 200);
    await_rows(std::slice::from_ref(&node), STORED, &[]);
    node.write("INSERT INTO items VALUES (1, 1)").ok();
    let old = node.status()["member"].clone();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    fleet.heal().unwrap();
    eventually("it is a new member", || node.status()["member"] != old);
    node.await_health();
    let outcome = node.post("/v1/stranded/replay", "").ok();
    assert_eq!((&outcome["skipped"], node.count()), (&json!(0), 1), "{outcome}");
    assert_eq!(node.rows("SELECT count(*) FROM instances"), json!([[2501]]));
}

#[test]
fn a_node_that_may_be_a_clone_grants_no_lease_that_it_could_not_show() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let image = fleet.dir().join("image");
    fleet.converge();
    joining::take_image(&fleet, "n2", &image);
    let flags = ["--name=n3", "--trust-disk", "--peer", &any_peer_port(), &joining::secret(&fleet)];
    fleet.pause("n0,n1,n2").unwrap();
    let clone = Process::start(&image, &flags);
    eventually("it says why it grants none", || {
        let granted = clone.http.post("/v1/leases", json!({"ttl": 60}));
        assert_ne!(granted.status, 200);
        granted.body.contains("could not show")
    });
    fleet.resume("n0,n1,n2").unwrap();
}

#[test]
fn a_clone_ends_no_lease_of_its_original() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let (agent, image) = (Agent::start(&fleet.n(2), "shop", 8), fleet.dir().join("image"));
    await_rows(&fleet.all(), HEALTHY, &["shop"]);
    joining::take_image(&fleet, "n2", &image);
    let flags = ["--name=n3", "--trust-disk", "--peer", &any_peer_port(), &joining::secret(&fleet)];
    fleet.pause("n0,n1,n2").unwrap();
    let clone = Process::start(&image, &flags);
    eventually("it answers alone", || clone.http.query("", "SELECT 1").status == 200);
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 10 {
        assert_eq!(clone.http.rows("SELECT id FROM meshrow_leases"), names(&[&agent.id]));
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    fleet.resume("n0,n1,n2").unwrap();
    eventually("there is a fourth member", || fleet.n(0).members().len() == 4);
    clone.http.await_health();
    await_rows(&[fleet.n(0), fleet.n(2), clone.http.clone()], HEALTHY, &["shop"]);
}
