//! Clients that are programs of their own.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::differential::wire::Postgres;
use crate::{Cluster, catch_up, text};

const CLIENTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/postgres/clients");

/// What a program printed, or its complaint.
fn run(program: &str, args: &[&str]) -> Result<String, String> {
    let mut command = Command::new(program);
    command.args(args).current_dir(CLIENTS).env("LC_ALL", "C.UTF-8");
    let output = command.output().map_err(|error| format!("{program}: {error}"))?;
    let [out, err] =
        [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
    if output.status.success() { Ok(out) } else { Err(out + &err) }
}

#[track_caller]
fn succeed(program: &str, args: &[&str]) -> String {
    run(program, args).unwrap_or_else(|complaint| panic!("{program} {args:?}:\n{complaint}"))
}

#[tokio::test]
#[ignore = "needs psql"]
async fn psql_runs_statements_and_describes_the_schema() {
    let (cluster, _client) = Cluster::start(1).await;
    let url = cluster.url("n0");
    let psql = |command| succeed("psql", &[&url, "-XA", "-v", "ON_ERROR_STOP=1", "-c", command]);
    for (command, expected) in [
        // As psql 18 asks.
        (
            "SELECT pg_catalog.pg_partition_ancestors('things') UNION ALL VALUES ('things'::regclass)",
            "things\n(1 row)",
        ),
        ("SELECT pg_catalog.array_length(datacl, 1) = 0 FROM pg_database", "\n\n(1 row)"),
        ("INSERT INTO accounts VALUES (3, 1), (4, 1)", "INSERT 0 2\n"),
        ("SELECT * FROM total", "total\n202\n(1 row)\n"),
        (r"\copy (SELECT * FROM total) TO STDOUT CSV HEADER", "total\n202\n"),
        (r"\copy accounts FROM PROGRAM 'echo 5,0' CSV", "COPY 1\n"),
        (r"\dt", "public|accounts|table|meshrow\npublic|things|table|meshrow\n(2 rows)"),
        (r"\dt th*", "public|things|table|meshrow\n(1 row)"),
        (r"\dt+ public.acc*", "public|accounts|table"),
        (r"\d", "public|total|view"),
        (r"\d accounts", "id|bigint||not null|\nbalance|bigint||not null|\n"),
        (r"\d accounts", "\"accounts_pkey\" PRIMARY KEY, btree (id)"),
        (r"\d accounts", "CHECK (balance >= 0)"),
        (r"\d+ things", "\"things_by_n\" btree (n)"),
        (
            r"\d things",
            "id|text||not null|lower(hex(randomblob(16)))\nn|bigint|||\nr|double precision",
        ),
        (r"\d+ total", "SELECT sum(balance) AS total FROM accounts;"),
        (r"\d things_by_n", "btree, for table \"public.things\""),
        (r"\di", "public|things_by_n|index|meshrow|things"),
        (r"\dv", "public|total|view"),
        (r"\dn", "public|meshrow"),
        (r"\l", "meshrow|meshrow|UTF8"),
        (r"\df", "(0 rows)"),
        (r"\du", "meshrow"),
        (r"\dx", "(0 rows)"),
    ] {
        let output = psql(command);
        assert!(output.contains(expected), "{command}:\n{output}");
    }
}

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A node that answers, and its PostgreSQL address. A stand-in fleet cannot watch a node with TLS.
fn lone_node(dir: &Path, flags: &[&str]) -> (KilledOnDrop, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    command.args(["node", "--log-format", "json", "--dir"]).arg(dir).args(flags);
    command.args(["--http", "--peer", "--pg"].map(|flag| format!("{flag}=127.0.0.1:0")));
    let mut node = KilledOnDrop(command.stderr(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(node.0.stderr.as_mut().unwrap()).lines();
    let mut log = lines.map(|line| line.unwrap().parse::<serde_json::Value>().unwrap());
    let address = log.find_map(|entry| Some(entry["pg"].as_str()?.to_owned())).unwrap();
    assert!(log.any(|entry| entry["state"] == "ready" || entry["state"] == "alone"));
    (node, address)
}

#[test]
#[ignore = "needs psql"]
fn psql_connects_with_tls_and_a_password_bound_to_it() {
    connects_with_tls(&rcgen::PKCS_ECDSA_P256_SHA256, "require");
}

#[test]
#[ignore = "needs psql"]
fn psql_connects_with_a_certificate_that_no_password_can_be_bound_to() {
    connects_with_tls(&rcgen::PKCS_ED25519, "prefer");
}

#[test]
#[ignore = "needs psql and openssl"]
fn psql_connects_whichever_hash_has_signed_the_certificate() {
    let (curve, pss) =
        ("ec -pkeyopt ec_paramgen_curve:P-256", "rsa:2048 -sigopt rsa_padding_mode:pss");
    for (key, hash, binding) in [
        (curve, "sha224", "prefer"),
        (curve, "sha384", "require"),
        (pss, "sha256", "require"),
        (pss, "sha384", "prefer"),
    ] {
        let words = format!(
            "req -x509 -nodes -keyout - -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -{hash} -newkey {key}"
        );
        let both = succeed("openssl", &words.split(' ').collect::<Vec<_>>());
        let (key, cert) = both.split_at(both.find("-----BEGIN CERTIFICATE").unwrap());
        connects_with_certificate(cert, key, binding);
    }
}

fn connects_with_tls(algorithm: &'static rcgen::SignatureAlgorithm, binding: &str) {
    let key = rcgen::KeyPair::generate_for(algorithm).unwrap();
    let names = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    connects_with_certificate(
        &names.self_signed(&key).unwrap().pem(),
        &key.serialize_pem(),
        binding,
    );
}

fn connects_with_certificate(cert: &str, key: &str, binding: &str) {
    let dir = tempfile::tempdir().unwrap();
    let file = |name: &str, contents: &str| {
        std::fs::write(dir.path().join(name), contents).unwrap();
        dir.path().join(name).to_str().unwrap().to_owned()
    };
    let cert = file("cert.pem", cert);
    let (key, tokens) = (file("key.pem", key), file("tokens", "meshrow read 0123456789abcdef"));
    let flags = ["--tls-cert", &cert, "--tls-key", &key, "--tokens-file", &tokens];
    let (_node, address) = lone_node(&dir.path().join("node"), &flags);
    let psql = |options: &str| {
        run(
            "psql",
            &[&format!("postgresql://meshrow@{address}/db?{options}"), "-XAtwc", "SELECT 1"],
        )
    };
    let verified = format!("sslmode=verify-full&sslrootcert={cert}&channel_binding={binding}");
    assert_eq!(psql(&format!("{verified}&password=0123456789abcdef")), Ok("1\n".into()));
    assert!(
        psql(&format!("{verified}&password=no")).unwrap_err().contains("authentication failed")
    );
    assert!(psql("sslmode=disable").unwrap_err().contains("only TLS"));
}

#[tokio::test]
#[ignore = "needs pgbench"]
async fn pgbench_loses_no_update_in_any_query_mode() {
    let (cluster, client) = Cluster::start(2).await;
    let far = cluster.connect("n1").await;
    for (round, mode) in (1..).zip(["simple", "extended", "prepared"]) {
        let flags =
            ["-n", "-c", "4", "-t", "50", "-M", mode, "-f", "deposit.sql", &cluster.url("n0")];
        assert!(succeed("pgbench", &flags).contains("processed: 200/200"));
        client.batch_execute("INSERT INTO things (n) VALUES (0)").await.unwrap();
        catch_up(&far, &client).await;
        let books = text(&far, "SELECT max(total) - sum(n), count(*) FROM total, things").await;
        assert_eq!(books, format!("200|{}", 201 * round));
    }
}

#[tokio::test]
#[ignore = "needs psycopg"]
async fn psycopg_works() {
    let (cluster, _client) = Cluster::start(3).await;
    succeed("python3", &["with_psycopg.py", &cluster.url("n0"), &cluster.url("n2")]);
}

#[test]
#[ignore = "needs SQLAlchemy and asyncpg"]
fn programs_that_read_the_catalog_find_what_is_there() {
    let cluster = Cluster::empty(1, &[]);
    succeed("python3", &["reflection.py", &cluster.url("n0")]);
}

#[test]
#[ignore = "needs SQLAlchemy and Alembic"]
fn alembic_finds_no_difference_after_each_of_its_migrations() {
    for driver in ["postgresql+psycopg:", "postgresql+psycopg2:"] {
        let cluster = Cluster::empty(3, &[]);
        succeed("python3", &["with_alembic.py", &cluster.url("n1").replace("postgresql:", driver)]);
    }
}

#[test]
#[ignore = "needs PostgreSQL, a JDK and pgJDBC"]
fn jdbc_reads_the_same_rows_columns_and_keys_as_from_postgresql() {
    let read = |url: &str| {
        let (user, place) = url.trim_start_matches("postgresql://").split_once('@').unwrap();
        let url = format!("jdbc:postgresql://{place}?user={user}");
        succeed("java", &["-cp", "/usr/share/java/postgresql.jar", "WithJdbc.java", &url])
    };
    let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let (_server, cluster) = (Postgres::on_port(free.port()), Cluster::empty(1, &[]));
    let (real, own) = (read(&format!("me@{free}/postgres")), read(&cluster.url("n0")));
    assert!(real.contains(r#"config={"port": 80}"#) && real.contains("key_seq=2"), "{real}");
    real.lines().zip(own.lines()).for_each(|(real, own)| assert_eq!(own, real));
    assert_eq!(own, real);
}

#[test]
#[ignore = "needs a JDK and pgJDBC"]
fn known_issue_that_jdbc_cannot_update_a_row_through_its_result_set() {
    let cluster = Cluster::empty(1, &[]);
    let url = cluster.url("n0");
    let (user, place) = url.trim_start_matches("postgresql://").split_once('@').unwrap();
    let url = format!("jdbc:postgresql://{place}?user={user}");
    let said = succeed("java", &["-cp", "/usr/share/java/postgresql.jar", "UpdateRow.java", &url]);
    assert_eq!(said, "42601 old");
}

#[tokio::test]
#[ignore = "needs Knex"]
async fn knex_migrates_and_queries_once_it_has_the_manuals_tables() {
    let cluster = Cluster::empty(3, &[]);
    let refusal = run("node", &["with-knex.js", &cluster.url("n0")]).unwrap_err();
    assert!(refusal.contains("create it first as docs/using/tools.md shows"), "{refusal}");
    let manual = include_str!("../../../../docs/using/tools.md");
    let tables = manual.split("```").find_map(|it| it.strip_prefix("sql\n")).unwrap();
    cluster.connect("n0").await.batch_execute(tables).await.unwrap();
    succeed("node", &["with-knex.js", &cluster.url("n0")]);
}

#[tokio::test]
#[ignore = "needs node-postgres"]
async fn node_postgres_works() {
    let (cluster, _client) = Cluster::start(3).await;
    succeed("node", &["with-node-postgres.js", &cluster.url("n0"), &cluster.url("n2")]);
}

#[tokio::test]
#[ignore = "needs psycopg, psycopg2 and node-postgres"]
async fn typed_values_from_every_client_read_back_equal_on_another_node() {
    let (cluster, client) = Cluster::start(2).await;
    let ddl = "CREATE TABLE typed (writer TEXT PRIMARY KEY, at TIMESTAMP WITH TIME ZONE,
        wall TIMESTAMP, day DATE, id UUID, ok BOOLEAN, doc JSONB)";
    client.batch_execute(ddl).await.unwrap();
    let scripts = [("python3", "typed_values.py"), ("node", "typed-values.js")];
    for (program, script) in scripts {
        succeed(program, &[script, &cluster.url("n0"), "write"]);
    }
    let http = |node| meshrow_client::Client::new(&cluster.fleet.node(node).unwrap().http).unwrap();
    let document = serde_json::json!({"port": 80, "tags": ["é", null, 1.5]});
    let insert = serde_json::json!([
        "INSERT INTO typed VALUES ('http', ?, ?, ?, ?, ?, ?)",
        [
            "2027-01-05T00:00:00.250Z",
            "2027-01-05T09:00:00.250",
            "2027-01-05",
            "9598828724364587856451E415501559",
            true,
            document
        ]
    ]);
    let insert = serde_json::from_str(&insert.to_string()).unwrap();
    let token = http("n0").execute(&[insert]).await.unwrap().token;
    cluster
        .connect("n1")
        .await
        .batch_execute(&format!("SET meshrow.after = '{token}'"))
        .await
        .unwrap();
    for (program, script) in scripts {
        succeed(program, &[script, &cluster.url("n1"), "read"]);
    }
    let distinct = "SELECT DISTINCT at, wall, day, id, ok, json(doc) FROM typed";
    let mut rows =
        http("n1").query(meshrow_client::api::Statement::new(distinct, [])).await.unwrap();
    let stored = serde_json::json!([
        "2027-01-05 00:00:00.25",
        "2027-01-05 09:00:00.25",
        "2027-01-05",
        "95988287-2436-4587-8564-51e415501559",
        1,
        document.to_string()
    ]);
    assert_eq!(serde_json::json!(rows.next().await.unwrap()), stored);
    assert!(rows.next().await.unwrap().is_none());
}
