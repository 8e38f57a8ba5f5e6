//! Followers, on real processes.

mod disks;
mod faults;
mod forks;
mod grants;
mod holding_back;
mod protocol;
mod resuming;
mod sources;

use std::ops::Deref;
use std::path::PathBuf;

use meshrow_fleet::{Fleet, Options};
use rusqlite::{Connection, OpenFlags};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{BINARY, Http, ITEMS, eventually, numbers};
use crate::joining::mark_of;
use crate::live::open;
use crate::process::meshrow;

/// Members in one region, and followers whose settings are in a file.
struct Site {
    fleet: Fleet,
    dir: TempDir,
}

impl Site {
    /// With the table [`ITEMS`] everywhere.
    fn up(members: usize, followers: usize) -> Self {
        let site = Self::with(tempfile::tempdir().unwrap(), (members, followers), "", &[]);
        let token = site.at("n0").migrate(ITEMS).token();
        site.await_followers(&token);
        site
    }

    fn with(
        dir: TempDir,
        (members, followers): (usize, usize),
        settings: &str,
        flags: &[&str],
    ) -> Self {
        let mut options = Options::new(BINARY, dir.path().join("fleet")).size(members, 1);
        let config = dir.path().join("follower.toml");
        std::fs::write(&config, settings).unwrap();
        (options.followers, options.follower_args) =
            (Some(followers), vec![format!("--config={}", config.display())]);
        options.node_args = flags.iter().map(|&it| it.into()).collect();
        Self { fleet: Fleet::up(options).unwrap(), dir }
    }

    /// For each follower's next start.
    fn configure(&self, settings: &str) {
        std::fs::write(self.dir.path().join("follower.toml"), settings).unwrap();
    }

    fn at(&self, name: &str) -> Http {
        Http::new(&self.node(name).unwrap().http)
    }

    fn file(&self, name: &str) -> PathBuf {
        self.node(name).unwrap().dir.join("data.db")
    }

