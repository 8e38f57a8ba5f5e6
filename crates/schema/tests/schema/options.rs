//! Leased and linearizable tables, and those whose rows expire.

use meshrow_schema::{Catalog, apply, diff, plan};
use rusqlite::Connection;

const INSTANCES: &str = "CREATE TABLE instances (service TEXT, address TEXT,
    lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE, PRIMARY KEY (service, lease));
CREATE VIEW healthy AS SELECT i.* FROM instances i JOIN meshrow_live_leases l ON l.id = i.lease;";
const BANS: &str = "CREATE TABLE bans (ip TEXT, expires TIMESTAMPTZ, PRIMARY KEY (ip, expires))
    WITH (ttl_expiration_expression = 'expires');";

fn after(changes: &[&str]) -> Catalog {
    let conn = Connection::open_in_memory().unwrap();
    changes.iter().fold(Catalog::default(), |catalog, ddl| {
        apply(&conn, &plan(&catalog, &[ddl]).unwrap_or_else(|it| panic!("{ddl}: {it}"))).unwrap()
    })
}

fn leases(catalog: &Catalog, table: &str) -> Option<String> {
    catalog.table(table).unwrap().lease_column().map(|it| it.name.clone())
}

fn deadline(catalog: &Catalog, table: &str) -> Option<String> {
    catalog.table(table).unwrap().deadline_column().map(|it| it.name.clone())
}

#[test]
fn each_usual_spelling_gives_the_option_and_an_index() {
    for definitions in [
        "l TEXT NOT NULL REFERENCES meshrow_leases (id) ON DELETE CASCADE, PRIMARY KEY (a, l)",
        "L VARCHAR(40) CONSTRAINT x references \"MESHROW_LEASES\" on delete cascade NOT NULL, \
         PRIMARY KEY (a, l)",
        "l TEXT, PRIMARY KEY (a, l), CONSTRAINT x FOREIGN KEY (l) REFERENCES meshrow_leases(id) \
         ON DELETE CASCADE",
    ] {
        let catalog = after(&[&format!("CREATE TABLE t (a INT, {definitions})")]);
        assert!(leases(&catalog, "t").unwrap().eq_ignore_ascii_case("l") && catalog.has_leases());
        assert_eq!(catalog.indexes.iter().filter(|it| it.table == "t").count(), 1);
    }
    for options in [
        "WITH (ttl_expiration_expression = '\"when\"')",
        "WITHOUT ROWID WITH (TTL_expiration_expression = \"when\")",
        "WITH (ttl_expiration_expression = 'when'), WITHOUT ROWID",
    ] {
        let table =
            format!("CREATE TABLE IF NOT EXISTS t (\"when\" TIMESTAMP PRIMARY KEY) {options}");
        let catalog = after(&[&table, &table]);
        assert_eq!(deadline(&catalog, "t").as_deref(), Some("when"));
        assert!(catalog.indexes.is_empty() && !catalog.has_leases(), "its key serves");
    }
}

#[test]
fn a_refusal_shows_what_to_write() {
    let catalog = after(&[INSTANCES, BANS]);
    let lease = "REFERENCES meshrow_leases ON DELETE CASCADE";
    let expiring = |columns: &str, value: &str| {
        format!("CREATE TABLE t ({columns}) WITH (ttl_expiration_expression = {value})")
    };
    for (ddl, words) in [
        (&*format!("CREATE TABLE t (a TEXT PRIMARY KEY, l TEXT {lease})"), "PRIMARY KEY (a, l)"),
        (&format!("CREATE TABLE t (l INT PRIMARY KEY {lease})"), "declare l as TEXT"),
        (&format!("CREATE TABLE t (l TEXT COLLATE NOCASE PRIMARY KEY {lease})"), "no collation"),
        (
            &format!("CREATE TABLE t (l TEXT {lease}, m TEXT {lease}, PRIMARY KEY (l, m))"),
            "a lease, only once",
        ),
        ("CREATE TABLE t (l TEXT PRIMARY KEY REFERENCES meshrow_leases)", lease),
        (&format!("ALTER TABLE bans ADD l TEXT {lease}"), "new table's lease"),
        (&expiring("ip TEXT PRIMARY KEY, e TIMESTAMPTZ", "'e'"), "PRIMARY KEY (ip, e)"),
        (&expiring("e BIGINT PRIMARY KEY", "'e'"), "must be a TIMESTAMPTZ"),
        (&expiring("e TIMESTAMPTZ PRIMARY KEY", "'e + 1'"), "the name of a column"),
        (&expiring("e TIMESTAMPTZ PRIMARY KEY", "'f'"), "no such column: f"),
        ("CREATE TABLE t (a INT PRIMARY KEY) WITH (fillfactor = 70)", "no table option fillfactor"),
        ("CREATE TABLE t (a INT PRIMARY KEY) WITH (a)", "name = 'value'"),
        ("CREATE TABLE t (a INT PRIMARY KEY, CONSTRAINT meshrow_lease CHECK (a > 1))", "reserved"),
        ("ALTER TABLE bans ADD b CONSTRAINT meshrow_lease CHECK (b = b)", "when it is created"),
        ("ALTER TABLE bans SET (consistency = 'linearizable')", "when it is created"),
        ("CREATE TABLE t (a INT PRIMARY KEY, b INT UNIQUE)", "consistency = 'linearizable'"),
        ("DROP INDEX bans_by_expires", "needs an index that begins with expires"),
        ("DROP INDEX meshrow_leases_holder", "cannot change while instances has leases"),
        ("ALTER TABLE meshrow_leases ADD note TEXT", "cannot change while"),
        ("DROP TABLE meshrow_presence", "cannot change while"),
        (
            "DROP TABLE meshrow_presence; CREATE TABLE meshrow_presence (member, nonce)",
            "cannot change",
        ),
        ("DROP VIEW healthy; DROP VIEW meshrow_live_leases", "cannot change while"),
    ] {
        let refusal = plan(&catalog, &[ddl]).expect_err(ddl).to_string();
        assert!(refusal.contains(words), "{ddl}: {refusal}");
    }
    for ddl in [
        "CREATE TABLE meshrow_leases (a PRIMARY KEY)",
        "ALTER TABLE bans RENAME TO meshrow_presence",
    ] {
        assert!(plan(&after(&[BANS]), &[ddl]).unwrap_err().to_string().contains("reserved"));
    }
}

