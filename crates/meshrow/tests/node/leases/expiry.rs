//! Rows that expire.

use super::{await_rows, fleet_with, names};
use crate::harness::{Http, eventually, numbers};

pub const BANS: &str = "CREATE TABLE bans (ip TEXT, expires TIMESTAMPTZ, PRIMARY KEY (ip, expires))
    WITH (ttl_expiration_expression = 'expires')";
const BANNED: &str = "SELECT DISTINCT ip FROM bans ORDER BY 1";

fn ban(node: &Http, ip: &str, seconds: i64) {
    node.write(&format!("INSERT INTO bans VALUES ('{ip}', datetime('now', '{seconds} seconds'))"))
        .ok();
}

#[test]
fn rows_expire_with_any_member_down_and_none_early_for_a_fast_clock() {
    let fleet = fleet_with(3, 1, BANS);
    ban(&fleet.n(0), "long", 3000);
    await_rows(&fleet.all(), BANNED, &["long"]);
    for down in 0..3 {
        let (name, node, fast) = (format!("n{down}"), fleet.n((down + 1) % 3), (down + 2) % 3);
        fleet.kill(&name).and_then(|_| fleet.skew(&format!("n{fast}"), 7_200_000)).unwrap();
        ban(&node, "short", 1);
        await_rows(std::slice::from_ref(&node), BANNED, &["long"]);
        fleet.skew(&format!("n{fast}"), 0).and_then(|_| fleet.start(&name)).unwrap();
        fleet.n(down).await_health();
    }
    fleet.converge();
    await_rows(&fleet.all(), BANNED, &["long"]);
}

#[test]
fn a_renewal_outlives_a_sweep_that_never_saw_it() {
    let fleet = fleet_with(3, 1, BANS);
    let (away, others) = (fleet.n(2), [fleet.n(0), fleet.n(1)]);
    ban(&away, "renewed", 1000);
    await_rows(&fleet.all(), BANNED, &["renewed"]);
    fleet.partition("n2").unwrap();
    away.write("UPDATE bans SET expires = datetime(expires, '+1 day')").ok();
    fleet.skew("n0,n1", 2_000_000).unwrap();
    await_rows(&others, BANNED, &[]);
    assert_eq!(away.rows(BANNED), names(&["renewed"]));
    fleet.skew("n2", 2_000_000).and_then(|_| fleet.heal()).unwrap();
    await_rows(&fleet.all(), BANNED, &["renewed"]);
    fleet.converge();
}

#[test]
fn a_lone_node_says_how_overdue_its_rows_are() {
    let fleet = fleet_with(2, 1, BANS);
    fleet.kill("n0,n1").and_then(|_| fleet.start("n0")).unwrap();
    let node = fleet.n(0);
    node.await_health();
    ban(&node, "old", -1000);
    eventually("status shows it", || {
        node.status()["expiry_overdue_seconds"].as_u64() >= Some(1000)
    });
    assert!(node.status()["warnings"].to_string().contains("after its deadline"));
    fleet.start("n1").unwrap();
    eventually("it is swept", || node.status()["expiry_overdue_seconds"] == 0);
    assert_eq!(node.rows(BANNED), names(&[]));
}

#[test]
fn a_fleet_of_one_sweeps_in_batches_until_the_option_is_dropped() {
    let other = BANS.replace("bans", "others");
    let fleet = fleet_with(1, 1, &format!("{BANS}; {other}"));
    let node = fleet.n(0);
    ban(&node, "long", 3000);
    node.write(&format!(
        "{} INSERT INTO bans SELECT i, '2020-01-01T00:00:00Z' FROM n",
        numbers(2500)
    ))
    .ok();
    await_rows(&fleet.all(), BANNED, &["long"]);
    node.migrate("ALTER TABLE bans DROP CONSTRAINT meshrow_expires").ok();
    ban(&node, "kept", -5);
    for _ in 0..2 {
        node.write("INSERT INTO others VALUES ('a', '2020-01-01')").ok();
        await_rows(&fleet.all(), "SELECT ip FROM others", &[]);
    }
    assert_eq!(node.rows(BANNED), names(&["kept", "long"]));
}

#[test]
fn on_a_linearizable_table_any_column_is_a_deadline_and_no_sweep_beats_a_renewal() {
    let holds = "CREATE TABLE holds (name TEXT PRIMARY KEY, until TIMESTAMPTZ)
        WITH (consistency = 'linearizable', ttl_expiration_expression = 'until')";
    let fleet = fleet_with(3, 1, holds);
    let decided = |node: usize, sql: &str| {
        let (key, mut reply) = (meshrow_client::new_key(), None);
        eventually("it is decided", || {
            !matches!(reply.insert(fleet.n(node).write_keyed(&key, "", sql)).status, 500 | 503)
        });
        reply.unwrap().ok()["results"][0]["rows_affected"].as_u64().unwrap()
    };
    let mut kept = vec!["for ever".to_owned()];
    decided(0, "INSERT INTO holds VALUES ('for ever', NULL)");
    // Each row is due at once, and its renewal races the janitors.
    for turn in 0..20 {
        let name = format!("race {turn:02}");
        decided(turn % 3, &format!("INSERT INTO holds VALUES ('{name}', '2020-01-01')"));
        std::thread::sleep(std::time::Duration::from_millis(10 * turn as u64));
        let renewal = format!("UPDATE holds SET until = '2999-01-01' WHERE name = '{name}'");
        kept.extend((decided((turn + 1) % 3, &renewal) == 1).then_some(name));
    }
    fleet.kill("n0").unwrap();
    decided(1, "INSERT INTO holds VALUES ('last', '2020-01-01')");
    let kept = Vec::from_iter(kept.iter().map(String::as_str));
    await_rows(&fleet.all()[1..], "SELECT name FROM holds ORDER BY 1", &kept);
}