    fn read_file(&self, name: &str, sql: &str) -> rusqlite::Result<i64> {
        let conn = Connection::open_with_flags(self.file(name), OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        conn.query_row(sql, [], |row| row.get(0))
    }

    fn await_followers(&self, token: &str) {
        for follower in self.manifest().unwrap().followers {
            Http::new(&follower.http).rows_after(token, "SELECT 1");
        }
    }

    /// On a loaded machine it may have moved on, and it returns only after a while.
    fn await_first_upstream(&self, follower: &str, first: &str) {
        eventually("it follows its first upstream", || {
            let Value::String(url) = following(&self.at(follower))["upstream"].take() else {
                return false;
            };
            let is_first = url.ends_with(first);
            if !is_first {
                self.kill(follower).and_then(|_| self.start(follower)).unwrap();
            }
            is_first
        });
    }

    /// Starts it, and waits only until it listens.
    fn launch(&self, name: &str) -> Http {
        self.run(meshrow_fleet::Verb::Start { names: name.into(), wait: Default::default() })
            .unwrap();
        let node = self.at(name);
        eventually("it listens", || node.get("/v1/status").status != 0);
        node
    }

    #[track_caller]
    fn assert_equal(&self, token: &str, member: &str, followers: &[&str]) {
        self.await_followers(token);
        for follower in followers {
            assert_eq!(
                self.at(follower).get("/v1/digest").ok(),
                self.at(member).get("/v1/digest").ok()
            );
        }
    }
}

impl Deref for Site {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

fn following(node: &Http) -> Value {
    node.status()["following"].clone()
}

fn fill(node: &Http, rows: u64) -> String {
    node.write(&format!("{} INSERT INTO items SELECT i, hex(randomblob(50)) FROM n", numbers(rows)))
        .token()
}

#[test]
fn a_chain_of_followers_has_a_members_reads_and_is_no_member() {
    let site = Site::up(1, 2);
    let (member, first, last) = (site.at("n0"), site.at("f0"), site.at("f1"));
    let (_, mut events) =
        open(&last, "/v1/subscriptions?skip_rows=true", Some("SELECT * FROM items"));
    let token = member.write("INSERT INTO items VALUES (1, 'a')").token();
    assert_eq!(last.rows_after(&token, "SELECT * FROM items"), json!([[1, "a"]]));
    assert_eq!(events.find_map(|it| it.get("change").cloned()).unwrap()[2], json!([1, "a"]));
    assert_eq!(site.read_file("f1", "SELECT count(*) FROM items"), Ok(1));
    assert_eq!(last.rows("SELECT name, self FROM meshrow_members"), json!([["n0", 0]]));

    // Its tokens name the fleet's writes.
    let reply = last.query("", "SELECT 1");
    let own = reply.body.lines().last().unwrap().parse::<Value>().unwrap()["eoq"]["token"].clone();
    assert_eq!(
        member.rows_after(own.as_str().unwrap(), "SELECT count(*) FROM items"),
        json!([[1]])
    );

    last.write("DELETE FROM items").refused(403, "forbidden", "follower");
    last.query("level=linearizable", "SELECT 1").refused(403, "forbidden", "follower");
    last.migrate("DROP TABLE items").refused(403, "forbidden", "follower");
    for path in ["/v1/history", "/v1/changes", "/v1/backup", "/v1/members", "/v1/verify"] {
        last.get(path).refused(403, "forbidden", "follower");
    }
    member.post("/v1/follow/pause", "").refused(409, "conflict", "member");
    member.post("/v1/follow", "junk").refused(400, "bad_request", "malformed");
    assert_eq!(member.members().len(), 1);
    assert!(!site.node("f0").unwrap().dir.join("secret").exists());
    site.await_first_upstream("f1", "f0");
    eventually("the first counts it", || first.status()["followers"] == 1);
    eventually("it is fresh", || last.get("/v1/health?max_stale=60").status == 200);
    assert!(last.get("/metrics").body.contains("meshrow_following 1"));
    eventually("it has timed a write", || {
        member.write("REPLACE INTO items VALUES (2, random())").ok();
        crate::monitoring::metric(&last, "meshrow_lag_seconds_count") > 0.
    });
    assert!(last.get("/").body.contains("#f0"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_postgres_port_reads_and_says_that_it_is_read_only() {
    let site = Site::up(1, 1);
    let claims = "CREATE TABLE claims (id INT PRIMARY KEY) WITH (consistency = 'linearizable')";
    site.at("n0").migrate(claims).ok();
    site.await_followers(&site.at("n0").write("INSERT INTO items VALUES (7, 'a')").token());
    let url = site.node("f0").unwrap().pg;
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    client
        .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM items; COMMIT")
        .await
        .unwrap();
    assert_eq!(client.query_one("SELECT id FROM items", &[]).await.unwrap().get::<_, i64>(0), 7);
    for sql in [
        "DELETE FROM items",
        "BEGIN; DELETE FROM items",
        "BEGIN; DELETE FROM claims",
        "CREATE TABLE t (k int PRIMARY KEY)",
    ] {
        let error = client.batch_execute(sql).await.unwrap_err();
        assert_eq!(error.code().map(|it| it.code()), Some("25006"), "{sql}: {error:?}");
        client.batch_execute("ROLLBACK").await.unwrap();
    }
    // By these, drivers look for a server that takes writes.
    let modes = "SELECT current_setting('transaction_read_only'), current_setting('in_hot_standby'), \
                 pg_is_in_recovery()";
    let modes = client.query_one(modes, &[]).await.unwrap();
    assert_eq!((modes.get(0), modes.get(1), modes.get(2)), ("on", "on", true));
}

#[test]
fn keys_of_every_kind_stay_equal_through_streams_and_comparisons() {
    let site = Site::up(1, 2);
    let (member, mut rng) = (site.at("n0"), fastrand::Rng::with_seed(meshrow_seeds::seed(0)));
    let tables = [
        "a (k TEXT COLLATE NOCASE, j, v, w, PRIMARY KEY (k, j DESC))",
        "b (k, j TEXT, v, w, n AS (length(v)) STORED, PRIMARY KEY (j COLLATE RTRIM DESC, k))",
        "\"c \"\" d\" (k ANY, j ANY, v ANY, w ANY, PRIMARY KEY (k DESC, j DESC)) STRICT",
    ];
    tables.iter().for_each(|it| _ = member.migrate(&format!("CREATE TABLE {it}")).ok());
    member.migrate("CREATE INDEX by_v ON a (v, k)").ok();
    let value = |salt: u8| {
        format!(
            "CASE (i / {salt}) % 6 WHEN 0 THEN i % 9 WHEN 1 THEN i % 9 + 0.5 WHEN 2 THEN char(65 + i % 9) \
             WHEN 3 THEN char(97 + i % 9) WHEN 4 THEN CAST(i % 9 AS BLOB) ELSE char(97 + i % 9, 32) END"
        )
    };
    for round in 0..6 {
        // Every other round is found by comparing.
        if round % 2 == 1 {
            site.kill("f0").unwrap();
        }
        for table in ["a", "b", "\"c \"\" d\""] {
            let (k, j, part) = (value(rng.u8(1..40)), value(rng.u8(1..40)), rng.u8(2..9));
            let insert = format!(
                "{} REPLACE INTO {table} (k, j, v, w) SELECT {k}, {j}, {}, NULL FROM n",
                numbers(900),
                value(part)
            );
            member.write(&insert).ok();
            member
                .write(&format!(
                    "UPDATE {table} SET w = {round} * 1.0 WHERE unicode(j) % {part} = 0"
                ))
                .ok();
            member
                .write(&format!("DELETE FROM {table} WHERE (unicode(k) + unicode(j)) % {part} = 1"))
                .ok();
        }
        let token = member
            .write("UPDATE a SET k = upper(k) WHERE w IS NULL AND typeof(k) = 'text'")
            .token();
        site.start("f0").unwrap();
        site.assert_equal(&token, "n0", &["f0", "f1"]);
    }
}

#[test]
fn schema_changes_come_whole_and_fetch_no_row_again() {
    let site = Site::up(1, 2);
    let (member, follower) = (site.at("n0"), site.at("f0"));
    site.await_followers(&fill(&member, 20_000));
    let fetched = || following(&follower)["bytes_in"].as_u64().unwrap();
    let before = fetched();
    assert!(before > 1_000_000);
    for ddl in [
        "ALTER TABLE items ADD COLUMN rank INT DEFAULT 3",
        "CREATE INDEX by_rank ON items (rank, value)",
        "CREATE VIEW ranked AS SELECT id FROM items WHERE rank > 2",
        "ALTER TABLE items RENAME COLUMN value TO body",
        "ALTER TABLE items ADD COLUMN spare TEXT",
        "ALTER TABLE items RENAME TO things",
        "ALTER TABLE things DROP COLUMN spare",
        "DROP INDEX by_rank",
    ] {
        site.assert_equal(&member.migrate(ddl).token(), "n0", &["f0", "f1"]);
        assert_eq!(site.at("f1").get("/v1/schema").ok(), member.get("/v1/schema").ok());
    }
    assert!(fetched() - before < 200_000, "{}", fetched() - before);
    member.migrate("DROP VIEW ranked").ok();
    site.assert_equal(&member.migrate("DROP TABLE things").token(), "n0", &["f0", "f1"]);
    follower.query("", "SELECT * FROM things").refused(400, "bad_sql", "no such table");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_that_is_added_and_then_given_a_computed_default_comes_too() {
    let site = Site::up(1, 1);
    let member = site.at("n0");
    site.await_followers(&fill(&member, 100));
    let url = site.node("n0").unwrap().pg;
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let migration = "BEGIN; ALTER TABLE items ADD COLUMN created timestamptz; \
                     ALTER TABLE items ALTER COLUMN created SET DEFAULT now(); \
                     UPDATE items SET created = now(); COMMIT";
    client.batch_execute(migration).await.unwrap();
    site.assert_equal(&member.write("DELETE FROM items WHERE id = 1").token(), "n0", &["f0"]);
}

/// On a member the stream goes on.
#[test]
fn schema_changes_end_no_stream_of_updates_and_hide_no_row_from_it() {
    let site = Site::up(1, 1);
    let (_, mut updates) = open(&site.at("f0"), "/v1/updates/items", Some(""));
    let member = site.at("n0");
    let (_, events) = open(&site.at("f0"), "/v1/subscriptions", Some("SELECT id FROM items"));
    let mut changes = events.filter_map(|it| it.get("change").cloned());
    let order = |word| site.at("f0").post(&format!("/v1/follow/{word}"), "").ok();
    let migrations = [
        "CREATE TABLE other (k INT PRIMARY KEY)",
        "ALTER TABLE items ADD COLUMN note TEXT",
        "ALTER TABLE items RENAME COLUMN note TO remark",
        "CREATE INDEX by_value ON items (value)",
    ];
    for (id, ddl) in (1..).zip(migrations) {
        // So the row comes in the same step as the schema.
        order("pause");
        member.migrate(ddl).ok();
        member.write(&format!("INSERT INTO items (id) VALUES ({id})")).ok();
        order("resume");
        assert_eq!(updates.next().unwrap()["notify"], json!(["update", [id]]), "{ddl}");
        assert_eq!(changes.next().unwrap()[2], json!([id]), "{ddl}");
    }
}

#[test]
fn a_transaction_too_large_for_a_batch_is_shown_whole() {
    let site = Site::up(1, 2);
    let (member, last) = (site.at("n0"), site.at("f1"));
    let comparisons = following(&site.at("f0"))["comparisons"].as_u64();
    let token = std::thread::scope(|scope| {
        let writing = scope.spawn(|| fill(&member, 200_000));
        eventually("it has them", || {
            let count = last.count();
            assert!(count == 0 || count == 200_000, "{count}");
            count > 0
        });
        writing.join().unwrap()
    });
    site.assert_equal(&token, "n0", &["f0", "f1"]);
    assert!(following(&site.at("f0"))["comparisons"].as_u64() > comparisons);
}

#[test]
fn a_directory_is_a_members_or_a_followers_for_good() {
    let site = Site::up(1, 1);
    site.stop("f0,n0").unwrap();
    let complaint = |verb, name, flags: &[&str]| {
        let output = meshrow(verb, &site.node(name).unwrap().dir, flags).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(complaint("node", "f0", &[]).contains("belongs to a follower"));
    assert!(complaint("init", "f0", &["--from-existing"]).contains("belongs to a follower"));
    assert!(
        complaint("node", "n0", &["--follow", &site.at("f0").url]).contains("belongs to a member")
    );
    assert!(complaint("node", "f0", &["--follow=ftp://here"]).contains("not a node's URL"));
    assert!(complaint("node", "n0", &["--delay=5m"]).contains("only a follower"));
}

#[test]
fn a_dead_machines_leased_rows_are_hidden_on_it_too() {
    let site = Site::up(3, 1);
    let (holder, follower) = (site.at("n2"), site.at("f0"));
    holder
        .migrate(
            "CREATE TABLE up (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)",
        )
        .ok();
    follower.post("/v1/leases", r#"{"ttl":60}"#).refused(403, "forbidden", "follower");
    let lease = holder.post("/v1/leases", r#"{"ttl":60}"#).ok()["id"].clone();
    let insert = format!("INSERT INTO up VALUES ('{}')", lease.as_str().unwrap());
    let live = "SELECT count(*) FROM up JOIN meshrow_live_leases ON id = lease";
    let token = holder.write_with("strict=true", &insert).token();
    assert_eq!(follower.rows_after(&token, live), json!([[1]]));
    site.kill("n2").unwrap();
    eventually("they are hidden", || follower.rows(live) == json!([[0]]));
    assert_eq!(follower.rows("SELECT count(*) FROM up"), json!([[1]]));
}

#[test]
fn the_sample_settings_are_accepted_and_status_says_why_it_waits() {
    let dir = tempfile::tempdir().unwrap();
    let lines = include_str!("../../../../deploy/follower.toml").lines();
    let is_setting = |it: &&str| it.contains(" = ") && !it.starts_with("pg");
    let lines = lines.map(|line| line.strip_prefix("# ").filter(is_setting).unwrap_or(line));
    std::fs::write(dir.path().join("meshrow.toml"), Vec::from_iter(lines).join("\n")).unwrap();
    std::fs::write(dir.path().join("token"), "0123456789abcdef").unwrap();
    // It takes connections, and never answers.
    let upstream = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = format!("--config={}", dir.path().join("meshrow.toml").display());
    let follow = format!("--follow={}", upstream.local_addr().unwrap());
    let node = crate::process::Process::start(&dir.path().join("data"), &[&config, &follow]);
    let mut status = std::process::Command::new(BINARY);
    let status = status.args(["status", "--url", &node.http.url]).output().unwrap().stdout;
    let status = String::from_utf8(status).unwrap();
    assert!(status.contains("reaches no upstream") && !status.contains("peers"), "{status}");
    assert_eq!(following(&node.http)["delay_seconds"], 600.0);
}
