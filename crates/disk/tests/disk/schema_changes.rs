//! Writes that meet a schema change on their way to the writer.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meshrow_disk::{Options, Written};
use meshrow_model::{ApiError, Code};
use meshrow_store::{Line, NamedRows, Pin, Schema, Script, Statements};
use tempfile::tempdir;

use crate::host::{Host, block_on};

fn convert(sql: &str, schema: &Arc<Schema>) -> Statements {
    Statements::new(vec![sql.into()], schema.clone(), Default::default()).unwrap()
}

fn write(host: &Host, statements: Statements, key: Option<&str>) -> Result<Written, ApiError> {
    let key = key.map(str::to_owned);
    block_on(host.disk.write_within(statements, key, Duration::MAX, Vec::new()))
}

#[test]
fn a_write_is_converted_for_the_schema_that_it_runs_on() {
    // The second moves to a private view.
    for also in ["", " AND length(printf('%.*c', 2000000, 'x'))"] {
        let dir = tempdir().unwrap();
        let host = Host::found(dir.path(), Options::default());
        let before = host.readers().schema().unwrap();
        host.change_schema("ALTER TABLE t ADD COLUMN at TIMESTAMPTZ");
        host.write("INSERT INTO t VALUES (1, 1, '2027-01-05 18:00:00')").unwrap();
        let delete = format!("DELETE FROM t WHERE at < '2027-01-05T06:00:00Z'{also}");
        assert!(!write(&host, convert(&delete, &before), None).unwrap().changed);

        let typed = host.readers().schema().unwrap();
        host.change_schema("ALTER TABLE t DROP COLUMN at; ALTER TABLE t ADD COLUMN at TEXT");
        let update = format!("UPDATE t SET at = '2027-01-05T06:00:00Z' WHERE k = 1{also}");
        write(&host, convert(&update, &typed), None).unwrap();
        assert_eq!(host.number("SELECT at = '2027-01-05T06:00:00Z' FROM t"), 1);
    }
}

#[test]
fn a_key_that_an_earlier_release_saved_with_converted_statements_still_matches() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    host.change_schema("ALTER TABLE t ADD COLUMN at TIMESTAMPTZ");
    let schema = host.readers().schema().unwrap();
    for (sql, saved) in [
        (
            "INSERT INTO t (k, at) VALUES (1, '2027-01-05T06:00:00Z')",
            "INSERT INTO t (k, at) VALUES (1,  '2027-01-05 06:00:00' )",
        ),
        (
            "UPDATE t SET at = max(at, '2027-01-06T06:00:00Z')",
            "UPDATE t SET at =  pg_regular_if_valid(max(at, '2027-01-06T06:00:00Z'), 1184)",
        ),
        ("INSERT INTO t (k) VALUES (1 + 1)", "INSERT INTO t (k) VALUES (1 + 1)"),
    ] {
        let first = write(&host, convert(saved, &schema), Some(sql)).unwrap();
        let again = write(&host, convert(sql, &schema), Some(sql)).unwrap();
        assert!(again.repeated && again.token == first.token);
        let other = write(&host, convert(&sql.replace('1', "2"), &schema), Some(sql));
        assert_eq!(other.unwrap_err().code, Code::Conflict);
    }
}

#[test]
fn an_offered_migration_barricades_writes_across_restarts_until_it_is_settled() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    host.change_schema("CREATE TABLE other (k INTEGER PRIMARY KEY)");
    host.write("INSERT INTO t VALUES (1, 0)").unwrap();
    let (ddl, raise) = (["CREATE INDEX by_v ON t (v)".to_owned()], "UPDATE t SET v = v + 1");
    let change = meshrow_schema::plan(host.readers().schema().unwrap().catalog(), &ddl).unwrap();
    let pin = Pin::at(SystemTime::now());
    let line = Line {
        statement: raise.into(),
        made_for: None,
        caller: Default::default(),
        pin,
        input: None,
        copies: false,
        memo: Default::default(),
    };
    let script = Script { new: vec![Arc::new(line)], ..Script::default() };
    let draft = host.disk.draft(&change, script, Duration::MAX).unwrap();
    drop(
        draft
            .barricade
            .offer(host.disk.with_fleet_state(|fleet_state| fleet_state.schema_number()))
            .unwrap(),
    );
    let restart = |host| {
        drop(host);
        Host::start(dir.path(), Options::default())
    };
    let is_refused =
        |host: &Host, sql| host.write(sql).is_err_and(|it| it.code == Code::NoMajority);
    // The leader would run such a claim on rows that the migration may yet change.
    let holds_claims = |host: &Host| {
        block_on(host.disk.hold(NamedRows::default())).is_err_and(|it| it.code == Code::NoMajority)
    };
    assert!(is_refused(&host, raise) && holds_claims(&host));

    let host = restart(host);
    assert!(is_refused(&host, raise) && holds_claims(&host));
    assert!(is_refused(&host, "INSERT INTO other VALUES (1)"));
    host.write("SELECT * FROM t").unwrap();

    std::fs::write(dir.path().join("undecided"), "damaged").unwrap();
    let host = restart(host);
    assert!(is_refused(&host, "DELETE FROM other"));
    block_on(host.disk.undecided()).settle();
    assert!(!holds_claims(&host));
    host.write(raise).unwrap();
    let host = restart(host);
    host.write(raise).unwrap();
    assert_eq!(host.number("SELECT v FROM t"), 2);
}