#[test]
fn options_follow_renames_and_can_be_dropped() {
    let renames =
        "ALTER TABLE instances RENAME lease TO \"a lease\"; ALTER TABLE bans ADD why TEXT;
        ALTER TABLE bans RENAME expires TO until; ALTER TABLE bans RENAME TO blocks";
    let catalog = after(&[INSTANCES, BANS, renames]);
    assert_eq!(leases(&catalog, "instances").as_deref(), Some("a lease"));
    assert_eq!(deadline(&catalog, "blocks").as_deref(), Some("until"));
    assert_eq!(diff(&catalog, &catalog.to_string()).unwrap().steps, []);
    let catalog = after(&[BANS, "ALTER TABLE bans DROP CONSTRAINT meshrow_expires"]);
    assert_eq!(deadline(&catalog, "bans"), None);
}

#[test]
fn a_schema_file_need_not_list_what_leases_bring() {
    let file = format!("{INSTANCES}\n{BANS}");
    let ddl = diff(&Catalog::default(), &file).unwrap().ddl().join(";");
    for catalog in [after(&[&ddl]), after(&[&file])] {
        assert!(leases(&catalog, "instances").is_some() && deadline(&catalog, "bans").is_some());
        assert_eq!(diff(&catalog, &file).unwrap().steps, []);
        assert_eq!(diff(&catalog, &catalog.to_string()).unwrap().steps, []);
        let stored = Catalog::from_stored(&Vec::from_iter(catalog.statements())).unwrap();
        assert!(stored.statements().eq(catalog.statements()));
        assert_eq!(after(&[&catalog.to_string()]).to_string(), catalog.to_string());
        let dropping = diff(&catalog, BANS).unwrap().ddl().join(";");
        assert!(!after(&[&file, &dropping]).has_leases());
    }
    assert!(plan(&Catalog::default(), &[BANS]).unwrap().uses_options());
    assert!(
        !plan(&Catalog::default(), &["CREATE TABLE t (a PRIMARY KEY)"]).unwrap().uses_options()
    );
}

const HOSTS: &str = "CREATE TABLE hosts (name TEXT PRIMARY KEY, ip TEXT UNIQUE)
    WITH (consistency = 'linearizable');";

#[test]
fn a_linearizable_table_keeps_its_option_and_its_outcomes() {
    let catalog = after(&[HOSTS]);
    for (ddl, words) in [
        ("ALTER TABLE hosts DROP CONSTRAINT meshrow_linearizable", "hosts must stay linearizable"),
        ("ALTER TABLE meshrow_outcomes DROP CONSTRAINT meshrow_linearizable", "must stay"),
        ("DROP TABLE meshrow_outcomes", "keys of writes"),
        ("ALTER TABLE meshrow_outcomes RENAME TO other", "keys of writes"),
        ("DROP TABLE hosts; ALTER TABLE meshrow_outcomes RENAME TO other", "keys of writes"),
    ] {
        let refusal = plan(&catalog, &[ddl]).expect_err(ddl).to_string();
        assert!(refusal.contains(words), "{ddl}: {refusal}");
    }
    assert!(diff(&catalog, "CREATE TABLE hosts (name TEXT PRIMARY KEY, ip TEXT)").is_err());
    let dropping = diff(&catalog, BANS).unwrap().ddl().join(";");
    for ddl in ["DROP TABLE hosts", &dropping] {
        assert!(after(&[HOSTS, ddl]).table("meshrow_outcomes").is_some(), "{ddl}");
        assert!(
            diff(&after(&[HOSTS, ddl]), "")
                .unwrap()
                .ddl()
                .iter()
                .all(|it| !it.contains("outcomes"))
        );
    }
}

#[test]
fn a_schema_file_drops_unique_only_as_a_destructive_step() {
    let steps = diff(&after(&[HOSTS]), &HOSTS.replace(" UNIQUE", "")).unwrap().steps;
    let steps = Vec::from_iter(steps.iter().map(|it| (&*it.sql, it.destructive)));
    assert_eq!(steps, [("DROP INDEX \"hosts_ip_key\"", true)]);
}
